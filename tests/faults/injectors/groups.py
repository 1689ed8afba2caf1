"""Stores replaced at the worst moments, and groups, relays and tensors that come and go."""

import signal
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager

from tests.faults import trainer
from tests.faults.history import Copies, Published, Publishing, now
from tests.faults.injectors.peers import throttled
from tests.faults.injectors.processes import killed
from tests.faults.injectors.streams import held
from tests.faults.rig import FLEET, PATIENCE_S, TRAINER_PAUSE_S, Broken, Rig, confirm, within

_SLOW_REPAIR_S = 4 * TRAINER_PAUSE_S
_CHAIN_SHARE = 0.8  # of the weights' size

# It is given what sends the keyframe, and calls that at the moment that suits it.
Mishap = Callable[[Rig, Callable[[], None]], None]


@contextmanager
def replaced_in_publish(
    rig: Rig, store: str, point: signal.Signals, is_quick: bool
) -> Iterator[None]:
    """It has taken pieces of the version. A quick successor is up before the publish goes on."""
    with ExitStack() as stack:
        with held(rig, rig.pid("trainer"), point):
            stack.enter_context(replaced(rig, store))
            if is_quick:
                stack.close()
        yield
    _settle(rig)


@contextmanager
def replaced_in_compaction(rig: Rig, store: str) -> Iterator[None]:
    """With a part of a new keyframe on its disk. The others must go on to finish that."""
    others = [name for name in FLEET.groups[FLEET.places[store].group] if name != store]

    def begun() -> set[str]:
        return _compacted(rig, store).keys() - earlier

    earlier = set(_compacted(rig, store))
    confirm(within(30, begun, 0.001), "no compaction began")
    with killed(rig, [store]):
        attempt = min(begun())
        made = _compacted(rig, store)[attempt]
        _swap_machine(rig, store)
        rig.wait_for("the compaction", lambda: all(attempt in _compacted(rig, it) for it in others))
        is_partial = within(5, lambda: any(_compacted(rig, it)[attempt] > made for it in others))
        yield
    _settle(rig)
    confirm(is_partial, "its share of the compaction was over")


@contextmanager
def replaced_in_repair(
    rig: Rig, store: str, second: Callable[[Rig], AbstractContextManager[None]]
) -> Iterator[None]:
    """The `second` fault strikes while a new store has only some of its share."""
    share_bytes = _CHAIN_SHARE * rig.publishes.of(Publishing)[-1].weights_bytes / len(FLEET.groups)
    with throttled(rig, store, 8 * share_bytes / _SLOW_REPAIR_S):
        with replaced(rig, store):
            head = rig.publishes.head

        def has_begun() -> bool:
            """It begins with the newest keyframe, which may have been compacted since."""
            return bool(_compacted(rig, store)) or rig.disk(store).has_a_piece_of(range(head + 1))

        rig.wait_for(f"{store} to begin its repair", has_begun)
        confirm(rig.local.status(store)["version"] == 0, "the repair was over")
        with second(rig):
            yield
    _settle(rig)


@contextmanager
def replaced(rig: Rig, store: str) -> Iterator[None]:
    with killed(rig, [store]):
        _swap_machine(rig, store)
        yield


def _compacted(rig: Rig, store: str) -> Counter[str]:
    """How many pieces it has of each attempt's compacted keyframe."""
    disk = rig.disk(store)
    return Counter(it for it in disk.folders() for leaf in disk.leaves(it) if leaf.startswith("k"))


def _swap_machine(rig: Rig, store: str) -> None:
    rig.local.wipe(store)
    rig.local.move(store)


def _settle(rig: Rig) -> None:
    rig.command("wait", f"--timeout={PATIENCE_S}")


@contextmanager
def regrouped(
    rig: Rig, stores: Sequence[str], grows: bool, mishaps: Sequence[Mishap]
) -> Iterator[None]:
    """The last group comes and then goes, or goes and then comes, as docs/operations.md says."""
    first, second = (_add_group, _remove_group) if grows else (_remove_group, _add_group)
    first(rig, stores, mishaps[0])
    try:
        rig.settle()
        yield
    finally:
        second(rig, stores, mishaps[1])


def _add_group(rig: Rig, stores: Sequence[str], mishap: Mishap) -> None:
    rig.local.list_nodes(stores, retiring=False)
    rig.start(stores)
    _settle(rig)
    _deal_again(rig, mishap, 1)


def _remove_group(rig: Rig, stores: Sequence[str], mishap: Mishap) -> None:
    rig.local.list_nodes(stores, retiring=True)
    _settle(rig)
    _deal_again(rig, mishap, -1)
    _remove(rig, stores)


def _remove(rig: Rig, names: Sequence[str]) -> None:
    rig.kill(names)
    rig.local.unlist_nodes(names)
    for name in names:
        rig.local.wipe(name)
    rig.local.forget(names)
    _settle(rig)


def _deal_again(rig: Rig, mishap: Mishap, change: int) -> None:
    """A mishap may cost the keyframe, which is then sent again."""
    wanted, began_s = _groups_in_use(rig) + change, now()
    mishap(rig, lambda: rig.clients.signal(rig.trainer, trainer.KEYFRAME))
    rig.wait_for_versions(1)
    if not any(record.keyframe for record in rig.publishes.returned(began_s)):
        rig.clients.signal(rig.trainer, trainer.KEYFRAME)
        await_keyframe(rig, began_s)
    if (found := _groups_in_use(rig)) != wanted:
        raise Broken(f"a keyframe was dealt over {found} groups, and not {wanted}")


def await_keyframe(rig: Rig, since_s: float) -> None:
    rig.wait_for("a keyframe", lambda: any(it.keyframe for it in rig.publishes.returned(since_s)))


def _groups_in_use(rig: Rig) -> int:
    began_s = now()
    rig.wait_for("a look at the stores", lambda: rig.publishes.of(Copies, began_s))
    return rig.publishes.of(Copies, began_s)[-1].groups


@contextmanager
def relay_retired(rig: Rig, relay: str) -> Iterator[None]:
    """Its ranges pass to the other relays, and back when a new one is listed."""
    _remove(rig, [relay])
    try:
        yield
        rig.settle()
    finally:
        rig.local.list_nodes([relay])
        rig.start([relay])
    _settle(rig)


@contextmanager
def tensors_added(rig: Rig, times: int) -> Iterator[None]:
    """By a delta. Another takes them away again, and when they return they are new chunks."""
    for _ in range(2 * times - 1):
        _change_tensors(rig)
    try:
        yield
        rig.settle()
    finally:
        _change_tensors(rig)


def _change_tensors(rig: Rig) -> None:
    began_s, size_bytes = now(), rig.publishes.of(Publishing)[-1].weights_bytes
    rig.clients.signal(rig.trainer, trainer.OTHER_TENSORS)

    def changed() -> list[Published]:
        calls = rig.publishes.of(Publishing, began_s)
        attempts = {call.attempt for call in calls if call.weights_bytes != size_bytes}
        return [record for record in rig.publishes.returned(began_s) if record.attempt in attempts]

    rig.wait_for("a version with other tensors", changed)
    if changed()[0].keyframe:
        raise Broken("a version with other tensors was sent as a keyframe")
