//! Commands that run a coordinator node.

use std::path::PathBuf;

use pessimist_coordinator::{CoordinatorConfig, configure_allocator, run_coordinator};
use pessimist_protocol::runtime::listen_for_termination;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a replica or a worker until SIGTERM or Ctrl-C
    Coordinator {
        /// The node's TOML configuration
        #[arg(long)]
        config: PathBuf,
        /// Create the cluster if none of the configured nodes has ever been in one
        #[arg(long)]
        bootstrap: bool,
        /// Confirm that no other replica has joined this one; a cluster of one replica needs this after a reboot
        #[arg(long)]
        sole_replica: bool,
        /// Confirm that the caller runs all replicas, and never two under one name
        #[arg(long, hide = true)]
        unique_names: bool,
        /// Accept runs with a baseline's merge method or an ablation switch
        #[arg(long, hide = true)]
        allow_research_settings: bool,
        /// Fail every request to an archive, which may belong to the cluster that this one is a copy of
        #[arg(long, hide = true)]
        forbid_archive: bool,
    },
}

pub fn run_command(
    Command::Coordinator { config, bootstrap, sole_replica, unique_names, allow_research_settings, forbid_archive }: Command,
) -> anyhow::Result<()> {
    let config = CoordinatorConfig {
        is_sole_replica: sole_replica,
        has_unique_names: unique_names,
        allows_research_settings: allow_research_settings,
        ..CoordinatorConfig::load_file(&config)?
    };
    if forbid_archive {
        pessimist_archive::forbid_archives();
    }
    configure_allocator();
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime
        .block_on(async { run_coordinator(config, bootstrap, listen_for_termination()?.cancelled_owned()).await });
    // A merge or a reference command may still be running. The next leader repeats it.
    runtime.shutdown_background();
    result
}
