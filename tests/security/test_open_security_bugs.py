"""Known issues of security. Each test is expected to fail."""

import shutil
from contextlib import ExitStack
from pathlib import Path

import openai
import pytest

from tests.cluster.kit import openai_options
from tests.cluster.test_gateway import ENDLESS, WORKER, running
from tests.machine.kit import open_site
from weightrelay.config import EngineSettings, load_cluster
from weightrelay.engines.vllm.pipeline import LaterStage
from weightrelay.errors import BadConfig
from weightrelay.net.authority import Authority
from weightrelay.net.keyring import Keyring, Role
from weightrelay.weights.parts import Part
from weightrelay.worker.engine import Setup


def known(reason: str, raises: type[BaseException] = pytest.fail.Exception) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@known("S20: its stages don't authenticate each other, so it refuses to start", BadConfig)
def test_a_pipeline_is_safe_on_a_network_that_others_reach(tmp_path: Path) -> None:
    LaterStage(Setup("worker", "policy", {}, tmp_path, Part(2, 2)))


@known("S25: `retire` only writes files")
def test_a_retired_key_opens_no_node_though_its_folder_was_not_copied(tmp_path: Path) -> None:
    with open_site(tmp_path) as site:
        site.init("--name=lab", "--trial", "--etcd=a,b,c", "--store=a,b,c", "--relay=eu=d,e")
        given = shutil.copytree(site.lab / "machines/eu-workers", tmp_path / "given")
        leaked = (site.lab / "keys/client/api-key").read_text().strip()
        authority = Authority(load_cluster(site.lab / "cluster.toml"))
        for stage in (authority.add_generation, authority.issue, authority.retire):
            stage()
    if Keyring(load_cluster(given / "cluster.toml"), Role.WORKER).knows_api_key(leaked):
        pytest.fail("the worker still takes it")


@known("K50: `run` starts every role as one user, from one folder")
def test_a_relay_cannot_read_the_keys_of_the_store_beside_it(tmp_path: Path) -> None:
    with open_site(tmp_path) as site:
        a, b = site.hosts[:2]
        site.init("--name=lab", f"--etcd={b}", f"--store={a},{b}", f"--relay=eu={a}")
        key = site.home(a) / "given/keys/store/signing.key"
        (tmp_path / "sitecustomize.py").write_text(
            "import os, sys\nif 'relay' in sys.orig_argv:\n"
            f"    os.write(2, b'it is readable: %d' % os.access({str(key)!r}, os.R_OK))"
        )
        site.variables["PYTHONPATH"] = str(tmp_path)
        site.start(a)
        site.wait_for(a, "it is readable: ")
        if "it is readable: 1" in site.log(a):
            pytest.fail("it could sign as a store")


@known("K57: a worker can't tell clients apart, as they share a key", openai.InternalServerError)
@pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")
def test_one_client_s_flood_leaves_room_for_another(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    engine = EngineSettings("standin", max_requests=4)
    with running(tmp_path_factory, engine) as lab, ExitStack() as stack:
        for _ in range(engine.max_requests):
            stack.enter_context(lab.ask(stream=True, **ENDLESS))
        other = openai.OpenAI(**openai_options(lab.local, WORKER), max_retries=0, timeout=60)
        stack.enter_context(other).completions.create(model="policy", prompt="hi")
