//! Returns the site's manifests and models to a cluster that was restored from a backup.

use anyhow::anyhow;
use pessimist_ledger::Version;
use pessimist_protocol::wire::SiteView;

use super::Agent;
use crate::history::read_history;
use crate::state::Record;
use crate::storage::Slot;

const HAND_BACK_BATCH_SIZE: usize = 200;

impl Agent<'_> {
    /// Reports last, so that a cluster which has heard from every site also has everything that they hold.
    pub(super) async fn hand_back_history(&mut self, view: &SiteView) -> anyhow::Result<()> {
        let mut manifests = Vec::new();
        read_history(&self.source.config.data_directory, self.client.get_credentials(), |record| {
            if let Record::Manifest(text) = record
                && Some(Version::parse_manifest(text.as_bytes())?.manifest.version) > view.latest_version
            {
                manifests.push(text);
            }
            Ok(())
        })?;
        let mut results = Vec::new();
        if let Some((_, text)) = self.storage.read_slot(Slot::Revocations)? {
            results.push(self.client.restore_revocations(String::from_utf8(text.into())?).await);
        }
        for batch in manifests.chunks(HAND_BACK_BATCH_SIZE) {
            results.push(self.client.restore_manifests(batch.to_vec()).await);
        }
        for slot in [Slot::ReleasedModel, Slot::LatestModel] {
            if let Some((version, model)) = self.storage.read_slot(slot)? {
                results.push(self.client.restore_model(version, model).await);
            }
        }
        let mut is_complete = true;
        for error in results.into_iter().filter_map(Result::err) {
            if error.get_code().is_none() {
                return Err(anyhow!(error));
            }
            tracing::warn!(%error, "the restored cluster refused part of this site's history");
            is_complete = false;
        }
        self.client.report_history(&self.state.get_history()).await?;
        tracing::info!(manifest_count = manifests.len(), "handed the history back to the restored cluster");
        self.state.finish_hand_back(view.epoch, is_complete);
        Ok(())
    }
}
