//! The fleet check: a robust aggregate of the sites' estimated gains under a policy.

use pessimist_learn::{GlobalModel, SiteProfile};
use pessimist_nn::{Matrix, Policy};
use rayon::prelude::*;

use super::{Evaluator, FleetPrior, SiteSummary};
use crate::Error;
use crate::region::{EXTRAPOLATION_DISCOUNT, TrustRegion};
use crate::statistics::{compute_mean, compute_quantile};

/// Iterations towards the steady state of the policy and the sensors.
const ITERATION_COUNT: usize = 8;
const ITERATION_STEP: f32 = 0.7;
/// A site's value is limited to this distance from the median. A minority then moves a result by under half of it.
const MAX_DISTANCE: f32 = 0.02;

/// Scores policies by what the sites would run, from their evaluators alone.
pub struct FleetCheck {
    evaluators: Vec<Evaluator>,
    prior: FleetPrior,
}

/// Each site's estimated gain under one policy, as a fraction of its cost today.
#[derive(Clone, Debug, PartialEq)]
pub struct SiteGains(pub Vec<f32>);

impl FleetCheck {
    /// The evaluators must belong to one task.
    pub fn new(evaluators: Vec<Evaluator>) -> Result<Self, Error> {
        if evaluators.is_empty() {
            return Err(Error::Invalid("the fleet check needs the evaluator of at least 1 site, and has 0".into()));
        }
        Ok(Self { prior: FleetPrior::from_evaluators(&evaluators), evaluators })
    }

    pub fn get_prior(&self) -> &FleetPrior {
        &self.prior
    }

    /// Evaluates the policy that `model` gives each site.
    pub fn estimate_model_gains(&self, model: &GlobalModel) -> SiteGains {
        self.evaluate_sites(|_, site| model.get_site_policy(&SiteProfile::from_values(&site.profile)))
    }

    /// `get_policy(site index)` returns the policy in that site's raw units.
    pub fn estimate_gains(&self, get_policy: impl Fn(usize) -> Policy + Sync) -> SiteGains {
        self.evaluate_sites(|index, _| get_policy(index))
    }

    /// Decodes one site at a time, since a large fleet's summaries would take hundreds of megabytes.
    fn evaluate_sites(&self, get_policy: impl Fn(usize, &SiteSummary) -> Policy + Sync) -> SiteGains {
        let evaluate_site = |(index, evaluator): (usize, &Evaluator)| {
            let site = evaluator.decode_summary();
            estimate_gain(&site, &TrustRegion::new(&site, &self.prior), &get_policy(index, &site))
        };
        SiteGains(self.evaluators.par_iter().enumerate().map(evaluate_site).collect())
    }
}

impl SiteGains {
    /// Returns the negated cost as a fraction of today's.
    pub fn compute_score(&self) -> f64 {
        compute_winsorized_mean(&self.0) - 1.0
    }

    /// Returns the score of `candidate` plus the robust mean of the sites' differences from it. If all honest sites
    /// agree on the sign of a difference above 1%, no minority can reverse it, which would not hold for two scores.
    ///
    /// Where the median site prefers `self`, its difference is a lower limit. Otherwise a minority could pass off each
    /// slightly worse candidate as the best version, and the losses would add up.
    pub fn compute_paired_score(&self, candidate: &Self) -> f64 {
        let differences: Vec<f32> = self.0.iter().zip(&candidate.0).map(|(own, other)| own - other).collect();
        let mean = compute_winsorized_mean(&differences);
        let median = f64::from(compute_quantile(differences, 0.5));
        candidate.compute_score() + if median > 0.0 { mean.max(median) } else { mean }
    }
}

fn compute_winsorized_mean(values: &[f32]) -> f64 {
    let median = compute_quantile(values.iter().copied(), 0.5);
    compute_mean(values.iter().map(|value| value.clamp(median - MAX_DISTANCE, median + MAX_DISTANCE))).into()
}

/// Returns a value between -1 and 1, whatever an untrusted evaluator holds.
fn estimate_gain(site: &SiteSummary, region: &TrustRegion, policy: &Policy) -> f32 {
    let (cluster_count, action_count) = (site.clusters.len(), site.actions.len());
    let mut offsets = Matrix::create_zeros(cluster_count, action_count);
    for _ in 0..ITERATION_COUNT {
        let states = Matrix::from_fn(cluster_count, policy.get_observation_count(), |cluster, sensor| {
            let get_shift = |action| region.responses[cluster][(action, sensor)] * offsets[(cluster, action)];
            site.clusters[cluster].sensors[sensor].mean + (0..action_count).map(get_shift).sum::<f32>()
        });
        let actions = policy.compute_actions(&states);
        offsets = Matrix::from_fn(cluster_count, action_count, |cluster, action| {
            let cell = (cluster, action);
            let offset = actions[cell] - site.clusters[cluster].actions[action].baseline;
            let bounded = offset.max(region.bounds[0][cell]).min(region.bounds[1][cell]);
            offsets[cell] + ITERATION_STEP * (bounded - offsets[cell])
        });
    }
    let gain = site.average_clusters(|cluster| {
        let estimate_term = |action: usize| {
            let cell = (cluster, action);
            // The curvature is known only where offsets were logged.
            let supported = offsets[cell].max(-region.support[0][cell]).min(region.support[1][cell]);
            let discounted = offsets[cell] - EXTRAPOLATION_DISCOUNT * (offsets[cell] - supported);
            region.gradients[cell] * discounted - site.actions[action].curvature * supported * offsets[cell]
        };
        (0..action_count).map(estimate_term).sum()
    });
    if gain.is_nan() { 0.0 } else { gain.clamp(-1.0, 1.0) }
}
