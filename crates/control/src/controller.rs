//! From each poll's readings to the setpoints that may be applied. It knows no protocol.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use jiff::{SignedDuration, Timestamp};
use pessimist_advice::{Decision, LiveAdvisor, TrialConfig};
use pessimist_site::SiteConfig;
use pessimist_task::{RowReader, Task};

use crate::connection::Reading;
use crate::number::BoundedValue;
use crate::recorder::{Cells, Recorder};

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
        let violation = self.poll_reader.push_values(now, &self.series, &values).violation;
        if self.recorder.get_pending_timestamp() == Some(step_start) {
            let cause = check_enable_tag(is_enabled).err().or(violation).or_else(|| self.find_changed_input(readings));
            return Ok(cause.map_or(Update::Keep, |cause| Update::Replace(Err(cause))));
        }
        // Later readings do not describe the start of the step.
        if elapsed > self.step / 2 {
            return Ok(Update::Replace(Err("waiting for the next step".into())));
        }

        self.available_tags =
            readings.iter().filter(|(_, value)| value.is_ok()).map(|(tag, _)| (*tag).into()).collect();
        let row = self.reader.push_values(step_start, &self.series, &values);
        let decision = if is_enabled { self.advisor.decide_row(&row) } else { self.advisor.preview_row(&row) };
        let setpoints = check_enable_tag(is_enabled).and_then(|()| self.bound_setpoints(&decision)).map_err(|cause| {
            let failures =
                readings.iter().filter_map(|(tag, value)| Some(format!("; {tag}: {}", value.as_ref().err()?)));
            cause + &failures.collect::<String>()
        });
        self.record_step(step_start, readings, &decision, &setpoints)?;
        Ok(Update::Replace(setpoints))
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
        Ok(setpoints)
    }

    fn record_step(
        &mut self,
        step_start: Timestamp,
        readings: &[(&str, Reading)],
        decision: &Decision,
        setpoints: &Setpoints,
    ) -> anyhow::Result<()> {
        let format_value = |value: Option<&f64>| value.map(f64::to_string).unwrap_or_default();
        let mut cells: Cells =
            readings.iter().map(|(tag, value)| ((*tag).into(), format_value(value.as_ref().ok()))).collect();
        // The setpoints and the reward that were just read belong to the previous step.
        let is_consecutive = self.recorder.get_pending_timestamp() == Some(step_start - self.step);
        let mut outcome = Cells::new();
        for tag in self.reader.list_tags().into_iter().filter(|tag| tag.is_setpoint || tag.is_reward) {
            if let Some(cell) = cells.get_mut(&tag.tag).map(std::mem::take) {
                outcome.insert(tag.tag, if is_consecutive { cell } else { String::new() });
            }
        }
        cells.extend(self.reader.get_series_tag().map(|tag| (tag.into(), self.series.clone())));
        for (action, value) in self.reader.get_actions().iter().zip(&decision.setpoints) {
            cells.insert(format!("pessimist_advice_{}", action.name), format_value(value.as_ref()));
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
