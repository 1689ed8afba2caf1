"""What Prometheus and promtool make of the metrics, the rules, the sample and the dashboard."""

import json
import re
import subprocess
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import prometheus_client
import pytest
import yaml

from tests.cluster.kit import Trainer
from tests.deploy.programs import program
from tests.deploy.prometheus import SAMPLES, watching
from tests.waiting import wait_until
from weightrelay import errors
from weightrelay.config import EngineSettings, Settings
from weightrelay.local.launcher import LocalCluster

CASES = Path(__file__).with_name("alerts_test.yml")
GROUPS = yaml.safe_load((SAMPLES / "alerts.yml").read_text())["groups"]
RULES = [rule for group in GROUPS for rule in group["rules"]]
DASHBOARD = json.loads((SAMPLES.parent / "grafana/dashboard.json").read_text())


def promtool(*arguments: object, stdin: bytes = b"") -> None:
    command = [program("promtool"), *map(str, arguments)]
    done = subprocess.run(command, input=stdin, capture_output=True, check=False)
    assert done.returncode == 0, (done.stdout + done.stderr).decode()


def test_each_alert_is_quiet_then_fires_then_clears() -> None:
    promtool("check", "rules", SAMPLES / "alerts.yml")
    promtool("test", "rules", CASES)
    tested = re.findall(r'alertname="(\w+)"', CASES.read_text())
    assert sorted(tested) == sorted(rule["alert"] for rule in RULES)


def test_each_promise_has_alerts_that_say_what_to_do() -> None:
    guarantees = (SAMPLES.parents[1] / "docs/guarantees.md").read_text()
    promises = re.findall(r"^## (\d+)\.", guarantees, re.MULTILINE)
    assert [group["name"].partition(".")[0] for group in GROUPS[:-1]] == promises
    for rule in RULES:
        assert set(rule["annotations"]) == {"summary", "action"}
        assert rule["labels"]["severity"] in ("warning", "critical")


def dashboard_queries(region: str) -> list[str]:
    """Fills in their variables, as Grafana would."""
    queries = [target["expr"] for panel in DASHBOARD["panels"] for target in panel["targets"]]
    return [it.replace("$region", region).replace("$__rate_interval", "1m") for it in queries]


@pytest.fixture
def local(tmp_path: Path) -> Iterator[LocalCluster]:
    settings, engine = Settings(cutoff_s=3.0), EngineSettings("standin")
    with LocalCluster(tmp_path, 1, 2, settings, engine=engine, monitor=True) as local:
        trainer = Trainer(local, size_bytes=500_000)
        with trainer.publisher:
            local.wait_for_version(trainer.publish(2).number)
        yield local


@pytest.fixture
def trainer_port() -> Iterator[int]:
    server, _ = prometheus_client.start_http_server(0, "127.0.0.1")
    with server:
        yield server.server_port
        server.shutdown()


def test_prometheus_finds_every_node_and_all_that_the_rules_and_the_dashboard_name(
    local: LocalCluster, trainer_port: int
) -> None:
    nodes = {name for name in local.names if not name.startswith("etcd")}
    for name in nodes:
        promtool("check", "metrics", stdin=local.probe(name).ask("/metrics"))
    promtool("check", "metrics", stdin=prometheus_client.generate_latest())

    expressions = " ".join(rule["expr"] for rule in RULES)
    selectors = set(re.findall(r"\b(?:weightrelay_\w+|up(?={))(?:{.*?})?", expressions))
    # A healthy cluster has none of these, which are named for the error.
    selectors.remove("weightrelay_fleet_expected_workers")  # See test_expected_workers.py.
    for failure in [each for each in selectors if each.startswith("weightrelay_failures_total")]:
        assert hasattr(errors, failure.split('"')[1])
        selectors.remove(failure)

    with watching(local, trainer_port, every_s=1) as prometheus:

        def scraped() -> set[str]:
            return {labels["node"] for labels in prometheus.query("weightrelay_build_info")}

        wait_until(lambda: scraped() == nodes, "every node to be scraped")
        for selector in selectors:
            wait_until(partial(prometheus.query, selector), selector)
        for query in (*dashboard_queries(".*"), *dashboard_queries("us")):
            wait_until(partial(prometheus.query, query), query)
        for relay in local.cluster.relays:
            local.kill(relay.name)
        wait_until(partial(prometheus.query, 'weightrelay_failures_total{error="Unavailable"}'))
