"""diff, patch, hash and inspect."""

import json
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest

from tests.weights.files import Tensors, frame, read_with_safetensors, write_tensors
from weightrelay.codec.tables import Coded, Column, Places, encode_rows
from weightrelay.errors import BadConfig, Corrupt, WrongBase
from weightrelay.files import deltafile
from weightrelay.release import RELEASE
from weightrelay.weights.dtypes import DTYPES
from weightrelay.weights.layout import CHUNK_BYTES


class Files(NamedTuple):
    base: Path
    new: Path
    delta: Path
    out: Path


def weightrelay(*args: str | Path, first: str = "") -> subprocess.CompletedProcess[str]:
    script = f"{first}\nfrom weightrelay.cli import main; main()"
    return subprocess.run([sys.executable, "-c", script, *args], capture_output=True, text=True)


def succeed(*args: str | Path, first: str = "") -> str:
    done = weightrelay(*args, first=first)
    assert done.returncode == 0, done.stderr
    return done.stdout


def refuse(files: Files, advice: str, *args: str | Path, first: str = "") -> None:
    before = {path: path.read_bytes() for path in files.out.parent.iterdir()}
    done = weightrelay(*args, first=first)
    assert done.returncode == 1
    assert done.stderr.count("\n") == 1 and advice in done.stderr, done.stderr
    assert {path: path.read_bytes() for path in files.out.parent.iterdir()} == before


def make_files(folder: Path, base: Tensors, new: Tensors) -> Files:
    files = Files(*(folder / name for name in Files._fields))
    write_tensors(files.base, base)
    write_tensors(files.new, new, step="2")
    deltafile.diff(files.base, files.new, files.delta)
    return files


@pytest.fixture
def files(tmp_path: Path) -> Files:
    """Every dtype, and every way that a tensor can come, go or change."""
    noise = np.random.default_rng(1).bytes
    large = noise(3 * CHUNK_BYTES + 6)
    base: Tensors = {name: (name, [3, 8], noise(3 * dtype.bits)) for name, dtype in DTYPES.items()}
    new: Tensors = {name: (name, s, data[:-1] + b"\1") for name, (_, s, data) in base.items()}
    for name, before, after in [
        ("scalar", ("F32", [], bytes(4)), ("F32", [], b"\0\0\0\x80")),
        ("empty", ("F16", [0, 3], b""), ("F16", [3, 0], b"")),
        ("reshaped", ("BF16", [3, 5], large[:30]), ("BF16", [5, 3], large[:30])),
        ("retyped", ("BF16", [7], large[:14]), ("I16", [7], large[:14])),
        ("grown", ("U8", [len(large)], large), ("U8", [len(large) + 1], b"!" + large[1:] + b"!")),
    ]:
        base[name], new[name] = before, after
    base["removed"], new["added"] = ("I8", [3], b"old"), ("I8", [3], b"new")
    return make_files(tmp_path, base, dict(reversed(new.items())))


def test_patch_gives_back_the_new_file_byte_for_byte(files: Files) -> None:
    first = files.delta.read_bytes()
    succeed("diff", files.base, files.new, "-o", files.delta, "--threads", "1")
    assert files.delta.read_bytes() == first and len(first) < 10_000
    succeed("patch", files.base, files.delta, "-o", files.out, "--threads", "3")
    assert files.out.read_bytes() == files.new.read_bytes()


def test_inspect_names_both_hashes(files: Files) -> None:
    base_hash, new_hash = (succeed("hash", path).strip() for path in (files.base, files.new))
    facts = json.loads(succeed("inspect", files.delta, "--json"))
    assert (facts["base_hash"], facts["hash"]) == (base_hash, new_hash)
    assert facts["codings"]["unchanged"] == 3
    assert f"result   {new_hash}" in succeed("inspect", files.delta)


def test_a_file_can_be_patched_in_place(files: Files) -> None:
    deltafile.patch(files.base, files.delta, files.base)
    assert files.base.read_bytes() == files.new.read_bytes()


def test_a_model_without_tensors_round_trips(tmp_path: Path) -> None:
    files = make_files(tmp_path, {}, {})
    deltafile.patch(files.base, files.delta, files.out)
    assert files.out.read_bytes() == files.new.read_bytes()


def test_a_sharded_folder_becomes_one_file_that_safetensors_reads(files: Files) -> None:
    folder = files.out.parent / "model"
    folder.mkdir()
    for name in "ab":
        write_tensors(folder / f"{name}.safetensors", {name: ("U8", [1], name.encode())})
    shards = {name: f"{name}.safetensors" for name in "ab"}
    (folder / "model.safetensors.index.json").write_text(json.dumps({"weight_map": shards}))
    deltafile.diff(files.base, folder, files.delta)
    deltafile.patch(files.base, files.delta, files.out)
    tensors = read_with_safetensors(files.out.read_bytes()).items()
    assert {name: tensor["data"] for name, tensor in tensors} == {"a": b"a", "b": b"b"}


@pytest.mark.parametrize("victim", ["a.safetensors", "model.safetensors.index.json"])
def test_no_output_replaces_a_part_of_an_input_folder(files: Files, victim: str) -> None:
    (folder := files.out.parent / "model").mkdir()
    shards = {name: f"{name}.safetensors" for name in "ab"}
    for name, shard in shards.items():
        write_tensors(folder / shard, {name: ("U8", [1], name.encode())})
    (folder / "model.safetensors.index.json").write_text(json.dumps({"weight_map": shards}))
    deltafile.diff(folder, files.new, files.delta)
    before = {path: path.read_bytes() for path in folder.iterdir()}
    calls: list[tuple[Callable[[Path, Path, Path], object], Path, Path]] = [
        (deltafile.diff, folder, files.new),
        (deltafile.diff, files.base, folder),
        (deltafile.patch, folder, files.delta),
    ]
    for write, first, second in calls:
        with pytest.raises(BadConfig, match="one of the inputs"):
            write(first, second, folder / victim)
    assert {path: path.read_bytes() for path in folder.iterdir()} == before


def test_a_folder_with_one_file_beside_an_index_of_others_is_refused(tmp_path: Path) -> None:
    index = tmp_path / "model.safetensors.index.json"
    for name in ("model.safetensors", "shard.safetensors"):
        write_tensors(tmp_path / name, {"a": ("U8", [1], name[:1].encode())})
    index.write_text(json.dumps({"weight_map": {"a": "shard.safetensors"}}))
    with pytest.raises(BadConfig, match="delete the older"):
        deltafile.hash_files(tmp_path)
    index.write_text(json.dumps({"weight_map": {"a": "model.safetensors"}}))
    assert deltafile.hash_files(tmp_path) == deltafile.hash_files(tmp_path / "model.safetensors")


def test_a_wrong_base_is_refused_and_the_old_output_kept(files: Files) -> None:
    files.out.write_bytes(b"precious")
    refuse(files, "already the result", "patch", files.new, files.delta, "-o", files.out)
    contents = bytearray(files.base.read_bytes())
    contents[-CHUNK_BYTES] ^= 1
    files.base.write_bytes(contents)
    refuse(files, "not the base", "patch", files.base, files.delta, "-o", files.out)


def test_a_base_is_wrong_even_where_the_delta_does_not_use_it(files: Files) -> None:
    files.base.write_bytes(files.base.read_bytes().removesuffix(b"old") + b"odd")
    with pytest.raises(WrongBase):
        deltafile.patch(files.base, files.delta, files.out)


def test_every_cut_and_every_damaged_byte_of_a_delta_is_caught(tmp_path: Path) -> None:
    files = make_files(tmp_path, {"a": ("U8", [99], bytes(99))}, {"a": ("U8", [99], b"abc" * 33)})
    whole = files.delta.read_bytes()
    for at in range(len(whole)):
        for damaged in (whole[:at], whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]):
            files.delta.write_bytes(damaged)
            with pytest.raises(Corrupt, match="not a valid delta"):
                deltafile.patch(files.base, files.delta, files.out)
    assert sorted(tmp_path.iterdir()) == sorted(files[:3])


def test_an_intact_delta_that_gives_other_weights_is_refused(
    files: Files, monkeypatch: pytest.MonkeyPatch
) -> None:
    def encode_zeros(new: Places, base: Places, dtypes: Column) -> Coded:
        return encode_rows(Places.whole([bytes(int(size)) for size in new.sizes]), base, dtypes)

    monkeypatch.setattr(deltafile, "encode_rows", encode_zeros)
    deltafile.diff(files.base, files.new, files.delta)
    refuse(files, "does not give the weights", "patch", files.base, files.delta, "-o", files.out)


def test_a_bad_delta_gets_one_line(files: Files) -> None:
    refuse(files, "other kind of file", "patch", files.base, files.new, "-o", files.out)
    whole = files.delta.read_bytes()
    files.delta.write_bytes(whole[:-100])
    refuse(files, "cut short", "patch", files.base, files.delta, "-o", files.out)
    files.delta.write_bytes(whole[:20] + b"!" + whole[21:])
    refuse(files, "checksum", "inspect", files.delta)


@pytest.mark.parametrize("contents", [b"", b"\xff" * 99, frame(b"{}") + b"!", frame(b"{}")[:-1]])
def test_a_malformed_safetensors_file_gets_one_line(files: Files, contents: bytes) -> None:
    files.new.write_bytes(contents)
    refuse(files, "not a valid safetensors file", "diff", files.base, files.new, "-o", files.out)


def test_a_bad_path_gets_one_line(files: Files) -> None:
    refuse(files, "check the path", "hash", files.out)
    refuse(files, "no .safetensors file", "hash", files.out.parent)
    refuse(files, "make the folder", "diff", files.base, files.new, "-o", files.out / "delta")
    refuse(files, "one of the inputs", "diff", files.base, files.new, "-o", files.new)


def test_running_out_of_room_gets_one_line(files: Files) -> None:
    limit = "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (2000, 2000))"
    refuse(files, "no room", "patch", files.base, files.delta, "-o", files.out, first=limit)
    refuse(files, "no room", "diff", files.base, files.new, "-o", files.out, first=limit)


@pytest.mark.skipif(sys.platform != "linux", reason="reads /proc")
def test_memory_stays_far_below_the_size_of_the_files(tmp_path: Path) -> None:
    size_bytes, noise = 512 << 20, np.random.default_rng(1).bytes(CHUNK_BYTES)
    files = Files(*(tmp_path / name for name in Files._fields))
    rows = {"a": {"dtype": "U8", "shape": [size_bytes], "data_offsets": [0, size_bytes]}}
    header = frame(json.dumps(rows).encode())
    files.base.write_bytes(header)
    os.truncate(files.base, len(header) + size_bytes)
    with files.new.open("wb") as new:  # Noise, so that the delta is as large as the weights.
        new.writelines([header, *[noise] * (size_bytes // CHUNK_BYTES)])
    report = "import atexit; atexit.register(lambda: print(open('/proc/self/status').read()))"
    commands: list[list[str | Path]] = [
        ["diff", files.base, files.new, "-o", files.delta, "--threads", "2"],
        ["patch", files.base, files.delta, "-o", files.new, "--threads", "2"],
        ["hash", files.new, "--threads", "2"],
        ["inspect", files.delta],
    ]
    for command in commands:
        peak_kib = int(succeed(*command, first=report).split("VmHWM:")[1].split()[0])
        assert peak_kib << 10 < size_bytes // 2, command[0]
    for path in files[:3]:
        path.unlink()


def test_the_usual_flags_give_the_release_and_help() -> None:
    assert succeed("--version") == f"weightrelay {RELEASE}\n"
    assert "--output" in succeed("diff", "-h")
