"""Publishes from Hugging Face's Trainer, and so from TRL's trainers. See docs/trl.md."""

import copy
import logging
import tempfile
from collections.abc import Callable, Mapping, Set
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import torch
from transformers import TrainerCallback

from weightrelay.errors import (
    BadConfig,
    BadWeights,
    Fenced,
    LogprobMismatch,
    Unavailable,
    Uncertain,
    WeightRelayError,
)
from weightrelay.publisher import Publisher, Ranks, Version
from weightrelay.publisher.files import SmallFiles, read_files
from weightrelay.publisher.fp8.scheme import Quantize
from weightrelay.publisher.previous import UPDATE_LABEL
from weightrelay.publisher.ranks.place import ALONE
from weightrelay.publisher.torch.blanks import served_class, writable
from weightrelay.publisher.torch.own_code import has_own_code
from weightrelay.publisher.torch.policy import Policy, find_policy
from weightrelay.publisher.torch.state import head_names
from weightrelay.runtime.logging import logger
from weightrelay.trainers.callback_check import CallbackCheck, open_check
from weightrelay.trainers.head_precision import HeadObserver


class PublishCallback(TrainerCallback):  # type: ignore[misc]
    """Publishes the weights that training starts from, those of every step, and the last ones.

    Training begins once the first version is published, and no worker serves a run that this one
    abandons. After that it waits while the weights are copied, and not while they are stored and
    committed. A failure is raised from `train` a step later, unless `max_failures` allows it.
    """

    def __init__(
        self,
        config: str | Path,
        *,
        every: int = 1,
        # Training then never waits for the last version to be committed (a gain that was not
        # measured). It is off since "3 versions behind" would mean more than 3 steps. Turn it on if
        # steps take under a third of `lease_s`. See journal/trainers.md.
        skip_if_busy: bool = False,
        # Training then outlasts an outage of the stores (a gain that was not measured). It is off
        # since rollouts would come from ever older weights, and nobody be told. Raise it if a
        # restart costs more than a few unpublished steps. See journal/trainers.md.
        max_failures: int = 0,
        dtype: Any = "auto",
        policy: Any = None,
        files: SmallFiles | None = None,
        # publisher/previous.py explains these two, from journal/mistakes.md.
        new_layout: bool = False,
        keep_files: bool = False,
        merge_lora: bool = False,  # publisher/blocking.py explains it, from journal/lora.md.
        quantize: Quantize = None,  # publisher/previous.py does, from journal/fp8-quantizing.md.
        threads: int | None = None,
        after_rollback: int | None = None,
        engines_compute_the_same: bool = False,  # publisher/blocking.py explains it.
        snapshot: bool | None = None,  # publisher/blocking.py explains it too.
        check_every: int | None = 10,
        check_tolerance: float = 1.0,
    ) -> None:
        if (check_every is not None and check_every < 1) or not check_tolerance > 0:
            raise BadConfig("give a check_every of 1 or more, and a check_tolerance above 0")
        self.check_every = check_every  # Rollouts that make the logprob check set it to None.
        self._config, self._check_tolerance = config, check_tolerance
        self._check: CallbackCheck | None = None
        if every < 1:
            raise BadConfig(f"can't publish every {every} steps: give 1 or more")
        self._version: Version | None = None
        self.runs: Set[int] = frozenset()  # as `Publisher.runs`, of the latest `train`
        # Whether the newest version is meant to be other numbers than the trainer's, or may be.
        self.is_off_policy = bool(quantize) or every > 1 or skip_if_busy
        self.may_be_off_policy = self.is_off_policy or max_failures > 0
        self.needs_each_step = False  # Any rank's rollouts may set it. A failure is then retried.
        self._policy = policy
        self._open = partial(
            Publisher,
            config,
            threads=threads,
            after_rollback=after_rollback,
            engines_compute_the_same=engines_compute_the_same,
            snapshot=snapshot,
        )
        self._every, self._skip_if_busy, self._max_failures = every, skip_if_busy, max_failures
        self._dtype, self._given_files, self._merge_lora = dtype, files, merge_lora
        self._new_layout, self._keep_files, self._quantize = new_layout, keep_files, quantize
        self._publisher: Publisher | None = None
        self._options: dict[str, Any] = {}  # of every publish
        self._pending: Future[Version] | None = None
        self._step: int | None = None  # of the last publish, unless it failed
        self._failures = 0  # in a row
        self._device: Any = None  # for collectives, if there are other ranks
        self._observer: HeadObserver | None = None  # until a step computes the head in FP32
        self._head_dtypes: dict[bool, Any] = {}  # `dtype`, by whether the head stays in FP32
        self._may_retype = False  # until a version is published with the head's new dtype
        self._is_retyping = False  # whether the last publish had that dtype

    @property
    def version(self) -> Version | None:
        """The last that is known to be published."""
        pending = self._pending
        is_published = pending is not None and pending.done() and not pending.exception()
        return pending.result() if pending and is_published else self._version

    def wait(self) -> Version:
        """The newest version, once it is published. Any rank may call it, with or without others.

        It raises the failure of that publish. If `max_failures` allows that, it returns the last.
        """
        error = self._pending.exception() if self._pending else None
        if error and not _may_pass(error, self._failures + 1, self._max_failures):
            raise error
        if (version := self.version) is None:
            raise BadConfig("nothing has been published yet: call wait once train has begun")
        return version

    def on_train_begin(self, args: Any, state: Any, control: Any, *, model: Any, **of: Any) -> None:
        self.close()  # An earlier `train` may have raised.
        policy, files = find_policy(self._chosen(model)), self._given_files
        has_group = args.world_size > 1 and torch.distributed.is_initialized()
        self._device = args.device if has_group else None
        dtype = self._choose_dtype(policy, args) if self._dtype == "auto" else self._dtype
        needs_files = files is None and not self._keep_files
        if needs_files and policy.model is not None and state.is_world_process_zero:
            files = _files_of(policy.model, of.get("processing_class"), dtype, self._merge_lora)
        form = {"dtype": dtype, "merge_lora": self._merge_lora, "quantize": self._quantize}
        self._options = {"files": files, **form}
        self._options |= {"new_layout": self._new_layout, "keep_files": self._keep_files}
        ranks = Ranks.from_env() if args.world_size > 1 else ALONE
        self._await_ranks()
        self._publisher = self._open(ranks=ranks)
        self.runs = self._publisher.runs
        _resume(self._publisher, self._chosen(model), **form)
        self._version = None  # It was of an earlier run.
        while self._version is None:  # Rollouts can't begin without it, so a failure is retried.
            self._submit(model, state.global_step, self._publish_first)
            self._settle(self._max_failures)
        self._check = None
        if every := self.check_every:
            given = self._config, policy, args, every, self._check_tolerance
            self._check = open_check(*given, self._on_any_rank)
        self._check_logprobs(state.global_step, waits=True)

    def on_step_begin(self, *_: Any, **__: Any) -> None:
        if self._observer:
            self._observer.start()

    def on_pre_optimizer_step(self, *_: Any, **__: Any) -> None:
        """Keep the head in FP32 from the first step that computes it so, to the end of the run."""
        if (observer := self._observer) is None:
            return
        observer.stop()
        if in_fp32 := self._on_any_rank(observer.is_in_fp32):
            self._observer = None
        if (dtype := self._head_dtypes[in_fp32]) != self._options["dtype"]:
            logger.info("the loss has shown the head's precision: publishing with dtype=%s", dtype)
            self._options["dtype"], self._may_retype = dtype, True

    def on_step_end(self, args: Any, state: Any, control: Any, *, model: Any, **_: Any) -> None:
        is_due = state.global_step % self._every == 0
        if (is_due and not self._skip_if_busy) or not self._is_busy():
            self._settle(self._max_failures)
            if is_due:
                self._submit(model, state.global_step)
        if self._max_failures and self._on_any_rank(self.needs_each_step):
            self._settle(self._max_failures)
            while self._failures:
                self._submit(model, state.global_step)
                self._settle(self._max_failures)
        self._check_logprobs(state.global_step)

    def on_train_end(self, args: Any, state: Any, control: Any, *, model: Any, **_: Any) -> None:
        self._settle(self._max_failures)
        step = state.global_step
        if args.load_best_model_at_end and state.best_model_checkpoint is not None:
            # Not `best_global_step`, which the trainer can't go back to unless it was saved.
            step = int(Path(state.best_model_checkpoint).name.rpartition("-")[2])
        if self._step != step:
            self._submit(model, step)
        else:  # Another callback, or the optimizer, may have put an average into the model since.
            again = partial(Publisher.submit, labels={UPDATE_LABEL: "last"}, if_changed=True)
            self._submit(model, step, again)
        self._settle(max_failures=0)  # No later version will make up for this one.
        self.close()
        if self._check:
            self._check.finish(self._version)

    def close(self) -> None:
        """Waits for the version on its way. Needed only if `train` raised for another reason."""
        if self._observer:
            self._observer.stop()
        self._observer, self._may_retype = None, False
        if self._publisher:
            self._publisher.close()
        self._version = self.version
        self._publisher, self._pending, self._failures = None, None, 0

    def _check_logprobs(self, step: int, *, waits: bool = False) -> None:
        version = (self._pending or self._version) if self._step == step else None
        try:
            if self._check:
                self._check.step(version, waits=waits)
        except LogprobMismatch:
            self.close()
            raise

    def _chosen(self, model: Any) -> Any:
        return model if self._policy is None else self._policy

    def _choose_dtype(self, policy: Policy, args: Any) -> Any:
        """Return what `dtype="auto"` means under the trainer's settings, and log the choice."""
        has_lora = any(hasattr(it, "lora_A") for it in policy.module.modules())
        if self._merge_lora and has_lora and not self._quantize:
            logger.info(
                "publishing in FP32, since 16 bits would round small updates out of a merge"
            )
            return torch.float32
        if (rules := _default_dtype(policy, args)) is None:
            logger.info("publishing each weight in the dtype that it has")
            return None
        chosen = _with_the_head(rules, policy.model, args)
        if chosen == rules and (head := _fp32_head(policy.model)) is not None:
            self._observer = HeadObserver(head, _trunk_of(policy.model, head))
            self._head_dtypes = {False: rules, True: _keeping_head(rules, policy.model)}
        return chosen

    def _submit(
        self, model: Any, step: int, submit: Callable[..., Future[Version]] = Publisher.submit
    ) -> None:
        if (publisher := self._publisher) is None:  # as after a signal's handler
            raise BadConfig("this callback has been closed: call train again")
        self._await_ranks()
        options = self._options | ({"new_layout": True} if self._may_retype else {})
        self._pending = submit(publisher, self._chosen(model), step=step, **options)
        self._step, self._is_retyping = step, self._may_retype

    def _publish_first(self, publisher: Publisher, model: Any, **options: Any) -> Future[Version]:
        outcome = Future[Version]()
        try:
            outcome.set_result(self._begin_run(publisher, model, options))
        except WeightRelayError as error:  # Ranks may differ in this, and go by rank 0's.
            logger.error("a publish failed: %s", error)
            if isinstance(error, BadConfig):  # The ranks may be unable to meet again.
                raise
            outcome.set_exception(error)
        return outcome

    def _begin_run(self, publisher: Publisher, model: Any, options: dict[str, Any]) -> Version:
        """Publish the first version, with the head in FP32 if the run before this one had it so."""
        try:
            return publisher.publish(model, begins_run=True, **options)
        except BadWeights:
            if self._observer:
                wide = {"dtype": self._head_dtypes[True]}
                with suppress(BadWeights):
                    version = publisher.publish(model, begins_run=True, **options | wide)
                    self._options |= wide
                    return version
            raise

    def _settle(self, max_failures: int) -> None:
        if (pending := self._pending) is None:
            return
        outcome, self._pending = self._as_on_rank_0(pending.exception() or pending.result()), None
        if isinstance(outcome, Version):
            self._version, self._failures = outcome, 0
            self._may_retype &= not self._is_retyping
            logger.info("step %d is version %d", self._step, outcome.number)
            return
        self._step, self._failures = None, self._failures + 1
        if not _may_pass(outcome, self._failures, max_failures):
            self.close()
            raise outcome

    # Ranks that didn't skip, publish and raise at the same steps would wait for each other.

    def _is_busy(self) -> bool:
        """On any rank."""
        is_busy = self._pending is not None and not self._pending.done()
        return self._pending is not None and self._on_any_rank(is_busy)

    def _await_ranks(self) -> None:
        """An earlier callback may hold up one rank for longer than a publisher waits."""
        self._on_any_rank(False)

    def _on_any_rank(self, holds: bool) -> bool:
        if self._device is None:
            return holds
        count = torch.tensor([int(holds)], device=self._device)
        torch.distributed.all_reduce(count)
        return bool(count.item())

    def _as_on_rank_0(self, own: Version | BaseException) -> Version | BaseException:
        """Only rank 0 commits. Another may have lost sight of it, and so be uncertain."""
        if self._device is None:
            return own
        # Only our own errors are sure to be pickled.
        shared = [
            own if isinstance(own, Version | WeightRelayError) else WeightRelayError(repr(own))
        ]
        torch.distributed.broadcast_object_list(shared, src=0, device=self._device)
        return shared[0] if torch.distributed.get_rank() else own


def _resume(publisher: Publisher, model: Any, **form: Any) -> None:
    """It only saves time. If a failure lasts, the first publish meets it, and it counts there."""
    try:
        publisher.resume(model, **form)
    except BadConfig:  # The ranks may be unable to meet again.
        raise
    except WeightRelayError as error:
        logger.info("can't start from the model's own weights: %s", error)


def _may_pass(error: BaseException, failures: int, max_failures: int) -> bool:
    is_passing = isinstance(error, Unavailable | Uncertain) and not isinstance(error, Fenced)
    return failures <= max_failures and is_passing


def _default_dtype(policy: Policy, args: Any) -> Any:
    """Under mixed precision, what FP32 masters are cast to for computing. Otherwise none."""
    has_masters = any(it.dtype == torch.float32 for it in policy.module.parameters())
    if (dtype := _mixed_precision(args)) is None or not has_masters:
        return None
    # An adapter is cast for computing too, but DoRA's magnitudes and norms are not.
    has_dora = any(getattr(it, "lora_magnitude_vector", None) for it in policy.module.modules())
    return {"*": dtype} if has_dora else {"*lora_*": dtype, "*": dtype}


def _fp32_head(model: Any) -> Any:
    head = model.get_output_embeddings() if model else None
    return head if getattr(getattr(head, "weight", None), "dtype", None) == torch.float32 else None


def _trunk_of(model: Any, head: Any) -> Any:
    trunk = model.base_model
    return None if any(it is head for it in trunk.modules()) else trunk


def _keeping_head(rules: dict[str, Any], model: Any) -> dict[str, Any]:
    return dict.fromkeys(head_names(model)) | rules


def _with_the_head(rules: dict[str, Any], model: Any, args: Any) -> dict[str, Any]:
    """Add the head to the rules if TRL computes it in FP32. This is before any step has run.

    Autocast rounds an FP32 head like any other master weight, unless the trainer's code turns
    autocast off for it, which `HeadObserver` sees as the steps run.
    """
    head, dtype = _fp32_head(model), rules["*"]
    if head is None:
        logger.info("publishing FP32 weights as %s, in which the trainer computes", dtype)
        return rules
    with_fp32_head = _keeping_head(rules, model)
    if getattr(args, "cast_lm_head_to_fp32", False):
        logger.info("publishing as %s, with the head in FP32 for cast_lm_head_to_fp32", dtype)
        return with_fp32_head
    if has_own_code(head):
        raise BadConfig(
            "the model's head is in FP32 and runs code of your own, which may turn autocast off, so"
            f" give PublishCallback its precision: dtype={with_fp32_head} if it computes in FP32,"
            f" and otherwise dtype={rules}"
        )
    # A head that alone is in FP32 was probably widened in order to compute with it so.
    is_widened = any(it.dim() > 1 and it.itemsize < 4 for it in model.parameters())
    logger.log(
        logging.WARNING if is_widened else logging.INFO,
        "publishing FP32 weights as %s, the head too, until a step computes it in FP32. To"
        " keep it in FP32 from the first version on, give PublishCallback dtype=%s",
        dtype,
        with_fp32_head,
    )
    return rules


def _mixed_precision(args: Any) -> Any:
    # `mixed_precision` also has what `accelerate launch` was told.
    precision = getattr(args, "mixed_precision", None)
    for name, dtype in ("bf16", torch.bfloat16), ("fp16", torch.float16):
        if precision == name or getattr(args, name, False):
            return dtype
    return None


def _has_own_head(model: Any, merge_lora: bool) -> bool:
    """PEFT trains a tied head apart from its embedding, and leaves the configuration as it was."""
    if (head := model.get_output_embeddings()) is None or not hasattr(head, "weight"):
        return False
    embedding = model.get_input_embeddings()
    adapted = (it for it in (head, embedding) if hasattr(it, "lora_A"))
    is_merged_into = merge_lora and any(not (it.merged or it.disable_adapters) for it in adapted)
    return is_merged_into or head.weight is not embedding.weight


def _files_of(model: Any, tokenizer: Any, dtype: Any, merge_lora: bool) -> dict[str, bytes]:
    """As `save_pretrained` would write them, but for serving the published weights."""
    config = copy.deepcopy(writable(model.config))
    config.architectures = [served_class(model).__name__]
    dtype = (dtype.get("*") if isinstance(dtype, Mapping) else dtype) or model.dtype
    for part in filter(None, [config, *(getattr(config, key) for key in config.sub_configs)]):
        part.dtype = str(dtype).removeprefix("torch.")
        if hasattr(part, "use_cache"):
            part.use_cache = True  # The Trainer turns it off.
        if getattr(part, "tie_word_embeddings", False) and _has_own_head(model, merge_lora):
            part.tie_word_embeddings = False
    with tempfile.TemporaryDirectory() as folder:
        # Their `save_pretrained` refuses settings that load and train well.
        config.to_json_file(Path(folder, "config.json"))
        if (generation := getattr(model, "generation_config", None)) is not None:
            (generation := copy.copy(generation)).compile_config = None  # It isn't JSON.
            generation.to_json_file(Path(folder, "generation_config.json"))
        if tokenizer is not None:
            tokenizer.save_pretrained(folder)
        return read_files(folder)
