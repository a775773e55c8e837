"""The engineer of a site with `equipment_changed` edits `[source]`, and the new source fails."""

from deployment import TASK, create_rows, write_log
from test_sources import BASE_CONFIG


def run_case(deployment, has_trigger=True):
    config = BASE_CONFIG + 'equipment_changed = "2023-11-15T00:00:00Z"\n[source]\ncommand = ["cat", "export.csv"]\n'
    deployment.start_cluster(names="a")
    deployment.activate_task({"task.toml": TASK})
    deployment.invite_site("north", config)
    deployment.enrol_site("north").check_returncode()
    write_log(deployment.root / "north/export.csv", create_rows("north", 900))
    deployment.run_command("check-log", "task/task.toml", "--config", "north/site.toml")
    (deployment.root / "north/export.csv").unlink()
    if has_trigger:
        (deployment.root / "north/site.toml").write_text(config.replace("export.csv", "other.csv"))
    deployment.start_agent("north")
    deployment.wait_for_health("north", "transition_count")
    return [line for line in (deployment.root / "north.log").read_text().splitlines() if "cannot measure" in line], []


def test_trial_is_measured_on_the_rows_of_the_earlier_source(deployment):
    actual, expected = run_case(deployment)
    assert actual == expected
