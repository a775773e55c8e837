//! What a series' recent samples show about the effects of its actions.
//!
//! The dither is random, so its coefficients are causal. Its lags have a steady-state gain of 1, so their sum is the
//! effect of a lasting change. Changes of the controlled observations absorb the cost of stored heat, which can be many
//! times that effect, and cannot bias it, because they sum to 0 in a steady state.

use super::{Design, Sample, partition_observations};
use crate::covariates::Covariates;
use crate::regression::{
    Estimate, Factor, Fit, Regression, RegressionRow, add_scaled, compute_dot, compute_mean, compute_quantile,
    estimate_by_jackknife,
};

/// The time constants, in holds, of the first-order lags through which a signal passes in series.
const LAG_HOLD_COUNTS: [f64; 4] = [0.0, 0.25, 0.6, 1.0];
/// Features and targets pass through the same band-pass filter, which removes sensor noise and unobserved drift.
const SMOOTHING_HOLD_COUNT: f64 = 0.2;
const DRIFT_HOLD_COUNT: f64 = 4.0;
const CLUSTER_HOLD_COUNT: i64 = 3;
/// The age at which a sample's weight has fallen to 1/e, since the gradient changes as the offsets move.
const MEMORY_BLOCK_COUNT: f64 = 8.0;
/// A sensitivity counts if it is this many standard errors from 0.
const MIN_SENSITIVITY_SCORE: f64 = 4.0;
/// A drop in the reward is a loss if it exceeds both this multiple of the residuals' 99% quantile and this fraction
/// of the mean absolute reward.
const LOSS_QUANTILE_FACTOR: f64 = 2.0;
const LOSS_REWARD_FRACTION: f64 = 0.02;

type Transition<'a> = [&'a Sample; 2];

/// Turns consecutive transitions into regression rows.
#[derive(Clone)]
struct Filter {
    covariates: Covariates,
    /// For each action, the lags of the dither and of the remaining deviation.
    lags: Vec<[[f64; LAG_HOLD_COUNTS.len()]; 2]>,
    /// A fast and a slow moving average of each value.
    averages: Vec<[f64; 2]>,
    microseconds: i64,
    /// Each disturbance's index and mean.
    centers: Vec<(usize, f64)>,
}

#[derive(Clone)]
pub(super) struct Response {
    filter: Filter,
    factor: Factor,
    /// `None` if the rows have no reward.
    reward: Option<Fit>,
    loss_threshold: f64,
    pub margins: Vec<MarginResponse>,
}

#[derive(Clone)]
pub(super) struct MarginResponse {
    /// For each action, the margin's change per unit after one step and in the steady state; 0 if not significant.
    pub immediate_sensitivities: Vec<f64>,
    pub steady_sensitivities: Vec<f64>,
    /// The 90% quantile of the margin's change in one step that the actions do not explain.
    pub noise: f64,
}

impl MarginResponse {
    /// Returns whether most of `action`'s effect on the margin arrives within one step.
    pub fn is_immediate(&self, action: usize) -> bool {
        2.0 * self.immediate_sensitivities[action].abs() > self.steady_sensitivities[action].abs()
    }
}

impl Filter {
    /// Returns the features, then the reward, then the next margins.
    fn filter_transition(&mut self, design: &Design, [sample, next]: Transition) -> Vec<f64> {
        let hold_step_count = design.count_hold_steps();
        let compute_gain = |hold_count: f64| (1.0 + hold_count * hold_step_count).recip();
        let mut values = Vec::with_capacity(self.averages.len());
        for ((lags, &dither), &deviation) in self.lags.iter_mut().zip(&sample.dither).zip(&sample.deviations) {
            for (lags, mut input) in lags.iter_mut().zip([dither, deviation - dither].map(f64::from)) {
                for (lag, hold_count) in lags.iter_mut().zip(LAG_HOLD_COUNTS) {
                    *lag += compute_gain(hold_count) * (input - *lag);
                    input = *lag;
                }
            }
            values.extend(lags[0]);
            values.extend(center_disturbances(&self.centers, &sample.observation).map(|value| value * lags[0][1]));
        }
        values.extend(self.lags.iter().flat_map(|lags| lags[1]));
        self.covariates.append_features(&sample.observation, &next.observation, &mut values);
        values.extend([sample.reward.unwrap_or(0.0)].iter().chain(&next.margins).map(|&value| f64::from(value)));

        if (sample.microseconds - self.microseconds).abs() > design.hold_microseconds || self.averages.is_empty() {
            self.averages = values.iter().map(|&value| [value; 2]).collect();
        }
        self.microseconds = next.microseconds;
        let (fast_gain, slow_gain) = (compute_gain(SMOOTHING_HOLD_COUNT), compute_gain(DRIFT_HOLD_COUNT));
        for (value, [fast, slow]) in values.iter_mut().zip(&mut self.averages) {
            *fast += fast_gain * (*value - *fast);
            *slow += slow_gain * (*value - *slow);
            *value = *fast - *slow;
        }
        values
    }
}

fn center_disturbances(centers: &[(usize, f64)], observation: &[f32]) -> impl Iterator<Item = f64> {
    centers.iter().map(|&(index, mean)| f64::from(observation[index]) - mean)
}

/// Returns the transitions that have a reward, or all of them if most have none.
fn list_transitions<'a>(design: &Design, samples: &'a [Sample]) -> (Vec<Transition<'a>>, bool) {
    let has_rewards = 2 * samples.iter().filter(|sample| sample.reward.is_some()).count() > samples.len();
    let is_usable = |[sample, next]: &Transition| {
        design.is_next_step(sample.microseconds, next.microseconds) && (sample.reward.is_some() || !has_rewards)
    };
    (samples.windows(2).map(|pair| [&pair[0], &pair[1]]).filter(is_usable).collect(), has_rewards)
}

fn get_reward([sample, _]: &Transition) -> f64 {
    sample.reward.unwrap_or(0.0).into()
}

impl Response {
    /// Returns `None` until there is about a block of samples.
    pub fn from_samples(design: &Design, samples: &[Sample]) -> Option<Self> {
        let (transitions, has_rewards) = list_transitions(design, samples);
        if 4 * transitions.len() < 3 * design.count_block_steps() {
            return None;
        }
        let states: Vec<_> = transitions.iter().map(|pair| (&pair[0].observation[..], get_reward(pair))).collect();
        let compute_center = |index: usize| (index, compute_mean(states.iter().map(|state| state.0[index].into())));
        let mut filter = Filter {
            covariates: Covariates::new(&states, &design.observations),
            lags: vec![Default::default(); design.amplitudes.len()],
            averages: Vec::new(),
            microseconds: 0,
            centers: partition_observations(&design.observations).0.into_iter().map(compute_center).collect(),
        };
        let margin_count = samples[0].margins.len();
        let (mut rows, mut targets) = (Vec::new(), vec![Vec::new(); 1 + margin_count]);
        // Smoothing makes neighbouring rows redundant.
        let stride = (SMOOTHING_HOLD_COUNT * design.count_hold_steps()).max(1.0) as usize;
        for (index, &transition) in transitions.iter().enumerate() {
            let mut features = filter.filter_transition(design, transition);
            if index % stride == 0 {
                let values = features.split_off(features.len() - targets.len());
                targets.iter_mut().zip(values).for_each(|(targets, value)| targets.push(value));
                let age = (transitions.len() - index) as f64 / design.count_block_steps() as f64;
                let cluster = transition[0].microseconds / (CLUSTER_HOLD_COUNT * design.hold_microseconds);
                rows.push(RegressionRow { features, weight: (-age / MEMORY_BLOCK_COUNT).exp(), cluster });
            }
        }
        let regression = Regression::new(rows);
        let reward = regression.fit_targets(&targets[0]);
        let residual_quantile = compute_quantile(reward.residuals.iter().map(|residual| residual.abs()), 0.99);
        let reward_scale = compute_mean(states.iter().map(|state| state.1.abs()));
        let mut response = Self {
            filter,
            factor: regression.factor.clone(),
            reward: has_rewards.then_some(reward),
            loss_threshold: (LOSS_QUANTILE_FACTOR * residual_quantile).max(LOSS_REWARD_FRACTION * reward_scale),
            margins: Vec::new(),
        };
        for (margin, targets) in targets[1..].iter().enumerate() {
            let fit = regression.fit_targets(targets);
            let estimate_action = |action| keep_significant(fit.estimate_sum(&response.select_lags(action)));
            let steady_sensitivities = (0..design.amplitudes.len()).map(estimate_action).collect();
            let (immediate_sensitivities, noise) = fit_immediate_response(design, &transitions, margin);
            response.margins.push(MarginResponse { immediate_sensitivities, steady_sensitivities, noise });
        }
        Some(response)
    }

    /// Returns the weights that sum the coefficients of the lags of `action`'s dither.
    fn select_lags(&self, action: usize) -> Vec<f64> {
        let mut weights = vec![0.0; action * (LAG_HOLD_COUNTS.len() + self.filter.centers.len())];
        weights.extend([1.0; LAG_HOLD_COUNTS.len()]);
        weights
    }

    /// Estimates the reward per step that a lasting unit increase of `action` gains at `observation`.
    pub fn estimate_gradient(&self, action: usize, observation: &[f32]) -> Option<Estimate> {
        let mut weights = self.select_lags(action);
        weights.extend(center_disturbances(&self.filter.centers, observation));
        self.reward.as_ref().map(|fit| fit.estimate_sum(&weights))
    }

    /// Returns whether the reward is far below its prediction. Call it for each new transition that has a reward.
    pub fn detect_loss(&mut self, design: &Design, transition: Transition) -> bool {
        let Some(fit) = &self.reward else { return false };
        let values = self.filter.filter_transition(design, transition);
        let (features, targets) = values.split_at(fit.coefficients.len());
        let excess = (compute_dot(features, &fit.coefficients) - targets[0]) / self.loss_threshold;
        // The leverage widens the threshold where the prediction extrapolates.
        excess > 1.0 && excess * excess > 1.0 + compute_dot(features, &self.factor.solve_system(features))
    }

    /// Estimates the reward per step that the policy's blocks since `start_microseconds` gained over the others.
    pub fn estimate_block_gain(
        &self,
        design: &Design,
        samples: &[Sample],
        start_microseconds: i64,
    ) -> Option<Estimate> {
        self.reward.as_ref()?;
        let (transitions, _) = list_transitions(design, samples);
        let chunks = transitions.chunks(design.count_hold_steps() as usize);
        let create_row = |chunk: &[Transition]| {
            let mut sums = Vec::new();
            for [sample, next] in chunk {
                let is_recent = sample.microseconds >= start_microseconds;
                let mut features =
                    [is_recent, !is_recent].map(|flag| f64::from(flag && sample.is_policy_block)).to_vec();
                self.filter.covariates.append_features(&sample.observation, &next.observation, &mut features);
                sums.resize(features.len(), 0.0);
                add_scaled(&mut sums, &features, 1.0);
            }
            let cluster = design.schedule.find_block_index(chunk[0][0].microseconds);
            RegressionRow { features: sums, weight: 1.0, cluster }
        };
        let rows: Vec<_> = chunks.clone().map(create_row).collect();
        let recent_count: f64 = rows.iter().map(|row| row.features[0]).sum();
        let baseline_count = transitions.iter().filter(|[sample, _]| !sample.is_policy_block).count();
        if 2 * baseline_count.min(recent_count as usize) < 3 * design.count_block_steps() {
            return None;
        }
        let targets: Vec<f64> = chunks.map(|chunk| chunk.iter().map(get_reward).sum()).collect();
        Some(estimate_by_jackknife(&rows, &targets))
    }
}

fn keep_significant(estimate: Estimate) -> f64 {
    if estimate.score.abs() > MIN_SENSITIVITY_SCORE { estimate.mean } else { 0.0 }
}

/// Regresses a margin's change in one step on the dither's change, and returns the sensitivities and the noise.
fn fit_immediate_response(design: &Design, transitions: &[Transition], margin: usize) -> (Vec<f64>, f64) {
    let action_count = design.amplitudes.len();
    let subtract = |later: &[f32], earlier: &[f32]| -> Vec<f64> {
        later.iter().zip(earlier).map(|(later, earlier)| f64::from(later - earlier)).collect()
    };
    let steps = transitions.windows(2).map(|pair| [pair[0][0], pair[1][0], pair[1][1]]);
    let create_row = |[previous, sample, _]: [&Sample; 3]| RegressionRow {
        features: subtract(&sample.dither, &previous.dither),
        weight: f64::from(previous.is_controlled == sample.is_controlled),
        cluster: sample.microseconds,
    };
    let changes = steps.clone().map(|[_, sample, next]| f64::from(next.margins[margin] - sample.margins[margin]));
    let fit = Regression::new(steps.clone().map(create_row).collect()).fit_targets(&changes.collect::<Vec<_>>());
    let estimate_action = |action| {
        keep_significant(
            fit.estimate_sum(&(0..action_count).map(|index| f64::from(index == action)).collect::<Vec<_>>()),
        )
    };
    let residuals = steps.zip(&fit.residuals).filter(|(step, _)| step[0].is_controlled == step[1].is_controlled);
    let noise = compute_quantile(residuals.map(|(_, residual)| residual.abs()), 0.9);
    ((0..action_count).map(estimate_action).collect(), noise.max(0.0))
}
