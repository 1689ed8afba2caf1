"""What our code changes inside vLLM, on vLLM's own classes and with no server."""

import asyncio
import importlib
import json
import random
from types import SimpleNamespace
from typing import Any
from unittest.mock import MagicMock, Mock, patch

import pytest
import tokenizers
import torch
import transformers
from vllm import SamplingParams
from vllm.entrypoints.openai.chat_completion import serving
from vllm.logprobs import Logprob
from vllm.model_executor.kernels.linear import CPUFp8BlockScaledMMKernel
from vllm.model_executor.models.utils import AutoWeightsLoader, WeightsMapper
from vllm.v1.engine import detokenizer
from vllm.v1.engine.core_client import DPLBAsyncMPClient
from vllm.v1.outputs import LogprobsTensors

from weightrelay.integrations.vllm.byte_fallback import keep_invalid_bytes
from weightrelay.integrations.vllm.chat_logprobs import ChatLogprobs, take_over_logprobs
from weightrelay.integrations.vllm.door import Door
from weightrelay.integrations.vllm.generations import Generations
from weightrelay.integrations.vllm.grammars import unmask_logprobs


def test_an_uncut_text_has_the_invalid_bytes_that_a_cut_ones_has() -> None:
    """A cut rollout's text comes from /derender, which decodes as the slow detokenizer does."""
    pieces = [*(f"<0x{it:02X}>" for it in range(256)), "\u2581a", "b", "\u2581"]
    inner = tokenizers.Tokenizer(
        tokenizers.models.BPE({it: at for at, it in enumerate(pieces)}, [], byte_fallback=True)
    )
    steps = tokenizers.decoders
    inner.decoder = steps.Sequence(
        [steps.Replace("\u2581", " "), steps.ByteFallback(), steps.Fuse(), steps.Strip(" ", 1)]
    )
    tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=inner)
    request = Mock(
        prompt_token_ids=[256, 257], prompt_embeds=None, sampling_params=SamplingParams()
    )

    def text_by(kind: Any, tokens: list[int]) -> str:
        (stream := kind(tokenizer, request)).update(tokens, False)
        return str(stream.output_text)

    parts, rng = [[256], [257], [258], list("€".encode()), [0xE2], [0xFF], [0x41]], random.Random(1)
    with patch.dict(vars(detokenizer)):
        keep_invalid_bytes()
        for _ in range(300):
            tokens = [it for part in rng.choices(parts, k=8) for it in part]
            uncut = text_by(detokenizer.FastIncrementalDetokenizer, tokens)
            assert uncut == text_by(detokenizer.SlowIncrementalDetokenizer, tokens), tokens


def test_a_whole_chats_logprobs_need_no_object_for_each_token() -> None:
    chats = object.__new__(serving.OpenAIServingChat)
    chats.return_tokens_as_token_ids = False
    row = {3: Logprob(-0.1, 1, '"}'), 4: Logprob(-float("inf"), 2, "€"), 5: Logprob(-3, 3, "c")}
    given = {"token_ids": [3] * 100, "top_logprobs": [row] * 100, "tokenizer": None}
    given |= {"num_output_top_logprobs": 2, "return_as_token_id": None}
    expected, sent = chats._create_chat_logprobs(**given).model_dump(), list[Any]()
    take_over_logprobs(chats)

    async def app(_scope: object, _receive: object, send: Any) -> None:
        made = chats._create_chat_logprobs(**given)
        assert len(made.content) == 1
        await send({"body": made.model_dump_json().encode()})

    async def send(message: Any) -> None:
        sent.append(json.loads(message["body"]))

    asyncio.run(ChatLogprobs(app)({}, Mock(), send))
    assert sent == [expected]


@pytest.mark.parametrize("drafts", [0, 2])
def test_the_runner_for_gpus_takes_its_logprobs_from_before_a_grammar(drafts: int) -> None:
    """Its own step runs, with stand-ins for the kernels that need a GPU."""
    from vllm.v1.worker.gpu import model_runner

    def sample(logits: Any, *_: object) -> Any:
        logprobs, likeliest = logits.log_softmax(-1).topk(2)
        found = likeliest[:, [0, 0, 1]], logprobs[:, [0, 0, 1]], torch.ones(3).long()
        return Mock(logprobs_tensors=LogprobsTensors(*found))

    runner = object.__new__(model_runner.GPUModelRunner)
    vars(runner).update(
        model=SimpleNamespace(compute_logits=torch.clone),
        model_config=SimpleNamespace(logprobs_mode="raw_logprobs"),
        structured_outputs_worker=SimpleNamespace(
            apply_grammar_bitmask=lambda logits, *_: logits[:, 2:].fill_(-torch.inf)
        ),
        **{"sampler": sample, "rejection_sampler": sample},
        **{"batch_sharder": None, "speculator": Mock()},
    )
    unmask_logprobs(runner)
    logits = torch.arange(5.0) * torch.tensor([[1], [2], [3]])
    batch = Mock(logits_indices=slice(None), num_draft_tokens=drafts)
    with patch.object(model_runner, "grammar_invalid_drafts"):
        found = runner.sample(logits, batch, Mock())[0].logprobs_tensors
    assert found.logprob_token_ids.tolist() == [[1, 4, 3]] * 3
    assert found.logprobs.equal(logits.log_softmax(-1)[:, [1, 4, 3]])
    assert found.selected_token_ranks.tolist() == [4] * 3
    assert runner.sampler is runner.rejection_sampler is sample


def test_the_replies_of_a_cut_are_made_in_turns_of_their_own() -> None:
    """Between two, the server can hear that the worker has given up on the rest."""

    async def aborted(*_: object) -> Any:
        yield Mock(
            outputs=[Mock(finish_reason="abort", cumulative_logprob=0)], prompt_logprobs=None
        )

    async def run() -> None:
        state, made = MagicMock(), list[object]()
        state.engine_client.generate = aborted
        generations = Generations(state)

        async def reply() -> None:
            made.extend([it async for it in generations.generate({}, SamplingParams(), "a")])

        replies = asyncio.gather(*(reply() for _ in range(10)))
        while not replies.done():
            before = len(made)
            for _ in range(5):
                await asyncio.sleep(0)
            assert len(made) <= before + 1
        assert len(await replies) == len(made) == 10

    asyncio.run(run())


def test_every_engine_of_a_data_parallel_server_gives_its_checksums() -> None:
    async def answer(*_: object, engine: int) -> list[dict[str, int]]:
        return [{"weight": engine}]

    client = object.__new__(DPLBAsyncMPClient)
    vars(client).update(core_engines=[7, 8], _call_utility_async=answer)
    server = Mock(engine_core=client, collective_rpc=client.collective_rpc_async)
    found = asyncio.run(Door(Mock())._checksums(server, b""))
    assert found == {"weight on rank 0": 7, "weight on rank 1": 8}


def test_mistral_3_s_loader_finds_the_scales_of_fp8_blocks() -> None:
    """Its own module needs torchvision, so this repeats its renaming."""
    importlib.import_module("weightrelay.integrations.vllm.rank")
    renaming = WeightsMapper(orig_to_new_suffix={".weight_scale_inv": ".weight_scale"})
    for own in "weight_scale_inv", "weight_scale":
        layer = torch.nn.Module()
        layer.register_parameter(own, scales := torch.nn.Parameter(torch.zeros(2, 2), False))
        loader = AutoWeightsLoader(torch.nn.ModuleDict({"o_proj": layer}))
        loader.load_weights([("o_proj.weight_scale_inv", torch.ones(2, 2))], mapper=renaming)
        assert scales.all()


def test_the_fp8_kernel_for_amx_gets_its_bias_in_fp32() -> None:
    importlib.import_module("weightrelay.integrations.vllm.rank")
    given = torch.ones(1, 2, dtype=torch.bfloat16)
    with patch.object(torch.ops._C, "fp8_scaled_mm_cpu", create=True) as multiply:
        CPUFp8BlockScaledMMKernel.apply_weights(MagicMock(), Mock(), given, given[0])
    assert multiply.call_args.args[4].dtype == torch.float32
