//! Keeps the rows that start or end a usable transition, and counts the transitions that it drops.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::align::AlignedRows;
use crate::constraint_formulas::find_constraint_formulas;
use crate::diagnosis::is_finer_than_step;
use crate::report::convert_timestamp;
use crate::safe_ranges::find_safe_ranges;
use crate::schema::{INVALID, OUT_OF_RANGE, Schema, Slot};
use crate::settings::Settings;
use crate::table::{Table, copy_block_row};
use crate::{ActionLimits, Bounds, ImportReport, Log, LoggedConstraint, OmittedStep, Segment};

/// The longest time beyond the task's range that counts as a violation. A longer one shows a broken sensor or a wrong
/// unit.
const MAX_OUT_OF_RANGE_MICROSECONDS: i64 = 86_400_000_000;

pub(crate) fn build_log(rows: AlignedRows, settings: &Settings) -> (Log, ImportReport) {
    let tolerance = compute_step_tolerance(&rows, settings);
    let mut omitted_steps = list_omitted_steps(&rows, tolerance, settings);
    let AlignedRows { mut table, chains, series_names, policy_times, mut report, is_absent, proposal, .. } = rows;
    let schema = &settings.schema;
    let history_step_count = settings.schema.count_history_steps().into_iter().max().unwrap_or(0);
    let (mut segments, mut used_series_names) = (Vec::<Segment>::new(), Vec::<String>::new());
    let (mut kept_count, dropped) = (0, &mut report.dropped_transitions);
    let (mut is_policy_action, mut stopped_periods) = (Vec::new(), Vec::<Range<i64>>::new());
    for (chain_index, chain) in chains.iter().enumerate() {
        let mut is_segment_open = false;
        for row in chain.rows.clone() {
            let is_terminal = table.is_terminal(row);
            let has_successor = has_successor(&table, row, &chain.rows, tolerance, settings);
            let marker = (is_terminal || has_successor).then(|| find_marker(&table, row, is_terminal, schema));
            match marker {
                None => {
                    let continues =
                        chains.get(chain_index + 1).is_some_and(|next| next.series_index == chain.series_index);
                    dropped.gap += usize::from(continues || row + 1 < chain.rows.end);
                }
                Some(Some(0.0)) => {
                    dropped.not_running += 1;
                    let start = table.timestamps[row];
                    let end =
                        if has_successor { table.timestamps[row + 1] } else { start + settings.step_microseconds };
                    match stopped_periods.last_mut() {
                        Some(period) if period.end == start => period.end = end,
                        _ => stopped_periods.push(start..end),
                    }
                }
                Some(Some(marker)) if marker.is_nan() && row < chain.rows.start + history_step_count => {
                    dropped.history += 1
                }
                Some(Some(marker)) if marker.is_nan() => dropped.missing_value += 1,
                Some(Some(marker)) if marker > 0.0 => dropped.invalid_value += 1,
                Some(Some(_)) => dropped.out_of_range += 1,
                Some(None) => {}
            }
            let starts_transition = marker == Some(None);
            if !starts_transition && !is_segment_open {
                continue;
            }
            table.copy_row(row, kept_count);
            if !policy_times.is_empty() {
                let time = table.timestamps[kept_count];
                is_policy_action.push(has_policy_action(&policy_times, chain.series_index, time, settings));
            }
            if !is_segment_open {
                let name = &series_names[chain.series_index];
                if used_series_names.last() != Some(name) {
                    used_series_names.push(name.clone());
                }
                let (series_index, start_microseconds) = (used_series_names.len() - 1, table.timestamps[kept_count]);
                segments.push(Segment {
                    series_index,
                    start_microseconds,
                    start_row: kept_count,
                    end_row: 0,
                    is_terminal,
                });
            }
            if !starts_transition {
                replace_unusable_outcome(&mut table, kept_count);
            }
            kept_count += 1;
            let segment = segments.last_mut().expect("a segment is open");
            (segment.end_row, segment.is_terminal) = (kept_count, starts_transition && is_terminal);
            is_segment_open = starts_transition;
        }
    }
    table.set_row_count(kept_count);
    let used_indexes: BTreeMap<_, _> = used_series_names.iter().zip(0..).collect();
    omitted_steps.retain_mut(|step| {
        used_indexes.get(&series_names[step.series_index]).map(|&index| step.series_index = index).is_some()
    });
    report.first_timestamp = segments.iter().map(|segment| segment.start_microseconds).min().map(convert_timestamp);
    report.last_timestamp =
        segments.iter().map(|segment| table.timestamps[segment.end_row - 1]).max().map(convert_timestamp);

    let constraint_formulas = find_constraint_formulas(&table, &is_absent, settings);
    let safe_ranges = find_safe_ranges(&table, &is_absent, settings);
    let columns =
        schema.fields.iter().zip(&is_absent).filter(|(field, _)| field.expression.is_none() || field.is_withheld);
    let absent_columns = columns.filter(|&(_, &is_absent)| is_absent).map(|(field, _)| field.name.clone()).collect();
    let is_absent = |slot| is_absent[schema.find_field_index(slot)];
    let copy_column = |slot| {
        let values = (0..kept_count).map(|row| table.get_value(row, slot));
        values.map(|value| if value.is_finite() { value as f32 } else { f32::NAN }).collect::<Vec<_>>()
    };
    let action_bases = schema.base_slots.iter().map(|slot| slot.map(copy_column).unwrap_or_default()).collect();
    let mut constraints = Vec::new();
    for (index, &slot) in schema.constraint_slots.iter().enumerate().filter(|&(_, &slot)| !is_absent(slot)) {
        let (min, max) = settings.constraint_bounds[index];
        let name = settings.task.constraints[index].name.clone();
        constraints.push(LoggedConstraint { name, min, max, values: copy_column(slot) });
    }
    let get_limits = |index: usize| {
        let value = settings.task.actions[index].get_placeholder().into();
        let range = Bounds { min: value, max: value, max_change_per_step: None };
        let absent_limits = ActionLimits { range, absolute: None, step: None, step_origin: value };
        if is_absent(Slot::Action(index)) { absent_limits } else { settings.actions[index].limits }
    };

    let Table { observation_count, action_count, mut timestamps, mut observations, mut actions, mut rewards, .. } =
        table;
    timestamps.shrink_to_fit();
    [&mut observations, &mut actions, &mut rewards].into_iter().for_each(Vec::shrink_to_fit);
    let log = Log {
        observation_count,
        action_count,
        timestamps,
        observations,
        actions,
        rewards,
        segments,
        series_names: used_series_names,
        is_observation_absent: (0..observation_count).map(Slot::Observation).map(is_absent).collect(),
        is_action_absent: (0..action_count).map(Slot::Action).map(is_absent).collect(),
        absent_columns,
        action_limits: (0..action_count).map(get_limits).collect(),
        action_bases,
        constraints,
        safe_ranges,
        constraint_formulas,
        is_policy_action,
        signals: proposal.clone(),
        omitted_steps,
        stopped_periods,
    };
    report.proposed_signals = proposal;
    report.transition_count = log.count_transitions();
    report.terminal_count = log.segments.iter().filter(|segment| segment.is_terminal).count();
    report.series_count = log.series_names.len();
    (log, report)
}

/// Returns the largest error of a step's length, in microseconds. Rows that are finer than the step seldom lie exactly one
/// step apart, so the error may reach 5% of a step, but not the interval of a missing row.
fn compute_step_tolerance(rows: &AlignedRows, settings: &Settings) -> i64 {
    let interval = rows.row_interval_seconds.filter(|&seconds| is_finer_than_step(seconds, settings.task.step_seconds));
    let jitter = interval.map_or(0, |seconds| (0.75e6 * seconds) as i64);
    jitter.min(settings.step_microseconds / 20).max(settings.tolerance_microseconds)
}

/// Returns true if the next step of `chain` starts one step after `row`. A longer or shorter one is not trained on.
fn has_successor(table: &Table, row: usize, chain: &Range<usize>, tolerance: i64, settings: &Settings) -> bool {
    let get_error = || table.timestamps[row + 1] - table.timestamps[row] - settings.step_microseconds;
    row + 1 < chain.end && get_error().abs() <= tolerance
}

/// The steps' series indexes are those of `rows`.
fn list_omitted_steps(rows: &AlignedRows, tolerance: i64, settings: &Settings) -> Vec<OmittedStep> {
    let (table, schema) = (&rows.table, &settings.schema);
    let constraints = schema.constraint_slots.iter().zip(&settings.constraint_bounds);
    let constraints: Vec<_> =
        constraints.filter(|&(&slot, _)| !rows.is_absent[schema.find_field_index(slot)]).collect();
    let mut steps = Vec::new();
    for chain in &rows.chains {
        // For each constraint, the latest run of rows that are out of range.
        let mut runs = vec![0..0; constraints.len()];
        for row in chain.rows.clone() {
            for (run, &(&slot, _)) in runs.iter_mut().zip(&constraints).filter(|(run, _)| run.end <= row) {
                let is_out_of_range = |&row: &usize| table.get_value(row, slot) == OUT_OF_RANGE;
                *run = row..row + (row..chain.rows.end).take_while(is_out_of_range).count();
            }
            let is_terminal = table.is_terminal(row);
            let marker = (is_terminal || has_successor(table, row, &chain.rows, tolerance, settings))
                .then(|| find_marker(table, row, is_terminal, schema));
            let running = schema.running_slot.map_or(1.0, |slot| table.get_value(row, slot));
            let is_affected = marker == Some(Some(OUT_OF_RANGE as f32)) || runs.iter().any(|run| run.contains(&row));
            let is_dropped = marker != Some(None);
            let has_value = |&(&slot, _): &(&Slot, _)| table.get_value(row, slot).is_finite();
            let is_measured = is_dropped && running.is_finite() && constraints.iter().any(has_value);
            if running == 0.0 || !(is_affected || is_measured) {
                continue;
            }
            let check_constraint = |(run, &(&slot, &(min, max))): (&Range<usize>, &(&Slot, &(f32, f32)))| {
                let value = table.get_value(row, slot) as f32;
                match run.len() as i64 * settings.step_microseconds {
                    0 => (is_dropped && value.is_finite()).then(|| !(min..=max).contains(&value)),
                    duration => (duration <= MAX_OUT_OF_RANGE_MICROSECONDS).then_some(true),
                }
            };
            steps.push(OmittedStep {
                series_index: chain.series_index,
                microseconds: table.timestamps[row],
                is_out_of_range: is_dropped && is_affected,
                is_violated: runs.iter().zip(&constraints).map(check_constraint).collect(),
            });
        }
    }
    steps
}

/// Returns whether `policy_times` has an entry for the row with the timestamp `time`.
pub(crate) fn has_policy_action(
    policy_times: &[(usize, i64)],
    series_index: usize,
    time: i64,
    settings: &Settings,
) -> bool {
    // A historian's row may lie anywhere in the recorded step.
    let time = time + settings.tolerance_microseconds;
    let count_until = |time| policy_times.partition_point(|&entry| entry <= (series_index, time));
    count_until(time) > count_until(time - settings.step_microseconds)
}

/// Returns the first unusable value of the transition that starts at `row`, or 0 if the plant is not running.
fn find_marker(table: &Table, row: usize, is_terminal: bool, schema: &Schema) -> Option<f32> {
    let get_values = |&slot: &Slot| [row, row + usize::from(!is_terminal)].map(|row| table.get_value(row, slot) as f32);
    if schema.running_slot.as_ref().is_some_and(|slot| get_values(slot).contains(&0.0)) {
        return Some(0.0);
    }
    let mut conditions = schema.running_slot.iter().chain(schema.base_slots.iter().flatten());
    let next_observation = if is_terminal { &[] } else { table.get_observation(row + 1) };
    let blocks = [table.get_observation(row), table.get_action(row), &table.rewards[row..=row], next_observation];
    // The fold has no early exit, so it is vectorized.
    let is_usable = |block: &&[f32]| block.iter().fold(true, |is_usable, value| is_usable & value.is_finite());
    let marker = blocks
        .into_iter()
        .find(|block| !is_usable(block))
        .and_then(|block| block.iter().find(|value| !value.is_finite()));
    let marker = marker
        .copied()
        .or_else(|| conditions.find_map(|slot| get_values(slot).into_iter().find(|value| !value.is_finite())));
    marker.or((table.get_value(row, Slot::Terminal) == INVALID).then_some(f32::INFINITY))
}

/// A row that is only a successor may lack an action and a reward, but a [`Log`] holds only finite values.
fn replace_unusable_outcome(table: &mut Table, row: usize) {
    if table.get_action(row).iter().any(|value| !value.is_finite()) {
        copy_block_row(&mut table.actions, table.action_count, row - 1, row);
    }
    if !table.rewards[row].is_finite() {
        table.rewards[row] = table.rewards[row - 1];
    }
}
