"""What a copy of a replica's keys can still do after they are replaced."""

import shutil

from open_bugs import assert_bug_is_fixed, expect_open_bug
from test_keys import rotate_authority
from test_recovery import REPLICAS, create_backup, destroy_replicas, get_restore, restore_cluster

from tools.harness.cluster import wait_until


@expect_open_bug("replaced-authority-at-offline-site")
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
    address = fleet.addresses["a"]
    assert f"{address}: " in stderr and f"{address}: connection refused" not in stderr, stderr
    assert_bug_is_fixed("not a replica of this" in stderr, f"west trusts the replaced authority: {stderr}")


def test_rotation_includes_replicas_whose_directories_were_moved(deployment):
    deployment.start_cluster()
    for name in "bc":
        shutil.rmtree(deployment.root / "cluster/nodes" / name)
    rotate_authority(deployment)
    deployment.run_command("cluster", "issue", "b", "--node", "--credentials", "issued")
    expected_key = (deployment.root / "cluster/authority/ca-key.pem").read_text()
    for directory in ["b/credentials", "c/credentials", "issued"]:
        assert (deployment.root / directory / "ca-key.pem").read_text() == expected_key


def test_recovery_after_a_rotation_keeps_a_site_that_enrolled_after_the_backup(cluster):
    create_backup(cluster)
    rotate_authority(cluster)
    cluster.add_site("south")
    cluster.wait_for_policy("south", cluster.complete_run()["released_version"])
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")
    assert cluster.complete_run()["best"]["version"] == 6


def test_statement_of_a_replaced_authority_neither_stops_the_cluster_nor_revokes_a_site(fleet):
    """A thief with a replica's disks and keys, and one site's key, signs a longer chain."""

    def call_as_west(path, request):
        return fleet.call_as_site("west", "POST", path, request)

    def run_replicas(prefix):
        for name in list(fleet.processes):
            fleet.stop_process(name)
        for name in REPLICAS:
            fleet.start_node(prefix + name)
        options = ("--credentials", f"{prefix}cluster/operator")
        wait_until(lambda: fleet.run_process("releases", "hold", *options).returncode == 0, "a commit")
        return options

    fleet.complete_run()
    run_replicas("")
    for name in REPLICAS:
        fleet.stop_process(name)
    for name in [*REPLICAS, "cluster"]:
        shutil.copytree(fleet.root / name, fleet.root / f"stolen-{name}")
    options = run_replicas("stolen-")
    for arguments in (["sites", "revoke", "north"], *[["releases", "create", version] for version in (1, 2, 3) * 3]):
        fleet.run_command(*arguments, *options)
    cursor = {"generation": {"epoch": 0, "rotation": 0}, "index": 0, "hash": "0" * 64, "roster_index": 0}
    view = call_as_west("/v1/poll", {"decisions": cursor | {"records": {"count": 0, "hash": "0" * 64}}}).parse_json()
    forged = {"latest": view["decisions"]["page"]["page"]}

    for name in REPLICAS:
        fleet.stop_process(f"stolen-{name}")
        fleet.lose_power(name)
    for name in REPLICAS:
        fleet.start_node(name)
    fleet.wait_for_nodes(3)
    rotate_authority(fleet)
    for name in ("north", "south"):
        fleet.start_agent(name)
    fleet.wait_for_policy("north", fleet.run_command("releases", "create", 2)["release"]["version"])
    assert call_as_west("/v1/recovery/decisions", forged).status == 200
    create_backup(fleet)

    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    assert call_as_west("/v1/recovery/decisions", forged).status == 200
    fleet.start_agent("west")
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")
    assert fleet.get_site("north")["status"] == "active"
    assert [release["version"] for release in fleet.run_command("releases", "list")] == [2, 3]
