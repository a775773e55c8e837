//! The command that connects a site policy to a plant.

use std::path::PathBuf;

use pessimist_control::{ControlInputs, run_control};
use pessimist_protocol::runtime::listen_for_termination;
use pessimist_site::{POLICY_FILE, SiteConfig};
use pessimist_task::Task;

use crate::operator::run_to_completion;

#[derive(clap::Args)]
pub struct Arguments {
    /// The site's site.toml, with a [control] table
    #[arg(long)]
    config: PathBuf,
    /// The task file [default: the one that the agent installed]
    #[arg(long)]
    task: Option<PathBuf>,
    /// The policy file, which is reloaded when it changes [default: the one that the agent installs]
    #[arg(long)]
    policy: Option<PathBuf>,
}

pub fn run_command(Arguments { config, task, policy }: Arguments) -> anyhow::Result<()> {
    let site = SiteConfig::load_partial(&config)?;
    let released_directory = site.get_released_directory();
    let inputs = ControlInputs {
        task: &Task::load_file(task.unwrap_or(released_directory.join("task.toml")))?,
        site: &site,
        config_path: &config,
        policy_path: &policy.unwrap_or(released_directory.join(POLICY_FILE)),
    };
    run_to_completion(async { run_control(&inputs, &listen_for_termination()?).await })
}
