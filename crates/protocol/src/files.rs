//! Durable file operations.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// File mode for keys and for data derived from a site's log.
pub const PRIVATE_MODE: u32 = 0o600;
/// File mode for files that other programs read.
pub const PUBLIC_MODE: u32 = 0o644;

/// Replaces `path` so that a reader, also after a power loss, sees either the old or the new contents.
pub fn write_atomically(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let write_file = || {
        let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
        file.write_all(contents)?;
        file.as_file().sync_data()?;
        file.persist(path)?;
        sync_directory(directory)
    };
    write_file().map_err(|error| io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display())))
}

/// Makes the creation, renaming and deletion of the entries of `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}
