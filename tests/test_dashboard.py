"""The dashboard and the report, in a real browser."""

import os
import shutil
import signal
import subprocess
from urllib.parse import urljoin

import pytest
from local_night import TIMEOUT_SECONDS, Night, generate_fleet, run_night
from playwright.sync_api import expect, sync_playwright

CHROMIUM = shutil.which("chromium")
pytestmark = pytest.mark.skipif(not CHROMIUM, reason="chromium is not on PATH")
expect.set_options(timeout=TIMEOUT_SECONDS * 100)


@pytest.fixture
def page():
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=CHROMIUM).new_page()
        problems = []
        page.on("console", lambda message: problems.append(message.text))
        local_prefixes = ("http://127.0.0.1:", "file:", "data:")
        page.on("request", lambda request: request.url.startswith(local_prefixes) or problems.append(request.url))
        yield page
        assert problems == []


def test_dashboard_shows_a_live_run_and_an_outage(binary, page, tmp_path):
    fleet = generate_fleet(binary, tmp_path / "fleet")
    bad_log = sorted((fleet / "sites").iterdir())[-1]
    bad_log.write_bytes(b"")
    with Night(binary, fleet, tmp_path / "out", "--rounds", "100000") as night:
        night.wait_for_text("round 3/")
        # Without a quorum of sites the round stays open.
        for site in night.read_json("cluster.json")["sites"][:2]:
            os.kill(site["pid"], signal.SIGSTOP)
        command = [binary, "dashboard", "--credentials", tmp_path / "out/state/operator", "--port", "0"]
        dashboard = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        try:
            url = dashboard.stdout.readline().strip()
            assert page.request.get(urljoin(url, "/")).status == 404
            assert page.request.get(urljoin(url, "versions/999999")).status == 404
            page.goto(url)
            expect(page.locator("#live-round")).to_contain_text("The quorum is 3")
            expect(page.locator("#nodes td.good")).to_have_count(3)
            expect(page.locator("#nodes")).to_contain_text("leader")
            expect(page.locator("#sites tbody tr")).to_have_count(5)
            expect(page.locator("#sites tr", has_text=bad_log.stem).locator("td.bad")).to_have_count(1)
            expect(page.locator(".chart circle").nth(1)).to_be_visible()

            page.locator("#rounds a[href='versions/1']").click()
            expect(page.locator("#manifest")).to_contain_text('"parent_version": 0')
            expect(page.locator("#uploads tbody tr").nth(2)).to_be_visible()

            night.process.kill()
            page.goto(url)
            expect(page.locator("#nodes td.bad")).to_have_count(3)
            expect(page.locator("body")).to_contain_text("The ledger is unavailable")
        finally:
            dashboard.kill()
            dashboard.wait()


def test_report_shows_each_round_beside_the_best_plant(binary, page, tmp_path):
    night = run_night(binary, generate_fleet(binary, tmp_path / "fleet"), tmp_path / "out", "--rounds", "4")
    assert night.process.returncode == 0, night.read_log()
    page.goto((tmp_path / "out/report.html").as_uri())
    expect(page.locator(".chart circle")).to_have_count(4)
    expect(page.locator(".chart")).to_contain_text("best plant's operator")
    expect(page.locator("#sites tbody tr")).to_have_count(5)
