//! One replaying site's requests during the runs.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use pessimist_agent::progress::ProgressTracker;
use pessimist_ledger::{RoundTiming, Version};
use pessimist_protocol::wire::{PageQuery, PollRequest, SiteView};
use pessimist_protocol::{Client, ClientError};
use pessimist_types::{Receipt, SiteId, UploadStatus};
use tokio::sync::watch;

#[derive(Clone)]
pub struct Site {
    pub id: SiteId,
    pub client: Client,
    /// The agent's last upload.
    pub templates: watch::Receiver<Bytes>,
}

/// Returns the round of `upload`, and a copy whose safetensors header names `site`. The tensors keep their encoding.
fn rename_upload(upload: &[u8], site: &SiteId) -> Result<(u64, Bytes)> {
    let (length, rest) = upload.split_first_chunk().context("the upload is empty")?;
    let (header, tensors) = rest.split_at(u64::from_le_bytes(*length) as usize);
    let mut header: serde_json::Value = serde_json::from_slice(header)?;
    header["__metadata__"]["site"] = site.as_str().into();
    let round = header["__metadata__"]["round"].as_str().context("the upload names no round")?.parse()?;
    let header = serde_json::to_vec(&header)?;
    Ok((round, [&(header.len() as u64).to_le_bytes()[..], &header, tensors].concat().into()))
}

/// Repeats a call for as long as the cluster is unavailable, as the agent's main loop does.
async fn retry_call<T, F: Future<Output = Result<T, ClientError>>>(call: impl Fn() -> F) -> Result<T, ClientError> {
    loop {
        match call().await {
            Err(ClientError::Unavailable(_)) => {}
            result => return result,
        }
    }
}

impl Site {
    /// Returns the latencies of the acknowledgements after `last_run`, if each receipt has an outcome (P3).
    pub async fn take_part(self, last_run: u64) -> Result<Vec<Duration>> {
        let (progress, (sender, views)) = (Mutex::default(), watch::channel(SiteView::default()));
        let ((), acknowledgements) =
            tokio::try_join!(self.send_heartbeats(last_run, &progress, sender), self.send_uploads(&progress, views))?;
        let uploads = retry_call(|| self.client.list_site_uploads(&self.id, PageQuery::default())).await?;
        for (receipt, _) in &acknowledgements {
            let upload = uploads.iter().find(|upload| upload.receipt == *receipt);
            ensure!(upload.is_some_and(|upload| upload.status != UploadStatus::Pending), "{receipt:?} has no outcome");
        }
        Ok(acknowledgements.into_iter().map(|(_, latency)| latency).collect())
    }

    async fn send_heartbeats(
        &self,
        last_run: u64,
        progress: &Mutex<ProgressTracker>,
        views: watch::Sender<SiteView>,
    ) -> Result<()> {
        let mut request = PollRequest::default();
        loop {
            request.progress = progress.lock().estimate_progress(Instant::now());
            request.wait_ms = progress.lock().compute_poll_wait_ms(&RoundTiming::default(), Instant::now());
            let view = retry_call(|| self.client.poll_cluster(&request)).await?;
            request.revision = Some(view.revision.clone());
            let (latest_version, is_idle) = (view.latest_version, view.active_run.is_none());
            let previous = views.send_replace(view);
            ensure!(latest_version >= previous.latest_version, "version {latest_version:?} follows a newer one (P4)");
            if is_idle && previous.active_run == Some(last_run) {
                return Ok(());
            }
            tokio::task::yield_now().await;
        }
    }

    async fn send_uploads(
        &self,
        progress: &Mutex<ProgressTracker>,
        mut views: watch::Receiver<SiteView>,
    ) -> Result<Vec<(Receipt, Duration)>> {
        let (mut acknowledgements, mut templates, mut last_round) = (Vec::new(), self.templates.clone(), 0);
        loop {
            let has_new_round = |view: &SiteView| view.round.as_ref().is_some_and(|round| round.round > last_round);
            let Ok(Some(round)) = views.wait_for(has_new_round).await.map(|view| view.round.clone()) else { break };
            progress.lock().start_cycle(&round, Instant::now());
            let page = PageQuery { from: Some(round.base_version), limit: Some(1) };
            let text = retry_call(|| self.client.list_manifests(page)).await?.pop().context("a manifest is missing")?;
            let manifest = Version::parse_manifest(text.as_bytes())?.manifest;
            retry_call(|| self.client.download_model(&manifest)).await?;
            progress.lock().finish_phase(Instant::now());

            tokio::select! {
                result = templates.changed() => result?,
                () = async { while views.changed().await.is_ok() {} } => break,
            }
            progress.lock().finish_phase(Instant::now());
            let ((round, body), start) = (rename_upload(&templates.borrow_and_update(), &self.id)?, Instant::now());
            let upload = retry_call(|| self.client.send_upload(&self.id, round, body.clone(), false)).await?;
            progress.lock().finish_phase(Instant::now());
            last_round = upload.receipt.target_round;
            acknowledgements.push((upload.receipt, start.elapsed()));
        }
        Ok(acknowledgements)
    }
}
