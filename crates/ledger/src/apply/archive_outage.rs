//! Counts the witnesses of an outage of the archive. `records/archive_outage.rs` has the rule.

use std::collections::{BTreeMap, BTreeSet};

use pessimist_types::SiteId;

use super::{Ledger, Outcome, require};
use crate::records::{
    ARCHIVE_OUTAGE, AWAITED_WITNESSES, ArchiveOutage, AwaitedWitness, EXPERIMENT_ANNOUNCEMENT, MISSING_WITNESSES_DETAIL,
};
use crate::tables::REGISTRY;
use crate::{ArchiveOutageQueries, ArchivedState, RegistryEntry, TaskId};

impl Ledger<'_> {
    /// The archive ends somewhere between `archived` and the current state.
    pub(super) fn begin_archive_outage(&mut self, archived: ArchivedState) -> Outcome<()> {
        self.end_archive_outage()?;
        let current = self.store.summarize_archived_state()?;
        // `find_incompleteness` rejects such an archive, wherever it ends.
        let has_archived_run = current.publishing_runs.iter().any(|run| archived.publishing_runs.contains(run));
        if has_archived_run || archived.is_restoring && current.is_restoring || !self.has_version_6_rules() {
            return Ok(());
        }
        let is_archived = |entry: &RegistryEntry| entry.position.1 <= archived.decision_index;
        let mut entries = REGISTRY.list_all(self.store)?;
        entries.retain(|entry| entry.status.receives_releases() || !is_archived(entry));
        // The witnesses of a task prove nothing if the archive may list none of its sites. If that holds for every
        // task, all sites must confirm, and are counted as the first task's.
        let archived_tasks =
            BTreeSet::from_iter(entries.iter().filter(|entry| is_archived(entry)).map(|entry| entry.task));
        entries.retain(|entry| archived_tasks.is_empty() || archived_tasks.contains(&entry.task));
        let mut missing_weights = BTreeMap::new();
        for entry in &entries {
            let task = if archived_tasks.is_empty() { TaskId::FIRST } else { entry.task };
            let witness = AwaitedWitness { task, weight: 1 + u32::from(is_archived(entry)) };
            AWAITED_WITNESSES.put_record(self.store, &entry.site, &witness)?;
            *missing_weights.entry(task).or_default() += 1;
        }
        // A run that has started already is either in the archive, or one of the decisions that it lacks.
        let min_decision_index = current.decision_index + u64::from(current.publishing_runs.is_empty());
        if !missing_weights.is_empty() {
            ARCHIVE_OUTAGE.put_record(self.store, &(), &ArchiveOutage { min_decision_index, missing_weights })?;
        }
        Ok(())
    }

    pub(super) fn confirm_outage_witnesses(&mut self, decision_indexes: BTreeMap<SiteId, u64>) -> Outcome<()> {
        let Some(mut outage) = ARCHIVE_OUTAGE.get_record(self.store, &())? else { return Ok(()) };
        for (site, _) in decision_indexes.into_iter().filter(|(_, index)| *index >= outage.min_decision_index) {
            let Some(AwaitedWitness { task, weight }) = AWAITED_WITNESSES.get_record(self.store, &site)? else {
                continue;
            };
            AWAITED_WITNESSES.delete_record(self.store, &site)?;
            outage.missing_weights.entry(task).and_modify(|missing| *missing = missing.saturating_sub(weight));
        }
        if outage.missing_weights.values().any(|missing| *missing == 0) {
            return self.end_archive_outage();
        }
        Ok(ARCHIVE_OUTAGE.put_record(self.store, &(), &outage)?)
    }

    pub(super) fn end_archive_outage(&mut self) -> Outcome<()> {
        if self.store.lacks_outage_witnesses()? {
            ARCHIVE_OUTAGE.delete_record(self.store, &())?;
            AWAITED_WITNESSES.take_all(self.store)?;
        }
        Ok(())
    }

    pub(super) fn announce_experiment(&mut self) -> Outcome<()> {
        if self.state.restore.is_none() && self.has_version_6_rules() {
            let last_run = if self.state.active_run.is_some() { 0 } else { self.state.last_run };
            EXPERIMENT_ANNOUNCEMENT.put_record(self.store, &(), &last_run)?;
        }
        Ok(())
    }

    /// A log from before the first announcement has experiments without one.
    pub(super) fn require_current_announcement(&self) -> Outcome<()> {
        let is_current =
            EXPERIMENT_ANNOUNCEMENT.get_record(self.store, &())?.is_none_or(|run| run == self.state.last_run);
        require!(is_current, Outdated, "run {} has ended during the request; repeat it", self.state.last_run);
        Ok(())
    }

    /// Precedes each step of a run that can lead to its first version.
    pub(super) fn require_outage_witnesses(&self) -> Outcome<()> {
        require!(!self.store.lacks_outage_witnesses()?, Outdated, "{MISSING_WITNESSES_DETAIL}");
        Ok(())
    }
}
