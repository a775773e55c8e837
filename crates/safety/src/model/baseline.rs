//! A fit of the plant's own controller.
//!
//! It sees the disturbances, and only those controlled observations that the controller reacts to. With a sensor that
//! echoes the action, the fit would be accurate on the log and would drift in closed loop.

use pessimist_nn::{Matrix, Mlp, Policy};

use super::feedback::Feedback;
use super::network::{Regression, predict_rows};
use super::sample::{Sample, invert_scale};
use crate::Error;
use crate::statistics::{
    add_scaled, compute_mean, compute_quantile, compute_standard_deviation, fit_least_squares, select_columns,
    select_rows,
};

const WIDTH: usize = 48;
const STEP_COUNT: usize = 4000;
/// The fraction of an input's predicted effect on the action's changes that the log must confirm.
const MIN_FOLLOWED_FRACTION: f32 = 0.4;
/// Removed inputs may explain this fraction of the action's variance. A slow curve explains no change, yet must stay.
const MAX_LOST_VARIANCE: f32 = 0.02;

pub struct Baseline {
    /// One policy with a single output for each action.
    pub policies: Vec<Policy>,
    /// The logged actions minus the baseline's, `[rows, actions]`.
    pub offsets: Matrix,
    /// The least number of rows that an action was fitted to.
    pub own_row_count: usize,
}

impl Baseline {
    /// `is_own_row` tells the rows in which the plant's own controller is known to have acted.
    pub fn from_sample(sample: &Sample, is_own_row: &[bool]) -> Result<Self, Error> {
        let linked_rows = sample.list_linked_rows();
        let own_rows: Vec<usize> = linked_rows.iter().copied().filter(|&row| is_own_row[row]).collect();
        let sensor_fits = predict_sensors(sample, &own_rows);
        let mut offsets = Matrix::create_zeros(sample.log.count_rows(), sample.log.action_count);
        let (mut policies, mut own_row_count) = (Vec::new(), linked_rows.len());
        for action in 0..sample.log.action_count {
            let values = sample.copy_action(action);
            let (mean, scale) = (compute_mean(values.iter().copied()), compute_standard_deviation(&values));
            let targets = Matrix::from_fn(values.len(), 1, |row, _| (values[row] - mean) * invert_scale(scale));
            let columns = sample.get_context_indices().to_vec();
            let rows = if scale > 0.0 { own_rows.clone() } else { Vec::new() };
            let mut fit = ActionFit { sample, targets, rows, columns, autocorrelation: 0.0 };
            let (mut network, mut residuals) = fit.fit_network();
            fit.remove_inputs(&mut network, &mut residuals);
            let action_fits: Vec<f32> = (0..values.len()).map(|row| fit.targets[(row, 0)] - residuals[row]).collect();
            let feedback =
                Feedback::select_terms(sample, is_own_row, fit.targets.as_slice(), &action_fits, &sensor_fits);
            fit.columns.extend(&feedback.observations);
            fit.autocorrelation = feedback.autocorrelation;
            if scale > 0.0 && own_rows.len() < linked_rows.len() {
                fit.add_consistent_rows(&residuals, &linked_rows, is_own_row);
            }
            if !feedback.observations.is_empty() || fit.rows.len() > own_rows.len() {
                (network, residuals) = fit.fit_network();
            }
            if scale > 0.0 {
                own_row_count = own_row_count.min(fit.rows.len());
            }
            // The paired loss determines the level only weakly.
            let bias = scale * compute_mean(fit.rows.iter().map(|&row| residuals[row]));
            let [min, max] = [0.0, 1.0].map(|level| compute_quantile(values.iter().copied(), level));
            for (row, value) in values.iter().enumerate() {
                offsets[(row, action)] = value - (value - scale * residuals[row] + bias).clamp(min, max);
            }
            policies.push(fit.create_policy(network, (mean + bias, scale), (min, max))?);
        }
        Ok(Self { policies, offsets, own_row_count })
    }
}

struct ActionFit<'a> {
    sample: &'a Sample,
    /// The standardized action.
    targets: Matrix,
    rows: Vec<usize>,
    /// The observations that the network sees.
    columns: Vec<usize>,
    autocorrelation: f32,
}

impl ActionFit<'_> {
    fn fit_network(&self) -> (Mlp, Vec<f32>) {
        let Self { targets, rows, autocorrelation, .. } = self;
        let inputs = &mask_states(self.sample, &self.columns);
        let autocorrelation = *autocorrelation;
        let network =
            Regression { inputs, targets, rows, width: WIDTH, step_count: STEP_COUNT, autocorrelation }.fit_network();
        let mut residuals = targets.as_slice().to_vec();
        add_scaled(&mut residuals, -1.0, predict_rows(&network, inputs).as_slice());
        (network, residuals)
    }

    /// Removes the inputs whose changes the action does not follow, if a fit without them predicts its changes as well.
    /// Such an input only explains the level of a slow offset, by chance or because it is in truth controlled.
    fn remove_inputs(&mut self, network: &mut Mlp, residuals: &mut Vec<f32>) {
        let stride = (self.sample.horizon / 12.0).round() as usize;
        let mut rows = self.sample.list_inner_rows(20_000, stride);
        rows.retain(|row| self.rows.binary_search(row).is_ok() && self.rows.binary_search(&(row - stride)).is_ok());
        let inputs = select_rows(&mask_states(self.sample, &self.columns), &rows);
        let predictions = predict_rows(network, &inputs);
        let mut contributions = Matrix::create_zeros(rows.len(), self.columns.len());
        for (position, &column) in self.columns.iter().enumerate() {
            let mut delayed = inputs.clone();
            (0..rows.len())
                .for_each(|index| delayed[(index, column)] = self.sample.states[(rows[index] - stride, column)]);
            for (index, prediction) in predict_rows(network, &delayed).as_slice().iter().enumerate() {
                contributions[(index, position)] = predictions[(index, 0)] - prediction;
            }
        }
        let list_changes = |values: &[f32]| {
            Matrix::from_fn(rows.len(), 1, |index, _| values[rows[index]] - values[rows[index] - stride])
        };
        let coefficients = fit_least_squares(&contributions, &list_changes(self.targets.as_slice()), 1e-3);
        let followed =
            self.columns.iter().zip(coefficients.as_slice()).filter(|(_, value)| **value > MIN_FOLLOWED_FRACTION);
        let followed_columns = followed.map(|(&column, _)| column).collect();
        let all_columns = std::mem::replace(&mut self.columns, followed_columns);
        if self.columns != all_columns {
            let reduced = self.fit_network();
            let [old_error, new_error] =
                [&*residuals, &reduced.1].map(|values| compute_standard_deviation(list_changes(values).as_slice()));
            let [old_level, new_level] =
                [&*residuals, &reduced.1].map(|values| compute_standard_deviation(values).powi(2));
            match new_error < 1.05 * old_error && new_level < old_level + MAX_LOST_VARIANCE {
                true => (*network, *residuals) = reduced,
                false => self.columns = all_columns,
            }
        }
    }

    /// Adds the rows of unknown origin whose actions the own controller could have produced.
    fn add_consistent_rows(&mut self, residuals: &[f32], linked_rows: &[usize], is_own_row: &[bool]) {
        let magnitudes = Matrix::from_fn(residuals.len(), 1, |row, _| residuals[row].abs());
        let errors = self.sample.smooth_rows(&magnitudes, self.sample.horizon / 4.0);
        let limit = 1.5 * compute_quantile(self.rows.iter().map(|&row| errors[(row, 0)]), 0.95);
        self.rows = linked_rows.iter().copied().filter(|&row| is_own_row[row] || errors[(row, 0)] <= limit).collect();
    }

    fn create_policy(&self, mut network: Mlp, (mean, scale): (f32, f32), range: (f32, f32)) -> Result<Policy, Error> {
        let inverse_half_range = invert_scale(0.5 * (range.1 - range.0));
        network.scale_output_layer(scale * inverse_half_range);
        *network.get_parameters_mut().last_mut().expect("the last parameter is the output's bias") +=
            (mean - 0.5 * (range.0 + range.1)) * inverse_half_range;
        let mut input_scales = vec![0.0; self.sample.scales.len()];
        self.columns.iter().for_each(|&column| input_scales[column] = invert_scale(self.sample.scales[column]));
        Ok(Policy::new(network, self.sample.means.clone(), input_scales, vec![range.0], vec![range.1])?)
    }
}

fn mask_states(sample: &Sample, columns: &[usize]) -> Matrix {
    let mut states = Matrix::create_zeros(sample.log.count_rows(), sample.log.observation_count);
    for (masked, state) in states.iterate_rows_mut().zip(sample.states.iterate_rows()) {
        columns.iter().for_each(|&column| masked[column] = state[column]);
    }
    states
}

/// Predicts the controlled observations from the disturbances. The result has no column unless there are both.
fn predict_sensors(sample: &Sample, rows: &[usize]) -> Matrix {
    if sample.disturbances.is_empty() || sample.controlled.is_empty() {
        return Matrix::default();
    }
    let (inputs, targets) = (&sample.copy_contexts(), &select_columns(&sample.states, &sample.controlled));
    let regression = Regression { inputs, targets, rows, width: WIDTH, step_count: 1000, autocorrelation: 0.0 };
    predict_rows(&regression.fit_network(), inputs)
}
