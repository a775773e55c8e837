//! Evaluates many critic heads on one set of states, starting from their safetensors bytes.

use std::time::Instant;

use pessimist_nn::{Architecture, Matrix, Mlp, Precision, Tape, TensorMap};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use serde_json::{Value, json};

pub fn measure_scoring(
    head: &Architecture,
    precision: Precision,
    head_count: usize,
    row_count: usize,
) -> anyhow::Result<Value> {
    let uploads = (0..head_count as u64).into_par_iter().map(|seed| {
        let network = Mlp::new(head.clone(), &mut SmallRng::seed_from_u64(seed))?;
        let mut tensors = TensorMap::default();
        tensors.insert_vector("critic", network.get_parameters());
        Ok(tensors.to_bytes())
    });
    let uploads: Vec<Vec<u8>> = uploads.collect::<anyhow::Result<_>>()?;
    let mut rng = SmallRng::seed_from_u64(0);
    let states = Matrix::from_fn(row_count, head.input_width, |_, _| rng.random_range(-2.0..2.0));

    let start = Instant::now();
    uploads.par_iter().try_for_each(|bytes| {
        anyhow::ensure!(TensorMap::from_bytes(bytes)?.find_non_finite().is_none(), "a head holds a non-finite value");
        Ok(())
    })?;
    let validation_seconds = start.elapsed().as_secs_f64();

    let start = Instant::now();
    let values = uploads.par_iter().with_max_len(1).map(|bytes| {
        let tensors = TensorMap::from_bytes(bytes)?;
        Ok(tensors.get_network("critic", head)?.predict_output(&states, &mut Tape::new(precision)).clone())
    });
    std::hint::black_box(values.collect::<anyhow::Result<Vec<Matrix>>>()?);
    let seconds = start.elapsed().as_secs_f64();
    let gflops = (2 * crate::count_weights(head) * row_count * head_count) as f64 / seconds / 1e9;
    Ok(json!({"seconds": seconds, "gflops": gflops.round(), "validation_seconds": validation_seconds}))
}
