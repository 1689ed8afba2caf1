"""An edit of a buffer that no checkpoint holds is refused, and an ordinary model is not."""

import sys
from collections.abc import Callable
from pathlib import Path
from types import ModuleType
from typing import Any

import pytest
import torch
import transformers

from tests.engines.training import tiny_model, with_lora
from weightrelay.errors import BadWeights
from weightrelay.publisher.torch import constants
from weightrelay.publisher.torch.settings import corrector_for

MODELS: dict[str, dict[str, Any]] = {
    "gemma2": {},
    "llama": {},
    "bert": {"is_decoder": True},
    "gptj": {"rotary_dim": 16, "n_positions": 8192},
    "gpt_neo": {"attention_types": [[["global", "local"], 1]], "max_position_embeddings": 512},
    "xglm": {"ffn_dim": 64, "max_position_embeddings": 4},
}


def is_accepted(model: Any) -> bool:
    files = {"config.json": model.config.to_json_string().encode()}
    return corrector_for(model)(files) == files


EDITS: list[tuple[str, str, Callable[[Any], Any]]] = [
    ("gemma2", "model.embed_tokens.embed_scale", lambda it: it * 1.0001),
    ("llama", "model.rotary_emb.inv_freq", lambda it: it * 1.0001),
    ("bert", "bert.embeddings.position_ids", lambda it: it // 2),
    ("bert", "bert.embeddings.position_ids", lambda it: it[:, 1:]),
    ("gptj", "transformer.h.1.attn.embed_positions", lambda it: it * 1.002),
    ("gpt_neo", "transformer.h.1.attn.attention.bias", torch.ones_like),
    ("xglm", "model.embed_positions.weights", lambda it: it * 1.002),
]


@pytest.mark.parametrize("is_initialised", [True, False])
@pytest.mark.parametrize(("kind", "path", "edit"), EDITS)
def test_an_edit_between_two_steps_is_refused(
    monkeypatch: pytest.MonkeyPatch,
    kind: str,
    path: str,
    edit: Callable[[Any], Any],
    is_initialised: bool,
) -> None:
    model = tiny_model(kind, **MODELS[kind])
    if not is_initialised:  # This stands for an architecture whose `_init_weights` leaves it out.
        monkeypatch.setattr(constants, "_filled", lambda *_: {})
    assert is_accepted(model)
    layer, _, name = path.rpartition(".")
    setattr(model.get_submodule(layer), name, edit(model.get_buffer(path)))
    with pytest.raises(BadWeights, match=layer):
        is_accepted(model)


def test_an_edit_of_one_step_of_bf16_is_refused() -> None:
    model = tiny_model("gemma2", hidden_size=96)
    scale = model.model.embed_tokens.bfloat16().embed_scale
    assert is_accepted(model)
    scale.view(torch.int16).add_(1)
    with pytest.raises(BadWeights, match="embed_scale"):
        is_accepted(model)


@pytest.mark.parametrize("kind", MODELS)
def test_loading_casting_and_running_a_model_are_no_edits(tmp_path: Path, kind: str) -> None:
    tiny_model(kind, **MODELS[kind]).save_pretrained(tmp_path)
    for dtype in (torch.float32, torch.bfloat16, torch.float16):
        model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path, dtype=dtype)
        model.register_buffer("steps", torch.ones(1), persistent=False)  # a trainer's own
        assert is_accepted(model)
        model(torch.arange(3, 11)[None])  # XGLM's table of positions grows.
        assert is_accepted(model)
        assert is_accepted(transformers.AutoModelForCausalLM.from_config(model.config, dtype=dtype))
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path)
    assert is_accepted(model.bfloat16())
    assert is_accepted(model.float())


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    "options",
    [
        {"target_modules": ["embed_tokens"]},
        {"modules_to_save": ["embed_tokens"]},
        {"trainable_token_indices": [3]},
    ],
)
def test_a_constant_inside_a_wrapper_of_peft_s_is_no_edit(options: dict[str, Any]) -> None:
    model = with_lora(tiny_model("gemma2"), **options).get_base_model()
    assert is_accepted(model)


REMOTE_CODE = """
import torch, transformers

class Config(transformers.PretrainedConfig):
    model_type = "remote"

class Model(transformers.PreTrainedModel):
    config_class = Config

    def __init__(self, config):
        super().__init__(config)
        self.head = torch.nn.Linear(128, 128)
        self.register_buffer("slopes", torch.arange(4) / 3, persistent=False)
        self.fill_cache()
        self.post_init()

    def fill_cache(self):
        self.register_buffer("cache", torch.ones(4), persistent=False)
"""


def test_remote_code_s_buffers_are_compared_too(monkeypatch: pytest.MonkeyPatch) -> None:
    remote: Any = ModuleType("transformers_modules.remote")
    remote.__file__ = __file__
    monkeypatch.setitem(sys.modules, remote.__name__, remote)
    exec(REMOTE_CODE, vars(remote))
    model = remote.Model(remote.Config())
    model.cache.zero_()  # `from_pretrained` leaves it unfilled.
    assert is_accepted(model)
    model.slopes *= 1.001
    with pytest.raises(BadWeights, match="slopes"):
        is_accepted(model)
