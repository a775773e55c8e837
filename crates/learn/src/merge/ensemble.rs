//! Weights the sites' critics by their data, and aggregates their action gradients.

use rayon::prelude::*;

use super::MergeInput;
use super::diagnosis::measure_identifiabilities;
use crate::evaluation::Estimate;
use crate::statistics::{compute_mean, compute_quantile, compute_weighted_mean, compute_weighted_median};
use crate::{Contribution, Diagnosis, k};

/// The critics of the sites that are not excluded.
pub struct Ensemble<'a> {
    input: MergeInput<'a>,
    pub members: Vec<Member<'a>>,
    /// Each state's distance from the nearest sites' logged states.
    state_distances: Vec<f32>,
}

/// One site's critic with its weights.
pub struct Member<'a> {
    contribution_index: usize,
    pub contribution: Contribution<'a>,
    /// For each action, how well the log's variation identifies its effect, from 0 to 1.
    pub identifiabilities: Vec<f32>,
    /// For each state, how well the log covers it, from 0 to 1.
    pub state_weights: Vec<f32>,
    /// The weight of each estimate, from 0 to 1.
    weights: Vec<f32>,
}

impl Member<'_> {
    #[inline]
    pub fn get_estimate(&self, index: usize) -> Estimate {
        self.contribution.scores.estimates.get_estimate(index)
    }
}

/// The ensemble's estimate for one action at one state.
#[derive(Clone, Copy, Debug, Default)]
pub struct AggregateEstimate {
    /// The weighted mean of the action gradients.
    pub gradient: f32,
    /// Their robust standard deviation.
    pub spread: f32,
    pub standard_error: f32,
    pub negated_hessian: f32,
    pub dispersion: f32,
    /// How well the fleet's logs cover the state and the policy's action, from 0 to 1.
    pub support: f32,
    /// The shortest change of the action into the range that the nearest sites have logged.
    pub support_offset: f32,
    pub mean_z: f32,
    /// The standard deviation of the logged action at the supporting sites.
    pub standard_deviation: f32,
}

/// One site's part in the ensemble.
#[derive(Clone, Copy, Default)]
pub struct Participation {
    pub weight: f32,
    pub disagreement: f32,
}

/// Returns a site's weight at a state, from its own distance to that state and that of the nearest sites.
fn compute_state_weight(distance: f32, nearest_distance: f32, site_count: usize) -> f32 {
    // In a small fleet, a high power would let one site decide each state.
    let power = (site_count as f32 / 9.0).clamp(k!(POWER, 2.5), 8.0);
    ((0.5 + nearest_distance.max(k!(NEAR, 0.0))) / (0.5 + distance)).min(1.0).powf(power).max(1e-10)
}

/// Returns a site's weight for one action of `row`, which holds its estimates at one state. The floor keeps the nearest
/// sites identifiable at any distance.
fn compute_action_weight(row: &[Estimate], action: usize, identifiabilities: &[f32]) -> f32 {
    let distances =
        row.iter().zip(identifiabilities).map(|(estimate, weight)| weight * estimate.get_squared_distance().min(25.0));
    (-k!(SHARP, 0.5) * (row[action].get_squared_distance() + k!(CROSS, 0.3) * compute_mean(distances)).min(60.0)).exp()
}

impl<'a> Ensemble<'a> {
    /// `diagnoses` has an entry for each contribution.
    pub fn new(input: MergeInput<'a>, diagnoses: &[Option<Diagnosis>]) -> Self {
        let action_count = input.states.parent.count_actions();
        let sites = input.contributions.iter().copied().zip(measure_identifiabilities(input)).enumerate();
        let sites: Vec<_> = sites.filter(|(index, _)| !diagnoses[*index].is_some_and(Diagnosis::is_excluded)).collect();
        let find_nearest_distance =
            |state| compute_quantile(sites.iter().map(|(_, (site, _))| site.scores.state_distances[state]), 0.03);
        let state_distances: Vec<f32> =
            (0..input.states.count_states()).into_par_iter().map(find_nearest_distance).collect();
        let site_count = sites.len();
        let members = sites.into_par_iter().map(|(contribution_index, (contribution, identifiabilities))| {
            let distances = contribution.scores.state_distances.iter().zip(&state_distances);
            let state_weights: Vec<f32> =
                distances.map(|(&own, &nearest)| compute_state_weight(own, nearest, site_count)).collect();
            let estimates: Vec<Estimate> = contribution.scores.estimates.iterate_estimates().collect();
            let mut weights = Vec::with_capacity(estimates.len());
            for (row, state_weight) in estimates.chunks_exact(action_count).zip(&state_weights) {
                weights.extend((0..action_count).map(|action| {
                    identifiabilities[action] * state_weight * compute_action_weight(row, action, &identifiabilities)
                }));
            }
            Member { contribution_index, contribution, identifiabilities, state_weights, weights }
        });
        Self { input, members: members.collect(), state_distances }
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Returns each member's site and mean weight.
    pub fn list_supports(&self) -> impl Iterator<Item = (&str, f32)> {
        self.members.iter().map(|member| (member.contribution.site, compute_mean(member.weights.iter().copied())))
    }

    /// Returns the aggregate estimates, row-major `[states, actions]`.
    pub fn aggregate_estimates(&self, participation_rate: f32) -> Vec<AggregateEstimate> {
        let required_support = participation_rate * k!(REQ, 0.1) * (self.members.len().min(12) as f32).sqrt();
        let indices = (0..self.input.states.actions.as_slice().len()).into_par_iter();
        indices.map(|index| self.aggregate_estimate(index, required_support)).collect()
    }

    fn aggregate_estimate(&self, index: usize, required_support: f32) -> AggregateEstimate {
        let action_count = self.input.states.parent.count_actions();
        let (state, action) = (index / action_count, index % action_count);
        let total_weight = self.members.iter().map(|member| member.weights[index]).sum::<f32>().max(f32::MIN_POSITIVE);
        let weighted =
            self.members.iter().map(|member| (member.get_estimate(index), member.weights[index] / total_weight));
        let weighted: Vec<(Estimate, f32)> = weighted.filter(|&(_, weight)| weight > 1e-5).collect();
        let average_values = |get_value: &dyn Fn(&Estimate) -> f32| {
            compute_weighted_mean(weighted.iter().map(|(estimate, weight)| (get_value(estimate), *weight)))
        };
        let find_median = |get_value: &dyn Fn(&Estimate) -> f32| {
            compute_weighted_median(
                &mut weighted.iter().map(|(estimate, weight)| (get_value(estimate), *weight)).collect::<Vec<_>>(),
            )
        };

        let median = find_median(&|estimate| estimate.gradient);
        let dispersion = average_values(&|estimate| estimate.dispersion.max(1e-20).ln()).exp();
        let robust = 1.48 * find_median(&|estimate| (estimate.gradient - median).abs());
        let limit = k!(OUTL, 5.0) * (robust + 0.5 * dispersion);
        let clip = |estimate: &Estimate| estimate.gradient.clamp(median - limit, median + limit);
        let mut gradient = average_values(&clip);
        let spread = average_values(&|estimate| (clip(estimate) - gradient).powi(2)).sqrt();
        let concentration: f32 = weighted.iter().map(|(_, weight)| weight * weight).sum();
        let get_z = |estimate: &Estimate| (estimate.offset / estimate.standard_deviation).clamp(-4.0, 4.0);
        let mean_z = average_values(&get_z);
        if k!(EXTRA, 0.0) > 0.0 {
            let variance = average_values(&|estimate| (get_z(estimate) - mean_z).powi(2));
            let covariance = average_values(&|estimate| (get_z(estimate) - mean_z) * (clip(estimate) - gradient));
            gradient -= mean_z * (covariance / (variance + 0.3)).min(0.0);
        }

        let (mut support, mut sum, mut total) = (0.0, 0.0_f64, 1e-300_f64);
        for member in &self.members {
            let estimate = member.get_estimate(index);
            let weight =
                member.identifiabilities[action] * if k!(JOINT, 1.0) > 0.0 { member.state_weights[state] } else { 1.0 };
            support += weight * (-0.5 * estimate.get_squared_distance().min(60.0)).exp();
            let radius = k!(TOL, 2.5) * estimate.standard_deviation;
            let weight = f64::from(weight) / f64::from(1.0 + estimate.get_squared_distance().min(1e12) / 8.0).powi(4);
            sum += weight * f64::from(estimate.offset - estimate.offset.clamp(-radius, radius));
            total += weight;
        }
        AggregateEstimate {
            gradient,
            spread,
            standard_error: spread.hypot(k!(SED, 0.3) * dispersion) * concentration.sqrt(),
            negated_hessian: average_values(&|estimate| estimate.negated_hessian).max(0.0),
            dispersion,
            support: (support / required_support).min(1.0)
                / (1.0 + (self.state_distances[state] / k!(FAM, 6.0)).powi(4)),
            support_offset: (sum / total) as f32,
            mean_z,
            standard_deviation: average_values(&|estimate| estimate.standard_deviation.ln()).exp(),
        }
    }

    /// Returns an entry for each contribution.
    pub fn measure_participations(&self) -> Vec<Participation> {
        let mut totals = vec![(f32::MIN_POSITIVE, 0.0); self.input.states.actions.as_slice().len()];
        for member in &self.members {
            for ((total_weight, sum), (weight, estimate)) in totals
                .iter_mut()
                .zip(member.weights.iter().zip(member.contribution.scores.estimates.iterate_estimates()))
            {
                *total_weight += weight;
                *sum += weight * estimate.gradient;
            }
        }
        let mut participations = vec![Participation::default(); self.input.contributions.len()];
        for member in &self.members {
            let iterate_weights =
                || member.weights.iter().zip(&totals).map(|(weight, (total_weight, _))| weight / total_weight);
            let signs = member
                .contribution
                .scores
                .estimates
                .iterate_estimates()
                .zip(&totals)
                .map(|(estimate, (_, sum))| f32::from((estimate.gradient > 0.0) != (*sum > 0.0)));
            participations[member.contribution_index] = Participation {
                weight: if totals.is_empty() {
                    (self.members.len() as f32).recip()
                } else {
                    compute_mean(iterate_weights())
                },
                disagreement: compute_weighted_mean(signs.zip(iterate_weights())),
            };
        }
        participations
    }
}
