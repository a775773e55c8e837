//! Compares plants by their site constants, such as design temperatures.

use pessimist_nn::Matrix;
use rayon::prelude::*;

use crate::normalization::is_input_ignored;
use crate::upload::LogStatistics;
use crate::{EvaluationStates, GlobalModel};

/// The weight of a site constant's squared difference in a state distance, per unit of its squared rank correlation.
const DESIGN_DISTANCE_FACTOR: f32 = 8.0;
/// The squared rank correlation that counts as chance, multiplied by the number of sites.
const CHANCE_CORRELATION_FACTOR: f32 = 5.0;
/// The most sites in a rank correlation, which bounds its time in a large fleet.
const MAX_SITE_COUNT: usize = 256;

/// The index and the weight of each site constant.
pub struct DesignMetric(Vec<(usize, f32)>);

impl DesignMetric {
    /// Weights a constant by how closely the upper end of an action of `sites` follows it, where designs differ most.
    pub fn new(sites: &[&LogStatistics], model: &GlobalModel) -> Self {
        let measure_correlation = |column: usize, action: usize| {
            let get_pair = |site: &&LogStatistics| {
                let size = model.header.size_scaling.get_factor(&site.profile, column);
                let moments = &site.moments.action;
                Some([site.get_constant(column)? / size, moments.mean[action] + 2.0 * moments.scale[action]])
            };
            let pairs: Vec<[f32; 2]> = sites.iter().filter_map(get_pair).take(MAX_SITE_COUNT).collect();
            compute_rank_correlation(&pairs).powi(2) - CHANCE_CORRELATION_FACTOR / pairs.len() as f32
        };
        let measure_weight = |&column: &usize| {
            let correlations = (0..model.count_actions()).map(|action| measure_correlation(column, action));
            (column, DESIGN_DISTANCE_FACTOR * correlations.fold(0.0, f32::max))
        };
        Self(model.get_site_constants().par_iter().map(measure_weight).collect())
    }

    /// Returns the policy's inputs with 0 for each constant that has no weight, which could only identify a plant. The
    /// policy's parameters for it then stay 0. A constant that a trained policy already reads is kept.
    pub fn hide_irrelevant_constants(&self, states: &EvaluationStates) -> Matrix {
        let (mut inputs, model) = (states.inputs.clone(), &states.parent);
        for &(column, weight) in &self.0 {
            if weight == 0.0 && (!model.is_trained() || is_input_ignored(&model.network, column)) {
                inputs.iterate_rows_mut().for_each(|row| row[column] = 0.0);
            }
        }
        inputs
    }

    /// Returns, for each of `state_indices`, the weighted squared distance of its constants from those of `site`.
    pub fn compare_states(&self, site: &LogStatistics, states: &EvaluationStates, state_indices: &[usize]) -> Vec<f32> {
        let fleet = states.parent.get_site_normalizations(&site.profile).observation;
        let mut distances = vec![0.0; state_indices.len()];
        for &(column, weight) in self.0.iter().filter(|(_, weight)| *weight > 0.0) {
            let Some(constant) = site.get_constant(column).map(|value| fleet.normalize_value(column, value)) else {
                continue;
            };
            for (distance, &state) in distances.iter_mut().zip(state_indices) {
                let difference = states.observations[(state, column)] - constant;
                *distance += if difference.is_nan() { 0.0 } else { weight * difference.powi(2).min(1e6) };
            }
        }
        distances
    }
}

/// Returns Spearman's coefficient, or 0 if either variable is constant.
fn compute_rank_correlation(pairs: &[[f32; 2]]) -> f32 {
    let find_rank = |own: &[f32; 2], side: usize| {
        pairs.iter().map(|other| f32::from(own[side].total_cmp(&other[side]) as i8)).sum()
    };
    let ranks: Vec<[f32; 2]> = pairs.iter().map(|own| [find_rank(own, 0), find_rank(own, 1)]).collect();
    let sum_products = |left: usize, right: usize| ranks.iter().map(|rank| rank[left] * rank[right]).sum::<f32>();
    sum_products(0, 1) / (sum_products(0, 0) * sum_products(1, 1)).sqrt().max(1.0)
}
