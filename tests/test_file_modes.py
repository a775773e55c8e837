"""Files that are derived from a log are readable only by their owner."""

import json
import os
import stat
import subprocess

import pytest
from local_night import run_night
from operations.deployment import SETTINGS, create_rows, write_log, write_task_directory


@pytest.fixture
def permissive_umask():
    previous_umask = os.umask(0o022)
    yield
    os.umask(previous_umask)


def test_night_and_dashboard_write_no_log_derived_file_for_other_users(binary, tmp_path, permissive_umask):
    output_directory = tmp_path / "out"
    write_task_directory(tmp_path / "task")
    write_log(tmp_path / "task/sites/north.csv", create_rows("north"))
    night = run_night(binary, tmp_path / "task", output_directory, "--rounds", "3", "--settings", json.dumps(SETTINGS))
    assert night.process.returncode == 0, night.read_log()
    config_path = next(output_directory.glob("state/sites/*/site.toml"))
    (output_directory / "page.html").touch(0o644)
    subprocess.run(
        [binary, "dashboard", "--config", config_path, "--output", output_directory / "page.html"], check=True
    )
    patterns = ["page.html", "report.html", "summary.json", "logs/sites/*.log"]
    patterns += [f"sites/*/{name}" for name in ("plant.html", "release.json", "policy.onnx")]
    for pattern in patterns:
        assert {stat.S_IMODE(path.stat().st_mode) for path in output_directory.glob(pattern)} == {0o600}, pattern
