"""What rented GPU hosts do to a region: many go at once, and many accept no inbound connection."""

import statistics
import time
from dataclasses import replace

from benchmarks.fleet import report
from benchmarks.fleet.profiles import Profile
from benchmarks.fleet.report import Figures, limit
from benchmarks.fleet.run import Round, Run
from benchmarks.fleet.scenarios.steady import undisturbed, warm_up
from weightrelay.config import split_address
from weightrelay.errors import BadConfig
from weightrelay.local.namespaces import Namespaces
from weightrelay.protocol.timing import TIMING

_VERSIONS = 3  # that are timed in each case


def for_one_region(profile: Profile) -> Profile:
    return replace(undisturbed(profile), round_trips_s=profile.round_trips_s[-1:])


def for_no_inbound(profile: Profile) -> Profile:
    """A time-to-fleet is only as exact as the rollouts are frequent."""
    return replace(for_one_region(profile), short_every_s=min(profile.short_every_s, 0.2))


def wave(run: Run) -> Figures:
    """Replaces a third of the workers and one relay at once, while the trainer carries on."""
    warm_up(run)
    usual_s = _median_s(run.rounds[1:])
    lost = run.random.sample(run.registry.workers, len(run.registry.workers) // 3)
    relay = run.cluster.cluster.relays[0].name
    for name in lost:
        run.registry.send_away(name, "lost")
    run.each([relay, *lost], run.cluster.wipe)
    absences = [run.registry.send_away(name, "a wave") for name in lost]
    run.each([relay, *lost], run.start)
    rounds = [run.publish("a wave"), *run.publish_until(lambda: not run.registry.returning())]
    run.wait_for(lost, run.head)
    run.publish("after a wave")  # This checks the new workers' bytes.
    figures = report.returns(run, absences)
    figures["survivors_s"] = report.spread(each.time_to_fleet_s for each in rounds)
    limits = {
        "until_serving_s": limit(figures["until_serving_s"]["worst"], 60),
        "survivors_over_usual": limit(_median_s(rounds) / usual_s, 1.2),
    }
    return {"wave": {**figures, "usual_s": usual_s}, "limits": limits}


def no_inbound(run: Run) -> Figures:
    """Closes the port of all but a tenth of the workers to their region, and then of all."""
    if not isinstance(network := run.cluster.network, Namespaces):
        raise BadConfig("this scenario needs network namespaces: run it as root")
    warm_up(run)
    workers, cases, limits = run.registry.workers, dict[str, Figures](), {}
    tenth = len(workers) // 10
    for case, closed, reachable in (
        ("a_tenth", workers[tenth:], tenth),
        ("none", workers[:tenth], 0),
    ):
        for name in closed:  # Its answers to the region are lost, as behind a firewall.
            ip, port = split_address(run.cluster.address(name))
            region = ".".join([*ip.split(".")[:2], "0.0/16"])
            network.inside(name).ip(f"rule add to {region} ipproto tcp sport {port} blackhole")
        for name in workers:
            run.registry.send_away(name, "restarted")
        run.each(workers, run.cluster.kill)
        run.each(workers, run.start)
        run.wait_for(workers, run.head)
        time.sleep(3 * TIMING.stall_s)
        rounds = [run.publish(f"{case} reachable") for _ in range(_VERSIONS)]
        nics = run.profile.nics_bits_per_s
        senders_bits_per_s = run.profile.relays * nics["relay"] + reachable * nics["worker"]
        bits = 8 * len(workers) * statistics.median(it.published.size_bytes for it in rounds)
        cases[case] = {"median_s": _median_s(rounds), "senders_need_s": bits / senders_bits_per_s}
        served = (sum(it.spent.served_bytes.values()) / it.published.size_bytes for it in rounds)
        cases[case]["copies_from_relays"] = list(served)
        limits[f"{case}_over_nics"] = limit(_median_s(rounds) * senders_bits_per_s / bits, 1.3)
    return {"no_inbound": cases, "limits": limits}


def _median_s(rounds: list[Round]) -> float:
    return statistics.median(each.time_to_fleet_s for each in rounds)
