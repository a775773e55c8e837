//! Adam, Polyak averaging and minibatch sampling.

use pessimist_nn::{Adam, Matrix, TensorMap, blend_parameters};

/// Long enough for both the vectorized loop and its remainder.
const PARAMETER_COUNT: usize = 100;

fn create_gradient(step: i32) -> Vec<f32> {
    (0..PARAMETER_COUNT).map(|index| (index as f32 * step as f32).sin()).collect()
}

#[test]
fn adam_follows_the_published_formula() {
    let (mut optimizer, mut parameters) = (Adam::new(PARAMETER_COUNT, 0.01), vec![1.0; PARAMETER_COUNT]);
    optimizer.weight_decay = 0.1;
    let mut states = [(1.0_f64, 0.0, 0.0); PARAMETER_COUNT];
    for step in 1..=50 {
        let gradient = create_gradient(step);
        optimizer.apply_gradient(&mut parameters, &gradient);
        for (index, (expected, mean, variance)) in states.iter_mut().enumerate() {
            *mean = 0.9 * *mean + 0.1 * f64::from(gradient[index]);
            *variance = 0.999 * *variance + 0.001 * f64::from(gradient[index]).powi(2);
            let deviation = (*variance / (1.0 - 0.999_f64.powi(step))).sqrt();
            *expected -= 0.01 * (*mean / (1.0 - 0.9_f64.powi(step)) / (deviation + 1e-8) + 0.1 * *expected);
            assert!((f64::from(parameters[index]) - *expected).abs() < 1e-5, "parameter {index}, step {step}");
        }
    }
}

#[test]
fn restored_adam_continues_identically() {
    let (mut optimizer, mut parameters) = (Adam::new(PARAMETER_COUNT, 0.01), vec![1.0; PARAMETER_COUNT]);
    optimizer.apply_gradient(&mut parameters, &create_gradient(1));
    let mut tensors = TensorMap::default();
    optimizer.save_state("critic", &mut tensors);
    let mut restored = Adam::new(PARAMETER_COUNT, 0.01);
    restored.restore_state("critic", &tensors).unwrap();
    assert_eq!(restored, optimizer);
    assert!(Adam::new(3, 0.01).restore_state("critic", &tensors).is_err());
}

#[test]
fn blend_moves_by_the_given_fraction() {
    let mut target = [2.0; PARAMETER_COUNT];
    blend_parameters(&mut target, &[10.0; PARAMETER_COUNT], 0.25);
    assert_eq!(target, [4.0; PARAMETER_COUNT]);
}

#[test]
fn gather_rows_copies_row_prefixes() {
    let mut batch = Matrix::create_zeros(9, 9);
    batch.gather_rows(&Matrix::from_fn(4, 3, |row, column| (10 * row + column) as f32), &[3, 0, 3], 2);
    assert_eq!(batch, Matrix::from_slice(3, 2, &[30.0, 31.0, 0.0, 1.0, 30.0, 31.0]));
}
