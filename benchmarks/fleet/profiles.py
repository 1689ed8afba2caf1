"""The fleets that are measured. Each stands for the full job: 140 GB over 10 Gbps links."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace

import msgspec

from weightrelay.config import Settings
from weightrelay.local.network import ROUND_TRIPS_S, Role
from weightrelay.local.synth_model import Precision

# Each NIC's rate, as a multiple of a link's. At full size they are 25 and 100 Gbps.
NIC_LINKS: dict[Role, float] = {
    "worker": 2.5,
    "relay": 2.5,
    "trainer": 10,
    "store": 10,
    "bucket": 10,
}
# A version comes about every 15 s and not every 90, so rollouts and their deadlines shrink alike.
PACE = 15 / 90
SETTINGS = Settings(
    pin_limit_s=Settings().pin_limit_s * PACE,
    drain_s=Settings().drain_s * PACE,
    # Version 11's keyframe is sent over the links, and version 21's is compacted by the relays.
    keyframe_every=10,
    send_keyframe_every=11,
)


@dataclass(frozen=True, kw_only=True)
class Profile:
    name: str
    size_bytes: int
    link_bits_per_s: float
    links_scale: bool = True  # with the model, when it is given another size
    round_trips_s: tuple[float, ...] = ROUND_TRIPS_S  # one for each region
    relays: int = 2  # in each region
    workers: int  # in each region
    cores: Mapping[Role, int] = field(default_factory=dict)  # for each process; by default one
    versions: int = 26
    changed: float = 0.03
    precision: Precision = Precision.MIXED
    concentrated_every: int = 5  # steps; in those, all the changes are in a few tensors
    rest_s: float = 10.0  # from the fleet's convergence to the next publish
    # Between one worker's short rollouts, and so the resolution of time-to-fleet.
    short_every_s: float = 0.05
    long_rollouts: int = 2  # at once, on each worker
    sample_every_s: float = 0.5  # memory and disk
    shape_control: bool = True  # on NICs. It doesn't shrink with the model, and pieces do.
    frugal: bool = False  # with memory: nodes hand back what they free, at some cost in speed
    bucket: bool = False  # An S3 server keeps the versions, in the trainer's region.
    churn: float = 0.0  # the share of the workers that is replaced at each version
    # Links and NICs are this much faster until the fleet has version 1, which is then no figure.
    first_speedup: float = 10.0
    settings: Settings = SETTINGS
    worst_over_median: float | None = None  # a limit on time-to-fleet, where one is promised

    @property
    def nics_bits_per_s(self) -> dict[Role, float]:
        return {role: links * self.link_bits_per_s for role, links in NIC_LINKS.items()}

    @property
    def full_weights_s(self) -> float:
        """How long the weights would take to cross a link as they are."""
        return self.size_bytes * 8 / self.link_bits_per_s

    def with_settings(self, **values: float) -> "Profile":
        return replace(self, settings=msgspec.structs.replace(self.settings, **values))

    def resized(self, size_bytes: int) -> "Profile":
        scale = size_bytes / self.size_bytes if self.links_scale else 1
        return replace(self, size_bytes=size_bytes, link_bits_per_s=self.link_bits_per_s * scale)


PROFILES = {
    profile.name: profile
    for profile in (
        # One fiftieth of the job, with one core standing for fifty.
        Profile(
            name="standin",
            size_bytes=2_800_000_000,
            link_bits_per_s=200e6,
            workers=3,
            worst_over_median=1.5,
        ),
        # Fan-out and control traffic.
        Profile(
            name="fleet900",
            size_bytes=28_000_000,
            link_bits_per_s=2e6,
            workers=300,
            short_every_s=1.0,
            long_rollouts=1,
            sample_every_s=5.0,
            shape_control=False,
            frugal=True,
            churn=0.05,
        ),
        # Half of 300 versions on half of 32 cores, so that two runs at once take under 15 minutes.
        # The default lease would keep versions too far apart for that. Rollouts are short enough
        # to have left the standby buffer by the next version, as at the real pace.
        Profile(
            name="tail",
            size_bytes=2_000_000_000,
            link_bits_per_s=200e6,
            round_trips_s=ROUND_TRIPS_S[-1:],
            workers=5,
            cores={"trainer": 2},
            versions=151,
            precision=Precision.BF16,
            concentrated_every=0,
            rest_s=0.1,
            sample_every_s=5.0,
            settings=Settings(cutoff_s=8.0, pin_limit_s=1.5, drain_s=0.25, send_keyframe_every=100),
        ),
        # What does not shrink: serial work and memory bandwidth.
        Profile(
            name="slice",
            size_bytes=7_000_000_000,
            link_bits_per_s=10e9,
            links_scale=False,
            round_trips_s=ROUND_TRIPS_S[:1],
            relays=1,
            workers=2,
            versions=6,
            first_speedup=1.0,
            cores={"trainer": 8, "worker": 8},
        ),
    )
}
