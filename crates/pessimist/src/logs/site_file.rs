//! The parts of a site's config that the log commands use. The agent reads the same file.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use pessimist_task::{Limits, LogFormat, read_text_file};
use serde::Deserialize;

/// Keys that only the agent uses.
const AGENT_KEYS: [&str; 3] = ["credentials_directory", "proxy", "replica_addresses"];

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct SiteFile {
    pub data_directory: Option<PathBuf>,
    pub logs: Vec<PathBuf>,
    pub format: LogFormat,
    pub limits: Limits,
}

impl SiteFile {
    /// Resolves relative paths against the file's directory. Without a `path`, returns the defaults.
    pub fn load(path: Option<&Path>) -> anyhow::Result<Self> {
        let Some(path) = path else { return Ok(Self::default()) };
        let mut site = Self::parse_file(path).with_context(|| format!("cannot use site config {}", path.display()))?;
        let directory = path.parent().unwrap_or(path);
        site.logs.iter_mut().chain(&mut site.data_directory).for_each(|path| *path = directory.join(&path));
        Ok(site)
    }

    fn parse_file(path: &Path) -> anyhow::Result<Self> {
        let text = read_text_file(path)?;
        // A misspelt [limits] table must not silently remove the plant's limits.
        let known_keys = [&["data_directory", "logs", "format", "limits"][..], &AGENT_KEYS].concat();
        if let Some(key) = text.parse::<toml::Table>()?.keys().find(|key| !known_keys.contains(&key.as_str())) {
            bail!("the key {key:?} is unknown; the top-level keys are {known_keys:?}");
        }
        Ok(toml::from_str(&text)?)
    }
}
