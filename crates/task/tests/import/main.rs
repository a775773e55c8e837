//! Imports logs in every supported form and compares the values with those of a clean log.

mod archives;
mod bad_values;
mod expressions;
mod headers;
mod parquet_files;
mod plants;
mod rows;
mod support;
mod task_files;
mod text_files;
mod time;
mod units;
