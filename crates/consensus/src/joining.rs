//! Takes a node whose Raft instance has started to the phase `Ready`.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;

use crate::lifecycle::{RETRY_DELAY, Restart};
use crate::network::Call;
use crate::poll::{POLL_INTERVAL, poll_until};
use crate::recovery::{refresh_fence, request_barrier};
use crate::session::Session;
use crate::startup::check_epoch;
use crate::{Consensus, Error, Member, Phase, Role};

const PROMOTION_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Registers the node with the leader. From then on, the leader replicates to it.
pub async fn register_with_leader(consensus: &Consensus, session: &Session) -> Result<(), Restart> {
    let node = &consensus.node;
    let identity = session.storage.identity;
    let mut status = node.status.subscribe();
    loop {
        let leader = status.borrow().leader;
        let poll = tokio::select! {
            poll = poll_until(node, |poll| poll.has_leader(identity.cluster, leader)) => poll,
            // A poll that began before the election would wait for every unreachable node.
            _ = status.wait_for(|status| status.leader.is_some() && status.leader != leader) => continue,
        };
        check_epoch(node, &poll, &session.storage)?;
        // Registration adds an unknown ID as a learner. An ID that has a log may have been removed, and must not
        // return.
        let is_new_or_member = session.storage.log.get_last_log_id().is_none()
            || poll.get_voters(identity.cluster).iter().any(|voter| voter.id == identity.node_id)
            || request_barrier(node, &poll, identity).await?.is_some();
        let call = Call::Register { id: identity.node_id, record: node.get_record() };
        if is_new_or_member {
            match poll.call_leader(node, identity.cluster, call).await {
                Ok(true) => {
                    node.contact.clear_refusal();
                    return Ok(());
                }
                Ok(false) => return Err(Restart::Removed(identity)),
                // Raft keeps running, so that a voter with a wrong configuration does not endanger the quorum.
                Err(Error::InvalidRequest(cause)) => {
                    node.contact.record_refusal(cause);
                    sleep(RETRY_DELAY).await;
                }
                Err(_) => {}
            }
        }
        node.set_phase(Phase::Recovering { waiting_for: poll.list_awaited_names(identity.cluster) });
        refresh_fence(node, &poll, identity).await;
        sleep(POLL_INTERVAL).await;
    }
}

/// Makes the node ready, and then repeats the promotion whenever the node ceases to be a standby.
pub async fn catch_up_and_promote(consensus: &Consensus, session: &Session) -> Result<Infallible, Restart> {
    let node = &consensus.node;
    node.set_phase(Phase::Joining);
    // The read index alone is not sufficient: the leader can still count a forgotten acknowledgement above it.
    while session.wait_for_read_barrier(node).await.is_err()
        || node.check_fence(session.storage.log.get_last_log_id()).is_err()
    {
        sleep(POLL_INTERVAL).await;
    }
    if node.check_fence(None).is_err() {
        // The next process has no fence, so the entries that reach it must be on the disk.
        session.storage.log.flush_writes().await?;
        node.lower_fence(None);
    }
    session.has_caught_up.store(true, Ordering::Release);
    let (id, mut status) = (session.storage.identity.node_id, node.status.subscribe());
    let awaits_promotion = |member: &Member| member.id == id && member.role == Role::Voter && !member.is_voter;
    loop {
        while let Err(error) = request_promotion(consensus, session).await {
            tracing::warn!(%error, "cannot become a voter yet");
            sleep(PROMOTION_RETRY_DELAY).await;
        }
        node.set_phase(Phase::Ready);
        status.wait_for(|status| status.members.iter().any(awaits_promotion)).await.ok();
    }
}

async fn request_promotion(consensus: &Consensus, session: &Session) -> Result<(), Error> {
    let config = &consensus.node.config;
    let id = session.storage.identity.node_id;
    let mut members = consensus.get_status().members;
    let has_final_role = |member: &Member| member.id == id && (member.is_voter || member.role == Role::Standby);
    if config.role == Role::Worker || members.iter().any(has_final_role) {
        return Ok(());
    }
    members.retain(|member| member.is_holder && member.role != Role::Standby && member.peer.name != config.node.name);
    members.push(Member { id, peer: config.node.clone(), role: Role::Voter, is_voter: true, is_holder: true });
    consensus.hook.prepare_voters(consensus.clone(), members).await.map_err(Error::Unavailable)?;
    session.call_leader::<()>(&consensus.node, Call::Promote { id }).await?;
    session.wait_for_read_barrier(&consensus.node).await
}
