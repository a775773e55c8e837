//! site.toml.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pessimist_files::resolve_config_path;
use pessimist_import::{Limits, LocalTime, LogFormat, PlantConfig};
use pessimist_source::SourceConfig;
use pessimist_supervisor::{SupervisorConfig, TrialConfig};
use pessimist_task::{Signals, Task, read_text_file};
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

use crate::history::HISTORY_FILE;
use crate::site_state::STATE_FILE;

/// Settings of one site. Its ID is the name in its certificate.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SiteConfig {
    pub credentials_directory: PathBuf,
    /// Holds the history, the outbox, the learner's state and the released policy.
    pub data_directory: PathBuf,
    /// Log files, or directories of them. They are read again for every run.
    pub logs: Vec<PathBuf>,
    /// The logs beside the config that have its name, as `sites/ID.csv` has in a task directory.
    #[serde(skip)]
    pub adjacent_logs: Vec<PathBuf>,
    /// Where the agent fetches more rows.
    #[serde(skip_serializing)]
    pub source: Option<SourceConfig>,
    /// `http://[user:password@]host:port`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proxy: Option<String>,
    /// Fixed `host:port` addresses, for a site that cannot use those that the cluster announces.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replica_addresses: Option<Vec<String>>,
    /// Local socket of the agent's health probes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub probe_listen_address: Option<std::net::SocketAddr>,
    /// Older rows describe other equipment, so they are not trained on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub equipment_changed: Option<LocalTime>,
    pub format: LogFormat,
    /// The columns that a task may train on. Without the key, the agent shares none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shared_columns: Option<Vec<String>>,
    /// The tasks that the site trains on although their expressions could reveal single rows.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub approved_tasks: Vec<String>,
    /// Observations or inputs that are the same on every row.
    #[serde(deserialize_with = "pessimist_import::deserialize_constants")]
    pub constants: BTreeMap<String, f64>,
    pub limits: Limits,
    #[serde(skip_serializing_if = "Signals::is_empty")]
    pub signals: Signals,
    /// The plant's consent to a trial.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trial: Option<TrialConfig>,
    #[serde(skip_serializing_if = "SupervisorConfig::is_default")]
    pub supervisor: SupervisorConfig,
    /// Whether the alliance sees this plant's gains in reward units, and not only as fractions of its cost.
    pub share_costs: bool,
    /// The plant's statement that its cost meter was checked. It replaces the clearance from a merge of three sites.
    pub meter_verified: bool,
    /// Read by `pessimist control`.
    #[serde(skip_serializing_if = "toml::Table::is_empty")]
    pub control: toml::Table,
}

impl SiteConfig {
    pub fn get_plant(&self) -> PlantConfig {
        let Self { format, constants, limits, shared_columns, equipment_changed, logs, trial, .. } = self.clone();
        let mut logs = if logs.is_empty() { self.adjacent_logs.clone() } else { logs };
        logs.extend(self.get_fetched_directory().filter(|_| self.has_fetched_rows()));
        let live_series = self.control.get("series").and_then(toml::Value::as_str).map(String::from);
        let (has_trial, other_tasks) = (trial.is_some(), crate::known_tasks::list_tasks(&self.data_directory));
        PlantConfig {
            format,
            constants,
            limits,
            signals: self.signals.clone(),
            signals_path: (!self.data_directory.as_os_str().is_empty())
                .then(|| self.data_directory.join("signals.json")),
            shared_columns,
            equipment_changed,
            logs,
            has_trial,
            live_series,
            other_tasks,
        }
    }

    /// Returns `trial` with the block length that `supervisor` implies.
    pub fn get_trial(&self) -> Option<TrialConfig> {
        self.trial.as_ref().map(|trial| self.supervisor.apply_to_trial(trial))
    }

    /// Returns `trial` without the amplitudes of actions that only other tasks have. Unknown names stay, and are refused
    /// later.
    pub fn select_trial(&self, task: &Task) -> Option<TrialConfig> {
        let (mut trial, other_tasks) = (self.get_trial()?, crate::known_tasks::list_tasks(&self.data_directory));
        trial.amplitude.retain(|name, _| {
            let has_action = |task: &Task| {
                task.actions.iter().any(|action| action.name == *name || action.setpoint.as_ref() == Some(name))
            };
            has_action(task) || !other_tasks.iter().any(has_action)
        });
        Some(trial)
    }

    /// Holds the policy that the plant runs.
    pub fn get_released_directory(&self) -> PathBuf {
        self.data_directory.join("released")
    }

    /// Returns the path of the policy that the plant runs.
    pub fn get_policy_path(&self) -> PathBuf {
        self.get_released_directory().join(crate::POLICY_FILE)
    }

    /// Whether the site has credentials, or a data directory that an agent or `enrol` has used. A data directory that
    /// cannot be read may be one.
    pub fn is_enrolled(&self) -> bool {
        let [data, credentials] = [&self.data_directory, &self.credentials_directory];
        let has_file = |name| data.join(name).try_exists().unwrap_or(true);
        !data.as_os_str().is_empty() && (has_file(STATE_FILE) || has_file(HISTORY_FILE))
            || !credentials.as_os_str().is_empty() && has_certificate(credentials)
    }

    /// Holds the CSV files that `pessimist control` records.
    pub fn get_recorded_directory(&self) -> PathBuf {
        self.data_directory.join("recorded")
    }

    fn get_fetched_directory(&self) -> Option<PathBuf> {
        self.source.as_ref().map(|source| source.get_row_directory(&self.data_directory))
    }

    pub fn has_fetched_rows(&self) -> bool {
        self.get_fetched_directory().is_some_and(|directory| has_csv_file(&directory))
    }

    /// Returns `logs`, and the fetched and the recorded directory if they have a CSV file. Without any of these, it
    /// returns the directory that `[source]` or `[control]` will fill.
    pub fn list_log_paths(&self) -> Vec<PathBuf> {
        let directories: Vec<_> =
            self.get_fetched_directory().into_iter().chain([self.get_recorded_directory()]).collect();
        let paths: Vec<_> =
            self.logs.iter().chain(directories.iter().filter(|path| has_csv_file(path))).cloned().collect();
        let expects_rows = self.source.is_some() || !self.control.is_empty();
        if paths.is_empty() && expects_rows { directories[..1].into() } else { paths }
    }

    /// Like [`Self::list_log_paths`], but the rows of the previous `[source]` count until a changed one has returned any.
    pub fn list_training_paths(&self) -> Vec<PathBuf> {
        let source = self.source.as_ref().filter(|_| !self.has_fetched_rows());
        let previous = source.and_then(|source| source.find_previous_directory(&self.data_directory));
        let previous = previous.filter(|path| has_csv_file(path) && !self.logs.contains(path));
        let paths = self.list_log_paths().into_iter();
        paths
            .filter(|path| previous.is_none() || Some(path) != self.get_fetched_directory().as_ref())
            .chain(previous.clone())
            .collect()
    }

    /// Reads `path`, and requires the keys that the agent needs.
    pub fn load_file(path: &Path) -> anyhow::Result<Self> {
        let config = Self::load_partial(path)?;
        for (key, is_empty) in [
            ("credentials_directory", config.credentials_directory.as_os_str().is_empty()),
            ("data_directory", config.data_directory.as_os_str().is_empty()),
            ("logs", config.logs.is_empty() && config.control.is_empty() && config.source.is_none()),
        ] {
            ensure!(!is_empty, "`{key}` in {} is missing or empty", path.display());
        }
        ensure!(
            config.replica_addresses.as_ref().is_none_or(|addresses| !addresses.is_empty()),
            "`replica_addresses` in {} is empty; list the replicas or remove the key",
            path.display()
        );
        Ok(config)
    }

    /// Reads `path`, and resolves relative paths against its directory. An absent directory stays an empty path.
    pub fn load_partial(path: &Path) -> anyhow::Result<Self> {
        let text = read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut config: Self = parse_config(&text).with_context(|| format!("invalid {}", path.display()))?;
        let path = resolve_config_path(path, &text)?;
        for directory in [&mut config.credentials_directory, &mut config.data_directory] {
            if let Some(copy) = find_copied_directory(&path, directory) {
                *directory = copy;
            }
        }
        let base_directory = path.parent().unwrap_or(Path::new(""));
        if let Some(source) = &mut config.source {
            (source.base_directory, source.format) = (base_directory.into(), config.format.clone());
        }
        let paths = config.logs.iter_mut().chain([&mut config.credentials_directory, &mut config.data_directory]);
        for path in paths.filter(|path| !path.as_os_str().is_empty()) {
            *path = base_directory.join(&*path);
        }
        for entry in std::fs::read_dir(Path::new(".").join(base_directory)).into_iter().flatten().flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            if path.file_stem() == Some(pessimist_import::strip_log_extensions(&name).unwrap_or(&name).as_ref()) {
                config.adjacent_logs.push(base_directory.join(name));
            }
        }
        Ok(config)
    }
}

/// Uses the PEM decoder of `Credentials`, so that every file with which an agent can run counts.
fn has_certificate(credentials_directory: &Path) -> bool {
    CertificateDer::from_pem_file(credentials_directory.join("certificate.pem")).is_ok()
}

fn has_csv_file(directory: &Path) -> bool {
    let mut entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    entries.any(|entry| entry.path().extension().is_some_and(|extension| extension == "csv"))
}

/// The error has the line's number but not its text, since `proxy` and `[source]` may hold a password.
fn parse_config(text: &str) -> anyhow::Result<SiteConfig> {
    toml::from_str(text).map_err(|mut error| {
        let line_number = text[..error.span().unwrap_or_default().start].matches('\n').count() + 1;
        error.set_input(None);
        // The message can quote a value, which is a URL with a password if its key is in the wrong table.
        let message = error.to_string();
        let is_quoted_url = |index: usize, part: &str| index % 2 == 1 && part.contains("://") && part.contains('@');
        let parts =
            message.split('"').enumerate().map(|(index, part)| if is_quoted_url(index, part) { "***" } else { part });
        let parts = Vec::from_iter(parts);
        anyhow::anyhow!("line {line_number}: {}", parts.join("\"").trim_end().replace('\n', " "))
    })
}

/// Earlier releases of `local` wrote absolute paths to OUT/state/sites/<site>/site.toml. If `config_path` is in a
/// copied or moved OUT, returns the counterpart of `directory` there.
fn find_copied_directory(config_path: &Path, directory: &Path) -> Option<PathBuf> {
    let config_path = config_path.canonicalize().ok()?;
    let output_directory = config_path.ancestors().nth(4)?;
    let copy = config_path.with_file_name(directory.file_name()?);
    let is_copy = directory.is_absolute()
        && directory.ends_with(copy.strip_prefix(output_directory).ok()?)
        && output_directory.join("state/membership.toml").exists()
        && copy.is_dir();
    is_copy.then_some(copy)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absolute_directories_in_a_copy_of_the_output_of_local_refer_to_the_copy() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path().canonicalize().unwrap();
        let [original, copy] = ["out", "copy"].map(|name| root.join(name).join("state/sites/north"));
        let join_directories = |base: &Path| ["credentials", "data"].map(|name| base.join(name));
        join_directories(&copy).iter().for_each(|path| std::fs::create_dir_all(path).unwrap());
        let load_directories = |base: &Path| {
            let [credentials, data] = join_directories(base);
            let text = format!("credentials_directory = {credentials:?}\ndata_directory = {data:?}");
            std::fs::write(copy.join("site.toml"), text).unwrap();
            let config = SiteConfig::load_partial(&copy.join("site.toml")).unwrap();
            [config.credentials_directory, config.data_directory]
        };
        assert_eq!(load_directories(&original), join_directories(&original));
        std::fs::write(root.join("copy/state/membership.toml"), "").unwrap();
        assert_eq!(load_directories(&original), join_directories(&copy));
        assert_eq!(load_directories(&root.join("disk")), join_directories(&root.join("disk")));
    }

    #[test]
    fn a_certificate_marks_an_enrolled_site_wherever_it_is_in_its_file() {
        let directory = tempfile::tempdir().unwrap();
        let config = SiteConfig { credentials_directory: directory.path().into(), ..SiteConfig::default() };
        let format_section = |label| format!("-----BEGIN {label}-----\nMAA=\n-----END {label}-----\n");
        let [key, certificate] = ["PRIVATE KEY", "CERTIFICATE"].map(format_section);
        for (text, expected) in [(String::new(), false), (key.clone(), false), (key + &certificate, true)] {
            std::fs::write(directory.path().join("certificate.pem"), &text).unwrap();
            assert_eq!(config.is_enrolled(), expected, "{text}");
        }
    }

    #[test]
    fn a_config_without_logs_is_checked_against_the_log_with_its_name() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["north.toml", "north.csv.gz", "south.csv"].map(|name| directory.path().join(name));
        paths.iter().for_each(|path| std::fs::write(path, "").unwrap());
        assert_eq!(SiteConfig::load_partial(&paths[0]).unwrap().get_plant().logs, paths[1..2]);
    }

    #[test]
    fn paths_in_a_linked_config_of_a_user_start_at_the_link() {
        let directory = tempfile::tempdir().unwrap();
        let (target, link) = (directory.path().join("shared/site.toml"), directory.path().join("site.toml"));
        std::fs::create_dir_all(directory.path().join("shared/data")).unwrap();
        std::fs::write(&target, "data_directory = 'data'").unwrap();
        std::os::unix::fs::symlink(target, &link).unwrap();
        assert_eq!(SiteConfig::load_partial(&link).unwrap().data_directory, directory.path().join("data"));
    }

    #[test]
    fn only_the_agent_requires_its_directories_and_unknown_keys_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("site.toml");
        std::fs::write(&path, "logs = ['a.csv']\ndata_directory = 'data'").unwrap();
        assert_eq!(SiteConfig::load_partial(&path).unwrap().logs, [directory.path().join("a.csv")]);
        assert!(SiteConfig::load_file(&path).unwrap_err().to_string().contains("`credentials_directory`"));
        std::fs::write(&path, "[limit]").unwrap();
        assert!(format!("{:#}", SiteConfig::load_partial(&path).unwrap_err()).contains("unknown field `limit`"));
    }
}
