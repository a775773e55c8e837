//! Detaches a copy of an output directory from the archive of its original, without a request to that archive.

use std::path::Path;

use anyhow::Result;
use pessimist_files::{PUBLIC_MODE, read_if_present, write_if_changed};
use pessimist_protocol::Client;
use pessimist_report::inspect_nodes;

use super::process_group::{ProcessGroup, ProcessSpec};
use super::progress::Progress;

/// Holds the `directory_id` of the state directory that may have attached an archive.
const OWNER_FILE: &str = "state/archive-owner";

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

/// Does nothing unless `output_directory` is a new copy. No replica may be running.
pub async fn detach_copied_archive(
    output_directory: &Path,
    replicas: &[ProcessSpec],
    client: &Client,
    progress: &Progress,
) -> Result<()> {
    let (owner_path, id) =
        (output_directory.join(OWNER_FILE), read_directory_id(output_directory)?.unwrap_or_default());
    if read_if_present(&owner_path)?.is_none_or(|owner| owner == id) {
        return Ok(());
    }
    let mut replicas = replicas.to_vec();
    replicas.iter_mut().for_each(|replica| replica.arguments.push("--forbid-archive".into()));
    let mut process_group = ProcessGroup::new(output_directory, progress)?;
    process_group.start_processes(&replicas)?;
    let detach_archive = async {
        let reports = inspect_nodes(client, Some(&client.get_status().await?)).await?;
        if reports.iter().filter_map(|report| report.health.as_ref()).any(|health| health.archive.is_some()) {
            progress
                .print_line("warning: this output directory was copied or moved, so its archive is detached".into());
        }
        Ok(client.detach_archive().await?)
    };
    process_group.keep_running_during(detach_archive).await?;
    Ok(write_if_changed(&owner_path, &id, PUBLIC_MODE)?)
}
