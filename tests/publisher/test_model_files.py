"""Which files of a folder travel with a version."""

import json
from pathlib import Path

from weightrelay.publisher.files import contents_of, read_files


def test_no_code_is_taken_from_a_folder_whatever_its_name(tmp_path: Path) -> None:
    taken = {"config.json", "vocab.json", "vocab.txt", "chat_template.jinja", "tokenizer.model"}
    stems = ("vocab", "chat_template", "tokenizer", "config", "modeling")
    for name in [*taken, *(f"{stem}.{kind}" for stem in stems for kind in ("py", "pyc", "pkl"))]:
        (tmp_path / name).write_text("{}")
    assert read_files(tmp_path).keys() == taken


def test_named_chat_templates_and_a_quantization_are_taken(tmp_path: Path) -> None:
    taken = {"additional_chat_templates/tool_use.jinja", "hf_quant_config.json"}
    (tmp_path / "additional_chat_templates").mkdir()
    for name in [*taken, "additional_chat_templates/code.py"]:
        (tmp_path / name).write_text("{}")
    assert read_files(tmp_path).keys() == taken


def test_a_version_s_configuration_names_no_file_of_weights(tmp_path: Path) -> None:
    (tmp_path / "config.json").write_text('{"transformers_weights": "ema.safetensors", "a": 1}')
    for files in contents_of(tmp_path), contents_of(read_files(tmp_path)):
        assert files and json.loads(files["config.json"]) == {"a": 1}
