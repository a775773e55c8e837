//! The `[trial]` table of a site's config.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// A plant's consent to a trial.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrialConfig {
    /// The dither's bound for each action, in the plant's units. An action that is not listed keeps the site policy's
    /// value.
    pub amplitude: BTreeMap<String, f64>,
    /// The default is 120 steps. Half a block must be enough for the plant to settle.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub block_hours: Option<f64>,
    /// How long each dither value is held. The default is a tenth of a block.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold_hours: Option<f64>,
    /// Where the trial's state is stored.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state_file: Option<PathBuf>,
}

impl TrialConfig {
    /// `default_directory` is the site's data directory, or without one the policy file's directory.
    pub fn get_state_path(&self, default_directory: &Path) -> PathBuf {
        self.state_file.clone().unwrap_or_else(|| default_directory.join("trial.json"))
    }
}
