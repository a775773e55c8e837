//! Fits a site's [`Origin`]: one network that holds its limits and its operator's curves.

use pessimist_constraint::{ConstraintCritic, Side, SiteEffects};
use pessimist_nn::{Matrix, Mlp};
use rand::RngExt;

use super::Site;
use super::run::Run;
use crate::constants::*;
use crate::context::{FleetConstraints, Origin, SiteConstraints, Slack};
use crate::normalization::{Normalization, replace_inputs};
use crate::random::{Generator, sample_normal};
use crate::statistics::{compute_mean, compute_quantile};
use crate::training::{TrainingOptions, clamp_columns, create_network, fit_ridge_regression, take_rows};

const STATE_COUNT: usize = 8192;
const STEP_COUNT: usize = 4000;
/// A policy moves the sensors that limits read, so the fit perturbs them by up to this many standard deviations.
const MAX_SENSOR_NOISE: f32 = 2.5;
/// An operator's least slack is this quantile of its curve's distance from the limit.
const SLACK_QUANTILE: f32 = 0.1;
/// A limit binds in the conditions in which the tightest operators' slack is below this quantile.
const BINDING_QUANTILE: f32 = 0.25;
/// The origin moves from the limit to the operator's curve as that slack grows by these multiples of the action's
/// typical standard deviation.
const RETURN_RANGE: [f32; 2] = [2.0, 4.0];

/// A site's origin under one version's [`FleetConstraints`].
pub struct FittedOrigin {
    pub fleet: FleetConstraints,
    pub origin: Origin,
    pub constraints: SiteConstraints,
}

/// Logged states with everything that the origin's targets are computed from. Actions are in raw units.
struct Samples<'a> {
    critic: ConstraintCritic,
    fleet: &'a FleetConstraints,
    /// The disturbances in the site's coordinates, and 0 for the other observations.
    disturbances: Matrix,
    curves: Matrix,
    /// The lower and the upper limits at the logged states,
    logged_limits: [Matrix; 2],
    /// and after perturbing the sensors that they read.
    limits: [Matrix; 2],
}

impl Samples<'_> {
    fn copy_curve(&self, action: usize) -> Vec<f32> {
        self.curves.iterate_rows().map(|row| row[action]).collect()
    }

    /// Returns the side of the limit that `action` runs at. A reward that rises away from a limit rules that side out.
    fn find_binding_side(&self, action: usize) -> Option<Side> {
        let reward_gain = self.fleet.effects.get_reward_gain(action);
        let is_binding = |side, sign: f32| self.critic.is_guarded(action, side) && sign * reward_gain >= 0.0;
        match [is_binding(Side::Lower, -1.0), is_binding(Side::Upper, 1.0)] {
            [true, false] => Some(Side::Lower),
            [false, true] => Some(Side::Upper),
            _ => None,
        }
    }

    /// Returns the origin of `action` at each state, and the operator's slack.
    ///
    /// A limit that acts at once or corrects its own error is the origin. Any other may be far from what ends the saving, such as a cold day's capacity. So the
    /// origin keeps the tightest operators' margin, and is the site's own curve wherever those keep a larger one.
    fn approach_limit(&self, action: usize, side: Side) -> (Vec<f32>, Slack) {
        let (index, sign) = if side == Side::Lower { (0, 1.0) } else { (1, -1.0) };
        let (logged_limits, limits) = (&self.logged_limits[index], &self.limits[index]);
        let distances = Matrix::from_fn(STATE_COUNT, 1, |row, _| {
            sign * (self.curves[(row, action)] - logged_limits[(row, action)])
        });
        let mut slopes = fit_ridge_regression(&self.disturbances, &distances, |_| true).get_parameters().to_vec();
        slopes.pop();
        let slack = Slack {
            sign,
            least: compute_quantile(distances.as_slice().iter().copied(), SLACK_QUANTILE),
            mean_limit: compute_mean(logged_limits.iterate_rows().map(|row| row[action])),
            slopes,
        };
        if self.critic.has_exact_limit(action, side) {
            return (limits.iterate_rows().map(|row| row[action]).collect(), Slack { least: 0.0, ..slack });
        }
        let Some(margin) = self.fleet.get_margin(action).filter(|margin| margin.sign == sign) else {
            return (self.copy_curve(action), slack);
        };
        let predict_slack = |state: &[f32]| state.iter().zip(&margin.slopes).map(|(value, slope)| value * slope).sum();
        let slacks: Vec<f32> = self.disturbances.iterate_rows().map(predict_slack).collect();
        let binding_slack = compute_quantile(slacks.iter().copied(), BINDING_QUANTILE);
        let compute_origin = |(row, slack): (usize, &f32)| {
            let [start, end] = RETURN_RANGE;
            let weight = ((slack - binding_slack - start) / (end - start)).clamp(0.0, 1.0);
            limits[(row, action)] + sign * (margin.size + weight * (distances[(row, 0)] - margin.size).max(0.0))
        };
        (slacks.iter().enumerate().map(compute_origin).collect(), slack)
    }
}

impl Run {
    pub fn fit_origin(&self, site: &Site, effects: SiteEffects, fleet: &FleetConstraints) -> FittedOrigin {
        let Site { task, log, .. } = site;
        let generator = &mut site.create_generator("origin", 0);
        let critic = ConstraintCritic::from_log(task, log, &effects, &fleet.effects);
        let (coordinates, inputs) =
            (self.state.statistics.moments.replace_zero_scales(), self.create_relative_inputs());
        let action_ranges: Vec<_> = task.actions.iter().map(|action| [action.min, action.max]).collect();
        let compute_limits = |states: &Matrix| {
            let mut limits = critic.compute_limits(&coordinates.observation.denormalize_matrix(states));
            limits.iter_mut().for_each(|limits| clamp_columns(limits, &action_ranges));
            limits
        };

        let transitions = &self.dataset.transitions;
        let rows: Vec<usize> = (0..STATE_COUNT).map(|_| generator.random_range(0..transitions.count_rows())).collect();
        let logged = take_rows(&transitions.inputs, &rows, 0..log.observation_count);
        let sensors = critic.list_feedback_observations();
        let is_disturbance = |column: usize| transitions.columns.disturbances.contains(&column);
        let controlled: Vec<usize> = sensors.iter().copied().filter(|&column| !is_disturbance(column)).collect();
        let mut states = perturb_sensors(&logged, &controlled, generator);
        clamp_columns(&mut states, &coordinates.observation.normalize_limits(&task.observations));
        let samples = Samples {
            fleet,
            disturbances: keep_columns(&logged, is_disturbance),
            curves: coordinates.action.denormalize_matrix(&self.state.uploaded_behavior.predict_rows(&logged)),
            logged_limits: compute_limits(&logged),
            limits: compute_limits(&states),
            critic,
        };
        let compute_origins = |action: usize| {
            let (origins, slack) =
                samples.find_binding_side(action).map(|side| samples.approach_limit(action, side)).unzip();
            (origins.unwrap_or_else(|| samples.copy_curve(action)), slack)
        };
        let (origins, slacks): (Vec<Vec<f32>>, Vec<_>) = (0..log.action_count).map(compute_origins).unzip();
        let targets = Matrix::from_fn(STATE_COUNT, log.action_count, |row, action| {
            coordinates.action.normalize_value(action, origins[action][row])
        });

        // The other sensors and the storage levels predict the targets in the log, but not under another policy.
        let is_read = |column: usize| is_disturbance(column) && inputs.scale[column] > 0.0 || sensors.contains(&column);
        let network = fit_network(&states, is_read, &targets, generator);
        FittedOrigin {
            fleet: fleet.clone(),
            origin: Origin { coordinates, network, inputs },
            constraints: SiteConstraints { effects, slacks },
        }
    }

    /// Returns the disturbances that vary, as they are, and each storage level in terms of its bounds.
    fn create_relative_inputs(&self) -> Normalization {
        let scales = &self.state.statistics.moments.observation.scale;
        let mut inputs = Normalization { mean: vec![0.0; scales.len()], scale: vec![0.0; scales.len()] };
        for &column in self.dataset.transitions.columns.disturbances.iter().filter(|&&column| scales[column] > 0.0) {
            inputs.scale[column] = 1.0;
        }
        for storage in self.saturations.iter().filter(|saturation| saturation.is_integrator(saturation.observation)) {
            let [low, high] = storage.bounds;
            inputs.mean[storage.observation] = 0.5 * (low + high);
            inputs.scale[storage.observation] = (high - low) / (2.0 * MAX_STORAGE_INPUT);
        }
        inputs
    }
}

fn perturb_sensors(states: &Matrix, sensors: &[usize], generator: &mut Generator) -> Matrix {
    let mut states = states.clone();
    for state in states.iterate_rows_mut() {
        let scale = MAX_SENSOR_NOISE * generator.random::<f32>().powi(2);
        for &column in sensors {
            state[column] += scale * sample_normal(generator);
        }
    }
    states
}

/// Returns `states` with 0 in the other columns.
fn keep_columns(states: &Matrix, is_kept: impl Fn(usize) -> bool) -> Matrix {
    let get_value = |row, column| if is_kept(column) { states[(row, column)] } else { 0.0 };
    Matrix::from_fn(states.get_row_count(), states.get_column_count(), get_value)
}

/// Fits a network that reads only the columns of `states` for which `is_read` holds.
fn fit_network(states: &Matrix, is_read: impl Fn(usize) -> bool, targets: &Matrix, generator: &mut Generator) -> Mlp {
    let (observation_count, action_count) = (states.get_column_count(), targets.get_column_count());
    let network = create_network(Origin::create_architecture(observation_count, action_count), generator);
    let mut network = replace_inputs(&network, observation_count, |column| (!is_read(column)).then_some(0.0));
    // The scale of an action that a site never varies says nothing about the scale of its origin.
    let coordinates = Normalization::measure_moments(targets.as_slice(), action_count).replace_zero_scales();
    let (states, targets) = (keep_columns(states, is_read), coordinates.normalize_matrix(targets));
    TrainingOptions::new(STEP_COUNT, LEARNING_RATE).fit_targets(&mut network, &states, &targets, generator);
    coordinates.convert_output_layer(&mut network, &Normalization::create_identity(action_count));
    network
}
