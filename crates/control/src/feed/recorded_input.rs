//! Keeps enough of a live feed that the reader of a changed task can start from it: the header, and the recent lines.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::io::{self, BufRead, Read};

/// The number of first lines that are always kept. It exceeds the lines that may precede a header.
const PREFIX_LINE_COUNT: usize = 128;
/// The size of the latest lines that are kept: about a month of five-minute rows, which covers a task's lags.
const MAX_RECENT_BYTES: usize = 4 << 20;
/// The cap on [`FeedHistory::old_lines`], which bounds the memory for a feed with free text.
const MAX_OLD_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct FeedHistory {
    line_count: u64,
    prefix: Vec<Vec<u8>>,
    /// Between `prefix` and `recent`, the number and bytes of the last line with each text apart from its numbers. That
    /// keeps a later header, and the last value of a tag that seldom changes.
    old_lines: HashMap<Vec<u8>, (u64, Vec<u8>)>,
    old_bytes: usize,
    recent: VecDeque<Vec<u8>>,
    recent_bytes: usize,
    /// The start of a line whose end has not arrived.
    partial_line: Vec<u8>,
}

impl FeedHistory {
    pub fn count_lines(&self) -> u64 {
        self.line_count
    }

    fn record_bytes(&mut self, bytes: &[u8]) {
        self.partial_line.extend(bytes);
        if bytes.last().is_some_and(is_line_end) || self.partial_line.len() > MAX_RECENT_BYTES {
            let line = std::mem::take(&mut self.partial_line);
            self.record_line(&line);
        }
    }

    fn record_line(&mut self, line: &[u8]) {
        self.line_count += 1;
        if self.prefix.len() < PREFIX_LINE_COUNT {
            return self.prefix.push(line.into());
        }
        self.recent.push_back(line.into());
        self.recent_bytes += line.len();
        while self.recent_bytes > MAX_RECENT_BYTES
            && let Some(line) = self.recent.pop_front()
        {
            self.recent_bytes -= line.len();
            let text: Vec<u8> = line.iter().copied().filter(|byte| !b"0123456789+-.".contains(byte)).collect();
            let is_new = !self.old_lines.contains_key(&text);
            if !is_new || self.old_bytes < MAX_OLD_BYTES {
                self.old_bytes += if is_new { line.len() } else { 0 };
                self.old_lines.insert(text, (self.line_count - self.recent.len() as u64, line));
            }
        }
    }

    /// Lists the kept lines in their order.
    pub fn list_lines(&self) -> VecDeque<Vec<u8>> {
        let mut old_lines: Vec<_> = self.old_lines.values().collect();
        old_lines.sort();
        let lines = self.prefix.iter().chain(old_lines.into_iter().map(|(_, line)| line)).chain(&self.recent);
        lines.chain([&self.partial_line]).filter(|line| !line.is_empty()).cloned().collect()
    }
}

fn is_line_end(byte: &u8) -> bool {
    b"\r\n".contains(byte)
}

/// Gives the lines of `replay`, and then those of `input`, which it records. A read never spans two lines, so the
/// caller can tell which line a row came from.
pub struct RecordedInput<'a, R> {
    pub input: R,
    pub replay: &'a RefCell<VecDeque<Vec<u8>>>,
    pub history: &'a RefCell<FeedHistory>,
}

impl<R: BufRead> Read for RecordedInput<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut replay = self.replay.borrow_mut();
        if let Some(line) = replay.front_mut() {
            let count = line.as_slice().read(buffer)?;
            line.drain(..count);
            replay.pop_front_if(|line| line.is_empty());
            return Ok(count);
        }
        let available = self.input.fill_buf()?;
        let end = available.iter().position(is_line_end).map_or(available.len(), |index| index + 1);
        let count = (&available[..end]).read(buffer)?;
        self.input.consume(count);
        self.history.borrow_mut().record_bytes(&buffer[..count]);
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_feed_keeps_its_first_and_its_last_header_and_its_newest_rows() {
        let mut history = FeedHistory::default();
        for header in ["time,t1,t2\n", "time,flow,t1\n", "time,t2,t1\n"] {
            history.record_line(header.as_bytes());
            (0..300_000).for_each(|row| history.record_line(format!("{},-1.5,{row}\n", 300 * row).as_bytes()));
        }
        let text = String::from_utf8(Vec::from(history.list_lines()).concat()).unwrap();
        let headers: Vec<_> = text.lines().filter(|line| line.starts_with("time")).collect();
        assert_eq!(headers, ["time,t1,t2", "time,flow,t1", "time,t2,t1"]);
        assert!(text.ends_with(",299999\n") && text.len() < MAX_RECENT_BYTES + 10_000);
    }
}
