"""The limits on what a site uploads hold after a renamed tag, an upgrade or an unreadable file."""

import json
import os
import tomllib

import numpy as np
import pytest
import safetensors.numpy
from blake3 import blake3
from deployment import NEW_SENSOR, SITE_CONFIG, SITES, TASK, create_rows, write_log
from intermediaries import Relay
from test_upgrade import FIXTURE_DIRECTORY, extract_deployment

from tools.harness.blobs import read_stored_uploads
from tools.harness.cluster import wait_until
from tools.harness.https import send_request


def list_stored_uploads(cluster):
    return [upload for name in "abc" for upload in read_stored_uploads(cluster.root / name / "data")]


def install_task(cluster, text):
    cluster.activate_task({"task.toml": text})


def create_price_task(table, name="price", default=""):
    column = f'\n[[{table}]]\nname = "{name}"\nmin = 0\nmax = 99\n{default}'
    return TASK + column + f'[reward]\nexpression = "-{name} * inflow"\n'


def restart_site(cluster, config):
    cluster.stop_process("north")
    (cluster.root / "north/site.toml").write_text(config)
    cluster.start_agent("north")


def assert_run_is_refused(cluster, expected_problem):
    run = cluster.start_run(1)

    def is_refused():
        assert cluster.run_command("uploads", "--round", run["first_round"]) == []
        return expected_problem in ((cluster.get_site("north")["health"] or {}).get("problem") or "")

    wait_until(is_refused, "the site's refusal")
    cluster.run_command("runs", "cancel")


def test_cost_column_stays_private_under_its_new_tag(cluster):
    config = SITE_CONFIG.replace('"reward"]', '"reward", "price", "PRICE_B"]')
    rows = [row | {"price": 30, "PRICE_B": 30} for row in create_rows("reference")]
    write_log(cluster.root / "task/reference.csv", rows)
    install_task(cluster, create_price_task("inputs"))
    cluster.prepare_site("north")
    write_log(cluster.root / "north/logs/log.csv", [row | {"PRICE_A": 37} for row in create_rows("old")])
    (cluster.root / "north/site.toml").write_text(config + 'format.columns.price = "PRICE_A"\n')
    cluster.enrol_site("north").check_returncode()
    cluster.start_agent("north")
    cluster.complete_run(1)

    write_log(cluster.root / "north/logs/new.csv", [row | {"PRICE_B": 38} for row in create_rows("new", 600, 600)])
    restart_site(cluster, config + 'format.columns.price = ["PRICE_A", "PRICE_B"]\n')
    install_task(cluster, create_price_task("observations"))
    assert_run_is_refused(cluster, "cost column (price)")
    install_task(cluster, create_price_task("inputs"))
    cluster.complete_run(1)

    restart_site(cluster, config)
    install_task(cluster, create_price_task("observations", "PRICE_B"))
    assert_run_is_refused(cluster, "cost column (PRICE_B)")


def test_price_entered_after_the_first_run_stays_private(cluster):
    install_task(cluster, create_price_task("inputs", default='expression = "40"\n'))
    cluster.add_site("north")
    cluster.complete_run(1)
    install_task(cluster, create_price_task("observations", default='expression = "40"\n'))
    # The task's own default is no secret.
    run = cluster.start_run(1)
    wait_until(lambda: cluster.run_command("runs", "show", run["run"])["run"]["status"] == "completed", "the run")
    restart_site(cluster, SITE_CONFIG + "constants.price = 37.5\n")
    assert_run_is_refused(cluster, "cost column (price)")


@pytest.mark.parametrize("has_release", [True, False])
def test_directory_of_release_0_1_0_shares_only_the_columns_that_it_trained_on(deployment, has_release):
    deployment.addresses = extract_deployment(FIXTURE_DIRECTORY / "deployment-0.1.0.tar.xz", deployment.root)
    directory = deployment.root / "north"
    write_log(directory / "logs/log.csv", create_rows("north"))
    if not has_release:
        (directory / "data/released/task.toml").unlink()
    deployment.start_node("a", "--sole-replica")
    wait_until(lambda: deployment.run_process("schedule", "clear").returncode == 0, "the node")
    wait_until(lambda: deployment.run_command("status")["state"]["version"]["ledger"] > 2, "the upgrade")
    install_task(deployment, TASK.replace('log = "reference.csv"\n', "") + NEW_SENSOR)
    deployment.start_agent("north")
    assert_run_is_refused(deployment, "(outflow)")
    config = tomllib.loads((directory / "site.toml").read_text())
    assert sorted(config["shared_columns"]) == ["inflow", "level", "reward", "series", "timestamp"]
    assert json.loads((directory / "data/cost-columns.json").read_text())["cost_columns"] == ["reward"]


def test_log_that_shrinks_without_a_change_of_size_or_time_is_not_uploaded_from(cluster):
    cluster.prepare_site("north")
    write_log(cluster.root / "north/logs/new.csv", create_rows("new", 21, 600))
    cluster.enrol_site("north").check_returncode()
    cluster.start_agent("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    path = cluster.root / "north/logs/log.csv"
    status = path.stat()
    path.write_bytes(b"x" * (status.st_size - 1) + b"\n")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    cluster.settings["seed"] = 1
    assert_run_is_refused(cluster, "too small to hide its rows")


def test_state_summaries_of_a_small_log_hold_no_row(cluster):
    install_task(cluster, TASK + NEW_SENSOR)
    cluster.settings = {}
    for name in SITES:
        rows = create_rows(name, 289)
        rows[0] |= {"level": 713.579, "outflow": 135.792}
        cluster.prepare_site(name)
        write_log(cluster.root / name / "logs/log.csv", rows)
        cluster.enrol_site(name).check_returncode()
        cluster.start_agent(name)
    cluster.complete_run(8)
    uploads = list(map(safetensors.numpy.load, list_stored_uploads(cluster)))
    assert uploads
    for tensors in uploads:
        means, scales = tensors["observation_moments"].reshape(2, 2)
        components = np.concatenate([tensors["logged_states"], tensors["visited_states"]])
        states = components[components[:, 0] > 0, 1:3] * scales + means
        assert np.abs(states - [713.579, 135.792]).max(axis=1).min() > 1


def predict_logged_action(tensors, state):
    """Evaluates the uploaded behavior model, in the task's units."""
    means, scales = tensors["observation_moments"].reshape(2, -1)
    values, parameters = (state - means) / scales, tensors["behavior"].astype(float)
    for width in [*[64, 64], 2]:
        weights, biases, parameters = np.split(parameters, [width * len(values), width * (len(values) + 1)])
        output = weights.reshape(width, -1) @ values + biases
        values = output / (1 + np.exp(-output))
    assert len(parameters) == 0
    action_mean, action_scale = tensors["action_moments"].ravel()
    return action_mean + action_scale * output[0]


def test_uploaded_network_does_not_reveal_the_setpoint_of_a_single_row(cluster):
    """The logged actions are random, so a model that knows no single row cannot predict one."""
    actions = dict(zip(SITES, [410.0, 455.0, 590.0], strict=True))
    for name, action in actions.items():
        rows = create_rows(name, 289)
        rows[100] |= {"level": 713.0, "inflow": action}
        cluster.prepare_site(name)
        write_log(cluster.root / name / "logs/log.csv", rows)
        cluster.enrol_site(name).check_returncode()
        cluster.start_agent(name)
    cluster.start_run(3, "--wait")
    errors = []
    for upload in list_stored_uploads(cluster):
        header = json.loads(upload[8 : 8 + int.from_bytes(upload[:8], "little")])
        action = actions[header["__metadata__"]["site"]]
        errors.append(abs(predict_logged_action(safetensors.numpy.load(upload), np.array([713.0])) - action))
    assert errors
    if not np.median(errors) > 10:
        pytest.fail(f"the uploads reveal the row's setpoint, with the errors {errors}")


@pytest.mark.parametrize(
    ("columns", "has_record", "expected_count"), [("", True, 0), ("", False, 0), ('"level", "depth", ', True, 1)]
)
def test_waiting_upload_is_sent_only_while_its_columns_are_shared(cluster, columns, has_record, expected_count):
    cluster.prepare_site("north")
    cluster.enrol_site("north").check_returncode()
    config_path = cluster.root / "north/site.toml"
    with Relay(cluster, cluster.root / "north/credentials") as relay:
        relay.refused_methods.add("PUT")
        config_path.write_text(SITE_CONFIG + f'replica_addresses = ["{relay.address}"]\n')
        cluster.start_agent("north")
        first_round = cluster.start_run(2)["first_round"]
        relay.wait_for_request("PUT /v1/sites/north/uploads")
        cluster.stop_process("north")
    config_path.write_text(SITE_CONFIG.replace('"level", ', columns))
    if not has_record:
        # Release 0.2.0 wrote none.
        (cluster.root / "north/data/outbox-consent.json").unlink()
    # Without a log, only the waiting upload can arrive.
    (cluster.root / "north/logs/log.csv").unlink()
    cluster.start_agent("north")
    cluster.wait_for_health("north", "problem")
    if expected_count:
        wait_until(lambda: cluster.run_command("uploads", "--round", first_round), "the upload")
    assert len(cluster.run_command("uploads", "--round", first_round)) == expected_count


@pytest.mark.parametrize("delivered_index", [0, 1, None])
def test_late_receipt_of_a_replaced_upload_is_recorded_and_keeps_the_policy(cluster, delivered_index):
    """Each restart narrows the consent, so the agent replaces an upload that is still in transit."""

    def list_uploads():
        return list(
            {
                head.split()[1]: body for head, body in relay.requests if head.startswith("PUT /v1/sites/north/uploads")
            }.items()
        )

    def send_next_upload(config):
        upload_count = len(list_uploads())
        # Other rows give each upload another hash.
        write_log(directory / "logs/new.csv", create_rows("new", 50 + upload_count, 600))
        (directory / "site.toml").write_text(config + f'replica_addresses = ["{relay.address}"]\n')
        cluster.start_agent("north")
        wait_until(lambda: len(list_uploads()) > upload_count, "another upload")

    directory = cluster.root / "north"
    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    with Relay(cluster, directory / "credentials") as relay:
        relay.refused_methods.add("PUT")
        cluster.stop_process("north")
        first_round = cluster.start_run(1)["first_round"]
        send_next_upload(SITE_CONFIG + "share_costs = true\n")
        cluster.stop_process("north")
        send_next_upload(SITE_CONFIG)
        cluster.stop_process("north")
        send_next_upload(SITE_CONFIG.replace('"outflow", ', ""))
        path, body = list_uploads()[delivered_index or 0]
        if delivered_index is None:
            # No agent has sent these bytes, so they stand for the upload of a copy of the site.
            body += b" "
            path = f"{path.split('?')[0]}?hash={blake3(body).hexdigest()}&size_bytes={len(body)}"
        assert send_request(*relay.upstream, "PUT", path, body).status == 200
        history_path = directory / "data/history.jsonl"
        receipt_hash = cluster.run_command("uploads", "--round", first_round)[0]["receipt"]["hash"]
        wait_until(lambda: receipt_hash in history_path.read_text(), "the receipt")
    status = cluster.run_command("policy", "show", machine="north")
    assert (status["is_held"], status["has_policy"]) == (False, True)
