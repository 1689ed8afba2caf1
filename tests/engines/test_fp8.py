"""Engines behind real workers serve the FP8 that a BF16 trainer publishes."""

import os
import subprocess
import sys
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch
import transformers
from safetensors.torch import load_file
from transformers.core_model_loading import revert_weight_conversion
from vllm.model_executor.layers.quantization.utils.fp8_utils import requant_weight_ue8m0_inplace
from vllm.utils.deep_gemm import per_block_cast_to_fp8

import weightrelay
from tests.cluster.kit import QUICK, cli
from tests.conftest import Launch
from tests.engines import models, plain_fp8, test_sglang
from tests.engines import vllm_kit as kit
from tests.engines.contract import MODEL
from tests.publisher.fp8_reference import ANY_WIDTH
from tests.publisher.reading import Bits, bits_of, published
from tests.publisher.test_fp8 import DOWN, FORMS, matrix, ramps_of_every_bf16
from weightrelay.config import EngineSettings
from weightrelay.files.tensorfile import TensorFiles
from weightrelay.integrations.fit import blank_model
from weightrelay.publisher.files import read_files
from weightrelay.publisher.fp8.scheme import with_quantization

EXPERTS = {"num_experts": 4, "num_experts_per_tok": 4, "moe_intermediate_size": 128}
RAGGED: Any = {"hidden_size": 192}
KEPT = "model.layers.0.self_attn."
PROMPT = list(range(40))


def quantize_as_vllm(tensors: dict[str, Any], kept: tuple[str, ...] = ()) -> None:
    for name in [it for it in tensors if it.endswith("_proj.weight") and not it.startswith(kept)]:
        with torch.compiler.set_stance("force_eager"):
            tensors[name], tensors[f"{name}_scale_inv"] = per_block_cast_to_fp8(tensors[name])


def round_as_vllm(tensors: dict[str, Any]) -> None:
    quantize_as_vllm(tensors, (KEPT,))
    for name in [it for it in tensors if f"{it}_scale_inv" in tensors]:
        tensors[name] = plain_fp8.dequantized(tensors[name], tensors.pop(f"{name}_scale_inv"))


def joined_digests(folder: Path) -> Iterator[str]:
    """Of the matrices that vLLM and SGLang must hold."""
    quantize_as_vllm(tensors := load_file(folder / "model.safetensors"))
    mlps = [(f"{n}.mlp", parts) for n in (0, 1) for parts in ("gate up", "down")]
    for module, parts in [*mlps, ("1.self_attn", "q k v"), ("1.self_attn", "o")]:
        names = [f"model.layers.{module}.{it}_proj.weight" for it in parts.split()]
        pair = (torch.cat([tensors[it + end] for it in names]) for end in ("", "_scale_inv"))
        yield plain_fp8.digest(*pair)


def logprobs_by(folder: Path, tokens: list[int]) -> Any:
    model = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    logits = model(torch.tensor([PROMPT + tokens])).logits[0, len(PROMPT) - 1 : -1]
    return logits.log_softmax(-1)[range(len(tokens)), tokens].detach()


@pytest.mark.parametrize(
    ("kind", "config"), [("qwen2", {}), ("llama", RAGGED), ("qwen3_moe", EXPERTS)]
)
def test_the_bits_are_those_of_vllm_s_quantiser(kind: str, config: Any, tmp_path: Path) -> None:
    (model := models.tiny_model(1, kind, **config)).save_pretrained(tmp_path)
    quantize_as_vllm(expected := load_file(tmp_path / "model.safetensors"))
    assert published(model, quantize=ANY_WIDTH) == bits_of(expected)


def tensors_from(bits: Bits) -> dict[str, Any]:
    return {
        name: torch.frombuffer(bytearray(data), dtype=getattr(torch, kind)).reshape(shape)
        for name, (kind, shape, data) in bits.items()
    }


@pytest.mark.parametrize("engine", ["vllm", "sglang"])
def test_only_powers_of_two_come_through_an_engine_s_requantising(
    engine: str, tmp_path: Path
) -> None:
    """Engines requantise so for DeepGEMM. Every scale and every byte must stay as it was."""
    masters = {DOWN: np.concatenate([matrix(2048, 128), ramps_of_every_bf16()[:-128]])}
    names, versions = (DOWN, f"{DOWN}_scale_inv"), [published(masters, quantize=it) for it in FORMS]
    pairs = [tuple(map(tensors_from(it).get, names)) for it in versions]
    if engine == "vllm":
        with torch.compiler.set_stance("force_eager"):
            for pair in pairs:
                requant_weight_ue8m0_inplace(*pair)
    else:
        torch.save(pairs, path := tmp_path / "matrices.pt")
        command = [sys.executable, "-m", "tests.engines.sglang_requantise", str(path)]
        paths = {"PYTHONPATH": f"{sys.prefix}/sglang:{Path(__file__).parents[2]}"}
        subprocess.run(command, env=os.environ | paths, check=True)
        pairs = torch.load(path)
    held = [bits_of(dict(zip(names, it, strict=True))) for it in pairs]
    unchanged = [form for form, a, b in zip(FORMS, versions, held, strict=True) if a == b]
    assert unchanged == ["fp8_block_ue8m0"]


def assert_transformers_reads(folder: Path) -> None:
    """It must hold what the version's own tensors dequantise to, in blocks of 128."""
    tensors = load_file(folder / "model.safetensors")
    for name in [it for it in tensors if f"{it}_scale_inv" in tensors]:
        tensors[name] = plain_fp8.dequantized(tensors[name], tensors.pop(f"{name}_scale_inv"))
    read = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    held = revert_weight_conversion(blank_model(read.config.to_dict()), read.state_dict())
    for name, tensor in tensors.items():
        assert held[name].equal(tensor.float()), name


def test_transformers_alone_reads_an_export_rightly(launch: Launch, tmp_path: Path) -> None:
    """So it does a pin's folder, and the export of an export that was published again."""
    local = launch(settings=QUICK)

    def export(name: str) -> Path:
        folder = tmp_path / name
        assert (
            cli("export", "--folder", "-o", folder, "--config", local.config_path).returncode == 0
        )
        return folder

    with weightrelay.Publisher(local.config_path) as publisher:
        for kind, config, how in [
            ("qwen3_moe", EXPERTS | RAGGED, dict.fromkeys(ANY_WIDTH, "fp8_block_ue8m0")),
            ("llama", RAGGED, {"*": "fp8_block"}),
        ]:
            plain = models.save(model := models.tiny_model(1, kind, **config), tmp_path / kind)
            version = publisher.publish(model, files=plain, quantize=how, new_layout=True)
            assert_transformers_reads(exported := export(f"{kind}-fp8"))
        local.wait_for_version(version.number)
        with weightrelay.attach(local.config_path, "us-worker-1").pin() as weights:
            assert_transformers_reads(weights.folder)
        with TensorFiles(exported) as files:
            assert publisher.publish(files, files=exported).hash == version.hash
        assert_transformers_reads(export("again"))


@pytest.fixture
def options(engine: str, kind: str, tmp_path: Path) -> Iterator[Any]:
    environment = {"USED_WEIGHTS": str(used := tmp_path / "used")}
    used.mkdir()
    if engine == "vllm":
        path = f"{kit.ENVIRONMENT['PYTHONPATH']}:{plain_fp8.install(tmp_path / 'plugin')}"
        environment |= kit.ENVIRONMENT | {"PYTHONPATH": path}
        yield kit.options("--enforce-eager") | {"environment": environment}
    elif engine == "sglang":
        plain = models.save(models.tiny_model(0, kind), tmp_path / "0")
        folder = models.edited(plain, tmp_path / "0-fp8", partial(quantize_as_vllm, kept=(KEPT,)))
        with TensorFiles(folder) as weights:
            files = with_quantization(read_files(folder), weights.layout)
        (folder / "config.json").write_bytes(files["config.json"])
        with test_sglang.started(folder, **environment) as server:
            yield test_sglang.options_for(server, folder)
    else:
        yield {}


@pytest.mark.parametrize(
    ("engine", "kind", "config"),
    [
        ("transformers", "qwen3_moe", EXPERTS | RAGGED),
        ("vllm", "llama", RAGGED),
        ("sglang", "qwen2", {}),
        ("sglang", "llama", {}),
    ],
)
def test_replies_come_from_each_version_s_fp8(
    options: Any, launch: Launch, tmp_path: Path, engine: str, kind: str, config: Any
) -> None:
    local, used = launch(engine=EngineSettings(engine, MODEL, options=options)), tmp_path / "used"
    body = {"prompt": PROMPT, "temperature": 0, "max_tokens": 64, "logprobs": 0}
    body |= {"ignore_eos": True, "return_token_ids": True}
    how = {f"{KEPT}*": None, **ANY_WIDTH}
    with (
        weightrelay.Publisher(local.config_path) as publisher,
        kit.gateway_client(local, "us-worker-1") as http,
    ):
        for seed in (1, 2):
            model = models.tiny_model(seed, kind, **config)
            plain = models.save(model, tmp_path / str(seed))
            version = publisher.publish(model, files=plain, quantize=how)
            local.wait_for_version(version.number, timeout_s=kit.START_TIMEOUT_S)
            for record in used.iterdir():
                record.unlink()
            reply = http.post("/v1/completions", json=body).raise_for_status().json()
            assert reply["weights_hash"] == version.hash
            if engine != "transformers":
                assert {it.name for it in used.iterdir()} == set(joined_digests(plain))
            [choice] = reply["choices"]
            served = torch.tensor(choice["logprobs"]["token_logprobs"])
            rounded = models.edited(plain, tmp_path / f"{seed}-fp8", round_as_vllm)
            near, far = (
                (logprobs_by(it, choice["token_ids"]) - served).abs().mean()
                for it in (rounded, plain)
            )
            print(f"{engine} is {near:.4f} from FP8's logprobs, and {far:.4f} from BF16's")
            # The others compute in BF16, whose noise is about a quarter of what FP8 changes.
            assert near < (far / 100 if engine == "transformers" else far)
