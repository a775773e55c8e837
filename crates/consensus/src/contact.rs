//! Which voters answer this node on the Raft port, and whom it waits for.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use pessimist_ledger::NodeId;

use crate::node::Node;
use crate::poll::{Poll, poll_nodes};
use crate::rules::ExclusionStage;
use crate::{Consensus, Error, Member, Phase};

const CONTACT_INTERVAL: Duration = Duration::from_millis(250);
/// A shorter silence, such as a restart, is not reported.
const REPORTED_SILENCE: Duration = Duration::from_secs(3);

/// A node's current view of the other voters.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contact {
    /// False after a few seconds in which this node heard no leader, or its leader no majority.
    pub has_quorum: bool,
    pub silent_names: Vec<String>,
    /// The silent voters that a restart does not wait for.
    pub excluded_names: Vec<String>,
    /// The silent voters without which this node cannot safely take its full part.
    pub awaited_names: Vec<String>,
    /// Whether a majority of the voters answers with its Raft state, which [`Consensus::waive_voter`] needs.
    pub has_intact_majority: bool,
}

#[derive(Default)]
pub struct ContactTable(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// For each voter of the last poll, when the first of its consecutive unanswered polls began.
    silent_since: HashMap<NodeId, Option<Instant>>,
    has_intact_majority: bool,
    isolated_leader_ids: BTreeSet<NodeId>,
    waived_names: BTreeSet<String>,
}

impl ContactTable {
    fn lock_table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("no holder panics")
    }

    pub fn record_poll(&self, poll: &Poll, start: Instant) {
        let Some(cluster) = poll.find_newest_cluster() else { return };
        let (voters, mut table) = (poll.get_voters(cluster), self.lock_table());
        let find_silence = |voter: &Member| {
            poll.find_report(voter)
                .is_none()
                .then(|| table.silent_since.get(&voter.id).copied().flatten().unwrap_or(start))
        };
        table.silent_since = voters.iter().map(|voter| (voter.id, find_silence(voter))).collect();
        let intact_count =
            poll.list_reports(cluster).filter(|report| voters.iter().any(|voter| voter.id == report.node_id)).count();
        table.has_intact_majority = 2 * intact_count > voters.len();
        table.isolated_leader_ids = poll
            .list_reports(cluster)
            .filter(|report| report.is_leader && report.is_isolated)
            .map(|report| report.node_id)
            .collect();
        table.waived_names.retain(|name| poll.reports.iter().all(|report| report.peer.name != *name));
    }

    pub fn measure_silence(&self, id: NodeId) -> Option<Duration> {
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
        Contact {
            has_quorum: !is_leader_isolated
                && node.get_current_session().is_ok_and(|session| !session.is_isolated(node)),
            silent_names: list_names(&|_| true),
            excluded_names: list_names(&|id| has_stage(ExclusionStage::Stored) && exclusion.excluded_ids.contains(id)),
            awaited_names: match status.phase {
                Phase::Recovering { waiting_for } => waiting_for,
                _ => list_names(&|id| has_stage(ExclusionStage::Ending) && exclusion.remaining_ids.contains(id)),
            },
            has_intact_majority: node.contact.lock_table().has_intact_majority,
        }
    }

    /// Stops waiting for the silent voter `name`, as if it had answered with an empty disk, until it answers again.
    ///
    /// This can lose committed entries only if one of the running voters has an old disk.
    pub fn waive_voter(&self, name: &str) -> Result<(), Error> {
        let contact = self.get_contact();
        if !contact.awaited_names.iter().any(|awaited| awaited == name) {
            return Ok(());
        }
        if !contact.has_intact_majority {
            return Err(Error::InvalidRequest(format!(
                "without {name}, no majority of the replicas has its state; start more of them, or run \
                 `pessimist override-quorum` if they are lost for good"
            )));
        }
        tracing::warn!(name, "an operator resumed the cluster without a silent replica");
        self.node.contact.lock_table().waived_names.insert(name.into());
        Ok(())
    }
}
