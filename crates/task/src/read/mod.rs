//! Reads files into one table, in file order and in the task's units.
//!
//! A problem never ends the reading, so that one pass reports all of them. Damage is skipped and counted. What the
//! site's config must resolve, such as an undeclared unit, becomes an error in the report.

pub(crate) mod arrays;
mod cells;
pub(crate) mod container;
pub(crate) mod csv;
mod daylight_saving;
mod dialect;
mod file_reader;
pub(crate) mod layout;
mod live;
pub(crate) mod number;
pub(crate) mod numeric_time;
pub(crate) mod parquet;
mod raw_rows;
mod source;
pub(crate) mod text;
mod time_spelling;
pub(crate) mod timestamp;
mod workbook;

use container::{DocumentName, visit_documents};
use dialect::Dialect;
use file_reader::FileReader;
pub(crate) use live::{LiveReader, LiveRow};
pub(crate) use raw_rows::{Origins, RawRows, SKIPPED_SERIES};
use source::Source;

use crate::ImportError;
use crate::files::LogFiles;
use crate::settings::Settings;

/// `is_required` says for each field whether some file must have it. Fails only if no file is readable.
pub(crate) fn read_files(files: LogFiles, settings: &Settings, is_required: &[bool]) -> Result<RawRows, ImportError> {
    let dialects = Dialect::detect_all(&files.paths, settings);
    let mut rows = RawRows::new(settings);
    let (mut errors, mut column_hint) = (Vec::new(), None);
    for path in &files.paths {
        visit_documents(path, &mut |name, content| {
            let source = Source::open_document(name, content, settings);
            match source.and_then(|source| read_source(source, name, dialects.get(&name.path), settings, &mut rows)) {
                Ok(hint) => column_hint = Some(hint),
                Err(error) => errors.push(error),
            }
        });
    }
    let Some(column_hint) = column_hint else { return Err(ImportError::combine_errors(errors)) };
    rows.report.skipped_files = files.skipped;
    for error in errors {
        if error.is_skippable {
            rows.report.skipped_files.push(error.to_string())
        } else {
            rows.report.errors.push(error)
        }
    }
    if rows.table.count_rows() + rows.report.skipped_rows.other_tag > 0 || !rows.report.errors.is_empty() {
        rows.check_columns(settings, is_required, &column_hint);
    }
    rows.summarize_problems(settings);
    Ok(rows)
}

/// Returns a description of the file's columns. A file that fails to decode contributes no row, because a checksum
/// error does not say which rows are wrong.
fn read_source(
    source: Source,
    name: &DocumentName,
    dialect: Option<&Dialect>,
    settings: &Settings,
    rows: &mut RawRows,
) -> Result<String, ImportError> {
    let format = source.get_format(settings);
    let dialect = dialect.copied().unwrap_or(Dialect::new(format, source.delimiter));
    let default_series = if format.series_from_file_name { &name.stem } else { "" };
    let start_row = rows.table.count_rows();
    rows.origins.push_file(source.label.clone(), source.is_recorded);
    let mut reader = FileReader::new(settings, format, dialect, source.label, default_series);
    for batch in source.batches {
        batch.and_then(|batch| reader.read_batch(&batch, rows)).inspect_err(|_| rows.truncate_rows(start_row))?;
    }
    reader.resolve_daylight_saving(start_row, rows);
    reader.note_lacking_columns(rows);
    Ok(reader.describe_columns())
}
