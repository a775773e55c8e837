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


def run_faults(binary, directory, replica_count, score_sign, fault_names):
    verdict = run_campaign(Campaign(binary, directory, 1, replica_count, score_sign, SITE_COUNT, fault_names))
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
    events = copy.deepcopy(valid_history)
    plant_violation(events)
    violations = check_history(events).violations
    assert any(expected_message in message for message in violations.get(promise, [])), violations
