//! The base of a config file's relative paths.

use std::io;
use std::path::{Path, PathBuf};

/// The first line of each config that `pessimist local` writes.
pub const LOCAL_CONFIG_HEADER: &str =
    "# Written by `pessimist local`. Paths are relative to this file, also through a symbolic link.";

/// Returns the path at whose directory the relative paths in `config_text` start.
///
/// That is the link itself for a user's config, which the directories of several sites may share.
pub fn resolve_config_path(path: &Path, config_text: &str) -> io::Result<PathBuf> {
    if config_text.starts_with(LOCAL_CONFIG_HEADER) && path.is_symlink() {
        path.canonicalize()
    } else {
        Ok(path.into())
    }
}
