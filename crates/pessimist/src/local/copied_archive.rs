//! Detaches a copy of an output directory from the archive of its original, without a request to that archive.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use pessimist_files::{PUBLIC_MODE, read_if_present, write_if_changed};
use pessimist_protocol::Client;
use pessimist_report::inspect_nodes;

use super::process_group::{ProcessGroup, ProcessSpec};
use super::progress::Progress;

/// Holds the `directory_id` of the state directory that may have attached an archive.
const OWNER_FILE: &str = "state/archive-owner";
/// How long the replicas of a copy get to form a quorum from their own disks.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the ID in the membership file, which the preparation of a copy replaces.
fn read_directory_id(output_directory: &Path) -> Result<Option<Vec<u8>>> {
    let Some(text) = read_if_present(&output_directory.join("state/membership.toml"))? else { return Ok(None) };
    let membership: toml::Table = toml::from_slice(&text)?;
    Ok(Some(membership.get("directory_id").and_then(toml::Value::as_str).unwrap_or_default().into()))
}

/// Call it before the directory is prepared, so that a night which is killed after that still finds a copy.
pub fn record_archive_owner(output_directory: &Path) -> Result<()> {
    let path = output_directory.join(OWNER_FILE);
    match read_directory_id(output_directory)? {
        Some(id) if !path.try_exists()? => Ok(write_if_changed(&path, &id, PUBLIC_MODE)?),
        _ => Ok(()),
    }
}

/// Whether the directory with `id` is the one with `owner_id` after a rename. A snapshot keeps the inode too, but leaves
/// its original at the earlier path.
fn is_renamed(owner_id: &[u8], id: &[u8]) -> bool {
    let (owner_id, id) = (String::from_utf8_lossy(owner_id), String::from_utf8_lossy(id));
    owner_id.split_once(' ').zip(id.split_once(' ')).is_some_and(|((owner_inode, owner_path), (inode, _))| {
        owner_inode == inode && Path::new(owner_path).try_exists().is_ok_and(|exists| !exists)
    })
}

/// Does nothing unless `output_directory` is a new copy. No replica may be running.
pub async fn detach_copied_archive(
    output_directory: &Path,
    replicas: &[ProcessSpec],
    client: &Client,
    progress: &Progress,
) -> Result<()> {
    let (owner_path, id) =
        (output_directory.join(OWNER_FILE), read_directory_id(output_directory)?.unwrap_or_default());
    let Some(owner_id) = read_if_present(&owner_path)?.filter(|owner_id| *owner_id != id) else { return Ok(()) };
    if is_renamed(&owner_id, &id) {
        return Ok(write_if_changed(&owner_path, &id, PUBLIC_MODE)?);
    }
    let mut replicas = replicas.to_vec();
    replicas.iter_mut().for_each(|replica| replica.arguments.push("--forbid-archive".into()));
    let mut process_group = ProcessGroup::new(output_directory, progress)?;
    process_group.start_processes(&replicas)?;
    let detach_archive = async {
        let status = tokio::time::timeout(QUORUM_TIMEOUT, client.get_status()).await.with_context(|| {
            format!(
                "the replicas formed no quorum within {QUORUM_TIMEOUT:?}, and a copy must not use its original's \
                 archive; copy the original again, or run `pessimist recover BACKUP --directory {}`",
                output_directory.join("state").display()
            )
        })??;
        let reports = inspect_nodes(client, Some(&status)).await?;
        if reports.iter().filter_map(|report| report.health.as_ref()).any(|health| health.archive.is_some()) {
            progress.print_line("warning: this output directory is a copy, so its archive is detached".into());
        }
        Ok(client.detach_archive().await?)
    };
    process_group.keep_running_during(detach_archive).await?;
    Ok(write_if_changed(&owner_path, &id, PUBLIC_MODE)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rename_keeps_the_inode_and_leaves_no_original() {
        let directory = tempfile::tempdir().unwrap();
        let owner_id = format!("7 {}", directory.path().display()).into_bytes();
        assert!(!is_renamed(&owner_id, b"7 /snapshot"));
        directory.close().unwrap();
        assert!(is_renamed(&owner_id, b"7 /moved"));
        assert!(!is_renamed(&owner_id, b"8 /copy"));
    }
}
