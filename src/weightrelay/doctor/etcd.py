"""A member of etcd: its release, whether the log can be read from it, and its compaction."""

import contextlib
import re
from functools import partial

import msgspec

from weightrelay.doctor.findings import Finding
from weightrelay.doctor.network import TIMEOUT_S, unreachable
from weightrelay.errors import BadLog, WeightRelayError
from weightrelay.log.etcd import sight, unlisted_voters
from weightrelay.log.trimming import gauge_in
from weightrelay.net.client import Client
from weightrelay.protocol.reports import UNLISTED

# For each series, its first release without the fault. Later series never had it.
_KEEPS_COMMITS = {(3, 4): 23, (3, 5): 6}
_READS_FRESH = {(3, 4): 42, (3, 5): 28, (3, 6): 9}  # etcd's issue 20418
_UPGRADE = "upgrade it to 3.4.42, 3.5.28, 3.6.9 or later"
_MOST_REVISIONS = 100_000  # about 100 MB, and many hours of the fastest trainer


class _Version(msgspec.Struct):
    etcdserver: str


async def check_member(client: Client, address: str) -> list[Finding]:
    try:
        reply = await client.request(address, "GET", "/version", timeout_s=TIMEOUT_S)
        version = msgspec.json.decode(reply, type=_Version).etcdserver
    except WeightRelayError as error:
        return [unreachable("etcd", error)]
    except msgspec.DecodeError:
        return [Finding("etcd", "fail", f"{address} is not etcd", "list its members' client ports")]
    release = judge_release(address, version)
    return [release, await _check_log(client, address), await _check_compaction(client, address)]


async def check_voters(client: Client) -> list[Finding]:
    unlisted = await unlisted_voters(client, TIMEOUT_S)
    return [Finding("etcd", "fail", f"{it} is a member too", UNLISTED) for it in unlisted]


def judge_release(address: str, version: str) -> Finding:
    text = f"{address} is version {version}"
    numbers = tuple(map(int, re.findall(r"[0-9]{1,9}", version)[:3]))

    def is_before(fixes: dict[tuple[int, int], int]) -> bool:
        return any(numbers[:2] == series and numbers[2:] < (fix,) for series, fix in fixes.items())

    if numbers < (3, 4) or is_before(_KEEPS_COMMITS):
        return Finding("etcd", "fail", text, f"{_UPGRADE}: this one can lose commits")
    if is_before(_READS_FRESH):
        advice = f"{_UPGRADE}: this one can give stale reads after a member has been paused"
        return Finding("etcd", "warn", text, advice)
    return Finding("etcd", "ok", text)


async def _check_log(client: Client, address: str) -> Finding:
    """As the nodes read it. A member may tell its version, and still refuse them every call."""
    post = partial(client.request, address, "POST", timeout_s=TIMEOUT_S)
    try:
        seen = await sight(client.cluster.cluster, post, linearizable=True)
    except BadLog as error:
        return Finding("log", "fail", f"{address}: {error}", "see docs/operations.md")
    except WeightRelayError as error:
        advice = (
            "it must have a majority, serve its JSON gateway at this address, and have no roles"
        )
        return Finding("log", "fail", f"can't be read: {error}", advice)
    return Finding("log", "ok", f"{address} has it at version {seen.state.version}")


async def _check_compaction(client: Client, address: str) -> Finding:
    """etcd tells of the setting only if it came as a flag. Otherwise only its effect shows."""
    metrics, variables = [await _page(client, address, it) for it in ("/metrics", "/debug/vars")]
    current, compacted = (_revision(metrics, kind) for kind in ("current", "compact"))
    is_set = re.search(r'-auto-compaction-retention(=|", ?")(?!0[a-z]?")', variables)
    if (compacted or is_set) and current - compacted <= _MOST_REVISIONS:
        return Finding("compaction", "ok", f"{address} drops old revisions")
    text = (
        f"{address} keeps all {current - compacted:,} revisions since its last compaction, if any"
    )
    advice = "give it --auto-compaction-retention=1h, or it will fill; a new one may just be young"
    return Finding("compaction", "warn", text, advice)


async def _page(client: Client, address: str, path: str) -> str:
    with contextlib.suppress(WeightRelayError):
        page = await client.request(address, "GET", path, timeout_s=TIMEOUT_S)
        return page.decode(errors="replace")
    return ""


def _revision(metrics: str, kind: str) -> int:
    return gauge_in(metrics, f"etcd_debugging_mvcc_{kind}_revision")
