//! Sends an upload, and fetches its outcome.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use pessimist_protocol::ClientError;
use pessimist_protocol::wire::{ErrorCode, MAX_RETURNED_UPLOAD_COUNT, ReturnedUploads, SiteView};
use pessimist_site_store::{Record, Slot, read_history};
use pessimist_types::{Hash, Receipt};

use super::{Agent, create_history_header};
use crate::state::{get_current_release, is_work_obsolete};

/// The time between two updates of an upload's progress.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

impl Agent<'_> {
    pub(super) async fn send_upload(&mut self, round: u64, contents: Bytes, is_retry: bool) -> anyhow::Result<()> {
        let (unsent_bytes, start) = (Arc::new(AtomicUsize::new(contents.len())), Instant::now());
        let result = tokio::select! {
            result = self.client.send_upload_with_progress(&self.source.site, round, contents.clone(), is_retry, &unsent_bytes) => result,
            is_obsolete = self.watch_transfer(round, contents.len(), &unsent_bytes) => {
                if is_obsolete {
                    tracing::warn!(round, "abandoned the upload, since its run ended or its base version is stale");
                    self.state.discard_outbox();
                    self.report.borrow_mut().progress.abandon_cycle();
                }
                return Ok(());
            }
        };
        match result {
            Ok(upload) => {
                tracing::debug!(round, duration_ms = start.elapsed().as_millis(), "upload sent");
                // After a conflict, the reply is the upload that the cluster already had.
                self.warn_of_foreign_upload(&upload.receipt);
                self.append_records(&[Record::Upload(upload)]).await?;
            }
            Err(ClientError::Refused(error)) => {
                tracing::warn!(round, %error, "the cluster refused the upload");
                self.state.discard_outbox();
            }
            Err(error) => return Err(error.into()),
        }
        self.report.borrow_mut().progress.finish_phase(Instant::now());
        Ok(())
    }

    /// Reports the transfer's progress. Returns true once the upload cannot be merged, and false when a new release
    /// must be installed first; the transfer resumes afterwards.
    async fn watch_transfer(&self, round: u64, size_bytes: usize, unsent_bytes: &AtomicUsize) -> bool {
        let get_release = || self.views.borrow().as_ref().and_then(get_current_release);
        let initial_release = get_release();
        let trained_round = self.trained_round.as_ref().filter(|trained_round| trained_round.round == round);
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            let sent_fraction = 1.0 - unsent_bytes.load(Ordering::Relaxed) as f64 / size_bytes as f64;
            // A complete transfer costs nothing more, and its receipt tells the administrator why it was rejected.
            if sent_fraction == 1.0 {
                continue;
            }
            self.report.borrow_mut().progress.record_upload_progress(sent_fraction, Instant::now());
            if trained_round.is_some_and(|round| is_work_obsolete(self.views.borrow().as_ref(), round)) {
                return true;
            }
            if get_release() != initial_release {
                return false;
            }
        }
    }

    /// Call it for a receipt that the history lacks.
    pub(super) fn warn_of_foreign_upload(&self, receipt: &Receipt) {
        let outbox = self.storage.read_slot(Slot::Outbox).ok().flatten();
        if !outbox.is_some_and(|(round, upload)| round > receipt.round || Hash::digest_bytes(&upload) == receipt.hash) {
            tracing::warn!(
                round = receipt.round,
                "the cluster has an upload that this agent did not send: data_directory was lost or is outdated, or \
                 two agents use one identity"
            );
        }
    }

    /// Returns the receipts and outcomes that a recovery has lost. It must precede the site's next upload.
    pub(super) async fn return_lost_uploads(&mut self, view: &SiteView) -> anyhow::Result<()> {
        let last_round = view.last_upload.as_ref().map_or(0, |upload| upload.receipt.round);
        let mut uploads = BTreeMap::new();
        if self.state.has_receipt_after(last_round) {
            let header = create_history_header(self.client.get_credentials());
            read_history(&self.source.config.data_directory, &header, |record| {
                if let Record::Upload(upload) = record
                    && upload.receipt.round > last_round
                {
                    uploads.insert(upload.receipt.round, upload);
                }
                Ok(())
            })?;
        }
        for page in Vec::from_iter(uploads.into_values()).chunks(MAX_RETURNED_UPLOAD_COUNT) {
            match self.client.return_uploads(&ReturnedUploads { uploads: page.into() }).await {
                Err(ClientError::Refused(error)) => {
                    tracing::warn!(%error, "the cluster refused the records of the uploads that it has lost");
                    break;
                }
                result => result?,
            }
        }
        self.returned_epoch = view.epoch;
        Ok(())
    }

    pub(super) async fn follow_upload(&mut self, round: u64) -> anyhow::Result<()> {
        match self.client.get_upload(&self.source.site, round).await {
            Ok(upload) if self.state.is_upload_new(&upload) => self.append_records(&[Record::Upload(upload)]).await?,
            Ok(_) => {}
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {
                tracing::warn!(round, "the cluster no longer has this acknowledged upload");
                self.append_records(&[Record::UploadLost { round }]).await?;
            }
            Err(error) => return Err(error.into()),
        }
        self.state.finish_following(round);
        Ok(())
    }
}
