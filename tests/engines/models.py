"""Tiny models with random weights, as Hugging Face folders."""

import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import tokenizers
import torch
import transformers
from safetensors.torch import load_file, save_file

VOCABULARY = 300  # Not a multiple of 64, so an engine that pads it must.
MAX_LENGTH = 2048
EOS = 256
SHAPE = {
    "vocab_size": VOCABULARY,
    "hidden_size": 256,
    "intermediate_size": 512,
    "num_hidden_layers": 2,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "head_dim": 64,
    "max_position_embeddings": MAX_LENGTH,
    "bos_token_id": EOS,
    "eos_token_id": EOS,
}
_TEMPLATE = "{% for m in messages %}{{ m.role }}: {{ m.content }}\n{% endfor %}assistant:"

torch.set_num_threads(1)


def tiny_model(seed: int, kind: str = "qwen2", **config: object) -> Any:
    """Every tensor is random, norms and biases too, so that none can be left stale unnoticed."""
    settings = transformers.AutoConfig.for_model(kind, **SHAPE | config)
    model = transformers.AutoModelForCausalLM.from_config(settings, dtype=torch.bfloat16)
    generator = torch.Generator().manual_seed(seed)
    for name, parameter in model.named_parameters():
        parameter.data.normal_(float("norm" in name), 0.08, generator=generator)
    return model.eval()


def save(model: Any, folder: Path) -> Path:
    """With a tokenizer that has a token for each byte."""
    alphabet = sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    bytewise = tokenizers.Tokenizer(
        tokenizers.models.BPE({c: i for i, c in enumerate(alphabet)}, [])
    )
    bytewise.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False)
    bytewise.decoder = tokenizers.decoders.ByteLevel()
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=bytewise, eos_token="<|endoftext|>", chat_template=_TEMPLATE
    )
    tokenizer.add_tokens([f"<{number}>" for number in range(EOS + 1, VOCABULARY)])
    tokenizer.save_pretrained(folder)
    model.save_pretrained(folder)
    return folder


def save_seeing_model(folder: Path) -> Path:
    """One that takes images of 64 by 64, and messages that are lists of parts."""
    tokenizer = transformers.AutoTokenizer.from_pretrained(save(tiny_model(1, "llama"), folder))
    special = ["<image>", "<fake_token_around_image>", "<end_of_utterance>", "<global-img>"]
    tokenizer.add_special_tokens({"additional_special_tokens": special})
    vision = {"hidden_size": 64, "intermediate_size": 64, "num_hidden_layers": 1}
    config = transformers.Idefics3Config(
        vision_config=vision | {"num_attention_heads": 1, "image_size": 64, "patch_size": 8},
        text_config=SHAPE | {"model_type": "llama", "vocab_size": 320, "pad_token_id": None},
        image_token_id=tokenizer.convert_tokens_to_ids("<image>"),
        pad_token_id=None,
    )
    model = transformers.Idefics3ForConditionalGeneration(config)
    generator = torch.Generator().manual_seed(1)
    for name, parameter in model.named_parameters():
        parameter.data.normal_(float("norm" in name), 0.08, generator=generator)
    size = {"longest_edge": 64}
    images = transformers.Idefics3ImageProcessorPil(size=size, max_image_size=size)
    parts = "{% for it in m.content %}{{ it.text or '<image>' }}{% endfor %}"
    template = _TEMPLATE.replace("{{ m.content }}", parts)
    processor = transformers.Idefics3Processor(images, tokenizer, 16, chat_template=template)
    processor.save_pretrained(folder)
    model.to(torch.bfloat16).save_pretrained(folder)
    return folder


def edited(source: Path, folder: Path, edit: Callable[[dict[str, Any]], object]) -> Path:
    tensors = load_file(source / "model.safetensors")
    edit(tensors)
    save_file(tensors, shutil.copytree(source, folder) / "model.safetensors", {"format": "pt"})
    return folder


def greedy(folder: Path, prompt: list[int], count: int) -> list[int]:
    """By a fresh model, in 32 bits, with no cache."""
    model = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    tokens = list(prompt)
    with torch.no_grad():
        for _ in range(count):
            tokens.append(int(model(torch.tensor([tokens])).logits[0, -1].argmax()))
    return tokens[len(prompt) :]
