"""Judges a record by docs/guarantees.md. It imports nothing of the project.

A breach needs evidence. A worker is late only if a request that was *sent* after the deadline still found it behind,
so a slow client can't make a breach. A slow machine can, but only of a promise that has a time in it: those carry
the stall that was measured, and are called starved if it could explain them.
"""

import itertools
import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from tests.audit import weights
from tests.audit.history import HEADERS, NEVER, History

DUE_S, LEASE_S, CATCH_UP_S, DRAIN_S, PIN_LIMIT_S, ROT_S = 30, 15 * 1.02, 90, 10, 60, 20
CONTROL_BYTES_PER_S = 5000  # for each relay
PACKET_BYTES = 1500  # It comes in whole packets, and two samples may be only milliseconds apart.
LOST_S = 3  # of the link, for each fault

_BRIEF = """exact survives power hashed unmixed forward tagged timely cut_off behind says_stale once once_in_faults paused
relay_crash quick small keyframes -"""
_DOCUMENTS = """unserved numbered fenced publishable no_hang submit resumes export repaired rollback restore bad_log fresh_start
available catch_up pins quiet_link copies bad_peer nothing_old disk two_buffers no_space memory_rot disk_rot layout masters files ranks - minimum gateway segments - engine_fails
alive drain status doors - rotation - moved - bucket link_limit joining patch - - - - - - - - quantized
restarts no_orphans rejoins own_keys kept one_version named relay_export missing takeover several"""
_REPLICAS = "together waits returns like_one - - -"
_STARTS = "takes_up spoiled orphaned checkpoint wrong_start from_file cold"
_ENGINES = "spans goes_on short outlives waves routes"
PROMISES = {
    f"{letter}{n}": name.strip("-")
    for letter, names in [
        ("B", _BRIEF),
        ("D", _DOCUMENTS),
        ("R", _REPLICAS),
        ("U", _STARTS),
        ("E", _ENGINES),
    ]
    for n, name in enumerate(names.split(), 1)
}
ID_OF = {name: promise for promise, name in PROMISES.items() if name}


@dataclass
class Breach:
    t: float  # since the scenario began, as in its scenario.log
    who: str
    text: str
    by: float = 0  # how much, for the order in which they are shown
    stall: float | None = None
    starved: bool = False

    def __str__(self):
        stall = (
            ""
            if self.stall is None
            else f" [machine stalled {self.stall:.1f} s{': STARVED' * self.starved}]"
        )
        return f"t={self.t:.1f} {self.who} {self.text}{stall}"


@dataclass
class Verdict:
    name: str
    exercised: Counter = field(default_factory=Counter)
    broken: dict = field(default_factory=lambda: defaultdict(list))
    facts: dict = field(default_factory=dict)
    errors: list = field(default_factory=list)
    truth: dict = field(default_factory=dict)  # what it took long to work out


def load(path):
    with Path(path).open() as lines:
        return [json.loads(line) for line in lines]


def replica_of(host):
    return host.split("-")[0]


def judge(record):
    checker = Checker(record)
    for name, check in vars(Checker).items():
        if name.startswith("check_"):  # In order: the last ones build on what the first have found.
            check(checker)
    return checker.verdict


class Checker(History):
    def __init__(self, record):
        super().__init__(record)
        self.verdict = Verdict(
            self.meta["scenario"], errors=[event["text"] for event in self.of["harness_error"]]
        )
        if not self.of["end"] and not self.verdict.errors:
            self.verdict.errors.append("the scenario did not end")
        self.facts, self.verdict.truth = (
            self.verdict.facts,
            {self.truth.start: self.truth.known[self.truth.start]},
        )
        self.facts |= {
            "seconds": round(self.end - self.zero),
            "faults": len(self.of["fault"]),
            "publishes": len(self.calls),
            "rollouts": len(self.of["roll"] + self.of["spanned"] + self.of["routed"]),
            "pins": len(self.of["pin"]),
            "commands": len(self.of["cli"]),
            "statuses": len(self.of["status"]) + len(self.of["ready"]),
            "refused": sum(e["code"] != 200 and e["t0"] > self.zero for e in self.of["roll"]),
            "machine stalled s": round(self.stall(self.zero, self.end), 1),
        }
        self.link = {region: self.ideal_link(region) for region in self.regions}

    def expect(self, names, holds, t, who, text, by=0, during=None, excused_by=2.5):
        """One case of these checks. With `during`, a stall of `excused_by` seconds in that time could explain a breach."""
        for name in names.split():
            self.verdict.exercised[ID_OF[name]] += 1
            if not holds:
                stall = during and self.stall(*during)
                breach = Breach(
                    t - self.zero,
                    who,
                    text() if callable(text) else text,
                    by,
                    stall,
                    bool(stall and stall >= excused_by),
                )
                self.verdict.broken[ID_OF[name]].append(breach)

    def breaches(self, names, a, b=NEVER, who=None):
        found = (
            breach for name in names.split() for breach in self.verdict.broken.get(ID_OF[name], ())
        )
        return [
            breach
            for breach in found
            if a <= breach.t + self.zero <= b and (who is None or breach.who in who)
        ]

    def expect_none(self, names, found, t, who, text):
        """A promise that is kept if others are, in some place and time."""
        self.expect(names, not found, t, who, lambda: f"{text}: {found[0]}")
        if found and all(breach.starved for breach in found):
            self.verdict.broken[ID_OF[names]][-1].starved = True

    # The bits and their tags.

    def check_bits(self):
        hashes, submitted, rotten = (
            self.truth.hashes,
            {v["tag"] for v in self.versions if v.get("how") == "submit"},
            0,
        )
        for e in self.served:
            at = e["t0"], e["w"]
            if e["model"] is None:
                self.expect(
                    "exact hashed",
                    False,
                    *at,
                    f"served {e['tag']} with a hash that no model has: {e['hash']}",
                )
                continue
            if "tokens" in e:
                right = self.truth.tokens[e["model"], e["prompt"], e["asked"]][: len(e["tokens"])]
                exact, mistagged = e["tokens"] == right, e["tokens"][:1] != right[:1]
            else:
                exact = all(seen == hashes[e["model"]] for seen in e["seen"])
                mistagged = (
                    not exact and e["seen"][0] in hashes and e["seen"][0] != hashes[e["model"]]
                )
            what = f"a {'rollout' if 'tokens' in e else 'pin'} tagged {e['tag']}"
            rots = [f for f in self.faults_of(e["w"], "memory_rot") if f["t0"] <= e["t"]]
            if rots and not exact and rots[-1]["tag"] + rots[-1]["standby"] >= e["tag"]:
                rotten += 1
                early = (
                    next((v["t"] for v in self.versions if v["tag"] == e["tag"]), 0) - rots[-1]["t"]
                )
                self.expect(
                    "hashed",
                    early <= 0,
                    *at,
                    f"{what} was not that version's bits: it was activated with a bit that had flipped {early:.1f} s before its publish returned",
                )
                self.expect(
                    "memory_rot",
                    e["t0"] < rots[-1]["t"] + ROT_S,
                    *at,
                    f"{what} saw rot after {e['t0'] - rots[-1]['t']:.0f} s",
                    during=(rots[-1]["t"], e["t0"]),
                    excused_by=e["t0"] - rots[-1]["t"] - ROT_S,
                )
                continue
            also = " submit" * (e["tag"] in submitted) + " memory_rot" * bool(rots)
            self.expect("exact" + also, exact, *at, f"{what} was not that version's bits")
            self.expect("unmixed", exact or mistagged, *at, f"{what} saw a mixture")
            self.expect(
                "tagged",
                not mistagged and not e.get("other_tags"),
                *at,
                f"{what} was of another version, or also tagged {e.get('other_tags')}",
            )
        if any(f["kind"] == "memory_rot" for f in self.faults):
            self.facts["answers from rotten memory"] = rotten

    def check_tags(self):
        for e in self.of["roll"]:
            if e["code"] == 200 and not (e["tag"] and e["hash"]):
                self.expect("tagged", False, e["t0"], e["w"], "a rollout had no tag")
        named = defaultdict(set)
        for e in (
            self.versions
            + self.served
            + [e for e in self.of["status"] if e.get("state") == "serving"]
        ):
            named[e["tag"]].add(e["hash"])
            right = e["model"] is not None and e["hash"] == self.truth.hashes[e["model"]]
            self.expect(
                "hashed",
                right,
                e["t0"],
                e.get("w") or e["by"],
                f"the hash of version {e['tag']} is not that of the trainer's weights",
            )
        for tag, hashes in named.items():
            self.expect(
                "tagged",
                len(hashes) == 1,
                self.zero,
                "",
                f"number {tag} names {len(hashes)} sets of weights",
            )

    def check_forward(self):
        for worker in self.workers:
            serving = [
                e
                for e in self.admissions[worker] + self.reports[worker]
                if e["code"] == 200 and e.get("tag") and e.get("state", "serving") == "serving"
            ]
            answered, best = sorted(serving, key=lambda e: -e["t1"]), defaultdict(int)
            for e in sorted(serving, key=lambda e: e["t0"]):
                while answered and answered[-1]["t1"] <= e["t0"]:
                    earlier = answered.pop()
                    best[earlier["e"]] = max(best[earlier["e"]], earlier["tag"])
                # An engine's status may lag a pin, but it admits nothing meanwhile.
                before = max(
                    (
                        tag
                        for kind, tag in best.items()
                        if (kind, e["e"], self.meta["engine"]) != ("pin", "status", True)
                    ),
                    default=0,
                )
                self.expect(
                    "forward",
                    e["tag"] >= before,
                    e["t0"],
                    worker,
                    f"{e['e']} gave version {e['tag']} after {before}",
                )
            for start in self.faults_of(worker, "down"):
                head, later = (
                    self.head(start["sure_until"]),
                    [e for e in serving if e["t0"] > start["sure_until"] and e["e"] != "status"],
                )
                if later:
                    oldest = min(e["tag"] for e in later)
                    self.expect(
                        "fresh_start",
                        oldest >= head,
                        start["until"],
                        worker,
                        f"started with the head at {head}, and served {oldest}",
                    )

    # Refusing.

    def check_stale(self):
        for worker in self.workers:
            lost = [
                (a, b, "cut_off")
                for a, b in self.spans_of(self.maybe, lambda net: not net.connected(worker))
            ]
            lost += [
                (f["t"], f["sure_until"], "bad_log") for f in self.faults if f["kind"] == "log"
            ]
            statuses = [e for e in self.reports[worker] if e.get("tag")]
            for e in self.admissions[worker] + self.reports[worker]:
                if not e["code"]:
                    continue
                at, is_report = (e["t0"], worker), e["e"] in ("status", "ready")
                serves = e["code"] == 200 and e.get("state", "serving") == "serving"
                for since, until, name in lost:
                    if since + LEASE_S < e["t0"] and e["t1"] < until:
                        self.expect(
                            "says_stale" if is_report and name == "cut_off" else name,
                            not serves,
                            *at,
                            f"{e['e']} served {e['t0'] - since:.1f} s after {'the cut' if name == 'cut_off' else 'the log went bad'}",
                            by=e["t0"] - since,
                        )
                tag = e.get("tag") if serves else self.had(worker, e["t0"])
                if (
                    serves and e["e"] == "ready"
                ):  # It names no version, but the next status bounds that.
                    tag = next((s["tag"] for s in statuses if s["t0"] > e["t1"]), NEVER)
                if tag and (behind := self.behind(tag, e["t0"])) > 3:
                    self.expect(
                        "says_stale" if is_report else "behind",
                        not serves,
                        *at,
                        f"{e['e']} served version {tag}, {behind} behind",
                        by=behind,
                    )
                if is_report and not serves:
                    self.expect("says_stale", e["why"], *at, f"{e['e']} gave no reason")

    def check_available(self):
        for worker in self.workers:
            rots, span, has_served = self.faults_of(worker, "memory_rot"), None, False
            servers = [f for f in self.faults_of(worker) if "server" in f]
            for e in self.admissions[worker]:
                if span != (span := self.span_at(worker, e["t0"])):
                    has_served = False
                # What it was last told may be a lease old when it is reconnected.
                is_settled = (
                    span
                    and has_served
                    and max(span[0] + LEASE_S, self.zero) < e["t0"]
                    and e["t1"] < span[1]
                )
                if (
                    is_settled
                    and not e.get("minimum")
                    and not self.faults_in(e["t0"] - 45, e["t1"], rots)
                    # A stream that has begun may lose its server, and then ends with an error.
                    and (e["code"] == 200 or not self.faults_in(e["t1"], e["t"], servers))
                ):
                    if self.highest_possible(e["t1"]) - self.had(worker, e["t0"]) <= 3:
                        self.expect(
                            "available",
                            e["code"] == 200,
                            e["t0"],
                            worker,
                            lambda: f"{e['e']} got {e['code']} {e['why']}",
                            during=(e["t0"] - LEASE_S, e["t1"]),
                        )
                has_served |= e["code"] == 200

    # In time.

    def check_timely(self):
        slowest, excused = 0, 0
        for worker in self.workers:
            shown, link = self.versions_shown(worker), self.link[self.region(worker)]
            for since, until in self.spans[worker]:
                inside = [e for e in shown if e["t1"] <= until]
                rots = self.faults_of(worker, "memory_rot")
                for v in (v for v in self.versions if max(since, self.zero) <= v["t"] < until):
                    ideal = max(link[v["tag"]], self.ideal_nic(worker, since, v["tag"])) - v["t"]
                    limit = DUE_S if ideal <= DUE_S else ideal + DUE_S
                    lacking = (
                        max((e["t0"] for e in inside if e.get("tag", 0) < v["tag"]), default=0)
                        - v["t"]
                    )
                    if self.got(worker, v["tag"]) <= until or lacking > limit:
                        took = self.got(worker, v["tag"]) - v["t"]
                        self.expect(
                            "timely",
                            lacking <= limit,
                            v["t"],
                            worker,
                            f"still lacked version {v['tag']} {lacking:.1f} s after its publish, and had it at {took:.1f} s; due at {limit:.0f} s, "
                            f"as an ideal link needs {ideal:.1f} s"
                            + f"; connected {v['t'] - since:.0f} s before" * (since > self.zero)
                            + "; its memory had rotted" * bool(rots),
                            by=lacking - limit,
                            during=(v["t"], v["t"] + lacking),
                            excused_by=lacking - limit,
                        )
                        slowest, excused = (
                            max(slowest, took * (limit == DUE_S)),
                            excused + (limit > DUE_S),
                        )
                if since > self.zero and (head := self.head(since)):
                    limit = max(
                        CATCH_UP_S,
                        max(link[head], self.ideal_nic(worker, since, head)) - since + DUE_S,
                    )
                    asked = [
                        e for e in self.admissions[worker] if since <= e["t0"] and e["t1"] <= until
                    ]
                    served = min(
                        (e["t1"] for e in asked if e["code"] == 200 and (e["tag"] or 0) >= head),
                        default=NEVER,
                    )
                    lacking = (
                        max((e["t0"] for e in asked if e["t1"] < served), default=since) - since
                    )
                    if served < NEVER or lacking > limit:
                        self.expect(
                            "catch_up",
                            lacking <= limit,
                            since,
                            worker,
                            f"did not serve version {head} for {lacking:.0f} s after it came back",
                            by=lacking - limit,
                            during=(since, since + lacking),
                            excused_by=lacking - limit,
                        )
                        self.facts["slowest return s"] = round(
                            max(
                                self.facts.get("slowest return s", 0),
                                min(served - since, lacking + 1),
                            ),
                            1,
                        )
        self.facts |= {
            "slowest activation s": round(min(slowest, 999), 1),
            "activations excused": excused,
        }

    def check_pins(self):
        for e in self.served:
            at, disturbed = (
                (e["t0"], e["w"]),
                self.faults_in(e["t0"], e["t"], self.faults_of(e["w"])),
            )
            disturbed += self.faults_in(
                e["t0"] - ROT_S, e["t"], self.faults_of(e["w"], "memory_rot")
            )
            if (
                "tokens" in e
                and e["finished"] != (len(e["tokens"]) == e["asked"])
                and e.get("finish") != "abort"
            ):
                self.expect(
                    "pins",
                    False,
                    *at,
                    f"finished is {e['finished']} with {len(e['tokens'])} of {e['asked']} tokens",
                )
            if not e["finished"] and not disturbed:
                replaced = min(
                    (c["t0"] for c in self.calls if self.highest_possible(c["t0"]) > e["tag"]),
                    default=NEVER,
                )
                self.expect(
                    "pins",
                    e["t"] >= replaced + DRAIN_S,
                    *at,
                    f"{e['e']} on {e['tag']} was cut {e['t'] - replaced:.1f} s after the next publish began",
                )
            if (held := e["t"] - self.got(e["w"], e["tag"] + 1)) > DRAIN_S and not disturbed:
                self.expect(
                    "pins",
                    held < PIN_LIMIT_S + 2,
                    *at,
                    f"{e['e']} on {e['tag']} lasted {held:.0f} s after it was replaced",
                    during=(e["t"] - 5, e["t"]),
                    excused_by=held - PIN_LIMIT_S - 2,
                )
            if e.get("minimum"):
                self.expect(
                    "minimum",
                    e["tag"] >= e["minimum"],
                    *at,
                    f"asked for {e['minimum']} or later, and got {e['tag']}",
                )
            if "finish" in e:
                right = e["finish"] == "abort" or (
                    e["finish"] == "length" and len(e["tokens"]) == e["asked"]
                )
                self.expect(
                    "gateway",
                    right and not e["other_tags"],
                    *at,
                    f"ended with {e['finish']} after {len(e['tokens'])} tokens, with other tags {e['other_tags']}",
                )

    # The links.

    def is_quiet(self, region, t):
        """Nothing that was published before is still on its way."""

        def is_over(call):
            if "tag" in call:
                return self.reached(region, call["tag"]) < t
            later = self.highest_possible(call["t0"]) + 1
            return call["t"] < t and (
                not call["bytes"] or call["t"] < t - 30 or self.reached(region, later) < t
            )

        return all(is_over(call) for call in self.calls if call["t0"] < t) and all(
            self.reached(region, e["tag"] + 1) < t for e in self.cold_starts(region) if e["t"] < t
        )

    def check_links(self):
        samples = [s for s in self.of["bytes"] if s["t0"] > self.zero]
        before_calls = [[s for s in samples if s["t"] < call["t0"]][-1:] for call in self.calls]
        marks = sorted(
            {
                s["t0"]: s for s in itertools.chain(samples[:1], *before_calls, samples[-1:])
            }.values(),
            key=lambda s: s["t0"],
        )
        send_every, ratios = self.settings.get("send_keyframe_every", 200), []
        keyframe = (
            HEADERS * self.versions[0]["size"] * 1.03
        )  # Updates make the weights a little less orderly.
        for region in self.regions:
            relays, workers = (self.sure[0][2].named(role, region) for role in ("relay", "worker"))
            wipes = [
                [f for f in self.faults_of(relay, "down") if f["disk"] == "empty"]
                for relay in relays
            ]
            both_lost = [
                max(f["t0"], g["t0"])
                for f, g in itertools.product(*wipes)
                if self.faults_in(f["t0"], f["until"], [g])
            ]
            for_keyframes = 0
            for a, b in itertools.pairwise(s for s in marks if self.is_quiet(region, s["t"])):
                calls = [call for call in self.calls if a["t"] < call["t0"] < b["t"]]
                calls += [e for e in self.cold_starts(region) if a["t"] < e["t"] < b["t"]]
                used, size, seconds = (
                    b["links"][region][0] - a["links"][region][0],
                    sum(call["bytes"] for call in calls),
                    b["t"] - a["t0"],
                )
                faults = self.faults_in(
                    a["t0"] - 15, b["t"], [f for f in self.faults if self.concerns(f, region)]
                )
                losses = [
                    f
                    for f in faults
                    if self.role(f.get("node") or f.get("these", ["store-1"])[0])
                    in ("store", "relay")
                    and (f["t0"] > a["t0"] - 15 or f["until"] < b["t"])
                ]
                allowed = (
                    HEADERS * size
                    + max(CONTROL_BYTES_PER_S * seconds, PACKET_BYTES) * len(relays)
                    + len(losses) * LOST_S * self.rate(region, a["t"])
                    + HEADERS * self.destroyed_bytes(relays, workers, a["t"], b["t"])
                )
                drawn = min(
                    max(0, used - allowed),
                    self.highest_possible(b["t"]) // send_every * keyframe - for_keyframes,
                )
                for_keyframes += drawn
                names = "once_in_faults" if faults else "once"
                names += " nothing_old" * any(a["t0"] - 30 < t < b["t"] for t in both_lost)
                tags = [call.get("tag", "a failed one") for call in calls]
                self.expect(
                    names,
                    used <= allowed + drawn + 1,
                    a["t"],
                    region,
                    f"versions {tags}, of {size:,} bytes, cost the link {used:,} ({used / max(size, 1):.2f} times) in {seconds:.0f} s; {allowed:,.0f} are allowed",
                    by=used - allowed,
                    during=(a["t0"], b["t"]),
                )
                ratios += [used / max(size, 1)] * (
                    size > 10 * CONTROL_BYTES_PER_S * len(relays) * seconds and not drawn
                )
                for relay in relays if len(workers) >= 8 and size and not faults else ():
                    sent = b["sent"][relay] - a["sent"][relay]
                    self.expect(
                        "copies",
                        sent <= 4 * HEADERS * size + 2000 * len(workers) * seconds,
                        a["t"],
                        relay,
                        f"sent {sent / size:.1f} copies of versions {tags}",
                        by=sent / size,
                        during=(a["t0"], b["t"]),
                    )
                    self.facts["most copies"] = round(
                        max(self.facts.get("most copies", 0), sent / size), 1
                    )
            if self.head(self.end) >= send_every + 10:
                self.expect(
                    "keyframes",
                    for_keyframes > 0.7 * keyframe,
                    self.end,
                    region,
                    f"only {for_keyframes:,.0f} bytes of a keyframe of {keyframe / HEADERS:,.0f} were sent",
                )
                self.expect_none(
                    "keyframes",
                    self.breaches("timely", self.zero),
                    self.zero,
                    region,
                    "a version was late",
                )
            for (_, quiet), group in itertools.groupby(
                samples,
                lambda s: (
                    sum(c["t0"] < s["t"] for c in self.calls),
                    self.is_quiet(region, s["t0"] - 2) and self.is_quiet(region, s["t"]),
                ),
            ):
                a, *_, b = [*group] * 2
                if (
                    quiet
                    and b["t0"] - a["t"] > 10
                    and not self.faults_in(a["t0"] - 30, b["t"])
                    and self.head(b["t"]) < send_every
                ):
                    each = (
                        max(
                            y - x
                            for x, y in zip(a["links"][region], b["links"][region], strict=False)
                        )
                        / (b["t"] - a["t0"])
                        / len(relays)
                    )
                    self.expect(
                        "quiet_link",
                        each <= CONTROL_BYTES_PER_S,
                        a["t"],
                        region,
                        f"an idle link carried {each:,.0f} bytes a second for each relay",
                        by=each,
                    )
        if ratios:
            self.facts["link over size, worst"] = round(max(ratios), 2)

    def destroyed_bytes(self, relays, workers, a, b):
        """What a region lost its last copy of, in a power cut that ended between these times.

        Every relay and worker must have been down at once, as one that runs on still has the weights.
        A file counts only if the rig saw it on a relay before, and on none intact afterwards.
        """
        total = 0
        for cuts in itertools.product(*(self.faults_of(relay, "down") for relay in relays)):
            since, until = max(f["t0"] for f in cuts), min(f["until"] for f in cuts)
            if (
                all("destroyed" in f for f in cuts)
                and a <= until < b
                and since <= until
                and any(net.out >= {*relays, *workers} for net in self.nets(since, until, False))
                and all(self.faults_in(since, until, self.faults_of(w, "down")) for w in workers)
            ):
                sizes = {path: size for f in cuts for path, size in f["destroyed"].items()}
                survived = {path for f in cuts for path in f["survived"]}
                total += sum(size for path, size in sizes.items() if path not in survived)
        return total

    def concerns(self, fault, region):
        place = (
            fault.get("region")
            or self.hosts.get(fault.get("node") or fault.get("these", [None])[0], [None, None])[1]
        )
        return place in (None, region)

    # Publishing.

    def could_publish(self, call):
        """The same two stores and two members of etcd were in reach throughout, and the trainer ran."""
        nets, host = self.nets(call["t0"], call["t"]), call["host"]
        stores = set.intersection(
            *({s for s in net.stores - net.spoiled if net.talks(host, s)} for net in nets)
        )
        members = set.intersection(*(net.members(host) for net in nets))
        return (
            len(stores) >= 2
            and len(members) >= 2
            and not any("bucket" in net.out for net in nets)
            and not self.faults_in(call["t0"], call["t"], self.faults_of(call["by"]))
        )

    def check_calls(self):
        opens = [e for e in self.of["open"] if "error" not in e] + self.commands(
            "rollback", "restore"
        )
        restored = {c["hash"] for c in self.commands("restore") if c["code"] == 0}
        may_be_served = restored | {
            self.truth.hashes[call["model"]]
            for call in self.publishes
            if "tag" in call or call in self.unsure
        }
        served_hashes, trainers = {e["hash"] for e in self.served}, set()
        for call in self.publishes:
            at, took, during = (
                (call["t0"], call["by"]),
                call["t"] - call["t0"],
                (call["t0"], call["t"]),
            )
            outcome = (
                f"gave version {call['tag']}"
                if "tag" in call
                else f"raised {call['error']} ({call.get('why')})"
            )
            mine = next(e for e in opens if e.get("by") == call["by"])
            rivals = [
                e for e in opens if e is not mine and e["t"] > mine["t0"] and e["t0"] < call["t"]
            ]
            loses_tensors = call["base"] is not None and any(
                e["recipe"]["kind"] == "reshape"
                for e in self.of["model"][call["base"] : call["model"]]
            )
            if any(
                mine["t"] < e["t0"] and e["t"] < call["t0"] and not e.get("code") for e in rivals
            ):
                self.expect(
                    "fenced",
                    call.get("error") == "Fenced"
                    or not ("tag" in call or self.could_publish(call)),
                    *at,
                    f"had been replaced, and its call {outcome}",
                )
            elif call.get("infinite"):
                ranks = [call, *(e for e in self.of["rank_return"] if e["id"] == call["id"])]
                errors = [e.get("error") for e in ranks]
                self.expect(
                    "quantized", {*errors} == {"BadWeights"}, *at, f"an infinity raised {errors}"
                )
            elif loses_tensors and not call.get("new_layout"):
                self.expect(
                    "layout",
                    call.get("error") == "BadWeights",
                    *at,
                    f"dropped tensors without new_layout, and {outcome}",
                )
            elif not rivals and self.could_publish(call):
                names = (
                    "publishable"
                    + " layout" * loses_tensors
                    + " disk" * ("disk_limit_bytes" in self.settings)
                )
                self.expect(
                    names,
                    "tag" in call,
                    *at,
                    f"had two stores and a majority of etcd, and {outcome} after {took:.0f} s",
                    during=during,
                )
                if "tag" in call and not call["whole"]:
                    self.expect(
                        "quick",
                        took <= 45,
                        *at,
                        f"took {took:.0f} s",
                        during=during,
                        excused_by=took - 45,
                    )
            if any(
                f["kind"] == "log" and f["t"] < call["t0"] and call["t"] < f["sure_until"]
                for f in self.faults
            ):
                self.expect(
                    "bad_log", "tag" not in call, *at, f"{outcome} on a log that had gone bad"
                )
            if "tag" not in call:
                wrongly = self.truth.hashes[call["model"]] in served_hashes - may_be_served
                self.expect(
                    "unserved", not wrongly, *at, f"{outcome}, and yet those weights were served"
                )
                if call["error"] != "killed" and not self.faults_in(
                    *during, self.faults_of(call["by"])
                ):
                    self.expect(
                        "no_hang",
                        took <= 75 and call["ours"],
                        *at,
                        f"{outcome} after {took:.0f} s",
                        during=during,
                        excused_by=max(1, took - 75),
                    )
            elif call["plain"] is not None and not call.get("keyframe"):
                self.expect(
                    "small",
                    call["size"] <= 1.05 * call["plain"] + 64_000,
                    *at,
                    f"version {call['tag']} took {call['size']:,} bytes, and XOR in planes takes {call['plain']:,}",
                )
                if call["by"] not in trainers:
                    self.expect("resumes", not call["whole"], *at, "began with a keyframe")
            trainers |= {call["by"]} if "tag" in call else set()

    def check_numbers(self):
        for before, v in itertools.pairwise(self.versions):
            skippable = sum(
                call["t"] > before["t0"] and call["t0"] < v["t"] for call in self.unsure
            )
            most = NEVER if v["by"] == "restore" else 1 + skippable
            self.expect(
                "numbered",
                1 <= v["tag"] - before["tag"] <= most and before["t0"] < v["t"],
                v["t0"],
                v["by"],
                f"version {v['tag']} is next to {before['tag']}",
            )

    # The commands.

    def may_fail(self, command):
        """The scenario killed it, or it refused clearly while two stores had failed ("Words", in the promises)."""
        if command.get("interrupted"):
            return command["code"] == -9
        nets = self.nets(command["t0"], command["t"])
        two_failed = any(
            len(set(net.named("store")) & (net.out | net.spoiled)) >= 2 for net in nets
        )
        return (
            command.get("may_refuse")
            and two_failed
            and command["code"] > 0
            and not command["crashed"]
            and (command["command"] == "restore" or command["no_space"])  # as D23 allows
        )

    def check_commands(self):
        hash_of = {
            v["tag"]: self.truth.hashes[v["model"]] for v in self.versions if v["model"] is not None
        }
        for c in self.commands("export"):
            exact = c.get("seen") == hash_of.get(c["version"], "") and c["tag"] == c["version"]
            kept = max(
                [
                    self.highest_possible(c["t"]) - self.settings.get("keyframe_every", 20) + 1,
                    *(self.head(it["t"]) for it in self.commands("prune") if it["t0"] < c["t"]),
                ]
            )
            names = {None: "export", "power": "power survives", "disk_rot": "disk_rot export"}.get(
                c["shows"], c["shows"]
            )
            self.expect(
                names,
                exact or (c["code"] and c["version"] < kept),
                c["t0"],
                "export",
                f"of version {c['version']} "
                + (f"failed: {c['why'].strip()}" if c["code"] else "gave other bits"),
                during=(c["t0"], c["t"]) if c["code"] else None,
                excused_by=10,
            )
            if c["shows"] in ("power", "survives"):
                self.expect(
                    "survives",
                    all(self.got(w, c["version"]) < NEVER for w in self.workers),
                    c["t0"],
                    "",
                    f"version {c['version']} never reached the workers",
                )
        for c in self.commands("rollback"):
            if self.may_fail(c):
                continue
            right = (
                c["code"] == 0
                and c["hash"] == hash_of.get(c["version"])
                and c["tag"] > self.head(c["t0"])
            )
            self.expect(
                "rollback",
                right,
                c["t0"],
                "rollback",
                f"to {c['version']} gave {c.get('tag')} {c.get('hash')} {c['why']}",
                during=(c["t0"], c["t"]),
                excused_by=10,
            )
        for c in self.commands("restore"):
            if self.may_fail(c):
                continue
            head = self.head(c["t0"])
            last = next(v for v in self.versions if v["tag"] == head)
            newest = {
                hash_of[head],
                *(
                    self.truth.hashes[call["model"]]
                    for call in self.publishes
                    if last["t0"] < call["t0"] < c["t"]
                ),
            }
            above = max([head, *(e["tag"] for e in self.served if e["t1"] < c["t0"])])
            right = (
                c["code"] == 0
                and c["hash"] in newest
                and c["tag"] > above
                and all(self.got(w, c["tag"]) < NEVER for w in self.workers)
            )
            self.expect(
                "restore",
                right,
                c["t0"],
                "restore",
                f"with the head at {head} gave {c.get('tag')} {c.get('hash')} {c['why']}",
            )
        for c in self.commands("wait"):
            if c["arguments"][1] >= 100:
                self.expect(
                    "repaired",
                    c["code"] == 0,
                    c["t0"],
                    "wait",
                    f"gave up: {c['why']}",
                    during=(c["t0"], c["t"]),
                    excused_by=30,
                )

    def check_status(self):
        for c in self.commands("status"):
            at, during = (c["t0"], "status"), (c["t0"] - 5, c["t"])
            if all(len(net.stores) >= 2 for net in self.nets(c["t0"] - 10, c["t"])):
                self.expect(
                    "status",
                    self.head(c["t0"]) <= (c.get("head") or 0) <= self.highest_possible(c["t"]),
                    *at,
                    f"gave the head as {c.get('head')}, and it was {self.head(c['t0'])}: {c['why'][:120]}",
                    during=during,
                )
            out = set.intersection(*(net.out for net in self.nets(c["t0"] - 3, c["t"], sure=False)))
            out = {name for name in out if self.role(name) in ("store", "relay", "etcd")}
            out |= {
                w
                for w in self.workers
                if all(
                    w not in net.out and not net.connected(w)
                    for net in self.nets(c["t0"] - LEASE_S - 5, c["t"], sure=False)
                )
            }
            if out:
                self.expect(
                    "status",
                    c["code"] == 1,
                    *at,
                    f"exited with {c['code']} although {sorted(out)} were out or stale",
                )
            elif (
                not self.faults_in(c["t0"] - 45, c["t"]) and "disk_limit_bytes" not in self.settings
            ):
                if all(self.had(w, c["t0"]) >= self.head(c["t"] - 12) for w in self.workers):
                    self.expect(
                        "status",
                        c["code"] == 0,
                        *at,
                        f"exited with {c['code']} for a healthy fleet: {c['why']}",
                        during=during,
                    )

    # Bounds, crashes, stops and doors.

    def check_nodes(self):
        for e in self.of["usage"]:
            for name, used in e["disk"].items() if "disk_limit_bytes" in self.settings else ():
                self.expect(
                    "disk",
                    used <= self.settings["disk_limit_bytes"],
                    e["t"],
                    name,
                    f"keeps {used:,} bytes",
                    by=used,
                )
            for name, used in e["shm"].items():
                self.expect(
                    "two_buffers",
                    used <= 2 * max(self.truth.sizes) + 1e6,
                    e["t"],
                    name,
                    f"holds {used:,} bytes of shared memory",
                    by=used,
                )
        self.verdict.exercised[ID_OF["alive"]] += len(self.of["fault"])
        for e in self.of["died"] + self.of["bug"]:
            if self.role(e["node"]) != "etcd":
                self.expect(
                    "alive",
                    False,
                    e["t"],
                    e["node"],
                    f"{'died' if e['e'] == 'died' else 'logged'}: {e['text']}",
                )
        kinds = ("roll", "spanned", "routed", "pin", "status", "ready")
        for e in (e for kind in kinds for e in self.of[kind]):
            if e["code"] not in (0, 200, 503) or (
                e.get("hung") and not self.faults_in(e["t0"], e["t"], self.faults_of(e["w"]))
            ):
                self.expect(
                    "alive",
                    False,
                    e["t0"],
                    e["w"],
                    f"{e['e']} got {e['code']} {e['why']}",
                    during=(e["t0"], e["t"]),
                    excused_by=20,
                )
        for e in self.of["stopped"]:
            dropped = [
                x
                for x in self.admissions.get(e["node"], ())
                if x["t0"] < e["t0"] - 0.5 < x["t"] - 0.5 and not x["code"]
            ]
            took = e["t"] - e["t0"]
            self.expect(
                "drain",
                e["code"] == 0 and took <= 35 and bool(e["left"]) == e["keeps"] and not dropped,
                e["t0"],
                e["node"],
                f"exited with {e['code']} after {took:.1f} s, left {e['left']} and dropped {len(dropped)} rollouts",
                during=(e["t0"], e["t"]),
            )
        rotations = self.commands("rotate")
        for e in self.of["door"]:
            self.expect(
                "rotation" if rotations else "doors",
                (200 <= e["code"] < 400) == e["may"] and e["code"] not in (400, 426),
                e["t"],
                e["node"],
                f"answered {e['path']} for {e['who']} with {e['code']}",
            )
        for c in rotations:
            self.expect(
                "rotation",
                c["code"] == 0,
                c["t0"],
                "rotate",
                f"{c['arguments']} failed: {c['why']}",
            )
        if rotations:
            self.expect_none(
                "rotation",
                self.breaches("available publishable", rotations[0]["t0"]),
                rotations[0]["t0"],
                "",
                "during the rotation",
            )

    # Promises about one kind of fault, which are kept if the others are in its wake.

    def check_aftermath(self):
        for f in self.faults:
            node, role = f.get("node"), self.role(f.get("node"))
            if (
                f["kind"] == "frozen"
                and role == "worker"
                and self.head(f["sure_until"]) - self.head(f["t"]) >= 15
            ):
                self.expect_none(
                    "paused",
                    self.breaches(
                        "exact hashed unmixed tagged forward behind catch_up", f["t"], who=[node]
                    ),
                    f["until"],
                    node,
                    "after its pause",
                )
                self.expect(
                    "paused",
                    self.got(node, self.head(f["until"])) < NEVER,
                    f["until"],
                    node,
                    "never caught up",
                )
            if f["kind"] == "down" and role == "relay":
                region = self.region(node)
                for v in (
                    v
                    for v in self.versions
                    if v["t0"] < f["t"] < self.reached(region, v["tag"]) - 1
                ):
                    workers = [w for w in self.workers if self.region(w) == region]
                    self.expect_none(
                        "relay_crash",
                        self.breaches("exact hashed unmixed catch_up", f["t"], who=workers),
                        f["t"],
                        node,
                        "after its crash",
                    )
                    self.expect(
                        "relay_crash",
                        all(self.got(w, v["tag"]) < NEVER for w in workers),
                        f["t"],
                        node,
                        f"version {v['tag']} never arrived",
                    )
            if f["kind"] == "disk_rot" and f["files"]:
                self.expect_none(
                    "disk_rot",
                    self.breaches("exact", f["t"]),
                    f["t"],
                    node,
                    "after its disk rotted",
                )

    def check_full_disks(self):
        full = [
            f for f in self.faults if f.get("how") == "full" and self.role(f["node"]) == "store"
        ]
        for call in self.publishes:
            stores = {
                f["node"] for f in full if f["t"] < call["t0"] and call["t"] < f["sure_until"]
            }
            if len(stores) >= 2 and "tag" not in call:
                at = call["t0"], call["by"]
                self.expect(
                    "no_space",
                    call["error"] == "NoSpace",
                    *at,
                    f"found the disks full, and raised {call['error']} ({call.get('why')})",
                )
                self.expect_none(
                    "no_space",
                    self.breaches("available export publishable", call["t0"]),
                    *at,
                    "after the disks had filled",
                )

    def check_ranks(self):
        """The bits and the hash are checked as any trainer's are."""
        calls = {call["id"]: call for call in self.publishes}
        for e in self.of["rank_return"]:
            call = calls[e["id"]]
            at, took = (call["t0"], call["by"]), e["t"] - call["t0"]
            mine, leader = (
                {key: it[key] for key in ("tag", "hash", "error") if key in it} for it in (e, call)
            )
            if "tag" in e:
                agree = mine == leader or call in self.unsure
            else:
                is_served = "tag" in call or (
                    call in self.unsure
                    and any(s["hash"] == self.truth.hashes[call["model"]] for s in self.served)
                )
                agree = e["ours"] and (e["error"] == "Uncertain" or not is_served)
            self.expect("ranks", agree, *at, f"rank {e['rank']} got {mine}, and rank 0 {leader}")
            if not [
                f
                for f in self.faults_in(call["t0"], e["t"], self.faults_of(call["by"]))
                if f.get("rank") == e["rank"]
            ]:
                self.expect(
                    "ranks",
                    took <= 75,
                    *at,
                    f"rank {e['rank']} took {took:.0f} s",
                    during=(call["t0"], e["t"]),
                    excused_by=max(1, took - 75),
                )

    def check_bucket(self):
        """What the bucket alone keeps is checked by `export` and `restore`."""
        for f in self.faults_of("bucket", "down", "frozen"):
            for call in (
                call
                for call in self.publishes
                if f["t"] < call["t0"] and call["t"] < f["sure_until"]
            ):
                self.expect(
                    "bucket",
                    "tag" not in call,
                    call["t0"],
                    call["by"],
                    f"gave version {call.get('tag')} while the bucket was out",
                )
            self.expect_none(
                "bucket",
                self.breaches("available", f["t"], f["until"]),
                f["t"],
                "bucket",
                "while it was out",
            )
        if "bucket" in self.hosts and self.commands("restore"):
            self.expect_none(
                "bucket",
                self.breaches("restore", self.zero),
                self.zero,
                "bucket",
                "a restore from it went wrong",
            )

    # What uses.py exercises.

    def check_bad_peer(self):
        """The yardstick is the slowest activation of such a delta with no fault."""
        versions = [v for e in self.of["alike"] for v in self.versions if v["t0"] > e["t"]]
        clean = [v for v in versions if not self.faults_in(0, v["t"] + 4)]
        usual = max(
            (self.got(w, v["tag"]) - v["t"] for v in clean for w in self.workers), default=0
        )
        for v in versions:
            bad = {f["node"] for f in self.faults_in(v["t0"], v["t"])}
            for worker in set(self.workers) - bad if len(bad) == 1 else ():
                until = self.span_at(worker, v["t"])[1]
                shown = [e for e in self.versions_shown(worker) if e["t1"] <= until]
                lacking = max(e["t0"] for e in shown if e.get("tag", 0) < v["tag"]) - v["t"]
                self.expect(
                    "bad_peer",
                    lacking <= usual + 3,
                    v["t"],
                    worker,
                    f"lacked version {v['tag']} for {lacking:.1f} s beside {bad}; with no fault it takes {usual:.1f} s",
                    by=lacking,
                    during=(v["t"], v["t"] + lacking),
                    excused_by=lacking - usual - 3,
                )

    def check_masters(self):
        for call in (call for call in self.publishes if call.get("masters")):
            self.expect(
                "masters",
                call.get("hash") == self.truth.hashes[call["model"]],
                call["t0"],
                call["by"],
                f"published other weights than the cast masters: {call.get('why') or call.get('hash')}",
            )

    def check_files(self):
        if not any("files" in call for call in self.publishes):
            return
        carried, files = {}, {}
        for v in self.versions:
            reshaped = any(
                e["recipe"]["kind"] == "reshape"
                for e in self.of["model"][v.get("base") or 0 : v["model"]]
            )
            if "files" in v:
                files = weights.digests({name: text.encode() for name, text in v["files"].items()})
            elif v["by"] == "rollback":
                files = carried[v["version"]]
            elif v.get("new_layout") and reshaped and not v.get("keep_files"):
                files = {}
            carried[v["tag"]] = files
        for e in self.of["pin"] + self.commands("export"):
            if "files" in e and e.get("finished", True):
                self.expect(
                    "files",
                    e["files"] == carried.get(e["tag"]),
                    e["t0"],
                    e.get("w", "export"),
                    f"version {e['tag']} had the files {e['files']}, and not {carried.get(e['tag'])}",
                )
        self.expect_none(
            "files", self.breaches("hashed export", self.zero), self.zero, "", "beside the files"
        )

    def is_exact(self, part):
        return (
            self.truth.tokens.get((part["model"], part["prompt"], part["asked"])) == part["tokens"]
        )

    def is_exact_segment(self, part):
        """Requests in a row on one version make one segment, and the stand-in begins anew at each prompt."""
        made = part["tokens"]
        if part["model"] is None:
            return False
        self.truth.work_out([key := (part["model"], part["prompt"], len(made))], [])
        wrong = [at for at, token in enumerate(self.truth.tokens[key]) if token != made[at]]
        if not wrong or wrong[0] == 0:
            return not wrong
        prompt = part["prompt"] + "".join(f" {token:08x}" for token in made[: wrong[0]])
        return self.is_exact_segment(part | {"prompt": prompt, "tokens": made[wrong[0] :]})

    def check_segments(self):
        for e in self.of["segments"]:
            tags, count = (
                [part["tag"] for part in e["parts"]],
                sum(len(part["tokens"]) for part in e["parts"]),
            )
            exact = all(map(self.is_exact_segment, e["parts"]))
            rise = tags == sorted(tags) and all(tag >= e.get("least", 0) for tag in tags)
            self.expect(
                "segments",
                exact and rise and count == e["asked"] and e["finish"] == "length",
                e["t0"],
                "segments",
                f"gave {count} {'exact' if exact else 'wrong'} tokens of versions {tags}, and {e.get('finish') or e.get('why')}",
            )
            self.facts["most segments"] = max(self.facts.get("most segments", 0), len(tags))

    def check_engines(self):
        for f in (f for f in self.faults if f.get("engine")):
            worker = f["node"]
            # A death is reported within a second. The rest strike at the next version.
            later = next(v for v in self.versions if v["t0"] > f["t"])
            since = f["t"] + 2 if f["engine"] == "dead" else later["t"] + DRAIN_S + 5
            for e in self.admissions[worker] + self.reports[worker]:
                if since < e["t0"] and e["t1"] < f["sure_until"] and e["e"] != "pin":
                    serves = e["code"] == 200 and e.get("state", "serving") == "serving"
                    serves_on = f["engine"] == "unfit" and e.get("tag", 0) < later["tag"]
                    self.expect(
                        "engine_fails",
                        not serves or serves_on,
                        e["t0"],
                        worker,
                        f"{e['e']} served version {e.get('tag')} while its engine was {f['engine']}",
                        during=(since - 2, e["t0"]),
                    )
            self.expect_none(
                "engine_fails",
                self.breaches("exact unmixed tagged forward behind catch_up", f["t"], who=[worker]),
                f["t"],
                worker,
                f"after its engine was {f['engine']}",
            )

    def check_several(self):
        for e in self.of["ailed"]:
            kept = "exact unmixed tagged forward behind available timely"
            found = self.breaches(kept, e["t0"], e["t"], who=[e["w"]])
            self.expect_none("several", found, e["t0"], e["w"], f"beside an engine's {e['how']}")

    def check_moves(self):
        for e in self.of["moved"]:
            self.expect_none(
                "moved",
                self.breaches("available publishable timely repaired export alive", e["t"]),
                e["t"],
                e["node"],
                "after its move",
            )

    def check_link_limit(self):
        """Over 8 s or more, with one second's worth to spare."""
        samples = [s for s in self.of["bytes"] if s["t0"] > self.zero]
        for region, mbit in self.settings.get("link_limit_mbit_per_s", {}).items():
            for a, b in itertools.combinations(samples, 2):
                used, seconds = b["links"][region][0] - a["links"][region][0], b["t"] - a["t0"]
                if seconds >= 8:
                    self.expect(
                        "link_limit",
                        used <= mbit * 125_000 * (seconds + 1),
                        a["t"],
                        region,
                        f"took {used / 125_000 / seconds:.1f} Mbit/s for {seconds:.0f} s, with a limit of {mbit}",
                        by=used / seconds,
                    )

    def check_guests(self):
        for visit in self.of["visit"]:
            served = [e for e in self.of["guest"] if e["w"] == visit["w"] and e["code"] == 200]
            self.expect(
                "joining",
                bool(served) == visit["welcome"],
                visit["t0"],
                visit["w"],
                f"served {len(served)} rollouts, and is of {'this' if visit['welcome'] else 'another'} cluster",
            )
            for e in served:
                self.expect(
                    "joining",
                    self.is_exact(e) and self.behind(e["tag"], e["t0"]) <= 3,
                    e["t0"],
                    e["w"],
                    f"a rollout tagged {e['tag']} was wrong or stale",
                )
            self.expect_none(
                "joining",
                self.breaches("available timely exact", visit["t0"]),
                visit["t0"],
                visit["w"],
                "after it came",
            )
        for e in self.of["stranger"]:
            self.expect(
                "joining",
                e["code"] > 0
                and e["kept"]
                and not e["crashed"]
                and "belongs to cluster" in e["why"],
                e["t"],
                e["node"],
                f"was given another cluster's disk, and exited with {e['code']}: {e['why']}",
            )

    def check_patch(self):
        for e in self.of["patch"]:
            refused = e["code"] > 0 and not e["wrote"] and not e["crashed"]
            self.expect(
                "patch",
                e["code"] == 0 and e["same"] if e["case"] == "sound" else refused,
                e["t"],
                "patch",
                f"{e['case']}: exited with {e['code']}, and {'wrote a' if e['wrote'] else 'left no'} file: {e['why']}",
            )

    # What replicas.py exercises.

    def check_together(self):
        models = {(v["tag"], v["hash"]): v["model"] for v in self.versions}
        by_model = defaultdict(list)
        for e in (e for e in self.of["across"] if e["code"] == 200):
            by_model[models.get((e["tag"], e["hash"]))].append(e)
        for e in by_model.pop(None, ()):
            self.expect("together", False, e["t0"], e["w"], f"served {e['tag']} with another hash")
        for model in self.truth._models() if by_model else ():
            joined = {}
            for e in by_model[model.number]:
                read, tokens = set(), [0] * len(e["tokens"])
                for part in e["parts"]:
                    read.update(names := tuple(n for n in part["tensors"] if n in model.tensors))
                    if names not in joined:
                        joined[names] = np.concatenate([model.tensors[n].data for n in names])
                    due = weights.tokens(joined[names], e["prompt"], len(tokens))
                    tokens = [one ^ other for one, other in zip(tokens, due, strict=True)]
                self.expect(
                    "together",
                    tokens == e["tokens"]
                    and read == set(model.tensors)
                    and self.behind(e["tag"], e["t0"]) <= 3,
                    e["t0"],
                    e["w"],
                    f"a rollout tagged {e['tag']} was stale, or not that version's on every host",
                )

    def asked_of(self, replica):
        return [e for e in self.of["across"] if replica_of(e["w"]) == replica]

    def check_like_one(self):
        """A replica only moves forward. With all its hosts, it refuses nothing and is in time."""
        lost = [f for f in self.faults if f["kind"] == "replica"]
        for replica in {replica_of(e["w"]) for e in self.of["across"]}:
            asked, backs, newest = self.asked_of(replica), self.of["replica_back"], 0
            answered = sorted((e for e in asked if e["code"] == 200), key=lambda e: -e["t1"])
            for e in asked:
                at, tag = (e["t0"], e["w"]), e.get("tag", 0)
                while answered and answered[-1]["t1"] <= e["t0"]:
                    newest = max(newest, answered.pop()["tag"])
                if tag:
                    self.expect("like_one", tag >= newest, *at, f"gave {tag} after {newest}")
                is_whole = backs[0]["t"] < e["t0"] < e["t"] < backs[-1]["t"]
                if is_whole and not self.faults_in(e["t0"], e["t"], lost):
                    may_refuse = not tag and self.highest_possible(e["t1"]) - newest > 3
                    self.expect(
                        "like_one",
                        (newest if may_refuse else tag) >= max(1, self.head(e["t0"] - DUE_S)),
                        *at,
                        f"gave {tag or e.get('why')} with the head at {self.head(e['t0'])}",
                        during=(e["t0"] - LEASE_S, e["t1"]),
                    )

    def check_lost_hosts(self):
        """A host counts as lost after 5 s of silence."""
        for out in self.of["host_out"]:
            for e in self.asked_of(replica_of(out["host"])):
                if e["w"] != out["host"] and out["t0"] + 6 < e["t0"] < e["t"] < out["t"]:
                    self.expect(
                        "waits",
                        e["code"] == 503 and out["host"] in e["why"],
                        e["t0"],
                        e["w"],
                        f"without {out['host']} it said {e['code']} {e.get('why')}",
                        during=(out["t0"], e["t0"]),
                        excused_by=1,
                    )
        for e in self.of["replica_back"]:
            self.expect(
                "returns",
                not e["lacking"],
                e["t0"],
                "the replica",
                f"did not serve again at {e['lacking']}",
            )

    # What starts.py exercises.

    def expect_fetched(self, name, e, who, owed):
        """Half as much again as it lacked, beside handshakes, control traffic and acknowledgements."""
        seconds = e["t"] - e["t0"]
        allowed = 1.5 * owed + 200_000 + 2 * CONTROL_BYTES_PER_S * seconds + 0.05 * e["sent"]
        self.expect(
            name,
            e["received"] <= allowed,
            e["t0"],
            who,
            f"lacked {owed:,} bytes, and received {e['received']:,}; {allowed:,.0f} are allowed",
            by=e["received"] - allowed,
            during=(e["t0"], e["t"]),
        )

    def bytes_after(self, had, head):
        return sum(v["size"] for v in self.versions if had < v["tag"] <= head)

    def check_old_buffers(self):
        for e in self.of["taken_up"]:
            worker, head = e["w"], self.head(e["t"])
            if not e["spoiled"]:
                self.expect_fetched("takes_up", e, worker, self.bytes_after(e["had"], head))
                continue
            at, what = (e["t0"], worker), f"its buffers were spoiled ({e['spoiled']})"
            names = (
                "exact hashed unmixed tagged forward fresh_start catch_up files two_buffers alive"
            )
            self.expect("spoiled", self.got(worker, head) < e["t"], *at, f"{what}: no return")
            self.expect_none("spoiled", self.breaches(names, e["t0"], who=[worker]), *at, what)

    def check_orphaned(self):
        for e in (e for e in self.served if e["e"] == "pin"):
            for f in self.faults_of(e["w"], "down"):
                if e["t1"] < f["t0"] < e["t"]:
                    self.expect(
                        "orphaned",
                        not e["finished"] or e["t"] < f["t"] + 1,
                        e["t0"],
                        e["w"],
                        f"a pin ended well {e['t'] - f['t']:.1f} s after its worker had died",
                        during=(f["t0"], e["t"]),
                        excused_by=1,
                    )

    def check_checkpoints(self):
        for e in self.of["resumed"]:
            at, head = (e["t0"], e["by"]), e["head"]
            if e["age"] is None or e["spoiled"]:
                # A chain has a keyframe, and the deltas that a compaction has yet to fold.
                start = max(1, head - self.settings["keyframe_every"] - 1)
                name, owed = "wrong_start", self.versions[0]["size"] + self.bytes_after(start, head)
            else:
                name, owed = "checkpoint", self.bytes_after(head - e["age"], head)
            self.expect_fetched(name, e, e["by"], owed)
            for call in self.of["resume"] + self.of["rank_resume"]:
                if call["by"] == e["by"]:
                    self.expect(name, "error" not in call, *at, f"resume raised {call.get('why')}")
            first = next(call for call in self.publishes if call["by"] == e["by"])
            self.expect(
                name,
                first.get("tag") == head + 1 and not first["whole"],
                *at,
                f"its first publish after {head} was no next delta: {first.get('why') or first['tag']}",
            )
            found = self.breaches("exact hashed small export", e["t0"])
            self.expect_none(name, found, *at, "after it had resumed")

    def check_from_file(self):
        """It is due 30 s after the link could have carried what its checkpoint lacks."""
        for e in self.of["from_file"]:
            worker, took = e["w"], self.got(e["w"], e["tag"]) - e["t"]
            limit = DUE_S + e["lacks"] / self.rate(self.region(worker), e["t"])
            self.expect(
                "from_file",
                took <= limit,
                e["t"],
                worker,
                f"lacked {e['lacks']:,} bytes, and served after {took:.0f} s; due at {limit:.0f} s",
                during=(e["t"], e["t"] + took),
                excused_by=took - limit,
            )
            found = self.breaches("exact hashed fresh_start", e["t"], who=[worker])
            self.expect_none("from_file", found, e["t"], worker, "from its checkpoint")

    def check_cold(self):
        for e in self.of["cold_start"]:
            workers = [w for w in self.workers if self.region(w) == e["region"]]
            at, last = (e["t"], e["region"]), max(self.got(w, e["tag"] + 1) for w in workers)
            self.expect("cold", last < NEVER, *at, "a worker never served again")
            found = self.breaches("once once_in_faults", self.zero, who=[e["region"]])
            found += self.breaches("exact hashed fresh_start catch_up", e["t"], who=workers)
            self.expect_none("cold", found, *at, "after its cold start")

    def check_quantized(self):
        calls = [call for call in self.publishes if "quantize" in call and "tag" in call]
        for call in calls:
            self.expect(
                "quantized",
                call["hash"] == self.truth.hashes[call["model"]],
                call["t0"],
                call["by"],
                f"version {call['tag']} is not the FP8 of what it gave",
            )
        for e in self.of["resume"] + self.of["rank_resume"] if calls else ():
            at = e["t0"], e["by"]
            self.expect("quantized", "error" not in e, *at, f"resume raised {e.get('why')}")
            found = self.breaches("exact ranks resumes export", e["t0"])
            self.expect_none("quantized", found, *at, "after it had resumed")

    # What swaps.py exercises.

    def flaws_of(self, e):
        """Of a rollout in parts, by the rules for any other."""
        cuts = self.spans_of(self.maybe, lambda net: not net.connected(e["w"]))
        least = max(e["minimum"] or 0, self.had(e["w"], e["t0"]))
        flaws = {
            "wrong tokens": not all(map(self.is_exact, e["parts"])),
            "other tags": e["other_tags"],
            "too old a version": any(
                part["tag"] < least or self.behind(part["tag"], e["t0"]) > 3 for part in e["parts"]
            ),
            "a worker that was cut off": any(a + LEASE_S < e["t0"] < e["t1"] < b for a, b in cuts),
            "a wrong end": e["finish"] != ("length" if len(e["tokens"]) == e["asked"] else "abort"),
        }
        return [flaw for flaw, found in flaws.items() if found]

    def check_spans(self):
        steps = {v["tag"]: v["model"] for v in self.versions if "how" in v}
        for e in self.spanned:
            spans, flaws = e["spans"] or [], self.flaws_of(e)
            tags = [s["version"] for s in spans]
            self.expect(
                "spans",
                not flaws
                and tags == sorted(tags)
                and [0, *(s["end"] for s in spans)]
                == [*(s["start"] for s in spans), len(e["tokens"])]
                and all(s["step"] == steps.get(s["version"], s["step"]) for s in spans),
                e["t0"],
                e["w"],
                f"{len(e['tokens'])} tokens had {flaws or spans}",
            )
            self.facts["most spans"] = max(self.facts.get("most spans", 0), len(spans))

    def is_sound(self, worker, since, sent, until):
        """It was connected from `since` until a request was sent, and did not itself fail before `until`."""
        span = self.span_at(worker, since)
        return (
            span and sent + 1 < span[1] and not self.faults_in(since, until, self.faults_of(worker))
        )

    def check_goes_on(self):
        unlike = [
            v["tag"]
            for before, v in itertools.pairwise(self.versions if self.spanned else ())
            if "files" in v or self.truth.sizes[v["model"]] != self.truth.sizes[before["model"]]
        ]
        for e in self.of["spanned"]:
            worker, newest = e["w"], self.highest_possible(e["t"])
            had = e.get("tag") or self.had(worker, e["t0"])
            # One that was refused may have come as the worker caught up, or waited for its minimum.
            since, sent = (
                (e["t0"], e["t0"])
                if "tag" in e
                else (e["t0"] - DUE_S, e["t" if e["minimum"] else "t0"])
            )
            if self.is_sound(worker, since, sent, e["t"]) and not any(
                had < it <= newest for it in unlike
            ):
                self.expect(
                    "goes_on",
                    e.get("finished"),
                    e["t0"],
                    worker,
                    f"a rollout across versions ended with {e.get('finish') or e.get('why')}",
                    during=(e["t0"], e["t"]),
                    excused_by=LEASE_S,
                )
        for v, worker in itertools.product(self.versions if self.spanned else (), self.workers):
            a, b = v["t"], v["t"] + DRAIN_S - 1
            is_spanned = any(e["w"] == worker and e["t0"] < a and b < e["t"] for e in self.spanned)
            hangs = (e for e in self.of["ailed"] if e["how"].startswith(("freeze", "hang")))
            if any(e["w"] == worker and e["t0"] < b and a < e["t"] for e in hangs):
                b += 1.3 * DRAIN_S  # An engine that hangs may keep the buffer for so long.
            if (
                is_spanned
                and not any(
                    e["t"] - e["t0"] > 2 and e["t0"] < b and a < e["t"]
                    for e in self.admissions[worker]
                    if e.get("asked") != 2
                )
                and not any(self.had(worker, a) < it <= v["tag"] for it in unlike)
                and not self.faults_in(a - LEASE_S, b)
            ):
                took = self.got(worker, v["tag"]) - a
                self.expect(
                    "goes_on",
                    a + took < b,
                    a,
                    worker,
                    f"had no rollout to drain, and took {took:.1f} s over version {v['tag']}",
                    during=(a, b),
                )

    def short_in_drains(self):
        """Each short request with a rollout that the drain cut 3 s or more later. Its two tokens take 1 s at the slowest pace."""
        for worker in self.workers:
            asked = self.admissions[worker]
            for cut in (e for e in asked if e.get("finish") == "abort"):
                # One that the drain itself let in doesn't show that it was open all that time.
                if cut["t0"] > cut["t"] - DRAIN_S and self.highest_possible(cut["t0"]) > cut["tag"]:
                    continue
                # A pause slows the pace of the latest requests, and after a newer pin all must wait.
                if self.is_sound(worker, cut["t"] - 60, cut["t"], cut["t"]):
                    pins = (
                        e["t0"] for e in asked if e["e"] == "pin" and e.get("tag", 0) > cut["tag"]
                    )
                    until = min(cut["t"] - 3, min(pins, default=NEVER) - 1)
                    for e in asked:
                        if (
                            e.get("asked") == 2
                            and not e["minimum"]
                            and cut["t"] - DRAIN_S < e["t0"] < until
                        ):
                            yield e, cut

    def check_short(self):
        for e, cut in self.short_in_drains():
            # Another of the host's engines may have the new version already (D68).
            may_be_newer = self.meta.get("servers") and e.get("tag", 0) > cut["tag"]
            self.expect(
                "short",
                e.get("finished")
                and (e["tag"] == cut["tag"] or may_be_newer)
                and e["t"] - e["t0"] < 2,
                e["t0"],
                e["w"],
                f"in the drain of {cut['tag']}, a short request got {e.get('tag') or e['why']} after {e['t'] - e['t0']:.1f} s",
                during=(e["t0"] - DUE_S, e["t"]),
                excused_by=1.5,
            )

    def check_outlives(self):
        rest = "exact unmixed tagged forward behind catch_up spans"
        for e in self.of["outlived"]:
            at, (before, after) = (e["t0"], e["w"]), e["servers"]
            self.expect("outlives", before == after, *at, "its server did not outlive it")
            self.expect_none(
                "outlives", self.breaches(rest, e["t0"], who=[e["w"]]), *at, "after its restart"
            )
        for f in (f for f in self.faults if "server" in f and not self.meta.get("servers")):
            worker = f["node"]
            found = self.breaches(rest, f["t"], who=[worker])
            self.expect_none("outlives", found, f["t"], worker, f"after its server's {f['server']}")
            for e in self.reports[worker] if f["server"] == "SIGSTOP" else ():
                if f["t"] + 17 < e["t0"] and e["t1"] < f["sure_until"]:
                    self.expect(
                        "outlives",
                        e["code"] == 503 or e.get("state", "serving") != "serving",
                        e["t0"],
                        worker,
                        f"{e['e']} served {e['t0'] - f['t']:.0f} s after its server froze",
                        during=(f["t"], e["t0"]),
                        excused_by=e["t0"] - f["t"] - 16,
                    )

    def check_waves(self):
        """The second half serves until an engine of the first is back. Each half is due 30 s after its start could have ended."""
        for wave, region in itertools.product(self.of["wave"], self.regions):
            names, tag = sorted(w for w in self.workers if self.region(w) == region), wave["tag"]
            first, began = names[: len(names) // 2], wave["t0"]
            back = min(self.got(w, tag) for w in first)
            for worker in names:
                took = self.got(worker, tag) - (began if worker in first else back)
                self.expect(
                    "waves",
                    took < wave["start_s"] + DUE_S,
                    began,
                    worker,
                    f"served version {tag} {took:.0f} s after its turn came",
                    during=(began, wave["t"]),
                )
                self.facts["slowest wave s"] = round(
                    max(self.facts.get("slowest wave s", 0), self.got(worker, tag) - began), 1
                )
            for worker in names[len(first) :]:
                waiting = [
                    e
                    for e in self.admissions[worker] + self.reports[worker]
                    if began < e["t0"] < back - 2
                ]
                for e in (e for e in waiting if e["e"] == "roll"):
                    self.expect(
                        "waves",
                        e["code"] == 200 and e["tag"] < tag,
                        e["t0"],
                        worker,
                        f"did not wait its turn for {tag}: a rollout got {e.get('tag') or e['why']} after {e['t'] - e['t0']:.0f} s",
                        by=e["t"] - e["t0"],
                        during=(began, back),
                    )
                said = any(e["e"] == "status" and e.get("why") for e in waiting)
                self.expect("waves", said, began, worker, "gave no reason for its delay")
                self.facts["pins refused in waves"] = self.facts.get(
                    "pins refused in waves", 0
                ) + sum(e["e"] == "pin" and e["code"] != 200 for e in waiting)

    def check_routes(self):
        for e in self.routed:
            flaws = self.flaws_of(e) + ["a partial reply"] * (
                e["route"] != "/generate" and not e["finished"]
            )
            self.expect("routes", not flaws, e["t0"], e["w"], f"{e['route']} gave {flaws}")
        for e in self.of["routed"]:
            if e["code"] != 200 and self.is_sound(e["w"], e["t0"] - DUE_S, e["t"], e["t"]):
                is_cut = self.highest_possible(e["t"] - DRAIN_S) > self.had(e["w"], e["t0"])
                self.expect(
                    "routes",
                    is_cut and e["route"] != "/generate",
                    e["t0"],
                    e["w"],
                    f"{e['route']} got {e['code']} {e['why']}",
                    during=(e["t0"] - LEASE_S, e["t"]),
                )
        for e in self.of["shut"]:
            self.expect(
                "routes",
                e["code"] == e["due"],
                e["t"],
                e["w"],
                f"answered {e['route']} with {e['code']}",
            )

    # What machines.py exercises.

    def check_run(self):
        for e in self.of["came_up"]:
            at, took = (e["t0"], e["node"]), e["t"] - e["t0"]
            name, limit = ("restarts", 45) if e["how"] == "role" else ("rejoins", CATCH_UP_S)
            self.expect(
                name,
                e["up"] and took <= limit,
                *at,
                f"was {'up' if e['up'] else 'still down'} after {took:.0f} s, with its {e['disk']} disk",
                during=(e["t0"], e["t"]),
                excused_by=max(2.5, took - limit),
            )
            if e["disk"] != "own":
                rest = "exact tagged numbered forward fresh_start export repaired publishable"
                self.expect_none(name, self.breaches(rest, e["t0"]), *at, f"{e['disk']} disk")
        for e in self.of["run_ended"]:
            took = e["t"] - e["t0"]
            self.expect(
                "no_orphans",
                not e["left"] and (e["how"] == "SIGKILL" or (e["code"] == 0 and took <= 35)),
                e["t0"],
                e["node"],
                f"exited with {e['code']} {took:.0f} s after {e['how']}, and left {e['left']}",
            )
        for e in self.of["folder"]:
            parts = ("trust", *e["roles"])
            due = {key for path, key in e["made"].items() if path.split("/")[0] in parts}
            held = {key for path, key in e["holds"].items() if not path.endswith(".toml")}
            self.expect("own_keys", held == due, e["t"], parts[1], f"holds {sorted(e['holds'])}")

    def check_kept(self):
        """No age excuses the export of a version that `keep` holds."""
        hash_of = {v["tag"]: v["hash"] for v in self.versions}
        for c in self.commands("keep"):
            self.expect("kept", c["code"] == 0, c["t0"], "keep", f"failed: {c['why']}")
        for c in self.commands("export"):
            asked = [
                it["arguments"]
                for it in self.commands("keep")
                if it["version"] == c["version"] and it["t0"] < c["t"]
            ]
            if asked and "--let-go" not in asked[-1]:
                self.expect(
                    "kept" + " relay_export" * ("--region" in c["arguments"]),
                    c.get("seen") == hash_of[c["version"]],
                    c["t0"],
                    "export",
                    f"did not give the kept version {c['version']}: {c['why']}",
                )

    def check_named(self):
        hash_of = {v["tag"]: v["hash"] for v in self.versions}
        for e in self.of["named"] + self.of["named_pin"]:
            worker, wanted = e["w"], e["wanted"]
            least, most = wanted.get("weights_version", 0), min(wanted.values(), default=NEVER)
            at, is_live = (e["t0"], worker), worker in self.workers
            text = f"{e['e']} for {wanted} got {e['code']} {e.get('tag') or e.get('why')}"
            if e["code"] == 200:
                self.expect(
                    "named" + " one_version" * (not is_live),
                    least <= e["tag"] <= most
                    and e["hash"] == hash_of.get(e["tag"])
                    and (e["seen"] == e["hash"] if "seen" in e else self.is_exact(e))
                    and not e.get("other_tags")
                    and not (is_live and self.behind(e["tag"], e["t0"]) > 3),
                    *at,
                    f"{text}, or other bits",
                )
            elif is_live and self.is_sound(worker, e["t0"] - LEASE_S, e["t"], e["t"]):
                had = self.had(worker, e["t0"])
                if had > most and e["e"] == "named":
                    self.expect("named", e["code"] == 400, *at, text)
                elif least <= had and e["t"] + 2 < self.got(worker, most + 1):
                    self.expect("named", False, *at, text, during=(e["t0"] - LEASE_S, e["t"]))

    def check_one_version(self):
        """After each start it is due as any worker is. From then on it refuses only other versions."""
        for start in self.of["eval"]:
            worker, tag = start["w"], start["tag"]
            asked = [e for e in self.of["named"] + self.of["named_pin"] if e["w"] == worker]
            served, downs = [e for e in asked if e["code"] == 200], self.faults_of(worker, "down")
            for e in asked:
                at, text = (e["t0"], worker), f"{e['wanted']} got {e.get('tag') or e.get('why')}"
                if e["code"] == 200:
                    self.expect("one_version", e["wanted"] and e["tag"] == tag, *at, text)
                elif e["wanted"] == {"weights_version": tag} and not self.faults_in(
                    e["t0"], e["t"], downs
                ):
                    up = max(f["until"] for f in downs if f["until"] < e["t0"])
                    due = min([up + CATCH_UP_S, *(it["t"] for it in served if it["t0"] > up)])
                    self.expect("one_version", e["t0"] < due, *at, text)
            is_back = any(e["t0"] > downs[-1]["until"] for e in served)
            self.expect("one_version", is_back, self.end, worker, "never served again")

    def check_missing(self):
        """A worker is surely silent 20 s after it went."""
        share = self.settings.get("missing_workers_share")
        for c in self.commands("status") if share else ():
            since = c["t0"] - 20
            gone = set.intersection(*(net.out for net in self.nets(since, c["t"], sure=False)))
            gone &= set(self.workers)
            sizes, missing = (Counter(map(self.region, it)) for it in (self.workers, gone))
            too_many = any(count > share * sizes[region] for region, count in missing.items())
            is_all = all(f.get("node") in gone for f in self.faults_in(since, c["t"]))
            if too_many or (gone and is_all):
                self.expect(
                    "missing",
                    c["code"] == int(too_many) and gone <= set(c.get("listed", ())),
                    c["t0"],
                    "status",
                    f"exited with {c['code']} without {sorted(gone)}, and listed {c.get('listed')}: {c['why']}",
                    during=(since, c["t"]),
                )

    def check_takeover(self):
        """One that opens again in the same process has closed first."""
        for e in self.of["takeover"]:
            at, answer = (e["t0"], "trainer"), e["answer"]
            notices = [
                line for line in e["said"].splitlines() if "this publisher has taken over" in line
            ]
            named = [f"process {e['old']} " in line for line in notices]
            self.expect(
                "takeover", named == [True] * (e["old"] != e["new"]), *at, f"said {notices}"
            )
            if answer:
                told = answer.get("error") == "Fenced" and f"process {e['new']} " in answer["why"]
                self.expect("takeover", told, *at, f"the one before it got {answer}")
