//! Checks each step's readings against their contracts, from past steps only, so that a log and a feed agree.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{COARSE_CONSTRAINT_STEP_COUNT, Contract, Contracts, Counter, FROZEN_STEP_COUNT};
use crate::schema::{Field, INVALID, Slot};
use crate::settings::Settings;
use crate::table::Table;

/// A counter is stuck behind a noisy transmitter after this many decreases near one reading.
const NOISE_DECREASE_COUNT: usize = 8;
/// A feed is coarser than its log after this many runs that end in a large change, unless a fine change lies between.
const MIN_COARSE_CHANGE_COUNT: usize = 6;
/// The steps for which a whole feed may stay constant, if each of its sensors may be constant for any time.
const COARSE_FEED_STEP_COUNT: usize = 8 * FROZEN_STEP_COUNT;

#[derive(Clone, Copy)]
pub(crate) enum Frozen {
    /// The index of the field, and its value.
    Sensor(u32, f32),
    Feed,
}

impl Frozen {
    pub fn describe_problem(self, settings: &Settings) -> String {
        let Self::Sensor(index, value) = self else { return "the feed is frozen: no sensor changes".into() };
        let name = &settings.schema.fields[index as usize].name;
        format!(
            "{name} is frozen at {value}; if that is real, set max_constant_seconds, rests_at or rests_when in \
             signals.columns.{name}"
        )
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Verdict {
    Known,
    /// A counter was reset or misread, or a difference reaches back to such a reading.
    Discontinuous,
    /// A counter fluctuates, and may be stuck.
    Noisy,
    Frozen,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct SignalState {
    /// The bits of the newest reading. Parsing it from JSON could round it to another number.
    value_bits: Option<u64>,
    newest_microseconds: Option<i64>,
    /// The steps with that reading since it changed, or was last idle.
    pub row_count: usize,
    /// Whether a setpoint was switched off as that run started, and still is.
    is_switched_off: bool,
    /// A counter's decreases since it fell to `noise_origin`, if it has stayed near that reading.
    pub noise_count: usize,
    noise_origin: f64,
    /// The remaining steps in which a difference reaches back to a counter's discontinuity.
    discontinuity_step_count: usize,
    /// The size of the latest change, and the count for [`MIN_COARSE_CHANGE_COUNT`].
    latest_change: f32,
    coarse_change_count: usize,
}

pub(crate) fn is_switched_off(setpoint: &Field, steps: &Table, row: usize) -> bool {
    [0.0, setpoint.min].contains(&steps.get_value(row, setpoint.slot))
}

/// Returns true if a counter has restarted from 0, so that it holds at most one step's consumption.
pub(super) fn is_restart(previous: f64, value: f64, usual_increase: f64) -> bool {
    value < 0.5 * previous && (0.0..=1.5 * usual_increase).contains(&value)
}

impl SignalState {
    /// `newer` has seen only the later readings, and maybe another feed, so it ends no run unless it has one itself.
    pub fn merge_newer(&mut self, mut newer: Self) {
        if newer.value_bits == self.value_bits {
            newer.row_count = newer.row_count.max(self.row_count);
        }
        // Noise and a run are separate evidence: a slow meter has a run, and a stuck one may have only noise.
        let noisier = if newer.noise_count >= self.noise_count { &newer } else { &*self };
        let noise = (noisier.noise_count, noisier.noise_origin);
        if newer.row_count > 1 || self.row_count <= 1 {
            *self = newer;
        }
        (self.noise_count, self.noise_origin) = noise;
    }

    /// Returns true if the run of equal readings has exceeded its limit. A counter's first reading is still an update.
    fn is_frozen(&self, contract: &Contract, settings: &Settings) -> bool {
        let step_count = self.row_count.saturating_sub(contract.counter.is_some().into());
        let is_coarse = self.coarse_change_count >= MIN_COARSE_CHANGE_COUNT;
        let min_step_count = if is_coarse { COARSE_CONSTRAINT_STEP_COUNT } else { 0 };
        step_count >= min_step_count
            && step_count as i64 * settings.step_microseconds >= contract.max_constant_microseconds
            || self.noise_count >= NOISE_DECREASE_COUNT
    }

    /// Adds the reading in `row`, whose `running` is evaluated. The steps of its series start at `first_row`.
    pub fn check_step(
        &mut self,
        contract: &Contract,
        steps: &Table,
        (first_row, row): (usize, usize),
        settings: &Settings,
    ) -> Verdict {
        let (time, value) = (steps.timestamps[row], steps.get_value(row, contract.slot));
        if !value.is_finite() {
            return Verdict::Known;
        }
        let previous = self.value_bits.map_or(f64::NAN, f64::from_bits);
        let elapsed = self.newest_microseconds.map_or(i64::MAX, |newest| time - newest);
        // A feed that repeats recent steps changes nothing. After a larger step back, the clock was corrected.
        if (1 - FROZEN_STEP_COUNT as i64 * settings.step_microseconds..=0).contains(&elapsed) {
            let is_frozen = self.is_frozen(contract, settings) && (value == previous || self.noise_count > 1);
            return if is_frozen { Verdict::Frozen } else { Verdict::Known };
        }
        (self.value_bits, self.newest_microseconds) = (Some(value.to_bits()), Some(time));
        if let Some(counter) = contract.counter {
            self.check_change(counter, [previous, value], elapsed, contract.slot, settings);
        }
        let change = (value - previous).abs() as f32;
        if let Some(min_change) = contract.min_coarse_change.filter(|_| change > 0.0) {
            let has_same_size = (change - std::mem::replace(&mut self.latest_change, change)).abs() < 0.01 * change;
            let is_coarse = f64::from(change) >= min_change && (has_same_size || self.row_count > 1);
            self.coarse_change_count =
                if is_coarse { self.coarse_change_count + usize::from(self.row_count > 1) } else { 0 };
        }
        if value != previous || self.is_idle(contract, steps, (first_row, row), settings) {
            self.row_count = 0;
        }
        self.row_count += 1;
        self.is_switched_off &= value == previous;
        match () {
            () if self.is_frozen(contract, settings) && !steps.is_stopped(row, &settings.schema) => Verdict::Frozen,
            () if self.noise_count > 1 => Verdict::Noisy,
            () if self.discontinuity_step_count > 0 => Verdict::Discontinuous,
            () => Verdict::Known,
        }
    }

    fn check_change(
        &mut self,
        counter: Counter,
        [previous, value]: [f64; 2],
        elapsed: i64,
        slot: Slot,
        settings: &Settings,
    ) {
        // A proposed `max_increase` is this many usual increases.
        let usual_increase = counter.max_increase / super::proposal::MAX_INCREASE_FACTOR;
        // A counter that has fallen and stays there shows a placeholder, such as 0 during an outage.
        if value != previous || self.noise_count == 0 || value != self.noise_origin {
            self.discontinuity_step_count = self.discontinuity_step_count.saturating_sub(1);
        }
        let is_near = (value - self.noise_origin).abs() <= (10.0 * usual_increase).min(0.5 * value.abs());
        if self.noise_count == 0 || !is_near || is_restart(previous, value, usual_increase) {
            (self.noise_origin, self.noise_count) = (value, 0);
        }
        self.noise_count += usize::from(value < previous);
        let interval_count = (elapsed as f64 / counter.interval_microseconds as f64).max(1.0);
        if value < previous || value - previous > counter.max_increase * interval_count {
            self.discontinuity_step_count = settings.schema.count_difference_steps(slot).max(1);
        }
    }

    /// Returns true if the contract, or a setpoint, explains why the reading in `row` has not changed.
    fn is_idle(
        &mut self,
        contract: &Contract,
        steps: &Table,
        (first_row, row): (usize, usize),
        settings: &Settings,
    ) -> bool {
        let value = steps.get_value(row, contract.slot);
        let setpoints = || contract.setpoint_indexes.iter().map(|&index| &settings.schema.fields[index]);
        let is_off = |setpoint: &Field| {
            is_switched_off(setpoint, steps, row) || !steps.get_value(row, setpoint.slot).is_finite()
        };
        // A tank's level is constant from the moment that its pump stops.
        let has_turned_off = |setpoint: &Field| {
            let is_off_in = |row: usize| is_switched_off(setpoint, steps, row);
            let mut recent_rows = row.saturating_sub(3).max(first_row)..=row;
            recent_rows.any(|row| is_off_in(row) && (row == first_row || !is_off_in(row - 1)))
        };
        let is_readback = |setpoint: &Field| (steps.get_value(row, setpoint.slot) - value).abs() <= 1e-4 * value.abs();
        // The cheap conditions come first, since a log has millions of constant readings.
        self.is_switched_off =
            (self.is_switched_off || self.row_count <= 2 && setpoints().any(has_turned_off)) && setpoints().any(is_off);
        self.is_switched_off
            || value != 0.0 && contract.counter.is_none() && setpoints().any(is_readback)
            || contract.rests_at.contains(&(value as f32))
            || contract.meets_idle_condition(steps, first_row, row, settings)
    }
}

/// Follows the sensors of one series. It has a state for each of [`Contracts::sensors`].
#[derive(Clone)]
pub(crate) struct Monitor(Vec<SignalState>);

impl Monitor {
    /// `states` are from [`Self::list_states`].
    pub fn new(contracts: &Contracts, mut states: BTreeMap<String, SignalState>, settings: &Settings) -> Self {
        let take_state = |contract: &Contract| states.remove(&settings.schema.fields[contract.field_index].name);
        Self(contracts.sensors.iter().map(take_state).map(Option::unwrap_or_default).collect())
    }

    /// Returns each sensor's state by its name in the task.
    pub fn list_states(&self, contracts: &Contracts, settings: &Settings) -> BTreeMap<String, SignalState> {
        let names = contracts.sensors.iter().map(|contract| settings.schema.fields[contract.field_index].name.clone());
        names.zip(self.0.iter().cloned()).collect()
    }

    pub fn find_newest_time(&self) -> Option<i64> {
        self.0.iter().filter_map(|state| state.newest_microseconds).max()
    }

    /// Takes the longer run from `stored` where it has the same reading. Returns a sensor that is frozen only by that.
    pub fn merge_runs(&mut self, stored: &Self, contracts: &Contracts, settings: &Settings) -> Option<Frozen> {
        let mut frozen = None;
        for ((state, stored), contract) in self.0.iter_mut().zip(&stored.0).zip(&contracts.sensors) {
            let was_frozen = state.is_frozen(contract, settings);
            if state.value_bits == stored.value_bits || state.value_bits.is_none() {
                (state.value_bits, state.row_count) = (stored.value_bits, state.row_count.max(stored.row_count));
            }
            let bits = state.value_bits.filter(|_| !was_frozen && state.is_frozen(contract, settings));
            frozen =
                frozen.or(bits.map(|bits| Frozen::Sensor(contract.field_index as u32, f64::from_bits(bits) as f32)));
        }
        frozen
    }

    /// Must be called for each step of the series in order, after `running` and before other expressions are evaluated.
    /// Invalidates the inputs that are unknown, so that no reward is computed from them. Reports no field that
    /// `is_untrained` marks, since the policy does not need it.
    pub fn check_step(
        &mut self,
        contracts: &Contracts,
        steps: &mut Table,
        (first_row, row): (usize, usize),
        is_untrained: &[bool],
        settings: &Settings,
    ) -> Option<Frozen> {
        let (mut frozen, mut is_feed_frozen) = (None, None);
        for (state, contract) in self.0.iter_mut().zip(&contracts.sensors) {
            let value = steps.get_value(row, contract.slot);
            if !(value.is_finite() && (contract.is_observed || contract.is_in_reward)) {
                continue;
            }
            let verdict = state.check_step(contract, steps, (first_row, row), settings);
            if verdict == Verdict::Frozen && !is_untrained[contract.field_index] {
                frozen = frozen.or(Some(Frozen::Sensor(contract.field_index as u32, value as f32)));
            }
            // A cost whose tag has failed to 0 would look like a saving.
            let is_failed_cost = value == 0.0
                && !contract.is_observed
                && contract.counter.is_none()
                && contract.max_constant_microseconds < i64::MAX
                && !state.clone().is_idle(contract, steps, (first_row, row), settings);
            // The supervisor must still see a frozen observation, whose row has a problem anyway.
            let is_reported = verdict == Verdict::Frozen && contract.counter.is_none();
            if is_failed_cost
                || verdict != Verdict::Known && !(is_reported && matches!(contract.slot, Slot::Observation(_)))
            {
                steps.set_value(row, contract.slot, INVALID);
            }
            if contract.is_observed {
                let limit = if contract.is_known { COARSE_FEED_STEP_COUNT } else { FROZEN_STEP_COUNT };
                let is_exempt = settings.fields[contract.field_index].keeps_suspect_values;
                *is_feed_frozen.get_or_insert(true) &= state.row_count >= limit && !is_exempt;
            }
        }
        frozen.or(is_feed_frozen.unwrap_or(false).then_some(Frozen::Feed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merge_keeps_a_run_of_one_state_and_the_noise_of_the_other() {
        let repeating = SignalState { value_bits: Some(1), row_count: 3, ..SignalState::default() };
        let noise_count = NOISE_DECREASE_COUNT;
        let noisy =
            SignalState { value_bits: Some(2), row_count: 1, noise_count, noise_origin: 7.0, ..SignalState::default() };
        for (mut state, newer) in [(repeating.clone(), noisy.clone()), (noisy, repeating.clone())] {
            state.merge_newer(newer);
            assert_eq!(state, SignalState { noise_count, noise_origin: 7.0, ..repeating.clone() });
        }
    }
}
