"""A second task beside the first: its own sites, versions, gate and release, and its recovery."""

import json

import pytest
from deployment import NEW_SENSOR, SITE_CONFIG, TASK, create_rows, write_log, write_task_directory
from test_archive import create_directory_url, destroy_machines, wait_for_archive
from test_recovery import REPLICAS, create_backup, destroy_replicas, get_restore, restore_cluster

from tools.harness.cluster import wait_until

# The name needs escaping in a URL and in a metric's label.
NAME = 'chiller "Å"/2'
CHILLER = ("--task", NAME)
CHILLER_TASK = TASK.replace('"tank"', json.dumps(NAME)) + NEW_SENSOR


def add_chiller_task(cluster):
    directory = cluster.root / "chiller"
    write_task_directory(directory)
    (directory / "task.toml").write_text(CHILLER_TASK)
    (directory / "check.sh").write_text("echo 7\n")
    assert cluster.run_command("tasks", "propose", "chiller")["active"]["name"] == NAME


def add_chiller_site(cluster, name="cold"):
    write_log(cluster.root / name / "logs/log.csv", create_rows(name))
    (cluster.root / name / "site.toml").write_text(SITE_CONFIG)
    (cluster.root / name / "site.token").write_text(cluster.run_command("sites", "invite", name, *CHILLER)["token"])
    cluster.enrol_site(name).check_returncode()
    cluster.start_agent(name)


def list_hashes(cluster, *options):
    return [version["hash"] for version in cluster.run_command("versions", "list", *options)]


def test_tasks_run_at_the_same_time_with_their_own_sites_gates_and_releases(cluster):
    add_chiller_task(cluster)
    add_chiller_site(cluster)
    cluster.prepare_site("north")
    cluster.enrol_site("north").check_returncode()
    # Its only site has no agent yet, so this run stays in its first round.
    assert cluster.start_run(3)["run"] == 1
    run = cluster.start_run(4, *CHILLER, "--wait")
    assert (run["run"], run["released_version"], run["best"]["score"]) == (1, 4, 7)
    cluster.wait_for_policy("cold", 4)
    cluster.start_agent("north")
    run = cluster.run_command("runs", "wait", 1)["run"]
    assert (run["released_version"], run["best"]["score"]) == (3, 1)
    cluster.wait_for_policy("north", 3)

    assert [site["id"] for site in cluster.run_command("sites", "list", *CHILLER)] == ["cold"]
    assert (
        f"belongs to task {json.dumps(NAME, ensure_ascii=False)}"
        in cluster.run_process("sites", "invite", "cold", "--task", "tank").stderr
    )
    cluster.run_command("schedule", "set", "03:00", "--time-zone", "UTC", *CHILLER)
    assert cluster.run_command("schedule", "show")["schedule"] is None
    cluster.run_command("schedule", "clear", *CHILLER)

    cluster.stop_process("north")
    cluster.run_command("releases", "withdraw", *CHILLER)
    wait_until(lambda: not (cluster.root / "cold/data/released/policy.onnx").exists(), "the withdrawal")
    tasks = cluster.run_command("status")["tasks"]
    assert [(task["name"], task["release_held"], bool(task["release"])) for task in tasks] == [
        ("tank", False, True),
        (NAME, True, False),
    ]
    assert NAME in cluster.run_process("status").stdout
    assert cluster.run_command("audit")["version_count"] == 4 + 5
    series = '\npessimist_latest_version 3\npessimist_latest_version{task="chiller \\"Å\\"/2"} 4\n'
    wait_until(lambda: series in cluster.call_node("a", "/metrics")[1].replace(".0\n", "\n"), "both tasks' metrics")

    bundle = cluster.run_command("tasks", "show", *CHILLER)["active"]["bundle"]
    query = "?task=chiller%20%22%C3%85%22%2F2"
    for path in ["versions/4", "versions/4/model", "versions/4/uploads", f"tasks/{bundle}", "sites/cold/uploads/1"]:
        assert cluster.call_node("a", f"/v1/{path}{query}", "cluster/operator")[0] == 200
        assert cluster.call_as_site("north", "GET", f"/v1/{path}{query}").status in (403, 404)
    assert cluster.run_command("sites", "suspend", "cold")["status"] == "suspended"


def test_proposal_of_a_further_task_runs_only_on_request_and_an_unused_task_can_be_removed(cluster):
    def read_run_text(*options):
        run = cluster.start_run(1, *options)["run"]
        cluster.run_command("runs", "cancel", *CHILLER)
        path = f"/v1/runs/{run}/description?task=chiller%20%22%C3%85%22%2F2"
        return json.loads(cluster.call_node("a", path, "cluster/operator")[1])["spec"]["task_text"]

    add_chiller_task(cluster)
    assert [task["name"] for task in cluster.run_command("tasks", "remove", NAME)] == ["tank"]
    assert "no task is named" in cluster.run_process("runs", "list", *CHILLER).stderr
    add_chiller_task(cluster)
    changed_text = CHILLER_TASK.replace("discount = 0.9", "discount = 0.8")
    (cluster.root / "chiller/task.toml").write_text(changed_text)
    assert len(cluster.run_command("tasks", "propose", "chiller")["proposed"]) == 1
    assert cluster.run_command("tasks", "show")["proposed"] == []
    assert read_run_text(*CHILLER) == CHILLER_TASK
    assert read_run_text(*CHILLER, "--proposed") == read_run_text("--task", "chiller/task.toml") == changed_text
    assert cluster.run_command("tasks", "activate")["active"]["task_text"] == changed_text
    assert "has runs or enrolled sites" in cluster.run_process("tasks", "remove", NAME).stderr
    assert "is no revision of task" in cluster.run_process("tasks", "propose", "task", *CHILLER).stderr


@pytest.mark.parametrize("source", ["earlier backup", "archive"])
def test_recovery_returns_every_task(deployment, source):
    cluster, url = deployment, create_directory_url(deployment)
    cluster.start_cluster(*(["--archive", url] if source == "archive" else []))
    cluster.add_site("north")
    cluster.complete_run()
    create_backup(cluster)
    add_chiller_task(cluster)
    add_chiller_site(cluster)
    cluster.start_run(4, *CHILLER, "--wait")
    cluster.wait_for_policy("cold", 4)
    hashes = list_hashes(cluster), list_hashes(cluster, *CHILLER)
    if source == "archive":
        wait_for_archive(cluster, True)
        destroy_machines(cluster)
        restore_cluster(cluster, url)
    else:
        path = cluster.root / "cold/data/latest-model.bin"
        wait_until(lambda: path.exists() and (4).to_bytes(8, "little") in path.read_bytes()[:24], "the latest model")
        destroy_replicas(cluster, REPLICAS)
        restore_cluster(cluster)

    def has_recovered_chiller():
        return get_restore(cluster) is None and len(cluster.run_command("tasks", "list")) == 2

    wait_until(has_recovered_chiller, "the end of the recovery")
    assert (list_hashes(cluster), list_hashes(cluster, *CHILLER)) == hashes
    assert [task["release_held"] for task in cluster.run_command("tasks", "list")] == [True, True]
    if source != "archive":
        assert "repeat `pessimist tasks propose`" in cluster.run_process("status", *CHILLER).stdout
        add_chiller_task(cluster)
    cluster.run_command("releases", "resume", *CHILLER)
    assert cluster.start_run(1, *CHILLER, "--wait")["released_version"] == 5
    cluster.wait_for_policy("cold", 5)
    assert cluster.run_command("audit")["violations"] == []


def test_experiment_starts_from_the_release_and_production_continues_without_it(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    production_settings = cluster.settings
    cluster.settings = production_settings | {"policy_widths": [8]}
    run = cluster.start_run(2, "--experiment", "narrow", "--wait")
    assert (run["published_count"], run["released_version"], run["release_outcome"]) == (2, None, "experiment")
    shown = cluster.run_command("runs", "show")
    assert shown["settings"]["policy_widths"] == [8]
    assert shown["comparison"]["production_settings"]["policy_widths"] == [16]
    assert shown["comparison"]["production"] == {"version": 3, "score": 1}
    assert "against the released version 3" in cluster.run_process("runs", "show").stdout
    assert "belongs to an experiment" in cluster.run_process("releases", "create", 6).stderr

    cluster.settings = production_settings
    assert cluster.complete_run(1)["released_version"] == 8
    manifests = {item["manifest"]["version"]: item["manifest"] for item in cluster.run_command("versions", "list")}
    assert [version for version in sorted(manifests) if manifests[version].get("experiment")] == [4, 5, 6]
    assert manifests[3]["model_hash"] == manifests[4]["model_hash"] == manifests[7]["model_hash"]
    cluster.wait_for_policy("north", 8)
    assert cluster.run_command("audit")["violations"] == []
