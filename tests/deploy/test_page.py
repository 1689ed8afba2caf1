"""The monitor's page, in a real Chromium, against real clusters."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
from playwright.sync_api import Browser, Page, Route, expect, sync_playwright

from tests.cluster.kit import Trainer
from tests.deploy.programs import program
from weightrelay.config import Settings
from weightrelay.local.launcher import LocalCluster
from weightrelay.machine.probe import Probe
from weightrelay.monitor import fleet

MARKUP = "<img src=x onerror=alert(1)>"

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=program("chromium"))


@pytest.fixture(scope="module")
def local(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """With TLS. Tests leave it as they find it."""
    with LocalCluster(tmp_path_factory.mktemp("lab"), 0, 0, monitor=True) as local:
        yield local


def api_key(local: LocalCluster) -> str:
    return local.rollout_credentials()[1].get("Authorization", "").removeprefix("Bearer ")


def new_page(browser: Browser, password: str) -> Page:
    """It answers a challenge as a person would."""
    return browser.new_page(
        ignore_https_errors=True, http_credentials={"username": "me", "password": password}
    )


@pytest.mark.parametrize("tls", [True, False], ids=["tls", "plain"])
def test_a_version_is_seen_spreading_and_trouble_explained(
    browser: Browser, tmp_path: Path, tls: bool
) -> None:
    with LocalCluster(tmp_path, 1, 3, Settings(cutoff_s=6.0), tls=tls, monitor=True) as local:
        page, asked, errors = new_page(browser, api_key(local)), list[str](), list[object]()
        page.on("request", lambda request: asked.append(request.url))
        page.on("console", lambda message: errors.append(message.text))
        page.on("pageerror", lambda error: errors.append(error))
        page.goto(local.url("monitor"))
        expect(page.locator("#version")).to_have_text("None yet")

        trainer = Trainer(local)
        with trainer.publisher:
            trainer.publish()
            expect(page.locator(".grid .head")).to_have_count(3)
            local.pause("us-worker-2")
            version = trainer.publish()
        expect(page.locator("#about")).to_contain_text(version.hash[:12])
        expect(page.locator("#reach")).to_contain_text("2 of 3 workers")
        expect(page.locator(".grid .worker").nth(1)).to_contain_class("silent")
        page.hover(".grid .silent")
        expect(page.locator("#tip")).to_contain_text("us-worker-2")

        local.resume("us-worker-2")
        expect(page.locator(".grid .head")).to_have_count(3)
        expect(page.locator("#verdict")).to_have_text("No promise is at risk")
        expect(page.locator("#times .bar:not(.open)")).to_have_count(2)
        expect(page.locator("#bytes-note")).to_contain_text("% of the model")
        expect(page.locator("#disks li")).to_have_count(5)
        expect(page.locator("#disks .warning")).to_have_count(0)

        for store in local.cluster.stores:
            local.kill(store.name)
        expect(page.locator(".grid .stale")).to_have_count(3)
        expect(page.locator("#fresh")).to_contain_class("at-risk")
        expect(page.locator("#core .silent")).to_contain_text(["store-1", "store-2", "store-3"])

        assert not errors
        assert all(url.startswith(f"{local.url('monitor')}/") for url in asked)

        local.kill("monitor")
        expect(page.locator("#verdict")).to_have_text("Out of date")
        expect(page.locator("#age")).to_contain_text("old: the monitor doesn't answer")
        local.start("monitor")
        expect(page.locator("#age")).to_have_text("Live")
        page.close()


def test_a_disk_with_no_room_for_a_compaction_is_marked(browser: Browser, tmp_path: Path) -> None:
    settings = Settings(disk_limit_bytes=5_000_000)
    with LocalCluster(tmp_path, 1, 1, settings, monitor=True) as local:
        trainer = Trainer(local)
        with trainer.publisher, new_page(browser, api_key(local)) as page:
            trainer.publish()
            page.goto(local.url("monitor"))
            expect(page.locator("#disks .warning")).to_contain_text(["compaction needs"] * 3)
            expect(page.locator("#publishable")).to_contain_text("short of disk space")


def test_nothing_is_shown_without_the_key(browser: Browser, local: LocalCluster) -> None:
    with new_page(browser, "a guess") as page:
        refusal = page.goto(local.url("monitor"))
        assert refusal and refusal.status == 401
        assert local.cluster.cluster not in page.content()

    # Unlike that browser, this checks the monitor's certificate.
    trust, key = local.rollout_credentials()

    def status(method: str, path: str, headers: dict[str, str]) -> int:
        probe = Probe(local.address("monitor"), trust)
        with closing(probe.connect(30)) as connection:
            connection.request(method, path, headers=headers)
            return connection.getresponse().status

    for path in ("/", "/page.js", "/fleet"):
        assert status("GET", path, key) == 200
        assert status("POST", path, key) == 405
        for header in ("", "Basic", "Basic é", "Basic /w==", "Basic bWU6", "Bearer guess"):
            assert status("GET", path, {"Authorization": header}) == 401


def test_the_browser_is_told_to_reach_nothing_else(browser: Browser, local: LocalCluster) -> None:
    with new_page(browser, api_key(local)) as page:
        page.goto(local.url("monitor"))
        escaped = list[str]()
        page.route("https://outside.invalid/**", lambda route: escaped.append(route.request.url))
        page.evaluate("""() => {
            window.refused = new Set();
            addEventListener("securitypolicyviolation", (e) => refused.add(e.effectiveDirective));
            fetch("https://outside.invalid/data").catch(() => {});
            new Image().src = "https://outside.invalid/image";
            try { document.body.innerHTML = "<b>markup</b>"; } catch {}
        }""")
        page.wait_for_function("() => refused.size === 3")
        assert not escaped


def test_900_workers_fit_a_screen_and_what_they_say_is_only_text(
    browser: Browser, local: LocalCluster
) -> None:
    regions = [fleet.RegionReport(name=name, workers=300) for name in ("us", "eu", MARKUP)]
    workers = [
        fleet.WorkerReport(name=f"{n}{MARKUP}", region=region.name, state="stale", reason=MARKUP)
        for region in regions
        for n in range(300)
    ]
    risks = [fleet.Risk(promise, MARKUP) for promise in fleet.PROMISES]
    fleet_status = fleet.FleetStatus(risks=risks, regions=regions, workers=workers)
    view = {"cluster": MARKUP, "age_s": 0, "fleet_status": fleet_status, "history": []}

    def answer(route: Route) -> None:
        route.fulfill(body=msgspec.json.encode(view))

    with new_page(browser, api_key(local)) as page:
        page.route("**/fleet", answer)
        page.goto(local.url("monitor"))
        expect(page.locator(".at-risk dd")).to_have_text([MARKUP] * len(risks))
        expect(page.locator(".grid .stale")).to_have_count(900)
        expect(page.locator(".grid .stale").last).to_be_in_viewport(ratio=1)
        page.locator(".grid .stale").last.hover()
        expect(page.locator("#tip p")).to_contain_text([f"299{MARKUP}", "stale", MARKUP])
        expect(page.locator("img")).to_have_count(1)  # the logo

        view["age_s"] = 42
        expect(page.locator("#age")).to_have_text(
            "This is 42 s old: the monitor's updates are late"
        )
        page.unroute_all(behavior="ignoreErrors")


def test_a_region_that_no_relay_speaks_for_is_not_shown_as_empty(
    browser: Browser, local: LocalCluster
) -> None:
    fleet_status = fleet.FleetStatus(regions=[fleet.RegionReport(name="eu", is_known=False)])
    view = msgspec.json.encode(
        {"cluster": "lab", "age_s": 0, "fleet_status": fleet_status, "history": []}
    )
    with new_page(browser, api_key(local)) as page:
        page.route("**/fleet", lambda route: route.fulfill(body=view))
        page.goto(local.url("monitor"))
        expect(page.locator("#regions .reach")).to_have_text("unknown")
        expect(page.locator("#reach")).to_contain_text("not counting eu")
