"""Restores a year of history onto three replicas, and times the commands that read all of it.

cargo bench -p pessimist-consensus --bench history -- --backup=$PWD/year
python3 -m benchmarks.scaling.year year
"""

import argparse
import tempfile
import time
from pathlib import Path

from .cluster import REPLICA_NAMES, TimedCluster
from .processes import Runner


def count_voters(cluster: TimedCluster) -> int:
    nodes = cluster.send_request("operator", "GET", "/v1/status").parse_json()["nodes"]
    return sum(node["role"] == "voter" for node in nodes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("backup", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("target/release/pessimist"))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = TimedCluster(Runner(arguments.binary.resolve(), Path(directory)))

        def time_command(command: str) -> None:
            print(f"{command}: {cluster.runner.run_command(command).seconds:.2f} s", flush=True)

        config = "--config a/coordinator.toml"
        time_command(f"restore {arguments.backup.resolve()} {config}")
        started_at = time.monotonic()
        with cluster.run_replicas():
            while count_voters(cluster) < len(REPLICA_NAMES):
                time.sleep(0.2)
            print(f"two empty replicas copy every model and vote: {time.monotonic() - started_at:.2f} s")
            for command in ("status", "audit", f"backup backup {config}", f"backup backup {config}"):
                time_command(command)


if __name__ == "__main__":
    main()
