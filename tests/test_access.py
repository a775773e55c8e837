"""Access control and parser fuzzing, through the API of a real cluster on loopback."""

import asyncio
import base64
import json
import random
import re
import ssl
import struct
import threading
from pathlib import Path

import pytest

from tools.fault_test.api import Client, compute_hash
from tools.fault_test.deployment import Deployment, enrol_sites
from tools.fault_test.history import Recorder
from tools.fault_test.site_history import EMPTY_CURSOR
from tools.fault_test.task import LEARNER_SETTINGS
from tools.fault_test.uploads import create_upload, get_upload_path
from tools.harness.https import create_tls_context

OPERATIONS = [
    (method.upper(), re.sub(r"\{(site|name)\}", "north", re.sub(r"\{(run|round|version)\}", "1", path)), item["tags"])
    for path, methods in json.loads((Path(__file__).parent.parent / "docs/openapi.json").read_text())["paths"].items()
    for method, item in methods.items()
]
# The routes between nodes are not part of the published API.
OPERATIONS += [
    (method, f"/v1/internal/{route}", ["node"])
    for method, routes in [("GET", ["ping", "blob"]), ("PUT", ["blob"]), ("POST", ["blob", "scores", "synchronize"])]
    for route in routes
]
FUZZ_SITES = [f"fuzz-{index}" for index in range(40)]
TIMEOUT_SECONDS = 120
HOSTILE_VALUES = [
    None,
    True,
    -1,
    0,
    2**31,
    2**63,
    2**64 - 1,
    2**64,
    1e308,
    "",
    "x" * 5000,
    "../\0",
    [],
    {},
    [2**62] * 2,
]


class Cluster:
    """A blocking interface to a deployment. The clients' event loop has its own thread."""

    def __init__(self, binary, directory):
        self._recorder = Recorder(directory / "history.jsonl.gz")
        self.deployment = Deployment(binary, directory, self._recorder)
        self._clients = []
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result(TIMEOUT_SECONDS)

    def start_replicas(self, sites):
        self.run_coroutine(self.deployment.start_cluster(replica_count=3, score_sign=1))
        self.operator = self.create_client(create_tls_context(self.deployment.directory / "cluster/operator"))
        self.call_cluster(self.operator, "GET", "/v1/ready")
        self.run_coroutine(enrol_sites(self.deployment.binary, self.deployment.directory, sites))
        self.sites = {name: self.create_client(create_tls_context(self.get_credentials(name))) for name in sites}

    def get_credentials(self, site):
        return self.deployment.directory / "sites" / site / "credentials"

    def create_client(self, tls_context):
        async def create_in_loop():
            return Client("client", tls_context, self.deployment.addresses, self._recorder)

        self._clients.append(self.run_coroutine(create_in_loop()))
        return self._clients[-1]

    def call_cluster(self, client, *arguments, **options):
        return self.run_coroutine(client.call_cluster(*arguments, **options))

    def call_each_node(self, client, *arguments, **options):
        options["timeout_seconds"] = TIMEOUT_SECONDS
        return [self.run_coroutine(client.call_node(node, *arguments, **options)) for node in self.deployment.addresses]

    def wait_for_status(self, predicate):
        async def poll_status():
            while not predicate(status := (await self.operator.call_cluster("GET", "/v1/status")).body):
                await asyncio.sleep(0.05)
            return status

        return self.run_coroutine(poll_status())

    def start_run(self, timing=None):
        """Ends the active run. Returns the description and the first round of a new one."""
        state = self.call_cluster(self.operator, "GET", "/v1/status").body["state"]
        self.call_cluster(self.operator, "POST", f"/v1/runs/{state['last_run']}/cancel")
        parameters = {"round_count": 1000, "learner_settings": json.dumps(LEARNER_SETTINGS), "timing": timing or {}}
        request = {"request_id": f"after-{state['last_run']}", "parameters": parameters}
        run = self.call_cluster(self.operator, "POST", "/v1/runs", request=request).body["run"]
        status = self.wait_for_status(lambda status: status["state"]["active_round"])
        return self.call_cluster(self.operator, "GET", f"/v1/runs/{run}/description").body, status["round"]

    def send_upload(self, sender, site, round_record, data):
        query = {"hash": compute_hash(data), "size_bytes": len(data), "offset": 0}
        return self.call_cluster(
            self.sites[sender], "PUT", get_upload_path(site, round_record["round"]), query, data=data
        )

    def assert_healthy(self):
        for replica in self.deployment.replicas.values():
            assert not replica.has_exited()
            assert "panicked" not in replica.read_output()

    def stop_processes(self):
        async def stop_in_loop():
            self.deployment.stop_processes()
            for client in self._clients:
                await client.close_session()

        self.run_coroutine(stop_in_loop())
        self._recorder.close()


def run_cluster(binary, directory, sites):
    cluster = Cluster(binary, directory)
    try:
        cluster.start_replicas(sites)
        yield cluster
        cluster.assert_healthy()
    finally:
        cluster.stop_processes()


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    yield from run_cluster(binary, tmp_path_factory.mktemp("access"), ["north", "south", "east", "west", "centre"])


@pytest.fixture
def fuzz_cluster(binary, tmp_path):
    yield from run_cluster(binary, tmp_path, FUZZ_SITES)


def test_client_without_a_certificate_gets_no_response(cluster):
    client = cluster.create_client(ssl.create_default_context(cafile=cluster.get_credentials("north") / "ca.pem"))
    assert {reply.status for reply in cluster.call_each_node(cluster.sites["north"], "GET", "/v1/ping")} == {204}
    assert {reply.status for reply in cluster.call_each_node(client, "GET", "/v1/ping")} == {0}


@pytest.mark.parametrize("holder", ["operator", "nodes/replica-0/credentials"])
def test_certificate_of_a_foreign_authority_gets_no_response(cluster, tmp_path, holder):
    nodes = [f"{name}={address}" for name, address in cluster.deployment.addresses.items()]
    arguments = ["cluster", "create", "--task", "task", "--directory", str(tmp_path / "foreign"), *nodes]
    cluster.run_coroutine(cluster.deployment.run_operator_command(*arguments))
    tls_context = create_tls_context(tmp_path / "foreign" / holder)
    tls_context.load_verify_locations(cluster.get_credentials("north") / "ca.pem")
    client = cluster.create_client(tls_context)
    assert {reply.status for reply in cluster.call_each_node(client, "GET", "/v1/ping")} == {0}


@pytest.mark.parametrize("role", ["site", "monitor", "operator"])
def test_role_cannot_call_the_operations_of_other_roles(cluster, role):
    directory = cluster.get_credentials("north") if role == "site" else cluster.deployment.directory / "cluster" / role
    client = cluster.create_client(create_tls_context(directory))
    for method, path, roles in OPERATIONS:
        if not {role, "any"} & set(roles) and (role, path) != ("monitor", "/metrics"):
            replies = cluster.call_each_node(client, method, path)
            assert {reply.get_error_code() for reply in replies} == {"forbidden"}, (method, path)


def test_raft_port_answers_only_nodes(cluster):
    async def read_from_raft_port(address, credentials_directory):
        host, port = address.split(":")
        reader, writer = await asyncio.open_connection(
            host, int(port) + 1, ssl=create_tls_context(credentials_directory), server_hostname="node.pessimist.invalid"
        )
        try:
            # Protocol version 3, no sender address, the request for the node's report, no sender, no generations.
            writer.write(struct.pack(">I5B", 5, 3, 0, 0, 0, 0))
            return await reader.read(4096)
        except OSError:
            return b""
        finally:
            writer.transport.abort()

    address = cluster.deployment.addresses["replica-0"]
    node_credentials = cluster.deployment.replicas["replica-1"].directory / "credentials"
    assert b"replica-0" in cluster.run_coroutine(read_from_raft_port(address, node_credentials))
    for directory in (cluster.get_credentials("north"), cluster.deployment.directory / "cluster/operator"):
        assert cluster.run_coroutine(read_from_raft_port(address, directory)) == b""


def test_site_cannot_upload_as_another_site(cluster):
    description, round_record = cluster.start_run()
    for path_site, file_site in [("south", "south"), ("north", "south"), ("south", "north")]:
        data = create_upload(description, file_site, round_record, seed=0)
        assert cluster.send_upload("north", path_site, round_record, data).get_error_code() == "forbidden"
    assert cluster.call_cluster(cluster.operator, "GET", f"/v1/rounds/{round_record['round']}/uploads").body == []


def test_site_cannot_read_the_upload_of_another_site(cluster):
    description, round_record = cluster.start_run()
    data = create_upload(description, "south", round_record, seed=0)
    assert cluster.send_upload("south", "south", round_record, data).body["status"] == "pending"
    path = get_upload_path("south", round_record["round"])
    for url, query in [
        (path, None),
        (f"{path}/transfer", {"hash": compute_hash(data)}),
        ("/v1/sites/south/uploads", None),
    ]:
        assert cluster.call_cluster(cluster.sites["south"], "GET", url, query).status == 200
        assert cluster.call_cluster(cluster.sites["north"], "GET", url, query).get_error_code() == "forbidden"
    # Knowing the hash of another site's file must not let a site claim the stored bytes.
    query = {"hash": compute_hash(data), "size_bytes": len(data), "offset": len(data)}
    own_path = get_upload_path("north", round_record["round"])
    assert all(reply.status >= 400 for reply in cluster.call_each_node(cluster.sites["north"], "PUT", own_path, query))


def test_revoked_site_is_refused_on_its_open_connections(cluster):
    description, round_record = cluster.start_run()
    data = create_upload(description, "west", round_record, seed=0)
    assert cluster.send_upload("west", "west", round_record, data).body["status"] == "pending"
    assert {reply.status for reply in cluster.call_each_node(cluster.sites["west"], "GET", "/v1/versions/0")} == {200}
    cluster.run_coroutine(cluster.deployment.run_operator_command("sites", "revoke", "west"))
    path = get_upload_path("west", round_record["round"])
    for method, url, options in [
        ("GET", "/v1/versions/0/model", {}),
        ("GET", "/v1/manifests", {}),
        ("POST", "/v1/poll", {"request": {}}),
        ("POST", "/v1/renew", {}),
        ("PUT", path, {"query": {"hash": compute_hash(data), "size_bytes": len(data), "offset": 0}, "data": data}),
    ]:
        replies = cluster.call_each_node(cluster.sites["west"], method, url, **options)
        assert {reply.get_error_code() for reply in replies} == {"site_revoked"}, url
    assert cluster.call_cluster(cluster.operator, "GET", path).body["reason"] == "site_revoked"


def mutate_json(generator, value):
    """Replaces or deletes one element at a random depth."""
    if not isinstance(value, (dict, list)) or not value or generator.random() < 0.05:
        return generator.choice(HOSTILE_VALUES)
    value = value.copy()
    key = generator.choice(sorted(value) if isinstance(value, dict) else range(len(value)))
    if generator.random() < 0.15:
        del value[key]
    else:
        value[key] = mutate_json(generator, value[key])
    return value


def mutate_bytes(generator, data):
    start = generator.randrange(len(data))
    end = generator.choice([start, start + 1, start + 8, len(data)])
    return (
        data[:start] + generator.choice([b"", generator.randbytes(1), generator.randbytes(8), b"[" * 500]) + data[end:]
    )


def mutate_upload(generator, data):
    header_end = 8 + struct.unpack("<Q", data[:8])[0]
    header, values = data[8:header_end], data[header_end:]
    match generator.randrange(6):
        case 0 | 1:
            header = json.dumps(mutate_json(generator, json.loads(header))).encode()
        case 2:
            header = mutate_bytes(generator, header)
        case 3:
            return struct.pack("<Q", generator.choice([0, 1, len(data), 2**32, 2**63, 2**64 - 1])) + data[8:]
        case 4:
            return mutate_bytes(generator, data)
        case 5:
            # These pass validation, and reach the scoring and the merge.
            extremes = [struct.pack("<f", value) for value in (3e38, -3e38, 1e-45, 0.0, -1.0)]
            share = generator.choice([0.01, 0.2, 1.0])
            words = [values[offset : offset + 4] for offset in range(0, len(values), 4)]
            values = b"".join(generator.choice(extremes) if generator.random() < share else word for word in words)
    return struct.pack("<Q", len(header)) + header + values


def test_fuzzed_uploads_get_a_verdict_and_do_not_stop_the_rounds(fuzz_cluster):
    cluster, generator = fuzz_cluster, random.Random(0)
    # Each round then waits for every site, so the outcome does not depend on the machine's load.
    description, round_record = cluster.start_run(
        dict.fromkeys(["min_grace_ms", "straggler_cap_ms"], 2000 * TIMEOUT_SECONDS)
    )
    fuzzing_sites, honest_sites = FUZZ_SITES[:16], FUZZ_SITES[16:]
    outcomes = set()
    for _ in range(30):
        for site in fuzzing_sites:
            valid_data = create_upload(description, site, round_record, generator.getrandbits(63))
            reply = cluster.send_upload(site, site, round_record, mutate_upload(generator, valid_data))
            outcomes.add(reply.get_error_code() or reply.body["reason"] or reply.body["status"])
            if reply.get_error_code():
                # An error records nothing, so the site can still report.
                assert cluster.send_upload(site, site, round_record, valid_data).body["status"] == "pending"
        for site in honest_sites:
            data = create_upload(description, site, round_record, generator.getrandbits(63))
            assert cluster.send_upload(site, site, round_record, data).status == 200
        number = round_record["round"]
        round_record = cluster.wait_for_status(lambda status, old=number: status["round"]["round"] > old)["round"]
    assert {"pending", "malformed"} <= outcomes
    assert outcomes <= {"pending", "malformed", "non_finite", "wrong_task", "forbidden", "invalid_request", "too_large"}
    ledger = cluster.call_cluster(cluster.operator, "GET", "/v1/ledger").body
    reasons = {record["round"]: record["reason"] for record in ledger["rounds"]}
    assert len(reasons) == 30 and None in reasons.values()
    assert set(reasons.values()) <= {None, "below_previous", "below_best"}
    for upload in ledger["uploads"]:
        if upload["site"] in honest_sites:
            expected = ("rejected", "round_refused") if reasons[upload["round"]] else ("merged", None)
            assert (upload["status"], upload["reason"]) == expected, upload
    cluster.run_coroutine(cluster.deployment.run_operator_command("audit"))


def list_signed_parts(envelope):
    """Returns the signed body of the node's certificate, and the ends of its signature and of the statement's."""
    certificate_length, body_length = struct.unpack_from(">H2xH", envelope, 6)
    return [envelope[8 : 12 + body_length], envelope[: 8 + certificate_length][-64:], envelope[-64:]]


def test_fuzzed_decisions_do_not_change_the_history_during_a_recovery(fuzz_cluster, binary):
    cluster, generator = fuzz_cluster, random.Random(0)
    deployment, site = cluster.deployment, cluster.sites[FUZZ_SITES[0]]
    replicas = list(deployment.replicas.values())
    cluster.run_coroutine(deployment.run_node_command(replicas[0], "backup", "backup"))
    cluster.start_run()
    page = cluster.call_cluster(site, "POST", "/v1/poll", request={"decisions": EMPTY_CURSOR}).body["decisions"]
    page, manifests = page["page"]["page"], cluster.call_cluster(site, "GET", "/v1/manifests").body["manifests"]
    for replica in replicas:
        replica.kill_process()
    cluster.run_coroutine(deployment.recover_cluster(deployment.directory / "backup"))
    for replica in replicas:
        deployment.install_epoch(replica)
        replica.start_process()
    cluster.operator = cluster.create_client(create_tls_context(deployment.directory / "cluster/operator"))
    site.tls_context.load_verify_locations(deployment.directory / "cluster/operator/ca.pem")
    state = cluster.wait_for_status(lambda status: status["state"]["restore"])["state"]

    def mutate_text(text):
        original = base64.b64decode(text)
        while (data := mutate_bytes(generator, original)) == original:
            pass
        return base64.b64encode(data).decode()

    signed_parts = list_signed_parts(base64.b64decode(page["statement"]["signature"]))
    for _ in range(500):
        key = generator.choice(["statement", "signature", "records"])
        fuzzed = {"statement": dict(page["statement"]), "records": list(page["records"])}
        container, key = (fuzzed[key], -generator.randint(1, 2)) if key == "records" else (fuzzed["statement"], key)
        container[key] = mutate_text(container[key])
        # Another encoding of the same signatures is authentic, so it would rightly return the records.
        if key == "signature" and all(part in base64.b64decode(container[key]) for part in signed_parts):
            fuzzed["records"].pop()
        assert cluster.call_cluster(site, "POST", "/v1/recovery/decisions", request={"latest": fuzzed}).status < 500
        chain = cluster.call_cluster(cluster.operator, "GET", "/v1/status").body["state"]["chain"]
        assert chain == state["chain"], (key, fuzzed["statement"], page["statement"])
    assert cluster.call_cluster(site, "POST", "/v1/recovery/decisions", request={"latest": page}).status == 200
    assert cluster.call_cluster(site, "GET", "/v1/manifests").body["manifests"] == manifests
