//! A site's own policy: the global one, improved with the site's own model and critic.
//!
//! The global policy holds what the fleet has learned, and only the site's log shows where this plant's constraints
//! bind. So each action follows the site's critic plus a bounded pull toward the global policy. The result never
//! leaves the site.

use pessimist_nn::{Matrix, Mlp};
use rand::RngExt;

use super::Site;
use super::critic::Critic;
use super::rollout::Environment;
use super::run::Run;
use crate::evaluation::Estimate;
use crate::merge::aggregation::SITE_ERROR_FRACTION;
use crate::merge::ensemble::SUPPORT_RADIUS;
use crate::merge::update::{GRADIENT_DAMPING, MIN_ACTION_SCALE, MIN_RETURN_WEIGHT};
use crate::mixture::Mixture;
use crate::random::{Generator, sample_normal};
use crate::schedule::{FINAL_CRITIC_FACTOR, FINAL_STEP_FACTOR};
use crate::states::PERTURBED_STATE_FRACTION;
use crate::statistics::compute_median;
use crate::training::{LEARNING_RATE, TrainingOptions, compute_actions, fit_policy};
use crate::upload::{Architectures, compute_identifiability};
use crate::{GlobalModel, RoundPosition, Settings};

/// The number of rounds in which a site adapts the shared policy.
const ADAPTATION_ROUND_COUNT: usize = 12;
/// The number of initial rounds in which the policy only moves to its anchor, since a new critic ignores delayed
/// effects.
const CRITIC_WARMUP_ROUND_COUNT: usize = 2;
/// The fraction of the typical gradient that a step's damping includes. It is below [`GRADIENT_DAMPING`], since most of
/// that gradient is stored energy and no lasting effect.
const OWN_TYPICAL_DAMPING: f32 = 0.05;
/// The lambda of the return's derivatives. It is high, since the value network cannot learn a tank's value in
/// [`ADAPTATION_ROUND_COUNT`] rounds.
const OWN_LAMBDA: f32 = 0.99;
/// The distance from the logged actions beyond which the dynamics model is extrapolated linearly, at a plant that
/// measures every constraint.
const EXTRAPOLATION_RADIUS: f32 = 2.0;
/// The standard deviation of the noise on the controlled observations in the policy's fit, at a plant that measures
/// every constraint.
const SENSOR_NOISE: f32 = 1.0;
/// The fraction of the adaptation's states that come from the log instead of the rollouts.
const OWN_LOGGED_STATE_FRACTION: f64 = 0.25;
/// The largest scale of the perturbation of an adaptation state's controlled observations.
const MAX_OWN_PERTURBATION: f32 = 2.0;

/// How far a site's own critic may lead its policy.
struct Limits {
    /// The largest distance from the logged actions, in their standard deviations, unless the anchor is farther.
    radius: f32,
    /// The state distance at which the critic's weight is halved.
    state_distance: f32,
    /// Replaces `Settings::pessimism`.
    pessimism: f32,
    /// The largest pull toward the anchor, in typical gradients at the logged actions.
    anchor_weight: f32,
}

/// The limits at a plant where a failure may not show in the log. One site's model errs sooner there than the fleet's
/// median.
const DEFAULT_LIMITS: Limits =
    Limits { radius: SUPPORT_RADIUS, state_distance: 2.0, pessimism: 0.25, anchor_weight: 0.5 };
/// The limits at a plant that measures or estimates every constraint. The constraints then bound the policy instead of
/// the logged range.
const MONITORED_LIMITS: Limits =
    Limits { radius: 40.0, state_distance: f32::INFINITY, pessimism: 0.0, anchor_weight: 0.03 };

/// What decides the change of one action at one state. Offsets are relative to the policy's action.
#[derive(Clone, Copy)]
struct Evidence {
    /// From the critic of the site's policy.
    estimate: Estimate,
    /// From the critic of the logged actions.
    logged: Estimate,
    global_offset: f32,
    identifiability: f32,
    /// The state's distance from the site's logged states.
    state_distance: f32,
}

impl Evidence {
    /// Returns `offset` limited to `radius` standard deviations around the mean logged action.
    fn limit_offset(&self, offset: f32, radius: f32) -> f32 {
        let Estimate { offset: mean, standard_deviation, .. } = self.estimate;
        offset.max(mean - radius * standard_deviation).min(mean + radius * standard_deviation)
    }

    /// Returns the offset of the global policy, or of the logged actions' edge where the plant's own log clearly says
    /// that the return falls in that direction. The global action then suits another design.
    fn find_anchor(&self) -> f32 {
        let direction = (self.global_offset - self.logged.offset).signum();
        let significance = -direction * self.logged.gradient / (SITE_ERROR_FRACTION * self.logged.dispersion);
        let excess = self.global_offset - self.limit_offset(self.global_offset, SUPPORT_RADIUS);
        self.global_offset - self.identifiability * significance.clamp(0.0, 1.0) * excess
    }

    /// Returns a damped Newton step. `scale` and `typical_gradient` are the action's over all states.
    fn compute_change(&self, scale: f32, typical_gradient: f32, step_size: f32, limits: &Limits) -> f32 {
        let Estimate { gradient, negated_hessian, dispersion, offset, standard_deviation } = self.estimate;
        let error = limits.pessimism * SITE_ERROR_FRACTION * dispersion;
        let lower_bound = gradient + error * (offset / standard_deviation).clamp(-SUPPORT_RADIUS, SUPPORT_RADIUS);
        // A constraint's penalty can be hundreds of times the reward's gradient, and the critic's errors grow with it.
        // Without `dispersion`, such an error would get as long a step as a true gradient.
        let damping = OWN_TYPICAL_DAMPING * typical_gradient
            + GRADIENT_DAMPING * gradient.abs()
            + dispersion
            + scale * negated_hessian.max(0.0)
            + error;
        let support = (1.0 + (self.state_distance / limits.state_distance).powi(4)).recip();
        let weight =
            self.identifiability * support.max(if lower_bound * offset > 0.0 { MIN_RETURN_WEIGHT } else { 0.0 });

        // The pull is the gradient of a Huber loss, so a constraint's penalty can outweigh it at any distance.
        let anchor = self.find_anchor();
        let anchor_weight = limits.anchor_weight * typical_gradient / (anchor / scale).abs().max(1.0);
        let change = step_size * (weight * scale * lower_bound + anchor_weight * anchor)
            / (weight * damping + anchor_weight + 1e-20);
        let supported = self.limit_offset(change, limits.radius);
        change.max(supported.min(anchor)).min(supported.max(anchor))
    }
}

impl Run {
    /// Returns the site's policy, in its coordinates. It does not depend on the rounds that the site has trained.
    pub fn adapt_policy(&self, site: &Site, model: &GlobalModel) -> Mlp {
        let Site { log, task, settings, .. } = site;
        let generator = &mut site.create_generator("adaptation", 0);
        let statistics = &self.state.statistics;
        let normalizations = statistics.moments.replace_zero_scales();
        let global_policy = model.get_site_network(&self.get_context(), &normalizations);
        let action_ranges = normalizations.action.normalize_limits(&task.actions);
        let typical_variations = model.header.action_variations.as_ref().unwrap_or(&statistics.action_variations);
        let identifiabilities = statistics.measure_identifiabilities(typical_variations);
        let is_monitored = log.constraints.len() >= task.constraints.len().max(1);
        let limits = if is_monitored { &MONITORED_LIMITS } else { &DEFAULT_LIMITS };
        // The critic has to see what the plant would run, also beyond the log.
        let rollout_settings = &Settings { support_limit: f32::INFINITY, ..settings.clone() };

        let architecture = Architectures::new(log.observation_count, log.action_count, settings).critic;
        let mut critic = Critic::new(&self.dataset.transitions.columns, architecture, generator);
        let mut policy = global_policy.clone();
        for index_in_run in 0..ADAPTATION_ROUND_COUNT {
            let position = RoundPosition { index_in_run, round_count: ADAPTATION_ROUND_COUNT };
            let mut environment = self.create_policy_environment(site, model, &policy, position);
            (environment.settings, environment.derivative_lambda) = (rollout_settings, OWN_LAMBDA);
            if is_monitored {
                remove_range_limits(&mut environment);
            }
            let options = TrainingOptions::new(settings.critic_step_count, LEARNING_RATE);
            let is_warmup = index_in_run < CRITIC_WARMUP_ROUND_COUNT;
            let train_critic = if is_warmup { Critic::train_on_rollouts } else { Critic::continue_training };
            let visited = train_critic(&mut critic, &environment, options, generator).0.states;

            let mut states = self.sample_states(&visited, settings.probe_count, generator);
            let state_distances = self.state.logged_states.measure_distances(&states);
            let [mut actions, global_actions] =
                [&policy, &global_policy].map(|network| compute_actions(network, &states, &action_ranges));
            let behaviors = self.state.behavior.predict_rows(&states);
            let critics = [&critic, &self.state.behavior_critic]
                .map(|critic| (critic.get_network().predict_rows(&states), critic.get_scales()));
            let step_size = position.get_decay(FINAL_STEP_FACTOR);
            let mut scales = Vec::new();
            for (action, &identifiability) in identifiabilities.iter().enumerate() {
                let typical_variation = typical_variations[action] / normalizations.action.scale[action];
                let collect_evidence = |(row, &state_distance)| {
                    let [mut estimate, logged] = critics.each_ref().map(|(outputs, critic_scales)| {
                        let estimate =
                            Estimate::from_outputs(outputs.get_row(row), critic_scales, behaviors.get_row(row), action);
                        Estimate { offset: estimate.offset - actions[(row, action)], ..estimate }
                    });
                    // A log without variation gets the support of a typical one.
                    estimate.standard_deviation =
                        logged.standard_deviation.max((1.0 - identifiability) * typical_variation);
                    // A trial identifies an effect in its own season long before it does in the whole log.
                    let variation =
                        f32::from(is_monitored) * logged.standard_deviation * statistics.moments.action.scale[action];
                    let identifiability =
                        identifiability.max(compute_identifiability(variation, typical_variations[action]));
                    let global_offset = global_actions[(row, action)] - actions[(row, action)];
                    Evidence { estimate, logged, global_offset, identifiability, state_distance }
                };
                let rows: Vec<Evidence> = state_distances.iter().enumerate().map(collect_evidence).collect();
                let scale =
                    compute_median(rows.iter().map(|row| row.estimate.standard_deviation)).max(MIN_ACTION_SCALE);
                let typical_gradient = self.state.behavior_critic.get_typical_gradient(action);
                let range = log.action_limits[action].range;
                let [min, max] =
                    [range.min, range.max].map(|limit| normalizations.action.normalize_value(action, limit as f32));
                for (row, evidence) in rows.iter().enumerate() {
                    let change = match is_warmup {
                        true => evidence.find_anchor(),
                        false => evidence.compute_change(scale, typical_gradient, step_size, limits),
                    };
                    actions[(row, action)] = (actions[(row, action)] + change).max(min).min(max);
                }
                scales.push(scale);
            }
            if is_monitored {
                self.add_sensor_noise(&mut states, generator);
            }
            let step_count = settings.policy_step_count.div_ceil(if index_in_run == 0 { 1 } else { 4 });
            fit_policy(&mut policy, &states, &actions, &action_ranges, &scales, (step_count, step_size), generator);
        }
        policy
    }

    /// Weakens the feedback of a policy that is fitted at `states`. One that copies its last action from a sensor takes
    /// hours to reach its offset after each baseline block. A slow integrator, such as a tank's level, stays exact.
    fn add_sensor_noise(&self, states: &mut Matrix, generator: &mut Generator) {
        for &column in &self.dataset.transitions.columns.controlled {
            let is_integrator = self.saturations.iter().any(|saturation| saturation.is_integrator(column));
            if !is_integrator && self.state.statistics.moments.observation.scale[column] > 0.0 {
                states.iterate_rows_mut().for_each(|state| state[column] += SENSOR_NOISE * sample_normal(generator));
            }
        }
    }

    /// Draws observations from `visited` and from the log, whose states the policy starts in, and perturbs some.
    fn sample_states(&self, visited: &Matrix, state_count: usize, generator: &mut Generator) -> Matrix {
        let transitions = &self.dataset.transitions;
        let width = transitions.columns.observation_count;
        let mut states = Matrix::create_zeros(state_count, width);
        for state in states.iterate_rows_mut() {
            let source = if generator.random_bool(OWN_LOGGED_STATE_FRACTION) { &transitions.inputs } else { visited };
            state.copy_from_slice(&source.get_row(generator.random_range(0..source.get_row_count()))[..width]);
        }
        let mixture = Mixture::fit_states(&states, width, generator);
        if !mixture.components.is_empty() {
            let count = (PERTURBED_STATE_FRACTION * state_count as f32) as usize;
            let [first, second] = [(); 2].map(|()| mixture.sample_states(count, generator));
            for row in 0..count {
                let factor = generator.random_range(0.0..MAX_OWN_PERTURBATION);
                for &column in &transitions.columns.controlled {
                    states[(row, column)] += factor * (first[(row, column)] - second[(row, column)]);
                }
            }
        }
        states
    }
}

/// Lets rollouts leave the logged range, and with less noise, approach the constraints.
fn remove_range_limits(environment: &mut Environment) {
    environment.state_ranges.fill([f32::MIN, f32::MAX]);
    environment.penalty_weight = 0.0;
    environment.noise_scale *= FINAL_CRITIC_FACTOR;
    environment.extrapolation_radius = EXTRAPOLATION_RADIUS;
}
