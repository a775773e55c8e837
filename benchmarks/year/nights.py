"""Runs a night with `pessimist local`, or replays the files that an earlier run's night wrote."""

import json
import shutil
import subprocess
import sys
import time
from argparse import Namespace
from pathlib import Path

from .workload import Table

# Any other file in a site's directory is the plant's state, which a replay must not overwrite.
RELEASE_FILE_NAMES = ("policy.onnx", "release.json", "task.toml")


def copy_release(source: Path, destination: Path) -> None:
    destination.mkdir(parents=True, exist_ok=True)
    for name in RELEASE_FILE_NAMES:
        if (source / name).exists():
            shutil.copyfile(source / name, destination / name)
        else:
            (destination / name).unlink(missing_ok=True)


def run_night(options: Namespace, task_directory: Path, site_ids: list[str], day: int) -> Table:
    """After a failed night the plants keep their earlier policies, as they do in operation."""
    run_directory, output_directory = task_directory.parent, task_directory / "out"
    snapshot_name, start_time = f"nights/day-{day:03}", time.monotonic()
    if options.reuse_nights:
        snapshot = options.reuse_nights / run_directory.name / snapshot_name
        for site_id in site_ids:
            if not (snapshot / site_id).is_dir():
                raise FileNotFoundError(f"--reuse-nights needs {snapshot / site_id}; check --night-interval and --days")
            copy_release(snapshot / site_id, output_directory / "sites" / site_id)
        night: Table = json.loads((snapshot / f"{task_directory.name}.json").read_text())
        return night
    command = [options.pessimist, "local", task_directory, f"--output={output_directory}", "--replicas=1"]
    command += [f"--{name}={value}" for name in ("rounds", "method", "settings") if (value := getattr(options, name))]
    log_path = run_directory / f"logs/night-{day:03}-{task_directory.name}.log"
    with log_path.open("w") as log:
        exit_status = subprocess.run(command, stdout=log, stderr=log).returncode
    summary_path = output_directory / "summary.json"
    if exit_status:
        message = f"`local` exited with {exit_status}; {log_path} ends:\n{log_path.read_text()[-1000:]}"
        if not summary_path.exists() or not json.loads(summary_path.read_text())["sites"]:
            raise RuntimeError(message)
        print(message, file=sys.stderr)
    for site_id in site_ids:
        copy_release(output_directory / "sites" / site_id, run_directory / snapshot_name / site_id)
    night = {"day": day, "exit_status": exit_status, "seconds": time.monotonic() - start_time}
    night["summary"] = json.loads(summary_path.read_text())
    (run_directory / snapshot_name / f"{task_directory.name}.json").write_text(json.dumps(night))
    return night
