"""`recover --abandon` after a failed recovery from a copy of the archive."""

import shutil

from test_archive import create_directory_url, get_error, wait_for_archive
from test_epochs import stop_replicas
from test_irreversible_steps import start_replicas
from test_recovery import create_backup

from tools.harness.cluster import wait_until


def test_abandonment_needs_no_archive_that_the_earlier_cluster_does_not_use(deployment):
    deployment.start_cluster("--archive", create_directory_url(deployment))
    wait_for_archive(deployment, True)
    create_backup(deployment)
    stop_replicas(deployment)
    copy = shutil.copytree(deployment.root / "archive", deployment.root / "copy")
    # The staged files cannot be renamed to this path, which follows the seal.
    (deployment.root / "cluster/rotation").touch()
    assert deployment.run_process("recover", f"file://{copy}").returncode != 0
    (deployment.root / "cluster/rotation").unlink()
    shutil.rmtree(copy)
    deployment.run_command("recover", "backup")
    start_replicas(deployment)
    wait_until(lambda: deployment.run_process("releases", "hold").returncode == 0, "the earlier cluster")
    deployment.run_command("recover", "--abandon")


def test_abandonment_fails_while_the_attached_archive_is_unreachable(deployment):
    url = create_directory_url(deployment)
    deployment.start_cluster("--archive", url)
    wait_for_archive(deployment, True)
    stop_replicas(deployment)
    deployment.run_command("recover", url)
    (deployment.root / "archive").rename(deployment.root / "unmounted")
    start_replicas(deployment)
    wait_until(lambda: "cannot remove the seal" in get_error(deployment, "recover", "--abandon"), "the refusal")
