//! Delimited text. A header is a line that names the task's columns. It decides the delimiter, and it applies until
//! the next header.

mod units;

use std::borrow::Cow;
use std::collections::HashMap;
use std::io::{BufReader, Cursor, Read};
use std::sync::Arc;

use arrow_array::ArrayRef;
use arrow_array::builder::StringBuilder;

use crate::files::read_text_column_names;
use crate::read::container::DocumentName;
use crate::read::layout::{ColumnName, Layout, LayoutError, describe_names, normalize_name};
use crate::read::legend::{list_foreign_units, read_legend_tags, read_numbered_tags};
use crate::read::lost_updates::DamagedRow;
use crate::read::number::is_number;
use crate::read::row_lengths::{RowLength, RowLengths};
use crate::read::source::{BATCH_ROW_COUNT, Batch, FileLabel, SkipCause, Source, trim_cell};
use crate::read::sources::{is_fraction, is_measurement};
use crate::read::text::{DELIMITERS, LineReader, MAX_LINE_BYTES, Record, TextEncoding};
use crate::read::timestamp::{has_clock_time, resembles_timestamp};
use crate::settings::Settings;
use crate::units::is_unit_cell;
use crate::{ImportError, ImportErrorKind, LogFormat, RECORDED_LOG_PREAMBLE};

/// The last line that can be the header. A legend before it may have a line for each of thousands of tags.
pub(crate) const MAX_HEADER_LINE: u64 = 10_000;
/// The header must precede this many lines with a time, which are rows of another table.
pub(crate) const MAX_DATED_LINE_COUNT: usize = 100;
/// A line without an end is cut if its last field is shorter than those of this many lines before it.
const MIN_LONGER_FIELD_COUNT: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum TextKind {
    File,
    /// Rows omit their trailing empty cells.
    Sheet,
    /// Each line is a batch, and none is read ahead.
    Stream,
}

pub(crate) struct CsvSource<'a> {
    lines: LineReader<'a>,
    record: Record,
    kind: TextKind,
    label: FileLabel,
    /// The file's name without extensions.
    stem: String,
    settings: &'a Settings,
    format: Cow<'a, LogFormat>,
    pub layout: Arc<Layout>,
    /// The line of a later header that lacks the task's columns. The rows under it cannot be assigned to them.
    unusable_header_line: Option<u64>,
    has_rows: bool,
    /// The lines since the last row of data, which may state the units of the next header.
    preamble: Vec<String>,
    /// The lines above the first header that state no units of its columns, until a line between rows states some.
    ignored_preamble: Vec<Vec<String>>,
    /// Whether the layout's units are from above its header, so that a row below it takes precedence.
    has_preamble_units: bool,
    row_lengths: RowLengths,
    /// The number of rows so far, and the shortest of their last fields.
    last_fields: (usize, usize),
    has_ended: bool,
}

/// Returns `format` without the columns that the first line of `text` lacks, since only the site's exports have those.
fn omit_absent_columns(format: &LogFormat, text: &[u8]) -> LogFormat {
    let (mut format, mut header) = (format.clone(), Record::new(b','));
    header.split_text(&String::from_utf8_lossy(text.split(|byte| *byte == b'\n').next().unwrap_or_default()));
    let names = header.list_names();
    let is_absent =
        |key: &String| names.iter().all(|name| ColumnName::new(name).rank_match(key, &normalize_name(key)).is_none());
    for key in [&mut format.tag_column, &mut format.value_column, &mut format.date_column] {
        key.take_if(|key| is_absent(key));
    }
    // Each tag may have a quality column of its own, such as `load_quality`.
    let has_suffix = |key: &String| names.iter().any(|name| normalize_name(name).ends_with(&normalize_name(key)));
    format.quality_column.take_if(|key| is_absent(key) && !has_suffix(key));
    format
}

impl<'a> CsvSource<'a> {
    pub fn open_file(
        mut input: impl Read + 'a,
        name: &DocumentName,
        kind: TextKind,
        settings: &'a Settings,
    ) -> Result<Source<'a>, ImportError> {
        let label =
            FileLabel { name: name.path.clone(), position_noun: if kind == TextKind::Sheet { "row" } else { "line" } };
        let mut start = Vec::new();
        let text_column_names = read_text_column_names(&name.path);
        let is_typed = text_column_names.is_some();
        let start_bytes = if is_typed { MAX_LINE_BYTES as u64 } else { 64 };
        (&mut input).take(start_bytes).read_to_end(&mut start).map_err(|cause| label.create_read_error(cause))?;
        let is_recorded = start.starts_with(RECORDED_LOG_PREAMBLE.as_bytes());
        let (format, encoding) = if is_recorded {
            (Cow::Borrowed(&settings.recorded_format), TextEncoding::UTF_8)
        } else if is_typed {
            (Cow::Owned(omit_absent_columns(&settings.format, &start)), TextEncoding::UTF_8)
        } else {
            (Cow::Borrowed(&settings.format), settings.encoding)
        };
        let input = BufReader::new(Cursor::new(start).chain(input));
        let lines = LineReader::new(input, encoding).map_err(|cause| label.create_read_error(cause))?;
        let source = Self::read_header(lines, kind, (&label, &name.stem), settings, format)?;
        if let Some(key) = settings.format.quality_column.as_ref().filter(|_| is_typed) {
            source.check_omitted_quality(key)?;
        }
        Ok(Source {
            label,
            is_recorded,
            text_column_names,
            is_sheet: kind == TextKind::Sheet,
            delimiter: source.get_delimiter(),
            batches: Box::new(source),
        })
    }

    /// Fails if the `quality_column` named `key` was omitted, although an unused column may hold the quality.
    fn check_omitted_quality(&self, key: &str) -> Result<(), ImportError> {
        let used_columns = self.layout.list_used_columns();
        let unused_names = self.layout.names.iter().zip(0..).filter(|(_, column)| !used_columns.contains(column));
        let unused_names = Vec::from_iter(unused_names.map(|(name, _)| name.clone()));
        if self.format.quality_column.is_some() || unused_names.is_empty() {
            return Ok(());
        }
        let message = format!(
            "{}: format.quality_column is {key:?}, which the rows lack, but the quality may be in {}. Give the quality \
             that name in source.query, or select only the task's columns",
            self.label.name,
            describe_names(&unused_names)
        );
        Err(ImportError::new(ImportErrorKind::MissingColumn, message))
    }

    pub fn read_header(
        mut lines: LineReader<'a>,
        kind: TextKind,
        (label, stem): (&FileLabel, &str),
        settings: &'a Settings,
        format: Cow<'a, LogFormat>,
    ) -> Result<Self, ImportError> {
        let (mut best_error, mut byte_count, mut preamble) = (None::<LayoutError>, 0, Vec::new());
        let mut dated_count = 0;
        while lines.read_line().map_err(|cause| label.create_read_error(cause))? {
            byte_count += lines.text.len();
            dated_count += usize::from(has_clock_time(&lines.text));
            if lines.line > MAX_HEADER_LINE || dated_count > MAX_DATED_LINE_COUNT || byte_count > MAX_LINE_BYTES {
                let cause = match byte_count > MAX_LINE_BYTES {
                    true => "no line in the first 1 MiB is a header".into(),
                    false => format!("none of the first {} lines is a header", lines.line - 1),
                };
                return Err(match best_error {
                    Some(error) if error.match_count > 0 => error.explain_error(label),
                    Some(error) => error.explain_error(label).append_message(&format!("; {cause}")),
                    None => label.create_read_error(cause),
                });
            }
            let mut result = parse_header(&lines, (stem, &preamble), settings, &format);
            // A spreadsheet's header cell may have its unit on a second line.
            if lines.text.matches('"').count() % 2 == 1 && result.is_err() && kind == TextKind::File {
                for delimiter in DELIMITERS {
                    let mut record = Record::new(delimiter);
                    if !record.split_text(&lines.text) && lines.join_quoted_lines(&mut record, 2).unwrap_or(false) {
                        result = parse_header(&lines, (stem, &preamble), settings, &format);
                    }
                }
            }
            match result {
                Ok((layout, record)) => {
                    let mut source = Self {
                        lines,
                        record,
                        kind,
                        label: label.clone(),
                        stem: stem.into(),
                        last_fields: (0, usize::MAX),
                        settings,
                        format,
                        layout: Arc::new(layout),
                        unusable_header_line: None,
                        has_rows: false,
                        preamble,
                        ignored_preamble: Vec::new(),
                        has_preamble_units: false,
                        row_lengths: RowLengths::default(),
                        has_ended: false,
                    };
                    let mut rows = source.read_preamble_units();
                    source.read_short_unit_row(&rows)?;
                    source.read_file_unit(&rows);
                    rows.retain(|row| *row != source.layout.units);
                    source.ignored_preamble = rows;
                    return Ok(source);
                }
                Err(_) if lines.text.trim().is_empty() => {}
                Err(error) => best_error = Some(error.select_closer(best_error)),
            }
            preamble.push(lines.text.clone());
        }
        let error =
            best_error.map_or_else(|| label.create_read_error("it is empty"), |error| error.explain_error(label));
        // A list of tags names the task's columns too, but has no rows to lose.
        let cells: Vec<_> =
            preamble.iter().flat_map(|line| line.split(DELIMITERS.map(char::from))).map(trim_cell).collect();
        let is_legend = preamble.len() > 1
            && !cells.iter().any(|cell| resembles_timestamp(cell))
            && cells.iter().any(|cell| is_unit_cell(cell));
        let is_skippable = error.is_skippable || is_legend;
        Err(ImportError { is_skippable, foreign_units: list_foreign_units(&label.name, &preamble, settings), ..error })
    }

    pub fn get_delimiter(&self) -> u8 {
        self.record.delimiter
    }

    /// Returns true if the current line is a header or a row of units.
    fn read_layout_change(&mut self) -> bool {
        let cell = trim_cell(self.record.get_cell(self.layout.groups[0].timestamp));
        if resembles_timestamp(cell) || cell.is_empty() && self.record.list_cells().any(has_clock_time) {
            self.read_legend(false);
            self.preamble.clear();
            return false;
        }
        // Matching a line against the tags takes 100 times as long as reading a row, so these skip it.
        let number_count = self.record.list_cells().filter(|cell| is_number(cell)).count();
        if 2 * number_count > self.record.count_cells() && !self.settings.tags.iter().any(|tag| is_number(&tag.tag)) {
            return false;
        }
        if self.record.list_cells().eq(self.layout.names.iter()) && self.layout.legend_tags.is_empty() {
            (self.unusable_header_line, self.has_rows) = (None, false);
            self.read_legend(true);
            self.preamble.clear();
            return true;
        }
        let header = parse_header(&self.lines, (&self.stem, &self.preamble), self.settings, &self.format);
        if header.is_err() && self.preamble.len() < MAX_HEADER_LINE as usize {
            self.preamble.push(self.lines.text.clone());
        }
        match header {
            Ok((mut layout, record)) => {
                // A header that is repeated on each page need not repeat the units.
                if layout.names == self.layout.names && layout.units.is_empty() {
                    layout.units.clone_from(&self.layout.units);
                    layout.legend_units.clone_from(&self.layout.legend_units);
                }
                (self.layout, self.record, self.row_lengths) = (Arc::new(layout), record, RowLengths::default());
                (self.unusable_header_line, self.has_rows) = (None, false);
                self.read_preamble_units();
                true
            }
            Err(_) if self.read_unit_row() => true,
            // A page's header need not repeat the legend that names its columns.
            Err(_)
                if self.record.count_cells() == self.layout.names.len()
                    && self.layout.legend_tags.iter().any(Option::is_some)
                    && self
                        .record
                        .list_cells()
                        .zip(&self.layout.names)
                        .zip(&self.layout.legend_tags)
                        .all(|((cell, name), tag)| cell == name || tag.is_some())
                    && self.preamble.len() <= 1 =>
            {
                true
            }
            // A truncated line of a long layout names one of the task's columns too.
            Err(error)
                if error.match_count == 1
                    && self.layout.groups[0].tag.is_some_and(|column| {
                        self.settings.tags.iter().any(|tag| tag.tag == trim_cell(self.record.get_cell(column)))
                    }) =>
            {
                false
            }
            Err(error) if self.has_rows && error.match_count > 0 && !self.record.list_cells().any(is_number) => {
                self.unusable_header_line = Some(self.lines.line);
                true
            }
            Err(_) => false,
        }
    }

    /// Returns the lengths of the rows after the current one, if they decide whether it was cut.
    fn peek_row_lengths(&mut self) -> std::io::Result<Vec<RowLength>> {
        let mut lengths = Vec::new();
        if self.kind == TextKind::File
            && self.record.count_cells() < self.layout.names.len()
            && self.row_lengths.needs_lookahead()
            && RowLength::classify_record(&self.record, &self.layout) == Some(RowLength::Short)
        {
            let mut record = Record::new(self.record.delimiter);
            for index in 0..RowLengths::LOOKAHEAD_LINE_COUNT {
                let Some(line) = self.lines.peek_line(index)? else { break };
                record.split_text(line);
                match RowLength::classify_record(&record, &self.layout) {
                    Some(length) => lengths.push(length),
                    None if record.list_cells().all(str::is_empty) => {}
                    // It may be a header with other columns.
                    None => break,
                }
            }
        }
        Ok(lengths)
    }

    fn check_record(&mut self, last_used_column: usize, later_rows: &[RowLength]) -> Result<(), SkipCause> {
        let (cell_count, column_count) = (self.record.count_cells(), self.layout.names.len());
        if let Some(line) = self.unusable_header_line {
            let cause = format!("the header on line {line} lacks the timestamp or all other columns");
            Err(SkipCause::Damaged(format!("{cause}; list each column's former and current tag in format.columns")))
        } else if cell_count > column_count && !self.record.list_cells().skip(column_count).all(str::is_empty) {
            Err(SkipCause::Damaged(format!("it has {cell_count} fields, but the header has {column_count}")))
        } else if self.kind == TextKind::Sheet
            || self.layout.groups.iter().any(|group| group.timestamp != self.layout.groups[0].timestamp)
        {
            Ok(())
        } else {
            let length = RowLength::classify_record(&self.record, &self.layout);
            let is_cut = length.is_some_and(|length| self.row_lengths.record_row(length, later_rows));
            if length.is_some() && last_used_column + 1 == cell_count && self.is_last_field_cut() {
                return Err(SkipCause::Damaged(
                    "the file ends within its last field; if it is complete, set format.terminates_lines = false"
                        .into(),
                ));
            }
            match last_used_column < cell_count {
                true if !is_cut => Ok(()),
                true => Err(SkipCause::Damaged("it has fewer fields than the header".into())),
                false => Err(SkipCause::Truncated),
            }
        }
    }

    /// Must be called for each row whose last field is used.
    fn is_last_field_cut(&mut self) -> bool {
        let (length, (row_count, min_length)) =
            (self.record.get_cell(self.record.count_cells() - 1).len(), self.last_fields);
        self.last_fields = (row_count + 1, min_length.min(length));
        let is_shortest = row_count >= MIN_LONGER_FIELD_COUNT && length < min_length;
        !self.lines.is_terminated && self.kind == TextKind::File && self.format.terminates_lines.unwrap_or(is_shortest)
    }

    /// Returns the layout with what the current record, which is the first below the header, adds to it.
    fn inspect_first_record(&self) -> Result<Option<Layout>, String> {
        let (mut layout, get_cell) = (Layout::clone(&self.layout), |column| trim_cell(self.record.get_cell(column)));
        if layout.list_value_columns().into_iter().any(|column| is_number(get_cell(column)))
            || resembles_timestamp(get_cell(layout.groups[0].timestamp))
        {
            let is_label = |column: &usize| !is_fraction(get_cell(*column)) && !has_clock_time(get_cell(*column));
            let mut columns: Vec<_> =
                (0..layout.names.len()).filter(|&column| !has_clock_time(get_cell(column))).collect();
            // Flags and qualities have the same cell in many columns.
            let mut copy_counts = HashMap::<_, usize>::new();
            self.record.list_cells().for_each(|cell| *copy_counts.entry(trim_cell(cell)).or_default() += 1);
            columns.sort_by_cached_key(|&column| {
                (!is_label(&column), copy_counts.get(get_cell(column)).copied(), is_number(get_cell(column)))
            });
            layout.select_extra_columns(|column| is_label(&column) && !is_number(get_cell(column)), columns);
        } else {
            layout.select_labelled_columns(get_cell, self.settings)?;
        }
        let has_changed = layout.list_read_columns() != self.layout.list_read_columns()
            || layout.unit_candidates != self.layout.unit_candidates
            || layout.names != self.layout.names;
        Ok(has_changed.then_some(layout))
    }

    /// Skips the current record. `is_closed` is false if it ends before a cell that could not be read.
    fn skip_damaged_row(&self, line: u64, cause: SkipCause, is_closed: bool, batch: &mut Batch) {
        batch.skipped_rows.push((line, cause));
        if self.settings.holds_values() {
            let cells: Vec<_> = self.record.list_cells().map(|cell| trim_cell(cell).to_string()).collect();
            let is_aligned = self.unusable_header_line.is_none() && cells.len() <= self.layout.names.len();
            let intact_count = if is_aligned { cells.len() - usize::from(is_closed) } else { 0 };
            batch.damaged_rows.push(DamagedRow { line, cells, intact_count });
        }
    }

    fn read_batch(&mut self) -> std::io::Result<Batch> {
        let max_row_count = if self.kind == TextKind::Stream { 1 } else { BATCH_ROW_COUNT };
        let mut batch = Batch::new(self.layout.clone());
        let create_builders = |layout: &Layout| {
            let columns = layout.list_read_columns().into_iter();
            columns.map(|column| (column, StringBuilder::with_capacity(max_row_count, 16 * max_row_count))).collect()
        };
        let mut builders: Vec<_> = create_builders(&self.layout);
        let mut last_used_column = self.layout.list_used_columns().into_iter().max().unwrap_or(0);
        let mut byte_count = 0;
        while batch.count_rows() < max_row_count && byte_count < 16 * MAX_LINE_BYTES {
            if !self.lines.read_line()? {
                self.has_ended = true;
                self.read_legend(false);
                batch.layout = self.layout.clone();
                // A truncated file lacks its last terminator, so these are a footer, such as a row count.
                let is_footer = |row: &mut DamagedRow| {
                    row.cells.len() == 1
                        && row.intact_count == 0
                        && !row.has_binary_damage()
                        && Some(&row.line) > batch.lines.last()
                };
                while self.lines.is_terminated && batch.damaged_rows.pop_if(is_footer).is_some() {}
                break;
            }
            let line = self.lines.line;
            if self.lines.text.len() > MAX_LINE_BYTES {
                // Like binary damage, it may replace any row.
                self.record.split_text("\0");
                self.skip_damaged_row(line, SkipCause::Damaged("it is longer than 1 MiB".into()), true, &mut batch);
                continue;
            }
            let is_closed = self.record.split_text(&self.lines.text)
                || self.kind == TextKind::File
                    && self.lines.join_quoted_lines(&mut self.record, self.layout.names.len())?;
            byte_count += self.lines.text.len();
            if is_closed && self.record.list_cells().all(str::is_empty) {
                continue;
            }
            if is_closed && !self.has_rows && batch.lines.is_empty() {
                let create_error =
                    |cause| std::io::Error::other(format!("in {} {line}, {cause}", self.label.position_noun));
                if let Some(layout) = self.inspect_first_record().map_err(create_error)? {
                    (builders, last_used_column) =
                        (create_builders(&layout), layout.list_used_columns().into_iter().max().unwrap_or(0));
                    self.layout = Arc::new(layout);
                    batch.layout = self.layout.clone();
                }
            }
            if !is_closed {
                self.skip_damaged_row(line, SkipCause::Damaged("a quote is not closed".into()), false, &mut batch);
            } else if self.read_layout_change() {
                batch.skipped_rows.push((line, SkipCause::Header));
                if !batch.lines.is_empty()
                    || batch.layout.names != self.layout.names
                    || batch.layout.list_read_columns() != self.layout.list_read_columns()
                {
                    break;
                }
                // Units that apply to no row must cause no error.
                batch.layout = self.layout.clone();
            } else if let later_rows = self.peek_row_lengths()?
                && let Err(cause) = self.check_record(last_used_column, &later_rows)
            {
                self.skip_damaged_row(line, cause, true, &mut batch);
            } else {
                for (column, builder) in &mut builders {
                    builder.append_value(self.record.get_cell(*column));
                }
                batch.lines.push(line);
                if !Arc::ptr_eq(&batch.layout, &self.layout) {
                    // Only uncertain units were added, which convert no value.
                    batch.layout = self.layout.clone();
                }
                (self.has_rows, self.has_preamble_units) = (true, false);
            }
        }
        batch.columns =
            builders.iter_mut().map(|(column, builder)| (*column, Arc::new(builder.finish()) as ArrayRef)).collect();
        // Reading an unused measurement to the end would take a third longer.
        let is_label =
            |column: &usize| !batch.find_text(*column).is_some_and(|cells| is_measurement(cells.iter().flatten()));
        if Arc::ptr_eq(&batch.layout, &self.layout) && !self.layout.label_columns.iter().all(is_label) {
            Arc::make_mut(&mut self.layout).label_columns.retain(is_label);
        }
        Ok(batch)
    }
}

impl Iterator for CsvSource<'_> {
    type Item = Result<Batch, ImportError>;

    fn next(&mut self) -> Option<Self::Item> {
        let result = (!self.has_ended).then(|| self.read_batch())?;
        self.has_ended |= result.is_err();
        Some(result.map_err(|cause| self.label.create_read_error(cause)))
    }
}

/// Tries the current line as a header with each delimiter. `preamble` has the lines above it, and `stem` the file's name.
fn parse_header(
    lines: &LineReader,
    (stem, preamble): (&str, &[String]),
    settings: &Settings,
    format: &LogFormat,
) -> Result<(Layout, Record), LayoutError> {
    let mut best_error = None;
    let is_candidate = |&delimiter: &u8| delimiter == b',' || lines.text.contains(char::from(delimiter));
    for mut record in DELIMITERS.into_iter().filter(is_candidate).map(Record::new) {
        let mut names = if record.split_text(&lines.text) { record.list_names() } else { Vec::new() };
        let is_named = |name: &str, tag: &String| ColumnName::new(name).rank_match(tag, &normalize_name(tag)).is_some();
        let has_timestamp = !preamble.is_empty()
            && names.iter().any(|name| settings.timestamp_tags.iter().any(|tag| is_named(name, tag)));
        let mut legend_record = Record::new(record.delimiter);
        let split_line =
            |text: &String| if legend_record.split_text(text) { legend_record.list_names() } else { Vec::new() };
        let rows: Vec<_> = preamble.iter().filter(|_| has_timestamp).map(split_line).collect();
        let tags = read_legend_tags(&rows, &names, settings);
        let legend_tags = Vec::from_iter(tags.iter().map(|tag| Some(tag.as_ref()?.identity.clone())));
        // A file's name may state the unit of its one tag, so it comes before the tag in a legend.
        if !legend_tags.is_empty()
            && read_numbered_tags(&rows, &names).is_empty()
            && let Ok(layout) = Layout::from_file_header(names.clone(), lines.line, stem, settings, format)
        {
            return Ok((Layout { legend_tags, ..layout }, record));
        }
        for (name, tag) in names.iter_mut().zip(tags) {
            tag.and_then(|tag| tag.column_name).into_iter().for_each(|column_name| *name = column_name);
        }
        match Layout::from_file_header(names, lines.line, stem, settings, format) {
            Ok(layout) => return Ok((Layout { legend_tags, ..layout }, record)),
            Err(error) => best_error = Some(error.select_closer(best_error)),
        }
    }
    Err(best_error.expect("the comma is always tried"))
}
