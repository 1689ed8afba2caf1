"""A server that the user has started, with `lasting_server`'s stand-in in the place of vLLM."""

import asyncio
import contextlib
import secrets
import shutil
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, Mock, patch

import aiohttp
import pytest
from aiohttp import test_utils, web
from msgspec.structs import replace

from tests.faults.lasting_server import FakeVllm
from weightrelay.engines.vllm import attached, self_check
from weightrelay.engines.vllm.attached import AttachedVllm
from weightrelay.engines.vllm.self_check import Answer
from weightrelay.errors import BadConfig, Unavailable
from weightrelay.integrations import verdicts
from weightrelay.integrations.vllm import door, gate, wire
from weightrelay.integrations.vllm.wire import AS_STARTED
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.header import encode_header
from weightrelay.weights.layout import Layout, Tensor
from weightrelay.worker.engine import Load, Request, Setup

KEY = "a-key"
LAYOUT = Layout([Tensor("w", DTYPES["U8"], (64,))])


@dataclass
class Lab:
    folder: Path
    vllm: Any
    stack: contextlib.AsyncExitStack
    url: str = ""

    def worker(self, name: str = "one", key: str = KEY, checks: bool = False) -> AttachedVllm:
        (key_file := self.folder / key).write_text(key)
        options = {"url": self.url, "api_key_file": str(key_file), "self_check": checks}
        setup = Setup(
            name, "policy", options, self.folder / name, verdicts_dir=self.folder / "given"
        )
        engine = AttachedVllm(setup)
        self.stack.push_async_callback(engine.close)
        return engine

    async def load(self, worker: AttachedVllm) -> str:
        data, token = secrets.token_bytes(64), secrets.token_hex(8)
        (path := self.folder / token).write_bytes(encode_header(LAYOUT) + data)
        await worker.load(Load(token, 1, "", path, LAYOUT, memoryview(data), self.folder, ()))
        assert await worker.holds(token)
        return token

    async def health(self) -> int:
        async with aiohttp.request("GET", f"{self.url}/health") as reply:
            return reply.status

    @contextlib.asynccontextmanager
    async def abandoned_load(self) -> AsyncIterator[None]:
        (self.folder / "hang-load").touch()
        loading = asyncio.create_task(self.load(self.worker()))
        while not ((self.folder / "half-loaded").exists() or loading.done()):
            await asyncio.sleep(0.01)
        assert loading.cancel()
        try:
            yield
        finally:
            (self.folder / "hang-load").unlink()
        while self.vllm.door._is_loading:
            await asyncio.sleep(0.01)


def in_lab(test: Callable[[Lab], Awaitable[None]]) -> Callable[..., None]:
    async def run(folder: Path) -> None:
        async def handle(http: web.BaseRequest) -> Any:
            return await lab.vllm.handle(http)

        async with test_utils.RawTestServer(handle) as site, contextlib.AsyncExitStack() as stack:
            lab = Lab(folder, FakeVllm(folder, KEY, None), stack, f"http://127.0.0.1:{site.port}")
            await test(lab)

    def wrapped(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        monkeypatch.setattr(door, "time", Mock(monotonic=CLOCK))
        CLOCK.return_value = 0
        asyncio.run(run(tmp_path))

    return wrapped


CLOCK = Mock()


@in_lab
async def test_a_second_worker_is_refused_until_the_first_has_gone(lab: Lab) -> None:
    token = await lab.load(first := lab.worker())
    with pytest.raises(Unavailable, match="in use by one"):
        await lab.load(second := lab.worker("two"))
    assert await first.holds(token)
    await lab.load(lab.worker())  # The first needn't wait after a restart.
    CLOCK.return_value = 20
    await lab.load(second)
    with pytest.raises(Unavailable):
        await anext(first.generate(Request(token, "completions", {"prompt": "hi"})))


@in_lab
async def test_a_load_needs_the_servers_key_and_the_server_needs_one(lab: Lab) -> None:
    with pytest.raises(Unavailable, match="another API key"):
        await lab.load(lab.worker("two", "another-key"))
    await lab.load(lab.worker())
    lab.vllm = FakeVllm(lab.folder, None, None)
    with pytest.raises(Unavailable, match="start it with VLLM_API_KEY"):
        await lab.load(lab.worker())


@in_lab
async def test_without_the_key_only_its_health_can_be_read(lab: Lab) -> None:
    for path in "/metrics", "/tokenize", "/v1/models":
        for key, status in ("", 403), (KEY, 200):
            headers = {"Authorization": f"Bearer {key}"}
            async with aiohttp.request("GET", lab.url + path, headers=headers) as reply:
                assert reply.status == status
    assert await lab.health() == 200


@in_lab
async def test_the_key_cannot_load_other_weights_under_the_workers_token(lab: Lab) -> None:
    token = await lab.load(worker := lab.worker())
    impostor = lab.worker()
    await impostor._examine()
    for told in {await impostor._connection.held() or "", impostor._connection.epoch}:
        (path := lab.folder / "other").write_bytes(encode_header(LAYOUT) + bytes(64))
        await impostor.load(Load(told, 1, "", path, LAYOUT, memoryview(bytes(64)), lab.folder, ()))
        assert not await worker.holds(token)
        with pytest.raises(Unavailable):
            await anext(worker.generate(Request(token, "completions", {"prompt": "hi"})))


@in_lab
async def test_a_server_without_the_flags_is_told_which_it_needs(lab: Lab) -> None:
    lab.vllm = Mock(handle=AsyncMock(return_value=web.Response(status=404)))
    with pytest.raises(Unavailable, match=" ".join(wire.FLAGS)):
        await lab.load(lab.worker())


@in_lab
async def test_no_load_reaches_a_server_that_has_replaced_the_examined_one(lab: Lab) -> None:
    worker, examined, other = lab.worker(), lab.vllm, FakeVllm(lab.folder, KEY, None)
    await lab.load(worker)
    lab.vllm = Mock(handle=lambda it: (other if it.path == wire.LOAD else examined).handle(it))
    with pytest.raises(Unavailable, match="has been restarted"):
        await lab.load(worker)
    lab.vllm, worker._connection.base_hash = other, "of the first server's weights"
    await worker._examine()
    assert not worker._connection.base_hash
    await lab.load(worker)


@in_lab
async def test_a_dead_workers_load_ends_first_and_shows_if_it_hangs(lab: Lab) -> None:
    async with lab.abandoned_load():
        with pytest.raises(Unavailable, match="still on an earlier load"):
            await lab.load(lab.worker())
        assert await lab.health() == 200
        CLOCK.return_value = 61
        assert await lab.health() == 503
    await lab.load(lab.worker())
    assert await lab.health() == 200


@in_lab
async def test_a_model_that_a_load_has_broken_gets_no_other(lab: Lab) -> None:
    await lab.load(worker := lab.worker())
    (lab.folder / "fail-load").touch()
    with pytest.raises(Unavailable, match="out of memory"):
        await lab.load(worker)
    lab.vllm.collective_rpc = AsyncMock(return_value=["loaded", "broken"])
    with pytest.raises(Unavailable, match=r"broken.*restart it"):
        await lab.load(worker)
    assert await lab.health() == 503


@in_lab
async def test_a_server_without_the_workers_shared_memory_is_told_so(lab: Lab) -> None:
    lab.vllm.collective_rpc = AsyncMock(side_effect=[["own"], ["", "No such file"]])
    with pytest.raises(BadConfig, match=r"No such file.*shm_dir"):
        await lab.load(lab.worker())


@in_lab
async def test_a_server_with_another_release_of_ours_is_refused(lab: Lab) -> None:
    start = lab.vllm.door._start
    start.description = replace(start.description, protocol=0)
    with pytest.raises(BadConfig, match="another release"):
        await lab.load(lab.worker())


class _Started(FakeVllm):
    """If it is stale, its answer depends for good on the weights that it started on."""

    def __init__(self, lab: Lab, weights: str, untested: str, is_stale: bool, **told: Any) -> None:
        super().__init__(lab.folder, KEY, None)
        self._said = {"weights": weights, "untested": untested, "unmoved": [], "tensors": {}}
        self._logprob = -2.0 if is_stale and weights == "dummy" else -1.0
        start: Any = self.door._start
        told = {"setup_hash": "setup", "began_on_dummies": weights == "dummy"} | told
        start.description = replace(start.description, **told)

    async def collective_rpc(self, name: str, args: Any = (), kwargs: Any = None) -> list[object]:
        if name == "weightrelay_load" and args != (AS_STARTED,):
            self._said["weights"] = "loaded"
        if name in ("weightrelay_begin", "weightrelay_checksums", "weightrelay_outcome"):
            return await super().collective_rpc(name)
        return [self._said.get(name.removeprefix("weightrelay_"), "")]

    async def probe(self, *_: object) -> Answer:
        return [self._logprob], [self._logprob]


async def start_on(
    lab: Lab, weights: str, untested: str = "NewModel", is_stale: bool = False, **told: str
) -> None:
    """The worker is new too, and has only its disk."""
    lab.vllm = _Started(lab, weights, untested, is_stale, **told)
    with (
        patch.object(attached, "probe", lab.vllm.probe),
        patch.object(self_check, "probe", lab.vllm.probe),
        patch.object(AttachedVllm, "_compare_with_transformers"),  # It is no model of theirs.
    ):
        await lab.load(lab.worker(checks=True))


@in_lab
async def test_an_untested_model_is_served_after_one_start_on_dummies(lab: Lab) -> None:
    await start_on(lab, "own", untested="", setup_hash="a tested one")
    with pytest.raises(BadConfig, match="without --load-format dummy"):
        await start_on(lab, "dummy")
    for _ in range(2):
        with pytest.raises(BadConfig, match="NewModel needs a second start"):
            await start_on(lab, "own")
    with pytest.raises(BadConfig, match="without --load-format dummy"):
        await start_on(lab, "dummy", folder_hash="of a later step")
    await start_on(lab, "dummy")
    await start_on(lab, "own", folder_hash="of a later step")
    with pytest.raises(BadConfig, match="needs a second start"):
        await start_on(lab, "own", setup_hash="of a later release")


@in_lab
async def test_a_new_host_needs_no_second_start_with_the_operators_verdict(lab: Lab) -> None:
    with pytest.raises(BadConfig, match="needs a second start"):
        await start_on(lab, "own")
    await start_on(lab, "dummy")
    (lab.folder / "one/vllm/verdicts").rename(lab.folder / "given")
    for weights in "own", "dummy":
        shutil.rmtree(lab.folder / "one", ignore_errors=True)
        await start_on(lab, weights)
    with pytest.raises(BadConfig, match="needs a second start"):
        await start_on(lab, "own", setup_hash="of other arguments")
    with (
        patch.object(verdicts, "hardware", return_value="another GPU"),
        pytest.raises(BadConfig, match="needs a second start"),
    ):
        await start_on(lab, "own")


@in_lab
async def test_a_model_that_keeps_a_value_from_its_start_is_never_served(lab: Lab) -> None:
    for weights, why in ("own", "second start"), ("dummy", "is wrong"), ("own", "last.*is wrong"):
        with pytest.raises(BadConfig, match=why):
            await start_on(lab, weights, is_stale=True)


@in_lab
async def test_a_core_that_froze_in_the_drain_is_told_while_the_load_waits(lab: Lab) -> None:
    await lab.load(worker := lab.worker())
    thawed = asyncio.Event()
    lab.vllm.is_paused = lab.vllm.pause_generation = lambda **_: thawed.wait()
    with patch.object(gate, "stall_s", lambda _: 0.05):
        loading = asyncio.create_task(lab.load(worker))
        try:
            async with asyncio.timeout(20):
                while not worker.is_stalled():
                    await asyncio.sleep(0.01)
        finally:
            thawed.set()
            await loading
