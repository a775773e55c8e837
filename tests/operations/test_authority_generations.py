"""Decisions that were signed under an earlier authority."""

import shutil

import pytest
from deployment import SITE_CONFIG
from test_epochs import reboot_with_copy, stop_replicas
from test_keys import rotate_authority
from test_recovery import REPLICAS, create_backup, destroy_replicas, get_restore, restore_cluster
from test_returned_decisions import has_policy

from tools.harness.cluster import wait_until


def forge_chain(cluster, *commands):
    """Runs `commands` on copies of the replicas, whose chain only a new site stores. Deletes the real disks."""
    stop_replicas(cluster)
    for name in [*REPLICAS, "cluster"]:
        shutil.copytree(cluster.root / name, cluster.root / f"stolen-{name}")
    for name in REPLICAS:
        cluster.start_node(f"stolen-{name}")
    options = ("--credentials", "stolen-cluster/operator")
    wait_until(lambda: cluster.run_process("releases", "hold", *options).returncode == 0, "a commit")
    for arguments in commands:
        cluster.run_command(*arguments, *options)
    (cluster.root / "thief/logs").mkdir(parents=True)
    (cluster.root / "thief/site.toml").write_text(SITE_CONFIG)
    (cluster.root / "thief/site.token").write_text(cluster.run_command("sites", "invite", "thief", *options)["token"])
    cluster.enrol_site("thief").check_returncode()
    cluster.start_agent("thief")
    path = cluster.root / "thief/data/decisions.bin"
    wait_until(lambda: path.exists() and path.stat().st_size, "the chain at thief")
    cluster.stop_process("thief")
    for name in REPLICAS:
        cluster.stop_process(f"stolen-{name}")
        cluster.lose_power(name)
        shutil.rmtree(cluster.root / name / "data")


def offer_forged_chain(cluster):
    length = len(cluster.read_output("thief"))
    cluster.start_agent("thief")
    outcomes = ("returned the decisions", "cannot return the decisions", "authority that was replaced")
    wait_until(lambda: any(text in cluster.read_output("thief")[length:] for text in outcomes), "the offer of thief")


@pytest.fixture
def released_cluster(cluster):
    """The stopped site `north` has release 1, which is in the backup."""
    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    create_backup(cluster)
    cluster.stop_process("north")
    return cluster


def test_authority_that_a_recovery_and_a_rotation_replaced_revokes_no_site(released_cluster):
    cluster = released_cluster
    forge_chain(cluster, ["sites", "revoke", "north"])
    restore_cluster(cluster)
    cluster.start_agent("north")
    wait_until(lambda: get_restore(cluster) is None, "the end of the recovery")
    rotate_authority(cluster)
    assert cluster.get_site("north")["status"] == "active"
    offer_forged_chain(cluster)
    if cluster.get_site("north")["status"] != "active":
        pytest.fail("the replaced authority revoked north")


def test_authority_that_was_replaced_before_a_recovery_chooses_no_release(released_cluster):
    cluster = released_cluster
    forge_chain(cluster, ["releases", "create", 1])
    cluster.run_command("cluster", "rotate-authority")
    restore_cluster(cluster)
    offer_forged_chain(cluster)
    cluster.start_agent("north")
    wait_until(lambda: get_restore(cluster) is None, "the end of the recovery")
    version = cluster.run_command("status")["release"]["version"]
    statuses = {site["id"]: site["status"] for site in cluster.run_command("sites", "list")}
    if (version, statuses) != (3, {"north": "active"}):
        pytest.fail(f"version {version} is released, and the sites are {statuses}")


def test_reverted_disks_are_noticed_after_a_rotation(released_cluster):
    cluster = released_cluster
    reboot_with_copy(cluster, "data", "snapshot")
    cluster.wait_for_nodes(3)
    path = cluster.root / "north/data/decisions.bin"
    size = path.stat().st_size
    cluster.run_command("releases", "withdraw")
    cluster.start_agent("north")
    wait_until(lambda: not has_policy(cluster, "north") and path.stat().st_size > size, "the withdrawal at north")
    cluster.stop_process("north")
    rotate_authority(cluster)
    reboot_with_copy(cluster, "snapshot", "data")
    wait_until(lambda: "pessimist recover" in cluster.run_process("status").stderr, "the report of the lost decision")
    assert cluster.run_process("audit", "--config", "site.toml", machine="north").returncode == 1
    assert cluster.call_as_site("north", "POST", "/v1/poll", {}).status != 200

    stop_replicas(cluster)
    restore_cluster(cluster, "a/data")
    cluster.start_agent("north")
    wait_until(lambda: get_restore(cluster) is None, "the end of the recovery")
    assert cluster.run_command("status")["release"] is None


def test_site_under_a_rotated_authority_reports_once_another_has_returned_its_enrolment(released_cluster):
    cluster = released_cluster
    cluster.add_site("south")
    cluster.start_agent("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    for name in ("north", "south"):
        cluster.stop_process(name)
    destroy_replicas(cluster, REPLICAS)
    cluster.run_command("cluster", "rotate-authority")
    restore_cluster(cluster)
    cluster.start_agent("south")
    wait_until(lambda: "authority that was replaced" in cluster.read_output("south"), "the refusal of south")
    cluster.start_agent("north")
    wait_until(lambda: get_restore(cluster) is None, "the end of the recovery")
    assert cluster.complete_run()["best"]["version"] == 9
