"""What can be done to a fleet once it has version 1. Each scenario returns figures of its own."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from benchmarks.fleet.profiles import Profile
from benchmarks.fleet.report import Figures
from benchmarks.fleet.rough_link import RoughLinks
from benchmarks.fleet.run import Run
from benchmarks.fleet.scenarios import catch_up, failures, spot, steady, tail, uneven
from benchmarks.fleet.weights import Drifting, Synthetic
from weightrelay.local.launcher import LocalCluster
from weightrelay.local.namespaces import Namespaces


@dataclass(frozen=True)
class Scenario:
    about: str
    play: Callable[[Run], Figures]
    adapt: Callable[[Profile], Profile] = steady.undisturbed
    cluster: type[LocalCluster] = LocalCluster
    network: type[Namespaces] = Namespaces
    source: type[Synthetic | Drifting] = Synthetic


SCENARIOS = {
    "steady": Scenario(
        "the profile as it is: deltas, a keyframe over the links, and its churn",
        steady.steady,
        adapt=lambda profile: profile,
    ),
    "folds": Scenario(
        "workers join while keyframes are compacted", steady.steady, steady.for_compactions
    ),
    "curve": Scenario("from 0.5% to 80% changed", steady.curve),
    "uneven": Scenario(
        "concentrated deltas, dense ones, and dense ones in a row", uneven.uneven, uneven.for_uneven
    ),
    "soak": Scenario("500 quick versions of 50 MB: what grows?", steady.soak, steady.for_soak),
    "tail": Scenario(
        "uneven steps among losses, rival traffic, joins and faults; use it with its own profile",
        tail.tail,
        adapt=lambda profile: profile,
        network=RoughLinks,
        source=Drifting,
    ),
    "paused": Scenario("a worker sleeps through 15 versions", catch_up.paused),
    "many-paused": Scenario("a sixth of the workers do", catch_up.many_paused),
    "cut-off": Scenario("a region misses 7 versions", catch_up.cut_off, catch_up.for_cut_off),
    "long-cut-off": Scenario(
        "the same, at the trainer's usual pace",
        partial(catch_up.cut_off, rest=True),
        catch_up.for_cut_off,
    ),
    "join": Scenario("one new worker, then one and all in an empty region", catch_up.join),
    "crowd": Scenario("one region doubles at once", catch_up.crowd, catch_up.for_crowd),
    "wave": Scenario(
        "a third of a region and a relay are replaced", spot.wave, spot.for_one_region
    ),
    "no-inbound": Scenario(
        "few workers, or none, accept connections", spot.no_inbound, spot.for_no_inbound
    ),
    "relay-disks": Scenario("all of a region's relays lose their disks", catch_up.relay_disks),
    "faults": Scenario("each role is frozen, and killed, in mid-transfer", failures.faults),
    "destroyed": Scenario(
        "a store and a relay are lost together, with their disks", failures.destroyed
    ),
    "bad-peers": Scenario(
        "a worker that a relay feeds is dead, frozen, slow or lying",
        failures.bad_peers,
        cluster=failures.ClusterOfTurncoats,
    ),
    "dead-publisher": Scenario("a publish dies half way", failures.dead_publisher),
}
HELP = "\n\n".join(f"{name}: {scenario.about}" for name, scenario in SCENARIOS.items())
