//! Queries that may read history files, which a worker and a replica that has just joined must fetch.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use pessimist_ledger::{Queries, StoreError, StoreResult, TaskQueries};
use pessimist_types::{Hash, SiteId, Upload};

use crate::api::ReadQueue;
use crate::blob::BlobKey;
use crate::error::{Error, Result};
use crate::ledger_reader::TaskLedger;
use crate::state::Coordinator;

impl Coordinator {
    /// Like [`Self::read_ledger`], but a query that needs a history file runs again in `queue`, since a page can need a
    /// thousand of them. The error is `not_found` only if no node has a file.
    pub async fn read_history<T: Send + 'static>(
        self: &Arc<Self>,
        queue: &ReadQueue,
        query: impl Fn(&TaskLedger) -> StoreResult<T> + Send + 'static,
    ) -> Result<T> {
        match self.read_ledger(|ledger| Ok(query(&ledger.store.without_history().select_task(self.task))))? {
            Err(StoreError::MissingHistory(_)) => {}
            result => return Ok(result?),
        }
        let coordinator = self.clone();
        queue.run_query(move || coordinator.read_history_blocking(query)).await
    }

    /// It must run on a blocking thread of the runtime.
    pub fn read_history_blocking<T>(self: &Arc<Self>, query: impl FnOnce(&TaskLedger) -> StoreResult<T>) -> Result<T> {
        // A query reads each file in several consecutive ranges.
        let last_fetch = Arc::new(Mutex::new(None::<(Hash, Result<Bytes>)>));
        let (coordinator, cache) = (self.clone(), last_fetch.clone());
        let fetch_file = move |hash| {
            let mut cache = cache.lock();
            cache.take_if(|(cached_hash, _)| *cached_hash != hash);
            let load_file = || (hash, tokio::runtime::Handle::current().block_on(coordinator.load_history_file(hash)));
            cache.get_or_insert_with(load_file).1.as_ref().ok().cloned()
        };
        match (
            self.read_ledger(|ledger| Ok(query(&ledger.store.with_history_source(fetch_file).select_task(self.task))))?,
            last_fetch.lock().take(),
        ) {
            (Err(StoreError::MissingHistory(hash)), Some((_, Err(error)))) => {
                Err(Error::new(error.get_code(), format!("cannot read the history file {hash}: {error}")))
            }
            (result, _) => Ok(result?),
        }
    }

    pub async fn get_upload(self: &Arc<Self>, site: &SiteId, round: u64) -> Result<Option<Upload>> {
        let site = site.clone();
        self.read_history(&self.admission.site_reads, move |ledger| ledger.get_upload(&site, round)).await
    }

    /// Reading the whole file deletes a damaged one, which `maintain_history_copies` then replaces.
    async fn load_history_file(&self, hash: Hash) -> Result<Bytes> {
        let key = BlobKey::for_version(hash);
        match self.blobs.read_blob(key, &self.read_buffers).await {
            Ok(blob) => Ok(blob.bytes),
            Err(error) => self.replicator.fetch_blob(key, error).await,
        }
    }
}
