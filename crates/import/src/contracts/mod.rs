//! Applies the contracts of a site's signals. A value is known only where its contract covers that time.
//!
//! A contract comes from the site's config, else from the task, else from a proposal. Only `proposal` and `coverage`
//! infer anything, once and from the whole log. `monitor` and `counters` apply the result to logged and live steps.

mod counters;
pub(crate) mod coverage;
mod monitor;
mod proposal;
mod store;

pub(crate) use counters::settle_rewards;
pub(crate) use monitor::{Frozen, Monitor, SignalState, Verdict, is_switched_off};
pub(crate) use proposal::{propose_amount_interval, propose_contracts, propose_grid_offset};
pub(crate) use store::ContractEvidence;

use crate::derive::ExpressionEvaluator;
use crate::resample::Grid;
use crate::schema::{Field, Schema, Slot};
use crate::settings::Settings;
use crate::table::Table;
use crate::{SignalKind, Signals, Task};

/// The base limit on the steps for which a sensor may stay constant: six hours of five-minute steps.
pub(crate) const FROZEN_STEP_COUNT: usize = 72;
/// A constraint's sensor that is coarse, or rarely changes, may exceed its longest logged run by this many steps.
const COARSE_CONSTRAINT_STEP_COUNT: usize = 4 * FROZEN_STEP_COUNT;
/// Without `max_constant_seconds`, a counter is frozen after this many of its intervals.
const COUNTER_TIMEOUT_FACTOR: i64 = 4;

#[derive(Clone, Copy)]
pub(crate) struct Counter {
    pub interval_microseconds: i64,
    pub max_increase: f64,
}

/// The contract of one sensor, with every key resolved.
pub(crate) struct Contract {
    /// The indexes of [`Settings::list_setpoint_fields`], which is too slow to call for each reading.
    setpoint_indexes: Vec<usize>,
    pub field_index: usize,
    pub slot: Slot,
    /// False if neither a declaration nor a proposal names the sensor.
    pub is_known: bool,
    /// `i64::MAX` if there is no limit.
    pub max_constant_microseconds: i64,
    /// The resolution from which a feed is too coarse for `max_constant_microseconds`, if that limit is only proposed.
    min_coarse_change: Option<f64>,
    pub rests_at: Vec<f32>,
    rests_when: Option<Field>,
    pub counter: Option<Counter>,
    /// Whether an observation or a constraint depends on it.
    pub is_observed: bool,
    pub is_in_reward: bool,
}

pub(crate) struct Contracts {
    pub grid: Grid,
    pub gap_rule: coverage::GapRule,
    pub sensors: Vec<Contract>,
}

/// Returns `text` as a field that can be evaluated on the task's rows.
fn compile_condition(task: &Task, name: &str, text: &str) -> Result<Field, String> {
    let describe_error = |cause: &str| format!("signals.columns.{name}.rests_when is refused: {cause}");
    let schema = Schema::new(&Task { running: Some(text.into()), ..task.clone() });
    let Schema { mut fields, running_slot, .. } = schema.map_err(|cause| describe_error(&cause))?;
    let index = fields.iter().position(|field| Some(field.slot) == running_slot).expect("the task has `running`");
    let is_logged = |slot| fields.iter().any(|field| field.slot == slot && field.expression.is_none());
    let is_supported = |term: &crate::expression::Term| {
        !matches!(term, crate::expression::Term::Mean { .. }) && term.get_slot().is_none_or(is_logged)
    };
    if !fields[index].get_terms().iter().all(is_supported) {
        return Err(describe_error("it may read only logged columns, and no mean()"));
    }
    Ok(fields.swap_remove(index))
}

/// Checks what a task or a site declares.
pub(crate) fn validate_signals(signals: &Signals, task: &Task, schema: &Schema) -> Result<(), String> {
    signals.validate_entries(&schema.fields.iter().map(|field| &field.name).collect::<Vec<_>>())?;
    for (name, contract) in &signals.columns {
        contract.rests_when.as_ref().map(|text| compile_condition(task, name, text)).transpose()?;
        coverage::ExportPeriod::from_contract(contract, &jiff::tz::TimeZone::UTC)
            .map_err(|cause| format!("signals.columns.{name}.{cause}"))?;
    }
    Ok(())
}

/// Names a key of `proposal` that makes a constant reading count as valid, unless a person has declared it.
pub(crate) fn find_unconfirmed_key(proposal: &Signals, settings: &Settings) -> Option<String> {
    let signals = settings.declared_signals.with_fallback(proposal);
    settings.schema.get_logged_fields().find_map(|(index, Field { name, .. })| {
        let [declared, contract] = [&settings.declared_signals, &signals].map(|signals| signals.get_contract(name));
        let is_slow = contract.kind == Some(SignalKind::Counter)
            && contract.interval_seconds.is_some_and(|seconds| seconds > settings.task.step_seconds);
        let interval = contract.interval_seconds.unwrap_or(settings.task.step_seconds);
        let has_long_idle_periods = contract.kind == Some(SignalKind::Counter)
            && contract.max_constant_seconds.is_some_and(|seconds| {
                seconds
                    > (COUNTER_TIMEOUT_FACTOR as f64 * interval)
                        .max(FROZEN_STEP_COUNT as f64 * settings.task.step_seconds)
            });
        let key = match () {
            () if settings.fields[index].keeps_suspect_values => return None,
            () if contract.rests_at != declared.rests_at => "rests_at",
            () if contract.rests_when != declared.rests_when => "rests_when",
            () if has_long_idle_periods && declared.max_constant_seconds.is_none() => "max_constant_seconds",
            () if is_slow && declared.interval_seconds.is_none() => "interval_seconds",
            () => return None,
        };
        Some(format!("signals.columns.{name}.{key}"))
    })
}

impl Contracts {
    /// `proposal` gives the keys that neither the site nor the task declares.
    pub fn new(settings: &Settings, proposal: &Signals) -> Self {
        let (schema, signals) = (&settings.schema, settings.declared_signals.with_fallback(proposal));
        let is_observed = schema.mark_dependencies(|slot| {
            matches!(slot, Slot::Observation(_))
                || schema.constraint_slots.contains(&slot)
                || schema.is_soft_sensor_input(slot)
        });
        let is_in_reward = schema.mark_dependencies(|slot| slot == Slot::Reward);
        let convert_seconds = |seconds: f64| (seconds * 1e6) as i64;
        let setpoint_indexes: Vec<_> =
            settings.list_setpoint_fields().map(|field| schema.find_field_index(field.slot)).collect();
        let resolve_contract = |(field_index, field): (usize, &Field)| {
            let (entry, is_exempt) =
                (signals.get_contract(&field.name), settings.fields[field_index].keeps_suspect_values);
            let counter = (entry.kind == Some(SignalKind::Counter) && !is_exempt).then(|| Counter {
                interval_microseconds: entry
                    .interval_seconds
                    .map_or(0, convert_seconds)
                    .max(settings.step_microseconds),
                max_increase: entry.max_increase.unwrap_or(f64::INFINITY),
            });
            let timeout = counter.map(|counter| counter.interval_microseconds.saturating_mul(COUNTER_TIMEOUT_FACTOR));
            let limit = entry.max_constant_seconds.map(convert_seconds).or(timeout);
            let rests_when = entry.rests_when.as_ref();
            let is_proposed = settings.declared_signals.get_contract(&field.name).max_constant_seconds.is_none();
            Contract {
                setpoint_indexes: setpoint_indexes.clone(),
                min_coarse_change: (is_proposed && counter.is_none()).then_some(0.002 * (field.max - field.min)),
                field_index,
                slot: field.slot,
                is_known: signals.columns.contains_key(&field.name) || is_exempt,
                max_constant_microseconds: limit.filter(|&limit| limit > 0 && !is_exempt).unwrap_or(i64::MAX),
                rests_at: entry.rests_at.iter().flatten().map(|&value| value as f32).collect(),
                // A stored proposal may name a column that the task has lost since.
                rests_when: rests_when.and_then(|text| compile_condition(&settings.task, &field.name, text).ok()),
                counter,
                is_observed: is_observed[field_index],
                is_in_reward: is_in_reward[field_index],
            }
        };
        let sensors = schema.get_logged_fields().filter(|(_, field)| settings.is_sensor(field));
        Self {
            grid: Grid::new(settings, signals.grid_offset_seconds),
            gap_rule: coverage::GapRule::new(&signals, settings),
            sensors: sensors.map(resolve_contract).collect(),
        }
    }

    /// Returns how many earlier steps the conditions under `rests_when` read.
    pub fn count_history_steps(&self) -> usize {
        let terms = self.sensors.iter().flat_map(|contract| &contract.rests_when).flat_map(Field::get_terms);
        let get_lag =
            |term: &_| if let crate::expression::Term::Lag { step_count, .. } = term { *step_count } else { 0 };
        terms.map(get_lag).max().unwrap_or(0)
    }
}

impl Contract {
    /// Returns true if the plant is stopped in `row`, or `rests_when` holds. The series starts at `first_row`.
    pub fn meets_idle_condition(&self, steps: &Table, first_row: usize, row: usize, settings: &Settings) -> bool {
        let mut evaluator = self.rests_when.as_ref().and_then(|field| ExpressionEvaluator::new(field, &[]));
        let value =
            evaluator.as_mut().map(|evaluator| evaluator.evaluate_row(steps, row, &(first_row..row + 1), settings));
        steps.is_stopped(row, &settings.schema) || value.is_some_and(|value| value.is_finite() && value != 0.0)
    }
}
