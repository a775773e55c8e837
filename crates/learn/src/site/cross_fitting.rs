//! Keeps a single row's action out of the networks that a site uploads.
//!
//! A network reproduces the target of a row that has no neighbors, which in a small log is every row. So an uploaded
//! network never sees a logged action: its target at each row is the prediction of a teacher that has not seen that row.

use std::ops::Range;

use pessimist_nn::{Matrix, Mlp};

use crate::normalization::{is_input_ignored, replace_inputs};
use crate::random::Generator;
use crate::training::{TrainingOptions, create_network, scale_learning_rate, take_rows};

/// The length of the blocks that folds consist of, since adjacent rows are nearly equal. A prime length does not alias
/// with a daily cycle.
pub const BLOCK_ROW_COUNT: usize = 37;
/// The most rows of a fold that a teacher predicts, which bounds the time.
const MAX_FOLD_ROW_COUNT: usize = 16_384;

/// Returns a network that imitates two teachers, each at the rows of `inputs` that only the other one was fitted to.
/// `fit_teacher` takes the ascending indices of one fold, and its network reads `columns`.
pub fn cross_fit_network(
    inputs: &Matrix,
    columns: Range<usize>,
    step_count: usize,
    generator: &mut Generator,
    mut fit_teacher: impl FnMut(&[usize], &mut Generator) -> Mlp,
) -> Mlp {
    let row_count = inputs.get_row_count();
    let block_row_count = BLOCK_ROW_COUNT.min(row_count.div_ceil(2));
    // The folds of a single row are equal. No site uploads from so short a log.
    let list_fold = |fold: usize| -> Vec<usize> {
        (0..row_count).filter(|row| row_count == 1 || row / block_row_count % 2 == fold).collect()
    };
    let folds = [0, 1].map(list_fold);
    let teachers = folds.each_ref().map(|rows| fit_teacher(rows, generator));

    let (mut observations, mut targets) = (Vec::new(), Vec::new());
    for (teacher, rows) in teachers.iter().zip(folds.iter().rev()) {
        let rows: Vec<usize> = rows.iter().copied().step_by(rows.len().div_ceil(MAX_FOLD_ROW_COUNT)).collect();
        let unseen = take_rows(inputs, &rows, columns.clone());
        targets.extend_from_slice(teacher.predict_rows(&unseen).as_slice());
        observations.extend_from_slice(unseen.as_slice());
    }
    let (architecture, width) = (teachers[0].get_architecture(), columns.len());
    let mut observations = Matrix::from_vec(observations.len() / width, width, observations);
    let targets = Matrix::from_vec(observations.get_row_count(), architecture.output_width, targets);
    let is_ignored: Vec<bool> = (0..width).map(|input| is_input_ignored(&teachers[0], input)).collect();
    for row in observations.iterate_rows_mut() {
        row.iter_mut().zip(&is_ignored).filter(|(_, is_ignored)| **is_ignored).for_each(|(value, _)| *value = 0.0);
    }
    let network = create_network(architecture.clone(), generator);
    let mut network = replace_inputs(&network, width, |input| is_ignored[input].then_some(0.0));
    let options = TrainingOptions::new(step_count, scale_learning_rate(1.0, architecture));
    options.fit_targets(&mut network, &observations, &targets, generator);
    network
}
