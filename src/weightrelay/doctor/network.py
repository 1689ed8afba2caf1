"""The other nodes, as this host finds them."""

import contextlib
import math
import secrets
from ipaddress import ip_address

import msgspec
from rich.filesize import decimal

from weightrelay.config import Cluster, Node, RegionNode, split_address
from weightrelay.doctor.findings import Finding
from weightrelay.errors import BadConfig, Declined, WeightRelayError
from weightrelay.net.client import Client
from weightrelay.net.compatibility import OtherRelease
from weightrelay.net.filler import measure_bits_per_s
from weightrelay.net.hedging import Sources
from weightrelay.net.keyring import Role
from weightrelay.net.server import check_may_listen
from weightrelay.net.transport import bind
from weightrelay.protocol import messages
from weightrelay.protocol.log import LogState, check_follows
from weightrelay.protocol.manifest import Manifest
from weightrelay.protocol.signed_head import NONCE_BYTES, HeadAnswer, HeadQuery, open_answer
from weightrelay.runtime.clock import now_s
from weightrelay.runtime.threads import in_thread
from weightrelay.storage.chain import named_manifest
from weightrelay.storage.remote import Remote
from weightrelay.storage.stores import Stores

TIMEOUT_S = 4.0
# Of the 30 s in which a version is due, the stages after the link and a failover need the rest.
_BRISK_S, _TOO_LONG_S = 5.0, 15.0


async def check_address(cluster: Cluster, client: Client, node: Node) -> Finding:
    address = node.listen or node.address
    try:
        check_may_listen(cluster, address)
        with contextlib.ExitStack() as stack:
            bound = [listener.getsockname()[0] for listener in bind(address, stack)]
    except BadConfig as error:
        if (await _own_status(client, node)).get("name") == node.name:
            return Finding("address", "ok", f"{node.name} is already running at {node.address}")
        text, _, advice = str(error).partition("; ")
        return Finding("address", "fail", text, advice)
    host = split_address(address)[0]
    if host not in ("localhost", *bound) and all(ip_address(at).is_loopback for at in bound):
        text = f"{host} is {bound[0]} on this host, where no other could reach it"
        return Finding("address", "fail", text, "correct /etc/hosts, or set `listen`")
    return Finding("address", "ok", f"{node.name} can listen on {address}")


async def _own_status(client: Client, node: Node) -> dict[str, object]:
    """Asks the node where it listens, since behind a NAT its address may not lead to it."""
    host, port = split_address(address := node.listen or node.address)
    address = {"0.0.0.0": f"127.0.0.1:{port}", "::": f"[::1]:{port}"}.get(host, address)
    client.introduce(address, client.role_at(node.address))
    with contextlib.suppress(WeightRelayError, msgspec.DecodeError):
        reply = await client.request(address, "GET", "/status", timeout_s=TIMEOUT_S)
        return msgspec.json.decode(reply, type=dict[str, object])
    return {}


async def check_inbound(client: Client, node: Node, delta_bytes: int) -> list[Finding]:
    """Reports a running worker that no peer can connect to. Only its peers can show that."""
    status = await _own_status(client, node)
    if status.get("name") != node.name or not status.get("is_unreachable"):
        return []
    sender = "its relays send" if status.get("is_alone") else "another worker sends"
    cost = f" ({decimal(delta_bytes)})" if delta_bytes else ""
    text = f"no peer can connect to {node.address}, so {sender} one more copy of each version{cost}"
    advice = "open that port to the region's workers, on at least one in three of them"
    return [Finding("peers", "warn", text, advice)]


async def check_peer(client: Client, peer: Node) -> Finding:
    began_s = now_s()
    try:
        await client.request(peer.address, "GET", "/readyz", timeout_s=TIMEOUT_S)
    except OtherRelease as error:
        return Finding(peer.name, "fail", str(error), "see the upgrade steps in CHANGELOG.md")
    except Declined as error:
        return Finding(peer.name, "warn", f"unready: {error}", "see `weightrelay status`")
    except WeightRelayError as error:
        return unreachable(peer.name, error)
    return Finding(peer.name, "ok", f"{peer.address} answers in {1e3 * (now_s() - began_s):.0f} ms")


async def check_bucket(cluster: Cluster) -> Finding:
    from weightrelay.storage.bucket import try_bucket

    try:
        await in_thread(None, try_bucket, cluster)
    except WeightRelayError as error:
        advice = "check [bucket] in the configuration, and the AWS_ variables on this host"
        return Finding("bucket", "fail", str(error), advice)
    return Finding("bucket", "ok", "it can be written, listed, read and deleted from")


def unreachable(subject: str, error: WeightRelayError) -> Finding:
    advice = "see that it runs, that DNS and firewalls let this host at it, and that its keys match"
    if "certificate" in str(error):
        advice = "give this host and that one keys/trust and their own keys from the same `init`"
    return Finding(subject, "fail", str(error), advice)


async def read_head(cluster: Cluster, client: Client, sources: Sources) -> Manifest | None:
    """From relays if this is a worker's host, and otherwise from stores."""

    async def ask(relay: str) -> LogState:
        query = HeadQuery(secrets.token_bytes(NONCE_BYTES), 0, urgent=True)
        reply = await client.ask(
            relay, "POST", "/head", messages.encode(query), timeout_s=TIMEOUT_S
        )
        answer = messages.decode(reply, HeadAnswer)
        return open_answer(answer, query.nonce, client.keys.verify_store)

    if client.keys.role is Role.WORKER:
        state = await sources.hedged(ask, hedge_s=0.5)
    else:
        state = await Stores(cluster, client).read_head()
    check_follows(state, LogState(cluster.cluster))
    return await named_manifest(Remote(sources), state.head) if state.head else None


async def check_speed(
    cluster: Cluster, client: Client, source: Node, node: Node | None, delta_bytes: int
) -> Finding:
    peer = Role.RELAY if isinstance(source, RegionNode) else Role.STORE
    region = node.region if isinstance(node, RegionNode) and peer is Role.STORE else ""
    limit = 1e6 * cluster.settings.link_limit_mbit_per_s.get(region, math.inf)
    try:
        speed = await measure_bits_per_s(source.address, client.keys, peer, limit)
    except WeightRelayError as error:
        return Finding("link speed", "warn", f"not measured: {error}", "try again in a moment")
    text, delta_s = f"{speed / 1e6:,.1f} Mbit/s from {source.name}", 8 * delta_bytes / max(speed, 1)
    if delta_bytes:
        text += f": a version of {decimal(delta_bytes)} takes {delta_s:,.1f} s"
    if delta_s <= _BRISK_S:
        return Finding("link speed", "ok", text)
    advice = f"give it {8 * delta_bytes / _BRISK_S / 1e6:,.1f} Mbit/s"
    advice += ", starting with link_limit_mbit_per_s" if speed > 0.8 * limit else ""
    advice += f": a version is due in 30 s, and should spend at most {_BRISK_S:g} of them here"
    return Finding("link speed", "fail" if delta_s > _TOO_LONG_S else "warn", text, advice)
