//! Routes by which sites return the decisions and models that they keep.

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use pessimist_ledger::{
    ArchiveOutageQueries, ChainHead, ChainRank, Command, DecisionQueries, DecisionRecord, Generation, LedgerState,
    LostDecision, Queries, RECORD_PAGE_BYTES, ReadStore, RecordMark, RecoveryCommand, RecoveryQueries, Statement,
    StoreResult, TaskQueries, decode_value,
};
use pessimist_protocol::runtime::{get_now_ms, run_blocking};
use pessimist_protocol::wire::{
    DecisionCursor, DecisionUpdate, ErrorCode, FinishRestoreRequest, OpaqueBytes, RecoveryInvitation, RecoveryReport,
    ReturnedDecisions, ReturnedUploads, SignedRecords, SignedStatement, StatementBody,
};
use pessimist_types::{Hash, SiteId, UploadStatus};
use utoipa_axum::routes;

use super::access::{AdministratorCaller, ReportingSite, ReturningSite, SiteCaller};
use super::openapi::Binary;
use super::{CoordinatorState, Routes};
use crate::error::{Error, Result};
use crate::state::Coordinator;

/// The size limit of a request that returns decisions. It fits the records of several years.
const MAX_RETURNED_BYTES: usize = 256 << 20;
/// The size limit of such a request from a site whose report is not due. It fits the statements alone.
const MAX_STATEMENT_BYTES: usize = 256 << 10;
/// The number of a site's last recorded uploads that are searched for a pending one.
const RECENT_UPLOAD_COUNT: usize = 16;
/// The size limit of the records in one `OfferRecords` log entry.
const OFFER_BYTES: usize = 16 * RECORD_PAGE_BYTES;

pub fn create_routes() -> Routes {
    Routes::new()
        .routes(routes!(return_decisions))
        .routes(routes!(return_model))
        .routes(routes!(report_site))
        .routes(routes!(return_uploads))
        .routes(routes!(finish_recovery))
        .routes(routes!(list_lost_versions))
}

/// Tells whether a decision of `generation` should be in the ledger, and is not.
///
/// A decision of an earlier generation proves nothing: a recovery may have lost it, or a thief signed it.
fn lacks_decision(ledger: &impl ReadStore, state: &LedgerState, head: (Generation, u64, Hash)) -> StoreResult<bool> {
    let (generation, index, hash) = head;
    let own =
        if state.restore.is_some() { Generation { epoch: state.epoch, rotation: 0 } } else { state.chain.generation };
    Ok(generation >= own && !ledger.has_decision(index, hash)?)
}

impl Coordinator {
    /// Fails with `decisions_required` if the site must return what it keeps before it is served.
    pub(super) fn check_cursor(&self, site: &SiteId, key_hash: Hash, cursor: &DecisionCursor) -> Result<()> {
        let head = (cursor.generation, cursor.index, cursor.hash);
        let is_required = self.read_ledger(|ledger| {
            if ledger.is_new_outage_witness(site, cursor.index)? && ledger.has_decision(cursor.index, cursor.hash)? {
                self.outage_witnesses.send_modify(|witnesses| _ = witnesses.insert(site.clone(), cursor.index));
            }
            Ok(ledger.is_report_due(site, key_hash)? || lacks_decision(ledger, &ledger.get_state()?, head)?)
        })?;
        if is_required { Err(Error::new(ErrorCode::DecisionsRequired, "return the decisions first")) } else { Ok(()) }
    }

    /// Returns `None` if the site is current. A recovery sends no page, since it may still replace the chain.
    pub(super) fn create_update(&self, site: &SiteId, cursor: &DecisionCursor) -> Result<Option<DecisionUpdate>> {
        let sign_body = |body| SignedStatement::sign_body(&body, &self.credentials);
        self.read_ledger(|ledger| {
            let LedgerState { chain: head, restore, .. } = ledger.get_state()?;
            if restore.is_some() {
                let statement = ledger.find_restrictions(site)?.map(StatementBody::Restrictions).map(sign_body);
                return Ok(statement.transpose().map(|statement| statement.map(DecisionUpdate::Restrictions)));
            }
            let has_registry = (cursor.generation, cursor.registry_index) == (head.generation, head.registry_index);
            if has_registry && (cursor.hash, cursor.records) == (head.hash, head.records) {
                return Ok(Ok(None));
            }
            if !ledger.has_records(cursor.records)? {
                return Ok(Ok(Some(DecisionUpdate::Diverged)));
            }
            let records = ledger.list_decision_records(cursor.records.count)?;
            let count = cursor.records.count + records.len() as u64;
            let mark =
                records.last().map_or(cursor.records, |bytes| RecordMark { count, hash: Hash::digest_bytes(bytes) });
            let registry = (!has_registry).then(|| ledger.list_witnessed_entries(site)).transpose()?;
            let statement = sign_body(StatementBody::Chain(Statement { head, records: mark, registry }));
            let records = records.into_iter().map(OpaqueBytes).collect();
            let ChainHead { generation, index, hash, registry_index, .. } = head;
            let cursor = DecisionCursor { generation, index, hash, records: mark, registry_index };
            Ok(statement
                .map(|statement| Some(DecisionUpdate::Page { page: SignedRecords { statement, records }, cursor })))
        })?
        .map_err(Error::from)
    }

    /// A site applies a withdrawal at once, and must be able to return it even if `update` lacks its record.
    pub(super) fn sign_pending_restrictions(
        &self,
        site: &SiteId,
        update: Option<&DecisionUpdate>,
    ) -> Result<Option<SignedStatement>> {
        let restrictions = self.read_ledger(|ledger| {
            let is_incomplete = match update {
                Some(DecisionUpdate::Diverged) => true,
                Some(DecisionUpdate::Page { cursor, .. }) => cursor.records != ledger.get_state()?.chain.records,
                Some(DecisionUpdate::Restrictions(_)) | None => false,
            };
            if is_incomplete { ledger.summarize_restrictions(site) } else { Ok(None) }
        })?;
        let sign_body = |body| SignedStatement::sign_body(&StatementBody::Restrictions(body), &self.credentials);
        Ok(restrictions.map(sign_body).transpose()?)
    }

    /// Returns `None` for a statement that no node of this cluster has signed, or only a revoked one.
    fn verify_statement(&self, site: &SiteId, signed: &SignedStatement) -> Option<StatementBody> {
        let result = signed.verify_body(&self.credentials);
        let (statement, signer) =
            result.inspect_err(|error| tracing::warn!(%site, %error, "ignoring a statement")).ok()?;
        (!self.credentials.is_revoked(&signer)).then_some(statement)
    }

    async fn stop_if_lost(&self, site: &SiteId, statement: &Statement) -> Result<()> {
        let Statement { head, .. } = statement;
        if self.read_ledger(|ledger| {
            lacks_decision(ledger, &ledger.get_state()?, (head.generation, head.index, head.hash))
        })? {
            let decision = LostDecision { site: Some(site.clone()), generation: head.generation, index: head.index };
            tracing::error!("{decision}");
            self.propose_command(Command::Recovery(RecoveryCommand::RecordLostDecision(decision))).await?;
        }
        self.require_no_lost_decision()
    }

    /// `records` end at those of `statement`. `rank` overrides that of the last record.
    pub async fn offer_records(
        &self,
        statement: &Statement,
        records: Vec<OpaqueBytes>,
        mut rank: Option<ChainRank>,
    ) -> Result<()> {
        // Most sites return the same records, which only the first needs to propose.
        let _guard = self.record_offers.lock().await;
        let has_records = |mark| self.read_ledger(|ledger| ledger.has_records(mark));
        let (mut mark, mut generation) = (statement.records, statement.head.generation);
        // A site whose records the ledger has offers none, but no other disk may replace them any more.
        if rank.is_none() && self.read_ledger(|ledger| ledger.has_unconfirmed_records(mark))? {
            self.propose_command(Command::Recovery(RecoveryCommand::ConfirmRecords { mark })).await?;
        }
        let mut offers = Vec::<Vec<_>>::new();
        for OpaqueBytes(bytes) in records.into_iter().rev() {
            if has_records(mark)? {
                break;
            }
            let record: DecisionRecord = decode_value(&bytes).map_err(Error::from_invalid_input)?;
            if record.compute_mark(&bytes) != mark || record.generation > generation {
                return Err(Error::from_invalid_input(format!("record {} does not match the statement", mark.count)));
            }
            rank.get_or_insert(ChainRank::Signed(record.generation, mark.count));
            (mark, generation) = (record.parent, record.generation);
            match offers.last_mut() {
                Some(offer) if offer.iter().map(Vec::len).sum::<usize>() < OFFER_BYTES => offer.push(bytes),
                _ => offers.push(vec![bytes]),
            }
        }
        if !has_records(mark)? {
            return Err(Error::new(ErrorCode::Conflict, format!("record {} is unknown; return it too", mark.count)));
        }
        for (mut records, rank) in offers.into_iter().rev().zip(std::iter::from_fn(|| rank)) {
            records.reverse();
            let command = RecoveryCommand::OfferRecords { records, rank, now_ms: get_now_ms() };
            self.propose_command(Command::Recovery(command)).await?;
        }
        Ok(())
    }
}

/// Return the decisions that the site keeps
///
/// A site calls this after `decisions_required`. A decision that the cluster should have, and lacks, stops it. After a
/// recovery, only revocations and withdrawals have an effect. `conflict` asks for earlier records.
#[utoipa::path(
    post, path = "/v1/recovery/decisions", tag = "site", request_body = ReturnedDecisions,
    responses((status = OK, description = "What the site does next", body = RecoveryInvitation)),
)]
async fn return_decisions(
    State(coordinator): CoordinatorState,
    ReturningSite { id: site, is_report_due, .. }: ReturningSite,
    body: Body,
) -> Result<Json<RecoveryInvitation>> {
    let bytes = read_body(body, if is_report_due { MAX_RETURNED_BYTES } else { MAX_STATEMENT_BYTES }).await?;
    let ReturnedDecisions { latest, statements, signed_texts } =
        serde_json::from_slice(&bytes).map_err(Error::from_invalid_input)?;
    let mut bodies = Vec::from_iter(statements.iter().filter_map(|signed| coordinator.verify_statement(&site, signed)));
    if let Some(SignedRecords { statement, records }) = latest
        && let Some(StatementBody::Chain(statement)) = coordinator.verify_statement(&site, &statement)
    {
        coordinator.stop_if_lost(&site, &statement).await?;
        if is_report_due {
            if coordinator.read_ledger(|ledger| ledger.can_reopen_recovery(&statement.head))? {
                let command = RecoveryCommand::Reopen { head: statement.head, now_ms: get_now_ms() };
                coordinator.propose_command(Command::Recovery(command)).await?;
            }
            coordinator.offer_records(&statement, records, None).await?;
        }
        bodies.push(StatementBody::Chain(statement));
    }
    bodies.dedup();
    for body in bodies.into_iter().filter(|_| is_report_due) {
        let command = match body {
            StatementBody::Chain(Statement { head, registry, .. }) => {
                RecoveryCommand::OfferRegistry { head, entries: registry.unwrap_or_default(), now_ms: get_now_ms() }
            }
            StatementBody::Restrictions(restrictions) => {
                RecoveryCommand::OfferRestrictions { restrictions, now_ms: get_now_ms() }
            }
        };
        coordinator.propose_command(Command::Recovery(command)).await?;
    }
    if is_report_due && !signed_texts.is_empty() {
        if signed_texts.iter().map(String::len).sum::<usize>() > OFFER_BYTES {
            return Err(Error::from_invalid_input(format!("signed_texts has over {OFFER_BYTES} bytes")));
        }
        let command = RecoveryCommand::OfferSignedTexts { texts: signed_texts, now_ms: get_now_ms() };
        coordinator.propose_command(Command::Recovery(command)).await?;
    }
    // The site's own statements can have told the recovery which task the site belongs to.
    let coordinator = coordinator.select_task(coordinator.read_ledger(|ledger| ledger.get_site_task(&site))?);
    let LedgerState { epoch, latest_version, .. } = coordinator.read_ledger(|ledger| ledger.get_state())?;
    let uploads = coordinator.read_ledger(|ledger| ledger.list_recent_site_uploads(&site, RECENT_UPLOAD_COUNT))?;
    let pending_uploads = uploads.into_iter().filter(|upload| is_report_due && upload.status == UploadStatus::Pending);
    let pending_rounds = pending_uploads.map(|upload| upload.receipt.round).collect();
    let authority_pem = coordinator.credentials.get_authority_pem();
    // The caller may be revoked.
    let latest_version = latest_version.filter(|_| is_report_due);
    Ok(Json(RecoveryInvitation { is_report_due, epoch, latest_version, authority_pem, pending_rounds }))
}

async fn read_body(body: Body, max_bytes: usize) -> Result<bytes::Bytes> {
    axum::body::to_bytes(body, max_bytes).await.map_err(|error| {
        Error::new(ErrorCode::TransferFailed, format!("cannot read a body of at most {max_bytes} bytes: {error}"))
    })
}

/// Return a version's model to a recovery
#[utoipa::path(
    put, path = "/v1/recovery/models/{version}", tag = "site",
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = NO_CONTENT, description = "The model is durable")),
)]
async fn return_model(
    State(coordinator): CoordinatorState,
    ReportingSite(caller): ReportingSite,
    Path(version): Path<u64>,
    body: Body,
) -> Result<StatusCode> {
    caller.require_due_report()?;
    let manifest = coordinator.get_version(version)?.manifest;
    // The recovered ledger can name a model whose only copies were on the lost disks.
    if coordinator.read_ledger(|ledger| ledger.get_blob(manifest.model_hash))?.is_some()
        && coordinator.replicator.load_version_blob(manifest.model_hash).await.is_ok()
    {
        return Ok(StatusCode::NO_CONTENT);
    }
    let bytes = read_body(body, manifest.model_size_bytes as usize).await;
    let bytes = bytes.map_err(|error| Error::from_invalid_input(error.to_string()))?;
    if Hash::digest_bytes(&bytes) != manifest.model_hash {
        return Err(Error::from_invalid_input(format!("the body does not have the model_hash of version {version}")));
    }
    let command =
        RecoveryCommand::AdoptModel { version, model: coordinator.replicator.store_version_blob(bytes).await? };
    coordinator.propose_command(Command::Recovery(command)).await.map(|_| StatusCode::NO_CONTENT)
}

/// Report to a recovery
///
/// The site thereby promises to refuse every earlier authority, and states that it has returned all that it keeps.
#[utoipa::path(post, path = "/v1/recovery/reports", tag = "site", responses((status = NO_CONTENT, description = "Done")))]
async fn report_site(
    State(coordinator): CoordinatorState,
    ReportingSite(ReturningSite { id: site, key_hash, is_report_due }): ReportingSite,
    Json(RecoveryReport { epoch, highest_seen, history, mut outcomes }): Json<RecoveryReport>,
) -> Result<StatusCode> {
    let state = coordinator.read_ledger(|ledger| ledger.get_state())?;
    if epoch != state.epoch {
        return Err(Error::new(ErrorCode::Conflict, format!("the report is for epoch {epoch}, not {}", state.epoch)));
    }
    // Only a restore of release 0.3.0 or earlier can have begun an epoch without a new authority.
    if let Some(seen) = highest_seen.filter(|seen| seen.epoch >= epoch && state.restore.is_some()) {
        let message =
            format!("site {site} has seen epoch {0}; repeat `pessimist recover` with an --epoch above {0}", seen.epoch);
        tracing::error!("{message}");
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    if is_report_due {
        outcomes.truncate(RECENT_UPLOAD_COUNT);
        let command = RecoveryCommand::ReportSite { site, key_hash, history, outcomes };
        coordinator.propose_command(Command::Recovery(command)).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Return the records of uploads that a recovery has lost
///
/// After the recovery's end, and before its next upload, a site returns the receipts and outcomes of the rounds after
/// its view's `last_upload`. The cluster ignores those that do not fit the recovered history.
#[utoipa::path(post, path = "/v1/recovery/uploads", tag = "site", responses((status = NO_CONTENT, description = "Done")))]
async fn return_uploads(
    State(coordinator): CoordinatorState,
    SiteCaller { id: site, .. }: SiteCaller,
    Json(ReturnedUploads { mut uploads }): Json<ReturnedUploads>,
) -> Result<StatusCode> {
    let rounds = coordinator.read_ledger(|ledger| ledger.find_lost_rounds(&site))?;
    uploads.retain(|upload| upload.receipt.site == site && rounds.contains(&upload.receipt.round));
    if !uploads.is_empty() {
        coordinator.propose_command(Command::Recovery(RecoveryCommand::ReturnUploads { site, uploads })).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// List the versions whose models a recovery has lost
///
/// After a recovery of release 0.4.0 or earlier, it lists every earlier version.
#[utoipa::path(
    get, path = "/v1/recovery/lost-versions", tag = "operator",
    responses((status = OK, description = "The version numbers", body = Vec<u64>)),
)]
async fn list_lost_versions(State(coordinator): CoordinatorState, _: AdministratorCaller) -> Result<Json<Vec<u64>>> {
    Ok(Json(run_blocking(move || coordinator.read_ledger(|ledger| ledger.list_lost_versions())).await?))
}

/// End a recovery without waiting
///
/// Without `force`, it needs the reports of over half of the sites.
#[utoipa::path(post, path = "/v1/restore/finish", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn finish_recovery(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(request): Json<FinishRestoreRequest>,
) -> Result<StatusCode> {
    let command = coordinator.prepare_recovery_finish(request.force).await?;
    coordinator.with_administrator(&administrator).propose_command(command).await.map(|_| StatusCode::NO_CONTENT)
}
