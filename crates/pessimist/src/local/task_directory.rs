//! Reads a task directory: task.toml, and a log and an optional config for each site.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pessimist_check::ReferenceCheck;
use pessimist_ledger::SiteId;
use pessimist_site::SiteConfig;
use pessimist_task::{LogFormat, Task};

pub struct TaskDirectory {
    /// Absolute, as are the log paths.
    pub path: PathBuf,
    pub task: Task,
    pub site_logs: BTreeMap<SiteId, PathBuf>,
}

impl TaskDirectory {
    pub fn load(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let task = Task::load(path.join("task.toml"))?;
        ReferenceCheck::from_task(&task, &path)?;
        Ok(Self { site_logs: list_site_logs(&path.join("sites"))?, path, task })
    }
}

fn get_config_path(log_path: &Path) -> PathBuf {
    log_path.with_extension("toml")
}

/// Returns the `[format]` table of the config beside `log_path`, or the default if there is no such file.
pub fn load_log_format(log_path: &Path) -> Result<LogFormat> {
    let path = get_config_path(log_path);
    Ok(if path.exists() { SiteConfig::load_partial(&path)?.format } else { LogFormat::default() })
}

fn list_site_logs(directory: &Path) -> Result<BTreeMap<SiteId, PathBuf>> {
    let (mut site_logs, mut other_paths) = (BTreeMap::new(), Vec::new());
    for entry in fs::read_dir(directory).with_context(|| format!("cannot read {}", directory.display()))? {
        let path = entry?.path();
        let stem = path.file_stem().unwrap_or_default().to_string_lossy();
        let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
        // File managers and spreadsheets leave metadata and lock files with these prefixes.
        if stem.starts_with('.') || stem.starts_with("~$") {
            continue;
        }
        if extension != "parquet" && extension != "csv" {
            other_paths.push(path);
            continue;
        }
        let site: SiteId = stem.parse().with_context(|| format!("the name of {} is not a site ID", path.display()))?;
        if let Some(other_path) = site_logs.insert(site.clone(), path.clone()) {
            bail!("site {site} has two logs, {} and {}; remove one", other_path.display(), path.display());
        }
    }
    let config_paths: BTreeSet<PathBuf> = site_logs.values().map(|log_path| get_config_path(log_path)).collect();
    for path in other_paths.iter().filter(|path| !config_paths.contains(*path)) {
        eprintln!("warning: ignoring {}, which is not a .parquet or .csv log or a log's .toml", path.display());
    }
    ensure!(!site_logs.is_empty(), "{} has no .parquet or .csv file", directory.display());
    Ok(site_logs)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_site_ids(file_names: &[&str]) -> Result<Vec<String>> {
        let directory = tempfile::tempdir()?;
        for name in file_names {
            fs::write(directory.path().join(name), "")?;
        }
        Ok(list_site_logs(directory.path())?.keys().map(SiteId::to_string).collect())
    }

    #[test]
    fn only_log_files_become_sites() {
        let site_ids = list_site_ids(&["b.parquet", "b.toml", "a.CSV", "._a.csv", "~$a.csv", "notes.txt"]).unwrap();
        assert_eq!(site_ids, ["a", "b"]);
    }

    #[test]
    fn ambiguous_and_empty_directories_are_refused() {
        assert!(list_site_ids(&["a.csv", "a.parquet"]).unwrap_err().to_string().contains("site a has two logs"));
        assert!(list_site_ids(&[]).unwrap_err().to_string().contains("no .parquet or .csv file"));
    }
}
