"""A site that has reported to a recovery refuses the earlier cluster, so its revocation must not block the end."""

from test_recovery import REPLICAS, create_backup, destroy_replicas, get_restore, restore_cluster
from test_several_tasks import add_chiller_site, add_chiller_task

from tools.harness.cluster import wait_until


def test_recovery_ends_after_the_revocation_of_a_site_that_has_reported(deployment):
    deployment.start_cluster()
    for name in ("north", "south"):
        deployment.add_site(name)
    add_chiller_task(deployment)
    add_chiller_site(deployment, "east")
    create_backup(deployment)
    deployment.stop_process("east")
    destroy_replicas(deployment, REPLICAS)
    restore_cluster(deployment)
    wait_until(lambda: get_restore(deployment)["awaited_sites"] == ["east"], "the reports of north and south")
    deployment.run_command("sites", "revoke", "south")
    deployment.start_agent("east")
    wait_until(lambda: get_restore(deployment) is None, "the end of the recovery")
