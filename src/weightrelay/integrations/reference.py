"""Compares an engine's logprobs with those that transformers computes from the very same weights.

An engine may ignore a setting of config.json, or heed one that transformers ignores. Every tensor
then fits, and no list can name all such settings. Rounding differs too, by an amount that depends
on the model. So transformers computes twice, in FP32 and in the weights' own dtype, and the gap
between those two says how far off an engine may be.

`reference_in` runs `reference_model` in an environment that has transformers.
"""

import asyncio
import json
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from statistics import median
from weakref import WeakValueDictionary

import msgspec

from weightrelay.errors import BadConfig
from weightrelay.integrations.fit import ask_python
from weightrelay.integrations.verdicts import Verdicts
from weightrelay.runtime.logging import logger
from weightrelay.weights.hashing import hash_chunk
from weightrelay.worker.engine import Json, Load

# For the median token. A mean would be ruled by the few that rounding sends to another expert.
_LEAST_TOLERANCE, _TIMES_ROUNDING = 0.02, 5
# An engine makes the last of the tokens one by one, with other kernels than read a prompt. They
# are too few to move the median of all, and their own is less sure.
LATER_TOKENS, _LEAST_FOR_LATER, _TIMES_FOR_LATER = 16, 0.1, 10
_TIMEOUT_S = 300  # half of the time that a load has by default


class Question(msgspec.Struct, frozen=True):
    config: Json
    path: str  # of the weights. An adapter among them is left out.
    tokens: list[int]
    adapter: str | None = None  # the path of FP32 factors, with each scale within its B
    # Each host of a replica computes its own layers, from the `states` of the host before it.
    states: str = ""
    is_last: bool = True


class Reference(msgspec.Struct, frozen=True):
    """The logprob of each token after the first."""

    exact: list[float] = []
    rounded: list[float] = []
    unknown: str | None = None  # why transformers can't tell
    may_tell_later: bool = False
    states: str = ""  # in place of the logprobs, from a host that is not the last

    def departure(self, logprobs: list[float]) -> str | None:
        """Says how far these are off, if rounding doesn't explain it."""
        if self.unknown:
            return None
        gaps, roundings = (
            [abs(one - other) for one, other in zip(it, self.exact, strict=True)]
            for it in (logprobs, self.rounded)
        )
        gap, rounding, which = median(gaps), median(roundings), "logprobs"
        if gap <= max(_LEAST_TOLERANCE, _TIMES_ROUNDING * rounding):
            gap, which = median(gaps[-LATER_TOKENS:]), "logprobs after the prompt"
            rounding = max(rounding, median(roundings[-LATER_TOKENS:]))
            if gap <= max(_LEAST_FOR_LATER, _TIMES_FOR_LATER * rounding):
                return None
        return f"its {which} are off by {gap:.3f}, where rounding explains {rounding:.3f}"


async def reference_in(python: str, environment: dict[str, str], asked: Question) -> Reference:
    command = ["-m", "weightrelay.integrations.reference_model"]
    try:
        async with asyncio.timeout(_TIMEOUT_S):
            printed = await ask_python(python, command, msgspec.to_builtins(asked), environment)
        return msgspec.json.decode(printed, type=Reference)
    except (ChildProcessError, msgspec.DecodeError) as error:  # It lacked memory, or overflowed.
        why = str(error)
    except TimeoutError:
        why = f"it took over {_TIMEOUT_S} s on this host's processors"
    return Reference(unknown=why, may_tell_later=True)


@dataclass
class _LastReference:
    """What transformers has last computed for any engine of a host."""

    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    of: object = None
    reference: Reference | None = None


_BY_HOST = WeakValueDictionary[Verdicts, _LastReference]()


class Comparisons:
    """One is made on this host for each setup, which is any JSON. A file remembers that it passed.
    One that failed by accident is made again after the worker's next start."""

    def __init__(self, engine: str, advice: str, verdicts: Verdicts) -> None:
        self._engine, self._advice, self._verdicts = engine, advice, verdicts
        self._made: set[str] = set()
        self._failure: tuple[object, str] = None, ""  # the last: of what, and why
        self._last = _BY_HOST.setdefault(verdicts, _LastReference())

    def is_due(self, setup: object, load: Load) -> bool:
        """Raises if this very version has failed."""
        mark = _mark_of(setup)
        if self._failure[0] == (mark, load.hash):
            raise BadConfig(self._failure[1])
        return mark not in self._made and self._verdicts.find(mark) is None

    async def reference(
        self, asked: Question, load: Load, compute: Callable[[], Awaitable[Reference]]
    ) -> Reference:
        """Computes a reference for one engine of the host at a time, since transformers may take
        most of the free memory. The others get the same result, unless it has an adapter."""
        last, of = self._last, (load.hash, asked)
        async with last.turn:
            if not last.reference or last.of != of or asked.adapter:
                reference = await compute()
                await load.until_written()  # It raises if the buffer has been written meanwhile.
                last.of, last.reference = of, reference
            return last.reference

    def judge(self, setup: object, load: Load, logprobs: list[float], reference: Reference) -> None:
        mark, engine = _mark_of(setup), self._engine
        if reference.unknown:
            logger.warning("%s can't be compared with transformers: %s", engine, reference.unknown)
        if how := reference.departure(logprobs):
            why = (
                f"{engine} computes this model otherwise than transformers: {how}. {self._advice}."
                f" If your trainer agrees with {engine}, set self_check = false"
            )
            self._failure = (mark, load.hash), why
            raise BadConfig(why)
        self._made.add(mark)
        if not reference.may_tell_later:
            self._verdicts.keep(mark)


def _mark_of(setup: object) -> str:
    return hash_chunk(json.dumps(setup).encode()).hex()
