"""`pessimist local` after an administrator's commands."""

import json
import re
import shutil
import signal
import subprocess

import pytest
from local_night import WAIT_FOR_ALL_SITES, Night, run_night
from operations.deployment import SETTINGS, TASK, create_rows, write_log, write_task_directory

OPTIONS = ("--replicas", "1", "--settings", json.dumps(SETTINGS), WAIT_FOR_ALL_SITES, "--rounds")


@pytest.fixture
def task(tmp_path):
    write_task_directory(tmp_path / "task")
    for site in ("north", "south"):
        write_log(tmp_path / f"task/sites/{site}.csv", create_rows(site))
    return tmp_path / "task"


def run_during_night(binary, task, output, *commands, options=OPTIONS):
    with Night(binary, task, output, *options, "100000") as night:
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
    assert night.process.returncode == 0, night.read_log()
    assert "did not derive" not in night.read_log()
    assert [(output / "sites" / site / "policy.onnx").exists() for site in ("north", "south")] == [True, False]


def test_new_site_starts_after_a_recovery_and_trains(binary, task, tmp_path):
    output, backup = tmp_path / "out", tmp_path / "backup"
    run_during_night(binary, task, output, ("backup", backup, "--config", output / "state/replica-1/coordinator.toml"))
    subprocess.run([binary, "recover", backup, "--directory", output / "state"], check=True)
    # The recovery cannot end without south's agent.
    (task / "sites/south.csv").rename(task / "sites/west.csv")
    with Night(binary, task, output, *OPTIONS, "3") as night:
        night.wait_for_text("finish the recovery")
        assert [site["id"] for site in night.read_json("cluster.json")["sites"]] == ["north"]
        subprocess.run([binary, "recover", "--force", "--credentials", output / "state/operator"], check=True)
        night.wait_for_text("round 3/3: 2/2 sites")


@pytest.mark.parametrize("replica_count", ["1", "3"])
def test_night_in_a_copy_leaves_the_archive_of_the_original_unchanged(binary, task, tmp_path, replica_count):
    def read_archive():
        return {path: path.read_bytes() for path in archive.rglob("*") if path.is_file()}

    output, archive, options = tmp_path / "out", tmp_path / "archive", ("--replicas", replica_count, *OPTIONS[2:])
    archive.mkdir()
    command = "archive", "attach", archive.as_uri(), "--credentials", output / "state/operator"
    run_during_night(binary, task, output, command, options=options)
    shutil.copytree(output, tmp_path / "copy", symlinks=True)
    expected = read_archive()
    night = run_night(binary, task, tmp_path / "copy", *options, "3")
    assert night.process.returncode == 0, night.read_log()
    assert expected and read_archive() == expected
    assert run_night(binary, task, output, *options, "3").process.returncode == 0
    assert read_archive() != expected


def test_task_can_be_renamed_until_it_has_a_release(binary, task, tmp_path):
    def run_under_name(name):
        path = task / "task.toml"
        path.write_text(re.sub(r'^name = ".*"', f'name = "{name}"', path.read_text(), count=1, flags=re.MULTILINE))
        return run_night(binary, task, tmp_path / "out", *OPTIONS, "3")

    run_during_night(binary, task, tmp_path / "out")
    night = run_under_name("second")
    assert night.process.returncode == 0, night.read_log()
    night = run_under_name("third")
    assert night.process.returncode == 1 and "second" in night.read_log(), night.read_log()


def test_rollback_to_an_earlier_task_that_needs_approval_gives_site_policies(binary, task, tmp_path):
    output, column = tmp_path / "out", '[[observations]]\nname = "{}"\nmin = -1000\nmax = 1000\nexpression = "{}"\n'
    for step_count in (12, 24):
        text = TASK + column.format("deficit", "max(0, 500 - level)")
        (task / "task.toml").write_text(text + column.format("mean_deficit", f"mean(deficit, {step_count})"))
        night = run_night(binary, task, output, *OPTIONS, "2", "--release-uncompared")
        assert night.process.returncode == 0, night.read_log()
    run_during_night(binary, task, output, ("releases", "rollback", "--credentials", output / "state/operator"))
    run_night(binary, task, output, *OPTIONS, "2")
    assert len(list(output.glob("sites/*/policy.onnx"))) == 2


def test_moved_output_directory_rebuilds_two_lost_replicas_from_its_archive(binary, task, tmp_path):
    output, archive, options = tmp_path / "out", tmp_path / "archive", ("--replicas", "3", *OPTIONS[2:])
    archive.mkdir()
    command = "archive", "attach", archive.as_uri(), "--credentials", output / "state/operator"
    run_during_night(binary, task, output, command, options=options)
    output = output.rename(tmp_path / "moved")
    for number in (2, 3):
        shutil.rmtree(output / f"state/replica-{number}/data")
    night = run_night(binary, task, output, *options, "2")
    assert night.process.returncode == 0, night.read_log()
