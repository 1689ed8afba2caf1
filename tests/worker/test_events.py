import json

from weightrelay.worker.serving.replies import _event


def test_an_event_is_one_line_whatever_the_model_wrote() -> None:
    message = {"text": "".join(map(chr, range(0x3000)))}
    line, blank = _event(message).decode().splitlines()
    assert (json.loads(line.removeprefix("data: ")), blank) == (message, "")
