//! Reads a live stream of CSV or JSON Lines one line at a time, with the same decoding as a file.

use std::io::BufRead;
use std::sync::Arc;

use arrow_array::{ArrayRef, Float64Array, StringArray};
use serde_json::Value;

use super::ambiguity::{FilePeriod, Purpose, RunningMean, check_ambiguities};
use super::csv::{CsvSource, TextKind};
use super::dialect::Dialect;
use super::file_reader::FileReader;
use super::layout::{ColumnName, Layout, normalize_name};
use super::lost_updates::LostUpdateTracker;
use super::numeric_time::StreamSample;
use super::source::{Batch, FileLabel, SkipCause};
use super::text::LineReader;
use super::{RawRows, find_live_series, read_log_conventions};
use crate::contracts::coverage::list_held_fields;
use crate::settings::Settings;
use crate::table::Table;
use crate::{FeedObserver, ImportError, ImportErrorKind, ImportReport};

pub(crate) struct LiveRow {
    /// Holds exactly one row.
    pub table: Table,
    pub series: String,
    /// The second occurrence, if the row's local time occurs twice.
    pub later_timestamp: Option<i64>,
    /// Whether other lines may hold more values of the same step.
    pub is_partial: bool,
}

/// A held value that an unreadable line may have replaced.
pub(crate) struct LiveLoss {
    /// `None` stands for every series.
    pub series: Option<String>,
    pub field_index: usize,
    /// The readings until this time are outdated. `None` stands for all so far.
    pub microseconds: Option<i64>,
}

pub(crate) struct LiveLine {
    /// The rows, or why the line could not be read. A header or an unused tag has none.
    pub rows: Result<Vec<LiveRow>, String>,
    pub losses: Vec<LiveLoss>,
    /// The cells that name the line's series and tag.
    pub names: Vec<String>,
    pub is_header: bool,
}

/// The error of a line without cells, and the held fields that it may have updated.
type UnreadableLine = (ImportError, Vec<usize>);

pub(crate) struct LiveReader<'a> {
    batches: Box<dyn Iterator<Item = Result<Batch, UnreadableLine>> + 'a>,
    reader: FileReader<'a>,
    rows: RawRows,
    /// The current header, and why the rows under it cannot be read.
    header: Option<(Arc<Layout>, Vec<ImportError>)>,
    timestamp_sample: StreamSample,
    /// The zoned and the local period of the site's logs, without the stream's rows.
    log_periods: [Option<FilePeriod>; 2],
}

impl<'a> LiveReader<'a> {
    pub fn open_stream(
        input: impl BufRead + 'a,
        settings: &'a Settings,
        is_required: &[bool],
        observer: &'a dyn FeedObserver,
    ) -> Result<Self, ImportError> {
        let (label, format) = (FileLabel { name: "standard input".into(), position_noun: "line" }, &settings.format);
        let mut lines = LineReader::new(input, settings.encoding).map_err(|cause| label.create_read_error(cause))?;
        while lines.read_line().map_err(|cause| label.create_read_error(cause))? && lines.text.trim().is_empty() {}
        let is_json = lines.text.trim_start().starts_with('{');
        lines.unread_line();
        let mut rows = read_log_conventions(settings);
        check_ambiguities(&mut rows, settings, Purpose::Advice);
        std::mem::take(&mut rows.report).check_errors()?;
        rows.origins.push_file(label.clone(), false);
        rows.tag_spellings.iter_mut().for_each(|spellings| spellings.is_stream = true);
        if settings.has_trial && settings.series_tags.is_empty() {
            // With several series, no row of the log would be found among the trial's blocks.
            find_live_series(&rows.series_names, settings)?;
        }
        let create_reader = |delimiter| {
            let mut reader = FileReader::new(settings, format, Dialect::new(format, delimiter), label.clone(), "");
            reader.lost_updates = settings.holds_values().then(LostUpdateTracker::default);
            reader
        };
        let log_periods = [rows.zoned_period.clone(), rows.local_period.clone()];
        if is_json {
            let batches =
                Box::new(JsonLines { lines: Some(lines), label: label.clone(), settings, observer, layout: None });
            return Ok(Self {
                batches,
                reader: create_reader(b','),
                rows,
                header: None,
                timestamp_sample: StreamSample::default(),
                log_periods,
            });
        }
        let source = CsvSource::read_header(
            lines,
            TextKind::Stream,
            (&label, ""),
            settings,
            std::borrow::Cow::Borrowed(format),
        )?;
        let mut reader = create_reader(source.get_delimiter());
        reader.set_layout(&source.layout, &mut rows);
        if source.layout.groups[0].tag.is_none() {
            rows.check_columns(settings, is_required, &reader.describe_columns());
        }
        check_ambiguities(&mut rows, settings, Purpose::Advice);
        if !rows.report.errors.is_empty() {
            return Err(ImportError::combine_errors(rows.report.errors));
        }
        Ok(Self {
            batches: Box::new(source.map(|batch| batch.map_err(|error| (error, Vec::new())))),
            reader,
            rows,
            header: None,
            timestamp_sample: StreamSample::default(),
            log_periods,
        })
    }

    /// Waits for a line. `get_settings` is called once it has arrived, and may give other limits than the stream was
    /// opened with.
    pub fn read_line(&mut self, get_settings: impl FnOnce() -> Arc<Settings>) -> Option<LiveLine> {
        let (batch, settings) = (self.batches.next()?, get_settings());
        let create_loss = |series, field_index| LiveLoss { series, field_index, microseconds: None };
        let batch = match batch {
            Ok(batch) => batch,
            Err((error, field_indexes)) => {
                let losses = field_indexes.into_iter().map(|index| create_loss(None, index)).collect();
                return Some(LiveLine { rows: Err(error.to_string()), losses, names: Vec::new(), is_header: false });
            }
        };
        let result = self.decode_batch(&batch, &settings);
        let [dated, undated] =
            self.reader.lost_updates.as_mut().map(LostUpdateTracker::take_updates).unwrap_or_default();
        let updates = dated.into_iter().map(|update| (Some(update.microseconds), update));
        // The previous line, by which the tracker dates an update, may be late itself.
        let updates = updates.chain(undated.into_iter().map(|update| (None, update)));
        let mut losses: Vec<_> = updates
            .map(|(microseconds, update)| LiveLoss { microseconds, ..create_loss(update.series, update.field_index) })
            .collect();
        let (layout, mut names) = (&batch.layout, Vec::new());
        if !batch.lines.is_empty() {
            let row = batch.extract_damaged_row(0);
            let name_columns = layout.series.into_iter().chain(layout.groups.iter().filter_map(|group| group.tag));
            let selection_columns = layout.groups.iter().flat_map(|group| &group.selection).map(|entry| entry.0);
            names.extend(name_columns.chain(selection_columns).map(|column| row.cells[column].clone()));
            // Import would refuse the file, so the tracker does not know of this line.
            for group in layout.groups.iter().filter(|_| result.is_err()) {
                let series = layout.series.map(|column| row.cells[column].clone()).filter(|name| !name.is_empty());
                let field_indexes = row.list_held_fields(group, &settings, |_| false);
                losses.extend(field_indexes.into_iter().map(|index| create_loss(series.clone(), index)));
            }
        }
        let is_header = batch.skipped_rows.iter().any(|(_, cause)| matches!(cause, SkipCause::Header));
        Some(LiveLine { rows: result.unwrap_or_else(|error| Err(error.to_string())), losses, names, is_header })
    }

    /// The inner error says why the line was skipped, as a file's would be.
    fn decode_batch(
        &mut self,
        batch: &Batch,
        settings: &Settings,
    ) -> Result<Result<Vec<LiveRow>, String>, ImportError> {
        let Self { reader, rows, header, timestamp_sample, log_periods, .. } = self;
        rows.truncate_rows(0);
        rows.report = ImportReport::default();
        reader.repeated_rows.clear();
        reader.rows_by_time.clear();
        if header.as_ref().is_none_or(|(layout, _)| !Arc::ptr_eq(layout, &batch.layout)) {
            reader.set_layout(&batch.layout, rows);
            rows.lacking_locations.iter_mut().for_each(Vec::clear);
            *header = Some((batch.layout.clone(), std::mem::take(&mut rows.report).errors));
        }
        reader.dialect.detect_decimal_mark(batch, settings);
        if reader.detect_timestamp_unit(batch, timestamp_sample)? {
            [rows.zoned_period, rows.local_period] = log_periods.clone();
        }
        if let Some(number) =
            timestamp_sample.find_ambiguous_number(settings.task.step_seconds).filter(|_| !batch.lines.is_empty())
        {
            let message = format!(
                "standard input: the timestamp {number} may be seconds or spreadsheet days; set format.timestamp_unit"
            );
            return Err(ImportError::new(ImportErrorKind::AmbiguousTime, message));
        }
        // Each line is judged by itself.
        for usage in &mut rows.unit_usages {
            [usage.stated_mean, usage.unitless_mean] = [RunningMean::default(); 2];
        }
        reader.read_batch(batch, rows)?;
        check_ambiguities(rows, settings, Purpose::Advice);
        let ImportReport { mut errors, mut damaged_rows, mut warnings, .. } = std::mem::take(&mut rows.report);
        errors.extend(header.iter().flat_map(|(_, errors)| errors).filter(|_| !batch.lines.is_empty()).cloned());
        let skip_cause = damaged_rows.pop().or(warnings.pop().map(|warning| warning.message));
        match skip_cause.filter(|_| rows.table.count_rows() == 0) {
            Some(cause) if errors.is_empty() => return Ok(Err(cause)),
            cause => errors.extend(cause.map(|cause| ImportError::new(ImportErrorKind::InvalidValue, cause))),
        }
        if !errors.is_empty() {
            return Err(ImportError::combine_errors(errors));
        }
        let copy_row = |row: usize| LiveRow {
            table: rows.table.extract_rows(row..row + 1),
            series: rows.series_names[rows.series_indexes[row] as usize].clone(),
            later_timestamp: reader.repeated_rows.iter().find(|repeated| repeated.row == row).map(|row| row.later),
            is_partial: batch.layout.has_partial_rows(),
        };
        let mut live_rows: Vec<_> = (0..rows.table.count_rows()).map(copy_row).collect();
        live_rows.sort_by_key(|row| row.table.timestamps[0]);
        Ok(Ok(live_rows))
    }
}

struct JsonLines<'a> {
    /// `None` after a read error.
    lines: Option<LineReader<'a>>,
    label: FileLabel,
    settings: &'a Settings,
    observer: &'a dyn FeedObserver,
    /// The layout of the previous line.
    layout: Option<Arc<Layout>>,
}

impl JsonLines<'_> {
    /// Returns the held fields that the unreadable `text` may have updated. A line of a long layout has only one tag.
    fn list_lost_fields(&self, text: &str) -> Vec<usize> {
        if !text.contains(['{', '}', '"', '\0']) {
            return Vec::new();
        }
        let is_long = self.layout.as_ref().is_some_and(|layout| layout.groups[0].tag.is_some());
        let is_one_object =
            text.rfind('{').is_some_and(|index| text[..index].trim().is_empty()) && !text.contains('\0');
        let tags = self.settings.tags.iter().filter(|tag| text.contains(&Value::from(&*tag.tag).to_string()));
        let named_fields: Vec<_> = tags.map(|tag| tag.field_index).collect();
        let has_known_tag = is_long && is_one_object && !named_fields.is_empty();
        list_held_fields(self.settings).filter(|index| !has_known_tag || named_fields.contains(index)).collect()
    }

    fn parse_line(&mut self, text: &str, line: u64) -> Result<Batch, ImportError> {
        let mut object: serde_json::Map<_, _> = serde_json::from_str(text).map_err(|cause| {
            let message = format!("{}: it is not a JSON object ({cause})", self.label.describe_line(line));
            ImportError::new(ImportErrorKind::InvalidValue, message)
        })?;
        let has_tag = |tag: &String| {
            object.contains_key(tag)
                || object.keys().any(|key| ColumnName::new(key).rank_match(tag, &normalize_name(tag)).is_some())
        };
        if !self.settings.timestamp_tags.iter().any(has_tag) {
            // A time under the task's name must not be replaced by the current time.
            let timestamp = object.remove(&self.settings.task.columns.timestamp);
            let timestamp = timestamp.unwrap_or_else(|| self.observer.get_arrival_time().to_string().into());
            object.insert(self.settings.get_timestamp_tag().into(), timestamp);
        }
        let layout = match self.layout.take().filter(|layout| layout.names.iter().eq(object.keys())) {
            Some(layout) => layout,
            None => Layout::from_header(object.keys().cloned().collect(), line, self.settings, &self.settings.format)
                .map_err(|error| error.explain_error(&self.label))?
                .into(),
        };
        let create_text = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
        let cells = object.values().map(|value| match value {
            Value::Null => create_text(""),
            Value::String(text) => create_text(text),
            Value::Number(number) if number.is_f64() => Arc::new(Float64Array::from(vec![number.as_f64()])),
            other => create_text(&other.to_string()),
        });
        let layout = self.layout.insert(layout).clone();
        Ok(Batch { columns: cells.enumerate().collect(), lines: vec![line], ..Batch::new(layout) })
    }
}

impl Iterator for JsonLines<'_> {
    type Item = Result<Batch, UnreadableLine>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut lines = self.lines.take()?;
        loop {
            match lines.read_line() {
                Ok(true) if lines.text.trim().is_empty() => {}
                Ok(true) => break,
                Ok(false) => return None,
                Err(cause) => return Some(Err((self.label.create_read_error(cause), Vec::new()))),
            }
        }
        let batch =
            self.parse_line(&lines.text, lines.line).map_err(|error| (error, self.list_lost_fields(&lines.text)));
        self.lines = Some(lines);
        Some(batch)
    }
}
