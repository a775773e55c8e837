//! The two leaky buckets of the loss, for a fortnight and for a year. Amounts are in hours of the plant's mean cost.

use serde::{Deserialize, Serialize};

use super::smoother::Sample;
use crate::settings::HOURS_PER_DAY;

/// The fortnight's debt that pauses the policy: 1.5% of the cost of 14 days.
pub(crate) const FORTNIGHT_CAPACITY: f64 = 5.0;
/// The year's debt that pauses the policy: 0.3% of a year's cost.
pub(super) const YEARLY_CAPACITY: f64 = 26.0;
/// The fraction of the mean cost by which the year's debt falls.
pub(super) const YEARLY_REFILL_RATE: f64 = 0.002;
/// The fraction of the mean cost by which the fortnight's debt falls.
const FORTNIGHT_REFILL_RATE: f64 = 0.01;
/// The cap on the fortnight's debt, which limits its pause to 15 days.
pub(crate) const MAX_FORTNIGHT_DEBT: f64 = 1.5 * FORTNIGHT_CAPACITY;
/// The cap on the year's debt, which limits its pause to a year.
const MAX_YEARLY_DEBT: f64 = YEARLY_CAPACITY + YEARLY_REFILL_RATE * 365.0 * HOURS_PER_DAY;
/// The largest spike that one meter reading is charged. The reading may be wrong, so it must not exhaust the year's
/// budget by itself.
const MAX_READING_SPIKE: f64 = 0.75 * YEARLY_CAPACITY;
/// The time constant of [`Debts::recent_loss`].
const RECENT_HOURS: f64 = 72.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Debts {
    /// The loss beyond the allowance for noise, less the refills.
    pub fortnight: f64,
    /// The whole loss, less the refills. A negative value is a credit.
    pub year: f64,
    /// A moving average of the relative loss under advice.
    pub recent_loss: f64,
}

/// Sums over the steps of one [`Sample`], in hours of the mean cost but for the durations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Charge {
    pub hours: f64,
    /// The hours in which advice may have affected the plant.
    pub advised_hours: f64,
    pub cost: f64,
    /// The cost beyond the reference's prediction. It includes the spike that [`Sample::residual`] omits.
    pub residual: f64,
    /// The largest loss in one reading of the meter.
    #[serde(default)]
    pub max_reading_loss: f64,
    /// The actual cost as a fraction of the predicted one, up to 1. The budgets are fractions of the actual cost.
    pub price_factor: f64,
    pub expected_loss: f64,
    pub noise_allowance: f64,
    /// The fortnight's and the year's debt that another series or journal has handed over.
    pub inherited_debts: Option<[f64; 2]>,
}

impl Charge {
    /// A spike of gain is never credited.
    pub fn get_spike(&self, sample: &Sample) -> f64 {
        let spike = (self.residual - sample.residual).max(0.0);
        spike - (spike.min(self.max_reading_loss) - MAX_READING_SPIKE).max(0.0)
    }
}

impl Debts {
    pub fn add_charge(&mut self, charge: &Charge, loss: f64) {
        if let Some([fortnight, year]) = charge.inherited_debts {
            (self.fortnight, self.year) = (self.fortnight.max(fortnight), self.year.max(year));
        }
        let loss = f64::from(charge.advised_hours > 0.0) * loss;
        let amount = loss + charge.price_factor * charge.expected_loss;
        self.fortnight += amount / charge.price_factor - charge.noise_allowance - FORTNIGHT_REFILL_RATE * charge.hours;
        self.fortnight = self.fortnight.clamp(0.0, MAX_FORTNIGHT_DEBT);
        self.year = (self.year + amount - YEARLY_REFILL_RATE * charge.hours).clamp(-YEARLY_CAPACITY, MAX_YEARLY_DEBT);
        let weight = (charge.hours / RECENT_HOURS).min(1.0);
        self.recent_loss += weight * (loss / charge.cost - charge.advised_hours / charge.hours * self.recent_loss);
    }

    pub fn exceeds_capacity(&self, fraction: f64) -> bool {
        self.year > YEARLY_CAPACITY - (1.0 - fraction) * FORTNIGHT_CAPACITY
            || self.fortnight > fraction * FORTNIGHT_CAPACITY
    }
}
