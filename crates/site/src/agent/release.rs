//! Installs a released version as the site's policy.

use anyhow::{Context, ensure};
use pessimist_learn::GlobalModel;
use pessimist_ledger::{Release, Version};
use pessimist_protocol::wire::{ErrorCode, PageQuery, RunDescription};

use super::Agent;
use crate::state::Record;
use crate::storage::Slot;

impl Agent<'_> {
    pub(super) async fn install_release(&mut self, release: Release, epoch: u64) -> anyhow::Result<()> {
        let manifests = self.client.list_manifests(PageQuery { from: Some(release.version), limit: Some(1) }).await?;
        let version =
            Version::parse_manifest(manifests.first().context("the cluster returned no manifest")?.as_bytes())?;
        ensure!(version.hash == release.hash, "the manifest of version {} has another hash", release.version);
        let model = self.client.download_model(&version.manifest).await?;
        let onnx = GlobalModel::from_bytes(&model)?.get_policy().to_onnx();
        let task_text = self.fetch_task_text(&version).await?;
        let storage = self.storage.clone();
        tokio::task::spawn_blocking(move || {
            storage.write_slot(Slot::ReleasedModel, release.version, &model)?;
            anyhow::Ok(storage.install_policy(&release, task_text.as_deref(), &onnx)?)
        })
        .await??;
        tracing::info!(release = release.release, version = release.version, "installed the released policy");
        self.append_records(&[Record::Release { release, epoch }]).await
    }

    /// Returns `None` for a version whose run was lost in a restore.
    async fn fetch_task_text(&self, version: &Version) -> anyhow::Result<Option<String>> {
        match self.client.get_run_description(version.manifest.run).await {
            Ok(RunDescription { spec, .. }) => {
                Ok((spec.task_hash == version.manifest.task_hash).then_some(spec.task_text))
            }
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}
