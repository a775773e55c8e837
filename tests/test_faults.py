"""A seeded subset of the fault test, and the planted violations that its checker must report."""

import copy
import json
import os
import socket

import pytest

from tools.fault_test.api import compute_hash
from tools.fault_test.campaign import HISTORY_NAME, SCENARIOS, Campaign, run_campaign
from tools.fault_test.checker import check_history
from tools.fault_test.history import read_history
from tools.fault_test.relay import find_socket_inode
from tools.fault_test.scenarios import kill_processes, start_processes

SITE_COUNT = 20
EARLY_WRITEBACK_BYTES = 2 << 20


def run_faults(binary, directory, replica_count, score_sign, fault_names, **options):
    campaign = Campaign(binary, directory, 1, replica_count, score_sign, SITE_COUNT, fault_names, **options)
    verdict = run_campaign(campaign)
    assert verdict.violations == {}
    if skipped := [name for name in verdict.counts if name.startswith("skipped")]:
        pytest.skip("; ".join(skipped))
    assert verdict.faults_by_name.total() == len(verdict.recovery_seconds) == len(fault_names)


@pytest.mark.parametrize(
    ("replica_count", "score_sign", "fault_names"),
    [
        (3, 1, ["roll_back_with_peer_down", "wipe_with_peer_down", "pause_leader", "kill_all", "kill_agents"]),
        (3, -1, ["publish_without_minority", "upgrade_replicas", "delay_operator_requests", "corrupt_cached_models"]),
        (5, -1, ["kill_before_reply", "partition_one_way", "corrupt_blobs", "corrupt_database", "cross_gate_boundary"]),
        (3, 1, ["fill_disks", "skew_clocks", "start_scheduled_run"]),
    ],
    ids=["3-replicas", "availability", "5-replicas", "disks-and-clocks"],
)
def test_promises_hold_under_faults(binary, tmp_path, replica_count, score_sign, fault_names):
    run_faults(binary, tmp_path / "campaign", replica_count, score_sign, fault_names)


def test_large_uploads_have_enough_intact_copies(binary, tmp_path):
    run_faults(binary, tmp_path / "campaign", 3, 1, ["count_upload_copies"], critic_width=560)
    acknowledgements = find_acknowledgements(read_history(tmp_path / "campaign" / HISTORY_NAME))
    assert max(call["query"]["size_bytes"] for call in acknowledgements) > EARLY_WRITEBACK_BYTES


def test_relay_finds_the_socket_that_opened_a_connection():
    # Otherwise a partition would block nothing, and every campaign would pass.
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as client:
        assert find_socket_inode(client.getsockname(), server.getsockname()) == os.fstat(client.fileno()).st_ino
        assert find_socket_inode(("127.0.0.1", 1), server.getsockname()) is None


def test_campaign_reports_data_loss_beyond_the_fault_model(binary, tmp_path, monkeypatch):
    async def roll_back_all_disks(injector):
        for replica in injector.replicas:
            await replica.take_snapshot()
        for _ in range(3):
            await injector.workload.wait_for_publication()
        kill_processes(injector.replicas)
        for replica in injector.replicas:
            await replica.roll_back_disk()
        start_processes(injector.replicas)

    monkeypatch.setitem(SCENARIOS, "roll_back_all_disks", roll_back_all_disks)
    verdict = run_campaign(Campaign(binary, tmp_path / "campaign", 1, 3, 1, SITE_COUNT, ["roll_back_all_disks"]))
    assert {"P1", "P3", "P4"} <= set(verdict.violations)


@pytest.fixture(scope="module")
def valid_history(binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("history") / "campaign"
    fault_names = ["kill_leader", "cross_quorum_boundary", "hang_reference_command", "release_versions"]
    run_faults(binary, directory, 3, 1, fault_names)
    return list(read_history(directory / HISTORY_NAME))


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


@pytest.fixture(scope="module")
def operator_history(binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("operator-history") / "campaign"
    fault_names = ["restart_removed_worker", "revoke_site", "override_without_model", "force_restore"]
    run_faults(binary, directory, 3, 1, fault_names, certificate_lifetime_seconds=60)
    return list(read_history(directory / HISTORY_NAME))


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
        (lose_saved_history, "P4", "after version"),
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
