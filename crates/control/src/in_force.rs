//! Detects a plant that stores a written setpoint correctly but applies another one, as with a wrong scale.

use std::collections::BTreeMap;

use crate::connection::Reading;

/// The tag of a setpoint in force may be coarser than the written one, by this share of its magnitude.
const TOLERANCE_SHARE: f64 = 0.01;

#[derive(Default)]
pub struct InForceCheck {
    /// By tag, the lowest and highest value that a setpoint in force can take on its way to the written one.
    ranges: BTreeMap<String, (f64, f64)>,
    /// Whether a setpoint has left its range in this step.
    has_failed: bool,
}

impl InForceCheck {
    /// Describes a setpoint outside its range, if the policy's setpoints apply or this check has ended them.
    pub fn check_readings(&mut self, readings: &[(&str, Reading)], is_in_control: bool) -> Option<String> {
        let fault = readings.iter().filter(|_| is_in_control || self.has_failed).find_map(|(tag, reading)| {
            let (value, &(min, max)) = (reading.as_ref().ok()?, self.ranges.get(*tag)?);
            let tolerance = TOLERANCE_SHARE * min.abs().max(max.abs());
            let is_expected = (min - tolerance..=max + tolerance).contains(value);
            (!is_expected).then(|| format!("{tag}: the setpoint in force, {value}, is outside this step's limits"))
        });
        self.has_failed |= fault.is_some();
        fault
    }

    /// `setpoints` has the tag, the reading and the allowed range of each setpoint that the new step writes.
    ///
    /// The own controller may hand over a setpoint outside the limits. From there it may only approach them, so no range
    /// follows a reading away from the limits, and tolerances do not add up.
    pub fn start_step<'a>(
        &mut self,
        setpoints: impl Iterator<Item = (&'a str, f64, (f64, f64))>,
        was_in_control: bool,
    ) {
        let is_continued = std::mem::take(&mut self.has_failed) || was_in_control;
        let find_range = |(tag, current, (min, max)): (&str, f64, (f64, f64))| {
            let previous = self.ranges.get(tag).filter(|_| is_continued);
            let origin = previous.map_or(current, |&(min, max)| current.clamp(min, max));
            (tag.to_string(), (min.min(origin), max.max(origin)))
        };
        self.ranges = setpoints.map(find_range).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the setpoints in force that pass under limits of 80 and 105, until the first that fails.
    fn list_accepted_values(values: impl Iterator<Item = f64>, polls_per_step: usize) -> Vec<f64> {
        let mut check = InForceCheck::default();
        let is_accepted = |&(index, value): &(usize, f64)| {
            let fault = check.check_readings(&[("supply", Ok(value))], index > 0);
            if index % polls_per_step == 0 {
                check.start_step([("supply", value, (80.0, 105.0))].into_iter(), index > 0);
            }
            fault.is_none()
        };
        values.enumerate().take_while(is_accepted).map(|(_, value)| value).collect()
    }

    #[test]
    fn a_drift_at_any_rate_fails_at_the_limit() {
        for (rate, polls_per_step) in [0.01, 0.3, 0.8, 8.0].into_iter().flat_map(|rate| [(rate, 1), (rate, 3)]) {
            for sign in [-1.0, 1.0] {
                let values = (0..9000).map(|index| 90.0 + sign * rate * f64::from(index));
                let last = *list_accepted_values(values, polls_per_step).last().unwrap();
                assert!((78.9..106.1).contains(&last) && !(80.0..105.0).contains(&(last + sign * rate)), "{last}");
            }
        }
    }

    #[test]
    fn a_setpoint_that_is_handed_over_outside_the_limits_may_only_approach_them() {
        let values = [70.0, 69.5, 72.0, 76.0, 76.0, 74.0];
        assert_eq!(list_accepted_values(values.into_iter(), 1), values[..5]);
    }

    #[test]
    fn a_failure_lasts_until_the_setpoint_returns_or_the_own_controller_has_had_a_step() {
        let mut check = InForceCheck::default();
        check.start_step([("supply", 80.0, (80.0, 105.0))].into_iter(), false);
        for is_in_control in [true, false] {
            assert!(check.check_readings(&[("supply", Ok(78.0))], is_in_control).is_some());
        }
        check.start_step([].into_iter(), false);
        assert_eq!(check.check_readings(&[("supply", Ok(78.0))], false), None);
    }
}
