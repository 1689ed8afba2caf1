"""What an engine's comparison with transformers, and the scrub of its copy, remember."""

import asyncio
import itertools
import sys
from pathlib import Path
from unittest.mock import Mock, patch

from weightrelay.integrations import reference, scrub


def test_a_comparison_that_timed_out_is_made_again_after_a_restart(tmp_path: Path) -> None:
    with patch.object(reference, "_TIMEOUT_S", 0):
        late = asyncio.run(
            reference.reference_in(sys.executable, {}, reference.Question({}, "", []))
        )
    for answer, is_due in (late, True), (reference.Reference([-1], [-1]), False):
        before, after = (reference.Comparisons("it", "", tmp_path) for _ in range(2))
        before.judge("setup", Mock(), [-1], answer)
        assert (before.is_due("setup", Mock()), after.is_due("setup", Mock())) == (False, is_due)


def test_a_parameter_that_the_engine_itself_writes_costs_only_one_load() -> None:
    async def finds_rot(watch: scrub.Scrub) -> bool:
        passes = itertools.count()

        async def read() -> scrub.Checksums:
            return {"restless": next(passes)}

        watch.forget()
        watch.begin(read)
        for _ in range(10):
            await asyncio.sleep(0)
        await watch.end()
        return watch.found_rot

    async def load_twice(watch: scrub.Scrub) -> list[bool]:
        return [await finds_rot(watch) for _ in range(2)]

    with patch.multiple(scrub, _LEAST_REST_S=0, _REST_PER_PASS=0):
        assert asyncio.run(load_twice(scrub.Scrub())) == [True, False]
