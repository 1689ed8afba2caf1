"""A trainer that gives BF16, whose workers must hold the reference's FP8."""

from dataclasses import replace
from typing import Any

from ml_dtypes import bfloat16

from tests.publisher.fp8_reference import ANY_WIDTH, quantized
from tests.simulation.roles import RealFleet
from weightrelay.publisher.fp8.scheme import scheme_of
from weightrelay.publisher.leader import Leader
from weightrelay.publisher.previous import Options
from weightrelay.publisher.tensors import Arrays
from weightrelay.publisher.version import Version

_FINITE = 0xBFFF


class Quantizing(RealFleet):
    async def _publish(self, leader: Leader, bits: dict[str, Any]) -> None:
        self._given = {
            f"h.0.{name}.o_proj.weight": (it & _FINITE).view(bfloat16).reshape(4, -1)
            for name, it in bits.items()
        }
        await super()._publish(leader, quantized(self._given, self._given))

    async def _call(self, leader: Leader, weights: Arrays, options: Options) -> Version:
        options = replace(options, scheme=scheme_of(ANY_WIDTH))
        return await leader.publish(Arrays(self._given), options)
