//! Finds values that are in range but not real.
//!
//! Each rule also has to spare what only resembles a fault. Saturated equipment, switched equipment and rare large
//! costs are what a policy most needs to learn about.

use std::ops::Range;

use super::frozen::{
    FROZEN_ROW_COUNT, MeterTimeout, NoisyRun, is_cumulative, is_regularly_constant, is_restart, is_switched_off,
    is_weather,
};
use super::statistics::{Run, Statistics};
use crate::WarningKind;
use crate::align::AlignedRows;
use crate::schema::{Field, Slot};
use crate::settings::Settings;

/// A change is abrupt when it is this many times the column's mean change per step.
pub(crate) const JUMP_FACTOR: f64 = 10.0;
/// A column that jumps to 0 for more of its rows belongs to equipment that is switched off.
pub(crate) const MAX_OUTAGE_FRACTION: f64 = 0.2;
/// A reading before a gap of at most this many steps still shows that a 0 after it is abrupt.
const MAX_RESTART_STEP_COUNT: i64 = 12;
/// A meter's increase is a replacement or a misreading when it is this many times its median increase.
pub(crate) const METER_JUMP_FACTOR: f64 = 200.0;
/// A meter that rests for this many steps and then jumps was frozen and is catching up.
const METER_REST_ROW_COUNT: usize = 12;
/// A reward is a spike when it is this many times its usual range outside that range.
const REWARD_SPIKE_FACTOR: f64 = 20.0;
/// The factor for a spike that only lowers the reward. A reset raises it, whereas a brief loss may be a real failure.
const LOSS_SPIKE_FACTOR: f64 = 500.0;
/// A spike must also be this many times the reward's usual change per step.
const REWARD_JUMP_FACTOR: f64 = 200.0;
/// One wrong reading of a meter makes two of its differences wrong. A longer excursion is a real event.
const MAX_SPIKE_ROW_COUNT: usize = 2;
const SAMPLE_COUNT: usize = 4096;

/// The rows on which one column has one kind of fault.
pub(super) struct Fault {
    pub kind: WarningKind,
    pub rows: Vec<Range<usize>>,
    /// What the column does at the first of them.
    pub description: String,
    /// False if the values are as likely to be real, so that they are only reported.
    pub is_dropped: bool,
}

pub(super) struct FaultFinder<'a> {
    pub rows: &'a AlignedRows,
    pub settings: &'a Settings,
    pub field_index: usize,
    pub statistics: &'a Statistics,
}

fn sort_sample(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut sample: Vec<_> = values.filter(|value| value.is_finite()).collect();
    sample.sort_unstable_by(f64::total_cmp);
    sample
}

/// `runs` must be sorted and disjoint.
fn find_run(runs: &[Range<usize>], row: usize) -> Option<&Range<usize>> {
    runs.get(runs.partition_point(|run| run.end <= row)).filter(|run| run.contains(&row))
}

impl FaultFinder<'_> {
    pub fn find_faults(&self) -> Vec<Fault> {
        let field = self.get_field();
        let mut faults = Vec::new();
        let is_measurement = self.statistics.summarize_changes().is_measurement();
        if field.slot == Slot::Reward && is_measurement {
            faults.extend(self.find_reward_spikes());
        }
        if self.settings.is_sensor(field) {
            match self.find_meter_faults() {
                Some(meter_faults) => faults.extend(meter_faults),
                None => faults
                    .extend(self.find_frozen_runs().into_iter().chain(self.find_outages().filter(|_| is_measurement))),
            }
        }
        faults.retain(|fault| !fault.rows.is_empty());
        faults
    }

    fn get_field(&self) -> &Field {
        &self.settings.schema.fields[self.field_index]
    }

    fn get_value(&self, row: usize) -> f64 {
        self.rows.table.get_value(row, self.get_field().slot)
    }

    /// Returns evenly spaced rows that have a predecessor in their chain.
    fn sample_rows(&self) -> impl Iterator<Item = usize> {
        let rows = self.rows.chains.iter().flat_map(|chain| chain.rows.start + 1..chain.rows.end);
        // An odd stride does not alias with the daily cycle.
        rows.step_by((self.rows.table.count_rows() / SAMPLE_COUNT) | 1)
    }

    fn find_frozen_runs(&self) -> Option<Fault> {
        let (field, statistics) = (self.get_field(), self.statistics);
        let changes = statistics.summarize_changes();
        let frozen_row_count = changes.find_frozen_row_count(field, self.settings)?;
        let is_explained = |run: &Run| {
            let usable_row = (run.start_row + run.row_count / 2..).find(|&row| self.get_value(row).is_finite());
            run.reading_count < frozen_row_count
                || usable_row.is_some_and(|row| changes.can_rest(field, &self.rows.table, row, self.settings))
                || self.is_switched_off(run)
        };
        let candidates: Vec<_> = statistics.long_runs.iter().filter(|run| !is_explained(run)).collect();
        let get_series = |run: &Run| self.rows.find_chain(run.start_row).series_index;
        let mut runs = Vec::<Run>::new();
        for series_runs in candidates.chunk_by(|first, second| get_series(first) == get_series(second)) {
            let values = self.rows.find_series_rows(series_runs[0].start_row).map(|row| self.get_value(row));
            let values = values.filter(|value| value.is_finite());
            let extremes = [values.clone().fold(f64::MAX, f64::min), values.clone().fold(f64::MIN, f64::max)]
                .map(|extreme| (extreme, values.clone().filter(|&value| value == extreme).count()));
            // Equipment at its limit gives the series' extreme value, and does so more than once.
            let is_saturated = |run: &Run| {
                !is_weather(field, self.settings)
                    && extremes.iter().any(|&(value, count)| value == run.value && count > run.reading_count)
            };
            runs.extend(series_runs.iter().copied().filter(|run| !is_saturated(run)));
        }
        self.create_frozen_fault(&runs)
    }

    fn find_frozen_meter_runs(&self) -> Option<Fault> {
        let mut runs = Vec::new();
        for chains in self.rows.chains.chunk_by(|first, second| first.series_index == second.series_index) {
            let (mut timeout, mut run, mut step_count) = (MeterTimeout::default(), Run::default(), 0);
            for row in self.rows.find_series_rows(chains[0].rows.start) {
                let (value, is_stopped) = (self.get_value(row), self.rows.table.is_stopped(row, &self.settings.schema));
                if run.row_count > 0 && value == run.value && !is_stopped {
                    (run.row_count, step_count) = (row + 1 - run.start_row, step_count + 1);
                } else if value.is_finite() {
                    runs.extend(timeout.is_exceeded(step_count).then_some(run));
                    if run.row_count > 0 && value > run.value {
                        timeout.record_interval(step_count + 1);
                    }
                    (run, step_count) = (Run { start_row: row, row_count: 1, value, ..Run::default() }, 0);
                }
            }
            runs.extend(timeout.is_exceeded(step_count).then_some(run));
        }
        runs.retain(|run| !self.is_switched_off(run));
        // A run's first reading is still real.
        runs.iter_mut().for_each(|run| (run.start_row, run.row_count) = (run.start_row + 1, run.row_count - 1));
        self.create_frozen_fault(&runs)
    }

    fn create_frozen_fault(&self, runs: &[Run]) -> Option<Fault> {
        let Run { value, row_count, .. } = runs.first()?;
        // Gaps and missing readings split one fault into several runs.
        let faults = runs.chunk_by(|first, second| first.value == second.value && second.jump == 0.0);
        let run_count = faults.filter(|runs| runs[0].row_count >= FROZEN_ROW_COUNT).count();
        Some(Fault {
            kind: WarningKind::FrozenSensor,
            description: format!("stays at {} for {row_count} steps from", *value as f32),
            rows: runs.iter().map(|run| run.get_rows()).collect(),
            is_dropped: !is_regularly_constant(run_count, self.rows.table.count_rows()),
        })
    }

    /// Returns true if the plant is not running during `run`, or a setpoint goes to 0 or its minimum as it starts.
    fn is_switched_off(&self, run: &Run) -> bool {
        let (table, middle_row) = (&self.rows.table, run.start_row + run.row_count / 2);
        let goes_off = |field: &Field| {
            let mut rows = run.start_row.saturating_sub(1)..=run.start_row;
            let is_off = |row: usize| is_switched_off(field, table, row);
            rows.any(|row| is_off(row) && (row == self.rows.find_chain(row).rows.start || !is_off(row - 1)))
        };
        table.is_stopped(middle_row, &self.settings.schema) || self.settings.list_setpoint_fields().any(goes_off)
    }

    /// Returns the distance of `run` from the previous reading, also across the short gap of a logger's restart.
    fn measure_jump(&self, run: &Run) -> f64 {
        let (table, series_index) = (&self.rows.table, self.rows.find_chain(run.start_row).series_index);
        let min_time = table.timestamps[run.start_row] - MAX_RESTART_STEP_COUNT * self.settings.step_microseconds;
        let mut rows = (0..run.start_row).rev().take_while(|&row| {
            self.rows.find_chain(row).series_index == series_index
                && table.timestamps[row] >= min_time
                && !table.is_terminal(row)
        });
        rows.find(|&row| self.get_value(row).is_finite()).map_or(0.0, |row| (self.get_value(row) - run.value).abs())
    }

    fn find_outages(&self) -> Option<Fault> {
        let fields = &self.settings.fields;
        let threshold = JUMP_FACTOR * self.statistics.compute_mean_change();
        // A value that wraps around, such as the hour, jumps to 0 but not back.
        let continues_smoothly = |run: &Run| {
            let next_row = run.get_rows().end;
            next_row < self.rows.find_chain(run.start_row).rows.end
                && (self.get_value(next_row) - run.value).abs() <= 0.25 * run.jump
        };
        let is_outage = |run: &&Run| {
            run.jump > threshold && !continues_smoothly(run) && !self.rows.table.is_terminal(run.start_row)
        };
        let zero_runs: Vec<_> =
            self.statistics.zero_runs.iter().map(|run| Run { jump: self.measure_jump(run), ..*run }).collect();
        let unexplained_runs = zero_runs.iter().filter(|run| run.jump > 0.0 && !self.is_switched_off(run));
        let (runs, ordinary_runs): (Vec<&Run>, Vec<_>) = unexplained_runs.partition(is_outage);
        // Where smaller drops to 0 are more common, the large ones are only their tail.
        if ordinary_runs.iter().filter(|run| run.jump > 0.3 * threshold).count() > 2 * runs.len() {
            return None;
        }
        let Run { value, jump, .. } = runs.first()?;
        let reading =
            if *value == 0.0 { fields[self.field_index].conversion.invert_value(0.0) as f32 + 0.0 } else { 0.0 };
        let zero_row_count: usize = self.statistics.zero_runs.iter().map(|run| run.reading_count).sum();
        Some(Fault {
            kind: WarningKind::OutageZeros,
            description: format!(
                "jumps by {} to exactly {reading}, as in an outage (missing_values = [{reading}]), at",
                *jump as f32
            ),
            rows: runs.iter().map(|run| run.get_rows()).collect(),
            is_dropped: zero_row_count as f64 <= MAX_OUTAGE_FRACTION * self.rows.table.count_rows() as f64,
        })
    }

    /// Returns `None` unless the column is a meter: the task uses its differences, and it almost never decreases
    /// while it is not frozen.
    fn find_meter_faults(&self) -> Option<Vec<Fault>> {
        let step_count =
            Some(self.settings.schema.count_difference_steps(self.get_field().slot)).filter(|&count| count > 0)?;
        let (increases, ..) = self.sample_changes(&[]);
        // The median increase would be noise if the meter is frozen on most rows.
        let noisy_runs = self.find_noisy_runs(*increases.get(increases.len() * 9 / 10)?);
        let (increases, decrease_count, restart_count) = self.sample_changes(&noisy_runs);
        // A steady, noisy measurement is one long run, and its few other changes say nothing.
        let min_increase_count = if noisy_runs.is_empty() { 1 } else { FROZEN_ROW_COUNT };
        // A counter that restarts every day can rise on only a few steps in between, but a switch rises once.
        let restarts =
            increases.len() > 2 * restart_count && is_cumulative(increases.len(), decrease_count - restart_count);
        if increases.len() < min_increase_count || !(restarts || is_cumulative(increases.len(), decrease_count)) {
            return None;
        }
        let resets = self.find_meter_resets(step_count, increases[increases.len() / 2], &noisy_runs);
        let noise = noisy_runs.first().cloned().map(|rows| Fault {
            kind: WarningKind::FrozenSensor,
            description: format!("stays near {} for {} steps from", self.get_value(rows.start) as f32, rows.len()),
            rows: noisy_runs,
            is_dropped: true,
        });
        Some([resets].into_iter().chain(self.find_frozen_meter_runs()).chain(noise).collect())
    }

    /// Returns a sorted sample of the increases, its number of decreases, and how many of those are restarts. Of each
    /// run, only the start counts.
    fn sample_changes(&self, noisy_runs: &[Range<usize>]) -> (Vec<f64>, usize, usize) {
        let rows = self.sample_rows().filter(|&row| find_run(noisy_runs, row).is_none_or(|run| run.start == row));
        let pairs: Vec<_> = rows.map(|row| (row, self.get_value(row - 1), self.get_value(row))).collect();
        let mut changes = sort_sample(pairs.iter().map(|(_, previous, value)| value - previous));
        let increases = changes.split_off(changes.partition_point(|&change| change <= 0.0));
        let usual_increase = increases.get(increases.len() * 9 / 10).copied().unwrap_or(0.0);
        let restarts = pairs.iter().filter(|&&(row, previous, value)| {
            is_restart(previous, value, usual_increase)
                || is_restart(previous, value, f64::INFINITY) && self.is_first_decrease_of_day(row)
        });
        (increases, changes.partition_point(|&change| change < 0.0), restarts.count())
    }

    /// A daily counter's first step can have any consumption, whereas a level that drains falls more often.
    fn is_first_decrease_of_day(&self, row: usize) -> bool {
        const SHORTEST_DAY_MICROSECONDS: i64 = 23 * 3600 * 1_000_000;
        let timestamps = &self.rows.table.timestamps;
        let is_recent = |&other: &usize| timestamps[row] - timestamps[other] < SHORTEST_DAY_MICROSECONDS;
        let mut earlier_rows = (self.rows.find_series_rows(row).start + 1..row).rev().take_while(is_recent);
        !earlier_rows.any(|other| self.get_value(other) < self.get_value(other - 1))
    }

    /// Returns the rows of each frozen [`NoisyRun`], in order.
    fn find_noisy_runs(&self, usual_increase: f64) -> Vec<Range<usize>> {
        let mut runs = Vec::<Range<usize>>::new();
        for chains in self.rows.chains.chunk_by(|first, second| first.series_index == second.series_index) {
            let (mut run, mut start_row, mut previous) = (NoisyRun::default(), 0, f64::NAN);
            let readings = self.rows.find_series_rows(chains[0].rows.start).map(|row| (row, self.get_value(row)));
            for (row, value) in readings.filter(|(_, value)| value.is_finite()) {
                if !run.record_change(previous, value, usual_increase) {
                    start_row = row;
                } else if run.is_frozen() {
                    runs.pop_if(|rows| rows.start == start_row);
                    runs.push(start_row..row + 1);
                }
                previous = value;
            }
        }
        runs
    }

    fn find_meter_resets(&self, step_count: usize, median_increase: f64, noisy_runs: &[Range<usize>]) -> Fault {
        let (mut rows, mut description) = (Vec::new(), None);
        for chain in &self.rows.chains {
            let readings = chain.rows.clone().map(|row| (row, self.get_value(row)));
            let mut readings = readings.filter(|(_, value)| value.is_finite()).peekable();
            let Some((mut previous_row, mut previous)) = readings.next() else { continue };
            let (mut rest_start_row, mut previous_rate) = (previous_row, 0_f64);
            while let Some((mut row, value)) = readings.next() {
                let rate = (value - previous) / (row - previous_row) as f64;
                let next_rate =
                    readings.peek().map_or(0.0, |&(next_row, next)| (next - value) / (next_row - row) as f64);
                // Equipment that starts keeps consuming, whereas a jump is over after one step.
                let is_isolated = rate > JUMP_FACTOR * median_increase.max(previous_rate).max(next_rate);
                let rest_row_count = previous_row - rest_start_row;
                let catches_up = is_isolated
                    && rest_row_count >= METER_REST_ROW_COUNT
                    && rate > 0.2 * median_increase * rest_row_count as f64;
                let is_reset = rate < 0.0 && find_run(noisy_runs, row).is_none();
                if is_reset || catches_up || is_isolated && rate > METER_JUMP_FACTOR * median_increase {
                    description.get_or_insert_with(|| {
                        format!(
                            "goes from {} to {}, as a meter that is reset or misread, at",
                            previous as f32, value as f32
                        )
                    });
                    let start_row = if catches_up { rest_start_row + 1 } else { row };
                    while let Some((next_row, _)) = readings.next_if(|&(_, next)| rate < 0.0 && next == value) {
                        row = next_row;
                    }
                    // Every difference across the jump then has an unusable end.
                    rows.push(start_row..(row + step_count).min(chain.rows.end));
                }
                if rate != 0.0 {
                    rest_start_row = row;
                }
                (previous_row, previous, previous_rate) = (row, value, rate);
            }
        }
        Fault { kind: WarningKind::MeterReset, rows, description: description.unwrap_or_default(), is_dropped: true }
    }

    fn find_reward_spikes(&self) -> Option<Fault> {
        let values = sort_sample(self.sample_rows().map(|row| self.get_value(row)));
        let changes = sort_sample(self.sample_rows().map(|row| (self.get_value(row) - self.get_value(row - 1)).abs()));
        let tail_count = values.len() / 100 + 1;
        let (&low, &high) = (values.get(tail_count)?, values.iter().nth_back(tail_count)?);
        let usual_changes = changes.get(..changes.len().checked_sub(3 * tail_count)?).filter(|_| low < high)?;
        let mean_change = usual_changes.iter().sum::<f64>() / usual_changes.len() as f64;
        let scale = (high - low).max(low.abs()).max(high.abs());
        let margin = (REWARD_SPIKE_FACTOR * scale).max(REWARD_JUMP_FACTOR * mean_change);
        let is_outlier =
            |reward: &f32| reward.is_finite() && !(low - margin..=high + margin).contains(&f64::from(*reward));
        let (mut spikes, mut largest_real_size) = (Vec::new(), 0_f32);
        for chain in &self.rows.chains {
            let mut end_row = chain.rows.start;
            for rewards in self.rows.table.rewards[chain.rows.clone()]
                .chunk_by(|first, second| is_outlier(first) == is_outlier(second))
            {
                end_row += rewards.len();
                if !is_outlier(&rewards[0]) {
                    continue;
                }
                let size = rewards.iter().fold(0_f32, |size, reward| size.max(reward.abs()));
                if rewards.len() > MAX_SPIKE_ROW_COUNT || self.rows.table.is_terminal(end_row - 1) {
                    largest_real_size = largest_real_size.max(size);
                } else if f64::from(size) > LOSS_SPIKE_FACTOR * scale
                    || rewards.iter().any(|&reward| f64::from(reward) > high)
                {
                    spikes.push((end_row - rewards.len()..end_row, size));
                }
            }
        }
        // A log that has real events of this size also has brief ones.
        spikes.retain(|&(_, size)| size > 2.0 * largest_real_size);
        let reward = self.rows.table.rewards[spikes.first()?.0.start];
        Some(Fault {
            kind: WarningKind::RewardSpike,
            description: format!(
                "is usually {} to {}, but jumps to {reward:?}, as at a meter reset, at",
                low as f32, high as f32
            ),
            rows: spikes.into_iter().map(|(rows, _)| rows).collect(),
            is_dropped: true,
        })
    }
}
