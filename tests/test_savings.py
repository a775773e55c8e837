"""`savings` by period, with a part of the log, and without the trial's state."""

import csv
import json
import shutil
import subprocess

import pytest
import test_dashboard
from deployment import Deployment
from test_advice import STEPS_PER_DAY, TASK, LiveAdvisor, Plant, run_night, write_rows
from test_dashboard import check_layout

from tools.harness.cluster import wait_until

page = test_dashboard.page

# The plant's log starts on 1 January 2025, and its trial on 21 January.
FEBRUARY = slice(31 * STEPS_PER_DAY, 59 * STEPS_PER_DAY)
# A spreadsheet must not evaluate this name, and a browser must not render it.
CO2_NAME = "=CO2;=1 <img src=x>"
# The trial only dithers, which saves no cost. In this metric it saves about 5%.
ENERGY = "(10 * load - 0.4 * abs(supply - 70 - 20 * load)) / 40"
METERED_TASK = f"""reward_unit = "EUR"
inputs = [{{ name = "co2_per_mwh", min = 0, max = 2, optional = true }}]
metrics = [
    {{ name = "energy", unit = "MWh", expression = "{ENERGY}" }},
    {{ name = "{CO2_NAME}", unit = "t", expression = "co2_per_mwh * {ENERGY}" }},
]
{TASK}"""
SITE_CONFIG = 'format.time_zone = "UTC"\ntrial.amplitude.supply = 1.5\nconstants.co2_per_mwh = 0.2\n'


@pytest.fixture(scope="module")
def finished_trial(binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("savings")
    (directory / "sites").mkdir()
    (directory / "task.toml").write_text(METERED_TASK)
    (directory / "sites/c.toml").write_text(SITE_CONFIG)
    *_, plant = (Plant(directory / f"sites/{name}.csv", value) for name, value in [("a", 95), ("b", 95), ("c", 115)])
    run_night(binary, directory)
    site_directory = directory / "out/sites/c"
    shutil.copy(directory / "sites/c.toml", site_directory / "site.toml")
    with LiveAdvisor(binary, list_options(site_directory)) as advisor:
        plant.run_days(50, advisor.request_advice)
    return site_directory, plant


def list_options(directory):
    return [f"--policy={directory}/policy.onnx", f"--task={directory}/task.toml", f"--config={directory}/site.toml"]


@pytest.fixture
def rows(finished_trial):
    return finished_trial[1].rows


@pytest.fixture
def run_savings(binary, finished_trial, tmp_path):
    shutil.copytree(finished_trial[0], tmp_path, dirs_exist_ok=True)

    def run_command(rows, *options):
        command = [binary, "savings", write_rows(tmp_path / "log.csv", rows), *list_options(tmp_path), *options]
        return subprocess.run(command, capture_output=True, text=True)

    return run_command


def check_saving(result, rows):
    """Requires a narrow interval around the true saving of `rows`, and returns the measurement."""
    assert result.returncode == 0, result.stderr
    savings = json.loads(result.stdout)["measured_savings"]
    truth = sum(0.05 * (70 + 20 * row["load"] - row["supply"]) for row in rows)
    assert savings["total"]["lower"] < truth < savings["total"]["upper"]
    assert savings["percent"]["upper"] - savings["percent"]["lower"] < 2
    assert savings["percent"]["mean"] == pytest.approx(100 * savings["total"]["mean"] / savings["baseline_cost"])
    return savings


def test_months_add_up_and_name_their_unit_base_and_violations(run_savings, rows):
    result = run_savings(rows, "--json")
    savings, months = check_saving(result, rows), json.loads(result.stdout)["months"]
    assert [month["month"] for month in months] == ["2025-01", "2025-02", "2025-03"]
    assert sum(month["total"]["mean"] for month in months) == pytest.approx(savings["total"]["mean"])
    own_cost = sum(10 * row["load"] for row in rows[20 * STEPS_PER_DAY :])
    assert savings["baseline_cost"] == pytest.approx(savings["policy_share"] * own_cost, rel=0.05)
    assert (savings["reconstructed_days"], savings["violations"]["baseline_percent"]) == (0, 0)

    for options in (["--month=2025-02"], ["--from=2025-02-01", "--to=2025-02-28"]):
        assert check_saving(run_savings(rows, "--json", *options), rows[FEBRUARY]) | {"month": "2025-02"} == months[1]
    text = run_savings(rows).stdout
    assert "from 2025-01-2" in text and "to 2025-03-11 (UTC), in EUR" in text
    assert f"{savings['baseline_cost']:.0f}" in text and "0% -> " in text


def test_one_months_file_gives_that_months_saving(run_savings, rows):
    savings = check_saving(run_savings(rows[FEBRUARY], "--json"), rows[FEBRUARY])
    assert (savings["trial_days"], savings["missing_days"]) == pytest.approx((28, 22), abs=1)
    assert "days of the trial are not counted" in run_savings(rows[FEBRUARY]).stdout


@pytest.mark.parametrize("stuck_reward", [0.0, -4.2])
def test_rows_of_a_stuck_meter_are_not_counted(run_savings, rows, stuck_reward):
    usable_rows = rows[: FEBRUARY.stop]
    stuck_rows = [row | {"reward": stuck_reward} for row in rows[FEBRUARY.stop :]]
    savings = check_saving(run_savings(usable_rows + stuck_rows, "--json"), usable_rows)
    assert savings["missing_days"] == pytest.approx(11, abs=1)


def test_saving_survives_a_new_computer_without_a_backup(binary, run_savings, rows, tmp_path):
    for path in tmp_path.glob("policy.*.json"):
        path.unlink()
    assert check_saving(run_savings(rows, "--json"), rows)["reconstructed_days"] == pytest.approx(50, abs=2)
    assert "from the log alone, because `policy.trial.json` is missing" in run_savings(rows).stdout

    with LiveAdvisor(binary, list_options(tmp_path)) as advisor:
        advisor.request_advice(rows[-1] | {"surplus": 12})
    assert (tmp_path / "policy.trial.json").exists()
    assert check_saving(run_savings(rows, "--json"), rows)["reconstructed_days"] == pytest.approx(50, abs=2)
    result = run_savings(rows, "--json", "--trial-start=2025-02-01")
    assert check_saving(result, rows[FEBRUARY.start :])["trial_days"] == pytest.approx(39, abs=1)


@pytest.mark.parametrize(
    ("day_count", "options", "expected"),
    [
        (70, ["--month=2025-06"], "the log has the trial from 2025-01-2"),
        (70, ["--month=June"], "expected a month such as"),
        (70, ["--from=2025-03-01", "--to=2025-02-01"], "--from must not be after --to"),
        (70, ["--output=report.pdf"], "ends with .html or .csv"),
        (23, ["--month=2025-01"], "too few of the trial's baseline blocks"),
    ],
)
def test_period_that_cannot_be_measured_is_an_error(run_savings, rows, day_count, options, expected):
    result = run_savings(rows[: day_count * STEPS_PER_DAY], *options)
    assert result.returncode != 0 and expected in result.stderr


def check_report(path, rows, site):
    """Requires that the CSV report at `path` has the true saving of `rows` in each quantity, all from `site`."""
    with path.open(encoding="utf-8-sig") as file:
        records = list(csv.DictReader(file))
    offsets = [70 + 20 * row["load"] - row["supply"] for row in rows]
    energy = 0.01 * sum(map(abs, offsets))
    expected = {
        ("cost", "EUR"): 0.05 * sum(offsets),
        ("energy", "MWh"): energy,
        ("'=CO2;'=1 <img src=x>", "t"): 0.2 * energy,
    }
    totals = {
        (record["quantity"], record["unit"]): record for record in records if not record["site"] + record["month"]
    }
    assert totals.keys() == expected.keys()
    for key, amount in expected.items():
        lower, upper, baseline = (float(totals[key][name]) for name in ("lower", "upper", "baseline"))
        assert lower < amount < upper < lower + 0.03 * baseline, totals[key]
    assert {record["site"] for record in records} == {"", site}


def test_report_of_a_plant_covers_exactly_its_days(run_savings, rows, tmp_path):
    path = tmp_path / "report.csv"
    result = run_savings(rows, "--from=2025-02-10", "--to=2025-03-05", f"--output={path}")
    assert result.returncode == 0, result.stderr
    check_report(path, rows[40 * STEPS_PER_DAY : 64 * STEPS_PER_DAY], "this plant")

    (tmp_path / "site.toml").write_text(SITE_CONFIG.replace("constants.co2_per_mwh = 0.2", ""))
    result = run_savings(rows, f"--output={path}", "--json")
    assert [quantity["name"] for quantity in json.loads(result.stdout)["quantities"]] == ["cost", "energy"]
    assert "has no figure" in result.stderr


@pytest.fixture
def alliance(binary, finished_trial, tmp_path_factory):
    """A cluster on which the trial's plant shares its costs, and another does not."""
    with Deployment(binary, tmp_path_factory.mktemp("alliance")) as fleet:
        (fleet.root / "task/task.toml").write_text(METERED_TASK + 'reference.command = ["sh", "check.sh"]\n')
        fleet.start_cluster(names="n")
        directories = 'credentials_directory = "credentials"\ndata_directory = "data"\nlogs = ["log.csv"]\n'
        for name, config in [("a", ""), ("c", f"share_costs = true\n{SITE_CONFIG}")]:
            fleet.invite_site(name, directories + config)
            shutil.copy(finished_trial[1].log_path.with_stem(name), fleet.root / name / "log.csv")
            result = fleet.enrol_site(name)
            assert result.returncode == 0, result.stderr
            fleet.start_agent(name)
        fleet.complete_run()
        wait_until(lambda: fleet.run_process("savings", "--month=2025-02").returncode == 0, "the shared totals")
        fleet.stop_process("c")
        yield fleet


def test_cluster_keeps_the_shared_totals_until_the_consent_ends(alliance, rows):
    alliance.restart_node("n")
    alliance.wait_for_nodes(1)
    report = alliance.run_command("savings", "--from=2025-02-01", "--to=2025-02-28", "--output=report.csv")
    check_report(alliance.root / "report.csv", rows[FEBRUARY], "c")
    assert report["quantities"][0]["missing_sites"] == ["a"]
    assert "other" in alliance.run_process("savings", "--month=2025-02", "--task=other").stderr
    assert "--from must be 2025-02-01 or 2025-03-01" in alliance.run_process("savings", "--from=2025-02-10").stderr

    path = alliance.root / "c/site.toml"
    path.write_text(path.read_text().replace("share_costs = true", ""))
    alliance.start_agent("c")
    wait_until(lambda: "no site shares" in alliance.run_process("savings", "--month=2025-02").stderr, "the deletion")


def test_measured_saving_outlasts_a_withdrawal(alliance):
    def read_record():
        return json.loads((alliance.root / "c/data/latest/release.json").read_text())

    expected = read_record()["measured_savings"]
    alliance.run_command("releases", "withdraw")
    alliance.start_agent("c")
    wait_until(lambda: read_record()["reason"] == "the alliance withdrew the policy", "the withdrawal at the site")
    assert expected and read_record()["measured_savings"]["trial_days"] == expected["trial_days"]


@pytest.mark.parametrize("fault", [{"sample_count": 2}, {"standard_error": 1e200}])
def test_report_leaves_out_and_names_a_site_with_an_invalid_total(binary, tmp_path, fault):
    total = {"month": "2025-02", "sample_count": 9, "trial_days": 28, "baseline": 20000}
    total |= {"saving": 1000, "lower": 700, "upper": 1400, "standard_error": 50}
    sites = [
        {"id": name, "measured_savings": {"quantities": [{"name": "cost", "unit": "EUR", "months": [month]}]}}
        for name, month in [("a", total), ("b", total | fault)]
    ]
    (tmp_path / "summary.json").write_text(json.dumps({"sites": sites}))
    command = [binary, "savings", "--summary=summary.json", "--month=2025-02", "--json"]
    result = subprocess.run(command, cwd=tmp_path, check=True, capture_output=True, text=True)
    report = json.loads(result.stdout)
    assert report["quantities"][0]["total"]["saving"]["mean"] == 1000
    assert report["invalid_sites"] == ["b"] and "left out: b" in result.stderr


@test_dashboard.pytestmark
def test_page_sums_the_sites_and_shows_names_as_text(binary, page, tmp_path):
    amounts = {"trial_days": 28, "saving": 1000, "lower": 700, "upper": 1400, "standard_error": 50, "baseline": 20000}
    months = [{"month": f"2025-0{month}", "sample_count": 9} | amounts for month in (1, 2, 3)]
    shared = {"quantities": [{"name": name, "unit": "EUR", "months": months} for name in (CO2_NAME, "cost")]}
    sites = [{"id": name, "measured_savings": savings} for name, savings in [("a", None), ("b", shared), ("c", shared)]]
    (tmp_path / "summary.json").write_text(json.dumps({"sites": sites}))
    options = ["--summary=summary.json", "--from=2025-02-01", "--to=2025-12-31", "--output=report.html"]
    subprocess.run([binary, "savings", *options], cwd=tmp_path, check=True)

    page.goto((tmp_path / "report.html").as_uri())
    assert page.locator(".answer h2").all_text_contents() == ["cost", CO2_NAME]
    summary = page.locator("#total-0").text_content()
    assert "A saving of 4,000 EUR" in summary and "It covers 2 of 3 sites. No total is shared by a" in summary
    assert "2 months, from 2025-02 to 2025-03" in summary
    assert page.locator("#details-0 td[data-label=Month]").all_text_contents() == ["2025-02", "2025-03"]
    check_layout(page)


def test_month_in_a_corrected_unit_is_reported_once(binary, tmp_path):
    amounts = {"trial_days": 28, "saving": 1000, "lower": 700, "upper": 1400, "standard_error": 50, "baseline": 20000}
    months = [{"month": f"2025-0{month}", "sample_count": 9} | amounts for month in (1, 2)]
    quantities = [
        {"name": "cost", "unit": "DKK", "months": months[1:]},
        {"name": "cost", "unit": "EUR", "months": months},
    ]
    sites = [{"id": "a", "measured_savings": {"quantities": quantities}}]
    (tmp_path / "summary.json").write_text(json.dumps({"sites": sites}))
    command = [binary, "savings", "--summary=summary.json", "--from=2025-01-01", "--json"]
    report = json.loads(subprocess.check_output(command, cwd=tmp_path))
    actual = {entry["unit"]: [row["month"] for row in entry["months"]] for entry in report["quantities"]}
    assert actual == {"DKK": ["2025-02"], "EUR": ["2025-01"]}
