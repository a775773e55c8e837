//! A site's training in one run: the preparation, and the work of each round.

use pessimist_nn::{Matrix, Mlp, TensorMap};
use pessimist_task::Role;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::Site;
use super::behavior::{clone_policy, fit_behavior};
use super::critic::Critic;
use super::dynamics::{Residuals, Trend, create_residual_network, train_residual_network};
use super::influence::{complete_roles, measure_influences};
use super::rollout::Simulator;
use super::saturation::{Saturation, apply_saturations};
use super::targets::compute_targets;
use super::transitions::{Columns, Transitions};
use crate::estimate::SiteNetworks;
use crate::mixture::Mixture;
use crate::probes::sample_probes;
use crate::random::Generator;
use crate::scaling::Scaling;
use crate::statistics::compute_mean;
use crate::step::{Member, Step, StepState, compute_actions, compute_consensus, scale_learning_rate};
use crate::training::Fit;
use crate::upload::{Summary, Upload};
use crate::{GlobalModel, Method, RoundPosition};

/// A dynamics model and the critic that learns from it. The twins share no network and no rollout.
#[derive(Clone, Serialize, Deserialize)]
struct Twin {
    dynamics: Mlp,
    critic: Critic,
}

/// Everything that a site has learned. All networks work in `summary.coordinates`.
#[derive(Clone, Serialize, Deserialize)]
pub struct NightState {
    roles: Vec<Role>,
    is_calibrated: bool,
    columns: Columns,
    summary: Summary,
    behavior: Mlp,
    trend: Trend,
    twins: [Twin; 2],
    policy: Mlp,
    step_state: StepState,
}

pub struct Night {
    state: NightState,
    transitions: Transitions,
    residuals: Residuals,
    saturations: Vec<Saturation>,
}

/// What the parts of one round share.
struct Round<'a> {
    site: &'a Site,
    /// In the site's coordinates.
    action_limits: Vec<[f32; 2]>,
    observation_limits: Vec<[f32; 2]>,
    position: RoundPosition,
    should_stop: &'a dyn Fn() -> bool,
}

impl Night {
    /// Fits the networks that do not depend on the policy. `influences` are those of an earlier preparation.
    pub fn prepare(site: &Site, model: &GlobalModel, influences: Option<Vec<f32>>, generator: &mut Generator) -> Self {
        let (settings, header) = (&site.settings, &model.header);
        let mut coordinates = site.coordinates.clone();
        if header.is_calibrated {
            // Other sites' states are far out of range in a column that barely varies here.
            let floor = settings.x("floor", 1.0);
            widen_scaling(&mut coordinates.observation, &header.coordinates.observation, floor);
            widen_scaling(&mut coordinates.action, &header.coordinates.action, floor);
        }
        let influences = influences.unwrap_or_else(|| measure_influences(&header.roles, &site.log, generator));
        let roles = complete_roles(&header.roles, &influences);
        let columns = Columns::new(&roles, site.log.action_count, settings);
        let mut transitions = Transitions::new(&site.log, &coordinates, &columns);
        let behavior = fit_behavior(&transitions, &columns, generator);
        let policy =
            clone_policy(&transitions, &columns, &settings.policy_widths, 2 * settings.policy_step_count, generator);
        let saturations = apply_saturations(&mut transitions, &columns);
        let trend = Trend::fit(&transitions, &columns, settings, generator);
        let residuals = trend.compute_residuals(&transitions, &columns);
        let twins = [(); 2].map(|()| {
            let mut dynamics = create_residual_network(&transitions, &settings.dynamics_widths, generator);
            let fit = Fit::new(settings.dynamics_step_count, settings.x("dynamics_rate", 8e-3));
            train_residual_network(&mut dynamics, &transitions, &residuals, fit, settings, generator);
            for _ in 0..2 {
                let fit = Fit {
                    batch_size: settings.x("batch", 128.0) as usize,
                    is_preconditioned: settings.x("soap", 0.0) > 0.0,
                    ..fit
                };
                train_residual_network(&mut dynamics, &transitions, &residuals, fit, settings, generator);
            }
            Twin { dynamics, critic: Critic::new(&columns, settings, generator) }
        });
        let horizon = 1.0 / (1.0 - site.task.discount as f32 * (1.0 - transitions.get_terminal_rate()));
        let summary = Summary {
            coordinates,
            influences,
            coverage: site.coverage.clone(),
            logged_states: Mixture::fit(&transitions.inputs, columns.observation_count, generator),
            visited_states: Mixture::default(),
            logged_value: horizon * compute_mean(site.log.rewards.iter().copied()),
            policy_value: 0.0,
        };

        let state = NightState {
            roles,
            is_calibrated: header.is_calibrated,
            summary,
            behavior,
            policy,
            columns,
            trend,
            twins,
            step_state: StepState::default(),
        };
        Self { state, transitions, residuals, saturations }
    }

    pub fn restore(site: &Site, state: NightState) -> Self {
        let mut transitions = Transitions::new(&site.log, &state.summary.coordinates, &state.columns);
        let saturations = apply_saturations(&mut transitions, &state.columns);
        let residuals = state.trend.compute_residuals(&transitions, &state.columns);
        Self { state, transitions, residuals, saturations }
    }

    pub fn get_state(&self) -> &NightState {
        &self.state
    }

    pub fn into_influences(self) -> Vec<f32> {
        self.state.summary.influences
    }

    /// Returns false if the fleet has since agreed on coordinates, or on other roles than this site inferred.
    pub fn matches_model(&self, model: &GlobalModel) -> bool {
        self.state.is_calibrated == model.header.is_calibrated
            && self.state.roles == complete_roles(&model.header.roles, &self.state.summary.influences)
    }

    pub fn train_round(
        &mut self,
        site: &Site,
        model: &GlobalModel,
        position: RoundPosition,
        should_stop: &dyn Fn() -> bool,
        generator: &mut Generator,
    ) -> TensorMap<'static> {
        let coordinates = &self.state.summary.coordinates;
        let round = Round {
            site,
            action_limits: model.get_action_limits(&coordinates.action),
            observation_limits: model.get_observation_limits(&coordinates.observation),
            position,
            should_stop,
        };
        let follows_global_policy = model.header.is_started && site.settings.method != Method::SingleSite;
        let mut policy = match follows_global_policy {
            true => model.header.coordinates.convert_policy(&model.network, coordinates),
            false => self.state.policy.clone(),
        };
        let observations = self.train_critics(&round, &policy, generator);
        self.state.summary.visited_states = Mixture::fit(&observations, observations.column_count(), generator);
        if !position.is_warmup() && !self.state.summary.visited_states.components.is_empty() {
            self.improve_policy(&round, &mut policy, generator);
        }
        if policy.architecture() == self.state.policy.architecture() {
            self.state.policy = policy;
        }
        // The models train last, so that a round that is stopped early still updates the critics.
        self.train_dynamics(&round, generator);
        if site.settings.x("debug", 0.0) == 1.0 && position.index_in_run.is_multiple_of(13) {
            let p = crate::training::predict_rows(&self.state.twins[0].dynamics, &self.residuals.features);
            let e: Vec<f32> = (0..self.residuals.deviations.len())
                .map(|c| {
                    crate::statistics::compute_root_mean_square(
                        p.rows().zip(self.residuals.values.rows()).map(|(p, t)| p[c] - t[c]),
                    )
                })
                .collect();
            eprint!("{:?} ", self.saturations.iter().map(|s| (s.observation, s.action)).collect::<Vec<_>>());
            eprintln!(
                "{} rows {} dev {:.3?} err {e:.3?} norm {:?} value {:.1} {:.1}",
                site.id,
                p.row_count(),
                self.residuals.deviations,
                self.state.twins[0].critic.get_max_norm(0.99999, &site.settings) / 10.0,
                self.state.summary.logged_value,
                self.state.summary.policy_value
            );
        }
        let upload = Upload {
            critics: self.get_critics(),
            behavior: self.state.behavior.clone(),
            policy: self.state.policy.clone(),
            critic_scale: self.transitions.reward_deviation,
            summary: self.state.summary.clone(),
        };
        upload.into_tensors()
    }

    fn get_critics(&self) -> [Mlp; 2] {
        self.state.twins.each_ref().map(|twin| twin.critic.get_advantage_network())
    }

    /// Trains the critics of `policy`. Returns a sample of the observations that it visits.
    fn train_critics(&mut self, round: &Round, policy: &Mlp, generator: &mut Generator) -> Matrix {
        let (Self { state, transitions, residuals, saturations }, &Round { site, position, should_stop, .. }) =
            (self, round);
        let (settings, discount, width) = (&site.settings, site.task.discount as f32, state.columns.observation_count);
        let (mut observations, mut values) = (Vec::new(), Vec::new());
        for twin in &mut state.twins {
            let simulator = Simulator {
                columns: &state.columns,
                transitions,
                residuals,
                linear: &state.trend.linear,
                network: &state.trend.fold_whitening(&twin.dynamics),
                behavior: &state.behavior,
                policy,
                action_limits: &round.action_limits,
                observation_limits: &round.observation_limits,
                saturations,
                discount,
                terminal_penalty: settings.x("risk", 0.0) * state.summary.logged_value.max(0.0)
                    / transitions.reward_deviation,
                noise_scale: settings.x("noise", 0.4) * position.get_decay(settings.x("final_noise", 0.5)),
                settings,
            };
            let steps = simulator.run_rollouts(should_stop, generator);
            let max_norm = twin.critic.get_max_norm(discount, settings);
            let targets = compute_targets(&simulator, &steps, &twin.critic.get_value_network(), max_norm);
            let learning_rate =
                settings.x("critic_rate", 8e-3) * position.get_decay(settings.x("final_critic_rate", 0.5));
            let fit = Fit { should_stop, ..Fit::new(settings.critic_step_count, learning_rate) };
            twin.critic.fit_targets(&targets, &state.columns, fit, settings, generator);
            values.push(compute_mean(targets.values.rows().map(|row| row[0])));
            for _ in 0..1536.min(targets.states.row_count()) {
                observations
                    .extend(&targets.states.row(generator.random_range(0..targets.states.row_count()))[..width]);
            }
        }
        state.summary.policy_value = compute_mean(values) * transitions.reward_deviation;
        Matrix::from_vec(observations.len() / width, width, observations)
    }

    fn train_dynamics(&mut self, round: &Round, generator: &mut Generator) {
        let settings = &round.site.settings;
        let fit = Fit {
            step_count: settings.dynamics_step_count,
            learning_rate: settings.x("later_rate", 5e-3) * round.position.get_decay(settings.x("final_rate", 0.1)),
            batch_size: settings.x("batch", 128.0) as usize,
            is_preconditioned: settings.x("soap", 0.0) > 0.0,
            precision: if settings.x("f32", 0.0) > 0.0 {
                pessimist_nn::Precision::F32
            } else {
                pessimist_nn::Precision::Bf16
            },
            should_stop: round.should_stop,
        };
        for twin in &mut self.state.twins {
            train_residual_network(&mut twin.dynamics, &self.transitions, &self.residuals, fit, settings, generator);
        }
    }

    /// Takes the coordinator's step with this site's twins alone, so the result stays near `policy` and the log.
    fn improve_policy(&mut self, round: &Round, policy: &mut Mlp, generator: &mut Generator) {
        let (settings, action_count) = (&round.site.settings, round.action_limits.len());
        let Summary { visited_states, logged_states, .. } = &self.state.summary;
        let (count, controlled) = (settings.probe_count.div_ceil(2), &self.state.columns.controlled);
        let observations =
            &sample_probes(visited_states, count, controlled, &round.observation_limits, settings, generator);
        let distances = logged_states.measure_distances(observations, settings.x("bandwidth", 0.15));
        let actions = compute_actions(policy, observations, &round.action_limits);
        let networks = SiteNetworks { critics: &self.get_critics(), behavior: &self.state.behavior, critic_scale: 1.0 };
        let estimates = networks.compute_estimates(observations, &actions, &Scaling::create_identity(action_count));
        let members = [Member {
            estimates: &estimates,
            state_weights: vec![1.0; observations.row_count()],
            precisions: vec![1.0; action_count],
            trust: 1.0,
            slope_factor: 1.0,
        }];
        let combine = |index| {
            compute_consensus(
                &members,
                index / action_count,
                index % action_count,
                distances[index / action_count],
                settings,
            )
        };
        let consensus: Vec<_> = (0..estimates.len()).map(combine).collect();
        let step = Step {
            observations,
            actions: &actions,
            consensus: &consensus,
            action_limits: &round.action_limits,
            required_support: settings.x("required", 0.03),
            step_scale: 1.0,
            position: round.position,
            settings,
        };
        let learning_rate = scale_learning_rate(settings.x("policy_rate", 2e-3), policy.architecture());
        let fit =
            Fit { should_stop: round.should_stop, ..Fit::new(settings.policy_step_count.div_ceil(4), learning_rate) };
        step.improve_policy(policy, &mut self.state.step_state, fit, generator);
    }
}

fn widen_scaling(local: &mut Scaling, fleet: &Scaling, floor: f32) {
    local.deviation.iter_mut().zip(&fleet.deviation).for_each(|(local, fleet)| *local = local.max(floor * fleet));
}
