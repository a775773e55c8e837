//! Handles the timestamps of a file that are invalid or ambiguous.

use super::FileReader;
use crate::error::quote_cell;
use crate::read::arrays::convert_to_text;
use crate::read::cells::Cells;
use crate::read::daylight_saving::{RepeatedRow, resolve_repeated_rows};
use crate::read::dialect::list_numeric_timestamps;
use crate::read::layout::ColumnGroup;
use crate::read::numeric_time::StreamSample;
use crate::read::source::{Batch, SkipCause, get_cell};
use crate::read::swapped_dates::{MIN_DAY_MICROSECONDS, report_swapped_date};
use crate::read::timestamp::TimestampError;
use crate::read::year_order::list_outer_dates;
use crate::read::{RawRows, SKIPPED_SERIES};
use crate::schema::{INVALID, MISSING, Slot};
use crate::{ImportError, ImportErrorKind, WarningKind};

impl FileReader<'_> {
    /// Detects the unit of a stream's numeric timestamps from `sample`, to which it adds those of `batch`. Returns true
    /// if the unit has changed, and with it perhaps whether the times are local.
    pub fn detect_timestamp_unit(&mut self, batch: &Batch, sample: &mut StreamSample) -> Result<bool, ImportError> {
        if self.dialect.timestamp_unit.is_some() || sample.is_complete() || batch.lines.is_empty() {
            return Ok(false);
        }
        let (numbers, parser) = (list_numeric_timestamps(batch, &self.label)?, &mut self.timestamp_parser);
        let tolerance_seconds = self.settings.tolerance_microseconds as f64 / 1e6;
        let unit = sample.detect_unit(numbers, self.settings.task.step_seconds, tolerance_seconds);
        let has_changed = std::mem::replace(&mut parser.unit, unit) != unit;
        if has_changed {
            (parser.has_seen_offset, parser.has_seen_local_time) = (false, false);
        }
        Ok(has_changed)
    }

    /// `start_row` is the table's first row from this file.
    pub fn check_swapped_dates(&self, is_sheet: bool, start_row: usize, rows: &mut RawRows) {
        // With steps of over a day, one date in each month is an ordinary log.
        let is_sheet = is_sheet && self.settings.task.step_seconds <= 86_400.0;
        let evidence = &self.timestamp_parser.swap_evidence;
        // With steps of under a day, a sheet with one time per date is no log by itself, and may hold monthly prices.
        let is_intraday = |times: &[i64]| (1..MIN_DAY_MICROSECONDS).contains(&(times[1] - times[0]).abs());
        let is_log_sheet = is_sheet
            && (self.settings.step_microseconds >= MIN_DAY_MICROSECONDS
                || rows.table.timestamps[start_row..].windows(2).any(is_intraday));
        if let Some(dates) = evidence.find_swapped_date(is_log_sheet) {
            report_swapped_date(&self.label.name, dates, &mut rows.report);
        } else if is_sheet {
            rows.swap_evidence.merge_evidence(evidence);
        } else if self.timestamp_parser.has_seen_date() {
            rows.swap_evidence.other_dates.extend(list_outer_dates(&rows.table.timestamps[start_row..]));
        }
    }

    /// `start_row` is the table's first row from this file.
    pub fn record_year_evidence(&self, start_row: usize, rows: &mut RawRows) {
        let dates = &self.timestamp_parser.two_digit_year_dates;
        rows.year_evidence.has_points |= self.timestamp_parser.has_date_with_points();
        rows.year_evidence.record_file(&self.label.name, dates, &rows.table.timestamps[start_row..]);
    }

    /// `start_row` is the table's first row from this file.
    pub fn resolve_daylight_saving(&self, start_row: usize, rows: &mut RawRows) {
        for (row, timestamp) in resolve_repeated_rows(&self.repeated_rows, &rows.table.timestamps[start_row..]) {
            match timestamp {
                Some(timestamp) => rows.table.timestamps[row.row] = timestamp,
                None => {
                    self.keep_only_held_values(row, rows);
                    self.skip_local_time(row.line, "occurs twice, and the order of the rows does not tell which", rows);
                }
            }
        }
    }

    /// A held value changed at one of the two times of `repeated`, so it is unknown between them and known afterwards.
    fn keep_only_held_values(&self, repeated: &RepeatedRow, rows: &mut RawRows) {
        let (row, mut later_table, mut has_held_value) =
            (repeated.row, rows.table.extract_rows(repeated.row..repeated.row + 1), false);
        later_table.timestamps[0] = repeated.later;
        for (index, field) in self.settings.schema.get_logged_fields() {
            let is_held = self.settings.fields[index].hold_microseconds > 0
                && !matches!(field.slot, Slot::Reward | Slot::Terminal)
                && !later_table.get_value(0, field.slot).is_nan();
            rows.table.set_value(row, field.slot, if is_held { INVALID } else { MISSING });
            if !is_held {
                later_table.set_value(0, field.slot, MISSING);
            }
            has_held_value |= is_held;
        }
        if has_held_value {
            let later_row = rows.table.append_row(&later_table, 0);
            rows.series_indexes.push(rows.series_indexes[row]);
            rows.origins.push_row(later_row as u32, repeated.line);
        } else {
            rows.series_indexes[row] = SKIPPED_SERIES;
        }
    }

    pub(super) fn handle_timestamp_error(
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
            TimestampError::AmbiguousHeaderOffset => {
                "is in summer time by format.time_zone, but its column's name states the standard offset; give the \
                 whole name as the timestamp's tag in format.columns if that offset holds all year, or else remove it \
                 from the name"
            }
            TimestampError::UnusableHeaderZone => {
                "has an offset in its column's name that is unreadable, has an unknown remark, or labels another zone \
                 than format.time_zone; write a fixed offset as in \"Time (UTC+01:00)\", or remove it from the name"
            }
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

    pub(super) fn skip_local_time(&self, line: u64, cause: &str, rows: &mut RawRows) {
        rows.report.skipped_rows.daylight_saving += 1;
        rows.report.add_warning(WarningKind::DaylightSaving, None, || {
            format!("{}: the row is skipped, because its local time {cause}", self.label.describe_line(line))
        });
    }
}
