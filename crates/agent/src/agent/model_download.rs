//! Downloads the model that the site trains from.

use bytes::Bytes;
use pessimist_ledger::Version;
use pessimist_protocol::wire::SiteView;
use pessimist_site_store::Slot;
use pessimist_types::Hash;
use tokio_util::task::AbortOnDropHandle;

use super::Agent;

/// A request for the next version's model, whose reply arrives together with the announcement of that version.
pub(super) struct Prefetch {
    version: u64,
    request: AbortOnDropHandle<Option<Vec<u8>>>,
}

impl Agent<'_> {
    pub(super) fn prefetch_next_model(&mut self, view: &SiteView) {
        if let Some(version) = self.state.predict_next_base_version(view)
            && self.prefetch.as_ref().is_none_or(|prefetch| prefetch.version != version)
        {
            let client = self.client.clone();
            let request = tokio::spawn(async move { client.prefetch_model(version).await });
            self.prefetch = Some(Prefetch { version, request: AbortOnDropHandle::new(request) });
        }
    }

    pub(super) async fn fetch_latest_model(&mut self, Version { hash, manifest }: &Version) -> anyhow::Result<Bytes> {
        if let Some((_, model)) = self.latest_model.as_ref().filter(|(known_hash, _)| known_hash == hash) {
            return Ok(model.clone());
        }
        let model = if let Some(prefetch) = self.prefetch.take().filter(|prefetch| prefetch.version == manifest.version)
            && let Some(model) = prefetch.request.await?
            && Hash::digest_bytes(&model) == manifest.model_hash
        {
            Bytes::from(model)
        } else {
            Bytes::from(self.client.download_model(manifest).await?)
        };
        self.storage.write_slot(Slot::LatestModel, manifest.version, &model)?;
        self.latest_model = Some((*hash, model.clone()));
        Ok(model)
    }
}
