"""A PostgreSQL source changes a type, a unit or its time zone, while the site has months of its rows."""

import pytest
from deployment import TASK, create_rows
from test_sources import TAGS, check_log, database, format_source, get_check_error, postgres, write_site

__all__ = ["database", "postgres"]

COMMA_FORMAT = '[format]\ndecimal_mark = ","\n'
UNIT_TABLE = "create table history (timestamp timestamptz, tag text, value float8, unit text)"


def summarize_column(deployment, index):
    report = check_log(deployment)
    return report["transition_count"], *(round(report["columns"][index][key]) for key in ("min", "max"))


def write_task_with_unit(deployment):
    (deployment.root / "task/task.toml").write_text(TASK.replace('name = "inflow"', 'name = "inflow"\nunit = "m3/h"'))


@pytest.mark.parametrize("has_retention", [False, True])
def test_text_keeps_its_decimal_mark_beside_numbers_and_after_its_column_has_become_one(
    deployment, postgres, database, has_retention
):
    postgres.execute_sql("create table history (timestamp timestamptz, level real, inflow real, reward text)", database)
    rows = create_rows("north", 20_000)
    cells = [
        (row["timestamp"], row["level"], row["inflow"], f"{row['reward'] - 1:.3f}".replace(".", ",")) for row in rows
    ]
    postgres.insert_rows(database, "history", cells)
    write_site(deployment, format_source(postgres.format_url(database)) + COMMA_FORMAT)
    assert summarize_column(deployment, 2) == (19_999, -115, -1)
    postgres.execute_sql(
        "alter table history alter reward type float8 using replace(reward, ',', '.')::float8", database
    )
    if has_retention:
        postgres.execute_sql(f"delete from history where timestamp < '{rows[10_000]['timestamp']}'", database)
    assert summarize_column(deployment, 2) == (19_999, -115, -1)


def test_corrected_unit_applies_to_every_stored_period(deployment, postgres, database):
    write_task_with_unit(deployment)
    postgres.execute_sql(UNIT_TABLE, database)
    cells = [
        (row["timestamp"], tag, *((round(row[tag] / 3.6, 2), "m3/h") if tag == "inflow" else (row[tag], None)))
        for row in create_rows("north", 30_000)
        for tag in TAGS
    ]
    postgres.insert_rows(database, "history", cells)
    write_site(deployment, format_source(postgres.format_url(database)) + "corrects_units = true\n")
    assert summarize_column(deployment, 1) == (29_999, 111, 167)
    postgres.execute_sql("update history set unit = 'l/s' where tag = 'inflow'", database)
    assert summarize_column(deployment, 1) == (29_999, 400, 600)
    assert check_log(deployment)["fetch"]["received_row_count"] < len(cells)


@pytest.mark.parametrize("new_unit", ["l/s", "m3/h"])
def test_first_stated_unit_must_be_the_declared_one(deployment, postgres, database, new_unit):
    write_task_with_unit(deployment)
    postgres.execute_sql(UNIT_TABLE, database)
    cells = [
        (row["timestamp"], tag, round(row[tag] / 3.6, 2) if tag == "inflow" else row[tag], None)
        for row in create_rows("north")
        for tag in TAGS
    ]
    postgres.insert_rows(database, "history", cells)
    source, settings = format_source(postgres.format_url(database)), '[format]\ncolumns.inflow.unit = "l/s"\n'
    write_site(deployment, source + settings)
    expected = summarize_column(deployment, 1)
    postgres.execute_sql(f"update history set unit = '{new_unit}' where tag = 'inflow'", database)
    if new_unit != "l/s":
        assert "from l/s to m3/h" in get_check_error(deployment)
        write_site(deployment, f"{source}corrects_units = false\n{settings}")
    assert summarize_column(deployment, 1) == expected


def test_correction_applies_after_a_change_of_the_servers_time_zone(deployment, postgres, database):
    postgres.execute_sql("create table history (timestamp timestamptz, tag text, value float8)", database)
    rows = create_rows("north")
    postgres.insert_rows(database, "history", [(row["timestamp"], tag, row[tag]) for row in rows for tag in TAGS])
    write_site(deployment, format_source(postgres.format_url(database)))
    assert summarize_column(deployment, 0) == (599, 410, 590)
    postgres.execute_sql(f"alter database {database} set timezone = 'Europe/Berlin'")
    postgres.execute_sql("update history set value = value + 5 where tag = 'level'", database)
    assert summarize_column(deployment, 0) == (599, 415, 595)
    assert check_log(deployment)["skipped_rows"]["duplicate"] == 0


@pytest.mark.parametrize(
    ("old_type", "cell", "new_type", "expected"),
    [
        ("numeric(12, 3)", "-1.500", "text using replace(reward::text, '.', ',')", -1.5),
        ("numeric(12, 3)", "-1.500", "text using reward::float8::text", -1.5),
        ("text", "-1.500", "float8 using replace(reward, '.', '')::float8", -1500),
    ],
)
def test_expired_number_keeps_its_value_under_another_type(
    deployment, postgres, database, old_type, cell, new_type, expected
):
    table = f"create table history (timestamp timestamptz, level real, inflow real, reward {old_type})"
    postgres.execute_sql(table, database)
    rows = create_rows("north", 900)
    cells = [
        (row["timestamp"], row["level"], row["inflow"], cell if index % 2 else "0") for index, row in enumerate(rows)
    ]
    postgres.insert_rows(database, "history", cells)
    write_site(deployment, format_source(postgres.format_url(database)) + COMMA_FORMAT)
    column = check_log(deployment)["columns"][2]
    assert column["min"] == expected
    postgres.execute_sql(f"delete from history where timestamp < '{rows[500]['timestamp']}'", database)
    postgres.execute_sql(f"alter table history alter reward type {new_type}", database)
    assert check_log(deployment)["columns"][2] == column
