"""PEFT models as after some training, and the versions that a publisher makes of them."""

import copy
import warnings
from pathlib import Path
from typing import Any

import peft
import torch
from safetensors.torch import save_file

from tests.engines import contract, models
from tests.engines.contract import Driver, choices, ids
from tests.publisher.reading import published
from weightrelay.worker.engine import Json, Load

PROMPT = list(range(40, 80))
SEVEN = ["q_proj", "k_proj", "v_proj", "o_proj", "gate_proj", "up_proj", "down_proj"]
_SIZES: dict[str, dict[str, Any]] = {
    "qwen3_moe": {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 64},
    "mixtral": {"num_local_experts": 3},
    "gpt_oss": {"num_local_experts": 4, "num_experts_per_tok": 2, "sliding_window": 4096},
}


def base_model(kind: str = "qwen2", seed: int = 1, **config: Any) -> Any:
    """In FP32, with values that BF16 has."""
    if kind != "falcon":
        return models.tiny_model(seed, kind, **_SIZES.get(kind, {}) | config).float()
    import transformers  # Falcon's configuration takes no `head_dim`.

    torch.manual_seed(seed)
    shape = {key: it for key, it in models.SHAPE.items() if key != "head_dim"}
    falcon = transformers.FalconForCausalLM(transformers.FalconConfig(**shape | config))
    for parameter in falcon.parameters():
        parameter.data = parameter.data.bfloat16().float()
    return falcon.eval()


def with_lora(model: Any, size: float = 0.02, **options: Any) -> Any:
    torch.manual_seed(0)
    options = {"r": 4, "lora_alpha": 8, "target_modules": "all-linear"} | options
    with warnings.catch_warnings(action="ignore"):  # of tied heads, and of GPT-2's layout
        return train(peft.get_peft_model(model, peft.LoraConfig(**options)).eval(), size)


def train(model: Any, size: float) -> Any:
    for parameter in model.parameters():
        if parameter.requires_grad:
            parameter.data += size * torch.randn_like(parameter).sign()
    return model


def version_of(model: Any, folder: Path, dtype: object = None, merge_lora: bool = False) -> Path:
    """As a worker has it: one file of tensors, beside the configuration and the tokenizer."""
    tensors = {
        name: torch.frombuffer(bytearray(data), dtype=getattr(torch, kind)).reshape(shape)
        for name, (kind, shape, data) in published(model, dtype, merge_lora).items()
    }
    plain = model.get_base_model()
    config = copy.deepcopy(plain.config)
    config.architectures = [type(plain).__name__]
    config.tie_word_embeddings &= "lm_head.weight" not in tensors
    save_file(tensors, models.save(config, folder) / "model.safetensors", {"format": "pt"})
    return folder


def logprobs_of(model: Any, tokens: list[int]) -> Any:
    """Of these, after the prompt."""
    with torch.no_grad():
        logits = model(input_ids=torch.tensor([PROMPT + tokens])).logits[0, len(PROMPT) - 1 : -1]
    return logits.float().log_softmax(-1)[range(len(tokens)), tokens]


def rollout(driver: Driver, load: Load) -> tuple[list[int], Any]:
    chunks = driver.ask(load, prompt=PROMPT, logprobs=0)
    logprobs = [it for choice in choices(chunks) for it in choice["logprobs"]["token_logprobs"]]
    return ids(chunks), torch.tensor(logprobs)


def error_across(driver: Driver, versions: dict[Path, Any], *asked: Json) -> float:
    """The largest, in any span of these requests. Each version has the model that it should be."""
    common = {"prompt": PROMPT, "logprobs": 0, "temperature": 1}
    loads, replies = driver.across(list(versions), *(common | it for it in asked))
    errors = []
    for reply in replies:
        for index in {choice["index"] for chunk in reply for choice in chunk["choices"]}:
            spans, tokens = choices(reply, index)[-1]["weights_spans"], ids(reply, index)
            assert [it["token"] for it in spans] == [it.token for it in loads]
            right = [
                logprobs_of(model, tokens)[span["start"] : span["end"]]
                for span, model in zip(spans, versions.values(), strict=True)
            ]
            served = torch.tensor(contract.logprobs_of(reply, index))
            errors.append(float((served - torch.cat(right)).abs().max()))
    return max(errors)


def error_of(driver: Driver, load: Load, model: Any) -> float:
    """The largest, in the logprobs of a rollout."""
    tokens, logprobs = rollout(driver, load)
    return float((logprobs - logprobs_of(model, tokens)).abs().max())
