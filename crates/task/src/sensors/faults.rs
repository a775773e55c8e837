//! Finds values that are in range but not real.
//!
//! Each rule also has to spare what only resembles a fault. Saturated equipment, switched equipment and rare large
//! costs are what a policy most needs to learn about.

use std::ops::Range;

use super::statistics::{Run, Statistics, can_rest, is_switched_off};
use crate::WarningKind;
use crate::align::AlignedRows;
use crate::expression::Term;
use crate::schema::{Field, Slot};
use crate::settings::Settings;

/// A change is abrupt when it is this many times the column's mean change per step.
const JUMP_FACTOR: f64 = 10.0;
/// A column that jumps to 0 for more of its rows belongs to equipment that is switched off.
const MAX_OUTAGE_FRACTION: f64 = 0.2;
/// A sensor that rests this often, and at least once in [`REGULAR_REST_ROW_COUNT`] rows, does so in normal operation.
const REGULAR_REST_COUNT: usize = 10;
const REGULAR_REST_ROW_COUNT: usize = 1000;
/// A meter's increase is a replacement or a misreading when it is this many times its median increase.
const METER_JUMP_FACTOR: f64 = 200.0;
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

impl FaultFinder<'_> {
    pub fn find_faults(&self) -> Vec<Fault> {
        let field = self.get_field();
        let mut faults = Vec::new();
        if field.slot == Slot::Reward && self.statistics.is_measurement() {
            faults.extend(self.find_reward_spikes());
        }
        if self.settings.is_sensor(field) {
            match self.find_meter_resets() {
                Some(resets) => faults.push(resets),
                None if self.statistics.is_measurement() => {
                    faults.extend(self.find_frozen_runs().into_iter().chain(self.find_outages()))
                }
                None => {}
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
        let is_explained = |run: &Run| {
            statistics.is_zero(run.value)
                || can_rest(field, run.value, statistics.max - statistics.min)
                || self.repeats_action(run)
                || self.is_switched_off(run)
        };
        let candidates: Vec<_> = statistics.long_runs.iter().filter(|run| !is_explained(run)).collect();
        let get_series = |run: &Run| self.rows.find_chain(run.start_row).series_index;
        let mut runs = Vec::<&Run>::new();
        for series_runs in candidates.chunk_by(|first, second| get_series(first) == get_series(second)) {
            let values = self.rows.find_series_rows(series_runs[0].start_row).map(|row| self.get_value(row));
            let values = values.filter(|value| value.is_finite());
            let extremes = [values.clone().fold(f64::MAX, f64::min), values.clone().fold(f64::MIN, f64::max)]
                .map(|extreme| (extreme, values.clone().filter(|&value| value == extreme).count()));
            // Equipment at its limit gives the series' extreme value, and does so more than once.
            let is_saturated =
                |run: &Run| extremes.iter().any(|&(value, count)| value == run.value && count > run.row_count);
            runs.extend(series_runs.iter().filter(|run| !is_saturated(run)));
        }
        let Run { value, row_count, .. } = runs.first()?;
        Some(Fault {
            kind: WarningKind::FrozenSensor,
            description: format!("stays at {} for {row_count} steps from", *value as f32),
            rows: runs.iter().map(|run| run.get_rows()).collect(),
            is_dropped: runs.len() < REGULAR_REST_COUNT.max(self.rows.table.count_rows() / REGULAR_REST_ROW_COUNT),
        })
    }

    /// Returns true if the run has the value of a setpoint, as a setpoint's readback or a tight control loop does.
    fn repeats_action(&self, run: &Run) -> bool {
        let get_setpoint = |field: &Field| self.rows.table.get_value(run.start_row + run.row_count / 2, field.slot);
        self.settings
            .list_setpoint_fields()
            .any(|field| (get_setpoint(field) - run.value).abs() <= 1e-4 * run.value.abs())
    }

    /// Returns true if the plant is not running during `run`, or a setpoint goes to 0 or its minimum as it starts.
    fn is_switched_off(&self, run: &Run) -> bool {
        let (table, middle_row) = (&self.rows.table, run.start_row + run.row_count / 2);
        let goes_off = |field: &Field| {
            let mut rows = run.start_row.saturating_sub(1)..=run.start_row;
            let is_off = |row: usize| is_switched_off(field, table, row);
            rows.any(|row| is_off(row) && (row == self.rows.find_chain(row).rows.start || !is_off(row - 1)))
        };
        self.settings.schema.running_slot.is_some_and(|slot| table.get_value(middle_row, slot) == 0.0)
            || self.settings.list_setpoint_fields().any(goes_off)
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
        let unexplained_runs =
            self.statistics.zero_runs.iter().filter(|run| run.jump > 0.0 && !self.is_switched_off(run));
        let (runs, ordinary_runs): (Vec<&Run>, Vec<_>) = unexplained_runs.partition(is_outage);
        // Where smaller drops to 0 are more common, the large ones are only their tail.
        if ordinary_runs.iter().filter(|run| run.jump > 0.3 * threshold).count() > 2 * runs.len() {
            return None;
        }
        let Run { value, jump, .. } = runs.first()?;
        let reading =
            if *value == 0.0 { fields[self.field_index].conversion.invert_value(0.0) as f32 + 0.0 } else { 0.0 };
        let zero_row_count: usize = self.statistics.zero_runs.iter().map(|run| run.row_count).sum();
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

    /// Returns the largest number of steps over which one expression compares the column with itself.
    fn count_difference_steps(&self) -> usize {
        let count_steps = |field: &Field| {
            let offsets = field.get_terms().iter().filter_map(|term| match *term {
                Term::Lag { slot, step_count } if slot == self.get_field().slot => Some(step_count + 1),
                Term::Next { slot } if slot == self.get_field().slot => Some(0),
                _ => None,
            });
            Some(offsets.clone().max()? - offsets.min()?)
        };
        self.settings.schema.fields.iter().filter_map(count_steps).max().unwrap_or(0)
    }

    /// Returns `None` unless the column is a meter: the task uses its differences, and it almost never decreases.
    fn find_meter_resets(&self) -> Option<Fault> {
        let step_count = Some(self.count_difference_steps()).filter(|&count| count > 0)?;
        let changes = sort_sample(self.sample_rows().map(|row| self.get_value(row) - self.get_value(row - 1)));
        let decrease_count = changes.partition_point(|&change| change < 0.0);
        let increases = &changes[changes.partition_point(|&change| change <= 0.0)..];
        if increases.len() <= 4 * decrease_count || decrease_count > 2.max(increases.len() / 20) {
            return None;
        }
        let median_increase = increases[increases.len() / 2];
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
                if rate < 0.0 || catches_up || is_isolated && rate > METER_JUMP_FACTOR * median_increase {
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
        Some(Fault {
            kind: WarningKind::MeterReset,
            rows,
            description: description.unwrap_or_default(),
            is_dropped: true,
        })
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
