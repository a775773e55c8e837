"""In a cluster with several tasks, no command guesses its task, and each reply names it."""

import re
import shlex

from deployment import TASK

from tools.harness.cluster import wait_until


def propose_task(cluster, name, suffix=""):
    (cluster.root / "task/task.toml").write_text(TASK.replace('"tank"', f'"{name}"') + suffix)
    return cluster.run_command("tasks", "propose", "task")


def test_commands_and_their_advice_apply_to_the_named_task(deployment):
    deployment.start_cluster(names="a")
    expected_bundle = propose_task(deployment, "cold store")["active"]["bundle"]
    propose_task(deployment, "cold store", "# A further revision.\n")
    propose_task(deployment, "tank", "# A further revision.\n")
    assert "name one with --task" in deployment.run_process("tasks", "activate", "--force").stderr
    assert deployment.run_command("tasks", "activate", "--force", "--task", "tank")["active"]["name"] == "tank"
    assert deployment.run_command("tasks", "show", "--task", "cold store")["active"]["bundle"] == expected_bundle

    assert 'Task "tank"' in deployment.run_process("releases", "hold").stdout
    reply = deployment.run_process("releases", "hold", "--task", "cold store").stdout
    deployment.run_command(*shlex.split(re.search("`pessimist (releases resume.*)`", reply)[1]))
    assert [task["release_held"] for task in deployment.run_command("tasks", "list")] == [True, False]

    propose_task(deployment, "cold store", "# A further revision.\n")
    reply = deployment.run_process("schedule", "set", "03:00", "--time-zone", "UTC", "--task", "task/task.toml").stdout
    assert 'Task "cold store"' in reply and "is now active" in reply


def test_advice_of_a_failed_run_does_not_activate_the_proposal_of_another_task(deployment):
    (deployment.root / "task/check.sh").write_text("exit 1\n")
    deployment.start_cluster(names="a")
    deployment.add_site("north")
    deployment.start_run(1)
    wait_until(lambda: deployment.run_command("runs", "list")[0]["status"] == "failed", "the run's failure")
    propose_task(deployment, "cold store")
    propose_task(deployment, "cold store", "# A further revision.\n")
    assert "name one with --task" in deployment.run_process("tasks", "activate", "--force").stderr
    assert len(deployment.run_command("tasks", "show", "--task", "cold store")["proposed"]) == 1
