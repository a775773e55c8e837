//! Commands that read a plant's log.

mod check_log;
mod init;

use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};

use anyhow::Context;
use pessimist_files::write_atomically;
use pessimist_import::{import_log, insert_constants};
use pessimist_site_store::SiteConfig;
use pessimist_task::{Task, read_text_file};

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

/// Returns `paths`, or if it is empty the config's logs.
fn select_log_paths(paths: &[PathBuf], site: &SiteConfig) -> Vec<PathBuf> {
    if paths.is_empty() { site.list_log_paths() } else { paths.into() }
}

/// Writes the constants that the log gives into the config. Returns false if it gives none.
fn write_estimated_constants(task: &Task, config_path: &Path, log_paths: &[PathBuf]) -> anyhow::Result<bool> {
    // `check-log` reports what is wrong with the config or the log.
    let Ok(site) = SiteConfig::load_partial(config_path) else { return Ok(false) };
    let constants = match import_log(task, &select_log_paths(log_paths, &site), &site.get_plant()) {
        Ok((_, report)) => report.estimated_constants,
        Err(error) => error.report.unwrap_or_default().estimated_constants,
    };
    if constants.is_empty() {
        return Ok(false);
    }
    update_config(config_path, |text| Ok(insert_constants(text, &constants)?))?;
    Ok(true)
}

fn update_config(config_path: &Path, edit_text: impl Fn(&str) -> anyhow::Result<String>) -> anyhow::Result<()> {
    let replace_config = || -> anyhow::Result<()> {
        let path = config_path.canonicalize()?;
        let (text, metadata) = (edit_text(&read_text_file(&path)?)?, path.metadata()?);
        write_atomically(&path, text.as_bytes(), metadata.mode())?;
        // Root must leave the file to the agent's account. Other users cannot change its owner.
        let _ = chown(&path, Some(metadata.uid()), Some(metadata.gid()));
        Ok(())
    };
    replace_config().with_context(|| format!("cannot update {}", config_path.display()))
}
