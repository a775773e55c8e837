//! A fleet as a task directory.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow_array::{ArrayRef, Float32Array, Float64Array, RecordBatch, TimestampMillisecondArray};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use pessimist_import::write_parquet;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::form::REFERENCE_LOG_NAME;
use crate::{Fleet, SIMULATOR_VERSION};

/// The file with the plants' parameters and the operators' quality. Only evaluation reads it.
const GROUND_TRUTH_NAME: &str = "ground-truth.json";

#[derive(Serialize, Deserialize)]
struct GroundTruth<F> {
    simulator_version: u32,
    fleet: F,
}

impl Fleet {
    /// Writes the task file, the logs and the ground truth into `directory`, which must be empty or absent.
    pub fn write_directory(&self, directory: &Path) -> Result<()> {
        let task = self.create_task();
        write_task_directory(directory, &toml::to_string(&task)?, GROUND_TRUTH_NAME, self, |sites_directory| {
            // The largest logs go first, so that no thread is left with one at the end.
            let mut site_indices: Vec<usize> = (0..self.sites.len()).collect();
            site_indices.sort_by_key(|&index| std::cmp::Reverse(self.sites[index].row_count));
            site_indices.into_iter().par_bridge().try_for_each(|index| {
                let path = sites_directory.join(format!("{}.parquet", self.sites[index].id));
                write_parquet(&task, &self.generate_site_log(index), &path)
            })?;
            if let Some(log) = self.generate_reference_log() {
                write_parquet(&task, &log, &directory.join(REFERENCE_LOG_NAME))?;
            }
            Ok(())
        })
    }

    /// Returns whether `directory` was written by [`Self::write_directory`].
    pub fn is_generated(directory: &Path) -> bool {
        directory.join(GROUND_TRUTH_NAME).is_file()
    }

    pub fn load_directory(directory: &Path) -> Result<Self> {
        load_ground_truth(directory, GROUND_TRUTH_NAME, |fleet: &Self| fleet.sites.len())
    }
}

/// Creates a task directory. `write_logs` gets its `sites` subdirectory.
pub(crate) fn write_task_directory(
    directory: &Path,
    task_text: &str,
    ground_truth_name: &str,
    fleet: &impl Serialize,
    write_logs: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    let describe_failure = |path: &Path| format!("cannot write {}", path.display());
    fs::create_dir_all(directory).with_context(|| describe_failure(directory))?;
    let is_empty = fs::read_dir(directory).with_context(|| describe_failure(directory))?.next().is_none();
    ensure!(is_empty, "{} is not empty; delete it or choose another directory", directory.display());
    let sites_directory = directory.join("sites");
    fs::create_dir(&sites_directory).with_context(|| describe_failure(&sites_directory))?;
    write_logs(&sites_directory).with_context(|| describe_failure(directory))?;
    // The task file is last, so that an interrupted run leaves no directory that looks complete.
    let ground_truth = serde_json::to_string_pretty(&GroundTruth { simulator_version: SIMULATOR_VERSION, fleet })?;
    for (name, text) in [(ground_truth_name, ground_truth.as_str()), ("task.toml", task_text)] {
        let path = directory.join(name);
        fs::write(&path, text).with_context(|| describe_failure(&path))?;
    }
    Ok(())
}

/// Writes a Parquet log. Only the cumulative column `meter_name` keeps double precision.
pub(crate) fn write_columns(
    path: &Path,
    unix_seconds: impl Iterator<Item = i64>,
    columns: Vec<(&str, Vec<f64>)>,
    meter_name: &str,
) -> Result<()> {
    let timestamps = TimestampMillisecondArray::from_iter_values(unix_seconds.map(|seconds| 1000 * seconds));
    let mut arrays: Vec<(&str, ArrayRef)> = vec![("timestamp", Arc::new(timestamps.with_timezone_utc()))];
    for (name, values) in columns {
        let array: ArrayRef = match name == meter_name {
            true => Arc::new(Float64Array::from(values)),
            false => Arc::new(Float32Array::from_iter_values(values.into_iter().map(|value| value as f32))),
        };
        arrays.push((name, array));
    }
    let batch = RecordBatch::try_from_iter(arrays)?;
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    let mut writer = ArrowWriter::try_new(fs::File::create(path)?, batch.schema(), Some(properties))?;
    writer.write(&batch)?;
    writer.close()?;
    Ok(())
}

pub(crate) fn load_ground_truth<F: DeserializeOwned>(
    directory: &Path,
    ground_truth_name: &str,
    count_sites: impl Fn(&F) -> usize,
) -> Result<F> {
    let path = directory.join(ground_truth_name);
    let text = fs::read_to_string(&path).with_context(|| {
        format!("{} is not a fleet from `pessimist generate`: cannot read {}", directory.display(), path.display())
    })?;
    let GroundTruth::<F> { simulator_version, fleet } =
        serde_json::from_str(&text).with_context(|| format!("cannot parse {}", path.display()))?;
    ensure!(
        simulator_version == SIMULATOR_VERSION,
        "{} has simulator version {simulator_version}, not {SIMULATOR_VERSION}; generate the fleet again",
        path.display()
    );
    ensure!(count_sites(&fleet) > 0, "{} lists no sites", path.display());
    Ok(fleet)
}
