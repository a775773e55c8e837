//! The fleet check. Its *evaluators* are the sites whose uploaded gain models score a round's versions.

mod scale;

use anyhow::ensure;
use pessimist_learn::GlobalModel;
use pessimist_nn::Policy;
use pessimist_site_policy::GainModel;
use pessimist_stats::compute_quantile;
use rayon::prelude::*;

pub use self::scale::{FleetScale, SiteGains};

/// The gain of a version whose effects give a site none of the limits that a compared version's do. It is negative,
/// since a gain model covers only a small part of the distance to a limit.
const GAIN_WITHOUT_LIMITS: f32 = -0.1;
/// The relative error of a gain from offsets beyond a site's reach.
const EXCESS_GAIN_ERROR: f32 = 0.5;

/// Scores policies by what the sites would run under supervision, from their gain models alone.
pub struct FleetCheck {
    /// Each evaluating site's index and gain model.
    evaluators: Vec<(usize, GainModel)>,
    /// How many evaluators may be false: a quarter of the sites, the abstaining ones included.
    max_false_count: usize,
    /// For each action, the median of the evaluators' mean gradients. A site's own gradient holds only near its log: at
    /// the best-run plants it points toward the other operators' actions, far beyond the optimum.
    median_gradients: Vec<f32>,
}

impl FleetCheck {
    /// The gain models must belong to one task.
    pub fn new(gain_models: Vec<GainModel>) -> anyhow::Result<Self> {
        Self::with_flags(gain_models.into_iter().map(|gain_model| (gain_model, false)).collect())
    }

    /// `gain_models` also has whether the merge flagged each site.
    pub fn with_flags(gain_models: Vec<(GainModel, bool)>) -> anyhow::Result<Self> {
        ensure!(!gain_models.is_empty(), "the fleet check needs the evaluator of at least 1 site, and has 0");
        // A site without evidence reports no difference, and enough of those would hide any loss from the median. A
        // reversed meter reports each gain as a loss. If most sites lack evidence or are flagged, some of them are kept,
        // so that `max_false_count` stays a minority of the evaluators.
        let max_false_count = gain_models.len() / 4;
        let min_count = (2 * max_false_count + 1).max(gain_models.len().div_ceil(2)).max(3);
        let rank_site = |(gain_model, is_flagged): &(GainModel, bool)| (*is_flagged, !gain_model.has_evidence());
        let evaluator_count =
            gain_models.iter().filter(|site| rank_site(site) == (false, false)).count().max(min_count);
        let mut sites: Vec<_> = gain_models.into_iter().enumerate().collect();
        sites.sort_by_key(|(_, site)| rank_site(site));
        let evaluators: Vec<_> =
            sites.into_iter().take(evaluator_count).map(|(index, (gain_model, _))| (index, gain_model)).collect();
        let gradients: Vec<_> = evaluators.iter().map(|(_, gain_model)| gain_model.list_mean_gradients()).collect();
        let find_median = |action: usize| compute_quantile(gradients.iter().map(|site| site[action]), 0.5);
        let median_gradients = (0..gradients[0].len()).map(find_median).collect();
        Ok(Self { evaluators, max_false_count, median_gradients })
    }

    /// Evaluates `models`, of which `None` gains nothing. A comparison with a `release` adds what the evaluators' own logs
    /// cannot show: the limits that a version's effects lack, and its offsets beyond their reach.
    pub fn estimate_compared_gains(
        &self,
        models: &[Option<&GlobalModel>],
        release: Option<&GlobalModel>,
    ) -> Vec<SiteGains> {
        let scored_models: Vec<_> = models.iter().flatten().copied().collect();
        let estimate_site_gains = |(_, site): &(usize, GainModel)| -> Vec<f32> {
            let context = site.get_context();
            let policies = scored_models.iter().map(|model| model.get_site_policy(&context));
            let Some(release) = release else { return policies.map(|policy| site.estimate_gain(&policy)).collect() };
            let released_excess =
                site.estimate_excess_gains(&release.get_site_policy(&context), &self.median_gradients);
            let estimate_gain = |(policy, missing_fraction): (Policy, f32)| {
                let excess = site.estimate_excess_gains(&policy, &self.median_gradients);
                let gain = site.estimate_gain(&policy) + bound_excess_change(&released_excess, &excess);
                gain + missing_fraction * (GAIN_WITHOUT_LIMITS - gain)
            };
            policies.zip(context.measure_missing_limits(&scored_models)).map(estimate_gain).collect()
        };
        let sites: Vec<_> = self.evaluators.par_iter().map(estimate_site_gains).collect();
        let mut scored_gains = (0..).map(|index: usize| sites.iter().map(|gains| gains[index]).collect());
        let select_gains =
            |model: &Option<_>| model.and_then(|_| scored_gains.next()).unwrap_or(vec![0.0; sites.len()]);
        models.iter().map(select_gains).map(SiteGains).collect()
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

/// Returns a lower bound on the change from the `released` to the `compared` [`GainModel::estimate_excess_gains`]. A
/// version that trades one action for another, far from the logs, therefore does not replace the release.
fn bound_excess_change(released: &[f32], compared: &[f32]) -> f32 {
    let changes = released.iter().zip(compared).map(|(released, compared)| compared - released);
    let bound: f32 = changes.map(|change| change - EXCESS_GAIN_ERROR * change.abs()).sum();
    if bound.is_finite() { bound.clamp(-1.0, 1.0) } else { 0.0 }
}
