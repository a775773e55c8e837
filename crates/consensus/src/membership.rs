//! The leader's side of membership changes. Every function is idempotent, because callers retry.
//!
//! A node may join if the membership has one with its name, role and Raft address. That is either its own earlier
//! ID, or the placeholder of an administrator's admission. With `Config::has_unique_names`, the address may differ.
//!
//! A standby replaces a voter in two changes. The first only swaps their roles, after which a recovery waits for the
//! standby as for any replica that may be a voter in some log. The second is the standby's ordinary promotion.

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

/// Returns `record` with the role of a standby, if the membership has assigned that to the replica's name.
fn inherit_role(membership: &Membership, record: &NodeRecord) -> NodeRecord {
    let is_standby = record.role == Role::Voter
        && membership.nodes().any(|(_, other)| other.peer.name == record.peer.name && other.role == Role::Standby);
    NodeRecord { role: if is_standby { Role::Standby } else { record.role }, ..record.clone() }
}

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
        let is_admitted = is_admitted(membership, &inherit_role(membership, record), config.has_unique_names);
        return Ok(BarrierReply::NotMember { is_admitted });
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
        if let Some(other) =
            members.find(|other| other.peer.name == name && other.role != role && has_joined(&other.id))
        {
            let current_role = match other.role {
                Role::Voter => "replica",
                Role::Worker => "worker",
                Role::Standby => "standby",
            };
            let message = format!("node {name:?} is a {current_role}; remove it before you add it in another role");
            return Err(Error::InvalidRequest(message));
        }
        Ok(())
    }

    /// In a joint configuration, returns the set that it leads to.
    fn get_voter_ids(&self) -> BTreeSet<NodeId> {
        self.membership.get_joint_config().last().cloned().unwrap_or_default()
    }

    fn has_role(&self, id: &NodeId, role: Role) -> bool {
        self.membership.get_node(id).is_some_and(|record| record.role == role)
    }

    /// Whether the voters outside `voter_ids` stay as learners. Only a standby does, unless it has a newer ID.
    fn retains_leaving_voters(&self, voter_ids: &BTreeSet<NodeId>) -> bool {
        let mut leaving = list_members(&self.membership);
        leaving.retain(|member| member.is_voter && !voter_ids.contains(&member.id));
        leaving.iter().all(|member| member.role == Role::Standby && self.find_ids(&member.peer.name).len() == 1)
    }

    async fn commit_changes(self, changes: Vec<ChangeMembers<NodeId, NodeRecord>>) -> Result<(), Error> {
        self.commit_batch(changes, false).await
    }

    async fn commit_batch(
        self,
        changes: Vec<ChangeMembers<NodeId, NodeRecord>>,
        retains_voters: bool,
    ) -> Result<(), Error> {
        let precondition = Precondition::LastMembershipLogId { last_membership_log_id: self.log_id };
        let result =
            self.session.raft.change_membership_if(ChangeMembers::Batch(changes), retains_voters, [precondition]).await;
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
    let record = inherit_role(&editor.membership, &record);
    editor.check_role_unchanged(&record.peer.name, record.role)?;
    // A rebuild from the archive gives a rejoining replica its voter's ID back.
    let mut abandoned_ids = editor.find_learner_ids(&record.peer.name);
    abandoned_ids
        .retain(|other| editor.membership.get_node(other) == Some(&record) && editor.get_voter_ids().contains(&id));
    match editor.membership.get_node(&id) {
        Some(_) if !abandoned_ids.is_empty() => {
            editor.commit_changes(vec![ChangeMembers::RemoveNodes(abandoned_ids)]).await?
        }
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
    let record = editor.membership.get_node(&id).filter(|record| record.role == Role::Voter);
    let name =
        &record.ok_or(Error::InvalidRequest(format!("node {id} is not a member in the role of a voter")))?.peer.name;
    let (current_ids, own_ids) = (editor.get_voter_ids(), editor.find_ids(name));
    let mut voter_ids = &current_ids - &own_ids;
    if voter_ids == current_ids {
        let live_ids = editor.list_live_ids(&current_ids);
        let standby_ids = current_ids.iter().filter(|id| editor.has_role(id, Role::Standby));
        if let Some(replaced_id) = standby_ids.min_by_key(|id| live_ids.contains(id)) {
            voter_ids.remove(replaced_id);
        }
    }
    voter_ids.insert(id);
    tracing::info!(name, id, "promoting a learner to a voter");
    replace_voters(editor, voter_ids, None).await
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
        MembershipChange::SwapRoles { replica_name, standby_name } => {
            swap_roles(editor, &replica_name, &standby_name).await?
        }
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
    tracing::info!(name, "removing a node");
    replace_voters(editor, voter_ids, Some(name)).await
}

async fn swap_roles(editor: MembershipEditor<'_>, replica_name: &str, standby_name: &str) -> Result<(), Error> {
    let mut records = BTreeMap::new();
    for (name, role) in [(replica_name, Role::Standby), (standby_name, Role::Voter)] {
        let same_name_nodes = editor.membership.nodes().filter(|(_, record)| record.peer.name == name);
        records.extend(same_name_nodes.map(|(&id, record)| (id, NodeRecord { role, ..record.clone() })));
    }
    editor.commit_changes(vec![ChangeMembers::SetNodes(records)]).await
}

async fn replace_voters(
    editor: MembershipEditor<'_>,
    voter_ids: BTreeSet<NodeId>,
    removed_name: Option<&str>,
) -> Result<(), Error> {
    editor.check_live_quorum(&voter_ids)?;
    // Recovery polls only voters, so a leader must not remove itself.
    if !voter_ids.contains(&editor.session.storage.identity.node_id) {
        if let Some(&successor) = editor.list_live_ids(&(&voter_ids & &editor.get_voter_ids())).first() {
            editor.session.raft.trigger().transfer_leader(successor).await.map_err(Error::from_unavailable)?;
        }
        return Err(Error::from_unavailable("the leader cannot remove itself until another voter leads"));
    }
    let retains_voters = removed_name.is_none() && editor.retains_leaving_voters(&voter_ids);
    let removed_learner_ids = removed_name.map(|name| editor.find_learner_ids(name)).unwrap_or_default();
    let changes = vec![ChangeMembers::ReplaceAllVoters(voter_ids), ChangeMembers::RemoveNodes(removed_learner_ids)];
    editor.commit_batch(changes, retains_voters).await
}

/// Completes a change that a failover interrupted between its two entries.
pub async fn leave_joint_configuration(session: &Session) -> Result<(), Error> {
    let editor = MembershipEditor::new(session).await?;
    if editor.membership.get_joint_config().len() == 1 {
        return Ok(());
    }
    let voter_ids = editor.get_voter_ids();
    replace_voters(editor, voter_ids, None).await
}
