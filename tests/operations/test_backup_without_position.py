"""A backup whose header has no log position, as release 0.4.0 wrote it."""

import json

from test_recovery import CONFIG, REPLICAS, destroy_replicas, restore_cluster
from test_recovery_sources import wait_for_recovery_end


def create_backup_without_position(fleet, name):
    fleet.run_command("backup", fleet.root / name, *CONFIG, machine="a")
    header_path = fleet.root / name / "backup.json"
    header = json.loads(header_path.read_text())
    del header["position"]
    header_path.write_text(json.dumps(header))


def test_backup_of_release_0_4_0_keeps_records_that_are_no_decisions(fleet):
    create_backup_without_position(fleet, "earlier")
    fleet.run_command("keys", "revoke", "viewer", "bob")
    create_backup_without_position(fleet, "source")
    fleet.run_command("sites", "tag", "north", "--add", "pilot")
    create_backup_without_position(fleet, "later")
    later_ledger = (fleet.root / "later/ledger.encrypted").read_bytes()
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet, "source")
    wait_for_recovery_end(fleet)
    assert "may be more recent" in fleet.run_process("backup", fleet.root / "later", *CONFIG, machine="a").stderr
    assert (fleet.root / "later/ledger.encrypted").read_bytes() == later_ledger
    for name in ("earlier", "source"):
        assert fleet.run_command("backup", fleet.root / name, *CONFIG, machine="a")["epoch"] == 1
