"""Fetched files after corrections, deletions and damaged responses, for tables of unusual shapes."""

from asyncua import ua
from deployment import TASK, create_rows, write_log
from opc_ua_historian import OpcUaHistorian
from test_sources import (
    BASE_CONFIG,
    COMMAND_SOURCE,
    QUERY,
    TAGS,
    check_log,
    database,
    format_source,
    postgres,
    read_fetched_rows,
    unpivot_rows,
    write_site,
)

__all__ = ["database", "postgres"]


def get_check_result(deployment):
    result = deployment.run_process("check-log", "task/task.toml", "--config", "north/site.toml")
    return result.returncode, result.stderr[:300] if result.returncode else ""


def test_column_name_with_digits_and_dashes_is_fetched(deployment, postgres, database):
    """A column is named like B1-AHU01-TT101."""
    name = "B1-AHU01-TT101"
    columns = f'timestamp timestamptz, series text, "{name}" real, outflow real, inflow real, reward real'
    postgres.execute_sql(f"create table history ({columns})", database)
    postgres.insert_rows(database, "history", (row.values() for row in create_rows("north")))
    write_site(deployment, format_source(postgres.format_url(database), QUERY) + f'[format.columns]\nlevel = "{name}"')
    assert get_check_result(deployment) == (0, "")


def test_incomplete_last_line_changes_no_stored_value(deployment):
    """A response ends within a number, and its command exits with 0."""
    # A pipeline has the exit status of its last command.
    script = "head -c $(cat length) export.csv | awk -F, -v from=$0 -v to=$1 'NR == 1 || ($1 >= from && $1 < to)'"
    directory = write_site(deployment, f'[source]\ncommand = ["sh", "-c", "{script}", "{{from}}", "{{to}}"]\n')
    rows = create_rows("north")
    write_log(directory / "export.csv", rows)
    (directory / "length").write_text("999999")
    expected = check_log(deployment)["columns"][0]["min"]
    row_start = (directory / "export.csv").read_bytes().index(rows[400]["timestamp"].encode())
    (directory / "length").write_text(str(row_start + len("2023-11-16T07:35:00Z,tank,50")))
    deployment.run_process("check-log", "task/task.toml", "--config", "north/site.toml")
    path = next(directory.glob("data/fetched/*/*.csv"))
    assert deployment.run_command("check-log", "task/task.toml", path)["columns"][0]["min"] == expected


def test_backup_continues_after_the_engineer_drops_deleted_rows(deployment):
    """The engineer deletes a fetched file, as the warning says, and the daily backup runs."""

    def create_backup():
        result = deployment.run_process("backup", "../backup", "--config", "site.toml", machine="north")
        return (result.returncode, result.stderr)

    deployment.start_cluster()
    directory, rows = (write_site(deployment, ""), create_rows("north", 6000))
    deployment.invite_site("north", BASE_CONFIG + COMMAND_SOURCE)
    deployment.enrol_site("north").check_returncode()
    write_log(directory / "export.csv", rows)
    check_log(deployment)
    assert create_backup()[0] == 0
    write_log(directory / "export.csv", rows[:5500] + rows[5510:])
    check_log(deployment)
    max(directory.glob("data/fetched/*/*.csv")).unlink()
    check_log(deployment)
    assert create_backup() == (0, "")


def test_row_at_midnight_is_fetched_beside_an_inclusive_end_time(deployment, postgres, database):
    """A table has `valid_until` times that end in :59.999999, and the query uses `>`."""
    columns = "timestamp timestamptz, series text, level real, outflow real, inflow real, reward real"
    postgres.execute_sql(f"create table history ({columns})", database)
    postgres.insert_rows(database, "history", (row.values() for row in create_rows("north", 6000)))
    duration = "299.999999 s"
    query = f"select *, timestamp + '{duration}' as valid_until from history where timestamp > $1 and timestamp <= $2"
    write_site(deployment, format_source(postgres.format_url(database), query))
    assert check_log(deployment)["row_count"] == 6000


def test_correction_applies_beside_a_cell_with_a_line_break(deployment, postgres, database):
    """A value is corrected in a period in which a text cell has a line break."""
    columns = "timestamp timestamptz, series text, level real, outflow real, inflow real, reward real, note text"
    postgres.execute_sql(f"create table history ({columns})", database)
    rows = create_rows("north")
    postgres.insert_rows(database, "history", ([*row.values(), None] for row in rows))
    note = "E'pump checked\\nby Anna'"
    postgres.execute_sql(f"update history set note = {note} where timestamp = '{rows[50]['timestamp']}'", database)
    write_site(deployment, format_source(postgres.format_url(database), QUERY + " order by 1"))
    check_log(deployment)
    postgres.execute_sql(f"update history set level = level + 1 where timestamp = '{rows[99]['timestamp']}'", database)
    assert get_check_result(deployment) == (0, "")


def test_changed_engineering_units_leave_stored_rows_in_their_unit(deployment):
    """The EngineeringUnits of a node change after its history was fetched."""

    def create_unit(symbol):
        return ua.Variant.from_python(ua.EUInformation(DisplayName=ua.LocalizedText(symbol)))

    task = TASK.replace('name = "inflow"', 'name = "inflow"\nunit = "m3/h"')
    (deployment.root / "task/task.toml").write_text(task)
    server, unit_id = (OpcUaHistorian(deployment.root, TAGS, False, 10000), ua.NodeId("unit", 2))
    try:
        server.add_values(unpivot_rows(create_rows("north")))
        node, name = (server.server.get_node(server.node_ids["inflow"]), ua.QualifiedName("EngineeringUnits", 0))
        server.run_coroutine(node.add_property_with_id(unit_id, name, create_unit("m3/h")))
        nodes = "".join(f'{tag} = "ns=2;s={tag}"\n' for tag in TAGS)
        write_site(deployment, f'[source]\nurl = "opc.tcp://{server.address}"\n[source.nodes]\n{nodes}')
        expected = check_log(deployment)["columns"][1]["max"]
        value = ua.DataValue(create_unit("l/min"))
        server.run_coroutine(server.server.get_node(unit_id).write_attribute(ua.AttributeIds.Value, value))
        assert check_log(deployment)["columns"][1]["max"] == expected
    finally:
        server.stop_server()


def test_correction_replaces_its_row_in_a_long_table_with_several_series(deployment, postgres, database):
    """A value is corrected in a long table with four series and four tags."""
    postgres.execute_sql("create table history (timestamp timestamptz, series text, tag text, value real)", database)
    tags, series_names = (("level", "inflow", "reward", "outflow"), "abcd")
    rows = [
        (row["timestamp"], name, tag, row[tag]) for name in series_names for row in create_rows(name) for tag in tags
    ]
    postgres.insert_rows(database, "history", sorted(rows))
    write_site(deployment, format_source(postgres.format_url(database), QUERY))
    check_log(deployment)
    condition = f"timestamp = '{rows[400][0]}' and series = 'a' and tag = 'level'"
    postgres.execute_sql(f"update history set value = value + 1 where {condition}", database)
    assert get_check_result(deployment) == (0, "")


def test_retention_removes_no_row_of_a_long_table_with_separate_date_and_time(deployment):
    """Retention and new rows meet in a long export with separate date and time columns."""

    def format_time(row):
        date, time = (row["timestamp"][:10], row["timestamp"][11:19])
        return {"date": date, "time": time}

    config = '[source]\ncommand = ["cat", "export.csv"]\n[format]\ncolumns.timestamp = "time"\n'
    directory = write_site(deployment, config + 'date_column = "date"\n')
    # Seven days, of which the source keeps six.
    rows = [
        format_time(row) | {"tag": tag, "value": round(row[tag] + index / 10000, 4)}
        for index, row in enumerate(create_rows("north", 7 * 288, 21))
        for tag in ("level", "inflow", "reward", "outflow")
    ]
    for exported_rows in (rows[: -4 * 288], rows[4 * 288 :]):
        write_log(directory / "export.csv", exported_rows)
        check_log(deployment)
    assert len(read_fetched_rows(directory)) == len(rows)


def test_correction_replaces_its_row_in_a_long_table_with_an_update_time(deployment, postgres, database):
    """A value is corrected in a long table that has `updated_at`."""
    columns = "timestamp timestamptz, tag text, value real, updated_at timestamptz"
    postgres.execute_sql(f"create table history ({columns})", database)
    rows = [(row["timestamp"], tag, row[tag]) for row in create_rows("north") for tag in ("level", "inflow", "reward")]
    rows = [(*row, f"{row[0][:-1]}.{index % 1000:03}Z") for index, row in enumerate(rows)]
    postgres.insert_rows(database, "history", rows)
    write_site(deployment, format_source(postgres.format_url(database), QUERY))
    check_log(deployment)
    changes = "value = value + 1, updated_at = now()"
    postgres.execute_sql(f"update history set {changes} where timestamp = '{rows[300][0]}' and tag = 'level'", database)
    assert get_check_result(deployment) == (0, "")
