//! The newest rewards of a live series whose steps get their sum.

use crate::reward_rows::{REGULAR_INTERVAL_COUNT, find_regular_interval, has_missing_reward};
use crate::schema::MISSING;
use crate::settings::Settings;

/// This many intervals give the feed's rate. With fewer, random intervals often look regular.
const RATE_INTERVAL_COUNT: usize = 4 * REGULAR_INTERVAL_COUNT;

/// Times and amounts, oldest first. Each amount covers the interval since the one before.
#[derive(Clone, Default)]
pub(super) struct Summands(Vec<(i64, f32)>);

impl Summands {
    /// A second reward with the newest time replaces the first.
    pub fn record_reward(&mut self, timestamp: i64, reward: f32, settings: &Settings) {
        // Where values are held, a row without a reward is the update of another column.
        if reward.is_nan() && settings.holds_values() {
            return;
        }
        // The intervals are unknown if the rewards are out of order, or the clock was set back.
        if self.0.last().is_some_and(|&(time, _)| time > timestamp) {
            self.0.clear();
        }
        self.0.pop_if(|(time, _)| *time == timestamp);
        self.0.push((timestamp, reward));
        let expired_count = self.0.partition_point(|&(time, _)| time < timestamp - 2 * settings.step_microseconds);
        self.0.drain(..expired_count.saturating_sub(RATE_INTERVAL_COUNT));
    }

    /// Returns the sum over one step up to the newest reward, if that is later than `start_time`. It is unknown if a
    /// regular feed has missed a reward, which would look like a saving.
    pub fn sum_step(&self, start_time: i64, settings: &Settings) -> f64 {
        let newest = self.0.last().filter(|&&(time, _)| time > start_time);
        newest.map_or(MISSING, |&(end, _)| self.sum_since(end - settings.step_microseconds, settings))
    }

    /// Returns the sum over one step up to the newest reward, which is NaN if a regular feed has missed a reward. Whole
    /// rewards would cover more or less than that. Returns `None` if the rewards cannot be split: their intervals are
    /// unknown or, as in import, usually longer than the step.
    pub fn prorate_sum(&self, settings: &Settings) -> Option<f64> {
        let mut intervals = self.list_intervals();
        intervals.sort_unstable();
        let (&median_interval, &(end, _)) = intervals.get(intervals.len() / 2).zip(self.0.last())?;
        let is_divisible = median_interval <= settings.step_microseconds + settings.tolerance_microseconds;
        let start_time = end - settings.step_microseconds;
        let sum = is_divisible.then(|| self.sum_since(start_time, settings));
        sum.filter(|sum| sum.is_finite() || self.has_missing_summand(start_time, settings))
    }

    fn list_intervals(&self) -> Vec<i64> {
        self.0.windows(2).map(|pair| pair[1].0 - pair[0].0).collect()
    }

    /// Returns `start_time`, or the time of a reward within the tolerance, and the index of the last reward until then.
    fn find_start(&self, start_time: i64, settings: &Settings) -> Option<(i64, usize)> {
        let nearest = self.0.iter().map(|&(time, _)| time).min_by_key(|time| (time - start_time).abs());
        let start =
            nearest.filter(|time| (time - start_time).abs() <= settings.tolerance_microseconds).unwrap_or(start_time);
        Some((start, self.0.iter().rposition(|&(time, _)| time <= start)?))
    }

    fn has_missing_summand(&self, start_time: i64, settings: &Settings) -> bool {
        let intervals = self.list_intervals();
        let usual_interval = find_regular_interval(&intervals[intervals.len().saturating_sub(RATE_INTERVAL_COUNT)..]);
        self.find_start(start_time, settings).zip(usual_interval).is_some_and(|((_, first), usual_interval)| {
            intervals[first..].iter().any(|&interval| has_missing_reward(interval, usual_interval, settings))
        })
    }

    fn sum_since(&self, start_time: i64, settings: &Settings) -> f64 {
        let start = self.find_start(start_time, settings).filter(|_| !self.has_missing_summand(start_time, settings));
        let Some((start, first)) = start else { return MISSING };
        let compute_share = |pair: &[(i64, f32)]| {
            let ((earlier_time, _), (time, amount)) = (pair[0], pair[1]);
            let interval = time - earlier_time;
            // An irregular feed has no row at the step's start, so its first amount counts in part.
            let fraction = (time - earlier_time.max(start)) as f64 / interval as f64;
            if 2 * interval > 3 * settings.step_microseconds { MISSING } else { fraction * f64::from(amount) }
        };
        self.0[first..].windows(2).map(compute_share).sum()
    }
}
