"""`nodes resume-without` beside a replica that has rebooted onto an earlier disk."""

import shutil

import pytest

from tools.harness.cluster import wait_until


@pytest.mark.parametrize("is_disk_old", [False, True])
def test_waiver_is_refused_if_a_site_has_seen_what_only_the_silent_replica_has(cluster, is_disk_old):
    data_directory, copy_directory = cluster.root / "a/data", cluster.root / "copy"
    cluster.add_site("north")
    cluster.stop_process("a")
    shutil.copytree(data_directory, copy_directory)
    cluster.start_node("a")
    cluster.wait_for_nodes(3)
    cluster.stop_process("b")
    version = cluster.complete_run()["released_version"]
    cluster.wait_for_policy("north", version)
    for name in "ca":
        cluster.lose_power(name)
    if is_disk_old:
        shutil.rmtree(data_directory)
        copy_directory.rename(data_directory)
    cluster.start_node("b")
    cluster.wait_for_problem("b", "awaited_replica")
    cluster.start_node("a")
    remedy = "pessimist recover" if is_disk_old else "resume-without c"
    wait_until(lambda: remedy in cluster.wait_for_problem("a", "awaited_replica"), f"the remedy {remedy}")
    if not is_disk_old:
        # Each running replica must accept the waiver, and b does so once its poll has reached a.
        wait_until(lambda: remedy in cluster.wait_for_problem("b", "awaited_replica"), f"the remedy {remedy} on b")

    result = cluster.run_process("nodes", "resume-without", "c")
    if is_disk_old:
        assert "a site has seen changes" in result.stderr
        cluster.start_node("c")
        cluster.wait_for_nodes(3)
    else:
        assert result.returncode == 0, result.stderr
    assert cluster.run_command("status")["release"]["version"] == version
