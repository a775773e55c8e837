import signal

from tools.harness.cluster import wait_until
from tools.harness.https import TIMEOUT_SECONDS


def test_backup_waits_for_a_quorum_that_returns(cluster):
    leader = cluster.wait_for_leader()
    follower, stopped = sorted(set("abc") - {leader})
    cluster.stop_process(stopped)
    cluster.processes[leader].send_signal(signal.SIGSTOP)
    cluster.wait_for_problem(follower, "no_quorum")
    cluster.environments["."] = {"RUST_LOG": "pessimist_consensus=debug"}
    cluster.start_process(".", "backup", "backup", "--config", f"{follower}/coordinator.toml")
    backup = cluster.processes["."]
    wait_until(lambda: backup.poll() or "no replica sent" in cluster.read_output("."), "a failed attempt")
    cluster.processes[leader].send_signal(signal.SIGCONT)
    assert backup.wait(TIMEOUT_SECONDS) == 0, cluster.read_output(".")
