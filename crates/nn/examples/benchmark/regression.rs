//! A network fitted to a known value function: the speed of a plain regression step, and the error that BF16
//! adds to advantages.

use std::time::Instant;

use pessimist_nn::{Architecture, Matrix, Mlp, Precision, Tape, create_trainer};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::OBSERVATION_COUNT;

const BATCH_SIZE: usize = 128;
const ROW_COUNT: usize = 1 << 14;
const STATE_COUNT: usize = 1024;
/// The step of the first action, whose range is -1 to 1.
const ACTION_STEP: f32 = 0.1;

/// Values have a deviation near 1, and one `ACTION_STEP` changes them by about 0.01.
fn compute_value(input: &[f32]) -> f32 {
    let state_value = (2.0 * input[0]).sin() + 2.0 * input[1] * input[2] + input[3].abs();
    state_value - 0.07 * (input[OBSERVATION_COUNT] - input[4]).powi(2)
}

fn compute_rms_difference(left: &[f32], right: &[f32]) -> f32 {
    (left.iter().zip(right).map(|(left, right)| (left - right).powi(2)).sum::<f32>() / left.len() as f32).sqrt()
}

pub fn measure_fit(architecture: Architecture, precision: Precision, step_count: usize) -> anyhow::Result<Value> {
    let mut rng = SmallRng::seed_from_u64(0);
    let width = architecture.input_width;
    let [inputs, states] =
        [ROW_COUNT, STATE_COUNT].map(|row_count| Matrix::from_fn(row_count, width, |_, _| rng.random_range(-1.0..1.0)));
    let targets: Vec<f32> = inputs.iterate_rows().map(compute_value).collect();
    let learning_rate = 0.5 / architecture.hidden_widths.iter().fold(64, |largest, &width| width.max(largest)) as f32;
    let mut network = Mlp::new(architecture, &mut rng)?;
    let mut trainer = create_trainer(network.get_architecture(), precision, rayon::current_num_threads());
    let (mut batch, mut best_rate) = (Matrix::default(), 0.0_f64);
    let start = Instant::now();
    for step in 0..step_count {
        let step_start = Instant::now();
        let indices: [usize; BATCH_SIZE] = std::array::from_fn(|_| rng.random_range(0..ROW_COUNT));
        batch.gather_rows(&inputs, &indices, width);
        let mut errors = trainer.run_forward(&network, &batch).clone();
        errors.as_mut_slice().iter_mut().zip(indices).for_each(|(value, index)| *value -= targets[index]);
        trainer.descend_gradient(&mut network, &errors, learning_rate * (1.0 - step as f32 / step_count as f32));
        best_rate = best_rate.max(step_start.elapsed().as_secs_f64().recip());
    }
    let rate = step_count as f64 / start.elapsed().as_secs_f64();

    let mut stepped = states.clone();
    stepped.iterate_rows_mut().for_each(|row| row[OBSERVATION_COUNT] += ACTION_STEP);
    let expected: Vec<f32> = stepped
        .iterate_rows()
        .zip(states.iterate_rows())
        .map(|(to, from)| compute_value(to) - compute_value(from))
        .collect();
    let [(f32_differences, f32_slopes), (bf16_differences, bf16_slopes)] =
        [Precision::F32, Precision::Bf16].map(|precision| estimate_advantages(&network, &states, &stepped, precision));
    let scale = compute_rms_difference(&expected, &[0.0; STATE_COUNT]);
    // Each error is relative to the root mean square of the true advantages.
    Ok(json!({
        "steps_per_second": rate.round(),
        "best_steps_per_second": best_rate.round(),
        "advantage_scale": scale,
        "fit_error": compute_rms_difference(&f32_differences, &expected) / scale,
        "bf16_difference_error": compute_rms_difference(&bf16_differences, &f32_differences) / scale,
        "bf16_gradient_error": compute_rms_difference(&bf16_slopes, &f32_slopes) / scale,
    }))
}

/// Returns the advantages as differences of outputs, and as the input gradient times the step.
fn estimate_advantages(network: &Mlp, states: &Matrix, stepped: &Matrix, precision: Precision) -> (Vec<f32>, Vec<f32>) {
    let (mut tape, mut input_gradient) = (Tape::new(precision), Matrix::default());
    let mut differences = network.predict_output(stepped, &mut tape).as_slice().to_vec();
    differences.iter_mut().zip(network.run_forward(states, &mut tape).as_slice()).for_each(|(to, from)| *to -= from);
    let steps = Matrix::from_vec(STATE_COUNT, 1, vec![ACTION_STEP; STATE_COUNT]);
    network.run_backward(&mut tape, &steps, None, Some(&mut input_gradient));
    (differences, input_gradient.iterate_rows().map(|row| row[OBSERVATION_COUNT]).collect())
}
