"""`pessimist local` after a rollback."""

import json
import signal
import subprocess
from pathlib import Path

from local_night import Night, run_night
from operations.deployment import SETTINGS, SITES, create_rows, write_log, write_task_directory


def test_rollback_to_a_release_of_another_task_replaces_the_shared_policy(binary: Path, tmp_path: Path) -> None:
    task, output = tmp_path / "task", tmp_path / "out"
    write_task_directory(task)
    for site in SITES:
        write_log(task / f"sites/{site}.csv", create_rows(site))
    options = ("--replicas", "1", "--settings", json.dumps(SETTINGS), "--rounds")
    task_text, policies = (task / "task.toml").read_text(), []
    for discount in (0.9, 0.8):
        (task / "task.toml").write_text(task_text.replace("discount = 0.9", f"discount = {discount}"))
        night = run_night(binary, task, output, *options, "3")
        assert night.process.returncode == 0, night.read_log()
        policies.append((output / "policy.onnx").read_bytes())
    assert policies[0] != policies[1]

    with Night(binary, task, output, *options, "100000") as night:
        night.wait_for_text("round 2/")
        subprocess.run([binary, "releases", "rollback", "--credentials", output / "state/operator"], check=True)
        night.process.send_signal(signal.SIGINT)
        night.wait_for_exit()
    assert (output / "policy.onnx").read_bytes() == policies[0], night.read_log()
    assert night.read_json("summary.json")["released_version"] is None
