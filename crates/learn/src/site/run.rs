//! A site's training in one run.

use pessimist_constraint::SiteEffects;
use pessimist_nn::Mlp;
use pessimist_task::{Coverage, Role};
use serde::{Deserialize, Serialize};

use super::Site;
use super::anchoring::create_deviation;
use super::behavior::measure_action_variations;
use super::critic::Critic;
use super::dynamics::{Dataset, DynamicsModel};
use super::models::{Models, complete_inputs, fit_models, predict_behaviors, pretrain_networks};
use super::origin::FittedOrigin;
use super::pretraining::PretrainedNetworks;
use super::rollout::{Environment, find_penalty_ranges};
use super::saturation::Saturation;
use super::transitions::{Columns, Transitions};
use crate::composition::add_networks;
use crate::context::Origin;
use crate::merge::baselines;
use crate::mixture::Mixture;
use crate::normalization::Normalizations;
use crate::reward_history::RewardHistory;
use crate::roles::{complete_roles, measure_partial_r_squared};
use crate::schedule::FINAL_CRITIC_FACTOR;
use crate::statistics::compute_mean;
use crate::training::{LEARNING_RATE, TrainingOptions};
use crate::upload::{Architectures, LogStatistics, Summary, Upload};
use crate::{Error, GlobalModel, Method, RoundPosition, SiteContext, SiteMetrics};

/// The standard deviation of the noise on a rollout's actions at the start of a run.
const EXPLORATION_NOISE: f32 = 0.6;
/// The weight, in typical action gradients, of the penalty `weight * excess^2 / 2` for a state outside the logged
/// range.
const RANGE_PENALTY: f32 = 30.0;
/// The lambda of the return's derivatives under the logged actions.
const DERIVATIVE_LAMBDA: f32 = 0.9;
/// The lambda of the return's derivatives under a policy, whose value network has learned from earlier rounds.
const POLICY_LAMBDA: f32 = 0.85;

/// Everything that a site has learned, in its own coordinates.
#[derive(Serialize, Deserialize)]
pub struct RunState {
    pub statistics: LogStatistics,
    reward_history: RewardHistory,
    pub logged_states: Mixture,
    roles: Vec<Role>,
    pub behavior: Mlp,
    pub uploaded_behavior: Mlp,
    /// The behavior cloning policy, which only the baselines improve. Otherwise only an untrained global model needs it.
    policy: Option<Mlp>,
    dynamics: DynamicsModel,
    pub behavior_critic: Critic,
    critic: Critic,
    /// What the site's anchored policy adds to a relative model's.
    deviation: Mlp,
}

pub struct Run {
    pub state: RunState,
    pub dataset: Dataset,
    pub saturations: Vec<Saturation>,
    /// For the last model that the run has seen, if the task has constraints.
    origin: Option<FittedOrigin>,
}

impl Run {
    /// Fits everything that does not depend on the policy. `pretrained` is computed unless it is there already.
    pub fn new(site: &Site, model: &GlobalModel, pretrained: &mut Option<PretrainedNetworks>) -> Self {
        let Site { task, log, settings, .. } = site;
        let generator = &mut site.create_generator("preprocessing", 0);
        let architectures = Architectures::new(log.observation_count, log.action_count, settings);
        let moments = Normalizations::measure_moments(log);
        let normalizations = moments.replace_zero_scales();
        let partial_r_squared = match task.observations.iter().all(|observation| observation.role.is_some()) {
            true => vec![0.0; log.observation_count * log.action_count],
            false => measure_partial_r_squared(log, generator),
        };
        let roles = model.get_roles().unwrap_or_else(|| complete_roles(&task.observations, &partial_r_squared));
        if pretrained.as_ref().is_none_or(|networks| networks.roles != roles) {
            *pretrained = site.pretraining_sample.as_ref().map(|(log, _)| pretrain_networks(site, log, &roles));
        }
        let should_clone_policy = !model.is_trained() || settings.method.has_local_policies();
        let Models {
            behavior,
            uploaded_behavior,
            behaviors,
            cloned_policy: policy,
            saturations,
            dynamics,
            dataset,
            reward_change,
            reward_history,
        } = fit_models(site, &normalizations, &roles, pretrained.as_ref(), should_clone_policy);
        let action_variations = measure_action_variations(&behaviors, &moments.action);
        let columns = &dataset.transitions.columns;
        let state = RunState {
            statistics: LogStatistics {
                profile: site.profile.clone(),
                moments,
                coverage: Coverage::from_log(log),
                reward_change,
                partial_r_squared,
                action_variations,
            },
            reward_history,
            logged_states: Mixture::fit_states(&dataset.transitions.inputs, log.observation_count, generator),
            roles,
            behavior,
            uploaded_behavior,
            policy,
            dynamics,
            behavior_critic: Critic::new(columns, architectures.behavior_critic, generator),
            critic: Critic::new(columns, architectures.critic, generator),
            deviation: create_deviation(log.observation_count, log.action_count),
        };
        let mut run = Self { state, dataset, saturations, origin: None };
        let mut critic = run.state.behavior_critic.clone();
        critic.train_on_rollouts(
            &run.create_environment(site),
            TrainingOptions::new(settings.critic_step_count, LEARNING_RATE),
            generator,
        );
        run.state.behavior_critic = critic;
        run
    }

    pub fn from_state(site: &Site, state: RunState) -> Self {
        let normalizations = state.statistics.moments.replace_zero_scales();
        let mut transitions = Transitions::new(&site.log, &normalizations, Columns::new(&state.roles, &site.log));
        let behaviors = predict_behaviors(&state.behavior, &transitions);
        let saturations = complete_inputs(&mut transitions, &behaviors, site, &normalizations);
        if state.statistics.reward_change.is_significant() {
            transitions.compute_times();
        }
        Self { dataset: state.dynamics.create_dataset(transitions), saturations, state, origin: None }
    }

    /// Returns false if the fleet has agreed on other roles than this run uses, or needs a policy that it has not cloned.
    pub fn matches_model(&self, model: &GlobalModel) -> bool {
        model.get_roles().is_none_or(|roles| roles == self.state.roles)
            && (model.is_trained() || self.state.policy.is_some())
    }

    /// Fits the origin for `model`, unless the task has no constraints or the last one still applies.
    pub fn update_origin(&mut self, site: &Site, model: &GlobalModel) {
        let fleet = &model.header.constraints.effects;
        if !site.task.constraints.is_empty() && self.origin.as_ref().is_none_or(|fitted| fitted.fleet != *fleet) {
            let effects = self.origin.take().map(|fitted| fitted.constraints.effects);
            let effects = effects.unwrap_or_else(|| SiteEffects::from_log(&site.task, &site.log));
            self.origin = Some(self.fit_origin(site, effects, fleet));
        }
    }

    pub fn get_origin(&self) -> Option<&Origin> {
        self.origin.as_ref().map(|fitted| &fitted.origin)
    }

    /// Returns the `OriginLimit::sign` of `action`.
    pub fn get_limit_sign(&self, action: usize) -> f32 {
        self.origin.as_ref().map_or(0.0, |fitted| fitted.constraints.limits[action].sign)
    }

    pub fn get_context(&self) -> SiteContext {
        let effects = self.origin.as_ref().map(|fitted| fitted.constraints.effects.clone()).unwrap_or_default();
        SiteContext { profile: self.state.statistics.profile.clone(), origin: self.get_origin().cloned(), effects }
    }

    /// One round at a site.
    pub fn train_round(
        &mut self,
        site: &Site,
        model: &GlobalModel,
        position: RoundPosition,
        should_stop: &dyn Fn() -> bool,
    ) -> Result<Upload, Error> {
        let settings = &site.settings;
        let generator = &mut site.create_generator("round", position.index_in_run);

        // 1. Express the global policy in this site's coordinates.
        let (state, context) = (&self.state, self.get_context());
        let absolute_model = settings.method.has_local_policies().then(|| model.to_absolute());
        let model = absolute_model.as_ref().unwrap_or(model);
        let single_site_model = (state.policy.as_ref().filter(|_| settings.method == Method::SingleSite))
            .map(|policy| baselines::create_single_site_model(model, &state.statistics, policy));
        let model = single_site_model.as_ref().unwrap_or(model);
        let policy = match model.is_trained() {
            true => model.get_site_network(&context, &state.statistics.moments.replace_zero_scales()),
            false => state.policy.clone().expect("`matches_model` holds"),
        };

        // 2. Run the site's anchored policy in the dynamics model, and fit the critic to the action gradients of the
        // returns. Then improve that policy.
        let anchored = model.is_relative().then(|| add_networks(&policy, &state.deviation));
        let environment = self.create_policy_environment(site, model, anchored.as_ref().unwrap_or(&policy), position);
        let learning_rate = LEARNING_RATE * position.get_decay(FINAL_CRITIC_FACTOR);
        let options =
            TrainingOptions { should_stop, ..TrainingOptions::new(settings.critic_step_count, learning_rate) };
        let mut critic = state.critic.clone();
        let (targets, critic_loss) = critic.continue_training(&environment, options, generator);
        let deviation = (model.is_relative())
            .then(|| self.improve_deviation(model, [&policy, &state.deviation], &critic, &targets.states, position));

        // 3. Summarize what the coordinator needs. The dynamics model and the rows stay here.
        let [held_out_state_error, held_out_reward_error] = state.dynamics.get_held_out_errors();
        let mut upload = Upload {
            critic: critic.get_network().clone(),
            behavior_critic: state.behavior_critic.get_network().clone(),
            critic_scales: [critic.get_scales(), state.behavior_critic.get_scales()].concat(),
            behavior: state.uploaded_behavior.clone(),
            policy: (!model.is_trained()).then_some(policy),
            origin: context.origin,
            summary: Summary {
                constraints: self.origin.as_ref().map(|fitted| fitted.constraints.clone()),
                statistics: state.statistics.clone(),
                reward_history: Some(state.reward_history),
                logged_states: state.logged_states.clone(),
                visited_states: Mixture::fit_derived_states(
                    &targets.states,
                    |index| targets.log_rows[index],
                    site.log.observation_count,
                    generator,
                ),
                policy_value: compute_mean(targets.values.iterate_rows().map(|row| row[0])),
                metrics: SiteMetrics { held_out_state_error, held_out_reward_error, critic_loss },
            },
        };
        self.state.critic = critic;
        deviation.into_iter().for_each(|deviation| self.state.deviation = deviation);
        if settings.method.has_local_policies() && model.is_trained() {
            upload.policy = Some(baselines::improve_local_policy(model, &upload, settings, position, generator)?);
            self.state.policy.clone_from(&upload.policy);
        }
        Ok(upload)
    }

    /// Returns the environment that runs `policy` within the range of states that `model` has from the fleet.
    pub fn create_policy_environment<'a>(
        &'a self,
        site: &'a Site,
        model: &GlobalModel,
        policy: &'a Mlp,
        position: RoundPosition,
    ) -> Environment<'a> {
        let (state_ranges, penalty_ranges) =
            find_penalty_ranges(model, &self.state.statistics, &self.dataset.transitions, &self.saturations);
        let origin = self.origin.as_ref().filter(|_| model.is_relative());
        // A limit usually lies outside the logged range, and the offsets from it are bounded already.
        let range_penalty = if model.is_relative() { 0.0 } else { RANGE_PENALTY };
        Environment {
            policy: Some(policy),
            state_ranges,
            penalty_ranges,
            penalty_weight: range_penalty * compute_mean(self.state.behavior_critic.get_scales().iter().copied()),
            guarded_constraints: origin.map_or(&[], |fitted| &fitted.guarded_constraints),
            derivative_lambda: POLICY_LAMBDA,
            noise_scale: EXPLORATION_NOISE * position.get_decay(FINAL_CRITIC_FACTOR),
            ..self.create_environment(site)
        }
    }

    /// Returns the environment that replays the logged actions without a penalty.
    fn create_environment<'a>(&'a self, site: &'a Site) -> Environment<'a> {
        let unbounded_ranges = vec![[f32::MIN, f32::MAX]; site.log.observation_count];
        Environment {
            dataset: &self.dataset,
            dynamics: self.state.dynamics.get_networks(),
            saturations: &self.saturations,
            behavior: &self.state.behavior,
            policy: None,
            state_ranges: unbounded_ranges.clone(),
            penalty_ranges: unbounded_ranges,
            noise_scale: 0.0,
            extrapolation_radius: f32::INFINITY,
            derivative_lambda: DERIVATIVE_LAMBDA,
            penalty_weight: 0.0,
            guarded_constraints: &[],
            task_discount: site.task.discount as f32,
            settings: &site.settings,
        }
    }
}
