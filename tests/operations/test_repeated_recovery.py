"""`recover BACKUP` after a `recover URL` that failed after it had sealed the archive."""

from test_archive import create_directory_url, wait_for_archive
from test_epochs import stop_replicas
from test_irreversible_steps import abandon_recovery, start_replicas
from test_recovery import create_backup

from tools.harness.cluster import wait_until


def test_abandonment_removes_the_seal_of_an_earlier_interrupted_recovery(deployment):
    url = create_directory_url(deployment)
    deployment.start_cluster("--archive", url)
    wait_for_archive(deployment, True)
    create_backup(deployment)
    stop_replicas(deployment)
    # The staged files cannot be renamed to this path, which follows the seal.
    (deployment.root / "cluster/rotation").touch()
    assert deployment.run_process("recover", url).returncode != 0
    (deployment.root / "cluster/rotation").unlink()
    deployment.run_command("recover", "backup")
    start_replicas(deployment)
    wait_until(lambda: any("has sealed it" in deployment.read_output(name) for name in "abc"), "the seal's error")
    abandon_recovery(deployment)
    deployment.run_command("releases", "hold")
