"""A recovery gives the pilots' tag to no site that lacked it before."""

import shutil

from test_recovery import REPLICAS, create_backup, destroy_replicas, get_restore, restore_cluster

from tools.harness.cluster import wait_until


def recover_from_backup(fleet):
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    wait_until(lambda: get_restore(fleet) is None, "the end of the recovery")


def test_second_recovery_keeps_the_tags_of_a_site_whose_invitation_the_first_has_lost(fleet):
    create_backup(fleet)
    fleet.run_command("sites", "invite", "east")
    fleet.run_command("sites", "tag", "north", "east", "--add", "pilot")
    fleet.run_command("releases", "configure", "--first", "pilot")
    fleet.complete_run(1)
    recover_from_backup(fleet)
    fleet.add_site("east")
    fleet.complete_run(1)
    expected = fleet.get_site("east")["tags"]
    shutil.rmtree(fleet.root / "backup")
    create_backup(fleet)
    recover_from_backup(fleet)
    assert fleet.get_site("east")["tags"] == expected
