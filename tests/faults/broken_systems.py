"""The checker catches each of these systems, which are broken on purpose: `make test-checker`.

Each is a real cluster that runs a patched copy of the package. The same story played on the
unpatched package gives no violation, so the patch is what was caught.
"""

import shutil
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

import pytest

import weightrelay
from tests.faults import promises, replica_promises, stage
from tests.faults.checker import Report, check, summary
from tests.faults.engine import FRAIL
from tests.faults.history import read
from weightrelay.config import EngineSettings

Story = Callable[[stage.Stage], None]


class Patch(NamedTuple):
    path: str
    old: str
    new: str


class Broken(NamedTuple):
    story: Story
    promise: Callable[..., object]
    words: str
    patches: list[Patch]


def before(path: str, line: str, statement: str) -> Patch:
    """`line` is the start of one, with its indentation."""
    indent = line.removesuffix(line.lstrip())
    return Patch(path, f"\n{line}", f"\n{indent}{statement}\n{line}")


def before_swap(statement: str) -> Patch:
    return before("worker/building/builder.py", "        self._buffers.swap(", statement)


def pause(duration_s: str) -> str:
    return f"import asyncio; await asyncio.sleep({duration_s})"


REVOKES_IN_SILENCE = before("worker/buffers.py", "            pin.revoked.set()", "continue")
IS_FIRST_WORKER = f"{stage.WORKERS[0]!r} in __import__('sys').argv"

BROKEN = {
    "is 35 s late": Broken(
        stage.three_versions,
        promises.timely,
        "was not serving version 3 30 s on",
        [before_swap(pause("35 * (target.version == 3)"))],
    ),
    "never reaches the head": Broken(
        stage.three_versions,
        promises.converged,
        "with the head at 3",
        [before_swap(pause("999 * (target.version == 3)"))],
    ),
    "keeps one copy": Broken(
        stage.store_lost,
        promises.safe,
        "version 3 was not exported",
        [
            Patch("storage/stores.py", "COPIES = 2", "COPIES = 1"),
            before(
                "storage/stores.py",
                "        async def write(address: str)",
                "return await requests.put(self._client, self._client.cluster.stores[0].address,"
                " pack) and None",
            ),
            before(
                "store/node.py",
                "        if self._async_bucket is None:",
                "from weightrelay.errors import Missing; raise Missing('no copy')",
            ),
        ],
    ),
    "needs all three stores": Broken(
        stage.store_lost,
        promises.publishable,
        "too few stores",
        [Patch("storage/stores.py", "COPIES = 2", "COPIES = 3")],
    ),
    "has no fence": Broken(
        stage.two_trainers,
        promises.numbered,
        "had been fenced off",
        [
            Patch(
                "protocol/committing.py",
                'raise Fenced("another publisher',
                'Fenced("another publisher',
            )
        ],
    ),
    "tags with the wrong number": Broken(
        stage.three_versions,
        promises.tagged,
        "no such thing was committed",
        [Patch("worker/buffers.py", "self.version = manifest.version", "self.version = 3")],
    ),
    "tags with the version at the end": Broken(
        stage.calm,
        promises.exact,
        "http rollout was not of version",
        [
            before(
                "worker/serving/rollouts.py",
                "        count = min(",
                "with await self._admission.admit() as pin: pass",
            )
        ],
    ),
    "mixes two versions": Broken(
        stage.calm, promises.exact, "http rollout was not of version", [REVOKES_IN_SILENCE]
    ),
    # Its second host is late, runs rollouts on what it has, and tags them as it was asked to.
    "mixes two versions across hosts": Broken(
        stage.replica_swaps,
        replica_promises.together,
        "read other bits at us-worker-2",
        [
            before_swap(pause(f"0.5 * (not {IS_FIRST_WORKER})")),
            Patch("protocol/replica.py", "return not self._behind(held)", "return True"),
            Patch("protocol/replica.py", "if held.active and lacking:", "if False:"),
            Patch("worker/replica.py", "buffers.pin_exactly(version, hash)", "buffers.pin()"),
            before(
                "worker/serving/rollouts.py",
                "        count = min(",
                "parts = [replace(it, version=pin.version, hash=pin.hash) for it in parts]",
            ),
        ],
    ),
    "serves without a lost host": Broken(
        stage.host_lost,
        replica_promises.waits,
        "after losing us-worker-2, us-worker-1 said: answered",
        [Patch("worker/replica.py", " or self._absent_hosts() or ", " or ")],
    ),
    "activates one wrong bit": Broken(
        stage.calm,
        promises.exact,
        "pin rollout was not of version",
        [before_swap("standby.data[12345] ^= 1")],
    ),
    "never scrubs": Broken(
        stage.memory_rots,
        promises.exact,
        "rollout was not of version 3",
        [before("worker/buffers.py", "        self.damaged |=", "return")],
    ),
    "restarts on an older version": Broken(
        stage.worker_replaced,
        promises.forward,
        "went back from version 3 to 2",
        [
            before(
                "worker/building/builder.py",
                "        route = await self._choose_route(",
                "if target.version == 3 and not self._buffers.manifest:"
                " target = await named_manifest(self._swarm, target.base)",
            ),
            before_swap(pause("2")),
        ],
    ),
    "doesn't space its commits": Broken(
        stage.burst_while_cut,
        promises.fresh,
        "admission had version",
        [Patch("protocol/freshness.py", "return last_change_s + max(", "return 0 * max(")],
    ),
    "has no lease": Broken(
        stage.cut_while_idle,
        promises.cut_off,
        "admission shows it serving",
        [before("protocol/freshness.py", "    if age_s >= read.lease_s:", "age_s = 0")],
    ),
    "refuses when one behind": Broken(
        stage.calm,
        promises.available,
        "1 versions behind",
        [
            Patch("protocol/freshness.py", "if behind > MAX_BEHIND:", "if behind > 0:"),
            before_swap(pause("0.4")),
        ],
    ),
    "revokes pins at the swap": Broken(
        stage.calm,
        promises.pinned,
        "was revoked early",
        [before("worker/buffers.py", "        if not is_repair:", "self._revoke(self._standby)")],
    ),
    "crosses the link once for each relay": Broken(
        stage.calm,
        promises.once,
        "link carried",
        [
            Patch("protocol/crossing.py", "= owned, rank", "= (lambda _: -1), rank"),
            Patch("protocol/siblings.py", "[it.announced[series] | it.crossing[series]", "[0"),
        ],
    ),
    "stops without draining": Broken(
        stage.worker_stopped,
        promises.graceful,
        "revoked early",
        [Patch("worker/node.py", "_drain_rollouts(self._stop_timeout_s)", "_drain_rollouts(0)")],
    ),
    "doesn't forward": Broken(
        stage.crowd_under_one_relay,
        promises.forwarded,
        "us-relay-1 sent",
        [
            Patch("protocol/tracker.py", "_LISTED_PEERS = 6", "_LISTED_PEERS = 0"),
            Patch("protocol/tracker.py", "return unchoked |", "return ~0 |"),
        ],
    ),
    "gives the tensors back too soon": Broken(
        stage.three_versions,
        promises.numbered,
        "a hash that is not its weights'",
        [Patch("publisher/blocking.py", "tensors.released.wait()", "pass")],
    ),
    "swaps on a pending version": Broken(
        stage.pending_version_dies,
        promises.tagged,
        "no such thing was committed",
        [
            Patch("worker/building/pre_applier.py", "await self._follow_first_version()", "pass"),
            Patch(
                "worker/building/pre_applier.py",
                "await self._apply(join_slices(slices), base, standby)\n",
                "await self._apply(join_slices(slices), base, standby);"
                " made = await self._swarm.manifest(slices[0].name.attempt);"
                " from weightrelay.storage.chain import find_route;"
                " route = await find_route(self._swarm, base.manifest, made);"
                " await self.finish(route, standby);"
                " self._buffers.stage(made, 0); self._buffers.swap(); return\n",
            ),
            Patch(
                "worker/building/pre_applier.py",
                "for _ in range(width)",
                "for _ in range(1)",
            ),
        ],
    ),
    "trusts what it has pre-applied": Broken(
        stage.base_rots,
        promises.exact,
        "rollout was not of version",
        [
            Patch(
                "worker/contents.py",
                "differ(self.hashes[rows], wanted)",
                "~self.hashes[rows].any(axis=1)",
            )
        ],
    ),
    "lets rollouts run on through a load": Broken(
        stage.gateway_swaps,
        promises.pinned,
        "into the next",
        [
            Patch(
                "worker/serving/traffic.py",
                "self.cut(self.turns_to_end())\n        if stuck := await",
                "-_LET_GO_S\n        if stuck := await",
            )
        ],
    ),
    "doesn't drain its engine": Broken(
        stage.gateway_swaps,
        promises.pinned,
        "cut early",
        [Patch("worker/serving/loader.py", "drain(limit_s,", "drain(0,")],
    ),
    "loads its engine only once": Broken(
        stage.gateway_swaps,
        promises.exact,
        "gateway rollout was not of version",
        [
            Patch(
                "worker/standin_engine.py",
                "self._load = load\n",
                "import dataclasses; self._load = dataclasses.replace("
                "load, data=self._load.data if self._load else memoryview(bytes(load.data)))\n",
            )
        ],
    ),
    "begins each span a token early": Broken(
        stage.gateway_swaps,
        promises.exact,
        "not of its spans",
        [
            Patch(
                "worker/standin_engine.py", "spans_of(makers)", "spans_of(makers[1:] + makers[-1:])"
            )
        ],
    ),
    "cuts rollouts across versions": Broken(
        stage.gateway_swaps,
        promises.pinned,
        "though nothing had failed",
        [Patch("worker/serving/loader.py", "is_like(self.last, pin)", "False")],
    ),
    "ignores a minimum version": Broken(
        stage.gateway_swaps,
        promises.tagged,
        "when asked for",
        [
            Patch("worker/serving/gateway.py", "versions_of(http, asked), demand", "demand=demand"),
            # It shows only while one worker is behind the other.
            before_swap(pause(f"15 * (target.version == 15 and {IS_FIRST_WORKER})")),
        ],
    ),
    "gives up on a failed engine": Broken(
        stage.engine_fails,
        promises.converged,
        "could not load",
        [Patch("worker/serving/loader.py", "self._is_replaced, retry_s)", "lambda: False)")],
    ),
}
# What shows that each story took place.
EVIDENCE: dict[Story, list[str]] = {
    stage.calm: ["link_versions", "pins", "revocations"],
    stage.three_versions: [],
    stage.store_lost: ["faults"],
    stage.worker_replaced: ["restarts"],
    stage.worker_stopped: ["stops", "running_at_stop"],
    stage.cut_while_idle: ["asked_past_cutoff"],
    stage.burst_while_cut: ["asked_past_cutoff"],
    stage.two_trainers: ["fenced_calls"],
    stage.memory_rots: ["faults"],
    stage.crowd_under_one_relay: ["relay_stretches"],
    stage.pending_version_dies: ["calls_excused"],
    stage.base_rots: ["faults"],
    stage.gateway_swaps: ["cuts", "minimum_versions", "answers_across_versions", "never_cut"],
    stage.engine_fails: ["faults", "cuts", "minimum_versions"],
    stage.replica_swaps: ["pins_on_parts", "revocations"],
    stage.host_lost: ["asked_without_a_host", "refusals_that_name_a_host", "restarts"],
}
STAGING: dict[Story, dict[str, Any]] = {
    # A burst needs time to get four versions out within the lease, even on a busy machine.
    stage.burst_while_cut: {"cutoff_s": 9.0},
    stage.crowd_under_one_relay: {"workers": 6},
    stage.base_rots: {"scrub_pause_s": 60.0},
    stage.gateway_swaps: {"engine": EngineSettings("standin")},
    stage.engine_fails: {"engine": EngineSettings(FRAIL, load_timeout_s=2.0)},
    stage.replica_swaps: {"workers": 1, "hosts_per_replica": 2},
    stage.host_lost: {"workers": 1, "hosts_per_replica": 2},
}


def play(story: Story, folder: Path) -> Report:
    with ExitStack() as stack:
        cluster = stage.Stage(folder, stack, **STAGING.get(story, {}))
        story(cluster)
        cluster.finish()
    report = check(read([cluster.history]))
    print(summary(report))
    return report


def patched_copy(folder: Path, patches: list[Patch]) -> Path:
    package = folder / "weightrelay"
    shutil.copytree(Path(weightrelay.__file__).parent, package)
    for patch in patches:
        source = (package / patch.path).read_text()
        assert source.count(patch.old) == 1, f"the code has moved on: rewrite {patch}"
        (package / patch.path).write_text(source.replace(patch.old, patch.new))
    return folder


@pytest.mark.parametrize("name", BROKEN)
def test_it_catches_a_system_that(
    name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    broken = BROKEN[name]
    monkeypatch.setenv("PYTHONPATH", str(patched_copy(tmp_path / "patched", broken.patches)))
    violations = play(broken.story, tmp_path).violations
    assert any(
        v.promise == broken.promise.__name__ and broken.words in v.detail for v in violations
    )


@pytest.mark.parametrize("story", EVIDENCE, ids=lambda story: story.__name__)
def test_it_passes_the_real_system(story: Story, tmp_path: Path) -> None:
    report = play(story, tmp_path)
    assert not report.violations
    assert not report.vacuous
    assert all(report.counts[kind] for kind in EVIDENCE[story])
