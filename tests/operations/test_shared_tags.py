"""A site keeps accepting its first task if a sensor's tag has the name of a cost."""

import pytest
from deployment import NEW_SENSOR, TASK, create_rows, write_log

from tools.harness.cluster import wait_until

DERIVED_REWARD = """
[[inputs]]
name = "flow"
min = -1000
max = 1000
expression = "lag(outflow, 1) / 60"

[reward]
expression = "-flow * inflow"
"""


@pytest.mark.parametrize("is_derived", [True, False])
def test_first_task_is_accepted_again_with_a_sensor_tag_named_like_a_cost(cluster, is_derived):
    cluster.activate_task({"task.toml": TASK + NEW_SENSOR + DERIVED_REWARD * is_derived})
    reward_mapping = "" if is_derived else 'format.columns.reward = { tag = "Flow", scale = -1 }\n'
    cluster.prepare_site("north", 'format.columns.outflow = "Flow"\n' + reward_mapping)
    rows = [row | {"Flow": row["outflow"]} for row in create_rows("north")]
    write_log(cluster.root / "north/logs/log.csv", rows, "outflow")
    cluster.enrol_site("north").check_returncode()
    cluster.start_agent("north")
    for seed in range(2):
        cluster.settings["seed"] = seed
        run = cluster.start_run(1)["run"]

        def is_completed(run=run):
            assert "cost column" not in ((cluster.get_site("north")["health"] or {}).get("problem") or "")
            return cluster.run_command("runs", "show", run)["run"]["status"] == "completed"

        wait_until(is_completed, "the run's completion")


def test_price_whose_tag_differs_from_a_sensors_only_by_its_unit_stays_a_cost(cluster):
    price = '{ name = "price", min = 0, max = 1000 }'
    reward = '[reward]\nexpression = "-price * inflow"\n'
    first_task = f"inputs = [{price}]\n{TASK}{NEW_SENSOR}{reward}"
    second_task = f'{TASK}{NEW_SENSOR}[[observations]]\nname = "price"\nmin = 0\nmax = 1000\n{reward}'
    cluster.prepare_site("north", 'format.columns = { outflow = "Gas (flow)", price = "Gas (price)" }\n')
    config_path = cluster.root / "north/site.toml"
    config_path.write_text(config_path.read_text().replace('"reward"]', '"price"]'))
    rows = [row | {"Gas (flow)": row["outflow"], "Gas (price)": row["inflow"] / 10} for row in create_rows("north")]
    write_log(cluster.root / "north/logs/log.csv", rows, "outflow")
    cluster.enrol_site("north").check_returncode()
    cluster.start_agent("north")
    write_log(cluster.root / "task/reference.csv", [row | {"price": 50} for row in create_rows("reference")])
    cluster.activate_task({})
    for name, text in [("first.toml", first_task), ("second.toml", second_task)]:
        (cluster.root / name).write_text(text)
    assert cluster.start_run(2, "--task", cluster.root / "first.toml", "--wait")["status"] == "completed"
    run = cluster.start_run(1, "--task", cluster.root / "second.toml")["run"]

    def get_problem():
        assert cluster.run_command("runs", "show", run)["run"]["status"] == "running", "the site uploaded"
        return (cluster.get_site("north")["health"] or {}).get("problem")

    # The last heartbeat can still hold the problem with the installed task, which the agent checks at its start.
    wait_until(lambda: "cost column (price)" in (get_problem() or ""), "the site's refusal")
