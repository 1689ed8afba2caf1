"""The gateway, through the official client, on real clusters."""

import asyncio
import json
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from typing import Any
from urllib.request import Request, urlopen

import numpy as np
import openai
import pytest

import weightrelay
from tests.cluster.kit import Trainer, flip_byte, http, newest_buffer, openai_options
from tests.faults.engine import FRAIL, FRAIL_MAPPING, ROUTED
from tests.faults.reference import text_of
from tests.waiting import wait_until
from weightrelay import segments
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.machine.probe import Probe
from weightrelay.weights.adapter import CONFIG_TENSOR

# The client warns of the completions route, which every engine has and RL depends on.
pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

WORKER = "us-worker-1"
ENDLESS: dict[str, Any] = {"max_tokens": 16_000, "token_interval_s": 0.02}
HI: list[Any] = [{"role": "user", "content": "hi"}]


class Lab:
    def __init__(self, local: LocalCluster) -> None:
        self.local = local
        self.trainer = Trainer(local, size_bytes=1_000_000)
        self.client = openai.OpenAI(**openai_options(local, WORKER), max_retries=0, timeout=60)
        self.folder = local.data_dir(WORKER)
        self.hashes: dict[int, str] = {}

    def publish(self) -> int:
        version = self.trainer.publish()
        self.hashes[version.number] = version.hash
        return version.number

    def advance(self) -> int:
        self.local.wait_for_version(version := self.publish())
        return version

    def ask(self, stream: bool = False, **options: object) -> Any:
        options = {"return_token_ids": True} | options
        return self.client.completions.create(
            model="policy", prompt="hi", stream=stream, extra_body=options
        )

    def assert_sound(self, parts: list[Any], prompt: str = "hi") -> int:
        """Of one reply's chunks, or the reply. Gives its version."""
        [(version, hash)] = {(part.weights_version, part.weights_hash) for part in parts}
        assert hash == self.hashes[version]
        ids = [i for part in parts for c in part.choices[:1] for i in getattr(c, "token_ids", [])]
        assert ids == self.trainer.expected_tokens(version, prompt, len(ids))
        return int(version)

    def status(self) -> dict[str, Any]:
        return self.local.status(WORKER)

    def wait_for_refusal(self, words: str) -> None:
        wait_until(lambda: words in (self.status()["reason"] or ""), f"a refusal: {words}")
        assert self.status()["state"] == "stale"
        assert http(self.local, WORKER, "/readyz").status == 503
        with pytest.raises(openai.InternalServerError) as refusal:
            self.ask()
        assert (refusal.value.status_code, refusal.value.code) == (503, "stale")
        assert refusal.value.response.headers["Retry-After"]
        assert words in refusal.value.message

    def wait_for_engine(self, what: str, value: int) -> None:
        wait_until(lambda: (self.folder / what).read_text() == str(value), f"{what}: {value}")

    @contextmanager
    def fault(self, name: str) -> Iterator[None]:
        (self.folder / name).touch()
        try:
            yield
        finally:
            (self.folder / name).unlink()

    def pinned_version(self) -> int:
        with weightrelay.attach(self.local.config_path, WORKER).pin() as weights:
            return weights.version

    def build(self) -> int:
        """Publishes a version, and waits until the buffers have it."""
        version = self.publish()
        wait_until(lambda: self.status()["buffer_version"] == version, f"version {version}")
        return version

    def rot(self) -> None:
        path = newest_buffer(self.local, WORKER)
        flip_byte(path, path.stat().st_size - 9)


@contextmanager
def running(
    folders: pytest.TempPathFactory, engine: EngineSettings, drain_s: float = 1.0
) -> Iterator[Lab]:
    settings = Settings(cutoff_s=3.0, drain_s=drain_s, scrub_pause_s=0.5)
    with LocalCluster(folders.mktemp("cluster"), 1, 1, settings, engine=engine) as local:
        lab = Lab(local)
        with lab.trainer.publisher, lab.client:
            lab.advance()
            yield lab
        assert "Traceback" not in local.log_path(WORKER).read_text()


def test_the_api_is_openais_with_tags(tmp_path_factory: pytest.TempPathFactory) -> None:
    with running(tmp_path_factory, EngineSettings("standin", wait_s=3, allow_attach=True)) as lab:
        for check in (
            _completions,
            _chat,
            _models,
            _decoding,
            _errors,
            _costly_bodies,
            _slow_bodies,
            _other_routes,
            _minimum_version,
            _named_versions,
            _versions_in_the_models_name,
            _steps_and_runs,
        ):
            check(lab)


def test_an_engine_s_own_last_chunk_reaches_the_client(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings("tests.faults.engine:TrailingEngine")) as lab:
        *_, last = lab.ask(stream=True, max_tokens=2)
        for reply in (last, lab.ask(max_tokens=2)):
            assert reply.to_dict().get("sglext") == {"routed_experts": "AAAA"}
        assert last.usage is None


def test_a_stalled_engine_gets_no_new_rollouts_and_loses_none(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL)) as lab:
        with lab.ask(stream=True, **ENDLESS), lab.fault("stall"):
            lab.wait_for_refusal("no progress")
            lab.wait_for_engine("running", 1)
        lab.local.wait_for_version(1)
        assert lab.assert_sound([lab.ask(max_tokens=2)]) == 1


def _completions(lab: Lab) -> None:
    raw = lab.client.completions.with_raw_response.create(
        model="policy", prompt="hi", max_tokens=5, n=2, extra_body={"return_token_ids": True}
    )
    assert (raw.headers["X-Weights-Version"], raw.headers["X-Weights-Hash"]) == ("1", lab.hashes[1])
    reply: Any = openai.types.Completion.model_validate_json(raw.text)
    assert lab.assert_sound([reply]) == 1
    text = text_of(lab.trainer.expected_tokens(1, "hi", 5))
    assert [(c.text, c.finish_reason) for c in reply.choices] == [(text, "length")] * 2
    assert reply.usage and reply.usage.completion_tokens == 10

    stream = lab.ask(stream=True, max_tokens=5)
    assert stream.response.headers["X-Weights-Hash"] == lab.hashes[1]
    chunks = list(stream)
    assert lab.assert_sound(chunks) == 1
    assert "".join(chunk.choices[0].text for chunk in chunks) == text


def _chat(lab: Lab) -> None:
    create = lab.client.chat.completions.create
    text = text_of(lab.trainer.expected_tokens(1, "user: hi\nassistant:", 4))
    reply = create(model="policy", messages=HI, max_completion_tokens=4)
    openai.types.chat.ChatCompletion.model_validate(reply.to_dict())
    assert (reply.choices[0].message.role, reply.choices[0].message.content) == ("assistant", text)
    assert lab.assert_sound([reply]) == 1

    options: Any = {"max_tokens": 4, "stream_options": {"include_usage": True}}
    *chunks, last = create(model="policy", messages=HI, stream=True, **options)
    assert "".join(chunk.choices[0].delta.content for chunk in chunks) == text
    assert last.usage.completion_tokens == 4
    assert lab.assert_sound([*chunks, last]) == 1


def _decoding(lab: Lab) -> None:
    def decode(route: str, **body: object) -> Any:
        given = {"prompt_token_ids": [1], "token_ids": list("h\u20ac".encode())} | body
        return lab.client.post(f"/{route}/decode", body=given, cast_to=object)

    assert decode("completions")["choices"][0]["text"] == "h\u20ac"
    assert decode("chat/completions", messages=HI)["choices"][0]["message"]["content"] == "h\u20ac"
    same_files = lab.ask().weights_files_hash
    assert decode("completions", weights_files_hash=same_files)["weights_version"] == 1
    cases: list[Any] = [{"token_ids": []}, {"token_ids": [-1]}, {"weights_files_hash": "other"}]
    for bad in cases:
        with pytest.raises(openai.BadRequestError):
            decode("completions", **bad)
    [silent] = lab.ask(return_text=False, max_tokens=3).choices
    assert (silent.text, len(silent.token_ids)) == ("", 3)


def _steps_and_runs(lab: Lab) -> None:
    """A trainer is resumed from an earlier step."""

    def tag_after(publisher: weightrelay.Publisher, step: int | None) -> tuple[object, object]:
        version = publisher.publish({"w": np.zeros(9, np.float32)}, step=step, new_layout=True)
        stream = lab.ask(stream=True, min_weights_version=version.number)
        [tag] = {(it.weights_step, it.weights_run) for it in [*stream, lab.ask()]}
        headers = [stream.response.headers.get(f"X-Weights-{it}") for it in ("Step", "Run")]
        assert headers == [None if it is None else str(it) for it in tag]
        return tag

    _, run = tag_after(lab.trainer.publisher, 5)
    assert [tag_after(lab.trainer.publisher, it) for it in (6, None)] == [(6, run), (None, run)]
    with weightrelay.Publisher(lab.local.config_path) as resumed:
        step, later_run = tag_after(resumed, 3)
    assert step == 3 and later_run != run


def _models(lab: Lab) -> None:
    [model] = lab.client.models.list()
    assert (model.id, model.to_dict()["weights_version"]) == ("policy", 1)
    assert lab.client.models.retrieve("policy") == model


def _errors(lab: Lab) -> None:
    stranger = lab.client.with_options(api_key="guess")
    cases: list[tuple[Callable[[], object], int, str]] = [
        (lambda: stranger.completions.create(model="policy", prompt="hi"), 401, "invalid_api_key"),
        (stranger.models.list, 401, "invalid_api_key"),
        (lambda: lab.ask(model="other"), 404, "missing"),
        (lambda: lab.ask(max_tokens=-1), 400, "rejected"),
        (lambda: lab.ask(stream=True, max_tokens=-1), 400, "rejected"),
        (lambda: lab.ask(prompt="a" * (33 << 20)), 400, "rejected"),
        (lambda: lab.ask(n=10**9), 400, "rejected"),
        (lambda: lab.ask(min_weights_version="new"), 400, "rejected"),
    ]
    for call, status, code in cases:
        with pytest.raises(openai.APIStatusError) as error:
            call()
        assert (error.value.status_code, error.value.code) == (status, code)
        assert error.value.type == "invalid_request_error"
    for body in (b"", b"[]", b"\xff", b"[" * 100_000, b'{"a":' * 100_000, b'{"prompt": "\\ud800"}'):
        assert http(lab.local, WORKER, "/v1/completions", body).json["error"]["code"] == "rejected"


def _costly_bodies(lab: Lab) -> None:
    def status_with(padding: bytes) -> int:
        body = b'{"prompt": "hi", "metadata": %b}' % padding
        return http(lab.local, WORKER, "/v1/completions", body).status

    for item, count in [(b"[]", 600_000), (b"{}", 600_000), (b'"\\\\"', 600_000), (b"1", 5 << 20)]:
        assert status_with(b"[%b]" % b",".join([item] * count)) == 400
    assert status_with(json.dumps([[150_000] * 4096] * 128).encode()) == 200
    assert status_with(json.dumps('[{"\\' * 1_200_000).encode()) == 200


def _slow_bodies(lab: Lab) -> None:
    """Each has no Content-Length, and is still arriving when the next begins."""
    tls, headers = lab.local.rollout_credentials()
    with ExitStack() as stack:
        probe = Probe(lab.local.address(WORKER), tls)
        clients = [stack.enter_context(closing(probe.connect(timeout_s=60))) for _ in range(40)]
        for client in clients:
            client.putrequest("POST", "/v1/completions")
            for header in (headers | {"Transfer-Encoding": "chunked"}).items():
                client.putheader(*header)
            client.endheaders(b"1\r\n{\r\n")
        assert lab.assert_sound([lab.ask()]) == 1
        for client in clients:
            client.send(b'f\r\n"prompt": "hi"}\r\n0\r\n\r\n')
            assert client.getresponse().status == 200


def _other_routes(lab: Lab) -> None:
    for path in (
        *("/update_weights", "/pause", "/rollout", "/v1/embeddings", "/v1/load_lora_adapter"),
        *("/v1/../pause", "/v1/completions/../../pause", "/v1/completions/%2e%2e/%2e%2e/pause"),
        *("/v1/completions%2f..%2fpause", "//v1/completions", "/v1/completions;/pause"),
    ):
        assert http(lab.local, WORKER, path, json.dumps({"prompt": "hi"}).encode()).status == 404


def _minimum_version(lab: Lab) -> None:
    with pytest.raises(openai.InternalServerError, match="for version 2, and has 1"):
        lab.client.with_options(default_headers={"X-Min-Weights-Version": "2"}).completions.create(
            model="policy", prompt="hi"
        )
    for _ in range(2):
        version = lab.publish()
        assert lab.assert_sound([lab.ask(min_weights_version=version)]) == version


def _versions_in_the_models_name(lab: Lab) -> None:
    version = lab.publish()
    reply = lab.ask(model=f"policy@min={version}")
    assert (lab.assert_sound([reply]), reply.model) == (version, "policy")
    assert lab.assert_sound([lab.ask(model=f"policy@version={version}")]) == version
    [span] = lab.ask(model="policy@min=1,across").choices[0].weights_spans
    assert span["version"] == version
    with pytest.raises(openai.BadRequestError, match="allows none after 1"):
        lab.client.chat.completions.create(model="policy@max=1", messages=HI)
    # This is how sglang-router passes on a request whose minimum it has dropped.
    version = lab.publish()
    body = b'{"prompt": "hi", "return_hidden_states": false}'
    assert http(lab.local, WORKER, "/v1/completions", body).json["weights_version"] == version


def _named_versions(lab: Lab) -> None:
    version = max(lab.hashes)
    assert lab.assert_sound([lab.ask(weights_version=version)]) == version
    assert lab.assert_sound(list(lab.ask(stream=True, max_weights_version=version))) == version
    refused: list[tuple[dict[str, Any], str]] = [
        ({"weights_version": version - 1}, "allows none after"),
        ({"max_weights_version": version - 1, "stream": True}, "allows none after"),
        ({"weights_version": version, "min_weights_version": version + 1}, "no version is both"),
        ({"weights_version": version, "across_versions": True}, "contradicts"),
        ({"weights_version": "1"}, "Expected `int"),
        ({"extra_body": {"weights_version": 1}}, "no effect"),
        *(({it: 1}, "no effect") for it in ("wieghts_version", "weightsVersion", "weights_hash")),
    ]
    for options, words in refused:
        with pytest.raises(openai.BadRequestError, match=words):
            lab.ask(**options)
    with pytest.raises(openai.BadRequestError, match="allows none after 1"):
        headers = {"X-Weights-Version": "1"}
        lab.client.chat.completions.create(model="policy", messages=HI, extra_headers=headers)
    worker = weightrelay.attach(lab.local.config_path, WORKER)
    with worker.pin(version=version) as weights:
        assert weights.version == version
    for other in (version - 1, version + 1):
        with pytest.raises(weightrelay.Stale, match=f"version {other}"), worker.pin(version=other):
            pass


def test_a_swap_drains_to_a_deadline_while_new_requests_wait(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with (
        running(tmp_path_factory, EngineSettings(FRAIL), drain_s=5) as lab,
        ThreadPoolExecutor() as pool,
    ):
        whole, streamed = pool.submit(lab.ask, **ENDLESS), lab.ask(stream=True, n=2, **ENDLESS)
        short = pool.submit(lab.ask, max_tokens=4, token_interval_s=1)
        lab.wait_for_engine("running", 3)
        with lab.fault("hang-load"):
            lab.publish()
            chunks = list(streamed)
            lab.wait_for_engine("loading", 2)
            waiting = pool.submit(lab.ask)
            status = lab.status()
            assert (status["state"], status["version"], status["buffer_version"]) == (
                "serving",
                1,
                2,
            )
        assert lab.assert_sound([waiting.result()]) == 2
        assert lab.assert_sound(chunks) == lab.assert_sound([whole.result()]) == 1
        assert [choice.finish_reason for choice in chunks[-1].choices] == ["abort"] * 2
        assert whole.result().choices[0].finish_reason == "abort"
        assert (
            whole.result().usage.completion_tokens == len(whole.result().choices[0].token_ids) > 0
        )
        assert short.result().choices[0].finish_reason == "length"


def test_no_drain_waits_for_a_rollout_across_versions_nor_holds_up_a_short_one(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(ROUTED, wait_s=3600), drain_s=3600) as lab:
        stream = lab.ask(stream=True, across_versions=True, **ENDLESS)
        with lab.ask(stream=True, **ENDLESS):
            lab.publish()
            wait_until(lambda: "for 1 rollouts" in str(lab.status()["delay"]), "the drain")
            assert lab.assert_sound([lab.ask()]) == lab.assert_sound([*lab.ask(stream=True)]) == 1
            url, body = f"{lab.local.url(WORKER)}/generate", {"prompt": "hi", "max_tokens": 4}
            own: Any = lab.client.post(url, cast_to=object, body=body)
            assert own["weights_version"] == 1
        lab.ask(min_weights_version=2, token_interval_s=0.02)
        with lab.fault("fail-load"):
            lab.publish()
            chunks = list(stream)
        names = [*stream.response.headers, *(name for it in chunks for name in it.to_dict())]
        assert not [name for name in names if "weights" in name]
        choices = [chunk.choices[0] for chunk in chunks]
        ids, (old, new) = [i for it in choices for i in it.token_ids], choices[-1].weights_spans
        assert (choices[-1].finish_reason, old["hash"], new["hash"]) == (
            "abort",
            lab.hashes[1],
            lab.hashes[2],
        )
        made = lab.trainer.expected_tokens(1, "hi", old["end"])
        made += lab.trainer.expected_tokens(2, "hi" + text_of(made), new["end"] - new["start"])
        assert ids == made


@pytest.mark.parametrize("across_versions", [False, True])
def test_a_rollout_longer_than_a_step_finishes_as_segments(
    tmp_path_factory: pytest.TempPathFactory, across_versions: bool
) -> None:
    async def roll_out(lab: Lab) -> list[segments.Rollout]:
        options: Any = {"model": "policy", "max_tokens": 150, "token_interval_s": 0.03}
        options["across_versions"] = across_versions
        async with openai.AsyncOpenAI(**openai_options(lab.local, WORKER, is_async=True)) as client:
            calls = [segments.complete(client, prompt="hi", **options)]
            calls += [segments.chat(client, messages=HI, **options)]
            both = asyncio.gather(*calls)
            while not both.done():
                await asyncio.to_thread(lab.advance)
            return await both

    with running(tmp_path_factory, EngineSettings("standin"), drain_s=0.1) as lab:
        rollouts = asyncio.run(roll_out(lab))
    for rollout, prompt in zip(rollouts, ["hi", "user: hi\nassistant:"], strict=True):
        versions = [segment.version for segment in rollout.segments]
        assert len(versions) > 1 and versions == sorted(set(versions))
        assert (rollout.finish_reason, len(rollout.text.split())) == ("length", 150)
        assert len(rollout.token_ids) == 150
        for segment in rollout.segments:
            right = lab.trainer.expected_tokens(segment.version, prompt, len(segment.text.split()))
            assert (segment.text, segment.hash) == (text_of(right), lab.hashes[segment.version])
            prompt += segment.text


def test_a_rollout_does_not_go_on_under_other_files(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    async def roll_out(lab: Lab) -> segments.Rollout:
        async with openai.AsyncOpenAI(**openai_options(lab.local, WORKER, is_async=True)) as client:
            return await segments.complete(client, prompt="hi", **ENDLESS)

    with running(tmp_path_factory, EngineSettings(FRAIL)) as lab, ThreadPoolExecutor() as pool:
        rolling = pool.submit(asyncio.run, roll_out(lab))
        lab.wait_for_engine("running", 1)
        weights, files = {"w": np.zeros(9, np.float32)}, {"tokenizer.json": b"{}"}
        lab.trainer.publisher.publish(weights, files=files, new_layout=True)
        [segment] = rolling.result().segments
        assert (rolling.result().finish_reason, segment.version) == ("abort", 1)
        assert segment.text == text_of(lab.trainer.expected_tokens(1, "hi", len(segment.token_ids)))


@pytest.mark.parametrize(
    ("kind", "fault", "words"),
    [("tests.faults.engine:SilentEngine", "lost", "lost"), (FRAIL, "freeze", "the engine")],
)
def test_an_engine_that_fails_during_a_drain_is_reported(
    tmp_path_factory: pytest.TempPathFactory, kind: str, fault: str, words: str
) -> None:
    """No request fails by itself, and neither the drain nor the wait for it would end in time."""
    engine = EngineSettings(kind, wait_s=3600, load_timeout_s=2)
    with (
        running(tmp_path_factory, engine, drain_s=3600) as lab,
        lab.ask(stream=True, **ENDLESS),
    ):
        lab.publish()
        wait_until(lambda: "rollouts to finish" in str(lab.status()["delay"]), "the drain")
        with lab.fault(fault):
            lab.wait_for_refusal(words)
        lab.local.wait_for_version(2)


def test_a_failing_engine_is_not_ready_until_it_has_loaded_again(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL, load_timeout_s=2)) as lab:
        for fault, words in [("fail-load", "out of memory"), ("hang-load", "more than 2 s")]:
            with lab.fault(fault):
                version = lab.publish()
                lab.wait_for_refusal(words)
                assert lab.status()["version"] == version - 1
            lab.local.wait_for_version(version)
            assert lab.assert_sound([lab.ask()]) == version

        stream = lab.ask(stream=True, **ENDLESS)
        with lab.fault("fail-load"):
            (lab.folder / "restart").touch()
            assert lab.assert_sound(_until_failure(stream)) == version
            lab.wait_for_refusal("out of memory")
        lab.local.wait_for_version(version)

        with ThreadPoolExecutor() as pool:
            whole, stream = pool.submit(lab.ask, **ENDLESS), lab.ask(stream=True, **ENDLESS)
            lab.wait_for_engine("running", 2)
            with lab.fault("freeze"):
                assert lab.assert_sound(_until_failure(stream)) == version
                with pytest.raises(openai.InternalServerError, match="does not answer"):
                    whole.result()
                lab.wait_for_refusal("the engine")
        lab.local.wait_for_version(version)
        assert lab.assert_sound([lab.ask()]) == version


def _until_failure(stream: Iterator[Any]) -> list[Any]:
    """It must end with an error, since its engine may have been holding some text back."""
    chunks: list[Any] = []
    with pytest.raises(openai.APIError, match="the engine failed"):
        for chunk in stream:
            chunks += [chunk]
    assert not any(choice.finish_reason for chunk in chunks for choice in chunk.choices)
    return chunks


def test_an_engine_serves_on_past_versions_that_it_knows_it_cannot_load(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL)) as lab:
        for version in range(2, 6):
            (lab.folder / f"unfit-{version}").touch()
        stream = lab.ask(stream=True, **ENDLESS)
        for _ in range(3):
            words = f"skipping version {lab.publish()}, which the engine can't load: it lacks"
            wait_until(lambda words=words: words in str(lab.status()["delay"]), words)  # type: ignore[misc]
            assert lab.assert_sound([lab.ask()]) == 1
        assert (lab.folder / "running").read_text() == "1"
        stream.close()
        lab.publish()
        lab.wait_for_refusal("it lacks a tensor")
        version = lab.advance()
        assert lab.assert_sound([lab.ask()]) == version == 6


def test_an_unfit_version_that_comes_during_a_drain_does_not_displace_a_fit_one(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL, allow_attach=True), drain_s=60) as lab:
        (lab.folder / "unfit-3").touch()
        with lab.ask(stream=True, **ENDLESS):
            for _ in range(2):
                version = lab.publish()
                wait_until(lambda at=version: lab.status()["buffer_version"] == at)  # type: ignore[misc]
        wait_until(lambda: "skipping version 3" in str(lab.status()["delay"]))
        assert lab.assert_sound([lab.ask()]) == 2


def test_an_engine_that_knows_no_adapters_never_serves_a_bare_base(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL)) as lab:
        lab.trainer.publisher.publish(
            {**lab.trainer.synth.tensors, CONFIG_TENSOR: np.ones(8, "u1")}
        )
        wait_until(lambda: "takes_adapters" in lab.local.log_path(WORKER).read_text())
        assert lab.assert_sound([lab.ask()]) == 1
        lab.local.kill(WORKER)
        lab.local.start(WORKER)
        wait_until(lambda: "takes_adapters" in (lab.status()["reason"] or ""))
        with pytest.raises(openai.InternalServerError, match="takes_adapters"):
            lab.ask()


def test_a_version_that_the_engine_may_yet_skip_is_given_to_no_reader(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL, allow_attach=True)) as lab:
        (lab.folder / "unfit-2").touch()
        with lab.fault("hang-check-2"):
            lab.build()
            with pytest.raises(weightrelay.Stale, match="still checking version 2"):
                lab.pinned_version()
        assert lab.pinned_version() == lab.assert_sound([lab.ask()]) == 1
        with pytest.raises(weightrelay.Stale, match="skipping version 2"):
            weightrelay.attach(lab.local.config_path, WORKER).pin(version=2).__enter__()
        assert lab.build() == lab.pinned_version() == lab.assert_sound([lab.ask()])


@pytest.mark.parametrize("is_fit", [True, False])
def test_the_engine_serves_nothing_older_than_a_reader_has_had(
    tmp_path_factory: pytest.TempPathFactory, is_fit: bool
) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL, wait_s=60, allow_attach=True)) as lab:
        if not is_fit:
            (lab.folder / "unfit-3").touch()
        with lab.fault("hang-check-3"):
            with lab.fault("hang-load"):
                lab.publish()
                lab.wait_for_engine("loading", 2)
                assert lab.build() == lab.pinned_version() == 3
            wait_until(lambda: lab.status()["version"] == 2)
            with pytest.raises(openai.APITimeoutError):
                lab.client.completions.create(model="policy", prompt="", timeout=1)
        if is_fit:
            assert lab.assert_sound([lab.ask()]) == 3
        else:
            lab.wait_for_refusal("a reader has had a newer version")
            assert lab.advance() == lab.assert_sound([lab.ask()])


def test_a_skipped_version_is_given_to_no_reader_while_an_older_one_loads(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL, allow_attach=True), drain_s=60) as lab:
        (lab.folder / "unfit-3").touch()
        with lab.fault("hang-load"):
            with lab.ask(stream=True, **ENDLESS):
                assert lab.build() == lab.pinned_version() == 2
                lab.build()
                wait_until(lambda: "skipping version 3" in lab.local.log_path(WORKER).read_text())
            lab.wait_for_engine("loading", 2)
            assert lab.pinned_version() == 2
            assert lab.status()["state"] == "serving"
        assert lab.assert_sound([lab.ask()]) == 2


def test_a_long_load_keeps_its_buffer_and_then_skips_versions(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(
        tmp_path_factory, EngineSettings(FRAIL, wait_s=60, allow_attach=True), drain_s=2
    ) as lab:
        with lab.fault("hang-load"):
            lab.publish()
            lab.wait_for_engine("loading", 2)
            lab.publish()
            wait_until(lambda: lab.status()["buffer_version"] == 3)
            for _ in range(2):
                lab.publish()
            # Its buffers are only 2 behind, but they are not what it serves.
            lab.wait_for_refusal("4 versions behind")
            for _ in range(2):  # for longer than any other pin would hold a buffer
                head = lab.publish()
            assert lab.status()["buffer_version"] == 3
        lab.local.wait_for_version(head)
        assert lab.assert_sound([lab.ask()]) == head


@pytest.mark.parametrize(
    ("kind", "allow_attach"), [(FRAIL_MAPPING, True), (FRAIL, True), (FRAIL, False)]
)
def test_rot_in_the_engines_buffer_voids_its_rollouts_and_is_repaired(
    tmp_path_factory: pytest.TempPathFactory, kind: str, allow_attach: bool
) -> None:
    with running(tmp_path_factory, EngineSettings(kind, allow_attach=allow_attach)) as lab:
        stream = lab.ask(stream=True, **ENDLESS)
        lab.rot()
        with pytest.raises(openai.APIError, match="damaged"):
            list(stream)
        lab.local.wait_for_version(1)
        assert lab.assert_sound([lab.ask(max_tokens=500)]) == 1
        assert lab.local.log_path(WORKER).read_text().count("the engine has version 1") == 2


def test_rot_that_is_found_during_a_load_is_repaired(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL_MAPPING)) as lab:
        with lab.fault("hang-load"):
            lab.publish()
            lab.wait_for_engine("loading", 2)
            lab.build()
            lab.rot()
            lab.wait_for_refusal("version 3 was damaged")
        lab.local.wait_for_version(3)
        assert lab.assert_sound([lab.ask(max_tokens=500)]) == 3


def test_rot_is_repaired_although_an_older_version_waits_for_the_engine(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL, allow_attach=True), drain_s=60) as lab:
        with lab.fault("hang-check-3"), lab.ask(stream=True, **ENDLESS):
            for _ in range(2):
                lab.build()
            buffers = lab.local.cluster.shm_dir(WORKER).glob("*.safetensors")
            bits = lab.trainer.history[3].tobytes()
            [active] = (path for path in buffers if path.read_bytes().endswith(bits))
            flip_byte(active, active.stat().st_size - 9)
            wait_until(lambda: "rotted" in lab.local.log_path(WORKER).read_text())
        lab.local.wait_for_version(3)
        assert lab.assert_sound([lab.ask(max_tokens=500)]) == 3


def test_what_an_engine_writes_reaches_neither_a_reader_nor_a_later_version(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings("tests.faults.engine:ScribblingEngine")) as lab:
        lab.trainer.assert_served(1)
        for _ in range(2):
            assert lab.advance() == lab.assert_sound([lab.ask()])
        assert "rotted" not in lab.local.log_path(WORKER).read_text()


def test_clients_that_hang_up_or_never_read_hold_nothing(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(FRAIL, max_requests=2)) as lab:
        streams = [lab.ask(stream=True, **ENDLESS) for _ in range(2)]
        with pytest.raises(openai.InternalServerError, match="2 requests are here"):
            lab.ask()
        for stream in streams:
            stream.close()
        lab.wait_for_engine("running", 0)

        with pytest.raises(openai.APITimeoutError):
            lab.client.completions.create(
                model="policy", prompt="", extra_body=ENDLESS, timeout=0.5
            )
        lab.wait_for_engine("running", 0)

        unread = lab.ask(stream=True, max_tokens=16_000, n=128)  # far more than sockets hold
        assert lab.assert_sound([lab.ask(min_weights_version=lab.publish())]) == 2
        assert list(unread)[-1].choices[0].finish_reason == "abort"


def test_bodies_that_do_not_say_their_size_count_as_what_they_were(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    body = json.dumps({"prompt": "hi", "stream": True, **ENDLESS}).encode()
    with running(tmp_path_factory, EngineSettings("standin")) as lab, ExitStack() as streams:
        tls, headers = lab.local.rollout_credentials()
        url = f"{lab.local.url(WORKER)}/v1/completions"
        for _ in range(40):  # At the largest size, 32 would fill the gateway.
            chunked = Request(url, iter([body]), headers)
            assert streams.enter_context(urlopen(chunked, context=tls, timeout=60)).status == 200
