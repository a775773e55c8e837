//! The policy files of a site: `latest/` follows the alliance, and `released/` is what the plant runs.
//!
//! They differ only while the plant's engineer holds releases. The agent and the engineer's commands share a lock, so
//! the commands need neither the agent nor the cluster.

mod status;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use pessimist_files::inherit_owner;
use pessimist_import::LocalTime;
use pessimist_site_policy::{SitePolicy, VerdictKind};
use pessimist_supervisor::{TrialConfig, record_resumption, supplement_calibration};
use pessimist_types::{Hash, Release, SiteHold};
pub use status::PolicyStatus;

use crate::SiteConfig;
use crate::clearance::Clearance;
use crate::clock::read_unix_time_ms;
use crate::history::{HISTORY_FILE, HistoryHeader};
use crate::lease::{PolicyOrigin, StoredLease};
use crate::policy_directory::{POLICY_FILE, PolicyDirectory, PolicyFiles, compute_task_hash};
use crate::records::PolicyRecord;
use crate::site_state::{STATE_FILE, SiteState, StateStore};

const UNDONE_REASON: &str = "the alliance withdrew or rolled back this release";
const REVOKED_REASON: &str = "the site is revoked";

/// A command of the plant's engineer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PolicyCommand {
    /// Keeps the installed policy until `Approve` or `Resume`.
    Hold,
    /// Installs the latest release, which must have this number if one is given. A hold stays.
    Approve(Option<u64>),
    /// Returns the plant to its own controller, and holds releases.
    Withdraw,
    /// Installs the latest release, and ends the hold.
    Resume,
}

/// A difference between the files and the site's state.
#[derive(Clone, Copy)]
enum Correction {
    RemoveWithdrawn,
    RemoveUndoneInstalled,
    RemoveUndoneLatest,
    RestrictLatest,
    InstallLatest,
    SaveState,
}

#[derive(Clone)]
pub struct PolicyStore {
    share_costs: bool,
    has_trial: bool,
    is_meter_verified: bool,
    equipment_changed: Option<LocalTime>,
    data_directory: PathBuf,
    latest_directory: PolicyDirectory,
    released_directory: PolicyDirectory,
    pub states: StateStore,
}

impl PolicyStore {
    pub fn new(config: &SiteConfig) -> Self {
        Self::with_identity(config, None)
    }

    /// `identity` is that of the credentials. It names the site while `data_directory` has no history.
    pub fn with_identity(config: &SiteConfig, identity: Option<HistoryHeader>) -> Self {
        Self {
            share_costs: config.share_costs,
            has_trial: config.trial.as_ref().is_some_and(TrialConfig::has_dither),
            is_meter_verified: config.meter_verified,
            equipment_changed: config.equipment_changed.clone(),
            data_directory: config.data_directory.clone(),
            latest_directory: PolicyDirectory(config.data_directory.join("latest")),
            released_directory: PolicyDirectory(config.get_released_directory()),
            states: StateStore::with_identity(config, identity),
        }
    }

    /// Returns a store that installs policies in `path` instead of `released/`.
    pub fn with_released_directory(self, path: PathBuf) -> Self {
        Self { released_directory: PolicyDirectory(path), ..self }
    }

    /// False for the output of `local`.
    pub fn needs_lease(&self) -> bool {
        self.states.needs_lease()
    }

    /// No policy acts until an agent reaches the cluster again.
    pub fn end_lease(&self) {
        self.states.end_lease();
    }

    /// False if `data_directory` is unmounted or was lost.
    pub fn has_state(&self) -> bool {
        !self.states.read_state().is_missing
    }

    /// Gives a newly enrolled site its state file. An existing one stays.
    pub fn initialize_site(&self) -> Result<()> {
        let directory = &self.data_directory;
        let result = std::fs::create_dir_all(directory).and_then(|()| inherit_owner(directory));
        result.with_context(|| format!("cannot create {}", directory.display()))?;
        if !directory.join(STATE_FILE).try_exists()? {
            self.states.clear_runtime_state()?;
        }
        self.create_state_file()
    }

    pub fn create_state_file(&self) -> Result<()> {
        let _lock = self.lock_directory()?;
        let has_file = self.data_directory.join(STATE_FILE).try_exists()?;
        if has_file { Ok(()) } else { self.states.save_state(&self.states.create_first_state()) }
    }

    pub fn find_clearance(&self, state: &SiteState, task_hash: Option<Hash>) -> Clearance {
        Clearance::new(&state.judgements, task_hash, self.is_meter_verified)
    }

    /// Returns the releases that the next lease must decide on.
    pub fn list_stored_releases(&self) -> Vec<Release> {
        let records = [&self.released_directory, &self.latest_directory].map(PolicyDirectory::read_valid_record);
        let mut releases: Vec<_> = records.into_iter().flatten().map(|record| record.release).collect();
        releases.dedup();
        releases
    }

    /// Whether the last lease says nothing about a stored release, so that the next poll must not wait.
    pub fn has_undecided_release(&self, stored_releases: &[Release]) -> bool {
        let state = self.states.read_state();
        stored_releases.iter().any(|release| {
            !release.is_withdrawal && state.is_version_refused(release.hash) && !state.is_release_undone(release)
        })
    }

    /// Whether `latest/` lacks the result of a derivation from `release`. An unmounted disk may still have it.
    pub fn is_derivation_missing(&self, release: &Release) -> bool {
        let is_result = |record: PolicyRecord| {
            record.release == *release && ![UNDONE_REASON, REVOKED_REASON].contains(&record.reason.as_str())
        };
        self.check_history().is_ok() && !self.latest_directory.read_valid_record().is_some_and(is_result)
    }

    /// Applies `command` at the plant. A hold or a withdrawal applies until the next boot even after an error.
    pub fn apply_command(&self, command: PolicyCommand) -> Result<()> {
        let prepare_hold = || {
            let state = self.states.read_state();
            let SiteHold { is_held, withdrawn_at_ms, .. } = state.hold.hold;
            let (is_held, withdrawn_at_ms) = match command {
                PolicyCommand::Hold => (true, withdrawn_at_ms),
                PolicyCommand::Withdraw => (true, withdrawn_at_ms.or(Some(read_unix_time_ms()))),
                PolicyCommand::Approve(_) => (is_held || state.is_missing, None),
                PolicyCommand::Resume => (false, None),
            };
            (state.hold.create_successor(is_held, withdrawn_at_ms), state)
        };
        if command == PolicyCommand::Withdraw {
            // A paused agent may hold the lock. Any error recurs below.
            self.states.publish_hold(&prepare_hold().0).ok();
            self.states.end_other_leases();
        }
        let lock = self.lock_directory();
        let (hold, mut state) = prepare_hold();
        if let PolicyCommand::Hold | PolicyCommand::Withdraw = command {
            let result = self.states.publish_hold(&hold);
            result.unwrap_or_else(|error| tracing::warn!("{error:#}"));
            let _lock = lock?;
            state.hold = hold;
            // A directory with a policy is no empty mount point, and `hold` is the only command that keeps that policy.
            if !self.data_directory.join(STATE_FILE).try_exists()? && self.released_directory.has_policy()? {
                state.is_missing = false;
            }
            // On a full disk the policy is removed all the same, which frees space for the state.
            self.apply_corrections(&state, false)?;
            let directory = self.data_directory.display();
            ensure!(
                !state.is_missing,
                "data_directory {directory} has no {STATE_FILE}: its disk is unmounted, or it was lost"
            );
            return Ok(());
        }
        let _lock = lock?;
        if state.is_missing {
            self.check_history()?;
        }
        self.apply_corrections(&state, false)?;
        let (latest, files) = (self.latest_directory.read_record()?, self.latest_directory.read_files()?);
        if let PolicyCommand::Approve(expected_release) = command {
            let latest = latest.as_ref().context("no release has reached this site yet")?;
            let release = latest.release.release;
            if let Some(expected) = expected_release {
                ensure!(expected == release, "the latest release at this site is {release}, not {expected}");
            }
            ensure!(files.is_some(), "release {release} has no policy for this plant: {}", latest.reason);
        }
        latest.iter().try_for_each(|record| self.install_policy(&state, record, files.as_ref()))?;
        self.states.save_state(&SiteState { hold: hold.clone(), ..state })?;
        self.states.publish_hold(&hold)
    }

    /// Records that the ledger has `confirmed`, and applies it if it is later than the site's own hold.
    pub fn record_confirmed_hold(&self, confirmed: SiteHold) -> Result<()> {
        let _lock = self.lock_directory();
        let state = SiteState { hold: self.states.merge_confirmed_hold(confirmed), ..self.states.read_state() };
        self.states.publish_hold(&state.hold).and(self.apply_corrections(&state, false))
    }

    /// Makes the files follow the site's state, also after earlier ones have returned with a disk or a copy.
    ///
    /// `may_await` keeps a rolled-back policy's file for a while, so that the agent can replace it atomically.
    pub fn enforce_state(&self, may_await: bool) -> Result<()> {
        // Both results must come from one lease, which the heartbeat can replace at any time.
        let read_state = || {
            let lease = self.states.read_lease();
            let awaits_replacement = may_await && lease.as_ref().is_some_and(StoredLease::awaits_replacement);
            (self.states.read_state_with(lease), awaits_replacement)
        };
        let (state, awaits_replacement) = read_state();
        // The first test takes no lock, so that a paused agent does not block the engineer's commands.
        if self.list_corrections(&state, awaits_replacement).is_empty() {
            return Ok(());
        }
        let _lock = self.lock_directory()?;
        let (state, awaits_replacement) = read_state();
        self.apply_corrections(&state, awaits_replacement)
    }

    fn list_corrections(&self, state: &SiteState, awaits_replacement: bool) -> Vec<Correction> {
        let (released, latest) = (&self.released_directory, &self.latest_directory);
        let is_latest_undone = has_undone_policy(state, latest);
        // The record of a lost file must not replace the installed policy.
        let has_file = |record: &PolicyRecord| !record.adopted || latest.has_policy().unwrap_or(false);
        let latest_record = latest.read_valid_record().filter(|record| !is_latest_undone && has_file(record));
        let is_latest_restricted = latest_record.clone().is_some_and(|mut record| {
            latest.has_policy().unwrap_or(false)
                && restrict_record(&mut record, &self.find_clearance(state, latest.read_task_hash()))
        });
        // `released/` is written first, so after a crash it is the later one.
        let rank_record = |record: PolicyRecord| (record.release.release, record.checked_at_ms);
        let is_latest_later = latest_record.map(rank_record) > released.read_valid_record().map(rank_record);
        let is_installed_undone = has_undone_policy(state, released) && (state.is_held() || !awaits_replacement);
        let corrections = [
            (Correction::RemoveWithdrawn, state.is_withdrawn_at_plant() && released.has_policy().unwrap_or(false)),
            (Correction::RemoveUndoneInstalled, is_installed_undone && !state.is_withdrawn_at_plant()),
            (Correction::RemoveUndoneLatest, is_latest_undone),
            (Correction::RestrictLatest, is_latest_restricted),
            (Correction::InstallLatest, is_latest_later && !is_latest_restricted && !state.is_held()),
            (Correction::SaveState, self.states.is_save_due(state)),
        ];
        corrections.into_iter().filter_map(|(correction, is_due)| is_due.then_some(correction)).collect()
    }

    /// A failure does not keep the other corrections from being made.
    fn apply_corrections(&self, state: &SiteState, awaits_replacement: bool) -> Result<()> {
        let apply_correction = |correction| match correction {
            Correction::RemoveWithdrawn => self.released_directory.remove_policy(),
            Correction::RemoveUndoneInstalled => remove_undone_policy(state, &self.released_directory),
            Correction::RemoveUndoneLatest => remove_undone_policy(state, &self.latest_directory),
            Correction::RestrictLatest | Correction::InstallLatest => {
                let record = self.latest_directory.read_record()?.context("latest/ has lost its record")?;
                self.write_latest(state, record, self.latest_directory.read_files()?)
            }
            Correction::SaveState => self.states.save_state(state),
        };
        self.list_corrections(state, awaits_replacement).into_iter().map(apply_correction).fold(Ok(()), Result::and)
    }

    fn install_policy(&self, state: &SiteState, record: &PolicyRecord, files: Option<&PolicyFiles>) -> Result<()> {
        let weakest_verdict = if self.has_trial { VerdictKind::InsufficientEvidence } else { VerdictKind::Adopted };
        let could_act = |mut installed: PolicyRecord| {
            restrict_record(&mut installed, &self.find_clearance(state, self.released_directory.read_task_hash()));
            get_verdict(&installed) <= weakest_verdict && !state.is_version_refused(installed.release.hash)
        };
        let is_interrupted = !self.released_directory.has_policy()?
            || state.is_withdrawn_at_plant()
            || state.is_missing
            || !self.released_directory.read_valid_record().is_none_or(could_act);
        if files.is_some() && is_interrupted {
            record_resumption(&self.released_directory.0.join(POLICY_FILE))?;
        }
        self.released_directory.write_policy(record, files)
    }

    /// Stores the result of a derivation, and installs it unless releases are held. It is discarded if its release
    /// was undone in the meantime.
    pub fn store_latest(&self, record: PolicyRecord, files: Option<PolicyFiles>) -> Result<()> {
        let _lock = self.lock_directory()?;
        let record = PolicyRecord { equipment_changed: self.equipment_changed.clone(), ..record };
        self.write_latest(&self.states.read_state(), record, files)
    }

    /// Like [`Self::store_latest`] without files, but keeps a policy that an earlier log gave for the same release
    /// and the same equipment.
    pub fn store_log_problem(&self, failure: PolicyRecord) -> Result<()> {
        let _lock = self.lock_directory()?;
        let state = self.states.read_state();
        for directory in [&self.latest_directory, &self.released_directory] {
            if let Some(earlier) = directory.read_valid_record().filter(|earlier| earlier.release == failure.release)
                && earlier.equipment_changed == self.equipment_changed
                && let Some(files) = directory.read_files()?
            {
                let PolicyRecord { checked_at_ms, is_provisional, problem, .. } = failure;
                let record = PolicyRecord { checked_at_ms, is_provisional, problem, ..earlier };
                return self.write_latest(&state, record, Some(files));
            }
        }
        self.write_latest(&state, failure, None)
    }

    /// The only function that stores a new policy. It applies the lease and the flags that are known by now.
    fn write_latest(&self, state: &SiteState, mut record: PolicyRecord, mut files: Option<PolicyFiles>) -> Result<()> {
        // Once `latest/` shows a withdrawal or rollback, the policy that it ends is gone.
        if state.is_held() && has_undone_policy(state, &self.released_directory) {
            remove_undone_policy(state, &self.released_directory)?;
        }
        if !record.release.is_withdrawal && state.is_version_refused(record.release.hash) {
            return Ok(());
        }
        self.check_history()?;
        let clearance =
            self.find_clearance(state, files.as_ref().and_then(|files| compute_task_hash(files.task_text.as_ref()?)));
        if files.is_some() && restrict_record(&mut record, &clearance) {
            // An unreadable policy is removed.
            files = files.and_then(|files| {
                let mut policy = SitePolicy::from_onnx(&files.onnx).ok()?;
                clearance.restrict_verdict(&mut policy.verdict);
                Some(PolicyFiles { onnx: policy.to_onnx(), ..files })
            });
        }
        // A stricter verdict must apply also on a disk without room for a second policy file.
        let write_directory = |directory: &PolicyDirectory, write_policy: &dyn Fn() -> Result<()>| {
            let is_stricter = directory.read_valid_record().is_none_or(|old| get_verdict(&record) > get_verdict(&old));
            write_policy().or_else(|error| {
                if is_stricter { directory.remove_policy().and_then(|()| write_policy()) } else { Err(error) }
            })
        };
        let mut result = Ok(());
        if !state.is_held() {
            result = write_directory(&self.released_directory, &|| self.install_policy(state, &record, files.as_ref()));
        } else if let Some(files) = &files
            && self.released_directory.has_policy()?
            && let Err(error) = supplement_calibration(&self.released_directory.0.join(POLICY_FILE), &files.onnx)
        {
            tracing::warn!("cannot update the calibration of the held policy: {error:#}");
        }
        let latest = &self.latest_directory;
        result.and(write_directory(latest, &|| latest.write_policy(&record, files.as_ref())))
    }

    /// Fails in an empty mount point, whose files the returning disk would hide.
    fn check_history(&self) -> Result<()> {
        ensure!(
            self.data_directory.join(HISTORY_FILE).try_exists()?,
            "data_directory {} has no {HISTORY_FILE}; if its disk is unmounted, repeat the command once it is back, \
             and otherwise start the agent first",
            self.data_directory.display()
        );
        Ok(())
    }

    fn lock_directory(&self) -> Result<File> {
        let directory = File::open(&self.data_directory).with_context(|| {
            format!("cannot open data_directory {}; has the agent run here?", self.data_directory.display())
        })?;
        directory.lock()?;
        Ok(directory)
    }
}

/// A record of an earlier agent has no verdict.
fn get_verdict(record: &PolicyRecord) -> VerdictKind {
    record.verdict.unwrap_or(if record.adopted { VerdictKind::Adopted } else { VerdictKind::InsufficientEvidence })
}

/// Returns whether `record` permitted more than `clearance` does.
fn restrict_record(record: &mut PolicyRecord, clearance: &Clearance) -> bool {
    let Some(verdict) = clearance.find_restriction().filter(|verdict| verdict.kind > get_verdict(record)) else {
        return false;
    };
    (record.adopted, record.verdict, record.reason) = (false, Some(verdict.kind), verdict.reason);
    (record.estimated_gain, record.estimated_gain_percent) = (None, None);
    record.diagnosis.clone_from(&clearance.finding);
    true
}

fn has_undone_policy(state: &SiteState, directory: &PolicyDirectory) -> bool {
    directory.has_policy().unwrap_or(false)
        && match directory.read_valid_record() {
            Some(record) => {
                // The record may be an earlier copy than the file.
                let is_other_permitted = |origin: PolicyOrigin| {
                    origin.version_hash != record.release.hash
                        && state.permitted_versions.iter().flatten().any(|hash| *hash == origin.version_hash)
                };
                record.release.is_withdrawal
                    || state.is_release_undone(&record.release)
                        && !PolicyOrigin::read_file(&directory.0.join(POLICY_FILE)).is_some_and(is_other_permitted)
            }
            None => {
                let origin = PolicyOrigin::read_file(&directory.0.join(POLICY_FILE));
                // Without a record the release's number is unknown, so only a version that the cluster has named is undone.
                state.is_revoked
                    || origin.is_some_and(|origin| {
                        state.undone_releases.iter().any(|undone| undone.hash == origin.version_hash)
                    })
            }
        }
}

/// The record stays, since it tells the engineer the cause.
fn remove_undone_policy(state: &SiteState, directory: &PolicyDirectory) -> Result<()> {
    let Some(record) = directory.read_valid_record() else { return directory.remove_policy() };
    if record.release.is_withdrawal {
        return directory.write_policy(&record, None);
    }
    let PolicyRecord { release, checked_at_ms, measured_savings, violation_rises, diagnosis, .. } = record;
    let reason = if state.is_revoked { REVOKED_REASON } else { UNDONE_REASON }.into();
    let kept = PolicyRecord {
        release,
        checked_at_ms,
        measured_savings,
        violation_rises,
        diagnosis,
        reason,
        ..PolicyRecord::default()
    };
    directory.write_policy(&kept, None)
}
