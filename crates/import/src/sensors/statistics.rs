//! One pass over the table that summarizes each column and finds its constant runs.

use std::ops::Range;

use crate::ColumnReport;
use crate::align::AlignedRows;
use crate::contracts::FROZEN_STEP_COUNT;
use crate::schema::{Field, INVALID, Slot};

/// All fields of this many rows stay in the cache while they are scanned one field at a time.
const BLOCK_ROW_COUNT: usize = 1024;

/// Rows of a series whose readings have one value. It continues across gaps and unusable values.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Run {
    pub start_row: usize,
    pub row_count: usize,
    /// The rows with a usable value, and the steps between two of them.
    pub reading_count: usize,
    pub step_count: usize,
    pub value: f64,
    /// The distance from the value before it, or 0 if that is unknown.
    pub jump: f64,
}

impl Run {
    pub fn get_rows(&self) -> Range<usize> {
        self.start_row..self.start_row + self.row_count
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Statistics {
    counts: ColumnReport,
    usable_count: usize,
    sum: f64,
    pub min: f64,
    pub max: f64,
    /// Steps between two usable values.
    pub step_count: usize,
    pub change_count: usize,
    /// Changes between values other than zero, and the sum of their sizes.
    smooth_change_count: usize,
    smooth_change_sum: f64,
    /// What a reading of 0 in the plant's unit is in the task's.
    plant_zero: f64,
    current_run: Run,
    /// Whether the previous row is one step earlier, and usable.
    has_predecessor: bool,
    /// The runs of at least [`FROZEN_STEP_COUNT`] readings.
    pub long_runs: Vec<Run>,
    /// The runs at 0 in the task's or the plant's unit.
    pub zero_runs: Vec<Run>,
}

/// Returns the statistics of each slot. Each comes with the value of a reading of 0 in the plant's unit.
pub(super) fn compute_statistics(rows: &AlignedRows, columns: &[(Slot, f64)]) -> Vec<Statistics> {
    let create_statistics = |&(slot, plant_zero): &(Slot, f64)| {
        let plant_zero = if matches!(slot, Slot::Input(_)) { plant_zero } else { f64::from(plant_zero as f32) };
        Statistics { min: f64::MAX, max: f64::MIN, plant_zero, ..Statistics::default() }
    };
    let mut all_statistics: Vec<_> = columns.iter().map(create_statistics).collect();
    let mut values = Vec::new();
    for (index, chain) in rows.chains.iter().enumerate() {
        for start in chain.rows.clone().step_by(BLOCK_ROW_COUNT) {
            for (statistics, &(slot, _)) in all_statistics.iter_mut().zip(columns) {
                rows.table.copy_values(start..chain.rows.end.min(start + BLOCK_ROW_COUNT), slot, &mut values);
                statistics.add_block(start, &values);
            }
        }
        let continues = rows.chains.get(index + 1).is_some_and(|next| next.series_index == chain.series_index)
            && !rows.table.is_terminal(chain.rows.end - 1);
        for statistics in &mut all_statistics {
            statistics.has_predecessor = false;
            if !continues {
                statistics.start_run(Run::default());
            }
        }
    }
    all_statistics
}

impl Statistics {
    pub fn is_zero(&self, value: f64) -> bool {
        value == 0.0 || value == self.plant_zero
    }

    /// Most blocks have no marker, zero or long run. Only their first and last run need the row-by-row path.
    fn add_block(&mut self, start_row: usize, values: &[f64]) {
        let is_ordinary = values
            .iter()
            .fold(true, |all, &value| all & value.is_finite() & (value != 0.0) & (value != self.plant_zero));
        let is_constant = |chunk: &[f64]| chunk.iter().all(|&value| value == chunk[0]);
        let first_change = values.iter().position(|&value| value != values[0]);
        let last_change = values.windows(2).rposition(|pair| pair[0] != pair[1]).map(|index| index + 1);
        match first_change.zip(last_change) {
            Some((first, last))
                if first < last && is_ordinary && !values.chunks_exact(FROZEN_STEP_COUNT / 2).any(is_constant) =>
            {
                self.add_values(start_row, &values[..=first]);
                self.add_ordinary_values(&values[first..last]);
                self.add_values(start_row + last, &values[last..]);
            }
            _ => self.add_values(start_row, values),
        }
    }

    /// Adds all but the first of `values`, which is the current run's value.
    fn add_ordinary_values(&mut self, values: &[f64]) {
        // Independent accumulators let the compiler use vector instructions.
        /// The number of independent accumulators, which lets the compiler vectorize the sums.
        const LANE_COUNT: usize = 4;
        let [mut sums, mut change_sums, mut change_counts, mut mins, mut maxes] =
            [0.0, 0.0, 0.0, self.min, self.max].map(|start| [start; LANE_COUNT]);
        let (chunks, rest) = values[1..].as_chunks::<LANE_COUNT>();
        for (current, previous) in chunks.iter().zip(values.as_chunks::<LANE_COUNT>().0) {
            for (lane, &value) in current.iter().enumerate() {
                sums[lane] += value;
                change_sums[lane] += (value - previous[lane]).abs();
                change_counts[lane] += f64::from(value != previous[lane]);
                mins[lane] = if value < mins[lane] { value } else { mins[lane] };
                maxes[lane] = if value > maxes[lane] { value } else { maxes[lane] };
            }
        }
        let (value_count, change_count) = (chunks.len() * LANE_COUNT, change_counts.iter().sum::<f64>() as usize);
        self.usable_count += value_count;
        self.step_count += value_count;
        self.change_count += change_count;
        self.smooth_change_count += change_count;
        self.sum += sums.iter().sum::<f64>();
        self.smooth_change_sum += change_sums.iter().sum::<f64>();
        self.min = mins.into_iter().fold(self.min, f64::min);
        self.max = maxes.into_iter().fold(self.max, f64::max);
        // These runs are neither long nor zero, so their rows are never read.
        self.current_run.value = values[value_count];
        self.add_values(0, rest);
    }

    fn add_values(&mut self, start_row: usize, values: &[f64]) {
        for (row, &value) in (start_row..).zip(values) {
            if !value.is_finite() {
                *match value {
                    _ if value.is_nan() => &mut self.counts.missing_count,
                    INVALID => &mut self.counts.invalid_count,
                    _ => &mut self.counts.out_of_range_count,
                } += 1;
                self.has_predecessor = false;
                continue;
            }
            self.usable_count += 1;
            self.sum += value;
            self.min = if value < self.min { value } else { self.min };
            self.max = if value > self.max { value } else { self.max };
            let (previous, is_step) = (self.current_run.value, std::mem::replace(&mut self.has_predecessor, true));
            self.step_count += usize::from(is_step);
            let run = &mut self.current_run;
            if run.reading_count > 0 && value == previous {
                run.row_count = (row + 1).saturating_sub(run.start_row);
                (run.reading_count, run.step_count) = (run.reading_count + 1, run.step_count + usize::from(is_step));
                continue;
            }
            let jump = if is_step { (value - previous).abs() } else { 0.0 };
            self.start_run(Run { start_row: row, row_count: 1, reading_count: 1, step_count: 0, value, jump });
            self.change_count += usize::from(is_step);
            if is_step && !self.is_zero(value) && !self.is_zero(previous) {
                self.smooth_change_count += 1;
                self.smooth_change_sum += jump;
            }
        }
    }

    #[inline(always)]
    fn start_run(&mut self, run: Run) {
        let ended_run = std::mem::replace(&mut self.current_run, run);
        if ended_run.reading_count >= FROZEN_STEP_COUNT {
            self.long_runs.push(ended_run);
        }
        if self.is_zero(ended_run.value) && ended_run.row_count > 0 {
            self.zero_runs.push(ended_run);
        }
    }

    pub fn compute_mean_change(&self) -> f64 {
        self.smooth_change_sum / self.smooth_change_count as f64
    }

    /// Counts at most [`FROZEN_STEP_COUNT`] steps of each constant run, so that a frozen sensor keeps its class.
    fn count_working_steps(&self) -> usize {
        let excess_counts = self.long_runs.iter().map(|run| (run.step_count + 1).saturating_sub(FROZEN_STEP_COUNT));
        self.step_count - excess_counts.sum::<usize>()
    }

    /// Returns true if the value changes as often as a measurement. A flag or a tariff is mostly constant.
    pub fn is_measurement(&self) -> bool {
        10 * self.change_count >= self.count_working_steps().max(FROZEN_STEP_COUNT)
    }

    /// Returns true if a fine reading has at least four updates in [`FROZEN_STEP_COUNT`] steps, on average.
    pub fn is_slow_measurement(&self, field: &Field) -> bool {
        FROZEN_STEP_COUNT * self.change_count >= 4 * self.step_count && !self.is_coarse(field)
    }

    /// Returns true if a steady process gives a constant reading, as with a resolution of 0.5 K.
    pub fn is_coarse(&self, field: &Field) -> bool {
        // The mean change of a reading that often repeats is about its resolution.
        let min_resolution = (0.002 * (field.max - field.min)).min(0.01 * self.max.abs().max(self.min.abs()));
        3 * self.change_count < 2 * self.count_working_steps() && self.compute_mean_change() >= min_resolution
    }

    pub fn create_report(&self, name: &str) -> ColumnReport {
        let if_usable = |value: f64| (self.usable_count > 0).then_some(value as f32);
        ColumnReport {
            name: name.into(),
            min: if_usable(self.min),
            mean: if_usable(self.sum / self.usable_count as f64),
            max: if_usable(self.max),
            ..self.counts
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn blocks_give_the_same_statistics_as_single_values(
            runs in prop::collection::vec((0..40_u8, prop::sample::select(&[1, 1, 1, 2, 5, 30, 72][..])), 1..60),
            block_length in 1..200_usize,
        ) {
            let values: Vec<_> = runs.into_iter().flat_map(|(value, length)| vec![f64::from(value); length]).collect();
            let (mut actual, mut expected) = (Statistics::default(), Statistics::default());
            for (index, block) in values.chunks(block_length).enumerate() {
                actual.add_block(index * block_length, block);
            }
            expected.add_values(0, &values);
            prop_assert_eq!(actual, expected);
        }
    }
}
