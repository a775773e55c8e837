//! Interrupted uploads that a site can resume on this node.
//!
//! A site has at most one, which bounds their disk space. They do not survive a restart: a site whose node is down
//! continues on another one, from offset 0.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::Stream;
use parking_lot::Mutex;
use pessimist_types::SiteId;
use tokio::sync::{Notify, OwnedMutexGuard, OwnedSemaphorePermit, Semaphore};

use super::{BlobError, BlobKey, BlobStore, BlobWriter, StagedBlob};

/// The most concurrent upload requests of one site. Further ones wait, since each reserves disk space that other sites
/// may need.
const MAX_REQUESTS_PER_SITE: usize = 4;

#[derive(Default)]
pub struct PartialUploads {
    transfers: Mutex<HashMap<SiteId, Arc<Transfer>>>,
    request_slots: Mutex<HashMap<SiteId, Arc<Semaphore>>>,
}

struct Transfer {
    key: BlobKey,
    size_bytes: u64,
    /// Locked by the request that is receiving.
    writer: Arc<tokio::sync::Mutex<Option<BlobWriter>>>,
    /// Stops that request. After a link failure it can be waiting on a connection that the site has already given up.
    interruption: Notify,
    last_used: Mutex<Instant>,
}

impl Transfer {
    async fn take_over_writer(&self) -> OwnedMutexGuard<Option<BlobWriter>> {
        loop {
            self.interruption.notify_waiters();
            // The receiver may not be listening yet, so repeat the notification.
            if let Ok(guard) = tokio::time::timeout(Duration::from_millis(100), self.writer.clone().lock_owned()).await
            {
                return guard;
            }
        }
    }
}

impl PartialUploads {
    /// Waits until `site` may start another upload. Its files use the disk until the commit, so the slot is held as
    /// long.
    pub async fn acquire_request_slot(&self, site: &SiteId) -> OwnedSemaphorePermit {
        let create_slots = || Arc::new(Semaphore::new(MAX_REQUESTS_PER_SITE));
        let request_slots = self.request_slots.lock().entry(site.clone()).or_insert_with(create_slots).clone();
        request_slots.acquire_owned().await.expect("the semaphore is never closed")
    }

    fn find_transfer(&self, site: &SiteId, key: BlobKey) -> Option<Arc<Transfer>> {
        self.transfers.lock().get(site).filter(|transfer| transfer.key == key).cloned()
    }

    /// Returns the offset at which `site` can resume `key`, and stops any request that is still receiving it.
    pub async fn get_resume_offset(&self, site: &SiteId, key: BlobKey) -> u64 {
        let Some(transfer) = self.find_transfer(site, key) else { return 0 };
        transfer.take_over_writer().await.as_ref().map_or(0, BlobWriter::get_offset)
    }

    /// Receives the bytes from `offset` to `size_bytes`. If `body` ends early, what arrived is kept for a resume.
    ///
    /// The future must not be cancelled, or the received bytes may be lost.
    pub async fn receive_upload<E>(
        &self,
        store: &BlobStore,
        site: &SiteId,
        key: BlobKey,
        size_bytes: u64,
        offset: u64,
        body: &mut (impl Stream<Item = Result<Bytes, E>> + Unpin),
    ) -> Result<StagedBlob, BlobError> {
        let (transfer, mut slot) = if offset == 0 {
            let writer = Arc::new(tokio::sync::Mutex::new(Some(store.create_writer(key, size_bytes).await?)));
            let slot = writer.clone().lock_owned().await;
            let last_used = Mutex::new(Instant::now());
            let transfer = Arc::new(Transfer { key, size_bytes, writer, interruption: Notify::new(), last_used });
            self.transfers.lock().insert(site.clone(), transfer.clone());
            (transfer, slot)
        } else {
            let transfer = self.find_transfer(site, key).filter(|transfer| transfer.size_bytes == size_bytes);
            let transfer = transfer.ok_or(BlobError::WrongOffset { requested: offset, available: 0 })?;
            let slot = transfer.take_over_writer().await;
            (transfer, slot)
        };
        let available = slot.as_ref().map_or(0, BlobWriter::get_offset);
        let Some(mut writer) = slot.take_if(|_| available == offset) else {
            return Err(BlobError::WrongOffset { requested: offset, available });
        };
        let result = writer.append_body(body, transfer.interruption.notified()).await;
        if let Err(error @ BlobError::Incomplete { .. }) = result {
            *transfer.last_used.lock() = Instant::now();
            *slot = writer.suspend_writing().await.ok();
            return Err(error);
        }
        self.remove_transfer(site, &transfer);
        result?;
        writer.finish_writing().await
    }

    fn remove_transfer(&self, site: &SiteId, transfer: &Arc<Transfer>) {
        let mut transfers = self.transfers.lock();
        if transfers.get(site).is_some_and(|current| Arc::ptr_eq(current, transfer)) {
            transfers.remove(site);
        }
    }

    /// Deletes the partial uploads that no request has continued for `max_idle_time`.
    pub fn remove_idle_uploads(&self, max_idle_time: Duration) {
        let is_in_use = |transfer: &Transfer| transfer.writer.try_lock().is_err();
        self.transfers
            .lock()
            .retain(|_, transfer| is_in_use(transfer) || transfer.last_used.lock().elapsed() < max_idle_time);
    }
}
