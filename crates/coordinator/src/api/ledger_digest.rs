//! The route by which an audit compares the replicas' ledgers.

use axum::Json;
use axum::extract::State;
use pessimist_ledger::{Queries, digest_tables};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::LedgerDigest;
use utoipa_axum::routes;

use super::access::AdministratorCaller;
use super::{CoordinatorState, Routes};
use crate::error::Result;

pub fn create_routes() -> Routes {
    Routes::new().routes(routes!(get_ledger_digest))
}

/// Get hashes of this node's whole ledger
///
/// All replicas give the same hashes at the same `applied_index`.
#[utoipa::path(get, path = "/v1/ledger-digest", tag = "operator", responses((status = OK, description = "The hashes", body = LedgerDigest)))]
async fn get_ledger_digest(State(coordinator): CoordinatorState, _: AdministratorCaller) -> Result<Json<LedgerDigest>> {
    run_blocking(move || {
        let view = coordinator.read_ledger(|ledger| Ok(ledger.store.clone()))?;
        let applied_index = view.get_log_position(view.get_state()?.epoch)?.index;
        Ok(Json(LedgerDigest { applied_index, tables: digest_tables(&view)? }))
    })
    .await
}
