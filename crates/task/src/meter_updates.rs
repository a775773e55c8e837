//! Finds the meters in the reward, and the steps in which they are updated.

use pessimist_stats::{compute_correlation, compute_mean};

use crate::derive::Evaluator;
use crate::expression::Term;
use crate::schema::{Field, Schema, Slot};
use crate::settings::Settings;
use crate::table::Table;
use crate::{LoggedMeter, Segment};

/// The supervisor meters a loss over an hour. A longer mean would also erase the effect of a setpoint in the other terms.
const MAX_INTERVAL_SECONDS: f64 = 3600.0;
/// Each longer interval gives the supervisor an hour without an update, and those inflate its budgets.
const MAX_LONG_INTERVAL_FRACTION: f64 = 0.002;
/// The fraction of all steps that must lie between isolated updates. A burner that rests runs for several steps.
const MIN_STEPWISE_FRACTION: f64 = 0.25;
/// Updates that correlate less with the reward add less noise than averaging is worth.
const MIN_REWARD_CORRELATION: f32 = 0.5;
/// Updates that correlate more with an action are its effect, as with a dosing pump.
const MAX_ACTION_CORRELATION: f32 = 0.2;
/// A smaller meter must not delay the measurement of the other costs until its next update.
const MIN_MAIN_COST_FRACTION: f64 = 0.5;
/// The number of updates from which a meter's cost is estimated.
const COST_SAMPLE_COUNT: usize = 2000;

fn get_reward_field(schema: &Schema) -> &Field {
    &schema.fields[schema.find_field_index(Slot::Reward)]
}

/// Returns the inputs whose next value the reward reads.
pub(crate) fn list_meter_fields(schema: &Schema) -> impl Iterator<Item = &Field> {
    let terms = get_reward_field(schema).get_terms();
    let is_meter = |field: &&Field| terms.iter().any(|term| matches!(*term, Term::Next { slot } if slot == field.slot));
    schema.fields.iter().filter(|field| matches!(field.slot, Slot::Input(_))).filter(is_meter)
}

/// Returns [`crate::Log::main_meter`] for the rows of `segments`, which cover `table`.
pub(crate) fn find_main_meter(table: &Table, segments: &[Segment], settings: &Settings) -> Option<LoggedMeter> {
    let list_rows = || segments.iter().flat_map(|segment| segment.start_row..segment.end_row - 1);
    let describe_meter = |field: &Field| {
        let get_reading = |row: usize| table.get_value(row, field.slot);
        let rows: Vec<_> = list_rows().filter(|&row| get_reading(row + 1) != get_reading(row)).collect();
        // The cost of an update is the difference from the reward with an unchanged reading.
        let compute_cost = |&row: &usize| {
            let segment = &segments[segments.partition_point(|segment| segment.end_row <= row)];
            let overrides = [(field.slot, get_reading(row + 1))];
            let mut evaluator = Evaluator::new(get_reward_field(&settings.schema), &overrides)?;
            let reward = evaluator.evaluate_row(table, row, &segment.get_rows(), settings);
            reward.is_finite().then(|| reward - f64::from(table.rewards[row]))
        };
        let costs = rows.iter().step_by(rows.len().div_ceil(COST_SAMPLE_COUNT) | 1).filter_map(compute_cost);
        let mut increases = vec![0.0; table.count_rows()];
        rows.iter().for_each(|&row| increases[row + 1] = (get_reading(row + 1) - get_reading(row)) as f32);
        (compute_mean(costs).abs() * rows.len() as f64, LoggedMeter { name: field.name.clone(), increases })
    };
    let meters = list_meter_fields(&settings.schema).map(describe_meter);
    let (cost, meter) = meters.max_by(|left, right| left.0.total_cmp(&right.0))?;
    let total_reward: f64 = list_rows().map(|row| f64::from(table.rewards[row])).sum();
    (cost > MIN_MAIN_COST_FRACTION * total_reward.abs()).then_some(meter)
}

/// Returns [`crate::Log::is_meter_updated`] for the rows of `segments`, which cover `table`.
pub(crate) fn find_meter_updates(table: &Table, segments: &[Segment], settings: &Settings) -> Vec<bool> {
    let (schema, max_length) = (&settings.schema, (MAX_INTERVAL_SECONDS / settings.task.step_seconds).round() as usize);
    let inputs = list_meter_fields(schema).map(|field| field.slot);
    let list_rows = || segments.iter().flat_map(|segment| segment.start_row..segment.end_row - 1);
    let describe_meter = |slot: Slot| {
        let mut is_updated = vec![false; table.count_rows()];
        for row in list_rows() {
            is_updated[row + 1] = table.get_value(row + 1, slot) > table.get_value(row, slot);
        }
        let pairs = list_interval_pairs(&is_updated, segments);
        let stepwise_count: usize = pairs.iter().filter(|pair| !pair.contains(&1)).map(|pair| pair[1]).sum();
        let long_count = pairs.iter().filter(|pair| pair[1] > max_length).count();
        if (stepwise_count as f64) < MIN_STEPWISE_FRACTION * list_rows().count() as f64
            || long_count as f64 > MAX_LONG_INTERVAL_FRACTION * pairs.len() as f64
        {
            return None;
        }
        let updates: Vec<_> = list_rows().map(|row| f32::from(is_updated[row + 1])).collect();
        // Correlates changes, since a coarse meter is updated more often in a season with higher setpoints.
        let correlate_changes = |get_value: &dyn Fn(usize) -> f32| {
            let [left, right] = [&updates, &list_rows().map(get_value).collect()]
                .map(|values: &Vec<f32>| values.windows(2).map(|pair| pair[1] - pair[0]).collect::<Vec<_>>());
            compute_correlation(&left, &right).abs()
        };
        let is_action_effect = (0..table.action_count)
            .any(|action| correlate_changes(&|row| table.get_action(row)[action]) > MAX_ACTION_CORRELATION);
        let correlation = correlate_changes(&|row| table.rewards[row]);
        (correlation > MIN_REWARD_CORRELATION && !is_action_effect).then_some((correlation, is_updated))
    };
    let meter = inputs.filter_map(describe_meter).max_by(|left, right| left.0.total_cmp(&right.0));
    meter.map(|(_, is_updated)| is_updated).unwrap_or_default()
}

/// Returns the steps between each two updates, after those between the previous two.
fn list_interval_pairs(is_updated: &[bool], segments: &[Segment]) -> Vec<[usize; 2]> {
    let list_in_segment = |segment: &Segment| {
        let rows: Vec<_> = segment.get_rows().filter(|&row| is_updated[row]).collect();
        rows.windows(3).map(|rows| [rows[1] - rows[0], rows[2] - rows[1]]).collect::<Vec<_>>()
    };
    segments.iter().flat_map(list_in_segment).collect()
}
