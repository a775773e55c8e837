//! Imports logs in every supported form and compares the values with those of a clean log.

mod parquet_files;
mod support;
