"""The dashboard, the report and a plant's page, in a real browser."""

import contextlib
import csv
import json
import re
import shutil
import signal
import subprocess
from statistics import mean
from urllib.parse import urljoin

import pytest
from deployment import SITES, Deployment, create_rows, write_log
from local_night import WAIT_FOR_ALL_SITES, run_night
from playwright.sync_api import expect, sync_playwright
from test_advice import LiveAdvisor

from tools.harness.cluster import wait_until
from tools.harness.https import send_request

CHROMIUM = shutil.which("chromium")
pytestmark = pytest.mark.skipif(not CHROMIUM, reason="chromium is not on PATH")
TIMEOUT_MS = 90_000
expect.set_options(timeout=TIMEOUT_MS)

MARKUP = '</td><img src=x onerror="console.log(1)"><script>console.log(2)</script>'
# The longest ID, with every kind of character that an ID may have.
LONG_SITE = "Töölö 2.b_c-" + "W" * 49
A4_WIDTH_PIXELS = 718
FIND_CLIPPED_ELEMENTS = """() => [...document.querySelectorAll("html, section, .scroll, figure")]
    .filter((element) => element.scrollWidth > element.clientWidth + 1)
    .map((element) => element.outerHTML.slice(0, 80))"""


@pytest.fixture
def page():
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=CHROMIUM).new_page(timezone_id="Europe/Helsinki")
        page.set_default_timeout(TIMEOUT_MS)
        problems = []
        page.on("console", lambda message: message.text.startswith("Failed to load") or problems.append(message.text))
        page.on("pageerror", lambda error: problems.append(error.message))
        local_prefixes = ("http://127.0.0.1:", "file:", "data:")
        page.on("request", lambda request: request.url.startswith(local_prefixes) or problems.append(request.url))
        yield page
        assert problems == []


class Fleet(Deployment):
    def start_run(self, round_count, *options):
        """A page lists a site that a completed run has missed as a problem."""
        return super().start_run(round_count, *options, *[WAIT_FOR_ALL_SITES] * ("--wait" in options))


def run_fleet(binary, directory, replica_names):
    with Fleet(binary, directory) as deployment:
        deployment.start_cluster(names=replica_names)
        for name in SITES:
            deployment.add_site(name)
        yield deployment


@pytest.fixture
def fleet(binary, tmp_path):
    yield from run_fleet(binary, tmp_path, "abc")


@pytest.fixture
def one_replica_fleet(binary, tmp_path):
    """Replicas exchange heartbeats with a delay, so a second read from three could return an earlier one."""
    yield from run_fleet(binary, tmp_path, "a")


@contextlib.contextmanager
def serve_dashboard(binary, directory, *arguments):
    """Yields the URL."""
    command = [binary, "dashboard", "--port", "0", *arguments]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().strip()
        finally:
            process.kill()


def check_answer(page, name, severity, text):
    expect(page.locator(f"#{name}")).to_contain_text(text)
    expect(page.locator(f"#{name}")).to_have_attribute("data-severity", severity)


def check_layout(page):
    """Nothing may be cut off on a phone or on paper, and no text may have become an element."""
    page.evaluate("dispatchEvent(new Event('beforeprint'))")
    for media, width in [("screen", 390), ("print", A4_WIDTH_PIXELS), ("screen", 1280)]:
        page.emulate_media(media=media)
        page.set_viewport_size({"width": width, "height": 720})
        assert page.evaluate(FIND_CLIPPED_ELEMENTS) == [], (page.url, width)
    expect(page.locator("main img, main script")).to_have_count(0)


def wait_for_status_code(page, url):
    """The dashboard answers 502 if the cluster takes over 2 s."""
    return wait_until(lambda: {page.goto(url).status} - {502}, f"the cluster's answer for {url}").pop()


def follow_link(page, selector, name, expected_title):
    page.locator(selector).get_by_role("link", name=name, exact=True).first.click()
    expect(page.locator("h1")).to_have_text(expected_title)
    check_layout(page)


def count_rejections(fleet, site):
    reasons = [upload["reason"] for upload in fleet.run_command("uploads", "--site", site)]
    return sum(reason not in (None, "round_refused", "run_finished", "superseded") for reason in reasons)


def test_dashboard_states_outcomes_and_links_the_history(fleet, page):
    with serve_dashboard(fleet.binary, fleet.root) as url:
        page.goto(url)
        check_answer(page, "night", "neutral", "No run has started")
        first_version = fleet.complete_run()["released_version"]
        check_answer(page, "night", "success", "A new policy was released")
        expect(page.locator("#night")).not_to_contain_text("against")
        second_version = fleet.complete_run(50)["best"]["version"]
        second_release = fleet.run_command("releases", "create", second_version)["release"]["release"]
        fleet.wait_for_health("west", "release", lambda release: release == second_release)

        fleet.processes["west"].send_signal(signal.SIGSTOP)
        fleet.run_command("releases", "rollback")
        fleet.run_command("schedule", "set", "22:30", "--time-zone", "Europe/Helsinki")
        expect(page.locator("#release")).to_contain_text(f"release {second_release} (1): west")
        expect(page.locator("#release")).to_contain_text(f"a rollback to version {first_version}")
        expect(page.locator("#schedule")).to_contain_text(re.compile("22:30 EES?T"))
        fleet.run_command("schedule", "clear")
        check_layout(page)

        follow_link(page, "#release", f"release {second_release}", f"Release {second_release}")
        expect(page.locator("#sites td:first-child")).to_have_text(["west"])
        follow_link(page, "nav", "Runs", "Runs")
        follow_link(page, "#runs", "run 1", "Run 1")
        follow_link(page, "#releases", "release 1", "Release 1")
        follow_link(page, "#releases", f"version {first_version}", f"Version {first_version}")
        expect(page.locator("#manifest")).to_contain_text(f'"parent_version": {first_version - 1}')
        site = page.locator("#uploads a").first.inner_text()
        follow_link(page, "#uploads", site, f"Plant {site}")
        expect(page.locator("#uploads")).to_contain_text("merged into version")
        follow_link(page, "nav", "Releases", "Releases")
        follow_link(page, "nav", "Versions", "Versions")
        follow_link(page, "#versions", "Older", "Versions")
        expect(page.locator("#versions td:first-child")).to_have_text([f"version {number}" for number in (3, 2, 1, 0)])
        expect(page.locator("#versions tr").last).to_contain_text("untrained")

        for path in ["versions/abc", "versions/999", "runs/9", "releases/9", "sites/<img>", "runs?from=x", "%ff"]:
            assert wait_for_status_code(page, url + path) == 404
            check_layout(page)
            expect(page.get_by_role("link", name="Overview")).to_be_visible()
        assert page.goto(urljoin(url, "/0123/")).status == 404
        expect(page.locator("main")).to_contain_text("changes at each start")
        assert url.split("/")[3] not in page.content()


def test_dashboard_says_what_runs_at_each_plant_and_who_changed_it(one_replica_fleet, page):
    fleet = one_replica_fleet

    def report_health(name, **fields):
        fleet.stop_process(name)
        health = fleet.get_site(name)["health"] | {"estimated_gain_percent": None}
        health |= {"release": 1, "adoption": "insufficient_evidence", "decline_reason": "too uncertain"} | fields
        for address in fleet.addresses.values():
            body = {"wait_ms": 0, "health": health}
            reply = send_request(address, fleet.root / name / "credentials", "POST", "/v1/poll", body)
            assert reply.status == 200, reply.body

    fleet.complete_run()
    percent, gain = ({"mean": mean, "lower": mean / 2, "upper": 2 * mean} for mean in (2, 1))
    report_health("north", adoption="adopted", decline_reason=None, estimated_gain_percent=percent)
    report_health("south", shares_costs=True, estimated_gain=gain, estimated_gain_percent=percent)
    rise = {"constraint": "comfort", "baseline_percent": 0.03, "recent_percent": 0.33}
    report_health("west", has_trial=True, violation_rises=[rise], live_problem="level is frozen")
    with serve_dashboard(fleet.binary, fleet.root) as url:
        page.goto(url)
        expected = ["Adopted", "Own controller: declinedToo uncertain.", "On trial, not adoptedToo uncertain."]
        expect(page.locator("[data-label=Policy]")).to_have_text(expected)
        expect(page.locator("#savings")).to_contain_text("The plants in these figures report no amounts")
        assert page.locator("#problems td:first-child").all_inner_texts() == ["west"], page.inner_text("#problems")
        expected = re.compile("level is frozen.*comfort was violated in 0.33%.*up from 0.03%.*check that sensor")
        expect(page.locator("#problems")).to_contain_text(expected)

        fleet.run_command("releases", "withdraw")
        check_answer(page, "night", "warning", "released, and later withdrawn")
        check_answer(page, "release", "warning", "Adopted, still on release 1 (1): north")
        still_running = page.locator("#problems tr", has_text="Still runs release 1").locator("td:first-child")
        expect(still_running).to_have_text(["north", "west"])

        change = json.loads(fleet.call_node("a", "/v1/changes", "cluster/operator")[1])[0]
        expect(page.locator("#release")).to_contain_text(f"Operator {change['operator']} withdrew")
        follow_link(page, "nav", "Releases", "Releases")
        expect(page.locator("[data-label=Operator]").first).to_have_text(change["operator"])
        follow_link(page, "nav", "Changes", "Changes")
        follow_link(page, "#changes", "release 2", "Release 2")


def test_dashboard_explains_runs_that_release_nothing(fleet, page):
    def replace_check(script):
        fleet.activate_task({"check.sh": script})

    # Each policy scores lower than the one before, whichever node scores it.
    count_calls = f"""cd {fleet.control_directory}; path=$(b2sum <"$1" | cut -c 1-16)
        [ -e $path ] || {{ echo >>calls; wc -l <calls >$path; }}; count=$(cat $path); """
    with serve_dashboard(fleet.binary, fleet.root) as url:
        # Without an earlier release, a run whose candidates are all refused has failed.
        replace_check(count_calls + "echo $((-1000 * count))")
        fleet.start_run(2)
        page.goto(url)
        check_answer(page, "night", "error", "Failed: nothing was released")
        expect(page.locator("#rounds")).to_contain_text("more than 2% below the previous version")

        replace_check("echo 1")
        fleet.complete_run()
        replace_check(count_calls + "echo $((-1000 - count))")
        run = fleet.complete_run()
        check_answer(page, "night", "warning", "released nothing new")
        expected = f"{run['best']['score']} (higher is better), against {run['released_baseline']['score']}"
        expect(page.locator("#night")).to_contain_text(expected)

        replace_check(count_calls + "echo $((-1000 * count))")
        fleet.start_run(2)
        check_answer(page, "night", "warning", re.compile("no candidate was better.*the current release stays"))
        expect(page.locator("#rounds")).to_contain_text("more than 2% below the previous version")
        assert "round_refused" in [upload["reason"] for upload in fleet.run_command("uploads", "--site", "north")]
        expect(page.locator("#sites [data-label=Rejected]").first).to_have_text(str(count_rejections(fleet, "north")))

        replace_check(f"echo '{MARKUP}{'W' * 200}' >&2; exit 1")
        fleet.start_run(1)
        check_answer(page, "night", "error", MARKUP)
        check_answer(page, "night", "error", "Failed: nothing was released")
        check_layout(page)


def test_dashboard_names_missing_sites_and_nodes_and_keeps_the_focus(fleet, page):
    with serve_dashboard(fleet.binary, fleet.root) as url:
        rows = [row | {"level": row["level"] / 1000} for row in create_rows("west")]
        write_log(fleet.root / "west/logs/log.csv", rows)
        # The other two sites can finish three rounds without this one, but a default run must wait for it.
        fleet.complete_run(round_count=30)
        assert fleet.get_site("west")["statistics"]["merged_count"] > 0
        page.goto(url)
        expect(page.locator("#nodes .success")).to_have_count(3)
        page.locator("#sites a", has_text="north").focus()
        page.keyboard.press("Tab")
        page.locator("#sites h2").evaluate("heading => getSelection().selectAllChildren(heading)")

        for name in ("south", "west"):
            fleet.processes[name].send_signal(signal.SIGSTOP)
        fleet.start_run(1000, "--quorum-timeout", "5s")
        check_answer(page, "night", "warning", "Stalled: 1 of 2 required plants are online")
        check_answer(page, "night", "warning", re.compile(r"rounds had no quorum. Missing in round \d+: south, west"))
        expect(page.locator("#live-round")).to_contain_text(re.compile(r"refused in [\d.]+ s.Waiting for south, west"))
        check_answer(page, "attention", "error", re.compile(r"south: Has been silent for \d\d s"))
        expected = re.compile("Has been silent.*Was flagged, because a column.*compare the units")
        expect(page.locator("#problems tr", has_text="west")).to_contain_text(expected)
        expect(page.locator("#sites a", has_text="south")).to_be_focused()
        assert page.evaluate("getSelection().toString()") == "Plants"
        expect(page.locator("#problems tbody td:first-child").first).to_have_text("west")
        page.goto(url + "runs")
        expect(page.locator("[data-label=Outcome]").first).to_have_text("Stalled: 1 of 2 required plants are online")
        page.goto(url + "sites?search=excluded")
        expect(page.locator("#sites tbody td:first-child")).to_have_text(["west"])
        page.goto(url)

        fleet.run_command("runs", "cancel")
        for command, expected_state in [("suspend", "suspended"), ("resume", re.compile("active|needs attention"))]:
            fleet.run_command("sites", command, "south")
            expect(page.locator("#sites tr", has_text="south")).to_contain_text(expected_state)
            assert re.search(r"Missing in round \d+: south, west", page.locator("#night").inner_text())
        expect(page.locator("#night")).to_contain_text(re.compile(r"Operator \w+ started.*Operator \w+ cancelled"))
        assert "superseded" in [upload["reason"] for upload in fleet.run_command("uploads", "--site", "north")]
        expect(page.locator("#sites [data-label=Rejected]").first).to_have_text(str(count_rejections(fleet, "north")))

        follow_link(page, "#sites", "west", "Plant west")
        expect(page.locator("[data-label=Weight]")).to_have_text("excluded")
        expect(page.locator("[data-label=Disagreement]")).to_contain_text("excluded")
        expect(page.locator("#uploads")).to_contain_text("flagged, and excluded from version")
        follow_link(page, "nav", "Runs", "Runs")

        leader = fleet.run_command("status")["leader"]
        fleet.processes[leader].send_signal(signal.SIGSTOP)
        page.goto("about:blank")
        page.goto(url)
        assert page.locator("#nodes tr:has(.error) td:first-child").all_inner_texts() == [leader]
        expect(page.locator("#attention").get_by_role("link", name=f"Node {leader}")).to_be_in_viewport()
        for name in set(fleet.addresses) - {leader}:
            fleet.wait_for_problem(name, "unreachable_peers")
        page.reload()
        assert page.locator("#attention > b").inner_text().startswith("1 node")
        expect(page.locator("#attention")).to_contain_text("still has its quorum")

        fleet.processes[min(set(fleet.addresses) - {leader})].send_signal(signal.SIGSTOP)
        expect(page.locator("#outage")).to_contain_text("The cluster is unavailable")
        expect(page.locator("#nodes .error")).to_have_count(3)
        banner = page.inner_text("#outage")
        assert all(
            address not in banner or f"{name} ({address})" in banner for name, address in fleet.addresses.items()
        )
        assert sorted(page.locator("#nodes td:first-child").all_inner_texts()) == sorted(fleet.addresses)
        expect(page.locator("#nodes")).to_be_in_viewport(ratio=1)
        expect(page.locator("#last-known ~ * #night")).to_contain_text("Cancelled")
        page.goto(url + "runs")
        # The client's retries would have ended with "unavailable".
        assert "has not answered yet" in page.locator("#outage").inner_text()
        expect(page.locator("#last-known ~ #runs")).to_contain_text("run 1")
    expect(page.locator("#stale")).to_be_visible()


def test_report_and_plant_pages_agree_with_the_summary(binary, page, tmp_path):
    task_directory, output_directory = tmp_path / "fleet", tmp_path / "out"
    arguments = ["generate", task_directory, "--form", "field", "--sites", "6", "--scale", "0.3"]
    subprocess.run([binary, *arguments], check=True, capture_output=True)
    for path in task_directory.glob("sites/site-001.*"):
        path.rename(path.with_name(LONG_SITE + path.suffix))
    for path in task_directory.glob("sites/*.toml"):
        path.write_text("share_costs = true\n" + path.read_text())
    task_path = task_directory / "task.toml"
    task_text = re.sub("(?m)^reward_unit.*", "", task_path.read_text())
    task_path.write_text(f"reward_unit = '{MARKUP}'\n{task_text}")
    night = run_night(binary, task_directory, output_directory, "--rounds", "4", WAIT_FOR_ALL_SITES)
    assert night.process.returncode == 0, night.read_log()
    with serve_dashboard(binary, output_directory, "--credentials", "state/operator") as url:
        page.goto(url)
        check_answer(page, "night", "success", "A new policy was released")
        expect(page.locator("#outage")).to_have_count(0)
        follow_link(page, "#sites", LONG_SITE, f"Plant {LONG_SITE}")
        # The report does not describe another task.
        page.goto(f"{url}tasks/{b'other'.hex()}/")
        expect(page.locator("#outage")).to_contain_text("has stopped its cluster")
    sites = night.read_json("summary.json")["sites"]
    adopters = [site for site in sites if site["adopted"]]

    page.goto((output_directory / "report.html").as_uri())
    check_answer(page, "release", "neutral", f"{len(adopters)} of 6 plants adopted the release")
    percent = mean(site["estimated_gain_percent"]["mean"] for site in adopters)
    check_answer(page, "savings", "neutral", f"{percent:.1f}% estimated saving")
    expect(page.locator("#measured")).to_contain_text("nothing yet")
    amount = re.search(rf"([\d,.]+) {re.escape(MARKUP)} per day", page.locator("#estimated").inner_text())[1]
    expected_amount = 288 * sum(site["estimated_gain"]["mean"] for site in adopters)
    assert float(amount.replace(",", "")) == pytest.approx(expected_amount, rel=0.005)
    check_layout(page)

    for site in sites:
        has_problem = "needs attention" in page.locator("#sites tr", has_text=site["id"]).inner_text()
        follow_link(page, "#sites", site["id"], f"Plant {site['id']}")
        assert (page.locator("#attention").get_attribute("data-severity") == "error") == has_problem
        expect(page.locator("#policy")).to_contain_text("is adopted" if site["adopted"] else "Its own controller")
        expect(page.locator("#policy")).to_contain_text(site["reason"], ignore_case=True)
        expect(page.locator("#measured")).to_contain_text("Nothing is measured")
        if site["adopted"]:
            expected = f"{site['estimated_gain_percent']['mean']:.1f}% estimated saving"
            expect(page.locator("#estimated")).to_contain_text(expected)
            check_heating_curve(page.locator("#curves figure").first)
        expect(page.locator("#limits")).to_contain_text(re.compile(r"customer_pressure.*supply_setpoint\d+ to \d+ °C"))
        upload_count = sum(upload["site"] == site["id"] for upload in night.read_json("ledger.json")["uploads"])
        expect(page.locator("#sharing")).to_contain_text(f"{upload_count} upload")
        page.go_back()


def check_heating_curve(figure):
    def read_heights(selector):
        return [float(point.split(",")[1]) for point in figure.locator(selector).get_attribute("points").split()]

    expect(figure.locator("figcaption")).to_have_text("outdoor temperature (°C)")
    today, policy, region = map(read_heights, [".neutral polyline", ".policy polyline", "polygon"])
    # SVG coordinates increase downwards.
    assert today[0] < today[-1]
    assert all(region[index] >= height >= region[-1 - index] for index, height in enumerate(policy))


def test_plant_page_needs_no_cluster_and_reports_a_damaged_log(fleet, page):
    fleet.wait_for_policy("north", fleet.complete_run()["released_version"])
    fleet.kill_processes()
    directory = fleet.root / "north"
    result = fleet.run_process("dashboard", "--config", "site.toml", "--output", "plant.html", machine="north")
    assert result.returncode == 0, result.stderr
    page.goto((directory / "plant.html").as_uri())
    expect(page.locator("#curves h3")).to_have_text("inflow")
    expect(page.locator("#curves figcaption")).to_have_text("level")
    expect(page.locator("#data")).to_contain_text("599 usable steps from 600 rows")
    tensor_names = json.loads((directory / "data/sent-upload.json").read_text())["tensor_shapes"]
    shown_names = ", ".join(page.locator("#upload code").all_text_contents()).split(", ")
    assert set(shown_names) == {name.split(".")[0] for name in tensor_names}
    expect(page.locator("#upload")).not_to_contain_text("does not know")
    expect(page.locator("#heartbeat summary [data-time-ms]")).to_have_count(1)
    page.emulate_media(media="print")
    expect(page.locator("#date")).to_be_visible()

    with serve_dashboard(fleet.binary, directory, "--config", "site.toml") as url:
        for name in ("release.json", "policy.onnx"):
            (directory / "data/released" / name).unlink()
            page.goto(url)
            check_answer(page, "attention", "error", f"{name} is missing; pessimist policy resume")
            assert ("No policy is installed" in page.locator("#policy").inner_text()) == (name == "policy.onnx")
            fleet.run_command("policy", "resume", machine="north")

    fleet.run_command("policy", "withdraw", machine="north")
    (directory / "logs/log.csv").write_text("timestamp,<img src=x>\n2024-01-01T00:00:00Z,1\n")
    with serve_dashboard(fleet.binary, directory, "--config", "site.toml") as url:
        page.goto(url)
    check_answer(page, "policy", "warning", re.compile("Withdrawn at this plant.*policy resume.*installs release 1"))
    check_answer(page, "attention", "error", re.compile("The log cannot be used.*<img src=x>", re.DOTALL))
    expect(page.locator("#sharing")).to_contain_text(re.compile(r"[123] uploads? of"))
    check_layout(page)


def test_measured_savings_are_those_of_the_savings_command(one_replica_fleet, page):
    fleet = one_replica_fleet

    def format_percent(savings):
        return f"{abs(savings['percent']['mean']):.1f}% measured"

    version = fleet.complete_run()["released_version"]
    for name in ("north", "south"):
        fleet.wait_for_policy(name, version)
        fleet.stop_process(name)
        directory = fleet.root / name
        with (directory / "site.toml").open("a") as config:
            config.write("[trial]\namplitude = { inflow = 5 }\n")
        write_log(directory / "logs/log.csv", create_rows(name, row_count=9000))
        # Only a feed that follows the advice is recorded as a trial.
        with (
            (directory / "logs/log.csv").open() as log,
            LiveAdvisor(fleet.binary, ["--config", directory / "site.toml"]) as advisor,
        ):
            setpoints = {}
            for row in csv.DictReader(log):
                setpoints = advisor.request_advice(row | setpoints)["setpoints"] or {}
        assert advisor.returncode == 0
        fleet.start_agent(name)
    fleet.complete_run()
    for name in ("north", "south"):
        fleet.wait_for_health(name, "measured_savings")

    pooled = fleet.run_command("savings")["measured_savings"]
    with serve_dashboard(fleet.binary, fleet.root) as url:
        page.goto(url)
        expect(page.locator("#savings > b")).to_contain_text(format_percent(pooled))
        interval = "({lower:.1f} to {upper:.1f})".format(**pooled["percent"])
        expect(page.locator("#measured")).to_contain_text(f"{interval}, the mean of randomised trials at 2 plants")

    savings = fleet.run_command("savings", "--config", "site.toml", machine="north")["measured_savings"]
    with serve_dashboard(fleet.binary, fleet.root / "north", "--config", "site.toml") as url:
        page.goto(url)
    expect(page.locator("#measured > b")).to_contain_text(format_percent(savings))
    assert page.locator("#history figure").first.locator("circle").count() > 2
    expect(page.locator("#measured")).to_contain_text(f"against the {savings['baseline_cost']:,.0f} reward units")
    expect(page.locator("#history td:first-child")).to_have_text(["2023-12", "2023-11"])
    check_layout(page)

    (fleet.root / "north/data/released/policy.trial.json").unlink()
    state_path = fleet.root / "north/data/released/policy.monitors.json"
    state = json.loads(state_path.read_text())
    state["series"]["tank"] |= {"declined_hours": 24, "declined_sensor": "level"}
    state_path.write_text(json.dumps(state))
    with serve_dashboard(fleet.binary, fleet.root / "north", "--config", "site.toml") as url:
        page.goto(url)
    expect(page.locator("#measured > b")).to_contain_text(format_percent(savings))
    check_answer(page, "attention", "error", "declined because of the readings of level")
