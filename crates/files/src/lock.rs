//! An exclusive lock on a file or directory.

use std::fs::{File, TryLockError};
use std::os::fd::{AsFd, BorrowedFd};

/// Unlocks when dropped. Closing the file is not enough, since a child process shares the lock from `fork` until `exec`.
pub struct FileLock(File);

impl FileLock {
    pub fn try_acquire(file: File) -> Result<Self, TryLockError> {
        file.try_lock().map(|()| Self(file))
    }

    pub fn release_lock(&self) {
        // On failure, the lock is released when the process exits.
        self.0.unlock().ok();
    }
}

impl AsFd for FileLock {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Drop for FileLock {
    fn drop(&mut self) {
        self.release_lock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropped_lock_is_free_while_a_duplicate_descriptor_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let open_directory = || File::open(directory.path()).unwrap();
        let file = open_directory();
        // Like the descriptor of a forked child, it refers to the same open file description.
        let _duplicate = file.try_clone().unwrap();
        let lock = FileLock::try_acquire(file).unwrap();
        assert!(matches!(FileLock::try_acquire(open_directory()), Err(TryLockError::WouldBlock)));
        drop(lock);
        FileLock::try_acquire(open_directory()).unwrap();
    }
}
