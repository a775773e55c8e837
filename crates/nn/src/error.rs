//! The crate's error type.

use crate::InstructionSet;

/// Why bytes or settings were refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("invalid network: {0}")]
    InvalidNetwork(String),
    #[error("invalid policy: {0}")]
    InvalidPolicy(String),
    #[error("invalid safetensors file: {0}")]
    InvalidTensors(String),
    #[error("not an ONNX policy exported by Pessimist: {0}")]
    InvalidOnnx(String),
    #[error("cannot select {instruction_set:?}: {reason}")]
    UnavailableInstructionSet { instruction_set: InstructionSet, reason: &'static str },
}
