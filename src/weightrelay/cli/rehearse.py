import asyncio
import signal
import tempfile
from pathlib import Path
from statistics import median
from typing import Annotated

import typer

from weightrelay.cli.worker import engine_option, find_engine
from weightrelay.config import EngineSettings, load_cluster
from weightrelay.engines.patches import PATCHED
from weightrelay.engines.rehearsal import Round, rehearse
from weightrelay.errors import BadConfig, WeightRelayError
from weightrelay.runtime.logging import start_logging
from weightrelay.weights.difference import some_of
from weightrelay.worker.engine import MakeEngine, Setup

_NAME = "rehearsal"  # in place of a worker's


def run(
    model: Annotated[
        Path, typer.Argument(exists=True, file_okay=False, help="A Hugging Face folder.")
    ],
    config: Annotated[
        Path | None,
        typer.Option(help="Use the engine of this cluster.toml.", show_default="vLLM"),
    ] = None,
    engine_options: Annotated[
        list[str] | None,
        typer.Option("--engine-option", metavar="KEY=VALUE", help="As in [engine.options]."),
    ] = None,
    changed: Annotated[
        float, typer.Option(min=0, max=0.25, help="The share of the weights that a delta changes.")
    ] = 0.03,
    rounds: Annotated[int, typer.Option(min=1, help="How many deltas to swap in.")] = 3,
    shm_dir: Annotated[
        Path, typer.Option(exists=True, file_okay=False, help="Gets a copy of the model.")
    ] = Path("/dev/shm"),
    data_dir: Annotated[
        Path, typer.Option(help="Gets the engine's log, and what its self-check has found.")
    ] = Path("rehearsal"),
    server: Annotated[
        int, typer.Option(min=0, help="Which of the file's engine.servers to use, from 0.")
    ] = 0,
) -> None:
    """Swap made-up deltas into an engine as patches and in full, and compare the two."""
    settings = load_cluster(config).engine if config else EngineSettings("vllm")
    if settings is None:
        raise BadConfig(f"{config} has no [engine]: add one, or leave out --config")
    servers = settings.options_of(_NAME)
    if server >= len(servers):
        raise BadConfig(f"there is no server {server}: the last is {len(servers) - 1}")
    if len(servers) > 1:
        print(f"Rehearsing on server {server}. There are {len(servers)}: see --server.", flush=True)
    options = servers[server] | dict(map(engine_option, engine_options or ()))
    setup = Setup(_NAME, settings.model, options, data_dir)
    start_logging(setup.worker_name)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The copy must not be left behind.
    with tempfile.TemporaryDirectory(prefix="weightrelay-rehearsal-", dir=shm_dir) as folder:
        (own := Path(folder)).chmod(0o750)  # as a worker's, for a server that its group has started
        done = asyncio.run(_run(find_engine(settings.kind), setup, model, own, changed, rounds))
    for it in done:
        if it.differing_tensors or not it.are_logprobs_equal:
            where = some_of(it.differing_tensors) or "its logprobs"
            raise WeightRelayError(f"a swap ({it.offered}) differed from a full load in {where}")
        if it.offered != PATCHED:
            raise WeightRelayError(f"the engine took no patch ({it.offered})")
    if not any(it.have_tensors_moved or it.have_logprobs_moved for it in done):
        raise WeightRelayError(
            "no delta changed the engine's tensors or logprobs, so nothing was shown: raise"
            " --changed, or use a model with floating-point weights"
        )
    patched_s = median(it.patched_pause_s for it in done)
    full_s = median(it.full_pause_s for it in done)
    print(
        f"Patches are exact. They pause for {patched_s:.3f} s, and full loads for {full_s:.3f} s."
    )


async def _run(
    make_engine: MakeEngine, setup: Setup, model: Path, folder: Path, changed: float, rounds: int
) -> list[Round]:
    done, engine = [], make_engine(setup)
    try:
        async for it in rehearse(engine, model, folder, changed, rounds):
            done.append(it)
            print(_describe(it), flush=True)
    finally:
        await engine.close()
    return done


def _describe(done: Round) -> str:
    how = "patched" if done.offered == PATCHED else "NOT PATCHED"
    equal_count = done.tensor_count - len(done.differing_tensors)
    logprobs = "equal" if done.are_logprobs_equal else "DIFFERENT"
    doubt = "" if done.have_logprobs_moved else ", but as they were before the delta"
    return (
        f"{done.changed_share:.2%} changed, staged in {done.staging_s:.3f} s. Pause:"
        f" {done.patched_pause_s:.3f} s {how}, {done.full_pause_s:.3f} s in full. {equal_count} of"
        f" {done.tensor_count} tensors are equal, and the logprobs are {logprobs}{doubt}."
    )
