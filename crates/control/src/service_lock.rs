//! The lock that admits one `control` to a data directory.

use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::Context;

use crate::open_path::OpenPath;

pub struct ServiceLock {
    directory: PathBuf,
    lock: OpenPath,
}

impl ServiceLock {
    pub fn acquire_lock(directory: PathBuf) -> anyhow::Result<Self> {
        let lock = fs::create_dir_all(&directory)
            .and_then(|()| OpenPath::open_with(&directory.join("lock"), |path| File::create(path)))
            .with_context(|| format!("cannot write to {}", directory.display()))?;
        lock.file.try_lock().with_context(|| format!("another `pessimist control` uses {}", directory.display()))?;
        Ok(Self { directory, lock })
    }

    /// Locks the file that the path now leads to, as on a disk that was mounted after the start. It does not recreate a
    /// directory that was moved or deleted, since another program may be replacing it.
    pub fn renew_lock(&mut self) -> anyhow::Result<()> {
        if self.lock.is_hidden() || self.lock.is_replaced() && self.directory.is_dir() {
            // After a transient error of `stat`, the path still leads to this file.
            self.lock.file.unlock().ok();
            *self = Self::acquire_lock(self.directory.clone())?;
        }
        Ok(())
    }
}
