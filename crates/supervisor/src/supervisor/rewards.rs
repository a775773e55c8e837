//! Turns live rewards into the events of the loss account.

use std::collections::{BTreeMap, VecDeque};

use pessimist_import::Row;
use serde::{Deserialize, Serialize};

use crate::accounts::{Event, FALLBACK_STEP_COUNT, MAX_FORTNIGHT_DEBT, Reward};
use crate::calibration::{CostReference, Residual};
use crate::settings::Settings;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct RewardTracker {
    /// The steps that await their reward, by step index.
    unsettled_steps: BTreeMap<i64, UnsettledStep>,
    settled_rewards: BTreeMap<i64, f32>,
    /// The residuals of the latest consecutive steps, up to the cost reference's window.
    residuals: Vec<Residual>,
    pub baseline: BaselineStates,
    /// The step index and the reward of the latest reading that could exhaust the fortnight's budget by itself.
    latest_outlier: Option<(i64, f32)>,
}

/// A step whose reward a slow meter has yet to show.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct UnsettledStep {
    /// The step's residual if its reward were 0. It is relative to `cost`.
    residual: Residual,
    cost: f64,
    is_charged: bool,
    was_advised: bool,
}

/// The observations of the latest baseline block, with the rewards that the reference `reference_id` predicts for them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct BaselineStates {
    reference_id: u64,
    states: VecDeque<(Vec<f32>, f64)>,
}

/// One step, which `row` ends, or the steps since the previous row of a sparse feed.
pub(super) struct RewardedStep<'a> {
    pub row: &'a Row,
    pub step_count: usize,
    /// The observations before and after it.
    pub states: [&'a [f32]; 2],
    pub is_usable: bool,
    /// Whether advice may have affected it, and whether it got advice itself.
    pub is_charged: bool,
    pub was_advised: bool,
}

impl BaselineStates {
    /// Returns the event that keeps the expected cost of the latest baseline block under `reference`, whose prices may
    /// differ from those of `level_id`, the accounts' reference.
    pub fn follow_reference(&mut self, reference: &CostReference, level_id: u64) -> Option<Event> {
        /// The floor of the predicted cost, as a fraction of the mean cost. A lower cost says little about the prices.
        const MIN_COST_FRACTION: f64 = 0.3;
        let id = reference.compute_id();
        let earlier_id = std::mem::replace(&mut self.reference_id, id);
        let (mut change, mut earlier_cost, mut cost) = (0.0, 0.0, 0.0);
        for (state, prediction) in self.states.iter_mut().filter(|_| earlier_id != id) {
            let earlier = std::mem::replace(prediction, reference.predict_reward(state));
            (change, earlier_cost, cost) =
                (change + *prediction - earlier, earlier_cost + earlier.abs(), cost + prediction.abs());
        }
        // A new task or a lost cache has no such observations.
        let padding = (MIN_COST_FRACTION * reference.mean_cost * self.states.len() as f64 - cost).max(0.0);
        let conversion = [change, earlier_cost + padding].map(|sum| sum / (cost + padding));
        let conversion = (earlier_id == level_id && cost > 0.0).then_some(conversion);
        (level_id != id).then_some(Event::Reference { id, conversion })
    }
}

impl RewardTracker {
    /// Any row of a step can settle rewards.
    pub fn record_rewards(&mut self, row: &Row) {
        self.settled_rewards.retain(|index, _| self.unsettled_steps.contains_key(index));
        self.settled_rewards.extend(row.settled_rewards.iter().copied());
    }

    pub fn measure_reward(&mut self, settings: &Settings, reference: &CostReference, step: RewardedStep) -> Vec<Event> {
        /// The most observations that are kept of a baseline block.
        const MAX_STATE_COUNT: usize = 60;
        let RewardedStep { row, step_count, states, is_usable, is_charged, was_advised } = step;
        let (residual, index) = (reference.compute_residual(states, 0.0), row.step_index - 1);
        if !is_usable || !residual.relative_loss.is_finite() {
            let events = self.settle_steps(settings, reference, row);
            return [events, vec![self.discard_step(was_advised); step_count]].concat();
        }
        let stride = settings.settling_step_count.div_ceil(MAX_STATE_COUNT * step_count) as i64;
        if !is_charged && row.step_index % stride == 0 {
            self.baseline.states.truncate(MAX_STATE_COUNT - 1);
            self.baseline.states.push_front((states[0].to_vec(), reference.predict_reward(states[0])));
        }
        let cost = residual.relative_cost * reference.mean_cost;
        for held_index in row.step_index - step_count as i64..index {
            let residual = reference.compute_residual([states[0]; 2], 0.0);
            self.unsettled_steps.insert(held_index, UnsettledStep { residual, cost, is_charged, was_advised });
        }
        self.unsettled_steps.insert(index, UnsettledStep { residual, cost, is_charged, was_advised });
        self.settled_rewards.remove(&index);
        self.settled_rewards.extend(row.previous_reward.is_finite().then_some((index, row.previous_reward)));
        self.settle_steps(settings, reference, row)
    }

    /// Returns false if `reward` marks an invalid reading: no plant can have it, or it exactly repeats an outlier of an
    /// earlier row. That outlier was charged, since it may be real.
    fn accept_reading(&mut self, settings: &Settings, row: &Row, reward: f32, residual: Residual) -> bool {
        if residual.compute_hours(settings.steps_per_hour) <= MAX_FORTNIGHT_DEBT {
            return true;
        }
        // Advice may go on during a handover, and its steps stay charged for the settling time.
        let max_distance = (FALLBACK_STEP_COUNT + 2 * settings.settling_step_count) as i64;
        let is_repeated = self.latest_outlier.replace((row.step_index, reward)).is_some_and(|(index, earlier)| {
            earlier == reward && (1..=max_distance).contains(&(row.step_index - index))
        });
        !is_repeated && residual.is_possible(settings.steps_per_hour)
    }

    /// The steps that one update of a meter settles count with their mean, since only their sum is measured.
    fn settle_steps(&mut self, settings: &Settings, reference: &CostReference, row: &Row) -> Vec<Event> {
        let rewards = std::mem::take(&mut self.settled_rewards);
        let first_open_index = rewards.last_key_value().map_or(i64::MIN, |(index, _)| index + 1);
        let open_indexes =
            first_open_index.max(row.step_index + 1 - row.reward_delay_step_count as i64)..row.step_index;
        let (mut events, mut residuals, mut steps) = (Vec::new(), Vec::new(), Vec::new());
        for (index, step) in std::mem::take(&mut self.unsettled_steps) {
            if let Some(&reward) = rewards.get(&index) {
                let relative_loss = step.residual.relative_loss - f64::from(reward) / step.cost;
                let residual = Residual { relative_loss, ..step.residual };
                if self.accept_reading(settings, row, reward, residual) {
                    residuals.push(residual);
                    steps.push(step);
                } else {
                    events.push(self.discard_step(step.was_advised));
                }
            } else if open_indexes.contains(&index) {
                self.unsettled_steps.insert(index, step);
            } else {
                events.push(self.discard_step(step.was_advised));
            }
        }
        let interval_step_count = residuals.len();
        let means = residuals.first().map(|_| Residual::compute_mean(&residuals)).into_iter().cycle();
        for ((index, UnsettledStep { is_charged, was_advised, .. }), mean) in steps.into_iter().enumerate().zip(means) {
            let later_step_count = interval_step_count - 1 - index;
            events.push(match self.average_residual(mean, reference.count_window_steps()) {
                Some(residual) => {
                    Event::Reward(Reward { residual, interval_step_count, later_step_count, is_charged, was_advised })
                }
                None => Event::UnknownReward { was_advised: is_charged },
            });
        }
        events
    }

    /// Also discards the steps whose errors would only have cancelled with that of the unknown one.
    pub fn discard_step(&mut self, was_advised: bool) -> Event {
        self.residuals.clear();
        Event::UnknownReward { was_advised }
    }

    /// Returns the mean over `step_count` steps up to that of `residual`, if there are as many.
    fn average_residual(&mut self, residual: Residual, step_count: usize) -> Option<Residual> {
        self.residuals.push(residual);
        self.residuals.drain(..self.residuals.len().saturating_sub(step_count));
        (self.residuals.len() == step_count).then(|| Residual::compute_mean(&self.residuals))
    }
}
