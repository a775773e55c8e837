//! The task file: the learning problem that all sites share.

use std::io::Read;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::schema::Schema;

/// The largest accepted task file, so that a log that is given as one by mistake is not read into memory.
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
    /// Labels savings in the pages, such as "EUR".
    pub reward_unit: Option<String>,
    pub step_seconds: f64,
    pub discount: f64,
    /// An expression that is 0 while the plant is shut down. Such rows are not trained on and get no advice.
    pub running: Option<String>,
    #[serde(default)]
    pub columns: Columns,
    /// Values that expressions use but the policy does not see.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inputs: Vec<Variable>,
    pub observations: Vec<Variable>,
    pub actions: Vec<Variable>,
    /// Computes the reward instead of reading it from `columns.reward`.
    pub reward: Option<Reward>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub constraints: Vec<Constraint>,
    /// The amounts, other than the cost, whose savings are reported. They do not affect the hash.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub metrics: Vec<Metric>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub reference: Reference,
    /// The contracts of all sites' signals. A site's config takes precedence.
    #[serde(default, skip_serializing_if = "is_default")]
    pub signals: crate::Signals,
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

/// An amount that each step uses, such as fuel. Less of it is a saving.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Metric {
    pub name: String,
    pub unit: String,
    pub expression: String,
}

impl Metric {
    /// Stands for the negated reward in reports.
    pub const COST_NAME: &str = "cost";
    const MAX_COUNT: usize = 7;
    const MAX_TEXT_BYTES: usize = 64;
}

/// Bounds on a quantity that a policy must respect, whatever the reward.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Constraint {
    pub name: String,
    pub description: Option<String>,
    pub expression: String,
    pub min: Option<f32>,
    pub max: Option<f32>,
    /// Whether each site must replace the bounds under `[limits]`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub per_site: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub soft_sensor: Option<SoftSensor>,
}

/// Estimates a constraint at a site that lacks its sensor: `source`, moved toward the bound by
/// `constant * loss + reserve`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SoftSensor {
    /// An expression for the constraint's value without any loss.
    pub source: String,
    /// A positive expression to which the loss is proportional.
    pub loss: String,
    /// The name of the factor on `loss` in a site's `[constants]`.
    pub constant: String,
    /// Covers the error of this model, in the constraint's unit.
    pub reserve: f64,
}

/// Estimates a site's constant from its log, as the ratio of two expressions' sums over the rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RatioEstimate {
    pub numerator: String,
    pub denominator: String,
    /// The relative difference between the site's value and the estimate above which import reports it.
    pub tolerance: Option<f64>,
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
    /// For an input: whether each site must give its value under `[constants]`, or its tag.
    #[serde(default, skip_serializing_if = "is_default")]
    pub per_site: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub estimate: Option<RatioEstimate>,
    /// Whether a site's log may lack the column, or a column that its expression reads.
    #[serde(default, skip_serializing_if = "is_default")]
    pub optional: bool,
    /// For an optional column: the columns without which it counts as absent, such as the sensor that guards an action.
    #[serde(default, skip_serializing_if = "is_default")]
    pub requires: Vec<String>,
    /// For an action that takes only the values `min + n * step`.
    pub step: Option<f32>,
    /// For an action that is an offset: the expression to which it is added to give `setpoint`.
    pub offset_from: Option<String>,
    /// The name of the absolute setpoint in a site's `[limits]`. If it names an input, the action is derived from that.
    pub setpoint: Option<String>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Variable {
    pub fn new(name: &str, min: f32, max: f32) -> Self {
        Self { name: name.into(), min, max, ..Self::default() }
    }

    /// Returns the value on every row of a site that lacks this optional column.
    pub fn get_placeholder(&self) -> f32 {
        0_f32.clamp(self.min, self.max)
    }

    fn validate_action(&self) -> Result<(), String> {
        let Self { name, min, max, .. } = self;
        if self.offset_from.is_some() != self.setpoint.is_some() {
            return Err(format!("the action {name:?} needs both offset_from and setpoint, or neither"));
        }
        let Some(step) = self.step else { return Ok(()) };
        let step_count = (max - min) / step;
        if step_count > 0.5 && (step_count - step_count.round()).abs() <= 1e-5 * step_count {
            return Ok(());
        }
        Err(format!("the step of {name:?} must be positive and divide max - min = {}, not {step}", max - min))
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

impl Reference {
    /// Returns the name of the built-in check, or `None` for a command.
    pub fn get_builtin(&self) -> Option<&str> {
        self.builtin.as_deref().or(self.command.is_none().then_some("fleet"))
    }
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
        let mut bytes = serde_json::to_vec(&definition).expect("plain data serializes");
        // These keys are appended only when used, so that the tasks of release 0.1.0 keep their hashes.
        let mut append_value = |value: serde_json::Value| bytes.extend(value.to_string().bytes());
        for variable in self.inputs.iter().chain(&self.observations).chain(&self.actions) {
            let Variable { name, optional, step, offset_from, setpoint, .. } = variable;
            if *optional || step.is_some() || offset_from.is_some() {
                append_value(json!([name, optional, step, offset_from.as_ref().map(remove_spaces), setpoint]));
            }
            variable.requires.iter().for_each(|required| append_value(json!([name, required])));
            if variable.per_site {
                append_value(json!([name, variable.per_site]));
            }
        }
        for Constraint { name, expression, min, max, soft_sensor, .. } in &self.constraints {
            append_value(json!([name, remove_spaces(expression), min, max]));
            if let Some(SoftSensor { source, loss, constant, reserve }) = soft_sensor {
                append_value(json!([remove_spaces(source), remove_spaces(loss), constant, reserve]));
            }
        }
        self.running.iter().for_each(|expression| append_value(json!(remove_spaces(expression))));
        blake3::hash(&bytes).to_hex().to_string()
    }

    /// Returns the index of the input that holds the absolute setpoint of `action`.
    pub fn find_setpoint_input(&self, action: &Variable) -> Option<usize> {
        self.inputs.iter().position(|input| Some(&input.name) == action.setpoint.as_ref())
    }

    /// Returns this task with the negated `metric` as its reward, so that import evaluates that.
    pub fn select_metric(&self, metric: &Metric) -> Self {
        let reward = Some(Reward { expression: format!("-({})", metric.expression) });
        Self { reward, metrics: Vec::new(), ..self.clone() }
    }

    fn validate_metrics(&self) -> Result<(), String> {
        let (max_count, max_bytes) = (Metric::MAX_COUNT, Metric::MAX_TEXT_BYTES);
        if self.metrics.len() > max_count {
            return Err(format!("a task has at most {max_count} [[metrics]], not {}", self.metrics.len()));
        }
        let mut names = std::collections::HashSet::from([Metric::COST_NAME, ""]);
        self.metrics.iter().try_for_each(|metric @ Metric { name, unit, .. }| {
            if !names.insert(name) || name.len().max(unit.len()) > max_bytes {
                return Err(format!(
                    "the metric {name:?} needs a unique name other than \"cost\", and a name and unit of at most {max_bytes} bytes"
                ));
            }
            let mut task = self.select_metric(metric);
            task.columns.reward = format!("metrics.{name}");
            Schema::new(&task).map(drop)
        })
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
        Schema::new(self)?;
        self.validate_metrics()?;
        self.actions.iter().try_for_each(Variable::validate_action)?;
        for Variable { name, step, offset_from, setpoint, .. } in self.inputs.iter().chain(&self.observations) {
            if step.is_some() || offset_from.is_some() || setpoint.is_some() {
                return Err(format!("{name:?} is not an action, so it takes no step, offset_from or setpoint"));
            }
        }
        if let Some(Variable { name, .. }) = self.observations.iter().chain(&self.actions).find(|entry| entry.per_site)
        {
            return Err(format!("{name:?} is not an input, so it takes no per_site"));
        }
        for Constraint { name, min, max, .. } in &self.constraints {
            let bounds: Vec<_> = min.iter().chain(max).collect();
            if bounds.is_empty() || !bounds.is_sorted() || bounds.iter().any(|bound| !bound.is_finite()) {
                return Err(format!("the constraint {name:?} needs a finite min, max, or min <= max, not {bounds:?}"));
            }
        }
        // They are the keys of a site's [limits].
        let names = self.actions.iter().flat_map(|action| [&action.name].into_iter().chain(&action.setpoint));
        let mut names = names.chain(self.constraints.iter().map(|constraint| &constraint.name));
        let mut unique_names = std::collections::HashSet::new();
        match names.find(|name| name.trim().is_empty() || !unique_names.insert(*name)) {
            Some(name) => Err(format!("{name:?} is empty or names two of the actions, setpoints and constraints")),
            None => Ok(()),
        }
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
