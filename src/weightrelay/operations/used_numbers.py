"""Asks the relays which version numbers have been used, for `restore`.

If every store is back from an old disk, only the regions know of later versions. A relay forgets
the head as it restarts, but its history is on its disk, and its workers tell it what they know.
None of it is signed, so it can make `restore` refuse or skip numbers, and never choose the weights.
"""

import asyncio
import contextlib
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar

from weightrelay.codec import packing
from weightrelay.codec.piece import Attempt
from weightrelay.config import RegionNode
from weightrelay.errors import WeightRelayError
from weightrelay.net.client import Client
from weightrelay.protocol import messages
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.reports import (
    HISTORY_VERSIONS,
    MAX_REPORT_BYTES,
    RegistryReport,
    Spreads,
    printable,
)
from weightrelay.runtime.tasks import gather_or_cancel

T = TypeVar("T")

_SLOW_RELAY_S = 10.0  # for each question
_JOINING_S = 3  # By then, the workers have found a relay that has just started.


class Use(NamedTuple):
    """Somebody's word that a number was published."""

    witness: str
    version: int
    hash: str | None = None
    origin: Attempt | None = None  # of its log, if that is known
    has_left: bool = False  # It is a worker that was stopped or forgotten.

    def is_lost_by(self, restored: Manifest, origin: Attempt | None) -> bool:
        """Whether to restore that version would give this one up."""
        if self.has_left or (self.origin and origin and self.origin != origin):
            return False
        is_rival = self.version == restored.version and self.hash not in (None, restored.hash)
        return is_rival or self.version > restored.version


@dataclass
class UsedNumbers:
    uses: list[Use] = field(default_factory=list)
    silent_regions: set[str] = field(default_factory=set)

    @property
    def highest(self) -> int:
        return max((it.version for it in self.uses), default=0)


async def ask_the_relays(client: Client) -> UsedNumbers:
    used = UsedNumbers(silent_regions={relay.region for relay in client.cluster.relays})

    async def get(relay: RegionNode, path: str, kind: type[T]) -> T:
        reply = await client.request(relay.address, "GET", path, timeout_s=_SLOW_RELAY_S)
        plain = packing.unpack(memoryview(reply), MAX_REPORT_BYTES, f"{relay.name}'s answer")
        return messages.decode(plain, kind)

    async def ask(relay: RegionNode) -> None:
        with contextlib.suppress(WeightRelayError):
            path = f"/history/{(1 << 63) - 1}/{HISTORY_VERSIONS}?cluster={client.cluster.cluster}"
            history = await get(relay, path, Spreads)
            used.uses.append(Use(relay.name, history.head, origin=history.origin))
            used.uses += (Use(relay.name, it.version, origin=it.origin) for it in history.spreads)
            report = await get(relay, "/report?all", RegistryReport)
            if report.running_s < _JOINING_S:
                await asyncio.sleep(_JOINING_S - report.running_s)
                report = await get(relay, "/report?all", RegistryReport)
            used.uses += (
                Use(
                    printable(it.name),
                    it.version or it.seen_version,
                    it.hash,
                    has_left=it.state == "stopped",
                )
                for it in (row.condition for row in report.rows)
            )
            used.silent_regions.discard(relay.region)

    await gather_or_cancel(*map(ask, client.cluster.relays))
    return used
