//! Bounds what a task's expressions can make an upload reveal about one row.
//!
//! A polynomial of low degree with a small rounding error treats similar rows alike. Any other expression is
//! *selective*: it can be nonzero in a single row.
//! `journal/decisions/site/row-disclosure.md` has the attacks behind each rule.

use std::collections::BTreeSet;

use pessimist_stats::Real;

use crate::Task;
use crate::expression::{ClockPart, Term};
use crate::polynomial::Polynomial;
use crate::schema::{Field, Schema, Slot};
pub use crate::selective_columns::{SelectiveColumns, clip_selective_columns, find_clipping_bounds};

/// The most rows of a selective column that one logged row may determine.
const MAX_AFFECTED_ROW_COUNT: usize = 8;
/// The number of rows that must reach a value before it counts toward a column's range.
const RANGE_ROW_COUNT: usize = 2 * MAX_AFFECTED_ROW_COUNT;

/// The longest time around midnight whose rewards a site replaces, so that the reward can read the day at two offsets.
const MAX_HIDDEN_SECONDS: f64 = 1800.0;
/// The largest value of any part of the clock.
const MAX_CLOCK_VALUE: f64 = 366.0;
/// The fewest known values with a common range.
pub const MIN_KNOWN_ROW_COUNT: usize = 2 * RANGE_ROW_COUNT;

/// Why the plant's engineer must approve a task before the site trains on it.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum DisclosureRisk {
    #[error("the expression of {0:?} can select a logged value by day_of_year and the time of day")]
    SelectsTime(String),
    #[error("the expression of {0:?} can copy one row's value to more than {MAX_AFFECTED_ROW_COUNT} rows")]
    CopiesRow(String),
}

/// What a column depends on, directly or through other columns.
#[derive(Clone, Default, PartialEq)]
struct Dependencies {
    polynomial: Polynomial,
    reads_log: bool,
    reads_hour_of_day: bool,
    reads_day_of_year: bool,
    /// The lowest and the highest offset, in steps, at which it reads the day. Two offsets give the time of day.
    day_offsets: Option<(isize, isize)>,
    /// The offset and the length, in steps, of each window that it reads. The set stops growing past
    /// [`MAX_AFFECTED_ROW_COUNT`].
    windows: BTreeSet<(isize, usize)>,
}

impl Dependencies {
    fn is_selective(&self) -> bool {
        self.polynomial.is_selective()
    }

    fn can_select_time(&self) -> bool {
        self.reads_day_of_year && (self.reads_hour_of_day || self.day_offsets.is_some_and(|(min, max)| min < max))
    }

    fn shift_windows(&self, offsets: impl Iterator<Item = isize>, added_length: usize) -> Self {
        let shift_window =
            |shift| self.windows.iter().map(move |(offset, length)| (offset + shift, length + added_length));
        Self { windows: offsets.flat_map(shift_window).collect(), ..self.clone() }
    }

    fn from_term(term: Term, schema: &Schema, columns: &[Self]) -> Self {
        let get_column = |slot| &columns[schema.find_field_index(slot)];
        let column = match term {
            Term::Lag { slot, step_count } => get_column(slot).shift_windows([step_count as isize].into_iter(), 0),
            Term::Next { slot } => get_column(slot).shift_windows([-1].into_iter(), 0),
            // The mean of a selective column holds one row's value in each of its steps.
            Term::Mean { slot, step_count } if get_column(slot).is_selective() => {
                get_column(slot).shift_windows((0..).take(step_count.min(MAX_AFFECTED_ROW_COUNT + 1)), 0)
            }
            Term::Mean { slot, step_count } => get_column(slot).shift_windows(0..1, step_count - 1),
            Term::Clock(part) => Self {
                polynomial: Polynomial::from_variable(1.0, 0.0, MAX_CLOCK_VALUE),
                reads_hour_of_day: matches!(part, ClockPart::HourOfDay),
                reads_day_of_year: matches!(part, ClockPart::DayOfYear),
                day_offsets: (!matches!(part, ClockPart::HourOfDay)).then_some((0, 0)),
                ..Self::default()
            },
        };
        let (min_shift, max_shift) = match term {
            Term::Lag { step_count, .. } => (step_count as isize, step_count as isize),
            Term::Mean { step_count, .. } => (0, step_count as isize - 1),
            Term::Next { .. } => (-1, -1),
            Term::Clock(_) => (0, 0),
        };
        Self { day_offsets: column.day_offsets.map(|(min, max)| (min + min_shift, max + max_shift)), ..column }
    }

    /// A constant counts as a logged column, since a site's config can replace it by a tag.
    fn from_field(field: &Field, schema: &Schema, columns: &[Self]) -> Self {
        let Some(expression) = field.expression.as_ref().filter(|expression| !expression.terms.is_empty()) else {
            let constant = field.expression.as_ref().map(|expression| expression.compute_value(&[]));
            let coefficient = constant.filter(|&value| value != 0.0).unwrap_or(1.0);
            let polynomial = Polynomial::from_variable(coefficient, field.min, field.max);
            return Self { polynomial, reads_log: true, windows: [(0, 1)].into(), ..Self::default() };
        };
        let terms: Vec<_> = expression.terms.iter().map(|&term| Self::from_term(term, schema, columns)).collect();
        let polynomials: Vec<_> = terms.iter().map(|term| term.polynomial).collect();
        let windows: BTreeSet<_> = terms.iter().flat_map(|term| &term.windows).copied().collect();
        let day_offsets = terms.iter().filter_map(|term| term.day_offsets);
        Self {
            polynomial: expression.compute_bounds(&polynomials).store_in_field(field),
            reads_log: terms.iter().any(|term| term.reads_log),
            reads_hour_of_day: terms.iter().any(|term| term.reads_hour_of_day),
            reads_day_of_year: terms.iter().any(|term| term.reads_day_of_year),
            day_offsets: day_offsets.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1))),
            windows: windows.into_iter().take(MAX_AFFECTED_ROW_COUNT + 1).collect(),
        }
    }
}

/// Returns the dependencies of each field of `schema`.
fn list_dependencies(schema: &Schema) -> Vec<Dependencies> {
    let mut columns = vec![Dependencies::default(); schema.fields.len()];
    // A lag may refer to a later field, so repeat until every dependency chain has been followed.
    for _ in &schema.fields {
        let previous_columns = columns.clone();
        for (index, field) in schema.fields.iter().enumerate() {
            columns[index] = Dependencies::from_field(field, schema, &columns);
        }
        if columns == previous_columns {
            break;
        }
    }
    columns
}

fn compile_schema(task: &Task) -> Schema {
    Schema::new(task).expect("a parsed task has a schema")
}

/// Returns the first expression of `task` whose result neither [`clip_selective_columns`] nor an upload's noise hides.
/// It reads no log, since a refusal that depends on a row would reveal that row.
pub fn find_disclosure_risk(task: &Task) -> Option<DisclosureRisk> {
    let find_risk = |task: &Task, hides_day_changes: bool| {
        let schema = compile_schema(task);
        let columns = list_dependencies(&schema);
        let operands = schema.soft_sensors.iter().flat_map(|sensor| &sensor.operands);
        schema.fields.iter().chain(operands).find_map(|field| {
            let is_hidden =
                hides_day_changes && std::ptr::eq(field, &schema.fields[schema.find_field_index(Slot::Reward)]);
            match Dependencies::from_field(field, &schema, &columns) {
                column if !column.is_selective() || !column.reads_log => None,
                column if column.can_select_time() && !is_hidden => {
                    Some(DisclosureRisk::SelectsTime(field.name.clone()))
                }
                column => (column.windows.len() > MAX_AFFECTED_ROW_COUNT)
                    .then(|| DisclosureRisk::CopiesRow(field.name.clone())),
            }
        })
    };
    let select_metric = |metric| {
        let mut metric_task = task.select_metric(metric);
        metric_task.columns.reward = format!("metrics.{}", metric.name);
        metric_task
    };
    find_risk(task, find_reward_day_offsets(task).is_some())
        .or_else(|| task.metrics.iter().find_map(|metric| find_risk(&select_metric(metric), false)))
}

/// Returns the lowest and the highest offset, in steps, if the reward can select a time only by reading the day at
/// nearby offsets. It then selects no row but those in which the days differ, whose rewards a site must hide.
pub fn find_reward_day_offsets(task: &Task) -> Option<(isize, isize)> {
    let schema = compile_schema(task);
    let reward = list_dependencies(&schema).swap_remove(schema.find_field_index(Slot::Reward));
    let selects_by_day =
        reward.is_selective() && reward.reads_log && reward.can_select_time() && !reward.reads_hour_of_day;
    reward
        .day_offsets
        .filter(|(min, max)| selects_by_day && (max - min + 1) as f64 * task.step_seconds <= MAX_HIDDEN_SECONDS)
}

/// Returns the entry of `approved_tasks` that approves `task`. Unlike the task's hash, it covers the metrics.
pub fn compute_approval_id(task: &Task) -> String {
    let metrics: Vec<_> = task.metrics.iter().map(|metric| &metric.expression).collect();
    let bytes = serde_json::to_vec(&(task.compute_hash(), metrics)).expect("plain data serializes");
    blake3::hash(&bytes).to_hex()[..32].into()
}

/// Returns the lowest and the highest value that 16 rows reach, for each column of the row-major `values`.
pub fn find_common_ranges(values: &[f32], column_count: usize) -> Vec<[f32; 2]> {
    let Some(last_rank) = (values.len() / column_count.max(1)).checked_sub(1) else {
        return vec![[0.0; 2]; column_count];
    };
    let kept_count = RANGE_ROW_COUNT.min(last_rank / 2 + 1);
    // For each side and column, the least keys in ascending order, and the last of them. The high side inverts its keys.
    let mut least_keys = [(); 2].map(|()| vec![vec![i32::MAX; kept_count]; column_count]);
    let mut limits = [(); 2].map(|()| vec![i32::MAX; column_count]);
    for row in values.chunks_exact(column_count) {
        // The fold has no early exit, so it is vectorized. Few rows hold an extreme.
        let has_extreme = row.iter().zip(&limits[0]).zip(&limits[1]).fold(false, |found, ((value, &low), &high)| {
            found | (value.to_sort_key() < low) | (!value.to_sort_key() < high)
        });
        for (column, value) in row.iter().enumerate().take(if has_extreme { column_count } else { 0 }) {
            for (side, key) in [value.to_sort_key(), !value.to_sort_key()].into_iter().enumerate() {
                if key < limits[side][column] {
                    let keys = &mut least_keys[side][column];
                    keys.pop();
                    keys.insert(keys.partition_point(|&other| other <= key), key);
                    limits[side][column] = keys[kept_count - 1];
                }
            }
        }
    }
    limits[0].iter().zip(&limits[1]).map(|(&low, &high)| [low, !high].map(f32::from_sort_key)).collect()
}

/// Clamps one column of the row-major `values` to three times the range from [`find_common_ranges`] of its known values, so that a
/// column which singles out a few rows becomes constant. An ordinary column stays as it is, and so does NaN.
pub fn clip_column(values: &mut [f32], column_count: usize, column: usize) {
    let known_values = values.iter().skip(column).step_by(column_count).copied().filter(|value| !value.is_nan());
    let [low, high] = find_common_ranges(&known_values.collect::<Vec<_>>(), 1)[0];
    let (min, max) = (low - (high - low), high + (high - low));
    let known_values = values.iter_mut().skip(column).step_by(column_count).filter(|value| !value.is_nan());
    known_values.for_each(|value| *value = value.max(min).min(max));
}

/// Returns, for each constraint of `task`, whether its expression or its soft sensor's source is selective.
pub fn mark_selective_constraints(task: &Task) -> Vec<bool> {
    let schema = compile_schema(task);
    let columns = list_dependencies(&schema);
    let mut is_selective: Vec<_> =
        schema.constraint_slots.iter().map(|&slot| columns[schema.find_field_index(slot)].is_selective()).collect();
    for sensor in &schema.soft_sensors {
        is_selective[sensor.constraint_index] |=
            Dependencies::from_field(&sensor.operands[0], &schema, &columns).is_selective();
    }
    is_selective
}

/// Returns each observation and action that is nonlinear in logged values, with the number of its rows that one logged
/// row can determine.
pub(crate) fn list_nonlinear_columns(task: &Task) -> Vec<(Slot, usize)> {
    let schema = compile_schema(task);
    let columns = schema.fields.iter().map(|field| field.slot).zip(list_dependencies(&schema));
    columns
        .filter(|(slot, _)| matches!(slot, Slot::Observation(_) | Slot::Action(_)))
        .filter(|(_, column)| column.polynomial.is_nonlinear() && column.reads_log)
        .map(|(slot, column)| (slot, column.windows.len()))
        .collect()
}

/// Returns the index of each field that is nonlinear in logged values, and that a `mean` copies to many rows.
pub fn list_averaged_products(schema: &Schema) -> Vec<usize> {
    let find_index = |term: &Term| match *term {
        Term::Mean { slot, step_count } if step_count > MAX_AFFECTED_ROW_COUNT => Some(schema.find_field_index(slot)),
        _ => None,
    };
    let mut indexes = BTreeSet::from_iter(schema.fields.iter().flat_map(Field::get_terms).filter_map(find_index));
    indexes.retain(|&index| schema.fields[index].expression.is_some());
    let columns = if indexes.is_empty() { Vec::new() } else { list_dependencies(schema) };
    indexes.into_iter().filter(|&index| columns[index].polynomial.is_nonlinear() && columns[index].reads_log).collect()
}
