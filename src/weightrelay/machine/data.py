"""Where a machine's roles keep their data."""

import os
from collections.abc import Iterable
from functools import reduce
from pathlib import Path

from weightrelay.config import Cluster, Node, load_cluster
from weightrelay.errors import BadConfig
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.log.link_files import LinkFiles
from weightrelay.net.service import lock_folder
from weightrelay.protocol.ancestry import Walk, judge, place_of, recent_links
from weightrelay.protocol.log import LogState
from weightrelay.runtime.writing import make_folder, sync_folder

RUNNING = ".running"  # the folder of `run`'s locks, in its root


def load_for_machine(config: Path, data_root: Path | None) -> Cluster:
    """With the root that `run` uses, as an absolute path."""
    cluster = load_cluster(config, data_root)
    is_set = cluster.data_root != Cluster(cluster="", etcd=[], stores=[]).data_root
    return load_cluster(config, cluster.path_of(cluster.data_root) if is_set else in_home(cluster))


def in_home(cluster: Cluster) -> Path:
    """The default root."""
    state = os.environ.get("XDG_STATE_HOME") or "~/.local/state"
    return Path(state, "weightrelay", cluster.cluster).expanduser().absolute()


def claim_default_root(cluster: Cluster) -> None:
    """Marks the default root with the cluster's id, and refuses a root that has another mark.

    That root is found by the cluster's name alone. A second cluster of that name would otherwise
    start on the first one's log and versions. Raises OSError if the root can't be written.
    """
    if cluster.id is None:
        return
    own = in_home(cluster) / f"cluster-{cluster.id}.id"
    if others := sorted(set(own.parent.glob("cluster-*.id")) - {own}):
        raise BadConfig(
            f"{own.parent} has the data of another cluster that is called {cluster.cluster!r}:"
            f" give this one another name or --data-root, or delete {others[0].name} to use it"
        )
    make_folder(own.parent)
    own.touch()


def check_outside(folder: Path, places: Iterable[Path]) -> None:
    """A machine's folder may be shared or read-only, and operators replace it."""
    for place in places:
        if any(it.resolve().is_relative_to(folder.resolve()) for it in (place, place.parent)):
            raise BadConfig(
                f"{place} is inside the machine's folder, and would be lost when that is replaced:"
                " give a data_root or data_dir outside it, and move any data there first"
            )


def take_over_data(cluster: Cluster, node: Node) -> None:
    """Moves a node's data here from where the other kind of systemd unit kept it.

    A role's own unit has it in ROOT/NAME, and the unit of `run` in ROOT/FOLDER/NAME. Stores that
    changed from one to the other would otherwise all start empty.
    """
    own = cluster.data_dir(node)
    if node.data_dir or any(own.glob("*")):
        return
    root = own.parent
    roots = [it.parent for it in root.glob(f"*/{RUNNING}")]
    roots += [root.parent] if (root / RUNNING).exists() else []
    folders = (it / node.name for it in sorted(roots))
    if not (marks := {it: mark for it in folders if (mark := _mark_in(cluster, it))}):
        return
    latest = reduce(LogState.or_later, marks.values())  # The rest are backups.
    places = " and ".join(map(str, marks))
    other = next(it for it in marks if marks[it] == latest)
    if not all(_descends(latest, it, LinkFiles(other)) for it in marks.values()):
        raise BadConfig(f"{places} have the data of different logs: move the right one to {own}")
    if len(marks) > 1 and not all(it.revision for it in marks.values()):
        raise BadConfig(f"of {places}, one has a damaged mark: move the right one to {own}")
    try:
        with lock_folder(other):
            make_folder(root)
            other.rename(own)
    except OSError as error:
        raise BadConfig(f"{node.name}'s data is in {other}: move it to {own} ({error})") from None
    for parent in (root, other.parent):
        sync_folder(parent)


def _descends(state: LogState, mark: LogState, files: LinkFiles) -> bool:
    """Decides from one folder's links. A mark from before the log had any has only its origin."""
    if not mark.links or not mark.head:
        return not state.is_another_log(mark)
    walk, place = Walk(state), place_of(mark)
    links = walk.take(recent_links(state))
    while links:
        for link in links:
            if (verdict := judge(link, place)) is not None:
                return verdict
        links = [] if walk.segment is None else walk.take(files.read(walk.segment))
    return False


def _mark_in(cluster: Cluster, folder: Path) -> LogState | None:
    try:
        mark = HighWaterMark(cluster.cluster, folder, of_store=True)
    except (BadConfig, NotADirectoryError):  # It is another cluster's, or no node's.
        return None
    # The copy of a damaged mark may be older, so it can't say which folder is the latest.
    seen = mark.seen if mark.caught_up else LogState(cluster.cluster, origin=mark.seen.origin)
    return seen if seen.revision or seen.origin else None
