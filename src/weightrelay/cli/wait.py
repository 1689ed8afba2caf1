import asyncio
import sys
from typing import Annotated

import typer

from weightrelay.cli.bar import showing_progress
from weightrelay.cli.etcd_keys import open_to_retired_keys
from weightrelay.cli.options import Config
from weightrelay.config import Cluster, load_cluster
from weightrelay.errors import Unavailable
from weightrelay.monitor.collector import open_collector
from weightrelay.monitor.settling import Awaited, unaware, understaffed, unsettled, with_other_keys
from weightrelay.runtime import progress
from weightrelay.runtime.clock import now_s

_LOOK_EVERY_S = 0.5


def run(
    config: Config,
    timeout: Annotated[float, typer.Option(min=0, help="Give up after this many seconds.")] = 1800,
    members: Annotated[
        bool, typer.Option(help="Check that all go by this file's members, at these addresses.")
    ] = True,
    # Lets a procedure go on beside dead workers (a gain that was not measured). It is off since one
    # might come back with the old file. Set it to the number that you know to be gone. See
    # journal/bugs/l11-wait.md.
    lost_workers: Annotated[
        int, typer.Option(min=0, help="Don't wait for this many workers that are out or silent.")
    ] = 0,
) -> None:
    """Wait until the cluster has recovered from a change, and can spare a machine again."""
    with showing_progress():
        version = asyncio.run(
            _settle(load_cluster(config), now_s() + timeout, members, lost_workers)
        )
    # That is no reason to wait, as this is also run between the restarts that end it.
    for warning in open_to_retired_keys(load_cluster(config)):
        print(f"warning: {warning}", file=sys.stderr)
    print(f"settled at version {version}")


async def _settle(
    cluster: Cluster, deadline_s: float, checks_members: bool, lost_workers: int
) -> int:
    version = None  # The first head that is read: a busy trainer's would keep moving away.
    awaited, began_at_s = Awaited(lost_workers), now_s()
    async with open_collector(cluster, is_thorough=True) as collector:
        while True:
            fleet_status, records, has_closed = await asyncio.gather(
                collector.collect(), collector.history(2), collector.has_trainer_closed()
            )
            if version is None and fleet_status.head and not fleet_status.log_error:
                version = fleet_status.head.version
            reasons = list(unsettled(fleet_status, version or 0))
            if checks_members:
                recent = [] if has_closed else records  # They tell what a running trainer goes by.
                reasons += unaware(fleet_status, recent, cluster.members_tag, lost_workers)
            reasons += with_other_keys(fleet_status, collector.keys_tag, await collector.monitors())
            reasons += understaffed(fleet_status, lost_workers)
            reasons += awaited.reasons(fleet_status, now_s() - began_at_s)
            if not reasons:
                return version or 0
            if now_s() > deadline_s:
                more = f"; and {len(reasons) - 3} more" if reasons[3:] else ""
                raise Unavailable(f"fix this before the next step: {'; '.join(reasons[:3])}{more}")
            progress.begin(reasons[0])
            await asyncio.sleep(_LOOK_EVERY_S)
