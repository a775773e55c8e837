//! Routes about the cluster as a whole: health, status, metrics, membership and the ledger's export.

use std::io;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use pessimist_consensus::{Member, Peer, Role, Status};
use pessimist_ledger::{
    Node, NodeRequest, NodeRole, Queries, RecoveryQueries, RoundTiming, StagingQueries, StoreError, TaskQueries,
    WebhookQueries, export_ledger, list_undone_releases,
};
use pessimist_protocol::pki::{self, Identity};
use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::{
    AddNodeRequest, ClusterStatus, ErrorCode, MAX_WAIT_MS, NodeHealth, StatusQuery, WebhookStatus,
};
use tokio::io::AsyncSeekExt;
use tokio::sync::watch::error::RecvError;
use tokio_util::io::ReaderStream;
use utoipa_axum::routes;

use super::access::{AdministratorCaller, MonitoringCaller};
use super::tasks::list_task_summaries;
use super::{CoordinatorState, Routes};
use crate::error::{Error, Result};
use crate::maintenance::require_no_last_copy;
use crate::peers::PingReply;
use crate::state::Coordinator;

/// How long `add_node` waits for the node to join.
const JOIN_TIMEOUT: Duration = Duration::from_secs(120);
/// The timeout of the ping that tests whether a new node belongs to another cluster.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The most sites in each list of the status.
const MAX_NAMED_SITE_COUNT: usize = 1000;

pub fn create_routes() -> Routes {
    Routes::new()
        .routes(routes!(answer_ping))
        .routes(routes!(get_health))
        .routes(routes!(check_readiness))
        .routes(routes!(get_metrics))
        .routes(routes!(get_status))
        .routes(routes!(download_ledger))
        .routes(routes!(add_node, remove_node))
}

/// Check that the process responds
///
/// It answers at once, even without a quorum.
#[utoipa::path(get, path = "/v1/ping", tag = "any", responses((status = NO_CONTENT, description = "The process is alive")))]
async fn answer_ping() -> StatusCode {
    StatusCode::NO_CONTENT
}

/// Get this node's own view of its health
///
/// It answers even without a quorum, and is not linearizable.
#[utoipa::path(get, path = "/v1/health", tag = "any", responses((status = OK, description = "The node's health", body = NodeHealth)))]
async fn get_health(State(coordinator): CoordinatorState) -> Json<NodeHealth> {
    Json(coordinator.get_health())
}

/// Check that this node can serve linearizable reads
///
/// The answer is `unavailable` while the node recovers, has no contact with a quorum, or cannot write to its disk.
#[utoipa::path(get, path = "/v1/ready", tag = "any", responses((status = NO_CONTENT, description = "The node is ready")))]
async fn check_readiness(State(coordinator): CoordinatorState) -> Result<StatusCode> {
    match coordinator.get_health().detail {
        Some(detail) => Err(Error::new(ErrorCode::Unavailable, detail)),
        None => coordinator.wait_for_read_barrier().await.map(|()| StatusCode::NO_CONTENT),
    }
}

/// Get this node's metrics for Prometheus
///
/// It answers even without a quorum, and is not linearizable.
#[utoipa::path(
    get, path = "/metrics", tags = ["monitor", "operator"],
    responses((status = OK, description = "OpenMetrics text", body = String, content_type = "application/openmetrics-text")),
)]
async fn get_metrics(State(coordinator): CoordinatorState, _: MonitoringCaller) -> Result<impl IntoResponse> {
    let text = run_blocking(move || Ok::<_, Error>(coordinator.encode_metrics())).await?;
    Ok(([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}

/// Get the cluster's status
#[utoipa::path(
    get, path = "/v1/status", tag = "operator", params(StatusQuery),
    responses((status = OK, description = "The status", body = ClusterStatus)),
)]
async fn get_status(
    State(coordinator): CoordinatorState,
    _: AdministratorCaller,
    Query(query): Query<StatusQuery>,
) -> Result<Json<ClusterStatus>> {
    let mut consensus_status = coordinator.consensus.watch_status();
    if let Some(after_index) = query.after_index {
        let change = consensus_status.wait_for(|status| status.applied_index > after_index);
        tokio::time::timeout(Duration::from_millis(query.wait_ms.min(MAX_WAIT_MS)), change).await.ok();
    }
    // Taking the index first means that a client who waits for a higher one misses no change.
    let NodeHealth { applied_index, leader, .. } = coordinator.get_health();
    let node_reports = coordinator.list_node_reports();
    let mut status = coordinator.read_ledger(|ledger| {
        let (mut state, progress) = (ledger.get_state()?, ledger.assess_recovery()?);
        if let Some((restore, progress)) = state.restore.as_mut().zip(progress.as_ref()) {
            restore.awaited_sites = progress.awaited_sites.iter().take(MAX_NAMED_SITE_COUNT).cloned().collect();
        }
        let mut round = ledger.get_round(state.last_round)?;
        if let Some(round) = &mut round {
            round.missing_sites.take_if(|sites| sites.len() > MAX_NAMED_SITE_COUNT);
        }
        let webhook = ledger.get_webhook()?;
        Ok(ClusterStatus {
            task_name: ledger.get_task_name()?,
            tasks: list_task_summaries(ledger)?,
            applied_index,
            leader,
            revision: (state.version.ledger >= 3).then_some(ledger.get_request_revision()?.to_string()),
            nodes: ledger.list_nodes()?,
            node_reports,
            live_site_count: 0,
            run: ledger.list_runs(None, 1)?.pop(),
            round,
            latest_version: ledger.get_latest_version()?,
            release: ledger.get_release()?,
            candidate: ledger.get_candidate()?,
            staging_policy: ledger.get_staging_policy()?,
            webhook: webhook.url.is_some().then_some(WebhookStatus {
                next_notification: ledger.get_next_notification()?,
                failure: webhook.failure,
            }),
            undone_releases: Some(list_undone_releases(&ledger.list_releases(None, usize::MAX)?)),
            schedule: ledger.get_schedule()?,
            restore_gap: progress.and_then(|progress| progress.describe_gap()),
            state,
        })
    })?;
    let timing = status.run.as_ref().map_or_else(RoundTiming::default, |run| run.timing);
    let liveness_timeout = Duration::from_millis(timing.compute_liveness_timeout_ms(status.state.active_site_count));
    status.live_site_count = coordinator.heartbeats.count_live_sites(coordinator.task, liveness_timeout);
    Ok(Json(status))
}

/// Export the whole history
///
/// The body is `ledger.json`: one snapshot with the lists `versions`, `rounds`, `uploads`, `releases` and `changes`.
#[utoipa::path(get, path = "/v1/ledger", tag = "operator", responses((status = OK, description = "The history", body = Object)))]
async fn download_ledger(State(coordinator): CoordinatorState, _: AdministratorCaller) -> Result<impl IntoResponse> {
    // The file keeps memory flat, and keeps a slow client from holding the ledger's read transaction open.
    let file = run_blocking(move || {
        let file = tempfile::tempfile_in(&coordinator.config.data_directory)?;
        coordinator.read_history_blocking(|ledger| match export_ledger(ledger, &file) {
            Err(error) => error.downcast::<StoreError>().map_or_else(|error| Ok(Err(error)), Err),
            result => Ok(result),
        })??;
        Ok::<_, Error>(file)
    });
    let mut file = tokio::fs::File::from_std(file.await?);
    file.seek(io::SeekFrom::Start(0)).await?;
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(ReaderStream::with_capacity(file, 256 << 10))))
}

/// Add a node
///
/// Start the node first. The call returns when it has joined and, for a replica, holds every version. After two
/// minutes it returns `conflict`, and the node can still join later.
#[utoipa::path(put, path = "/v1/nodes/{name}", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn add_node(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Path(name): Path<String>,
    Json(request): Json<AddNodeRequest>,
) -> Result<StatusCode> {
    if coordinator.credentials.is_revoked(&Identity::new(pki::Role::Node, &name)) {
        return Err(Error::new(
            ErrorCode::Conflict,
            format!("node {name} is revoked; create a node with another name"),
        ));
    }
    let peer = Peer { name, api_address: request.api_address, consensus_address: request.raft_address };
    refuse_other_cluster(&coordinator, &peer).await?;
    let role = match (request.worker, request.standby) {
        (true, true) => return Err(Error::from_invalid_input("`worker` and `standby` cannot both be true")),
        (true, false) => Role::Worker,
        (false, true) => Role::Standby,
        (false, false) => Role::Voter,
    };
    // An admission displaces a worker of that name at once, whereas a removal first copies its uploads.
    let is_displaced = |member: &Member| {
        (role, member.role, member.is_holder) == (Role::Worker, Role::Worker, true)
            && member.peer.name == peer.name
            && member.peer.consensus_address != peer.consensus_address
    };
    let admission = async {
        if coordinator.consensus.get_status().members.iter().any(is_displaced) {
            coordinator.consensus.remove_node(&peer.name).await?;
        }
        coordinator.consensus.admit_node(peer.clone(), role).await
    };
    coordinator.change_membership(&administrator, NodeRequest::Add, &peer.name, admission).await?;
    let has_joined = |member: &Member| member.peer == peer && member.is_holder;
    let mut status = coordinator.consensus.watch_status();
    let wait_for_commit = async {
        let find_id = |status: &Status| status.members.iter().find(|member| has_joined(member)).map(|member| member.id);
        let id = status.wait_for(|status| find_id(status).is_some()).await.map(|status| find_id(&status))?;
        // The status shows a membership before it is committed.
        let is_committed = |node: &Node| Some(node.id) == id && node.role != NodeRole::Learner;
        coordinator.wait_for_ledger(|ledger| Ok(ledger.list_nodes()?.iter().any(is_committed))).await;
        Ok::<_, RecvError>(())
    };
    match tokio::time::timeout(JOIN_TIMEOUT, wait_for_commit).await {
        Ok(Ok(())) => Ok(StatusCode::NO_CONTENT),
        _ => {
            let Peer { name, api_address, consensus_address } = &peer;
            let message = format!(
                "node {name} may join, but has not yet; check that it runs, and that its entry in `nodes` has \
                 api_address {api_address:?}, raft_address {consensus_address:?} and worker = {}",
                request.worker
            );
            Err(Error::new(ErrorCode::Conflict, message))
        }
    }
}

/// A node that works in a cluster of its own never joins. An unreachable node may still be started later.
async fn refuse_other_cluster(coordinator: &Coordinator, Peer { name, api_address, .. }: &Peer) -> Result<()> {
    let peer = coordinator.peers.get_peer(name, api_address);
    let Ok(PingReply { health, .. }) = peer.send_ping(PROBE_TIMEOUT).await else { return Ok(()) };
    let members = coordinator.consensus.get_status().members;
    if !health.is_ready || health.members.iter().any(|node| members.iter().any(|member| member.id == node.id)) {
        return Ok(());
    }
    let message = format!(
        "the node at {api_address} works in another cluster, as after a start with --bootstrap or a test of a backup; \
         to add it, stop it, empty its data directory, and start it without --bootstrap"
    );
    Err(Error::new(ErrorCode::Conflict, message))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
struct RemoveNodeQuery {
    /// Remove a replica even if it may hold the last copy of a version's file.
    #[serde(default)]
    force: bool,
}

/// Remove a node
///
/// The call returns when every live blob has f+1 verified copies on the remaining nodes, and the node has left. A
/// name that is not a member counts as removed.
#[utoipa::path(
    delete, path = "/v1/nodes/{name}", tag = "operator", params(RemoveNodeQuery),
    responses((status = NO_CONTENT, description = "Done")),
)]
async fn remove_node(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Path(name): Path<String>,
    Query(query): Query<RemoveNodeQuery>,
) -> Result<StatusCode> {
    let removal = async {
        if !query.force {
            require_no_last_copy(&coordinator, &name).await?;
        }
        coordinator.consensus.remove_node(&name).await
    };
    coordinator.change_membership(&administrator, NodeRequest::Remove, &name, removal).await?;
    Ok(StatusCode::NO_CONTENT)
}
