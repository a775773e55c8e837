//! The sites of a task directory: a log and an optional config for each, in `sites/`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pessimist_import::strip_log_extensions;
use pessimist_site_store::SiteConfig;
use pessimist_types::SiteId;

#[derive(Debug)]
pub struct SiteLog {
    pub path: PathBuf,
    /// The file `<site_id>.toml` beside the log, or the default if there is none.
    pub config: SiteConfig,
}

impl SiteLog {
    /// Returns the config's `logs` if they include the site's own log. Otherwise they belong to another machine or site.
    pub fn list_paths(&self) -> Vec<PathBuf> {
        let own_path = self.path.canonicalize().unwrap_or_default();
        let is_own = |path: &PathBuf| path.canonicalize().is_ok_and(|path| path == own_path);
        if self.config.logs.iter().any(is_own) { self.config.logs.clone() } else { vec![self.path.clone()] }
    }
}

/// Returns the site ID in the name of a log file or a directory of logs.
fn find_site_name(name: &str, is_directory: bool) -> Option<&str> {
    // A .txt file among the sites is more likely a note than a site.
    strip_log_extensions(name).filter(|_| !name.to_ascii_lowercase().ends_with(".txt")).or(is_directory.then_some(name))
}

/// Returns whether `directory` has a log file of the site `site_name`, or of any site without one.
fn has_log_file(directory: &Path, site_name: Option<&str>) -> Result<bool> {
    let mut entries =
        fs::read_dir(directory).with_context(|| format!("cannot read {}", directory.display()))?.flatten();
    Ok(entries.any(|entry| {
        let name = entry.file_name();
        find_site_name(&name.to_string_lossy(), false).is_some_and(|stem| site_name.is_none_or(|site| site == stem))
    }))
}

/// Prints a warning for each entry of `sites/` that belongs to no site.
pub fn list_site_logs(task_directory: &Path) -> Result<BTreeMap<SiteId, SiteLog>> {
    let directory = &task_directory.join("sites");
    let get_config_path = |site: &SiteId| directory.join(format!("{site}.toml"));
    let (mut site_logs, mut other_paths) = (BTreeMap::new(), Vec::new());
    for entry in fs::read_dir(directory).with_context(|| format!("cannot read {}", directory.display()))? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        // File managers and spreadsheets leave metadata and lock files with these prefixes.
        if name.starts_with('.') || name.starts_with("~$") {
            continue;
        }
        // `local DIR --output DIR` keeps each site's policy in a directory beside the site's log file.
        if path.is_dir() && has_log_file(directory, Some(&name))? && !has_log_file(&path, None)? {
            continue;
        }
        // Without its config, a directory is more likely an archive of other sites' logs.
        let is_site_directory = path.is_dir() && directory.join(format!("{name}.toml")).exists();
        let Some(stem) = find_site_name(&name, is_site_directory) else {
            other_paths.push(path);
            continue;
        };
        let site: SiteId = stem.parse().with_context(|| format!("the name of {} is not a site ID", path.display()))?;
        let config_path = get_config_path(&site);
        let config = if config_path.exists() { SiteConfig::load_partial(&config_path)? } else { SiteConfig::default() };
        let log = SiteLog { config, path: path.clone() };
        if !log.config.logs.is_empty() && log.list_paths() != log.config.logs {
            eprintln!("warning: ignoring `logs` in {}, which does not list {}", config_path.display(), path.display());
        }
        if let Some(other_log) = site_logs.insert(site.clone(), log) {
            bail!("site {site} has two logs, {} and {}; remove one", other_log.path.display(), path.display());
        }
    }
    let config_paths: BTreeSet<PathBuf> = site_logs.keys().map(get_config_path).collect();
    let suffixes = ".parquet, .csv, .csv.gz, .zip or .xlsx";
    for path in other_paths.iter().filter(|path| !config_paths.contains(*path)) {
        eprintln!(
            "warning: ignoring {}, which is not a log ({suffixes}), a log's .toml or a directory with its own .toml",
            path.display()
        );
    }
    ensure!(!site_logs.is_empty(), "{} has no log ({suffixes})", directory.display());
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
        let site_ids =
            list_site_ids(&["b.parquet", "b.toml", "a.CSV", "._a.csv", "~$a.csv", "notes.txt", "c.1.csv.gz"]).unwrap();
        assert_eq!(site_ids, ["a", "b", "c.1"]);
    }

    #[test]
    fn config_adds_logs_only_to_its_own_site() {
        let directory = tempfile::tempdir().unwrap();
        let sites = directory.path().join("sites");
        fs::create_dir(&sites).unwrap();
        for name in ["a", "b"] {
            fs::write(sites.join(format!("{name}.csv")), "").unwrap();
            fs::write(sites.join(format!("{name}.toml")), "logs = ['a.csv', '../remote.csv']").unwrap();
        }
        let paths: Vec<_> = list_site_logs(directory.path()).unwrap().values().map(SiteLog::list_paths).collect();
        assert_eq!(paths, [vec![sites.join("a.csv"), sites.join("../remote.csv")], vec![sites.join("b.csv")]]);
    }

    #[test]
    fn directory_beside_a_log_file_is_a_second_log_only_if_it_holds_one() {
        let directory = tempfile::tempdir().unwrap();
        let sites = directory.path().join("sites");
        fs::create_dir_all(sites.join("a")).unwrap();
        for name in ["a.csv", "a.toml", "a/policy.onnx"] {
            fs::write(sites.join(name), "").unwrap();
        }
        let paths: Vec<_> = list_site_logs(directory.path()).unwrap().into_values().map(|log| log.path).collect();
        assert_eq!(paths, [sites.join("a.csv")]);
        fs::write(sites.join("a/2024.csv"), "").unwrap();
        assert!(list_site_logs(directory.path()).unwrap_err().to_string().contains("site a has two logs"));
    }

    #[test]
    fn ambiguous_and_empty_directories_are_refused() {
        assert!(list_site_ids(&["a.csv", "a.parquet"]).unwrap_err().to_string().contains("site a has two logs"));
        assert!(list_site_ids(&[]).unwrap_err().to_string().contains("has no log"));
    }
}
