"""The transformers engine, against models that transformers loads afresh from disk."""

import asyncio
import contextlib
import gc
import itertools
import json
import math
import shutil
import threading
import weakref
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np
import openai
import pytest
import torch
import transformers
from safetensors.torch import load_file

import weightrelay
from tests.cluster.kit import openai_options
from tests.conftest import Launch
from tests.engines.adapters import base_model, error_of, train, version_of, with_lora
from tests.engines.contract import MODEL, Contract, Driver, Subject, choices, ids, prompt_ids
from tests.engines.models import (
    EOS,
    MAX_LENGTH,
    SHAPE,
    VOCABULARY,
    edited,
    greedy,
    save,
    tiny_model,
)
from tests.waiting import wait_until
from weightrelay.config import EngineSettings
from weightrelay.engines.transformers.choices import Reply, Token, Vocabulary
from weightrelay.engines.transformers.engine import TransformersEngine
from weightrelay.engines.transformers.options import Completion
from weightrelay.errors import BadConfig, BadWeights, Rejected, Unavailable
from weightrelay.integrations import scrub
from weightrelay.worker.engine import Json, Load, Request, Setup

PROMPT = [5 + 7 * at % 90 for at in range(40)]
K_PROJ = "model.layers.1.self_attn.k_proj.weight"

Start = Callable[..., Driver]


def subject_of(
    first: Path, second: Path, incomplete: Path | None = None, **options: object
) -> Subject:
    setup = Setup("worker", MODEL, {"threads": 1} | options, first)
    return Subject(
        lambda: TransformersEngine(setup), (first, second), greedy, incomplete=incomplete
    )


class TestTransformers(Contract):
    @pytest.fixture(scope="class")
    @classmethod
    def subject(cls, tmp_path_factory: pytest.TempPathFactory) -> Subject:
        """In 32 bits, where the batch that a row is in can't tip its greedy choice."""
        root = tmp_path_factory.mktemp("models")
        first, second = (save(tiny_model(seed).float(), root / str(seed)) for seed in range(2))
        return subject_of(first, second, edited(first, root / "less", lambda t: t.pop(K_PROJ)))


@pytest.fixture(scope="module")
def model(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return save(
        tiny_model(1, "llama", tie_word_embeddings=True).float(), tmp_path_factory.mktemp("m")
    )


@pytest.fixture
def start(model: Path, tmp_path: Path) -> Iterator[Start]:
    drivers: list[Driver] = []
    with asyncio.Runner() as runner:

        def start_one(**options: Any) -> Driver:
            drivers.append(Driver(subject_of(model, model, **options), runner, tmp_path / "shm"))
            return drivers[-1]

        yield start_one
        for driver in drivers:
            driver.run(driver.engine.close())


def model_in(driver: Driver) -> Any:
    assert isinstance(driver.engine, TransformersEngine) and driver.engine.policy is not None
    return driver.engine.policy.model


def text(chunks: list[Json], index: int = 0) -> str:
    return "".join(choice["text"] for choice in choices(chunks, index))


def logprobs(chunks: list[Json]) -> list[float]:
    return [p for choice in choices(chunks) for p in choice["logprobs"]["token_logprobs"]]


def fresh_answer(folder: Path, count: int, **options: object) -> tuple[list[int], list[float]]:
    fresh = transformers.AutoModelForCausalLM.from_pretrained(folder)
    made = fresh.generate(
        torch.tensor([PROMPT]),
        max_new_tokens=count,
        do_sample=False,
        eos_token_id=VOCABULARY,
        output_logits=True,
        return_dict_in_generate=True,
        **options,
    )
    tokens = made.sequences[0, len(PROMPT) :].tolist()
    return tokens, [
        float(row[0].log_softmax(-1)[t]) for row, t in zip(made.logits, tokens, strict=True)
    ]


def lies_in(load: Load, tensor: Any) -> bool:
    return bool(
        0 <= tensor.data_ptr() - np.frombuffer(load.data, np.uint8).ctypes.data < len(load.data)
    )


@pytest.mark.parametrize(
    "config",
    [
        {"kind": "llama", "tie_word_embeddings": True},
        {"kind": "qwen3", "tie_word_embeddings": False},
        {"kind": "mistral", "sliding_window": 4096},
    ],
    ids=lambda config: config["kind"],
)
def test_after_each_swap_it_is_a_fresh_model_that_lies_in_the_buffer(
    start: Start, tmp_path: Path, config: Json
) -> None:
    driver = start()
    for seed in range(3):
        version = save(tiny_model(seed, **config), tmp_path / str(seed))
        load = driver.load(version)
        assert all(lies_in(load, tensor) for tensor in model_in(driver).state_dict().values())
        chunks = driver.ask(load, prompt=PROMPT, logprobs=0)
        assert (ids(chunks), logprobs(chunks)) == fresh_answer(version, 8)
        load.data[:] = b"\xff" * len(load.data)  # Whatever still reads it gets NaNs.


def test_experts_that_transformers_joins_are_swapped_too(start: Start, tmp_path: Path) -> None:
    driver = start()
    for seed in range(2):
        version = save(tiny_model(seed, "mixtral", num_local_experts=2), tmp_path / str(seed))
        chunks = driver.ask(driver.load(version), prompt=PROMPT, logprobs=0)
        assert (ids(chunks), logprobs(chunks)) == fresh_answer(version, 8)


def test_a_paused_request_keeps_no_earlier_copy_of_them(start: Start, tmp_path: Path) -> None:
    driver, version = start(), save(tiny_model(1, "mixtral", num_local_experts=2), tmp_path / "m")
    engine = driver.engine
    assert isinstance(engine, TransformersEngine)
    request = driver.request(driver.load(version), prompt=PROMPT, stream=True)
    chunks = engine.generate(replace(request, across_versions=True))
    earlier = weakref.ref(model_in(driver))

    async def swap_under_it() -> None:
        first = await anext(chunks)
        await engine.pause()
        await engine.load(replace(driver.offer(version), follows=request.token))
        gc.collect()
        assert earlier() is None
        assert len(ids([first, *[it async for it in chunks]])) == 8

    driver.run(swap_under_it())


def test_a_head_that_parts_from_its_tied_embedding_is_not_ignored(
    start: Start, model: Path, tmp_path: Path
) -> None:
    driver, embedding = start(), load_file(model / "model.safetensors")["model.embed_tokens.weight"]
    answers = []
    for name, head in {"same": embedding, "other": embedding.flip(0)}.items():
        version = edited(model, tmp_path / name, lambda t: t.update({"lm_head.weight": head}))  # noqa: B023
        answers.append(ids(driver.ask(driver.load(version), prompt=PROMPT, max_tokens=1))[0])
    assert answers[1] == VOCABULARY - 1 - answers[0]


@pytest.mark.parametrize(
    ("edit", "complaint"),
    [
        (lambda t: t.pop(K_PROJ), f"lacks {K_PROJ}"),
        (lambda t: t.pop("model.embed_tokens.weight"), "lacks"),
        (lambda t: t.update({K_PROJ: torch.zeros(3, 3)}), f"wrong shape in {K_PROJ}"),
        (lambda t: t.update({"model.layers.2.mlp.up_proj.weight": torch.zeros(3)}), "no place"),
    ],
)
def test_weights_that_do_not_fit_are_named(
    start: Start, model: Path, tmp_path: Path, edit: Any, complaint: str
) -> None:
    with pytest.raises(BadWeights, match=complaint):
        start().load(edited(model, tmp_path / "unfit", edit))


def test_a_releases_spare_tensors_are_passed_over(start: Start, tmp_path: Path) -> None:
    plain = save(tiny_model(1, num_nextn_predict_layers=1), tmp_path / "plain")
    draft = {"model.layers.2.eh_proj.weight": torch.rand(3, 3)}
    load = (driver := start()).load(edited(plain, tmp_path / "release", lambda t: t.update(draft)))
    chunks = driver.ask(load, prompt=PROMPT, logprobs=0)
    assert (ids(chunks), logprobs(chunks)) == fresh_answer(plain, 8)


def _renumber_an_expert(tensors: dict[str, Any]) -> None:
    for name in [it for it in tensors if ".experts.0." in it]:
        tensors[name.replace(".experts.0.", ".experts.2.")] = tensors.pop(name)


@pytest.mark.parametrize(
    "edit", [_renumber_an_expert, lambda t: t.update({"norm.weight": 2 * t["model.norm.weight"]})]
)
def test_tensors_that_transformers_would_misplace_or_drop_in_silence_are_refused(
    start: Start, tmp_path: Path, edit: Any
) -> None:
    plain = save(tiny_model(1, "mixtral", num_local_experts=2), tmp_path / "plain")
    with pytest.raises(BadWeights, match=r"0\.w1\.weight is missing|norm\.weight has no place"):
        start().load(edited(plain, tmp_path / "odd", edit))


@pytest.mark.parametrize(
    ("edit", "words"),
    [
        (lambda t: t.pop("model.layers.1.block_sparse_moe.experts.0.w3.weight"), r"0\.w3\.weight"),
        (lambda t: t.update({"model.norm.weight": torch.full([256], 1001)}), "norm.weight has int"),
    ],
)
def test_half_an_expert_or_integers_that_would_be_rounded_are_refused_by_name(
    start: Start, tmp_path: Path, edit: Any, words: str
) -> None:
    plain = save(tiny_model(1, "mixtral", num_local_experts=2), tmp_path / "plain")
    with pytest.raises(BadWeights, match=words):
        start().load(edited(plain, tmp_path / "odd", edit))


def test_files_come_from_the_version_or_else_from_model_dir(
    start: Start, model: Path, tmp_path: Path
) -> None:
    (bare := tmp_path / "bare").mkdir()
    shutil.copy(model / "model.safetensors", bare)
    with pytest.raises(BadConfig, match="files="):
        start().load(bare)
    driver, chat = start(model_dir=str(model)), [{"role": "user", "content": "hi"}]
    changed = shutil.copytree(model, tmp_path / "changed")
    (changed / "chat_template.jinja").write_text("{{ messages[0].content }}")
    for version, length in ((bare, len("user: hi\nassistant:")), (model, 19), (changed, 2)):
        chunks = driver.ask(driver.load(version), "chat/completions", messages=chat)
        assert chunks[-1]["usage"]["prompt_tokens"] == length


def test_a_configuration_that_says_float32_makes_no_copy(start: Start, tmp_path: Path) -> None:
    version = save(tiny_model(1), tmp_path / "cast")
    config = json.loads((version / "config.json").read_text()) | {"dtype": "float32"}
    (version / "config.json").write_text(json.dumps(config))
    load = (driver := start()).load(version)
    assert all(lies_in(load, tensor) for tensor in model_in(driver).parameters())


def test_a_version_without_a_tokenizer_is_refused(start: Start, tmp_path: Path) -> None:
    tiny_model(1).save_pretrained(tmp_path / "mute")
    with pytest.raises(BadConfig, match="no tokenizer"):
        start().load(tmp_path / "mute")


def test_a_byte_level_tokenizer_needs_no_vocabulary(start: Start, tmp_path: Path) -> None:
    for part in (tiny_model(1, "llama", vocab_size=384), transformers.ByT5Tokenizer()):
        part.save_pretrained(tmp_path / "bytes")
    load = (driver := start()).load(tmp_path / "bytes")
    assert prompt_ids(driver.ask(load, prompt="hi"))[:2] == [107, 108]


def test_wide_tensors_that_lose_nothing_are_served(start: Start, tmp_path: Path) -> None:
    wide = {"model.norm.weight": torch.rand(256).bfloat16().float()}
    wide["model.layers.0.self_attn.rotary_emb.inv_freq"] = torch.rand(32)
    plain = save(tiny_model(1, "llama"), tmp_path / "plain")
    version = edited(plain, tmp_path / "wide", lambda it: it.update(wide))
    for driver in (start(), start(dtype="bfloat16")):
        driver.load(version)
        assert (norm := model_in(driver).model.norm.weight).dtype == torch.bfloat16
        assert norm.tolist() == wide["model.norm.weight"].tolist()


def test_no_weight_is_rounded(start: Start, tmp_path: Path) -> None:
    version, norm = save(tiny_model(1), tmp_path / "plain"), 1 + torch.rand(256)
    with pytest.raises(BadConfig, match="would round bfloat16 weights to float16"):
        start(dtype="float16").load(version)
    mixed = edited(version, tmp_path / "mixed", lambda it: it.update({"model.norm.weight": norm}))
    with pytest.raises(BadWeights, match=r"norm\.weight would be rounded"):
        start(dtype="bfloat16").load(mixed)
    (driver := start()).load(mixed)
    assert model_in(driver).model.norm.weight.tolist() == norm.tolist()


@pytest.mark.parametrize("config", [{}, {"kind": "mistral", "sliding_window": 8}])
def test_requests_join_and_leave_a_running_batch(
    start: Start, tmp_path: Path, config: Json
) -> None:
    version, driver = save(tiny_model(1, **config).float(), tmp_path / "m"), start(max_batch=5)
    load, widths = driver.load(version), []
    model_in(driver).register_forward_pre_hook(lambda _, given: widths.append(len(given[0])))
    asked = [(PROMPT[:3], 30), (PROMPT, 5), (PROMPT[7:20], 12), (PROMPT[:1], 1), (PROMPT[9:], 9)]

    async def ask_all() -> list[list[Json]]:
        requests = [driver.request(load, prompt=p, max_tokens=count, n=2) for p, count in asked]
        return await asyncio.gather(*map(driver.collect, requests))

    for (prompt, count), chunks in zip(asked, driver.run(ask_all()), strict=True):
        assert ids(chunks, 0) == ids(chunks, 1) == greedy(version, prompt, count)
    assert max(widths) == 4


def test_the_loop_runs_while_the_model_does_and_a_request_outlasts_its_step(
    start: Start, model: Path
) -> None:
    driver, entered, leave = start(), threading.Event(), threading.Event()
    load, following = driver.load(model), driver.offer(model)

    def linger(*_: object) -> None:
        entered.set()
        leave.wait(60)

    model_in(driver).register_forward_pre_hook(linger)

    async def swap_in_mid_step() -> None:
        asking = asyncio.ensure_future(driver.collect(driver.request(load)))
        await asyncio.to_thread(entered.wait, 60)
        asking.cancel()
        await asyncio.wait([asking], timeout=0.3)
        assert not asking.done(), "the worker would now let go of the buffer"
        leave.set()
        await asyncio.wait([asking])
        entered.clear()
        await driver.engine.load(following)
        assert not entered.is_set()

    driver.run(swap_in_mid_step())
    driver.assert_serves(following, model)


def test_a_cut_is_answered_without_waiting_for_a_long_step(start: Start, model: Path) -> None:
    driver, steps, leave = start(), threading.Semaphore(3), threading.Event()
    load, stuck = driver.load(model), threading.Event()

    def linger(*_: object) -> None:
        if not steps.acquire(blocking=False):
            stuck.set()
            leave.wait(60)

    async def cut_in_mid_step() -> Json:
        async with contextlib.aclosing(driver.engine.generate(request)) as answers:
            answering = asyncio.ensure_future(anext(answers))
            await asyncio.to_thread(stuck.wait, 60)
            request.cut.set()
            reply = await asyncio.wait_for(answering, 30)
            leave.set()
            return reply

    model_in(driver).register_forward_pre_hook(linger)
    request = driver.request(load, prompt=PROMPT)
    reply = driver.run(cut_in_mid_step())
    assert ids([reply]) == greedy(model, PROMPT, 3)
    assert reply["choices"][0]["finish_reason"] == "abort"


def test_weights_that_give_no_numbers_fail_the_request(
    start: Start, model: Path, tmp_path: Path
) -> None:
    driver = start()
    load = driver.load(
        edited(model, tmp_path / "nan", lambda t: t["model.norm.weight"].fill_(math.nan))
    )
    for temperature in (0, 1):
        with pytest.raises(Unavailable, match="not numbers"):
            driver.ask(load, temperature=temperature)
    driver.assert_serves(driver.load(model), model)


@pytest.mark.parametrize("dtype", [None, "float32"])
def test_a_model_that_zeroes_its_padding_row_as_it_is_built_keeps_the_trainers(
    start: Start, tmp_path: Path, dtype: str | None
) -> None:
    shape = {k: v for k, v in SHAPE.items() if k != "head_dim"} | {"num_key_value_heads": 4}
    config = transformers.AutoConfig.for_model("youtu", **shape, pad_token_id=40)
    trained = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
    trained.get_input_embeddings().weight.data.fill_(0.5)
    (driver := start(dtype=dtype)).load(save(trained, tmp_path / "m"))
    assert (model_in(driver).get_input_embeddings().weight == 0.5).all()


def spelled(known: Vocabulary, prompt: list[int], made: list[int], cut: bool = False) -> str:
    """The text of those tokens as it is streamed, and what a cut then adds."""
    request = Request("", "completions", {"model": MODEL})
    reply = Reply(request, Completion(prompt=[*prompt], max_tokens=99), [prompt], known)
    [choice] = reply.prompts[0].choices
    steps = [choice.add(Token(it, 0.0), []) for it in made]
    return "".join(step.text for step in steps) + (steps[-1].held_text if cut else "")


def spelled_in_bytes(prompt: bytes, made: bytes, cut: bool = False) -> str:
    vocabulary = {f"<0x{byte:02X}>": byte for byte in range(256)}
    vocabulary |= {"</s>": 256, "<s>": 257, "<unk>": 258, "\u2581": 259, "a": 260}
    tokenizer = transformers.LlamaTokenizer(vocab=vocabulary, merges=[])
    return spelled(Vocabulary(tokenizer.decode, frozenset(), 99), [260, *prompt], [*made], cut)


@pytest.mark.parametrize("prompt_bytes", [0, 8, 9, 11])
def test_characters_that_are_spelled_in_bytes_come_out_whole(prompt_bytes: int) -> None:
    said = "\N{GRINNING FACE}" * 5 + "\u9f98" * 4
    prompt, made = said.encode()[:prompt_bytes], said.encode()[prompt_bytes:]
    assert spelled_in_bytes(prompt, made) == said[prompt_bytes // 4 :]


def test_a_replacement_character_that_ends_token_ids_is_not_repeated() -> None:
    assert spelled_in_bytes("\ufffd".encode(), b"bc") == "bc"


def test_true_replacement_characters_are_told_from_halves_wherever_a_prompt_ends() -> None:
    for letters in itertools.product(["\ufffd", "\ufffd" * 4, "\N{GRINNING FACE}", "b"], repeat=3):
        said = ("".join(letters) + "c").encode()
        for at in range(len(said)):
            whole = said[:at].decode(errors="ignore")
            assert whole + spelled_in_bytes(said[:at], said[at:]) == said.decode(), (said, at)


def test_a_cut_in_a_run_of_split_characters_loses_none() -> None:
    """Every token but the last ends inside a character, so the cut reply has spelled none."""
    said = "".join(map(chr, range(0x915, 0x935))).encode()
    pieces = [said[max(0, at) : at + 3] for at in range(-1, len(said), 3)] + [b"a"]

    def made(prompt: list[int], ids: list[int]) -> str:
        known = Vocabulary(
            lambda it, _: b"".join(pieces[at] for at in it).decode(errors="replace"),
            frozenset(),
            99,
        )
        return spelled(known, prompt, ids)

    *ids, letter = range(len(pieces))
    for at in range(1, len(ids)):
        assert made([letter], ids[:at]) + made([letter, *ids[:at]], ids[at:]) == said.decode(), at


@pytest.mark.parametrize("odd", [b"\xff", b"\xe5\xa4", "\ufffd".encode()])
@pytest.mark.parametrize("size", [1, 2, 3, 4, "byte fallback"])
def test_no_cut_beside_invalid_bytes_loses_or_adds_a_character(odd: bytes, size: int | str) -> None:
    def made(prompt: bytes, more: bytes) -> str:
        if isinstance(size, str):
            return spelled_in_bytes(prompt, more)
        pieces = [said[at : at + size] for at in range(0, len(said), size)] + [b"a"]
        *ids, letter = range(len(pieces))
        begun, ended = (-(-len(it) // size) for it in (prompt, prompt + more))
        known = Vocabulary(
            lambda it, _: b"".join(pieces[at] for at in it).decode(errors="replace"),
            frozenset(),
            99,
        )
        return spelled(known, [letter, *ids[:begun]], ids[begun:ended])

    said = odd.join(it.encode() for it in ["b", "c\u5929", "", "de f", "\u6c17" * 6, "gh"])
    whole = said.decode(errors="replace").replace("\ufffd", "")
    for at in range(0, len(said), 1 if isinstance(size, str) else size):
        joined = made(b"", said[:at]) + made(said[:at], said[at:])
        assert joined.replace("\ufffd", "") == whole, at


def test_a_replacement_character_just_before_a_cut_is_kept() -> None:
    said = "b\ufffd".encode()
    assert spelled_in_bytes(b"", said, cut=True) + spelled_in_bytes(said, b"c") == "b\ufffdc"


LONG_ROPE = {"rope_type": "longrope", "rope_theta": 1e4, "short_factor": [1.0] * 32}
LONG_ROPE["long_factor"] = [1.0 + 2 * at for at in range(32)]


@pytest.mark.parametrize(
    "config",
    [
        {"kind": "phi3", "rope_parameters": LONG_ROPE, "original_max_position_embeddings": 16},
        {
            "kind": "marian",
            "decoder_layers": 2,
            "decoder_attention_heads": 4,
            "decoder_ffn_dim": 64,
        },
        {"kind": "roberta", "is_decoder": True},
        {
            "kind": "llama4_text",
            "floor_scale": 8,
            "no_rope_layers": [1, 0],
            "num_local_experts": 2,
            "intermediate_size_mlp": 256,
        },
    ],
    ids=lambda config: config["kind"],
)
def test_a_rollout_gets_the_models_own_logprobs_whatever_runs_beside_it(
    start: Start, tmp_path: Path, config: Json
) -> None:
    """One stays below LongRoPE's length, one crosses it, and one begins above it. Marian's
    positions count from the start of the cache, RoBERTa's from above its padding token, and
    Llama 4 scales queries by the cache's width."""
    trained = tiny_model(1, pad_token_id=0, **config).float()
    for name, parameter in trained.named_parameters():
        parameter.data += name.endswith("LayerNorm.weight")
    load = (driver := start()).load(save(trained, tmp_path / "m"))
    prompts = [PROMPT[:3], PROMPT[:13], PROMPT]

    async def ask_all() -> list[list[Json]]:
        requests = [driver.request(load, prompt=it, logprobs=0) for it in prompts]
        return await asyncio.gather(*map(driver.collect, requests))

    for prompt, chunks in zip(prompts, driver.run(ask_all()), strict=True):
        made = ids(chunks)
        with torch.no_grad():
            rows = [trained(torch.tensor([prompt + made[:at]])).logits[0, -1] for at in range(8)]
        expected = [float(row.log_softmax(-1)[it]) for row, it in zip(rows, made, strict=True)]
        assert logprobs(chunks) == pytest.approx(expected, abs=1e-3)


@pytest.mark.parametrize("kind", ["rwkv", "openai-gpt"])
def test_a_model_that_does_not_use_the_cache_is_refused(
    start: Start, tmp_path: Path, kind: str
) -> None:
    with pytest.raises(BadConfig, match="keys and values"):
        start().load(save(tiny_model(1, kind), tmp_path / "m"))


def test_a_request_of_many_prompts_takes_turns_with_others(start: Start, model: Path) -> None:
    load, read = (driver := start()).load(model), list[int]()

    def note(_: object, given: Any) -> None:
        if given[0].shape[1] > 1:
            read.append(given[0].shape[1])

    async def ask_both() -> None:
        many = driver.request(load, prompt=[PROMPT] * 60, stream=True)
        async with contextlib.aclosing(driver.engine.generate(many)) as chunks:
            await anext(chunks)
            await driver.collect(driver.request(load, prompt=PROMPT[:3], max_tokens=4))

    model_in(driver).register_forward_pre_hook(note)
    driver.run(ask_both())
    assert 3 in read and len(read) < 15


def test_a_prompt_that_is_too_long_costs_little_and_ends_its_request(
    start: Start, model: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    load, encoded = (driver := start()).load(model), list[int]()
    kind = type(transformers.AutoTokenizer.from_pretrained(model))
    encode = kind.encode

    def counted(tokenizer: Any, text: str, **options: Any) -> Any:
        encoded.append(len(text))
        return encode(tokenizer, text, **options)

    monkeypatch.setattr(kind, "encode", counted)
    huge, long = "a" * 100 * MAX_LENGTH, "a" * MAX_LENGTH
    with pytest.raises(Rejected):
        driver.ask(load, prompt=huge)
    with pytest.raises(Rejected):
        driver.ask(load, "chat/completions", messages=[{"role": "user", "content": huge}])
    with pytest.raises(Rejected):
        driver.ask(load, prompt=[long] * 100)
    assert encoded == [len(long)]


def test_a_model_that_is_trained_with_its_routers_logits_runs_in_a_batch(
    start: Start, tmp_path: Path
) -> None:
    trained = tiny_model(1, "mixtral", num_local_experts=4, output_router_logits=True)
    load = (driver := start()).load(save(trained, tmp_path / "m"))
    chunks = driver.ask(load, prompt=PROMPT, n=2)
    assert len(ids(chunks, 0)) == len(ids(chunks, 1)) == 8


def test_options_that_leave_no_token_do_not_fail_the_batch(start: Start, model: Path) -> None:
    driver = start()
    load = driver.load(model)
    assert ids(driver.ask(load, temperature=1, top_p=1e-300)) == ids(driver.ask(load))
    every = list(range(VOCABULARY))
    assert ids(driver.ask(load, temperature=0.5, min_tokens=2, stop_token_ids=every))


@pytest.mark.parametrize(
    "options", [{}, {"temperature": 0.5}, {"top_k": 3}, {"top_p": 0.3}, {"min_p": 0.3}], ids=str
)
def test_tokens_are_drawn_as_transformers_would(start: Start, model: Path, options: Json) -> None:
    fresh = transformers.AutoModelForCausalLM.from_pretrained(model)
    reference = fresh.generate(
        torch.tensor([PROMPT]),
        **{"top_k": None} | options,
        do_sample=True,
        max_new_tokens=1,
        output_scores=True,
        return_dict_in_generate=True,
    )
    chances = reference.scores[0][0].softmax(-1).tolist()
    driver = start()
    load, drawn = driver.load(model), Counter[int]()
    for seed in range(4):
        asked: Json = {"temperature": 1, "n": 128, "max_tokens": 1, "seed": seed} | options
        chunks = driver.ask(load, prompt=[PROMPT] * 8, **asked)
        drawn.update(choice["token_ids"][0] for choice in chunks[0]["choices"])
    for token, chance in enumerate(chances):
        due = chance * 4096
        assert abs(drawn[token] - due) <= 5 * math.sqrt(due) + 3 * (chance > 0), token


def test_a_versions_own_sampling_settings_do_not_narrow_the_draws(
    start: Start, model: Path, tmp_path: Path
) -> None:
    narrow = shutil.copytree(model, tmp_path / "narrow")
    settings = {"do_sample": True, "top_k": 2, "temperature": 0.1, "repetition_penalty": 2.0}
    (narrow / "generation_config.json").write_text(json.dumps(settings))
    driver, asked = start(), {"temperature": None, "seed": 1, "max_tokens": 50, "logprobs": 0}
    plain, same = (driver.ask(driver.load(it), "completions", **asked) for it in (model, narrow))
    assert (ids(same), logprobs(same)) == (ids(plain), logprobs(plain))


def test_a_seed_repeats_its_choices_and_they_differ(start: Start, model: Path) -> None:
    load = (driver := start()).load(model)
    one, again, other = (driver.ask(load, temperature=1, n=2, seed=seed) for seed in (1, 1, 2))
    assert [ids(one, 0), ids(one, 1)] == [ids(again, 0), ids(again, 1)]
    assert ids(one, 1) != ids(one, 0) != ids(other, 0)


def test_penalties_steer_the_tokens_and_not_their_logprobs(start: Start, model: Path) -> None:
    load = (driver := start()).load(model)
    chunks = driver.ask(load, prompt=PROMPT, repetition_penalty=3.0, logprobs=0)
    tokens, expected = fresh_answer(model, 8, repetition_penalty=3.0)
    assert ids(chunks) == tokens and logprobs(chunks) == pytest.approx(expected, abs=1e-4)
    biased: Json = {"logit_bias": {"7": 100, "8": 100}, "max_tokens": 40}
    counts = Counter(ids(driver.ask(load, frequency_penalty=2, **biased)))
    assert counts.keys() == {7, 8} and min(counts.values()) > 15


def test_each_way_to_stop(start: Start, model: Path) -> None:
    load = (driver := start()).load(model)
    tokenizer = transformers.AutoTokenizer.from_pretrained(model)
    sampled: Json = {"temperature": 2, "seed": 1, "max_tokens": 300, "logit_bias": {str(EOS): -100}}
    whole = driver.ask(load, **sampled)
    assert text(whole) == tokenizer.decode(ids(whole))
    assert any(ord(character) > 127 and character != "\ufffd" for character in text(whole))

    stop = text(whole)[50:55]
    cut = driver.ask(load, stop=["never", stop], **sampled)
    assert text(cut) == text(whole).partition(stop)[0]
    assert choices(cut)[-1]["finish_reason"] == "stop"
    for first, second in (stop, stop[1:]), (stop[1:], stop):
        tied = driver.ask(load, stop=[first, second], **sampled)
        assert text(tied) == text(whole).partition(first)[0]
    assert text(driver.ask(load, stop=stop + "never", **sampled)) == text(whole)
    assert ids(driver.ask(load, stop_token_ids=ids(whole)[:1], **sampled)) == ids(whole)[:1]

    ended = driver.ask(load, ignore_eos=False, logit_bias={str(EOS): 100}, min_tokens=3)
    assert (ids(ended)[3:], choices(ended)[-1]["finish_reason"]) == ([EOS], "stop")
    assert len(ids(driver.ask(load, prompt=[1] * (MAX_LENGTH - 2)))) == 2


@pytest.mark.parametrize(
    "options",
    [
        {"prompt": [VOCABULARY]},
        {"prompt": ""},
        {"prompt": [1] * MAX_LENGTH},
        {"prompt": [1, "a"]},
        {"logit_bias": {str(VOCABULARY): 1}},
        {"response_format": {"type": "json_object"}},
    ],
    ids=lambda options: str(options)[:30],
)
def test_what_it_cannot_do_is_rejected(start: Start, model: Path, options: Json) -> None:
    load = (driver := start()).load(model)
    with pytest.raises(Rejected):
        driver.ask(load, **options)


@pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")
def test_a_new_host_serves_from_its_worker_alone(launch: Launch, model: Path) -> None:
    local = launch(engine=EngineSettings("transformers", options={"threads": 1}))
    client = openai.OpenAI(**openai_options(local, "us-worker-1"), max_retries=20)
    with weightrelay.Publisher(local.config_path) as publisher:
        for seed in range(3):
            trained = tiny_model(seed, "llama", tie_word_embeddings=True).float()
            version = publisher.publish(trained, files=model)
            extra = {"min_weights_version": version.number, "return_token_ids": True}
            reply: Any = client.chat.completions.create(
                model=MODEL,
                messages=[{"role": "user", "content": [{"type": "text", "text": "hi"}]}],
                max_tokens=6,
                n=3,
                logprobs=True,
                extra_body=extra,
            )
            assert (reply.weights_hash, len(reply.choices)) == (version.hash, 3)
            for choice in reply.choices:
                made = choice.token_ids
                logits = trained(torch.tensor([reply.prompt_token_ids + made])).logits
                expected = logits[0, -len(made) - 1 : -1].log_softmax(-1)[range(len(made)), made]
                found = [token.logprob for token in choice.logprobs.content]
                assert found == pytest.approx(expected.tolist(), abs=1e-3)


@pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")
def test_it_serves_on_while_both_buffers_fill_with_unfit_versions(
    launch: Launch, model: Path
) -> None:
    local = launch(engine=EngineSettings("transformers", options={"threads": 1}))
    client = openai.OpenAI(**openai_options(local, "us-worker-1"), max_retries=0)
    tensors = load_file(model / "model.safetensors")

    def ask() -> tuple[int, str]:
        reply: Any = client.completions.create(model=MODEL, prompt=[1, 2, 3], temperature=0)
        return reply.weights_version, reply.choices[0].text

    with weightrelay.Publisher(local.config_path) as publisher:
        local.wait_for_version(publisher.publish(tensors, files=model).number, timeout_s=300)
        _, text = ask()
        publisher.publish({name: -tensor for name, tensor in tensors.items()}, files={})
        publisher.publish({name: 2 * tensor for name, tensor in tensors.items()})
        wait_until(lambda: "skipping version 3" in str(local.status("us-worker-1")["delay"]))
        assert ask() == (1, text)
        local.wait_for_version(publisher.publish(tensors, files=model).number)
        assert ask() == (4, text)


@pytest.mark.parametrize("name", ["config.json", "generation_config.json"])
@pytest.mark.parametrize("is_midway", [False, True])
def test_nothing_stands_in_for_a_file_that_is_deleted_from_the_buffer(
    start: Start,
    model: Path,
    monkeypatch: pytest.MonkeyPatch,
    caplog: pytest.LogCaptureFixture,
    name: str,
    is_midway: bool,
) -> None:
    driver = start(model_dir=str(model))
    load, read_tokenizer = driver.offer(model), transformers.AutoTokenizer.from_pretrained

    def delete_and_read(*args: Any, **options: Any) -> Any:
        (load.folder / name).unlink()
        return read_tokenizer(*args, **options)

    if is_midway:
        monkeypatch.setattr(transformers.AutoTokenizer, "from_pretrained", delete_and_read)
    else:
        (load.folder / name).unlink()
    with pytest.raises(Unavailable, match=f"{name} has been deleted"):
        driver.run(driver.engine.load(load))
    assert "Traceback" not in caplog.text


def test_a_cap_on_attention_scores_is_applied(start: Start, tmp_path: Path) -> None:
    model = tiny_model(1, "gemma2", attn_logit_softcapping=1.0).float()
    model.set_attn_implementation("eager")
    driver = start()
    assert error_of(driver, driver.load(save(model, tmp_path / "capped")), model) < 1e-3


def test_rot_in_a_converted_copy_is_found_and_loaded_over(start: Start, tmp_path: Path) -> None:
    """Under an adapter, the next load would otherwise keep the joined experts."""
    trained = with_lora(base_model("qwen3_moe"), target_modules=["q_proj"])
    driver, version = start(), version_of(trained, tmp_path / "version")

    async def rot_until_found(load: Load) -> None:
        for _ in range(1000):
            model_in(driver).model.layers[0].mlp.experts.down_proj.data += 1
            await driver.collect(driver.request(load, prompt=[1], max_tokens=1))

    with patch.multiple(scrub, _LEAST_REST_S=0, _REST_PER_PASS=0):
        with pytest.raises(Unavailable, match=r"experts\.down_proj was damaged"):
            driver.run(rot_until_found(driver.load(version)))
        assert error_of(driver, driver.load(version), trained) < 1e-4
        later = version_of(train(trained, 0.01), tmp_path / "later")
        assert error_of(driver, driver.load(later), trained) < 1e-4
