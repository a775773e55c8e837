//! The ways in which a fleet is presented as a task.

use anyhow::{Result, bail, ensure};
use pessimist_nn::Policy;
use pessimist_task::{Columns, Reference, Role, Task, Variable};
use serde::{Deserialize, Serialize};

use crate::dynamics::{ACTION_COUNT, SETPOINT_LIMITS, Snapshot};
use crate::real::Real;
use crate::weather::STEP_SECONDS;

/// The value of `reference.builtin` that selects the heating simulator.
pub const BUILTIN_NAME: &str = "heating";
pub(crate) const REFERENCE_LOG_NAME: &str = "reference.parquet";

pub(crate) const STANDARD_OBSERVATION_COUNT: usize = 16;
pub(crate) const OFFSET_LIMITS: [(f32, f32); ACTION_COUNT] = [(-5.0, 45.0), (-0.2, 1.2), (-1.0, 1.0)];
/// The setpoints that a plant shows before its first step.
pub(crate) const INITIAL_SETPOINTS: [f32; ACTION_COUNT] = [88.0, 0.8, 0.0];

/// The standard form's observations: name, minimum, maximum and role.
const OBSERVATIONS: [(&str, f32, f32, Role); STANDARD_OBSERVATION_COUNT] = [
    ("load", 0.0, 2.0, Role::Disturbance),
    ("load_forecast_1h", 0.0, 2.0, Role::Disturbance),
    ("load_forecast_3h", 0.0, 2.0, Role::Disturbance),
    ("time_sine", -1.0, 1.0, Role::Disturbance),
    ("time_cosine", -1.0, 1.0, Role::Disturbance),
    ("price", -0.5, 0.5, Role::Disturbance),
    ("required_temperature", 55.0, 105.0, Role::Disturbance),
    ("supply_margin", -45.0, 60.0, Role::Controlled),
    ("supply_average_margin", -45.0, 60.0, Role::Controlled),
    ("delivered_margin", -45.0, 60.0, Role::Controlled),
    ("return_temperature", 30.0, 70.0, Role::Controlled),
    ("flow_demand", 0.0, 2.0, Role::Controlled),
    ("required_pressure", 0.0, 4.2, Role::Controlled),
    ("pressure", 0.0, 1.6, Role::Controlled),
    ("storage_level", 0.0, 1.0, Role::Controlled),
    ("base_boiler_reserve", -1.5, 1.0, Role::Disturbance),
];
/// The observations that the standard form gives relative to the heating curve.
const MARGIN_INDICES: std::ops::Range<usize> = 7..10;
pub(crate) const PRESSURE_INDICES: std::ops::Range<usize> = 12..14;

/// `Standard` and `Hard` present the same physics, so their scores are comparable. The others have their own simulators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Form {
    /// Setpoints are offsets from the heating curve and the required pressure, and the reward is avoidable cost
    #[default]
    Standard,
    /// Absolute setpoints, sensors that echo them, no roles, total cost as reward, and a 20,000-row reference log
    Hard,
    /// Unlike plants with absolute setpoints that barely vary, raw logs, and no simulator as the reference check
    Field,
    /// Unlike buildings with a comfort constraint, hourly prices and logs of 90 to 730 days
    Buildings,
}

impl Form {
    /// Returns the form whose observations and actions `task` lists.
    pub fn from_task(task: &Task) -> Result<Self> {
        match [Self::Standard, Self::Hard].into_iter().find(|form| form.matches_task(task)) {
            Some(form) => Ok(form),
            None => bail!(
                "the heating simulator needs the observations and actions that `pessimist generate` writes, in that \
                 order; for another task, set reference.command"
            ),
        }
    }

    /// The simulators pass observations and actions by index, so their order matters.
    pub(crate) fn matches_task(self, task: &Task) -> bool {
        let list_names = |task: &Task| -> Vec<String> {
            task.observations.iter().chain(&task.actions).map(|variable| variable.name.clone()).collect()
        };
        list_names(&self.create_task()) == list_names(task)
    }

    pub fn create_task(self) -> Task {
        let create_variables = |names: [&str; ACTION_COUNT], limits: [(f32, f32); ACTION_COUNT]| -> Vec<Variable> {
            names.into_iter().zip(limits).map(|(name, (min, max))| Variable::new(name, min, max)).collect()
        };
        let mut observations = Vec::from(OBSERVATIONS.map(|(name, min, max, role)| Variable {
            role: (self == Self::Standard).then_some(role),
            ..Variable::new(name, min, max)
        }));
        let (name, actions) = match self {
            Self::Standard => {
                ("heating", create_variables(["supply_offset", "pressure_offset", "storage_rate"], OFFSET_LIMITS))
            }
            Self::Hard => {
                let names = ["supply_temperature", "supply_average", "delivered_temperature"];
                observations.splice(MARGIN_INDICES, create_variables(names, [(55.0, 120.0); 3]));
                let names = ["last_supply_setpoint", "last_pressure_setpoint", "last_storage_rate"];
                observations.extend(create_variables(names, SETPOINT_LIMITS));
                let names = ["supply_setpoint", "pressure_setpoint", "storage_rate"];
                ("heating-hard", create_variables(names, SETPOINT_LIMITS))
            }
            Self::Field => return crate::field::create_task(),
            Self::Buildings => return crate::buildings::create_task(),
        };
        Task {
            name: name.into(),
            step_seconds: STEP_SECONDS as f64,
            discount: 0.995,
            columns: Columns { series: Some("series".into()), ..Columns::default() },
            inputs: Vec::new(),
            observations,
            actions,
            reward: None,
            reference: Reference {
                log: Some(REFERENCE_LOG_NAME.into()),
                builtin: Some(BUILTIN_NAME.into()),
                ..Reference::default()
            },
            ..Task::default()
        }
    }

    pub(crate) fn count_observations(self) -> usize {
        match self {
            Self::Standard => STANDARD_OBSERVATION_COUNT,
            Self::Hard => STANDARD_OBSERVATION_COUNT + ACTION_COUNT,
            Self::Field => crate::field::OBSERVATION_COUNT,
            Self::Buildings => crate::buildings::OBSERVATION_COUNT,
        }
    }

    pub(crate) fn validate_policy(self, policy: &Policy) -> Result<()> {
        self.validate_shape(policy.get_observation_count(), policy.get_action_count())
    }

    /// Fails unless a policy with these input and output widths fits this form's task.
    pub fn validate_shape(self, observation_count: usize, action_count: usize) -> Result<()> {
        let (expected, expected_actions) =
            (self.count_observations(), if self == Self::Buildings { 1 } else { ACTION_COUNT });
        ensure!(
            (observation_count, action_count) == (expected, expected_actions),
            "the policy maps {observation_count} observations to {action_count} actions, but this task has {expected} \
             and {expected_actions}"
        );
        Ok(())
    }

    #[inline]
    pub(crate) fn write_observation(
        self,
        snapshot: &Snapshot<f32>,
        last_setpoints: [f32; ACTION_COUNT],
        observation: &mut [f32],
    ) {
        let (shared, echoes) = observation.split_at_mut(STANDARD_OBSERVATION_COUNT);
        shared.copy_from_slice(&compute_standard_observation(snapshot));
        if self == Self::Hard {
            shared[MARGIN_INDICES].iter_mut().for_each(|margin| *margin += snapshot.conditions.required_temperature);
            echoes.copy_from_slice(&last_setpoints);
        }
    }

    /// Returns the setpoints that this form's `action` commands, within the plant's limits.
    #[inline]
    pub(crate) fn convert_to_setpoints<R: Real>(
        self,
        snapshot: &Snapshot<R>,
        action: [R; ACTION_COUNT],
    ) -> [R; ACTION_COUNT] {
        let setpoints = match self {
            Self::Standard => {
                let [supply, pressure, storage_rate] = clamp_action(action, OFFSET_LIMITS);
                [supply + snapshot.conditions.required_temperature, pressure + snapshot.required_pressure, storage_rate]
            }
            _ => action,
        };
        clamp_action(setpoints, SETPOINT_LIMITS)
    }

    pub(crate) fn get_action_limits(self) -> [(f32, f32); ACTION_COUNT] {
        match self {
            Self::Standard => OFFSET_LIMITS,
            _ => SETPOINT_LIMITS,
        }
    }
}

#[inline]
pub(crate) fn clamp_action<R: Real>(
    action: [R; ACTION_COUNT],
    limits: [(f32, f32); ACTION_COUNT],
) -> [R; ACTION_COUNT] {
    std::array::from_fn(|index| action[index].clamp_to(limits[index].0, limits[index].1))
}

/// Returns the values of [`OBSERVATIONS`].
#[inline]
pub(crate) fn compute_standard_observation<R: Real>(snapshot: &Snapshot<R>) -> [R; STANDARD_OBSERVATION_COUNT] {
    let Snapshot { plant, conditions, state, .. } = snapshot;
    [
        conditions.load.into(),
        conditions.load_in_one_hour.into(),
        conditions.load_in_three_hours.into(),
        conditions.time_sine.into(),
        conditions.time_cosine.into(),
        conditions.price.into(),
        conditions.required_temperature.into(),
        state.supply_temperature - conditions.required_temperature,
        state.supply_average - conditions.required_temperature,
        state.pipe_temperatures[2] - conditions.required_temperature,
        snapshot.return_temperature,
        snapshot.flow_demand,
        snapshot.required_pressure,
        state.pressure,
        state.storage_level,
        (plant.base_boiler_capacity - conditions.load).into(),
    ]
}
