//! Commands that back up a cluster or a site, and restore a site.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use pessimist_agent::backup as site_backup;
use pessimist_coordinator::{CoordinatorConfig, create_backup};

use crate::administration::run_to_completion;
use crate::output::{Output, format_time};

const SECRECY_ADVICE: &str = "It holds private keys, so keep it secret.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy the running cluster, or a site, into a directory; only a cluster's copy is encrypted
    Backup {
        /// A new directory, or that of an earlier backup to update
        #[arg(value_parser = parse_local_path)]
        directory: PathBuf,
        #[command(flatten)]
        machine: Machine,
    },
    /// Restore a site on a new PC; `recover` restores a cluster
    Restore {
        /// The directory that `pessimist backup` wrote
        #[arg(value_parser = parse_local_path)]
        directory: PathBuf,
        #[command(flatten)]
        machine: Machine,
    },
}

#[derive(clap::Args)]
pub struct Machine {
    /// A site.toml or, for backup, a replica's coordinator.toml
    #[arg(long)]
    config: PathBuf,
    #[command(flatten)]
    output: Output,
}

/// A URL would otherwise become a directory such as `s3:` on this machine's own disk.
fn parse_local_path(text: &str) -> anyhow::Result<PathBuf> {
    ensure!(!text.contains("://"), "it is a URL; use a directory, on which other storage may be mounted");
    Ok(text.into())
}

pub fn describe_versions(latest_version: Option<u64>) -> String {
    latest_version.map_or("a ledger without versions".into(), |version| format!("the ledger up to version {version}"))
}

/// An invalid site.toml must get the errors of a site's configuration, so only a node's keys decide.
/// Returns `None` if `path` is not a TOML file, as on a site's new PC.
fn is_site_config(path: &Path) -> Option<bool> {
    let table: toml::Table = toml::from_str(&pessimist_task::read_text_file(path).ok()?).ok()?;
    Some(!table.contains_key("nodes") && !table.contains_key("raft_listen_address"))
}

fn is_cluster_backup(directory: &Path) -> bool {
    directory.join("blobs").exists()
}

fn describe_omitted_paths(header: &site_backup::BackupHeader) -> String {
    let describe_path =
        |path: &PathBuf| format!("\nThe backup omits {}, which is outside the directory of site.toml.", path.display());
    header.omitted_paths.iter().map(describe_path).collect()
}

fn back_up_site(directory: &Path, Machine { config, output }: &Machine) -> anyhow::Result<()> {
    // A scheduled backup that already shares the directory must go on.
    ensure!(
        !is_cluster_backup(directory) || site_backup::is_site_backup(directory),
        "{} holds a cluster's backup, and a site's has an unencrypted private key; back up to another directory",
        directory.display()
    );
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
            Command::Restore { directory, machine } => {
                ensure!(
                    site_backup::is_site_backup(&directory) && is_site_config(&machine.config) != Some(false),
                    "{} is not the backup of a site, or --config is a replica's; `pessimist recover` restores a cluster",
                    directory.display()
                );
                // Release 0.3.0 restored a cluster with this command, so only the conventional name selects the site.
                ensure!(
                    machine.config.exists() || machine.config.ends_with("site.toml") || !is_cluster_backup(&directory),
                    "{} does not exist, and {} also holds a cluster's backup; run `pessimist recover`, or set --config \
                     to a file named site.toml",
                    machine.config.display(),
                    directory.display()
                );
                restore_site(&directory, &machine)
            }
            Command::Backup { directory, machine } => {
                let summary = create_backup(&CoordinatorConfig::load_file(&machine.config)?, &directory).await?;
                let (versions, model_count) = (describe_versions(summary.latest_version), summary.model_count);
                let advice = match summary.is_encrypted {
                    true => "Only the cluster's `root` directory can decrypt it.",
                    false => {
                        "It holds private keys unencrypted until `pessimist cluster rotate-authority` creates a root."
                    }
                };
                let format_text =
                    || format!("Saved {versions} and {model_count} models in {}. {advice}", directory.display());
                machine.output.print_result(&summary, format_text)?;
                for hash in &summary.lost_models {
                    tracing::warn!(%hash, "the backup omits this model, which was lost in a recovery");
                }
                let missing_count = summary.missing_models.len() - summary.lost_models.len();
                ensure!(
                    missing_count == 0,
                    "no replica supplied {missing_count} models; repeat the backup when all run and no recovery is in progress"
                );
                let missing_count = summary.missing_history_files.len();
                ensure!(
                    missing_count == 0,
                    "no replica supplied {missing_count} history files, so the backup lacks their rounds' uploads"
                );
                Ok(())
            }
        }
    })
}
