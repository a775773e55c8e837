//! Makes a membership change wait until every live blob has f+1 verified copies in the new membership.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use pessimist_consensus::{BlobHook, Consensus, Error as ConsensusError, Member, Role};
use pessimist_ledger::{Node, NodeRole, Queries, count_required_copies};
use pessimist_protocol::wire::ErrorCode;
use pessimist_types::Hash;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::error::{Error, Result};
use crate::peers::FileSet;
use crate::peers::Peer;
use crate::state::Coordinator;

/// A leaving replica that needs longer to verify its version blobs counts as unreachable.
const LEAVING_REPLICA_TIMEOUT: Duration = Duration::from_secs(10);

/// The future members, and where the verdict goes.
type MembershipRequest = (Vec<Member>, oneshot::Sender<Result<()>>);

impl Coordinator {
    /// Repairs this node's copies of `files`, and returns those that it still lacks.
    pub async fn synchronize_files(self: &Arc<Self>, files: FileSet) -> Result<Vec<Hash>> {
        match files {
            FileSet::Versions => self.scrub_version_blobs().await,
            FileSet::History => self.fetch_missing_history().await,
        }
    }
}

/// Passes the consensus layer's requests to `serve_membership_requests`, since that layer starts first and has its own
/// runtime.
pub struct MembershipHook(mpsc::UnboundedSender<MembershipRequest>);

impl MembershipHook {
    pub fn new() -> (Self, mpsc::UnboundedReceiver<MembershipRequest>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }
}

impl BlobHook for MembershipHook {
    fn prepare_voters(&self, _: Consensus, members: Vec<Member>) -> BoxFuture<'static, Result<(), String>> {
        let (sender, receiver) = oneshot::channel();
        self.0.send((members, sender)).ok();
        async { receiver.await.map_err(|_| "the node is stopping")?.map_err(|error| error.to_string()) }.boxed()
    }
}

pub async fn serve_membership_requests(
    coordinator: Arc<Coordinator>,
    mut requests: mpsc::UnboundedReceiver<MembershipRequest>,
) {
    while let Some((members, mut sender)) = requests.recv().await {
        let nodes: Vec<Node> = members.into_iter().map(Node::from).collect();
        tokio::select! {
            result = prepare_membership(&coordinator, &nodes) => drop(sender.send(result)),
            () = sender.closed() => {}
        }
    }
}

/// Fails if the other voters lack a version blob, unless the replica `name` confirms that it lacks the blob too.
pub async fn require_no_last_copy(coordinator: &Arc<Coordinator>, name: &str) -> Result<(), ConsensusError> {
    coordinator.consensus.wait_for_read_barrier().await?;
    let mut members = coordinator.consensus.get_status().members;
    // A replica that has never been a voter has only copies of what the voters gave it. A standby may have been one.
    members.retain(|member| member.role != Role::Worker && member.is_holder);
    let (leaving, remaining): (Vec<_>, Vec<_>) =
        members.into_iter().map(Node::from).partition(|node| node.name == name);
    let Some(peer) = leaving.first().map(|node| coordinator.peers.get_node_peer(node)) else { return Ok(()) };
    for files in [FileSet::Versions, FileSet::History] {
        let result = synchronize_voters(coordinator, &remaining, files).await;
        let mut missing = result.map_err(|error| ConsensusError::Unavailable(error.to_string()))?;
        if !missing.is_empty()
            && let Ok(Ok(lost)) = timeout(LEAVING_REPLICA_TIMEOUT, synchronize_replica(coordinator, &peer, files)).await
        {
            missing.retain(|hash| !lost.contains(hash));
        }
        if let Some(hash) = missing.first() {
            return Err(ConsensusError::InvalidRequest(format!(
                "{name} may hold the last copy of {} version file(s), such as {hash}; let the other replicas reach it, \
                 or, if its disk is lost, run `pessimist nodes remove {name} --force`",
                missing.len()
            )));
        }
    }
    Ok(())
}

/// Makes `peer` repair its `files`, and returns those that it still lacks.
async fn synchronize_replica(coordinator: &Arc<Coordinator>, peer: &Peer, files: FileSet) -> Result<Vec<Hash>> {
    match coordinator.peers.is_own_peer(peer) {
        true => coordinator.synchronize_files(files).await,
        false => peer.synchronize_files(files).await,
    }
}

/// Waits until a majority of the voters among `nodes` has every model, task and history file that still exists.
pub async fn synchronize_all_files(coordinator: &Arc<Coordinator>, nodes: &[Node]) -> Result<()> {
    synchronize_voters(coordinator, nodes, FileSet::Versions).await?;
    synchronize_voters(coordinator, nodes, FileSet::History).await.map(drop)
}

async fn prepare_membership(coordinator: &Arc<Coordinator>, nodes: &[Node]) -> Result<()> {
    synchronize_all_files(coordinator, nodes).await?;
    coordinator.wait_for_read_barrier().await?;
    for task in coordinator.list_tasks()? {
        task.repair_uploads(task.read_ledger(|ledger| ledger.list_pending_uploads())?, nodes).await?;
    }
    Ok(())
}

/// Waits until a majority of the future voters has all `files`. If this node is one of them, it must be part of that
/// majority for the versions. Returns the blobs that no future voter can get.
async fn synchronize_voters(coordinator: &Arc<Coordinator>, nodes: &[Node], files: FileSet) -> Result<Vec<Hash>> {
    let voters =
        nodes.iter().filter(|node| node.role == NodeRole::Voter).map(|node| coordinator.peers.get_node_peer(node));
    let voters: Vec<_> = voters.collect();
    let mut replies: FuturesUnordered<_> = voters
        .iter()
        .map(|peer| synchronize_replica(coordinator, peer, files).map(move |result| (peer, result)))
        .collect();
    let mut is_own_copy_needed =
        files == FileSet::Versions && voters.iter().any(|peer| coordinator.peers.is_own_peer(peer));
    let (mut complete_count, mut missing_lists, mut causes) = (0, Vec::new(), Vec::new());
    let mut answered_names = Vec::new();
    while let Some((peer, result)) = replies.next().await {
        answered_names.extend(result.is_ok().then_some(&peer.name));
        match result {
            Ok(missing) if missing.is_empty() => {
                complete_count += 1;
                is_own_copy_needed &= !coordinator.peers.is_own_peer(peer);
            }
            Ok(missing) => {
                causes.push(peer.create_error(ErrorCode::Unavailable, format!("it lacks {} blobs", missing.len())));
                missing_lists.push(missing);
            }
            Err(error) => causes.push(error),
        }
        if complete_count >= count_required_copies(nodes) && !is_own_copy_needed {
            return Ok(Vec::new());
        }
    }
    // Waiting cannot bring back a blob that no future voter can get, and would keep the cluster from being repaired.
    let is_unanimous = missing_lists.windows(2).all(|pair| pair[0] == pair[1]) && complete_count == 0;
    if is_unanimous
        && (missing_lists.len() == voters.len()
            || missing_lists.len() >= count_required_copies(nodes)
                && is_safe_without_silent_voters(coordinator, nodes, &answered_names, &missing_lists[0])?)
    {
        tracing::error!(hashes = ?missing_lists.first(), "no future voter can get these version blobs");
        return Ok(missing_lists.pop().unwrap_or_default());
    }
    Err(Error::from_causes(ErrorCode::Unavailable, "too few replicas have every version", &causes))
}

/// Tells whether the membership `nodes` adds a voter and removes none, and no voter that is not among `answered_names`
/// is a holder of the `missing` blobs.
fn is_safe_without_silent_voters(
    coordinator: &Coordinator,
    nodes: &[Node],
    answered_names: &[&String],
    missing: &[Hash],
) -> Result<bool> {
    let list_voters = |nodes: Vec<Node>| Vec::from_iter(nodes.into_iter().filter(|node| node.role == NodeRole::Voter));
    coordinator.read_ledger(|ledger| {
        let (voters, future_voters) = (list_voters(ledger.list_nodes()?), list_voters(nodes.to_vec()));
        let mut is_safe = voters.iter().all(|voter| future_voters.iter().any(|future| future.name == voter.name))
            && future_voters.iter().any(|future| voters.iter().all(|voter| voter.id != future.id));
        for hash in missing {
            let holders = ledger.get_blob(*hash)?.map(|blob| blob.holders).unwrap_or_default();
            is_safe &= voters.iter().all(|voter| answered_names.contains(&&voter.name) || !holders.contains(&voter.id));
        }
        Ok(is_safe)
    })
}
