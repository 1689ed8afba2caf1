"""Rollouts from the workers, through the official OpenAI client."""

import queue
import threading
from collections.abc import Container, Mapping
from dataclasses import dataclass
from typing import Any, Self

import openai

from examples.grpo import task
from weightrelay.segments import Rollout, Segment

GROUP_SIZE = 8
PATIENCE_S = 300


@dataclass(frozen=True)
class Group:
    """Replies to one prompt, all by one version."""

    region: str
    worker: str  # its address
    version: int
    hash: str
    prompt: list[int]
    replies: list[list[int]]
    logprobs: list[list[float]]
    rewards: list[float]
    example: str

    def as_rollouts(self) -> list[Rollout]:
        """Give the replies in the form that `weightrelay.Workers` would, for the logprob check."""
        segments = [
            Segment(self.version, self.hash, "", ids, logprobs, workers=(self.worker,))
            for ids, logprobs in zip(self.replies, self.logprobs, strict=True)
        ]
        return [Rollout([it], self.prompt, "stop") for it in segments]


def roll_out(region: str, worker: str, client: openai.OpenAI) -> Group:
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
        worker=worker,
        version=reply["weights_version"],  # the tag
        hash=reply["weights_hash"],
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

    def __init__(
        self, clients: Mapping[str, tuple[str, openai.OpenAI]], excluded: Container[str]
    ) -> None:
        """`clients` has the address and the client of each region's worker. A worker is no longer
        asked once its address is in `excluded`."""
        self._clients, self._excluded = clients, excluded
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
        worker, client = self._clients[region]
        while not (self._stopped.is_set() or worker in self._excluded):
            try:
                self._arrived.put(roll_out(region, worker, client))
            except (openai.InternalServerError, openai.APIConnectionError):
                self._stopped.wait(1)  # A stale worker refuses with a 503, until it has caught up.
            except Exception as error:
                self._arrived.put(error)
                return
