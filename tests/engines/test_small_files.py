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


def difference(one: Files, other: Files) -> str | None:
    return _first_difference(_rewritten(one), _rewritten(other))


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
    assert not difference(files, files | read_files(tmp_path))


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
