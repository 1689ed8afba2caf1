"""The links, cores and data of a finished run, so that other things can be timed under the same."""

import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Self

from benchmarks.fleet.cores import Cores
from benchmarks.fleet.profiles import PROFILES, Profile
from benchmarks.fleet.weights import Replay, SharedWeights, Synthetic
from weightrelay.errors import BadConfig, WeightRelayError
from weightrelay.local.namespaces import Namespaces, can_make_namespaces
from weightrelay.local.network import Host, ShapedProxy
from weightrelay.local.synth_model import Precision
from weightrelay.local.topology import plan_hosts

_RECORDED = ("size_bytes", "link_bits_per_s", "round_trips_s", "relays", "workers", "rest_s")


class Skipped(WeightRelayError):
    """This machine can't take a measurement."""


@dataclass(frozen=True)
class Conditions:
    profile: Profile
    seed: int
    replay: Path | None
    cores: Cores
    kernel_shaping: bool
    hashes: list[str]  # of the versions to use. The first is only a base, and is not timed.
    folder: Path  # for logs and builds

    @classmethod
    def of(cls, result: Mapping[str, Any], versions: int, folder: Path) -> Self:
        recorded = result["profile"]
        profile = replace(
            PROFILES[recorded["name"]],
            changed=recorded["changed"] or 0.0,
            precision=Precision(recorded["precision"]),
            concentrated_every=recorded["concentrated_every"],
            **{key: recorded[key] for key in _RECORDED},
        )
        return cls(
            profile,
            result["seed"],
            result["replay"] and Path(result["replay"]).absolute(),
            Cores(**result["cores"]),
            result["shaping"]["kernel"],
            hashes_of(result)[: versions + 1],
            folder.absolute(),
        )

    @property
    def hosts(self) -> list[Host]:
        profile = self.profile
        return plan_hosts(len(profile.round_trips_s), profile.workers, profile.relays)

    @property
    def regions(self) -> list[str]:
        return list(dict.fromkeys(host.region for host in self.hosts if host.region))

    @property
    def all_cores(self) -> list[int]:
        return sorted(set(self.cores.of_harness).union(*self.cores.of_host.values()))

    def network(self) -> Namespaces | ShapedProxy:
        link = self.profile.link_bits_per_s, self.profile.round_trips_s
        if not self.kernel_shaping:
            return ShapedProxy(*link)
        if not can_make_namespaces():
            raise Skipped("the run's links were shaped by the kernel, which needs root")
        return Namespaces(*link, self.profile.nics_bits_per_s)

    @contextmanager
    def versions(self) -> Iterator[Iterator[SharedWeights]]:
        """Loads each version in turn, always into the same memory."""
        profile, count = self.profile, len(self.hashes)
        source = Replay(self.replay, count) if self.replay else Synthetic(profile, self.seed, count)

        def checked() -> Iterator[SharedWeights]:
            for expected, _ in zip(self.hashes, source, strict=True):
                if source.weights.hash() != expected:
                    raise BadConfig("this seed no longer gives the result's versions: run it anew")
                yield source.weights

        try:
            yield checked()
        finally:
            os.close(source.weights.fd)


def hashes_of(result: Mapping[str, Any]) -> list[str]:
    """Those of versions 1, 2, 3 and so on, for as long as the result has each."""
    numbered = enumerate(result["versions"], 1)
    return [version["hash"] for number, version in numbered if version["version"] == number]
