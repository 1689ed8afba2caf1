"""This module builds obstore's options so that cluster.toml alone decides where the weights go.

obstore reads every AWS_* variable, and its HTTP client reads the proxy variables. A host may set
those for other programs. Credentials are meant to come from the environment. But if a variable
would redirect the objects, the configuration overrides it, or refuses it if the configuration is
silent.
"""

import os
from typing import Any

from weightrelay.config import BucketSettings
from weightrelay.errors import BadConfig
from weightrelay.runtime.logging import logger

_ENDPOINTS = ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT")
_VIRTUAL_HOSTED = "AWS_VIRTUAL_HOSTED_STYLE_REQUEST"
_FALSE = ("", "0", "false", "off", "no", "n")
# Naming any proxy makes the client ignore the environment's. This dummy proxy excludes every host.
_NO_PROXY = {"proxy_url": "http://proxy.invalid", "proxy_excludes": "*,0.0.0.0/0,::/0"}


def s3_config(bucket: BucketSettings) -> Any:
    """Returns the `config` of an `S3Store`, or raises BadConfig if the place is ambiguous."""
    config: dict[str, object] = {"region": bucket.region} if bucket.region else {}
    endpoints = [(name, os.environ[name]) for name in _ENDPOINTS if os.environ.get(name)]
    if not bucket.endpoint:
        for name, value in endpoints:
            raise BadConfig(
                f"{name} is set, but cluster.toml puts the bucket at Amazon: unset it for the"
                f' stores, or add endpoint = "{value}" under [bucket]'
            )
        return config
    for name, value in endpoints[:1]:
        if value.rstrip("/") != bucket.endpoint.rstrip("/"):
            logger.warning("ignoring %s, since cluster.toml names %s", name, bucket.endpoint)
    if bucket.virtual_hosted is None and os.environ.get(_VIRTUAL_HOSTED, "").lower() not in _FALSE:
        raise BadConfig(
            f"{_VIRTUAL_HOSTED} is set, and would move the objects: under [bucket], add"
            " virtual_hosted = true if the endpoint's host names the bucket, and false if not"
        )
    return config | {
        "endpoint": bucket.endpoint,
        "aws_endpoint_url_s3": bucket.endpoint,  # obstore prefers this key, even from a variable.
        "virtual_hosted_style_request": bool(bucket.virtual_hosted),
    }


def client_options(bucket: BucketSettings) -> Any:
    """Returns options that keep plain HTTP away from proxies, which could read the weights.

    HTTPS may use HTTPS_PROXY, since the proxy only tunnels a connection whose certificate is still
    checked.
    """
    return {"allow_http": True, **_NO_PROXY} if bucket.is_plaintext else {"allow_http": False}
