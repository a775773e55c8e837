//! A redb backend that detects any change of a page while the file is open.
//!
//! redb verifies its page checksums only when it opens a file. A flipped bit in a key or an inner page would hide rows
//! from then on, which no checksum of a row can show.

use std::fs::File;
use std::io;
use std::ops::Bound;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};

use pessimist_files::sync_file;
use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};

/// The size of a redb page. Each page has one checksum.
const PAGE_BYTES: usize = 4096;

#[derive(Debug)]
pub struct VerifyingBackend {
    file: Box<dyn StorageBackend>,
    /// The length that redb has last set, or 0. The file can be longer.
    length: AtomicU64,
    /// The lock makes a read that meets a lost page wait for the fsync's result.
    sync_state: Mutex<SyncState>,
    /// The CRC-32 of each page as it was last written, or first read by the integrity check at the opening.
    checksums: Mutex<Vec<Option<u32>>>,
}

#[derive(Debug)]
struct SyncState {
    /// Absent on a simulated disk.
    file: Option<File>,
    /// The kernel reports a lost write once, but it stays lost.
    first_error: Option<io::Error>,
}

impl VerifyingBackend {
    pub fn new(file: File) -> io::Result<Self> {
        let sync_state = SyncState { file: Some(file.try_clone()?), first_error: None }.into();
        Ok(Self { sync_state, ..Self::from_backend(Box::new(FileBackend::new(file))) })
    }

    pub fn from_backend(file: Box<dyn StorageBackend>) -> Self {
        Self {
            file,
            length: 0.into(),
            sync_state: SyncState { file: None, first_error: None }.into(),
            checksums: Mutex::default(),
        }
    }

    fn lock_checksums(&self) -> MutexGuard<'_, Vec<Option<u32>>> {
        self.checksums.lock().expect("no holder panics")
    }

    /// Calls `visit` with the stored and the current checksum of each page in `bytes`. Only the header is a partial
    /// page.
    fn visit_pages(
        &self,
        offset: u64,
        bytes: &[u8],
        mut visit: impl FnMut(&mut Option<u32>, Option<u32>) -> io::Result<()>,
    ) -> Result<(), BackendError> {
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        for index in start / PAGE_BYTES..end.div_ceil(PAGE_BYTES) {
            let page = (index * PAGE_BYTES).checked_sub(start).and_then(|first| bytes.get(first..first + PAGE_BYTES));
            let checksum = page.map(crc32fast::hash);
            let mut checksums = self.lock_checksums();
            if checksums.len() <= index {
                checksums.resize(index + 1, None);
            }
            visit(&mut checksums[index], checksum).map_err(BackendError::Io)?;
        }
        Ok(())
    }
}

impl StorageBackend for VerifyingBackend {
    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, out)?;
        self.visit_pages(offset, out, |stored, current| match current {
            Some(current) if *stored.get_or_insert(current) != current => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("the page at offset {offset} fails its checksum"),
            )),
            _ => Ok(()),
        })
        // A page whose writeback failed is no corruption: the last durable commit does not include it.
        .or_else(|mismatch| self.sync_data().and(Err(mismatch)))
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.file.write(offset, data)?;
        self.visit_pages(offset, data, |stored, current| {
            *stored = current;
            Ok(())
        })
    }

    /// Never truncates, since that frees the blocks that are reserved past the end, on ext4 even at an equal length.
    ///
    /// redb accepts a longer file, which a crash before its truncation leaves too, and reuses the excess as free pages.
    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        if length > self.file.len()? {
            self.file.set_len(length)?;
        }
        self.length.store(length, Ordering::Release);
        Ok(())
    }

    /// With the file's own length, redb would take a growth for a truncation, which panics during a transaction.
    fn len(&self) -> Result<u64, BackendError> {
        match self.length.load(Ordering::Acquire) {
            0 => self.file.len(),
            length => Ok(length),
        }
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let mut state = self.sync_state.lock().expect("no holder panics");
        if state.first_error.is_none() {
            state.first_error = match &state.file {
                Some(file) => sync_file(file).err(),
                None => self.file.sync_data().err().map(io::Error::other),
            };
        }
        let copy_error = |error: &io::Error| BackendError::Io(io::Error::new(error.kind(), error.to_string()));
        state.first_error.as_ref().map(copy_error).map_or(Ok(()), Err)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.file.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.try_lock_range(start, end)
    }

    fn try_lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.query_lock_range(start, end)
    }
}
