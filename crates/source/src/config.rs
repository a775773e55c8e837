//! The `[source]` table of site.toml.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jiff::civil::Date;
use pessimist_import::{FETCH_DIRECTORY, LogFormat};
use pessimist_opc_ua::Node;
use serde::Deserialize;

use crate::command::PERIOD_PLACEHOLDERS;
use crate::url::{Scheme, SourceUrl};

const DEFAULT_LATE_DAY_COUNT: u16 = 7;
const DEFAULT_TIMEOUT_SECONDS: f64 = 120.0;
const DEFAULT_WAIT_SECONDS: f64 = 10.0;
const MAX_SECONDS: f64 = 86_400.0;
const ID_LENGTH: usize = 12;
const COMPLETION_EXTENSION: &str = "complete";

#[derive(Clone)]
pub(crate) enum SourceKind {
    Postgres { url: SourceUrl, query: String },
    OpcUa { url: SourceUrl, nodes: BTreeMap<String, Node>, server_certificate: Option<PathBuf> },
    Command { arguments: Vec<String> },
}

#[derive(Clone, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct SourceConfig {
    pub(crate) kind: SourceKind,
    password_file: Option<PathBuf>,
    /// The first day to fetch, in UTC.
    pub(crate) start: Date,
    /// Each fetch repeats this many days before the newest stored period.
    pub(crate) late_day_count: u16,
    /// Whether another unit beside an unchanged reading corrects the stored one. Without it, the fetch asks.
    pub(crate) corrects_units: Option<bool>,
    /// The longest time without a response.
    pub(crate) timeout: Duration,
    /// The longest time for which a run waits for a fetch, if the site has stored rows.
    pub wait_timeout: Duration,
    /// The base of relative paths, and the command's working directory.
    pub base_directory: PathBuf,
    /// The site's `[format]`, which names the quality flags.
    pub format: LogFormat,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SourceTable {
    url: Option<String>,
    query: Option<String>,
    nodes: Option<BTreeMap<String, Node>>,
    server_certificate: Option<PathBuf>,
    command: Option<toml::Value>,
    password_file: Option<PathBuf>,
    start: Option<toml::Value>,
    late_days: Option<u16>,
    corrects_units: Option<bool>,
    timeout_seconds: Option<f64>,
    wait_seconds: Option<f64>,
}

/// Omits the URL and the command, which may hold a password.
impl std::fmt::Debug for SourceConfig {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("SourceConfig").finish_non_exhaustive()
    }
}

fn parse_command(value: toml::Value) -> Result<SourceKind> {
    // The deserializer's error would quote the value.
    let arguments = value.try_into::<Vec<String>>().ok().filter(|arguments| !arguments.is_empty());
    let arguments = arguments.context(r#"source.command must be a list, such as ["export", "{from}", "{to}"]"#)?;
    let [has_start, has_end] = PERIOD_PLACEHOLDERS.map(|name| arguments.iter().any(|text| text.contains(name)));
    ensure!(has_start == has_end, "source.command must have both {{from}} and {{to}}, or neither");
    Ok(SourceKind::Command { arguments })
}

fn parse_kind(table: &mut SourceTable) -> Result<SourceKind> {
    let url = table.url.as_deref().map(SourceUrl::parse_text).transpose();
    let kind = match (url.map_err(anyhow::Error::msg).context("invalid source.url")?, table.command.take()) {
        (None, Some(command)) => parse_command(command)?,
        (Some(url), None) if url.scheme == Scheme::Postgres => {
            SourceKind::Postgres { url, query: table.query.take().context("a postgresql:// URL needs source.query")? }
        }
        (Some(url), None) => {
            let nodes = table.nodes.take().filter(|nodes| !nodes.is_empty());
            let nodes = nodes.context("an opc.tcp:// URL needs [source.nodes], with the node ID of each tag")?;
            SourceKind::OpcUa { url, nodes, server_certificate: table.server_certificate.take() }
        }
        _ => bail!("[source] needs either `url` or `command`"),
    };
    ensure!(table.query.is_none(), "source.query needs a postgresql:// URL");
    ensure!(
        table.nodes.is_none() && table.server_certificate.is_none(),
        "source.nodes and source.server_certificate need an opc.tcp:// URL; PostgreSQL's URL takes sslrootcert"
    );
    Ok(kind)
}

fn parse_table(value: toml::Value) -> Result<SourceConfig> {
    ensure!(value.is_table(), "`source` must be a table with `url` or `command`");
    let mut table: SourceTable = value.try_into()?;
    let parse_duration = |key: &str, seconds: f64| {
        ensure!(
            (0.001..=MAX_SECONDS).contains(&seconds),
            "source.{key} must be in 0.001..={MAX_SECONDS}, not {seconds}"
        );
        Ok(Duration::from_secs_f64(seconds))
    };
    let start = table.start.as_ref().map(|value| value.as_str().map_or_else(|| value.to_string(), String::from));
    let start = start.as_deref().unwrap_or("1970-01-01").parse().context("source.start must be a date")?;
    ensure!(start >= Date::constant(1900, 1, 1), "source.start must be 1900-01-01 or later, not {start}");
    let kind = parse_kind(&mut table)?;
    Ok(SourceConfig {
        // OPC UA gives each reading its node's present unit, whatever that was at the reading's time.
        corrects_units: table.corrects_units.or(matches!(kind, SourceKind::OpcUa { .. }).then_some(false)),
        kind,
        start,
        late_day_count: table.late_days.unwrap_or(DEFAULT_LATE_DAY_COUNT),
        timeout: parse_duration("timeout_seconds", table.timeout_seconds.unwrap_or(DEFAULT_TIMEOUT_SECONDS))?,
        wait_timeout: parse_duration("wait_seconds", table.wait_seconds.unwrap_or(DEFAULT_WAIT_SECONDS))?,
        password_file: table.password_file,
        base_directory: PathBuf::new(),
        format: LogFormat::default(),
    })
}

impl TryFrom<toml::Value> for SourceConfig {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        parse_table(value).map_err(|error| format!("{error:#}"))
    }
}

impl SourceConfig {
    fn get_url(&self) -> Option<&SourceUrl> {
        match &self.kind {
            SourceKind::Postgres { url, .. } | SourceKind::OpcUa { url, .. } => Some(url),
            SourceKind::Command { .. } => None,
        }
    }

    /// Returns the directory of the fetched rows. Its name is a hash of the settings that select the rows, so that the
    /// results of two queries are never mixed, and neither replaces the other.
    pub fn get_row_directory(&self, data_directory: &Path) -> PathBuf {
        let parts = match &self.kind {
            SourceKind::Postgres { query, .. } => query.split_whitespace().map(String::from).collect(),
            SourceKind::OpcUa { nodes, .. } => nodes.iter().map(|(tag, node)| format!("{tag}\0{node}")).collect(),
            SourceKind::Command { arguments } => arguments.clone(),
        };
        let text =
            format!("{}\0{}", self.get_url().map(SourceUrl::format_location).unwrap_or_default(), parts.join("\0"));
        data_directory.join(FETCH_DIRECTORY).join(&blake3::hash(text.as_bytes()).to_hex()[..ID_LENGTH])
    }

    /// The file exists if a fetch has succeeded since the row directory was last empty.
    pub fn get_completion_path(&self, data_directory: &Path) -> PathBuf {
        self.get_row_directory(data_directory).with_extension(COMPLETION_EXTENSION)
    }

    /// Returns the row directory of the other settings whose first fetch succeeded last.
    pub fn find_previous_directory(&self, data_directory: &Path) -> Option<PathBuf> {
        let paths = std::fs::read_dir(data_directory.join(FETCH_DIRECTORY)).ok()?.flatten().map(|entry| entry.path());
        let completion_times =
            paths.filter(|path| path.is_dir() && *path != self.get_row_directory(data_directory)).filter_map(|path| {
                Some((path.with_extension(COMPLETION_EXTENSION).metadata().ok()?.modified().ok()?, path))
            });
        Some(completion_times.max()?.1)
    }

    /// Returns the paths that the settings may name, for a backup.
    pub fn list_named_paths(&self) -> Vec<PathBuf> {
        let paths: Vec<PathBuf> = match self.kind.clone() {
            SourceKind::Postgres { mut url, .. } => url.take_parameter("sslrootcert").iter().map(Into::into).collect(),
            SourceKind::OpcUa { server_certificate, .. } => server_certificate.into_iter().collect(),
            SourceKind::Command { arguments } => arguments.iter().map(Into::into).collect(),
        };
        paths.iter().chain(&self.password_file).map(|path| self.base_directory.join(path)).collect()
    }

    /// It is read for each fetch, so that a new password needs no restart.
    pub(crate) fn read_password(&self) -> Result<Option<String>> {
        match &self.password_file {
            Some(path) => read_password_file(&self.base_directory.join(path)).map(Some),
            None => Ok(self.get_url().and_then(|url| url.password.clone())),
        }
    }
}

pub(crate) fn read_password_file(path: &Path) -> Result<String> {
    let text = pessimist_task::read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_end_matches(['\r', '\n']).into())
}
