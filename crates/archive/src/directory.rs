//! Writes the objects of an archive that is a directory.
//!
//! `LocalFileSystem` creates all missing parents of an object. After a mount disappears, those include the archive's own
//! directory, which would then be on this node's disk. No earlier check prevents that, so no write uses that backend.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use object_store::PutMode;
use object_store::path::Path as ObjectPath;
use pessimist_files::sync_directory;

/// The umask applies, as to any new file.
const FILE_MODE: u32 = 0o666;

/// Durably writes the object `name`. It fails unless `root` exists throughout. This blocks.
pub fn write_file(root: &Path, name: &ObjectPath, contents: &[u8], mode: &PutMode) -> object_store::Result<()> {
    install_file(root, name.as_ref(), contents, mode).map_err(|error| {
        let source = format!("cannot write {name} in {}: {error}", root.display()).into();
        match error.kind() {
            io::ErrorKind::AlreadyExists => object_store::Error::AlreadyExists { path: name.to_string(), source },
            _ => object_store::Error::Generic { store: "directory", source },
        }
    })
}

fn install_file(root: &Path, name: &str, contents: &[u8], mode: &PutMode) -> io::Result<()> {
    let (path, mut directory) = (root.join(name), root.to_owned());
    for part in Path::new(name).parent().into_iter().flatten() {
        match fs::create_dir(directory.join(part)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            result => result.and_then(|()| sync_directory(&directory))?,
        }
        directory.push(part);
    }
    // `LocalFileSystem` lists no file whose name ends in `#` and digits.
    let mut builder = tempfile::Builder::new();
    let mut file = builder.suffix("#1").permissions(Permissions::from_mode(FILE_MODE)).tempfile_in(&directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    match mode {
        PutMode::Create => file.persist_noclobber(path)?,
        _ => file.persist(path)?,
    };
    sync_directory(&directory)
}
