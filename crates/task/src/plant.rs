//! What a site's config says about the plant and its log.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Limits, LogFormat};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlantConfig {
    /// The tags that a task may read. `None` allows all.
    pub shared_columns: Option<Vec<String>>,
    pub format: LogFormat,
    /// Inputs and observations that are the same on every row, by the task's name and in the plant's unit.
    pub constants: BTreeMap<String, f64>,
    pub limits: Limits,
}

/// A whole config, or only its format.
pub trait PlantSource {
    fn to_plant_config(&self) -> PlantConfig;
}

impl PlantSource for PlantConfig {
    fn to_plant_config(&self) -> PlantConfig {
        self.clone()
    }
}

impl PlantSource for LogFormat {
    fn to_plant_config(&self) -> PlantConfig {
        PlantConfig { format: self.clone(), ..PlantConfig::default() }
    }
}
