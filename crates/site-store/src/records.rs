//! The JSON files of the data directory. They tell the plant what was read, decided and sent.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Result;
use pessimist_files::{Versioned, read_versioned, write_if_changed};
use pessimist_site_policy::VerdictKind;
use pessimist_types::{GainInterval, Release, SavingsReport, SiteHealth, ViolationRise};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Holds an [`ImportRecord`].
pub const IMPORT_FILE: &str = "import.json";
/// Holds an [`UploadRecord`].
pub const SENT_UPLOAD_FILE: &str = "sent-upload.json";
/// Holds a [`HealthRecord`].
pub const SENT_HEALTH_FILE: &str = "sent-health.json";
/// Holds [`CostColumns`].
pub const COST_COLUMNS_FILE: &str = "cost-columns.json";
const FORMAT_VERSION: u32 = 1;

/// `release.json`: a release, and what this plant made of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct PolicyRecord {
    #[serde(flatten)]
    pub release: Release,
    /// When the agent last tried to derive the site policy. Absent beside a shared policy, as version 0.1 installed.
    pub checked_at_ms: Option<u64>,
    /// That attempt began before the site had the last run's flags and clearances, so another follows.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_provisional: bool,
    pub adopted: bool,
    /// Absent without a policy, and in the files of earlier agents.
    pub verdict: Option<VerdictKind>,
    /// Why the policy was adopted or vetoed, or why there is none.
    pub reason: String,
    /// The gain that the site's model expects, in reward units per step.
    pub estimated_gain: Option<GainInterval>,
    pub estimated_gain_percent: Option<GainInterval>,
    pub measured_savings: Option<SavingsReport>,
    pub violation_rises: Vec<ViolationRise>,
    /// The fault that the merge had found in the site's data, such as `wrong_unit`.
    pub diagnosis: Option<String>,
    /// Why the last derivation failed. It never quotes the log.
    pub problem: Option<String>,
    /// The value in site.toml when the policy was derived.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub equipment_changed: Option<pessimist_import::LocalTime>,
}

/// What the heartbeats carry.
#[derive(Debug, Serialize, Deserialize)]
pub struct HealthRecord {
    /// Since when the heartbeats have had this content. Absent in the files of earlier agents.
    #[serde(default)]
    pub recorded_at_ms: Option<u64>,
    #[serde(flatten)]
    pub health: SiteHealth,
}

/// The last import of the log.
#[derive(Debug, Serialize, Deserialize)]
pub struct ImportRecord {
    pub imported_at_ms: u64,
    pub task_hash: String,
    /// What `pessimist check-log --json` prints. Null if the files could not be read.
    pub report: serde_json::Value,
    #[serde(default)]
    pub inventory: LogInventory,
    pub error: Option<String>,
}

/// The files in `logs` at the last import that found none of their directories emptied.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LogInventory {
    /// The directories with a log file at any depth, below the canonical paths of the entries.
    pub directories: BTreeSet<PathBuf>,
    #[serde(default)]
    pub row_count: u64,
    /// The numbers of rows and of bytes of each file.
    #[serde(default)]
    pub file_sizes: BTreeMap<PathBuf, [u64; 2]>,
}

/// The first upload that the agent made in the last run. The history has the receipts of all.
#[derive(Debug, Serialize, Deserialize)]
pub struct UploadRecord {
    pub round: u64,
    pub size_bytes: u64,
    pub tensor_shapes: BTreeMap<String, Vec<usize>>,
    pub metadata: BTreeMap<String, String>,
}

/// The role of each column in the first task that read it at this site.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct CostColumns {
    /// The names and all known tags of the columns and constants that only the reward used.
    pub cost_columns: Vec<String>,
    /// The exact tags that the site has consented to use outside the reward, even if a cost has the same name.
    pub exposed_tags: std::collections::BTreeSet<String>,
    /// The columns and constants whose role is decided. A cost that the engineer removes therefore stays removed.
    pub classified_columns: std::collections::BTreeSet<String>,
    /// Whether the site has only checked tasks since this file was created, which a lost data directory also causes.
    pub is_provisional: bool,
}

/// Returns `None` if there is no file at `path`.
pub fn read_record<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    // The first release.json had no version.
    Ok(read_versioned(path, 0..=FORMAT_VERSION)?)
}

pub fn write_record(path: &Path, record: &impl Serialize, mode: u32) -> Result<()> {
    let bytes = serde_json::to_vec_pretty(&Versioned { format_version: FORMAT_VERSION, contents: record })?;
    Ok(write_if_changed(path, &bytes, mode)?)
}
