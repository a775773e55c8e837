//! site.toml.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pessimist_task::{Limits, LogFormat, read_text_file};
use serde::{Deserialize, Serialize};

/// Settings of one site. Its ID is the name in its certificate.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteConfig {
    pub credentials_directory: PathBuf,
    /// Holds the history, the outbox, the learner's state and the released policy.
    pub data_directory: PathBuf,
    /// Log files, or directories of them. They are read again for every run.
    pub logs: Vec<PathBuf>,
    /// `http://[user:password@]host:port`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proxy: Option<String>,
    /// Fixed `host:port` addresses, for a site that cannot use those that the cluster announces.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replica_addresses: Option<Vec<String>>,
    #[serde(default)]
    pub format: LogFormat,
    /// Read by `pessimist advise`.
    #[serde(default)]
    pub limits: Limits,
}

impl SiteConfig {
    pub fn new(credentials_directory: PathBuf, data_directory: PathBuf, logs: Vec<PathBuf>) -> Self {
        Self {
            credentials_directory,
            data_directory,
            logs,
            proxy: None,
            replica_addresses: None,
            format: LogFormat::default(),
            limits: Limits::default(),
        }
    }

    /// Reads `path`, and resolves relative paths against its directory.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut config: Self = toml::from_str(&text).with_context(|| format!("invalid {}", path.display()))?;
        ensure!(!config.logs.is_empty(), "`logs` in {} is empty; list the log files", path.display());
        ensure!(
            config.replica_addresses.as_ref().is_none_or(|addresses| !addresses.is_empty()),
            "`replica_addresses` in {} is empty; list the replicas or remove the key",
            path.display()
        );
        let base_directory = path.parent().unwrap_or(Path::new(""));
        for path in config.logs.iter_mut().chain([&mut config.credentials_directory, &mut config.data_directory]) {
            *path = base_directory.join(&*path);
        }
        Ok(config)
    }
}
