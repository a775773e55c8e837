//! The policy files of a site: `latest/` follows the alliance, and `released/` is what the plant runs.
//!
//! They differ only while the plant's engineer holds releases. The agent and the engineer's commands share a lock, so
//! the commands need neither the agent nor the cluster.

use std::fs::File;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use pessimist_advice::{TrialConfig, record_resumption, supplement_calibration};
use pessimist_files::FileLock;
use pessimist_ledger::Release;
use pessimist_protocol::runtime::get_now_ms;
use pessimist_safety::{SitePolicy, VerdictKind};
use pessimist_task::LocalTime;
use serde::Serialize;

use crate::SiteConfig;
use crate::directory_id::DirectoryIdentity;
use crate::history::HISTORY_FILE;
use crate::hold::HoldFiles;
use crate::policy_directory::{POLICY_FILE, PolicyDirectory, PolicyFiles};
use crate::records::{HoldRecord, PolicyRecord};
use crate::release_state::{ReleaseState, ReleaseStateFiles};
use crate::site_policy::MergeDiagnosis;

const UNDONE_REASON: &str = "the alliance withdrew or rolled back this release";

#[derive(Debug, Default, Serialize)]
pub struct PolicyStatus {
    #[serde(skip)]
    pub share_costs: bool,
    #[serde(skip)]
    pub has_trial: bool,
    pub is_held: bool,
    /// When `policy withdraw` removed the policy, unless one was installed since.
    pub withdrawn_at_ms: Option<u64>,
    /// The hold began because the data directory was lost or restored, so that an engineer's hold may be missing.
    pub is_held_after_data_loss: bool,
    /// Whether `released/policy.onnx` exists.
    pub has_policy: bool,
    /// That file was withdrawn or rolled back, but is not removed yet. `advise` and `control` ignore it.
    pub is_removal_pending: bool,
    pub installed: Option<PolicyRecord>,
    /// The alliance's newest release that has reached the site.
    pub latest: Option<PolicyRecord>,
}

impl PolicyStatus {
    /// Returns `latest` unless the plant runs it. A held release is derived again, and its verdict can change.
    pub fn get_uninstalled_record(&self) -> Option<&PolicyRecord> {
        let (latest, installed) = (self.latest.as_ref()?, self.installed.as_ref().filter(|_| self.has_policy));
        let is_installed = installed.is_some_and(|installed| {
            let [first, second] =
                [installed, latest].map(|record| (record.adopted, &record.reason, record.estimated_gain_percent));
            installed.release == latest.release && (!self.is_held || first == second)
        });
        (!is_installed).then_some(latest)
    }
}

#[derive(Clone)]
pub struct PolicyStore {
    share_costs: bool,
    has_trial: bool,
    equipment_changed: Option<LocalTime>,
    data_directory: PathBuf,
    latest_directory: PolicyDirectory,
    released_directory: PolicyDirectory,
    hold_files: HoldFiles,
    release_state_files: ReleaseStateFiles,
    /// The agent's copy, which applies even if the file cannot be written. Clones share it.
    release_state: Arc<Mutex<Option<ReleaseState>>>,
    /// The agent holds it while it cannot remove an undone policy. It reaches other processes if no file can be written.
    undone_policy_lock: Arc<Mutex<Option<FileLock>>>,
    /// The directory that the agent has opened. The absence of a hold in another one proves nothing.
    directory_identity: Option<DirectoryIdentity>,
}

impl PolicyStore {
    pub fn new(config: &SiteConfig) -> Self {
        Self {
            share_costs: config.share_costs,
            has_trial: config.trial.as_ref().is_some_and(TrialConfig::has_dither),
            equipment_changed: config.equipment_changed.clone(),
            data_directory: config.data_directory.clone(),
            latest_directory: PolicyDirectory(config.data_directory.join("latest")),
            released_directory: PolicyDirectory(config.get_released_directory()),
            hold_files: HoldFiles::new(config),
            release_state_files: ReleaseStateFiles::new(config),
            release_state: Arc::default(),
            undone_policy_lock: Arc::default(),
            directory_identity: None,
        }
    }

    pub(crate) fn with_directory_identity(self, identity: DirectoryIdentity) -> Self {
        Self { directory_identity: Some(identity), ..self }
    }

    /// Returns a store that installs policies in `path` instead of `released/`.
    pub fn with_released_directory(self, path: PathBuf) -> Self {
        Self { released_directory: PolicyDirectory(path), ..self }
    }

    pub fn read_status(&self) -> Result<PolicyStatus> {
        let hold = self.hold_files.read_hold();
        // `resume` installs the policy before it ends the hold.
        let (is_held, has_policy) = (self.hold_files.is_held()?, self.released_directory.has_policy()?);
        Ok(PolicyStatus {
            share_costs: self.share_costs,
            has_trial: self.has_trial,
            withdrawn_at_ms: hold.withdrawn_at_ms,
            is_held_after_data_loss: hold.is_after_data_loss,
            is_held,
            has_policy,
            is_removal_pending: has_policy && self.is_installed_policy_withdrawn(),
            installed: self.released_directory.read_record()?.map(|record| self.update_verdict(record)),
            latest: self.latest_directory.read_record()?,
        })
    }

    /// A record of release 0.2.0 has no verdict, and this release may not adopt the policy that it describes.
    fn update_verdict(&self, record: PolicyRecord) -> PolicyRecord {
        let read_verdict =
            || Some(SitePolicy::from_onnx(&self.released_directory.read_files().ok()??.onnx).ok()?.verdict);
        match (record.adopted && record.verdict.is_none()).then(read_verdict).flatten() {
            Some(verdict) if !verdict.is_adopted() => PolicyRecord {
                adopted: false,
                verdict: Some(verdict.kind),
                reason: verdict.reason,
                estimated_gain: None,
                estimated_gain_percent: None,
                ..record
            },
            _ => record,
        }
    }

    /// Keeps the installed policy until [`Self::approve_release`] or [`Self::resume_releases`].
    pub fn hold_releases(&self) -> Result<()> {
        let _lock = self.lock_directory()?;
        self.copy_fault_to_latest().unwrap_or_else(|error| tracing::warn!("{error:#}"));
        self.hold_files.write_hold(HoldRecord { is_after_data_loss: false, ..self.hold_files.read_hold() })?;
        self.ensure_durable_hold()
    }

    /// Removes the installed policy and holds releases, because a later veto, withdrawal or hold may have been lost.
    pub fn hold_after_data_loss(&self) -> Result<()> {
        let _lock = self.lock_directory()?;
        self.released_directory.remove_policy()?;
        self.hold_files.write_hold(HoldRecord { is_after_data_loss: true, ..self.hold_files.read_hold() })
    }

    /// Returns the plant to its own controller, and holds releases.
    pub fn withdraw_policy(&self) -> Result<()> {
        let _lock = self.lock_directory()?;
        self.copy_fault_to_latest().unwrap_or_else(|error| tracing::warn!("{error:#}"));
        let write_hold =
            || self.hold_files.write_hold(HoldRecord { withdrawn_at_ms: Some(get_now_ms()), ..HoldRecord::default() });
        // On a full disk the policy is removed all the same, which frees space for the hold.
        let hold_result = write_hold();
        self.released_directory.remove_policy()?;
        hold_result.or_else(|_| write_hold())?;
        self.ensure_durable_hold()
    }

    /// Fails if every file of the hold may be in an empty mount point.
    fn ensure_durable_hold(&self) -> Result<()> {
        ensure!(
            self.hold_files.has_durable_copy() || self.data_directory.join(HISTORY_FILE).exists(),
            "data_directory {} has no {HISTORY_FILE}, and credentials_directory has no credentials or is not \
             writable; if their disk is unmounted, repeat the command once it is back",
            self.data_directory.display()
        );
        Ok(())
    }

    /// Removes a policy that has returned after [`Self::withdraw_policy`].
    pub(crate) fn remove_withdrawn_policy(&self) -> Result<()> {
        let is_due = || {
            anyhow::Ok(self.hold_files.read_hold().withdrawn_at_ms.is_some() && self.released_directory.has_policy()?)
        };
        // The first test takes no lock, so that a paused agent does not block the engineer's commands.
        if is_due()? {
            let _lock = self.lock_directory()?;
            if is_due()? {
                self.released_directory.remove_policy()?;
            }
        }
        Ok(())
    }

    /// Installs the latest release, which must be `expected_release` if that is given. A hold stays.
    pub fn approve_release(&self, expected_release: Option<u64>) -> Result<()> {
        let _lock = self.lock_directory()?;
        self.copy_fault_to_latest()?;
        let latest = self.latest_directory.read_record()?.context("no release has reached this site yet")?;
        let release = latest.release.release;
        if let Some(expected) = expected_release {
            ensure!(expected == release, "the latest release at this site is {release}, not {expected}");
        }
        let files = self.latest_directory.read_files()?;
        ensure!(files.is_some(), "release {release} has no policy for this plant: {}", latest.reason);
        if self.hold_files.read_hold().withdrawn_at_ms.is_some() {
            self.hold_files.ensure_copies_reachable()?;
        }
        self.install_policy(&latest, files.as_ref())?;
        if self.hold_files.is_held()? { self.hold_files.write_hold(HoldRecord::default()) } else { Ok(()) }
    }

    /// Installs the latest release, and ends the hold.
    pub fn resume_releases(&self) -> Result<()> {
        let _lock = self.lock_directory()?;
        self.copy_fault_to_latest()?;
        let latest = self.latest_directory.read_record()?;
        self.hold_files.ensure_copies_reachable()?;
        ensure!(
            latest.is_some()
                || self.data_directory.join(HISTORY_FILE).try_exists()?
                || self.hold_files.is_held_before_first_start()?,
            "data_directory {} has no {HISTORY_FILE}; if its disk is unmounted, repeat the command once it is back, \
             and otherwise start the agent first",
            self.data_directory.display()
        );
        if let Some(latest) = latest {
            self.install_policy(&latest, self.latest_directory.read_files()?.as_ref())?;
        }
        self.hold_files.remove_hold()
    }

    /// Without a hold, `released/` is written before `latest/`, so a crash can leave a new fault only there.
    fn copy_fault_to_latest(&self) -> Result<()> {
        let latest = self.latest_directory.read_valid_record().unwrap_or_default();
        if let Some(installed) = self.released_directory.read_valid_record()
            && installed.diagnosis.is_some()
            && installed.diagnosis != latest.diagnosis
            && installed.release.release >= latest.release.release
            && !self.hold_files.is_held()?
        {
            self.latest_directory.write_policy(&installed, self.released_directory.read_files()?.as_ref())?;
        }
        Ok(())
    }

    /// Applies `diagnosis` to the stored policy if it is stricter than the stored one. It needs no log and no model.
    pub(crate) fn store_fault(&self, diagnosis: &MergeDiagnosis) -> Result<()> {
        let read_outdated_record = || {
            (self.latest_directory.read_valid_record()).filter(|record| {
                diagnosis.is_stricter_than(record.diagnosis.as_deref()) && !self.is_release_undone(&record.release)
            })
        };
        // The first test takes no lock, so that a paused agent does not block the engineer's commands.
        if read_outdated_record().is_none() {
            return Ok(());
        }
        let _lock = self.lock_directory()?;
        self.copy_fault_to_latest()?;
        let Some(earlier) = read_outdated_record() else { return Ok(()) };
        let mut record = PolicyRecord {
            adopted: false,
            verdict: None,
            estimated_gain: None,
            estimated_gain_percent: None,
            diagnosis: diagnosis.finding.clone(),
            diagnosis_version: diagnosis.version,
            diagnosis_round: diagnosis.round,
            ..earlier
        };
        // An unreadable policy is removed.
        let files = self.latest_directory.read_files().ok().flatten().and_then(|files| {
            let mut policy = SitePolicy::from_onnx(&files.onnx).ok()?;
            policy.verdict.apply_diagnosis(diagnosis.finding.as_deref());
            (record.verdict, record.reason) = (Some(policy.verdict.kind), policy.verdict.reason.clone());
            Some(PolicyFiles { onnx: policy.to_onnx(), ..files })
        });
        self.write_latest(&record, files.as_ref())
    }

    fn install_policy(&self, record: &PolicyRecord, files: Option<&PolicyFiles>) -> Result<()> {
        let may_act = |installed: PolicyRecord| {
            installed.adopted || self.has_trial && installed.verdict != Some(VerdictKind::Vetoed)
        };
        let is_interrupted = !self.released_directory.has_policy()?
            || self.hold_files.read_hold().withdrawn_at_ms.is_some()
            || !self.released_directory.read_valid_record().is_none_or(may_act);
        if files.is_some() && is_interrupted {
            record_resumption(&self.released_directory.0.join(POLICY_FILE))?;
        }
        self.released_directory.write_policy(record, files)
    }

    /// Stores the result of a derivation, and installs it unless releases are held. It is discarded if its release
    /// was undone in the meantime.
    pub(crate) fn store_latest(&self, record: &PolicyRecord, files: Option<&PolicyFiles>) -> Result<()> {
        let _lock = self.lock_directory()?;
        self.write_latest(&PolicyRecord { equipment_changed: self.equipment_changed.clone(), ..record.clone() }, files)
    }

    /// Like [`Self::store_latest`] without files, but keeps a policy that an earlier log gave for the same release
    /// and the same equipment.
    pub(crate) fn store_log_problem(&self, failure: &PolicyRecord) -> Result<()> {
        let _lock = self.lock_directory()?;
        for directory in [&self.latest_directory, &self.released_directory] {
            if let Some(earlier) = (directory.read_valid_record())
                .filter(|earlier| (earlier.release, &earlier.diagnosis) == (failure.release, &failure.diagnosis))
                && earlier.equipment_changed == self.equipment_changed
                && let Some(files) = directory.read_files()?
            {
                let PolicyRecord { checked_at_ms, problem, .. } = failure.clone();
                return self.write_latest(&PolicyRecord { checked_at_ms, problem, ..earlier }, Some(&files));
            }
        }
        self.write_latest(failure, None)
    }

    fn write_latest(&self, record: &PolicyRecord, files: Option<&PolicyFiles>) -> Result<()> {
        // Once `latest/` shows a withdrawal or rollback, the policy that it ends is gone.
        self.remove_undone_files(self.is_replacement_expected())?;
        if self.is_release_undone(&record.release) {
            return Ok(());
        }
        let is_held = self.hold_files.is_held()?;
        self.directory_identity.iter().try_for_each(DirectoryIdentity::ensure_current)?;
        if !is_held {
            let write_policy = || self.install_policy(record, files);
            match write_policy() {
                // A stricter verdict must apply also on a disk without room for a second policy file.
                Err(_) if self.is_installed_policy_forbidden(record) => {
                    self.released_directory.remove_policy().and_then(|()| write_policy())?;
                }
                result => result?,
            }
        } else if let Some(files) = files
            && self.released_directory.has_policy()?
            && let Err(error) = supplement_calibration(&self.released_directory.0.join(POLICY_FILE), &files.onnx)
        {
            tracing::warn!("cannot update the calibration of the held policy: {error:#}");
        }
        self.latest_directory.write_policy(record, files)
    }

    /// Whether `record` forbids what the installed policy may do. A trial's policy needs no adoption.
    fn is_installed_policy_forbidden(&self, record: &PolicyRecord) -> bool {
        record.verdict == Some(VerdictKind::Vetoed)
            || !record.adopted && self.released_directory.read_valid_record().is_none_or(|installed| installed.adopted)
    }

    /// From now on, no release that `reported` undoes is stored. Returns whether the state has changed. It writes
    /// nothing and takes no file lock.
    pub(crate) fn update_release_state(&self, reported: ReleaseState) -> bool {
        let list_stored_releases = || {
            let records = [&self.released_directory, &self.latest_directory].map(PolicyDirectory::read_valid_record);
            records.into_iter().flatten().map(|record| record.release).collect()
        };
        let state = match self.get_release_state() {
            Some(known) => known.merge_state(reported, list_stored_releases),
            None => Some(reported),
        };
        state.map(|state| self.release_state.lock().expect("lock is not poisoned").replace(state)).is_some()
    }

    /// A damaged file is replaced after the next poll.
    pub(crate) fn get_release_state(&self) -> Option<ReleaseState> {
        let mut state = self.release_state.lock().expect("lock is not poisoned");
        *state = state.take().or_else(|| self.release_state_files.read_newest());
        state.clone()
    }

    pub(crate) fn is_release_undone(&self, release: &Release) -> bool {
        self.get_release_state().is_some_and(|state| state.is_release_undone(release))
    }

    /// Removes every policy that the alliance took back, whether installed, held or waiting for approval, and stores
    /// the release state for a restart without the cluster. Returns false while a rollback may still replace the
    /// installed policy, so that the call must be repeated.
    pub(crate) fn remove_undone_policies(&self) -> Result<bool> {
        let result = self.apply_release_state();
        let mut lock = self.undone_policy_lock.lock().expect("lock is not poisoned");
        // A new lock succeeds only on another file than the one that is already locked.
        *lock =
            self.is_installed_policy_undone().then(|| self.released_directory.lock_policy().or(lock.take())).flatten();
        result
    }

    fn apply_release_state(&self) -> Result<bool> {
        // The copy is first, because the lock needs the data directory.
        if let Some(id) = self.directory_identity.as_ref().and_then(DirectoryIdentity::get_id) {
            self.get_release_state().iter().for_each(|state| self.release_state_files.write_copy(state, id));
        }
        let _lock = self.lock_directory()?;
        let Some(state) = self.get_release_state() else { return Ok(true) };
        let write_state = || self.release_state_files.write_original(&state);
        // A disk that cannot hold the state cannot hold the replacement either, and the removal frees space.
        let keeps_installed = self.is_replacement_expected() && write_state().is_ok();
        self.remove_undone_files(keeps_installed).and(write_state())?;
        // An unmounted disk may return with the policy.
        self.directory_identity.iter().try_for_each(DirectoryIdentity::ensure_current)?;
        Ok(!keeps_installed)
    }

    /// Whether files from before [`Self::remove_undone_policies`] have returned, with a disk or from an earlier copy.
    /// It takes no file lock.
    pub(crate) fn has_reverted_files(&self) -> bool {
        let Some(state) = self.get_release_state() else { return false };
        let stored_state = self.release_state_files.read_original();
        self.directory_identity.iter().all(DirectoryIdentity::has_same_id)
            && (stored_state.is_some_and(|stored| stored != state)
                || [&self.released_directory, &self.latest_directory]
                    .into_iter()
                    .any(|directory| self.has_undone_policy(directory)))
    }

    fn has_undone_policy(&self, directory: &PolicyDirectory) -> bool {
        directory.has_policy().unwrap_or(false)
            && (directory.read_valid_record())
                .is_some_and(|record| record.release.is_withdrawal || self.is_release_undone(&record.release))
    }

    /// Whether the agent would remove the installed policy. It waits for no file lock.
    pub(crate) fn is_installed_policy_withdrawn(&self) -> bool {
        self.hold_files.read_hold().withdrawn_at_ms.is_some()
            || self.is_installed_policy_undone()
            || self.released_directory.is_policy_locked()
    }

    fn is_installed_policy_undone(&self) -> bool {
        self.has_undone_policy(&self.released_directory) && !self.is_replacement_expected()
    }

    fn is_replacement_expected(&self) -> bool {
        self.get_release_state().is_some_and(|state| state.is_replacement_expected())
            && !self.hold_files.is_held().unwrap_or(false)
    }

    fn remove_undone_files(&self, keeps_installed: bool) -> Result<()> {
        let Some(state) = self.get_release_state() else { return Ok(()) };
        let remove_if_undone = |directory: &PolicyDirectory| match directory.read_valid_record() {
            // The record stays, since it tells the engineer the cause, and the next derivation what it replaces.
            Some(record) if state.is_release_undone(&record.release) => {
                let PolicyRecord { release, checked_at_ms, measured_savings, violation_rises, diagnosis, .. } = record;
                let record = PolicyRecord {
                    release,
                    checked_at_ms,
                    measured_savings,
                    violation_rises,
                    diagnosis,
                    diagnosis_version: record.diagnosis_version,
                    diagnosis_round: record.diagnosis_round,
                    reason: UNDONE_REASON.into(),
                    ..PolicyRecord::default()
                };
                directory.write_policy(&record, None)
            }
            // A copy has restored the policy, but not its record.
            Some(record) if record.release.is_withdrawal && directory.has_policy()? => {
                directory.write_policy(&record, None)
            }
            // Without its record, the policy may be that of any earlier release.
            None if state.current.is_withdrawal || state.current.restored_release.is_some() => {
                directory.remove_policy()
            }
            _ => Ok(()),
        };
        let result = if keeps_installed { Ok(()) } else { remove_if_undone(&self.released_directory) };
        result.and(remove_if_undone(&self.latest_directory))
    }

    fn lock_directory(&self) -> Result<File> {
        let directory = File::open(&self.data_directory).with_context(|| {
            format!("cannot open data_directory {}; has the agent run here?", self.data_directory.display())
        })?;
        directory.lock()?;
        Ok(directory)
    }
}

#[cfg(test)]
mod tests {
    use pessimist_ledger::Hash;
    use tempfile::TempDir;

    use super::*;
    use crate::directory_id::{DIRECTORY_ID_FILE, record_directory_id};
    use crate::policy_directory::RECORD_FILE;

    fn create_store() -> (PolicyStore, TempDir) {
        let directory = TempDir::new().unwrap();
        let config = SiteConfig { data_directory: directory.path().into(), ..SiteConfig::default() };
        (PolicyStore::new(&config), directory)
    }

    fn create_record(release: u64, version: u64) -> PolicyRecord {
        let hash = Hash([version as u8; 32]);
        PolicyRecord { release: Release { release, version, hash, ..Release::default() }, ..PolicyRecord::default() }
    }

    fn apply_state(store: &PolicyStore, current: Release, undone_releases: &[[u64; 2]]) {
        store.update_release_state(ReleaseState {
            epoch: 0,
            current,
            undone_releases: undone_releases.into(),
            received_at_ms: get_now_ms(),
            ..ReleaseState::default()
        });
        store.remove_undone_policies().unwrap();
    }

    /// The policy file is the version's number.
    fn store_policy(store: &PolicyStore, record: &PolicyRecord) {
        let files = PolicyFiles { onnx: vec![record.release.version as u8], task_text: Some(b"task".into()) };
        store.store_latest(record, Some(&files)).unwrap();
    }

    fn read_installed_version(store: &PolicyStore) -> Option<u8> {
        store.released_directory.read_files().unwrap().map(|files| files.onnx[0])
    }

    #[test]
    fn held_release_is_installed_only_when_approved() {
        let (store, _directory) = create_store();
        store_policy(&store, &create_record(1, 10));
        store.hold_releases().unwrap();
        store_policy(&store, &create_record(2, 20));
        assert!(store.approve_release(Some(1)).unwrap_err().to_string().contains("is 2, not 1"));
        assert_eq!(read_installed_version(&store), Some(10));
        store.approve_release(Some(2)).unwrap();
        store_policy(&store, &create_record(3, 30));
        assert_eq!(read_installed_version(&store), Some(20));
    }

    #[test]
    fn fault_applies_to_the_stored_policy_without_a_derivation() {
        let (store, _directory) = create_store();
        let mut policy = SitePolicy::from_onnx(include_bytes!("../../safety/tests/version-1/policy.onnx")).unwrap();
        policy.verdict.kind = VerdictKind::Adopted;
        let files = PolicyFiles { onnx: policy.to_onnx(), task_text: None };
        store.store_latest(&PolicyRecord { adopted: true, ..create_record(1, 10) }, Some(&files)).unwrap();
        for (finding, expected) in [
            (None, VerdictKind::Adopted),
            (Some("opposite_effect"), VerdictKind::InsufficientEvidence),
            (Some("wrong_unit"), VerdictKind::Vetoed),
        ] {
            store.store_fault(&MergeDiagnosis { finding: finding.map(Into::into), ..Default::default() }).unwrap();
            for directory in [&store.released_directory, &store.latest_directory] {
                let (record, files) = (directory.read_valid_record().unwrap(), directory.read_files().unwrap());
                assert_eq!((record.adopted, record.diagnosis.as_deref()), (finding.is_none(), finding));
                assert_eq!(SitePolicy::from_onnx(&files.unwrap().onnx).unwrap().verdict.kind, expected);
            }
        }
    }

    #[test]
    fn commands_keep_a_fault_that_a_crash_left_only_in_released() {
        let commands: [fn(&PolicyStore) -> Result<()>; 4] =
            [PolicyStore::hold_releases, PolicyStore::withdraw_policy, PolicyStore::resume_releases, |store| {
                store.approve_release(None)
            }];
        for command in commands {
            let (store, directory) = create_store();
            std::fs::write(directory.path().join(HISTORY_FILE), "").unwrap();
            store_policy(&store, &create_record(1, 10));
            let vetoed = PolicyRecord { diagnosis: Some("wrong_unit".into()), ..create_record(2, 20) };
            store.install_policy(&vetoed, Some(&PolicyFiles { onnx: vec![20], task_text: None })).unwrap();
            command(&store).unwrap();
            store.resume_releases().unwrap();
            assert_eq!(store.read_status().unwrap().installed, Some(vetoed));
            assert_eq!(read_installed_version(&store), Some(20));
        }
    }

    #[test]
    #[should_panic(expected = "resume_releases lifted the veto")]
    fn hold_keeps_a_fault_while_latest_is_not_writable() {
        let (store, directory) = create_store();
        std::fs::write(directory.path().join(HISTORY_FILE), "").unwrap();
        store_policy(&store, &PolicyRecord { adopted: true, ..create_record(1, 10) });
        // A directory at this path fails each write of `latest/`, as a full disk does.
        let pending_path = store.latest_directory.0.join("pending-release.json");
        std::fs::create_dir(&pending_path).unwrap();
        let vetoed = PolicyRecord { diagnosis: Some("wrong_unit".into()), ..create_record(1, 10) };
        store.store_latest(&vetoed, Some(&PolicyFiles { onnx: vec![11], task_text: None })).unwrap_err();
        assert_eq!(store.read_status().unwrap().installed, Some(vetoed));
        store.hold_releases().unwrap();
        std::fs::remove_dir(&pending_path).unwrap();
        store.resume_releases().unwrap();
        let installed = store.read_status().unwrap().installed;
        assert!(installed.is_none_or(|record| !record.adopted), "resume_releases lifted the veto");
    }

    #[test]
    fn later_verdict_on_a_held_release_is_reported() {
        let (store, _directory) = create_store();
        let adopted = PolicyRecord { adopted: true, ..create_record(1, 10) };
        let vetoed = PolicyRecord { reason: "vetoed".into(), ..create_record(1, 10) };
        store_policy(&store, &adopted);
        store.hold_releases().unwrap();
        let repeated = PolicyRecord { checked_at_ms: Some(1), ..adopted };
        for (record, expected) in [(&repeated, None), (&vetoed, Some(&vetoed))] {
            store_policy(&store, record);
            assert_eq!(store.read_status().unwrap().get_uninstalled_record(), expected);
        }
    }

    #[test]
    fn agent_installs_nothing_in_a_directory_that_replaced_its_own() {
        let (store, directory) = create_store();
        std::fs::write(directory.path().join(HISTORY_FILE), "").unwrap();
        let store = store.with_directory_identity(DirectoryIdentity::read_directory(directory.path()).unwrap());
        store_policy(&store, &create_record(1, 10));
        store.hold_releases().unwrap();
        std::fs::remove_dir_all(directory.path()).unwrap();
        std::fs::create_dir(directory.path()).unwrap();
        let files = PolicyFiles { onnx: vec![20], task_text: None };
        store.store_latest(&create_record(2, 20), Some(&files)).unwrap_err();
        assert_eq!(read_installed_version(&store), None);
    }

    #[test]
    fn held_policy_of_release_0_2_0_reports_its_files_verdict_and_gets_a_calibration() {
        let (store, _directory) = create_store();
        let mut policy = SitePolicy::from_onnx(include_bytes!("../../safety/tests/version-1/policy.onnx")).unwrap();
        policy.metadata.insert("task_hash".into(), "task".into());
        let store_file = |policy: &SitePolicy| {
            let files = PolicyFiles { onnx: policy.to_onnx(), task_text: None };
            store.store_latest(&PolicyRecord { adopted: true, ..create_record(1, 10) }, Some(&files)).unwrap();
            store.read_status().unwrap().installed.unwrap()
        };
        assert!(store_file(&policy).adopted);
        policy.verdict.kind = pessimist_safety::VerdictKind::InsufficientEvidence;
        let installed = store_file(&policy);
        assert_eq!((installed.adopted, installed.verdict), (false, Some(policy.verdict.kind)));

        store.hold_releases().unwrap();
        let held_onnx = policy.to_onnx();
        policy.metadata.insert("pessimist.calibration".into(), "{}".into());
        store_file(&policy);
        assert_eq!(store.released_directory.read_files().unwrap().unwrap().onnx, held_onnx);
        assert!(store.released_directory.0.join("policy.calibration.json").exists());
    }

    #[test]
    fn undone_policy_is_locked_until_it_is_removed_or_released_again() {
        let (store, directory) = create_store();
        let config = SiteConfig { data_directory: directory.path().into(), ..SiteConfig::default() };
        let is_withdrawn = || PolicyStore::new(&config).is_installed_policy_withdrawn();
        store_policy(&store, &create_record(1, 10));
        // Every write needs the lock of `data_directory`.
        let failing_store = PolicyStore { data_directory: directory.path().join("missing"), ..store.clone() };
        for (release, is_withdrawal) in [(2, true), (2, true), (3, false), (4, true)] {
            let restored_release = (!is_withdrawal).then_some(1);
            let current = Release { release, is_withdrawal, restored_release, ..create_record(1, 10).release };
            store.update_release_state(ReleaseState { current, ..ReleaseState::default() });
            failing_store.remove_undone_policies().unwrap_err();
            assert_eq!(is_withdrawn(), is_withdrawal, "release {release}");
        }
        store.remove_undone_policies().unwrap();
        assert!(read_installed_version(&store).is_none() && store.undone_policy_lock.lock().unwrap().is_none());
    }

    #[test]
    fn local_withdrawal_lasts_until_resumed() {
        let (store, _directory) = create_store();
        store_policy(&store, &create_record(1, 10));
        store.withdraw_policy().unwrap();
        store_policy(&store, &create_record(2, 20));
        assert_eq!(read_installed_version(&store), None);
        store.resume_releases().unwrap();
        assert_eq!(read_installed_version(&store), Some(20));
        store_policy(&store, &create_record(3, 30));
        assert_eq!(read_installed_version(&store), Some(30));
    }

    #[test]
    fn hold_does_not_keep_a_policy_that_the_alliance_took_back() {
        // Releases 1 to 3 are the versions 10, 20 and 30. The site holds release 2, and misses release 4.
        for (restored_release, version, expected) in
            [(None, 30, None), (Some(1), 10, None), (Some(2), 20, Some(20)), (Some(3), 30, Some(20))]
        {
            let (store, _directory) = create_store();
            store_policy(&store, &create_record(2, 20));
            store.hold_releases().unwrap();
            store_policy(&store, &create_record(3, 30));
            let mut record = create_record(5, version);
            record.release.is_withdrawal = restored_release.is_none();
            record.release.restored_release = restored_release;
            apply_state(&store, record.release, &[]);
            store_policy(&store, &record);
            assert_eq!(read_installed_version(&store), expected, "restored_release {restored_release:?}");
        }
    }

    #[test]
    fn undone_release_is_neither_kept_nor_approved_nor_stored_again_after_a_restart() {
        for is_held in [false, true] {
            let (store, directory) = create_store();
            store_policy(&store, &create_record(1, 10));
            if is_held {
                store.hold_releases().unwrap();
            }
            store_policy(&store, &create_record(2, 20));
            // The site missed withdrawal 3, and has not derived release 4.
            apply_state(&store, create_record(4, 40).release, &[[1, 2]]);
            assert_eq!(read_installed_version(&store), None);
            let store =
                PolicyStore::new(&SiteConfig { data_directory: directory.path().into(), ..SiteConfig::default() });
            store_policy(&store, &create_record(2, 20));
            assert!(store.approve_release(Some(2)).unwrap_err().to_string().contains(UNDONE_REASON));
            store.resume_releases().unwrap();
            assert_eq!(read_installed_version(&store), None);
            store_policy(&store, &create_record(4, 40));
            assert_eq!(read_installed_version(&store), Some(40));
        }
    }

    #[test]
    fn rollback_keeps_the_installed_policy_only_until_the_replacement_timeout() {
        for (age_ms, expected) in [(0, Some(20)), (15_000, None)] {
            let (store, _directory) = create_store();
            store_policy(&store, &create_record(2, 20));
            let current = Release { restored_release: Some(1), ..create_record(3, 10).release };
            let state = ReleaseState {
                epoch: 0,
                current,
                undone_releases: vec![[2, 2]],
                received_at_ms: get_now_ms() - age_ms,
                ..ReleaseState::default()
            };
            assert!(store.update_release_state(state.clone()));
            assert!(!store.update_release_state(ReleaseState { received_at_ms: get_now_ms(), ..state }));
            assert_eq!(store.remove_undone_policies().unwrap(), expected.is_none());
            assert_eq!(read_installed_version(&store), expected);
            store.approve_release(Some(2)).unwrap_err();
        }
    }

    #[test]
    fn rollback_applies_although_the_release_state_cannot_be_written() {
        let (store, directory) = create_store();
        store_policy(&store, &create_record(2, 20));
        std::fs::create_dir(directory.path().join("release-state.json")).unwrap();
        let current = Release { restored_release: Some(1), ..create_record(3, 10).release };
        store.update_release_state(ReleaseState {
            epoch: 0,
            current,
            undone_releases: vec![[2, 2]],
            received_at_ms: get_now_ms(),
            ..ReleaseState::default()
        });
        store.remove_undone_policies().unwrap_err();
        store_policy(&store, &create_record(2, 20));
        assert_eq!(read_installed_version(&store), None);
    }

    #[test]
    fn copy_of_the_release_state_applies_only_if_it_is_newer_and_of_the_same_data_directory() {
        let (data, credentials) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let (data_directory, credentials_directory) = (data.path().into(), credentials.path().into());
        let config = SiteConfig { data_directory, credentials_directory, ..SiteConfig::default() };
        std::fs::write(data.path().join(HISTORY_FILE), "").unwrap();
        record_directory_id(&config).unwrap();
        let identity = DirectoryIdentity::read_directory(data.path()).unwrap();
        let store = PolicyStore::new(&config).with_directory_identity(identity);
        let paths = [data.path().join("release-state.json"), credentials.path().join("release-state-copy.json")];
        apply_state(&store, Release { is_withdrawal: true, ..create_record(5, 10).release }, &[[1, 4]]);
        let earlier_files = paths.clone().map(|path| std::fs::read(path).unwrap());
        // A restored cluster uses a lower number again.
        let current = Release { released_at_ms: 1, ..create_record(2, 20).release };
        assert!(store.update_release_state(ReleaseState { epoch: 1, current, ..ReleaseState::default() }));
        let read_number = || PolicyStore::new(&config).get_release_state().map(|state| state.current.release);
        for (path, contents) in paths.iter().zip(earlier_files) {
            store.remove_undone_policies().unwrap();
            std::fs::write(path, contents).unwrap();
            assert_eq!(read_number(), Some(2), "{path:?}");
        }
        std::fs::remove_file(&paths[0]).unwrap();
        assert_eq!(read_number(), Some(5));
        std::fs::write(data.path().join(DIRECTORY_ID_FILE), "other").unwrap();
        assert_eq!(read_number(), None);
    }

    #[test]
    fn restored_cluster_revives_no_withdrawn_release_but_may_reuse_its_number() {
        let (store, _directory) = create_store();
        let create_timed_record = |release, version, released_at_ms| {
            let record = create_record(release, version);
            PolicyRecord { release: Release { released_at_ms, ..record.release }, ..record }
        };
        apply_state(&store, Release { is_withdrawal: true, ..create_timed_record(3, 20, 300).release }, &[[1, 2]]);
        for (record, expected) in [(create_timed_record(2, 20, 200), None), (create_timed_record(2, 30, 400), Some(30))]
        {
            store.update_release_state(ReleaseState { epoch: 1, current: record.release, ..ReleaseState::default() });
            store_policy(&store, &record);
            assert_eq!(read_installed_version(&store), expected);
        }
    }

    #[test]
    fn record_describes_its_policy_after_an_interrupted_write() {
        let (store, _directory) = create_store();
        store.hold_releases().unwrap();
        store_policy(&store, &create_record(2, 20));
        // The write of release.json fails after that of the policy. Restoring the file gives the state after a kill.
        let record_path = store.latest_directory.0.join(RECORD_FILE);
        let earlier_record = std::fs::read(&record_path).unwrap();
        std::fs::remove_file(&record_path).unwrap();
        std::fs::create_dir(&record_path).unwrap();
        let files = PolicyFiles { onnx: vec![30], task_text: Some(b"task".into()) };
        store.store_latest(&create_record(3, 30), Some(&files)).unwrap_err();
        std::fs::remove_dir(&record_path).unwrap();
        std::fs::write(&record_path, earlier_record).unwrap();

        assert!(store.approve_release(Some(2)).unwrap_err().to_string().contains("is 3, not 2"));
        store.approve_release(Some(3)).unwrap();
        assert_eq!(read_installed_version(&store), Some(30));
        store_policy(&store, &create_record(4, 40));
        assert_eq!(store.read_status().unwrap().latest, Some(create_record(4, 40)));
    }

    #[test]
    fn state_beside_the_policy_survives_every_change_of_the_policy() {
        let (store, _directory) = create_store();
        store_policy(&store, &create_record(1, 10));
        let paths = ["trial.json", "supervisor.json", "trial.lock"]
            .map(|extension| store.released_directory.0.join(POLICY_FILE).with_extension(extension));
        paths.iter().for_each(|path| std::fs::write(path, "state").unwrap());
        let other_task = PolicyFiles { onnx: vec![20], task_text: Some(b"other task".into()) };
        store.store_latest(&create_record(2, 20), Some(&other_task)).unwrap();
        apply_state(&store, create_record(3, 30).release, &[[2, 2]]);
        store.store_log_problem(&create_record(3, 30)).unwrap();
        store.withdraw_policy().unwrap();
        store.resume_releases().unwrap();
        assert_eq!(paths.map(|path| std::fs::read_to_string(path).unwrap()), ["state"; 3]);
    }

    #[test]
    fn resumption_is_recorded_only_after_the_installed_policy_could_not_act() {
        use VerdictKind::{InsufficientEvidence, Vetoed};
        let adopted = PolicyRecord { adopted: true, ..create_record(1, 10) };
        for (verdict, has_trial, is_withdrawn, expected) in [
            (None, false, false, false),
            (None, true, true, true),
            (Some(Vetoed), true, false, true),
            (Some(InsufficientEvidence), true, false, false),
            (Some(InsufficientEvidence), false, false, true),
        ] {
            for is_held in [false, true] {
                let (store, _directory) = create_store();
                let store = PolicyStore { has_trial, ..store };
                store_policy(&store, &PolicyRecord { adopted: verdict.is_none(), verdict, ..adopted.clone() });
                std::fs::write(store.released_directory.0.join("policy.supervisor.json"), "").unwrap();
                is_held.then(|| store.hold_releases().unwrap());
                is_withdrawn.then(|| store.withdraw_policy().unwrap());
                store_policy(&store, &adopted);
                if is_held { store.approve_release(None) } else { store.resume_releases() }.unwrap();
                let is_recorded = store.released_directory.0.join("policy.resumption.json").exists();
                assert_eq!(is_recorded, expected, "{verdict:?} {has_trial} {is_withdrawn} {is_held}");
            }
        }
    }

    #[test]
    fn veto_that_cannot_be_written_still_removes_the_installed_policy() {
        for (adopted, expected) in [(true, Some(10)), (false, None)] {
            let (store, _directory) = create_store();
            store_policy(&store, &PolicyRecord { adopted: true, ..create_record(1, 10) });
            std::fs::create_dir(store.released_directory.0.join("pending-release.json")).unwrap();
            let files = PolicyFiles { onnx: vec![20], task_text: Some(b"task".into()) };
            store.store_latest(&PolicyRecord { adopted, ..create_record(1, 10) }, Some(&files)).unwrap_err();
            assert_eq!(read_installed_version(&store), expected);
        }
    }

    #[test]
    fn write_error_removes_the_policy_of_a_trial_only_after_a_veto() {
        for (verdict, expected) in [(VerdictKind::InsufficientEvidence, Some(10)), (VerdictKind::Vetoed, None)] {
            let (store, _directory) = create_store();
            let record = PolicyRecord { verdict: Some(VerdictKind::InsufficientEvidence), ..create_record(1, 10) };
            store_policy(&store, &record);
            std::fs::create_dir(store.released_directory.0.join("pending-release.json")).unwrap();
            let files = PolicyFiles { onnx: vec![20], task_text: Some(b"task".into()) };
            store.store_latest(&PolicyRecord { verdict: Some(verdict), ..record }, Some(&files)).unwrap_err();
            assert_eq!(read_installed_version(&store), expected);
        }
    }

    #[test]
    fn withdrawal_is_not_complete_while_the_disk_is_unmounted() {
        let (store, directory) = create_store();
        std::fs::write(directory.path().join(HISTORY_FILE), "").unwrap();
        let store = store.with_directory_identity(DirectoryIdentity::read_directory(directory.path()).unwrap());
        store_policy(&store, &create_record(1, 10));
        let disk = TempDir::new().unwrap();
        std::fs::rename(&directory, &disk).unwrap();
        std::fs::create_dir(&directory).unwrap();
        let current = Release { release: 2, is_withdrawal: true, ..Release::default() };
        store.update_release_state(ReleaseState {
            epoch: 0,
            current,
            undone_releases: vec![[1, 1]],
            received_at_ms: 0,
            ..ReleaseState::default()
        });
        store.remove_undone_policies().unwrap_err();
        std::fs::remove_dir_all(&directory).unwrap();
        std::fs::rename(&disk, &directory).unwrap();
        assert!(store.remove_undone_policies().unwrap());
        assert_eq!(read_installed_version(&store), None);
    }

    #[test]
    fn unusable_log_keeps_no_policy_of_the_earlier_equipment() {
        let (store, directory) = create_store();
        store_policy(&store, &create_record(1, 10));
        let config = toml::from_str("equipment_changed = 2026-03-01").unwrap();
        let store = PolicyStore::new(&SiteConfig { data_directory: directory.path().into(), ..config });
        store.store_log_problem(&create_record(1, 10)).unwrap();
        assert_eq!(read_installed_version(&store), None);
        store_policy(&store, &create_record(1, 10));
        store.store_log_problem(&create_record(1, 10)).unwrap();
        assert_eq!(read_installed_version(&store), Some(10));
    }

    #[test]
    fn unreadable_log_keeps_only_the_policy_of_the_same_release() {
        let (store, _directory) = create_store();
        store_policy(&store, &create_record(1, 10));
        store.store_log_problem(&create_record(1, 10)).unwrap();
        assert_eq!(read_installed_version(&store), Some(10));
        store.store_log_problem(&create_record(2, 20)).unwrap();
        assert_eq!(read_installed_version(&store), None);
    }
}
