//! Commands that apply a policy at a plant, and measure what it saves.

mod advise;
mod encoding;
mod live;
mod savings;

use std::path::PathBuf;

use anyhow::ensure;
use pessimist_control::PlantFiles;
use pessimist_site_store::SiteConfig;
use pessimist_task::Task;

use crate::logs::load_site_config;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Recommend setpoints for a plant's log, or for live observations on standard input
    Advise(advise::Arguments),
    /// Report the saving that a plant's trial measured, or without a plant those of the alliance
    Savings(savings::Arguments),
}

#[derive(clap::Args)]
struct PlantArguments {
    /// Log files, or directories of them [default: the config's logs]
    #[arg(value_name = "LOG")]
    logs: Vec<PathBuf>,
    /// The site's config, with its [format], [limits] and [trial]
    #[arg(long, value_name = "SITE.toml")]
    config: Option<PathBuf>,
    /// The policy [default: the released policy that the site's agent keeps]
    #[arg(long, value_name = "POLICY.onnx", requires = "task")]
    policy: Option<PathBuf>,
    /// The task file that --policy was trained for. For the alliance's savings, the name of the cluster's task
    #[arg(long, value_name = "TASK")]
    task: Option<PathBuf>,
}

impl PlantArguments {
    fn load_plant(&self) -> anyhow::Result<PlantFiles> {
        ensure!(self.task.is_none() || self.policy.is_some(), "--task needs --policy");
        let site = load_site_config(self.config.as_deref())?;
        let has_data_directory = !site.data_directory.as_os_str().is_empty();
        let (policy_path, task_path) = match self.policy.clone().zip(self.task.clone()) {
            Some(paths) => paths,
            None => {
                ensure!(has_data_directory, "give --policy and --task, or a --config with a data_directory");
                let directory = site.get_released_directory();
                let task_path = directory.join("task.toml");
                ensure!(task_path.exists(), "the site's agent has not stored a release at {} yet", directory.display());
                (directory.join("policy.onnx"), task_path)
            }
        };
        Ok(PlantFiles { site, task: Task::load_file(&task_path)?, task_path, policy_path })
    }

    fn list_log_paths(&self, site: &SiteConfig) -> Vec<PathBuf> {
        let has_site_logs = !site.data_directory.as_os_str().is_empty() || !site.logs.is_empty();
        if self.logs.is_empty() && has_site_logs { site.list_log_paths() } else { self.logs.clone() }
    }
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Advise(arguments) => advise::advise_plant(&arguments),
        Command::Savings(arguments) => savings::report_savings(&arguments),
    }
}
