"""This module defines the publisher's Prometheus metrics.

A library should open no port. So the metrics are in prometheus_client's default registry, where
they appear beside the trainer's own metrics, or after `prometheus_client.start_http_server(PORT)`.
Each rank of a sharded trainer counts the whole publish, so scraping one rank is enough.
"""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from prometheus_client import Counter, Gauge, Histogram

from weightrelay.publisher.version import Version
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.metrics import SECONDS

V = TypeVar("V", bound=Version | None)

FAILURES = Counter("weightrelay_publish_failures", "Calls that raised.")
TIMES = Histogram("weightrelay_publish_seconds", "Calls that succeeded.", buckets=SECONDS)
BYTES = Counter("weightrelay_published_bytes", "Pieces and manifests committed.", ["kind"])
DELTA_BYTES, KEYFRAME_BYTES = BYTES.labels("delta"), BYTES.labels("keyframe")
VERSION = Gauge("weightrelay_published_version", "The last that this process committed.")
CHANGED = Gauge("weightrelay_published_changed_ratio", "Of the weights, by the last call.")


class Meter:
    """Counts one publisher's calls."""

    def __init__(self) -> None:
        self._counted = 0  # the number of the last version

    async def measured(self, publish: Callable[[], Awaitable[V]]) -> V:
        began_s = now_s()
        with FAILURES.count_exceptions():
            version = await publish()
        if version is None:  # The call was `resume`.
            return version
        TIMES.observe(now_s() - began_s)
        if version.number == self._counted:  # With `if_changed`, the call committed nothing.
            return version
        self._counted, first_bytes = version.number, version.size_bytes - version.repeats_bytes
        (KEYFRAME_BYTES if version.keyframe else DELTA_BYTES).inc(first_bytes)
        DELTA_BYTES.inc(version.repeats_bytes)
        VERSION.set(version.number)
        if version.changed is not None:
            CHANGED.set(version.changed)
        return version
