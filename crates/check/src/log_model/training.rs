//! Fits a network to a log's transitions.

use pessimist_nn::{Activation, Adam, Architecture, Matrix, Mlp, Tape};
use pessimist_task::Log;
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;

const BATCH_ROW_COUNT: usize = 128;
const LEARNING_RATE: f32 = 5e-3;
const WEIGHT_DECAY: f32 = 0.03;

pub(super) struct Transition<'a> {
    pub state: &'a [f32],
    pub action: &'a [f32],
    pub reward: f32,
    /// `None` after a terminal step.
    pub next_state: Option<&'a [f32]>,
}

/// `widths` runs from the input to the output. `write_gradient` gets a transition and the network's output for it.
pub(super) fn train_network(
    log: &Log,
    widths: &[usize],
    step_count: usize,
    seed: u64,
    write_input: impl Fn(&Transition, &mut [f32]),
    write_gradient: impl Fn(&Transition, &[f32], &mut [f32]),
) -> Mlp {
    let [input_width, ref hidden_widths @ .., output_width] = *widths else {
        panic!("widths {widths:?} lacks a layer")
    };
    let architecture = Architecture {
        hidden_activation: Activation::Silu,
        ..Architecture::new(input_width, hidden_widths, output_width)
    };
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut network = Mlp::new(architecture, &mut rng).expect("the architecture is valid");
    let mut optimizer = Adam::new(network.get_parameters().len(), LEARNING_RATE);
    optimizer.weight_decay = WEIGHT_DECAY;
    let rows: Vec<_> = log.segments.iter().flat_map(|segment| segment.get_transition_rows()).collect();
    let read_transition = |&row: &usize| Transition {
        state: log.get_observation(row),
        action: log.get_action(row),
        reward: log.rewards[row],
        next_state: (row + 1 < log.find_segment(row).end_row).then(|| log.get_observation(row + 1)),
    };

    let (mut inputs, mut output_gradient) =
        (Matrix::zeros(BATCH_ROW_COUNT, input_width), Matrix::zeros(BATCH_ROW_COUNT, output_width));
    let (mut gradient, mut tape) = (vec![0.0; network.get_parameters().len()], Tape::default());
    for step in 0..step_count {
        let batch_rows = rows.choose_iter(&mut rng).expect("the log has transitions").take(BATCH_ROW_COUNT);
        let batch: Vec<_> = batch_rows.map(read_transition).collect();
        batch.iter().zip(inputs.iterate_rows_mut()).for_each(|(transition, input)| write_input(transition, input));
        let outputs = network.run_forward(&inputs, &mut tape);
        for ((transition, output), gradient) in
            batch.iter().zip(outputs.iterate_rows()).zip(output_gradient.iterate_rows_mut())
        {
            write_gradient(transition, output, gradient);
        }
        network.run_backward(&mut tape, &output_gradient, Some(&mut gradient), None);
        optimizer.learning_rate = LEARNING_RATE * (1.0 - step as f32 / step_count as f32);
        optimizer.apply_gradient(network.get_parameters_mut(), &gradient);
    }
    network
}
