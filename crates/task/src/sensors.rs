//! Column statistics, and warnings about values that are in range but probably not real.
//!
//! Nothing is dropped here: only the plant's engineer can tell a frozen sensor from a steady process.

use crate::align::AlignedRows;
use crate::report::convert_timestamp;
use crate::schema::{Field, INVALID, Slot};
use crate::settings::Settings;
use crate::table::Table;
use crate::{ColumnReport, ImportReport, WarningKind};

/// Six hours of five-minute steps.
const FROZEN_ROW_COUNT: usize = 72;
/// A drop to zero is suspect when it is this many times the column's mean change per step.
const OUTAGE_JUMP_FACTOR: f64 = 10.0;
/// The reward has no range, so a change of this many times its mean change per step is the only sign of a meter reset.
const REWARD_SPIKE_FACTOR: f64 = 200.0;
/// A setpoint that changes on fewer of the steps says little about other settings.
const RARE_CHANGE_SHARE: f64 = 0.001;
/// All fields of this many rows stay in the cache while they are scanned one field at a time.
const BLOCK_ROW_COUNT: usize = 1024;

/// Rows with one value.
#[derive(Clone, Copy, Default)]
struct Run {
    start_row: usize,
    row_count: usize,
    value: f64,
}

#[derive(Clone, Default)]
struct Statistics {
    counts: ColumnReport,
    usable_count: usize,
    sum: f64,
    min: f64,
    max: f64,
    /// Steps between two usable values.
    step_count: usize,
    change_count: usize,
    /// Changes between values other than zero, and the sum of their sizes.
    smooth_change_count: usize,
    smooth_change_sum: f64,
    /// The row and the size of the largest of them.
    largest_change: (usize, f64),
    current_run: Run,
    /// The longest run that is not at zero or a bound, where a process can rest.
    longest_run: Run,
    /// Steps that continue a run of at least [`FROZEN_ROW_COUNT`] rows.
    frozen_step_count: usize,
    /// The row and the size of each drop to exactly zero.
    zero_drops: Vec<(u32, f32)>,
}

pub(crate) fn inspect_columns(rows: &mut AlignedRows, settings: &Settings) {
    let fields = &settings.schema.fields;
    let mut all_statistics = vec![Statistics { min: f64::MAX, max: f64::MIN, ..Statistics::default() }; fields.len()];
    for chain in &rows.chains {
        all_statistics.iter_mut().for_each(|statistics| statistics.current_run = Run::default());
        for start in chain.rows.clone().step_by(BLOCK_ROW_COUNT) {
            for (statistics, field) in all_statistics.iter_mut().zip(fields) {
                statistics.add_rows(&rows.table, start..chain.rows.end.min(start + BLOCK_ROW_COUNT), field);
            }
        }
    }
    let AlignedRows { table, chains, series_names, report, is_absent, .. } = rows;
    let describe_row = |row: usize| {
        let time = convert_timestamp(table.timestamps[row]);
        match series_names[chains[chains.partition_point(|chain| chain.rows.end <= row)].series_index].as_str() {
            "" => time.to_string(),
            name => format!("{time} in series {}", crate::error::quote_cell(name)),
        }
    };
    for ((statistics, field), is_absent) in all_statistics.iter().zip(fields).zip(is_absent) {
        if *is_absent {
            report.absent_columns.push(field.name.clone());
            continue;
        }
        let if_usable = |value: f64| (statistics.usable_count > 0).then_some(value as f32);
        report.columns.push(ColumnReport {
            name: field.name.clone(),
            min: if_usable(statistics.min),
            mean: if_usable(statistics.sum / statistics.usable_count as f64),
            max: if_usable(statistics.max),
            ..statistics.counts
        });
        if field.slot == Slot::Reward {
            statistics.check_reward(field, describe_row, report);
        }
        match field.slot {
            Slot::Action(_) => statistics.check_setpoint(field, report),
            Slot::Terminal => {}
            _ if field.expression.is_none() => statistics.check_sensor(field, describe_row, report),
            _ => {}
        }
    }
}

impl Statistics {
    fn add_rows(&mut self, table: &Table, rows: std::ops::Range<usize>, field: &Field) {
        for row in rows {
            let value = table.get_value(row, field.slot);
            if !value.is_finite() {
                *match value {
                    _ if value.is_nan() => &mut self.counts.missing_count,
                    INVALID => &mut self.counts.invalid_count,
                    _ => &mut self.counts.out_of_range_count,
                } += 1;
                self.current_run = Run::default();
                continue;
            }
            self.usable_count += 1;
            self.sum += value;
            self.min = if value < self.min { value } else { self.min };
            self.max = if value > self.max { value } else { self.max };
            let Run { row_count, value: previous, .. } = self.current_run;
            self.step_count += usize::from(row_count > 0);
            if row_count > 0 && value == previous {
                self.extend_run(field);
                continue;
            }
            self.current_run = Run { start_row: row, row_count: 1, value };
            self.change_count += usize::from(row_count > 0);
            if row_count > 0 && value == 0.0 {
                self.zero_drops.push((row as u32, previous.abs() as f32));
            } else if row_count > 0 && previous != 0.0 {
                let size = (value - previous).abs();
                self.smooth_change_count += 1;
                self.smooth_change_sum += size;
                if size > self.largest_change.1 {
                    self.largest_change = (row, size);
                }
            }
        }
    }

    fn extend_run(&mut self, field: &Field) {
        let run = &mut self.current_run;
        run.row_count += 1;
        if run.row_count >= FROZEN_ROW_COUNT {
            self.frozen_step_count += if run.row_count == FROZEN_ROW_COUNT { FROZEN_ROW_COUNT - 1 } else { 1 };
            if run.row_count > self.longest_run.row_count && ![0.0, field.min, field.max].contains(&run.value) {
                self.longest_run = *run;
            }
        }
    }

    fn check_setpoint(&self, field: &Field, report: &mut ImportReport) {
        let Self { change_count, step_count, .. } = *self;
        if (change_count as f64) < RARE_CHANGE_SHARE * step_count as f64 {
            report.add_warning(WarningKind::ConstantSetpoint, Some(&field.name), || {
                let variation = match change_count {
                    0 => "never varies".to_string(),
                    _ => format!("changes on only {change_count} of {step_count} steps"),
                };
                format!("the setpoint {} {variation}, so this log cannot show what other values do", field.name)
            });
        }
    }

    fn compute_mean_change(&self) -> f64 {
        self.smooth_change_sum / self.smooth_change_count as f64
    }

    fn check_reward(&self, field: &Field, describe_row: impl Fn(usize) -> String, report: &mut ImportReport) {
        let (row, size) = self.largest_change;
        if size > REWARD_SPIKE_FACTOR * self.compute_mean_change() {
            report.add_warning(WarningKind::RewardSpike, Some(&field.name), || {
                format!(
                    "{} jumps by {} at {}; if a meter was reset or misread there, leave out that row",
                    field.name,
                    size as f32,
                    describe_row(row)
                )
            });
        }
    }

    fn check_sensor(&self, field: &Field, describe_row: impl Fn(usize) -> String, report: &mut ImportReport) {
        let name = &field.name;
        // A flag or a tariff rests most of the time. A measurement, even a coarse one, changes often.
        let is_measurement = 10 * self.change_count >= (self.step_count - self.frozen_step_count).max(FROZEN_ROW_COUNT);
        let Run { start_row, row_count, value } = self.longest_run;
        if self.change_count == 0 && self.step_count >= FROZEN_ROW_COUNT {
            let format_message = || format!("{name} never changes within a series; if it is a sensor, it is frozen");
            report.add_warning(WarningKind::FrozenSensor, Some(name), format_message);
        } else if is_measurement && row_count > 0 {
            report.add_warning(WarningKind::FrozenSensor, Some(name), || {
                let (value, start) = (value as f32, describe_row(start_row));
                format!("{name} stays at {value} for {row_count} steps from {start}; the sensor may be frozen")
            });
        }

        let threshold = OUTAGE_JUMP_FACTOR * self.compute_mean_change();
        let mut jumps = self.zero_drops.iter().filter(|&&(_, size)| f64::from(size) > threshold);
        if let Some(&(row, size)) = jumps.next().filter(|_| is_measurement) {
            report.add_warning(WarningKind::OutageZeros, Some(name), || {
                format!(
                    "{name} jumps by {size} to exactly 0 at {} ({} such jumps); if these are outages, set \
                     format.columns.{name}.missing_values = [0]",
                    describe_row(row as usize),
                    1 + jumps.count()
                )
            });
        }
    }
}
