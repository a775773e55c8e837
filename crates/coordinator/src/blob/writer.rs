//! Streams a body to a staging file while hashing it. A small upload that arrives in one request needs no such file.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use pessimist_types::Hash;
use tempfile::NamedTempFile;

use super::{BlobError, BlobKey, BlobStore, BufferPool, LoadedBlob};

/// The largest block that a writer buffers before it writes. Each block wakes a blocking thread, and BLAKE3 is over
/// three times slower on TLS-record-sized updates.
const MAX_BLOCK_BYTES: usize = 512 << 10;
/// The memory that the blocks of all writers share, so that blocks shrink when many sites send at once.
const BLOCK_BUDGET_BYTES: usize = 32 << 20;
const MIN_BLOCK_BYTES: usize = 32 << 10;
/// The interval at which a growing file's writeback is started.
const WRITEBACK_BYTES: u64 = 2 << 20;

/// An incomplete blob. Dropping it deletes its file.
pub struct BlobWriter {
    store: BlobStore,
    key: BlobKey,
    size_bytes: u64,
    /// The number of bytes accepted, `block` included.
    offset: u64,
    /// The number of bytes in the file.
    written_bytes: u64,
    block: Vec<u8>,
    block_bytes: usize,
    /// While this is false, `block` holds all accepted bytes, and no disk space is reserved.
    has_file: bool,
    /// `None` while a block is being written, and after such a write failed or was cancelled.
    output: Option<Box<HashedFile>>,
}

struct HashedFile {
    file: NamedTempFile,
    hasher: blake3::Hasher,
}

/// A complete blob with the declared hash that is not durable yet. Dropping it deletes its file.
pub struct StagedBlob {
    store: BlobStore,
    key: BlobKey,
    size_bytes: u64,
    content: StagedContent,
}

enum StagedContent {
    File(NamedTempFile),
    Memory(Bytes),
}

impl BlobWriter {
    pub(super) fn new(store: BlobStore, key: BlobKey, size_bytes: u64) -> Self {
        let writer_count = store.0.writer_count.fetch_add(1, Ordering::Relaxed) + 1;
        let block_bytes =
            (BLOCK_BUDGET_BYTES / writer_count.next_power_of_two()).clamp(MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
        let (block, has_file, output) = Default::default();
        Self { store, key, size_bytes, offset: 0, written_bytes: 0, block, block_bytes, has_file, output }
    }

    /// Reserves the blob's disk space, and creates its staging file. It blocks.
    pub(super) fn attach_file(mut self) -> Result<Self, BlobError> {
        self.store.reserve_space(self.key, self.size_bytes)?;
        self.has_file = true;
        let file = NamedTempFile::new_in(&self.store.0.staging_directory)?;
        self.output = Some(Box::new(HashedFile { file, hasher: blake3::Hasher::new() }));
        Ok(self)
    }

    /// Moves the accepted bytes to the disk, since an interrupted transfer can wait for an hour.
    pub(super) async fn suspend_writing(mut self) -> Result<Self, BlobError> {
        if !self.has_file {
            self = self.store.clone().run_file_operation(move || self.attach_file()).await?;
        }
        self.flush_block().await?;
        self.block = Vec::new();
        Ok(self)
    }

    /// Returns the offset at which the transfer can continue.
    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    pub(super) async fn append_chunk(&mut self, chunk: Bytes) -> Result<(), BlobError> {
        if chunk.len() as u64 > self.size_bytes - self.offset {
            return Err(BlobError::TooLong { size_bytes: self.size_bytes });
        }
        if !self.has_file {
            self.block.reserve_exact(self.size_bytes as usize - self.block.len());
            self.block.extend_from_slice(&chunk);
            self.offset += chunk.len() as u64;
            return Ok(());
        }
        let mut remainder = &chunk[..];
        while !remainder.is_empty() {
            let (head, tail) = remainder.split_at(remainder.len().min(self.block_bytes - self.block.len()));
            self.block.reserve_exact(self.block_bytes.min(self.size_bytes as usize) - self.block.len());
            self.block.extend_from_slice(head);
            self.offset += head.len() as u64;
            if self.block.len() == self.block_bytes {
                self.flush_block().await?;
            }
            remainder = tail;
        }
        Ok(())
    }

    /// Appends `body` until it ends, fails or `interruption` completes. After `Incomplete`, the writer can
    /// take another body that starts at its offset.
    pub async fn append_body<E>(
        &mut self,
        body: &mut (impl Stream<Item = Result<Bytes, E>> + Unpin),
        interruption: impl Future<Output = ()>,
    ) -> Result<(), BlobError> {
        let mut body = std::pin::pin!(body.take_until(interruption));
        while let Some(Ok(chunk)) = body.next().await {
            self.append_chunk(chunk).await?;
        }
        if self.offset < self.size_bytes {
            return Err(BlobError::Incomplete { offset: self.offset, size_bytes: self.size_bytes });
        }
        Ok(())
    }

    async fn flush_block(&mut self) -> Result<(), BlobError> {
        let _slot = self.store.0.write_slots.acquire().await;
        let mut output = self.output.take().ok_or_else(|| std::io::Error::other("an earlier write failed"))?;
        let mut block = std::mem::take(&mut self.block);
        let is_writeback_due = self.offset / WRITEBACK_BYTES > (self.offset - block.len() as u64) / WRITEBACK_BYTES;
        let write_block = move || {
            output.hasher.update(&block);
            output.file.write_all(&block)?;
            if is_writeback_due {
                start_writeback(output.file.as_file());
            }
            block.clear();
            Ok::<_, BlobError>((Some(output), block))
        };
        (self.output, self.block) = self.store.run_file_operation(write_block).await?;
        self.store.0.unwritten_bytes.fetch_sub(self.offset - self.written_bytes, Ordering::Release);
        self.written_bytes = self.offset;
        Ok(())
    }

    /// Checks the content against the declared hash.
    pub async fn finish_writing(mut self) -> Result<StagedBlob, BlobError> {
        let (actual, content) = if self.has_file {
            self.flush_block().await?;
            let HashedFile { file, hasher } = *self.output.take().expect("flush_block restores the output");
            (hasher.finalize().into(), StagedContent::File(file))
        } else {
            (Hash::digest_bytes(&self.block), StagedContent::Memory(std::mem::take(&mut self.block).into()))
        };
        if actual != self.key.hash {
            return Err(BlobError::HashMismatch { expected: self.key.hash, actual });
        }
        Ok(StagedBlob { store: self.store.clone(), key: self.key, size_bytes: self.size_bytes, content })
    }
}

/// In a burst all bodies end at about the same time, so the disk would be idle until then. This is only a hint:
/// `install_file` makes the file durable, and its fsync also reports the errors of these writes.
fn start_writeback(_file: &File) {
    #[cfg(target_os = "linux")]
    // SAFETY: the call accesses no memory of ours, and `_file` keeps the descriptor open.
    unsafe {
        libc::sync_file_range(std::os::fd::AsRawFd::as_raw_fd(_file), 0, 0, libc::SYNC_FILE_RANGE_WRITE);
    }
}

impl Drop for BlobWriter {
    fn drop(&mut self) {
        self.store.0.writer_count.fetch_sub(1, Ordering::Relaxed);
        if self.has_file {
            self.store.0.unwritten_bytes.fetch_sub(self.size_bytes - self.written_bytes, Ordering::Relaxed);
        }
    }
}

impl StagedBlob {
    /// Tells whether the blob is a small upload that can share a segment.
    pub fn is_in_memory(&self) -> bool {
        matches!(self.content, StagedContent::Memory(_))
    }

    /// Reads the content back, normally from the page cache.
    pub async fn read_bytes(&self, pool: &BufferPool) -> Result<LoadedBlob, BlobError> {
        let file = match &self.content {
            StagedContent::File(file) => file,
            StagedContent::Memory(bytes) => return Ok(pool.admit_blob(bytes.clone()).await),
        };
        let mut buffer = pool.acquire_buffer(self.size_bytes).await;
        let (file, length) = (file.as_file().try_clone()?, self.size_bytes as usize);
        self.store
            .run_file_operation(move || {
                file.read_exact_at(buffer.get_mut_slice(length), 0)?;
                Ok(buffer.into_blob())
            })
            .await
    }

    /// Makes the blob durable, under its final name or in a segment.
    pub async fn persist_blob(self) -> Result<(), BlobError> {
        let (store, key) = (self.store.clone(), self.key);
        let file = match self.content {
            StagedContent::File(file) => file,
            StagedContent::Memory(bytes) => return store.append_to_segment(vec![(key, bytes)]).await,
        };
        let _slot = store.0.sync_slots.acquire().await;
        store.run_file_operation(move || self.store.install_file(key, file, &self.store.get_path(key))).await
    }
}
