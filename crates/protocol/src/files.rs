//! Durable file operations.

use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown};
use std::path::{Path, PathBuf};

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
        let describe_error =
            |error: io::Error| io::Error::new(error.kind(), format!("cannot read {}: {error}", source.display()));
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

/// Makes the creation, renaming and deletion of the entries of `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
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
