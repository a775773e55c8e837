//! The recorded log: one CSV file per day, which the agent imports like any other log.
//!
//! A row holds a step's sensors, and the setpoints and reward that followed. Those are known only at the next step, so
//! the incomplete row is first saved in a separate file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use jiff::Timestamp;
use pessimist_files::{
    AppendFile, PRIVATE_MODE, read_if_present, read_versioned, reload_path, write_atomically, write_versioned,
};
use pessimist_task::{RECORDED_LOG_PREAMBLE, SensorHistory};
use serde::{Deserialize, Serialize};

use crate::open_path::OpenPath;

const FORMAT_VERSION: u32 = 1;

/// The cells of a row after its timestamp, by column name.
pub type Cells = BTreeMap<String, String>;

/// A constraint that was violated between two steps.
#[derive(Clone, Serialize, Deserialize)]
pub struct Violation {
    pub description: String,
    /// The value of each of the task's constraints, if it is known.
    pub constraints: Vec<Option<f32>>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct PendingRow {
    pub timestamp: Timestamp,
    pub cells: Cells,
    pub violation: Option<Violation>,
    /// As it was before this row.
    #[serde(default)]
    pub sensor_history: SensorHistory,
}

/// Which lines of the log may hold a row already.
#[derive(Clone, Copy, PartialEq)]
enum DuplicateCheck {
    None,
    /// The row is from an earlier process, which may have appended it before it ended. Any other line with its
    /// timestamp is another step, from before the clock was set back.
    LastLine,
    /// The row may be from an earlier copy of the directory.
    AllLines,
}

pub struct Recorder {
    log_directory: PathBuf,
    pending_path: PathBuf,
    timestamp_column: String,
    pending_row: Option<PendingRow>,
    /// Applies to `pending_row`.
    duplicate_check: DuplicateCheck,
    /// The directory that has received the rows so far.
    open_directory: OpenPath,
    /// The earliest row that this process has started, or has found pending on a mounted disk. A hidden row before it
    /// is from an earlier copy, and may have been deleted from the disk on purpose.
    min_timestamp: Timestamp,
    /// The last error of `copy_hidden_rows`, which is logged once.
    copy_error: Option<String>,
}

fn open_log_directory(path: &Path) -> anyhow::Result<OpenPath> {
    OpenPath::open_with(path, |path| File::open(path)).with_context(|| format!("cannot open {}", path.display()))
}

/// A power loss can leave part of a line.
fn list_complete_lines(contents: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    contents.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n"))
}

/// Returns `None` for the preamble and the header.
fn parse_timestamp(line: &[u8]) -> Option<Timestamp> {
    str::from_utf8(line.split(|&byte| byte == b',').next()?).ok()?.parse().ok()
}

/// Appends `lines` to the complete lines of `contents`, which were read from `path`. A new file starts with `header`.
fn append_lines(path: &Path, contents: Option<&[u8]>, header: &[u8], lines: &[u8]) -> anyhow::Result<()> {
    let Some(contents) = contents else {
        return Ok(write_atomically(path, &[header, lines].concat(), PRIVATE_MODE)?);
    };
    let length = list_complete_lines(contents).map(|line| line.len() as u64).sum();
    Ok(AppendFile::new(File::options().read(true).write(true).open(path)?, length).append_durably(lines)?)
}

/// Returns the contents on the disk, to which [`append_lines`] may add.
fn read_log_file(path: &Path) -> io::Result<Option<Vec<u8>>> {
    reload_path(path)?;
    read_if_present(path)
}

fn encode_line<'a>(first: &'a String, rest: impl Iterator<Item = &'a String>) -> anyhow::Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record([first].into_iter().chain(rest))?;
    Ok(writer.into_inner()?)
}

impl Recorder {
    pub fn open_directories(
        log_directory: &Path,
        state_directory: &Path,
        timestamp_column: &str,
    ) -> anyhow::Result<Self> {
        fs::create_dir_all(log_directory).with_context(|| format!("cannot create {}", log_directory.display()))?;
        let pending_path = state_directory.join("pending-row.json");
        let pending_row = read_versioned(&pending_path, 1..=FORMAT_VERSION)?;
        Ok(Self {
            log_directory: log_directory.into(),
            pending_path,
            timestamp_column: timestamp_column.into(),
            pending_row,
            duplicate_check: DuplicateCheck::LastLine,
            open_directory: open_log_directory(log_directory)?,
            min_timestamp: Timestamp::MAX,
            copy_error: None,
        })
    }

    pub fn get_pending_row(&self) -> Option<&PendingRow> {
        self.pending_row.as_ref()
    }

    /// Returns the file's row if it is not the pending one, as on a disk that was mounted after the start. A file that
    /// cannot be read has no row to keep, and the next save replaces it.
    pub fn read_unknown_row(&self) -> Option<PendingRow> {
        let stored: PendingRow = read_versioned(&self.pending_path, 1..=FORMAT_VERSION).ok()??;
        let is_known = |row: &PendingRow| (row.timestamp, &row.cells) == (stored.timestamp, &stored.cells);
        (!self.pending_row.as_ref().is_some_and(is_known)).then_some(stored)
    }

    /// Appends a result of [`Self::read_unknown_row`], and returns whether the log lacked it.
    pub fn append_unknown_row(&mut self, row: &PendingRow) -> anyhow::Result<bool> {
        // The pending row may be one that an earlier process left under the mount point.
        if self.duplicate_check == DuplicateCheck::LastLine {
            self.duplicate_check = DuplicateCheck::AllLines;
        }
        self.append_row(row, DuplicateCheck::AllLines)
    }

    /// Copies the rows that a mount over the data directory has hidden to the mounted disk. After a failure, the next
    /// call tries again, since the rows are out of reach once this process ends.
    pub fn copy_hidden_rows(&mut self) {
        if !self.open_directory.is_replaced() {
            return;
        }
        let result = if self.open_directory.is_hidden() { self.copy_open_directory() } else { Ok(()) };
        let result = result.and_then(|()| open_log_directory(&self.log_directory));
        let error = result.map(|directory| self.open_directory = directory).err().map(|error| format!("{error:#}"));
        if let Some(error) = error.as_ref().filter(|_| error != self.copy_error) {
            tracing::warn!(error, "cannot continue the recorded log in {}", self.log_directory.display());
        }
        self.copy_error = error;
    }

    fn copy_open_directory(&mut self) -> anyhow::Result<()> {
        // The disk's pending row is appended with its violation at the next step, or by the next process.
        let stored_timestamp = self.read_unknown_row().map(|row| row.timestamp);
        self.min_timestamp = self.min_timestamp.min(stored_timestamp.unwrap_or(Timestamp::MIN));
        fs::create_dir_all(&self.log_directory)?;
        for entry in fs::read_dir(self.open_directory.get_descriptor_path())? {
            let entry = entry?;
            let path = self.log_directory.join(entry.file_name());
            if path.extension().is_none_or(|extension| extension != "csv") || !entry.file_type()?.is_file() {
                continue;
            }
            let (hidden_contents, contents) = (fs::read(entry.path())?, read_log_file(&path)?);
            let lines = list_complete_lines(contents.as_deref().unwrap_or_default());
            let known_timestamps: BTreeSet<_> = lines.filter_map(parse_timestamp).chain(stored_timestamp).collect();
            let is_missing = |timestamp| timestamp >= self.min_timestamp && !known_timestamps.contains(&timestamp);
            let hidden_lines = || list_complete_lines(&hidden_contents);
            let header: Vec<_> = hidden_lines().take_while(|line| parse_timestamp(line).is_none()).collect();
            let rows: Vec<_> = hidden_lines().filter(|line| parse_timestamp(line).is_some_and(is_missing)).collect();
            if !rows.is_empty() {
                append_lines(&path, contents.as_deref(), &header.concat(), &rows.concat())?;
                tracing::info!(row_count = rows.len(), "copied rows from under the mount point to {}", path.display());
            }
        }
        Ok(())
    }

    /// Appends the pending row if the next process would not find it, because a mount has hidden its file.
    pub fn append_hidden_pending_row(&mut self) -> anyhow::Result<()> {
        if (self.read_unknown_row().is_some() || !self.pending_path.exists())
            && let Some(row) = self.pending_row.take()
        {
            self.append_row(&row, DuplicateCheck::AllLines)?;
        }
        Ok(())
    }

    pub fn update_pending_row(&mut self, update_row: impl FnOnce(&mut PendingRow)) -> anyhow::Result<()> {
        let Some(row) = &mut self.pending_row else { return Ok(()) };
        update_row(row);
        Ok(write_versioned(&self.pending_path, FORMAT_VERSION, row)?)
    }

    /// Appends the pending row, with its cells replaced by `outcome`, and durably replaces it with `next_row`.
    pub fn start_row(&mut self, outcome: Cells, next_row: PendingRow) -> anyhow::Result<()> {
        if let Some(mut row) = self.pending_row.take() {
            row.cells.extend(outcome);
            self.append_row(&row, self.duplicate_check)?;
        }
        self.duplicate_check = DuplicateCheck::None;
        self.min_timestamp = self.min_timestamp.min(next_row.timestamp);
        Ok(write_versioned(&self.pending_path, FORMAT_VERSION, self.pending_row.insert(next_row))?)
    }

    /// Returns false if `duplicate_check` finds `row` in the log.
    fn append_row(&self, row: &PendingRow, duplicate_check: DuplicateCheck) -> anyhow::Result<bool> {
        self.write_line(row, duplicate_check)
            .with_context(|| format!("cannot append to {}", self.log_directory.display()))
    }

    fn write_line(&self, row: &PendingRow, duplicate_check: DuplicateCheck) -> anyhow::Result<bool> {
        let header = encode_line(&self.timestamp_column, row.cells.keys())?;
        // A changed set of columns starts another file.
        let name = format!("{}-{}.csv", row.timestamp.strftime("%F"), &blake3::hash(&header).to_hex()[..8]);
        let path = self.log_directory.join(name);
        let timestamp = row.timestamp.to_string();
        let line = encode_line(&timestamp, row.cells.values())?;
        let contents = read_log_file(&path)?;
        let line_count = match duplicate_check {
            DuplicateCheck::None => 0,
            DuplicateCheck::LastLine => 1,
            DuplicateCheck::AllLines => usize::MAX,
        };
        let lines = list_complete_lines(contents.as_deref().unwrap_or_default()).rev();
        if lines.take(line_count).any(|line| line.starts_with(timestamp.as_bytes())) {
            return Ok(false);
        }
        let header = [RECORDED_LOG_PREAMBLE.as_bytes(), b"\n", &header].concat();
        append_lines(&path, contents.as_deref(), &header, &line)?;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_pending_row_of_version_0_2_0_opens() {
        let directory = tempfile::tempdir().unwrap();
        let text = r#"{"format_version":1,"timestamp":"1970-01-01T00:00:01Z","cells":{"flow":"0.5"}}"#;
        fs::write(directory.path().join("pending-row.json"), text).unwrap();
        let recorder = Recorder::open_directories(directory.path(), directory.path(), "time").unwrap();
        assert_eq!(recorder.get_pending_row().unwrap().cells["flow"], "0.5");
    }

    #[test]
    fn each_row_is_appended_once_across_restarts_and_partial_writes() {
        let directory = tempfile::tempdir().unwrap();
        let log_directory = directory.path().join("recorded");
        let pending_path = directory.path().join("pending-row.json");
        let restart_and_record = |second: i64| {
            let mut recorder = Recorder::open_directories(&log_directory, directory.path(), "time").unwrap();
            let outcome = Cells::from([("setpoint".into(), (10 * second).to_string())]);
            let cells = Cells::from([("flow, total".into(), second.to_string())]);
            let timestamp = Timestamp::from_second(second).unwrap();
            recorder.start_row(outcome, PendingRow { timestamp, cells, ..PendingRow::default() }).unwrap();
        };
        restart_and_record(1);
        restart_and_record(2);
        let log_path = fs::read_dir(&log_directory).unwrap().next().unwrap().unwrap().path();
        File::options().append(true).open(&log_path).unwrap().write_all(b"1970-01-01T00:00:02Z,2").unwrap();
        let earlier_pending_row = fs::read(&pending_path).unwrap();
        restart_and_record(3);
        fs::write(&pending_path, earlier_pending_row).unwrap();
        restart_and_record(4);
        assert_eq!(
            fs::read_to_string(log_path).unwrap().strip_prefix(RECORDED_LOG_PREAMBLE).unwrap(),
            "\ntime,\"flow, total\",setpoint\n1970-01-01T00:00:01Z,1,20\n1970-01-01T00:00:02Z,2,30\n"
        );
    }

    #[test]
    fn steps_that_repeat_a_timestamp_after_a_clock_correction_are_appended() {
        // The step at 86,400 s is in another file, so the step at 3 s follows its own timestamp.
        for (seconds, has_restarts) in [([1, 2, 3, 1, 2, 3, 4], true), ([1, 2, 1, 3, 86_400, 3, 4], false)] {
            let directory = tempfile::tempdir().unwrap();
            let log_directory = directory.path().join("recorded");
            let open_recorder = || Recorder::open_directories(&log_directory, directory.path(), "time").unwrap();
            let mut recorder = open_recorder();
            for (index, second) in seconds.into_iter().enumerate() {
                if has_restarts {
                    recorder = open_recorder();
                }
                let cells = Cells::from([("index".into(), index.to_string())]);
                let row =
                    PendingRow { timestamp: Timestamp::from_second(second).unwrap(), cells, ..Default::default() };
                recorder.start_row(Cells::new(), row).unwrap();
            }
            let paths = fs::read_dir(&log_directory).unwrap().map(|entry| entry.unwrap().path());
            let text: String = paths.map(|path| fs::read_to_string(path).unwrap()).collect();
            assert!((0..6).all(|index| text.matches(&format!("Z,{index}\n")).count() == 1), "{text}");
        }
    }
}
