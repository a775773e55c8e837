//! A multilayer perceptron over a flat parameter vector.

use rand::{Rng, RngExt};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Architecture, Error, Matrix, Tape};

/// A multilayer perceptron. [`Architecture`] documents the layout of the parameters.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Mlp<Parameters = Vec<f32>> {
    architecture: Architecture,
    parameters: Parameters,
}

/// A network that borrows its parameters, for example from the bytes of an upload.
pub type MlpView<'a> = Mlp<&'a [f32]>;

impl Mlp {
    /// Draws weights and biases uniformly from `±1 / sqrt(input_width)`, which is PyTorch's default.
    pub fn new(architecture: Architecture, rng: &mut impl Rng) -> Result<Self, Error> {
        architecture.validate_limits()?;
        let mut parameters = vec![0.0; architecture.count_parameters()];
        for layer in architecture.iterate_layers() {
            let bound = (layer.input_width.max(1) as f32).sqrt().recip();
            parameters[layer.get_weight_range().start..layer.get_bias_range().end]
                .fill_with(|| rng.random_range(-bound..bound));
        }
        Ok(Self { architecture, parameters })
    }

    pub fn get_parameters_mut(&mut self) -> &mut [f32] {
        &mut self.parameters
    }

    /// Multiplies the output layer's weights and biases by `factor`, so that training starts near a zero output.
    pub fn scale_output_layer(&mut self, factor: f32) {
        let start = self.architecture.iterate_layers().last().map_or(0, |layer| layer.get_weight_range().start);
        self.parameters[start..].iter_mut().for_each(|parameter| *parameter *= factor);
    }

    /// Returns the network of only the inputs `indices`. If those ascend, it computes and learns the same bits as
    /// `self` does while the other inputs are 0, in less time.
    pub fn select_inputs(&self, indices: &[usize]) -> Self {
        let (weights, rest) = self.parameters.split_at(self.count_input_weights());
        let rows = weights.chunks_exact(self.architecture.input_width.max(1));
        let parameters = rows.flat_map(|row| indices.iter().map(|&index| row[index])).chain(rest.iter().copied());
        let architecture = Architecture { input_width: indices.len(), ..self.architecture.clone() };
        Self { architecture, parameters: parameters.collect() }
    }

    /// Copies back the parameters of a network from [`Self::select_inputs`]. The other inputs keep their weights.
    pub fn assign_selection(&mut self, indices: &[usize], selection: &Self) {
        let (weight_count, input_width) = (self.count_input_weights(), self.architecture.input_width);
        let (weights, rest) = selection.parameters.split_at(selection.count_input_weights());
        for (position, &weight) in weights.iter().enumerate() {
            self.parameters[position / indices.len() * input_width + indices[position % indices.len()]] = weight;
        }
        self.parameters[weight_count..].copy_from_slice(rest);
    }

    fn count_input_weights(&self) -> usize {
        self.architecture.iterate_layers().next().map_or(0, |layer| layer.get_weight_range().end)
    }
}

impl<Parameters: AsRef<[f32]>> Mlp<Parameters> {
    /// Takes a `Vec<f32>` for an owned network or a `&[f32]` for an [`MlpView`].
    pub fn from_parameters(architecture: Architecture, parameters: Parameters) -> Result<Self, Error> {
        architecture.validate_limits()?;
        let (actual, expected) = (parameters.as_ref().len(), architecture.count_parameters());
        if actual != expected {
            return Err(Error::InvalidNetwork(format!("{actual} parameters, expected {expected}")));
        }
        Ok(Self { architecture, parameters })
    }

    pub fn get_architecture(&self) -> &Architecture {
        &self.architecture
    }

    pub fn get_parameters(&self) -> &[f32] {
        self.parameters.as_ref()
    }

    /// Computes the output for each row of `input`, and records in `tape` what [`Self::run_backward`] needs.
    pub fn run_forward<'tape>(&self, input: &Matrix, tape: &'tape mut Tape) -> &'tape Matrix {
        tape.run_forward(&self.architecture, self.get_parameters(), input, true)
    }

    /// Computes the same output as [`Self::run_forward`] with `tape` as scratch memory only, which is faster.
    pub fn predict_output<'tape>(&self, input: &Matrix, tape: &'tape mut Tape) -> &'tape Matrix {
        tape.run_forward(&self.architecture, self.get_parameters(), input, false)
    }

    /// [`Self::predict_output`] with a temporary tape.
    pub fn predict_rows(&self, input: &Matrix) -> Matrix {
        let mut tape = Tape::default();
        self.predict_output(input, &mut tape);
        tape.into_output()
    }

    /// Backpropagates `output_gradient` through the last [`Self::run_forward`] call on `tape`, and overwrites the
    /// requested gradients. `parameter_gradient` is the sum over the rows; `input_gradient` is resized to the
    /// input's shape. The call may be repeated with another `output_gradient`.
    pub fn run_backward(
        &self,
        tape: &mut Tape,
        output_gradient: &Matrix,
        parameter_gradient: Option<&mut [f32]>,
        input_gradient: Option<&mut Matrix>,
    ) {
        tape.run_backward(
            &self.architecture,
            self.get_parameters(),
            output_gradient,
            parameter_gradient,
            input_gradient,
        );
    }
}

impl<'de> Deserialize<'de> for Mlp {
    /// Refuses what [`Mlp::from_parameters`] refuses.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Mlp {
            architecture: Architecture,
            parameters: Vec<f32>,
        }
        let Mlp { architecture, parameters } = Mlp::deserialize(deserializer)?;
        Self::from_parameters(architecture, parameters).map_err(serde::de::Error::custom)
    }
}
