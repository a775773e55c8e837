//! From each poll's readings to the setpoints that may be applied. It knows no protocol.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use jiff::{SignedDuration, Timestamp};
use pessimist_advice::{Decision, LiveAdvisor, TrialConfig};
use pessimist_site::SiteConfig;
use pessimist_task::{Row, RowReader, Task};

use crate::connection::Reading;
use crate::number::BoundedValue;
use crate::recorder::{Cells, Recorder};

/// The recorded cell of an unknown value. With `hold_seconds`, import would fill an empty cell with an earlier value.
const UNAVAILABLE: &str = "unavailable";

/// Setpoints by name, or why the plant's own controller must act.
pub type Setpoints = Result<BTreeMap<String, BoundedValue>, String>;

/// The files and settings that the service works with.
pub struct ControlInputs<'a> {
    pub task: &'a Task,
    pub site: &'a SiteConfig,
    /// The directory of site.toml.
    pub config_directory: &'a Path,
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
    /// Evaluates the constraints between steps, so that those polls stay out of the history of `reader`.
    poll_reader: RowReader,
    advisor: LiveAdvisor,
    recorder: Recorder,
    series: String,
    step: SignedDuration,
    /// What the current step's decision depended on.
    available_tags: Vec<String>,
    /// The current step's first poll that violated a constraint.
    violating_row: Option<Row>,
}

impl Controller {
    pub fn new(inputs: &ControlInputs, trial: Option<&TrialConfig>, series: Option<&str>) -> anyhow::Result<Self> {
        let plant = inputs.site.get_plant();
        let reader = RowReader::new(inputs.task, &plant)?;
        let log_directory = inputs.site.get_recorded_directory();
        Ok(Self {
            poll_reader: RowReader::new(inputs.task, &plant)?,
            advisor: LiveAdvisor::open_files(inputs.task, &reader, trial, inputs.policy_path)?,
            recorder: Recorder::open_directories(
                &log_directory,
                &inputs.get_state_directory(),
                reader.get_timestamp_tag(),
            )?,
            series: reader.get_series_tag().map_or("", |_| series.unwrap_or("control")).into(),
            step: SignedDuration::from_secs_f64(inputs.task.step_seconds),
            available_tags: Vec::new(),
            violating_row: None,
            reader,
        })
    }

    /// Decides once per step, and withdraws that decision when it no longer holds. An error means that the step could
    /// not be recorded.
    pub fn handle_poll(
        &mut self,
        now: Timestamp,
        readings: &[(&str, Reading)],
        is_enabled: bool,
    ) -> anyhow::Result<Update> {
        let elapsed = SignedDuration::from_nanos(now.as_nanosecond().rem_euclid(self.step.as_nanos()) as i64);
        let step_start = now - elapsed;
        let values: Vec<_> = readings.iter().map(|(tag, value)| (*tag, value.clone().unwrap_or(f64::NAN))).collect();
        // With the poll's own time, a lag would find no row that is one step earlier.
        let poll_row = self.poll_reader.push_values(step_start, &self.series, &values);
        if self.recorder.get_pending_timestamp() == Some(step_start) {
            let cause = check_enable_tag(is_enabled).and(self.check_poll_row(poll_row)).err();
            let cause = cause.or_else(|| self.find_changed_input(readings));
            return Ok(cause.map_or(Update::Keep, |cause| Update::Replace(Err(cause))));
        }
        // Later readings do not describe the start of the step.
        if elapsed > self.step / 2 {
            return Ok(Update::Replace(Err("waiting for the next step".into())));
        }

        self.available_tags =
            readings.iter().filter(|(_, value)| value.is_ok()).map(|(tag, _)| (*tag).into()).collect();
        let mut row = self.reader.push_values(step_start, &self.series, &values);
        // The plant's own controller may have ended the violation already, and the policy would then repeat it.
        if let Some(earlier) = self.violating_row.take().filter(|_| row.violation.is_none()) {
            (row.violation, row.constraints) = (earlier.violation, earlier.constraints);
        }
        let decision = if is_enabled { self.advisor.decide_row(&row) } else { self.advisor.preview_row(&row) };
        let setpoints = check_enable_tag(is_enabled).and_then(|()| self.bound_setpoints(&decision)).map_err(|cause| {
            let failures =
                readings.iter().filter_map(|(tag, value)| Some(format!("; {tag}: {}", value.as_ref().err()?)));
            cause + &failures.collect::<String>()
        });
        self.record_step(step_start, readings, &decision, &setpoints)?;
        Ok(Update::Replace(setpoints))
    }

    fn check_poll_row(&mut self, row: Row) -> Result<(), String> {
        if !row.is_running {
            return Err(row.problem.unwrap_or("the plant is not running".into()));
        }
        let Some(violation) = row.violation.clone() else { return Ok(()) };
        let mut constraints = row.constraints.iter().zip(self.reader.get_constraint_bounds());
        // A bad reading is no evidence against the policy.
        if constraints.any(|(value, (min, max))| value < min || value > max) {
            self.violating_row.get_or_insert(row);
        }
        Err(violation)
    }

    fn find_changed_input(&mut self, readings: &[(&str, Reading)]) -> Option<String> {
        if self.advisor.reload_policy() {
            return Some("the policy was replaced or withdrawn".into());
        }
        let mut used = readings.iter().filter(|(tag, _)| self.available_tags.iter().any(|available| available == tag));
        used.find_map(|(tag, value)| Some(format!("{tag}: {}", value.as_ref().err()?)))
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
        // Only a site policy estimates its gain. The shared one has neither a veto nor a trust region.
        decision.expected_gain.ok_or("control needs the plant's site policy, not the shared policy")?;
        Ok(setpoints)
    }

    fn record_step(
        &mut self,
        step_start: Timestamp,
        readings: &[(&str, Reading)],
        decision: &Decision,
        setpoints: &Setpoints,
    ) -> anyhow::Result<()> {
        let format_reading = |reading: &Reading| reading.as_ref().map_or(UNAVAILABLE.into(), f64::to_string);
        let mut cells: Cells = readings.iter().map(|(tag, reading)| ((*tag).into(), format_reading(reading))).collect();
        // The setpoints and the reward that were just read belong to the previous step.
        let is_consecutive = self.recorder.get_pending_timestamp() == Some(step_start - self.step);
        let mut outcome = Cells::new();
        for tag in self.reader.list_tags().into_iter().filter(|tag| tag.is_setpoint || tag.is_reward) {
            let cell = cells.get_mut(&tag.tag).map(|cell| std::mem::replace(cell, UNAVAILABLE.into()));
            outcome.extend(cell.filter(|_| is_consecutive).map(|cell| (tag.tag, cell)));
        }
        cells.extend(self.reader.get_series_tag().map(|tag| (tag.into(), self.series.clone())));
        for (action, value) in self.reader.get_actions().iter().zip(&decision.setpoints) {
            cells.insert(
                format!("pessimist_advice_{}", action.name),
                value.as_ref().map(f64::to_string).unwrap_or_default(),
            );
        }
        cells.insert("pessimist_status".into(), decision.status.as_str().into());
        // The prefix keeps a spreadsheet from reading a tag name as a formula.
        let reason = setpoints.as_ref().err().map(|cause| format!("inactive: {}", cause.replace(['\r', '\n'], " ")));
        cells.insert("pessimist_reason".into(), reason.unwrap_or_default());
        self.recorder.start_row(outcome, step_start, cells)
    }

    pub fn save_state(&mut self) -> anyhow::Result<()> {
        self.advisor.save_state()
    }
}

fn check_enable_tag(is_enabled: bool) -> Result<(), String> {
    if is_enabled { Ok(()) } else { Err("control.enable is not 1".into()) }
}
