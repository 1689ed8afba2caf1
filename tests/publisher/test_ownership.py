from collections import Counter
from itertools import chain, pairwise, starmap

import pytest
from hypothesis import given
from hypothesis import strategies as st

from benchmarks.ranks import layer_shapes
from weightrelay.codec.placement import (
    MAX_RANGE_BYTES,
    MAX_SPAN_BYTES,
    all_spans,
    plan_delta_pieces,
    plan_spans,
)
from weightrelay.errors import BadWeights
from weightrelay.publisher.ranks.ownership import Holding, Plan, make_plan

MIB = 1 << 20


def rows(start: int, stop: int, total: int = 10, name: str = "w", width: int = 3) -> Holding:
    return Holding(name, "U8", (total, width), (start, stop))


def loads_bytes(plan: Plan) -> list[int]:
    return [
        sum(plan.layout.span_bytes(range(*run)) for task in assignment.tasks for run in task.runs)
        for assignment in plan.assignments
    ]


def pieces_of(plan: Plan) -> list[range]:
    """As the packers would make them from their own runs and their helpers'."""
    tasks = {(t.index, rank): t for rank, each in enumerate(plan.assignments) for t in each.tasks}
    pieces = {}
    for index in {index for index, _ in tasks}:
        [rank] = {task.packer for task in tasks.values() if task.index == index}
        ranks, packs = [rank, *tasks[index, rank].helpers], tasks[index, rank].packs
        runs = sorted(run for each in ranks for run in tasks.pop((index, each)).runs)
        assert [*chain(*starmap(range, runs))] == [*chain(*starmap(range, packs.values()))]
        pieces.update(packs)
    assert not tasks
    return [range(*pieces[number]) for number in range(len(pieces))]


@st.composite
def shardings(draw: st.DrawFn) -> list[list[Holding]]:
    """Uneven shards, some of them empty, each held by one rank or more."""
    holdings: list[list[Holding]] = [[] for _ in range(draw(st.integers(1, 6)))]
    for name in "abcd":
        total, width = draw(st.integers(1, 40)), draw(st.sampled_from([1, 70_001, MIB // 2, MIB]))
        cuts = draw(st.lists(st.integers(0, total), max_size=len(holdings) - 1))
        shards = list(pairwise([0, *sorted(cuts), total]))
        for turn, held in enumerate(draw(st.permutations(range(len(holdings))))):
            holdings[held].append(rows(*shards[turn % len(shards)], total, name, width))
    return holdings


@given(shardings(), st.booleans())
def test_every_byte_is_coded_once_and_comes_from_a_rank_that_holds_it(
    holdings: list[list[Holding]], delta: bool
) -> None:
    plan = make_plan(holdings, delta=delta)

    def holds(rank: int, index: int, offset_bytes: int, size_bytes: int) -> bool:
        chunk = plan.layout.chunks[index]
        [held] = [held for held in holdings[rank] if held.name == chunk.tensor.name]
        start, stop = (row * held.shape[1] - chunk.offset_bytes for row in held.rows or ())
        return start <= offset_bytes and offset_bytes + size_bytes <= stop

    pieces = pieces_of(plan)
    assert [index for piece in pieces for index in piece] == list(range(plan.layout.chunk_count))
    if delta:
        assert pieces == plan_delta_pieces(plan.layout)
    else:
        assert all(plan.layout.span_bytes(piece) <= MAX_SPAN_BYTES for piece in pieces)
        assert pieces == all_spans(plan.layout)
    chunks = [
        (index, owner)
        for owner, assignment in enumerate(plan.assignments)
        for task in assignment.tasks
        for run in task.runs
        for index in range(*run)
    ]
    for index, owner in chunks:
        size_bytes, reached = plan.layout.chunks[index].size_bytes, 0
        edges = [edge for edge in plan.assignments[owner].edges if edge.chunk == index]
        for edge in edges:
            assert edge.offset_bytes == reached and edge in plan.assignments[edge.lender].edges
            assert holds(edge.lender, index, edge.offset_bytes, edge.size_bytes)
            reached += edge.size_bytes
        assert reached == size_bytes if edges else holds(owner, index, 0, size_bytes)


@given(shardings())
def test_a_keyframe_gives_each_rank_the_chunks_that_a_delta_does(
    holdings: list[list[Holding]],
) -> None:
    """One that follows a delta whose chain was lost is coded from each rank's own base."""

    def chunks_by_rank(plan: Plan) -> list[set[int]]:
        runs = ([run for task in it.tasks for run in task.runs] for it in plan.assignments)
        return [{index for run in own for index in range(*run)} for own in runs]

    assert chunks_by_rank(make_plan(holdings, delta=True)) == chunks_by_rank(make_plan(holdings))


def test_one_rank_cuts_pieces_as_a_delta_file_does() -> None:
    plan = make_plan([[Holding(name, "BF16", (3001, 5003)) for name in "abc"]])
    assert pieces_of(plan) == plan_spans(plan.layout)


def test_replicas_share_the_work_and_make_up_for_a_busy_rank() -> None:
    everyones, extra = Holding("a", "U8", (900, MIB)), Holding("z", "U8", (300, MIB))
    loads = loads_bytes(make_plan([[everyones, extra], [everyones], [everyones]]))
    assert sum(loads) == 1200 * MIB and max(loads) - min(loads) <= MAX_SPAN_BYTES


def test_only_the_smaller_side_of_an_edge_travels() -> None:
    plan = make_plan([[rows(0, 11, 30, width=MIB // 10)], [rows(11, 30, 30, width=MIB // 10)]])
    [lent] = [edge for edge in plan.assignments[0].edges if edge.lender != edge.owner]
    assert lent.size_bytes < MIB // 10


@pytest.mark.parametrize(
    ("holdings", "words"),
    [
        ([[rows(0, 4)], [rows(6, 10)]], "no rank holds rows 4 to 5 of 'w'"),
        ([[rows(0, 4)], []], "no rank holds rows 4 to 9 of 'w'"),
        ([[rows(0, 6)], [rows(5, 10)]], "ranks 0 and 1 both hold row 5"),
        ([[Holding("w", "U8", (10, 3))], [rows(5, 10)]], "both hold row 5"),
        ([[Holding("w", "U8", (5,))], [Holding("w", "U8", (4,))]], "weightrelay.Rows"),
        ([[], []], "at least one tensor"),
    ],
)
def test_holdings_that_do_not_add_up_say_why(holdings: list[list[Holding]], words: str) -> None:
    with pytest.raises(BadWeights, match=words):
        make_plan(holdings)


def llama_70b(rank_count: int) -> list[list[Holding]]:
    """Its 80 layers, cut as FSDP2 cuts them."""
    shapes = {
        f"layers.{n}.{name}": shape for n in range(80) for name, shape in layer_shapes().items()
    }

    def holding(name: str, rank: int) -> Holding:
        total = shapes[name][0]
        start, stop = (min(-(-total // rank_count) * it, total) for it in (rank, rank + 1))
        return Holding(name, "BF16", shapes[name], (start, stop))

    return [[holding(name, rank) for name in shapes] for rank in range(rank_count)]


@pytest.mark.parametrize("rank_count", [20, 64])
def test_a_large_delta_costs_a_rank_few_messages_and_an_even_share(rank_count: int) -> None:
    plan = make_plan(llama_70b(rank_count), delta=True)
    ranges = plan_delta_pieces(plan.layout)
    assert pieces_of(plan) == ranges
    assert max(len(each.tasks) for each in plan.assignments) < 150
    packed = [sum(len(task.packs) for task in each.tasks) for each in plan.assignments]
    assert max(packed) <= len(ranges) / rank_count + 10


def test_a_message_holds_no_more_than_a_range() -> None:
    """A delta may be as large as its weights."""
    halves = [[rows(n * 40_000, (n + 1) * 40_000, 80_000, width=MIB)] for n in (0, 1)]
    plan = make_plan(halves, delta=True)
    for task in (task for each in plan.assignments for task in each.tasks):
        assert sum(plan.layout.span_bytes(range(*run)) for run in task.runs) <= MAX_RANGE_BYTES


@pytest.mark.parametrize("rank_count", [1, 16])
def test_every_pipeline_stage_gets_its_share_of_each_quarter_of_a_delta(rank_count: int) -> None:
    """In the layers' order, the last host would still have all its part to decode at the end."""
    plan = make_plan(llama_70b(rank_count), delta=True)
    tasks = plan.assignments[0].tasks
    for quarter in range(4):
        starts = (it.runs[0][0] for it in tasks[quarter * len(tasks) // 4 :][: len(tasks) // 4])
        by_stage = Counter(8 * start // plan.layout.chunk_count for start in starts)
        assert len(by_stage) == 8 and max(by_stage.values()) <= 2 * min(by_stage.values())


def test_edges_are_lent_in_the_order_of_coding_which_a_keyframe_and_a_delta_share() -> None:
    """A lender is held back until its messages are taken, so in another order it might deadlock."""
    orders = []
    for delta in (False, True):
        own = make_plan(llama_70b(20), delta=delta).assignments[3]
        chunks = [index for task in own.tasks for run in task.runs for index in range(*run)]
        borrowed = dict.fromkeys(edge.chunk for edge in own.edges if edge.owner == 3)
        assert list(borrowed) == [index for index in chunks if index in borrowed]
        orders.append((chunks, own.edges))
    assert orders[0] == orders[1]
