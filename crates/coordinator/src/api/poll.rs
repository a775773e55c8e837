//! A site's long poll, which is also its heartbeat.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use pessimist_consensus::{Phase, Status};
use pessimist_ledger::{
    Command, NodeRole, Queries, ReadStore, SiteLeaseCommand, SiteLeaseQueries, SiteStatus, StagingQueries, StoreResult,
    list_undone_releases,
};
use pessimist_protocol::wire::{ErrorCode, MAX_WAIT_MS, PollRequest, SiteView, VersionMark};
use pessimist_types::{Hash, Release, SiteHold, SiteId};
use tokio::time::{Instant, timeout_at};
use utoipa_axum::routes;

use super::access::{SiteCaller, find_authorized_site};
use super::fleet_view::FleetView;
use super::{CoordinatorState, Routes};
use crate::error::{Error, Result};
use crate::heartbeats::{EncodedHealth, Heartbeat};
use crate::ledger_reader::wait_for_change;
use crate::maintenance::roll_back_on_alarm;
use crate::state::Coordinator;

/// The most stored releases that a poll may name, which bounds its cost. A site stores an installed and a latest
/// release.
const MAX_STORED_RELEASE_COUNT: usize = 4;

pub fn create_routes() -> Routes {
    Routes::new().routes(routes!(poll_cluster))
}

/// Wakes the long polls when a site's revision or the nodes' addresses can have changed.
///
/// If each poll watched the ledger itself, each of n uploads would wake n polls.
pub async fn signal_long_polls(coordinator: Arc<Coordinator>) {
    let mut status = coordinator.consensus.watch_status();
    let mut previous_key = (None, None, false);
    loop {
        let state = coordinator.read_ledger(|ledger| ledger.get_state()).ok();
        // `active_site_count` changes with a site's status.
        let key = state.map(|state| {
            (SiteView::compute_revision(&state, SiteStatus::Active), state.active_site_count, state.lost_decision)
        });
        let key = (key, coordinator.read_ledger(|ledger| list_addresses(ledger)).ok(), is_removed(&coordinator));
        if key != previous_key {
            previous_key = key;
            coordinator.poll_signal.send_replace(());
        }
        wait_for_change(&mut status).await;
    }
}

/// A removed node receives no further entries, so a poll that waits there would miss rounds and revocations.
fn is_removed(coordinator: &Coordinator) -> bool {
    let status = coordinator.consensus.watch_status();
    let Status { phase, node_id, members, .. } = &*status.borrow();
    *phase == Phase::Removed || (*phase == Phase::Ready && members.iter().all(|member| Some(member.id) != *node_id))
}

/// Wait for work
///
/// Returns at once unless `revision` equals the current one. Then it returns when the revision or `node_addresses`
/// changes, or after `wait_ms` (at most 30,000). The revision changes when a round opens, a run starts or ends, a
/// version is released, or the site's status changes. The reply is never older than `highest_seen`. During a recovery
/// it has no `latest_version`, and no site may install `release`. A site that sends `decisions` may get
/// `decisions_required`.
#[utoipa::path(post, path = "/v1/poll", tag = "site", responses((status = OK, description = "The site's view", body = SiteView)))]
async fn poll_cluster(
    State(coordinator): CoordinatorState,
    caller: SiteCaller,
    Json(request): Json<PollRequest>,
) -> Result<Json<SiteView>> {
    let PollRequest {
        revision,
        wait_ms,
        highest_seen,
        progress,
        health,
        instance_id,
        decisions,
        is_from_command,
        mut stored_releases,
        hold,
    } = request;
    if let Some(cursor) = &decisions {
        coordinator.check_cursor(&caller.id, Hash(caller.certificate.key_hash), cursor)?;
    }
    stored_releases.truncate(MAX_STORED_RELEASE_COUNT);
    if let Some(hold) = hold {
        store_hold(&coordinator, &caller.id, hold).await?;
    }
    let (agent_learner_version, installed_release, is_held) = (health.learner_version, health.release, health.is_held);
    if !is_from_command {
        let has_alarm = health.candidate_usage.as_ref().is_some_and(|usage| usage.alarm.is_some());
        let health = EncodedHealth::from_health(health);
        let heartbeat =
            Heartbeat { site: caller.id.clone(), task: coordinator.task, age_ms: 0, progress, health, instance_id };
        coordinator.heartbeats.record_heartbeat(heartbeat);
        if has_alarm {
            Box::pin(roll_back_on_alarm(&coordinator, &caller.id)).await;
        }
    }
    let deadline = Instant::now() + Duration::from_millis(wait_ms.min(MAX_WAIT_MS));
    let mut signal = coordinator.poll_signal.subscribe();
    // The whole view is read only once, for the reply.
    let read_wait_key = || -> Result<_> {
        coordinator.require_no_lost_decision()?;
        let fleet = coordinator.read_ledger(FleetView::from_ledger)?;
        let site_status = find_authorized_site(&coordinator, &caller.certificate)?.status;
        Ok((fleet.get_revision(site_status), fleet.common_view.node_addresses.clone()))
    };
    let wait_key = read_wait_key()?;
    let mut is_unchanged = revision.as_ref() == Some(&wait_key.0);
    while is_unchanged && Instant::now() < deadline {
        let is_refused = tokio::select! {
            _ = timeout_at(deadline, wait_for_change(&mut signal)) => false,
            () = coordinator.peers.refusal_signal.notified() => true,
        };
        if is_refused || is_removed(&coordinator) {
            return Err(Error::new(
                ErrorCode::Unavailable,
                "this node was removed from the cluster, or its certificate is refused",
            ));
        }
        is_unchanged = Instant::now() < deadline && read_wait_key()? == wait_key;
    }
    let (mut view, fleet) = read_site_view(&coordinator, &caller, &stored_releases)?;
    if let Some(cursor) = &decisions {
        view.decisions = coordinator.create_update(&caller.id, cursor)?;
        view.restrictions = coordinator.sign_pending_restrictions(&caller.id, view.decisions.as_ref())?;
    }
    if let Some(installed_release) = installed_release
        && agent_learner_version.is_some_and(|version| Some(version) < view.learner_version)
    {
        offer_only_reversals(&coordinator, &caller, &mut view, installed_release, is_held)?;
    }
    let latest = view.latest_version.map(|version| VersionMark { epoch: view.epoch, version });
    if highest_seen.is_some_and(|seen| Some(seen.version) < view.latest_version) {
        view.latest_manifest.clone_from(&fleet.latest_manifest);
    }
    match highest_seen {
        Some(seen) if !view.is_restoring && view.epoch <= seen.epoch && latest < Some(seen) => {
            let message = format!(
                "the site has seen version {} in epoch {}, which this cluster does not have; \
                 if the cluster was rebuilt, run `pessimist recover`",
                seen.version, seen.epoch
            );
            Err(Error::new(ErrorCode::Unavailable, message))
        }
        _ => Ok(Json(view)),
    }
}

/// Records the site's hold. A failed commit, like a change beyond the site's rate, is ignored, so that the poll can still deliver a withdrawal: the lease
/// shows that the hold is missing, and the next poll repeats it.
async fn store_hold(coordinator: &Coordinator, site: &SiteId, hold: SiteHold) -> Result<()> {
    if hold.sequence > coordinator.read_ledger(|ledger| ledger.get_site_hold(site))?.sequence
        && coordinator.admission.admit_hold_change(site)
    {
        let command = Command::SiteLease(SiteLeaseCommand::SetHold { site: site.clone(), hold });
        if let Err(error) = coordinator.propose_command(command).await {
            tracing::debug!(%site, %error, "cannot store the site's hold");
        }
    }
    Ok(())
}

/// Hides new releases from an agent of an earlier learner, which would derive a worse policy from their models. The
/// agent still gets the last rollback or withdrawal of `installed_release`, even if later releases follow it. A held
/// agent installs nothing by itself, and gets every release, in order to tell what a rollback replaces.
fn offer_only_reversals(
    coordinator: &Coordinator,
    caller: &SiteCaller,
    view: &mut SiteView,
    installed_release: u64,
    is_held: bool,
) -> Result<()> {
    let site = find_authorized_site(coordinator, &caller.certificate)?;
    let releases = coordinator.read_ledger(|ledger| ledger.list_site_releases(&site))?;
    let installed = releases.iter().find(|release| release.release == installed_release).copied();
    let is_reversal = |release: &Release| match &installed {
        Some(installed) if !installed.is_withdrawal => release.undoes_release(installed),
        _ => release.is_withdrawal || release.restored_release.is_some(),
    };
    let offered = releases.into_iter().find(|release| {
        release.release == installed_release || release.release > installed_release && is_reversal(release)
    });
    let has_reversal = offered.is_some_and(|release| release.release > installed_release);
    if (has_reversal || !is_held) && view.withdrawal.is_none() {
        view.release = offered.filter(|release| !release.is_withdrawal);
        view.withdrawal = offered.filter(|release| release.is_withdrawal);
    }
    Ok(())
}

fn read_site_view(
    coordinator: &Coordinator,
    caller: &SiteCaller,
    stored_releases: &[Release],
) -> Result<(SiteView, Arc<FleetView>)> {
    coordinator.require_no_lost_decision()?;
    let site = find_authorized_site(coordinator, &caller.certificate)?;
    coordinator.read_ledger(|ledger| {
        // The tags must be of the same snapshot as the revision, which a change of them advances.
        let (site, fleet) = (ledger.get_site(&caller.id)?.unwrap_or(site), FleetView::from_ledger(ledger)?);
        let releases = ledger.list_site_releases(&site)?;
        let (release, withdrawal) = match releases.first().copied() {
            Some(last) if last.is_withdrawal => (None, Some(last)),
            last => (last, None),
        };
        let view = SiteView {
            revision: fleet.get_revision(site.status),
            site_status: site.status,
            release,
            lease: Some(ledger.create_lease(&caller.id, &releases, stored_releases)?),
            is_release_withheld: release.map_or(Ok(false), |release| ledger.is_withheld(&release))?,
            withdrawal,
            undone_releases: list_undone_releases(&releases),
            last_upload: ledger.list_site_uploads(&caller.id, site.statistics.last_upload_round, 1)?.pop(),
            shard_addresses: coordinator.peers.list_shard_addresses(&fleet.nodes),
            ..fleet.common_view.clone()
        };
        Ok((view, fleet))
    })
}

/// Returns the sorted API addresses that sites may use. A node that is rejoining is a member twice, under one address.
///
/// A node that has not joined may belong to another cluster, whose refusal would end an agent.
pub fn list_addresses(ledger: &impl ReadStore) -> StoreResult<Vec<String>> {
    let mut nodes = ledger.list_nodes()?;
    nodes.retain(|node| node.role != NodeRole::Learner);
    Ok(Vec::from_iter(BTreeSet::from_iter(nodes.into_iter().map(|node| node.address))))
}
