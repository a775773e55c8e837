//! Stores a release, and passes it to the task that derives the site's policy.

use anyhow::{Context, ensure};
use bytes::Bytes;
use pessimist_ledger::{Release, Version};
use pessimist_protocol::wire::{ErrorCode, PageQuery, RunDescription};

use super::Agent;
use crate::site_policy::ReleaseContents;
use crate::state::Record;

impl Agent<'_> {
    pub(super) async fn install_release(&mut self, release: Release, epoch: u64) -> anyhow::Result<()> {
        let mut contents = ReleaseContents { release, model: None, task_text: None };
        if !release.is_withdrawal {
            match self.download_release(release).await {
                Ok((model, task_text)) => (contents.model, contents.task_text) = (Some(model), Some(task_text)),
                Err(error) => {
                    // The policy that a rollback replaces must not run while the download is retried.
                    let is_known = self.releases.borrow().as_ref().is_some_and(|known| known.release == release);
                    if release.restored_release.is_some() && !is_known {
                        self.releases.send_replace(Some(contents));
                    }
                    return Err(error);
                }
            }
        }
        self.releases.send_replace(Some(contents));
        self.append_records(&[Record::Release { release, epoch }]).await
    }

    /// Returns the model and the task's text once they are durable.
    async fn download_release(&self, release: Release) -> anyhow::Result<(Bytes, Bytes)> {
        let manifests = self.client.list_manifests(PageQuery { from: Some(release.version), limit: Some(1) }).await?;
        let version =
            Version::parse_manifest(manifests.first().context("the cluster returned no manifest")?.as_bytes())?;
        ensure!(version.hash == release.hash, "the manifest of version {} has another hash", release.version);
        let model = Bytes::from(self.client.download_model(&version.manifest).await?);
        let task_text = Bytes::from(self.fetch_task_text(&version).await?);
        let storage = self.storage.clone();
        tokio::task::spawn_blocking(move || {
            storage.write_release(release.version, &model, &task_text)?;
            Ok((model, task_text))
        })
        .await?
    }

    /// If a restore lost the version's run, returns the current task. The derivation compares its hash.
    async fn fetch_task_text(&self, version: &Version) -> anyhow::Result<String> {
        match self.client.get_run_description(version.manifest.run).await {
            Ok(RunDescription { spec, .. }) if spec.task_hash == version.manifest.task_hash => Ok(spec.task_text),
            Err(error) if error.get_code() != Some(ErrorCode::NotFound) => Err(error.into()),
            _ => Ok(self.client.get_next_task().await?),
        }
    }
}
