//! Predicts the reward under the plant's own controller from the disturbances, corrected for stored energy.

use pessimist_stats::{compute_mean, compute_quantile};
use pessimist_task::{Log, SignalKind, has_stepwise_rewards};
use serde::{Deserialize, Serialize};

use super::{RECENT_ROW_COUNT, subsample_rows};
use crate::covariates::Covariates;
use crate::regression::{compute_dot, fit_robustly, fit_with_details};
use crate::settings::HOURS_PER_DAY;
use crate::trial::{ObservationScale, partition_observations};

/// Residuals are relative to the predicted cost, but to at least this fraction of the mean cost.
const MIN_RELATIVE_COST: f64 = 0.7;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CostReference {
    covariates: Covariates,
    coefficients: Vec<f64>,
    /// The reward per unit of increase of a controlled observation, with its index. It is constant, so it sums to 0
    /// over any cycle and cannot hide a lasting loss.
    storage_values: Vec<(usize, f64)>,
    /// The mean absolute reward per step, after averaging over the window.
    pub mean_cost: f64,
    /// The mean relative residual of the own controller's newest rows.
    pub bias: f64,
    /// The upper quartile of the absolute hourly relative residuals, which past faults hardly move.
    pub hourly_error: f64,
    /// The median absolute change of the mean relative residual from one day to the next.
    pub daily_error: f64,
    /// If single rewards say little about their step's cost, the number of steps over which residuals are averaged.
    #[serde(default)]
    window_step_count: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Residual {
    /// The predicted reward minus the actual one, as a fraction of the step's predicted cost.
    pub relative_loss: f64,
    /// The step's predicted cost as a fraction of the mean cost.
    pub relative_cost: f64,
    /// The negated predicted reward, as a fraction of the same cost. Doubling the prices adds it to `relative_loss`.
    pub relative_prediction: f64,
}

impl Residual {
    /// Returns the size of the step's loss or gain, in hours of the mean cost.
    pub fn compute_hours(&self, steps_per_hour: f64) -> f64 {
        (self.relative_loss * self.relative_cost).abs() / steps_per_hour
    }

    /// Returns false for a residual that no plant can have, as from a marker of an invalid reading.
    pub fn is_possible(&self, steps_per_hour: f64) -> bool {
        /// One step cannot lose or gain a month's cost.
        const MAX_HOURS: f64 = 30.0 * HOURS_PER_DAY;
        self.compute_hours(steps_per_hour) <= MAX_HOURS
    }

    /// Weights consecutive steps by their cost, so that the errors of a meter's readings cancel.
    pub fn compute_mean(residuals: &[Self]) -> Self {
        if let [residual] = residuals {
            return *residual;
        }
        let relative_cost = compute_mean(residuals.iter().map(|residual| residual.relative_cost));
        let compute_weighted_mean = |get_value: fn(&Self) -> f64| {
            compute_mean(residuals.iter().map(|residual| residual.relative_cost * get_value(residual))) / relative_cost
        };
        Self {
            relative_loss: compute_weighted_mean(|residual| residual.relative_loss),
            relative_cost,
            relative_prediction: compute_weighted_mean(|residual| residual.relative_prediction),
        }
    }
}

/// Returns the first row of each run of `step_count` consecutive `rows`.
fn list_window_starts(rows: &[usize], step_count: usize) -> Vec<usize> {
    let mut starts = Vec::with_capacity(rows.len());
    starts.extend(
        rows.windows(step_count).filter(|rows| rows[step_count - 1] - rows[0] < step_count).map(|rows| rows[0]),
    );
    starts
}

fn compute_mean_reward(rewards: &[f32], start_row: usize, step_count: usize) -> f64 {
    compute_mean(rewards[start_row..start_row + step_count].iter().map(|&reward| f64::from(reward)))
}

/// Returns for each row whether its hour has a plausible cost. The accounts' unit must not depend on the other hours,
/// whether they hold wrong readings or real failures.
fn mark_plausible_rows(rewards: &[f32], hour_step_count: usize) -> Vec<bool> {
    /// The largest hourly cost, as a multiple of the median day's mean. It admits a whole day's cost in one reading.
    const MAX_COST_FACTOR: f64 = 2.0 * HOURS_PER_DAY;
    let compute_cost = |rewards: &[f32]| {
        compute_mean(rewards.iter().filter(|reward| reward.is_finite()).map(|reward| f64::from(reward.abs())))
    };
    let daily_costs = rewards.chunks(HOURS_PER_DAY as usize * hour_step_count).map(compute_cost);
    let max_cost = MAX_COST_FACTOR * compute_quantile(daily_costs.filter(|&cost| cost > 0.0), 0.5);
    let is_excessive = |hour: &[f32]| compute_cost(hour) > max_cost;
    let flags = rewards.chunks(hour_step_count).flat_map(|hour| std::iter::repeat_n(!is_excessive(hour), hour.len()));
    let flags: Vec<_> = flags.collect();
    // Costs that are this frequent belong to the plant, as in the winter of one that idles for most of the year.
    let is_regular = flags.iter().filter(|&&flag| !flag).count() > flags.len() / 10;
    if is_regular { vec![true; flags.len()] } else { flags }
}

impl CostReference {
    /// Returns `None` if the own controller's reward is always 0.
    pub(super) fn from_log(
        log: &Log,
        own_rows: &[usize],
        scales: &[ObservationScale],
        steps_per_hour: f64,
    ) -> Option<Self> {
        let hour_step_count = steps_per_hour as usize;
        let rewards = &log.rewards;
        let is_plausible = mark_plausible_rows(rewards, hour_step_count);
        let mut own_rows = own_rows.to_vec();
        own_rows.retain(|&row| is_plausible[row]);
        let hour_starts = subsample_rows(&list_window_starts(&own_rows, hour_step_count));
        let hourly_rewards = hour_starts.iter().map(|&start| &log.rewards[start..start + hour_step_count]);
        let window_step_count = has_stepwise_rewards(hourly_rewards).then_some(hour_step_count);
        let step_count = window_step_count.unwrap_or(1);
        let starts = list_window_starts(&own_rows, step_count);
        let get_example = |start: usize| {
            (log.get_observation(start + step_count / 2), compute_mean_reward(rewards, start, step_count))
        };
        let examples: Vec<_> = subsample_rows(&starts).into_iter().map(get_example).collect();
        // The bias needs only the newest rows. The indexes of a long log would add to the regression's peak memory.
        let day_step_count = HOURS_PER_DAY as usize * hour_step_count;
        let [own_rows, starts] =
            [own_rows, starts].map(|rows| rows[rows.len().saturating_sub(2 * day_step_count)..].to_vec());
        let mean_cost =
            Some(compute_mean(examples.iter().map(|example| example.1.abs()))).filter(|&cost| cost > 0.0)?;
        let covariates = Covariates::new(&examples, scales);
        let examples = examples.iter().map(|&(state, reward)| (covariates.list_extended_features(state), reward));
        let coefficients = fit_with_details(examples, 1 + covariates.count_dominant_knots());
        let mut reference = Self {
            covariates,
            coefficients,
            storage_values: Vec::new(),
            mean_cost,
            bias: 0.0,
            hourly_error: 0.0,
            daily_error: 0.0,
            window_step_count,
        };

        // The policy's rows count too, since its setpoints move stored energy most.
        let list_hours = |segment: &pessimist_task::Segment| {
            (segment.start_row..segment.end_row.saturating_sub(hour_step_count)).step_by(hour_step_count)
        };
        let hours = log.segments.iter().flat_map(list_hours).rev();
        let hours = hours.filter(|&start| !is_plausible[start..start + hour_step_count].contains(&false));
        let hours: Vec<_> = hours.take(RECENT_ROW_COUNT / hour_step_count).collect();
        let predict_row = |row: usize| reference.predict_reward(log.get_observation(row));
        let predictions: Vec<_> =
            hours.iter().flat_map(|&start| start..start + hour_step_count).map(predict_row).collect();
        let hours: Vec<_> = hours.into_iter().zip(predictions.chunks(hour_step_count)).collect();
        reference.fit_storage_values(log, &hours, partition_observations(scales).1);

        let compare_row = |row: usize, prediction: f64| {
            let states = [row, row + 1].map(|row| log.get_observation(row));
            reference.compare_prediction(prediction, states, rewards[row].into())
        };
        let compute_residual = |row: usize| compare_row(row, reference.predict_reward(log.get_observation(row)));
        let compute_loss = |start: usize| {
            Residual::compute_mean(&(start..start + step_count).map(compute_residual).collect::<Vec<_>>()).relative_loss
        };
        let compute_hourly_loss = |&(start, predictions): &(usize, &[f64])| {
            let residuals: Vec<_> = (start..).zip(predictions).map(|(row, &value)| compare_row(row, value)).collect();
            compute_mean(residuals.chunks(step_count).map(|window| Residual::compute_mean(window).relative_loss))
        };
        let hourly_losses: Vec<_> = hours.iter().map(compute_hourly_loss).collect();
        let deviations = hourly_losses.chunks(HOURS_PER_DAY as usize).flat_map(|day| {
            let median = compute_quantile(day.iter().copied(), 0.5);
            day.iter().map(move |loss| (loss - median).abs())
        });
        let hourly_error = compute_quantile(deviations, 0.75);
        let daily_losses: Vec<_> =
            hourly_losses.chunks(HOURS_PER_DAY as usize).map(|day| compute_mean(day.iter().copied())).collect();
        let daily_error = compute_quantile(daily_losses.windows(2).map(|days| (days[1] - days[0]).abs()), 0.5);
        // The errors of a meter's readings cancel in a window's mean, but they are too skewed for a median of steps.
        let compute_median_of_means = |row_count: usize, window_row_count: usize| {
            let residuals: Vec<_> = own_rows.iter().rev().take(row_count).copied().map(compute_residual).collect();
            let windows = residuals.windows(window_row_count.min(residuals.len()));
            compute_quantile(windows.map(|window| Residual::compute_mean(window).relative_loss), 0.5)
        };
        let counters = || log.signals.columns.values().filter(|contract| contract.kind == Some(SignalKind::Counter));
        let bias = if counters().any(|counter| counter.interval_seconds > Some(3600.0 / steps_per_hour)) {
            compute_median_of_means(2 * day_step_count, day_step_count)
        } else if counters().next().is_some() && window_step_count.is_none() {
            compute_median_of_means(day_step_count, hour_step_count)
        } else {
            compute_quantile(starts.iter().rev().take(day_step_count).map(|&row| compute_loss(row)), 0.5)
        };
        Some(Self { bias, hourly_error, daily_error, ..reference })
    }

    /// Regresses the change of the residual from hour to hour, which a lasting saving does not affect.
    /// `hours` holds the first row of each hour, and the predicted rewards of its rows.
    fn fit_storage_values(&mut self, log: &Log, hours: &[(usize, &[f64])], controlled: Vec<usize>) {
        let describe_hour = |&(start, predictions): &(usize, &[f64])| {
            let [first, last] = [start, start + predictions.len()].map(|row| log.get_observation(row));
            let residuals =
                log.rewards[start..].iter().zip(predictions).map(|(&reward, value)| f64::from(reward) - value);
            let changes: Vec<_> = controlled.iter().map(|&index| f64::from(last[index] - first[index])).collect();
            (changes, residuals.sum::<f64>())
        };
        let examples: Vec<_> = hours.iter().map(describe_hour).collect();
        let differences = examples.windows(2).map(|pair| {
            (pair[0].0.iter().zip(&pair[1].0).map(|(left, right)| left - right).collect(), pair[0].1 - pair[1].1)
        });
        self.storage_values = controlled.iter().copied().zip(fit_robustly(differences)).collect();
    }

    /// Differs between two fits.
    pub fn compute_id(&self) -> u64 {
        self.mean_cost.to_bits() ^ self.bias.to_bits().rotate_left(32)
    }

    pub fn count_window_steps(&self) -> usize {
        self.window_step_count.unwrap_or(1)
    }

    pub fn predict_reward(&self, observation: &[f32]) -> f64 {
        compute_dot(&self.covariates.list_extended_features(observation), &self.coefficients)
    }

    /// `states` are the observations before and after the step that earned `reward`.
    pub fn compute_residual(&self, states: [&[f32]; 2], reward: f64) -> Residual {
        self.compare_prediction(self.predict_reward(states[0]), states, reward)
    }

    fn compare_prediction(&self, prediction: f64, [state, next_state]: [&[f32]; 2], reward: f64) -> Residual {
        let stored: f64 =
            self.storage_values.iter().map(|&(index, value)| value * f64::from(next_state[index] - state[index])).sum();
        let cost = prediction.abs().max(MIN_RELATIVE_COST * self.mean_cost);
        Residual {
            relative_loss: (prediction + stored - reward) / cost,
            relative_cost: cost / self.mean_cost,
            relative_prediction: -prediction / cost,
        }
    }
}
