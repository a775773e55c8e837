//! Routes that manage sites.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use pessimist_ledger::{Command, Queries, Site};
use pessimist_protocol::wire::{RegisterSitesRequest, SitePageQuery, SiteReport, SiteStatusRequest};
use pessimist_types::SiteId;
use utoipa_axum::routes;

use super::access::AdministratorCaller;
use super::{CoordinatorState, Routes, clamp_page_size};
use crate::error::Result;
use crate::state::propose_for;

/// The most sites in one `RegisterSites` log entry.
const REGISTRATION_BATCH_SIZE: usize = 1000;

pub fn create_routes() -> Routes {
    Routes::new().routes(routes!(list_sites, register_sites)).routes(routes!(set_site_status))
}

/// List sites
///
/// The heartbeat fields cover the contacts with all nodes. They are not linearizable.
#[utoipa::path(
    get, path = "/v1/sites", tag = "operator", params(SitePageQuery),
    responses((status = OK, description = "One page, sorted by site", body = Vec<SiteReport>)),
)]
async fn list_sites(
    State(coordinator): CoordinatorState,
    _: AdministratorCaller,
    Query(page): Query<SitePageQuery>,
) -> Result<Json<Vec<SiteReport>>> {
    let sites =
        coordinator.read_ledger(|ledger| ledger.list_sites(page.after.as_ref(), clamp_page_size(page.limit)))?;
    Ok(Json(sites.into_iter().map(|site| report_outdated_agent(coordinator.heartbeats.create_report(site))).collect()))
}

/// The cluster serves no agent before release 0.4.0, and such an agent cannot tell that itself.
fn report_outdated_agent(mut report: SiteReport) -> SiteReport {
    let is_outdated = |version: &str| ["0.1.", "0.2.", "0.3."].iter().any(|prefix| version.starts_with(prefix));
    if let Some(health) = report.health.as_mut().filter(|health| is_outdated(&health.agent_version)) {
        let version = &health.agent_version;
        health.problem = Some(format!("must upgrade: an agent of {version} does not train, and can miss a withdrawal"));
    }
    report
}

/// Add sites whose certificates were issued without a token
///
/// They count from the next round that opens. Known sites are unchanged.
#[utoipa::path(post, path = "/v1/sites", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn register_sites(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(request): Json<RegisterSitesRequest>,
) -> Result<StatusCode> {
    let mut earlier_sites = BTreeSet::new();
    for (step, batch) in request.sites.chunks(REGISTRATION_BATCH_SIZE).enumerate() {
        // A site that an earlier step has added would count as a change after the request's revision.
        let sites = Vec::from_iter(batch.iter().filter(|site| !earlier_sites.contains(site)).cloned());
        earlier_sites.extend(batch);
        coordinator
            .with_administrator(&administrator)
            .with_step(step)
            .propose_command(Command::RegisterSites { sites })
            .await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Suspend, resume or revoke a site
///
/// Suspending and revoking reject the site's pending uploads. A suspended site can still read, and a revoked one
/// cannot.
#[utoipa::path(put, path = "/v1/sites/{site}/status", tag = "operator", responses((status = OK, description = "The site", body = Site)))]
async fn set_site_status(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Path(site): Path<SiteId>,
    Json(request): Json<SiteStatusRequest>,
) -> Result<Json<Site>> {
    Ok(Json(propose_for!(
        Site,
        coordinator.with_administrator(&administrator),
        Command::SetSiteStatus { site, status: request.status }
    )))
}
