//! The HTTP API. Every node serves every call, and the handlers' comments become `docs/openapi.json`.

mod access;
mod administrator_requests;
mod admission;
mod archive;
mod certificates;
mod changes;
mod cluster;
mod connection_limits;
mod connection_socket;
mod connections;
mod fleet_view;
mod idle_connections;
mod internal;
mod key_budget;
mod ledger_digest;
mod middleware;
mod openapi;
mod poll;
mod recovery;
mod releases;
mod runs;
mod savings;
mod site_slots;
mod site_turns;
mod sites;
mod staging;
mod task_routing;
mod tasks;
mod transfer_window;
mod uploads;
mod versions;
mod webhook;

use std::sync::Arc;

pub use access::find_authorized_site;
pub use admission::{Admission, ReadQueue};
use axum::Router;
use axum::extract::State;
pub use connections::serve_connections;
use pessimist_protocol::wire::MAX_PAGE_SIZE;
pub use poll::signal_long_polls;
pub use site_turns::SiteTurns;
use utoipa_axum::router::OpenApiRouter;

use crate::state::Coordinator;

type CoordinatorState = State<Arc<Coordinator>>;
type Routes = OpenApiRouter<Arc<Coordinator>>;

fn create_public_routes() -> Routes {
    [
        archive::create_routes(),
        certificates::create_routes(),
        changes::create_routes(),
        cluster::create_routes(),
        ledger_digest::create_routes(),
        poll::create_routes(),
        releases::create_routes(),
        recovery::create_routes(),
        runs::create_routes(),
        savings::create_routes(),
        sites::create_routes(),
        staging::create_routes(),
        tasks::create_routes(),
        uploads::create_routes(),
        versions::create_routes(),
        webhook::create_routes(),
    ]
    .into_iter()
    .fold(Routes::with_openapi(openapi::create_base_document()), Routes::merge)
}

/// Returns the OpenAPI description of the calls that sites and administrators make, as JSON.
pub fn generate_openapi_json() -> String {
    openapi::complete_document(create_public_routes().into_openapi())
}

/// The routes, with the node whose ledger decides each caller's connection limit.
pub struct ApiRouter {
    router: Router,
    coordinator: Arc<Coordinator>,
    budgets: key_budget::KeyBudgets,
}

pub fn create_router(coordinator: Arc<Coordinator>) -> ApiRouter {
    let budgets = key_budget::KeyBudgets::default();
    let router = task_routing::route_by_task(coordinator.clone(), budgets.clone(), create_task_router);
    ApiRouter { router, coordinator, budgets }
}

fn create_task_router(coordinator: Arc<Coordinator>) -> Router {
    Router::from(create_public_routes()).merge(internal::create_routes()).with_state(coordinator)
}

fn clamp_page_size(limit: Option<usize>) -> usize {
    limit.map_or(MAX_PAGE_SIZE, |limit| limit.min(MAX_PAGE_SIZE))
}

/// Converts the inclusive start of a newest-first page into the ledger's exclusive bound.
fn convert_to_upper_bound(from: Option<u64>) -> Option<u64> {
    from.and_then(|from| from.checked_add(1))
}
