"""What the operator and a request may ask of this engine. The names are OpenAI's, then vLLM's."""

from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from weightrelay.errors import Rejected
from weightrelay.worker.engine import Request

_MAX_CHOICES = 1024  # of one request

_Count = Annotated[int, Meta(ge=1)]
_Id = Annotated[int, Meta(ge=0)]
_Penalty = Annotated[float, Meta(ge=-2, le=2)]
_Stop = Annotated[str, Meta(min_length=1, max_length=1000)]
_TopCount = Annotated[int, Meta(ge=0, le=20)]

# The gateway's business, or nobody's.
_IGNORED = frozenset({"metadata", "model", "stream", "stream_options", "user"})


class EngineOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    threads: _Count | None = None  # By default OMP_NUM_THREADS, or every core.
    max_batch: _Count = 64  # choices that are generated together
    dtype: Literal["bfloat16", "float16", "float32"] | None = None  # Another one costs a copy.
    model_dir: str | None = None  # the configuration and tokenizer, for versions that carry none


# An option that would be ignored is refused, since a trainer would draw wrong conclusions.
class _Options(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    n: Annotated[int, Meta(ge=1, le=128)] = 1
    max_tokens: _Count | None = None
    min_tokens: Annotated[int, Meta(ge=0)] = 0
    seed: int | None = None
    temperature: Annotated[float, Meta(ge=0, le=100)] = 1.0
    top_p: Annotated[float, Meta(gt=0, le=1)] = 1.0
    top_k: Annotated[int, Meta(ge=-1)] = 0
    min_p: Annotated[float, Meta(ge=0, le=1)] = 0.0
    presence_penalty: _Penalty = 0.0
    frequency_penalty: _Penalty = 0.0
    repetition_penalty: Annotated[float, Meta(ge=0.01, le=100)] = 1.0
    logit_bias: dict[_Id, Annotated[float, Meta(ge=-100, le=100)]] = {}
    stop: _Stop | Annotated[list[_Stop], Meta(max_length=64)] = []
    stop_token_ids: list[_Id] = []
    ignore_eos: bool = False
    skip_special_tokens: bool = True
    return_token_ids: bool = False
    echo: bool = False


class Completion(_Options, frozen=True, kw_only=True):
    prompt: str | Annotated[list[_Id | str | list[_Id]], Meta(min_length=1)]
    max_tokens: _Count | None = 16
    logprobs: _TopCount | None = None
    add_special_tokens: bool = True

    @property
    def top_count(self) -> int | None:
        """How many alternatives to report beside each token's logprob, if that is wanted."""
        return self.logprobs

    @property
    def prompts(self) -> list[str | list[int]]:
        if isinstance(self.prompt, str):
            return [self.prompt]
        ids = [item for item in self.prompt if isinstance(item, int)]
        others = [item for item in self.prompt if not isinstance(item, int)]
        if ids and others:
            raise Rejected("give a prompt as text or as token ids, and not as both")
        return others or [ids]


class Chat(_Options, frozen=True, kw_only=True):
    messages: Annotated[list[dict[str, Any]], Meta(min_length=1)]
    max_completion_tokens: _Count | None = None
    logprobs: bool = False
    top_logprobs: _TopCount = 0
    add_generation_prompt: bool = True
    continue_final_message: bool = False
    chat_template_kwargs: dict[str, Any] = {}

    @property
    def top_count(self) -> int | None:
        return self.top_logprobs if self.logprobs else None


Asked = Completion | Chat


def parse(request: Request) -> Asked:
    body = {k: v for k, v in request.body.items() if v is not None and k not in _IGNORED}
    try:
        if request.route == "completions":
            asked: Asked = msgspec.convert(body, Completion, str_keys=True)
        else:
            asked = msgspec.convert(body, Chat, str_keys=True)
    except msgspec.ValidationError as error:
        raise Rejected(f"fix the request: {error}") from None
    if asked.echo and (isinstance(asked, Chat) or request.across_versions):
        raise Rejected("this engine can't echo a chat, nor with across_versions: leave echo out")
    if isinstance(asked, Completion) and len(asked.prompts) * asked.n > _MAX_CHOICES:
        raise Rejected(f"ask for at most {_MAX_CHOICES} choices at once")
    return asked
