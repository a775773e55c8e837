"""Revoking keys, rotating the authority, and the files that a node keeps beside its key."""

import http.client
import os
import shutil

import pytest
from deployment import SITES

from tools.harness.cluster import wait_until
from tools.harness.https import create_tls_context


def test_revoked_operator_monitor_and_node_stay_out(fleet):
    assert "cannot revoke itself" in fleet.run_process("keys", "revoke", "operator", "operator").stderr
    shutil.copytree(fleet.root / "cluster/operator", fleet.root / "copied")
    fleet.run_command("cluster", "issue", "second", "--credentials", "cluster/operator")
    assert (fleet.root / "copied/key.pem").read_text() != (fleet.root / "cluster/operator/key.pem").read_text()
    for role, name in [("operator", "operator"), ("monitor", "monitor"), ("node", "c")]:
        fleet.run_command("keys", "revoke", role, name)
    assert fleet.run_command("keys", "list") == ["monitor monitor", "node c", "operator operator"]
    assert "is revoked" in fleet.run_process("status", "--credentials", "copied").stderr
    assert "is revoked" in fleet.run_process("nodes", "add", f"c={fleet.addresses['c']}").stderr
    fleet.complete_run()
    # The run's quorum does not need north.
    path = fleet.root / "north/credentials/revoked.toml"
    wait_until(lambda: path.exists() and "node c" in path.read_text(), "the revocation at north")
    assert fleet.run_process("backup", "backup", "--config", "coordinator.toml", machine="c").returncode == 1
    fleet.run_command("backup", "backup", "--config", "coordinator.toml", machine="a")

    # Without a ledger, the node knows the revocations from its credentials directory.
    for name in "ab":
        fleet.stop_process(name)
    shutil.rmtree(fleet.root / "a/data")
    fleet.start_node("a")
    wait_until(lambda: "recovering" in fleet.run_process("nodes", "list").stdout, "the node's start")
    for credentials in ["copied", "cluster/monitor", "c/credentials"]:
        assert fleet.call_node("a", "/v1/health", credentials)[0] == 403


def rotate_authority(fleet):
    fleet.run_command("cluster", "rotate-authority")
    for name in "abc":
        source = fleet.root / "cluster/nodes" / name / "credentials"
        shutil.copytree(source, fleet.root / name / "credentials", dirs_exist_ok=True)
        fleet.restart_node(name)
    fleet.wait_for_nodes(3)


def test_sites_follow_two_rotations_and_the_replaced_authority_admits_nobody(fleet):
    fleet.start_run(10_000)
    fleet.wait_for_rounds(2)
    shutil.copytree(fleet.root / "cluster", fleet.root / "replaced")
    fleet.stop_process("west")
    for _ in range(2):
        rotate_authority(fleet)
        fleet.wait_for_rounds(2)
    fleet.start_agent("west")
    fleet.add_site("east")
    authority = (fleet.root / "cluster/authority/ca.pem").read_text()
    paths = [fleet.root / name / "credentials/ca.pem" for name in [*SITES, "east"]]
    wait_until(lambda: all(path.read_text() == authority for path in paths), "the new authority at every site")
    merged_count = fleet.get_site("west")["statistics"]["merged_count"]
    wait_until(lambda: fleet.get_site("west")["statistics"]["merged_count"] > merged_count, "an upload from west")
    assert fleet.run_command("audit", "--config", "site.toml", machine="west")["warnings"] == []
    assert [run["status"] for run in fleet.run_command("runs", "list")] == ["running"]

    assert "was replaced" in fleet.run_process("status", "--credentials", "replaced/operator").stderr
    assert fleet.run_process("backup", "backup", "--config", "replaced/nodes/a/coordinator.toml").returncode == 1
    for name in "abc":
        fleet.stop_process(name)
    fleet.start_node("replaced/nodes/a")
    audit = ["audit", "--config", "site.toml"]
    wait_until(lambda: "not a replica of this" in fleet.run_process(*audit, machine="west").stderr, "the refusal")


def test_bootstrap_flag_creates_no_empty_cluster_after_all_disks_are_lost(cluster):
    wait_until(lambda: all((cluster.root / name / "credentials/joined.txt").exists() for name in "abc"), "the markers")
    for name in "abc":
        cluster.stop_process(name)
        shutil.rmtree(cluster.root / name / "data")
    for name in "abc":
        cluster.start_node(name, "--bootstrap")
    for name in "abc":
        cluster.wait_for_problem(name, "not_joined", "`pessimist recover`")
    result = cluster.run_process("status")
    assert result.returncode == 1 and result.stdout.count("`pessimist recover`") == 3


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_enrolment_as_root_leaves_the_credentials_to_the_directorys_owner(cluster):
    cluster.prepare_site("north")
    os.chown(cluster.root / "north", 1234, 1234)
    assert cluster.enrol_site("north").returncode == 0
    directory = cluster.root / "north/credentials"
    assert {path.stat().st_uid for path in [directory, *directory.iterdir()]} == {1234}


def count_open_connections(cluster, credentials, attempt_count):
    context = create_tls_context(cluster.root / credentials)
    connections = [http.client.HTTPSConnection(cluster.addresses["a"], context=context) for _ in range(attempt_count)]

    def is_answered(connection):
        try:
            connection.request("GET", "/v1/ping")
            connection.getresponse().read()
        except OSError:
            return False
        return True

    assert all(map(is_answered, connections))
    open_count = sum(map(is_answered, connections))
    for connection in connections:
        connection.close()
    return open_count


def test_connections_are_limited_for_each_key(cluster):
    cluster.prepare_site("north")
    cluster.enrol_site("north").check_returncode()
    assert cluster.call_node("a", "/v1/versions", "north/credentials")[0] == 200
    assert count_open_connections(cluster, "north/credentials", 80) == 64
    cluster.run_command("sites", "revoke", "north")
    cluster.run_command("keys", "revoke", "monitor", "monitor")
    assert cluster.call_node("a", "/v1/status", "cluster/operator")[0] == 200
    for credentials in ("north/credentials", "cluster/monitor"):
        assert count_open_connections(cluster, credentials, 20) == 4
