"""A node that chooses the task cannot compute a row's value from an upload, or from two."""

import re

import numpy as np
import pytest
import safetensors.numpy
from blake3 import blake3
from deployment import SITE_CONFIG, TASK, create_rows
from open_bugs import assert_bug_is_fixed, expect_open_bug

from tools.harness.blobs import read_stored_uploads

ROWS = create_rows("north")
LEVELS = [row["level"] for row in ROWS]
# A task can select these rows by their level, which no other row has.
UNIQUE_ROWS = [index for index in range(1, len(ROWS) - 1) if LEVELS.count(LEVELS[index]) == 1][:8]
# The setpoints are logged to 0.1, and have a standard deviation of 58.
MIN_MEDIAN_ERROR = 20


@pytest.fixture
def site(deployment):
    deployment.start_cluster(names="a")
    deployment.add_site("north")
    return deployment


def add_observations(expressions):
    template = '[[observations]]\nname = "derived_{}"\nmin = -1e6\nmax = 1e6\nexpression = "{}"\n'
    return TASK + "".join(template.format(*pair) for pair in enumerate(expressions))


def fetch_upload(site, task_text):
    site.activate_task({"task.toml": task_text})
    [upload] = site.run_command("uploads", "--round", site.complete_run(1)["first_round"])
    files = {blake3(data).hexdigest(): data for data in read_stored_uploads(site.root / "a/data")}
    return {
        name: tensor.astype(float) for name, tensor in safetensors.numpy.load(files[upload["receipt"]["hash"]]).items()
    }


def list_estimated_means(tensors):
    """Returns the observations' means according to each tensor that gives them."""
    means, scales = tensors["observation_moments"].reshape(2, -1)
    mixture = tensors["logged_states"]
    mixture_means = means + scales * (mixture[:, 0] @ mixture[:, 1 : 1 + len(means)])
    return [means, mixture_means, tensors["evaluator.weight"][:, 0] @ tensors["evaluator.state"]]


@pytest.mark.parametrize("cover", ["0", "level"])
def test_difference_of_two_columns_does_not_give_a_selected_setpoint(site, cover):
    selections = [f"{cover} + lag(inflow, 1) * (abs(level - {LEVELS[index]}) < 0.01) / 10" for index in UNIQUE_ROWS]
    tensors = fetch_upload(site, add_observations([f"{cover} + 0 * level", *selections]))
    setpoints = np.array([ROWS[index - 1]["inflow"] for index in UNIQUE_ROWS])
    for means in list_estimated_means(tensors):
        decoded = 10 * (len(ROWS) - 1) * (means[2:] - means[1])
        assert np.median(abs(decoded - setpoints)) > MIN_MEDIAN_ERROR


def test_no_value_of_an_upload_is_an_exact_moment(site):
    tensors = fetch_upload(site, TASK + '[[constraints]]\nname = "low"\nexpression = "level"\nmin = 400\n')
    values = np.concatenate([tensor.ravel() for tensor in tensors.values()])
    levels, setpoints = np.array(LEVELS), np.array([row["inflow"] for row in ROWS])
    # The last row may have the setpoint of the one before it.
    for column in (levels, levels[:-1], setpoints, setpoints[:-1], np.append(setpoints[:-1], setpoints[-2])):
        for moment in (column.mean(), column.std(), np.sqrt(np.mean(column**2))):
            assert not np.isclose(values, moment, rtol=5e-7, atol=0).any()


def test_difference_of_two_lags_does_not_give_the_newest_setpoints(site):
    tensors = fetch_upload(site, add_observations(f"lag(inflow, {step_count})" for step_count in range(1, 10)))
    means = tensors["observation_moments"].reshape(2, -1)[0, 1:]
    setpoints = np.array([row["inflow"] for row in ROWS])
    expected = [setpoints[-1 - step_count] - setpoints[8 - step_count] for step_count in range(1, 9)]
    decoded = (len(ROWS) - 9) * (means[:-1] - means[1:])
    assert np.median(abs(decoded - expected)) > MIN_MEDIAN_ERROR


def test_difference_of_two_uploads_does_not_give_an_omitted_row(site):
    means = []
    for omitted_level in (-1, *(LEVELS[index] for index in UNIQUE_ROWS[:3])):
        tensors = fetch_upload(site, f'running = "abs(level - {omitted_level}) > 0.01"\n{TASK}')
        means.append(tensors["observation_moments"][0])
    decoded = len(ROWS) * means[0] - (len(ROWS) - 1) * np.array(means[1:])
    assert np.median(abs(decoded - [LEVELS[index] for index in UNIQUE_ROWS[:3]])) > np.std(LEVELS)


@expect_open_bug("many-tasks-narrow-down-a-row")
def test_transition_count_does_not_answer_a_test_of_one_row(site):
    row, counts = ROWS[UNIQUE_ROWS[0]], []
    for threshold in (row["inflow"] + 0.05, row["inflow"] - 0.05):
        fetch_upload(site, f'running = "1 - (level == {row["level"]}) * (inflow > {threshold})"\n{TASK}')
        counts.append(int(re.findall(r"imported the log.* transition_count=(\d+)", site.read_output("north"))[-1]))
        site.wait_for_health("north", "transition_count", lambda count: count == counts[-1])
    assert_bug_is_fixed(counts[0] == counts[1], f"the transition counts are {counts}")


def test_task_that_selects_a_time_waits_for_the_engineers_approval(site):
    task_text = add_observations(["lag(inflow, 1) * (day_of_year == 319) * (abs(hour_of_day - 6.67) < 0.04)"])
    site.activate_task({"task.toml": task_text})
    site.start_run(1)
    site.wait_for_health("north", "problem", lambda problem: "engineer must approve" in (problem or ""))
    assert site.run_command("uploads", "--site", "north") == []
    site.run_command("runs", "cancel")

    (site.root / "north/task.toml").write_text(task_text)
    result = site.run_process("check-log", "task.toml", "--config", "site.toml", machine="north")
    [approval_id] = re.findall(r'add ("\w+") to approved_tasks', result.stderr)
    site.stop_process("north")
    (site.root / "north/site.toml").write_text(f"{SITE_CONFIG}approved_tasks = [{approval_id}]\n")
    site.start_agent("north")
    site.wait_for_health("north", "transition_count")
    assert list(fetch_upload(site, task_text)["observation_moments"][1::2]) == [0, 0]
