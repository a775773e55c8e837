//! What is the same for every series and step of a plant.

use pessimist_import::{PlantAction, RowReader};
use pessimist_task::{SignalContract, Task};

use crate::{SupervisorConfig, TrialConfig};

pub(crate) const HOURS_PER_DAY: f64 = 24.0;
/// The unit of an action without an amplitude, as a fraction of its range in the task.
const DEFAULT_UNIT_FRACTION: f64 = 0.02;
/// The default of `supervisor.max_delay_seconds`, which admits a feed that sends hourly batches.
const DEFAULT_MAX_DELAY_SECONDS: f64 = 7200.0;

#[derive(Clone)]
pub(crate) struct Settings {
    pub step_microseconds: i64,
    pub max_delay_microseconds: i64,
    pub equipment_changed: Option<jiff::Timestamp>,
    pub config: SupervisorConfig,
    pub steps_per_hour: f64,
    /// Half a block.
    pub settling_step_count: usize,
    /// The dither's bound for each action. It is 0 for an action that keeps the site policy's cautious value.
    pub amplitudes: Vec<f64>,
    /// The positive size by which each action's trust region is measured.
    pub units: Vec<f64>,
    /// For each action, the largest change per step, if the plant's limits give it a ramp.
    pub ramps: Vec<Option<f64>>,
    pub constraint_bounds: Vec<(f32, f32)>,
    /// For each observation, whether a constraint's expression names it.
    pub is_constrained: Vec<bool>,
    /// The task's names for the plant's columns.
    pub column_names: Vec<String>,
    pub action_names: Vec<String>,
    /// The observations and then the constraints.
    pub sensor_names: Vec<String>,
    pub sensor_contracts: Vec<SignalContract>,
}

/// The supervisor's durations are in hours. For a task with steps under a minute, an hour stands for 60 steps.
pub(crate) fn count_steps_per_hour(step_seconds: f64) -> f64 {
    (3600.0 / step_seconds).clamp(1.0, 60.0)
}

pub(crate) fn list_ramps(reader: &RowReader) -> Vec<Option<f64>> {
    let find_ramp = |PlantAction { limits, .. }: &PlantAction| {
        limits.absolute.iter().chain([&limits.range]).filter_map(|bounds| bounds.max_change_per_step).reduce(f64::min)
    };
    reader.get_actions().iter().map(find_ramp).collect()
}

impl Settings {
    pub fn new(
        task: &Task,
        reader: &RowReader,
        trial: &TrialConfig,
        config: &SupervisorConfig,
    ) -> anyhow::Result<Self> {
        trial.validate_durations(task.step_seconds)?;
        let amplitudes = trial.resolve_amplitudes(task, reader.get_actions())?;
        let select_unit = |(action, &amplitude): (&pessimist_task::Variable, &f64)| {
            let default = DEFAULT_UNIT_FRACTION * f64::from(action.max - action.min);
            if amplitude > 0.0 { amplitude } else { default.max(f32::MIN_POSITIVE.into()) }
        };
        let observation_names = task.observations.iter().map(|observation| observation.name.clone());
        let sensor_names = observation_names.chain(task.constraints.iter().map(|constraint| constraint.name.clone()));
        let is_in_constraint =
            |name: &str| task.constraints.iter().any(|constraint| constraint.expression.contains(name));
        let default_delay_seconds = DEFAULT_MAX_DELAY_SECONDS.max(2.0 * task.step_seconds);
        Ok(Self {
            step_microseconds: (1e6 * task.step_seconds).round() as i64,
            max_delay_microseconds: (1e6 * config.max_delay_seconds.unwrap_or(default_delay_seconds)) as i64,
            equipment_changed: reader.get_equipment_change_time(),
            config: config.clone(),
            steps_per_hour: count_steps_per_hour(task.step_seconds),
            settling_step_count: (0.5 * trial.get_block_seconds(task.step_seconds) / task.step_seconds) as usize,
            units: task.actions.iter().zip(&amplitudes).map(select_unit).collect(),
            amplitudes,
            ramps: list_ramps(reader),
            constraint_bounds: reader.get_constraint_bounds().to_vec(),
            is_constrained: task.observations.iter().map(|observation| is_in_constraint(&observation.name)).collect(),
            column_names: reader.list_tags().into_iter().map(|tag| tag.column).chain(sensor_names.clone()).collect(),
            action_names: reader.get_actions().iter().map(|action| action.name.clone()).collect(),
            sensor_names: sensor_names.collect(),
            sensor_contracts: reader.list_declared_contracts(),
        })
    }

    /// Returns whether a trial lets the action leave the site policy's cautious region.
    pub fn is_explored(&self, action_index: usize) -> bool {
        self.amplitudes[action_index] > 0.0
    }

    pub fn has_exploration(&self) -> bool {
        (0..self.amplitudes.len()).any(|index| self.is_explored(index))
    }

    /// Returns the gain per step of a moving average with a time constant of `hours`.
    pub fn compute_gain(&self, hours: f64) -> f64 {
        (hours * self.steps_per_hour).max(1.0).recip()
    }

    pub fn set_block_length(&mut self, block_microseconds: i64) {
        self.settling_step_count = (block_microseconds / self.step_microseconds / 2) as usize;
    }
}
