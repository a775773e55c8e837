//! A counter's increase belongs to all steps since its previous update, so the reward reads interpolated counters. The
//! sum of the rewards between two updates stays exact. Observations read the counters as logged, as a decision must.

use std::ops::Range;

use pessimist_stats::compute_mean;

use super::{COUNTER_TIMEOUT_FACTOR, Contract, Contracts};
use crate::derive::derive_reward;
use crate::schema::{MISSING, Slot};
use crate::settings::Settings;
use crate::table::Table;

/// The updates of a slow or coarse counter are merged to this many steps, or an hour, which averages its rounding.
const MERGED_STEP_COUNT: i64 = 12;
/// Updates in different phases are merged for up to this many of those periods.
const MAX_MERGED_PERIOD_COUNT: i64 = 8;
const HOUR_MICROSECONDS: i64 = 3_600_000_000;

impl Contracts {
    /// Returns the counters of the reward that are inputs, each with its interval.
    fn list_reward_counters(&self) -> impl Iterator<Item = (&Contract, i64)> {
        let contracts = self.sensors.iter().filter(|contract| contract.is_in_reward);
        let contracts = contracts.filter(|contract| matches!(contract.slot, Slot::Input(_)));
        contracts.filter_map(|contract| Some((contract, contract.counter?.interval_microseconds)))
    }

    fn get_merged_microseconds(&self) -> i64 {
        (MERGED_STEP_COUNT * self.grid.step).min(HOUR_MICROSECONDS)
    }

    /// Returns true if two updates that are `duration` apart can be compared. One that is a step late may
    /// be up to a step older than the other, which a later update makes up for.
    pub fn is_comparable(&self, duration: i64) -> bool {
        let step_count = (duration + self.grid.step / 2) / self.grid.step;
        let mut periods = self.list_reward_counters().map(|(_, interval)| interval / self.grid.step);
        duration >= MAX_MERGED_PERIOD_COUNT * self.get_merged_microseconds()
            || !periods.any(|period| period > 2 && step_count % period == 1)
    }

    /// Returns how many steps after its own a reward is settled at the latest.
    pub fn count_delay_steps(&self) -> usize {
        self.count_steps(MAX_MERGED_PERIOD_COUNT)
    }

    /// Returns how many steps before a reward the update can be from which it is interpolated.
    pub fn count_lookback_steps(&self) -> usize {
        self.count_steps(1)
    }

    fn count_steps(&self, merged_period_count: i64) -> usize {
        let compute_delay = |(_, interval): (_, i64)| {
            let merged =
                if interval > self.grid.step { merged_period_count * self.get_merged_microseconds() } else { 0 };
            interval.saturating_mul(COUNTER_TIMEOUT_FACTOR).saturating_add(merged)
        };
        (self.list_reward_counters().map(compute_delay).max().unwrap_or(0) / self.grid.step).clamp(1, 100_000) as usize
    }
}

/// Evaluates the reward in the `chains` of one series again, with its counters interpolated. A step after the last
/// update of one has no reward yet. The counters in `steps` are overwritten.
pub(crate) fn settle_rewards(
    steps: &mut Table,
    chains: &[Range<usize>],
    contracts: &Contracts,
    is_absent: &[bool],
    settings: &Settings,
) {
    let Some(rows) = chains.first().zip(chains.last()).map(|(first, last)| first.start..last.end) else { return };
    let counters = contracts.list_reward_counters().filter(|(contract, _)| !is_absent[contract.field_index]);
    // An idle condition reads the other counters as logged.
    let changes: Vec<_> = counters
        .map(|(contract, interval)| {
            (
                contract.slot,
                interval,
                interpolate_counter(steps, rows.clone(), (contract, interval), contracts, settings),
            )
        })
        .collect();
    for (slot, _, values) in &changes {
        values.iter().for_each(|&(row, value)| steps.set_value(row, *slot, value));
    }
    if changes.iter().any(|(.., values)| !values.is_empty()) {
        chains.iter().for_each(|chain| derive_reward(steps, chain.clone(), settings, is_absent));
    }
    // The reward's other terms must cover the same steps. A load that is subtracted from the fuel would otherwise add
    // its variation from step to step, which the interpolated fuel lacks.
    let slowest = changes.iter().filter(|change| change.1 > contracts.grid.step).max_by_key(|change| change.1);
    for run in slowest.iter().flat_map(|(.., values)| values.chunk_by(|first, second| first.0 + 1 == second.0)) {
        let rewards = &mut steps.rewards[run[0].0.saturating_sub(1).max(rows.start)..=run[run.len() - 1].0];
        let mean = compute_mean(rewards.iter().filter(|reward| reward.is_finite()).map(|&reward| f64::from(reward)));
        rewards.iter_mut().filter(|reward| reward.is_finite()).for_each(|reward| *reward = mean as f32);
    }
}

/// Returns each row whose reading is not the count at its time, with that count or `MISSING`.
fn interpolate_counter(
    steps: &Table,
    rows: Range<usize>,
    (contract, interval): (&Contract, i64),
    contracts: &Contracts,
    settings: &Settings,
) -> Vec<(usize, f64)> {
    let (grid, is_slow) = (contracts.grid, interval > contracts.grid.step);
    let timeout = interval.saturating_mul(COUNTER_TIMEOUT_FACTOR);
    // If the contract allows long constant runs, a missed update shows that the equipment is idle.
    let idle_delay = if contract.max_constant_microseconds > timeout { 2 * interval - grid.step } else { timeout };
    let find_period = |time| grid.get_time(grid.find_index(time)).div_euclid(contracts.get_merged_microseconds());
    let mut values: Vec<(usize, f64)> = Vec::new();
    // The latest reading that was the true count, the latest change, and the first of `values` after the former.
    let (mut anchor, mut change, mut pending_index) = (None::<(i64, f64)>, None::<(i64, f64)>, 0);
    // `has_repeated` is false in a feed that marks every step between two updates as invalid.
    let (mut follows_invalid, mut has_repeated) = (false, false);
    for row in rows.clone() {
        let (time, value) = (steps.timestamps[row], steps.get_value(row, contract.slot));
        // An invalid reading may have marked a reset, a jump or a frozen counter. Otherwise the count continues.
        let is_discontinuous = |(change_time, previous): (i64, f64)| {
            let max_increase = contract.counter.map_or(0.0, |counter| counter.max_increase);
            !(0.0..=max_increase).contains(&(value - previous)) || time - change_time > timeout
        };
        // A meter keeps its schedule, also across a reset. A reading off that schedule may repeat an update that an
        // invalid one has hidden.
        let is_on_schedule = change.is_some_and(|(change_time, _)| {
            let elapsed = time - change_time;
            elapsed <= timeout && (elapsed + grid.tolerance) % interval.max(1) <= 2 * grid.tolerance
        });
        let is_update_after_reset =
            follows_invalid && is_on_schedule && change.is_some_and(|(_, previous)| value < previous);
        let may_be_late = follows_invalid && has_repeated && !is_on_schedule;
        if value.is_finite()
            && std::mem::take(&mut follows_invalid)
            && (!is_slow || change.is_some_and(is_discontinuous))
            || row > rows.start && steps.is_terminal(row - 1)
        {
            (anchor, change) = (None, None);
        }
        if !value.is_finite() {
            follows_invalid |= value.is_infinite();
            values.extend(is_slow.then_some((row, value)));
            continue;
        }
        let is_unchanged = change.is_some_and(|(_, previous)| value == previous);
        has_repeated |= is_unchanged;
        let is_idle = is_unchanged && contract.meets_idle_condition(steps, rows.start, row, settings);
        let is_exact = match change {
            None => !is_slow || is_update_after_reset,
            Some((change_time, _)) if is_unchanged => is_idle || time - change_time >= idle_delay - grid.tolerance,
            Some((change_time, _)) => !is_slow || !may_be_late && find_period(time) != find_period(change_time),
        };
        if !is_unchanged || is_idle {
            change = Some((time, value));
        }
        if !is_exact {
            values.push((row, MISSING));
            continue;
        }
        if let Some((start_time, start_value)) = anchor.replace((time, value)) {
            for (row, count) in &mut values[pending_index..] {
                let fraction = (steps.timestamps[*row] - start_time) as f64 / (time - start_time) as f64;
                *count = start_value + fraction * (value - start_value);
            }
        }
        pending_index = values.len();
    }
    values.retain(|&(row, count)| count != steps.get_value(row, contract.slot));
    values
}
