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
mod expression;
mod format;
mod import;
mod log;
mod read;
mod report;
mod schema;
mod sensors;
mod settings;
mod table;
mod task;
mod transitions;
mod units;
mod write;

pub use advice::{Advice, Advisor, Coverage, Limits, PolicyFunction, Recommendation};
pub use error::{ImportError, ImportErrorKind};
pub use format::LogFormat;
pub use import::{import_log, import_reference_log};
pub use log::{Log, LogBuilder, Segment};
pub use report::{ColumnReport, DroppedTransitions, ImportReport, SkippedRows, Warning, WarningKind};
pub use task::{Columns, Reference, Reward, Role, Task, TaskError, Variable, read_text_file};
pub use write::{WriteError, write_csv, write_parquet};
