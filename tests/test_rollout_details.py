"""A rollout keeps its top logprobs and routed experts, also across cuts."""

import base64
import io
from typing import Any

import numpy as np
import pytest

from tests.test_segments import PROMPT, Worker
from weightrelay.client import segments
from weightrelay.worker.engine import Json


class WithDetails(Worker):
    """Each of its rows of experts has its position, and the version that computed it."""

    is_sglang = False

    async def post(self, route: str, body: Json, cast_to: object) -> Json:
        reply = await super().post(route, body, cast_to)
        if route.endswith("/decode"):
            return reply
        [choice] = reply["choices"]
        ids, prompt = choice["token_ids"], body.get("prompt")
        tops = [{"token": f"token_id:{it}", "logprob": -1.0} for it in ids]
        choice["logprobs"] = (
            {"content": [it | {"top_logprobs": [it]} for it in tops]}
            if "messages" in body
            else {"token_logprobs": [-1.0] * len(ids)}
            | {"top_logprobs": [{it["token"]: -1.0} for it in tops]}
        )
        count = len(prompt if isinstance(prompt, list) else PROMPT) + len(ids)
        count += len(body.get("token_ids", ()))
        rows = np.array([[[at, reply["weights_version"]]] for at in range(count - 1)], np.int32)
        if self.is_sglang:
            return reply | {"sglext": {"routed_experts": base64.b64encode(rows.tobytes())}}
        np.save(file := io.BytesIO(), rows)
        choice["routed_experts"] = base64.b64encode(file.getvalue())
        return reply


@pytest.mark.parametrize("is_sglang", [False, True])
@pytest.mark.parametrize("more", [{}, {"presence_penalty": 1}])  # The second one is resumed.
def test_each_token_keeps_the_details_of_the_version_that_made_it(
    is_sglang: bool, more: dict[str, Any]
) -> None:
    worker = WithDetails(b"abcdef", cuts=[2, 4])
    worker.is_sglang = is_sglang
    rollout = worker.chat(logprobs=True, top_logprobs=1, return_routed_experts=True, **more)
    assert rollout.top_logprobs == [{f"token_id:{it}": -1.0} for it in rollout.token_ids]
    assert rollout.routed_experts.ndim == (2 if is_sglang else 3)
    places, versions = rollout.routed_experts.reshape(-1, 2).T.tolist()
    assert places == list(range(len(PROMPT) + len(rollout.token_ids) - 1))
    made_by = [it.version for it in rollout.segments for _ in it.token_ids]
    assert versions[len(PROMPT) - 1 :] == made_by == [1, 1, 2, 2, 3, 3, 3]


def test_details_end_where_a_stop_string_does() -> None:
    rollout = WithDetails(b"abcdef", cuts=[2]).complete(logprobs=1, stop="bc")
    assert rollout.token_ids == list(b"abc")
    assert len(rollout.top_logprobs) == len(rollout.routed_experts) - len(PROMPT) + 1 == 3


def test_top_logprobs_are_kept_only_if_asked_for_and_never_have_a_gap() -> None:
    assert WithDetails(b"ab").complete(logprobs=0).top_logprobs == []
    assert Worker(b"ab").complete().routed_experts is None
    body = {"prompt": [1], "return_token_ids": True}
    assert segments.can_use_progress("/completions", body | {"logprobs": 0})
    assert not segments.can_use_progress("/completions", body | {"logprobs": 2})
