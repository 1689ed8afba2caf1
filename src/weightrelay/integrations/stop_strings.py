"""Which stop string ends a reply. As in vLLM, the first to end counts, and of several such the
first listed. None counts that ends within the first `min_tokens` tokens."""

from collections.abc import Collection, Iterable


def first_stop(text: str, passed: str, stops: Iterable[str]) -> tuple[int, str] | None:
    """Where it begins in `text`, and which it is. One that ends within `passed`, the text of fewer
    tokens, doesn't count."""
    settled = len(passed.rstrip("\ufffd"))  # A later token may complete that character.
    found = [(text.find(it, max(0, settled - len(it) + 1)), it) for it in stops if it]
    return min((it for it in found if it[0] >= 0), key=lambda it: it[0] + len(it[1]), default=None)


def stops_with(special: Collection[str], stops: Iterable[str]) -> list[str]:
    """Returns the stop strings that spell the whole of one of these special tokens.

    SGLang's built-in chat templates end a turn by such a string. So on SGLang it counts even where
    the reply's text leaves the token out.
    """
    return [stop for stop in stops if any(it and it in stop for it in special)]
