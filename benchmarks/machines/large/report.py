"""Whether a large run was right, how long it took, and where each second went."""

import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from typing import Any, get_args

import msgspec

from benchmarks.machines.audit import Records
from benchmarks.machines.large import digests, phases
from benchmarks.machines.large.activity import Sample
from benchmarks.machines.large.plan import Fault, Member, Plan, Role
from benchmarks.machines.records import Answered, Digested, Long, Marked, Record

Figures = dict[str, Any]
Events = dict[tuple[str, int], list[tuple[str, float]]]  # by kind and version: who, and when

_LINE = re.compile(r'time=(\S+) .*?node=(\S+) .*?msg="(.*)')
_RECEIVED = re.compile(r"received (\d+)-\d+-\w+(/p\d+)? from (\S+): ")
_SERVING = re.compile(r"serving version (\d+)")


def read_events(plan: Plan, folder: Path) -> Events:
    """From the nodes' own logs, and by their own clocks."""
    stores, events = {it.address() for it in plan.having("store")}, defaultdict(list)
    for path in (*folder.rglob("relay-*.log"), *folder.rglob("worker-*.log")):
        for time, node, text in _LINE.findall(path.read_text(errors="replace")):
            if found := _RECEIVED.match(text):
                hop = "link" if found[3] in stores else node.partition("-")[0]
                kind = f"{hop} {'piece' if found[2] else 'manifest'}"
            elif found := _SERVING.match(text):
                kind = "swap"
            else:
                continue
            events[kind, int(found[1])].append((node, datetime.fromisoformat(time).timestamp()))
    return events


class Run:
    """Step 0 is version 1, the keyframe."""

    def __init__(self, plan: Plan, records: Iterable[Record], events: Events) -> None:
        self._plan, self._events = plan, events
        self._marks = defaultdict[tuple[str, int], dict[str, Figures]](dict)  # then by node
        self._digests: dict[tuple[str, int], Digested] = {}
        for record in (records := list(records)):
            if isinstance(record, Marked):
                self._marks[record.mark, record.step][record.node] = record.facts
            elif isinstance(record, Digested):
                self._digests[record.node, record.step] = record
        self._rollouts = Records(records)
        self._steps = sorted(step for mark, step in self._marks if mark == "published")
        self._first_hosts = plan.having("worker")[:: plan.hosts_per_replica]

    def figures(self) -> Figures:
        keyframe, *deltas = map(self._version, self._steps)
        keyframes = [(s, it) for s in self._steps for it in self._marks["log", s + 1].values()]
        keys = (
            "time_to_fleet_s",
            "publish_s",
            "size_bytes",
            "changed",
            "link_copies",
            "sent_copies",
            "made_in_s",
        )
        names = dict.fromkeys(name for delta in deltas for name in delta["ended_s"])
        ended_s = {
            name: statistics.median(it["ended_s"][name] for it in deltas if name in it["ended_s"])
            for name in names
        }
        return {
            "seed": self._plan.seed,
            "model_bytes": 2 * self._elements(),
            "members": Counter(member.role for member in self._plan.members),
            "wrongs": self.wrongs(),
            "buffers": sum(node.startswith("worker") for node, _ in self._digests),
            "rollouts": self._outcomes(),
            "files_by_copies": Counter(self._copies_kept()),
            "faults": list(map(self._fault, self._plan.faults)),
            "keyframe": keyframe,
            "deltas": {key: _spread(delta[key] for delta in deltas) for key in keys},
            **bare_times(self._marks),
            "compacted_by_version": next(
                (step + 1 for step, log in keyframes if log["keyframes"] != [1]), None
            ),
            "ended_s": dict(sorted(ended_s.items(), key=lambda pair: pair[1])),
            "phases": self._phases(),
            "roles": {role: self._role(role) for role in get_args(Role)},
            "versions": deltas,
        }

    def wrongs(self) -> Counter[str]:
        """A replica's hosts must hold every tensor between them, each with the trainer's bytes."""
        wrongs = Counter(missing_versions=max(0, 1 + self._plan.deltas - len(self._steps)))
        for step in self._steps:
            truth = digests.summed(self._held(it, step) for it in self._plan.having("trainer"))
            for first in self._first_hosts:
                held = [self._held(host, step) for host in self._plan.replica_of(first)]
                wrongs["unchecked_tensors"] += len(set(self._plan.shapes).difference(*held))
                wrongs["wrong_tensors"] += sum(
                    truth.get(name) != digest for part in held for name, digest in part.items()
                )
        hashes = {
            (call["number"], call["hash"])
            for step in self._steps
            for call in self._marks["published", step].values()
        }
        wrongs["wrong_calls"] = len(hashes) - len(self._steps)
        for first in self._first_hosts:
            answers = self._rollouts.answers[first.name]
            replies: list[Answered | Long] = [*answers, *self._rollouts.longs[first.name]]
            wrongs["wrong_tags"] += sum((it.version, it.hash) not in hashes for it in replies)
            versions = [answer.version for answer in answers]
            wrongs["went_back"] += versions != sorted(versions)
        outcomes = self._outcomes()
        wrongs["refused"] = outcomes["refused"] + outcomes["failed"]
        wrongs["lost_files"] = sum(copies < 2 for copies in self._copies_kept())
        return wrongs

    def _copies_kept(self) -> list[int]:
        """How many stores end with each file that any held when its version was served."""
        kept = [it["files"] for it in self._marks["kept", 0].values()]
        (log,) = self._marks["log", len(self._steps)].values()
        newest = log["keyframes"][-1]  # What came before a compaction may have been released.
        files = {
            file
            for step in self._steps[newest if newest > 1 else 0 :]
            for store in self._marks["stored", step].values()
            for file in store["files"].items()
        }
        return [sum(it.get(name) == digest for it in kept) for name, digest in files]

    def _fault(self, fault: Fault) -> Figures:
        """The counts show whether it struck in mid-transfer. A store logs no uploads, so its
        pieces are those that crossed any link. Those of any other node are its own."""
        name, step = fault.name, fault.step
        before, struck, back = (self._marks[it, step][name] for it in ("before", "struck", "back"))
        called_at = min(call["called_at"] for call in self._marks["published", step].values())
        arrivals = [
            at + self._offset_s(node, step)
            for hop in ("link", "relay", "worker")
            for node, at in self._events.get((f"{hop} piece", step + 1), [])
            if (hop == "link" if name.startswith("store") else node == name)
        ]
        return {
            "fault": f"{fault.kind} {name}",
            "version": step + 1,
            "struck_s": struck["at"] - called_at,
            "back_s": back["at"] - called_at,
            "received_bytes": struck["received_bytes"] - before["received_bytes"],
            "pieces_before": sum(at < struck["at"] for at in arrivals),
            "pieces_after": sum(at >= struck["at"] for at in arrivals),
        }

    def _held(self, member: Member, step: int) -> digests.Digests:
        record = self._digests.get((member.name, step))
        return record.digests if record else {}

    def _outcomes(self) -> Counter[str]:
        """From each replica's first answer until the end of the last step."""
        outcomes = Counter[str]()
        for first in self._first_hosts:
            name = first.name
            since = min((it.at for it in self._rollouts.answers[name]), default=-math.inf)
            for step in self._steps:
                end = self._marks["before", step + 1].get(name, {"at": math.inf})
                until = end["at"] - self._offset_s(name)
                excuse = ", with a host lost" if self._plan.is_struck(first, step) else ""
                for outcome, count in self._rollouts.rollouts([name], since, until).items():
                    outcomes[outcome + excuse] += count
                since = until
        return outcomes

    def _elements(self) -> int:
        return sum(map(math.prod, self._plan.shapes.values()))

    def _offset_s(self, node: str, step: int = 0) -> float:
        """From the best of the readings nearest to that step."""
        near = (self._marks["before", it].get(node) for it in (step - 1, step, step + 1))
        offsets = [(it["offset"]["error_s"], it["offset"]["seconds"]) for it in near if it]
        return float(min(offsets, default=(0.0, 0.0))[1])

    def _version(self, step: int) -> Figures:
        calls, made = (list(self._marks[it, step].values()) for it in ("published", "made"))
        version, size_bytes = calls[0]["number"], calls[0]["size_bytes"]
        called_at = min(call["called_at"] for call in calls)
        spared = [it for it in self._first_hosts if not self._plan.is_struck(it, step)]
        ends = {
            "first rank has coded": min(call["coded_at"] for call in calls),
            "last rank has coded": max(call["coded_at"] for call in calls),
            "publish returns": max(call["at"] for call in calls),
            "rollouts get it": max(
                self._served_at(it.name, step) for it in spared or self._first_hosts
            ),
        }
        for history in self._marks["history", step].values():
            stages = (it for it in history["stages"] if it["node"] == "publisher")
            ends |= {f"rank 0: {it['name']}": called_at + it["ended_s"] for it in stages}
        next_at = min(it["at"] for it in self._marks["before", step + 1].values())
        for (kind, its_version), events in self._events.items():
            if its_version == version:
                times = sorted(at + self._offset_s(node, step) for node, at in events)
                times = [at for at in times if at < next_at]  # A node that was lost copies it anew.
                picks = {"first": 0, "middle": len(times) // 2, "last": -1} if times else {}
                ends |= {f"{word} {kind}": times[index] for word, index in picks.items()}

        def copies(key: str, *roles: Role) -> list[float]:
            """With idle traffic, until the next version."""
            spent = self._spent(key, step, "before", step + 1)
            return [size / size_bytes for node, size in spent.items() if node.startswith(roles)]

        return {
            "version": version,
            "size_bytes": size_bytes,
            "changed": sum(rank["changes"] for rank in made) / self._elements(),
            "made_in_s": max(rank["took_s"] for rank in made),
            "publish_s": ends["publish returns"] - called_at,
            "time_to_fleet_s": ends["rollouts get it"] - called_at,
            "served_s": {
                it.name: self._served_at(it.name, step) - called_at for it in self._first_hosts
            },
            "link_copies": sum(copies("link_bytes", "relay", "worker")) / self._plan.regions,
            "sent_copies": sum(copies("sent_bytes", "store")) / self._plan.regions,
            "busiest_host_copies": max(copies("received_bytes", "worker"), default=0),
            "ended_s": {name: at - called_at for name, at in ends.items()},
        }

    def _phases(self) -> Figures:
        """Sums up each phase over the deltas in which no fault struck."""
        struck, versions = {fault.step for fault in self._plan.faults}, defaultdict(list)
        for step in (it for it in self._steps[1:] if it not in struck):
            calls = self._marks["published", step]
            called_at = min(call["called_at"] for call in calls.values())
            samples = {
                node: msgspec.convert(it["samples"], list[Sample])
                for node, it in self._marks["activity", step].items()
            }
            stored = {node: it for node, it in self._marks["stored", step].items() if it["files"]}
            ends = {
                "ranks have coded": {node: call["coded_at"] for node, call in calls.items()},
                "stores have written": {node: it["last_at"] for node, it in stored.items()},
                "relays have the pieces": self._last_events(step, "link piece", "relay piece"),
                "hosts have their pieces": self._last_events(step, "worker piece"),
                "hosts have swapped": self._last_events(step, "swap"),
            }
            for name, ended_at in ends.items():
                if ended_at:
                    versions[name].append(phases.Phase(called_at, ended_at, samples))
        return {name: phases.figures(it) for name, it in versions.items()}

    def _last_events(self, step: int, *kinds: str) -> dict[str, float]:
        """Returns when each node last logged an event of those kinds for the step's version."""
        events = sorted(it for kind in kinds for it in self._events.get((kind, step + 1), []))
        return {node: at + self._offset_s(node, step) for node, at in events}

    def _served_at(self, host: str, step: int) -> float:
        times = (it.at for it in self._rollouts.answers[host] if it.version > step)
        return next(times, math.inf) + self._offset_s(host, step)

    def _spent(self, key: str, step: int, until: str, until_step: int) -> dict[str, float]:
        before, after = self._marks["before", step], self._marks[until, until_step]
        return {node: it[key] - before[node][key] for node, it in after.items() if key in it}

    def _role(self, role: Role) -> Figures:
        """CPU is for one delta, from just before the call until it is served."""
        names = {member.name for member in self._plan.having(role)}
        struck = {(fault.name, fault.step) for fault in self._plan.faults}
        figures = {
            key: _spread(
                spent
                for step in self._steps[1:]
                for node, spent in self._spent(key, step, "after", step).items()
                if node in names and (node, step) not in struck
            )
            for key in ("cpu_s", "first_thread_cpu_s", "machine_cpu_s", "stolen_s")
        }
        after = [self._marks["after", step] for step in self._steps]
        return figures | {
            f"peak_{key}": _spread(
                max((it[name][key] for it in after if name in it), default=0) for name in names
            )
            for key in ("memory_bytes", "disk_bytes")
        }


def bare_times(marks: dict[tuple[str, int], dict[str, Figures]]) -> dict[str, list[float]]:
    """Of each trial's last receiver, in every turn but the first."""
    times = defaultdict(list)
    for mark, turn in sorted(marks):
        if mark.startswith("bare ") and turn:
            took_s = max(it["took_s"] for it in marks[mark, turn].values())
            times[f"{mark.replace(' ', '_')}_s"].append(took_s)
    return times


def _spread(values: Iterable[float]) -> Figures:
    ordered = sorted(values) or [math.nan]
    return {"least": ordered[0], "median": statistics.median(ordered), "most": ordered[-1]}
