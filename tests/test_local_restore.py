"""`pessimist local` after a restore of its cluster."""

import json
import signal
import subprocess
from pathlib import Path

from local_night import Night, run_night
from operations.deployment import SETTINGS, create_rows, write_log, write_task_directory


def test_night_finishes_a_restore_and_keeps_the_later_release(binary: Path, tmp_path: Path) -> None:
    task, output, backup = tmp_path / "task", tmp_path / "out", tmp_path / "backup"
    write_task_directory(task)
    for site in ("north", "south"):
        write_log(task / f"sites/{site}.csv", create_rows(site))
    options = ("--replicas", "1", "--settings", json.dumps(SETTINGS), "--rounds")
    config = ("--config", output / "state/replica-1/coordinator.toml")
    with Night(binary, task, output, *options, "100000") as night:
        night.wait_for_text("round 2/")
        subprocess.run([binary, "backup", backup, *config], check=True)
        night.process.send_signal(signal.SIGINT)
        night.wait_for_exit()
    night = run_night(binary, task, output, *options, "3")
    assert night.process.returncode == 0, night.read_log()
    policy, versions = (output / "policy.onnx").read_bytes(), night.read_json("ledger.json")["versions"]
    subprocess.run([binary, "recover", backup, "--directory", output / "state"], check=True)

    # The restore cannot end without south's agent.
    (task / "sites/south.csv").rename(task / "sites/west.csv")
    with Night(binary, task, output, *options, "3") as night:
        night.wait_for_text("finish the recovery")
        night.process.send_signal(signal.SIGINT)
        night.wait_for_exit()
    assert (output / "policy.onnx").read_bytes() == policy

    write_log(task / "sites/south.csv", create_rows("south"))
    with Night(binary, task, output, *options, "3") as night:
        # The new site gets no release during the hold, and the night must not wait 600 s for it.
        assert night.process.wait(300) == 0, night.read_log()
    assert "releases are held" in night.read_log() and (output / "policy.onnx").read_bytes() == policy
    actual_versions = night.read_json("ledger.json")["versions"]
    assert [version["hash"] for version in actual_versions[: len(versions)]] == [
        version["hash"] for version in versions
    ]
    assert len(actual_versions) > len(versions)
