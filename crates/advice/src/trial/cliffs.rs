//! Constraints that the task does not declare, learned from repeated losses at the extreme of one observation.

use serde::{Deserialize, Serialize};

use super::{Design, Sample, partition_observations};
use crate::regression::{compute_mean, compute_quantile};

/// A suspect's value is beyond this quantile of the window's values.
const EXTREME_LEVEL: f64 = 0.02;
/// Two losses confirm a cliff if their values differ by less than this fraction of their distance from the usual value.
const REPEAT_TOLERANCE: f64 = 0.15;
const LIFETIME_BLOCK_COUNT: i64 = 72;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Cliffs {
    suspected: Vec<Cliff>,
    confirmed: Vec<Cliff>,
}

/// A lower bound on an observation times `sign`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Cliff {
    observation_index: usize,
    sign: f32,
    bound: f32,
    microseconds: i64,
}

impl Cliff {
    fn has_same_side(&self, other: &Self) -> bool {
        (self.observation_index, self.sign) == (other.observation_index, other.sign)
    }
}

impl Cliffs {
    /// Sets the margins that follow those of the task's constraints.
    pub fn update_margins(&self, design: &Design, sample: &mut Sample) {
        sample.margins.truncate(2 * design.constraint_bounds.len());
        sample.margins.extend(self.list_margins(&sample.observation));
    }

    pub fn list_margins(&self, observation: &[f32]) -> impl Iterator<Item = f32> {
        self.confirmed.iter().map(|cliff| cliff.sign * observation[cliff.observation_index] - cliff.bound)
    }

    /// Forgets old cliffs, since a false alarm can create one. Returns whether a confirmed one expired.
    pub fn remove_expired(&mut self, design: &Design, microseconds: i64) -> bool {
        let count = self.confirmed.len();
        for cliffs in [&mut self.suspected, &mut self.confirmed] {
            cliffs.retain(|cliff| {
                design.schedule.find_block_index(microseconds - cliff.microseconds) < LIFETIME_BLOCK_COUNT
            });
        }
        self.confirmed.len() < count
    }

    /// Returns whether the loss that led to `sample` confirms or moves a cliff.
    pub fn record_loss(&mut self, design: &Design, window: &[Sample], sample: &Sample) -> bool {
        // Extreme weather makes many observations extreme, and the prediction of the reward unreliable.
        let (disturbance_indices, controlled_indices) = partition_observations(&design.observations);
        let is_ordinary = |index: usize| {
            let rank = compute_mean(
                window.iter().map(|earlier| (earlier.observation[index] < sample.observation[index]).into()),
            );
            (0.5 * EXTREME_LEVEL..1.0 - 0.5 * EXTREME_LEVEL).contains(&rank)
        };
        if !disturbance_indices.into_iter().all(is_ordinary) {
            return false;
        }
        let mut is_changed = false;

        for (observation_index, sign) in controlled_indices.into_iter().flat_map(|index| [(index, 1.0), (index, -1.0)])
        {
            let get_value = |sample: &Sample| f64::from(sign * sample.observation[observation_index]);
            let own_values = window.iter().filter(|earlier| !earlier.is_policy_block).map(get_value);
            let value = get_value(sample);
            let is_extreme = value <= compute_quantile(window.iter().map(get_value), EXTREME_LEVEL)
                && value < compute_quantile(own_values.clone(), EXTREME_LEVEL);
            if is_extreme {
                let cliff = Cliff { observation_index, sign, bound: value as f32, microseconds: sample.microseconds };
                let tolerance = REPEAT_TOLERANCE * (compute_quantile(own_values, 0.5) - value);
                let earlier = self.suspected.extract_if(.., |earlier| earlier.has_same_side(&cliff)).next();
                if let Some(earlier) = earlier.filter(|earlier| (f64::from(earlier.bound) - value).abs() < tolerance) {
                    self.confirmed.retain(|confirmed| !confirmed.has_same_side(&cliff));
                    // A loss is detected only some way past the edge.
                    self.confirmed
                        .push(Cliff { bound: cliff.bound.max(earlier.bound) + tolerance as f32 / 3.0, ..cliff });
                    is_changed = true;
                }
                self.suspected.push(cliff);
            }
        }
        is_changed
    }
}
