"""Compares a server that has reloaded a version with one that was started on it.

vLLM's reload must make again whatever a start derives from the weights, and for some layers it
silently doesn't. No list can cover every model, kernel and kind of parallelism. So each
configuration is tried once on this host, and a file remembers that it passed.

The two servers are compared by a checksum of every tensor, which shows a difference of any size.
They are also compared by their logprobs, which show state that only a kernel can read.
"""

import base64
import json
import re
import secrets
from collections.abc import Sequence
from dataclasses import replace
from fnmatch import fnmatchcase
from pathlib import Path
from statistics import fmean

import msgspec

from weightrelay.engines.vllm.connection import Connection
from weightrelay.engines.vllm.fitness import Model
from weightrelay.engines.vllm.server import Options
from weightrelay.errors import BadConfig, Rejected, Unavailable
from weightrelay.integrations.fit import ask_python
from weightrelay.integrations.reference import LATER_TOKENS
from weightrelay.integrations.streams import posting
from weightrelay.integrations.verdicts import Verdicts
from weightrelay.integrations.vllm.wire import HALVED, IS_PROBE, PROTOCOL, TENSORS, TOKEN_HEADER
from weightrelay.runtime.logging import logger
from weightrelay.weights.difference import some_of
from weightrelay.weights.hashing import hash_chunk
from weightrelay.worker.engine import Json, Load

USUAL_PROMPT = list(range(10, 42))
PROBED_TOKENS = USUAL_PROMPT + USUAL_PROMPT[:1] * LATER_TOKENS
# In mean logprob. On a CPU the two are equal, but on a GPU each start may tune other kernels.
_TOLERANCE = 0.03
# These variables say where a server runs, and not what it computes.
_PLACEMENT = re.compile(r"\w+_VISIBLE_DEVICES|VLLM_CPU_OMP_THREADS_BIND|VLLM_PORT")
_PACKAGES = (
    "import importlib.metadata as m;"
    " print(sorted(f'{d.name} {d.version}' for d in m.distributions()))"
)

_IMAGE = b"P6 64 64 255\n" + bytes(at * at % 251 for at in range(3 * 64 * 64))
_IMAGE_URL = f"data:image/x-portable-pixmap;base64,{base64.b64encode(_IMAGE).decode()}"

# The logprobs of the prompt's tokens, of later ones, and perhaps of some that follow an image.
Answer = Sequence[list[float]]


class Findings(msgspec.Struct, frozen=True):
    """What the self-check has seen of one server."""

    answer: Answer
    checksums: dict[str, int] = {}  # by tensor and rank, without those that a request writes


class SelfCheck:
    def __init__(self, options: Options, verdicts: Verdicts, hosts: int = 1) -> None:
        self._options, self._verdicts, self._hosts = options, verdicts, hosts
        self._software = b""
        self._mark = ""  # of the configuration that was last asked about
        self._failure: tuple[object, str] = None, ""  # the last: of what, and why

    async def is_due(self, model: Model, load: Load) -> bool:
        """Raises if this very version has failed, since another try costs two starts."""
        if not self._options.self_check:
            return False
        self._mark = await self.mark_of(model)
        if self._failure[0] == (self._mark, load.hash):
            raise BadConfig(self._failure[1])
        return self._verdicts.find(self._mark) is None

    async def is_needless(self, model: Model) -> bool:
        if not self._options.self_check:
            return True
        verdicts = self._verdicts
        return verdicts.exist() and verdicts.find(await self.mark_of(model)) is not None

    async def mark_of(self, model: Model) -> str:
        options = self._options
        if not self._software:
            command = ["-c", _PACKAGES]
            self._software = await ask_python(options.python, command, None, options.environment)
        arguments = model.server_options(options).arguments
        variables = {k: v for k, v in options.environment.items() if not _PLACEMENT.fullmatch(k)}
        setup = json.dumps([model.config, model.dtype, arguments, variables, self._hosts])
        return hash_chunk(self._software + f"{PROTOCOL} {setup}".encode()).hex()

    def judge(self, load: Load, reloaded: Findings, fresh: Findings) -> None:
        if why := mismatch(reloaded, fresh, self._options.scratch_tensors):
            self._failure = (self._mark, load.hash), why
            raise BadConfig(why)
        self._verdicts.keep(self._mark)


def mismatch(reloaded: Findings, fresh: Findings, scratch: Sequence[str] = ()) -> str | None:
    """Says how the reloaded server differs, if it does. It ignores the `scratch` patterns."""
    gaps = [
        fmean(abs(one - other) for one, other in zip(*parts, strict=True))
        for parts in zip(reloaded.answer, fresh.answer, strict=False)
    ]
    differing = [
        name
        for name, it in fresh.checksums.items()
        if reloaded.checksums.get(name, it) != it
        if not is_scratch(name, scratch)
    ]
    advice = "Try other arguments, such as --enforce-eager, or another engine"
    if not all(gap <= _TOLERANCE for gap in gaps):
        how = f"its logprobs are off by {max(gaps):.2f} from those of"
    elif differing:
        how = f"it has other values in {some_of(differing)} than"
        advice += ". If those tensors are only scratch space, name them in scratch_tensors"
    else:
        return None
    return (
        f"vLLM's reload is wrong for this model with these arguments: {how} a server that was"
        f" started on the same weights. {advice}"
    )


def is_scratch(name: str, patterns: Sequence[str]) -> bool:
    """Says whether the operator has called this tensor of some rank's scratch space."""
    return any(fnmatchcase(name, f"{pattern} on rank *") for pattern in patterns)


def aside(load: Load, path: Path | str) -> Load:
    """A load of the check's own. No request has its token, or goes on with it."""
    return replace(load, token=secrets.token_hex(16), path=Path(path), follows=None)


def decoy_for(load: Load) -> Load:
    """Other weights, to come before it: a layer may keep what it derives at its first load or
    step."""
    return aside(load, f"{load.path}{HALVED}")


def may_see(fresh: Findings | None) -> bool:
    """An image that has failed is not shown again, since it may have killed the server."""
    return fresh is None or len(fresh.answer) > 2


async def examine(server: Connection, token: str, shows_image: bool) -> Findings:
    """Probes the server, and takes its checksums. A tensor that the probe changes is scratch space,
    and is left out. One that the probe creates may be derived from the weights, and counts."""
    before = await server.call(TENSORS)
    answer = await probe(server, token, shows_image)
    try:
        after = await server.call(TENSORS)
    except Unavailable:
        if not (shows_image and server.told.takes_images and len(answer) == 2):
            raise
        after = before  # The image has killed it. The other server's probe still tells scratch.
    return Findings(answer, {name: it for name, it in after.items() if before.get(name, it) == it})


async def probe(server: Connection, token: str, shows_image: bool = False) -> Answer:
    """Other kernels read a prompt than go on from it, and other layers read an image."""
    body = {"prompt": USUAL_PROMPT, "prompt_logprobs": 0, "logprobs": 0}
    try:
        with server.first_steps():
            choice = await _ask(server, token, "/v1/completions", body)
    except Rejected as error:
        raise BadConfig(f"vLLM refuses the request that checks its reload: {error}") from None
    prompt = [it["logprob"] for row in choice["prompt_logprobs"][1:] for it in row.values()]
    answer = [prompt, choice["logprobs"]["token_logprobs"]]
    if shows_image and server.told.takes_images:
        parts = [{"type": "image_url", "image_url": {"url": _IMAGE_URL}}]
        body = {"messages": [{"role": "user", "content": parts}], "logprobs": True}
        try:
            choice = await _ask(server, token, "/v1/chat/completions", body)
            answer.append([it["logprob"] for it in choice["logprobs"]["content"]])
        except (Rejected, Unavailable) as error:  # It may be used for text alone.
            logger.warning("vLLM's reload can't be checked with an image: %s", error)
    return answer


async def _ask(server: Connection, token: str, route: str, body: Json) -> Json:
    """Only one token is allowed, so that two servers go the same way."""
    body = body | {"max_tokens": LATER_TOKENS, "return_tokens_as_token_ids": True}
    body |= {"temperature": 0, "ignore_eos": True, "allowed_token_ids": USUAL_PROMPT[:1]}
    body["vllm_xargs"] = {IS_PROBE: 1}
    async with posting("vLLM", server.session, route, body, {TOKEN_HEADER: token}) as reply:
        [choice] = (await reply.json())["choices"]
    return dict(choice)
