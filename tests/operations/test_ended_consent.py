"""A cost stays private whichever task introduces it, an ended consent deletes, and a new token gets a new key."""

import shutil

import pytest
from deployment import SITE_CONFIG, TASK
from test_consent import assert_run_is_refused

from tools.harness.cluster import wait_until

REWARD_TASK = TASK + '[[inputs]]\nname = "outflow"\nmin = 0\nmax = 1000\n[reward]\nexpression = "-outflow"\n'
OBSERVING_TASK = REWARD_TASK.replace("[[inputs]]", "[[observations]]")


@pytest.mark.parametrize("introduction", ["enrolment", "check-log", "active task", "second run"])
def test_column_that_was_first_read_as_a_cost_is_not_observed(deployment, introduction):
    deployment.start_cluster(names="a")
    deployment.prepare_site("north")
    (deployment.root / "north" / ("task.toml" if introduction == "enrolment" else "next.toml")).write_text(REWARD_TASK)
    deployment.enrol_site("north").check_returncode()
    if introduction == "check-log":
        deployment.run_command("check-log", "next.toml", "--config", "site.toml", machine="north")
    elif introduction == "active task":
        deployment.activate_task({"task.toml": REWARD_TASK})
    deployment.start_agent("north")
    deployment.wait_for_health("north", "transition_count")
    if introduction == "second run":
        deployment.complete_run(1)
        deployment.activate_task({"task.toml": REWARD_TASK})
        deployment.complete_run(1)
    deployment.activate_task({"task.toml": OBSERVING_TASK})
    assert_run_is_refused(deployment, "cost column (outflow)")


def test_site_without_consent_and_without_a_policy_deletes_its_monthly_totals(deployment):
    def list_totals():
        return deployment.call_node("a", "/v1/savings", "cluster/operator")[1]

    deployment.start_cluster(names="a")
    deployment.prepare_site("north")
    deployment.enrol_site("north").check_returncode()
    amounts = dict.fromkeys(
        ["trial_days", "saving", "lower", "upper", "standard_error", "sample_count", "baseline"], 20
    )
    quantities = [{"name": "cost", "unit": "EUR", "months": [{"month": "2026-01", **amounts}]}]
    assert deployment.call_as_site("north", "PUT", "/v1/sites/north/savings", quantities).status == 204
    assert "2026-01" in list_totals()
    deployment.start_agent("north")
    wait_until(lambda: list_totals() == "[]", "the deletion of the totals")
    # A copy of the request arrives late.
    assert deployment.call_as_site("north", "PUT", "/v1/sites/north/savings", quantities).status == 204
    deployment.complete_run(1)
    wait_until(lambda: list_totals() == "[]", "the second deletion")


def test_copy_of_a_site_lacks_the_key_of_its_next_enrolment(deployment):
    deployment.start_cluster(names="a")
    deployment.prepare_site("north")
    deployment.enrol_site("north").check_returncode()
    assert deployment.enrol_site("north").returncode == 1
    shutil.copytree(deployment.root / "north", deployment.root / "copy")
    deployment.run_command("sites", "revoke", "north")
    deployment.invite_site("north", SITE_CONFIG)
    deployment.enrol_site("north").check_returncode()
    key = (deployment.root / "north/credentials/key.pem").read_text()
    assert key not in [path.read_text() for path in (deployment.root / "copy").rglob("key.pem")]
    assert deployment.enrol_site("copy").returncode == 1
