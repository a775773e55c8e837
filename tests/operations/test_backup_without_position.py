"""A backup whose header has no log position, as release 0.4.0 wrote it."""

import json

from open_bugs import assert_bug_is_fixed, expect_open_bug
from test_recovery import CONFIG, REPLICAS, create_backup, destroy_replicas, restore_cluster
from test_recovery_sources import wait_for_recovery_end


@expect_open_bug("backup-of-0-4-0-loses-later-records")
def test_backup_of_release_0_4_0_keeps_records_that_are_no_decisions(fleet):
    create_backup(fleet)
    fleet.run_command("sites", "tag", "north", "--add", "pilot")
    backup_arguments, header_path = ("backup", fleet.root / "later", *CONFIG), fleet.root / "later/backup.json"
    fleet.run_command(*backup_arguments, machine="a")
    header = json.loads(header_path.read_text())
    del header["position"]
    header_path.write_text(json.dumps(header))
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    wait_for_recovery_end(fleet)
    error = fleet.run_process(*backup_arguments, machine="a").stderr
    assert_bug_is_fixed("does not continue" in error, "the later backup was replaced")
