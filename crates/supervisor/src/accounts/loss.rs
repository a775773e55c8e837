//! The loss against the plant's own controller, in hours of the plant's mean cost.
//!
//! The cost reference only reduces noise. Up to the latest baseline block, advice is charged the [`Smoother`]'s
//! estimate, which later blocks revise. Since that block, it is charged every rise of the cost, until the next block
//! shows the cause. So a suspected loss costs a baseline block, and only a measured one a long pause.

use std::collections::VecDeque;
use std::f64::consts::TAU;

use serde::{Deserialize, Serialize};

use super::debts::{Charge, Debts, FORTNIGHT_CAPACITY, YEARLY_CAPACITY, YEARLY_REFILL_RATE};
use super::lasting_cost::{LastingCostTest, SLOW, TIME_CONSTANT_BLOCKS};
use super::smoother::{self, Sample, Smoother};
use super::{AccountParameters, Reward};
use crate::calibration::Residual;
use crate::regression::add_scaled;
use crate::settings::HOURS_PER_DAY;
use crate::trial::{GROUP_BLOCK_COUNT, OPENING_BLOCK_COUNT};

/// While the fortnight's debt exceeds `RESUME_FRACTION * FORTNIGHT_CAPACITY`, the trust region does not grow, and
/// paused advice does not resume.
const RESUME_FRACTION: f64 = 0.8;
/// A trial pauses for this long after the own controller's cost was far from its level.
const UNRELIABLE_HOURS: f64 = 6.0;
/// The smallest relative loss over an hour that shrinks the trust region.
const MIN_WARNING_LOSS: f64 = 0.05;
/// The smallest relative loss over an hour that returns control to the own controller.
const MIN_ALARM_LOSS: f64 = 0.3;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LossAccount {
    smoother: Smoother,
    /// One for each of the smoother's samples.
    charges: VecDeque<Charge>,
    /// The sums over the steps since the smoother's latest sample, which ended with the step `sampled_step_index`.
    next_sample: Sample,
    next_charge: Charge,
    sampled_step_index: Option<i64>,
    /// The debts before the first of `charges`.
    expired: Debts,
    /// The debts as of the latest baseline block.
    measured: Debts,
    /// The current debts, which include the provisional losses since that block.
    debts: Debts,
    /// Whether `measured` exceeds a budget.
    #[serde(rename = "is_spent")]
    is_exhausted: bool,
    /// Whether `debts` has exceeded a budget since the latest baseline block.
    is_loss_suspected: bool,
    /// Whether a baseline block has measured the level under the current reference. Until then, the level is that of
    /// the log's newest rows.
    has_measured_level: bool,
    /// The Unix microseconds at which the level was last measured.
    #[serde(default)]
    measured_at: Option<i64>,
    /// The own controller's consecutive steps since the plant settled.
    own_step_count: usize,
    /// The advised hours since the level was last measured.
    unmeasured_hours: f64,
    /// How often a baseline block has confirmed that the budget is exhausted.
    pub confirmed_loss_count: usize,
    /// How often a baseline block has followed advice.
    pub settlement_count: usize,
    /// Whether the latest of those blocks showed a higher price instead of a loss.
    pub has_price_risen: bool,
    /// A moving average of the relative gain that the site policies expected.
    expected_gain: f64,
    /// Moving averages of the relative loss.
    hourly_loss: f64,
    daily_loss: f64,
    /// The sum of all steps' provisional losses, with their spikes. Only its change over some hours has a meaning.
    #[serde(default)]
    pub cumulative_loss: f64,
    /// Moving averages of the actual cost's magnitude, the predicted one's, and twice the mean cost, above which
    /// a prediction is more probably wrong than the price low.
    daily_costs: [f64; 3],
    /// A moving average of whether advice acts. It lags as the plant does.
    settled_share: f64,
    /// The same with each of [`TIME_CONSTANT_BLOCKS`].
    #[serde(default)]
    lasting_shares: [f64; 2],
    #[serde(default)]
    lasting_cost_test: LastingCostTest,
    /// The hours for which the reference still counts as too poor to detect a loss.
    unreliable_hours: f64,
}

/// What the loss means for the trust region.
pub(crate) struct LossTrend {
    /// A positive severity shrinks the trust region.
    pub severity: f64,
    /// Whether a gain is expected or measured, and no loss is. Growth needs it.
    pub has_gain: bool,
    pub growth_factor: f64,
    /// The expected relative loss, as far as the measurement's errors could hide it.
    expected_loss: f64,
}

/// The own controller's relative cost as another journal has measured it.
#[derive(Clone, Copy)]
pub(crate) struct LevelMeasurement {
    pub microseconds: i64,
    level: f64,
}

impl LossAccount {
    /// Starts from the debts of a supervisor that kept no journal. Its credit is not carried over.
    pub fn from_debts(fortnight: f64, year: f64, is_exhausted: bool) -> Self {
        let debts = Debts { fortnight, year: year.max(0.0), ..Debts::default() };
        Self { expired: debts, measured: debts, debts, is_exhausted, ..Self::default() }
    }

    fn get_levels(&self, parameters: &AccountParameters) -> [f64; 2] {
        let levels = [smoother::LEVEL, smoother::OFFSET].map(|index| self.smoother.baseline[index]);
        if self.has_measured_level { levels } else { [parameters.reference.bias, 0.0] }
    }

    fn get_level(&self, parameters: &AccountParameters) -> f64 {
        self.get_levels(parameters)[0]
    }

    /// Returns an hour's loss from which the trust region shrinks, and that from which control returns. Each is a
    /// multiple of the reference's hourly error, and at least a fraction of the cost. A higher price scales both.
    fn get_thresholds(&self, parameters: &AccountParameters, min_error: f64) -> [f64; 2] {
        let error = parameters.reference.hourly_error.max(min_error);
        [(4.0, MIN_WARNING_LOSS), (5.0, MIN_ALARM_LOSS)].map(|(factor, min_loss): (f64, f64)| {
            (1.0 + self.get_level(parameters).max(0.0)) * min_loss.max(factor * error)
        })
    }

    fn get_price_factor(&self) -> f64 {
        /// The floor of [`Charge::price_factor`], by which losses are divided.
        const MIN_PRICE_FACTOR: f64 = 0.05;
        let [actual, predicted, limit] = self.daily_costs;
        if actual < predicted.min(limit) { (actual / predicted.min(limit)).max(MIN_PRICE_FACTOR) } else { 1.0 }
    }

    /// Accounts for the step `step_index`, whose residual must be finite. Returns whether it is a sudden loss under
    /// advice.
    pub fn add_step(&mut self, parameters: &AccountParameters, step_index: i64, reward: &Reward) -> bool {
        /// The fraction of a baseline block's settled steps that must have a reward to measure the level.
        const MIN_BASELINE_FRACTION: f64 = 0.8;
        /// The smoother gets this many samples for each block, but at most one for each hour.
        const SAMPLES_PER_BLOCK: f64 = 5.0;
        let &Reward { residual, interval_step_count, is_charged, .. } = reward;
        let (hours, [_, alarm_loss]) =
            (parameters.get_step_hours(), self.get_thresholds(parameters, self.smoother.get_reading_deviation()));
        let step = self.describe_step(parameters, step_index, reward);
        let mut baseline = smoother::Vector::default();
        baseline[smoother::DAILY..].copy_from_slice(&self.smoother.baseline[smoother::DAILY..]);
        baseline[smoother::LEVEL..smoother::ERROR].copy_from_slice(&self.get_levels(parameters));
        // Until its sample ends, a step that may be a wrong reading counts only as far as it returns control.
        let reading_hours = hours * interval_step_count.max(parameters.reference.window_step_count) as f64;
        let (cost, limit) = (residual.relative_cost * hours, 2.0 * alarm_loss / reading_hours.min(1.0));
        let step_loss = step.residual
            - step.predict_baseline(&baseline)
            - self.smoother.lasting_cost.get_charged_fraction() * step.exposures[SLOW];
        let loss = (step_loss / cost).clamp(-limit, limit);
        self.cumulative_loss += step_loss / self.get_price_factor();
        self.hourly_loss += hours * (loss - self.hourly_loss);
        self.daily_loss += parameters.compute_gain(HOURS_PER_DAY) * (loss - self.daily_loss);
        self.unreliable_hours = match !is_charged && self.hourly_loss.abs() > self.get_thresholds(parameters, 0.0)[1] {
            true => UNRELIABLE_HOURS,
            false => (self.unreliable_hours - hours).max(0.0),
        };
        let is_alarm = is_charged && self.hourly_loss > alarm_loss;

        let predicted_cost = residual.relative_prediction * cost;
        for (mean, value) in
            self.daily_costs.iter_mut().zip([predicted_cost + step.residual, predicted_cost, 2.0 * hours])
        {
            *mean += parameters.compute_gain(HOURS_PER_DAY) * (value.abs() - *mean);
        }
        let charge = self.create_charge(parameters, cost, is_charged);
        self.debts.add_charge(&charge, cost * loss);
        self.unmeasured_hours += charge.advised_hours;
        self.own_step_count = if is_charged { 0 } else { self.own_step_count + 1 };
        let (sample, sum) = (&mut self.next_sample, &mut self.next_charge);
        add_scaled(&mut sample.loadings, &step.loadings, 1.0);
        add_scaled(&mut sample.exposures, &step.exposures, 1.0);
        sample.has_baseline &= reward.later_step_count + 1 < interval_step_count;
        sample.has_baseline |=
            self.own_step_count as f64 >= MIN_BASELINE_FRACTION * parameters.settling_step_count as f64;
        (sum.hours, sum.advised_hours) = (sum.hours + hours, sum.advised_hours + charge.advised_hours);
        (sum.cost, sum.residual) = (sum.cost + cost, sum.residual + step.residual);
        sum.max_reading_loss = sum.max_reading_loss.max(step_loss * reading_hours / hours);
        sum.expected_loss += charge.expected_loss;
        sum.noise_allowance += charge.noise_allowance;
        // A sample ends with an update of the meter.
        let sample_hours = (parameters.get_block_hours() / SAMPLES_PER_BLOCK).max(1.0);
        let is_due = sum.hours > sample_hours - hours / 2.0 || sample.has_baseline && self.unmeasured_hours > 0.0;
        if is_due && reward.later_step_count == 0 {
            self.complete_sample(parameters, step_index);
        }
        // `recent_loss` starts at 0, and includes a charged lasting cost, so it can understate the immediate gain.
        let gain = -self.measured.recent_loss.min(self.smoother.baseline[smoother::EFFECT]);
        self.lasting_cost_test.advance_time(hours / parameters.get_block_hours(), self.smoother.lasting_cost, gain);
        self.is_loss_suspected |= is_charged && self.debts.exceeds_capacity(1.0);
        is_alarm
    }

    fn describe_step(&mut self, parameters: &AccountParameters, step_index: i64, reward: &Reward) -> Sample {
        /// The settling time as a multiple of the plant's time constant.
        const SETTLING_FACTOR: f64 = 3.0;
        let Residual { relative_loss, relative_cost, relative_prediction } = reward.residual;
        let (cost, share) = (relative_cost * parameters.get_step_hours(), f64::from(reward.was_advised));
        self.settled_share += SETTLING_FACTOR / parameters.settling_step_count as f64 * (share - self.settled_share);
        for (mean, block_count) in self.lasting_shares.iter_mut().zip(TIME_CONSTANT_BLOCKS) {
            *mean += parameters.compute_gain(block_count * parameters.get_block_hours()) * (share - *mean);
        }
        let mut loadings = smoother::Vector::default();
        loadings[smoother::EFFECT] = share;
        loadings[smoother::SWITCH] = f64::from(reward.is_charged) * (share - self.settled_share);
        loadings[smoother::SWITCH_NOISE] = loadings[smoother::SWITCH].abs();
        loadings[smoother::ADVICE_ERROR] = reward.is_charged.into();
        let weight = relative_prediction.abs();
        (loadings[smoother::LEVEL], loadings[smoother::OFFSET]) = (weight, 1.0 - weight);
        (loadings[smoother::ERROR], loadings[smoother::NOISE]) = (1.0, 1.0);
        let angle = TAU * (step_index as f64 * parameters.step_microseconds as f64 / 86_400e6).fract();
        let pattern = [relative_cost.recip() - 1.0, angle.cos(), angle.sin()].map(|value| share * value);
        loadings[smoother::EFFECT_PATTERN..smoother::LEVEL].copy_from_slice(&pattern);
        // The harmonics of a tariff's steps fall with their order.
        for (pair, order) in loadings[smoother::DAILY..].chunks_mut(2).zip((1..).map(f64::from)) {
            pair.copy_from_slice(&<[f64; 2]>::from((order * angle).sin_cos()).map(|value| weight * value / order));
        }
        Sample {
            residual: cost * relative_loss,
            loadings: loadings.map(|loading| cost * loading),
            exposures: self.lasting_shares.map(|share| cost * share),
            ..Sample::default()
        }
    }

    /// An expected loss is charged beside the measured one, which noise may hide.
    fn create_charge(&self, parameters: &AccountParameters, cost: f64, is_charged: bool) -> Charge {
        /// The largest relative loss that counts as noise while the site policy expects a gain.
        const MAX_NOISE_ALLOWANCE: f64 = 0.03;
        let (hours, trend) = (parameters.get_step_hours(), self.assess_trend(parameters));
        let allowance =
            f64::from(is_charged && trend.has_gain) * parameters.reference.daily_error.min(self.expected_gain);
        let advised_hours = f64::from(is_charged) * hours;
        Charge {
            hours,
            advised_hours,
            cost,
            price_factor: self.get_price_factor(),
            expected_loss: trend.expected_loss * advised_hours,
            noise_allowance: cost * allowance.clamp(0.0, MAX_NOISE_ALLOWANCE),
            ..Charge::default()
        }
    }

    /// Hands the latest steps to the smoother, and charges all of its samples again.
    fn complete_sample(&mut self, parameters: &AccountParameters, step_index: i64) {
        let mut sample = std::mem::take(&mut self.next_sample);
        let charge = Charge { price_factor: self.get_price_factor(), ..std::mem::take(&mut self.next_charge) };
        let elapsed_hours = self.sampled_step_index.replace(step_index).map(|index| step_index - index);
        let elapsed_hours =
            elapsed_hours.map_or(f64::MAX, |step_count| step_count as f64 * parameters.get_step_hours());
        sample.elapsed_hours = elapsed_hours.max(charge.hours).min(smoother::MAX_GAP_HOURS);
        let previous = self.smoother.samples.back();
        let sign = previous.map_or(1.0, |previous| -previous.loadings[smoother::READING]);
        (sample.loadings[smoother::READING], sample.loadings[smoother::READING + 1]) = (sign, -sign);
        sample.loadings[smoother::NOISE] /= charge.hours.sqrt();
        if previous.is_none() {
            sample.conversion = Some([parameters.reference.bias, 0.0]);
        }
        let (has_baseline, earlier_level) = (sample.has_baseline, self.get_level(parameters));
        self.smoother.samples.push_back(sample);
        self.charges.push_back(charge);
        self.clip_spikes(parameters);

        let estimates = self.smoother.estimate_losses(&parameters.reference, charge.price_factor);
        let measured_count =
            self.smoother.samples.iter().rposition(|sample| sample.has_baseline).map_or(0, |index| index + 1);
        let (mut first_debts, samples, spike_share) =
            (self.expired, self.smoother.samples.iter(), self.compute_spike_share());
        (self.measured, self.debts) = (self.expired, self.expired);
        for (index, ((sample, charge), estimate)) in samples.zip(&self.charges).zip(estimates).enumerate() {
            let loss = if index < measured_count { estimate.posterior } else { estimate.provisional };
            self.debts.add_charge(charge, loss + spike_share * charge.get_spike(sample));
            first_debts = if index == 0 { self.debts } else { first_debts };
            self.measured = if index < measured_count { self.debts } else { self.measured };
        }
        if self.smoother.remove_expired_sample() {
            self.expired = first_debts;
            self.charges.pop_front();
        }
        if has_baseline {
            self.measured_at = Some(step_index * parameters.step_microseconds);
            self.settle_budgets(parameters, earlier_level);
        }
    }

    /// Hides from the smoother how far each of the two latest samples lies outside its neighbors, unless that is noise.
    fn clip_spikes(&mut self, parameters: &AccountParameters) {
        let [_, alarm_loss] = self.get_thresholds(parameters, 0.0);
        let margin = (self.get_price_factor() * alarm_loss).max(4.0 * self.smoother.get_hourly_deviation());
        let samples = &mut self.smoother.samples;
        for index in samples.len().saturating_sub(2)..samples.len() {
            let earlier = index.checked_sub(1).map(|index| samples[index].residual / self.charges[index].cost);
            let earlier = earlier.unwrap_or(parameters.reference.bias);
            let later = self.charges.get(index + 1).map_or(earlier, |charge| charge.residual / charge.cost);
            let Charge { residual, cost, hours, .. } = self.charges[index];
            let clipped = residual.clamp(cost * earlier.min(later), cost * earlier.max(later));
            let is_spike = (residual - clipped).abs() > cost * margin / hours.min(1.0);
            samples[index].residual = if is_spike { clipped } else { residual };
        }
    }

    /// Returns the fraction of the spikes under advice that those of the own controller do not explain.
    fn compute_spike_share(&self) -> f64 {
        /// The multiple of the own controller's rate of spikes that counts as explained, since its few hours give only
        /// a rough rate.
        const RATE_FACTOR: f64 = 2.0;
        let mut sums = [[0.0, f64::MIN_POSITIVE]; 2];
        for (sample, charge) in self.smoother.samples.iter().zip(&self.charges) {
            add_scaled(
                &mut sums[usize::from(charge.advised_hours > 0.0)],
                &[charge.get_spike(sample), charge.hours],
                1.0,
            );
        }
        let [own_rate, advised_rate] = sums.map(|[spike, hours]| spike / hours);
        if advised_rate > RATE_FACTOR * own_rate { 1.0 - RATE_FACTOR * own_rate / advised_rate } else { 0.0 }
    }

    /// Follows a sample that has measured the level.
    fn settle_budgets(&mut self, parameters: &AccountParameters, earlier_level: f64) {
        let was_exhausted = self.is_exhausted;
        self.is_exhausted = self.measured.exceeds_capacity(if self.is_exhausted() { RESUME_FRACTION } else { 1.0 });
        self.confirmed_loss_count += usize::from(self.is_exhausted && !was_exhausted);
        (self.is_loss_suspected, self.has_measured_level) = (false, true);
        let change = self.get_level(parameters) - earlier_level;
        self.hourly_loss -= change;
        if std::mem::take(&mut self.unmeasured_hours) > 0.0 {
            self.settlement_count += 1;
            self.has_price_risen = change > MIN_WARNING_LOSS && self.measured.recent_loss < 0.25 * change;
            self.daily_loss = self.measured.recent_loss;
        }
    }

    /// Converts the level to another reference, under which a level `b` is `offset + scale * b`. Without a
    /// `conversion`, it must be measured again.
    pub fn convert_level(&mut self, parameters: &AccountParameters, step_index: i64, conversion: Option<[f64; 2]>) {
        if self.next_charge.hours > 0.0 {
            self.complete_sample(parameters, step_index - 1);
        }
        self.has_measured_level &= conversion.is_some();
        let [offset, scale] =
            conversion.filter(|_| self.has_measured_level).unwrap_or([parameters.reference.bias, 0.0]);
        let [earlier_offset, earlier_scale] = self.next_sample.conversion.unwrap_or([0.0, 1.0]);
        self.next_sample.conversion = Some([offset + scale * earlier_offset, scale * earlier_scale]);
        self.smoother.baseline[smoother::LEVEL..smoother::ERROR].iter_mut().for_each(|level| *level *= scale);
        self.smoother.baseline[smoother::LEVEL] += offset;
    }

    pub fn add_expected_gain(&mut self, parameters: &AccountParameters, relative_gain: f64) {
        self.expected_gain += parameters.compute_gain(HOURS_PER_DAY) * (relative_gain - self.expected_gain);
    }

    pub fn assess_trend(&self, parameters: &AccountParameters) -> LossTrend {
        /// A measured relative gain overrides an expected loss if it exceeds the reference's daily error by this
        /// amount.
        const MIN_CLEAR_GAIN: f64 = 0.02;
        /// The severity for each unit of a lasting relative loss.
        const LOSS_SEVERITY: f64 = 3.0;
        /// The severity of any lasting loss, however small.
        const MIN_LOSS_SEVERITY: f64 = 0.03;
        // A change of the price looks like a loss or a gain until the next baseline block, so both must agree.
        let [settled_loss, latest_loss] = [self.measured, self.debts].map(|debts| debts.recent_loss);
        let (measured_loss, measured_gain) = (settled_loss.min(latest_loss), -settled_loss.max(latest_loss));
        let is_gain_clear = measured_gain > MIN_CLEAR_GAIN + parameters.reference.daily_error;
        let expected_loss = f64::from(!is_gain_clear) * (-self.expected_gain).max(0.0);
        let evident_loss = expected_loss.max(measured_loss - parameters.reference.daily_error);
        let has_loss = evident_loss > YEARLY_REFILL_RATE;
        let has_gain = !has_loss && (self.expected_gain > YEARLY_REFILL_RATE || measured_gain > 0.0);
        // Against the day's level, since a saving would hide the first signs of unmet demand.
        let [warning_loss, _] = self.get_thresholds(parameters, 0.0);
        let mut severity = (self.hourly_loss - self.daily_loss - warning_loss) / (2.0 * warning_loss);
        if has_loss || (measured_loss > 0.0 && !has_gain) {
            severity = severity.max(MIN_LOSS_SEVERITY).max(LOSS_SEVERITY * evident_loss);
        }
        let growth_factor =
            (1.0 - self.debts.fortnight / (RESUME_FRACTION * FORTNIGHT_CAPACITY)).min(1.0 - 3.0 * severity);
        // The trust region tolerates a loss at the refill rate, so charging that too would exhaust the budget
        // permanently.
        let expected_loss =
            (expected_loss.min(parameters.reference.daily_error - measured_gain) - YEARLY_REFILL_RATE).max(0.0);
        LossTrend { severity, has_gain, growth_factor, expected_loss }
    }

    pub fn has_clear_saving(&self) -> bool {
        self.measured.year < -0.5 * YEARLY_CAPACITY
            && self.debts.fortnight < (1.0 - RESUME_FRACTION) * FORTNIGHT_CAPACITY
    }

    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted || self.is_loss_suspected
    }

    /// Exploration also needs the own controller's recent cost to be near its level.
    pub fn is_reference_unreliable(&self, has_exploration: bool) -> bool {
        /// The largest usable standard deviation of the reference's errors, as a fraction of the cost. Beyond it, a
        /// loss of 25% takes months to show.
        const MAX_ERROR: f64 = 1.0;
        has_exploration && self.unreliable_hours > 0.0 || self.smoother.get_error_deviation() > MAX_ERROR
    }

    /// Returns whether advice has lasted longer than any schedule allows, because no baseline block could be measured.
    /// The log's level lasts only for the opening blocks, since the plant may have changed. A suspected lasting cost
    /// also needs the own controller.
    pub fn is_baseline_overdue(&self, parameters: &AccountParameters) -> bool {
        let block_count = if self.has_measured_level { 4 * GROUP_BLOCK_COUNT - 1 } else { OPENING_BLOCK_COUNT };
        self.unmeasured_hours > block_count as f64 * parameters.get_block_hours()
            || self.lasting_cost_test.needs_baseline()
    }

    pub fn get_level_measurement(&self, parameters: &AccountParameters) -> Option<LevelMeasurement> {
        Some(LevelMeasurement { microseconds: self.measured_at?, level: self.get_level(parameters) })
    }

    /// Returns whether `other` is later than this account's measurement, and shows another price.
    pub fn is_level_outdated(&self, parameters: &AccountParameters, other: LevelMeasurement) -> bool {
        self.measured_at < Some(other.microseconds)
            && (other.level - self.get_level(parameters)).abs() > MIN_WARNING_LOSS
    }

    /// Returns the fraction of the cost that continuous advice probably adds over days.
    pub fn get_lasting_cost(&self) -> Option<f64> {
        self.smoother.lasting_cost.get_probable_fraction()
    }

    pub fn has_samples(&self) -> bool {
        !self.charges.is_empty()
    }

    /// Makes the debts final, so that an idle series takes little space.
    pub fn discard_samples(&mut self) {
        let Self { debts, is_exhausted, is_loss_suspected, confirmed_loss_count, .. } = *self;
        let (expired, measured) = (debts, debts);
        *self =
            Self { expired, measured, debts, is_exhausted, is_loss_suspected, confirmed_loss_count, ..Self::default() };
    }

    /// Takes the larger of each debt.
    pub fn merge_debts(&mut self, other: &Self) {
        let Debts { fortnight, year, .. } = other.debts;
        if fortnight > self.debts.fortnight || year > self.debts.year {
            (self.debts.fortnight, self.debts.year) = (self.debts.fortnight.max(fortnight), self.debts.year.max(year));
            let earlier = self.next_charge.inherited_debts.unwrap_or([fortnight, year]);
            self.next_charge.inherited_debts = Some([earlier[0].max(fortnight), earlier[1].max(year)]);
        }
        self.is_exhausted |= other.is_exhausted;
        self.is_loss_suspected |= other.is_loss_suspected;
    }
}
