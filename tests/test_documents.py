"""Whatever a document, or a comment, points to is there."""

import os
import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
FOLDERS = ("benchmarks", "deploy", "docs", "examples", "journal", "src", "tests")
FILES = [*ROOT.glob("*.*"), *(path for name in FOLDERS for path in (ROOT / name).rglob("*.*"))]
DOCUMENTS = sorted(path for path in FILES if path.suffix == ".md")

_FENCED = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
_LINK = re.compile(r"\]\((?![a-z]+:)([^)#]*)(?:#([^)]*))?\)")
_FILE_NAME = re.compile(r"(?<![\w./*{}-])\w[\w./-]*\.(?:py|md|c|h|js)\b")
_PATH_IN_CODE = re.compile(r"(?<![\w./*{}-])\w+/[\w./-]*\.(?:py|md)\b")


def prose(document: Path) -> str:
    return _FENCED.sub("", document.read_text())


def anchors(document: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(document), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_in_tree(name: str) -> bool:
    """A name may leave out the folders that it starts with, as `worker/node.py` does."""
    return any(str(path).endswith(os.sep + name) for path in FILES)


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda path: str(path.relative_to(ROOT)))
def test_its_links_and_file_names_resolve(document: Path) -> None:
    for target, anchor in _LINK.findall(prose(document)):
        path = document.parent / target if target else document
        assert path.exists(), target
        assert not anchor or anchor in anchors(path), f"{target}#{anchor}"
    assert [name for name in _FILE_NAME.findall(document.read_text()) if not is_in_tree(name)] == []


def test_files_that_the_package_and_the_benchmarks_name_exist() -> None:
    sources = [*ROOT.glob("src/**/*.py"), *ROOT.glob("benchmarks/**/*.py"), ROOT / "pyproject.toml"]
    named = [(path, name) for path in sources for name in _PATH_IN_CODE.findall(path.read_text())]
    assert named
    assert [(path, name) for path, name in named if not is_in_tree(name)] == []


@pytest.mark.parametrize("folder", ["journal", "journal/bugs"])
def test_the_journal_lists_all_its_pages(folder: str) -> None:
    listed = {target for target, _ in _LINK.findall(prose(ROOT / folder / "README.md"))}
    assert {page.name for page in (ROOT / folder).glob("*.md")} - listed == {"README.md"}


def test_the_attacks_that_the_threat_model_names_are_tests() -> None:
    tests = "".join(path.read_text() for path in ROOT.glob("tests/**/test_*.py"))
    named = re.findall(r"`(test_\w+)`", prose(ROOT / "tests/security/README.md"))
    assert named
    assert [name for name in named if f"def {name}(" not in tests] == []
