//! The routes that only nodes call. `peers::calls` is their client, and they are not part of the public description.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use futures::future::join_all;
use pessimist_ledger::{Queries, decode_value, encode_value};
use pessimist_protocol::wire::ErrorCode;
use pessimist_types::Hash;

use super::CoordinatorState;
use super::access::NodeCaller;
use crate::blob::BlobKey;
use crate::error::{Error, Result};
use crate::heartbeats::HeartbeatCursor;
use crate::peers::{
    ClockReading, CopyQuery, CopyReply, FileSet, HealthCheckRequest, PingReply, ScoreBatch, ScoreReply, ScoreRequest,
};
use crate::state::Coordinator;

pub fn create_routes() -> Router<Arc<Coordinator>> {
    Router::new()
        .route("/v1/internal/ping", get(answer_ping))
        .route("/v1/internal/heartbeats", get(list_heartbeats))
        .route("/v1/internal/blob", get(read_blob).put(store_copy).post(ensure_copy))
        .route("/v1/internal/synchronize", post(synchronize_files))
        .route("/v1/internal/replaced-chains", post(offer_replaced_chains))
        .route("/v1/internal/replaced-models", post(offer_replaced_models))
        .route("/v1/internal/scores", post(compute_scores))
        .route("/v1/internal/initial-task", post(stage_initial_task))
        .route("/v1/internal/trial", post(run_health_check))
}

async fn answer_ping(State(coordinator): CoordinatorState, _: NodeCaller) -> Json<PingReply> {
    Json(PingReply {
        health: coordinator.get_health(),
        scoring_thread_count: coordinator.scoring_pool.get_thread_count(),
        clock: ClockReading::read_own_clocks(),
        reachable_names: coordinator.peers.list_reachable_peers().iter().map(|peer| peer.name.clone()).collect(),
        unreachable_names: coordinator.peers.list_unreachable_voters(),
        is_shard: coordinator.config.shard,
        load: *coordinator.load.lock(),
    })
}

async fn list_heartbeats(
    State(coordinator): CoordinatorState,
    _: NodeCaller,
    Query(cursor): Query<HeartbeatCursor>,
) -> Result<Vec<u8>> {
    Ok(coordinator.heartbeats.read_page(cursor).to_bytes()?)
}

async fn read_blob(State(coordinator): CoordinatorState, _: NodeCaller, Query(key): Query<BlobKey>) -> Result<Bytes> {
    Ok(coordinator.blobs.read_blob(key, &coordinator.read_buffers).await?.bytes)
}

async fn store_copy(
    State(coordinator): CoordinatorState,
    _: NodeCaller,
    Query(key): Query<BlobKey>,
    Query(query): Query<CopyQuery>,
    body: Body,
) -> Result<Json<CopyReply>> {
    if let Some(name) = query.relay_to {
        let peer = coordinator.peers.list_reachable_peers().into_iter().find(|peer| peer.name == name);
        let peer = peer.ok_or_else(|| Error::new(ErrorCode::Unavailable, format!("it cannot reach node {name}")))?;
        let body = body.into_data_stream();
        return Ok(Json(peer.stream_copy(key, CopyQuery { relay_to: None, ..query }, body).await?));
    }
    let node_id = coordinator.get_node_id()?;
    let missing_indices = if query.is_batch {
        let body = axum::body::to_bytes(body, query.size_bytes as usize).await;
        let body = body.map_err(|error| Error::new(ErrorCode::TransferFailed, error))?;
        let copies = decode_value(&body).map_err(|error| Error::new(ErrorCode::TransferFailed, error))?;
        drop(body);
        coordinator.blobs.receive_copies(copies).await?
    } else if let Some(base_hash) = query.base_hash {
        let delta = axum::body::to_bytes(body, query.size_bytes as usize).await;
        let delta = delta.map_err(|error| Error::new(ErrorCode::TransferFailed, error))?;
        if coordinator.replicator.receive_delta(key, base_hash, delta).await? { Vec::new() } else { vec![0] }
    } else {
        let mut writer = coordinator.blobs.create_writer(key, query.size_bytes).await?;
        writer.append_body(&mut body.into_data_stream(), std::future::pending()).await?;
        writer.finish_writing().await?.persist_blob().await?;
        Vec::new()
    };
    Ok(Json(CopyReply { node_id, missing_indices }))
}

async fn ensure_copy(
    State(coordinator): CoordinatorState,
    _: NodeCaller,
    Query(key): Query<BlobKey>,
) -> Result<Json<CopyReply>> {
    let node_id = coordinator.get_node_id()?;
    coordinator.replicator.ensure_own_copy(key).await?;
    Ok(Json(CopyReply { node_id, missing_indices: Vec::new() }))
}

async fn synchronize_files(
    State(coordinator): CoordinatorState,
    _: NodeCaller,
    Json(files): Json<FileSet>,
) -> Result<Json<Vec<Hash>>> {
    coordinator.synchronize_files(files).await.map(Json)
}

async fn offer_replaced_chains(State(coordinator): CoordinatorState, _: NodeCaller) -> Result<()> {
    coordinator.offer_replaced_chains().await
}

async fn offer_replaced_models(State(coordinator): CoordinatorState, _: NodeCaller) -> Result<()> {
    coordinator.offer_replaced_models().await
}

async fn compute_scores(
    State(coordinator): CoordinatorState,
    _: NodeCaller,
    Json(ScoreBatch { key, uploads }): Json<ScoreBatch>,
) -> Result<Vec<u8>> {
    let coordinator = coordinator.select_task(key.task);
    if coordinator.read_ledger(|ledger| ledger.get_round_base(key.round))?.is_none() {
        coordinator.wait_for_read_barrier().await?;
    }
    // The round's model may be only on nodes that this one cannot call. The leader would wait long for the scores, since
    // its own pings succeed.
    let status = coordinator.consensus.get_status();
    let leader = status.members.iter().find(|member| Some(member.id) == status.leader);
    let wait_for_lost_leader = async {
        match leader {
            Some(leader) => coordinator.peers.get_member_peer(leader).health.wait_until_unreachable().await,
            None => std::future::pending().await,
        }
    };
    let round = tokio::select! {
        biased;
        round = coordinator.scorer.get_round_scores(&key, coordinator.load_run_inputs(key.run)) => round?,
        () = wait_for_lost_leader => return Err(Error::new(ErrorCode::Unavailable, "it cannot reach the leader")),
    };
    let compute_reply = async |request: &ScoreRequest| -> ScoreReply {
        coordinator.scorer.compute_scores(&round, request).await.map_err(|error| error.to_string())
    };
    Ok(encode_value(&join_all(uploads.iter().map(compute_reply)).await))
}

async fn stage_initial_task(State(coordinator): CoordinatorState, _: NodeCaller) -> Result<Json<Hash>> {
    coordinator.stage_initial_task().await.map(Json)
}

async fn run_health_check(
    State(coordinator): CoordinatorState,
    _: NodeCaller,
    Json(request): Json<HealthCheckRequest>,
) -> Result<Json<f64>> {
    let result = coordinator.select_task(request.task).run_health_check(request).await;
    coordinator.attribute_to_full_disk(result).await.map(Json)
}
