"""This module runs a publish on every rank but 0: it offers its tensors and obeys rank 0."""

import asyncio
from typing import NoReturn

from weightrelay.codec.piece import Attempt
from weightrelay.config import Cluster
from weightrelay.errors import FencedMidway, Unavailable, Uncertain, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.protocol import messages
from weightrelay.publisher.fp8.scheme import Scheme
from weightrelay.publisher.previous import Options
from weightrelay.publisher.ranks.group import Group
from weightrelay.publisher.ranks.messages import (
    RESUMING,
    Compare,
    Hashes,
    Offer,
    Order,
    Ready,
    Recall,
    Settle,
    Uploaded,
)
from weightrelay.publisher.ranks.ownership import Holding
from weightrelay.publisher.ranks.place import LEADER
from weightrelay.publisher.share import Share
from weightrelay.publisher.tensors import Tensors
from weightrelay.publisher.version import Version
from weightrelay.runtime.tasks import first_of
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.stores import Stores


class Follower:
    def __init__(self, cluster: Cluster, client: Client, threads: int, group: Group) -> None:
        timeout_s = cluster.settings.publish_timeout_s
        self._client = client
        self._group = group
        self._stores = Stores(cluster, client)
        self.share = Share(self._stores, group, client.keys.sign, threads, timeout_s)
        self.runs = self.share.runs
        # This is the attempt that this rank has finished uploading. Until then, rank 0 can't
        # commit.
        self._uploaded: Attempt | None = None
        # This call has already committed a version, and is repeating it after a resume.
        self._is_repeating = False
        # These are the holdings that rank 0 has accepted, as far as this rank knows.
        self._accepted: list[Holding] | None = None
        self._elsewhere: tuple[str, ...] = ()  # This was sent to rank 0 together with `_accepted`.

    async def open(self, _after_rollback: int | None) -> None:
        """Waits for rank 0 to open, and shares its outcome. Only rank 0 uses the log."""
        await self._group.take_part(asyncio.Future[None]())

    async def close(self) -> None:
        await self._stores.close()
        self.share.close()

    async def publish(self, tensors: Tensors, options: Options) -> Version:
        self._uploaded, self._is_repeating = None, False
        tensors.let_trainer_go()
        try:
            obeying = self._obey(options.moment, tensors, options.scheme)
            return await first_of(self._group.ending(), obeying)
        except FencedMidway:
            raise
        except WeightRelayError as error:
            is_uncertain = isinstance(error, Uncertain)
            if self._is_repeating or (is_uncertain and self._uploaded):
                raise Uncertain(f"the version may or may not be published: {error}") from None
            if is_uncertain:
                raise Unavailable(str(error)) from None
            raise

    async def resume(self, checkpoint: Tensors, scheme: Scheme = ()) -> None:
        await self._group.take_part(self._obey(RESUMING, checkpoint, scheme))

    async def _obey(self, moment: str | None, given: Tensors, scheme: Scheme) -> NoReturn:
        tensors, maxima = await self.share.quantized(given, scheme)
        if tensors.holdings != self._accepted or given.elsewhere != self._elsewhere:
            self._accepted, self._elsewhere = None, given.elsewhere
        holdings = tensors.holdings if self._accepted is None else None
        elsewhere = () if holdings is None else given.elsewhere
        tag = self._client.cluster.members_tag
        reply: Offer | Hashes | Ready | Uploaded
        reply = Offer(
            moment, holdings, tag, scheme, maxima, given.lacking, elsewhere, given.sampled
        )
        while True:
            await self._group.send(LEADER, messages.encode(reply))
            order = messages.decode(await self._group.receive(LEADER), Order).what
            uploaded, self._uploaded = self._uploaded, None
            self._accepted = tensors.holdings
            if isinstance(order, Settle):
                reply = await self.share.settle(order, tensors)
            elif isinstance(order, Compare):
                reply = await self.share.hash_replicas(order, tensors)
            elif isinstance(order, Recall):
                self._is_repeating |= bool(order.head and order.head.attempt == uploaded)
                if order.assignment:
                    await in_thread(None, self.share.take_on, order.assignment)
                if order.is_resuming:
                    await self.share.load(tensors)
                reply = await self.share.recall(order)
            else:
                reply = await self.share.upload(order.attempt, tensors)
                self._uploaded = order.attempt
