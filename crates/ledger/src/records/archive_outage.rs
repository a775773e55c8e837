//! Keeps a recovery from taking an archive that was unreachable for a complete one.
//!
//! An unreachable archive cannot record that it is behind. A recovery from it continues the version numbers once over
//! half of each task's archived sites have reported no later decision. So during an outage, no run publishes a version
//! before half of some task's archived sites have stored such a decision. Any majority then includes one of these
//! *witnesses*.
//!
//! An outage begins with the archive's suspension, and with a recovery from a complete archive. `find_incompleteness` rejects
//! each archive that a version can have followed in any other way. See `journal/decisions/cluster/archive-outage-witnesses.md`.

use std::collections::BTreeMap;

use pessimist_types::SiteId;
use pessimist_types::field_format::AddedField;
use serde::{Deserialize, Serialize};

use crate::tables::Table;
use crate::{LedgerState, Queries, ReadStore, StoreResult, TaskId, TaskQueries};

/// The task's last run when an experiment was announced, or 0 if a run was active. The start of an experiment publishes a
/// copy, so this decision precedes it.
pub(crate) const EXPERIMENT_ANNOUNCEMENT: Table<(), u64> = Table::new(125);
/// Exists only from the archive's suspension until enough witnesses have confirmed, or the archive has returned.
pub(crate) const ARCHIVE_OUTAGE: Table<(), ArchiveOutage> = Table::new(126);
/// The sites that the archive may count as enrolled, and that have not confirmed.
pub(crate) const AWAITED_WITNESSES: Table<SiteId, AwaitedWitness> = Table::new(127);

pub const MISSING_WITNESSES_DETAIL: &str = "the archive is unreachable, and fewer than half of the sites that \
    it lists have learned of that, so a recovery could use a new version's number again; reconnect the archive or the \
    sites, or run `pessimist archive detach`";

/// What the archive is known to have. Entries that were committed but not yet applied may have reached it too.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ArchivedState {
    pub decision_index: u64,
    /// The last run of each task whose next version needs no further decision. A recovery from such a state continues
    /// the numbers only if all sites report.
    pub publishing_runs: Vec<(TaskId, u64)>,
    #[serde(default, with = "AddedField::<100>")]
    pub is_restoring: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct ArchiveOutage {
    /// A witness has stored this decision or a later one.
    pub min_decision_index: u64,
    /// For each task, the `AwaitedWitness::weight` that it still lacks. One task suffices.
    pub missing_weights: BTreeMap<TaskId, u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct AwaitedWitness {
    pub task: TaskId,
    /// 2 if the archive certainly lists the site as enrolled, and 1 if it may. A task needs 1 for each of its sites, so
    /// that the certain witnesses are at least as many as the sites that could report without the decision.
    pub weight: u32,
}

/// The queries about an outage of the archive, available on every `ReadStore`.
pub trait ArchiveOutageQueries: ReadStore {
    /// Describes this ledger, for an archive that has it.
    fn summarize_archived_state(&self) -> StoreResult<ArchivedState> {
        let mut publishing_runs = Vec::new();
        for task in self.list_task_ids()? {
            let view = self.select_task(task);
            let state = view.get_state()?;
            let is_announced =
                state.last_run > 0 && EXPERIMENT_ANNOUNCEMENT.get_record(&view, &())? == Some(state.last_run);
            // The start of the run after an experiment publishes a copy.
            if state.active_run.is_some() || state.production.is_some() || is_announced {
                publishing_runs.push((task, state.last_run));
            }
        }
        let LedgerState { chain, restore, .. } = self.get_state()?;
        Ok(ArchivedState { decision_index: chain.index, publishing_runs, is_restoring: restore.is_some() })
    }

    /// For a recovery to `epoch` from an archive that ends with this ledger, returns why a version without witnesses can
    /// have followed it. The archive is a complete source only if there is no such cause.
    ///
    /// `is_repeated` tells that the recovery to `epoch - 1` had this archive, with the same sites, as a complete source.
    fn find_incompleteness(&self, epoch: u64, is_repeated: bool) -> StoreResult<Option<&'static str>> {
        let (state, archived) = (self.get_state()?, self.summarize_archived_state()?);
        let causes = [
            (state.version.ledger < 6, "release 0.4.0 wrote the archive, and may have continued without it"),
            // An outdated root can issue an epoch twice, but the sites that have reported to the first refuse the second.
            (
                epoch != state.epoch + 1 && !is_repeated,
                "another recovery has followed the archive, and may have continued without it",
            ),
            (archived.is_restoring, "a recovery was in progress"),
            (!archived.publishing_runs.is_empty(), "a run was active, or an experiment was the last to be requested"),
        ];
        Ok(causes.into_iter().find_map(|(applies, cause)| applies.then_some(cause)))
    }

    fn lacks_outage_witnesses(&self) -> StoreResult<bool> {
        Ok(ARCHIVE_OUTAGE.get_record(self, &())?.is_some())
    }

    /// Tells whether `site`, which has stored the decision `decision_index`, is a witness that has not confirmed.
    fn is_new_outage_witness(&self, site: &SiteId, decision_index: u64) -> StoreResult<bool> {
        Ok(ARCHIVE_OUTAGE.get_record(self, &())?.is_some_and(|outage| decision_index >= outage.min_decision_index)
            && AWAITED_WITNESSES.get_record(self, site)?.is_some())
    }
}

impl<S: ReadStore + ?Sized> ArchiveOutageQueries for S {}
