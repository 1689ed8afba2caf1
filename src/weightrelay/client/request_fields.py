"""Which engine heeds which field of a request. vLLM and SGLang ignore those that they don't know,
so a request that is written for one of them would be sampled in another way by the other."""

from collections.abc import Mapping

from weightrelay.errors import Rejected

_SHARED = frozenset(
    {"model", "max_tokens", "min_tokens", "temperature", "top_p", "top_k", "min_p", "seed", "n"}
    | {"frequency_penalty", "presence_penalty", "repetition_penalty", "logit_bias", "logprobs"}
    | {"stop", "stop_token_ids", "ignore_eos", "skip_special_tokens", "response_format"}
    | {"return_token_ids", "user", "priority", "cache_salt", "echo", "stream"}
)
# An engine that ignores one of these still makes the same tokens.
_HARMLESS = frozenset(
    {"include_stop_str_in_output", "spaces_between_special_tokens", "no_stop_trim", "metadata"}
    | {"return_tokens_as_token_ids", "add_special_tokens", "custom_labels", "extra_key"}
)
_OWN = {
    "vLLM": frozenset(
        {"allowed_token_ids", "bad_words", "structured_outputs", "use_beam_search", "vllm_xargs"}
        | {"truncate_prompt_tokens", "truncation_side", "repetition_detection"}
        | {"thinking_token_budget"}
    ),
    "SGLang": frozenset({"regex", "ebnf", "json_schema", "stop_regex", "custom_params"}),
}
KNOWN_FIELDS = _SHARED.union(_HARMLESS, *_OWN.values())


def check_are_heeded(body: Mapping[str, object], engine: str) -> None:
    for owner, fields in _OWN.items():
        if owner != engine and (ignored := sorted(filter(body.get, fields))):
            raise Rejected(f"{engine} would ignore {ignored[0]}, which is {owner}'s: leave it out")
