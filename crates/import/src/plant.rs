//! What a site's config says about the plant and its log.

use std::collections::BTreeMap;
use std::path::PathBuf;

use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::{Deserialize, Deserializer, Serialize};

use crate::settings::{UNANSWERED, check_answer};
use crate::{ImportError, ImportErrorKind, Limits, LogFormat, Signals, Task};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlantConfig {
    /// The tags that a task may read. `None` allows all.
    pub shared_columns: Option<Vec<String>>,
    /// Import skips older rows.
    pub equipment_changed: Option<LocalTime>,
    pub format: LogFormat,
    /// Inputs and observations that are the same on every row, by the task's name and in the plant's unit.
    #[serde(deserialize_with = "deserialize_constants")]
    pub constants: BTreeMap<String, f64>,
    pub limits: Limits,
    pub signals: Signals,
    /// The file with the contracts that were proposed from the site's log before. Import proposes only what they lack.
    #[serde(skip)]
    pub signals_path: Option<PathBuf>,
    /// The files that the site trains on. Live rows must agree with their units and time zone.
    pub logs: Vec<PathBuf>,
    pub has_trial: bool,
    /// The config's `control.series`.
    pub live_series: Option<String>,
    /// The tasks that the config also serves. An entry that only they use is ignored.
    #[serde(skip)]
    pub other_tasks: Vec<Task>,
}

/// A TOML date or date and time, quoted or not. Without an offset, it is in the plant's zone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct LocalTime(String);

impl TryFrom<toml::Value> for LocalTime {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        let text = value.as_str().map(String::from).or(value.as_datetime().map(ToString::to_string));
        let time = Self(text.unwrap_or_default());
        time.to_timestamp(&TimeZone::UTC).map(|_| time)
    }
}

impl LocalTime {
    pub(crate) fn to_timestamp(&self, zone: &TimeZone) -> Result<Timestamp, String> {
        let timestamp = self.0.parse().or_else(|_| zone.to_timestamp(self.0.parse()?));
        timestamp.map_err(|_| "expected a date such as 2026-03-01, or a time such as 2026-03-01T14:00:00".into())
    }
}

/// A number, or NaN for [`UNANSWERED`].
#[derive(Deserialize)]
#[serde(try_from = "toml::Value")]
struct NumericAnswer(f64);

impl TryFrom<toml::Value> for NumericAnswer {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        match value {
            toml::Value::Float(number) => Ok(Self(number)),
            toml::Value::Integer(number) => Ok(Self(number as f64)),
            toml::Value::String(text) if text == UNANSWERED => Ok(Self(f64::NAN)),
            _ => Err(format!("expected a number without quotes, not {value}")),
        }
    }
}

/// Reads `[constants]`. A value that is still `"?"` becomes NaN, which import reports with the other open questions.
pub fn deserialize_constants<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeMap<String, f64>, D::Error> {
    let answers = BTreeMap::<String, NumericAnswer>::deserialize(deserializer)?;
    Ok(answers.into_iter().map(|(name, answer)| (name, answer.0)).collect())
}

pub(crate) fn deserialize_bound<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<f64>, D::Error> {
    Ok(Option::<NumericAnswer>::deserialize(deserializer)?.map(|answer| answer.0))
}

impl PlantConfig {
    /// Returns an error for each value of a `per_site` input or constraint that is missing or unanswered.
    pub(crate) fn check_site_values(&self, task: &Task) -> Vec<ImportError> {
        let mut errors = Vec::new();
        let mut check_value = |name: &str, key: String, value: Option<f64>, remedy: Option<&str>| {
            let message = match value {
                Some(value) if !value.is_nan() => None,
                Some(_) => check_answer(&key, UNANSWERED).err(),
                None => Some(format!("{key} is missing. {}", remedy.unwrap_or("The task needs it from every site"))),
            };
            let error = message.map(|message| ImportError::new(ImportErrorKind::InvalidSettings, message));
            errors.extend(error.map(|error| error.with_task_column(name)));
        };
        for input in task.inputs.iter().filter(|input| input.per_site && !self.format.has_tag(&input.name)) {
            let remedy =
                input.estimate.as_ref().map(|_| "`pessimist check-log --write-constants` estimates it from the log");
            let (name, remedy) = (&input.name, remedy.or(input.description.as_deref()));
            check_value(name, format!("constants.{name}"), self.constants.get(name).copied(), remedy);
        }
        for constraint in task.constraints.iter().filter(|constraint| constraint.per_site) {
            let (name, entry) = (&constraint.name, self.limits.get_entry(&constraint.name));
            for (key, task_bound, bound) in [("min", constraint.min, entry.min), ("max", constraint.max, entry.max)] {
                if task_bound.is_some() {
                    check_value(name, format!("limits.{name}.{key}"), bound, constraint.description.as_deref());
                }
            }
        }
        errors
    }
}
