//! The chain of decisions, and recovery from it. The node's verification of signatures is tested with real processes.

mod archive_outage;
mod disks;
mod earlier_releases;
mod further_tasks;
mod lost_releases;
mod lost_uploads;
mod scenarios;
mod site_changes;

use pessimist_ledger::*;
use pessimist_types::{Hash, RejectionReason, Release, SiteId};

use crate::harness::*;

const WAIT_MS: u64 = 60_000;

/// What a site keeps after a poll.
#[derive(Clone)]
struct SiteCopy {
    site: SiteId,
    key_hash: Hash,
    head: ChainHead,
    records: Vec<Vec<u8>>,
    entries: Vec<RegistryEntry>,
    history: SiteHistory,
}

fn list_records(ledger: &Harness) -> Vec<Vec<u8>> {
    let mut records = Vec::new();
    while (records.len() as u64) < ledger.get_state().chain.records.count {
        records.extend(ledger.store.list_decision_records(records.len() as u64).unwrap());
    }
    records
}

fn get_site(ledger: &Harness, index: usize) -> Site {
    ledger.store.get_site(&get_site_id(index)).unwrap().unwrap()
}

fn poll_ledger(ledger: &Harness, index: usize) -> SiteCopy {
    let (state, site) = (ledger.get_state(), get_site(ledger, index));
    SiteCopy {
        key_hash: site.certificate.map(|certificate| certificate.key_hash).unwrap_or_default(),
        head: state.chain,
        records: list_records(ledger),
        entries: ledger.store.list_witnessed_entries(&site.id).unwrap(),
        history: SiteHistory { version: state.latest_version, round: state.last_round, release: state.last_release },
        site: site.id,
    }
}

fn poll_sites(ledger: &Harness, indexes: impl IntoIterator<Item = usize>) -> Vec<SiteCopy> {
    indexes.into_iter().map(|index| poll_ledger(ledger, index)).collect()
}

impl Harness {
    #[track_caller]
    fn apply_recovery(&mut self, command: RecoveryCommand) {
        self.apply_valid(Command::Recovery(command));
    }

    /// Returns a recovery from this ledger as a backup.
    pub fn start_recovery(&self, epoch: u64) -> Self {
        let mut ledger = self.clone();
        ledger.apply_recovery(RecoveryCommand::Start {
            epoch,
            wait_ms: WAIT_MS,
            source: SourceKind::Backup,
            now_ms: self.now_ms,
            rule_revision: RECOVERY_RULE_REVISION,
        });
        ledger
    }

    fn offer_records(&mut self, copy: &SiteCopy) -> Result<Response, CommandError> {
        let generation = decode_value::<DecisionRecord>(copy.records.last().unwrap()).unwrap().generation;
        let (rank, now_ms) = (ChainRank::Signed(generation, copy.records.len() as u64), self.now_ms);
        let mut offer_page = |page: &[Vec<u8>]| {
            self.apply_command(Command::Recovery(RecoveryCommand::OfferRecords {
                records: page.to_vec(),
                rank,
                now_ms,
            }))
        };
        copy.records.chunks(3).try_fold(Response::Done, |_, page| offer_page(page))
    }

    pub fn return_records(&mut self, lost: &Self) {
        let (records, chain) = (list_records(lost), lost.get_state().chain);
        let rank = ChainRank::Signed(chain.generation, chain.records.count);
        self.apply_recovery(RecoveryCommand::OfferRecords { records, rank, now_ms: self.now_ms });
    }

    /// Each site also returns the model of the last version that it has seen, if `has_models`.
    fn return_copies(&mut self, copies: &[SiteCopy], has_models: bool) {
        for copy in copies {
            self.offer_records(copy).unwrap();
            let SiteCopy { site, key_hash, head, entries, history, .. } = copy.clone();
            self.apply_recovery(RecoveryCommand::OfferRegistry { head, entries, now_ms: self.now_ms });
            let latest =
                history.version.filter(|_| has_models).and_then(|version| self.store.get_version(version).unwrap());
            if let Some(Version { manifest, .. }) = latest {
                let model = Blob { hash: manifest.model_hash, ..create_blob("") };
                self.apply_recovery(RecoveryCommand::AdoptModel { version: manifest.version, model });
            }
            self.apply_recovery(RecoveryCommand::ReportSite { site, key_hash, history, outcomes: Vec::new() });
        }
    }

    pub fn finish_recovery(&mut self, force: bool) {
        self.apply_recovery(RecoveryCommand::Finish { force, now_ms: self.now_ms });
        assert_eq!(list_ledger_violations(&self.store).unwrap(), [""; 0]);
    }

    fn recover_with(&self, epoch: u64, copies: &[SiteCopy]) -> Self {
        let mut ledger = self.start_recovery(epoch);
        ledger.return_copies(copies, true);
        ledger.finish_recovery(false);
        ledger
    }

    fn complete_fleet_run(&mut self, scores: &[f64]) {
        let sites = self.store.list_sites(None, usize::MAX).unwrap();
        let indexes = Vec::from_iter((0..sites.len()).filter(|&index| sites[index].status == SiteStatus::Active));
        self.now_ms += 1000;
        self.start_run("task", scores.len() as u32);
        self.open_round();
        scores.iter().for_each(|&score| self.complete_round(indexes.clone(), score));
    }

    fn withdraw_release(&mut self) -> Release {
        self.now_ms += 1000;
        let command = Command::WithdrawRelease { release: self.get_state().last_release + 1, now_ms: self.now_ms };
        let Response::Release(release) = self.apply_valid(command) else { panic!("expected a release") };
        release
    }

    fn release_version(&mut self, version: u64) {
        self.now_ms += 1000;
        let release = self.get_state().last_release + 1;
        self.apply_valid(Command::ReleaseVersion { release, version, now_ms: self.now_ms });
    }

    fn roll_back_release(&mut self) {
        let (release, target) =
            (self.get_state().last_release + 1, self.store.list_rollback_targets(1).unwrap()[0].release);
        self.apply_valid(Command::RollBackRelease { release, target, now_ms: self.now_ms });
    }

    fn enrol_site(&mut self, index: usize, key: &str) {
        let (site, token_hash) = (get_site_id(index), hash_text(&format!("token of {key}")));
        let token = EnrolmentToken { hash: token_hash, expires_at_ms: u64::MAX };
        self.apply_valid(Command::InviteSite { site: site.clone(), token });
        let certificate = SiteCertificate { key_hash: hash_text(key), expires_at_ms: u64::MAX };
        self.apply_valid(Command::EnrolSite { site, token_hash, certificate, now_ms: self.now_ms });
    }

    fn list_releases(&self) -> Vec<Release> {
        self.store.list_releases(None, usize::MAX).unwrap()
    }

    fn list_versions(&self) -> Vec<Version> {
        self.store.list_versions(0, usize::MAX).unwrap()
    }

    fn plan_recovery(&self, planner: &mut Planner, now_ms: u64) -> Action {
        planner.plan_next_action(&self.store, &PlannerInput { now_ms, activity: &Default::default() }).unwrap()
    }
}

/// Three sites, and version 2 as release 1.
fn create_backup() -> Harness {
    let mut ledger = Harness::with_sites(0);
    (0..3).for_each(|index| ledger.enrol_site(index, &format!("key {index}")));
    ledger.complete_fleet_run(&[101.0, 102.0]);
    ledger
}

fn create_schedule(task_text: &str) -> Schedule {
    let (start_time, time_zone) = ("03:00".into(), "UTC".into());
    Schedule { start_time, finish_by_time: None, time_zone, effective_from_ms: 0, spec: create_spec(task_text, 2) }
}

#[test]
fn every_kind_of_decision_returns_and_numbers_continue() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.complete_fleet_run(&[103.0, 104.0]);
    lost.enrol_site(3, "key 3");
    lost.enrol_site(1, "new key");
    lost.set_site_status(0, SiteStatus::Revoked);
    lost.set_site_status(3, SiteStatus::Suspended);
    lost.roll_back_release();
    lost.apply_valid(Command::RevokeIdentity { identity: "node c".into() });
    lost.apply_valid(Command::SetSchedule { schedule: Some(create_schedule("later task")) });

    let mut ledger = backup.recover_with(1, &poll_sites(&lost, 1..4));
    assert_eq!((ledger.list_versions(), ledger.list_releases()), (lost.list_versions(), lost.list_releases()));
    assert_eq!(ledger.store.list_runs(None, 9), lost.store.list_runs(None, 9));
    assert_eq!(ledger.store.get_schedule(), lost.store.get_schedule());
    assert_eq!(ledger.store.list_revoked_identities().unwrap(), ["node c"]);
    let list_sites =
        |ledger| [0, 1, 2, 3].map(|index| get_site(ledger, index)).map(|site| (site.status, site.certificate));
    assert_eq!(list_sites(&ledger), list_sites(&lost));
    assert_eq!((ledger.get_state().hold_reason, ledger.get_state().active_site_count), (Some(HoldReason::Restore), 2));
    assert!(ledger.store.is_release_withheld().unwrap());
    ledger.complete_fleet_run(&[105.0]);
    assert_eq!((ledger.get_state().latest_version, ledger.get_state().last_round), (Some(5), 5));
}

#[test]
fn round_that_was_open_is_cancelled_and_its_number_stays_used() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.start_run("task", 5);
    lost.open_round();
    lost.complete_round(0..3, 103.0);
    for backup in [&backup, &lost] {
        let mut ledger = backup.recover_with(1, &poll_sites(&lost, 0..3));
        assert_eq!((ledger.get_last_run().run, ledger.get_last_run().status), (2, RunStatus::Cancelled));
        ledger.complete_fleet_run(&[104.0]);
        assert_eq!((ledger.get_state().latest_version, ledger.get_state().last_round), (Some(4), 5));
    }
}

#[test]
fn pending_upload_gets_the_outcome_that_its_site_was_told() {
    let mut backup = create_backup();
    backup.start_run("task", 1);
    backup.open_round();
    backup.record_uploads(0..2);
    let mut lost = backup.clone();
    lost.complete_round([2], 103.0);
    let (mut ledger, copies) = (backup.start_recovery(1), poll_sites(&lost, 0..3));
    ledger.return_copies(&copies, true);
    let SiteCopy { site, key_hash, history, .. } = copies[0].clone();
    let outcomes = Vec::from([0, 1].map(|index| lost.store.get_upload(&get_site_id(index), 3).unwrap().unwrap()));
    ledger.apply_recovery(RecoveryCommand::ReportSite { site, key_hash, history, outcomes });
    ledger.finish_recovery(false);
    assert_eq!([0, 1].map(|site| ledger.get_outcome(site, 3)), [Some(Ok(3)), Some(Err(RejectionReason::BytesLost))]);
}

#[test]
fn recovery_needs_a_majority_and_then_waits_for_the_others() {
    let backup = create_backup();
    let (mut ledger, mut planner, copies) = (backup.start_recovery(1), Planner::default(), poll_sites(&backup, 0..3));
    let is_finish = |action| matches!(action, Action::Propose(Command::Recovery(RecoveryCommand::Finish { .. })));
    ledger
        .return_copies(&[copies[0].clone(), SiteCopy { key_hash: hash_text("other key"), ..copies[1].clone() }], true);
    let error = ledger.apply_invalid(Command::Recovery(RecoveryCommand::Finish { force: false, now_ms: 0 }));
    assert!(error.to_string().contains("2 sites have not reported"), "{error}");
    assert_eq!(ledger.apply_invalid(ledger.create_start(create_spec("task", 1))), CommandError::Restoring);
    assert_eq!(ledger.apply_invalid(Command::SetReleaseHold { held: false }), CommandError::Restoring);
    assert!(
        !is_finish(ledger.plan_recovery(&mut planner, 0))
            && !is_finish(ledger.plan_recovery(&mut planner, 9 * WAIT_MS))
    );

    ledger.return_copies(&copies[1..2], true);
    let actions =
        [10 * WAIT_MS, 11 * WAIT_MS - 1, 11 * WAIT_MS].map(|now_ms| ledger.plan_recovery(&mut planner, now_ms));
    assert_eq!(actions.map(is_finish), [false, false, true]);
    ledger.return_copies(&copies[2..], true);
    assert!(is_finish(ledger.plan_recovery(&mut Planner::default(), 0)));
}

#[test]
fn numbers_skip_to_the_epoch_whenever_a_site_may_have_seen_more() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.complete_fleet_run(&[103.0]);
    let copies = poll_sites(&lost, 0..3);
    let mut unstored = poll_sites(&backup, 0..3);
    unstored[0].history = copies[0].history;
    for (copies, has_models) in [(&copies[..2], true), (&unstored, true), (&copies, false)] {
        let mut ledger = backup.start_recovery(3);
        ledger.return_copies(copies, has_models);
        ledger.finish_recovery(false);
        let Manifest { version, kind, .. } = ledger.list_versions().pop().unwrap().manifest;
        assert_eq!((version, kind), (3 * EPOCH_STRIDE, VersionKind::Restored));
        ledger.complete_fleet_run(&[104.0]);
        ledger.release_version(2);
        let LedgerState { latest_version, last_round, last_release, .. } = ledger.get_state();
        assert_eq!([latest_version.unwrap(), last_round, last_release], [3 * EPOCH_STRIDE + 1; 3]);
    }
}

#[test]
fn each_forced_recovery_skips_the_numbers_of_the_earlier_ones_whatever_its_backup_and_clock() {
    let (empty, backup) = (Harness::with_sites(3), create_backup());
    let mut highest = (0, 0);
    for (epoch, source) in (1..).zip([&empty, &backup, &empty, &backup]) {
        let mut ledger = Harness { now_ms: source.now_ms - epoch * 7_200_000, ..source.clone() }.start_recovery(epoch);
        let withdrawal = ledger.withdraw_release();
        assert_eq!(ledger.withdraw_release(), withdrawal);
        ledger.finish_recovery(true);
        let first_version = ledger.get_state().next_version;
        assert!(first_version > highest.0 && withdrawal.release > highest.1);
        ledger.complete_fleet_run(&[103.0, 104.0]);
        highest = (ledger.get_state().next_version, ledger.withdraw_release().release);
    }
}

#[test]
fn later_epoch_wins_over_a_longer_backup_which_adds_only_restrictions() {
    let older = create_backup();
    let mut newer = older.clone();
    newer.complete_fleet_run(&[103.0, 104.0, 105.0, 106.0]);
    newer.apply_valid(Command::RevokeIdentity { identity: "operator gone".into() });
    newer.apply_valid(Command::SetSchedule { schedule: Some(create_schedule("abandoned")) });
    newer.withdraw_release();
    // No site has seen those decisions, so the first recovery uses their numbers again.
    let mut first = older.recover_with(1, &poll_sites(&older, 0..3));
    first.complete_fleet_run(&[110.0]);
    first.set_site_status(2, SiteStatus::Revoked);

    // One site has the first recovery's chain.
    let mut second = newer.start_recovery(2);
    second.return_copies(&[poll_ledger(&older, 1), poll_ledger(&first, 0)], true);
    second.finish_recovery(false);
    assert_eq!(second.list_versions()[..4], first.list_versions());
    assert_eq!(second.get_state().latest_version, Some(2 * EPOCH_STRIDE));
    assert_eq!((second.store.get_schedule().unwrap(), get_site(&second, 2).status), (None, SiteStatus::Revoked));
    assert_eq!(second.store.list_revoked_identities().unwrap(), ["operator gone"]);
    assert!(second.store.get_withdrawal().unwrap().is_some());
}

#[test]
fn rotation_outranks_a_longer_chain_under_the_replaced_key_in_any_order() {
    let backup = create_backup();
    let (mut rotated, mut forged) = (backup.clone(), backup.clone());
    rotated.apply_recovery(RecoveryCommand::RecordGeneration(Generation { epoch: 0, rotation: 1 }));
    forged.complete_fleet_run(&[103.0, 104.0]);
    forged.withdraw_release();
    forged.enrol_site(3, "thief");
    forged.set_site_status(1, SiteStatus::Revoked);
    forged.apply_valid(Command::RevokeIdentity { identity: "node a".into() });
    let mut copies = [poll_sites(&forged, [0]), poll_sites(&rotated, 1..3)].concat();
    for _ in 0..3 {
        copies.rotate_left(1);
        let ledger = backup.recover_with(1, &copies);
        assert_eq!((&ledger.list_versions()[..3], ledger.list_versions().len()), (&backup.list_versions()[..], 4));
        assert_eq!(ledger.list_releases(), backup.list_releases());
        assert_eq!(
            (ledger.get_state().active_site_count, ledger.store.list_revoked_identities().unwrap()),
            (3, Vec::new())
        );
    }
}

#[test]
fn late_site_returns_only_revocations_and_withdrawals_and_later_releases_stand() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.complete_fleet_run(&[103.0]);
    lost.roll_back_release();
    lost.set_site_status(1, SiteStatus::Revoked);
    lost.enrol_site(3, "key 3");
    for has_later_release in [false, true] {
        let mut ledger = backup.recover_with(1, &poll_sites(&backup, 0..2));
        if has_later_release {
            ledger.release_version(1);
        }
        let versions = ledger.list_versions();
        ledger.return_copies(&poll_sites(&lost, [2]), false);
        let releases = ledger.list_releases();
        ledger.return_copies(&poll_sites(&lost, [2]), false);
        assert_eq!((ledger.list_versions(), &ledger.list_releases()), (versions, &releases));
        assert_eq!(ledger.get_released_version(), has_later_release.then_some(1));
        assert_eq!(list_undone_releases(&releases).last(), Some(&[1, 2]));
        assert_eq!((get_site(&ledger, 1).status, ledger.get_state().active_site_count), (SiteStatus::Revoked, 2));
        assert_eq!(list_ledger_violations(&ledger.store).unwrap(), [""; 0]);
    }
}

#[test]
fn late_revocation_spares_a_later_enrolment_but_not_a_suspension() {
    let backup = create_backup();
    let mut lost = backup.clone();
    (0..2).for_each(|index| lost.set_site_status(index, SiteStatus::Revoked));
    let mut ledger = backup.recover_with(1, &poll_sites(&backup, 0..2));
    ledger.enrol_site(0, "later key");
    ledger.set_site_status(1, SiteStatus::Suspended);
    ledger.return_copies(&poll_sites(&lost, [2]), false);
    assert_eq!([0, 1].map(|index| get_site(&ledger, index).status), [SiteStatus::Active, SiteStatus::Revoked]);
}

#[test]
fn returned_rollback_undoes_every_release_of_a_version_whose_model_is_lost() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.complete_fleet_run(&[103.0]);
    lost.release_version(2);
    lost.release_version(3);
    lost.roll_back_release();
    lost.complete_fleet_run(&[104.0]);
    let ledger = backup.recover_with(1, &poll_sites(&lost, 0..3));
    assert_eq!(list_undone_releases(&ledger.list_releases()), [[4, 4], [2, 2]]);
}

#[test]
fn withdrawal_during_a_recovery_follows_every_returned_release_and_enters_the_chain() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.complete_fleet_run(&[103.0]);
    let mut first = backup.start_recovery(1);
    let withdrawal = first.withdraw_release();
    first.return_copies(&poll_sites(&lost, 0..3), true);
    assert_eq!(first.store.get_withdrawal().unwrap(), Some(withdrawal));
    first.finish_recovery(false);
    let second = backup.recover_with(2, &poll_sites(&first, 0..3));
    assert_eq!(
        (second.store.get_withdrawal().unwrap(), second.get_state().latest_version),
        (Some(withdrawal), Some(3))
    );
}

#[test]
fn backup_before_any_enrolment_waits_for_the_sites_that_the_chain_names() {
    let (backup, lost) = (Harness::with_sites(0), create_backup());
    let mut ledger = backup.start_recovery(1);
    assert!(!ledger.store.assess_recovery().unwrap().unwrap().has_all_sites());
    ledger.return_copies(&poll_sites(&lost, [0]), true);
    assert_eq!(ledger.store.assess_recovery().unwrap().unwrap().awaited_sites, [1, 2].map(get_site_id));
    ledger.return_copies(&poll_sites(&lost, 1..3), true);
    ledger.finish_recovery(false);
    assert_eq!((ledger.list_versions(), ledger.get_state().active_site_count), (lost.list_versions(), 3));
}

#[test]
fn checkpoint_continues_a_backup_of_every_earlier_version_but_not_another_clusters() {
    let upgrade_ledger = |ledger: &mut Harness, number| {
        let previous = ledger.get_state().version;
        let version = ClusterVersion { ledger: number, ..previous };
        ledger.apply_valid(Command::Upgrade { previous, version, schedule_spec: None, now_ms: 0 });
    };
    for number in 1..5 {
        let mut backup = Harness::with_version_1(3);
        upgrade_ledger(&mut backup, number);
        backup.apply_valid(Command::SetSchedule { schedule: Some(create_schedule("task")) });
        let mut other = backup.clone();
        backup.complete_fleet_run(&[101.0]);
        other.complete_fleet_run(&[102.0]);
        let mut lost = backup.clone();
        // The checkpoint then needs several records.
        lost.complete_fleet_run(&[103.0; 100]);
        lost.set_site_status(2, SiteStatus::Revoked);
        lost.apply_valid(Command::SetSchedule { schedule: None });
        upgrade_ledger(&mut lost, FORMAT_VERSION);
        assert!(lost.get_state().chain.records.count > 1);

        let [mut ledger, mut other] = [backup, other].map(|backup| backup.start_recovery(1));
        [&mut ledger, &mut other].into_iter().for_each(|ledger| upgrade_ledger(ledger, FORMAT_VERSION));
        assert!(other.offer_records(&poll_ledger(&lost, 0)).unwrap_err().to_string().contains("another history"));
        ledger.return_copies(&poll_sites(&lost, 0..2), true);
        ledger.finish_recovery(false);
        assert_eq!((ledger.list_versions(), ledger.list_releases()), (lost.list_versions(), lost.list_releases()));
        assert_eq!((ledger.store.get_schedule().unwrap(), ledger.get_state().active_site_count), (None, 2));
    }
}

#[test]
fn what_a_site_keeps_does_not_grow_with_the_fleet_and_half_of_the_sites_return_every_revocation() {
    let sizes = [40, 400].map(|site_count| {
        let mut lost = Harness::with_sites(0);
        let backup = lost.clone();
        (0..site_count).for_each(|index| lost.enrol_site(index, &format!("key {index}")));
        lost.complete_fleet_run(&[101.0]);
        (0..site_count / 10).for_each(|index| lost.set_site_status(index, SiteStatus::Revoked));
        let copies = poll_sites(&lost, site_count / 2..site_count);
        let ledger = backup.recover_with(1, &copies);
        assert_eq!(ledger.get_state().chain.registry_digest, lost.get_state().chain.registry_digest);
        assert!(copies.iter().all(|copy| copy.entries.len() <= 2 * WITNESS_COUNT));
        copies[0].records.concat().len()
    });
    // The manifest has two counts with one more digit.
    assert!(sizes[1] <= sizes[0] + 2, "{sizes:?}");
}

#[test]
fn recovery_counts_the_sites_that_no_report_names() {
    let backup = Harness::with_sites(0);
    let mut lost = backup.clone();
    (0..200).for_each(|index| lost.enrol_site(index, &format!("key {index}")));
    let first = poll_ledger(&lost, 0);
    let mut copies = poll_sites(&lost, 0..200);
    copies.retain(|copy| first.entries.iter().any(|entry| entry.site == copy.site));
    let mut ledger = backup.start_recovery(1);
    ledger.return_copies(&copies, true);
    let progress = ledger.store.assess_recovery().unwrap().unwrap();
    assert!(progress.awaited_sites.len() < copies.len() && !progress.has_majority && !progress.is_registry_complete);
}

#[test]
fn ledger_that_lacks_a_decision_accepts_only_a_recovery() {
    let reverted = create_backup();
    let (mut ledger, mut lost) = (reverted.clone(), reverted.clone());
    lost.withdraw_release();
    ledger.set_site_status(0, SiteStatus::Suspended);
    let ChainHead { generation, index, hash, .. } = lost.get_state().chain;
    assert_eq!(
        [&lost, &reverted, &ledger].map(|ledger| ledger.store.has_decision(index, hash).unwrap()),
        [true, false, false]
    );

    ledger.apply_recovery(RecoveryCommand::RecordLostDecision(LostDecision {
        site: Some(get_site_id(1)),
        generation,
        index,
    }));
    ledger.assert_outdated(ledger.create_start(create_spec("task", 1)).with_administrator("operator".into(), 0));
    let ledger = ledger.recover_with(1, &poll_sites(&lost, 0..3));
    assert_eq!((ledger.get_state().lost_decision, ledger.list_releases()), (None, lost.list_releases()));
}

#[test]
fn recovery_invalidates_unused_tokens_and_refuses_an_earlier_epoch() {
    let mut backup = create_backup();
    let token = EnrolmentToken { hash: hash_text("unused"), expires_at_ms: u64::MAX };
    backup.apply_valid(Command::InviteSite { site: get_site_id(0), token });
    let mut ledger = backup.start_recovery(2);
    assert_eq!(get_site(&ledger, 0).token, None);
    ledger.assert_outdated(Command::Recovery(RecoveryCommand::Start {
        epoch: 2,
        wait_ms: 0,
        source: SourceKind::Backup,
        now_ms: 0,
        rule_revision: RECOVERY_RULE_REVISION,
    }));
}

#[test]
fn verification_finds_a_row_that_no_decision_wrote() {
    let mut ledger = create_backup();
    ledger.store.put_value(&[3], &encode_value(&create_schedule("planted"))).unwrap();
    assert_eq!(
        list_ledger_violations(&ledger.store).unwrap(),
        ["the row with key [03] differs from the decision records"]
    );
}

#[test]
fn unsaved_restore_of_an_earlier_release_stops_the_replica() {
    // `StartEpoch { epoch: 7, now_ms: 0 }` in format 1.
    let command = decode_value(&[1, 19, 7, 0]).unwrap();
    assert_eq!(command, Command::RetiredStartEpoch);
    assert_eq!(apply_command(&mut create_backup().store, command), Err(StoreError::UnappliedRestore));
}

#[test]
fn restrictions_of_an_unfinished_recovery_return_to_the_next_one_even_after_its_end() {
    let backup = create_backup();
    let mut first = backup.start_recovery(1);
    assert_eq!(first.store.find_restrictions(&get_site_id(0)).unwrap(), None);
    first.withdraw_release();
    first.set_site_status(2, SiteStatus::Revoked);
    let restrictions = first.store.find_restrictions(&get_site_id(0)).unwrap().unwrap();
    for is_late in [false, true] {
        let mut second = backup.start_recovery(2);
        second.return_copies(&poll_sites(&backup, 0..2), true);
        if is_late {
            second.finish_recovery(false);
        }
        second.apply_recovery(RecoveryCommand::OfferRestrictions { restrictions: restrictions.clone(), now_ms: 0 });
        second.finish_recovery(false);
        assert_eq!((second.get_released_version(), get_site(&second, 2).status), (None, SiteStatus::Revoked));
    }
}

#[test]
fn site_that_no_report_named_makes_a_finished_recovery_skip_its_numbers() {
    let backup = create_backup();
    let mut lost = backup.clone();
    lost.enrol_site(3, "key 3");
    lost.complete_fleet_run(&[103.0]);
    let mut ledger = backup.recover_with(1, &poll_sites(&backup, 0..3));
    assert_eq!(ledger.get_state().next_version, 3);
    ledger.return_copies(&poll_sites(&lost, [3]), false);
    assert_eq!(ledger.get_state().latest_version, Some(EPOCH_STRIDE));
    assert_eq!(list_ledger_violations(&ledger.store).unwrap(), [""; 0]);
}

#[test]
fn recovery_continues_from_the_best_model_that_survives() {
    let mut backup = create_backup();
    backup.complete_fleet_run(&[110.0, 109.0]);
    let mut lost = backup.clone();
    lost.complete_fleet_run(&[111.0]);
    let mut ledger = backup.start_recovery(1);
    ledger.return_copies(&poll_sites(&lost, 0..3), false);
    ledger.finish_recovery(false);
    let score = ledger.store.get_latest_version().unwrap().unwrap().manifest.score;
    assert!(score == 110.0, "the recovery continues from the score {score}");
}

#[test]
fn recovery_compares_no_scores_of_different_checks_or_fleet_rounds() {
    for first_check in [CHECK_ID, "fleet"] {
        // The later rounds score version 1 anew, and versions 2 and 3 as -0.9 and -0.901.
        for (new_score, expected_versions) in [(-0.95, [2, 3]), (-0.899, [1, 3])] {
            let mut backup = Harness { check_id: first_check, ..Harness::with_sites(1) };
            backup.complete_run(&[101.0]);
            backup.check_id = "fleet";
            backup.start_run("task", 2);
            for score in [-0.9, -0.901] {
                backup.open_round();
                backup.record_uploads([0]);
                backup.seal_round();
                let mut submission = backup.create_submission(score);
                submission.compared_scores.iter_mut().find(|scored| scored.version == 1).unwrap().score = new_score;
                backup.apply_valid(Command::SubmitCandidate(submission));
            }
            let mut ledger = backup.start_recovery(1);
            for expected_version in expected_versions {
                let hash = ledger.store.get_version(expected_version).unwrap().unwrap().manifest.model_hash;
                let mut finished = ledger.clone();
                finished.finish_recovery(true);
                assert_eq!(finished.store.get_latest_version().unwrap().unwrap().manifest.model_hash, hash);
                ledger.apply_recovery(RecoveryCommand::ForgetModel { hash });
            }
        }
    }
}
