"""One function for each decoder. It may return, or raise the one error that it declares.

Checksums are made after the damage, as an attacker's would be. What a decoder accepts is then used
as the system would use it, because a value that gets through may do its harm later.
"""

import asyncio
import base64
import contextlib
import json
import struct
import tempfile
import tracemalloc
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any, cast

import msgspec
import numpy as np
import tomli_w
import zstandard

from tests.fuzz.mutator import Mutator
from weightrelay.codec import envelope
from weightrelay.codec.chunk import decode_chunk, encode_chunk
from weightrelay.codec.piece import Attempt, PieceName, decode_piece, encode_piece
from weightrelay.config import Cluster, parse_cluster
from weightrelay.errors import BadConfig, BadLog, Corrupt, Missing, Unavailable, WrongBase
from weightrelay.files import deltafile
from weightrelay.files.delta_index import Index, Listed
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.log.etcd import Log
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.net.client import Client
from weightrelay.protocol import (
    catchup,
    compacting,
    election,
    freshness,
    keeps,
    log,
    messages,
    replica,
    retention,
    signed_head,
)
from weightrelay.protocol.announcements import (
    Announcement,
    Block,
    Congested,
    Due,
    Fitness,
    FromSource,
    FromSubscriber,
    Hello,
    Intake,
    Lacking,
    Leaving,
    Note,
    Pace,
    Padding,
    PeerList,
    PendingVersion,
    Ping,
    Refusal,
    Request,
    Series,
    Stalled,
    StandingRequest,
    Waiting,
    WarmUp,
    WindowFull,
    locate,
    may_commit,
    unpack,
)
from weightrelay.protocol.catchup import Step
from weightrelay.protocol.log import Keyframe, LogState
from weightrelay.protocol.manifest import MAGIC, Entry, Manifest, PieceInfo
from weightrelay.protocol.reports import Condition, Report
from weightrelay.protocol.scheduler import Scheduler
from weightrelay.protocol.sources import PEER
from weightrelay.protocol.tracker import owned_by
from weightrelay.weights.arrays import as_array
from weightrelay.weights.dtypes import DTYPES, DType
from weightrelay.weights.header import decode_header, encode_header
from weightrelay.weights.layout import CHUNK_BYTES, Layout, Tensor

# Every input is a few KB. This leaves room for a few chunks, and none for a forged size.
MAX_ALLOCATED_BYTES = 12 << 20

Target = Callable[[Mutator], None]
TARGETS: dict[str, tuple[Target, tuple[type[Exception], ...]]] = {}


def raising(*errors: type[Exception]) -> Callable[[Target], Target]:
    def register(target: Target) -> Target:
        TARGETS[target.__name__] = target, errors
        return target

    return register


def run(name: str, data: bytes) -> bool:
    """Whether the decoder accepted its input."""
    target, errors = TARGETS[name]
    tracemalloc.start()
    try:
        target(Mutator(data))
    except errors:
        return False
    else:
        return True
    finally:
        peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        assert peak_bytes < MAX_ALLOCATED_BYTES, f"it allocated {peak_bytes:,} bytes"


ATTEMPT = Attempt(7, 2, 99)
ENTRY, OLDER = Entry(ATTEMPT, "ab" * 32, bytes(32), 900), Entry(Attempt(3, 2, 5), "", b"", 400)
KEYFRAME = Keyframe(OLDER, 400, compacted=True)
STATE = LogState("test", 1, 9, 2, 5, ENTRY, (KEYFRAME,), ENTRY, lease_s=15.0)
LAYOUT = Layout(
    [
        Tensor("weight", DTYPES["BF16"], (30, 20)),
        Tensor("packed", DTYPES["F4"], (4,)),
        Tensor("empty", DTYPES["F32"], (0, 3, 2)),
    ]
)
CONFIG = {
    "cluster": "test",
    "etcd": ["a.lab:2379", "[::1]:2379"],
    "root_dir": ".",
    "settings": {"lease_s": 15.0, "keyframe_every": 20, "shm_dir": "/dev/shm"},
    "security": {"keys_dir": "keys", "allow_plaintext": False},
    "stores": [
        {"name": "s1", "address": "a.lab:1", "listen": "0.0.0.0:1", "data_dir": "disk"},
        {"name": "s2", "address": "b.lab:1", "machine": "b"},
    ],
    "relays": [{"name": "r", "address": "r.lab:2", "region": "eu"}],
    "workers": [{"name": "w", "address": "10.0.0.1:3", "region": "eu"}],
}


def as_tree(value: object) -> Any:
    return msgspec.msgpack.decode(messages.encode(value))


def packed(fuzz: Mutator, value: object) -> bytes:
    tree = as_tree(value)
    with contextlib.suppress(OverflowError):  # MessagePack can't spell it.
        tree = as_tree(fuzz.reshape(tree))
    return fuzz.maybe_edit(messages.encode(tree))


def in_json(fuzz: Mutator, tree: object) -> bytes:
    """JSON, unlike MessagePack, has integers of any size."""
    text = msgspec.json.encode(fuzz.reshape(tree))
    return fuzz.maybe_edit(text.replace(b"%d" % ((1 << 64) - 1), b"9" * 30))


def exactly(data: bytes) -> memoryview:
    """With no byte to spare after it, so that a sanitizer sees a read past the end."""
    return np.frombuffer(data, np.uint8).copy().data


def compressed(fuzz: Mutator, plain: bytes, bomb: Callable[[], bytes]) -> bytes:
    return bomb() if fuzz.below(32) == 31 else fuzz.maybe_edit(zstandard.compress(plain))


@cache
def layout_bomb() -> bytes:
    return zstandard.compress(b"\xdd" + (10**6).to_bytes(4, "big") + b"\x93\xa0\xa2U8\x90" * 10**6)


@cache
def header_bomb() -> bytes:
    return zstandard.compress((10**7).to_bytes(8, "little") + b"{" + b" " * (10**7 - 2) + b"}")


def words(fuzz: Mutator, *, full: bool = False) -> tuple[DType, bytes, bytes]:
    """A chunk and its base, of low entropy so that every stream is coded."""
    dtype = fuzz.choose(list(DTYPES.values()))
    count = fuzz.choose([300, fuzz.below(70), fuzz.below(3000)])
    size_bytes = CHUNK_BYTES if full else count * max(1, dtype.bits // 8)
    random = np.random.default_rng(fuzz.below(256))
    base = random.integers(0, fuzz.choose([4, 1, 256]), size_bytes, np.uint8)
    new = base + (random.random(size_bytes, np.float32) < fuzz.choose([0.3, 0.002, 1]))
    return dtype, base.tobytes(), new.tobytes()


@raising()
def round_trip(fuzz: Mutator) -> None:
    dtype, base, new = words(fuzz)
    new = fuzz.edit(new)[: len(base)].ljust(len(base), b"\0")
    for before in (None, exactly(base)):
        out = exactly(bytes(len(base)))
        decode_chunk(exactly(encode_chunk(exactly(new), before, dtype)), before, out, dtype)
        assert out.tobytes() == new


@raising(Corrupt)
def chunk(fuzz: Mutator) -> None:
    decode_damaged(fuzz, *words(fuzz))


@raising(Corrupt)
def full_chunk(fuzz: Mutator) -> None:
    """Apart from `chunk`, which it would slow down a hundred times."""
    decode_damaged(fuzz, *words(fuzz, full=True))


@raising(Corrupt)
def keyframe_chunk(fuzz: Mutator) -> None:
    """Signs and mantissas of noise and uneven exponents, which the keyframe coding asks for."""
    count, random = 4096 + fuzz.below(64), np.random.default_rng(fuzz.below(256))
    exponents = fuzz.below(256) - random.geometric(fuzz.choose([0.3, 0.5, 0.03]), count) & 0xFF
    new = (random.integers(0, 1 << 16, count) & 0x807F | exponents << 7).astype("<u2").tobytes()
    coded = encode_chunk(exactly(new), None, DTYPES["BF16"])
    # Damage to the signs and mantissas would go unseen, so it is all spent on what follows them.
    damaged, out = coded[: 1 + count] + fuzz.edit(coded[1 + count :]), exactly(bytes(len(new)))
    try:
        decode_chunk(exactly(damaged), None, out, DTYPES["BF16"])
    except Corrupt:
        assert damaged != coded and out.tobytes() == bytes(len(new))
        raise
    assert damaged != coded or out.tobytes() == new


def decode_damaged(fuzz: Mutator, dtype: DType, base: bytes, new: bytes) -> None:
    out = exactly(base)
    before = fuzz.choose([out, exactly(base), None])
    coded = fuzz.edit(encode_chunk(exactly(new), before, dtype))
    try:
        decode_chunk(exactly(coded), before, out, dtype)
    except Corrupt:
        assert out.tobytes() == base
        raise


@raising(Corrupt)
def piece(fuzz: Mutator) -> None:
    coded, slices = [b"\1abc", b"", b"\2" + bytes(20)], fuzz.choose([range(1, 2), range(3)])
    sample = encode_piece(PieceName(ATTEMPT, 1), 3, coded, slices=slices)
    body = fuzz.edit(sample[: -envelope.TRAILER_BYTES])
    decoded = decode_piece(fuzz.maybe_edit(envelope.seal([body])))
    again = encode_piece(decoded.name, decoded.span.start, decoded.coded, slices=decoded.slices)
    assert again[: -envelope.TRAILER_BYTES] == body


@raising(Corrupt)
def piece_name(fuzz: Mutator) -> None:
    name = PieceName.parse(*(str(fuzz.reshape(part)) for part in (str(ATTEMPT), "k12")))
    assert len(Path(str(name)).parts) == 2
    assert "." not in str(name)


def use_layout(layout: Layout) -> None:
    assert decode_header(encode_header(layout)).layout == layout
    for tensor in layout.tensors:
        if tensor.size_bytes < 10_000:
            as_array(tensor, bytes(tensor.size_bytes))


@raising(Corrupt)
def layout(fuzz: Mutator) -> None:
    use_layout(Layout.decode(packed(fuzz, msgspec.msgpack.decode(LAYOUT.encoded))))


def forged_manifest(fuzz: Mutator, real: Manifest) -> bytes:
    body = msgspec.msgpack.decode(real.sealed.body[len(MAGIC) :])
    if fuzz.below(2):
        rows = packed(fuzz, msgspec.msgpack.decode(real.layout.encoded))
        body[3] = compressed(fuzz, rows, layout_bomb)
        return envelope.seal([MAGIC, messages.encode(body)])
    return envelope.seal([MAGIC, packed(fuzz, body)])


@raising(Corrupt)
def manifest(fuzz: Mutator) -> None:
    pieces = [PieceInfo(index, count, 200, bytes(32)) for index, count in [(0, 1), (1, 0), (16, 1)]]
    real = Manifest.make(ATTEMPT, OLDER, LAYOUT, bytes(64), pieces, {"step": "1"})
    decoded = Manifest(forged_manifest(fuzz, real))
    assert messages.decode(messages.encode(decoded.entry), Entry) == decoded.entry
    assert list(decoded.pieces) == sorted(decoded.pieces)
    for each in decoded.layout.chunks:
        indexes = Step(decoded).pieces_of(each.index)
        assert indexes and all(each.index in decoded.piece_chunks[index] for index in indexes)
        assert decoded.hash_at(each.key)


def with_length(text: bytes) -> bytes:
    return len(text).to_bytes(8, "little") + text


def forged_header(fuzz: Mutator) -> bytes:
    return fuzz.maybe_edit(with_length(in_json(fuzz, json.loads(encode_header(LAYOUT)[8:]))))


@raising(Corrupt)
def safetensors_file(fuzz: Mutator) -> None:
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "model.safetensors")
        path.write_bytes(forged_header(fuzz) + bytes(LAYOUT.size_bytes))
        with TensorFiles(path) as files:
            use_layout(files.layout)
            for each in files.layout.chunks:
                files.read(each, memoryview(bytearray(each.size_bytes)))


@raising(Corrupt, BadConfig)  # The latter for a shard that isn't there.
def safetensors_index(fuzz: Mutator) -> None:
    with tempfile.TemporaryDirectory() as folder:
        model = Path(folder, "deep/model")
        model.mkdir(parents=True)
        (model / "a.safetensors").write_bytes(encode_header(LAYOUT) + bytes(LAYOUT.size_bytes))
        outside = Layout([Tensor("secret", DTYPES["U8"], ())])
        Path(folder, "escape").write_bytes(encode_header(outside) + b"!")
        index = in_json(fuzz, {"weight_map": {"weight": "a.safetensors"}})
        (model / "model.safetensors.index.json").write_bytes(index)
        with TensorFiles(model) as files:
            assert files.layout == LAYOUT


@cache
def real_delta() -> tuple[bytes, bytes, Index]:
    """The base's file, and the delta's one piece and index."""
    base = encode_header(LAYOUT) + bytes(LAYOUT.size_bytes)
    with tempfile.TemporaryDirectory() as folder:
        paths = [Path(folder, name) for name in ("base", "new", "delta")]
        paths[0].write_bytes(base)
        paths[1].write_bytes(base[:-600] + b"\0\0\1" * 200)
        deltafile.diff(paths[0], paths[1], paths[2], threads=1)
        with contextlib.closing(deltafile.DeltaFile(paths[2])) as delta:
            return base, bytes(delta.piece(0).sealed.body), delta.index


def forged_delta(fuzz: Mutator) -> bytes:
    _, body, real = real_delta()
    part = fuzz.choose(["piece", "index", "manifest", "header", "file"])
    data = envelope.seal([fuzz.edit(body) if part == "piece" else body])
    chunks, magic = range(LAYOUT.chunk_count), deltafile.MAGIC
    encoded = real._replace(pieces=[Listed.of(chunks, data)]).encode()
    if part == "index":
        encoded = envelope.seal([fuzz.edit(encoded[: -envelope.TRAILER_BYTES])])
    if part == "manifest":
        base, info = Entry(Attempt(0, 0, 0), real.base_hash, b"", 0), PieceInfo.of(0, chunks, data)
        made = Manifest.make(Attempt(1, 0, 0), base, LAYOUT, bytes(32 * len(chunks)), [info], {})
        encoded, magic = forged_manifest(fuzz, made), b"WRD2"
    header = b""
    if part == "header":
        header = envelope.seal([compressed(fuzz, forged_header(fuzz), header_bomb)])
    footer = struct.pack("<II4s", len(encoded), len(header), magic)
    whole = magic + data + encoded + header + footer
    return fuzz.edit(whole) if part == "file" else whole


@raising(Corrupt, WrongBase)  # The latter for a sound delta of other weights.
def delta_file(fuzz: Mutator) -> None:
    with tempfile.TemporaryDirectory() as folder:
        base, delta, new = (Path(folder, name) for name in ("base", "delta", "new"))
        base.write_bytes(real_delta()[0])
        delta.write_bytes(forged_delta(fuzz))
        try:
            assert deltafile.patch(base, delta, new, threads=1) == deltafile.hash_files(new, 1)
            new.unlink()
        finally:
            assert sorted(Path(folder).iterdir()) == [base, delta]


def use_state(state: LogState) -> None:
    """Every decision that a node takes from a read of the log."""
    assert messages.decode(messages.encode(state), LogState).version == state.version
    freshness.judge(freshness.Read.of(state, 1.0, 15.0), 7, 0.5, 2.0)
    assert freshness.earliest_commit_s(0.0, state) < 1e6
    retention.is_garbage(ATTEMPT, state, None)
    retention.is_sent(state, 7, 200)
    compacting.begin_compaction(state, 20)
    with contextlib.suppress(Corrupt):
        compacting.record_keyframe(state, Keyframe(ENTRY, 1, compacted=True))
    with contextlib.suppress(Missing):
        catchup.choose_keyframe(state, OLDER)
    with contextlib.suppress(BadLog):
        log.check_follows(state, STATE)


PENDING, SERIES = PendingVersion(ATTEMPT, OLDER.attempt, 2), Series(ATTEMPT)
FROM_SOURCE: list[FromSource] = [
    Announcement(SERIES, b"\7", b"\10"),
    Block(SERIES, 1, memoryview(b"data"), is_last=True),
    Refusal(SERIES, 2),
    PeerList(["a.lab:1", "10.0.0.1:2", "[::1]:3"]),
    PENDING,
    Lacking(SERIES),
    Intake(1 << 30, 1 << 20),
    Congested(),
    WindowFull(),
    Padding(memoryview(b"data")),
    Note("a.lab:1", [Announcement(SERIES, b"\7", b"\10")]),
    Leaving(),
    Ping(),
]
FROM_SUBSCRIBER: list[FromSubscriber] = [
    Hello("a.lab:1"),
    Request(SERIES, 1),
    Stalled(SERIES, b"\6"),
    StandingRequest(SERIES, b"\5"),
    Due(SERIES, b"\1"),
    Waiting(SERIES, is_late=True),
    Pace(1 << 20),
    WarmUp(),
    Fitness("a.lab:1", is_slow=True, uses_link=False),
    Note("a.lab:1", None),
    Leaving(),
    Ping(),
]
CONDITION = Condition("worker", 2, "hash", "stale", "a reason", True, 5)
REPORT = Report(CONDITION, {"hear": 0.5, "build": 0.25}, "a.lab:1")
MESSAGES: list[object] = [
    messages.Replicate(ATTEMPT, KEYFRAME),
    messages.Progress(3),
    messages.Inventory(STATE, [ATTEMPT], [ATTEMPT], [KEYFRAME]),
    signed_head.HeadQuery(bytes(32), 7, True, "worker.lab:7000", report=REPORT),
    PENDING,
    7,
]


@raising(Corrupt)
def message(fuzz: Mutator) -> None:
    sample = fuzz.choose(MESSAGES)
    messages.encode(messages.decode(packed(fuzz, sample), type(sample)))


@raising(Corrupt)
def state_with_keeps(fuzz: Mutator) -> None:
    chains, gaps = (log.Chain((KEYFRAME,), OLDER),), (log.Gap(2, 4),)
    sample = msgspec.structs.replace(
        STATE, ended=chains, keeps=chains, spared=chains, earlier_gaps=gaps, hold=9, pinned=5
    )
    mark = messages.Mark("store", sample, caught_up=True)
    use_state(state := messages.decode(packed(fuzz, mark), messages.Mark).seen)
    state.must_stay(7, 20)
    state.count_between(0, state.version)
    keeps.room_advice(state)


@raising(Corrupt)
def of_a_replica(fuzz: Mutator) -> None:
    own, other = (replica.Host(f"host-{n}", f"a.lab:{n}", f"{n}/2") for n in (1, 2))
    hosts, wait = [other, replica.Host("host", "a.lab:3", "~mlp")], replica.Wait.on(["a"], "is out")
    holding = replica.Holding("replica", other, (OLDER, ENTRY), 3, "a reason", bitmaps=(b"\7",))
    samples: list[object] = [
        election.Roster(hosts, hosts, leading=hosts, silent=hosts),
        holding,
        replica.Order(OLDER, ENTRY, None, wait, wait, own),
        replica.PinQuestion(other, (7, "hash")),
        replica.PinAnswer(7, "hash", is_new=True),
    ]
    sample = fuzz.choose(samples)
    match told := messages.decode(packed(fuzz, sample), type(sample)):
        case election.Roster():
            election.may_claim(own, [told], [])
            election.may_succeed(election.predecessors(own, [told], other), [told], 2)
            election.possible_firsts(own, [told], [])
        case replica.Holding():
            replica.objection(told.host, [own])
            election.is_fitter(told, holding)
            told.bitmap(OLDER, LAYOUT)
    messages.encode(told)


@raising(Corrupt)
def head(fuzz: Mutator) -> None:
    """As if from a store that signs anything."""
    batch = signed_head.Batch([bytes([n]) * 32 for n in range(5)])
    signed = signed_head.SignedHead(packed(fuzz, STATE), batch.root, bytes(64))
    answer = batch.answer(signed, 2)
    encoded = packed(fuzz, answer) if fuzz.below(2) else messages.encode(answer)
    decoded = messages.decode(encoded, signed_head.HeadAnswer)
    use_state(signed_head.open_answer(decoded, b"\2" * 32, lambda *_: None))


@raising(Corrupt)
def from_source(fuzz: Mutator) -> None:
    scheduler = Scheduler()
    scheduler.connected("source", PEER)
    for told in messages.decode(packed(fuzz, FROM_SOURCE), list[FromSource]):
        if isinstance(told, Announcement):
            scheduler.announced("source", told.series, unpack(told.held), unpack(told.crossing))
            scheduler.want(told.series, owned_by(0, 2, told.series), 0.0, is_awaited=True)
        elif isinstance(told, Block | Refusal):
            scheduler.is_reply("source", told.series.item_at(told.position), 0.0)
        elif isinstance(told, PendingVersion):
            may_commit(told.attempt, STATE)
    for _, item in scheduler.requests(0.0):
        scheduler.refused("source", item, 0.0)


@raising(Corrupt)
def from_subscriber(fuzz: Mutator) -> None:
    for told in messages.decode(packed(fuzz, FROM_SUBSCRIBER), list[FromSubscriber]):
        if isinstance(told, Request):
            assert locate(told.series.item_at(told.position))[1] == told.position
        elif isinstance(told, Stalled):
            list(told.series.items(unpack(told.needed)))
        elif isinstance(told, StandingRequest | Due):
            list(told.series.items(unpack(told.items)))


@raising(BadConfig)
def seen_file(fuzz: Mutator) -> None:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "seen").write_bytes(fuzz.maybe_edit(envelope.seal([packed(fuzz, STATE)])))
        use_state(HighWaterMark("test", Path(folder)).seen)


class _Etcd:
    def __init__(self, cluster: Cluster, reply: bytes) -> None:
        self.cluster, self._reply = cluster, reply

    async def ask(self, address: str, *_: object, **__: object) -> bytearray:
        return bytearray(self._reply.replace(b"ADDRESS", address.encode()))


@raising(Unavailable, BadLog)  # for a reply that makes no sense, and for such a record
def etcd_reply(fuzz: Mutator) -> None:
    value = base64.b64encode(in_json(fuzz, json.loads(msgspec.json.encode(STATE)))).decode()
    reply = {"header": {"member_id": "ADDRESS"}, "kvs": [{"value": value, "mod_revision": "9"}]}
    encoded = in_json(fuzz, reply) if fuzz.below(2) else json.dumps(reply).encode()
    cluster = parse_cluster(tomli_w.dumps(CONFIG), Path("cluster.toml"))
    use_state(asyncio.run(Log(cluster, cast(Client, _Etcd(cluster, encoded))).read()))


@raising(BadConfig)
def config(fuzz: Mutator) -> None:
    try:
        text = tomli_w.dumps(fuzz.reshape(CONFIG))
    except (TypeError, AttributeError):  # TOML can't spell it.
        text = tomli_w.dumps(CONFIG)
    path = Path("/lab/cluster.toml")
    cluster = parse_cluster(fuzz.maybe_edit(text.encode()).decode(errors="replace"), path)
    assert parse_cluster(cluster.to_toml(), path) == cluster
    for node in (*cluster.stores, *cluster.relays, *cluster.workers):
        assert node.data_dir or cluster.data_dir(node).parent == Path(cluster.root_dir, "data")
        for folder in (cluster.data_dir(node), cluster.shm_dir(node.name), cluster.keys_dir):
            assert "\0" not in str(folder)


layout_bomb(), header_bomb(), real_delta()  # Made now, so that no input is charged for them.
