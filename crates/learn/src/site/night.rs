//! A site's training in one run.

use pessimist_nn::{Matrix, Mlp, TensorMap};
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::Site;
use super::behavior::clone_policy;
use super::critic::Critic;
use super::dynamics::{count_round_steps, create_residual_network, train_residual_network};
use super::influence::measure_influences;
use super::preparation::{Dataset, Preparation};
use super::rollout::Simulator;
use crate::combination::{CombinedEstimate, Member};
use crate::estimate::SiteNetworks;
use crate::mixture::{Mixture, SAMPLE_SIZE};
use crate::probes::sample_probes;
use crate::random::{Generator, create_generator};
use crate::scaling::Scaling;
use crate::statistics::compute_mean;
use crate::step::{Step, StepState, compute_actions};
use crate::training::Fit;
use crate::upload::{Summary, Upload};
use crate::{Ablation, GlobalModel, Method, RoundPosition, Settings};

/// The dynamics models get this many rounds' steps before the first rollout.
const PRETRAINING_ROUND_COUNT: usize = 3;
/// From this many transitions on, the twins take turns at training one dynamics model, since the number of steps then
/// limits its accuracy. With fewer, noise limits it, so each twin has its own model and its own validation rows.
const SHARED_MODEL_ROW_COUNT: usize = 50_000;
const LEARNING_RATE: f32 = 8e-3;
/// The rollouts' exploration noise at the start of a run, in standard deviations of the logged actions.
const EXPLORATION_NOISE: f32 = 0.3;

/// A dynamics model and the critic that learns from it. The twins share no critic and no rollout.
#[derive(Clone, Serialize, Deserialize)]
struct Twin {
    dynamics: Mlp,
    critic: Critic,
}

/// Everything that a site has learned, in the coordinates of `preparation`.
#[derive(Clone, Serialize, Deserialize)]
pub struct NightState {
    pub preparation: Preparation,
    logged_states: Mixture,
    twins: [Twin; 2],
    policy: Mlp,
    step_state: StepState,
    /// The round whose dynamics fit is still to be done. Its upload does not depend on that fit.
    pending_fit: Option<RoundPosition>,
}

pub struct Night {
    pub state: NightState,
    dataset: Dataset,
}

/// What the parts of one round share. The limits are in the site's coordinates.
struct Round<'a> {
    site: &'a Site,
    action_limits: Vec<[f32; 2]>,
    observation_limits: Vec<[f32; 2]>,
    has_margin: bool,
    position: RoundPosition,
    should_stop: &'a dyn Fn() -> bool,
}

fn train_dynamics(twins: &mut [Twin; 2], dataset: &Dataset, settings: &Settings, fit: Fit, generator: &mut Generator) {
    let Dataset { transitions, residuals, .. } = dataset;
    let is_shared = transitions.count_rows() >= SHARED_MODEL_ROW_COUNT;
    for index in 0..2 {
        if is_shared {
            twins[index].dynamics = twins[1 - index].dynamics.clone();
        }
        let fold = (!is_shared && !settings.is_ablated(Ablation::Validation)).then_some(index);
        train_residual_network(&mut twins[index].dynamics, transitions, residuals, fold, fit, generator);
    }
}

impl Night {
    pub fn new(site: &Site, model: &GlobalModel, generator: &mut Generator) -> Self {
        let settings = &site.settings;
        let influences = model.header.influences.clone().unwrap_or_else(|| measure_influences(&site.log, generator));
        let (preparation, dataset) = Preparation::new(site, model, influences, generator);
        let (columns, transitions) = (&preparation.columns, &dataset.transitions);
        let mut twins = [(); 2].map(|()| Twin {
            dynamics: create_residual_network(transitions, &settings.dynamics_widths, generator),
            critic: Critic::new(columns, settings, generator),
        });
        let fit = Fit::new(PRETRAINING_ROUND_COUNT * count_round_steps(transitions, settings), LEARNING_RATE);
        train_dynamics(&mut twins, &dataset, settings, fit, &mut Generator::from_seed(generator.random()));
        let policy = clone_policy(
            transitions,
            columns,
            &model.get_action_limits(&preparation.coordinates.action),
            settings,
            generator,
        );
        let logged_states = Mixture::fit_states(&transitions.inputs, columns.observation_count, generator);
        Self {
            state: NightState {
                preparation,
                logged_states,
                twins,
                policy,
                step_state: StepState::default(),
                pending_fit: None,
            },
            dataset,
        }
    }

    pub fn from_state(site: &Site, state: NightState) -> Self {
        Self { dataset: state.preparation.build_dataset(site), state }
    }

    pub fn train_round(
        &mut self,
        site: &Site,
        model: &GlobalModel,
        position: RoundPosition,
        should_stop: &dyn Fn() -> bool,
        generator: &mut Generator,
    ) -> TensorMap<'static> {
        self.finish_round(site, should_stop);
        self.state.preparation.update_behavior(site, model, generator);
        let coordinates = &self.state.preparation.coordinates;
        let action_limits = model.get_action_limits(&coordinates.action);
        let observation_limits = model.get_observation_limits(&coordinates.observation, Some(&site.coverage));
        let has_margin = match site.settings.method {
            // A site that learns alone has no check, so the choice among its checkpoints decides its trial.
            Method::SingleSite => !position.is_trial_due(),
            _ => model.header.has_margin,
        };
        let round = Round { site, action_limits, observation_limits, has_margin, position, should_stop };
        let mut policy = match model.header.is_started && site.settings.method != Method::SingleSite {
            true => model.header.coordinates.convert_policy(&model.network, coordinates),
            false => self.state.policy.clone(),
        };
        let (visited_states, policy_value) = self.train_critics(&round, &policy, generator);
        if !position.is_warmup() && !visited_states.components.is_empty() {
            self.improve_policy(&round, &mut policy, &visited_states, generator);
        }
        // Warm-up uploads keep the imitation policy, which may still be chosen as the start. A global policy from a
        // run with other widths does not fit this run's upload layout.
        if !position.is_warmup() && policy.get_architecture() == self.state.policy.get_architecture() {
            self.state.policy = policy;
        }
        self.state.pending_fit = (position.index_in_run + 1 < position.round_count).then_some(position);
        self.build_upload(site, visited_states, policy_value).into_tensors()
    }

    /// Trains the dynamics models for the next round, unless that has been done.
    pub fn finish_round(&mut self, site: &Site, should_stop: &dyn Fn() -> bool) {
        let Some(position) = self.state.pending_fit.take() else { return };
        // With a random stream of their own, a site's models are the same under every method and policy.
        let purpose = format!("dynamics/{}", site.id);
        let generator = &mut create_generator(site.settings.seed, &purpose, position.index_in_run as u64);
        let learning_rate = LEARNING_RATE * position.get_decay(0.1);
        let step_count = count_round_steps(&self.dataset.transitions, &site.settings);
        let fit = Fit { step_count, learning_rate, should_stop };
        train_dynamics(&mut self.state.twins, &self.dataset, &site.settings, fit, generator);
    }

    fn build_upload(&self, site: &Site, visited_states: Mixture, policy_value: f32) -> Upload<Vec<f32>> {
        let (NightState { preparation, logged_states, policy, .. }, transitions) =
            (&self.state, &self.dataset.transitions);
        let horizon = 1.0 / (1.0 - site.task.discount * f64::from(1.0 - transitions.get_terminal_rate()));
        let summary = Summary {
            coordinates: preparation.coordinates.clone(),
            influences: preparation.influences.clone(),
            coverage: site.coverage.clone(),
            logged_states: logged_states.clone(),
            visited_states,
            logged_value: horizon as f32 * compute_mean(site.log.rewards.iter().copied()),
            policy_value: policy_value * transitions.reward_deviation,
        };
        let (behavior, critic_scale) = (preparation.behavior.clone(), transitions.reward_deviation);
        Upload { critics: self.get_critics(), behavior, policy: policy.clone(), critic_scale, summary }
    }

    fn get_critics(&self) -> [Mlp; 2] {
        self.state.twins.each_ref().map(|twin| twin.critic.get_advantage_network())
    }

    /// Trains the critics of `policy`. Returns the states that it visits, and its mean value there.
    fn train_critics(&mut self, round: &Round, policy: &Mlp, generator: &mut Generator) -> (Mixture, f32) {
        let (NightState { preparation, twins, .. }, settings) = (&mut self.state, &round.site.settings);
        let (task_horizon, width) =
            ((1.0 - round.site.task.discount).recip() as f32, preparation.columns.observation_count);
        let learning_rate = LEARNING_RATE * round.position.get_decay(0.5);
        let fit = Fit { step_count: settings.critic_step_count, learning_rate, should_stop: round.should_stop };
        let safe_ranges = match round.has_margin {
            true => self.dataset.find_safe_ranges(&preparation.columns, &round.observation_limits),
            false => round.observation_limits.clone(),
        };
        let (mut observations, mut values) = (Vec::new(), Vec::new());
        for twin in twins {
            let simulator = Simulator {
                columns: &preparation.columns,
                transitions: &self.dataset.transitions,
                residuals: &self.dataset.residuals,
                saturations: &self.dataset.saturations,
                linear: &preparation.trend.linear,
                network: &preparation.trend.fold_whitening(&twin.dynamics),
                behavior: &preparation.behavior,
                policy,
                action_limits: &round.action_limits,
                observation_limits: &round.observation_limits,
                discount: 1.0 - (settings.horizon_factor * task_horizon).recip(),
                safe_ranges: &safe_ranges,
                noise_scale: EXPLORATION_NOISE * round.position.get_decay(0.5),
                settings,
            };
            let steps = simulator.run_rollouts(round.should_stop, generator);
            // One standard deviation of the state is worth at most a few of the reward in each step of the horizon.
            let targets = twin.critic.fit_rollouts(&simulator, &steps, 2.0 * task_horizon, fit, generator);
            values.push(compute_mean(targets.values.iterate_rows().map(|row| row[0])));
            for _ in 0..targets.states.get_row_count().min(SAMPLE_SIZE / 2) {
                observations.extend(
                    &targets.states.get_row(generator.random_range(0..targets.states.get_row_count()))[..width],
                );
            }
        }
        let observations = Matrix::from_vec(observations.len() / width, width, observations);
        (Mixture::fit_states(&observations, width, generator), compute_mean(values))
    }

    /// Takes the coordinator's step with this site's twins alone, so the result stays near `policy` and the log.
    fn improve_policy(&mut self, round: &Round, policy: &mut Mlp, states: &Mixture, generator: &mut Generator) {
        let (settings, action_count, preparation) =
            (&round.site.settings, round.action_limits.len(), &self.state.preparation);
        let (count, controlled) = (settings.probe_count.div_ceil(2), &preparation.columns.controlled);
        let observations = &sample_probes(states, count, controlled, &round.observation_limits, settings, generator);
        let actions = &compute_actions(policy, observations, &round.action_limits);
        let networks =
            SiteNetworks { critics: &self.get_critics(), behavior: &preparation.behavior, critic_scale: 1.0 };
        let estimates = networks.compute_estimates(observations, actions, &Scaling::create_identity(action_count));
        let members = [Member::new(&estimates, &vec![1.0; count], 1.0, settings)];
        let distances = self.state.logged_states.measure_distances(observations);
        let combine_estimates =
            |index| CombinedEstimate::new(&members, index, distances[index / action_count], settings);
        let step = Step {
            observations,
            actions,
            consensus: &(0..estimates.len()).map(combine_estimates).collect::<Vec<_>>(),
            action_limits: &round.action_limits,
            site_count: 1,
            present_shares: &vec![1.0; action_count],
            step_scales: &vec![1.0; action_count],
            position: round.position,
            settings,
        };
        let step_count = settings.policy_step_count.div_ceil(8);
        step.improve_policy(policy, &mut self.state.step_state, step_count, round.should_stop, generator);
    }
}
