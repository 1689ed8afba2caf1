"""The folder of a cluster on this machine."""

import secrets
from pathlib import Path

from weightrelay.config import Cluster, load_cluster, parse_cluster
from weightrelay.errors import BadConfig

_NAME_PREFIX = "local-"


def cluster_name(config_path: Path) -> str:
    """That of the cluster which ran here before, or a new one."""
    if not config_path.exists():
        return _NAME_PREFIX + secrets.token_hex(4)
    name = load_cluster(config_path).cluster
    if not name.startswith(_NAME_PREFIX):
        raise BadConfig(f"{config_path} describes another cluster: choose another folder")
    return name


def write_config(path: Path, cluster: Cluster) -> None:
    """Scripts wait for the file to appear, so it appears whole."""
    partial = path.with_suffix(".partial")
    parse_cluster(text := cluster.to_toml(), path)  # A bad one would block the next start too.
    partial.write_text(text)
    partial.replace(path)
