//! Fits a site's [`Origin`]: one network that holds its limits and its operator's curves.

use pessimist_constraint::{ConstraintCritic, FleetEffects, Side, SiteEffects};
use pessimist_nn::{Matrix, Mlp};
use pessimist_task::LoggedConstraint;
use rand::RngExt;

use super::Site;
use super::run::Run;
use crate::context::{Origin, OriginLimit, SiteConstraints};
use crate::normalization::{MAX_STORAGE_INPUT, Normalization, replace_inputs};
use crate::random::{Generator, sample_normal};
use crate::statistics::compute_mean;
use crate::training::{LEARNING_RATE, TrainingOptions, clamp_columns, create_network, take_rows};

/// The number of logged states to which an origin is fitted.
const STATE_COUNT: usize = 8192;
/// The number of gradient steps in the fit of an origin.
const STEP_COUNT: usize = 4000;
/// The largest perturbation of a sensor in the origin's fit, in standard deviations. A policy moves the sensors that
/// limits read.
const MAX_SENSOR_NOISE: f32 = 2.5;
/// The lowest multiple of a logged margin in the origin's fit. It is negative, so that the fit includes violations.
const MIN_MARGIN_FACTOR: f32 = -0.2;

/// A site's origin under one version's [`FleetEffects`].
pub struct FittedOrigin {
    pub fleet: FleetEffects,
    pub origin: Origin,
    pub constraints: SiteConstraints,
    /// The indices of the log's constraints whose limits are all origins.
    pub guarded_constraints: Vec<usize>,
}

/// Returns the side of the limit that `action` runs at. A reward that rises away from a limit rules that side out.
fn find_binding_side(critic: &ConstraintCritic, fleet: &FleetEffects, action: usize) -> Option<Side> {
    let is_binding =
        |side: Side| critic.is_guarded(action, side) && side.get_sign() * fleet.get_reward_gain(action) >= 0.0;
    match Side::ALL.map(is_binding) {
        [true, false] => Some(Side::Lower),
        [false, true] => Some(Side::Upper),
        _ => None,
    }
}

impl Run {
    pub fn fit_origin(&self, site: &Site, effects: SiteEffects, fleet: &FleetEffects) -> FittedOrigin {
        let Site { task, log, .. } = site;
        let generator = &mut site.create_generator("origin", 0);
        let critic = ConstraintCritic::from_log(task, log, &effects, fleet);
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
        let states = approach_bounds(&logged, &critic, &controlled, &coordinates.observation);
        let mut states = perturb_sensors(&states, &controlled, generator);
        clamp_columns(&mut states, &coordinates.observation.normalize_limits(&task.observations));
        let curves = coordinates.action.denormalize_matrix(&self.state.uploaded_behavior.predict_rows(&logged));
        let limits = compute_limits(&states);
        let observations = coordinates.observation.denormalize_matrix(&logged);
        let sides: Vec<_> = (0..log.action_count).map(|action| find_binding_side(&critic, fleet, action)).collect();
        let targets = Matrix::from_fn(STATE_COUNT, log.action_count, |row, action| {
            let origins = sides[action].map_or(&curves, |side| &limits[side as usize]);
            coordinates.action.normalize_value(action, origins[(row, action)])
        });
        let describe_limit = |(action, side): (usize, &Option<Side>)| {
            let Some(side) = *side else { return OriginLimit::NONE };
            // In a logged state, strong feedback asks for the end of the action's range at every plant.
            let find_steady_limit = |row: usize| {
                let [min, max] = action_ranges[action];
                critic.find_steady_limit(action, side, observations.get_row(row), curves[(row, action)]).clamp(min, max)
            };
            OriginLimit { sign: -side.get_sign(), mean: compute_mean((0..STATE_COUNT).map(find_steady_limit)) }
        };

        let is_guarded = |logged: &LoggedConstraint| {
            let index = task.constraints.iter().position(|declared| declared.name == logged.name);
            let bounds = Side::ALL.into_iter().zip([logged.min, logged.max]);
            bounds.filter(|(_, bound)| bound.abs() < f32::MAX).all(|(side, _)| {
                let action = index.and_then(|index| critic.find_guarding_action(index, side));
                action.is_some_and(|action| sides[action].is_some())
            })
        };

        // The other sensors and the storage levels predict the targets in the log, but not under another policy.
        let is_read = |column: usize| is_disturbance(column) && inputs.scale[column] > 0.0 || sensors.contains(&column);
        let network = fit_network(&states, is_read, &targets, generator);
        FittedOrigin {
            fleet: fleet.clone(),
            guarded_constraints: (0..log.constraints.len())
                .filter(|&index| is_guarded(&log.constraints[index]))
                .collect(),
            origin: Origin { coordinates, network, inputs },
            constraints: SiteConstraints { effects, limits: sides.iter().enumerate().map(describe_limit).collect() },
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

/// Returns `states`, with the margins that have strong feedback reduced in every second row. The policy settles where they
/// are 0, which can be far more than [`MAX_SENSOR_NOISE`] from the log.
fn approach_bounds(
    states: &Matrix,
    critic: &ConstraintCritic,
    sensors: &[usize],
    coordinates: &Normalization,
) -> Matrix {
    let sensors: Vec<_> = sensors.iter().map(|&column| (column, coordinates.scale[column])).collect();
    let (observations, mut states) = (coordinates.denormalize_matrix(states), states.clone());
    for row in (0..STATE_COUNT).step_by(2) {
        let mut observation = observations.get_row(row).to_vec();
        let factor = MIN_MARGIN_FACTOR + (1.0 - MIN_MARGIN_FACTOR) * (row as f32 / STATE_COUNT as f32).powi(2);
        critic.scale_margins(&mut observation, &sensors, factor);
        for &(column, scale) in &sensors {
            states[(row, column)] += (observation[column] - observations[(row, column)]) / scale;
        }
    }
    states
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
