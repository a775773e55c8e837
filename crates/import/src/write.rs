//! Writes a [`Log`] as a file that import reads back.

use std::error::Error;
use std::fmt::Write;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow_array::{ArrayRef, BooleanArray, Float32Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::WriterProperties;

use crate::{Log, Task};

const BATCH_ROW_COUNT: usize = 4096;
/// The writer buffers one row group, about 20 MB at 20 columns.
const ROW_GROUP_ROW_COUNT: usize = 262_144;

type Cause = Box<dyn Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
#[error("cannot write {}", path.display())]
pub struct WriteError {
    path: PathBuf,
    source: Cause,
}

pub fn write_parquet(task: &Task, log: &Log, path: &Path) -> Result<(), WriteError> {
    write_file(task, log, path, |file| {
        let timestamp_column = || task.columns.timestamp.as_str().into();
        // Sensor readings rarely repeat, so dictionaries cost time and save nothing.
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_dictionary_enabled(false)
            .set_column_encoding(timestamp_column(), Encoding::DELTA_BINARY_PACKED)
            .set_max_row_group_row_count(Some(ROW_GROUP_ROW_COUNT))
            .build();
        let mut writer = ArrowWriter::try_new(file, build_batch(task, log, 0..0)?.schema(), Some(properties))?;
        for batch in build_batches(task, log) {
            writer.write(&batch?)?;
        }
        writer.close()?;
        Ok(())
    })
}

pub fn write_csv(task: &Task, log: &Log, path: &Path) -> Result<(), WriteError> {
    write_file(task, log, path, |file| {
        let mut writer = csv::Writer::from_writer(file);
        writer.write_record(build_batch(task, log, 0..0)?.schema().fields().iter().map(|field| field.name()))?;
        let mut cell = String::new();
        for (segment, row) in log.segments.iter().flat_map(|segment| segment.get_rows().map(move |row| (segment, row)))
        {
            writer.write_field(jiff::Timestamp::from_microsecond(log.timestamps[row])?.to_string())?;
            if task.columns.series.is_some() {
                writer.write_field(&log.series_names[segment.series_index])?;
            }
            for value in log.get_observation(row).iter().chain(log.get_action(row)).chain([&log.rewards[row]]) {
                cell.clear();
                write!(cell, "{value:?}")?;
                writer.write_field(&cell)?;
            }
            let is_terminal = segment.is_terminal && row + 1 == segment.end_row;
            writer.write_record(task.columns.terminal.iter().map(|_| is_terminal.to_string()))?;
        }
        Ok(writer.flush()?)
    })
}

fn write_file(
    task: &Task,
    log: &Log,
    path: &Path,
    write: impl FnOnce(File) -> Result<(), Cause>,
) -> Result<(), WriteError> {
    let result = if task.columns.series.is_none() && log.series_names.len() > 1 {
        Err("the log has several series, but the task has no columns.series".into())
    } else if task.columns.terminal.is_none() && log.segments.iter().any(|segment| segment.is_terminal) {
        Err("the log has terminal rows, but the task has no columns.terminal".into())
    } else {
        File::create(path).map_err(Cause::from).and_then(write)
    };
    result.map_err(|source| WriteError { path: path.into(), source })
}

fn build_batches(task: &Task, log: &Log) -> impl Iterator<Item = Result<RecordBatch, Cause>> {
    let starts = (0..log.count_rows()).step_by(BATCH_ROW_COUNT);
    starts.map(|start| build_batch(task, log, start..log.count_rows().min(start + BATCH_ROW_COUNT)))
}

fn build_batch(task: &Task, log: &Log, rows: std::ops::Range<usize>) -> Result<RecordBatch, Cause> {
    let segments: Vec<_> = rows.clone().map(|row| (row, log.find_segment(row))).collect();
    let timestamps = log.timestamps[rows.clone()].iter().copied();
    let timestamps = TimestampMicrosecondArray::from_iter_values(timestamps).with_timezone_utc();
    let mut columns: Vec<(&String, ArrayRef)> = vec![(&task.columns.timestamp, Arc::new(timestamps))];
    if let Some(name) = &task.columns.series {
        let names = segments.iter().map(|(_, segment)| &log.series_names[segment.series_index]);
        columns.push((name, Arc::new(StringArray::from_iter_values(names))));
    }
    for (variables, block) in [(&task.observations, &log.observations), (&task.actions, &log.actions)] {
        for (index, variable) in variables.iter().enumerate() {
            let values = rows.clone().map(|row| block[row * variables.len() + index]);
            columns.push((&variable.name, Arc::new(Float32Array::from_iter_values(values))));
        }
    }
    columns.push((&task.columns.reward, Arc::new(Float32Array::from(log.rewards[rows].to_vec()))));
    if let Some(name) = &task.columns.terminal {
        let flags = segments.iter().map(|(row, segment)| segment.is_terminal && row + 1 == segment.end_row);
        columns.push((name, Arc::new(BooleanArray::from(flags.collect::<Vec<_>>()))));
    }
    Ok(RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|(name, column)| (name, column, false)))?)
}
