//! Commands that read a plant's log.

mod advice_encoding;
mod advise;
mod check_log;

use std::path::Path;

use pessimist_site::SiteConfig;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Report what import keeps and drops from a log, and why
    CheckLog(check_log::Arguments),
    /// Recommend setpoints for a plant's log, or for live observations on standard input
    Advise(advise::Arguments),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::CheckLog(arguments) => check_log::check_log(&arguments),
        Command::Advise(arguments) => advise::advise_plant(&arguments),
    }
}

fn load_site_config(path: Option<&Path>) -> anyhow::Result<SiteConfig> {
    path.map_or_else(|| Ok(SiteConfig::default()), SiteConfig::load_partial)
}
