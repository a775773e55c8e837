"""A command source changes a header, a unit or a value between two fetches."""

import pytest
from deployment import TASK, create_rows, write_log
from open_bugs import assert_bug_is_fixed, expect_open_bug
from test_sources import COMMAND_SOURCE, TAGS, check_log, get_check_error, write_site


def fetch_rows(deployment, rows, settings=""):
    write_log(write_site(deployment, COMMAND_SOURCE + settings) / "export.csv", rows)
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


def create_long_rows(rows, unit, factor=1):
    return [
        {"timestamp": row["timestamp"], "tag": tag, "value": row[tag], "unit": ""}
        | ({"value": round(row[tag] * factor, 3), "unit": unit} if tag == "inflow" else {})
        for row in rows
        for tag in TAGS
    ]


@pytest.mark.parametrize(
    "settings", ["corrects_units = true\n", pytest.param("", marks=expect_open_bug("corrected-unit-is-ignored"))]
)
def test_corrected_unit_replaces_the_stored_one(deployment, settings):
    declare_inflow_unit(deployment)
    fetch_rows(deployment, create_long_rows(create_rows("north"), "l/min"), settings)
    write_log(deployment.root / "north/export.csv", create_long_rows(create_rows("north"), "m3/h"))
    result = deployment.run_process("check-log", "task/task.toml", "--config", "north/site.toml")
    assert_bug_is_fixed("source.corrects_units" not in result.stderr, result.stderr)
    assert check_log(deployment)["columns"][1]["max"] == 599.1


def test_new_meter_does_not_relabel_stored_readings(deployment):
    declare_inflow_unit(deployment)
    rows = create_rows("north", 900)
    fetch_rows(deployment, create_long_rows(rows[:600], "l/h", 1000))
    present_rows = create_long_rows(rows[:600], "m3/h", 1000) + create_long_rows(rows[600:], "m3/h")
    write_log(deployment.root / "north/export.csv", present_rows)
    assert "from l/h to m3/h" in get_check_error(deployment)
    report = fetch_rows(deployment, present_rows, "corrects_units = false\n")
    assert report["transition_count"] == 899
    assert report["columns"][1]["max"] == pytest.approx(max(row["inflow"] for row in rows))


def test_correction_of_the_last_cell_applies_if_it_is_a_prefix(deployment):
    rows = [{name: row[name] for name in ("timestamp", "inflow", "reward", "level")} for row in create_rows("north")]
    for level in (900, 90):
        rows[-1]["level"] = level
        report = fetch_rows(deployment, rows)
    assert report["columns"][0]["min"] == 90
