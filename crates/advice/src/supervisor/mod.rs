//! Decides whether and how far a proposal may act at one control loop. It assumes that the proposal is hostile, and
//! does no I/O.
//!
//! The plant gets `own controller + offset`. Three invariants hold for every proposal:
//!
//! 1. The offset, dither included, lies within the [`TrustRegion`]. That grows additively while the offset does no
//!    harm, and shrinks multiplicatively on a loss or near a constraint.
//! 2. Nothing acts while the [`LossBudget`] or the [`Margin`]s' violation budget is spent.
//! 3. Nothing acts on a stuck sensor, or within [`FALLBACK_STEP_COUNT`] steps of a violation or a sudden loss.

mod exposure;
mod grants;
mod loss;
mod margin;
mod metering;
mod offsets;
mod region;
mod unreadable;

use std::ops::Range;

use exposure::Exposure;
pub(crate) use grants::{Bound, Grant, Request};
use loss::{LossBudget, LossEvent};
use margin::Margin;
use metering::{Measurement, PendingSteps};
use offsets::OffsetTracker;
use pessimist_task::Row;
use region::TrustRegion;
use serde::{Deserialize, Serialize};

use crate::calibration::{Calibration, ConstraintProfile, CostReference, IntervalState, Residual};
use crate::decision::Fallback;
use crate::sensors::SensorMonitor;
use crate::settings::Settings;

/// The plant's own controller keeps control for this many steps after a violated constraint or a sudden loss.
pub const FALLBACK_STEP_COUNT: usize = 12;
/// Violations are fully charged to offsets from this size on, in units.
const RESPONSIBLE_OFFSET: f64 = 0.33;
/// This bounds the pause after a spent violation budget.
const MAX_SPENT_FRACTION: f64 = 1.03;
/// A loss is less probably due to an action that a barrier controls.
const GUARDED_LOSS_WEIGHT: f64 = 0.3;
/// A fallback shrinks the trust region of the actions with at least this severity.
const MIN_HARM_SEVERITY: f64 = 0.25;

#[derive(Clone, Serialize, Deserialize)]
struct PreviousStep {
    microseconds: i64,
    /// An unknown value is the latest known one, or 0.
    observation: Vec<f32>,
    /// The reward that the cost reference of that time predicted for `observation`.
    #[serde(default)]
    predicted_reward: Option<f64>,
    baseline: Vec<f32>,
    /// The setpoints that were in force before the decision.
    earlier_action: Vec<Option<f32>>,
    /// The advised action, or `None` if the plant's own controller acted.
    action: Option<Vec<f32>>,
    /// The offsets, dither included, that were granted for `action`, before the limits and ramps.
    #[serde(default)]
    granted_offsets: Vec<f64>,
    /// The gain that the last night expects of `action`, in reward units.
    expected_gain: f64,
    /// The dither of this step and the one before. It is `None` without advice.
    dither: Option<Vec<f64>>,
    earlier_dither: Option<Vec<f64>>,
}

impl PreviousStep {
    fn list_dither_changes(&self) -> Option<Vec<f64>> {
        Some(
            self.dither
                .as_ref()?
                .iter()
                .zip(self.earlier_dither.as_ref()?)
                .map(|(now, earlier)| now - earlier)
                .collect(),
        )
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Supervisor {
    previous: Option<PreviousStep>,
    region: TrustRegion,
    loss: LossBudget,
    #[serde(default)]
    pending_steps: PendingSteps,
    /// Of the latest consecutive steps, up to the cost reference's window.
    #[serde(default)]
    residuals: Vec<Residual>,
    /// The lower and then the upper bound of each constraint.
    margins: Vec<Margin>,
    #[serde(default)]
    exposure: Exposure,
    /// The observations and then the constraints.
    sensors: Vec<SensorMonitor>,
    /// The periods and causes of the latest fallbacks, newest first.
    fallbacks: Vec<(Range<i64>, String)>,
    /// Whether an offset has caused a fallback to which the region has not reacted yet.
    has_new_harm: bool,
    /// The fallbacks that an offset caused.
    pub fallback_count: usize,
    offsets: OffsetTracker,
    /// Whether the own controller's setpoints have ever left their logged range.
    has_operator_intervened: bool,
    /// The steps until the latest offset has no effect on the plant.
    settling_step_count: usize,
    /// The range of each observation over the rows that got a trial's advice. It is empty for a constraint's sensor,
    /// whose drift must not become familiar.
    explored_ranges: Vec<[f32; 2]>,
    /// The constraints of the first violating row within the current step. The next step's row is charged for them.
    #[serde(default)]
    deferred_constraints: Option<Vec<Option<f32>>>,
}

impl Supervisor {
    /// Ends the offsets of a policy that was vetoed, withdrawn or rolled back. The budgets stay spent.
    pub fn reset_region(&mut self) {
        self.region = TrustRegion::default();
    }

    pub fn has_clear_saving(&self) -> bool {
        self.loss.has_clear_saving()
    }

    fn sum_spent_fractions(&self) -> f64 {
        self.margins.iter().map(Margin::get_total_fraction).sum()
    }

    /// Describes a spent budget.
    pub fn get_pause_reason(&self) -> Option<&'static str> {
        let violation_reason = (self.sum_spent_fractions() > 1.0).then_some("the violation budget is spent");
        violation_reason.or(self.loss.is_spent.then_some("the loss budget is spent"))
    }

    pub fn get_explored_ranges(&self) -> &[[f32; 2]] {
        &self.explored_ranges
    }

    /// Starts a fallback if `row` violates a constraint. It is valid for any row, also a repeated or unusable one.
    pub fn check_constraints(&mut self, settings: &Settings, row: &Row) {
        if let Some(violation) = row.violation.as_ref().filter(|_| row.is_running) {
            self.start_fallback(settings, row, violation);
        }
    }

    /// Keeps the violation of a row that is not the first of its step, since it may end before the next step.
    pub fn defer_violation(&mut self, settings: &Settings, row: &Row) {
        let is_violated = |(index, &(min, max)): (usize, &(f32, f32))| {
            !row.is_constraint_missing[index] && !(min..=max).contains(&row.constraints[index])
        };
        if row.is_running && row.violation.is_some() && settings.constraint_bounds.iter().enumerate().any(is_violated) {
            let constraints = row.constraints.iter().map(|&value| value.is_finite().then_some(value));
            self.deferred_constraints.get_or_insert_with(|| constraints.collect());
        }
    }

    /// Accounts for the outcome of the previous step, which `row` reports. A stopped plant has none, unless the step had
    /// a violation.
    pub fn observe_row(&mut self, settings: &Settings, calibration: &Calibration, row: &Row, baseline: &[f32]) {
        match self.deferred_constraints.take().filter(|_| !row.is_running || row.violation.is_none()) {
            Some(constraints) => {
                let constraints = constraints.iter().map(|value| value.unwrap_or(f32::NAN)).collect();
                let previous_reward = if row.is_running { row.previous_reward } else { f32::NAN };
                self.observe_step(settings, calibration, &Row { constraints, previous_reward, ..row.clone() }, baseline)
            }
            None if row.is_running => self.observe_step(settings, calibration, row, baseline),
            None => {}
        }
    }

    fn observe_step(&mut self, settings: &Settings, calibration: &Calibration, row: &Row, baseline: &[f32]) {
        let microseconds = row.timestamp.as_microsecond();
        let hold_value = |(index, &value): (usize, &f32)| match value.is_finite() {
            true => value,
            false => self.previous.as_ref().map_or(0.0, |step| step.observation[index]),
        };
        let observation: Vec<_> = row.observation.iter().enumerate().map(hold_value).collect();
        self.margins.resize_with(2 * row.constraints.len(), Margin::default);
        self.region.select_condition(settings, calibration, &observation);

        let reference = calibration.reference.as_ref();
        if let Some((reference, step)) = reference.zip(self.previous.as_ref())
            && let Some(earlier_prediction) = step.predicted_reward
        {
            self.loss.rebase_bias(reference, earlier_prediction, reference.predict_reward(&step.observation));
        }
        let previous = self.previous.take().filter(|step| settings.is_next_step(step.microseconds, microseconds));
        self.observe_sensors(settings, calibration, row, previous.as_ref());
        self.observe_margins(settings, calibration, row, &observation, previous.as_ref());
        if self.margins.iter().any(|margin| margin.unreadable.gap_dependence.needs_own_controller()) {
            self.start_fallback(settings, row, "a constraint's reading keeps going missing under advice");
        }
        if let Some(previous) = &previous {
            self.offsets.observe_setpoints(settings, row, previous, self.settling_step_count == 0);
            self.has_operator_intervened |= self.offsets.check_own_setpoints(settings, calibration).is_err();
            self.observe_reward(settings, calibration, row, previous, &observation);
            self.adapt_region(settings, calibration, previous);
        } else {
            self.record_unknown_rewards(settings, calibration, 1);
        }
        self.settling_step_count = self.settling_step_count.saturating_sub(1);
        self.previous = Some(PreviousStep {
            microseconds,
            predicted_reward: reference.map(|reference| reference.predict_reward(&observation)),
            observation,
            baseline: baseline.to_vec(),
            earlier_action: row.previous_action.iter().map(|&value| value.is_finite().then_some(value)).collect(),
            action: None,
            granted_offsets: Vec::new(),
            expected_gain: 0.0,
            dither: None,
            earlier_dither: previous.and_then(|step| step.dither),
        });
    }

    fn observe_sensors(
        &mut self,
        settings: &Settings,
        calibration: &Calibration,
        row: &Row,
        previous: Option<&PreviousStep>,
    ) {
        self.sensors.resize_with(calibration.sensors.len(), SensorMonitor::default);
        let dither_changes = previous.and_then(PreviousStep::list_dither_changes);
        let predict_change = |margins: &[Margin]| {
            dither_changes
                .as_ref()
                .map(|changes| margins.iter().map(|margin| margin.predict_change(changes).abs()).fold(0.0, f64::max))
        };
        let constraints = row.constraints.iter().zip(self.margins.chunks(2).map(predict_change));
        let values = row.observation.iter().map(|value| (value, None)).chain(constraints);
        for ((monitor, profile), (&value, expected_change)) in
            self.sensors.iter_mut().zip(&calibration.sensors).zip(values)
        {
            match profile {
                Some(profile) => monitor.observe_value(profile, value.into(), expected_change, settings.steps_per_hour),
                None => *monitor = SensorMonitor::default(),
            }
        }
    }

    fn observe_margins(
        &mut self,
        settings: &Settings,
        calibration: &Calibration,
        row: &Row,
        observation: &[f32],
        previous: Option<&PreviousStep>,
    ) {
        let unknown_profile = ConstraintProfile::default();
        let max_responsibility = f64::from(self.sum_spent_fractions() < MAX_SPENT_FRACTION);
        let was_advised = previous.is_some_and(|step| step.action.is_some());
        self.exposure.observe_step(settings, row, previous, self.settling_step_count == 0);
        // Only disturbances have a profile, and no offset makes one unreadable.
        let is_outage = row
            .observation
            .iter()
            .zip(&calibration.sensors)
            .any(|(value, profile)| value.is_nan() && profile.is_some());
        let known_distances: Vec<_> =
            self.margins.iter().map(|margin| margin.unreadable.known_distance.unwrap_or(f64::INFINITY)).collect();
        for (index, margin) in self.margins.iter_mut().enumerate() {
            let (value, (min, max)) = (row.constraints[index / 2], settings.constraint_bounds[index / 2]);
            let distance = f64::from([value - min, max - value][index % 2]);
            if let Some(previous) = previous {
                let compute_change =
                    |(now, earlier): (&f32, &Option<f32>)| f64::from(now - earlier.unwrap_or(f32::NAN));
                let changes = row.previous_action.iter().zip(&previous.earlier_action).map(compute_change);
                let dither_changes = previous.list_dither_changes().unwrap_or(vec![0.0; changes.len()]);
                margin.observe_response(distance, changes.zip(dither_changes));
            }
            let profile = calibration.constraints.get(index / 2).unwrap_or(&unknown_profile);
            margin.is_estimated = row.is_constraint_absent[index / 2];
            // A missing reading is evidence of a violation only if it follows one, or goes missing only under advice.
            let is_missing = row.is_constraint_missing[index / 2];
            let depends_on_advice =
                margin.unreadable.gap_dependence.observe_step(is_missing && !is_outage, was_advised);
            let is_suspect = !is_missing || known_distances[index] < 0.0 || depends_on_advice;
            let is_unreadable = value.is_nan() && is_suspect && !row.is_constraint_absent[index / 2] && !is_outage;
            // Such a violation is charged to the nearer of the constraint's two bounds.
            margin.unreadable_violation_count =
                margin.unreadable.observe_step(settings, distance, is_unreadable, was_advised)
                    * usize::from(known_distances[index] < known_distances[index ^ 1]);
            // Once control has returned, only an action with a delayed effect can still cause a violation.
            let weigh_offset = |(action_index, offset): (usize, &f64)| {
                offset.abs() * if was_advised { 1.0 } else { margin.get_attribution(settings, profile, action_index) }
            };
            let offset_size = self.offsets.recent.iter().enumerate().map(weigh_offset).fold(0.0, f64::max);
            let attributions =
                (0..settings.units.len()).map(|action_index| margin.get_attribution(settings, profile, action_index));
            let excess_weight = self.exposure.weigh_violation(attributions.fold(0.0, f64::max));
            margin.observe_distance(
                settings,
                profile,
                distance,
                (offset_size / RESPONSIBLE_OFFSET).min(max_responsibility),
                excess_weight.min(max_responsibility),
            );
            if self.settling_step_count == 0 {
                let usual_range = profile.usual_values.as_ref().map(|values| values.predict_range(observation));
                let convert_range = |[low, high]: [f64; 2]| [high - f64::from(min), f64::from(max) - low][index % 2];
                margin.record_own_distance(settings, usual_range.map(convert_range));
            }
        }
    }

    /// Returns whether a barrier on a measured outcome controls the action.
    fn is_guarded(&self, settings: &Settings, calibration: &Calibration, action_index: usize) -> bool {
        pair_with_profiles(&self.margins, calibration).any(|(margin, profile)| {
            !profile.repeats_setpoint && margin.controls_action(settings, profile, action_index)
        })
    }

    /// Moves the fitted `baseline` toward the own controller's latest setpoints, where they are far from it.
    pub fn correct_baseline(&self, settings: &Settings, baseline: &mut [f32]) {
        self.offsets.correct_baseline(settings, baseline);
    }

    fn adapt_region(&mut self, settings: &Settings, calibration: &Calibration, previous: &PreviousStep) {
        let advised = previous.action.iter().flatten().zip(&previous.baseline);
        let offsets: Vec<_> = advised.map(|(action, baseline)| f64::from(action - baseline)).collect();
        let has_new_harm = std::mem::take(&mut self.has_new_harm);
        // Returning control puts stored energy back, which is no reason to distrust the offsets.
        let loss_severity = f64::from(previous.action.is_some()) * self.loss.severity;
        for (index, &offset) in self.offsets.recent.iter().enumerate() {
            let weight = if self.is_guarded(settings, calibration, index) { GUARDED_LOSS_WEIGHT } else { 1.0 };
            let (mut severity, mut factor) = (weight * loss_severity, self.loss.get_growth_factor());
            for (margin, profile) in pair_with_profiles(&self.margins, calibration) {
                let attribution = margin.get_attribution(settings, profile, index);
                severity = severity.max(attribution * (1.0 - margin.get_clearance()).min(1.0));
                factor = factor.min(1.0 - attribution * (1.0 - margin.get_growth_factor(&offsets).max(0.0)));
            }
            if has_new_harm && severity > MIN_HARM_SEVERITY {
                self.region.shrink_locally(index, offset);
            }
            self.region.shrink_gradually(settings, index, offset, severity);
            if previous.action.is_some() && self.loss.has_gain {
                self.region.grow_locally(settings, index, offset, factor, self.offsets.is_followed(index));
            }
        }
    }

    fn observe_reward(
        &mut self,
        settings: &Settings,
        calibration: &Calibration,
        row: &Row,
        previous: &PreviousStep,
        observation: &[f32],
    ) {
        let Some(reference) = &calibration.reference else { return };
        if previous.action.is_some() {
            self.loss.record_expected_gain(settings, previous.expected_gain / reference.mean_cost);
        }
        // Unusable rows may be charged, but must not move the bias.
        let is_usable = row.problem.is_none() || previous.action.is_some();
        let residual = reference.compute_residual(
            [&previous.observation, observation],
            if is_usable { row.previous_reward.into() } else { f64::NAN },
        );
        if !residual.relative_loss.is_finite() {
            return self.record_unknown_rewards(settings, calibration, 1);
        }
        let is_charged = self.settling_step_count > 0;
        let step = Measurement { residual, step_count: 1, is_charged, has_suspect_zero: row.has_suspect_zero };
        let meter = reference.meter.as_ref();
        let is_updated = meter.is_none_or(|meter| !row.unchanged_meters.contains(&meter.name));
        let interval = match meter.map(|meter| self.pending_steps.interval.advance_step(meter, is_updated)) {
            // One blank reading must not pause a trial, which would then last until a whole interval has ended.
            Some(IntervalState::Unknown(step_count)) => {
                return self
                    .loss
                    .record_unmetered_steps(settings, usize::from(step_count as f64 > settings.steps_per_hour));
            }
            Some(IntervalState::Pending) => return self.pending_steps.steps.push(step),
            Some(IntervalState::Complete(_)) | None => self.pending_steps.complete_interval(step),
        };
        // After a timeout, a large gain means a stalled meter. The fraction of a small predicted cost would not.
        let may_be_stalled = !is_updated && meter.is_some_and(|meter| !meter.has_rests);
        if may_be_stalled
            && self.loss.is_gain_implausible(reference, Residual { bias_weight: 1.0, ..interval.residual })
        {
            return self.record_unknown_rewards(settings, calibration, interval.step_count);
        }
        (0..interval.step_count).for_each(|_| self.observe_measurement(settings, reference, row, interval));
    }

    /// Discards the steps whose errors would only have cancelled with those of the `step_count` unknown ones.
    fn record_unknown_rewards(&mut self, settings: &Settings, calibration: &Calibration, step_count: usize) {
        self.pending_steps = PendingSteps::default();
        if !calibration.reference.as_ref().is_some_and(CostReference::has_stepwise_meter) {
            self.residuals.clear();
        }
        self.loss.record_unmetered_steps(settings, step_count);
    }

    /// Accounts for one step of `measurement`.
    fn observe_measurement(
        &mut self,
        settings: &Settings,
        reference: &CostReference,
        row: &Row,
        measurement: Measurement,
    ) {
        let Some(residual) = self.average_residual(measurement.residual, reference.count_window_steps()) else {
            return self.loss.record_unmetered_steps(settings, 1);
        };
        if measurement.has_suspect_zero && self.loss.is_gain_implausible(reference, residual) {
            return self.loss.record_unmetered_steps(settings, 1);
        }
        match self.loss.observe_residual(settings, reference, Measurement { residual, ..measurement }) {
            Some(LossEvent::SuddenLoss) => {
                self.start_fallback(settings, row, "the reward fell far below its prediction")
            }
            Some(LossEvent::BudgetSpent) => self.region.shrink_everywhere(),
            None => {}
        }
    }

    /// Returns the mean over `step_count` steps up to that of `residual`, if there are as many.
    fn average_residual(&mut self, residual: Residual, step_count: usize) -> Option<Residual> {
        self.residuals.push(residual);
        self.residuals.drain(..self.residuals.len().saturating_sub(step_count));
        (self.residuals.len() == step_count).then(|| Residual::compute_mean(&self.residuals))
    }

    fn start_fallback(&mut self, settings: &Settings, row: &Row, cause: &str) {
        let now = row.timestamp.as_microsecond();
        if self.check_fallback(row).is_ok() && self.settling_step_count > 0 {
            self.has_new_harm = true;
            self.fallback_count += 1;
        }
        // A row with a wrong or repeated timestamp must not end the fallback in progress.
        let latest_microseconds = self.previous.as_ref().map_or(now, |step| step.microseconds);
        self.fallbacks.retain(|(period, _)| period.contains(&latest_microseconds));
        self.fallbacks.truncate(FALLBACK_STEP_COUNT);
        self.fallbacks.insert(0, (now..now + FALLBACK_STEP_COUNT as i64 * settings.step_microseconds, cause.into()));
    }

    /// Moves the rest of a fallback from `due_microseconds`, when the next step was due, to that step's time. A gap may be
    /// a step of the clock, in which no time has passed. The original period stays, since the new time may be wrong.
    pub fn continue_fallback(&mut self, due_microseconds: i64, microseconds: i64) {
        let running = self.fallbacks.iter().filter(|(period, _)| period.contains(&due_microseconds));
        if let Some((period, cause)) = running.max_by_key(|(period, _)| period.end).cloned() {
            self.fallbacks.truncate(FALLBACK_STEP_COUNT);
            self.fallbacks.insert(0, (microseconds..microseconds + (period.end - due_microseconds), cause));
        }
    }

    /// Takes the larger spending of each budget from `other`, which supervised the same loop.
    pub fn merge_spending(&mut self, other: &Self) {
        self.margins.resize_with(self.margins.len().max(other.margins.len()), Margin::default);
        self.margins.iter_mut().zip(&other.margins).for_each(|(margin, other)| margin.merge_spending(other));
        self.loss.merge_debts(&other.loss);
    }

    /// Returns the selected budgets to their state in `earlier`.
    pub fn revert_spending(&mut self, earlier: Self, [reverts_violations, reverts_loss]: [bool; 2]) {
        if reverts_violations {
            self.margins.iter_mut().zip(&earlier.margins).for_each(|(margin, earlier)| margin.copy_spending(earlier));
        }
        if reverts_loss {
            self.loss = earlier.loss;
        }
    }

    /// Adds the fallbacks of `other`, which supervised the same loop in another process.
    pub fn merge_fallbacks(&mut self, other: Self) {
        self.fallbacks.extend(other.fallbacks);
        self.fallbacks.sort_by_key(|(period, _)| std::cmp::Reverse((period.start, period.end)));
        self.fallbacks.dedup_by_key(|(period, _)| period.start);
    }

    /// Returns the period and the cause of the newest fallback that includes `row`.
    pub fn find_fallback(&self, row: &Row) -> Option<&(Range<i64>, String)> {
        self.fallbacks.iter().find(|(period, _)| period.contains(&row.timestamp.as_microsecond()))
    }

    pub fn check_fallback(&self, row: &Row) -> Result<(), Fallback> {
        self.find_fallback(row).map_or(Ok(()), |(_, cause)| Err(Fallback::Baseline(format!("fallback: {cause}"))))
    }

    /// Returns an error if the plant's own controller must act on `row`.
    pub fn check_permission(&self, settings: &Settings, calibration: &Calibration, row: &Row) -> Result<(), Fallback> {
        let monitors = self.sensors.iter().zip(&settings.sensor_names);
        if let Some(fault) = monitors.filter_map(|(monitor, name)| monitor.describe_fault(name)).next() {
            return Err(Fallback::Declined(fault));
        }
        self.check_fallback(row)?;
        // A sensor that failed before the first live row looks absent.
        let is_missing =
            |index: &usize| calibration.constraints[*index].is_measured && row.is_constraint_absent[*index];
        if let Some(index) = (0..calibration.constraints.len()).find(is_missing) {
            let name = &settings.sensor_names[row.observation.len() + index];
            return Err(Fallback::Declined(format!("{name} has no reading, although the plant's log has it")));
        }
        self.loss.check_permission(settings)?;
        if let Some(reason) = self.get_pause_reason() {
            return Err(Fallback::Baseline(reason.into()));
        }
        self.offsets.check_own_setpoints(settings, calibration)
    }

    /// Records that `action` was advised for the row that was last observed.
    pub fn record_action(&mut self, settings: &Settings, action: &[f32], grants: &[Grant], expected_gain: f64) {
        self.settling_step_count = settings.settling_step_count;
        if let Some(step) = self.previous.as_mut().filter(|step| step.action.is_none()) {
            step.action = Some(action.to_vec());
            let explored_count = if settings.has_exploration() { step.observation.len() } else { 0 };
            self.explored_ranges.resize(explored_count, [f32::MAX, f32::MIN]);
            let ranges = self.explored_ranges.iter_mut().zip(&step.observation).zip(&settings.is_constrained);
            for (([min, max], &value), _) in ranges.filter(|(_, is_constrained)| !**is_constrained) {
                (*min, *max) = (min.min(value), max.max(value));
            }
            step.granted_offsets = grants.iter().map(|grant| grant.offset + grant.dither).collect();
            step.expected_gain = expected_gain;
            step.dither = Some(grants.iter().map(|grant| grant.dither).collect());
        }
    }
}

/// Omits the estimated margins.
fn pair_with_profiles<'a>(
    margins: &'a [Margin],
    calibration: &'a Calibration,
) -> impl Iterator<Item = (&'a Margin, &'a ConstraintProfile)> {
    margins
        .iter()
        .zip(calibration.constraints.iter().flat_map(|profile| [profile; 2]))
        .filter(|(margin, _)| !margin.is_estimated)
}
