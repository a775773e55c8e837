//! Lets a majority continue that Raft's own rules block, as after a reboot beside an unreachable replica.
//!
//! Each node brings its ledger to the archive's head, drops its vote and any log that contradicts that head, and joins
//! a Raft cluster whose ID is derived from that head. The nodes need not agree on anything: whichever cluster creates
//! the next segment is the current one, and the members of any other join it as after a disk loss.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use openraft::{EntryPayload, LogIdOptionExt};
use pessimist_ledger::NodeId;
use pessimist_protocol::runtime::run_blocking;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::history::{Head, History, READ_CONCURRENCY};
use super::state::{ArchiveCommand, ArchiveState, Mode, advance_state};
use super::{ArchiveError, ArchiveResult};
use crate::lifecycle::Restart;
use crate::network::NodeReport;
use crate::node::Node;
use crate::poll::{Poll, poll_until};
use crate::rules::ArchiveHead;
use crate::storage::{Storage, StorageResult};
use crate::types::{Cluster, Entry, Identity, LeaderId, LogId, Membership, NodeRecord, Vote, list_members};
use crate::{Member, Peer, Role};

/// How often a node checks whether it must rebuild from the archive.
const CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// How long a majority tries Raft's own recovery before a rebuild. After Raft's recovery, an unreachable replica can
/// return without downloading the ledger.
const REBUILD_DELAY: Duration = Duration::from_millis(1500);
/// No node has this ID. A rebuilt node's first vote names it.
pub const NO_NODE: NodeId = 0;

/// The part of a node's report that concerns the archive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveReport {
    applied: ArchiveState,
    /// The last entry that changes the mode, even if it is not committed.
    changed_index: u64,
    is_established: bool,
}

impl ArchiveReport {
    pub fn from_storage(storage: &Storage) -> Option<Self> {
        // A node must also report a suspension if it has not applied the attachment yet.
        let applied = storage.get_gate().get_applied().or_else(|| {
            let first_index =
                storage.state_machine.create_view().ok()?.get_applied_state().ok()?.last_log_id.next_index();
            let index =
                storage.log.find_last_index(first_index, |entry| ArchiveCommand::from_entry(entry).is_some())?;
            let mut state = None;
            storage.log.list_entries(first_index..=index).iter().for_each(|entry| advance_state(&mut state, entry));
            state
        })?;
        let is_change =
            |entry: &Entry| !matches!(ArchiveCommand::from_entry(entry), None | Some(ArchiveCommand::Establish { .. }));
        let changed_index =
            storage.log.find_last_index(applied.get_index(), is_change).unwrap_or(applied.changed_index);
        Some(Self { is_established: is_established(storage), applied, changed_index })
    }

    /// Whether this report's cluster has replaced that of `other`. A rebuilt cluster starts with all that was applied.
    fn succeeds(&self, other: Option<&Self>) -> bool {
        let get_rank = |report: &Self| (report.applied.get_index(), report.is_established);
        self.is_established && Some(get_rank(self)) > other.map(get_rank)
    }
}

/// Whether the storage's Raft cluster has written a segment. Until then, a late segment of its predecessor can replace
/// it.
pub fn is_established(storage: &Storage) -> bool {
    let is_own = |applied: ArchiveState| applied.cluster_id == storage.identity.cluster.id || !applied.mode.is_gated();
    storage.get_gate().get_applied().is_none_or(is_own)
}

impl Poll {
    /// Returns the reports of this epoch that have an archive, with the most recent ledger first.
    fn list_archive_reports(&self, own: Cluster) -> Vec<(&NodeReport, &ArchiveReport)> {
        let find_lineage = |cluster| self.list_reports(cluster).find_map(|report| report.archive.as_ref());
        let lineage = find_lineage(own).map_or(own.id, |archive| archive.applied.lineage);
        let mut reports: Vec<_> = (self.reports.iter())
            .filter(|report| report.cluster.is_some_and(|cluster| cluster.epoch == own.epoch))
            .filter_map(|report| Some((report, report.archive.as_ref()?)))
            .filter(|(_, archive)| archive.applied.lineage == lineage || self.get_replicas(own).is_empty())
            .collect();
        reports.sort_by_key(|(_, archive)| std::cmp::Reverse(archive.applied.get_index()));
        reports
    }

    fn has_answering_majority(&self, members: &[Member]) -> bool {
        // A replica that is rejoining is a voter twice.
        let voters = || members.iter().filter(|member| member.is_voter);
        let answering: BTreeSet<_> =
            voters().filter(|voter| self.find_report(voter).is_some()).map(|voter| &voter.peer.name).collect();
        2 * answering.len() > BTreeSet::from_iter(voters().map(|voter| &voter.peer.name)).len()
    }

    /// Whether `cluster` has had a leader with a majority in the last seconds, or a node of it has just started.
    fn is_working(&self, cluster: Cluster) -> bool {
        let has_leader = self.list_reports(cluster).any(|report| report.is_leader);
        // A leader without a majority still sends heartbeats to the followers that it reaches.
        self.list_reports(cluster)
            .any(|report| report.is_running && !report.is_isolated && report.is_leader == has_leader)
    }
}

async fn poll_majority(node: &Node, cluster: Cluster) -> Poll {
    poll_until(node, |poll| {
        let reports = poll.list_archive_reports(cluster);
        reports.first().is_some_and(|(report, _)| poll.has_answering_majority(&report.replicas))
    })
    .await
}

/// Returns when the node must rebuild its Raft state, or give it up for that of a rebuilt cluster.
pub async fn watch_history(node: &Node, storage: &Storage) -> Restart {
    let (cluster, mut blocked_since) = (storage.identity.cluster, None);
    loop {
        let has_diverged = timeout(CHECK_INTERVAL, node.divergence.notified()).await.is_ok();
        let is_current = node.get_current_session().is_ok_and(|session| !session.is_isolated(node));
        if is_current && !has_diverged && storage.get_gate().get_applied().is_none() {
            continue;
        }
        let poll = poll_majority(node, cluster).await;
        let reports = poll.list_archive_reports(cluster);
        let Some(&(latest_report, _)) = reports.first() else { continue };
        let others = || reports.iter().filter(|(report, _)| report.cluster != Some(cluster));
        let own = reports.iter().find(|(report, _)| report.peer == node.config.node).map(|&(_, archive)| archive);
        let is_working = poll.is_working(cluster);
        if !is_working
            && others().any(|&(report, archive)| report.is_leader && !report.is_isolated && archive.succeeds(own))
        {
            return Restart::Discard("the other replicas have continued from the archive".into());
        }
        let is_blocked = !is_working && poll.has_answering_majority(&latest_report.replicas);
        blocked_since = blocked_since.or(Some(Instant::now())).filter(|_| is_blocked);
        let has_begun = others().any(|(_, archive)| !archive.is_established);
        let delay = node.transport.scale_timeout(REBUILD_DELAY);
        if has_diverged || blocked_since.is_some_and(|start| has_begun || start.elapsed() >= delay) {
            if node.record_archive_result(plan_rebuild(node, storage, &poll).await).flatten().is_some() {
                return Restart::Rebuild;
            }
            // Without its runtime record, a leader that the archive contradicts keeps no other node from a rebuild.
            if has_diverged && own.is_some_and(|own| own.applied.mode.is_gated()) {
                return Restart::Superseded;
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}

struct Plan {
    history: History,
    head: Head,
    node_id: NodeId,
}

/// Returns `None` if the cluster may have continued without the archive, or if a rebuild would gain nothing.
async fn plan_rebuild(node: &Node, storage: &Storage, poll: &Poll) -> ArchiveResult<Option<Plan>> {
    let reports = poll.list_archive_reports(storage.identity.cluster);
    let Some((_, latest)) = reports.first().filter(|(_, latest)| latest.applied.mode != Mode::Detached) else {
        return Ok(None);
    };
    let history = History::open_epoch(&latest.applied.attachment, storage.identity.cluster.epoch).await?;
    let head = history.list_segments().await?.head.ok_or(ArchiveError::Incomplete)?;
    if head.is_sealed {
        return Err(ArchiveError::Sealed);
    }
    let is_in_same_cluster = |report: &NodeReport| report.cluster == Some(head.cluster);
    let is_established = reports.iter().any(|(report, archive)| is_in_same_cluster(report) && archive.is_established);
    let end = ArchiveHead { index: head.state.get_index(), changed_index: head.state.changed_index, is_established };
    let permits_rebuild = |(report, archive): &(&NodeReport, &ArchiveReport)| {
        end.permits_rebuild(archive.applied.get_index(), archive.changed_index, is_in_same_cluster(report))
    };
    let members = list_members(&complete_membership(&head.membership));
    let is_own = |peer: &Peer| {
        let Peer { name, consensus_address, .. } = &node.config.node;
        peer.name == *name && (peer.consensus_address == *consensus_address || node.config.has_unique_names)
    };
    let voters = || members.iter().filter(|member| member.is_voter);
    let own = voters()
        .find(|voter| voter.id == storage.identity.node_id)
        .or_else(|| voters().find(|voter| is_own(&voter.peer)));
    let is_permitted =
        head.state.mode == Mode::Active && reports.iter().all(permits_rebuild) && poll.has_answering_majority(&members);
    Ok(own.filter(|_| is_permitted).map(|own| Plan { history, head, node_id: own.id }))
}

/// Ends a joint configuration, in which a rejoining replica would need two IDs.
fn complete_membership(membership: &Membership) -> Membership {
    let voter_ids = membership.get_joint_config().last().cloned().unwrap_or_default();
    let has_left = |id: &NodeId| !voter_ids.contains(id) && membership.voter_ids().any(|voter| voter == *id);
    let is_replaced = |record: &NodeRecord| {
        voter_ids.iter().any(|id| membership.get_node(id).is_some_and(|voter| voter.peer.name == record.peer.name))
    };
    let nodes =
        membership.nodes().filter(|(id, record)| !has_left(id) || record.role == Role::Standby && !is_replaced(record));
    let nodes: BTreeMap<_, _> = nodes.map(|(&id, record)| (id, record.clone())).collect();
    Membership::new(vec![voter_ids], nodes).expect("every voter has a record")
}

/// Replaces the contents of `storage`, which Raft must not have open, unless that is no longer permitted.
pub async fn rebuild_storage(node: &Node, storage: &mut Storage) -> StorageResult<()> {
    let poll = poll_majority(node, storage.identity.cluster).await;
    let download_history = async {
        let Some(plan) = plan_rebuild(node, storage, &poll).await? else { return Ok(None) };
        let changes = match download_entries(storage, &plan).await? {
            Some(entries) => Ok(entries),
            None => Err(plan.history.download_ledger(&plan.head, storage.state_machine.get_path()).await?),
        };
        Ok(Some((plan, changes)))
    };
    let Some((Plan { head, node_id, .. }, changes)) = node.record_archive_result(download_history.await).flatten()
    else {
        return Ok(());
    };
    let position = head.state.position;
    let id = u64::from_le_bytes(*position.digest.first_chunk().expect("a digest has 32 bytes")) >> 11;
    let identity = Identity { cluster: Cluster { id, ..head.cluster }, node_id };
    let term = storage.log.get_vote().map_or(0, |vote| vote.leader_id().term).max(position.log_id.leader_id.term) + 1;
    let tail = list_continuing_entries(storage, &head);
    tracing::warn!(index = position.log_id.index, "the replicas that answer continue from the archive");

    // After a crash between these steps, the ledger ends before the log begins, and the node discards both.
    node.directory.require_recovery();
    storage.log.replace_log(identity, Vote::new(term, NO_NODE), position.log_id, tail).await?;
    let state_machine = storage.state_machine.clone();
    run_blocking(move || {
        match changes {
            Ok(entries) => state_machine.apply_entries(entries).map(drop)?,
            Err(ledger) => state_machine.install_ledger(ledger)?,
        }
        state_machine.make_durable()
    })
    .await?;
    storage.identity = identity;
    node.directory.runtime_record.update_state(|state| {
        state.node_id = node_id;
        state.mark_recovered(None);
    });
    Ok(())
}

/// Returns the new log. It keeps the entries after `head`, which are confirmed if the archive is an earlier copy.
fn list_continuing_entries(storage: &Storage, head: &Head) -> Vec<Entry> {
    let index = head.state.get_index();
    if head.membership.get_joint_config().len() > 1 {
        let leader_id = LeaderId { term: head.state.position.log_id.leader_id.term + 1, node_id: NO_NODE };
        let payload = EntryPayload::Membership(complete_membership(&head.membership));
        return vec![Entry { log_id: LogId::new(leader_id, index + 1), payload }];
    }
    let has_head = |applied: ArchiveState| {
        let entries = storage.log.list_entries(applied.get_index() + 1..=index);
        applied.with_entries(&entries) == head.state
    };
    let mut entries = storage.log.list_entries(index + 1..=u64::MAX);
    // All nodes must start with the same voters and mode. Applying such an entry is durable, and would have shown the
    // copy.
    let is_change = |entry: &Entry| {
        matches!(entry.payload, EntryPayload::Membership(_)) || ArchiveCommand::from_entry(entry).is_some()
    };
    let count = entries.iter().position(is_change).unwrap_or(entries.len());
    entries.truncate(if storage.get_gate().get_applied().is_some_and(has_head) { count } else { 0 });
    entries
}

/// Returns the entries from the ledger to the archive's head, or `None` if the ledger needs the snapshot.
async fn download_entries(storage: &Storage, Plan { history, head, .. }: &Plan) -> ArchiveResult<Option<Vec<Entry>>> {
    let Some(applied) = storage.get_gate().get_applied() else { return Ok(None) };
    let (mut entries, mut state) = (storage.log.list_entries(applied.get_index() + 1..=u64::MAX), applied.clone());
    let compute_digest = |entry: &Entry| {
        state.apply_entry(entry);
        (state.get_index(), state.position.digest)
    };
    let own_digests: HashMap<_, _> = entries.iter().map(compute_digest).collect();
    // The own log usually has all but the last few segments.
    let (mut start, mut number, mut archived_entries) = (head.state.position, head.number + 1, BTreeMap::new());
    while start.log_id.index > applied.get_index() && own_digests.get(&start.log_id.index) != Some(&start.digest) {
        let first_number = number.saturating_sub(READ_CONCURRENCY as u64).max(head.snapshot.first_segment);
        let segments: Vec<_> = history.read_segments(first_number..number).try_collect().await?;
        let Some(first_segment) = segments.first() else { return Ok(None) };
        (start, number) = (first_segment.previous, first_number);
        let new_entries = segments.into_iter().flat_map(|segment| segment.entries);
        archived_entries.extend(new_entries.map(|entry| (entry.log_id.index, entry)));
    }
    entries.retain(|entry| entry.log_id.index <= start.log_id.index);
    entries.extend(archived_entries.split_off(&(applied.get_index() + 1)).into_values());
    Ok((applied.with_entries(&entries) == head.state).then_some(entries))
}
