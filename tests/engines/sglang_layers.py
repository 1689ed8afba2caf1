"""Tries single parts of SGLang under our launcher's hooks, with no server."""

import importlib
import json
import os
import re
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any
from unittest.mock import MagicMock, Mock, patch

import torch

importlib.import_module("tests.engines.sglang_launch")


def _gemma3_for_amx() -> float:
    """Its kernels for AMX are in no wheel, so torch rotates by the table that they would get."""
    from sglang.srt.models import gemma3_causal
    from transformers.models.gemma3 import modeling_gemma3 as own

    config = own.Gemma3TextConfig(
        num_hidden_layers=1, layer_types=["full_attention"], max_position_embeddings=64
    )
    config.rope_parameters["full_attention"] |= {"rope_type": "linear", "factor": 8.0}
    others = dict.fromkeys(["QKVParallelLinear", "RowParallelLinear"], MagicMock())
    others["get_parallel"] = MagicMock(return_value=Mock(tp_size=1))
    with patch.multiple(gemma3_causal, _is_cpu=True, _is_cpu_amx_available=True, **others):
        layer = gemma3_causal.Gemma3Attention(0, config, 64)
    positions, heads = torch.arange(64), torch.ones(64, 1, config.head_dim)
    angles = own.Gemma3RotaryEmbedding(config)(heads, positions[None], "full_attention")
    right, _ = own.apply_rotary_pos_emb(heads[None], heads[None], *angles, unsqueeze_dim=2)
    found, _ = layer.rotary_emb.forward_native(positions, heads, heads)
    return float((found - right[0]).abs().max())


def _apertus_in_fp32() -> float:
    from sglang.srt.layers.activation import XIELU
    from transformers.activations import XIELUActivation

    layer, own, given = XIELU(), XIELUActivation().float(), torch.linspace(-4, 4, 64)
    layer.load_state_dict(own.state_dict())
    return float((layer(given) - own(given)).abs().max())


def _length_that_ministral3_scales_beyond() -> int:
    from sglang.srt.models import llama, ministral3

    def build(layer: Any, **_: object) -> None:
        torch.nn.Module.__init__(layer)
        layer.max_position_embeddings = 16384

    config = Mock(rope_parameters={"original_max_position_embeddings": 8})
    with patch.object(llama.LlamaAttention, "__init__", build):
        return int(ministral3.Ministral3Attention(config, 256, 4, 2).max_position_embeddings)


def _earlier_tokens_in_a_window_of_8() -> int:
    from sglang.srt.models import transformers as generic
    from transformers import Qwen2Config

    config = Qwen2Config(use_sliding_window=True, sliding_window=8, max_window_layers=0)
    model = MagicMock(text_config=config, start_layer=0, end_layer=1, quant_config=None)
    with patch.object(generic, "get_parallel", return_value=Mock(tp_size=1)):
        [layer] = generic.TransformersBase._create_attention_instances(model).values()
    return int(layer.sliding_window_size)


def _seeds_of_three_choices(seed: int | None) -> int:
    """Under deterministic inference, which needs a GPU."""
    from sglang.srt.managers.tokenizer_manager import TokenizerManager
    from sglang.srt.sampling.sampling_params import SamplingParams

    shared = SamplingParams(sampling_seed=seed)
    choices = [Mock(sampling_params=shared) for _ in range(3)]
    with patch("weightrelay.integrations.sglang.seeds.is_deterministic", return_value=True):
        for choice in choices:
            TokenizerManager._send_one_request(Mock(), choice).close()
    return len({it.sampling_params.sampling_seed for it in choices})


def _drafts_that_a_seed_draws_otherwise() -> int:
    """Than in steps of one token. Its kernel that accepts drafts is in no wheel for CPUs."""
    from sglang.srt.sampling.sampling_params import SamplingParams
    from sglang.srt.speculative import eagle_utils

    from weightrelay.integrations.sglang import draws

    options, logits = SamplingParams(sampling_seed=7), torch.randn(4, 1000)
    output, alone = Mock(next_token_logits=logits.clone()), logits.clone()
    unused = dict.fromkeys(["acc_additive_penalties", "acc_scaling_penalties", "logit_bias"])
    batch = Mock(device="cpu", seq_lens=[9], reqs=[Mock(sampling_params=options)])
    batch.sampling_info, batch.forward_mode.is_idle = Mock(**unused), lambda: False
    drafts = Mock(draft_token_num=4, max_tree_depth=4, positions=torch.arange(9, 13))
    accept = Mock(return_value=(None, None, torch.zeros(1)))
    with (
        patch.multiple(eagle_utils, get_spec=Mock(), verify_tree_greedy_func=accept),
        patch.object(draws, "is_deterministic", return_value=False),
    ):
        eagle_utils.eagle_sample(drafts, batch, output)
        draws.draw_seeded(alone, [options] * 4, torch.arange(10, 14), Mock())
    assert output.next_token_logits.equal(logits)  # Its logprobs come from these.
    return int((accept.call_args.kwargs["target_predict"] != alone.argmax(-1)).sum())


def _runners_of_a_load() -> list[str]:
    """On a server that has a draft model, which can't make tokens on a CPU."""
    from sglang.srt.managers.scheduler_components import weight_updater

    runners = {role: Mock() for role in ("target", "draft")}
    for runner in runners.values():
        runner.weight_updater.update_weights_from_disk.return_value = True, ""
    workers = [Mock(weight_update_runners=Mock(return_value=[it])) for it in runners.items()]
    unused = dict.fromkeys(["memory_saver_adapter", "flush_cache", "is_fully_idle"], Mock())
    with (
        patch.object(weight_updater, "get_parallel"),
        patch("sglang.srt.runtime_context.get_parallel"),
    ):
        updater = weight_updater.SchedulerWeightUpdaterManager(
            tp_worker=workers[0], draft_worker=workers[1], scheduler=Mock(), **unused
        )
        updater.update_weights_from_disk(Mock())
    return [role for role, it in runners.items() if it.weight_updater.method_calls]


def _length_at_a_stop_string_across_special_tokens() -> int:
    from sglang.srt.managers.schedule_batch import Req

    def decode(ids: list[int], skip_special_tokens: bool = False) -> str:
        return "".join(["a", "b", "" if skip_special_tokens else "<s>"][it] for it in ids)

    request = Mock(output_ids=[0, 2, 2, 2, 2, 2, 1, 0], tokenizer=Mock(decode=decode))
    request.sampling_params = Mock(stop_strs=["s", "ab"], stop_regex_strs=[], min_new_tokens=0)
    assert Req._check_str_based_finish(request, 8)
    return int(request.finished_len)


def _changed_variables() -> list[str]:
    from sglang.srt.server_args import ServerArgs

    from weightrelay.integrations.sglang import given

    variables = {"SGLANG_INT4_WEIGHT": "1", "SGLANG_FORCE_MXFP8_BLOCK_CONVERT": "1"}
    variables |= {"SGLANG_CPU_QUANTIZATION": "false", "SGLANG_SERVICE_HOST": "10.0.0.1"}
    with patch.dict(os.environ, variables, clear=True):
        given.note_variables()
        return given.changed_names(ServerArgs(model_path="a"))[1:]


def _patterns_that_match_no_setting() -> list[str]:
    from sglang.srt import server_args

    from weightrelay.engines.sglang.known_settings import PATTERNS

    names = set(server_args.ServerArgs.__struct_fields__)
    for path in Path(server_args.__file__).parents[1].rglob("*.py"):
        names.update(re.findall(r"SGLANG_\w+", path.read_text()))
    return [it for it in PATTERNS if not any(fnmatchcase(name, it) for name in names)]


if __name__ == "__main__":
    found: dict[str, Any] = {"gemma3": _gemma3_for_amx(), "apertus": _apertus_in_fp32()}
    found["ministral3"] = _length_that_ministral3_scales_beyond()
    found["window"] = _earlier_tokens_in_a_window_of_8()
    found |= {f"seed {it}": _seeds_of_three_choices(it) for it in (None, 7)}
    found["drafts"] = _drafts_that_a_seed_draws_otherwise()
    found["runners of a load"] = _runners_of_a_load()
    found["stop across special tokens"] = _length_at_a_stop_string_across_special_tokens()
    found["variables"] = _changed_variables()
    found["patterns that match no setting"] = _patterns_that_match_no_setting()
    print(json.dumps(found))
