//! The path of an upload: receive, validate, copy to f+1 nodes, commit, and only then acknowledge.
//!
//! Concurrent uploads share their copies' requests and files, and their Raft entry.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use pessimist_learn::LEARNER_VERSION;
use pessimist_ledger::{
    Blob, Command, CommandError, HistoryQueries, NodeId, Queries, ReceivedUpload, Rejection, RoundBase, UploadHeader,
};
use pessimist_protocol::pki::CertificateInfo;
use pessimist_protocol::runtime::{get_now_ms, run_blocking};
use pessimist_protocol::wire::{ErrorCode, UploadQuery};
use pessimist_round::{UploadFile, create_rejection};
use pessimist_types::{Hash, RejectionReason, SiteId, Upload};

use crate::api::find_authorized_site;
use crate::batcher::{Batcher, LONG_PAUSE};
use crate::blob::BlobKey;
use crate::error::{Error, Result};
use crate::peers::{BlobCopy, Peer, SmallUpload};
use crate::run_context::RunContext;
use crate::state::{Coordinator, propose_for};

/// The most small uploads in one copy to another node, which is 3.5 MB at the default size.
const MAX_COPY_BATCH_COUNT: usize = 64;
/// Keeps the open batches below a peer's limit on concurrent copies, while each takes up to some seconds.
const PAUSE_PER_OPEN_COPY: Duration = Duration::from_millis(2);
/// The most uploads in one `RecordUploads` log entry.
const MAX_COMMIT_BATCH_COUNT: usize = 256;

/// The round and the expected holders.
type CopyTarget = (u64, Vec<Arc<Peer>>);

pub struct IngestBatchers {
    /// An item has its placement hash. The reply is the holders.
    copies: Batcher<CopyTarget, (SmallUpload, Hash), Vec<NodeId>>,
    commits: Batcher<(), ReceivedUpload, ()>,
}

impl Default for IngestBatchers {
    fn default() -> Self {
        Self {
            copies: Batcher::new(MAX_COPY_BATCH_COUNT, LONG_PAUSE).with_backpressure(PAUSE_PER_OPEN_COPY),
            commits: Batcher::new(MAX_COMMIT_BATCH_COUNT, LONG_PAUSE),
        }
    }
}

impl Coordinator {
    /// Takes an upload from the site that holds `certificate`. The caller has passed a read barrier.
    pub async fn ingest_upload(
        self: &Arc<Self>,
        certificate: &CertificateInfo,
        site: SiteId,
        round: u64,
        query: UploadQuery,
        body: Body,
    ) -> Result<Upload> {
        // This read precedes the search for an existing upload, so that the search covers the round's history file if
        // this is true.
        let is_absent_from_file = self.read_ledger(|ledger| ledger.is_round_moved(round))?;
        match self.get_upload(&site, round).await? {
            Some(upload) if upload.receipt.hash == query.hash => return Ok(upload),
            Some(upload) => return Err(CommandError::UploadConflict(Box::new(upload)).into()),
            None => {}
        }
        // A closed round lists its missing sites, which thousands of late uploads must not each hold.
        let RoundBase { run, base_version, base_hash, .. } =
            self.read_ledger(|ledger| ledger.get_round_base(round))?.ok_or(CommandError::UnknownRound(round))?;
        let context = self.get_run_context(run).await?;
        let UploadQuery { hash, size_bytes, offset, base_round } = query;
        let max_bytes = context.get_max_upload_bytes();
        if size_bytes > max_bytes {
            let message =
                format!("size_bytes is {size_bytes}, but an upload of this run has at most {max_bytes} bytes");
            return Err(Error::new(ErrorCode::TooLarge, message));
        }

        let (key, start) = (BlobKey::for_upload(self.task, round, hash), Instant::now());
        let (body, patch) = match base_round {
            Some(base_round) => {
                let (body, patch) = self.expand_upload_patch(&site, key, base_round, body).await?;
                (body, Some(patch).filter(|patch| (patch.content.len() as u64) < size_bytes))
            }
            None => (body, None),
        };
        let mut body = body.into_data_stream();
        let staged =
            self.partial_uploads.receive_upload(&self.blobs, &site, key, size_bytes, offset, &mut body).await?;
        self.metrics.received_bytes.inc_by(size_bytes);
        let start = self.metrics.record_upload_stage("receive", start);

        let loaded = staged.read_bytes(&self.ingest_buffers).await?;
        let expected_header = UploadHeader { site, round, base_version, base_hash, task_hash: context.spec.task_hash };
        let bytes = loaded.bytes.clone();
        let inspect_bytes = move || inspect_upload(&bytes, expected_header, &context);
        // A small upload takes less time than the switch to a blocking thread.
        let (header, defect) = if staged.is_in_memory() { inspect_bytes() } else { run_blocking(inspect_bytes).await }?;
        let start = self.metrics.record_upload_stage("validate", start);

        // The ledger rejects every upload for a settled round, so those bytes need no copies.
        let holders = if defect.is_some() || self.read_ledger(|ledger| ledger.is_round_settled(round))? {
            Vec::new()
        } else if staged.is_in_memory() {
            let coordinator = self.clone();
            let copy_batch = move |_, uploads| coordinator.clone().copy_uploads(uploads);
            // A site keeps its holders, so that they have the base of its next patch.
            let placement_hash = Hash::digest_bytes(header.site.as_str().as_bytes());
            let target = (round, self.replicator.predict_holders(key, placement_hash)?);
            let upload = SmallUpload { key, bytes: loaded.bytes.clone(), patch };
            self.ingest_batchers.copies.submit_item(target, (upload, placement_hash), copy_batch).await?
        } else {
            self.replicator.store_copies(&BlobCopy::from_blob(key, loaded.bytes.clone()), staged.persist_blob()).await?
        };
        drop(loaded);
        let start = self.metrics.record_upload_stage("replicate", start);

        // A slow transfer can outlast the replacement of the site's key.
        find_authorized_site(self, certificate)?;
        let (site, coordinator) = (header.site.clone(), self.clone());
        let upload = ReceivedUpload { header, blob: Blob { hash, size_bytes, holders }, defect, is_absent_from_file };
        let commit_batch = move |(), uploads| coordinator.clone().commit_uploads(uploads);
        self.ingest_batchers.commits.submit_item((), upload, commit_batch).await?;
        self.metrics.record_upload_stage("commit", start);
        let upload = self.read_ledger(|ledger| ledger.get_upload(&site, round))?;
        let upload = upload.filter(|upload| upload.receipt.hash == hash);
        upload.ok_or_else(|| Error::new(ErrorCode::Unavailable, "the node's ledger was replaced during the upload"))
    }

    async fn copy_uploads(self: Arc<Self>, items: Vec<(SmallUpload, Hash)>) -> Result<Vec<Result<Vec<NodeId>>>> {
        let (uploads, placement_hashes): (Vec<_>, Vec<_>) = items.into_iter().unzip();
        let own_copies = uploads.iter().map(|upload| (upload.key, upload.bytes.clone())).collect();
        let copy = BlobCopy::from_uploads(uploads, placement_hashes[0]);
        let holders = self.replicator.store_copies(&copy, self.blobs.append_to_segment(own_copies)).await?;
        Ok(vec![Ok(holders); placement_hashes.len()])
    }

    async fn commit_uploads(self: Arc<Self>, uploads: Vec<ReceivedUpload>) -> Result<Vec<Result<()>>> {
        let mut replies = vec![Ok(()); uploads.len()];
        for (index, error) in
            propose_for!(RefusedUploads, self, Command::RecordUploads { uploads, now_ms: get_now_ms() })
        {
            replies[index] = Err(error.into());
        }
        Ok(replies)
    }
}

/// Returns the upload's header, and its defect if it has one. An unreadable header is replaced by `expected`.
///
/// A file for another site or round is an error, not a defect, so that it does not use up the sender's own round.
fn inspect_upload(
    bytes: &[u8],
    expected: UploadHeader,
    context: &Arc<RunContext>,
) -> Result<(UploadHeader, Option<Rejection>)> {
    let file = UploadFile::from_bytes(bytes).map_err(|error| error.to_string());
    let (header, file) = match file.and_then(|file| Ok((file.decode_header()?, file))) {
        Ok(parsed) => parsed,
        Err(cause) => {
            return Ok((expected, Some(Rejection { reason: RejectionReason::Malformed, detail: Some(cause) })));
        }
    };
    if header.site != expected.site {
        let message = format!("the metadata names site {}, but the certificate is for {}", header.site, expected.site);
        return Err(Error::new(ErrorCode::Forbidden, message));
    }
    if header.round != expected.round {
        let message = format!("the metadata names round {}, but the path names round {}", header.round, expected.round);
        return Err(Error::from_invalid_input(message));
    }
    let learner_version = file.get_learner_version();
    let defect = if let Some(version) = learner_version.filter(|version| version.parse() != Ok(LEARNER_VERSION)) {
        let detail = format!(
            "the upload has learner version {version:.20}, but the cluster has {LEARNER_VERSION}; upgrade the site"
        );
        Some(Rejection { reason: RejectionReason::WrongLearnerVersion, detail: Some(detail) })
    } else if header.task_hash == expected.task_hash {
        file.validate_tensors(&context.layout).err().map(|error| create_rejection(&error))
    } else {
        let detail = format!("the upload has task hash {}, but its round has {}", header.task_hash, expected.task_hash);
        Some(Rejection { reason: RejectionReason::WrongTask, detail: Some(detail) })
    };
    Ok((header, defect))
}
