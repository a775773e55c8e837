//! Stores a release, and passes it to the task that derives the site's policy.

use anyhow::{Context, ensure};
use bytes::Bytes;
use pessimist_ledger::{Release, Version};
use pessimist_protocol::wire::{ErrorCode, PageQuery, RunDescription, SiteView};
use tokio::sync::watch;

use super::Agent;
use crate::site_policy::ReleaseContents;
use crate::state::{Record, get_current_release};

/// Passes on a withdrawal at once. The main loop records it only after its current step, which can take minutes.
pub(super) async fn forward_withdrawals(
    mut views: watch::Receiver<Option<SiteView>>,
    releases: watch::Sender<Option<ReleaseContents>>,
) -> anyhow::Result<()> {
    loop {
        views.changed().await?;
        let current = views.borrow_and_update().as_ref().and_then(get_current_release);
        let known_number = releases.borrow().as_ref().map(|known| known.release.release);
        if let Some(release) = current.filter(|release| release.is_withdrawal && Some(release.release) > known_number) {
            releases.send_replace(Some(ReleaseContents { release, model: None, task_text: None }));
        }
    }
}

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
