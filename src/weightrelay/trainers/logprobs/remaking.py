"""Has older rollouts with an image or a sound made again, on the version that is checked.

A worker can't score such a rollout from its token ids, and the trainer can score a new one only
while it still has that version's weights. So the trainer waits for a few short ones.
"""

import asyncio
from collections.abc import Sequence

from weightrelay.client.segments import Rollout
from weightrelay.errors import Unavailable
from weightrelay.publisher.version import Version
from weightrelay.rollouts.workers import Workers
from weightrelay.trainers.logprobs.samples import spans_of

_MOST_ROLLOUTS = 4
_MOST_TOKENS = 64
_TIMEOUT_S = 120.0  # for a worker to load the version and reply. Other ranks wait in a collective.


def to_remake(rollouts: Sequence[Rollout], version: Version | None) -> list[Rollout]:
    """Choose a few, unless a rollout with an image or a sound is of this version already."""
    of_media = [it for it in rollouts if it.has_media]
    if any(spans_of(it, version) for it in of_media):
        return []
    return [it for it in of_media if it.media_prompt and it.token_ids][:_MOST_ROLLOUTS]


async def remake(workers: Workers, older: Sequence[Rollout], version: Version) -> list[Rollout]:
    """Give a new rollout of the same prompt for each."""

    async def again(rollout: Rollout) -> Rollout:
        options = dict(rollout.media_prompt)
        [made] = await workers.agenerate(
            [options.pop("messages")],
            min_version=version.number,
            max_tokens=min(_MOST_TOKENS, len(rollout.token_ids)),
            **options,
        )
        if made.prompt_token_ids != rollout.prompt_token_ids:
            raise Unavailable("the same messages became another prompt")
        return made

    try:
        async with asyncio.timeout(_TIMEOUT_S):
            return await asyncio.gather(*map(again, older))
    except TimeoutError:
        raise Unavailable(f"no worker replied within {_TIMEOUT_S:g} s") from None
