//! What a series' recent samples show about the lasting effects of its actions.
//!
//! Changing a setpoint can store or release as much energy as the change saves in a day. The regressions therefore
//! use means over hours, with the changes of the controlled observations and of the lagged actions as covariates.
//! Those absorb the stored energy, and cannot bias the lasting effect, because they are 0 in a steady state.

use serde::{Deserialize, Serialize};

use super::barrier::DELAY_BLOCK_FRACTIONS;
use super::headroom::Headroom;
use super::monitor::Monitor;
use super::{Design, Sample, partition_observations};
use crate::covariates::Covariates;
use crate::regression::{
    Estimate, Jackknife, Regression, RegressionRow, add_scaled, compute_dot, compute_mean, compute_quantile,
};

const PERIODS_PER_BLOCK: i64 = 5;
const LAG_BLOCK_FRACTIONS: [f64; 2] = [0.05, 0.2];
/// This fraction of the previous period is subtracted from each, which removes most of the unobserved drift.
const DIFFERENCING: f64 = 0.5;
const MIN_BLOCK_COUNT: usize = 4;
/// A sensitivity counts if it is this many standard errors from 0.
const MIN_SENSITIVITY_SCORE: f64 = 3.0;
/// An action explains this fraction of the variance of a store's changes, and the store decays over this much of a block.
const MIN_STORE_EXPLAINED_FRACTION: f64 = 0.4;
const MIN_STORE_BLOCK_FRACTION: f64 = 0.4;
const MIN_EFFECT_FRACTION: f64 = 0.3;

type Transition<'a> = [&'a Sample; 2];

#[derive(Clone)]
pub(super) struct Response {
    pub monitor: Option<Monitor>,
    /// Its first coefficients are those of each action's deviation and then of its dither. `None` without rewards.
    reward: Option<Jackknife>,
    /// The reward per step that the policy's recent blocks gained over the others.
    pub block_gain: Option<Estimate>,
    pub margins: Vec<MarginResponse>,
    pub headrooms: Vec<Headroom>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct MarginResponse {
    /// For each action, the margin's change per unit after one step and in the steady state; 0 if not significant.
    pub immediate_sensitivities: Vec<f64>,
    pub steady_sensitivities: Vec<f64>,
    /// The 90% quantile of the margin's change in one step that the actions do not explain.
    pub noise: f64,
}

/// Consecutive transitions, grouped into periods.
struct Periods<'a> {
    design: &'a Design,
    periods: Vec<&'a [Transition<'a>]>,
}

impl Periods<'_> {
    /// Regresses the period means of the last of the values that `list_values` appends on those of the others.
    fn fit_means(&self, mut list_values: impl FnMut(Transition, &mut Vec<f64>)) -> Jackknife {
        let (mut rows, mut targets, mut values, mut previous_means) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for period in &self.periods {
            let mut means = Vec::new();
            for &transition in *period {
                values.clear();
                list_values(transition, &mut values);
                means.resize(values.len(), 0.0);
                add_scaled(&mut means, &values, (period.len() as f64).recip());
            }
            let mut features = means.clone();
            add_scaled(&mut features, if rows.is_empty() { &means } else { &previous_means }, -DIFFERENCING);
            targets.extend(features.pop());
            let cluster = self.design.schedule.find_block_index(period[0][0].microseconds);
            rows.push(RegressionRow { features, weight: period.len() as f64, cluster });
            previous_means = means;
        }
        Jackknife::new(&rows, &targets)
    }
}

impl Response {
    /// Returns `None` until there are a few blocks. `block_gain` counts the policy's blocks from `start_microseconds`.
    pub fn from_samples(design: &Design, samples: &[Sample], start_microseconds: i64) -> Option<Self> {
        let has_rewards = 2 * samples.iter().filter(|sample| sample.reward.is_some()).count() > samples.len();
        let is_usable = |[sample, next]: &Transition| {
            design.is_next_step(sample.microseconds, next.microseconds) && (sample.reward.is_some() || !has_rewards)
        };
        let transitions: Vec<_> = samples.windows(2).map(|pair| [&pair[0], &pair[1]]).filter(is_usable).collect();
        if 2 * transitions.len() < design.count_block_steps() {
            return None;
        }
        let find_period =
            |[sample, _]: &Transition| design.schedule.find_block_index(PERIODS_PER_BLOCK * sample.microseconds);
        let periods = transitions.chunk_by(|left, right| find_period(left) == find_period(right)).collect();
        let periods = Periods { design, periods };
        let states: Vec<_> =
            transitions.iter().map(|[sample, _]| (&sample.observation[..], sample.get_reward())).collect();
        let covariates = Covariates::new(&states, &design.observations, false);
        let is_measurable = has_rewards && transitions.len() >= MIN_BLOCK_COUNT * design.count_block_steps();

        let mut lags = vec![[0.0; LAG_BLOCK_FRACTIONS.len()]; design.amplitudes.len()];
        let list_action_values = |[sample, next]: Transition, values: &mut Vec<f64>| {
            values.extend(sample.deviations.iter().chain(&sample.dither).map(|&value| f64::from(value)));
            for (lags, &deviation) in lags.iter_mut().zip(&sample.deviations) {
                let previous_lags = *lags;
                design.advance_lags(lags, &LAG_BLOCK_FRACTIONS, deviation.into());
                values.extend(lags.iter().zip(previous_lags).map(|(lag, previous)| lag - previous));
            }
            covariates.append_features(&sample.observation, &next.observation, values);
            values.push(sample.get_reward());
        };
        let is_recent = |sample: &Sample| sample.is_policy_block && sample.microseconds >= start_microseconds;
        let list_block_values = |[sample, next]: Transition, values: &mut Vec<f64>| {
            values.extend([is_recent(sample), sample.is_policy_block && !is_recent(sample)].map(f64::from));
            covariates.append_features(&sample.observation, &next.observation, values);
            values.push(sample.get_reward());
        };
        let recent_count = samples.iter().filter(|sample| is_recent(sample)).count();
        let baseline_count = samples.iter().filter(|sample| !sample.is_policy_block).count();
        let has_both_arms = is_measurable && 2 * recent_count.min(baseline_count) > 3 * design.count_block_steps();
        let fit_margin = |margin| MarginResponse::new(design, &transitions, &periods, &covariates, margin);
        Some(Self {
            monitor: Monitor::new(design, &transitions),
            reward: is_measurable.then(|| periods.fit_means(list_action_values)),
            block_gain: has_both_arms.then(|| periods.fit_means(list_block_values).estimate_sum(&[0])),
            margins: (0..samples[0].margins.len()).map(fit_margin).collect(),
            headrooms: (0..2 * design.constraint_bounds.len())
                .filter_map(|margin| Headroom::from_samples(design, samples, margin))
                .collect(),
        })
    }

    /// Estimates the reward per step and unit of `action`, between the baseline and the policy's action, and at the latter.
    pub fn estimate_slopes(&self, design: &Design, action: usize) -> Option<[Estimate; 2]> {
        let fit = self.reward.as_ref()?;
        Some([fit.estimate_sum(&[action]), fit.estimate_sum(&[action, design.amplitudes.len() + action])])
    }
}

/// Regresses a margin's change in one step on the actions' changes, and returns the sensitivities and the noise.
fn fit_immediate_response(design: &Design, transitions: &[Transition], margin: usize) -> (Vec<f64>, f64) {
    let actions = 0..design.amplitudes.len();
    let steps = transitions.windows(2).map(|pair| [pair[0][0], pair[1][0], pair[1][1]]);
    let create_row = |[previous, sample, _]: [&Sample; 3]| RegressionRow {
        features: actions.clone().map(|action| (sample.action[action] - previous.action[action]).into()).collect(),
        // At other steps, the changes are mostly the barrier's reactions to the margin.
        weight: f64::from(sample.dither != previous.dither),
        cluster: sample.microseconds,
    };
    let changes = steps.clone().map(|[_, sample, next]| f64::from(next.margins[margin] - sample.margins[margin]));
    let fit = Regression::new(steps.map(create_row).collect()).fit_targets(&changes.collect::<Vec<_>>());
    let recent_residuals = fit.residuals.iter().rev().take(4 * design.count_block_steps());
    let noise = compute_quantile(recent_residuals.map(|residual| residual.abs()), 0.9);
    (select_sensitivities(design, actions.map(|action| fit.estimate_coefficient(action)), noise), noise)
}

/// Replaces by 0 the estimates that are not significant, or whose effect is small beside `noise` or another action's.
fn select_sensitivities(design: &Design, estimates: impl Iterator<Item = Estimate>, noise: f64) -> Vec<f64> {
    let keep_significant =
        |estimate: Estimate| if estimate.get_score().abs() > MIN_SENSITIVITY_SCORE { estimate.mean } else { 0.0 };
    let sensitivities: Vec<_> = estimates.map(keep_significant).collect();
    let effects =
        sensitivities.iter().zip(&design.amplitudes).map(|(sensitivity, amplitude)| sensitivity.abs() * amplitude);
    let min_effect = MIN_EFFECT_FRACTION * effects.clone().fold(noise, f64::max);
    sensitivities
        .iter()
        .zip(effects)
        .map(|(&sensitivity, effect)| if effect > min_effect { sensitivity } else { 0.0 })
        .collect()
}

impl MarginResponse {
    fn new(
        design: &Design,
        transitions: &[Transition],
        periods: &Periods,
        covariates: &Covariates,
        margin: usize,
    ) -> Self {
        let action_count = design.amplitudes.len();
        if transitions.iter().all(|[sample, _]| sample.margins[margin] == 0.0) {
            return Self {
                immediate_sensitivities: vec![0.0; action_count],
                steady_sensitivities: vec![0.0; action_count],
                noise: 0.0,
            };
        }
        let (immediate_sensitivities, noise) = fit_immediate_response(design, transitions, margin);
        let mut lags = vec![[0.0; 2]; action_count];
        let fit = periods.fit_means(|[sample, next], values| {
            let mut remainder = f64::from(next.margins[margin]);
            for ((lags, &deviation), &sensitivity) in
                lags.iter_mut().zip(&sample.deviations).zip(&immediate_sensitivities)
            {
                design.advance_lags(lags, &DELAY_BLOCK_FRACTIONS, deviation.into());
                // The offsets move together, so an action with an immediate effect gets no delayed one.
                values.push(if sensitivity == 0.0 { lags[1] } else { 0.0 });
                remainder -= sensitivity * f64::from(deviation);
            }
            covariates.append_disturbance_features(&sample.observation, values);
            values.push(remainder);
        });
        let mut steady_sensitivities =
            select_sensitivities(design, (0..action_count).map(|action| fit.estimate_sum(&[action])), noise);
        add_scaled(&mut steady_sensitivities, &immediate_sensitivities, 1.0);
        Self { immediate_sensitivities, steady_sensitivities, noise }
    }

    pub fn has_barrier(&self) -> bool {
        self.steady_sensitivities.iter().any(|&sensitivity| sensitivity != 0.0)
    }

    pub fn has_immediate_action(&self) -> bool {
        (0..self.steady_sensitivities.len()).any(|action| self.is_immediate(action))
    }

    /// Returns the sensitivities to the actions that the barrier corrects: the immediate ones if there are any.
    pub fn list_guarding_sensitivities(&self) -> Vec<f64> {
        let select_action = |action| f64::from(self.is_immediate(action)) * self.immediate_sensitivities[action];
        if self.has_immediate_action() {
            (0..self.steady_sensitivities.len()).map(select_action).collect()
        } else {
            self.steady_sensitivities.clone()
        }
    }

    /// Returns whether most of `action`'s effect on the margin arrives within one step.
    pub fn is_immediate(&self, action: usize) -> bool {
        2.0 * self.immediate_sensitivities[action].abs() > self.steady_sensitivities[action].abs()
    }
}

/// Returns the actions whose value sets the rate of change of an observation that, unlike a lagging sensor, does not settle.
pub(super) fn list_store_actions(design: &Design, samples: &[Sample]) -> Vec<usize> {
    if 2 * samples.iter().filter(|sample| sample.is_controlled).count() < 3 * design.count_block_steps() {
        return Vec::new();
    }
    let pairs = samples.windows(2).filter(|pair| design.is_next_step(pair[0].microseconds, pair[1].microseconds));
    let action_count = design.amplitudes.len();
    let find_action = |index: usize| {
        let get_value = |sample: &Sample, column: usize| {
            f64::from(*sample.action.get(column).unwrap_or(&sample.observation[index]))
        };
        let means: Vec<_> = (0..=action_count)
            .map(|column| compute_mean(samples.iter().map(|sample| get_value(sample, column))))
            .collect();
        let center_value = |pair: &[Sample], column: usize| get_value(&pair[0], column) - means[column];
        let create_row = |pair| RegressionRow {
            features: (0..=action_count).map(|column| center_value(pair, column)).collect(),
            weight: 1.0,
            cluster: 0,
        };
        let changes: Vec<f64> =
            pairs.clone().map(|pair| (pair[1].observation[index] - pair[0].observation[index]).into()).collect();
        let total = Some(compute_dot(&changes, &changes)).filter(|&total| total > 0.0)?;
        let coefficients = Regression::new(pairs.clone().map(create_row).collect()).fit_targets(&changes).coefficients;
        // Without the observation's own term, a lagging sensor's changes are predicted badly.
        let explains_alone = |&action: &usize| {
            let errors = pairs
                .clone()
                .zip(&changes)
                .map(|(pair, change)| (change - coefficients[action] * center_value(pair, action)).powi(2));
            let dither_effects =
                pairs.clone().map(|pair| (coefficients[action] * f64::from(pair[0].dither[action])).powi(2));
            errors.sum::<f64>() < (1.0 - MIN_STORE_EXPLAINED_FRACTION) * total
                && dither_effects.sum::<f64>() > 0.03 * total
        };
        (0..action_count)
            .find(explains_alone)
            .filter(|_| coefficients[action_count].abs() < design.compute_lag_gain(MIN_STORE_BLOCK_FRACTION))
    };
    partition_observations(&design.observations).1.into_iter().filter_map(find_action).collect()
}
