//! Paths, durability, verified reads and disk space.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use pessimist_files::sync_directory;
use pessimist_types::Hash;
use tempfile::NamedTempFile;
use tokio::sync::Semaphore;

use super::disk::DiskHistory;
use super::segments::{MAX_SEGMENT_UPLOAD_BYTES, Segments};
use super::{BlobError, BlobKey, BlobWriter, BufferPool, LoadedBlob};

/// The most concurrent file writes. More add no throughput, and they delay Raft's own fsync on the same disk.
const MAX_WRITER_COUNT: usize = 8;
/// The size of the blocks in which a blob is read and hashed.
const READ_BLOCK_BYTES: usize = 256 << 10;
/// Memory for the blobs that `confirm_copy` verifies.
const CONFIRMATION_BUDGET_BYTES: u32 = 32 << 20;

/// A handle to the blob directory. Clones share state.
#[derive(Clone)]
pub struct BlobStore(pub(super) Arc<StoreState>);

pub(super) struct StoreState {
    pub staging_directory: PathBuf,
    pub uploads_directory: PathBuf,
    pub versions_directory: PathBuf,
    pub reserved_bytes: u64,
    pub disk_history: Mutex<DiskHistory>,
    /// Bytes that open writers have declared and not yet written.
    pub unwritten_bytes: AtomicU64,
    /// Held from the test for free space until the new bytes are counted in `unwritten_bytes`.
    reservation_lock: Mutex<()>,
    pub writer_count: AtomicUsize,
    pub write_slots: Semaphore,
    pub sync_slots: Semaphore,
    /// Held from the creation of a round's directory until that creation is durable.
    directory_lock: Mutex<()>,
    /// Files that may be renamed but not durable yet. A failed installation stays counted.
    unsynced_file_count: AtomicUsize,
    /// Version blobs that the sweep may delete. Counting a file as a copy removes it from the set.
    pub marked_hashes: Mutex<HashSet<Hash>>,
    pub corrupt_count: AtomicU64,
    pub segments: Segments,
    confirmation_buffers: BufferPool,
}

impl BlobStore {
    /// Opens or creates the store in `data_directory`. Uploads must leave `reserved_bytes` of the disk free.
    pub fn open_directory(data_directory: &Path, reserved_bytes: u64) -> io::Result<Self> {
        let root_directory = data_directory.join("blobs");
        let state = StoreState {
            staging_directory: root_directory.join("staging"),
            uploads_directory: root_directory.join("uploads"),
            versions_directory: root_directory.join("versions"),
            reserved_bytes,
            disk_history: Mutex::default(),
            unwritten_bytes: AtomicU64::new(0),
            reservation_lock: Mutex::default(),
            writer_count: AtomicUsize::new(0),
            write_slots: Semaphore::new(MAX_WRITER_COUNT),
            sync_slots: Semaphore::new(MAX_WRITER_COUNT),
            directory_lock: Mutex::default(),
            unsynced_file_count: AtomicUsize::new(0),
            marked_hashes: Mutex::default(),
            corrupt_count: AtomicU64::new(0),
            segments: Segments::default(),
            confirmation_buffers: BufferPool::new(CONFIRMATION_BUDGET_BYTES),
        };
        for directory in [&state.staging_directory, &state.uploads_directory, &state.versions_directory] {
            fs::create_dir_all(directory)?;
        }
        for entry in fs::read_dir(&state.staging_directory)? {
            fs::remove_file(entry?.path())?;
        }
        // A killed process may have created directories and renamed files without making them durable.
        sync_directory(&state.versions_directory)?;
        for directory in state.uploads_directory.ancestors().take(4).filter(|path| path.is_dir()) {
            sync_directory(directory)?;
        }
        let store = Self(Arc::new(state));
        for round in store.list_upload_rounds()? {
            store.0.segments.load_directory(round, &store.0.uploads_directory.join(round.to_string()));
        }
        store.record_free_bytes();
        Ok(store)
    }

    pub(super) fn get_directory(&self, key: BlobKey) -> PathBuf {
        match key.round {
            Some(round) => self.0.uploads_directory.join(round.to_string()),
            None => self.0.versions_directory.clone(),
        }
    }

    /// Returns the path of a blob that has its own file.
    pub fn get_path(&self, key: BlobKey) -> PathBuf {
        self.get_directory(key).join(key.hash.to_string())
    }

    /// Returns the disk's free space, less what open writers will still write.
    pub fn measure_free_bytes(&self) -> io::Result<u64> {
        // In this order, a concurrent write is subtracted twice instead of not at all.
        let unwritten_bytes = self.0.unwritten_bytes.load(Ordering::Acquire);
        let statistics = rustix::fs::statvfs(&self.0.staging_directory)?;
        let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        Ok(free_bytes.saturating_sub(unwritten_bytes))
    }

    /// Returns how many corrupt files this process has found.
    pub fn get_corrupt_count(&self) -> u64 {
        self.0.corrupt_count.load(Ordering::Acquire)
    }

    /// Adds `size_bytes` to `unwritten_bytes`, unless the disk has no room for them.
    pub(super) fn reserve_space(&self, key: BlobKey, size_bytes: u64) -> Result<(), BlobError> {
        // Versions may use half of the reserve, because finishing a round is what makes uploads deletable.
        let reserved_bytes = if key.round.is_some() { self.0.reserved_bytes } else { self.0.reserved_bytes / 2 };
        let _guard = self.0.reservation_lock.lock();
        if self.measure_free_bytes()? < size_bytes.saturating_add(reserved_bytes) {
            return Err(BlobError::DiskFull);
        }
        self.0.unwritten_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        Ok(())
    }

    /// Starts a blob of `size_bytes`, or refuses at once if the disk has no room for it.
    pub async fn create_writer(&self, key: BlobKey, size_bytes: u64) -> Result<BlobWriter, BlobError> {
        let mut writer = BlobWriter::new(self.clone(), key, size_bytes);
        // A small upload stays in memory until its segment is written. A disk with a fault is tested before the
        // transfer.
        if key.round.is_none() || size_bytes > MAX_SEGMENT_UPLOAD_BYTES || self.find_disk_fault().is_some() {
            writer = self.run_file_operation(move || writer.attach_file()).await?;
        }
        Ok(writer)
    }

    /// Stores `bytes` durably, after checking them against `key`.
    pub async fn write_blob(&self, key: BlobKey, bytes: Bytes) -> Result<(), BlobError> {
        let mut writer = self.create_writer(key, bytes.len() as u64).await?;
        writer.append_chunk(bytes).await?;
        writer.finish_writing().await?.persist_blob().await
    }

    /// Moves a complete, verified file to `path`, in the directory of `key`, and makes it durable.
    pub(super) fn install_file(&self, key: BlobKey, file: NamedTempFile, path: &Path) -> Result<(), BlobError> {
        file.as_file().sync_data()?;
        let directory = self.get_directory(key);
        if key.round.is_some() {
            let _guard = self.0.directory_lock.lock();
            if !directory.exists() {
                fs::create_dir(&directory)?;
                sync_directory(&self.0.uploads_directory)?;
            }
        }
        self.0.unsynced_file_count.fetch_add(1, Ordering::SeqCst);
        {
            let mut marked_hashes = self.0.marked_hashes.lock();
            marked_hashes.remove(&key.hash);
            file.persist(path).map_err(io::Error::from)?;
        }
        sync_directory(&directory)?;
        self.0.unsynced_file_count.fetch_sub(1, Ordering::SeqCst);
        Ok(())
    }

    /// Tells whether a file for `key` exists, without reading it.
    pub fn contains_file(&self, key: BlobKey) -> bool {
        self.0.segments.list_locations(key).iter().any(|location| location.path.exists()) || self.get_path(key).exists()
    }

    /// Reads a whole blob and checks its hash.
    pub async fn read_blob(&self, key: BlobKey, pool: &BufferPool) -> Result<LoadedBlob, BlobError> {
        let mut segment_error = None;
        for location in self.0.segments.list_locations(key) {
            let (store, mut buffer) = (self.clone(), pool.acquire_buffer(location.size_bytes).await);
            let read_location = move || {
                store.read_location(key, &location, buffer.get_mut_slice(location.size_bytes as usize))?;
                Ok(buffer.into_blob())
            };
            match self.run_file_operation(read_location).await {
                Ok(blob) => return Ok(blob),
                Err(BlobError::NotFound(_)) => {}
                Err(error) => segment_error = Some(error),
            }
        }
        // A segment that could not be read does not show that the blob is lost.
        self.read_file(key, pool).await.map_err(|error| segment_error.unwrap_or(error))
    }

    async fn read_file(&self, key: BlobKey, pool: &BufferPool) -> Result<LoadedBlob, BlobError> {
        let store = self.clone();
        let size_bytes =
            self.run_file_operation(move || Ok::<_, BlobError>(store.open_file(key)?.metadata()?.len())).await?;
        let mut buffer = pool.acquire_buffer(size_bytes).await;
        let store = self.clone();
        self.run_file_operation(move || {
            store.scan_file(key, |file, hasher| {
                // Hashing each block while it is in the CPU cache saves a second pass over memory.
                for block in buffer.get_mut_slice(size_bytes as usize).chunks_mut(READ_BLOCK_BYTES) {
                    file.read_exact(block)?;
                    hasher.update(block);
                }
                Ok(())
            })?;
            Ok(buffer.into_blob())
        })
        .await
    }

    /// Succeeds if this node has a valid, durable copy, which the sweep then leaves alone.
    pub async fn confirm_copy(&self, key: BlobKey) -> Result<(), BlobError> {
        let has_location = self.has_segment_location(key);
        if has_location {
            self.read_blob(key, &self.0.confirmation_buffers).await?;
        }
        let store = self.clone();
        self.run_file_operation(move || {
            store.0.marked_hashes.lock().remove(&key.hash);
            if !has_location {
                store.scan_file(key, |file, hasher| hasher.update_reader(file).map(drop))?;
            }
            // The file's writer may not have reached this step yet, or may have been killed before it. For versions
            // `open_directory` covers the latter, since a scrub would otherwise flush the disk once for each.
            if key.round.is_some() || store.0.unsynced_file_count.load(Ordering::SeqCst) > 0 {
                sync_directory(&store.get_directory(key))?;
            }
            Ok(())
        })
        .await
    }

    fn open_file(&self, key: BlobKey) -> Result<File, BlobError> {
        File::open(self.get_path(key)).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => BlobError::NotFound(key.hash),
            _ => error.into(),
        })
    }

    /// Lets `read_content` feed the file to a hasher. A corrupt file is deleted, so that repair sees it as missing.
    fn scan_file(
        &self,
        key: BlobKey,
        read_content: impl FnOnce(&mut File, &mut blake3::Hasher) -> io::Result<()>,
    ) -> Result<(), BlobError> {
        use std::os::unix::fs::MetadataExt;

        let mut file = self.open_file(key)?;
        let mut hasher = blake3::Hasher::new();
        read_content(&mut file, &mut hasher)?;
        if Hash::from(hasher.finalize()) == key.hash {
            return Ok(());
        }
        tracing::warn!(hash = %key.hash, "deleting a corrupt blob");
        // `install_file` renames under this lock, so a valid replacement of the file is never deleted.
        let _guard = self.0.marked_hashes.lock();
        let path = self.get_path(key);
        if fs::metadata(&path).is_ok_and(|current| file.metadata().is_ok_and(|read| read.ino() == current.ino())) {
            fs::remove_file(path)?;
        }
        // Repair starts when this count changes, so the file must be gone by then.
        self.0.corrupt_count.fetch_add(1, Ordering::Release);
        Err(BlobError::NotFound(key.hash))
    }
}
