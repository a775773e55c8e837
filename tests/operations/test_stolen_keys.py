"""What a copy of a replica's keys can still do after they are replaced."""

import json
import shutil

import pytest
from test_keys import rotate_authority

from tools.harness.cluster import wait_until


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an offline site cannot know of a rotation")
def test_site_that_missed_a_rotation_refuses_a_node_of_the_replaced_authority(fleet):
    fleet.wait_for_policy("west", fleet.complete_run()["released_version"])
    shutil.copytree(fleet.root / "cluster", fleet.root / "replaced")
    fleet.stop_process("west")
    rotate_authority(fleet)
    for name in "abc":
        fleet.stop_process(name)
    fleet.start_node("replaced/nodes/a")
    wait_until(lambda: fleet.run_process("status", "--credentials", "replaced/operator").stdout, "the replaced node")
    stderr = fleet.run_process("audit", "--config", "site.toml", machine="west").stderr
    if "not a replica of this" not in stderr:
        pytest.fail(f"west does not refuse the node of the replaced authority: {stderr}")


def test_revocation_and_rotation_each_add_a_signing_key(fleet):
    def count_signatures():
        fleet.complete_run()
        version = max(entry["manifest"]["version"] for entry in fleet.run_command("versions", "list"))
        page = json.loads(fleet.call_node("a", f"/v1/manifests?from={version}", "cluster/operator")[1])
        # The member holds 64 hexadecimal digits for each key.
        return len(json.loads(page["manifests"][0])["signature"]) / 64

    initial_count = count_signatures()
    assert count_signatures() == initial_count == 1
    rotate_authority(fleet)
    assert count_signatures() == initial_count + 1
    fleet.run_command("keys", "revoke", "node", "c")
    wait_until(lambda: sum(bool(node["member"]) for node in fleet.run_command("nodes", "list")) == 2, "the removal")
    assert count_signatures() == initial_count + 2


def test_rotation_includes_replicas_whose_directories_were_moved(deployment):
    deployment.start_cluster()
    for name in "bc":
        shutil.rmtree(deployment.root / "cluster/nodes" / name)
    rotate_authority(deployment)
    deployment.run_command("cluster", "issue", "b", "--node", "--credentials", "issued")
    expected_key = (deployment.root / "cluster/authority/ca-key.pem").read_text()
    for directory in ["b/credentials", "c/credentials", "issued"]:
        assert (deployment.root / directory / "ca-key.pem").read_text() == expected_key


def test_restore_after_a_rotation_waits_for_a_site_that_enrolled_after_the_backup(deployment):
    config = ("--config", "coordinator.toml")
    deployment.start_cluster()
    deployment.run_command("backup", "../backup", *config, machine="a")
    deployment.add_site("south")
    for name in "abc":
        deployment.lose_power(name)
        shutil.rmtree(deployment.root / name / "data")
    deployment.run_command("cluster", "rotate-authority")
    for name in "abc":
        source = deployment.root / "cluster/nodes" / name / "credentials"
        shutil.copytree(source, deployment.root / name / "credentials", dirs_exist_ok=True)
    deployment.run_command("restore", "../backup", *config, machine="a")
    for name in "abc":
        deployment.start_node(name)
    deployment.wait_for_nodes(3)

    def list_awaited_sites():
        return (deployment.run_command("status")["state"]["restore"] or {}).get("awaited_sites")

    wait_until(lambda: list_awaited_sites() == ["south"], "the restore to wait for south")
    wait_until(lambda: "authority that was replaced" in deployment.read_output("south"), "the refusal of south")
    deployment.run_command("sites", "revoke", "south")
    wait_until(lambda: list_awaited_sites() is None, "the end of the restore")
