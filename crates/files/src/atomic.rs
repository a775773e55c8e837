//! Reading and durably replacing a whole file.

use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// File mode for keys and for data derived from a site's log.
pub const PRIVATE_MODE: u32 = 0o600;
/// File mode for files that other programs read.
pub const PUBLIC_MODE: u32 = 0o644;

/// Replaces `path` so that a reader, also after a power loss, sees either the old or the new contents.
pub fn write_atomically(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    copy_atomically(path, contents, mode)
}

/// Like [`write_atomically`], from a stream.
pub fn copy_atomically(path: &Path, mut contents: impl Read, mode: u32) -> io::Result<()> {
    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mut write_file = || {
        let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
        io::copy(&mut contents, file.as_file_mut())?;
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

/// Returns `None` if there is no file at `path`.
pub fn read_if_present(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(|error| describe_read_error(path, error)),
    }
}

pub(crate) fn describe_read_error(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
}

/// Removes the file at `path` so that it stays absent after a power loss. An absent file is no error.
pub fn remove_durably(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| sync_directory(path.parent().expect("a file has a parent"))),
    }
}

/// Like [`write_atomically`], but leaves a file that already has `contents`.
pub fn write_if_changed(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    if fs::read(path).is_ok_and(|old| old == contents) { Ok(()) } else { write_atomically(path, contents, mode) }
}
