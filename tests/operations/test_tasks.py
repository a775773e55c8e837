"""Tasks in the ledger: proposals, the default of runs, the import, backups and the sandbox."""

import os
import shutil
import sys
import time

import pytest
from deployment import NEW_SENSOR, TASK, create_rows, write_log
from test_recovery import REPLICAS, create_backup, destroy_replicas, restore_cluster

from tools.harness.cluster import wait_until

OTHER_TASK = TASK.replace("discount = 0.9", "discount = 0.8")


def get_active_text(cluster):
    return cluster.run_command("tasks", "show")["active"]["task_text"]


def set_schedule(cluster, *options):
    start_time = f"{(time.gmtime().tm_hour + 12) % 24:02}:00"
    return cluster.run_process("schedule", "set", start_time, "--time-zone", "UTC", *options)


def get_scheduled_text(cluster):
    return cluster.run_command("schedule", "show")["schedule"]["spec"]["task_text"]


def test_proposal_changes_no_run_until_it_is_named_or_activated(cluster):
    def read_run_task(*options):
        cluster.start_run(1, *options)
        return cluster.run_command("runs", "cancel")["run"]["task_hash"]

    set_schedule(cluster).check_returncode()
    (cluster.root / "task/task.toml").write_text(OTHER_TASK)
    tasks = cluster.run_command("tasks", "propose", "task/task.toml")
    active, [proposed] = tasks["active"], tasks["proposed"]
    assert read_run_task("--proposed") == proposed["task_hash"]
    assert read_run_task() == active["task_hash"] != proposed["task_hash"]
    assert 'no task is named "absent"' in cluster.run_process("runs", "start", "--task", "absent").stderr

    assert cluster.run_command("tasks", "discard", proposed["name"])["proposed"] == []
    cluster.run_command("tasks", "propose", "task")
    assert cluster.run_command("tasks", "activate")["proposed"] == []
    assert (read_run_task(), get_scheduled_text(cluster)) == (proposed["task_hash"], OTHER_TASK)
    assert f"activated task {proposed['bundle'][:12]}" in cluster.run_process("changes").stdout


def test_agents_report_what_they_lack_for_a_proposal_and_a_quorum_must_be_ready(cluster):
    def wait_for_proposal(is_expected):
        def get_report():
            [report] = cluster.run_command("tasks", "show")["proposed"]
            return is_expected(report) and report

        return wait_until(get_report, "the agents' checks")

    for name in ["north", "south", "west"]:
        cluster.prepare_site(name)
    write_log(cluster.root / "south/logs/log.csv", create_rows("south"), omitted_column="outflow")
    config_path = cluster.root / "west/site.toml"
    config_path.write_text(config_path.read_text().replace('"outflow", ', ""))
    for name in ["north", "south", "west"]:
        cluster.enrol_site(name).check_returncode()
        cluster.start_agent(name)
    (cluster.root / "task/task.toml").write_text(TASK + NEW_SENSOR)
    cluster.run_command("tasks", "propose", "task")
    result = cluster.run_process("tasks", "activate")
    assert result.returncode == 1 and "of 3 sites are ready, and a round needs 2" in result.stderr
    report = wait_for_proposal(lambda report: not report["unchecked_sites"])
    assert report["ready_sites"] == ["north"]
    assert "lacks a column (outflow)" in report["problems"]["south"]
    assert "share" in report["problems"]["west"] and "outflow" in report["problems"]["west"]
    assert cluster.run_command("tasks", "show")["active"]["ready_sites"] == ["north", "south", "west"]
    assert not any(site["health"]["problem"] for site in cluster.run_command("sites", "list"))

    write_log(cluster.root / "south/logs/log.csv", create_rows("south"))
    wait_for_proposal(lambda report: "south" in report["ready_sites"])
    assert cluster.run_command("tasks", "activate")["active"]["task_text"] == TASK + NEW_SENSOR
    assert "outflow" in cluster.wait_for_health("west", "problem")


def test_default_run_continues_the_task_that_an_earlier_run_released(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    set_schedule(cluster).check_returncode()
    (cluster.root / "new.toml").write_text(TASK + NEW_SENSOR)
    run = cluster.start_run(3, "--task", "new.toml")
    cluster.run_process("runs", "wait", run["run"])
    assert get_active_text(cluster) == TASK
    cluster.run_command("releases", "create", 7)
    assert get_scheduled_text(cluster) == TASK + NEW_SENSOR
    assert cluster.complete_run()["task_hash"] == run["task_hash"]
    rows = cluster.run_process("versions", "list").stdout.splitlines()
    assert [row.split()[0] for row in rows if row.endswith("new start")] == ["0", "4"]


def test_first_task_keeps_its_name_while_the_plants_use_its_policy(cluster):
    cluster.add_site("north")
    policy = cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    name = cluster.run_command("tasks", "show")["active"]["name"]
    (cluster.root / "task/chiller.toml").write_text(TASK.replace(f'name = "{name}"', 'name = "chiller"'))
    cluster.run_command("tasks", "propose", "task/chiller.toml", "--task", name)
    for result in [
        cluster.run_process("runs", "start", "--task", "task/chiller.toml"),
        cluster.run_process("runs", "start", "--task", "chiller"),
        cluster.run_process("tasks", "activate", "chiller", "--force"),
        set_schedule(cluster, "--task", "chiller"),
    ]:
        assert result.returncode == 1 and f'the plants use a policy of task "{name}"' in result.stderr
    assert (cluster.root / "north/data/released/policy.onnx").read_bytes() == policy

    cluster.run_command("releases", "withdraw")
    assert cluster.run_command("tasks", "activate", "chiller", "--force")["active"]["name"] == "chiller"


def test_backup_of_any_node_restores_the_active_tasks_files(cluster):
    files = {"check.sh": "cat score", "score": "2.5", "large": "x" * 5_000_000}
    cluster.stop_process("b")
    cluster.activate_task(files)
    cluster.start_node("b")
    create_backup(cluster)
    shutil.rmtree(cluster.root / "task")
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    # Only the operator knows that no site enrolled after the backup.
    cluster.run_command("recover", "--force")
    cluster.run_command("tasks", "export", "exported")
    assert {name: (cluster.root / "exported" / name).read_text() for name in files} == files
    cluster.add_site("north")
    assert cluster.complete_run()["best"]["score"] == 2.5


@pytest.mark.parametrize("discounts, expected", [("899", TASK), ("789", None)])
def test_task_directories_of_an_earlier_release_are_imported_if_a_majority_agrees(deployment, discounts, expected):
    deployment.create_cluster()
    for name, digit in zip("abc", discounts, strict=True):
        directory = deployment.root / name
        shutil.copytree(deployment.root / "task", directory / "task")
        (directory / "task/task.toml").write_text(TASK.replace("discount = 0.9", f"discount = 0.{digit}"))
        config = (directory / "coordinator.toml").read_text()
        (directory / "coordinator.toml").write_text(
            config.replace('initial_task = "initial-task.tar"', 'task_directory = "task"')
        )
        deployment.start_node(name, "--bootstrap")
    deployment.wait_for_nodes(3)
    if expected is None:
        assert "run `pessimist tasks propose`" in deployment.run_process("runs", "start").stderr
        deployment.activate_task({})
    assert get_active_text(deployment) == TASK
    for name in "abc":
        shutil.rmtree(deployment.root / name / "task")
    deployment.add_site("north")
    deployment.complete_run()


def test_operator_without_the_authority_changes_the_task_but_not_its_command(cluster):
    def propose_task(*options):
        return cluster.run_process("tasks", "propose", "task", "--credentials", "elsewhere/operator", *options)

    shutil.copytree(cluster.root / "cluster/operator", cluster.root / "elsewhere/operator")
    cluster.run_command("cluster", "create", "--directory", "other", "x=127.0.0.1:7400")
    (cluster.root / "task/task.toml").write_text(OTHER_TASK)
    propose_task().check_returncode()
    (cluster.root / "task/check.sh").write_text("echo 2")
    for options in [[], ["--authority", "other/authority"]]:
        assert "needs the cluster's current authority" in propose_task(*options).stderr
    propose_task("--authority", "cluster/authority").check_returncode()


def test_command_runs_installed_software_but_reads_no_key(deployment):
    root = deployment.root
    paths = [f"{root}/{name}/credentials/ca-key.pem" for name in "abc"] + [f"{root}/cluster/operator/key.pem"]
    (root / "task/check.py").write_text(
        f"""import multiprocessing, os, numpy
multiprocessing.Lock()
def is_denied(path):
    try:
        open(path)
    except PermissionError:
        return True
print(numpy.sum([is_denied(path) is True for path in {paths}]) + ("AWS_SECRET_ACCESS_KEY" not in os.environ))"""
    )
    (root / "task/task.toml").write_text(TASK.replace('["sh", "check.sh"]', f'["{sys.executable}", "check.py"]'))
    deployment.environments |= {name: {"AWS_SECRET_ACCESS_KEY": "secret"} for name in "abc"}
    deployment.start_cluster()
    assert all(map(os.path.exists, paths))
    deployment.add_site("north")
    assert deployment.complete_run()["best"]["score"] == len(paths) + 1


def test_command_runs_through_the_shim_of_a_version_manager(deployment):
    manager = deployment.root / "manager"
    for path, text in [("shims/simulate", f"exec {manager}/versions/simulate"), ("versions/simulate", "echo 3")]:
        (manager / path).parent.mkdir(parents=True)
        (manager / path).write_text(f"#!/bin/sh\n{text}\n")
        (manager / path).chmod(0o755)
    (deployment.root / "task/check.sh").write_text("simulate")
    deployment.environments["a"] = {"PATH": f"{manager}/shims:{os.environ['PATH']}"}
    deployment.start_cluster(names="a")
    deployment.add_site("north")
    assert deployment.complete_run()["best"]["score"] == 3


def test_run_without_a_version_raises_the_failure_metric_and_a_cancelled_one_does_not(cluster):
    def is_failed():
        return "\npessimist_run_failed 1" in cluster.call_node("a", "/metrics")[1]

    cluster.prepare_site("north")
    cluster.enrol_site("north").check_returncode()
    assert cluster.run_process("runs", "start", "--rounds", 1, "--quorum-timeout", "1s", "--wait").returncode == 1
    wait_until(is_failed, "the failure metric")
    cluster.start_run(1)
    cluster.run_command("runs", "cancel")
    wait_until(lambda: not is_failed(), "the end of the failure metric")
