"""A bound on the version, behind a router that drops the fields and headers it doesn't know."""

import asyncio
import json
import math
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest

from weightrelay import segments
from weightrelay.config import EngineSettings
from weightrelay.errors import Missing, Rejected, Stale
from weightrelay.worker.engine import Json
from weightrelay.worker.serving import gateway
from weightrelay.worker.serving.asked import versions_of
from weightrelay.worker.serving.routers import without_added_defaults

HEAD, ANY = 19, (0, math.inf, False)
REWRITTEN = {"return_hidden_states": False}


def understood(
    body: Json, headers: Json | None = None, is_rollout: bool = True, **settings: Any
) -> tuple[int, float, bool]:
    """Returns the first and last version that the gateway allows, and `across_versions`."""
    engine, http = EngineSettings("standin", **settings), Mock(headers=headers or {})
    door = gateway.Gateway([Mock(spec=[])], Mock(read_head=AsyncMock(return_value=HEAD)), engine)
    sent = json.dumps(body).encode()
    for_engine, asked = asyncio.run(door._take_body(http, sent, Mock(), is_rollout))
    assert for_engine.get("model", engine.model) == engine.model
    wanted = versions_of(http, asked)
    return wanted.least, wanted.most, bool(asked.across_versions)


@pytest.mark.parametrize(
    ("suffix", "fields"),
    [
        ("min=12", {"min_weights_version": 12}),
        ("max=14", {"max_weights_version": 14}),
        ("version=12", {"weights_version": 12}),
        ("max=14,min=12", {"min_weights_version": 12, "max_weights_version": 14}),
        ("min=12,across", {"min_weights_version": 12, "across_versions": True}),
    ],
)
def test_a_models_name_means_what_the_fields_do(suffix: str, fields: Json) -> None:
    assert understood({"model": f"policy@{suffix}"}) == understood(fields) != ANY
    assert understood({"model": f"a@b@{suffix}"}, model="a@b") == understood(fields)


def test_the_name_the_fields_and_the_headers_must_all_hold() -> None:
    body = {"model": "policy@min=3,max=9", "min_weights_version": 5}
    assert understood(body, {"X-Max-Weights-Version": "7"}) == (5, 7, False)
    assert understood({"model": "policy@min=3", "max_weights_version": 5}) == (3, 5, False)


@pytest.mark.parametrize(
    "body",
    [
        *({"model": f"policy@{it}"} for it in ("", "12", "min=", "min=-1", "mn=1", "min=1@max=2")),
        *({"model": f"policy@{it}"} for it in ("min=9,min=1", "version=0", "version=2,across")),
        {"model": "policy@version=2", "weights_version": 3},
        {"model": "policy@across", "across_versions": False},
    ],
)
def test_a_name_that_is_malformed_or_contradicted_is_refused(body: Json) -> None:
    with pytest.raises(Rejected):
        understood(body)


def test_a_suffix_makes_no_other_model_known() -> None:
    with pytest.raises(Missing):
        understood({"model": "other@min=1"})
    assert understood({"model": "a@min=5"}, model="a@min=5") == ANY


def test_a_rollout_that_may_have_lost_its_minimum_gets_the_head() -> None:
    assert understood(REWRITTEN) == (HEAD, math.inf, False)
    assert understood(REWRITTEN | {"model": "policy@across"}) == (HEAD, math.inf, True)
    assert understood(REWRITTEN | {"model": "policy@min=0"}) == ANY
    assert understood(REWRITTEN, {"User-Agent": "OpenAI/Python"}) == understood({}) == ANY


def test_a_worker_can_require_that_rollouts_name_a_version() -> None:
    with pytest.raises(Rejected, match="policy@min=N"):
        understood({"model": "policy@across"}, require_version=True)
    assert understood({"model": "policy@min=0"}, require_version=True) == ANY
    assert understood({}, {"X-Min-Weights-Version": "0"}, require_version=True) == ANY
    assert understood({}, is_rollout=False, require_version=True) == ANY


def roll_out(versions: list[int | None], **options: Any) -> tuple[segments.Rollout, Json]:
    """Returns the rollout and its first request, from a router that heeds no bound."""
    tags = [{"version": it, "hash": "", "step": 0, "run": 0} for it in versions]
    choice: Json = {"text": "a", "finish_reason": "stop"}
    reply: Json = {"choices": [choice]}
    if len(tags) > 1:
        choice["weights_spans"] = tags
    else:
        reply |= {f"weights_{name}": it for name, it in tags[0].items()}
    client = Mock(post=AsyncMock(return_value=reply))
    rollout = asyncio.run(segments.complete(client, prompt="hi", max_tokens=1, **options))
    return rollout, client.post.call_args.kwargs["body"]


@pytest.mark.parametrize(
    ("options", "allowed", "others"),
    [
        ({"min_weights_version": 20}, [[20], [20, 21]], [[19], [19, 20], [None]]),
        ({"extra_headers": {"X-Min-Weights-Version": "20"}}, [[21]], [[19]]),
        ({"model": "policy@min=20", "min_weights_version": 1}, [[20]], [[19]]),
        ({"weights_version": 20}, [[20]], [[19], [21]]),
        ({"model": "policy@max=20"}, [[19]], [[21], [None]]),
    ],
)
def test_segments_takes_no_reply_from_outside_its_bounds(
    options: Json, allowed: list[list[int | None]], others: list[list[int | None]]
) -> None:
    for versions in allowed:
        assert [it.version for it in roll_out(versions, **options)[0].segments] == versions
    for versions in others:
        with pytest.raises(Stale, match="if a router drops fields"):
            roll_out(versions, **options)


def test_segments_asks_for_no_pause_under_a_name_that_has_a_last_version() -> None:
    assert "across_versions" not in roll_out([20], model="policy@version=20")[1]
    assert roll_out([20], model="policy@min=20")[1]["across_versions"]


def test_the_defaults_that_a_router_spells_out_do_not_reach_the_engine() -> None:
    own = {"prompt": "a", "separate_reasoning": False}
    added = {"no_stop_trim": False, "stream_reasoning": True, "include_reasoning": True}
    assert without_added_defaults(own | added | REWRITTEN) == own
