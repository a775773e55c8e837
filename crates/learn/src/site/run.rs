//! A site's training in one run.

use pessimist_nn::{Matrix, Mlp};
use pessimist_task::{Coverage, Role};
use serde::{Deserialize, Serialize};

use super::Site;
use super::behavior::{fit_behavior_cloning_policy, fit_behavior_model, measure_action_variations};
use super::critic::Critic;
use super::dynamics::{Dataset, DynamicsModel};
use super::meter::measure_reward_change;
use super::rollout::{Environment, find_penalty_ranges};
use super::saturation::{Saturation, apply_saturations};
use super::transitions::{Columns, Transitions};
use crate::constants::*;
use crate::mixture::Mixture;
use crate::normalization::Normalizations;
use crate::roles::{complete_roles, measure_partial_r_squared};
use crate::statistics::compute_mean;
use crate::training::{TrainingOptions, take_columns};
use crate::upload::{Architectures, LogStatistics, Summary, Upload};
use crate::{Error, GlobalModel, Method, RoundPosition, SiteMetrics, baselines};

/// Everything that a site has learned, in its own coordinates.
#[derive(Serialize, Deserialize)]
pub struct RunState {
    statistics: LogStatistics,
    logged_states: Mixture,
    roles: Vec<Role>,
    behavior: Mlp,
    /// The behavior cloning policy, which only the baselines improve.
    policy: Mlp,
    dynamics: DynamicsModel,
    behavior_critic: Critic,
    critic: Critic,
    /// The round whose dynamics training is still to be done. Its upload does not depend on that training.
    pending_round: Option<RoundPosition>,
}

pub struct Run {
    pub state: RunState,
    dataset: Dataset,
    saturations: Vec<Saturation>,
}

/// Replaces the actions by the effective ones, and fills in the inputs that depend on them or on the behavior model.
fn complete_inputs(
    transitions: &mut Transitions,
    behaviors: &Matrix,
    site: &Site,
    normalizations: &Normalizations,
) -> Vec<Saturation> {
    let saturations =
        apply_saturations(transitions, &normalizations.observation.normalize_limits(&site.task.observations));
    transitions.compute_averages();
    transitions.set_behavior_means(behaviors);
    saturations
}

impl Run {
    /// Fits everything that does not depend on the policy.
    pub fn new(site: &Site, model: &GlobalModel) -> Self {
        let Site { task, log, settings, .. } = site;
        let generator = &mut site.create_generator("preprocessing", 0);
        let architectures = Architectures::new(log.observation_count, log.action_count, settings);
        let moments = Normalizations::measure_moments(log);
        let normalizations = moments.replace_zero_scales();
        let partial_r_squared = measure_partial_r_squared(log, generator);
        let roles = model.get_roles().unwrap_or_else(|| complete_roles(&task.observations, &partial_r_squared));
        let mut transitions = Transitions::new(log, &normalizations, Columns::new(&roles, log));

        let behavior = fit_behavior_model(&transitions, architectures.behavior, generator);
        let behaviors = behavior.predict_rows(&take_columns(&transitions.inputs, 0..log.observation_count));
        let action_variations = measure_action_variations(&behaviors, &moments.action);
        let action_ranges = normalizations.action.normalize_limits(&task.actions);
        let policy =
            fit_behavior_cloning_policy(&transitions, architectures.policy, &behaviors, &action_ranges, generator);
        let saturations = complete_inputs(&mut transitions, &behaviors, site, &normalizations);

        let mut dynamics = DynamicsModel::new(&transitions, &settings.dynamics_widths, generator);
        let mut dataset = dynamics.create_dataset(transitions);
        let reward_change = measure_reward_change(&dataset, generator);
        // With a time input the model extrapolates from the newest season, so only a log that has changed gets one.
        if reward_change.is_significant() {
            let mut transitions = dataset.transitions;
            transitions.compute_times();
            dynamics = DynamicsModel::new(&transitions, &settings.dynamics_widths, generator);
            dataset = dynamics.create_dataset(transitions);
        }
        let step_count = PRETRAINING_ROUND_COUNT * dataset.count_round_steps(settings);
        dynamics.train_network(&dataset, TrainingOptions::new(step_count, LEARNING_RATE), generator);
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
            logged_states: Mixture::fit_states(&dataset.transitions.inputs, log.observation_count, generator),
            roles,
            behavior,
            policy,
            dynamics,
            behavior_critic: Critic::new(columns, architectures.behavior_critic, generator),
            critic: Critic::new(columns, architectures.critic, generator),
            pending_round: None,
        };
        let mut run = Self { state, dataset, saturations };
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
        let behaviors = state.behavior.predict_rows(&take_columns(&transitions.inputs, 0..site.log.observation_count));
        let saturations = complete_inputs(&mut transitions, &behaviors, site, &normalizations);
        if state.statistics.reward_change.is_significant() {
            transitions.compute_times();
        }
        Self { dataset: state.dynamics.create_dataset(transitions), saturations, state }
    }

    /// Returns false if the fleet has agreed on other roles than this run uses.
    pub fn matches_roles(&self, model: &GlobalModel) -> bool {
        model.get_roles().is_none_or(|roles| roles == self.state.roles)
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

        // 1. Continue training the dynamics model.
        self.finish_round(site, should_stop);
        self.state.pending_round = (position.index_in_run + 1 < position.round_count).then_some(position);

        // 2. Express the global policy and the fleet's logged range in this site's coordinates.
        let state = &self.state;
        let single_site_model = (settings.method == Method::SingleSite)
            .then(|| baselines::create_single_site_model(model, &state.statistics, &state.policy));
        let model = single_site_model.as_ref().unwrap_or(model);
        let policy = match model.is_trained() {
            true => model.get_site_network(&site.profile, &state.statistics.moments.replace_zero_scales()),
            false => state.policy.clone(),
        };
        let (state_ranges, penalty_ranges) =
            find_penalty_ranges(model, &state.statistics, &self.dataset.transitions, &self.saturations);

        // 3. Run the policy in the dynamics model, and fit the critic to the action gradients of the returns.
        let environment = Environment {
            policy: Some(&policy),
            state_ranges,
            penalty_ranges,
            penalty_weight: RANGE_PENALTY * compute_mean(state.behavior_critic.get_scales().iter().copied()),
            noise_scale: EXPLORATION_NOISE * position.get_decay(FINAL_CRITIC_FACTOR),
            ..self.create_environment(site)
        };
        let options = TrainingOptions {
            step_count: settings.critic_step_count,
            learning_rate: LEARNING_RATE * position.get_decay(FINAL_CRITIC_FACTOR),
            should_stop,
        };
        let mut critic = state.critic.clone();
        let (targets, critic_loss) = critic.train_on_rollouts(&environment, options, generator);

        // 4. Summarize what the coordinator needs. The dynamics model and the rows stay here.
        let [held_out_state_error, held_out_reward_error] = state.dynamics.get_held_out_errors();
        let mut upload = Upload {
            critic: critic.get_network().clone(),
            behavior_critic: state.behavior_critic.get_network().clone(),
            critic_scales: [critic.get_scales(), state.behavior_critic.get_scales()].concat(),
            behavior: state.behavior.clone(),
            policy: (!model.is_trained()).then_some(policy),
            summary: Summary {
                statistics: state.statistics.clone(),
                logged_states: state.logged_states.clone(),
                visited_states: Mixture::fit_states(&targets.states, site.log.observation_count, generator),
                policy_value: compute_mean(targets.values.iterate_rows().map(|row| row[0])),
                metrics: SiteMetrics { held_out_state_error, held_out_reward_error, critic_loss },
            },
        };
        self.state.critic = critic;
        if settings.method.has_local_policies() && model.is_trained() {
            self.state.policy = baselines::improve_local_policy(model, &upload, settings, position, generator)?;
            upload.policy = Some(self.state.policy.clone());
        }
        Ok(upload)
    }

    /// Trains the dynamics model for the next round, unless that has been done.
    pub fn finish_round(&mut self, site: &Site, should_stop: &dyn Fn() -> bool) {
        let Some(position) = self.state.pending_round.take() else { return };
        let options = TrainingOptions {
            step_count: self.dataset.count_round_steps(&site.settings),
            learning_rate: LEARNING_RATE * position.get_decay(FINAL_STEP_FACTOR),
            should_stop,
        };
        self.state.dynamics.train_network(
            &self.dataset,
            options,
            &mut site.create_generator("dynamics", position.index_in_run),
        );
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
            penalty_weight: 0.0,
            task_discount: site.task.discount as f32,
            settings: &site.settings,
        }
    }
}
