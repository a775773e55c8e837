//! The plant's constraints, how often its log violates them, and the limits of its setpoints.

use maud::{Markup, html};
use pessimist_task::LoggedConstraint;

use super::{Plant, RECENT_DAY_COUNT};
use crate::format::format_number;
use crate::page::{render_cells, render_optional, render_table};

/// Recent violations are a problem from this many percentage points above the earlier ones.
const MIN_INCREASE_PERCENT: f64 = 1.0;

/// Returns the percentage of known values that violate `constraint`, before the recent rows and in them.
fn measure_violations(plant: &Plant, constraint: &LoggedConstraint) -> [Option<f64>; 2] {
    let mut counts = [(0, 0); 2];
    let rows = plant.log.segments.iter().flat_map(|segment| segment.get_transition_rows());
    for row in rows.filter(|&row| !constraint.values[row].is_nan()) {
        let (row_count, violation_count) = &mut counts[usize::from(plant.recent_rows.binary_search(&row).is_ok())];
        *row_count += 1;
        *violation_count += u32::from(constraint.get_violation(row) > 0.0);
    }
    counts.map(|(row_count, violation_count)| {
        (row_count > 0).then(|| 100.0 * f64::from(violation_count) / f64::from(row_count))
    })
}

pub fn list_violations(plant: &Plant) -> Vec<String> {
    let describe_violation = |constraint: &LoggedConstraint| {
        let [earlier, recent] = measure_violations(plant, constraint);
        let percent = recent.filter(|&percent| percent >= earlier.unwrap_or(0.0) + MIN_INCREASE_PERCENT)?;
        Some(format!(
            "the constraint `{}` was violated in {percent:.1}% of the log's last {RECENT_DAY_COUNT} days",
            constraint.name
        ))
    };
    plant.log.constraints.iter().filter_map(describe_violation).collect()
}

fn format_bounds(min: f64, max: f64) -> String {
    match (min.is_finite(), max.is_finite()) {
        (true, true) => format!("{} to {}", min as f32, max as f32),
        (true, false) => format!("at least {}", min as f32),
        (false, true) => format!("at most {}", max as f32),
        (false, false) => "any value".into(),
    }
}

pub fn render_limits(plant: &Plant) -> Markup {
    let Plant { task, log, .. } = plant;
    let constraints = task.constraints.iter().map(|constraint| {
        let logged = log.constraints.iter().find(|logged| logged.name == constraint.name);
        let [earlier, recent] = (logged.map(|logged| measure_violations(plant, logged)).unwrap_or_default())
            .map(|percent| render_optional(percent.map(|percent| format!("{}% of the time", format_number(percent)))));
        let bounds = html! {
            @if let Some(logged) = logged { (format_bounds(logged.min.into(), logged.max.into())) }
            @else { span.warning { "not checked: the plant lacks a sensor" } }
        };
        render_cells![constraint.name, bounds, recent, earlier]
    });
    let actions =
        task.actions.iter().zip(&log.action_limits).zip(&log.is_action_absent).filter(|(_, is_absent)| !**is_absent);
    let limits = actions.flat_map(|((action, limits), _)| {
        [(&action.name, limits.range)].into_iter().chain(action.setpoint.as_ref().zip(limits.absolute)).map(
            |(name, bounds)| {
                let ramp = bounds.max_change_per_step.map(|change| format_number(change * 3600.0 / task.step_seconds));
                render_cells![
                    name,
                    format_bounds(bounds.min, bounds.max),
                    render_optional(ramp),
                    render_optional(action.unit.as_ref())
                ]
            },
        )
    });
    html! {
        @if task.constraints.is_empty() { p.note { "The task declares no constraint." } } @else {
            (render_table(
                ["Constraint", "Allowed", &format!("Violated in the last {RECENT_DAY_COUNT} days"), "Violated before"],
                constraints
            ))
        }
        h3 { "Setpoint limits" }
        (render_table(["Setpoint", "Allowed", "Largest change per hour", "Unit"], limits))
    }
}
