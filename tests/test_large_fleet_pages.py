"""`status`, the dashboard and `/metrics` with thousands of sites, and the dashboard with several tasks."""

import json

import test_dashboard
from deployment import Deployment
from playwright.sync_api import Page, expect
from test_dashboard import LONG_SITE, MARKUP, check_answer, check_layout, follow_link, serve_dashboard
from test_several_tasks import CHILLER, NAME, add_chiller_site, add_chiller_task

from tools.harness.https import send_request

pytestmark, page = test_dashboard.pytestmark, test_dashboard.page

MAX_REPLY_BYTES = 500_000
# The longest names, none of which ever connects.
SITES = [f"building-{index:04}-".ljust(64, "x") for index in range(4000)]


def search_plants(page: Page, text: str, expected_summary: str) -> None:
    page.locator("#sites").get_by_role("searchbox").fill(text)
    page.locator("#sites").get_by_role("button", name="Search").click()
    expect(page.locator("h1")).to_have_text("Plants")
    expect(page.locator("#sites form")).to_contain_text(expected_summary)


def test_replies_stay_small_and_every_site_can_be_found(binary, tmp_path, page):
    with Deployment(binary, tmp_path) as fleet:
        fleet.start_cluster(names="a")
        body = {"sites": [*SITES, LONG_SITE]}
        reply = send_request(fleet.addresses["a"], fleet.root / "cluster/operator", "POST", "/v1/sites", body)
        assert reply.status == 204, reply.body
        fleet.run_process("runs", "start", "--rounds", 1, "--quorum-timeout", "1s", "--wait")

        text, json_text = (fleet.run_process("status", *options).stdout for options in ([], ["--json"]))
        assert "Sites that need attention: 4001." in text and "show the other 3801" in text
        assert json.loads(json_text)["site_problem_count"] == 4001
        metrics = fleet.call_node("a", "/metrics")[1]
        assert 'pessimist_affected_sites{condition="silent"} 4001' in metrics
        assert metrics.count("\npessimist_site_last_contact_timestamp_seconds{") == 500
        assert max(len(text), len(json_text), len(metrics)) < MAX_REPLY_BYTES

        with serve_dashboard(binary, fleet.root) as url:
            for path, selector in [
                ("runs/1", "#rounds"),
                ("rounds/1", "#sites"),
                ("problems", "#problems"),
                ("", "#sites"),
            ]:
                page.goto(url + path)
                expect(page.locator(selector)).to_be_visible()
                assert len(page.content().encode()) < MAX_REPLY_BYTES, path
            expect(page.locator("#missing-sites")).to_contain_text("and 3,951 others in round 1")

            search_plants(page, "BUILDING-1 connected", "1 to 150 of 1,000")
            page.get_by_role("link", name="Next").click()
            expect(page.locator("#sites td:first-child")).to_have_text(SITES[1150:1300])
            page.goto(url + "sites?search=building-1&offset=5000")
            expect(page.locator("#sites form")).to_contain_text("901 to 1,000 of 1,000")
            search_plants(page, "tÖÖlö 2.b", "1 to 1 of 1")
            expect(page.locator("#sites td:first-child")).to_have_text([LONG_SITE])
            check_layout(page)
            search_plants(page, f'">{MARKUP}&offset=1', "No plant matches")
            expect(page.get_by_role("searchbox")).to_have_value(f'">{MARKUP}&offset=1')
            check_layout(page)


def test_each_task_has_its_own_pages_which_set_experiments_apart(binary, tmp_path, page):
    with Deployment(binary, tmp_path) as fleet:
        fleet.start_cluster(names="a")
        add_chiller_task(fleet)
        add_chiller_site(fleet)
        fleet.start_run(3, *CHILLER, "--wait")
        with serve_dashboard(binary, fleet.root) as url:
            page.goto(url)
            check_answer(page, "night", "neutral", "No run has started")
            expect(page.locator("#tasks tr", has_text=NAME)).to_contain_text("A new policy was released")
            follow_link(page, "#tasks", NAME, "Pessimist")
            check_answer(page, "night", "success", "A new policy was released")
            follow_link(page, "nav", "Plants", "Plants")
            follow_link(page, "#sites", "cold", "Plant cold")
            expect(page.locator("#task")).to_have_text(NAME)
            expect(page.locator("#uploads")).to_contain_text("merged into version 3")
            follow_link(page, "nav", "Overview", "Pessimist")
            follow_link(page, "#tasks", "tank", "Pessimist")
            check_answer(page, "night", "neutral", "No run has started")
            page.goto(url + "runs")
            expect(page).to_have_title("Runs: tank")
            for path in ["tasks/6e6f/", "tasks/x/runs", "sites/cold"]:
                assert page.goto(url + path).status == 404

        fleet.start_run(2, *CHILLER, "--experiment", "narrow", "--wait")
        with serve_dashboard(binary, fleet.root, *CHILLER) as url:
            page.goto(url)
            check_answer(page, "night", "success", "A new policy was released")
            expect(page.locator("#experiment")).to_contain_text("Experiment narrow: finished")
            follow_link(page, "#experiment", "run 2", "Run 2")
            check_answer(page, "night", "neutral", "Experiment narrow: finished")
            follow_link(page, "nav", "Runs", "Runs")
            expect(page.locator("#runs [data-label=Outcome]").first).to_have_text("Experiment narrow: finished")
