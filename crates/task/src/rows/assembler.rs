//! Joins the lines of a live stream into rows, where a line holds only some of a step's values.

use std::collections::HashMap;

use super::summands::Summands;
use crate::align::{HeldValues, find_grid_time};
use crate::held_rows::{aggregate_present_rewards, has_own_value};
use crate::read::LiveRow;
use crate::schema::{Field, MISSING, Slot};
use crate::settings::Settings;
use crate::table::Table;

pub(super) enum Assembled {
    Row(LiveRow),
    /// More values of a row that has been returned, which it was not expected to have.
    LateValues(LiveRow),
    /// The held values at a time between two rows.
    Sample(LiveRow),
}

struct OpenRow {
    /// Holds exactly one row.
    table: Table,
    is_returned: bool,
    held_values: HeldValues,
    /// Where values are held, the times and the rewards of the lines since the latest returned row.
    pending_rewards: Vec<(i64, f32)>,
    /// A summand that followed the latest returned row under that row's time.
    late_reward: Option<(i64, f32)>,
    summands: Summands,
    returned_timestamp: Option<i64>,
    /// The feed's time at the latest line that was no update, and at the first update a step or more after it.
    periodic_timestamp: Option<i64>,
    overdue_timestamp: Option<i64>,
    /// For each field, whether the row is incomplete without it.
    is_expected: Vec<bool>,
    /// For each setpoint and the reward, whether the latest row with sensors lacked it.
    was_missing: Vec<bool>,
    /// For each field, whether its latest value came under the timestamp of a step's sensors.
    is_synchronous: Vec<bool>,
    /// The time of the latest line with a sensor, and of the latest with each field.
    sensor_timestamp: i64,
    line_timestamps: Vec<i64>,
    /// The time of the first line of the newest sample: the lines within the tolerance, with one value for each field.
    sample_timestamp: i64,
}

pub(super) struct Assembler<'a> {
    settings: &'a Settings,
    is_needed: Vec<bool>,
    /// The shortest hold time of the required fields that a decision depends on.
    needed_hold_microseconds: i64,
    open_rows: HashMap<String, OpenRow>,
}

impl<'a> Assembler<'a> {
    /// `is_needed` says for each field whether a decision depends on it.
    pub fn new(settings: &'a Settings, is_needed: &[bool]) -> Self {
        let holds = list_needed_fields(is_needed, settings).map(|(index, _)| settings.fields[index].hold_microseconds);
        let needed_hold_microseconds = holds.min().unwrap_or(0);
        Self { settings, is_needed: is_needed.into(), needed_hold_microseconds, open_rows: HashMap::new() }
    }

    pub fn set_needed_fields(&mut self, is_needed: &[bool]) {
        *self = Self { open_rows: std::mem::take(&mut self.open_rows), ..Self::new(self.settings, is_needed) };
    }

    /// A row is returned once it has the values that the previous one had, or else when a later time arrives. Sensors
    /// that are stored on change always need the later time, since only that shows that they did not change.
    ///
    /// As in import, the rows are at the multiples of the step if every required column is held, and otherwise at the
    /// times of those that are not. While those are not sent and no decision needs them, the multiples apply too.
    pub fn push_line(&mut self, line: LiveRow) -> Vec<Assembled> {
        if !line.is_partial {
            return vec![Assembled::Row(line)];
        }
        let Self { settings, ref is_needed, needed_hold_microseconds: needed_hold, .. } = *self;
        let open = self.open_rows.entry(line.series.clone()).or_insert_with(|| OpenRow {
            table: line.table.clone(),
            is_returned: false,
            held_values: HeldValues::new(settings),
            pending_rewards: Vec::new(),
            late_reward: None,
            summands: Summands::default(),
            returned_timestamp: None,
            periodic_timestamp: None,
            overdue_timestamp: None,
            is_expected: is_needed.to_vec(),
            was_missing: vec![false; is_needed.len()],
            is_synchronous: vec![false; is_needed.len()],
            sensor_timestamp: i64::MIN,
            line_timestamps: vec![i64::MIN; is_needed.len()],
            sample_timestamp: line.table.timestamps[0],
        });
        let (open_time, timestamp) = (open.table.timestamps[0], line.table.timestamps[0]);
        let last_time = timestamp - settings.tolerance_microseconds - 1;
        let shortest_hold = settings.find_shortest_hold_microseconds();
        if shortest_hold > 0 {
            let mut rows = open.list_held_rows(last_time, shortest_hold, &line.series, settings);
            rows.extend(open.finish_sample(&line, settings));
            open.record_line(&line.table, settings);
            // Tags report with different delays, but a time from before the held values means that the clock was set back.
            if timestamp > open_time || timestamp < open_time - shortest_hold {
                open.table.timestamps[0] = timestamp;
            }
            return rows;
        }
        let interrupts_step = !open.is_returned
            && (timestamp < open_time || !spans_step(open_time, timestamp, settings))
            && (timestamp - open_time).abs() > settings.tolerance_microseconds
            && !has_only_withheld_values(&open.table, settings);
        if interrupts_step && !settings.holds_values() && has_only_withheld_values(&line.table, settings) {
            return vec![Assembled::Sample(line)];
        }
        let is_update = open.is_update(&line.table, is_needed, settings);
        let is_clock_reset = needed_hold > 0 && open.overdue_timestamp.is_some() && timestamp < open_time - needed_hold;
        if timestamp < open_time - settings.tolerance_microseconds && is_update && !is_clock_reset {
            open.record_line(&line.table, settings);
            return Vec::new();
        }

        let fields = || settings.schema.get_logged_fields();
        let mut rows = Vec::new();
        if (timestamp - open_time).abs() > settings.tolerance_microseconds {
            if !has_only_withheld_values(&open.table, settings) {
                open.update_expected_fields(is_needed, settings);
            }
            rows.extend(open.return_row(&line.series, is_needed, settings));
            if needed_hold > 0 && open.has_only_held_values(timestamp, is_needed, settings) {
                rows.extend(open.list_held_rows(last_time, needed_hold, &line.series, settings));
            }
            (open.table, open.is_returned) = (line.table.clone(), false);
        }
        if !is_update {
            (open.periodic_timestamp, open.overdue_timestamp) = (Some(timestamp.max(open_time)), None);
        } else if open.periodic_timestamp.is_none_or(|time| spans_step(time, timestamp, settings)) {
            open.overdue_timestamp.get_or_insert(timestamp);
        }
        rows.extend(open.finish_sample(&line, settings));
        open.table.overwrite_values(0, &line.table, &settings.schema);
        open.record_line(&line.table, settings);
        let is_complete = fields().filter(|(_, field)| field.slot != Slot::Terminal).all(|(index, field)| {
            let is_held = settings.fields[index].hold_microseconds > 0 && !is_outcome(field, settings);
            let may_change = is_held && open.held_values.has_value(index);
            !(open.is_expected[index] || may_change) || !open.table.get_value(0, field.slot).is_nan()
        });
        if open.is_returned {
            rows.push(Assembled::LateValues(line));
        } else if is_complete {
            rows.extend(open.return_row(&line.series, is_needed, settings));
        }
        rows
    }

    /// Returns the rows that are still open at the end of the stream.
    pub fn finish_rows(&mut self) -> Vec<Assembled> {
        let Self { settings, ref is_needed, needed_hold_microseconds: needed_hold, .. } = *self;
        let mut open_rows: Vec<_> = self.open_rows.drain().collect();
        open_rows.sort_by(|first, second| first.0.cmp(&second.0));
        let finish_row = |(series, mut open): (String, OpenRow)| {
            let timestamp = open.table.timestamps[0];
            let hold = match settings.find_shortest_hold_microseconds() {
                0 if needed_hold > 0 && open.has_only_held_values(timestamp, is_needed, settings) => needed_hold,
                0 => return open.return_row(&series, is_needed, settings).into_iter().collect(),
                shortest_hold => shortest_hold,
            };
            open.list_held_rows(timestamp + settings.tolerance_microseconds, hold, &series, settings)
        };
        open_rows.into_iter().flat_map(finish_row).collect()
    }
}

/// Returns the required fields that a decision depends on.
fn list_needed_fields<'a>(is_needed: &'a [bool], settings: &'a Settings) -> impl Iterator<Item = (usize, &'a Field)> {
    settings.schema.get_logged_fields().filter(|&(index, field)| is_needed[index] && !field.is_optional)
}

/// Import never reads such a column, so nothing has required its timestamps to be those of the steps.
fn has_only_withheld_values(table: &Table, settings: &Settings) -> bool {
    let fields = settings.schema.get_logged_fields().filter(|(_, field)| !table.get_value(0, field.slot).is_nan());
    fields.map(|(_, field)| field.is_withheld).min().unwrap_or(false)
}

fn spans_step(first_time: i64, second_time: i64, settings: &Settings) -> bool {
    first_time.abs_diff(second_time) >= settings.step_microseconds.abs_diff(settings.tolerance_microseconds)
}

/// Returns true for a setpoint or the reward, which describe the step that a row ends.
fn is_outcome(field: &Field, settings: &Settings) -> bool {
    field.slot == Slot::Reward || !settings.is_sensor(field)
}

impl OpenRow {
    /// Returns true if the only row of `table` is no step, but updates the values that later steps hold.
    fn is_update(&self, table: &Table, is_needed: &[bool], settings: &Settings) -> bool {
        // A setpoint can be stamped later than the sensors that give the steps their times.
        let has_sensor = |is_selected: &dyn Fn(usize) -> bool| {
            let fields = settings.schema.get_logged_fields().filter(|&(index, field)| {
                is_selected(index)
                    && settings.fields[index].hold_microseconds == 0
                    && !field.is_optional
                    && !is_outcome(field, settings)
            });
            fields.map(|(_, field)| !table.get_value(0, field.slot).is_nan()).max()
        };
        // A feed may lack a sensor that no decision needs, such as a meter.
        let is_reporting = |index: usize| !spans_step(self.line_timestamps[index], table.timestamps[0], settings);
        let is_step = || {
            let has_sensor = has_sensor(&|index| is_needed[index]).or_else(|| has_sensor(&is_reporting));
            has_sensor.unwrap_or_else(|| has_own_value(table, 0, settings))
        };
        settings.holds_values() && !is_step() && !table.is_terminal(0)
    }

    /// Returns true if each needed field has had a value, and at `timestamp` the columns that are not held are overdue
    /// by a step. A gap in the whole feed does not count.
    fn has_only_held_values(&self, timestamp: i64, is_needed: &[bool], settings: &Settings) -> bool {
        self.overdue_timestamp.is_some_and(|time| spans_step(time, timestamp, settings))
            && list_needed_fields(is_needed, settings).all(|(index, _)| self.held_values.has_value(index))
    }

    /// Makes the next row wait for the values of the open one, whose lines have ended.
    fn update_expected_fields(&mut self, is_needed: &[bool], settings: &Settings) {
        // A reward or a setpoint at a time of its own says nothing about the lines of a step.
        let has_sensor = self.sensor_timestamp >= self.table.timestamps[0] - settings.tolerance_microseconds;
        let is_step = has_sensor && !self.is_update(&self.table, is_needed, settings);
        for (index, field) in settings.schema.get_logged_fields() {
            let is_held = settings.fields[index].hold_microseconds > 0 && field.slot != Slot::Reward;
            let is_present = !self.table.get_value(0, field.slot).is_nan();
            if is_present {
                self.is_synchronous[index] = is_step && self.line_timestamps[index] <= self.sensor_timestamp;
            }
            if !is_step {
                // The first row need not wait for a setpoint that is held already.
                let is_known = is_held && self.returned_timestamp.is_none() && self.held_values.has_value(index);
                self.is_expected[index] &= !is_known;
                continue;
            }
            let is_required = is_needed[index] && !field.is_optional;
            if !is_outcome(field, settings) {
                self.is_expected[index] = is_present || is_required;
                continue;
            }
            // A held setpoint that is later than the sensors has changed since, as it does after the advice.
            let is_present = is_present && !(is_held && self.line_timestamps[index] > self.sensor_timestamp);
            // Waiting for a value that is logged only in some steps would delay the others' advice.
            let is_regular = !std::mem::replace(&mut self.was_missing[index], !is_present);
            let is_summand = field.slot == Slot::Reward && settings.format.is_reward_summed();
            // A setpoint with a ramp that is sent on change may follow the sensors of any step.
            let may_change = is_held && is_needed[index] && self.is_synchronous[index];
            self.is_expected[index] =
                is_present && (is_regular || is_needed[index] || is_summand) || is_required && !is_held || may_change;
        }
    }

    /// Returns the sample that `line` ends, unless a row has shown it. Call it before [`Self::record_line`].
    fn finish_sample(&mut self, line: &LiveRow, settings: &Settings) -> Option<Assembled> {
        let (start, timestamp) = (self.sample_timestamp, line.table.timestamps[0]);
        let is_overwritten = settings.schema.get_logged_fields().any(|(index, field)| {
            (start..timestamp).contains(&self.line_timestamps[index]) && !line.table.get_value(0, field.slot).is_nan()
        });
        if !settings.holds_values() || (timestamp - start).abs() <= settings.tolerance_microseconds && !is_overwritten {
            return None;
        }
        self.sample_timestamp = timestamp;
        let mut table = Table::new(&settings.schema);
        table.push_row(start);
        self.held_values.fill_live_row(&mut table, 0, settings);
        let is_shown = self.returned_timestamp? >= start - settings.tolerance_microseconds;
        let sample =
            LiveRow { table, series: line.series.clone(), later_timestamp: None, is_partial: true, prorated_sum: None };
        (!is_shown).then_some(Assembled::Sample(sample))
    }

    fn record_line(&mut self, line: &Table, settings: &Settings) {
        for (index, field) in settings.schema.get_logged_fields() {
            if !line.get_value(0, field.slot).is_nan() {
                self.line_timestamps[index] = line.timestamps[0];
                if !is_outcome(field, settings) {
                    self.sensor_timestamp = line.timestamps[0];
                }
            }
        }
        if !settings.holds_values() {
            return;
        }
        self.held_values.record_row(line, 0, settings);
        if settings.format.is_reward_summed() {
            self.summands.record_reward(line.timestamps[0], line.rewards[0], settings);
        }
        let is_late = self.is_returned
            && (line.timestamps[0] - self.table.timestamps[0]).abs() <= settings.tolerance_microseconds;
        if settings.format.reward_aggregation.is_some() && !line.rewards[0].is_nan() && !is_late {
            let earliest_time = line.timestamps[0] - settings.step_microseconds - settings.tolerance_microseconds;
            self.pending_rewards.retain(|&(timestamp, _)| timestamp >= earliest_time);
            self.pending_rewards.push((line.timestamps[0], line.rewards[0]));
        } else if settings.format.is_reward_summed() && !line.rewards[0].is_nan() {
            self.late_reward = Some((line.timestamps[0], line.rewards[0]));
        }
    }

    /// Returns the open row, unless it has been returned or is no step.
    fn return_row(&mut self, series: &str, is_needed: &[bool], settings: &Settings) -> Option<Assembled> {
        if self.is_returned || self.is_update(&self.table, is_needed, settings) {
            return None;
        }
        if has_only_withheld_values(&self.table, settings) {
            let (table, series) = (self.table.clone(), series.into());
            return Some(Assembled::Sample(LiveRow {
                table,
                series,
                later_timestamp: None,
                is_partial: true,
                prorated_sum: None,
            }));
        }
        self.is_returned = true;
        Some(self.complete_row(self.table.clone(), series, settings))
    }

    /// Adds the held values and the pending rewards to the only row of `table`.
    fn complete_row(&mut self, mut table: Table, series: &str, settings: &Settings) -> Assembled {
        if settings.holds_values() {
            self.held_values.fill_live_row(&mut table, 0, settings);
            let earliest_time = table.timestamps[0] - settings.step_microseconds - settings.tolerance_microseconds;
            // No row waits for a summand that only some rows have, so the next row of its step takes it.
            let late_reward =
                self.late_reward.take().filter(|&(time, _)| !spans_step(time, table.timestamps[0], settings));
            self.pending_rewards.extend(late_reward);
            let rewards = self.pending_rewards.drain(..).filter(|&(timestamp, _)| timestamp >= earliest_time);
            let reward = aggregate_present_rewards(&rewards.map(|(_, reward)| reward).collect::<Vec<_>>(), settings);
            let has_predecessor = self.returned_timestamp.replace(table.timestamps[0]) >= Some(earliest_time);
            // After a gap, some of the step's summands may be missing.
            if settings.format.is_reward_summed() && !has_predecessor {
                table.set_value(0, Slot::Reward, MISSING);
            } else if let Some(reward) = reward {
                table.set_value(0, Slot::Reward, reward);
            }
        }
        let prorated_sum = self.summands.prorate_sum(settings);
        Assembled::Row(LiveRow { table, series: series.into(), later_timestamp: None, is_partial: true, prorated_sum })
    }

    /// Returns a row for each multiple of the step from the newest line to `last_time`, until a value expires.
    fn list_held_rows(
        &mut self,
        last_time: i64,
        hold_microseconds: i64,
        series: &str,
        settings: &Settings,
    ) -> Vec<Assembled> {
        let timestamp = self.table.timestamps[0];
        let expiry = timestamp + hold_microseconds + settings.tolerance_microseconds;
        let grid_times =
            (find_grid_time(timestamp, settings)..=last_time.min(expiry)).step_by(settings.step_microseconds as usize);
        let create_held_row = |grid_time| {
            let mut table = Table::new(&settings.schema);
            table.push_row(grid_time);
            self.complete_row(table, series, settings)
        };
        grid_times.map(create_held_row).collect()
    }
}
