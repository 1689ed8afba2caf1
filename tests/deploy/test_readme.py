"""Every snippet in README.md is run, on a real cluster. One that nothing here runs fails."""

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
import openai
import pytest

import weightrelay
from tests.cluster.kit import Trainer, flatten, openai_options
from tests.deploy.documents import ROOT, Snippet, snippets
from tests.waiting import wait_until
from weightrelay.cli import VERBS
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster

README = (ROOT / "README.md").read_text()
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


def run(code: str, **given: object) -> dict[str, Any]:
    exec(code, names := {"weightrelay": weightrelay, **given})
    return names


def lab(engine: EngineSettings | None = None) -> LocalCluster:
    """Smaller than the one that `up` starts."""
    return LocalCluster("lab", 2, 1, Settings(cutoff_s=6.0), relays=1, engine=engine)


@contextmanager
def up() -> Iterator[None]:
    [command] = re.findall(r"`(weightrelay up [^`]*)`", README)
    with subprocess.Popen(shlex.split(command), stdout=subprocess.PIPE, text=True) as process:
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


def publish(code: str) -> None:
    torch = pytest.importorskip("torch")
    model = torch.nn.Linear(64, 33, bias=False)
    with up():
        assert run(code, model=model, step=7)["version"].number == 1
        bits = model.weight.detach().bfloat16().view(torch.uint8).numpy().tobytes()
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
    with (
        lab(EngineSettings(kind="standin")) as local,
        closing((trainer := Trainer(local)).publisher),
    ):
        local.wait_for_version(trainer.publish().number)
        with openai.OpenAI(**openai_options(local, "eu-worker-1")) as client:
            names = run(code, client=client, messages=[{"role": "user", "content": "hi"}])
    text, version = names["sample"]
    assert text
    assert version == 1


def attach(code: str) -> None:
    with lab() as local, closing((trainer := Trainer(local)).publisher):
        local.wait_for_version(trainer.publish().number)
        assert run(code, generate=flatten)["sample"] == (trainer.history[1].tobytes(), 1)


# By words that only that snippet has.
RUNNERS: dict[str, Callable[[str], None]] = {
    "make demo": make,
    "publisher.publish(model": publish,
    "publisher.submit(fsdp_model": submit_from_ranks,
    "client.chat.completions.create(": chat,
    "weightrelay.attach(": attach,
}


@pytest.mark.parametrize("snippet", snippets("README.md"), ids=lambda it: it.language)
def test_a_snippet_does_what_the_readme_says(
    snippet: Snippet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    runners = [runner for words, runner in RUNNERS.items() if words in snippet.code]
    assert len(runners) == 1, f"add to RUNNERS a function that runs:\n{snippet.code}"
    runners[0](snippet.code)


def test_every_runner_has_a_snippet_of_its_own() -> None:
    codes = [snippet.code for snippet in snippets("README.md")]
    assert {words: sum(words in code for code in codes) for words in RUNNERS} == dict.fromkeys(
        RUNNERS, 1
    )


def test_the_commands_that_its_prose_names_exist() -> None:
    targets = re.findall(r"^([\w-]+):", (ROOT / "Makefile").read_text(), re.MULTILINE)
    assert set(re.findall(r"`make ([\w-]+)", README)) <= set(targets)
    assert set(re.findall(r"`weightrelay (\w+)", README)) <= set(VERBS)
