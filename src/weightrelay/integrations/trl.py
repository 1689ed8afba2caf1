"""Gives TRL's GRPOTrainer its rollouts from the workers. See docs/trl.md."""

from typing import Any

from weightrelay.errors import BadConfig, Fenced
from weightrelay.integrations.callback import PublishCallback
from weightrelay.rollouts.workers import Workers

# With the values at which they do nothing. Those are not sent, as engines differ in spelling them.
_SAMPLING = {"temperature": 1, "top_p": 1, "top_k": 0, "min_p": 0, "repetition_penalty": 1}


class WorkerRollouts:
    """A `rollout_func`. `options` are more fields for each request, such as `stop`."""

    def __init__(self, workers: Workers, callback: PublishCallback, **options: Any) -> None:
        self._workers, self._callback, self._options = workers, callback, options

    def __call__(self, prompts: list[Any], trainer: Any) -> dict[str, list[Any]]:
        """TRL has repeated each prompt `num_generations` times already."""
        if trainer.tools:
            raise BadConfig("after a tool's call TRL would generate by itself: leave out `tools`")
        args, version = trainer.args, self._callback.wait()
        options = {
            name: value
            for name, idle in _SAMPLING.items()
            if (value := getattr(args, name)) not in (None, idle)
        }
        options |= {"max_tokens": args.max_completion_length, **(args.generation_kwargs or {})}
        options |= self._options
        if options["max_tokens"] is None:
            raise BadConfig("rollouts from workers need a limit: set max_completion_length")
        prompt_ids = [_token_ids(prompt, trainer) for prompt in prompts]
        rollouts = self._workers.generate(prompt_ids, min_version=version.number, **options)
        for segment in (it for rollout in rollouts for it in rollout.segments):
            if segment.run != version.run and segment.hash != version.hash:
                raise Fenced(
                    f"a rollout came from version {segment.version}, of another run than this"
                    f" trainer's version {version.number}: check for a second publisher"
                )
        return {
            "prompt_ids": prompt_ids,
            "completion_ids": [it.token_ids for it in rollouts],
            "logprobs": [it.logprobs for it in rollouts],
            "weights_version": [it.segments[-1].version for it in rollouts],
        }


def _token_ids(prompt: Any, trainer: Any) -> list[int]:
    """By the trainer's tokenizer, so that it trains on the very tokens that the worker read."""
    tokenizer = getattr(trainer.processing_class, "tokenizer", trainer.processing_class)
    if isinstance(prompt, str):
        has_start = bool(tokenizer.bos_token) and prompt.startswith(tokenizer.bos_token)
        return list(tokenizer(prompt, add_special_tokens=not has_start)["input_ids"])
    lists = [it["content"] for it in prompt if isinstance(it.get("content"), list)]
    if any(part["type"] != "text" for parts in lists for part in parts):
        raise BadConfig("token ids can't carry an image or a sound: write your own rollout_func")
    encoded = trainer.processing_class.apply_chat_template(
        [prompt],
        chat_template=trainer.chat_template,
        add_generation_prompt=True,
        tokenize=True,
        return_dict=True,
        **trainer.chat_template_kwargs,
    )
    return [int(token) for token in encoded["input_ids"][0]]
