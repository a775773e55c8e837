//! Randomised trials of a site policy against the plant's own controller.
//!
//! `schedule` assigns blocks of hours to either. In the policy's blocks the plant gets
//!
//! ```text
//! baseline + policy_weight * (site policy - baseline) + offset(disturbances) + dither
//! ```
//!
//! After each block, `response` regresses the reward and the constraints on the dither, and `search` moves the offsets
//! along the measured gradient as far as the constraints have slack. On every step, `series` keeps the action away
//! from the constraints, and returns control after a violation or a drop in the reward.

mod barrier;
mod cliffs;
mod config;
mod design;
mod headroom;
mod monitor;
mod offsets;
mod own_rows;
mod response;
mod schedule;
mod search;
mod series;
mod state;
mod transfer;

use anyhow::{Context, ensure};
pub use config::TrialConfig;
use design::{Design, Sample};
pub(crate) use design::{ObservationScale, partition_observations};
pub use own_rows::OwnRows;
use pessimist_task::{Row, RowReader, Task};
use schedule::GROUP_BLOCK_COUNT;
pub use schedule::Schedule;
pub(crate) use series::{Fallback, SeriesTrial};
pub use state::TrialState;
pub use transfer::fit_trial_model;

use crate::policy::{AdvicePolicy, Proposal, SiteDescription};

/// The trials of a plant's series.
#[derive(Clone)]
pub(crate) struct Trial {
    config: TrialConfig,
    task_hash: String,
    step_seconds: f64,
    amplitudes: Vec<f64>,
    /// Its site and observations are known once there is a policy.
    design: Design,
    pub state: Option<TrialState>,
    /// Counts the blocks and fallbacks, after each of which the state must be stored.
    pub event_count: usize,
}

impl Trial {
    pub fn new(config: &TrialConfig, task: &Task, reader: &RowReader) -> anyhow::Result<Self> {
        let step_seconds = task.step_seconds;
        config.validate_durations(step_seconds)?;
        let design = Design {
            schedule: Schedule::new(config, "", step_seconds),
            step_microseconds: (1e6 * step_seconds).round() as i64,
            hold_microseconds: (1e6 * config.get_hold_seconds(step_seconds)).round() as i64,
            amplitudes: config.resolve_amplitudes(task, reader.get_actions())?,
            observations: Vec::new(),
            is_reward_suspect: false,
            is_frozen: false,
            constraint_bounds: reader.get_constraint_bounds().to_vec(),
        };
        Ok(Self {
            config: config.clone(),
            task_hash: task.compute_hash(),
            step_seconds,
            amplitudes: design.amplitudes.clone(),
            design,
            state: None,
            event_count: 0,
        })
    }

    pub fn change_policy(&mut self, policy: &AdvicePolicy) -> anyhow::Result<()> {
        let SiteDescription { site_id, observations, is_action_absent, is_reward_suspect } =
            policy.describe_site().context("[trial] needs the plant's site policy, not the shared policy")?;
        let schedule = Schedule::new(&self.config, site_id, self.step_seconds);
        let state = self.state.get_or_insert_with(|| TrialState::new(schedule.clone()));
        ensure!(
            state.schedule == schedule,
            "the stored trial is for {}, not {schedule}; restore trial.block_hours and the site's policy, or move the \
             .trial.json file beside the policy away to start a new trial",
            state.schedule
        );
        let is_new_task = state.task_hash != self.task_hash;
        if is_new_task {
            state.task_hash = self.task_hash.clone();
            (state.observations, state.step_microseconds) = (observations, self.design.step_microseconds);
        }
        (self.design.schedule, self.design.observations) = (schedule, state.observations.clone());
        let amplitudes = self.amplitudes.iter().zip(is_action_absent);
        self.design.amplitudes = amplitudes.map(|(amplitude, is_absent)| f64::from(!is_absent) * amplitude).collect();
        self.design.is_reward_suspect = is_reward_suspect;
        for series in state.series.values_mut() {
            if is_new_task {
                series.reset_search(&self.design);
            }
            series.change_policy(&self.design, |observations| policy.propose_actions(observations));
        }
        Ok(())
    }

    pub fn report_violation(&mut self, row: &Row) {
        let series = self.state.as_mut().and_then(|state| state.series.get_mut(&row.series));
        if let Some((series, violation)) = series.zip(row.violation.as_ref()).filter(|_| row.is_running) {
            series.report_violation(&self.design, row.timestamp.as_microsecond(), violation);
        }
    }

    pub fn freeze_search(&mut self) {
        self.design.is_frozen = true;
    }

    /// See [`SeriesTrial::decide_action`]. It requires an earlier [`Self::change_policy`].
    pub fn decide_action(
        &mut self,
        row: &Row,
        proposal: &Proposal,
        limit_action: impl FnOnce(&[f32]) -> Result<Vec<f32>, String>,
    ) -> Result<Vec<f32>, Fallback> {
        let state = self.state.as_mut().expect("change_policy creates the state");
        let series = state.series.entry(row.series.clone()).or_insert_with(|| SeriesTrial::new(&self.design));
        let event_count = series.blocks.len() + series.fallback_count;
        let result = series.decide_action(&self.design, row, proposal, limit_action);
        if series.blocks.len() + series.fallback_count > event_count {
            self.event_count += 1;
            state
                .series
                .values_mut()
                .for_each(|series| series.drop_idle_samples(&self.design, row.timestamp.as_microsecond()));
        }
        result
    }
}
