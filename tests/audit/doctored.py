"""Shows that the checker can fail: for each promise, one lie is put into a true record, and must be caught.

A lie takes the record's History and gives the events to add, or a function that changes each event.
"""

from tests.audit import check
from tests.audit.history import History, Truth

LIES = {}


def lie(*names):
    def register(function):
        LIES.update(dict.fromkeys(names, function))
        return function

    return register


def changed(which, **fields):
    """Changes the event that has this one's kind and time."""
    return lambda e: e | fields if e["e"] == which["e"] and e["t"] == which["t"] else e


def last(events, condition=lambda e: True):
    return [e for e in events if condition(e)][-1]


def rollout(h, condition=lambda e: True):
    return last(h.served, lambda e: len(e.get("tokens", ())) == 2 and condition(e))


def answer(h, call):
    return last(h.of["return"], lambda e: e["id"] == call["id"])


def failed(h, call, error="Unavailable"):
    which = answer(h, call)
    return lambda e: (
        {"e": "return", "id": e["id"], "t": e["t"], "error": error, "ours": True}
        if e == which
        else e
    )


def wrong_token(e):
    return changed(e, tokens=[e["tokens"][0], e["tokens"][1] ^ 1])


@lie("exact", "unmixed")
def _(h):
    return wrong_token(rollout(h, lambda e: not h.faults_of(e["w"], "memory_rot")))


@lie("submit")
def _(h):
    return wrong_token(
        rollout(
            h, lambda e: any(v["tag"] == e["tag"] and v.get("how") == "submit" for v in h.versions)
        )
    )


@lie("tagged")
def _(h):  # A pin whose bits are the first version's.
    return changed(last(h.served, lambda e: e.get("seen") and e["model"]), seen=[h.truth.hashes[0]])


@lie("hashed")
def _(h):
    return changed(rollout(h), hash="0" * 64)


@lie("forward", "behind")
def _(h):
    return [rollout(h, lambda e: e["tag"] == 1) | {"t0": h.end, "t1": h.end, "t": h.end}]


@lie("fresh_start")
def _(h):
    worker = last(h.faults, lambda f: f["kind"] == "down" and f["node"] in h.workers)["node"]
    return [
        rollout(h, lambda e: e["tag"] == 1) | {"w": worker, "t0": h.end, "t1": h.end, "t": h.end}
    ]


@lie("timely")
def _(h):
    return [
        last(h.of["status"], lambda e: e.get("tag") == 1)
        | {"t0": h.end + 100, "t1": h.end + 100, "t": h.end + 100}
    ]


@lie("catch_up")
def _(h):
    worker = last(h.workers, lambda w: h.spans[w][-1][0] > h.zero)
    late = [
        {
            "e": "roll",
            "w": worker,
            "t0": h.end + 200,
            "t1": h.end + 200,
            "t": h.end + 200,
            "code": 503,
            "why": "no",
        }
    ]
    return lambda e: (
        late[0]
        if e["e"] == "end"
        else None
        if e.get("w") == worker and e.get("t0", e["t"]) > h.spans[worker][-1][0] - 1
        else e
    )


@lie("cut_off", "says_stale")
def _(h):  # A cut that the workers did not notice.
    return [
        {"e": "fault", "id": -1, "kind": "cut", "region": h.regions[0], "t0": h.zero, "t": h.zero}
    ]


@lie("bad_log")
def _(h):
    return [{"e": "fault", "id": -1, "kind": "log", "t0": h.zero, "t": h.zero}]


@lie("available", "rotation", "moved")
def _(h):
    return lambda e: (
        e | {"code": 503, "why": "no"} if e["e"] == "roll" and e["prompt"][-1] == "0" else e
    )


@lie("once", "once_in_faults", "nothing_old", "quiet_link", "copies", "cold")
def _(h):
    def more(e):
        extra = int((e["t"] - h.zero) * h.meta["nic"] / 80)  # The link is always full.
        return e | {
            "links": {r: [b + extra for b in both] for r, both in e["links"].items()},
            "sent": {r: (b or 0) * 3 for r, b in e["sent"].items()},
        }

    return lambda e: more(e) if e["e"] == "bytes" else e


@lie("keyframes")
def _(h):
    return lambda e: (
        e | {"links": {region: [0, 0] for region in e["links"]}} if e["e"] == "bytes" else e
    )


@lie("paused")
def _(h):
    pause = max((f for f in h.faults if f["kind"] == "frozen"), key=lambda f: f["until"] - f["t"])
    return wrong_token(rollout(h, lambda e: e["w"] == pause["node"]))


@lie("relay_crash", "disk_rot")
def _(h):
    return lambda e: e | {"seen": ["0" * 64]} if e["e"] == "pin" and e["code"] == 200 else e


@lie("memory_rot")
def _(h):
    rot = next(f for f in h.faults if f["kind"] == "memory_rot")
    return wrong_token(rollout(h, lambda e: e["w"] == rot["node"]))


@lie("survives", "power", "repaired", "export", "rollback", "restore", "bucket")
def _(h):
    return lambda e: (
        e | {"code": 1, "seen": None}
        if e["e"] == "cli" and e["command"] in ("export", "rollback", "restore", "wait")
        else e
    )


@lie("quick")
def _(h):
    return changed(last(h.of["call"], lambda e: e["t"] < h.zero + 5), t=h.zero - 50)


@lie("small")
def _(h):
    return changed(last(h.of["return"], lambda e: "tag" in e), size=h.meta["size"])


@lie("resumes")
def _(h):
    return lambda e: e | {"whole": True} if e["e"] == "return" and "tag" in e else e


@lie("unserved", "publishable")
def _(h):
    return failed(h, h.publishes[1])


@lie("no_hang")
def _(h):
    return changed(last(h.of["return"], lambda e: "error" in e), t=h.end + 100)


@lie("numbered")
def _(h):
    return changed(answer(h, h.publishes[2]), tag=2)


@lie("fenced")
def _(h):  # Another publisher was opened, and this one went on.
    return [{"e": "open", "by": "a rival", "t0": h.zero + 1, "t": h.zero + 1}]


@lie("layout")
def _(h):
    return failed(h, last(h.publishes, lambda call: call.get("error") == "BadWeights"))


@lie("no_space")
def _(h):
    return failed(h, last(h.publishes, lambda call: call.get("error") == "NoSpace"))


@lie("ranks")
def _(h):
    return changed(last(h.of["rank_return"], lambda e: "tag" in e), hash="0" * 64)


@lie("pins")
def _(h):
    e = rollout(h, lambda e: e["tag"] == 1)
    return changed(e, finished=False, tokens=e["tokens"][:1])


@lie("minimum")
def _(h):
    return changed(rollout(h), minimum=10**6)


@lie("gateway")
def _(h):
    return changed(rollout(h), other_tags=[[0, "0" * 64]])


@lie("disk", "two_buffers")
def _(h):
    return changed(
        h.of["usage"][-1], disk={"store-1": 1 << 50}, shm={h.workers[0]: 3 * h.meta["size"]}
    )


@lie("alive")
def _(h):
    return [{"e": "died", "node": "store-1", "t": h.end, "text": "Traceback"}]


@lie("drain")
def _(h):
    return changed(h.of["stopped"][-1], code=-9)


@lie("status")
def _(h):
    return lambda e: e | {"head": 1} if e["e"] == "cli" and e["command"] == "status" else e


@lie("doors")
def _(h):
    return changed(last(h.of["door"], lambda e: not e["may"]), code=200)


@lie("bad_peer")
def _(h):  # An answer that lacked the last version 20 s after its publish.
    v = h.versions[-1]
    bad = {f.get("node") for f in h.faults_in(v["t0"], v["t"])}
    e = rollout(h, lambda e: e["tag"] < v["tag"] and e["w"] not in bad)
    return [e | dict.fromkeys(("t0", "t1", "t"), v["t"] + 20)]


@lie("masters")
def _(h):
    return changed(answer(h, last(h.publishes, lambda call: call.get("masters"))), hash="0" * 64)


@lie("files")
def _(h):
    return changed(last(h.of["pin"], lambda e: e.get("files") and e["finished"]), files={})


@lie("segments")
def _(h):  # The last segment is said to be of the version before.
    e = last(h.of["segments"], lambda e: len({part["tag"] for part in e["parts"]}) > 1)
    first, *middle, end = e["parts"]
    return changed(e, parts=[first, *middle, end | {"tag": first["tag"], "hash": first["hash"]}])


@lie("engine_fails")
def _(h):
    f = last(h.faults, lambda f: f.get("engine") == "dead")
    e = last(h.of["ready"], lambda e: e["w"] == f["node"] and e["t"] < f["sure_until"])
    return changed(e, code=200)


@lie("several")
def _(h):
    ailed = h.of["ailed"][-1]
    e = rollout(h, lambda e: e["w"] == ailed["w"] and e["t"] < ailed["t"])
    return changed(e, code=503, why="an engine has failed")


@lie("link_limit")
def _(h):
    return lambda e: (
        e | {"links": {r: [b * 1.5 for b in both] for r, both in e["links"].items()}}
        if e["e"] == "bytes"
        else e
    )


@lie("joining")
def _(h):
    return wrong_token(last(h.of["guest"], lambda e: e["code"] == 200))


@lie("patch")
def _(h):
    return changed(last(h.of["patch"], lambda e: e["case"] == "damaged"), code=0, wrote=True)


@lie("together")
def _(h):
    return wrong_token(last(h.of["across"], lambda e: len(e.get("tokens", ())) > 1))


@lie("waits")
def _(h):
    return lambda e: e | {"why": "no"} if e["e"] == "across" else e


@lie("like_one")
def _(h):  # Its first answer comes again at the end.
    first = next(e for e in h.of["across"] if e["code"] == 200)
    return [first | dict.fromkeys(("t0", "t1", "t"), h.end)]


@lie("returns")
def _(h):
    return changed(h.of["replica_back"][-1], lacking=["stage-1"])


@lie("takes_up", "checkpoint", "wrong_start")
def _(h):  # One more keyframe came.
    return lambda e: (
        e | {"received": e["received"] + h.versions[0]["size"]} if "received" in e else e
    )


@lie("spoiled")
def _(h):
    worker = last(h.of["taken_up"], lambda e: e["spoiled"])["w"]
    return wrong_token(rollout(h, lambda e: e["w"] == worker))


@lie("orphaned")
def _(h):  # No pin noticed that it was revoked.
    return lambda e: (
        e | {"finished": True, "t": e["t"] + 3} if e["e"] == "pin" and e.get("seen") == [] else e
    )


@lie("from_file")
def _(h):  # It answered nothing for as long as the keyframe needs.
    start = h.of["from_file"][-1]
    return lambda e: None if e.get("w") == start["w"] and 0 < e["t"] - start["t"] < 75 else e


@lie("quantized")
def _(h):
    call = last(h.publishes, lambda call: "quantize" in call and "tag" in call)
    return changed(answer(h, call), hash="0" * 64)


@lie("spans")
def _(h):  # One token is given to the version before.
    e = last(h.spanned, lambda e: len(e["spans"]) > 1)
    a, b, *rest = e["spans"]
    return changed(e, spans=[a | {"end": a["end"] + 1}, b | {"start": b["start"] + 1}, *rest])


@lie("goes_on")
def _(h):  # The first swap cut it.
    e = next(e for e in h.spanned if len(e["spans"]) > 1)
    kept = {"spans": e["spans"][:1], "tokens": e["parts"][0]["tokens"]}
    return changed(e, finish="abort", finished=False, **kept)


@lie("short")
def _(h):  # Each waited for a drain.
    return lambda e: e | {"t": e["t"] + 5} if e["e"] == "roll" and e["asked"] == 2 else e


@lie("outlives")
def _(h):
    return changed(h.of["outlived"][-1], servers=[1, 2])


@lie("waves")
def _(h):  # The last worker was away with the first.
    e = rollout(h, lambda e: e["w"] == max(h.workers) and e["t0"] < h.of["wave"][0]["t0"] + 5)
    return changed(e, code=503, why="no")


@lie("routes")
def _(h):
    e = last(h.routed, lambda e: e["tokens"])
    return changed(e, tokens=[*e["tokens"][:-1], e["tokens"][-1] ^ 1])


@lie("restarts")
def _(h):
    return changed(last(h.of["came_up"], lambda e: e["how"] == "role"), up=False)


@lie("rejoins")
def _(h):
    return changed(last(h.of["came_up"], lambda e: e["disk"] != "own"), up=False)


@lie("no_orphans")
def _(h):
    return changed(h.of["run_ended"][-1], left=[["etcd"]])


@lie("own_keys")
def _(h):
    e = last(h.of["folder"], lambda e: e["roles"] == ["worker"])
    return changed(e, holds=e["holds"] | {"spare": e["made"]["trainer/signing.key"]})


@lie("kept", "relay_export")
def _(h):  # It had gone, as any version of its age may.
    kept = h.commands("keep")[0]["version"]
    e = last(h.commands("export"), lambda c: (c["version"], c["shows"]) == (kept, "relay_export"))
    return changed(e, code=1, seen=None)


@lie("one_version")
def _(h):  # It answered a request that named no version.
    worker = h.of["eval"][0]["w"]
    return changed(last(h.of["named"], lambda e: (e["w"], e["code"]) == (worker, 200)), wanted={})


@lie("named")
def _(h):
    e = last(h.of["named"], lambda e: e["code"] == 200)
    return changed(e, wanted={"max_weights_version": e["tag"] - 1})


@lie("missing")
def _(h):
    if "missing_workers_share" not in h.settings:
        raise ValueError
    return lambda e: e | {"code": 0} if e.get("command") == "status" else e


@lie("takeover")
def _(h):
    return changed(h.of["takeover"][0], said="")


assert set(LIES) == set(check.ID_OF), set(LIES) ^ set(check.ID_OF)


def caught(path, verdict, promises):
    """Those of the promises whose lie, put into this record, makes more breaches than it had."""
    record, found = check.load(path), set()
    Truth.known |= verdict.truth
    history = History(record)
    for promise in promises:
        try:
            told = LIES[check.PROMISES[promise]](history)
        except (
            IndexError,
            StopIteration,
            ValueError,
        ):  # This record has nothing of the kind to lie about.
            continue
        doctored = check.judge(
            [*filter(None, map(told, record))] if callable(told) else record + told
        )
        if len(doctored.broken[promise]) > len(verdict.broken.get(promise, ())):
            found.add(promise)
    return found


def try_all(pool, verdicts):
    """Gives the promises that the records exercised, and those whose check nothing made fail. `verdicts` are by path."""
    cleanest = {
        promise: sorted(
            (path for path, v in verdicts.items() if v.exercised[promise]),
            key=lambda path: (
                len(verdicts[path].broken.get(promise, ())),
                -verdicts[path].exercised[promise],
            ),
        )
        for promise in check.ID_OF.values()
    }
    tried = {promise for promise, paths in cleanest.items() if paths}
    left = set(tried)
    for turn in range(len(verdicts)):
        work = {
            path: mine
            for path in verdicts
            if (mine := [p for p in left if cleanest[p][turn : turn + 1] == [path]])
        }
        left -= set().union(
            *pool.map(caught, work, [verdicts[path] for path in work], work.values())
        )
    return tried, sorted(
        promise for promise in left if not any(v.broken.get(promise) for v in verdicts.values())
    )
