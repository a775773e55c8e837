//! A memory budget for whole blobs, which keeps a node's memory independent of the number of concurrent uploads.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The least size that a buffer counts as in the budget, since it also occupies a thread or a connection to another
/// node.
const MIN_LEASE_BYTES: u64 = 1 << 20;

/// Lends buffers up to a total size. Returned buffers are reused, since the page faults of a new 20 MB allocation cost
/// more than filling it.
pub struct BufferPool {
    budget_bytes: u32,
    available_bytes: Arc<Semaphore>,
    idle_buffers: Arc<Mutex<Vec<Vec<u8>>>>,
}

/// Memory that counts against a pool's budget.
pub struct BufferLease {
    buffer: PooledBuffer,
    permit: OwnedSemaphorePermit,
}

/// A blob in memory. It counts against the budget until this value is dropped, even if clones of `bytes` remain, so
/// that a connection to a paused node cannot hold the budget.
pub struct LoadedBlob {
    pub bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

/// A buffer that returns to its pool when it is dropped.
struct PooledBuffer {
    bytes: Vec<u8>,
    idle_buffers: Arc<Mutex<Vec<Vec<u8>>>>,
}

impl BufferPool {
    pub fn new(budget_bytes: u32) -> Self {
        Self {
            budget_bytes,
            available_bytes: Arc::new(Semaphore::new(budget_bytes as usize)),
            idle_buffers: Arc::default(),
        }
    }

    async fn acquire_permit(&self, size_bytes: u64) -> OwnedSemaphorePermit {
        let permit_count = size_bytes.min(self.budget_bytes.into()) as u32;
        self.available_bytes.clone().acquire_many_owned(permit_count).await.expect("the semaphore is never closed")
    }

    /// Like [`Self::acquire_buffer`], for a blob that is already in memory.
    pub async fn admit_blob(&self, bytes: Bytes) -> LoadedBlob {
        LoadedBlob { _permit: self.acquire_permit(bytes.len() as u64).await, bytes }
    }

    /// Waits until `size_bytes` fit the budget. A size above the budget waits until no other buffer is in use.
    pub async fn acquire_buffer(&self, size_bytes: u64) -> BufferLease {
        let permit = self.acquire_permit(size_bytes.max(MIN_LEASE_BYTES)).await;
        // Discarding a buffer of another size keeps idle and lent memory together near the budget.
        let is_suitable =
            |bytes: &Vec<u8>| (size_bytes..=size_bytes + size_bytes / 8).contains(&(bytes.capacity() as u64));
        let idle_buffer = std::iter::from_fn(|| self.idle_buffers.lock().pop()).find(is_suitable);
        // The headroom lets uploads whose headers differ in length share buffers.
        let bytes = idle_buffer.unwrap_or_else(|| Vec::with_capacity((size_bytes + size_bytes / 16) as usize));
        let buffer = PooledBuffer { bytes, idle_buffers: self.idle_buffers.clone() };
        BufferLease { buffer, permit }
    }
}

impl BufferLease {
    /// Returns the first `length` bytes, with arbitrary content.
    pub fn get_mut_slice(&mut self, length: usize) -> &mut [u8] {
        self.buffer.bytes.resize(length, 0);
        &mut self.buffer.bytes
    }

    pub fn into_blob(self) -> LoadedBlob {
        LoadedBlob { bytes: Bytes::from_owner(self.buffer), _permit: self.permit }
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        self.idle_buffers.lock().push(std::mem::take(&mut self.bytes));
    }
}
