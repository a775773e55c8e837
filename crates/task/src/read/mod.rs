//! Reads files into one table, in file order and in the task's units.

mod cells;
mod csv;
mod daylight_saving;
mod dialect;
mod file_reader;
mod layout;
mod live;
mod number;
mod parquet;
mod source;
mod timestamp;

use std::collections::HashMap;
use std::path::PathBuf;

use dialect::Dialect;
use file_reader::FileReader;
use layout::{ValueColumns, describe_names};
pub(crate) use layout::{normalize_name, split_unit};
pub(crate) use live::{LiveReader, LiveRow};
use source::{FileLabel, Source};
use unicode_normalization::UnicodeNormalization;

use crate::schema::Slot;
use crate::settings::Settings;
use crate::table::Table;
use crate::{ImportError, ImportErrorKind, ImportReport, WarningKind};

/// The series index of a row that sorting removes.
pub(crate) const SKIPPED_SERIES: u32 = u32::MAX;

/// Table rows that come from consecutive lines of one file.
struct Origin {
    start_row: u32,
    file_index: u32,
    start_line: u64,
}

/// Maps a table row, before sorting, to its file and line.
#[derive(Default)]
pub(crate) struct Origins {
    labels: Vec<FileLabel>,
    runs: Vec<Origin>,
}

impl Origins {
    /// Records that `row`, the table's newest, comes from the newest file.
    fn push_row(&mut self, row: u32, line: u64) {
        let file_index = self.labels.len() as u32 - 1;
        let continues_run =
            |run: &Origin| run.file_index == file_index && run.start_line + u64::from(row - run.start_row) == line;
        if !self.runs.last().is_some_and(continues_run) {
            self.runs.push(Origin { start_row: row, file_index, start_line: line });
        }
    }

    pub fn describe_row(&self, row: u32) -> String {
        let run = &self.runs[self.runs.partition_point(|run| run.start_row <= row) - 1];
        self.labels[run.file_index as usize].describe_line(run.start_line + u64::from(row - run.start_row))
    }
}

/// Everything that has been read so far.
pub(crate) struct RawRows {
    pub table: Table,
    /// For each table row, an index into `series_names`, or [`SKIPPED_SERIES`].
    pub series_indexes: Vec<u32>,
    pub series_names: Vec<String>,
    series_by_name: HashMap<String, u32>,
    pub origins: Origins,
    /// For each field, whether any file has its column or tag.
    is_present: Vec<bool>,
    pub report: ImportReport,
}

impl RawRows {
    fn new(settings: &Settings) -> Self {
        Self {
            table: Table::new(&settings.schema),
            series_indexes: Vec::new(),
            series_names: Vec::new(),
            series_by_name: HashMap::new(),
            origins: Origins::default(),
            is_present: vec![false; settings.fields.len()],
            report: ImportReport::default(),
        }
    }

    pub fn from_columns(settings: &Settings, seconds: &[i64], series: &[&str], columns: &[(&str, &[f64])]) -> Self {
        let mut rows = Self::new(settings);
        rows.origins.labels.push(FileLabel { name: "the log".into(), position_noun: "row" });
        rows.origins.push_row(0, 1);
        rows.report.row_count = seconds.len();
        rows.table.set_row_count(seconds.len());
        for (row, seconds) in seconds.iter().enumerate() {
            rows.table.timestamps[row] = seconds * 1_000_000;
            let series_index = rows.intern_series(if series.is_empty() { "" } else { series[row] });
            rows.series_indexes.push(series_index);
        }
        for &(tag, values) in columns {
            assert_eq!(values.len(), seconds.len(), "the column {tag:?} needs one value for each timestamp");
            for (field, settings) in settings.find_tag_fields(tag) {
                for (row, &value) in values.iter().enumerate() {
                    rows.table.set_value(row, field.slot, settings.decode_number(field, value));
                }
            }
        }
        rows
    }

    /// Spellings that look the same, such as one with a no-break space, are one series.
    fn intern_series(&mut self, spelling: &str) -> u32 {
        if let Some(&index) = self.series_by_name.get(spelling) {
            return index;
        }
        let name: String = spelling.trim_end_matches('\0').nfkc().collect();
        let index = *self.series_by_name.entry(name.clone()).or_insert_with(|| {
            self.series_names.push(name);
            self.series_names.len() as u32 - 1
        });
        self.series_by_name.insert(spelling.into(), index);
        index
    }
}

/// `is_required` says for each field whether some file must have it.
pub(crate) fn read_files(paths: &[PathBuf], settings: &Settings, is_required: &[bool]) -> Result<RawRows, ImportError> {
    let mut rows = RawRows::new(settings);
    let mut last_file_columns = String::new();
    for (path, dialect) in paths.iter().zip(Dialect::detect_all(paths, settings)?) {
        let Source { label, layout, header_line, batches } = Source::open_file(path, settings)?;
        let file_stem = path.file_stem().unwrap_or_default().to_string_lossy();
        let default_series = if settings.format.series_from_file_name { &file_stem } else { "" };
        let mut reader = FileReader::new(settings, dialect, label, layout, default_series, &mut rows);
        reader.check_header_units(header_line, &mut rows.report)?;
        for batch in batches {
            reader.read_batch(&batch?, &mut rows)?;
        }
        last_file_columns = match reader.layout.values {
            ValueColumns::Wide(_) => format!("The columns are {}", describe_names(&reader.layout.names)),
            ValueColumns::Long { .. } => format!("Unused tags are {}", describe_names(&reader.list_other_tags())),
        };
        reader.resolve_daylight_saving(&mut rows);
    }
    if rows.report.row_count > 0 {
        check_columns(&mut rows, settings, is_required, &last_file_columns)?;
    }
    Ok(rows)
}

fn check_columns(rows: &mut RawRows, settings: &Settings, is_required: &[bool], hint: &str) -> Result<(), ImportError> {
    let files = match &rows.origins.labels[..] {
        [label] => label.name.clone(),
        labels => format!("all {} files", labels.len()),
    };
    for (index, field) in settings.schema.get_logged_fields().filter(|&(index, _)| !rows.is_present[index]) {
        let absence = format!("{files}: the column {:?} is missing", settings.fields[index].tag);
        if field.slot == Slot::Terminal {
            let format_message = || format!("{absence}, so no row is terminal");
            rows.report.add_warning(WarningKind::AbsentColumn, Some(&field.name), format_message);
        } else if is_required[index] && !field.is_optional {
            let remedy = format!("if it has another name, give that as format.columns.{}", field.name);
            let error = ImportError::new(ImportErrorKind::MissingColumn, format!("{absence}; {remedy}. {hint}"));
            return Err(error.with_task_column(&field.name));
        }
    }
    Ok(())
}
