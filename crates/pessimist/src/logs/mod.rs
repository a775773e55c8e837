//! Commands that read a plant's log.

mod check_log;
mod init;

use std::path::Path;

use pessimist_site::SiteConfig;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Draft a task and a site's config from a historian's export
    Init(init::Arguments),
    /// Report what import keeps and drops from a log, and why
    CheckLog(check_log::Arguments),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init(arguments) => init::draft_configuration(&arguments),
        Command::CheckLog(arguments) => check_log::check_log(&arguments),
    }
}

pub fn load_site_config(path: Option<&Path>) -> anyhow::Result<SiteConfig> {
    path.map_or_else(|| Ok(SiteConfig::default()), SiteConfig::load_partial)
}
