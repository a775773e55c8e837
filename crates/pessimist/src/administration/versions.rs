//! `pessimist versions` and `pessimist uploads`.

use std::path::PathBuf;

use pessimist_files::{PUBLIC_MODE, write_atomically};
use pessimist_learn::GlobalModel;
use pessimist_ledger::{Version, is_fleet_check};
use pessimist_protocol::Client;
use pessimist_protocol::wire::{MAX_PAGE_SIZE, PageQuery};
use pessimist_report::{describe_gate, fetch_upload_list, format_score, rescale_scores};
use pessimist_types::SiteId;
use serde_json::json;

use super::Session;
use crate::output::{Output, format_option, format_reason, format_table, format_time, format_variant};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List versions, oldest first, with their scores on the scale of the last one
    List {
        /// The first version [default: so that the list ends with the latest]
        #[arg(long)]
        from: Option<u64>,
        #[arg(long, default_value_t = 50)]
        limit: usize,
    },
    /// Show a version's manifest and the uploads that it merged
    Show { version: u64 },
    /// Write a version's policy as an ONNX file
    Export { version: u64, file: PathBuf },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("filter").required(true))]
pub struct UploadsArguments {
    /// List this site's uploads, newest first
    #[arg(long, group = "filter")]
    site: Option<SiteId>,
    /// List the uploads whose training began in this round
    #[arg(long, group = "filter")]
    round: Option<u64>,
    /// How many of a site's uploads to list, up to 1000
    #[arg(long, default_value_t = 50, conflicts_with = "round")]
    limit: usize,
    #[command(flatten)]
    session: Session,
}

pub async fn run_command(command: Command, client: &Client, output: Output) -> anyhow::Result<()> {
    match command {
        Command::List { from, limit } => {
            let versions = match from {
                Some(from) => fetch_versions(client, from, limit).await?,
                None => fetch_latest_versions(client, limit).await?,
            };
            output.print_result(&versions, || format_versions(&versions))
        }
        Command::Show { version } => show_version(client, client.get_version(version).await?, output).await,
        Command::Export { version, file } => {
            let version = client.get_version(version).await?;
            let model = GlobalModel::from_bytes(&client.download_model(&version.manifest).await?)?;
            write_atomically(&file, &model.get_policy().to_onnx(), PUBLIC_MODE)?;
            output.print_result(&json!({"file": file, "version": version}), || format!("Wrote {}", file.display()))
        }
    }
}

async fn fetch_versions(client: &Client, mut from: u64, limit: usize) -> anyhow::Result<Vec<Version>> {
    let mut versions = Vec::new();
    while versions.len() < limit {
        let page_size = MAX_PAGE_SIZE.min(limit - versions.len());
        let page = client.list_versions(PageQuery { from: Some(from), limit: Some(page_size) }).await?;
        let Some(last) = page.last() else { break };
        from = last.manifest.version + 1;
        versions.extend(page);
    }
    Ok(versions)
}

/// Follows `parent_version` across the numbers that a forced restore skipped.
async fn fetch_latest_versions(client: &Client, limit: usize) -> anyhow::Result<Vec<Version>> {
    let mut last_version = client.get_status().await?.state.latest_version;
    let mut versions = Vec::new();
    while let Some(last) = last_version.filter(|_| versions.len() < limit) {
        let missing_count = limit - versions.len();
        let mut earlier =
            fetch_versions(client, (last + 1).saturating_sub(missing_count as u64), missing_count).await?;
        earlier.retain(|version| version.manifest.version <= last);
        last_version = earlier.first().and_then(|first| first.manifest.parent_version);
        versions.splice(..0, earlier);
    }
    Ok(versions)
}

async fn show_version(client: &Client, version: Version, output: Output) -> anyhow::Result<()> {
    let uploads = fetch_upload_list(client, &version).await?;
    let rows = uploads.iter().flatten().map(|upload| {
        [
            upload.site.to_string(),
            upload.round.to_string(),
            upload.base_version.to_string(),
            format!("{:.12}", upload.hash),
            format!("{:.3}", upload.evidence.weight),
            format!("{:.3}", upload.evidence.disagreement),
            upload.evidence.flagged.to_string(),
        ]
    });
    let header = ["site", "round", "base version", "hash", "weight", "disagreement", "flagged"];
    output.print_result(&json!({"hash": version.hash, "manifest": version.manifest, "uploads": uploads}), || {
        format!("{}\n{}", format_versions(std::slice::from_ref(&version)), format_table(header, rows))
    })
}

fn format_versions(versions: &[Version]) -> String {
    let rows = versions.iter().zip(rescale_scores(versions)).map(|(Version { hash, manifest }, score)| {
        [
            manifest.version.to_string(),
            manifest.source_version.map_or_else(|| format_variant(manifest.kind), |source| format!("copy of {source}")),
            // A copy's manifest has the run of its source, and not the run that it begins.
            format_option(manifest.source_version.is_none().then_some(manifest.run)),
            format_option(manifest.round),
            format_score(score),
            format!("{}/{}", manifest.upload_count, manifest.active_site_count),
            format_time(manifest.published_at_ms),
            format!("{hash:.12}"),
            describe_gate(manifest),
        ]
    });
    let header = ["version", "kind", "run", "round", "score", "sites", "published", "hash", "compared by the gate"];
    let is_rescaled = versions.len() > 1 && versions.iter().any(|version| is_fleet_check(&version.manifest.check_id));
    let note = "Each round of the fleet check has its own scale. SCORE converts them to that of the last version.\n";
    format_table(header, rows) + if is_rescaled { note } else { "" }
}

pub fn list_uploads(UploadsArguments { site, round, limit, session }: UploadsArguments) -> anyhow::Result<()> {
    session.run_with_client(async |client, output| {
        let uploads = match site {
            Some(site) => client.list_site_uploads(&site, PageQuery { from: None, limit: Some(limit) }).await?,
            None => client.list_round_uploads(round.expect("clap requires a site or a round")).await?,
        };
        let rows = uploads.iter().map(|upload| {
            [
                upload.receipt.site.to_string(),
                upload.receipt.round.to_string(),
                format_time(upload.receipt.received_at_ms),
                format!("{:.12}", upload.receipt.hash),
                format_variant(upload.status),
                format_option(upload.version),
                format_reason(upload.reason, upload.detail.as_ref()),
            ]
        });
        let header = ["site", "round", "received", "hash", "status", "version", "reason"];
        output.print_result(&uploads, || format_table(header, rows))
    })
}

#[cfg(test)]
mod tests {
    use pessimist_ledger::Manifest;

    use super::*;

    #[test]
    fn copy_names_its_source_instead_of_the_run_of_that_source() {
        let list_cells = |source_version| {
            let manifest = Manifest { version: 9, run: 1, source_version, ..Manifest::default() };
            let table = format_versions(&[Version { hash: manifest.task_hash, manifest }]);
            table.lines().nth(1).unwrap().split_whitespace().map(String::from).collect::<Vec<_>>()
        };
        assert_eq!(list_cells(None)[..3], ["9", "initial", "1"]);
        assert_eq!(list_cells(Some(4))[..5], ["9", "copy", "of", "4", "-"]);
    }
}
