//! Keeps a quarter of the sites from leading the policy beyond the operators' range by exploring widely.
//!
//! No other site has logged those actions, so none could contradict an error before a version with it is published. See
//! `journal/bugs/open/bug-quarter-errs-near-the-policy.md`.

use super::aggregation::{MIN_VOTER_COUNT, Vote};
use crate::evaluation::Estimate;
use crate::statistics::compute_median;

/// The variation of an action above which a site counts as a wide explorer, as a multiple of the median site's.
const MAX_VARIATION_RATIO: f32 = 1.8;
/// The factor on a wide explorer's weight and support. A wide log is near to every state and action, so it would outweigh
/// the other sites even at their own.
pub const WIDE_SITE_FACTOR: f32 = 0.01;
/// The distances beyond the sites' mean logged actions at which the weights are compared, in the median site's
/// standard deviation.
const COMPARISON_DISTANCES: [f32; 9] = [0.0, 0.5, 1.0, 1.5, 2.0, 2.5, 3.0, 3.5, 4.0];

/// Returns how many of the voters count as a minority: a quarter of `active_site_count`, since the absent sites may all
/// be honest. [`MIN_VOTER_COUNT`] other voters must remain. The result is 0 if that leaves a minority of less than a
/// quarter of `member_count`.
pub fn count_minority(voter_count: usize, member_count: usize, active_site_count: usize) -> usize {
    let max_count = voter_count.saturating_sub(MIN_VOTER_COUNT);
    if max_count < member_count / 4 { 0 } else { max_count.min(active_site_count / 4) }
}

/// Returns whether each site varies an action far more than the median site. `variations` has `None` for a site that does
/// not vary the action.
pub fn find_wide_minority(variations: &[Option<f32>]) -> Vec<bool> {
    let max_variation = MAX_VARIATION_RATIO * compute_median(variations.iter().flatten().copied());
    variations.iter().map(|&variation| variation > Some(max_variation)).collect()
}

/// Takes `(weight, is_wide)` pairs. Returns whether `minority_count` of the wide sites have most of the weight. Any
/// further wide site counts among the others, since at most `minority_count` sites are faulty.
fn has_wide_minority_most_weight(pairs: impl Iterator<Item = (f32, bool)>, minority_count: usize) -> bool {
    let (mut total_weight, mut wide_weights) = (0.0, Vec::new());
    for (weight, is_wide) in pairs {
        total_weight += weight;
        wide_weights.extend(is_wide.then_some(weight));
    }
    wide_weights.sort_unstable_by(|left, right| right.total_cmp(left));
    wide_weights.iter().take(minority_count).sum::<f32>() > 0.5 * total_weight
}

/// Returns the range of changes of the policy's action beyond which `minority_count` of the votes with `is_wide` have most
/// of the weight. It includes every site's mean logged action.
pub fn find_shared_range(votes: &[Vote<Estimate>], is_wide: &[bool], minority_count: usize) -> [f32; 2] {
    let voters = || votes.iter().zip(is_wide).filter(|(vote, _)| vote.identifiability > 0.5);
    if !voters().any(|(_, &is_wide)| is_wide) {
        return [f32::MIN, f32::MAX];
    }
    let scale = compute_median(voters().map(|(vote, _)| vote.value.standard_deviation));
    let is_led_by_minority = |&change: &f32| {
        let get_pair = |(vote, &is_wide): (&Vote<Estimate>, &bool)| {
            let distance = (vote.value.offset - change) / vote.value.standard_deviation;
            (vote.identifiability * (-0.5 * distance * distance).exp(), is_wide)
        };
        has_wide_minority_most_weight(voters().map(get_pair), minority_count)
    };
    [-1.0, 1.0].map(|sign| {
        let edge = voters().map(|(vote, _)| sign * vote.value.offset).fold(f32::MIN, f32::max);
        let mut changes = COMPARISON_DISTANCES.iter().map(|distance| sign * (edge + distance * scale));
        changes.find(is_led_by_minority).unwrap_or(sign * f32::MAX)
    })
}

/// Returns whether `minority_count` of the votes with `is_wide` that share the sign of `gradient` have most of the weight at
/// the policy's action.
pub fn is_step_led_by_wide_sites(
    votes: &[Vote<Estimate>],
    is_wide: &[bool],
    minority_count: usize,
    gradient: f32,
) -> bool {
    let get_pair = |(vote, &is_wide): (&Vote<Estimate>, &bool)| {
        (vote.identifiability * vote.relevance, is_wide && vote.value.gradient * gradient > 0.0)
    };
    let voters = votes.iter().zip(is_wide).filter(|(vote, _)| vote.identifiability > 0.5);
    has_wide_minority_most_weight(voters.map(get_pair), minority_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the range is finite for sites with equal mean actions, `wide_count` of which vary thrice as much.
    fn is_range_limited(wide_count: usize, other_count: usize, member_count: usize) -> bool {
        let variations = [vec![Some(3.0); wide_count], vec![Some(1.0); other_count]].concat();
        let create_vote = |&standard_deviation: &f32| Vote {
            value: Estimate { standard_deviation, ..Estimate::default() },
            identifiability: 1.0,
            relevance: 1.0,
        };
        let votes: Vec<_> = variations.iter().flatten().map(create_vote).collect();
        let minority_count = count_minority(votes.len(), member_count, 12);
        find_shared_range(&votes, &find_wide_minority(&variations), minority_count) != [f32::MIN, f32::MAX]
    }

    #[test]
    fn a_minority_needs_three_other_sites_that_vary_the_action() {
        let results = [(3, 9), (1, 2), (0, 0)].map(|(wide, other)| is_range_limited(wide, other, 12));
        assert_eq!(results, [true, false, false]);
    }

    /// See `journal/bugs/fixed/learner/bug-noisy-site-disables-shared-range.md`.
    #[test]
    fn the_range_stays_limited_with_over_a_quarter_of_wide_sites() {
        assert!(is_range_limited(4, 8, 12) && is_range_limited(5, 7, 12));
    }

    #[test]
    fn wide_sites_beyond_the_minority_count_confirm_the_others() {
        let pairs = [(2.0, true), (3.0, true), (2.0, true), (1.0, false)];
        let results = [0, 1, 2, 9].map(|count| has_wide_minority_most_weight(pairs.into_iter(), count));
        assert_eq!(results, [false, false, true, true]);
    }

    /// See `journal/bugs/fixed/learner/bug-absent-site-disables-shared-range.md`.
    #[test]
    fn a_quarter_of_the_fleet_stays_a_minority_while_another_site_is_absent() {
        assert!(is_range_limited(3, 8, 11), "no site counts as wide");
    }

    #[test]
    fn absent_sites_never_reduce_the_minority_below_a_quarter_of_the_members() {
        let counts = [8, 6, 5, 4].map(|voter_count| count_minority(voter_count, 8, 12));
        assert_eq!(counts, [3, 3, 2, 0]);
    }

    /// See `journal/bugs/fixed/learner/bug-one-noisy-site-disputes-action.md`.
    #[test]
    fn a_wide_site_leads_only_a_step_that_it_requests_with_most_of_the_weight() {
        let create_vote = |gradient, relevance| Vote {
            value: Estimate { gradient, ..Estimate::default() },
            identifiability: 1.0,
            relevance,
        };
        let results = [(-1.0, 0.6), (-1.0, 0.4), (1.0, 0.6)].map(|(gradient, relevance)| {
            let votes = [create_vote(gradient, relevance), create_vote(-1.0, 0.5)];
            is_step_led_by_wide_sites(&votes, &[true, false], 1, -1.0)
        });
        assert_eq!(results, [true, false, false]);
    }

    #[test]
    fn the_range_ends_where_the_other_sites_are_outweighed() {
        let create_vote = |offset, standard_deviation| Vote {
            value: Estimate { offset, standard_deviation, ..Estimate::default() },
            identifiability: 1.0,
            relevance: 1.0,
        };
        let votes = [create_vote(1.0, 3.0), create_vote(4.0, 1.0), create_vote(4.0, 1.0), create_vote(4.0, 1.0)];
        assert_eq!(find_shared_range(&votes, &[true, false, false, false], 1), [1.0, 6.5]);
        assert_eq!(find_shared_range(&votes, &[false; 4], 1), [f32::MIN, f32::MAX]);
    }
}
