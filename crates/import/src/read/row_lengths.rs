//! Decides whether a row with fewer fields than the header was cut.

use super::layout::Layout;
use super::source::trim_cell;
use super::text::Record;
use super::timestamp::resembles_timestamp;

/// Tells an export that omits empty trailing fields from one whose short rows were cut, or lack a column.
#[derive(Default)]
pub(super) struct RowLengths {
    /// The rows with a value in the last named column, and the others.
    filled_count: usize,
    other_count: usize,
    /// The complete rows with an empty last column since the last short row. A value restarts a count below the limit.
    padded_count: usize,
    /// All such complete rows, and all short ones.
    total_padded_count: usize,
    total_short_count: usize,
    is_previous_short: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum RowLength {
    /// The row ends before the last named column.
    Short,
    /// The row has the last named column, but no value in it.
    Padded,
    Filled,
}

impl RowLength {
    /// Returns `None` for a title or a footer, which is short too.
    pub fn classify_record(record: &Record, layout: &Layout) -> Option<Self> {
        let last_column = layout.names.iter().rposition(|name| !name.is_empty()).unwrap_or(0);
        let is_data =
            record.count_cells() > 1 && resembles_timestamp(trim_cell(record.get_cell(layout.groups[0].timestamp)));
        is_data.then(|| match trim_cell(record.get_cell(last_column)) {
            _ if record.count_cells() <= last_column => Self::Short,
            "" => Self::Padded,
            _ => Self::Filled,
        })
    }
}

impl RowLengths {
    /// After this many filled rows, short rows no longer count as evidence that the column is often empty.
    const MAX_FILLED_COUNT: usize = 10;

    /// The longest run of padded rows from Excel, which pads only those blocks of 16 rows in which the column has a
    /// value.
    const MAX_BLOCK_PADDED_COUNT: usize = 30;

    /// With this many padded rows for each short one, the short rows are damage, and too few to refuse the file.
    const MIN_PADDED_PER_SHORT_COUNT: usize = 20;
    /// The number of later lines that help to classify a short row.
    pub const LOOKAHEAD_LINE_COUNT: usize = 64;

    /// Returns true if the next short row could be an exception among padded ones, depending on the rows after it.
    pub fn needs_lookahead(&self) -> bool {
        !self.is_previous_short
            && self.total_padded_count + Self::LOOKAHEAD_LINE_COUNT
                >= Self::MIN_PADDED_PER_SHORT_COUNT * (self.total_short_count + 1)
    }

    /// Returns true if a short row before `later_rows` is such an exception. Excel's short rows come in runs.
    fn is_exception(&self, later_rows: &[RowLength]) -> bool {
        let count_rows = |length| later_rows.iter().filter(|&&other| other == length).count();
        let short_count = self.total_short_count + 1 + count_rows(RowLength::Short);
        let padded_count = self.total_padded_count + count_rows(RowLength::Padded);
        later_rows.first().is_some_and(|&next| next != RowLength::Short)
            && (short_count == 1 && padded_count > 1 || padded_count >= Self::MIN_PADDED_PER_SHORT_COUNT * short_count)
    }

    /// Returns true if the row is short, although the last column usually has a value or empty fields are written.
    /// `later_rows` is empty unless [`Self::needs_lookahead`].
    pub fn record_row(&mut self, length: RowLength, later_rows: &[RowLength]) -> bool {
        let (is_short, is_filled) = (length == RowLength::Short, length == RowLength::Filled);
        let writes_empty_fields = self.padded_count > Self::MAX_BLOCK_PADDED_COUNT;
        let is_cut = is_short
            && (writes_empty_fields || self.filled_count > 4 * self.other_count + 1 || self.is_exception(later_rows));
        self.total_padded_count += usize::from(length == RowLength::Padded);
        self.total_short_count += usize::from(is_short);
        self.is_previous_short = is_short;
        self.padded_count = if is_short || is_filled && !writes_empty_fields { 0 } else { self.padded_count + 1 };
        self.filled_count += usize::from(is_filled);
        self.other_count += usize::from(!is_filled && (!is_cut || self.filled_count < Self::MAX_FILLED_COUNT));
        is_cut
    }
}
