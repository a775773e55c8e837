"""`[source]` accepts the PostgreSQL servers that `psql` accepts, and reads OPC UA history by the rules of `control`."""

import asyncio
import datetime
import os
import shutil
import subprocess

import pytest
from asyncua import ua
from deployment import create_rows
from opc_ua_historian import OpcUaHistorian
from open_bugs import assert_bug_is_fixed, expect_open_bug
from test_sources import (
    TAGS,
    WIDE_TABLE,
    check_exported_rows,
    check_log,
    format_source,
    read_fetched_rows,
    unpivot_rows,
    write_site,
)

from tools.harness.cluster import wait_until
from tools.harness.postgres import PASSWORD, POSTGRES_DIRECTORY, Postgres

# The commands of "Creating Certificates" in PostgreSQL's manual. `other` has the root's name, but another key.
CERTIFICATE_SCRIPT = """
echo basicConstraints=critical,CA:true > ca.cnf
request() { openssl req -new -nodes -out $1.csr -keyout $1.key -subj /CN=$2; }
sign() { openssl x509 -req -in $1.csr -CA $2.crt -CAkey $2.key -out $1.crt $3 $4; }
for name in root other; do
    request $name root.example
    openssl x509 -req -in $name.csr -extfile ca.cnf -signkey $name.key -out $name.crt
done
request intermediate intermediate.example && sign intermediate root -extfile ca.cnf
request signed localhost && sign signed root
request expired localhost && sign expired root -days -1
request chained localhost && sign chained intermediate && cat intermediate.crt >> chained.crt
request forged localhost && sign forged signed && cat signed.crt >> forged.crt
openssl req -new -x509 -nodes -out self.crt -keyout self.key -subj /CN=localhost
openssl req -new -x509 -nodes -out renamed.crt -keyout renamed.key -subj /CN=localhost -addext subjectAltName=DNS:db
openssl req -x509 -nodes -out p521.crt -keyout p521.key -subj /CN=localhost -newkey ec -pkeyopt ec_paramgen_curve:P-521
"""


@pytest.fixture(scope="module")
def server():
    if not POSTGRES_DIRECTORY.exists():
        pytest.skip("needs Debian's postgresql")
    server = Postgres()
    subprocess.run(["sh", "-ec", CERTIFICATE_SCRIPT], cwd=server.directory, check=True, capture_output=True)
    for path in server.directory.glob("*.key") if server.user else []:
        shutil.chown(path, server.user)
    server.execute_sql(WIDE_TABLE)
    server.insert_rows("postgres", "history", (row.values() for row in create_rows("north")))
    yield server
    server.stop_server()


def configure_server(server, certificate, access, protocol):
    shutil.copyfile(server.directory / f"{certificate}.crt", server.certificate_path)
    shutil.copyfile(server.directory / f"{certificate}.key", server.directory / "server.key")
    rules = f"local all admin trust\n{access} all reader 127.0.0.1/32 scram-sha-256\n"
    (server.directory / "data/pg_hba.conf").write_text(rules)
    load_time = server.execute_sql("select pg_conf_load_time()")
    server.execute_sql(f"alter system set ssl_max_protocol_version = '{protocol}'; select pg_reload_conf()")
    wait_until(lambda: server.execute_sql("select pg_conf_load_time()") != load_time, "the reload")


@pytest.mark.xdist_group("uncooperative-postgres")
@pytest.mark.parametrize(
    ("certificate", "access", "protocol", "mode", "root", "is_accepted"),
    [
        ("signed", "hostssl", "TLSv1.3", "prefer", None, True),
        ("signed", "hostssl", "TLSv1.2", "verify-full", "root", True),
        ("chained", "hostssl", "TLSv1.3", "verify-full", "root", True),
        ("self", "hostssl", "TLSv1.3", "verify-full", "self", True),
        ("self", "hostnossl", "TLSv1.3", "prefer", None, True),
        ("p521", "host", "TLSv1.3", "prefer", None, True),
        ("renamed", "host", "TLSv1.3", "verify-ca", "renamed", True),
        ("renamed", "host", "TLSv1.3", "verify-full", "renamed", False),
        ("self", "hostnossl", "TLSv1.3", "require", None, False),
        ("signed", "host", "TLSv1.3", "verify-ca", "other", False),
        ("expired", "host", "TLSv1.3", "verify-ca", "root", False),
        ("forged", "host", "TLSv1.3", "verify-ca", "root", False),
    ],
)
def test_fetch_connects_exactly_if_psql_does(
    deployment, server, certificate, access, protocol, mode, root, is_accepted
):
    configure_server(server, certificate, access, protocol)
    url = f"{server.format_url('postgres')}?sslmode={mode}"
    url += f"&sslrootcert={server.directory}/{root}.crt" if root else ""
    command = [POSTGRES_DIRECTORY / "psql", "--no-psqlrc", "--command=select", url]
    reference = subprocess.run(command, env=os.environ | {"PGPASSWORD": PASSWORD}, capture_output=True, text=True)
    assert (reference.returncode == 0) == is_accepted, reference.stderr
    write_site(deployment, format_source(url))
    result = deployment.run_process("check-log", "task/task.toml", "--config", "north/site.toml")
    assert (result.returncode == 0) == is_accepted, result.stderr


@pytest.mark.xdist_group("uncooperative-postgres")
@expect_open_bug("postgres-p521-key-allows-no-tls")
def test_fetch_encrypts_its_connection_to_a_server_with_a_p521_key(deployment, server):
    configure_server(server, "p521", "hostssl", "TLSv1.3")
    write_site(deployment, format_source(f"{server.format_url('postgres')}?sslmode=require"))
    result = deployment.run_process("check-log", "task/task.toml", "--config", "north/site.toml")
    assert_bug_is_fixed(result.returncode == 0, result.stderr)


@pytest.fixture
def historian(deployment):
    historian = OpcUaHistorian(deployment.root, TAGS, False, 10_000)
    yield historian
    historian.stop_server()


def write_historian_site(deployment, historian, settings="", manual_tag=None):
    entries = {tag: f'"ns=2;s={tag}"' for tag in TAGS}
    if manual_tag:
        entries[manual_tag] = f"{{ node = {entries[manual_tag]}, max_age_seconds = inf }}"
    nodes = "".join(f"{tag} = {entry}\n" for tag, entry in entries.items())
    write_site(deployment, f'[source]\nurl = "opc.tcp://{historian.address}"\n{settings}\n[source.nodes]\n{nodes}')


@pytest.mark.parametrize(
    ("tag", "is_manual", "is_dropped"), [("level", False, True), ("level", True, False), ("inflow", False, False)]
)
def test_substituted_value_counts_as_a_setpoint_but_not_as_a_measurement(
    deployment, historian, tag, is_manual, is_dropped
):
    async def read_with_overrides(*arguments):
        values, continuation = await read_history(*arguments)
        status = ua.StatusCode(ua.StatusCodes.GoodLocalOverride)
        for index, data in enumerate(values):
            if arguments[0] == historian.node_ids[tag] and data.SourceTimestamp in times:
                values[index] = ua.DataValue(data.Value, status, SourceTimestamp=data.SourceTimestamp)
        return values, continuation

    rows = create_rows("north")
    times = {datetime.datetime.fromisoformat(row["timestamp"]) for row in rows[200:300]}
    historian.add_values(unpivot_rows(rows))
    read_history, historian.storage.read_node_history = historian.storage.read_node_history, read_with_overrides
    write_historian_site(deployment, historian, manual_tag=tag if is_manual else None)
    assert check_log(deployment)["transition_count"] == (498 if is_dropped else 599)


def test_setpoint_that_last_changed_before_the_start_is_in_force(deployment, historian):
    rows = [row | {"inflow": 450.0 if index < 1500 else 520.0} for index, row in enumerate(create_rows("north", 2000))]
    historian.add_values(value for value in unpivot_rows(rows) if value[1] != "inflow")
    changes = [(rows[0], 300.0), (rows[5], 450.0), (rows[1500], 520.0)]
    historian.add_values((row["timestamp"], "inflow", value) for row, value in changes)
    start = rows[1000]["timestamp"][:10]
    write_historian_site(deployment, historian, f"start = {start}\n[format.columns.inflow]\nhold_seconds = 1e7")
    report = check_log(deployment)
    expected = check_exported_rows(deployment, [row for row in rows if row["timestamp"] >= start])
    assert report["transition_count"] == expected["transition_count"]
    assert [column for column in report["columns"] if column["name"] == "inflow"] == [
        column for column in expected["columns"] if column["name"] == "inflow"
    ]


def test_history_read_may_take_longer_than_the_librarys_timeouts(deployment, historian):
    async def read_slowly_once(*arguments):
        historian.storage.read_node_history = read_history
        await asyncio.sleep(62)
        return await read_history(*arguments)

    historian.add_values(unpivot_rows(create_rows("north")))
    read_history, historian.storage.read_node_history = historian.storage.read_node_history, read_slowly_once
    write_historian_site(deployment, historian, "timeout_seconds = 300")
    assert check_log(deployment)["transition_count"] == 599


def test_unit_with_a_bad_status_is_the_last_known_one(deployment, historian):
    rows, unit_id = create_rows("north"), ua.NodeId("unit", 2)
    node, name = historian.server.get_node(historian.node_ids["inflow"]), ua.QualifiedName("EngineeringUnits", 0)
    unit = ua.Variant.from_python(ua.EUInformation(DisplayName=ua.LocalizedText("l/s")))
    historian.run_coroutine(node.add_property_with_id(unit_id, name, unit))
    historian.add_values(unpivot_rows(rows[:400]))
    write_historian_site(deployment, historian)
    check_log(deployment)
    historian.add_values(unpivot_rows(rows[400:]))
    value = ua.DataValue(ua.Variant.from_python(None), ua.StatusCode(ua.StatusCodes.BadWaitingForInitialData))
    historian.run_coroutine(historian.server.write_attribute_value(unit_id, value))
    assert check_log(deployment)["transition_count"] == 599
    assert [row[3:] for row in read_fetched_rows(deployment.root / "north") if row[1] == "inflow"] == [("l/s",)] * 600
