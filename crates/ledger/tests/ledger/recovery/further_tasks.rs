//! Several tasks in one ledger: their isolation, and their recovery from one chain.

use pessimist_types::Hash;

use super::*;

const CHILLER: &str = "chiller";
const CHILLER_SITES: [usize; 3] = [10, 11, 12];

fn create_chiller(ledger: &mut Harness) {
    ledger.apply_valid(Command::Task(TaskCommand::Create { name: CHILLER.into() }));
    ledger.select_task(CHILLER).apply_valid(Command::RegisterSites { sites: CHILLER_SITES.map(get_site_id).into() });
}

fn complete_chiller_run(ledger: &mut Harness, scores: &[f64]) {
    let mut chiller = ledger.select_task(CHILLER);
    chiller.start_run(CHILLER, scores.len() as u32);
    chiller.open_round();
    scores.iter().for_each(|&score| chiller.complete_round(CHILLER_SITES, score));
}

fn withdraw_chiller_release(ledger: &mut Harness) {
    let mut chiller = ledger.select_task(CHILLER);
    chiller.apply_valid(Command::WithdrawRelease { release: chiller.get_state().last_release + 1, now_ms: u64::MAX });
}

fn poll_chillers(ledger: &Harness) -> [SiteCopy; 3] {
    let state = ledger.store.select_task(TaskId::from_name(CHILLER)).get_state().unwrap();
    CHILLER_SITES.map(get_site_id).map(|site| SiteCopy {
        key_hash: Hash::default(),
        entries: ledger.store.list_witnessed_entries(&site).unwrap(),
        history: SiteHistory { version: state.latest_version, round: state.last_round, release: state.last_release },
        site,
        ..poll_ledger(ledger, 0)
    })
}

fn adopt_chiller_model(ledger: &mut Harness) {
    let mut chiller = ledger.select_task(CHILLER);
    let Manifest { version, model_hash, .. } = chiller.store.get_latest_version().unwrap().unwrap().manifest;
    let model = Blob { hash: model_hash, ..create_blob("") };
    chiller.apply_valid(Command::Recovery(RecoveryCommand::AdoptModel { version, model }));
}

#[test]
fn interleaved_runs_have_their_own_numbers_quorums_and_releases() {
    let mut ledger = create_backup();
    create_chiller(&mut ledger);
    ledger.start_run("task", 1);
    ledger.open_round();
    ledger.record_uploads([0]);
    let first_state = ledger.get_state();

    complete_chiller_run(&mut ledger, &[101.0, 102.0, 103.0]);
    withdraw_chiller_release(&mut ledger);
    let state = ledger.select_task(CHILLER).get_state();
    assert_eq!((state.last_run, state.last_round, state.latest_version, state.active_site_count), (1, 3, Some(3), 3));
    assert!(state.release_held && state.chain.index > first_state.chain.index);
    assert_eq!(ledger.get_state(), LedgerState { chain: state.chain, ..first_state });

    let upload = ledger.create_upload(ledger.create_header(CHILLER_SITES[0], 3));
    assert_eq!(ledger.apply_invalid(upload), CommandError::UnknownSite(get_site_id(CHILLER_SITES[0])));
    ledger.complete_round([1], 103.0);
    assert_eq!((ledger.get_released_version(), ledger.select_task(CHILLER).get_released_version()), (Some(3), None));
    assert_eq!(list_ledger_violations(&ledger.store).unwrap(), [""; 0]);
}

#[test]
fn merge_state_that_two_tasks_share_stays_live() {
    let mut ledger = create_backup();
    create_chiller(&mut ledger);
    complete_chiller_run(&mut ledger, &[101.0, 102.0, 103.0]);
    assert!(ledger.store.get_blob(ledger.get_state().merge_state.unwrap()).unwrap().is_some());
}

#[test]
fn site_changes_its_task_only_until_it_has_enrolled() {
    let mut ledger = create_backup();
    create_chiller(&mut ledger);
    let create_invitation = |index, text| Command::InviteSite {
        site: get_site_id(index),
        token: EnrolmentToken { hash: hash_text(text), expires_at_ms: u64::MAX },
    };
    let error = ledger.select_task(CHILLER).apply_invalid(create_invitation(0, "taken"));
    assert!(error.to_string().contains("belongs to task"), "{error}");
    ledger.apply_invalid(Command::RegisterSites { sites: [20, 10].map(get_site_id).into() });

    ledger.apply_valid(create_invitation(20, "mistaken"));
    ledger.select_task(CHILLER).apply_valid(create_invitation(20, "corrected"));
    let create_enrolment = |text| Command::EnrolSite {
        site: get_site_id(20),
        token_hash: hash_text(text),
        certificate: SiteCertificate { key_hash: hash_text("key"), expires_at_ms: u64::MAX },
        now_ms: 0,
    };
    assert_eq!(ledger.apply_invalid(create_enrolment("mistaken")), CommandError::TokenInvalid);
    ledger.apply_valid(create_enrolment("corrected"));
    assert_eq!(
        (ledger.get_state().active_site_count, ledger.select_task(CHILLER).get_state().active_site_count),
        (3, 4)
    );
}

#[test]
fn only_a_task_without_history_can_be_removed() {
    let mut ledger = create_backup();
    create_chiller(&mut ledger);
    ledger.apply_valid(Command::Task(TaskCommand::Create { name: "typo".into() }));
    ledger.select_task("typo").apply_valid(Command::SetReleaseHold { held: true });
    ledger.apply_valid(Command::Task(TaskCommand::Remove { name: "typo".into() }));
    ledger.select_task("typo").assert_outdated(Command::SetReleaseHold { held: true });
    ledger.apply_invalid(Command::Task(TaskCommand::Remove { name: CHILLER.into() }));
    assert_eq!(ledger.store.list_task_ids().unwrap(), [TaskId::FIRST, TaskId::from_name(CHILLER)]);
    assert_eq!(list_ledger_violations(&ledger.store).unwrap(), [""; 0]);
}

#[test]
fn task_that_is_newer_than_the_backup_returns_whole() {
    let backup = create_backup();
    let mut lost = backup.clone();
    create_chiller(&mut lost);
    complete_chiller_run(&mut lost, &[101.0, 102.0, 103.0]);
    let chillers = poll_chillers(&lost);

    let mut ledger = backup.start_recovery(1);
    ledger.return_copies(&poll_sites(&lost, 0..3), true);
    ledger.return_copies(&chillers[..1], false);
    // Four of six sites have reported, but the lost cluster could still close the chillers' rounds.
    assert!(!ledger.store.assess_recovery().unwrap().unwrap().has_majority);
    ledger.return_copies(&chillers[1..], false);
    adopt_chiller_model(&mut ledger);
    ledger.finish_recovery(false);

    let (chiller, lost_chiller) = (ledger.select_task(CHILLER), lost.select_task(CHILLER));
    assert_eq!(chiller.store.list_versions(0, 9), lost_chiller.store.list_versions(0, 9));
    assert_eq!(chiller.store.get_release(), lost_chiller.store.get_release());
    assert!(chiller.store.is_release_withheld().unwrap());
    complete_chiller_run(&mut ledger, &[104.0]);
    let state = ledger.select_task(CHILLER).get_state();
    assert_eq!((state.latest_version, state.last_round, state.hold_reason), (Some(4), 4, Some(HoldReason::Restore)));
    assert_eq!((ledger.get_state().next_version, ledger.get_state().active_site_count), (3, 3));
}

#[test]
fn late_withdrawal_and_revocation_apply_to_their_own_task() {
    let mut backup = create_backup();
    create_chiller(&mut backup);
    complete_chiller_run(&mut backup, &[101.0]);
    let mut lost = backup.clone();
    withdraw_chiller_release(&mut lost);
    lost.select_task(CHILLER).set_site_status(CHILLER_SITES[0], SiteStatus::Revoked);

    let mut ledger = backup.start_recovery(1);
    ledger.return_copies(&[&poll_sites(&backup, 0..3), &poll_chillers(&backup)[..2]].concat(), false);
    ledger.finish_recovery(false);
    ledger.return_copies(&poll_chillers(&lost)[2..], false);
    assert_eq!(ledger.get_released_version(), Some(2));
    let chiller = ledger.select_task(CHILLER);
    assert_eq!((chiller.get_released_version(), chiller.get_state().active_site_count), (None, 2));
    assert!(chiller.get_state().next_version >= EPOCH_STRIDE);
    assert_eq!(list_ledger_violations(&ledger.store).unwrap(), [""; 0]);
}

#[test]
fn task_that_a_recovery_may_have_lost_uses_no_number_again() {
    let backup = create_backup();
    let mut ledger = backup.recover_with(1, &poll_sites(&backup, 0..2));
    create_chiller(&mut ledger);
    complete_chiller_run(&mut ledger, &[101.0]);
    assert_eq!(ledger.select_task(CHILLER).get_released_version(), Some(EPOCH_STRIDE + 1));
    assert_eq!(list_ledger_violations(&ledger.store).unwrap(), [""; 0]);
}

/// See journal/bugs/open/bug-sites-keep-other-tasks-decisions.md.
#[test]
#[should_panic(expected = "a site of the first task can read")]
fn decision_records_hide_other_tasks() {
    let mut ledger = create_backup();
    create_chiller(&mut ledger);
    complete_chiller_run(&mut ledger, &[101.0]);
    let manifest = ledger.select_task(CHILLER).store.get_manifest_bytes(1).unwrap().unwrap();
    let has_manifest = poll_ledger(&ledger, 0).records.concat().windows(manifest.len()).any(|bytes| bytes == manifest);
    assert!(!has_manifest, "a site of the first task can read the chiller's manifest");
}

#[test]
fn task_that_was_removed_after_the_backup_stays_removed() {
    let mut backup = create_backup();
    backup.apply_valid(Command::Task(TaskCommand::Create { name: CHILLER.into() }));
    let token = EnrolmentToken { hash: hash_text("token"), expires_at_ms: u64::MAX };
    backup.select_task(CHILLER).apply_valid(Command::InviteSite { site: get_site_id(10), token });
    let mut lost = backup.clone();
    lost.apply_valid(Command::Task(TaskCommand::Remove { name: CHILLER.into() }));
    assert_eq!(backup.recover_with(1, &poll_sites(&lost, 0..3)).store.list_task_ids().unwrap(), [TaskId::FIRST]);
}
