"""What we make of a server that has died, is busy, or keeps a cache beyond our reach."""

import asyncio
import contextlib
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web

from tests.waiting import wait_until
from weightrelay.engines.vllm import connection
from weightrelay.engines.vllm import engine as vllm_engine
from weightrelay.engines.vllm import server as vllm_server
from weightrelay.engines.vllm.answers import Exchange
from weightrelay.engines.vllm.loading import VllmRanks
from weightrelay.errors import Rejected, Unavailable
from weightrelay.integrations import asgi
from weightrelay.integrations.vllm import gate, wire
from weightrelay.weights.layout import Layout
from weightrelay.worker.engine import Json, Request, Setup
from weightrelay.worker.serving.asked import count_choices


def vllm(**connectors: object) -> Any:
    config = Mock(**{"kv_transfer_config": None, "ec_transfer_config": None, **connectors})
    call = AsyncMock(side_effect=lambda name, **_: [] if name == "weightrelay_begin" else [""])
    return AsyncMock(errored=False, vllm_config=config, collective_rpc=call)


def status_of_a_load(engine: Any) -> int:
    scope = {"type": "http", "path": wire.LOAD, "app": Mock(state=Mock(engine_client=engine))}
    receive = AsyncMock(return_value={"body": json.dumps({"path": "", "token": "a"}).encode()})
    asyncio.run(asyncio.wait_for(gate.Gate(Mock())(scope, receive, send := AsyncMock()), 20))
    return int(send.call_args_list[0].args[0]["status"])


def test_a_load_fails_when_vllm_s_core_dies_without_answering() -> None:
    async def die(*_: object, **__: object) -> None:
        engine.errored = True
        await asyncio.Event().wait()

    (engine := vllm()).collective_rpc = die
    assert status_of_a_load(engine) == 500


def test_a_swap_does_not_start_the_count_of_a_hung_cores_silence_again(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def hang(**_: object) -> None:
        await asyncio.Event().wait()

    async def run() -> None:
        (server := gate.Gate(Mock()))._token, engine = "a", vllm()
        engine.is_paused = engine.pause_generation = hang
        assert server.health(engine) == 200
        clock.monotonic.return_value = 60
        loading = server._load_unless_it_dies(engine, {"path": "", "token": "b"})
        assert (await asyncio.wait_for(loading, 20))[0] == 500

    monkeypatch.setattr(gate, "time", clock := Mock(monotonic=Mock(return_value=0)))
    asyncio.run(run())


def test_a_ranks_death_is_told_before_vllm_knows_of_it() -> None:
    async def run() -> None:
        (engine := vllm()).collective_rpc.side_effect = lambda name, **_: (
            [(rank.pid, -1), (1 << 30, -1)] if name == "weightrelay_begin" else [""]
        )  # One is on another host.
        await (server := gate.Gate(Mock()))._load(engine, "", "a")
        assert server.health(engine) == 200
        rank.kill()
        os.waitid(os.P_PID, rank.pid, os.WEXITED | os.WNOWAIT)
        assert server.health(engine) == 503

    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as rank:
        asyncio.run(run())


def test_a_server_with_a_cache_that_outlives_a_load_is_refused() -> None:
    assert status_of_a_load(vllm()) == 200
    assert status_of_a_load(vllm(kv_transfer_config=Mock(kv_connector="Any"))) == wire.UNFIT


@pytest.mark.parametrize(
    ("device", "speculation", "status"),
    [("cpu", Mock(), wire.UNFIT), ("cpu", None, 200), ("cuda", Mock(), 200)],
)
def test_a_server_that_speculates_on_a_cpu_is_refused(
    device: str, speculation: object, status: int
) -> None:
    engine = vllm(speculative_config=speculation, device_config=Mock(device_type=device))
    assert status_of_a_load(engine) == status


@pytest.mark.parametrize(
    ("timeout_s", "silent_s", "status"),
    [(60, 20, wire.STALLED), (600, 20, 200), (600, 200, wire.STALLED), (600, 600, 503)],
)
def test_a_raised_step_timeout_lets_a_long_step_go_by_without_refusals(
    monkeypatch: pytest.MonkeyPatch, timeout_s: int, silent_s: int, status: int
) -> None:
    monkeypatch.setattr(gate, "time", Mock(monotonic=lambda: silent_s))
    (server := gate.Gate(Mock()))._ping = Mock(done=lambda: False)
    server.step_timeout_s = timeout_s
    assert server.health(vllm()) == status


def test_streams_with_a_backlog_leave_vllm_s_event_loop_free_to_answer() -> None:
    async def stream(_: object, __: object, send: asgi.Send) -> None:
        for _ in range(20):
            await send({"body": b"data: {}\n\n", "more_body": True})

    async def run() -> None:
        (server := gate.Gate(stream))._token = "a"
        headers, send = [(wire.TOKEN_HEADER.encode(), b"a")], AsyncMock()
        scope = {"type": "http", "path": "/v1/completions", "headers": headers, "app": Mock()}
        streams = asyncio.gather(*(server(scope, AsyncMock(), send) for _ in range(10)))
        await asyncio.sleep(0)
        assert send.call_count == 10  # Each has begun.
        while not streams.done():
            before = send.call_count
            await asyncio.sleep(0)
            assert send.call_count <= before + 1
        assert send.call_count == 200

    asyncio.run(run())


@pytest.mark.parametrize("penalty", ["frequency_penalty", "presence_penalty"])
def test_a_rollout_does_not_go_on_under_a_servers_own_penalty(penalty: str) -> None:
    def decode(body: Json) -> Json:
        exchange: Any = Exchange(Mock(), Request("a", "completions", body))
        rendered = [{"sampling_params": {penalty: body.get(penalty, 0.5)}}]
        exchange._call = AsyncMock(side_effect=[rendered, [[1], [2]], {"choices": [{"text": "a"}]}])
        return dict(asyncio.run(exchange.decode([1], [2])))

    assert decode({penalty: 0}) == decode({penalty: 1}) == {"text": "a"}
    with pytest.raises(Rejected, match=f"the server's own {penalty}"):
        decode({})


@pytest.mark.parametrize(("skips", "given"), [(True, ([1], [2])), (False, ([1, 0], [0, 2]))])
def test_vllm_decodes_only_the_special_tokens_that_its_reply_would_keep(
    skips: bool, given: tuple[list[int], list[int]]
) -> None:
    """Its own decoding keeps them all if it has a parser, whatever the chat."""

    def spell(ids: list[int], skip_special_tokens: bool) -> str:
        return "" if skip_special_tokens and ids == [0] else "a"

    async def call(route: str, body: Json) -> Any:
        if route == wire.UNSKIPPED:
            return await gate._unskipped(Mock(renderer=Mock(tokenizer=Mock(decode=spell))), **body)
        if route.endswith("/render"):
            return {"sampling_params": {"skip_special_tokens": skips}}
        made = body["generate_response"]
        assert made["prompt_token_ids"] == [1, 0]  # A parser may look for its own tokens there.
        return {
            "choices": [{"message": (body["prompt_token_ids"], made["choices"][0]["token_ids"])}]
        }

    exchange: Any = Exchange(Mock(), Request("a", "chat/completions", {}))
    exchange._call = call
    assert asyncio.run(exchange.decode([1, 0], [0, 2])) == {"message": given}


def test_no_request_may_take_the_top_logprobs_of_its_neighbours(tmp_path: Path) -> None:
    async def run() -> None:
        engine = vllm_engine.VllmEngine(Setup("worker", "policy", {}, tmp_path))
        await anext(engine.generate(Request("a", "completions", {"logprob_token_ids": [5]})))

    with pytest.raises(Rejected, match="leave out logprob_token_ids"):
        asyncio.run(run())


def test_a_stream_that_vllm_would_break_off_is_refused(tmp_path: Path) -> None:
    async def run() -> None:
        body = {"prompt": "a", "echo": True, "logprobs": 0, "n": 2, "stream": True}
        engine = vllm_engine.VllmEngine(Setup("worker", "policy", {}, tmp_path))
        await anext(engine.generate(Request("a", "completions", body)))

    with pytest.raises(Rejected, match="leave out stream"):
        asyncio.run(run())


@pytest.mark.parametrize("option", ["kv_transfer_params", "ec_transfer_params"])
def test_a_refused_option_is_refused_in_vllm_xargs_too(tmp_path: Path, option: str) -> None:
    async def run() -> None:
        engine = vllm_engine.VllmEngine(Setup("worker", "policy", {}, tmp_path))
        await anext(engine.generate(Request("a", "completions", {"vllm_xargs": {option: "a"}})))

    with pytest.raises(Rejected, match=f"leave out {option}"):
        asyncio.run(run())


@pytest.mark.parametrize(
    ("prompt", "embeds", "count"),
    [
        (None, "AA==", 2),
        (None, ["AA==", "AA=="], 4),
        ([], ["AA==", "AA=="], 4),
        ([5, 6, 7], "AA==", 4),
        (["a", "b"], ["AA==", "AA=="], 8),
        ("hi", [], 2),
    ],
)
def test_each_prompt_of_embeddings_has_its_own_choices(
    prompt: object, embeds: object, count: int
) -> None:
    body = {"prompt": prompt, "prompt_embeds": embeds}
    assert count_choices("completions", body, Mock(n=2)) == count


def _load_without_patches(monkeypatch: pytest.MonkeyPatch, **fields: object) -> Mock:
    monkeypatch.setattr(VllmRanks, "verdict", AsyncMock(return_value="it is a mock"))
    return Mock(model_layout=Layout([]), patch=None, until_written=AsyncMock(), **fields)


def test_a_warm_up_that_vllm_refuses_fails_no_load(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def post(route: str, **_: object) -> object:
        said = AsyncMock(return_value="too many logprobs")
        status, read = 200 if route == wire.LOAD else 400, AsyncMock(return_value=b"{}")
        return contextlib.nullcontext(Mock(status=status, text=said, read=read))

    monkeypatch.setattr(vllm_engine.VllmEngine, "_model_of", AsyncMock(return_value=(Mock(), None)))
    engine = vllm_engine.VllmEngine(Setup("worker", "policy", {"self_check": False}, tmp_path))
    server = engine._server = Mock(is_warm=False, session=Mock(post=post))
    server.call = AsyncMock(return_value={})
    monkeypatch.setattr(engine, "_server_for", AsyncMock(return_value=server))
    asyncio.run(engine.load(_load_without_patches(monkeypatch, token="new")))
    assert server.is_warm


def test_a_vllm_that_is_busy_right_after_a_load_holds_that_load(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(vllm_engine.VllmEngine, "_model_of", AsyncMock(return_value=(Mock(), None)))
    monkeypatch.setattr(connection, "ANSWER_S", 0.01)
    monkeypatch.setattr(vllm_server.Server, "_start", AsyncMock())
    monkeypatch.setattr(vllm_server.Server, "_ask", lambda _: asyncio.sleep(1000))
    monkeypatch.setattr(vllm_server.Server, "_loop_ticks", Mock(side_effect=range(10)))
    monkeypatch.setattr(vllm_server.Server, "running", True)

    async def run() -> None:
        setup = Setup("worker", "policy", {"self_check": False}, tmp_path)
        engine = vllm_engine.VllmEngine(setup)
        server = engine._server = vllm_server.Server(setup, vllm_server.Options(), {}, "bfloat16")
        reply = Mock(status=200, read=AsyncMock(return_value=b"{}"))
        server.is_warm, loaded = True, contextlib.nullcontext(reply)
        monkeypatch.setattr(server.session, "post", Mock(return_value=loaded))
        monkeypatch.setattr(server, "call", AsyncMock(return_value={}))
        monkeypatch.setattr(engine, "_server_for", AsyncMock(return_value=server))
        await engine.load(
            _load_without_patches(monkeypatch, token="new", path=tmp_path / "weights")
        )
        assert await engine.holds("new")
        await server.session.close()

    asyncio.run(run())


@pytest.mark.parametrize("tensor_count", [0, 20])
def test_a_load_is_waited_for_only_while_vllm_takes_tensors(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, tensor_count: int
) -> None:
    """Each is taken between two of the worker's looks, and then the server freezes."""
    monkeypatch.setattr(vllm_engine.VllmEngine, "_model_of", AsyncMock(return_value=(Mock(), None)))
    monkeypatch.setattr(vllm_engine, "_LEAST_LOAD_STEP_S", 0, raising=False)
    monkeypatch.setattr(vllm_engine, "_LOOK_S", 0.001, raising=False)
    times_ns = [*range(tensor_count), *[tensor_count] * 1000]
    load, server = _load_without_patches(monkeypatch), Mock()
    load.path.parent.stat.side_effect = (Mock(st_mtime_ns=it) for it in times_ns)
    server.session.post.return_value = AsyncMock(__aenter__=lambda _: asyncio.Event().wait())

    async def run() -> None:
        setup = Setup("worker", "policy", {"step_timeout_s": 0.005, "self_check": False}, tmp_path)
        engine = vllm_engine.VllmEngine(setup)
        monkeypatch.setattr(engine, "_server_for", AsyncMock(return_value=server))
        await asyncio.wait_for(engine.load(load), 20)

    with pytest.raises(Unavailable, match="no progress"):
        asyncio.run(run())
    assert server.kill.called and load.path.parent.stat.call_count > tensor_count


def test_a_silent_vllm_is_given_up_only_if_it_is_idle_or_takes_too_long(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A process that spins stands for its event loop."""
    answers, clock = asyncio.Event(), Mock(return_value=0.0)
    monkeypatch.setattr(vllm_server.Server, "_start", AsyncMock())
    monkeypatch.setattr(connection, "now_s", clock, raising=False)

    async def answer(_: web.BaseRequest) -> web.Response:
        await answers.wait()
        return web.Response(text="a")

    async def run() -> None:
        setup = Setup("worker", "policy", {}, tmp_path)
        server = vllm_server.Server(setup, vllm_server.Options(), {}, "bfloat16")
        server._process = subprocess.Popen([sys.executable, "-c", "while True: pass"])
        await (runner := web.ServerRunner(web.Server(answer))).setup()
        try:
            await web.UnixSite(runner, server._socket).start()
            answers.set()
            assert await server.held() == "a"
            wait_until(lambda: server._loop_ticks() > 20, "it to be seen at work")

            answers.clear()
            monkeypatch.setattr(connection, "ANSWER_S", 0.01)
            monkeypatch.setattr(server, "_loop_ticks", ticks := Mock(side_effect=range(10**9)))
            for clock.return_value, held, is_stalled in (0, "a", 0), (20, "a", 1), (60, None, 1):
                assert (await server.held(), server.is_stalled) == (held, is_stalled)
            clock.return_value, ticks.side_effect, ticks.return_value = 0, None, 7
            assert await server.has_failed()
            ticks.side_effect = range(10**9)
            asyncio.get_running_loop().call_later(0.1, answers.set)
            assert not await server.has_failed() and answers.is_set()
        finally:
            answers.set()
            await server.close()
            await runner.cleanup()

    asyncio.run(run())
