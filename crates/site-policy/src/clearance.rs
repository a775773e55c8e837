//! The vote on the signs of the setpoints' effects. A reversed meter shows only as a site that opposes the others.

use pessimist_learn::MIN_VOTER_COUNT;

/// Returns, for each action, the sign of its effect at over 60% of the voters, or else 0. Returns `None` if too few
/// sites vote on any action.
///
/// `sites` has [`crate::GainModel::list_effect_votes`] of each site, and whether the merge flagged it.
pub fn find_effect_signs(sites: &[(&[f32], bool)]) -> Option<Vec<i8>> {
    let count_votes = |action: usize| {
        let voters = sites.iter().filter(|(effects, _)| effects[action].abs() > 0.0);
        let count_sites = |sign: f32| {
            voters.clone().filter(|(effects, is_flagged)| !is_flagged && sign * effects[action] > 0.0).count()
        };
        let (lower_count, higher_count) = (count_sites(-1.0), count_sites(1.0));
        // A flagged site must not outvote an honest one. It could not outvote two that agree, so beside those it counts
        // toward `MIN_VOTER_COUNT`.
        let is_decided = lower_count + higher_count >= MIN_VOTER_COUNT
            || voters.count() >= MIN_VOTER_COUNT && 2 * lower_count.max(higher_count) > MIN_VOTER_COUNT;
        is_decided.then(|| i8::from(2 * higher_count > 3 * lower_count) - i8::from(2 * lower_count > 3 * higher_count))
    };
    let signs: Vec<_> = (0..sites.first()?.0.len()).map(count_votes).collect();
    signs.iter().any(Option::is_some).then(|| signs.into_iter().map(Option::unwrap_or_default).collect())
}

/// Returns whether the moves that gain at most sites lose at a site with `mean_effects`, as with a reversed meter.
pub fn opposes_effect_signs(effect_signs: &[i8], mean_effects: &[f32]) -> bool {
    effect_signs.iter().zip(mean_effects).map(|(sign, effect)| f32::from(*sign) * effect).sum::<f32>() < 0.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signs_need_three_voters_and_no_flagged_site_decides_them() {
        // The effects of the unflagged sites and of the flagged ones.
        let cases: [(&[f32], &[f32], Option<i8>); 9] = [
            (&[-1.0], &[], None),
            (&[-1.0, 1.0], &[], None),
            (&[-1.0, -1.0, 0.0], &[], None),
            (&[-1.0, -1.0, 1.0], &[], Some(-1)),
            (&[1.0, 1.0, -1.0, -1.0], &[], Some(0)),
            (&[-1.0, -1.0], &[1.0], Some(-1)),
            (&[-1.0, -1.0], &[1.0, 1.0, 1.0], Some(-1)),
            (&[-1.0, 1.0], &[1.0], None),
            (&[-1.0], &[1.0, 1.0], None),
        ];
        for (unflagged, flagged, expected) in cases {
            let sites = unflagged.chunks(1).map(|site| (site, false)).chain(flagged.chunks(1).map(|site| (site, true)));
            let signs = find_effect_signs(&sites.collect::<Vec<_>>());
            assert_eq!(signs, expected.map(|sign| vec![sign]), "{unflagged:?} {flagged:?}");
        }
    }

    #[test]
    fn action_with_a_single_voter_has_no_sign() {
        let sites = [(&[-1.0, 0.0][..], false), (&[-1.0, 0.0], false), (&[1.0, 5.0], false)];
        let signs = find_effect_signs(&sites).unwrap();
        assert!(opposes_effect_signs(&signs, sites[2].0) && !opposes_effect_signs(&signs, sites[0].0), "{signs:?}");
    }
}
