//! Runs during an outage of the archive, and recoveries from that archive.

use super::*;

impl Harness {
    /// The archive has at least `archived`.
    fn begin_outage(&mut self, archived: &Self) {
        self.apply_recovery(RecoveryCommand::BeginArchiveOutage(archived.store.summarize_archived_state().unwrap()));
    }

    fn confirm_witnesses(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let decision_index = self.get_state().chain.index;
        let decision_indexes = indexes.into_iter().map(|index| (get_site_id(index), decision_index)).collect();
        self.apply_recovery(RecoveryCommand::ConfirmOutageWitnesses { decision_indexes });
    }

    fn lacks_witnesses(&self) -> bool {
        self.store.lacks_outage_witnesses().unwrap()
    }

    fn create_experiment(&self) -> Command {
        let trigger = RunTrigger::Experiment { request_id: "experiment".into(), name: "experiment".into() };
        Command::StartRun { trigger, spec: create_spec("task", 1), finish_by_ms: None, now_ms: self.now_ms }
    }

    /// Returns the next version after an unforced recovery from this archive, if `copies` suffice to end it.
    fn recover_next_version(&self, copies: &[SiteCopy]) -> Option<u64> {
        self.recover_in_epoch(1, copies)
    }

    fn recover_in_epoch(&self, epoch: u64, copies: &[SiteCopy]) -> Option<u64> {
        let is_complete = self.store.find_incompleteness(epoch, false).unwrap().is_none();
        let source = if is_complete { SourceKind::SealedArchive } else { SourceKind::Backup };
        let mut ledger = self.clone();
        ledger.apply_recovery(RecoveryCommand::Start {
            epoch,
            wait_ms: WAIT_MS,
            source,
            now_ms: 0,
            rule_revision: RECOVERY_RULE_REVISION,
        });
        ledger.return_copies(copies, true);
        ledger.apply_command(Command::Recovery(RecoveryCommand::Finish { force: false, now_ms: 0 })).ok()?;
        Some(ledger.get_state().next_version)
    }
}

fn list_members(set: usize) -> impl Iterator<Item = usize> + Clone {
    (0..5).filter(move |index| set >> index & 1 == 1)
}

/// Tries each set of witnesses with each set of reporting sites, and each end of the archive around a change that was
/// in the log when the archive failed.
#[test]
fn no_recovery_from_an_unreachable_archive_uses_a_published_number_again() {
    let mut archived = create_backup();
    (3..5).for_each(|index| archived.enrol_site(index, &format!("key {index}")));
    let changes: [fn(&mut Harness); 5] = [
        |_| {},
        |ledger| (0..3).for_each(|index| ledger.set_site_status(index, SiteStatus::Suspended)),
        |ledger| (0..2).for_each(|index| ledger.set_site_status(index, SiteStatus::Revoked)),
        |ledger| ledger.release_version(1),
        |ledger| _ = ledger.apply_valid(ledger.create_start(create_spec("other task", 1))),
    ];
    let mut recovery_count = 0;
    for (change_index, apply_change) in changes.into_iter().enumerate() {
        let mut changed = archived.clone();
        apply_change(&mut changed);
        let is_enrolled = |index: &usize| get_site(&changed, *index).status.receives_releases();
        for witness_set in 0..32 {
            let (mut lost, witnesses) = (changed.clone(), list_members(witness_set).filter(is_enrolled));
            lost.begin_outage(&archived);
            if lost.get_state().active_run.is_none() {
                lost.apply_valid(lost.create_start(create_spec("other task", 1)));
            }
            let mut copies = poll_sites(&archived, 0..5);
            witnesses.clone().for_each(|index| copies[index] = poll_ledger(&lost, index));
            lost.confirm_witnesses(witnesses.clone());
            lost.prepare_run();
            let has_published = lost.get_state().latest_version == Some(3);
            assert!(has_published || witnesses.clone().count() < 5, "change {change_index}");
            assert!(change_index > 0 || has_published == (witnesses.count() >= 3), "witnesses {witness_set:05b}");
            // A site that does not report has seen the version.
            for (archive, reporting_set) in (0..31).flat_map(|set| [(&archived, set), (&changed, set)]) {
                let has_silent_site = list_members(!reporting_set).any(|index| is_enrolled(&index));
                if has_published && has_silent_site {
                    let copies = Vec::from_iter(list_members(reporting_set).map(|index| copies[index].clone()));
                    let Some(next_version) = archive.recover_next_version(&copies) else { continue };
                    assert!(next_version > 3, "change {change_index}, sets {witness_set:05b} and {reporting_set:05b}");
                    recovery_count += 1;
                }
            }
        }
    }
    assert!(recovery_count > 1000, "{recovery_count}");
}

#[test]
fn run_without_the_suspended_sites_waits_for_witnesses_until_the_quorum_timeout() {
    let archived = create_backup();
    let mut ledger = archived.clone();
    ledger.begin_outage(&archived);
    // These sites have only what the archive may have too.
    ledger.confirm_witnesses(0..3);
    (0..2).for_each(|index| ledger.set_site_status(index, SiteStatus::Suspended));
    ledger.start_run("task", 1);
    ledger.enrol_site(3, "key 3");
    ledger.confirm_witnesses([2, 3]);
    ledger.confirm_witnesses([2]);
    ledger.assert_outdated(ledger.create_open());

    let mut planner = Planner::default();
    let mut plan_action = |now_ms| {
        planner.plan_next_action(&ledger.store, &PlannerInput { now_ms, activity: &Default::default() }).unwrap()
    };
    let Action::Wait { until_ms: Some(until_ms) } = plan_action(ledger.now_ms) else { panic!("expected a timeout") };
    let Action::Propose(Command::FinishRun { status, detail, .. }) = plan_action(until_ms) else {
        panic!("expected the end of the run")
    };
    assert!(status == RunStatus::Failed && detail.unwrap().contains("archive"));

    let mut returned = ledger.clone();
    returned.apply_recovery(RecoveryCommand::EndArchiveOutage);
    assert!(!returned.lacks_witnesses() && !ledger.start_recovery(1).lacks_witnesses());
    ledger.confirm_witnesses([0]);
    ledger.prepare_run();
    ledger.open_round();
}

#[test]
fn outage_needs_no_witness_if_the_archive_has_the_run_or_no_site() {
    let (mut active, mut experimented) = (create_backup(), create_backup());
    active.start_run("task", 2);
    experimented.apply_valid(experimented.create_experiment());
    experimented.finish_run(RunStatus::Cancelled);
    for mut ledger in [active, experimented, Harness::with_sites(0)] {
        ledger.begin_outage(&ledger.clone());
        assert!(!ledger.lacks_witnesses());
    }
}

#[test]
fn every_site_must_confirm_if_the_archive_may_have_none() {
    let mut ledger = create_backup();
    ledger.begin_outage(&Harness::with_sites(0));
    ledger.release_version(1);
    ledger.confirm_witnesses(0..2);
    assert!(ledger.lacks_witnesses());
    ledger.confirm_witnesses([2]);
    assert!(!ledger.lacks_witnesses());
}

#[test]
fn experiment_starts_only_with_witnesses() {
    let mut ledger = create_backup();
    ledger.begin_outage(&ledger.clone());
    ledger.assert_outdated(ledger.create_experiment());
    ledger.apply_recovery(RecoveryCommand::AnnounceExperiment);
    ledger.confirm_witnesses(0..2);
    ledger.apply_valid(ledger.create_experiment());
}

#[test]
fn experiment_that_starts_as_the_archive_fails_keeps_its_version_number() {
    let (earlier, mut announced) = (create_backup(), create_backup());
    announced.apply_recovery(RecoveryCommand::AnnounceExperiment);
    assert!(announced.recover_next_version(&poll_sites(&earlier, 0..2)).unwrap() > 3);

    // If the archive lacks the announcement, it is applied only with the outage.
    announced.begin_outage(&earlier);
    announced.assert_outdated(announced.create_experiment());
    let copies = [poll_ledger(&earlier, 0), poll_ledger(&announced, 1)];
    announced.confirm_witnesses(1..3);
    announced.apply_valid(announced.create_experiment());
    assert_eq!(announced.get_state().latest_version, Some(3));
    assert!(earlier.recover_next_version(&copies).unwrap() > 3);
}

#[test]
fn announcement_ends_with_the_next_run_and_is_void_during_one() {
    for is_during_run in [false, true] {
        let mut ledger = create_backup();
        ledger.apply_recovery(RecoveryCommand::AnnounceExperiment);
        ledger.start_run("task", 1);
        if is_during_run {
            ledger.apply_recovery(RecoveryCommand::AnnounceExperiment);
        }
        ledger.finish_run(RunStatus::Cancelled);
        assert_eq!(ledger.store.summarize_archived_state().unwrap().publishing_runs, []);
        ledger.assert_outdated(ledger.create_experiment());
        ledger.apply_recovery(RecoveryCommand::AnnounceExperiment);
        ledger.apply_valid(ledger.create_experiment());
    }
}

#[test]
fn numbers_skip_if_another_recovery_has_followed_the_archive() {
    // A report to a recovery stores no decision, so the sites return the same in both cases.
    let archive = create_backup();
    let copies = poll_sites(&archive, 0..2);
    assert_eq!(archive.recover_in_epoch(1, &copies), Some(3));
    assert!(archive.recover_in_epoch(2, &copies).unwrap() > 2 * EPOCH_STRIDE);
    assert_eq!(archive.recover_in_epoch(2, &poll_sites(&archive, 0..3)), Some(3));
}

#[test]
fn numbers_skip_if_the_archive_ends_before_the_upgrade_that_demands_witnesses() {
    let mut archive = Harness::with_version_1(0);
    archive.apply_valid(crate::upgrade::create_upgrade(5));
    (0..3).for_each(|index| archive.enrol_site(index, &format!("key {index}")));
    archive.complete_fleet_run(&[101.0, 102.0]);
    assert!(archive.recover_next_version(&poll_sites(&archive, 0..2)).unwrap() > EPOCH_STRIDE);
    assert_eq!(archive.recover_next_version(&poll_sites(&archive, 0..3)), Some(3));
}

#[test]
fn recovery_that_resumes_as_the_archive_fails_needs_witnesses() {
    let backup = create_backup();
    let mut restoring = backup.start_recovery(1);
    restoring.begin_outage(&restoring.clone());
    assert!(!restoring.lacks_witnesses());

    let archived = backup.recover_with(1, &poll_sites(&backup, 0..3));
    let (mut ledger, head) = (archived.clone(), backup.get_state().chain);
    ledger.apply_recovery(RecoveryCommand::Reopen { head: ChainHead { index: head.index + 1, ..head }, now_ms: 0 });
    assert!(ledger.get_state().restore.is_some());
    ledger.begin_outage(&archived);
    assert!(ledger.lacks_witnesses());
}

#[test]
fn epoch_that_has_not_reached_its_complete_archive_needs_witnesses() {
    let archive = create_backup();
    assert_eq!(archive.store.find_incompleteness(2, true).unwrap(), None);
    let (mut ledger, source) = (archive.clone(), SourceKind::SealedArchive);
    ledger.apply_recovery(RecoveryCommand::Start {
        epoch: 1,
        wait_ms: WAIT_MS,
        source,
        now_ms: 0,
        rule_revision: RECOVERY_RULE_REVISION,
    });
    ledger.begin_outage(&archive);
    ledger.confirm_witnesses(0..3);
    ledger.return_copies(&poll_sites(&archive, 1..3), true);
    ledger.finish_recovery(false);
    ledger.start_run("task", 1);
    ledger.confirm_witnesses([2]);
    assert!(ledger.lacks_witnesses());
    ledger.confirm_witnesses([0]);
    assert!(!ledger.lacks_witnesses());
}
