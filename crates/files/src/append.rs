//! An append-only file in which no durable byte follows a lost one.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use crate::sync_file;

/// A failed call appends nothing, so the caller may repeat it.
pub struct AppendFile {
    file: File,
    durable_length: u64,
    /// What was appended after `durable_length`. A failed fsync may have lost any of it.
    unsynced_bytes: Vec<u8>,
    /// Whether the file ends with `unsynced_bytes`. Otherwise the next append writes them again.
    is_tail_intact: bool,
}

impl AppendFile {
    /// Continues after the first `length` bytes, which the caller has verified after [`crate::reload_file`].
    ///
    /// `file` must be open for reading and writing. The first append removes its other bytes.
    pub fn new(file: File, length: u64) -> Self {
        let is_tail_intact = file.metadata().is_ok_and(|metadata| metadata.len() == length);
        Self { file, durable_length: length, unsynced_bytes: Vec::new(), is_tail_intact }
    }

    /// No failure makes the file shorter than this.
    pub fn get_durable_length(&self) -> u64 {
        self.durable_length
    }

    /// `bytes` stay in memory until the next [`Self::append_durably`] has made them durable.
    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_after_tail(bytes)?;
        self.unsynced_bytes.extend_from_slice(bytes);
        Ok(())
    }

    pub fn append_durably(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_after_tail(bytes)?;
        if let Err(error) = sync_file(&self.file) {
            self.is_tail_intact = false;
            // If this fails, the next append repeats it.
            self.restore_tail().ok();
            return Err(error);
        }
        self.durable_length = self.get_length() + bytes.len() as u64;
        self.unsynced_bytes.clear();
        Ok(())
    }

    pub fn get_length(&self) -> u64 {
        self.durable_length + self.unsynced_bytes.len() as u64
    }

    fn write_after_tail(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.restore_tail()?;
        // A full disk can leave a part of `bytes`.
        self.file.write_all_at(bytes, self.get_length()).inspect_err(|_| {
            self.is_tail_intact = self.file.set_len(self.get_length()).is_ok();
        })
    }

    fn restore_tail(&mut self) -> io::Result<()> {
        if !self.is_tail_intact {
            self.file.set_len(self.durable_length)?;
            self.file.write_all_at(&self.unsynced_bytes, self.durable_length)?;
            self.is_tail_intact = true;
        }
        Ok(())
    }
}
