//! Imports logs in every supported form and compares the values with those of a clean log.

mod advice;
mod bad_values;
mod expressions;
mod parquet_files;
mod support;
mod task_files;
mod text_files;
mod time;
