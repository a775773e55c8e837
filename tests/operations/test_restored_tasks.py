"""A changed task after a restore that has lost the run of the released version."""

from deployment import TASK
from test_recovery import REPLICAS, create_backup, destroy_replicas, get_restore, restore_cluster

from tools.harness.cluster import wait_until


def replace_cluster(cluster):
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")
    cluster.run_command("releases", "resume")


def test_narrower_limit_replaces_a_release_that_is_newer_than_the_backup(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    create_backup(cluster)
    run = cluster.complete_run()
    cluster.wait_for_policy("north", run["released_version"])
    replace_cluster(cluster)
    cluster.activate_task({"check.sh": f'grep -q {run["task_hash"]} "$1" && echo 2 || echo 1'})
    cluster.activate_task({"task.toml": TASK.replace('"inflow"\nmin = 0.0', '"inflow"\nmin = 1.0')})
    assert cluster.complete_run()["release_outcome"] == "released"


def test_narrower_limit_replaces_a_release_whose_task_is_newer_than_the_backup(cluster):
    task_text = TASK.replace("discount = 0.9", "discount = 0.8")
    cluster.add_site("north")
    create_backup(cluster)
    cluster.activate_task({"task.toml": task_text})
    run = cluster.complete_run()
    cluster.wait_for_policy("north", run["released_version"])
    replace_cluster(cluster)
    cluster.activate_task({"check.sh": f'grep -q {run["task_hash"]} "$1" && echo 2 || echo 1'})
    cluster.activate_task({"task.toml": task_text.replace('"inflow"\nmin = 0.0', '"inflow"\nmin = 1.0')})
    assert cluster.complete_run()["release_outcome"] == "released"


def test_release_of_a_task_that_is_newer_than_the_backup_is_compared(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    create_backup(cluster)
    cluster.activate_task({"task.toml": TASK.replace("discount = 0.9", "discount = 0.8")})
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    replace_cluster(cluster)
    cluster.activate_task({"task.toml": TASK.replace("discount = 0.9", "discount = 0.7")})
    assert cluster.complete_run()["release_outcome"] == "released"


def test_rollback_installs_a_release_of_an_earlier_task_whose_run_is_lost(cluster):
    cluster.add_site("north")
    create_backup(cluster)
    version = cluster.complete_run()["released_version"]
    cluster.wait_for_policy("north", version)
    replace_cluster(cluster)
    cluster.activate_task({"task.toml": TASK.replace("discount = 0.9", "discount = 0.8")})
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    cluster.run_command("releases", "rollback")
    cluster.wait_for_policy("north", version)


def test_status_names_the_lost_files_of_the_active_task(cluster):
    cluster.add_site("north")
    create_backup(cluster)
    cluster.activate_task({"check.sh": "echo 2"})
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    replace_cluster(cluster)
    create_backup(cluster)
    commands = (["status"], ["tasks", "show"], ["audit"], ["recover", "backup", "--verify"])
    assert all("tasks propose" in cluster.run_process(*command).stdout for command in commands)
    cluster.run_command("tasks", "propose", "task")
    assert cluster.run_command("status")["task_problem"] is None
    cluster.complete_run()
