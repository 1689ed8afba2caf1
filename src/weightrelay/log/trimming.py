"""This module compacts etcd's old revisions, in case etcd has no auto-compaction and is filling up.

A compaction also deletes the history of any other application that shares the etcd. So compaction
is left to the operator's settings until half of the quota is in use. Beyond that point it is the
smaller harm, because a full etcd would stop those applications too.
"""

import contextlib
import json
import re

from weightrelay.errors import WeightRelayError
from weightrelay.net.client import Client

TRIM_EVERY = 256  # This counts changes of the log, each of which adds up to about 20 kB.
_KEPT_REVISIONS = 1000
_TIMEOUT_S = 5.0
_GAUGES = (
    "etcd_mvcc_db_total_size_in_use_in_bytes",
    "etcd_server_quota_backend_bytes",
    "etcd_debugging_mvcc_current_revision",
)
_NUMBER = r"[0-9]{1,20}(?:\.[0-9]+)?(?:e\+[0-9]{1,2})?"


async def trim_if_filling(client: Client) -> None:
    for member in client.cluster.etcd:
        # The member may be down, or another store may have compacted already.
        with contextlib.suppress(WeightRelayError):
            page = await client.request(member, "GET", "/metrics", timeout_s=_TIMEOUT_S)
            metrics = page.decode(errors="replace")
            used_bytes, quota_bytes, revision = (gauge_in(metrics, it) for it in _GAUGES)
            if used_bytes > quota_bytes / 2 > 0 and revision > _KEPT_REVISIONS:
                body = json.dumps({"revision": revision - _KEPT_REVISIONS}).encode()
                await client.request(
                    member, "POST", "/v3/kv/compaction", body, timeout_s=_TIMEOUT_S
                )


def gauge_in(metrics: str, name: str) -> int:
    """Returns a gauge's value from a page of Prometheus metrics, or 0 if the page lacks it."""
    found = re.search(rf"^{name} ({_NUMBER})$", metrics, re.MULTILINE)
    return int(float(found[1])) if found else 0
