//! Recommended setpoints for a plant's states, from its log or from a live stream.

mod coverage;
mod limits;
mod live;

use std::io::BufRead;
use std::path::Path;

pub use coverage::Coverage;
use jiff::Timestamp;
use limits::ActionLimits;
pub use limits::Limits;
use rayon::prelude::*;

use crate::align::AlignedRows;
use crate::import::{list_log_files, read_derived_rows};
use crate::report::convert_timestamp;
use crate::settings::Settings;
use crate::table::{SeriesRows, Slot, Table};
use crate::{ImportError, ImportErrorKind, LogFormat, Task};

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

/// A table row to advise on. The rows from `chain_start` to `row` are one step apart, and their expressions have been
/// evaluated.
struct Step {
    row: usize,
    chain_start: usize,
    series_index: usize,
}

pub struct Advisor<'a> {
    settings: Settings,
    limits: Vec<ActionLimits>,
    coverage: Coverage,
    policy: PolicyFunction<'a>,
    /// For each field, how many earlier rows it depends on.
    history_step_counts: Vec<usize>,
}

impl<'a> Advisor<'a> {
    pub fn new(
        task: &Task,
        format: &LogFormat,
        limits: &Limits,
        coverage: Coverage,
        policy: PolicyFunction<'a>,
    ) -> Result<Self, ImportError> {
        let settings = Settings::new(task, format)?;
        let limits = limits.resolve_actions(&settings);
        let limits = limits.map_err(|cause| ImportError::new(ImportErrorKind::InvalidSettings, cause))?;
        Ok(Self { history_step_counts: settings.schema.count_history_steps(), settings, limits, coverage, policy })
    }

    /// Returns `convert_batch` of the advice for each batch of a log's steps, by series and then by time. The batches
    /// are computed and converted on all cores.
    pub fn replay_log<T: Send>(
        &self,
        paths: &[impl AsRef<Path>],
        convert_batch: impl Fn(Vec<Advice>) -> T + Sync,
    ) -> Result<impl Iterator<Item = T>, ImportError> {
        let AlignedRows { table, chains, series_names, .. } =
            read_derived_rows(&list_log_files(paths)?, &self.settings, |slot| self.is_needed(slot))?;
        let mut steps = chains.into_iter().flat_map(|SeriesRows { series_index, rows }| {
            rows.clone().map(move |row| Step { row, chain_start: rows.start, series_index })
        });
        let compute_batches = move || {
            let steps: Vec<_> = steps.by_ref().take(PARALLEL_BATCH_COUNT * BATCH_ROW_COUNT).collect();
            let advise_batch = |steps| convert_batch(self.advise_steps(&table, &series_names, steps));
            (!steps.is_empty()).then(|| steps.par_chunks(BATCH_ROW_COUNT).map(advise_batch).collect::<Vec<_>>())
        };
        Ok(std::iter::from_fn(compute_batches).flatten())
    }

    /// Returns the advice for each row of CSV or JSON Lines, without reading ahead. An unreadable row is declined.
    pub fn follow_stream<'b>(&'b self, input: impl BufRead + 'b) -> Result<impl Iterator<Item = Advice>, ImportError> {
        live::LiveAdvisor::open_stream(self, input)
    }

    fn is_needed(&self, slot: Slot) -> bool {
        match slot {
            Slot::Observation(_) => true,
            Slot::Action(index) => self.limits[index].max_change_per_step.is_some(),
            _ => false,
        }
    }

    fn advise_steps(&self, table: &Table, series_names: &[String], steps: &[Step]) -> Vec<Advice> {
        let observations: Vec<_> = steps.iter().map(|step| table.get_observation(step.row)).collect();
        let actions = (self.policy)(&observations.concat());
        let advise_step = |(&Step { row, chain_start, series_index }, action): (&Step, &[f32])| {
            // A row's own setpoint is the decision being advised on, so the ramp starts from the previous row's.
            let find_current = |index: usize| {
                let candidates = [row.saturating_sub(1).max(chain_start), row].map(|row| table.get_action(row)[index]);
                candidates.into_iter().find(|value| value.is_finite())
            };
            Advice {
                timestamp: Some(convert_timestamp(table.timestamps[row])),
                series: series_names[series_index].clone(),
                outcome: self
                    .check_state(table, row, chain_start)
                    .and_then(|()| self.apply_limits(action, find_current)),
            }
        };
        steps.iter().zip(actions.chunks_exact(table.action_count)).map(advise_step).collect()
    }

    fn check_state(&self, table: &Table, row: usize, chain_start: usize) -> Result<(), String> {
        let (observation, variables) = (table.get_observation(row), &self.settings.task.observations);
        if let Some(index) = observation.iter().position(|value| !value.is_finite()) {
            let step_count = self.history_step_counts[self.settings.schema.find_field_index(Slot::Observation(index))];
            let cause = match observation[index] {
                value if value.is_nan() && row < chain_start + step_count => {
                    format!("needs {step_count} earlier steps")
                }
                value if value.is_nan() => "is missing".into(),
                value if value > 0.0 => "has no valid reading".into(),
                _ => "is outside the task's range".into(),
            };
            return Err(format!("{} {cause}", variables[index].name));
        }
        match self.coverage.find_unseen_value(observation) {
            Some((index, low, high)) => Err(format!(
                "{} is {}, outside what the fleet has seen ({low} to {high})",
                variables[index].name, observation[index]
            )),
            None => Ok(()),
        }
    }

    fn apply_limits(
        &self,
        action: &[f32],
        find_current: impl Fn(usize) -> Option<f32>,
    ) -> Result<Recommendation, String> {
        let mut recommendation = Recommendation { setpoints: Vec::new(), is_limited: false };
        for (index, (&value, limits)) in action.iter().zip(&self.limits).enumerate() {
            let name = &self.settings.task.actions[index].name;
            if !value.is_finite() {
                return Err(format!("the policy gives {value} for {name}"));
            }
            let (min, max) =
                limits.find_allowed_range(find_current(index)).map_err(|cause| format!("{name} {cause}"))?;
            let value = limits.convert_to_plant_unit(value);
            recommendation.is_limited |= !(min..=max).contains(&value);
            recommendation.setpoints.push(value.clamp(min, max) as f32);
        }
        Ok(recommendation)
    }
}
