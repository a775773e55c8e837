"""A plant's PC that is replaced, loses its data, or is cloned."""

import json
import shutil

import pytest
from deployment import NEW_SENSOR, TASK, create_rows, write_log

from tools.harness.cluster import wait_until

CONFIG = ("--config", "site.toml")
STATE_FORMAT_VERSIONS = {"trial": 2, "supervisor": 1}


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file() and path.name != "site.token")
    return {path.relative_to(directory): (path.read_bytes(), path.stat().st_mode) for path in paths}


def show_policy(cluster):
    return cluster.run_command("policy", "show", machine="north")


def get_error(cluster, *arguments):
    result = cluster.run_process(*arguments, *CONFIG, machine="north")
    assert result.returncode == 1
    return result.stderr


def test_new_pc_continues_from_a_backup_with_every_file(cluster):
    directory = cluster.root / "north"
    cluster.add_site("north", '[control.opc_ua]\nserver_certificate = "pki/server.der"\n')
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    cluster.run_command("backup", "../backup", *CONFIG, machine="north")
    cluster.run_command("policy", "hold", machine="north")
    cluster.stop_process("north")
    write_log(directory / "data/recorded/päivä.csv", create_rows("today", first_row=600))
    for name in ["data/released/policy.trial.lock", "data/control/state", "pki/server.der"]:
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_text(name)
    assert cluster.run_command("backup", "../backup", *CONFIG, machine="north")["omitted_paths"] == []
    assert (cluster.root / "backup/site.zip").stat().st_mode & 0o077 == 0
    expected = read_files(directory)
    shutil.rmtree(directory)
    directory.mkdir()

    cluster.run_command("restore", "../backup", *CONFIG, machine="north")
    assert read_files(directory) == expected
    cluster.start_agent("north")
    cluster.complete_run()
    wait_until(lambda: show_policy(cluster)["latest"]["release"] == 2, "release 2")
    assert show_policy(cluster)["installed"]["release"] == 1
    assert cluster.run_command("audit", *CONFIG, machine="north")["upload_count"] == 6


def test_backup_and_restore_replace_nothing_that_cannot_be_recovered(cluster):
    directory = cluster.root / "north"
    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    cluster.stop_process("north")
    cluster.run_command("backup", "../backup", *CONFIG, machine="north")
    assert "must be outside" in get_error(cluster, "backup", "data/backup")
    assert "is not empty" in get_error(cluster, "restore", "../backup")
    assert "is not the backup of a site" in get_error(cluster, "restore", "logs")

    shutil.rmtree(directory / "data")
    cluster.start_agent("north")
    wait_until(lambda: show_policy(cluster)["latest"], "the release")
    cluster.stop_process("north")
    assert "has a history that data_directory lacks" in get_error(cluster, "backup", "../backup")

    shutil.rmtree(directory / "data")
    archive = bytearray((cluster.root / "backup/site.zip").read_bytes())
    middle = len(archive) // 2
    archive[middle : middle + 500] = bytes(500)
    (cluster.root / "backup/site.zip").write_bytes(archive)
    assert "cannot read ../backup/site.zip" in get_error(cluster, "restore", "../backup")
    assert not (directory / "data").exists()


def test_backup_keeps_logs_whose_link_has_lost_its_target(deployment):
    deployment.start_cluster(names="a")
    deployment.prepare_site("north")
    deployment.enrol_site("north").check_returncode()
    (deployment.root / "north/data").mkdir(exist_ok=True)
    (deployment.root / "disk").mkdir()
    (deployment.root / "disk/2023.csv").write_text("rows")
    (deployment.root / "north/logs/history").symlink_to(deployment.root / "disk")
    deployment.run_command("backup", "../backup", *CONFIG, machine="north")
    expected = read_files(deployment.root / "backup")
    shutil.rmtree(deployment.root / "disk")
    assert (
        "logs/history, which is now missing"
        in deployment.run_process("backup", "../backup", *CONFIG, machine="north").stderr
    )
    assert read_files(deployment.root / "backup") == expected


@pytest.mark.parametrize("data_directory", ["data", "."])
def test_backup_with_unusual_paths_is_restored(deployment, data_directory):
    directory = deployment.root / "north"
    deployment.start_cluster(names="a")
    deployment.prepare_site("north")
    (directory / "site.toml").write_text((directory / "site.toml").read_text().replace('"data"', f'"{data_directory}"'))
    deployment.enrol_site("north").check_returncode()
    (directory / data_directory).mkdir(exist_ok=True)
    for name in ["2023\\11.csv", "a:2024.csv"]:
        (directory / "logs" / name).write_text(name)
    (directory / "logs/link.csv").symlink_to("missing.csv")
    for _ in range(2):
        deployment.run_command("backup", "../backup", *CONFIG, machine="north")
    expected = read_files(directory)
    shutil.rmtree(directory)
    directory.mkdir()
    deployment.run_command("restore", "../backup", *CONFIG, machine="north")
    assert read_files(directory) == expected


def test_lost_data_directory_drops_neither_the_hold_nor_the_consent(cluster):
    directory = cluster.root / "north"
    cluster.prepare_site("north")
    (directory / "site.toml").write_text((directory / "site.toml").read_text().split("shared_columns")[0])
    cluster.enrol_site("north").check_returncode()
    cluster.start_agent("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    consent = (directory / "data/cost-columns.json").read_text()
    cluster.run_command("policy", "withdraw", machine="north")
    cluster.stop_process("north")
    shutil.rmtree(directory / "data")

    (cluster.root / "wider.toml").write_text(TASK + NEW_SENSOR)
    cluster.start_run(3, "--task", "wider.toml")
    cluster.start_agent("north")
    assert "outflow" in cluster.wait_for_health("north", "problem")
    wait_until((directory / "data/cost-columns.json").exists, "the cost columns")
    assert (directory / "data/cost-columns.json").read_text() == consent
    wait_until(lambda: show_policy(cluster)["latest"], "the release")
    assert show_policy(cluster).items() >= {"is_held_after_data_loss": True, "has_policy": False}.items()
    assert cluster.run_command("policy", "resume", machine="north")["has_policy"]


def test_two_agents_with_one_identity_are_reported(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    cluster.stop_process("north")
    shutil.copytree(cluster.root / "north", cluster.root / "clone")
    cluster.start_agent("north")
    cluster.complete_run()
    assert not cluster.get_site("north")["has_duplicate_agents"]
    cluster.start_agent("clone")
    wait_until(lambda: cluster.get_site("north")["has_duplicate_agents"], "the duplicate")
    warning = "two agents use one identity"
    wait_until(lambda: warning in cluster.read_output("clone"), "the clone's warning")
    write_log(cluster.root / "clone/logs/log.csv", create_rows("clone"))
    cluster.complete_run()
    wait_until(lambda: "".join(map(cluster.read_output, ["north", "clone"])).count(warning) > 1, "another warning")


def test_backup_is_not_replaced_after_part_of_the_site_is_lost(cluster):
    directory = cluster.root / "north"
    cluster.prepare_site("north", '[control.opc_ua]\nserver_certificate = "server.der"\n')
    cluster.enrol_site("north").check_returncode()
    write_log(directory / "data/recorded/today.csv", create_rows("today"))
    (directory / "data/released").mkdir()
    for name in ["data/released/policy.trial.json", "server.der"]:
        (directory / name).write_text(name)
    cluster.run_command("backup", "../backup", *CONFIG, machine="north")
    archive = (cluster.root / "backup/site.zip").read_bytes()

    for name, expected in [
        ("logs", "cannot read"),
        ("logs/log.csv", "missing or empty"),
        ("server.der", "missing or empty"),
        ("data/recorded", "has rows that"),
        ("data/released", "the trial's state"),
    ]:
        (directory / name).rename(cluster.root / "lost")
        assert expected in get_error(cluster, "backup", "../backup")
        (cluster.root / "lost").rename(directory / name)
    write_log(directory / "data/recorded/today.csv", create_rows("today", row_count=10))
    assert "has rows that" in get_error(cluster, "backup", "../backup")
    assert (cluster.root / "backup/site.zip").read_bytes() == archive

    write_log(directory / "data/recorded/today.csv", create_rows("today", row_count=700))
    (directory / "logs/log.csv").rename(directory / "logs/export.csv")
    cluster.run_command("backup", "../backup", *CONFIG, machine="north")


def test_restore_writes_an_empty_log_directory_and_the_task_of_control(cluster):
    directory = cluster.root / "north"
    cluster.prepare_site("north")
    cluster.enrol_site("north").check_returncode()
    (directory / "logs/log.csv").unlink()
    (directory / "task.toml").write_text(TASK)
    write_log(directory / "data/recorded/today.csv", create_rows("today"))
    cluster.run_command("backup", "../backup", *CONFIG, machine="north")
    shutil.rmtree(directory)
    directory.mkdir()
    cluster.run_command("restore", "../backup", *CONFIG, machine="north")
    assert (directory / "logs").is_dir() and (directory / "task.toml").read_text() == TASK


def test_site_without_an_upload_notices_a_lost_data_directory(cluster):
    cluster.add_site("south")
    version = cluster.complete_run()["released_version"]
    cluster.add_site("north")
    cluster.wait_for_policy("north", version)
    cluster.run_command("policy", "withdraw", machine="north")
    cluster.stop_process("north")
    cluster.run_command("backup", "../backup", *CONFIG, machine="north")
    shutil.rmtree(cluster.root / "north/data")

    cluster.start_agent("north")
    wait_until(lambda: show_policy(cluster)["latest"], "the release")
    assert show_policy(cluster).items() >= {"is_held_after_data_loss": True, "has_policy": False}.items()
    assert "an earlier data_directory" in get_error(cluster, "backup", "../backup")


@pytest.mark.parametrize("is_outdated", [True, False])
def test_lost_receipts_and_a_torn_outbox_keep_the_policy(cluster, is_outdated):
    directory = cluster.root / "north/data"
    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    cluster.stop_process("north")
    if is_outdated:
        shutil.copytree(directory, cluster.root / "copy")
        cluster.start_agent("north")
        cluster.complete_run()
        cluster.stop_process("north")
        shutil.rmtree(directory)
        (cluster.root / "copy").rename(directory)
    # A power loss can drop receipts, which have no fsync.
    history_path, outbox_path = directory / "history.jsonl", directory / "outbox.bin"
    lines = history_path.read_text().splitlines(keepends=True)
    history_path.write_text("".join(line for line in lines if not line.startswith('{"upload"')))
    outbox_path.write_bytes(outbox_path.read_bytes()[:-1])
    cluster.start_agent("north")
    wait_until(lambda: '{"upload"' in history_path.read_text(), "the receipt")
    cluster.wait_for_policy("north", cluster.run_command("releases", "list")[0]["version"])
    assert not show_policy(cluster)["is_held"]


def test_outdated_backup_does_not_return_a_withdrawn_policy(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    wait_until(lambda: show_policy(cluster)["latest"], "release 1")
    assert show_policy(cluster)["has_policy"]
    cluster.stop_process("north")
    cluster.run_command("backup", "../backup", *CONFIG, machine="north")
    cluster.run_command("policy", "withdraw", machine="north")
    cluster.start_agent("north")
    cluster.complete_run()
    cluster.stop_process("north")
    shutil.rmtree(cluster.root / "north/data")

    cluster.reboot_site("north")
    cluster.run_command("restore", "../backup", *CONFIG, machine="north")
    assert "has no lease" in show_policy(cluster)["lease_problem"]
    cluster.start_agent("north")
    wait_until(lambda: show_policy(cluster)["latest"]["release"] == 2, "release 2")
    status = show_policy(cluster)
    assert status["withdrawn_at_ms"] and not status["has_policy"]


@pytest.mark.parametrize("kind", ["trial", "supervisor"])
def test_backup_is_not_replaced_after_a_state_was_damaged_or_started_anew(cluster, kind):
    def write_state(indexes):
        schedule = {"site_id": "north", "block_microseconds": 1000}
        states = {
            "trial": {"task_hash": "", "schedule": schedule, "step_microseconds": 1, "observations": []}
            | {"series": {"": {"blocks": dict.fromkeys(indexes, 2), "fallback_count": 0}}},
            "supervisor": {"task_hash": "", "policy_origin": {}, "series": {}}
            | {"sensor_history": {"reported_columns": [], "sensors": {}}}
            | {"advised_periods": {"": [{"start": 10 * index, "end": 10 * index + 5} for index in indexes]}},
        }
        path.write_text(json.dumps({"format_version": STATE_FORMAT_VERSIONS[kind]} | states[kind]))

    cluster.prepare_site("north")
    cluster.enrol_site("north").check_returncode()
    path = cluster.root / f"north/data/released/policy.{kind}.json"
    path.parent.mkdir(parents=True)
    write_state([1, 2])
    cluster.run_command("backup", "../backup", *CONFIG, machine="north")
    path.write_bytes(bytes(100))
    assert f"the {kind}'s state" in get_error(cluster, "backup", "../backup")
    write_state([3])
    assert f"the {kind}'s state" in get_error(cluster, "backup", "../backup")
    write_state([1, 2, 3])
    cluster.run_command("backup", "../backup", *CONFIG, machine="north")


def create_shared_backup(cluster):
    """Release 0.4.0 let a site begin its backups in the cluster's backup directory. Both still update such a one."""
    cluster.run_command("backup", "../backup", "--config", "coordinator.toml", machine="a")
    assert "holds a cluster's backup" in get_error(cluster, "backup", "../backup")
    assert not (cluster.root / "backup/site.zip").exists()
    cluster.run_command("backup", "../site-backup", *CONFIG, machine="north")
    shutil.move(cluster.root / "site-backup/site.zip", cluster.root / "backup")
    for machine, config in (("a", "coordinator.toml"), ("north", "site.toml")):
        cluster.run_command("backup", "../backup", "--config", config, machine=machine)


def test_directory_with_backups_of_a_cluster_and_a_site_restores_both(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    create_shared_backup(cluster)
    cluster.kill_processes()
    for machine in ("a", "north"):
        shutil.rmtree(cluster.root / machine / "data")
    assert cluster.run_command("recover", "backup")["epoch"] > 0
    assert cluster.run_command("restore", "../backup", *CONFIG, machine="north")["site"] == "north"


def test_refused_restore_writes_no_config(cluster):
    cluster.prepare_site("north")
    cluster.enrol_site("north").check_returncode()
    write_log(cluster.root / "north/data/recorded/today.csv", create_rows("today"))
    cluster.run_command("backup", "../backup", *CONFIG, machine="north")
    (cluster.root / "north/site.toml").unlink()
    assert "is not empty" in get_error(cluster, "restore", "../backup")
    assert not (cluster.root / "north/site.toml").exists()
    (cluster.root / "north/site.toml").symlink_to("unmounted/site.toml")
    assert "site.toml" in get_error(cluster, "restore", "../backup")
    assert (cluster.root / "north/site.toml").is_symlink()


def test_absent_config_of_a_replica_does_not_select_the_backup_of_a_site(cluster):
    cluster.prepare_site("north")
    cluster.enrol_site("north").check_returncode()
    create_shared_backup(cluster)
    directory = cluster.root / "new"
    directory.mkdir()
    result = cluster.run_process("restore", "../backup", "--config", "coordinator.toml", machine="new")
    assert result.returncode == 1 and "coordinator.toml does not exist" in result.stderr
    assert list(directory.iterdir()) == []
    assert cluster.run_command("restore", "../backup", *CONFIG, machine="new")["site"] == "north"


def test_backup_into_another_sites_directory_names_that_site(deployment):
    deployment.start_cluster(names="a")
    for name in ("south", "north"):
        deployment.prepare_site(name)
        deployment.enrol_site(name).check_returncode()
        (deployment.root / name / "data").mkdir(exist_ok=True)
    deployment.run_command("backup", "../backup", *CONFIG, machine="south")
    assert "the backup of the site south, not north" in get_error(deployment, "backup", "../backup")
