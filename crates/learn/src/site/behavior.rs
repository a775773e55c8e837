//! Models of the logged actions.

use pessimist_nn::{Architecture, Matrix, Mlp};

use super::rollout::take_columns;
use super::transitions::{Columns, Successor, Transitions};
use crate::k;
use crate::normalization::Normalization;
use crate::random::Generator;
use crate::statistics::{compute_mean, compute_quantile};
use crate::training::{
    TrainingOptions, compute_action_error, compute_actions, create_architecture, create_network, scale_learning_rate,
};
use crate::upload::read_standard_deviation;

const CLONING_PASS_COUNT: usize = 12;

/// Fits the mean and the standard deviation of each logged action, which define where the site has support.
///
/// An action's model does not see its `echoes`, or it would call any slow drift of the policy supported. So each
/// action gets its own network, and the result holds them side by side.
pub fn fit_behavior_model(
    transitions: &Transitions,
    architecture: Architecture,
    echoes: &[bool],
    generator: &mut Generator,
) -> Mlp {
    let columns = &transitions.columns;
    let Columns { observation_count, action_count, .. } = *columns;
    let mut parameters = vec![0.0; architecture.count_parameters()];
    for action in 0..action_count {
        let visible: Vec<usize> =
            (0..observation_count).filter(|index| !echoes[index * action_count + action]).collect();
        let part = fit_action(transitions, columns, action, &visible, generator);
        for (depth, (source, target)) in
            part.get_architecture().iterate_layers().zip(architecture.iterate_layers()).enumerate()
        {
            let is_output = depth == architecture.hidden_widths.len();
            let first_input = if depth == 0 { 0 } else { action * source.input_width };
            for (unit, weights) in
                part.get_parameters()[source.get_weight_range()].chunks_exact(source.input_width).enumerate()
            {
                let row = if is_output { unit * action_count + action } else { action * source.output_width + unit };
                let start = target.get_weight_range().start + row * target.input_width + first_input;
                parameters[start..][..weights.len()].copy_from_slice(weights);
                parameters[target.get_bias_range().start + row] =
                    part.get_parameters()[source.get_bias_range().start + unit];
            }
        }
    }
    Mlp::from_parameters(architecture, parameters).expect("the length comes from the architecture")
}

/// Maximizes the likelihood of one action, given the `visible` observations. The others get zero weights.
fn fit_action(
    transitions: &Transitions,
    columns: &Columns,
    action: usize,
    visible: &[usize],
    generator: &mut Generator,
) -> Mlp {
    let mut network = create_network(create_architecture(columns.observation_count, &[24; 2], 2), generator);
    let input_layer = network.get_architecture().iterate_layers().next().expect("a network has a layer");
    for row in network.get_parameters_mut()[input_layer.get_weight_range()].chunks_exact_mut(input_layer.input_width) {
        row.iter_mut().enumerate().filter(|(input, _)| !visible.contains(input)).for_each(|(_, weight)| *weight = 0.0);
    }
    let observations = transitions.get_observations(visible);
    let column = columns.get_actions().start + action;
    let actions = Matrix::from_fn(transitions.count_rows(), 1, |row, _| transitions.inputs[(row, column)]);
    let fit = TrainingOptions::new(get_step_count(transitions), 1e-2);
    fit.train_network(&mut network, &observations, &actions, generator, |row, output, gradient| {
        let score = (output[0] - actions[(row, 0)]) / read_standard_deviation(output, 0);
        (gradient[0], gradient[1]) = (score.clamp(-5.0, 5.0), 0.2 * (1.0 - score * score).max(-25.0));
    });
    network
}

/// Fits a policy to the logged actions.
///
/// An operator's deviations from its rule persist and move the state, so a plain regression weakens or reverses the
/// rule's feedback. Each pass therefore removes from the targets the part of the deviation that the previous row
/// predicts (Cochrane and Orcutt, 1949).
pub fn fit_behavior_cloning_policy(
    transitions: &Transitions,
    architecture: Architecture,
    behavior: &Mlp,
    action_limits: &[[f32; 2]],
    generator: &mut Generator,
) -> Mlp {
    let columns = &transitions.columns;
    let action_count = columns.action_count;
    let mut network = create_network(architecture, generator);
    let observations = take_columns(&transitions.inputs, columns.observation_count);
    let get_action = |row, index| transitions.inputs[(row, columns.get_actions().start + index)];
    let actions = Matrix::from_fn(transitions.count_rows(), action_count, get_action);
    let step_count = (2 * get_step_count(transitions)).div_ceil(CLONING_PASS_COUNT);
    let mut targets = if k!(OLI, 1.0) > 0.0 {
        take_columns(&behavior.predict_rows(&observations), action_count)
    } else {
        actions.clone()
    };
    for pass in 0..CLONING_PASS_COUNT {
        if pass > 0 {
            let predictions = compute_actions(&network, &observations, action_limits);
            targets = remove_persistent_deviations(&actions, &predictions, transitions, action_limits);
        }
        let learning_rate =
            scale_learning_rate(1e-2 * (1.0 - pass as f32 / CLONING_PASS_COUNT as f32), network.get_architecture());
        TrainingOptions::new(step_count, learning_rate).train_network(
            &mut network,
            &observations,
            &actions,
            generator,
            |row, output, gradient| {
                for (index, &target) in targets.get_row(row).iter().enumerate() {
                    gradient[index] = compute_action_error(output[index], target, action_limits[index]);
                }
            },
        );
    }
    network
}

/// Subtracts from `actions` the autoregressive forecast of their deviations from `predictions`.
fn remove_persistent_deviations(
    actions: &Matrix,
    predictions: &Matrix,
    transitions: &Transitions,
    action_limits: &[[f32; 2]],
) -> Matrix {
    let mut targets = actions.clone();
    let list_rows = || (1..actions.get_row_count()).filter(|row| transitions.successors[row - 1] == Successor::NextRow);
    for (action, &[min, max]) in action_limits.iter().enumerate() {
        let get_deviation = |row| actions[(row, action)] - predictions[(row, action)];
        let covariance = compute_mean(list_rows().map(|row| get_deviation(row) * get_deviation(row - 1)));
        let variance = compute_mean(list_rows().map(|row| get_deviation(row - 1).powi(2))) + 1e-12;
        let persistence = (covariance / variance).clamp(0.0, k!(RHO, 0.99));
        // An action at a limit does not show its deviation.
        for row in list_rows().filter(|&row| min < actions[(row, action)] && actions[(row, action)] < max) {
            targets[(row, action)] = (actions[(row, action)] - persistence * get_deviation(row - 1)).clamp(min, max);
        }
    }
    targets
}

/// A small log gets fewer steps, against overfitting.
fn get_step_count(transitions: &Transitions) -> usize {
    (transitions.count_rows() / 2).clamp(300, 2000)
}

/// Returns the median standard deviation of each action under `behavior`, in raw units.
pub fn measure_action_variations(transitions: &Transitions, behavior: &Mlp, moments: &Normalization) -> Vec<f32> {
    let outputs = behavior.predict_rows(&take_columns(&transitions.inputs, transitions.columns.observation_count));
    let measure_variation = |(action, scale)| {
        scale * compute_quantile(outputs.iterate_rows().map(|output| read_standard_deviation(output, action)), 0.7)
    };
    moments.scale.iter().enumerate().map(measure_variation).collect()
}
