"""Deals these tests out so that all of pytest's workers end at about the same time.

Tests that share a server stay together, and go first. A test that starts its own server can go to
any worker, so those fill the gaps near the end. It takes effect with `--dist loadgroup`.
"""

from collections import Counter
from pathlib import Path

import pytest

_STARTING_SERVERS = (
    *("fp8", "sglang", "vllm", "vllm_exactness", "vllm_lora"),
    *("vllm_stages", "vllm_worker"),
)
_WITH_FEW_LONG_TESTS = ("example", "lora_faults", "patching_engines", "trl", "uneven_ranks")
_QUICK = ("small_files", "vllm_corrections", "vllm_settings")


def _place_of(item: pytest.Function) -> tuple[int, str]:
    """Returns when this test's group is dealt, and the name of that group."""
    module = item.path.stem.removeprefix("test_")
    if item.cls:
        return 0, f"{module}.{item.cls.__name__}"
    if module in _WITH_FEW_LONG_TESTS:
        return 1, module
    fixtures = (it for each in item._fixtureinfo.name2fixturedefs.values() for it in each)
    if module in _STARTING_SERVERS and not any(it.scope == "module" for it in fixtures):
        return 3, ""
    return (4 if module in _QUICK else 2), module


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    own = (it for it in items if it.path.parent == Path(__file__).parent)
    places = {it.nodeid: _place_of(it) for it in own if isinstance(it, pytest.Function)}
    sizes = Counter(places.values())
    for item in items:
        if group := places.get(item.nodeid, (0, ""))[1]:
            item.add_marker(pytest.mark.xdist_group(group))

    def turn_of(item: pytest.Item) -> tuple[int, int]:
        place = places.get(item.nodeid, (0, ""))
        return place[0], -sizes[place]

    items.sort(key=turn_of)
