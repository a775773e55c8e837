"""The generators, `evaluate` and `compare`, through their command lines."""

import json
import subprocess
import sys
from pathlib import Path

import pyarrow.parquet
import pytest

REPOSITORY = Path(__file__).parents[1]
CEILING_PATH = REPOSITORY / "crates/plant/src/ceiling/ceiling.onnx"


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
