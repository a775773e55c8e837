"""A seeded subset of the fault test, and the planted violations that its checker must report."""

import copy
import multiprocessing
import os
import socket
from concurrent.futures import ProcessPoolExecutor

import pytest

from tools.fault_test import planted_violations
from tools.fault_test.campaign import HISTORY_NAME, SCENARIOS, Campaign, run_campaign
from tools.fault_test.checker import check_history
from tools.fault_test.clocks import set_wrong_clocks
from tools.fault_test.health import lose_unsynced_writes
from tools.fault_test.history import read_history
from tools.fault_test.plant_checker import find_installation_errors
from tools.fault_test.planted_violations import SITE_COUNT
from tools.fault_test.plants import expect_release_installed, release_new_version
from tools.fault_test.relay import find_socket_inode
from tools.fault_test.scenarios import kill_processes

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
    "reboots": (3, 1, ["restart_beside_silent_replica", "roll_back_to_ended_silence"], {"has_archive": True}),
    "archive": (3, 1, ["lose_archive", "resume_memory_snapshots", "recover_from_archive"], {"has_archive": True}),
    "operator": (
        3,
        1,
        ["restart_removed_worker", "revoke_site", "recover_without_model", "force_restore"],
        {"certificate_lifetime_seconds": 60},
    ),
    "fleet": (
        3,
        1,
        ["lie_in_fleet_check", "delay_fleet_minority", "withdraw_release", "change_task"],
        {"has_fleet_check": True},
    ),
    "two_tasks": (
        3,
        1,
        ["kill_leader", "wipe_disk", "hang_reference_command", "recover_from_archive"],
        {"has_archive": True, "second_task_site_count": 5},
    ),
    "overload": (3, 1, ["flood_from_one_site", "overload_replicas"], {}),
    "clocks": (3, -1, ["set_clocks_ahead", "set_clocks_behind", "change_task"], {}),
    "impaired_leader": (3, 1, ["cut_api_links", "stall_fsync"], {}),
    "impaired_minority": (5, 1, ["cut_api_links"], {}),
    "health": (3, 1, ["report_lost_quorum", "report_partial_partition", "reach_finish_time"], {}),
    "failing_disks": (3, 1, ["report_full_disks", "fail_fsync", "lose_unsynced_writes"], {}),
    "write_errors": (3, 1, ["reboot_on_full_pool", "reboot_after_full_pool"], {}),
    "three_replicas": (
        3,
        1,
        ["roll_back_with_peer_down", "wipe_with_peer_down", "pause_leader", "kill_all", "kill_agents"],
        {},
    ),
    "crashes": (
        3,
        1,
        ["crash_beside_silent_replica", "roll_back_with_peer_down", "kill_all", "kill_after_readmission"],
        {"power_loss_probability": 0.0},
    ),
    "growth": (
        1,
        1,
        ["restore_sole_replica", "crash_before_record_update"],
        {"power_loss_probability": 0.0},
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
    "mistakes": (
        3,
        1,
        ["start_epoch_beside_majority", "verify_backup_beside_cluster", "recover_twice", "copy_data_directory"],
        {},
    ),
    "duplicates": (3, 1, ["duplicate_operator_requests"], {}),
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
    acknowledgements = planted_violations.find_acknowledgements(large_upload_history)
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


@pytest.mark.parametrize(
    ("plant_violation", "promise", "expected_message"),
    [
        (planted_violations.change_announced_hash, "P1", "version hash of"),
        (planted_violations.lose_announced_version, "P1", "an announced version is missing"),
        (planted_violations.skip_version_number, "P1", "versions were announced, but"),
        (planted_violations.corrupt_model, "P1", "does not match its hash"),
        (planted_violations.replace_parent_manifest, "P1", "breaks the chain"),
        (planted_violations.merge_upload_twice, "P2", "merged twice"),
        (planted_violations.merge_stale_upload, "P2", "3 versions late"),
        (planted_violations.list_unsent_upload, "P2", "which no site sent"),
        (planted_violations.omit_merged_upload, "P2", "the outcomes and the upload lists differ"),
        (planted_violations.lose_acknowledged_upload, "P3", "has the hash None"),
        (planted_violations.leave_upload_pending, "P3", "ended pending"),
        (planted_violations.reject_without_reason, "P3", "ended rejected with the reason None"),
        (planted_violations.lose_upload_bytes, "P3", "rejected as bytes_lost"),
        (planted_violations.change_receipt, "P3", "receipt of"),
        (planted_violations.serve_stale_view, "P4", "got version 0 after"),
        (planted_violations.publish_without_quorum, "P5", "used only 11 sites"),
        (planted_violations.publish_worse_policy, "P5", "after the best"),
        (planted_violations.publish_unchecked_policy, "P5", "scores nan"),
        (planted_violations.delay_recovery, "liveness", "the first publication after"),
        (planted_violations.hang_after_heal, "liveness", "nothing was published"),
        (planted_violations.lose_release, "P1", "announced release"),
        (planted_violations.serve_stale_release, "P4", "got release 0 after"),
        (planted_violations.release_worse_version, "operator", "is not the best version"),
        (planted_violations.revert_setting, "operator", "/v1/release-hold reads True"),
        (planted_violations.start_run_twice, "operator", "started two runs"),
        (planted_violations.change_upload_layout, "api", "upload layout of"),
        (planted_violations.fail_run, "operator", "ended failed"),
        (planted_violations.release_run_that_a_restore_cancelled, "operator", "cancelled run 1 has a release"),
    ],
)
def test_checker_reports_planted_violation(valid_history, plant_violation, promise, expected_message):
    assert_reported(valid_history, plant_violation, promise, expected_message)


def assert_reported(history, plant_violation, promise, expected_message):
    events = copy.deepcopy(history)
    plant_violation(events)
    violations = check_history(events).violations
    assert any(expected_message in message for message in violations.get(promise, [])), violations


@pytest.mark.parametrize(
    ("plant_violation", "promise", "expected_message"),
    [
        (planted_violations.readmit_removed_worker, "membership", "has the role worker"),
        (planted_violations.drop_member, "membership", "has the role None"),
        (planted_violations.accept_replaced_key, "access", "key 1 of site-017 was accepted"),
        (planted_violations.accept_revoked_key, "access", "key 0 of site-017 was accepted"),
        (planted_violations.refuse_valid_key, "access", "was refused"),
        (planted_violations.keep_revoked_upload_pending, "operator", "/status reads active"),
        (planted_violations.reject_active_site_as_revoked, "P3", "of an active site got site_revoked"),
        (planted_violations.skip_node_renewal, "access", "the certificate of replica-"),
        (planted_violations.skip_site_renewal, "access", "the certificate of agent-0 expired"),
        (planted_violations.lose_upload_copy, "P3", "has 1 intact copies"),
        (planted_violations.omit_restore, "restore", "began without a restore"),
        (planted_violations.omit_force, "restore", "no forced restore skipped"),
        (planted_violations.lose_saved_history, "restore", "no forced restore skipped"),
        (planted_violations.merge_stale_upload_into_lost_version, "P2", "cannot have merged"),
        (planted_violations.serve_restored_version, "P4", "of the restored state"),
        (planted_violations.omit_hold_after_restore, "operator", "/v1/release-hold reads False"),
        (planted_violations.serve_stale_view_after_restore, "P4", "got version 0 after"),
        (planted_violations.serve_earlier_epoch, "restore", "got the earlier epoch 0"),
        (planted_violations.end_restore_without_held_version, "restore", "but a site holds version"),
        (planted_violations.run_during_restore, "restore", "a run is active during a restore"),
        (planted_violations.reuse_version_number, "P1", "version hash of"),
        (planted_violations.reuse_round_number, "restore", "opening time of round"),
        (planted_violations.lose_last_saved_upload, "P3", "has the hash None"),
        (planted_violations.corrupt_model, "P1", "does not match its hash"),
    ],
)
def test_checker_reports_planted_violation_after_operator_changes(
    operator_history, plant_violation, promise, expected_message
):
    assert_reported(operator_history, plant_violation, promise, expected_message)


@pytest.mark.parametrize("client", ["site-017", "operator-"])
def test_checker_reports_an_undone_revocation(revocation_history, client):
    def accept_key(events):
        calls = [call for call in planted_violations.find_events(events, "call") if call["client"].startswith(client)]
        next(call for call in calls if call["status"] == 403).update(path="/v1/ping", status=204)

    assert_reported(revocation_history, accept_key, "access", f"key 0 of {client}")


@pytest.mark.parametrize(
    ("plant_violation", "promise", "expected_message"),
    [
        (planted_violations.exceed_limit, "plant", "exceeds the limits and ramp"),
        (planted_violations.exceed_ramp, "plant", "exceeds the limits and ramp"),
        (planted_violations.ignore_veto, "plant", "despite a veto"),
        (planted_violations.advise_after_withdrawal, "plant", "without an installed policy"),
        (planted_violations.advise_from_other_policy, "plant", "is not from the installed policy"),
        (planted_violations.decline_valid_row, "plant", "a valid policy gave no advice"),
        (planted_violations.decline_valid_row, "plant", "the fallback has setpoints"),
        (planted_violations.install_unreleased_version, "plant", "is not its last release"),
        (planted_violations.end_lease_of_last_release, "plant", "which nothing has undone"),
        (planted_violations.remove_policy_before_rollback, "plant", "has no policy, although nothing has undone"),
        (planted_violations.end_lease_before_rollback, "plant", "which nothing has undone"),
        (planted_violations.release_untrained_version, "plant", "release 1 is untrained"),
        (planted_violations.roll_back_to_same_version, "operator", "gave version"),
        (planted_violations.refuse_rollback, "operator", "/v1/releases/rollback refused"),
        (planted_violations.refuse_trained_version, "operator", "/v1/releases refused"),
        (planted_violations.announce_withdrawal_as_release, "plant", "as the wrong kind"),
        (planted_violations.omit_hold_after_rollback, "operator", "/v1/release-hold reads False"),
        (planted_violations.upload_unshared_column, "plant", "does not share"),
        (planted_violations.publish_on_false_evaluators, "P5", "after the best"),
        (planted_violations.shift_parent_score, "P5", "was compared with an error"),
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
        for report in planted_violations.find_events(events, "health")[event_index]["reports"][source].values():
            report.update(false_report)

    assert_reported(health_history, falsify_reports, "health", f"{source} reports")


@pytest.mark.parametrize(("last_hash", "error_count"), [("first", 0), (None, 0), ("second", 1)])
def test_checker_reports_an_undone_policy_that_returns_after_its_removal(last_hash, error_count):
    releases = [
        {"release": number, "hash": version_hash, "is_withdrawal": False, "restored_release": restored_release}
        for number, version_hash, restored_release in [(1, "first", None), (2, "second", None), (3, "first", 1)]
    ]
    events = [
        {"site": "north", "time": time, "installed_hash": installed_hash, "is_unleased": False}
        for time, installed_hash in enumerate(["second", None, last_hash])
    ]
    assert len(list(find_installation_errors(events, releases, {3: 0.5}))) == error_count
