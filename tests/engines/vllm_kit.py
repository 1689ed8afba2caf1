"""Tiny models, and vLLM's processes as seen from outside."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import httpx
import psutil
import tokenizers
import torch
import transformers

from tests.engines.contract import MODEL
from tests.waiting import wait_until
from weightrelay.local.launcher import LocalCluster
from weightrelay.worker.engine import Json

# Not a multiple of 64, so vLLM pads it.
VOCABULARY = 300
MAX_LENGTH = 2048
START_TIMEOUT_S = 900.0
ARGUMENTS = ("--kv-cache-memory-bytes", "128M", "--enable-prefix-caching", "--max-num-seqs", "32")
ENVIRONMENT = {
    # Left alone, each server takes all the cores.
    "VLLM_CPU_OMP_THREADS_BIND": "nobind",
    "OMP_NUM_THREADS": "1",
    "VLLM_NO_USAGE_STATS": "1",
    "PYTHONPATH": str(Path(__file__).parents[2]),
}
SHAPE = {
    "vocab_size": VOCABULARY,
    "hidden_size": 256,
    "intermediate_size": 512,
    "num_hidden_layers": 2,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "head_dim": 64,
    "max_position_embeddings": MAX_LENGTH,
    "bos_token_id": 256,
    "eos_token_id": 256,
}

torch.set_num_threads(1)


def options(*arguments: str, sabotage: Path | None = None) -> Json:
    """For `[engine.options]`. See vllm_saboteur for what goes into the folder `sabotage`."""
    environment = ENVIRONMENT
    if sabotage:
        arguments += ("--middleware", "tests.engines.vllm_saboteur.Saboteur")
        environment = environment | {"SABOTAGE": str(sabotage)}
    return {"arguments": [*ARGUMENTS, *arguments], "environment": environment}


def tiny_model(seed: int, kind: str = "qwen2", **config: object) -> Any:
    """Every tensor is random, norms and biases too, so that none can be left stale unnoticed."""
    settings = transformers.AutoConfig.for_model(kind, **SHAPE | config)
    model = transformers.AutoModelForCausalLM.from_config(settings, dtype=torch.bfloat16)
    generator = torch.Generator().manual_seed(seed)
    for name, parameter in model.named_parameters():
        parameter.data.normal_(float("norm" in name), 0.08, generator=generator)
    return model.eval()


def save(model: Any, folder: Path) -> Path:
    """A Hugging Face folder, with a tokenizer that has a token for each byte."""
    alphabet = sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    bytewise = tokenizers.Tokenizer(
        tokenizers.models.BPE(dict(zip(alphabet, range(256), strict=True)), [])
    )
    bytewise.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False)
    bytewise.decoder = tokenizers.decoders.ByteLevel()
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=bytewise,
        eos_token="<|endoftext|>",
        chat_template="{% for m in messages %}{{ m.role }}: {{ m.content }}\n{% endfor %}me:",
    )
    tokenizer.add_tokens([f"<{number}>" for number in range(257, VOCABULARY)])
    tokenizer.save_pretrained(folder)
    model.save_pretrained(folder)
    return folder


def greedy(folder: Path, prompt: list[int], count: int) -> list[int]:
    """By transformers, in 32 bits."""
    model = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    tokens = list(prompt)
    with torch.no_grad():
        for _ in range(count):
            tokens.append(int(model(torch.tensor([tokens])).logits[0, -1].argmax()))
    return tokens[len(prompt) :]


@contextlib.contextmanager
def fresh_server(folder: Path, arguments: Sequence[str]) -> Iterator[httpx.Client]:
    """vLLM as it comes, started on a folder. Nothing of weightrelay's is in it."""
    with tempfile.TemporaryDirectory() as private, (folder.parent / "fresh.log").open("ab") as log:
        socket = f"{private}/socket"
        command = [
            *(sys.executable, "-m", "vllm.entrypoints.launchers.api_server.entry"),
            *("--model", str(folder), "--served-model-name", MODEL, "--uds", socket),
            *("--worker-extension-cls", "tests.engines.vllm_amx.Nothing", *ARGUMENTS, *arguments),
        ]
        environment = os.environ | ENVIRONMENT
        server = subprocess.Popen(command, stdout=log, stderr=log, env=environment, process_group=0)
        transport = httpx.HTTPTransport(uds=socket)
        client = httpx.Client(transport=transport, base_url="http://vllm", timeout=300)

        def is_up() -> bool:
            assert server.poll() is None, f"it died: see {log.name}"
            with contextlib.suppress(httpx.TransportError):
                return bool(client.get("/health").is_success)
            return False

        try:
            wait_until(is_up, "a fresh server", START_TIMEOUT_S)
            yield client
        finally:
            client.close()
            with contextlib.suppress(ProcessLookupError):
                os.killpg(server.pid, signal.SIGKILL)
            server.wait()


def processes_under(pid: int) -> dict[str, Any]:
    """The server that this process has started: its "api", its "core" and its first "rank"."""
    found = {}
    for process in psutil.Process(pid).children(recursive=True):
        with contextlib.suppress(psutil.Error):
            title = " ".join(process.cmdline())
            if "vllm.gate.Gate" in title and process.ppid() == pid:
                found["api"] = process
            elif title.startswith("VLLM::"):
                found.setdefault("core" if "EngineCore" in title else "rank", process)
    return found


def is_gone(process: Any) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return bool(process.status() == psutil.STATUS_ZOMBIE)
    return True


def gateway_client(local: LocalCluster, worker: str) -> httpx.Client:
    tls, headers = local.rollout_credentials()
    # A connection kept from before a fault could fail after it, through no fault of the worker.
    limits = httpx.Limits(max_keepalive_connections=0)
    return httpx.Client(
        base_url=local.url(worker), verify=tls, headers=headers, limits=limits, timeout=120
    )
