"""However a delta's changes are spread, it must cross each link once, at about the link's pace."""

import time
from dataclasses import replace

from benchmarks.fleet.profiles import Profile
from benchmarks.fleet.report import Figures, limit, link_ratios
from benchmarks.fleet.run import Round, Run
from benchmarks.fleet.scenarios.steady import undisturbed
from weightrelay.weights.layout import Layout

# A small model is the hard case, because one large tensor is a greater part of it.
MOST_MODEL_BYTES = 120_000_000
PARTS = 30  # A part stands for one large tensor.
DENSE = (0.2, 0.8)
# Each takes about 15 s on the wire. They come `rest_s` (10 s) apart, or as soon after as they can.
ROW_CHANGED, ROW_VERSIONS = 0.5, 4

WIRE_FACTOR, SLACK_S, MOST_COPIES = 1.5, 3.0, 1.1


def for_uneven(profile: Profile) -> Profile:
    small = profile.resized(min(profile.size_bytes, MOST_MODEL_BYTES))
    return replace(undisturbed(small), versions=2)


def uneven(run: Run) -> Figures:
    while run.head < run.profile.versions:
        run.publish(last=run.head + 1 == run.profile.versions)
    cases: dict[str, Figures] = {}
    for changed in DENSE:
        _train(run, changed)
        cases |= _alone(run, f"dense_{100 * changed:.0f}_percent")
    cases |= _in_a_row(run)
    # Noise comes last, since a training step would undo it and so be larger than was meant.
    for name, spans in _noisy_cases(run.source.weights.layout).items():
        run.overwrite_next(spans)
        cases |= _alone(run, name)
    limits = {}
    for name, case in cases.items():
        limits[f"{name}_time_to_fleet_s"] = limit(case["time_to_fleet_s"], case["allowed_s"])
        limits[f"{name}_link_bytes_ratio"] = limit(case["link_bytes_ratio"], MOST_COPIES)
    return {"uneven": cases, "limits": limits}


def _noisy_cases(layout: Layout) -> dict[str, list[slice]]:
    """The same bytes spread over every tensor are the control for those that lie together."""

    def together(first: int, parts: int) -> list[slice]:
        part_bytes = layout.size_bytes // PARTS
        return [slice(first * part_bytes, (first + parts) * part_bytes)]

    def spread(parts: int) -> list[slice]:
        starts = zip(layout.tensors, layout.starts_bytes.values(), strict=True)
        return [slice(at, at + tensor.size_bytes * parts // PARTS) for tensor, at in starts]

    return {
        "small_spread": spread(1),
        "small_at_the_start": together(0, 1),
        "small_in_the_middle": together(20, 1),
        "large_spread": spread(3),
        "large_together": together(3, 3),
    }


def _train(run: Run, changed: float) -> None:
    run.source.aim(changed)
    run.load_next(run.head + 1)


def _alone(run: Run, name: str) -> dict[str, Figures]:
    done = run.publish(name, last=True)
    copies = link_ratios(run, done.spent, done.published.size_bytes)["link_bytes_ratio"]
    return {name: _figures(run, done, done.time_to_fleet_s, 0.0, copies)}


def _in_a_row(run: Run) -> dict[str, Figures]:
    """The trainer doesn't wait for the fleet, so each version queues behind those before it.

    Its time on the wire includes what a perfect link would still have had to carry of them. Their
    bytes are on the link together, so all have the row's count of copies.
    """
    rounds: list[Round] = []
    for left in reversed(range(ROW_VERSIONS)):
        _train(run, ROW_CHANGED)
        if rounds:
            due_at = rounds[-1].published.called_at + run.profile.rest_s
            time.sleep(max(due_at - time.monotonic(), 0))
        rounds.append(run.publish("dense_in_a_row", last=True, rest=not left, wait=not left))
    size_bytes = sum(each.published.size_bytes for each in rounds)
    spent = run.read_counters() - rounds[0].before
    copies = link_ratios(run, spent, size_bytes)["link_bytes_ratio"]
    cases, link_free_at = {}, 0.0
    for index, each in enumerate(rounds, 1):
        number, called_at = each.published.number, each.published.called_at
        served_at = max(run.registry.serving_since(name, number) for name in run.registry.workers)
        case = _figures(run, each, served_at - called_at, max(link_free_at - called_at, 0), copies)
        link_free_at = called_at + case["queued_s"] + case["wire_s"]
        cases[f"dense_in_a_row_{index}"] = case
    return cases


def _figures(run: Run, done: Round, took_s: float, queued_s: float, copies: float) -> Figures:
    wire_s = done.published.size_bytes * 8 / run.profile.link_bits_per_s
    return {
        "size_bytes": done.published.size_bytes,
        "wire_s": wire_s,
        "queued_s": queued_s,
        "time_to_fleet_s": took_s,
        "allowed_s": WIRE_FACTOR * (queued_s + wire_s) + SLACK_S,
        "link_bytes_ratio": copies,
    }
