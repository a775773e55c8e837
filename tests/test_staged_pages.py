"""The dashboard during a staged release."""

import test_dashboard
from deployment import SITES, Deployment
from playwright.sync_api import expect
from test_dashboard import check_layout, serve_dashboard

pytestmark, page = test_dashboard.pytestmark, test_dashboard.page


def test_dashboard_shows_the_candidate_and_each_sites_release_agent_and_hold(binary, tmp_path, page):
    with Deployment(binary, tmp_path) as fleet:
        fleet.start_cluster(names="a")
        for name in SITES:
            fleet.add_site(name)
        fleet.wait_for_policy("west", fleet.complete_run(2)["released_version"])
        fleet.run_command("policy", "hold", machine="west")
        fleet.run_command("sites", "tag", "north", "--add", "pilot")
        fleet.run_command("releases", "configure", "--first", "pilot")
        fleet.complete_run(1)
        for name, release in zip(SITES, (2, 1, 1), strict=True):
            fleet.wait_for_health(name, "release", lambda actual, expected=release: actual == expected)
        fleet.wait_for_health("west", "is_held")
        agent_version = fleet.get_site("north")["health"]["agent_version"]

        with serve_dashboard(binary, fleet.root) as url:
            page.goto(url)
            expect(page.locator("#release")).to_contain_text("the pilots (tag pilot) have release 2")
            expect(page.locator("#sites [data-label=Release]")).to_have_text(
                [f"release {number}" for number in (2, 1, 1)]
            )
            expect(page.locator("#sites [data-label=Mode]")).to_contain_text([f"agent {agent_version}"] * 3)
            expect(page.locator("#sites tr", has_text="west")).to_contain_text("held by the plant")
            # A site that is no pilot is not behind.
            expect(page.locator("#sites [data-label=Policy] a")).to_have_count(0)
            expect(page.locator("#release")).to_contain_text("adopted release 1, and the pilots have a candidate")
            expect(page.locator("#promotion")).to_contain_text("at 1 pilot, and a report of each pilot. So far, 0 of 1")
            check_layout(page)
            page.goto(url + "releases")
            expect(page.locator("[data-label=Origin]")).to_have_text(["run 2, to the pilots", "run 1"])
