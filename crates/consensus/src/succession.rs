//! Decides which history a node continues when its poll shows several.
//!
//! The guard of a restore or an override cannot see silent replicas, so the running nodes repeat its checks. A new epoch
//! is *pending* until its founder starts Raft, and *established* afterwards. A pending epoch has acknowledged nothing,
//! so dropping it loses nothing. See `journal/bugs/fixed/cluster/bug-epoch-takeover.md`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::network::NodeReport;
use crate::node::Node;
use crate::poll::Poll;
use crate::storage::{Storage, StorageResult};
use crate::supervisor::Restart;
use crate::types::{Cluster, LogId};
use crate::{Peer, Role};

/// A point in a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// `None` for a backup.
    pub cluster_id: Option<u64>,
    pub epoch: u64,
    pub log_id: Option<LogId>,
}

impl Position {
    fn new(cluster: Cluster, log_id: Option<LogId>) -> Self {
        Self { cluster_id: Some(cluster.id), epoch: cluster.epoch, log_id }
    }

    /// Returns the source of a pending epoch, which has added nothing to it, and otherwise the position of `log_id`.
    pub fn from_log(cluster: Cluster, origin: Option<Origin>, log_id: Option<LogId>) -> Self {
        let pending_origin = origin.filter(|origin| origin.established_at_ms.is_none());
        pending_origin.map_or(Self::new(cluster, log_id), |origin| origin.source)
    }

    pub fn is_after(&self, other: &Self) -> bool {
        let is_unrelated =
            self.epoch == other.epoch && self.cluster_id.zip(other.cluster_id).is_some_and(|(own, other)| own != other);
        self.log_id.is_some() && !is_unrelated && (self.epoch, self.log_id) > (other.epoch, other.log_id)
    }
}

/// How an epoch began. Its founder stores it, and the other nodes copy it once the epoch is established.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The state that the epoch continues.
    pub source: Position,
    /// The founder's system time.
    pub created_at_ms: u64,
    pub established_at_ms: Option<u64>,
}

impl Origin {
    pub fn is_override(&self) -> bool {
        self.source.cluster_id.is_some()
    }

    /// Whether this is an override that lacks entries up to `position`. A restore goes back on purpose.
    pub fn omits_entries(&self, position: &Position) -> bool {
        self.is_override() && position.is_after(&self.source)
    }
}

/// A pending override, which a replica with a more recent log repeats from its own disk.
#[derive(Debug)]
pub struct PendingOverride {
    pub cluster: Cluster,
    pub origin: Origin,
    pub replicas: Vec<Peer>,
}

impl Poll {
    fn list_clusters(&self) -> BTreeSet<Cluster> {
        self.reports.iter().filter_map(|report| report.cluster).collect()
    }

    pub fn find_origin(&self, cluster: Cluster) -> Option<Origin> {
        self.list_reports(cluster).filter_map(|report| report.origin).max_by_key(|origin| origin.established_at_ms)
    }

    /// Release 0.2.0 reports no origin, but only a leader writes an entry with a term.
    pub fn is_established(&self, cluster: Cluster) -> bool {
        cluster.epoch == 0
            || self.find_origin(cluster).is_some_and(|origin| origin.established_at_ms.is_some())
            || self.list_reports(cluster).any(|report| report.last_log_id.is_some_and(|id| id.leader_id.term > 0))
    }

    /// Bootstrapped clusters all have epoch 0, and never replace each other.
    fn has_higher_rank(&self, cluster: Cluster, other: Cluster) -> bool {
        let get_rank = |cluster: Cluster| (cluster.epoch, self.is_established(cluster), cluster.id);
        cluster.epoch > 0 && get_rank(cluster) > get_rank(other)
    }

    /// Whether `cluster` did work after the command that created `pending`.
    ///
    /// A mere quorum counts only if it was not stopped for the command, since the founder may be the last to start.
    fn invalidates_epoch(&self, cluster: Cluster, pending: Cluster) -> bool {
        let find_age = |report: &NodeReport| {
            let created_at_ms = report.origin?.created_at_ms;
            Some((created_at_ms, report.system_time_ms.saturating_sub(created_at_ms)))
        };
        let Some((created_at_ms, age_ms)) = self.list_reports(pending).find_map(find_age) else { return false };
        let established_at_ms = self.find_origin(cluster).and_then(|origin| origin.established_at_ms);
        let has_worked = |report: &NodeReport| {
            let has_later_change = report.change_age_ms.is_some_and(|change_age_ms| change_age_ms < age_ms);
            let mut later_intervals = report.service_intervals.iter().filter(|interval| interval.end_age_ms <= age_ms);
            later_intervals.any(|interval| has_later_change || age_ms < interval.start_age_ms)
        };
        !self.is_established(pending)
            && (established_at_ms > Some(created_at_ms) || self.list_reports(cluster).any(has_worked))
    }

    /// Whether a replica of `cluster` is now in `other`. A removed node is no longer one, and in an established cluster
    /// an admitted node is none yet: its disk can hold any epoch, such as that of a backup test.
    fn has_replica_in(&self, cluster: Cluster, other: Cluster) -> bool {
        let is_pending = !self.is_established(cluster);
        let replicas = || self.get_replicas(cluster).iter().filter(|member| member.is_voter || is_pending);
        let is_replica = |report: &NodeReport| {
            // A replica that has moved leaves its name on its former machine, which can test a backup.
            let is_unrelated = replicas().all(|member| !report.lists_member(&member.peer));
            let has_answered = |id| self.list_reports(cluster).any(|own| own.node_id == id);
            replicas().any(|member| member.peer.name == report.peer.name && !(is_unrelated && has_answered(member.id)))
        };
        self.list_reports(other).any(is_replica)
    }

    /// Whether a replica seems to have left one cluster for another. Its own report, if it has moved, would refute that.
    pub fn has_departed_replica(&self) -> bool {
        let clusters = self.list_clusters();
        clusters
            .iter()
            .any(|&cluster| clusters.iter().any(|&other| other != cluster && self.has_replica_in(cluster, other)))
    }

    fn admits_node(&self, cluster: Cluster, node: &Node) -> bool {
        self.find_latest_report(cluster).is_some_and(|report| report.lists_member(&node.config.node))
    }

    /// Whether `successor` ends the history of `cluster`.
    fn replaces_cluster(&self, successor: Cluster, cluster: Cluster) -> bool {
        if self.invalidates_epoch(successor, cluster) && self.has_leader(successor, None) {
            return true;
        }
        // In these two cases, the membership of `cluster` may be too old to name any replica of `successor`.
        let position = Position::new(cluster, self.find_latest_report(cluster).and_then(|report| report.last_log_id));
        let has_later_source = self.find_origin(successor).is_some_and(|origin| origin.source.is_after(&position));
        let has_majority = 2 * self.list_reports(successor).count() > self.get_replicas(successor).len();
        self.has_higher_rank(successor, cluster)
            && !self.get_replicas(successor).is_empty()
            && !self.invalidates_epoch(cluster, successor)
            && (self.has_replica_in(cluster, successor) || has_later_source || has_majority)
    }

    /// Returns the cluster that a node without a log joins.
    pub fn select_cluster(&self, node: &Node) -> Option<Cluster> {
        let clusters = self.list_clusters();
        let is_replaced = |cluster: Cluster| {
            clusters.iter().any(|&other| {
                other != cluster && self.has_replica_in(cluster, other) && self.replaces_cluster(other, cluster)
            })
        };
        let get_preference = |&cluster: &Cluster| {
            let has_members = !self.get_replicas(cluster).is_empty();
            let report_count = self.list_reports(cluster).count();
            let is_admitted = self.admits_node(cluster, node);
            (has_members, !is_replaced(cluster), is_admitted, self.has_leader(cluster, None), report_count, cluster)
        };
        clusters.iter().copied().max_by_key(get_preference)
    }

    /// Whether a node that is out of `cluster` should open its storage again, to decide about another history.
    pub fn has_other_admission(&self, node: &Node, cluster: Cluster) -> bool {
        self.list_clusters().into_iter().any(|other| other != cluster && self.admits_node(other, node))
    }
}

/// Returns an error if this node must leave its history.
pub fn check_epoch(node: &Node, poll: &Poll, storage: &Storage) -> Result<(), Restart> {
    let cluster = storage.identity.cluster;
    if storage.get_log_position()?.0.is_none() {
        let is_better = |&other: &Cluster| {
            other != cluster && (poll.has_higher_rank(other, cluster) || poll.has_leader(other, None))
        };
        return poll.select_cluster(node).filter(is_better).map_or(Ok(()), |_| Err(Restart::Leave));
    }
    let mut successors = poll.list_clusters();
    successors.retain(|&other| other != cluster && poll.replaces_cluster(other, cluster));
    let Some(&successor) = successors.iter().rfind(|&&other| poll.admits_node(other, node)) else {
        let is_replaced = |&other: &Cluster| poll.is_established(other) && poll.has_replica_in(cluster, other);
        return if successors.iter().any(is_replaced) { Err(Restart::Replaced) } else { Ok(()) };
    };
    let position = Position::from_log(cluster, storage.log.get_origin(), storage.find_last_command_id()?);
    let origin = poll.find_origin(successor);
    match origin.filter(|origin| origin.omits_entries(&position) && !poll.is_established(successor)) {
        Some(origin) if node.config.role == Role::Voter => {
            let replicas = poll.get_replicas(successor).iter().map(|member| member.peer.clone()).collect();
            Err(Restart::Override(Box::new(PendingOverride { cluster: successor, origin, replicas })))
        }
        _ => Err(Restart::Leave),
    }
}

/// Stores the origin of an established epoch, so that the epoch outlives its founder.
pub async fn copy_origin(poll: &Poll, storage: &Storage) -> StorageResult<()> {
    match poll.find_origin(storage.identity.cluster).filter(|origin| origin.established_at_ms.is_some()) {
        Some(origin) if storage.log.get_origin().is_none() => storage.log.write_origin(origin).await,
        _ => Ok(()),
    }
}
