//! Decides how far a proposal may act at one control loop. It assumes that the proposal may be harmful, and does no
//! I/O. Whether it may act at all is for the [`Accounts`] to say.
//!
//! The plant gets `own controller + offset`. The offset, dither included, keeps the [`SafetyFilter`]'s limits, and
//! otherwise lies within the [`TrustRegion`]. That grows additively while the offset does no harm, and shrinks
//! multiplicatively on a loss or near a constraint that has no limit.

mod bounds;
mod constraints;
mod handover;
mod margin;
mod offsets;
mod region;
mod response;
mod rewards;

pub(crate) use bounds::{Bound, BoundedOffset, Request};
pub(crate) use handover::Handover;
use margin::Margin;
use offsets::OffsetTracker;
use pessimist_constraint::SafetyFilter;
use pessimist_import::Row;
use region::TrustRegion;
use rewards::{RewardTracker, RewardedStep};
use serde::{Deserialize, Serialize};

use crate::accounts::{AccountParameters, Accounts, Event, FALLBACK_STEP_COUNT};
use crate::calibration::Calibration;
use crate::decision::Fallback;
use crate::sensors::SensorMonitor;
use crate::settings::Settings;

/// Multiplies a loss's severity for an action that a limit or a barrier controls, since such an action is a less
/// probable cause.
const GUARDED_LOSS_WEIGHT: f64 = 0.3;
/// A fallback shrinks the trust region of the actions with at least this severity.
const MIN_HARM_SEVERITY: f64 = 0.25;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct PreviousStep {
    step_index: i64,
    /// An unknown value is the latest known one, or 0.
    observation: Vec<f32>,
    baseline: Vec<f32>,
    /// The setpoints that were in force before the decision.
    earlier_action: Vec<Option<f32>>,
    /// The advised action, or `None` if the plant's own controller acted.
    action: Option<Vec<f32>>,
    /// The offsets, dither included, that the supervisor allowed for `action`, before the limits and ramps.
    #[serde(rename = "granted_offsets")]
    advised_offsets: Vec<f64>,
    /// The dither of this step and the one before. It is `None` without advice.
    dither: Option<Vec<f64>>,
    earlier_dither: Option<Vec<f64>>,
}

impl PreviousStep {
    /// Returns the offsets of an advised step, which `row` ends, in units of [`Settings::units`].
    fn list_offsets_in_force(&self, settings: &Settings, row: &Row) -> Option<Vec<f64>> {
        let compute_offset = |(index, &advised): (usize, &f32)| {
            let in_force = Some(row.previous_action[index]).filter(|value| value.is_finite()).unwrap_or(advised);
            f64::from(in_force - self.baseline[index]) / settings.units[index]
        };
        Some(self.action.as_ref()?.iter().enumerate().map(compute_offset).collect())
    }

    fn list_dither_changes(&self) -> Option<Vec<f64>> {
        let pairs = self.dither.as_ref()?.iter().zip(self.earlier_dither.as_ref()?);
        Some(pairs.map(|(now, earlier)| now - earlier).collect())
    }
}

/// Losing this state costs only the time that the trust region takes to grow.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Supervisor {
    previous: Option<PreviousStep>,
    region: TrustRegion,
    /// The accounts' count of settlements, and the region at the latest one unless a violation has followed.
    settled_region: (usize, Option<TrustRegion>),
    rewards: RewardTracker,
    /// The lower and then the upper bound of each constraint.
    margins: Vec<Margin>,
    filter: SafetyFilter,
    /// The observations and then the constraints.
    sensors: Vec<SensorMonitor>,
    /// The accounts' counts of fallbacks and of confirmed losses to which the region has reacted.
    harm_counts: Option<[usize; 2]>,
    offsets: OffsetTracker,
    /// The range of each observation over the rows that got a trial's advice. It is empty for a constraint's sensor,
    /// whose drift must not become familiar.
    explored_ranges: Vec<[f32; 2]>,
    /// The constraints of the first violating row within the current step. The next step's row stands for them.
    deferred_constraints: Option<Vec<Option<f32>>>,
    pub handover: Option<Handover>,
}

/// A row that begins a step, with the policy's `baseline` for it and the accounts after its [`Event::Step`].
#[derive(Clone, Copy)]
pub(crate) struct Step<'a> {
    pub settings: &'a Settings,
    pub calibration: &'a Calibration,
    pub row: &'a Row,
    pub baseline: &'a [f32],
    pub parameters: &'a AccountParameters,
    pub accounts: &'a Accounts,
    /// False while the reward reads 0 for an optional column that the plant's log has.
    pub has_meters: bool,
}

impl Supervisor {
    /// Returns the supervisor of a series that may be the same loop under another name. It could also be another loop,
    /// so it does not get the trust region.
    pub fn create_successor(&self) -> Self {
        let mut successor = Self::default();
        successor.rewards.baseline = self.rewards.baseline.clone();
        successor
    }

    pub fn adopt_sensors(&mut self, other: Self) {
        self.sensors.resize_with(self.sensors.len().max(other.sensors.len()), SensorMonitor::default);
        self.sensors.iter_mut().zip(other.sensors).for_each(|(own, newer)| own.merge_newer(newer));
    }

    /// Ends the offsets of a policy that was vetoed, withdrawn or rolled back.
    pub fn reset_region(&mut self) {
        (self.region, self.settled_region.1, self.handover) = Default::default();
    }

    pub fn get_explored_ranges(&self) -> &[[f32; 2]] {
        &self.explored_ranges
    }

    pub fn has_observed_step(&self, step_index: i64) -> bool {
        self.previous.as_ref().is_some_and(|step| step.step_index == step_index)
    }

    /// Keeps the violation of a row that is not the first of its step, since it may end before the next step.
    pub fn defer_violation(&mut self, row: &Row) {
        let constraints = row.constraints.iter().map(|&value| value.is_finite().then_some(value));
        self.deferred_constraints.get_or_insert_with(|| constraints.collect());
    }

    pub fn record_rewards(&mut self, row: &Row) {
        self.rewards.record_rewards(row);
    }

    /// Returns the event that converts the accounts' levels to the reference of `calibration`, if they need one.
    pub fn follow_reference(&mut self, calibration: &Calibration, accounts: &Accounts) -> Option<Event> {
        self.rewards.baseline.follow_reference(calibration.reference.as_ref()?, accounts.reference_id)
    }

    /// Updates the monitors with the outcome of the previous step, and returns the events of its reward. A stopped
    /// plant has no outcome, unless the step had a violation.
    pub fn observe_row(&mut self, step: Step) -> Vec<Event> {
        let row = step.row;
        match self.deferred_constraints.take().filter(|_| !row.is_running || row.violation.is_none()) {
            Some(constraints) => {
                let constraints = constraints.iter().map(|value| value.unwrap_or(f32::NAN)).collect();
                let previous_reward = if row.is_running { row.previous_reward } else { f32::NAN };
                self.observe_step(Step { row: &Row { constraints, previous_reward, ..row.clone() }, ..step })
            }
            None if row.is_running => self.observe_step(step),
            None => Vec::new(),
        }
    }

    fn observe_step(&mut self, step: Step) -> Vec<Event> {
        let Step { settings, calibration, row, baseline, parameters, accounts, has_meters } = step;
        let hold_value = |(index, &value): (usize, &f32)| match value.is_finite() {
            true => value,
            false => self.previous.as_ref().map_or(0.0, |step| step.observation[index]),
        };
        let observation: Vec<_> = row.observation.iter().enumerate().map(hold_value).collect();
        self.restore_region(step);
        self.region.select_condition(settings, calibration, &observation);

        let step_count = accounts.count_covered_steps();
        let mut previous = self.previous.take().filter(|step| step.step_index == row.step_index - step_count as i64);
        // The rows of a sparse feed show the cost, but not the response to one step's setpoints.
        let held = previous.take_if(|_| step_count > 1);
        if let Some(step) = previous.as_mut().filter(|_| !accounts.has_advice_within(1)) {
            // Its advice was revoked, if it had any.
            (step.action, step.dither, step.advised_offsets) = Default::default();
        }
        let is_settled = !accounts.is_exposed(parameters);
        self.observe_sensors(settings, calibration, row, previous.as_ref());
        self.observe_margins(settings, calibration, (row, &observation), previous.as_ref(), is_settled);
        if let Some(previous) = &previous {
            // The own controller's setpoints are back long before the plant has settled.
            let is_own = !accounts.has_advice_within(FALLBACK_STEP_COUNT - 1);
            self.offsets.observe_setpoints(settings, row, previous, is_own);
            self.offsets.update_interventions(settings, calibration);
            self.adapt_region(step, previous);
        }
        let was_advised = accounts.has_advice_within(1);
        let events = match (&calibration.reference, previous.as_ref().or(held.as_ref())) {
            (Some(reference), Some(previous)) => {
                let step = RewardedStep {
                    row,
                    step_count,
                    states: [&previous.observation, &observation],
                    // Unusable rows may be charged, but must not move the level.
                    is_usable: has_meters && (row.problem.is_none() || previous.action.is_some() && was_advised),
                    is_charged: !is_settled,
                    was_advised,
                };
                self.rewards.measure_reward(settings, reference, step)
            }
            _ => vec![self.rewards.discard_step(was_advised); step_count],
        };
        self.previous = Some(PreviousStep {
            step_index: row.step_index,
            observation,
            baseline: baseline.to_vec(),
            earlier_action: row.previous_action.iter().map(|&value| value.is_finite().then_some(value)).collect(),
            earlier_dither: previous.and_then(|step| step.dither),
            ..PreviousStep::default()
        });
        events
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
        let predict_change =
            |index| dither_changes.as_ref().map(|changes| self.predict_constraint_change(index, changes));
        let expected_changes: Vec<_> = (0..row.constraints.len()).map(predict_change).collect();
        let values =
            row.observation.iter().map(|value| (value, None)).chain(row.constraints.iter().zip(expected_changes));
        for ((monitor, (profile, contract)), (&value, expected_change)) in
            self.sensors.iter_mut().zip(calibration.sensors.iter().zip(&settings.sensor_contracts)).zip(values)
        {
            match profile {
                Some(profile) => {
                    monitor.observe_value((profile, contract), value.into(), expected_change, settings.steps_per_hour)
                }
                None => *monitor = SensorMonitor::default(),
            }
        }
    }

    /// Moves the fitted `baseline` toward the own controller's latest setpoints, where they are far from it.
    pub fn correct_baseline(&self, settings: &Settings, baseline: &mut [f32]) {
        self.offsets.correct_baseline(settings, baseline);
    }

    /// A higher price looks like a loss and shrinks the region. The baseline block that shows the price undoes that.
    fn restore_region(&mut self, Step { row, accounts, .. }: Step) {
        let (count, region) = &mut self.settled_region;
        if std::mem::replace(count, accounts.loss.settlement_count) != *count {
            if let Some(earlier) = region.take().filter(|_| accounts.loss.has_price_risen) {
                self.region = earlier;
            }
            *region = Some(self.region.clone());
        }
        if row.violation.is_some() {
            *region = None;
        }
    }

    fn adapt_region(
        &mut self,
        Step { settings, calibration, parameters, accounts, .. }: Step,
        previous: &PreviousStep,
    ) {
        let advised = previous.action.iter().flatten().zip(&previous.baseline);
        let offsets: Vec<_> = advised.map(|(action, baseline)| f64::from(action - baseline)).collect();
        self.margins.iter_mut().for_each(|margin| margin.update_growth_factor(settings, &offsets));
        let counts = [accounts.fallback_count, accounts.loss.confirmed_loss_count];
        let earlier_counts = self.harm_counts.replace(counts).unwrap_or(counts);
        if counts[1] > earlier_counts[1] {
            self.region.shrink_everywhere();
        }
        let (trend, has_new_harm) = (accounts.loss.assess_trend(parameters), counts[0] > earlier_counts[0]);
        // Returning control puts stored energy back, which is no reason to distrust the offsets.
        let loss_severity = f64::from(previous.action.is_some() || has_new_harm) * trend.severity;
        for (index, &offset) in self.offsets.recent.iter().enumerate() {
            let weight = if self.is_guarded(settings, calibration, index) { GUARDED_LOSS_WEIGHT } else { 1.0 };
            let (margin_severity, margin_factor) = self.assess_margins(settings, calibration, index);
            let (severity, factor) =
                (margin_severity.max(weight * loss_severity), margin_factor.min(trend.growth_factor));
            if has_new_harm && severity > MIN_HARM_SEVERITY {
                self.region.shrink_locally(index, offset);
            }
            self.region.shrink_gradually(settings, index, offset, severity);
            if previous.action.is_some() && trend.has_gain {
                self.region.grow_locally(settings, index, offset, factor, self.offsets.is_followed(index));
            }
        }
    }

    /// Returns an error if a sensor is stuck.
    pub fn check_sensors(&self, settings: &Settings) -> Result<(), Fallback> {
        let monitors = self.sensors.iter().zip(&settings.sensor_names);
        monitors
            .filter_map(|(monitor, name)| monitor.describe_fault(name))
            .next()
            .map(Fallback::Declined)
            .map_or(Ok(()), Err)
    }

    /// Returns an error if `row` lacks a constraint's sensor, or a plant operator has intervened.
    pub fn check_plant(&self, settings: &Settings, calibration: &Calibration, row: &Row) -> Result<(), Fallback> {
        // A sensor that failed before the first live row looks absent.
        let is_missing =
            |index: &usize| calibration.constraints[*index].is_measured && row.is_constraint_absent[*index];
        if let Some(index) = (0..calibration.constraints.len()).find(is_missing) {
            let name = &settings.sensor_names[row.observation.len() + index];
            return Err(Fallback::Declined(format!("{name} has no reading, although the plant's log has it")));
        }
        self.offsets.check_own_setpoints(settings, calibration)
    }

    /// Records that `action` was advised for the row that was last observed.
    pub fn record_action(&mut self, settings: &Settings, action: &[f32], bounded_offsets: &[BoundedOffset]) {
        if let Some(step) = self.previous.as_mut().filter(|step| step.action.is_none()) {
            step.action = Some(action.to_vec());
            let explored_count = if settings.has_exploration() { step.observation.len() } else { 0 };
            self.explored_ranges.resize(explored_count, [f32::MAX, f32::MIN]);
            let ranges = self.explored_ranges.iter_mut().zip(&step.observation).zip(&settings.is_constrained);
            for (([min, max], &value), _) in ranges.filter(|(_, is_constrained)| !**is_constrained) {
                (*min, *max) = (min.min(value), max.max(value));
            }
            step.advised_offsets = bounded_offsets.iter().map(|bounded| bounded.offset + bounded.dither).collect();
            step.dither = Some(bounded_offsets.iter().map(|bounded| bounded.dither).collect());
        }
    }
}
