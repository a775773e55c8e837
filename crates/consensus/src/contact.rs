//! Which voters answer this node on the Raft port, and whom it waits for.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use pessimist_ledger::NodeId;

use crate::node::Node;
use crate::poll::{Poll, poll_nodes};
use crate::rules::ExclusionStage;
use crate::types::Cluster;
use crate::{Consensus, Error, Member, Phase};

const CONTACT_INTERVAL: Duration = Duration::from_millis(250);
/// A shorter silence, such as a restart, is not reported.
const REPORTED_SILENCE: Duration = Duration::from_secs(3);
/// A voter that has answered a poll starts no exclusion of the caller for `Config::exclusion_delay`, which is longer.
const ADMISSION_LIFETIME: Duration = Duration::from_secs(10);

/// A node's current view of the other voters.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contact {
    /// False after a few seconds in which this node heard no leader, or its leader no majority.
    pub has_quorum: bool,
    /// Whether a recent poll showed that no voter excludes this node, so that it counts in every quorum.
    pub is_admitted: bool,
    pub silent_names: Vec<String>,
    /// The silent voters that a recovery does not wait for.
    pub excluded_names: Vec<String>,
    /// The silent voters without which this node cannot safely take its full part.
    pub awaited_names: Vec<String>,
    /// Whether a majority of the voters answers with its Raft state, and no entry is known to be missing from it.
    /// [`Consensus::waive_voter`] needs this.
    pub has_intact_majority: bool,
    /// Why the leader refuses to register this node.
    pub registration_refusal: Option<String>,
}

#[derive(Default)]
pub struct ContactTable(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// For each voter of the last poll, when the first of its consecutive unanswered polls began.
    silent_since: HashMap<NodeId, Option<Instant>>,
    last_calls: HashMap<NodeId, Instant>,
    /// When the last poll began, if it showed that no voter excludes this node.
    admitted_at: Option<Instant>,
    /// No other voter answered the last poll.
    is_cut_off: bool,
    has_intact_majority: bool,
    rolled_back_name: Option<String>,
    registration_refusal: Option<String>,
    isolated_leader_ids: BTreeSet<NodeId>,
    waived_names: BTreeSet<String>,
    /// The highest log index among the voters that answered the last poll.
    last_log_index: Option<(Cluster, u64)>,
    /// The highest index that [`Consensus::record_commit`] has received for each history.
    committed_indexes: BTreeMap<Cluster, u64>,
}

impl Table {
    /// With a majority answering, this proves that a disk is old, since every majority holds every committed entry.
    fn lacks_committed_entry(&self) -> bool {
        self.last_log_index.is_some_and(|(cluster, index)| self.committed_indexes.get(&cluster) > Some(&index))
    }
}

impl ContactTable {
    fn lock_table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("no holder panics")
    }

    pub fn record_poll(&self, poll: &Poll, cluster: Cluster, start: Instant, own_id: Option<NodeId>) {
        let (voters, mut table) = (poll.get_voters(cluster), self.lock_table());
        let find_silence = |voter: &Member| {
            poll.find_report(voter)
                .is_none()
                .then(|| table.silent_since.get(&voter.id).copied().flatten().unwrap_or(start))
        };
        table.silent_since = voters.iter().map(|voter| (voter.id, find_silence(voter))).collect();
        table.rolled_back_name = poll.find_unrepaired_rollback().map(|report| report.peer.name.clone());
        table.has_intact_majority = poll.has_majority(cluster, |_| true) && table.rolled_back_name.is_none();
        let last_log_ids = poll.list_voter_reports(cluster).filter_map(|report| report.last_log_id);
        table.last_log_index = last_log_ids.map(|id| (cluster, id.index)).max();
        let is_complete = table.silent_since.values().all(Option::is_none);
        let is_cut_off = poll.list_voter_reports(cluster).all(|report| Some(report.node_id) == own_id);
        // A poll during which a partition ends can miss a voter that runs.
        let was_cut_off = std::mem::replace(&mut table.is_cut_off, is_cut_off);
        let is_blocked = |id| poll.list_voter_reports(cluster).any(|report| report.exclusion.blocks_node(id));
        table.admitted_at =
            ((is_complete || !is_cut_off && !was_cut_off) && !own_id.is_some_and(is_blocked)).then_some(start);
        table.isolated_leader_ids = poll
            .list_reports(cluster)
            .filter(|report| report.is_leader && report.is_isolated)
            .map(|report| report.node_id)
            .collect();
        table.waived_names.retain(|name| poll.reports.iter().all(|report| report.peer.name != *name));
    }

    pub fn record_refusal(&self, cause: String) {
        let cause = format!("`worker` in the configuration contradicts the membership: {cause}");
        if self.lock_table().registration_refusal.replace(cause.clone()).is_none() {
            tracing::error!(cause, "the leader refuses to register this node");
        }
    }

    pub fn clear_refusal(&self) {
        self.lock_table().registration_refusal = None;
    }

    pub fn record_call(&self, id: NodeId) {
        self.lock_table().last_calls.insert(id, Instant::now());
    }

    /// Whether the voter has neither answered nor called for `duration`.
    pub fn is_absent(&self, id: NodeId, duration: Duration) -> bool {
        self.measure_silence(id) >= Some(duration)
            && self.lock_table().last_calls.get(&id).is_none_or(|called_at| called_at.elapsed() >= duration)
    }

    fn measure_silence(&self, id: NodeId) -> Option<Duration> {
        self.lock_table().silent_since.get(&id)?.map(|start| start.elapsed())
    }

    pub fn is_answering(&self, id: NodeId) -> bool {
        self.lock_table().silent_since.get(&id) == Some(&None)
    }

    pub fn is_waived(&self, name: &str) -> bool {
        self.lock_table().waived_names.contains(name)
    }

    pub fn list_waived_names(&self) -> BTreeSet<String> {
        self.lock_table().waived_names.clone()
    }
}

pub async fn poll_periodically(node: &Node) -> Infallible {
    loop {
        poll_nodes(node).await;
        tokio::time::sleep(CONTACT_INTERVAL).await;
    }
}

impl Consensus {
    pub fn get_contact(&self) -> Contact {
        let (node, status, exclusion) = (&self.node, self.get_status(), self.node.get_exclusion());
        let mut silent = status.get_voters();
        silent.retain(|voter| node.contact.measure_silence(voter.id) >= Some(REPORTED_SILENCE));
        let list_names = |is_listed: &dyn Fn(&NodeId) -> bool| -> Vec<_> {
            silent.iter().filter(|voter| is_listed(&voter.id)).map(|voter| voter.peer.name.clone()).collect()
        };
        let has_stage = |stage| exclusion.stage == stage;
        // A leader without a majority still sends heartbeats to the followers that it reaches.
        let is_leader_isolated =
            status.leader.is_some_and(|id| node.contact.lock_table().isolated_leader_ids.contains(&id));
        let admitted_at = node.contact.lock_table().admitted_at;
        let registration_refusal = node.contact.lock_table().registration_refusal.clone();
        let lacks_committed_entry = node.contact.lock_table().lacks_committed_entry();
        Contact {
            registration_refusal,
            has_quorum: !is_leader_isolated
                && node.get_current_session().is_ok_and(|session| !session.is_isolated(node)),
            is_admitted: admitted_at.is_some_and(|start| start.elapsed() < self.scale_timeout(ADMISSION_LIFETIME)),
            silent_names: list_names(&|_| true),
            excluded_names: list_names(&|id| has_stage(ExclusionStage::Stored) && exclusion.excluded_ids.contains(id)),
            awaited_names: match status.phase {
                Phase::Recovering { waiting_for } => waiting_for,
                _ => list_names(&|id| has_stage(ExclusionStage::Ending) && exclusion.remaining_ids.contains(id)),
            },
            has_intact_majority: node.contact.lock_table().has_intact_majority && !lacks_committed_entry,
        }
    }

    /// Returns an error once this node has no quorum, so that its clients need not wait for a timeout.
    pub async fn wait_for_quorum_loss(&self) -> Error {
        loop {
            tokio::time::sleep(CONTACT_INTERVAL).await;
            if !self.get_contact().has_quorum {
                return Error::from_isolation();
            }
        }
    }

    /// Records that an entry was committed, which the caller has verified. A waiver must not lose it.
    pub fn record_commit(&self, cluster_id: u64, epoch: u64, index: u64) {
        let mut table = self.node.contact.lock_table();
        let highest_index = table.committed_indexes.entry(Cluster { id: cluster_id, epoch }).or_default();
        *highest_index = index.max(*highest_index);
    }

    /// Stops waiting for the silent voter `name`, as if it had answered with an empty disk, until it answers again.
    ///
    /// This can lose committed entries only if another voter has, or later gets, an old disk that neither a runtime
    /// record nor [`Self::record_commit`] exposes.
    pub fn waive_voter(&self, name: &str) -> Result<(), Error> {
        let contact = self.get_contact();
        if !contact.awaited_names.iter().any(|awaited| awaited == name) {
            return Ok(());
        }
        if let Some(rolled_back_name) = &self.node.contact.lock_table().rolled_back_name {
            return Err(Error::InvalidRequest(format!(
                "the disk of {rolled_back_name} is an old copy, and only a silent replica can have what it lacks; \
                 start {name}, or run `pessimist recover` if it is lost for good"
            )));
        }
        if self.node.contact.lock_table().lacks_committed_entry() {
            return Err(Error::InvalidRequest(format!(
                "a site has seen changes that no running replica has; start {name}, or run \
                 `pessimist recover` if it is lost for good"
            )));
        }
        if !contact.has_intact_majority {
            return Err(Error::InvalidRequest(format!(
                "without {name}, no majority of the replicas has its state; start more of them, or run \
                 `pessimist recover` if they are lost for good"
            )));
        }
        tracing::warn!(name, "an operator resumed the cluster without a silent replica");
        self.node.contact.lock_table().waived_names.insert(name.into());
        Ok(())
    }
}
