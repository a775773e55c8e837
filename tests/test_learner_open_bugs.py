"""The expected failures of the learner's open bugs. Every run is seeded, and `compare` trains it in one process."""

import json
import os
import subprocess
from argparse import Namespace
from pathlib import Path
from typing import Any

import pytest
import tomli_w
from open_bugs import assert_bug_is_fixed, expect_open_bug

from benchmarks.year.fleet import load_task
from benchmarks.year.plant import Plant
from benchmarks.year.report import compute_metrics
from benchmarks.year.workload import Controller
from benchmarks.year.workloads.independent import Fleet


@pytest.fixture(autouse=True)
def select_portable_kernels(monkeypatch: pytest.MonkeyPatch) -> None:
    """The AVX-512 kernels round differently, which changes a run's scores."""
    monkeypatch.setenv("PESSIMIST_NO_AVX512", "1")


def run_comparison(binary: Path, *arguments: str | Path) -> dict[str, Any]:
    return json.loads(subprocess.check_output([binary, "compare", "--json", *arguments]))


def convert_to_points(result: dict[str, Any], score: float) -> float:
    """Returns 0 for the best operator's score, and 100 for the oracle's."""
    return 100 * (score - result["best_operator"]) / (result["ceiling"] - result["best_operator"])


@expect_open_bug("fleet-check-prefers-early-version")
def test_fleet_check_releases_as_good_a_policy_as_no_check_at_honest_plants_with_tanks(binary: Path) -> None:
    fleet = "--sites=4 --scale=0.1 --rounds=12 --curve-interval=12 --seed=402".split()
    results = [run_comparison(binary, *fleet, option) for option in ("--fleet-check", "--no-check")]
    checked, unchecked = (convert_to_points(result, result["score"]) for result in results)
    assert_bug_is_fixed(checked > unchecked - 5, f"the release has {checked:.0f} points, and {unchecked:.0f} unchecked")


@expect_open_bug("policy-still-declines-after-peak")
def test_policy_of_a_small_hard_fleet_keeps_its_peak_score_without_a_check(binary: Path) -> None:
    arguments = "--form=hard --sites=6 --scale=0.05 --rounds=14 --curve-interval=2 --seed=401 --no-check"
    result = run_comparison(binary, *arguments.split())
    peak, last = (convert_to_points(result, score) for score in (max(result["curve"]), result["last_score"]))
    assert_bug_is_fixed(last > peak - 5, f"the policy ends at {last:.0f} points, after a peak of {peak:.0f}")


def train_independent_plant(binary: Path, directory: Path, seed: int, index: int, policy: str, runner: str) -> Plant:
    """Returns a plant of the year benchmark without faults, with the policy that it learns from its own log."""
    options = Namespace(pessimist=binary, policy=policy, runner=runner, faults="none", steady=True, trace=[])
    options.reuse_nights = options.template = options.fault_day = None
    options.alone = options.no_flow_limit = options.no_trial = options.declare_changes = False
    options.no_constraints = options.ignore_advice = False
    fleet = Fleet(seed, site_count=12, cache_directory=directory / "cache", field_binary=Path(os.devnull))
    plant = Plant(options, fleet, load_task(options, fleet, directory), directory, index)
    for path in (directory / "logs", plant.task_directory):
        path.mkdir()
    plant.task_path.write_text(tomli_w.dumps(plant.task))
    plant.write_site()
    run_comparison(binary, plant.task_directory, "--no-check", "--rounds=6", f"--output={plant.task_directory / 'out'}")
    return plant


def measure_days(plant: Plant, day_count: int, controllers: list[Controller]) -> dict[str, float]:
    """Runs the plant under its policy, and returns the year benchmark's metrics against `controllers`."""
    plant.run_days(day_count)
    daily = dict(plant.operation.record.daily)
    for controller in controllers:
        daily |= {f"{controller}_{key}": value for key, value in plant.load_reference(0, controller, day_count).items()}
    metrics = compute_metrics(daily)
    assert metrics["acted"] > 50, f"the policy acted in only {metrics['acted']:.0f}% of the steps"
    return metrics


@expect_open_bug("residual-violations")
def test_policy_file_at_its_limits_adds_no_violations_at_an_independent_plant(binary: Path, tmp_path: Path) -> None:
    plant = train_independent_plant(binary, tmp_path, seed=9201, index=9, policy="minimum", runner="file")
    rise = measure_days(plant, 112, ["own"])["violation_rise"]
    assert_bug_is_fixed(rise <= 0.2, f"the policy file adds {rise:.2f} points of violations")


@expect_open_bug("year-saving-below-release-0-3-0")
def test_advice_realizes_most_of_the_possible_saving_at_an_independent_plant(binary: Path, tmp_path: Path) -> None:
    plant = train_independent_plant(binary, tmp_path, seed=9201, index=11, policy="learned", runner="advise")
    metrics = measure_days(plant, 56, ["own", "best", "ceiling"])
    # The first half includes the growth of the trust region.
    saving, possible_saving = -metrics["change_second"], -metrics["ceiling_change_second"]
    assert possible_saving > 2, f"the oracle saves only {possible_saving:.1f}%"
    assert_bug_is_fixed(saving > 0.7 * possible_saving, f"advice saves {saving:.1f}% of {possible_saving:.1f}%")
