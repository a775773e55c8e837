"""`advise` and `savings` through the command line."""

import csv
import io
import json
import math
import random
import shutil
import subprocess

import pytest
from local_night import WAIT_FOR_ALL_SITES
from open_bugs import assert_bug_is_fixed, expect_open_bug

STEPS_PER_DAY = 288
TASK = """name = "advice"
step_seconds = 300
discount = 0.95
columns.series = "series"
observations = [
    { name = "load", min = 0, max = 2, role = "disturbance" },
    { name = "surplus", min = -40, max = 40, role = "controlled" },
    { name = "design_temperature", min = 70, max = 130, role = "disturbance" },
]
actions = [{ name = "supply", min = 40, max = 120 }]
constraints = [{ name = "comfort", expression = "surplus", min = 0 }]
"""


class Plant:
    """Its script never varies, and keeps the supply 12 K above what the customers need."""

    def __init__(self, log_path, design_temperature, seed=""):
        self.log_path, self.design_temperature = log_path, design_temperature
        self.generator, self.rows, self.deviation, self.saving = random.Random(log_path.name + seed), [], 0.0, 0.0
        self.run_days(20, lambda _: {"setpoints": None})

    def read_sensors(self):
        angle = 2 * math.pi * len(self.rows) / STEPS_PER_DAY
        return {
            "timestamp": 1_735_689_600 + 300 * len(self.rows),
            "series": "loop",
            "load": 0.6 + 0.2 * math.sin(angle) + 0.3 * math.sin(angle / 4.3) + self.generator.gauss(0, 0.002),
            "surplus": 12 + self.deviation + self.generator.uniform(-0.1, 0.1),
            "design_temperature": self.design_temperature,
        }

    def run_days(self, day_count, request_advice):
        for _ in range(day_count * STEPS_PER_DAY):
            row = self.read_sensors()
            previous = {name: self.rows[-1][name] for name in ("supply", "reward") if self.rows}
            own_supply, setpoints = 70 + 20 * row["load"], request_advice(row | previous)["setpoints"]
            self.deviation = setpoints["supply"] - own_supply if setpoints else 0.0
            self.saving -= 0.05 * self.deviation
            reward = -10 * row["load"] - 0.05 * self.deviation + self.generator.gauss(0, 0.1)
            self.rows.append(row | {"supply": own_supply + self.deviation, "reward": reward})
        write_rows(self.log_path, self.rows)


class LiveAdvisor(subprocess.Popen):
    def __init__(self, binary, arguments):
        command = [binary, "advise", "--live", "--json", *arguments]
        super().__init__(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def request_advice(self, row):
        print(json.dumps(row), file=self.stdin, flush=True)
        return json.loads(self.stdout.readline())


def write_rows(path, rows):
    with path.open("w") as file:
        writer = csv.DictWriter(file, rows[0])
        writer.writeheader()
        writer.writerows(rows)
    return path


def run_night(binary, directory):
    arguments = ["local", directory, "--output", directory / "out", "--rounds=4", "--replicas=1", WAIT_FOR_ALL_SITES]
    subprocess.run([binary, *arguments], check=True)
    return {site["id"]: site for site in json.loads((directory / "out/summary.json").read_text())["sites"]}


def select_policy(directory, path="out/sites/c/policy.onnx"):
    return ["--policy", directory / path, "--task", directory / "task.toml"]


def run_trial(binary, directory, seed="", day_counts=(6,) * 5):
    """A trial at plant c, with a night before it and after each period of `day_counts`."""
    (directory / "sites").mkdir()
    (directory / "task.toml").write_text(TASK)
    (directory / "sites/c.toml").write_text("meter_verified = true\n[trial]\namplitude = { supply = 1.5 }\n")
    _, plant = (Plant(directory / f"sites/{name}.csv", value, seed) for name, value in [("a", 95), ("c", 115)])
    assert not run_night(binary, directory)["c"]["adopted"]
    for day_count in day_counts:
        with LiveAdvisor(binary, [*select_policy(directory), "--config", directory / "sites/c.toml"]) as advisor:
            plant.run_days(day_count, advisor.request_advice)
        sites = run_night(binary, directory)
    return directory, plant, sites


@pytest.fixture(scope="module")
def cycle(binary, tmp_path_factory):
    return run_trial(binary, tmp_path_factory.mktemp("advice"))


def test_no_night_reverses_a_policy_that_saves(binary, tmp_path):
    _, plant, _ = run_trial(binary, tmp_path, seed="4")
    for start in range(26 * STEPS_PER_DAY, len(plant.rows), 2 * STEPS_PER_DAY):
        assert sum(row["supply"] - 70 - 20 * row["load"] for row in plant.rows[start : start + 2 * STEPS_PER_DAY]) < 0


def measure_savings(binary, directory, plant):
    command = [binary, "savings", "--json", *select_policy(directory), plant.log_path]
    return json.loads(subprocess.check_output(command))["measured_savings"]


def assert_adoption_and_measured_saving(binary, directory, plant, sites):
    assert sites["c"]["adopted"]
    measured = measure_savings(binary, directory, plant)
    total, percent = measured["total"], measured["percent"]
    assert 0.8 * plant.saving < total["lower"] < plant.saving < total["upper"]
    pooled = json.loads(
        subprocess.check_output([binary, "savings", "--json", "--summary", directory / "out/summary.json"])
    )
    assert pooled["measured_savings"]["percent"] == pytest.approx(percent)
    assert [site["id"] for site in pooled["sites"] if site["measured_savings"]] == ["c"]


def test_a_trial_turns_insufficient_evidence_into_adoption_and_a_measured_saving(binary, cycle):
    assert_adoption_and_measured_saving(binary, *cycle)


@expect_open_bug("trial-needs-a-night")
def test_a_trial_of_20_days_without_a_night_measures_a_saving(binary, tmp_path):
    directory, plant, sites = run_trial(binary, tmp_path, day_counts=[20])
    lower_bound = measure_savings(binary, directory, plant)["total"]["lower"]
    assert_bug_is_fixed(lower_bound > 0, f"the plant saves {plant.saving}, with a lower bound of {lower_bound}")
    assert_adoption_and_measured_saving(binary, directory, plant, sites)


@pytest.mark.parametrize("policy", ["out/sites/c/policy.onnx", "out/policy.onnx"])
def test_own_states_are_answered_until_the_feed_freezes(binary, cycle, tmp_path, policy):
    directory, plant, _ = cycle
    frozen_rows = [plant.rows[100] | {"timestamp": row["timestamp"]} for row in plant.rows[100:200]]
    log = write_rows(tmp_path / "log.csv", plant.rows[:100] + frozen_rows)
    output = subprocess.check_output([binary, "advise", *select_policy(directory, policy), log], text=True)
    rows = list(csv.DictReader(io.StringIO(output)))
    assert {row["status"] for row in rows[:170]} == {"ok"}
    assert all(row["status"] == "declined" and "frozen" in row["reason"] for row in rows[172:])
    assert float(rows[50]["current_supply"]) == pytest.approx(plant.rows[49]["supply"])


def test_a_log_without_a_usable_row_is_an_error(binary, cycle, tmp_path):
    directory, plant, _ = cycle
    log = write_rows(tmp_path / "log.csv", [row | {"series": ""} for row in plant.rows[:8]])
    result = subprocess.run([binary, "advise", *select_policy(directory), log], capture_output=True, text=True)
    assert (result.returncode, result.stdout) == (1, "")
    assert "series" in result.stderr


def test_a_withdrawal_and_a_rollback_reach_running_advice(binary, cycle, tmp_path):
    directory, plant, _ = cycle
    shutil.copy(directory / "task.toml", tmp_path)
    shutil.copy(directory / "out/sites/c/policy.onnx", tmp_path)
    with LiveAdvisor(binary, select_policy(tmp_path, "policy.onnx")) as advisor:
        advice = advisor.request_advice(plant.rows[0])
        true_gain = 0.05 * (advice["current_setpoints"]["supply"] - advice["setpoints"]["supply"])
        assert true_gain > 0.1 and advice["expected_gain"] == pytest.approx(true_gain, rel=0.3)
        assert "below usual" in advice["explanation"]
        (tmp_path / "policy.onnx").rename(tmp_path / "earlier.onnx")
        assert advisor.request_advice(plant.rows[1])["status"] == "baseline"
        (tmp_path / "earlier.onnx").rename(tmp_path / "policy.onnx")
        assert advisor.request_advice(plant.rows[2])["status"] == "ok"
