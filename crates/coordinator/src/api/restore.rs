//! Routes by which sites return what a restored ledger has lost.

use anyhow::ensure;
use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use pessimist_ledger::{Command, Hash, Queries, RunSpec, SiteHistory, SiteId, Upload, Version};
use pessimist_protocol::runtime::{get_now_ms, run_blocking};
use pessimist_protocol::wire::{
    ErrorCode, FinishRestoreRequest, HistoryQuery, ManifestList, ReturnedTask, RevocationsRequest,
};
use pessimist_task::Task;
use tokio::sync::Semaphore;
use utoipa_axum::routes;

use super::access::{OperatorCaller, SiteCaller};
use super::openapi::Binary;
use super::{CoordinatorState, Routes};
use crate::error::{Error, Result};
use crate::state::Coordinator;

/// A site supplies the manifest that states a model's size, so that size needs a bound of its own.
const MAX_MODEL_BYTES: u64 = 256 << 20;
/// Bounds the threads and the memory that concurrent returns of tasks use.
static TASK_PARSE_PERMITS: Semaphore = Semaphore::const_new(1);

pub fn create_routes() -> Routes {
    Routes::new()
        .routes(routes!(report_history))
        .routes(routes!(restore_manifests))
        .routes(routes!(restore_model))
        .routes(routes!(restore_revocations))
        .routes(routes!(restore_task))
        .routes(routes!(restore_outcome))
        .routes(routes!(finish_restore))
}

impl Coordinator {
    /// Makes a restore wait for `site`, unless it is too late to recover that site's versions.
    pub(super) async fn await_site(&self, site: &SiteId) -> Result<()> {
        if self.read_ledger(|ledger| ledger.can_await_site(site))? {
            self.propose_command(Command::AwaitSite { site: site.clone(), now_ms: get_now_ms() }).await?;
        }
        Ok(())
    }

    async fn attest_signer(&self, site: &SiteId, document: &str) -> Result<()> {
        if self.read_ledger(|ledger| ledger.needs_attestation(site, document))? {
            self.propose_command(Command::AttestSigner { site: site.clone(), document: document.into() }).await?;
        }
        Ok(())
    }
}

fn require_restore(coordinator: &Coordinator) -> Result<()> {
    let restore = coordinator.read_ledger(|ledger| ledger.get_state())?.restore;
    restore.ok_or_else(|| Error::new(ErrorCode::Conflict, "no restore is in progress"))?;
    // The rules of an earlier release's backup would discard part of what the site returns.
    coordinator.require_own_version()
}

/// Report the highest numbers that the site has seen
///
/// It has no effect outside a restore.
#[utoipa::path(
    post, path = "/v1/restore/history", tag = "site", params(HistoryQuery),
    responses((status = NO_CONTENT, description = "Done")),
)]
async fn report_history(
    State(coordinator): CoordinatorState,
    caller: SiteCaller,
    Query(HistoryQuery { epoch }): Query<HistoryQuery>,
    Json(history): Json<SiteHistory>,
) -> Result<StatusCode> {
    // A site's retries can outlast a restore, so its earlier calls may have reached another one.
    let current_epoch = coordinator.read_ledger(|ledger| ledger.get_state())?.epoch;
    if let Some(epoch) = epoch.filter(|&epoch| epoch != current_epoch) {
        return Err(Error::new(ErrorCode::Conflict, format!("the report is for epoch {epoch}, not {current_epoch}")));
    }
    coordinator
        .propose_command(Command::ReportHistory { site: caller.id, history })
        .await
        .map(|_| StatusCode::NO_CONTENT)
}

/// Return the signed list of revocations and releases during a restore
///
/// Afterwards it has an effect only if it holds a revocation, withdrawal or rollback that the restore lost.
#[utoipa::path(post, path = "/v1/restore/revocations", tag = "site", responses((status = NO_CONTENT, description = "Done")))]
async fn restore_revocations(
    State(coordinator): CoordinatorState,
    caller: SiteCaller,
    Json(RevocationsRequest { revocations: list }): Json<RevocationsRequest>,
) -> Result<StatusCode> {
    coordinator.attest_signer(&caller.id, &list).await?;
    let command = if coordinator.read_ledger(|ledger| ledger.is_site_unreported(&caller.id))? {
        Command::AdoptLateDecisions { site: caller.id, list }
    } else {
        if !coordinator.read_ledger(|ledger| ledger.has_lost_decisions(&list))? {
            require_restore(&coordinator)?;
        }
        Command::AdoptRevocations { list }
    };
    coordinator.propose_command(command).await.map(|_| StatusCode::NO_CONTENT)
}

/// Return manifests during a restore
///
/// They are adopted in order. Each must be known already or be a signed child of the latest version.
#[utoipa::path(post, path = "/v1/restore/manifests", tag = "site", responses((status = NO_CONTENT, description = "Done")))]
async fn restore_manifests(
    State(coordinator): CoordinatorState,
    caller: SiteCaller,
    Json(request): Json<ManifestList>,
) -> Result<StatusCode> {
    let mut attested_epoch = None;
    for text in request.manifests {
        let version = Version::parse_manifest(text.as_bytes()).map_err(Error::from_invalid_input)?;
        let known = coordinator.read_ledger(|ledger| ledger.get_version(version.manifest.version))?;
        if known.is_none_or(|known| known.hash != version.hash) {
            require_restore(&coordinator)?;
            if attested_epoch.replace(version.manifest.epoch) != Some(version.manifest.epoch) {
                coordinator.attest_signer(&caller.id, &text).await?;
            }
            coordinator.propose_command(Command::AdoptVersion { manifest: text.into_bytes(), model: None }).await?;
        }
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Return a version's model during a restore
#[utoipa::path(
    put, path = "/v1/restore/models/{version}", tag = "site",
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = NO_CONTENT, description = "The model is durable")),
)]
async fn restore_model(
    State(coordinator): CoordinatorState,
    _: SiteCaller,
    Path(version): Path<u64>,
    body: Body,
) -> Result<StatusCode> {
    let manifest = coordinator.get_version(version)?.manifest;
    // The restored ledger can name a model whose only copies were on the lost disks.
    if coordinator.read_ledger(|ledger| ledger.get_blob(manifest.model_hash))?.is_some()
        && coordinator.load_version_blob(manifest.model_hash).await.is_ok()
    {
        return Ok(StatusCode::NO_CONTENT);
    }
    require_restore(&coordinator)?;
    let max_bytes = manifest.model_size_bytes.min(MAX_MODEL_BYTES);
    let bytes = axum::body::to_bytes(body, max_bytes as usize).await.map_err(|error| {
        Error::new(ErrorCode::TransferFailed, format!("cannot read a model of at most {max_bytes} bytes: {error}"))
    })?;
    if Hash::digest_bytes(&bytes) != manifest.model_hash {
        return Err(Error::from_invalid_input(format!("the body does not have the model_hash of version {version}")));
    }
    let model = Some(coordinator.store_version_blob(bytes).await?);
    let manifest = coordinator.read_ledger(|ledger| ledger.get_manifest_bytes(version))?.unwrap_or_default();
    coordinator.propose_command(Command::AdoptVersion { manifest, model }).await.map(|_| StatusCode::NO_CONTENT)
}

/// Return a task during a restore
///
/// It has an effect only if a recovered version has its hash. The cluster then compares later tasks with it.
#[utoipa::path(post, path = "/v1/restore/tasks", tag = "site", responses((status = NO_CONTENT, description = "Done")))]
async fn restore_task(
    State(coordinator): CoordinatorState,
    _: SiteCaller,
    Json(ReturnedTask { task_text }): Json<ReturnedTask>,
) -> Result<StatusCode> {
    require_restore(&coordinator)?;
    let permit = TASK_PARSE_PERMITS.acquire().await.expect("the semaphore is never closed");
    let reader = coordinator.clone();
    let command = run_blocking(move || -> Result<_> {
        let _permit = permit;
        let task_hash = compute_task_hash(&task_text).map_err(Error::from_invalid_input)?;
        if !reader.read_ledger(|ledger| ledger.is_task_lost(task_hash))? {
            return Ok(None);
        }
        // This compiles the expressions, so it must follow the comparison of the hash.
        Task::parse_toml(&task_text).map_err(Error::from_invalid_input)?;
        Ok(Some(Command::AdoptTask { task_hash, task_text }))
    });
    if let Some(command) = command.await? {
        coordinator.propose_command(command).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Hashes a task without validating it, at a cost that is linear in `RunSpec::MAX_TEXT_BYTES`.
fn compute_task_hash(task_text: &str) -> anyhow::Result<Hash> {
    let limit = RunSpec::MAX_TEXT_BYTES;
    ensure!(task_text.len() <= limit, "task_text has {} bytes, but the limit is {limit}", task_text.len());
    let task: Task = toml::from_str(task_text)?;
    // The hashed bytes repeat a variable's name for each entry of its `requires`.
    let variables = task.inputs.iter().chain(&task.observations).chain(&task.actions);
    let name_bytes: usize = variables.map(|variable| variable.name.len() * variable.requires.len()).sum();
    ensure!(name_bytes <= limit, "the entries of `requires` repeat {name_bytes} bytes, but the limit is {limit}");
    Ok(task.compute_hash().parse()?)
}

/// Return the outcome of an upload during a restore
///
/// It has an effect only on the site's own upload with the same receipt, if that was pending in the restored state.
#[utoipa::path(post, path = "/v1/restore/outcomes", tag = "site", responses((status = NO_CONTENT, description = "Done")))]
async fn restore_outcome(
    State(coordinator): CoordinatorState,
    caller: SiteCaller,
    Json(upload): Json<Upload>,
) -> Result<StatusCode> {
    caller.require_own_site(&upload.receipt.site)?;
    require_restore(&coordinator)?;
    coordinator.propose_command(Command::AdoptOutcome(upload)).await.map(|_| StatusCode::NO_CONTENT)
}

/// End a restore
///
/// A restore ends by itself once every enrolled site has reported and the latest model is back.
#[utoipa::path(post, path = "/v1/restore/finish", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn finish_restore(
    State(coordinator): CoordinatorState,
    operator: OperatorCaller,
    Json(request): Json<FinishRestoreRequest>,
) -> Result<StatusCode> {
    let command = coordinator.prepare_restore_finish(request.force).await?;
    coordinator.with_operator(&operator).propose_command(command).await.map(|_| StatusCode::NO_CONTENT)
}
