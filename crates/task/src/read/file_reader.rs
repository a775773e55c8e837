//! Appends the batches of one file to the table.

use std::collections::HashMap;
use std::sync::Arc;

use super::arrays::convert_to_text;
use super::cells::{CellDecoder, Cells};
use super::daylight_saving::{RepeatedRow, resolve_repeated_rows};
use super::dialect::Dialect;
use super::layout::{ColumnGroup, ColumnName, Layout, ValueColumn, describe_names, normalize_name};
use super::source::{Batch, FileLabel, SkipCause, get_cell};
use super::text::has_invalid_bytes;
use super::timestamp::{Instant, TimestampError, TimestampParser};
use super::{RawRows, SKIPPED_SERIES};
use crate::error::quote_cell;
use crate::schema::INVALID;
use crate::settings::Settings;
use crate::units::{Conversion, StatedUnit};
use crate::{ImportError, ImportErrorKind, LogFormat, WarningKind};

/// An index into [`Settings::tags`], and the conversion from the unit that this file states for the tag.
type FileTag = (usize, Conversion);

/// A batch row that holds data.
struct Record {
    index: usize,
    line: u64,
    series_index: u32,
    instant: Instant,
    /// In a long layout, the row's tag.
    tag: Option<FileTag>,
    has_good_quality: bool,
}

pub(crate) struct FileReader<'a> {
    settings: &'a Settings,
    format: &'a LogFormat,
    pub dialect: Dialect,
    label: FileLabel,
    layout: Option<Arc<Layout>>,
    /// For each of [`Settings::tags`], its conversion under the current header.
    conversions: Vec<Conversion>,
    /// For each field, whether the current header or the rows under it name the field.
    is_present: Vec<bool>,
    has_rows: bool,
    default_series: String,
    timestamp_parser: TimestampParser,
    pub repeated_rows: Vec<RepeatedRow>,
    /// In a long layout, each tag seen so far.
    file_tags: HashMap<String, Option<FileTag>>,
    /// The table row of each series and timestamp, where a line holds only some of a row's values.
    pub rows_by_time: HashMap<(u32, i64), usize>,
}

impl<'a> FileReader<'a> {
    pub fn new(
        settings: &'a Settings,
        format: &'a LogFormat,
        dialect: Dialect,
        label: FileLabel,
        default_series: &str,
    ) -> Self {
        let time_zone = settings.format.time_zone.as_ref().map(|_| settings.time_zone.clone());
        let mut timestamp_parser = TimestampParser::new(time_zone, settings.task.step_seconds);
        timestamp_parser.custom_format.clone_from(&format.timestamp_format);
        (timestamp_parser.date_order, timestamp_parser.unit) = (dialect.date_order, dialect.timestamp_unit);
        Self {
            settings,
            format,
            dialect,
            label,
            layout: None,
            conversions: settings.tags.iter().map(|tag| tag.conversion).collect(),
            is_present: vec![false; settings.fields.len()],
            has_rows: false,
            default_series: default_series.into(),
            timestamp_parser,
            repeated_rows: Vec::new(),
            file_tags: HashMap::new(),
            rows_by_time: HashMap::new(),
        }
    }

    pub fn set_layout(&mut self, layout: &Arc<Layout>, rows: &mut RawRows) {
        if self.layout.as_ref().is_some_and(|current| Arc::ptr_eq(current, layout)) {
            return;
        }
        if self.layout.as_ref().is_some_and(|current| current.names != layout.names) {
            self.note_lacking_columns(rows);
        }
        self.layout = Some(layout.clone());
        for &ValueColumn { column, tag_index, .. } in layout.groups.iter().flat_map(|group| &group.values) {
            if let Some(tag_index) = tag_index {
                let unit = layout.units.get(column).map_or("", String::as_str);
                self.conversions[tag_index] =
                    self.register_tag(tag_index, &layout.names[column], unit, layout.line, rows);
            }
        }
        // A tag that is not ASCII cannot match a name that was decoded wrongly.
        if let Some(name) = layout.names.iter().find(|name| has_invalid_bytes(name))
            && (self.settings.tags.iter().any(|tag| !tag.tag.is_ascii() && !self.is_present[tag.field_index])
                || layout.series.is_none() && self.settings.series_tags.iter().any(|tag| !tag.is_ascii()))
        {
            self.label.check_encoding(name, layout.line, &mut rows.report);
        }
        if let (Some(tag), None, "") = (self.settings.series_tags.last(), layout.series, &*self.default_series) {
            rows.report.add_warning(WarningKind::AbsentColumn, self.settings.task.columns.series.as_deref(), || {
                format!("{}: the column {tag:?} is missing, so all rows form one series", self.label.name)
            });
        }
    }

    /// Notes that the file has a tag under `name`, and returns its conversion. `unit` is its cell in a row of units.
    fn register_tag(&mut self, tag_index: usize, name: &str, unit: &str, line: u64, rows: &mut RawRows) -> Conversion {
        let tag = &self.settings.tags[tag_index];
        (self.is_present[tag.field_index], rows.is_present[tag.field_index]) = (true, true);
        self.create_decoder((tag_index, tag.conversion)).resolve_header_unit(name, unit, line, rows)
    }

    /// Notes the fields that the rows under the current header lack, and forgets that header's tags.
    pub fn note_lacking_columns(&mut self, rows: &mut RawRows) {
        let location = self.label.describe_line(self.layout.as_ref().map_or(0, |layout| layout.line));
        for (index, _) in self.settings.schema.get_logged_fields() {
            if !std::mem::take(&mut self.is_present[index]) && self.has_rows {
                rows.lacking_locations[index].push(location.clone());
            }
        }
        self.has_rows = false;
        self.file_tags.retain(|_, tag| tag.is_none());
    }

    pub fn read_batch(&mut self, batch: &Batch, rows: &mut RawRows) -> Result<(), ImportError> {
        self.set_layout(&batch.layout, rows);
        self.has_rows |= !batch.lines.is_empty();
        rows.report.row_count += batch.count_rows();
        let max_new_row_count = batch.lines.len() * batch.layout.groups.len();
        self.label.check_row_count((rows.table.count_rows() + max_new_row_count) as u64)?;
        rows.table.reserve_rows(max_new_row_count).map_err(|_| {
            self.label.create_size_error(format!("the memory is full after {} rows", rows.table.count_rows()))
        })?;
        batch.skipped_rows.iter().for_each(|(line, cause)| rows.skip_row(&self.label, *line, cause));
        for group in &batch.layout.groups {
            let records = self.list_records(batch, group, rows)?;
            self.append_records(batch, group, &records, rows)?;
        }
        if self.timestamp_parser.has_seen_offset {
            rows.file_with_offsets.get_or_insert_with(|| self.label.name.clone());
        }
        if self.timestamp_parser.has_seen_local_time {
            rows.file_without_offsets.get_or_insert_with(|| self.label.name.clone());
        }
        Ok(())
    }

    /// `start_row` is the table's first row from this file.
    pub fn resolve_daylight_saving(&self, start_row: usize, rows: &mut RawRows) {
        for (row, timestamp) in resolve_repeated_rows(&self.repeated_rows, &rows.table.timestamps[start_row..]) {
            match timestamp {
                Some(timestamp) => rows.table.timestamps[row.row] = timestamp,
                None => {
                    rows.series_indexes[row.row] = SKIPPED_SERIES;
                    self.skip_local_time(row.line, "occurs twice, and the order of the rows does not tell which", rows);
                }
            }
        }
    }

    pub fn describe_columns(&self) -> String {
        let Some(layout) = &self.layout else { return String::new() };
        if layout.groups[0].tag.is_none() {
            return format!("The columns are {}", describe_names(&layout.names));
        }
        let other_tags = self.file_tags.iter().filter(|(_, tag)| tag.is_none());
        let mut tags: Vec<_> = other_tags.map(|(name, _)| name.clone()).collect();
        tags.sort();
        format!("Unused tags are {}", describe_names(&tags))
    }

    fn create_decoder(&self, (tag_index, conversion): FileTag) -> CellDecoder<'_> {
        CellDecoder::new(self.settings, tag_index, conversion, self.dialect, &self.label)
    }

    fn list_records(
        &mut self,
        batch: &Batch,
        group: &ColumnGroup,
        rows: &mut RawRows,
    ) -> Result<Vec<Record>, ImportError> {
        let cast_column =
            |column: Option<usize>| column.map(|column| batch.cast_to_text(column, &self.label)).transpose();
        let (tags, series, qualities) =
            (cast_column(group.tag)?, cast_column(batch.layout.series)?, cast_column(group.quality)?);
        let (mut records, mut previous_series) = (Vec::with_capacity(batch.lines.len()), None);
        for (index, instant) in self.timestamp_parser.parse_column(batch, group, &self.label)?.into_iter().enumerate() {
            let line = batch.lines[index];
            let tag = tags.as_ref().and_then(|tags| self.find_file_tag(get_cell(tags, index), line, rows));
            if tags.is_some() && tag.is_none() {
                rows.report.skipped_rows.other_tag += 1;
                continue;
            }
            match instant {
                Ok(Instant::Nonexistent) => self.skip_local_time(line, "does not exist in format.time_zone", rows),
                // Tags with their own time columns may have different numbers of rows.
                Err(TimestampError::Empty) if batch.layout.groups.len() > 1 => {}
                Err(error) => self.handle_timestamp_error(batch, group, index, error, rows)?,
                // It could belong to any series, and chaining it to the wrong one would invent a transition.
                Ok(_) if series.as_ref().is_some_and(|names| get_cell(names, index).is_empty()) => {
                    rows.skip_row(&self.label, line, &SkipCause::NotData("its series is empty".into()));
                }
                Ok(instant) => {
                    let name = series.as_ref().map_or(self.default_series.as_str(), |names| get_cell(names, index));
                    let series_index = match previous_series {
                        Some(previous_index) if rows.series_names[previous_index as usize] == name => previous_index,
                        _ => {
                            self.label.check_encoding(name, line, &mut rows.report);
                            *previous_series.insert(rows.intern_series(name))
                        }
                    };
                    let has_good_quality = qualities.as_ref().is_none_or(|qualities| {
                        self.format.good_quality.iter().any(|good| good.matches_text(get_cell(qualities, index)))
                    });
                    records.push(Record { index, line, series_index, instant, tag, has_good_quality });
                }
            }
        }
        Ok(records)
    }

    fn find_file_tag(&mut self, name: &str, line: u64, rows: &mut RawRows) -> Option<FileTag> {
        if let Some(&tag) = self.file_tags.get(name) {
            return tag;
        }
        let (column_name, tags) = (ColumnName::new(name), &self.settings.tags);
        let error_count = rows.report.errors.len();
        if tags.iter().any(|tag| !tag.tag.is_ascii()) {
            self.label.check_encoding(name, line, &mut rows.report);
        }
        let rank_tag =
            |index: usize| Some((column_name.rank_match(&tags[index].tag, &normalize_name(&tags[index].tag))?, index));
        let best_match = (0..tags.len()).filter_map(rank_tag).min();
        let tag = best_match.map(|(_, index)| (index, self.register_tag(index, name, "", line, rows)));
        // A stream reports each line's errors by itself, so it must find this tag's error again.
        if rows.report.errors.len() == error_count {
            self.file_tags.insert(name.into(), tag);
        }
        tag
    }

    fn handle_timestamp_error(
        &self,
        batch: &Batch,
        group: &ColumnGroup,
        index: usize,
        error: TimestampError,
        rows: &mut RawRows,
    ) -> Result<(), ImportError> {
        let line = batch.lines[index];
        let mut parts = Vec::new();
        for column in group.date.into_iter().chain([group.timestamp]) {
            let cells = convert_to_text(&batch.columns[&column].slice(index, 1));
            parts.extend(cells.map(|cells| get_cell(&cells, 0).to_string()));
        }
        let cell = quote_cell(parts.join(" ").trim());
        let mut has_number = false;
        for value in &group.values {
            has_number = has_number || Cells::new(batch, value.column, &self.label)?.is_number(index);
        }
        let remedy = match error {
            TimestampError::AmbiguousDateOrder => {
                "is ambiguous; set format.date_order to \"day_first\" or \"month_first\""
            }
            TimestampError::AmbiguousZone => "has an ambiguous time zone abbreviation; set format.time_zone",
            TimestampError::TimeWithoutDate if group.date.is_none() && !self.timestamp_parser.has_seen_date() => {
                "has no date; give the column that holds it as format.date_column"
            }
            _ => {
                let is_data = has_number && parts.concat().contains(|character: char| character.is_numeric());
                let cause = format!("{cell} is not a timestamp");
                rows.skip_row(
                    &self.label,
                    line,
                    &if is_data { SkipCause::Damaged(cause) } else { SkipCause::NotData(cause) },
                );
                return Ok(());
            }
        };
        let format_message = || format!("{}: the timestamp {cell} {remedy}", self.label.describe_line(line));
        rows.report.add_error(ImportErrorKind::AmbiguousTime, None, format_message);
        Ok(())
    }

    fn skip_local_time(&self, line: u64, cause: &str, rows: &mut RawRows) {
        rows.report.skipped_rows.daylight_saving += 1;
        rows.report.add_warning(WarningKind::DaylightSaving, None, || {
            format!("{}: the row is skipped, because its local time {cause}", self.label.describe_line(line))
        });
    }

    /// Makes the table row `row`, which exists but is still empty, the row of `record`.
    fn assign_row(&mut self, row: usize, record: &Record, tag_index: Option<usize>, rows: &mut RawRows) {
        let Record { line, series_index, .. } = *record;
        rows.series_indexes.push(series_index);
        rows.origins.push_row(row as u32, line);
        rows.table.timestamps[row] = match record.instant {
            Instant::Unique(timestamp) => timestamp,
            Instant::Repeated { earlier, later } => {
                self.repeated_rows.push(RepeatedRow { row, line, key: (series_index, tag_index), earlier, later });
                earlier
            }
            Instant::Nonexistent => unreachable!("list_records skips nonexistent times"),
        };
    }

    fn append_records(
        &mut self,
        batch: &Batch,
        group: &ColumnGroup,
        records: &[Record],
        rows: &mut RawRows,
    ) -> Result<(), ImportError> {
        let (start_row, has_partial_rows) = (rows.table.count_rows(), batch.layout.has_partial_rows());
        if !has_partial_rows {
            rows.table.set_row_count(start_row + records.len());
            (start_row..).zip(records).for_each(|(row, record)| self.assign_row(row, record, None, rows));
        }
        let (mut decoded_values, mut previous_slot) = (Vec::with_capacity(records.len()), None);
        for value_column in &group.values {
            let cells = Cells::new(batch, value_column.column, &self.label)?;
            let column_tag = value_column.tag_index.map(|index| (index, self.conversions[index]));
            let get_tag = |record: &Record| record.tag.or(column_tag).expect("the header or the row names the tag");
            let Some(first_record) = records.first() else { break };
            let decoder = self.create_decoder(get_tag(first_record));
            let slot = decoder.field.slot;
            let is_uniform = group.tag.is_none() && group.quality.is_none() && value_column.unit.is_none();
            let uses_all_cells = is_uniform && records.len() == batch.lines.len();
            decoded_values.clear();
            let values = if let Some(values) = decoder.find_clean_values(&cells).filter(|_| uses_all_cells) {
                values
            } else if is_uniform {
                decoded_values
                    .extend(records.iter().map(|record| decoder.decode_cell(&cells, record.index, record.line, rows)));
                &decoded_values
            } else {
                let units = value_column.unit.map(|column| batch.cast_to_text(column, &self.label)).transpose()?;
                let mut conversions = HashMap::new();
                for record @ &Record { index, line, .. } in records {
                    let mut tag = get_tag(record);
                    if let Some(unit) = units.as_ref().map(|units| get_cell(units, index))
                        && StatedUnit::from_cell(unit).is_some()
                    {
                        let resolve_unit = || self.create_decoder(tag).resolve_header_unit("", unit, line, rows);
                        tag.1 = *conversions.entry((tag.0, unit)).or_insert_with(resolve_unit);
                    }
                    let decode_cell = || self.create_decoder(tag).decode_cell(&cells, index, line, rows);
                    decoded_values.push(record.has_good_quality.then(decode_cell).unwrap_or(INVALID));
                }
                &decoded_values
            };
            if has_partial_rows {
                records
                    .iter()
                    .zip(values)
                    .for_each(|(record, &value)| self.merge_value(record, get_tag(record).0, value, rows));
            } else if previous_slot.replace(slot) != Some(slot) {
                rows.table.set_values(start_row, slot, values);
            } else {
                // The file has a former and a current tag of one field. The current one wins where it has a reading.
                for (row, &value) in (start_row..).zip(values) {
                    if value.is_finite() || rows.table.get_value(row, slot).is_nan() {
                        rows.table.set_value(row, slot, value);
                    }
                }
            }
        }
        Ok(())
    }

    /// Adds `value` to the table row of its series and time. A duplicate, or a time that is not yet resolved, gets its
    /// own row, which `align` merges later.
    fn merge_value(&mut self, record: &Record, tag_index: usize, value: f64, rows: &mut RawRows) {
        let slot = self.settings.schema.fields[self.settings.tags[tag_index].field_index].slot;
        let new_row = rows.table.count_rows();
        let mut row = match record.instant {
            Instant::Unique(time) => *self.rows_by_time.entry((record.series_index, time)).or_insert(new_row),
            _ => new_row,
        };
        if row == new_row || !rows.table.get_value(row, slot).is_nan() {
            row = new_row;
            rows.table.set_row_count(row + 1);
            self.assign_row(row, record, Some(tag_index), rows);
        }
        rows.table.set_value(row, slot, value);
    }
}
