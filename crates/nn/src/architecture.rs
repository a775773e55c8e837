//! The shape of a network and the layout of its flat parameter vector.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Error;

const MAX_WIDTH: usize = 1 << 16;
const MAX_HIDDEN_LAYER_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Activation {
    Identity,
    Relu,
    Tanh,
    /// `x * sigmoid(x)`, a smooth ReLU.
    Silu,
}

/// The shape of a multilayer perceptron.
///
/// The flat parameter vector holds, for each layer in order: the weights as a row-major `[output, input]` matrix,
/// then the biases.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Architecture {
    pub input_width: usize,
    pub hidden_widths: Vec<usize>,
    pub output_width: usize,
    pub hidden_activation: Activation,
    pub output_activation: Activation,
}

/// One layer's shape and its position in the flat parameter vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layer {
    pub input_width: usize,
    pub output_width: usize,
    pub activation: Activation,
    offset: usize,
}

impl Layer {
    pub fn get_weight_range(&self) -> Range<usize> {
        self.offset..self.offset + self.input_width * self.output_width
    }

    pub fn get_bias_range(&self) -> Range<usize> {
        let start = self.get_weight_range().end;
        start..start + self.output_width
    }
}

impl Architecture {
    /// ReLU hidden layers and a linear output.
    pub fn new(input_width: usize, hidden_widths: &[usize], output_width: usize) -> Self {
        Self {
            input_width,
            hidden_widths: hidden_widths.to_vec(),
            output_width,
            hidden_activation: Activation::Relu,
            output_activation: Activation::Identity,
        }
    }

    pub fn with_hidden_activation(self, hidden_activation: Activation) -> Self {
        Self { hidden_activation, ..self }
    }

    pub fn with_output_activation(self, output_activation: Activation) -> Self {
        Self { output_activation, ..self }
    }

    /// Checks the limits on depth and width. `input_width` may be 0, which gives a learned constant.
    pub fn validate_limits(&self) -> Result<(), Error> {
        let refuse_network = |message| Err(Error::InvalidNetwork(message));
        let depth = self.hidden_widths.len();
        if depth > MAX_HIDDEN_LAYER_COUNT {
            return refuse_network(format!("{depth} hidden layers exceed the limit of {MAX_HIDDEN_LAYER_COUNT}"));
        }
        if self.input_width > MAX_WIDTH {
            return refuse_network(format!("input_width {} exceeds the limit of {MAX_WIDTH}", self.input_width));
        }
        match self.hidden_widths.iter().chain([&self.output_width]).find(|width| !(1..=MAX_WIDTH).contains(width)) {
            Some(width) => refuse_network(format!("layer width {width} is outside 1..={MAX_WIDTH}")),
            None => Ok(()),
        }
    }

    pub fn count_parameters(&self) -> usize {
        self.iterate_layers().last().map_or(0, |layer| layer.get_bias_range().end)
    }

    /// The hidden layers, then the output layer.
    pub fn iterate_layers(&self) -> impl Iterator<Item = Layer> {
        let (mut input_width, mut offset) = (self.input_width, 0);
        (0..=self.hidden_widths.len()).map(move |index| {
            let (output_width, activation) = match self.hidden_widths.get(index) {
                Some(&width) => (width, self.hidden_activation),
                None => (self.output_width, self.output_activation),
            };
            let layer = Layer { input_width, output_width, activation, offset };
            (input_width, offset) = (output_width, layer.get_bias_range().end);
            layer
        })
    }
}
