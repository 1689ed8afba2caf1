"""A model and its tokenizer, laid over a buffer.

transformers builds the model round the buffer's own memory, and so decides on names, ties and what
is missing just as it would for a checkpoint. The next version then only needs its pointers moved.
"""

import math
import os
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import torch
import transformers
from transformers.cache_utils import DynamicLayer, DynamicSlidingWindowLayer

from weightrelay.engines.tokenizer import check_has_tokenizer
from weightrelay.engines.transformers.adapter import dtype_under, fill, inject
from weightrelay.engines.transformers.batch import Batch, can_pad
from weightrelay.engines.transformers.chats import readable
from weightrelay.engines.transformers.choices import Vocabulary
from weightrelay.engines.transformers.options import Asked, Chat, EngineOptions
from weightrelay.errors import BadConfig, BadWeights, Rejected
from weightrelay.integrations.fit import fit_of, refusal
from weightrelay.integrations.precision import beyond, dtype_for
from weightrelay.integrations.scrub import OF_ONE_LOAD
from weightrelay.runtime.logging import logger
from weightrelay.runtime.threads import core_count
from weightrelay.weights.adapter import Adapter, base_hash, base_hash_of_data, is_adapter
from weightrelay.weights.difference import some_of
from weightrelay.weights.hashing import hash_chunk
from weightrelay.weights.torch_views import TorchViews
from weightrelay.worker.engine import Load

_DEFAULT_CONTEXT_TOKENS = 2048
_BYTES_PER_TOKEN = 16  # the most that a prompt may have: usual text has about 4


class _Place(NamedTuple):
    """One of the model's tensors, which is a view of the version's of that name."""

    name: str
    tensor: torch.Tensor
    view: tuple[Any, ...]  # its dtype, shape, strides and offset there


class Policy:
    def __init__(self, load: Load, options: EngineOptions) -> None:
        if options.threads or "OMP_NUM_THREADS" not in os.environ:
            torch.set_num_threads(options.threads or core_count())
        transformers.logging.disable_progress_bar()
        self._made_from, adapter = _made_from(load), Adapter.of(load.layout, load.data)
        folder, tensors = _find_folder(load, options), _view_tensors(load)
        self._tokenizer = transformers.AutoTokenizer.from_pretrained(
            folder, trust_remote_code=False
        )
        base, faults = _fitted(folder, {n: it for n, it in tensors.items() if not is_adapter(n)})
        try:
            self.model = _build_exactly(folder, base, load, dtype_under(adapter, options.dtype))
        except RuntimeError as error:  # It names no tensor where it fails to join experts.
            if faults:
                raise refusal(faults) from error
            raise
        self._dtype, self._mapped = self.model.dtype, _addresses(tensors)
        self._places, self.has_copies = _find_places(self.model, base)
        self._adapter_places = inject(adapter, self.model) if adapter else {}
        fill(self._adapter_places, tensors, self._dtype)
        self._pads = can_pad(self.model)
        # Of the base that those are copies of, if the next version is likely to have it too.
        self._copied: str | None = None
        if self.has_copies and adapter:
            self._copied = base_hash_of_data(load.layout, load.data)
        elif self.has_copies:
            logger.warning("transformers converts these weights, so each load may make a copy")
        text = self.model.config.get_text_config()
        self._size: int = text.vocab_size
        tokenizer = self._tokenizer  # A paused request keeps this, and must not keep the model.
        self.vocabulary = Vocabulary(
            lambda ids, skip: tokenizer.decode(ids, skip, clean_up_tokenization_spaces=False),
            _eos_ids(folder, text, self._tokenizer),
            getattr(text, "max_position_embeddings", _DEFAULT_CONTEXT_TOKENS),
        )
        # This raises if a file was deleted meanwhile, for which a default or model_dir's stood in.
        load.read_files()

    def fits(self, load: Load) -> bool:
        """Whether that version differs from this one in its bits alone."""
        return self._made_from == _made_from(load)

    def copy_weights(self) -> None:
        """Afterwards nothing points into the buffer, until the next `move_to`."""
        for tensor in [*self.model.parameters(), *self.model.buffers()]:
            tensor.data = tensor.data.clone()
        self._mapped = set()

    def move_to(self, load: Load) -> bool:
        """False if the model has to be built again."""
        if not self.fits(load) or (self.has_copies and not self._has_base_of(load)):
            return False
        tensors = _view_tensors(load)
        self._mapped = _addresses(tensors)
        for place in self._places:
            dtype, *where = place.view
            place.tensor.data = tensors[place.name].view(dtype).as_strided(*where)
        fill(self._adapter_places, tensors, self._dtype)
        return True

    def checksums(self) -> dict[str, bytes]:
        """Of the tensors that are not in the buffer, where the worker's scrub would see them."""
        state, found = self.model.state_dict(keep_vars=True), {}
        moving = {*self._adapter_places.values(), *(it.tensor for it in self._places)}
        for name, it in state.items():
            if it.numel() and it.untyped_storage().data_ptr() not in self._mapped:
                data = it.detach().contiguous().view(-1).view(torch.uint8).numpy().data
                found[name + OF_ONE_LOAD * (it in moving)] = hash_chunk(data)
        return found

    def new_batch(self) -> Batch:
        return Batch(self.model, pads=self._pads)

    def tokenize(self, asked: Asked, index: int) -> list[int]:
        """One of its prompts. Refuses here whatever would later fail the whole batch."""
        try:
            ids = self._encode(asked, index)
        except Exception as error:  # A chat template may raise anything.
            raise Rejected(f"can't make a prompt of this: {error}") from None
        limit = self.vocabulary.context_tokens
        if not 0 < len(ids) < limit:
            raise Rejected(f"a prompt has {len(ids)} tokens: give it from 1 to {limit - 1}")
        if max(ids + ([] if index else [*asked.logit_bias, *asked.stop_token_ids])) >= self._size:
            raise Rejected(f"this model's token ids are below {self._size}: check yours")
        return ids

    def _has_base_of(self, load: Load) -> bool:
        return bool(self._copied) and self._copied == base_hash(load.layout, load.chunk_hashes)

    def _check_size(self, text: bytes) -> None:
        """Before the work, which holds up the model's thread for seconds with each megabyte."""
        if len(text) > (most_bytes := _BYTES_PER_TOKEN * self.vocabulary.context_tokens):
            raise ValueError(f"it has {len(text):,} bytes, and this model takes {most_bytes:,}")

    def _encode(self, asked: Asked, index: int) -> list[int]:
        if not isinstance(asked, Chat):
            if not isinstance(prompt := asked.prompts[index], str):
                return prompt
            self._check_size(prompt.encode())
            return list(self._tokenizer.encode(prompt, add_special_tokens=asked.add_special_tokens))
        self._check_size(msgspec.json.encode([asked.messages, asked.chat_template_kwargs]))
        render = partial(
            self._tokenizer.apply_chat_template,
            chat_template=None,  # So a client can't name a template of its own among the rest.
            tokenize=False,
            add_generation_prompt=asked.add_generation_prompt and not asked.continue_final_message,
            continue_final_message=asked.continue_final_message,
            **asked.chat_template_kwargs,
        )
        text = render(readable(asked.messages, render))
        return list(self._tokenizer.encode(text, add_special_tokens=False))


def _made_from(load: Load) -> object:
    adapter = Adapter.of(load.layout, load.data)
    return load.layout, load.read_files(), adapter and adapter.config


def _find_folder(load: Load, options: EngineOptions) -> Path:
    for folder in (load.folder, *([Path(options.model_dir)] if options.model_dir else [])):
        if (folder / "config.json").is_file():
            _check_tokenizer(folder)
            return folder
    raise BadConfig(
        f"version {load.version} carries no config.json: publish with files=, or set the engine's"
        " model_dir"
    )


def _check_tokenizer(folder: Path) -> None:
    names = [path.name for path in folder.iterdir()]
    check_has_tokenizer(names, lambda name: (folder / name).read_bytes())


def _view_tensors(load: Load) -> dict[str, torch.Tensor]:
    for tensor in load.layout.tensors:
        if tensor.dtype.array_name is None:
            raise BadWeights(f"torch has no {tensor.dtype.name}: convert tensor {tensor.name!r}")
    return dict(TorchViews(load.layout, load.data))


def _addresses(tensors: dict[str, torch.Tensor]) -> set[int]:
    return {it.untyped_storage().data_ptr() for it in tensors.values()}


def _fitted(
    folder: Path, tensors: dict[str, torch.Tensor]
) -> tuple[dict[str, torch.Tensor], list[str]]:
    """Those that aren't spare, and what seems wrong with them.

    transformers names most tensors that it has no place for, but stacks experts whatever their
    numbers are. And it knows the spare tensors of only some releases.
    """
    config = msgspec.json.decode((folder / "config.json").read_bytes())
    fit = fit_of(config, {name: it.shape for name, it in tensors.items()})
    if fit.stray:
        raise refusal(fit.faults())
    spare = set(fit.spare if fit.unknown else fit.placeless)
    return {name: it for name, it in tensors.items() if name not in spare}, fit.faults()


def _build_exactly(
    folder: Path, tensors: dict[str, torch.Tensor], load: Load, given: str | None
) -> Any:
    """In the dtype of most weights, or else in FP32 if transformers would round the others."""
    for dtype in [dtype_for(load.layout, given), *(() if given else ["float32"])]:
        wider = {tensor.name for tensor in beyond(dtype, load)} & tensors.keys()
        copies = _cast({n: it for n, it in tensors.items() if n not in wider}, dtype)
        model = _build(folder, tensors | copies, dtype)
        load.undo_writes()  # As it is built, a model may "initialize" a part of its weights.
        for name, copy in copies.items():
            copy.copy_(tensors[name])
        state = model.state_dict()
        for name in tensors.keys() & state.keys():
            own, tensor = state[name], tensors[name]
            is_cast = own.is_floating_point() and not tensor.is_floating_point()
            if is_cast and not own.to(tensor.dtype).equal(tensor):
                raise BadWeights(f"{name} has integers that {dtype} would round: cast it")
        held = {tensor.data_ptr() for tensor in state.values()}
        copied = [name for name in wider if tensors[name].data_ptr() not in held]
        if not copied:
            return model
    raise BadWeights(f"{min(copied)} would be rounded to {dtype}: publish it as that")


def _cast(tensors: dict[str, torch.Tensor], dtype: str) -> dict[str, torch.Tensor]:
    """The copies that transformers would make. What it writes in its own could not be undone."""
    copies = {}
    for name, tensor in tensors.items():
        if tensor.is_floating_point() and tensor.itemsize > 1 and tensor.numel():
            target = getattr(torch, dtype)
            # A wider vector is most often one that the model keeps so.
            if tensor.dtype != target and (tensor.dim() > 1 or tensor.itemsize < target.itemsize):
                copies[name] = tensor.to(target)
    return copies


def _build(folder: Path, tensors: dict[str, torch.Tensor], dtype: str) -> Any:
    config = transformers.AutoConfig.from_pretrained(folder, trust_remote_code=False)
    config.get_text_config().output_router_logits = False  # Its loss fails on a batch with a cache.
    is_capped = getattr(config.get_text_config(), "attn_logit_softcapping", None)
    model, report = transformers.MODEL_FOR_CAUSAL_LM_MAPPING[type(config)].from_pretrained(
        None,
        config=config,
        state_dict=_in_equal_blocks(tensors, config),
        dtype=dtype,
        attn_implementation="eager" if is_capped else None,  # The default leaves the cap out.
        output_loading_info=True,
        ignore_mismatched_sizes=True,  # They are in the report, with their names.
    )
    # Left to itself, transformers fills the gaps with random numbers and logs a warning.
    for problem, names in (
        ("lacks", report["missing_keys"]),
        ("has no place in the model for", report["unexpected_keys"]),
        ("has the wrong shape in", [name for name, *_ in report["mismatched_keys"]]),
    ):
        if names:
            some = some_of(sorted(names))
            raise BadWeights(
                f"the version {problem} {some}: publish what its config.json describes"
            )
    layers = {type(layer) for layer in transformers.DynamicCache(config=model.config).layers}
    if not layers <= {DynamicLayer, DynamicSlidingWindowLayer}:
        raise BadConfig(f"{config.model_type} keeps more than keys and values: use another engine")
    return model.eval().requires_grad_(False)


def _in_equal_blocks(tensors: dict[str, torch.Tensor], config: Any) -> dict[str, torch.Tensor]:
    """transformers takes a block of FP8 to be an equal share of its matrix, which is wrong if the
    last is short. So scales are repeated for smaller blocks, which do divide the matrix."""
    state = dict(tensors)
    block = (getattr(config, "quantization_config", None) or {}).get("weight_block_size")
    for name, weight in tensors.items():
        if block and (scales := f"{name}_scale_inv") in tensors:
            for axis in (axis for axis in (-2, -1) if weight.shape[axis] % block[axis]):
                starts = torch.arange(0, size := weight.shape[axis], math.gcd(size, block[axis]))
                state[scales] = state[scales].index_select(axis, starts // block[axis])
    return state


def _find_places(model: Any, tensors: dict[str, torch.Tensor]) -> tuple[list[_Place], bool]:
    """The model's tensors that lie in the buffer, and whether it took any of the version's
    otherwise: converted, or tied to another for being equal to it."""
    names = {it.untyped_storage().data_ptr(): name for name, it in tensors.items() if it.numel()}
    places, has_copies = [], False
    for held in model.state_dict(keep_vars=True).values():
        name = names.get(held.untyped_storage().data_ptr())
        if name is None:
            has_copies = True
        else:
            view = held.dtype, held.shape, held.stride(), held.storage_offset()
            places.append(_Place(name, held, view))
    return places, has_copies or {place.name for place in places} != set(names.values())


def _eos_ids(folder: Path, config: Any, tokenizer: Any) -> frozenset[int]:
    if (folder / "generation_config.json").is_file():
        config = transformers.GenerationConfig.from_pretrained(folder)
    named = getattr(config, "eos_token_id", None)
    ids = [*(named if isinstance(named, list) else [named]), tokenizer.eos_token_id]
    return frozenset(id_ for id_ in ids if id_ is not None)
