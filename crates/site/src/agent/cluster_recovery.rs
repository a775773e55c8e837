//! Returns the site's manifests, models, tasks and upload outcomes to a cluster that was restored from a backup.

use std::collections::BTreeSet;

use anyhow::anyhow;
use pessimist_ledger::{UploadStatus, Version};
use pessimist_protocol::wire::{PageQuery, PollRequest, SiteView};

use super::{Agent, create_client};
use crate::SiteConfig;
use crate::history::{HISTORY_FILE, read_history};
use crate::state::{AgentState, Record};
use crate::storage::{Slot, Storage};

const MANIFEST_BATCH_SIZE: usize = 200;
/// A pending upload is among the last that the ledger recorded for its site.
const RECENT_UPLOAD_COUNT: usize = 16;

/// Tells the cluster the highest version in the history, if there is one. After an enrolment that a restore made
/// necessary, the cluster then waits for this site's versions and withdrawals, even if its agent starts later.
pub async fn announce_history(config: &SiteConfig) -> anyhow::Result<()> {
    if !config.data_directory.join(HISTORY_FILE).exists() {
        return Ok(());
    }
    let (client, mut state) = (create_client(config)?, AgentState::default());
    read_history(&config.data_directory, client.get_credentials(), |record| Ok(state.apply_record(&record)?))?;
    let revocations = Storage::open_directory(&config.data_directory)?.read_slot(Slot::Revocations)?;
    let (highest_seen, revocations_epoch) = (state.get_highest_seen(), revocations.map(|(epoch, _)| epoch));
    let request = PollRequest { highest_seen, revocations_epoch, is_from_command: true, ..PollRequest::default() };
    client.poll_cluster(&request).await?;
    Ok(())
}

impl Agent<'_> {
    /// Reports last, so that a cluster which has heard from every site also has everything that they hold.
    pub(super) async fn return_history(&mut self, view: &SiteView) -> anyhow::Result<()> {
        let mut pending_uploads = self
            .client
            .list_site_uploads(&self.source.site, PageQuery { from: None, limit: Some(RECENT_UPLOAD_COUNT) })
            .await?;
        pending_uploads.retain(|upload| upload.status == UploadStatus::Pending);
        let (mut manifests, mut outcomes) = (Vec::<(u64, String)>::new(), Vec::new());
        read_history(&self.source.config.data_directory, self.client.get_credentials(), |record| {
            match record {
                Record::Manifest(text) => {
                    let manifest = Version::parse_manifest(text.as_bytes())?.manifest;
                    // A forced restore abandoned the versions after this one's parent.
                    while manifests.pop_if(|(version, _)| Some(*version) > manifest.parent_version).is_some() {}
                    if Some(manifest.version) > view.latest_version {
                        manifests.push((manifest.version, text));
                    }
                }
                Record::Upload(upload)
                    if upload.status != UploadStatus::Pending
                        && pending_uploads.iter().any(|pending| pending.receipt == upload.receipt) =>
                {
                    outcomes.push(upload)
                }
                _ => {}
            }
            Ok(())
        })?;
        let mut results = Vec::new();
        if let Some((_, text)) = self.storage.read_slot(Slot::Revocations)? {
            results.push(self.client.restore_revocations(String::from_utf8(text.into())?).await);
        }
        for (_, text) in self.storage.read_restore_revocations().unwrap_or_default().range(..view.epoch) {
            results.push(self.client.restore_revocations(text.clone()).await);
        }
        for batch in manifests.chunks(MANIFEST_BATCH_SIZE) {
            results.push(self.client.restore_manifests(batch.iter().map(|(_, text)| text.clone()).collect()).await);
        }
        for slot in [Slot::ReleasedModel, Slot::LatestModel] {
            if let Some((version, model)) = self.storage.read_slot(slot)? {
                results.push(self.client.restore_model(version, model).await);
            }
        }
        // A cluster of release 0.2.0 lacks the route, and the restore can end without a task.
        for text in BTreeSet::from_iter(self.storage.list_task_texts().unwrap_or_default()) {
            if let Err(error) = self.client.restore_task(text).await {
                tracing::warn!(%error, "cannot return a task to the restored cluster");
            }
        }
        for upload in &outcomes {
            results.push(self.client.restore_outcome(upload).await);
        }
        let mut is_complete = true;
        for error in results.into_iter().filter_map(Result::err) {
            if error.get_code().is_none() {
                return Err(anyhow!(error));
            }
            tracing::warn!(%error, "the restored cluster refused part of this site's history");
            is_complete = false;
        }
        self.client.report_history_to_epoch(&self.state.get_history(), view.epoch).await?;
        tracing::info!(manifest_count = manifests.len(), "returned the history to the restored cluster");
        self.state.finish_history_return(view.epoch, is_complete);
        Ok(())
    }
}
