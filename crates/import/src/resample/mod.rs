//! The one resampler: import, a replay, a live feed and `control` get their steps from it.
//!
//! The grid divides time into cells of one step. A step starts at the most complete sample of its cell, and among those
//! at the first. Its observations are that sample's, and its setpoints and reward cover the interval to the next
//! step's start, so all three describe the same period. The result depends only on the set of samples.

mod held_values;
mod outcome;

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};

pub(crate) use held_values::HeldValues;
pub(crate) use outcome::AMOUNT_WINDOW_STEP_COUNT;
use outcome::{Reading, compute_time_mean, sum_amounts};

use crate::Signals;
use crate::format::RewardAggregation;
use crate::schema::{INVALID, MISSING, Slot};
use crate::settings::Settings;
use crate::table::Table;

/// All values are in microseconds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Grid {
    pub step: i64,
    pub tolerance: i64,
    pub offset: i64,
}

impl Grid {
    pub fn new(settings: &Settings, offset_seconds: Option<f64>) -> Self {
        let step = settings.step_microseconds;
        let offset = (offset_seconds.unwrap_or(0.0) * 1e6).round() as i64 % step;
        Self { step, tolerance: settings.tolerance_microseconds, offset }
    }

    /// A cell starts one tolerance before its time.
    pub fn find_index(&self, time: i64) -> i64 {
        (time + self.tolerance - self.offset).div_euclid(self.step)
    }

    pub fn get_time(&self, index: i64) -> i64 {
        index * self.step + self.offset
    }

    /// Returns the index of the first cell whose time is not before `time`, within the tolerance.
    pub fn find_next_index(&self, time: i64) -> i64 {
        (time - self.tolerance - self.offset - 1).div_euclid(self.step) + 1
    }

    pub fn is_one_step(&self, start: i64, end: i64) -> bool {
        (end - start - self.step).abs() <= self.tolerance
    }

    /// Returns true if samples at `start` and `end` are far enough apart to start a step each, with none between them.
    fn is_about_one_step(&self, start: i64, end: i64) -> bool {
        (end - start - self.step).abs() <= self.tolerance.max(3 * self.step / 20)
    }

    /// Returns true if no step lies between those at `start` and `end`. Jitter or drift can skip a cell.
    pub fn is_consecutive(&self, start: i64, end: i64) -> bool {
        self.is_about_one_step(start, end) || self.find_index(end) == self.find_index(start) + 1
    }

    /// Returns the index of the step that starts at `time`. A feed may be a tenth of a step early.
    pub fn find_step_index(&self, time: i64) -> i64 {
        (time + self.tolerance.max(self.step / 10) - self.offset).div_euclid(self.step)
    }
}

/// Numbers the steps of one series. Jitter around the edge of [`Grid::find_step_index`] skips and repeats no index.
#[derive(Clone, Copy, Default)]
pub(crate) struct StepCounter {
    /// The start and the index of the latest step.
    latest_step: Option<(i64, i64)>,
}

impl StepCounter {
    /// Returns the index of the step that starts at `time`.
    pub fn find_index(&self, time: i64, grid: Grid) -> i64 {
        let Some((latest_time, latest_index)) = self.latest_step else { return grid.find_step_index(time) };
        let (step_count, margin) = ((time - latest_time + grid.step / 2).div_euclid(grid.step), grid.step / 12);
        (latest_index + step_count).clamp(grid.find_step_index(time - margin), grid.find_step_index(time + margin))
    }

    pub fn record_step(&mut self, time: i64, grid: Grid) -> i64 {
        self.latest_step.insert((time, self.find_index(time, grid))).1
    }
}

/// The kinds of file that a sample is merged from.
#[derive(Clone, Copy, Default)]
pub(crate) struct SampleOrigin {
    /// A file that `control` recorded.
    pub is_recorded: bool,
    /// Any other file.
    pub is_exported: bool,
}

/// The amounts of a summed reward.
#[derive(Default)]
pub(crate) struct Amounts {
    all: Vec<Reading>,
    recorded: Vec<Reading>,
}

/// Which interval the setpoints and the reward of a sample describe.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Convention {
    /// The one that it starts, as in a log.
    Leading,
    /// The one that it ends, as in a live feed, whose samples precede their decisions.
    Trailing,
}

/// The start of a step.
#[derive(Clone, Copy)]
pub(crate) struct Boundary {
    pub time: i64,
    /// The sample at `time`, or the latest one if the step has only held values.
    pub row: u32,
    pub has_sample: bool,
    pub is_terminal: bool,
    /// The first and the last sample that may complete a recorded one.
    cell_rows: [u32; 2],
}

pub(crate) struct Resampler<'a> {
    settings: &'a Settings,
    pub grid: Grid,
    /// The origin of each sample. Live samples have none.
    pub origins: &'a [SampleOrigin],
    convention: Convention,
    /// A cell without a sample gets a step of held values for this long after the latest sample.
    grid_hold_microseconds: i64,
    /// `interval_seconds` of a summed reward.
    max_amount_interval: Option<i64>,
    holds_values: bool,
    /// The required sensors and setpoints that are not held. Their samples give the steps their times.
    sampled_slots: [Vec<Slot>; 2],
    setpoint_indexes: Vec<usize>,
    reward_index: Option<usize>,
}

impl<'a> Resampler<'a> {
    pub fn new(settings: &'a Settings, grid: Grid, convention: Convention, grid_hold_microseconds: i64) -> Self {
        let fields = || settings.schema.get_logged_fields().filter(|(_, field)| field.slot != Slot::Terminal);
        let list_sampled_slots = |is_sensor: bool| {
            let fields = fields().filter(|&(index, field)| {
                settings.fields[index].hold_microseconds == 0 && !field.is_optional && field.slot != Slot::Reward
            });
            fields.filter(|(_, field)| settings.is_sensor(field) == is_sensor).map(|(_, field)| field.slot).collect()
        };
        let mut sampled_slots: [Vec<_>; 2] = [true, false].map(list_sampled_slots);
        let reward_index = fields().find(|(_, field)| field.slot == Slot::Reward).map(|(index, _)| index);
        // Rewards can have their own times, between those of the sensors.
        if sampled_slots.iter().all(Vec::is_empty)
            && reward_index.is_some_and(|index| settings.fields[index].hold_microseconds == 0)
        {
            sampled_slots[1].push(Slot::Reward);
        }
        let mut resampler = Self {
            settings,
            grid,
            origins: &[],
            convention,
            grid_hold_microseconds,
            max_amount_interval: None,
            holds_values: settings.holds_values(),
            sampled_slots,
            setpoint_indexes: fields().filter(|(_, field)| !settings.is_sensor(field)).map(|entry| entry.0).collect(),
            reward_index,
        };
        resampler.set_amount_interval(&settings.declared_signals);
        resampler
    }

    /// Training tolerates a few lost amounts, so import applies a proposed interval too. A live feed needs a declared one.
    pub fn set_amount_interval(&mut self, signals: &Signals) {
        let seconds = signals.get_contract(&self.settings.task.columns.reward).interval_seconds;
        self.max_amount_interval = seconds.map(|seconds| (seconds * 1e6) as i64);
    }

    /// Returns how many of the sensors, and of the setpoints, that are not held have a cell in `row`.
    pub fn count_sampled_values(&self, samples: &Table, row: usize) -> [usize; 2] {
        let has_value = |slot: &&Slot| !samples.get_value(row, **slot).is_nan();
        self.sampled_slots.each_ref().map(|slots| slots.iter().filter(has_value).count())
    }

    fn get_origin(&self, row: usize) -> SampleOrigin {
        self.origins.get(row).copied().unwrap_or_default()
    }

    /// Calls `visit` with each step of the `cells`, in order. `rows` are the sorted samples of one series, which is
    /// complete until `end_time`.
    pub fn visit_boundaries(
        &self,
        samples: &Table,
        rows: Range<usize>,
        (cells, end_time): (RangeInclusive<i64>, i64),
        mut visit: impl FnMut(Boundary),
    ) {
        let (grid, times) = (self.grid, &samples.timestamps);
        let create_boundary = |time, row: usize, has_sample| Boundary {
            time,
            row: row as u32,
            has_sample,
            is_terminal: false,
            cell_rows: [row as u32; 2],
        };
        // A step is passed on once its successor is known, since a terminal sample may still end it.
        let mut pending: Option<Boundary> = None;
        let mut push = |pending: &mut Option<Boundary>, next: Option<Boundary>| {
            std::mem::replace(pending, next).into_iter().for_each(&mut visit);
        };
        let mut start = rows.start;
        while start < rows.end {
            let index = grid.find_index(times[start]);
            let cell_end_time = grid.get_time(index + 1) - grid.tolerance;
            let is_last = |&row: &usize| row + 1 == rows.end || times[row + 1] >= cell_end_time;
            let last = (start..).find(|row| is_last(row) || samples.is_terminal(*row)).expect("the rows end");
            let is_terminal = samples.is_terminal(last);
            let can_start_step = |&row: &usize| {
                !self.holds_values
                    || self.get_origin(row).is_recorded
                    || self.count_sampled_values(samples, row) != [0, 0]
                    || is_terminal && self.grid_hold_microseconds == 0
            };
            let rank_sample = |&row: &usize| {
                let distance = (times[row] - grid.get_time(index)).abs();
                (self.count_sampled_values(samples, row), can_start_step(&row), Reverse(distance), Reverse(row))
            };
            let best = if start == last { Some(start) } else { (start..=last).max_by_key(rank_sample) };
            let best = best.filter(can_start_step);
            // Jitter at the cell's edge puts the samples of two steps in it.
            let mut candidates = (start..=last).filter(|row| start < last && can_start_step(row));
            let step_rows = match [candidates.next(), candidates.next(), candidates.next()] {
                [Some(first), Some(second), None]
                    if grid.is_about_one_step(times[first], times[second])
                        && (last + 1..rows.end)
                            .take_while(|&row| times[row] < times[second] + grid.step / 2)
                            .all(|row| self.holds_values && self.count_sampled_values(samples, row) == [0, 0]) =>
                {
                    [Some(first), Some(second)]
                }
                _ => [best, None],
            };
            for row in step_rows.into_iter().flatten().filter(|_| cells.contains(&index)) {
                let cell_rows = if step_rows[1].is_some() { [row; 2] } else { [start, last] }.map(|row| row as u32);
                push(&mut pending, Some(Boundary { cell_rows, ..create_boundary(times[row], row, true) }));
            }
            if self.grid_hold_microseconds > 0 {
                let first_index = if best.is_some() { index + 1 } else { index };
                let next_time = (last + 1 < rows.end && !is_terminal).then(|| times[last + 1]);
                // The next cell's own samples decide whether it has a step of held values.
                let last_index = match next_time {
                    Some(time) => grid.find_index(time) - 1,
                    None if is_terminal => index,
                    None => grid.find_index(end_time),
                };
                for index in first_index.max(*cells.start())..=last_index.min(*cells.end()) {
                    let time = grid.get_time(index);
                    let count = times[rows.start..=last].partition_point(|&other| other <= time + grid.tolerance);
                    let Some(row) = (rows.start + count).checked_sub(1).filter(|_| count > 0) else { continue };
                    if samples.is_terminal(row) && row < start {
                        continue;
                    } else if time - times[row] <= self.grid_hold_microseconds + grid.tolerance {
                        push(&mut pending, Some(create_boundary(time, row, false)));
                    } else if row == last {
                        break;
                    }
                }
            }
            if is_terminal {
                pending.iter_mut().for_each(|step| step.is_terminal = times[last] - step.time < grid.step);
                push(&mut pending, None);
            }
            start = last + 1;
        }
        push(&mut pending, None);
    }

    /// Returns the amounts of a summed reward, which [`Self::compute_step`] needs after their rows are overwritten.
    pub fn list_amounts(&self, samples: &Table, rows: Range<usize>) -> Amounts {
        if !self.settings.format.is_reward_summed() {
            return Amounts::default();
        }
        let rows = rows.filter(|&row| !samples.rewards[row].is_nan());
        let get_amount = |row: usize| (samples.timestamps[row], samples.rewards[row].into());
        let recorded = rows.clone().filter(|&row| self.get_origin(row).is_recorded).map(get_amount).collect();
        Amounts { all: rows.map(get_amount).collect(), recorded }
    }

    /// Completes the recorded sample of `step` with the sensors that only an export has, from its cell's nearest row.
    fn add_unrecorded_sensors(&self, samples: &Table, step: Boundary, values: &mut Vec<(Slot, f64)>) {
        for (index, field) in self.settings.schema.get_logged_fields() {
            if self.settings.is_sensor(field)
                && !matches!(field.slot, Slot::Reward | Slot::Terminal)
                && self.settings.fields[index].hold_microseconds == 0
                && samples.get_value(step.row as usize, field.slot).is_nan()
            {
                let rows = step.cell_rows[0] as usize..=step.cell_rows[1] as usize;
                let rows = rows.filter(|&row| !samples.get_value(row, field.slot).is_nan());
                let nearest_row = rows.min_by_key(|&row| (samples.timestamps[row] - step.time).abs());
                values.extend(nearest_row.map(|row| (field.slot, samples.get_value(row, field.slot))));
            }
        }
    }

    /// Sets `values` to what the step `steps[0]` has beside or instead of its sample's cells. Call it for each step
    /// in order. It reads no row before the step's own that `held_values` has recorded.
    pub fn compute_step(
        &self,
        (samples, end_row): (&Table, usize),
        amounts: &Amounts,
        steps: &[Boundary],
        held_values: &mut HeldValues,
        values: &mut Vec<(Slot, f64)>,
    ) {
        let (settings, step, row) = (self.settings, steps[0], steps[0].row as usize);
        values.clear();
        if self.holds_values {
            held_values.advance_to(samples, row + 1, step.time, settings);
            values.extend(held_values.list_values(step.time, settings));
        }
        let origin = if step.has_sample { self.get_origin(row) } else { SampleOrigin::default() };
        let is_recorded = origin.is_recorded && !origin.is_exported;
        if is_recorded {
            self.add_unrecorded_sensors(samples, step, values);
        }
        let next = steps.get(1).filter(|next| !step.is_terminal && self.grid.is_consecutive(step.time, next.time));
        let (last_row, end_time) = match next {
            Some(next) => (next.row as usize, next.time),
            None if step.is_terminal => {
                values.push((Slot::Terminal, 1.0));
                let last_row = (row..end_row).find(|&row| samples.is_terminal(row)).unwrap_or(row);
                (last_row, step.time + self.grid.step + self.grid.tolerance)
            }
            None => return,
        };
        let is_leading = self.convention == Convention::Leading;
        let has_one_sample = last_row <= row + usize::from(next.is_some());
        if is_leading && has_one_sample && !self.holds_values && amounts.all.is_empty() && !is_recorded {
            return;
        }
        // A recorded row has the setpoints and the reward of its whole step, unless the task's step was shorter then.
        let is_whole_step = is_recorded && !(row + 1..last_row).any(|row| self.get_origin(row).is_recorded);
        let (tolerance, duration) = (self.grid.tolerance, end_time - step.time);
        // The live convention is the log's with time reversed, so distances run from the sample that has the value.
        let measure_distance = |time: i64| if is_leading { time - step.time } else { end_time - time };
        let mut readings = Vec::new();
        for index in self.setpoint_indexes.iter().copied().chain(self.reward_index) {
            let (slot, hold) = (settings.schema.fields[index].slot, settings.fields[index].hold_microseconds);
            let is_slot_recorded = is_recorded && !samples.get_value(row, slot).is_nan();
            if is_slot_recorded && is_whole_step {
                continue;
            }
            // `interval_seconds` describes the exports.
            let amounts =
                if is_slot_recorded { (&*amounts.recorded, None) } else { (&*amounts.all, self.max_amount_interval) };
            let aggregation = settings.format.reward_aggregation;
            if slot == Slot::Reward && aggregation == Some(RewardAggregation::Sum) {
                let sum = match next {
                    Some(_) => sum_amounts(amounts, step.time..end_time, self),
                    None => (row..=last_row).map(|row| f64::from(samples.rewards[row])).filter(|x| !x.is_nan()).sum(),
                };
                values.push((slot, sum));
                continue;
            }
            let held_reading = held_values.find_reading(index).filter(|_| hold > 0);
            let first_row = if is_recorded { step.cell_rows[0] as usize } else { row + usize::from(!step.has_sample) };
            let rows = (first_row..=last_row).filter(|&row| !is_slot_recorded || self.get_origin(row).is_recorded);
            readings.clear();
            readings.extend(held_reading);
            readings.extend(held_values.list_lost_times(index, end_time).map(|time| (time, INVALID)));
            readings.extend(rows.map(|row| (samples.timestamps[row], samples.get_value(row, slot))));
            readings.retain(|(_, value)| !value.is_nan());
            readings.sort_by_key(|&(time, _)| time);
            // A held value stands for the start of the interval too.
            let anchor_time = if is_leading { step.time } else { end_time };
            let held_value = (readings.iter().rfind(|&&(time, _)| time <= anchor_time + tolerance))
                .filter(|&&(time, _)| hold > 0 && anchor_time - time <= hold + tolerance);
            let held_value = held_value.map(|&(_, value)| (0, value));
            readings.iter_mut().for_each(|(time, _)| *time = measure_distance(*time));
            readings.retain(|(distance, _)| (-tolerance..duration - tolerance).contains(distance));
            if !is_leading {
                readings.reverse();
            }
            readings.splice(..0, held_value.filter(|_| readings.first().is_none_or(|first| first.0 > tolerance)));
            let value = match (slot, aggregation) {
                // The first reward belongs to the first setpoint.
                (_, Some(RewardAggregation::First)) if !is_leading => readings.last().map(|last| last.1),
                (_, Some(RewardAggregation::First)) => readings.first().map(|first| first.1),
                (Slot::Reward, None) if hold == 0 => readings.first().map(|first| first.1),
                (Slot::Reward, _) => compute_time_mean(&readings, duration, tolerance),
                _ if readings.first().is_some_and(|first| first.0 > tolerance) => None,
                _ => compute_time_mean(&readings, duration, tolerance),
            };
            values.push((slot, value.unwrap_or(MISSING)));
        }
    }
}

/// Appends the step at `boundary` to `steps`, with the `values` of [`Resampler::compute_step`].
pub(crate) fn append_step(steps: &mut Table, samples: &Table, boundary: Boundary, values: &[(Slot, f64)]) {
    let row = match boundary.has_sample {
        true => steps.append_row(samples, boundary.row as usize),
        false => steps.push_row(boundary.time),
    };
    values.iter().for_each(|&(slot, value)| steps.set_value(row, slot, value));
}
