from weightrelay.cli.options import Config, DataRoot, Name
from weightrelay.config import load_cluster
from weightrelay.net.service import run_node
from weightrelay.store.node import run_store


def run(config: Config, name: Name, data_root: DataRoot = None) -> None:
    """Run a store, which keeps published versions safe."""
    cluster = load_cluster(config, data_root)
    run_node(name, run_store(cluster, name), cluster.settings.stop_timeout_s)
