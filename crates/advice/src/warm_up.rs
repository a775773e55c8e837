//! Tells history that fills the task's lags, or tests a feed, from a plant: only that runs in real time or follows the
//! advice. Advice on history never reached the plant, so its rows remain the own controller's.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};

use crate::{Advisor, Decision};

/// A feed whose timestamps advance at most this many times as fast as the system clock is live, however late.
const MAX_LIVE_SPEED: f64 = 2.0;
/// No plant acts on the advice for an older row at the end of a history.
const MAX_FEED_DELAY: SignedDuration = SignedDuration::from_hours(24);

#[derive(Clone, Default)]
pub(crate) struct FeedSpeed {
    /// The arrival time and the timestamp of the row from which the feed's speed is measured.
    reference_times: Option<(Timestamp, Timestamp)>,
}

impl FeedSpeed {
    /// Returns whether the rows up to `timestamp`, which arrived at `now`, have come in real time. It is `None` until
    /// a step has passed since the last measurement.
    pub fn detect_live_feed(&mut self, now: Timestamp, timestamp: Timestamp, step_seconds: f64) -> Option<bool> {
        let (reference_arrival, reference_timestamp) = *self.reference_times.get_or_insert((now, timestamp));
        let elapsed_seconds = now.duration_since(reference_arrival).as_secs_f64();
        if elapsed_seconds < step_seconds {
            return None;
        }
        self.reference_times = Some((now, timestamp));
        Some(timestamp.duration_since(reference_timestamp).as_secs_f64() <= MAX_LIVE_SPEED * elapsed_seconds)
    }
}

pub(crate) struct WarmUp {
    pub initial_advisor: Advisor,
    /// For each action, the latest advice and the setpoint that was in force before it.
    latest_setpoints: Vec<(Option<f64>, Option<f64>)>,
    /// The advised setpoints that were in force in the next row, minus the others.
    followed_count: i64,
    pub speed: FeedSpeed,
    /// For each series, the time of its newest row, unless no plant can have acted on that.
    newest_microseconds: BTreeMap<String, i64>,
}

impl WarmUp {
    pub fn new(initial_advisor: Advisor) -> Self {
        let (latest_setpoints, followed_count, speed, newest_microseconds) = Default::default();
        Self { initial_advisor, latest_setpoints, followed_count, speed, newest_microseconds }
    }

    pub fn is_followed(&self) -> bool {
        self.followed_count > 0
    }

    /// Compares the setpoints in force at `decision` with the advice that was last recorded.
    pub fn count_followed_setpoints(&mut self, decision: &Decision) {
        let is_equal = |advised: f64, value: f64| (advised - value).abs() <= 1e-3 * advised.abs().max(10.0);
        let (mut votes, mut unchanged_count) = (Vec::new(), 0);
        for (&(advised, earlier), &in_force) in self.latest_setpoints.iter().zip(&decision.current_setpoints) {
            let Some((advised, in_force)) = advised.zip(in_force) else { continue };
            match is_equal(advised, in_force) {
                true if earlier.is_some_and(|earlier| is_equal(advised, earlier)) => unchanged_count += 1,
                true => votes.push(1),
                false => votes.push(-1),
            }
        }
        // Advice that repeats the setpoint in force matches in any plant, so it must not outvote another setpoint.
        self.followed_count += if votes.is_empty() { unchanged_count.min(1) } else { votes.iter().sum() };
    }

    pub fn record_decision(&mut self, decision: &Decision, timestamp: Timestamp, now: Timestamp) {
        self.latest_setpoints = decision.setpoints.iter().copied().zip(decision.current_setpoints.clone()).collect();
        if self.followed_count < 0 && now.duration_since(timestamp) > MAX_FEED_DELAY {
            self.newest_microseconds.remove(&decision.series);
        } else {
            self.newest_microseconds.insert(decision.series.clone(), timestamp.as_microsecond());
        }
    }

    /// Removes the history from the records of `advisor`. The newest rows stay, since a delayed feed may act on them.
    pub fn discard_history(&self, advisor: &mut Advisor) {
        if !self.is_followed() {
            advisor.restore_records(&self.initial_advisor, &self.newest_microseconds);
        }
    }
}

#[cfg(test)]
mod tests {
    use pessimist_task::{RowReader, Task};

    use super::*;

    #[test]
    fn a_constant_setpoint_does_not_make_ignored_advice_look_followed() {
        let task = "name = 'plant'\nstep_seconds = 300\ndiscount = 0.9\nobservations = [{ name = 'load', min = 0, max = 1 }]\n\
                    actions = [{ name = 'supply', min = 0, max = 99 }, { name = 'pressure', min = 1, max = 6 }]";
        let task = Task::parse_toml(task).unwrap();
        let advisor = Advisor::new(&task, &RowReader::new(&task, &Default::default()).unwrap(), None).unwrap();
        // The advice for the first setpoint is always 70, which an ignoring plant matches once by chance.
        for (supplies, expected) in [([80.0, 70.0, 81.0, 82.0, 83.0], false), ([80.0, 70.0, 70.0, 70.0, 70.0], true)] {
            let mut warm_up = WarmUp::new(advisor.clone());
            for supply in supplies {
                let (setpoints, current_setpoints) = (vec![Some(70.0), Some(3.0)], vec![Some(supply), Some(3.0)]);
                let decision = Decision { setpoints, current_setpoints, ..Decision::default() };
                warm_up.count_followed_setpoints(&decision);
                warm_up.record_decision(&decision, Timestamp::UNIX_EPOCH, Timestamp::UNIX_EPOCH);
            }
            assert_eq!(warm_up.is_followed(), expected, "{supplies:?}");
        }
    }
}
