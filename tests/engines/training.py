"""Tiny models and data for real trainers. Under torchrun, it trains with the callback."""

import itertools
import sys
import warnings
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any, NoReturn
from unittest.mock import patch

import datasets
import peft
import tokenizers
import torch
import transformers
from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard

import weightrelay
from weightrelay.publisher.follower import Follower
from weightrelay.trainers.callback import PublishCallback

WORDS = ["<pad>", "<eos>", *(f"w{n}" for n in range(99))]
_SIZES = {"hidden_size": 64, "intermediate_size": 96, "num_hidden_layers": 2}
_SMALL = {
    **dict.fromkeys(["hidden_size", "intermediate_size", "moe_intermediate_size"], 64),
    **dict.fromkeys(["head_dim", "q_lora_rank", "o_lora_rank", "share_expert_dim"], 16),
    **dict.fromkeys(["num_attention_heads", "num_key_value_heads", "n_routed_experts"], 4),
    **{"num_local_experts": 4, "num_experts_per_tok": 2, "vocab_size": 128, "pad_token_id": 0},
}


def tiny_model(kind: str = "llama", **options: Any) -> Any:
    torch.manual_seed(0)
    options = {"num_attention_heads": 4, "num_key_value_heads": 2, **_SIZES, **options}
    options = {"tie_word_embeddings": True, **options}
    config = transformers.AutoConfig.for_model(
        kind, vocab_size=len(WORDS), eos_token_id=1, **options
    )
    return transformers.AutoModelForCausalLM.from_config(config)


def with_parameters_in(dtype: Any, model: Any) -> Any:
    """As `from_pretrained(dtype=...)` gives it. `to` would round the rotary frequencies too."""
    for parameter in model.parameters():
        parameter.data = parameter.data.to(dtype)
    return model


def tiny_experts() -> Any:
    return tiny_model("mixtral", num_local_experts=3)


def shrunk(kind: str, auto: str = "AutoModelForCausalLM") -> Any:
    """For a configuration that has parts, or lists of its layers."""
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(kind)
    for part in filter(None, [config, *(getattr(config, key) for key in config.sub_configs)]):
        for key, value in _SMALL.items():
            if isinstance(getattr(part, key, None), int):
                setattr(part, key, value)
        for key, held in list(vars(part).items()):
            if isinstance(held, list) and len(held) == part.num_hidden_layers:
                setattr(part, key, held[:4])
        part.num_hidden_layers = 4
    return getattr(transformers, auto).from_config(config)


def seeing_experts(expert_size: int = 48) -> Any:
    """Its checkpoint has the experts transposed."""
    torch.manual_seed(0)
    text = _SMALL | {"num_hidden_layers": 1, "moe_intermediate_size": expert_size, "num_experts": 3}
    del text["num_local_experts"]
    vision = {"depth": 1, "hidden_size": 32, "intermediate_size": 32, "out_hidden_size": 64}
    vision |= {"num_position_embeddings": 16, "patch_size": 2}
    config = transformers.AutoConfig.for_model(
        "qwen3_vl_moe", text_config=text, vision_config=vision
    )
    return transformers.AutoModelForImageTextToText.from_config(config)


def with_lora(model: Any, **options: Any) -> Any:
    options = {"target_modules": "all-linear", "init_lora_weights": False, **options}
    model = peft.get_peft_model(model, peft.LoraConfig(**{"task_type": "CAUSAL_LM"} | options))
    for factor in (it for name, it in model.named_parameters() if "lora_" in name):
        factor.data.mul_(256).round_().div_(256)  # Their products are then exact in any order.
    return model


def to_shard() -> list[Any]:
    """With fused experts, with LoRA, with a head that the checkpoint renames by its class, with
    tensors that it computes or transposes, and within another module."""
    renamed = tiny_model("gpt_neox", tie_word_embeddings=False)
    computed = shrunk("step3p7", "AutoModelForImageTextToText")
    computed = with_lora(computed, target_modules=r".*language_model.*o_proj", task_type=None)
    held = torch.nn.Module()
    held.policy, held.value_head = tiny_experts(), torch.nn.Linear(64, 1)
    adapted = map(with_lora, (tiny_model(), tiny_experts(), tiny_model("gpt2")))
    with warnings.catch_warnings(action="ignore"):  # of GPT-2's layout
        return [tiny_experts(), renamed, computed, seeing_experts(), held, *adapted]


def tiny_tokenizer() -> Any:
    vocabulary = {word: index for index, word in enumerate(WORDS)}
    words = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, "<pad>"))
    words.pre_tokenizer = tokenizers.pre_tokenizers.WhitespaceSplit()
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=words, pad_token="<pad>", eos_token="<eos>"
    )


def arguments(folder: Path, **options: Any) -> dict[str, Any]:
    quiet = {"save_strategy": "no", "report_to": [], "disable_tqdm": True, "use_cpu": True}
    return {"output_dir": str(folder), "max_steps": 3, "learning_rate": 1e-5, **quiet, **options}


def make_trainer(model: Any, folder: Path, callbacks: list[Any], **options: Any) -> Any:
    ids = torch.randint(len(WORDS), (64, 12), generator=torch.Generator().manual_seed(0)).tolist()
    data = datasets.Dataset.from_dict({"input_ids": ids, "labels": ids})
    return transformers.Trainer(
        model,
        transformers.TrainingArguments(**arguments(folder, **options)),
        train_dataset=data,
        eval_dataset=data,
        processing_class=tiny_tokenizer(),
        callbacks=callbacks,
    )


def _only_rank_0_knowing() -> AbstractContextManager[object]:
    """The others lose sight of it each time, just as it commits."""
    publish = Follower.publish

    async def uncertain(*arguments: Any) -> NoReturn:
        await publish(*arguments)
        raise weightrelay.Uncertain("rank 0 is lost")

    return patch.object(Follower, "publish", uncertain)


def hashes_of(publisher: weightrelay.Publisher, models: list[Any]) -> list[str]:
    """With LoRA apart, and merged."""
    options: dict[str, Any] = {"dtype": "bfloat16", "new_layout": True}
    return [
        publisher.publish(model, step=step, merge_lora=merges, **options).hash
        for step, (model, merges) in enumerate(itertools.product(models, (False, True)))
    ]


def _main(config: str, folder: Path) -> None:
    callback = PublishCallback(config, skip_if_busy=True, dtype="bfloat16")
    trainer = make_trainer(tiny_model(), folder, [callback], ddp_backend="gloo", max_steps=20)
    with _only_rank_0_knowing():
        trainer.train()
    trainer.save_model(folder / "trained")
    assert callback.version is not None
    hashes = [callback.version.hash]

    mesh = torch.distributed.device_mesh.init_device_mesh("cpu", (trainer.args.world_size,))
    with weightrelay.Publisher(config, ranks=weightrelay.Ranks.from_env()) as publisher:
        models = [fully_shard(model, mesh=mesh) for model in to_shard()]
        cpu, flat = torch.device("cpu"), with_lora(tiny_model())
        models.append(FullyShardedDataParallel(flat, device_id=cpu, use_orig_params=True))
        hashes += hashes_of(publisher, models)
    (folder / f"hashes.{trainer.args.process_index}").write_text(" ".join(hashes))
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    _main(sys.argv[1], Path(sys.argv[2]))
