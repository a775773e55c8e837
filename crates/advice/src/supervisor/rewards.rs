//! Turns live rewards into the events of the loss account.

use std::collections::VecDeque;

use pessimist_task::Row;
use serde::{Deserialize, Serialize};

use super::metering::{Measurement, PendingSteps};
use crate::accounts::Event;
use crate::calibration::{CostReference, IntervalState, Residual};
use crate::settings::Settings;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct RewardTracker {
    pending_steps: PendingSteps,
    /// Of the latest consecutive steps, up to the cost reference's window.
    residuals: Vec<Residual>,
    pub baseline: BaselineStates,
}

/// The observations of the latest baseline block, with the rewards that the reference `reference_id` predicts for them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct BaselineStates {
    reference_id: u64,
    states: VecDeque<(Vec<f32>, f64)>,
}

/// One step, which `row` ends.
pub(super) struct RewardedStep<'a> {
    pub row: &'a Row,
    /// The observations before and after it.
    pub states: [&'a [f32]; 2],
    pub is_usable: bool,
    pub is_charged: bool,
    /// The level of the loss account.
    pub level: f64,
}

impl BaselineStates {
    /// Returns the event that keeps the expected cost of the latest baseline block under `reference`, whose prices may
    /// differ from those of `level_id`, the accounts' reference.
    pub fn follow_reference(&mut self, reference: &CostReference, level_id: u64) -> Option<Event> {
        let id = reference.compute_id();
        let earlier_id = std::mem::replace(&mut self.reference_id, id);
        let (mut change, mut earlier_cost, mut cost) = (0.0, 0.0, 0.0);
        for (state, prediction) in self.states.iter_mut().filter(|_| earlier_id != id) {
            let earlier = std::mem::replace(prediction, reference.predict_reward(state));
            (change, earlier_cost, cost) =
                (change + *prediction - earlier, earlier_cost + earlier.abs(), cost + prediction.abs());
        }
        // A new task or a lost cache has no such observations.
        let conversion = (earlier_id == level_id && cost > 0.0).then(|| [change / cost, earlier_cost / cost]);
        (level_id != id).then_some(Event::Reference { id, conversion })
    }
}

impl RewardTracker {
    pub fn measure_reward(&mut self, settings: &Settings, reference: &CostReference, step: RewardedStep) -> Vec<Event> {
        /// A suspect 0 in the reward is a failed tag if it lowers the cost by more than this fraction. Equipment that
        /// stops and leaves its load to another unit does not.
        const MAX_SUSPECT_GAIN: f64 = 0.3;
        const MAX_STATE_COUNT: usize = 60;
        let RewardedStep { row, states, is_usable, is_charged, level } = step;
        let residual =
            reference.compute_residual(states, if is_usable { row.previous_reward.into() } else { f64::NAN });
        if !residual.relative_loss.is_finite() {
            return self.discard_steps(Some(reference), 1);
        }
        let stride = settings.settling_step_count.div_ceil(MAX_STATE_COUNT) as i64;
        if !is_charged && row.step_index % stride == 0 {
            self.baseline.states.truncate(MAX_STATE_COUNT - 1);
            self.baseline.states.push_front((states[0].to_vec(), reference.predict_reward(states[0])));
        }
        let is_gain_implausible = |Residual { relative_loss, bias_weight, .. }| {
            bias_weight * level - relative_loss > MAX_SUSPECT_GAIN * bias_weight * (1.0 + level)
        };
        let step = Measurement { residual, step_count: 1, is_charged, has_suspect_zero: row.has_suspect_zero };
        let meter = reference.meter.as_ref();
        let is_updated = meter.is_none_or(|meter| !row.unchanged_meters.contains(&meter.name));
        let interval = match meter.map(|meter| self.pending_steps.interval.advance_step(meter, is_updated)) {
            // One blank reading must not pause a trial, which would then last until a whole interval has ended.
            Some(IntervalState::Unknown(step_count)) => {
                return Vec::from_iter(
                    (step_count as f64 > settings.steps_per_hour).then_some(Event::UnknownRewards(1)),
                );
            }
            Some(IntervalState::Pending) => {
                self.pending_steps.steps.push(step);
                return Vec::new();
            }
            Some(IntervalState::Complete(_)) | None => self.pending_steps.complete_interval(step),
        };
        // After a timeout, a large gain means a stalled meter. The fraction of a small predicted cost would not.
        let may_be_stalled = !is_updated && meter.is_some_and(|meter| !meter.has_rests);
        if may_be_stalled && is_gain_implausible(Residual { bias_weight: 1.0, ..interval.residual }) {
            return self.discard_steps(Some(reference), interval.step_count);
        }
        let create_event = |_| match self.average_residual(interval.residual, reference.count_window_steps()) {
            Some(residual) if !(interval.has_suspect_zero && is_gain_implausible(residual)) => {
                Event::Reward { residual, interval_step_count: interval.step_count, is_charged: interval.is_charged }
            }
            _ => Event::UnknownRewards(1),
        };
        (0..interval.step_count).map(create_event).collect()
    }

    /// Discards the steps whose errors would only have cancelled with those of the `step_count` unknown ones.
    pub fn discard_steps(&mut self, reference: Option<&CostReference>, step_count: usize) -> Vec<Event> {
        self.pending_steps = PendingSteps::default();
        if !reference.is_some_and(CostReference::has_stepwise_meter) {
            self.residuals.clear();
        }
        vec![Event::UnknownRewards(step_count)]
    }

    /// Returns the mean over `step_count` steps up to that of `residual`, if there are as many.
    fn average_residual(&mut self, residual: Residual, step_count: usize) -> Option<Residual> {
        self.residuals.push(residual);
        self.residuals.drain(..self.residuals.len().saturating_sub(step_count));
        (self.residuals.len() == step_count).then(|| Residual::compute_mean(&self.residuals))
    }
}
