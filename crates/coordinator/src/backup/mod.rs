//! Backups of the ledger and the version blobs. Pending uploads are not included.
//!
//! The ledger is replaced after the blobs, so an interrupted backup leaves the previous one valid, and a repeated backup
//! downloads only new blobs. `layout` has the files.

mod layout;
mod replaced;
mod source;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use pessimist_consensus::{download_ledger, open_ledger_file};
use pessimist_files::FileLock;
use pessimist_ledger::{
    BlobKind, DecisionQueries, LedgerState, Node, Queries, ReadStore, RecoveryQueries, StoreResult, TaskQueries,
};
use pessimist_protocol::pki::{Authority, Credentials};
use pessimist_protocol::wire::ErrorCode;
use pessimist_types::Hash;
use pessimist_types::field_format::is_omitted;
use serde::Serialize;

use self::layout::{AUTHORITY_DIRECTORY, BackupDirectory, BackupHeader, LEDGER_FILE};
pub use self::replaced::offer_replaced_states_once;
pub use self::source::{RecoverySource, record_cluster_id};
use crate::peers::PeerPool;
use crate::server::create_consensus_config;
use crate::{BlobKey, CoordinatorConfig};

#[derive(Debug, Default, Serialize)]
pub struct BackupSummary {
    pub epoch: u64,
    pub latest_version: Option<u64>,
    pub model_count: usize,
    /// Models that the ledger names, but that had no valid copy.
    pub missing_models: Vec<Hash>,
    /// The `missing_models` that a recovery lost, so that no later backup can have them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lost_models: Vec<Hash>,
    #[serde(skip_serializing_if = "is_omitted")]
    pub history_file_count: usize,
    /// The files of old rounds' upload records that had no valid copy.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub missing_history_files: Vec<Hash>,
    pub is_encrypted: bool,
}

/// Copies the state of the running cluster into `path`, which is new or holds an earlier backup.
pub async fn create_backup(config: &CoordinatorConfig, path: &Path) -> anyhow::Result<BackupSummary> {
    let credentials = Credentials::load_with_overlay(&config.credentials_directory, &config.data_directory)?;
    let is_empty = !fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some());
    ensure!(
        is_empty || path.join("blobs").is_dir() && !path.join("consensus").exists(),
        "{} is neither empty nor a backup",
        path.display()
    );
    fs::create_dir_all(path.join("blobs")).with_context(|| format!("cannot create {}", path.display()))?;
    let _lock = FileLock::try_acquire(File::open(path)?)
        .with_context(|| format!("another backup is writing to {}", path.display()))?;
    // The unencrypted ledger must not touch the backup's disk.
    let staging_directory = tempfile::tempdir()?;
    let ledger_path = staging_directory.path().join(LEDGER_FILE);
    download_ledger(&create_consensus_config(config, &credentials, false)?, &ledger_path).await?;

    let ledger = open_ledger_file(&ledger_path)?;
    let LedgerState { chain, epoch, .. } = ledger.get_state()?;
    let (cluster_id, position) = (credentials.compute_cluster_id(), Some(ledger.get_log_position(epoch)?));
    let mut header = BackupHeader { cluster_id, chain, position, missing_history_files: Vec::new() };
    let (directory, recipient) = (BackupDirectory::open_path(path)?, credentials.find_backup_recipient());
    check_successor(&ledger, &header, &directory).with_context(|| {
        format!("the cluster does not continue {}; recover from it, or back up to another directory", path.display())
    })?;
    let (peers, mut nodes) = (PeerPool::new(&credentials)?, ledger.list_nodes()?);
    let mut absent_hashes = BTreeSet::new();
    let copy_blob = async |hash| {
        if directory.has_blob(hash, recipient.is_some()) {
            return Ok(true);
        }
        let download = match ledger.get_blob(hash)? {
            Some(_) => download_blob(&peers, &mut nodes, BlobKey::for_version(hash)).await,
            None => Download::Absent,
        };
        let bytes = match download {
            Download::Valid(bytes) => Some(bytes),
            failure => {
                let bytes = directory.read_blob(hash, None);
                absent_hashes.extend((bytes.is_none() && matches!(failure, Download::Absent)).then_some(hash));
                bytes
            }
        };
        bytes.map_or(Ok(false), |bytes| directory.write_blob(hash, &bytes, recipient).map(|()| true))
    };
    let mut summary = copy_blobs(&ledger, copy_blob).await?;
    header.missing_history_files.clone_from(&summary.missing_history_files);
    require_no_lost_records(&header, &directory)?;
    summary.lost_models = list_lost_models(&ledger, &absent_hashes)?;
    let all_missing_models = summary.missing_models.iter().chain(&summary.lost_models).copied();
    summary.missing_models = Vec::from_iter(BTreeSet::from_iter(all_missing_models));
    summary.is_encrypted = recipient.is_some();
    if recipient.is_none() {
        // Without a root, only this key can sign the next authority.
        Authority::load_directory(&config.credentials_directory)
            .context("a cluster without a root must be backed up on a replica")?
            .save_files(&path.join(AUTHORITY_DIRECTORY))?;
    }
    drop(ledger);
    // Every model of the previous backup is still here, so the new ledger is no worse even if a new model is missing.
    directory.write_ledger(&ledger_path, &header, recipient)?;
    Ok(summary)
}

/// Calls `copy_blob`, which returns whether it found a valid copy, for each version blob of `ledger`.
async fn copy_blobs(
    ledger: &impl ReadStore,
    mut copy_blob: impl AsyncFnMut(Hash) -> anyhow::Result<bool>,
) -> anyhow::Result<BackupSummary> {
    let (state, tasks) = (ledger.get_state()?, ledger.list_task_ids()?);
    // A running cluster deletes the merge state after the next round. Without it, the merge starts afresh.
    for hash in ledger.list_merge_states()? {
        copy_blob(hash).await?;
    }
    let mut summary = BackupSummary { epoch: state.epoch, latest_version: state.latest_version, ..Default::default() };
    for blob in ledger.list_blobs(BlobKind::Model, None, usize::MAX)? {
        if !copy_blob(blob.hash).await? {
            summary.missing_models.push(blob.hash);
            continue;
        }
        // The same table holds the tasks' archives.
        let mut is_archive = false;
        for &task in &tasks {
            is_archive |= ledger.select_task(task).get_task_revision(blob.hash)?.is_some();
        }
        summary.model_count += usize::from(!is_archive);
    }
    for hash in ledger.list_forgotten_models()? {
        summary.model_count += usize::from(copy_blob(hash).await?);
    }
    for blob in ledger.list_blobs(BlobKind::History, None, usize::MAX)? {
        match copy_blob(blob.hash).await? {
            true => summary.history_file_count += 1,
            false => summary.missing_history_files.push(blob.hash),
        }
    }
    Ok(summary)
}

/// Returns the models that a finished recovery has lost, as `audit` does. No node has any of `absent_hashes`.
fn list_lost_models(ledger: &impl ReadStore, absent_hashes: &BTreeSet<Hash>) -> StoreResult<Vec<Hash>> {
    let mut hashes = BTreeSet::new();
    // During a recovery, a site may still supply a model.
    if ledger.get_state()?.restore.is_some() {
        return Ok(Vec::new());
    }
    for task in ledger.list_task_ids()? {
        let view = ledger.select_task(task);
        for version in view.list_lost_versions()? {
            let Some(hash) = view.get_version(version)?.map(|version| version.manifest.model_hash) else { continue };
            if absent_hashes.contains(&hash) {
                hashes.insert(hash);
            }
        }
    }
    Ok(Vec::from_iter(hashes))
}

/// The previous backup's ledger can have the only copy of the records in a history file that the new backup lacks.
fn require_no_lost_records(header: &BackupHeader, directory: &BackupDirectory) -> anyhow::Result<()> {
    let has_ledger = directory.is_encrypted() || directory.path.join(LEDGER_FILE).try_exists()?;
    let known_hashes = directory.read_header()?.map(|header| header.missing_history_files).unwrap_or_default();
    match header.missing_history_files.iter().find(|hash| has_ledger && !known_hashes.contains(hash)) {
        Some(hash) => bail!(
            "no replica supplied the history file {hash}, whose records {} may have; repeat the backup when all \
             replicas run, or back up to another directory",
            directory.path.display()
        ),
        None => Ok(()),
    }
}

/// Keeps a scheduled backup of a cluster that has lost part of its history from replacing the only good copy.
///
/// A cluster that has recovered the backup's decisions from its sites still lacks that backup's uploads and models.
fn check_successor(ledger: &impl ReadStore, header: &BackupHeader, directory: &BackupDirectory) -> anyhow::Result<()> {
    if let Some(BackupHeader { cluster_id, chain, position, .. }) = directory.read_header()? {
        ensure!(cluster_id == header.cluster_id, "it is a backup of cluster {cluster_id}");
        ensure!(
            ledger.has_decision(chain.index, chain.hash)?,
            "it has a decision {} that the cluster lacks",
            chain.index
        );
        // Receipts, tags and other records are no decisions, and a replica cannot read the encrypted ledger.
        if let Some(position) = position {
            let shared_position = ledger.find_origin_after(position.epoch)?.or(header.position);
            ensure!(
                shared_position >= Some(position),
                "it is more recent than the state from which the cluster continues"
            );
        } else if let Some(origin) = ledger.find_origin_summary_after(chain.generation.epoch)? {
            ensure!(
                origin.is_complete
                    || origin.decision_index > chain.index
                    || origin.ledger_checksum == Some(directory.compute_ledger_checksum()?),
                "it is of release 0.4.0, and may be more recent than the state from which the cluster continues"
            );
        }
        return Ok(());
    }
    if !directory.path.join(LEDGER_FILE).try_exists()? {
        return Ok(());
    }
    // A backup of release 0.3.0 or earlier has no chain.
    let copy = directory.copy_ledger(None, &std::env::temp_dir())?;
    let previous = match open_ledger_file(copy.path()) {
        // The copy is readable and writable, so the previous ledger is corrupt and worth nothing.
        Err(pessimist_consensus::Error::Storage(_)) => return Ok(()),
        result => result?,
    };
    if let Some(latest) = previous.get_latest_version()? {
        let number = latest.manifest.version;
        let has_version = ledger.get_version(number)? == Some(latest)
            && ledger.has_upload_list(number)? >= previous.has_upload_list(number)?;
        ensure!(has_version, "it has a version {number} that the cluster lacks");
    }
    let (change, changes) = (previous.list_changes(None, 1)?.pop(), ledger.list_changes(None, usize::MAX)?);
    ensure!(
        change.is_none_or(|change| changes.contains(&change)),
        "it has an operator's change that the cluster lacks"
    );
    Ok(())
}

enum Download {
    Valid(Bytes),
    /// Every node answered that it has no copy.
    Absent,
    Failed,
}

/// Moves each node that fails to the end of `nodes`, so that an unreachable one costs one timeout in total.
async fn download_blob(peers: &PeerPool, nodes: &mut [Node], key: BlobKey) -> Download {
    let mut result = Download::Absent;
    for _ in 0..nodes.len() {
        match peers.get_node_peer(&nodes[0]).download_blob(key).await {
            Ok(bytes) if Hash::digest_bytes(&bytes) == key.hash => return Download::Valid(bytes),
            Err(error) if error.get_code() == ErrorCode::NotFound => {}
            _ => result = Download::Failed,
        }
        nodes.rotate_left(1);
    }
    result
}
