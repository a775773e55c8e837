//! The offsets that a trial adds to the site policy: a mean of piecewise linear functions of the disturbances.
//!
//! Only the knots near measured states move, so what a plant learns in summer applies at a reduced size in winter.

use serde::{Deserialize, Serialize};

use super::{Design, ObservationScale};

const KNOT_COUNT: usize = 5;

/// Knot indices with weights that sum to 1.
pub(super) type KnotWeights = Vec<(usize, f64)>;

/// `[action][knot]`, in the task's units.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Offsets(pub Vec<Vec<f64>>);

impl Offsets {
    pub fn new(design: &Design) -> Self {
        Self(vec![vec![0.0; KNOT_COUNT * design.observations.len()]; design.amplitudes.len()])
    }

    pub fn compute_offset(&self, action: usize, weights: &KnotWeights) -> f64 {
        weights.iter().map(|&(knot, weight)| weight * self.0[action][knot]).sum()
    }

    /// Gives each knot without `support` the offset of the nearest one with it, times `factor`.
    pub fn extrapolate_knots(&mut self, action: usize, support: &[f64], factor: f64) {
        for (offsets, support) in self.0[action].chunks_exact_mut(KNOT_COUNT).zip(support.chunks_exact(KNOT_COUNT)) {
            let (known, unknown): (Vec<_>, Vec<_>) = (0..KNOT_COUNT).partition(|&knot| support[knot] >= 1.0);
            for knot in unknown {
                if let Some(&nearest) = known.iter().min_by_key(|known| known.abs_diff(knot)) {
                    offsets[knot] = factor * offsets[nearest];
                }
            }
        }
    }

    /// Adds `change` to the mean offset over the states that `weights` describes.
    pub fn shift_offset(&mut self, action: usize, weights: &KnotWeights, change: f64) {
        let squared_norm: f64 = weights.iter().map(|(_, weight)| weight * weight).sum();
        for &(knot, weight) in weights {
            self.0[action][knot] += change * weight / squared_norm;
        }
    }
}

pub(super) fn compute_knot_weights(scales: &[ObservationScale], observation: &[f32]) -> KnotWeights {
    let mut weights = Vec::new();
    for (index, scale) in scales.iter().enumerate() {
        if scale.is_disturbance && scale.is_varying() {
            let fraction = f64::from((observation[index] - scale.min) / (scale.max - scale.min)).clamp(0.0, 1.0);
            let position = fraction * (KNOT_COUNT - 1) as f64;
            let lower_knot = (position as usize).min(KNOT_COUNT - 2);
            let (knot, upper_weight) = (index * KNOT_COUNT + lower_knot, position - lower_knot as f64);
            weights.extend([(knot, 1.0 - upper_weight), (knot + 1, upper_weight)]);
        }
    }
    let disturbance_count = (weights.len() / 2) as f64;
    weights.iter_mut().for_each(|(_, weight)| *weight /= disturbance_count);
    if weights.is_empty() { vec![(0, 1.0)] } else { weights }
}
