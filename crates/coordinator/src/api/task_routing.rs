//! Passes each request to the routes of one task, whose `Coordinator` shows no row of another.
//!
//! A site always gets its own task. An administrator gets the one in `?task=NAME`, or else that of the site in the
//! path, or else the first.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Query, Request, State};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use pessimist_ledger::{Queries, TaskId, TaskQueries};
use pessimist_protocol::pki::Role;
use pessimist_protocol::wire::{ErrorCode, TaskQuery};
use pessimist_types::SiteId;

use super::access::get_certificate;
use super::key_budget::{KeyBudgets, enforce_budget};
use super::middleware::{discard_body, find_certificate_refusal, handle_request};
use crate::error::{Error, Result};
use crate::state::Coordinator;

/// The routes that concern no single task. Some of them must answer without a quorum.
const CLUSTER_PATHS: [&str; 12] = [
    "/metrics",
    "/v1/archive",
    "/v1/enrol",
    "/v1/health",
    "/v1/internal/",
    "/v1/nodes/",
    "/v1/ping",
    "/v1/ready",
    "/v1/restore/",
    "/v1/revoked-identities",
    "/v1/task-names/",
    "/v1/webhook",
];

pub(super) fn is_cluster_path(path: &str) -> bool {
    CLUSTER_PATHS.iter().any(|prefix| path.starts_with(prefix))
}

struct TaskRouters {
    first: Arc<Coordinator>,
    budgets: KeyBudgets,
    create_router: fn(Arc<Coordinator>) -> Router,
    routers: Mutex<HashMap<TaskId, Router>>,
}

pub(super) fn route_by_task(
    first: Arc<Coordinator>,
    budgets: KeyBudgets,
    create_router: fn(Arc<Coordinator>) -> Router,
) -> Router {
    Router::new().fallback(serve_request).with_state(Arc::new(TaskRouters {
        first,
        budgets,
        create_router,
        routers: Mutex::default(),
    }))
}

/// The middleware is called directly, since each of axum's layers would clone and box the rest for every request.
async fn serve_request(State(tasks): State<Arc<TaskRouters>>, request: Request) -> Result<Response> {
    enforce_budget(&tasks.budgets, request, |request| forward_request(&tasks, request)).await
}

async fn forward_request(tasks: &TaskRouters, request: Request) -> Response {
    let (parts, body) = request.into_parts();
    let task = match select_task(&tasks.first, &parts).await {
        Ok(task) => task,
        Err(error) => {
            discard_body(body);
            return find_certificate_refusal(&parts, &tasks.first).unwrap_or_else(|| error.into_response());
        }
    };
    let create_router = || (tasks.create_router)(tasks.first.select_task(task));
    let router = tasks.routers.lock().entry(task).or_insert_with(create_router).clone();
    handle_request(&tasks.first, Request::from_parts(parts, body), router).await
}

async fn select_task(first: &Coordinator, parts: &Parts) -> Result<TaskId> {
    let (path, certificate) = (parts.uri.path(), get_certificate(parts));
    match certificate.identity.role {
        _ if is_cluster_path(path) => Ok(TaskId::FIRST),
        Role::Site => find_site_task(first, &certificate.identity.name).await,
        Role::Operator | Role::Viewer => {
            let Query(TaskQuery { task }) = Query::try_from_uri(&parts.uri).map_err(Error::from_invalid_input)?;
            match (task, path.strip_prefix("/v1/sites/").and_then(|rest| rest.split_once('/'))) {
                (Some(name), _) => Box::pin(find_named_task(first, &name)).await,
                (None, Some((site, _))) => {
                    find_site_task(first, &percent_encoding::percent_decode_str(site).decode_utf8_lossy()).await
                }
                (None, None) => Ok(TaskId::FIRST),
            }
        }
        _ => Ok(TaskId::FIRST),
    }
}

/// An active site never changes its task, so only another one needs the read barrier.
async fn find_site_task(first: &Coordinator, name: &str) -> Result<TaskId> {
    let Ok(site) = name.parse::<SiteId>() else { return Ok(TaskId::FIRST) };
    let read_task = || {
        first.read_ledger(|ledger| {
            let task = ledger.get_site_task(&site)?;
            Ok((task, ledger.select_task(task).get_site(&site)?.is_some_and(|site| site.status.receives_releases())))
        })
    };
    if let Ok((task, true)) = read_task() {
        return Ok(task);
    }
    Box::pin(first.wait_for_read_barrier()).await?;
    Ok(read_task()?.0)
}

async fn find_named_task(first: &Coordinator, name: &str) -> Result<TaskId> {
    first.wait_for_read_barrier().await?;
    let find_task = || first.read_ledger(|ledger| ledger.find_task(name));
    // A new cluster may not have imported its first task yet.
    if find_task()?.is_none() && first.read_ledger(|ledger| ledger.get_state())?.restore.is_none() {
        first.find_active_task().await?;
    }
    let message = format!("no task is named {name:?}; `pessimist tasks list` lists the tasks");
    find_task()?.ok_or_else(|| Error::new(ErrorCode::NotFound, message))
}
