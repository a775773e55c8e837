//! The round driver: publication, the gate, failures of the reference command, and failover.

use std::fs;
use std::time::Duration;

use pessimist_ledger::{RefusalReason, RejectionReason, RoundStatus, RunStatus, UploadStatus, Version, VersionKind};
use pessimist_nn::{Policy, TensorMap};
use pessimist_protocol::wire::{DriverPhase, ErrorCode, PageQuery, PollRequest, RunParameters, VersionMark};
use pessimist_safety::Evaluator;
use pessimist_task::Task;

use crate::harness::{Cluster, TASK_TEXT, get_site_id, wait_until};

#[tokio::test]
async fn run_publishes_a_verifiable_chain_and_releases_its_best_version() {
    let cluster = Cluster::start_with_sites(3).await;
    let run = cluster.start_run(3).await;
    for (round, score) in [(1, 101), (2, 103), (3, 102)] {
        cluster.wait_until_opened(round).await;
        cluster.set_check_behavior(&format!("echo {score}"));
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
    let ledger: serde_json::Value = serde_json::from_slice(&cluster.operator.export_ledger().await.unwrap()).unwrap();
    assert_eq!(ledger["uploads"].as_array().unwrap().len(), 6);

    for version in [0, 1] {
        assert!(cluster.operator.release_version(version).await.unwrap_err().to_string().contains("untrained"));
    }
    assert_eq!(cluster.operator.release_version(3).await.unwrap().release, 2);
    assert_eq!(site.poll_cluster(&PollRequest::default()).await.unwrap().release.unwrap().version, 3);
    assert_eq!(cluster.operator.roll_back_release().await.unwrap().version, 2);
    let withdrawal = cluster.operator.withdraw_release().await.unwrap();
    let view = site.poll_cluster(&PollRequest::default()).await.unwrap();
    assert_eq!((view.release, view.withdrawal), (None, Some(withdrawal)));
}

#[tokio::test]
async fn low_failed_and_hanging_checks_refuse_the_round() {
    let cluster = Cluster::start_with_sites(1).await;
    let task_text = Some(format!("{TASK_TEXT}timeout_seconds = 3"));
    cluster.operator.start_run(RunParameters { task_text, ..Cluster::create_run_parameters(5) }, None).await.unwrap();
    let cases = [
        ("echo 97.9", Some(RefusalReason::BelowPrevious)),
        ("echo nan", Some(RefusalReason::CheckFailed)),
        ("echo broken >&2; exit 1", Some(RefusalReason::CheckFailed)),
        ("exec sleep 600", Some(RefusalReason::CheckFailed)),
        ("echo 98.1", None),
    ];
    for (number, (script, expected_reason)) in (1..).zip(cases) {
        cluster.wait_until_opened(number).await;
        cluster.set_check_behavior(script);
        assert_eq!(cluster.complete_round(number).await.reason, expected_reason, "{script}");
        let upload = cluster.operator.get_upload(&get_site_id(0), number).await.unwrap();
        assert_eq!(upload.reason, expected_reason.map(|_| RejectionReason::RoundRefused));
    }
    assert_eq!(cluster.operator.get_status().await.unwrap().state.latest_version, Some(1));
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
            "reference.log differs",
        ),
        (RunParameters { learner_settings: Some(r#"{"sead": 1}"#.into()), ..parameters.clone() }, "sead"),
        (RunParameters { round_count: 0, ..parameters }, "round_count"),
    ] {
        let error = cluster.operator.start_run(parameters, None).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::InvalidRequest));
        assert!(error.to_string().contains(expected_text), "{error}");
    }

    cluster.set_check_behavior("echo no simulator >&2; exit 3");
    let run = cluster.wait_until_finished(cluster.start_run(1).await.run).await;
    assert_eq!(run.status, RunStatus::Failed);
    assert!(run.detail.unwrap().contains("no simulator"));
}

#[tokio::test]
async fn check_that_is_broken_only_on_the_leader_fails_neither_the_run_nor_a_round() {
    let cluster = Cluster::start_with(3, 0, 1, |config| {
        let task_directory = config.task_directory.join(&config.name);
        fs::write(task_directory.join("check.sh"), "test ! -e broken && echo 100").unwrap();
        fs::write(task_directory.join("task.toml"), TASK_TEXT).unwrap();
        config.task_directory = task_directory;
    })
    .await;
    let break_leader =
        async || fs::write(cluster.configs[cluster.find_leader().await].task_directory.join("broken"), "");
    break_leader().await.unwrap();
    let run = cluster.start_run(2).await;
    cluster.wait_until_opened(1).await;
    break_leader().await.unwrap();
    assert_eq!(cluster.complete_round(1).await.status, RoundStatus::Published);
    assert_eq!(cluster.complete_round(2).await.status, RoundStatus::Published);
    assert!(cluster.wait_until_finished(run.run).await.has_succeeded());
}

#[tokio::test]
async fn fleet_check_needs_no_files_and_survives_absent_sites_false_evaluators_and_a_failover() {
    let mut cluster = Cluster::start_with_sites(5).await;
    let task_text = TASK_TEXT.split("[reference]").next().map(String::from);
    cluster.operator.start_run(RunParameters { task_text, ..Cluster::create_run_parameters(5) }, None).await.unwrap();
    for (number, false_value) in (1..).zip([0.0, 1e15, -1e15, 1e-38, f32::MAX]) {
        let round = cluster.wait_until_opened(number).await;
        for site_index in 0..3 {
            let mut tensors = cluster.create_tensors(site_index, &round).await;
            let mut values = tensors.get_tensor(Evaluator::TENSOR_NAME).unwrap().get_values().to_vec();
            if site_index == 0 {
                values.fill(false_value);
            }
            values[0] = find_evaluator_format();
            tensors.insert_vector(Evaluator::TENSOR_NAME, values);
            let bytes = tensors.to_bytes().into();
            cluster.sites[site_index].send_upload(&get_site_id(site_index), number, bytes, false).await.unwrap();
        }
        if number == 3 {
            cluster.stop_node(cluster.find_leader().await);
        }
        let round = cluster.wait_until_closed(number).await;
        assert!(round.candidate_score.is_some(), "{round:?}");
    }
    let manifest = cluster.operator.get_version(1).await.unwrap().manifest;
    assert_eq!((manifest.is_untrained, manifest.score, manifest.parent_score), (true, -1.0, Some(-1.0)));
}

/// Returns the format version that the first value of an evaluator must hold.
fn find_evaluator_format() -> f32 {
    let task = Task::parse_toml(TASK_TEXT).unwrap();
    let is_accepted = |&format: &f32| {
        let mut tensors = TensorMap::default();
        tensors.insert_vector(Evaluator::TENSOR_NAME, vec![format; Evaluator::count_values(&task)]);
        Evaluator::from_tensors(&tensors, &task).is_ok()
    };
    (1..=u8::MAX).map(f32::from).find(is_accepted).unwrap()
}

async fn wait_for_hanging_check(cluster: &Cluster) -> usize {
    wait_until("the leader runs the check", async || {
        let leader = cluster.find_leader().await;
        let phase = cluster.operator.get_node_health(cluster.get_address(leader)).await.ok()?.driver_phase;
        let is_hanging = cluster.directory.path().join("hanging").exists();
        (is_hanging && matches!(phase, Some(DriverPhase::Merging | DriverPhase::Checking))).then_some(leader)
    })
    .await
}

const HANGING_CHECK: &str = "touch hanging; while grep -q hanging behavior.sh; do sleep 0.1; done; echo 100";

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
        let outcome = cluster.operator.get_upload(&upload.receipt.site, 1).await.unwrap();
        assert_eq!((outcome.receipt, outcome.status), (upload.receipt, UploadStatus::Merged));
    }
    assert_eq!(cluster.complete_round(2).await.version, Some(2));
}

#[tokio::test]
async fn cancelling_a_run_abandons_its_merge_and_a_changed_task_starts_a_new_policy() {
    let cluster = Cluster::start_with_sites(1).await;
    let task_text = Some(format!("{TASK_TEXT}timeout_seconds = 3600"));
    let run = cluster
        .operator
        .start_run(RunParameters { task_text, ..Cluster::create_run_parameters(2) }, None)
        .await
        .unwrap();
    let round = cluster.wait_until_opened(1).await;
    cluster.set_check_behavior(HANGING_CHECK);
    cluster.send_upload(0, &round).await;
    wait_for_hanging_check(&cluster).await;
    assert_eq!(cluster.operator.cancel_run(run.run).await.unwrap().status, RunStatus::Cancelled);
    assert_eq!(
        cluster.operator.get_upload(&get_site_id(0), 1).await.unwrap().reason,
        Some(RejectionReason::RunFinished)
    );

    // This script keeps the word that the old check waits on, so only the cancellation can end that check.
    cluster.set_check_behavior("echo 5 # hanging");
    let task_text = Some(format!("{TASK_TEXT}[[observations]]\nname = 'speed'\nmin = -1.0\nmax = 1.0"));
    cluster.operator.start_run(RunParameters { task_text, ..Cluster::create_run_parameters(2) }, None).await.unwrap();
    let mut old_task_round = cluster.wait_until_opened(2).await;
    assert_eq!(cluster.operator.get_version(1).await.unwrap().manifest.kind, VersionKind::Initial);
    old_task_round.run = run.run;
    assert_eq!(cluster.send_upload(0, &old_task_round).await.reason, Some(RejectionReason::WrongTask));
}

#[tokio::test]
async fn long_poll_reports_liveness_returns_on_a_new_round_and_never_goes_back() {
    let cluster = Cluster::start_with_sites(2).await;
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
            let body =
                cluster.call_node(&cluster.operator, node_index, "GET", "/v1/sites", Default::default()).await.ok()?;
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
