"""`[source]` against PostgreSQL, an OPC UA server and commands."""

import collections
import csv
import json
import subprocess
import time
import urllib.parse
import uuid

import pytest
from deployment import SITE_CONFIG, create_rows, write_log
from opc_ua_historian import OpcUaHistorian

from tools.harness.cluster import wait_until
from tools.harness.postgres import PASSWORD, POSTGRES_DIRECTORY, Postgres, create_certificate

BASE_CONFIG = SITE_CONFIG.replace('logs = ["logs"]\n', "")
TAGS = ["level", "inflow", "reward"]
WIDE_TABLE = (
    "create table history (timestamp timestamptz, series text, level real, outflow numeric, inflow float8, reward real)"
)
QUERY = 'select * from history where "timestamp" >= $1 and "timestamp" < $2'
# Prints the rows of export.csv in a period. It hangs after half of them while the file `hang` holds the period.
EXPORT_SCRIPT = """\
awk -F, -v from="$1" -v to="$2" 'NR == 1 || ($1 >= from && $1 < to)' export.csv > "period-$$"
if [ "$(cat hang 2>/dev/null)" = "$1 $2" ]; then head -c 99999 "period-$$"; touch is-hanging; exec sleep 600; fi
cat "period-$$"
"""
COMMAND_SOURCE = '[source]\ncommand = ["sh", "export.sh", "{from}", "{to}"]\n'


@pytest.fixture(scope="module")
def postgres():
    if not POSTGRES_DIRECTORY.exists():
        pytest.skip("needs Debian's postgresql")
    server = Postgres()
    yield server
    server.stop_server()


@pytest.fixture
def database(postgres):
    name = f"plant_{uuid.uuid4().hex}"
    postgres.execute_sql(f"create database {name}")
    return name


def format_source(url, query=QUERY):
    return f'[source]\nurl = "{url}"\nquery = {json.dumps(query)}\npassword_file = "password"\n'


def write_site(deployment, source, name="north"):
    directory = deployment.root / name
    directory.mkdir(exist_ok=True)
    (directory / "site.toml").write_text(BASE_CONFIG + source)
    (directory / "password").write_text(PASSWORD + "\n")
    (directory / "export.sh").write_text(EXPORT_SCRIPT)
    return directory


def check_log(deployment, name="north"):
    return deployment.run_command("check-log", "task/task.toml", "--config", f"{name}/site.toml")


def get_check_error(deployment):
    result = deployment.run_process("check-log", "task/task.toml", "--config", "north/site.toml")
    assert result.returncode == 1, result.stdout + result.stderr
    assert "Zq7" not in result.stdout + result.stderr
    return result.stderr


def check_exported_rows(deployment, rows):
    write_log(deployment.root / "expected.csv", rows)
    return deployment.run_command("check-log", "task/task.toml", "expected.csv")


def assert_same_log(report, expected):
    keys = ["transition_count", "first_timestamp", "last_timestamp", "columns"]
    assert [report[key] for key in keys] == [expected[key] for key in keys]
    assert report["skipped_rows"]["duplicate"] == 0


def read_fetched_rows(directory):
    paths = sorted(directory.glob("data/fetched/*/*.csv"))
    return [tuple(row) for path in paths for row in list(csv.reader(path.read_text().splitlines()))[1:]]


def unpivot_rows(rows):
    return [(row["timestamp"], tag, row[tag]) for row in rows for tag in TAGS]


@pytest.mark.parametrize(
    "query",
    [
        QUERY,
        'select * from history where "timestamp" between $1 and $2 order by 1; ',
        'select * from history where "timestamp" > $1 -- newer rows',
        "select * from history",
    ],
)
def test_postgres_gives_each_row_once_also_if_it_arrives_late(deployment, postgres, database, query):
    rows = create_rows("north", 16_000)
    rows[500]["level"] = None
    late_rows = rows[13_500:13_600] + rows[14_000:]
    postgres.execute_sql(WIDE_TABLE, database)
    postgres.insert_rows(database, "history", (row.values() for row in rows[:13_500] + rows[13_600:14_000]))
    directory = write_site(deployment, format_source(postgres.format_url(database), query))
    assert check_log(deployment)["fetch"]["new_row_count"] == 13_900

    postgres.insert_rows(database, "history", (row.values() for row in late_rows))
    report = check_log(deployment)
    assert report["fetch"]["new_row_count"] == len(late_rows)
    assert_same_log(report, check_exported_rows(deployment, rows))
    # The agent imports its log again after any change of a file.
    times = {path: path.stat().st_ctime_ns for path in directory.glob("data/fetched/*/*")}
    assert check_log(deployment)["fetch"]["new_row_count"] == 0
    assert times == {path: path.stat().st_ctime_ns for path in directory.glob("data/fetched/*/*")}


def test_init_drafts_a_long_table_with_local_times(deployment, postgres, database):
    rows = create_rows("north", 6000)
    postgres.execute_sql('create table "Tag Values" (ts timestamptz, tag text, value float8)', database)
    postgres.insert_rows(database, '"Tag Values"', unpivot_rows(rows))
    postgres.execute_sql(
        """alter table "Tag Values" alter ts type timestamp using ts at time zone 'America/Denver'""", database
    )
    url = postgres.format_url(database).replace("reader", f"reader:{urllib.parse.quote(PASSWORD)}")
    options = ["--task", "task/task.toml", "--time-zone", "America/Denver", "--output"]
    result = deployment.run_process("init", url, *options, "north")
    assert result.returncode == 0, result.stderr
    assert "Zq7" not in result.stdout + result.stderr + (deployment.root / "north/site.toml").read_text()
    assert (deployment.root / "north/source-password").stat().st_mode & 0o077 == 0
    assert_same_log(check_log(deployment), check_exported_rows(deployment, rows))

    postgres.execute_sql('alter table "Tag Values" add corrected_at timestamptz', database)
    assert "where corrected_at >= $1" in deployment.run_process("init", url, *options, "south").stderr
    postgres.execute_sql("create table alarms (ts timestamptz)", database)
    assert "select * from alarms where ts >= $1" in deployment.run_process("init", url, *options, "south").stderr


def test_postgres_certificate_is_verified_and_errors_hold_no_password(deployment, postgres, database):
    postgres.execute_sql(WIDE_TABLE, database)
    postgres.insert_rows(database, "history", (row.values() for row in create_rows("north")))
    url, certificate = postgres.format_url(database), postgres.certificate_path
    other_certificate = create_certificate(deployment.root, "other")
    write_site(deployment, format_source(f"{url}?sslmode=verify-full&sslrootcert={certificate}"))
    assert check_log(deployment)["transition_count"] == 599
    wrong_login = f'[source]\nurl = "{url.replace("reader", "reader:Zq7@wrong")}"\nquery = "select now()"'
    for source, expected in [
        (format_source(f"{url}?sslrootcert={other_certificate}"), "invalid peer certificate"),
        (format_source(f"{url}?sslmode=verify-full"), "invalid peer certificate"),
        (format_source(f"{url.replace('localhost', '127.0.0.1')}?sslrootcert={certificate}"), "not valid for name"),
        (format_source(f"{url}?sslmode=disable"), "no encryption"),
        (format_source(url, "select * from absent"), 'relation "absent" does not exist'),
        (format_source(url, "select null::timestamptz as corrected_at, * from history"), "has 2 timestamp columns"),
        (format_source(url, "delete from history returning *"), "syntax error"),
        (wrong_login, "password authentication failed"),
        (wrong_login.replace('"\nquery', "\nquery"), "line 5"),
        (wrong_login.replace("postgresql", "mysql"), "postgresql:// or opc.tcp://"),
        ('[source]\npassword = "Zq7"', "unknown field `password`"),
        ('[source]\ncommand = "curl -u reader:Zq7xx"', "must be a list"),
        ('[source]\ncommand = ["sh", "-c", "echo denied for $0 >&2; false", "reader:Zq7xx"]', "***"),
        ('[source]\ncommand = ["sh", "-xc", "test -z \\"$PESSIMIST_PASSWORD\\""]\npassword_file = "password"', "***"),
    ]:
        write_site(deployment, source)
        assert expected in get_check_error(deployment), source
    assert postgres.execute_sql("select count(*) from history", database) == "600"


@pytest.mark.parametrize(("is_secure", "page_size"), [(True, 10_000), (False, 700)])
def test_opc_ua_history_is_drafted_and_read_in_pages(deployment, is_secure, page_size):
    rows = create_rows("north", 5300, first_row=4700)
    rows[100]["level"] = None
    values = unpivot_rows(rows[:5200])
    # Equal timestamps lie on both sides of a page's end.
    values = [value for value in values for _ in range(3 if value[1] == "level" and not is_secure else 1)]
    server = OpcUaHistorian(deployment.root, TAGS, is_secure, page_size)
    try:
        server.add_values(values)
        (deployment.root / "password").write_text(PASSWORD)
        url = f"opc.tcp://{'reader@' * is_secure}{server.address}"
        options = ["--password-file", "password"] * is_secure
        result = deployment.run_process("init", url, "--task", "task/task.toml", "--output", "north", *options)
        assert result.returncode == 0, result.stderr
        config = (deployment.root / "north/site.toml").read_text()
        assert 'level = "nsu=urn:example:plant;s=level"' in config and "unrecorded" not in config
        assert ("server_certificate" in config) == is_secure

        server.add_values(unpivot_rows(rows[5200:]))
        report, expected = check_log(deployment), check_exported_rows(deployment, rows)
        assert (report["fetch"]["new_row_count"], report["transition_count"]) == (300, expected["transition_count"])
        stored = read_fetched_rows(deployment.root / "north")
        stored = [(time, tag, None if value == "Bad" else float(value)) for time, tag, value in stored]
        assert collections.Counter(stored) == collections.Counter(values + unpivot_rows(rows[5200:]))

        (deployment.root / "north/site.toml").write_text(config.replace(";s=level", ";s=absent"))
        assert "cannot read the history of source.nodes.level" in get_check_error(deployment)
    finally:
        server.stop_server()


def test_killed_fetch_resumes_with_each_row_once(deployment):
    directory, rows = write_site(deployment, COMMAND_SOURCE), create_rows("north", 25_000)
    write_log(directory / "export.csv", rows)
    (directory / "hang").write_text("2023-12-01T00:00:00Z 2024-01-01T00:00:00Z")
    deployment.start_process("north", "check-log", "../task/task.toml", "--config", "site.toml")
    wait_until((directory / "is-hanging").exists, "the request for December")
    deployment.kill_process("north")
    assert {row[0][:4] for row in read_fetched_rows(directory)} == {"2024"}

    write_site(deployment, COMMAND_SOURCE + "timeout_seconds = 0.001\n")
    assert "no response within source.timeout_seconds" in get_check_error(deployment)
    write_site(deployment, COMMAND_SOURCE)
    (directory / "hang").unlink()
    assert check_log(deployment)["transition_count"] == 24_999
    assert read_fetched_rows(directory) == [tuple(map(str, row.values())) for row in rows]


@pytest.mark.parametrize(
    "output_filter",
    [
        "sed '1a ,,,m3/h,m3/h,'",
        "sed '1i Historian export\\nPlant: north'",
        """awk '{ print } END { printf "(%d rows)", NR - 1 }'""",
        r"tr -d '\r' | tr '\n' '\r'",
    ],
    ids=["units", "title", "footer", "carriage_returns"],
)
def test_command_may_print_more_lines_than_a_header_and_rows(deployment, output_filter):
    directory, rows = write_site(deployment, COMMAND_SOURCE), create_rows("north", 6000)
    write_log(directory / "export.csv", rows)
    (directory / "export.sh").write_text(EXPORT_SCRIPT.replace('cat "period-$$"', f'<"period-$$" {output_filter}'))
    assert_same_log(check_log(deployment), check_exported_rows(deployment, rows))
    assert len(list(directory.glob("data/fetched/*/*.csv"))) == 2


def test_pause_at_the_border_of_two_periods_ends_no_hold(deployment):
    rows = create_rows("north", 6000)
    rows[1:] = [row | {"inflow": None} if index % 1000 else row for index, row in enumerate(rows[1:], 1)]
    border_index = next(index for index, row in enumerate(rows) if row["timestamp"] >= "2023-12")
    for index in [border_index - 3, 2500, 1200, 300]:
        del rows[index : index + 6]
    columns = '[format.columns]\ninflow = { tag = "inflow", hold_seconds = 1e6 }\n'
    write_log(write_site(deployment, COMMAND_SOURCE + columns) / "export.csv", rows)
    expected = deployment.run_command("check-log", "task/task.toml", "north/export.csv", "--config", "north/site.toml")
    assert expected["transition_count"] > 5900
    assert_same_log(check_log(deployment), expected)


def test_contracts_are_stored_only_after_the_first_fetch_is_complete(cluster):
    directory = write_site(cluster, "")
    write_log(directory / "export.csv", create_rows("north", 8000))
    (directory / "export.sh").write_text(
        f'[ "$1 $2" != "2023-11-01T00:00:00Z 2023-12-01T00:00:00Z" ] || exit 1\n{EXPORT_SCRIPT}'
    )
    cluster.invite_site("north", BASE_CONFIG + COMMAND_SOURCE)
    assert cluster.enrol_site("north").returncode == 0
    cluster.start_agent("north")
    cluster.wait_for_health("north", "transition_count", lambda count: count == 3370)
    assert not (directory / "data/signals.json").exists()

    cluster.stop_process("north")
    (directory / "export.sh").write_text(EXPORT_SCRIPT)
    assert check_log(cluster)["transition_count"] == 7999
    cluster.start_agent("north")
    wait_until((directory / "data/signals.json").exists, "the contracts")


def test_command_without_a_period_prints_the_whole_history(deployment):
    directory = write_site(deployment, '[source]\ncommand = ["cat", "export.csv"]')
    for row_count in (600, 900):
        write_log(directory / "export.csv", create_rows("north", row_count))
        assert check_log(deployment)["row_count"] == row_count
    (directory / "site.toml").write_text('[source]\ncommand = ["cat", "export.csv"]')
    assert check_log(deployment)["row_count"] == 900

    write_site(deployment, '[source]\ncommand = ["sh", "-c", "cat export.csv", "{from}", "{to}"]')
    assert "two periods gave the same rows" in get_check_error(deployment)


def test_each_run_fetches_and_a_broken_source_or_an_old_log_is_reported(cluster, postgres, database):
    first_row = int(time.time() - 1_700_000_100) // 300 - 900
    rows = create_rows("north", 900, first_row)
    postgres.execute_sql(WIDE_TABLE, database)
    postgres.insert_rows(database, "history", (row.values() for row in rows[:600]))
    source = format_source(postgres.format_url(database))
    directory = write_site(cluster, "")
    cluster.invite_site("north", BASE_CONFIG + source + "wait_seconds = 600\n")
    assert cluster.enrol_site("north").returncode == 0
    cluster.start_agent("north")
    cluster.add_site("south")
    cluster.wait_for_health("north", "transition_count", lambda count: count == 599)
    cluster.wait_for_health("south", "log_age_days")

    postgres.insert_rows(database, "history", (row.values() for row in rows[600:]))
    cluster.complete_run(2)
    wait_until(lambda: "run=1 transition_count=899" in cluster.read_output("north"), "the import of the new rows")
    old_logs = wait_until(lambda: cluster.run_command("status")["old_logs"], "an old log in the status")
    assert [log["site"] for log in old_logs] == ["south"]
    wait_until(lambda: "newest row is over 7 days old: 1" in cluster.run_process("status").stdout, "the status text")

    def list_problems():
        return str(cluster.run_command("status")["site_problems"])

    # Both sites are needed for the quorum, so each run shows that north trains.
    (directory / "password").write_text("Zq7 is wrong")
    cluster.complete_run(2)
    wait_until(lambda: "cannot fetch new rows from its source" in list_problems(), "the failure in the status")
    assert "password authentication failed" in cluster.read_output("north")

    write_site(cluster, source + "wait_seconds = 0.5\ntimeout_seconds = 3600\n")
    cluster.stop_process("north")
    with subprocess.Popen(postgres.create_command(database), stdin=subprocess.PIPE, stdout=subprocess.PIPE) as psql:
        psql.stdin.write(b"begin; lock history; select 'locked';\n")
        psql.stdin.flush()
        assert psql.stdout.readline() == b"locked\n"
        cluster.start_agent("north")
        cluster.complete_run(2)
        wait_until(lambda: "from its source in time" in list_problems(), "the delay in the status")
    cluster.wait_for_health("north", "source_problem", lambda problem: problem is None)
    outputs = [cluster.read_output("north"), (directory / "data/sent-health.json").read_text()]
    assert "Zq7" not in "".join(outputs)
