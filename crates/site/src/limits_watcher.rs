//! Follows the `[limits]` of a config that is edited while advice runs.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pessimist_task::read_text_file;

use crate::SiteConfig;

pub struct LimitsWatcher {
    /// `None` without a config, and for a pipe, which can be read only once.
    path: Option<PathBuf>,
    /// The config of the process's start, with the limits in force.
    site: SiteConfig,
    /// The file's text at the latest check, or why it was unreadable.
    text: Option<Result<String, String>>,
    error: Option<String>,
}

impl LimitsWatcher {
    /// `site` was loaded from `path`.
    pub fn new(path: Option<&Path>, site: &SiteConfig) -> Self {
        Self { path: path.filter(|path| path.is_file()).map(Into::into), site: site.clone(), text: None, error: None }
    }

    /// If the file's limits have changed, returns what `apply_limits` gives for the initial config with those limits.
    pub fn reload_limits<T>(&mut self, apply_limits: impl FnOnce(&SiteConfig) -> anyhow::Result<T>) -> Option<T> {
        let path = self.path.clone()?;
        let text = match read_text_file(&path) {
            // Some editors rename the old file before they write the new one.
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            result => result.map_err(|error| error.to_string()),
        };
        if self.text.as_ref() == Some(&text) {
            return None;
        }
        self.text = Some(text.clone());
        let result = text.map_err(anyhow::Error::msg).and_then(|text| self.apply_text(&text, apply_limits));
        let result = result.with_context(|| format!("cannot apply the limits in {}", path.display()));
        self.error = result.as_ref().err().map(|error| format!("{error:#}").lines().collect::<Vec<_>>().join(" "));
        result.ok()?
    }

    fn apply_text<T>(
        &mut self,
        text: &str,
        apply_limits: impl FnOnce(&SiteConfig) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<T>> {
        let SiteConfig { limits, format, .. } = toml::from_str(text)?;
        if limits == self.site.limits {
            return Ok(None);
        }
        // A write in place starts by truncating the file, and can fail there.
        ensure!(!text.is_empty(), "the file is empty");
        ensure!(format == self.site.format, "[format], which gives their units, has changed too; restart this process");
        let site = SiteConfig { limits, ..self.site.clone() };
        let result = apply_limits(&site)?;
        self.site = site;
        Ok(Some(result))
    }

    /// Says why the limits in force may differ from the file's. No setpoint may be given meanwhile.
    pub fn get_error(&self) -> Option<String> {
        self.error.clone()
    }
}
