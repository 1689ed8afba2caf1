from weightrelay.cli.options import Config, DataRoot
from weightrelay.cli.several import Machine, Names, run_nodes
from weightrelay.store.node import run_store


def run(
    config: Config, names: Names = None, machine: Machine = None, data_root: DataRoot = None
) -> None:
    """Run a store, which keeps published versions safe."""
    run_nodes("store", run_store, config, data_root, names, machine)
