//! The loss against the plant's own controller, in hours of the plant's mean cost.
//!
//! The cost reference only reduces noise. Its *level*, the mean relative residual under the own controller, is measured
//! in each baseline block. Advised hours are first charged against the level of the block before them. The block after
//! them settles that charge, with a level that moves from the one to the other.

use serde::{Deserialize, Serialize};

use super::Terms;
use crate::calibration::Residual;
use crate::settings::HOURS_PER_DAY;
use crate::trial::{GROUP_BLOCK_COUNT, OPENING_BLOCK_COUNT};

/// 1.5% of 14 days, and the fraction of the cost by which it refills.
const CAPACITY: f64 = 5.0;
const REFILL_RATE: f64 = 0.01;
/// 0.3% of a year.
const YEARLY_CAPACITY: f64 = 26.0;
const YEARLY_REFILL_RATE: f64 = 0.002;
/// Above this fraction of the capacity nothing grows, and a spent budget stays spent.
const RESUME_FRACTION: f64 = 0.8;
/// The standard deviation by which the level is expected to move in a day, beside the log's.
const MIN_DAILY_DRIFT: f64 = 0.02;
/// A trial pauses for this long after the own controller's cost was far from its level.
const UNRELIABLE_HOURS: f64 = 6.0;
/// The smallest losses of an hour that shrink the trust region, and that return control.
const MIN_WARNING_LOSS: f64 = 0.05;
const MIN_ALARM_LOSS: f64 = 0.3;
/// The time constant of [`Debts::recent_loss`].
const RECENT_HOURS: f64 = 72.0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Debts {
    fortnight: f64,
    /// The same without the allowance for noise, against a larger capacity.
    year: f64,
    /// A moving average of the relative loss under advice.
    recent_loss: f64,
}

/// Sums over consecutive measured steps. All are in hours of the mean cost, but for the durations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Charge {
    hours: f64,
    advised_hours: f64,
    /// Against the earlier level.
    loss: f64,
    /// The predicted cost, by which a change of the level scales, and the cost to which a loss is relative.
    weight: f64,
    #[serde(default)]
    cost: f64,
    expected_loss: f64,
    noise_allowance: f64,
}

impl Debts {
    fn add_charge(&mut self, charge: &Charge, level_change: f64) {
        let loss = charge.loss - level_change * charge.weight;
        let amount = loss + charge.expected_loss;
        self.fortnight += amount - charge.noise_allowance - REFILL_RATE * charge.hours;
        self.fortnight = self.fortnight.clamp(0.0, CAPACITY / RESUME_FRACTION);
        self.year = (self.year + amount - YEARLY_REFILL_RATE * charge.hours).max(-YEARLY_CAPACITY);
        if charge.cost > 0.0 {
            self.recent_loss += charge.advised_hours / RECENT_HOURS * (loss / charge.cost - self.recent_loss);
        }
    }
}

/// A Kalman filter for the level's change since it was last settled. Where the reference is precise, one baseline block
/// decides. With a coarse meter, earlier blocks keep a part of their weight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct LevelChange {
    mean: f64,
    variance: f64,
    /// The own controller's steps since the plant settled.
    step_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LossAccount {
    /// Of the latest baseline block, under the current reference. Before the first, the log's newest rows stand in.
    level: Option<f64>,
    level_change: LevelChange,
    /// As of the latest baseline block, and with `open_charges`.
    settled: Debts,
    debts: Debts,
    /// One for each hour since that block.
    open_charges: Vec<Charge>,
    is_spent: bool,
    /// How often a baseline block has confirmed that the budget is spent.
    pub confirmed_loss_count: usize,
    /// How often a baseline block has settled charges, and whether the latest showed a higher price instead of a loss.
    #[serde(default)]
    pub settlement_count: usize,
    #[serde(default)]
    pub has_price_risen: bool,
    /// A moving average of the relative gain that the nights expected.
    expected_gain: f64,
    /// Moving averages of the relative loss.
    hourly_loss: f64,
    daily_loss: f64,
    /// The hours for which the reference still counts as too poor to detect a loss.
    unreliable_hours: f64,
}

/// What the loss means for the trust region.
pub(crate) struct LossTrend {
    /// Above 0, the region shrinks.
    pub severity: f64,
    /// Whether a gain is expected or measured, and no loss is. Growth needs it.
    pub has_gain: bool,
    pub growth_factor: f64,
    /// The relative loss that the nights expect, unless a gain is clearly measured.
    expected_loss: f64,
}

impl LossAccount {
    /// Starts from the debts of a supervisor that kept no journal. Its credit is not carried over.
    pub fn from_debts(fortnight: f64, year: f64, is_spent: bool) -> Self {
        let debts = Debts { fortnight, year: year.max(0.0), recent_loss: 0.0 };
        Self { settled: debts, debts, is_spent, ..Self::default() }
    }

    pub fn get_level(&self, terms: &Terms) -> f64 {
        self.level.unwrap_or(terms.reference.bias)
    }

    /// Returns an hour's loss from which the trust region shrinks, and that from which control returns. Each is a
    /// multiple of the reference's hourly error, and at least a fraction of the cost. A higher price scales both.
    fn get_thresholds(&self, terms: &Terms) -> [f64; 2] {
        [(4.0, MIN_WARNING_LOSS), (5.0, MIN_ALARM_LOSS)].map(|(factor, min_loss): (f64, f64)| {
            (1.0 + self.get_level(terms).max(0.0)) * min_loss.max(factor * terms.reference.hourly_error)
        })
    }

    /// Accounts for one step, whose `residual` must be finite. Returns whether it is a sudden loss under advice.
    pub fn add_step(
        &mut self,
        terms: &Terms,
        residual: Residual,
        interval_step_count: usize,
        is_charged: bool,
    ) -> bool {
        /// Where the predicted cost is near 0, the reference's error is not proportional to it.
        const MIN_LEVEL_WEIGHT: f64 = 0.5;
        let residual = Residual { bias_weight: residual.bias_weight.max(MIN_LEVEL_WEIGHT), ..residual };
        let Residual { relative_loss, relative_cost, bias_weight } = residual;
        let (step_hours, level, [_, alarm_loss]) =
            (terms.get_step_hours(), self.get_level(terms), self.get_thresholds(terms));
        // One wrong meter reading must not spend the budget. A real loss of this size returns control at once.
        let reading_hours = step_hours * interval_step_count.max(terms.reference.window_step_count) as f64;
        let limit = 2.0 * alarm_loss / reading_hours.min(1.0);
        let loss = (relative_loss - bias_weight * level).clamp(-limit, limit);
        self.hourly_loss += step_hours * (loss - self.hourly_loss);
        self.daily_loss += terms.compute_gain(HOURS_PER_DAY) * (loss - self.daily_loss);
        self.unreliable_hours = (self.unreliable_hours - step_hours).max(0.0);

        let cost = relative_cost * step_hours;
        let daily_variance = (0.5 * terms.reference.daily_error).powi(2) + MIN_DAILY_DRIFT.powi(2);
        self.level_change.variance += daily_variance * step_hours / HOURS_PER_DAY;
        if is_charged {
            self.level_change.step_count = 0;
            self.charge_advised_step(terms, cost * loss, cost * bias_weight, cost);
        } else {
            if self.hourly_loss.abs() > alarm_loss {
                self.unreliable_hours = UNRELIABLE_HOURS;
            }
            self.add_charge(Charge { hours: step_hours, ..Charge::default() });
            self.measure_level(terms, loss, residual);
        }
        self.is_spent = self.exceeds_capacity();
        is_charged && self.hourly_loss > alarm_loss
    }

    fn exceeds_capacity(&self) -> bool {
        let capacity = if self.is_spent { RESUME_FRACTION * CAPACITY } else { CAPACITY };
        self.debts.year > YEARLY_CAPACITY || self.debts.fortnight > capacity
    }

    /// An expected loss is charged beside the measured one, which noise may hide.
    fn charge_advised_step(&mut self, terms: &Terms, loss: f64, weight: f64, cost: f64) {
        /// The relative loss that may be taken for noise while the nights expect a gain.
        const MAX_NOISE_ALLOWANCE: f64 = 0.03;
        /// A lower level is more often an error of the reference than a price.
        const MIN_PRICE_FACTOR: f64 = 0.7;
        let (hours, trend) = (terms.get_step_hours(), self.assess_trend(terms));
        let allowance = f64::from(trend.has_gain) * terms.reference.daily_error.min(self.expected_gain);
        // The budgets are fractions of the actual cost where that is below the reference's.
        let scale = (1.0 + self.get_level(terms)).clamp(MIN_PRICE_FACTOR, 1.0).recip();
        self.add_charge(Charge {
            hours,
            advised_hours: hours,
            loss: scale * loss,
            weight: scale * weight,
            cost: scale * cost,
            expected_loss: trend.expected_loss * hours,
            noise_allowance: cost * allowance.clamp(0.0, MAX_NOISE_ALLOWANCE),
        });
    }

    fn add_charge(&mut self, charge: Charge) {
        self.debts.add_charge(&charge, 0.0);
        match self.open_charges.last_mut() {
            None if charge.advised_hours == 0.0 => self.settled = self.debts,
            Some(sum) if sum.hours < 1.0 - charge.hours / 2.0 => {
                sum.hours += charge.hours;
                sum.advised_hours += charge.advised_hours;
                sum.loss += charge.loss;
                sum.weight += charge.weight;
                sum.cost += charge.cost;
                sum.expected_loss += charge.expected_loss;
                sum.noise_allowance += charge.noise_allowance;
            }
            _ => self.open_charges.push(charge),
        }
    }

    /// Takes the `loss` of a step of the own controller. Enough of those settle the open charges.
    fn measure_level(&mut self, terms: &Terms, loss: f64, Residual { relative_cost, bias_weight, .. }: Residual) {
        /// A baseline block has half a block of settled steps, of which a few may lack a reward.
        const MIN_SAMPLE_FRACTION: f64 = 0.8;
        /// The reference's errors last for hours, so those steps' mean has its hourly error, and at least this.
        const MIN_SAMPLE_ERROR: f64 = 0.02;
        /// One block is noisy, so a spent budget counts as confirmed only after a pause of this many samples, or a day.
        const CONFIRMATION_SAMPLE_COUNT: usize = 6;
        let LevelChange { mean, variance, step_count } = &mut self.level_change;
        // What looked like a new effect of the advice may be a new price.
        if *step_count == 0 {
            *variance += (self.daily_loss - self.settled.recent_loss).powi(2);
        }
        let error = terms.reference.hourly_error.max(MIN_SAMPLE_ERROR);
        let step_variance = error.powi(2) * terms.settling_step_count as f64 / relative_cost;
        let gain = *variance * bias_weight / (*variance * bias_weight.powi(2) + step_variance);
        *mean += gain * (loss - bias_weight * *mean);
        (*variance, *step_count) = (*variance * (1.0 - gain * bias_weight), *step_count + 1);
        let (change, step_count) = (*mean, *step_count);
        let min_step_count = (MIN_SAMPLE_FRACTION * terms.settling_step_count as f64) as usize;
        if step_count < min_step_count || !self.open_charges.is_empty() && !step_count.is_multiple_of(min_step_count) {
            return;
        }
        if !self.open_charges.is_empty() {
            self.debts = self.settled;
            for (charge, fraction) in self.open_charges.iter().zip(interpolate_change(&self.open_charges, change)) {
                self.debts.add_charge(charge, fraction * change);
            }
            if self.exceeds_capacity() && step_count < CONFIRMATION_SAMPLE_COUNT * min_step_count {
                return;
            }
            self.confirmed_loss_count += usize::from(self.exceeds_capacity());
            self.settlement_count += 1;
            self.has_price_risen = change > MIN_WARNING_LOSS && self.debts.recent_loss < 0.0;
            (self.settled, self.open_charges) = (self.debts, Vec::new());
            (self.hourly_loss, self.daily_loss) = (self.hourly_loss - change, self.debts.recent_loss);
        }
        (self.level, self.level_change.mean) = (Some(self.get_level(terms) + change), 0.0);
    }

    /// Converts the level to another reference, under which a level `b` is `offset + scale * b`. Without a
    /// `conversion`, it must be measured again.
    pub fn convert_level(&mut self, conversion: Option<[f64; 2]>) {
        self.level = self.level.zip(conversion).map(|(level, [offset, scale])| offset + scale * level);
        self.level_change.mean *= conversion.map_or(0.0, |[_, scale]| scale);
    }

    pub fn add_expected_gain(&mut self, terms: &Terms, relative_gain: f64) {
        self.expected_gain += terms.compute_gain(HOURS_PER_DAY) * (relative_gain - self.expected_gain);
    }

    pub fn assess_trend(&self, terms: &Terms) -> LossTrend {
        /// A measured gain overrides an expected loss if it exceeds the reference's errors by this.
        const MIN_CLEAR_GAIN: f64 = 0.02;
        /// The severity of each unit of a lasting relative loss, and of any such loss, however small.
        const LOSS_SEVERITY: f64 = 3.0;
        const MIN_LOSS_SEVERITY: f64 = 0.03;
        // A change of the price looks like a loss or a gain until the next baseline block, so both must agree.
        let [settled_loss, latest_loss] = [self.settled, self.debts].map(|debts| debts.recent_loss);
        let (measured_loss, measured_gain) = (settled_loss.min(latest_loss), -settled_loss.max(latest_loss));
        let is_gain_clear = measured_gain > MIN_CLEAR_GAIN + terms.reference.daily_error;
        let expected_loss = f64::from(!is_gain_clear) * (-self.expected_gain).max(0.0);
        let evident_loss = expected_loss.max(measured_loss - terms.reference.daily_error);
        let has_loss = evident_loss > YEARLY_REFILL_RATE;
        let has_gain = !has_loss && (self.expected_gain > YEARLY_REFILL_RATE || measured_gain > 0.0);
        // Against the day's level, since a saving would hide the first signs of unmet demand.
        let [warning_loss, _] = self.get_thresholds(terms);
        let mut severity = (self.hourly_loss - self.daily_loss - warning_loss) / (2.0 * warning_loss);
        if has_loss || (measured_loss > 0.0 && !has_gain) {
            severity = severity.max(MIN_LOSS_SEVERITY).max(LOSS_SEVERITY * evident_loss);
        }
        let growth_factor = (1.0 - self.debts.fortnight / (RESUME_FRACTION * CAPACITY)).min(1.0 - 3.0 * severity);
        LossTrend { severity, has_gain, growth_factor, expected_loss }
    }

    pub fn has_clear_saving(&self) -> bool {
        self.settled.year < -0.5 * YEARLY_CAPACITY && self.debts.fortnight < (1.0 - RESUME_FRACTION) * CAPACITY
    }

    pub fn is_spent(&self) -> bool {
        self.is_spent
    }

    pub fn is_reference_unreliable(&self) -> bool {
        self.unreliable_hours > 0.0
    }

    /// Returns whether advice has lasted longer than any schedule allows, because no baseline block could be measured.
    /// The log's level lasts only for the opening blocks, since the plant may have changed.
    pub fn is_baseline_overdue(&self, terms: &Terms) -> bool {
        let block_count = if self.level.is_some() { 4 * GROUP_BLOCK_COUNT - 1 } else { OPENING_BLOCK_COUNT };
        let max_hours = block_count as f64 * 2.0 * terms.settling_step_count as f64 * terms.get_step_hours();
        self.open_charges.iter().map(|charge| charge.advised_hours).sum::<f64>() > max_hours
    }

    /// Takes the larger of each debt.
    pub fn merge_debts(&mut self, other: &Self) {
        let [fortnight, year] = [other.debts.fortnight - self.debts.fortnight, other.debts.year - self.debts.year];
        for debts in [&mut self.settled, &mut self.debts] {
            (debts.fortnight, debts.year) = (debts.fortnight + fortnight.max(0.0), debts.year + year.max(0.0));
        }
        self.is_spent |= other.is_spent;
    }
}

/// Returns, for each of `charges`, the fraction of the level's `change` that had occurred by then.
///
/// The level may have drifted, or jumped in any hour, as with a new price. The result is the mean of these paths,
/// weighted by how well each explains the losses beside a constant effect of the advice. It is linear if the losses
/// favor none.
fn interpolate_change(charges: &[Charge], change: f64) -> Vec<f64> {
    /// The reference's errors are independent about this many hours apart.
    const CORRELATION_HOURS: f64 = 6.0;
    let count = charges.len();
    // Path `count + 1` is the drift. Any other jumps before the charge with its index.
    let get_fraction = |path: usize, index: usize| match path > count {
        true => (index as f64 + 0.5) / count as f64,
        false => f64::from(index >= path),
    };
    let compute_variance = |path: usize| {
        let mut sums = [f64::MIN_POSITIVE, 0.0, 0.0];
        for (index, charge) in charges.iter().enumerate().filter(|(_, charge)| charge.cost > 0.0) {
            let effect = (charge.loss - change * get_fraction(path, index) * charge.weight) / charge.cost;
            sums = [0, 1, 2].map(|power| sums[power] + charge.cost * effect.powi(power as i32));
        }
        (sums[2] / sums[0] - (sums[1] / sums[0]).powi(2)).max(1e-12)
    };
    let variances: Vec<_> = (0..count + 2).map(compute_variance).collect();
    let min_variance = variances.iter().copied().fold(f64::MAX, f64::min);
    let weigh_path = |(path, variance): (usize, &f64)| {
        let prior = if path > count { 1.0 } else { 1.0 / (count + 1) as f64 };
        prior * (min_variance / variance).powf(0.5 * count as f64 / CORRELATION_HOURS)
    };
    let weights: Vec<_> = variances.iter().enumerate().map(weigh_path).collect();
    let total_weight: f64 = weights.iter().sum();
    let average_paths = |index: usize| {
        weights.iter().enumerate().map(|(path, weight)| weight * get_fraction(path, index)).sum::<f64>() / total_weight
    };
    (0..count).map(average_paths).collect()
}
