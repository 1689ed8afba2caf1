"""The tokens of a whole reply, which a worker sends ahead of it as they are made.

If the worker or its engine dies, the rollout goes on from them. Drawing it again would favour short
replies, which are interrupted less often. An ordinary stream would not do: it names its versions
only at its end, and an engine parses its text otherwise than a whole reply's.

A request asks with `Accept: LINES`. Its reply is then plain JSON, or has a `Line` on each line.
"""

from typing import Any

import msgspec

LINES = "application/vnd.weightrelay.progress+jsonl"
LINE_START = b'{"type":'  # No plain reply begins so.

_Json = dict[str, Any]


class Tokens(msgspec.Struct, tag="tokens", omit_defaults=True):
    """Never those that end the reply, so a rollout can always go on after them."""

    ids: list[int]
    logprobs: list[float] = []
    tag: _Json | None = None  # of the version that made them, unless it made the last too
    prompt_ids: list[int] = []  # only in the first
    files_hash: str = ""  # likewise


class End(msgspec.Struct, tag="end"):
    """What the request would have got without progress."""

    status: int
    body: msgspec.Raw
    is_unsound: bool = False  # The tokens so far must be discarded.


Line = Tokens | End


class Progress:
    """What has come of one request."""

    def __init__(self) -> None:
        self.clear()

    def clear(self) -> None:
        self._so_far, self._spans = Tokens([]), list[_Json]()

    @property
    def length(self) -> int:
        """With its prompt's. It is 0 before the first token."""
        return len(self._so_far.prompt_ids) + len(self._so_far.ids)

    def add(self, new: Tokens) -> None:
        so_far = self._so_far
        if not so_far.ids:
            so_far.prompt_ids, so_far.files_hash = new.prompt_ids, new.files_hash
        if new.tag:
            self._spans.append(new.tag | {"start": len(so_far.ids)})
        so_far.ids += new.ids
        so_far.logprobs += new.logprobs
        self._spans[-1]["end"] = len(so_far.ids)

    def as_cut_reply(self) -> _Json:
        """It has no text, which `segments` gets by decoding the tokens."""
        so_far = self._so_far
        choice = {
            "text": "",
            "finish_reason": "abort",
            "prompt_token_ids": so_far.prompt_ids,
            "token_ids": so_far.ids,
            "logprobs": {"token_logprobs": so_far.logprobs},
            "weights_spans": self._spans,
        }
        return {"choices": [choice], "weights_files_hash": so_far.files_hash}
