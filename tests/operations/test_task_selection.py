"""In a cluster with several tasks, no command guesses its task, and each reply names it."""

import re
import shlex

from deployment import TASK


def propose_task(cluster, name, suffix=""):
    (cluster.root / "task/task.toml").write_text(TASK.replace('"tank"', f'"{name}"') + suffix)
    return cluster.run_command("tasks", "propose", "task")


def test_commands_and_their_advice_apply_to_the_named_task(deployment):
    deployment.start_cluster(names="a")
    expected_bundle = propose_task(deployment, "cold store")["active"]["bundle"]
    propose_task(deployment, "cold store", "# A further revision.\n")
    assert deployment.run_command("tasks", "activate", "--force")["active"]["name"] == "tank"
    assert deployment.run_command("tasks", "show", "--task", "cold store")["active"]["bundle"] == expected_bundle

    assert 'Task "tank"' in deployment.run_process("releases", "hold").stdout
    reply = deployment.run_process("releases", "hold", "--task", "cold store").stdout
    deployment.run_command(*shlex.split(re.search("`pessimist (releases resume.*)`", reply)[1]))
    assert [task["release_held"] for task in deployment.run_command("tasks", "list")] == [True, False]

    reply = deployment.run_process("schedule", "set", "03:00", "--time-zone", "UTC", "--task", "task/task.toml").stdout
    assert 'Task "cold store"' in reply and "is now active" in reply
