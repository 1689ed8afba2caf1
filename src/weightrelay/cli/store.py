from weightrelay.cli.options import Config, DataRoot, Name
from weightrelay.config import find_node, load_cluster
from weightrelay.machine.data import take_over_data
from weightrelay.net.service import run_node
from weightrelay.store.node import run_store


def run(config: Config, name: Name, data_root: DataRoot = None) -> None:
    """Run a store, which keeps published versions safe."""
    cluster = load_cluster(config, data_root)
    take_over_data(cluster, find_node(cluster.stores, name))
    run_node(name, run_store(cluster, name), cluster.settings.stop_timeout_s)
