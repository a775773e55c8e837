//! Evaluates the task's expressions. Import and advice both call this, so they cannot disagree.

use std::ops::Range;

use crate::align::AlignedRows;
use crate::disclosure::{find_clipping_bounds, list_averaged_products};
use crate::expression::{ClockPart, Expression, Term};
use crate::report::convert_timestamp;
use crate::schema::{Field, MISSING, Slot};
use crate::settings::Settings;
use crate::table::Table;

/// No site uploads from fewer rows, and they do not show a column's usual range.
const MIN_CLIPPED_ROW_COUNT: usize = 256;

/// Evaluates only `running` and what it reads.
pub(crate) fn derive_running(rows: &mut AlignedRows, settings: &Settings) {
    let chains = rows.chains.iter().map(|chain| chain.rows.clone());
    derive_running_in_chains(&mut rows.table, chains, settings, &rows.is_absent);
}

pub(crate) fn derive_running_in_chains(
    table: &mut Table,
    chains: impl Iterator<Item = Range<usize>>,
    settings: &Settings,
    is_absent: &[bool],
) {
    let is_selected = settings.schema.mark_dependencies(|slot| Some(slot) == settings.schema.running_slot);
    chains.for_each(|chain| derive_selected_fields(table, chain, settings, is_absent, |index| is_selected[index]));
}

pub(crate) fn derive_rows(rows: &mut AlignedRows, settings: &Settings) {
    for chain in &rows.chains {
        derive_fields(&mut rows.table, chain.rows.clone(), settings, &rows.is_absent);
    }
}

/// Returns a copy of the table in which the products that a mean reads are clipped, if any has an outlier. A product can
/// be nonzero in one row, whose value its mean would hold in too many rows for any later clipping.
pub(crate) fn clip_averaged_products(rows: &AlignedRows, settings: &Settings) -> Option<Table> {
    let AlignedRows { table, chains, is_absent, .. } = rows;
    let (schema, indexes) = (&settings.schema, list_averaged_products(&settings.schema));
    let is_trained = schema.mark_dependencies(|slot| matches!(slot, Slot::Observation(_) | Slot::Action(_)));
    let mut clipped = None;
    for (position, &index) in indexes.iter().enumerate().filter(|&(_, &index)| is_trained[index]) {
        let (slot, current) = (schema.fields[index].slot, clipped.as_ref().unwrap_or(table));
        let rows = Vec::from_iter((0..table.count_rows()).filter(|&row| current.get_value(row, slot).is_finite()));
        if rows.len() < MIN_CLIPPED_ROW_COUNT {
            continue;
        }
        let [min, max] = find_clipping_bounds(rows.iter().map(|&row| current.get_value(row, slot) as f32).collect());
        let is_outlier = |&row: &usize| !(min..=max).contains(&(current.get_value(row, slot) as f32));
        let outliers = Vec::from_iter(rows.into_iter().filter(is_outlier));
        if outliers.is_empty() {
            continue;
        }
        let table = clipped.get_or_insert_with(|| table.clone());
        for &row in &outliers {
            table.set_value(row, slot, table.get_value(row, slot).max(min.into()).min(max.into()));
        }
        let is_selected = |index: usize| is_trained[index] && !indexes[..=position].contains(&index);
        for chain in chains {
            derive_selected_fields(table, chain.rows.clone(), settings, is_absent, is_selected);
        }
    }
    clipped
}

/// Copies the derived observations and actions of `source` to `table`.
pub(crate) fn copy_trained_fields(source: &Table, table: &mut Table, settings: &Settings) {
    let is_trained = |field: &&Field| matches!(field.slot, Slot::Observation(_) | Slot::Action(_));
    for field in settings.schema.fields.iter().filter(is_trained).filter(|field| field.expression.is_some()) {
        (0..table.count_rows()).for_each(|row| table.set_value(row, field.slot, source.get_value(row, field.slot)));
    }
}

/// Fills the derived fields of the rows of one chain.
pub(crate) fn derive_fields(table: &mut Table, chain: Range<usize>, settings: &Settings, is_absent: &[bool]) {
    derive_selected_fields(table, chain, settings, is_absent, |_| true);
}

/// Evaluates the reward of one chain again, and the inputs that it reads.
pub(crate) fn derive_reward(table: &mut Table, chain: Range<usize>, settings: &Settings, is_absent: &[bool]) {
    let is_in_reward = settings.schema.mark_dependencies(|slot| slot == Slot::Reward);
    let is_selected = |index: usize| match settings.schema.fields[index].slot {
        Slot::Input(input) => is_in_reward[index] && input < settings.task.inputs.len(),
        slot => slot == Slot::Reward,
    };
    derive_selected_fields(table, chain, settings, is_absent, is_selected);
}

fn derive_selected_fields(
    table: &mut Table,
    chain: Range<usize>,
    settings: &Settings,
    is_absent: &[bool],
    is_selected: impl Fn(usize) -> bool,
) {
    let indexes = (0..is_absent.len()).filter(|&index| is_selected(index));
    let fields = || indexes.clone().map(|index| (&settings.schema.fields[index], &is_absent[index]));
    for (field, _) in fields().filter(|&(_, &is_absent)| is_absent) {
        chain.clone().for_each(|row| table.set_value(row, field.slot, field.placeholder));
    }
    let present_fields = fields().filter(|&(_, &is_absent)| !is_absent);
    let evaluators = present_fields.filter_map(|(field, _)| ExpressionEvaluator::new(field, &[]));
    // The reward may read the next row, so it has a pass of its own.
    let (reward, others): (Vec<_>, _) = evaluators.partition(|evaluator| evaluator.field.slot == Slot::Reward);
    for mut evaluators in [others, reward].into_iter().filter(|evaluators| !evaluators.is_empty()) {
        for row in chain.clone() {
            for evaluator in &mut evaluators {
                let value = evaluator.evaluate_row(table, row, &chain, settings);
                table.set_value(row, evaluator.field.slot, value);
            }
        }
    }
}

/// The sum of the usable values that end at the current row.
#[derive(Clone, Default)]
struct RollingSum {
    sum: f64,
    /// How many values the sum holds: at most the window, and none from before an unusable value.
    count: usize,
    /// The newest unusable value, which says why the mean is not available.
    marker: Option<f64>,
}

pub(crate) struct ExpressionEvaluator<'a> {
    field: &'a Field,
    expression: &'a Expression,
    /// Values that replace those of the table.
    overrides: &'a [(Slot, f64)],
    values: Vec<f64>,
    sums: Vec<RollingSum>,
    /// The result for `values`. Many expressions read only constants, or values that rarely change.
    last_result: Option<f64>,
}

impl<'a> ExpressionEvaluator<'a> {
    /// Returns `None` for a field without an expression.
    pub fn new(field: &'a Field, overrides: &'a [(Slot, f64)]) -> Option<Self> {
        let expression = field.expression.as_ref()?;
        let term_count = expression.terms.len();
        Some(Self {
            field,
            expression,
            overrides,
            values: vec![0.0; term_count],
            sums: vec![RollingSum::default(); term_count],
            last_result: None,
        })
    }

    /// If the expression has a mean, this must be called for each row of the chain in order.
    pub fn evaluate_row(&mut self, table: &Table, row: usize, chain: &Range<usize>, settings: &Settings) -> f64 {
        for ((&term, value), sum) in self.expression.terms.iter().zip(&mut self.values).zip(&mut self.sums) {
            let previous_bits = value.to_bits();
            *value = match term {
                Term::Lag { slot, .. } if let Some(entry) = self.overrides.iter().find(|entry| entry.0 == slot) => {
                    entry.1
                }
                Term::Lag { slot, step_count: 0 } => table.get_value(row, slot),
                Term::Lag { slot, step_count } if row >= chain.start + step_count => {
                    // A step can start late in its cell, which matters for a short lag but not for a long one.
                    let error = table.timestamps[row]
                        - table.timestamps[row - step_count]
                        - step_count as i64 * settings.step_microseconds;
                    let is_on_time = error.abs() <= step_count as i64 * settings.tolerance_microseconds;
                    if is_on_time { table.get_value(row - step_count, slot) } else { MISSING }
                }
                Term::Next { slot } if row + 1 < chain.end => table.get_value(row + 1, slot),
                Term::Lag { .. } | Term::Next { .. } => MISSING,
                Term::Mean { slot, step_count } => sum.advance_mean(table, row, slot, step_count),
                Term::Clock(part) => read_clock(table.timestamps[row], part, settings),
            };
            if value.to_bits() != previous_bits {
                self.last_result = None;
            }
        }
        // Checked first, because min, max and comparisons would turn a marker into a plausible number.
        *self.last_result.get_or_insert_with(|| match self.values.iter().find(|value| !value.is_finite()) {
            Some(&marker) => marker,
            None => self.field.check_range(self.expression.compute_value(&self.values)),
        })
    }
}

impl RollingSum {
    fn advance_mean(&mut self, table: &Table, row: usize, slot: Slot, step_count: usize) -> f64 {
        let value = table.get_value(row, slot);
        if !value.is_finite() {
            *self = Self { marker: Some(value), ..Self::default() };
        } else if self.count < step_count {
            (self.sum, self.count) = (self.sum + value, self.count + 1);
        } else {
            self.sum += value - table.get_value(row - step_count, slot);
        }
        if self.count == step_count { self.sum / step_count as f64 } else { self.marker.unwrap_or(MISSING) }
    }
}

fn read_clock(timestamp: i64, part: ClockPart, settings: &Settings) -> f64 {
    let time = settings.time_zone.to_datetime(convert_timestamp(timestamp));
    match part {
        ClockPart::HourOfDay => {
            f64::from(time.hour()) + f64::from(time.minute()) / 60.0 + f64::from(time.second()) / 3600.0
        }
        ClockPart::DayOfWeek => time.weekday().to_monday_zero_offset().into(),
        ClockPart::DayOfYear => time.day_of_year().into(),
    }
}
