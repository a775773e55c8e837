//! Finds the files below a task's directory that must stay on their machine: logs, a site's state, tokens and keys.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use pessimist_import::strip_log_extensions;
use pessimist_site_store::{HISTORY_FILE, STATE_FILE, SiteConfig};
use pessimist_task::read_text_file;
use toml::{Table, Value};

/// A directory with one of these holds keys: credentials, a cluster directory or backup, or the output of `local`.
const KEY_PATHS: [&str; 5] =
    ["key.pem", "root-key.pem", "ca-key.pem", "authority/ca-key.pem", "state/authority/ca-key.pem"];
const SITE_FILE: &str = "site.toml";
/// A TOML file of any name with one of these keys configures a site or a node.
const CONFIG_KEYS: [&str; 2] = ["credentials_directory", "shared_columns"];
/// The keys of such a file, at any depth, whose values are private paths.
const PATH_KEYS: [&str; 3] = ["logs", "credentials_directory", "password_file"];
/// A `data_directory` with one of these is in use by a site or a node. `init` chooses the name `data`, so one without
/// them can hold a simulator's inputs.
const STATE_NAMES: [&str; 9] =
    [STATE_FILE, HISTORY_FILE, "decisions.bin", "released", "latest", "fetched", "recorded", "consensus", "blobs"];
/// A site can write these into its `data_directory` before any of `STATE_NAMES`.
const RECORD_NAMES: [&str; 4] = ["signals.json", "import.json", "tasks", "control"];
/// The start of every enrolment token: its prefix, and `{"` in base64.
const TOKEN_START: &str = "pessimist-token-1.ey";

/// Resolved paths.
#[derive(Default)]
pub struct PrivatePaths {
    /// Everything beneath these is private.
    roots: BTreeSet<PathBuf>,
    /// A log directory contains the task's directory, so only a file's name shows a log.
    is_inside_logs: bool,
}

impl PrivatePaths {
    /// Follows links. It skips what it cannot read, which the bundle's reader then reports. `command` is the task's.
    pub fn from_directory(directory: &Path, command: &[String]) -> Result<Self> {
        let (mut paths, directory) = (Self::default(), directory.canonicalize()?);
        let words = command.iter().flat_map(|argument| argument.split_whitespace().chain([argument.as_str()]));
        let command_paths: Vec<_> = words.flat_map(|word| directory.join(word).canonicalize()).collect();
        // Each entry of `sites/` names a site's logs or config, whatever it links to.
        let site_entries = fs::read_dir(directory.join("sites")).into_iter().flatten().flatten();
        let site_entries = site_entries.map(|entry| entry.path()).chain([directory.join("sites")]);
        let mut named_paths: Vec<_> =
            site_entries.flat_map(|path| list_linked_paths(&path, &directory, &command_paths)).collect();
        let site_paths = named_paths.clone();
        let (mut unvisited, mut visited) = (vec![directory.clone()], BTreeSet::new());
        let mut linked_logs = Vec::new();
        while let Some(parent) = unvisited.pop() {
            if !visited.insert(parent.clone()) {
                continue;
            }
            let entries: Vec<_> =
                fs::read_dir(&parent).into_iter().flatten().flatten().map(|entry| entry.path()).collect();
            let links =
                entries.iter().filter(|path| path.is_symlink() && path.is_file() && find_log_stem(path).is_some());
            linked_logs.extend(links.flat_map(|path| path.canonicalize()));
            for path in &entries {
                if path.is_dir() && KEY_PATHS.iter().any(|key_path| path.join(key_path).exists()) {
                    named_paths.push(path.clone());
                } else if path.is_dir() {
                    unvisited.extend(path.canonicalize());
                } else if let Some(config) = read_config(path, &site_paths)? {
                    named_paths.push(path.clone());
                    for name in list_named_paths(&config) {
                        named_paths.extend(list_linked_paths(&parent.join(name), &directory, &command_paths));
                    }
                    if let Some(name) = config.get("data_directory").and_then(Value::as_str) {
                        named_paths.extend(list_state_paths(parent.join(name)));
                    }
                    // A config without `logs` uses those with its own name.
                    let is_adjacent_log = |entry: &&PathBuf| {
                        find_log_stem(entry).map(AsRef::as_ref).or(entry.file_name()) == path.file_stem()
                    };
                    for log in entries.iter().filter(|_| !config.contains_key("logs")).filter(is_adjacent_log) {
                        named_paths.extend(list_linked_paths(log, &directory, &command_paths));
                    }
                }
            }
        }
        for path in named_paths.iter().filter_map(|path| path.canonicalize().ok()) {
            if directory.starts_with(&path) {
                paths.is_inside_logs = true;
            } else {
                paths.roots.insert(path);
            }
        }
        if paths.is_inside_logs {
            // A link's name shows a log too, whatever its target's is.
            paths.roots.extend(linked_logs);
        }
        Ok(paths)
    }

    pub fn contains_path(&self, resolved_path: &Path) -> bool {
        resolved_path.ancestors().any(|path| self.roots.contains(path))
            || self.is_inside_logs && resolved_path.is_file() && find_log_stem(resolved_path).is_some()
    }
}

fn find_log_stem(path: &Path) -> Option<&str> {
    strip_log_extensions(path.file_name()?.to_str()?)
}

/// Returns the resolved `path`, and the targets of the links beneath it, since an export can have any name. It omits
/// `task_directory` and its ancestors, and each of `command_paths` that has no name of a log or a config.
fn list_linked_paths(path: &Path, task_directory: &Path, command_paths: &[PathBuf]) -> Vec<PathBuf> {
    let (mut paths, mut unvisited, mut visited) = (Vec::new(), vec![path.to_owned()], BTreeSet::new());
    while let Some(entry) = unvisited.pop() {
        let Ok(resolved_path) = entry.canonicalize() else { continue };
        let is_site_file = |path: &PathBuf| find_log_stem(path).is_some() || path.extension() == Some("toml".as_ref());
        let is_private = match resolved_path.is_dir() {
            true => !task_directory.starts_with(&resolved_path),
            false => !command_paths.contains(&resolved_path) || is_site_file(&entry) || is_site_file(&resolved_path),
        };
        if entry == path || entry.is_symlink() && is_private {
            paths.push(resolved_path.clone());
        }
        if !task_directory.starts_with(&resolved_path) && visited.insert(resolved_path.clone()) {
            let entries = fs::read_dir(resolved_path).into_iter().flatten().flatten();
            unvisited.extend(entries.map(|entry| entry.path()).filter(|path| path.is_symlink() || path.is_dir()));
        }
    }
    paths
}

fn list_state_paths(data_directory: PathBuf) -> Vec<PathBuf> {
    if STATE_NAMES.iter().any(|name| data_directory.join(name).exists()) {
        return vec![data_directory];
    }
    RECORD_NAMES.map(|name| data_directory.join(name)).into()
}

/// Returns `None` unless `path` configures a site or a node. `site_paths` are `sites/` and the targets of its links.
fn read_config(path: &Path, site_paths: &[PathBuf]) -> Result<Option<Table>> {
    if !path.is_file() || path.extension().is_none_or(|extension| extension != "toml") {
        return Ok(None);
    }
    let is_site_file = path.ends_with(SITE_FILE) || site_paths.iter().any(|site_path| path.starts_with(site_path));
    let has_site_keys = |table: &Table| table.contains_key("data_directory") || !list_named_paths(table).is_empty();
    let is_site_config = |table: &Table| table.contains_key("logs") && table.clone().try_into::<SiteConfig>().is_ok();
    match read_text_file(path).ok().and_then(|text| text.parse::<Table>().ok()) {
        Some(table) if CONFIG_KEYS.iter().any(|key| table.contains_key(*key)) => Ok(Some(table)),
        Some(table) => Ok((is_site_file && has_site_keys(&table) || is_site_config(&table)).then_some(table)),
        // The parser's message would quote a line, which can hold a password.
        None if is_site_file => {
            bail!("{} is no valid TOML, so the logs that it names cannot be left out of the task", path.display())
        }
        None => Ok(None),
    }
}

fn list_named_paths(table: &Table) -> Vec<&str> {
    let mut paths = Vec::new();
    for (key, value) in table {
        match value {
            Value::Table(table) => paths.extend(list_named_paths(table)),
            _ if !PATH_KEYS.contains(&key.as_str()) => {}
            Value::Array(values) => paths.extend(values.iter().filter_map(Value::as_str)),
            value => paths.extend(value.as_str()),
        }
    }
    paths
}

/// Tells whether a file is a private key in PEM, or holds an enrolment token, whatever its name.
pub fn has_secret(content: &[u8]) -> bool {
    let text = String::from_utf8_lossy(content);
    text.contains(TOKEN_START) || text.trim_start().starts_with("-----BEGIN ") && text.contains("PRIVATE KEY-----")
}
