//! Appends the batches of one file to the table.

mod tags;
mod times;

use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use hashbrown::HashTable;

use crate::error::quote_cell;
use crate::format::Duplicates;
use crate::read::RawRows;
use crate::read::ambiguity::FilePeriod;
use crate::read::cells::{CellDecoder, Cells};
use crate::read::daylight_saving::RepeatedRow;
use crate::read::dialect::Dialect;
use crate::read::layout::{ColumnGroup, Layout};
use crate::read::legend::list_remarked_units;
use crate::read::lost_updates::{DamagedRow, LostUpdateTracker};
use crate::read::source::{Batch, FileLabel, SkipCause, get_cell};
use crate::read::timestamp::{Instant, TimestampError, TimestampParser};
use crate::read::unit_columns::{UncertainUnits, UnitColumn};
use crate::schema::INVALID;
use crate::settings::Settings;
use crate::table::check_working_memory;
use crate::units::{Conversion, StatedUnit, find_conversion, is_known_unit};
use crate::{ImportError, LogFormat};

/// An index into [`Settings::tags`], and the conversion from the unit that this file states for the tag.
type FileTag = (usize, Option<Conversion>);

/// The configured tag that a name in a long layout matches.
#[derive(Clone, Copy)]
struct TagMatch {
    tag_index: usize,
    spelling_index: usize,
    /// Resolved at the first reading that is used, since another tag's unit need not fit.
    conversion: Option<Option<Conversion>>,
}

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
    /// See [`crate::read::source::Source::text_column_names`].
    pub text_column_names: Option<Vec<String>>,
    label: FileLabel,
    layout: Option<Arc<Layout>>,
    /// For each of [`Settings::tags`], its conversion under the current header.
    conversions: Vec<Option<Conversion>>,
    /// For each field, whether the current header or the rows under it name the field.
    is_present: Vec<bool>,
    has_rows: bool,
    default_series: String,
    timestamp_parser: TimestampParser,
    pub repeated_rows: Vec<RepeatedRow>,
    /// Only for a file with held values.
    pub(super) lost_updates: Option<LostUpdateTracker>,
    /// In a long layout, each tag seen so far.
    file_tags: HashMap<String, Option<TagMatch>>,
    /// The table row of each series and timestamp, where a line holds only some of a row's values. The keys stay in
    /// the table, since a copy would be as large as a sparse row.
    pub rows_by_time: HashTable<u32>,
    hasher: RandomState,
    uncertain_units: UncertainUnits,
    /// For each table row of the current batch and column group, its index in the batch.
    new_row_indexes: Vec<usize>,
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
        timestamp_parser.declared_names.clone_from(&settings.timestamp_tags);
        (timestamp_parser.date_order, timestamp_parser.unit) = (dialect.date_order, dialect.timestamp_unit);
        Self {
            settings,
            format,
            dialect,
            text_column_names: None,
            label,
            layout: None,
            conversions: vec![None; settings.tags.len()],
            is_present: vec![false; settings.fields.len()],
            has_rows: false,
            default_series: default_series.into(),
            timestamp_parser,
            repeated_rows: Vec::new(),
            lost_updates: None,
            file_tags: HashMap::new(),
            rows_by_time: HashTable::new(),
            hasher: RandomState::new(),
            uncertain_units: UncertainUnits::default(),
            new_row_indexes: Vec::new(),
        }
    }

    /// Returns `None` if the memory is full.
    fn reserve_rows(&mut self, batch: &Batch, row_count: usize, rows: &mut RawRows) -> Option<()> {
        let column_count: usize = batch.layout.groups.iter().map(|group| group.values.len()).sum();
        rows.reserve_rows(row_count, batch.lines.len() * column_count).ok()?;
        if batch.layout.has_partial_rows() {
            self.rows_by_time.try_reserve(row_count, |&row| self.hasher.hash_one(rows.get_row_key(row))).ok()?;
        }
        // A stream keeps no rows between its lines.
        if rows.table.count_rows() == 0 { Some(()) } else { check_working_memory(rows.table.count_rows()).ok() }
    }

    pub fn read_batch(&mut self, batch: &Batch, rows: &mut RawRows) -> Result<(), ImportError> {
        self.set_layout(&batch.layout, rows);
        self.has_rows |= !batch.lines.is_empty();
        rows.report.row_count += batch.count_rows();
        let start_row = rows.table.count_rows();
        let max_new_row_count = batch.lines.len() * batch.layout.groups.len();
        self.label.check_row_count((start_row + max_new_row_count) as u64)?;
        self.reserve_rows(batch, max_new_row_count, rows).ok_or_else(|| {
            rows.is_memory_full = true;
            self.label.create_size_error(format!("the memory is full after {} rows", rows.table.count_rows()))
        })?;
        batch.skipped_rows.iter().for_each(|(line, cause)| rows.skip_row(&self.label, *line, cause));
        for group in &batch.layout.groups {
            let records = self.list_records(batch, group, rows)?;
            self.append_records(batch, group, &records, rows)?;
            self.record_sources(batch, group, &records, rows)?;
            if let Some(control) = &batch.layout.control {
                let is_policy_row = control.mark_policy_rows(batch, &self.label)?;
                for record in records.iter().filter(|record| is_policy_row[record.index]) {
                    if let Instant::Unique(time) = record.instant {
                        rows.policy_times.push((record.series_index as usize, time));
                    }
                }
            }
        }
        if self.timestamp_parser.has_two_digit_year() {
            rows.two_digit_year_file.get_or_insert_with(|| self.label.name.clone());
        }
        let TimestampParser { has_seen_offset, has_seen_local_time, .. } = self.timestamp_parser;
        for (is_seen, period) in
            [(has_seen_offset, &mut rows.zoned_period), (has_seen_local_time, &mut rows.local_period)]
        {
            if is_seen {
                period
                    .get_or_insert_with(|| FilePeriod::new(&self.label.name))
                    .add_timestamps(&rows.table.timestamps[start_row..]);
            }
        }
        Ok(())
    }

    /// Records which source each of the table's newest rows is from.
    fn record_sources(
        &mut self,
        batch: &Batch,
        group: &ColumnGroup,
        records: &[Record],
        rows: &mut RawRows,
    ) -> Result<(), ImportError> {
        let indexes = std::mem::take(&mut self.new_row_indexes);
        for &column in &batch.layout.label_columns {
            let Ok(cells) = Cells::new(batch, column, &self.label) else { continue };
            let labels = rows.label_columns.entry(batch.layout.names[column].clone()).or_default();
            labels.record_cells(rows.table.count_rows() - indexes.len(), &cells, &indexes);
            // In a long table, the labels are those of each time's first tag, but every tag has its own description.
            if let (Cells::Text(cells), Some(_)) = (&cells, group.tag) {
                let texts = records.iter().map(|record| get_cell(cells, record.index));
                for text in BTreeSet::from_iter(texts.filter(|text| text.contains(" in "))) {
                    let location = format!("the column {}", quote_cell(&batch.layout.names[column]));
                    let units = list_remarked_units(&location, text, self.settings);
                    units.into_iter().for_each(|unit| rows.record_foreign_unit(unit));
                }
            }
        }
        let is_checked = group.tag.is_none() && self.format.duplicates == Duplicates::Error;
        let Some(tag_column) = batch.layout.groups[0].tag.filter(|_| is_checked) else { return Ok(()) };
        let names = batch.cast_to_text(tag_column, &self.label)?;
        for (column, tag_index) in group.values.iter().filter_map(|value| Some((value.column, value.tag_index?))) {
            let (cells, tags) = (Cells::new(batch, column, &self.label)?, &mut rows.attribute_tags[tag_index]);
            for record in records.iter().filter(|record| cells.is_number(record.index)) {
                let index = tags.add_name(get_cell(&names, record.index), false);
                record.instant.find_earliest_time().map(|time| tags.record_reading(index, time));
            }
        }
        Ok(())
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
        // `control` leaves the cell empty for the series of the files that have no series column.
        let requires_series = !rows.origins.is_newest_file_recorded();
        let (mut records, mut previous_series) = (Vec::with_capacity(batch.lines.len()), None);
        let instants = self.timestamp_parser.parse_column(batch, group, &self.label)?;
        let mut skipped_indexes = Vec::new();
        let cast_selection = |(column, cell)| Ok((batch.cast_to_text(column, &self.label)?, cell));
        let selection = group.selection.iter().map(|(column, cell)| (*column, cell)).map(cast_selection);
        let selection = selection.collect::<Result<Vec<_>, ImportError>>()?;
        for (index, &instant) in instants.iter().enumerate() {
            let line = batch.lines[index];
            if !selection.iter().all(|(cells, cell)| cell.matches_text(get_cell(cells, index))) {
                rows.report.skipped_rows.other_tag += usize::from(batch.layout.groups.len() == 1);
                continue;
            }
            let time = instant.ok().and_then(Instant::find_earliest_time);
            let tag = tags
                .as_ref()
                .and_then(|tags| self.find_file_tag(get_cell(tags, index), &batch.layout, line, time, rows));
            if tags.is_some() && tag.is_none() {
                rows.report.skipped_rows.other_tag += 1;
                continue;
            }
            match instant {
                Ok(Instant::Nonexistent) => {
                    self.skip_local_time(line, "does not exist in format.time_zone", rows);
                    skipped_indexes.push(index);
                }
                // Tags with their own time columns may have different numbers of rows.
                Err(TimestampError::Empty) if batch.layout.groups.len() > 1 => {}
                Err(error) => {
                    let damaged_row_count = rows.report.damaged_row_count;
                    self.handle_timestamp_error(batch, group, index, error, rows)?;
                    skipped_indexes.extend((rows.report.damaged_row_count > damaged_row_count).then_some(index));
                }
                // It could belong to any series, and chaining it to the wrong one would invent a transition.
                Ok(_) if requires_series && series.as_ref().is_some_and(|names| get_cell(names, index).is_empty()) => {
                    rows.skip_row(&self.label, line, &SkipCause::NotData("its series is empty".into()));
                    skipped_indexes.push(index);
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
        if self.lost_updates.is_some() {
            let skipped_rows: Vec<_> =
                skipped_indexes.into_iter().map(|index| batch.extract_damaged_row(index)).collect();
            self.record_lost_updates(batch, group, &instants, &skipped_rows);
        }
        Ok(records)
    }

    /// `instants` has an entry for each of the batch's rows, and `skipped_rows` are those that gave no record.
    fn record_lost_updates(
        &mut self,
        batch: &Batch,
        group: &ColumnGroup,
        instants: &[Result<Instant, TimestampError>],
        skipped_rows: &[DamagedRow],
    ) {
        let (Some(tracker), settings) = (&mut self.lost_updates, self.settings) else { return };
        let mut damaged_rows: Vec<_> = batch.damaged_rows.iter().chain(skipped_rows).collect();
        damaged_rows.sort_by_key(|row| row.line);
        let time_columns = || group.date.into_iter().chain([group.timestamp]);
        let texts: Vec<_> = time_columns().filter_map(|column| batch.find_text(column)).collect();
        let find_time = |(index, instant): (usize, &Result<Instant, _>)| {
            let text = match texts[..] {
                [dates, times] => Cow::Owned(format!("{} {}", get_cell(dates, index), get_cell(times, index))),
                [cells] => Cow::Borrowed(get_cell(cells, index)),
                _ => Cow::Borrowed(""),
            };
            Some((batch.lines[index], text, instant.ok()?.find_earliest_time()?))
        };
        let mut times = instants.iter().enumerate().filter_map(find_time).peekable();
        // A damaged row must not settle the file's date order or kind of timestamp.
        let mut parser = self.timestamp_parser.clone();
        let mut parse_time = |text: &str| parser.parse_text(text).ok()?.find_earliest_time();
        for row in damaged_rows {
            while let Some((_, text, time)) = times.next_if(|&(line, ..)| line < row.line) {
                tracker.record_time(group, (&text, time), &mut parse_time, settings);
            }
            let cells: Option<Vec<_>> = time_columns().map(|column| row.find_intact_cell(column)).collect();
            let time = cells.and_then(|cells| parse_time(&cells.join(" ")));
            if time.is_none() && row.is_annotation(group) {
                continue;
            }
            let series = batch.layout.series.map_or(Some(&*self.default_series), |column| {
                row.find_intact_cell(column).filter(|name| !name.is_empty())
            });
            let field_indexes = row.list_held_fields(group, settings, |name| self.file_tags.contains_key(name));
            tracker.record_updates(group, row, (series, field_indexes), time, settings);
        }
        times.for_each(|(_, text, time)| tracker.record_time(group, (&text, time), &mut parse_time, settings));
    }

    /// Makes the table row `row`, which exists but is still empty, the row of `record`.
    fn assign_row(&mut self, row: usize, record: &Record, tag_index: Option<usize>, rows: &mut RawRows) {
        let Record { line, series_index, .. } = *record;
        rows.series_indexes.push(series_index);
        rows.origins.push_row(row as u32, line);
        self.new_row_indexes.push(record.index);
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
            let settings = self.settings;
            let get_task_unit = |tag: FileTag| settings.schema.fields[settings.tags[tag.0].field_index].unit.as_deref();
            let quantity = (group.tag.is_some(), get_task_unit(get_tag(first_record)));
            let stated_units = self.uncertain_units.find_unit_columns(batch, value_column.column, quantity);
            let is_number_column =
                |names: &Vec<String>| !names.contains(&crate::normalize_name(&batch.layout.names[value_column.column]));
            let dialect = match self.text_column_names.as_ref().is_some_and(is_number_column) {
                true => self.dialect.adapt_to_number_column(self.format),
                false => self.dialect,
            };
            let create_decoder =
                |(index, conversion): FileTag| CellDecoder::new(settings, index, conversion, dialect, &self.label);
            let decoder = create_decoder(get_tag(first_record));
            let slot = decoder.field.slot;
            let is_uniform = group.tag.is_none()
                && group.quality.is_none()
                && value_column.unit.is_none()
                && stated_units.is_empty();
            let uses_all_cells = is_uniform && records.len() == batch.lines.len();
            decoded_values.clear();
            let values = if let Some(values) = uses_all_cells.then(|| decoder.find_clean_values(&cells, rows)).flatten()
            {
                values
            } else if is_uniform {
                decoded_values
                    .extend(records.iter().map(|record| decoder.decode_cell(&cells, record.index, record.line, rows)));
                &decoded_values
            } else {
                let units = value_column.unit.map(|column| batch.cast_to_text(column, &self.label)).transpose()?;
                let (mut conversions, mut uncertain_lines) = (HashMap::new(), HashMap::new());
                for record @ &Record { index, line, .. } in records {
                    let mut tag = get_tag(record);
                    if let Some(unit) = units.as_ref().map(|units| get_cell(units, index))
                        && StatedUnit::from_cell(unit).is_some()
                    {
                        let resolve_unit = || self.create_decoder(tag).resolve_header_unit("", unit, line, rows);
                        tag.1 = *conversions.entry((tag.0, unit)).or_insert_with(resolve_unit);
                    }
                    for UnitColumn { column, cells, units } in &stated_units {
                        let Some(&unit) = units.get(get_cell(cells, index)) else { continue };
                        if unit.is_certain {
                            let resolve_unit = || self.create_decoder(tag).resolve_unit(Some(unit), line, rows);
                            tag.1 = conversions.entry((tag.0, unit.symbol)).or_insert_with(resolve_unit).or(tag.1);
                        } else if tag.1.is_none() {
                            uncertain_lines.entry((*column, tag.0, unit.symbol)).or_insert(line);
                        }
                    }
                    let decode_cell = || create_decoder(tag).decode_cell(&cells, index, line, rows);
                    decoded_values.push(record.has_good_quality.then(decode_cell).unwrap_or(INVALID));
                }
                for ((column, tag_index, symbol), line) in uncertain_lines {
                    let task_unit = get_task_unit((tag_index, None)).filter(|unit| is_known_unit(unit));
                    if group.tag.is_some() && task_unit.is_some_and(|unit| find_conversion(symbol, unit).is_err()) {
                        self.uncertain_units.flag_columns.insert(column);
                    }
                    self.uncertain_units.lines.entry((column, tag_index, symbol.into())).or_insert(line);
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
        // A line that names the tag and has no value records a disconnect, which ends the held value.
        let ends_hold = value.is_nan() && record.tag.is_some() && self.settings.tags[tag_index].hold_microseconds > 0;
        let value = if ends_hold { INVALID } else { value };
        let new_row = rows.table.count_rows();
        let mut row = match record.instant {
            Instant::Unique(time) => {
                let key = (record.series_index, time);
                let hash_row = |&row: &u32| self.hasher.hash_one(rows.get_row_key(row));
                let entry =
                    self.rows_by_time.entry(self.hasher.hash_one(key), |&row| rows.get_row_key(row) == key, hash_row);
                *entry.or_insert(new_row as u32).get() as usize
            }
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
