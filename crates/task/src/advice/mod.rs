//! Recommended setpoints for a plant's states, from its log or from a live stream.

use std::io::BufRead;
use std::path::Path;

use jiff::Timestamp;
use rayon::prelude::*;

use crate::{Coverage, ImportError, Limits, LogFormat, PlantConfig, Row, RowReader, Task};

/// A network's kernels cost as much for one row as for a full panel of rows.
const BATCH_ROW_COUNT: usize = 1024;
/// Bounds the advice that a replay holds in memory.
const PARALLEL_BATCH_COUNT: usize = 128;

/// The answer to one row.
#[derive(Clone, Debug, PartialEq)]
pub struct Advice {
    /// `None` for a live row that could not be read.
    pub timestamp: Option<Timestamp>,
    pub series: String,
    /// The recommendation, or why there is none.
    pub outcome: Result<Recommendation, String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Recommendation {
    /// In task order and in the plant's own units.
    pub setpoints: Vec<f32>,
    /// Whether a limit or a ramp rate changed the policy's action.
    pub is_limited: bool,
}

/// Maps row-major observations to row-major actions, both in the task's units. The actions of declined rows, whose
/// observations may be non-finite, are ignored.
pub type PolicyFunction<'a> = &'a (dyn Fn(&[f32]) -> Vec<f32> + Sync);

pub struct Advisor<'a> {
    task: Task,
    reader: RowReader,
    coverage: Coverage,
    policy: PolicyFunction<'a>,
}

impl<'a> Advisor<'a> {
    pub fn new(
        task: &Task,
        format: &LogFormat,
        limits: &Limits,
        coverage: Coverage,
        policy: PolicyFunction<'a>,
    ) -> Result<Self, ImportError> {
        let plant = PlantConfig { format: format.clone(), limits: limits.clone(), ..PlantConfig::default() };
        Ok(Self { task: task.clone(), reader: RowReader::new(task, &plant)?, coverage, policy })
    }

    /// Returns `convert_batch` of the advice for each batch of a log's steps, by series and then by time.
    pub fn replay_log<T: Send>(
        &self,
        paths: &[impl AsRef<Path>],
        convert_batch: impl Fn(Vec<Advice>) -> T + Sync,
    ) -> Result<impl Iterator<Item = T>, ImportError> {
        let table = self.reader.read_files(paths)?;
        let mut indexes = 0..table.count_rows();
        let compute_batches = move || {
            let indexes: Vec<_> = indexes.by_ref().take(PARALLEL_BATCH_COUNT * BATCH_ROW_COUNT).collect();
            let advise_batch = |indexes: &[usize]| {
                convert_batch(self.advise_rows(indexes.iter().map(|&index| table.get_row(index)).collect()))
            };
            (!indexes.is_empty()).then(|| indexes.par_chunks(BATCH_ROW_COUNT).map(advise_batch).collect::<Vec<_>>())
        };
        Ok(std::iter::from_fn(compute_batches).flatten())
    }

    /// Returns the advice for each row of CSV or JSON Lines, without reading ahead. An unreadable row is declined.
    pub fn follow_stream<'b>(&'b self, input: impl BufRead + 'b) -> Result<impl Iterator<Item = Advice>, ImportError> {
        Ok(self.reader.follow_stream(input)?.map(|row| match row {
            Ok(row) => self.advise_rows(vec![row]).remove(0),
            Err(cause) => Advice { timestamp: None, series: String::new(), outcome: Err(cause) },
        }))
    }

    fn advise_rows(&self, rows: Vec<Row>) -> Vec<Advice> {
        let actions = (self.policy)(&rows.iter().flat_map(|row| row.observation.clone()).collect::<Vec<_>>());
        let advise_row = |(row, action): (Row, &[f32])| Advice {
            outcome: self.recommend_action(&row, action),
            timestamp: Some(row.timestamp),
            series: row.series,
        };
        rows.into_iter().zip(actions.chunks_exact(self.task.actions.len())).map(advise_row).collect()
    }

    fn recommend_action(&self, row: &Row, action: &[f32]) -> Result<Recommendation, String> {
        if let Some(problem) = &row.problem {
            return Err(problem.clone());
        }
        if let Some((index, low, high)) = self.coverage.find_unseen_value(&row.observation) {
            let (name, value) = (&self.task.observations[index].name, row.observation[index]);
            return Err(format!("{name} is {value}, outside what the fleet has seen ({low} to {high})"));
        }
        let mut recommendation = Recommendation { setpoints: Vec::new(), is_limited: false };
        for (&value, action) in action.iter().zip(self.reader.get_actions()) {
            let limited = action.limit_value(row, value)?;
            recommendation.is_limited |= limited != value;
            recommendation.setpoints.push(action.convert_to_plant_unit(row, limited) as f32);
        }
        Ok(recommendation)
    }
}
