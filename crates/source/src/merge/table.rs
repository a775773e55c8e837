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

pub(super) fn is_line_end(byte: &u8) -> bool {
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

pub(super) fn is_time(cell: &[u8]) -> bool {
    let count_characters = |set: &[u8]| list_characters(cell).filter(|byte| set.contains(byte)).count();
    let is_unix_time = list_characters(cell).take_while(u8::is_ascii_digit).count() >= MIN_UNIX_DIGIT_COUNT;
    let is_date = count_characters(b"0123456789") >= MIN_DATE_DIGIT_COUNT
        && (count_characters(b":") > 0 || [b"-", b"/", b"."].iter().any(|mark| count_characters(*mark) == 2));
    (is_unix_time || is_date) && count_characters(b"\"<>{}=") == 0
}

/// Returns the lines that are not blank, each with its end. A line end inside quotes also ends a line.
fn split_lines(mut text: &[u8]) -> Vec<&[u8]> {
    let mut lines = Vec::new();
    while !text.is_empty() {
        let end = text.iter().position(is_line_end).unwrap_or(text.len());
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
    pub column_count: usize,
}

/// The line's end belongs to no cell.
pub(super) fn split_cells(line: &[u8], delimiter: u8) -> impl Iterator<Item = &[u8]> {
    let mut is_quoted = false;
    line[..line.iter().position(is_line_end).unwrap_or(line.len())].split(move |byte| {
        is_quoted ^= *byte == b'"';
        *byte == delimiter && !is_quoted
    })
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
        // Steps and spreadsheet days look like any other number.
        let has_times = sample.iter().any(|line| {
            split_cells(line, delimiter).count() == column_count && split_cells(line, delimiter).any(is_time)
        });
        let is_row = |line: &[u8]| match has_times {
            true => split_cells(line, delimiter).any(is_time) && split_cells(line, delimiter).nth(1).is_some(),
            false => split_cells(line, delimiter).filter(|cell| is_number(cell)).count() > 1,
        };
        let is_header = |line: &[u8]| split_cells(line, delimiter).count() + 1 >= column_count.max(3) && !is_row(line);
        let header_index = lines.iter().position(|line| is_header(line)).unwrap_or(lines.len());
        let row_indexes = (header_index..lines.len()).filter(|&index| is_row(lines[index])).collect();
        Self { delimiter, lines, row_indexes, column_count }
    }

    pub fn list_rows(&self) -> impl Iterator<Item = &'a [u8]> {
        self.row_indexes.iter().map(|&index| self.lines[index])
    }

    /// Returns the lines above the first row that have a cell for each column, such as the names and the units.
    pub fn list_header_lines(&self) -> impl Iterator<Item = &'a [u8]> {
        let lines = self.lines[..self.row_indexes.first().copied().unwrap_or(self.lines.len())].iter().copied();
        lines.filter(|line| {
            let count = split_cells(line, self.delimiter).count();
            count + 1 >= self.column_count.max(3) && !split_cells(line, self.delimiter).any(is_time)
        })
    }

    /// Returns each column's cells of the header lines, or `None` if a later header divides the rows.
    pub fn list_columns(&self) -> Option<Vec<Vec<&'a [u8]>>> {
        let (first, last) = (*self.row_indexes.first()?, *self.row_indexes.last()?);
        let get_cell = |line, column| trim_cell(split_cells(line, self.delimiter).nth(column).unwrap_or_default());
        let list_cells = |column| self.list_header_lines().map(|line| get_cell(line, column)).collect();
        (last - first + 1 == self.row_indexes.len()).then(|| (0..self.column_count).map(list_cells).collect())
    }
}
