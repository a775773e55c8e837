"""Trains on 12 unlike plants, and prints the share of their own running states that `advise` answers.

The policies see the first quarter of each month, and are replayed on the whole months.
"""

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

        for name, scale in [("fleet", 0.25), ("held_out", 1)]:
            run_command(f"generate {name} --form field --sites 12 --poor 3 --scale {scale} --seed 300")
        run_command("compare fleet --rounds 4 --output out")
        plants = []
        for log in Path(directory).glob("held_out/sites/*.parquet"):
            files = f"--policy out/sites/{log.stem}/policy.onnx --config {log.with_suffix('.toml')} {log}"
            rows = csv.DictReader(run_command(f"advise --task fleet/task.toml {files}"))
            plants.append([row["status"] != "declined" for row in rows if "not running" not in row["reason"]])
    state_count = sum(map(len, plants))
    worst_share = min(sum(plant) / len(plant) for plant in plants)
    print(f"answered {sum(map(sum, plants)) / state_count:.1%} of {state_count} states; worst plant {worst_share:.1%}")


if __name__ == "__main__":
    main()
