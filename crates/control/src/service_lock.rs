//! The lock that admits one `control` to a data directory, and ties it to the disk that it started on.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

/// The service must open its files again, since its state describes those of another directory.
#[derive(Debug, thiserror::Error)]
#[error("data_directory was unmounted or replaced")]
pub struct DirectoryReplaced;

pub struct ServiceLock {
    path: PathBuf,
    file: File,
}

impl ServiceLock {
    pub fn acquire_lock(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join("lock");
        let file = fs::create_dir_all(directory).and_then(|()| File::create(&path));
        let file = file.with_context(|| format!("cannot write to {}", directory.display()))?;
        file.try_lock().with_context(|| format!("another `pessimist control` uses {}", directory.display()))?;
        Ok(Self { path, file })
    }

    /// Must precede the writes to the data directory.
    pub fn check_directory(&self) -> anyhow::Result<()> {
        let files = self.file.metadata().ok().zip(self.path.metadata().ok());
        let is_same = files.is_some_and(|(open, current)| (open.dev(), open.ino()) == (current.dev(), current.ino()));
        ensure!(is_same, DirectoryReplaced);
        Ok(())
    }
}
