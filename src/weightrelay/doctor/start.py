"""What a node does first when it starts, and exits on. Nothing is loaded, and nothing written."""

from collections.abc import Callable

from weightrelay.config import Cluster, Node, WorkerNode
from weightrelay.doctor.findings import Finding
from weightrelay.errors import BadConfig
from weightrelay.log.high_water_mark import HighWaterMark
from weightrelay.runtime.logging import log_level
from weightrelay.worker.engine import MakeEngine
from weightrelay.worker.engine_node import engines_for

FindEngine = Callable[[str], MakeEngine]


def check_start(cluster: Cluster, node: Node) -> Finding:
    try:
        log_level()
        HighWaterMark(cluster.cluster, cluster.data_dir(node))
    except (BadConfig, OSError) as error:
        return Finding("start", "fail", "the node would exit at once", str(error))
    return Finding("start", "ok", "its variables and its folder suit this cluster")


async def check_engine(cluster: Cluster, node: WorkerNode, find: FindEngine) -> Finding:
    """An engine checks its options as it is made, and starts nothing until its first load."""
    assert cluster.engine is not None
    try:
        for engine in engines_for(cluster, node, find(cluster.engine.kind)):
            await engine.close()
    except Exception as error:  # The engine may be the user's own, and any error ends a worker.
        advice = str(error) if isinstance(error, BadConfig) else f"fix the engine: {error!r}"
        return Finding("engine", "fail", "the worker would exit at once", advice)
    return Finding("engine", "ok", f"{cluster.engine.kind} takes its options")
