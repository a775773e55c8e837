//! Reads files into one table, in file order and in the task's units.
//!
//! A problem never ends the reading, so that one pass reports all of them. Damage is skipped and counted. What the
//! site's config must resolve, such as an unknown unit, becomes an error in the report.

pub(crate) mod ambiguity;
pub(crate) mod arrays;
mod cells;
pub(crate) mod container;
mod control_status;
mod corrupt_files;
pub(crate) mod csv;
mod daylight_saving;
mod dialect;
mod file_reader;
mod gzip;
mod header_zone;
pub(crate) mod layout;
pub(crate) mod legend;
mod live;
mod live_series;
mod lost_updates;
pub(crate) mod neighbors;
pub(crate) mod number;
pub(crate) mod numeric_time;
pub(crate) mod parquet;
mod raw_rows;
pub(crate) mod row_counts;
mod row_lengths;
mod source;
pub(crate) mod sources;
mod statistic_labels;
mod swapped_dates;
pub(crate) mod tag_spellings;
pub(crate) mod text;
pub(crate) mod time_spelling;
pub(crate) mod timestamp;
pub(crate) mod unit_columns;
pub(crate) mod unit_rows;
mod workbook;
mod year_order;

use ambiguity::{FilePeriod, Purpose, UnitUsage, check_ambiguities};
use container::{DocumentName, is_encoded, visit_documents};
use corrupt_files::CorruptFiles;
use dialect::Dialect;
use file_reader::FileReader;
pub(crate) use live::{LiveLine, LiveReader, LiveRow};
pub(crate) use live_series::find_live_series;
pub(crate) use lost_updates::LostUpdate;
use lost_updates::LostUpdateTracker;
pub(crate) use raw_rows::{Origins, RawRows, SKIPPED_SERIES};
pub(crate) use source::MAX_ROW_COUNT;
use source::Source;
use tag_spellings::TagSpellings;

use crate::files::{LogFiles, list_log_files};
use crate::report::join_messages;
use crate::settings::Settings;
use crate::table::Table;
use crate::{ImportError, ImportErrorKind};

/// `is_required` says for each field whether some file must have it. Fails only if no file is readable, or the
/// memory is full.
pub(crate) fn read_files(
    files: LogFiles,
    settings: &Settings,
    is_required: &[bool],
    purpose: Purpose,
) -> Result<RawRows, ImportError> {
    let dialects = Dialect::detect_all(&files.paths, visit_documents, settings);
    let read_documents = |earlier_spellings: &[TagSpellings]| {
        let (mut rows, mut errors, mut column_hint) = (RawRows::new(settings), Vec::new(), None);
        if settings.holds_values() {
            rows.table = Table::new_sparse(&settings.schema);
        }
        rows.tag_spellings
            .iter_mut()
            .zip(earlier_spellings)
            .for_each(|(spellings, earlier)| spellings.clone_from(earlier));
        let mut corrupt_files = CorruptFiles::default();
        for path in &files.paths {
            visit_documents(path, &mut |name, content| {
                if rows.is_memory_full {
                    return;
                }
                let source = Source::open_document(name, content, settings);
                match source.and_then(|source| read_source(source, name, dialects.get(&name.path), settings, &mut rows))
                {
                    Ok(hint) => {
                        corrupt_files.intact_documents.insert(name.path.clone());
                        column_hint = Some(hint);
                    }
                    Err(error) => {
                        corrupt_files.paths.insert(path);
                        if error.kind == ImportErrorKind::UnreadableFile
                            && name.path == path.display().to_string()
                            && is_encoded(path)
                        {
                            corrupt_files.corrupt_paths.insert(path);
                        }
                        errors.push(error);
                    }
                }
            });
        }
        if settings.holds_values() && !rows.is_memory_full {
            corrupt_files.add_lost_updates(&files.paths, settings, &mut rows);
        }
        (rows, errors, column_hint)
    };
    let (mut rows, mut errors, mut column_hint) = read_documents(&[]);
    if rows.tag_spellings.iter().any(TagSpellings::has_read_other_tag) {
        let RawRows { tag_spellings, .. } = { rows };
        (rows, errors, column_hint) = read_documents(&tag_spellings);
    }
    let Some(column_hint) = column_hint.filter(|_| !rows.is_memory_full) else {
        return Err(ImportError::combine_errors(errors));
    };
    rows.report.skipped_files = files.skipped;
    let remarks =
        rows.label_columns.iter().flat_map(|(name, column)| column.list_texts().map(move |text| (name, text)));
    let list_units = |(name, text): (&String, &String)| {
        legend::list_remarked_units(&format!("the column {}", crate::error::quote_cell(name)), text, settings)
    };
    Vec::from_iter(remarks.flat_map(list_units)).into_iter().for_each(|unit| rows.record_foreign_unit(unit));
    for error in errors {
        error.foreign_units.iter().for_each(|unit| rows.record_foreign_unit(unit.clone()));
        if error.is_skippable {
            rows.report.skipped_files.push(error.to_string())
        } else {
            rows.report.errors.push(error)
        }
    }
    if rows.table.count_rows() + rows.report.skipped_rows.other_tag > 0 || !rows.report.errors.is_empty() {
        // A missing column may be in what was skipped.
        let skipped_files = join_messages(&rows.report.skipped_files);
        rows.check_columns(settings, is_required, format!("{column_hint}\n  {skipped_files}").trim_end());
    }
    if let Some(dates) = rows.swap_evidence.find_swapped_date_across_sheets() {
        swapped_dates::report_swapped_date(&rows.origins.describe_files(), dates, &mut rows.report);
    }
    if settings.format.date_order.is_none() {
        rows.swap_evidence.check_single_date(&rows.origins.describe_files(), &mut rows.report);
        rows.year_evidence.check_single_date(&mut rows.report);
    }
    // With steps of over a day, the same day of each month is an ordinary log.
    if settings.task.step_seconds <= 86_400.0 {
        rows.year_evidence.check_period(&mut rows.report);
    }
    rows.join_live_series(settings);
    rows.summarize_problems();
    check_ambiguities(&mut rows, settings, purpose);
    Ok(rows)
}

/// Returns no rows, but the undeclared units, the kinds of timestamp and the series at the start of the site's log files.
/// Live rows must be read as those were. Import reports the files that are unreadable.
pub(crate) fn read_log_conventions(settings: &Settings) -> RawRows {
    let is_declared = settings.format.time_zone.is_some()
        && !settings.tags.iter().any(|tag| tag.is_unit_undeclared)
        && !settings.format.series_from_file_name;
    let paths = settings.log_paths.iter().filter(|_| !is_declared).flat_map(|path| list_log_files(&[path]));
    let mut sample = RawRows::new(settings);
    let paths: Vec<_> = paths.flatten().collect();
    let dialects = Dialect::detect_all(&paths, visit_documents, settings);
    for path in paths {
        visit_documents(&path, &mut |name, content| {
            let Ok(source) = Source::open_document(name, content, settings) else { return };
            let batches = source.batches.filter(|batch| !batch.as_ref().is_ok_and(|batch| batch.lines.is_empty()));
            let source = Source { batches: Box::new(batches.take(1)), ..source };
            let _ = read_source(source, name, dialects.get(&name.path), settings, &mut sample);
            sample.truncate_rows(0);
        });
    }
    let mut rows = RawRows::new(settings);
    for name in &sample.series_names {
        rows.intern_series(name);
    }
    let keep_unit = |usage: UnitUsage| UnitUsage { undeclared_unit: usage.undeclared_unit, ..UnitUsage::default() };
    rows.unit_usages = sample.unit_usages.into_iter().map(keep_unit).collect();
    [rows.zoned_period, rows.local_period] =
        [sample.zoned_period, sample.local_period].map(|period| Some(FilePeriod::new(&period?.name)));
    rows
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
    reader.text_column_names = source.text_column_names;
    reader.lost_updates = settings.holds_values().then(LostUpdateTracker::default);
    for batch in source.batches {
        batch.and_then(|batch| reader.read_batch(&batch, rows)).inspect_err(|_| rows.truncate_rows(start_row))?;
    }
    rows.has_empty_file |= rows.table.count_rows() == start_row;
    reader.check_swapped_dates(source.is_sheet, start_row, rows);
    reader.record_year_evidence(start_row, rows);
    reader.resolve_daylight_saving(start_row, rows);
    reader.report_uncertain_units(rows);
    reader.record_lacking_columns(rows);
    reader.record_setpoint_names(rows);
    rows.add_lost_updates(reader.lost_updates.take().unwrap_or_default().collect_updates(settings));
    Ok(reader.describe_columns())
}
