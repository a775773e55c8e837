//! A fit of the plant's own controller.
//!
//! It sees the disturbances, and only those controlled observations that the controller reacts to. With a sensor that
//! echoes the action, the fit would be accurate on the log and would drift in closed loop.

use pessimist_nn::{Matrix, Mlp, Policy};

use super::feedback::Feedback;
use super::network::{Regression, predict_rows};
use super::sample::{Sample, invert_scale};
use crate::Error;
use crate::statistics::{add_scaled, compute_mean, compute_quantile, compute_standard_deviation, select_columns};

const WIDTH: usize = 48;
const STEP_COUNT: usize = 4000;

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
