//! The lines and cells of a response, found without the site's `[format]` and in any encoding that import reads.

use std::cmp::Reverse;
use std::collections::HashMap;

/// A comma comes last, since it can also be a decimal mark.
const DELIMITERS: [u8; 4] = *b"\t;|,";
/// The lines from which the delimiter and the time column are chosen. They are spread over the text.
const SAMPLE_LINE_COUNT: usize = 500;
/// The fewest digits of a date, and of a Unix time.
const MIN_DATE_DIGIT_COUNT: usize = 6;
const MIN_UNIX_DIGIT_COUNT: usize = 9;
const MAX_QUOTED_BYTES: usize = 10_000;

fn is_line_end(byte: &u8) -> bool {
    b"\r\n".contains(byte)
}

/// Returns `cell` without spaces, quotes, a line end, and the zero bytes of UTF-16 around them.
pub(super) fn trim_cell(cell: &[u8]) -> &[u8] {
    let is_content = |byte: &u8| *byte > b' ' && *byte != b'"';
    let start = cell.iter().position(is_content).unwrap_or(cell.len());
    &cell[start..cell.iter().rposition(is_content).map_or(start, |index| index + 1)]
}

pub(super) fn list_characters(cell: &[u8]) -> impl Iterator<Item = u8> {
    trim_cell(cell).iter().copied().filter(|byte| *byte != 0)
}

pub(super) fn is_number(cell: &[u8]) -> bool {
    list_characters(cell).any(|byte| byte.is_ascii_digit())
        && list_characters(cell).all(|byte| byte.is_ascii_digit() || b"+-.,eE ".contains(&byte))
}

/// Such a reading is equal in most units.
pub(super) fn is_zero(cell: &[u8]) -> bool {
    is_number(cell) && !cell.iter().any(|byte| (b'1'..=b'9').contains(byte))
}

pub(super) fn is_time(cell: &[u8]) -> bool {
    let count_characters = |set: &[u8]| list_characters(cell).filter(|byte| set.contains(byte)).count();
    let is_unix_time = list_characters(cell).take_while(u8::is_ascii_digit).count() >= MIN_UNIX_DIGIT_COUNT;
    // A time of day without a date repeats, so it is only a label.
    let is_clock = list_characters(cell).take(3).any(|byte| byte == b':') && count_characters(b"-/.") < 2;
    let is_date = count_characters(b"0123456789") >= MIN_DATE_DIGIT_COUNT
        && !is_clock
        && (count_characters(b":") > 0 || [b"-", b"/", b"."].iter().any(|mark| count_characters(*mark) == 2));
    (is_unix_time || is_date) && count_characters(b"\"<>{}=") == 0
}

/// Returns a function that takes a record's bytes in order, and tells whether each is within quotes. A quote that follows
/// a word or a number, such as an inch mark, opens none.
fn create_quote_tracker() -> impl FnMut(u8) -> bool {
    let (mut is_quoted, mut follows_word) = (false, false);
    move |byte| {
        is_quoted ^= byte == b'"' && (is_quoted || !follows_word);
        if !matches!(byte, 0 | b' ') {
            follows_word = byte.is_ascii_alphanumeric();
        }
        is_quoted
    }
}

/// Returns the lines that are not blank, each with its end. A quoted cell may have line ends, unless its quote is a stray one.
fn split_lines(mut text: &[u8]) -> Vec<&[u8]> {
    let mut lines = Vec::new();
    while !text.is_empty() {
        let mut end = text.iter().position(is_line_end).unwrap_or(text.len());
        let mut is_quoted = create_quote_tracker();
        if text[..end].iter().fold(false, |_, byte| is_quoted(*byte)) {
            let is_record_end = |byte: &u8| !is_quoted(*byte) && is_line_end(byte);
            end += text[end..].iter().take(MAX_QUOTED_BYTES).position(is_record_end).unwrap_or(0);
        }
        // Zero bytes are the other halves of UTF-16's characters.
        let end_length = text[end..].iter().take_while(|byte| is_line_end(byte) || **byte == 0).count();
        let line = text.split_off(..end + end_length).expect("the index is in the text");
        lines.extend(Some(line).filter(|line| !trim_cell(line).is_empty()));
    }
    lines
}

pub(super) struct Table<'a> {
    pub delimiter: u8,
    /// Every line that is not blank, with its end.
    pub lines: Vec<&'a [u8]>,
    /// The indexes of the lines that are rows. Any other is a title, a header, a row of units or a footer.
    pub row_indexes: Vec<usize>,
    column_count: usize,
    /// The lines above the first row that have a cell for each column, such as the names and the units.
    pub header_indexes: Vec<usize>,
}

/// Returns the line's contents and its end.
pub(super) fn split_line_end(line: &[u8]) -> (&[u8], &[u8]) {
    let start = line.iter().rposition(|byte| !is_line_end(byte) && *byte != 0).map_or(0, |index| index + 1);
    line.split_at(line[start..].iter().position(is_line_end).map_or(line.len(), |index| start + index))
}

pub(super) fn split_cells(line: &[u8], delimiter: u8) -> impl Iterator<Item = &[u8]> {
    let mut is_quoted = create_quote_tracker();
    split_line_end(line).0.split(move |byte| !is_quoted(*byte) && *byte == delimiter)
}

/// Returns the commonest number of cells above 1, with the number of lines that have it.
fn find_column_count(lines: &[&[u8]], delimiter: u8) -> (usize, usize) {
    let mut line_counts = HashMap::<usize, usize>::new();
    for count in lines.iter().map(|line| split_cells(line, delimiter).count()).filter(|count| *count > 1) {
        *line_counts.entry(count).or_default() += 1;
    }
    line_counts.into_iter().max_by_key(|&(count, line_count)| (line_count, count)).unwrap_or_default()
}

impl<'a> Table<'a> {
    pub fn parse_text(text: &'a [u8]) -> Self {
        let lines = split_lines(text);
        let sample = Vec::from_iter(lines.iter().copied().step_by(lines.len() / SAMPLE_LINE_COUNT + 1));
        let candidates = DELIMITERS.map(|delimiter| (delimiter, find_column_count(&sample, delimiter)));
        let (delimiter, (column_count, _)) =
            candidates.into_iter().min_by_key(|(_, (_, line_count))| Reverse(*line_count)).expect("it is not empty");
        // The first such line is no row, although a column's name may look like a date.
        let mut time_counts = vec![0; column_count];
        for line in sample.iter().filter(|line| split_cells(line, delimiter).count() == column_count).skip(1) {
            split_cells(line, delimiter)
                .zip(&mut time_counts)
                .for_each(|(cell, count)| *count += usize::from(is_time(cell)));
        }
        let max_count = time_counts.iter().copied().max().unwrap_or(0);
        let has_time = |line: &[u8]| {
            split_cells(line, delimiter).zip(&time_counts).any(|(cell, count)| 2 * count > max_count && is_time(cell))
        };
        // Steps and spreadsheet days look like any other number.
        let is_row = |line: &[u8]| match max_count {
            0 => split_cells(line, delimiter).filter(|cell| is_number(cell)).count() > 1,
            _ => has_time(line) && split_cells(line, delimiter).nth(1).is_some(),
        };
        let is_wide = |line: &[u8]| split_cells(line, delimiter).count() + 1 >= column_count.max(3);
        let header_index = lines.iter().position(|line| is_wide(line) && !is_row(line)).unwrap_or(lines.len());
        let mut row_indexes: Vec<_> = (header_index..lines.len()).filter(|&index| is_row(lines[index])).collect();
        // Between two rows, a line with a reading is a row that lacks its time.
        if let [first, .., last] = row_indexes[..] {
            let has_reading = |line| is_wide(line) && split_cells(line, delimiter).any(is_number);
            if last - first >= row_indexes.len() {
                row_indexes =
                    (first..=last).filter(|&index| is_row(lines[index]) || has_reading(lines[index])).collect();
            }
        }
        // A title may have the time of the export. The names are the last of these lines, or precede the units.
        let candidates =
            (header_index..row_indexes.first().copied().unwrap_or(lines.len())).filter(|&index| is_wide(lines[index]));
        let candidates = Vec::from_iter(candidates);
        let is_title = |index: usize| {
            split_cells(lines[index], delimiter).skip(2).all(|cell| trim_cell(cell).is_empty())
                && split_cells(lines[index], delimiter).any(is_time)
        };
        let header_indexes =
            candidates.iter().copied().filter(|&index| Some(&index) == candidates.last() || !is_title(index)).collect();
        Self { delimiter, lines, row_indexes, column_count, header_indexes }
    }

    pub fn list_rows(&self) -> impl Iterator<Item = &'a [u8]> {
        self.row_indexes.iter().map(|&index| self.lines[index])
    }

    pub fn list_header_lines(&self) -> impl Iterator<Item = &'a [u8]> {
        self.header_indexes.iter().map(|&index| self.lines[index])
    }

    /// Returns each column's cells of the header lines, or `None` if a later header divides the rows.
    pub fn list_columns(&self) -> Option<Vec<Vec<&'a [u8]>>> {
        let (first, last) = (*self.row_indexes.first()?, *self.row_indexes.last()?);
        let get_cell = |line, column| trim_cell(split_cells(line, self.delimiter).nth(column).unwrap_or_default());
        let list_cells = |column| self.list_header_lines().map(|line| get_cell(line, column)).collect();
        (last - first + 1 == self.row_indexes.len()).then(|| (0..self.column_count).map(list_cells).collect())
    }
}
