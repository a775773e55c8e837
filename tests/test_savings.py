"""`savings` by period, with a part of the log, and without the trial's state."""

import json
import shutil
import subprocess

import pytest
from test_advice import STEPS_PER_DAY, TASK, LiveAdvisor, Plant, run_night, write_rows

# The plant's log starts on 1 January 2025, and its trial on 21 January.
FEBRUARY = slice(31 * STEPS_PER_DAY, 59 * STEPS_PER_DAY)


@pytest.fixture(scope="module")
def finished_trial(binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("savings")
    (directory / "sites").mkdir()
    (directory / "task.toml").write_text(f'reward_unit = "EUR"\n{TASK}')
    (directory / "sites/c.toml").write_text('format.time_zone = "UTC"\ntrial.amplitude.supply = 1.5\n')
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
        (23, ["--month=2025-01"], "too few of the trial's baseline blocks"),
    ],
)
def test_period_that_cannot_be_measured_is_an_error(run_savings, rows, day_count, options, expected):
    result = run_savings(rows[: day_count * STEPS_PER_DAY], *options)
    assert result.returncode != 0 and expected in result.stderr
