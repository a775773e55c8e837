//! Parquet files.

use std::error::Error;
use std::fs::File;
use std::sync::Arc;

use arrow_array::ArrayRef;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::Type;

use super::arrays::simplify_array;
use super::container::MAX_EXPANSION_FACTOR;
use super::layout::Layout;
use super::source::{BATCH_ROW_COUNT, Batch, FileLabel, Source};
use crate::ImportError;
use crate::settings::Settings;

/// One column of a batch may have this size whatever the file's, which allows 32 kB in every cell.
const MIN_COLUMN_BYTES: u64 = 64 << 20;

pub(crate) struct ParquetFile {
    name: String,
    /// The size limit of one column of a batch. A dictionary lets a small file repeat a huge text in every row.
    max_column_bytes: u64,
    builder: ParquetRecordBatchReaderBuilder<File>,
    /// `format.int96_is_utc`.
    is_int96_utc: Option<bool>,
}

impl ParquetFile {
    pub fn open_file(file: File, name: &str) -> Result<Self, ImportError> {
        let file_bytes = file.metadata().map_err(|error| ImportError::from_unreadable_file(name, error))?.len();
        let max_column_bytes = MIN_COLUMN_BYTES.max(file_bytes.saturating_mul(MAX_EXPANSION_FACTOR));
        let builder = call_decoder(name, || ParquetRecordBatchReaderBuilder::try_new(file))?;
        Ok(Self { name: name.into(), max_column_bytes, builder, is_int96_utc: None })
    }

    pub fn count_rows(&self) -> u64 {
        self.builder.metadata().file_metadata().num_rows().unsigned_abs()
    }

    pub fn list_names(&self) -> Vec<String> {
        self.builder.schema().fields().iter().map(|field| field.name().trim().to_string()).collect()
    }

    /// Returns each column's unit from its Arrow metadata, or an empty string.
    pub fn list_units(&self) -> Vec<String> {
        let metadata = self.builder.schema().fields().iter().map(|field| field.metadata());
        metadata.map(|keys| keys.get("unit").or(keys.get("units")).cloned().unwrap_or_default()).collect()
    }

    pub(super) fn select_columns(mut self, stem: &str, settings: &Settings) -> Result<Source<'static>, ImportError> {
        let label = FileLabel { name: self.name.clone(), position_noun: "row" };
        label.check_row_count(self.count_rows())?;
        let layout = Layout::from_file_header(self.list_names(), 0, stem, settings, &settings.format);
        let mut layout = Layout { units: self.list_units(), ..layout.map_err(|error| error.explain_error(&label))? };
        let columns = self.builder.parquet_schema().root_schema().get_fields();
        let has_type =
            |column: usize, kind| columns[column].is_primitive() && columns[column].get_physical_type() == kind;
        let list_columns = |kind| (0..columns.len()).filter(move |&column| has_type(column, kind));
        let label_columns = [Type::BYTE_ARRAY, Type::INT64, Type::INT32].into_iter().flat_map(list_columns);
        layout.select_extra_columns(|column| has_type(column, Type::BYTE_ARRAY), label_columns.collect());
        let has_int96_times = layout.groups.iter().any(|group| has_type(group.timestamp, Type::INT96));
        self.is_int96_utc = settings.format.int96_is_utc.filter(|_| has_int96_times);
        if has_int96_times
            && self.is_int96_utc.is_none()
            && settings.time_zone != jiff::tz::TimeZone::UTC
            && !self.states_int96_zone()
        {
            let message = format!(
                "{}: its INT96 timestamps may be UTC or local, and its writer does not say which; set \
                 format.int96_is_utc to true or false",
                label.name
            );
            return Err(ImportError::new(crate::ImportErrorKind::AmbiguousTime, message));
        }
        let layout = Arc::new(layout);
        let (used_columns, mut row_count) = (layout.list_read_columns(), 0);
        let batches = self.read_columns(used_columns.clone())?.map(move |columns| {
            let columns = columns?;
            let first_line = row_count + 1;
            row_count += columns[0].len() as u64;
            let columns = used_columns.iter().copied().zip(columns).collect();
            Ok(Batch { columns, lines: (first_line..row_count + 1).collect(), ..Batch::new(layout.clone()) })
        });
        Ok(Source {
            label,
            is_recorded: false,
            text_column_names: None,
            is_sheet: false,
            delimiter: b',',
            batches: Box::new(batches),
        })
    }

    /// Returns batches of `columns`, which must be in ascending order.
    pub fn read_columns(
        self,
        columns: Vec<usize>,
    ) -> Result<impl Iterator<Item = Result<Vec<ArrayRef>, ImportError>>, ImportError> {
        let has_utc_int96 = self.is_int96_utc.unwrap_or_else(|| self.has_utc_int96());
        let Self { name, builder, max_column_bytes, .. } = self;
        let projection = ProjectionMask::roots(builder.parquet_schema(), columns);
        let mut reader =
            call_decoder(&name, || builder.with_projection(projection).with_batch_size(BATCH_ROW_COUNT).build())?;
        let mut read_batch = move || {
            let Some(batch) = reader.next().transpose()? else { return Ok(None) };
            let columns = batch.columns().iter().map(|column| simplify_array(column, has_utc_int96));
            columns.collect::<Result<_, _>>().map(Some)
        };
        let is_too_large = move |column: &ArrayRef| column.get_buffer_memory_size() as u64 > max_column_bytes;
        Ok(std::iter::from_fn(move || match call_decoder::<Option<Vec<_>>, _>(&name, &mut read_batch) {
            Ok(Some(columns)) if columns.iter().any(is_too_large) => {
                let cause = format!("a column's text expands to over {MAX_EXPANSION_FACTOR} times the file's size");
                Some(Err(ImportError::from_unreadable_file(&name, cause)))
            }
            result => result.transpose(),
        }))
    }

    /// Impala stores the local time in INT96. pyarrow stores UTC for a column with a zone, which only its schema shows.
    fn states_int96_zone(&self) -> bool {
        let metadata = self.builder.metadata().file_metadata();
        let has_schema = metadata
            .key_value_metadata()
            .is_some_and(|entries| entries.iter().any(|entry| entry.key == "ARROW:schema"));
        has_schema || self.has_utc_int96() || metadata.created_by().is_some_and(|writer| writer.starts_with("impala"))
    }

    /// INT96 timestamps have no zone. Spark and Hive, which write through parquet-mr, store UTC in them.
    fn has_utc_int96(&self) -> bool {
        let writer = self.builder.metadata().file_metadata().created_by().unwrap_or_default();
        let has_int96 =
            self.builder.parquet_schema().columns().iter().any(|column| column.physical_type() == Type::INT96);
        let is_from_spark = self.builder.schema().metadata().keys().any(|key| key.starts_with("org.apache.spark."));
        is_from_spark || has_int96 && writer.starts_with("parquet-mr")
    }
}

/// The parquet crate panics on some corrupt files, which must not stop a site's agent.
fn call_decoder<T, E: Error>(name: &str, decode: impl FnOnce() -> Result<T, E>) -> Result<T, ImportError> {
    let create_error = |cause: &dyn std::fmt::Display| {
        ImportError::from_unreadable_file(name, format!("the Parquet file is truncated or corrupt ({cause})"))
    };
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(decode));
    result.map_err(|_| create_error(&"the decoder failed"))?.map_err(|cause| create_error(&cause))
}
