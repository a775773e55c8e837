//! Writes one period's rows, and compares them with the stored ones.

use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use pessimist_files::{PRIVATE_MODE, sync_directory};

const BUFFER_BYTES: usize = 1 << 18;

/// Counts and hashes the lines of a text in any encoding that import reads.
#[derive(Default)]
pub(crate) struct LineCounter {
    hasher: blake3::Hasher,
    line_count: u64,
    is_line_counted: bool,
}

impl LineCounter {
    /// Reads at most `max_byte_count` bytes. A missing file has no lines.
    pub fn read_file(path: &Path, max_byte_count: u64) -> io::Result<Self> {
        let mut counter = Self::default();
        match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(counter),
            file => io::copy(&mut file?.take(max_byte_count), &mut counter).map(|_| counter),
        }
    }

    pub fn is_blank(&self) -> bool {
        self.line_count == 0
    }

    pub fn count_bytes(&self) -> u64 {
        self.hasher.count()
    }

    /// Counts the lines after the header that are not blank.
    pub fn count_rows(&self) -> u64 {
        self.line_count.saturating_sub(1)
    }

    pub fn compute_hash(&self) -> blake3::Hash {
        self.hasher.finalize()
    }
}

impl Write for LineCounter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hasher.update(bytes);
        for (index, part) in bytes.split(|byte| b"\r\n".contains(byte)).enumerate() {
            self.is_line_counted &= index == 0;
            if !self.is_line_counted && part.iter().any(|&byte| byte > b' ') {
                (self.line_count, self.is_line_counted) = (self.line_count + 1, true);
            }
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A file outside the log's directory, which is removed unless it is stored.
pub(crate) struct RowFile {
    path: PathBuf,
    writer: BufWriter<File>,
    pub counter: LineCounter,
}

impl RowFile {
    /// Replaces the file that a killed fetch left at `path`.
    pub fn create_file(path: PathBuf) -> io::Result<Self> {
        std::fs::remove_file(&path).ok();
        let file = File::options().write(true).create_new(true).mode(PRIVATE_MODE).open(&path)?;
        Ok(Self { path, writer: BufWriter::with_capacity(BUFFER_BYTES, file), counter: LineCounter::default() })
    }

    /// Returns the path, at which every written byte can then be read.
    pub fn flush_file(&mut self) -> io::Result<&Path> {
        self.writer.flush().map(|()| self.path.as_path())
    }

    pub fn store_file(mut self, directory: &Path, name: &str) -> io::Result<()> {
        self.writer.flush()?;
        self.writer.get_ref().sync_data()?;
        std::fs::rename(&self.path, directory.join(name))?;
        sync_directory(directory)
    }
}

impl Write for RowFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let describe_error = |error| io::Error::other(format!("cannot write {}: {error}", self.path.display()));
        self.writer.write_all(bytes).map_err(describe_error)?;
        self.counter.write(bytes)
    }

    /// Only a stored file needs to be complete.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for RowFile {
    fn drop(&mut self) {
        std::fs::remove_file(&self.path).ok();
    }
}
