"""Prints an agent's footprint and a client's failover time. Argument, with PYTHONPATH=.: PESSIMIST_BINARY"""

import signal
import sys
import tempfile
import time
from pathlib import Path

import psutil
from deployment import Deployment

IDLE_SECONDS = 30


def measure_idle_agent(deployment):
    deployment.add_site("north")
    deployment.wait_for_policy("north", deployment.complete_run()["released_version"])
    agent = psutil.Process(deployment.processes["north"].pid)

    def get_cpu_ms():
        return int(Path(f"/proc/{agent.pid}/schedstat").read_text().split()[0]) / 1e6

    start_cpu_ms = get_cpu_ms()
    time.sleep(IDLE_SECONDS)
    memory = agent.memory_info()
    print(
        f"idle agent: {(get_cpu_ms() - start_cpu_ms) / IDLE_SECONDS:.2f} ms of CPU a second, "
        f"{memory.rss / 1e6:.1f} MB resident of which {memory.shared / 1e6:.1f} MB are the binary, "
        f"thread count {agent.num_threads()}"
    )


def measure_failover(deployment, signal_number):
    """Each operator prefers another replica, so some of the twelve start at the failed one."""
    health = [node["health"] for node in deployment.run_command("nodes", "list")]
    follower = next(node["name"] for node in health if node["name"] != node["leader"])
    deployment.processes[follower].send_signal(signal_number)
    durations = []
    for index in range(12):
        deployment.run_command("cluster", "issue", index, "--credentials", index)
        start = time.monotonic()
        deployment.run_command("runs", "list", "--credentials", index)
        durations.append(round(time.monotonic() - start, 2))
    deployment.processes[follower].send_signal(signal.SIGCONT)
    print(f"seconds per command after {signal_number.name} of a follower: {sorted(durations)}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        deployment = Deployment(Path(sys.argv[1]).resolve(), Path(directory))
        try:
            deployment.start_cluster()
            measure_idle_agent(deployment)
            measure_failover(deployment, signal.SIGSTOP)
            deployment.wait_for_nodes(3)
            measure_failover(deployment, signal.SIGKILL)
        finally:
            deployment.kill_processes()
