//! The budgets of one control loop. The accounts change only through [`Event`]s, and read nothing else, so they are a
//! pure function of the journal.

mod allowances;
mod debts;
mod gaps;
mod lasting_cost;
mod loss;
mod parameters;
mod smoother;

pub(crate) use allowances::Allowance;
use allowances::Allowances;
pub(crate) use debts::{FORTNIGHT_CAPACITY, MAX_FORTNIGHT_DEBT};
use gaps::GapAccount;
pub(crate) use loss::{LevelMeasurement, LossAccount};
pub(crate) use parameters::AccountParameters;
use serde::{Deserialize, Serialize};

use crate::calibration::Residual;
use crate::decision::Fallback;
use crate::ranges::RangeSet;
use crate::settings::HOURS_PER_DAY;
use crate::trial::TrialState;

/// The plant's own controller keeps control for this many steps after a violated constraint or a sudden loss.
pub const FALLBACK_STEP_COUNT: usize = 12;
const SUDDEN_LOSS_CAUSE: &str = "the reward fell far below its prediction";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Event {
    /// The parameters of all series' accounts change.
    #[serde(rename = "terms")]
    Parameters(Box<AccountParameters>),
    /// Blocks that have begun. The journal keeps a copy of the trial's record, from which a lost one is completed.
    Blocks(Box<TrialState>),
    /// The clock was set back, so step indices may repeat.
    Epoch,
    /// The record's step begins.
    Step,
    /// The plant is not running or, unless `is_confirmed`, a sensor's fault may hide that it is.
    Stopped {
        is_confirmed: bool,
    },
    /// A row of the record's step violates a constraint, or cannot evaluate it.
    Violation {
        allowance: Allowance,
        cause: String,
        fallback_step_count: usize,
    },
    Reward(Reward),
    /// The reward of an earlier step will stay unknown.
    UnknownReward {
        was_advised: bool,
    },
    /// Another cost reference applies from now on. See [`LossAccount::convert_level`].
    Reference {
        id: u64,
        conversion: Option<[f64; 2]>,
    },
    /// The step gets setpoints.
    Advice(Advice),
    /// The step's setpoints have certainly not reached the plant.
    Revocation,
}

/// The outcome of an earlier step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reward {
    /// The mean over the steps that one update of the meter settles, and how many of them follow this one.
    pub residual: Residual,
    pub interval_step_count: usize,
    pub later_step_count: usize,
    /// Whether advice may have affected the step, and whether it got advice itself.
    pub is_charged: bool,
    pub was_advised: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Advice {
    /// The Unix time of the step's first advised row.
    pub microseconds: i64,
    /// The step's latest setpoints, in the plant's units.
    pub setpoints: Vec<Option<f64>>,
    /// For each action with an implicit ramp, the origin of that ramp in the step's first advice.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ramp_origins: Vec<Option<[f32; 2]>>,
    /// The gain that the site policy expects, as a fraction of the mean cost.
    pub expected_gain: f32,
}

/// How a row's step relates to the recorded ones.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum StepOrder {
    New,
    Current,
    /// A later step has begun.
    Superseded,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Accounts {
    pub step_index: Option<i64>,
    recorded_steps: RangeSet,
    /// The latest steps with an unreadable constraint, and those with a violated one.
    violated_steps: [RangeSet; 2],
    /// The advice of the current step.
    pub advice: Option<Advice>,
    /// 1 if the previous step got advice. It is `None` before the first advice.
    steps_since_advice: Option<usize>,
    /// The steps whose advice was revoked since the last advised step.
    #[serde(default)]
    pub revoked_step_count: usize,
    /// Whether a stop has been charged to the latest advised step.
    has_stopped: bool,
    /// The steps, from the current one, in which the own controller must act, and the cause.
    fallback_step_count: usize,
    fallback_cause: String,
    /// The fallbacks that began while advice affected the plant.
    pub fallback_count: usize,
    pub allowances: Allowances,
    #[serde(default)]
    gaps: GapAccount,
    pub loss: LossAccount,
    /// Identifies the cost reference to which the levels in `loss` refer.
    pub reference_id: u64,
    /// The recent hours without a reward. It returns to 0 within an hour of rewards.
    unmetered_hours: f64,
    /// The steps without a row before the current one that belong to the feed's period, rather than to an outage. The
    /// previous row's advice was in force in them.
    #[serde(default)]
    held_step_count: usize,
    /// The most steps without a row before any recent row. It halves with each row.
    #[serde(default)]
    recent_gap_step_count: usize,
    /// Whether the latest gap closely followed another. Two gaps may be two outages, so a period needs a third.
    #[serde(default)]
    has_repeated_gap: bool,
    /// Whether no other name has taken over this usage since the latest step.
    #[serde(default)]
    pub needs_successor: bool,
}

impl Accounts {
    /// Continues a supervisor that kept no journal.
    pub fn from_balances(loss: LossAccount, violation_hours: f64, fallback: Option<String>, was_advised: bool) -> Self {
        let mut accounts = Self { loss, steps_since_advice: was_advised.then_some(0), ..Self::default() };
        accounts.allowances.charge_amount(Allowance::Violation, violation_hours);
        if let Some(cause) = fallback {
            accounts.start_fallback(cause, FALLBACK_STEP_COUNT, false);
        }
        accounts
    }

    /// Any step that is unrecorded and more than a block old counts as new, unless `is_monotonic`. A feed's own clock
    /// can then be corrected after a wrong timestamp.
    pub fn classify_step(&self, parameters: &AccountParameters, step_index: i64, is_monotonic: bool) -> StepOrder {
        let Some(age) = self.step_index.map(|latest| latest - step_index) else { return StepOrder::New };
        let is_late = age > 0 && (is_monotonic || age <= 2 * parameters.settling_step_count as i64);
        match age {
            0 => StepOrder::Current,
            _ if is_late || self.recorded_steps.contains_value(step_index) => StepOrder::Superseded,
            _ => StepOrder::New,
        }
    }

    /// Returns whether a violation in this step would be news that can still start a fallback.
    pub fn accepts_violation(&self, allowance: Allowance, step_index: i64) -> bool {
        let is_recent =
            self.step_index.is_some_and(|latest| (0..FALLBACK_STEP_COUNT as i64).contains(&(latest - step_index)));
        is_recent && !self.violated_steps[usize::from(allowance == Allowance::Violation)].contains_value(step_index)
    }

    /// Returns whether a constraint was violated or unreadable within the length of a fallback.
    pub fn has_recent_violation(&self) -> bool {
        let mut steps = self.step_index.into_iter().flat_map(|latest| latest - FALLBACK_STEP_COUNT as i64..=latest);
        steps.any(|index| self.violated_steps.iter().any(|steps| steps.contains_value(index)))
    }

    /// Returns the number of steps for which the current step's first row stands.
    pub fn count_covered_steps(&self) -> usize {
        1 + self.held_step_count
    }

    /// Returns whether a stop would be charged now. Each advised step is charged at most one.
    pub fn accepts_stop(&self) -> bool {
        self.has_advice_within(1) && !self.has_stopped
    }

    /// Returns whether the current step or one of the `step_count` before it got advice.
    pub fn has_advice_within(&self, step_count: usize) -> bool {
        self.advice.is_some() || self.steps_since_advice.is_some_and(|count| count <= step_count)
    }

    /// Returns whether advice may have affected the step that the current one's first row reports.
    pub fn is_exposed(&self, parameters: &AccountParameters) -> bool {
        self.has_advice_within(parameters.settling_step_count)
    }

    pub fn apply_event(&mut self, parameters: &AccountParameters, step_index: i64, event: &Event) {
        let step_hours = parameters.get_step_hours();
        let row_hours = self.count_covered_steps() as f64 * step_hours;
        match event {
            Event::Parameters(new_parameters) => self.change_parameters(parameters, new_parameters),
            Event::Blocks(_) => {}
            Event::Epoch => self.reset_clock(),
            Event::Step => self.begin_step(parameters, step_index),
            Event::Stopped { .. } if !self.has_advice_within(1) => {}
            Event::Stopped { is_confirmed: true } => {
                self.allowances.charge_amount(Allowance::Stop, self.accepts_stop().into());
                self.has_stopped = true;
            }
            Event::Stopped { is_confirmed: false } => {
                self.allowances.charge_amount(Allowance::UnreadableConstraint, row_hours)
            }
            Event::Violation { allowance, cause, fallback_step_count } => {
                let steps = &mut self.violated_steps[usize::from(*allowance == Allowance::Violation)];
                steps.insert_range(step_index..step_index + 1);
                steps.retain_within(
                    step_index - 2 * FALLBACK_STEP_COUNT as i64..step_index + 2 * FALLBACK_STEP_COUNT as i64,
                );
                // A reading that stays unknown for longer than the fallback is a failure of the sensor.
                let is_measured = *allowance == Allowance::Violation;
                if self.has_advice_within(if is_measured {
                    parameters.settling_step_count
                } else {
                    FALLBACK_STEP_COUNT
                }) {
                    self.allowances.charge_amount(*allowance, row_hours);
                }
                self.start_fallback(cause.clone(), *fallback_step_count, self.is_exposed(parameters));
            }
            // Release 0.4.0 has recorded such rewards.
            &Event::Reward(Reward { residual, was_advised, .. })
                if !residual.is_possible(parameters.steps_per_hour) =>
            {
                self.apply_event(parameters, step_index, &Event::UnknownReward { was_advised })
            }
            Event::Reward(reward) => {
                self.unmetered_hours = (self.unmetered_hours.min(1.0) - step_hours).max(0.0);
                self.allowances.refill_step(parameters, Allowance::UnknownReward);
                self.gaps.add_step(parameters, true, reward.was_advised, !reward.is_charged);
                if self.loss.add_step(parameters, step_index - 1 - reward.later_step_count as i64, reward) {
                    self.start_fallback(SUDDEN_LOSS_CAUSE.into(), FALLBACK_STEP_COUNT, true);
                }
            }
            &Event::UnknownReward { was_advised } => {
                self.unmetered_hours += step_hours;
                self.allowances.charge_amount(Allowance::UnknownReward, f64::from(was_advised) * step_hours);
                self.gaps.add_step(parameters, false, was_advised, !was_advised && !self.is_exposed(parameters));
            }
            &Event::Reference { id, conversion } => {
                self.reference_id = id;
                self.loss.convert_level(parameters, step_index, conversion);
            }
            Event::Advice(advice) => self.has_stopped &= self.advice.replace(advice.clone()).is_some(),
            Event::Revocation => self.revoked_step_count += usize::from(self.advice.take().is_some()),
        }
    }

    fn change_parameters(&mut self, earlier: &AccountParameters, parameters: &AccountParameters) {
        if earlier.step_microseconds != parameters.step_microseconds {
            self.reset_clock();
        }
        if parameters.has_newer_equipment(earlier) {
            (self.allowances, self.gaps, self.loss) = Default::default();
        }
    }

    pub fn reset_clock(&mut self) {
        (self.step_index, self.recorded_steps, self.violated_steps) = Default::default();
    }

    /// Only recorded steps and the regular gaps of a sparse feed count, so neither an outage nor a step of the clock
    /// shortens a fallback or refills anything.
    fn begin_step(&mut self, parameters: &AccountParameters, step_index: i64) {
        /// The number of gaps that `recorded_steps` keeps. Older gaps count as recorded.
        const MAX_GAP_COUNT: usize = 256;
        let max_gap = (HOURS_PER_DAY * parameters.steps_per_hour) as i64;
        let gap = self.step_index.replace(step_index).map_or(0, |latest| (step_index - latest - 1).clamp(0, max_gap));
        // The factor admits an irregular period.
        let repeated_step_count = (gap as usize).min(2 * self.recent_gap_step_count);
        self.held_step_count = if self.has_repeated_gap { repeated_step_count } else { 0 };
        if gap > 0 {
            self.has_repeated_gap = repeated_step_count > 0;
        }
        self.recent_gap_step_count = (gap as usize).max(self.recent_gap_step_count / 2);
        let step_count = self.count_covered_steps();
        self.recorded_steps.insert_range(step_index..step_index + 1);
        self.recorded_steps.limit_range_count(MAX_GAP_COUNT);
        self.steps_since_advice = self.steps_since_advice.map(|count| count + step_count);
        if let Some(advice) = self.advice.take() {
            (self.steps_since_advice, self.revoked_step_count) = (Some(1), 0);
            (0..step_count).for_each(|_| self.loss.add_expected_gain(parameters, advice.expected_gain.into()));
        }
        self.fallback_step_count = self.fallback_step_count.saturating_sub(step_count);
        for allowance in [Allowance::Violation, Allowance::UnreadableConstraint, Allowance::Stop] {
            (0..step_count).for_each(|_| self.allowances.refill_step(parameters, allowance));
        }
    }

    fn start_fallback(&mut self, cause: String, step_count: usize, is_exposed: bool) {
        self.fallback_count += usize::from(is_exposed && self.fallback_step_count == 0);
        (self.fallback_step_count, self.fallback_cause) = (self.fallback_step_count.max(step_count), cause);
    }

    /// Describes an exhausted budget.
    pub fn get_pause_reason(&self, parameters: &AccountParameters) -> Option<&'static str> {
        let reason = self.allowances.get_pause_reason(parameters).or(self.gaps.get_pause_reason(parameters));
        reason.or(self.loss.is_exhausted().then_some("the loss budget is spent"))
    }

    pub fn has_loss_fallback(&self) -> bool {
        self.fallback_step_count > 0 && self.fallback_cause == SUDDEN_LOSS_CAUSE
    }

    pub fn check_fallback(&self) -> Result<(), Fallback> {
        match self.fallback_step_count {
            0 => Ok(()),
            _ => Err(Fallback::Baseline(format!("fallback: {}", self.fallback_cause))),
        }
    }

    /// Returns an error unless every account has a balance. Exploration also needs a current measurement of its loss.
    pub fn check_balances(&self, parameters: &AccountParameters, has_exploration: bool) -> Result<(), Fallback> {
        if has_exploration && self.unmetered_hours > 1.0 {
            return Err(Fallback::Declined("the reward is unknown, so a trial could not detect a loss".into()));
        }
        let unreliable_reason = self.loss.is_reference_unreliable(has_exploration)
            .then_some("the reward's prediction error is too large to detect a loss; check the equipment, or log what moves the cost");
        let reason = unreliable_reason.or(self.get_pause_reason(parameters));
        reason.map_or(Ok(()), |reason| Err(Fallback::Baseline(reason.into())))
    }

    /// Takes the larger usage and the longer fallback from `other`.
    pub fn merge_usage(&mut self, other: &Self) {
        self.allowances.merge_usage(&other.allowances);
        self.gaps.merge_usage(&other.gaps);
        self.loss.merge_debts(&other.loss);
        if other.fallback_step_count > self.fallback_step_count {
            self.start_fallback(other.fallback_cause.clone(), other.fallback_step_count, false);
        }
    }

    /// Continues `earlier`, which may be the same loop under another name.
    pub fn continue_series(&mut self, earlier: &Self) {
        let is_new = self.step_index.is_none() && self.steps_since_advice.is_none();
        if is_new || !self.loss.has_samples() && earlier.loss.has_samples() {
            let inherited = std::mem::replace(&mut self.loss, earlier.loss.clone());
            self.loss.merge_debts(&inherited);
            self.reference_id = earlier.reference_id;
        }
        if is_new {
            self.steps_since_advice = earlier.advice.as_ref().map(|_| 0).or(earlier.steps_since_advice);
        }
        self.merge_usage(earlier);
    }

    pub fn count_steps(&self) -> i64 {
        self.recorded_steps.count_values()
    }

    /// Combines two journals' accounts of one series. One that has recorded all steps of the other continues it.
    pub fn merge_from(&mut self, mut other: Self) {
        if other.count_steps() > self.count_steps() {
            std::mem::swap(self, &mut other);
        }
        if self.count_steps() == other.count_steps() || !self.recorded_steps.contains_set(&other.recorded_steps) {
            self.merge_usage(&other);
            self.recorded_steps.insert_set(&other.recorded_steps);
        }
    }
}
