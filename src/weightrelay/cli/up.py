import time
from pathlib import Path
from typing import Annotated, Literal

import typer

from weightrelay.config import BucketSettings, EngineSettings, Settings
from weightrelay.errors import BadConfig
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.network import Loopback, ShapedProxy
from weightrelay.local.topology import MONITOR
from weightrelay.machine.signals import interruptible

WATCH_S = 0.5
DEFAULTS = Settings()


def run(
    folder: Annotated[Path, typer.Option("--dir", help="For cluster.toml, the data and logs.")],
    regions: Annotated[int, typer.Option(min=1, help="Each has two relays.")] = 3,
    workers: Annotated[int, typer.Option(min=0, help="Replicas in each region.")] = 2,
    hosts_per_replica: Annotated[
        int, typer.Option(min=1, help="Split each replica by layer over this many workers.")
    ] = 1,
    # config.py explains `engine` and `bucket`, from journal/gateway.md and journal/bucket.md.
    engine: Annotated[
        str | None,
        typer.Option(help="Serve OpenAI's API with this kind. `standin` takes any weights."),
    ] = None,
    # Shows how versions fare on a slow link (a gain that was not measured). It is off since it only
    # makes things slower. Set it to try your model at your links' rate. See journal/shaping.md.
    link_mbit: Annotated[
        float | None,
        typer.Option(help="Slow each region's link to this many Mbit/s.", show_default="no limit"),
    ] = None,
    lease: Annotated[
        float, typer.Option(help="Seconds without a fresh read until a worker is stale.")
    ] = DEFAULTS.lease_s,
    shm_dir: Annotated[
        Path, typer.Option(help="Needs room for two copies of the model for each worker.")
    ] = Path(DEFAULTS.shm_dir),
    # Runs as real machines do. It is off so that curl and a browser work with no keys, which is
    # safe on loopback, and it costs about a fifth of time-to-fleet. Turn it on to try a client's
    # credentials, or on a machine with users whom you don't trust. See journal/security.md.
    tls: Annotated[
        bool, typer.Option(help="Use TLS, signatures and an API key, as real machines do.")
    ] = False,
    bucket: Annotated[
        str | None,
        typer.Option(help="Keep versions in s3://NAME/PREFIX, or in a `local` SeaweedFS."),
    ] = None,
    bucket_endpoint: Annotated[
        str | None, typer.Option(help="The bucket's server, unless it is Amazon's.")
    ] = None,
) -> None:
    """Run a whole cluster on this machine until stopped. The same DIR resumes it."""
    if not 0 < lease <= 86_400:
        raise BadConfig("give --lease in seconds, above zero and at most a day")
    settings = Settings(cutoff_s=lease, shm_dir=str(shm_dir.absolute()))
    network = Loopback() if link_mbit is None else ShapedProxy(link_mbit * 1e6)
    local = LocalCluster(
        folder,
        regions,
        workers,
        settings,
        network,
        tls=tls,
        hosts_per_replica=hosts_per_replica,
        # The stand-in is for trying things out, which includes attaching to a worker.
        engine=EngineSettings(kind=engine, allow_attach=engine == "standin") if engine else None,
        monitor=True,
        bucket=_bucket(bucket, bucket_endpoint),
    )
    typer.echo(f"starting {len(local.names)} processes ...")
    try:
        with interruptible(), local:
            _introduce(local)
            _watch(local)
    except KeyboardInterrupt:
        typer.echo(f"stopped; the data is kept in {folder}")


def _bucket(url: str | None, endpoint: str | None) -> BucketSettings | Literal["local"] | None:
    if url in (None, "local") and endpoint:
        raise BadConfig("--bucket-endpoint goes with --bucket s3://NAME")
    if url == "local":
        return "local"
    return BucketSettings(url, endpoint) if url else None


def _introduce(local: LocalCluster) -> None:
    for name in local.names:
        typer.echo(f"{name:<14} {local.url(name):<30} pid {local.pid(name)}")
    keys = local.cluster.keys_dir
    login = f" (any name; the password is in {keys / 'client/api-key'})" if keys else ""
    typer.echo(f"page:    {local.url(MONITOR)}{login}")
    typer.echo(f"logs:    {local.dir / 'logs'}")
    typer.echo(f"publish: weightrelay publish WEIGHTS --config {local.config_path}")
    typer.echo("ready; press Ctrl-C to stop")


def _watch(local: LocalCluster) -> None:
    """A node that dies stays dead, so that the cluster can be seen to do without it."""
    alive = local.names
    while True:
        time.sleep(WATCH_S)
        dead = [name for name in alive if not local.running(name)]
        for name in dead:
            typer.echo(f"{name} has exited; its log is {local.log_path(name)}", err=True)
        alive = [name for name in alive if name not in dead]
