"""Which stage of a rotation etcd's members have. They tell that only by whom they admit."""

import ssl
from collections.abc import Iterator

from weightrelay.config import Cluster
from weightrelay.errors import BadConfig
from weightrelay.machine.probe import Probe
from weightrelay.net.authority import Authority


def check_new_keys_are_admitted(cluster: Cluster, authority: Authority) -> None:
    for member in _cut_off(cluster, authority.etcd_context(0), authority.etcd_context(-1)):
        raise BadConfig(
            f"etcd at {member} doesn't admit the new keys: give it keys/trust and restart it, or"
            " give --force to cut it off"
        )


def check_members_have_new_keys(cluster: Cluster, authority: Authority) -> None:
    after = authority.etcd_context(-1, as_if_retired=True)
    for member in _cut_off(cluster, authority.etcd_context(-1), after):
        raise BadConfig(
            f"etcd at {member} still shows its old certificate: give it keys/etcd, or give --force"
            " to cut it off"
        )


def open_to_retired_keys(cluster: Cluster) -> list[str]:
    retired = Authority(cluster).retired_etcd_context() if cluster.keys_dir else None
    return [
        f"etcd at {member} still admits the retired keys: give it keys/trust and restart it"
        for member in cluster.etcd
        if retired and _answers(member, retired)
    ]


def _cut_off(cluster: Cluster, before: ssl.SSLContext, after: ssl.SSLContext) -> Iterator[str]:
    """One that is down reads its files as it starts, which may be between two of the questions."""
    for member in cluster.etcd:
        if not _answers(member, after) and _answers(member, before) and not _answers(member, after):
            yield member


def _answers(member: str, tls: ssl.SSLContext) -> bool:
    return Probe(member, tls).answers("/version")
