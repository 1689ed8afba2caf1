"""A record, sorted into what the checks ask of it: who could reach whom, what was published, and the true bits."""

import itertools
import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from typing import ClassVar

import numpy as np

from tests.audit import weights

NEVER = math.inf
HEADERS = 1.1
STALL_S = 0.25  # In a second with less than this, the machine counts as sound.


class Net:
    """Who can reach whom under these faults. If `sure`, a doubt counts against, and otherwise for."""

    def __init__(self, hosts, faults, sure):
        self.hosts, self.faults, self.sure = hosts, faults, sure
        self.out = {
            f["node"] for f in faults if f["kind"] in ("down", "frozen") + ("doubtful",) * sure
        }
        self.spoiled = {f["node"] for f in faults if f["kind"] == "disk"}
        self.cut = {f["region"] for f in faults if f["kind"] == "cut"}
        self.parted = {
            frozenset(pair)
            for f in faults
            if f["kind"] == "block"
            for pair in itertools.product(f["these"], f["those"])
        }
        self.bad_log = sure and any(f["kind"] == "log" for f in faults)
        self.stores = {store for store in self.named("store") if self.reads_log(store)}
        self.signing = self.with_a_second(set(self.named("store")))

    def named(self, role, region=None):
        return [
            name
            for name, (its_role, its_region) in self.hosts.items()
            if its_role == role and region in (None, its_region)
        ]

    def talks(self, a, b):
        regions = {self.hosts[a][1], self.hosts[b][1]}
        return not (
            {a, b} & self.out
            or frozenset((a, b)) in self.parted
            or (len(regions) > 1 and regions & self.cut)
        )

    def members(self, host):
        """The members of etcd that it reaches, and that are in a majority."""
        etcd = self.named("etcd")
        return {
            m for m in etcd if self.talks(host, m) and any(self.talks(m, n) for n in etcd if n != m)
        }

    def reads_log(self, host):
        return not self.bad_log and len(self.members(host)) >= 1 + self.sure

    def with_a_second(self, counting):
        """A lone store signs no read of the head."""
        return {
            store
            for store in self.stores & counting
            if any(self.talks(store, other) for other in counting - {store})
        }

    def fed(self, region):
        return [
            relay
            for relay in self.named("relay", region)
            if any(self.talks(relay, store) for store in self.signing)
        ]

    def connected(self, worker):
        return any(self.talks(worker, relay) for relay in self.fed(self.hosts[worker][1]))


class Truth:
    """Makes the weights again. What it has worked out is kept, for the doctored copies of a record."""

    known: ClassVar[dict] = {}

    def __init__(self, meta, recipes):
        self.start, self._recipes = (meta["seed"], meta["size"]), recipes
        self.hashes, self.sizes, self.tokens, self.plain = self.known.setdefault(
            self.start, ([], [], {}, {})
        )
        for model in self._models() if len(self.hashes) <= len(recipes) else ():
            self.hashes[model.number :] = [weights.hash_of(model.tensors)]
            self.sizes[model.number :] = [sum(len(t.data) for t in model.tensors.values())]

    def _models(self):
        yield (model := weights.Model(*self.start))
        for recipe in self._recipes:
            model.update(**recipe)
            yield model

    def work_out(self, rollouts, pairs):
        """`rollouts` are (model, prompt, count), and `pairs` are (base, model)."""
        wanted, pairs, bases, data = (
            defaultdict(list),
            set(pairs) - set(self.plain),
            {},
            np.empty(max(self.sizes), np.uint8),
        )
        for key in set(rollouts) - set(self.tokens):
            wanted[key[0]].append(key)
        for model in self._models() if wanted or pairs else ():
            if keys := wanted.get(model.number):
                joined = np.concatenate(
                    [t.data for _, t in weights.in_order(model.tensors)],
                    out=data[: self.sizes[model.number]],
                )
                self.tokens |= {key: weights.tokens(joined, *key[1:]) for key in keys}
            if any(base == model.number for base, _ in pairs):
                bases[model.number] = {
                    name: t._replace(data=t.data.copy()) for name, t in model.tensors.items()
                }
            for pair in [pair for pair in pairs if pair[1] == model.number]:
                self.plain[pair] = weights.plain_delta_bytes(bases[pair[0]], model.tensors)
                pairs.remove(pair)
            bases = {
                number: tensors
                for number, tensors in bases.items()
                if any(base == number for base, _ in pairs)
            }


class History:
    def __init__(self, record):
        self.of = of = defaultdict(list)
        for event in sorted(record, key=lambda event: event.get("t0", event["t"])):
            of[event["e"]].append(dict(event))
        [self.meta] = of["meta"]
        self.hosts, self.settings = self.meta["hosts"], self.meta["settings"]
        self.zero, self.end = of["zero"][0]["t"], max(event["t"] for event in record)
        self.truth = Truth(self.meta, [event["recipe"] for event in of["model"]])
        self._sort_faults()
        self.workers = self.sure[0][2].named("worker")
        self.regions = sorted({self.region(w) for w in self.workers})
        self._sort_requests()
        self._sort_calls()

    def region(self, name):
        return self.hosts[name][1]

    def role(self, name):
        return self.hosts.get(name, ["trainer"])[0]

    # Faults. Each may have held from `t0` to `until`, and surely did from `t` to `sure_until`.

    def _sort_faults(self):
        heals = {event["id"]: event for event in self.of["heal"]}
        self.faults = [
            f
            | {
                "sure_until": heals.get(f["id"], {}).get("t0", NEVER),
                "until": heals.get(f["id"], {}).get("t", NEVER),
            }
            for f in self.of["fault"]
        ]
        for fault in self.faults:
            if fault["kind"] == "log":
                restores = (c["t0"] for c in self.commands("restore") if c["t0"] > fault["t"])
                fault["sure_until"] = min([fault["sure_until"], *restores])
        for death in self.of["died"]:
            back = min(
                (
                    f["until"]
                    for f in self.faults_of(death["node"], "down")
                    if f["until"] > death["t"]
                ),
                default=NEVER,
            )
            self.faults.append(
                {
                    "kind": "doubtful",
                    "node": death["node"],
                    "t0": death["t"] - 2,
                    "t": death["t"],
                    "sure_until": back,
                    "until": back,
                    "died": True,
                }
            )
        self.sure, self.maybe = (
            self._segments("t0", "until", True),
            self._segments("t", "sure_until", False),
        )
        # A store with an empty disk counts only once it has heard from all the others.
        stores, emptied = set(self.sure[0][2].named("store")), set()
        for _, _, net in self.sure:
            emptied |= stores & {f["node"] for f in net.faults if f.get("disk") == "empty"}
            emptied -= {s for s in emptied if all(net.talks(s, other) for other in stores)}
            net.signing = net.with_a_second(stores - emptied)
        self.spans = {
            w: self.spans_of(self.sure, lambda net: net.connected(w))
            for w in self.sure[0][2].named("worker")
        }

    def _segments(self, start, end, sure):
        times = sorted({0, NEVER, *(f[key] for f in self.faults for key in (start, end))})
        return [
            (a, b, Net(self.hosts, [f for f in self.faults if f[start] <= a < f[end]], sure))
            for a, b in itertools.pairwise(times)
        ]

    @staticmethod
    def spans_of(segments, condition):
        groups = (
            list(group)
            for holds, group in itertools.groupby(segments, lambda s: bool(condition(s[2])))
            if holds
        )
        return [(group[0][0], group[-1][1]) for group in groups]

    def nets(self, a, b, sure=True):
        return [
            net for start, end, net in (self.sure if sure else self.maybe) if start <= b and end > a
        ]

    def faults_of(self, node, *kinds):
        return [
            f for f in self.faults if f.get("node") == node and (not kinds or f["kind"] in kinds)
        ]

    def faults_in(self, a, b, faults=None):
        return [
            f
            for f in (self.faults if faults is None else faults)
            if f["t0"] <= b and f["until"] >= a
        ]

    def span_at(self, worker, t):
        return next(((a, b) for a, b in self.spans[worker] if a <= t < b), None)

    def stall(self, a, b):
        """For how many of these seconds the machine itself held things up."""
        worst = (
            max(g["overslept"], g["queued"], g["fsync"])
            for g in self.of["gauge"]
            if a <= g["t"] <= b + 1
        )
        return sum(seconds for seconds in worst if seconds > STALL_S)

    # Requests. Each was sent at `t0`, first answered at `t1`, and ended at `t`.

    def _sort_requests(self):
        self.admissions, self.reports, self._seen = defaultdict(list), defaultdict(list), {}
        for event in sorted(self.of["roll"] + self.of["pin"], key=lambda event: event["t0"]):
            self.admissions[event["w"]].append(event)
        for event in sorted(self.of["status"] + self.of["ready"], key=lambda event: event["t0"]):
            self.reports[event["w"]].append(event)
        self.served = [
            event
            for w in self.workers
            for event in self.admissions[w]
            if event["code"] == 200 and event["tag"]
        ]
        for worker in self.workers:
            shown = sorted(
                (e["t1"], e["tag"]) for e in self.versions_shown(worker) if e["code"] == 200
            )
            self._seen[worker] = (
                [t for t, _ in shown],
                list(itertools.accumulate((tag for _, tag in shown), max)),
            )

    def versions_shown(self, worker):
        """The answers that tell its active version, and the silences. With an engine, a pin has another."""
        events = [
            e
            for e in self.admissions[worker] + self.reports[worker]
            if e["e"] != "pin" or not self.meta["engine"]
        ]
        return [
            e for e in events if (e["code"] == 200 and e.get("tag") is not None) or e.get("hung")
        ]

    def had(self, worker, t):
        times, tags = self._seen[worker]
        return tags[at - 1] if (at := bisect_right(times, t)) else 0

    def got(self, worker, tag):
        """When it first showed this version or a later one."""
        times, tags = self._seen[worker]
        return times[at] if (at := bisect_left(tags, tag)) < len(tags) else NEVER

    def reached(self, region, tag):
        return min(self.got(w, tag) for w in self.workers if self.region(w) == region)

    # Calls and versions.

    def commands(self, *names):
        return [event for event in self.of["cli"] if event["command"] in names]

    def _sort_calls(self):
        returns, hashes = {event["id"]: event for event in self.of["return"]}, self.truth.hashes
        self.publishes = []
        for call in self.of["call"]:
            killed = min((f["t"] for f in self.faults_of(call["by"], "killed")), default=self.end)
            answer = returns.get(call["id"]) or {
                "t": killed,
                "error": "killed" if killed < self.end else "no answer",
                "ours": True,
            }
            self.publishes.append(call | answer | {"t0": call["t"]})
        others = [
            c
            | {
                "model": hashes.index(c["hash"]) if c["hash"] in hashes else None,
                "by": c["command"],
            }
            for c in self.commands("rollback", "restore")
            if c["code"] == 0
        ]
        self.calls = sorted(self.publishes + others, key=lambda call: call["t0"])
        self.versions = sorted(
            (call for call in self.calls if "tag" in call), key=lambda call: call["tag"]
        )
        self.unsure = [
            call
            for call in self.publishes
            if call.get("error") in ("Uncertain", "killed", "no answer")
        ]
        for call in self.publishes:
            earlier = [v["model"] for v in self.versions if v["t"] <= call["t0"]]
            call["base"] = earlier[-1] if earlier else None
        models = {(v["tag"], v["hash"]): v["model"] for v in self.versions} | {
            v["tag"]: v["model"] for v in self.versions
        }
        for event in self.served + [e for e in self.of["status"] if e.get("state") == "serving"]:
            by_hash = hashes.index(event["hash"]) if event["hash"] in hashes else None
            event["model"] = models.get(
                (event["tag"], event["hash"]), models.get(event["tag"], by_hash)
            )
        self.parts = [e for e in self.of["guest"] + self.of["named"] if e["code"] == 200]
        self.spanned, self.routed = (
            [e for e in self.of[kind] if e["code"] == 200] for kind in ("spanned", "routed")
        )
        for e in self.spanned:
            e["parts"] = [
                {
                    "tag": s["version"],
                    "hash": s["hash"],
                    "tokens": e["tokens"][s["start"] : s["end"]],
                }
                for s in e["spans"] or ()
            ]
            e["other_tags"] = e["other_tags"] + [it for it in (e["tag"], e["hash"]) if it]
            # No tag may name its version, so it counts as admitted by its first span's.
            e["tag"] = e["parts"][0]["tag"] if e["parts"] else None
        for e in self.routed:
            e["parts"] = [{key: e[key] for key in ("tag", "hash", "tokens")}]
        for e in self.of["segments"] + self.spanned + self.routed:
            prompt, e["parts"] = e["prompt"], [dict(part) for part in e.get("parts", ())]
            for part in e["parts"]:
                part |= {"prompt": prompt, "asked": len(part["tokens"])}
                prompt += "".join(f" {token:08x}" for token in part["tokens"])
                self.parts.append(part)
        for part in self.parts:
            part["model"] = models.get((part["tag"], part["hash"]))
        self.truth.work_out(
            [
                (e["model"], e["prompt"], e["asked"])
                for e in self.served + self.parts
                if "tokens" in e and e["model"] is not None
            ],
            [(call["base"], call["model"]) for call in self.publishes if call["base"] is not None],
        )
        for call in self.calls:
            call["plain"] = self.truth.plain.get((call.get("base"), call["model"]))
            call["bytes"] = (
                call["size"]
                if "size" in call
                else 0
                if call["error"] == "BadWeights"
                else call["plain"] or 0
            )

    def head(self, t):
        return max((v["tag"] for v in self.versions if v["t"] <= t), default=0)

    def highest_possible(self, t):
        top = 0
        for call in (call for call in self.calls if call["t0"] <= t):
            top = call["tag"] if "tag" in call else top + (call in self.unsure)
        return max([top, *(v["tag"] for v in self.versions if v["t0"] <= t)])

    def behind(self, tag, t):
        return sum(v["tag"] > tag and v["t"] <= t for v in self.versions)

    # The only excuse: see docs/guarantees.md.

    def rate(self, region, t):
        return [
            event["bits"]
            for event in self.of["rate"]
            if event["region"] == region and event["t"] <= t
        ][-1] / 8

    def cold_starts(self, region):
        """At each, the whole chain so far has to cross again. That excuses its bytes, and no lateness."""
        return [
            e | {"bytes": sum(v["bytes"] for v in self.versions if v["tag"] <= e["tag"])}
            for e in self.of["cold_start"]
            if e["region"] == region
        ]

    def ideal_link(self, region):
        """When an ideal link would have carried each version, by its number."""
        rates = [event["t"] for event in self.of["rate"] if event["region"] == region]
        usable = self.spans_of(self.sure, lambda net: net.fed(region))
        steps = sorted({*rates, *itertools.chain(*usable), NEVER})
        done, t = {self.versions[0]["tag"]: self.zero}, self.zero  # The first had arrived by then.
        calls = self.versions[1:] + self.unsure
        for call in sorted(calls, key=lambda call: call["t"]):
            unasked = call.get("whole") and call["plain"] is not None and not call.get("keyframe")
            t, left = max(t, call["t"]), HEADERS * (call["plain"] if unasked else call["bytes"])
            while left > 1e-3 and t < NEVER:
                end, rate = (
                    steps[bisect_right(steps, t)],
                    self.rate(region, t) * any(a <= t < b for a, b in usable),
                )
                taken = min(end - t, left / rate) if rate else end - t
                t, left = t + taken, left - taken * rate if rate else left
            done[call.get("tag")] = t
        return done

    def ideal_nic(self, worker, since, tag):
        restarted = any(since - 30 < f["until"] <= since for f in self.faults_of(worker, "down"))
        lacks = sum(v["bytes"] for v in self.versions if self.had(worker, since) < v["tag"] <= tag)
        keyframe = self.versions[0]["bytes"]
        return (
            since
            + HEADERS * 8 * (keyframe if restarted else min(lacks, keyframe)) / self.meta["nic"]
        )
