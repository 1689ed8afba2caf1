"""The commands of docs/experiments.md, and the `init` of deploy/README.md, as they are written."""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from tests.deploy.documents import snippets
from tests.machine.kit import assert_served, open_site

SERVERS = ("a.lab", "b.lab", "c.lab", "r1.lab", "r2.lab")


def shell(code: str, folder: Path) -> str:
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    return subprocess.check_output(["bash", "-ec", code], cwd=folder, env=environment, text=True)


def test_init_prints_what_the_page_shows(tmp_path: Path) -> None:
    init, printed = (it.code for it in snippets("deploy/README.md") if it.heading == "Set it up")
    assert shell(init, tmp_path) == printed


def test_two_experiments_on_the_same_machines_each_serve_their_own_model(tmp_path: Path) -> None:
    init, servers, workers, publish = (it.code for it in snippets("docs/experiments.md"))
    models = {"maths": np.arange(1000), "code": np.arange(3000.0)}
    with open_site(tmp_path) as site:
        # The relays are put beside the first two stores, which saves four processes.
        ips = dict(zip(SERVERS, site.hosts[:3] + site.hosts[:2], strict=True))
        init = re.sub(r"\w+\.lab", lambda host: ips[host[0]], init)
        shell(init.replace(" init ", " init --trial "), tmp_path)
        for name, weights in models.items():
            with (tmp_path / name / "machines/eu-workers/cluster.toml").open("a") as file:
                file.write(f'[settings]\nshm_dir = "{tmp_path}/shm"\n')
            (tmp_path / f"{name}-model").mkdir()
            save_file({"w": weights}, tmp_path / f"{name}-model/model.safetensors")
        scripts = {ip: servers.replace("a.lab", ip) for ip in ips.values()}
        scripts["worker"] = workers.replace(" &", f" --address={site.hosts[3]} &")
        for machine, script in scripts.items():
            for number, line in enumerate(script.splitlines()):
                words = shlex.split(line, comments=True)[1:-1]
                site.spawn(f"{machine}-{number}", *words, home=machine)
        for name in models:
            site.settle(tmp_path / name)
        shell(publish, tmp_path)
        for name, weights in models.items():
            assert_served(tmp_path / name / "machines/eu-workers/cluster.toml", None, 1, weights)
