"""Token ids as text, and as a chat's message, by the server's own tokenizer and parsers."""

import secrets
from typing import Any

from weightrelay.engines.sglang.requests import PLAIN_CALL_PARSERS, callable_tools
from weightrelay.engines.sglang.server import Server
from weightrelay.engines.sglang.settings import Settings
from weightrelay.errors import Rejected, Unavailable
from weightrelay.worker.engine import Json, Request

_PART = "\ufffd"  # stands for part of a character
_CONTEXT = 5  # SGLang decodes a reply after so many of its prompt's last tokens.
# /tokenize would take these otherwise than a chat does.
_NOT_A_CHATS = ("model", "stream", "prompt", "add_generation_prompt", "add_special_tokens")
_THINK, _THOUGHT = "<think>", "</think>"
# Parsers whose routes do what a chat does with them. Others also go by ids or by the request.
_REASONING_PARSERS = ("deepseek-r1", "deepseek-v3", "glm45", "qwen3", "qwen3-thinking")


async def has_built_in_template(server: Server) -> bool:
    """Those have stop strings, which no route tells. They alone make this complaint."""
    system = {"role": "system", "content": [{"type": "text", "text": "a"}] * 2}
    try:
        await server.post("/v1/tokenize", {"messages": [system, {"role": "user", "content": "a"}]})
    except (Rejected, Unavailable) as error:
        return "should be a single text" in str(error)
    return False


async def check_no_prompt_is_empty(server: Server, request: Request) -> None:
    """SGLang dies of a prompt that has no token."""
    body = request.body
    given = body.get("input_ids" if request.is_chat else "prompt")
    if request.is_chat and given is None:
        chat = {name: it for name, it in body.items() if name not in _NOT_A_CHATS}
        given = (await server.post("/v1/tokenize", chat))["tokens"]
    elif isinstance(given, str) or (given and isinstance(given[0], str)):
        given = (await server.post("/v1/tokenize", {"prompt": given}))["tokens"]
    prompts: list[Any] = given if given and isinstance(given[0], list) else [given]
    if not all(prompts):
        raise Rejected("a prompt is empty: give each at least one token")


async def check_prompts_end_whole(server: Server, request: Request) -> None:
    """SGLang would leave a split character out of the text, and miss a stop string that has it."""
    prompt = request.body.get("prompt" if request.route == "completions" else "input_ids")
    if not (isinstance(prompt, list) and (request.wants_text or request.body.get("stop"))):
        return
    prompts = [prompt] if prompt and isinstance(prompt[0], int) else prompt
    tails = [it[-_CONTEXT:] for it in prompts if it and isinstance(it, list)]
    if tails and any(it.endswith(_PART) for it in await server.texts_of(tails, skips_special=True)):
        raise Rejected(
            "the prompt's token ids end inside a character, and SGLang's text would lose it: end"
            " the prompt with a whole one"
        )


def check_goes_on_by_ids(chat: Json, settings: Settings, has_template_stops: bool) -> None:
    """Raises unless a completion of its ids, decoded here, is what the chat would have said."""
    if has_template_stops and not chat.get("ignore_eos"):
        raise Rejected(
            "token ids would miss the stop strings of SGLang's built-in template: start it with"
            " a .jinja --chat-template"
        )
    if settings.get("enable_strict_thinking"):
        raise Rejected("token ids would not heed SGLang's --enable-strict-thinking")
    if chat.get("tool_choice") not in (None, "auto", "none"):
        raise Rejected("SGLang parses a forced call only as it makes it")
    for name, known in (
        ("reasoning_parser", _REASONING_PARSERS),
        ("tool_call_parser", PLAIN_CALL_PARSERS),
    ):
        if settings.get(name) not in (None, *known):
            raise Rejected(f"SGLang's {name} {settings.get(name)} can't be run on token ids")


async def decoded(
    server: Server, settings: Settings, request: Request, prompt_ids: list[int], ids: list[int]
) -> Json:
    body = request.body
    tools = callable_tools(body)
    skips_special = body.get("skip_special_tokens", True) and not tools
    prompt, both = await server.texts_of([prompt_ids, prompt_ids + ids], skips_special)
    if not both.startswith(prompt):
        raise Rejected("the prompt's token ids end inside a character, so no text follows them")
    text = both.removeprefix(prompt)
    if request.route == "completions":
        return {"text": text}
    message: Json = {"role": "assistant", "reasoning_content": None, "tool_calls": None}
    if (parser := settings.get("reasoning_parser")) and body.get("separate_reasoning", True):
        asked = {"text": _with_opening(prompt, text), "reasoning_parser": parser}
        parts = await server.post("/separate_reasoning", asked)
        text, message["reasoning_content"] = parts["text"], parts["reasoning_text"] or None
    if tools and (parser := settings.get("tool_call_parser")):
        asked = {"text": text, "tools": tools, "tool_call_parser": parser}
        parts = await server.post("/parse_function_call", asked)
        calls = [_call(index, it) for index, it in enumerate(parts["calls"])]
        text, message["tool_calls"] = parts["normal_text"], calls or None
    return {"message": message | {"content": text or ""}}


def _with_opening(prompt: str, text: str) -> str:
    """The parser's route doesn't know, as a chat does, whether the template has begun to reason."""
    if prompt.rstrip().endswith(_THINK):
        return _THINK + text
    if prompt.rstrip().endswith(_THOUGHT) or text.lstrip().startswith(_THINK):
        return text
    raise Rejected("nothing in its tokens tells whether SGLang would take this reply for reasoning")


def _call(index: int, parsed: Json) -> Json:
    function = {"name": parsed["name"], "arguments": parsed["parameters"]}
    call = {"id": f"call_{secrets.token_hex(12)}", "index": index, "type": "function"}
    return call | {"function": function}
