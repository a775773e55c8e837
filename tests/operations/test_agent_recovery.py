"""A running agent whose directories, credentials or settings change."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib

import pytest
from deployment import DROP_CAPABILITIES, NEW_SENSOR, SITE_CONFIG, TASK, create_rows, write_log
from test_site_policy import wait_for_latest_release

from tools.harness.cluster import wait_until


def show_policy(cluster, name="north"):
    return cluster.run_command("policy", "show", machine=name)


def install_next_version(cluster):
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])


@contextlib.contextmanager
def pause_agent(cluster, name="north"):
    process = cluster.processes[name]
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


def wait_for_restart(cluster, name="north"):
    wait_until(lambda: cluster.read_output(name).count("starting") == 2, "the restart")


def wait_for_stored_withdrawal(cluster):
    path = cluster.root / "north/data/state.json"
    wait_until(lambda: json.loads(path.read_text())["permitted_versions"] == [], "the stored withdrawal")


def test_running_agent_holds_releases_and_rejoins_after_losing_its_directory(cluster):
    cluster.add_site("north")
    install_next_version(cluster)
    with pause_agent(cluster):
        shutil.rmtree(cluster.root / "north/data")
    wait_for_restart(cluster)
    version = cluster.complete_run()["released_version"]
    wait_until(lambda: (show_policy(cluster)["latest"] or {}).get("version") == version, f"version {version}")
    assert show_policy(cluster).items() >= {"is_held_after_data_loss": True, "has_policy": False}.items()
    assert cluster.run_command("audit", "--config", "site.toml", machine="north")["upload_count"] >= 3
    cluster.run_command("policy", "resume", machine="north")
    cluster.wait_for_policy("north", version)


def test_running_agent_keeps_its_policy_if_its_directory_returns(cluster):
    cluster.add_site("north")
    install_next_version(cluster)
    directory = cluster.root / "north/data"
    directory.rename(cluster.root / "disk")
    # The outage spans several checks of the directory.
    time.sleep(3)
    assert cluster.read_output("north").count("starting") == 1
    (cluster.root / "disk").rename(directory)
    assert show_policy(cluster).items() >= {"is_held": False, "has_policy": True}.items()
    install_next_version(cluster)


def test_earlier_copy_written_over_a_running_agents_directory_does_not_undo_a_withdrawal(cluster):
    cluster.add_site("north")
    install_next_version(cluster)
    directory = cluster.root / "north/data"
    with pause_agent(cluster):
        shutil.copytree(directory, cluster.root / "copy")
    install_next_version(cluster)
    cluster.run_command("policy", "withdraw", machine="north")
    with pause_agent(cluster):
        shutil.copytree(cluster.root / "copy", directory, dirs_exist_ok=True)
    wait_for_restart(cluster)
    wait_for_latest_release(cluster, 2)
    status = show_policy(cluster)
    assert status["withdrawn_at_ms"] and not status["has_policy"]


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize("copied_directory", ["north/data", "north"])
def test_copy_with_the_same_history_does_not_undo_the_plants_withdrawal(cluster, copied_directory, is_held):
    cluster.add_site("north")
    install_next_version(cluster)
    if is_held:
        cluster.run_command("policy", "hold", machine="north")
    with pause_agent(cluster):
        shutil.copytree(cluster.root / copied_directory, cluster.root / "copy")
    cluster.run_command("policy", "withdraw", machine="north")
    with pause_agent(cluster):
        shutil.copytree(cluster.root / "copy", cluster.root / copied_directory, dirs_exist_ok=True)
    wait_until(lambda: not show_policy(cluster)["has_policy"], "the removal")
    status = cluster.run_command("policy", "approve" if is_held else "resume", machine="north")
    assert status.items() >= {"is_held": is_held, "has_policy": True, "withdrawn_at_ms": None}.items()


@pytest.mark.parametrize("copied_directory", ["north/data", "north/data/released"])
def test_copy_does_not_undo_the_alliances_withdrawal_while_the_cluster_is_down(cluster, copied_directory):
    cluster.add_site("north")
    install_next_version(cluster)
    with pause_agent(cluster):
        shutil.copytree(cluster.root / copied_directory, cluster.root / "copy")
    cluster.run_command("releases", "withdraw")
    wait_until(lambda: show_policy(cluster)["latest"]["is_withdrawal"], "the withdrawal")
    for name in "abc":
        cluster.kill_process(name)
    with pause_agent(cluster):
        shutil.copytree(cluster.root / "copy", cluster.root / copied_directory, dirs_exist_ok=True)
    wait_until(lambda: not show_policy(cluster)["has_policy"], "the removal")
    assert not cluster.run_command("policy", "resume", machine="north")["has_policy"]
    wait_for_stored_withdrawal(cluster)


@pytest.mark.parametrize("is_local", [True, False])
def test_advice_ignores_a_withdrawn_policy_that_returns_while_the_agent_is_stopped(cluster, is_local):
    def read_reason():
        advice.stdin.write(json.dumps(next(rows)) + "\n")
        advice.stdin.flush()
        return json.loads(advice.stdout.readline())["reason"]

    directory, rows = cluster.root / "north", iter(create_rows("north"))
    copied_directory = directory / ("data" if is_local else "data/released")
    cluster.add_site("north")
    install_next_version(cluster)
    wait_until(lambda: show_policy(cluster)["latest"], "the record in latest/")
    with pause_agent(cluster):
        shutil.copytree(copied_directory, cluster.root / "copy")
    if is_local:
        cluster.run_command("policy", "withdraw", machine="north")
    else:
        cluster.run_command("releases", "withdraw")
        wait_until(lambda: show_policy(cluster)["latest"]["is_withdrawal"], "the withdrawal")
        wait_for_stored_withdrawal(cluster)
    cluster.stop_process("north")
    command = [cluster.binary, "advise", "--live", "--json", "--config", "site.toml"]
    with subprocess.Popen(command, cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as advice:
        no_policy_reason = read_reason()
        shutil.copytree(cluster.root / "copy", copied_directory, dirs_exist_ok=True)
        assert "was withdrawn" in (withdrawn_reason := read_reason())
        assert "was withdrawn" in cluster.run_process("advise", "--config", "site.toml", machine="north").stderr
        if is_local:
            cluster.run_command("policy", "resume", machine="north")
            assert read_reason() not in (no_policy_reason, withdrawn_reason)


def test_restored_backup_does_not_undo_the_plants_withdrawal(cluster):
    cluster.add_site("north")
    install_next_version(cluster)
    cluster.stop_process("north")
    cluster.run_process("backup", "../backup", "--config", "site.toml", machine="north").check_returncode()
    cluster.run_command("policy", "withdraw", machine="north")
    shutil.rmtree(cluster.root / "north/data")
    cluster.run_process("restore", "../backup", "--config", "site.toml", machine="north").check_returncode()
    assert show_policy(cluster).items() >= {"is_held": True, "has_policy": False}.items()


def test_restore_beside_read_only_credentials_does_not_undo_the_plants_withdrawal(cluster):
    def run_unprivileged(*arguments):
        subprocess.run([*DROP_CAPABILITIES, cluster.binary, *arguments], cwd=directory, check=True)

    directory = cluster.root / "north"
    cluster.add_site("north")
    install_next_version(cluster)
    wait_until(lambda: show_policy(cluster)["latest"], "the record in latest/")
    cluster.stop_process("north")
    (directory / "credentials").chmod(0o500)
    run_unprivileged("backup", "../backup", "--config", "site.toml")
    run_unprivileged("policy", "withdraw")
    shutil.rmtree(directory / "data")
    run_unprivileged("restore", "../backup", "--config", "site.toml")
    assert show_policy(cluster).items() >= {"is_held": True, "has_policy": False}.items()
    run_unprivileged("policy", "resume")
    assert show_policy(cluster).items() >= {"is_held": False, "has_policy": True}.items()


@contextlib.contextmanager
def simulate_unmount(cluster, name="data"):
    directory, disk = cluster.root / "north" / name, cluster.root / f"{name}-disk"
    with pause_agent(cluster):
        directory.rename(disk)
        directory.mkdir()
    yield
    with pause_agent(cluster):
        shutil.rmtree(directory)
        disk.rename(directory)


@pytest.mark.parametrize("command", ["withdraw", "hold"])
def test_command_given_while_the_disk_is_unmounted_applies_when_it_returns(cluster, command):
    cluster.add_site("north")
    install_next_version(cluster)
    with simulate_unmount(cluster):
        cluster.run_command("policy", command, machine="north")
    assert show_policy(cluster)["is_held"]
    wait_until(lambda: show_policy(cluster)["has_policy"] == (command == "hold"), "the command's effect")


def test_withdrawal_fails_if_neither_directory_is_mounted(cluster):
    cluster.add_site("north")
    install_next_version(cluster)
    with simulate_unmount(cluster):
        (cluster.root / "north/credentials").rename(cluster.root / "credentials-disk")
        result = cluster.run_process("policy", "withdraw", machine="north")
    assert result.returncode != 0
    assert "unmounted" in result.stderr


@pytest.mark.parametrize("command", ["withdraw", "hold"])
def test_command_fails_in_two_empty_mount_points(cluster, command):
    cluster.add_site("north")
    install_next_version(cluster)
    with simulate_unmount(cluster), simulate_unmount(cluster, "credentials"):
        results = [cluster.run_process("policy", command, machine="north") for _ in range(2)]
    assert all(result.returncode != 0 and "unmounted" in result.stderr for result in results)
    assert cluster.run_command("policy", command, machine="north")["is_held"]


@pytest.mark.parametrize("command", ["withdraw", "hold"])
def test_command_works_before_the_agents_first_start(cluster, command):
    cluster.prepare_site("north")
    cluster.enrol_site("north").check_returncode()
    (cluster.root / "north/data").mkdir(exist_ok=True)
    assert cluster.run_command("policy", command, machine="north")["is_held"]
    assert not cluster.run_command("policy", "resume", machine="north")["is_held"]


def test_withdrawal_ends_only_while_the_data_directory_is_mounted(cluster):
    def assert_commands_fail(*commands):
        for command in commands:
            arguments = [*DROP_CAPABILITIES, cluster.binary, "policy", command]
            result = subprocess.run(arguments, cwd=cluster.root / "north", text=True, capture_output=True)
            assert result.returncode != 0 and "unmounted" in result.stderr, (command, result.stderr)

    cluster.add_site("north")
    install_next_version(cluster)
    wait_until(lambda: show_policy(cluster)["latest"], "the record in latest/")
    cluster.run_command("policy", "withdraw", machine="north")
    with simulate_unmount(cluster):
        assert_commands_fail("resume", "approve")
    assert show_policy(cluster).items() >= {"is_held": True, "has_policy": False}.items()
    assert (
        cluster.run_command("policy", "resume", machine="north").items()
        >= {"is_held": False, "has_policy": True}.items()
    )


def test_earlier_copies_of_both_directories_do_not_undo_the_plants_withdrawal(cluster):
    cluster.add_site("north")
    install_next_version(cluster)
    wait_until(lambda: show_policy(cluster)["latest"], "the record in latest/")
    cluster.stop_process("north")
    shutil.copytree(cluster.root / "north", cluster.root / "copy")
    cluster.run_command("policy", "withdraw", machine="north")
    cluster.start_agent("north")
    cluster.run_command("releases", "create", 2)
    wait_for_latest_release(cluster, 2)
    cluster.stop_process("north")
    shutil.rmtree(cluster.root / "north")
    (cluster.root / "copy").rename(cluster.root / "north")
    cluster.reboot_site("north")
    assert "has no lease" in cluster.run_process("advise", "--config", "site.toml", machine="north").stderr
    cluster.start_agent("north")
    wait_for_latest_release(cluster, 2)
    if show_policy(cluster)["has_policy"]:
        pytest.fail("the plant has a policy after its withdrawal")


def test_earlier_copy_of_a_stopped_agents_directory_does_not_undo_the_alliances_withdrawal(cluster):
    def read_advice():
        command = [cluster.binary, "advise", "--live", "--json", "--config", "site.toml"]
        line = json.dumps(next(iter(create_rows("north")))) + "\n"
        output = subprocess.check_output(command, cwd=cluster.root / "north", input=line, text=True)
        return json.loads(output)

    directory = cluster.root / "north/data"
    cluster.add_site("north")
    install_next_version(cluster)
    wait_until(lambda: show_policy(cluster)["latest"], "the record in latest/")
    cluster.stop_process("north")
    shutil.copytree(directory, cluster.root / "copy")
    cluster.start_agent("north")
    cluster.run_command("releases", "withdraw")
    wait_for_stored_withdrawal(cluster)
    wait_until(lambda: not show_policy(cluster)["has_policy"], "the removal")
    cluster.stop_process("north")
    shutil.rmtree(directory)
    (cluster.root / "copy").rename(directory)
    advice = read_advice()
    assert advice["setpoints"] is None and "was withdrawn" in advice["reason"], advice


@pytest.mark.parametrize(
    ("read_only_path", "is_agent_killed"),
    [("north/data", False), ("north", False), ("north", True)],
)
def test_alliances_withdrawal_applies_while_the_data_directory_is_read_only(cluster, read_only_path, is_agent_killed):
    directory = cluster.root / read_only_path
    cluster.command_prefix = DROP_CAPABILITIES
    cluster.add_site("north")
    install_next_version(cluster)
    wait_until(lambda: show_policy(cluster)["latest"], "the record in latest/")
    with pause_agent(cluster):
        subprocess.run(["chmod", "-R", "a-w", directory], check=True)
    try:
        cluster.run_command("releases", "withdraw")
        cluster.wait_for_health("north", "problem", lambda problem: "release 2" in (problem or ""))
        # The agent logs this after it has tried both directories.
        wait_until(lambda: "policy.onnx: Permission denied" in cluster.read_output("north"), "the failed removal")
        cluster.wait_for_health("north", "adoption", lambda adoption: adoption == "no_policy")
        if is_agent_killed:
            cluster.kill_process("north")
        if not show_policy(cluster)["is_removal_pending"]:
            pytest.fail("the plant has a policy after the agent received its withdrawal")
        assert cluster.run_process("policy", "show", machine="north").stdout.startswith("The policy was withdrawn")
        assert "was withdrawn" in cluster.run_process("advise", "--config", "site.toml", machine="north").stderr
    finally:
        subprocess.run(["chmod", "-R", "u+w", directory], check=True)
    if is_agent_killed:
        cluster.start_agent("north")
    wait_until(lambda: not show_policy(cluster)["has_policy"], "the removal")


def test_alliances_withdrawal_outlasts_a_long_outage_of_the_site_directory(cluster):
    cluster.add_site("north")
    install_next_version(cluster)
    directory, disk = cluster.root / "north", cluster.root / "disk"
    disk.mkdir()
    with pause_agent(cluster):
        for path in list(directory.iterdir()):
            path.rename(disk / path.name)
    cluster.run_command("releases", "withdraw")
    # The outage exceeds the 30 s after which a missing data_directory causes a restart.
    time.sleep(35)
    for name in "abc":
        cluster.kill_process(name)
    with pause_agent(cluster):
        for path in list(disk.iterdir()):
            path.rename(directory / path.name)
    wait_until(lambda: not show_policy(cluster)["has_policy"], "the removal")


def test_restart_waits_until_site_toml_is_valid(cluster):
    cluster.add_site("north")
    directory = cluster.root / "north"
    cluster.wait_for_health("north", "transition_count")
    text = (directory / "site.toml").read_text()
    (directory / "site.toml").write_text(text + "limits.inflow = {")
    shutil.copy(directory / "data/history.jsonl", directory / "copy.jsonl")
    (directory / "copy.jsonl").replace(directory / "data/history.jsonl")
    wait_until(lambda: "site.toml" in cluster.read_output("north").partition("restarts")[2], "the config's error")
    (directory / "site.toml").write_text(text)
    wait_until(
        lambda: cluster.processes["north"].poll() or cluster.read_output("north").count("starting") == 2, "an end"
    )
    assert cluster.processes["north"].poll() is None


def test_running_agent_continues_the_history_in_a_copy_of_its_directory(cluster):
    cluster.add_site("north")
    directory = cluster.root / "north"
    cluster.wait_for_health("north", "transition_count")
    # A single rename replaces the file, as it does when the directory is a link to another disk.
    shutil.copy(directory / "data/history.jsonl", directory / "copy.jsonl")
    (directory / "copy.jsonl").replace(directory / "data/history.jsonl")
    wait_for_restart(cluster)
    install_next_version(cluster)
    assert '"manifest"' in (directory / "data/history.jsonl").read_text()


@pytest.mark.parametrize("is_connected", [True, False])
def test_running_agent_uses_a_new_enrolment(cluster, is_connected):
    cluster.add_site("north")
    install_next_version(cluster)
    if not is_connected:
        # Like an expired certificate, this keeps the agent from hearing that its key is invalid.
        cluster.stop_process("north")
        (cluster.root / "north.log").unlink()
        replicas = 'format_version = 1\naddresses = ["127.0.0.1:port"]\n'
        (cluster.root / "north/credentials/replicas.toml").write_text(replicas)
        cluster.start_agent("north")
        wait_until(lambda: "no replica answered" in cluster.read_output("north"), "the failed poll")
    cluster.invite_site("north", SITE_CONFIG)
    cluster.enrol_site("north").check_returncode()
    wait_for_restart(cluster)
    assert show_policy(cluster)["has_policy"]
    cluster.run_command("releases", "withdraw")
    wait_until(lambda: not show_policy(cluster)["has_policy"], "the withdrawal")


def test_replica_addresses_never_replace_the_announced_list(cluster):
    def read_stored_addresses():
        return sorted(tomllib.loads(path.read_text())["addresses"])

    path, expected = cluster.root / "north/credentials/replicas.toml", sorted(cluster.addresses.values())
    cluster.prepare_site("north", f"replica_addresses = {json.dumps(expected[:1])}\n")
    cluster.enrol_site("north").check_returncode()
    assert read_stored_addresses() == expected
    cluster.run_process("audit", "--config", "site.toml", machine="north")
    assert read_stored_addresses() == expected
    # Release 0.2.0 left the override in the file.
    path.write_text(f"format_version = 1\naddresses = {json.dumps(expected[:1])}\n")
    cluster.start_agent("north")
    wait_until(lambda: read_stored_addresses() == expected, "the announced addresses")


def test_release_is_installed_when_the_logs_permissions_are_corrected(cluster):
    cluster.command_prefix = DROP_CAPABILITIES
    cluster.add_site("north")
    version = cluster.complete_run()["released_version"]
    cluster.wait_for_policy("north", version)
    log_path = cluster.root / "north/logs/log.csv"
    log_path.chmod(0)
    log_path.touch()
    cluster.run_command("releases", "create", version - 1)
    wait_until(lambda: not show_policy(cluster)["has_policy"], "the failed derivation")
    assert "unreadable" in cluster.wait_for_health("north", "problem")
    log_path.chmod(0o644)
    wait_until(lambda: show_policy(cluster)["has_policy"], "the policy")
    cluster.wait_for_health("north", "problem", lambda problem: problem is None)


def rename_columns(rows, **names):
    return [{names.get(name, name): value for name, value in row.items()} for row in rows]


def test_tag_for_the_next_task_keeps_the_installed_policy_and_a_rollback_working(cluster):
    cluster.add_site("north")
    version = cluster.complete_run()["released_version"]
    cluster.wait_for_policy("north", version)
    directory = cluster.root / "north"
    cluster.stop_process("north")
    write_log(directory / "logs/log.csv", rename_columns(create_rows("north"), outflow="FT101"))
    (directory / "site.toml").write_text(SITE_CONFIG + 'format.columns.outflow = "FT101"\n')
    assert "format.columns has" in cluster.run_process("advise", "--config", "site.toml", machine="north").stderr
    (cluster.root / "next.toml").write_text(TASK + NEW_SENSOR)
    cluster.run_command("check-log", "../next.toml", "--config", "site.toml", machine="north")
    cluster.run_process("advise", "--config", "site.toml", machine="north").check_returncode()

    cluster.start_agent("north")
    cluster.run_command("releases", "hold")
    next_version = cluster.start_run(3, "--task", "next.toml", "--wait")["best"]["version"]
    cluster.run_command("releases", "create", next_version)
    cluster.wait_for_policy("north", next_version)
    cluster.run_command("releases", "rollback")
    wait_until(lambda: show_policy(cluster)["latest"]["release"] == 3, "the rollback")
    cluster.wait_for_policy("north", version)
    cluster.complete_run()


def test_trial_amplitude_for_the_next_task_keeps_live_advice_working(cluster):
    def run_live_advice():
        command = [cluster.binary, "advise", "--live", "--config", "site.toml"]
        rows = "".join((directory / "logs/log.csv").read_text().splitlines(keepends=True)[:5])
        return subprocess.run(command, cwd=directory, input=rows, text=True, capture_output=True)

    cluster.add_site("north", "trial.amplitude = { inflow = 10, outflow = 10 }\n")
    install_next_version(cluster)
    directory = cluster.root / "north"
    assert 'trial.amplitude has "outflow"' in run_live_advice().stderr
    (directory / "next.toml").write_text(TASK + NEW_SENSOR.replace("observations", "actions"))
    cluster.run_command("check-log", "next.toml", "--config", "site.toml", machine="north")
    run_live_advice().check_returncode()


@pytest.mark.parametrize("is_log_renamed", [True, False])
def test_released_policy_follows_the_column_names_of_a_later_run(cluster, is_log_renamed):
    def wait_for_derivation():
        checked_at_ms = show_policy(cluster)["latest"]["checked_at_ms"]
        cluster.start_agent("north")
        wait_until(lambda: show_policy(cluster)["latest"]["checked_at_ms"] > checked_at_ms, "a derivation")

    cluster.prepare_site("north")
    directory, renamed_task = cluster.root / "north", TASK.replace('reward = "reward"', 'reward = "net"')
    (directory / "site.toml").write_text(SITE_CONFIG.replace('"reward"', '"reward", "net"'))
    cluster.enrol_site("north").check_returncode()
    cluster.start_agent("north")
    install_next_version(cluster)
    cluster.run_command("releases", "hold")
    write_log(directory / "logs/log.csv", rename_columns(create_rows("north"), reward="net"))
    write_log(cluster.root / "task/reference.csv", rename_columns(create_rows("reference"), reward="net"))
    cluster.activate_task({"task.toml": renamed_task})
    (cluster.root / "renamed.toml").write_text(renamed_task)
    assert cluster.start_run(3, "--task", "renamed.toml", "--wait")["published_count"] == 3
    cluster.stop_process("north")
    if not is_log_renamed:
        write_log(directory / "logs/log.csv", create_rows("north"))
    wait_for_derivation()
    assert show_policy(cluster)["latest"]["problem"] is None
    assert (directory / "data/released/task.toml").read_text() == (renamed_task if is_log_renamed else TASK)
    cluster.run_process("advise", "--config", "site.toml", machine="north").check_returncode()


@pytest.mark.parametrize(
    ("series_column", "series_names", "extra_config"),
    [
        ("loop", "ab", ""),
        ("loop", "a", ""),
        ("loop", "ab", "format.series_from_file_name = true"),
        ("series", "ab", ""),
    ],
)
def test_released_policy_follows_a_renamed_series_column(cluster, series_column, series_names, extra_config):
    def write_series(column):
        rows = [row | {"series": name} for name in series_names for row in create_rows(name)]
        write_log(directory / "logs/log.csv", rename_columns(rows, series=column))

    directory, renamed_task = cluster.root / "north", TASK.replace('series = "series"', 'series = "loop"')
    cluster.add_site("north")
    install_next_version(cluster)
    cluster.run_command("releases", "hold")
    cluster.stop_process("north")
    write_series("loop")
    (directory / "site.toml").write_text(SITE_CONFIG.replace('"series"', '"loop"') + extra_config)
    cluster.start_agent("north")
    (cluster.root / "renamed.toml").write_text(renamed_task)
    assert cluster.start_run(3, "--task", "renamed.toml", "--wait")["published_count"] == 3
    cluster.stop_process("north")
    write_series(series_column)
    checked_at_ms = show_policy(cluster)["latest"]["checked_at_ms"]
    cluster.start_agent("north")
    wait_until(lambda: show_policy(cluster)["latest"]["checked_at_ms"] > checked_at_ms, "a derivation")
    assert show_policy(cluster)["latest"]["problem"] is None
    assert (directory / "data/released/task.toml").read_text() == (renamed_task if series_column == "loop" else TASK)


def test_rollback_restores_the_reward_column_of_its_release(cluster):
    def add_cost(rows):
        return [row | {"cost": -float(row["reward"])} for row in rows]

    cluster.prepare_site("north")
    directory = cluster.root / "north"
    (directory / "site.toml").write_text(SITE_CONFIG.replace('"reward"', '"reward", "cost"'))
    write_log(directory / "logs/log.csv", add_cost(create_rows("north")))
    write_log(cluster.root / "task/reference.csv", add_cost(create_rows("reference")))
    cluster.activate_task({})
    cluster.enrol_site("north").check_returncode()
    cluster.start_agent("north")
    version = cluster.complete_run()["released_version"]
    cluster.wait_for_policy("north", version)
    cluster.run_command("releases", "hold")
    (cluster.root / "next.toml").write_text(TASK.replace('reward = "reward"', 'reward = "cost"'))
    next_version = version + cluster.start_run(3, "--task", "next.toml", "--wait")["published_count"]
    cluster.run_command("releases", "create", next_version)
    cluster.wait_for_policy("north", next_version)
    cluster.run_command("releases", "rollback")
    cluster.wait_for_policy("north", version)
    assert (directory / "data/released/task.toml").read_text() == TASK


def test_killed_agent_resumes_although_its_log_has_grown(cluster):
    cluster.add_site("north")
    cluster.start_run(10_000)
    for first_row in [600, 610]:
        cluster.wait_for_rounds(3)
        write_log(cluster.root / f"north/logs/{first_row}.csv", create_rows("new", row_count=10, first_row=first_row))
        cluster.kill_process("north")
        cluster.start_agent("north")
    cluster.wait_for_rounds(3)
    assert cluster.read_output("north").count("resumed the learner's state") == 2


def test_agent_repeats_a_round_whose_upload_could_not_be_stored(cluster):
    cluster.add_site("north")
    wait_until(lambda: cluster.get_site("north")["health"], "the first heartbeat")
    path = cluster.root / "north/data/outbox-consent.json"
    path.mkdir()
    cluster.start_run(1)
    cluster.wait_for_health("north", "problem", lambda problem: path.name in (problem or ""))
    path.rmdir()
    wait_until(lambda: cluster.run_command("runs", "list")[0]["status"] == "completed", "the end of the run")
    cluster.wait_for_receipts("north", 1)
    assert cluster.run_command("audit", "--config", "site.toml", machine="north")["upload_count"] == 1
