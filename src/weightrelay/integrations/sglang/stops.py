"""Runs in SGLang, and ends a reply at the stop string at which the other engines end it.

SGLang would end at one before `min_tokens`, and prefers the first in the request's list to the
first to end. It misses one that the model spells in more tokens than the tokenizer does. It also
finds one inside a special token that the reply's text leaves out.
"""

from collections.abc import Callable, Iterator
from functools import cache, partial
from itertools import islice
from typing import Any

from weightrelay.integrations.stop_strings import first_stop, stops_with

# In a reason to finish, from the scheduler to the detokenizer: how much text follows the match.
_AFTER = "weightrelay_characters_after"


def _has_stop_string(check: Callable[..., bool], request: Any, new_count: int = 1) -> bool:
    from sglang.srt.managers.schedule_batch import FINISH_MATCHED_STR

    options, ids = request.sampling_params, request.output_ids
    if not options.stop_strs or options.stop_regex_strs:
        return check(request, new_count)
    # Each token has a byte or more. A tokenizer may drop a space from the first that it decodes.
    window = max(len(it.encode()) for it in options.stop_strs) + 1
    for count in range(max(len(ids) - new_count, options.min_new_tokens) + 1, len(ids) + 1):
        for tail, stops in _searches(request, count, window):
            text = request.tokenizer.decode(tail)
            if any(it in text for it in stops) and (
                found := first_stop(text, request.tokenizer.decode(tail[:-1]), stops)
            ):
                start, stop = found
                request.finished_reason, request.finished_len = FINISH_MATCHED_STR(stop), count
                setattr(request.finished_reason, _AFTER, len(text) - start - len(stop))
                return True
    return False


def _searches(request: Any, count: int, window: int) -> Iterator[tuple[list[int], list[str]]]:
    """Yields the tokens that end with the `count`th, and the stop strings to look for in them."""
    options, ids = request.sampling_params, request.output_ids
    tail = list(ids[max(0, count - window) : count])
    skipped = partial(_skipped_text, request.tokenizer)
    if not (options.skip_special_tokens and (special := list(filter(None, map(skipped, tail))))):
        yield tail, options.stop_strs
        return
    if not skipped(tail[-1]):
        shown = (ids[at] for at in reversed(range(count)) if not skipped(ids[at]))
        yield list(islice(shown, window))[::-1], options.stop_strs
    yield tail, stops_with(special, options.stop_strs)


@cache
def _skipped_text(tokenizer: Any, token: int) -> str:
    """Returns a special token's text, and nothing for any other token."""
    is_shown = tokenizer.decode([token], skip_special_tokens=True)
    return "" if is_shown else str(tokenizer.decode([token], skip_special_tokens=False))


def _tell_place(to_json: Callable[[Any], dict[str, Any]], reason: Any) -> dict[str, Any]:
    return to_json(reason) | ({_AFTER: getattr(reason, _AFTER)} if hasattr(reason, _AFTER) else {})


def _trim(trim: Callable[..., Any], detokenizer: Any, text: Any, reason: Any, keeps: bool) -> Any:
    """It would cut the text at the first match, which may have come before `min_tokens`."""
    if not isinstance(text, str) or _AFTER not in (reason or ()):
        return trim(detokenizer, text, reason, keeps)
    stop = reason["matched"]
    start = text.find(stop, max(0, len(text) - reason.pop(_AFTER) - len(stop)))
    # The text lacks a stop string that is a special token.
    return text if start < 0 else text[: start + (len(stop) if keeps else 0)]


HOOKS: dict[str, Callable[..., Any]] = {
    "managers.schedule_batch.Req._check_str_based_finish": _has_stop_string,
    "managers.schedule_batch.FINISH_MATCHED_STR.to_json": _tell_place,
    "managers.detokenizer_manager.DetokenizerManager.trim_matched_stop": _trim,
}
