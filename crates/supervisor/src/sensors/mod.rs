//! Detects a sensor that has stopped following the plant, although it may still be noisy.
//!
//! A reading is a fault only once it has stayed equal (frozen), or within its noise (stuck), for much longer than the
//! log shows for the working sensor. Only an update shows noise, and an idle value shows nothing.

mod profile;
#[cfg(test)]
mod table_tests;

use pessimist_task::SignalContract;
pub(crate) use profile::SensorProfile;
use serde::{Deserialize, Serialize};

/// A working sensor's hourly mean leaves a band of this many standard errors from time to time.
const BAND_STANDARD_ERRORS: f64 = 6.0;
/// A sensor is also stuck after this many changes of the dither that should have moved it out of the band.
const MAX_MISSED_RESPONSE_COUNT: usize = 4;
/// A noisy sensor is frozen once the probability of its run of equal readings falls below this value.
const FROZEN_PROBABILITY: f64 = 1e-9;
/// The fewest repeats of a reading after which a sensor can count as frozen.
const MIN_REPEAT_COUNT: usize = 3;
/// A sensor that repeats more than this fraction of its readings is too coarse for its noise to be known.
const MAX_REPEAT_RATE: f64 = 0.5;
/// The live rate of repeats covers about this many readings.
const RATE_READING_COUNT: f64 = 1000.0;
/// A run of equal readings adds at most this many readings to the rate of repeats, so that a fault hardly raises it.
const MAX_RUN_READING_COUNT: usize = 12;
/// Multiplies the repeats that a coarse disturbance may have. Weather of low variance keeps it constant for longer than
/// its rate of repeats predicts.
const COARSE_DISTURBANCE_FACTOR: usize = 2;

fn count_improbable_repeats(repeat_rate: f64) -> usize {
    MIN_REPEAT_COUNT.max(FROZEN_PROBABILITY.log(repeat_rate).ceil() as usize)
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SensorMonitor {
    value: f64,
    repeat_count: usize,
    /// The rate of repeats in the runs that have ended, and the readings that it covers. A live feed may have a coarser
    /// resolution or a longer update interval than the log.
    #[serde(default)]
    repeat_rate: f64,
    #[serde(default)]
    reading_count: f64,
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
        (profile, declared): (&SensorProfile, &SignalContract),
        value: f64,
        expected_change: Option<f64>,
        steps_per_hour: f64,
    ) {
        // Only the row reader can evaluate an idle condition.
        if !value.is_finite() || declared.rests_when.is_some() {
            return;
        }
        let run_length = self.repeat_count + 1;
        if value == self.value {
            self.repeat_count += 1;
        } else {
            self.finish_run();
        }
        self.value = value;
        // A feed that is faster than the log averages as many more readings. No update of a slow sensor shows one
        // step's dither.
        let speed_ratio = (profile.update_step_count.unwrap_or(1) as f64 / run_length as f64).max(1.0);
        let expected_change =
            expected_change.map(|change| if profile.update_step_count.is_some() { 0.0 } else { change });
        let declared_values = declared.rests_at.iter().flatten().map(|&value| value as f32);
        if declared_values.chain(profile.idle_values.iter().copied()).any(|other| other == value as f32) {
            return self.observe_movement(profile, value, None, steps_per_hour);
        }
        // A coarse or slowly updated feed repeats its reading while the plant moves, so only the run's length counts.
        let is_coarse = self.repeat_rate >= MAX_REPEAT_RATE;
        if self.repeat_count == 0 || !is_coarse {
            self.observe_movement(profile, value, expected_change, speed_ratio * steps_per_hour);
        }
        let factor = if is_coarse && profile.is_disturbance { COARSE_DISTURBANCE_FACTOR } else { 1 };
        let max_repeat_count = profile.max_repeat_count.max(factor * count_improbable_repeats(self.repeat_rate));
        // The row reader applies a declared limit, which knows more about a coarse feed than the log does.
        if self.repeat_count >= max_repeat_count && !(is_coarse && declared.max_constant_seconds.is_some()) {
            self.fault = Some(SensorFault::Frozen);
        }
    }

    /// `newer` has seen only the later readings, and maybe another feed, so it can add evidence of a fault but remove none.
    pub fn merge_newer(&mut self, mut newer: Self) {
        if newer.value == self.value {
            newer.repeat_count = newer.repeat_count.max(self.repeat_count);
        }
        let has_more_evidence = newer.repeat_count > self.repeat_count || newer.steady_hours >= self.steady_hours;
        if newer.fault.is_some() || self.fault.is_none() && has_more_evidence {
            *self = newer;
        }
    }

    fn finish_run(&mut self) {
        let run_length = (std::mem::take(&mut self.repeat_count) + 1).min(MAX_RUN_READING_COUNT) as f64;
        self.reading_count = (self.reading_count + run_length).min(RATE_READING_COUNT);
        self.repeat_rate += (run_length - 1.0 - run_length * self.repeat_rate) / self.reading_count;
    }

    fn observe_movement(
        &mut self,
        profile: &SensorProfile,
        value: f64,
        expected_change: Option<f64>,
        steps_per_hour: f64,
    ) {
        if !value.is_finite() {
            return;
        }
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
        self.fault = is_stuck.then_some(SensorFault::Stuck);
    }

    pub fn describe_fault(&self, name: &str) -> Option<String> {
        self.fault.map(|fault| match fault {
            SensorFault::Frozen => format!(
                "{name} is frozen at {}; if that is real, set rests_at or max_constant_seconds for its column in [signals]",
                self.value as f32
            ),
            SensorFault::Stuck => format!("{name} is stuck: it varies only by its noise"),
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const STEPS_PER_DAY: usize = 288;

    /// Returns 30 days of an outdoor temperature with low variance.
    fn generate_temperatures(seed: u64) -> Vec<f64> {
        let (mut rng, mut rate, mut weather) = (StdRng::seed_from_u64(seed), 0.0, 0.0);
        let generate_value = |step: usize| {
            rate = 0.98 * rate + rng.random_range(-0.007..0.007);
            weather = 0.998 * weather + rate;
            let angle = step as f64 * std::f64::consts::TAU / STEPS_PER_DAY as f64;
            1.5 * angle.sin() + weather + rng.random_range(-0.026..0.026)
        };
        (0..30 * STEPS_PER_DAY).map(generate_value).collect()
    }

    fn round_values(values: &[f64], resolution: f64) -> Vec<f64> {
        values.iter().map(|value| (value / resolution).round() * resolution).collect()
    }

    /// Returns the indexes of the `values` with a fault, after a log with a resolution of 0.01.
    fn list_fault_indexes(values: &[f64]) -> Vec<usize> {
        let profile = SensorProfile::from_values(&round_values(&generate_temperatures(0), 0.01), true, 12.0).unwrap();
        let mut monitor = SensorMonitor::default();
        let has_fault = |&index: &usize| {
            monitor.observe_value((&profile, &SignalContract::default()), values[index], None, 12.0);
            monitor.fault.is_some()
        };
        (0..values.len()).filter(has_fault).collect()
    }

    /// See `journal/bugs/fixed/supervisor/bug-coarser-live-sensor-declined.md`.
    #[test]
    fn a_live_feed_that_is_coarser_than_the_log_has_no_fault_after_its_first_run() {
        for seed in 1..20 {
            for (resolution, hold_count) in [(0.01, 1), (0.05, 1), (0.1, 1), (0.5, 1), (0.01, 3), (0.01, 12)] {
                let values = round_values(&generate_temperatures(seed), resolution);
                let values: Vec<_> = (0..values.len()).map(|index| values[index - index % hold_count]).collect();
                let mut indexes = list_fault_indexes(&values);
                indexes.retain(|&index| values[..index].iter().any(|&value| value != values[index]));
                assert_eq!(indexes, [0; 0], "{seed} {resolution} {hold_count}");
            }
        }
    }

    /// See `journal/bugs/fixed/import/bug-slow-sensor-freeze-undetected.md`.
    #[test]
    fn a_slowly_updated_sensor_that_freezes_is_detected() {
        let (original, end) = (round_values(&generate_temperatures(1), 0.01), 10 * STEPS_PER_DAY);
        for (hold_count, start, max_delay) in [(2, 1440, 72), (3, 1440, 120), (12, 1440, 480), (20, 20, 260)] {
            let mut values: Vec<_> = (0..end).map(|index| original[index - index % hold_count]).collect();
            values[start..].fill(original[start]);
            values.extend(&original[end..end + STEPS_PER_DAY]);
            let mut indexes = list_fault_indexes(&values);
            indexes.retain(|&index| index >= start + max_delay);
            assert!(indexes.into_iter().eq(start + max_delay..end), "{hold_count}");
        }
    }

    #[test]
    fn a_constraint_that_is_slowly_updated_in_the_log_is_checked_for_freezing() {
        for (hold_count, max_delay) in [(2, 36), (3, 60), (12, 300)] {
            let [logged, mut live] = [0, 1].map(|seed| {
                let values = round_values(&generate_temperatures(seed), 0.001);
                (0..values.len()).map(|index| values[index - index % hold_count]).collect::<Vec<_>>()
            });
            assert!(SensorProfile::from_values(&round_values(&logged, 0.5), false, 12.0).is_none());
            let profile = SensorProfile::from_values(&logged, false, 12.0).unwrap();
            let (mut monitor, start, end) = (SensorMonitor::default(), 2000, 3000);
            live[start..end].fill(50.0);
            for (index, &value) in live.iter().enumerate() {
                monitor.observe_value((&profile, &SignalContract::default()), value, Some(1.0), 12.0);
                if !(start..start + max_delay).contains(&index) {
                    assert_eq!(monitor.fault.is_some(), (start..end).contains(&index), "{hold_count} {index}");
                }
            }
        }
    }

    fn hold_values(values: &[f64], hold_count: usize) -> Vec<f64> {
        (0..values.len()).map(|index| values[index - index % hold_count]).collect()
    }

    /// Returns the indexes of the `live` values of a constraint with a fault.
    fn list_constraint_faults(logged: &[f64], live: &[f64], expected_change: Option<f64>) -> Vec<usize> {
        let Some(profile) = SensorProfile::from_values(logged, false, 12.0) else { return Vec::new() };
        let mut monitor = SensorMonitor::default();
        let has_fault = |&index: &usize| {
            monitor.observe_value((&profile, &SignalContract::default()), live[index], expected_change, 12.0);
            monitor.fault.is_some()
        };
        (0..live.len()).filter(has_fault).collect()
    }

    /// Asserts that a constraint has no fault until it freezes, and has one from a day later.
    fn assert_freeze_is_detected(logged: &[f64], mut live: Vec<f64>) {
        live[2000..].fill(0.123);
        let mut indexes = list_constraint_faults(logged, &live, None);
        indexes.retain(|index| !(2000..2000 + STEPS_PER_DAY).contains(index));
        assert!(indexes.into_iter().eq(2000 + STEPS_PER_DAY..live.len()), "the freeze is not detected");
    }

    fn generate_constraint(seed: u64, resolution: f64, hold_count: usize) -> Vec<f64> {
        hold_values(&round_values(&generate_temperatures(seed), resolution), hold_count)
    }

    #[test]
    fn a_slowly_updated_constraint_with_few_decimals_is_checked_for_freezing() {
        assert_freeze_is_detected(&generate_constraint(0, 0.05, 3), generate_constraint(1, 0.05, 3));
    }

    #[test]
    fn an_irregularly_updated_constraint_is_checked_for_freezing() {
        let [logged, live] = [0, 1].map(|seed| {
            let (mut values, mut rng) = (generate_temperatures(seed), StdRng::seed_from_u64(seed));
            for index in (1..values.len()).filter(|_| rng.random_bool(2.0 / 3.0)) {
                values[index] = values[index - 1];
            }
            values
        });
        assert_freeze_is_detected(&logged, live);
    }

    #[test]
    fn a_past_freeze_of_a_slowly_updated_constraint_does_not_raise_its_limit() {
        let mut logged = generate_constraint(0, 0.001, 3);
        logged[2000..2000 + 3 * STEPS_PER_DAY].fill(0.5);
        assert_freeze_is_detected(&logged, generate_constraint(1, 0.001, 3));
    }

    #[test]
    fn a_constraint_with_the_same_coarse_resolution_as_in_the_log_has_no_fault() {
        for seed in 0..20 {
            for (resolution, hold_count) in [(0.1, 1), (0.2, 1), (0.3, 1), (0.5, 1), (0.05, 3), (0.1, 3), (0.2, 3)] {
                let [logged, live] = [seed, seed + 20].map(|seed| generate_constraint(seed, resolution, hold_count));
                assert_eq!(list_constraint_faults(&logged, &live, None), [0; 0], "{seed} {resolution} {hold_count}");
            }
        }
    }

    /// See `journal/bugs/fixed/import/bug-resting-constraint-declined.md`.
    #[test]
    fn a_constraint_may_stay_at_a_recurring_extreme_of_its_log() {
        for (hold_count, sign) in [(1, 1.0), (3, 1.0), (1, -1.0)] {
            let compute_power = |value: f64| sign * (value + 1.5).max(0.0);
            let logged: Vec<_> = generate_constraint(0, 0.001, hold_count).into_iter().map(compute_power).collect();
            let mut live = logged[..STEPS_PER_DAY].to_vec();
            live.resize(30 * STEPS_PER_DAY, 0.0);
            assert_eq!(list_constraint_faults(&logged, &live, Some(0.0)), [0; 0], "{hold_count} {sign}");
            live[STEPS_PER_DAY..].fill(sign);
            assert_eq!(list_constraint_faults(&logged, &live, Some(0.0)).last(), Some(&(live.len() - 1)));
        }
    }

    /// See `journal/bugs/fixed/import/bug-resting-constraint-declined.md`.
    #[test]
    fn a_constraint_may_stay_at_a_recurring_value_between_its_extremes() {
        let mut logged = generate_constraint(0, 0.001, 1);
        logged.chunks_mut(STEPS_PER_DAY).for_each(|day| day[..STEPS_PER_DAY / 2].fill(0.0));
        assert!(list_constraint_faults(&logged, &logged, Some(0.0)).is_empty(), "a working sensor has a fault");
    }

    /// See `journal/bugs/fixed/import/bug-slow-sensor-freeze-undetected.md`.
    #[test]
    fn a_constraint_with_over_12_steps_between_its_updates_is_checked_for_freezing() {
        let mut live = generate_constraint(1, 0.001, 24);
        live[2000..].fill(0.123);
        let indexes = list_constraint_faults(&generate_constraint(0, 0.001, 24), &live, None);
        assert!(indexes.contains(&(live.len() - 1)), "the freeze is not detected");
    }

    /// See `journal/bugs/fixed/import/bug-slow-sensor-freeze-undetected.md`.
    #[test]
    fn a_slowly_updated_constraint_is_checked_for_being_stuck_with_noise() {
        let mut rng = StdRng::seed_from_u64(1);
        let noise: Vec<f64> = (0..10 * STEPS_PER_DAY).map(|_| rng.random_range(-0.026..0.026)).collect();
        let indexes = list_constraint_faults(&generate_constraint(0, 0.001, 3), &hold_values(&noise, 3), Some(1.0));
        assert!(indexes.contains(&(noise.len() - 1)), "the stuck sensor is not detected");
    }

    #[test]
    fn a_fine_sensor_that_freezes_repeatedly_is_detected_each_time() {
        let mut values = round_values(&generate_temperatures(1), 0.01);
        let starts = (1..30).map(|day| day * STEPS_PER_DAY);
        for start in starts.clone() {
            let value = values[start];
            values[start..start + 100].fill(value);
        }
        let indexes = list_fault_indexes(&values);
        for start in starts {
            assert!((start + 18..start + 100).all(|index| indexes.contains(&index)), "{start}");
        }
    }
}
