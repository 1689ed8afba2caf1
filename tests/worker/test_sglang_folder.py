"""SGLang's folder, and finding its process among stand-ins that have its command lines."""

import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.waiting import wait_until
from weightrelay.engines.sglang.folder import Folder, check_unchanged
from weightrelay.errors import BadConfig
from weightrelay.weights.layout import Layout

Start = Callable[[str], int]
LISTEN = """
import socket, sys
with socket.create_server(("127.0.0.1", 0)) as listener:
    print(listener.getsockname()[1], flush=True)
    sys.stdin.read()
"""


@pytest.fixture
def start() -> Iterator[Start]:
    """Takes a command line, and returns the port."""
    with ExitStack() as stack:

        def start(command: str) -> int:
            words, pipe = [sys.executable, "-Sc", LISTEN, *command.split()], subprocess.PIPE
            process = stack.enter_context(subprocess.Popen(words, stdin=pipe, stdout=pipe))
            assert process.stdout
            return int(process.stdout.readline())

        yield start


def replace_config(folder: Path) -> None:
    """Later than any process that runs, by more than the clocks' slack."""
    path, after_s = folder / "config.json", time.time() + 0.3
    wait_until(lambda: path.write_text("{}") and path.stat().st_ctime > after_s, "the clock")


@pytest.mark.parametrize(
    "command",
    [
        "-m sglang.launch_server --config a.yaml",
        "-m sglang.launch_server --tp 2 --config a.yaml --model-path {}",
        "/usr/bin/sglang serve {} --model-type=llm --tp 2",
    ],
)
def test_a_server_that_tells_other_arguments_than_it_was_given_is_found(
    start: Start, tmp_path: Path, command: str
) -> None:
    def check(port: int) -> None:
        told = f"--dtype bfloat16 --model-path {tmp_path} --tp 2"
        check_unchanged(
            tmp_path, {"config.json": b"{}"}, "", {"launch_command": told, "port": port}
        )

    old = start(command.format(tmp_path))
    replace_config(tmp_path)
    check(start(command.format(tmp_path)))
    with pytest.raises(BadConfig, match="restart SGLang"):
        check(old)


@pytest.mark.parametrize("command", ["proxy --config sglang.yaml", "sglang serve /another/model"])
def test_another_program_is_not_taken_for_the_server(
    start: Start, tmp_path: Path, command: str
) -> None:
    start("-m sglang.launch_server --config a.yaml")
    replace_config(tmp_path)
    server = {"launch_command": f"--model-path {tmp_path}", "port": start(command)}
    with pytest.raises(BadConfig, match="restart SGLang"):
        check_unchanged(tmp_path, {"config.json": b"{}"}, "", server)


def test_the_tokens_that_end_a_reply_are_read_from_each_file() -> None:
    files = {
        "generation_config.json": b'{"eos_token_id": [1, 2]}',
        "tokenizer_config.json": b'{"eos_token": {"content": "</s>"}}',
    }
    assert Folder(Path(), files, {"eos_token_id": 0}, Layout([])).end_tokens() >= {0, 1, 2, "</s>"}


def test_model_dir_must_hold_what_the_server_was_started_on(tmp_path: Path) -> None:
    folder = Folder(Path("model_dir"), {"config.json": b"{}"}, {}, Layout([]))
    (tmp_path / "config.json").write_text("{}")
    folder.check_is_the_servers({"model_path": str(tmp_path), "tokenizer_path": f"{tmp_path}/gone"})
    (tmp_path / "config.json").write_text('{"rope_theta": 1}')
    with pytest.raises(BadConfig, match="check model_dir"):
        folder.check_is_the_servers({"model_path": str(tmp_path)})
