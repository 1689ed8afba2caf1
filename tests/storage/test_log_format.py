"""The log's record in etcd, between nodes of different formats."""

import asyncio
import base64
import contextlib
import json
from typing import Any
from unittest.mock import AsyncMock, MagicMock, Mock, patch

import msgspec
import pytest
from blake3 import blake3

from weightrelay.codec.piece import Attempt
from weightrelay.errors import BadLog, Corrupt, Missing, Unavailable
from weightrelay.log.comparison import Copy
from weightrelay.log.etcd import Log
from weightrelay.log.record import decode_state, encode_state
from weightrelay.net.refusals import error_in
from weightrelay.protocol.ancestry import hash_of, linked, place_of
from weightrelay.protocol.compacting import supersede_compaction
from weightrelay.protocol.log import Keyframe, LogState, Prepared, check_follows
from weightrelay.protocol.manifest import Entry

HEAD = Entry(Attempt(1, 1, 5), "hash", b"", 9)
FIRST = LogState("lab", 0, 2, 1, 7, HEAD, (Keyframe(HEAD, 9, False),), HEAD, lease_s=15.0)
STATE = msgspec.structs.replace(FIRST, pinned=1, hold=2, ended=FIRST.chains)
ENTRY = '[[1,1,5],"hash","",9]'
NOTICE = "(one in a newer format: upgrade weightrelay on the node that says this)"


def written(state: LogState) -> list[Any]:
    log = Log(Mock(cluster="lab"), MagicMock())
    with patch.object(log, "_call", AsyncMock(return_value=Mock(copy=Copy()))) as call:
        asyncio.run(log.change(lambda _: state))
    put = call.call_args.args[1]["success"][0]["request_put"]
    return list(json.loads(base64.b64decode(put["value"])))


def test_records_of_the_first_format_and_of_this_one_are_read() -> None:
    first = f'["lab",0,2,1,7,{ENTRY},[[{ENTRY},9,false]],{ENTRY},false,15.0,0.0]'
    assert decode_state(first.encode()) == FIRST
    assert decode_state(msgspec.json.encode(written(STATE))) == linked(LogState("lab"), STATE)


@pytest.mark.parametrize(("number", "prepared"), [(2, "null"), (3, f"[{ENTRY},false]")])
def test_records_of_the_second_and_third_formats_are_read(number: int, prepared: str) -> None:
    state = f'["lab",0,2,1,7,{ENTRY},[[{ENTRY},9,false]],{ENTRY},false,15.0,0.0,1,1,0,{prepared}]'
    record = (
        f'["{NOTICE}",0,0,0,0,null,[],null,true,0,0,null,0,{{"format":{number},"state":{state}}}]'
    )
    assert decode_state(record.encode()) == msgspec.structs.replace(
        FIRST, pinned=1, given_up=1, prepared=Prepared(HEAD, False) if number == 3 else None
    )


def test_a_record_of_the_fifth_format_is_read_and_its_next_change_begins_the_chain() -> None:
    fields = json.loads(msgspec.json.encode(STATE))[:-3]
    state = json.dumps([*fields, [[[1, 1, 5], 1, [1, 1, 5]]]])  # It lists one restore.
    checksum = blake3(state.encode()).hexdigest(16)
    record = f'["{NOTICE}",{{"format":5,"state":{state},"checksum":"{checksum}"}}]'
    old = decode_state(record.encode())
    assert msgspec.structs.replace(old, unused=()) == STATE
    first, second = linked(old, supersede_compaction(old)).links
    assert (first.parent, first.place, second.parent) == (b"", place_of(STATE), hash_of(first))


@pytest.mark.parametrize("count", [11, 13])  # before and since `pinned` and `given_up`
def test_a_node_of_the_first_format_refuses_the_log_and_says_why(count: int) -> None:
    as_it_reads = msgspec.json.decode(json.dumps(written(STATE)[:count]), type=LogState)
    with pytest.raises(BadLog, match="upgrade weightrelay"):
        check_follows(as_it_reads, LogState("lab"))
    assert supersede_compaction(as_it_reads) == as_it_reads  # It tries that without a check.


def test_what_a_restore_of_the_first_format_leaves_is_not_believed() -> None:
    with pytest.raises(BadLog, match="malformed"):
        decode_state(json.dumps(written(STATE)[:13]).encode())


def test_a_node_of_the_third_format_finds_what_makes_it_say_to_upgrade() -> None:
    first, *_, last = written(STATE)
    assert first == NOTICE and last["format"] > 3


@pytest.mark.parametrize(
    ("error", "advice"),
    [
        (Missing("a: HTTP 404"), "JSON gateway"),
        (Corrupt("a: etcdserver: user name is empty"), "has roles"),
    ],
)
def test_an_etcd_that_can_t_be_used_is_not_said_to_be_down(error: Exception, advice: str) -> None:
    client = Mock(cluster=Mock(etcd=["a", "b", "c"]), ask=AsyncMock(side_effect=error))
    with pytest.raises(Unavailable, match=f"^etcd can't be used.*{advice}"):
        asyncio.run(Log(Mock(cluster="lab"), client).read())


@pytest.mark.parametrize("fields", [["error", "message"], ["message"]], ids=["3.5", "3.6"])
def test_etcd_s_reason_is_read_in_either_form(fields: list[str]) -> None:
    body = {"code": 3} | dict.fromkeys(fields, "etcdserver: user name is empty")
    assert str(error_in("a", 400, json.dumps(body).encode())) == "a: etcdserver: user name is empty"


def test_a_later_format_is_refused() -> None:
    *fields, _ = written(STATE)
    with pytest.raises(BadLog, match="upgrade weightrelay"):
        decode_state(json.dumps([*fields, {"format": 7, "state": "anything"}]).encode())


def test_no_flipped_bit_makes_a_record_say_something_else() -> None:
    record = encode_state(STATE)
    for bit in range(8 * len(record)):
        rotten = bytearray(record)
        rotten[bit // 8] ^= 1 << bit % 8
        with contextlib.suppress(BadLog):
            assert decode_state(bytes(rotten)) == STATE


def log_over(*values: bytes | None) -> Log:
    """Each member has one of these under every key, or for None is down."""

    async def ask(address: str, *_: object, **__: object) -> bytes:
        if (value := values[int(address)]) is None:
            raise Unavailable("it is down")
        pair = {"value": value, "mod_revision": "9"}
        return msgspec.json.encode({"header": {"member_id": address}, "kvs": [pair]})

    return Log(Mock(cluster="lab"), Mock(cluster=Mock(etcd=["0", "1", "2"]), ask=ask))


def test_what_has_no_checksum_is_believed_only_of_two_members() -> None:
    sound = msgspec.json.encode(FIRST)
    rotten = sound.replace(b"[[[[1,", b"[[[[3,")
    assert asyncio.run(log_over(rotten, sound, sound).read()) == FIRST != decode_state(rotten)
    with pytest.raises(Unavailable):
        asyncio.run(log_over(rotten, sound, None).read())
    entries = ENTRY.replace("5", "7").encode(), ENTRY.encode(), ENTRY.encode()
    assert asyncio.run(log_over(*entries).committed(1)) == HEAD


def test_one_sound_record_is_enough_and_none_is_the_log_s_own_fault() -> None:
    sound = encode_state(STATE)
    rotten = sound.replace(b"[[[[1,", b"[[[[3,")
    assert asyncio.run(log_over(rotten, None, sound).read()) == STATE
    with pytest.raises(BadLog, match="restore"):
        asyncio.run(log_over(rotten, rotten, rotten).read())


def test_lone_members_that_ran_with_the_same_defaults_are_no_cluster() -> None:
    client = Mock(cluster=Mock(etcd=["a", "b", "c"]))
    client.ask = AsyncMock(return_value=b'{"header": {"cluster_id": "1", "member_id": "2"}}')
    log = Log(Mock(cluster="lab"), client)
    assert all(asyncio.run(log.troubles(1.0)).values())
    with pytest.raises(Unavailable, match="another cluster"):
        asyncio.run(log.read())
