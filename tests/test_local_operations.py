"""`pessimist local` after an administrator's commands."""

import json
import signal
import subprocess

import pytest
from local_night import WAIT_FOR_ALL_SITES, Night, run_night
from operations.deployment import SETTINGS, create_rows, write_log, write_task_directory

from tools.harness.cluster import wait_until

OPTIONS = ("--replicas", "1", "--settings", json.dumps(SETTINGS), WAIT_FOR_ALL_SITES, "--rounds")


@pytest.fixture
def task(tmp_path):
    write_task_directory(tmp_path / "task")
    for site in ("north", "south"):
        write_log(tmp_path / f"task/sites/{site}.csv", create_rows(site))
    return tmp_path / "task"


def run_during_night(binary, task, output, *commands):
    with Night(binary, task, output, *OPTIONS, "100000") as night:
        night.wait_for_text("round 2/")
        for command in commands:
            subprocess.run([binary, *command], check=True)
        night.process.send_signal(signal.SIGINT)
        night.wait_for_exit()


def test_night_with_a_staged_release_waits_only_for_the_pilots(binary, task, tmp_path):
    output = tmp_path / "out"
    credentials = "--credentials", output / "state/operator"
    commands = [("sites", "tag", "north", "--add", "pilot"), ("releases", "configure", "--first", "pilot")]
    run_during_night(binary, task, output, *[(*command, *credentials) for command in commands])
    night = run_night(binary, task, output, *OPTIONS, "3")
    assert "did not derive" not in night.read_log()
    assert [(output / "sites" / site / "policy.onnx").exists() for site in ("north", "south")] == [True, False]


def test_new_site_trains_although_its_agent_was_refused_after_a_recovery(binary, task, tmp_path):
    output, backup = tmp_path / "out", tmp_path / "backup"
    run_during_night(binary, task, output, ("backup", backup, "--config", output / "state/replica-1/coordinator.toml"))
    subprocess.run([binary, "recover", backup, "--directory", output / "state"], check=True)
    # The recovery cannot end without south's agent.
    (task / "sites/south.csv").rename(task / "sites/west.csv")
    with Night(binary, task, output, *OPTIONS, "3") as night:
        night.wait_for_text("finish the recovery")
        night.process.send_signal(signal.SIGSTOP)
        subprocess.run([binary, "recover", "--force", "--credentials", output / "state/operator"], check=True)
        wait_until(lambda: "refuses this site" in (output / "logs/sites/west.log").read_text(), "the refusal")
        night.process.send_signal(signal.SIGCONT)
        night.wait_for_text("round 3/")
