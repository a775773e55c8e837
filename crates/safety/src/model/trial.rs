//! Site policies that keep the offsets with which a trial measured a saving.

use pessimist_nn::{Matrix, Policy};

use super::{SiteModel, compute_memberships, standardize_rows};
use crate::SitePolicy;
use crate::region::{SIGNS, TrustRegion};
use crate::statistics::compute_quantile;

/// A cluster's offset goes beyond those of this fraction of its states.
const EXCESS_FRACTION: f32 = 0.1;
/// A state belongs to every cluster with this fraction of its largest membership.
const MIN_MEMBERSHIP: f32 = 0.5;

impl SiteModel {
    /// `offsets` has a row for each row of `observations`, and is NaN for an action that the trial did not move.
    pub fn set_trial_offsets(&mut self, observations: &Matrix, offsets: &Matrix) {
        self.trial = (observations.get_row_count() > 0).then(|| (observations.clone(), offsets.clone()));
    }

    /// Returns `[clusters, actions]`, with NaN where the trial has no offset.
    fn tabulate_trial_offsets(&self) -> Option<Matrix> {
        let (observations, offsets) = self.trial.as_ref()?;
        let (mut states, tests) =
            (observations.clone(), self.familiarity.create_tests(&Matrix::create_zeros(1, self.is_disturbance.len())));
        standardize_rows(&mut states, &tests.means, &tests.scales);
        let mut members = vec![Vec::new(); self.summary.clusters.len()];
        for (row, memberships) in compute_memberships(&self.effects.basis.clusters, &states).iterate_rows().enumerate()
        {
            let threshold = MIN_MEMBERSHIP * memberships.iter().copied().fold(0.0, f32::max);
            members
                .iter_mut()
                .zip(memberships)
                .filter(|(_, value)| **value >= threshold)
                .for_each(|(rows, _)| rows.push(row));
        }
        Some(Matrix::from_fn(members.len(), offsets.get_column_count(), |cluster, action| {
            let values = members[cluster].iter().map(|&row| offsets[(row, action)]).filter(|offset| offset.is_finite());
            let [low, high] =
                [EXCESS_FRACTION, 1.0 - EXCESS_FRACTION].map(|level| compute_quantile(values.clone(), level));
            // The offset acts in all of the cluster's states, so the trial must have covered most of them.
            if 5 * values.count() > 4 * members[cluster].len() { low.max(0.0) + high.min(0.0) } else { f32::NAN }
        }))
    }

    /// Scales each cluster's offsets so that its own responses, which the trial knows for one season only, predict no violation.
    fn fit_to_constraints(&self, region: &mut TrustRegion) {
        let constraints = self.summary.sensors.iter().enumerate().skip(self.is_disturbance.len());
        for (sensor, summary) in constraints.filter(|(_, summary)| summary.is_guarded) {
            for (cluster, local) in self.summary.clusters.iter().enumerate() {
                for (side, sign) in SIGNS.into_iter().enumerate() {
                    let margin = (sign * (summary.range[side] - local.sensors[sensor].range[side])).max(0.0);
                    let push: f32 = region.list_pushes(cluster, sensor, sign).iter().sum();
                    if push > margin {
                        for bounds in &mut region.bounds {
                            bounds.get_row_mut(cluster).iter_mut().for_each(|bound| *bound *= margin / push);
                        }
                    }
                }
            }
        }
    }

    /// Returns `None` unless a trial measured a saving. The measurement, not the model, decides the adoption.
    pub(super) fn derive_trial_policy(&self, policy: &Policy, region: &mut TrustRegion) -> Option<SitePolicy> {
        let offsets = self.tabulate_trial_offsets()?;
        for bounds in &mut region.bounds {
            let pairs = bounds.as_mut_slice().iter_mut().zip(offsets.as_slice());
            pairs.filter(|(_, offset)| offset.is_finite()).for_each(|(bound, offset)| *bound = *offset);
        }
        self.lookahead.shrink_region(region);
        self.fit_to_constraints(region);
        let mut site_policy = self.bound_policy(policy, region, 1.0);
        site_policy.verdict.is_adopted = true;
        site_policy.verdict.reason = "the plant's trial measured a saving with these offsets".into();
        Some(site_policy)
    }
}
