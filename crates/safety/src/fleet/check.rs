//! The fleet check: a robust aggregate of the sites' estimated gains under a policy.

use pessimist_learn::GlobalModel;
use pessimist_nn::Policy;
use rayon::prelude::*;

use super::Evaluator;
use crate::Error;
use crate::statistics::{compute_mean, compute_quantile};

/// A judge's value is limited to this many median absolute deviations from the median. Where most judges agree exactly,
/// even a minority of over a quarter then has no effect.
const MAX_DEVIATION_RATIO: f32 = 3.0;

/// Scores policies by what the sites would run under supervision, from their evaluators alone.
pub struct FleetCheck {
    /// Each judging site's index and evaluator.
    judges: Vec<(usize, Evaluator)>,
    /// How many judges may be false: a quarter of the sites, the abstaining ones included.
    max_false_count: usize,
}

/// Each judging site's estimated gain under one policy, as a fraction of the cost that it can control.
#[derive(Clone, Debug, PartialEq)]
pub struct SiteGains(pub Vec<f32>);

impl FleetCheck {
    /// The evaluators must belong to one task.
    pub fn new(evaluators: Vec<Evaluator>) -> Result<Self, Error> {
        if evaluators.is_empty() {
            return Err(Error::Invalid("the fleet check needs the evaluator of at least 1 site, and has 0".into()));
        }
        // A site without evidence reports no difference, and enough of those would hide any loss from the median.
        // Some remain where most lack evidence, so that the suspected sites are a minority of the judges.
        let max_false_count = evaluators.len() / 4;
        let min_count = (2 * max_false_count + 1).max(evaluators.len().div_ceil(2)).max(3);
        let judge_count = evaluators.iter().filter(|site| site.has_evidence()).count().max(min_count);
        let mut judges: Vec<_> = evaluators.into_iter().enumerate().collect();
        judges.sort_by_key(|(_, evaluator)| !evaluator.has_evidence());
        judges.truncate(judge_count);
        Ok(Self { judges, max_false_count })
    }

    /// Evaluates the policy that `model` gives each site.
    pub fn estimate_model_gains(&self, model: &GlobalModel) -> SiteGains {
        let estimate_gain = |(_, evaluator): &(usize, Evaluator)| {
            evaluator.estimate_gain(&model.get_site_policy(&evaluator.get_context()))
        };
        SiteGains(self.judges.par_iter().map(estimate_gain).collect())
    }

    /// `get_policy(site index)` returns the policy in that site's raw units.
    pub fn estimate_gains(&self, get_policy: impl Fn(usize) -> Policy + Sync) -> SiteGains {
        SiteGains(self.judges.par_iter().map(|(index, site)| site.estimate_gain(&get_policy(*index))).collect())
    }

    /// Applies [`SiteGains::compute_score`] to this check's judges.
    pub fn compute_score(&self, gains: &SiteGains) -> f64 {
        gains.compute_score(self.max_false_count)
    }

    /// Applies [`SiteGains::compute_paired_score`] to this check's judges.
    pub fn compute_paired_score(&self, version: &SiteGains, candidate: &SiteGains) -> f64 {
        version.compute_paired_score(candidate, self.max_false_count)
    }
}

impl SiteGains {
    /// Returns -1 plus the mean gain without the `max_false_count` lowest and highest. Each remaining gain lies between
    /// two honest ones, and so does the mean. The judges must number over twice `max_false_count`.
    pub fn compute_score(&self, max_false_count: usize) -> f64 {
        let gains = limit_outliers(self.0.clone());
        f64::from(compute_mean(gains[max_false_count..gains.len() - max_false_count].iter().copied())) - 1.0
    }

    /// Returns the score that `candidate` must come within 2% of: that of `self`, or more if the judges' losses say so.
    ///
    /// False evaluators can move each score across the range of the honest gains, and so hide a loss between two
    /// scores. They can hide none in the mean of the judges' losses without the `max_false_count` lowest.
    pub fn compute_paired_score(&self, candidate: &Self, max_false_count: usize) -> f64 {
        let losses = self.0.iter().zip(&candidate.0).map(|(own, other)| own - other).collect();
        let loss = compute_mean(limit_outliers(losses)[max_false_count..].iter().copied());
        self.compute_score(max_false_count).max(candidate.compute_score(max_false_count) + f64::from(loss))
    }
}

/// Returns `values` in ascending order, each within [`MAX_DEVIATION_RATIO`] of the median.
fn limit_outliers(mut values: Vec<f32>) -> Vec<f32> {
    values.sort_by(f32::total_cmp);
    let median = compute_quantile(values.iter().copied(), 0.5);
    let distance = MAX_DEVIATION_RATIO * compute_quantile(values.iter().map(|value| (value - median).abs()), 0.5);
    values.into_iter().map(|value| value.clamp(median - distance, median + distance)).collect()
}
