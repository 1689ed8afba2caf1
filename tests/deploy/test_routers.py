"""The stock routers and OpenSSH, set up by the blocks of docs/routers.md."""

import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import islice
from pathlib import Path
from unittest.mock import patch

import pytest

import weightrelay
from tests.cluster.kit import Reply, send
from tests.deploy.box import needs_root
from tests.deploy.routed_lab import ROUTER_HOST, ROUTER_URL, RoutedLab, routed_lab
from tests.waiting import wait_until
from weightrelay.client.progress import Progress
from weightrelay.local.synth import Synth
from weightrelay.machine.probe import Probe
from weightrelay.worker.standin import generate

CHAT = [{"role": "user", "content": "hi"}]


def chat(model: str, api_key: str) -> Reply:
    headers = {"Authorization": f"Bearer {api_key}", "Content-Type": "application/json"}
    body = json.dumps({"model": model, "messages": CHAT, "max_tokens": 2}).encode()
    return send(Probe(f"{ROUTER_HOST}:30000"), "POST", "/v1/chat/completions", body, headers)


def check_an_openai_client(lab: RoutedLab, version: weightrelay.Version) -> None:
    replies: list[Reply] = []

    def is_answered(model: str, api_key: str) -> bool:
        replies.append(chat(model, api_key))
        return replies[-1].status != 503

    wait_until(lambda: is_answered(f"policy@min={version.number}", lab.api_key))
    body, headers = replies[-1].json, {k.lower(): v for k, v in replies[-1].headers.items()}
    assert (body["weights_version"], body["weights_hash"]) == (version.number, version.hash)
    assert headers["x-weights-hash"] == version.hash
    wait_until(lambda: is_answered("policy", "another key"))
    assert replies[-1].status == 401


@needs_root
@pytest.mark.parametrize(
    ("router", "is_behind_nat"),
    [("sglang-router", True), ("vllm-router", False)],
)
def test_rollouts_follow_the_workers_as_they_come_and_go(
    tmp_path: Path, router: str, is_behind_nat: bool
) -> None:
    synth = Synth(500_000, 0.03, seed=1)
    with routed_lab(tmp_path, router, is_behind_nat) as lab, ThreadPoolExecutor() as pool:
        lab.set_up(["--engine=standin"], "")
        lab.add_worker("first")
        wait_until(lambda: lab.operator("wait", "--timeout=5").returncode == 0, "the servers", 120)
        with weightrelay.Publisher(lab.config) as publisher:
            version = publisher.publish(synth.tensors)
        lab.wait_for_healthy(1)
        check_an_openai_client(lab, version)

        # The routers would drop or refuse these, but for the envelope.
        workers = weightrelay.Workers(f"{ROUTER_URL}/v1", api_key=lab.api_key)
        by_chat, by_ids = workers.generate([CHAT, [104, 105]], min_version=1, max_tokens=4)
        assert by_ids.token_ids == list(islice(generate(synth.data.data, "hi"), 4))
        assert len(by_chat.token_ids) == 4 and by_chat.segments[0].hash == version.hash

        # A rollout goes on from its tokens after its worker's death, on one that joins later.
        workers = weightrelay.Workers(lab.config)
        with patch.object(Progress, "add", autospec=True, side_effect=Progress.add) as add:
            slowly = partial(workers.generate, min_version=1, max_tokens=60, token_interval_s=0.2)
            long = pool.submit(slowly, ["hi"])
            wait_until(lambda: add.called or long.done(), "a first token")
        lab.processes.kill(["first"])
        lab.wait_for_healthy(0)
        lab.add_worker("second")
        [rollout] = long.result()
        drawn_anew = list(islice(generate(synth.data.data, "hi"), 60))
        assert rollout.token_ids[0] == drawn_anew[0] and rollout.token_ids != drawn_anew
        assert len(rollout.token_ids) == 60 and rollout.segments[0].workers == (ROUTER_URL,)

        lab.processes.kill(["router"])
        lab.start_router()
        lab.wait_for_healthy(1)
        lab.ask_to_stop("second")
        assert lab.processes.exit_code("second") == 0
        wait_until(lambda: not lab.listed(), "the worker to leave the list")
