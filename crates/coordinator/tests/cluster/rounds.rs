//! The round driver: publication, the gate, failures of the reference command, and failover.

use std::fs;
use std::time::Duration;

use pessimist_ledger::{RefusalReason, RoundStatus, RunStatus, Version, VersionKind};
use pessimist_nn::{Matrix, Policy};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::wire::{
    DriverPhase, ErrorCode, PageQuery, PollRequest, RunParameters, ScheduleRequest, VersionMark,
};
use pessimist_site_policy::GainModel;
use pessimist_task::Task;
use pessimist_types::{RejectionReason, UploadStatus};

use crate::harness::{Cluster, TASK_TEXT, get_site_id, wait_until};

#[tokio::test]
async fn run_publishes_a_verifiable_chain_and_releases_its_best_version() {
    let cluster = Cluster::start_with_sites(3).await;
    let run = cluster.start_run(3).await;
    for (round, score) in [(1, 101), (2, 105), (3, 104)] {
        cluster.wait_until_opened(round).await;
        cluster.set_candidate_behavior(&format!("echo {score}")).await;
        assert_eq!(cluster.complete_round(round).await.version, Some(round));
    }
    assert_eq!(cluster.wait_until_finished(run.run).await.released_version, Some(2));

    let site = &cluster.sites[2];
    let mut parent = None;
    for text in site.list_manifests(PageQuery::default()).await.unwrap() {
        let version = Version::parse_manifest(text.as_bytes()).unwrap();
        version.check_parent(parent.as_ref()).unwrap();
        let uploads = version.parse_upload_list(&site.get_upload_list_bytes(version.manifest.version).await.unwrap());
        assert_eq!(uploads.unwrap().len(), if parent.is_some() { 2 } else { 0 });
        site.download_model(&version.manifest).await.unwrap();
        parent = Some(version);
    }
    assert_eq!(parent.unwrap().manifest.version, 3);
    Policy::from_onnx(&site.download_onnx(2).await.unwrap()).unwrap();
    let ledger: serde_json::Value =
        serde_json::from_slice(&cluster.administrator.export_ledger().await.unwrap()).unwrap();
    assert_eq!(ledger["uploads"].as_array().unwrap().len(), 6);

    for version in [0, 1] {
        assert!(cluster.administrator.release_version(version).await.unwrap_err().to_string().contains("untrained"));
    }
    assert_eq!(cluster.administrator.release_version(3).await.unwrap().release, 2);
    assert_eq!(site.poll_cluster(&PollRequest::default()).await.unwrap().release.unwrap().version, 3);
    assert_eq!(cluster.administrator.roll_back_release().await.unwrap().version, 2);
    let withdrawal = cluster.administrator.withdraw_release().await.unwrap();
    let view = site.poll_cluster(&PollRequest::default()).await.unwrap();
    assert_eq!((view.release, view.withdrawal), (None, Some(withdrawal)));
}

#[tokio::test]
async fn low_failed_and_hanging_checks_refuse_the_round() {
    let cluster = Cluster::start_with_sites(1).await;
    let task_text = Some(format!("{TASK_TEXT}timeout_seconds = 3"));
    cluster
        .administrator
        .start_run(RunParameters { task_text, ..Cluster::create_run_parameters(5) }, None)
        .await
        .unwrap();
    let cases = [
        ("echo 97.9", Some(RefusalReason::BelowPrevious)),
        ("echo nan", Some(RefusalReason::CheckFailed)),
        ("echo broken >&2; exit 1", Some(RefusalReason::CheckFailed)),
        ("exec sleep 600", Some(RefusalReason::CheckFailed)),
        ("echo 98.1", None),
    ];
    for (number, (script, expected_reason)) in (1..).zip(cases) {
        cluster.wait_until_opened(number).await;
        cluster.set_candidate_behavior(script).await;
        assert_eq!(cluster.complete_round(number).await.reason, expected_reason, "{script}");
        let upload = cluster.administrator.get_upload(&get_site_id(0), number).await.unwrap();
        assert_eq!(upload.reason, expected_reason.map(|_| RejectionReason::RoundRefused));
    }
    assert_eq!(cluster.administrator.get_status().await.unwrap().state.latest_version, Some(1));
}

#[tokio::test]
async fn lease_has_the_judgement_of_a_refused_candidate_once_its_run_has_ended() {
    let cluster = Cluster::start_with_sites(3).await;
    let poll_judged_rounds = async |index: usize| {
        let lease = cluster.sites[index].poll_cluster(&PollRequest::default()).await.unwrap().lease.unwrap();
        Vec::from_iter(lease.judgements.iter().map(|judgement| judgement.round))
    };
    cluster.start_run(4).await;
    for (number, (script, site_indices)) in (1..).zip([("echo 100", [0, 1]), ("echo 50", [0, 2]), ("echo 100", [0, 1])])
    {
        let round = cluster.wait_until_opened(number).await;
        cluster.set_candidate_behavior(script).await;
        for index in site_indices {
            cluster.send_upload(index, &round).await;
        }
        cluster.wait_until_closed(number).await;
        assert!(poll_judged_rounds(2).await.is_empty(), "round {number}");
    }
    cluster.administrator.cancel_run(1).await.unwrap();
    assert_eq!([poll_judged_rounds(1).await, poll_judged_rounds(2).await], [[1], [2]]);
}

#[tokio::test]
async fn driver_does_not_repeat_a_failed_check() {
    let cluster = Cluster::start_with(1, 0, 6, |_| {}).await;
    cluster.start_run(4).await;
    cluster.complete_round(1).await;
    cluster.complete_round(2).await;
    cluster.set_candidate_behavior("echo call >> state/calls; exit 1").await;
    assert_eq!(cluster.complete_round(3).await.reason, Some(RefusalReason::CheckFailed));
    assert_eq!(fs::read_to_string(cluster.directory.path().join("state/calls")).unwrap(), "call\n");
    cluster.set_candidate_behavior("echo 100").await;
    assert_eq!(cluster.complete_round(4).await.version, Some(3));
}

/// Only the constant policy has 64 consecutive weights of 0 or -0.
const CONSTANT_POLICY_CONDITION: &str = r#"od -An -v -tx1 "$1" | tr -d ' \n' | grep -Eq '(000000[08]0){64}'"#;

#[tokio::test]
async fn untrained_policy_wins_if_the_second_ranking_has_no_score() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    cluster.start_run(4).await;
    cluster.complete_round(1).await;
    cluster.set_check_behavior("echo 50");
    for round in [2, 3] {
        assert_eq!(cluster.complete_round(round).await.version, None);
    }
    cluster.set_check_behavior(&format!(
        "{CONSTANT_POLICY_CONDITION} && echo >>state/calls && test $(wc -l <state/calls) != 2 && echo 100"
    ));
    assert_eq!(cluster.complete_round(4).await.candidate_score, Some(100.0));
}

#[tokio::test]
async fn check_outage_that_ends_at_the_untrained_policy_does_not_skip_the_first_fit() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    cluster.start_run(4).await;
    cluster.complete_round(1).await;
    cluster.set_check_behavior("echo 50");
    for round in [2, 3] {
        assert_eq!(cluster.complete_round(round).await.version, None);
    }
    cluster.set_check_behavior(&format!(
        "if {CONSTANT_POLICY_CONDITION}; then touch state/recovered; echo 100
        else test -e state/recovered && echo 200; fi"
    ));
    assert_eq!(cluster.complete_round(4).await.candidate_score, Some(200.0));
}

#[tokio::test]
async fn learning_starts_from_the_untrained_policy_if_the_gate_refuses_the_first_fit() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    let run = cluster.start_run(5).await;
    cluster.complete_round(1).await;
    cluster.set_candidate_behavior(&format!("{CONSTANT_POLICY_CONDITION} && echo 100 || echo 50")).await;
    for round in [2, 3] {
        assert_eq!(cluster.complete_round(round).await.reason, Some(RefusalReason::BelowPrevious));
    }
    assert_eq!(cluster.complete_round(4).await.version, Some(2));
    assert!(cluster.administrator.release_version(2).await.unwrap_err().to_string().contains("untrained"));
    cluster.set_candidate_behavior("echo 101").await;
    cluster.complete_round(5).await;
    assert_eq!(cluster.wait_until_finished(run.run).await.released_version, Some(3));
}

#[tokio::test]
async fn first_version_with_other_policy_widths_must_pass_the_gate() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    let run = cluster.start_run(2).await;
    cluster.complete_round(1).await;
    cluster.complete_round(2).await;
    cluster.wait_until_finished(run.run).await;

    let learner_settings = Some(r#"{"probe_count": 64, "policy_step_count": 8, "policy_widths": [8]}"#.into());
    let parameters = RunParameters { learner_settings, ..Cluster::create_run_parameters(2) };
    let run = cluster.administrator.start_run(parameters, None).await.unwrap();
    assert_eq!(cluster.wait_until_opened(3).await.base_version, 2);
    cluster.set_candidate_behavior("echo 97").await;
    assert_eq!(cluster.complete_round(3).await.reason, Some(RefusalReason::BelowPrevious));
    cluster.set_candidate_behavior("echo 101").await;
    cluster.complete_round(4).await;
    assert_eq!(cluster.wait_until_finished(run.run).await.released_version, Some(3));
    let policy = Policy::from_onnx(&cluster.administrator.download_onnx(3).await.unwrap()).unwrap();
    assert_eq!(policy.get_network().get_architecture().hidden_widths, [8]);
}

#[tokio::test]
async fn changed_task_starts_from_a_better_previous_policy_unless_it_forbids_that() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    // Only a model that has been merged has a coverage.
    cluster.set_check_behavior("grep -q coverage \"$1\" && echo 200 || echo 100");
    let narrower_text = format!("{TASK_TEXT}[[constraints]]\nname = 'limit'\nexpression = 'position'\nmax = 0.5");
    let task_texts = [TASK_TEXT.into(), TASK_TEXT.replace("discount = 0.9", "discount = 0.8"), narrower_text];
    for (task_text, expected_score) in task_texts.into_iter().zip([100.0, 200.0, 100.0]) {
        let parameters = RunParameters { task_text: Some(task_text), ..Cluster::create_run_parameters(3) };
        let run = cluster.administrator.start_run(parameters, None).await.unwrap();
        let version = cluster.complete_round(run.first_round).await.base_version;
        let manifest = cluster.administrator.get_version(version).await.unwrap().manifest;
        assert_eq!((manifest.kind, manifest.score), (VersionKind::Initial, expected_score), "run {}", run.run);
        cluster.complete_round(run.first_round + 1).await;
        cluster.complete_round(run.first_round + 2).await;
        assert_eq!(cluster.wait_until_finished(run.run).await.released_version, Some(version + 3));
    }
}

#[tokio::test]
async fn first_version_of_a_task_with_a_narrower_limit_is_within_two_percent_of_its_parent() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    cluster.set_check_behavior("grep -q coverage \"$1\" && echo 200 || echo 100");
    let run = cluster.start_run(1).await;
    cluster.complete_round(1).await;
    cluster.wait_until_finished(run.run).await;
    let task_text = Some(TASK_TEXT.replace("max = 1.0\n[reference]", "max = 0.5\n[reference]"));
    cluster
        .administrator
        .start_run(RunParameters { task_text, ..Cluster::create_run_parameters(1) }, None)
        .await
        .unwrap();
    let first =
        cluster.administrator.get_version(cluster.wait_until_opened(2).await.base_version).await.unwrap().manifest;
    let parent = cluster.administrator.get_version(first.parent_version.unwrap()).await.unwrap().manifest;
    assert_eq!((&parent.check_id, parent.score), (&first.check_id, 200.0));
    assert!(first.score >= 0.98 * parent.score, "the changed task's first version lost over 2%: {}", first.score);
}

#[tokio::test]
async fn research_settings_are_refused_in_a_run_and_in_a_schedule() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    let create_parameters =
        |settings: &str| RunParameters { learner_settings: Some(settings.into()), ..Cluster::create_run_parameters(1) };
    for (settings, expected_text) in [
        (r#"{"method": "fedavg"}"#, "`method` = fedavg is a research setting"),
        (r#"{"noise_critics": true}"#, "`noise_critics` = true is a research setting"),
        (r#"{"diagnose_effects": false}"#, "`diagnose_effects` = false is a research setting"),
    ] {
        let parameters = create_parameters(settings);
        let run_error = cluster.administrator.start_run(parameters.clone(), None).await.unwrap_err();
        let request = ScheduleRequest {
            start_time: "02:00".parse().unwrap(),
            finish_by_time: None,
            time_zone: "UTC".into(),
            parameters,
        };
        for error in [run_error, cluster.administrator.set_schedule(&request).await.unwrap_err()] {
            assert_eq!(error.get_code(), Some(ErrorCode::InvalidRequest));
            assert!(error.to_string().contains(expected_text), "{error}");
        }
    }
    let defaults = r#"{"method": "ensemble", "noise_critics": false, "diagnose_effects": true}"#;
    cluster.administrator.start_run(create_parameters(defaults), None).await.unwrap();
}

#[tokio::test]
async fn invalid_run_inputs_are_named() {
    let cluster = Cluster::start_with(1, 0, 1, |_| {}).await;
    let parameters = Cluster::create_run_parameters(1);
    for (parameters, expected_text) in [
        (RunParameters { task_text: Some("name = 1".into()), ..parameters.clone() }, "invalid task file"),
        (
            RunParameters { task_text: Some(format!("{TASK_TEXT}log = 'absent.csv'")), ..parameters.clone() },
            "absent.csv",
        ),
        (
            RunParameters { task_text: Some(TASK_TEXT.replace("check.sh", "other.sh")), ..parameters.clone() },
            "reference.command differs",
        ),
        (
            RunParameters { task_text: Some(format!("{TASK_TEXT}log = '../log.csv'")), ..parameters.clone() },
            "cannot import the reference log",
        ),
        (RunParameters { learner_settings: Some(r#"{"sead": 1}"#.into()), ..parameters.clone() }, "sead"),
        (RunParameters { round_count: 0, ..parameters }, "round_count"),
    ] {
        let error = cluster.administrator.start_run(parameters, None).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::InvalidRequest));
        assert!(error.to_string().contains(expected_text), "{error}");
    }

    cluster.set_check_behavior("echo no simulator >&2; exit 3");
    let run = cluster.wait_until_finished(cluster.start_run(1).await.run).await;
    assert_eq!(run.status, RunStatus::Failed);
    assert!(run.detail.unwrap().contains("no simulator"));
}

#[tokio::test]
async fn fleet_check_needs_no_files_and_survives_absent_sites_false_evaluators_and_a_failover() {
    let mut cluster = Cluster::start_with_sites(5).await;
    let task_text = TASK_TEXT.split("[reference]").next().map(String::from);
    cluster
        .administrator
        .start_run(RunParameters { task_text, ..Cluster::create_run_parameters(5) }, None)
        .await
        .unwrap();
    for (number, false_value) in (1..).zip([0.0, 1e15, -1e15, 1e-38, f32::MAX]) {
        let round = cluster.wait_until_opened(number).await;
        for site_index in 0..3 {
            let mut tensors = cluster.create_tensors(site_index, &round).await;
            let shapes = GainModel::list_shapes(&Task::parse_toml(TASK_TEXT).unwrap());
            for (name, shape) in shapes.iter().filter(|_| site_index == 0) {
                tensors.insert_tensor(name, shape, vec![false_value; shape.iter().product()]);
            }
            let bytes = tensors.to_bytes().into();
            cluster.sites[site_index].send_upload(&get_site_id(site_index), number, bytes, false).await.unwrap();
        }
        if number == 3 {
            cluster.stop_node(cluster.find_leader().await);
        }
        let round = cluster.wait_until_closed(number).await;
        assert!(round.candidate_score.is_some(), "{round:?}");
    }
    let manifest = cluster.administrator.get_version(1).await.unwrap().manifest;
    assert_eq!((manifest.is_untrained, manifest.score, manifest.parent_score), (true, -1.0, Some(-1.0)));
}

#[tokio::test]
async fn fleet_check_refuses_a_lower_score_that_only_the_median_site_causes() {
    let cluster = Cluster::start_with(1, 0, 5, |_| {}).await;
    let task_text = TASK_TEXT.split("[reference]").next().map(String::from);
    cluster
        .administrator
        .start_run(RunParameters { task_text, ..Cluster::create_run_parameters(3) }, None)
        .await
        .unwrap();
    cluster.complete_round(1).await;
    cluster.complete_round(2).await;
    let round = cluster.wait_until_opened(3).await;
    let policy = Policy::from_onnx(&cluster.administrator.download_onnx(round.base_version).await.unwrap()).unwrap();
    let action = policy.compute_actions(&Matrix::create_zeros(1, 1))[(0, 0)];
    // The gains are 0.5 for any policy, 0.3 only for the parent's action, and 0.
    for (site_index, [gradient, curvature, min_offset, max_offset]) in
        [[0.5, 0.0, 1.0, 1.0], [6e3, 3e7, 0.0, 1.0], [0.0; 4]].into_iter().enumerate()
    {
        let mut tensors = cluster.create_tensors(site_index, &round).await;
        for (name, shape) in GainModel::list_shapes(&Task::parse_toml(TASK_TEXT).unwrap()) {
            let value = match name.trim_start_matches("evaluator.") {
                "profile" => 1.0,
                "weight" => 1.0 / shape[0] as f32,
                "baseline" => action - 1e-4,
                "gradient" => gradient,
                "curvature" => curvature,
                "min_logged_offset" | "min_reachable_offset" => min_offset,
                "max_logged_offset" | "max_reachable_offset" => max_offset,
                _ => 0.0,
            };
            tensors.insert_tensor(&name, &shape, vec![value; shape.iter().product()]);
        }
        let bytes = tensors.to_bytes().into();
        cluster.sites[site_index].send_upload(&get_site_id(site_index), 3, bytes, false).await.unwrap();
    }
    let round = cluster.wait_until_closed(3).await;
    assert_eq!(round.reason, Some(RefusalReason::BelowPrevious), "{round:?}");
}

async fn wait_for_hanging_check(cluster: &Cluster) -> usize {
    wait_until("the leader runs the check", async || {
        let leader = cluster.find_leader().await;
        let phase = cluster.administrator.get_node_health(cluster.get_address(leader)).await.ok()?.driver_phase;
        let is_hanging = cluster.directory.path().join("state/hanging").exists();
        (is_hanging && matches!(phase, Some(DriverPhase::Merging | DriverPhase::Checking))).then_some(leader)
    })
    .await
}

const HANGING_CHECK: &str =
    "touch state/hanging; while grep -q hanging state/behavior.sh; do sleep 0.1; done; echo 100";

#[tokio::test]
async fn run_ends_at_its_finish_time_during_a_check() {
    let cluster = Cluster::start_with_sites(1).await;
    cluster.set_check_behavior(HANGING_CHECK);
    let task_text = Some(format!("{TASK_TEXT}timeout_seconds = 3600"));
    let parameters = RunParameters { task_text, ..Cluster::create_run_parameters(2) };
    let run = cluster.administrator.start_run(parameters, Some(get_now_ms() + 10_000)).await.unwrap();
    assert_eq!(cluster.wait_until_finished(run.run).await.status, RunStatus::DeadlineReached);
}

#[tokio::test]
async fn new_leader_repeats_the_merge_of_a_sealed_round() {
    let mut cluster = Cluster::start_with_sites(3).await;
    cluster.start_run(2).await;
    let round = cluster.wait_until_opened(1).await;
    cluster.set_check_behavior(HANGING_CHECK);
    let uploads = [cluster.send_upload(0, &round).await, cluster.send_upload(1, &round).await];
    cluster.stop_node(wait_for_hanging_check(&cluster).await);
    cluster.set_check_behavior("echo 100");

    assert_eq!(cluster.wait_until_closed(1).await.status, RoundStatus::Published);
    for upload in uploads {
        let outcome = cluster.administrator.get_upload(&upload.receipt.site, 1).await.unwrap();
        assert_eq!((outcome.receipt, outcome.status), (upload.receipt, UploadStatus::Merged));
    }
    assert_eq!(cluster.complete_round(2).await.version, Some(2));
}

#[tokio::test]
async fn cancelling_a_run_abandons_its_merge_and_a_changed_task_starts_a_new_policy() {
    let cluster = Cluster::start_with_sites(1).await;
    let task_text = Some(format!("{TASK_TEXT}timeout_seconds = 3600"));
    let run = cluster
        .administrator
        .start_run(RunParameters { task_text, ..Cluster::create_run_parameters(2) }, None)
        .await
        .unwrap();
    let round = cluster.wait_until_opened(1).await;
    cluster.set_check_behavior(HANGING_CHECK);
    cluster.send_upload(0, &round).await;
    wait_for_hanging_check(&cluster).await;
    assert_eq!(cluster.administrator.cancel_run(run.run).await.unwrap().status, RunStatus::Cancelled);
    assert_eq!(
        cluster.administrator.get_upload(&get_site_id(0), 1).await.unwrap().reason,
        Some(RejectionReason::RunFinished)
    );

    // This script keeps the word that the old check waits on, so only the cancellation can end that check.
    cluster.set_check_behavior("echo 5 # hanging");
    let task_text = Some(format!("{TASK_TEXT}[[observations]]\nname = 'speed'\nmin = -1.0\nmax = 1.0"));
    cluster
        .administrator
        .start_run(RunParameters { task_text, ..Cluster::create_run_parameters(2) }, None)
        .await
        .unwrap();
    let mut old_task_round = cluster.wait_until_opened(2).await;
    assert_eq!(cluster.administrator.get_version(1).await.unwrap().manifest.kind, VersionKind::Initial);
    old_task_round.run = run.run;
    assert_eq!(cluster.send_upload(0, &old_task_round).await.reason, Some(RejectionReason::WrongTask));
}

#[tokio::test]
async fn long_poll_reports_liveness_returns_on_a_new_round_and_never_goes_back() {
    let cluster = Cluster::start_with_sites(2).await;
    // The activation of the first task is a decision, which also ends a poll.
    cluster.activate_task_directory().await;
    let site = &cluster.sites[0];
    let view = site.poll_cluster(&PollRequest::default()).await.unwrap();
    let request = PollRequest { revision: Some(view.revision.clone()), wait_ms: 30_000, ..PollRequest::default() };
    let (next_view, _) = tokio::join!(site.poll_cluster(&request), async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        cluster.start_run(1).await
    });
    assert_eq!(next_view.unwrap().active_run, Some(1));

    for node_index in 0..3 {
        wait_until("every node knows the heartbeat", async || {
            let body = cluster
                .call_node(&cluster.administrator, node_index, "GET", "/v1/sites", Default::default())
                .await
                .ok()?;
            let reports: serde_json::Value = serde_json::from_slice(&body).unwrap();
            assert!(reports[1]["seen_at_ms"].is_null());
            reports[0]["seen_at_ms"].as_u64()
        })
        .await;
    }

    cluster.wait_until_opened(1).await;
    let request = PollRequest { highest_seen: Some(VersionMark { epoch: 0, version: 1 }), ..PollRequest::default() };
    let result = cluster.call_node(site, 0, "POST", "/v1/poll", serde_json::to_vec(&request).unwrap().into()).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
}
