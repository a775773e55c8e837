//! The time-weighted mean of a setpoint over one step, which is the action that the step's outcome belongs to.

use jiff::{SignedDuration, Timestamp};

/// The mean is unknown if the setpoint may have changed at any time during more than this share of the step.
const MAX_GAP_SHARE: f64 = 0.1;

pub struct SetpointMean {
    step_start: Timestamp,
    /// The time of the step's first poll.
    start: Timestamp,
    end: Timestamp,
    step: SignedDuration,
    /// NaN if it is unknown.
    mean: f64,
    /// The value at `end`. It is NaN if it must be assumed to differ from the next one.
    latest: Option<f64>,
    /// Stands for `latest` until this process has polled.
    restored_value: Option<f64>,
    has_gap: bool,
}

impl SetpointMean {
    pub fn new([step_start, start]: [Timestamp; 2], step: SignedDuration, value: Option<f64>) -> Self {
        Self { step_start, start, end: start, step, mean: 0.0, latest: value, restored_value: None, has_gap: false }
    }

    /// Continues the step of an earlier process, of whose polls only the first `value` may be known.
    pub fn restore(step_start: Timestamp, step: SignedDuration, value: Option<f64>) -> Self {
        Self { restored_value: value.or(Some(f64::NAN)), ..Self::new([step_start; 2], step, None) }
    }

    /// Notes that polls are missing. `is_written` says that a written setpoint was in force, which the plant's watchdog
    /// ends at an unknown time.
    pub fn start_gap(&mut self, is_written: bool) {
        self.has_gap = true;
        if is_written {
            self.expect_change();
        }
    }

    /// Notes that the latest value has ceased to apply.
    pub fn expect_change(&mut self) {
        self.latest = Some(f64::NAN);
    }

    pub fn mark_unknown(&mut self) {
        self.mean = f64::NAN;
    }

    /// A poll writes after it reads, so `value` has been in force since the previous poll.
    pub fn add_value(&mut self, now: Timestamp, value: f64) {
        // A poll of the next step may already read that step's setpoint. It stands in only for a value that no poll of
        // this step has read.
        let step_end = self.step_start + self.step;
        let held_value = self.latest.filter(|latest| now >= step_end && self.end > self.start && latest.is_finite());
        if now >= step_end && self.latest.is_none() {
            self.mark_unknown();
        }
        let now = now.min(step_end);
        let interval = now.duration_since(self.end);
        if !interval.is_positive() {
            return;
        }
        let has_changed = self.latest.replace(value).or(self.restored_value).is_some_and(|latest| latest != value);
        if std::mem::take(&mut self.has_gap) && has_changed && interval > self.step.mul_f64(MAX_GAP_SHARE) {
            self.mean = f64::NAN;
        }
        // Unlike a sum, this form is exact for a constant value.
        self.mean +=
            (held_value.unwrap_or(value) - self.mean) * interval.div_duration_f64(now.duration_since(self.start));
        self.end = now;
    }

    pub fn get_mean(&self) -> Option<f64> {
        (self.end > self.start && self.mean.is_finite()).then_some(self.mean)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The step has 100 s and starts with the value 90. `gap` holds the index of the poll after it, and `is_written`.
    fn compute_mean(polls: &[(i64, f64)], gap: Option<(usize, bool)>) -> Option<f64> {
        let mut mean = SetpointMean::new([Timestamp::UNIX_EPOCH; 2], SignedDuration::from_secs(100), Some(90.0));
        for (index, &(second, value)) in polls.iter().enumerate() {
            if let Some((_, is_written)) = gap.filter(|&(gap_index, _)| gap_index == index) {
                mean.start_gap(is_written);
            }
            mean.add_value(Timestamp::from_second(second).unwrap(), value);
        }
        mean.get_mean()
    }

    #[test]
    fn each_value_is_weighted_by_its_duration() {
        assert_eq!(compute_mean(&[(0, 90.0), (3, 85.2), (10, 85.2), (100, 85.2)], None), Some(85.2));
        assert_eq!(compute_mean(&[(75, 80.0), (99, 90.0), (100, 90.0)], None), Some(82.5));
        assert_eq!(compute_mean(&[(-100, 80.0)], None), None);
    }

    #[test]
    fn the_next_steps_setpoint_is_left_out() {
        assert_eq!(compute_mean(&[(1, 80.0), (99, 80.0), (101, 70.0)], None), Some(80.0));
        assert_eq!(compute_mean(&[(1, 80.0), (95, 80.0), (101, 70.0)], Some((2, false))), Some(80.0));
        assert_eq!(compute_mean(&[(50, 80.0), (75, 90.0), (140, 90.0)], None).map(f64::round), Some(85.0));

        let mut restarted = SetpointMean::new([Timestamp::UNIX_EPOCH; 2], SignedDuration::from_secs(100), None);
        restarted.add_value(Timestamp::from_second(101).unwrap(), 70.0);
        assert_eq!(restarted.get_mean(), None);
    }

    #[test]
    fn a_long_gap_in_which_the_value_may_have_changed_leaves_no_mean() {
        assert_eq!(compute_mean(&[(95, 80.0), (100, 90.0)], Some((1, true))), Some(80.5));
        assert_eq!(compute_mean(&[(50, 80.0), (100, 90.0)], Some((1, false))), None);
        assert_eq!(compute_mean(&[(100, 90.0)], Some((0, false))), Some(90.0));
        assert_eq!(compute_mean(&[(100, 90.0)], Some((0, true))), None);
    }
}
