from weightrelay.cli.options import Config, DataRoot, Name
from weightrelay.config import find_node, load_cluster
from weightrelay.machine.data import take_over_data
from weightrelay.net.service import run_node
from weightrelay.relay.node import run_relay


def run(config: Config, name: Name, data_root: DataRoot = None) -> None:
    """Run a relay, which brings each version into its region once."""
    cluster = load_cluster(config, data_root)
    take_over_data(cluster, find_node(cluster.relays, name))
    run_node(name, run_relay(cluster, name), cluster.settings.stop_timeout_s)
