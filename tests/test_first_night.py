"""What a first night's policy files do at simulated plants."""

import json
import subprocess

import pytest


def run_field_night(binary, seed):
    """Returns each plant's result."""
    arguments = ["--form=field", "--sites=12", "--scale=0.25", "--rounds=8", f"--seed={seed}", "--json"]
    return json.loads(subprocess.check_output([binary, "compare", *arguments]))["sites"]


@pytest.mark.xfail(raises=AssertionError, reason="a policy file's margins do not cover unlogged disturbances")
def test_no_plant_has_more_violations_under_its_policy_file(binary):
    sites = run_field_night(binary, 311)
    assert max(site["violation_percent"] - site["own_violation_percent"] for site in sites) <= 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-estimated-gain-too-high.md")
def test_true_gains_reach_the_lower_bounds_that_short_logs_give(binary):
    """A 90% interval lies above the truth at one plant in 20."""
    sites = [site for site in run_field_night(binary, 7403) if site["adopted"]]
    assert sum(site["true_gain"] < site["estimated_gain"]["lower"] for site in sites) <= 1
