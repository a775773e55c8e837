//! Detects a sensor that has stopped following the plant, although it may still be noisy.

use pessimist_task::statistics::{compute_mean, compute_quantile};
use serde::{Deserialize, Serialize};

/// A working sensor's hourly mean leaves a band of this many standard errors from time to time.
const BAND_STANDARD_ERRORS: f64 = 6.0;
const MIN_STEADY_HOURS: f64 = 6.0;
/// A value that is steady for more than this fraction of the log is regulated, and may stay so.
const MAX_STEADY_FRACTION: f64 = 0.4;
/// A sensor is also stuck after this many changes of the dither that should have moved it out of the band.
const MAX_MISSED_RESPONSE_COUNT: usize = 4;
/// A noisy sensor is frozen once its repeated readings would be this improbable.
const FROZEN_PROBABILITY: f64 = 1e-9;
const MIN_REPEAT_COUNT: usize = 3;
/// A sensor that repeats more of its readings than this is too coarse for its noise to be known.
const MAX_REPEAT_RATE: f64 = 0.5;

/// How a working sensor behaves in the plant's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SensorProfile {
    /// The standard deviation of the noise of one reading.
    noise: f64,
    max_steady_hours: f64,
    max_repeat_count: usize,
    /// A disturbance must always move, and a constraint only while the policy moves the setpoints.
    is_disturbance: bool,
}

impl SensorProfile {
    /// Returns `None` for a constant, a schedule or a coarse sensor.
    pub fn from_values(values: &[f64], is_disturbance: bool, steps_per_hour: f64) -> Option<Self> {
        let repeat_rate = compute_mean(values.windows(2).map(|pair| f64::from(pair[0] == pair[1])));
        let curvatures = values.windows(3).map(|triple| (triple[0] - 2.0 * triple[1] + triple[2]).abs());
        // The median of the absolute second difference of white noise is 1.65 standard deviations.
        let noise = compute_quantile(curvatures.filter(|value| value.is_finite()), 0.5) / 1.65;
        if !(repeat_rate < MAX_REPEAT_RATE && noise > 0.0) {
            return None;
        }
        let mut profile = Self { noise, max_steady_hours: f64::MAX, max_repeat_count: usize::MAX, is_disturbance };
        let (mut monitor, mut durations) = (SensorMonitor::default(), Vec::new());
        for &value in values {
            let steady_hours = monitor.steady_hours;
            monitor.observe_value(&profile, value, Some(0.0), steps_per_hour);
            durations.extend((monitor.steady_hours + 1.0 < steady_hours).then_some(steady_hours));
        }
        durations.push(monitor.steady_hours);
        // Each run counts once, so a past fault, which is one long run, does not raise a limit.
        let long_hours: f64 = durations.iter().filter(|&&hours| hours > 2.0 * MIN_STEADY_HOURS).sum();
        if long_hours * steps_per_hour < MAX_STEADY_FRACTION * values.len() as f64 {
            profile.max_steady_hours = MIN_STEADY_HOURS.max(2.0 * compute_quantile(durations, 0.998));
        }
        let repeat_counts = values.chunk_by(|left, right| left == right).map(|run| (run.len() - 1) as f64);
        let improbable_count = FROZEN_PROBABILITY.log(repeat_rate).max(2.0 * compute_quantile(repeat_counts, 0.9999));
        profile.max_repeat_count = MIN_REPEAT_COUNT.max(improbable_count.ceil() as usize);
        Some(profile)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SensorMonitor {
    value: f64,
    repeat_count: usize,
    hourly_mean: f64,
    /// The mean of the readings since `hourly_mean` last left the band around it, and their number.
    center: f64,
    sample_count: f64,
    steady_hours: f64,
    missed_response_count: usize,
    fault: Option<SensorFault>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum SensorFault {
    Frozen,
    Stuck,
}

impl SensorMonitor {
    /// `expected_change` is the effect of the dither, or `None` if the setpoints need not have moved the sensor.
    pub fn observe_value(
        &mut self,
        profile: &SensorProfile,
        value: f64,
        expected_change: Option<f64>,
        steps_per_hour: f64,
    ) {
        if !value.is_finite() {
            return;
        }
        self.repeat_count = if value == self.value { self.repeat_count + 1 } else { 0 };
        self.value = value;
        self.hourly_mean += (value - self.hourly_mean) / if self.sample_count > 0.0 { steps_per_hour } else { 1.0 };
        let standard_error = profile.noise / (2.0 * steps_per_hour - 1.0).sqrt();
        // A fault ends only on a clear movement, since a broken sensor may be noisier than a working one.
        let band = BAND_STANDARD_ERRORS * standard_error * if self.fault.is_some() { 2.0 } else { 1.0 };
        if (self.hourly_mean - self.center).abs() > band {
            (self.sample_count, self.steady_hours, self.missed_response_count) = (0.0, 0.0, 0);
        }
        self.sample_count += 1.0;
        self.center += (self.hourly_mean - self.center) / self.sample_count;
        self.steady_hours += f64::from(expected_change.is_some() || profile.is_disturbance) / steps_per_hour;
        self.missed_response_count += usize::from(expected_change.is_some_and(|change| change.abs() > 3.0 * band));
        let is_stuck =
            self.steady_hours > profile.max_steady_hours || self.missed_response_count > MAX_MISSED_RESPONSE_COUNT;
        self.fault = match self.repeat_count >= profile.max_repeat_count {
            true => Some(SensorFault::Frozen),
            false => is_stuck.then_some(SensorFault::Stuck),
        };
    }

    pub fn describe_fault(&self, name: &str) -> Option<String> {
        self.fault.map(|fault| match fault {
            SensorFault::Frozen => format!("{name} is frozen at {}", self.value as f32),
            SensorFault::Stuck => format!("{name} is stuck: it varies only by its noise"),
        })
    }
}
