//! From each poll's readings to the setpoints that may be applied. It knows no protocol.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use jiff::{SignedDuration, Timestamp};
use pessimist_import::{PlantAction, READING_COLUMN_PREFIX, RowReader, Tag};
use pessimist_site_store::SiteConfig;
use pessimist_supervisor::Decision;
use pessimist_task::Task;
use pessimist_types::PlantMode;

use crate::config::list_other_tags;
use crate::connection::Reading;
use crate::in_force::InForceCheck;
use crate::inputs::SensorChange;
use crate::live::{LiveAdvisor, LiveStep, NOT_RUNNING_REASON, PreviousStep, StepTiming};
use crate::number::BoundedValue;
use crate::recorder::{PendingRow, Violation};
use crate::step_record::{PollTime, StepRecord};

/// Setpoints by name, or why the plant's own controller must act.
pub type Setpoints = Result<BTreeMap<String, BoundedValue>, String>;

/// The files and settings that the service works with.
pub struct ControlInputs<'a> {
    pub task: &'a Task,
    pub site: &'a SiteConfig,
    /// The file from which `site` was loaded.
    pub config_path: &'a Path,
    pub policy_path: &'a Path,
}

impl ControlInputs<'_> {
    pub(crate) fn get_state_directory(&self) -> PathBuf {
        self.site.data_directory.join("control")
    }
}

/// What a poll changes at the plant.
pub enum Update {
    Keep,
    Replace(Setpoints),
}

pub struct Controller {
    reader: RowReader,
    live: LiveAdvisor,
    record: StepRecord,
    series: String,
    /// The tags that are only recorded, for other tasks.
    other_tags: Vec<Tag>,
    step: SignedDuration,
    in_force_check: InForceCheck,
    /// Whether the limits were replaced after the latest poll.
    has_new_limits: bool,
}

/// Joins `cause` and the failures among the `readings`. Tags with the same failure are listed together.
fn describe_faults(cause: Option<String>, readings: &[(&str, Reading)]) -> Option<String> {
    let mut failures = BTreeMap::<_, Vec<_>>::new();
    for (tag, reading) in readings {
        if let Err(failure) = reading {
            failures.entry(failure).or_default().push(*tag);
        }
    }
    let failures = failures.iter().map(|(failure, tags)| format!("{}: {failure}", tags.join(", ")));
    cause.into_iter().chain(failures).reduce(|first, second| format!("{first}; {second}"))
}

/// Gives `reader` the pending row and its sensor history. Otherwise the first row after a restart would lack the
/// previous step's reward, and a stuck sensor would pass for a constant. `tags` are those that the service now reads.
fn restore_history(reader: &mut RowReader, row: &PendingRow, series: &str, tags: &[&str]) {
    // In the history, an optional sensor that was removed from the config would stay missing instead of absent.
    let is_removed = |tag: &String| row.cells.contains_key(tag) && !tags.contains(&tag.as_str());
    let has_removed_tag = reader.list_tags().iter().any(|tag| is_removed(&tag.tag));
    reader.set_sensor_history(if has_removed_tag { Default::default() } else { row.sensor_history.clone() });
    let find_cell = |tag: &str| row.cells.get(&format!("{READING_COLUMN_PREFIX}{tag}")).or(row.cells.get(tag));
    let values = tags.iter().filter_map(|&tag| Some((tag, find_cell(tag)?.parse().unwrap_or(f64::NAN))));
    reader.push_values(row.timestamp, series, &values.collect::<Vec<_>>());
}

impl Controller {
    /// `tags` are those of each poll's readings.
    pub fn new<'a>(
        inputs: &ControlInputs,
        mode: PlantMode,
        series: Option<&str>,
        tags: impl Iterator<Item = &'a String>,
    ) -> anyhow::Result<Self> {
        let plant = inputs.site.get_plant();
        let mut reader = RowReader::create_for_advice(inputs.task, &plant)?;
        let series = reader.get_series_tag().map_or("", |_| series.unwrap_or("control"));
        let other_tags = list_other_tags(&reader, &plant);
        let record = StepRecord::open_files(inputs, &reader, &other_tags, mode)?;
        let live = LiveAdvisor::open_files(inputs.site, inputs.task, &reader, inputs.policy_path, mode)?;
        if let Some(row) = record.get_pending_row() {
            restore_history(&mut reader, row, series, &tags.map(String::as_str).collect::<Vec<_>>());
        }
        Ok(Self {
            live,
            record,
            series: series.into(),
            other_tags,
            step: SignedDuration::from_secs_f64(inputs.task.step_seconds),
            in_force_check: InForceCheck::default(),
            has_new_limits: false,
            reader,
        })
    }

    pub fn get_sensor_change(&self) -> Option<SensorChange> {
        self.record.sensor_change.clone()
    }

    /// The next step's row stores `sensor_change`.
    pub fn set_sensor_change(&mut self, sensor_change: Option<SensorChange>) {
        self.record.sensor_change = sensor_change;
    }

    /// The next poll ends a decision that was made under the old limits.
    pub fn replace_limits(&mut self, site: &SiteConfig) -> anyhow::Result<()> {
        (self.reader, self.has_new_limits) = (self.live.advisor.replace_limits(&site.get_plant())?, true);
        Ok(())
    }

    fn compute_step_offset(&self, now: Timestamp) -> SignedDuration {
        SignedDuration::from_nanos(now.as_nanosecond().rem_euclid(self.step.as_nanos()) as i64)
    }

    pub fn compute_time_to_next_step(&self, now: Timestamp) -> std::time::Duration {
        (self.step - self.compute_step_offset(now)).unsigned_abs()
    }

    /// Decides once per step, and withdraws that decision when it no longer holds. `disable_cause` says why no setpoint
    /// may be written. The last sensor was read `read_duration` after `now`. An error means that the step could not be
    /// recorded.
    pub fn handle_poll(
        &mut self,
        now: Timestamp,
        read_duration: SignedDuration,
        raw_readings: &[(&str, Reading)],
        disable_cause: Option<String>,
    ) -> anyhow::Result<Update> {
        let elapsed = self.compute_step_offset(now);
        let step_start = now - elapsed;
        let limits_change = std::mem::take(&mut self.has_new_limits).then(|| "the limits were edited".into());
        let (mut values, mut readings) = (Vec::new(), Vec::new());
        for &(tag, ref reading) in raw_readings {
            values.push((tag, reading.clone().unwrap_or(f64::NAN)));
            readings
                .push((tag, reading.clone().and_then(|value| self.reader.check_reading(tag, value).map(|()| value))));
        }
        self.record.add_setpoints(now, &readings);
        readings.retain(|(tag, _)| self.other_tags.iter().all(|other| other.tag != *tag));
        if self.record.get_pending_row().is_some_and(|row| row.timestamp == step_start) {
            // A failed reading is a more specific cause than what it does to the row.
            let row_fault =
                self.check_poll_row(step_start, &values)?.filter(|_| readings.iter().all(|(_, value)| value.is_ok()));
            let policy_change =
                self.live.advisor.reload_policy().then(|| "the policy was replaced or withdrawn".into());
            let cause = disable_cause
                .or(row_fault)
                .or(policy_change)
                .or(limits_change)
                .or_else(|| self.in_force_check.check_readings(&readings, self.record.is_in_control()));
            return Ok(describe_faults(cause, &readings).map_or(Update::Keep, |cause| Update::Replace(Err(cause))));
        }
        // Later readings do not describe the start of the step.
        if elapsed > self.step / 2 {
            // A violation may end before the next step.
            self.check_poll_row(step_start, &values)?;
            let cause = describe_faults(disable_cause, &readings);
            return Ok(Update::Replace(Err(cause.unwrap_or("waiting for the next step".into()))));
        }

        // The plant's clock is that of the steps.
        let timing = if disable_cause.is_none() { StepTiming::Enabled } else { StepTiming::Disabled };
        let was_in_control = self.record.is_in_control() && disable_cause.is_none();
        let setpoint_fault = self.in_force_check.check_readings(&readings, was_in_control);
        // Every tag counts, since the advisor cannot see a loss without the reward's meters and the setpoints.
        let fault = describe_faults(disable_cause.or(setpoint_fault.clone()), &readings);
        // A restart continues from this copy, so it must include the stored history. The decision reports an error.
        self.live.advisor.follow_replaced_files().ok();
        // The policy has the contracts under which the row is read.
        self.live.advisor.reload_policy();
        let sensor_history = self.reader.get_sensor_history();
        let row = self.reader.push_values(step_start, &self.series, &values);
        let poll_time = PollTime { step_start, now, read_duration };
        let previous_step = PreviousStep::Polled {
            is_reward_measurable: self.record.is_reward_measurable(poll_time),
            violation: self.record.get_violation(),
        };
        let step = LiveStep {
            timing: timing(row.timestamp),
            row,
            fault: describe_faults(setpoint_fault, &readings),
            previous_step,
        };
        let decision = self.live.decide_step(&self.reader, step);
        let setpoints = fault.map_or_else(|| self.bound_setpoints(&decision), Err);
        let describe_setpoint = |(action, allowed_range): (&PlantAction, &Option<(f64, f64)>)| {
            let &(tag, current) = values.iter().find(|(tag, _)| action.tag.as_deref() == Some(tag))?;
            Some((tag, current, (*allowed_range)?))
        };
        let actions = self.reader.get_actions().iter().zip(&decision.allowed_ranges);
        self.in_force_check.start_step(actions.filter_map(describe_setpoint), was_in_control);
        let cause = setpoints.as_ref().err();
        let control_seconds = if self.record.is_in_control() { self.step.as_secs_f64() } else { 0.0 };
        self.live.record_usage(setpoints.is_ok(), control_seconds);
        self.record.start_step(&self.reader, poll_time, raw_readings, &decision, cause, sensor_history)?;
        Ok(Update::Replace(setpoints))
    }

    /// Records a violation among the tags' `values`, and returns why they end the decision of the step at `step_start`.
    fn check_poll_row(&mut self, step_start: Timestamp, values: &[(&str, f64)]) -> anyhow::Result<Option<String>> {
        let row = self.reader.evaluate_poll(step_start, &self.series, values);
        if !row.is_running {
            // The plant may run again before the next step.
            if self.record.get_pending_row().is_some_and(|pending| pending.timestamp == step_start) {
                self.live.advisor.preview_row_at(&row, step_start);
            }
            return Ok(row.problem.or(Some(NOT_RUNNING_REASON.into())));
        }
        let mut constraints = row.constraints.iter().zip(self.reader.get_constraint_bounds());
        // A failed read is no evidence against the policy, but a value beyond the sensor's range may be.
        let is_out_of_range = |index: usize| {
            let tags = self.reader.list_constraint_tags(index);
            let mut values = values.iter().filter(|(tag, value)| tags.contains(tag) && value.is_finite());
            values.any(|&(tag, value)| self.reader.check_reading(tag, value).is_err())
        };
        if let Some(description) = row.violation.clone()
            && (constraints.any(|(value, (min, max))| value < min || value > max)
                || (0..row.constraints.len()).any(is_out_of_range))
        {
            let constraints = row.constraints.iter().map(|&value| value.is_finite().then_some(value)).collect();
            self.record.record_violation(Violation { description, constraints })?;
        }
        Ok(row.violation)
    }

    fn bound_setpoints(&self, decision: &Decision) -> Setpoints {
        let mut setpoints = BTreeMap::new();
        for (index, action) in self.reader.get_actions().iter().enumerate() {
            if let (Some(value), Some((min, max))) = (decision.setpoints[index], decision.allowed_ranges[index]) {
                setpoints.insert(action.name.clone(), BoundedValue { value, min, max });
            }
        }
        if setpoints.is_empty() {
            return Err(decision.reason.clone().unwrap_or_else(|| decision.status.as_str().into()));
        }
        Ok(setpoints)
    }

    pub fn is_write_pending(&self) -> bool {
        self.record.is_write_pending()
    }

    /// Records whether the plant has the step's setpoints, after an update was written.
    pub fn record_state(&mut self, state: &Result<(), String>) -> anyhow::Result<()> {
        match state {
            Ok(()) => self.record.record_activation(),
            Err(cause) => {
                if self.record.is_write_pending() {
                    self.live.advisor.revoke_decision();
                }
                self.record.record_fallback(cause)?;
            }
        }
        Ok(())
    }

    /// Records that the plant is unobserved from the latest poll until the next.
    pub fn record_interruption(&mut self, cause: &str) -> anyhow::Result<()> {
        self.record.record_interruption(cause)
    }

    /// Saves what the next process needs. No poll may follow.
    pub fn save_state(&mut self) -> anyhow::Result<()> {
        self.live.advisor.save_state()
    }
}
