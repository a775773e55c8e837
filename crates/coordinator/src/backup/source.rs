//! What a recovery starts from. Only an archive needs a socket, and only its seal changes the source.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use pessimist_archive::Location;
use pessimist_consensus::{
    ArchiveError, ArchiveSource, LedgerView, Peer, create_epoch, list_replaced_states, open_ledger_file,
};
use pessimist_files::{FileLock, PRIVATE_MODE, write_atomically};
use pessimist_ledger::{
    Command, HistoryQueries, NodeRole, Queries, RecoveryCommand, SourceKind, TaskQueries, list_ledger_violations,
};
use pessimist_protocol::pki::{Authority, BackupKey};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_types::Hash;
use tempfile::{NamedTempFile, TempDir};

use super::layout::{AUTHORITY_DIRECTORY, BLOB_DIRECTORY, BackupDirectory, LEDGER_FILE, TASK_DIRECTORIES};
use super::{BackupSummary, copy_blobs};
use crate::NodeConfig;

pub(super) const CLUSTER_ID_FILE: &str = "cluster-id.txt";

/// Lets a recovery refuse another cluster's data directory. A full disk must not keep the node from starting.
pub fn record_cluster_id(data_directory: &Path, cluster_id: &str) {
    let path = data_directory.join(CLUSTER_ID_FILE);
    let write_id = |path: &Path, id: &str| {
        if let Err(error) = write_atomically(path, id.as_bytes(), PRIVATE_MODE) {
            tracing::warn!(%error, "cannot write {}", path.display());
        }
    };
    match std::fs::read_to_string(&path) {
        Ok(earlier_id) if earlier_id == cluster_id => return,
        // The states of the earlier cluster stay on this disk. The node may be replacing the first one right now.
        Ok(earlier_id) => {
            let label_state = |directory: PathBuf| {
                if directory.exists() && !directory.join(CLUSTER_ID_FILE).exists() {
                    write_id(&directory.join(CLUSTER_ID_FILE), &earlier_id);
                }
            };
            label_state(data_directory.join("consensus"));
            list_replaced_states(data_directory).into_iter().flatten().for_each(label_state);
        }
        Err(_) => {}
    }
    write_id(&path, cluster_id);
}

/// An archive, a backup, a replica's data directory, or a state that a replica has replaced.
pub struct RecoverySource {
    directory: BackupDirectory,
    key: Option<BackupKey>,
    pub ledger: LedgerView,
    _ledger_file: NamedTempFile,
    _lock: FileLock,
    /// With the directory that holds the downloaded ledger.
    archive: Option<(ArchiveSource, TempDir)>,
    /// The sources with older ledgers. A replica that has just joined lacks history files that they have.
    pub older_sources: Vec<RecoverySource>,
}

impl RecoverySource {
    /// Only an encrypted backup needs the key in `root_directory`. It must run on a thread of a Tokio runtime.
    pub fn open_path(path: &Path, root_directory: &Path) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let lock = FileLock::try_acquire(file)
            .with_context(|| format!("a running replica or backup uses {}; stop it first", path.display()))?;
        let directory = BackupDirectory::open_path(path)?;
        let key = directory.is_encrypted().then(|| BackupKey::load_directory(root_directory)).transpose();
        let key = key.context("the backup is encrypted; set --directory to a cluster directory with its `root`")?;
        let ledger_file = directory.copy_ledger(key.as_ref(), &std::env::temp_dir())?;
        let ledger = open_ledger_file(ledger_file.path()).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self {
            directory,
            key,
            ledger,
            _ledger_file: ledger_file,
            _lock: lock,
            archive: None,
            older_sources: Vec::new(),
        })
    }

    pub async fn open_archive(location: &Location, root_directory: &Path) -> anyhow::Result<Self> {
        let key = BackupKey::load_directory(root_directory)
            .context("the archive is encrypted; set --directory to a cluster directory with its `root`")?;
        let directory = tempfile::tempdir()?;
        let download_ledger = async {
            let archive = ArchiveSource::open_location(location, &key).await?;
            archive.download_ledger(&directory.path().join(LEDGER_FILE)).await.map(|()| archive)
        };
        let archive = download_ledger.await.with_context(|| format!("cannot read the archive {location}"))?;
        record_cluster_id(directory.path(), &archive.cluster_id);
        let source = Self::open_path(directory.path(), root_directory)?;
        Ok(Self { key: Some(key), archive: Some((archive, directory)), ..source })
    }

    /// Keeps replicas that still run from extending an archive. Returns whether it then has every confirmed change.
    pub async fn seal_archive(&self) -> anyhow::Result<bool> {
        let Some((archive, _)) = &self.archive else { return Ok(false) };
        match archive.seal_history().await {
            Err(ArchiveError::Store(error)) => {
                tracing::warn!(%error, "cannot seal the archive, so it counts as a backup")
            }
            Ok(()) if !archive.is_active() => {
                tracing::warn!("the archive was behind or detached, so it counts as a backup")
            }
            result => return result.map(|()| true).context("cannot seal the archive"),
        }
        Ok(false)
    }

    async fn read_blob(&self, hash: Hash) -> anyhow::Result<Option<Bytes>> {
        for source in [self].into_iter().chain(&self.older_sources) {
            let bytes = match &source.archive {
                Some((archive, _)) => archive.read_blob(hash).await.context("cannot read the archive")?,
                None => source.directory.read_blob(hash, source.key.as_ref()),
            };
            if bytes.is_some() {
                return Ok(bytes);
            }
        }
        Ok(None)
    }

    /// Only the backups of a cluster without a root have one, and not those of release 0.2.0.
    pub fn find_authority(&self) -> anyhow::Result<Option<Authority>> {
        let path = self.directory.path.join(AUTHORITY_DIRECTORY);
        Ok(path.exists().then(|| Authority::load_directory(&path)).transpose()?)
    }

    /// Fails if the source names another cluster.
    pub fn check_cluster_id(&self, expected: &str) -> anyhow::Result<()> {
        let header_id = self.directory.read_header()?.map(|header| header.cluster_id);
        let authority_id = self.find_authority()?.map(|authority| authority.compute_cluster_id());
        let data_id = std::fs::read_to_string(self.directory.path.join(CLUSTER_ID_FILE)).ok();
        if let Some(actual) = header_id.or(authority_id).or(data_id) {
            let path = self.directory.path.display();
            ensure!(actual == expected, "{path} is of cluster {actual}, but --directory is of cluster {expected}");
        }
        Ok(())
    }

    /// Returns the task directory that a backup before ledger version 5 has saved.
    pub fn find_task_directory(&self) -> anyhow::Result<Option<PathBuf>> {
        let has_task = self.ledger.get_task_activation()?.is_some();
        Ok(TASK_DIRECTORIES
            .map(|name| self.directory.path.join(name))
            .into_iter()
            .find(|path| !has_task && path.exists()))
    }

    /// Lists the names and API addresses of the replicas.
    pub fn list_replicas(&self) -> anyhow::Result<Vec<(String, String)>> {
        let voters = self.ledger.list_nodes()?.into_iter().filter(|node| node.role == NodeRole::Voter);
        let mut replicas: Vec<_> = voters.map(|node| (node.name, node.address)).collect();
        // A replica that is rejoining is a voter twice.
        replicas.dedup_by(|left, right| left.0 == right.0);
        Ok(replicas)
    }

    /// Audits the ledger, and rehearses the recovery of one replica in a temporary directory. Returns the violations
    /// too.
    pub async fn verify_contents(&self) -> anyhow::Result<(BackupSummary, Vec<String>)> {
        let (directory, epoch) = (tempfile::tempdir()?, self.ledger.get_state()?.epoch);
        let replicas = [(Peer::default(), directory.path().to_owned())];
        create_epoch(&self.ledger, epoch + 1, &self.create_start(epoch + 1, 0, false)?, &replicas)?;
        let (mut violations, mut history_files) = (list_ledger_violations(&self.ledger)?, HashMap::new());
        for task in self.ledger.list_task_ids()? {
            let files = self.ledger.select_task(task).list_history_files()?;
            history_files.extend(files.into_iter().map(|file| (file.hash, (task, file))));
        }
        let verify_blob = async |hash| {
            let bytes = self.read_blob(hash).await?;
            if let Some((bytes, (task, file))) = bytes.as_ref().zip(history_files.get(&hash)) {
                violations.extend(self.ledger.select_task(*task).find_history_violation(file, bytes)?);
            }
            Ok(bytes.is_some())
        };
        let summary = copy_blobs(&self.ledger, verify_blob).await?;
        Ok((BackupSummary { is_encrypted: self.key.is_some(), ..summary }, violations))
    }

    /// Writes the ledger and the blobs for `epoch` into the data directory of each replica.
    ///
    /// The caller makes the blobs durable. `is_complete` is the result of `seal_archive`.
    pub async fn write_data_directories(
        &self,
        replicas: &[(NodeConfig, PathBuf)],
        epoch: u64,
        wait_ms: u64,
        is_complete: bool,
        administrator: String,
    ) -> anyhow::Result<BackupSummary> {
        let peers: Vec<_> = replicas.iter().map(|(node, path)| (node.to_peer(), path.clone())).collect();
        create_epoch(
            &self.ledger,
            epoch,
            &self.create_start(epoch, wait_ms, is_complete)?.with_administrator(administrator, get_now_ms()),
            &peers,
        )?;
        let directories: Vec<_> = replicas.iter().map(|(_, path)| path.join(BLOB_DIRECTORY)).collect();
        directories.iter().try_for_each(std::fs::create_dir_all)?;
        // The replicas fetch these themselves, the needed ones first, so a long history does not delay the recovery.
        let archived_models = match &self.archive {
            Some((archive, _)) if archive.is_at_attached_location() => archive.list_models().await?,
            _ => Vec::new(),
        };
        let copy_blob = async |hash| {
            if archived_models.binary_search(&hash).is_ok() {
                return Ok(true);
            }
            let Some(bytes) = self.read_blob(hash).await? else { return Ok(false) };
            for path in directories.iter().map(|directory| directory.join(hash.to_string())) {
                File::options()
                    .write(true)
                    .create(true)
                    .truncate(true)
                    .mode(PRIVATE_MODE)
                    .open(path)?
                    .write_all(&bytes)?;
            }
            Ok(true)
        };
        Ok(BackupSummary { epoch, is_encrypted: self.key.is_some(), ..copy_blobs(&self.ledger, copy_blob).await? })
    }

    fn create_start(&self, epoch: u64, wait_ms: u64, is_complete: bool) -> anyhow::Result<Command> {
        let source = if is_complete {
            SourceKind::SealedArchive
        } else if self.directory.has_log() {
            SourceKind::Disk(self.ledger.get_log_position(self.ledger.get_state()?.epoch)?)
        } else {
            SourceKind::Backup
        };
        Ok(Command::Recovery(RecoveryCommand::Start { epoch, wait_ms, source, now_ms: get_now_ms() }))
    }
}
