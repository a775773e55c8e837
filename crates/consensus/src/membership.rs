//! The leader's side of membership changes. Every function is idempotent, because callers retry.
//!
//! A node may join if the membership has one with its name, role and Raft address. That is either its own earlier
//! ID, or the placeholder of an operator's admission. With `Config::has_unique_names`, the address may differ.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::{ChangeMembers, Instant, Precondition, ReadPolicy};
use pessimist_ledger::NodeId;
use tokio::sync::MutexGuard;

use crate::network::{BarrierReply, MembershipChange};
use crate::rules::Barrier;
use crate::session::Session;
use crate::types::{LogId, Membership, NodeRecord, generate_id, list_members};
use crate::{Config, Error, Peer, Role};

fn is_admitted(membership: &Membership, record: &NodeRecord, has_unique_names: bool) -> bool {
    list_members(membership).iter().any(|other| {
        (&other.peer.name, other.role) == (&record.peer.name, record.role)
            && (has_unique_names || other.peer.consensus_address == record.peer.consensus_address)
    })
}

pub async fn commit_barrier(
    config: &Config,
    session: &Session,
    id: NodeId,
    record: &NodeRecord,
) -> Result<BarrierReply, Error> {
    session.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(Error::from_unavailable)?;
    let memberships = session.raft.with_raft_state(|state| state.membership_state.clone()).await;
    let memberships = memberships.map_err(Error::from_unavailable)?;
    // An uncommitted removal can still be undone, so the node must not discard its log because of it.
    if memberships.effective() != memberships.committed() {
        return Err(Error::from_unavailable("a membership change is in progress"));
    }
    let membership = memberships.effective().membership();
    if membership.get_node(&id).is_none() {
        return Ok(BarrierReply::NotMember { is_admitted: is_admitted(membership, record, config.has_unique_names) });
    }
    let log_id = session.raft.write_blank().await.map_err(Error::from_unavailable)?.log_id;
    let metrics = session.get_metrics();
    let progress = metrics.replication.filter(|_| *metrics.vote.leader_id() == log_id.leader_id);
    let matched_log_id = progress.and_then(|progress| progress.get(&id).copied());
    let matched_log_id =
        matched_log_id.ok_or_else(|| Error::from_unavailable("the leader or the membership changed"))?;
    Ok(BarrierReply::Committed(Barrier { vote: Some(log_id.leader_id), log_id: Some(log_id), matched_log_id }))
}

/// The current membership of a confirmed leader, locked against other changes.
struct MembershipEditor<'a> {
    session: &'a Session,
    membership: Membership,
    log_id: Option<LogId>,
    _guard: MutexGuard<'a, ()>,
}

impl<'a> MembershipEditor<'a> {
    async fn new(session: &'a Session) -> Result<Self, Error> {
        let guard = session.membership_lock.lock().await;
        session.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(Error::from_unavailable)?;
        let stored = session.raft.with_raft_state(|state| state.membership_state.effective().clone()).await;
        let stored = stored.map_err(Error::from_unavailable)?;
        Ok(Self { session, membership: stored.membership().clone(), log_id: *stored.log_id(), _guard: guard })
    }

    fn find_ids(&self, name: &str) -> BTreeSet<NodeId> {
        self.membership.nodes().filter(|(_, record)| record.peer.name == name).map(|(&id, _)| id).collect()
    }

    fn find_learner_ids(&self, name: &str) -> BTreeSet<NodeId> {
        &self.find_ids(name) - &self.membership.voter_ids().collect()
    }

    /// Only a removal ends a role, since it also changes the voters and moves the copies of blobs.
    fn check_role_unchanged(&self, name: &str, role: Role) -> Result<(), Error> {
        let has_joined = |id: &NodeId| self.membership.get_node(id).is_some_and(|record| !record.is_placeholder);
        let mut members = list_members(&self.membership).into_iter();
        if members.any(|other| other.peer.name == name && other.role != role && has_joined(&other.id)) {
            let current_role = if role == Role::Worker { "replica" } else { "worker" };
            let message = format!("node {name:?} is a {current_role}; remove it before you add it in another role");
            return Err(Error::InvalidRequest(message));
        }
        Ok(())
    }

    /// In a joint configuration, returns the set that it leads to.
    fn get_voter_ids(&self) -> BTreeSet<NodeId> {
        self.membership.get_joint_config().last().cloned().unwrap_or_default()
    }

    async fn commit_changes(self, changes: Vec<ChangeMembers<NodeId, NodeRecord>>) -> Result<(), Error> {
        let precondition = Precondition::LastMembershipLogId { last_membership_log_id: self.log_id };
        let result = self.session.raft.change_membership_if(ChangeMembers::Batch(changes), false, [precondition]).await;
        result.map(drop).map_err(Error::from_unavailable)
    }

    /// Adds a learner in place of the other learners with its name.
    async fn add_learner(self, id: NodeId, record: NodeRecord) -> Result<(), Error> {
        let replaced = ChangeMembers::RemoveNodes(self.find_learner_ids(&record.peer.name));
        self.commit_changes(vec![replaced, ChangeMembers::AddNodes(BTreeMap::from([(id, record)]))]).await
    }

    /// Refuses a voter set that could not commit, because Raft cannot take back a membership entry.
    fn check_live_quorum(&self, voter_ids: &BTreeSet<NodeId>) -> Result<(), Error> {
        let live_count = self.list_live_ids(voter_ids).len();
        if 2 * live_count > voter_ids.len() {
            return Ok(());
        }
        Err(Error::Unavailable(format!("only {live_count} of the {} future voters answer", voter_ids.len())))
    }

    fn list_live_ids(&self, ids: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let metrics = self.session.get_metrics();
        let heartbeats = metrics.heartbeat.unwrap_or_default();
        // The age of a heartbeat includes its round trip, so the limit is the lease, which grows on slow links.
        let lease = Duration::from_millis(self.session.raft.config().election_timeout_max);
        let has_replied = |id| heartbeats.get(id).copied().flatten().is_some_and(|time| time.elapsed() < lease);
        ids.iter().filter(|&id| *id == metrics.id || has_replied(id)).copied().collect()
    }
}

/// Returns whether the node is a member afterwards.
pub async fn register_node(config: &Config, session: &Session, id: NodeId, record: NodeRecord) -> Result<bool, Error> {
    let editor = MembershipEditor::new(session).await?;
    editor.check_role_unchanged(&record.peer.name, record.role)?;
    match editor.membership.get_node(&id) {
        Some(stored) if *stored == record => {}
        Some(stored) if stored.peer.name != record.peer.name => return Ok(false),
        Some(_) => editor.commit_changes(vec![ChangeMembers::SetNodes(BTreeMap::from([(id, record)]))]).await?,
        None if is_admitted(&editor.membership, &record, config.has_unique_names) => {
            editor.add_learner(id, record).await?
        }
        None => return Ok(false),
    }
    Ok(true)
}

pub async fn promote_learner(session: &Session, id: NodeId) -> Result<(), Error> {
    let editor = MembershipEditor::new(session).await?;
    let record = editor.membership.get_node(&id).ok_or(Error::InvalidRequest(format!("node {id} is not a member")))?;
    let name = &record.peer.name;
    let mut voter_ids = &editor.get_voter_ids() - &editor.find_ids(name);
    voter_ids.insert(id);
    tracing::info!(name, id, "promoting a learner to a voter");
    replace_voters(editor, voter_ids, BTreeSet::new()).await
}

/// Returns false, and changes nothing, if the membership has changed since the caller applied `origin_index`.
pub async fn change_membership(session: &Session, change: MembershipChange, origin_index: u64) -> Result<bool, Error> {
    let editor = MembershipEditor::new(session).await?;
    if editor.log_id.is_some_and(|log_id| log_id.index > origin_index) {
        return Ok(false);
    }
    match change {
        MembershipChange::Admit { peer, role } => admit_node(editor, peer, role).await?,
        MembershipChange::Remove { name } => remove_node(editor, &name).await?,
    }
    Ok(true)
}

async fn admit_node(editor: MembershipEditor<'_>, peer: Peer, role: Role) -> Result<(), Error> {
    editor.check_role_unchanged(&peer.name, role)?;
    let record = NodeRecord { peer, role, is_placeholder: true };
    if is_admitted(&editor.membership, &record, false) {
        let mut replaced_ids = editor.find_learner_ids(&record.peer.name);
        replaced_ids.retain(|id| {
            let other = editor.membership.get_node(id).expect("the ID is a member");
            other.is_placeholder && other.peer.consensus_address != record.peer.consensus_address
        });
        // Even an entry that changes nothing outdates a removal that is still on its way.
        return editor.commit_changes(vec![ChangeMembers::RemoveNodes(replaced_ids)]).await;
    }
    editor.add_learner(generate_id(), record).await
}

async fn remove_node(editor: MembershipEditor<'_>, name: &str) -> Result<(), Error> {
    let voter_ids = &editor.get_voter_ids() - &editor.find_ids(name);
    let learner_ids = editor.find_learner_ids(name);
    tracing::info!(name, "removing a node");
    replace_voters(editor, voter_ids, learner_ids).await
}

async fn replace_voters(
    editor: MembershipEditor<'_>,
    voter_ids: BTreeSet<NodeId>,
    removed_learner_ids: BTreeSet<NodeId>,
) -> Result<(), Error> {
    editor.check_live_quorum(&voter_ids)?;
    // Recovery polls only voters, so a leader must not remove itself.
    if !voter_ids.contains(&editor.session.storage.identity.node_id) {
        if let Some(&successor) = editor.list_live_ids(&(&voter_ids & &editor.get_voter_ids())).first() {
            editor.session.raft.trigger().transfer_leader(successor).await.map_err(Error::from_unavailable)?;
        }
        return Err(Error::from_unavailable("the leader cannot remove itself until another voter leads"));
    }
    let changes = vec![ChangeMembers::ReplaceAllVoters(voter_ids), ChangeMembers::RemoveNodes(removed_learner_ids)];
    editor.commit_changes(changes).await
}

/// Completes a change that a failover interrupted between its two entries.
pub async fn leave_joint_configuration(session: &Session) -> Result<(), Error> {
    let editor = MembershipEditor::new(session).await?;
    if editor.membership.get_joint_config().len() == 1 {
        return Ok(());
    }
    let voter_ids = editor.get_voter_ids();
    replace_voters(editor, voter_ids, BTreeSet::new()).await
}
