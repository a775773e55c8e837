"""A leader whose process runs only in short bursts, which suffice for Raft's heartbeats."""

import signal
import time

from deployment import Deployment

from tools.harness.cluster import wait_until

STOPPED_SECONDS = 0.45
RUNNING_SECONDS = 0.05


def test_mostly_stopped_leader_notices_that_and_passes_its_work_on(cluster: Deployment) -> None:
    leader = cluster.wait_for_leader()

    def stall_leader() -> bool:
        for _ in range(8):
            cluster.processes[leader].send_signal(signal.SIGSTOP)
            time.sleep(STOPPED_SECONDS)
            cluster.processes[leader].send_signal(signal.SIGCONT)
            time.sleep(RUNNING_SECONDS)
        return "stopped for most of the time" in cluster.read_output(leader)

    wait_until(stall_leader, "the leader's report of its stalls")
    wait_until(lambda: cluster.wait_for_leader() != leader, "another leader")
