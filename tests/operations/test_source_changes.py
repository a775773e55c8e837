"""A command source changes a header, a unit or a value between two fetches."""

from deployment import TASK, create_rows, write_log
from test_sources import COMMAND_SOURCE, TAGS, check_log, write_site


def fetch_rows(deployment, rows):
    write_log(write_site(deployment, COMMAND_SOURCE) / "export.csv", rows)
    return check_log(deployment)


def declare_inflow_unit(deployment):
    (deployment.root / "task/task.toml").write_text(TASK.replace('name = "inflow"', 'name = "inflow"\nunit = "m3/h"'))


def rename_column(rows, old_name, new_name):
    return [{new_name if name == old_name else name: cell for name, cell in row.items()} for row in rows]


def test_old_and_new_rows_are_read_after_a_column_changes_its_spelling(deployment):
    rows = create_rows("north", 900)
    fetch_rows(deployment, rows[:600])
    assert fetch_rows(deployment, rename_column(rows[100:], "level", "Level"))["transition_count"] == 899


def test_expired_rows_keep_their_unit_after_the_source_converts_a_column(deployment):
    declare_inflow_unit(deployment)
    rows = create_rows("north")
    expected = fetch_rows(deployment, rename_column(rows, "inflow", "inflow [m3/h]"))
    converted_rows = [row | {"inflow": row["inflow"] * 1000} for row in rows[300:]]
    report = fetch_rows(deployment, rename_column(converted_rows, "inflow", "inflow [l/h]"))
    assert report["transition_count"] == 599
    assert all(abs(report["columns"][1][key] - expected["columns"][1][key]) < 0.01 for key in ("min", "max"))


def test_corrected_unit_replaces_the_stored_one(deployment):
    declare_inflow_unit(deployment)
    for unit in ("l/min", "m3/h"):
        rows = [
            {"timestamp": row["timestamp"], "tag": tag, "value": row[tag], "unit": unit if tag == "inflow" else ""}
            for row in create_rows("north")
            for tag in TAGS
        ]
        report = fetch_rows(deployment, rows)
    assert report["columns"][1]["max"] == 599.1


def test_correction_of_the_last_cell_applies_if_it_is_a_prefix(deployment):
    rows = [{name: row[name] for name in ("timestamp", "inflow", "reward", "level")} for row in create_rows("north")]
    for level in (900, 90):
        rows[-1]["level"] = level
        report = fetch_rows(deployment, rows)
    assert report["columns"][0]["min"] == 90
