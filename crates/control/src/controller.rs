//! From each poll's readings to the setpoints that may be applied. It knows no protocol.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use jiff::{SignedDuration, Timestamp};
use pessimist_import::{PlantAction, READING_COLUMN_PREFIX, Row, RowReader};
use pessimist_site_store::{SiteConfig, UsageRecorder};
use pessimist_supervisor::{Decision, LiveAdvisor};
use pessimist_task::Task;

use crate::config::Mode;
use crate::connection::Reading;
use crate::number::BoundedValue;
use crate::recorder::{PendingRow, Violation};
use crate::step_record::{PollTime, StepRecord};

/// The tag of a setpoint in force may be coarser than the written one, by this share of its magnitude.
const IN_FORCE_TOLERANCE: f64 = 0.01;
const NOT_RUNNING_REASON: &str = "the plant is not running";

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
    advisor: LiveAdvisor,
    record: StepRecord,
    usage: UsageRecorder,
    series: String,
    step: SignedDuration,
    /// By tag, the values that a setpoint in force can take on its way to the written one.
    expected_ranges: BTreeMap<String, RangeInclusive<f64>>,
    /// Whether the limits were replaced after the latest poll.
    has_new_limits: bool,
    mode: Mode,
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

/// Without this, the first row after a restart would lack the previous step's reward, and a stuck sensor would pass for
/// a constant. `tags` are those that the service now reads.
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
        mode: Mode,
        series: Option<&str>,
        tags: impl Iterator<Item = &'a String>,
    ) -> anyhow::Result<Self> {
        let plant = inputs.site.get_plant();
        let mut reader = RowReader::create_for_advice(inputs.task, &plant)?;
        let series = reader.get_series_tag().map_or("", |_| series.unwrap_or("control"));
        let record = StepRecord::open_files(inputs, &reader, mode)?;
        let advisor = inputs.site.open_live_advisor(inputs.task, &reader, inputs.policy_path, mode == Mode::Shadow)?;
        if let Some(row) = record.get_pending_row() {
            restore_history(&mut reader, row, series, &tags.map(String::as_str).collect::<Vec<_>>());
        }
        Ok(Self {
            advisor,
            record,
            usage: UsageRecorder::new(inputs.policy_path, mode),
            series: series.into(),
            step: SignedDuration::from_secs_f64(inputs.task.step_seconds),
            expected_ranges: BTreeMap::new(),
            has_new_limits: false,
            mode,
            reader,
        })
    }

    /// The next poll ends a decision that was made under the old limits.
    pub fn replace_limits(&mut self, site: &SiteConfig) -> anyhow::Result<()> {
        (self.reader, self.has_new_limits) = (self.advisor.replace_limits(&site.get_plant())?, true);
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
        if self.record.get_pending_row().is_some_and(|row| row.timestamp == step_start) {
            // A failed reading is a more specific cause than what it does to the row.
            let row_fault =
                self.check_poll_row(step_start, &values)?.filter(|_| readings.iter().all(|(_, value)| value.is_ok()));
            let policy_change = self.advisor.reload_policy().then(|| "the policy was replaced or withdrawn".into());
            let cause = disable_cause
                .or(row_fault)
                .or(policy_change)
                .or(limits_change)
                .or_else(|| self.check_setpoints(&readings));
            return Ok(describe_faults(cause, &readings).map_or(Update::Keep, |cause| Update::Replace(Err(cause))));
        }
        // Later readings do not describe the start of the step.
        if elapsed > self.step / 2 {
            // A violation may end before the next step.
            self.check_poll_row(step_start, &values)?;
            let cause = describe_faults(disable_cause, &readings);
            return Ok(Update::Replace(Err(cause.unwrap_or("waiting for the next step".into()))));
        }

        let is_enabled = disable_cause.is_none();
        // Every tag counts, since the advisor cannot see a loss without the reward's meters and the setpoints.
        let fault = describe_faults(disable_cause, &readings);
        // A restart continues from this copy, so it must include the stored history. The decision reports an error.
        self.advisor.follow_replaced_files().ok();
        // The policy has the contracts under which the row is read.
        self.advisor.reload_policy();
        let sensor_history = self.reader.get_sensor_history();
        let mut row = self.reader.push_values(step_start, &self.series, &values);
        let poll_time = PollTime { step_start, now, read_duration };
        if !self.record.is_reward_measurable(poll_time) {
            row.previous_reward = f32::NAN;
        }
        let decision = self.decide_step(row, describe_faults(None, &readings), is_enabled);
        let setpoints = fault.map_or_else(|| self.bound_setpoints(&decision), Err);
        self.expected_ranges = self.find_expected_ranges(&decision, &values);
        let cause = setpoints.as_ref().err();
        let control_seconds = if self.record.is_in_control() { self.step.as_secs_f64() } else { 0.0 };
        self.usage.record_step(&self.advisor, setpoints.is_ok(), control_seconds);
        self.record.start_step(&self.reader, poll_time, raw_readings, &decision, cause, sensor_history)?;
        Ok(Update::Replace(setpoints))
    }

    fn find_problem(&self, row: &Row, reading_fault: Option<String>) -> Option<String> {
        let unconfirmed_key = self.reader.find_unconfirmed_key().filter(|_| self.mode == Mode::Control);
        let format_request =
            |key| format!("{key} is only proposed; confirm it with check-log --write-signals, and restart");
        reading_fault.or(row.problem.clone()).or(unconfirmed_key.map(format_request))
    }

    /// Without `is_enabled`, the result is a preview that must not be written. The plant's clock is that of the steps.
    fn decide_step(&mut self, mut row: Row, reading_fault: Option<String>, is_enabled: bool) -> Decision {
        // The plant's own controller or a trip may have ended the violation already, and the policy would repeat it.
        if let Some(earlier) = self.record.get_violation().cloned()
            && (row.violation.is_none() || !row.is_running)
            && row.constraints.len() == earlier.constraints.len()
        {
            row.violation = Some(earlier.description);
            row.constraints = earlier.constraints.iter().map(|value| value.unwrap_or(f32::NAN)).collect();
            // The plant was running during the violation. The row still gets no advice.
            if !std::mem::replace(&mut row.is_running, true) {
                row.problem.get_or_insert(NOT_RUNNING_REASON.into());
                row.previous_reward = f32::NAN;
            }
        }
        row.problem = self.find_problem(&row, reading_fault);
        match is_enabled {
            true => self.advisor.decide_row_at(&row, row.timestamp),
            false => self.advisor.preview_row_at(&row, row.timestamp),
        }
    }

    /// Records a violation among the tags' `values`, and returns why they end the decision of the step at `step_start`.
    fn check_poll_row(&mut self, step_start: Timestamp, values: &[(&str, f64)]) -> anyhow::Result<Option<String>> {
        let row = self.reader.evaluate_poll(step_start, &self.series, values);
        if !row.is_running {
            // The plant may run again before the next step.
            if self.record.get_pending_row().is_some_and(|pending| pending.timestamp == step_start) {
                self.advisor.preview_row_at(&row, step_start);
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

    fn find_expected_ranges(
        &self,
        decision: &Decision,
        values: &[(&str, f64)],
    ) -> BTreeMap<String, RangeInclusive<f64>> {
        let find_range = |(action, allowed_range): (&PlantAction, &Option<(f64, f64)>)| {
            let &(tag, current) = values.iter().find(|(tag, _)| action.tag.as_deref() == Some(tag))?;
            let (min, max) = allowed_range.map(|(min, max)| (min.min(current), max.max(current)))?;
            let tolerance = IN_FORCE_TOLERANCE * min.abs().max(max.abs());
            Some((tag.into(), min - tolerance..=max + tolerance))
        };
        self.reader.get_actions().iter().zip(&decision.allowed_ranges).filter_map(find_range).collect()
    }

    /// Detects a plant that stores a written setpoint correctly but applies another one, as with a wrong scale.
    fn check_setpoints(&self, readings: &[(&str, Reading)]) -> Option<String> {
        readings.iter().filter(|_| self.record.is_in_control()).find_map(|(tag, reading)| {
            let value = reading.as_ref().ok()?;
            let is_expected = self.expected_ranges.get(*tag)?.contains(value);
            (!is_expected).then(|| format!("{tag}: the setpoint in force, {value}, is outside this step's limits"))
        })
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
                    self.advisor.revoke_decision();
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
        self.advisor.save_state()
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tokio_util::sync::CancellationToken;

    use super::*;

    const TASK_TEXT: &str = r#"
        name = "test"
        step_seconds = 300
        discount = 0.9
        running = "burner"
        inputs = [{ name = "burner", min = 0, max = 1 }]
        observations = [{ name = "flow", min = 0, max = 3 }]
        actions = [{ name = "setpoint", min = 60, max = 120 }]
        constraints = [{ name = "pump_capacity", expression = "flow", max = 1.2 }]
    "#;

    fn create_controller(task_text: &str, directory: &Path) -> Controller {
        let task = Task::parse_toml(task_text).unwrap();
        let site = SiteConfig { data_directory: directory.into(), ..SiteConfig::default() };
        let policy_path = &directory.join("policy.onnx");
        let inputs = ControlInputs { task: &task, site: &site, config_path: Path::new(""), policy_path };
        std::fs::create_dir_all(inputs.get_state_directory()).unwrap();
        let tags = ["flow", "burner", "setpoint", "reward"].map(String::from);
        Controller::new(&inputs, Mode::Control, None, tags.iter()).unwrap()
    }

    /// The poll starts `seconds` after the first step, and its reads take `read_seconds`.
    fn send_poll(controller: &mut Controller, [seconds, read_seconds]: [i64; 2], flow: f64, burner: f64) -> Update {
        let readings = [("flow", flow), ("burner", burner), ("setpoint", 90.0), ("reward", -1.0)];
        let now = Timestamp::from_second(1_700_006_400 + seconds).unwrap();
        let readings = readings.map(|(tag, value)| (tag, Ok(value)));
        controller.handle_poll(now, SignedDuration::from_secs(read_seconds), &readings, None).unwrap()
    }

    fn describe_fallbacks(controller: &Controller) -> String {
        let state = serde_json::to_value(controller.advisor.get_advisor().get_supervisor_state()).unwrap();
        let accounts = &state["series"][""];
        format!("{} {}", accounts["fallback_step_count"], accounts["fallback_cause"])
    }

    #[test]
    fn the_mode_control_declines_every_step_until_a_proposed_rest_is_confirmed() {
        let signals_text = "columns.flow = { kind = 'sample', max_constant_seconds = 21600, rests_at = [0] }";
        for (mode, is_declared, is_declined) in
            [(Mode::Control, false, true), (Mode::Control, true, false), (Mode::Advice, false, false)]
        {
            let directory = tempfile::tempdir().unwrap();
            let task_text = format!("{TASK_TEXT}\n[signals]\n{}", if is_declared { signals_text } else { "" });
            let mut controller = Controller { mode, ..create_controller(&task_text, directory.path()) };
            controller.reader.set_proposed_signals(&toml::from_str(signals_text).unwrap());
            let values = [("flow", 0.9), ("burner", 1.0), ("setpoint", 90.0)];
            let row = controller.reader.push_values(Timestamp::from_second(1_700_006_400).unwrap(), "", &values);
            let problem = controller.find_problem(&row, None);
            assert_eq!(
                problem.is_some_and(|problem| problem.starts_with("signals.columns.flow.rests_at")),
                is_declined
            );
        }
    }

    #[test]
    fn restart_in_the_step_after_a_late_mount_keeps_a_frozen_sensor() {
        let task_text = format!("{TASK_TEXT}\nsignals.columns.flow.max_constant_seconds = 21600");
        let [disk, mount_point] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let compute_flow = |step: i64| if step < 80 { 0.8 + 0.01 * (step % 23) as f64 } else { 0.905 };
        let run_steps = |controller: &mut Controller, steps: std::ops::Range<i64>| {
            for step in steps {
                send_poll(controller, [300 * step, 0], compute_flow(step), 1.0);
            }
        };
        let mut controller = create_controller(&task_text, disk.path());
        run_steps(&mut controller, 0..160);
        controller.save_state().unwrap();

        let mut controller = create_controller(&task_text, mount_point.path());
        run_steps(&mut controller, 160..162);
        for name in ["policy.supervisor.json", "policy.monitors.json"] {
            std::fs::rename(disk.path().join(name), mount_point.path().join(name)).unwrap();
        }
        run_steps(&mut controller, 162..163);
        controller.save_state().unwrap();
        drop(controller);

        let mut controller = create_controller(&task_text, mount_point.path());
        let timestamp = controller.record.get_pending_row().unwrap().timestamp + controller.step;
        let row = controller.reader.push_values(timestamp, "", &[("flow", 0.905), ("burner", 1.0), ("setpoint", 90.0)]);
        assert!(row.problem.as_ref().unwrap().starts_with("flow is frozen at 0.905;"), "{row:?}");
    }

    fn send_polls(directory: &Path, polls: &[(i64, f64)]) -> Controller {
        let mut controller = create_controller(TASK_TEXT, directory);
        for &(seconds, flow) in polls {
            send_poll(&mut controller, [seconds, 0], flow, 1.0);
        }
        controller
    }

    /// Returns the minute of each recorded row.
    fn list_recorded_minutes(directory: &Path) -> Vec<i8> {
        let path = std::fs::read_dir(directory.join("recorded")).unwrap().next().unwrap().unwrap().path();
        let text = std::fs::read_to_string(path).unwrap();
        text.lines().skip(2).map(|line| line[14..16].parse().unwrap()).collect()
    }

    /// Returns a controller that got `later_polls` in the empty `mount_point`, before the disk of the one that got
    /// `earlier_polls` appeared there.
    fn start_before_mount(mount_point: &Path, earlier_polls: &[(i64, f64)], later_polls: &[(i64, f64)]) -> Controller {
        let disk = mount_point.with_extension("disk");
        send_polls(mount_point, earlier_polls).save_state().unwrap();
        std::fs::rename(mount_point, &disk).unwrap();
        let controller = send_polls(mount_point, later_polls);
        std::fs::remove_dir_all(mount_point).unwrap();
        std::fs::rename(&disk, mount_point).unwrap();
        controller
    }

    #[test]
    fn late_mount_continues_a_fallback_across_a_gap() {
        // The stored fallback has run for steps 0 and 1. Each case has the steps and flows before the mount, and the
        // number of fallback steps that remain after them. Steps that the disk's journal lacks do not shorten it.
        for (steps, expected_count) in [
            (&[(2, 1.0)][..], 10),
            (&[(14, 1.0)], 10),
            (&[(-20, 1.0), (-19, 1.0)], 10),
            (&[(2, 1.0), (50, 1.0), (51, 1.0)], 10),
            (&[(14, 1.5)], 11),
            (&(14..26).map(|step| (step, 1.0)).collect::<Vec<_>>(), 10),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let polls: Vec<_> = steps.iter().map(|&(step, flow)| (300 * step, flow)).collect();
            let mut controller = start_before_mount(&directory.path().join("data"), &[(0, 1.5), (300, 1.0)], &polls);
            let next_seconds = polls.last().unwrap().0 + 300;
            send_poll(&mut controller, [next_seconds, 0], 1.0, 1.0);
            let count: usize = describe_fallbacks(&controller).split(' ').next().unwrap().parse().unwrap();
            assert_eq!(count, expected_count, "remaining fallback steps after {steps:?}");
        }
    }

    /// Like a mount, this leaves the files that `mount_point` led to where they are.
    fn mount_disk(mount_point: &Path, disk_name: &str) {
        std::fs::create_dir_all(mount_point.with_file_name(disk_name)).unwrap();
        let link = mount_point.with_extension("new");
        std::os::unix::fs::symlink(disk_name, &link).unwrap();
        std::fs::rename(link, mount_point).unwrap();
    }

    fn create_modbus_site(data_directory: &Path, listener: &TcpListener) -> SiteConfig {
        let address = listener.local_addr().unwrap();
        let mut config_text = format!("poll_seconds = 0.01\nmodbus = {{ address = '{address}', unit_id = 1 }}\n");
        for (index, tag) in ["flow", "burner", "setpoint", "reward"].iter().enumerate() {
            config_text += &format!("read.{tag} = {{ input = {index}, type = 'i16' }}\n");
        }
        let control = toml::from_str(&config_text).unwrap();
        SiteConfig { data_directory: data_directory.into(), control, ..SiteConfig::default() }
    }

    #[tokio::test]
    async fn enrolled_site_writes_nothing_before_a_late_mount_and_continues_the_disks_pending_row() {
        let (directory, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let mount_point = directory.path().join("data");
        let site = create_modbus_site(&mount_point, &listener);
        mount_disk(&mount_point, "disk");
        pessimist_site_store::PolicyStore::new(&site).initialize_site().unwrap();
        drop(send_polls(&mount_point, &[(0, 1.0), (300, 1.0), (400, 1.5)]));
        // The agent has started in the mount point.
        mount_disk(&mount_point, "root");
        std::fs::write(mount_point.join("history.jsonl"), "").unwrap();

        let (task, policy_path) = (Task::parse_toml(TASK_TEXT).unwrap(), &mount_point.join("policy.onnx"));
        let inputs = ControlInputs { task: &task, site: &site, config_path: Path::new(""), policy_path };
        let shutdown = CancellationToken::new();
        // The service runs first, until it waits.
        let (result, ()) = tokio::join!(biased; crate::run_control(&inputs, &shutdown), async {
            assert_eq!(std::fs::read_dir(&mount_point).unwrap().count(), 1, "the service wrote to the mount point");
            mount_disk(&mount_point, "disk");
            listener.accept().await.unwrap();
            shutdown.cancel();
        });
        result.unwrap();
        let controller = send_polls(&mount_point, &[(600, 1.0), (900, 1.0)]);
        assert_eq!(list_recorded_minutes(&mount_point), [0, 5, 10]);
        assert!(describe_fallbacks(&controller).contains("pump_capacity is 1.5"));
    }

    #[tokio::test]
    async fn late_mount_keeps_the_lock_against_a_second_service() {
        let (directory, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let mount_point = directory.path().join("data");
        mount_disk(&mount_point, "root");
        let site = create_modbus_site(&mount_point, &listener);
        let (task, policy_path) = (Task::parse_toml(TASK_TEXT).unwrap(), &mount_point.join("policy.onnx"));
        let inputs = ControlInputs { task: &task, site: &site, config_path: Path::new(""), policy_path };
        let (first_shutdown, second_shutdown) = (CancellationToken::new(), CancellationToken::new());
        second_shutdown.cancel();
        let start_second_service = async {
            listener.accept().await.unwrap();
            assert!(crate::run_control(&inputs, &second_shutdown).await.is_err());
            mount_disk(&mount_point, "disk");
            // Between these connections, the first service runs a whole iteration on the mounted disk.
            for _ in 0..2 {
                listener.accept().await.unwrap();
            }
            crate::run_control(&inputs, &second_shutdown).await
        };
        tokio::select! {
            result = crate::run_control(&inputs, &first_shutdown) => panic!("the first service ended: {result:?}"),
            result = start_second_service => assert!(result.is_err(), "a second service started after the mount"),
        }
    }

    #[test]
    fn earlier_or_partial_copy_of_the_pending_row_repeats_no_row_and_no_fallback() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("control/pending-row.json");
        let mut controller = send_polls(directory.path(), &[(0, 1.0), (100, 1.5)]);
        let copy = std::fs::read(&path).unwrap();
        send_poll(&mut controller, [300, 0], 1.0, 1.0);
        let expected = describe_fallbacks(&controller).replacen("12", "9", 1);
        for (seconds, length) in [(600, copy.len()), (900, copy.len() / 2), (1200, copy.len())] {
            std::fs::write(&path, &copy[..length]).unwrap();
            send_poll(&mut controller, [seconds, 0], 1.0, 1.0);
        }
        assert_eq!(describe_fallbacks(&controller), expected);
        assert_eq!(list_recorded_minutes(directory.path()), [0, 5, 10, 15]);
    }

    #[test]
    fn violation_that_trips_the_plant_starts_the_fallback() {
        for stopped_flow in [0.0, 1.4] {
            let directory = tempfile::tempdir().unwrap();
            let mut controller = create_controller(TASK_TEXT, directory.path());
            for (seconds, flow, burner) in [(0, 1.0, 1.0), (200, 1.5, 1.0), (300, stopped_flow, 0.0)] {
                send_poll(&mut controller, [seconds, 0], flow, burner);
            }
            let fallbacks = describe_fallbacks(&controller);
            assert!(fallbacks.contains("pump_capacity is 1.5"), "{fallbacks}");
        }
    }

    #[test]
    fn violation_in_a_step_without_a_decision_starts_the_fallback() {
        let polls = [(0, 1.0), (460, 1.0), (500, 1.5), (590, 1.0), (600, 1.0)];
        // After an outage, and at the first start.
        for polls in [&polls[..], &polls[1..]] {
            let directory = tempfile::tempdir().unwrap();
            let mut controller = create_controller(TASK_TEXT, directory.path());
            for &(seconds, flow) in polls {
                send_poll(&mut controller, [seconds, 0], flow, 1.0);
            }
            let fallbacks = describe_fallbacks(&controller);
            assert!(fallbacks.contains("pump_capacity is 1.5"), "{fallbacks}");
        }
    }

    #[test]
    fn difference_fails_between_steps_only_if_it_does_over_one_step() {
        let task_text = TASK_TEXT
            .replace(r#""flow", max = 1.2"#, r#""flow - lag(flow, 1)", min = 0.25, max = 0.35"#)
            .replace(r#"running = "burner""#, r#"running = "flow - lag(flow, 1) > 0.2""#);
        let directory = tempfile::tempdir().unwrap();
        let mut controller = create_controller(&task_text, directory.path());
        for seconds in (0..=1200).step_by(60) {
            let update = send_poll(&mut controller, [seconds, 0], seconds as f64 / 1000.0, 1.0);
            assert!(seconds < 300 || seconds % 300 == 0 || matches!(update, Update::Keep), "{seconds}");
        }
        assert!(!describe_fallbacks(&controller).contains("pump_capacity"));
        let update = send_poll(&mut controller, [1260, 0], 1.7, 1.0);
        assert!(matches!(update, Update::Replace(Err(cause)) if cause.starts_with("pump_capacity is 0.5")));
    }

    #[test]
    fn violation_in_a_start_up_step_that_running_excludes_starts_no_fallback() {
        let task_text = TASK_TEXT.replace(r#"running = "burner""#, r#"running = "min(burner, lag(burner, 1)) > 0""#);
        for (surge_seconds, is_counted) in [(660, false), (960, true)] {
            let directory = tempfile::tempdir().unwrap();
            let mut controller = create_controller(&task_text, directory.path());
            for seconds in (0..=1200).step_by(60) {
                let flow = if seconds == surge_seconds { 1.5 } else { 1.0 };
                send_poll(&mut controller, [seconds, 0], flow, f64::from(seconds >= 600));
            }
            assert_eq!(describe_fallbacks(&controller).contains("pump_capacity"), is_counted, "{surge_seconds}");
        }
    }

    #[test]
    fn stalled_read_is_not_recorded_as_the_start_of_its_step_but_a_steadily_slow_one_is() {
        let directory = tempfile::tempdir().unwrap();
        let mut controller = create_controller(&TASK_TEXT.replace("= 300", "= 60"), directory.path());
        for (step, (read_seconds, expected)) in
            (0..).zip([(0, "1"), (8, "unavailable"), (0, "1"), (8, "unavailable"), (7, "1"), (8, "1")])
        {
            send_poll(&mut controller, [60 * step, read_seconds], 1.0, 1.0);
            assert_eq!(controller.record.get_pending_row().unwrap().cells["flow"], expected, "{step}");
        }
    }
}
