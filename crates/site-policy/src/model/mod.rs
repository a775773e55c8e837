//! What a site learns from its own log, independently of the critics.

mod baseline;
mod clusters;
mod conditions;
mod effects;
mod estimate;
mod evidence;
mod features;
mod feedback;
mod guard;
mod limits;
mod network;
mod region;
mod roles;
mod sample;
mod shrinkage;
mod state_support;
mod summary;
mod variation;
mod windows;

use std::collections::BTreeMap;

use pessimist_constraint::{FleetEffects, Side};
use pessimist_learn::SiteProfile;
use pessimist_nn::{Matrix, Policy};
use pessimist_task::{Log, Task};

use self::baseline::Baseline;
use self::conditions::{Condition, summarize_conditions};
use self::effects::Effects;
use self::estimate::{add_gain, create_interval, estimate_action_gain};
use self::evidence::{find_missing_evidence, find_recent_change, find_recent_violations, screen_effects};
use self::guard::{Guard, estimate_limited_gain};
use self::region::TrustRegion;
use self::sample::Sample;
pub use self::variation::{Variation, measure_variation};
use crate::gain_model::GainModel;
use crate::policy::{Parameters, SitePolicy, Verdict, VerdictKind, compute_baseline};
use crate::statistics::compute_mean;
use crate::{Error, check_shape};

/// The lower bound of the gain that adoption needs, as a fraction of today's cost.
const MIN_GAIN: f32 = 1e-4;
/// The relative error of an integrator's gain, since a steady state does not show when it is full or empty.
const INTEGRATOR_ERROR: f32 = 0.6;
/// The relative error of a gain from the fleet's effect, which holds only roughly at one site and far from its log.
const FLEET_GAIN_ERROR: f32 = 0.45;

/// What chose a logged action.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActionSource {
    /// Certainly the plant's own controller.
    OwnController,
    /// Possibly a policy under the supervisor.
    Supervisor,
    /// A policy file that ran by itself.
    PolicyFile,
}

/// The baseline, the effects of the actions and the supported states and offsets of one plant.
pub struct SiteModel {
    /// Added to the metadata of each derived policy. It is never uploaded.
    pub metadata: BTreeMap<String, String>,
    baselines: Vec<Policy>,
    /// A policy's parameters, with the whole trust region.
    parameters: Parameters,
    conditions: Vec<Condition>,
    /// A sample of the log. A cluster's mean state can be familiar although many of its rows are not.
    observations: Matrix,
    /// The magnitude of the reward at each of `observations`.
    reward_sizes: Vec<f32>,
    guard: Guard,
    held_out_fractions: Vec<f32>,
    has_integrator: Vec<bool>,
    reward_scale: f32,
    gain_model: GainModel,
    /// The gain model with the integrators' responses. They lower a gain's estimate, since a storage can become full or
    /// empty.
    adoption_gain_model: GainModel,
    /// The verdict and reason of every policy, if the log is wrong or outdated.
    objection: Option<(VerdictKind, String)>,
    /// Why only the critic's limits can support an offset.
    missing_evidence: Option<String>,
}

impl SiteModel {
    /// Fits the model on one thread. It keeps only a bounded part of `log`.
    pub fn from_log(task: &Task, log: &Log) -> Result<Self, Error> {
        Self::from_trial_log(task, log, &|_, _| ActionSource::OwnController)
    }

    /// [`Self::from_log`] for a log in which a policy acted in unmarked rows. `find_source(series,
    /// unix_microseconds)` tells what acted in a row.
    pub fn from_trial_log(
        task: &Task,
        log: &Log,
        find_source: &dyn Fn(&str, i64) -> ActionSource,
    ) -> Result<Self, Error> {
        let mut sample = Sample::from_log(task, log)?;
        let mark_row = |row: usize| {
            let series = &log.series_names[sample.log.find_segment(row).series_index];
            if sample.log.has_policy_action(row) {
                ActionSource::Supervisor
            } else {
                find_source(series, sample.get_microseconds(row))
            }
        };
        let sources: Vec<_> = (0..sample.log.count_rows()).map(mark_row).collect();
        sample.is_own_row = sources.iter().map(|&source| source == ActionSource::OwnController).collect();
        sample.is_standalone_row = sources.iter().map(|&source| source == ActionSource::PolicyFile).collect();
        let baseline = Baseline::from_sample(&sample)?;
        let (offsets, clusters) = (&baseline.offsets, clusters::fit_clusters(&sample));
        let (functions, logged_outcomes) = (&features::evaluate_basis(&sample), &effects::collect_outcomes(&sample));
        let variations = variation::summarize_offsets(&sample, offsets);
        let is_usable: Vec<bool> = variations.iter().map(|variation| variation.is_usable).collect();
        let mut effects = Effects::from_sample(&sample, &clusters, [functions, offsets, logged_outcomes], &is_usable);
        let log_defect = screen_effects(&sample, &baseline, &variations, &mut effects);
        let outcomes = &effects.subtract_offset_effects(&sample, functions, offsets, logged_outcomes.clone());
        let conditions = match log_defect {
            None => summarize_conditions(&sample, &clusters, &effects, [functions, offsets, logged_outcomes, outcomes]),
            Some(_) => Vec::new(),
        };
        let (region, action_space) = (TrustRegion::new(&sample, &conditions), limits::find_action_space(&sample));
        let mut gain_model = summary::create_gain_model(&sample, &conditions, &action_space);
        gain_model.profile.as_mut_slice().copy_from_slice(&SiteProfile::from_log(log).to_values());
        let objection = match log_defect {
            Some(reason) => Some((VerdictKind::Vetoed, reason)),
            None => find_recent_change(&sample, &baseline).map(|reason| (VerdictKind::InsufficientEvidence, reason)),
        };
        let rows = sample.spread_rows(1024);
        let ranges: Vec<_> =
            (0..log.observation_count).map(|index| state_support::convert_constraints(&sample, index)).collect();
        let get_observation = |index: usize, column: usize| sample.log.get_observation(rows[index])[column];
        Ok(Self {
            metadata: BTreeMap::new(),
            baselines: baseline.policies,
            parameters: Parameters {
                state_tests: state_support::create_state_tests(&sample, &region.sensor_changes, &ranges),
                clusters,
                offset_bounds: region.bounds.map(|bounds| bounds.as_slice().to_vec()),
                gradients: region.gradients.as_slice().to_vec(),
                realized_fraction: 0.0,
                action_space,
                limit_tests: limits::fit_limit_tests(&sample),
                compound_constraints: limits::list_compound_constraints(log),
                has_untestable_constraint: state_support::has_untestable_constraint(&sample),
                critic: Default::default(),
                open_sides: Vec::new(),
                is_disturbance: (0..sample.means.len()).map(|index| !sample.controlled.contains(&index)).collect(),
            },
            has_integrator: effects.filters.iter().map(|filter| filter.has_integrator).collect(),
            observations: Matrix::from_fn(rows.len(), log.observation_count, get_observation),
            reward_sizes: sample.list_reward_sizes(&rows),
            guard: Guard::new(&sample, ranges),
            missing_evidence: find_missing_evidence(&sample, &effects).or_else(|| find_recent_violations(&sample)),
            held_out_fractions: region.held_out_fractions,
            conditions,
            reward_scale: sample.compute_reward_scale(),
            gain_model: summary::hold_integrators(gain_model.clone(), &sample),
            adoption_gain_model: gain_model,
            objection,
        })
    }

    /// Gives every derived policy the verdict [`VerdictKind::Vetoed`].
    pub fn veto_policies(&mut self, reason: String) {
        self.objection = Some((VerdictKind::Vetoed, reason));
    }

    pub fn get_gain_model(&self) -> &GainModel {
        &self.gain_model
    }

    /// Returns whether no action influences the observation, as the task declares or the log shows.
    pub fn is_disturbance(&self, observation_index: usize) -> bool {
        self.parameters.is_disturbance[observation_index]
    }

    /// Returns the mean actions of the plant's own controller for finite `observations` in raw units.
    pub fn compute_baseline(&self, observations: &Matrix) -> Matrix {
        compute_baseline(&self.baselines, observations)
    }

    /// Bounds `policy`, which is in this site's raw units, estimates the gain, and decides whether the plant adopts it.
    pub fn derive_site_policy(&self, policy: &Policy) -> Result<SitePolicy, Error> {
        let shape = (self.parameters.is_disturbance.len(), self.baselines.len());
        check_shape("the policy", (policy.get_observation_count(), policy.get_action_count()), shape)?;
        let mut shared = policy.clone();
        let critic = self.guard.fit_critic(&FleetEffects::from_metadata(&shared.metadata));
        let metadata = std::mem::take(&mut shared.metadata).into_iter().chain(self.metadata.clone()).collect();
        let reason = self.missing_evidence.as_deref().unwrap_or("the estimated gain is too small or too uncertain");
        let (kind, reason) = self.objection.clone().unwrap_or((VerdictKind::InsufficientEvidence, reason.into()));
        let verdict = Verdict { kind, reason, estimated_gain: None, reward_scale: self.reward_scale.into() };
        let mut policy = SitePolicy {
            metadata,
            verdict,
            shared,
            baselines: self.baselines.clone(),
            parameters: Parameters { critic, ..self.parameters.clone() },
        };
        if self.objection.is_none() {
            self.decide_verdict(&mut policy);
        }
        Ok(policy)
    }

    /// Applies the critic's limits if that is expected to gain. Returns that gain, or 0.
    fn apply_limits(&self, policy: &mut SitePolicy) -> f32 {
        let (critic, mut trial) = (policy.get_critic(), policy.clone());
        let sides = (0..self.baselines.len()).flat_map(|action| Side::ALL.map(|side| (action, side)));
        // Toward a limit on the costly side, the logged offsets are far enough.
        let is_useful = |&(action, side): &(usize, Side)| {
            critic.is_guarded(action, side) && side.get_sign() * critic.get_reward_gain(action) >= 0.0
        };
        self.guard.open_sides(&mut trial.parameters, sides.filter(is_useful).collect());
        if trial.parameters.open_sides.is_empty() {
            return 0.0;
        }
        let gain = estimate_limited_gain(&trial, &self.observations, &self.reward_sizes);
        if gain > 0.0 {
            *policy = trial;
        }
        gain.max(0.0)
    }

    fn decide_verdict(&self, policy: &mut SitePolicy) {
        let guarded_gain = self.apply_limits(policy);
        if self.missing_evidence.is_some() && policy.parameters.open_sides.is_empty() {
            return;
        }
        let offsets = self.adoption_gain_model.find_steady_offsets(|states| {
            let assessment = policy.assess_states(states);
            Matrix::from_fn(states.get_row_count(), self.baselines.len(), |row, action| {
                let offset = assessment.action[(row, action)] - assessment.baseline[(row, action)];
                f32::from(assessment.is_supported(row)) * offset
            })
        });
        let unfamiliar = policy.assess_states(&self.observations).unfamiliar_observations;
        let familiar_fraction = compute_mean(unfamiliar.iter().map(|index| f32::from(index.is_none())));
        let (mut mean, mut standard_error, mut linear_gain) = (0.0, 0.0, 0.0_f32);
        for (action, held_out_fraction) in self.held_out_fractions.iter().enumerate() {
            let (gain, loss) = estimate_action_gain(&self.conditions, &offsets, action);
            if policy.has_open_side(action) {
                // `guarded_gain` stands for this action's net gain.
                linear_gain += familiar_fraction * gain.value.max(0.0);
                continue;
            }
            let net_gain = familiar_fraction * (gain.value.min(held_out_fraction * gain.value) - loss);
            if net_gain > 0.0 && self.missing_evidence.is_none() {
                mean += net_gain;
                let integrator_error = f32::from(self.has_integrator[action]) * INTEGRATOR_ERROR * net_gain;
                standard_error = gain.compute_error().hypot(integrator_error).hypot(standard_error);
                linear_gain += familiar_fraction * gain.value;
                continue;
            }
            // An action that loses keeps its baseline, so that it does not veto the others.
            for bounds in &mut policy.parameters.offset_bounds {
                bounds.iter_mut().skip(action).step_by(self.baselines.len()).for_each(|bound| *bound = 0.0);
            }
        }
        if linear_gain > 0.0 {
            policy.parameters.realized_fraction = ((mean + guarded_gain) / linear_gain).min(1.0);
        }
        let mut estimate = create_interval(&self.conditions, mean, standard_error);
        if guarded_gain > 0.0 {
            estimate = add_gain(estimate, guarded_gain, FLEET_GAIN_ERROR * guarded_gain);
        }
        let verdict = &mut policy.verdict;
        verdict.estimated_gain = estimate.lower.is_finite().then_some(estimate);
        if estimate.lower > f64::from(MIN_GAIN * self.reward_scale) {
            (verdict.kind, verdict.reason) =
                (VerdictKind::Adopted, "the lower bound of the estimated gain is positive".into());
        }
    }
}
