"""A policy acts only under a lease that the site obtained since boot."""

import json
import os
import shutil
import subprocess
import tomllib

import pytest
from deployment import DROP_CAPABILITIES, NEW_SENSOR, SITE_CONFIG, TASK
from test_agent_recovery import install_next_version, pause_agent, show_policy
from test_recovery import create_backup, destroy_replicas, get_restore, restore_cluster

from tools.harness.cluster import wait_until


def replay_advice(cluster, *options):
    """Returns the error, or None if the policy was applied."""
    result = cluster.run_process("advise", *(options or ["--config", "site.toml"]), machine="north")
    return result.stderr if result.returncode else None


def test_rebooted_site_keeps_its_policy_and_uses_it_only_after_contact(cluster):
    cluster.add_site("north")
    install_next_version(cluster)
    for name in [*"abc", "north"]:
        cluster.kill_process(name)
    assert replay_advice(cluster) is None

    cluster.reboot_site("north")
    cluster.start_agent("north")
    files = "--policy", "data/released/policy.onnx", "--task", "data/released/task.toml", "logs"
    assert "has no lease" in replay_advice(cluster) and "has no lease" in replay_advice(cluster, *files)
    assert show_policy(cluster)["has_policy"]
    assert "has no lease" in cluster.run_process("policy", "show", machine="north").stdout
    for name in "abc":
        cluster.start_node(name)
    wait_until(lambda: replay_advice(cluster) is None, "the lease")


def test_revoked_site_ends_its_policy_also_after_an_earlier_copy_returns(cluster):
    cluster.add_site("north")
    install_next_version(cluster)
    cluster.stop_process("north")
    shutil.copytree(cluster.root / "north/data", cluster.root / "copy")
    cluster.start_agent("north")
    cluster.run_command("sites", "revoke", "north")
    assert cluster.processes["north"].wait(60) == 77
    assert show_policy(cluster).items() >= {"is_revoked": True, "has_policy": False}.items()
    shutil.copytree(cluster.root / "copy", cluster.root / "north/data", dirs_exist_ok=True)
    assert "revoked" in replay_advice(cluster)
    cluster.reboot_site("north")
    assert "has no lease" in replay_advice(cluster)

    cluster.invite_site("north", SITE_CONFIG)
    cluster.enrol_site("north").check_returncode()
    cluster.start_agent("north")
    wait_until(lambda: replay_advice(cluster) is None, "the policy")


def test_cluster_keeps_a_withdrawal_that_no_disk_of_the_site_could_store(cluster):
    directory = cluster.root / "north"
    cluster.add_site("north")
    install_next_version(cluster)
    cluster.stop_process("north")
    subprocess.run(["chmod", "-R", "a-w", directory], check=True)
    try:
        command = [*DROP_CAPABILITIES, cluster.binary, "policy", "withdraw", "--json"]
        status = json.loads(subprocess.check_output(command, cwd=directory))
    finally:
        subprocess.run(["chmod", "-R", "u+w", directory], check=True)
    assert status.items() >= {"is_hold_confirmed": True, "is_removal_pending": True}.items()
    assert "withdrawn at this plant" in replay_advice(cluster)
    cluster.reboot_site("north")
    cluster.start_agent("north")
    wait_until(lambda: not show_policy(cluster)["has_policy"], "the removal")
    assert cluster.run_command("policy", "resume", machine="north")["has_policy"]
    assert replay_advice(cluster) is None


def test_agent_that_cannot_start_on_a_read_only_disk_ends_the_lease_but_a_second_agent_does_not(cluster):
    directory = cluster.root / "north"
    command = [*DROP_CAPABILITIES, cluster.binary, "site", "--config", "site.toml"]
    cluster.add_site("north")
    install_next_version(cluster)
    with pause_agent(cluster):
        assert "another agent" in subprocess.run(command, cwd=directory, capture_output=True, text=True).stderr
        assert replay_advice(cluster) is None
    cluster.stop_process("north")
    (directory / "data/history.jsonl").chmod(0o400)
    assert subprocess.run(command, cwd=directory).returncode == 1
    assert "has no lease" in replay_advice(cluster)


def test_withdrawal_during_an_outage_is_reported_as_unconfirmed_until_the_agent_has_sent_it(cluster):
    cluster.add_site("north")
    install_next_version(cluster)
    for name in "abc":
        cluster.kill_process(name)
    result = cluster.run_process("policy", "withdraw", machine="north")
    assert result.returncode == 0 and "has not confirmed" in result.stdout, result
    assert not show_policy(cluster)["has_policy"]
    for name in "abc":
        cluster.start_node(name)
    wait_until(lambda: show_policy(cluster)["is_hold_confirmed"], "the confirmation")
    assert show_policy(cluster)["withdrawn_at_ms"]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_new_owner_of_the_data_directory_gets_a_lease_directory_of_its_own(cluster):
    cluster.add_site("north")
    install_next_version(cluster)
    cluster.stop_process("north")
    os.chown(cluster.root / "north/data", 1234, 1234)
    assert "has no lease" in replay_advice(cluster)
    cluster.start_agent("north")
    wait_until(lambda: replay_advice(cluster) is None, "the lease")
    cluster.stop_process("north")
    earlier_directory = cluster.get_lease_directory("north")
    directory = earlier_directory.with_name(earlier_directory.name.removesuffix("0") + "1234")
    assert directory.stat().st_uid == 1234
    shutil.rmtree(directory)


def test_withdrawal_survives_a_recovery_together_with_an_earlier_copy_of_the_site(cluster):
    directory = cluster.root / "north/data"
    for name in ("north", "south"):
        cluster.add_site(name)
    install_next_version(cluster)
    create_backup(cluster)
    cluster.stop_process("north")
    shutil.copytree(directory, cluster.root / "copy")
    assert cluster.run_command("policy", "withdraw", machine="north")["is_hold_confirmed"]
    # The release ends the long poll of south, whose next page has the hold.
    cluster.wait_for_policy("south", cluster.run_command("releases", "create", 2)["release"]["version"])
    destroy_replicas(cluster, "abc")
    shutil.rmtree(directory)
    (cluster.root / "copy").rename(directory)
    cluster.reboot_site("north")
    cluster.start_agent("north")
    restore_cluster(cluster)
    wait_until(lambda: get_restore(cluster) is None, "the end of the recovery")
    wait_until(lambda: "has no lease" not in (replay_advice(cluster) or ""), "the lease")
    assert replay_advice(cluster) is not None and show_policy(cluster)["withdrawn_at_ms"]


def test_earlier_copy_of_a_site_waits_for_a_merge_if_a_recovery_lost_a_later_judgement(cluster):
    def get_finding(name):
        state = json.loads((cluster.root / name / "data/state.json").read_text())
        return next((judgement["finding"] for judgement in reversed(state["judgements"])), None)

    directory = cluster.root / "north/data"
    for name in ("north", "south"):
        cluster.add_site(name)
    install_next_version(cluster)
    create_backup(cluster)
    cluster.stop_process("north")
    shutil.copytree(directory, cluster.root / "copy")
    cluster.start_agent("north")
    cluster.wait_for_policy("south", cluster.complete_run()["released_version"])
    cluster.reboot_site("north")
    destroy_replicas(cluster, "abc")
    shutil.rmtree(directory)
    (cluster.root / "copy").rename(directory)
    restore_cluster(cluster)
    cluster.start_agent("north")
    wait_until(lambda: get_finding("north") == "lost_in_recovery", "the veto")
    wait_until(lambda: show_policy(cluster)["installed"]["verdict"] == "vetoed", "the vetoed policy")
    wait_until(lambda: get_restore(cluster) is None, "the end of the recovery")
    assert get_finding("south") != "lost_in_recovery"
    cluster.complete_run()
    wait_until(lambda: get_finding("north") != "lost_in_recovery", "the end of the veto")


def test_enrol_lists_the_tasks_columns_and_check_log_names_any_other(cluster):
    path, text = cluster.root / "north/site.toml", SITE_CONFIG.partition("shared_columns")[0] + "[limits]\n"
    cluster.prepare_site("north")
    path.write_text(text)
    cluster.enrol_site("north").check_returncode()
    assert path.read_text().endswith(text)
    columns = tomllib.loads(path.read_text())["shared_columns"]
    assert sorted(columns) == ["inflow", "level", "reward", "series", "timestamp"]
    (cluster.root / "wider.toml").write_text(TASK + NEW_SENSOR)
    result = cluster.run_process("check-log", "../wider.toml", "--config", "site.toml", machine="north")
    assert result.returncode != 0 and '"outflow"; to allow that, add it to shared_columns' in result.stderr
    cluster.run_command("check-log", "../task/task.toml", "--config", "site.toml", machine="north")
