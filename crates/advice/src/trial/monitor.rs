//! Detects a sudden drop in the reward, such as a cliff causes, within a step or two.

use serde::{Deserialize, Serialize};

use super::{Design, Sample};
use crate::covariates::Covariates;
use crate::regression::{Factor, Fit, Regression, RegressionRow, compute_dot, compute_mean, compute_quantile};

/// The time constants, in blocks, of the first-order lags through which a deviation passes in series.
const LAG_BLOCK_FRACTIONS: [f64; 4] = [0.0, 0.025, 0.06, 0.1];
/// Features and reward pass through the same band-pass filter, which removes sensor noise and unobserved drift.
const BAND_BLOCK_FRACTIONS: [f64; 2] = [0.01, 0.4];
const FIT_BLOCK_COUNT: usize = 12;
/// A drop is a loss if it exceeds one of these quantiles of the absolute residuals times its factor, and this fraction
/// of the mean absolute reward.
const LOSS_QUANTILE_FACTORS: [(f64, f64); 2] = [(0.75, 15.0), (0.99, 3.0)];
const LOSS_REWARD_FRACTION: f64 = 0.03;
/// The monitor is degraded if its relative threshold exceeds both this multiple of the reference and this value.
const DEGRADED_THRESHOLD_FACTOR: f64 = 3.0;
const MIN_DEGRADED_THRESHOLD: f64 = 0.3;
/// The reference's largest growth per block, which follows the seasons, and its growth while the monitor is degraded.
const REFERENCE_GROWTH: f64 = 1.02;
const DEGRADED_REFERENCE_GROWTH: f64 = 1.002;

#[derive(Clone)]
pub(super) struct Monitor {
    filter: Filter,
    coefficients: Vec<f64>,
    factor: Factor,
    threshold: f64,
    /// `threshold` as a fraction of the median absolute reward.
    relative_threshold: f64,
}

/// A slowly increasing minimum of the monitors' relative thresholds.
///
/// After an equipment fault, losses are so frequent that the next fit treats them as noise and no longer detects them.
/// See journal/trial-equipment-faults.md.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ReferenceThreshold(Option<f64>);

impl ReferenceThreshold {
    /// Returns whether the threshold of `monitor` is far above the reference. Call it once per block.
    pub fn detect_degradation(&mut self, monitor: &Monitor) -> bool {
        let threshold = monitor.relative_threshold;
        if !threshold.is_normal() {
            return false;
        }
        let reference = self.0.unwrap_or(threshold);
        let is_degraded = threshold > (DEGRADED_THRESHOLD_FACTOR * reference).max(MIN_DEGRADED_THRESHOLD);
        let growth = if is_degraded { DEGRADED_REFERENCE_GROWTH } else { REFERENCE_GROWTH };
        self.0 = Some(threshold.min(growth * reference));
        is_degraded
    }
}

#[derive(Clone)]
struct Filter {
    covariates: Covariates,
    lags: Vec<[f64; LAG_BLOCK_FRACTIONS.len()]>,
    /// A fast and a slow moving average of each value.
    averages: Vec<[f64; 2]>,
    microseconds: i64,
}

impl Filter {
    /// Returns the filtered features and reward.
    fn filter_transition(&mut self, design: &Design, [sample, next]: [&Sample; 2]) -> (Vec<f64>, f64) {
        let mut values = Vec::with_capacity(self.averages.len());
        for (lags, &deviation) in self.lags.iter_mut().zip(&sample.deviations) {
            design.advance_lags(lags, &LAG_BLOCK_FRACTIONS, deviation.into());
            values.extend(*lags);
        }
        self.covariates.append_features(&sample.observation, &next.observation, &mut values);
        values.push(sample.get_reward());
        if (sample.microseconds - self.microseconds).abs() > design.hold_microseconds || self.averages.is_empty() {
            self.averages = values.iter().map(|&value| [value; 2]).collect();
        }
        self.microseconds = next.microseconds;
        let [fast_gain, slow_gain] = BAND_BLOCK_FRACTIONS.map(|fraction| design.compute_lag_gain(fraction));
        for (value, [fast, slow]) in values.iter_mut().zip(&mut self.averages) {
            *fast += fast_gain * (*value - *fast);
            *slow += slow_gain * (*value - *slow);
            *value = *fast - *slow;
        }
        let reward = values.pop().expect("the reward is last");
        (values, reward)
    }
}

impl Monitor {
    /// Returns `None` until two blocks of `transitions` have a reward.
    pub fn new(design: &Design, transitions: &[[&Sample; 2]]) -> Option<Self> {
        let recent = &transitions[transitions.len().saturating_sub(FIT_BLOCK_COUNT * design.count_block_steps())..];
        let recent = recent.iter().filter(|[sample, _]| sample.reward.is_some());
        let states: Vec<_> = recent.clone().map(|[sample, _]| (&sample.observation[..], sample.get_reward())).collect();
        if states.len() < 2 * design.count_block_steps() {
            return None;
        }
        let mut filter = Filter {
            covariates: Covariates::new(&states, &design.observations, true),
            lags: vec![Default::default(); design.amplitudes.len()],
            averages: Vec::new(),
            microseconds: 0,
        };
        let create_row = |&transition| {
            let (features, reward) = filter.filter_transition(design, transition);
            (RegressionRow { features, weight: 1.0, cluster: 0 }, reward)
        };
        let (rows, rewards): (_, Vec<_>) = recent.map(create_row).unzip();
        let find_quantile =
            |fit: &Fit, level| compute_quantile(fit.residuals.iter().map(|residual| residual.abs()), level);
        let mut regression = Regression::new(rows);
        let mut fit = regression.fit_targets(&rewards);
        // Earlier losses must become neither the prediction nor the noise level.
        for _ in 0..2 {
            regression = regression.downweight_outliers(&fit.residuals, 2.0 * find_quantile(&fit, 0.5));
            fit = regression.fit_targets(&rewards);
        }
        let noise_threshold = LOSS_QUANTILE_FACTORS.map(|(level, factor)| factor * find_quantile(&fit, level));
        let reward_scale = compute_mean(states.iter().map(|state| state.1.abs()));
        let threshold = noise_threshold[0].min(noise_threshold[1]).max(LOSS_REWARD_FRACTION * reward_scale);
        let relative_threshold = threshold / compute_quantile(states.iter().map(|state| state.1.abs()), 0.5);
        Some(Self { filter, coefficients: fit.coefficients, factor: regression.factor, threshold, relative_threshold })
    }

    /// Returns whether the reward is far below its prediction. Call it for each new transition that has a reward.
    pub fn detect_loss(&mut self, design: &Design, transition: [&Sample; 2]) -> bool {
        let (features, reward) = self.filter.filter_transition(design, transition);
        let excess = (compute_dot(&features, &self.coefficients) - reward) / self.threshold;
        // The leverage widens the threshold where the prediction extrapolates.
        excess > 1.0 && excess * excess > 1.0 + compute_dot(&features, &self.factor.solve_system(&features))
    }
}
