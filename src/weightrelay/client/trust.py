"""TLS for a rollout's client, which can then reach any worker, listed or not."""

import ssl
from pathlib import Path
from typing import Any

WORKER_HOST_NAME = "worker.weightrelay"


class _WorkerContext(ssl.SSLContext):
    """Overrides the caller's host name, also one given by position: hence the slices."""

    def wrap_socket(self, *args: Any, **options: Any) -> ssl.SSLSocket:
        options["server_hostname"] = WORKER_HOST_NAME
        return super().wrap_socket(*args[:4], **options)

    def wrap_bio(self, *args: Any, **options: Any) -> ssl.SSLObject:
        options["server_hostname"] = WORKER_HOST_NAME
        return super().wrap_bio(*args[:3], **options)


def worker_tls(authority: str | Path) -> ssl.SSLContext:
    """Accepts the cluster's workers at any address, and nobody else. Give it keys/trust/ca.pem.

    A worker that joins has the same certificate as the others, which can't name its address. So
    this checks the name that is in every worker's certificate, and in no other role's.
    """
    context = _WorkerContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(authority)
    return context
