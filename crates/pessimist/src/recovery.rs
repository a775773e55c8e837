//! Commands that back up, restore and repair a cluster.

use std::path::PathBuf;

use anyhow::ensure;
use pessimist_coordinator::{CoordinatorConfig, create_backup, override_quorum, restore_backup};
use serde_json::json;

use crate::operator::{Connection, run_to_completion};
use crate::output::Output;

const NEXT_STEPS: &str = "Start all replicas. Runs resume when the sites have handed back newer versions; see `pessimist status`. \
     Releases are then held until `pessimist releases resume`.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy the ledger and all versions of the running cluster into a directory
    Backup {
        /// A new directory, or that of an earlier backup to update
        directory: PathBuf,
        #[command(flatten)]
        replica: Replica,
    },
    /// Replace the cluster's state with a backup; run it on one replica while all are stopped
    Restore {
        /// The directory that `pessimist backup` wrote
        directory: PathBuf,
        #[command(flatten)]
        replica: Replica,
    },
    /// Continue from one stopped replica's disk after a majority is lost for good; recent uploads may be lost
    OverrideQuorum(Replica),
    /// End a restore or an override that waits for sites
    FinishRestore {
        /// Do not wait for silent sites, and skip every version number that they may have seen
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        connection: Connection,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(clap::Args)]
pub struct Replica {
    /// The replica's TOML configuration
    #[arg(long)]
    config: PathBuf,
    #[command(flatten)]
    output: Output,
}

fn describe_versions(latest_version: Option<u64>) -> String {
    latest_version.map_or("a ledger without versions".into(), |version| format!("the ledger up to version {version}"))
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    run_to_completion(async {
        match command {
            Command::Backup { directory, replica } => {
                let summary = create_backup(&CoordinatorConfig::load_file(&replica.config)?, &directory).await?;
                let (versions, directory) = (describe_versions(summary.latest_version), directory.display());
                let format_text = || format!("Saved {versions} and {} models in {directory}.", summary.model_count);
                replica.output.print_result(&summary, format_text)?;
                let missing_count = summary.missing_models.len();
                ensure!(
                    missing_count == 0,
                    "no replica supplied {missing_count} models; repeat the backup when all run"
                );
                Ok(())
            }
            Command::Restore { directory, replica } => {
                let summary = restore_backup(&CoordinatorConfig::load_file(&replica.config)?, &directory).await?;
                for hash in &summary.missing_models {
                    tracing::warn!(%hash, "the backup has no valid copy of this model; another replica may have one");
                }
                let versions = describe_versions(summary.latest_version);
                let format_text = || format!("Restored {versions} as epoch {}.\n{NEXT_STEPS}", summary.epoch);
                replica.output.print_result(&summary, format_text)
            }
            Command::OverrideQuorum(replica) => {
                let epoch = override_quorum(&CoordinatorConfig::load_file(&replica.config)?).await?;
                replica
                    .output
                    .print_result(&json!({"epoch": epoch}), || format!("Started epoch {epoch}.\n{NEXT_STEPS}"))
            }
            Command::FinishRestore { force, connection, output } => {
                connection.create_client().await?.finish_restore(force).await?;
                output.print_result(&json!({"is_restoring": false}), || "No restore is in progress now.".into())
            }
        }
    })
}
