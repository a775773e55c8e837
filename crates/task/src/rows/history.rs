//! The recent rows of each live series: as many as the task's expressions need.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::{Deserialize, Serialize};

use super::Row;
use super::frozen::{Frozen, FrozenDetector, SensorState};
use super::meter_interpolation::MeterInterpolator;
use super::recent_rows::RecentRows;
use super::summands::Summands;
use crate::align::{HeldValues, aggregate_rewards, find_nearest_index};
use crate::derive::{derive_fields, derive_running_in_chains};
use crate::held_rows::aggregate_present_rewards;
use crate::read::LiveRow;
use crate::schema::{MISSING, Slot};
use crate::settings::Settings;
use crate::soft_sensors::estimate_live_constraints;
use crate::table::Table;

/// What live rows have shown about each sensor. Without it, a sensor that froze or failed before a restart would pass
/// for a constant or an absent one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SensorHistory {
    reported_columns: BTreeSet<String>,
    /// By series, and then by column.
    sensors: BTreeMap<String, BTreeMap<String, SensorState>>,
}

#[derive(Clone)]
struct SeriesHistory {
    /// Rows as they were read, in time order.
    table: Table,
    held_values: HeldValues,
    /// If every required column is held, the time of each wide row and `held_values` after it.
    held_snapshots: Vec<(i64, HeldValues)>,
    frozen_detector: FrozenDetector,
    meter_interpolator: MeterInterpolator,
    summands: Summands,
    /// [`LiveRow::prorated_sum`] of the newest row. `summands` has the times of the rows instead of the rewards'.
    prorated_sum: Option<f64>,
    /// For each action with an implicit ramp, the time and the value of its latest known base.
    latest_bases: Vec<Option<(i64, f32)>>,
}

/// A step of a chain.
#[derive(Clone, Copy)]
struct ChainStep {
    timestamp: i64,
    /// The stored row at that time or, if `is_held`, the last one before it.
    row: usize,
    is_held: bool,
}

impl SeriesHistory {
    /// Returns the values that were held at `timestamp`, unless a required one had expired.
    fn find_held_values(&self, timestamp: i64, settings: &Settings) -> Option<&HeldValues> {
        let tolerance = settings.tolerance_microseconds;
        let count = self.held_snapshots.partition_point(|&(time, _)| time <= timestamp + tolerance);
        let (time, values) = self.held_snapshots[..count].last()?;
        (timestamp - time <= settings.find_shortest_hold_microseconds() + tolerance).then_some(values)
    }

    fn find_predecessor(&self, step: &ChainStep, settings: &Settings) -> Option<ChainStep> {
        let (end, target) = (step.row + usize::from(step.is_held), step.timestamp - settings.step_microseconds);
        let timestamps = &self.table.timestamps[..end];
        let predecessor = match find_nearest_index(timestamps, target, settings) {
            Some(row) => ChainStep { timestamp: timestamps[row], row, is_held: false },
            None => {
                self.find_held_values(target, settings)?;
                let row = timestamps.partition_point(|&time| time < target).checked_sub(1)?;
                ChainStep { timestamp: target, row, is_held: true }
            }
        };
        (predecessor.row..end).all(|row| !self.table.is_terminal(row)).then_some(predecessor)
    }

    /// Returns the steps that end with the newest row, oldest first.
    fn list_chain_steps(&self, max_count: usize, settings: &Settings) -> Vec<ChainStep> {
        let row = self.table.count_rows() - 1;
        let newest = ChainStep { timestamp: self.table.timestamps[row], row, is_held: false };
        let steps = std::iter::successors(Some(newest), |step| self.find_predecessor(step, settings));
        let mut steps: Vec<_> = steps.take(max_count).collect();
        steps.reverse();
        steps
    }

    /// A live row is read before its decision, so the setpoints and the reward of the newest belong to the row one step
    /// earlier. If rewards are summed, returns their sum over that step, whether or not it has a row.
    fn complete_previous_row(&mut self, is_partial: bool, settings: &Settings) -> f64 {
        let (Self { table, summands, prorated_sum, .. }, is_summed) = (self, settings.format.is_reward_summed());
        let row = table.count_rows() - 1;
        let (target, mut step_sum) = (table.timestamps[row] - settings.step_microseconds, MISSING);
        if is_summed {
            summands.record_reward(table.timestamps[row], table.rewards[row], settings);
            step_sum = summands.sum_step(target + settings.tolerance_microseconds, settings);
            step_sum = prorated_sum.filter(|_| step_sum.is_finite()).unwrap_or(step_sum);
        }
        let Some(previous_row) = find_nearest_index(&table.timestamps[..row], target, settings) else {
            return step_sum;
        };
        for (_, field) in settings.schema.get_logged_fields() {
            let step_rewards = &table.rewards[previous_row + 1..=row];
            let value = match field.slot {
                Slot::Reward if is_summed && settings.holds_values() => {
                    let prorate_sum = |sum| prorated_sum.or_else(|| summands.prorate_sum(settings)).unwrap_or(sum);
                    aggregate_present_rewards(step_rewards, settings).map_or(MISSING, prorate_sum)
                }
                Slot::Reward if is_summed => step_sum,
                Slot::Reward if settings.format.reward_aggregation.is_some() => {
                    aggregate_rewards(step_rewards, settings)
                }
                Slot::Reward => {
                    step_rewards.iter().rfind(|reward| !reward.is_nan()).map_or(MISSING, |&reward| reward.into())
                }
                slot if settings.actions.iter().any(|action| action.name == field.name) => table.get_value(row, slot),
                _ => continue,
            };
            // No row waits for a rate that is logged only in some steps, so the latest one counts for the next step.
            let keeps_rate = is_partial && field.slot == Slot::Reward && !is_summed && value.is_nan();
            if !keeps_rate {
                table.set_value(previous_row, field.slot, value);
            }
        }
        table.rewards[previous_row].into()
    }

    /// Appends the row that the feed would have sent for a step between two of its rows.
    fn append_held_row(&self, chain: &mut Table, timestamp: i64, settings: &Settings) {
        let [start, end] = [timestamp, timestamp + settings.step_microseconds].map(|time| {
            let mut table = Table::new(&settings.schema);
            table.push_row(time);
            self.find_held_values(time, settings).inspect(|values| values.fill_live_row(&mut table, 0, settings));
            table
        });
        let row = chain.append_row(&start, 0);
        settings
            .list_setpoint_fields()
            .for_each(|field| chain.set_value(row, field.slot, end.get_value(0, field.slot)));
    }
}

/// The newest row of a series after its predecessors, with all expressions evaluated.
pub(super) struct Chain {
    pub table: Table,
    /// The same with [`History::is_absent_for_policy`], if that differs from [`History::is_absent`].
    pub policy_table: Option<Table>,
    pub frozen: Option<Frozen>,
    pub has_suspect_zero: bool,
    /// The reward of the step that the newest row ends, if no row begins that step.
    pub interpolated_reward: Option<f32>,
}

pub(super) struct History {
    series: HashMap<String, SeriesHistory>,
    /// By series. They are apart from `series`, which is copied for each poll.
    recent_rows: HashMap<String, RecentRows>,
    /// One more step than any expression needs, for the previous row's action and reward.
    step_count: usize,
    /// For each field, whether any row had a value. A sensor that stops reporting is missing, not absent.
    has_reported: Vec<bool>,
    pub is_absent: Vec<bool>,
    /// For each field, whether it was absent from the log that the policy was derived from.
    pub is_untrained: Vec<bool>,
    pub is_absent_for_policy: Vec<bool>,
    /// From before the restart. A series takes its states from it with its first row.
    restored: SensorHistory,
}

impl History {
    pub fn new(settings: &Settings, restored: SensorHistory) -> Self {
        let has_reported: Vec<_> =
            settings.schema.fields.iter().map(|field| restored.reported_columns.contains(&field.name)).collect();
        let is_absent = settings.schema.mark_absent_fields(|index| !has_reported[index]);
        Self {
            series: HashMap::new(),
            recent_rows: HashMap::new(),
            step_count: 1 + settings.schema.count_history_steps().into_iter().max().unwrap_or(0),
            is_untrained: vec![false; is_absent.len()],
            is_absent_for_policy: is_absent.clone(),
            is_absent,
            has_reported,
            restored,
        }
    }

    /// Returns a copy without the rows of other series.
    pub fn copy_for_series(&self, name: &str) -> Self {
        Self {
            series: self.series.get(name).map(|series| (name.into(), series.clone())).into_iter().collect(),
            recent_rows: HashMap::new(),
            step_count: self.step_count,
            has_reported: self.has_reported.clone(),
            is_absent: self.is_absent.clone(),
            is_untrained: self.is_untrained.clone(),
            is_absent_for_policy: self.is_absent_for_policy.clone(),
            restored: self.restored.clone(),
        }
    }

    pub fn copy_newest_row(&self, series: &str) -> Option<Table> {
        self.series.get(series).map(|series| series.table.extract_row(series.table.count_rows() - 1))
    }

    /// Forgets all rows, and continues from `restored`.
    pub fn restore_sensors(&mut self, restored: SensorHistory, settings: &Settings) {
        self.is_untrained = std::mem::replace(self, Self::new(settings, restored)).is_untrained;
        self.update_absent_fields(settings);
    }

    /// Ignores the reported columns of `stored`, since a sensor that was removed since then would stay missing.
    pub fn merge_sensors(&mut self, stored: SensorHistory, settings: &Settings) -> Option<Frozen> {
        let mut frozen = None;
        for (name, states) in stored.sensors {
            if let Some(series) = self.series.get_mut(&name) {
                frozen = frozen.or(series.frozen_detector.merge_states(states, &self.is_untrained, settings));
            } else {
                let restored = self.restored.sensors.entry(name).or_default();
                for (column, state) in states {
                    restored.entry(column).or_default().merge_from(state);
                }
            }
        }
        frozen
    }

    pub fn clear_rows(&mut self, settings: &Settings) {
        let restored = std::mem::take(&mut self.restored);
        self.restore_sensors(restored, settings);
    }

    pub fn update_absent_fields(&mut self, settings: &Settings) {
        self.is_absent = settings.schema.mark_absent_fields(|index| !self.has_reported[index]);
        self.is_absent_for_policy =
            settings.schema.mark_absent_fields(|index| !self.has_reported[index] || self.is_untrained[index]);
    }

    pub fn get_sensor_history(&self, settings: &Settings) -> SensorHistory {
        let reported_fields = settings.schema.get_logged_fields().filter(|&(index, _)| self.has_reported[index]);
        let mut sensors = self.restored.sensors.clone();
        sensors.extend(
            self.series.iter().map(|(name, series)| (name.clone(), series.frozen_detector.list_states(settings))),
        );
        SensorHistory { reported_columns: reported_fields.map(|(_, field)| field.name.clone()).collect(), sensors }
    }

    /// Adds the values of `line` to the newest row of its series, and to the step that this row ends.
    pub fn add_late_values(&mut self, line: &LiveRow, settings: &Settings) {
        let Some(history) = self.series.get_mut(&line.series) else { return };
        let row = history.table.count_rows() - 1;
        // Such values belong to a repeated row, which was not stored again.
        if line.table.timestamps[0] < history.table.timestamps[row] - settings.tolerance_microseconds {
            return;
        }
        for (index, field) in settings.schema.get_logged_fields() {
            // A summand must not replace the row's sum, and the next row gets a held setpoint.
            let is_ignored = match field.slot {
                Slot::Reward => settings.holds_values() && settings.format.is_reward_summed(),
                _ => !settings.is_sensor(field) && settings.fields[index].hold_microseconds > 0,
            };
            let value = line.table.get_value(0, field.slot);
            if !value.is_nan() && !is_ignored {
                history.table.set_value(row, field.slot, value);
            }
        }
        history.complete_previous_row(true, settings);
    }

    /// Starts each implicit ramp of `row`, the newest of its series, on the latest known base before it. The offset in
    /// force was set on that base, whatever the row rate.
    pub fn set_implicit_ramp_origins(&mut self, row: &mut Row, settings: &Settings) {
        let Some(series) = self.series.get_mut(&row.series) else { return };
        let timestamp = row.timestamp.as_microsecond();
        let is_recent = |&(time, _): &(i64, f32)| 2 * (timestamp - time) <= 3 * settings.step_microseconds;
        for (index, _) in settings.actions.iter().enumerate().filter(|(_, action)| action.has_implicit_ramp()) {
            let latest_base = &mut series.latest_bases[index];
            if let Some((_, base)) = latest_base.filter(is_recent).filter(|_| row.action[index].is_finite()) {
                (row.previous_action[index], row.previous_action_bases[index]) = (row.action[index], base);
            }
            if row.action_bases[index].is_finite() {
                *latest_base = Some((timestamp, row.action_bases[index]));
            }
        }
    }

    /// Returns the result of the earlier row that `row` repeats. Storing it again would discard the series' rows.
    pub fn find_original(&self, row: &LiveRow, settings: &Settings) -> Option<&Row> {
        self.recent_rows.get(&row.series)?.find_original(row, settings)
    }

    /// A repetition that begins before the retained rows has all the rows that the expressions need.
    pub fn record_result(&mut self, row: &LiveRow, result: &Row, settings: &Settings) {
        let retention_microseconds = self.compute_retention_microseconds(settings);
        let recent_rows = self.recent_rows.entry(row.series.clone()).or_default();
        recent_rows.record_row(row, result, retention_microseconds, settings);
    }

    fn compute_retention_microseconds(&self, settings: &Settings) -> i64 {
        (settings.step_microseconds + settings.tolerance_microseconds).saturating_mul(self.step_count as i64)
    }

    /// Stores `row`, and returns its chain.
    pub fn derive_chain(&mut self, row: &LiveRow, settings: &Settings) -> Chain {
        let LiveRow { table: row, series, is_partial, prorated_sum, .. } = row;
        let retention_microseconds = self.compute_retention_microseconds(settings);
        for (index, field) in settings.schema.get_logged_fields() {
            if !row.get_value(0, field.slot).is_nan() && !std::mem::replace(&mut self.has_reported[index], true) {
                self.update_absent_fields(settings);
            }
        }
        let create_history = |states| SeriesHistory {
            table: Table::new(&settings.schema),
            held_values: HeldValues::new(settings),
            held_snapshots: Vec::new(),
            frozen_detector: FrozenDetector::new(settings, states),
            meter_interpolator: MeterInterpolator::default(),
            summands: Summands::default(),
            prorated_sum: None,
            latest_bases: vec![None; settings.actions.len()],
        };
        let history = self
            .series
            .entry(series.clone())
            .or_insert_with(|| create_history(self.restored.sensors.remove(series).unwrap_or_default()));
        let timestamp = row.timestamps[0];
        // After the clock was set back, the stored rows are not this row's past.
        if history.table.timestamps.last().is_some_and(|&last| timestamp < last) {
            *history = create_history(history.frozen_detector.list_states(settings));
        }
        let newest_row = history.table.append_row(row, 0);
        // A row that was assembled from several lines has its held values already.
        if settings.holds_values() && !is_partial {
            history.held_values.record_row(&history.table, newest_row, settings);
            history.held_values.fill_live_row(&mut history.table, newest_row, settings);
            if settings.find_shortest_hold_microseconds() > 0 {
                history.held_snapshots.push((timestamp, history.held_values.clone()));
            }
        }
        history.prorated_sum = *prorated_sum;
        let step_sum = history.complete_previous_row(*is_partial, settings);

        let steps = history.list_chain_steps(self.step_count + 1, settings);
        let mut chain = Table::new(&settings.schema);
        for step in &steps {
            match step.is_held {
                true => history.append_held_row(&mut chain, step.timestamp, settings),
                false => drop(chain.append_row(&history.table, step.row)),
            }
        }
        let (SeriesHistory { table, held_snapshots, frozen_detector, meter_interpolator, .. }, row_count) =
            (history, steps.len());
        if let Some(slot) = settings.schema.running_slot {
            derive_running_in_chains(&mut chain, std::iter::once(0..row_count), settings, &self.is_absent);
            table.set_value(newest_row, slot, chain.get_value(row_count - 1, slot));
        }
        let frozen = frozen_detector.push_row(table, newest_row, &self.is_untrained, settings);
        chain.set_row_count(row_count - 1);
        chain.append_row(table, newest_row);
        // One of several summands must not be mistaken for the step's reward.
        if settings.format.is_reward_summed() {
            chain.set_value(row_count - 1, Slot::Reward, step_sum);
        }
        let derive_table = |mut chain: Table, is_absent: &[bool]| {
            let rows = 0..chain.count_rows();
            derive_fields(&mut chain, rows, settings, is_absent);
            estimate_live_constraints(&mut chain, settings, is_absent, |slot| table.get_value(newest_row, slot));
            // A meter's difference from a held reading covers more than one step.
            for (row, _) in steps.iter().enumerate().filter(|(_, step)| step.is_held) {
                chain.set_value(row, Slot::Reward, MISSING);
            }
            chain
        };
        let policy_table = (self.is_absent_for_policy != self.is_absent)
            .then(|| derive_table(chain.clone(), &self.is_absent_for_policy));
        let has_suspect_zero = frozen_detector.has_suspect_zero(timestamp, settings);
        meter_interpolator.record_row(table, settings);
        let interpolated_step =
            (row_count == 1).then(|| meter_interpolator.interpolate_step(table, settings)).flatten();
        let interpolated_reward = interpolated_step
            .map(|step| derive_table(step, &self.is_absent).rewards[0])
            .filter(|reward| reward.is_finite());
        let chain = Chain {
            table: derive_table(chain, &self.is_absent),
            policy_table,
            frozen,
            has_suspect_zero,
            interpolated_reward,
        };

        let mut expiry = timestamp.saturating_sub(retention_microseconds);
        // The last row before the oldest step gives its held values.
        if let Some(index) = held_snapshots.partition_point(|&(time, _)| time < expiry).checked_sub(1) {
            expiry = held_snapshots[index].0;
            held_snapshots.drain(..index);
        }
        table.remove_first_rows(table.timestamps.partition_point(|&timestamp| timestamp < expiry));
        chain
    }
}
