"""A source changes its syntax, its flags or its times between two fetches, or has an unusual query or command."""

import json
import time

import pytest
from deployment import create_rows, write_log
from open_bugs import assert_bug_is_fixed, expect_open_bug
from test_sources import (  # noqa: F401
    BASE_CONFIG,
    COMMAND_SOURCE,
    EXPORT_SCRIPT,
    database,
    format_source,
    postgres,
    write_site,
)

ROWS = create_rows("north", 900)
CAT_SOURCE = '[source]\ncommand = ["cat", "export.csv"]\n'


def count_transitions(deployment):
    result = deployment.run_process("check-log", "task/task.toml", "--config", "north/site.toml", "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)["transition_count"]


def write_export(deployment, rows, delimiter):
    lines = [rows[0], *(row.values() for row in rows)]
    text = "".join(delimiter.join(map(str, line)) + "\n" for line in lines)
    (deployment.root / "north/export.csv").write_text(text)


def fetch_rows(deployment, rows, settings="", delimiter=","):
    write_site(deployment, f"{CAT_SOURCE}[format]\n{settings}")
    write_export(deployment, rows, delimiter)
    return count_transitions(deployment)


def format_time(index, offset_seconds):
    return time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(1_700_000_100 + 300 * index + offset_seconds))


@pytest.mark.parametrize("time_column", ["timestamp", "time"])
def test_correction_replaces_its_row_if_the_update_time_is_in_utc(deployment, time_column):
    settings = f'time_zone = "Europe/Copenhagen"\ncolumns.timestamp = "{time_column}"'
    rows = [
        {"updated": format_time(index, 20), time_column: format_time(index, 3600)}
        | {name: value for name, value in row.items() if name != "timestamp"}
        for index, row in enumerate(ROWS)
    ]
    assert fetch_rows(deployment, rows[:800], settings) == 799
    rows[300] |= {"level": round(rows[300]["level"] + 5, 1), "updated": format_time(850, 77)}
    assert fetch_rows(deployment, rows, settings) == 899


@pytest.mark.parametrize(
    "time_column", ["timestamp", pytest.param("time", marks=expect_open_bug("update-time-beside-a-renamed-time"))]
)
def test_new_row_with_the_update_time_of_an_expired_one_does_not_replace_it(deployment, time_column):
    for path in [write_site(deployment, CAT_SOURCE) / "site.toml", deployment.root / "task/task.toml"]:
        path.write_text(path.read_text().replace('"timestamp"', f'"{time_column}"'))
    rows = [
        {time_column: format_time(index, 0) + "Z", "updated": format_time(850 if index == 300 else index, 20) + "Z"}
        | {name: value for name, value in row.items() if name != "timestamp"}
        for index, row in enumerate(ROWS)
    ]
    write_export(deployment, rows[:800], ",")
    assert count_transitions(deployment) == 799
    write_export(deployment, rows[400:], ",")
    transition_count = count_transitions(deployment)
    assert_bug_is_fixed(transition_count == 899, f"the log has {transition_count} transitions")


@pytest.mark.parametrize("change", ["expired", "dropped"])
def test_correction_applies_to_a_row_that_an_earlier_file_keeps(deployment, change):
    rows = [dict(row) for row in ROWS]
    assert fetch_rows(deployment, rows[:800]) == 799
    for row in rows[:400]:
        row["outflow"] = ""
    for row in rows if change == "dropped" else []:
        del row["outflow"]
    assert fetch_rows(deployment, rows[:850], delimiter=";") == 849
    rows[300]["level"] += 5
    assert fetch_rows(deployment, rows, delimiter=";") == 899


@expect_open_bug("earlier-file-keeps-integers")
def test_later_correction_applies_to_an_integer_in_an_earlier_file(deployment):
    rows = [row | {"level": round(row["level"])} for row in ROWS]
    assert fetch_rows(deployment, rows[:800]) == 799
    rows[300]["outflow"] = ""
    assert fetch_rows(deployment, rows[:850], delimiter=";") == 849
    rows[300]["level"] += 5
    write_export(deployment, rows, ";")
    result = deployment.run_process("check-log", "task/task.toml", "--config", "north/site.toml")
    assert_bug_is_fixed(result.returncode == 0, result.stderr)


def test_backup_continues_after_a_correction_under_a_new_delimiter(deployment):
    def fetch_and_back_up(rows, delimiter):
        write_export(deployment, rows, delimiter)
        count_transitions(deployment)
        return deployment.run_process("backup", "../backup", "--config", "site.toml", machine="north")

    deployment.start_cluster(names="a")
    deployment.invite_site("north", BASE_CONFIG + CAT_SOURCE)
    deployment.enrol_site("north").check_returncode()
    fetch_and_back_up(ROWS[:800], ",").check_returncode()
    rows = [row | ({"level": "", "inflow": 450.5} if index == 300 else {}) for index, row in enumerate(ROWS)]
    result = fetch_and_back_up(rows, ";")
    assert result.returncode == 0, result.stderr


def test_empty_cell_replaces_no_quality_flag_of_text(deployment):
    settings = 'quality_column = "quality"\ngood_quality = ["Good"]'
    assert fetch_rows(deployment, [row | {"quality": "Good"} for row in ROWS[:800]], settings) == 799
    rows = [row | {"quality": "" if index < 600 else "Good"} for index, row in enumerate(ROWS)]
    assert fetch_rows(deployment, rows, settings) == 899


def test_parameters_in_a_comment_select_no_period(deployment, postgres, database):  # noqa: F811
    names = ["timestamp", "level", "inflow", "reward"]
    postgres.execute_sql("create table history (timestamp timestamptz, level real, inflow real, reward real)", database)
    postgres.insert_rows(database, "history", [[row[name] for name in names] for row in ROWS])
    query = "select * from history /* $1, $2 */ -- where timestamp >= $1 and timestamp < $2"
    write_site(deployment, format_source(postgres.format_url(database), query))
    assert count_transitions(deployment) == 899


def test_command_may_refuse_a_period_in_the_future(deployment):
    directory = write_site(deployment, COMMAND_SOURCE + "start = 2023-11-01\n")
    check = '[ "$(date -d "$1" +%s)" -le "$(date -d "7 days" +%s)" ] || exit 22\n'
    (directory / "export.sh").write_text(check + EXPORT_SCRIPT)
    write_log(directory / "export.csv", ROWS)
    assert count_transitions(deployment) == 899
