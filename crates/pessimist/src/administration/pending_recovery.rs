//! A recovery takes effect only when its replicas start. Until then the earlier cluster may return, so the cluster
//! directory keeps the files that the recovery has replaced.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pessimist_archive::Location;
use pessimist_coordinator::RecoverySource;
use pessimist_files::{PRIVATE_MODE, copy_directory, sync_directory, write_atomically};
use pessimist_protocol::Client;
use pessimist_protocol::pki::{Credentials, Root};
use pessimist_protocol::wire::NodeHealth;
use pessimist_report::inspect_nodes;

use super::members::create_client_options;
use super::setup::lock_cluster_directory;

/// The epoch of the recovery follows it.
const DIRECTORY_PREFIX: &str = "before-epoch-";
/// The name of the kept files from the decision to abandon the recovery until all of them are back.
const ABANDONMENT_DIRECTORY: &str = "abandonment";
/// Among the kept files, one line with the URL of each archive that the recovery, or an interrupted one before it,
/// has sealed.
const SEALED_ARCHIVE_FILE: &str = "sealed-archive.txt";
/// One line for each recovery that has not installed its files yet: its epoch, and the URL of the archive that it may
/// have sealed.
const PENDING_SEAL_FILE: &str = "pending-seal.txt";
/// `root` is not kept, since it serves every epoch.
const REPLACED_DIRECTORIES: [&str; 4] = ["nodes", "monitor", "operator", "authority"];

/// Copies what the recovery to `epoch` replaces in the cluster directory `path` into `staging_path`, and
/// records the `archive` that it seals. It takes over the seals of interrupted recoveries.
pub fn keep_replaced_files(
    path: &Path,
    staging_path: &Path,
    epoch: u64,
    archive: Option<&Location>,
) -> anyhow::Result<()> {
    if path.join("operator").exists() {
        let kept_path = staging_path.join(format!("{DIRECTORY_PREFIX}{epoch}"));
        for name in REPLACED_DIRECTORIES.into_iter().filter(|name| path.join(name).exists()) {
            let source = path.join(name).canonicalize()?;
            let data_paths: Vec<_> = fs::read_dir(&source)?.flatten().map(|node| node.path().join("data")).collect();
            copy_directory(&source, &kept_path.join(name), &data_paths)?;
        }
        let pending_locations = list_pending_seals(path)?.into_iter().map(|(_, location)| location);
        let urls = BTreeSet::from_iter(pending_locations.chain(archive.cloned()).map(|location| location.to_string()));
        if !urls.is_empty() {
            fs::write(kept_path.join(SEALED_ARCHIVE_FILE), Vec::from_iter(urls).join("\n"))?;
        }
    }
    Ok(())
}

/// Precedes the seal of `archive`, which ends in `source_epoch`, so that `--abandon` can follow an interruption.
pub fn record_pending_seal(path: &Path, archive: &Location, source_epoch: u64, epoch: u64) -> anyhow::Result<()> {
    // With later credentials, the seal is that of an earlier recovery, which still needs it.
    let operator = Credentials::load_directory(&path.join("operator"));
    if operator.is_ok_and(|operator| operator.get_generation().epoch <= source_epoch) {
        let seals = list_pending_seals(path)?.into_iter().chain([(epoch, archive.clone())]);
        let lines = Vec::from_iter(seals.map(|(epoch, location)| format!("{epoch} {location}")));
        write_atomically(&path.join(PENDING_SEAL_FILE), lines.join("\n").as_bytes(), PRIVATE_MODE)?;
    }
    Ok(())
}

/// Lists the epoch and the archive of each recovery that was interrupted before it installed its files.
fn list_pending_seals(path: &Path) -> anyhow::Result<Vec<(u64, Location)>> {
    let mut seals = Vec::new();
    for line in fs::read_to_string(path.join(PENDING_SEAL_FILE)).unwrap_or_default().lines() {
        let (epoch, url) = line.split_once(' ').with_context(|| format!("{PENDING_SEAL_FILE} is damaged"))?;
        let (epoch, location): (u64, Location) = (epoch.parse()?, url.parse().map_err(anyhow::Error::msg)?);
        if Root::load_directory(&path.join("root"))?.get_last_epoch() < epoch {
            seals.push((epoch, location));
        }
    }
    Ok(seals)
}

/// A seal may remain if `healths` show that the earlier cluster works without that archive, which can be a deleted copy.
/// Another URL can name the same archive, which is then not current.
async fn remove_seal(
    path: &Path,
    location: &Location,
    epoch: u64,
    healths: &[Option<NodeHealth>],
) -> anyhow::Result<()> {
    let result = RecoverySource::unseal_archive(location, &path.join("root"), epoch).await;
    let mut archives = healths.iter().flatten().filter_map(|health| health.archive.as_ref());
    let is_unused = healths.iter().flatten().any(|health| health.is_ready)
        && archives.all(|archive| archive.is_current && archive.url != location.to_string());
    match result.with_context(|| format!("cannot remove the seal of the archive {location}")) {
        Err(error) if is_unused => tracing::warn!("{error:#}; the earlier cluster does not use it"),
        result => result?,
    }
    Ok(())
}

pub fn remove_pending_seal(path: &Path) -> std::io::Result<()> {
    let seal_path = path.join(PENDING_SEAL_FILE);
    if seal_path.try_exists()? { fs::remove_file(seal_path) } else { Ok(()) }
}

/// Removes the seals of the recoveries that were interrupted before they installed their files.
///
/// Returns false if there is none.
async fn abandon_interrupted_recovery(path: &Path, proxy: Option<&str>) -> anyhow::Result<bool> {
    let seals = list_pending_seals(path)?;
    if seals.is_empty() {
        return Ok(false);
    }
    let healths = fetch_healths(path, proxy).await;
    ensure!(has_running_majority(&healths), "the earlier cluster is not running");
    for (epoch, location) in seals {
        remove_seal(path, &location, epoch, &healths).await?;
    }
    remove_pending_seal(path)?;
    Ok(true)
}

fn has_running_majority(healths: &[Option<NodeHealth>]) -> bool {
    2 * healths.iter().flatten().count() > healths.len()
}

fn list_kept_directories(path: &Path) -> Vec<PathBuf> {
    list_entries(path, DIRECTORY_PREFIX)
}

fn list_entries(path: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    let entries = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
    entries.map(|entry| entry.path()).collect()
}

/// Returns one item for each node: its health, if it runs and accepts the operator of the directory `path`.
async fn fetch_healths(path: &Path, proxy: Option<&str>) -> Vec<Option<NodeHealth>> {
    let inspect_cluster = async || {
        let credentials = Credentials::load_directory(&path.join("operator"))?;
        inspect_nodes(&Client::new(credentials, create_client_options(proxy))?, None).await
    };
    inspect_cluster().await.unwrap_or_default().into_iter().map(|report| report.health).collect()
}

async fn has_ready_node(path: &Path, proxy: Option<&str>) -> bool {
    fetch_healths(path, proxy).await.iter().flatten().any(|health| health.is_ready)
}

/// A cluster that has restarted beside a sealed archive is not ready, so a running majority suffices for it.
async fn is_earlier_cluster_running(kept_path: &Path, proxy: Option<&str>) -> bool {
    let healths = fetch_healths(kept_path, proxy).await;
    healths.iter().flatten().any(|health| health.is_ready)
        || kept_path.join(SEALED_ARCHIVE_FILE).exists() && has_running_majority(&healths)
}

/// Returns the kept files of a cluster that works in place of the recovered one. Deletes them once that one works.
pub async fn find_earlier_cluster(path: &Path, proxy: Option<&str>) -> Option<PathBuf> {
    if path.join(ABANDONMENT_DIRECTORY).exists() {
        return Some(path.join(ABANDONMENT_DIRECTORY));
    }
    let kept_paths = list_kept_directories(path);
    if !kept_paths.is_empty() && has_ready_node(path, proxy).await {
        // The next command repeats a deletion that fails.
        kept_paths.iter().for_each(|kept_path| drop(fs::remove_dir_all(kept_path)));
        return None;
    }
    for kept_path in kept_paths {
        if is_earlier_cluster_running(&kept_path, proxy).await {
            return Some(kept_path);
        }
    }
    None
}

pub fn describe_earlier_cluster(path: &Path) -> String {
    format!(
        "the cluster from before `pessimist recover` is running; start the recovered replicas in its place, or run \
         `pessimist recover --abandon --directory {}`",
        path.display()
    )
}

/// Returns the cluster directory `path` to the earlier cluster. It can be interrupted and repeated.
pub async fn abandon_recovery(path: &Path, proxy: Option<&str>) -> anyhow::Result<()> {
    let is_interrupted = path.join(ABANDONMENT_DIRECTORY).exists();
    let _lock = lock_cluster_directory(path)?;
    if is_interrupted || abandon_interrupted_recovery(path, proxy).await? {
        return Ok(());
    }
    ensure!(!list_kept_directories(path).is_empty(), "{} has no recovery that has not started", path.display());
    let kept_path = find_earlier_cluster(path, proxy).await;
    let kept_path = kept_path.context("the recovered cluster has started, or the earlier one is not running")?;
    let name = kept_path.file_name().unwrap_or_default().to_string_lossy();
    let first_epoch =
        name.trim_start_matches(DIRECTORY_PREFIX).parse().with_context(|| format!("{name} names no epoch"))?;
    let healths = fetch_healths(&kept_path, proxy).await;
    for urls in list_kept_directories(path).iter().flat_map(|kept| fs::read_to_string(kept.join(SEALED_ARCHIVE_FILE))) {
        for url in urls.lines() {
            remove_seal(path, &url.parse().map_err(anyhow::Error::msg)?, first_epoch, &healths).await?;
        }
    }
    fs::rename(kept_path, path.join(ABANDONMENT_DIRECTORY))?;
    sync_directory(path)?;
    complete_abandonment(path)
}

/// Puts back the files in `ABANDONMENT_DIRECTORY`, if it exists. The caller holds the lock of `path`.
pub fn complete_abandonment(path: &Path) -> anyhow::Result<()> {
    let kept_path = path.join(ABANDONMENT_DIRECTORY);
    if !kept_path.try_exists()? {
        return Ok(());
    }
    let mut root = Root::load_directory(&path.join("root"))?;
    root.abandon_epochs_after(Credentials::load_directory(&kept_path.join("operator"))?.get_generation().epoch);
    root.save_files(&path.join("root"))?;
    // A replica may run in its directory here, so its data stays.
    let nodes = fs::read_dir(path.join("nodes")).into_iter().flatten().flatten().map(|node| node.path());
    let mut written_paths = Vec::from(["monitor", "operator", "authority"].map(|name| path.join(name)));
    for node_path in nodes {
        written_paths.push(node_path.join("credentials"));
        written_paths.extend(list_entries(&node_path.join("data"), "consensus.epoch-"));
    }
    written_paths.extend(list_kept_directories(path));
    written_paths.iter().filter(|path| path.exists()).try_for_each(fs::remove_dir_all)?;
    let record_path = kept_path.canonicalize()?.join(SEALED_ARCHIVE_FILE);
    copy_directory(&kept_path, path, &[record_path])?;
    // A partly deleted directory must never be put back. The next command deletes one with this name.
    let obsolete_path = path.join(format!("{DIRECTORY_PREFIX}0"));
    fs::rename(kept_path, &obsolete_path)?;
    sync_directory(path)?;
    Ok(fs::remove_dir_all(obsolete_path)?)
}
