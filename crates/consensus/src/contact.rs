//! Which voters answer this node on the Raft port, and whom it waits for.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use pessimist_ledger::NodeId;

use crate::network::NodeReport;
use crate::node::Node;
use crate::poll::{Poll, poll_nodes};
use crate::types::Cluster;
use crate::{Consensus, Error, Member, Phase};

/// The pause between two polls of the other voters.
const CONTACT_INTERVAL: Duration = Duration::from_millis(250);
/// How long a voter must leave polls unanswered to be reported as unreachable. A restart takes less time.
const MIN_REPORTED_OUTAGE: Duration = Duration::from_secs(3);

/// A node's current view of the other voters.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contact {
    /// False after a few seconds in which this node heard no leader, or its leader no majority.
    pub has_quorum: bool,
    pub unreachable_names: Vec<String>,
    /// The unreachable voters without which this node cannot safely take its full part.
    pub awaited_names: Vec<String>,
    /// Whether a majority of the voters answers with its Raft state.
    pub has_intact_majority: bool,
    /// Why the leader refuses to register this node.
    pub registration_refusal: Option<String>,
}

#[derive(Default)]
pub struct ContactTable(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// For each voter of the last poll, when the first of its consecutive unanswered polls began.
    unreachable_since: HashMap<NodeId, Option<Instant>>,
    /// The voters at whose addresses a node without their state answered the last poll.
    replaced_ids: BTreeSet<NodeId>,
    /// Whether a voter answered the last poll from another Raft cluster.
    has_other_cluster: bool,
    /// Since when a majority has answered every poll.
    majority_since: Option<Instant>,
    has_intact_majority: bool,
    registration_refusal: Option<String>,
    isolated_leader_ids: BTreeSet<NodeId>,
}

impl ContactTable {
    fn lock_table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("no holder panics")
    }

    pub fn record_poll(&self, poll: &Poll, cluster: Cluster, start: Instant) {
        let (voters, mut table) = (poll.get_voters(cluster), self.lock_table());
        let find_outage_start = |voter: &Member| {
            poll.find_report(voter)
                .is_none()
                .then(|| table.unreachable_since.get(&voter.id).copied().flatten().unwrap_or(start))
        };
        table.unreachable_since = voters.iter().map(|voter| (voter.id, find_outage_start(voter))).collect();
        let reports: Vec<_> = voters.iter().filter_map(|voter| Some((voter.id, poll.find_report(voter)?))).collect();
        let is_foreign = |report: &NodeReport| report.cluster.is_some_and(|other| other != cluster);
        let replaced = reports.iter().filter(|(id, report)| report.node_id != *id && !is_foreign(report));
        table.replaced_ids = replaced.map(|(id, _)| *id).collect();
        table.has_other_cluster = reports.iter().any(|(_, report)| is_foreign(report));
        table.majority_since = table.majority_since.or(Some(start)).filter(|_| 2 * reports.len() > voters.len());
        table.has_intact_majority = poll.has_majority(cluster, |_| true);
        table.isolated_leader_ids = poll
            .list_reports(cluster)
            .filter(|report| report.is_leader && report.is_isolated)
            .map(|report| report.node_id)
            .collect();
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

    fn measure_outage(&self, id: NodeId) -> Option<Duration> {
        self.lock_table().unreachable_since.get(&id)?.map(|start| start.elapsed())
    }

    pub fn has_lost_disk(&self, id: NodeId) -> bool {
        self.lock_table().replaced_ids.contains(&id)
    }

    pub fn has_other_cluster(&self) -> bool {
        self.lock_table().has_other_cluster
    }

    pub fn is_answering(&self, id: NodeId) -> bool {
        self.lock_table().unreachable_since.get(&id) == Some(&None)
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
        let (node, status) = (&self.node, self.get_status());
        let mut unreachable = status.get_voters();
        unreachable.retain(|voter| node.contact.measure_outage(voter.id) >= Some(MIN_REPORTED_OUTAGE));
        let has_leader = node.get_current_session().is_ok_and(|session| !session.is_isolated(node));
        let table = node.contact.lock_table();
        Contact {
            // A leader without a majority still sends heartbeats to the followers that it reaches.
            has_quorum: has_leader && !status.leader.is_some_and(|id| table.isolated_leader_ids.contains(&id)),
            unreachable_names: unreachable.into_iter().map(|voter| voter.peer.name).collect(),
            awaited_names: if let Phase::Recovering { waiting_for } = status.phase { waiting_for } else { Vec::new() },
            has_intact_majority: table.has_intact_majority,
            registration_refusal: table.registration_refusal.clone(),
        }
    }

    /// Counts the voters among `node_ids` that have been unreachable for `duration`, during which a majority has answered.
    pub fn count_unreachable_voters(&self, node_ids: &[NodeId], duration: Duration) -> usize {
        if self.node.contact.lock_table().majority_since.is_none_or(|start| start.elapsed() < duration) {
            return 0;
        }
        let voters = self.get_status().get_voters().into_iter().filter(|voter| node_ids.contains(&voter.id));
        voters.filter(|voter| self.node.contact.measure_outage(voter.id) >= Some(duration)).count()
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
}
