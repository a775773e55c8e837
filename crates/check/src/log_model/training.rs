//! Fits one network of the ensemble to the log's transitions.

use pessimist_nn::{Activation, Adam, Architecture, Matrix, Mlp, Tape};
use pessimist_task::Log;
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;

use super::dynamics::Encoding;
use super::knob;

const BATCH_ROW_COUNT: usize = 128;

pub(super) fn train_network(log: &Log, encoding: &Encoding, seed: u64) -> Mlp {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let width = knob("WIDTH", 96.0) as usize;
    let architecture = Architecture {
        hidden_activation: if knob("RELU", 0.0) > 0.0 { Activation::Relu } else { Activation::Silu },
        ..Architecture::new(encoding.count_inputs(), &vec![width; knob("DEPTH", 2.0) as usize], encoding.count_outputs())
    };
    let mut network = Mlp::new(architecture, &mut rng).expect("the architecture is valid");
    let rate = knob("RATE", 5e-3) as f32;
    let mut optimizer = Adam::new(network.parameters().len(), rate);
    optimizer.weight_decay = knob("DECAY", 0.03) as f32;
    let transitions = log.segments.iter().flat_map(|segment| segment.get_transition_rows().map(move |row| (row, segment)));
    let transitions: Vec<_> = transitions.collect();

    let mut inputs = Matrix::zeros(BATCH_ROW_COUNT, encoding.count_inputs());
    let mut output_gradient = Matrix::zeros(BATCH_ROW_COUNT, encoding.count_outputs());
    let (mut gradient, mut tape) = (vec![0.0; network.parameters().len()], Tape::default());
    let step_count = knob("STEPS", 20000.0) as usize;
    for step in 0..step_count {
        let batch: Vec<_> = transitions.choose_iter(&mut rng).expect("the log has transitions").take(BATCH_ROW_COUNT).collect();
        let get_next_state = |row: usize, end_row| (row + 1 < end_row).then(|| log.get_observation(row + 1));
        for (&&(row, segment), input) in batch.iter().zip(inputs.rows_mut()) {
            let state = log.get_observation(row);
            let next_state = get_next_state(row, segment.end_row).unwrap_or(state);
            encoding.write_input(state, log.get_action(row), next_state, segment.series_index, input);
        }
        let outputs = network.forward(&inputs, &mut tape);
        for ((&&(row, segment), output), gradient) in batch.iter().zip(outputs.rows()).zip(output_gradient.rows_mut()) {
            let next_state = get_next_state(row, segment.end_row);
            encoding.write_gradient(output, log.get_observation(row), next_state, log.rewards[row], gradient);
        }
        network.backward(&mut tape, &output_gradient, Some(&mut gradient), None);
        optimizer.learning_rate = rate * (1.0 - step as f32 / step_count as f32);
        optimizer.apply_gradient(network.parameters_mut(), &gradient);
    }
    network
}
