//! Detects a quarter of the sites whose logged actions share no range with the other sites', as after a large offset.
//!
//! See `journal/decisions/learner/quarter-with-shifted-setpoints.md`.

use super::ensemble::{Ensemble, SUPPORT_RADIUS};
use super::exploration::count_minority;
use crate::evaluation::Estimate;
use crate::statistics::compute_median;

/// The most states at which the sites are compared.
const MAX_STATE_COUNT: usize = 64;

/// Returns whether, at most states, no logged `action` is supported both by the outermost quarter on the policy's side
/// and by the next site.
pub fn is_minority_separated(ensemble: &Ensemble, action: usize) -> bool {
    let measure_state = |state: usize| {
        let members = ensemble.list_members(state);
        let voters = members.iter().filter(|site| site.member.identifiabilities[action] > 0.5);
        let estimates: Vec<_> = voters.map(|site| site.get_estimate(action)).collect();
        let active_site_count = members.len() * ensemble.input.get_active_site_count() / ensemble.members.len();
        measure_separation(&estimates, count_minority(estimates.len(), members.len(), active_site_count))
    };
    let state_count = ensemble.input.states.count_states();
    let states = (0..state_count).step_by(state_count.div_ceil(MAX_STATE_COUNT).max(1));
    compute_median(states.map(measure_state)) > 2.0 * SUPPORT_RADIUS
}

/// Returns the distance from the median of the outermost `minority_count` mean logged actions to the next one, on the
/// side of the policy's action, in the median site's standard deviations.
fn measure_separation(estimates: &[Estimate], minority_count: usize) -> f32 {
    if minority_count == 0 {
        return 0.0;
    }
    let sign = compute_median(estimates.iter().map(|estimate| estimate.offset)).signum();
    let mut offsets: Vec<f32> = estimates.iter().map(|estimate| sign * estimate.offset).collect();
    offsets.sort_unstable_by(f32::total_cmp);
    let scale = compute_median(estimates.iter().map(|estimate| estimate.standard_deviation));
    (offsets[minority_count] - offsets[minority_count / 2]) / scale
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_minority_on_the_side_of_the_policy_is_separated() {
        let measure_offsets = |offsets: [f32; 8]| {
            measure_separation(
                &offsets.map(|offset| Estimate { offset, standard_deviation: 2.0, ..Estimate::default() }),
                2,
            )
        };
        assert_eq!(measure_offsets([0.0, 1.0, 13.0, 14.0, 15.0, 16.0, 17.0, 18.0]), 6.0);
        assert_eq!(measure_offsets([0.0, -1.0, -13.0, -14.0, -15.0, -16.0, -17.0, -18.0]), 6.0);
        assert_eq!(measure_offsets([0.0, 1.0, 2.0, 3.0, 4.0, 5.0, 40.0, 41.0]), 0.5);
    }
}
