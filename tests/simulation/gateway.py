"""The corner of etcd's JSON gateway that `log/etcd.py` uses."""

import asyncio
import base64
import json
from typing import Any

from tests.simulation.fleet import Fleet
from tests.simulation.loop import settle
from tests.simulation.wire import Reply, Request
from weightrelay.log.record import decode_state
from weightrelay.protocol.log import LogState

_STATE_KEY = base64.b64encode(b"/weightrelay/sim/state").decode()


async def answer(fleet: Fleet, request: Request) -> Reply:
    if request.socket:  # A lie may name any node as a peer.
        return Reply(404)
    if request.path.endswith(("status", "list")):  # Its members agree without a leader.
        return Reply(200, json.dumps({"header": {}}).encode())
    arguments, is_write = json.loads(request.body), request.path.endswith("txn")
    member, agreed = fleet.world.current, asyncio.get_running_loop().create_future()

    def apply() -> None:
        result = (_transaction if is_write else _range)(fleet, arguments)
        fleet.world.after(0, member, settle, agreed, result)

    fleet.through_raft(member.name, apply, is_write=is_write)
    header = {"cluster_id": "sim", "member_id": member.name}
    return Reply(200, json.dumps({"header": header, **await agreed}).encode())


def state_in(log: dict[str, tuple[Any, int]]) -> LogState:
    return _state(log[_STATE_KEY][0]) if _STATE_KEY in log else LogState("sim")


def _state(value: str) -> LogState:
    return decode_state(base64.b64decode(value))


def _range(fleet: Fleet, arguments: Any) -> dict[str, object]:
    log = fleet.log_history[-1]
    if "range_end" in arguments:
        first, end = (base64.b64decode(arguments[it]) for it in ("key", "range_end"))
        pairs = (pair for key, pair in log.items() if first <= base64.b64decode(key) < end)
        return {"kvs": [{"value": value, "mod_revision": str(it)} for value, it in pairs]}
    if not (pair := log.get(arguments["key"])):
        return {}
    return {"kvs": [{"value": pair[0], "mod_revision": str(pair[1])}]}


def _transaction(fleet: Fleet, arguments: Any) -> dict[str, object]:
    for compare in arguments.get("compare", ()):
        if fleet.log_history[-1].get(compare["key"], (None, 0))[1] != int(compare["mod_revision"]):
            return {}
    puts = [write["request_put"] for write in arguments["success"] if "request_put" in write]
    values = {put["key"]: put["value"] for put in puts}
    if _STATE_KEY in values:
        fleet.write_log(values, _state(values[_STATE_KEY]))
    else:  # A publisher's note that it has closed is no change of the log.
        fleet.log_history[-1] = fleet.log_history[-1] | {k: (v, 0) for k, v in values.items()}
    return {"succeeded": True}
