//! Keeps enough of a live feed that the reader of a changed task can start from it: the headers, the last value of each
//! tag, and the recent lines.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::io::{self, BufRead, Read};

use jiff::Timestamp;
use pessimist_import::{FeedObserver, LineSummary, RowReader};

/// The number of first lines that are always kept. It exceeds the lines that may precede a header.
const PREFIX_LINE_COUNT: usize = 128;
/// The size of the latest lines that are kept: about a month of five-minute rows, which covers a task's lags.
const MAX_RECENT_BYTES: usize = 4 << 20;
/// From this size of [`FeedHistory::old_lines`], a new key has no pattern, and from twice this size it is dropped. That
/// bounds the memory for a feed with free text.
const MAX_OLD_BYTES: usize = 4 << 20;

#[derive(Clone)]
struct Line {
    number: u64,
    bytes: Vec<u8>,
    arrival_time: Timestamp,
    summary: Option<Box<LineSummary>>,
}

/// A line replaces the earlier ones with its key.
#[derive(Eq, Hash, PartialEq)]
enum LineKey {
    Header { number: u64 },
    Row { subject: String, pattern: Vec<u8>, follows_gap: bool },
}

/// Returns `bytes` with a 0 for each number, which shows the filled cells.
fn extract_pattern(bytes: &[u8]) -> Vec<u8> {
    let mut pattern: Vec<_> =
        bytes.iter().map(|byte| if b"0123456789+-.".contains(byte) { b'0' } else { *byte }).collect();
    pattern.dedup_by(|later, earlier| [*later, *earlier] == *b"00");
    pattern
}

#[derive(Default)]
pub struct FeedHistory {
    line_count: u64,
    prefix: Vec<Line>,
    /// The lines between `prefix` and `recent` that no later one among them replaces.
    old_lines: HashMap<LineKey, Line>,
    old_bytes: usize,
    /// The latest header in `old_lines`.
    old_header: Vec<u8>,
    recent: VecDeque<Line>,
    recent_bytes: usize,
    /// The start of a line whose end has not arrived.
    partial_line: Vec<u8>,
    /// The lines that the reader gets again before any new one.
    replay: VecDeque<Line>,
    /// The line that the reader got last, if it was replayed.
    replayed_line: Option<Line>,
}

impl FeedHistory {
    pub fn count_lines(&self) -> u64 {
        self.line_count
    }

    pub fn start_replay(&mut self) {
        self.replay = self.list_lines().cloned().collect();
        // In UTF-16, the second byte of a line's end starts the next.
        if let Some(line) = self.replay.back_mut() {
            line.bytes.extend(&self.partial_line);
        }
    }

    pub fn is_replaying(&self) -> bool {
        !self.replay.is_empty()
    }

    pub fn join_lines(&self) -> Vec<u8> {
        self.list_lines().flat_map(|line| &line.bytes).chain(&self.partial_line).copied().collect()
    }

    fn list_lines(&self) -> impl Iterator<Item = &Line> {
        let mut old_lines: Vec<_> = self.old_lines.values().collect();
        old_lines.sort_by_key(|line| line.number);
        self.prefix.iter().chain(old_lines).chain(&self.recent)
    }

    fn get_newest_line(&mut self) -> Option<&mut Line> {
        self.recent.back_mut().or(self.prefix.last_mut())
    }

    /// Empty `bytes` are the end of the input.
    fn record_bytes(&mut self, bytes: &[u8]) {
        self.replayed_line = None;
        self.partial_line.extend(bytes);
        let is_complete = bytes.last().is_none_or(is_line_end) || self.partial_line.len() > MAX_RECENT_BYTES;
        if is_complete && !self.partial_line.is_empty() {
            let bytes = std::mem::take(&mut self.partial_line);
            self.record_line(bytes);
        }
    }

    fn record_line(&mut self, bytes: Vec<u8>) {
        self.line_count += 1;
        let line = Line { number: self.line_count, bytes, arrival_time: Timestamp::now(), summary: None };
        if self.prefix.len() < PREFIX_LINE_COUNT {
            return self.prefix.push(line);
        }
        while self.recent_bytes > MAX_RECENT_BYTES
            && let Some(line) = self.recent.pop_front()
        {
            self.recent_bytes -= line.bytes.len();
            self.retain_old_line(line);
        }
        self.recent_bytes += line.bytes.len();
        self.recent.push_back(line);
    }

    fn retain_old_line(&mut self, line: Line) {
        let LineSummary { subject, is_header, hold_ends } = line.summary.as_deref().cloned().unwrap_or_default();
        let create_key =
            |pattern| LineKey::Row { subject: subject.clone(), pattern, follows_gap: !hold_ends.is_empty() };
        let key = match create_key(extract_pattern(&line.bytes)) {
            _ if is_header && line.bytes == self.old_header => return,
            _ if is_header => {
                self.old_header.clone_from(&line.bytes);
                LineKey::Header { number: line.number }
            }
            key if self.old_bytes < MAX_OLD_BYTES || self.old_lines.contains_key(&key) => key,
            _ => create_key(Vec::new()),
        };
        let is_new = !self.old_lines.contains_key(&key);
        if !is_new || self.old_bytes < 2 * MAX_OLD_BYTES {
            self.old_bytes += if is_new { line.bytes.len() } else { 0 };
            self.old_lines.insert(key, line);
        }
    }
}

fn is_line_end(byte: &u8) -> bool {
    b"\r\n".contains(byte)
}

/// Gives the lines that `history` replays, and then those of `input`, which it records. A read never spans two lines,
/// so the caller can tell which line a row came from.
pub struct RecordedInput<'a, R> {
    pub input: R,
    pub history: &'a RefCell<FeedHistory>,
}

impl<R: BufRead> Read for RecordedInput<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut history = self.history.borrow_mut();
        if let Some(line) = history.replay.front_mut() {
            let count = line.bytes.as_slice().read(buffer)?;
            line.bytes.drain(..count);
            history.replayed_line = history.replay.pop_front_if(|line| line.bytes.is_empty());
            return Ok(count);
        }
        let available = self.input.fill_buf()?;
        let end = available.iter().position(is_line_end).map_or(available.len(), |index| index + 1);
        let count = (&available[..end]).read(buffer)?;
        self.input.consume(count);
        history.record_bytes(&buffer[..count]);
        Ok(count)
    }
}

/// Connects the reader of a [`RecordedInput`] to its history.
pub struct HistoryObserver<'a, F> {
    pub history: &'a RefCell<FeedHistory>,
    pub reload_limits: F,
}

impl<F: Fn() -> Option<RowReader>> FeedObserver for HistoryObserver<'_, F> {
    fn reload_limits(&self) -> Option<RowReader> {
        (self.reload_limits)()
    }

    fn get_arrival_time(&self) -> Timestamp {
        let mut history = self.history.borrow_mut();
        let replayed_time = history.replayed_line.as_ref().map(|line| line.arrival_time);
        replayed_time.or(history.get_newest_line().map(|line| line.arrival_time)).unwrap_or_else(Timestamp::now)
    }

    fn find_summary(&self) -> Option<LineSummary> {
        Some(self.history.borrow().replayed_line.as_ref()?.summary.as_deref().cloned().unwrap_or_default())
    }

    fn record_summary(&self, summary: LineSummary) {
        if let Some(line) = self.history.borrow_mut().get_newest_line() {
            line.summary.get_or_insert(summary.into());
        }
    }
}

#[cfg(test)]
mod tests;
