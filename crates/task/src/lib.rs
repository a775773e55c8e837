//! Task files, log import and transitions.
//!
//! A [`Task`] defines the learning problem that all sites share, and a [`LogFormat`] says how one site's files differ
//! from it. [`import_log`] turns those files into a [`Log`] of transitions in four stages that work on one table in
//! place: `read` decodes cells, `align` puts rows one step apart, `derive` evaluates the task's expressions, and
//! `transitions` drops the rows that cannot be learned from.

mod advice;
mod align;
mod derive;
mod error;
mod format;
mod import;
mod limits;
mod plant;
mod read;
mod report;
mod rows;
mod sensors;
mod settings;
mod table;
mod transitions;
mod units;
mod write;

pub use advice::{Advice, Advisor, PolicyFunction, Recommendation};
pub use error::{ImportError, ImportErrorKind};
pub use format::LogFormat;
pub use import::{RECORDED_LOG_PREAMBLE, import_columns, import_log, import_reference_log, list_log_files};
pub use limits::{LimitEntry, Limits, PlantAction};
pub use pessimist_task_types::*;
pub use plant::PlantConfig;
pub use report::{ColumnReport, DroppedTransitions, ImportReport, SkippedRows, Warning, WarningKind};
pub use rows::{Row, RowReader, RowTable, Tag, normalize_column_name};
pub use write::{WriteError, write_csv, write_parquet};
