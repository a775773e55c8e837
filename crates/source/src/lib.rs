//! Fetches a site's history from PostgreSQL, an OPC UA server or a command, into CSV files that import reads.
//!
//! Time is divided into disjoint periods. Each is requested whole and merged into one file, which is replaced atomically.
//! The files' names are the only state, so an interrupted fetch has no cursor that could skip or repeat a row.
//! See journal/decisions/site/history-sources.md.

mod column_types;
mod command;
mod config;
mod draft;
mod fetch;
mod merge;
mod opc_ua;
mod period;
mod postgres;
mod row_file;
mod url;

pub use config::SourceConfig;
pub use draft::{SourceOptions, draft_source};
pub use fetch::{FetchSummary, fetch_history, fetch_history_until};
pub use merge::has_lost_rows;
pub use url::is_source_url;
