"""A real SGLang server on a CPU, with torch's operations in place of its own kernels."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil

from tests.ports import reserved_port
from tests.waiting import wait_until

API_KEY = "a-key"
_ARGUMENTS = (
    *("--device", "cpu", "--attention-backend", "torch_native", "--sampling-backend", "pytorch"),
    *("--max-total-tokens", "16384", "--disable-overlap-schedule"),
    *("--sampling-defaults", "openai"),
)


class Server:
    def __init__(self, model_dir: Path, log_path: Path, *arguments: str) -> None:
        port = reserved_port()
        self.url, self._log_path = f"http://127.0.0.1:{port}", log_path
        self._arguments = ("--model-path", str(model_dir), "--port", str(port), *arguments)
        (secret := log_path.with_name("sglang.yaml")).write_text(f"api-key: {API_KEY}\n")
        self._arguments += ("--config", str(secret))
        self._environment = os.environ | {
            "OMP_NUM_THREADS": "1",
            "SGLANG_SANITIZE_NAN_LOGITS": "1",
            "SGLANG_EXPOSE_OWN_ENV_VARS": "1",
            "SGLANG_FORCE_STREAM_INTERVAL": "1000000000",
            "SGLANG_RETURN_ORIGINAL_LOGPROB": "1",
            "PYTHONPATH": os.pathsep.join([f"{sys.prefix}/sglang", str(Path(__file__).parents[2])]),
        }
        self._process: subprocess.Popen[bytes] | None = None

    def start(self, **environment: str) -> None:
        """Without waiting."""
        command = [
            sys.executable,
            "-m",
            "tests.engines.sglang_launch",
            *_ARGUMENTS,
            *self._arguments,
        ]
        with self._log_path.open("ab") as log:
            self._process = subprocess.Popen(
                command,
                stdout=log,
                stderr=log,
                env=self._environment | environment,
                process_group=0,
            )

    def wait(self) -> None:
        try:
            wait_until(self._is_up, "SGLang to start", 900)
        except AssertionError as error:
            error.add_note(self._log_path.read_text()[-3000:])
            raise

    def forget_loads(self) -> None:
        """It then looks as if no worker had met it yet."""
        self.post("/update_weight_version", {"new_version": "default"})

    def process(self, part: str) -> Any:
        assert self._process is not None
        children = psutil.Process(self._process.pid).children()
        # By the order of their starts, since in some environments it fails to set their titles.
        started = sorted(children, key=lambda it: (it.create_time(), it.pid))
        return dict(zip(("scheduler", "detokenizer"), started[-2:], strict=True))[part]

    @contextlib.contextmanager
    def frozen(self, part: str) -> Iterator[None]:
        """The others go on."""
        (process := self.process(part)).suspend()
        try:
            yield
        finally:
            process.resume()

    def log(self) -> str:
        return self._log_path.read_text()

    def running(self) -> int:
        """How many sequences it is generating."""
        return sum(it["num_running_reqs"] for it in self.get("/v1/loads")["loads"])

    def get(self, route: str) -> Any:
        return self._ask(route, None)

    def post(self, route: str, body: object) -> Any:
        return self._ask(route, json.dumps(body).encode())

    def _ask(self, route: str, body: bytes | None) -> Any:
        headers = {"Authorization": f"Bearer {API_KEY}", "Content-Type": "application/json"}
        request = urllib.request.Request(self.url + route, body, headers)
        with urllib.request.urlopen(request, timeout=60) as reply:
            return json.load(reply)

    def kill(self) -> None:
        if self._process is not None:
            os.killpg(self._process.pid, signal.SIGKILL)
            self._process.wait()
            self._process = None

    def _is_up(self) -> bool:
        assert self._process and self._process.poll() is None, "SGLang has ended"
        with contextlib.suppress(OSError), urllib.request.urlopen(f"{self.url}/health", timeout=60):
            return True
        return False
