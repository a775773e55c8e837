"""What a site sends holds no row, no column that it does not share and, by default, no cost."""

import json
import re
import shutil
import struct

import numpy as np
import psutil
import pytest
import safetensors.numpy
from blake3 import blake3
from deployment import DROP_CAPABILITIES, NEW_SENSOR, SITE_CONFIG, TASK, create_rows, write_log
from intermediaries import Relay

from tools.harness.cluster import wait_until
from tools.harness.https import send_request

# The first two rows hold the log's extremes, which exact ranges would reveal. The third is an ordinary row.
CANARY_ROWS = {
    0: {"level": 913.57913, "inflow": 871.35791, "reward": -468.24682},
    300: {"level": 135.79246, "inflow": 124.68135, "reward": -379.13579},
    450: {"level": 503.14159, "inflow": 497.27182, "reward": -161.80339},
}
CANARY_WORD = "CANARYBIRD"


def create_canary_rows():
    rows = [row | {"series": f"{CANARY_WORD}-loop", f"{CANARY_WORD}-tag": "private"} for row in create_rows("north")]
    for index, values in CANARY_ROWS.items():
        rows[index] |= values
    rows[100]["level"] = f"{CANARY_WORD} timeout"
    return rows


def find_canaries(requests):
    patterns = {CANARY_WORD.encode(), CANARY_WORD.lower().encode()}
    for index, values in CANARY_ROWS.items():
        patterns |= {create_canary_rows()[index]["timestamp"][:16].encode(), b"%d" % (1_700_000_100 + 300 * index)}
        patterns.add(struct.pack("<3e", *values.values()))
        for value in values.values():
            [single] = struct.unpack("<f", struct.pack("<f", value))
            patterns |= {str(value)[:-2].encode(), struct.pack("<f", value)}
            patterns |= {struct.pack("<d", value), struct.pack("<d", single)}
    return {pattern for pattern in patterns for head, body in requests if pattern in head.encode() + body}


def test_canary_rows_do_not_leave_the_site_and_a_leak_would_be_caught(cluster):
    directory = cluster.root / "north"
    cluster.prepare_site("north")
    assert cluster.enrol_site("north").returncode == 0
    with Relay(cluster, directory / "credentials") as relay:
        (directory / "site.toml").write_text(f'{SITE_CONFIG}replica_addresses = ["{relay.address}"]\n')
        write_log(directory / "logs/log.csv", create_canary_rows())
        cluster.start_agent("north")
        cluster.wait_for_policy("north", cluster.complete_run()["released_version"])

        # The import error quotes the canary at the site.
        rows = [row | {"timestamp": f"{CANARY_WORD} {row['level']}"} for row in create_canary_rows()]
        write_log(directory / "logs/log.csv", rows)
        cluster.start_run(1)
        cluster.wait_for_health("north", "problem")
        assert CANARY_WORD in cluster.read_output("north")
        cluster.run_command("audit", "--config", "site.toml", machine="north")

        # The relay sees everything: the agent has no other connection and no listening socket.
        connections = psutil.Process(cluster.processes["north"].pid).net_connections("inet")
        assert {connection.raddr and connection.raddr.port for connection in connections} == {relay.server_address[1]}
        uploads = [
            body
            for head, body in relay.requests
            if head.startswith("PUT /v1/sites/north/uploads") and "base_round=" not in head
        ]
        assert len(uploads) >= 3 and any(b"check-log" in body for _, body in relay.requests)
        assert find_canaries(relay.requests) == set()

        # The control: an upload with one row among its weights, sent along the same path.
        tensors = {name: tensor.copy() for name, tensor in safetensors.numpy.load(uploads[-1]).items()}
        for itemsize in (2, 4):
            candidates = [tensor for tensor in tensors.values() if tensor.itemsize == itemsize]
            max(candidates, key=lambda tensor: tensor.size).flat[:3] = list(CANARY_ROWS[450].values())
        leaky = safetensors.numpy.save(tensors)
        path = f"/v1/sites/north/uploads/4?hash={blake3(leaky).hexdigest()}&size_bytes={len(leaky)}"
        send_request(relay.address, directory / "credentials", "PUT", path, leaky)
        values = CANARY_ROWS[450].values()
        expected = {struct.pack("<3e", *values), *(struct.pack("<f", value) for value in values)}
        assert find_canaries(relay.requests) == expected


def test_uploads_and_heartbeats_do_not_depend_on_the_cost_level(cluster):
    """The site's directory is copied, and each copy trains in the same round. The relay keeps the uploads back."""
    directory = cluster.root / "north"
    cluster.add_site("north")
    cluster.complete_run()
    cluster.stop_process("north")
    cluster.start_run(10)
    uploads, healths = [], []
    for reward_factor in [1, 1024]:
        with Relay(cluster, directory / "credentials") as relay:
            relay.refused_methods = {"PUT"}
            config = SITE_CONFIG.replace('"data"', f'"data-{reward_factor}"')
            (directory / "site.toml").write_text(f'{config}replica_addresses = ["{relay.address}"]\n')
            rows = [row | {"reward": reward_factor * row["reward"]} for row in create_rows("north")]
            write_log(directory / "logs/log.csv", rows)
            cluster.start_agent("north")
            uploads.append(safetensors.numpy.load(relay.wait_for_request("PUT /v1/sites/north/uploads", b"")))
            cluster.run_command("policy", "resume", machine="north")
            # The command installs the release before it ends the hold, and a heartbeat can fall in between.
            # The poll has a `release` and an `is_held` outside its health too.
            health_parts = b'"release":1,"adoption"', b'"transition_count":599', b'"is_held":false,"is_withdrawn"'
            poll = relay.wait_for_request("POST /v1/poll", *health_parts)
            healths.append(json.loads(poll)["health"])
            cluster.stop_process("north")
    assert healths[0] == healths[1] and healths[0]["estimated_gain"] is None
    for name, tensor in uploads[0].items():
        np.testing.assert_allclose(uploads[1][name], tensor, rtol=0.01, atol=0.001, err_msg=name)


def test_later_task_reads_only_shared_columns_and_no_cost_as_an_observation(cluster):
    def run_task(text, expected_problem):
        cluster.activate_task({"task.toml": text})
        cluster.start_run(3)
        cluster.wait_for_health("north", "problem", lambda problem: expected_problem in (problem or ""))
        cluster.run_command("runs", "cancel")
        assert len(cluster.run_command("uploads", "--site", "north")) == 3

    config_path = cluster.root / "north/site.toml"
    cluster.prepare_site("north")
    config_path.write_text(re.sub("shared_columns = .*", "", SITE_CONFIG))
    assert cluster.enrol_site("north").returncode == 0
    cluster.start_agent("north")
    cluster.complete_run()
    run_task(TASK + NEW_SENSOR, "(outflow)")

    cluster.stop_process("north")
    config_path.write_text(SITE_CONFIG)
    cluster.start_agent("north")
    cost_sensor = NEW_SENSOR.replace("outflow", "Reward").replace("min = 0", "min = -1000")
    run_task(TASK.replace('reward = "reward"', 'reward = "outflow"') + cost_sensor, "share_costs")


def test_own_restart_on_a_truncated_config_keeps_shared_columns(cluster):
    def is_refused():
        assert len(cluster.run_command("uploads", "--site", "north")) == 1
        return "(level)" in (cluster.get_site("north")["health"]["problem"] or "")

    directory = cluster.root / "north"
    cluster.add_site("north")
    cluster.complete_run(1)
    cluster.stop_process("north")
    (directory / "site.toml").write_text(SITE_CONFIG.replace('"level", ', ""))
    cluster.start_agent("north")
    wait_until(is_refused, "the site's refusal")
    start_count = cluster.read_output("north").count("connected to the cluster")

    (directory / "site.toml").write_text(SITE_CONFIG.partition("shared_columns")[0])
    shutil.copy(directory / "data/history.jsonl", directory / "copy.jsonl")
    (directory / "copy.jsonl").replace(directory / "data/history.jsonl")
    wait_until(lambda: cluster.read_output("north").count("connected to the cluster") > start_count, "the restart")
    cluster.start_run(1)

    def has_reached_round():
        return "round=" in cluster.read_output("north").rpartition("restarts")[2]

    wait_until(has_reached_round, "the site's part in the round")
    wait_until(is_refused, "the site's refusal")


def test_start_on_a_truncated_config_keeps_shared_columns(cluster):
    def is_refused():
        if len(cluster.run_command("uploads", "--site", "north")) > 1:
            pytest.fail("the site uploaded a model that was trained on the column level")
        return "(level)" in (cluster.get_site("north")["health"]["problem"] or "")

    path = cluster.root / "north/site.toml"
    cluster.add_site("north")
    cluster.complete_run(1)
    cluster.stop_process("north")
    path.write_text(SITE_CONFIG.replace('"level", ', ""))
    cluster.start_agent("north")
    cluster.wait_for_health("north", "problem", lambda problem: "(level)" in (problem or ""))
    cluster.stop_process("north")

    (cluster.root / "north.log").unlink()
    path.write_text(SITE_CONFIG.partition("shared_columns")[0])
    cluster.start_agent("north")
    wait_until(lambda: "connected to the cluster" in cluster.read_output("north"), "the first poll")
    cluster.start_run(1)
    wait_until(lambda: "round=" in cluster.read_output("north"), "the site's part in the round")
    wait_until(lambda: is_refused() and "(level)" in cluster.read_output("north"), "the new process's refusal")


@pytest.mark.parametrize("is_writable_again", [False, True])
def test_lost_data_directory_shares_no_omitted_column_beside_read_only_credentials(deployment, is_writable_again):
    def restart_agent(config_text):
        (directory / "site.toml").write_text(config_text)
        (deployment.root / "north.log").unlink()
        deployment.start_agent("north")
        wait_until(lambda: "connected to the cluster" in deployment.read_output("north"), "the first poll")

    def count_uploads():
        return len(deployment.run_command("uploads", "--site", "north"))

    def has_refused_round():
        return "add it to shared_columns round=" in deployment.read_output("north")

    directory = deployment.root / "north"
    deployment.start_cluster(names="a")
    deployment.command_prefix = DROP_CAPABILITIES
    deployment.add_site("north")
    deployment.complete_run(1)
    deployment.stop_process("north")
    (directory / "credentials").chmod(0o500)
    restart_agent(SITE_CONFIG.replace('"level", ', ""))
    deployment.stop_process("north")

    shutil.rmtree(directory / "data")
    if is_writable_again:
        (directory / "credentials").chmod(0o700)
    restart_agent(SITE_CONFIG.partition("shared_columns")[0])
    deployment.start_run(1)
    wait_until(lambda: has_refused_round() or count_uploads() > 1, "the site's part in the round")
    if count_uploads() > 1:
        pytest.fail("the site uploaded a model that was trained on the column level")
    deployment.stop_process("north")
    restart_agent(SITE_CONFIG)
    wait_until(lambda: count_uploads() == 2, "an upload with the listed columns")


def test_later_task_cannot_observe_a_price_from_the_sites_constants(cluster):
    def install_task(table):
        text = TASK + f'[[{table}]]\nname = "price"\nmin = 0\nmax = 99\nexpression = "40"\n'
        cluster.activate_task({"task.toml": text + '[reward]\nexpression = "-price * inflow"\n'})

    install_task("inputs")
    cluster.add_site("north", "constants.price = 37.5\n")
    cluster.complete_run()
    install_task("observations")
    cluster.start_run(1)

    def is_refused():
        assert len(cluster.run_command("uploads", "--site", "north")) == 3
        return "cost column (price)" in (cluster.get_site("north")["health"]["problem"] or "")

    wait_until(is_refused, "the site's refusal")


def test_log_too_small_to_hide_its_rows_is_not_uploaded_from(cluster):
    cluster.add_site("north")
    write_log(cluster.root / "north/logs/log.csv", create_rows("north", row_count=200))
    cluster.start_run(1)
    wait_until(lambda: "transition_count is 199 round=1" in cluster.read_output("north"), "the skipped round")
    assert "too small to hide its rows" in cluster.wait_for_health("north", "problem")
    assert cluster.run_command("uploads", "--site", "north") == []


def test_versions_hold_only_the_policy_and_no_constant_of_any_site(cluster):
    constants = {"north": 83.71, "south": 97.37, "west": 114.93, "east": 71.19, "center": 104.57}
    design = '[[observations]]\nname = "design"\nmin = 0\nmax = 200\nrole = "disturbance"\nexpression = "90"\n'
    cluster.activate_task({"task.toml": TASK + design})
    for name, value in constants.items():
        cluster.add_site(name, f"constants.design = {value}\n")
    cluster.complete_run()
    for version in (1, 2, 3):
        path = f"/v1/versions/{version}/model"
        model = send_request(cluster.addresses["a"], cluster.root / "north/credentials", "GET", path).body
        assert set(safetensors.numpy.load(model)) <= {"policy", "size_independent_policy"}
        header = json.loads(model[8 : 8 + int.from_bytes(model[:8], "little")])
        numbers = [float(text) for text in re.findall(r"\d+\.\d+", header["__metadata__"]["description"])]
        assert numbers and not np.isclose(np.array(numbers)[:, None], list(constants.values()), atol=0.05).any()


def test_site_cannot_read_the_evidence_of_other_sites(fleet):
    version = fleet.complete_run()["released_version"]
    status, body = fleet.call_node("a", f"/v1/versions/{version}/uploads", "north/credentials")
    assert status == 200
    if any("evidence" in upload for upload in json.loads(body) if upload["site"] != "north"):
        pytest.fail(f"north reads other sites' weights and flags: {body}")
    assert (
        blake3(body.encode()).hexdigest()
        == fleet.run_command("versions", "list")[version]["manifest"]["upload_list_hash"]
    )
    assert fleet.call_node("a", f"/v1/versions/{version}/evidence", "north/credentials")[0] == 403
    uploads = fleet.run_command("versions", "show", version)["uploads"]
    assert sum(upload["evidence"]["weight"] for upload in uploads) == pytest.approx(1, abs=0.01)
