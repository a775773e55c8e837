//! Weighs violations so that their sum estimates those under advice beyond the own controller's current rate.
//!
//! A violation under advice counts at once, and is refunded when the own controller violates too. A pause gives that
//! controller the time to do so.

use pessimist_task::Row;
use serde::{Deserialize, Serialize};

use super::PreviousStep;
use crate::settings::{HOURS_PER_DAY, Settings};

/// The time constant of the step counts. It spans several of a trial's blocks under the own controller.
const MEMORY_HOURS: f64 = 14.0 * HOURS_PER_DAY;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Exposure {
    /// Decaying counts of the steps that advice may have affected, and of the others.
    affected_step_count: f64,
    own_step_count: f64,
    is_affected: bool,
    /// Whether the setpoints are still those of an advised step. A feed that sends batches applies a fallback late.
    is_advice_in_force: bool,
}

impl Exposure {
    /// `row` reports the outcome of `previous`. `is_settled` is whether all earlier advice has lost its effect.
    pub fn observe_step(&mut self, settings: &Settings, row: &Row, previous: Option<&PreviousStep>, is_settled: bool) {
        let was_advised = previous.is_some_and(|step| step.action.is_some());
        let is_unchanged = previous.is_some_and(|step| {
            let setpoints = row.previous_action.iter().map(|&value| value.is_finite().then_some(value));
            step.earlier_action.iter().any(Option::is_some) && setpoints.eq(step.earlier_action.iter().copied())
        });
        self.is_advice_in_force = was_advised || self.is_advice_in_force && is_unchanged;
        self.is_affected = was_advised || !is_settled;
        let retention = 1.0 - settings.compute_gain(MEMORY_HOURS);
        self.affected_step_count = retention * self.affected_step_count + f64::from(self.is_affected);
        self.own_step_count = retention * self.own_step_count + f64::from(!self.is_affected);
    }

    /// Returns the weight of a violation in the latest step. `delayed_weight` applies while the plant settles.
    pub fn weigh_violation(&self, delayed_weight: f64) -> f64 {
        match (self.is_affected, self.is_advice_in_force) {
            (true, true) => 1.0,
            (true, false) => delayed_weight,
            (false, _) => -self.affected_step_count / self.own_step_count,
        }
    }
}
