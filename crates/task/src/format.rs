//! How one site's files differ from the task's columns: the `[format]` table of a site's config.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The default reads a file whose columns have the task's names and units. `docs/logs.md` describes each setting.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogFormat {
    pub(crate) encoding: Option<String>,
    pub(crate) decimal_mark: Option<DecimalMark>,
    pub(crate) time_zone: Option<String>,
    pub(crate) date_order: Option<DateOrder>,
    pub(crate) date_column: Option<String>,
    pub(crate) timestamp_format: Option<String>,
    pub(crate) timestamp_unit: Option<TimestampUnit>,
    pub(crate) timestamp_tolerance_seconds: Option<f64>,
    pub(crate) hold_seconds: Option<f64>,
    pub(crate) reward_aggregation: RewardAggregation,
    pub(crate) duplicates: Duplicates,
    pub(crate) missing_values: Vec<Marker>,
    pub(crate) tag_column: Option<String>,
    pub(crate) value_column: Option<String>,
    pub(crate) quality_column: Option<String>,
    pub(crate) good_quality: Vec<Marker>,
    pub(crate) series_from_file_name: bool,
    /// Keyed by the task's column name.
    pub(crate) columns: BTreeMap<String, ColumnEntry>,
}

impl LogFormat {
    pub(crate) fn get_column_format(&self, task_column: &str) -> ColumnFormat {
        match self.columns.get(task_column) {
            Some(ColumnEntry::Tag(tag)) => ColumnFormat { tag: Some(tag.clone()), ..ColumnFormat::default() },
            Some(ColumnEntry::Table(format)) => format.clone(),
            None => ColumnFormat::default(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "expected a tag name, or a table of tag, unit, scale, offset, missing_values and hold_seconds"
)]
pub(crate) enum ColumnEntry {
    Tag(String),
    Table(ColumnFormat),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct ColumnFormat {
    pub tag: Option<String>,
    pub unit: Option<String>,
    pub scale: Option<f64>,
    pub offset: Option<f64>,
    pub missing_values: Vec<Marker>,
    pub hold_seconds: Option<f64>,
}

/// A cell value named in the settings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a number or a string")]
pub(crate) enum Marker {
    Number(f64),
    Text(String),
}

impl Marker {
    pub fn parse_number(&self) -> Option<f64> {
        match self {
            Self::Number(number) => Some(*number),
            Self::Text(text) => text.trim().replace(',', ".").parse().ok(),
        }
    }

    pub fn matches_text(&self, cell: &str) -> bool {
        match self {
            Self::Number(number) => cell.parse() == Ok(*number),
            Self::Text(text) => text.trim().eq_ignore_ascii_case(cell),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DecimalMark {
    #[serde(rename = ".")]
    Point,
    #[serde(rename = ",")]
    Comma,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum DateOrder {
    DayFirst,
    MonthFirst,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum TimestampUnit {
    Seconds,
    Milliseconds,
    Microseconds,
    Nanoseconds,
    /// Local days since 1899-12-30.
    SpreadsheetDays,
    /// The index of the step in its series.
    Steps,
}

/// Which value a step's reward takes when the log has several rows in the step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RewardAggregation {
    #[default]
    First,
    Mean,
    Sum,
}

/// Which value is kept when rows with the same series and timestamp disagree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Duplicates {
    #[default]
    Error,
    First,
    Last,
}
