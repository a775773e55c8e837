//! Tells a meter of equipment on standby from a frozen one: the reward's other meters take over its cost. Import and
//! live rows share this rule.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::frozen::{MeterTimeout, is_cumulative, is_repetition};
use crate::align::AlignedRows;
use crate::derive::derive_fields;
use crate::schema::Slot;
use crate::settings::Settings;
use crate::table::Table;

/// The time constant of a meter's mean rate. It is also the longest gap whose increase counts.
const RATE_STEP_COUNT: f64 = 12.0;
/// The fraction of its mean rate that a constant meter has lost when a takeover is decided.
const DECISION_FRACTION: f64 = 0.75;
/// How long neither a meter nor its successor may increase.
const MAX_IDLE_STEP_COUNT: f64 = 36.0;
/// The rise of the other meters' cost in a takeover, relative to the lost cost. A peak boiler that starts adds less.
const COST_RATIOS: Range<f64> = 0.5..4.0;
/// The lost cost and that rise must each be this fraction of the other meters' cost. A pump's cost is smaller.
const MIN_COST_FRACTION: f64 = 1.0 / 3.0;
/// The relative rise per step of the other meters' cost that a changing load may cause.
const MAX_LOAD_SLOPE: f64 = 0.02;

/// Its steps count only the time in which the plant runs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct StandbyState {
    /// The time and the bits of the newest reading.
    reading: Option<(i64, u64)>,
    increase_count: usize,
    decrease_count: usize,
    has_just_decreased: bool,
    /// The steps since the latest increase, and between the latest two.
    idle_step_count: f64,
    interval_step_count: f64,
    /// Unlike the timeout for a frozen meter, this one does not grow with the periods on standby.
    timeout: MeterTimeout,
    /// Each increase enters `mean_rate` evenly over one interval, so that an hourly meter has a steady rate.
    pending_increase: f64,
    pending_rate: f64,
    mean_rate: f64,
    /// The `mean_rate` of each meter at this one's latest increase. Empty if no takeover can follow.
    initial_rates: Vec<f64>,
    /// The index of the meter that has taken over.
    successor_index: Option<usize>,
    /// The field index of the meter that records this one's load. It is also set while a takeover is undecided.
    pub substitute_field_index: Option<usize>,
}

impl StandbyState {
    /// Returns true if the meter has increased.
    fn record_reading(&mut self, timestamp: i64, value: f64, is_stopped: bool, settings: &Settings) -> bool {
        let (previous_time, previous_bits) = self.reading.unwrap_or((timestamp, value.to_bits()));
        let step_count = (timestamp - previous_time) as f64 / settings.step_microseconds as f64;
        if is_repetition(timestamp, previous_time, settings) {
            return false;
        }
        self.reading = Some((timestamp, value.to_bits()));
        let change = value - f64::from_bits(previous_bits);
        let is_measured = !is_stopped && (0.0..=RATE_STEP_COUNT).contains(&step_count);
        let step_count = if is_measured { step_count } else { 0.0 };
        self.idle_step_count += step_count;
        if change < 0.0 {
            (self.decrease_count, self.has_just_decreased) = (self.decrease_count + 1, true);
            self.initial_rates.clear();
        } else if change > 0.0 {
            // The time on standby is no update interval.
            if self.successor_index.take().is_none() && self.increase_count > 0 {
                self.interval_step_count = self.idle_step_count;
                self.timeout.record_interval(self.idle_step_count.round() as usize);
            }
            // The return from a misreading is no consumption.
            if !std::mem::take(&mut self.has_just_decreased) && is_measured {
                self.pending_increase += change;
                self.pending_rate = self.pending_increase / self.interval_step_count.max(1.0);
            }
            (self.increase_count, self.idle_step_count) = (self.increase_count + 1, 0.0);
        }
        if step_count > 0.0 {
            let increase = self.pending_increase.min(self.pending_rate * step_count);
            self.pending_increase -= increase;
            self.mean_rate -= (-step_count / RATE_STEP_COUNT).exp_m1() * (increase / step_count - self.mean_rate);
        }
        change > 0.0
    }

    fn is_idle(&self) -> bool {
        self.idle_step_count > MAX_IDLE_STEP_COUNT + self.interval_step_count
    }
}

/// The field index and the state of each meter of a series.
type Meters<'a> = [(usize, &'a mut StandbyState)];

/// Returns the indexes of the logged inputs whose differences the reward depends on, unless there is only one.
pub(crate) fn list_reward_meters(settings: &Settings) -> Vec<usize> {
    let schema = &settings.schema;
    let is_in_reward = schema.mark_dependencies(|slot| slot == Slot::Reward);
    let fields = schema.get_logged_fields().filter(|&(index, field)| {
        is_in_reward[index]
            && matches!(field.slot, Slot::Input(_))
            && settings.is_sensor(field)
            && schema.count_difference_steps(field.slot) > 0
    });
    let indexes: Vec<_> = fields.map(|(index, _)| index).collect();
    if indexes.len() > 1 { indexes } else { Vec::new() }
}

/// Must be called for each row of a series in order, with the meters of [`list_reward_meters`].
pub(crate) fn update_standby_states(meters: &mut Meters, table: &Table, row: usize, settings: &Settings) {
    let (timestamp, is_stopped) = (table.timestamps[row], table.is_stopped(row, &settings.schema));
    let record_reading = |(field_index, state): &mut (usize, &mut StandbyState)| {
        let value = table.get_value(row, settings.schema.fields[*field_index].slot);
        value.is_finite() && state.record_reading(timestamp, value, is_stopped, settings)
    };
    let has_increased: Vec<_> = meters.iter_mut().map(record_reading).collect();
    let rates: Vec<_> = meters.iter().map(|(_, state)| state.mean_rate).collect();
    for index in 0..meters.len() {
        if has_increased[index] {
            meters[index].1.initial_rates.clone_from(&rates);
        }
        let is_active = |&successor_index: &usize| {
            meters.get(successor_index).is_some_and(|(_, state)| !state.is_idle() || state.successor_index.is_some())
        };
        let successor_index = meters[index].1.successor_index.filter(is_active);
        let takeover = find_takeover(meters, index, table, row, settings);
        // The successor may itself be on standby.
        let first_index = successor_index.or(takeover.map(|(index, _)| index));
        let successors = std::iter::successors(first_index, |&index| meters.get(index)?.1.successor_index);
        let substitute = successors.take(meters.len()).last().and_then(|index| meters.get(index));
        let substitute = substitute.filter(|(_, state)| !state.timeout.is_exceeded(state.idle_step_count as usize));
        meters[index].1.substitute_field_index = substitute.map(|&(field_index, _)| field_index);
        let state = &mut meters[index].1;
        state.successor_index = successor_index;
        if let Some((successor_index, _)) = takeover.filter(|&(_, lost_fraction)| lost_fraction >= DECISION_FRACTION) {
            state.successor_index = Some(successor_index);
            state.initial_rates.clear();
        }
    }
}

/// If the other meters' cost has risen by about as much as that of `meters[index]` has fallen since its latest increase,
/// returns the index of the meter with the largest rise, and the fraction of the rate that is lost so far.
fn find_takeover(
    meters: &Meters,
    index: usize,
    table: &Table,
    row: usize,
    settings: &Settings,
) -> Option<(usize, f64)> {
    let state = &meters[index].1;
    let initial_rates = Some(&state.initial_rates).filter(|rates| rates.len() == meters.len() && !state.is_idle())?;
    let lost_fraction = Some(1.0 - state.mean_rate / initial_rates[index]).filter(|&fraction| fraction > 0.0)?;
    let get_rise = |other: usize| meters[other].1.mean_rate - initial_rates[other];
    let others = (0..meters.len()).filter(|&other| {
        other != index && is_cumulative(meters[other].1.increase_count, meters[other].1.decrease_count)
    });
    let load_rise = (MAX_LOAD_SLOPE * (state.idle_step_count - state.interval_step_count)).max(MIN_COST_FRACTION);
    // This necessary condition avoids evaluating the reward in most rows.
    others.clone().find(|&other| get_rise(other) > lost_fraction * load_rise * initial_rates[other])?;

    let compute_price = |meter_index: usize| {
        let increase = meters[meter_index].1.mean_rate.max(initial_rates[meter_index]);
        Some(compute_reward_change(table, row, meters[meter_index].0, increase, settings)? / increase)
    };
    let own_price = compute_price(index)?;
    // Costs are in units of this meter. A meter of revenue takes over none.
    let (mut initial_cost, mut cost_rises) = (0.0, Vec::new());
    for other in others.filter(|&other| meters[other].1.mean_rate > 0.0) {
        let price = (compute_price(other)? / own_price).max(0.0);
        initial_cost += price * initial_rates[other];
        cost_rises.push((other, price * get_rise(other) / lost_fraction));
    }
    let (own_cost, cost_rise) = (initial_rates[index], cost_rises.iter().map(|&(_, rise)| rise).sum::<f64>());
    // The other meters' fluctuations would hide the fault of a minor one.
    let is_takeover = own_cost >= MIN_COST_FRACTION * initial_cost
        && cost_rise > load_rise * initial_cost
        && COST_RATIOS.contains(&(cost_rise / own_cost));
    let &(successor_index, _) = cost_rises.iter().max_by(|left, right| left.1.total_cmp(&right.1))?;
    is_takeover.then_some((successor_index, lost_fraction))
}

/// Returns the effect on the summed reward of one `increase` of a meter, while all other values stay as in `row`.
fn compute_reward_change(
    table: &Table,
    row: usize,
    field_index: usize,
    increase: f64,
    settings: &Settings,
) -> Option<f64> {
    let schema = &settings.schema;
    let is_absent = schema.mark_absent_fields(|index| table.get_value(row, schema.fields[index].slot).is_nan());
    let history_count = schema.count_history_steps()[schema.find_field_index(Slot::Reward)];
    let (slot, row_count) = (schema.fields[field_index].slot, 2 * history_count + 3);
    let [unchanged_sum, changed_sum] = [0.0, increase].map(|increase| {
        let mut copies = Table::new(schema);
        for index in 0..row_count {
            copies.append_row(table, row);
            copies.set_value(index, slot, table.get_value(row, slot) + f64::from(index > history_count) * increase);
        }
        derive_fields(&mut copies, 0..row_count, settings, &is_absent);
        copies.rewards[history_count..row_count - 1].iter().copied().map(f64::from).sum::<f64>()
    });
    Some(changed_sum - unchanged_sum).filter(|change| change.is_finite())
}

/// Returns, for the field with each index, the sorted rows in which another meter has taken over from it.
pub(super) fn list_standby_rows(rows: &AlignedRows, settings: &Settings) -> Vec<Vec<Range<usize>>> {
    let mut standby_rows = vec![Vec::<Range<usize>>::new(); settings.schema.fields.len()];
    let mut field_indexes = list_reward_meters(settings);
    field_indexes.retain(|&index| !rows.is_absent[index]);
    if field_indexes.len() < 2 {
        return standby_rows;
    }
    for chains in rows.chains.chunk_by(|first, second| first.series_index == second.series_index) {
        let mut states = vec![StandbyState::default(); field_indexes.len()];
        let mut meters: Vec<_> = field_indexes.iter().copied().zip(&mut states).collect();
        for row in chains.iter().flat_map(|chain| chain.rows.clone()) {
            update_standby_states(&mut meters, &rows.table, row, settings);
            let is_standby = |state: &StandbyState| state.successor_index.and(state.substitute_field_index).is_some();
            for (field_index, _) in meters.iter().filter(|(_, state)| is_standby(state)) {
                let ranges = &mut standby_rows[*field_index];
                let start = ranges.pop_if(|range| range.end == row).map_or(row, |range| range.start);
                ranges.push(start..row + 1);
            }
        }
    }
    standby_rows
}
