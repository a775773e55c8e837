//! Passes the leadership to another replica when the reference check fails, or gives other scores, only on this one.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use pessimist_consensus::Member;
use pessimist_ledger::Queries;
use pessimist_protocol::wire::ErrorCode;

use super::Driver;
use super::baselines::score_model;
use super::confirmation::is_reproduced;
use crate::error::{Error, Result};
use crate::peers::HealthCheckRequest;
use crate::state::Coordinator;

/// The most leadership transfers by one node in one round. Otherwise a check that fails only on a leader, such as one
/// near its timeout, would cause transfers forever.
const MAX_TRANSFER_COUNT: usize = 3;
/// How long a health check is awaited even if its replica fails pings.
const MIN_HEALTH_CHECK_WAIT: Duration = Duration::from_secs(10);
/// How long the driver waits for a leadership transfer. A successful one cancels the driver.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);

impl Coordinator {
    pub async fn run_health_check(&self, request: HealthCheckRequest) -> Result<f64> {
        self.wait_for_read_barrier().await?;
        let check = self.get_reference(request.run).await?.check.create_scope();
        let model = match request.model_hash {
            Some(hash) => self.replicator.load_version_blob(hash).await?,
            None => self.create_initial_model(request.run).await?,
        };
        score_model(check.clone(), model).await.map_err(Error::from_invalid_input)
    }
}

/// Prefers a candidate that has not had the leadership from this node, since another task's check may fail on one that
/// has returned it.
async fn select_successor<T>(
    mut candidates: impl Stream<Item = T> + Unpin,
    was_tried: impl Fn(&T) -> bool,
) -> Option<T> {
    let mut fallback = None;
    while let Some(candidate) = candidates.next().await {
        if !was_tried(&candidate) {
            return Some(candidate);
        }
        fallback.get_or_insert(candidate);
    }
    fallback
}

impl Driver {
    /// Returns `Ok` if no other replica passes the health check, with `expected_score` if that is given. The failure
    /// that `cause` describes is then final.
    pub(super) async fn try_leadership_transfer(
        &self,
        request: HealthCheckRequest,
        expected_score: Option<f64>,
        cause: &str,
    ) -> Result<()> {
        let coordinator = &self.coordinator;
        let position = (request.run, coordinator.read_ledger(|ledger| ledger.get_state())?.last_round);
        let (last_position, names) = coordinator.leadership_transfers.lock().clone();
        let mut tried_names = if last_position == position { names } else { Vec::new() };
        if tried_names.len() == MAX_TRANSFER_COUNT {
            return Ok(());
        }
        let mut voters = coordinator.consensus.get_status().get_voters();
        voters.retain(|voter| voter.peer.name != coordinator.config.name);
        let health_checks = voters.into_iter().map(async |voter| {
            let score = self.request_score(&voter, &request).await.ok()?;
            expected_score.is_none_or(|expected| is_reproduced(expected, score)).then_some(voter)
        });
        let health_checks: FuturesUnordered<_> = health_checks.collect();
        let was_tried = |voter: &Member| tried_names.contains(&voter.peer.name);
        let candidates = health_checks.filter_map(std::future::ready);
        let Some(successor) = select_successor(candidates, was_tried).await else { return Ok(()) };
        let name = &successor.peer.name;
        tracing::error!(cause, successor = name, "the reference check fails only on this node; passing the leadership");
        tried_names.push(name.clone());
        *coordinator.leadership_transfers.lock() = (position, tried_names);
        coordinator.consensus.transfer_leadership(successor.id).await?;
        tokio::time::sleep(TRANSFER_TIMEOUT).await;
        Err(Error::new(ErrorCode::Unavailable, format!("node {name} has not taken over the leadership")))
    }

    /// Returns the score of `voter`'s health check. The error of a failed reference check has the code
    /// `InvalidRequest`.
    pub(super) async fn request_score(&self, voter: &Member, request: &HealthCheckRequest) -> Result<f64> {
        let peers = &self.coordinator.peers;
        let peer = peers.get_member_peer(voter);
        let timeout_seconds = self.coordinator.get_run_context(request.run).await?.task.reference.timeout_seconds;
        tokio::select! {
            result = peer.request_health_check(request, timeout_seconds) => result,
            () = tokio::time::sleep(MIN_HEALTH_CHECK_WAIT).then(|()| peers.wait_until_persistently_unreachable(&peer)) => {
                Err(peer.create_error(ErrorCode::Unavailable, "no answer"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn slower_replica_is_preferred_to_one_that_has_returned_the_leadership() {
        for (tried_names, expected) in [("", 'b'), ("b", 'c'), ("bc", 'b')] {
            let successor = select_successor(futures::stream::iter(['b', 'c']), |name| tried_names.contains(*name));
            assert_eq!(successor.await, Some(expected));
        }
    }
}
