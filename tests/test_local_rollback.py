"""`pessimist local` after a rollback."""

import json
import os
import signal
import subprocess
from pathlib import Path

from local_night import WAIT_FOR_ALL_SITES, Night, run_night
from operations.deployment import SETTINGS, SITES, create_rows, write_log, write_task_directory

OPTIONS = (WAIT_FOR_ALL_SITES, "--replicas", "1", "--settings", json.dumps(SETTINGS), "--rounds")


def create_task(directory: Path) -> Path:
    write_task_directory(directory)
    for site in SITES:
        write_log(directory / f"sites/{site}.csv", create_rows(site))
    return directory


def roll_back_and_interrupt(binary: Path, night: Night) -> None:
    credentials = night.output_directory / "state/operator"
    subprocess.run([binary, "releases", "rollback", "--credentials", credentials], check=True)
    night.process.send_signal(signal.SIGINT)
    night.wait_for_exit()


def list_policy_releases(output: Path) -> set[int]:
    paths = output.glob("sites/*/policy.onnx")
    return {json.loads(path.with_name("release.json").read_text())["release"] for path in paths}


def test_rollback_to_a_release_of_another_task_replaces_the_shared_policy(binary: Path, tmp_path: Path) -> None:
    task, output = create_task(tmp_path / "task"), tmp_path / "out"
    task_text, policies = (task / "task.toml").read_text(), []
    for discount in (0.9, 0.8):
        (task / "task.toml").write_text(task_text.replace("discount = 0.9", f"discount = {discount}"))
        night = run_night(binary, task, output, *OPTIONS, "3")
        assert night.process.returncode == 0, night.read_log()
        policies.append((output / "policy.onnx").read_bytes())
    assert policies[0] != policies[1]

    with Night(binary, task, output, *OPTIONS, "100000") as night:
        night.wait_for_text("round 2/")
        roll_back_and_interrupt(binary, night)
    assert (output / "policy.onnx").read_bytes() == policies[0], night.read_log()
    assert night.read_json("summary.json")["released_version"] is None


def test_interrupt_after_a_rollback_leaves_no_undone_site_policy(binary: Path, tmp_path: Path) -> None:
    task, output = create_task(tmp_path / "task"), tmp_path / "out"
    for _ in range(2):
        night = run_night(binary, task, output, *OPTIONS, "3")
        assert night.process.returncode == 0, night.read_log()
    assert list_policy_releases(output) == {2}

    with Night(binary, task, output, *OPTIONS, "100000") as night:
        night.wait_for_text("round 2/")
        # Paused agents stand in for a derivation that outlasts the interrupt.
        for site in night.read_json("cluster.json")["sites"]:
            os.kill(site["pid"], signal.SIGSTOP)
        roll_back_and_interrupt(binary, night)
    assert list_policy_releases(output) == set(), night.read_log()

    run_night(binary, task, output, *OPTIONS, "3")
    assert list_policy_releases(output) == {3}
