//! The forward pass and the Adam step of one fit, on one thread or on several.

use crate::tape::ShardedTrainer;
use crate::{Adam, Architecture, Matrix, Mlp, Precision, Tape};

/// The number of parameters that each thread needs. With fewer, synchronization costs more than the thread saves.
const MIN_PARAMETERS_PER_THREAD: usize = 100_000;

pub trait Trainer {
    fn run_forward(&mut self, network: &Mlp, input: &Matrix) -> &Matrix;

    /// Backpropagates `output_gradient` through the last [`Self::run_forward`] call, and takes one Adam step.
    fn descend_gradient(&mut self, network: &mut Mlp, output_gradient: &Matrix, learning_rate: f32);
}

/// Returns how many of `thread_count` threads the trainer of [`create_trainer`] uses.
pub fn count_trainer_threads(architecture: &Architecture, thread_count: usize) -> usize {
    thread_count.min(architecture.count_parameters() / MIN_PARAMETERS_PER_THREAD).max(1)
}

/// Returns a trainer for one network with a linear output. A wide one uses up to `thread_count` threads.
/// For batches of up to 256 rows, the result has the same bits with any number of threads.
pub fn create_trainer(architecture: &Architecture, precision: Precision, thread_count: usize) -> Box<dyn Trainer> {
    let parameter_count = architecture.count_parameters();
    match count_trainer_threads(architecture, thread_count) {
        1 => Box::new(SerialTrainer::new(Tape::new(precision), parameter_count)),
        shard_count => Box::new(ShardedTrainer::new(Tape::new(precision), architecture, shard_count)),
    }
}

pub struct SerialTrainer {
    tape: Tape,
    gradient: Vec<f32>,
    optimizer: Adam,
}

impl SerialTrainer {
    pub fn new(tape: Tape, parameter_count: usize) -> Self {
        Self { tape, gradient: vec![0.0; parameter_count], optimizer: Adam::new(parameter_count, 0.0) }
    }
}

impl Trainer for SerialTrainer {
    fn run_forward(&mut self, network: &Mlp, input: &Matrix) -> &Matrix {
        network.run_forward(input, &mut self.tape)
    }

    fn descend_gradient(&mut self, network: &mut Mlp, output_gradient: &Matrix, learning_rate: f32) {
        network.run_backward(&mut self.tape, output_gradient, Some(&mut self.gradient), None);
        self.optimizer.learning_rate = learning_rate;
        self.optimizer.apply_gradient(network.get_parameters_mut(), &self.gradient);
    }
}
