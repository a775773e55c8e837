//! The forward and backward passes, and the memory that they reuse.
//!
//! A batch is cut into panels (see [`crate::kernels`]), and each panel passes through all layers while it is in cache.

mod backward;
mod bf16;
mod forward;
mod layout;
mod sharded;
mod streaming;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

use crate::Matrix;
use crate::kernels::{Kernels, get_kernels};
use layout::{AlignedBuffer, LayerLayout};
pub use sharded::ShardedTrainer;
pub use streaming::compute_preactivations;

/// The arithmetic of the matrix products. Parameters and gradients are always stored as `f32`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Precision {
    #[default]
    F32,
    /// Permits BF16 operands with `f32` accumulation between hidden layers of width 64 or more, and in weight gradients,
    /// on CPUs with AVX-512 BF16. It nearly doubles the speed of wide networks. It is off by default because operands keep 8
    /// significant bits and results then depend on the CPU. Turn it on for training and for input
    /// gradients, but not to subtract two nearly equal outputs. `journal/decisions/learner/bf16-products.md` has the
    /// measured errors.
    Bf16,
    /// Like [`Self::Bf16`], and also in a first layer of width 64 or more. It suits whitened inputs, which hide no small
    /// difference between two large values.
    Bf16Inputs,
}

/// Reusable memory for the passes of any network, at any batch size.
#[derive(Clone, Debug)]
pub struct Tape {
    kernels: Kernels,
    precision: Precision,
    layouts: Vec<LayerLayout>,
    /// Whether `values` holds every panel of the last pass.
    is_recorded: bool,
    values: AlignedBuffer,
    deltas: AlignedBuffer,
    packed: bf16::PackedOperands,
    output: Matrix,
}

impl Default for Tape {
    fn default() -> Self {
        Self::new(Precision::default())
    }
}

impl Tape {
    pub fn new(precision: Precision) -> Self {
        Self {
            kernels: *get_kernels(),
            precision,
            layouts: Vec::new(),
            is_recorded: false,
            values: AlignedBuffer::default(),
            deltas: AlignedBuffer::default(),
            packed: bf16::PackedOperands::default(),
            output: Matrix::default(),
        }
    }

    /// The output of the last forward pass.
    pub fn get_output(&self) -> &Matrix {
        &self.output
    }

    /// Returns [`Self::get_output`] without a copy.
    pub(crate) fn into_output(self) -> Matrix {
        self.output
    }

    fn get_panel_length(&self) -> usize {
        self.get_last_layout().derivative.end
    }

    fn get_last_layout(&self) -> &LayerLayout {
        self.layouts.last().expect("a network has an output layer")
    }
}
