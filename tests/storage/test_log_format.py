"""The log's record in etcd, between nodes of different formats."""

import asyncio
import base64
import json
from typing import Any
from unittest.mock import AsyncMock, MagicMock, Mock, patch

import msgspec
import pytest

from weightrelay.codec.piece import Attempt
from weightrelay.errors import BadLog, Unavailable
from weightrelay.log.etcd import Log, decode_state
from weightrelay.protocol.log import (
    Keyframe,
    LogState,
    Prepared,
    check_follows,
    supersede_compaction,
)
from weightrelay.protocol.manifest import Entry

HEAD = Entry(Attempt(1, 1, 5), "hash", b"", 9)
FIRST = LogState("lab", 0, 2, 1, 7, HEAD, (Keyframe(HEAD, 9, False),), HEAD, lease_s=15.0)
STATE = msgspec.structs.replace(FIRST, pinned=1, given_up=1)
FIELDS_OF_THE_FIRST = 13  # or 11, before `pinned` and `given_up`


def written(state: LogState) -> list[Any]:
    log = Log(Mock(cluster="lab"), MagicMock())
    with patch.object(log, "_call", AsyncMock(return_value=Mock(kvs=[]))) as call:
        asyncio.run(log.change(lambda _: state))
    put = call.call_args.args[1]["success"][0]["request_put"]
    return list(json.loads(base64.b64decode(put["value"])))


def test_records_of_both_formats_are_read() -> None:
    entry = '[[1,1,5],"hash","",9]'
    first = f'["lab",0,2,1,7,{entry},[[{entry},9,false]],{entry},false,15.0,0.0]'
    assert decode_state(first.encode()) == FIRST
    assert decode_state(json.dumps(written(STATE)).encode()) == STATE


@pytest.mark.parametrize("count", [11, FIELDS_OF_THE_FIRST])
def test_a_node_of_the_first_format_refuses_the_log_and_says_why(count: int) -> None:
    fields = json.dumps(written(STATE)[:count])
    as_it_reads = msgspec.json.decode(fields, type=LogState)
    with pytest.raises(BadLog, match="upgrade weightrelay"):
        check_follows(as_it_reads, LogState("lab"))
    assert supersede_compaction(as_it_reads) == as_it_reads  # It tries that without a check.


def test_what_a_restore_of_the_first_format_leaves_is_not_believed() -> None:
    with pytest.raises(BadLog, match="malformed"):
        decode_state(json.dumps(written(STATE)[:FIELDS_OF_THE_FIRST]).encode())


def test_a_node_of_the_second_format_is_kept_out_only_while_a_version_is_prepared() -> None:
    prepared = msgspec.structs.replace(STATE, prepared=Prepared(HEAD, is_keyframe=False))
    assert [written(it)[-1]["format"] for it in (STATE, prepared)] == [2, 3]
    assert decode_state(json.dumps(written(prepared)).encode()) == prepared


def test_a_later_format_is_refused() -> None:
    *fields, _ = written(STATE)
    with pytest.raises(BadLog, match="upgrade weightrelay"):
        decode_state(json.dumps([*fields, {"format": 4, "state": "anything"}]).encode())


def test_lone_members_that_ran_with_the_same_defaults_are_no_cluster() -> None:
    client = Mock(cluster=Mock(etcd=["a", "b", "c"]))
    client.ask = AsyncMock(return_value=b'{"header": {"cluster_id": "1", "member_id": "2"}}')
    log = Log(Mock(cluster="lab"), client)
    assert all(asyncio.run(log.troubles(1.0)).values())
    with pytest.raises(Unavailable, match="another cluster"):
        asyncio.run(log.read())
