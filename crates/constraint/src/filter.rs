//! Tightens a critic's limits from the live margins, as a disturbance observer.
//!
//! Each step shows the demand, whoever chose the action. Where it exceeds what the curve covers, as after a pump loss,
//! the limit rises by the excess, at most to the own controller's action. The filter never loosens a limit, so a sensor
//! that is stuck high gains nothing.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::ConstraintCritic;
use crate::limit::{Limit, Side};

/// The fraction of a new excess that each step adopts. It is below 1 because readings are noisy.
const RISE_RATE: f32 = 0.5;
/// The fixed part of the time constant with which a correction decays, in steps. A correction must last through a daily
/// cycle of the load.
const DECAY_STEP_COUNT: f32 = 100.0;
/// The other part of a correction's time constant, as a multiple of the margin's lag.
const DECAY_LAG_COUNT: f32 = 4.0;

/// The limit on one side of one action.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ActionLimit {
    pub value: f32,
    /// `None` if the limit keeps a load sensor within its logged range.
    pub constraint_index: Option<usize>,
}

/// The live corrections of a critic's limits. Discarding a filter loses nothing else.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SafetyFilter {
    /// One for each of the critic's limits.
    observers: Vec<Observer>,
}

/// Values are in the action's unit, and positive on the safe side of the limit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Observer {
    /// The action and the constraint of its limit. A new critic keeps the state of a limit that it also has.
    key: (usize, Option<usize>),
    previous_curve: Option<f32>,
    /// The action's distances from the curve that have not yet reached the margin, the oldest first.
    distances: VecDeque<f32>,
    lagged_distance: f32,
    /// The consecutive steps that `lagged_distance` has followed.
    step_count: usize,
    correction: f32,
}

impl Observer {
    fn observe_step(&mut self, limit: &Limit, observation: &[f32], margin: Option<f32>, action: Option<f32>) {
        let (sign, lag) = (limit.gain.signum(), limit.lag);
        self.correction *= 1.0 - (DECAY_STEP_COUNT + DECAY_LAG_COUNT * lag.count_steps() as f32).recip();
        let curve = Some(limit.curve.compute_value(observation)).filter(|curve| curve.is_finite());
        let Some((action, curve)) = action.zip(std::mem::replace(&mut self.previous_curve, curve)) else {
            self.step_count = 0;
            return;
        };
        let distance = sign * (action - curve);
        if self.step_count == 0 {
            (self.distances, self.lagged_distance) = (VecDeque::new(), distance);
        }
        self.step_count += 1;
        self.distances.push_back(distance);
        while self.distances.len() > lag.delay.into() {
            self.lagged_distance +=
                lag.get_rate() * (self.distances.pop_front().unwrap_or(distance) - self.lagged_distance);
        }
        // The lag starts from a guess, which has faded after twice its length.
        if let Some(margin) = margin.filter(|_| self.step_count >= 2 * lag.count_steps()) {
            let excess = limit.usual_clearance + self.lagged_distance - margin / limit.gain.abs();
            self.correction += RISE_RATE * (excess - self.correction).clamp(0.0, f32::MAX.sqrt());
        }
    }
}

impl SafetyFilter {
    /// Takes the row that begins a step: its `observation`, each of the task's `constraints` (NaN if unknown), and the
    /// `actions` that were in force since the previous step. After a gap, `actions` must be NaN.
    pub fn observe_step(
        &mut self,
        critic: &ConstraintCritic,
        observation: &[f32],
        constraints: &[f32],
        actions: &[f32],
    ) {
        let get_key = |limit: &Limit| (limit.action_index, limit.constraint_index);
        if !self.observers.iter().map(|observer| observer.key).eq(critic.limits.iter().map(get_key)) {
            let find_observer = |limit: &Limit| {
                let observer = self.observers.iter().find(|observer| observer.key == get_key(limit));
                observer.cloned().unwrap_or_else(|| Observer { key: get_key(limit), ..Observer::default() })
            };
            self.observers = critic.limits.iter().map(find_observer).collect();
        }
        for (observer, limit) in self.observers.iter_mut().zip(&critic.limits) {
            let margin = match &limit.margin {
                Some(formula) => Some(formula.compute_value(observation)),
                None => limit
                    .constraint_index
                    .and_then(|index| constraints.get(index))
                    .map(|&value| limit.bound.compute_margin(value)),
            };
            let action = Some(actions[limit.action_index]).filter(|action| action.is_finite());
            observer.observe_step(limit, observation, margin.filter(|margin| margin.is_finite()), action);
        }
    }

    /// Returns the strictest limit of an action on `side`.
    ///
    /// `get_distrust(constraint_index, side)` is the part of the distance from that bound which may be a sensor's error.
    /// `constraint_bounds` are each constraint's current minimum and maximum, which may be stricter than the critic's.
    pub fn find_limit(
        &self,
        critic: &ConstraintCritic,
        observation: &[f32],
        (action_index, side): (usize, Side),
        own_action: f32,
        constraint_bounds: &[(f32, f32)],
        get_distrust: impl Fn(usize, Side) -> f32,
    ) -> Option<ActionLimit> {
        let sign = -side.get_sign();
        let compute_limit = |(index, limit): (usize, &Limit)| {
            let unusable_margin = limit.constraint_index.map_or(0.0, |index| {
                let ((min, max), side) = (constraint_bounds[index], Side::from_gain(limit.bound.get_sign()));
                let tightening = limit.bound.compute_margin([min, max][side as usize]).max(0.0);
                tightening + limit.bound.convert_distance(get_distrust(index, side))
            });
            let distrust = unusable_margin * (1.0 + limit.get_loop_gain()) / limit.gain.abs();
            let correction = self.observers.get(index).map_or(0.0, |observer| observer.correction);
            let mut value = sign * limit.compute_value(observation);
            // Only a declared constraint overrules the own controller.
            if limit.constraint_index.is_none() {
                value = value.min(sign * own_action);
            }
            // Live readings may be wrong, so they withdraw advice at most, and never move an action beyond the own one.
            let value = value.max((value + correction + distrust).min(sign * own_action));
            ActionLimit { value: sign * value, constraint_index: limit.constraint_index }
        };
        let limits = critic
            .limits
            .iter()
            .enumerate()
            .filter(|(_, limit)| (limit.action_index, limit.get_side()) == (action_index, side));
        limits.map(compute_limit).max_by(|left, right| (sign * left.value).total_cmp(&(sign * right.value)))
    }
}
