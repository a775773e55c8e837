//! Imports logs in every supported form and compares the values with those of a clean log.

mod archives;
mod bad_values;
mod expressions;
mod frozen;
mod headers;
mod irregular_exports;
mod live_feeds;
mod lost_updates;
mod meter_updates;
mod misreadings;
mod parquet_files;
mod periods;
mod plants;
mod recorded_rows;
mod row_accounting;
mod row_agreement;
mod rows;
mod several_meters;
mod soft_sensors;
mod support;
mod task_files;
mod template;
mod text_files;
mod time;
mod units;
