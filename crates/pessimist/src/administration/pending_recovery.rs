//! A recovery takes effect only when its replicas start. Until then the earlier cluster may return, so the cluster
//! directory keeps the files that the recovery has replaced.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pessimist_files::copy_directory;
use pessimist_protocol::pki::Credentials;
use pessimist_protocol::{Client, ClientOptions};
use pessimist_report::inspect_nodes;

/// The epoch of the recovery follows it.
const DIRECTORY_PREFIX: &str = "before-epoch-";
/// `root` is not kept, since it serves every epoch.
const REPLACED_DIRECTORIES: [&str; 4] = ["nodes", "monitor", "operator", "authority"];

/// Copies what the recovery to `epoch` replaces in the cluster directory `path` into `staging_path`.
pub fn keep_replaced_files(path: &Path, staging_path: &Path, epoch: u64) -> anyhow::Result<()> {
    if path.join("operator").exists() {
        let kept_path = staging_path.join(format!("{DIRECTORY_PREFIX}{epoch}"));
        for name in REPLACED_DIRECTORIES.into_iter().filter(|name| path.join(name).exists()) {
            let source = path.join(name).canonicalize()?;
            let data_paths: Vec<_> = fs::read_dir(&source)?.flatten().map(|node| node.path().join("data")).collect();
            copy_directory(&source, &kept_path.join(name), &data_paths)?;
        }
    }
    Ok(())
}

fn list_kept_directories(path: &Path) -> Vec<PathBuf> {
    list_entries(path, DIRECTORY_PREFIX)
}

fn list_entries(path: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    let entries = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
    entries.map(|entry| entry.path()).collect()
}

async fn has_ready_node(path: &Path, proxy: Option<&str>) -> bool {
    let inspect_cluster = async || {
        let options = ClientOptions { proxy: proxy.map(Into::into), ..ClientOptions::default() };
        inspect_nodes(&Client::new(Credentials::load_directory(&path.join("operator"))?, options)?, None).await
    };
    inspect_cluster().await.is_ok_and(|reports| reports.iter().flat_map(|node| &node.health).any(|node| node.is_ready))
}

/// Returns the kept files of a cluster that works in place of the recovered one. Deletes them once that one works.
pub async fn find_earlier_cluster(path: &Path, proxy: Option<&str>) -> Option<PathBuf> {
    let kept_paths = list_kept_directories(path);
    if !kept_paths.is_empty() && has_ready_node(path, proxy).await {
        // The next command repeats a deletion that fails.
        kept_paths.iter().for_each(|kept_path| drop(fs::remove_dir_all(kept_path)));
        return None;
    }
    for kept_path in kept_paths {
        if has_ready_node(&kept_path, proxy).await {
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

/// Returns the cluster directory `path` to the earlier cluster. The caller holds its lock. It can be repeated.
pub async fn abandon_recovery(path: &Path, proxy: Option<&str>) -> anyhow::Result<()> {
    ensure!(!list_kept_directories(path).is_empty(), "{} has no recovery that has not started", path.display());
    let kept_path = find_earlier_cluster(path, proxy).await;
    let kept_path = kept_path.context("the recovered cluster has started, or the earlier one is not running")?;
    // A replica may run in its directory here, so its data stays.
    let nodes = fs::read_dir(path.join("nodes"))?.flatten().map(|node| node.path());
    let mut written_paths = Vec::from(["monitor", "operator", "authority"].map(|name| path.join(name)));
    for node_path in nodes {
        written_paths.push(node_path.join("credentials"));
        written_paths.extend(list_entries(&node_path.join("data"), "consensus.epoch-"));
    }
    written_paths.iter().filter(|path| path.exists()).try_for_each(fs::remove_dir_all)?;
    copy_directory(&kept_path, path, &[])?;
    Ok(list_kept_directories(path).iter().try_for_each(fs::remove_dir_all)?)
}
