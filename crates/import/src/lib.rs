//! Reads and resamples log files into transitions.
//!
//! A [`Task`] defines the learning problem that all sites share, and a [`PlantConfig`] says how one site differs
//! from it. [`import_log`] turns its files into a [`Log`] of transitions in stages that work on one table in place:
//! `read` decodes cells, `align` sorts them for `resample`, which puts them on the grid of steps, `contracts` marks the
//! unknown values, `derive` evaluates the task's expressions, and `transitions` drops the rows that cannot be learned
//! from. `rows` applies the same stages to a live feed.

mod align;
mod cell_contents;
mod column_names;
mod constants;
mod constraint_formulas;
mod contracts;
mod day_changes;
mod derive;
mod diagnosis;
mod draft;
mod error;
mod feed_observer;
mod files;
mod format;
mod import;
mod limits;
mod other_tasks;
mod plant;
mod read;
mod report;
mod resample;
mod rows;
mod safe_ranges;
mod sensors;
mod settings;
mod sparse_cells;
mod table;
mod transitions;
mod units;
mod write;

use pessimist_task::*;

pub use cell_contents::{is_other_unit, list_legend_units, split_cell_unit};
pub use column_names::{is_same_column_name, is_unit_column_name, split_column_unit};
pub use day_changes::hide_day_changes;
pub use draft::{Draft, DraftFile, DraftOptions, copy_site_config, draft_files, insert_constants, insert_signals};
pub use error::{ImportError, ImportErrorKind};
pub use feed_observer::{FeedObserver, LineSummary};
pub use files::{FETCH_DIRECTORY, SUBSTITUTED_SUFFIX, TYPED_SOURCE_EXTENSION, list_log_files, strip_log_extensions};
pub use format::LogFormat;
pub use import::{READING_COLUMN_PREFIX, RECORDED_LOG_PREAMBLE, import_columns, import_log, import_reference_log};
pub use limits::{LimitEntry, Limits, PlantAction};
pub use plant::{LocalTime, PlantConfig, deserialize_constants};
pub use read::layout::normalize_name;
pub use read::row_counts::count_file_rows;
pub use report::{ColumnReport, DroppedTransitions, ImportReport, SkippedRows, Warning, WarningKind};
pub use rows::{Row, RowReader, RowTable, SensorHistory, Tag, normalize_column_name};
pub use units::{is_known_unit, is_same_unit};
pub use write::{WriteError, write_csv, write_parquet};
