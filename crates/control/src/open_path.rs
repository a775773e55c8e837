//! Detects that a path no longer leads to the file that was opened there, as after a mount over the data directory.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// An open file or directory, with the path at which it was opened.
pub struct OpenPath {
    pub file: File,
    path: PathBuf,
    /// The kernel's name for `file`. A rename, a deletion or an unmount changes it, but a mount over it does not.
    resolved_path: Option<PathBuf>,
}

impl OpenPath {
    pub fn open_with(path: &Path, open_file: impl FnOnce(&Path) -> io::Result<File>) -> io::Result<Self> {
        let mut opened = Self { file: open_file(path)?, path: path.into(), resolved_path: None };
        opened.resolved_path = fs::read_link(opened.get_descriptor_path()).ok();
        Ok(opened)
    }

    /// Returns a path that leads to `file` even while it is hidden.
    pub fn get_descriptor_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.file.as_raw_fd()).into()
    }

    /// The handle of a file system that was mounted again may have no metadata, and then counts as replaced.
    pub fn is_replaced(&self) -> bool {
        let files = self.file.metadata().ok().zip(fs::metadata(&self.path).ok());
        files.is_none_or(|(opened, current)| (opened.dev(), opened.ino()) != (current.dev(), current.ino()))
    }

    /// Whether the path leads elsewhere although nobody has moved or deleted `file`.
    pub fn is_hidden(&self) -> bool {
        self.is_replaced()
            && fs::read_link(self.get_descriptor_path()).is_ok_and(|path| Some(path) == self.resolved_path)
    }
}
