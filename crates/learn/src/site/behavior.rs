//! Models of the logged actions.

use pessimist_nn::{Matrix, Mlp};

use super::transitions::{Columns, Transitions};
use crate::estimate::{create_behavior_architecture, read_behavior_deviation};
use crate::random::Generator;
use crate::step::scale_learning_rate;
use crate::training::{Fit, create_architecture, create_network};

/// Fits the mean and the standard deviation of each logged action, which define where the site has support.
///
/// If the task has disturbances, the model sees only those. Controlled observations echo earlier actions, so a model
/// that saw them would call any slow drift of the policy supported.
pub fn fit_behavior(transitions: &Transitions, columns: &Columns, generator: &mut Generator) -> Mlp {
    let visible = if columns.disturbances.is_empty() { &columns.controlled } else { &columns.disturbances };
    let architecture = create_behavior_architecture(columns.observation_count, columns.action_count);
    let input_layer = architecture.layers().next().expect("a network has a layer");
    let mut network = create_network(architecture, generator);
    for row in network.parameters_mut()[input_layer.weight_range()].chunks_exact_mut(input_layer.input_width) {
        row.iter_mut().enumerate().filter(|(input, _)| !visible.contains(input)).for_each(|(_, weight)| *weight = 0.0);
    }

    let observations = transitions.get_observations(columns.observation_count, visible);
    let fit = Fit::new(get_step_count(transitions), 8e-3);
    fit.train_network(&mut network, &observations, generator, |row, output, gradient| {
        for (index, action) in transitions.inputs.row(row)[columns.get_actions()].iter().enumerate() {
            let score = (output[index] - action) / read_behavior_deviation(output, index);
            gradient[index] = score.clamp(-5.0, 5.0);
            gradient[columns.action_count + index] = 0.2 * (1.0 - score * score).max(-25.0);
        }
    });
    network
}

/// Fits a policy to the logged actions, with at most `max_step_count` gradient steps.
pub fn clone_policy(
    transitions: &Transitions,
    columns: &Columns,
    widths: &[usize],
    max_step_count: usize,
    generator: &mut Generator,
) -> Mlp {
    let Columns { observation_count, action_count, .. } = *columns;
    let mut network = create_network(create_architecture(observation_count, widths, action_count), generator);
    let observations = transitions.get_observations(observation_count, &Vec::from_iter(0..observation_count));
    let get_action = |row, index| transitions.inputs[(row, columns.get_actions().start + index)];
    let actions = Matrix::from_fn(transitions.count_rows(), action_count, get_action);
    let fit =
        Fit::new(get_step_count(transitions).min(max_step_count), scale_learning_rate(8e-3, network.architecture()));
    fit.fit_targets(&mut network, &observations, &actions, generator);
    network
}

/// A small log gets fewer steps, against overfitting.
fn get_step_count(transitions: &Transitions) -> usize {
    (transitions.count_rows() / 2).clamp(300, 2000)
}
