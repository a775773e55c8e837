"""What the pages and the operator's commands say after a withdrawal, a hold, a cancellation or an outage."""

import os
import re
import signal
import subprocess
from pathlib import Path
from urllib.parse import unquote, urlparse

import test_dashboard
from deployment import SITES
from local_night import Night, run_night
from playwright.sync_api import expect
from test_dashboard import A4_WIDTH_PIXELS, check_answer, serve_dashboard
from test_local_rollback import OPTIONS, create_task

from tools.harness.cluster import wait_until
from tools.harness.https import send_request

pytestmark, page, fleet = test_dashboard.pytestmark, test_dashboard.page, test_dashboard.fleet
one_replica_fleet = test_dashboard.one_replica_fleet

LIST_WRAPPED_NAMES = """() => [...document.querySelectorAll("#sites td:first-child a")]
    .filter((link) => link.getClientRects().length > 1).map((link) => link.textContent)"""


def report_health(fleet, name, **fields):
    """Replaces the agent by one heartbeat."""
    health = fleet.wait_for_health(name, "agent_version") and fleet.get_site(name)["health"]
    fleet.stop_process(name)
    body = {"wait_ms": 0, "health": health | {"decline_reason": None} | fields}
    for address in fleet.addresses.values():
        reply = send_request(address, fleet.root / name / "credentials", "POST", "/v1/poll", body)
        assert reply.status == 200, reply.body


def create_adoption(release, percent):
    interval = {"mean": percent, "lower": percent / 2, "upper": 2 * percent}
    return {"release": release, "adoption": "adopted", "estimated_gain_percent": interval}


def test_refused_role_is_not_reported_as_a_lost_quorum(fleet):
    result = fleet.run_process("status", "--credentials", "cluster/monitor")
    assert (result.returncode, result.stdout) == (1, "")
    assert "monitor" in result.stderr and "quorum" not in result.stderr
    nodes = fleet.run_process("nodes", "list", "--credentials", "cluster/monitor").stdout
    assert "leader" in nodes and "quorum" not in nodes


def test_release_after_a_withdrawal_is_not_described_as_withdrawn(fleet):
    version = fleet.complete_run()["released_version"]
    assert "own controllers" in fleet.run_process("releases", "withdraw").stdout
    for arguments in [("releases", "create", version), ("status",)]:
        output = fleet.run_process(*arguments).stdout
        assert f"Release 3 is version {version}" in output and "own controllers" not in output


def test_rollback_to_a_withdrawal_names_the_version_that_it_took_back(fleet, page):
    first_version = fleet.complete_run()["released_version"]
    for command in ("withdraw", "resume"):
        fleet.run_command("releases", command)
    second_version = fleet.complete_run()["released_version"]
    fleet.run_command("releases", "rollback")

    expected = [(second_version, True), (second_version, False), (first_version, True), (first_version, False)]
    for limit in (1, 4):
        releases = fleet.run_command("releases", "list", "--limit", limit)
        assert [(release["version"], release["is_withdrawal"]) for release in releases] == expected[:limit]
    with serve_dashboard(fleet.binary, fleet.root) as url:
        for path in ("releases", "releases/4", f"versions/{second_version}"):
            page.goto(url + path)
            cell = page.locator("#releases [data-label=Version]").first
            assert cell.inner_text() == f"withdrawal of version {second_version}"


def test_held_plant_is_shown_and_counts_until_its_release_is_taken_back(one_replica_fleet, page):
    fleet = one_replica_fleet
    version = fleet.complete_run()["released_version"]
    fleet.run_command("releases", "create", version - 1)
    report_health(fleet, "north", is_held=True, **create_adoption(1, 6))
    report_health(fleet, "south", is_held=True, **create_adoption(2, 2))
    report_health(fleet, "west", **create_adoption(2, 1))
    with serve_dashboard(fleet.binary, fleet.root) as url:
        page.goto(url)
        expected = ["Adopted, still on release 1, held by the plant", "Adopted, held by the plant", "Adopted"]
        assert page.locator("[data-label=Policy]").all_inner_texts() == expected
        check_answer(page, "release", "warning", "2 of 3 plants adopted the release")
        check_answer(
            page,
            "savings",
            "neutral",
            re.compile("3.0% estimated.*: 3.0%, the mean of the models of 3 adopting plants, 1 of them on an earl"),
        )
        fleet.run_command("releases", "withdraw")
        check_answer(page, "savings", "neutral", "No saving yet")


def test_round_whose_plants_cannot_train_is_stalled_and_names_them(fleet, page):
    for name in ("south", "west"):
        (fleet.root / name / "logs/log.csv").write_text("timestamp\n")
    fleet.start_run(1000, "--quorum-timeout", "5s")
    with serve_dashboard(fleet.binary, fleet.root) as url:
        page.goto(url + "runs/1")
        check_answer(page, "night", "warning", "Stalled: 1 of 2 required plants can train")
        expect(page.locator("#rounds tr", has_text="Missing: south, west").nth(1)).to_be_visible()


def test_paused_page_keeps_its_rows_and_a_plants_page_refreshes(fleet, page):
    version = fleet.complete_run()["released_version"]
    fleet.wait_for_policy("north", version)
    page.clock.install()
    with serve_dashboard(fleet.binary, fleet.root) as url:
        page.goto(url + "releases")
        expect(page.locator("#releases tbody tr")).to_have_count(1)
        page.get_by_label("Pause updates").check()
        fleet.run_command("releases", "create", version - 1)
        urls = []
        page.on("request", lambda request: urls.append(request.url))
        page.clock.run_for(30_000)
        assert (page.locator("#releases tbody tr").count(), urls) == (1, [])
        page.get_by_label("Pause updates").uncheck()
        expect(page.locator("#releases tbody tr")).to_have_count(2)

    with serve_dashboard(fleet.binary, fleet.root / "north", "--config", "site.toml") as url:
        page.goto(url)
        time_ms = page.locator("#date span").get_attribute("data-time-ms")
        fleet.run_command("policy", "withdraw", machine="north")
        page.clock.run_for(60_000)
        check_answer(page, "policy", "warning", "Withdrawn at this plant")
        expect(page.locator("#date span")).not_to_have_attribute("data-time-ms", time_ms)


def test_outage_page_does_not_claim_a_quorum(fleet, page):
    with serve_dashboard(fleet.binary, fleet.root) as url:
        fleet.stop_process("a")
        page.goto(url)
        expect(page.get_by_text("still has its quorum")).to_be_visible()
        fleet.stop_process("b")
        expect(page.locator("#outage")).to_contain_text("The cluster is unavailable")
        assert "still has its quorum" not in page.inner_text("main")


def test_paused_replicas_of_local_are_an_outage_and_exited_ones_are_not(binary, page, tmp_path):
    with Night(binary, create_task(tmp_path / "task"), tmp_path / "out", *OPTIONS, "100000") as night:
        night.wait_for_text("round 2/")
        with serve_dashboard(binary, night.output_directory, "--credentials", "state/operator") as url:
            [replica] = night.read_json("cluster.json")["replicas"]
            os.kill(replica["pid"], signal.SIGSTOP)
            try:
                page.goto(url)
                assert "The cluster is unavailable" in page.inner_text("#outage")
            finally:
                os.kill(replica["pid"], signal.SIGCONT)
            night.process.send_signal(signal.SIGINT)
            night.wait_for_exit()
            (night.output_directory / "report.html").unlink()
            expect(page.locator("#outage")).to_contain_text("has stopped its cluster")


def cancel_night(binary, task, output):
    with Night(binary, task, output, *OPTIONS, "100000") as night:
        night.wait_for_text("round 2/")
        night.process.send_signal(signal.SIGINT)
        night.wait_for_exit()


def list_linked_sites(page, output):
    """Opens the report, and checks that each of its links has a target."""
    page.goto((output / "report.html").as_uri())
    urls = page.locator("a").evaluate_all("links => links.map((link) => link.href)")
    assert [url for url in urls if not Path(unquote(urlparse(url).path)).exists()] == []
    return page.locator("#sites a").all_inner_texts()


def test_cancelled_night_leaves_current_pages_and_no_dead_link(binary, page, tmp_path):
    task, output = create_task(tmp_path / "task"), tmp_path / "out"
    cancel_night(binary, task, output)
    assert list_linked_sites(page, output) == ["north", "south", "west"]

    night = run_night(binary, task, output, *OPTIONS, "3")
    assert night.process.returncode == 0, night.read_log()
    [config] = output.glob("state/**/north/site.toml")
    subprocess.run([binary, "policy", "withdraw", "--config", config], check=True)
    page.goto((output / "sites/north/plant.html").as_uri())
    check_answer(page, "policy", "warning", "Withdrawn at this plant")
    (task / "sites/west.csv").unlink()
    cancel_night(binary, task, output)
    assert list_linked_sites(page, output) == ["north", "south"]
    assert "withdrawn at the plant" in page.locator("#sites tr", has_text="north").inner_text()
    page.locator("#sites").get_by_role("link", name="north").click()
    check_answer(page, "policy", "warning", "Withdrawn at this plant")


def test_names_do_not_break_on_paper(one_replica_fleet, page):
    fleet = one_replica_fleet
    fleet.add_site("Hanasaarenvoimala")
    report_health(fleet, "north", decline_reason="the estimated gain is too small or too uncertain " * 3)
    with serve_dashboard(fleet.binary, fleet.root) as url:
        page.goto(url)
    page.emulate_media(media="print")
    page.set_viewport_size({"width": A4_WIDTH_PIXELS, "height": 720})
    assert page.evaluate(LIST_WRAPPED_NAMES) == []


def test_report_of_a_night_shows_what_each_plant_last_sent(binary, page, tmp_path):
    task, output = create_task(tmp_path / "task"), tmp_path / "out"
    for release in (1, 2):
        night = run_night(binary, task, output, *OPTIONS, "3")
        assert night.process.returncode == 0, night.read_log()
        page.goto((output / "report.html").as_uri())
        estimates = page.locator("#sites [data-label='Estimated saving']").all_text_contents()
        assert "still on" not in page.inner_text("#sites")
        for site, estimate in zip(SITES, estimates, strict=True):
            page.goto((output / "sites" / site / "plant.html").as_uri())
            fields = dict(
                zip(
                    *(page.locator(f"#heartbeat td:nth-child({column})").all_text_contents() for column in (1, 2)),
                    strict=True,
                )
            )
            assert (fields["Installed release"], fields["Estimated saving"].split(" (")[0]) == (str(release), estimate)


def test_plant_with_opposite_effects_needs_attention(one_replica_fleet, page):
    fleet = one_replica_fleet
    fleet.complete_run()
    declined = {"release": 1, "adoption": "insufficient_evidence"}
    reason = "the reward responds to the setpoints in the opposite way to most plants'; check the meters"
    report_health(fleet, "north", decline_reason=reason, **declined)
    report_health(fleet, "south", decline_reason="the estimated gain is too small or too uncertain", **declined)
    with serve_dashboard(fleet.binary, fleet.root) as url:
        page.goto(url)
    assert page.locator("#sites [data-label=State]").all_inner_texts()[:2] == ["needs attention", "active"]
    expect(page.locator("#problems tr", has_text="north")).to_contain_text("sign of the meters before a trial")
    expect(page.locator("#attention")).to_contain_text("the plant's own check refuses the policy (1): north")


def test_revoked_plant_runs_no_policy_and_a_trial_without_a_figure_says_so(one_replica_fleet, page):
    fleet = one_replica_fleet
    fleet.complete_run()
    for name in ("north", "south"):
        report_health(fleet, name, has_trial=True, **create_adoption(1, 6))
    fleet.run_command("sites", "revoke", "south")
    assert re.search(r"north .* adopted", fleet.run_process("sites", "list").stdout)
    with serve_dashboard(fleet.binary, fleet.root) as url:
        page.goto(url)
    expect(page.locator("#sites tr", has_text="north")).to_contain_text("no figure; its own page says why")
    expect(page.locator("#sites tr", has_text="south").locator("[data-label=Policy]")).to_contain_text("Revoked")


def test_open_rounds_page_names_the_missing_plants(one_replica_fleet, page):
    fleet = one_replica_fleet
    for name in ("south", "west"):
        (fleet.root / name / "logs/log.csv").write_text("timestamp\n")
    fleet.start_run(1000)
    wait_until(lambda: fleet.run_command("status")["round"], "the first round")
    with serve_dashboard(fleet.binary, fleet.root) as url:
        page.goto(url + "rounds/1")
        expect(page.locator("#sites tbody td")).to_have_text(["south", "west"])


def test_plant_page_admits_that_an_upload_summarizes_an_observed_price(fleet, page):
    with serve_dashboard(fleet.binary, fleet.root / "north", "--config", "site.toml") as url:
        page.goto(url)
    assert re.search(
        "only amounts of money are .* mean, of a price that the task observes", page.inner_text("#sharing")
    )


def test_a_buildings_curve_is_that_of_the_settled_building(binary, page, tmp_path):
    """The logged rooms are overheated, so the policy would at first use the lowest setpoint, 20 degC."""
    subprocess.run([binary, "generate", tmp_path / "task", "--form=buildings", "--sites=12"], check=True)
    night = run_night(binary, tmp_path / "task", tmp_path / "out", *OPTIONS, "6")
    assert night.process.returncode == 0, night.read_log()
    ratios = []
    for path in (tmp_path / "out/sites").glob("*/plant.html"):
        page.goto(path.as_uri())
        if match := re.search(r"On average ([\d.]+) today, and ([\d.]+) ", page.inner_text("#curves")):
            ratios.append(float(match[2]) / float(match[1]))
    assert 0.62 < min(ratios) < 0.98, ratios
