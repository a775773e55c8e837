//! Features that explain most of the reward's variance without taking credit for a lasting change of the actions:
//! functions of the disturbances, and the changes of the controlled observations, which stand for stored energy.

use crate::regression::{compute_mean, compute_quantile};
use crate::trial::{ObservationScale, partition_observations};

/// Costs have kinks in the dominant disturbance, such as the load at which a peak boiler starts.
/// These are the numbers of knots for it, for interactions with it, and for the other disturbances.
const DETAILED_KNOT_COUNTS: [usize; 3] = [16, 4, 5];
const COARSE_KNOT_COUNTS: [usize; 3] = [4, 1, 2];

/// Triangular basis functions on the quantiles of one observation.
#[derive(Clone)]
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

    /// Maps the range of the knots to [-1, 1].
    fn normalize_value(&self, observation: &[f32]) -> f64 {
        let (min, max) = (self.knots[0], self.knots[self.knots.len() - 1]);
        if min < max { (2.0 * f64::from(observation[self.observation_index]) - min - max) / (max - min) } else { 0.0 }
    }
}

#[derive(Clone)]
pub(crate) struct Covariates {
    /// A fine and a coarse spline of the disturbance that is most correlated with the reward.
    dominant: Option<[Spline; 2]>,
    others: Vec<Spline>,
    controlled_indices: Vec<usize>,
}

impl Covariates {
    /// `rows` are observations with their rewards, and there must be at least one. `is_detailed` gives about five times
    /// as many features.
    pub fn new(rows: &[(&[f32], f64)], observations: &[ObservationScale], is_detailed: bool) -> Self {
        let (disturbance_indices, controlled_indices) = partition_observations(observations);
        let compute_correlation = |index: usize| {
            let mean = compute_mean(rows.iter().map(|row| row.0[index].into()));
            let pairs = rows.iter().map(|row| (f64::from(row.0[index]) - mean, row.1));
            let variance = compute_mean(pairs.clone().map(|(value, _)| value * value));
            compute_mean(pairs.map(|(value, reward)| value * reward)).abs() / variance.sqrt().max(f64::MIN_POSITIVE)
        };
        let correlations = disturbance_indices.iter().map(|&index| (index, compute_correlation(index)));
        let dominant = correlations.max_by(|left, right| left.1.total_cmp(&right.1)).map(|(index, _)| index);
        let [dominant_count, interaction_count, other_count] =
            if is_detailed { DETAILED_KNOT_COUNTS } else { COARSE_KNOT_COUNTS };
        let others = disturbance_indices.iter().filter(|&&index| Some(index) != dominant);
        Self {
            dominant: dominant.map(|index| {
                [dominant_count, interaction_count].map(|count| Spline::from_quantiles(rows, index, count))
            }),
            others: others.map(|&index| Spline::from_quantiles(rows, index, other_count)).collect(),
            controlled_indices,
        }
    }

    pub fn append_features(&self, observation: &[f32], next_observation: &[f32], features: &mut Vec<f64>) {
        self.append_disturbance_features(observation, features);
        for &index in &self.controlled_indices {
            self.append_interactions(observation, (next_observation[index] - observation[index]).into(), features);
        }
    }

    pub fn append_disturbance_features(&self, observation: &[f32], features: &mut Vec<f64>) {
        features.push(1.0);
        if let Some([fine, _]) = &self.dominant {
            fine.append_basis(observation, 1.0, features);
        }
        for spline in self.others.iter().filter(|spline| spline.knots.len() > 1) {
            if spline.knots.len() > 2 {
                spline.append_basis(observation, 1.0, features);
            }
            self.append_interactions(observation, spline.normalize_value(observation), features);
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
