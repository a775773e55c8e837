//! Appends the batches of one file to the table.

use std::collections::HashMap;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, Int64Type};
use arrow_schema::{DataType, TimeUnit};

use super::cells::{CellDecoder, Cells};
use super::daylight_saving::{RepeatedRow, resolve_repeated_rows};
use super::dialect::Dialect;
use super::layout::{Layout, ValueColumns, normalize_name};
use super::source::{Batch, FileLabel, get_cell};
use super::timestamp::{Instant, TimestampError, TimestampParser};
use super::{RawRows, SKIPPED_SERIES};
use crate::error::quote_cell;
use crate::schema::INVALID;
use crate::settings::Settings;
use crate::{ImportError, ImportReport, WarningKind};

/// A batch row that holds data.
struct Record {
    index: usize,
    line: u64,
    series_index: u32,
    instant: Instant,
    /// In a long layout, the field that the row's tag names.
    field_index: Option<usize>,
    has_good_quality: bool,
}

pub(crate) struct FileReader<'a> {
    settings: &'a Settings,
    dialect: Dialect,
    label: FileLabel,
    pub layout: Layout,
    default_series: String,
    timestamp_parser: TimestampParser<'a>,
    start_row: usize,
    pub repeated_rows: Vec<RepeatedRow>,
    /// In a long layout, the field of each tag seen so far, and the table row of each series and timestamp.
    fields_by_tag: HashMap<String, Option<usize>>,
    rows_by_time: HashMap<(u32, i64), usize>,
}

impl<'a> FileReader<'a> {
    pub fn new(
        settings: &'a Settings,
        dialect: Dialect,
        label: FileLabel,
        layout: Layout,
        default_series: &str,
        rows: &mut RawRows,
    ) -> Self {
        rows.origins.labels.push(label.clone());
        if let ValueColumns::Wide(columns) = &layout.values {
            columns.iter().for_each(|&(field_index, _)| rows.is_present[field_index] = true);
        }
        if let (Some(tag), None, "") = (&settings.series_tag, layout.series, default_series) {
            rows.report.add_warning(WarningKind::AbsentColumn, settings.task.columns.series.as_deref(), || {
                format!("{}: the column {tag:?} is missing, so all rows form one series", label.name)
            });
        }
        Self {
            settings,
            dialect,
            label,
            layout,
            default_series: default_series.into(),
            timestamp_parser: TimestampParser::new(settings, dialect.date_order, dialect.timestamp_unit),
            start_row: rows.table.count_rows(),
            repeated_rows: Vec::new(),
            fields_by_tag: HashMap::new(),
            rows_by_time: HashMap::new(),
        }
    }

    pub fn check_header_units(&self, header_line: u64, report: &mut ImportReport) -> Result<(), ImportError> {
        let ValueColumns::Wide(columns) = &self.layout.values else { return Ok(()) };
        columns.iter().try_for_each(|&(field_index, column)| {
            self.create_decoder(field_index).check_header_unit(&self.layout.names[column], header_line, report)
        })
    }

    pub fn read_batch(&mut self, batch: &Batch, rows: &mut RawRows) -> Result<(), ImportError> {
        rows.report.row_count += batch.lines.len() + batch.truncated_lines.len();
        self.label.check_row_count(rows.report.row_count as u64)?;
        rows.table.reserve_rows(batch.lines.len()).map_err(|_| {
            self.label.create_size_error(format!("the memory is full after {} rows", rows.table.count_rows()))
        })?;
        for &line in &batch.truncated_lines {
            self.skip_row(line, "it has fewer fields than the header", rows);
        }
        let records = self.list_records(batch, rows)?;
        match self.layout.values.clone() {
            ValueColumns::Wide(columns) => self.append_wide_records(batch, &records, &columns, rows),
            ValueColumns::Long { value, .. } => self.append_long_records(batch, &records, value, rows),
        }
    }

    pub fn resolve_daylight_saving(self, rows: &mut RawRows) {
        for (row, timestamp) in resolve_repeated_rows(&self.repeated_rows, &rows.table.timestamps[self.start_row..]) {
            match timestamp {
                Some(timestamp) => rows.table.timestamps[row.row] = timestamp,
                None => {
                    rows.series_indexes[row.row] = SKIPPED_SERIES;
                    self.skip_local_time(row.line, "occurs twice, and the order of the rows does not tell which", rows);
                }
            }
        }
    }

    pub fn list_other_tags(&self) -> Vec<String> {
        let other_tags = self.fields_by_tag.iter().filter(|(_, field_index)| field_index.is_none());
        let mut tags: Vec<_> = other_tags.map(|(tag, _)| tag.clone()).collect();
        tags.sort();
        tags
    }

    fn create_decoder(&self, field_index: usize) -> CellDecoder<'_> {
        CellDecoder::new(self.settings, field_index, self.dialect.decimal_mark, &self.label)
    }

    fn list_records(&mut self, batch: &Batch, rows: &mut RawRows) -> Result<Vec<Record>, ImportError> {
        let tag_column = if let ValueColumns::Long { tag, .. } = self.layout.values { Some(tag) } else { None };
        let cast_column =
            |column: Option<usize>| column.map(|column| batch.cast_to_text(column, &self.label)).transpose();
        let (tags, series, qualities) =
            (cast_column(tag_column)?, cast_column(self.layout.series)?, cast_column(self.layout.quality)?);
        let (mut records, mut previous_series) = (Vec::with_capacity(batch.lines.len()), None);
        for (index, instant) in self.parse_timestamps(batch)?.into_iter().enumerate() {
            let line = batch.lines[index];
            let field_index = tags.as_ref().and_then(|tags| self.find_tag_field(get_cell(tags, index)));
            if tags.is_some() && field_index.is_none() {
                rows.report.skipped_rows.other_tag += 1;
                continue;
            }
            match instant {
                Ok(Instant::Nonexistent) => self.skip_local_time(line, "does not exist in format.time_zone", rows),
                Err(error) => self.handle_timestamp_error(batch, index, error, rows)?,
                // It could belong to any series, and chaining it to the wrong one would invent a transition.
                Ok(_) if series.as_ref().is_some_and(|names| get_cell(names, index).is_empty()) => {
                    self.skip_row(line, "its series is empty", rows);
                }
                Ok(instant) => {
                    let name = series.as_ref().map_or(self.default_series.as_str(), |names| get_cell(names, index));
                    let series_index = match previous_series {
                        Some(previous_index) if rows.series_names[previous_index as usize] == name => previous_index,
                        _ => *previous_series.insert(rows.intern_series(name)),
                    };
                    let has_good_quality = qualities.as_ref().is_none_or(|qualities| {
                        self.settings
                            .format
                            .good_quality
                            .iter()
                            .any(|good| good.matches_text(get_cell(qualities, index)))
                    });
                    records.push(Record { index, line, series_index, instant, field_index, has_good_quality });
                }
            }
        }
        Ok(records)
    }

    fn find_tag_field(&mut self, tag: &str) -> Option<usize> {
        if let Some(&field_index) = self.fields_by_tag.get(tag) {
            return field_index;
        }
        let tags =
            || self.settings.schema.get_logged_fields().map(|(index, _)| (index, &self.settings.fields[index].tag));
        let exact_match = tags().find(|(_, field_tag)| *field_tag == tag);
        let field =
            exact_match.or_else(|| tags().find(|(_, field_tag)| normalize_name(field_tag) == normalize_name(tag)));
        *self.fields_by_tag.entry(tag.into()).or_insert(field.map(|(index, _)| index))
    }

    fn parse_timestamps(&mut self, batch: &Batch) -> Result<Vec<Result<Instant, TimestampError>>, ImportError> {
        let (column, parser, label) = (self.layout.timestamp, &mut self.timestamp_parser, &self.label);
        let indexes = 0..batch.lines.len();
        if let Some(date_column) = self.layout.date {
            let (dates, times) = (batch.cast_to_text(date_column, label)?, batch.cast_to_text(column, label)?);
            let join_cells = |index| format!("{} {}", get_cell(&dates, index), get_cell(&times, index));
            return Ok(indexes.map(|index| parser.parse_text(join_cells(index).trim())).collect());
        }
        let data_type = batch.columns[&column].data_type();
        if data_type.is_temporal() {
            let (microsecond_type, is_local) = match data_type {
                DataType::Duration(_) => (DataType::Duration(TimeUnit::Microsecond), false),
                DataType::Timestamp(_, zone) => {
                    (DataType::Timestamp(TimeUnit::Microsecond, zone.clone()), zone.is_none())
                }
                _ => (DataType::Timestamp(TimeUnit::Microsecond, None), true),
            };
            let values = batch.cast_column(column, &microsecond_type, label)?;
            let values = arrow_cast::cast(&values, &DataType::Int64).expect("temporal values are stored as integers");
            let convert_value =
                |value: Option<i64>| parser.convert_microseconds(value.ok_or(TimestampError::Empty)?, is_local);
            return Ok(values.as_primitive::<Int64Type>().iter().map(convert_value).collect());
        }
        if data_type.is_numeric() && self.settings.format.timestamp_format.is_none() {
            let values = batch.cast_column(column, &DataType::Float64, label)?;
            let convert_value = |value: Option<f64>| parser.convert_number(value.ok_or(TimestampError::Empty)?);
            return Ok(values.as_primitive::<Float64Type>().iter().map(convert_value).collect());
        }
        let cells = batch.cast_to_text(column, label)?;
        Ok(indexes.map(|index| parser.parse_text(get_cell(&cells, index))).collect())
    }

    /// Skips a row that cannot be data, and refuses one that looks like data.
    fn handle_timestamp_error(
        &self,
        batch: &Batch,
        index: usize,
        error: TimestampError,
        rows: &mut RawRows,
    ) -> Result<(), ImportError> {
        let line = batch.lines[index];
        let mut parts = Vec::new();
        for column in self.layout.date.into_iter().chain([self.layout.timestamp]) {
            let cell = arrow_cast::display::array_value_to_string(&batch.columns[&column], index);
            parts.push(cell.unwrap_or_else(|_| "0 (out of range)".into()));
        }
        let cell = parts.join(" ");
        let mut has_number = false;
        for column in self.layout.list_value_columns() {
            has_number |= Cells::new(batch, column, &self.label)?.is_number(index);
        }
        if has_number && cell.contains(|character: char| character.is_numeric()) {
            let cause = match error {
                TimestampError::AmbiguousDateOrder => {
                    "is ambiguous; set format.date_order to \"day_first\" or \"month_first\""
                }
                _ => "is not valid or in a known format; correct it, or set format.timestamp_format",
            };
            return Err(self.label.create_error(line, format!("the timestamp {} {cause}", quote_cell(cell.trim()))));
        }
        if let ValueColumns::Wide(columns) = &self.layout.values {
            for &(field_index, column) in columns {
                let text = batch.find_text(column).map_or("", |cells| get_cell(cells, index));
                self.create_decoder(field_index).check_unit(text, line)?;
            }
        }
        self.skip_row(line, &format!("{} is not a timestamp", quote_cell(cell.trim())), rows);
        Ok(())
    }

    fn skip_row(&self, line: u64, cause: &str, rows: &mut RawRows) {
        rows.report.skipped_rows.not_data += 1;
        let format_message = || format!("{}: the row is skipped, because {cause}", self.label.describe_line(line));
        rows.report.add_warning(WarningKind::SkippedRow, None, format_message);
    }

    fn skip_local_time(&self, line: u64, cause: &str, rows: &mut RawRows) {
        rows.report.skipped_rows.daylight_saving += 1;
        rows.report.add_warning(WarningKind::DaylightSaving, None, || {
            format!("{}: the row is skipped, because its local time {cause}", self.label.describe_line(line))
        });
    }

    /// Makes the table row `row`, which exists but is still empty, the row of `record`.
    fn assign_row(&mut self, row: usize, record: &Record, rows: &mut RawRows) {
        let Record { line, series_index, field_index, .. } = *record;
        rows.series_indexes.push(series_index);
        rows.origins.push_row(row as u32, line);
        rows.table.timestamps[row] = match record.instant {
            Instant::Unique(timestamp) => timestamp,
            Instant::Repeated { earlier, later } => {
                self.repeated_rows.push(RepeatedRow { row, line, key: (series_index, field_index), earlier, later });
                earlier
            }
            Instant::Nonexistent => unreachable!("list_records skips nonexistent times"),
        };
    }

    fn append_wide_records(
        &mut self,
        batch: &Batch,
        records: &[Record],
        columns: &[(usize, usize)],
        rows: &mut RawRows,
    ) -> Result<(), ImportError> {
        let start_row = rows.table.count_rows();
        rows.table.set_row_count(start_row + records.len());
        for (row, record) in (start_row..).zip(records) {
            self.assign_row(row, record, rows);
        }
        let uses_all_cells = records.len() == batch.lines.len() && self.layout.quality.is_none();
        for &(field_index, column) in columns {
            let (cells, decoder) = (Cells::new(batch, column, &self.label)?, self.create_decoder(field_index));
            if let Some(values) = decoder.find_clean_values(&cells).filter(|_| uses_all_cells) {
                rows.table.set_values(start_row, decoder.field.slot, values);
                continue;
            }
            for (row, record) in (start_row..).zip(records) {
                let value = decode_record(&decoder, &cells, record, rows)?;
                rows.table.set_value(row, decoder.field.slot, value);
            }
        }
        Ok(())
    }

    fn append_long_records(
        &mut self,
        batch: &Batch,
        records: &[Record],
        value_column: usize,
        rows: &mut RawRows,
    ) -> Result<(), ImportError> {
        let cells = Cells::new(batch, value_column, &self.label)?;
        for record in records {
            let field_index = record.field_index.expect("list_records skips other tags");
            rows.is_present[field_index] = true;
            let slot = self.settings.schema.fields[field_index].slot;
            let value = decode_record(&self.create_decoder(field_index), &cells, record, rows)?;
            // A duplicate, or a time that is not yet resolved, gets its own row, which `align` merges later.
            let new_row = rows.table.count_rows();
            let shared_row = match record.instant {
                Instant::Unique(time) => *self.rows_by_time.entry((record.series_index, time)).or_insert(new_row),
                _ => new_row,
            };
            if shared_row < new_row && rows.table.get_value(shared_row, slot).is_nan() {
                rows.table.set_value(shared_row, slot, value);
            } else {
                rows.table.set_row_count(new_row + 1);
                self.assign_row(new_row, record, rows);
                rows.table.set_value(new_row, slot, value);
            }
        }
        Ok(())
    }
}

#[inline(always)]
fn decode_record(
    decoder: &CellDecoder,
    cells: &Cells,
    record: &Record,
    rows: &mut RawRows,
) -> Result<f64, ImportError> {
    if record.has_good_quality {
        decoder.decode_cell(cells, record.index, record.line, &mut rows.report)
    } else {
        Ok(INVALID)
    }
}
