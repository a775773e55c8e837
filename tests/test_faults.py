"""A seeded subset of the fault test, and the planted violations that its checker must report."""

import copy
import json
import multiprocessing
import os
import socket
from concurrent.futures import ProcessPoolExecutor

import pytest

from tools.fault_test.api import compute_hash
from tools.fault_test.campaign import HISTORY_NAME, SCENARIOS, Campaign, run_campaign
from tools.fault_test.checker import check_history
from tools.fault_test.clocks import set_wrong_clocks
from tools.fault_test.health import lose_unsynced_writes
from tools.fault_test.history import read_history
from tools.fault_test.plants import expect_release_installed, release_new_version
from tools.fault_test.relay import find_socket_inode
from tools.fault_test.scenarios import kill_processes

SITE_COUNT = 20
EARLY_WRITEBACK_BYTES = 2 << 20


async def ignore_fsync(injector):
    """Every disk confirms its writes, and then loses those of three versions."""

    async def publish_versions(*_):
        for _ in range(3):
            await injector.workload.wait_for_publication()

    for replica in injector.replicas:
        replica.fsync_failure_path = replica.directory / "unread"
    injector.hold_fault = publish_versions
    await lose_unsynced_writes(injector)


async def set_all_clocks_ahead(injector):
    await set_wrong_clocks(injector, injector.replicas, [3600, 7200, 7200])


async def withdraw_from_dead_agents(injector):
    await release_new_version(injector)
    await expect_release_installed(injector)
    kill_processes(list(injector.deployment.agents.values()))
    await injector.workload.request_release("/v1/releases/withdrawal")


# Each has its replica count, score sign, faults and options. The longest come first.
CAMPAIGNS = {
    "exclusion": (3, 1, ["restart_beside_silent_replica", "roll_back_to_ended_exclusion"], {}),
    "operator": (
        3,
        1,
        ["restart_removed_worker", "revoke_site", "override_without_model", "force_restore"],
        {"certificate_lifetime_seconds": 60},
    ),
    "fleet": (
        3,
        1,
        ["lie_in_fleet_check", "delay_fleet_minority", "withdraw_release", "change_task"],
        {"has_fleet_check": True},
    ),
    "clocks": (3, -1, ["set_clocks_ahead", "set_clocks_behind", "change_task"], {}),
    "health": (3, 1, ["report_lost_quorum", "report_partial_partition", "reach_finish_time"], {}),
    "failing_disks": (3, 1, ["report_full_disks", "fail_fsync", "lose_unsynced_writes"], {}),
    "three_replicas": (
        3,
        1,
        ["roll_back_with_peer_down", "wipe_with_peer_down", "pause_leader", "kill_all", "kill_agents"],
        {},
    ),
    "five_replicas": (
        5,
        -1,
        ["kill_before_reply", "partition_one_way", "corrupt_blobs", "corrupt_database", "cross_gate_boundary"],
        {},
    ),
    "availability": (
        3,
        -1,
        ["publish_without_minority", "upgrade_replicas", "delay_operator_requests", "corrupt_cached_models"],
        {},
    ),
    "disks_and_clocks": (3, 1, ["fill_disks", "skew_clocks", "start_scheduled_run"], {}),
    "valid": (3, 1, ["kill_leader", "cross_quorum_boundary", "hang_reference_command", "release_versions"], {}),
    "revocation": (3, 1, ["restore_after_withdrawal", "revoke_operator_key"], {}),
    "large_upload": (3, 1, ["count_upload_copies"], {"critic_width": 760}),
}
# Faults beyond the fault model, and the promises and messages that the campaign must report.
PLANTED_FAULTS = {
    ignore_fsync: [("P1", ""), ("P3", ""), ("P4", "")],
    set_all_clocks_ahead: [
        *(("clock", f"a wrong clock {effect}") for effect in ("started", "ended", "dated")),
        ("clock", "before its finish-by time"),
        ("health", "expected ['wrong_clock']"),
    ],
    withdraw_from_dead_agents: [("plant", "expected the release None on agent-0")],
}


def run_named_campaign(binary, directory, name):
    SCENARIOS.update({scenario.__name__: scenario for scenario in PLANTED_FAULTS})
    replica_count, score_sign, fault_names, options = CAMPAIGNS.get(name, (3, 1, [name], {}))
    return run_campaign(Campaign(binary, directory, 1, replica_count, score_sign, SITE_COUNT, fault_names, **options))


@pytest.fixture(scope="module")
def campaign_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("campaigns")


@pytest.fixture(scope="module")
def verdicts(request, binary, campaign_directory):
    """Runs the campaigns of the selected tests concurrently, and yields their futures by name."""
    items = [item for item in request.session.items if item.path == request.path]
    names = [
        name
        for name in [*CAMPAIGNS, *(scenario.__name__ for scenario in PLANTED_FAULTS)]
        if any(item.name.endswith(f"[{name}]") or f"{name}_history" in item.fixturenames for item in items)
    ]
    job_count = max(2, len(os.sched_getaffinity(0)) // 4)
    with ProcessPoolExecutor(job_count, multiprocessing.get_context("spawn")) as executor:
        yield {name: executor.submit(run_named_campaign, binary, campaign_directory / name, name) for name in names}
        executor.shutdown(cancel_futures=True)


def assert_passed(verdicts, name):
    verdict = verdicts[name].result()
    assert verdict.violations == {}
    if skipped := [name for name in verdict.counts if name.startswith("skipped")]:
        pytest.skip("; ".join(skipped))
    assert verdict.faults_by_name.total() == len(verdict.recovery_seconds) == len(CAMPAIGNS[name][2])


def create_history_fixture(name):
    @pytest.fixture(scope="module")
    def read_valid_history(verdicts, campaign_directory):
        assert_passed(verdicts, name)
        return list(read_history(campaign_directory / name / HISTORY_NAME))

    return read_valid_history


valid_history = create_history_fixture("valid")
operator_history = create_history_fixture("operator")
fleet_history = create_history_fixture("fleet")
revocation_history = create_history_fixture("revocation")
health_history = create_history_fixture("health")
large_upload_history = create_history_fixture("large_upload")


@pytest.mark.parametrize("name", CAMPAIGNS)
def test_promises_hold_under_faults(verdicts, name):
    assert_passed(verdicts, name)


def test_large_uploads_exceed_the_early_writeback(large_upload_history):
    acknowledgements = find_acknowledgements(large_upload_history)
    assert max(call["query"]["size_bytes"] for call in acknowledgements) > EARLY_WRITEBACK_BYTES


def test_relay_finds_the_socket_that_opened_a_connection():
    # Otherwise a partition would block nothing, and every campaign would pass.
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as client:
        assert find_socket_inode(client.getsockname(), server.getsockname()) == os.fstat(client.fileno()).st_ino
        assert find_socket_inode(("127.0.0.1", 1), server.getsockname()) is None


@pytest.mark.parametrize("scenario", PLANTED_FAULTS)
def test_campaign_reports_a_fault_beyond_the_fault_model(verdicts, scenario):
    violations = verdicts[scenario.__name__].result().violations
    for promise, expected_message in PLANTED_FAULTS[scenario]:
        assert any(expected_message in message for message in violations.get(promise, [])), violations


def find_calls(events, path_suffix):
    return [event for event in events if event.get("status") == 200 and event["path"].endswith(path_suffix)]


def find_acknowledgements(events):
    return [event for event in events if event.get("status") == 200 and event["method"] == "PUT" and event["query"]]


def list_ledgers(events):
    return [call["body"] for call in find_calls(events, "/v1/ledger")]


def get_audit(events):
    return next(event for event in events if event["type"] == "audit")


def change_announced_hash(events):
    find_calls(events, "/v1/poll")[-1]["body"]["latest_hash"] = "0" * 64


def lose_announced_version(events):
    for ledger in list_ledgers(events):
        ledger["versions"].pop()


def skip_version_number(events):
    for ledger in list_ledgers(events):
        del ledger["versions"][1]


def corrupt_model(events):
    for call in find_calls(events, "/v1/versions/1/model"):
        call["body_hash"] = "0" * 64


def replace_parent_manifest(events):
    """Rewrites version 0 consistently in all replies, so that only the manifest of version 1 disagrees."""
    text = next(call for call in find_calls(events, "/v1/manifests") if call["query"]["from"] == 0)["body"][
        "manifests"
    ][0]
    old_hash, new_hash = compute_hash(text.encode()), compute_hash(f"{text} ".encode())
    for call in find_calls(events, ""):
        if call["path"] == "/v1/manifests":
            call["body"]["manifests"] = [f"{text} " if item == text else item for item in call["body"]["manifests"]]
        else:
            call["body"] = json.loads(json.dumps(call["body"]).replace(old_hash, new_hash))


def edit_upload_list(events, version, edit_entries):
    for call in find_calls(events, f"/v1/versions/{version}/uploads"):
        edit_entries(call["body"])


def merge_upload_twice(events):
    entry = find_calls(events, "/v1/versions/1/uploads")[0]["body"][-1]
    edit_upload_list(events, 2, lambda entries: entries.append(entry))


def merge_stale_upload(events):
    edit_upload_list(events, 4, lambda entries: entries[-1].update(base_version=0))


def list_unsent_upload(events):
    edit_upload_list(events, 1, lambda entries: entries[-1].update(hash="0" * 64))


def omit_merged_upload(events):
    edit_upload_list(events, 1, list.pop)


def edit_acknowledged_upload(events, edit_uploads):
    acknowledgement = next(call for call in find_acknowledgements(events) if call["body"]["status"] == "pending")
    for ledger in list_ledgers(events):
        hashes = [upload["hash"] for upload in ledger["uploads"]]
        edit_uploads(ledger["uploads"], hashes.index(acknowledgement["query"]["hash"]))


def lose_acknowledged_upload(events):
    edit_acknowledged_upload(events, list.pop)


def leave_upload_pending(events):
    edit_acknowledged_upload(events, lambda uploads, index: uploads[index].update(status="pending", reason=None))


def reject_without_reason(events):
    edit_acknowledged_upload(events, lambda uploads, index: uploads[index].update(status="rejected", reason=None))


def lose_upload_bytes(events):
    edit_acknowledged_upload(events, lambda uploads, index: uploads[index].update(reason="bytes_lost"))


def change_receipt(events):
    retry = copy.deepcopy(find_acknowledgements(events)[0])
    retry["body"]["receipt"]["received_at_ms"] += 1
    events.append(retry)


def serve_stale_view(events):
    polls = find_calls(events, "/v1/poll")
    polls[-1]["body"] = next(poll["body"] for poll in polls if poll["body"]["latest_version"] == 0)


def publish_without_quorum(events):
    def truncate_entries(entries):
        del entries[SITE_COUNT * 3 // 5 - 1 :]

    edit_upload_list(events, 1, truncate_entries)


def override_true_score(events, version, score):
    digest = next(event["digest"] for event in events if event["type"] == "policy" and event["version"] == version)
    get_audit(events)["scores"][digest] = str(score)


def publish_worse_policy(events):
    override_true_score(events, 1, list_ledgers(events)[0]["versions"][0]["score"] * 0.9799)


def publish_unchecked_policy(events):
    override_true_score(events, 1, "hang")


def delay_recovery(events):
    next(event for event in events if event["type"] == "heal")["time"] -= 31


def hang_after_heal(events):
    events.append({"type": "heal", "time": events[-1]["time"], "name": "kill_leader"})


def lose_release(events):
    for ledger in list_ledgers(events):
        ledger["releases"].pop()


def serve_stale_release(events):
    find_calls(events, "/v1/status")[-1]["body"]["release"] = None


def release_worse_version(events):
    for ledger in list_ledgers(events):
        ledger["releases"][-1].update(run=1, version=0)


def revert_setting(events):
    find_calls(events, "/v1/status")[-1]["body"]["state"]["release_held"] = True


def start_run_twice(events):
    runs = find_calls(events, "/v1/runs")[-1]["body"]
    runs[0]["trigger"] = runs[1]["trigger"]


def change_upload_layout(events):
    find_calls(events, "/description")[0]["body"]["upload_layout"].popitem()


def fail_run(events):
    find_calls(events, "/v1/runs")[-1]["body"][0]["status"] = "failed"


@pytest.mark.parametrize(
    ("plant_violation", "promise", "expected_message"),
    [
        (change_announced_hash, "P1", "version hash of"),
        (lose_announced_version, "P1", "an announced version is missing"),
        (skip_version_number, "P1", "versions were announced, but"),
        (corrupt_model, "P1", "does not match its hash"),
        (replace_parent_manifest, "P1", "breaks the chain"),
        (merge_upload_twice, "P2", "merged twice"),
        (merge_stale_upload, "P2", "3 versions late"),
        (list_unsent_upload, "P2", "which no site sent"),
        (omit_merged_upload, "P2", "the outcomes and the upload lists differ"),
        (lose_acknowledged_upload, "P3", "has the hash None"),
        (leave_upload_pending, "P3", "ended pending"),
        (reject_without_reason, "P3", "ended rejected with the reason None"),
        (lose_upload_bytes, "P3", "rejected as bytes_lost"),
        (change_receipt, "P3", "receipt of"),
        (serve_stale_view, "P4", "got version 0 after"),
        (publish_without_quorum, "P5", "used only 11 sites"),
        (publish_worse_policy, "P5", "after the best"),
        (publish_unchecked_policy, "P5", "scores nan"),
        (delay_recovery, "liveness", "the first publication after"),
        (hang_after_heal, "liveness", "nothing was published"),
        (lose_release, "P1", "announced release"),
        (serve_stale_release, "P4", "got release 0 after"),
        (release_worse_version, "operator", "is not the best version"),
        (revert_setting, "operator", "/v1/release-hold reads True"),
        (start_run_twice, "operator", "started two runs"),
        (change_upload_layout, "api", "upload layout of"),
        (fail_run, "operator", "ended failed"),
    ],
)
def test_checker_reports_planted_violation(valid_history, plant_violation, promise, expected_message):
    assert_reported(valid_history, plant_violation, promise, expected_message)


def assert_reported(history, plant_violation, promise, expected_message):
    events = copy.deepcopy(history)
    plant_violation(events)
    violations = check_history(events).violations
    assert any(expected_message in message for message in violations.get(promise, [])), violations


def find_events(events, event_type):
    return [event for event in events if event["type"] == event_type]


def find_calls_after_restore(events, path_suffix, restore_index=0):
    restore = find_events(events, "restore")[restore_index]
    return [call for call in find_calls(events, path_suffix) if call["time"] > restore["time"]]


def readmit_removed_worker(events):
    statuses = [call["body"] for call in find_calls(events, "/v1/status")]
    statuses[-1]["nodes"].append(next(node for item in statuses for node in item["nodes"] if node["role"] == "worker"))


def drop_member(events):
    find_calls(events, "/v1/status")[-1]["body"]["nodes"].pop()


def accept_replaced_key(events):
    next(call for call in reversed(find_calls(events, "/v1/poll")) if call["key_index"] == 2)["key_index"] = 1


def accept_revoked_key(events):
    refusal = next(event for event in events if event.get("status") == 403 and event["path"] == "/v1/poll")
    enrolment = next(event for event in find_events(events, "command") if "active" in event["changes"].values())
    events.append(refusal | {"path": "/v1/renew", "status": 200, "started": enrolment["started"] - 0.002})
    events[-1]["time"] = enrolment["started"] - 0.001


def refuse_valid_key(events):
    find_calls(events, "/v1/poll")[0].update(status=403, body={"code": "site_revoked"})


def keep_revoked_upload_pending(events):
    revocation = next(
        event for event in events if event.get("request") == {"status": "revoked"} and event["status"] == 200
    )
    listings = find_calls(events, revocation["path"].replace("/status", "/uploads"))
    next(call for call in listings if call["started"] > revocation["time"])["body"][0]["status"] = "pending"


def reject_active_site_as_revoked(events):
    edit_acknowledged_upload(events, lambda uploads, index: uploads[index].update(reason="site_revoked"))


def skip_node_renewal(events):
    find_calls(events, "/v1/health")[-1]["body"]["certificate_expires_at_ms"] -= 100_000


def skip_site_renewal(events):
    find_calls(events, "/v1/sites")[-1]["body"][0]["certificate"]["expires_at_ms"] -= 100_000


def lose_upload_copy(events):
    events.append({"type": "copies", "time": events[-1]["time"], "hash": "0" * 64, "count": 1, "replica_count": 3})


def omit_restore(events):
    for event in find_events(events, "restore") + find_events(events, "force"):
        events.remove(event)


def omit_force(events):
    events.remove(find_events(events, "force")[-1])


def lose_saved_history(events):
    """Claims that the backup was taken just before the disaster."""
    restore = find_events(events, "restore")[-1]
    restore["saved_at"] = restore["time"]


def lose_last_saved_upload(events):
    saved_at = find_events(events, "restore")[-1]["saved_at"]
    upload_hash = [call for call in find_acknowledgements(events) if call["time"] < saved_at][-1]["query"]["hash"]
    for ledger in list_ledgers(events):
        ledger["uploads"] = [upload for upload in ledger["uploads"] if upload["hash"] != upload_hash]


def omit_hold_after_restore(events):
    states = [call["body"]["state"] for call in find_calls_after_restore(events, "/v1/status")]
    next(state for state in states if not state["restore"])["release_held"] = False


def serve_stale_view_after_restore(events):
    poll = find_calls(events, "/v1/poll")[-1]
    epoch = poll["body"]["epoch"]
    serve_stale_view(events)
    poll["body"] = poll["body"] | {"epoch": epoch}


def serve_earlier_epoch(events):
    find_calls(events, "/v1/poll")[-1]["body"]["epoch"] = 0


def end_restore_without_held_version(events):
    next(call for call in find_calls_after_restore(events, "/v1/status") if not call["body"]["state"]["restore"])[
        "body"
    ]["state"]["latest_version"] = 1


def run_during_restore(events):
    statuses = find_calls_after_restore(events, "/v1/status", -1)
    statuses[0]["body"]["state"].update(restore={"awaited_sites": []}, active_run=1)


def find_unsaved_calls(events, path_suffix):
    restore = find_events(events, "restore")[-1]
    return [call for call in find_calls(events, path_suffix) if restore["saved_at"] < call["time"] < restore["time"]]


def reuse_version_number(events):
    download = [call for call in find_unsaved_calls(events, "/v1/manifests") if call["client"] != "operator"][-1]
    events.append(download | {"body": {"manifests": [download["body"]["manifests"][0] + " "]}})


def reuse_round_number(events):
    lost_round = [call["body"]["round"] for call in find_unsaved_calls(events, "/v1/poll") if call["body"]["round"]][-1]
    poll = [call for call in find_calls(events, "/v1/poll") if call["body"]["round"]][-1]
    poll["body"]["round"]["round"] = lost_round["round"]


@pytest.mark.parametrize(
    ("plant_violation", "promise", "expected_message"),
    [
        (readmit_removed_worker, "membership", "has the role worker"),
        (drop_member, "membership", "has the role None"),
        (accept_replaced_key, "access", "key 1 of site-017 was accepted"),
        (accept_revoked_key, "access", "key 0 of site-017 was accepted"),
        (refuse_valid_key, "access", "was refused"),
        (keep_revoked_upload_pending, "operator", "/status reads active"),
        (reject_active_site_as_revoked, "P3", "of an active site got site_revoked"),
        (skip_node_renewal, "access", "the certificate of replica-"),
        (skip_site_renewal, "access", "the certificate of agent-0 expired"),
        (lose_upload_copy, "P3", "has 1 intact copies"),
        (omit_restore, "restore", "began without a restore"),
        (omit_force, "restore", "no forced restore skipped"),
        (lose_saved_history, "restore", "no forced restore skipped"),
        (omit_hold_after_restore, "operator", "/v1/release-hold reads False"),
        (serve_stale_view_after_restore, "P4", "got version 0 after"),
        (serve_earlier_epoch, "restore", "got the earlier epoch 0"),
        (end_restore_without_held_version, "restore", "but a site holds version"),
        (run_during_restore, "restore", "a run is active during a restore"),
        (reuse_version_number, "P1", "version hash of"),
        (reuse_round_number, "restore", "opening time of round"),
        (lose_last_saved_upload, "P3", "has the hash None"),
        (corrupt_model, "P1", "does not match its hash"),
    ],
)
def test_checker_reports_planted_violation_after_operator_changes(
    operator_history, plant_violation, promise, expected_message
):
    assert_reported(operator_history, plant_violation, promise, expected_message)


@pytest.mark.parametrize("client", ["site-017", "operator-"])
def test_checker_reports_an_undone_revocation(revocation_history, client):
    def accept_key(events):
        calls = [call for call in find_events(events, "call") if call["client"].startswith(client)]
        next(call for call in calls if call["status"] == 403).update(path="/v1/ping", status=204)

    assert_reported(revocation_history, accept_key, "access", f"key 0 of {client}")


def find_advice(events):
    return next(event for event in find_events(events, "advice") if event["answer"]["setpoints"])


def exceed_limit(events):
    find_advice(events).update(row={"force": 0.7}, answer={"status": "ok", "setpoints": {"force": 0.81}})


def exceed_ramp(events):
    find_advice(events).update(row={"force": -0.2}, answer={"status": "ok", "setpoints": {"force": 0.31}})


def ignore_veto(events):
    find_advice(events)["policy"]["is_valid"] = 0


def advise_after_withdrawal(events):
    withdrawn = next(event for event in find_events(events, "advice") if not event["installed_hash"])
    withdrawn["answer"] = find_advice(events)["answer"]


def advise_from_other_policy(events):
    find_advice(events).update(row={"force": 0}, answer={"status": "ok", "setpoints": {"force": -0.4}})


def decline_valid_row(events):
    find_advice(events)["answer"]["status"] = "declined"


def install_unreleased_version(events):
    find_advice(events)["installed_hash"] = list_ledgers(events)[0]["versions"][1]["hash"]


def release_untrained_version(events):
    for ledger in list_ledgers(events):
        ledger["releases"][0]["version"] = 0


def roll_back_to_same_version(events):
    for ledger in list_ledgers(events):
        index = next(index for index, release in enumerate(ledger["releases"]) if release["restored_release"])
        ledger["releases"][index]["version"] = ledger["releases"][index - 1]["version"]


def refuse_rollback(events):
    find_calls(events, "/rollback")[0].update(status=409)


def refuse_trained_version(events):
    find_calls(events, "/v1/releases")[0].update(status=400)


def announce_withdrawal_as_release(events):
    view = next(call["body"] for call in find_calls(events, "/v1/poll") if call["body"]["withdrawal"])
    view.update(release=view["withdrawal"], withdrawal=None)


def omit_hold_after_rollback(events):
    time = find_calls(events, "/rollback")[0]["time"]
    status = next(call for call in find_calls(events, "/v1/status") if call["started"] > time)
    status["body"]["state"]["release_held"] = False


def upload_unshared_column(events):
    find_events(events, "setup")[0]["agents"].append("site-000")


def publish_on_false_evaluators(events):
    last_policy = find_events(events, "policy")[-1]
    last_policy["action"] -= 2


def shift_parent_score(events):
    call = find_calls(events, "/v1/manifests")[-1]
    manifest = json.loads(call["body"]["manifests"][-1])
    call["body"]["manifests"][-1] = json.dumps(manifest | {"parent_score": manifest["parent_score"] - 0.021})


@pytest.mark.parametrize(
    ("plant_violation", "promise", "expected_message"),
    [
        (exceed_limit, "plant", "exceeds the limits and ramp"),
        (exceed_ramp, "plant", "exceeds the limits and ramp"),
        (ignore_veto, "plant", "despite a veto"),
        (advise_after_withdrawal, "plant", "without an installed policy"),
        (advise_from_other_policy, "plant", "is not from the installed policy"),
        (decline_valid_row, "plant", "a valid policy gave no advice"),
        (decline_valid_row, "plant", "the fallback has setpoints"),
        (install_unreleased_version, "plant", "is not its last release"),
        (release_untrained_version, "plant", "release 1 is untrained"),
        (roll_back_to_same_version, "operator", "gave version"),
        (refuse_rollback, "operator", "/v1/releases/rollback refused"),
        (refuse_trained_version, "operator", "/v1/releases refused"),
        (announce_withdrawal_as_release, "plant", "as the wrong kind"),
        (omit_hold_after_rollback, "operator", "/v1/release-hold reads False"),
        (upload_unshared_column, "plant", "does not share"),
        (publish_on_false_evaluators, "P5", "after the best"),
        (shift_parent_score, "P5", "was compared with an error"),
    ],
)
def test_checker_reports_planted_violation_at_the_plants(fleet_history, plant_violation, promise, expected_message):
    assert_reported(fleet_history, plant_violation, promise, expected_message)


@pytest.mark.parametrize("source", ["status", "nodes list", "/v1/health", "/v1/ready", "/metrics"])
@pytest.mark.parametrize(
    ("event_index", "false_report"),
    [
        (0, {"is_ready": True}),
        (0, {"kinds": []}),
        (0, {"kinds": ["no_quorum", "disk_full"]}),
        (1, {"kinds": ["no_quorum"]}),
    ],
)
def test_checker_reports_false_health(health_history, source, event_index, false_report):
    def falsify_reports(events):
        for report in find_events(events, "health")[event_index]["reports"][source].values():
            report.update(false_report)

    assert_reported(health_history, falsify_reports, "health", f"{source} reports")
