//! Tells a lost data directory from a first start: its random ID has a copy beside the credentials.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use pessimist_files::{PUBLIC_MODE, read_if_present, write_atomically};

use crate::RestartRequired;
use crate::SiteConfig;
use crate::history::HISTORY_FILE;
use crate::storage::write_if_changed;

pub(crate) const DIRECTORY_ID_FILE: &str = "data-directory-id.txt";
/// Holds the ID of a copy that could not be replaced, and then the ID that it stands for.
const ID_ALIAS_FILE: &str = "data-directory-alias.txt";

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum DirectoryState {
    Current,
    /// The history or the ID is missing: the disk is unmounted, or the directory is being removed or copied.
    Incomplete,
    Replaced,
}

/// Identifies the data directory that a running agent has opened.
#[derive(Clone)]
pub(crate) struct DirectoryIdentity {
    path: PathBuf,
    id: Option<Vec<u8>>,
    /// It differs in a copy, which has the same `id`. The agent keeps the file open, so the inode is not reused.
    history_inode: Option<(u64, u64)>,
    /// An earlier copy that was written in place has the same inode, but is shorter.
    history_length: Arc<AtomicU64>,
}

impl DirectoryIdentity {
    pub(crate) fn read_directory(path: &Path) -> Result<Self> {
        let history_path = path.join(HISTORY_FILE);
        let (history_inode, length) = match history_path.metadata() {
            Ok(metadata) => (Some((metadata.dev(), metadata.ino())), metadata.len()),
            Err(error) if error.kind() == ErrorKind::NotFound => (None, 0),
            Err(error) => return Err(error).with_context(|| format!("cannot read {}", history_path.display())),
        };
        let id = read_if_present(&path.join(DIRECTORY_ID_FILE))?;
        Ok(Self { path: path.into(), id, history_inode, history_length: Arc::new(length.into()) })
    }

    pub(crate) fn with_history_length(self, history_length: Arc<AtomicU64>) -> Self {
        Self { history_length, ..self }
    }

    pub(crate) fn read_state(&self) -> Result<DirectoryState> {
        // It is read before the file, which the agent may extend meanwhile.
        let expected_length = self.history_length.load(Ordering::SeqCst);
        let actual = Self::read_directory(&self.path)?;
        let is_truncated = actual.history_length.load(Ordering::SeqCst) < expected_length;
        Ok(if actual.history_inode.is_none() || actual.id.is_none() && self.id.is_some() {
            DirectoryState::Incomplete
        } else if actual.id != self.id || actual.history_inode != self.history_inode || is_truncated {
            DirectoryState::Replaced
        } else {
            DirectoryState::Current
        })
    }

    pub(crate) fn get_id(&self) -> Option<&[u8]> {
        self.id.as_deref()
    }

    pub(crate) fn has_same_id(&self) -> bool {
        Self::read_directory(&self.path).is_ok_and(|actual| actual.id == self.id)
    }

    pub(crate) fn ensure_current(&self) -> Result<()> {
        ensure!(self.read_state()? == DirectoryState::Current, RestartRequired::DirectoryReplaced);
        Ok(())
    }
}

/// Tells whether the agent last ran with another data directory.
pub(crate) fn is_directory_replaced(config: &SiteConfig) -> Result<bool> {
    let Some(expected) = read_if_present(&config.credentials_directory.join(DIRECTORY_ID_FILE))? else {
        return Ok(false);
    };
    let Some(actual) = read_if_present(&config.data_directory.join(DIRECTORY_ID_FILE))? else { return Ok(true) };
    Ok(expected != actual
        && read_if_present(&config.data_directory.join(ID_ALIAS_FILE))? != Some([expected, actual].concat()))
}

/// Makes the data directory the expected one.
pub(crate) fn record_directory_id(config: &SiteConfig) -> Result<()> {
    record_directory_id_with(config, |path, id| write_if_changed(path, id, PUBLIC_MODE))
}

fn record_directory_id_with(
    config: &SiteConfig,
    write_copy: impl Fn(&Path, &[u8]) -> std::io::Result<()>,
) -> Result<()> {
    let path = config.data_directory.join(DIRECTORY_ID_FILE);
    let id = match read_if_present(&path)? {
        Some(id) => id,
        None => {
            let id = format!("{:032x}\n", rand::random::<u128>()).into_bytes();
            write_atomically(&path, &id, PUBLIC_MODE).with_context(|| format!("cannot write {}", path.display()))?;
            id
        }
    };
    let path = config.credentials_directory.join(DIRECTORY_ID_FILE);
    let result = write_copy(&path, &id).with_context(|| format!("cannot write {}", path.display()));
    // `credentials_directory` may be read-only.
    if result.is_err()
        && let Some(outdated_id) = read_if_present(&path)?
    {
        let path = config.data_directory.join(ID_ALIAS_FILE);
        write_if_changed(&path, &[outdated_id, id].concat(), PUBLIC_MODE)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    result
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn unwritable_copy_reports_each_lost_directory_once() {
        let [data, credentials] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let config = SiteConfig {
            data_directory: data.path().into(),
            credentials_directory: credentials.path().into(),
            ..SiteConfig::default()
        };
        record_directory_id(&config).unwrap();
        let copy_path = credentials.path().join(DIRECTORY_ID_FILE);
        // Modes do not restrict root, so the write itself is replaced.
        let refuse_write = |_: &Path, _: &[u8]| Err(ErrorKind::ReadOnlyFilesystem.into());
        let first_id = fs::read(&copy_path).unwrap();
        for _ in 0..2 {
            fs::remove_file(data.path().join(DIRECTORY_ID_FILE)).unwrap();
            assert!(is_directory_replaced(&config).unwrap());
            record_directory_id_with(&config, refuse_write).unwrap_err();
            assert!(!is_directory_replaced(&config).unwrap());
            assert_eq!(fs::read(&copy_path).unwrap(), first_id);
        }
    }
}
