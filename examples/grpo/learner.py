"""GRPO: make the replies that beat their group's mean more likely."""

from collections.abc import Sequence

import torch
from torch.nn.utils.rnn import pad_sequence
from transformers import PreTrainedModel

from examples.grpo.rollouts import Group

CLIP = 0.2


class Learner:
    def __init__(self, model: PreTrainedModel, learning_rate: float) -> None:
        self.model = model
        self._optimizer = torch.optim.AdamW(
            model.parameters(), learning_rate, weight_decay=0, fused=True
        )

    def step(self, groups: list[Group]) -> None:
        for group in groups:
            if len(set(group.rewards)) > 1:  # A group of equals teaches nothing.
                (self._loss(group) / len(groups)).backward()
        torch.nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
        self._optimizer.step()
        # Zeros, so that momentum moves the weights on even if the next step has no gradient.
        self._optimizer.zero_grad(set_to_none=False)

    def _loss(self, group: Group) -> torch.Tensor:
        rewards = torch.tensor(group.rewards)[:, None]
        advantage = (rewards - rewards.mean()) / rewards.std()
        replies = _padded(group.replies)
        real = _padded([[True] * len(reply) for reply in group.replies])
        # The replies may be an older version's. The ratio corrects for that, within the clip.
        ratio = torch.exp(self._logprobs(group.prompt, replies) - _padded(group.logprobs))
        gain = torch.minimum(ratio * advantage, ratio.clamp(1 - CLIP, 1 + CLIP) * advantage)
        return -gain[real].mean()

    def _logprobs(self, prompt: list[int], replies: torch.Tensor) -> torch.Tensor:
        """The replies share their prompt, so it goes through the model only once."""
        cache = self.model.base_model(torch.tensor([prompt[:-1]]), use_cache=True).past_key_values
        cache.batch_repeat_interleave(len(replies))
        inputs = torch.cat([torch.full((len(replies), 1), prompt[-1]), replies[:, :-1]], dim=1)
        logits = self.model(inputs, past_key_values=cache).logits
        return logits.log_softmax(-1).gather(-1, replies[..., None])[..., 0]


def _padded(rows: Sequence[Sequence[float]]) -> torch.Tensor:
    return pad_sequence([torch.tensor(row) for row in rows], batch_first=True)
