//! Finds values that are in range but not real.
//!
//! Each rule also has to spare what only resembles a fault. Saturated equipment, switched equipment and rare large
//! costs are what a policy most needs to learn about.

use std::ops::Range;

use super::statistics::{Run, Statistics};
use crate::WarningKind;
use crate::align::AlignedRows;
use crate::contracts::{Contract, FROZEN_STEP_COUNT, SignalState, Verdict, is_switched_off};
use crate::schema::{Field, Slot};
use crate::settings::Settings;

/// A change is abrupt when it is this many times the column's mean change per step.
const JUMP_FACTOR: f64 = 10.0;
/// The largest fraction of a column's rows in which a jump to 0 is an outage. With more, its equipment is switched off.
const MAX_OUTAGE_FRACTION: f64 = 0.2;
/// A reading before a gap of at most this many steps still shows that a 0 after it is abrupt.
const MAX_RESTART_STEP_COUNT: i64 = 12;
/// A reward is a spike when it is this many times its usual range outside that range.
const REWARD_SPIKE_FACTOR: f64 = 20.0;
/// The factor for a spike that only lowers the reward. A reset raises it, whereas a brief loss may be a real failure.
const LOSS_SPIKE_FACTOR: f64 = 500.0;
/// A spike must also be this many times the reward's usual change per step.
const REWARD_JUMP_FACTOR: f64 = 200.0;
/// The longest spike of the reward. One wrong reading of a meter makes two of its differences wrong, and a longer
/// excursion is a real event, unless it is a marker.
const MAX_SPIKE_ROW_COUNT: usize = 2;
/// A repeated reward marks invalid readings if it exceeds the usual rewards of this duration, 30 days.
const MARKER_MICROSECONDS: f64 = 30.0 * 86_400e6;
/// The approximate number of rows, evenly spaced, that a column's statistics sample.
const SAMPLE_COUNT: usize = 4096;

/// The rows on which one column has one kind of fault.
pub(crate) struct Fault {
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

/// Returns true if the plant is not running during `run`, or a setpoint goes to 0 or its minimum as it starts.
pub(crate) fn is_switched_off_during(rows: &AlignedRows, run: &Run, settings: &Settings) -> bool {
    let goes_off = |field: &Field| {
        let is_off = |row: usize| is_switched_off(field, &rows.table, row);
        (run.start_row.saturating_sub(1)..=run.start_row)
            .any(|row| is_off(row) && (row == rows.find_chain(row).rows.start || !is_off(row - 1)))
    };
    rows.table.is_stopped(run.start_row + run.row_count / 2, &settings.schema)
        || settings.list_setpoint_fields().any(goes_off)
}

impl FaultFinder<'_> {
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

    /// Returns the values that `contract` does not cover. Unlike a live feed, a log shows when each run began.
    pub fn find_contract_faults(&self, contract: &Contract) -> Vec<Fault> {
        let is_short = contract.max_constant_microseconds < FROZEN_STEP_COUNT as i64 * self.settings.step_microseconds;
        let has_long_run = contract.max_constant_microseconds < i64::MAX && !self.statistics.long_runs.is_empty();
        if !(contract.counter.is_some() || is_short || has_long_run) {
            return Vec::new();
        }
        let (mut frozen_rows, mut reset_rows) = (Vec::<Range<usize>>::new(), Vec::<Range<usize>>::new());
        for chains in self.rows.list_series_chains() {
            let (first_row, mut state) = (chains[0].start, SignalState::default());
            let (mut run_start, mut noise_start) = (first_row, first_row);
            for row in (first_row..chains[chains.len() - 1].end).filter(|&row| self.get_value(row).is_finite()) {
                if row > first_row && self.rows.table.is_terminal(row - 1) {
                    state = SignalState::default();
                }
                let verdict = state.check_step(contract, &self.rows.table, (first_row, row), self.settings);
                // A counter's first reading of a run is still real.
                run_start =
                    if state.row_count == 1 { row + usize::from(contract.counter.is_some()) } else { run_start };
                noise_start = if state.noise_count == 0 { row + 1 } else { noise_start };
                let (faulty_rows, start) = match verdict {
                    Verdict::Known => continue,
                    Verdict::Frozen if state.noise_count > 1 => (&mut frozen_rows, noise_start.min(row)),
                    Verdict::Frozen => (&mut frozen_rows, run_start),
                    Verdict::Discontinuous | Verdict::Noisy => (&mut reset_rows, row),
                };
                match faulty_rows.last_mut().filter(|rows| rows.end >= start) {
                    Some(rows) => rows.end = row + 1,
                    None => faulty_rows.push(start..row + 1),
                }
            }
        }
        let create_fault = |kind, rows: Vec<Range<usize>>, describe_first: &dyn Fn(&Range<usize>) -> String| {
            Some(Fault { kind, description: describe_first(rows.first()?), rows, is_dropped: true })
        };
        let get_value = |row: usize| self.get_value(row) as f32;
        let frozen = create_fault(WarningKind::FrozenSensor, frozen_rows, &|rows| {
            format!("stays at {} for {} steps from", get_value(rows.start), rows.len())
        });
        let resets = create_fault(WarningKind::MeterReset, reset_rows, &|rows| {
            let [previous, value] = [rows.start.saturating_sub(1), rows.start].map(get_value);
            format!("goes from {previous} to {value}, as a meter that is reset or misread, at")
        });
        resets.into_iter().chain(frozen).collect()
    }

    /// Returns the distance of `run` from the previous reading, also across the short gap of a logger's restart. For a
    /// cost that starts its series with `run`, it is the distance from the next reading.
    fn measure_jump(&self, run: &Run) -> f64 {
        let (table, series_index) = (&self.rows.table, self.rows.find_chain(run.start_row).series_index);
        let series_rows = self.rows.find_series_rows(run.start_row);
        if run.start_row == series_rows.start
            && self.settings.schema.mark_dependencies(|slot| slot == Slot::Reward)[self.field_index]
        {
            let next_value =
                (run.get_rows().end..series_rows.end).map(|row| self.get_value(row)).find(|value| value.is_finite());
            return next_value
                .filter(|_| run.reading_count >= FROZEN_STEP_COUNT)
                .map_or(0.0, |value| (value - run.value).abs());
        }
        let min_time = table.timestamps[run.start_row] - MAX_RESTART_STEP_COUNT * self.settings.step_microseconds;
        let mut rows = (0..run.start_row).rev().take_while(|&row| {
            self.rows.find_chain(row).series_index == series_index
                && table.timestamps[row] >= min_time
                && !table.is_terminal(row)
        });
        rows.find(|&row| self.get_value(row).is_finite()).map_or(0.0, |row| (self.get_value(row) - run.value).abs())
    }

    pub fn find_outages(&self) -> Option<Fault> {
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
        let unexplained_runs =
            zero_runs.iter().filter(|run| run.jump > 0.0 && !is_switched_off_during(self.rows, run, self.settings));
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

    pub fn find_reward_spikes(&self) -> Option<Fault> {
        let values = sort_sample(self.sample_rows().map(|row| self.get_value(row)));
        let changes = sort_sample(self.sample_rows().map(|row| (self.get_value(row) - self.get_value(row - 1)).abs()));
        let tail_count = values.len() / 100 + 1;
        let (&low, &high) = (values.get(tail_count)?, values.iter().nth_back(tail_count)?);
        let usual_changes = changes.get(..changes.len().checked_sub(3 * tail_count)?).filter(|_| low < high)?;
        let mean_change = usual_changes.iter().sum::<f64>() / usual_changes.len() as f64;
        let scale = (high - low).max(low.abs()).max(high.abs());
        let margin = (REWARD_SPIKE_FACTOR * scale).max(REWARD_JUMP_FACTOR * mean_change);
        let marker_size = scale * (MARKER_MICROSECONDS / self.settings.step_microseconds as f64).max(LOSS_SPIKE_FACTOR);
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
                let is_marker = f64::from(size) > marker_size && rewards.iter().all(|&reward| reward == rewards[0]);
                if rewards.len() > MAX_SPIKE_ROW_COUNT && !is_marker || self.rows.table.is_terminal(end_row - 1) {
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
