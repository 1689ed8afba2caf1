"""The promises about a replica of several hosts."""

from collections.abc import Callable
from functools import reduce
from operator import xor

from tests.faults.history import Publishing, Rollout, Stage
from tests.faults.promises import REPLY_S, Verdict, Verdicts, hold, unscrubbed
from tests.faults.timeline import CLOCK_RATE, Outage, Timeline

# From docs/replicas.md: a host that has been silent for this long is lost.
HOST_SILENCE_S = 5.0


def together(t: Timeline) -> Verdicts:
    """Every host of a replica does its share of a rollout, from its part of the tagged version."""
    for answer in (answer for answer in t.answers if answer.worker in t.run.parts):
        if not (calls := t.by_hash.get(answer.hash)):
            continue
        wrong = _mixture(t, answer, calls[0].sent)
        if wrong and unscrubbed(t, answer):
            yield Verdict("wrong_before_scrub")
        else:
            what = f"{answer.worker}'s {answer.via} rollout of version {answer.version}"
            kind = f"{answer.via}_rollouts_across_hosts" if answer.stages else "pins_on_parts"
            yield hold(kind, answer.at, not wrong, f"{what} {wrong}")


def _mixture(t: Timeline, answer: Rollout, sent: Publishing) -> str:
    own = Stage(answer.worker, answer.version, answer.hash, seen=answer.seen)
    for stage in answer.stages or [own]:
        truth = sent.parts[t.run.parts[stage.worker]]
        if (stage.version, stage.hash) != (answer.version, answer.hash):
            return f"ran on version {stage.version} at {stage.worker}"
        tokens = truth.answers.get(answer.prompt, [])[: len(answer.tokens)]
        if set(stage.seen) - {truth.hash} or list(stage.tokens) != tokens:
            return f"read other bits at {stage.worker}"
    if answer.via == "pin":
        return ""
    if sorted(stage.worker for stage in answer.stages) != sorted(t.hosts_with(answer.worker)):
        return "did not run on every host"
    columns = zip(*(stage.tokens for stage in answer.stages), strict=True)
    if answer.tokens != tuple(reduce(xor, column) for column in columns):
        return "has other tokens than its hosts gave"
    count = len(answer.tokens)
    is_counted = count == answer.max_tokens if answer.finished else count <= answer.max_tokens
    return "" if is_counted else f"has {count} tokens, where {answer.max_tokens} were asked for"


def waits(t: Timeline) -> Verdicts:
    """A replica that has lost a host refuses, and says which host it waits for."""
    for outage in t.outages:
        for hosts in t.run.replicas:
            if (lost := set(hosts).intersection(outage.fault.lost_hosts)) and _is_alone(
                t, outage, hosts
            ):
                for host in set(hosts) - lost - set(outage.fault.cut_off):
                    yield from _refused_for(t, outage, host, lost)


def _is_alone(t: Timeline, outage: Outage, hosts: list[str]) -> bool:
    """A second fault may give the replica another reason, or keep a host from answering."""
    return not any(
        set(hosts).intersection([*other.fault.unconnected, *other.fault.rotted])
        and t.overlap(outage.fault.at, outage.healing, other.fault.at, other.healed)
        for other in t.outages
        if other is not outage
    )


def _refused_for(t: Timeline, outage: Outage, host: str, lost: set[str]) -> Verdicts:
    start, end = outage.struck + t.slack_s, outage.healing - t.slack_s
    noticed = start + HOST_SILENCE_S * CLOCK_RATE + REPLY_S
    names = [*lost, *(f"part {t.run.parts[name]}" for name in lost)]
    for rollout in t.rollouts[host]:
        said = f"{rollout.outcome} {rollout.version or rollout.reason}"
        wrong = f"{rollout.start - start:.1f} s after losing {min(lost)}, {host} said: {said}"
        if not start < rollout.start < rollout.at < end:
            continue
        if rollout.start > noticed:
            is_named = rollout.outcome == "refused" and any(it in rollout.reason for it in names)
            yield hold("refusals_that_name_a_host", rollout.at, is_named, wrong)
        elif rollout.via == "http":  # A pin needs no word from the other hosts.
            is_empty = rollout.outcome != "silent" and not rollout.tokens
            yield hold("asked_without_a_host", rollout.at, is_empty, wrong)


PROMISES: tuple[Callable[[Timeline], Verdicts], ...] = (together, waits)
