"""Photographs the monitor's page while versions spread. It needs `make deploy-tools` and Chromium.

A run of `make bench-fleet` can be reached only from the network namespace of its own process:

    nsenter --net --target PID python -m benchmarks.fleet.screenshots results/cluster-*/cluster.toml
"""

import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Annotated

from playwright.sync_api import Page, sync_playwright
from typer import Option

from benchmarks import command
from weightrelay.config import load_cluster
from weightrelay.errors import BadConfig
from weightrelay.machine.probe import Probe

ADDRESS = "localhost:7403"


def main(
    config: Path,
    output: Annotated[Path, Option(help="A folder.")] = Path("results/screenshots"),
    seconds: float = 300,
) -> None:
    keys = load_cluster(config).keys_dir
    if keys is None or (chromium := shutil.which("chromium")) is None:
        raise BadConfig("this needs a cluster with keys, and chromium on the PATH")
    arguments = ["monitor", "--config", str(config), "--listen", ADDRESS]
    with subprocess.Popen([sys.executable, "-m", "weightrelay", *arguments]) as monitor:
        try:
            while monitor.poll() is None and not Probe(ADDRESS).listens():
                time.sleep(0.1)
            with sync_playwright() as playwright:
                page = playwright.chromium.launch(executable_path=chromium).new_page(
                    viewport={"width": 1440, "height": 600},
                    device_scale_factor=1.5,
                    color_scheme="dark",
                    ignore_https_errors=True,
                    http_credentials={
                        "username": "",
                        "password": (keys / "client/api-key").read_text().strip(),
                    },
                )
                page.goto(f"https://{ADDRESS}")
                deadline = time.monotonic() + seconds
                while config.exists() and time.monotonic() < deadline:
                    _photograph(page, output)
        finally:
            monitor.terminate()


def _photograph(page: Page, output: Path) -> None:
    """Each picture is named for the head, and the share of the workers that served it."""
    version = page.inner_text("#version").rpartition(" ")[2]
    share = page.evaluate("document.querySelector('#spread').value")
    if not (path := output / f"v{version:0>3}-{round(share * 20) * 5:03}.png").exists():
        page.screenshot(path=path, full_page=True)
    page.wait_for_timeout(50)


if __name__ == "__main__":
    command.run(main)
