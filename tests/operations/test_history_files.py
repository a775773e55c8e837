"""The records of old rounds, which move from the ledger to history files."""

import json
import shutil
from pathlib import Path

from deployment import SITES, Deployment
from test_archive import create_directory_url, destroy_machines, wait_for_archive
from test_recovery import CONFIG, REPLICAS, create_backup, find_backup_blob, get_restore, restore_cluster

from tools.harness.cluster import wait_until

ROUND_COUNT = 4
# All rounds of a run but the last.
FILE_COUNT = ROUND_COUNT - 1


def start_fleet(deployment: Deployment) -> None:
    deployment.create_cluster()
    for name in REPLICAS:
        with (deployment.root / name / "coordinator.toml").open("a") as file:
            file.write("\n[storage]\nrecent_round_count = 1\n")
        deployment.start_node(name, "--bootstrap")
    deployment.wait_for_nodes(3)
    # Two sites are exactly the quorum of the roster of two, so no upload is late.
    for name in SITES[:2]:
        deployment.add_site(name)


def read_blob(path: Path) -> bytes:
    """Returns no bytes for a file that its node has deleted."""
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return b""


def list_history_files(fleet: Deployment, name: str) -> list[Path]:
    paths = (fleet.root / name).glob("data/blobs/versions/*")
    return sorted(path for path in paths if read_blob(path).startswith(b"PESSHIS1"))


def wait_for_copies(fleet: Deployment) -> None:
    wait_until(lambda: all(len(list_history_files(fleet, name)) == FILE_COUNT for name in REPLICAS), "all copies")


def complete_and_move_run(fleet: Deployment, expected_file_count: int) -> None:
    fleet.complete_run(ROUND_COUNT)
    wait_until(lambda: create_backup(fleet).get("history_file_count") == expected_file_count, "the moves")


def export_records(fleet: Deployment, name: str) -> dict[str, list[object]]:
    def find_export() -> str | None:
        status, body = fleet.call_node(name, "/v1/ledger", "cluster/operator")
        return body if status == 200 else None

    ledger = json.loads(wait_until(find_export, f"the export of {name}"))
    return {key: ledger[key] for key in ("versions", "rounds", "uploads")}


def check_records(fleet: Deployment, expected: dict[str, list[object]]) -> None:
    wait_until(lambda: get_restore(fleet) is None, "the end of the recovery")
    for name in REPLICAS:
        assert export_records(fleet, name) == expected
    assert fleet.run_command("audit")["upload_count"] == len(expected["uploads"])


def test_files_survive_lost_disks_damage_and_a_recovery_from_a_backup(deployment):
    start_fleet(fleet := deployment)
    complete_and_move_run(fleet, FILE_COUNT)
    expected = export_records(fleet, "a")
    assert len(expected["uploads"]) == 2 * ROUND_COUNT
    fleet.wait_for_receipts(SITES[0], ROUND_COUNT)
    report = fleet.run_command("audit", "--config", "site.toml", machine=SITES[0])
    assert (report["upload_count"], report["warnings"]) == (ROUND_COUNT, [])

    # Each replica votes again only when the next can lose its disk.
    for name in REPLICAS:
        fleet.lose_power(name)
        shutil.rmtree(fleet.root / name / "data")
        fleet.start_node(name)
        fleet.wait_for_replica(name)
    wait_for_copies(fleet)
    path = list_history_files(fleet, "a")[0]
    contents = path.read_bytes()
    path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
    check_records(fleet, expected)
    wait_until(lambda: read_blob(path) == contents, "the repair")

    assert fleet.run_command("recover", "backup", "--verify")["violations"] == []
    destroy_machines(fleet)
    assert restore_cluster(fleet)["history_file_count"] == FILE_COUNT
    check_records(fleet, expected)
    wait_for_copies(fleet)

    # With the last copy of a file lost, each command names it, and the previous backup stays.
    find_backup_blob(fleet.root / "backup", path.name).unlink()
    for name in REPLICAS:
        fleet.stop_process(name)
        (fleet.root / name / "data/blobs/versions" / path.name).unlink()
    for name in REPLICAS:
        fleet.start_node(name)
    fleet.wait_for_nodes(3)
    assert path.name in fleet.run_process("recover", "backup", "--verify").stdout
    status, body = fleet.call_node("a", "/v1/ledger", "cluster/operator")
    assert status == 404 and path.name in body
    assert path.name in fleet.run_process("backup", fleet.root / "backup", *CONFIG, machine="b").stderr
    fleet.complete_run()


def test_archive_has_the_files_from_before_and_after_its_attachment(deployment):
    start_fleet(fleet := deployment)
    complete_and_move_run(fleet, FILE_COUNT)
    url = create_directory_url(fleet)
    fleet.run_command("archive", "attach", url)
    wait_for_archive(fleet, True)
    complete_and_move_run(fleet, FILE_COUNT + ROUND_COUNT)
    expected = export_records(fleet, "a")
    wait_for_archive(fleet, True)
    destroy_machines(fleet)

    summary = fleet.run_command("recover", url, "--verify")
    assert (summary["history_file_count"], summary["violations"]) == (FILE_COUNT + ROUND_COUNT, [])
    restore_cluster(fleet, url)
    check_records(fleet, expected)
    wait_until(lambda: len(list_history_files(fleet, "c")) == FILE_COUNT + ROUND_COUNT, "the copies")
