//! Features that explain most of the reward's variance without taking credit for a lasting change of the actions:
//! functions of the disturbances.

use std::sync::LazyLock;

use pessimist_stats::{compute_correlation, compute_quantile};
use serde::{Deserialize, Serialize};

use crate::regression::add_scaled;
use crate::trial::{ObservationScale, partition_observations};

/// The numbers of knots for the dominant disturbance, for interactions with it, and for each other disturbance. Costs
/// have kinks in the dominant one, such as the load at which a peak boiler starts.
const KNOT_COUNTS: [usize; 3] = [16, 4, 5];
/// The number of random projections of the disturbances.
const PROJECTION_COUNT: usize = 96;
/// Pseudorandom weights, mostly small, for a constant and the first disturbances. Stored coefficients depend on them.
static PROJECTIONS: LazyLock<[[f64; PROJECTION_COUNT]; 16]> = LazyLock::new(|| {
    let mut bytes = [[0; PROJECTION_COUNT]; 16];
    blake3::Hasher::new().finalize_xof().fill(bytes.as_flattened_mut());
    bytes.map(|row| row.map(|byte| 4.0 * (f64::from(byte) / 127.5 - 1.0).powi(3)))
});

/// Triangular basis functions on the quantiles of one observation.
#[derive(Clone, Serialize, Deserialize)]
struct Spline {
    observation_index: usize,
    knots: Vec<f64>,
}

impl Spline {
    fn from_quantiles(rows: &[(&[f32], f64)], observation_index: usize, knot_count: usize) -> Self {
        let values = rows.iter().map(|(observation, _)| f64::from(observation[observation_index]));
        let find_knot = |index| compute_quantile(values.clone(), index as f64 / (knot_count - 1).max(1) as f64);
        let mut knots: Vec<_> = (0..knot_count).map(find_knot).collect();
        knots.dedup();
        Self { observation_index, knots }
    }

    /// Appends the basis functions times `factor`. They sum to 1, and extrapolate linearly.
    fn append_basis(&self, observation: &[f32], factor: f64, features: &mut Vec<f64>) {
        let (value, knots) = (f64::from(observation[self.observation_index]), &self.knots);
        if knots.len() == 1 {
            return features.push(factor);
        }
        let index = knots.partition_point(|&knot| knot < value).clamp(1, knots.len() - 1) - 1;
        let fraction = (value - knots[index]) / (knots[index + 1] - knots[index]);
        let start = features.len();
        features.resize(start + knots.len(), 0.0);
        features[start + index..][..2].copy_from_slice(&[factor * (1.0 - fraction), factor * fraction]);
    }

    /// Beyond the knots, the many features no longer cancel, and have predicted 30 times the cost.
    fn limit_extrapolation(&self, observation: &mut [f32]) {
        let (min, max) = (self.knots[0], self.knots[self.knots.len() - 1]);
        let (value, margin) = (&mut observation[self.observation_index], 0.2 * (max - min));
        *value = value.clamp((min - margin) as f32, (max + margin) as f32);
    }

    /// Maps the range of the knots to [-1, 1].
    fn normalize_value(&self, observation: &[f32]) -> f64 {
        let (min, max) = (self.knots[0], self.knots[self.knots.len() - 1]);
        if min < max { (2.0 * f64::from(observation[self.observation_index]) - min - max) / (max - min) } else { 0.0 }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Covariates {
    /// A fine and a coarse spline of the disturbance that is most correlated with the reward.
    dominant: Option<[Spline; 2]>,
    others: Vec<Spline>,
}

impl Covariates {
    /// `rows` are observations with their rewards, and there must be at least one.
    pub fn new(rows: &[(&[f32], f64)], observations: &[ObservationScale]) -> Self {
        let disturbance_indices = partition_observations(observations).0;
        let rewards: Vec<_> = rows.iter().map(|row| row.1).collect();
        let correlations = disturbance_indices.iter().map(|&index| {
            let values: Vec<_> = rows.iter().map(|row| f64::from(row.0[index])).collect();
            (index, compute_correlation(&values, &rewards).abs())
        });
        let dominant = correlations.max_by(|left, right| left.1.total_cmp(&right.1)).map(|(index, _)| index);
        let [dominant_count, interaction_count, other_count] = KNOT_COUNTS;
        let others = disturbance_indices.iter().filter(|&&index| Some(index) != dominant);
        Self {
            dominant: dominant.map(|index| {
                [dominant_count, interaction_count].map(|count| Spline::from_quantiles(rows, index, count))
            }),
            others: others.map(|&index| Spline::from_quantiles(rows, index, other_count)).collect(),
        }
    }

    /// Returns the disturbance features, and sigmoids of fixed projections of all disturbances. Those describe
    /// interactions, such as that of a tank's timer with the price.
    pub fn list_extended_features(&self, observation: &[f32]) -> Vec<f64> {
        let mut observation = observation.to_vec();
        let splines = self.dominant.iter().map(|[fine, _]| fine).chain(&self.others);
        splines.clone().for_each(|spline| spline.limit_extrapolation(&mut observation));
        let (observation, mut features) = (&observation[..], Vec::with_capacity(256));
        self.append_disturbance_features(observation, &mut features);
        let values = std::iter::once(0.5).chain(splines.map(|spline| spline.normalize_value(observation)));
        let mut sums = [0.0; PROJECTION_COUNT];
        values.zip(PROJECTIONS.iter()).for_each(|(value, weights)| add_scaled(&mut sums, weights, value));
        features.extend(sums.map(|sum| sum / (1.0 + sum * sum).sqrt()));
        features
    }

    pub fn append_disturbance_features(&self, observation: &[f32], features: &mut Vec<f64>) {
        features.push(1.0);
        self.append_dominant_basis(observation, 1.0, features);
        for spline in self.others.iter().filter(|spline| spline.knots.len() > 1) {
            if spline.knots.len() > 2 {
                spline.append_basis(observation, 1.0, features);
            }
            self.append_interactions(observation, spline.normalize_value(observation), features);
        }
    }

    pub fn count_dominant_knots(&self) -> usize {
        self.dominant.as_ref().map_or(0, |[fine, _]| fine.knots.len())
    }

    pub fn append_dominant_basis(&self, observation: &[f32], factor: f64, features: &mut Vec<f64>) {
        if let Some([fine, _]) = &self.dominant {
            fine.append_basis(observation, factor, features);
        }
    }

    /// Appends features that let the coefficient of `value` vary with the dominant disturbance.
    fn append_interactions(&self, observation: &[f32], value: f64, features: &mut Vec<f64>) {
        match &self.dominant {
            Some([_, coarse]) => coarse.append_basis(observation, value, features),
            None => features.push(value),
        }
    }
}
