//! The fleet check: the judges of a round, and their estimated gains under a policy.

mod scale;

use anyhow::ensure;
use pessimist_learn::GlobalModel;
use pessimist_nn::Policy;
use pessimist_site_policy::Evaluator;
use rayon::prelude::*;

pub use self::scale::{FleetScale, SiteGains};

/// Scores policies by what the sites would run under supervision, from their evaluators alone.
pub struct FleetCheck {
    /// Each judging site's index and evaluator.
    judges: Vec<(usize, Evaluator)>,
    /// How many judges may be false: a quarter of the sites, the abstaining ones included.
    max_false_count: usize,
}

impl FleetCheck {
    /// The evaluators must belong to one task.
    pub fn new(evaluators: Vec<Evaluator>) -> anyhow::Result<Self> {
        ensure!(!evaluators.is_empty(), "the fleet check needs the evaluator of at least 1 site, and has 0");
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

    /// Returns the scale on which these judges score a run's versions. `release` is `None` until a version is released.
    pub fn create_scale(&self, release: Option<SiteGains>) -> FleetScale {
        FleetScale::new(release.unwrap_or_else(|| SiteGains(vec![0.0; self.judges.len()])), self.max_false_count)
    }
}
