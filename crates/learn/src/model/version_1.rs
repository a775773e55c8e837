//! Decoders for what learner version 1 stored.

use pessimist_nn::Architecture;
use pessimist_task::{Coverage, Variable};
use serde::Deserialize;

use crate::model::{Header, Phase};
use crate::normalization::{Normalization, Normalizations};
use crate::{Error, Settings};

#[derive(Deserialize)]
struct StoredHeader {
    task_hash: String,
    observations: Vec<Variable>,
    actions: Vec<Variable>,
    coordinates: StoredNormalizations,
    is_started: bool,
    influences: Option<Vec<f32>>,
    coverage: Option<Coverage>,
}

#[derive(Deserialize)]
struct StoredNormalizations {
    observation: StoredNormalization,
    action: StoredNormalization,
}

#[derive(Deserialize)]
struct StoredNormalization {
    mean: Vec<f32>,
    deviation: Vec<f32>,
}

/// Parses the `description` metadata of a model.
pub fn parse_description(json: &str) -> serde_json::Result<(Architecture, Header)> {
    let (architecture, stored): (Architecture, StoredHeader) = serde_json::from_str(json)?;
    let [observation, action] = [stored.coordinates.observation, stored.coordinates.action]
        .map(|stored| Normalization { mean: stored.mean, scale: stored.deviation });
    let header = Header {
        task_hash: stored.task_hash,
        observations: stored.observations,
        actions: stored.actions,
        inherited_ranges: Vec::new(),
        phase: if stored.is_started { Phase::Improvement } else { Phase::Initialization },
        normalizations: Normalizations { observation, action },
        size_scaling: Default::default(),
        partial_r_squared: stored.influences,
        coverage: stored.coverage,
        site_constants: Vec::new(),
        action_variations: None,
        constraints: Default::default(),
        has_unlike_limits: None,
        action_units: Vec::new(),
        settings: Settings::default(),
    };
    Ok((architecture, header))
}

impl Settings {
    /// Converts the complete settings that learner version 1 stored into the operator's overrides: it drops the keys
    /// that held that version's defaults, and those that no longer exist.
    pub fn migrate_version_1(json: &str) -> Result<String, Error> {
        let defaults = serde_json::json!({
            "method": "ensemble", "seed": 0, "policy_widths": [64, 64], "critic_widths": [64, 64],
            "dynamics_widths": [96, 96], "max_row_count": 160_000, "dynamics_step_count": 800, "rollout_count": 64,
            "rollout_length": 256, "critic_step_count": 300, "policy_step_count": 2000, "probe_count": 4096,
            "support_limit": 3.0, "step_size": 0.2, "pessimism": 0.6, "value_temperature": 2.0, "horizon_factor": 3.0,
        });
        let mut overrides: serde_json::Map<String, serde_json::Value> =
            serde_json::from_str(json).map_err(|error| Error::InvalidSettings(error.to_string()))?;
        overrides.retain(|key, value| defaults.get(key).is_some_and(|default| default != value));
        Ok(serde_json::Value::Object(overrides).to_string())
    }
}
