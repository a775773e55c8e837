//! What a site learns from its own log, independently of the critics.

mod baseline;
mod clusters;
mod effects;
mod estimate;
mod familiarity;
mod features;
mod feedback;
mod limits;
mod lookahead;
mod network;
mod replay;
mod roles;
mod sample;
mod shrinkage;
mod summary;
mod trial;
mod variation;
mod windows;

use pessimist_learn::SiteProfile;
use pessimist_nn::{ActionSpace, Matrix, Policy};
use pessimist_task::{Log, Role, Task};

use self::baseline::Baseline;
pub(crate) use self::clusters::{CLUSTER_COUNT, compute_memberships};
use self::effects::Effects;
use self::estimate::{Gain, estimate_gains};
use self::familiarity::Familiarity;
use self::features::Basis;
use self::lookahead::Lookahead;
use self::replay::Replay;
use self::sample::Sample;
pub(crate) use self::sample::{invert_scale, standardize_rows};
pub use self::variation::{Variation, measure_variation};
use crate::fleet::SiteSummary;
use crate::policy::{LimitTests, Parameters};
use crate::region::TrustRegion;
use crate::statistics::compute_standard_deviation;
use crate::{Error, Evaluator, FleetPrior, SitePolicy, Verdict, check_shape};

const MIN_HORIZON_COUNT: f32 = 20.0;
/// The t-statistic that an action's effect on some outcome needs. It allows for the number of outcomes and lags.
const MIN_SIGNIFICANCE: f32 = 6.5;
/// If offsets without any effect are this fraction of an action's standard deviation, the log does not show what the
/// plant's controller does.
const MAX_UNEXPLAINED_FRACTION: f32 = 0.25;
/// The lower bound of the gain that adoption needs, as a fraction of today's cost.
const MIN_GAIN: f32 = 1e-4;
/// The fractions of the trust region that are tried.
const WIDTH_FACTORS: [f32; 3] = [1.0, 0.65, 0.35];

/// The baseline, the effects of the actions and the familiar states of one plant.
pub struct SiteModel {
    baselines: Vec<Policy>,
    effects: Effects,
    replay: Replay,
    lookahead: Lookahead,
    familiarity: Familiarity,
    action_space: ActionSpace,
    limit_tests: LimitTests,
    is_disturbance: Vec<bool>,
    reward_scale: f32,
    summary: SiteSummary,
    evaluator: Evaluator,
    /// Why no policy can be adopted on this log.
    log_defect: Option<String>,
    /// The arguments of [`Self::set_trial_offsets`].
    trial: Option<(Matrix, Matrix)>,
    /// The task, the sampled log and its own controller's rows. They are kept only if a role was inferred.
    source: Option<(Task, Log, Vec<bool>)>,
}

impl SiteModel {
    /// Fits the model on one thread. It keeps only a bounded part of `log`.
    pub fn from_log(task: &Task, log: &Log) -> Result<Self, Error> {
        Self::from_trial_log(task, log, &|_, _| true)
    }

    /// [`Self::from_log`] for a log in which a policy acted part of the time. `is_own_controller(series,
    /// unix_microseconds)` tells the rows in which the plant's own controller certainly acted.
    pub fn from_trial_log(
        task: &Task,
        log: &Log,
        is_own_controller: &dyn Fn(&str, i64) -> bool,
    ) -> Result<Self, Error> {
        let sample = Sample::from_log(task, log)?;
        let mark_row = |row: usize| {
            is_own_controller(
                &log.series_names[sample.log.find_segment(row).series_index],
                sample.get_microseconds(row),
            )
        };
        let is_own_row = (0..sample.log.count_rows()).map(mark_row).collect();
        let mut model = Self::from_sample(sample, is_own_row)?;
        model.summary.profile = SiteProfile::from_log(log).to_values();
        model.evaluator = model.summary.to_evaluator();
        Ok(model)
    }

    fn from_sample(sample: Sample, is_own_row: Vec<bool>) -> Result<Self, Error> {
        let baseline = Baseline::from_sample(&sample, &is_own_row)?;
        let mut variations = variation::summarize_offsets(&sample, &baseline.offsets);
        let is_usable: Vec<bool> = variations.iter().map(|variation| variation.is_usable).collect();
        let basis = Basis::new(&sample, clusters::fit_clusters(&sample));
        let mut effects = Effects::from_sample(&sample, basis, &baseline.offsets, &is_usable);

        let own_row_count = baseline.own_row_count;
        let min_row_count = (MIN_HORIZON_COUNT * sample.horizon).round() as usize;
        let mut log_defect = (own_row_count < min_row_count).then(|| {
            format!("the log has {own_row_count} rows of the plant's own controller, and {min_row_count} are needed")
        });
        for (action, variation) in variations.iter_mut().enumerate() {
            let filter = effects.filters[action];
            let has_no_effect = variation.is_usable && effects.measure_significance(action) < MIN_SIGNIFICANCE;
            let max_scale = MAX_UNEXPLAINED_FRACTION * compute_standard_deviation(&sample.copy_action(action));
            let has_feedback =
                sample.controlled.iter().any(|&index| baseline.policies[action].get_observation_scale()[index] > 0.0);
            if has_no_effect && !filter.fills_store && (has_feedback || max_scale * filter.inverse_scale < 1.0) {
                let name = &variation.action;
                log_defect.get_or_insert(format!("neither the reward nor a sensor responds to the logged {name}"));
            }
            // Offsets that are held for days keep a store at one of its ends, and show nothing about timing.
            if has_no_effect || (filter.fills_store && !filter.is_dithered()) {
                (variation.is_usable, effects.filters[action].inverse_scale) = (false, 0.0);
            }
        }
        let outcomes = effects.estimate_baseline_outcomes(&sample, &baseline.offsets);
        let mut summary = summary::summarize_site(&sample, &baseline, &effects, &outcomes, &variations);
        summary.is_usable = log_defect.is_none();
        Ok(Self {
            replay: Replay::new(&sample, &outcomes, &effects),
            lookahead: Lookahead::new(&sample, &outcomes, &effects),
            baselines: baseline.policies,
            effects,
            familiarity: Familiarity::from_sample(&sample),
            action_space: limits::find_action_space(&sample),
            limit_tests: limits::fit_limit_tests(&sample),
            is_disturbance: (0..sample.means.len()).map(|index| !sample.controlled.contains(&index)).collect(),
            reward_scale: sample.compute_reward_scale(),
            evaluator: summary.to_evaluator(),
            summary,
            log_defect,
            trial: None,
            source: sample.task.observations.iter().any(|variable| variable.role.is_none()).then_some((
                sample.task,
                sample.log,
                is_own_row,
            )),
        })
    }

    pub fn get_evaluator(&self) -> &Evaluator {
        &self.evaluator
    }

    /// Bounds `policy`, which is in this site's raw units, estimates the gain, and decides whether the plant adopts it.
    pub fn derive_site_policy(&self, policy: &Policy, prior: &FleetPrior) -> Result<SitePolicy, Error> {
        let shape = (self.is_disturbance.len(), self.baselines.len());
        check_shape("the policy", (policy.get_observation_count(), policy.get_action_count()), shape)?;
        if let Some((task, log, is_own_row)) = self.source.as_ref().filter(|_| prior.disputes_roles(&self.summary)) {
            // The fleet's vote is more reliable than one log, above all than one without variation.
            let mut task = task.clone();
            for (index, variable) in task.observations.iter_mut().enumerate() {
                let own_role = if self.is_disturbance[index] { Role::Disturbance } else { Role::Controlled };
                variable.role = variable.role.or(prior.get_role(index)).or(Some(own_role));
            }
            let model = Self::from_sample(Sample::from_log(&task, log)?, is_own_row.clone())?;
            return Self { trial: self.trial.clone(), ..model }.derive_site_policy(policy, prior);
        }
        let mut region = TrustRegion::new(&self.summary, prior);
        let mut site_policy = self.bound_policy(policy, &region, 0.0);
        if let Some(reason) = &self.log_defect {
            site_policy.verdict.reason = reason.clone();
            return Ok(site_policy);
        }
        if region.contradicts_fleet {
            site_policy.verdict.reason = "the reward responds to a setpoint in the opposite way to the other plants'; \
                                          check the meters"
                .into();
            return Ok(site_policy);
        }
        self.lookahead.shrink_region(&mut region);
        // Each action gets its best width, so that one that probably loses does not veto the others.
        let (mut factors, mut best_merits) = (vec![0.0; shape.1], vec![0.0; shape.1]);
        for factor in WIDTH_FACTORS {
            let gains = estimate_gains(self, &self.bound_policy(policy, &region, factor), &region);
            for (action, merit) in gains.iter().map(Gain::compute_merit).enumerate() {
                if merit > best_merits[action] {
                    (factors[action], best_merits[action]) = (factor, merit);
                }
            }
        }
        region.bounds = region.scale_bounds(&factors);
        if let Some(mut trial_policy) = self.derive_trial_policy(policy, &mut region) {
            let estimate =
                Gain::sum_actions(&estimate_gains(self, &trial_policy, &region), 0.0).to_estimate(self.reward_scale);
            trial_policy.verdict.estimated_gain = estimate.lower.is_finite().then_some(estimate);
            return Ok(trial_policy);
        }
        site_policy = self.bound_policy(policy, &region, 1.0);
        let gains = estimate_gains(self, &site_policy, &region);
        let gain = Gain::sum_actions(&gains, self.estimate_baseline_error(&region));
        site_policy.parameters.realized_fraction = gain.compute_realized_fraction();
        let estimate = gain.to_estimate(self.reward_scale);
        let is_adopted =
            estimate.lower > f64::from(MIN_GAIN.max(self.estimate_manual_value(&region)) * self.reward_scale);
        let reason = match (is_adopted, region.has_evidence) {
            (true, _) => "the lower bound of the estimated gain is positive",
            (false, true) => "the estimated gain is too small or too uncertain",
            (false, false) => "neither this log nor similar plants' have usable variation in the setpoints",
        };
        let estimated_gain = (region.has_evidence && estimate.lower.is_finite()).then_some(estimate);
        site_policy.verdict = Verdict { is_adopted, reason: reason.into(), estimated_gain, ..site_policy.verdict };
        Ok(site_policy)
    }

    fn bound_policy(&self, policy: &Policy, region: &TrustRegion, width_factor: f32) -> SitePolicy {
        let mut shared = policy.clone();
        let scale_table = |table: &Matrix| table.as_slice().iter().map(|value| value * self.reward_scale).collect();
        let parameters = Parameters {
            state_tests: self.familiarity.create_tests(&region.list_sensor_shifts()),
            clusters: self.effects.basis.clusters.clone(),
            offset_bounds: region
                .scale_bounds(&vec![width_factor; self.baselines.len()])
                .map(|bounds| bounds.as_slice().to_vec()),
            gradients: scale_table(&region.gradients),
            gradient_errors: scale_table(&region.gradient_errors),
            realized_fraction: 1.0,
            action_space: self.action_space.clone(),
            limit_tests: self.limit_tests.clone(),
            is_disturbance: self.is_disturbance.clone(),
        };
        SitePolicy {
            metadata: std::mem::take(&mut shared.metadata),
            verdict: Verdict {
                reward_scale: self.reward_scale.into(),
                is_reward_suspect: region.contradicts_fleet,
                ..Verdict::default()
            },
            shared,
            baselines: self.baselines.clone(),
            parameters,
        }
    }
}
