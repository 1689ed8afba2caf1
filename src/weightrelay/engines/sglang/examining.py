"""This module asks SGLang what it computes and holds, for the self-check, scrub and patch trial.

Each function raises Unavailable unless the server has the given label.
"""

from weightrelay.engines.patches import Observation
from weightrelay.engines.sglang import logprobs
from weightrelay.engines.sglang.probe import Findings, checksums_of, kind_of
from weightrelay.engines.sglang.server import Server, check_label
from weightrelay.engines.sglang.settings import Settings
from weightrelay.errors import Unavailable
from weightrelay.integrations.reference import LATER_TOKENS
from weightrelay.integrations.scrub import OF_ONE_LOAD, Checksums
from weightrelay.worker.engine import Json

_COMPARED_PROMPT = list(range(10, 42))


async def observe(
    server: Server, settings: Settings, findings: Findings, label: str
) -> Observation:
    _, scores = await score(server, label, settings, forced=_COMPARED_PROMPT[0])
    return Observation(scores, await checksums(server, label, findings))


async def checksums(server: Server, label: str, findings: Findings) -> Checksums:
    """Returns the checksums of the parameters that a load writes, and of the adapter."""
    written = set[str]().union(*findings.writes.values())
    found = (await checksums_of(server)).items()
    check_label(await server.label(), label)  # Another load must not be taken for corruption.
    return {
        f"{name} on rank {rank}": it
        for (rank, name), it in found
        if kind_of(name) in written or OF_ONE_LOAD in name
    }


async def score(
    server: Server, label: str, settings: Settings, forced: int | None = None
) -> tuple[list[int], list[float]]:
    """Returns a prompt's tokens and its reply's, and the base's logprob of each after the
    first. The reply is greedy, or repeats the `forced` token."""
    longest_prompt = int(settings.get("max_req_input_len")) - 1
    later = min(LATER_TOKENS, longest_prompt // 3)
    tokens = _COMPARED_PROMPT[: longest_prompt - later]
    body: Json = {"input_ids": tokens, "return_logprob": True, "logprob_start_len": 0}
    body["sampling_params"] = {"max_new_tokens": later, "temperature": 0, "ignore_eos": True}
    if forced is not None:
        body["sampling_params"]["logit_bias"] = {str(forced): 100}
    told = (await server.post("/generate", body))["meta_info"]
    check_label(told["weight_version"], label)
    found = [it[0] for it in told.get("input_token_logprobs") or ()][1:]
    if len(found) != len(tokens) - 1:
        raise Unavailable("SGLang did not score a prompt")
    for logprob, token, _ in told.get("output_token_logprobs") or ():
        tokens.append(token)
        found.append(logprob)
    if None in found:  # JSON spells NaN as null.
        raise logprobs.NoTokenToPick
    return tokens, found
