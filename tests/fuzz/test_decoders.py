import random
import time

import pytest
from hypothesis import given

from tests.fuzz.examples import INPUTS, examples
from tests.fuzz.metered import LONGEST_TURN_S
from tests.fuzz.targets import TARGETS, run
from weightrelay.codec import packing


@pytest.mark.parametrize("name", TARGETS)
@examples(100)
@given(data=INPUTS)
def test_a_decoder_raises_only_its_own_error_and_allocates_little(name: str, data: bytes) -> None:
    began_s = time.thread_time()
    run(name, data)
    assert time.thread_time() - began_s < LONGEST_TURN_S


@pytest.mark.parametrize("name", [name for name, (_, errors) in TARGETS.items() if errors])
def test_the_inputs_get_past_the_checksums_and_are_not_all_accepted(name: str) -> None:
    source, outcomes = random.Random(name), set[bool]()
    for _ in range(5000):
        outcomes.add(run(name, source.randbytes(200)))
        if len(outcomes) == 2:
            return
    pytest.fail(f"every input gave {outcomes}")


@pytest.mark.parametrize("size_bytes", [0, 1 << 20, (1 << 20) + 5000, 20 << 20])
def test_what_shrinks_too_well_is_padded_so_that_it_can_be_unpacked(size_bytes: int) -> None:
    assert packing.unpack(packing.pack(bytes(size_bytes)), size_bytes, "it") == bytes(size_bytes)
