//! Models of the logged actions.

use pessimist_nn::{Architecture, Matrix, Mlp};

use super::cross_fitting::BLOCK_ROW_COUNT;
use super::training_set::RowOrder;
use super::transitions::{Successor, Transitions};
use crate::normalization::Normalization;
use crate::random::Generator;
use crate::statistics::{TYPICAL_QUANTILE, compute_column_root_mean_squares, compute_mean, compute_quantile};
use crate::training::{
    HUBER_LIMIT, TrainingOptions, compute_action_error, compute_actions, create_network, fit_ridge_regression,
    scale_learning_rate, take_rows,
};
use crate::upload::{MAX_LOG_DEVIATION, read_standard_deviation};

/// The number of passes of behavior cloning, over which its learning rate falls linearly.
const CLONING_PASS_COUNT: usize = 12;
/// The fraction of the variance of an action's changes that the observations' changes must explain for it to count as
/// feedback.
const MIN_FEEDBACK_R_SQUARED: f32 = 0.5;
/// The upper bound on the correlation between an operator's consecutive deviations from its rule.
const MAX_AUTOCORRELATION: f32 = 0.99;
/// The most rows to which behavior cloning is fitted.
const MAX_CLONING_ROW_COUNT: usize = 28_000;

/// Fits the mean and the standard deviation of each logged action, which define where the site has support.
///
/// The model sees only the disturbances, if there are any. Through a sensor that follows the action, it would call any
/// slow drift of the policy supported.
pub fn fit_behavior_model(
    mut network: Mlp,
    transitions: &Transitions,
    order: &RowOrder,
    options: TrainingOptions,
    generator: &mut Generator,
) -> Mlp {
    let columns = &transitions.columns;
    let hidden = if columns.disturbances.is_empty() { &[][..] } else { &columns.controlled };
    let hide_columns = |row: &mut [f32]| hidden.iter().for_each(|&column| row[column] = 0.0);
    let input_weights =
        network.get_architecture().iterate_layers().next().expect("a network has a layer").get_weight_range();
    network.get_parameters_mut()[input_weights].chunks_exact_mut(columns.observation_count).for_each(hide_columns);

    let visible: Vec<usize> = (0..columns.observation_count).filter(|column| !hidden.contains(column)).collect();
    let mut selection = network.select_inputs(&visible);
    // The wide rows are read in their own order, and only the narrow copies at random.
    let indices: Vec<usize> = visible.iter().copied().chain(columns.get_actions()).collect();
    let values = transitions.inputs.select_columns(&indices);
    let [observations, actions] =
        [0..visible.len(), visible.len()..indices.len()].map(|range| take_rows(&values, &order.rows, range));
    drop(values);
    let draw_batch = |rows: &mut [usize]| order.draw_batch(rows, generator);
    // The natural gradient of the Gaussian negative log-likelihood, with the mean's part in standard deviations.
    options.train_on_batches(&mut selection, &observations, &actions, draw_batch, |row, output, gradient| {
        for (action, target) in actions.get_row(row).iter().enumerate() {
            let error =
                ((output[action] - target) / read_standard_deviation(output, action)).clamp(-HUBER_LIMIT, HUBER_LIMIT);
            let is_at_floor = output[columns.action_count + action] < -MAX_LOG_DEVIATION;
            gradient[action] = error;
            gradient[columns.action_count + action] = (f32::from(!is_at_floor) - error * error) / HUBER_LIMIT;
        }
    });
    network.assign_selection(&visible, &selection);
    network
}

/// Returns the typical standard deviation of each action in the rows of `behaviors`, in the raw units of `moments`.
pub fn measure_action_variations(behaviors: &Matrix, moments: &Normalization) -> Vec<f32> {
    let measure_variation = |(action, scale)| {
        scale
            * compute_quantile(
                behaviors.iterate_rows().map(|row| read_standard_deviation(row, action)),
                TYPICAL_QUANTILE,
            )
    };
    moments.scale.iter().enumerate().map(measure_variation).collect()
}

/// Fits a policy to the logged actions in the ascending `rows`. `behaviors` holds the behavior model's output for each transition.
///
/// An operator's deviations from its rule persist and move the state, so a plain regression copies the last action from
/// a sensor, or reverses the rule's feedback. Each pass therefore removes from the targets the part of the deviation
/// that the previous row predicts (Cochrane and Orcutt, 1949).
pub fn fit_behavior_cloning_policy(
    transitions: &Transitions,
    rows: &[usize],
    architecture: Architecture,
    behaviors: &Matrix,
    action_ranges: &[[f32; 2]],
    generator: &mut Generator,
) -> Mlp {
    // Each pass predicts every row, and adjacent rows are nearly equal, so a large log contributes evenly spaced blocks.
    let stride = rows.len().div_ceil(MAX_CLONING_ROW_COUNT);
    let sample: Vec<usize> = rows.chunks(BLOCK_ROW_COUNT).step_by(stride).flatten().copied().collect();
    let observations = take_rows(&transitions.inputs, &sample, 0..transitions.columns.observation_count);
    let actions = take_rows(&transitions.inputs, &sample, transitions.columns.get_actions());
    let behaviors = &take_rows(behaviors, &sample, 0..behaviors.get_column_count());
    let is_successor = |&row: &usize| {
        sample[row - 1] + 1 == sample[row] && transitions.successors[sample[row - 1]] == Successor::NextRow
    };
    let rows: Vec<usize> = (1..sample.len()).filter(is_successor).collect();
    let step_count =
        (2 * TrainingOptions::from_row_count(transitions.count_rows()).step_count).div_ceil(CLONING_PASS_COUNT);
    let mut network = create_network(architecture, generator);
    let mut targets = choose_first_targets(&observations, &actions, behaviors, &rows);
    for pass in 0..CLONING_PASS_COUNT {
        if pass > 0 {
            targets = remove_persistent_deviations(
                &actions,
                &compute_actions(&network, &observations, action_ranges),
                &rows,
                action_ranges,
            );
        }
        let learning_rate =
            scale_learning_rate(1.0 - pass as f32 / CLONING_PASS_COUNT as f32, network.get_architecture());
        TrainingOptions::new(step_count, learning_rate).train_network(
            &mut network,
            &observations,
            &targets,
            generator,
            |row, output, gradient| {
                for (action, &target) in targets.get_row(row).iter().enumerate() {
                    gradient[action] = compute_action_error(output[action], target, action_ranges[action]);
                }
            },
        );
    }
    network
}

/// The passes converge slowly where deviations last long, so their start matters. It is the behavior model's mean,
/// which has no feedback, unless the observations' changes explain the deviations' changes, as under a PID controller.
fn choose_first_targets(observations: &Matrix, actions: &Matrix, behaviors: &Matrix, rows: &[usize]) -> Matrix {
    let (row_count, action_count) = (actions.get_row_count(), actions.get_column_count());
    let compute_changes = |values: &Matrix| {
        Matrix::from_fn(rows.len(), values.get_column_count(), |index, column| {
            values[(rows[index], column)] - values[(rows[index] - 1, column)]
        })
    };
    let inputs = compute_changes(observations);
    let targets = compute_changes(&Matrix::from_fn(row_count, action_count, |row, action| {
        actions[(row, action)] - behaviors[(row, action)]
    }));
    let predictions = fit_ridge_regression(&inputs, &targets, |_| true).predict_rows(&inputs);
    let [explained, total] = [&predictions, &targets].map(compute_column_root_mean_squares);
    let is_feedback = |action: usize| explained[action].powi(2) > MIN_FEEDBACK_R_SQUARED * total[action].powi(2);
    Matrix::from_fn(
        row_count,
        action_count,
        |row, action| if is_feedback(action) { actions } else { behaviors }[(row, action)],
    )
}

/// Subtracts from `actions` the autoregressive forecast of their deviations from `predictions`. Each of `rows` follows
/// the row before it.
fn remove_persistent_deviations(
    actions: &Matrix,
    predictions: &Matrix,
    rows: &[usize],
    action_ranges: &[[f32; 2]],
) -> Matrix {
    let mut targets = actions.clone();
    for (action, &[min, max]) in action_ranges.iter().enumerate() {
        let get_deviation = |row| actions[(row, action)] - predictions[(row, action)];
        let covariance = compute_mean(rows.iter().map(|&row| get_deviation(row) * get_deviation(row - 1)));
        let variance = compute_mean(rows.iter().map(|&row| get_deviation(row - 1).powi(2))) + 1e-12;
        let autocorrelation = (covariance / variance).clamp(0.0, MAX_AUTOCORRELATION);
        // An action at a limit does not show its deviation.
        for &row in rows.iter().filter(|&&row| min < actions[(row, action)] && actions[(row, action)] < max) {
            targets[(row, action)] =
                (actions[(row, action)] - autocorrelation * get_deviation(row - 1)).clamp(min, max);
        }
    }
    targets
}
