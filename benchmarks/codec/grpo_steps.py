"""Makes real updates for `benchmarks.codec.fp8`: GRPO steps on a pretrained model.

    python -m benchmarks.codec.grpo_steps HuggingFaceTB/SmolLM2-135M-Instruct FOLDER

It needs the engines' environment. AdamW steps FP32 masters, and the layers' matrices are saved in
BF16 before and after one step at each rate. The reward is the share of digits in a reply.
"""

import random
import sys
from pathlib import Path
from typing import Any

import torch
import transformers
from safetensors.torch import save_file

# The first rate's steps let Adam's moments settle. Before that, every weight moves by a whole rate.
STEPS_BY_RATE = {1e-6: 40, 3e-6: 4, 1e-5: 4}
GROUP, NEW_TOKENS = 6, 12


def step(model: Any, tokenizer: Any, optimizer: Any) -> None:
    question = f"Q: What is {random.randrange(99)} + {random.randrange(99)}?\nA:"
    prompt = tokenizer([question] * GROUP, return_tensors="pt")
    lengths = {"min_new_tokens": NEW_TOKENS, "max_new_tokens": NEW_TOKENS}
    tokens = model.generate(**prompt, do_sample=True, **lengths)
    replies = tokenizer.batch_decode(tokens[:, -NEW_TOKENS:])
    rewards = torch.tensor([sum(map(str.isdigit, it)) / len(it) for it in replies])
    advantages = (rewards - rewards.mean()) / (rewards.std() + 1e-6)
    logprobs = model(tokens).logits[:, -NEW_TOKENS - 1 : -1].log_softmax(-1)
    chosen = logprobs.gather(-1, tokens[:, -NEW_TOKENS:, None]).squeeze(-1)
    (-(advantages[:, None] * chosen).mean()).backward()
    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()
    optimizer.zero_grad()


def save(model: Any, path: Path) -> None:
    state = model.state_dict()
    save_file({name: it.bfloat16() for name, it in state.items() if "_proj" in name}, path)


def main(name: str, folder: Path) -> None:
    random.seed(0)
    torch.manual_seed(0)
    tokenizer = transformers.AutoTokenizer.from_pretrained(name)
    model = transformers.AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32)
    for weight in model.parameters():
        # A release is BF16. In a run, masters lie anywhere between two BF16 values.
        spacing = torch.exp2(weight.data.abs().log2().floor() - 7)
        weight.data += (torch.rand_like(weight) - 0.5) * spacing
    optimizer = torch.optim.AdamW(model.parameters(), weight_decay=0.0, fused=True)
    for rate, count in STEPS_BY_RATE.items():
        optimizer.param_groups[0]["lr"] = rate
        for _ in range(count - 1):
            step(model, tokenizer, optimizer)
        save(model, folder / f"{rate}-old.safetensors")
        step(model, tokenizer, optimizer)
        save(model, folder / f"{rate}-new.safetensors")


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
