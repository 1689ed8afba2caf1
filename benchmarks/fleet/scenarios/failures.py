"""Something fails, or turns bad, while a version is on its way."""

import os
import statistics
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import asdict

from benchmarks.fleet import report, turncoat
from benchmarks.fleet.faults import FAULTS, POLL_S, Ambush, Fault, Strike, has_caught_up
from benchmarks.fleet.gauges import bytes_sent_to, kernel_network, nic_bytes, read_log
from benchmarks.fleet.report import Figures, limit
from benchmarks.fleet.run import Round, Run
from benchmarks.fleet.scenarios.steady import warm_up
from weightrelay.errors import BadConfig, Unavailable
from weightrelay.local.launcher import LocalCluster

BAD_WAYS = ("dead", "frozen", "slow", "withholding", "corrupt")
SLOWDOWN = 50
HALF = 0.5


def faults(run: Run) -> Figures:
    return _in_turn(run, [[fault] for fault in FAULTS])


def destroyed(run: Run) -> Figures:
    stores = Fault("upload", "destroy"), Fault("serving", "destroy")
    return _in_turn(run, [[store, Fault("relaying", "destroy")] for store in stores])


def _in_turn(run: Run, by_version: list[list[Fault]]) -> Figures:
    kernel_network(run.cluster)
    if run.profile.relays < 2:
        raise BadConfig("this scenario needs a profile with two relays in a region")
    warm_up(run)
    rows = [row for together in by_version for row in _suffer(run, together)]
    on_the_way = [row for row in rows if row["moment"] in ("upload", "serving", "relaying")]
    worst_s = max(row["time_to_fleet_s"] for row in rows)
    limits = {
        "time_to_fleet_with_a_fault_s": (worst_s, 30),
        "delay_by_a_fault_s": (worst_s - _healthy_s(run), 2),
        "time_to_fleet_without_a_relay_or_store_s": (
            max(row["time_to_fleet_s"] for row in on_the_way),
            10,
        ),
        "rollouts_lost_to_a_fault": (sum(row["refused"] + row["failed"] for row in rows), 0),
        "faults_not_in_mid_transfer": (sum(not row["mid_transfer"] for row in rows), 0),
    }
    return {"faults": rows, "limits": {name: limit(*pair) for name, pair in limits.items()}}


def _healthy_s(run: Run) -> float:
    return statistics.median(each.time_to_fleet_s for each in run.rounds if not each.event)


def _suffer(run: Run, together: list[Fault]) -> list[Figures]:
    """The victims stay down until every other worker serves the version."""
    cluster, number = run.cluster, run.head + 1
    ambushes = [Ambush(cluster, fault, number, run.last_bytes) for fault in together]
    catch_up_s = 0.0

    @contextmanager
    def outage() -> Iterator[None]:
        nonlocal catch_up_s
        run.down.update(*(ambush.suspects for ambush in ambushes))
        for worker in run.down.intersection(run.registry.workers):
            run.registry.send_away(worker, "fault")
        with ExitStack() as stack:
            for ambush in ambushes:
                stack.enter_context(ambush)
            yield
        strikes, restored_at = [ambush.result() for ambush in ambushes], time.monotonic()
        for strike in strikes:
            (run.resume if strike.fault.way == "freeze" else run.start)(strike.victim)
        run.down.clear()
        run.wait_for(run.registry.workers, number)
        victims = [strike.victim for strike in strikes]
        run.wait(
            lambda: next((it for it in victims if not has_caught_up(cluster, it, number)), None),
            f"has not caught up with version {number}",
        )
        catch_up_s = time.monotonic() - restored_at

    done = run.publish("; ".join(f"{fault.way}, {fault.moment}" for fault in together), outage())
    cost = _cost(run, done) | {"catch_up_s": catch_up_s}
    return [_strike(ambush.result(), done) | cost for ambush in ambushes]


def _strike(strike: Strike, done: Round) -> Figures:
    published, moment = done.published, strike.fault.moment
    too_late = strike.committed and moment in ("upload", "commit", "quorum")
    unfinished = moment in ("commit", "quorum") or strike.moved_bytes < published.size_bytes
    return {
        **asdict(strike.fault),
        "victim": strike.victim,
        "struck_after_s": strike.at - published.called_at,
        "moved_share": strike.moved_bytes / published.size_bytes,
        "committed_when_struck": strike.committed,
        "mid_transfer": unfinished and not too_late,
    }


def _cost(run: Run, done: Round) -> Figures:
    published, spent = done.published, done.spent
    start, end = published.called_at, published.called_at + spent.time_s
    outcomes = Counter(
        r.outcome for r in report.owed_an_answer(run) if start < r.answered_at and r.sent_at < end
    )
    return {
        "version": published.number,
        "time_to_fleet_s": done.time_to_fleet_s,
        "refused": outcomes["refused"],
        "failed": outcomes["failed"],
        "link_bytes_ratio": max(report.busy_link_bytes(run, spent).values()) / published.size_bytes,
    }


class ClusterOfTurncoats(LocalCluster):
    """Any of its workers can be told to lie, since nobody knows yet which will be at the top."""

    def node_command(self, name: str) -> list[str]:
        python, *command = super().node_command(name)
        is_worker = self.hosts[name].role == "worker"
        return [python, turncoat.__file__, *command[2:]] if is_worker else [python, *command]


def bad_peers(run: Run) -> Figures:
    warm_up(run)
    healthy_s = _healthy_s(run)
    rows = {}
    for way in BAD_WAYS:
        peer = _fed_by_a_relay(run)
        done = run.publish(f"{way} {peer}", _turned_bad(run, peer, way))
        delay_s = done.time_to_fleet_s - healthy_s
        rows[way] = {"peer": peer, "delay_s": delay_s, **_cost(run, done)}
        run.wait_for(run.registry.workers, run.head)
    limits = {f"delay_by_a_{way}_peer_s": limit(row["delay_s"], 3) for way, row in rows.items()}
    return {"bad_peers": rows, "limits": limits}


def _fed_by_a_relay(run: Run) -> str:
    """The worker that got most of a healthy version from a relay, and so is at a tree's top."""
    cluster = run.cluster
    relays = [relay.name for relay in cluster.cluster.relays_of(cluster.regions[-1])]

    def fed_bytes() -> Counter[str]:
        return sum((Counter(bytes_sent_to(cluster, relay)) for relay in relays), Counter[str]())

    before = fed_bytes()
    run.publish()
    return max(run.registry.workers, key=(fed_bytes() - before).__getitem__)


@contextmanager
def _turned_bad(run: Run, peer: str, way: str) -> Iterator[None]:
    """Just before the publish, so that nobody has had the time to notice."""
    cluster, network = run.cluster, kernel_network(run.cluster)
    bits_per_s, pid = run.profile.nics_bits_per_s["worker"], cluster.pid(peer)
    run.registry.send_away(peer, way)
    match way:
        case "dead":
            cluster.kill(peer)
            yield
            run.start(peer)
        case "frozen":
            cluster.pause(peer)
            yield
            run.resume(peer)
        case "slow":
            network.shape_nic(peer, bits_per_s / SLOWDOWN)
            yield
            network.shape_nic(peer, bits_per_s)
            run.registry.let_back(peer)
        case "withholding" | "corrupt":
            os.kill(pid, turncoat.SIGNALS[way])
            yield
            os.kill(pid, turncoat.SIGNALS["honest"])
            run.registry.let_back(peer)


def dead_publisher(run: Run) -> Figures:
    kernel_network(run.cluster)
    warm_up(run)
    number = run.head + 1
    del run.load.truths[number]  # Any answer from that attempt is now a wrong one.
    stored_share = _kill_half_way(run)
    killed_at = time.monotonic()
    if read_log(run.cluster).version >= number:
        raise Unavailable("the publish was over before it could be killed: use a larger model")
    run.trainer.start()
    run.usage.meters["trainer"].pid = run.trainer.pid
    run.load_next(number)
    first, second = run.publish("after a dead publish"), run.publish()
    figures: Figures = {
        "stored_share": stored_share,
        "from_kill_to_next_publish_s": first.published.called_at - killed_at,
        "next_is_a_delta": first.published.size_bytes < run.rounds[0].published.size_bytes / 2,
        "next": _cost(run, first),
        "next_after_commit_s": max(first.serving_since.values()) - first.published.returned_at,
        "the_one_after": _cost(run, second),
    }
    limits = {"next_version_after_its_commit_s": limit(figures["next_after_commit_s"], 30)}
    return {"dead_publisher": figures, "limits": limits}


def _kill_half_way(run: Run) -> float:
    """Returns the share of a delta that a store had by then."""
    store = run.cluster.cluster.stores[0].name
    before_bytes = nic_bytes(run.cluster, store, "received")

    def stored_share() -> float:
        return (nic_bytes(run.cluster, store, "received") - before_bytes) / run.last_bytes

    with ThreadPoolExecutor(1, "doomed") as thread:
        publishing = thread.submit(run.trainer.publish)
        while stored_share() < HALF and not publishing.done():
            time.sleep(POLL_S)
        run.trainer.kill()
    return stored_share()
