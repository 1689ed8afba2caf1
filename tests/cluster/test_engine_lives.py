"""Engines that outlive their workers, take turns to restart, or have routes of their own."""

from concurrent.futures import ThreadPoolExecutor
from typing import cast

import openai
import pytest

from tests.cluster.kit import Trainer, http
from tests.cluster.test_gateway import ENDLESS, WORKER, running
from tests.conftest import Launch
from tests.faults.engine import ROUTED
from tests.faults.lasting_server import LASTING, PID
from tests.waiting import wait_until
from weightrelay.codec import packing
from weightrelay.config import EngineSettings
from weightrelay.local.launcher import LocalCluster
from weightrelay.protocol import messages
from weightrelay.protocol.reports import MAX_REPORT_BYTES, RegistryReport
from weightrelay.worker.engine import Json

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")


def test_a_server_outlives_a_worker_that_is_killed_under_requests_or_in_a_load(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    with running(tmp_path_factory, EngineSettings(LASTING)) as lab:
        lab.advance()
        pid = (lab.folder / PID).read_text()
        with lab.ask(stream=True, **ENDLESS) as stream:
            next(stream)
            lab.local.kill(WORKER)
        lab.local.start(WORKER)
        assert lab.advance() == lab.assert_sound([lab.ask()])
        with lab.fault("hang-load"):
            version = lab.publish()
            wait_until((lab.folder / "half-loaded").exists, "half a load")
            lab.local.kill(WORKER)
            lab.local.start(WORKER)
            wait_until(lambda: "an earlier load" in str(lab.status()["reason"]), "a refusal")
        lab.local.wait_for_version(version)
        assert lab.assert_sound([lab.ask()]) == version
        assert (lab.folder / PID).read_text() == pid


def versions_known_to(local: LocalCluster, relay: str) -> dict[str, int]:
    reply = memoryview(local.probe(relay).ask("/report?all"))
    report = messages.decode(packing.unpack(reply, MAX_REPORT_BYTES, "a report"), RegistryReport)
    return {row.condition.name: row.condition.version for row in report.rows}


def test_a_region_restarts_its_engines_in_two_waves(launch: Launch) -> None:
    engine = EngineSettings("tests.faults.engine:RestartingEngine")
    local = launch(regions=1, workers=2, engine=engine)
    first, second, trainer = WORKER, "us-worker-2", Trainer(local, size_bytes=1_000_000)
    with trainer.publisher:
        local.wait_for_version(trainer.publish().number)
        for relay in local.cluster.relays:
            wait_until(lambda: versions_known_to(local, relay.name) == {first: 1, second: 1})  # noqa: B023
        for worker in first, second:
            (local.data_dir(worker) / "new-files").touch()
        (starting := local.data_dir(first) / "hang-load").touch()
        for _ in range(2):
            waits = f"version {trainer.publish().number} restarts the engine"
            wait_until(lambda: waits in str(local.status(second)["delay"]), waits)  # noqa: B023
        wait_until(lambda: local.status(second)["state"] == "serving", "it to serve on")
        assert local.status(second)["version"] == 1
        starting.unlink()
        local.wait_for_version(3)


def test_an_engines_own_routes_are_tagged_and_cut(tmp_path_factory: pytest.TempPathFactory) -> None:
    with running(tmp_path_factory, EngineSettings(ROUTED)) as lab:
        version = lab.advance()
        # It must not retry the cut request, whose second draw would never end.
        client = lab.client.with_options(base_url=lab.local.url(WORKER), max_retries=2)

        def post(path: str, **body: object) -> Json:
            return cast(Json, client.post(path, cast_to=object, body={"prompt": "hi"} | body))

        with ThreadPoolExecutor() as pool:
            cut, failed = (pool.submit(post, it, **ENDLESS) for it in ("/generate", "/v1/messages"))
            lab.wait_for_engine("running", 2)
            lab.advance()
        [choice] = cut.result()["choices"]
        assert (cut.result()["weights_version"], choice["finish_reason"]) == (version, "abort")
        made = choice["token_ids"]
        assert made == lab.trainer.expected_tokens(version, "hi", len(made))
        assert "has no partial ones" in str(failed.exception())
        with pytest.raises(openai.BadRequestError) as refusal:
            post("/generate", across_versions=True)
        assert "across_versions" in refusal.value.response.text
        with pytest.raises(openai.NotFoundError):
            post("/update_weights")
        with pytest.raises(openai.AuthenticationError):
            client.with_options(api_key="wrong").post("/generate", cast_to=object, body={})
        page = client.get("/metrics", cast_to=str)
        assert "\nengine:running 0\n" in page and "clashing" not in page
        with lab.fault("freeze"):
            assert "weightrelay_" in client.get("/metrics", cast_to=str)
        with lab.fault("stall"):
            wait_until(lambda: http(lab.local, WORKER, "/health").status == 503, "bad health")
