"""One function for each promise. Each yields a verdict on every case that it really examined."""

import math
from bisect import bisect
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from tests.faults.history import Audit, LinkSample, Opened, Rollout, Scored, Status, Stopped
from tests.faults.timeline import (
    ACTIVATION_S,
    CLOCK_RATE,
    MAX_BEHIND,
    Call,
    Rising,
    Timeline,
)

LINK_FACTOR = 1.1
RELAY_COPIES = 4
# The documents say "a few KB/s" for each relay.
CONTROL_BYTES_PER_S = 5000
# For the reply of a rollout that ended just within its limit to reach a busy client.
REPLY_S = 2.0
# For a signal, or a request, to be taken up by a busy node.
NOTICE_S = 1.0
# Two programs that compute in 32 bits, in batches of any size, agree on a logprob within this.
LOGPROB_TOLERANCE = 1e-3


class Verdict(NamedTuple):
    """`kind` is what it is counted as. An empty `wrong` means that all was well."""

    kind: str
    at: float = 0.0
    wrong: str = ""


Verdicts = Iterator[Verdict]


def hold(kind: str, at: float, holds: object, otherwise: str) -> Verdict:
    return Verdict(kind, at, "" if holds else otherwise)


def safe(t: Timeline) -> Verdicts:
    """No returned publish is lost: its number is not given out again, and the stores have it."""
    highest = Rising((call.end, call.version) for call in t.returned)
    for call in t.returned:
        before = highest.at(call.start - t.slack_s)
        alone = t.by_version[call.version] is call
        wrong = f"version {call.version} was given out twice, or after {before}"
        yield hold("publishes", call.end, alone and call.version > before, wrong)
    for outage in (o for o in t.outages if o.fault.publishing_must_fail):
        start, end = outage.struck + t.slack_s, outage.healing - t.slack_s
        for call in (call for call in t.calls if start < call.start < end):
            wrong = f"version {call.version} was returned while it could not be made safe"
            yield hold("calls_that_must_wait", call.end, not call.version or call.end > end, wrong)
    for audit in t.history.of(Audit):
        yield _audited(t, audit)


def _audited(t: Timeline, audit: Audit) -> Verdict:
    head = t.head_at_least(audit.start)
    asked = "the head" if audit.version is None else f"version {audit.version}"
    if audit.error:
        if not _must_export(t, audit):
            return Verdict("exports_excused")
        return Verdict("exports", audit.at, f"{asked} was not exported: {audit.error}")
    calls = [call for call in t.by_hash.get(audit.hash, []) if call.start <= audit.at + t.slack_s]
    if audit.version is None:
        holds = any(_highest_number(t, call) >= max(head, 1) for call in calls)
    elif audit.version in t.by_version:
        holds = t.by_version[audit.version] in calls
    else:
        holds = any(call.in_doubt for call in calls)
    wrong = f"with the head at {head}, an export of {asked} gave other weights: {audit.hash[:12]}"
    is_older = audit.version is not None and audit.version < head
    return hold("older_exports" if is_older else "exports", audit.at, holds, wrong)


def _highest_number(t: Timeline, call: Call) -> int:
    return t.head_at_most(call.start) if call.in_doubt else call.version


def _must_export(t: Timeline, audit: Audit) -> bool:
    faults = [outage for outage in t.outages if outage.fault.exports_may_fail]
    if any(t.overlap(audit.start, audit.at, o.fault.at, o.healed) for o in faults):
        return False
    if t.head_at_least(audit.start) < (audit.version or 1):
        return False
    if audit.version is None:
        return True
    head = t.head_at_most(audit.at)
    if head == audit.version:
        return True
    after = t.by_version.get(audit.version + 1)  # Only a restore skips numbers.
    exists = audit.version in t.by_version or (after and after.sent.publisher != "restore")
    if not exists or head - audit.version >= t.run.keyframe_every:
        return False
    # A store may act on a lack of room until the requests of that time have ended.
    shortages = (o for o in t.outages if o.fault.older_may_go and o.fault.at <= audit.at)
    # A keyframe excuses nothing. No recorded trainer asks for one, and no fault may lose the head.
    return all(
        audit.version >= t.head_at_most(o.healed + t.run.publish_timeout_s) for o in shortages
    )


def numbered(t: Timeline) -> Verdicts:
    """Versions are consecutive, have the trainer's hash, and come from the newest publisher."""
    doubts = [call.start for call in t.calls if call.in_doubt]
    previous, previous_start = 0, -math.inf
    for version, call in sorted(t.by_version.items()):
        assert call.result
        wrong = f"version {version} was returned with a hash that is not its weights'"
        yield hold("hashes", call.end, call.result.hash == call.sent.hash, wrong)
        unseen = sum(t.overlap(start, start, previous_start, call.end) for start in doubts)
        wrong = f"version {version} follows {previous}, with {unseen} calls in doubt between"
        yield hold("numbers", call.end, version - previous - 1 <= unseen, wrong)
        previous, previous_start = version, call.start

    opened = {record.publisher: record for record in t.history.of(Opened) if not record.error}
    for call in t.calls:
        own = opened.get(call.sent.publisher)
        later = [o for o in opened.values() if own and o.start > own.at + t.slack_s]
        if any(other.at + t.slack_s < call.start for other in later):
            wrong = f"a publisher that had been fenced off published version {call.version}"
            yield hold("fenced_calls", call.end, not call.version, wrong)


def publishable(t: Timeline) -> Verdicts:
    """`publish` neither fails nor hangs while two stores and two etcd members are there."""
    openings = t.history.of(Opened)
    faults = [outage for outage in t.outages if outage.fault.publishing_may_fail]
    # It may wait out the timeout once for the stores and once for the log.
    limit_s = 2 * t.run.publish_timeout_s + t.run.cutoff_s

    def faulty(start: float, end: float) -> bool:
        return any(t.overlap(start, end, o.fault.at, o.healed) for o in faults)

    def ousted(publisher: str, by: float) -> bool:
        since = max((o.start for o in openings if o.publisher == publisher), default=math.inf)
        others = (o for o in openings if o.publisher != publisher)
        return any(t.overlap(other.start, other.at, since, by) for other in others)

    for call in t.calls:
        end = min(call.end, t.end)
        if faulty(call.start, min(end, call.start + limit_s)):
            yield Verdict("calls_excused")
        elif end - call.start > limit_s:
            yield Verdict("calls", end, f"publish hung for {end - call.start:.0f} s")
        elif call.result:
            holds = call.version or faulty(call.start, end) or ousted(call.sent.publisher, end)
            yield hold("calls", end, holds, f"publish failed: {call.result.error}")
    for o in openings:
        if o.error not in ("", "not yet"):
            holds = faulty(o.start, o.at) or ousted(o.publisher, o.at)
            yield hold("failed_openings", o.at, holds, f"opening a publisher failed: {o.error}")


def tagged(t: Timeline) -> Verdicts:
    """A tag names a committed version, by its number and by the trainer's hash."""
    hashes: dict[int, str] = {}
    for answer in t.answers:
        sole = hashes.setdefault(answer.version, answer.hash) == answer.hash
        holds = t.source_of(answer) and (sole or answer.version in t.by_version)
        wrong = (
            f"{answer.worker} served {answer.hash[:12]} as version {answer.version},"
            " and no such thing was committed"
        )
        yield hold("tags", answer.at, holds, wrong)
        if answer.min_version:
            wrong = f"{answer.worker} served {answer.version} when asked for {answer.min_version}"
            yield hold("minimum_versions", answer.at, answer.version >= answer.min_version, wrong)
    for rollout in t.history.of(Rollout):
        if rollout.outcome == "broken":
            yield Verdict("tags", rollout.at, f"{rollout.worker} replied {rollout.reason}")


def exact(t: Timeline) -> Verdicts:
    """Every answer is what its tagged version gives, and every reader sees those very bits."""
    yield from _sampled(t)
    for answer in t.answers:
        if answer.sample or answer.worker in t.run.parts:  # `together` judges those of replicas.
            continue
        if not (calls := t.by_hash.get(answer.hash)):
            continue
        if answer.via == "pin":
            kind, holds = "pins", all(seen == answer.hash for seen in answer.seen)
        elif answer.spans is not None:
            kind = "answers_across_versions" if answer.spans[1:] else "answers"
            holds = _has_true_spans(t, answer)
        else:
            right = calls[0].sent.answers[answer.prompt][: answer.max_tokens]
            owed = right if answer.finished else right[: len(answer.tokens)]
            kind, holds = "answers", list(answer.tokens) == owed
        if not holds and unscrubbed(t, answer):
            yield Verdict("wrong_before_scrub")
        else:
            wrong = f"{answer.worker}'s {answer.via} rollout was not of version {answer.version}"
            if answer.spans is not None:
                wrong = f"{answer.worker}'s rollout was not of its spans, {answer.spans}"
            yield hold(kind, answer.at, holds, wrong)


def _has_true_spans(t: Timeline, answer: Rollout) -> bool:
    """It was asked with `replay`, so each token is the one at its place in its version's answer."""
    owed, version = list[int](), answer.version
    for span in answer.spans or ():
        tag = replace(answer, version=span.version, hash=span.hash, admitted_by=answer.at)
        call = t.source_of(tag)
        if not call or span.version < version or not len(owed) == span.start < span.end:
            return False
        owed += call.sent.answers[answer.prompt][span.start : span.end]
        version = span.version
        if len(owed) != span.end:
            return False
    return list(answer.tokens) == owed and (len(owed) == answer.max_tokens or not answer.finished)


def unscrubbed(t: Timeline, answer: Rollout) -> bool:
    return any(
        answer.worker in outage.fault.rotted
        and answer.version <= t.head_at_most(outage.struck)
        and t.overlap(answer.start, answer.at, outage.fault.at, t.scrub_due(outage))
        and t.overlap(answer.at, answer.at, outage.fault.at, t.scrub_due(outage) + REPLY_S)
        for outage in t.outages
    )


def _sampled(t: Timeline) -> Verdicts:
    """Every token of a real engine's sample has the logprob that its tagged version gives it."""
    scores: dict[str, dict[str, tuple[float, ...]]] = defaultdict(dict)
    for scored in t.history.of(Scored):
        scores[scored.sample][scored.hash] = scored.logprobs
    for answer in (answer for answer in t.answers if answer.sample):
        rivals = dict(scores[answer.sample])
        wrong = _sample_fault(answer, rivals.pop(answer.hash, None))
        what = f"{answer.worker}'s sample {answer.sample} of version {answer.version}"
        yield hold("answers", answer.at, not wrong, f"{what} {wrong}")
        # The check means something only where another version would have failed it.
        if rivals and answer.tokens:
            apart = all(_sample_fault(answer, logprobs) for logprobs in rivals.values())
            yield Verdict("samples_told_from_neighbours" if apart else "samples_like_a_neighbour")


def _sample_fault(answer: Rollout, right: tuple[float, ...] | None) -> str:
    count = len(answer.tokens)
    if right is None or len(right) != count:
        return "was not scored"
    if len(answer.logprobs) != count:
        return f"has {count} tokens and {len(answer.logprobs)} logprobs"
    if count > answer.max_tokens or (answer.finished and count < answer.max_tokens):
        return f"has {count} tokens, where {answer.max_tokens} were asked for"
    for index, (got, due) in enumerate(zip(answer.logprobs, right, strict=True)):
        if not abs(got - due) <= LOGPROB_TOLERANCE:
            return f"gives token {index} of {count} a logprob of {got:.4f}, not {due:.4f}"
    return ""


def forward(t: Timeline) -> Verdicts:
    """No worker goes back, and one that restarts serves nothing older than the head was."""
    in_order = sorted(t.answers, key=lambda answer: answer.start)
    for worker in t.rollouts:
        answers = [a for a in in_order if a.worker == worker or _ran_on(worker, a)]
        # Rollouts timed by one clock are in a certain order.
        own = {
            clock: Rising((a.admitted_by, a.version) for a in answers if a.clock == clock)
            for clock in {answer.clock for answer in answers}
        }
        for answer in answers:
            start = math.nextafter(answer.start, -math.inf)
            before = max(own[answer.clock].at(start), t.served[worker].at(start - t.slack_s))
            wrong = f"{worker} went back from version {before} to {answer.version}"
            yield hold("admissions_in_order", answer.at, answer.version >= before, wrong)
        for outage in (o for o in t.outages if worker in o.fault.restarted):
            if first := next((a for a in answers if a.start > outage.struck + t.slack_s), None):
                head = t.head_at_least(outage.healing)
                wrong = f"{worker} restarted with the head at {head}, and served {first.version}"
                yield hold("restarts", first.at, first.version >= head, wrong)


def _ran_on(host: str, answer: Rollout) -> bool:
    """A reader's later stages are left out: it pins them long after its admission."""
    return answer.via == "http" and any(stage.worker == host for stage in answer.stages)


def fresh(t: Timeline) -> Verdicts:
    """A worker more than 3 behind the true head admits nothing, and doesn't say that it serves."""
    for kind, record, _ in _claims_to_serve(t):
        head = t.head_at_least(record.start)
        wrong = f"{record.worker}'s {kind} had version {record.version} with the head at {head}"
        yield hold(f"{kind}_fresh", record.at, head - record.version <= MAX_BEHIND, wrong)


def _claims_to_serve(t: Timeline) -> Iterator[tuple[str, Rollout | Status, float]]:
    yield from (("admission", answer, answer.admitted_by) for answer in t.answers)
    yield from (("status", status, status.at) for status in t.history.of(Status) if status.serving)


def cut_off(t: Timeline) -> Verdicts:
    """Nor does one that has been cut off for as long as the lease."""
    unspanned = [("rollout", r, r.at) for r in t.history.of(Rollout) if r.spans == ()]
    claims = sorted([*_claims_to_serve(t), *unspanned], key=lambda claim: claim[1].start)
    claim_starts = [record.start for _, record, _ in claims]
    refusals = sorted((r.start, r.worker) for r in t.history.of(Rollout) if r.outcome == "refused")
    for outage in (o for o in t.outages if o.fault.cut_off):
        start = outage.struck + t.run.cutoff_s * CLOCK_RATE + t.slack_s
        end = outage.healing - t.slack_s
        for kind, record, by in claims[bisect(claim_starts, start) : bisect(claim_starts, end)]:
            if by < end and record.worker in outage.fault.cut_off:
                late_s = record.start - outage.struck
                wrong = f"{record.worker}'s {kind} shows it serving {late_s:.1f} s into a cut"
                yield Verdict("asked_past_cutoff", record.at, wrong)
        for _, worker in refusals[bisect(refusals, (start, "")) : bisect(refusals, (end, ""))]:
            if worker in outage.fault.cut_off:
                yield Verdict("asked_past_cutoff")


def timely(t: Timeline) -> Verdicts:
    """A connected worker serves each version or a later one within 30 s; one that joins, 90 s."""
    for worker, rollouts in t.rollouts.items():
        for published, version in t.known_head.steps:
            due = _due(t, worker, published)
            served = t.served[worker].reaches(version)
            # A fault that came only after the worker had served the version extended nothing.
            extended = t.excused(worker, published, min(served, published + ACTIVATION_S))
            kind = "deadlines_extended" if extended else "deadlines_30_s"
            if served <= due + t.slack_s:
                yield Verdict(kind)
            elif any(due + t.slack_s < r.start and r.version < version for r in rollouts):
                wrong = f"{worker} was not serving version {version} {due - published:.0f} s on"
                yield Verdict(kind, due, wrong)
            else:
                yield Verdict("deadlines_unobserved")


def _due(t: Timeline, worker: str, published: float) -> float:
    due = published + ACTIVATION_S
    for excuse in t.excuses[worker]:
        if t.overlap(published, due, excuse.start, excuse.end):
            due = max(due, min(excuse.due, excuse.end + ACTIVATION_S))
    return due


def available(t: Timeline) -> Verdicts:
    """A connected worker that is 3 or fewer behind neither refuses nor falls silent."""
    for worker, rollouts in t.rollouts.items():
        for rollout in rollouts:
            if t.excused(worker, rollout.start, rollout.admitted_by or rollout.at):
                yield Verdict("asked_while_excused")
            elif rollout.outcome in ("answered", "broken"):
                yield Verdict("asked_while_connected")
            else:
                yield _unanswered(t, rollout)


def _unanswered(t: Timeline, rollout: Rollout) -> Verdict:
    active = t.served[rollout.worker].at(rollout.start - t.slack_s)
    head = t.head_at_most(rollout.at)
    if _may_have_been_in_lost_server(t, rollout) and (
        rollout.reason.startswith("the engine failed") or rollout.spans == ()
    ):
        return Verdict("failed_in_lost_server")
    if rollout.outcome == "refused" and head - active > MAX_BEHIND:
        return Verdict("refused_while_perhaps_behind")
    if rollout.outcome == "refused" and any(
        t.overlap(rollout.start, rollout.at, vote.at, vote.at + t.run.cutoff_s)
        for vote in t.split_votes
    ):
        return Verdict("refused_after_split_vote")
    wrong = (
        f"{rollout.worker}, connected and at most {head - active} behind,"
        f" gave no answer ({rollout.outcome}): {rollout.reason}"
    )
    return Verdict("asked_while_connected", rollout.at, wrong)


def _may_have_been_in_lost_server(t: Timeline, rollout: Rollout) -> bool:
    outages = (it for it in t.outages if rollout.worker in it.fault.lost_a_server)
    return any(t.overlap(rollout.start, rollout.at, it.fault.at, it.struck) for it in outages)


def pinned(t: Timeline) -> Verdicts:
    """A pin is revoked neither before its time nor never."""
    for answer in t.answers + [it for it in t.history.of(Rollout) if it.spans == ()]:
        if not t.excused(answer.worker, answer.start, answer.at):
            yield from _given_its_time(t, answer)


def _given_its_time(t: Timeline, answer: Rollout) -> Verdicts:
    run, what = t.run, f"{answer.worker}'s pin on version {answer.version}"
    if not answer.finished and _may_have_been_in_lost_server(t, answer):
        yield Verdict("cut_in_lost_server")
    elif answer.spans is not None:
        wrong = f"{answer.worker} cut a rollout across versions, though nothing had failed"
        yield hold("never_cut", answer.at, answer.finished, wrong)
    elif answer.via == "gateway":
        yield from _drained(t, answer)
    elif answer.finished:
        replaced = t.served[answer.worker].reaches(answer.version + 1)
        if replaced < answer.at:
            limit = replaced + run.pin_limit_s * CLOCK_RATE + REPLY_S + t.slack_s
            wrong = f"{what} lasted {answer.at - replaced:.0f} s after it was replaced"
            yield hold("pins_outliving_version", answer.at, answer.at <= limit, wrong)
    else:
        expired = t.head_at_most(answer.at - run.pin_limit_s / CLOCK_RATE) > answer.version
        drained = t.head_at_most(answer.at - run.drain_s / CLOCK_RATE) > answer.version + 1
        yield hold("revocations", answer.at, expired or drained, f"{what} was revoked early")


def _drained(t: Timeline, answer: Rollout) -> Verdicts:
    """An engine has one version: a rollout gets `drain_s`, and is over before the next serves.
    Another engine of its host may serve the next version while this one drains."""
    what = f"{answer.worker}'s rollout on version {answer.version}"
    if not answer.finished:
        drained = t.head_at_most(answer.at - t.run.drain_s / CLOCK_RATE) > answer.version
        yield hold("cuts", answer.at, drained, f"{what} was cut early")
    if (replaced := t.served[answer.worker].reaches(answer.version + 1)) < answer.at:
        wrong = f"{what} went on {answer.at - replaced:.0f} s into the next"
        limit = replaced + (t.run.servers > 1) * t.run.drain_s + REPLY_S + t.slack_s
        yield hold("ends_at_swap", answer.at, answer.at <= limit, wrong)


def graceful(t: Timeline) -> Verdicts:
    """A node that is told to stop exits cleanly. A worker admits no more, and finishes the rest."""
    for stop in t.history.of(Stopped):
        took_s = stop.at - stop.start
        holds = not stop.exit_status and took_s <= t.run.stop_timeout_s * CLOCK_RATE + REPLY_S
        wrong = f"{stop.node} exited with {stop.exit_status}, {took_s:.1f} s after SIGTERM"
        yield hold("stops", stop.at, holds, wrong)
        for rollout in t.rollouts.get(stop.node, ()):
            if stop.start + NOTICE_S + t.slack_s < rollout.start < stop.at - t.slack_s:
                wrong = f"{stop.node} admitted a rollout while it was draining"
                is_refused = not rollout.version and rollout.spans is None
                yield hold("asked_while_draining", rollout.at, is_refused, wrong)
            elif rollout.start + NOTICE_S + t.slack_s < stop.start < rollout.at:
                yield from _seen_through(t, rollout, stop)


def _seen_through(t: Timeline, rollout: Rollout, stop: Stopped) -> Verdicts:
    wrong = f"{stop.node} hung up on a rollout as it stopped: {rollout.reason}"
    yield hold("running_at_stop", rollout.at, rollout.outcome != "silent", wrong)
    is_in_time = rollout.at < stop.start + t.run.stop_timeout_s / CLOCK_RATE
    if (rollout.outcome == "answered" or rollout.spans == ()) and is_in_time:
        yield from _given_its_time(t, rollout)


def once(t: Timeline) -> Verdicts:
    """Between faults, a link carries at most 1.1 times each version, and a little control."""
    samples = t.history.of(LinkSample)
    for region in sorted(set(t.run.workers.values())):
        relays = list(t.run.relays.values()).count(region)
        keyframes = _SentKeyframes(t)
        for first, last, calls, emptied in _calm_stretches(t, region, samples):
            payload = sum(call.result.size_bytes for call in calls if call.result)
            limit = LINK_FACTOR * payload + CONTROL_BYTES_PER_S * relays * (last.at - first.at)
            carried = max(last.down_bytes - first.down_bytes, last.up_bytes - first.up_bytes)
            excess = carried - limit - emptied * keyframes.each_bytes
            unexplained = keyframes.charge(excess, first.at, last.at)
            wrong = (
                f"{region}'s link carried {carried} bytes in {last.at - first.at:.0f} s,"
                f" for {len(calls)} versions of {payload} bytes"
            )
            kind = "link_stretches_with_keyframe" if carried > limit else "link_stretches"
            yield hold(kind, last.at, unexplained <= 0, wrong)
            if carried <= limit:
                yield from (Verdict("link_versions") for _ in calls)


class _SentKeyframes:
    """What one link may still carry for the keyframes that the stores compact and send.

    One falls due at each multiple of `send_keyframe_every`. It explains no bytes before then, nor
    once the next is due, and it may be spread over several stretches.
    """

    def __init__(self, t: Timeline) -> None:
        self._t = t
        # A compacted keyframe is coded as the trainer's are. A restore records no size.
        sizes = (call.result.size_bytes for call in t.calls if call.result and call.result.keyframe)
        self.each_bytes = LINK_FACTOR * (max(sizes, default=0) or t.weights_bytes)
        self._left_bytes: dict[int, float] = {}

    def charge(self, size_bytes: float, start: float, end: float) -> float:
        """Returns the bytes that no keyframe explains."""
        every = self._t.run.send_keyframe_every
        oldest, newest = self._t.head_at_least(start) // every, self._t.head_at_most(end) // every
        for number in range(max(oldest, 1), newest + 1):
            left = self._left_bytes.get(number, self.each_bytes)
            taken = min(max(size_bytes, 0), left)
            self._left_bytes[number] = left - taken
            size_bytes -= taken
        return size_bytes


def _calm_stretches(
    t: Timeline, region: str, of_all_links: Iterable[LinkSample]
) -> Iterator[tuple[LinkSample, LinkSample, list[Call], bool]]:
    """With the calls whose bytes may have crossed in each, and whether a keyframe is owed.

    After a fault, a stretch starts once the whole region serves a version begun since. The first
    keyframe gets a stretch of its own, as a tenth of it would hide many deltas.
    """
    workers = [worker for worker, home in t.run.workers.items() if home == region]
    samples = [sample for sample in of_all_links if sample.region == region]

    def delivered(version: int) -> float:
        return max(t.served[worker].reaches(version) for worker in workers) + t.slack_s

    for start, end, emptied in _gaps_between_faults(t, workers):
        settled = delivered(t.head_at_most(start) + 1)
        inside = [sample for sample in samples if start < sample.at < end - t.slack_s]
        after = [sample for sample in inside if sample.at > settled]
        edges = (inside[:1] if start == -math.inf else []) + after[:1] + after[-1:]
        for first, last in pairwise(edges):
            done = min(t.served[worker].at(first.at - t.slack_s) for worker in workers)
            calls = [c for c in t.calls if start < c.start < last.at + t.slack_s]
            calls = [c for c in calls if c.version > done or (not c.version and c.end > first.at)]
            # The size of a call that didn't return is unknown.
            if first is not last and calls and all(call.version for call in calls):
                yield first, last, calls, emptied


def _gaps_between_faults(t: Timeline, workers: list[str]) -> Iterator[tuple[float, float, bool]]:
    """And whether the region was out of touch, so that its relays may still lack a keyframe."""
    start, emptied = -math.inf, False
    for outage in t.outages:
        fault = outage.fault
        if fault.at > start:
            yield start, fault.at, emptied
            emptied = False
        start = max(start, outage.healed)
        emptied |= set(workers) <= {*fault.unconnected, *fault.cut_off}
    yield start, math.inf, emptied


def forwarded(t: Timeline) -> Verdicts:
    """Until the first fault, no relay sends more than 4 copies of the deltas."""
    calm_until = min((outage.fault.at for outage in t.outages), default=math.inf)
    # Relays are no longer asked in the last moments before it, so a stretch mustn't end there.
    samples = [sample for sample in t.history.of(LinkSample) if sample.relay_bytes]
    for region in sorted(set(t.run.workers.values())):
        for first, last, calls, _ in _calm_stretches(t, region, samples):
            results = [call.result for call in calls if call.result]
            has_keyframe = any(
                r.keyframe or r.version >= t.run.send_keyframe_every for r in results
            )
            if last.at > calm_until or has_keyframe:
                continue
            payload = sum(result.size_bytes for result in results)
            for relay in first.relay_bytes.keys() & last.relay_bytes.keys():
                copies = (last.relay_bytes[relay] - first.relay_bytes[relay]) / payload
                wrong = f"{relay} sent {copies:.1f} copies of {len(calls)} versions"
                yield hold("relay_stretches", last.at, copies <= RELAY_COPIES, wrong)


def converged(t: Timeline) -> Verdicts:
    """Once all is healed, every worker ends up serving the head."""
    head = t.known_head.last
    for worker, rollouts in t.rollouts.items():
        if any(excuse.due == math.inf for excuse in t.excuses[worker][1:]):
            continue
        last = rollouts[-1] if rollouts else None
        said = f"{last.outcome} {last.version or last.reason}" if last else "nothing"
        wrong = f"with the head at {head}, the last from {worker} was: {said}"
        yield hold("workers_at_end", t.end, last and last.version == head > 0, wrong)


PROMISES: tuple[Callable[[Timeline], Verdicts], ...] = (
    safe,
    numbered,
    publishable,
    tagged,
    exact,
    forward,
    fresh,
    cut_off,
    timely,
    available,
    pinned,
    graceful,
    once,
    forwarded,
    converged,
)
# Beside an engine, a pin may be ahead of it, and must not count as the engine's being up to date.
# So only these see the pins, and they see them together with the engine's answers.
OF_PINS_TOO = (tagged, exact, forward, fresh, cut_off)
