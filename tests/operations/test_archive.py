"""The archive, in SeaweedFS and in a directory."""

import shutil

import pytest
from deployment import SITES
from test_recovery import REPLICAS, get_restore, list_version_hashes, restore_cluster

from tools.harness.cluster import wait_until
from tools.harness.s3 import CREDENTIALS, S3Link, S3Server, find_seaweedfs


@pytest.fixture
def s3_server(deployment):
    if not find_seaweedfs():
        pytest.skip("needs SeaweedFS, which .ci/run installs")
    deployment.environment = dict(CREDENTIALS)
    with S3Server(deployment.root / "seaweedfs") as server:
        yield server


def create_directory_url(deployment, name="archive"):
    (deployment.root / name).mkdir()
    return f"file://{deployment.root / name}"


def wait_for_archive(cluster, is_current):
    def is_expected():
        healths = [node["health"] for node in cluster.run_command("nodes", "list") if node["health"]]
        return all(health["archive"] and health["archive"]["is_current"] == is_current for health in healths)

    wait_until(is_expected, f"an archive with is_current = {is_current}")


def start_fleet(deployment, url, names=REPLICAS):
    deployment.start_cluster("--archive", url, names=names)
    for name in SITES:
        deployment.add_site(name)
    wait_for_archive(deployment, True)
    return deployment


def destroy_machines(fleet):
    for name in REPLICAS:
        fleet.lose_power(name)
        shutil.rmtree(fleet.root / name)


def list_receipts(fleet):
    uploads = [upload for site in SITES for upload in fleet.run_command("uploads", "--site", site, "--limit", 1000)]
    return [upload["receipt"] for upload in uploads]


def get_error(cluster, *arguments):
    result = cluster.run_process(*arguments)
    assert result.returncode != 0, result.stdout
    return result.stderr


@pytest.mark.parametrize("is_run_active", [False, True])
def test_loss_of_every_replica_loses_nothing_although_no_site_has_the_last_decisions(
    deployment, s3_server, is_run_active
):
    url = s3_server.get_url("pinewell/cluster")
    fleet = start_fleet(deployment, url)
    fleet.complete_run()
    fleet.start_run(1000)
    fleet.wait_for_rounds(2)
    for name in SITES:
        fleet.stop_process(name)
    # No site that reports to the recovery knows of these.
    for name in ("east", "centre"):
        fleet.prepare_site(name)
        assert fleet.enrol_site(name).returncode == 0
    fleet.run_command("sites", "revoke", "centre")
    fleet.run_command("releases", "withdraw")
    if not is_run_active:
        fleet.run_command("runs", "cancel")
    versions, receipts = list_version_hashes(fleet), list_receipts(fleet)
    releases, sites = fleet.run_command("releases", "list"), {"east": "active", "centre": "revoked"}
    assert "working" in get_error(fleet, "recover", url)
    assert not any("lost objects" in fleet.read_output(name) for name in REPLICAS)
    destroy_machines(fleet)

    assert fleet.run_command("recover", url, "--verify")["violations"] == []
    options = ["--wait", "1s"] if is_run_active else []
    assert restore_cluster(fleet, url, *options)["missing_models"] == []
    for name in SITES:
        fleet.start_agent(name)
    wait_until(lambda: get_restore(fleet) is None, "the end of the recovery, without east")
    assert list_version_hashes(fleet).items() >= versions.items()
    assert all(receipt in list_receipts(fleet) for receipt in receipts[:1] + receipts[-1:])
    assert len(list_receipts(fleet)) >= len(receipts)
    assert fleet.run_command("releases", "list") == releases
    assert {name: fleet.get_site(name)["status"] for name in sites} == sites
    fleet.run_command("sites", "revoke", "east")
    fleet.complete_run()
    versions = list_version_hashes(fleet)
    # During a run, the silent site east could have seen a version that the archive lacks, so the numbers skip.
    skipped_count = sum(number >= 1_000_000 for number in versions)
    assert (skipped_count > 0) == is_run_active
    assert sorted(versions) == [*range(len(versions) - skipped_count), *range(1_000_000, 1_000_000 + skipped_count)]
    fleet.run_command("audit")

    # The new epoch archives too.
    wait_for_archive(fleet, True)
    summary = fleet.run_command("recover", url, "--verify")
    assert (summary["epoch"], summary["latest_version"], summary["violations"]) == (1, max(versions), [])


def test_run_continues_without_a_silent_or_slow_archive_which_then_catches_up(deployment, s3_server):
    with S3Link(s3_server) as link:
        url = s3_server.get_url("cluster", link.port)
        fleet = start_fleet(deployment, url)
        fleet.start_run(1000)
        fleet.wait_for_rounds(1)
        link.is_blocked = True
        wait_for_archive(fleet, False)
        fleet.wait_for_rounds(2)
        assert "is behind" in fleet.run_process("status").stdout
        metrics = fleet.call_node("a", "/metrics")[1]
        assert "archive_current 0" in metrics and 'node_problem{kind="archive_behind"} 1' in metrics
        link.is_blocked = False
        wait_for_archive(fleet, True)
        link.round_trip_seconds = 3
        wait_for_archive(fleet, False)
        fleet.wait_for_rounds(2)
        fleet.run_command("runs", "cancel")

        link.round_trip_seconds = 0
        wait_for_archive(fleet, True)
        assert "has every confirmed change" in fleet.run_process("status").stdout
        summary = fleet.run_command("recover", url, "--verify")
        assert (summary["latest_version"], summary["violations"]) == (max(list_version_hashes(fleet)), [])


def test_unusable_archives_are_refused_with_their_cause(deployment, s3_server):
    deployment.environments = {"b": {"AWS_SECRET_ACCESS_KEY": ""}}
    deployment.start_cluster()
    assert "must be absolute" in get_error(deployment, "archive", "attach", "file://archive")
    assert "is no directory" in get_error(deployment, "archive", "attach", f"file://{deployment.root}/missing")
    url = create_directory_url(deployment)
    (deployment.root / "archive/cluster-id.txt").write_text("other")
    assert "belongs to another cluster" in get_error(deployment, "archive", "attach", url)
    # Either b gets the request, or it reports the failure after the attachment.
    assert "b cannot use the archive: the environment lacks" in get_error(
        deployment, "archive", "attach", s3_server.get_url("first")
    )
    deployment.run_command("archive", "detach")
    deployment.environments = {}
    deployment.restart_node("b")
    deployment.wait_for_nodes(3)
    with S3Link(s3_server) as link:
        link.hides_conditions = True
        assert "If-None-Match" in get_error(deployment, "archive", "attach", s3_server.get_url("second", link.port))
    assert deployment.run_command("status")["archive"] is None
    assert "no cluster has written" in get_error(deployment, "recover", s3_server.get_url("third"), "--verify")


def test_run_continues_when_an_old_disk_boots_beside_a_dead_replica(fleet):
    fleet.complete_run()
    url = create_directory_url(fleet)
    assert fleet.run_command("archive", "attach", url)["archive"] == {"url": url, "is_current": True}
    assert "detach it first" in get_error(fleet, "archive", "attach", create_directory_url(fleet, "other"))
    for name in "ab":
        fleet.stop_process(name)
    shutil.copytree(fleet.root / "a/data", fleet.root / "old-data")
    fleet.start_node("a")
    fleet.start_run(1000)
    fleet.wait_for_rounds(2)
    versions = list_version_hashes(fleet)

    # Only c and the archive have these versions and their models.
    for name in "ac":
        fleet.lose_power(name)
    shutil.rmtree(fleet.root / "a/data")
    shutil.move(fleet.root / "old-data", fleet.root / "a/data")
    for name in "ab":
        fleet.start_node(name)
    fleet.wait_for_nodes(2)
    fleet.wait_for_rounds(2)
    assert list_version_hashes(fleet).items() > versions.items()
    fleet.start_node("c")
    fleet.wait_for_nodes(3)
    fleet.run_command("runs", "cancel")
    fleet.run_command("audit")

    contents = b"".join(path.read_bytes() for path in (fleet.root / "archive").rglob("*") if path.is_file())
    assert not any(text in contents for text in (b"north", b"inflow", b"policy"))
    assert fleet.run_command("archive", "detach") == {"archive": None}
    assert [change["kind"] for change in fleet.run_command("changes")][0] == "detach_archive"
