"""The generators, `evaluate` and `compare`, through their command lines."""

import json
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet
import pytest
from local_night import run_night

REPOSITORY = Path(__file__).parents[1]
CEILING_PATH = REPOSITORY / "crates/heating-sim/src/oracle/oracle.onnx"


def run_json(*command):
    return json.loads(subprocess.check_output([*command, "--json"]))


@pytest.fixture(scope="module")
def fleet(binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("fleet")
    subprocess.run([binary, "generate", directory, "--sites", "4", "--poor", "1", "--scale", "0.01"], check=True)
    return directory


def test_evaluate_reports_baselines_and_plants(binary, fleet):
    result = run_json(binary, "evaluate", fleet, CEILING_PATH)
    assert result["score"] == result["ceiling"] > result["best_logging_policy"]
    assert [plant["site"] for plant in result["plants"]] == sorted(path.stem for path in (fleet / "sites").iterdir())


def test_evaluate_names_a_bad_policy_file(binary, fleet):
    result = subprocess.run([binary, "evaluate", fleet, fleet / "task.toml"], capture_output=True, text=True)
    assert result.returncode == 1
    assert f"cannot read the policy {fleet / 'task.toml'}" in result.stderr


@pytest.mark.parametrize("form", ["standard", "field"])
def test_compare_agrees_with_local(binary, tmp_path, form):
    # The quorum of two sites is both, so timing cannot change which uploads a round of `local` merges.
    directory, compare_directory, local_directory = (tmp_path / name for name in ["fleet", "compare", "local"])
    subprocess.run([binary, "generate", directory, "--form", form, "--sites", "2", "--scale", "0.2"], check=True)
    # Two plants cannot check each other's meters, and `compare` treats them as verified.
    for path in (log.with_suffix(".toml") for log in directory.glob("sites/*.parquet")):
        path.write_text("meter_verified = true\n" + (path.read_text() if path.exists() else ""))
    result = run_json(binary, "compare", directory, "--rounds", "6", "--output", compare_directory)
    night = run_night(binary, directory, local_directory, "--rounds", "6", "--replicas", "1")
    assert night.process.returncode == 0, night.read_log()

    ledgers = [json.loads((path / "ledger.json").read_text()) for path in [compare_directory, local_directory]]
    actual, expected = ([(row["outcome"], row["candidate_score"]) for row in ledger["rounds"]] for ledger in ledgers)
    assert actual == expected
    assert len({score for _, score in expected}) > 1
    assert (
        run_json(binary, "evaluate", directory, local_directory / "policy.onnx")["score"]
        == result["context_free_score"]
    )
    for path in [compare_directory, local_directory]:
        assert run_json(binary, "evaluate", directory, path, "--shared")["score"] == result["score"]
        plants = run_json(binary, "evaluate", directory, path)["plants"]
        assert [plant["true_gain"] for plant in plants] == [site["true_gain"] for site in result["sites"]]
    for site, expected_site in zip(result["sites"], night.read_json("summary.json")["sites"], strict=True):
        assert (site["id"], site["adopted"]) == (expected_site["id"], expected_site["adopted"])
        assert site["estimated_gain"] == pytest.approx(expected_site["estimated_gain"])


def test_evaluate_names_a_directory_without_site_policies(binary, fleet):
    result = subprocess.run([binary, "evaluate", fleet, fleet], capture_output=True, text=True)
    assert result.returncode == 1
    assert f"{fleet} has no sites/<site_id>/policy.onnx" in result.stderr


@pytest.mark.parametrize("example", ["pendulum", "hopper"])
def test_example_imports_whole_and_runs_a_night(binary, tmp_path, example):
    generator = REPOSITORY / "examples/generate.py"
    subprocess.run([sys.executable, generator, example, tmp_path, "--sites", "2", "--rows", "2000"], check=True)
    log = pyarrow.parquet.read_table(tmp_path / "reference.parquet").to_pydict()
    assert any(log["terminal"]) == (example == "hopper")
    # Only the last row of a truncated episode starts no transition.
    expected_count = len(log["reward"]) - len(set(log["episode"])) + sum(log["terminal"])
    report = run_json(binary, "check-log", tmp_path / "task.toml", tmp_path / "reference.parquet")
    assert report["transition_count"] == expected_count

    night = run_json(binary, "compare", tmp_path, "--rounds", "2")
    assert night["gain_over_best_plant"]["mean"] == pytest.approx(night["score"] - night["best_operator"])


def test_fleet_check_releases_a_version_that_beats_the_best_operator(binary):
    arguments = ["--fleet-check", "--sites=12", "--scale=0.2", "--seed=402", "--rounds=14", "--json"]
    result = json.loads(subprocess.check_output([binary, "compare", *arguments]))
    assert result["score"] > result["best_operator"], f"the last version scores {result['last_score']}"


def test_fleet_check_publishes_most_rounds_of_an_honest_night(binary):
    arguments = ["--fleet-check", "--sites=12", "--scale=0.2", "--seed=403", "--rounds=20", "--json"]
    assert json.loads(subprocess.check_output([binary, "compare", *arguments]))["rounds_refused"] < 10


def test_one_site_with_noisy_setpoints_disputes_no_action(binary, tmp_path):
    subprocess.run([binary, "generate", tmp_path, "--sites=8", "--scale=0.1", "--seed=52001"], check=True)
    sites = json.loads((tmp_path / "ground-truth.json").read_text())["fleet"]["sites"]
    site_id = next(site["id"] for site in sites if site["operator"]["quality"] == "average")
    path, generator = tmp_path / f"sites/{site_id}.parquet", np.random.default_rng(0)
    table = pyarrow.parquet.read_table(path)
    for name, deviation, bounds in [("supply_offset", 9, (-5, 45)), ("pressure_offset", 0.25, (-0.2, 1.2))]:
        values = table[name].to_numpy()
        noisy_values = np.clip(values + deviation * generator.normal(size=len(values)), *bounds).astype(values.dtype)
        table = table.set_column(table.column_names.index(name), name, pyarrow.array(noisy_values))
    pyarrow.parquet.write_table(table, path)
    command = [binary, "compare", "--json", "--no-check", "--seed=52001", tmp_path]
    log = subprocess.run(command, check=True, capture_output=True, text=True).stderr
    assert set(re.findall(r"disputed_actions=(\[.*?\])", log)) == {"[]"}
