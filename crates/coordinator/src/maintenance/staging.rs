//! Promotes or rolls back the candidate. The pilots keep the evidence, so a new leader loses none.

use std::sync::Arc;
use std::time::Duration;

use pessimist_ledger::{Command, Queries, StagingCommand, StagingQueries};
use pessimist_protocol::runtime::{get_now_ms, run_blocking};
use pessimist_protocol::wire::CandidateAssessment;
use pessimist_types::SiteId;

use crate::error::Result;
use crate::state::Coordinator;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Stands for an administrator's name in the list of changes.
const ACTOR_NAME: &str = "the cluster";

pub async fn decide_candidates(coordinator: Arc<Coordinator>) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if coordinator.consensus.get_status().is_leader()
            && let Err(error) = decide_candidate(&coordinator).await
        {
            tracing::debug!(%error, "cannot decide on the candidate yet");
        }
    }
}

async fn decide_candidate(coordinator: &Arc<Coordinator>) -> Result<()> {
    let reader = coordinator.clone();
    let Some(command) = run_blocking(move || plan_decision(&reader, None)).await? else { return Ok(()) };
    commit_decision(coordinator, command).await
}

/// The node that receives the alarm of `site` commits the rollback, since the leader may not get that node's heartbeats.
///
/// A failure is ignored, so that the poll can still deliver a withdrawal. The next poll repeats the alarm.
pub async fn roll_back_on_alarm(coordinator: &Coordinator, site: &SiteId) {
    if let Ok(Some(command @ StagingCommand::Reject { .. })) = plan_decision(coordinator, Some(site))
        && let Err(error) = commit_decision(coordinator, command).await
    {
        tracing::debug!(%site, %error, "cannot roll back the candidate yet");
    }
}

async fn commit_decision(coordinator: &Coordinator, command: StagingCommand) -> Result<()> {
    coordinator
        .propose_command(Command::Staging(command.clone()).with_administrator(ACTOR_NAME.into(), get_now_ms()))
        .await?;
    match command {
        StagingCommand::Reject { release, cause, .. } => tracing::warn!(release, cause, "rolled back the candidate"),
        _ => tracing::info!("promoted the candidate"),
    }
    Ok(())
}

/// Assesses only `site`, or else all sites.
fn plan_decision(coordinator: &Coordinator, site: Option<&SiteId>) -> Result<Option<StagingCommand>> {
    let snapshot = coordinator.read_ledger(|ledger| {
        let Some((policy, candidate)) = ledger.get_staging_policy()?.zip(ledger.get_active_candidate()?) else {
            return Ok(None);
        };
        let mut pilots = match site {
            Some(site) => Vec::from_iter(ledger.get_site(site)?),
            None => ledger.list_sites(None, usize::MAX)?,
        };
        pilots.retain(|site| policy.is_pilot(site));
        Ok(Some((ledger.get_state()?, policy, candidate, pilots)))
    })?;
    let Some((state, policy, candidate, pilots)) = snapshot else { return Ok(None) };
    let reports: Vec<_> = pilots.into_iter().map(|site| coordinator.heartbeats.create_report(site)).collect();
    let (release, revocation_count, now_ms) = (state.last_release + 1, state.revocation_count, get_now_ms());
    let assessment = CandidateAssessment::from_reports(&policy, &candidate, &reports, now_ms);
    if assessment.is_promotion_due() && !state.release_held {
        return Ok(Some(StagingCommand::PromoteOnEvidence { release, revocation_count, now_ms }));
    }
    let Some(cause) = assessment.alarm else { return Ok(None) };
    Ok(Some(StagingCommand::Reject { release, cause: Some(cause), now_ms: coordinator.get_reversal_time_ms()? }))
}
