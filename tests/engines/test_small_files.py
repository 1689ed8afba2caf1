"""Files that say the same in other bytes, and files that don't."""

import json
from pathlib import Path

import pytest
import transformers

from tests.engines import models
from weightrelay.integrations.small_files import Files, _first_difference, _rewritten
from weightrelay.publisher.files import read_files
from weightrelay.worker.engine import Json


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return models.save(models.tiny_model(1), tmp_path_factory.mktemp("files"))


def changed(files: Files, name: str, change: Json) -> Files:
    return files | {name: json.dumps(json.loads(files.get(name, "{}")) | change).encode()}


def difference(*sets: Files, heeds_all: bool = False) -> str | None:
    rewritten = (_rewritten(it, heeds_all) for it in sets)
    return _first_difference(*sets) and _first_difference(*rewritten)


def test_an_older_release_s_files_say_the_same(folder: Path) -> None:
    older = dict(files := read_files(folder))
    config = json.loads(files["config.json"])
    config |= {"rope_theta": config.pop("rope_parameters")["rope_theta"], "rope_scaling": None}
    del config["attention_dropout"]  # It has the default.
    older["config.json"] = json.dumps(config).encode()
    template = older.pop("chat_template.jinja").decode()
    older = changed(older, "tokenizer_config.json", {"chat_template": template})
    assert _first_difference(files, older) and not difference(files, older)


def test_a_tokenizer_that_has_padded_a_batch_says_the_same(folder: Path, tmp_path: Path) -> None:
    tokenizer = transformers.AutoTokenizer.from_pretrained(
        folder, padding_side="left", truncation_side="left"
    )
    tokenizer(["a", "b c"], padding=True, truncation=True, max_length=8)
    tokenizer.save_pretrained(tmp_path)
    files = read_files(folder)
    assert not _first_difference(_rewritten(files), _rewritten(files | read_files(tmp_path)))


@pytest.mark.parametrize(
    ("name", "change"),
    [
        ("config.json", {"rms_norm_eps": 0.5}),
        ("config.json", {"unknown_to_transformers": 1}),
        ("generation_config.json", {"eos_token_id": [1, 7]}),
        ("tokenizer_config.json", {"eos_token": "a"}),
        ("tokenizer_config.json", {"clean_up_tokenization_spaces": True}),
        ("preprocessor_config.json", {"size": 1}),
    ],
)
def test_another_setting_is_a_difference(folder: Path, name: str, change: Json) -> None:
    files = read_files(folder)
    assert difference(files, changed(files, name, change))


def test_so_is_another_template_or_vocabulary(folder: Path) -> None:
    files = read_files(folder)
    vocabulary = files["tokenizer.json"].replace(b"<299>", b"<new>")
    for name, data in ("chat_template.jinja", b"{{ messages }}"), ("tokenizer.json", vocabulary):
        assert difference(files, files | {name: data}) == name


def test_the_order_of_keys_counts_only_where_it_has_a_meaning(folder: Path) -> None:
    def reversed_keys(data: bytes) -> bytes:
        return json.dumps(json.loads(data, object_pairs_hook=lambda it: dict(it[::-1]))).encode()

    files = read_files(folder)
    turned = {name: reversed_keys(it) for name, it in files.items() if name.endswith(".json")}
    assert not difference(files, files | turned, heeds_all=True)
    rules = {"quant_method": "gptq", "dynamic": {"-:.*mlp.*": {}, "+:.*": {"bits": 8}}}
    cases: dict[str, Json] = {
        "config.json": {"quantization_config": rules},
        "tokenizer_config.json": {"extra_special_tokens": {"a_token": "<a>", "b_token": "<b>"}},
    }
    for name, change in cases.items():
        one = changed(files, name, change)
        assert difference(one, one | {name: reversed_keys(one[name])}), name


def test_a_number_may_have_a_point_but_is_no_truth_value() -> None:
    one, same, other = (changed({}, "config.json", {"a": it}) for it in (1, 1.0, True))
    assert not _first_difference(one, same) and _first_difference(one, other)


@pytest.mark.parametrize(
    ("name", "change"),
    [
        ("tokenizer.json", {"pre_tokenizer": {"type": "Whitespace"}}),
        ("tokenizer_config.json", {"add_bos_token": True}),
    ],
)
def test_what_only_sglang_heeds_counts_only_there(folder: Path, name: str, change: Json) -> None:
    other = changed(files := read_files(folder), name, change)
    assert not difference(files, other) and difference(files, other, heeds_all=True) == name


def test_gpt_2_may_be_given_a_pad_token(folder: Path) -> None:
    files = changed(read_files(folder), "config.json", {"architectures": ["GPT2LMHeadModel"]})
    pads = ({"pad_token": it} for it in (None, "<|endoftext|>"))
    assert not difference(*(changed(files, "tokenizer_config.json", it) for it in pads))


def test_a_trainer_may_give_the_model_its_tokenizers_pad_token(tmp_path: Path) -> None:
    """As with Qwen, whose configuration names none."""
    folder = models.save(model := models.tiny_model(1), tmp_path / "model")
    tokenizer = transformers.AutoTokenizer.from_pretrained(folder, pad_token="<257>")
    tokenizer.save_pretrained(folder)
    before = read_files(folder)
    transformers.trainer_utils.align_special_tokens(model, tokenizer)
    model.save_pretrained(folder)
    assert before != read_files(folder) and not difference(before, read_files(folder))
