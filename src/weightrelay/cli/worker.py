import importlib
import threading
import tomllib
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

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
from weightrelay.errors import BadConfig, WeightRelayError
from weightrelay.machine.announcing import say_why
from weightrelay.net.service import run_node
from weightrelay.worker.process import run_worker
from weightrelay.worker.unlisted import find_worker, fix_at_version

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

OnlyVersion = Annotated[
    int | None,
    typer.Option(
        "--version", min=1, help="Serve only this version, for evals, apart from the fleet."
    ),
]
EngineOptions = Annotated[
    list[str] | None,
    typer.Option(
        "--engine-option",
        metavar="KEY=VALUE",
        help="With --version: an option in which its engine differs.",
    ),
]

_KINDS = {
    "sglang": "weightrelay.engines.sglang.engine:SglangEngine",
    "standin": "weightrelay.worker.copying_standin:CopyingStandin",
    "transformers": "weightrelay.engines.transformers.engine:TransformersEngine",
    "vllm": "weightrelay.engines.vllm.kinds:make_engine",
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
    version: OnlyVersion = None,
    engine_options: EngineOptions = None,
) -> None:
    """Run a worker, which serves the newest version to rollouts on this host."""
    cluster = load_cluster(config, data_root)
    node = find_worker(cluster, name, region, address, replica=replica, part=part, tensors=tensors)
    if engine_options and not version:
        raise BadConfig("--engine-option goes with --version: set a live worker's under [engine]")
    try:
        make_engine = find_engine(cluster.engine.kind) if cluster.engine else None
        if version:
            given = dict(map(engine_option, engine_options or ()))
            node, options = fix_at_version(cluster, node, version, given)
            make_engine = make_engine and _with_options(make_engine, options)
        restart = threading.Event()
        main = run_worker(cluster, node, make_engine, checkpoint, version, restart.is_set)
        run_node(node.name, main, on_restart=restart.set)
    except Exception as error:
        if not version:  # A worker for one version is no part of the fleet.
            is_expected = isinstance(error, WeightRelayError | OSError)
            say_why(cluster, node, str(error) if is_expected else repr(error))
        raise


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


def engine_option(argument: str) -> tuple[str, Any]:
    """The value is TOML, whose strings need no quotes here."""
    key, _, value = map(str.strip, argument.partition("="))
    if not (key and value):
        raise BadConfig(f"write --engine-option {argument} as KEY=VALUE")
    try:
        return key, tomllib.loads(f"value = {value}")["value"]
    except tomllib.TOMLDecodeError:
        if value.startswith(("[", "{")):
            like = f"""'{key}=["--max-model-len", "4096"]'"""
            raise BadConfig(
                f"--engine-option {argument} is not TOML: quote it like {like}"
            ) from None
        return key, value


def _with_options(make_engine: "MakeEngine", options: dict[str, Any]) -> "MakeEngine":
    return lambda setup: make_engine(replace(setup, options=options))
