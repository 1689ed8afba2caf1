import re
from pathlib import Path
from typing import Annotated

import typer

from weightrelay.cli.options import Config
from weightrelay.config import join_address, load_cluster, split_address
from weightrelay.errors import BadConfig
from weightrelay.machine import etcd
from weightrelay.machine.guard import hold_back
from weightrelay.runtime.logging import start_logging

_LOOPBACK = re.compile(r"127\.|localhost$|::1$")
PARSING = {
    "allow_extra_args": True,
    "ignore_unknown_options": True,
    "help_option_names": ["--help"],  # -h would be found in a flag of etcd's that has one dash.
}


def run(
    data_dir: Annotated[Path, typer.Argument(help="The member's. etcd's flags may follow.")],
    advertise_client_urls: Annotated[
        str, typer.Option(envvar="ETCD_ADVERTISE_CLIENT_URLS", help="As etcd has them.")
    ],
    listen_peer_urls: Annotated[
        str, typer.Option(envvar="ETCD_LISTEN_PEER_URLS", help="As etcd has them.")
    ],
    config: Config = Path("/etc/weightrelay/cluster.toml"),
) -> None:
    """Wait until a member of your own etcd may start from its disk. etcd-guard calls this."""
    start_logging("guard")
    cluster = load_cluster(config)
    address = next((it for it in _addresses(advertise_client_urls) if it in cluster.etcd), None)
    if address is None:
        raise BadConfig(
            f"{config} lists no member at {advertise_client_urls}: advertise that address"
        )
    host = split_address(address)[0]
    places = map(split_address, _addresses(listen_peer_urls))
    ip, port = max(places, key=lambda it: (it[0] == host, not _LOOPBACK.match(it[0])))
    own = etcd.Member(address, address, join_address(host, port), data_dir, cluster.keys_dir, ip)
    hold_back(config, own)


def _addresses(urls: str) -> list[str]:
    return [url.strip().partition("//")[2] for url in urls.split(",")]
