//! A token bucket for the loss against the plant's own controller. Amounts are in hours of the plant's mean cost.
//!
//! The loss is the residual of the cost reference minus its bias. The bias is measured whenever the own controller has
//! settled, so a new price or boiler costs a short pause, after which the apparent loss is refunded.

use serde::{Deserialize, Serialize};

use super::metering::Measurement;
use crate::calibration::{CostReference, Residual};
use crate::decision::Fallback;
use crate::settings::{HOURS_PER_DAY, Settings};

/// 1.5% of 14 days, and the fraction of the cost by which it refills.
const CAPACITY: f64 = 5.0;
const REFILL_RATE: f64 = 0.01;
/// 0.3% of a year.
const YEARLY_CAPACITY: f64 = 26.0;
const YEARLY_REFILL_RATE: f64 = 0.002;
/// Above this fraction of the capacity nothing grows, and a spent budget stays spent.
const RESUME_FRACTION: f64 = 0.8;
/// The relative loss that may be taken for noise while the nights expect a gain.
const MAX_ALLOWANCE: f64 = 0.03;
/// An hour's loss from which the trust region shrinks, and from which control returns. Each is a multiple of the
/// reference's hourly error, and at least a fraction of the cost.
const WARNING_ERROR_FACTOR: f64 = 4.0;
const MIN_WARNING_LOSS: f64 = 0.05;
const ALARM_ERROR_FACTOR: f64 = 5.0;
const MIN_ALARM_LOSS: f64 = 0.3;
/// A suspect 0 in the reward is a failed tag if it lowers the cost by more than this fraction. Equipment that stops
/// and leaves its load to another unit does not.
const MAX_SUSPECT_GAIN: f64 = 0.3;
/// The severity of each unit of relative loss that the nights expect.
const EXPECTED_LOSS_SEVERITY: f64 = 3.0;
/// The severity of any lasting loss, however small.
const MIN_LOSS_SEVERITY: f64 = 0.03;
/// A measured gain overrides an expected loss if it exceeds the reference's errors by this.
const MIN_CLEAR_GAIN: f64 = 0.02;
const BIAS_MEMORY_HOURS: f64 = 10.0;
/// A rise of the bias may be an error that hides a loss, until it has lasted about this long.
const LASTING_BIAS_HOURS: f64 = 48.0;
/// A change of the bias corrects the loss of about this many earlier hours.
const EXPOSURE_MEMORY_HOURS: f64 = 72.0;
/// The costs of this many hours show whether the live reward has a new reference's higher price too.
const PRICE_CHECK_HOURS: f64 = 6.0;

pub(super) enum LossEvent {
    SuddenLoss,
    BudgetSpent,
}

/// A new reference has raised the expected cost. If the live reward lacks that price, as when only the agent has been
/// restarted with it, the apparent gain would hide any smaller loss.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct PriceCheck {
    /// The bias that keeps the earlier expected cost, and its negative difference from the bias in use.
    earlier_price_bias: f64,
    bias_change: f64,
    /// The relative loss, at most 0, that the advice explains.
    usual_loss: f64,
    /// Sums over the steps since the change: of `bias_weight`, and of the loss beyond `usual_loss`.
    hours: f64,
    loss_hours: f64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct LossBudget {
    debt: f64,
    /// The same without the allowance for noise, against a larger capacity.
    yearly_debt: f64,
    /// A moving average of the relative gain that the nights expected.
    expected_gain: f64,
    /// Whether a gain is expected or measured, and no loss is. Growth needs it.
    pub has_gain: bool,
    pub is_spent: bool,
    /// The mean relative residual under the own controller, or `None` for the reference's own.
    bias: Option<f64>,
    lasting_bias: f64,
    /// The part of `bias` that new references have added, and that no measurement has replaced yet.
    #[serde(default)]
    unmeasured_bias_increase: f64,
    #[serde(default)]
    price_check: Option<PriceCheck>,
    /// The cost that was charged at the current bias, and the gain that the full bucket discarded meanwhile.
    exposure: f64,
    overflow: f64,
    /// Moving averages of the relative loss.
    hourly_loss: f64,
    daily_loss: f64,
    /// The same over the charged steps of a few days.
    recent_loss: f64,
    /// Above 0, the trust region shrinks.
    pub severity: f64,
    unreliable_hours: f64,
    unmetered_hours: f64,
}

impl LossBudget {
    /// Accounts for one step of the measurement, whose residual must be finite.
    pub fn observe_residual(
        &mut self,
        settings: &Settings,
        reference: &CostReference,
        Measurement { residual, step_count, is_charged, .. }: Measurement,
    ) -> Option<LossEvent> {
        let Residual { relative_loss, relative_cost, bias_weight } = residual;
        let step_hours = settings.steps_per_hour.recip();
        self.unmetered_hours = (self.unmetered_hours.min(1.0) - step_hours).max(0.0);
        let bias = *self.bias.get_or_insert(reference.bias);
        // A sudden change, as of a price, is no error of the reference.
        let lasting_gain = if self.unreliable_hours > 0.0 { 1.0 } else { settings.compute_gain(LASTING_BIAS_HOURS) };
        self.lasting_bias += lasting_gain * (bias - self.lasting_bias);
        // A higher price scales the residuals too.
        let price_factor = 1.0 + bias.max(0.0);
        let warning_loss = price_factor * MIN_WARNING_LOSS.max(WARNING_ERROR_FACTOR * reference.hourly_error);
        let alarm_loss = price_factor * MIN_ALARM_LOSS.max(ALARM_ERROR_FACTOR * reference.hourly_error);
        // One wrong meter reading must not spend the budget. A real loss of this size returns control at once.
        let reading_hours = step_hours * step_count.max(reference.count_window_steps()) as f64;
        let limit = 2.0 * alarm_loss / reading_hours.min(1.0);
        let loss = (relative_loss - bias_weight * bias).clamp(-limit, limit);
        self.hourly_loss += step_hours * (loss - self.hourly_loss);
        self.daily_loss += settings.compute_gain(HOURS_PER_DAY) * (loss - self.daily_loss);
        self.unreliable_hours = (self.unreliable_hours - step_hours).max(0.0);
        // Against the day's level, since a saving would hide the first signs of unmet demand.
        self.severity = (self.hourly_loss - self.daily_loss - warning_loss) / (2.0 * warning_loss);
        if is_charged {
            self.charge_loss(settings, reference, loss, relative_cost);
        } else {
            if self.hourly_loss.abs() > alarm_loss {
                self.unreliable_hours = HOURS_PER_DAY;
                // A sudden fall of the cost, as with a new price, is no drift.
                self.exposure *= f64::from(self.hourly_loss > 0.0);
            }
            // A bias that rose with a few costly hours would hide losses for days.
            self.update_bias(settings, self.hourly_loss.clamp(-alarm_loss, warning_loss));
        }
        self.check_price(step_hours, loss, bias_weight, warning_loss);
        self.yearly_debt = (self.yearly_debt - step_hours * YEARLY_REFILL_RATE).max(-YEARLY_CAPACITY);
        self.debt -= step_hours * REFILL_RATE;
        self.overflow -= self.debt.min(0.0);
        self.debt = self.debt.clamp(0.0, CAPACITY / RESUME_FRACTION);
        let was_spent = self.is_spent;
        self.is_spent = self.yearly_debt > YEARLY_CAPACITY
            || self.debt > if was_spent { RESUME_FRACTION * CAPACITY } else { CAPACITY };
        if self.is_spent && !was_spent {
            return Some(LossEvent::BudgetSpent);
        }
        (is_charged && self.hourly_loss > alarm_loss).then_some(LossEvent::SuddenLoss)
    }

    /// Restores the earlier expected cost if the cost has stayed nearer to it. A change within `warning_loss` cannot be
    /// told from noise.
    fn check_price(&mut self, step_hours: f64, loss: f64, bias_weight: f64, warning_loss: f64) {
        if let Some(check) = &mut self.price_check {
            check.hours += step_hours * bias_weight;
            check.loss_hours += step_hours * (loss - check.usual_loss);
        }
        if let Some(check) = self.price_check.take_if(|check| check.hours >= PRICE_CHECK_HOURS)
            && check.bias_change < -warning_loss
            && check.loss_hours < 0.5 * check.bias_change * check.hours
        {
            self.bias = self.bias.map(|bias| bias.min(check.earlier_price_bias));
            self.lasting_bias = self.lasting_bias.min(check.earlier_price_bias);
            // The averages must not keep the apparent gain.
            (self.hourly_loss, self.daily_loss) = (check.usual_loss, check.usual_loss);
            self.recent_loss -= check.bias_change * check.hours / EXPOSURE_MEMORY_HOURS;
        }
    }

    /// An expected loss is charged beside the measured one, which an error of the reference may hide.
    fn charge_loss(&mut self, settings: &Settings, reference: &CostReference, loss: f64, relative_cost: f64) {
        self.recent_loss += settings.compute_gain(EXPOSURE_MEMORY_HOURS) * (loss - self.recent_loss);
        let measured_gain = -self.recent_loss - (self.bias.unwrap_or(0.0) - self.lasting_bias).max(0.0);
        let is_gain_clear = measured_gain > MIN_CLEAR_GAIN + reference.daily_error;
        let expected_loss = f64::from(!is_gain_clear) * (-self.expected_gain).max(0.0);
        let evident_loss = expected_loss.max(self.recent_loss - reference.daily_error);
        let has_loss = evident_loss > YEARLY_REFILL_RATE;
        self.has_gain = !has_loss && (self.expected_gain > YEARLY_REFILL_RATE || measured_gain > 0.0);
        if has_loss || (self.recent_loss > 0.0 && !self.has_gain) {
            self.severity = self.severity.max(MIN_LOSS_SEVERITY).max(EXPECTED_LOSS_SEVERITY * evident_loss);
        }

        let cost = relative_cost / settings.steps_per_hour;
        let charge = cost * loss + expected_loss / settings.steps_per_hour;
        let allowance = f64::from(self.has_gain) * reference.daily_error.min(self.expected_gain);
        self.debt += charge - cost * allowance.clamp(0.0, MAX_ALLOWANCE);
        self.yearly_debt += charge;
        let retention = 1.0 - settings.compute_gain(EXPOSURE_MEMORY_HOURS);
        (self.exposure, self.overflow) = (retention * self.exposure + cost, retention * self.overflow);
    }

    fn update_bias(&mut self, settings: &Settings, error: f64) {
        let change = settings.compute_gain(BIAS_MEMORY_HOURS) * error;
        self.bias = self.bias.map(|bias| bias + change);
        self.unmeasured_bias_increase *= 1.0 - settings.compute_gain(BIAS_MEMORY_HOURS);
        // The bias is taken to have drifted linearly since it was last measured.
        let refund = 0.5 * change * self.exposure;
        let covered = (-refund).clamp(0.0, self.overflow);
        self.yearly_debt -= refund;
        self.recent_loss -= refund / EXPOSURE_MEMORY_HOURS;
        (self.debt, self.overflow) = (self.debt - refund - covered, self.overflow - covered);
        self.exposure *= 1.0 - settings.compute_gain(HOURS_PER_DAY);
    }

    /// Takes the predictions of the previous step's reference and of `reference` for one observation. A new reference
    /// may include a price that the bias has learned, or one that the live reward gets only now. So the bias moves toward
    /// the reference's own, as far as the change of the prediction explains. A later reference can reverse an increase,
    /// which would otherwise accumulate over references that alternate.
    pub fn rebase_bias(&mut self, reference: &CostReference, earlier_prediction: f64, prediction: f64) {
        let Some(bias) = self.bias else { return };
        let explained_change =
            (prediction - earlier_prediction + bias * (earlier_prediction.abs() - prediction.abs())) / prediction.abs();
        let target_bias = match explained_change < 0.0 {
            true => reference.bias.min(bias - self.unmeasured_bias_increase),
            false => reference.bias,
        };
        let change = (target_bias - bias).max(explained_change.min(0.0)).min(explained_change.max(0.0));
        self.unmeasured_bias_increase = (self.unmeasured_bias_increase + change).max(0.0);
        (self.bias, self.lasting_bias) = (Some(bias + change), self.lasting_bias + change);
        let bias_change = explained_change - change;
        if explained_change.abs() > MIN_WARNING_LOSS {
            let (earlier_price_bias, usual_loss) =
                (bias + explained_change, self.daily_loss.min(-self.expected_gain).min(0.0));
            // No price explains a bias of -1, which is a cost of 0.
            self.price_check = (bias_change < 0.0 && earlier_price_bias > -1.0).then_some(PriceCheck {
                earlier_price_bias,
                bias_change,
                usual_loss,
                hours: 0.0,
                loss_hours: 0.0,
            });
        }
    }

    /// Returns true if the step's cost is too far below its prediction to be believed of a suspect reading.
    pub fn is_gain_implausible(&self, reference: &CostReference, residual: Residual) -> bool {
        let bias = self.bias.unwrap_or(reference.bias);
        residual.bias_weight * bias - residual.relative_loss > MAX_SUSPECT_GAIN * residual.bias_weight * (1.0 + bias)
    }

    pub fn record_unmetered_steps(&mut self, settings: &Settings, step_count: usize) {
        self.unmetered_hours += step_count as f64 * settings.steps_per_hour.recip();
    }

    pub fn record_expected_gain(&mut self, settings: &Settings, relative_gain: f64) {
        self.expected_gain += settings.compute_gain(HOURS_PER_DAY) * (relative_gain - self.expected_gain);
    }

    pub fn merge_debts(&mut self, other: &Self) {
        (self.debt, self.yearly_debt) = (self.debt.max(other.debt), self.yearly_debt.max(other.yearly_debt));
        self.is_spent |= other.is_spent;
    }

    pub fn has_clear_saving(&self) -> bool {
        self.yearly_debt < -0.5 * YEARLY_CAPACITY && self.debt < (1.0 - RESUME_FRACTION) * CAPACITY
    }

    pub fn get_growth_factor(&self) -> f64 {
        (1.0 - self.debt / (RESUME_FRACTION * CAPACITY)).min(1.0 - 3.0 * self.severity)
    }

    pub fn check_permission(&self, settings: &Settings) -> Result<(), Fallback> {
        // The site policy's cautious actions are safe without a reward.
        match settings.has_exploration() {
            true if self.unmetered_hours > 1.0 => {
                Err(Fallback::Declined("the reward is unknown, so a trial could not detect a loss".into()))
            }
            true if self.unreliable_hours > 0.0 => Err(Fallback::Baseline(
                "the reward's prediction error is too large to detect a loss; check the equipment".into(),
            )),
            _ => Ok(()),
        }
    }
}
