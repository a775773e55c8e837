//! A site's long poll, which is also its heartbeat.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use pessimist_ledger::{Queries, SiteStatus};
use pessimist_protocol::wire::{ErrorCode, MAX_WAIT_MS, PollRequest, SiteView, VersionMark};
use tokio::time::{Instant, timeout_at};
use utoipa_axum::routes;

use super::access::{SiteCaller, find_authorized_site};
use super::{CoordinatorState, Routes};
use crate::error::{Error, Result};
use crate::heartbeats::Heartbeat;
use crate::state::{Coordinator, wait_for_change};

pub fn create_routes() -> Routes {
    Routes::new().routes(routes!(poll_cluster))
}

/// Wakes the long polls when a site's revision can have changed.
///
/// If each poll watched the ledger itself, each of n uploads would wake n polls.
pub async fn signal_long_polls(coordinator: Arc<Coordinator>) {
    let mut status = coordinator.consensus.watch_status();
    let mut previous_key = None;
    loop {
        let state = coordinator.read_ledger(|ledger| ledger.get_state()).ok();
        // The roster's size changes with a site's status.
        let key = state.map(|state| (SiteView::compute_revision(&state, SiteStatus::Active), state.roster_size));
        if key != previous_key {
            previous_key = key;
            coordinator.poll_signal.send_replace(());
        }
        wait_for_change(&mut status).await;
    }
}

/// Wait for work
///
/// Returns at once unless `revision` equals the current one. Then it returns when the revision changes, or after
/// `wait_ms` (at most 30,000). The revision changes when a round opens, a run starts or ends, a version is released, or
/// the site's status changes. The reply is never older than `highest_seen`, except during a restore.
#[utoipa::path(post, path = "/v1/poll", tag = "site", responses((status = OK, description = "The site's view", body = SiteView)))]
async fn poll_cluster(
    State(coordinator): CoordinatorState,
    caller: SiteCaller,
    Json(request): Json<PollRequest>,
) -> Result<Json<SiteView>> {
    let PollRequest { revision, wait_ms, highest_seen, progress, health } = request;
    coordinator.heartbeats.record_heartbeat(Heartbeat { site: caller.id.clone(), age_ms: 0, progress, health }, true);
    let deadline = Instant::now() + Duration::from_millis(wait_ms.min(MAX_WAIT_MS));
    let mut signal = coordinator.poll_signal.subscribe();
    let mut view = read_site_view(&coordinator, &caller, revision.as_ref())?;
    while revision.as_ref() == Some(&view.revision) && Instant::now() < deadline {
        timeout_at(deadline, wait_for_change(&mut signal)).await.ok();
        view = read_site_view(&coordinator, &caller, revision.as_ref())?;
    }
    let latest = view.latest_version.map(|version| VersionMark { epoch: view.epoch, version });
    match highest_seen {
        Some(seen) if !view.is_restoring && view.epoch <= seen.epoch && latest < Some(seen) => {
            let message = format!(
                "the site has seen version {} in epoch {}, which this cluster does not have; \
                 if the cluster was rebuilt, restore it from a backup",
                seen.version, seen.epoch
            );
            Err(Error::new(ErrorCode::Unavailable, message))
        }
        _ => Ok(Json(view)),
    }
}

fn read_site_view(coordinator: &Coordinator, caller: &SiteCaller, known_revision: Option<&String>) -> Result<SiteView> {
    let site_status = find_authorized_site(coordinator, &caller.certificate)?.status;
    coordinator.read_ledger(|ledger| {
        let state = ledger.get_state()?;
        let revision = SiteView::compute_revision(&state, site_status);
        Ok(SiteView {
            revocations: if known_revision == Some(&revision) { None } else { ledger.get_signed_revocations()? },
            revision,
            epoch: state.epoch,
            is_restoring: state.restore.is_some(),
            site_status,
            active_run: state.active_run,
            round: state.active_round.map_or(Ok(None), |round| ledger.get_round(round))?,
            latest_version: state.latest_version,
            latest_hash: ledger.get_latest_version()?.map(|version| version.hash),
            release: ledger.get_release()?,
            withdrawal: ledger.get_withdrawal()?,
            learner_version: state.version.learner,
            last_upload: ledger.list_site_uploads(&caller.id, None, 1)?.pop(),
            node_addresses: list_addresses(ledger.list_nodes()?),
        })
    })
}

/// Returns the sorted API addresses. A node that is rejoining is a member twice, under one address.
pub fn list_addresses(nodes: Vec<pessimist_ledger::Node>) -> Vec<String> {
    let addresses: std::collections::BTreeSet<String> = nodes.into_iter().map(|node| node.address).collect();
    addresses.into_iter().collect()
}
