"""`[source]` against servers and commands that do not cooperate."""

import collections
import datetime
import shutil
import subprocess
import zipfile

import pytest
from asyncua import ua
from deployment import create_rows, write_log
from opc_ua_historian import OpcUaHistorian
from test_sources import (
    BASE_CONFIG,
    COMMAND_SOURCE,
    EXPORT_SCRIPT,
    QUERY,
    TAGS,
    WIDE_TABLE,
    assert_same_log,
    check_exported_rows,
    check_log,
    database,
    format_source,
    get_check_error,
    postgres,
    read_fetched_rows,
    unpivot_rows,
    write_site,
)

from tools.harness.cluster import find_free_address, wait_until

__all__ = ["database", "postgres"]

PGBOUNCER = shutil.which("pgbouncer", path="/usr/sbin:/usr/bin")
STYLE = "".join(f".column-{index} {{ width: {index}px; }}\n" for index in range(700))


@pytest.mark.parametrize("source", [COMMAND_SOURCE, '[source]\ncommand = ["sh", "export.sh", "0", "9"]\n'])
def test_error_pages_fail_the_fetch_and_retention_removes_no_row(deployment, source):
    directory, rows = write_site(deployment, source), create_rows("north", 900)
    write_log(directory / "export.csv", rows[:600])
    assert check_log(deployment)["row_count"] == 600
    for page in ["503 Service Unavailable", "<html>\n<h1>503</h1>\n</html>", f"<style>\n{STYLE}</style>\n$$"]:
        (directory / "export.sh").write_text(f'echo "{page}"')
        assert "cannot fetch from [source]" in get_check_error(deployment)
    (directory / "export.sh").write_text(EXPORT_SCRIPT)
    rows[400]["level"] += 1
    write_log(directory / "export.csv", rows[200:])
    assert_same_log(check_log(deployment), check_exported_rows(deployment, rows))


def test_backup_keeps_the_last_copy_of_fetched_rows_and_the_modes_of_directories(cluster):
    def create_backup():
        return cluster.run_process("backup", "../backup", "--config", "site.toml", machine="north")

    directory, rows = write_site(cluster, ""), create_rows("north", 900)
    config = BASE_CONFIG.replace(
        'data_directory = "data"', 'data_directory = "data"\nlogs = ["logs", "data/../../far"]'
    )
    cluster.invite_site("north", config + COMMAND_SOURCE)
    cluster.enrol_site("north").check_returncode()
    for path in [directory / "logs", cluster.root / "far"]:
        path.mkdir(mode=0o700, exist_ok=True)
        path.chmod(0o700)
    write_log(directory / "export.csv", rows)
    check_log(cluster)
    result = create_backup()
    assert result.returncode == 0 and "far" in result.stdout + result.stderr
    assert zipfile.ZipFile(cluster.root / "backup/site.zip").getinfo("files/logs/").external_attr >> 16 & 0o77 == 0
    (cluster.root / "copy").mkdir()
    cluster.run_command("restore", "backup", "--config", "copy/site.toml")
    assert (cluster.root / "copy/logs").stat().st_mode & 0o77 == 0

    rows[5]["level"] += 1
    write_log(directory / "export.csv", rows)
    check_log(cluster)
    assert create_backup().returncode == 0
    shutil.rmtree(directory / "data/fetched")
    write_log(directory / "export.csv", rows[300:])
    check_log(cluster)
    assert "fetched rows that" in create_backup().stderr


def test_partial_first_fetch_neither_delays_a_run_nor_replaces_the_policy(cluster):
    def read_installed_record():
        return cluster.run_command("policy", "show", machine="north")["installed"]

    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    cluster.stop_process("north")
    directory, record = cluster.root / "north", read_installed_record()
    with (directory / "site.toml").open("a") as config:
        config.write(COMMAND_SOURCE + "timeout_seconds = 3600\nwait_seconds = 0.1\n")
    (directory / "export.sh").write_text("touch is-hanging; exec sleep 3600")
    cluster.start_agent("north")
    wait_until((directory / "is-hanging").exists, "the first request")
    # An experiment releases nothing, but makes the agent derive again after it.
    cluster.start_run(2, "--wait", "--experiment", "wide")
    assert read_installed_record() == record
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])


def test_errors_quote_no_part_of_a_secret(deployment):
    for source in [
        '[source]\ncommand = ["sh", "-c", "echo $0 >&2; false", "http://host/api/Zq7token/{from}/{to}"]',
        '[source]\ncommand = ["sh", "-c", "echo Zq7token>&2; false"]',
        '[source]\ncommand = ["PGPASSWORD=Zq7token", "psql"]',
        '[constants]\nproxy = "http://user:Zq7token@host:3128"',
        f'[source]\nurl = "opc.tcp://{find_free_address()}/Zq7token"\nnodes = {{ level = "ns=2;s=level" }}',
    ]:
        write_site(deployment, source)
        get_check_error(deployment)


@pytest.mark.skipif(not PGBOUNCER, reason="needs Debian's pgbouncer")
def test_fetch_through_a_pooler_changes_nothing_for_its_other_clients(deployment, postgres, database):
    def execute_sql(sql):
        command = [*postgres.create_command(database), "--host=127.0.0.1", f"--port={port}", f"--command={sql}"]
        return subprocess.run(command, capture_output=True, text=True)

    postgres.execute_sql(f"{WIDE_TABLE}; create type state as enum ('on'); alter table history add s state", database)
    postgres.insert_rows(database, "history", ([*row.values(), "on"] for row in create_rows("north")))
    port, path = find_free_address().split(":")[1], postgres.directory / f"{database}.ini"
    path.write_text(
        f"[databases]\n* = host={postgres.directory} port={postgres.port} user=admin\n[pgbouncer]\nauth_type = any\n"
        f"listen_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\npool_mode = transaction\n"
        "default_pool_size = 1\n"
    )
    path.chmod(0o644)
    with subprocess.Popen([PGBOUNCER, "--quiet", path], user=postgres.user) as pooler:
        try:
            wait_until(lambda: execute_sql("select").returncode == 0, "pgbouncer")
            write_site(deployment, format_source(f"postgresql://admin@127.0.0.1:{port}/{database}", QUERY))
            assert [check_log(deployment)["transition_count"] for _ in range(2)] == [599, 599]
            settings = "current_setting('transaction_read_only'), current_setting('extra_float_digits')"
            assert execute_sql(f"select {settings}, count(*) from pg_prepared_statements").stdout == "off|1|0\n"
        finally:
            pooler.kill()


@pytest.mark.parametrize("join", ["join", "left join"])
def test_query_may_build_a_grid_from_its_bounds(deployment, postgres, database, join):
    rows = create_rows("north", 6000)
    postgres.execute_sql(WIDE_TABLE, database)
    postgres.insert_rows(database, "history", (row.values() for row in rows))
    query = (
        "select g as timestamp, series, level, inflow, reward from generate_series($1, $2, '5 min') g "
        f"{join} history h on h.timestamp = g where g between '{rows[0]['timestamp']}' and '{rows[-1]['timestamp']}'"
    )
    write_site(deployment, format_source(postgres.format_url(database), query) + "start = 2023-01-01\n")
    assert_same_log(check_log(deployment), check_exported_rows(deployment, rows))


def test_opc_ua_history_may_be_unordered_have_units_and_lack_a_source_timestamp(deployment):
    async def add_unit():
        unit = ua.Variant.from_python(ua.EUInformation(DisplayName=ua.LocalizedText("l/h")))
        node = server.server.get_node(server.node_ids["inflow"])
        await node.add_property_with_id(ua.NodeId("unit", 2), ua.QualifiedName("EngineeringUnits", 0), unit)

    async def read_without_source_time(*arguments):
        values, continuation = await read_history(*arguments)
        replacement = ua.DataValue(ua.Variant.from_python(rows[7]["level"]), ServerTimestamp=time)
        is_replaced = [arguments[0] == server.node_ids["level"] and data.SourceTimestamp == time for data in values]
        return [replacement if flag else data for flag, data in zip(is_replaced, values, strict=True)], continuation

    rows = create_rows("north", 2000)
    time = datetime.datetime.fromisoformat(rows[7]["timestamp"])
    values = unpivot_rows(rows[:100] + rows[400:] + rows[100:400])
    server = OpcUaHistorian(deployment.root, TAGS, False, 700)
    try:
        server.add_values(values)
        server.run_coroutine(add_unit())
        read_history, server.storage.read_node_history = server.storage.read_node_history, read_without_source_time
        nodes = "".join(f'{tag} = "ns=2;s={tag}"\n' for tag in TAGS)
        directory = write_site(deployment, f'[source]\nurl = "opc.tcp://{server.address}"\n[source.nodes]\n{nodes}')
        deployment.run_process("check-log", "task/task.toml", "--config", "north/site.toml")
    finally:
        server.stop_server()
    stored = [(time, tag, float(value), unit) for time, tag, value, unit in read_fetched_rows(directory)]
    expected = [(*value, "l/h" if value[1] == "inflow" else "") for value in values]
    assert collections.Counter(stored) == collections.Counter(expected)


def test_decimal_mark_of_the_exports_does_not_apply_to_fetched_rows(deployment, postgres, database):
    postgres.execute_sql(WIDE_TABLE, database)
    postgres.insert_rows(database, "history", (row.values() for row in create_rows("north")))
    source = format_source(postgres.format_url(database))
    write_site(deployment, source)
    expected = check_log(deployment)["columns"]
    assert check_log(deployment)["transition_count"] == 599
    write_site(deployment, source + '[format]\ndecimal_mark = ","\n')
    assert check_log(deployment)["columns"] == expected


def test_decimal_mark_applies_to_a_text_column_of_postgresql(deployment, postgres, database):
    postgres.execute_sql("create table history (timestamp timestamptz, tag text, value text)", database)
    rows = create_rows("north")
    cells = [(row["timestamp"], tag, f"{round(10 * row[tag]):,}".replace(",", ".")) for row in rows for tag in TAGS]
    postgres.insert_rows(database, "history", cells)
    settings = '[format]\ndecimal_mark = ","\ncolumns.level.scale = 0.1\ncolumns.inflow.scale = 0.1\n'
    write_site(deployment, format_source(postgres.format_url(database)) + settings)
    assert check_log(deployment)["columns"][0]["max"] == pytest.approx(max(row["level"] for row in rows))
