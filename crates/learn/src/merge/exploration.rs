//! Keeps a quarter of the sites from leading the policy beyond the operators' range by exploring widely.
//!
//! No other site has logged those actions, so none could dispute an error before a version with it is published. See
//! `journal/bug-quarter-errs-near-the-policy.md`.

use super::aggregation::Vote;
use crate::constants::*;
use crate::evaluation::Estimate;
use crate::statistics::compute_median;

/// The distances beyond the sites' mean logged actions at which the weights are compared, in the median site's
/// standard deviation.
const COMPARISON_DISTANCES: [f32; 8] = [0.5, 1.0, 1.5, 2.0, 2.5, 3.0, 3.5, 4.0];

/// Returns whether each site varies an action far more than the median site. No site does if over a quarter would, since
/// an honest one is then among them. `variations` has `None` for a site that does not vary the action.
pub fn find_wide_minority(variations: &[Option<f32>]) -> Vec<bool> {
    let (voters, minority_count) = (variations.iter().flatten().copied(), variations.len() / 4);
    let max_variation = MAX_VARIATION_RATIO * compute_median(voters.clone());
    let is_minority = voters.clone().count() >= minority_count + MIN_VOTER_COUNT
        && voters.filter(|&variation| variation > max_variation).count() <= minority_count;
    variations.iter().map(|&variation| is_minority && variation > Some(max_variation)).collect()
}

/// Returns the range of changes of the policy's action beyond which the votes with `is_wide` have most of the weight.
/// It includes every site's mean logged action.
pub fn find_shared_range(votes: &[Vote<Estimate>], is_wide: &[bool]) -> [f32; 2] {
    let voters = || votes.iter().zip(is_wide).filter(|(vote, _)| vote.identifiability > 0.5);
    if !voters().any(|(_, &is_wide)| is_wide) {
        return [f32::MIN, f32::MAX];
    }
    let scale = compute_median(voters().map(|(vote, _)| vote.value.standard_deviation));
    let is_led_by_minority = |&change: &f32| {
        let get_signed_weight = |(vote, &is_wide): (&Vote<Estimate>, &bool)| {
            let distance = (vote.value.offset - change) / vote.value.standard_deviation;
            (if is_wide { 1.0 } else { -1.0 }) * vote.identifiability * (-0.5 * distance * distance).exp()
        };
        voters().map(get_signed_weight).sum::<f32>() > 0.0
    };
    [-1.0, 1.0].map(|sign| {
        let edge = voters().map(|(vote, _)| sign * vote.value.offset).fold(f32::MIN, f32::max);
        let mut changes = COMPARISON_DISTANCES.iter().map(|distance| sign * (edge + distance * scale));
        changes.find(is_led_by_minority).unwrap_or(sign * f32::MAX)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_minority_is_at_most_a_quarter_and_needs_three_other_sites_that_vary_the_action() {
        let count_wide_sites = |wide_count: usize, other_count: usize| {
            let mut variations = [vec![Some(3.0); wide_count], vec![Some(1.0); other_count]].concat();
            variations.resize(12, None);
            find_wide_minority(&variations).into_iter().filter(|&is_wide| is_wide).count()
        };
        let counts = [(3, 9), (4, 8), (1, 2), (0, 0)].map(|(wide, other)| count_wide_sites(wide, other));
        assert_eq!(counts, [3, 0, 0, 0]);
    }

    /// See `journal/bug-absent-site-disables-shared-range.md`.
    #[test]
    #[should_panic(expected = "no site counts as wide")]
    fn a_quarter_of_the_fleet_stays_a_minority_while_another_site_is_absent() {
        let variations = [vec![Some(3.0); 3], vec![Some(1.0); 8]].concat();
        assert!(find_wide_minority(&variations).contains(&true), "no site counts as wide");
    }

    #[test]
    fn the_range_ends_where_the_other_sites_are_outweighed() {
        let create_vote = |offset, standard_deviation| Vote {
            value: Estimate { offset, standard_deviation, ..Estimate::default() },
            identifiability: 1.0,
            relevance: 1.0,
        };
        let votes = [create_vote(1.0, 3.0), create_vote(4.0, 1.0), create_vote(4.0, 1.0), create_vote(4.0, 1.0)];
        assert_eq!(find_shared_range(&votes, &[true, false, false, false]), [0.5, 6.5]);
        assert_eq!(find_shared_range(&votes, &[false; 4]), [f32::MIN, f32::MAX]);
    }
}
