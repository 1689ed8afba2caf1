"""Bugs put into a copy of the package, one at a time, to show that the simulation can fail."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple, cast

import weightrelay
from tests.simulation.runs import run

_ROOT = Path(__file__).parents[2]
_MOST_SCHEDULES = {"protocol": 20_000, "roles": 600, "service": 200, "ambush": 200}
_MOST_SCHEDULES |= {"crowd": 200, "peer": 200, "hostile": 100, "amnesia": 100, "resumes": 100}
_MOST_SCHEDULES |= {"replicas": 400, "stages": 200, "patches": 300, "laggards": 100}


class Mutation(NamedTuple):
    name: str
    tier: str
    file: str
    right: str
    wrong: str


# fmt: off
MUTATIONS = [Mutation(*fields) for fields in [
    ("the commit that a read just missed is not counted", "protocol", "protocol/freshness.py",
     "unseen = 1 + int(", "unseen = int("),
    ("4 behind is admitted after a fresh read", "protocol", "protocol/freshness.py",
     "if behind > MAX_BEHIND:", "if behind > MAX_BEHIND + 1:"),
    ("a worker ignores the publisher's lease", "protocol", "protocol/freshness.py",
     "min(own_lease_s, state.lease_s or own_lease_s)", "own_lease_s"),
    ("a shortened lease applies at once", "protocol", "protocol/freshness.py",
     "max(state.lease_s / MAX_BEHIND, state.former_lease_s)", "state.lease_s / MAX_BEHIND"),
    ("the nonce is not checked", "protocol", "protocol/signed_head.py",
     "open_head(answer.head, digest,", "open_head(answer.head, answer.head.root,"),
    ("the signature leaves out the root", "protocol", "protocol/signed_head.py",
     " + head.root + head.state", " + head.state"),
    ("the signature is not checked", "protocol", "protocol/signed_head.py",
     "verify(_statement(head), head.signature)", "pass"),
    ("a commit ignores the fence", "protocol", "protocol/committing.py",
     "    check_fence(state, token)\n    if state.prepared", "    if state.prepared"),
    ("a commit ignores the head", "protocol", "protocol/committing.py",
     "entry.version != state.version + 1 or base not in (None, state.head)", "False"),
    ("taking the fence doesn't raise it", "protocol", "protocol/committing.py",
     "fence=state.fence + 1,", "fence=state.fence,"),
    ("a keyframe is recorded too late", "protocol", "protocol/compacting.py",
     "if state.compacting != keyframe.entry or", "if keyframe in state.keyframes or"),
    ("a log that went backwards is accepted", "protocol", "protocol/log.py",
     "if seen.is_after(state) or state.version < seen.version or forked or unfenced:", "if False:"),
    ("a restore keeps the epoch", "protocol", "protocol/restoring.py",
     "epoch=fence,", "epoch=max(state.epoch, seen_epoch),"),
    ("an attempt that may still commit is deleted", "protocol", "protocol/retention.py",
     "attempt.fence < state.fence", "attempt.fence <= state.fence"),
    ("the floor is deleted", "protocol", "protocol/log.py",
     "return version < self.oldest_kept", "return version <= self.oldest_kept"),
    ("a worker below the floor asks for a chain", "protocol", "protocol/catchup.py",
     "    if held is None or held.version < state.floor:",
     "    if held is not None:\n        return None\n    if held is None:"),
    ("a delta is applied to whatever is held", "protocol", "protocol/catchup.py",
     "holders = np.full(hashes.shape, -1)",
     "holders = np.full(hashes.shape, -1)\n    holders[0, ~is_absent[0]] = 0"),
    ("a chain skips a step that changed the chunk", "protocol", "protocol/catchup.py",
     "[:, None] >= begins)", "[:, None] == begins)"),
    ("one copy is enough", "roles", "storage/stores.py", "COPIES = 2", "COPIES = 1"),
    ("a store doesn't fsync", "roles", "runtime/writing.py", "os.fsync(file.fileno())", "pass"),
    ("a store doesn't fsync a pack", "roles", "storage/disk_files.py",
     "*parts, durable=self.durable)", "*parts, durable=self.durable and not pack)"),
    ("a failed read deletes the file", "roles", "storage/damage.py",
     "if not self._files.durable:\n            self._files.unlink(",
     "if True:\n            self._files.unlink("),
    ("the older chain is not synced", "roles", "store/replicator.py",
     "await durable.sync(steps)", "pass"),
    ("chunks are not hashed", "roles", "storage/rebuild.py",
     "(made.hashes != target.hashes[indexes]).any(axis=1)", "~made.ok"),
    ("a write to etcd doesn't compare", "roles", "log/etcd.py",
     '"compare": [unchanged]', '"compare": []'),
    ("a read is aged from its answer", "roles", "worker/head_watcher.py",
     "Read.of(state, asked_at_s,", "Read.of(state, now_s(),"),
    ("a notification counts as a fresh read", "roles", "worker/head_watcher.py",
     "or_later(state), -math.inf", "or_later(state), asked_at_s"),
    ("a pinned buffer is written", "roles", "worker/buffers.py",
     "            pin.revoked.set()\n", ""),
    ("commits are not spaced", "roles", "publisher/session.py",
     "await asyncio.sleep(earliest_commit_s(self._changed_at_s, state) - now_s())", "pass"),
    ("a restore doesn't wait out the lease", "roles", "operations/restore.py",
     "await asyncio.sleep(lease_s * DRIFT_MARGIN)", "pass"),
    ("each relay crosses the link", "service", "relay/link.py",
     "owned_by(living.index(self._node.address), len(living), series)", "owned_by(0, 1, series)"),
    ("nobody gives up on a frozen store", "ambush", "protocol/crossing.py",
     "return max(self.silence_s(), self.queue_s())", "return 7.5"),
    ("no margin for drift", "protocol", "protocol/freshness.py",
     "DRIFT_MARGIN = 1.02", "DRIFT_MARGIN = 1.0"),
    ("an overtaken answer lowers the head", "protocol", "protocol/freshness.py",
     "Read(higher.version,", "Read(other.version,"),
    ("publish doesn't check what the stores read", "amnesia", "publisher/session.py",
     "await self.stores.confirm(manifest.entry, self._timeout_s)",
     "[await self.stores.quorum_read(self._timeout_s)]"),
    ("an empty store counts at once", "amnesia", "log/high_water_mark.py",
     "loaded is not None or not of_store", "True"),
    ("a restore takes an empty store for a witness", "amnesia", "operations/restore_survey.py",
     "[*self.silences, *self.emptied]", "self.silences"),
    ("an unconfirmed head is activated", "amnesia", "store/head_server.py",
     "await self._reader.is_confirmed_soon(state)", "True"),
    ("a store vouches alone", "amnesia", "store/reader.py",
     "mark = await self._ask_a_second()", "mark = state"),
    ("pre-applied chunks are trusted without comparing hashes", "roles",
     "worker/contents.py", "differ(self.hashes[rows], wanted)", "~self.hashes[rows].any(axis=1)"),
    ("what was pre-applied is not hashed again", "roles", "worker/building/builder.py",
     "await self._verify(standby, route, target)", "now_s()"),
    ("a swap puts off the scrub", "roles", "worker/buffers.py",
     "= manifest, checked_since_s", "= manifest, checked_since_s + 1"),
    ("a pending version is pre-applied in a pinned buffer", "roles", "worker/buffers.py",
     "await self.changes.until(lambda: not standby.pins)\n        return",
     "standby.pins.clear()\n        return"),
    ("two attempts write one chunk at once", "roles", "worker/contents.py",
     "not any(map(overlaps, self._being_written))", "True"),
    ("nobody forwards", "peer", "worker/swarm/cache.py",
     "            self._held.add(item)\n", ""),
    ("a relay announces everything to everyone", "peer", "protocol/tracker.py",
     "unchoked | known.seeded[series]", "ALL"),
    ("a piece has one seed", "peer", "protocol/tracker.py",
     "OWNER_SEEDS if is_owner else 1", "int(is_owner)"),
    ("nobody is asked for what an overdue peer owes", "peer", "protocol/sources.py",
     "if bits and source.state is not State.OVERDUE:", "if True:"),
    ("a peer's chatter hides a delay", "peer", "transfer/fetcher.py",
     "subscription.framed_bytes = subscription.channel.arrived_bytes()", "pass"),
    ("any byte puts off a peer's deadline", "peer", "protocol/scheduler.py",
     "math.inf if is_far else self._region_pace.allowance_s(size_bytes)", "math.inf"),
    ("a worker takes every caller", "peer", "worker/peers.py",
     "_MOST_CALLERS = PICKED_PEERS + 1", "_MOST_CALLERS = _MOST_PEERS = 99"),
    ("a worker never asks a relay for help", "hostile", "worker/peers.py",
     "self._fetcher.send(source, stalled)", "pass"),
    ("a relay unchokes nobody", "hostile", "protocol/tracker.py",
     "self._round.admit(worker, self._host_of(worker), extra - is_compacted)", "False"),
    ("a relay believes its sibling's crossings for ever", "hostile", "protocol/scheduler.py",
     "= want.bits, now_s + self._timing.stall_s", "= 0, now_s + self._timing.stall_s"),
    ("what has been deleted is awaited for ever", "roles", "worker/swarm/supply.py",
     "is_restored or attempt.version < floor", "is_restored"),
    ("a snapshot is awaited for ever", "hostile", "worker/building/bootstrap.py",
     "await first_of(build(), give_up())", "await build()"),
    ("invented pending versions are fetched without limit", "hostile", "worker/swarm/pending.py",
     "list(filter(is_live, pending_versions))[-MAX_BEHIND:]",
     "list(filter(is_live, pending_versions))"),
    ("a refused item is never announced again", "roles", "transfer/uploader.py",
     "subscriber.announced.pop(message.series, None)", "pass"),
    ("a worker that is behind waits to stall", "service", "worker/swarm/stalls.py",
     "if is_urgent and", "if False and"),
    ("a resumed trainer repeats its weights once too seldom", "resumes", "publisher/resuming.py",
     "last + MAX_BEHIND + 1", "last + MAX_BEHIND"),
    ("steps that go back begin no run", "resumes", "publisher/resuming.py",
     "= begins_run or goes_back", "= begins_run"),
    ("begins_run is not heeded", "resumes", "publisher/resuming.py",
     "= begins_run or goes_back", "= goes_back"),
    ("a host swaps on its own", "stages", "protocol/replica.py",
     "return serving is not None and held.staged.version <= serving.version", "return True"),
    ("the first host swaps on its own", "stages", "protocol/replica.py",
     "return not self._behind(held)", "return True"),
    ("a host overwrites what the first host has pinned", "stages", "worker/following.py",
     "buffers.keep(None if buffers.damaged else order.kept)", "pass"),
    ("a host ignores the requested version", "replicas", "worker/buffers.py",
     " and (held.version, held.hash) == (version, hash):", ":"),
    ("a rollout's host reads whichever version is active", "replicas", "worker/serving/rollouts.py",
     "await self._replica.pin_exactly(read.version, read.hash)", "await self._admission.admit()"),
    ("a replica serves without one of its hosts", "replicas", "worker/replica.py",
     "self._unconnected() or self._absent_hosts() or", "self._unconnected() or"),
    ("a host builds whatever the first host names", "replicas", "protocol/replica.py",
     " and target in self._heads and ", " and "),
    ("a staged version is not read again after a wait", "replicas", "worker/building/builder.py",
     "if not replica.may_swap():\n                return False", "return replica.may_swap()"),
    ("a patch is offered after a failed load", "patches", "worker/serving/patching.py",
     "return self._usable() if proof and", "return proof.file if proof and"),
    ("a load counts although it has given the buffer up", "laggards", "worker/serving/loader.py",
     "if held.is_rotten or is_void(held.pin):", "if held.is_rotten:"),
    ("a late engine keeps the buffer", "laggards", "worker/serving/sharing.py",
     "loader.give_way()", "await asyncio.sleep(1)"),
    ("a patched buffer is not read back", "patches", "worker/patches.py",
     "hashes * is_right[:, None]", "hashes"),
    ("a frozen host is noticed late", "stages", "worker/replica.py",
     "SILENCE_S = 5.0", "SILENCE_S = 7.0"),
]]
# fmt: on


def hunt(mutation: Mutation, jobs: int) -> dict[str, object] | None:
    """The first seed that shows it up, and how. The true code must pass that seed."""
    with tempfile.TemporaryDirectory() as folder:
        package = shutil.copytree(Path(weightrelay.__file__).parent, Path(folder, "weightrelay"))
        path, results = package / mutation.file, Path(folder, "results.json")
        source = path.read_text()
        assert source.count(mutation.right) == 1, f"the code has moved on from {mutation.name!r}"
        path.write_text(source.replace(mutation.right, mutation.wrong))
        command = [
            *(sys.executable, "-m", "tests.simulation", "--stop", f"--output={results}"),
            *(f"--jobs={jobs}", f"{mutation.tier}:{_MOST_SCHEDULES[mutation.tier]}"),
        ]
        environment = {**os.environ, "PYTHONPATH": folder}
        subprocess.run(command, cwd=_ROOT, env=environment, stdout=subprocess.DEVNULL, check=False)
        failures: list[dict[str, object]] = json.loads(results.read_text())["runs"][0]["failures"]
    if not failures:
        return None
    seed = cast(int, failures[0]["seed"])
    (control,) = run(mutation.tier, range(seed, seed + 1), None, jobs=1)
    assert not control.violation, f"seed {seed} fails with no bug planted: {control.violation}"
    return failures[0]
