"""Our layers for Miles and NeMo RL, which PyPI lacks. Each test plays the framework's part.

journal/frameworks.md records a run of each under the framework's own code.
"""

import asyncio
import importlib
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock

import pytest

from tests.cluster.kit import served_by
from tests.conftest import Launch
from weightrelay import BadConfig, BadWeights, LogprobMismatch, Publisher
from weightrelay.client.segments import Rollout, Segment
from weightrelay.config import EngineSettings
from weightrelay.errors import Fenced

torch = pytest.importorskip("torch")

WORKER, _UPDATES = "us-worker-1", "miles.backends.training_utils.weight_update"


class _Protocol:
    def __init__(self, args: Any) -> None:
        self.args = args


@pytest.fixture
def layers(monkeypatch: pytest.MonkeyPatch) -> Iterator[SimpleNamespace]:
    """Import both layers as one rank, with stand-ins for the frameworks' base classes."""
    for name, value in {"RANK": 0, "WORLD_SIZE": 1, "MASTER_ADDR": "a", "MASTER_PORT": 1}.items():
        monkeypatch.setenv(name, str(value))
    stand_ins = {
        _UPDATES: Mock(),
        f"{_UPDATES}.hf_weight_iterator": Mock(),
        f"{_UPDATES}.protocol": Mock(WeightTransferProtocol=_Protocol),
        "nemo_rl.utils.checkpoint_engines.base": Mock(CheckpointEngine=object),
    }
    for name, module in stand_ins.items():
        monkeypatch.setitem(sys.modules, name, module)
    names = {it: f"weightrelay.trainers.{it}" for it in ("miles", "nemo")}
    with ExitStack() as stack:  # A framework's publisher stays open until its process ends.
        monkeypatch.setattr(
            "weightrelay.trainers.updates.Publisher",
            lambda *given, **how: stack.enter_context(Publisher(*given, **how)),
        )
        yield SimpleNamespace(**{it: importlib.import_module(name) for it, name in names.items()})
    for name in names.values():
        del sys.modules[name]


def test_both_layers_publish_each_update_and_give_back_that_one(
    launch: Launch, layers: SimpleNamespace
) -> None:
    local = launch(engine=EngineSettings(kind="standin", allow_attach=True))
    config, buffer = str(local.config_path), torch.zeros(1000, dtype=torch.uint8)
    args = Mock(weightrelay_config=config, weightrelay_options="{}", hf_checkpoint=None)
    args.configure_mock(start_rollout_id=0, weightrelay_check_every=0)
    protocol, fleet = layers.miles.RelayProtocol(args), layers.miles.Fleet(config)
    protocol.connect(parallel_state=None, placement=Mock(spread_across_replicas=True))

    def update(step: int, names: str = "ab") -> int:
        protocol.begin_sync(step, None)
        for number, name in enumerate(names):
            protocol.send_bucket([(name, buffer.fill_(step + number))])
        protocol.finalize(step)
        return int(protocol.update_weight_metrics["weightrelay/version"])

    async def steps_of_rollouts() -> set[int]:
        made = await asyncio.gather(*(fleet.generate([1, 2], max_tokens=2) for _ in range(3)))
        return {it.step for rollout in made for it in rollout.segments}

    for step in 1, 2:
        number = update(step)
        assert (layers.miles._due.version is not None) == (step == 1)
        assert asyncio.run(steps_of_rollouts()) == {step}
        assert served_by(local, WORKER, number)[1] == bytes([step] * 1000 + [step + 1] * 1000)
    with pytest.raises(BadWeights, match="twice"):
        update(3, "aab")
    protocol.begin_sync(3, None)  # Miles fails within this update, and tries again.
    protocol.send_bucket([("a", buffer)])
    assert update(4) == number + 1
    Publisher(config).close()
    with pytest.raises(Fenced):
        update(5)

    options = {"config": config, "worker": WORKER, "release_after_refit": True}
    sender, receiver = (layers.nemo.RelayCheckpointEngine(1500, **options) for _ in range(2))

    async def refit(value: int) -> list[list[int]]:
        async def receive() -> list[list[int]]:
            return [
                [int(it[0]) for _, it in each] async for each in receiver.receive_weight_batches()
            ]

        received = asyncio.ensure_future(receive())
        await sender.send_weights((name, buffer.fill_(value)) for name in "ab")
        return await received

    for value in 7, 8:
        metadata = [sender.prepare(), receiver.prepare()]
        sender.init_policy_process_group(worker_rank=0, metadata=metadata)
        receiver.init_rollout_process_group(rollout_rank=0, metadata=metadata)
        assert asyncio.run(refit(value)) == [[value], [value]]
    with pytest.raises(BadConfig, match="not prepared"):
        asyncio.run(sender.send_weights([]))
    with pytest.raises(BadConfig, match="release_after_refit"):
        layers.nemo.RelayCheckpointEngine(1, config)


def test_miles_gets_each_token_s_step(layers: SimpleNamespace) -> None:
    segments = [Segment(7, "", "a", [1, 2], [-1, -2], 3), Segment(8, "", "b", [3], [-3], 4)]
    told = layers.miles._reply_of(Rollout(segments, [0], "length"))["meta_info"]
    spans = [(it["version"], it["start"], it["end"]) for it in told["weight_versions"]]
    assert spans == [("3", 0, 2), ("4", 2, 3)]
    assert told["output_token_logprobs"] == [(-1, 1), (-2, 2), (-3, 3)]


@pytest.mark.parametrize(
    ("spelled", "params", "text"),
    [
        ("4</a>\n", {"stop": ["never", "</a>"]}, "4</a>"),
        ("4</a>", {"stop": "</a>"}, "4</a>"),
        ("4$", {"stop": None, "skip_special_tokens": False}, "4$"),
        ("4$", {"skip_special_tokens": True}, "4"),
    ],
)
def test_miles_gets_the_text_with_what_ended_it(
    layers: SimpleNamespace, spelled: str, params: dict[str, Any], text: str
) -> None:
    def decode(ids: list[int], skip_special_tokens: bool) -> str:
        return bytes(ids).decode().replace("$", "" if skip_special_tokens else "$")

    rollout = Rollout([Segment(7, "", "4", list(spelled.encode()), [])], [0], "stop")
    assert layers.miles._untrimmed_text(rollout, Mock(decode=decode), params) == text


def test_miles_hook_compares_one_microbatch_and_only_its_unmasked_tokens(
    layers: SimpleNamespace, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def has_plain_caches() -> bool:
        return True

    monkeypatch.setattr(layers.miles, "Fleet", lambda _: Mock(has_plain_caches=has_plain_caches))
    args = Mock(use_tis=False, fp8=None, num_experts=None, weightrelay_check_tolerance=1.0)
    own, mask = -torch.linspace(0, 5, 100), torch.arange(100) < 60

    def check(sampled: Any, *, is_due: bool = True) -> None:
        layers.miles._due.version = Mock(is_quantized=False, number=1) if is_due else None
        given = {"train_log_probs": [own], "rollout_log_probs": [sampled], "total_lengths": [110]}
        made = layers.miles.check_logprobs(args, pg_loss=1, loss_masks=[mask], **given)
        assert (made[0], layers.miles._due.version) == (1, None)

    check(own * mask)
    check(own * 2, is_due=False)
    with pytest.raises(LogprobMismatch):
        check(own * 2)
