"""Trains a policy on 12 simulated plants, and prints the share of 12 other plants' states that `advise` answers."""

import argparse
import csv
import subprocess
import tempfile
from pathlib import Path


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/pessimist"))
    binary = parser.parse_args().binary.resolve()
    with tempfile.TemporaryDirectory() as directory:

        def run_command(command: str) -> list[str]:
            return subprocess.check_output([binary, *command.split()], cwd=directory, text=True).splitlines()

        for name, seed in [("fleet", 0), ("held_out", 1)]:
            run_command(f"generate {name} --sites 12 --poor 3 --scale 0.02 --seed {seed}")
        run_command("compare fleet --rounds 2 --policy-output policy.onnx")
        plants = []
        for log in Path(directory).glob("held_out/sites/*"):
            rows = csv.DictReader(run_command(f"advise --policy policy.onnx --task fleet/task.toml {log}"))
            plants.append([row["status"] == "ok" for row in rows])
    state_count = sum(map(len, plants))
    worst_share = min(sum(plant) / len(plant) for plant in plants)
    print(f"answered {sum(map(sum, plants)) / state_count:.1%} of {state_count} states; worst plant {worst_share:.1%}")


if __name__ == "__main__":
    main()
