"""`advise --live` follows a changed task without a restart."""

import csv
import shutil
import subprocess

import pytest
from test_advice import TASK, Plant, run_night

EARLIER_LOAD = '{ name = "earlier_load", min = 0, max = 2, role = "disturbance", expression = "lag(load, 6)" },'
NEXT_TASK = TASK.replace("observations = [", f"observations = [{EARLIER_LOAD}")
SENSOR_TASK = TASK.replace("observations = [", 'observations = [{ name = "wind", min = 0, max = 2 },')


@pytest.fixture(scope="module")
def trained_directories(binary, tmp_path_factory):
    directories = [tmp_path_factory.mktemp("task") for _ in range(2)]
    for directory, text in zip(directories, [TASK, NEXT_TASK], strict=True):
        (directory / "sites").mkdir()
        (directory / "task.toml").write_text(text)
        _, plant = (Plant(directory / f"sites/{name}.csv", value) for name, value in [("a", 95), ("c", 115)])
        run_night(binary, directory)
    return directories, plant


def test_csv_feed_continues_under_a_changed_task_with_its_header_and_lags(binary, trained_directories, tmp_path):
    def install_release(directory):
        for path in ("task.toml", "out/sites/c/policy.onnx"):
            shutil.copy(directory / path, tmp_path)

    def request_advice(row_count):
        answers = []
        for _ in range(row_count):
            row = next(rows)
            feed.writerow(row)
            process.stdin.flush()
            answers.append(next(advice))
        return answers

    (first, second), plant = trained_directories
    install_release(first)
    (tmp_path / "site.toml").write_text("trial.amplitude.supply = 1.5\n")
    options = ["--policy", "policy.onnx", "--task", "task.toml", "--config", "site.toml"]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen([binary, "advise", "--live", *options], cwd=tmp_path, text=True, **pipes) as process:
        rows, feed, advice = (
            iter(plant.rows),
            csv.DictWriter(process.stdin, plant.rows[0]),
            csv.DictReader(process.stdout),
        )
        feed.writeheader()
        answers = request_advice(20)
        # The feed lacks this task's sensor, so the process keeps the task that it has.
        (tmp_path / "task.toml").write_text(SENSOR_TASK)
        answers += request_advice(2)
        install_release(second)
        answers += request_advice(5)
        install_release(first)
        answers += request_advice(5)
        output, errors = process.communicate()
    assert (process.returncode, output) == (0, "")
    assert len({answer["timestamp"] for answer in answers}) == len(answers)
    assert [answer["reason"] for answer in answers[10:] if answer["status"] == "declined"] == []
    assert errors.count("following the changed task") == 2 and '"wind"' in errors and "of 32 rows" in errors
