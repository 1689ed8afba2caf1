"""Makes the text of a request whose prompt ends inside a character, as after a cut it may.

vLLM would begin that text with the whole prompt, and look for stop strings in it. So such a request
goes to vLLM without its stop strings. Its text and its stop come from a second of vLLM's
detokenizers, which takes the prompt to end at its last whole character. The text then begins with
what the reply that was cut had to hold back.
"""

import contextlib
import copy
from collections.abc import AsyncGenerator, Callable
from functools import partial
from types import SimpleNamespace
from typing import Any

from weightrelay.integrations.vllm.stops import split_prompt

Outputs = AsyncGenerator[Any, None]


def generate_whole_characters(
    generate: Callable[[Any], Outputs], tokenizer: Any, prompt: Any, sampling: Any
) -> Outputs:
    """`generate` takes the sampling parameters. Any other request is left to it."""
    ids = prompt.get("prompt_token_ids") if isinstance(prompt, dict) else None
    if not (ids and sampling.detokenize):
        return generate(sampling)
    from vllm.v1.engine import detokenizer  # The worker imports this module too.

    if not detokenizer.uses_fast_detokenizer(tokenizer):  # The other kind repeats nothing.
        return generate(sampling)
    decode = partial(tokenizer.decode, skip_special_tokens=sampling.skip_special_tokens)
    try:
        lead, unspelled = split_prompt(decode, ids)
        # With byte fallback, an invalid byte spoils its whole run of bytes, however long.
        is_spoiled = decode(ids).endswith("\ufffd")
    except OverflowError:  # vLLM refuses such an id.
        return generate(sampling)
    if not (unspelled or is_spoiled):
        return generate(sampling)
    if unspelled and _came_as_text(tokenizer, prompt, unspelled):
        unspelled = []  # It ends with a true U+FFFD, which is its own.

    def new_detokenizer() -> Any:
        request = SimpleNamespace(request_id="", prompt_token_ids=lead, sampling_params=sampling)
        new = detokenizer.IncrementalDetokenizer.from_new_request(tokenizer, request)
        new.output_text = "".join(map(new.decode_next, unspelled))
        return new

    unstopped = copy.copy(sampling)
    unstopped.stop = []
    return _respelled(generate(unstopped), {it: new_detokenizer() for it in range(sampling.n)})


def _came_as_text(tokenizer: Any, prompt: Any, last_ids: list[int]) -> bool:
    """For an echo vLLM gives token ids their text too, but half a character doesn't survive it."""
    if not (text := prompt.get("prompt")):
        return False
    if text != tokenizer.decode(prompt["prompt_token_ids"]):
        return True
    return bool(tokenizer.encode(text, add_special_tokens=False)[-len(last_ids) :] == last_ids)


async def _respelled(outputs: Outputs, unfinished: dict[int, Any]) -> Outputs:
    """Takes a detokenizer for each choice. Closing the outputs ends the request in vLLM."""
    async with contextlib.aclosing(outputs):
        async for output in outputs:
            output.outputs = [it for it in output.outputs if it.index in unfinished]
            for choice in output.outputs:
                _respell(choice, unfinished[choice.index])
                if choice.finish_reason:
                    del unfinished[choice.index]
            output.finished = not unfinished
            if output.outputs:
                yield output
            if not unfinished:
                return


def _respell(choice: Any, detokenizer: Any) -> None:
    before = detokenizer.num_output_tokens()
    if stop := detokenizer.update(list(choice.token_ids), choice.finish_reason == "stop"):
        count = detokenizer.num_output_tokens() - before
        choice.finish_reason, choice.stop_reason = "stop", stop
        choice.token_ids = choice.token_ids[:count]
        choice.logprobs = choice.logprobs and choice.logprobs[:count]
    choice.text = detokenizer.get_next_output_text(bool(choice.finish_reason), delta=True)
