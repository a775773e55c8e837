"""A site enrols in a new cluster."""

import shutil

from deployment import SITE_CONFIG

from tools.harness.cluster import wait_until


def test_revocations_of_the_earlier_cluster_do_not_apply(deployment):
    deployment.start_cluster()
    deployment.add_site("north")
    deployment.run_command("keys", "revoke", "node", "a")
    revoked_path = deployment.root / "north/credentials/revoked.toml"
    wait_until(revoked_path.exists, "the site's copy of the revocation")
    deployment.kill_processes()
    for name in ["a", "b", "c", "cluster", "north/data"]:
        shutil.rmtree(deployment.root / name)

    deployment.start_cluster(names="a")
    deployment.invite_site("north", SITE_CONFIG)
    deployment.enrol_site("north").check_returncode()
    deployment.start_agent("north")
    deployment.wait_for_health("north", "transition_count")
