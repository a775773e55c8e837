//! What a recovery starts from. Only an archive needs a socket, and only its seal changes the source.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pessimist_archive::Location;
use pessimist_consensus::{
    ArchiveError, ArchiveSource, LedgerView, Peer, create_epoch, list_replaced_states, open_ledger_file,
    read_attached_blob,
};
use pessimist_files::{FileLock, PRIVATE_MODE, write_atomically};
use pessimist_ledger::{
    ArchiveOutageQueries, BlobKind, Command, DecisionQueries, HistoryQueries, LogPosition, NodeRole, OriginSummary,
    Queries, RecoveryCommand, RecoveryQueries, Restrictions, SourceKind, TaskQueries, list_ledger_violations,
};
use pessimist_protocol::pki::{Authority, BackupKey, Root};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_types::Hash;
use tempfile::{NamedTempFile, TempDir};

use super::layout::{
    AUTHORITY_DIRECTORY, BLOB_DIRECTORY, BackupDirectory, BackupHeader, LEDGER_FILE, TASK_DIRECTORIES,
};
use super::{BackupSummary, copy_blobs};
use crate::NodeConfig;

pub(super) const CLUSTER_ID_FILE: &str = "cluster-id.txt";
/// In the cluster directory. If the last recovery had a complete source, it holds its epoch, the source's epoch and the
/// digest of the source's sites. Its witnesses are in any majority of the same sites.
const COMPLETE_RECOVERY_FILE: &str = "complete-recovery.json";
/// The number of blobs that are read from an archive at a time.
const BLOB_CONCURRENCY: usize = 16;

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
    /// One item for each later epoch of the archive whose recovery began with an older state, and never ended.
    unfinished_recoveries: Vec<Option<Restrictions>>,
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
            unfinished_recoveries: Vec::new(),
        })
    }

    /// Opens the latest epoch that was not abandoned, unless its unfinished recovery lacks the end of an earlier one.
    pub async fn open_archive(location: &Location, root_directory: &Path) -> anyhow::Result<Self> {
        let abandoned_epochs = Root::read_abandoned_epochs(root_directory)?;
        let open_epoch_before = async |end| {
            let is_eligible = |epoch| epoch < end && !abandoned_epochs.contains(&epoch);
            let source = Self::open_archived_epoch(location, root_directory, is_eligible).await;
            source.with_context(|| format!("cannot read the archive {location}"))
        };
        let mut source = open_epoch_before(u64::MAX).await?.with_context(|| {
            format!("cannot read the archive {location}: the cluster has not completed its first copy")
        })?;
        while source.ledger.get_state()?.restore.is_some() {
            let epoch = source.get_position()?.epoch;
            // An administrator may have deleted some objects of an earlier epoch.
            let earlier =
                open_epoch_before(epoch).await.inspect_err(|error| tracing::warn!("before epoch {epoch}: {error:#}"));
            let Ok(Some(mut earlier)) = earlier else { break };
            let (position, chain) = (earlier.get_position()?, earlier.ledger.get_state()?.chain);
            if match source.ledger.find_origin_after(position.epoch)? {
                Some(origin) => origin >= position,
                None => source.ledger.has_decision(chain.index, chain.hash)?,
            } {
                break;
            }
            tracing::warn!(
                "using epoch {}, which has changes that the unfinished recovery to epoch {epoch} lacks",
                position.epoch
            );
            earlier.unfinished_recoveries = std::mem::take(&mut source.unfinished_recoveries);
            earlier
                .unfinished_recoveries
                .push(source.ledger.select_restrictions(source.ledger.list_registry_entries()?)?);
            source = earlier;
        }
        Ok(source)
    }

    async fn open_archived_epoch(
        location: &Location,
        root_directory: &Path,
        is_eligible: impl Fn(u64) -> bool,
    ) -> anyhow::Result<Option<Self>> {
        let key = BackupKey::load_directory(root_directory)
            .context("the archive is encrypted; set --directory to a cluster directory with its `root`")?;
        let Some(archive) = ArchiveSource::open_location(location, &key, is_eligible).await? else { return Ok(None) };
        let directory = tempfile::tempdir()?;
        archive.download_ledger(&directory.path().join(LEDGER_FILE)).await?;
        record_cluster_id(directory.path(), &archive.cluster_id);
        let source = Self::open_path(directory.path(), root_directory)?;
        Ok(Some(Self { key: Some(key), archive: Some((archive, directory)), ..source }))
    }

    /// Removes the seal that the recovery to `epoch` has put on the archive at `location`, unless that has ended.
    pub async fn unseal_archive(location: &Location, root_directory: &Path, epoch: u64) -> anyhow::Result<()> {
        let state = Self::open_archive(location, root_directory).await?.ledger.get_state()?;
        ensure!(state.epoch < epoch || state.restore.is_some(), "epoch {} has continued its history", state.epoch);
        let (key, abandoned_epochs) =
            (BackupKey::load_directory(root_directory)?, Root::read_abandoned_epochs(root_directory)?);
        let is_eligible = |earlier| earlier < epoch && !abandoned_epochs.contains(&earlier);
        if let Some(archive) = ArchiveSource::open_location(location, &key, is_eligible).await? {
            archive.remove_seal().await?;
        }
        Ok(())
    }

    pub fn get_position(&self) -> anyhow::Result<LogPosition> {
        Ok(self.ledger.get_log_position(self.ledger.get_state()?.epoch)?)
    }

    /// Returns the highest epoch that any of the sources knows of.
    pub fn get_last_epoch(&self) -> anyhow::Result<u64> {
        let archives = self.list_sources().filter_map(|source| source.archive.as_ref());
        Ok(archives.map(|(archive, _)| archive.last_epoch).fold(self.ledger.get_state()?.epoch, u64::max))
    }

    fn list_sources(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(&self.older_sources)
    }

    /// Keeps replicas that still run from extending an archive. Returns whether the version numbers of `epoch` can
    /// continue without the reports of all sites.
    async fn seal_archive(&self, epoch: u64, record_path: &Path) -> anyhow::Result<bool> {
        let Some((archive, source)) =
            self.list_sources().find_map(|source| Some((&source.archive.as_ref()?.0, source)))
        else {
            return Ok(false);
        };
        // A disk is ahead even of a current archive, by the entries that were never confirmed.
        let has_later_decisions = self.ledger.get_state()?.chain != source.ledger.get_state()?.chain;
        let is_repeated = archive.last_epoch == source.get_position()?.epoch
            && std::fs::read(record_path).ok() == Some(self.encode_complete_recovery(epoch - 1)?);
        match archive.seal_history().await {
            Err(ArchiveError::Store(error)) => {
                tracing::warn!(%error, "cannot seal the archive, so it counts as a backup")
            }
            Ok(()) if !archive.is_active() => {
                tracing::warn!("the archive was behind or detached, so it counts as a backup")
            }
            Ok(()) if !archive.is_original_sealed().await => {
                tracing::warn!("SOURCE may be an outdated copy of the cluster's archive, so it counts as a backup")
            }
            Ok(()) if has_later_decisions => {
                tracing::warn!("a disk has later decisions than the archive, which therefore counts as a backup")
            }
            Ok(()) if !source.unfinished_recoveries.is_empty() => {}
            // An unreachable archive cannot record that it is behind.
            Ok(()) => match source.ledger.find_incompleteness(epoch, is_repeated)? {
                Some(cause) => tracing::warn!("{cause}, so the version numbers continue only if all sites report"),
                None => return Ok(true),
            },
            Err(error) => return Err(error).context("cannot seal the archive"),
        }
        Ok(false)
    }

    /// Returns the contents of `COMPLETE_RECOVERY_FILE` after a recovery to `epoch`.
    fn encode_complete_recovery(&self, epoch: u64) -> anyhow::Result<Vec<u8>> {
        let source = self.list_sources().find(|source| source.archive.is_some()).unwrap_or(self);
        let state = source.ledger.get_state()?;
        Ok(serde_json::to_vec(&(epoch, state.epoch, state.chain.registry_digest))?)
    }

    async fn read_blob(&self, hash: Hash) -> anyhow::Result<Option<Bytes>> {
        for source in self.list_sources() {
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

    /// Fails if any of the sources names another cluster.
    pub fn check_cluster_id(&self, expected: &str) -> anyhow::Result<()> {
        self.older_sources.iter().try_for_each(|source| source.check_cluster_id(expected))?;
        if let Some(actual) = self.find_cluster_id()? {
            let path = self.directory.path.display();
            ensure!(actual == expected, "{path} is of cluster {actual}, but --directory is of cluster {expected}");
        }
        Ok(())
    }

    fn find_cluster_id(&self) -> anyhow::Result<Option<String>> {
        // Only the cluster's own root decrypts its ledger, so a damaged header need not prevent a recovery.
        let header = self.directory.read_header().or_else(|error| self.key.as_ref().map(|_| None).ok_or(error))?;
        let header_id = header.map(|header| header.cluster_id);
        let authority_id = self.find_authority()?.map(|authority| authority.compute_cluster_id());
        // A replaced state has the file only if its data directory has changed the cluster since.
        let parent = self.directory.has_log().then(|| self.directory.path.join(".."));
        let parent = parent.filter(|_| self.directory.path.join(LEDGER_FILE).is_file());
        let mut paths = [self.directory.path.clone()].into_iter().chain(parent);
        let data_id = paths.find_map(|path| std::fs::read_to_string(path.join(CLUSTER_ID_FILE)).ok());
        Ok(header_id.or(authority_id).or(data_id))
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
        self.list_sources().try_for_each(|source| source.find_cluster_id().map(drop))?;
        let (directory, epoch) = (tempfile::tempdir()?, self.ledger.get_state()?.epoch);
        let replicas = [(Peer::default(), directory.path().to_owned())];
        create_epoch(
            &self.ledger,
            epoch + 1,
            &self.list_first_commands(epoch + 1, 0, false, String::new())?,
            true,
            &replicas,
        )?;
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
    /// The caller makes the blobs durable. An archive is sealed only after all of it has been read.
    pub async fn write_data_directories(
        &self,
        cluster_directory: &Path,
        replicas: &[(NodeConfig, PathBuf)],
        epoch: u64,
        wait_ms: u64,
        administrator: String,
    ) -> anyhow::Result<BackupSummary> {
        let directories: Vec<_> = replicas.iter().map(|(_, path)| path.join(BLOB_DIRECTORY)).collect();
        let missing_hashes = self.write_blobs(&directories).await?;
        let record_path = cluster_directory.join(COMPLETE_RECOVERY_FILE);
        let is_complete = self.seal_archive(epoch, &record_path).await?;
        // An interrupted recovery can have written the file for the same epoch.
        let record = if is_complete { self.encode_complete_recovery(epoch)? } else { b"null".into() };
        write_atomically(&record_path, &record, PRIVATE_MODE)?;
        let commands = self.list_first_commands(epoch, wait_ms, is_complete, administrator)?;
        let peers: Vec<_> = replicas.iter().map(|(node, path)| (node.to_peer(), path.clone())).collect();
        let is_latest_attachment = self.archive.as_ref().is_some_and(|(archive, _)| archive.is_at_attached_location());
        create_epoch(&self.ledger, epoch, &commands, is_latest_attachment, &peers)?;
        let summary = copy_blobs(&self.ledger, async |hash| Ok(!missing_hashes.contains(&hash))).await?;
        Ok(BackupSummary { epoch, is_encrypted: self.key.is_some(), ..summary })
    }

    /// Writes every version blob into each of `directories`, and returns those that have no valid copy.
    async fn write_blobs(&self, directories: &[PathBuf]) -> anyhow::Result<BTreeSet<Hash>> {
        directories.iter().try_for_each(std::fs::create_dir_all)?;
        let write_blob = |hash: Hash, bytes: &[u8]| {
            let mut options = File::options();
            options.write(true).create(true).truncate(true).mode(PRIVATE_MODE);
            directories
                .iter()
                .try_for_each(|directory| options.open(directory.join(hash.to_string()))?.write_all(bytes))
        };
        let mut hashes = BTreeSet::from_iter(self.ledger.list_merge_states()?);
        hashes.extend(self.ledger.list_forgotten_models()?);
        for kind in [BlobKind::Model, BlobKind::History] {
            hashes.extend(self.ledger.list_blobs(kind, None, usize::MAX)?.into_iter().map(|blob| blob.hash));
        }
        let read_blob = async |hash| self.read_blob(hash).await.map(|bytes| (hash, bytes));
        let (mut blobs, mut missing_hashes) =
            (stream::iter(hashes).map(read_blob).buffer_unordered(BLOB_CONCURRENCY), BTreeSet::new());
        while let Some((hash, bytes)) = blobs.try_next().await? {
            match bytes {
                Some(bytes) => write_blob(hash, &bytes)?,
                None => _ = missing_hashes.insert(hash),
            }
        }
        // The recovered cluster gets a new attachment, and so never reads the one that a backup or a disk names.
        let epoch = self.ledger.get_state()?.epoch;
        for hash in missing_hashes.clone() {
            match read_attached_blob(&self.ledger, epoch, hash).await {
                Ok(Some(bytes)) => write_blob(hash, &bytes).map(|()| _ = missing_hashes.remove(&hash))?,
                Ok(None) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot search the cluster's archive for the files that SOURCE lacks");
                    break;
                }
            }
        }
        Ok(missing_hashes)
    }

    fn list_first_commands(
        &self,
        epoch: u64,
        wait_ms: u64,
        is_complete: bool,
        administrator: String,
    ) -> anyhow::Result<Vec<Command>> {
        let (position, now_ms) = (self.get_position()?, get_now_ms());
        let source = if is_complete {
            SourceKind::SealedArchive
        } else if self.directory.has_log() {
            SourceKind::Disk(position)
        } else {
            SourceKind::Backup
        };
        let start = Command::Recovery(RecoveryCommand::Start {
            epoch,
            wait_ms,
            source,
            now_ms,
            rule_revision: pessimist_ledger::RECOVERY_RULE_REVISION,
        });
        let restrictions = self.list_sources().flat_map(|source| &source.unfinished_recoveries).flatten().cloned();
        let offers = restrictions.map(|restrictions| RecoveryCommand::OfferRestrictions { restrictions, now_ms });
        // A damaged header need not prevent a recovery.
        let needs_checksum = matches!(self.directory.read_header(), Ok(Some(BackupHeader { position: None, .. })));
        let ledger_checksum = needs_checksum.then(|| self.directory.compute_ledger_checksum()).transpose()?;
        let summary =
            OriginSummary { decision_index: self.ledger.get_state()?.chain.index, is_complete, ledger_checksum };
        let origin = [RecoveryCommand::RecordOrigin(position), RecoveryCommand::RecordOriginSummary(summary)];
        // The archive still appears complete until this epoch has written to it.
        let outage =
            is_complete.then_some(RecoveryCommand::BeginArchiveOutage(self.ledger.summarize_archived_state()?));
        let records = origin.into_iter().chain(outage).chain(offers).map(Command::Recovery);
        Ok([start.with_administrator(administrator, now_ms)].into_iter().chain(records).collect())
    }
}
