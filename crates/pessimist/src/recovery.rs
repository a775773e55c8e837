//! Commands that back up, restore and repair a cluster or a site.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use pessimist_coordinator::{ClusterBackup, CoordinatorConfig, create_backup, override_quorum, restore_backup};
use pessimist_site::backup as site_backup;
use serde_json::json;

use crate::operator::{Connection, run_to_completion};
use crate::output::{Output, format_time};

const SECRECY_ADVICE: &str = "It holds private keys, so keep it secret.";
const NEXT_STEPS: &str = "Start all replicas. Runs resume when the sites have returned newer versions; see `pessimist status`. \
     Releases are then held until `pessimist releases resume`.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy the running cluster, or a site, into a directory; the copy holds private keys
    Backup {
        /// A new directory, or that of an earlier backup to update
        directory: PathBuf,
        #[command(flatten)]
        machine: Machine,
    },
    /// Restore a site on a new PC, or the cluster on one replica while all are stopped
    Restore {
        /// The directory that `pessimist backup` wrote, or a replica's `consensus.replaced-*`
        directory: PathBuf,
        #[command(flatten)]
        machine: Machine,
    },
    /// Continue from one stopped replica's disk after a majority is lost for good; recent uploads may be lost
    OverrideQuorum(Machine),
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
pub struct Machine {
    /// A replica's coordinator.toml or, for backup and restore, a site.toml
    #[arg(long)]
    config: PathBuf,
    #[command(flatten)]
    output: Output,
}

fn describe_versions(latest_version: Option<u64>) -> String {
    latest_version.map_or("a ledger without versions".into(), |version| format!("the ledger up to version {version}"))
}

/// An invalid site.toml must get the errors of a site's configuration, so only a node's keys decide.
/// Returns `None` if `path` is not a TOML file, as on a site's new PC.
fn is_site_config(path: &Path) -> Option<bool> {
    let table: toml::Table = toml::from_str(&pessimist_task::read_text_file(path).ok()?).ok()?;
    Some(!table.contains_key("nodes") && !table.contains_key("raft_listen_address"))
}

fn describe_omitted_paths(header: &site_backup::BackupHeader) -> String {
    let describe_path =
        |path: &PathBuf| format!("\nThe backup omits {}, which is outside the directory of site.toml.", path.display());
    header.omitted_paths.iter().map(describe_path).collect()
}

fn back_up_site(directory: &Path, Machine { config, output }: &Machine) -> anyhow::Result<()> {
    let header = site_backup::create_backup(config, directory)?;
    output.print_result(&header, || {
        format!(
            "Saved site {} in {}. {SECRECY_ADVICE}{}",
            header.site,
            directory.display(),
            describe_omitted_paths(&header)
        )
    })
}

fn restore_site(directory: &Path, Machine { config, output }: &Machine) -> anyhow::Result<()> {
    let header = site_backup::restore_backup(config, directory)?;
    output.print_result(&header, || {
        format!(
            "Restored site {} as of {}. Repeat any later `pessimist policy hold` or `withdraw`, and keep the old PC off.{}",
            header.site,
            format_time(header.created_at_ms),
            describe_omitted_paths(&header)
        )
    })
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    run_to_completion(async {
        match command {
            Command::Backup { directory, machine } if is_site_config(&machine.config) == Some(true) => {
                back_up_site(&directory, &machine)
            }
            // `directory` can hold backups of both kinds.
            Command::Restore { directory, machine }
                if is_site_config(&machine.config).unwrap_or_else(|| site_backup::is_site_backup(&directory)) =>
            {
                ensure!(site_backup::is_site_backup(&directory), "{} is not the backup of a site", directory.display());
                // A replica's config may be absent or mistyped, so only the conventional name selects the site.
                ensure!(
                    machine.config.exists()
                        || machine.config.ends_with("site.toml")
                        || ClusterBackup::load_authority(&directory).is_err(),
                    "{} does not exist, and {} holds the backups of a cluster and of a site; set --config to a \
                     replica's existing config, or to a file named site.toml",
                    machine.config.display(),
                    directory.display()
                );
                restore_site(&directory, &machine)
            }
            Command::Backup { directory, machine } => {
                let summary = create_backup(&CoordinatorConfig::load_file(&machine.config)?, &directory).await?;
                let (versions, model_count) = (describe_versions(summary.latest_version), summary.model_count);
                let format_text = || {
                    format!("Saved {versions} and {model_count} models in {}. {SECRECY_ADVICE}", directory.display())
                };
                machine.output.print_result(&summary, format_text)?;
                for hash in &summary.lost_models {
                    tracing::warn!(%hash, "the backup omits this model, which was lost in a restore");
                }
                let missing_count = summary.missing_models.len() - summary.lost_models.len();
                ensure!(
                    missing_count == 0,
                    "no replica supplied {missing_count} models; repeat the backup when all run and no restore is in \
                     progress, or copy the models from `blobs/versions` of an earlier backup to a replica's"
                );
                ClusterBackup::load_authority(&directory).map(drop)
            }
            Command::Restore { directory, machine } => {
                let summary = restore_backup(&CoordinatorConfig::load_file(&machine.config)?, &directory).await?;
                for hash in &summary.missing_models {
                    tracing::warn!(%hash, "the backup has no valid copy of this model; another replica may have one");
                }
                let versions = describe_versions(summary.latest_version);
                let format_text = || format!("Restored {versions} as epoch {}.\n{NEXT_STEPS}", summary.epoch);
                machine.output.print_result(&summary, format_text)
            }
            Command::OverrideQuorum(machine) => {
                let epoch = override_quorum(&CoordinatorConfig::load_file(&machine.config)?).await?;
                machine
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
