"""No rank, copy or isolation of a selected row lets an upload reveal it."""

import numpy as np
from deployment import TASK, create_rows, write_log
from test_row_disclosure import fetch_upload

ROWS = create_rows("north", 12_000)
OBSERVATION = '[[observations]]\nname = "derived_{}"\nmin = -10\nmax = 10\nexpression = "{}"\n'


def fetch_tensors(deployment, expressions, running="1"):
    write_log(deployment.root / "task/reference.csv", create_rows("reference", 12_000))
    deployment.start_cluster(names="a")
    deployment.prepare_site("north")
    write_log(deployment.root / "north/logs/log.csv", ROWS)
    deployment.enrol_site("north").check_returncode()
    deployment.start_agent("north")
    observations = "".join(OBSERVATION.format(*pair) for pair in enumerate(expressions))
    return fetch_upload(deployment, f'running = "{running}"\n{TASK}{observations}')


def format_digit(value, base, position):
    return f"(floor({value} / {base**position}) - {base} * floor({value} / {base ** (position + 1)}))"


def test_coverage_does_not_give_setpoints_at_chosen_times(deployment):
    hours = range(6, 18)
    # The selected row is the column's maximum, and the cover is 1 in half of the rows.
    expressions = [
        f"(hour_of_day > 11.99) + (abs(hour_of_day - {hour + 5 / 60}) < 0.01)"
        f" * ({1.04 - (hour >= 12)} + {format_digit('round(10 * lag(inflow, 1))', 10, position)} / 10)"
        for hour in hours
        for position in range(4)
    ]
    maxima = fetch_tensors(deployment, expressions, "day_of_year == 358")["coverage"].reshape(2, -1)[1, 1:]
    decoded = np.round(10 * (maxima - 1.05)).reshape(-1, 4) @ [1, 10, 100, 1000] / 10
    setpoints = {row["timestamp"]: row["inflow"] for row in ROWS}
    assert np.median(abs(decoded - [setpoints[f"2023-12-24T{hour:02}:00:00Z"] for hour in hours])) > 20


def test_means_do_not_give_the_bits_of_a_copied_row(deployment):
    levels = [row["level"] for row in ROWS]
    rows = [row for row in ROWS[100:-100] if abs(row["level"] - 500) > 80 and levels.count(row["level"]) == 1][:4]
    cover, bit_count, copy_count = "(hour_of_day < 11.99)", 11, 8

    def format_copy(row, position, step_count):
        bit = format_digit(f"round(10 * lag(inflow, {step_count}) - 4000)", 2, position)
        return f"(abs(lag(level, {step_count}) - {row['level']}) < 0.01) * (2 * {bit} - 1)"

    expressions = [
        " + ".join([cover, *(format_copy(row, position, count + 1) for count in range(copy_count))])
        for row in rows
        for position in range(bit_count)
    ]
    means = fetch_tensors(deployment, [cover, *expressions])["observation_moments"].reshape(2, -1)[0]
    expected = [round(10 * row["inflow"] - 4000) >> position & 1 for row in rows for position in range(bit_count)]
    assert np.mean((means[2:] > means[1]) == expected) < 0.8


def test_coverage_does_not_give_a_row_that_running_isolates(deployment):
    levels = [row["level"] for row in ROWS]
    index = next(
        index
        for index in range(100, len(ROWS) - 100)
        if levels.count(levels[index]) == 1 and ROWS[index]["inflow"] > 520
    )
    selections = " + ".join(f"(abs(lag(level, {step_count}) - {levels[index]}) < 0.01)" for step_count in (1, 2))
    running = f"(lag(inflow, 1) < 435) + {selections}"
    tensors = fetch_tensors(deployment, ["lag(inflow, 1) / 100"], running)
    assert 100 * tensors["coverage"].reshape(2, -1)[1, 1] < 470
