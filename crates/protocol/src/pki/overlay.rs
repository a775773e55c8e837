//! Stores the changes of a read-only credentials directory, such as a mounted secret, in the holder's data directory.
//!
//! A changed file is stored under the hash of the file that it shadows. So a file that an administrator replaces always
//! takes effect, and the changes of the other files stay.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use pessimist_files::{inherit_owner, sync_directory};

use super::PkiError;

const OVERLAY_DIRECTORY: &str = "credential-updates";

pub(super) struct LayeredDirectory {
    pub base: PathBuf,
    data_directory: Option<PathBuf>,
}

fn is_read_only_error(error: &PkiError) -> bool {
    matches!(error, PkiError::Write(cause) if matches!(cause.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem))
}

/// Creates no parent, since a missing data directory is a state that its owner must notice.
fn create_layer(path: &Path) -> io::Result<()> {
    match fs::create_dir(path) {
        Ok(()) => inherit_owner(path).and_then(|()| sync_directory(path.parent().expect("a layer has a parent"))),
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        Err(error) => Err(io::Error::new(error.kind(), format!("cannot create {}: {error}", path.display()))),
    }
}

impl LayeredDirectory {
    pub fn new(base: &Path, data_directory: Option<&Path>) -> Self {
        let data_directory = data_directory.filter(|path| !path.as_os_str().is_empty());
        Self { base: base.to_owned(), data_directory: data_directory.map(Path::to_owned) }
    }

    fn get_overlay(&self, file_name: &str) -> Option<PathBuf> {
        let hash = blake3::hash(&fs::read(self.base.join(file_name)).unwrap_or_default());
        Some(self.data_directory.as_ref()?.join(OVERLAY_DIRECTORY).join(format!("{file_name}-{:.16}", hash.to_hex())))
    }

    /// Returns the directory with the current `file_name`, and with the files that are written together with it.
    pub fn select_layer(&self, file_name: &str) -> PathBuf {
        self.get_overlay(file_name).filter(|overlay| overlay.join(file_name).exists()).unwrap_or(self.base.clone())
    }

    /// Calls `write_files` with a writable directory. It must write `file_name` last.
    pub fn write_layer(
        &self,
        file_name: &str,
        write_files: impl Fn(&Path) -> Result<(), PkiError>,
    ) -> Result<(), PkiError> {
        let overlay = self.get_overlay(file_name);
        // The file in `base` may get the same contents again, and the overlay would then still shadow it.
        match (self.apply_to_writable_layer(overlay.as_deref(), write_files)?, overlay) {
            (true, Some(overlay)) if overlay.exists() => Ok(fs::remove_dir_all(overlay)?),
            _ => Ok(()),
        }
    }

    /// Fails unless [`Self::write_layer`] could store `contents` now.
    pub fn check_writable(&self, file_name: &str, contents: &[u8]) -> Result<(), PkiError> {
        let write_probe = |layer: &Path| {
            let result = tempfile::tempfile_in(layer)
                .and_then(|mut file| file.write_all(contents).and_then(|()| file.sync_data()));
            let describe_error = |error: io::Error| format!("cannot write to {}: {error}", layer.display());
            Ok(result.map_err(|error| io::Error::new(error.kind(), describe_error(error)))?)
        };
        self.apply_to_writable_layer(self.get_overlay(file_name).as_deref(), write_probe).map(drop)
    }

    /// Returns whether that layer is `base`.
    fn apply_to_writable_layer(
        &self,
        overlay: Option<&Path>,
        write_files: impl Fn(&Path) -> Result<(), PkiError>,
    ) -> Result<bool, PkiError> {
        match (write_files(&self.base), overlay) {
            (Err(error), Some(overlay)) if is_read_only_error(&error) => {
                overlay.parent().into_iter().chain([overlay]).try_for_each(create_layer)?;
                write_files(overlay).map(|()| false)
            }
            (result, _) => result.map(|()| true),
        }
    }
}
