//! Builds the [`Row`] for a live sample, which starts a step or lies within one.
//!
//! A sample within a step has no step exactly one step before it. As the current step its lags are too old, and as the
//! next they are too recent: a meter's difference is too large in one and too small in the other. So a constraint with
//! history fails only if it does in both, and an observation with history is that of the step's start.

use std::ops::Range;

use super::series::{Context, LiveSeries, Steps};
use super::{DerivedRows, Row, RowReader};
use crate::align::split_chains;
use crate::contracts::settle_rewards;
use crate::derive::derive_fields;
use crate::report::convert_timestamp;
use crate::schema::{MISSING, Slot};
use crate::table::Table;

/// Steps with all expressions evaluated, for the plant and, if it lacks a column of the plant, for the policy.
struct DerivedSteps {
    tables: Vec<Table>,
    chains: Vec<Range<usize>>,
}

/// One series at the time of an answer.
pub(super) struct SeriesEvaluator<'a> {
    pub reader: &'a RowReader,
    pub name: &'a str,
    pub series: &'a mut LiveSeries,
    pub context: Context<'a>,
    pub is_absent_for_policy: &'a [bool],
}

impl SeriesEvaluator<'_> {
    fn list_absent_fields(&self) -> impl Iterator<Item = &[bool]> {
        let differs = self.is_absent_for_policy != self.context.is_absent;
        [self.context.is_absent].into_iter().chain(differs.then_some(self.is_absent_for_policy))
    }

    fn derive_steps(&self, steps: &Table) -> DerivedSteps {
        let settings = self.context.settings;
        let chains = split_chains(steps, 0..steps.count_rows(), self.context.contracts.grid);
        let derive_table = |is_absent| {
            let mut table = steps.clone();
            chains.iter().for_each(|chain| derive_fields(&mut table, chain.clone(), settings, is_absent));
            table
        };
        DerivedSteps { tables: self.list_absent_fields().map(derive_table).collect(), chains }
    }

    fn build_last_row(&self, DerivedSteps { tables, chains }: &DerivedSteps) -> Row {
        let mut rows =
            tables.iter().zip(self.list_absent_fields()).map(|(table, is_absent)| DerivedRows { table, is_absent });
        let (plant_rows, chain) = (rows.next().expect("the plant has a table"), &chains[chains.len() - 1]);
        self.reader.build_row(plant_rows, rows.next(), chain.end - 1, chain.start, self.name, self.context.contracts)
    }

    /// Returns the steps that the expressions of the last one read, and those since `earliest_time`.
    fn select_recent_steps(&self, steps: &Table, earliest_time: i64) -> Table {
        let first_row = steps.timestamps.partition_point(|&time| time < earliest_time).min(steps.count_rows() - 1);
        steps.extract_rows(first_row.saturating_sub(self.context.history_step_count)..steps.count_rows())
    }

    /// Returns the row of the stored sample at `time`, or of the values that are held then.
    pub fn answer_time(&mut self, time: i64) -> Row {
        let Context { settings, contracts, .. } = self.context;
        let (grid, sample) = (contracts.grid, self.series.get_sample(time, settings));
        let Steps { table: mut steps, frozen, start_time } = self.series.list_steps(time, &self.context);
        let is_held_start =
            |start: i64| self.context.grid_hold_microseconds > 0 && (start - time).abs() <= grid.tolerance;
        let mut starts_step = start_time.is_some_and(|start| start == sample.timestamps[0] || is_held_start(start));
        if steps.timestamps.last().is_none_or(|&start| grid.find_index(start) < grid.find_index(time)) {
            steps.append_row(&sample, 0);
            starts_step = true;
        }
        // A counter's update before the unsettled steps starts their interpolation.
        let delay = contracts.count_lookback_steps() as i64 * grid.step;
        let mut recent_steps = self.select_recent_steps(&steps, self.series.settled_time.saturating_sub(delay));
        let last_row = recent_steps.count_rows() - 1;
        if settings.format.is_reward_summed() {
            // One of several amounts must not be mistaken for the step's reward.
            recent_steps.set_value(last_row, Slot::Reward, MISSING);
        }
        let mut derived = self.derive_steps(&recent_steps);
        let inner_row = (!starts_step).then(|| self.evaluate_inner_sample(&steps, sample.clone(), Some(&derived)));
        let (table, is_absent) = (derived.tables.last_mut().expect("the plant has a table"), self.is_absent_for_policy);
        settle_rewards(table, &derived.chains, contracts, is_absent, settings);
        let rows = derived.chains.iter().flat_map(|chain| chain.start..chain.end - 1);
        let is_new =
            |&row: &usize| table.timestamps[row + 1] > self.series.settled_time && table.rewards[row].is_finite();
        let (rows, mut settled_rewards): (Vec<_>, _) = (rows.filter(is_new).collect(), Vec::new());
        let end_time = Some(table.timestamps[last_row]);
        let period = self.series.update_time.zip(end_time);
        let is_comparable = period.is_none_or(|(start, end)| contracts.is_comparable(end - start));
        let step_index = self.series.step_counter.record_step(table.timestamps[last_row], grid);
        for row in rows {
            if is_comparable {
                self.series.update_time = end_time;
                let next_index = self.series.step_counter.find_index(table.timestamps[row + 1], grid);
                settled_rewards.push((next_index - 1, table.rewards[row]));
                self.series.settled_time = table.timestamps[row + 1];
            } else {
                table.rewards[row] = f32::NAN;
            }
        }
        let step_row = self.build_last_row(&derived);
        let previous_reward = step_row.previous_reward;
        let row = inner_row.unwrap_or(step_row);
        let mut row = Row { timestamp: convert_timestamp(time), step_index, previous_reward, settled_rewards, ..row };
        if derived.chains.last().is_some_and(|chain| chain.len() > 1) {
            self.set_actions_in_force(&mut row, &derived.tables[0], &sample);
        }
        self.set_implicit_ramp_origins(&mut row);
        self.reader.add_frozen_problem(row, frozen)
    }

    /// Returns the row of `sample`, which lies within the step at `step_time`. It stores nothing.
    pub fn evaluate_sample(&mut self, step_time: i64, mut sample: Table) -> Row {
        let Context { settings, contracts, .. } = self.context;
        let mut steps = self.series.list_steps(step_time, &self.context).table;
        let index = contracts.grid.find_index(step_time);
        if steps.timestamps.last().is_none_or(|&start| contracts.grid.find_index(start) < index) {
            steps.push_row(step_time);
        }
        self.series.fill_held_values(&mut sample, settings);
        let is_in_running = settings.schema.mark_dependencies(|slot| Some(slot) == settings.schema.running_slot);
        for (index, field) in settings.schema.get_logged_fields() {
            if is_in_running[index] && sample.get_value(0, field.slot).is_nan() {
                sample.set_value(0, field.slot, steps.get_value(steps.count_rows() - 1, field.slot));
            }
        }
        self.evaluate_inner_sample(&steps, sample, None)
    }

    /// `sample` lies within the last of `steps`, whose expressions `step_start` has.
    fn evaluate_inner_sample(&self, steps: &Table, mut sample: Table, step_start: Option<&DerivedSteps>) -> Row {
        let (settings, schema) = (self.context.settings, &self.context.settings.schema);
        let has_history = |slot| settings.history_step_counts[schema.find_field_index(slot)] > 0;
        let mut next_steps = self.select_recent_steps(steps, i64::MAX);
        let (row, time) = (next_steps.count_rows() - 1, sample.timestamps[0]);
        let mut current_steps = next_steps.extract_rows(0..row);
        sample.timestamps[0] = next_steps.timestamps[row];
        if settings.format.is_reward_summed() {
            sample.set_value(0, Slot::Reward, MISSING);
        }
        current_steps.append_row(&sample, 0);
        let mut current = self.derive_steps(&current_steps);
        let is_step_excluded = current.tables[0].is_stopped(row, schema);
        if schema.constraint_slots.iter().chain(&schema.running_slot).any(|&slot| has_history(slot)) {
            settings
                .list_setpoint_fields()
                .for_each(|field| next_steps.set_value(row, field.slot, sample.get_value(0, field.slot)));
            sample.timestamps[0] += settings.step_microseconds;
            next_steps.append_row(&sample, 0);
            for (table, next_table) in current.tables.iter_mut().zip(&self.derive_steps(&next_steps).tables) {
                self.remove_unconfirmed_failures(table, next_table, has_history);
            }
        }
        for (table, start_table) in current.tables.iter_mut().zip(step_start.iter().flat_map(|start| &start.tables)) {
            for slot in (0..table.observation_count).map(Slot::Observation).filter(|&slot| has_history(slot)) {
                table.set_value(row, slot, start_table.get_value(start_table.count_rows() - 1, slot));
            }
        }
        let step_index =
            self.series.step_counter.find_index(current.tables[0].timestamps[row], self.context.contracts.grid);
        let mut row = Row { timestamp: convert_timestamp(time), step_index, ..self.build_last_row(&current) };
        // That the next step would be running does not make a violation count in this one, such as a start-up step.
        row.is_running &= !(is_step_excluded && row.violation.is_some());
        row
    }

    /// The last row of `table` is the sample as the current step, and that of `next_table` as the next.
    fn remove_unconfirmed_failures(&self, table: &mut Table, next_table: &Table, has_history: impl Fn(Slot) -> bool) {
        let (settings, schema) = (self.context.settings, &self.context.settings.schema);
        let (row, next_row) = (table.count_rows() - 1, next_table.count_rows() - 1);
        for (&slot, &(min, max)) in schema.constraint_slots.iter().zip(&settings.constraint_bounds) {
            let clamp_to_bounds = |value: f64| value.max(min.into()).min(max.into());
            let (current, next) = (table.get_value(row, slot), next_table.get_value(next_row, slot));
            let value = match (current.is_finite(), next.is_finite()) {
                _ if !has_history(slot) => current,
                (true, true) => clamp_to_bounds(current).clamp(current.min(next), current.max(next)),
                (true, false) => clamp_to_bounds(current),
                (false, true) => clamp_to_bounds(next),
                (false, false) => current,
            };
            table.set_value(row, slot, value);
        }
        if let Some(slot) = schema.running_slot.filter(|&slot| has_history(slot)) {
            let next = next_table.get_value(next_row, slot);
            if next.is_finite() && next != 0.0 {
                table.set_value(row, slot, next);
            }
        }
    }

    /// A ramp starts from the setpoint in force, which `sample` has, and not from its mean over the previous step.
    fn set_actions_in_force(&self, row: &mut Row, steps: &Table, sample: &Table) {
        let (settings, previous_row) = (self.context.settings, steps.count_rows() - 2);
        for field in settings.list_setpoint_fields() {
            let Some(index) = settings.actions.iter().position(|action| action.name == field.name) else { continue };
            let setpoint = sample.get_value(0, field.slot);
            if setpoint != steps.get_value(previous_row, field.slot) && !row.is_action_absent[index] {
                let base_slot = settings.schema.base_slots[index].filter(|_| field.slot != Slot::Action(index));
                let action = setpoint - base_slot.map_or(0.0, |slot| steps.get_value(previous_row, slot));
                row.previous_action[index] = if action.is_finite() { action as f32 } else { f32::NAN };
            }
        }
    }

    /// Starts each implicit ramp of `row` on the latest known base before it. The offset in force was set on that base,
    /// whatever the row rate.
    fn set_implicit_ramp_origins(&mut self, row: &mut Row) {
        let (settings, timestamp) = (self.context.settings, row.timestamp.as_microsecond());
        let is_recent =
            |&(time, _): &(i64, f32)| (0..=3 * settings.step_microseconds / 2).contains(&(timestamp - time));
        for (index, _) in settings.actions.iter().enumerate().filter(|(_, action)| action.has_implicit_ramp()) {
            let latest_base = &mut self.series.latest_bases[index];
            if let Some((_, base)) = latest_base.filter(is_recent).filter(|_| row.action[index].is_finite()) {
                (row.previous_action[index], row.previous_action_bases[index]) = (row.action[index], base);
            }
            if row.action_bases[index].is_finite() {
                *latest_base = Some((timestamp, row.action_bases[index]));
            }
        }
    }
}
