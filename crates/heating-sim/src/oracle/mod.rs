//! The oracle policy: a neural controller optimised directly on the simulator, by backpropagation through time.
//! Reports call its score the `ceiling`.
//!
//! It sees the standard form's observations and nothing else. The optimised weights are part of the crate, so that
//! evaluation takes no training; `cargo run --release --example train_ceiling` reproduces them.

mod dual;

use std::array;

use anyhow::Result;
use pessimist_nn::{Activation, Adam, Architecture, Matrix, Mlp, Policy, Tape};
use rand::RngExt;
use rayon::prelude::*;

use self::dual::Dual;
use crate::Plant;
use crate::dynamics::{ACTION_COUNT, Snapshot, State};
use crate::form::{Form, OFFSET_LIMITS, STANDARD_OBSERVATION_COUNT, compute_standard_observation};
use crate::random::{Purpose, create_rng};
use crate::real::Real;
use crate::rollout::{BATCH_EPISODE_COUNT, Episode, SCORED_STEPS, WARM_UP_STEPS};
use crate::weather::STEPS_PER_YEAR;

const STATE_COUNT: usize = 7;
/// One step is differentiated with respect to the state, then the network's outputs.
type StepDual = Dual<{ STATE_COUNT + ACTION_COUNT }>;

const HIDDEN_WIDTHS: [usize; 3] = [128; 3];
const BATCHES_PER_ITERATION: usize = 8;
const LOOKAHEAD_STEPS: usize = 192;
/// Typical values and spreads of the observations under a good controller.
const OBSERVATION_CENTERS: [f32; STANDARD_OBSERVATION_COUNT] =
    [0.4, 0.4, 0.4, 0.0, 0.0, 0.0, 67.0, 12.0, 12.0, 11.0, 42.0, 0.5, 0.35, 0.5, 0.5, 0.2];
const OBSERVATION_SPREADS: [f32; STANDARD_OBSERVATION_COUNT] =
    [0.2, 0.2, 0.2, 0.7, 0.7, 0.15, 6.0, 6.0, 6.0, 6.0, 3.0, 0.2, 0.2, 0.2, 0.35, 0.2];

pub fn load_oracle() -> Policy {
    Policy::from_onnx(include_bytes!("oracle.onnx")).expect("the embedded oracle is a valid policy")
}

pub struct OracleSettings {
    pub iteration_count: usize,
    pub learning_rate: f32,
    /// The plants to optimise for. If empty, every episode has a new random plant.
    pub plants: Vec<Plant>,
}

/// Optimises a controller on weather that nothing else uses. The result does not depend on the number of threads.
pub fn train_oracle(settings: &OracleSettings) -> Result<Policy> {
    let architecture = Architecture::new(STANDARD_OBSERVATION_COUNT, &HIDDEN_WIDTHS, ACTION_COUNT)
        .with_output_activation(Activation::Tanh);
    let mut network = Mlp::new(architecture, &mut create_rng(0, Purpose::OracleTraining, 0))?;
    network.scale_output_layer(0.1);
    let mut optimizer = Adam::new(network.get_parameters().len(), settings.learning_rate);
    let mut tapes: Vec<Vec<Tape>> = (0..BATCHES_PER_ITERATION).map(|_| create_tapes()).collect();
    for iteration in 0..settings.iteration_count {
        let compute_batch_gradient = |(batch_index, tapes): (usize, &mut Vec<Tape>)| {
            let episodes = sample_batch(&settings.plants, 1 + iteration * BATCHES_PER_ITERATION + batch_index);
            compute_cost_gradient(&network, &episodes, LOOKAHEAD_STEPS, tapes)
        };
        let gradients: Vec<Vec<f32>> = tapes.par_iter_mut().enumerate().map(compute_batch_gradient).collect();
        let mut gradient = vec![0.0; network.get_parameters().len()];
        gradients.iter().for_each(|batch_gradient| add_values(&mut gradient, batch_gradient));
        // A unit norm keeps one episode with an unstable loop from dominating Adam's moments.
        let norm = gradient.iter().map(|value| value * value).sum::<f32>().sqrt();
        gradient.iter_mut().for_each(|value| *value /= norm);
        optimizer.learning_rate = settings.learning_rate * (1.0 - iteration as f32 / settings.iteration_count as f32);
        optimizer.apply_gradient(network.get_parameters_mut(), &gradient);
    }
    create_policy(network)
}

fn create_policy(network: Mlp) -> Result<Policy> {
    let (action_min, action_max) = OFFSET_LIMITS.into_iter().unzip();
    let scales = OBSERVATION_SPREADS.map(f32::recip);
    Ok(Policy::new(network, OBSERVATION_CENTERS.into(), scales.into(), action_min, action_max)?)
}

fn create_tapes() -> Vec<Tape> {
    (0..WARM_UP_STEPS + SCORED_STEPS).map(|_| Tape::default()).collect()
}

fn sample_batch(plants: &[Plant], batch_index: usize) -> Vec<Episode> {
    let mut rng = create_rng(0, Purpose::OracleTraining, batch_index);
    let sample_episode = |_| {
        let plant = if plants.is_empty() {
            Plant::sample_parameters(&mut rng)
        } else {
            plants[rng.random_range(0..plants.len())]
        };
        Episode::sample_for_plant(plant, rng.random_range(0..STEPS_PER_YEAR), &mut rng)
    };
    (0..BATCH_EPISODE_COUNT).map(sample_episode).collect()
}

/// Returns the gradient, in the network's parameters, of the total cost of `episodes`.
///
/// The warm-up's cost counts, and the last `lookahead_steps` use constant parameters. Otherwise the controller
/// learns to tell the time, stores heat while that is free and spends it before the end
/// (journal/decisions/learner/ceiling.md).
fn compute_cost_gradient(network: &Mlp, episodes: &[Episode], lookahead_steps: usize, tapes: &mut [Tape]) -> Vec<f32> {
    let mut states: Vec<State<f32>> = episodes.iter().map(|episode| episode.initial_state).collect();
    let mut input = Matrix::create_zeros(episodes.len(), STANDARD_OBSERVATION_COUNT);
    let mut history = Vec::with_capacity(tapes.len());
    for (step, tape) in tapes.iter_mut().enumerate() {
        let snapshots: Vec<_> = (episodes.iter().zip(&states))
            .map(|(episode, state)| Snapshot::new(&episode.plant, &episode.conditions[step], *state))
            .collect();
        for (row, snapshot) in input.iterate_rows_mut().zip(&snapshots) {
            row.copy_from_slice(&compute_input(snapshot));
        }
        let output = network.run_forward(&input, tape).clone();
        let next_states = (snapshots.iter().zip(output.iterate_rows()))
            .map(|(snapshot, row)| snapshot.apply_setpoints(convert_output(snapshot, |index| row[index])).next_state)
            .collect();
        history.push((std::mem::replace(&mut states, next_states), output));
    }

    let mut gradient = vec![0.0; network.get_parameters().len()];
    let (mut step_gradient, mut input_gradient) = (gradient.clone(), Matrix::default());
    let mut output_gradient = Matrix::create_zeros(episodes.len(), ACTION_COUNT);
    // For each episode, the gradient of all later costs in the state.
    let mut adjoints = vec![[0.0; STATE_COUNT]; episodes.len()];
    let mut inputs = Vec::with_capacity(episodes.len());
    for (step, (states, output)) in history.iter().enumerate().rev() {
        inputs.clear();
        for (index, episode) in episodes.iter().enumerate() {
            let values = flatten_state(states[index]);
            let state = unflatten_state(array::from_fn(|i| StepDual::create_variable(values[i], i)));
            let snapshot = Snapshot::new(&episode.plant, &episode.conditions[step], state);
            let setpoints = convert_output(&snapshot, |i| Dual::create_variable(output[(index, i)], STATE_COUNT + i));
            let transition = snapshot.apply_setpoints(setpoints);
            let cost = transition.avoidable_cost
                + compute_dot_product(&flatten_state(transition.next_state), &adjoints[index]);
            adjoints[index].copy_from_slice(&cost.partials[..STATE_COUNT]);
            output_gradient.get_row_mut(index).copy_from_slice(&cost.partials[STATE_COUNT..]);
            inputs.push(compute_input(&snapshot));
        }
        let parameter_gradient = (step + lookahead_steps < history.len()).then_some(&mut step_gradient[..]);
        network.run_backward(&mut tapes[step], &output_gradient, parameter_gradient, Some(&mut input_gradient));
        add_values(&mut gradient, &step_gradient);
        for ((adjoint, input), row) in adjoints.iter_mut().zip(&inputs).zip(input_gradient.iterate_rows()) {
            add_values(adjoint, &compute_dot_product(input, row).partials[..STATE_COUNT]);
        }
    }
    gradient
}

fn compute_input<R: Real>(snapshot: &Snapshot<R>) -> [R; STANDARD_OBSERVATION_COUNT] {
    let observation = compute_standard_observation(snapshot);
    array::from_fn(|index| (observation[index] - OBSERVATION_CENTERS[index]) * OBSERVATION_SPREADS[index].recip())
}

/// Maps the network's outputs, each from -1 to 1, to setpoints.
fn convert_output<R: Real>(snapshot: &Snapshot<R>, get_output: impl Fn(usize) -> R) -> [R; ACTION_COUNT] {
    let offsets = array::from_fn(|index| {
        let (min, max) = OFFSET_LIMITS[index];
        (get_output(index) + 1.0) * (0.5 * (max - min)) + min
    });
    Form::Standard.convert_to_setpoints(snapshot, offsets)
}

fn flatten_state<R: Copy>(state: State<R>) -> [R; STATE_COUNT] {
    let [first, second, third] = state.pipe_temperatures;
    [state.supply_temperature, state.supply_average, state.pressure, state.storage_level, first, second, third]
}

fn unflatten_state<R: Copy>(values: [R; STATE_COUNT]) -> State<R> {
    let [supply_temperature, supply_average, pressure, storage_level, pipe_temperatures @ ..] = values;
    State { supply_temperature, supply_average, pipe_temperatures, pressure, storage_level }
}

fn compute_dot_product(values: &[StepDual], weights: &[f32]) -> StepDual {
    values.iter().zip(weights).fold(Dual::from(0.0), |sum, (&value, &weight)| sum + value * weight)
}

fn add_values(sums: &mut [f32], values: &[f32]) {
    sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cost_gradient_matches_finite_differences() {
        let architecture =
            Architecture::new(STANDARD_OBSERVATION_COUNT, &[16], ACTION_COUNT).with_hidden_activation(Activation::Tanh);
        let mut network = Mlp::new(architecture, &mut create_rng(1, Purpose::OracleTraining, 0)).unwrap();
        network.scale_output_layer(0.2);
        let episodes = sample_batch(&[], 0);
        let gradient = compute_cost_gradient(&network, &episodes, 0, &mut create_tapes());
        let compute_cost = |parameter_index: usize, change: f32| {
            let mut network = network.clone();
            network.get_parameters_mut()[parameter_index] += change;
            let mut total_cost = 0.0;
            for episode in &episodes {
                let (mut state, mut tape) = (episode.initial_state, Tape::default());
                for conditions in &episode.conditions {
                    let snapshot = Snapshot::new(&episode.plant, conditions, state);
                    let input = Matrix::from_slice(1, STANDARD_OBSERVATION_COUNT, &compute_input(&snapshot));
                    let output = network.predict_output(&input, &mut tape);
                    let transition = snapshot.apply_setpoints(convert_output(&snapshot, |index| output[(0, index)]));
                    total_cost += f64::from(transition.avoidable_cost);
                    state = transition.next_state;
                }
            }
            total_cost as f32
        };
        for index in (0..gradient.len()).rev().step_by(11) {
            let expected = (compute_cost(index, 1e-3) - compute_cost(index, -1e-3)) / 2e-3;
            assert!((gradient[index] - expected).abs() < 0.3 + 0.02 * expected.abs(), "{} {expected}", gradient[index]);
        }
    }
}
