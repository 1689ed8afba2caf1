"""Variables that a host sets for other programs don't decide where the weights go."""

import os
import threading
from collections.abc import Iterator
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

import pytest

from weightrelay.config import BucketSettings, Cluster
from weightrelay.errors import BadConfig
from weightrelay.storage.bucket_client import Bucket

Puts = list[tuple[str, str, str]]  # the server, the path, and the region that was signed for


@pytest.fixture(autouse=True)
def only_made_up_credentials(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in list(os.environ):
        if name.startswith("AWS_") or name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "key")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")


@pytest.fixture
def servers() -> Iterator[tuple[str, str, Puts]]:
    puts = Puts()

    class Handler(BaseHTTPRequestHandler):
        server: Any

        def do_PUT(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            puts.append(
                (url_of(self.server), self.path, self.headers["Authorization"].split("/")[2])
            )
            self.send_response(200)
            self.send_header("ETag", '"1"')
            self.end_headers()

    def url_of(server: HTTPServer) -> str:
        return f"http://127.0.0.1:{server.server_port}"

    with ExitStack() as stack:
        pair = [stack.enter_context(HTTPServer(("127.0.0.1", 0), Handler)) for _ in range(2)]
        for server in pair:
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
            stack.callback(server.shutdown)
        yield url_of(pair[0]), url_of(pair[1]), puts


def bucket_with(**settings: Any) -> Bucket:
    bucket = BucketSettings("s3://weights", **settings)
    return Bucket(Cluster(cluster="lab", etcd=[], stores=[], bucket=bucket))


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
@pytest.mark.parametrize(
    "setting",
    [
        *(f"AWS_ENDPOINT{ending}=OTHER" for ending in ("", "_URL", "_URL_S3")),
        *(f"{name}=OTHER" for name in ("HTTP_PROXY", "all_proxy", "AWS_PROXY_URL")),
        "AWS_BUCKET=other",
        "AWS_REGION=other",
        "AWS_VIRTUAL_HOSTED_STYLE_REQUEST=true",
    ],
)
def test_the_configuration_wins(
    servers: tuple[str, str, Puts], monkeypatch: pytest.MonkeyPatch, setting: str, host: str
) -> None:
    configured, other, puts = servers
    monkeypatch.setenv(*setting.replace("OTHER", other).split("="))
    endpoint = configured.replace("127.0.0.1", host)
    bucket_with(endpoint=endpoint, region="here", virtual_hosted=False).put("key", b"bits")
    assert puts == [(configured, "/weights/lab/key", "here")]


def test_a_virtual_host_names_the_bucket(servers: tuple[str, str, Puts]) -> None:
    configured, _, puts = servers
    bucket_with(endpoint=configured, region="here", virtual_hosted=True).put("key", b"bits")
    assert puts == [(configured, "/lab/key", "here")]


@pytest.mark.parametrize(
    ("name", "value", "endpoint", "advice"),
    [
        ("AWS_ENDPOINT_URL", "https://localhost", None, 'add endpoint = "https://localhost"'),
        ("AWS_ENDPOINT_URL_S3", "https://localhost", None, 'add endpoint = "https://localhost"'),
        ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true", "https://localhost", "virtual_hosted = true"),
    ],
)
def test_a_variable_is_refused_where_the_configuration_is_silent(
    monkeypatch: pytest.MonkeyPatch, name: str, value: str, endpoint: str | None, advice: str
) -> None:
    monkeypatch.setenv(name, value)
    with pytest.raises(BadConfig, match=f"^{name} is set.*{advice}"):
        bucket_with(endpoint=endpoint)


def test_no_test_can_open_a_bucket_without_credentials(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("obstore.store.S3Store", None)  # No client is built, even if this fails.
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    with pytest.raises(AssertionError, match="metadata service"):
        bucket_with(endpoint="http://127.0.0.1:9")
