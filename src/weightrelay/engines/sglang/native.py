"""SGLang's own routes. Its `/generate` gets the checks of the completion that asks the same."""

from typing import Any

import msgspec

from weightrelay.errors import Rejected
from weightrelay.worker.engine import Json
from weightrelay.worker.passing import Kind

# Its /server_info stays shut, since that tells its API key.
OTHER_ROUTES: dict[str, Kind] = {
    "/metrics": "state",
    "/v1/loads": "state",
    "/model_info": "state",
    "/tokenize": "reading",
    "/detokenize": "reading",
    "/v1/tokenize": "reading",
    "/v1/detokenize": "reading",
    "/generate": "generating",
}

_AS_IN_A_COMPLETION = {"max_new_tokens": "max_tokens", "min_new_tokens": "min_tokens"}


class _Strict(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    """On this route SGLang checks no types, and its scheduler would die of a wrong one."""


class _Sampling(_Strict):
    max_new_tokens: int | msgspec.UnsetType | None = msgspec.UNSET
    min_new_tokens: int | None = None
    n: int | None = None
    temperature: float | None = None
    top_p: float | None = None
    top_k: int | None = None
    min_p: float | None = None
    frequency_penalty: float | None = None
    presence_penalty: float | None = None
    repetition_penalty: float | None = None
    logit_bias: dict[str, float] | None = None
    sampling_seed: int | None = None
    stop: str | list[str] | None = None
    stop_token_ids: list[int] | None = None
    ignore_eos: bool | None = None
    no_stop_trim: bool | None = None
    skip_special_tokens: bool | None = None
    spaces_between_special_tokens: bool | None = None
    json_schema: str | None = None
    regex: str | None = None
    ebnf: str | None = None


class Generate(_Strict):
    text: str | list[str] | None = None
    input_ids: list[Any] | None = None
    sampling_params: _Sampling | None = None
    return_logprob: bool = False
    logprob_start_len: int | None = None
    top_logprobs_num: int = 0
    return_text_in_logprobs: bool = False
    return_routed_experts: bool = False
    stream: bool = False

    @classmethod
    def of(cls, body: Json) -> "Generate":
        try:
            given = {name: it for name, it in body.items() if it is not None and name != "model"}
            asked = msgspec.convert(given, cls)
        except msgspec.ValidationError as error:
            raise Rejected(f"fix the request, or use /v1/chat/completions: {error}") from None
        if (asked.text is None) == (asked.input_ids is None):
            raise Rejected("give either text or input_ids")
        if asked.top_logprobs_num < 0 or (asked.logprob_start_len or 0) < -1:
            raise Rejected("check top_logprobs_num and logprob_start_len")
        return asked

    def as_completion(self) -> Json:
        sampling = {"max_new_tokens": 128} | msgspec.to_builtins(self.sampling_params or {})
        body = {_AS_IN_A_COMPLETION.get(name, name): it for name, it in sampling.items()}
        prompt = self.input_ids if self.text is None else self.text
        return body | {"prompt": prompt, "logprobs": self.top_logprobs_num}

    def for_server(self) -> Json:
        """For a whole reply, with what `logprobs` needs."""
        more = {"stream": False, "return_logprob": True}
        return {**msgspec.to_builtins(self), **more, "top_logprobs_num": self.top_logprobs_num or 1}

    def finish(self, reply: Json, choice: Json) -> None:
        """Puts back what `endings` has changed in its choice, and drops what wasn't asked for."""
        told = reply["meta_info"]
        if choice["finish_reason"] != told["finish_reason"]["type"]:
            reply["text"], told["finish_reason"] = choice["text"], {"type": choice["finish_reason"]}
            if "matched_stop" in choice:
                told["finish_reason"]["matched"] = choice["matched_stop"]
            else:
                told["finish_reason"]["length"] = len(choice["token_ids"])
        if not (self.return_logprob and self.top_logprobs_num):
            unasked = "top_logprobs" if self.return_logprob else "logprobs"
            reply["meta_info"] = {name: it for name, it in told.items() if unasked not in name}


def choice_of(reply: Json) -> Json:
    """As a completion would have it."""
    told = reply["meta_info"]
    tops = [
        {token: it for it, token, _ in row or ()} for row in told.get("output_top_logprobs", ())
    ]
    own = [it for it, *_ in told.get("output_token_logprobs", ())]
    return {
        "text": reply.get("text", ""),
        "token_ids": reply.get("output_ids", []),
        "finish_reason": told["finish_reason"]["type"],
        "logprobs": {"token_logprobs": own, "top_logprobs": tops},
    }
