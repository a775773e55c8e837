//! Dense networks on SIMD kernels, with Adam, safetensors and ONNX.
//!
//! Only a [`Trainer`] can use several threads; otherwise callers parallelize across networks. A shape mismatch between
//! arguments is a bug in the caller and panics. Invalid bytes and settings return an [`Error`].
//!
//! ```
//! use pessimist_nn::{Adam, Architecture, Matrix, Mlp, Tape};
//! use rand::SeedableRng;
//!
//! let mut rng = rand::rngs::StdRng::seed_from_u64(0);
//! let mut network = Mlp::new(Architecture::new(1, &[16], 1), &mut rng)?;
//! let mut optimizer = Adam::new(network.get_parameters().len(), 1e-2);
//! let mut gradient = vec![0.0; network.get_parameters().len()];
//! let mut tape = Tape::default();
//! let input = Matrix::from_slice(1, 1, &[0.5]);
//! for _ in 0..300 {
//!     let error = network.run_forward(&input, &mut tape)[(0, 0)] - 3.0;
//!     network.run_backward(&mut tape, &Matrix::from_slice(1, 1, &[error]), Some(&mut gradient), None);
//!     optimizer.apply_gradient(network.get_parameters_mut(), &gradient);
//! }
//! assert!((network.predict_output(&input, &mut tape)[(0, 0)] - 3.0).abs() < 1e-3);
//! # Ok::<(), pessimist_nn::Error>(())
//! ```

mod architecture;
mod error;
mod kernels;
mod matrix;
mod mlp;
mod onnx;
mod optimizer;
mod policy;
mod tape;
mod tensors;
mod thread_pool;
mod trainer;

pub use architecture::{Activation, Architecture, Layer};
pub use error::Error;
pub use kernels::{InstructionSet, select_instruction_set};
pub use matrix::Matrix;
pub use mlp::{Mlp, MlpView};
pub use onnx::{OnnxFile, OnnxGraph};
pub use optimizer::{Adam, blend_parameters};
pub use policy::{ActionSpace, Policy};
pub use tape::{Precision, Tape, compute_preactivations};
pub use tensors::{Tensor, TensorMap, are_all_finite, round_to_half_precision};
pub use trainer::{Trainer, count_trainer_threads, create_trainer};
