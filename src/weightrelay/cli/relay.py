from weightrelay.cli.options import Config, DataRoot
from weightrelay.cli.several import Machine, Names, run_nodes
from weightrelay.relay.node import run_relay


def run(
    config: Config, names: Names = None, machine: Machine = None, data_root: DataRoot = None
) -> None:
    """Run a relay, which brings each version into its region once."""
    run_nodes("relay", run_relay, config, data_root, names, machine)
