"""The shared policy on the simulators of benchmarks/tasks."""

import json
import subprocess
import sys
from pathlib import Path

from open_bugs import assert_bug_is_fixed, expect_open_bug


@expect_open_bug("shared-policy-on-unlike-plants")
def test_the_shared_policy_beats_the_best_operator_of_an_office_building(binary: Path, tmp_path: Path) -> None:
    generator = Path(__file__).parents[1] / "benchmarks/tasks/generate.py"
    subprocess.run([sys.executable, generator, "building", tmp_path], check=True)
    night = json.loads(subprocess.check_output([binary, "compare", tmp_path, "--no-check", "--rounds=5", "--json"]))
    score, best_score = night["score"], night["best_operator"]
    assert_bug_is_fixed(score > best_score, f"the policy scores {score}, and the best operator {best_score}")
