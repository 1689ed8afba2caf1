"""Gives a chat template its messages in a form that it can read.

A message's content may be a string or a list of parts. Many templates know only one of the two,
and raise no error for the other: they leave its text out, or print the list as Python would. So
the template is tried on a copy of the chat that has a mark in place of each text.
"""

import re
from collections.abc import Callable
from typing import Any

Messages = list[dict[str, Any]]

_MARK = "7310582946"  # A template may change the case of a text, or parse it as JSON.
_PRINTED_PART = re.compile(rf"""text['"]: ?['"]{_MARK}""")


def readable(messages: Messages, render: Callable[[Messages], str]) -> Messages:
    """As they are, unless another form brings more of their texts into the prompt."""
    marked = _with_contents(messages, _marked)

    def texts_shown(form: Callable[[Any], Any]) -> int:
        try:
            prompt = render(_with_contents(marked, form))
        except Exception:  # A template may raise anything.
            return -1
        return -1 if _PRINTED_PART.search(prompt) else prompt.count(_MARK)

    return _with_contents(messages, max([_as_given, _as_text, _as_parts], key=texts_shown))


def _with_contents(messages: Messages, change: Callable[[Any], Any]) -> Messages:
    return [
        it if it.get("content") is None else it | {"content": change(it["content"])}
        for it in messages
    ]


def _marked(content: Any) -> Any:
    if not isinstance(content, list):
        return _MARK if content and isinstance(content, str) else content
    if not all(isinstance(part, dict) and isinstance(part.get("text"), str) for part in content):
        raise ValueError("this engine reads only parts that are text")
    return [part | {"text": _MARK} for part in content]


def _as_given(content: Any) -> Any:
    return content


def _as_text(content: Any) -> Any:
    return "\n".join(part["text"] for part in content) if isinstance(content, list) else content


def _as_parts(content: Any) -> Any:
    return [{"type": "text", "text": content}] if isinstance(content, str) else content
