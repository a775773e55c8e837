//! The part of a poll's reply that is the same for all sites. A round's opening answers thousands of polls from one state
//! of the ledger, so each thread reads that part once.

use std::cell::RefCell;
use std::sync::Arc;

use pessimist_ledger::{LedgerState, Node, Queries, RecoveryQueries, SiteStatus, StoreResult, TaskId, TaskQueries};
use pessimist_protocol::wire::SiteView;
use pessimist_types::Hash;

use super::poll::list_addresses;
use crate::ledger_reader::TaskLedger;

pub struct FleetView {
    /// The ID of the ledger's state, and the task.
    key: (u64, TaskId),
    state: LedgerState,
    /// Has an active site's revision, and defaults in the other fields that depend on the site or its request.
    pub common_view: SiteView,
    pub latest_manifest: Option<String>,
    pub nodes: Vec<Node>,
}

thread_local! {
    static LAST_VIEW: RefCell<Option<Arc<FleetView>>> = const { RefCell::new(None) };
}

impl FleetView {
    pub fn from_ledger(ledger: &TaskLedger) -> StoreResult<Arc<Self>> {
        let key = (ledger.store.get_state_id(), ledger.task);
        LAST_VIEW.with_borrow_mut(|last_view| match last_view {
            Some(view) if view.key == key => Ok(view.clone()),
            _ => Ok(last_view.insert(Self::read_view(ledger, key)?.into()).clone()),
        })
    }

    fn read_view(ledger: &TaskLedger, key: (u64, TaskId)) -> StoreResult<Self> {
        let state = ledger.get_state()?;
        // Until a recovery has published its first version, a site can have seen a later one than the ledger's.
        let is_outdated = state.restore.is_some() || ledger.is_copy_deferred()?;
        let latest_version = state.latest_version.filter(|_| !is_outdated);
        let manifest = latest_version.map_or(Ok(None), |version| ledger.get_manifest_bytes(version))?;
        let revoked_identities = ledger.list_revoked_identities()?.into_iter();
        let common_view = SiteView {
            revoked_nodes: revoked_identities.filter(|identity| identity.starts_with("node ")).collect(),
            revision: SiteView::compute_revision(&state, SiteStatus::Active),
            epoch: state.epoch,
            is_restoring: state.restore.is_some(),
            active_site_count: state.active_site_count,
            active_run: state.active_run,
            round: state.active_round.map_or(Ok(None), |round| ledger.get_round(round))?,
            latest_version,
            latest_hash: manifest.as_deref().map(Hash::digest_bytes),
            learner_version: state.version.learner,
            active_task: ledger.get_task_activation()?.map(|active| active.bundle),
            proposed_tasks: ledger.list_proposed_bundles()?,
            node_addresses: list_addresses(ledger)?,
            ..SiteView::default()
        };
        let latest_manifest = manifest.and_then(|bytes| String::from_utf8(bytes).ok());
        Ok(Self { key, state, common_view, latest_manifest, nodes: ledger.list_nodes()? })
    }

    pub fn get_revision(&self, site_status: SiteStatus) -> String {
        match site_status {
            SiteStatus::Active => self.common_view.revision.clone(),
            _ => SiteView::compute_revision(&self.state, site_status),
        }
    }
}
