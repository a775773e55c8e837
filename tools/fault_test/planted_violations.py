"""Edits of a valid campaign history, each of which breaks one promise that the checker must report."""

import copy
import itertools
import json
from collections.abc import Callable

from .api import compute_hash
from .history import Json

Events = list[Json]

SITE_COUNT = 20


def find_calls(events: Events, path_suffix: str) -> Events:
    return [event for event in events if event.get("status") == 200 and event["path"].endswith(path_suffix)]


def find_acknowledgements(events: Events) -> Events:
    return [event for event in events if event.get("status") == 200 and event["method"] == "PUT" and event["query"]]


def list_ledgers(events: Events) -> Events:
    return [call["body"] for call in find_calls(events, "/v1/ledger")]


def get_audit(events: Events) -> Json:
    return next(event for event in events if event["type"] == "audit")


def change_announced_hash(events: Events) -> None:
    find_calls(events, "/v1/poll")[-1]["body"]["latest_hash"] = "0" * 64


def lose_announced_version(events: Events) -> None:
    for ledger in list_ledgers(events):
        ledger["versions"].pop()


def skip_version_number(events: Events) -> None:
    for ledger in list_ledgers(events):
        del ledger["versions"][1]


def corrupt_model(events: Events) -> None:
    for call in find_calls(events, "/v1/versions/1/model"):
        call["body_hash"] = "0" * 64


def replace_parent_manifest(events: Events) -> None:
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


def edit_upload_list(events: Events, version: int, edit_entries: Callable[[Events], object]) -> None:
    for call in find_calls(events, f"/v1/versions/{version}/uploads"):
        edit_entries(call["body"])


def merge_upload_twice(events: Events) -> None:
    entry = find_calls(events, "/v1/versions/1/uploads")[0]["body"][-1]
    edit_upload_list(events, 2, lambda entries: entries.append(entry))


def merge_stale_upload(events: Events) -> None:
    edit_upload_list(events, 4, lambda entries: entries[-1].update(base_version=0))


def list_unsent_upload(events: Events) -> None:
    edit_upload_list(events, 1, lambda entries: entries[-1].update(hash="0" * 64))


def omit_merged_upload(events: Events) -> None:
    edit_upload_list(events, 1, list.pop)


def edit_acknowledged_upload(events: Events, edit_uploads: Callable[[Events, int], object]) -> None:
    acknowledgement = next(call for call in find_acknowledgements(events) if call["body"]["status"] == "pending")
    for ledger in list_ledgers(events):
        hashes = [upload["hash"] for upload in ledger["uploads"]]
        edit_uploads(ledger["uploads"], hashes.index(acknowledgement["query"]["hash"]))


def lose_acknowledged_upload(events: Events) -> None:
    edit_acknowledged_upload(events, list.pop)


def leave_upload_pending(events: Events) -> None:
    edit_acknowledged_upload(events, lambda uploads, index: uploads[index].update(status="pending", reason=None))


def reject_without_reason(events: Events) -> None:
    edit_acknowledged_upload(events, lambda uploads, index: uploads[index].update(status="rejected", reason=None))


def lose_upload_bytes(events: Events) -> None:
    edit_acknowledged_upload(events, lambda uploads, index: uploads[index].update(reason="bytes_lost"))


def change_receipt(events: Events) -> None:
    retry = copy.deepcopy(find_acknowledgements(events)[0])
    retry["body"]["receipt"]["received_at_ms"] += 1
    events.append(retry)


def serve_stale_view(events: Events) -> None:
    polls = find_calls(events, "/v1/poll")
    polls[-1]["body"] = next(poll["body"] for poll in polls if poll["body"]["latest_version"] == 0)


def publish_without_quorum(events: Events) -> None:
    def truncate_entries(entries: Events) -> None:
        del entries[SITE_COUNT * 3 // 5 - 1 :]

    edit_upload_list(events, 1, truncate_entries)


def override_true_score(events: Events, version: int, score: object) -> None:
    digest = next(event["digest"] for event in events if event["type"] == "policy" and event["version"] == version)
    get_audit(events)["scores"][digest] = str(score)


def publish_worse_policy(events: Events) -> None:
    override_true_score(events, 1, list_ledgers(events)[0]["versions"][0]["score"] * 0.9799)


def publish_unchecked_policy(events: Events) -> None:
    override_true_score(events, 1, "hang")


def delay_recovery(events: Events) -> None:
    next(event for event in events if event["type"] == "heal")["time"] -= 31


def hang_after_heal(events: Events) -> None:
    events.append({"type": "heal", "time": events[-1]["time"], "name": "kill_leader"})


def lose_release(events: Events) -> None:
    for ledger in list_ledgers(events):
        ledger["releases"].pop()


def serve_stale_release(events: Events) -> None:
    find_calls(events, "/v1/status")[-1]["body"]["release"] = None


def release_worse_version(events: Events) -> None:
    for ledger in list_ledgers(events):
        ledger["releases"][-1].update(run=1, version=0)


def revert_setting(events: Events) -> None:
    find_calls(events, "/v1/status")[-1]["body"]["state"]["release_held"] = True


def start_run_twice(events: Events) -> None:
    runs = find_calls(events, "/v1/runs")[-1]["body"]
    runs[0]["trigger"] = runs[1]["trigger"]


def change_upload_layout(events: Events) -> None:
    find_calls(events, "/description")[0]["body"]["upload_layout"].popitem()


def fail_run(events: Events) -> None:
    find_calls(events, "/v1/runs")[-1]["body"][0]["status"] = "failed"


def release_run_that_a_restore_cancelled(events: Events) -> None:
    """The release precedes the restore, but the run never reached its last round."""
    release = list_ledgers(events)[0]["releases"][0]
    for ledger in list_ledgers(events):
        ledger["releases"][0]["run"] = 1
    run = next(run for run in find_calls(events, "/v1/runs")[-1]["body"] if run["run"] == 1)
    runs = [call["body"]["run"] for call in find_calls(events, "/v1/status")]
    runs += [other for call in find_calls(events, "/v1/runs") if call["method"] == "GET" for other in call["body"]]
    changes = {"round_count": run["round_count"] + 1, "finished_at_ms": release["released_at_ms"] + 1}
    for other in filter(lambda other: other and other["run"] == 1, runs):
        other.update(changes, status="cancelled", detail="the cluster was restored", finish_by_ms=None)


def find_events(events: Events, event_type: str) -> Events:
    return [event for event in events if event["type"] == event_type]


def find_calls_after_restore(events: Events, path_suffix: str, restore_index: int = 0) -> Events:
    restore = find_events(events, "restore")[restore_index]
    return [call for call in find_calls(events, path_suffix) if call["time"] > restore["time"]]


def readmit_removed_worker(events: Events) -> None:
    statuses = [call["body"] for call in find_calls(events, "/v1/status")]
    statuses[-1]["nodes"].append(next(node for item in statuses for node in item["nodes"] if node["role"] == "worker"))


def drop_member(events: Events) -> None:
    find_calls(events, "/v1/status")[-1]["body"]["nodes"].pop()


def accept_replaced_key(events: Events) -> None:
    next(call for call in reversed(find_calls(events, "/v1/poll")) if call["key_index"] == 2)["key_index"] = 1


def accept_revoked_key(events: Events) -> None:
    refusal = next(event for event in events if event.get("status") == 403 and event["path"] == "/v1/poll")
    enrolment = next(event for event in find_events(events, "command") if "active" in event["changes"].values())
    events.append(refusal | {"path": "/v1/renew", "status": 200, "started": enrolment["started"] - 0.002})
    events[-1]["time"] = enrolment["started"] - 0.001


def refuse_valid_key(events: Events) -> None:
    find_calls(events, "/v1/poll")[0].update(status=403, body={"code": "site_revoked"})


def keep_revoked_upload_pending(events: Events) -> None:
    revocation = next(
        event for event in events if event.get("request") == {"status": "revoked"} and event["status"] == 200
    )
    listings = find_calls(events, revocation["path"].replace("/status", "/uploads"))
    next(call for call in listings if call["started"] > revocation["time"])["body"][0]["status"] = "pending"


def reject_active_site_as_revoked(events: Events) -> None:
    edit_acknowledged_upload(events, lambda uploads, index: uploads[index].update(reason="site_revoked"))


def get_audit_time_ms(events: Events) -> int:
    return int(1000 * find_events(events, "audit")[-1]["wall_time"])


def skip_node_renewal(events: Events) -> None:
    find_calls(events, "/v1/health")[-1]["body"]["certificate_expires_at_ms"] = get_audit_time_ms(events) - 1


def skip_site_renewal(events: Events) -> None:
    find_calls(events, "/v1/sites")[-1]["body"][0]["certificate"]["expires_at_ms"] = get_audit_time_ms(events) - 1


def lose_upload_copy(events: Events) -> None:
    events.append({"type": "copies", "time": events[-1]["time"], "hash": "0" * 64, "count": 1, "replica_count": 3})


def omit_restore(events: Events) -> None:
    for event in find_events(events, "restore") + find_events(events, "force"):
        events.remove(event)


def omit_force(events: Events) -> None:
    events.remove(find_events(events, "force")[-1])


def lose_saved_history(events: Events) -> None:
    """Claims that the backup was taken just before the disaster, and had a version that the restore skipped."""
    restore = find_events(events, "restore")[-1]
    restore["saved_at"] = restore["time"]
    last_kept_version = [
        earlier["version"]
        for earlier, later in itertools.pairwise(list_ledgers(events)[-1]["versions"])
        if later["kind"] == "restored"
    ][-1]
    poll = find_calls(events[: events.index(restore)], "/v1/poll")[-1]
    poll["body"].update(is_restoring=False, latest_version=last_kept_version + 1, latest_hash="0" * 64)


def lose_last_saved_upload(events: Events) -> None:
    saved_at = find_events(events, "restore")[-1]["saved_at"]
    upload_hash = [call for call in find_acknowledgements(events) if call["time"] < saved_at][-1]["query"]["hash"]
    for ledger in list_ledgers(events):
        ledger["uploads"] = [upload for upload in ledger["uploads"] if upload["hash"] != upload_hash]


def merge_stale_upload_into_lost_version(events: Events) -> None:
    version = max(item["version"] for item in list_ledgers(events)[-1]["versions"] if not item["uploads"])
    for call in find_calls(events, f"/v1/versions/{version}/uploads"):
        call["status"] = 404
    for ledger in list_ledgers(events):
        upload = next(upload for upload in ledger["uploads"] if upload["status"] == "merged")
        ledger["uploads"].append(upload | {"site": "unknown", "version": version, "base_version": version - 4})


def serve_restored_version(events: Events) -> None:
    """A recovery can end before any poll is answered."""
    poll = find_calls_after_restore(events, "/v1/poll")[0]
    poll.update(body=poll["body"] | {"is_restoring": True, "latest_version": 1})


def omit_hold_after_restore(events: Events) -> None:
    states = [call["body"]["state"] for call in find_calls_after_restore(events, "/v1/status")]
    next(state for state in states if not state["restore"])["release_held"] = False


def serve_stale_view_after_restore(events: Events) -> None:
    poll = find_calls(events, "/v1/poll")[-1]
    epoch = poll["body"]["epoch"]
    serve_stale_view(events)
    poll["body"] = poll["body"] | {"epoch": epoch}


def serve_earlier_epoch(events: Events) -> None:
    find_calls(events, "/v1/poll")[-1]["body"]["epoch"] = 0


def end_restore_without_held_version(events: Events) -> None:
    next(call for call in find_calls_after_restore(events, "/v1/status") if not call["body"]["state"]["restore"])[
        "body"
    ]["state"]["latest_version"] = 1


def run_during_restore(events: Events) -> None:
    statuses = find_calls_after_restore(events, "/v1/status", -1)
    statuses[0]["body"]["state"].update(restore={"awaited_sites": []}, active_run=1)


def find_unsaved_calls(events: Events, path_suffix: str) -> Events:
    restore = find_events(events, "restore")[-1]
    return [call for call in find_calls(events, path_suffix) if restore["saved_at"] < call["time"] < restore["time"]]


def reuse_version_number(events: Events) -> None:
    download = [call for call in find_unsaved_calls(events, "/v1/manifests") if call["client"] != "operator"][-1]
    events.append(download | {"body": {"manifests": [download["body"]["manifests"][0] + " "]}})


def reuse_round_number(events: Events) -> None:
    lost_round = [call["body"]["round"] for call in find_unsaved_calls(events, "/v1/poll") if call["body"]["round"]][-1]
    poll = [call for call in find_calls(events, "/v1/poll") if call["body"]["round"]][-1]
    poll["body"]["round"]["round"] = lost_round["round"]


def find_advice(events: Events) -> Json:
    return next(event for event in find_events(events, "advice") if event["answer"]["setpoints"])


def exceed_limit(events: Events) -> None:
    find_advice(events).update(row={"force": 0.7}, answer={"status": "ok", "setpoints": {"force": 0.81}})


def exceed_ramp(events: Events) -> None:
    find_advice(events).update(row={"force": -0.2}, answer={"status": "ok", "setpoints": {"force": 0.31}})


def ignore_veto(events: Events) -> None:
    find_advice(events)["policy"]["is_valid"] = 0


def advise_after_withdrawal(events: Events) -> None:
    withdrawn = next(event for event in find_events(events, "advice") if not event["installed_hash"])
    withdrawn["answer"] = find_advice(events)["answer"]


def advise_from_other_policy(events: Events) -> None:
    find_advice(events).update(row={"force": 0}, answer={"status": "ok", "setpoints": {"force": -0.4}})


def decline_valid_row(events: Events) -> None:
    find_advice(events)["answer"]["status"] = "declined"


def install_unreleased_version(events: Events) -> None:
    find_advice(events)["installed_hash"] = list_ledgers(events)[0]["versions"][1]["hash"]


def end_lease_of_last_release(events: Events) -> None:
    """The last row can precede the installation of the last release."""
    release = list_ledgers(events)[-1]["releases"][-1]
    find_events(events, "advice")[-1].update(is_unleased=True, installed_hash=release["hash"])


def end_lease_before_rollback(events: Events) -> None:
    find_advice(events).update(is_unleased=True, time=0)


def remove_policy_before_rollback(events: Events) -> None:
    find_advice(events).update(installed_hash=None, time=0)


def release_untrained_version(events: Events) -> None:
    for ledger in list_ledgers(events):
        ledger["releases"][0]["version"] = 0


def roll_back_to_same_version(events: Events) -> None:
    for ledger in list_ledgers(events):
        index = next(index for index, release in enumerate(ledger["releases"]) if release["restored_release"])
        ledger["releases"][index]["version"] = ledger["releases"][index - 1]["version"]


def refuse_rollback(events: Events) -> None:
    find_calls(events, "/rollback")[0].update(status=409, body={"code": "conflict"})


def refuse_trained_version(events: Events) -> None:
    find_calls(events, "/v1/releases")[0].update(status=400)


def announce_withdrawal_as_release(events: Events) -> None:
    view = next(call["body"] for call in find_calls(events, "/v1/poll") if call["body"]["withdrawal"])
    view.update(release=view["withdrawal"], withdrawal=None)


def omit_hold_after_rollback(events: Events) -> None:
    time = find_calls(events, "/rollback")[0]["time"]
    status = next(call for call in find_calls(events, "/v1/status") if call["started"] > time)
    status["body"]["state"]["release_held"] = False


def upload_unshared_column(events: Events) -> None:
    find_events(events, "setup")[0]["agents"].append("site-000")


def publish_on_false_evaluators(events: Events) -> None:
    last_policy = find_events(events, "policy")[-1]
    last_policy["action"] -= 2


def shift_parent_score(events: Events) -> None:
    call = find_calls(events, "/v1/manifests")[-1]
    manifest = json.loads(call["body"]["manifests"][-1])
    call["body"]["manifests"][-1] = json.dumps(manifest | {"parent_score": manifest["parent_score"] - 0.021})


def find_poll_with_candidate(events: Events) -> Json:
    return next(call for call in find_calls(events, "/v1/poll") if (call["body"]["release"] or {}).get("is_staged"))


def give_candidate_to_other_site(events: Events) -> None:
    find_events(events, "staging")[0]["pilots"].remove(find_poll_with_candidate(events)["client"])


def lease_candidate_to_other_site(events: Events) -> None:
    """The site's last reply still has the release for all sites."""
    pilots, releases = find_events(events, "staging")[0]["pilots"], list_ledgers(events)[0]["releases"]
    fleet_hashes = {release["hash"] for release in releases if not release.get("is_staged")}
    poll = next(call for call in reversed(find_calls(events, "/v1/poll")) if call["client"] not in pilots)
    poll["body"]["lease"]["versions"].append(
        next(item["hash"] for item in releases if item["hash"] not in fleet_hashes)
    )


def keep_ended_candidate(events: Events) -> None:
    first = find_poll_with_candidate(events)
    last = next(call for call in reversed(find_calls(events, "/v1/poll")) if call["client"] == first["client"])
    last["body"].update(release=first["body"]["release"], withdrawal=None)


def release_experiment(events: Events) -> None:
    manifests = (json.loads(text) for call in find_calls(events, "/v1/manifests") for text in call["body"]["manifests"])
    version = next(manifest["version"] for manifest in manifests if manifest.get("experiment") and manifest["round"])
    for ledger in list_ledgers(events):
        ledger["releases"][-1]["version"] = version
