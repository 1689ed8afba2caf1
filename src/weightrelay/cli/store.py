from weightrelay.cli.options import Config, DataRoot, Name
from weightrelay.config import load_cluster
from weightrelay.net.service import run_node
from weightrelay.store.node import run_store


def run(config: Config, name: Name, data_root: DataRoot = None) -> None:
    """Run a store, which keeps published versions safe."""
    run_node(name, run_store(load_cluster(config, data_root), name))
