//! Backup and restore of the ledger and the version blobs. Pending uploads are not included.
//!
//! A backup directory holds `ledger.redb`, a blob store, and `authority/`, which recreates the nodes' directories.
//! The ledger is replaced last, so an interrupted backup leaves the previous one valid, and a
//! repeated backup downloads only new blobs.

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use pessimist_consensus::{apply_archived_log, download_ledger, open_ledger_file, restore_ledger};
use pessimist_files::{FileLock, PRIVATE_MODE, inherit_owner, sync_directory};
use pessimist_ledger::{
    BlobKind, Hash, Manifest, Node, NodeRole, Queries, ReadStore, Site, StoreResult, TaskQueries, Upload, Version,
};
use pessimist_protocol::pki::{Authority, Credentials};
use pessimist_protocol::wire::ErrorCode;
use serde::Serialize;

use crate::peers::Peers;
use crate::server::create_consensus_config;
use crate::{BlobKey, BlobStore, CoordinatorConfig};

const LEDGER_FILE: &str = "ledger.redb";
const STAGING_DIRECTORY: &str = "blobs/staging";
const AUTHORITY_DIRECTORY: &str = "authority";
/// Where backups before ledger version 5 have the task. The second holds it if a backup was interrupted.
const TASK_DIRECTORIES: [&str; 2] = ["task", "task.previous"];

#[derive(Debug, Serialize)]
pub struct BackupSummary {
    pub epoch: u64,
    pub latest_version: Option<u64>,
    pub model_count: usize,
    /// Models that the ledger names, but that had no valid copy.
    pub missing_models: Vec<Hash>,
    /// The `missing_models` that a restore lost, so that no later backup can have them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lost_models: Vec<Hash>,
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
    let _lock = FileLock::try_acquire(File::open(directory)?)
        .with_context(|| format!("another backup is writing to {}", directory.display()))?;
    let blobs = BlobStore::open_directory(directory, 0)?;
    // Opening the store empties its staging directory, which also removes the ledger of an interrupted backup.
    let staged_path = directory.join(STAGING_DIRECTORY).join(LEDGER_FILE);
    download_ledger(&consensus_config, &staged_path).await?;

    let ledger = open_ledger_file(&staged_path)?;
    check_successor(&ledger, directory)?;
    let (peers, mut nodes) = (Peers::new(&consensus_config.credentials)?, ledger.list_nodes()?);
    let mut absent_hashes = BTreeSet::new();
    let copy_blob = async |key: BlobKey| match download_blob(&peers, &mut nodes, key).await {
        Download::Valid(bytes) => Ok(blobs.write_blob(key, bytes).await.map(|()| true)?),
        Download::Absent => {
            absent_hashes.insert(key.hash);
            Ok(false)
        }
        Download::Failed => Ok(false),
    };
    let mut summary = copy_blobs(&ledger, &blobs, copy_blob).await?;
    summary.lost_models = list_lost_models(&ledger, &summary.missing_models, absent_hashes)?;
    if config.credentials_directory.join("ca-key.pem").exists() {
        Authority::load_directory(&config.credentials_directory)?.save_files(&directory.join(AUTHORITY_DIRECTORY))?;
    }
    drop(ledger);
    // The ledger holds the key that signs manifests. File systems without permissions refuse this.
    fs::set_permissions(&staged_path, Permissions::from_mode(PRIVATE_MODE)).ok();
    // Every model of the previous backup is still here, so the new ledger is no worse even if a new model is missing.
    fs::rename(staged_path, directory.join(LEDGER_FILE))?;
    sync_directory(directory)?;
    Ok(summary)
}

/// What recreates the directories of a cluster whose machines are all lost.
pub struct ClusterBackup {
    /// Only if the ledger has no task.
    pub task_directory: Option<PathBuf>,
    pub replicas: Vec<Node>,
    pub revoked_identities: Vec<String>,
}

impl ClusterBackup {
    pub fn load_authority(directory: &Path) -> anyhow::Result<Authority> {
        Authority::load_directory(&directory.join(AUTHORITY_DIRECTORY)).with_context(|| {
            format!("{} lacks the authority's key, which `pessimist backup` saves on a replica", directory.display())
        })
    }

    pub fn load_directory(directory: &Path) -> anyhow::Result<Self> {
        let copy = copy_ledger_file(directory, &std::env::temp_dir())?;
        let ledger = open_ledger_file(copy.path())?;
        let (mut replicas, revoked_identities) = (ledger.list_nodes()?, ledger.list_revoked_identities()?);
        replicas.retain(|node| node.role == NodeRole::Voter);
        // A replica that is rejoining is a voter twice.
        replicas.dedup_by(|node, previous| node.name == previous.name);
        let has_task = ledger.get_task_activation()?.is_some();
        let task_directory =
            TASK_DIRECTORIES.map(|name| directory.join(name)).into_iter().find(|path| !has_task && path.exists());
        Ok(Self { task_directory, replicas, revoked_identities })
    }
}

/// Opening a ledger writes to its file, and the backup in `directory` must stay untouched.
fn copy_ledger_file(directory: &Path, temporary_directory: &Path) -> anyhow::Result<tempfile::NamedTempFile> {
    let path = directory.join(LEDGER_FILE);
    ensure!(path.is_file(), "{} is not a backup: it has no {LEDGER_FILE}", directory.display());
    fs::create_dir_all(temporary_directory)?;
    let mut copy = tempfile::NamedTempFile::new_in(temporary_directory)?;
    std::io::copy(&mut File::open(&path)?, copy.as_file_mut())?;
    apply_archived_log(directory, copy.path())?;
    Ok(copy)
}

/// Replaces the state of the stopped replica `config` with the backup in `directory`, in a new epoch.
pub async fn restore_backup(config: &CoordinatorConfig, directory: &Path) -> anyhow::Result<BackupSummary> {
    let consensus_config = load_voter_config(config)?;
    // Backups of release 0.2.0 and replaced states have no authority.
    if let Ok(authority) = ClusterBackup::load_authority(directory) {
        let (actual, expected) = (authority.compute_cluster_id(), consensus_config.credentials.compute_cluster_id());
        ensure!(
            actual == expected,
            "{} is a backup of cluster {actual}, but this node's credentials are of cluster {expected}; to recreate that \
             cluster's directories, run `pessimist cluster create --from-backup`",
            directory.display()
        );
    }
    let path = directory.join(LEDGER_FILE);
    let copy = copy_ledger_file(directory, &config.data_directory)?;
    let open_ledger = || open_ledger_file(copy.path()).with_context(|| format!("cannot read {}", path.display()));
    let epoch = restore_ledger(&consensus_config, open_ledger()?).await?;

    let blobs = BlobStore::open_directory(&config.data_directory, 0)?;
    let restore_blob = async |key: BlobKey| match fs::read(get_blob_path(directory, key.hash)) {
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
    let mut model_count = 0;
    for blob in models.iter().filter(|blob| !missing_models.contains(&blob.hash)) {
        // The same table holds the tasks' archives.
        model_count += usize::from(ledger.get_task_revision(blob.hash)?.is_none());
    }
    Ok(BackupSummary { epoch, latest_version, model_count, missing_models, lost_models: Vec::new() })
}

/// Returns the `missing_models` that are absent on every node and predate a finished restore. `audit` accepts those too.
fn list_lost_models(
    ledger: &impl ReadStore,
    missing_models: &[Hash],
    mut absent_hashes: BTreeSet<Hash>,
) -> StoreResult<Vec<Hash>> {
    let state = ledger.get_state()?;
    // During a restore, a site may still supply a model.
    if missing_models.is_empty() || state.restore.is_some() {
        return Ok(Vec::new());
    }
    for Version { manifest, .. } in ledger.list_versions(0, usize::MAX)? {
        if manifest.epoch == state.epoch {
            absent_hashes.remove(&manifest.model_hash);
        }
    }
    Ok(missing_models.iter().copied().filter(|hash| absent_hashes.contains(hash)).collect())
}

/// Keeps a scheduled backup of a cluster that has lost part of its history from replacing the only good copy.
fn check_successor(ledger: &impl ReadStore, directory: &Path) -> anyhow::Result<()> {
    if !directory.join(LEDGER_FILE).try_exists()? {
        return Ok(());
    }
    let copy = copy_ledger_file(directory, &directory.join(STAGING_DIRECTORY))
        .with_context(|| format!("cannot read the backup in {}", directory.display()))?;
    let previous = match open_ledger_file(copy.path()) {
        // The copy is readable and writable, so the previous ledger is corrupt and worth nothing.
        Err(pessimist_consensus::Error::Storage(_)) => return Ok(()),
        result => result?,
    };
    if let Some(record) = find_lost_record(&previous, ledger, directory)? {
        let directory = directory.display();
        bail!("{directory} has {record} that the cluster lacks; restore it, or back up to another directory");
    }
    Ok(())
}

/// Describes a record of `previous`, the ledger in `directory`, that `current` lacks.
fn find_lost_record(
    previous: &impl ReadStore,
    current: &impl ReadStore,
    directory: &Path,
) -> StoreResult<Option<String>> {
    let mut has_shared_version = false;
    if let Some(Version { manifest, hash }) = previous.get_latest_version()? {
        if current.get_version(manifest.version)?.is_none_or(|version| version.hash != hash) {
            return Ok(Some(format!("a version {}", manifest.version)));
        }
        has_shared_version = true;
    }
    // Sites return manifests, but no upload lists and few models. Only a restore does that, and it begins another epoch.
    let has_same_versions = has_shared_version && previous.get_state()?.epoch == current.get_state()?.epoch;
    let versions = if has_same_versions { Vec::new() } else { previous.list_versions(0, usize::MAX)? };
    for Version { manifest: Manifest { version, model_hash, .. }, .. } in versions {
        if previous.get_compressed_upload_list(version)?.is_some()
            && current.get_compressed_upload_list(version)?.is_none()
        {
            return Ok(Some(format!("an upload list of version {version}")));
        }
        let has_model = previous.get_blob(model_hash)?.is_some() && get_blob_path(directory, model_hash).exists();
        if has_model && current.get_blob(model_hash)?.is_none() {
            return Ok(Some(format!("a model of version {version}")));
        }
    }
    let (releases, changes) = (current.list_releases(None, usize::MAX)?, current.list_changes(None, usize::MAX)?);
    if let Some(release) = previous.list_releases(None, usize::MAX)?.iter().find(|release| !releases.contains(release))
    {
        return Ok(Some(format!("a release {}", release.release)));
    }
    if previous.list_changes(None, 1)?.iter().any(|change| !changes.contains(change)) {
        return Ok(Some("an operator's change".into()));
    }
    if has_same_versions {
        return Ok(None);
    }
    for site in previous.list_sites(None, usize::MAX)? {
        let has_lost_key = |known: Site| site.certificate.is_some() && known.certificate.is_none();
        if current.get_site(&site.id)?.is_none_or(has_lost_key) {
            return Ok(Some(format!("a site {}", site.id)));
        }
        for Upload { receipt, .. } in previous.list_site_uploads(&site.id, None, 1)? {
            if current.get_upload(&site.id, receipt.round)?.is_none_or(|upload| upload.receipt != receipt) {
                return Ok(Some(format!("an upload of site {} in round {}", site.id, receipt.round)));
            }
        }
    }
    Ok(None)
}

fn get_blob_path(directory: &Path, hash: Hash) -> PathBuf {
    directory.join("blobs/versions").join(hash.to_string())
}

enum Download {
    Valid(Bytes),
    /// Every node answered that it has no copy.
    Absent,
    Failed,
}

/// Moves each node that fails to the end of `nodes`, so that an unreachable one costs one timeout in total.
async fn download_blob(peers: &Peers, nodes: &mut [Node], key: BlobKey) -> Download {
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
