"""Rollouts from the workers, through the official OpenAI client."""

import queue
import threading
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Self

import openai

from examples.grpo import task

GROUP_SIZE = 8
PATIENCE_S = 300


@dataclass(frozen=True)
class Group:
    """Replies to one prompt, all by one version."""

    region: str
    version: int
    prompt: list[int]
    replies: list[list[int]]
    logprobs: list[list[float]]
    rewards: list[float]
    example: str


def roll_out(region: str, client: openai.OpenAI) -> Group:
    words = task.draw()
    reply: dict[str, Any] = client.chat.completions.create(
        model="policy",
        messages=task.messages(words),
        n=GROUP_SIZE,
        temperature=0.7,
        max_tokens=task.MAX_TOKENS,
        logprobs=True,
        extra_body={"return_token_ids": True},
    ).to_dict()
    choices = reply["choices"]
    return Group(
        region=region,
        version=reply["weights_version"],  # the tag
        prompt=reply["prompt_token_ids"],
        replies=[choice["token_ids"] for choice in choices],
        logprobs=[[t["logprob"] for t in choice["logprobs"]["content"]] for choice in choices],
        rewards=[
            task.reward(words, choice["message"]["content"], choice["finish_reason"] == "stop")
            for choice in choices
        ],
        example=f"{', '.join(words)}: {choices[0]['message']['content']!r}",
    )


class Rollouts:
    """A worker in each region makes the next groups while the trainer trains on the last."""

    def __init__(self, clients: Mapping[str, openai.OpenAI]) -> None:
        self._clients = clients
        # It is short, because groups that are made too early only grow old.
        self._arrived: queue.Queue[Group | Exception] = queue.Queue(maxsize=1)
        self._stopped = threading.Event()

    def __enter__(self) -> Self:
        for region in self._clients:
            threading.Thread(target=self._keep_busy, args=[region], daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()

    def take(self, count: int, oldest: int) -> tuple[list[Group], list[Group]]:
        """Waits for `count` groups of version `oldest` or later. Also returns the dropped ones."""
        fresh: list[Group] = []
        dropped: list[Group] = []
        while len(fresh) < count:
            group = self._arrived.get(timeout=PATIENCE_S)
            if isinstance(group, Exception):
                raise group
            (fresh if group.version >= oldest else dropped).append(group)
        return fresh, dropped

    def _keep_busy(self, region: str) -> None:
        while not self._stopped.is_set():
            try:
                self._arrived.put(roll_out(region, self._clients[region]))
            except (openai.InternalServerError, openai.APIConnectionError):
                self._stopped.wait(1)  # A stale worker refuses with a 503, until it has caught up.
            except Exception as error:
                self._arrived.put(error)
                return
