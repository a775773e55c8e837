//! Operations on a directory tree.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};

use crate::atomic::{copy_atomically, describe_read_error};

/// Copies each regular file under `source` atomically. `excluded` holds canonical paths.
///
/// Other programs may delete files meanwhile. Returns the paths, relative to `source`, of the links without a target.
pub fn copy_directory(source: &Path, target: &Path, excluded: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(source.canonicalize()?)?;
    fs::create_dir_all(target)?;
    let mut dangling_links = Vec::new();
    for entry in entries {
        let entry = entry?;
        let name = PathBuf::from(entry.file_name());
        let (source, target) = (entry.path(), target.join(&name));
        if excluded.contains(&source) {
            continue;
        }
        let describe_error = |error| describe_read_error(&source, error);
        let result = source.metadata().map_err(describe_error).and_then(|metadata| {
            if metadata.is_dir() {
                let links = copy_directory(&source, &target, excluded)?;
                dangling_links.extend(links.into_iter().map(|link| name.join(link)));
            } else if metadata.is_file() {
                copy_atomically(&target, File::open(&source).map_err(describe_error)?, metadata.mode())?;
            }
            Ok(())
        });
        match result {
            // The same error can come from the target's disk, but then its directory is gone.
            Err(error) if error.kind() == io::ErrorKind::NotFound && target.parent().is_some_and(Path::is_dir) => {
                dangling_links.extend(source.is_symlink().then_some(name));
            }
            result => result?,
        }
    }
    Ok(dangling_links)
}

/// Gives what root created in `directory` to the service account that owns it or, if root created it too, its parent.
///
/// Administrators run `enrol` and `restore` as root, and the service could not read their files.
pub fn inherit_owner(directory: &Path) -> io::Result<()> {
    fn change_owner(path: &Path, owner: &fs::Metadata) -> io::Result<()> {
        let metadata = fs::symlink_metadata(path)?;
        if metadata.is_dir() {
            fs::read_dir(path)?.try_for_each(|entry| change_owner(&entry?.path(), owner))?;
        }
        // A second hard link could be a file outside `directory`.
        if metadata.uid() == 0 && (metadata.is_dir() || metadata.nlink() == 1) {
            lchown(path, Some(owner.uid()), Some(owner.gid()))?;
        }
        Ok(())
    }
    if !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    let directory = directory.canonicalize()?;
    let owner = directory.ancestors().take(2).flat_map(fs::metadata).find(|metadata| metadata.uid() != 0);
    owner.map_or(Ok(()), |owner| change_owner(&directory, &owner))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_omits_a_socket_and_reports_a_dangling_link() {
        let directory = tempfile::tempdir().unwrap();
        let (source, target) = (directory.path().join("source"), directory.path().join("target"));
        fs::create_dir_all(source.join("nested")).unwrap();
        fs::write(source.join("nested/file"), "text").unwrap();
        std::os::unix::fs::symlink("missing", source.join("nested/link")).unwrap();
        std::os::unix::net::UnixListener::bind(source.join("socket")).unwrap();
        assert_eq!(copy_directory(&source, &target, &[]).unwrap(), [Path::new("nested/link")]);
        assert_eq!(fs::read(target.join("nested/file")).unwrap(), b"text");
        assert!(copy_directory(&source.join("missing"), &target, &[]).is_err());
    }
}
