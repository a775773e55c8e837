//! Parquet files.

use std::error::Error;
use std::fs::File;
use std::path::{Path, PathBuf};

use arrow_array::ArrayRef;
use arrow_schema::{ArrowError, DataType, TimeUnit};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};

use super::layout::Layout;
use super::source::{BATCH_ROW_COUNT, Batch, FileLabel, Source, explain_layout_error};
use crate::ImportError;
use crate::settings::Settings;

pub(crate) struct ParquetSource {
    path: PathBuf,
    reader: ParquetRecordBatchReader,
    used_columns: Vec<usize>,
    next_row_number: u64,
    is_from_spark: bool,
}

impl ParquetSource {
    pub fn open_file(file: File, path: &Path, settings: &Settings) -> Result<Source, ImportError> {
        let builder = call_decoder(path, || ParquetRecordBatchReaderBuilder::try_new(file))?;
        let label = FileLabel { name: path.display().to_string(), position_noun: "row" };
        label.check_row_count(builder.metadata().file_metadata().num_rows().unsigned_abs())?;
        let names: Vec<_> = builder.schema().fields().iter().map(|field| field.name().trim().to_string()).collect();
        let layout =
            Layout::from_header(&names, settings).map_err(|error| explain_layout_error(error, &label.name, &names))?;
        let is_from_spark = builder.schema().metadata().keys().any(|key| key.starts_with("org.apache.spark."));
        let used_columns = layout.list_used_columns();
        let projection = ProjectionMask::roots(builder.parquet_schema(), used_columns.clone());
        let reader =
            call_decoder(path, || builder.with_projection(projection).with_batch_size(BATCH_ROW_COUNT).build())?;
        let batches = Box::new(Self { path: path.into(), reader, used_columns, next_row_number: 1, is_from_spark });
        Ok(Source { label, layout, header_line: 0, batches })
    }
}

impl Iterator for ParquetSource {
    type Item = Result<Batch, ImportError>;

    fn next(&mut self) -> Option<Self::Item> {
        let read_batch = || {
            let Some(batch) = self.reader.next().transpose()? else { return Ok(None) };
            let first_row_number = self.next_row_number;
            self.next_row_number += batch.num_rows() as u64;
            let columns = batch.columns().iter().map(|column| simplify_column(column, self.is_from_spark));
            let columns = columns.collect::<Result<Vec<_>, _>>()?;
            Ok::<_, ArrowError>(Some(Batch {
                columns: self.used_columns.iter().copied().zip(columns).collect(),
                lines: (first_row_number..self.next_row_number).collect(),
                truncated_lines: Vec::new(),
            }))
        };
        call_decoder(&self.path, read_batch).transpose()
    }
}

/// Expands dictionaries and gives all text, and all timestamps that are instants, one representation.
fn simplify_column(column: &ArrayRef, is_from_spark: bool) -> Result<ArrayRef, ArrowError> {
    // Instants are stored in UTC whatever their zone, and Arrow cannot format a named zone without `chrono-tz`.
    let cast_to_utc = |unit: &TimeUnit| arrow_cast::cast(column, &DataType::Timestamp(*unit, Some("+00:00".into())));
    match column.data_type() {
        DataType::Dictionary(_, value_type) => simplify_column(&arrow_cast::cast(column, value_type)?, is_from_spark),
        DataType::Timestamp(unit, Some(_)) => cast_to_utc(unit),
        // Spark writes instants as INT96, which has no zone and which Arrow reads as nanoseconds.
        DataType::Timestamp(unit @ TimeUnit::Nanosecond, None) if is_from_spark => cast_to_utc(unit),
        DataType::LargeUtf8 | DataType::Utf8View | DataType::Binary | DataType::LargeBinary | DataType::BinaryView => {
            arrow_cast::cast(column, &DataType::Utf8)
        }
        _ => Ok(column.clone()),
    }
}

/// The parquet crate panics on some corrupt files, which must not stop a site's agent.
fn call_decoder<T, E: Error>(path: &Path, decode: impl FnOnce() -> Result<T, E>) -> Result<T, ImportError> {
    let create_error = |cause: &dyn std::fmt::Display| {
        ImportError::from_unreadable_file(path, format!("the Parquet file is truncated or corrupt ({cause})"))
    };
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(decode));
    result.map_err(|_| create_error(&"the decoder failed"))?.map_err(|cause| create_error(&cause))
}
