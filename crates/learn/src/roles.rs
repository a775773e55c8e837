//! Measures which observations the actions influence, for tasks that declare no roles.
//!
//! One network predicts the action and each observation's later change from the recent past. It also predicts how
//! that change depends on the part of the action that the past does not explain. An observation that this part helps
//! to predict on held-out rows is controlled (residual-on-residual regression: Nie and Wager, 2021).

use pessimist_nn::Matrix;
use pessimist_task::{Log, Role, Variable};
use rand::seq::IndexedRandom;

use crate::normalization::Normalization;
use crate::random::Generator;
use crate::training::{MEDIUM_WIDTHS, TrainingOptions, create_architecture, create_network};

/// The delays, in steps, at which an observation's change is tested for an action's effect.
const ROLE_TEST_DELAYS: [usize; 3] = [1, 4, 16];
/// The fraction of the variance of an observation's changes that the actions' residuals must explain for it to count as
/// controlled.
const MIN_PARTIAL_R_SQUARED: f32 = 0.002;
/// The fraction of a predictable observation's variance, such as a clock's, that approximation errors can reach.
const APPROXIMATION_ERROR_FRACTION: f32 = 0.05;
/// The most rows that the role test samples.
const MAX_ROW_COUNT: usize = 60_000;
/// The number of rows that the role test needs.
const MIN_ROW_COUNT: usize = 500;

/// Returns the declared roles of `observations`, and infers the others from [`measure_partial_r_squared`].
pub fn complete_roles(observations: &[Variable], partial_r_squared: &[f32]) -> Vec<Role> {
    let infer_role = |row: &[f32]| if row.iter().any(is_significant) { Role::Controlled } else { Role::Disturbance };
    let rows = partial_r_squared.chunks(partial_r_squared.len() / observations.len());
    observations.iter().zip(rows).map(|(observation, row)| observation.role.unwrap_or(infer_role(row))).collect()
}

/// Returns the actions that move `observation`. If [`measure_partial_r_squared`] has found none, any action may.
pub fn list_causes(
    partial_r_squared: &[f32],
    observation_count: usize,
    observation: usize,
) -> impl Iterator<Item = usize> {
    let action_count = partial_r_squared.len() / observation_count;
    let row = &partial_r_squared[observation * action_count..][..action_count];
    (0..action_count).filter(|&action| is_significant(&row[action]) || !row.iter().any(is_significant))
}

fn is_significant(r_squared: &f32) -> bool {
    *r_squared > MIN_PARTIAL_R_SQUARED
}

/// Returns, row-major `[observations, actions]`, the fraction of the observation's changes that the action's unexpected
/// part explains. A log that is too small for the test gives 1, since treating a disturbance as controlled costs only
/// accuracy.
pub fn measure_partial_r_squared(log: &Log, generator: &mut Generator) -> Vec<f32> {
    let (observation_count, action_count) = (log.observation_count, log.action_count);
    let rows = log.segments.iter().flat_map(|segment| {
        (segment.start_row + 1..segment.end_row.saturating_sub(1)).map(|row| (row, segment.end_row - 1))
    });
    // A held action has no unexpected part, so its rows would measure only the network's approximation errors.
    let (mut rows, held_rows): (Vec<_>, Vec<_>) =
        rows.partition(|&(row, _)| log.get_action(row) != log.get_action(row - 1));
    if rows.len() < MIN_ROW_COUNT {
        rows.extend(held_rows);
    }
    let mut rows: Vec<(usize, usize)> = rows.sample(generator, MAX_ROW_COUNT).copied().collect();
    if rows.len() < MIN_ROW_COUNT {
        return vec![1.0; observation_count * action_count];
    }
    rows.sort_unstable();
    let (inputs, targets) = build_examples(log, &rows);
    let training_count = rows.len() * 3 / 4;
    let training_inputs =
        Matrix::from_fn(training_count, inputs.get_column_count(), |row, column| inputs[(row, column)]);

    // The outputs are the action, the changes, and one coefficient for each change and action.
    let (target_count, change_count) = (targets.get_column_count(), ROLE_TEST_DELAYS.len() * observation_count);
    let output_count = target_count + change_count * action_count;
    let mut network =
        create_network(create_architecture(inputs.get_column_count(), &MEDIUM_WIDTHS, output_count), generator);
    let explain_change = |errors: &[f32], coefficients: &[f32]| -> f32 {
        coefficients.iter().zip(errors).map(|(coefficient, error)| coefficient * error).sum()
    };
    TrainingOptions::from_row_count(log.count_rows() / 5).train_network(
        &mut network,
        &training_inputs,
        &targets,
        generator,
        |row, output, gradient| {
            let (errors, coefficient_gradients) = gradient.split_at_mut(target_count);
            errors
                .iter_mut()
                .zip(output)
                .zip(targets.get_row(row))
                .for_each(|((error, x), target)| *error = x - target);
            let coefficients = output[target_count..].chunks_exact(action_count);
            let gradients = coefficient_gradients.chunks_exact_mut(action_count);
            for ((coefficients, gradients), change_error) in coefficients.zip(gradients).zip(&errors[action_count..]) {
                let residual = explain_change(errors, coefficients) - change_error;
                gradients.iter_mut().zip(&*errors).for_each(|(gradient, error)| *gradient = residual * error);
            }
        },
    );

    // The variance floor keeps approximation errors of exactly predictable observations, such as clocks, from counting.
    let held_out_count = rows.len() - training_count;
    let (mut gains, mut variances) = (
        Matrix::create_zeros(change_count, action_count),
        vec![APPROXIMATION_ERROR_FRACTION * held_out_count as f32; change_count],
    );
    let held_out =
        Matrix::from_fn(held_out_count, inputs.get_column_count(), |row, at| inputs[(training_count + row, at)]);
    for (output, target) in
        network.predict_rows(&held_out).iterate_rows().zip(targets.iterate_rows().skip(training_count))
    {
        let errors: Vec<f32> = output.iter().zip(target).map(|(output, target)| output - target).collect();
        for (change, coefficients) in output[target_count..].chunks_exact(action_count).enumerate() {
            let error = errors[action_count + change];
            let residual = error - explain_change(&errors, coefficients);
            for ((gain, coefficient), action_error) in
                gains.get_row_mut(change).iter_mut().zip(coefficients).zip(&errors)
            {
                *gain += (residual + coefficient * action_error).powi(2) - residual.powi(2);
            }
            variances[change] += error.powi(2);
        }
    }
    // Where a schedule and the logged action jump together, their errors correlate without any effect.
    let margins: Vec<f32> = (0..observation_count)
        .map(|index| APPROXIMATION_ERROR_FRACTION * f32::from(is_scheduled(log, &rows, index)))
        .collect();
    let get_r_squared = |index: usize| {
        let changes = (index / action_count..change_count).step_by(observation_count);
        let fractions = changes.map(|change| gains[(change, index % action_count)] / variances[change]);
        fractions.map(|fraction| fraction - margins[index / action_count]).fold(0.0, f32::max)
    };
    (0..observation_count * action_count).map(get_r_squared).collect()
}

/// Returns whether `observation` repeats its values with few distinct successors, like a clock, a flag or a tariff.
fn is_scheduled(log: &Log, rows: &[(usize, usize)], observation: usize) -> bool {
    let get_bits = |row| u64::from(log.get_observation(row)[observation].to_bits());
    let mut pairs: Vec<u64> = rows.iter().map(|&(row, _)| get_bits(row) << 32 | get_bits(row + 1)).collect();
    pairs.sort_unstable();
    pairs.dedup();
    let value_count = pairs.chunk_by(|left, right| left >> 32 == right >> 32).count();
    4 * pairs.len() <= rows.len() && 2 * pairs.len() <= 5 * value_count
}

/// `rows` holds each example's row and the last row of its segment.
fn build_examples(log: &Log, rows: &[(usize, usize)]) -> (Matrix, Matrix) {
    let subtract_rows = |values: &mut Vec<f32>, later, earlier| {
        let pairs = log.get_observation(later).iter().zip(log.get_observation(earlier));
        values.extend(pairs.map(|(later, earlier)| later - earlier));
    };
    let (mut inputs, mut targets) = (Vec::new(), Vec::new());
    for &(row, last_row) in rows {
        inputs.extend(log.get_observation(row).iter().chain(log.get_action(row - 1)));
        subtract_rows(&mut inputs, row, row - 1);
        targets.extend(log.get_action(row));
        ROLE_TEST_DELAYS.iter().for_each(|delay| subtract_rows(&mut targets, last_row.min(row + delay), row));
    }
    let [inputs, targets] = [inputs, targets].map(|mut values| {
        let width = values.len() / rows.len();
        Normalization::measure_moments(&values, width).replace_zero_scales().normalize_rows(&mut values);
        Matrix::from_vec(rows.len(), width, values)
    });
    (inputs, targets)
}
