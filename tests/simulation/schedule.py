"""One schedule: start a fleet, inflict faults, heal everything, and demand that it converges."""

from collections.abc import Callable
from functools import partial

from tests.simulation.fleet import AMPLE_BYTES, MEMBERS, OPERATOR, STORES, TRAINERS, Fleet
from tests.simulation.world import Trouble

Undo = Callable[[], object]

_DUE_S = 30.0
_DUE_AFTER_FAULT_S = 90.0
# A trainer may be waiting out several of its own 30 s timeouts when the faults end.
_PUBLISH_DUE_S = 150.0


class Schedule:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._world, self._rng = fleet, fleet.world, fleet.rng
        self._ledger = fleet.ledger
        self._servers = [*STORES, *MEMBERS, *fleet.relays, *fleet.workers]
        self._everyone = frozenset(fleet.processes)
        self._undos: list[Undo] = []
        # The promises cover the loss of one machine's data, or of the log, but not both at once.
        self._doomed_store = self._rng.choice((*STORES, None, None))

    def storm(self) -> None:
        """Overlapping faults, and then a demand that the fleet converges."""
        kinds = self._choose_kinds()
        if self._lose_log in kinds and self._rng.random() < 0.8:
            self._doomed_store = None
        lease_s = self._fleet.shape.lease_s
        duration_s = lease_s * self._rng.uniform(2, 4)
        self._start()
        for _ in range(self._rng.randint(3, 14) + len(self._fleet.workers) // 10):
            kind, lasts_s = self._rng.choice(kinds), 2.5 * lease_s * self._rng.random() ** 2
            self._at(self._rng.uniform(0, duration_s), self._inflict, kind, lasts_s)
        self._world.run(duration_s)
        self._heal()
        self._converge()

    def forget(self) -> None:
        """The log loses a commit, and the stores that should know are blind, down or amnesic."""
        fleet, world, rng = self._fleet, self._world, self._rng
        self.settle()
        world.run(fleet.shape.lease_s * rng.random())
        self._ledger.counts["faults"] += 1
        rng.choice((self._lose_an_unread_commit, self._lose_a_commit_and_a_disk))()
        if rng.random() < 0.5:  # The operator doesn't wait for the stores that are down.
            fleet.start(OPERATOR)
        world.run(fleet.shape.lease_s * rng.uniform(1, 3))
        self._heal()
        fleet.start(OPERATOR)
        self._converge()

    def _lose_an_unread_commit(self) -> None:
        fleet, world, ledger = self._fleet, self._world, self._ledger
        ledger.counts["fault: lose an unread commit"] += 1
        head, stores = ledger.head, self._rng.sample(STORES, self._rng.choice((2, 3)))
        with fleet.before_each_commit(lambda: self._undos.extend(map(self._freeze_one, stores))):
            world.run_until(lambda: ledger.head > head, _DUE_S)
        world.run(self._rng.uniform(0.05, 1))
        fleet.lose_log(fleet.log_before(head + 1))
        self._heal()

    def _lose_a_commit_and_a_disk(self) -> None:
        """An old disk looks like a store that lagged, so beside one the other holder stays up."""
        fleet, ledger, rng = self._fleet, self._ledger, self._rng
        lagging, harmed, holder = rng.sample(STORES, len(STORES))
        copy = fleet.copy_disk(harmed) if rng.random() < 0.3 else None
        ledger.counts[f"fault: lose a commit, with an {'old' if copy else 'empty'} disk"] += 1
        if rng.random() < 0.5:
            return_lagging = self._freeze_one(lagging)
        else:
            fleet.kill(lagging)
            return_lagging = partial(fleet.start, lagging)
        head = ledger.head
        last = head + rng.choice((1, 2))  # The first may be on the lagging store already.
        self._world.run_until(lambda: max(ledger.returned_s, default=0) >= last, 2 * _DUE_S)
        restarted = [TRAINERS[0], harmed, *fleet.relays, rng.choice(fleet.workers)]
        for name in restarted:
            fleet.kill(name)
        fleet.replace_disk(harmed, copy)
        self._note_harm(harmed)
        fleet.lose_log(fleet.log_before(head + 1))
        if copy:
            self._undos.append(return_lagging)
        else:
            fleet.kill(holder)
            return_lagging()
            self._undos.append(lambda: fleet.start(holder))
        for name in restarted:
            fleet.start(name)

    def settle(self) -> None:
        self._start()
        started = self._world.run_until(self._all_admit, _DUE_AFTER_FAULT_S)
        self._world.require(started, "6: the fleet never started")

    def fail_one(self) -> str:
        """Returns the one server that will soon die or freeze, for good."""
        name = self._pick(STORES, MEMBERS, self._fleet.relays, self._fleet.workers)
        self._ledger.counts["faults"] += 1
        fail = self._rng.choice((self._fleet.kill, self._freeze_one))
        self._at(self._rng.uniform(0, self._fleet.shape.lease_s), fail, name)
        return name

    def expect_service(self, workers: list[str]) -> None:
        """Publishing goes on, and these workers have each version in time."""
        world, ledger, began_s = self._world, self._ledger, self._world.now_s
        while world.now_s < began_s + 2.5 * _DUE_S and not world.violation:
            world.run(1)
            due = [v for v, at_s in ledger.returned_s.items() if at_s < world.now_s - _DUE_S + 1]
            for worker in workers:
                is_level = ledger.active[worker] >= max(due, default=0)
                world.require(is_level, f"6: {worker} is late with version {due[-1:]}")
            is_publishing = max(ledger.returned_s.values(), default=0) > world.now_s - _DUE_S
            world.require(is_publishing, "1: one failure stopped the trainer")

    def _choose_kinds(self) -> list[Callable[[], Undo | None]]:
        """A few: with all kinds at once little would get done."""
        kinds = [
            *(self._crash, self._freeze, self._partition, self._isolate, self._noise),
            *(self._replace_disk, self._rot, self._late_writes, self._second_trainer),
            *(self._lie, self._starve, self._fill_disk, self._lose_log),
            *(self._fail_reads, self._shrink_disks),
        ]
        return self._rng.sample(kinds, self._rng.randint(2, 7))

    def _start(self) -> None:
        for name in (*self._servers, TRAINERS[0]):
            self._fleet.start(name)

    def _at(self, delay_s: float, action: Callable[..., object], *args: object) -> None:
        self._world.after(delay_s, self._world.outside, action, *args)

    def _inflict(self, kind: Callable[[], Undo | None], lasts_s: float) -> None:
        if undo := kind():
            self._ledger.counts["faults"] += 1
            self._ledger.counts[f"fault: {kind.__name__.strip('_').replace('_', ' ')}"] += 1
            self._undos.append(undo)
            self._at(lasts_s, self._end, undo)

    def _end(self, undo: Undo) -> None:
        if undo in self._undos:
            self._undos.remove(undo)
            undo()

    def _pick(self, *roles: list[str] | tuple[str, ...]) -> str:
        return self._rng.choice(self._rng.choice(roles))

    def _anyone(self) -> str:
        return self._pick(STORES, MEMBERS, TRAINERS[:1], self._fleet.relays, self._fleet.workers)

    # Faults. Each returns what ends it, or None if it can't happen now.

    def _crash(self) -> Undo:
        name = self._anyone()
        self._fleet.kill(name)
        if self._rng.random() < 0.5:
            self._fleet.cut_power(name)
        return lambda: self._fleet.start(name)

    def _freeze(self) -> Undo:
        return self._freeze_one(self._anyone())

    def _freeze_one(self, name: str) -> Undo:
        process = self._fleet.processes[name]
        process.freezes += 1
        return lambda: self._world.thaw(process)

    def _partition(self) -> Undo:
        sites = self._fleet.network.sites
        if self._rng.random() < 0.5:
            region = sites[self._rng.choice(self._fleet.relays)]
            return self._cut(frozenset(name for name in sites if sites[name] == region))
        return self._cut(frozenset(name for name in sites if self._rng.random() < 0.3))

    def _isolate(self) -> Undo:
        return self._cut(frozenset([self._anyone()]))

    def _cut(self, side: frozenset[str], others: frozenset[str] | None = None) -> Undo:
        others = others or self._everyone - side
        out, back = Trouble(side, others), Trouble(others, side)
        return self._trouble(self._rng.choice(([out], [back], [out, back], [out, back])))

    def _noise(self) -> Undo:
        some = self._rng.choice((self._everyone, frozenset([self._anyone()])))
        loss, delay_s = self._rng.choice((0, 0.05, 0.3)), self._rng.choice((0.1, 1, 4, 20))
        everyone = self._everyone
        return self._trouble(
            [Trouble(some, everyone, loss, delay_s), Trouble(everyone, some, loss, delay_s)]
        )

    def _trouble(self, troubles: list[Trouble]) -> Undo:
        active = self._fleet.network.troubles
        active += troubles
        return lambda: [active.remove(trouble) for trouble in troubles]  # type: ignore[func-returns-value]

    def _pick_disk(self) -> str:
        stores = [[self._doomed_store]] if self._doomed_store else []
        return self._pick(*stores, self._fleet.relays, self._fleet.workers)

    def _replace_disk(self) -> Undo:
        """The node runs on for a while, and then comes back with today's disk or an empty one."""
        name, fleet = self._pick_disk(), self._fleet
        copy = fleet.copy_disk(name) if self._rng.random() < 0.6 else None

        def replace() -> None:
            fleet.kill(name)
            fleet.replace_disk(name, copy)
            self._note_harm(name)
            fleet.start(name)

        return replace

    def _rot(self) -> Undo:
        name = self._pick_disk()
        self._fleet.rot(name)
        self._note_harm(name)
        return lambda: None

    def _note_harm(self, name: str) -> None:
        if name in STORES:
            self._ledger.disk_harmed_s = self._world.now_s

    def _late_writes(self) -> Undo:
        self._fleet.late_writes = self._rng.choice((0.5, 0.9, 1.0))
        return lambda: setattr(self._fleet, "late_writes", 0.0)

    def _second_trainer(self) -> Undo:
        self._fleet.start(TRAINERS[1])
        return lambda: self._fleet.kill(TRAINERS[1])

    def _lie(self) -> Undo:
        relays = self._fleet.relays
        return self._enlist(self._fleet.liars, self._rng.choice((relays, [self._pick(relays)])))

    def _starve(self) -> Undo:
        return self._enlist(self._fleet.starved, [self._pick(self._fleet.workers)])

    def _fill_disk(self) -> Undo:
        return self._enlist(self._fleet.full, [self._pick(STORES, self._fleet.relays)])

    def _fail_reads(self) -> Undo:
        """That loses nothing, so it may strike every store at once, and beside a lost disk."""
        return self._enlist(self._fleet.unreadable, self._some_stores())

    def _shrink_disks(self) -> Undo:
        """Unlike on a disk that another program fills, deleting something makes room here."""
        limits_bytes, names = self._fleet.limits_bytes, self._some_stores()
        for name in names:
            limits_bytes[name] = int(self._fleet.used_bytes(name) * self._rng.uniform(1, 1.5))
        return lambda: limits_bytes.update(dict.fromkeys(names, AMPLE_BYTES))

    def _some_stores(self) -> list[str]:
        return self._rng.sample(STORES, self._rng.randint(1, len(STORES)))

    def _enlist(self, registry: list[str], names: list[str]) -> Undo:
        registry += names
        return lambda: [registry.remove(name) for name in names]  # type: ignore[func-returns-value]

    def _lose_log(self) -> Undo | None:
        """etcd comes back empty or from a backup, and some time later an operator restores it."""
        fleet, ledger = self._fleet, self._ledger
        if self._doomed_store or ledger.log_is_lost or fleet.processes[OPERATOR].alive:
            return None
        # Nothing can tell that a log has lost a change which it never showed to two stores.
        if not ledger.head or sum(fleet.seen_by(store) == ledger.state for store in STORES) < 2:
            return None
        history = fleet.log_history
        # The last is a false alarm, in which a sound log is restored.
        log = self._rng.choice((history[0], self._rng.choice(history), history[-2], history[-1]))
        if log is not history[-1]:
            fleet.lose_log(log)
        return lambda: fleet.start(OPERATOR)

    # Afterwards.

    def _heal(self) -> None:
        while self._undos:
            self._undos.pop()()

    def _converge(self) -> None:
        world, ledger = self._world, self._ledger
        world.require(
            world.run_until(lambda: not self._fleet.processes[OPERATOR].alive, _PUBLISH_DUE_S),
            "1: the log was never restored",
        )
        healed_s = world.now_s
        world.require(
            world.run_until(
                lambda: max(ledger.returned_s.values(), default=0) > healed_s, _PUBLISH_DUE_S
            ),
            "1: nothing could be published after the faults ended",
        )
        # One releases every version before it, and no storm loses a chain on every store.
        world.require(not ledger.counts["unasked keyframes"], "1: a keyframe was sent unasked")
        self._fleet.publishing = False
        world.require(
            world.run_until(self._all_serve_head, _DUE_AFTER_FAULT_S),
            "6: a worker did not reach the head after the faults ended",
        )
        world.require(
            world.run_until(self._stores_are_level, _DUE_AFTER_FAULT_S),
            "8: a store lacks the chain or keeps garbage, or no keyframe was compacted",
        )

    def _all_admit(self) -> bool:
        return all(self._admitted_version(worker) for worker in self._fleet.workers)

    def _all_serve_head(self) -> bool:
        return all(self._admitted_version(w) == self._ledger.head for w in self._fleet.workers)

    def _admitted_version(self, worker: str) -> int | None:
        self._world.current = self._fleet.processes[worker]
        return self._fleet.would_admit(worker)

    def _stores_are_level(self) -> bool:
        fleet, state = self._fleet, self._ledger.state
        # Every version that is kept, but for those that a store short of room may have given up.
        count = len(state.keyframes) if fleet.repairs_all and not fleet.limits_bytes else 0
        older = [step for index in range(count) for step in self._ledger.chain(index)]
        ended = self._ledger.ended() + self._ledger.steps_of(*state.keeps)
        older += ended if count else []
        kept = {step.manifest.attempt for step in [*ended, *self._ledger.chain(0)]}
        room = len(kept) + 1  # and for one attempt that might still commit
        return (
            state.version - state.keyframes[-1].version < fleet.shape.keyframe_every
            and all(fleet.copies(step) == len(STORES) for step in self._ledger.chain())
            and all(fleet.copies(step) == len(STORES) for step in older)
            and all(fleet.attempts_on(store) <= room for store in STORES)
        )
