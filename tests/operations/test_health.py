"""`status`, `nodes list`, readiness and the metrics name the same cause."""

import json
import os
import re

import pytest
from deployment import SITES

from tools.fault_test.relay import NetworkManager, list_all_flows
from tools.harness.cluster import find_free_address, wait_until


@pytest.fixture
def network():
    with NetworkManager() as manager:
        yield manager.Network()


def call_while_led(cluster, name, path, expected_kind):
    """No node is ready during an election, which follows a fault of the leader's disk, or while the leader stalls."""
    markers = ["no leader is known", '{kind="not_joined"} 1']
    if expected_kind != "no_quorum":
        markers += ["no contact with a quorum", "cannot connect to the leader", '{kind="no_quorum"} 1']

    def get_reply():
        status, body = cluster.call_node(name, path)
        return None if any(marker in body for marker in markers) else (status, body)

    return wait_until(get_reply, f"a reply to {path} while {name} has a leader")


def check_problem(cluster, name, kind, is_ready):
    message = cluster.wait_for_problem(name, kind)
    for command in (["status"], ["nodes", "list"]):
        assert re.search(f"^{name} .*{re.escape(message[:12])}", cluster.run_process(*command).stdout, re.MULTILINE)
    status, body = call_while_led(cluster, name, "/v1/ready", kind)
    assert (status, bool(body) and message in json.loads(body)["message"]) == (
        (204, False) if is_ready else (503, True)
    )
    metrics = call_while_led(cluster, name, "/metrics", kind)[1]
    assert f'node_problem{{kind="{kind}"}} 1' in metrics and f"node_ready {int(is_ready)}." in metrics
    return message


def test_lost_quorum_is_reported_although_every_node_runs(deployment, network):
    deployment.start_cluster(network=network)
    network.block_flows(list_all_flows(list("abc"), list("abc")))
    check_problem(deployment, "a", "no_quorum", is_ready=False)
    result = deployment.run_process("status")
    assert result.returncode == 1 and result.stdout.count("not ready: no contact with a quorum") == 3
    network.heal_partition(True)
    deployment.wait_for_nodes(3)


def test_followers_that_reach_only_the_leader_report_it_and_still_take_uploads(deployment, network):
    deployment.start_cluster(names="abcde", network=network)
    followers = sorted(set("abcde") - {deployment.wait_for_leader()})
    network.block_flows(list_all_flows(followers, followers))
    for site, follower in zip(SITES, followers, strict=False):
        deployment.add_site(site, f'replica_addresses = ["{deployment.addresses[follower]}"]\n')
    assert check_problem(deployment, followers[0], "unreachable_peers", is_ready=True).startswith("cannot reach")
    deployment.complete_run()


def test_full_and_failing_disks_are_named_while_rounds_wait(fleet):
    with (fleet.root / "a/coordinator.toml").open("a") as config:
        config.write(f"[storage]\nreserved_bytes = {1 << 60}\n")
    fleet.restart_node("a")
    assert "the disk is full" in check_problem(fleet, "a", "disk_full", is_ready=False)
    fleet.start_run(10_000)
    fleet.wait_for_rounds(2)

    staging = fleet.root / "b/data/blobs/staging"
    moved = staging.rename(fleet.root / "b/staging")
    assert "No such file" in check_problem(fleet, "b", "disk_failing", is_ready=False)
    assert "disk_errors_total 0" not in fleet.call_node("b", "/metrics")[1]
    assert "a, b cannot write" in check_problem(fleet, "c", "too_few_disks", is_ready=True)
    moved.rename(staging)
    fleet.wait_for_rounds(2)
    fleet.wait_for_nodes(2)


def test_disk_of_a_worker_does_not_replace_that_of_a_replica(cluster):
    node = f"w={find_free_address()}"
    cluster.run_command("cluster", "create-node", node, "--task", "task", "--worker")
    cluster.copy_node_directory("w")
    cluster.start_node("w")
    cluster.run_command("nodes", "add", node, "--worker")
    for name in "ab":
        with (cluster.root / name / "coordinator.toml").open("a") as config:
            config.write(f"[storage]\nreserved_bytes = {1 << 60}\n")
        cluster.restart_node(name)
        cluster.wait_for_problem(name, "disk_full")
    assert "cannot write" in cluster.wait_for_problem("c", "too_few_disks")


def test_power_losses_beside_a_dead_replica_resume_the_same_run(fleet):
    (fleet.root / "archive").mkdir()
    fleet.run_command("archive", "attach", (fleet.root / "archive").as_uri())
    fleet.start_run(10_000)
    fleet.stop_process("c")
    for names in ["a", "b", "ab"]:
        for name in names:
            fleet.lose_power(name)
        for name in names:
            fleet.start_node(name)
        fleet.wait_for_nodes(2)
        fleet.wait_for_rounds(2)

    fleet.start_node("c")
    fleet.wait_for_nodes(3)
    fleet.stop_process("a")
    fleet.wait_for_rounds(2)
    [run] = fleet.run_command("runs", "list")
    assert (run["status"], run["refused_count"]) == ("running", 0)
    fleet.start_node("a")
    fleet.wait_for_nodes(3)
    fleet.run_command("audit")


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/fuse"), reason="needs root and FUSE")
def test_hung_temporary_directory_of_the_node_delays_no_reference_command(deployment):
    directory = deployment.root / "temporary"
    directory.mkdir()
    # No server answers for this mount, which only the node sees.
    mount_command = 'mount -i -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 hung "$TMPDIR"'
    script = f'exec 9<>/dev/fuse && {mount_command} && exec "$@"'
    deployment.create_cluster(names="a")
    deployment.environments["a"] = {"TMPDIR": str(directory)}
    deployment.command_prefix = ["unshare", "--mount", "sh", "-c", script, "sh"]
    deployment.start_node("a", "--bootstrap")
    deployment.command_prefix = []
    deployment.wait_for_nodes(1)
    deployment.add_site("north")
    deployment.complete_run()
