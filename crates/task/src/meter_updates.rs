//! Finds a meter in the reward that is not updated in every step.

use crate::Segment;
use crate::expression::Term;
use crate::schema::Slot;
use crate::settings::Settings;
use crate::statistics::compute_correlation;
use crate::table::Table;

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

/// Returns [`crate::Log::is_meter_updated`] for the rows of `segments`, which cover `table`.
pub(crate) fn find_meter_updates(table: &Table, segments: &[Segment], settings: &Settings) -> Vec<bool> {
    let (schema, max_length) = (&settings.schema, (MAX_INTERVAL_SECONDS / settings.task.step_seconds).round() as usize);
    let reward = &schema.fields[schema.find_field_index(Slot::Reward)];
    let inputs = reward.expression.iter().flat_map(|expression| &expression.terms).filter_map(|term| match term {
        Term::Next { slot: slot @ Slot::Input(_) } => Some(*slot),
        _ => None,
    });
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
