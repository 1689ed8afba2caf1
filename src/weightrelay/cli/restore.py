import asyncio

from weightrelay.cli.bar import showing_progress
from weightrelay.cli.options import Config
from weightrelay.config import load_cluster
from weightrelay.publisher.restore import restore


def run(config: Config) -> None:
    """Rebuild the version log from the stores, after etcd has lost it or gone back in time."""
    with showing_progress():
        manifest = asyncio.run(restore(load_cluster(config)))
    source = manifest.labels["restored_from"]
    print(f"restored version {source} as version {manifest.version} {manifest.hash}")
