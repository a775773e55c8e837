//! What import kept and dropped, and why. A report quotes the log, so it stays at the site.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::Serialize;

use crate::{ImportError, ImportErrorKind, Signals};

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ImportReport {
    pub transition_count: usize,
    /// Transitions without a successor.
    pub terminal_count: usize,
    /// Rows in the files, without headers and empty rows.
    pub row_count: usize,
    pub series_count: usize,
    pub first_timestamp: Option<Timestamp>,
    pub last_timestamp: Option<Timestamp>,
    pub skipped_rows: SkippedRows,
    /// The part of `skipped_rows.not_data` that is truncated or unreadable.
    pub damaged_row_count: usize,
    /// The location and cause of the first 100 of them.
    pub damaged_rows: Vec<String>,
    /// The name of each file that was not read, with the cause.
    pub skipped_files: Vec<String>,
    pub dropped_transitions: DroppedTransitions,
    pub columns: Vec<ColumnReport>,
    /// Optional columns that the site lacks, and the constraints that are therefore unmeasured.
    pub absent_columns: Vec<String>,
    /// The sensors and meters that are still frozen at the end of the log, by their names in the task.
    pub frozen_columns: Vec<String>,
    /// The values that the log gives for the site's constants that have an `estimate` in the task. A soft sensor's
    /// constant is listed only if the config lacks it or has a lower value.
    pub estimated_constants: BTreeMap<String, f64>,
    /// The contracts that the site has stored, and those that the log proposes beside them.
    pub proposed_signals: Signals,
    /// For each column and each value of its proposed `rests_at`, the timestamp at which its last long run there starts.
    #[serde(skip)]
    pub(crate) rest_timestamps: BTreeMap<String, Vec<Option<i64>>>,
    /// For each counter, a few timestamps with their readings. If those change, its contract has an outdated scale.
    #[serde(skip)]
    pub(crate) counter_readings: BTreeMap<String, Vec<(i64, f64)>>,
    pub warnings: Vec<Warning>,
    /// Empty if the import succeeded.
    pub errors: Vec<ImportError>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct SkippedRows {
    /// Units, totals, repeated headers, truncated rows and rows without a timestamp or series.
    pub not_data: usize,
    /// Rows of a long layout whose tag the task does not use.
    pub other_tag: usize,
    pub duplicate: usize,
    /// Local times that do not exist, or that occur twice and cannot be told apart.
    pub daylight_saving: usize,
    pub between_steps: usize,
    pub before_equipment_change: usize,
}

/// Each dropped transition is counted once, under the first cause found.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct DroppedTransitions {
    /// The series continues, but not one step later.
    pub gap: usize,
    /// A lag or mean reaches back past the start of the series or a gap.
    pub history: usize,
    /// The task's `running` is 0 at the start or the end.
    pub not_running: usize,
    pub missing_value: usize,
    pub invalid_value: usize,
    pub out_of_range: usize,
}

/// Counts and statistics of the rows that are on a step. The statistics are of usable values, in the task's unit.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ColumnReport {
    pub name: String,
    pub missing_count: usize,
    pub invalid_count: usize,
    /// The part of `invalid_count` that import took for frozen, an outage, a meter reset or a spike.
    pub suspect_count: usize,
    pub out_of_range_count: usize,
    pub min: Option<f32>,
    pub mean: Option<f32>,
    pub max: Option<f32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WarningKind {
    AbsentColumn,
    SkippedFile,
    MissingFile,
    SkippedRow,
    DamagedRows,
    ConvertedUnit,
    MeterReset,
    TwoValuedAction,
    StatusText,
    OutOfRange,
    UnknownUnit,
    DaylightSaving,
    NoTimeZone,
    Resampled,
    FrozenSensor,
    OutageZeros,
    RewardSpike,
    ConstantSetpoint,
    OutdatedConstant,
    IgnoredEntry,
    OutsideLimits,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Warning {
    pub kind: WarningKind,
    /// The task's name for the column.
    pub column: Option<String>,
    pub message: String,
}

impl ImportReport {
    /// Keeps the first warning of each kind for each column, so that the report's size is bounded.
    pub(crate) fn add_warning(&mut self, kind: WarningKind, column: Option<&str>, message: impl FnOnce() -> String) {
        if !self.warnings.iter().any(|warning| warning.kind == kind && warning.column.as_deref() == column) {
            self.warnings.push(Warning { kind, column: column.map(String::from), message: message() });
        }
    }

    /// Keeps the first error of each kind for each column.
    pub(crate) fn add_error(&mut self, kind: ImportErrorKind, column: Option<&str>, message: impl FnOnce() -> String) {
        if !self.errors.iter().any(|error| error.kind == kind && error.task_column.as_deref() == column) {
            self.errors
                .push(ImportError { task_column: column.map(String::from), ..ImportError::new(kind, message()) });
        }
    }

    /// Returns the report, or its errors as one that holds it.
    pub(crate) fn check_errors(self) -> Result<Self, ImportError> {
        if self.errors.is_empty() {
            return Ok(self);
        }
        let error = ImportError::combine_errors(self.errors.clone());
        Err(ImportError { report: Some(Box::new(self)), ..error })
    }
}

/// Lists the first few of `messages` on indented lines.
pub(crate) fn join_messages(messages: &[String]) -> String {
    /// The most messages that one error lists.
    const MAX_MESSAGE_COUNT: usize = 20;
    let ellipsis = if messages.len() > MAX_MESSAGE_COUNT { "\n  ..." } else { "" };
    messages[..messages.len().min(MAX_MESSAGE_COUNT)].join("\n  ") + ellipsis
}

/// Converts a table's timestamp, which reading has checked to be in range.
pub(crate) fn convert_timestamp(microseconds: i64) -> Timestamp {
    Timestamp::from_microsecond(microseconds).expect("timestamps are checked when they are read")
}
