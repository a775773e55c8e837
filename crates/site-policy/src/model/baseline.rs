//! A fit of the plant's own controller.
//!
//! It sees the disturbances, and only those controlled observations that the controller reacts to. With a sensor that
//! echoes the action, the fit would be accurate on the log and would drift in closed loop.

use pessimist_nn::{Matrix, Mlp, Policy};

use super::feedback::FeedbackTest;
use super::network::Regression;
use super::sample::Sample;
use crate::Error;
use crate::statistics::{add_scaled, compute_mean, compute_quantile, compute_standard_deviation, invert_scale};

/// The hidden width of the baseline's networks.
const WIDTH: usize = 32;
/// The number of gradient steps in the fit of one action's baseline.
const STEP_COUNT: usize = 4000;

pub struct Baseline {
    /// One policy with a single output for each action.
    pub policies: Vec<Policy>,
    /// The logged actions minus the baseline's, `[rows, actions]`.
    pub offsets: Matrix,
}

impl Baseline {
    pub fn from_sample(sample: &Sample) -> Result<Self, Error> {
        // Even a policy's rows that resemble the own controller's would pull the baseline further every run.
        let own_rows = sample.list_own_rows();
        let feedback_test = FeedbackTest::new(sample, predict_sensors(sample, &own_rows));
        let mut offsets = Matrix::create_zeros(sample.log.count_rows(), sample.log.action_count);
        let mut policies = Vec::new();
        for action in 0..sample.log.action_count {
            let values = sample.copy_action(action);
            let (mean, scale) = (compute_mean(values.iter().copied()), compute_standard_deviation(&values));
            let targets = Matrix::from_fn(values.len(), 1, |row, _| (values[row] - mean) * invert_scale(scale));
            let columns = sample.get_context_indices().to_vec();
            let rows = if scale > 0.0 { own_rows.clone() } else { Vec::new() };
            let mut fit = ActionFit { sample, targets, rows, columns, autocorrelation: 0.0 };
            let (mut network, mut residuals) = fit.fit_network();
            let action_fits: Vec<f32> = (0..values.len()).map(|row| fit.targets[(row, 0)] - residuals[row]).collect();
            let feedback = feedback_test.select_terms(fit.targets.as_slice(), &action_fits);
            fit.columns.extend(&feedback.observations);
            fit.autocorrelation = feedback.autocorrelation;
            if !feedback.observations.is_empty() {
                (network, residuals) = fit.fit_network();
            }
            // The paired loss determines the level only weakly.
            let bias = scale * compute_mean(fit.rows.iter().map(|&row| residuals[row]));
            let [min, max] = [0.0, 1.0].map(|level| compute_quantile(values.iter().copied(), level));
            for (row, value) in values.iter().enumerate() {
                offsets[(row, action)] = value - (value - scale * residuals[row] + bias).clamp(min, max);
            }
            policies.push(fit.create_policy(network, (mean + bias, scale), (min, max))?);
        }
        Ok(Self { policies, offsets })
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
        let mut columns = self.columns.clone();
        columns.sort_unstable();
        columns.dedup();
        let (inputs, autocorrelation) = (&self.sample.states.select_columns(&columns), *autocorrelation);
        let network = Regression { inputs, targets, rows, width: WIDTH, step_count: STEP_COUNT, autocorrelation }
            .fit_selected_inputs(self.sample.log.observation_count, &columns);
        let mut residuals = targets.as_slice().to_vec();
        add_scaled(&mut residuals, -1.0, network.select_inputs(&columns).predict_rows(inputs).as_slice());
        (network, residuals)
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

/// Predicts the controlled observations from the disturbances. The result has no column unless there are both.
fn predict_sensors(sample: &Sample, rows: &[usize]) -> Matrix {
    if sample.disturbances.is_empty() || sample.controlled.is_empty() {
        return Matrix::default();
    }
    let (inputs, targets) = (&sample.copy_contexts(), &sample.states.select_columns(&sample.controlled));
    let regression =
        Regression { inputs, targets, rows, width: WIDTH, step_count: STEP_COUNT / 4, autocorrelation: 0.0 };
    regression.fit_network().predict_rows(inputs)
}
