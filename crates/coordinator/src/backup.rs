//! Backup and restore of the ledger and the version blobs. Pending uploads are not included.
//!
//! A backup directory holds `ledger.redb` and a blob store. The ledger is replaced last, so an interrupted backup
//! leaves the previous one valid, and a repeated backup downloads only new blobs.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, ensure};
use pessimist_consensus::{download_ledger, open_ledger_file, restore_ledger};
use pessimist_ledger::{BlobKind, Hash, Node, Queries, ReadStore};
use pessimist_protocol::files::inherit_owner;
use pessimist_protocol::pki::Credentials;
use serde::Serialize;

use crate::peers::Peers;
use crate::server::create_consensus_config;
use crate::{BlobKey, BlobStore, CoordinatorConfig};

const LEDGER_FILE: &str = "ledger.redb";

#[derive(Debug, Serialize)]
pub struct BackupSummary {
    pub epoch: u64,
    pub latest_version: Option<u64>,
    pub model_count: usize,
    /// Models that the ledger names, but that had no valid copy.
    pub missing_models: Vec<Hash>,
}

/// Copies the state of the running cluster into `directory`, which is new or holds an earlier backup.
pub async fn create_backup(config: &CoordinatorConfig, directory: &Path) -> anyhow::Result<BackupSummary> {
    let consensus_config = load_consensus_config(config)?;
    let is_empty = !fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some());
    ensure!(
        is_empty || directory.join("blobs").is_dir() && !directory.join("consensus").exists(),
        "{} is neither empty nor a backup",
        directory.display()
    );
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let lock = File::open(directory)?;
    lock.try_lock().with_context(|| format!("another backup is writing to {}", directory.display()))?;
    let blobs = BlobStore::open_directory(directory, 0)?;
    // Opening the store empties its staging directory, which also removes the ledger of an interrupted backup.
    let staged_path = directory.join("blobs/staging").join(LEDGER_FILE);
    download_ledger(&consensus_config, &staged_path).await?;

    let ledger = open_ledger_file(&staged_path)?;
    check_successor(&ledger, directory)?;
    let (peers, mut nodes) = (Peers::new(&consensus_config.credentials)?, ledger.list_nodes()?);
    let summary = copy_blobs(&ledger, &blobs, async |key| download_blob(&peers, &mut nodes, &blobs, key).await).await?;
    drop(ledger);
    // Every model of the previous backup is still here, so the new ledger is no worse even if a new model is missing.
    fs::rename(staged_path, directory.join(LEDGER_FILE))?;
    lock.sync_all()?;
    Ok(summary)
}

/// Replaces the state of the stopped replica `config` with the backup in `directory`, in a new epoch.
pub async fn restore_backup(config: &CoordinatorConfig, directory: &Path) -> anyhow::Result<BackupSummary> {
    let consensus_config = load_voter_config(config)?;
    let path = directory.join(LEDGER_FILE);
    ensure!(path.is_file(), "{} is not a backup: it has no {LEDGER_FILE}", directory.display());
    // Opening a ledger writes to its file, and the backup must stay untouched.
    fs::create_dir_all(&config.data_directory)?;
    let mut copy = tempfile::NamedTempFile::new_in(&config.data_directory)?;
    std::io::copy(&mut File::open(&path)?, copy.as_file_mut())?;
    let open_ledger = || open_ledger_file(copy.path()).with_context(|| format!("cannot read {}", path.display()));
    let epoch = restore_ledger(&consensus_config, open_ledger()?).await?;

    let blobs = BlobStore::open_directory(&config.data_directory, 0)?;
    let restore_blob = async |key: BlobKey| match fs::read(directory.join("blobs/versions").join(key.hash.to_string()))
    {
        Ok(bytes) if Hash::digest_bytes(&bytes) == key.hash => {
            Ok(blobs.write_blob(key, bytes.into()).await.map(|()| true)?)
        }
        _ => Ok(false),
    };
    let summary = copy_blobs(&open_ledger()?, &blobs, restore_blob).await?;
    inherit_owner(&config.data_directory)?;
    Ok(BackupSummary { epoch, ..summary })
}

/// Starts a new epoch from the log of the stopped replica `config`, without a quorum. Returns the epoch.
pub async fn override_quorum(config: &CoordinatorConfig) -> anyhow::Result<u64> {
    let epoch = pessimist_consensus::override_quorum(&load_voter_config(config)?).await?;
    inherit_owner(&config.data_directory)?;
    Ok(epoch)
}

fn load_consensus_config(config: &CoordinatorConfig) -> anyhow::Result<pessimist_consensus::Config> {
    create_consensus_config(config, &Credentials::load_directory(&config.credentials_directory)?, false)
}

fn load_voter_config(config: &CoordinatorConfig) -> anyhow::Result<pessimist_consensus::Config> {
    ensure!(!config.get_own_node()?.worker, "node {} is a worker; run this command on a replica", config.name);
    load_consensus_config(config)
}

/// Calls `copy_blob`, which returns whether it found a valid copy, for each version blob that `blobs` lacks.
async fn copy_blobs(
    ledger: &impl ReadStore,
    blobs: &BlobStore,
    mut copy_blob: impl AsyncFnMut(BlobKey) -> anyhow::Result<bool>,
) -> anyhow::Result<BackupSummary> {
    let mut ensure_copy = async |hash| {
        let key = BlobKey::for_version(hash);
        anyhow::Ok(blobs.confirm_copy(key).await.is_ok() || copy_blob(key).await?)
    };
    let state = ledger.get_state()?;
    // A running cluster deletes the merge state after the next round. Without it, the merge starts afresh.
    if let Some(hash) = state.merge_state {
        ensure_copy(hash).await?;
    }
    let models = ledger.list_blobs(BlobKind::Model, None, usize::MAX)?;
    let mut missing_models = Vec::new();
    for hash in models.iter().map(|blob| blob.hash) {
        if !ensure_copy(hash).await? {
            missing_models.push(hash);
        }
    }
    let (epoch, latest_version) = (state.epoch, state.latest_version);
    Ok(BackupSummary { epoch, latest_version, model_count: models.len() - missing_models.len(), missing_models })
}

/// Keeps a scheduled backup of a cluster that was bootstrapped after a total loss from replacing the only good copy.
fn check_successor(ledger: &impl ReadStore, directory: &Path) -> anyhow::Result<()> {
    // A previous ledger that is absent or corrupt is worth nothing.
    let Ok(previous) = open_ledger_file(&directory.join(LEDGER_FILE)) else { return Ok(()) };
    if let Some(version) = previous.get_latest_version()? {
        let number = version.manifest.version;
        ensure!(
            ledger.get_version(number)?.is_some_and(|current| current.hash == version.hash),
            "{} has a version {number} that the cluster lacks; restore it, or back up to another directory",
            directory.display()
        );
    }
    Ok(())
}

/// Moves each node that fails to the end of `nodes`, so that an unreachable one costs one timeout in total.
async fn download_blob(peers: &Peers, nodes: &mut [Node], blobs: &BlobStore, key: BlobKey) -> anyhow::Result<bool> {
    for _ in 0..nodes.len() {
        if let Ok(bytes) = peers.get_node_peer(&nodes[0]).download_blob(key).await
            && Hash::digest_bytes(&bytes) == key.hash
        {
            blobs.write_blob(key, bytes).await?;
            return Ok(true);
        }
        nodes.rotate_left(1);
    }
    Ok(false)
}
