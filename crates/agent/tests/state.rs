//! The agent's decisions against a cluster that misbehaves. The simulation crate covers one that only fails.

use std::time::{Duration, Instant};

use pessimist_agent::progress::{ProgressTracker, compute_training_budget};
use pessimist_agent::state::{AgentState, Step};
use pessimist_ledger::{Manifest, Round, RoundStatus, RoundTiming, SiteStatus, Version, VersionKind};
use pessimist_protocol::wire::SiteView;
use pessimist_site_store::Record;
use pessimist_types::{Hash, Receipt, Release, Upload, UploadStatus};

fn create_manifest(version: u64, parent: Option<&String>, epoch: u64) -> String {
    let parent = parent.map(|text| parse_version(text));
    let manifest = Manifest {
        format_version: 1,
        version,
        kind: VersionKind::Initial,
        epoch,
        parent_version: parent.as_ref().map(|parent| parent.manifest.version),
        parent_hash: parent.map(|parent| parent.hash),
        score: 1.0,
        ..Manifest::default()
    };
    serde_json::to_string(&manifest).unwrap()
}

fn parse_version(text: &str) -> Version {
    Version::parse_manifest(text.as_bytes()).unwrap()
}

fn create_chain(length: u64) -> Vec<String> {
    let mut chain = Vec::new();
    for version in 0..length {
        chain.push(create_manifest(version, chain.last(), 0));
    }
    chain
}

/// A view in which round `latest + 1` is open.
fn create_view(latest_manifest: &str) -> SiteView {
    let Version { hash, manifest } = parse_version(latest_manifest);
    let round = Round {
        missing_sites: None,
        round: manifest.version + 1,
        run: 1,
        index_in_run: 0,
        status: RoundStatus::Open,
        base_version: manifest.version,
        base_hash: hash,
        active_site_count: 1,
        quorum_size: 1,
        reported_count: 0,
        step_scale: 1.0,
        opened_at_ms: 0,
        quorum_at_ms: None,
        sealed_at_ms: None,
        closed_at_ms: None,
        version: None,
        candidate_score: None,
        reason: None,
        detail: None,
    };
    SiteView {
        revision: hash.to_string(),
        epoch: manifest.epoch,
        is_restoring: false,
        site_status: SiteStatus::Active,
        active_run: Some(1),
        round: Some(round),
        latest_version: Some(manifest.version),
        latest_hash: Some(hash),
        ..SiteView::default()
    }
}

fn create_upload(round: u64, status: UploadStatus) -> Upload {
    let (site, hash) = ("north".parse().unwrap(), Hash([4; 32]));
    let receipt = Receipt { site, round, hash, base_version: 0, size_bytes: 1, received_at_ms: 0, target_round: round };
    Upload { receipt, status, version: None, reason: None, detail: None, previous_round: None }
}

fn create_state(head: &str) -> AgentState {
    let mut state = AgentState::default();
    state.apply_record(&Record::Manifest(head.to_owned())).unwrap();
    state
}

fn decide_step(state: &mut AgentState, view: &SiteView) -> Step {
    if let Some(record) = state.observe_view(view).unwrap() {
        state.apply_record(&record).unwrap();
    }
    state.decide_step(view)
}

#[test]
fn older_or_changed_version_is_refused() {
    let chain = create_chain(3);
    let mut state = create_state(&chain[2]);
    assert!(state.observe_view(&create_view(&chain[1])).unwrap_err().contains("behind version 2"));
    let changed = chain[2].replace("\"score\":1.0", "\"score\":2.0");
    assert!(state.observe_view(&create_view(&changed)).unwrap_err().contains("differs"));
}

#[test]
fn chain_with_a_gap_or_a_changed_link_is_refused() {
    let chain = create_chain(4);
    let (state, view) = (create_state(&chain[0]), create_view(&chain[3]));
    assert_eq!(state.decide_step(&view), Step::FetchManifests { from: 1 });
    assert_eq!(state.verify_manifests(chain[1..].to_vec(), &view).unwrap().len(), 3);
    assert!(state.verify_manifests(chain[2..].to_vec(), &view).is_err());
    for index in 0..3 {
        let mut manifests = chain[1..].to_vec();
        manifests[index] = manifests[index].replace("\"score\":1.0", "\"score\":2.0");
        assert!(state.verify_manifests(manifests, &view).is_err(), "manifest {index}");
    }
}

#[test]
fn restore_may_fork_the_chain_only_under_higher_numbers() {
    let chain = create_chain(4);
    let mut state = create_state(&chain[3]);
    let restoring = SiteView { epoch: 7, is_restoring: true, round: None, ..create_view(&chain[1]) };
    assert_eq!(decide_step(&mut state, &restoring), Step::Wait);

    let reused = create_manifest(2, Some(&chain[1]), 7);
    assert_eq!(decide_step(&mut state, &create_view(&reused)), Step::Wait);
    assert!(state.verify_manifests(vec![reused.clone()], &create_view(&reused)).is_err());
    let skipped = create_manifest(900, Some(&chain[1]), 7);
    assert!(state.verify_manifests(vec![skipped.clone()], &create_view(&skipped)).is_ok());
}

#[test]
fn site_with_a_wiped_disk_does_not_repeat_its_round() {
    let chain = create_chain(2);
    let mut view = create_view(&chain[1]);
    assert_eq!(AgentState::default().decide_step(&view), Step::FetchManifests { from: 1 });
    assert!(matches!(decide_step(&mut create_state(&chain[1]), &view), Step::Train(_)));
    view.last_upload = Some(create_upload(2, UploadStatus::Pending));
    assert_eq!(decide_step(&mut create_state(&chain[1]), &view), Step::Wait);
}

#[test]
fn outbox_is_sent_first_and_earlier_receipts_are_followed_once_per_revision() {
    let chain = create_chain(2);
    let (mut state, mut view) = (create_state(&chain[1]), create_view(&chain[1]));
    state.apply_record(&Record::Upload(create_upload(1, UploadStatus::Pending))).unwrap();
    state.fill_outbox(2);
    assert_eq!(decide_step(&mut state, &view), Step::SendOutbox { round: 2 });
    view.last_upload = Some(create_upload(2, UploadStatus::Pending));
    assert_eq!(decide_step(&mut state, &view), Step::FollowUpload { round: 1 });
    state.finish_following(1);
    assert_eq!(decide_step(&mut state, &view), Step::Wait);
    view.revision.push('x');
    assert_eq!(decide_step(&mut state, &view), Step::FollowUpload { round: 1 });
}

#[test]
fn rollback_is_installed_but_an_older_release_is_not() {
    let chain = create_chain(3);
    let (mut state, mut view) = (create_state(&chain[2]), SiteView { round: None, ..create_view(&chain[2]) });
    let create_release = |release, version: u64| {
        let hash = parse_version(&chain[version as usize]).hash;
        Release { release, version, hash, released_at_ms: release, ..Release::default() }
    };
    state.apply_record(&Record::Release { release: create_release(2, 2), epoch: 0 }).unwrap();
    view.release = Some(create_release(1, 1));
    assert_eq!(decide_step(&mut state, &view), Step::Wait);
    view.release = Some(create_release(3, 1));
    assert_eq!(decide_step(&mut state, &view), Step::InstallRelease(create_release(3, 1)));
}

#[test]
fn late_upload_keeps_the_site_out_of_its_target_round_only_while_pending() {
    let chain = create_chain(2);
    let (mut state, mut view) = (create_state(&chain[1]), create_view(&chain[1]));
    let mut late_upload = create_upload(1, UploadStatus::Pending);
    late_upload.receipt.target_round = 2;
    view.last_upload = Some(late_upload.clone());
    assert_eq!(decide_step(&mut state, &view), Step::Wait);
    view.last_upload = Some(Upload { status: UploadStatus::Rejected, ..late_upload });
    assert!(matches!(decide_step(&mut state, &view), Step::Train(_)));
    view.last_upload = Some(create_upload(2, UploadStatus::Rejected));
    assert_eq!(decide_step(&mut state, &view), Step::Wait);
}

#[test]
fn withdrawal_precedes_the_outbox() {
    let chain = create_chain(2);
    let withdrawal = Release { release: 2, is_withdrawal: true, ..Release::default() };
    let (mut state, view) =
        (create_state(&chain[1]), SiteView { withdrawal: Some(withdrawal), ..create_view(&chain[1]) });
    state.fill_outbox(2);
    assert_eq!(decide_step(&mut state, &view), Step::InstallRelease(withdrawal));
    state.apply_record(&Record::Release { release: withdrawal, epoch: 0 }).unwrap();
    assert_eq!(decide_step(&mut state, &view), Step::SendOutbox { round: 2 });
}

#[test]
fn first_upload_is_estimated_from_its_bytes_even_if_it_is_abandoned() {
    let (mut tracker, start) = (ProgressTracker::default(), Instant::now());
    let get_time = |seconds| start + Duration::from_secs(seconds);
    let round = create_view(&create_chain(1)[0]).round.unwrap();
    tracker.start_cycle(&round, start);
    tracker.finish_phase(start);
    tracker.finish_phase(start);
    tracker.record_upload_progress(0.125, get_time(10));
    assert_eq!(tracker.estimate_progress(get_time(10)).unwrap().remaining_ms, Some(70_000));
    tracker.abandon_cycle();
    tracker.start_cycle(&Round { round: 4, ..round }, get_time(10));
    assert_eq!(tracker.estimate_progress(get_time(10)).unwrap().remaining_ms, Some(80_000));
}

#[test]
fn training_is_limited_only_once_the_site_is_late() {
    let view = create_view(&create_chain(1)[0]);
    let (round, timing) =
        (view.round.clone().unwrap(), RoundTiming { grace_percent: 50, min_grace_ms: 10, ..Default::default() });
    for (number, status, opened_at_ms, quorum_at_ms, expected_ms) in [
        (1, RoundStatus::Open, 0, None, None),
        (1, RoundStatus::Open, 0, Some(0), None),
        (1, RoundStatus::Open, 0, Some(1000), Some(2510)),
        (1, RoundStatus::Sealed, 0, Some(1000), None),
        (3, RoundStatus::Open, 8000, None, Some(7510)),
    ] {
        let current = Round { round: number, status, opened_at_ms, quorum_at_ms, ..round.clone() };
        let budget = compute_training_budget(Some(&SiteView { round: Some(current), ..view.clone() }), &round, &timing);
        assert_eq!(budget, expected_ms.map(Duration::from_millis), "round {number}, {status:?}");
    }
}

#[test]
fn withheld_release_is_not_installed() {
    let chain = create_chain(2);
    let (state, release) = (create_state(&chain[1]), Release { release: 1, version: 1, ..Release::default() });
    let mut view = SiteView { release: Some(release), round: None, ..create_view(&chain[1]) };
    assert_eq!(state.decide_step(&view), Step::InstallRelease(release));
    view.is_release_withheld = true;
    assert_eq!(state.decide_step(&view), Step::Wait);
}

#[test]
fn first_cycle_is_hung_only_while_its_local_work_uses_no_cpu() {
    let (mut tracker, start) = (ProgressTracker::default(), Instant::now());
    let get_time = |seconds| start + Duration::from_secs(seconds);
    tracker.start_cycle(&create_view(&create_chain(1)[0]).round.unwrap(), start);
    assert!(tracker.estimate_progress(get_time(100)).is_some(), "a slow download counts as hung");
    tracker.start_local_work(get_time(100));
    for (seconds, cpu_time_ms, is_reported) in
        [(115, 0, true), (130, 30, true), (145, 31, true), (160, 32, false), (175, 60, true)]
    {
        tracker.record_cpu_time(Duration::from_millis(cpu_time_ms), get_time(seconds));
        assert_eq!(tracker.estimate_progress(get_time(seconds)).is_some(), is_reported, "after {seconds} s");
    }
}

#[test]
fn late_upload_reports_no_round_that_may_never_have_opened() {
    let (mut state, mut late_upload) = (AgentState::default(), create_upload(1, UploadStatus::Rejected));
    late_upload.receipt.target_round = 2;
    state.apply_record(&Record::Upload(late_upload)).unwrap();
    assert_eq!(state.get_history().round, 1);
}

#[test]
fn poll_wait_grows_with_the_fleet_and_stays_within_half_of_the_liveness_timeout() {
    let (round, timing) = (create_view(&create_chain(1)[0]).round.unwrap(), RoundTiming::default());
    for (active_site_count, expected_wait_ms, expected_timeout_ms) in
        [(120, 400, 10_000), (15_000, 3000, 10_000), (40_000, 8000, 16_000), (200_000, 10_000, 20_000)]
    {
        let (mut tracker, now) = (ProgressTracker::default(), Instant::now());
        tracker.start_cycle(&Round { active_site_count, ..round.clone() }, now);
        assert_eq!(tracker.compute_poll_wait_ms(&timing, now), expected_wait_ms);
        assert_eq!(timing.compute_liveness_timeout_ms(active_site_count), expected_timeout_ms);
    }
}
