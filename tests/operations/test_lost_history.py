"""What a restore recovers of the history after its backup, and what a later backup keeps."""

import contextlib
import json
import os
import shutil
import subprocess
import time

import pytest
from deployment import TASK
from test_recovery import (
    CONFIG,
    REPLICAS,
    create_backup,
    destroy_replicas,
    get_restore,
    list_version_hashes,
    restore_cluster,
)

from tools.harness.cluster import wait_until
from tools.harness.https import send_request


def complete_restore(cluster):
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")


def install_next_version(cluster, name="north"):
    version = cluster.complete_run()["released_version"]
    cluster.wait_for_policy(name, version)
    return version


def show_policy(cluster, name):
    return cluster.run_command("policy", "show", machine=name)


@pytest.fixture
def backed_up_cluster(cluster):
    """The only site, north, runs version 3, which is the last in the backup."""
    cluster.add_site("north")
    install_next_version(cluster)
    create_backup(cluster)
    return cluster


@pytest.mark.parametrize("first_contact", ["poll", "enrolment"])
def test_restore_recovers_the_versions_of_a_site_that_enrolled_after_the_backup(backed_up_cluster, first_contact):
    cluster = backed_up_cluster
    cluster.stop_process("north")
    cluster.run_command("sites", "suspend", "north")
    cluster.add_site("south")
    install_next_version(cluster, "south")
    hashes = list_version_hashes(cluster)
    cluster.stop_process("south")
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    cluster.start_agent("north")
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")

    if first_contact == "poll":
        assert cluster.run_process("site", "--config", "site.toml", machine="south").returncode == 77
        assert get_restore(cluster)["awaited_sites"] == ["south"]
    cluster.prepare_site("south")
    cluster.enrol_site("south").check_returncode()
    assert get_restore(cluster)["awaited_sites"] == ["south"]
    cluster.start_agent("south")
    wait_until(lambda: get_restore(cluster) is None, "the report of south")
    cluster.complete_run()
    new_hashes = list_version_hashes(cluster)
    assert sorted(new_hashes) == list(range(10)) and hashes.items() <= new_hashes.items()


def test_site_that_was_offline_gets_the_withdrawal_that_the_backup_lacks(backed_up_cluster):
    cluster = backed_up_cluster
    cluster.add_site("west")
    cluster.wait_for_policy("west", 3)
    cluster.stop_process("west")
    cluster.run_command("releases", "withdraw")
    wait_until(lambda: not show_policy(cluster, "north")["has_policy"], "the withdrawal at north")
    complete_restore(cluster)
    cluster.add_site("west")
    wait_until(lambda: not show_policy(cluster, "west")["has_policy"], "the withdrawal at west")


def test_restore_recovers_the_withdrawal_that_only_a_later_site_saw(backed_up_cluster):
    cluster = backed_up_cluster
    cluster.add_site("south")
    cluster.wait_for_policy("south", 3)
    cluster.stop_process("north")
    cluster.run_command("releases", "withdraw")
    wait_until(lambda: not show_policy(cluster, "south")["has_policy"], "the withdrawal at south")
    cluster.stop_process("south")
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    cluster.start_agent("north")
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")
    cluster.add_site("south")
    wait_until(lambda: not show_policy(cluster, "north")["has_policy"], "the withdrawal at north")


def test_restored_cluster_reports_what_may_be_outdated_and_blames_no_site(backed_up_cluster):
    def get_outdated_flags():
        view = send_request(cluster.addresses["a"], cluster.root / "north/credentials", "POST", "/v1/poll", {})
        return [view.parse_json()[key] for key in ["is_release_withheld", "is_diagnosis_outdated"]]

    cluster = backed_up_cluster
    install_next_version(cluster)
    assert get_outdated_flags() == [False, False]
    complete_restore(cluster)
    assert "never merged" not in cluster.run_process("status").stdout
    assert get_outdated_flags() == [True, True]
    cluster.run_command("releases", "resume")
    assert get_outdated_flags() == [False, True]
    cluster.complete_run()
    assert get_outdated_flags() == [False, False]


def test_release_whose_task_the_restore_lost_keeps_its_policy(backed_up_cluster):
    cluster = backed_up_cluster
    (cluster.root / "changed.toml").write_text(TASK.replace("max = 1000.0", "max = 900.0"))
    version = cluster.start_run(3, "--task", "changed.toml", "--wait")["released_version"]
    cluster.wait_for_policy("north", version)
    complete_restore(cluster)
    cluster.run_command("releases", "create", version)
    wait_until(lambda: show_policy(cluster, "north")["latest"]["release"] == 3, "release 3")
    assert show_policy(cluster, "north")["has_policy"]


def test_backup_is_not_replaced_by_a_cluster_that_has_only_its_manifests(backed_up_cluster):
    cluster = backed_up_cluster
    install_next_version(cluster)
    cluster.run_command("backup", "../newer", *CONFIG, machine="b")
    complete_restore(cluster)
    result = cluster.run_process("backup", "../newer", *CONFIG, machine="b")
    assert result.returncode == 1 and "an upload list of version 4 that the cluster lacks" in result.stderr
    assert create_backup(cluster)["latest_version"] == 6


def test_backup_is_not_replaced_after_every_disk_has_reverted_to_a_snapshot(backed_up_cluster):
    cluster = backed_up_cluster

    def reboot_with_copy(source, destination):
        for name in REPLICAS:
            cluster.lose_power(name)
        for name in REPLICAS:
            shutil.rmtree(cluster.root / name / destination, ignore_errors=True)
            shutil.copytree(cluster.root / name / source, cluster.root / name / destination)
            cluster.start_node(name)
        cluster.wait_for_nodes(len(REPLICAS))

    reboot_with_copy("data", "snapshot")
    cluster.run_command("releases", "withdraw")
    cluster.run_command("backup", "../newer", *CONFIG, machine="b")
    reboot_with_copy("snapshot", "data")
    result = cluster.run_process("backup", "../newer", *CONFIG, machine="b")
    assert result.returncode == 1 and "a release 2 that the cluster lacks" in result.stderr


def test_wait_for_the_next_run_skips_the_lost_runs(backed_up_cluster):
    cluster = backed_up_cluster
    install_next_version(cluster)
    cluster.stop_process("north")
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    cluster.start_process(".", "runs", "wait")
    cluster.start_agent("north")
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")
    # The command waits for a later run if it has started after one ended.
    wait_until(lambda: cluster.complete_run() and cluster.processes["."].poll() is not None, "the end of the wait")
    assert cluster.processes["."].returncode == 0, cluster.read_output(".")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_write_protected_backup_is_not_replaced_by_one_that_holds_less(backed_up_cluster):
    cluster = backed_up_cluster
    install_next_version(cluster)
    cluster.run_command("backup", "../newer", *CONFIG, machine="b")
    complete_restore(cluster)
    (cluster.root / "newer/ledger.redb").chmod(0o400)
    command = ["setpriv", "--bounding-set=-dac_override", cluster.binary, "backup", "../newer", *CONFIG]
    result = subprocess.run(command, cwd=cluster.root / "b", capture_output=True, text=True)
    assert result.returncode == 1 and "that the cluster lacks" in result.stderr


def test_backup_drops_the_deleted_files_of_the_task_directory(cluster):
    path = cluster.root / "b/task/exports/old.csv"
    path.parent.mkdir()
    path.write_text("old")
    create_backup(cluster)
    assert (cluster.root / "backup/task/exports/old.csv").exists()
    shutil.rmtree(path.parent)
    create_backup(cluster)
    assert {path.name for path in (cluster.root / "backup").glob("task*/*")} == {
        path.name for path in (cluster.root / "b/task").iterdir()
    }


def test_backup_is_not_replaced_from_an_incomplete_task_directory(cluster):
    def read_saved_files():
        return {path.name: path.read_bytes() for path in (cluster.root / "backup/task").iterdir()}

    create_backup(cluster)
    expected = read_saved_files()
    for name in ["task.toml", "reference.csv", "check.sh"]:
        path = cluster.root / "b/task" / name
        path.unlink()
        result = cluster.run_process("backup", "../backup", *CONFIG, machine="b")
        assert result.returncode == 1 and "is incomplete" in result.stderr and name in result.stderr
        assert read_saved_files() == expected
        path.write_bytes(expected[name])
    create_backup(cluster)


def test_backup_keeps_a_task_that_has_run_after_the_nodes_own(cluster):
    def install_task(text, names="abc"):
        for name in names:
            (cluster.root / name / "task/task.toml").write_text(text)

    def run_task(text):
        install_task(text)
        cluster.start_run(1)
        cluster.run_command("runs", "cancel")

    def save_task():
        create_backup(cluster)
        return (cluster.root / "backup/task/task.toml").read_text()

    first_text = (cluster.root / "b/task/task.toml").read_text()
    second_text = first_text.replace("discount = 0.9", "discount = 0.8")
    assert second_text != first_text
    run_task(first_text)
    assert save_task() == first_text
    install_task(second_text)
    assert save_task() == second_text
    run_task(second_text)
    install_task(first_text, "b")
    assert save_task() == second_text
    install_task(first_text)
    cluster.run_command("schedule", "set", f"{(time.gmtime().tm_hour + 12) % 24:02}:00", "--time-zone", "UTC")
    assert save_task() == first_text
    run_task(second_text)
    assert save_task() == second_text
    run_task(first_text)
    (cluster.root / "b/task/.#task.toml").symlink_to("missing")
    assert save_task() == first_text

    (cluster.root / "b/task/missing").write_text("simulator")
    save_task()
    (cluster.root / "b/task/missing").unlink()
    assert "has no target" in cluster.run_process("backup", "../backup", *CONFIG, machine="b").stderr


def test_backup_keeps_a_script_that_only_its_node_lacks(cluster):
    first_text = (cluster.root / "b/task/check.sh").read_text()
    for name in "abc":
        (cluster.root / name / "task/check.sh").write_text(first_text + "\n# Second version\n")
    create_backup(cluster)
    (cluster.root / "b/task/check.sh").write_text(first_text)
    create_backup(cluster)
    if (cluster.root / "backup/task/check.sh").read_text() == first_text:
        pytest.fail("the backup has the outdated script")


def test_backup_replaces_a_task_file_unless_a_majority_may_have_the_saved_one(cluster):
    def install_and_save(path, texts):
        for name, text in texts.items():
            (cluster.root / name / "task" / path).parent.mkdir(exist_ok=True)
            (cluster.root / name / "task" / path).write_text(text)
        create_backup(cluster)
        return (cluster.root / "backup/task" / path).read_text()

    first_text, second_text = TASK, TASK.replace("discount = 0.9", "discount = 0.8")
    assert install_and_save("task.toml", dict.fromkeys("abc", second_text)) == second_text
    # Neither task has run.
    assert install_and_save("task.toml", {"b": first_text}) == second_text
    assert install_and_save("task.toml", {"b": second_text}) == second_text
    assert install_and_save("scratch.log", {"a": "a", "b": "1", "c": "c"}) == "1"
    assert install_and_save("scratch.log", {"b": "2"}) == "2"
    assert install_and_save("modules/model.py", dict.fromkeys("abc", "1")) == "1"
    shutil.rmtree(cluster.root / "b/task/modules")
    assert install_and_save("modules/model.py", {}) == "1"
    assert install_and_save("modules/model.py", dict.fromkeys("ab", "2")) == "2"
    cluster.stop_process("c")
    assert install_and_save("modules/model.py", {"b": "1"}) == "2"
    assert install_and_save("modules/model.py", dict.fromkeys("ab", "3")) == "3"


def test_backup_saves_a_new_script_although_its_nodes_task_has_another_comment(cluster):
    create_backup(cluster)
    (cluster.root / "b/task/task.toml").write_text(TASK + "# A comment\n")
    for name in "abc":
        (cluster.root / name / "task/check.sh").write_text("echo 2.0\n")
    create_backup(cluster)
    assert (cluster.root / "backup/task/check.sh").read_text() == "echo 2.0\n"


def test_backup_during_a_rolling_edit_keeps_the_files_of_the_saved_task(cluster):
    def read_saved_files():
        return {path.name: path.read_bytes() for path in (cluster.root / "backup/task").iterdir()}

    create_backup(cluster)
    expected = read_saved_files()
    for name in "abc":
        with (cluster.root / name / "task/reference.csv").open("a") as log:
            log.write("\n")
    directory = cluster.root / "b/task"
    (directory / "reference.csv").rename(directory / "renamed.csv")
    (directory / "task.toml").write_text(TASK.replace("reference.csv", "renamed.csv"))
    create_backup(cluster)
    assert read_saved_files() == expected


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a backup copies only its own node's task files")
def test_first_backup_saves_a_script_that_only_its_node_lacks(cluster):
    first_text = (cluster.root / "b/task/check.sh").read_text()
    for name in "ac":
        (cluster.root / name / "task/check.sh").write_text(first_text + "\n# Second version\n")
    create_backup(cluster)
    if (cluster.root / "backup/task/check.sh").read_text() == first_text:
        pytest.fail("the backup has the outdated script")


@pytest.mark.parametrize("has_later_release", [False, True])
def test_site_applies_a_withdrawal_while_the_restore_waits_for_another_site(backed_up_cluster, has_later_release):
    cluster = backed_up_cluster
    cluster.prepare_site("south")
    cluster.enrol_site("south").check_returncode()
    cluster.stop_process("north")
    cluster.run_command("releases", "withdraw")
    if has_later_release:
        cluster.run_command("releases", "create", 2)
    create_backup(cluster)
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    cluster.start_agent("north")
    wait_until(lambda: not show_policy(cluster, "north")["has_policy"], "the withdrawal at north")
    assert "south" in get_restore(cluster)["awaited_sites"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sites do not return the receipts after the backup")
def test_restore_recovers_the_uploads_after_the_backup(backed_up_cluster):
    install_next_version(backed_up_cluster)
    complete_restore(backed_up_cluster)
    assert backed_up_cluster.get_site("north")["statistics"]["last_upload_round"] == 6


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a site takes a backup test for a real restore")
def test_site_that_reached_a_backup_test_gets_the_clusters_withdrawal(backed_up_cluster):
    cluster = backed_up_cluster
    cluster.stop_process("north")
    cluster.run_command("nodes", "remove", "c")
    for name in "ab":
        cluster.stop_process(name)
    destroy_replicas(cluster, "c")
    path = cluster.root / "c/coordinator.toml"
    header, *entries = path.read_text().split("[[nodes]]")
    path.write_text(f"{header}[[nodes]]{entries[-1]}")
    cluster.run_command("restore", cluster.root / "backup", *CONFIG, machine="c")
    cluster.start_node("c", "--sole-replica")
    cluster.start_agent("north")

    def has_restore_ended():
        with contextlib.suppress(ConnectionError):
            status, body = cluster.call_node("c", "/v1/status", "cluster/operator")
            return status == 200 and json.loads(body)["state"]["restore"] is None

    wait_until(has_restore_ended, "the report of north to the backup test")
    for name in "ab":
        cluster.start_node(name)
    wait_until(lambda: cluster.run_process("releases", "withdraw").returncode == 0, "the withdrawal")
    deadline = time.monotonic() + 10
    while show_policy(cluster, "north")["has_policy"]:
        if time.monotonic() > deadline:
            pytest.fail("north keeps the withdrawn policy")
        time.sleep(0.5)
