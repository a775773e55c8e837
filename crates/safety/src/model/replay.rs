//! Runs a site policy in closed loop on logged periods, with the sensors responding as the effects predict.

use std::ops::Range;

use pessimist_nn::Matrix;

use super::clusters::CLUSTER_COUNT;
use super::effects::Effects;
use super::sample::Sample;
use crate::SitePolicy;
use crate::region::TrustRegion;
use crate::statistics::{add_scaled, multiply_matrices, select_rows};

const MAX_WINDOW_COUNT: usize = 96;
const WINDOW_HORIZON_COUNT: f32 = 3.5;
/// The first part of each window is not scored, so that emptying a store does not count as a gain.
const WARMUP_FRACTION: f32 = 0.2;

pub struct Replay {
    windows: Vec<Range<usize>>,
    /// The logged observations minus the effects of the logged offsets.
    observations: Matrix,
    functions: Matrix,
    limits: Vec<(f32, f32)>,
    /// The rate at which a sensor approaches a response that only other plants have measured.
    response_rate: f32,
}

/// Means over the scored steps of a replay.
pub struct Trajectory {
    pub features: Vec<f32>,
    /// Membership times offset, `[clusters, actions]`.
    pub offsets: Matrix,
    /// The same for the part of each offset that is beyond the logged ones.
    pub extrapolations: Matrix,
}

impl Replay {
    /// `outcomes` are those of [`Effects::estimate_baseline_outcomes`].
    pub fn new(sample: &Sample, outcomes: &Matrix, effects: &Effects) -> Self {
        let length = (WINDOW_HORIZON_COUNT * sample.horizon) as usize;
        let split_rows = |rows: Range<usize>| {
            let count = (rows.len() / length).max(1);
            let find_start = move |index| rows.start + index * rows.len() / count;
            (0..count).map(move |index| find_start(index)..find_start(index + 1))
        };
        let candidates: Vec<_> =
            sample.log.segments.iter().flat_map(|segment| split_rows(segment.get_rows())).collect();
        let count = candidates.len().min(MAX_WINDOW_COUNT);
        let (mut rows, mut windows) = (Vec::new(), Vec::new());
        for index in 0..count {
            let start = rows.len();
            rows.extend(candidates[(2 * index + 1) * candidates.len() / (2 * count)].clone());
            windows.push(start..rows.len());
        }
        let functions = effects.basis.evaluate_functions(&select_rows(&sample.states, &rows));
        let observations = Matrix::from_fn(rows.len(), sample.means.len(), |index, column| {
            let row = rows[index];
            match sample.controlled.contains(&column) && sample.log.find_segment(row).start_row < row {
                true => outcomes[(row - 1, 1 + column)],
                false => sample.log.get_observation(row)[column],
            }
        });
        let limits = sample.task.observations.iter().map(|variable| (variable.min, variable.max)).collect();
        Self { windows, observations, functions, limits, response_rate: (1.0 + sample.horizon / 16.0).recip() }
    }

    pub fn run_policy(&self, policy: &SitePolicy, effects: &Effects, region: &TrustRegion) -> Trajectory {
        let (window_count, action_count) = (self.windows.len(), effects.filters.len());
        let mut features = Matrix::create_zeros(window_count, effects.coefficients.get_row_count());
        let mut held_offsets = Matrix::create_zeros(window_count, action_count);
        let table = Matrix::create_zeros(CLUSTER_COUNT, action_count);
        let mut trajectory = Trajectory {
            features: vec![0.0; features.get_column_count()],
            offsets: table.clone(),
            extrapolations: table,
        };
        let list_scored_steps = |window: &Range<usize>| (WARMUP_FRACTION * window.len() as f32) as usize..window.len();
        let weight = (self.windows.iter().map(|window| list_scored_steps(window).len()).sum::<usize>() as f32).recip();
        for step in 0..self.windows.iter().map(Range::len).max().unwrap_or(0) {
            let rows: Vec<usize> =
                self.windows.iter().map(|window| (window.start + step).min(window.end - 1)).collect();
            let own_shifts = multiply_matrices(&features, &effects.coefficients);
            let fleet_shifts = multiply_matrices(&held_offsets, &region.fleet_responses);
            let observations = Matrix::from_fn(window_count, self.limits.len(), |index, column| {
                let shift = own_shifts[(index, 1 + column)] + fleet_shifts[(index, column)];
                (self.observations[(rows[index], column)] + shift).clamp(self.limits[column].0, self.limits[column].1)
            });
            let (assessment, memberships) = policy.assess_with_memberships(&observations);
            for (index, window) in self.windows.iter().enumerate().filter(|(_, window)| step < window.len()) {
                let mut offsets = vec![0.0; action_count];
                if assessment.unfamiliar_observations[index].is_none() && assessment.is_feasible[index] {
                    add_scaled(&mut offsets, 1.0, assessment.action.get_row(index));
                    add_scaled(&mut offsets, -1.0, assessment.baseline.get_row(index));
                }
                effects.update_features(
                    features.get_row_mut(index),
                    self.functions.get_row(rows[index]),
                    &offsets,
                    false,
                );
                for (held, offset) in held_offsets.get_row_mut(index).iter_mut().zip(&offsets) {
                    *held += self.response_rate * (offset - *held);
                }
                if list_scored_steps(window).contains(&step) {
                    add_scaled(&mut trajectory.features, weight, features.get_row(index));
                    trajectory.add_offsets(weight, memberships.get_row(index), &offsets, region);
                }
            }
        }
        trajectory
    }
}

impl Trajectory {
    fn add_offsets(&mut self, weight: f32, memberships: &[f32], offsets: &[f32], region: &TrustRegion) {
        for (cluster, membership) in memberships.iter().enumerate().filter(|(_, membership)| **membership > 1e-4) {
            for (action, offset) in offsets.iter().enumerate() {
                let cell = (cluster, action);
                let supported = offset.max(-region.support[0][cell]).min(region.support[1][cell]);
                self.offsets[cell] += weight * membership * offset;
                self.extrapolations[cell] += weight * membership * (offset - supported);
            }
        }
    }
}
