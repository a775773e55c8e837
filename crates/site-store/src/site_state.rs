//! `state.json`: the plant's hold, and the cluster's last answer about this site.
//!
//! The file only restricts. It may be an earlier copy, so a policy also needs a [lease](crate::lease) to act.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use pessimist_files::{PUBLIC_MODE, inherit_owner};
use pessimist_types::{Hash, Judgement, Lease, Release, SiteHold};
use serde::{Deserialize, Serialize};

use crate::SiteConfig;
use crate::clearance::end_disproved_flags;
use crate::clock::BootTime;
use crate::history::HistoryHeader;
use crate::known_tasks::list_tasks;
use crate::lease::StoredLease;
use crate::lease_directory::LeaseDirectory;
use crate::records::{read_record, write_record};
use crate::upgrade::{has_earlier_format, import_earlier_state, remove_earlier_state};

pub const STATE_FILE: &str = "state.json";
/// Bounds `SiteState::undone_releases`. The file of a forgotten release stays until the next poll names it.
const MAX_UNDONE_RELEASE_COUNT: usize = 64;

/// A hold as the site knows it. All changes between two confirmations share one sequence number.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LocalHold {
    #[serde(flatten)]
    pub hold: SiteHold,
    /// The ledger has stored `hold`.
    pub(crate) is_confirmed: bool,
    /// The site's earlier holds with this sequence number. The ledger may have stored one, and its reply been lost.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    replaced_holds: Vec<SiteHold>,
}

fn rank_hold(hold: SiteHold) -> (bool, bool) {
    (hold.withdrawn_at_ms.is_some(), hold.is_held)
}

impl LocalHold {
    fn from_confirmed(hold: SiteHold) -> Self {
        Self { hold, is_confirmed: true, replaced_holds: Vec::new() }
    }

    /// Returns the unconfirmed hold that follows this one.
    pub(crate) fn create_successor(&self, is_held: bool, withdrawn_at_ms: Option<u64>) -> Self {
        let sequence = self.hold.sequence.saturating_add(self.is_confirmed.into()).max(1);
        let hold = SiteHold { sequence, is_held, withdrawn_at_ms };
        let earlier_holds = self.replaced_holds.iter().copied().chain([self.hold]);
        let replaced_holds = earlier_holds.filter(|earlier| earlier.sequence == sequence && *earlier != hold).collect();
        Self { hold, is_confirmed: false, replaced_holds }
    }

    /// The higher sequence number wins, and `other` wins a tie. An unconfirmed hold may have been made on an earlier
    /// copy of the site, so it survives a higher number, but only if it is stricter, or has replaced `other`.
    fn merge_hold(self, other: Self) -> Self {
        let is_replaced = other.is_confirmed && self.replaced_holds.contains(&other.hold);
        if other.hold.sequence < self.hold.sequence {
            self
        } else if is_replaced || self.is_stricter_command(&other) {
            other.create_successor(self.hold.is_held, self.hold.withdrawn_at_ms)
        } else {
            other
        }
    }

    fn is_stricter_command(&self, other: &Self) -> bool {
        !self.is_confirmed && rank_hold(self.hold) > rank_hold(other.hold)
    }

    /// Merges the last command since boot. Its sequence number is too low if the state file was out of reach.
    fn merge_command(self, command: Self) -> Self {
        if command.is_stricter_command(&self) { command.merge_hold(self) } else { self.merge_hold(command) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteState {
    pub(crate) hold: LocalHold,
    /// The manifest hashes of the versions that the last lease named. Absent before the first lease.
    pub(crate) permitted_versions: Option<Vec<Hash>>,
    /// The releases that the cluster has refused by name, oldest first. Any other that a lease omits is only unknown.
    #[serde(default)]
    pub(crate) undone_releases: Vec<Release>,
    /// The number of the cluster's current release if that is a withdrawal, or else 0.
    #[serde(default)]
    pub(crate) withdrawal_release: u64,
    /// The agent's config lacks `meter_verified`, which a held policy may have been derived with.
    #[serde(default)]
    pub(crate) is_meter_unverified: bool,
    /// One for each task, oldest first.
    pub(crate) judgements: Vec<Judgement>,
    pub is_revoked: bool,
    /// `data_directory` has no readable state file: it was lost, or its disk is unmounted.
    #[serde(skip)]
    pub is_missing: bool,
}

impl SiteState {
    pub fn is_held(&self) -> bool {
        self.hold.hold.is_held || self.is_missing
    }

    pub(crate) fn is_withdrawn_at_plant(&self) -> bool {
        self.hold.hold.withdrawn_at_ms.is_some()
    }

    /// Whether the cluster has said that `release` must not act, which alone permits removing its file. The state may be
    /// an earlier copy, so it says nothing about a later release, even of the same version.
    pub(crate) fn is_release_undone(&self, release: &Release) -> bool {
        let is_named = |undone: &Release| undone.hash == release.hash && undone.release >= release.release;
        self.is_revoked || release.release < self.withdrawal_release || self.undone_releases.iter().any(is_named)
    }

    /// Whether the last lease omits a version, which may be undone or unknown.
    pub fn is_version_refused(&self, hash: Hash) -> bool {
        self.permitted_versions.as_ref().is_some_and(|versions| !versions.contains(&hash))
    }

    /// A restored cluster can lack a judgement, so only one of a later round replaces it.
    fn merge_state(mut self, later: Self) -> Self {
        for judgement in later.judgements {
            let is_same_task = |known: &Judgement| known.task_hash == judgement.task_hash;
            if !self.judgements.iter().any(|known| is_same_task(known) && known.round >= judgement.round) {
                self.judgements.retain(|known| !is_same_task(known));
                self.judgements.push(judgement);
            }
        }
        self.judgements.sort_by_key(|judgement| judgement.round);
        self.judgements.drain(..self.judgements.len().saturating_sub(Judgement::MAX_COUNT));
        Self {
            hold: self.hold.merge_hold(later.hold),
            permitted_versions: later.permitted_versions,
            undone_releases: later.undone_releases,
            withdrawal_release: later.withdrawal_release,
            is_meter_unverified: later.is_meter_unverified,
            is_revoked: later.is_revoked,
            ..self
        }
    }
}

/// The request and the view that belong to a lease.
pub struct PollContext<'a> {
    pub requested_at: BootTime,
    /// The releases that the request named. The lease decides on these, and may omit any other.
    pub stored_releases: &'a [Release],
    /// The cluster's current release or withdrawal.
    pub release: Option<Release>,
    /// The cluster may lack a withdrawal, so it can only narrow the lease.
    pub is_restricting_only: bool,
}

/// Combines the state file with what was learned since boot, which applies even if no disk can store it.
#[derive(Clone)]
pub struct StateStore {
    config: Arc<SiteConfig>,
    /// Absent in the output of `local`.
    lease_directory: Option<LeaseDirectory>,
    /// The last lease that this process received. Clones share it.
    received_lease: Arc<Mutex<Option<StoredLease>>>,
}

impl StateStore {
    pub fn new(config: &SiteConfig) -> Self {
        Self::with_identity(config, None)
    }

    /// `identity` is that of the credentials. It names the site while `data_directory` has no history.
    pub(crate) fn with_identity(config: &SiteConfig, identity: Option<HistoryHeader>) -> Self {
        let directory = &config.data_directory;
        let lease_directory = (!is_output_of_local(directory))
            .then(|| LeaseDirectory::new(directory, HistoryHeader::read_directory(directory).or(identity)));
        Self { config: config.clone().into(), lease_directory, received_lease: Arc::default() }
    }

    pub fn needs_lease(&self) -> bool {
        self.lease_directory.is_some()
    }

    fn get_path(&self) -> PathBuf {
        self.config.data_directory.join(STATE_FILE)
    }

    pub(crate) fn read_lease(&self) -> Option<StoredLease> {
        let received = self.received_lease.lock().expect("lock is not poisoned").clone();
        received.or_else(|| self.lease_directory.as_ref()?.read_lease())
    }

    pub fn read_state(&self) -> SiteState {
        self.read_state_with(self.read_lease())
    }

    pub(crate) fn read_state_with(&self, lease: Option<StoredLease>) -> SiteState {
        let stored = match read_record(&self.get_path()) {
            Ok(Some(state)) => state,
            Ok(None) if has_earlier_format(&self.config) => import_earlier_state(&self.config),
            _ => SiteState { is_missing: true, ..SiteState::default() },
        };
        self.add_runtime_state(stored, lease)
    }

    fn add_runtime_state(&self, mut state: SiteState, lease: Option<StoredLease>) -> SiteState {
        if let Some(hold) = self.lease_directory.as_ref().and_then(LeaseDirectory::read_hold) {
            state.hold = state.hold.merge_command(hold);
        }
        match lease {
            Some(lease) => state.merge_state(lease.state),
            None => state,
        }
    }

    /// Whether [`Self::save_state`] would change the file.
    pub(crate) fn is_save_due(&self, state: &SiteState) -> bool {
        !state.is_missing && read_record(&self.get_path()).ok().flatten().as_ref() != Some(state)
    }

    /// The caller must exclude other writers.
    pub fn save_state(&self, state: &SiteState) -> Result<()> {
        let is_new = !self.get_path().exists();
        write_record(&self.get_path(), state, PUBLIC_MODE)?;
        // Root may run the command, and the service account must read the result.
        inherit_owner(&self.get_path())?;
        if is_new {
            remove_earlier_state(&self.config);
        }
        Ok(())
    }

    /// Returns the state of a site that has had no state file yet.
    pub(crate) fn create_first_state(&self) -> SiteState {
        self.add_runtime_state(import_earlier_state(&self.config), self.read_lease())
    }

    /// Discards the lease and the hold of a site that had the same `data_directory`.
    pub(crate) fn clear_runtime_state(&self) -> Result<()> {
        self.lease_directory.iter().try_for_each(LeaseDirectory::remove_files)
    }

    /// Ends the leases that this site has under another `data_directory` or account.
    pub fn end_other_leases(&self) {
        self.lease_directory.iter().for_each(LeaseDirectory::remove_other_leases);
    }

    pub fn end_lease(&self) {
        if let Some(lease) = self.received_lease.lock().expect("lock is not poisoned").as_mut() {
            lease.obtained_at = None;
        }
        self.lease_directory.iter().for_each(LeaseDirectory::remove_lease);
    }

    /// Makes `hold` apply until the next boot.
    pub(crate) fn publish_hold(&self, hold: &LocalHold) -> Result<()> {
        self.lease_directory.iter().try_for_each(|directory| directory.write_hold(hold))
    }

    /// Returns the hold for the next poll. The ledger ignores one that it has, and regains one that a restore lost.
    pub fn select_reported_hold(&self) -> Option<SiteHold> {
        Some(self.read_state().hold.hold).filter(|hold| self.needs_lease() && hold.sequence > 0)
    }

    /// Returns the site's hold, given that the ledger has `confirmed`.
    pub(crate) fn merge_confirmed_hold(&self, confirmed: SiteHold) -> LocalHold {
        self.read_state().hold.merge_hold(LocalHold::from_confirmed(confirmed))
    }

    /// Stores the answer to a poll.
    pub fn record_lease(&self, lease: Lease, context: PollContext) -> Result<()> {
        let PollContext { requested_at, stored_releases, release, is_restricting_only } = context;
        let (known, Lease { mut versions, hold, mut judgements, lost_judgement }) = (self.read_state(), lease);
        let (earlier_time, earlier_rollback) =
            self.read_lease().map(|earlier| (earlier.obtained_at, earlier.rollback)).unwrap_or_default();
        // Without a lease since boot, the state file may be a copy from before that run.
        let last_round = known.judgements.iter().chain(&judgements).map(|judgement| judgement.round).max();
        let is_unknown = |lost: &Judgement| earlier_time.is_none() && last_round.is_some_and(|last| last < lost.round);
        judgements.extend(lost_judgement.filter(|lost| self.needs_lease() && is_unknown(lost)));
        let mut undone_releases = known.undone_releases.clone();
        for named in stored_releases.iter().filter(|named| !named.is_withdrawal && !versions.contains(&named.hash)) {
            undone_releases.retain(|earlier| earlier != named);
            undone_releases.push(*named);
        }
        versions.retain(|hash| !(is_restricting_only && known.is_version_refused(*hash)));
        undone_releases.retain(|undone| !versions.contains(&undone.hash));
        undone_releases.drain(..undone_releases.len().saturating_sub(MAX_UNDONE_RELEASE_COUNT));
        let withdrawal_release = release.filter(|release| release.is_withdrawal).map_or(0, |release| release.release);
        let reported = SiteState {
            hold: LocalHold::from_confirmed(hold),
            permitted_versions: Some(versions),
            undone_releases,
            withdrawal_release: withdrawal_release.max(if is_restricting_only { known.withdrawal_release } else { 0 }),
            is_meter_unverified: !self.config.meter_verified,
            judgements,
            ..SiteState::default()
        };
        // The lease keeps the ledger's own hold, so that a later command can still replace an unconfirmed one.
        let mut state = SiteState { hold: reported.hold.clone(), ..known.merge_state(reported) };
        end_disproved_flags(&mut state.judgements, || list_tasks(&self.config.data_directory));
        let obtained_at = if is_restricting_only { earlier_time } else { Some(requested_at) };
        let rollback = release.filter(|release| release.restored_release.is_some() && !release.is_withdrawal).map(
            |Release { release, .. }| {
                earlier_rollback
                    .filter(|(number, _)| *number == release)
                    .unwrap_or_else(|| (release, BootTime::read_now()))
            },
        );
        self.write_lease(StoredLease { obtained_at, rollback, state })
    }

    pub fn record_revocation(&self) -> Result<()> {
        let (hold, permitted_versions) = (LocalHold::default(), Some(Vec::new()));
        let state = SiteState { hold, permitted_versions, is_revoked: true, ..self.read_state() };
        self.write_lease(StoredLease { obtained_at: None, rollback: None, state })
    }

    fn write_lease(&self, lease: StoredLease) -> Result<()> {
        *self.received_lease.lock().expect("lock is not poisoned") = Some(lease.clone());
        self.lease_directory.iter().try_for_each(|directory| directory.write_lease(&lease))
    }
}

/// Whether `data_directory` is OUT/state/sites/<site>/data, whose cluster runs only while `local` does.
fn is_output_of_local(data_directory: &Path) -> bool {
    let directory = data_directory.canonicalize().unwrap_or_default();
    directory.ancestors().nth(3).is_some_and(|state_directory| state_directory.join("membership.toml").exists())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sequence number, 0 for no hold, 1 for a hold or 2 for a withdrawal, and whether it is confirmed.
    fn create_hold((sequence, strictness, is_confirmed): (u64, u8, bool)) -> LocalHold {
        let hold = SiteHold { sequence, is_held: strictness > 0, withdrawn_at_ms: (strictness > 1).then_some(1) };
        LocalHold { hold, is_confirmed, ..LocalHold::default() }
    }

    #[test]
    fn earlier_copy_lifts_no_confirmed_hold_and_keeps_its_own_withdrawal() {
        for (site, ledger, expected) in [
            // An earlier copy, without and with a later command.
            ((1, 0, true), (2, 2), (2, 2, true)),
            ((2, 0, false), (2, 2), (2, 2, true)),
            ((2, 1, false), (3, 2), (3, 2, true)),
            ((2, 2, false), (5, 0), (6, 2, false)),
            ((2, 2, true), (3, 0), (3, 0, true)),
            // A command that the ledger has not stored yet, and one that it has.
            ((3, 0, false), (2, 2), (3, 0, false)),
            ((3, 2, false), (3, 2), (3, 2, true)),
            // A restored ledger.
            ((3, 2, true), (1, 0), (3, 2, true)),
        ] {
            let merged = create_hold(site).merge_hold(create_hold((ledger.0, ledger.1, true)));
            assert_eq!(merged, create_hold(expected), "{site:?} {ledger:?}");
        }
    }

    #[test]
    fn restored_cluster_ends_a_flag_only_with_a_later_round() {
        let create_state = |round, finding: Option<&str>| SiteState {
            judgements: vec![Judgement { round, finding: finding.map(Into::into), ..Judgement::default() }],
            ..SiteState::default()
        };
        let flagged = create_state(7, Some("wrong_unit"));
        assert_eq!(flagged.clone().merge_state(SiteState::default()), flagged);
        assert_eq!(flagged.clone().merge_state(create_state(3, None)), flagged);
        assert_eq!(flagged.merge_state(create_state(8, None)), create_state(8, None));
    }
}
