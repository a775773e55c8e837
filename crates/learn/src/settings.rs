//! The settings of a run, which all sites and nodes share.

use std::fmt;
use std::str::FromStr;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::Error;

/// How the coordinator combines the uploads. All but the first are baselines: they learn worse policies, so select one
/// only to compare with it. `journal/decisions/learner/baseline-tuning.md` has their figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Method {
    /// Follows a lower confidence bound of the critics' weighted median.
    #[default]
    Ensemble,
    /// Follows the minimum of all critics.
    EnsembleMin,
    /// Follows the unweighted mean of all critics.
    EnsembleMean,
    /// Averages the parameters of the local policies.
    Fedavg,
    /// Averages the parameters of the local policies, weighted by the value that each site reports.
    Fedora,
    /// Each site learns alone, and the reference check picks one local policy.
    SingleSite,
}

impl FromStr for Method {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.into_deserializer())
    }
}

impl fmt::Display for Method {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The defaults serve every task: each scale comes from the data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How the uploads are combined.
    pub method: Method,
    /// Seeds every random choice.
    pub seed: u64,
    /// Hidden layer widths of the policy. With new widths, the next candidate imitates the current policy.
    pub policy_widths: Vec<usize>,
    /// Hidden layer widths of the critic.
    pub critic_widths: Vec<usize>,
    /// Hidden layer widths of the dynamics model.
    pub dynamics_widths: Vec<usize>,
    /// The most log rows that a site trains on in one run.
    pub max_row_count: usize,
    /// A twelfth of the dynamics model's gradient steps per run. A small log gets fewer, against overfitting.
    pub dynamics_step_count: usize,
    /// Simultaneous rollouts for the critic.
    pub rollout_count: usize,
    /// Time steps per rollout.
    pub rollout_length: usize,
    /// Gradient steps for the critic in a run's first round.
    pub critic_step_count: usize,
    /// Gradient steps for a fit of a policy. A round's update of the global policy, or of a local one, gets a quarter of them.
    pub policy_step_count: usize,
    /// States on which the critics are compared in each round.
    pub probe_count: usize,
    /// In a larger fleet than this, each state gets a random sample of about this many critics. Every critic then counts
    /// at a part of the states, so the merge's work does not grow with the fleet.
    /// See `journal/decisions/learner/sampled-merge.md`.
    pub critics_per_state: usize,
    /// A critic of 500,000 parameters or more runs at this many states, and a pruned copy that is fitted to the result
    /// runs at all of them. Half of `probe_count` or more turns the pruning off.
    /// See `journal/decisions/learner/wide-critics.md`.
    pub calibration_count: usize,
    /// Rollouts keep each action within this many standard deviations of the logged behavior.
    pub support_limit: f32,
    /// The policy's first step, in standard deviations of the logged actions.
    pub step_size: f32,
    /// The standard errors that a gradient needs to move an action one standard deviation from the logged ones.
    pub pessimism: f32,
    /// `fedora` weights a site by `exp(value_temperature * standardized value)`.
    pub value_temperature: f32,
    /// The critics look ahead this many times as far as the task's discount does. A plant is scored by its cost over
    /// months, and the task's own discount would forgo gains, such as storing heat, that pay off hours later.
    pub horizon_factor: f32,
    /// Whether a site that loses its trust is named as `reversed_effect` or `unusual_plant`. The policy is the same.
    pub diagnose_effects: bool,
    /// Replaces every critic of a policy by a random function. It is off because it destroys the learning; turn it on
    /// only to measure what the critics contribute. See `journal/decisions/learner/experiment-controls.md`.
    pub noise_critics: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            method: Method::default(),
            seed: 0,
            policy_widths: vec![64, 64],
            critic_widths: vec![64, 64],
            dynamics_widths: vec![96, 96],
            max_row_count: 160_000,
            dynamics_step_count: 1600,
            rollout_count: 64,
            rollout_length: 256,
            critic_step_count: 400,
            policy_step_count: 2000,
            probe_count: 4096,
            critics_per_state: 200,
            calibration_count: 512,
            support_limit: 4.0,
            step_size: 0.8,
            pessimism: 0.5,
            value_temperature: 2.0,
            horizon_factor: 3.0,
            noise_critics: false,
            diagnose_effects: true,
        }
    }
}

impl Settings {
    /// Parses and validates a JSON object. Absent keys keep their defaults.
    pub fn from_json(json: &str) -> Result<Self, Error> {
        let settings: Self = serde_json::from_str(json).map_err(|error| Error::InvalidSettings(error.to_string()))?;
        settings.validate_fields()?;
        Ok(settings)
    }

    /// Returns the discount that the critics use for a task with `task_discount`.
    pub fn compute_effective_discount(&self, task_discount: f32) -> f32 {
        1.0 - (1.0 - task_discount) / self.horizon_factor
    }

    /// Checks that every value is within its range.
    pub fn validate_fields(&self) -> Result<(), Error> {
        let refuse_settings = |message| Err(Error::InvalidSettings(message));
        for (name, widths) in [
            ("policy_widths", &self.policy_widths),
            ("critic_widths", &self.critic_widths),
            ("dynamics_widths", &self.dynamics_widths),
        ] {
            if widths.is_empty() || widths.len() > 8 || widths.iter().any(|width| !(1..=2048).contains(width)) {
                return refuse_settings(format!("{name} must hold 1 to 8 widths between 1 and 2048, not {widths:?}"));
            }
        }
        for (name, value, range) in [
            ("max_row_count", self.max_row_count, 100..=30_000_000),
            ("dynamics_step_count", self.dynamics_step_count, 1..=1_000_000),
            ("rollout_count", self.rollout_count, 1..=2048),
            ("rollout_length", self.rollout_length, 1..=2048),
            ("critic_step_count", self.critic_step_count, 1..=1_000_000),
            ("policy_step_count", self.policy_step_count, 1..=1_000_000),
            ("probe_count", self.probe_count, 16..=65_536),
            ("critics_per_state", self.critics_per_state, 8..=1_000_000),
            ("calibration_count", self.calibration_count, 256..=65_536),
        ] {
            if !range.contains(&value) {
                return refuse_settings(format!(
                    "{name} must be between {} and {}, not {value}",
                    range.start(),
                    range.end()
                ));
            }
        }
        for (name, value) in [
            ("support_limit", self.support_limit),
            ("step_size", self.step_size),
            ("pessimism", self.pessimism),
            ("value_temperature", self.value_temperature),
        ] {
            if !(0.0..=100.0).contains(&value) {
                return refuse_settings(format!("{name} must be between 0 and 100, not {value}"));
            }
        }
        if !(1.0..=1000.0).contains(&self.horizon_factor) {
            return refuse_settings(format!("horizon_factor must be between 1 and 1000, not {}", self.horizon_factor));
        }
        Ok(())
    }
}
