//! Detects gradient conflicts. A *conflict* arises where the policy's action is outside every site's logged range, and
//! the nearest quarter of the sites moves it further out while the next nearest sites move it back.
//!
//! Distant sites have no data there, so no majority can decide which group is right. The action is therefore restricted
//! to the range of the operators' mean actions, which is safe in both cases. See
//! `journal/bugs/open/bug-quarter-errs-near-the-policy.md`.

use super::aggregation::{AggregateEstimate, Vote, compute_capped_median};
use super::exploration::count_minority;
use crate::evaluation::Estimate;
use crate::statistics::{compute_mean, compute_median};

/// The margin by which a site's gradient must oppose a step beyond all logs to conflict with it, as a multiple of the
/// site's dispersion.
const MIN_CONFLICT_DISPERSIONS: f32 = 2.0;
/// The fraction of the states with a conflict above which an action is restricted to the operators' range for the rest
/// of the run.
const MAX_CONFLICT_RATE: f32 = 0.2;
/// The share of the weight at an action above which a quarter of the sites decides alone, so that the others cannot
/// confirm its gradient.
const MAX_MINORITY_WEIGHT: f32 = 0.8;
/// The largest distance by which a minority's mean actions extend the other operators' range during a conflict, in the
/// median site's standard deviations.
const MAX_MINORITY_DISTANCE: f32 = 1.5;

/// The policy's action at one state, relative to the sites that vary that action.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extrapolation {
    /// The lowest and the highest of those sites' mean logged actions, minus the policy's action.
    pub offset_range: [f32; 2],
    /// `Some` at a conflict: without its most relevant quarter, the ensemble clearly moves the action back toward the
    /// operators' range. The value is that range, as offsets from the policy's action.
    conflict_range: Option<[f32; 2]>,
    /// Whether the ensemble moves the action further out although it is over one standard deviation outside
    /// `offset_range`, a quarter of the sites has over [`MAX_MINORITY_WEIGHT`] of the weight, and one site's gradient
    /// clearly opposes it.
    is_unconfirmed: bool,
}

impl Extrapolation {
    /// `gradient` is the aggregate of `votes`. `active_site_count` also counts the sites that have no vote.
    pub fn new(votes: &[Vote<Estimate>], gradient: f32, active_site_count: usize) -> Self {
        let mut voters: Vec<_> = votes.iter().filter(|vote| vote.identifiability > 0.5).collect();
        let minority_count = count_minority(voters.len(), votes.len(), active_site_count);
        let [offset_range, majority_range] = [0, minority_count].map(|count| find_operator_range(&voters, count));
        let extrapolation = Self { offset_range, ..Self::default() };
        let return_offset = 0.0_f32.clamp(majority_range[0], majority_range[1]);
        if return_offset * gradient >= 0.0 || minority_count == 0 {
            return extrapolation;
        }
        let get_weight = |vote: &&Vote<Estimate>| vote.identifiability * vote.relevance;
        voters.sort_by(|left, right| get_weight(right).total_cmp(&get_weight(left)));
        let (minority, others) = voters.split_at(minority_count);
        let get_return_gradient = |vote: &Vote<Estimate>| return_offset.signum() * vote.value.gradient;
        let create_vote = |&vote: &&Vote<Estimate>| Vote {
            value: get_return_gradient(vote) - MIN_CONFLICT_DISPERSIONS * vote.value.dispersion,
            identifiability: vote.identifiability,
            relevance: vote.relevance,
        };
        let sum_weights = |votes: &[&Vote<Estimate>]| votes.iter().map(get_weight).sum::<f32>();
        Self {
            offset_range,
            conflict_range: (compute_capped_median(&others.iter().map(create_vote).collect::<Vec<_>>()) > 0.0)
                .then_some(majority_range),
            // The median site's deviation is the unit, since the minority may explore the most widely.
            is_unconfirmed: extrapolation.get_return_offset().abs()
                > compute_median(voters.iter().map(|vote| vote.value.standard_deviation))
                && sum_weights(minority) > MAX_MINORITY_WEIGHT * sum_weights(&voters)
                && voters.iter().any(|vote| get_return_gradient(vote) > vote.value.dispersion),
        }
    }

    /// Returns the range of changes that an action with a conflict may make.
    pub fn get_permitted_range(self) -> [f32; 2] {
        self.conflict_range.unwrap_or(self.offset_range)
    }

    /// Returns the shortest change of the action into `offset_range`.
    fn get_return_offset(self) -> f32 {
        0.0_f32.clamp(self.offset_range[0], self.offset_range[1])
    }
}

/// Returns the range of the mean logged actions of `voters`, as offsets. `minority_count` of them may run beyond the optimum,
/// so they extend the others' range by at most [`MAX_MINORITY_DISTANCE`].
fn find_operator_range(voters: &[&Vote<Estimate>], minority_count: usize) -> [f32; 2] {
    let mut offsets: Vec<f32> = voters.iter().map(|vote| vote.value.offset).collect();
    offsets.sort_unstable_by(f32::total_cmp);
    let (Some(&min), Some(&max)) = (offsets.first(), offsets.last()) else { return [f32::MIN, f32::MAX] };
    let distance = MAX_MINORITY_DISTANCE * compute_median(voters.iter().map(|vote| vote.value.standard_deviation));
    let [low, high] = [minority_count, offsets.len() - 1 - minority_count].map(|index| offsets[index]);
    [min.max(low.min(high) - distance), max.min(high.max(low) + distance)]
}

/// Returns the `earlier` actions, those that have a conflict at over [`MAX_CONFLICT_RATE`] of the states, and those
/// that are unconfirmed on one side at most states. Legitimate feedback leaves the range on both sides, so each side is
/// counted by itself. `estimates` is row-major `[states, actions]`.
pub fn find_conflicting_actions(estimates: &[AggregateEstimate], action_count: usize, earlier: &[usize]) -> Vec<usize> {
    let has_conflict = |action: usize| {
        let measure_rate = |is_counted: &dyn Fn(&AggregateEstimate) -> bool| {
            let estimates = estimates.iter().skip(action).step_by(action_count);
            compute_mean(estimates.map(|estimate| f32::from(is_counted(estimate))))
        };
        let is_side_unconfirmed = |sign: f32| {
            let is_unconfirmed = |AggregateEstimate { extrapolation, .. }: &AggregateEstimate| {
                extrapolation.is_unconfirmed && sign * extrapolation.get_return_offset() > 0.0
            };
            // The shared range stops a step that wide sites lead, before the others can oppose it at most states.
            measure_rate(&is_unconfirmed) > 0.5
                || measure_rate(&|estimate| is_unconfirmed(estimate) && estimate.is_led_by_wide_sites)
                    > MAX_CONFLICT_RATE
        };
        measure_rate(&|estimate| estimate.extrapolation.conflict_range.is_some()) > MAX_CONFLICT_RATE
            || [1.0, -1.0].into_iter().any(is_side_unconfirmed)
    };
    (0..action_count).filter(|action| earlier.contains(action) || has_conflict(*action)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the votes of sites whose logs lie ever farther above the policy's action.
    fn create_votes(gradients: &[f32]) -> Vec<Vote<Estimate>> {
        let create_vote = |(index, &gradient): (usize, &f32)| Vote {
            value: Estimate { gradient, dispersion: 1.0, offset: 1.0 + index as f32, ..Estimate::default() },
            identifiability: 1.0,
            relevance: (-(index as f32)).exp(),
        };
        gradients.iter().enumerate().map(create_vote).collect()
    }

    #[test]
    fn a_conflict_needs_clear_gradients_at_two_sites_that_vary_the_action() {
        let has_conflict = |votes: &[Vote<Estimate>]| Extrapolation::new(votes, -9.0, 8).conflict_range.is_some();
        let mut votes = create_votes(&[-9.0, -9.0, 9.0, 9.0, -9.0, -9.0, -9.0, -9.0]);
        assert!(has_conflict(&votes));
        assert!(!has_conflict(&create_votes(&[-9.0, -9.0, 1e9, -9.0, -9.0, -9.0, -9.0, -9.0])));
        assert!(!has_conflict(&create_votes(&[-9.0, -9.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0])));
        votes[2..].iter_mut().for_each(|vote| vote.identifiability = 0.01);
        assert!(!has_conflict(&votes));
    }

    /// See `journal/bugs/fixed/learner/bug-absent-site-disables-shared-range.md`.
    #[test]
    fn an_action_of_a_quarter_of_the_active_sites_is_unconfirmed_while_another_site_is_absent() {
        let mut votes = create_votes(&[-9.0, -9.0, -9.0, 2.0, -9.0, -9.0, -9.0, -9.0, -9.0, -9.0, -9.0]);
        votes[..3].iter_mut().for_each(|vote| vote.relevance = 1.0);
        let results =
            [11, 12].map(|active_site_count| Extrapolation::new(&votes, -9.0, active_site_count).is_unconfirmed);
        assert_eq!(results, [false, true]);
    }

    #[test]
    fn an_action_within_the_logs_or_on_its_return_has_no_conflict() {
        let mut votes = create_votes(&[-9.0, 9.0, 9.0, 9.0]);
        assert!(
            Extrapolation::new(&votes, -9.0, 4).conflict_range.is_some()
                && Extrapolation::new(&votes, 9.0, 4).conflict_range.is_none()
        );
        // Only the first site runs beyond the action, and the nearest other one runs 2 above it.
        votes[0].value.offset = -1.0;
        for (standard_deviation, expected) in [(2.0, None), (1.0, Some([0.5, 4.0]))] {
            votes.iter_mut().for_each(|vote| vote.value.standard_deviation = standard_deviation);
            assert_eq!(Extrapolation::new(&votes, -9.0, 4).conflict_range, expected);
        }
    }

    #[test]
    fn one_opposed_site_causes_a_conflict_on_an_action_that_only_a_quarter_has_logged() {
        let create_estimate = |sign: f32, nearest_offset: f32, gradients: &[f32]| {
            let mut votes = create_votes(gradients);
            for Vote { value, .. } in &mut votes {
                (value.offset, value.gradient) = (sign * (value.offset + nearest_offset - 1.0), sign * value.gradient);
                value.standard_deviation = 1.0;
            }
            let extrapolation = Extrapolation::new(&votes, -9.0 * sign, votes.len());
            AggregateEstimate { extrapolation, shared_range: [f32::MIN, f32::MAX], ..Default::default() }
        };
        let has_conflict = |estimates: &[AggregateEstimate]| find_conflicting_actions(estimates, 1, &[]) == [0];
        let gradients = [-9.0, -9.0, -9.0, -9.0, 2.0, -9.0, -9.0, -9.0];
        let [below, above] = [1.0, -1.0].map(|sign| create_estimate(sign, 2.0, &gradients));
        assert!(has_conflict(&[below]) && has_conflict(&[above]) && !has_conflict(&[below, above]));
        assert!(has_conflict(&[AggregateEstimate { is_led_by_wide_sites: true, ..below }, above]));
        assert!(!has_conflict(&[AggregateEstimate { shared_range: [-1.0, f32::MAX], ..below }, above]));
        assert!(!has_conflict(&[create_estimate(1.0, 0.5, &gradients)]));
        assert!(!has_conflict(&[create_estimate(1.0, 2.0, &[-9.0; 8])]));
        // The nearest of these four sites has 64% of the weight.
        assert!(!has_conflict(&[create_estimate(1.0, 2.0, &gradients[2..6])]));
    }
}
