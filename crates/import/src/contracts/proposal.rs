//! Proposes contracts from a whole log. A site stores the result, and a person can read and correct it.
//!
//! | Key | Proposal |
//! |---|---|
//! | `kind` | A counter, if the task uses its differences and it falls only by resets |
//! | `max_constant_seconds` | [`FROZEN_STEP_COUNT`] steps, and more for a coarse sensor. For a counter, a multiple of its interval or of its long runs. No limit for a flag or a tariff |
//! | `rests_at` | Readings at which a long run has ended: once at 0 or a bound, twice at an extreme, or [`MIN_IDLE_PERIOD_COUNT`] times |
//! | `rests_when` | That another counter consumes instead, as for a standby boiler |
//! | `max_increase` | [`MAX_INCREASE_FACTOR`] times the largest sustained increase |
//! | `grid_offset_seconds` | The phase at which the setpoints change |

use std::ops::Range;

use pessimist_stats::{compute_correlation, compute_mean, compute_quantile};

use super::coverage::is_recurring;
use super::monitor::is_restart;
use super::{COARSE_CONSTRAINT_STEP_COUNT, COUNTER_TIMEOUT_FACTOR, FROZEN_STEP_COUNT};
use crate::align::AlignedRows;
use crate::constants::round_estimate;
use crate::derive::derive_fields;
use crate::resample::{Convention, Grid, Resampler};
use crate::schema::{Field, Slot};
use crate::sensors::{Run, Statistics, is_switched_off_during};
use crate::settings::Settings;
use crate::table::Table;
use crate::units::find_quantity;
use crate::{Role, SignalContract, SignalKind, Signals};

/// The weather changes within this many steps, even by a coarse reading.
const COARSE_WEATHER_STEP_COUNT: usize = 8 * FROZEN_STEP_COUNT;
/// A counter's `max_increase` is this many of its largest sustained increases, which covers another season.
pub(super) const MAX_INCREASE_FACTOR: f64 = 20.0;
/// The fewest constant periods that count as idle ones. Fewer may be repeated failures.
const MIN_IDLE_PERIOD_COUNT: usize = 10;
/// The fraction of the cost from which a counter may delay the measurement of the other costs until its next update.
const MIN_MAJOR_COST_FRACTION: f64 = 0.1;
/// The number of rows from which the grid's offset and a counter's share of the cost are measured.
const SAMPLE_ROW_COUNT: usize = 10_000;

/// Returns the phase at which the setpoints change in `rows`, if the steps would otherwise start at another. Each step
/// then has one decision, and not parts of two.
fn find_decision_phase(samples: &Table, rows: Range<usize>, settings: &Settings) -> Option<i64> {
    let (step, tolerance) = (settings.step_microseconds, settings.tolerance_microseconds);
    let (slot, is_all_held) =
        (settings.list_setpoint_fields().next()?.slot, settings.find_shortest_hold_microseconds() > 0);
    let resampler = Resampler::new(settings, Grid::new(settings, None), Convention::Leading, 0);
    let mut previous = f64::NAN;
    let is_change = |&row: &usize| {
        let value = samples.get_value(row, slot);
        value.is_finite() && std::mem::replace(&mut previous, value) != value
    };
    let change_rows: Vec<_> = rows.clone().filter(is_change).skip(1).collect();
    let get_phase = |row: usize| (samples.timestamps[row] + tolerance).rem_euclid(step) - tolerance;
    let phase = compute_quantile(change_rows.iter().map(|&row| get_phase(row) as f64), 0.5) as i64;
    let has_sensors = |row: usize| resampler.count_sampled_values(samples, row)[0] > 0;
    let is_displaced = |&&row: &&usize| {
        let mut earlier_rows = (rows.start..row)
            .rev()
            .take_while(|&other| samples.timestamps[row] - samples.timestamps[other] <= phase + tolerance);
        (get_phase(row) - phase).abs() <= tolerance
            && (is_all_held || has_sensors(row) && earlier_rows.any(has_sensors))
    };
    let displaced_count = change_rows.iter().filter(is_displaced).count();
    (phase > tolerance && displaced_count >= 8 && 5 * displaced_count >= 4 * change_rows.len()).then_some(phase)
}

/// Returns the phase of the decisions in the `rows` of one series, or else one that gives far more transitions than 0,
/// as where a complete export lies between the rows of an incomplete one.
pub(crate) fn propose_grid_offset(samples: &Table, rows: Range<usize>, settings: &Settings) -> Option<f64> {
    let rows = rows.start..rows.end.min(rows.start + SAMPLE_ROW_COUNT);
    if let Some(phase) = find_decision_phase(samples, rows.clone(), settings) {
        return Some(phase as f64 / 1e6);
    }
    let times = &samples.timestamps[rows.clone()];
    let count_transitions = |offset: i64| {
        let grid = Grid { offset, ..Grid::new(settings, None) };
        let (mut previous_time, mut count) = (None, 0);
        let (resampler, range) = (Resampler::new(settings, grid, Convention::Leading, 0), (i64::MIN..=i64::MAX, 0));
        resampler.visit_boundaries(samples, rows.clone(), range, |step| {
            count += i64::from(previous_time.replace(step.time).is_some_and(|time| grid.is_one_step(time, step.time)));
        });
        count
    };
    let default_count = count_transitions(0);
    if 10 * default_count >= 9 * ((times.last()? - times[0]) / settings.step_microseconds) {
        return None;
    }
    let offsets = times[times.len() / 2..].iter().take(4).map(|time| time.rem_euclid(settings.step_microseconds));
    let (count, offset) = offsets.map(|offset| (count_transitions(offset), offset)).max()?;
    (10 * count > 11 * default_count + 120).then_some(offset as f64 / 1e6)
}

/// Proposes the longest interval between the amounts of a summed reward in `rows`, unless most are evenly spaced.
pub(crate) fn propose_amount_interval(
    samples: &Table,
    rows: Range<usize>,
    settings: &Settings,
    proposal: &mut Signals,
) {
    let rows = rows.filter(|&row| settings.format.is_reward_summed() && !samples.rewards[row].is_nan());
    let times = rows
        .take(if settings.format.is_reward_summed() { SAMPLE_ROW_COUNT } else { 0 })
        .map(|row| samples.timestamps[row]);
    let intervals: Vec<_> = times.clone().zip(times.skip(1)).map(|(start, end)| (end - start) as f64 / 1e6).collect();
    let median = compute_quantile(intervals.iter().copied(), 0.5);
    let even_count = intervals.iter().filter(|&interval| 4.0 * (interval - median).abs() <= median).count();
    if 3 * even_count < 2 * intervals.len() && intervals.len() >= FROZEN_STEP_COUNT / 6 {
        let longest = intervals.into_iter().filter(|&interval| interval <= settings.task.step_seconds).reduce(f64::max);
        proposal.columns.entry(settings.task.columns.reward.clone()).or_default().interval_seconds = longest;
    }
}

/// Returns a contract for each of `columns`: the index of a sensor's field, its statistics, and whether its zeros are
/// outages. A log of under [`FROZEN_STEP_COUNT`] steps shows only which columns are counters.
pub(crate) fn propose_contracts(
    rows: &AlignedRows,
    columns: &[(usize, &Statistics, bool)],
    settings: &Settings,
) -> Vec<(String, SignalContract)> {
    let fields = &settings.schema.fields;
    let is_counter = |&index: &usize| match settings.declared_signals.get_contract(&fields[index].name).kind {
        None => is_cumulative(rows, fields[index].slot, settings),
        Some(kind) => kind == SignalKind::Counter,
    };
    let counters: Vec<_> = columns.iter().map(|column| column.0).filter(is_counter).collect();
    let propose_contract = |&(index, statistics, has_outages): &(usize, &Statistics, bool)| {
        let contract = match counters.contains(&index) {
            true => propose_counter(rows, &fields[index], &counters, settings),
            false if statistics.step_count < FROZEN_STEP_COUNT => return None,
            false => propose_sample(rows, index, statistics, has_outages, settings),
        };
        Some((fields[index].name.clone(), contract))
    };
    columns.iter().filter_map(propose_contract).collect()
}

fn convert_to_seconds(step_count: usize, settings: &Settings) -> Option<f64> {
    Some(step_count as f64 * settings.task.step_seconds)
}

fn propose_sample(
    rows: &AlignedRows,
    field_index: usize,
    statistics: &Statistics,
    has_outages: bool,
    settings: &Settings,
) -> SignalContract {
    let (schema, field) = (&settings.schema, &settings.schema.fields[field_index]);
    let quantity = field.unit.as_deref().and_then(find_quantity);
    let is_disturbance = matches!(field.slot, Slot::Observation(index) if settings.task.observations[index].role == Some(Role::Disturbance));
    // The weather is no equipment, so it neither holds a temperature nor saturates at one.
    let is_weather = is_disturbance && quantity == Some("temperature");
    let is_in_constraint = schema.mark_dependencies(|slot| schema.constraint_slots.contains(&slot))[field_index];

    let mut runs: Vec<_> =
        statistics.long_runs.iter().filter(|run| !is_switched_off_during(rows, run, settings)).collect();
    runs.sort_by(|first, second| first.value.total_cmp(&second.value));
    // Only a run that has ended, or that was approached gradually, shows that the sensor still worked.
    let has_ended = |run: &Run| {
        let mut later_values = (run.get_rows().end..rows.find_series_rows(run.start_row).end)
            .map(|row| rows.table.get_value(row, field.slot));
        let previous_value = rows.table.get_value(run.start_row.saturating_sub(1), field.slot);
        let change = (previous_value - run.value).abs();
        later_values.any(f64::is_finite)
            || run.value == 0.0 && change > 0.0 && 20.0 * change < statistics.max - statistics.min
    };
    // A signed power or flow is 0 while it is off, but a temperature, a pressure or a disturbance only passes 0.
    let is_intensive = is_disturbance || matches!(quantity, Some("temperature" | "pressure") | None);
    let is_off_at_zero = !(field.min < 0.0 && is_intensive);
    let is_idle = |runs: &[&Run]| {
        let (value, ended_count) = (runs[0].value, runs.iter().filter(|run| has_ended(run)).count());
        let is_at_bound = (value - field.min).min(field.max - value) <= 0.01 * (statistics.max - statistics.min);
        let can_be_off = value == 0.0 && is_off_at_zero;
        let is_extreme = value == 0.0 || [statistics.min, statistics.max].contains(&value);
        let required_count = if is_at_bound || can_be_off {
            1
        } else if is_in_constraint && !statistics.is_measurement() {
            // A coarse reading stays at each of its few values.
            usize::MAX
        } else if is_extreme {
            2
        } else {
            MIN_IDLE_PERIOD_COUNT
        };
        !is_weather && ended_count >= required_count && !(statistics.is_zero(value) && has_outages)
    };
    let idle_runs = runs.chunk_by(|first, second| first.value == second.value).filter(|runs| is_idle(runs));
    let mut rests_at: Vec<_> = idle_runs.map(|runs| f64::from(runs[0].value as f32)).collect();
    // Equipment that is often off for a short time may also be off for long.
    let zero_count: usize = statistics.zero_runs.iter().filter(|run| has_ended(run)).map(|run| run.reading_count).sum();
    let passes_zero = !is_off_at_zero && statistics.min < 0.0 && zero_count < 4 * statistics.zero_runs.len();
    let is_often_off = !passes_zero && statistics.zero_runs.len() > 2 && 100 * zero_count > statistics.step_count;
    if is_often_off && !has_outages && !is_weather && !rests_at.contains(&0.0) {
        rests_at.push(0.0);
    }
    runs.retain(|run| !rests_at.contains(&f64::from(run.value as f32)));

    let longest_count = runs.iter().map(|run| run.reading_count).max().unwrap_or(0);
    let step_count = match () {
        () if runs.len() >= MIN_IDLE_PERIOD_COUNT.max(rows.table.count_rows() / 1000)
            && statistics.is_measurement() =>
        {
            2 * longest_count
        }
        () if statistics.is_measurement() && !statistics.is_coarse(field) => FROZEN_STEP_COUNT,
        // A fine sensor that is updated rarely still changes at each update.
        () if is_in_constraint && runs.is_empty() && statistics.is_slow_measurement(field) => FROZEN_STEP_COUNT,
        () if is_weather && 10 * statistics.change_count >= FROZEN_STEP_COUNT => COARSE_WEATHER_STEP_COUNT,
        () if is_in_constraint && statistics.change_count > 0 => COARSE_CONSTRAINT_STEP_COUNT + longest_count,
        // A flag, a tariff or a coarse reading of a controlled value can be constant for a season.
        () => 0,
    };
    SignalContract {
        kind: Some(SignalKind::Sample),
        max_constant_seconds: convert_to_seconds(step_count, settings),
        rests_at: (step_count > 0 && !rests_at.is_empty()).then_some(rests_at),
        ..SignalContract::default()
    }
}

/// Returns each pair of consecutive usable readings of `slot` in a chain, with the later one's row.
fn list_changes(rows: &AlignedRows, slot: Slot) -> impl Iterator<Item = (usize, f64, f64)> + Clone {
    let all_rows = rows.chains.iter().flat_map(|chain| chain.rows.start + 1..chain.rows.end);
    let pairs = all_rows.map(move |row| (row, rows.table.get_value(row - 1, slot), rows.table.get_value(row, slot)));
    pairs.filter(|(_, previous, value)| previous.is_finite() && value.is_finite())
}

/// Returns true if the task uses the differences of `slot`, and it falls only by a restart, a rare reset, or the noise
/// of a period in which it was stuck. A level falls as far as it rises.
fn is_cumulative(rows: &AlignedRows, slot: Slot, settings: &Settings) -> bool {
    if settings.schema.count_difference_steps(slot) == 0 {
        return false;
    }
    // A stride over the rows could miss every update of a periodic counter.
    let changes = list_changes(rows, slot).filter(|(_, previous, value)| previous != value);
    let changes = changes.step_by((rows.table.count_rows() / SAMPLE_ROW_COUNT) | 1);
    let increases: Vec<_> = changes.clone().map(|(_, old, new)| new - old).filter(|&change| change > 0.0).collect();
    let usual_increase = compute_quantile(increases.iter().copied(), 0.9);
    // A daily counter's first step can have any consumption, whereas a level that drains falls more often.
    let is_daily_restart = |row: usize, previous, value| {
        let times = &rows.table.timestamps;
        let is_recent = |&other: &usize| times[row] - times[other] < 23 * 3_600_000_000;
        let mut earlier_rows = (rows.find_series_rows(row).start + 1..row).rev().take_while(is_recent);
        is_restart(previous, value, f64::INFINITY)
            && !earlier_rows.any(|other| rows.table.get_value(other, slot) < rows.table.get_value(other - 1, slot))
    };
    let (restarts, decreases): (Vec<_>, Vec<_>) = (changes.filter(|(_, previous, value)| value < previous))
        .partition(|&(row, old, new)| is_restart(old, new, usual_increase) || is_daily_restart(row, old, new));
    let sizes = decreases.iter().map(|(_, previous, value)| previous - value);
    let is_rare = decreases.len() <= 2.max(increases.len() / 20) && increases.len() > 4 * decreases.len();
    let is_noise = compute_quantile(sizes.clone(), 0.5) < 0.5 * usual_increase
        && 3.0 * sizes.map(|size| size.min(usual_increase)).sum::<f64>()
            < increases.iter().map(|increase| increase.min(usual_increase)).sum::<f64>();
    increases.len() > 2 * restarts.len() && increases.len() >= 8 && (is_rare || is_noise)
}

/// The steps of a running plant from one increase of a counter to the next.
struct Update {
    rows: Range<usize>,
    increase: f64,
}

fn list_updates(rows: &AlignedRows, slot: Slot, settings: &Settings) -> Vec<Update> {
    let (mut updates, mut start_row, mut previous_row) = (Vec::new(), 0, usize::MAX);
    for (row, previous, value) in list_changes(rows, slot) {
        if std::mem::replace(&mut previous_row, row) != row - 1 || rows.table.is_stopped(row - 1, &settings.schema) {
            start_row = row - 1;
        }
        if value != previous {
            let rows = std::mem::replace(&mut start_row, row)..row;
            updates.extend((value > previous).then_some(Update { rows, increase: value - previous }));
        }
    }
    updates
}

fn propose_counter(rows: &AlignedRows, field: &Field, counters: &[usize], settings: &Settings) -> SignalContract {
    let updates = list_updates(rows, field.slot, settings);
    let declared_seconds = settings.declared_signals.get_contract(&field.name).interval_seconds;
    let cost_fraction = measure_cost_fraction(rows, field, &updates, settings);
    let interval = match declared_seconds {
        Some(seconds) => ((seconds / settings.task.step_seconds).ceil() as usize).max(1),
        None if cost_fraction > MIN_MAJOR_COST_FRACTION => propose_interval(rows, field, &updates, settings),
        None => 1,
    };
    // A jump is over after one update, whereas equipment that starts keeps consuming.
    let sustained_increase = updates.windows(2).map(|pair| pair[0].increase.min(pair[1].increase)).fold(0.0, f64::max);
    let usual_rate = compute_quantile(updates.iter().map(|update| update.increase / update.rows.len() as f64), 0.5);
    let timeout = COUNTER_TIMEOUT_FACTOR as usize * interval;
    // A counter that catches up was stalled. One that continues as before was idle, or frozen.
    let (stalls, idle_periods): (Vec<_>, Vec<_>) = (updates.iter().filter(|update| update.rows.len() > timeout))
        .partition(|update| update.increase >= 0.5 * usual_rate * update.rows.len() as f64);
    // Twice the length that `count` such periods reach is normal. Longer ones are faults, and must not set their own
    // limit.
    let find_limit = |updates: &[&Update], count: usize| {
        let mut lengths: Vec<_> = updates.iter().map(|update| update.rows.len()).collect();
        lengths.sort_unstable();
        lengths.iter().nth_back(count - 1).map_or(timeout, |count| 2 * count)
    };
    let stall_limit = find_limit(&stalls, 3);
    // Regular short stalls must be interpolated over, and not be taken for idle periods.
    let is_stalling = declared_seconds.is_none()
        && (timeout + 1..=FROZEN_STEP_COUNT).contains(&stall_limit)
        && 5 * updates.iter().filter(|update| update.rows.len() > 1).count() < updates.len()
        && cost_fraction > MIN_MAJOR_COST_FRACTION;
    let interval = if is_stalling { stall_limit.div_ceil(COUNTER_TIMEOUT_FACTOR as usize) } else { interval };
    let min_count = if cost_fraction > MIN_MAJOR_COST_FRACTION { MIN_IDLE_PERIOD_COUNT } else { 3 };
    let stall_limit = if is_stalling { stall_limit } else { find_limit(&stalls, min_count) };
    let last_rows = updates.last().map_or(0, |update| update.rows.end)..rows.table.count_rows() - 1;
    let mut idle_rows: Vec<_> = idle_periods.iter().map(|update| update.rows.clone()).chain([last_rows]).collect();
    idle_rows.retain(|rows| rows.len() > stall_limit);
    let others = counters.iter().map(|&index| &settings.schema.fields[index]).filter(|other| other.slot != field.slot);
    let rests_when = others
        .clone()
        .filter(|_| !idle_rows.is_empty())
        .find_map(|other| propose_standby(rows, other, &idle_rows, settings));
    // A peak boiler may be off when the log starts, and a season starts slowly. A repaired meter resumes at full rate.
    let starts_late =
        idle_periods.first().zip(updates.first()).is_some_and(|(idle_period, first)| idle_period.rows == first.rows);
    let measure_rate = |updates: &[Update]| {
        updates.iter().map(|update| update.increase).sum::<f64>()
            / updates.iter().map(|update| update.rows.len()).sum::<usize>() as f64
    };
    let replaces_counter = |other: &Field| {
        let other_updates = list_updates(rows, other.slot, settings);
        other_updates.first().is_some_and(|first| first.rows.end < updates[0].rows.end / 2)
            && measure_cost_fraction(rows, other, &other_updates, settings) > MIN_MAJOR_COST_FRACTION
    };
    let is_off_at_start = starts_late
        && (cost_fraction < 0.5
            || others.clone().any(replaces_counter)
            || 4.0 * measure_rate(&updates[1..updates.len().min(MIN_IDLE_PERIOD_COUNT)]) < measure_rate(&updates[1..]));
    // Failures keep no daily or weekly schedule, so three such idle periods suffice.
    let get_period = |idle_period: &&Update| {
        (rows.table.timestamps[idle_period.rows.start], rows.table.timestamps[idle_period.rows.end - 1])
    };
    let mut periods: Vec<_> = idle_periods.iter().map(get_period).collect();
    periods.sort_unstable();
    let scheduled_idle_periods: Vec<_> =
        idle_periods.iter().filter(|idle_period| is_recurring(get_period(idle_period), &periods)).copied().collect();
    let idle_limit = find_limit(&idle_periods, if is_off_at_start { 1 } else { min_count })
        .max(find_limit(&scheduled_idle_periods, 3));
    let limit = if rests_when.is_some() { stall_limit } else { stall_limit.max(idle_limit) };
    SignalContract {
        kind: Some(SignalKind::Counter),
        interval_seconds: convert_to_seconds(interval, settings),
        max_constant_seconds: convert_to_seconds(limit, settings),
        max_increase: round_estimate(MAX_INCREASE_FACTOR * sustained_increase).filter(|&increase| increase > 0.0),
        rests_when,
        ..SignalContract::default()
    }
}

/// Returns the steps between two updates if the counter is read rarely or is coarse, and otherwise 1.
fn propose_interval(rows: &AlignedRows, field: &Field, updates: &[Update], settings: &Settings) -> usize {
    let lengths = || updates.iter().map(|update| update.rows.len());
    let step_count: usize = lengths().sum();
    // An intermittent burner runs for several steps, whereas a slow counter's updates are isolated.
    let pairs = updates.windows(2).map(|pair| [pair[0].rows.len(), pair[1].rows.len()]);
    let isolated_lengths: Vec<_> = pairs.filter(|pair| !pair.contains(&1)).map(|pair| pair[1] as f64).collect();
    let skip_count = lengths().filter(|&length| length == 2).count();
    let interval = match () {
        () if 4.0 * isolated_lengths.iter().sum::<f64>() >= step_count as f64 => {
            compute_quantile(isolated_lengths, 0.9)
        }
        () if 50 * skip_count >= step_count
            && 100 * lengths().filter(|&length| length > 2).count() <= updates.len() =>
        {
            2.0
        }
        () => 1.0,
    };
    if interval <= 1.0 {
        return 1;
    }
    // Updates that follow an action are its effect, as with a dosing pump.
    let changes: Vec<_> = list_changes(rows, field.slot).take(SAMPLE_ROW_COUNT).collect();
    let list_differences = |values: Vec<f64>| values.windows(2).map(|pair| pair[1] - pair[0]).collect::<Vec<_>>();
    let flags = list_differences(changes.iter().map(|(_, previous, value)| f64::from(value > previous)).collect());
    let follows_setpoint = |setpoint: &Field| {
        let values = changes.iter().map(|(row, ..)| rows.table.get_value(row - 1, setpoint.slot));
        compute_correlation(&flags, &list_differences(values.collect())).abs() > 0.2
    };
    if settings.list_setpoint_fields().any(follows_setpoint) { 1 } else { interval as usize }
}

/// Returns the fraction of the cost that the counter measures, from its first update in the longest chain on.
fn measure_cost_fraction(rows: &AlignedRows, field: &Field, updates: &[Update], settings: &Settings) -> f64 {
    let chain = rows.chains.iter().map(|chain| chain.rows.clone()).max_by_key(Range::len).unwrap_or_default();
    let first_row = updates.iter().map(|update| update.rows.end - 1).find(|row| chain.contains(row));
    let chain = first_row.unwrap_or(chain.start)..chain.end;
    let [real_rewards, constant_rewards] = [false, true].map(|is_constant| {
        let mut sample = Table::new(&settings.schema);
        for row in chain.clone().take(SAMPLE_ROW_COUNT) {
            let row = sample.append_row(&rows.table, row);
            if is_constant {
                sample.set_value(row, field.slot, field.check_range(field.min.max(1.0)));
            }
        }
        let row_count = sample.count_rows();
        derive_fields(&mut sample, 0..row_count, settings, &rows.is_absent);
        sample.rewards
    });
    let pairs = real_rewards.iter().zip(&constant_rewards).filter(|(real, constant)| (*real - *constant).is_finite());
    let cost = compute_mean(pairs.clone().map(|(real, constant)| (constant - real).abs()));
    f64::from(cost / compute_mean(pairs.map(|(real, _)| real.abs())))
}

/// Returns the condition that `other` has taken over, if it consumes far more during the `idle_periods` than between
/// them.
fn propose_standby(
    rows: &AlignedRows,
    other: &Field,
    idle_periods: &[Range<usize>],
    settings: &Settings,
) -> Option<String> {
    let updates = list_updates(rows, other.slot, settings);
    let lag = compute_quantile(updates.iter().map(|update| update.rows.len() as f64), 0.9) as usize;
    let (mut idle_increases, mut other_increases) = (Vec::new(), Vec::new());
    for row in rows.chains.iter().flat_map(|chain| chain.rows.start + lag..chain.rows.end) {
        let increase = rows.table.get_value(row, other.slot) - rows.table.get_value(row - lag, other.slot);
        let idle_period = idle_periods
            .get(idle_periods.partition_point(|idle_period| idle_period.end <= row))
            .filter(|idle_period| idle_period.start < row);
        if increase.is_finite() && !rows.table.is_stopped(row, &settings.schema) {
            if idle_period.is_some() { &mut idle_increases } else { &mut other_increases }.push(increase);
        }
    }
    // Half of its low consumption covers milder weather, but not the pumps that the same counter may measure.
    let threshold = round_estimate(0.5 * compute_quantile(idle_increases, 0.2)).filter(|&threshold| threshold > 0.0)?;
    let is_successor = !other_increases.is_empty() && compute_quantile(other_increases, 0.5) < threshold;
    is_successor.then(|| format!("{{{0}}} - lag({{{0}}}, {lag}) > {threshold}", other.name))
}
