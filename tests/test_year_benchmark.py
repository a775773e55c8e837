"""The year benchmark: a short run through the command line, its sensor faults and its metrics."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from benchmarks.year.report import compute_metrics
from benchmarks.year.scenarios import FAULT_KINDS, Scenario, draw_scenario
from benchmarks.year.sensor_faults import SensorFault


def test_short_run_is_paired_with_the_own_operator_and_can_be_replayed(binary, tmp_path):
    def run_benchmark(output_name, *options):
        command = [sys.executable, "-m", "benchmarks.year", f"--pessimist={binary}", f"--cache={tmp_path / 'cache'}"]
        command += [f"--output={tmp_path / output_name}", *"--workloads=alliance --sites=2 --days=6 --rounds=2".split()]
        table = subprocess.check_output([*command, *options], cwd=Path(__file__).parents[1], text=True)
        assert "| alliance |" in table and "0 of 1 nights failed" in table
        result = json.loads((tmp_path / output_name / "alliance-1/result.json").read_text())
        return [plant["daily"] for plant in result["plants"]]

    plants = run_benchmark("trial")
    assert any(sum(daily["acted"]) > 0 for daily in plants)
    for daily in plants:
        assert [sum(statuses.values()) for statuses in daily["statuses"]] == [288] * 6
        assert (daily["cost"] != daily["own_cost"]) == (sum(daily["acted"]) > 0)

    (tmp_path / "trial/alliance-1/nights/day-000/plant-00/policy.onnx").unlink()
    without_policy, hostile = run_benchmark("replay", f"--reuse-nights={tmp_path / 'trial'}", "--policy=reversed")
    assert without_policy["cost"] == without_policy["own_cost"]
    assert any(not status.startswith("declined") for statuses in hostile["statuses"] for status in statuses)

    for daily in run_benchmark("placebo", "--no-constraints", "--ignore-advice"):
        assert daily["cost"] == daily["own_cost"] and sum(daily["acted"]) > 0
    assert "constraints" not in (tmp_path / "placebo/alliance-1/task.toml").read_text()


def test_mixed_faults_cover_every_kind_in_12_plants():
    assert {draw_scenario("mixed", 1, index, 0, None).kind for index in range(12)} == set(FAULT_KINDS)


def test_repaired_meter_continues_from_its_stuck_value():
    history = {"flow": np.ones(3), "fuel_meter": np.arange(3.0)}
    fault = SensorFault(Scenario("stuck-meter", start_day=2, day_count=2, seed=0), history, "fuel_meter")
    rows = [{"flow": 1.0, "fuel_meter": 10.0 + day} for day in range(6)]
    for day, row in enumerate(rows):
        fault.distort_row(row, day)
    assert [row["fuel_meter"] for row in rows] == [10, 11, 11, 11, 12, 13]


def test_worst_window_is_relative_to_the_mean_fortnight():
    daily = dict.fromkeys(["violation", "own_violation", "unmet_heat", "own_unmet_heat", "demand", "acted"], [1] * 28)
    metrics = compute_metrics(daily | {"own_cost": [30] * 14 + [10] * 14, "cost": [27] * 14 + [11] * 14})
    expected = {"change": -5, "change_first": -10, "change_second": 10, "worst_window": 5}
    assert {name: metrics[name] for name in expected} == pytest.approx(expected)
