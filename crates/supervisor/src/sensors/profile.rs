//! Fits the limits of a [`SensorMonitor`] to the log of a working sensor.

use pessimist_stats::{compute_mean, compute_quantile};
use serde::{Deserialize, Serialize};

use super::{MAX_REPEAT_RATE, MAX_RUN_READING_COUNT, SensorMonitor, count_improbable_repeats};

/// The shortest time within the band of its noise after which a sensor can count as stuck.
const MIN_STEADY_HOURS: f64 = 6.0;
/// A value that is steady for more than this fraction of the log is regulated, and may stay so.
const MAX_STEADY_FRACTION: f64 = 0.4;
/// Multiplies a slowly updated sensor's `max_steady_hours`. Its updates overstate the noise, so a week of low variance
/// stays within the band for longer.
const SLOW_STEADY_FACTOR: f64 = 3.0;
/// The median change of a fine sensor is more than this many times its resolution.
const MIN_FINE_CHANGE_RATIO: f64 = 4.0;
/// A value that changes in this fraction of the steps is a measurement, as in the row reader.
const MIN_CHANGE_RATE: f64 = 0.1;
/// A logged run of equal readings is a past fault if it is this many times longer than almost all others.
const PAST_FAULT_FACTOR: f64 = 8.0;
/// This many long runs at one value make it an idle value, as in import.
const MIN_REGULAR_RUN_COUNT: usize = 10;

/// How a working sensor behaves in the plant's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SensorProfile {
    /// The standard deviation of the noise of one reading.
    pub(super) noise: f64,
    pub(super) max_steady_hours: f64,
    pub(super) max_repeat_count: usize,
    /// A disturbance must always move, and a constraint only while the policy moves the setpoints.
    pub(super) is_disturbance: bool,
    /// The readings that a constraint may keep for any duration, such as the power of a boiler that is off.
    #[serde(default, rename = "resting_values")]
    pub(super) idle_values: Vec<f32>,
    /// The usual steps between two updates, if the log repeats a fine sensor's readings in between.
    #[serde(default)]
    pub(super) update_step_count: Option<usize>,
}

impl SensorProfile {
    /// Returns `None` for a constant, a schedule, a coarse disturbance or a constraint that rarely changes.
    pub fn from_values(values: &[f64], is_disturbance: bool, steps_per_hour: f64) -> Option<Self> {
        let repeat_rate = compute_mean(values.windows(2).map(|pair| f64::from(pair[0] == pair[1])));
        let is_fine = repeat_rate < MAX_REPEAT_RATE && estimate_noise(values) > 0.0;
        let update_step_count = if is_fine { None } else { find_update_interval(values) };
        // A disturbance that repeats its readings may be a tariff.
        if !is_fine && (is_disturbance || update_step_count.is_none() && !is_measurement(values)) {
            return None;
        }
        let counts = list_runs(values).map(|run| (run.len() - 1) as f64);
        let fault_count = PAST_FAULT_FACTOR * compute_quantile(counts.clone(), 0.99);
        let idle_values = if is_disturbance { Vec::new() } else { find_idle_values(values, fault_count) };
        // Import drops the past faults only of a fine sensor.
        let unusual_count = compute_quantile(counts.filter(|&count| is_fine || count <= fault_count), 0.9999);
        let max_repeat_count = count_improbable_repeats(repeat_rate).max(2 * unusual_count as usize);
        let mut profile = Self {
            noise: f64::MAX,
            max_steady_hours: f64::MAX,
            max_repeat_count,
            is_disturbance,
            idle_values,
            update_step_count,
        };
        // A coarse sensor's noise is unknown, so it can be frozen but not stuck.
        if is_fine {
            profile.fit_steady_limit(values, steps_per_hour);
        } else if update_step_count.is_some() {
            profile.fit_steady_limit(&list_runs(values).map(|run| run[0]).collect::<Vec<_>>(), steps_per_hour);
            profile.max_steady_hours = f64::MAX.min(SLOW_STEADY_FACTOR * profile.max_steady_hours);
        }
        Some(profile)
    }

    /// Each of `updates` counts as a step, so a slow sensor's limit covers as many readings as a fast one's.
    fn fit_steady_limit(&mut self, updates: &[f64], steps_per_hour: f64) {
        self.noise = estimate_noise(updates);
        let (mut monitor, mut durations) = (SensorMonitor::default(), Vec::new());
        for &value in updates {
            let steady_hours = monitor.steady_hours;
            monitor.observe_movement(self, value, Some(0.0), steps_per_hour);
            durations.extend((monitor.steady_hours + 1.0 < steady_hours).then_some(steady_hours));
        }
        durations.push(monitor.steady_hours);
        // Each run counts once, so a past fault, which is one long run, does not raise a limit.
        let long_hours: f64 = durations.iter().filter(|&&hours| hours > 2.0 * MIN_STEADY_HOURS).sum();
        if long_hours * steps_per_hour < MAX_STEADY_FRACTION * updates.len() as f64 {
            self.max_steady_hours = MIN_STEADY_HOURS.max(2.0 * compute_quantile(durations, 0.998));
        }
    }
}

fn list_runs(values: &[f64]) -> impl Iterator<Item = &[f64]> + Clone {
    values.chunk_by(|left, right| left == right)
}

fn estimate_noise(values: &[f64]) -> f64 {
    let curvatures = values.windows(3).map(|triple| (triple[0] - 2.0 * triple[1] + triple[2]).abs());
    // The median of the absolute second difference of white noise is 1.65 standard deviations.
    compute_quantile(curvatures.filter(|value| value.is_finite()), 0.5) / 1.65
}

/// Returns the values at which equipment stays. At an extreme that takes two long runs, or one at 0, since import has
/// dropped the outages. Elsewhere it takes regular runs of over `fault_count` repeats, which a coarse sensor lacks.
fn find_idle_values(values: &[f64], fault_count: f64) -> Vec<f32> {
    let mut long_runs: Vec<_> = list_runs(values).filter(|run| run.len() > MAX_RUN_READING_COUNT).collect();
    long_runs.sort_by(|left, right| left[0].total_cmp(&right[0]));
    let extremes = [f64::min, f64::max].map(|select| values.iter().copied().fold(f64::NAN, select));
    let is_idle = |runs: &&[&[f64]]| {
        extremes.contains(&runs[0][0]) && (runs.len() > 1 || runs[0][0] == 0.0)
            || runs.iter().filter(|run| (run.len() - 1) as f64 > fault_count).count() >= MIN_REGULAR_RUN_COUNT
    };
    long_runs.chunk_by(|left, right| left[0] == right[0]).filter(is_idle).map(|runs| runs[0][0] as f32).collect()
}

fn is_measurement(values: &[f64]) -> bool {
    let changes = values.windows(2).map(|pair| pair[1] - pair[0]).filter(|change| change.is_finite());
    compute_mean(changes.map(|change| f64::from(change != 0.0))) >= MIN_CHANGE_RATE
}

/// Returns the usual length of a run if `values` repeat because a fine sensor is updated only every few steps. Long
/// runs must be periodic, since a plant operator's setting also changes rarely and by much.
fn find_update_interval(values: &[f64]) -> Option<usize> {
    let lengths = list_runs(values).filter(|run| run[0].is_finite()).map(|run| run.len() as f64);
    let changes = values.windows(2).map(|pair| (pair[1] - pair[0]).abs()).filter(|&change| change > 0.0);
    let [min_length, max_length] = [0.25, 0.75].map(|level| compute_quantile(lengths.clone(), level) as usize);
    let [resolution, median_change] = [0.01, 0.5].map(|level| compute_quantile(changes.clone(), level));
    let is_regular = min_length > 1 && max_length <= MAX_RUN_READING_COUNT.max(min_length + 1);
    (is_regular && median_change > MIN_FINE_CHANGE_RATIO * resolution).then_some(max_length)
}
