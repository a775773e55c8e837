//! Predicts what the plant's own controller would have earned in each part of a trial.
//!
//! One ridge regression covers all rows, with terms for the policy's effect that the prediction leaves out. A fit on the
//! baseline blocks alone has too few rows for its features unless the log also has a long history. Each block is
//! predicted by a fit without it, and the same held-out errors select the penalty and the weight of the history.

use std::ops::Range;

use nalgebra::{DMatrix, DVector};
use pessimist_stats::{LeastSquares, compute_quantile};
use pessimist_task::Log;

use super::assignments::{Assignment, TrialAssignments};
use crate::covariates::Covariates;
use crate::regression::{add_scaled, compute_dot};
use crate::trial::ObservationScale;

/// The number of cross-validation folds, to which the blocks are assigned in turn.
const FOLD_COUNT: usize = 8;
/// The rows of a block are summed in this many windows, so that sensor noise does not attenuate the fit.
const WINDOWS_PER_BLOCK: i64 = 6;
/// The most rows, evenly spaced, from which the knots are chosen.
const KNOT_ROW_COUNT: usize = 20_000;
/// The blocks between two knots in time. The reward's level and the policy's effect drift with prices, equipment and
/// releases.
const BLOCKS_PER_TIME_KNOT: i64 = 36;
/// The most intervals between knots in time, which bounds the number of features.
const MAX_TIME_INTERVAL_COUNT: i64 = 48;
/// The candidate ridge penalties, as fractions of each feature's sum of squares, so that no feature needs scaling.
const RIDGE_PENALTIES: [f64; 4] = [1e-5, 1e-4, 1e-3, 1e-2];
/// The relative ridge penalty of the policy's effect in each condition.
const EFFECT_PENALTY: f64 = 0.1;
/// The candidate weights of the rows outside the trial, which may be from other seasons or from before a change to the
/// plant.
const HISTORY_WEIGHTS: [f64; 3] = [0.0, 0.03, 0.3];
/// The weight of the rows that the policy affects, since the terms for its effect are only an approximation.
const POLICY_WEIGHT: f64 = 0.1;

/// Consecutive steps of one series within one block.
pub(super) struct Window {
    pub series_index: usize,
    pub block_index: i64,
    pub start_microseconds: i64,
    pub rows: Range<usize>,
    pub is_settled: bool,
    pub reward: f64,
}

/// A window of the trial.
pub(super) struct PredictedWindow {
    pub window: Window,
    pub assignment: Assignment,
    /// The reward under the plant's own controller.
    pub prediction: f64,
}

/// Returns the trial's windows in the order of their blocks, or `None` if `log` has none.
pub(super) fn predict_baseline(log: &Log, assignments: &TrialAssignments) -> Option<Vec<PredictedWindow>> {
    let find_assignment = |window: &Window| assignments.find_assignment(window.series_index, window.start_microseconds);
    let (mut windows, history): (Vec<_>, Vec<_>) =
        list_windows(log, assignments).into_iter().partition(|window| find_assignment(window).is_some());
    windows.sort_by_key(|window| window.block_index);
    let mut features = FeatureMap::new(log, assignments, &windows)?;
    features.pilot_fits = fit_folds(&features, &windows, &history)?;
    let fits = fit_folds(&features, &windows, &history)?;
    let predict_window = |window: Window| {
        let baseline_features = features.compute_baseline_features(&window);
        let prediction = compute_dot(&baseline_features, fits[get_fold(&window)].as_slice());
        Some(PredictedWindow { assignment: find_assignment(&window)?, window, prediction })
    };
    windows.into_iter().map(predict_window).collect()
}

fn get_fold(window: &Window) -> usize {
    window.block_index.rem_euclid(FOLD_COUNT as i64) as usize
}

/// Returns the coefficients without each fold of the trial's `windows`.
fn fit_folds(features: &FeatureMap, windows: &[Window], history: &[Window]) -> Option<Vec<DVector<f64>>> {
    // A meter glitch would spoil every prediction.
    let rewards = windows.iter().chain(history).map(|window| window.reward.abs());
    let max_reward = 3.0 * compute_quantile(rewards, 0.99);
    let is_plausible = |window: &&Window| window.reward.abs() <= max_reward;
    let history_gram = features.compute_gram_matrix(history.iter().filter(is_plausible));
    let fold_grams: [_; FOLD_COUNT] = std::array::from_fn(|fold| {
        features.compute_gram_matrix(windows.iter().filter(is_plausible).filter(|window| get_fold(window) == fold))
    });
    let trial_gram: DMatrix<f64> = fold_grams.iter().sum();

    let blocks = windows.chunk_by(|left, right| left.block_index == right.block_index);
    let block_sums: Vec<_> = blocks
        .filter_map(|block| {
            let columns = block.iter().filter(is_plausible).map(|window| features.compute_column(window));
            Some((get_fold(&block[0]), columns.reduce(|sum, column| sum + column)?))
        })
        .collect();
    let fit_setting = |(weight, penalty): (f64, f64)| {
        let mut gram = &trial_gram + weight * &history_gram;
        // A feature that is always 0 gets the coefficient 0. The intercept is not penalised.
        let mut diagonal = gram.diagonal().map(|entry| if entry > 0.0 { entry * (1.0 + penalty) } else { 1.0 });
        diagonal[0] = gram[(0, 0)];
        let effect_entries = diagonal.iter_mut().rev().skip(1).take(features.covariates.count_dominant_knots());
        effect_entries.for_each(|entry| *entry *= 1.0 + EFFECT_PENALTY);
        gram.set_diagonal(&diagonal);
        let fits = fold_grams.iter().map(|held_out| solve_regression(&gram - held_out)).collect::<Option<Vec<_>>>()?;
        let error: f64 = block_sums.iter().map(|(fold, sum)| sum.dot(&fits[*fold]).powi(2)).sum();
        error.is_finite().then_some((error, fits))
    };
    let settings = HISTORY_WEIGHTS.into_iter().flat_map(|weight| RIDGE_PENALTIES.map(|penalty| (weight, penalty)));
    let (_, fits) = settings.filter_map(fit_setting).min_by(|left, right| left.0.total_cmp(&right.0))?;

    Some(fits)
}

/// The last row and column of `gram` are the target's. Returns the coefficients followed by -1, whose dot product with
/// a column is its error.
fn solve_regression(gram: DMatrix<f64>) -> Option<DVector<f64>> {
    let count = gram.nrows() - 1;
    let solver = LeastSquares::factorize_gram(gram.view((0, 0), (count, count)).into())?;
    Some(solver.compute_coefficients(&gram.column(count).rows(0, count)).push(-1.0))
}

fn list_windows(log: &Log, assignments: &TrialAssignments) -> Vec<Window> {
    let (schedule, mut windows) = (&assignments.schedule, Vec::new());
    for segment in &log.segments {
        let find_window = |row: usize| schedule.find_block_index(WINDOWS_PER_BLOCK * log.timestamps[row]);
        let rows: Vec<_> = (segment.start_row..segment.end_row - 1).collect();
        for rows in rows.chunk_by(|&left, &right| find_window(left) == find_window(right)) {
            let start_microseconds = log.timestamps[rows[0]];
            windows.push(Window {
                series_index: segment.series_index,
                block_index: schedule.find_block_index(start_microseconds),
                start_microseconds,
                rows: rows[0]..rows[0] + rows.len(),
                is_settled: assignments.is_settled(segment.series_index, start_microseconds),
                reward: rows.iter().map(|&row| f64::from(log.rewards[row])).sum(),
            });
        }
    }
    windows
}

struct FeatureMap<'a> {
    log: &'a Log,
    assignments: &'a TrialAssignments,
    covariates: Covariates,
    /// The indices of the trial's blocks.
    blocks: Range<i64>,
    /// For each fold. The final fit lets a multiple of their prediction drift, as an unlogged price does.
    pilot_fits: Vec<DVector<f64>>,
    /// The length of a column.
    dimension: usize,
}

impl<'a> FeatureMap<'a> {
    /// `windows` are the trial's, in the order of their blocks.
    fn new(log: &'a Log, assignments: &'a TrialAssignments, windows: &[Window]) -> Option<Self> {
        let blocks = windows.first()?.block_index..windows.last()?.block_index + 1;
        let rows = windows.iter().flat_map(|window| window.rows.clone());
        // An odd stride does not select the same times of every day.
        let rows = rows.clone().step_by(rows.count().div_ceil(KNOT_ROW_COUNT) | 1);
        let rows: Vec<_> = rows.map(|row| (log.get_observation(row), f64::from(log.rewards[row]))).collect();
        let describe_observation = |(index, &is_disturbance): (usize, &bool)| {
            let values = rows.iter().map(|(observation, _)| observation[index]);
            let (min, max) = (values.clone().fold(f32::MAX, f32::min), values.fold(f32::MIN, f32::max));
            ObservationScale { name: String::new(), is_disturbance, min, max }
        };
        let observations: Vec<_> = assignments.is_disturbance.iter().enumerate().map(describe_observation).collect();
        let map = Self {
            log,
            assignments,
            covariates: Covariates::new(&rows, &observations),
            blocks,
            pilot_fits: Vec::new(),
            dimension: 0,
        };
        Some(Self { dimension: map.compute_column(&windows[0]).len(), ..map })
    }

    fn find_assignment(&self, window: &Window, delay_microseconds: i64) -> Option<Assignment> {
        self.assignments.find_assignment(window.series_index, window.start_microseconds - delay_microseconds)
    }

    /// Appends `factor` times triangular basis functions of the time.
    fn append_time_basis(&self, window: &Window, factor: f64, features: &mut Vec<f64>) {
        let block_count = self.blocks.end - self.blocks.start;
        let last_knot = (block_count / BLOCKS_PER_TIME_KNOT).clamp(1, MAX_TIME_INTERVAL_COUNT);
        let position = (last_knot * (window.block_index - self.blocks.start)) as f64 / block_count as f64;
        features.extend((0..=last_knot).map(|knot| factor * (1.0 - (position - knot as f64).abs()).max(0.0)));
    }

    /// Returns sums over the window's steps.
    fn compute_baseline_features(&self, window: &Window) -> Vec<f64> {
        let (mut sums, mut features) = (Vec::new(), Vec::new());
        for row in window.rows.clone() {
            features.clear();
            let [observation, next_observation] = [row, row + 1].map(|row| self.log.get_observation(row));
            self.covariates.append_disturbance_features(observation, &mut features);
            // These stand for stored energy. They sum to 0 over the trial, so a gain from its timing still counts.
            features.extend(next_observation.iter().zip(observation).map(|(next, value)| f64::from(next - value)));
            sums.resize(features.len(), 0.0);
            add_scaled(&mut sums, &features, 1.0);
        }
        let pilot_fit = self.pilot_fits.get(get_fold(window));
        let pilot_prediction = pilot_fit.map_or(0.0, |fit| compute_dot(&sums, fit.as_slice()));
        let is_in_trial = self.find_assignment(window, 0).is_some();
        for factor in [window.rows.len() as f64, pilot_prediction] {
            self.append_time_basis(window, f64::from(is_in_trial) * factor, &mut sums);
        }
        sums
    }

    /// Returns the baseline's features, those of the policy's effect, and the reward.
    fn compute_column(&self, window: &Window) -> DVector<f64> {
        let mut column = self.compute_baseline_features(window);
        let count_policy_steps = |lag: i64| {
            let assignment =
                self.find_assignment(window, lag * self.assignments.schedule.block_microseconds / WINDOWS_PER_BLOCK);
            f64::from(assignment.is_some_and(|assignment| assignment.is_policy)) * window.rows.len() as f64
        };
        let policy_step_count = count_policy_steps(0);
        self.append_time_basis(window, policy_step_count, &mut column);
        column.extend((1..=WINDOWS_PER_BLOCK / 2).map(count_policy_steps));
        // Otherwise the baseline absorbs the policy's effect in conditions that no baseline block has met.
        let observation = self.log.get_observation(window.rows.start + window.rows.len() / 2);
        self.covariates.append_dominant_basis(observation, policy_step_count, &mut column);
        column.push(window.reward);
        column.into()
    }

    fn compute_gram_matrix<'w>(&self, windows: impl Iterator<Item = &'w Window>) -> DMatrix<f64> {
        /// The number of windows whose features are in memory at a time.
        const BATCH_WINDOW_COUNT: usize = 1024;
        let mut gram = DMatrix::zeros(self.dimension, self.dimension);
        for batch in windows.collect::<Vec<_>>().chunks(BATCH_WINDOW_COUNT) {
            let get_weight = |window: &Window| if window.is_settled { 1.0 } else { POLICY_WEIGHT };
            let columns: Vec<_> =
                batch.iter().map(|window| get_weight(window).sqrt() * self.compute_column(window)).collect();
            let matrix = DMatrix::from_columns(&columns);
            gram.gemm(1.0, &matrix, &matrix.transpose(), 1.0);
        }
        gram
    }
}
