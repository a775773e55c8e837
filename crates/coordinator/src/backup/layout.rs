//! The files of a backup.
//!
//! | Encrypted | Without a root, and before ledger version 5 | Contents |
//! |---|---|---|
//! | `backup.json` | `backup.json`, since version 5 | The cluster's ID, the head of its chain and its log position |
//! | `ledger.encrypted` | `ledger.redb` | The ledger |
//! | `blobs/encrypted/HASH-CHECKSUM` | `blobs/versions/HASH` | A blob. The checksum lets a replica verify what it cannot read |
//! | | `authority/`, and before version 5 `task/` | What recreates the nodes' directories |
//!
//! A replica's data directory, and a state that it has replaced, are read like the second column.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use pessimist_consensus::apply_stored_log;
use pessimist_files::{
    PRIVATE_MODE, copy_atomically, read_versioned, sync_directory, write_atomically, write_versioned,
};
use pessimist_ledger::{ChainHead, LogPosition};
use pessimist_protocol::pki::{BackupKey, BackupRecipient};
use pessimist_types::Hash;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

pub const LEDGER_FILE: &str = "ledger.redb";
const LOG_FILE: &str = "log.redb";
pub const AUTHORITY_DIRECTORY: &str = "authority";
/// The second holds the task if a backup was interrupted.
pub const TASK_DIRECTORIES: [&str; 2] = ["task", "task.previous"];
const HEADER_FILE: &str = "backup.json";
const ENCRYPTED_LEDGER_FILE: &str = "ledger.encrypted";
pub const BLOB_DIRECTORY: &str = "blobs/versions";
const ENCRYPTED_BLOB_DIRECTORY: &str = "blobs/encrypted";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct BackupHeader {
    pub cluster_id: String,
    pub chain: ChainHead,
    /// Absent in a backup of release 0.4.0.
    #[serde(default)]
    pub position: Option<LogPosition>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing_history_files: Vec<Hash>,
}

pub struct BackupDirectory {
    pub path: PathBuf,
    /// The checksum of each encrypted blob, as of the opening.
    checksums: BTreeMap<Hash, Vec<Hash>>,
}

impl BackupDirectory {
    pub fn open_path(path: &Path) -> io::Result<Self> {
        let mut checksums = BTreeMap::<_, Vec<_>>::new();
        for entry in fs::read_dir(path.join(ENCRYPTED_BLOB_DIRECTORY)).into_iter().flatten() {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if let Some((Ok(hash), Ok(checksum))) =
                name.split_once('-').map(|(left, right)| (left.parse(), right.parse()))
            {
                checksums.entry(hash).or_default().push(checksum);
            }
        }
        Ok(Self { path: path.into(), checksums })
    }

    pub fn read_header(&self) -> io::Result<Option<BackupHeader>> {
        read_versioned(&self.path.join(HEADER_FILE), FORMAT_VERSION..=FORMAT_VERSION)
    }

    pub fn is_encrypted(&self) -> bool {
        self.path.join(ENCRYPTED_LEDGER_FILE).exists()
    }

    /// Returns the hash of a backup's ledger file as it is stored, which needs no key.
    pub fn compute_ledger_checksum(&self) -> io::Result<Hash> {
        let name = if self.is_encrypted() { ENCRYPTED_LEDGER_FILE } else { LEDGER_FILE };
        Ok(Hash::digest_bytes(&fs::read(self.path.join(name))?))
    }

    /// Tells whether this is a replica's state, whose log can end with uncommitted entries.
    pub fn has_log(&self) -> bool {
        [self.path.join("consensus"), self.path.clone()].iter().any(|directory| directory.join(LOG_FILE).is_file())
    }

    fn get_encrypted_path(&self, hash: Hash, checksum: Hash) -> PathBuf {
        self.path.join(ENCRYPTED_BLOB_DIRECTORY).join(format!("{hash}-{checksum}"))
    }

    fn read_encrypted_blob(&self, hash: Hash) -> Option<Vec<u8>> {
        self.checksums.get(&hash)?.iter().find_map(|&checksum| {
            fs::read(self.get_encrypted_path(hash, checksum)).ok().filter(|bytes| Hash::digest_bytes(bytes) == checksum)
        })
    }

    /// Verifies the copy.
    pub fn has_blob(&self, hash: Hash, is_encrypted: bool) -> bool {
        if is_encrypted { self.read_encrypted_blob(hash).is_some() } else { self.read_blob(hash, None).is_some() }
    }

    /// Returns `None` if there is no valid copy. Without `key`, it reads only an unencrypted one.
    pub fn read_blob(&self, hash: Hash, key: Option<&BackupKey>) -> Option<Bytes> {
        let decrypt_blob = |key: &BackupKey| {
            let mut bytes = Vec::new();
            key.decrypt_stream(&self.read_encrypted_blob(hash)?[..], &mut bytes).ok().map(|()| bytes)
        };
        let bytes =
            key.and_then(decrypt_blob).or_else(|| fs::read(self.path.join(BLOB_DIRECTORY).join(hash.to_string())).ok());
        bytes.filter(|bytes| Hash::digest_bytes(bytes) == hash).map(Bytes::from)
    }

    pub fn write_blob(&self, hash: Hash, bytes: &[u8], recipient: Option<BackupRecipient>) -> anyhow::Result<()> {
        let mut encrypted = Vec::new();
        let (path, contents) = match recipient {
            Some(recipient) => {
                recipient.encrypt_stream(bytes, &mut encrypted)?;
                (self.get_encrypted_path(hash, Hash::digest_bytes(&encrypted)), &encrypted[..])
            }
            None => (self.path.join(BLOB_DIRECTORY).join(hash.to_string()), bytes),
        };
        fs::create_dir_all(path.parent().expect("a blob is in a directory"))?;
        Ok(write_atomically(&path, contents, PRIVATE_MODE)?)
    }

    /// The first encrypted ledger also removes the unencrypted files of earlier backups.
    pub fn write_ledger(
        &self,
        source: &Path,
        header: &BackupHeader,
        recipient: Option<BackupRecipient>,
    ) -> anyhow::Result<()> {
        // A new directory survives a power loss only after an fsync of its parent.
        for directory in self.path.canonicalize()?.join("blobs").ancestors() {
            match sync_directory(directory) {
                Err(error) if !directory.starts_with(self.path.canonicalize()?) => {
                    tracing::debug!(%error, "cannot sync a parent")
                }
                result => result?,
            }
        }
        match recipient {
            Some(recipient) => {
                let encrypted = NamedTempFile::new()?;
                recipient.encrypt_stream(File::open(source)?, encrypted.as_file())?;
                copy_atomically(&self.path.join(ENCRYPTED_LEDGER_FILE), encrypted.reopen()?, PRIVATE_MODE)?;
            }
            None => {
                ensure!(!self.is_encrypted(), "{} is encrypted, but this node has no root", self.path.display());
                copy_atomically(&self.path.join(LEDGER_FILE), File::open(source)?, PRIVATE_MODE)?;
            }
        }
        write_versioned(&self.path.join(HEADER_FILE), FORMAT_VERSION, header)?;
        let names = [LEDGER_FILE, BLOB_DIRECTORY, AUTHORITY_DIRECTORY].into_iter().chain(TASK_DIRECTORIES);
        for path in names.map(|name| self.path.join(name)).filter(|path| recipient.is_some() && path.exists()) {
            let result = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
            result.with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }

    /// Returns an unencrypted copy of the ledger, since opening one writes to its file.
    pub fn copy_ledger(&self, key: Option<&BackupKey>, output_directory: &Path) -> anyhow::Result<NamedTempFile> {
        let mut copy = NamedTempFile::new_in(output_directory)?;
        if let Some(key) = key {
            let path = self.path.join(ENCRYPTED_LEDGER_FILE);
            key.decrypt_stream(BufReader::new(File::open(&path)?), copy.as_file())
                .with_context(|| format!("cannot decrypt {}", path.display()))?;
            return Ok(copy);
        }
        let directories = [self.path.join("consensus"), self.path.clone()];
        let directory =
            directories.iter().find(|directory| directory.join(LEDGER_FILE).is_file()).with_context(|| {
                format!("{} is neither a backup nor a replica's data directory: it has no ledger", self.path.display())
            })?;
        io::copy(&mut File::open(directory.join(LEDGER_FILE))?, copy.as_file_mut())?;
        apply_stored_log(directory, copy.path())?;
        Ok(copy)
    }
}
