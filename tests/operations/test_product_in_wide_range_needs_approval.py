"""The task has the hourly mean of a heat flow, which is a flow times a difference, with a generous range."""

from deployment import TASK

from tools.harness.cluster import wait_until

OBSERVATION = '[[observations]]\nname = "{}"\nmin = 0\nmax = {}\nexpression = "{}"\n'


def run_case(deployment, has_trigger=True):
    maximum = 5000 if has_trigger else 1000
    deployment.start_cluster(names="a")
    deployment.prepare_site("north")
    deployment.enrol_site("north").check_returncode()
    expressions = {"heat": "(level - 400) * lag(inflow, 1) / 860", "mean_heat": "mean(heat, 12)"}
    text = TASK + "".join(OBSERVATION.format(name, maximum, text) for name, text in expressions.items())
    deployment.activate_task({"task.toml": text})
    deployment.start_agent("north")

    def get_outcome():
        health = deployment.get_site("north")["health"] or {}
        return health.get("problem") or health.get("transition_count") and "imported"

    return wait_until(get_outcome, "an import or a problem"), "imported"


def test_mean_of_a_heat_flow_needs_no_approval(deployment):
    actual, expected = run_case(deployment)
    assert actual == expected
