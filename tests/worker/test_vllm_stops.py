"""What the gate says that vLLM is holding back, and which a cut would otherwise lose."""

import json

import pytest

from weightrelay.integrations.vllm.stops import STOPS_HEADER, Withheld, announce_stops
from weightrelay.worker.engine import WITHHELD

NO_IDS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="W7: vLLM gives no ids")


@pytest.mark.parametrize("echo", [False, pytest.param(True, marks=NO_IDS)])
def test_the_text_that_may_begin_a_stop_string_is_told(echo: bool) -> None:
    body, headers = announce_stops({"stream": True, "stop": "END", "echo": echo}, "text")
    withheld = Withheld(headers[STOPS_HEADER].encode(), lambda ids, **_: bytes(ids).decode())
    ids = list(b"abcde") if body.get("return_token_ids") else None
    chunk = {"choices": [{"index": 0, "text": "abc", "token_ids": ids}]}
    event = withheld.add_to(b"data: " + json.dumps(chunk).encode())
    [choice] = json.loads(event.removeprefix(b"data: "))["choices"]
    assert choice.get(WITHHELD) == {"text": "de"}
