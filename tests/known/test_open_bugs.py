"""The known issues. Each script in `scripts/` shows one on real or simulated nodes.

A script exits with 1 while its bug shows, with 0 once the system behaves, and with 2 if it has
failed by itself, which fails the test. The fix of a bug replaces its script with a quick test.
"""

import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

ROOT = Path(__file__).parents[2]
SCRIPTS = Path(__file__).parent / "scripts"
NEEDS_ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="shaping a link needs root")


class BugShows(Exception):
    pass


def bug(name: str, script: str, *, always_shows: bool = True, needs_root: bool = False) -> Any:
    marks = [pytest.mark.xfail(strict=always_shows, raises=BugShows, reason=name)]
    marks += [NEEDS_ROOT] * needs_root
    return pytest.param(script, id=f"{name}-{script}", marks=marks)


BUGS = [
    pytest.param(
        "under_a_link_limit_one_slow_relay_still_makes_a_dense_delta_late", marks=NEEDS_ROOT
    ),
    bug("T22", "deltas_cross_a_very_slow_link_twice", always_shows=False, needs_root=True),
    bug("T22", "deltas_cross_a_very_slow_link_twice --largest", needs_root=True),
    # The case that first showed T22, which is fixed.
    pytest.param("deltas_cross_a_very_slow_link_twice --300", marks=NEEDS_ROOT),
    pytest.param("a_full_link_makes_reads_of_the_head_too_slow", marks=NEEDS_ROOT),
    bug("T30", "a_full_link_makes_reads_of_the_head_too_slow --short-lease", needs_root=True),
    pytest.param("a_page_in_view_makes_an_idle_link_busy", marks=NEEDS_ROOT),
    bug("BBR", "without_bbr_a_lossy_link_makes_a_delta_late", needs_root=True),
    bug("T11", "at_full_size_a_returning_worker_misses_its_90_s"),
]


@pytest.mark.timeout(900)
@pytest.mark.parametrize("script", BUGS)
def test_the_system_keeps_its_promise(script: str) -> None:
    name, *arguments = script.split()
    command = [sys.executable, f"{SCRIPTS}/{name}.py", *arguments]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=False)
    # Python itself exits with 1 if a script can't even be imported, but then nothing is printed.
    if done.returncode == 1 and done.stdout:
        raise BugShows(done.stdout.splitlines()[-1])
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.xfail(strict=True, raises=BugShows, reason="the pump needs a binding of cryptography")
def test_tls_works_with_only_what_cryptography_documents() -> None:
    binding = "cryptography.hazmat.bindings.openssl.binding"
    program = f"import sys; sys.modules[{binding!r}] = None; import weightrelay.net.tls"
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, check=False)
    if binding.encode() in done.stderr:
        raise BugShows("it can't be imported")
    assert done.returncode == 0, done.stderr
