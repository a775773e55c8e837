//! Bounds the advised steps without a reward that the own controller's gaps do not explain.
//!
//! Such a step may have cost many times the usual. A poor link loses readings whoever controls the plant, so the gaps
//! of the own controller refill this token bucket. A pause therefore also collects the evidence that ends it.

use serde::{Deserialize, Serialize};

use super::AccountParameters;

/// The advised hours without a reward that pause the policy at a plant whose own controller has no gaps.
const CAPACITY_HOURS: f64 = 2.0;
/// The fraction of each hour with a reward that refills the bucket at any plant.
const REFILL_RATE: f64 = 0.002;
/// The multiple of the own controller's rate of gaps that counts as explained, since its few hours give only a rough
/// rate.
const RATE_FACTOR: f64 = 2.0;
/// The capacity includes the explained gaps of this many hours, since gaps cluster.
const CLUSTER_HOURS: f64 = 168.0;
/// The time constant of the own controller's rate of gaps, counted over its settled steps.
const MEMORY_HOURS: f64 = 48.0;
/// The hours with rewards after which any pause ends. A slow meter loses many steps at once, and
/// [`super::Allowance::UnknownReward`] bounds their total.
const MAX_PAUSE_HOURS: f64 = 48.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct GapAccount {
    #[serde(rename = "spent_hours")]
    used_hours: f64,
    /// Decaying sums over the own controller's settled steps: those without a reward, and all.
    own_hours: [f64; 2],
}

impl GapAccount {
    /// `is_settled` says that no advice can have affected the step.
    pub fn add_step(&mut self, parameters: &AccountParameters, is_known: bool, was_advised: bool, is_settled: bool) {
        let hours = parameters.get_step_hours();
        if is_settled {
            let retention = 1.0 - parameters.compute_gain(MEMORY_HOURS);
            let [unknown, all] = self.own_hours.map(|sum| retention * sum);
            self.own_hours = [unknown + f64::from(!is_known) * hours, all + hours];
        }
        let rate = self.get_explained_rate(parameters);
        let change = if is_known { -(REFILL_RATE + rate) * hours } else { f64::from(was_advised) * hours };
        let max_hours = CAPACITY_HOURS + CLUSTER_HOURS * rate + REFILL_RATE * MAX_PAUSE_HOURS;
        self.used_hours = (self.used_hours + change).clamp(0.0, max_hours);
    }

    fn get_explained_rate(&self, parameters: &AccountParameters) -> f64 {
        let [unknown, all] = self.own_hours;
        // The first row after a start never has a reward, so one step shows no rate.
        let live_rate = (unknown - parameters.get_step_hours()) / all.max(f64::MIN_POSITIVE);
        RATE_FACTOR * parameters.own_gap_rate.max(live_rate)
    }

    pub fn get_pause_reason(&self, parameters: &AccountParameters) -> Option<&'static str> {
        (self.used_hours > CAPACITY_HOURS + CLUSTER_HOURS * self.get_explained_rate(parameters)).then_some(
            "the reward is unknown more often under advice than under the plant's own controller; check the meters, \
             or set supervisor.unknown_reward_percent",
        )
    }

    pub fn merge_usage(&mut self, other: &Self) {
        self.used_hours = self.used_hours.max(other.used_hours);
        if self.own_hours[1] == 0.0 {
            self.own_hours = other.own_hours;
        }
    }
}
