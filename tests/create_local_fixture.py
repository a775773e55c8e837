"""Archives a released binary's `local` output. Arguments, with PYTHONPATH=.:tests/operations: BINARY FIXTURE"""

import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from create_upgrade_fixture import RELEASED_SETTINGS
from deployment import SITES, create_rows, write_log, write_task_directory


def create_fixture(binary, fixture_path):
    with tempfile.TemporaryDirectory() as directory:
        root = Path(directory)
        write_task_directory(root / "task")
        for site in SITES:
            write_log(root / f"task/sites/{site}.csv", create_rows(site))
        settings = json.dumps({key: value for key, value in RELEASED_SETTINGS.items() if key != "ablations"})
        command = [binary, "local", "task", "--output", "out", "--rounds", "3", "--settings", settings]
        subprocess.run(command, cwd=root, check=True)
        with tarfile.open(fixture_path, "w:xz") as archive:
            for name in ("task", "out"):
                archive.add(root / name, name)


if __name__ == "__main__":
    create_fixture(Path(sys.argv[1]).resolve(), sys.argv[2])
