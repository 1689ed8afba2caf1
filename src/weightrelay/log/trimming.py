"""Keeps an etcd that doesn't compact itself from filling up with the log's old revisions.

A compaction also ends the history of whoever shares the etcd. So it is left to the operator's own
settings until half of the quota is in use. A full etcd would stop those others too.
"""

import contextlib
import json
import re

from weightrelay.errors import WeightRelayError
from weightrelay.net.client import Client

TRIM_EVERY = 256  # changes of the log, each of which adds about 20 kB at most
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
        with contextlib.suppress(WeightRelayError):  # It is down, or another store came first.
            page = await client.request(member, "GET", "/metrics", timeout_s=_TIMEOUT_S)
            metrics = page.decode(errors="replace")
            used_bytes, quota_bytes, revision = (gauge_in(metrics, it) for it in _GAUGES)
            if used_bytes > quota_bytes / 2 > 0 and revision > _KEPT_REVISIONS:
                body = json.dumps({"revision": revision - _KEPT_REVISIONS}).encode()
                await client.request(
                    member, "POST", "/v3/kv/compaction", body, timeout_s=_TIMEOUT_S
                )


def gauge_in(metrics: str, name: str) -> int:
    """Or 0, if the page lacks it."""
    found = re.search(rf"^{name} ({_NUMBER})$", metrics, re.MULTILINE)
    return int(float(found[1])) if found else 0
