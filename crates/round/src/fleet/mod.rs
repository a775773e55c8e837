//! The fleet check. Its *evaluators* are the sites whose uploaded gain models score a round's versions.

mod scale;

use anyhow::ensure;
use pessimist_learn::GlobalModel;
use pessimist_nn::Policy;
use pessimist_site_policy::GainModel;
use rayon::prelude::*;

pub use self::scale::{FleetScale, SiteGains};

/// The gain of a version whose effects give a site none of the limits that a compared version's do. It is negative,
/// since a gain model covers only a small part of the distance to a limit.
const GAIN_WITHOUT_LIMITS: f32 = -0.1;

/// Scores policies by what the sites would run under supervision, from their gain models alone.
pub struct FleetCheck {
    /// Each evaluating site's index and gain model.
    evaluators: Vec<(usize, GainModel)>,
    /// How many evaluators may be false: a quarter of the sites, the abstaining ones included.
    max_false_count: usize,
}

impl FleetCheck {
    /// The gain models must belong to one task.
    pub fn new(gain_models: Vec<GainModel>) -> anyhow::Result<Self> {
        ensure!(!gain_models.is_empty(), "the fleet check needs the evaluator of at least 1 site, and has 0");
        // A site without evidence reports no difference, and enough of those would hide any loss from the median. If
        // most sites lack evidence, some of them are kept, so that `max_false_count` stays a minority of the
        // evaluators.
        let max_false_count = gain_models.len() / 4;
        let min_count = (2 * max_false_count + 1).max(gain_models.len().div_ceil(2)).max(3);
        let evaluator_count = gain_models.iter().filter(|site| site.has_evidence()).count().max(min_count);
        let mut evaluators: Vec<_> = gain_models.into_iter().enumerate().collect();
        evaluators.sort_by_key(|(_, gain_model)| !gain_model.has_evidence());
        evaluators.truncate(evaluator_count);
        Ok(Self { evaluators, max_false_count })
    }

    /// Evaluates the policy that `model` gives each site.
    pub fn estimate_model_gains(&self, model: &GlobalModel) -> SiteGains {
        let estimate_gain = |(_, gain_model): &(usize, GainModel)| {
            gain_model.estimate_gain(&model.get_site_policy(&gain_model.get_context()))
        };
        SiteGains(self.evaluators.par_iter().map(estimate_gain).collect())
    }

    /// Evaluates `models` for a comparison with a release. A site derives its limits from the effects of the version
    /// that it runs, whereas its uploaded context has those of the latest one.
    pub fn estimate_compared_gains(&self, models: &[&GlobalModel]) -> Vec<SiteGains> {
        let estimate_gains = |(_, gain_model): &(usize, GainModel)| -> Vec<f32> {
            let context = gain_model.get_context();
            let estimate_gain = |(model, missing_fraction): (&&GlobalModel, f32)| {
                let gain = gain_model.estimate_gain(&model.get_site_policy(&context));
                gain + missing_fraction * (GAIN_WITHOUT_LIMITS - gain)
            };
            models.iter().zip(context.measure_missing_limits(models)).map(estimate_gain).collect()
        };
        let sites: Vec<_> = self.evaluators.par_iter().map(estimate_gains).collect();
        (0..models.len()).map(|index| SiteGains(sites.iter().map(|gains| gains[index]).collect())).collect()
    }

    /// `get_policy(site index)` returns the policy in that site's raw units.
    pub fn estimate_gains(&self, get_policy: impl Fn(usize) -> Policy + Sync) -> SiteGains {
        SiteGains(self.evaluators.par_iter().map(|(index, site)| site.estimate_gain(&get_policy(*index))).collect())
    }

    /// Returns the scale on which these evaluators score a run's versions. `release` is `None` until a version is
    /// released.
    pub fn create_scale(&self, release: Option<SiteGains>) -> FleetScale {
        FleetScale::new(release.unwrap_or_else(|| SiteGains(vec![0.0; self.evaluators.len()])), self.max_false_count)
    }
}
