import pytest
from msgspec.structs import replace

from weightrelay.codec.piece import Attempt
from weightrelay.errors import BadLog, Corrupt, Fenced, Missing, Unavailable
from weightrelay.protocol.catchup import choose_keyframe
from weightrelay.protocol.committing import commit, commit_prepared, lift_hold, prepare, take_fence
from weightrelay.protocol.compacting import (
    begin_compaction,
    expire_ended_chains,
    record_keyframe,
    release_older_chain,
    supersede_compaction,
    version_to_compact,
)
from weightrelay.protocol.keeps import add_keep, remove_keep, room_advice
from weightrelay.protocol.log import Chain, Gap, Keyframe, LogState, check_follows
from weightrelay.protocol.manifest import Entry
from weightrelay.protocol.restoring import begin_restore, finish_restore, last_seen
from weightrelay.protocol.retention import is_garbage, is_superseded

TOKEN, KEYFRAME_BYTES, DELTA_BYTES = 7, 1000, 100


def entry(version: int, fence: int = 1) -> Entry:
    total_bytes = KEYFRAME_BYTES + DELTA_BYTES * (version - 1)
    return Entry(Attempt(version, fence, 0), f"hash {version}", b"", total_bytes)


def log_of(versions: int, compacted: tuple[int, ...] = ()) -> LogState:
    state = take_fence(LogState("test"), TOKEN, 15.0)
    for version in range(1, versions + 1):
        state = commit(state, TOKEN, entry(version), state.head)
        if version in compacted:
            keyframe = Keyframe(entry(version), KEYFRAME_BYTES, compacted=True)
            state = record_keyframe(begin_compaction(state, every=1), keyframe)
    return state


def test_a_commit_that_is_repeated_changes_nothing() -> None:
    state = log_of(2)
    assert commit(state, TOKEN, entry(2), entry(1)) == state


def test_nobody_takes_the_fence_until_what_is_prepared_is_committed() -> None:
    state = prepare(log_of(2), TOKEN, entry(3), entry(2))
    assert state.prepared and state.version == 2
    assert prepare(state, TOKEN, entry(3), entry(2)) == state
    with pytest.raises(Unavailable, match="version 3 is being committed"):
        take_fence(state, 8, 15.0)
    committed = commit_prepared(state, state.prepared)
    check_follows(committed, state)
    assert take_fence(committed, 8, 15.0).head == entry(3)
    assert commit_prepared(begin_restore(state, 9, 0, 0, 15.0), state.prepared).version == 2


def test_a_log_that_has_lost_what_was_prepared_is_refused_whatever_has_made_up_for_it() -> None:
    seen = prepare(log_of(2), TOKEN, entry(3), entry(2))
    fenced = take_fence(take_fence(log_of(2), 8, 15.0), 9, 15.0)
    for state in fenced, *(it(fenced, 9, entry(3, 3), entry(2)) for it in (prepare, commit)):
        with pytest.raises(BadLog, match="lost the commit of version 3"):
            check_follows(state, seen)


def test_a_fenced_publisher_can_neither_commit_nor_take_the_fence_back() -> None:
    state = take_fence(log_of(2), 8, 15.0)
    with pytest.raises(Fenced):
        commit(state, TOKEN, entry(3), entry(2))
    with pytest.raises(Fenced):
        take_fence(state, 9, 15.0, replacing=TOKEN)


def test_a_delta_on_another_base_is_not_committed() -> None:
    with pytest.raises(BadLog):
        commit(log_of(2), TOKEN, entry(3), entry(2, fence=0))


def test_a_compaction_begins_when_the_chain_is_long_or_heavy() -> None:
    assert begin_compaction(log_of(5), every=5).compacting is None
    assert begin_compaction(log_of(6), every=5).compacting == entry(6)
    assert begin_compaction(log_of(11), every=99).compacting == entry(11)


def test_the_older_chain_is_released_only_for_the_keyframe_that_was_confirmed() -> None:
    confirmed, later = log_of(4, compacted=(3,)), log_of(6, compacted=(3, 5))
    assert release_older_chain(confirmed, confirmed.keyframes[-1]).floor == 3
    assert release_older_chain(later, confirmed.keyframes[-1]) == later


def test_a_keyframe_may_be_deleted_only_once_it_can_never_be_recorded() -> None:
    named = begin_compaction(log_of(3), every=1)
    assert not any(is_superseded(entry(3).attempt, state) for state in (log_of(4), named))
    for state in (named, commit(named, TOKEN, entry(4), entry(3))):
        given_up = begin_compaction(supersede_compaction(state), every=1)
        assert is_superseded(entry(3).attempt, given_up)
        keyframe = Keyframe(entry(3), KEYFRAME_BYTES, compacted=True)
        assert record_keyframe(given_up, keyframe) == given_up
        later = entry(state.version + 1)
        renamed = begin_compaction(commit(given_up, TOKEN, later, state.head), every=1)
        assert renamed.compacting == later and not is_superseded(later.attempt, renamed)
    assert not is_superseded(entry(3).attempt, log_of(6, compacted=(3, 5)))


@pytest.mark.parametrize("read", [log_of(2), LogState("test"), LogState("other", revision=99)])
def test_a_log_that_went_back_or_is_another_clusters_is_refused(read: LogState) -> None:
    check_follows(log_of(4), log_of(3))
    with pytest.raises(BadLog):
        check_follows(read, log_of(3))


def test_catching_up_takes_the_chain_only_while_it_is_kept_and_no_larger() -> None:
    state = log_of(25, compacted=(5, 20))
    by_chain = [held for held in range(1, 25) if choose_keyframe(state, entry(held)) is None]
    assert by_chain == list(range(10, 25))
    assert choose_keyframe(log_of(9, compacted=(4, 8)), entry(3)) is not None


def test_an_attempt_is_garbage_only_once_it_cannot_commit_or_be_needed() -> None:
    state = take_fence(log_of(9, compacted=(4, 8)), 8, 15.0)
    chain = {entry(version).attempt for version in range(4, 10)}
    assert not any(is_garbage(attempt, state, chain) for attempt in chain)
    assert not is_garbage(Attempt(10, 2, 0), state, chain)
    assert not is_garbage(Attempt(9, 1, 5), state, None)
    for attempt in (Attempt(3, 1, 0), Attempt(9, 1, 5), Attempt(10, 1, 0)):
        assert is_garbage(attempt, state, chain)


def test_a_log_that_lost_a_fence_is_refused_even_once_it_has_grown_longer() -> None:
    with pytest.raises(BadLog):
        check_follows(log_of(5), take_fence(log_of(3), TOKEN + 1, 15.0))


def test_a_pinned_chain_is_not_released_until_the_next_commit_or_fence() -> None:
    keyframe = Keyframe(entry(5), KEYFRAME_BYTES, compacted=True)
    named = begin_compaction(log_of(5, compacted=(3,)), every=1)

    def floors(state: LogState) -> tuple[int, int]:
        released = release_older_chain(state, state.keyframes[-1])
        return record_keyframe(state, keyframe).floor, released.floor

    pinned = take_fence(named, 8, 15.0, rolling_back_to=2)
    assert floors(pinned) == (1, 1)
    assert floors(take_fence(pinned, 9, 15.0, after_rollback=6)) == (3, 3)
    assert floors(commit(pinned, 8, entry(6, fence=2), entry(5))) == (3, 3)
    newer_is_pinned = record_keyframe(take_fence(named, 8, 15.0, rolling_back_to=4), keyframe)
    assert release_older_chain(newer_is_pinned, keyframe).floor == 3


def test_what_is_older_than_the_pinned_keyframe_may_be_released() -> None:
    keyframes = tuple(Keyframe(entry(it), KEYFRAME_BYTES, compacted=True) for it in (1, 3, 5))
    pinned = take_fence(replace(log_of(5), keyframes=keyframes), 8, 15.0, rolling_back_to=3)
    assert release_older_chain(pinned, keyframes[2]) == pinned
    assert release_older_chain(pinned, keyframes[1]).keyframes == keyframes[1:]


def test_a_model_of_no_bytes_is_compacted_no_more_often_than_another() -> None:
    state = take_fence(LogState("test"), TOKEN, 15.0)
    for version in range(1, 5):
        assert begin_compaction(state, every=3) == state
        state = commit(state, TOKEN, Entry(Attempt(version, 1, 0), "", b"", 0), state.head)
    assert begin_compaction(state, every=3).compacting == state.head


@pytest.mark.parametrize("apart", [1, 3, 7, 20])
def test_the_last_versions_are_kept_however_often_they_are_compacted(apart: int) -> None:
    state, every = log_of(1), 20
    for version in range(2, 100):
        state = commit(state, TOKEN, entry(version), state.head)
        if version % apart == 1 % apart:
            keyframe = Keyframe(entry(version), KEYFRAME_BYTES, compacted=True)
            state = record_keyframe(begin_compaction(state, every=1), keyframe, every)
        assert version - every - 2 * apart < state.floor <= max(version - every + 1, 1)
        assert apart < every or len(state.keyframes) <= 2
        # Nobody would stop waiting for a keyframe that went while the floor stayed.
        assert [it.version for it in state.keyframes] == [*range(state.floor, version + 1, apart)]


def test_numbers_that_a_restore_has_skipped_do_not_count_as_versions() -> None:
    state, every, first = log_of(22, compacted=(21,)), 20, 1_000_023
    state = begin_restore(state, TOKEN + 1, 0, 0, 15.0)
    state = finish_restore(state, TOKEN + 1, entry(first), state.keyframes)
    for version in range(first, first + 2 * every):
        state = commit(state, TOKEN + 1, entry(version), state.head)
        if (state := begin_compaction(state, every)).compacting:
            keyframe = Keyframe(entry(version), KEYFRAME_BYTES, compacted=True)
            state = record_keyframe(state, keyframe, every)
        assert (state.floor == 1) == (version < first + every)


def test_a_rollback_holds_from_its_fence_on_and_only_its_own_number_lifts_that() -> None:
    begun = take_fence(log_of(3), 8, 15.0, rolling_back_to=2)
    done = commit(begun, 8, entry(4, fence=2), entry(3))
    again = take_fence(done, 9, 15.0, rolling_back_to=2)
    for state, hold in (begun, 4), (done, 4), (again, 5):
        for wrong in None, 2, hold - 1:
            with pytest.raises(Fenced, match=f"after_rollback={hold}"):
                take_fence(state, 10, 15.0, after_rollback=wrong)
        lifted = take_fence(state, 10, 15.0, after_rollback=hold)
        for free in lifted, lift_hold(state):
            assert take_fence(free, 11, 15.0).fence_holder == 11


def test_a_keyframe_from_the_trainer_keeps_the_versions_before_it() -> None:
    state = commit(log_of(6, compacted=(4,)), TOKEN, entry(7), None)
    assert (state.oldest_kept, state.floor) == (1, 7)
    assert [state.find(it)[1].version for it in range(1, 8)] == [1, 1, 1, 4, 4, 4, 7]
    assert not any(is_garbage(entry(it).attempt, state, None) for it in range(1, 8))
    assert not is_superseded(entry(4).attempt, state)
    assert choose_keyframe(state, entry(6)) == state.keyframes[0]
    with pytest.raises(Missing, match="1 to 7"):
        state.find(8)


def test_a_trainer_that_sends_only_keyframes_has_the_last_versions_kept_and_no_more() -> None:
    state, every = log_of(1), 5
    for version in range(2, 20):
        state = expire_ended_chains(commit(state, TOKEN, entry(version), None), every)
        assert state.oldest_kept == max(version - every + 1, 1)


def test_no_release_takes_one_of_the_last_versions() -> None:
    state = commit(log_of(6, compacted=(4,)), TOKEN, entry(7), None)
    _, middle, newest = state.kept_keyframes
    assert release_older_chain(state, middle, versions=5) == state
    assert release_older_chain(state, middle, versions=4).oldest_kept == 4
    assert release_older_chain(state, newest, versions=2) == state
    assert release_older_chain(state, newest, versions=1).ended == ()


@pytest.mark.parametrize(("head", "due"), [(20, None), (21, 21), (30, 21), (40, 21), (55, 36)])
def test_a_late_compaction_needs_room_for_no_more_deltas(head: int, due: int | None) -> None:
    state = log_of(head)
    light = replace(state, keyframes=(replace(state.keyframes[0], size_bytes=1 << 30),))
    assert version_to_compact(light, every=20) == due


def test_a_rollback_that_has_not_committed_says_so() -> None:
    begun = take_fence(log_of(3), 8, 15.0, rolling_back_to=2)
    with pytest.raises(Fenced, match="has not finished"):
        take_fence(begun, 9, 15.0)
    with pytest.raises(Fenced, match="undoes it: load"):
        take_fence(commit(begun, 8, entry(4, fence=2), entry(3)), 9, 15.0)


def test_a_commit_on_a_log_that_has_lost_a_release_does_not_bring_versions_back() -> None:
    before = log_of(6, compacted=(4,))
    released = release_older_chain(before, before.keyframes[-1])
    forked = commit(before, TOKEN, entry(7), entry(6))
    with pytest.raises(BadLog, match="keeps version 1, which has been released"):
        check_follows(forked, released)
    last = last_seen([released, forked])
    assert (last.oldest_kept, last.version) == (4, 7)


def test_a_branch_with_more_changes_of_its_keeps_does_not_drop_a_later_keep() -> None:
    keyframes = log_of(1).keyframes
    let_go = remove_keep(add_keep(log_of(2), Chain(keyframes, entry(1))), 1)
    kept = add_keep(log_of(4), Chain(keyframes, entry(3)))
    assert last_seen([let_go, kept]).keep_versions == [3]


def with_an_old_keep() -> LogState:
    """Of version 2. The recent versions are 3 to 6."""
    keep = Chain(log_of(1).keyframes, entry(2))
    return replace(log_of(6, compacted=(3, 5)), keeps=(keep,))


@pytest.mark.parametrize("recorded", [2, 0], ids=["now", "in the fourth format"])
def test_a_keep_that_is_let_go_stays_for_as_long_as_its_rollback(recorded: int) -> None:
    begun = take_fence(with_an_old_keep(), 8, 15.0, rolling_back_to=2)
    state = remove_keep(replace(begun, rolling_back_to=recorded), 2)
    again = take_fence(state, 9, 15.0, rolling_back_to=2)
    for each in state, again, lift_hold(state), last_seen([begun, state]):
        assert not each.keeps and not each.has_released(1) and each.find(2)[0].head == entry(2)
    assert add_keep(state, begun.keeps[0]).lasting == begun.keeps
    assert commit(state, 8, entry(7, fence=2), entry(6)).has_released(2)
    assert take_fence(state, 9, 15.0, after_rollback=7).has_released(2)
    assert take_fence(state, 9, 15.0, rolling_back_to=4).has_released(2)


def test_a_rollback_to_an_old_keep_holds_no_recent_version_back() -> None:
    state = take_fence(with_an_old_keep(), 8, 15.0, rolling_back_to=2)
    assert release_older_chain(state, state.keyframes[-1]).oldest_kept == 5


def test_only_a_rollback_that_is_run_again_has_the_number_of_the_one_before() -> None:
    failed = take_fence(log_of(5), 8, 15.0, rolling_back_to=2)
    assert take_fence(failed, 9, 15.0, rolling_back_to=2).hold == failed.hold == 6
    assert take_fence(failed, 9, 15.0, rolling_back_to=1).hold == 7
    for lifted in lift_hold(failed), take_fence(failed, 9, 15.0, after_rollback=6):
        second = take_fence(lifted, 10, 15.0, rolling_back_to=2)
        with pytest.raises(Fenced, match="after_rollback=7"):
            take_fence(second, 11, 15.0, after_rollback=6)
        finished = commit(second, 10, entry(6, second.fence), entry(5))
        assert take_fence(finished, 11, 15.0, rolling_back_to=2).hold == 8


def test_versions_are_counted_without_the_numbers_that_restores_have_skipped() -> None:
    versions = [1, 2, 3, 10, 20, 21, 100, 101, 102]
    gaps = Gap(4, 10), Gap(11, 20)
    state = replace(log_of(1), head=entry(102), restored=100, skipped=78, earlier_gaps=gaps)
    for first, version in enumerate(versions):
        assert state.oldest_of_last(len(versions) - first) == version
        for count, later in enumerate(versions[first:]):
            assert state.version_after(version, count) == later
            assert state.count_between(version, later) == count


def test_full_stores_advise_only_what_would_free_something() -> None:
    assert "prune" not in room_advice(log_of(3)) and "keyframe" in room_advice(log_of(3))
    advice = room_advice(with_an_old_keep())
    assert "`weightrelay prune` gives up the versions before 5" in advice and "--let-go" in advice
    assert "prune" not in room_advice(take_fence(with_an_old_keep(), 8, 15.0, rolling_back_to=3))


def test_the_compacted_keyframe_of_a_keep_that_is_let_go_stays_for_its_rollback() -> None:
    keep = Chain((Keyframe(entry(2), KEYFRAME_BYTES, compacted=True),), entry(2))
    state = take_fence(replace(with_an_old_keep(), keeps=(keep,)), 8, 15.0, rolling_back_to=2)
    assert not is_superseded(entry(2).attempt, remove_keep(state, 2))


def test_keyframes_from_beyond_the_head_are_corrupt() -> None:
    later, last = (Keyframe(entry(it), KEYFRAME_BYTES, compacted=True) for it in (5, 6))
    with pytest.raises(Corrupt):
        record_keyframe(replace(log_of(2), keyframes=(later,), compacting=last.entry), last)


@pytest.mark.parametrize("versions", [1, 7])
@pytest.mark.parametrize("epoch", [0, 5])
def test_a_log_that_was_begun_anew_is_refused_even_once_restored(versions: int, epoch: int) -> None:
    other = replace(log_of(versions), origin=Attempt(1, 1, 99), epoch=epoch)
    with pytest.raises(BadLog, match="--data-root"):
        check_follows(other, log_of(4))


def test_a_restore_that_found_no_mark_gives_the_same_log_a_new_origin() -> None:
    restored = replace(log_of(7), origin=entry(7).attempt, epoch=5)
    check_follows(restored, log_of(4))
    with pytest.raises(BadLog, match="gone backwards"):  # and not that it is another log
        check_follows(log_of(4), restored)


def test_a_log_of_one_version_outlasts_the_restore_of_another() -> None:
    with pytest.raises(BadLog):
        check_follows(replace(log_of(7), origin=Attempt(1, 1, 99), epoch=5), log_of(1))
