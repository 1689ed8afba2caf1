"""Every snippet in the README and the first steps is run, on a real cluster. One that nothing here
runs fails."""

import os
import re
import shlex
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import weightrelay
from tests.cluster.kit import Trainer, flatten
from tests.deploy.documents import ROOT, Snippet, snippets
from tests.waiting import wait_until
from weightrelay.cli import VERBS
from weightrelay.config import Settings, load_cluster
from weightrelay.local.launcher import LocalCluster
from weightrelay.machine.probe import Probe

PAGES = ("README.md", "docs/first-steps.md")
PROSE = "".join((ROOT / page).read_text() for page in PAGES)
SNIPPETS = [snippet for page in PAGES for snippet in snippets(page)]
SHARDED_TRAINER = """
import torch, weightrelay
from torch.distributed.fsdp import fully_shard
torch.distributed.init_process_group("gloo")
mesh = torch.distributed.init_device_mesh("cpu", (2,))
fsdp_model = fully_shard(torch.nn.Linear(64, 33, bias=False), mesh=mesh)
torch.nn.init.ones_(fsdp_model.weight)
{snippet}
assert future.result().number == 1
torch.distributed.destroy_process_group()
"""


def run(code: str) -> dict[str, Any]:
    """As typed: a snippet is given no names."""
    names: dict[str, Any] = {}
    exec(code, names)
    return names


def shell(code: str) -> list[str]:
    """With weightrelay on PATH only if the snippet puts it there."""
    folders = [each for each in os.get_exec_path() if not Path(each, "weightrelay").exists()]
    return ["env", f"PATH={os.pathsep.join(folders)}", "bash", "-ec", code]


def lab() -> LocalCluster:
    """Smaller than the one that `up` starts."""
    return LocalCluster("lab", 2, 1, Settings(cutoff_s=6.0), relays=1)


@contextmanager
def up() -> Iterator[None]:
    [code] = [it.code for it in SNIPPETS if "weightrelay up " in it.code]
    command = shell(code.replace("weightrelay up ", "exec weightrelay up "))
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any(line.startswith("ready") for line in process.stdout or ())
            yield
        finally:
            process.terminate()


def served_bits() -> bytes | None:
    try:
        with weightrelay.attach("lab/cluster.toml", "eu-worker-1").pin() as weights:
            return flatten(weights.tensors)
    except weightrelay.Stale:
        return None


def make(code: str) -> None:
    """Only planned. tests/local/test_demo.py runs the demo, and CI runs `make test`."""
    for line in code.splitlines():
        command = shlex.split(line, comments=True)
        assert command[0] == "make"
        subprocess.run([*command, "--dry-run"], cwd=ROOT, check=True, capture_output=True)


def start(_: str) -> None:
    with up():
        assert b"weightrelay" in Probe(load_cluster("lab/cluster.toml").monitor or "").ask("/")


def publish_files(code: str) -> None:
    with up():
        printed = subprocess.run(shell(code), check=True, stdout=subprocess.PIPE, text=True).stdout
    assert re.search(r"published version 2 \w+: a delta", printed)
    assert "no promise is at risk" in printed


def publish(code: str) -> None:
    torch = pytest.importorskip("torch")
    with up():
        names = run(code)
        assert names["version"].number == 1
        both = torch.cat([names["model"].bias, names["model"].weight.flatten()])
        bits = both.detach().bfloat16().view(torch.uint8).numpy().tobytes()
        wait_until(lambda: served_bits() == bits, "the model's bits on a worker")


def submit_from_ranks(code: str) -> None:
    pytest.importorskip("torch")
    Path("trainer.py").write_text(SHARDED_TRAINER.format(snippet=code))
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=2"]
    with lab():
        subprocess.run([*torchrun, "--local-addr=127.0.0.1", "trainer.py"], check=True)
        ones = np.full(64 * 33, 0x3F80, np.uint16).tobytes()
        wait_until(lambda: served_bits() == ones, "both ranks' rows on a worker")


def chat(code: str) -> None:
    with up():
        with weightrelay.Publisher("lab/cluster.toml") as publisher:
            publisher.publish({"w": np.arange(1000)})
        workers = [Probe(node.address) for node in load_cluster("lab/cluster.toml").workers]
        wait_until(lambda: all(worker.answers("/readyz") for worker in workers), "version 1")
        reply = run(code)["reply"]
    assert reply.choices[0].message.content
    assert reply.weights_version == 1


def attach(code: str) -> None:
    with lab() as local, closing((trainer := Trainer(local)).publisher):
        local.wait_for_version(trainer.publish().number)
        names = run(f"{code.rstrip()}\n    kept = dict(weights.tensors)")  # inside its block
        assert (flatten(names["kept"]), names["weights"].version) == (
            trainer.history[1].tobytes(),
            1,
        )


# By words that only that snippet has.
RUNNERS: dict[str, Callable[[str], None]] = {
    "make demo": make,
    "weightrelay up ": start,
    "weightrelay synth ": publish_files,
    "publisher.publish(model": publish,
    "publisher.submit(fsdp_model": submit_from_ranks,
    "client.chat.completions.create(": chat,
    "weightrelay.attach(": attach,
}


@pytest.mark.parametrize("snippet", SNIPPETS, ids=lambda it: it.language)
def test_a_snippet_does_what_the_readme_says(
    snippet: Snippet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    Path(".venv").symlink_to(sys.prefix)
    runners = [runner for words, runner in RUNNERS.items() if words in snippet.code]
    assert len(runners) == 1, f"add to RUNNERS a function that runs:\n{snippet.code}"
    runners[0](snippet.code)


def test_every_runner_has_a_snippet_of_its_own() -> None:
    codes = [snippet.code for snippet in SNIPPETS]
    assert {words: sum(words in code for code in codes) for words in RUNNERS} == dict.fromkeys(
        RUNNERS, 1
    )


def test_the_commands_that_its_prose_names_exist() -> None:
    targets = re.findall(r"^([\w-]+):", (ROOT / "Makefile").read_text(), re.MULTILINE)
    assert set(re.findall(r"`make ([\w-]+)", PROSE)) <= set(targets)
    assert set(re.findall(r"`weightrelay (\w+)", PROSE)) <= set(VERBS)
