//! Routes for the monthly savings that sites share.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use pessimist_ledger::{Command, SavingsQueries, SiteSavings};
use pessimist_protocol::wire::SitePageQuery;
use pessimist_types::{QuantityTotals, SiteId};
use utoipa_axum::routes;

use super::access::{AdministratorCaller, SiteCaller};
use super::{CoordinatorState, Routes, clamp_page_size};
use crate::error::Result;

pub fn create_routes() -> Routes {
    Routes::new().routes(routes!(share_savings)).routes(routes!(list_savings))
}

/// Share a site's monthly savings
///
/// The cluster keeps the months that the list lacks. An empty list deletes them all.
#[utoipa::path(
    put, path = "/v1/sites/{site}/savings", tag = "site", responses((status = NO_CONTENT, description = "Done")),
)]
async fn share_savings(
    State(coordinator): CoordinatorState,
    caller: SiteCaller,
    Path(site): Path<SiteId>,
    Json(quantities): Json<Vec<QuantityTotals>>,
) -> Result<StatusCode> {
    caller.require_own_site(&site)?;
    let stored = coordinator.read_ledger(|ledger| ledger.get_site_savings(&site))?;
    // Every agent repeats its totals when it starts.
    if stored.map_or(Vec::new(), |savings| savings.quantities) != quantities {
        coordinator.propose_command(Command::RecordSavings(SiteSavings { site, quantities })).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// List the monthly savings that sites have shared
#[utoipa::path(
    get, path = "/v1/savings", tag = "operator", params(SitePageQuery),
    responses((status = OK, description = "One page, sorted by site", body = Vec<SiteSavings>)),
)]
async fn list_savings(
    State(coordinator): CoordinatorState,
    _: AdministratorCaller,
    Query(page): Query<SitePageQuery>,
) -> Result<Json<Vec<SiteSavings>>> {
    Ok(Json(
        coordinator.read_ledger(|ledger| ledger.list_site_savings(page.after.as_ref(), clamp_page_size(page.limit)))?,
    ))
}
