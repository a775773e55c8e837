//! Keeps a policy from learning feedback on the differences between redundant sensors.
//!
//! A setpoint, its sensor and that sensor's average nearly agree, so the critics hardly determine a gain on their
//! differences. Such gains grow from round to round, until the closed loop oscillates. Input noise is a ridge penalty on
//! them (Bishop, 1995). Noise in every direction would also weaken the feedback that a plant needs; see
//! `journal/decisions/learner/nearest-sites-and-sensor-noise.md`.

use nalgebra::DMatrix;
use pessimist_nn::Matrix;

use crate::random::{Generator, sample_normal};

/// The standard deviation of the noise in a direction in which the states do not vary, for a step of size 1.
const NOISE_SCALE: f32 = 0.3;
/// The variance of the states at which a direction gets half of that noise.
const HALF_NOISE_VARIANCE: f32 = 0.05;

/// Returns `copy_count` copies of all rows of `inputs`, with noise in the directions in which `columns` hardly vary. Its
/// variance is proportional to `step_size`, so the penalty keeps its ratio to the step.
pub fn add_input_noise(
    inputs: &Matrix,
    columns: &[usize],
    copy_count: usize,
    step_size: f32,
    generator: &mut Generator,
) -> Matrix {
    let (row_count, width) = (inputs.get_row_count(), columns.len());
    let mut copies =
        Matrix::from_vec(copy_count * row_count, inputs.get_column_count(), inputs.as_slice().repeat(copy_count));
    if width == 0 {
        return copies;
    }
    let mut samples = DMatrix::from_fn(row_count, width, |row, index| f64::from(inputs[(row, columns[index])]));
    let mean = samples.row_mean();
    samples.row_iter_mut().for_each(|mut row| row -= &mean);
    let covariance = samples.tr_mul(&samples) / (row_count as f64 * f64::from(HALF_NOISE_VARIANCE));
    let Some(factor) = (covariance + DMatrix::identity(width, width)).cholesky() else { return copies };
    let scale = NOISE_SCALE * step_size.sqrt();
    let noise = DMatrix::from_fn(width, copies.get_row_count(), |_, _| f64::from(scale * sample_normal(generator)));
    for (row, noise) in copies.iterate_rows_mut().zip((factor.inverse() * noise).column_iter()) {
        columns.iter().zip(&noise).for_each(|(&column, &noise)| row[column] += noise as f32);
    }
    copies
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::create_generator;
    use crate::statistics::compute_root_mean_square;

    #[test]
    fn only_the_difference_of_two_redundant_sensors_gets_much_noise() {
        let generator = &mut create_generator(0, "test", 0);
        let inputs = Matrix::from_vec(1000, 3, (0..1000).flat_map(|_| [sample_normal(generator); 3]).collect());
        let copies = add_input_noise(&inputs, &[1, 2], 1, 1.0, generator);
        let measure_noise =
            |get_value: fn(&[f32]) -> f32| compute_root_mean_square(copies.iterate_rows().map(get_value));
        assert!(measure_noise(|row| row[1] - row[2]) > 0.4);
        assert!(measure_noise(|row| row[1] + row[2] - 2.0 * row[0]) < 0.02);
    }
}
