//! The sites of a task directory: a log and an optional config for each, in `sites/`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pessimist_ledger::SiteId;
use pessimist_task::LogFormat;

use crate::SiteConfig;

#[derive(Debug)]
pub struct SiteLog {
    pub path: PathBuf,
    /// The `[format]` table of the config beside the log, or the default if there is no such file.
    pub format: LogFormat,
}

fn get_config_path(log_path: &Path) -> PathBuf {
    log_path.with_extension("toml")
}

fn load_log_format(log_path: &Path) -> Result<LogFormat> {
    let path = get_config_path(log_path);
    Ok(if path.exists() { SiteConfig::load_partial(&path)?.format } else { LogFormat::default() })
}

/// Prints a warning for each file in `sites/` that belongs to no site.
pub fn list_site_logs(task_directory: &Path) -> Result<BTreeMap<SiteId, SiteLog>> {
    let directory = &task_directory.join("sites");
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
        let log = SiteLog { format: load_log_format(&path)?, path: path.clone() };
        if let Some(other_log) = site_logs.insert(site.clone(), log) {
            bail!("site {site} has two logs, {} and {}; remove one", other_log.path.display(), path.display());
        }
    }
    let config_paths: BTreeSet<PathBuf> = site_logs.values().map(|log| get_config_path(&log.path)).collect();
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
        fs::create_dir(directory.path().join("sites"))?;
        for name in file_names {
            fs::write(directory.path().join("sites").join(name), "")?;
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
