//! The rows that the dynamics network is fitted to, in the order in which minibatches read them.

use pessimist_nn::{Matrix, Tape};
use pessimist_task::Log;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::cross_fitting::BLOCK_ROW_COUNT;
use super::dynamics::{Dataset, DynamicsModel};
use super::pretraining::get_time_steps;
use crate::random::{Generator, create_generator};
use crate::training::{draw_runs, take_rows};

/// The additional share of a minibatch for the rows after the pretraining period, as a multiple of their share of the
/// log.
const NEW_ROW_OVERSAMPLING: f32 = 2.0;
/// The least number of folds, of which one is held out.
const MIN_FOLD_COUNT: usize = 10;
/// The approximate bound on the held-out rows. The fold count doubles until it holds.
const MAX_HELD_OUT_ROW_COUNT: usize = 4096;
/// The rows that are whitened at once, which stay in the cache.
const CHUNK_ROW_COUNT: usize = 256;

/// A permutation of a log's transitions: the old ones in random order, the new ones in random order, and the held-out ones.
pub struct RowOrder {
    pub rows: Vec<usize>,
    pub old_count: usize,
    pub training_count: usize,
}

impl RowOrder {
    /// Rows from `first_new_step` on are new. A row's fold follows from its series and time, so that the rows that
    /// validate a fine-tuning were also held out of the pretraining.
    pub fn new(log: &Log, step_seconds: f64, first_new_step: i64, generator: &mut Generator) -> Self {
        let row_count = log.count_transitions();
        let fold_count =
            MIN_FOLD_COUNT * row_count.div_ceil(MIN_FOLD_COUNT * MAX_HELD_OUT_ROW_COUNT).next_power_of_two();
        let cycle_length = (fold_count * BLOCK_ROW_COUNT) as i64;
        let (mut groups, mut rows) = ([const { Vec::new() }; 3], 0..);
        for segment in &log.segments {
            let offset: u32 = create_generator(0, &log.series_names[segment.series_index], 0).random();
            let steps = get_time_steps(segment, step_seconds).take(segment.get_transition_rows().len());
            for (step, row) in steps.zip(&mut rows) {
                let is_held_out = step.wrapping_add(offset.into()).rem_euclid(cycle_length) < BLOCK_ROW_COUNT as i64;
                groups[if is_held_out { 2 } else { usize::from(step >= first_new_step) }].push(row);
            }
        }
        let [mut old, mut new, mut held_out] = groups;
        if row_count < cycle_length as usize || 2 * held_out.len() > row_count {
            old.append(&mut held_out);
        }
        old.shuffle(generator);
        new.shuffle(generator);
        Self { old_count: old.len(), training_count: old.len() + new.len(), rows: [old, new, held_out].concat() }
    }

    /// Returns `rows` in random order, with none held out.
    pub fn from_rows(rows: &[usize], generator: &mut Generator) -> Self {
        let mut rows = rows.to_vec();
        rows.shuffle(generator);
        Self { old_count: rows.len(), training_count: rows.len(), rows }
    }

    /// Fills `indices` with a minibatch of indices into `rows`. The new rows get an additional share of it, so that
    /// each is drawn about as often as an old row in the pretraining and the fine-tuning together.
    pub fn draw_batch(&self, indices: &mut [usize], generator: &mut Generator) {
        let new_indices = self.old_count..self.training_count;
        let new_fraction = NEW_ROW_OVERSAMPLING * new_indices.len() as f32 / self.training_count as f32;
        let (new, all) =
            indices.split_at_mut((new_fraction.min(0.5) * indices.len() as f32 + generator.random::<f32>()) as usize);
        draw_runs(new, new_indices, generator);
        draw_runs(all, 0..self.training_count, generator);
    }
}

/// The inputs and targets of the dynamics network, in a [`RowOrder`].
pub struct TrainingSet<'a> {
    pub order: &'a RowOrder,
    pub dataset: &'a Dataset,
    /// The whitened inputs.
    pub features: Matrix,
    pub residuals: Matrix,
}

impl<'a> TrainingSet<'a> {
    pub fn new(model: &DynamicsModel, dataset: &'a Dataset, order: &'a RowOrder) -> Self {
        let Dataset { transitions, residuals, .. } = dataset;
        let width = transitions.inputs.get_column_count();
        let (mut inputs, mut tape) = (Matrix::default(), Tape::default());
        let mut features = Vec::with_capacity(order.rows.len() * width);
        for rows in order.rows.chunks(CHUNK_ROW_COUNT) {
            inputs.gather_rows(&transitions.inputs, rows, width);
            features.extend_from_slice(model.whitening.predict_output(&inputs, &mut tape).as_slice());
        }
        Self {
            order,
            dataset,
            features: Matrix::from_vec(order.rows.len(), width, features),
            residuals: take_rows(residuals, &order.rows, 0..residuals.get_column_count()),
        }
    }
}
