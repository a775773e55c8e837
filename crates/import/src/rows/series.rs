//! The recent samples and steps of one live series. Each answer resamples the newest cells again, so it depends only on
//! the samples so far, and not on their order or on how often they were sent.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::align::{find_nearest_index, split_chains};
use crate::contracts::coverage::list_gap_fields;
use crate::contracts::{Contracts, FROZEN_STEP_COUNT, Frozen, Monitor, SignalState};
use crate::derive::derive_running_in_chains;
use crate::resample::{AMOUNT_WINDOW_STEP_COUNT, Convention, HeldValues, Resampler, StepCounter, append_step};
use crate::settings::Settings;
use crate::table::Table;

/// The steps of this many cells before the newest are still computed from their samples. A sample may therefore be
/// up to one step late.
const OPEN_CELL_COUNT: i64 = 2;

/// What all series of a reader have in common.
pub(super) struct Context<'a> {
    pub settings: &'a Settings,
    pub contracts: &'a Contracts,
    /// See [`Resampler::new`].
    pub grid_hold_microseconds: i64,
    /// The earlier steps that an expression or an idle condition reads, and one for the previous reward.
    pub history_step_count: usize,
    pub is_absent: &'a [bool],
    pub is_untrained: &'a [bool],
}

impl Context<'_> {
    fn count_retained_steps(&self) -> usize {
        self.history_step_count + self.contracts.count_lookback_steps() + self.contracts.count_delay_steps()
    }
}

/// The steps of a series until some time, with `running` evaluated and the contracts checked.
pub(super) struct Steps {
    pub table: Table,
    /// The finding in the last step.
    pub frozen: Option<Frozen>,
    /// The time of the sample that starts the last step, unless that is final.
    pub start_time: Option<i64>,
}

pub(super) struct LiveSeries {
    /// Sorted by time.
    samples: Table,
    /// The held values before the first of `samples`.
    held_values: HeldValues,
    /// The latest time of a sample with a field whose gaps end the held values.
    covered_time: Option<i64>,
    /// The steps before the cell `open_index`, and the monitor after them.
    final_steps: Table,
    final_monitor: Monitor,
    open_index: i64,
    /// The monitor after the step at `newest_time`, the latest time that steps were listed for.
    pub monitor: Monitor,
    newest_time: i64,
    pub step_counter: StepCounter,
    /// The end of the latest step whose reward was settled.
    pub settled_time: i64,
    /// The start of the step that settled it, unless that was before a restart.
    pub update_time: Option<i64>,
    /// For each action with an implicit ramp, the time and the value of its latest known base.
    pub latest_bases: Vec<Option<(i64, f32)>>,
    /// The series as it was before the feed went back in time, until a line shows whether that was a resend.
    suspended: Option<Box<Self>>,
}

impl LiveSeries {
    pub fn new(contracts: &Contracts, states: BTreeMap<String, SignalState>, settings: &Settings) -> Self {
        let monitor = Monitor::new(contracts, states, settings);
        Self {
            samples: Table::new(&settings.schema),
            held_values: HeldValues::new(settings, 0, Vec::new()),
            covered_time: None,
            final_steps: Table::new(&settings.schema),
            final_monitor: monitor.clone(),
            open_index: i64::MIN,
            // The monitor does not check again the steps that it has seen, so their rewards are not settled again.
            settled_time: monitor.find_newest_time().unwrap_or(i64::MIN),
            monitor,
            newest_time: i64::MIN,
            step_counter: StepCounter::default(),
            latest_bases: vec![None; settings.actions.len()],
            suspended: None,
            update_time: None,
        }
    }

    /// Lets `stored` lengthen the runs of the monitors. Returns a sensor that is frozen only by that.
    pub fn merge_monitor(&mut self, stored: &Monitor, contracts: &Contracts, settings: &Settings) -> Option<Frozen> {
        self.final_monitor.merge_runs(stored, contracts, settings);
        self.monitor.merge_runs(stored, contracts, settings)
    }

    /// Continues with `contracts` from the newest steps.
    pub fn replace_contracts(&mut self, [old, new]: [&Contracts; 2], settings: &Settings) {
        self.suspended = None;
        for monitor in [&mut self.monitor, &mut self.final_monitor] {
            *monitor = Monitor::new(new, monitor.list_states(old, settings), settings);
        }
    }

    /// Returns the time after which held values are unknown, if `line` follows a gap. Unlike import, it cannot wait for
    /// a field whose gaps count, so any line ends a silence.
    pub fn find_hold_end(&self, line: &Table, context: &Context) -> Option<i64> {
        let (settings, time) = (context.settings, line.timestamps[0]);
        if let Some(suspended) = self.suspended.as_ref().filter(|other| other.samples.timestamps.last() < Some(&time)) {
            return suspended.find_hold_end(line, context);
        }
        let find_end = |start| context.contracts.gap_rule.find_hold_end((start, time), settings);
        let follows_silence = || self.samples.timestamps.last().copied().and_then(find_end).is_some();
        find_end(self.covered_time?).filter(|_| has_gap_field(line, settings) || follows_silence())
    }

    /// Makes the field's readings until `time` unknown afterwards. Without a time, all readings so far are.
    pub fn end_hold(&mut self, field_index: usize, time: Option<i64>, settings: &Settings) {
        self.suspended.iter_mut().for_each(|suspended| suspended.end_hold(field_index, time, settings));
        let latest_end = self.samples.timestamps.last().map(|latest| latest + settings.tolerance_microseconds);
        time.or(latest_end).into_iter().for_each(|time| self.held_values.add_lost_update(field_index, time));
    }

    pub fn list_sample_times(&self, period: Range<i64>) -> Vec<i64> {
        self.samples.timestamps.iter().copied().filter(|time| period.contains(time)).collect()
    }

    /// Adds the only row of `line`. As in import, it joins a sample with its time, or a close one that lacks its
    /// values.
    pub fn insert_sample(&mut self, line: &Table, context: &Context) {
        let (settings, time) = (context.settings, line.timestamps[0]);
        let (step, hold) = (settings.step_microseconds, settings.find_shortest_hold_microseconds());
        let filled_fields =
            || settings.schema.get_logged_fields().filter(|(_, field)| !line.get_value(0, field.slot).is_nan());
        if let Some(suspended) = self.suspended.take_if(|other| other.samples.timestamps.first() <= Some(&time)) {
            let samples = &suspended.samples;
            let is_copy = |row| {
                filled_fields().all(|(_, field)| samples.get_value(row, field.slot) == line.get_value(0, field.slot))
            };
            // After a clock was set back, the feed reaches the same times with other readings.
            if samples.timestamps.last() < Some(&time) || samples.timestamps.binary_search(&time).is_ok_and(is_copy) {
                *self = *suspended;
            }
        }
        let latest_time = self.samples.timestamps.last().copied().unwrap_or(time);
        // A value that is stored on change may be of any age. A frequent one from before the retained steps shows that
        // the clock was set back, or that the feed starts over.
        let max_age = hold.max(step.saturating_mul(context.count_retained_steps() as i64 + OPEN_CELL_COUNT));
        if latest_time - time > max_age
            && filled_fields().any(|(index, _)| settings.fields[index].hold_microseconds <= hold)
        {
            let mut steps = self.list_steps(self.newest_time.max(latest_time), context).table;
            steps.set_row_count(steps.timestamps.partition_point(|&other| other < time - step / 2));
            let (states, mut held_values) =
                (self.monitor.list_states(context.contracts, settings), self.held_values.clone());
            held_values.advance_to(&self.samples, self.samples.count_rows(), i64::MAX, settings);
            held_values.restart_at(time);
            let series = Self { final_steps: steps, held_values, ..Self::new(context.contracts, states, settings) };
            let mut earlier = std::mem::replace(self, series);
            self.suspended = earlier.suspended.take().or(Some(earlier.into()));
            self.open_index = context.contracts.grid.find_index(time);
        } else if time > latest_time && latest_time > self.newest_time.saturating_add(OPEN_CELL_COUNT * step) {
            // This bounds the samples of a feed that no row is answered for.
            self.list_steps(latest_time, context);
        }
        if time < self.settled_time.saturating_sub(FROZEN_STEP_COUNT as i64 * step) && time > self.newest_time {
            self.settled_time = i64::MIN;
        }
        self.covered_time = self.covered_time.max(has_gap_field(line, settings).then_some(time));
        let can_join = |&row: &usize| {
            self.samples.timestamps[row] == time
                || filled_fields().all(|(_, field)| self.samples.get_value(row, field.slot).is_nan())
        };
        match find_nearest_index(&self.samples.timestamps, time, settings).filter(can_join) {
            Some(row) => self.samples.overwrite_values(row, line, &settings.schema),
            None => self.samples.insert_row(self.samples.timestamps.partition_point(|&other| other < time), line),
        }
    }

    /// Returns the sample at `time` with the values that are held then, or only those.
    pub fn get_sample(&self, time: i64, settings: &Settings) -> Table {
        let mut sample = Table::new(&settings.schema);
        match find_nearest_index(&self.samples.timestamps, time, settings) {
            Some(row) => sample.append_row(&self.samples, row),
            None => sample.push_row(time),
        };
        self.fill_held_values(&mut sample, settings);
        sample
    }

    pub fn fill_held_values(&self, sample: &mut Table, settings: &Settings) {
        if settings.holds_values() {
            let (time, mut held_values) = (sample.timestamps[0], self.held_values.clone());
            held_values.advance_to(&self.samples, self.count_samples_until(time, settings), time, settings);
            for (slot, value) in held_values.list_values(time, settings) {
                if sample.get_value(0, slot).is_nan() {
                    sample.set_value(0, slot, value);
                }
            }
        }
    }

    fn count_samples_until(&self, time: i64, settings: &Settings) -> usize {
        self.samples.timestamps.partition_point(|&other| other <= time + settings.tolerance_microseconds)
    }

    /// Returns the steps until `time`. If that is the newest time, the steps that no late sample can change become
    /// final.
    pub fn list_steps(&mut self, time: i64, context: &Context) -> Steps {
        let Context { settings, contracts, .. } = *context;
        let (grid, index) = (contracts.grid, contracts.grid.find_index(time));
        let mut table = self.final_steps.clone();
        table.set_row_count(table.timestamps.partition_point(|&other| other <= time + grid.tolerance));
        let first_open_row = table.count_rows();

        let resampler = Resampler::new(settings, grid, Convention::Trailing, context.grid_hold_microseconds);
        let (rows, mut boundaries) = (0..self.count_samples_until(time, settings), Vec::new());
        let range = (self.open_index..=index, time);
        resampler.visit_boundaries(&self.samples, rows.clone(), range, |step| boundaries.push(step));
        let amounts = resampler.list_amounts(&self.samples, rows.clone());
        let (mut held_values, mut values) = (self.held_values.clone(), Vec::new());
        for (position, &boundary) in boundaries.iter().enumerate() {
            resampler.compute_step(
                (&self.samples, rows.end),
                &amounts,
                &boundaries[position..],
                &mut held_values,
                &mut values,
            );
            append_step(&mut table, &self.samples, boundary, &values);
        }
        let open_rows = first_open_row..table.count_rows();
        derive_running(&mut table, open_rows.clone(), context);

        let is_newest = time >= self.newest_time;
        let open_index = if is_newest { self.open_index.max(index - OPEN_CELL_COUNT) } else { self.open_index };
        let (mut monitor, mut frozen) = (self.final_monitor.clone(), None);
        for row in open_rows {
            frozen = monitor.check_step(contracts, &mut table, (0, row), context.is_untrained, settings);
            if grid.find_index(table.timestamps[row]) < open_index {
                self.final_steps.append_row(&table, row);
                self.final_monitor.clone_from(&monitor);
            }
        }
        if is_newest {
            (self.monitor, self.newest_time, self.open_index) = (monitor, time, open_index);
            self.remove_expired_rows(context);
        }
        let get_start_time = |step: &crate::resample::Boundary| step.time;
        Steps { table, frozen, start_time: boundaries.last().map(get_start_time) }
    }

    fn remove_expired_rows(&mut self, context: &Context) {
        let (settings, grid) = (context.settings, context.contracts.grid);
        let expiry = grid.get_time(self.open_index + 1 - AMOUNT_WINDOW_STEP_COUNT) - grid.tolerance;
        // The last earlier sample shows for how long held values give steps.
        let row_count = self.samples.timestamps.partition_point(|&time| time < expiry).saturating_sub(1);
        self.held_values.advance_to(&self.samples, row_count, expiry, settings);
        self.held_values.next_row = 0;
        self.samples.remove_first_rows(row_count);
        self.final_steps
            .remove_first_rows(self.final_steps.count_rows().saturating_sub(context.count_retained_steps()));
    }
}

fn has_gap_field(line: &Table, settings: &Settings) -> bool {
    list_gap_fields(settings).any(|index| !line.get_value(0, settings.schema.fields[index].slot).is_nan())
}

/// Evaluates `running` in the last `rows` of `table`. It works on a copy, since it fills in absent fields.
fn derive_running(table: &mut Table, rows: Range<usize>, context: &Context) {
    let (settings, schema) = (context.settings, &context.settings.schema);
    let Some(slot) = schema.running_slot else { return };
    let first_row = rows.start.saturating_sub(settings.history_step_counts[schema.find_field_index(slot)]);
    let mut copy = table.extract_rows(first_row..rows.end);
    let chains = split_chains(&copy, 0..copy.count_rows(), context.contracts.grid);
    derive_running_in_chains(&mut copy, chains.into_iter(), settings, context.is_absent);
    rows.for_each(|row| table.set_value(row, slot, copy.get_value(row - first_row, slot)));
}
