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
