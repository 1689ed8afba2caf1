"""Every metric of a store, a relay or a worker, and which of them expose it.

A label takes its values from a short list in the code, never from a caller or a version, so a
node's series stay few. Prometheus adds the node's name, role and region as it scrapes.
"""

from functools import partial

import prometheus_client
from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, Info
from prometheus_client.registry import Collector

from weightrelay.release import RELEASE

SECONDS = (0.03, 0.1, 0.3, 1, 3, 10, 30, 100, 300)

_counter = partial(Counter, registry=None)
_gauge = partial(Gauge, registry=None)
_histogram = partial(Histogram, registry=None, buckets=SECONDS)

BUILD = Info("weightrelay_build", "The release that is running.", registry=None)
BUILD.info({"version": RELEASE})
READY = _gauge("weightrelay_ready", "1 if /readyz says so.")
REQUESTS = _counter("weightrelay_requests", "Requests from callers with a certificate.", ["caller"])
FAILURES = _counter(
    "weightrelay_failures", "Work that failed, to be tried again.", ["work", "error"]
)
UNEXPECTED_ERRORS = _counter("weightrelay_unexpected_errors", "Bugs. The log has each traceback.")

HEAD_VERSION = _gauge("weightrelay_head_version", "The newest version heard of.")
SENT_BYTES = _counter("weightrelay_sent_bytes", "Pieces and manifests served.")

DISK_BYTES = _gauge("weightrelay_disk_used_bytes", "Pieces and manifests kept.")
DISK_FREE_BYTES = _gauge(
    "weightrelay_disk_free_bytes", "The less of what the limit and the file system still allow."
)
SHORTFALL_BYTES = _gauge(
    "weightrelay_compaction_shortfall_bytes", "The room that the next compaction lacks, or 0."
)
DISK_LIMIT_BYTES = _gauge("weightrelay_disk_limit_bytes", "The setting of that name.")
DAMAGED_FILES = _counter("weightrelay_damaged_files", "Found rotten on disk or in the bucket.")

WHOLE_VERSION = _gauge("weightrelay_whole_version", "The newest version held with all its chain.")
UPLOADED_BYTES = _counter("weightrelay_uploaded_bytes", "Put in the bucket, if there is one.")

LINK_BYTES = _counter("weightrelay_link_bytes", "Fetched over the region's link.", ["kind"])
VERSION_BYTES = _counter(
    "weightrelay_version_bytes", "One copy of each new version that has arrived."
)

ACTIVE_VERSION = _gauge("weightrelay_active_version", "The version that rollouts get, or 0.")
ROLLOUTS = _counter("weightrelay_rollouts", "Rollouts that asked to be admitted.", ["outcome"])
CUT_ROLLOUTS = _counter(
    "weightrelay_cut_rollouts", "Rollouts that lost their version before the end."
)
BAD_CHUNKS = _counter("weightrelay_bad_chunks", "Chunks found with the wrong hash.", ["found_by"])

ENGINE_DRAINS = _histogram("weightrelay_engine_drain_seconds", "Before each load.")
ENGINE_LOADS = _histogram("weightrelay_engine_load_seconds", "Loads that succeeded.")
ENGINE_FAILURES = _counter(
    "weightrelay_engine_failures", "Loads that were refused, failed, or were lost afterwards."
)
ENGINE_UP = _gauge("weightrelay_engine_up", "1 while this server is in service.", ["server"])
ENGINE_VERSION = _gauge("weightrelay_engine_version", "Of its last load.", ["server"])
ENGINE_REQUESTS = _gauge("weightrelay_engine_requests", "That run in this server.", ["server"])
OF_ENGINE = (
    *(ENGINE_DRAINS, ENGINE_LOADS, ENGINE_FAILURES),
    *(ENGINE_UP, ENGINE_VERSION, ENGINE_REQUESTS),
)

# Prometheus can't see the first increase of a series that didn't exist before it.
LINK_BYTES.labels("version"), LINK_BYTES.labels("keyframe")
ROLLOUTS.labels("admitted"), ROLLOUTS.labels("refused")
BAD_CHUNKS.labels("build"), BAD_CHUNKS.labels("scrub")


def _registry(*own: Collector) -> CollectorRegistry:
    registry = CollectorRegistry()
    prometheus_client.ProcessCollector(registry=registry)
    for metric in (BUILD, READY, REQUESTS, FAILURES, UNEXPECTED_ERRORS, *own):
        registry.register(metric)
    return registry


_OF_PIECES = (HEAD_VERSION, SENT_BYTES)
_OF_DISK = (*_OF_PIECES, DISK_BYTES, DISK_FREE_BYTES, DISK_LIMIT_BYTES, DAMAGED_FILES)

# By the role whose keys the process holds. See also monitor/metrics.py and publisher/metrics.py.
REGISTRIES = {
    "store": _registry(*_OF_DISK, SHORTFALL_BYTES, WHOLE_VERSION, UPLOADED_BYTES),
    "relay": _registry(*_OF_DISK, LINK_BYTES, VERSION_BYTES),
    "worker": _registry(*_OF_PIECES, ACTIVE_VERSION, ROLLOUTS, CUT_ROLLOUTS, BAD_CHUNKS),
    "operator": _registry(),
    "trainer": prometheus_client.REGISTRY,
}
