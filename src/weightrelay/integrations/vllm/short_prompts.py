"""Runs in vLLM's API server, as middleware: refuses a prompt of one token where it would kill vLLM.

On a CPU, the convolution of a gated delta net, as in Qwen3.5, fails on a step that reads only one
token of all prompts, and the server dies with every rollout in it.
"""

import json
from typing import Any

from weightrelay.integrations.asgi import again, body_of, reply
from weightrelay.integrations.vllm.routes import TOKENS

_REFUSAL = "on a CPU, vLLM dies of a prompt of one token with this model: give it two or more"
_MOST_CHARACTERS = 1024  # in one token


class ShortPrompts:
    def __init__(self, app: Any) -> None:
        self._app = app

    async def __call__(self, scope: Any, receive: Any, send: Any) -> None:
        is_rollout = scope["path"].endswith(("/completions", TOKENS))
        if not (is_rollout and _is_fragile(engine := scope["app"].state.engine_client)):
            await self._app(scope, receive, send)
            return
        body = await body_of(receive)
        if _has_one_token(json.loads(body), engine.renderer.tokenizer):
            await reply(send, 400, _REFUSAL)
            return
        await self._app(scope, again(body, receive), send)


def _is_fragile(engine: Any) -> bool:
    layers = getattr(engine.model_config.hf_text_config, "layer_types", None) or ()
    return engine.vllm_config.device_config.device_type == "cpu" and "linear_attention" in layers


def _has_one_token(body: dict[str, Any], tokenizer: Any) -> bool:
    def tokens_of(prompt: object) -> object:
        if tokenizer and isinstance(prompt, str) and len(prompt) <= _MOST_CHARACTERS:
            special = bool(body.get("add_special_tokens", True))
            return tokenizer.encode(prompt, add_special_tokens=special)
        return prompt

    given = body.get("prompt", body.get("token_ids"))
    prompts = map(tokens_of, [given, *given] if isinstance(given, list) else [given])
    return str(body.get("truncate_prompt_tokens")) in ("1", "1.0", "True") or any(
        isinstance(it, list) and len(it) == 1 and not isinstance(it[0], list | str)
        for it in prompts
    )
