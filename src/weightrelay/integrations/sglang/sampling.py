"""Runs in SGLang's schedulers, and makes the logprobs of what it generates the model's own.

SGLang applies penalties, biases and grammars to the logits in place, and replaces each NaN, before
it takes their logprobs. So a copy is kept from before all that. A step that had no sound token to
pick gets the logprobs of an even draw, by which `logprobs` fails its request.
"""

from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

from weightrelay.integrations.sglang.draws import draw_seeded


def _sample(sample: Callable[..., Any], runner: Any, output: Any, batch: Any) -> Any:
    output.weightrelay_seeded = batch.weightrelay_options, batch.seq_lens, batch.sampling_info
    if not batch.return_logprob:
        return sample(runner, output, batch)
    own, batch.return_logprob = output.next_token_logits.clone(), False
    try:
        tokens = sample(runner, output, batch)
    finally:
        batch.return_logprob = True
    logprobs = _even_where_unsound(own, output.weightrelay_has_token).log_softmax(-1)
    wanted = batch.top_logprobs_nums, batch.token_ids_logprobs
    found = runner.sampler.output_logprob_processor.compute_logprobs(logprobs, *wanted, tokens)
    found.write_output_to(output)
    return tokens


def _apply_options(
    apply: Callable[..., Any], runner: Any, output: Any, *more: Any, **named: Any
) -> Any:
    result = apply(runner, output, *more, **named)
    output.weightrelay_has_token = _has_token(output.next_token_logits)
    if seeded := vars(output).pop("weightrelay_seeded", None):  # Otherwise it only scores.
        draw_seeded(output.next_token_logits, *seeded)
    return result


def _verify_drafts(
    verify: Callable[..., Any],
    drafts: Any,
    batch: Any,
    output: Any,
    grammar_mask: Any = None,
    **named: Any,
) -> Any:
    """Its caller takes the logprobs, from the logits that this leaves."""
    if not batch.return_logprob or batch.forward_mode.is_idle():
        return verify(drafts, batch, output, grammar_mask, **named)

    def apply(logits: Any) -> None:
        """SGLang applies a grammar's mask last, after penalties and biases."""
        if grammar_mask is not None:
            grammar_mask.apply(logits)
        _even_where_unsound(own, _has_token(logits))
        options = [it.sampling_params for it in batch.reqs for _ in range(drafts.draft_token_num)]
        draw_seeded(logits, options, drafts.positions + 1, batch.sampling_info)

    own = output.next_token_logits.clone()
    result = verify(drafts, batch, output, SimpleNamespace(apply=apply), **named)
    output.next_token_logits.copy_(own)
    return result


def _has_token(logits: Any) -> Any:
    """For each row. It is false if any logit is NaN or +inf, or if all are barred."""
    return logits.amax(-1, keepdim=True).isfinite()


def _even_where_unsound(own: Any, has_allowed_token: Any) -> Any:
    return own.masked_fill_(~(_has_token(own) & has_allowed_token), 0)


HOOKS: dict[str, Callable[..., Any]] = {
    "model_executor.model_runner.ModelRunner.sample": _sample,
    "model_executor.model_runner.ModelRunner._preprocess_logits": _apply_options,
    "speculative.eagle_utils.eagle_sample": _verify_drafts,
}
