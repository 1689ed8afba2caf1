"""Tries single parts of SGLang under our launcher's hooks, with no server."""

import importlib
import json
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


if __name__ == "__main__":
    found = {"gemma3": _gemma3_for_amx(), "apertus": _apertus_in_fp32()}
    found["ministral3"] = _length_that_ministral3_scales_beyond()
    found["window"] = _earlier_tokens_in_a_window_of_8()
    found |= {f"seed {it}": _seeds_of_three_choices(it) for it in (None, 7)}
    found["drafts"] = _drafts_that_a_seed_draws_otherwise()
    print(json.dumps(found))
