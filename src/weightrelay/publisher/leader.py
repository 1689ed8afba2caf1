"""This module runs the steps of a publish on rank 0, which also obeys each of its own orders.

1. Collect the ranks' offers, and check that replicated tensors are equal on all their ranks.
2. Check the layout and the files against the last version.
3. Plan which rank codes which chunks.
4. *Recall* the base: have each rank bring its copy of the last version up to the head.
5. Code and upload the pieces, and then the manifest.
6. Commit.
7. After a resume, repeat steps 4 to 6 until no worker can serve the abandoned run.
"""

import contextlib
from dataclasses import replace

from weightrelay.codec.piece import Attempt
from weightrelay.codec.placement import plan_delta_pieces
from weightrelay.config import Cluster
from weightrelay.errors import (
    BadWeights,
    Fenced,
    FencedMidway,
    Missing,
    Unavailable,
    Uncertain,
    WeightRelayError,
)
from weightrelay.net.client import Client
from weightrelay.protocol.announcements import PendingVersion
from weightrelay.protocol.log import LogState
from weightrelay.protocol.manifest import Entry, Manifest
from weightrelay.protocol.outline import make_outline
from weightrelay.publisher.coordinator import Coordinator, Sealed
from weightrelay.publisher.corrections import Corrections
from weightrelay.publisher.files import WithFiles
from weightrelay.publisher.fp8.scheme import Scheme, check_patterns, with_quantization
from weightrelay.publisher.previous import Files, Options, Previous
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.messages import (
    RESUMING,
    Offer,
)
from weightrelay.publisher.resuming import Resuming, fingerprint_of
from weightrelay.publisher.session import Session
from weightrelay.publisher.share import Share
from weightrelay.publisher.tensors import Tensors
from weightrelay.publisher.version import Version, step_in
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import in_thread

_NEARLY_ALL = 0.8  # A step of RL changes a few percent of the weights, so this much gets a warning.


class _UnchangedError(WeightRelayError):
    """This error aborts an attempt that changed nothing, so that the stores drop its pieces."""


class Leader:
    def __init__(self, cluster: Cluster, client: Client, threads: int, group: Group) -> None:
        timeout_s = cluster.settings.publish_timeout_s
        self._group, self._sign = group, client.keys.sign
        self._client = client
        self._session = Session(cluster, client)
        self.share = Share(self._session.stores, group, self._sign, threads, timeout_s)
        self.runs = self.share.runs
        self._ranks = Coordinator(group, self.share)
        self._previous = Previous(self._session.stores.supply, timeout_s)
        self._resuming = Resuming(self._session.stores.supply, self._session.step_of)
        # This has the `Options.moment` and the entry of this publisher's last commit.
        self._last: tuple[str | None, Entry] | None = None
        self._version: Version | None = None  # the outcome of that commit
        self._manifest: Manifest | None = None  # the manifest of that commit
        self._given_files: Files | None = None  # the files that its call gave

    async def open(self, after_rollback: int | None = None) -> None:
        await self._session.open(after_rollback)
        if other := await self._session.displaced():
            logger.warning(
                "this publisher has taken over cluster %r from %s. That one had not closed: if it"
                " still runs, it can publish no more, and its clients will get this one's weights",
                self._client.cluster.cluster,
                other,
            )

    async def close(self) -> None:
        await self._session.close()
        self.share.close()

    async def resume(self, checkpoint: Tensors, scheme: Scheme = ()) -> None:
        async with self._session.naming_successor():
            await self._resume(checkpoint, scheme)

    async def publish(self, weights: Tensors, options: Options) -> Version:
        async with self._session.naming_successor():
            return await self._publish(weights, options)

    async def _resume(self, checkpoint: Tensors, scheme: Scheme) -> None:
        """Loads the checkpoint into the ranks' bases, and brings those to the head. If the head is
        lost or has another layout, the next publish deals with that."""
        checkpoint, _ = await self._offer(RESUMING, checkpoint, scheme)
        if (head := (await self._session.begin()).head) is None:
            return
        # Including the head's files gives each rank the chunks that it will most likely own next.
        options, layout = Options(new_layout=True, keep_files=True), self._ranks.layout
        with contextlib.suppress(Missing):
            await self._previous.check(head, layout, options)
            tensors = WithFiles(checkpoint, await self._previous.files_for(layout, options))
            self._ranks.add_files(tensors)
            self._resuming.checkpoint = await self._ranks.recall(head, tensors)

    async def _publish(self, weights: Tensors, options: Options) -> Version:
        correct = Corrections(options, weights)
        # After an uncertain commit, the head may have other files than those that are known.
        await correct.ahead(self._previous.known_files if self._manifest else None)
        self._session.restart_clock()
        weights, tags = await self._offer(options.moment, weights, options.scheme)
        self._session.ranks_tags = tags
        await self._ranks.compare_replicas(weights)
        owes_repeats = self._version and self._version.number < self._resuming.safe_from
        if owes_repeats or options.begins_run or options.files not in (None, self._given_files):
            options = replace(options, if_changed=False)
        try:
            state = await self._session.begin()
        except Unavailable:
            if options.if_changed and self._version and await self._are_the_last(weights):
                return self._version
            raise
        await self._previous.check(state.head, self._ranks.layout, options)
        options = replace(options, labels=self._previous.labels_for(options))
        files = await self._previous.files_for(self._ranks.layout, options)
        files = await correct.of(files)
        if options.scheme:
            await in_thread(None, check_patterns, options.scheme, self._ranks.layout)
            layout = self._ranks.layout
            files = await in_thread(None, with_quantization, files, layout, options.scheme)
        tensors = WithFiles(weights, files)
        self._ranks.add_files(tensors)
        try:
            version = await self._commit(state, tensors, options)
        except _UnchangedError:
            assert self._version is not None
            return self._version
        if version.number < self._resuming.safe_from:
            logger.info("repeating version %d, until no worker serves an older run", version.number)
        options = replace(options, if_changed=False)
        try:
            # A repeat is coded from the ranks' bases, since the trainer may have changed its
            # tensors.
            while version.number < self._resuming.safe_from:
                self._session.restart_clock()
                state = await self._session.begin()
                repeat = await self._attempt(state, tensors, options, keyframe=False)
                self._version = version = version.followed_by(repeat)
        except Fenced as error:
            raise FencedMidway(f"version {version.number} is published, but then {error}") from None
        except WeightRelayError as error:
            raise Uncertain(
                f"version {version.number} is published, but workers may still serve a run that it"
                f" abandons: publish again ({error})"
            ) from None
        return version

    async def _are_the_last(self, weights: Tensors) -> bool:
        """Says whether the weights equal this publisher's last version, without using any store.
        The check overwrites the ranks' bases, so it is only for an outage."""
        if (last := self._manifest) is None or last.layout.weights != self._ranks.layout:
            return False
        tensors = WithFiles(weights, await self._previous.files_for(self._ranks.layout, Options()))
        self._ranks.add_files(tensors)
        return await self._ranks.recall(None, tensors) == fingerprint_of(last)

    async def _offer(
        self, moment: str | None, given: Tensors, scheme: Scheme
    ) -> tuple[Tensors, set[int]]:
        """Collects all the offers. Returns this rank's tensors, and the ranks' `members_tag`s."""
        tensors, maxima = await self.share.quantized(given, scheme)
        tag = self._client.cluster.members_tag
        about = given.lacking, given.elsewhere, given.sampled
        offer = Offer(moment, tensors.holdings, tag, scheme, maxima, *about)
        return tensors, await self._ranks.collect_offers(offer, tensors)

    async def _commit(self, state: LogState, tensors: WithFiles, options: Options) -> Version:
        if not options.keyframe:
            try:
                return await self._attempt(state, tensors, options, keyframe=False)
            except Missing as error:
                state = await self._session.begin()
                await self._check_is_lost(state.head, error)
                logger.warning("sending a keyframe, as the chain can't be had: %s", error)
        return await self._attempt(state, tensors, options, keyframe=True)

    async def _check_is_lost(self, head: Entry | None, error: Missing) -> None:
        """Raises Unavailable unless every store has said that it can't get the head's chain. A
        keyframe is slow to cross the links, so only such a loss justifies one that nobody asked
        for."""
        if head and not await self._session.stores.have_all_lost(head.attempt):
            raise Unavailable(f"{error}; version {head.version} is still held, so publish again")

    async def _attempt(
        self, state: LogState, tensors: WithFiles, options: Options, keyframe: bool
    ) -> Version:
        base = None if keyframe else state.head
        await self._recall(base)
        self._session.mark("prepare")
        async with self._session.attempting(state) as attempt:
            manifest, changed = await self._upload(attempt, tensors, base, options.labels)
            is_own = self._last is not None and self._last[1] == base
            if options.if_changed and is_own and base and manifest.hash == base.hash:
                raise _UnchangedError
            self._check_is_a_new_step(options.moment, manifest)
            begins_run = options.begins_run or await self._has_resumed(state, manifest, options)
            await self._resuming.note(state, manifest, begins_run)
        version = Version.of(manifest, changed)
        # If the commit's outcome is uncertain, the fleet's version is unknown too.
        self._manifest = None
        # Even if the first commit is uncertain, the next call abandons nothing.
        if options.lineage and state.head is None:
            options.lineage.hash = manifest.hash
        await self._session.finish(state, manifest, version.changed)
        self._previous.remember(manifest, tensors.contents)
        self._last, self._version = (options.moment, manifest.entry), version
        self._manifest, self._given_files = manifest, options.files
        if options.lineage and version.number >= self._resuming.safe_from:
            options.lineage.hash = manifest.hash
        if begins_run or version.number <= self._resuming.safe_from:
            # After a resume, the weights may well equal the head's, or differ widely.
            return version
        if base and (advice := _surprise(base, manifest, changed, self.share.has_head_layout)):
            logger.warning(
                "version %d %s", version.number, advice, extra={"version": version.number}
            )
        return version

    async def _has_resumed(self, state: LogState, new: Manifest, options: Options) -> bool:
        """Says whether the weights show that the trainer has gone back to a checkpoint.

        The steps may not show that. In a publisher's first call, a live model counts as resumed
        unless it is known to have had the head's weights.
        """
        if not options.is_from_memory:
            return False
        if self._resuming.is_the_checkpoint(new):
            return True
        is_first = self._last is None and not (state.head and state.head.attempt.fence in self.runs)
        lineage, head = options.lineage, state.head
        if is_first and lineage and head and lineage.may_have_left(head.hash, options.begins_run):
            return not await self._resuming.goes_on_from_the_head(state)
        has_no_step = step_in(new.labels) is None
        return is_first and has_no_step and await self._resuming.is_an_older_version(state, new)

    def _check_is_a_new_step(self, moment: str | None, new: Manifest) -> None:
        """Raises BadWeights if several ranks publish new weights under the previous step.

        If the step didn't change, a rank that had skipped a call would go unnoticed, and the
        version would mix two steps' weights. Unchanged weights can't be such a mixture, so ranks
        may repeat a call whose outcome they missed.
        """
        if self._group.followers and self._last:
            last_moment, last = self._last
            if moment == last_moment and new.hash != last.hash:
                raise BadWeights(
                    f"version {last.version} is of {moment} too, with other weights: with several"
                    " ranks, give a new step each time that they change"
                )

    async def _recall(self, base: Entry | None) -> None:
        await self._ranks.recall(base)

    async def _upload(
        self, attempt: Attempt, tensors: Tensors, base: Entry | None, labels: dict[str, str]
    ) -> tuple[Manifest, float]:
        """Uploads the version. Returns its manifest, and the approximate share that changed."""
        plan, stores = self._ranks.plan(base), self._session.stores
        # Workers pre-apply a pending version only on a base that has the same layout.
        pending_base = base.attempt if base and self.share.has_head_layout else None
        ranges = len(plan_delta_pieces(plan.layout)) if base else 0
        outline = make_outline(attempt, plan.layout, self._sign) if attempt.version == 1 else b""
        stores.announce(PendingVersion(attempt, pending_base, ranges, outline))

        async def put_manifest(sealed: Sealed) -> tuple[Manifest, float]:
            self._session.mark("code")
            pieces, hashes, changed_bytes = sealed
            manifest = Manifest.make(attempt, base, plan.layout, hashes, pieces, labels, self._sign)
            if pending_base:
                stores.announce(PendingVersion(attempt, pending_base, ranges, seal=manifest.seal))
            await stores.put(attempt, manifest.encoded)
            return manifest, changed_bytes / max(plan.layout.weights.size_bytes, 1)

        return await self._ranks.upload(attempt, tensors, put_manifest)


def _surprise(base: Entry, new: Manifest, changed: float, has_same_layout: bool) -> str | None:
    """Returns a warning if a delta changes nothing or nearly everything, with the likely cause. The
    text follows the words "version N"."""
    if new.hash == base.hash:
        return (
            "changes nothing. Unless the trainer has just resumed, check that the optimizer has"
            " stepped, at a learning rate above zero, that these are the tensors it trains and not"
            " a copy, and that it keeps FP32 masters: BF16 rounds small updates away"
        )
    if changed < _NEARLY_ALL:
        return None
    wide_bytes = sum(it.size_bytes for it in new.layout.tensors if it.dtype.mantissa_bits > 10)
    if not has_same_layout:
        cause = f"Its tensors' names, dtypes or shapes are not those of version {base.version}"
    elif 2 * wide_bytes > new.layout.size_bytes:
        cause = "FP32 shows every update, however small: publish with dtype=torch.bfloat16"
    else:
        cause = "Is it another checkpoint, many steps later, or the learning rate too high?"
    share = new.size_bytes / new.layout.size_bytes
    return f"changes {changed:.0%} of the weights, and takes {share:.0%} of their size. {cause}"
