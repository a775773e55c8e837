//! Detects that the policy has left all logs on the estimates of a minority, against those of the next nearest sites.
//!
//! Distant sites know nothing there, so no majority decides which group is right. The operators' range is safe in
//! both cases. See `journal/bug-quarter-errs-near-the-policy.md`.

use super::aggregation::{AggregateEstimate, Vote, compute_capped_median};
use crate::constants::*;
use crate::evaluation::Estimate;
use crate::statistics::compute_mean;

/// The policy's action at one state, relative to the sites that vary that action.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extrapolation {
    /// The lowest and the highest of their mean logged actions, minus the policy's action.
    offset_range: [f32; 2],
    /// Whether the ensemble moves the action further outside that range, and clearly returns it without its most
    /// relevant quarter.
    is_disputed: bool,
}

impl Extrapolation {
    /// `gradient` is the aggregate of `votes`.
    pub fn new(votes: &[Vote<Estimate>], gradient: f32) -> Self {
        let mut voters: Vec<_> = votes.iter().filter(|vote| vote.identifiability > 0.5).collect();
        let offsets = voters.iter().map(|vote| vote.value.offset);
        let offset_range =
            [offsets.clone().reduce(f32::min).unwrap_or(f32::MIN), offsets.reduce(f32::max).unwrap_or(f32::MAX)];
        let return_offset = 0.0_f32.clamp(offset_range[0], offset_range[1]);
        let minority_count = votes.len() / 4;
        if return_offset * gradient >= 0.0 || minority_count == 0 || voters.len() < minority_count + MIN_VOTER_COUNT {
            return Self { offset_range, is_disputed: false };
        }
        let get_weight = |vote: &Vote<Estimate>| vote.identifiability * vote.relevance;
        voters.sort_by(|left, right| get_weight(right).total_cmp(&get_weight(left)));
        let create_vote = |&&Vote { value, identifiability, relevance }: &&Vote<Estimate>| Vote {
            value: return_offset.signum() * value.gradient - MIN_DISPUTE_DISPERSIONS * value.dispersion,
            identifiability,
            relevance,
        };
        let others: Vec<_> = voters[minority_count..].iter().map(create_vote).collect();
        Self { offset_range, is_disputed: compute_capped_median(&others) > 0.0 }
    }

    /// Limits a `change` of the action to the range. An action outside it returns by at least `step_scale` of its
    /// distance, so that refusals shorten that step too.
    pub fn limit_change(self, change: f32, step_scale: f32) -> f32 {
        let [min, max] = self.offset_range;
        change.clamp(min.min(step_scale * min), max.max(step_scale * max))
    }
}

/// Returns the `earlier` actions, and those that are disputed at over [`MAX_DISPUTE_RATE`] of the states. `estimates`
/// is row-major `[states, actions]`.
pub fn find_disputed_actions(estimates: &[AggregateEstimate], action_count: usize, earlier: &[usize]) -> Vec<usize> {
    let is_disputed = |action: usize| {
        let estimates = estimates.iter().skip(action).step_by(action_count);
        compute_mean(estimates.map(|estimate| f32::from(estimate.extrapolation.is_disputed))) > MAX_DISPUTE_RATE
    };
    (0..action_count).filter(|action| earlier.contains(action) || is_disputed(*action)).collect()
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
    fn a_dispute_needs_clear_gradients_at_two_sites_that_vary_the_action() {
        let is_disputed = |votes: &[Vote<Estimate>]| Extrapolation::new(votes, -9.0).is_disputed;
        let mut votes = create_votes(&[-9.0, -9.0, 9.0, 9.0, -9.0, -9.0, -9.0, -9.0]);
        assert!(is_disputed(&votes));
        assert!(!is_disputed(&create_votes(&[-9.0, -9.0, 1e9, -9.0, -9.0, -9.0, -9.0, -9.0])));
        assert!(!is_disputed(&create_votes(&[-9.0, -9.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0])));
        votes[2..].iter_mut().for_each(|vote| vote.identifiability = 0.01);
        assert!(!is_disputed(&votes));
    }

    #[test]
    fn an_action_within_the_logs_or_on_its_return_is_not_disputed() {
        let mut votes = create_votes(&[-9.0, 9.0, 9.0, 9.0]);
        assert!(Extrapolation::new(&votes, -9.0).is_disputed && !Extrapolation::new(&votes, 9.0).is_disputed);
        votes[0].value.offset = -1.0;
        assert!(!Extrapolation::new(&votes, -9.0).is_disputed);
    }

    #[test]
    fn step_scale_shortens_only_the_return_into_the_range() {
        let limit_change = |offset_range, change| {
            [1.0, 0.25].map(|scale| Extrapolation { offset_range, is_disputed: true }.limit_change(change, scale))
        };
        assert_eq!(limit_change([4.0, 8.0], -1.0), [4.0, 1.0]);
        assert_eq!(limit_change([-8.0, -4.0], 1.0), [-4.0, -1.0]);
        assert_eq!([-9.0, 1.0].map(|change| limit_change([-2.0, 2.0], change)), [[-2.0; 2], [1.0; 2]]);
    }
}
