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
    pub(crate) reward_aggregation: Option<RewardAggregation>,
    pub(crate) duplicates: Duplicates,
    pub(crate) missing_values: Vec<Marker>,
    pub(crate) tag_column: Option<String>,
    pub(crate) value_column: Option<String>,
    pub(crate) quality_column: Option<String>,
    pub(crate) good_quality: Vec<Marker>,
    /// Only the rows that have these cells, by column name, are read.
    pub(crate) select: BTreeMap<String, Marker>,
    /// Whether the exporter ends the last line of a file too, so that a line without an end is cut.
    pub(crate) terminates_lines: Option<bool>,
    /// Whether Parquet's INT96 timestamps are UTC, and not local.
    pub(crate) int96_is_utc: Option<bool>,
    pub series_from_file_name: bool,
    pub(crate) keep_suspect_values: bool,
    /// Keyed by the task's column name.
    pub(crate) columns: BTreeMap<String, ColumnEntry>,
}

impl LogFormat {
    pub fn is_reward_summed(&self) -> bool {
        matches!(self.reward_aggregation, Some(RewardAggregation::Sum))
    }

    pub fn has_decimal_comma(&self) -> bool {
        self.decimal_mark == Some(DecimalMark::Comma)
    }

    pub fn get_date_column(&self) -> Option<&str> {
        self.date_column.as_deref()
    }

    pub fn get_quality_column(&self) -> Option<&str> {
        self.quality_column.as_deref()
    }

    pub fn is_good_quality(&self, cell: &str) -> bool {
        self.good_quality.iter().any(|good| good.matches_text(cell))
    }

    /// Returns the unit that `columns` declares for `tag`.
    pub fn find_declared_unit(&self, tag: &str) -> Option<String> {
        let mut tags = self.columns.iter().flat_map(|(name, entry)| entry.list_tags(name));
        tags.find(|(name, format)| format.unit.is_some() && crate::is_same_column_name(tag, name))?.1.unit
    }

    /// Whether `cell` is one of the `missing_values` of all columns, or of a tag that `is_cell_tag` accepts.
    pub fn is_missing_value(&self, cell: &str, is_cell_tag: impl Fn(&str) -> bool) -> bool {
        let number = cell.replace(',', ".").parse().ok();
        let is_match =
            |marker: &Marker| marker.matches_text(cell) || number.is_some() && marker.parse_number() == number;
        let mut tags = self.columns.iter().flat_map(|(name, entry)| entry.list_tags(name));
        self.missing_values.iter().any(is_match)
            || tags.any(|(tag, format)| format.missing_values.iter().any(is_match) && is_cell_tag(&tag))
    }

    pub(crate) fn has_tag(&self, task_column: &str) -> bool {
        self.list_column_tags(task_column).iter().any(|(_, column)| column.tag.is_some())
    }

    /// Returns each tag that the column has had, oldest first.
    pub fn list_tag_names(&self, task_column: &str) -> Vec<String> {
        self.list_column_tags(task_column).into_iter().map(|(tag, _)| tag).collect()
    }

    /// Returns each tag that the column has had, oldest first, with its format. There is at least one.
    pub(crate) fn list_column_tags(&self, task_column: &str) -> Vec<(String, ColumnFormat)> {
        let tags = self.columns.get(task_column).map(|entry| entry.list_tags(task_column));
        tags.filter(|tags| !tags.is_empty()).unwrap_or_else(|| vec![(task_column.into(), ColumnFormat::default())])
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "expected a tag name, a table of tag, unit, scale, offset, missing_values, hold_seconds, \
                 keep_suspect_values, select and label, or a list of those"
)]
pub(crate) enum ColumnEntry {
    Tag(String),
    // Before `Table`, because serde also reads a list as the fields of a struct.
    List(Vec<ColumnEntry>),
    Table(ColumnFormat),
}

impl ColumnEntry {
    fn list_tags(&self, task_column: &str) -> Vec<(String, ColumnFormat)> {
        match self {
            Self::Tag(tag) => {
                vec![(tag.clone(), ColumnFormat { tag: Some(Tags::One(tag.clone())), ..Default::default() })]
            }
            Self::List(entries) => entries.iter().flat_map(|entry| entry.list_tags(task_column)).collect(),
            Self::Table(format) => match &format.tag {
                None => vec![(task_column.into(), format.clone())],
                Some(Tags::One(tag)) => vec![(tag.clone(), format.clone())],
                Some(Tags::Several(tags)) => tags.iter().map(|tag| (tag.clone(), format.clone())).collect(),
            },
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Tags {
    One(String),
    Several(Vec<String>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct ColumnFormat {
    pub tag: Option<Tags>,
    pub unit: Option<String>,
    pub scale: Option<f64>,
    pub offset: Option<f64>,
    pub missing_values: Vec<Marker>,
    pub hold_seconds: Option<f64>,
    pub keep_suspect_values: Option<bool>,
    /// Completes [`LogFormat::select`] for this column of a wide layout.
    pub select: BTreeMap<String, Marker>,
    /// The label of the column to read, where the tag's name spans several.
    pub label: Option<String>,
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
    /// WinCC's `Time_ms`: spreadsheet days times a million.
    SpreadsheetMicrodays,
    /// 100 ns since 1601 in UTC, as in Windows and OPC UA.
    Filetime,
    /// 100 ns since the year 1 in local time.
    DotnetTicks,
    /// The local date and time as digits, such as 202401311405.
    CalendarDigits,
    /// The index of the step in its series.
    Steps,
}

/// Which value a step's reward takes when the log has several rows in the step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RewardAggregation {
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
