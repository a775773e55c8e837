//! Lets the caller of a live stream change its limits, and keep enough of its lines to start another reader from them.

use jiff::Timestamp;

use crate::RowReader;

/// What a reader has found in a line, beyond what the line's text shows by itself.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LineSummary {
    /// The line's series and tag, and the held values that it ends. Of the lines with one subject and the same filled
    /// cells, the last replaces the others.
    pub subject: String,
    /// Whether the line is a header or a row of units, which applies to the later lines.
    pub is_header: bool,
    /// Each series in which the line follows a gap, and the time in microseconds after which its held values are unknown.
    pub hold_ends: Vec<(String, i64)>,
}

/// Each method is called after a line has arrived, and concerns that line.
pub trait FeedObserver {
    /// Returns a result of [`RowReader::replace_limits`] to continue with.
    fn reload_limits(&self) -> Option<RowReader> {
        None
    }

    /// Returns the time of a line without a timestamp.
    fn get_arrival_time(&self) -> Timestamp {
        Timestamp::now()
    }

    /// Returns the summary of a line that is replayed. Lines before it may be omitted, which is no gap in the feed.
    fn find_summary(&self) -> Option<LineSummary> {
        None
    }

    /// Is called for each line that has no summary yet.
    fn record_summary(&self, _summary: LineSummary) {}
}

impl FeedObserver for () {}
