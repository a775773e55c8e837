//! Tells whether a file has changed, at the cost of one `stat`.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub struct FileWatcher {
    path: PathBuf,
    /// The inode, the size and the time of the last change. It is `None` before the first call, and `Some(None)` without a file.
    stamp: Option<Option<(u64, u64, i64, i64)>>,
}

impl FileWatcher {
    pub fn new(path: &Path) -> Self {
        Self { path: path.into(), stamp: None }
    }

    /// The first call returns true, since the file may have changed after the caller read it.
    pub fn has_changed(&mut self) -> bool {
        let stamp = self.path.metadata().ok().map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()));
        self.stamp.replace(stamp) != Some(stamp)
    }
}
