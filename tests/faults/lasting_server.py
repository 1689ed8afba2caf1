"""A server that outlives its worker, as a vLLM does that the user starts.

The worker's side, the door and the gate are the real ones. Only vLLM is not: here the stand-in
generates, from a copy of the buffer. It takes the orders of `FrailEngine`, from the same files.
"""

import asyncio
import contextlib
import fcntl
import json
import os
import subprocess
import sys
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast
from unittest.mock import patch

from aiohttp import web

from weightrelay.engines.vllm.attached import AttachedVllm
from weightrelay.engines.vllm.fitness import Model
from weightrelay.errors import Rejected
from weightrelay.integrations.asgi import Message, Receive, Send, body_of, reply
from weightrelay.integrations.vllm import gate, wire
from weightrelay.integrations.vllm.door import Door
from weightrelay.integrations.vllm.wire import PROTOCOL, Description
from weightrelay.weights.header import LENGTH_BYTES
from weightrelay.weights.layout import Layout
from weightrelay.worker.engine import Load, Request, Setup
from weightrelay.worker.standin_engine import StandinEngine

LASTING = "tests.faults.lasting_server:LastingEngine"
SOCKET, PID = "server.socket", "server.pid"  # in the worker's folder

_NAME = "as the user has named it"
_NO_LOAD = Load("", 0, "", Path(), Layout([]), memoryview(b""), Path(), ())


class _Planted(Exception):
    """Any other traceback of the server's goes to its worker's log, and fails a campaign."""


class LastingEngine(AttachedVllm):
    """It also plays the user's launcher, which starts a server whenever there is none."""

    takes_adapters = False

    def __init__(self, setup: Setup) -> None:
        setup.data_dir.mkdir(parents=True, exist_ok=True)
        url = f"unix:/proc/self/fd/{os.open(setup.data_dir, os.O_PATH)}/{SOCKET}"
        super().__init__(replace(setup, options={"url": url, "self_check": False}))

    async def check(self, load: Load) -> None:
        """The stand-in takes any tensors."""

    async def load(self, load: Load) -> None:
        folder = self._setup.data_dir
        with contextlib.suppress(BlockingIOError), (folder / PID).open("ab") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)  # The server inherits it.
            (folder / SOCKET).unlink(missing_ok=True)
            command = [sys.executable, "-m", __name__, str(folder), str(os.getppid())]
            self._process = subprocess.Popen(command, stdout=lock, start_new_session=True)
        while not (folder / SOCKET).exists():
            await asyncio.sleep(0.02)
        await super().load(load)

    async def _base_model(self, load: Load) -> Model:
        return Model({}, {}, load.layout, "bfloat16")

    async def _warm_up(self, token: str) -> None:
        pass


class FakeVllm:
    """Its engine's client and its ranks. It checks no token, so only the gate keeps tags right."""

    errored = False
    renderer = SimpleNamespace(tokenizer=None)
    model_config = SimpleNamespace(hf_text_config=None)
    vllm_config = SimpleNamespace(
        **dict.fromkeys(["kv_transfer_config", "ec_transfer_config", "speculative_config"]),
        device_config=SimpleNamespace(device_type="cpu"),
    )

    def __init__(self, folder: Path, key: str | None = None, uds: str | None = SOCKET) -> None:
        self._folder = folder
        self._weights, self._label = bytearray(), ""
        self._model = StandinEngine(Setup("", "", {}, folder))
        self._requests: dict[str, Request] = {}
        self.door = Door(self._route)
        told = Description(PROTOCOL, os.urandom(8).hex(), model=_NAME)
        self.door._start = cast(Any, SimpleNamespace(description=told))
        self._state = SimpleNamespace(
            engine_client=self,
            args=SimpleNamespace(api_key=[key], uds=uds),
            openai_serving_models=SimpleNamespace(lora_requests={}),
        )

    async def is_paused(self) -> None:
        await self._while("freeze")

    async def pause_generation(self, mode: str, **_: object) -> None:
        await self.abort(list(self._requests) if mode == "abort" else [])
        await self._model.pause()

    async def update_weight_version(self, label: str) -> None:
        self._label = label

    async def resume_generation(self) -> None:
        await self._model.load(replace(_NO_LOAD, token=self._label, data=memoryview(self._weights)))

    async def abort(self, names: list[str]) -> None:
        for name in self._requests.keys() & names:
            self._requests[name].cut.set()

    async def collective_rpc(self, name: str, args: Any = (), kwargs: Any = None) -> list[object]:
        if name == "weightrelay_load":
            await self._copy(Path(args[0]))
        if name == "weightrelay_checksums":
            return [{}]
        answers = {"weightrelay_begin": (os.getpid(), -1), "weightrelay_weights": "loaded"}
        answers |= {"weightrelay_outcome": "{}", "weightrelay_verdict": "it is a stand-in"}
        return [answers.get(name, "")]

    async def handle(self, http: web.BaseRequest) -> web.StreamResponse:
        """As under uvicorn, a call goes on when its client has gone."""
        return await asyncio.shield(self._handle(http))

    async def _handle(self, http: web.BaseRequest) -> web.StreamResponse:
        await self._while("freeze")
        body, response = await http.read(), web.StreamResponse()

        async def receive() -> Message:
            return {"body": body}

        async def send(message: Message) -> None:
            with contextlib.suppress(OSError):
                if "status" in message:
                    response.set_status(message["status"])
                    response.headers.update({k.decode(): v.decode() for k, v in message["headers"]})
                    await response.prepare(http)
                else:
                    write = response.write if message.get("more_body") else response.write_eof
                    await write(message["body"])
                    ended.extend([True] * (not message.get("more_body")))

        ended: list[bool] = []
        headers = [(name.lower(), value) for name, value in http.raw_headers]
        scope = {"type": "http", "path": http.path, "headers": headers}
        await self.door(scope | {"app": SimpleNamespace(state=self._state)}, receive, send)
        if http.transport and not ended:
            http.transport.abort()
        return response

    async def _copy(self, path: Path) -> None:
        """In place and in two halves, so a request that went on meanwhile would be wrong."""
        with path.open("rb") as file:
            start = file.seek(int.from_bytes(file.read(LENGTH_BYTES), "little"), os.SEEK_CUR)
            if (size_bytes := path.stat().st_size - start) != len(self._weights):
                self._weights = bytearray(size_bytes)
            file.readinto((view := memoryview(self._weights))[: size_bytes // 2])
            if (self._folder / "fail-load").exists():
                raise _Planted("out of memory")
            if (self._folder / "hang-load").exists():
                (self._folder / "half-loaded").touch()
                await self._while("hang-load")
            file.readinto(view[size_bytes // 2 :])

    async def _route(self, scope: Message, receive: Receive, send: Send) -> None:
        if not scope["path"].endswith("/completions"):
            await reply(send, 200, "")
            return
        body = json.loads(await body_of(receive))
        assert body["model"] == _NAME
        route, headers = scope["path"].removeprefix("/v1/"), dict(scope["headers"])
        goes_on = wire.ACROSS_HEADER.encode() in headers
        request = Request(self._label, route, body, across_versions=goes_on)
        given = headers[b"x-request-id"].decode()
        name = f"chatcmpl-{given}" if request.is_chat else f"cmpl-{given}-0"
        self._requests[name] = request
        try:
            await self._generate(request, send)
        except Rejected as error:
            await reply(send, 400, str(error))
        finally:
            del self._requests[name]

    async def _generate(self, request: Request, send: Send) -> None:
        first = await anext(answers := self._model.generate(request))
        if not request.is_streamed:
            await reply(send, 200, json.dumps(first))
            return
        await send({"status": 200, "headers": [(b"Content-Type", b"text/event-stream")]})
        answer: object = first
        while answer:
            await send({"body": f"data: {json.dumps(answer)}\n\n".encode(), "more_body": True})
            answer = await anext(answers, None)
        await send({"body": b"data: [DONE]\n\n"})

    async def _while(self, name: str) -> None:
        while (self._folder / name).exists():
            await asyncio.sleep(0.01)


async def _serve(folder: Path, launcher: Path) -> None:
    """It ends with whatever started the worker, or with the worker's disk."""
    own = Path(f"/proc/self/fd/{os.open(folder, os.O_PATH)}")  # A socket's name must be short.
    with contextlib.suppress(OSError):  # The disk may be full.
        (own / PID).write_text(str(os.getpid()))
    await (runner := web.ServerRunner(web.Server(FakeVllm(own).handle, access_log=None))).setup()
    await web.UnixSite(runner, str(own / SOCKET)).start()
    while launcher.exists() and (own / SOCKET).exists() and not (own / "restart").exists():
        await asyncio.sleep(0.05)
    (own / "restart").unlink(missing_ok=True)
    os._exit(0)


if __name__ == "__main__":
    gate.log.addFilter(lambda record: not (record.exc_info and record.exc_info[0] is _Planted))
    # The stand-in puts the spans into its replies itself.
    with patch.multiple(gate, has_spans=lambda: True, sending_spans=contextlib.nullcontext):
        asyncio.run(_serve(Path(sys.argv[1]), Path("/proc", sys.argv[2])))
