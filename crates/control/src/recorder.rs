//! The recorded log: one CSV file per day, which the agent imports like any other log.
//!
//! A row holds a step's sensors, and the setpoints and reward that followed. Those are known only at the next step, so
//! the incomplete row is first saved in a separate file.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use jiff::Timestamp;
use pessimist_files::{
    AppendFile, PRIVATE_MODE, read_if_present, read_versioned, reload_path, write_atomically, write_versioned,
};
use pessimist_import::{RECORDED_LOG_PREAMBLE, SensorHistory};
use serde::{Deserialize, Serialize};

use crate::inputs::SensorChange;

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
    /// The reader's sensor history before this row.
    #[serde(default)]
    pub sensor_history: SensorHistory,
    #[serde(default)]
    pub sensor_change: Option<SensorChange>,
    /// The setpoints in force at the step's start, by tag.
    #[serde(default)]
    pub initial_setpoints: BTreeMap<String, String>,
}

pub struct Recorder {
    log_directory: PathBuf,
    pending_path: PathBuf,
    timestamp_column: String,
    pending_row: Option<PendingRow>,
    /// `pending_row` is from an earlier process, which may have appended it before it ended.
    may_be_appended: bool,
}

/// A power loss can leave part of a line.
fn list_complete_lines(contents: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    contents.split_inclusive(|&byte| byte == b'\n').filter(|line| line.ends_with(b"\n"))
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
            may_be_appended: true,
        })
    }

    pub fn get_pending_row(&self) -> Option<&PendingRow> {
        self.pending_row.as_ref()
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
            self.append_row(&row).with_context(|| format!("cannot append to {}", self.log_directory.display()))?;
        }
        self.may_be_appended = false;
        Ok(write_versioned(&self.pending_path, FORMAT_VERSION, self.pending_row.insert(next_row))?)
    }

    fn append_row(&self, row: &PendingRow) -> anyhow::Result<()> {
        let header = encode_line(&self.timestamp_column, row.cells.keys())?;
        // A changed set of columns starts another file.
        let name = format!("{}-{}.csv", row.timestamp.strftime("%F"), &blake3::hash(&header).to_hex()[..8]);
        let path = self.log_directory.join(name);
        let timestamp = row.timestamp.to_string();
        let line = encode_line(&timestamp, row.cells.values())?;
        let contents = read_log_file(&path)?;
        // Any other line with the row's timestamp is another step, from before the clock was set back.
        let last_line = list_complete_lines(contents.as_deref().unwrap_or_default()).next_back();
        if self.may_be_appended && last_line.is_some_and(|line| line.starts_with(timestamp.as_bytes())) {
            return Ok(());
        }
        let header = [RECORDED_LOG_PREAMBLE.as_bytes(), b"\n", &header].concat();
        append_lines(&path, contents.as_deref(), &header, &line)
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
