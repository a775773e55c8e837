//! `pessimist archive`.

use std::time::{Duration, Instant};

use anyhow::bail;
use pessimist_archive::Location;
use pessimist_protocol::Client;
use pessimist_protocol::wire::{ArchiveHealth, NodeProblemKind};
use pessimist_report::{NodeReport, inspect_nodes};
use serde_json::json;

use crate::output::Output;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// `attach` fails if a node cannot use the archive for this long.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Attach an archive, and wait until it has the whole history
    Attach {
        /// s3://BUCKET/PREFIX?endpoint=URL&region=REGION, or file:///DIRECTORY that every node has mounted
        #[arg(value_name = "URL")]
        location: Location,
    },
    /// Stop using the archive; its objects stay
    Detach,
}

pub async fn run_command(command: Command, client: &Client, output: Output) -> anyhow::Result<()> {
    let archive = match command {
        Command::Attach { location } => {
            client.attach_archive(&location.to_string()).await?;
            Some(wait_until_current(client).await?)
        }
        Command::Detach => client.detach_archive().await.map(|()| None)?,
    };
    output.print_result(&json!({"archive": archive}), || describe_archive(archive.as_ref()))
}

async fn wait_until_current(client: &Client) -> anyhow::Result<ArchiveHealth> {
    let mut working_at = Instant::now();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let reports = inspect_nodes(client, client.get_status().await.ok().as_ref()).await?;
        let failure = reports.iter().filter_map(|report| report.health.as_ref()).find_map(|health| {
            let problem = health.problems.iter().find(|problem| problem.kind == NodeProblemKind::ArchiveFailing)?;
            Some(format!("{} {}", health.name, problem.message))
        });
        match (find_archive(&reports), failure) {
            (Some(archive), None) if archive.is_current => return Ok(archive),
            (Some(_), None) => working_at = Instant::now(),
            _ if working_at.elapsed() < FAILURE_TIMEOUT => {}
            (_, Some(failure)) => bail!("the archive is attached, but {failure}"),
            (None, None) => bail!("no node reports an archive; see `pessimist status`"),
        }
    }
}

/// Returns the view of the node with the most recent ledger.
pub fn find_archive(reports: &[NodeReport]) -> Option<ArchiveHealth> {
    let healths = reports.iter().filter_map(|report| report.health.as_ref());
    healths.max_by_key(|health| health.applied_index)?.archive.clone()
}

pub fn describe_archive(archive: Option<&ArchiveHealth>) -> String {
    match archive {
        Some(ArchiveHealth { url, is_current: true }) => format!("The archive {url} has every confirmed change."),
        Some(ArchiveHealth { url, .. }) => {
            format!("The archive {url} is behind. Only the replicas have the latest changes.")
        }
        None => "No archive is attached.".into(),
    }
}
