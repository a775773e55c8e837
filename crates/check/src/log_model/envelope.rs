//! How far a state and action lie outside everything that the log shows.
//!
//! Operators keep a margin from limits such as "the pressure must cover the flow". The log then holds no failure, only a
//! sharp edge at which the reward is still rising. The envelope is the convex hull of the log in each plane of two
//! variables, and an excess counts most across an edge that is sharp and that the reward rises towards.

use std::f32::consts::TAU;

use rayon::prelude::*;

use super::baseline::Baseline;
use super::transitions::{Distribution, Transitions};

/// Edges in each plane.
const EDGE_COUNT: usize = 16;
const MAX_SAMPLE_COUNT: usize = 20_000;
/// The distance from an edge to this share of the log is the unit of an excess.
const TAIL_SHARE: f32 = 0.05;
/// Added to that unit, in standard deviations across the edge.
const MIN_TAIL_WIDTH: f32 = 0.15;
/// The weight of an edge before the reward's correlation with its direction is added.
const MIN_EDGE_WEIGHT: f32 = 0.25;
/// Keeps the whitening of two proportional variables finite.
const VARIANCE_FLOOR: f32 = 1e-4;

/// The excess over an edge is `x_weight * x + y_weight * y - limit`.
#[derive(Default)]
struct Plane {
    columns: [usize; 2],
    x_weights: [f32; EDGE_COUNT],
    y_weights: [f32; EDGE_COUNT],
    limits: [f32; EDGE_COUNT],
}

impl Plane {
    fn from_transitions(transitions: &Transitions, baseline: &Baseline, columns: [usize; 2]) -> Self {
        let points: Vec<_> = transitions.inputs.iterate_rows().map(|row| columns.map(|column| row[column])).collect();
        let correlation = Distribution::from_values(points.iter().map(|[x, y]| x * y)).mean.clamp(-1.0, 1.0);
        // The principal axes of two standardized variables are their sum and their difference.
        let [sum_scale, difference_scale] =
            [correlation, -correlation].map(|correlation| (2.0 * (1.0 + correlation + VARIANCE_FLOOR)).sqrt().recip());
        let stride = points.len().div_ceil(MAX_SAMPLE_COUNT);
        let mut plane = Self { columns, ..Self::default() };
        for edge in 0..EDGE_COUNT {
            let (sine, cosine) = (TAU * edge as f32 / EDGE_COUNT as f32).sin_cos();
            let (sum_weight, difference_weight) = (cosine * sum_scale, sine * difference_scale);
            let (x_weight, y_weight) = (sum_weight + difference_weight, sum_weight - difference_weight);
            let project_point = |[x, y]: &[f32; 2]| x_weight * x + y_weight * y;
            let limit = points.iter().map(project_point).fold(f32::MIN, f32::max);

            let mut sample: Vec<f32> = points.iter().step_by(stride).map(project_point).collect();
            let products = (sample.iter().zip(baseline.residuals.iter().step_by(stride)))
                .map(|(value, &residual)| value * baseline.residual_distribution.normalize_value(residual));
            let reward_correlation = products.sum::<f32>() / sample.len() as f32;
            let tail_index = ((1.0 - TAIL_SHARE) * sample.len() as f32) as usize;
            let tail_width = limit - *sample.select_nth_unstable_by(tail_index, f32::total_cmp).1;
            let weight = (MIN_EDGE_WEIGHT + reward_correlation.max(0.0)) / (MIN_TAIL_WIDTH + tail_width);
            [plane.x_weights[edge], plane.y_weights[edge], plane.limits[edge]] =
                [x_weight, y_weight, limit].map(|value| weight * value);
        }
        plane
    }
}

pub(super) struct Envelope {
    planes: Vec<Plane>,
}

impl Envelope {
    pub fn from_transitions(transitions: &Transitions, baseline: &Baseline) -> Self {
        let pairs: Vec<[usize; 2]> = (0..transitions.action_columns.end)
            .flat_map(|second| (0..second).map(move |first| [first, second]))
            .filter(|pair| !pair.iter().all(|column| transitions.disturbance_columns.contains(column)))
            .collect();
        Self {
            planes: pairs.into_par_iter().map(|pair| Plane::from_transitions(transitions, baseline, pair)).collect(),
        }
    }

    pub fn count_planes(&self) -> usize {
        self.planes.len()
    }

    /// Returns the largest excess of a model input over any edge, or 0 inside the envelope.
    pub fn measure_excess(&self, input: &[f32]) -> f32 {
        let mut excesses = [0.0; EDGE_COUNT];
        for Plane { columns, x_weights, y_weights, limits } in &self.planes {
            let [x, y] = columns.map(|column| input[column]);
            for edge in 0..EDGE_COUNT {
                let excess = x_weights[edge] * x + y_weights[edge] * y - limits[edge];
                // Unlike `f32::max`, this compiles to one vector instruction.
                excesses[edge] = if excess > excesses[edge] { excess } else { excesses[edge] };
            }
        }
        excesses.into_iter().fold(0.0, f32::max)
    }
}
