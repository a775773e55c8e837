//! Weights the sites' critics by their data, and aggregates their action gradients.

use rayon::prelude::*;

use super::MergeInput;
use super::diagnosis::measure_identifiabilities;
use crate::constants::*;
use crate::evaluation::Estimate;
use crate::statistics::{compute_mean, compute_quantile, compute_weighted_mean, compute_weighted_median};
use crate::upload::LogStatistics;
use crate::{Contribution, Diagnosis, GlobalModel};

/// The critics of the sites that are not excluded.
pub struct Ensemble<'a> {
    input: MergeInput<'a>,
    pub members: Vec<Member<'a>>,
    /// Whether the sites differ in size or in an observation that is constant at each of them.
    pub has_unlike_plants: bool,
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
    /// The weighted mean of the sites' action gradients.
    pub gradient: f32,
    /// The standard error of `gradient`.
    pub standard_error: f32,
    /// How well the fleet's logs cover the state and the policy's action, from 0 to 1.
    pub support: f32,
    /// The standard deviation of the sites' action gradients.
    pub(crate) spread: f32,
    pub(crate) negated_hessian: f32,
    /// The supporting sites' mean logged action minus the policy's, in standard deviations.
    pub(crate) behavior_offset: f32,
    /// The shortest change of the action into the range that the nearest sites have logged.
    pub(crate) support_offset: f32,
    /// The standard deviation of the logged action at the supporting sites.
    pub(crate) standard_deviation: f32,
}

/// One site's part in the ensemble.
#[derive(Clone, Copy, Default)]
pub struct Participation {
    pub weight: f32,
    pub disagreement: f32,
}

/// Returns a site's weight at a state, from its own distance to that state and that of the nearest sites.
fn compute_state_weight(distance: f32, nearest_distance: f32, exponent: f32) -> f32 {
    ((STATE_DISTANCE_OFFSET + nearest_distance) / (STATE_DISTANCE_OFFSET + distance)).powf(exponent).clamp(1e-10, 1.0)
}

/// Returns a site's weight for one action of `row`, which holds its estimates at one state. The floor keeps the nearest
/// sites identifiable at any distance.
fn compute_action_weight(row: &[Estimate], action: usize, identifiabilities: &[f32]) -> f32 {
    let distances =
        row.iter().zip(identifiabilities).map(|(estimate, weight)| weight * estimate.get_squared_distance().min(25.0));
    (-0.5 * (row[action].get_squared_distance() + CROSS_ACTION_WEIGHT * compute_mean(distances)).min(60.0)).exp()
}

fn are_plants_unlike(sites: Vec<&LogStatistics>, model: &GlobalModel) -> bool {
    let is_descriptive = |column: usize| {
        let mut moments = sites.iter().map(|site| &site.moments.observation);
        moments.clone().all(|site| site.scale[column] == 0.0)
            && moments.any(|site| site.mean[column] != sites[0].moments.observation.mean[column])
    };
    !model.header.size_scaling.observations.is_empty() || (0..model.count_observations()).any(is_descriptive)
}

/// Averages `(estimate, weight)` pairs whose weights sum to 1. The fleet's cost is a mean over plants, so the gradient is
/// a mean too, with outliers moved toward the median.
fn average_estimates(estimates: &[(Estimate, f32)]) -> AggregateEstimate {
    let list_values = |get_value: &dyn Fn(&Estimate) -> f32| -> Vec<(f32, f32)> {
        estimates.iter().map(|(estimate, weight)| (get_value(estimate), *weight)).collect()
    };
    let average_values = |get_value: &dyn Fn(&Estimate) -> f32| {
        compute_weighted_mean(estimates.iter().map(|(estimate, weight)| (get_value(estimate), *weight)))
    };
    let site_error = SITE_ERROR_FRACTION * average_values(&|estimate| estimate.dispersion.max(1e-20).ln()).exp();
    let median = compute_weighted_median(&mut list_values(&|estimate| estimate.gradient));
    let median_deviation = compute_weighted_median(&mut list_values(&|estimate| (estimate.gradient - median).abs()));
    // For a normal distribution, the standard deviation is 1.48 median absolute deviations.
    let limit = OUTLIER_LIMIT * (1.48 * median_deviation + site_error);
    let clip_gradient = |estimate: &Estimate| estimate.gradient.clamp(median - limit, median + limit);
    let gradient = average_values(&clip_gradient);
    let spread = average_values(&|estimate| (clip_gradient(estimate) - gradient).powi(2)).sqrt();
    AggregateEstimate {
        gradient,
        spread,
        standard_error: spread.hypot(site_error)
            * estimates.iter().map(|(_, weight)| weight * weight).sum::<f32>().sqrt(),
        negated_hessian: average_values(&|estimate| estimate.negated_hessian).max(0.0),
        behavior_offset: average_values(&|estimate| {
            (estimate.offset / estimate.standard_deviation).clamp(-SUPPORT_RADIUS, SUPPORT_RADIUS)
        }),
        standard_deviation: average_values(&|estimate| estimate.standard_deviation.ln()).exp(),
        ..AggregateEstimate::default()
    }
}

impl<'a> Ensemble<'a> {
    /// `diagnoses` has an entry for each contribution.
    pub fn new(input: MergeInput<'a>, diagnoses: &[Option<Diagnosis>]) -> Self {
        let action_count = input.states.parent.count_actions();
        let sites = input.contributions.iter().copied().zip(measure_identifiabilities(input)).enumerate();
        let sites: Vec<_> = sites.filter(|(index, _)| !diagnoses[*index].is_some_and(Diagnosis::is_excluded)).collect();
        let find_nearest_distance = |state| {
            compute_quantile(
                sites.iter().map(|(_, (site, _))| site.scores.state_distances[state]),
                NEAREST_SITE_QUANTILE,
            )
        };
        let state_distances: Vec<f32> =
            (0..input.states.count_states()).into_par_iter().map(find_nearest_distance).collect();

        let has_unlike_plants = are_plants_unlike(
            sites.iter().map(|(_, (site, _))| &site.scores.summary.statistics).collect(),
            &input.states.parent,
        );
        let members = sites.into_par_iter().map(|(contribution_index, (contribution, identifiabilities))| {
            let distances = contribution.scores.state_distances.iter().zip(&state_distances);
            let state_weights: Vec<f32> =
                distances.map(|(&own, &nearest)| compute_state_weight(own, nearest, STATE_WEIGHT_EXPONENT)).collect();
            let estimates: Vec<Estimate> = contribution.scores.estimates.iterate_estimates().collect();
            let mut weights = Vec::with_capacity(estimates.len());
            for (row, state_weight) in estimates.chunks_exact(action_count).zip(&state_weights) {
                weights.extend((0..action_count).map(|action| {
                    identifiabilities[action] * state_weight * compute_action_weight(row, action, &identifiabilities)
                }));
            }
            Member { contribution_index, contribution, identifiabilities, state_weights, weights }
        });
        Self { input, members: members.collect(), has_unlike_plants, state_distances }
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
        let required_support = participation_rate * FULL_SUPPORT_WEIGHT;
        let indices = (0..self.input.states.actions.as_slice().len()).into_par_iter();
        indices.map(|index| self.aggregate_estimate(index, required_support)).collect()
    }

    fn aggregate_estimate(&self, index: usize, required_support: f32) -> AggregateEstimate {
        let state = index / self.input.states.parent.count_actions();
        let total_weight = self.members.iter().map(|member| member.weights[index]).sum::<f32>().max(f32::MIN_POSITIVE);
        let members = self.members.iter().filter(|member| member.weights[index] > 1e-5 * total_weight);
        let estimates: Vec<_> =
            members.map(|member| (member.get_estimate(index), member.weights[index] / total_weight)).collect();
        let (support_weight, support_offset) = self.measure_support(index);
        let average = average_estimates(&estimates);
        let distance = self.state_distances[state] / MAX_STATE_DISTANCE;
        AggregateEstimate {
            standard_error: average.standard_error.hypot(EXTRAPOLATION_ERROR * distance.min(2.0) * average.gradient),
            support: (support_weight / required_support).min(1.0) / (1.0 + distance.powi(4)),
            support_offset,
            ..average
        }
    }

    /// Returns the total weight of the sites that have logged the policy's action, and the offset to the nearest ones.
    /// Among alike plants, an action that one site has logged is supported in the states that another operator leads to.
    fn measure_support(&self, index: usize) -> (f32, f32) {
        let action_count = self.input.states.parent.count_actions();
        let mut total_weight = 0.0;
        let offset = compute_weighted_mean(self.members.iter().map(|member| {
            let estimate = member.get_estimate(index);
            let state_weight = if self.has_unlike_plants { member.state_weights[index / action_count] } else { 1.0 };
            let weight = member.identifiabilities[index % action_count] * state_weight;
            total_weight += weight * (-0.5 * estimate.get_squared_distance().min(60.0)).exp();
            // The heavy-tailed kernel still tells the nearest sites when the action is far from all of them.
            let radius = SUPPORT_RADIUS * estimate.standard_deviation;
            let kernel = (1.0 + (estimate.offset / radius).powi(2).min(1e6)).powi(-4);
            (estimate.offset - estimate.offset.clamp(-radius, radius), weight * kernel)
        }));
        (total_weight, offset)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn create_estimate(gradient: f32, offset: f32) -> Estimate {
        Estimate { gradient, offset, standard_deviation: 1.0, ..Estimate::default() }
    }

    fn average_gradients(gradients: &[f32]) -> AggregateEstimate {
        let weight = (gradients.len() as f32).recip();
        average_estimates(
            &gradients.iter().map(|&gradient| (create_estimate(gradient, 0.0), weight)).collect::<Vec<_>>(),
        )
    }

    #[test]
    fn the_standard_error_falls_with_the_root_of_the_site_count() {
        let [few, many] = [2, 32].map(|count| average_gradients(&[-1.0, 1.0, 3.0, 5.0].repeat(count)));
        assert_eq!([few.gradient, few.spread, many.gradient], [2.0, 5.0_f32.sqrt(), 2.0]);
        assert!(
            (few.standard_error - 0.625_f32.sqrt()).abs() < 1e-6 && few.standard_error == 4.0 * many.standard_error
        );
    }

    #[test]
    fn an_extreme_minority_does_not_set_the_direction() {
        assert!(average_gradients(&[4.5, 5.0, 5.0, 5.5, -1e9]).gradient > 4.0);
    }

    #[test]
    fn weights_fall_with_the_distance_from_the_logged_states_and_actions() {
        assert_eq!([0.5, 1.5].map(|distance| compute_state_weight(distance, 0.5, 3.0)), [1.0, 0.125]);
        let row = [create_estimate(0.0, 0.0), create_estimate(0.0, 2.0)];
        assert_eq!([0, 1].map(|action| compute_action_weight(&row, action, &[1.0, 0.0])), [1.0, (-2.0_f32).exp()]);
    }
}
