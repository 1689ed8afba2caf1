"""Runs in vLLM's API server, between all of its routes and its engine.

- vLLM picks a token even from logits that are NaN or +inf, and says nothing. That token's logprob
  is NaN, so every generation gets logprobs, and fails at such a one.
- It picks one too if the options bar every token, which `barred` finds.
- vLLM sends its ranks no image or sound that the prefix cache covers. A load or a lack of memory
  drops that cache, and a rank that must then read the prompt again dies. So a generation with media
  doesn't read that cache.
"""

import asyncio
import copy
import math
from collections.abc import AsyncGenerator
from typing import Any

from weightrelay.integrations.vllm.barred import Barred
from weightrelay.integrations.vllm.features import restore_masks
from weightrelay.integrations.vllm.progress import reply_with_progress
from weightrelay.integrations.vllm.settings import longest_refused
from weightrelay.integrations.vllm.spans import reply_across_versions
from weightrelay.integrations.vllm.wire import IS_PROBE, MEDIA_LOST

_NONE_ALLOWED = (
    "bad_words or min_tokens leave none of allowed_token_ids, or of a grammar's tokens: allow more"
)
_TURNS_FOR_A_REPLY = 10  # of the event loop: to make it and send it, and to notice a hang-up
NO_NUMBERS = "its logits are not numbers: roll this version back"


class Generations:
    """Stands for vLLM's engine."""

    def __init__(self, state: Any) -> None:
        """Takes the state of vLLM's application, and gives itself to each route's handler."""
        self._engine = state.engine_client
        self._of_one_version: list[str] = []  # the running requests that must not outlast a load
        self._longest_refused = longest_refused(self._engine.vllm_config)
        self._replying = asyncio.Lock()
        for name in state:
            if getattr(state[name], "engine_client", None) is self._engine:
                state[name].engine_client = self

    def __getattr__(self, name: str) -> Any:
        return getattr(self._engine, name)

    async def forget_old_version(self) -> None:
        """Once vLLM has paused for a load. It may not yet have noticed that a client has gone, and
        may have noted an image as it paused."""
        await self._engine.abort(list(self._of_one_version))
        await self._engine.renderer.clear_mm_cache_async()

    def generate(self, prompt: Any, sampling: Any, request_id: str, **options: Any) -> Any:
        if self._longest_refused and IS_PROBE not in (sampling.extra_args or ()):
            _check_is_longer(prompt, self._longest_refused)
        barred = self._barred_by(sampling)
        if barred and barred.leaves_none_after([]):
            raise _refusal(_NONE_ALLOWED)
        reply, sampling = reply_across_versions(), copy.copy(sampling)
        if _has_media(prompt):
            restore_masks(prompt)
            sampling.skip_reading_prefix_cache = True
        if progress := reply_with_progress():
            sampling.output_kind = type(sampling.output_kind).CUMULATIVE
        outputs = self._checked(prompt, sampling, request_id, bool(reply), barred, options)
        outputs = progress.follow(outputs, self._engine) if progress else outputs
        return reply.follow(outputs, sampling.n) if reply else outputs

    def _barred_by(self, sampling: Any) -> Barred | None:
        if not (sampling.allowed_token_ids or sampling.bad_words):
            return None
        whole, inputs = copy.deepcopy(sampling), self._engine.input_processor
        whole.update_from_generation_config(
            inputs.generation_config_fields, self._engine.renderer.get_eos_token_id()
        )
        if inputs.tokenizer is not None:
            whole.update_from_tokenizer(inputs.tokenizer)
        return Barred(whole)

    async def _wait_for_turn(self) -> None:
        """vLLM makes a reply without a break, which can take seconds. Those of a whole cut in one
        turn of the event loop would hold up the load, and could not be called off. So they are made
        one by one, and a worker that can wait no longer hangs up on the rest. All are aborted
        first, or the tokens of the others would fill each turn."""
        async with self._replying:
            for _ in range(_TURNS_FOR_A_REPLY):
                await asyncio.sleep(0)

    async def _checked(
        self,
        prompt: Any,
        sampling: Any,
        request_id: str,
        goes_on: bool,
        barred: Barred | None,
        options: dict[str, Any],
    ) -> AsyncGenerator[Any, None]:
        from vllm.exceptions import GenerationError  # The worker imports this module too.

        if is_unasked := sampling.logprobs is None:
            # Flat ones are cheaper, but would change the form of a prompt's too.
            sampling.logprobs, sampling.flat_logprobs = 0, sampling.prompt_logprobs is None
        may_be_lost, are_new = _has_media(prompt), sampling.output_kind.name == "DELTA"
        outputs = self._engine.generate(prompt, sampling, request_id, **options)
        running = [] if goes_on else self._of_one_version
        running.append(request_id)
        try:
            async for output in outputs:
                if _has_nan(output):
                    raise GenerationError(NO_NUMBERS)
                if barred and not all(
                    barred.admits(it.index, it.token_ids, are_new) for it in output.outputs
                ):
                    raise _refusal(_NONE_ALLOWED)
                if may_be_lost and all(map(_failed_at_once, output.outputs)):
                    raise GenerationError(MEDIA_LOST)
                may_be_lost = False
                for choice in output.outputs if is_unasked else ():
                    choice.logprobs = choice.cumulative_logprob = None
                if any(it.finish_reason == "abort" for it in output.outputs):
                    await self._wait_for_turn()
                yield output
        finally:
            running.remove(request_id)
            await outputs.aclose()


def _refusal(why: str) -> Any:
    from vllm.exceptions import VLLMValidationError

    return VLLMValidationError(why)


def _check_is_longer(prompt: Any, length: int) -> None:
    if len(prompt.get("prompt_token_ids") or prompt.get("prompt_embeds", ())) <= length:
        raise _refusal(
            f"this server has LongRoPE's long frequencies, which are sure to be the trainer's only"
            f" after a prompt of over {length} tokens: for shorter ones, give vLLM --max-model-len"
            f" {length}"
        )


def _has_media(prompt: Any) -> bool:
    return isinstance(prompt, dict) and bool(prompt.get("mm_placeholders"))


def _has_nan(output: Any) -> bool:
    sums = (it.cumulative_logprob or 0 for it in output.outputs)
    scores = (it.logprob for row in output.prompt_logprobs or () if row for it in row.values())
    return any(map(math.isnan, sums)) or any(map(math.isnan, scores))


def _failed_at_once(choice: Any) -> bool:
    return choice.finish_reason == "error" and not choice.token_ids
