//! The contents of each recorded row: the readings, the advice, and what the plant really applied.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use pessimist_import::{READING_COLUMN_PREFIX, RowReader, SensorHistory, Tag};
use pessimist_supervisor::{Decision, Status};
use pessimist_types::PlantMode;

use crate::ControlInputs;
use crate::connection::Reading;
use crate::inputs::SensorChange;
use crate::recorder::{Cells, PendingRow, Recorder, Violation};
use crate::setpoint_mean::SetpointMean;

/// The cell of an unknown value. With `hold_seconds`, import would fill an empty cell with an earlier value.
const UNAVAILABLE: &str = "unavailable";
/// 1 if the plant may have applied the policy's setpoints during any part of the step.
const ACTIVE_COLUMN: &str = "pessimist_active";
const STATUS_COLUMN: &str = "pessimist_status";
const REASON_COLUMN: &str = "pessimist_reason";
/// Starts the reason of a step whose advice never applied. It also keeps a spreadsheet from reading a formula.
const INACTIVE_PREFIX: &str = "inactive: ";
/// Starts the reason of a step whose advice may have applied for part of the time.
const FALLBACK_PREFIX: &str = "fallback: ";
const RESTART_CAUSE: &str = "the service restarted";
/// A poll describes the start of a step if it follows within this share of the step, as a log's row must.
const POLL_TOLERANCE_SHARE: f64 = 0.01;
/// The floor of a poll's tolerance, since a plant's clock may count whole seconds.
const MIN_POLL_TOLERANCE: SignedDuration = SignedDuration::from_secs(2);
/// The share of a step by which a steadily delayed poll may start late. A slow connection delays every poll alike,
/// which leaves a meter's differences intact. `timeout_seconds` bounds the delay of its reads.
const MAX_STEADY_DELAY_SHARE: f64 = 0.1;

/// How far the pending row's advice has reached the plant.
#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Decided,
    Active,
    Inactive,
}

#[derive(Clone, Copy)]
pub struct PollTime {
    pub step_start: Timestamp,
    /// When the poll began.
    pub now: Timestamp,
    /// The time from `now` until the last sensor was read.
    pub read_duration: SignedDuration,
}

impl PollTime {
    fn compute_reading_delay(self) -> SignedDuration {
        self.now.duration_since(self.step_start) + self.read_duration
    }
}

pub struct StepRecord {
    pub recorder: Recorder,
    mode: PlantMode,
    step: SignedDuration,
    phase: Phase,
    /// The mean of each setpoint over the pending row's step, by tag.
    setpoint_means: BTreeMap<String, SetpointMean>,
    /// The setpoints' tags that the task also reads as sensors.
    shared_tags: Vec<String>,
    reward_tags: Vec<String>,
    /// From the latest poll.
    pub sensor_change: Option<SensorChange>,
    /// The time from the start of the pending row's step until its first poll had read the sensors.
    poll_delay: SignedDuration,
    is_late: bool,
    /// A violation before the first step, when no row is pending.
    initial_violation: Option<Violation>,
}

fn format_value(value: Option<f64>) -> String {
    value.map_or(UNAVAILABLE.into(), |value| value.to_string())
}

fn format_reason(prefix: &str, cause: &str) -> String {
    format!("{prefix}{}", cause.replace(['\r', '\n'], " "))
}

impl StepRecord {
    /// `other_tags` are recorded for other tasks.
    pub fn open_files(
        inputs: &ControlInputs,
        reader: &RowReader,
        other_tags: &[Tag],
        mode: PlantMode,
    ) -> anyhow::Result<Self> {
        let (log_directory, state_directory) = (inputs.site.get_recorded_directory(), inputs.get_state_directory());
        let recorder = Recorder::open_directories(&log_directory, &state_directory, reader.get_timestamp_tag())?;
        let step = SignedDuration::from_secs_f64(inputs.task.step_seconds);
        let pending_row = recorder.get_pending_row();
        let start = pending_row.map_or(Timestamp::UNIX_EPOCH, |row| row.timestamp);
        let has_cell =
            |column, expected| pending_row.and_then(|row| row.cells.get(column)).is_some_and(|cell| cell == expected);
        // The polls of the previous process are lost.
        let create_mean = |tag: String| {
            let value = pending_row.and_then(|row| row.initial_setpoints.get(&tag)?.parse().ok());
            let mut mean = SetpointMean::restore(start, step, value);
            mean.start_gap(has_cell(ACTIVE_COLUMN, "1"));
            (tag, mean)
        };
        let tags = [&reader.list_tags(), other_tags].concat();
        // A setpoint's cell holds the action. A reward's that is also a sensor holds the reading that the policy saw.
        let is_sensor = |name: &str| tags.iter().any(|tag| tag.tag == name && !tag.is_setpoint && !tag.is_reward);
        let outcome_tags = tags.iter().filter(|tag| tag.is_setpoint || !is_sensor(&tag.tag));
        let setpoint_tags = outcome_tags.clone().filter(|tag| tag.is_setpoint).map(|tag| tag.tag.clone());
        let shared_tags = setpoint_tags.clone().filter(|tag| is_sensor(tag)).collect();
        let setpoint_means = setpoint_tags.map(create_mean).collect();
        let reward_tags = outcome_tags.filter(|tag| tag.is_reward).map(|tag| tag.tag.clone()).collect();
        let sensor_change = pending_row.and_then(|row| row.sensor_change.clone());
        let phase = if has_cell(REASON_COLUMN, "") { Phase::Active } else { Phase::Inactive };
        let mut record = Self {
            recorder,
            mode,
            step,
            phase,
            setpoint_means,
            shared_tags,
            reward_tags,
            sensor_change,
            poll_delay: SignedDuration::ZERO,
            is_late: false,
            initial_violation: None,
        };
        record.record_fallback(RESTART_CAUSE)?;
        Ok(record)
    }

    pub fn get_pending_row(&self) -> Option<&PendingRow> {
        self.recorder.get_pending_row()
    }

    /// Returns whether the pending row has advice whose write has not been confirmed.
    pub fn is_write_pending(&self) -> bool {
        self.phase == Phase::Decided
    }

    pub fn is_in_control(&self) -> bool {
        self.mode == PlantMode::Control && self.phase != Phase::Inactive
    }

    pub fn add_setpoints(&mut self, now: Timestamp, readings: &[(&str, Reading)]) {
        let is_in_control = self.is_in_control();
        for (tag, reading) in readings {
            match (self.setpoint_means.get_mut(*tag), reading) {
                (Some(mean), Ok(value)) => mean.add_value(now, *value),
                (Some(mean), Err(_)) => mean.start_gap(is_in_control),
                (None, _) => {}
            }
        }
    }

    /// Returns whether a step's first poll is too late to describe the start of the step.
    fn is_poll_late(&self, time: PollTime) -> bool {
        let delay = time.compute_reading_delay();
        let tolerance = self.step.mul_f64(POLL_TOLERANCE_SHARE).max(MIN_POLL_TOLERANCE);
        let is_steady = time.now <= time.step_start + self.step.mul_f64(MAX_STEADY_DELAY_SHARE)
            && (delay - self.poll_delay).abs() <= tolerance;
        delay > tolerance && !is_steady
    }

    /// Returns whether the pending row's first poll, and the next step's at `time`, are one step apart.
    pub fn is_reward_measurable(&self, time: PollTime) -> bool {
        !self.is_late && !self.is_poll_late(time)
    }

    /// Completes the pending row and starts that of `step_start`. `cause` says why its advice does not apply.
    pub fn start_step(
        &mut self,
        reader: &RowReader,
        time @ PollTime { step_start, now, .. }: PollTime,
        readings: &[(&str, Reading)],
        decision: &Decision,
        cause: Option<&String>,
        sensor_history: SensorHistory,
    ) -> anyhow::Result<()> {
        let is_consecutive = self.get_pending_row().is_some_and(|row| row.timestamp == step_start - self.step);
        (self.is_late, self.poll_delay) = (self.is_poll_late(time), time.compute_reading_delay());
        let (mut cells, mut outcome, mut initial_setpoints) = (Cells::new(), Cells::new(), Cells::new());
        for &(tag, ref reading) in readings {
            let mut value = reading.clone().ok();
            if self.shared_tags.iter().any(|shared_tag| shared_tag == tag) {
                cells.insert(format!("{READING_COLUMN_PREFIX}{tag}"), format_value(value.filter(|_| !self.is_late)));
            }
            // The setpoints and the reward that were just read belong to the previous step.
            let previous_value = if let Some(mean) = self.setpoint_means.get_mut(tag) {
                let valid_value = value.filter(|&value| reader.check_reading(tag, value).is_ok());
                initial_setpoints.extend(valid_value.map(|value| (tag.into(), value.to_string())));
                let mut next_mean = SetpointMean::new([step_start, now], self.step, valid_value);
                if self.is_late {
                    next_mean.mark_unknown();
                }
                let mean = std::mem::replace(mean, next_mean);
                value.take().and_then(|value| if valid_value.is_some() { mean.get_mean() } else { Some(value) })
            } else {
                value = value.filter(|_| !self.is_late);
                value.take_if(|_| self.reward_tags.iter().any(|reward_tag| reward_tag == tag))
            };
            outcome.extend(previous_value.filter(|_| is_consecutive).map(|value| (tag.into(), value.to_string())));
            cells.insert(tag.into(), format_value(value));
        }
        cells.extend(reader.get_series_tag().map(|tag| (tag.into(), decision.series.clone())));
        for (action, value) in reader.get_actions().iter().zip(&decision.setpoints) {
            let cell = value.as_ref().map(f64::to_string).unwrap_or_default();
            cells.insert(format!("pessimist_advice_{}", action.name), cell);
        }
        cells.insert(STATUS_COLUMN.into(), decision.status.as_str().into());
        let reason = cause.map(|cause| format_reason(INACTIVE_PREFIX, cause));
        cells.insert(REASON_COLUMN.into(), reason.unwrap_or_default());
        self.phase = if cause.is_some() { Phase::Inactive } else { Phase::Decided };
        cells.insert(ACTIVE_COLUMN.into(), u8::from(self.is_in_control()).to_string());
        let (timestamp, sensor_change) = (step_start, self.sensor_change.clone());
        let row = PendingRow { timestamp, cells, violation: None, sensor_history, sensor_change, initial_setpoints };
        self.recorder.start_row(outcome, row)
    }

    /// Returns the first violation since the latest decision.
    pub fn get_violation(&self) -> Option<&Violation> {
        self.get_pending_row().map_or(self.initial_violation.as_ref(), |row| row.violation.as_ref())
    }

    pub fn record_violation(&mut self, violation: Violation) -> anyhow::Result<()> {
        match self.get_pending_row() {
            _ if self.get_violation().is_some() => {}
            Some(_) => self.recorder.update_pending_row(|row| row.violation = Some(violation))?,
            None => self.initial_violation = Some(violation),
        }
        Ok(())
    }

    pub fn record_activation(&mut self) {
        if self.phase == Phase::Decided {
            self.phase = Phase::Active;
        }
    }

    /// Stores the first `cause` for which the step's advice ceased to apply.
    pub fn record_fallback(&mut self, cause: &str) -> anyhow::Result<()> {
        let phase = std::mem::replace(&mut self.phase, Phase::Inactive);
        if phase == Phase::Inactive || self.mode == PlantMode::Shadow {
            return Ok(());
        }
        if self.mode == PlantMode::Control {
            self.setpoint_means.values_mut().for_each(SetpointMean::expect_change);
        }
        self.recorder.update_pending_row(|row| {
            let prefix = if phase == Phase::Active { FALLBACK_PREFIX } else { INACTIVE_PREFIX };
            row.cells.insert(REASON_COLUMN.into(), format_reason(prefix, cause));
            if phase == Phase::Decided {
                row.cells.insert(ACTIVE_COLUMN.into(), "0".into());
                row.cells.insert(STATUS_COLUMN.into(), Status::Declined.as_str().into());
            }
        })
    }

    /// Like [`Self::record_fallback`], when polls are missing and an unconfirmed write may have reached the plant.
    pub fn record_interruption(&mut self, cause: &str) -> anyhow::Result<()> {
        let is_in_control = self.is_in_control();
        self.setpoint_means.values_mut().for_each(|mean| mean.start_gap(is_in_control));
        self.record_activation();
        self.record_fallback(cause)
    }
}
