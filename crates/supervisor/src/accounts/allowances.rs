//! Token buckets for what baseline blocks cannot estimate, because it is too rare or has no reading. Each event under
//! advice is charged in full, whatever its cause, and only time refills a bucket.

use serde::{Deserialize, Serialize};

use super::AccountParameters;
use crate::SupervisorConfig;
use crate::calibration::Calibration;
use crate::settings::HOURS_PER_DAY;

/// Stops are counted in events, and the others in hours.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Allowance {
    Violation,
    UnreadableConstraint,
    UnknownReward,
    Stop,
}

const PAUSE_REASONS: [&str; 4] = [
    "the violation budget is spent",
    "the allowance for unreadable constraints is spent; check the sensors, or set supervisor.unreadable_percent",
    "the allowance for unknown rewards is spent; check the meters, or set supervisor.unknown_reward_percent",
    "the allowance for stops is spent; if they are normal, set supervisor.stops_per_day",
];

/// The parameters of one token bucket. `refill_rate` is per hour.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Limit {
    capacity: f64,
    refill_rate: f64,
}

pub(super) fn list_limits(config: &SupervisorConfig, calibration: &Calibration) -> [Limit; 4] {
    /// The largest logged rate of violations that enlarges their allowance. Frequent events in one season of the log
    /// must not excuse new ones in another.
    const MAX_LOGGED_VIOLATION_RATE: f64 = 0.005;
    /// The largest logged rate of unreadable constraints that enlarges their allowance.
    const MAX_LOGGED_UNREADABLE_RATE: f64 = 0.05;
    /// The violations' capacity includes those of the own controller in this many hours, since they cluster in one
    /// season.
    const SEASON_HOURS: f64 = 2000.0;
    /// Each other capacity includes the events that the own controller has in this many hours.
    const CLUSTER_HOURS: f64 = 7.0 * HOURS_PER_DAY;
    let select_rate = |percent: Option<f64>, logged_rate: f64| percent.map_or(logged_rate, |percent| percent / 100.0);
    let logged_rate: f64 = calibration.constraints.iter().map(|constraint| constraint.violation_rate).sum();
    let violation_rate = select_rate(config.violation_percent, logged_rate.min(MAX_LOGGED_VIOLATION_RATE));
    let unreadable_rate = select_rate(
        config.unreadable_percent,
        calibration.own_rates.unreadable_fraction.min(MAX_LOGGED_UNREADABLE_RATE),
    );
    let unknown_rate = select_rate(config.unknown_reward_percent, 0.0);
    let stop_rate = config.stops_per_day.map_or(calibration.own_rates.stops_per_hour, |count| count / HOURS_PER_DAY);
    [
        // A year has at most 7 + 8.8 hours more than under the own controller, which is 0.18 percentage points.
        Limit {
            capacity: 7.0 + SEASON_HOURS * violation_rate.min(MAX_LOGGED_VIOLATION_RATE),
            refill_rate: 0.001 + violation_rate,
        },
        Limit { capacity: 7.0 + CLUSTER_HOURS * unreadable_rate, refill_rate: 0.005 + unreadable_rate },
        Limit { capacity: 24.0 + CLUSTER_HOURS * unknown_rate, refill_rate: 0.05 + unknown_rate },
        Limit { capacity: 10.0 + CLUSTER_HOURS * stop_rate, refill_rate: CLUSTER_HOURS.recip() + stop_rate },
    ]
}

/// The used amount of each [`Allowance`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Allowances(pub [f64; 4]);

impl Allowances {
    pub fn charge_amount(&mut self, allowance: Allowance, amount: f64) {
        self.0[allowance as usize] += amount;
    }

    pub fn refill_step(&mut self, parameters: &AccountParameters, allowance: Allowance) {
        let used = &mut self.0[allowance as usize];
        *used = (*used - parameters.limits[allowance as usize].refill_rate * parameters.get_step_hours()).max(0.0);
    }

    pub fn get_pause_reason(&self, parameters: &AccountParameters) -> Option<&'static str> {
        (0..self.0.len())
            .find(|&index| self.0[index] > parameters.limits[index].capacity)
            .map(|index| PAUSE_REASONS[index])
    }

    pub fn merge_usage(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(used, other)| *used = used.max(other));
    }
}
