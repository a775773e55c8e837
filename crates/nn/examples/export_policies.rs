//! Writes random policies, with observations and their actions, for `tests/test_onnx.py`.

use std::path::PathBuf;

use anyhow::Context;
use pessimist_nn::{Activation, Architecture, Matrix, Mlp, Policy, TensorMap};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const OBSERVATION_COUNT: usize = 13;
const ROW_COUNT: usize = 300;

fn main() -> anyhow::Result<()> {
    let output_directory =
        PathBuf::from(std::env::args_os().nth(1).context("usage: export_policies OUTPUT_DIRECTORY")?);
    let mut rng = StdRng::seed_from_u64(0);
    let create_architecture = |widths| Architecture::new(OBSERVATION_COUNT, widths, 2);
    for (name, architecture) in [
        ("linear", create_architecture(&[])),
        ("relu", create_architecture(&[64, 64])),
        ("tanh", create_architecture(&[64, 64]).with_output_activation(Activation::Tanh)),
        ("silu", create_architecture(&[128, 50, 7]).with_hidden_activation(Activation::Silu)),
    ] {
        let mut network = Mlp::new(architecture, &mut rng)?;
        network.get_parameters_mut().iter_mut().for_each(|parameter| *parameter += rng.random_range(-0.2..0.2));
        let offsets = (0..OBSERVATION_COUNT).map(|_| rng.random_range(-10.0..10.0)).collect();
        let scales = (0..OBSERVATION_COUNT).map(|_| rng.random_range(0.0..0.2)).collect();
        let policy = Policy::new(network, offsets, scales, vec![-5.0, 0.0], vec![45.0, 1.0])?
            .with_valid_range([-38.0, 38.0].map(|bound| vec![bound; OBSERVATION_COUNT]))?;
        let observations = Matrix::from_fn(ROW_COUNT, OBSERVATION_COUNT, |_, _| rng.random_range(-40.0..40.0));
        let actions = policy.compute_actions(&observations);
        let mut tensors = TensorMap::default();
        tensors.insert_tensor("observation", &[ROW_COUNT, OBSERVATION_COUNT], observations.as_slice());
        tensors.insert_tensor("action", &[ROW_COUNT, policy.get_action_count()], actions.as_slice());
        let is_valid = observations.iterate_rows().map(|row| f32::from(policy.is_valid(row)));
        tensors.insert_vector("is_valid", is_valid.collect::<Vec<_>>());
        std::fs::write(output_directory.join(format!("{name}.onnx")), policy.to_onnx())?;
        std::fs::write(output_directory.join(format!("{name}.safetensors")), tensors.to_bytes())?;
    }
    Ok(())
}
