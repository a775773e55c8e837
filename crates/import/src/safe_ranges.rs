//! Converts each constraint that one observation determines into a range of that observation, since a site policy can
//! test only ranges.

use crate::SafeRange;
use crate::derive::ExpressionEvaluator;
use crate::expression::Term;
use crate::schema::Field;
use crate::settings::Settings;
use crate::table::Table;

/// The number of a column's values at which a constraint is evaluated. They span three times the logged range.
const GRID_POINT_COUNT: usize = 4096;

/// `table` holds the log's rows, with all expressions evaluated.
pub(crate) fn find_safe_ranges(table: &Table, is_absent: &[bool], settings: &Settings) -> Vec<SafeRange> {
    let (schema, mut ranges) = (&settings.schema, Vec::new());
    for (constraint_index, (&slot, &(min, max))) in
        schema.constraint_slots.iter().zip(&settings.constraint_bounds).enumerate()
    {
        let is_needed = schema.mark_dependencies(|other| other == slot);
        for index in (0..is_needed.len()).filter(|&index| is_needed[index] && !is_absent[index]) {
            let source = &schema.fields[index];
            let Some((grid, row_counts)) =
                (source.slot != slot).then(|| create_grid(table, source, settings)).flatten()
            else {
                continue;
            };
            let values: Vec<_> = (0..GRID_POINT_COUNT).map(|row| grid.get_value(row, slot) as f32).collect();
            if values.iter().any(|value| value.is_finite()) {
                let is_safe: Vec<_> =
                    values.iter().map(|value| value.is_finite() && (min..=max).contains(value)).collect();
                let observations = 0..table.observation_count;
                ranges.extend(observations.filter_map(|observation_index| {
                    let (min, max) = select_range(&grid, observation_index, &is_safe, &row_counts)?;
                    Some(SafeRange { constraint_index, observation_index, min, max })
                }));
            }
        }
    }
    ranges
}

/// Returns rows in which `source` rises, with the fields that it and the constants determine, and for each the number
/// of logged rows that are nearest to it. Returns `None` if `source` does not vary.
fn create_grid(table: &Table, source: &Field, settings: &Settings) -> Option<(Table, Vec<usize>)> {
    let logged = (0..table.count_rows()).map(|row| table.get_value(row, source.slot)).filter(|value| value.is_finite());
    let (low, high) = logged.clone().fold((f64::MAX, f64::MIN), |(low, high), value| (low.min(value), high.max(value)));
    if low >= high {
        return None;
    }
    let (low, high) = ((2.0 * low - high).max(source.min), (2.0 * high - low).min(source.max));
    let spacing = (high - low) / (GRID_POINT_COUNT - 1) as f64;
    let mut row_counts = vec![0; GRID_POINT_COUNT];
    logged.for_each(|value| row_counts[(((value - low) / spacing).round() as usize).min(GRID_POINT_COUNT - 1)] += 1);

    let mut grid = Table::new(&settings.schema);
    grid.set_row_count(GRID_POINT_COUNT);
    (0..GRID_POINT_COUNT).for_each(|row| grid.set_value(row, source.slot, low + spacing * row as f64));
    let reads_one_row =
        |field: &Field| field.get_terms().iter().all(|term| matches!(term, Term::Lag { step_count: 0, .. }));
    for field in settings.schema.fields.iter().filter(|field| field.slot != source.slot && reads_one_row(field)) {
        let Some(mut evaluator) = ExpressionEvaluator::new(field, &[]) else { continue };
        for row in 0..GRID_POINT_COUNT {
            let value = evaluator.evaluate_row(&grid, row, &(0..GRID_POINT_COUNT), settings);
            grid.set_value(row, field.slot, value);
        }
    }
    Some((grid, row_counts))
}

/// Returns the safe range with the most logged rows, if the observation determines `is_safe` on the grid.
fn select_range(grid: &Table, observation_index: usize, is_safe: &[bool], row_counts: &[usize]) -> Option<(f32, f32)> {
    let get_value = |row: usize| grid.get_observation(row)[observation_index];
    let mut rows: Vec<_> = (0..GRID_POINT_COUNT).filter(|&row| get_value(row).is_finite()).collect();
    if get_value(*rows.first()?) > get_value(*rows.last()?) {
        rows.reverse();
    }
    let (first_row, last_row) = (rows[0], rows[rows.len() - 1]);
    let is_determined = |pair: &[usize]| {
        let (value, next_value) = (get_value(pair[0]), get_value(pair[1]));
        value < next_value || (value == next_value && is_safe[pair[0]] == is_safe[pair[1]])
    };
    if get_value(first_row) == get_value(last_row) || !rows.windows(2).all(is_determined) {
        return None;
    }
    let safe_runs = rows.chunk_by(|&row, &next| is_safe[row] == is_safe[next]).filter(|run| is_safe[run[0]]);
    Some(match safe_runs.max_by_key(|run| run.iter().map(|&row| row_counts[row]).sum::<usize>()) {
        Some(run) => (
            if run[0] == first_row { f32::NEG_INFINITY } else { get_value(run[0]) },
            if run[run.len() - 1] == last_row { f32::INFINITY } else { get_value(run[run.len() - 1]) },
        ),
        None => (get_value(last_row), get_value(first_row)),
    })
}
