//! The task file: the learning problem that all sites share.

use std::io::Read;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::schema::Schema;

/// A log that is given as a task file by mistake must not be read into memory.
const MAX_TEXT_FILE_BYTES: u64 = 1 << 20;

/// Why a task file was refused.
#[derive(Debug, thiserror::Error)]
pub enum TaskError {
    #[error("cannot read task file {}", path.display())]
    Read { path: PathBuf, source: std::io::Error },
    #[error("{0}")]
    Invalid(String),
}

/// The contents of `task.toml`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Task {
    pub name: String,
    pub description: Option<String>,
    pub step_seconds: f64,
    pub discount: f64,
    #[serde(default)]
    pub columns: Columns,
    /// Values that expressions use but the policy does not see.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inputs: Vec<Variable>,
    pub observations: Vec<Variable>,
    pub actions: Vec<Variable>,
    /// Computes the reward instead of reading it from `columns.reward`.
    pub reward: Option<Reward>,
    #[serde(default)]
    pub reference: Reference,
}

/// Names of the log columns that are neither observations nor actions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Columns {
    pub timestamp: String,
    pub series: Option<String>,
    pub reward: String,
    pub terminal: Option<String>,
}

impl Default for Columns {
    fn default() -> Self {
        Self { timestamp: "timestamp".into(), series: None, reward: "reward".into(), terminal: None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reward {
    pub expression: String,
}

/// An input, observation or action, with its valid range in raw units.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Variable {
    pub name: String,
    pub description: Option<String>,
    pub min: f32,
    pub max: f32,
    pub role: Option<Role>,
    /// The unit that sites convert their values to.
    pub unit: Option<String>,
    /// Computes the value from other columns instead of reading it from the log.
    pub expression: Option<String>,
}

impl Variable {
    pub fn new(name: &str, min: f32, max: f32) -> Self {
        Self { name: name.into(), min, max, ..Self::default() }
    }
}

/// Whether the actions influence an observation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Disturbance,
    Controlled,
}

/// The public reference log and the reference check. Paths are relative to the task directory.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Reference {
    pub log: Option<PathBuf>,
    pub command: Option<Vec<String>>,
    pub builtin: Option<String>,
    pub timeout_seconds: Option<f64>,
}

impl Task {
    pub fn load_file(path: impl AsRef<Path>) -> Result<Self, TaskError> {
        let path = path.as_ref();
        let text = read_text_file(path).map_err(|source| TaskError::Read { path: path.into(), source })?;
        Self::parse_toml(&text).map_err(|error| TaskError::Invalid(format!("{}: {error}", path.display())))
    }

    pub fn parse_toml(text: &str) -> Result<Self, TaskError> {
        let task: Self = toml::from_str(text).map_err(|error| TaskError::Invalid(error.to_string()))?;
        task.validate_fields().map_err(TaskError::Invalid)?;
        Ok(task)
    }

    /// Returns the BLAKE3 hash, in hexadecimal, of what defines the learning problem.
    ///
    /// Formatting, descriptions, `[columns]` and the reference section do not affect it.
    pub fn compute_hash(&self) -> String {
        let remove_spaces = |expression: &String| expression.replace(char::is_whitespace, "");
        let variables = [&self.inputs, &self.observations, &self.actions].map(|variables| {
            let definitions = variables.iter().map(|Variable { name, min, max, role, unit, expression, .. }| {
                (name, min, max, role, unit, expression.as_ref().map(remove_spaces))
            });
            definitions.collect::<Vec<_>>()
        });
        let reward = self.reward.as_ref().map(|reward| remove_spaces(&reward.expression));
        let definition = (&self.name, self.step_seconds, self.discount, variables, reward);
        blake3::hash(&serde_json::to_vec(&definition).expect("plain data serializes")).to_hex().to_string()
    }

    fn validate_fields(&self) -> Result<(), String> {
        if !(1e-5..=1e8).contains(&self.step_seconds) {
            return Err(format!("step_seconds must be between 0.00001 and 1e8, not {}", self.step_seconds));
        }
        if !(0.0..1.0).contains(&self.discount) {
            return Err(format!("discount must be at least 0 and below 1, not {}", self.discount));
        }
        if self.observations.is_empty() || self.actions.is_empty() {
            return Err("a task needs at least one [[observations]] and one [[actions]] entry".into());
        }
        match &self.reference {
            Reference { command: Some(_), builtin: Some(_), .. } => {
                return Err("[reference] takes either command or builtin, not both".into());
            }
            Reference { command: Some(command), .. } if command.is_empty() => {
                return Err("reference.command is empty; give the program and its arguments".into());
            }
            Reference { timeout_seconds: Some(timeout), .. } if !(1e-3..=1e6).contains(timeout) => {
                return Err(format!("reference.timeout_seconds must be between 0.001 and 1e6, not {timeout}"));
            }
            _ => {}
        }
        Schema::new(self).map(drop)
    }
}

/// Reads a configuration file that is UTF-8 or starts with a byte-order mark, as Windows editors write them.
pub fn read_text_file(path: &Path) -> std::io::Result<String> {
    let mut bytes = Vec::new();
    let decoder = encoding_rs_io::DecodeReaderBytes::new(std::fs::File::open(path)?);
    if decoder.take(MAX_TEXT_FILE_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_TEXT_FILE_BYTES {
        return Err(std::io::Error::other("the file is larger than 1 MiB, the limit for a configuration file"));
    }
    String::from_utf8(bytes).map_err(|_| std::io::Error::other("the file is not UTF-8 text"))
}
