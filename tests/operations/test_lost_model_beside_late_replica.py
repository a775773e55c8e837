"""A model that a recovery loses while one replica is unreachable."""

from deployment import SITES
from test_archive import create_directory_url, destroy_machines, start_fleet
from test_recovery import create_backup, restore_cluster
from test_recovery_sources import wait_for_recovery_end

from tools.harness.cluster import wait_until


def test_backup_excuses_a_model_that_was_lost_while_a_replica_was_late(deployment):
    url = create_directory_url(deployment)
    fleet = start_fleet(deployment, url)
    for _ in range(2):
        fleet.start_run(2, "--wait", "--min-grace", "20s")
    versions = {version["manifest"]["version"]: version for version in fleet.run_command("versions", "list")}
    for name in SITES:
        fleet.stop_process(name)
    destroy_machines(fleet)
    [path] = (fleet.root / "archive").rglob(f"*{versions[1]['manifest']['model_hash']}*")
    path.unlink()

    restore_cluster(fleet, url)
    fleet.stop_process("c")
    fleet.wait_for_nodes(2)
    fleet.run_command("recover", "--force")
    fleet.start_node("c")
    fleet.wait_for_nodes(3)
    wait_for_recovery_end(fleet)
    create_backup(fleet)

    def is_model_forgotten():
        create_backup(fleet)
        return fleet.run_process("recover", "backup", "--verify").returncode == 0

    wait_until(is_model_forgotten, "a backup whose ledger omits the lost model")
