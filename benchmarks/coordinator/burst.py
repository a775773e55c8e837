"""Times three replicas on this machine under the load generator, and prints one JSON line for each round.

    cargo build --release --bin pessimist --example load
    taskset -c 0-7 python3 -m benchmarks.coordinator.burst

The replicas and the generator share the given cores and one disk. Round 1 picks a starting policy, and is not printed.
"""

import argparse
import json
import re
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from tools.harness.cluster import Cluster
from tools.harness.https import send_request

DISTINCT_UPLOAD_COUNT = 4
# Uploads of 20 MB. The other settings reduce only the arithmetic, so that the run is short.
WIDE_SETTINGS = {"critic_widths": [1820] * 4, "critic_step_count": 20, "rollout_count": 16, "rollout_length": 64}
LEARNER_SETTINGS = {"default": {}, "wide": WIDE_SETTINGS}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--build-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--site-count", type=int, default=120)
    parser.add_argument("--round-count", type=int, default=4)
    parser.add_argument("--networks", choices=LEARNER_SETTINGS, default="wide")
    parser.add_argument("--form", default="standard", help="as for `pessimist generate`")
    parser.add_argument("--spread-seconds", type=float, default=0, help="uploads start evenly over this time")
    parser.add_argument("--kill-after-seconds", type=float, help="SIGKILL the leader this far into each odd round")
    return parser.parse_args()


def read_peak_memory_mb(process: subprocess.Popen[bytes]) -> int:
    match = re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{process.pid}/status").read_text())
    assert match is not None
    return int(match[1]) * 1024 // 10**6


def read_phase_seconds(cluster: Cluster, name: str) -> dict[str, float]:
    """Returns the node's total time in each phase after a seal."""
    text = send_request(cluster.addresses[name], cluster.root / "cluster/monitor", "GET", "/metrics").body.decode()
    return {phase: float(value) for phase, value in re.findall(r'merge_phase_seconds_sum{phase="(\w+)"} (\S+)', text)}


def run_benchmark(arguments: argparse.Namespace, cluster: Cluster) -> None:
    cluster.run_process("generate", "task", "--sites", DISTINCT_UPLOAD_COUNT, "--scale", 0.2, "--form", arguments.form)
    cluster.create_cluster()
    for name in cluster.addresses:
        cluster.start_node(name, "--bootstrap")
    processes = cluster.processes
    command = [arguments.build_directory / "examples" / "load", cluster.root / "cluster", cluster.root / "task"]
    command += ["--settings", json.dumps(LEARNER_SETTINGS[arguments.networks])]
    for option in ("site_count", "round_count", "spread_seconds"):
        command += ["--" + option.replace("_", "-"), str(getattr(arguments, option))]
    generator = processes["generator"] = subprocess.Popen(command, stdout=subprocess.PIPE)
    assert generator.stdout is not None
    killed_name, leader, earlier_seconds = None, "", {}
    for event in map(json.loads, generator.stdout):
        if event["round"] == 1:
            continue
        if event["event"] == "sending":
            leader = event["leader"]
            earlier_seconds = read_phase_seconds(cluster, leader)
        if event.pop("event") == "closed":
            for phase, seconds in ({} if killed_name else read_phase_seconds(cluster, leader)).items():
                event[f"{phase}_seconds"] = seconds - earlier_seconds.get(phase, 0)
            event["peak_memory_mb"] = [
                read_peak_memory_mb(processes[name]) for name in cluster.addresses if name != killed_name
            ]
            event["leader_killed"] = killed_name is not None
            rounded = {key: round(value, 2) if isinstance(value, float) else value for key, value in event.items()}
            print(json.dumps(rounded), flush=True)
            if killed_name is not None:
                cluster.start_node(killed_name)
                killed_name = None
        elif arguments.kill_after_seconds is not None and event["round"] % 2 == 1:
            time.sleep(arguments.kill_after_seconds)
            killed_name = leader
            cluster.kill_process(killed_name)
    if generator.wait() != 0:
        logs = "".join(cluster.read_output(name)[-2000:] for name in cluster.addresses)
        raise SystemExit(f"the load generator failed; the replicas' logs end with:\n{logs}")


def main() -> None:
    arguments = parse_arguments()
    # SIGTERM then stops the replicas and deletes their files, as Ctrl-C does.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # The system's temporary directory may be in memory, where fsync costs nothing.
    with tempfile.TemporaryDirectory(dir=arguments.build_directory) as directory:
        with Cluster((arguments.build_directory / "pessimist").resolve(), Path(directory).resolve()) as cluster:
            run_benchmark(arguments, cluster)


if __name__ == "__main__":
    main()
