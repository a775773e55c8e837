//! Evaluates the task's expressions. Import and advice both call this, so they cannot disagree.

use std::ops::Range;

use crate::WarningKind;
use crate::align::AlignedRows;
use crate::expression::{ClockPart, Expression, Term};
use crate::report::convert_timestamp;
use crate::schema::{Field, MISSING, Slot};
use crate::settings::Settings;
use crate::table::Table;

/// Evaluates only `running` and what it reads.
pub(crate) fn derive_running(rows: &mut AlignedRows, settings: &Settings) {
    let is_selected = settings.schema.mark_dependencies(|slot| Some(slot) == settings.schema.running_slot);
    for chain in &rows.chains {
        derive_selected_fields(&mut rows.table, chain.rows.clone(), settings, &rows.is_absent, |index| {
            is_selected[index]
        });
    }
}

pub(crate) fn derive_rows(rows: &mut AlignedRows, settings: &Settings) {
    for chain in &rows.chains {
        derive_fields(&mut rows.table, chain.rows.clone(), settings, &rows.is_absent);
    }
    if settings.schema.uses_clock() && settings.format.time_zone.is_none() {
        let format_message =
            || "the task uses the local time of day, but format.time_zone is not set, so UTC is used".into();
        rows.report.add_warning(WarningKind::NoTimeZone, None, format_message);
    }
}

/// Fills the derived fields of the rows of one chain.
pub(crate) fn derive_fields(table: &mut Table, chain: Range<usize>, settings: &Settings, is_absent: &[bool]) {
    derive_selected_fields(table, chain, settings, is_absent, |_| true);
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
    let derived_fields = present_fields.filter_map(|(field, _)| Some((field, field.expression.as_ref()?)));
    let evaluators = derived_fields.map(|(field, expression)| Evaluator::new(field, expression));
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

struct Evaluator<'a> {
    field: &'a Field,
    expression: &'a Expression,
    values: Vec<f64>,
    sums: Vec<RollingSum>,
}

impl<'a> Evaluator<'a> {
    fn new(field: &'a Field, expression: &'a Expression) -> Self {
        let term_count = expression.terms.len();
        Self { field, expression, values: vec![0.0; term_count], sums: vec![RollingSum::default(); term_count] }
    }

    /// Must be called for each row of the chain in order.
    fn evaluate_row(&mut self, table: &Table, row: usize, chain: &Range<usize>, settings: &Settings) -> f64 {
        for ((&term, value), sum) in self.expression.terms.iter().zip(&mut self.values).zip(&mut self.sums) {
            *value = match term {
                Term::Lag { slot, step_count } if row >= chain.start + step_count => {
                    table.get_value(row - step_count, slot)
                }
                Term::Next { slot } if row + 1 < chain.end => table.get_value(row + 1, slot),
                Term::Lag { .. } | Term::Next { .. } => MISSING,
                Term::Mean { slot, step_count } => sum.advance_mean(table, row, slot, step_count),
                Term::Clock(part) => read_clock(table.timestamps[row], part, settings),
            };
        }
        // Checked first, because min, max and comparisons would turn a marker into a plausible number.
        match self.values.iter().find(|value| !value.is_finite()) {
            Some(&marker) => marker,
            None => self.field.check_range(self.expression.compute_value(&self.values)),
        }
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
