//! Passes the leadership to another replica when the reference log or the reference check is broken only on this one.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use pessimist_consensus::Member;
use pessimist_ledger::{Hash, Queries};
use pessimist_protocol::wire::ErrorCode;
use serde::{Deserialize, Serialize};

use super::Driver;
use super::baselines::{create_initial_model, score_model};
use crate::error::{Error, Result};
use crate::state::Coordinator;

/// A check that fails only for a leader, such as one near its timeout, must not pass one round around forever.
const MAX_TRANSFER_COUNT: u32 = 3;
/// After this time, a replica that fails a ping is no longer awaited.
const MIN_HEALTH_CHECK_WAIT: Duration = Duration::from_secs(10);
/// The driver is cancelled as soon as the transfer succeeds.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks a replica to load a run's reference files and to score a model.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HealthCheckRequest {
    pub run: u64,
    /// Without it, the run's untrained model is scored.
    pub model_hash: Option<Hash>,
}

impl Coordinator {
    pub async fn run_health_check(&self, request: HealthCheckRequest) -> Result<f64> {
        self.wait_for_read_barrier().await?;
        let context = self.get_run_context(request.run).await?;
        let (_, check) = (context.get_reference_log().await?, context.get_reference_check().await?);
        let model = match request.model_hash {
            Some(hash) => self.load_version_blob(hash).await?,
            None => create_initial_model(context).await?,
        };
        score_model(check, model).await.map_err(Error::from_invalid_input)
    }
}

impl Driver {
    /// Returns `Ok` if no other replica passes the health check, so that the failure that `cause` describes is final.
    pub(super) async fn try_leadership_transfer(&self, request: HealthCheckRequest, cause: &str) -> Result<()> {
        let coordinator = &self.coordinator;
        let position = (request.run, coordinator.read_ledger(|ledger| ledger.get_state())?.last_round);
        let (last_position, count) = *coordinator.leadership_transfers.lock();
        let count = if last_position == position { count } else { 0 };
        if count == MAX_TRANSFER_COUNT {
            return Ok(());
        }
        let mut voters = coordinator.consensus.get_status().get_voters();
        voters.retain(|voter| voter.peer.name != coordinator.config.name);
        let Some(successor) = self.find_healthy_voter(voters, &request).await else { return Ok(()) };
        let name = &successor.peer.name;
        tracing::error!(cause, successor = name, "the reference check fails only on this node; passing the leadership");
        *coordinator.leadership_transfers.lock() = (position, count + 1);
        self.pass_leadership(&successor).await
    }

    /// Returns the first of `voters` that passes the health check.
    pub(super) async fn find_healthy_voter(&self, voters: Vec<Member>, request: &HealthCheckRequest) -> Option<Member> {
        let health_checks =
            voters.into_iter().map(async |voter| self.request_score(&voter, request).await.map(|_| voter));
        let health_checks: FuturesUnordered<_> = health_checks.collect();
        health_checks.filter_map(std::future::ready).next().await
    }

    /// Returns the score of the health check, or `None` if `voter` fails it.
    pub(super) async fn request_score(&self, voter: &Member, request: &HealthCheckRequest) -> Option<f64> {
        let peer = self.coordinator.peers.get_member_peer(voter);
        let timeout_seconds = self.coordinator.get_run_context(request.run).await.ok()?.task.reference.timeout_seconds;
        tokio::select! {
            result = peer.request_health_check(request, timeout_seconds) => result.ok(),
            () = tokio::time::sleep(MIN_HEALTH_CHECK_WAIT).then(|()| peer.health.wait_until_unreachable()) => None,
        }
    }

    /// Returns only if the transfer has failed.
    pub(super) async fn pass_leadership(&self, successor: &Member) -> Result<()> {
        let name = &successor.peer.name;
        self.coordinator.consensus.transfer_leadership(successor.id).await?;
        tokio::time::sleep(TRANSFER_TIMEOUT).await;
        Err(Error::new(ErrorCode::Unavailable, format!("node {name} has not taken over the leadership")))
    }
}
