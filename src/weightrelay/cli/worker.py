import importlib
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from weightrelay.cli.options import (
    Config,
    DataRoot,
    LayerPart,
    OwnAddress,
    OwnName,
    Region,
    Replica,
    TensorPattern,
)
from weightrelay.config import load_cluster
from weightrelay.errors import BadConfig
from weightrelay.net.service import run_node
from weightrelay.worker.process import run_worker
from weightrelay.worker.unlisted import find_worker

if TYPE_CHECKING:
    from weightrelay.worker.engine import MakeEngine

# With it a region serves version 1 without waiting for a keyframe to cross the link, and a new host
# fetches only deltas. It is off because only the operator knows the path. Give it wherever hosts
# have the model that the run begins from. See journal/start-from-a-checkpoint.md.
Checkpoint = Annotated[
    Path | None,
    typer.Option(
        "--from",
        envvar="WEIGHTRELAY_FROM",
        readable=False,  # The worker can do without it, and says why it must.
        help="Start from this Hugging Face folder or safetensors file, and fetch only the rest.",
    ),
]

_KINDS = {
    "sglang": "weightrelay.integrations.sglang:SglangEngine",
    "standin": "weightrelay.worker.standin_engine:StandinEngine",
    "transformers": "weightrelay.integrations.transformers.engine:TransformersEngine",
    "vllm": "weightrelay.integrations.vllm.kinds:make_engine",
}


def run(
    config: Config,
    name: OwnName = None,
    region: Region = None,
    address: OwnAddress = None,
    data_root: DataRoot = None,
    replica: Replica = None,
    part: LayerPart = None,
    tensors: TensorPattern = None,
    checkpoint: Checkpoint = None,
) -> None:
    """Run a worker, which serves the newest version to rollouts on this host."""
    cluster = load_cluster(config, data_root)
    node = find_worker(cluster, name, region, address, replica=replica, part=part, tensors=tensors)
    make_engine = find_engine(cluster.engine.kind) if cluster.engine else None
    run_node(node.name, run_worker(cluster, node, make_engine, checkpoint))


def engine_path(kind: str) -> tuple[str, str]:
    module, _, name = _KINDS.get(kind, kind).partition(":")
    if not (module and name):
        raise BadConfig(f"set the engine's kind to {', '.join(_KINDS)} or your own module:function")
    return module, name


def find_engine(kind: str) -> "MakeEngine":
    module, name = engine_path(kind)
    try:
        make_engine: MakeEngine = getattr(importlib.import_module(module), name)
    except (ImportError, AttributeError) as error:
        raise BadConfig(f"the engine {kind!r} can't be imported: install it ({error})") from None
    return make_engine
