//! A change of `policy_widths`. Starting again from an untrained version would publish a far worse policy.

use pessimist_nn::Matrix;

use crate::normalization::{is_input_ignored, replace_inputs};
use crate::random::create_generator;
use crate::training::{TrainingOptions, create_architecture, create_network, scale_learning_rate};
use crate::{EvaluationStates, GlobalModel};

/// The factor on a round's step count for the conversion, which fits a whole policy from random weights.
const STEP_COUNT_FACTOR: usize = 8;

/// Returns a model of the settings' widths that imitates the parent, unless that has them or there are no states.
pub(super) fn convert_policy_widths(states: &EvaluationStates) -> Option<GlobalModel> {
    let EvaluationStates { parent, settings, .. } = states;
    if parent.network.get_architecture().hidden_widths == settings.policy_widths || states.count_states() == 0 {
        return None;
    }
    let input_count = states.inputs.get_column_count();
    let is_ignored: Vec<bool> = (0..input_count).map(|input| is_input_ignored(&parent.network, input)).collect();
    let inputs = Matrix::from_fn(states.count_states(), input_count, |row, input| {
        if is_ignored[input] { 0.0 } else { states.inputs[(row, input)] }
    });
    // Every site starts from the same weights, so that the methods that average local policies can do so.
    let generator = &mut create_generator(settings.seed, "policy", 0);
    let architecture = create_architecture(input_count, &settings.policy_widths, parent.count_actions());
    let learning_rate = scale_learning_rate(1.0, &architecture);
    let network = create_network(architecture, generator);
    let mut network = replace_inputs(&network, input_count, |input| is_ignored[input].then_some(0.0));
    let options = TrainingOptions::new(STEP_COUNT_FACTOR * settings.policy_step_count, learning_rate);
    options.fit_targets(&mut network, &inputs, &parent.network.predict_rows(&inputs), generator);
    // The merge fits the size-independent network again.
    Some(GlobalModel { network, context_free_network: None, header: parent.header.clone() })
}
