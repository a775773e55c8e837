//! The plant's constraints, how often its log violates them, and the limits of its setpoints.

use maud::{Markup, html};
use pessimist_supervisor::{RECENT_DAY_COUNT, ViolationRates};
use pessimist_task::{Constraint, Task};

use super::{Plant, find_unit};
use crate::diagnosis::{VIOLATION_REMEDY, describe_violation_rise};
use crate::format::{format_number, format_rate, format_unit};
use crate::page::{render_cells, render_optional, render_table};

pub fn list_violations(plant: &Plant) -> Vec<String> {
    let rises = plant.violation_rates.iter().filter_map(ViolationRates::find_rise);
    rises.map(|rise| format!("{}. {VIOLATION_REMEDY}", describe_violation_rise(&rise))).collect()
}

fn append_unit(value: String, unit: Option<&str>) -> String {
    unit.map_or(value.clone(), |unit| format!("{value} {}", format_unit(unit)))
}

fn format_bounds(min: f64, max: f64) -> String {
    match (min.is_finite(), max.is_finite()) {
        (true, true) => format!("{} to {}", min as f32, max as f32),
        (true, false) => format!("at least {}", min as f32),
        (false, true) => format!("at most {}", max as f32),
        (false, false) => "any value".into(),
    }
}

/// A formula has no declared unit, and its bounds mean nothing without it.
fn render_constraint_bounds(task: &Task, constraint: &Constraint, bounds: String) -> Markup {
    let expression = constraint.expression.trim();
    html! {
        @match find_unit(task, expression) {
            Some(unit) => (append_unit(bounds, Some(unit))),
            None => { code { (expression) } " must be " (bounds) }
        }
    }
}

pub fn render_limits(plant: &Plant) -> Markup {
    let Plant { task, log, .. } = plant;
    let has_trial = plant.has_trial_run();
    let constraints = task.constraints.iter().map(|constraint| {
        let logged = log.constraints.iter().find(|logged| logged.name == constraint.name);
        let rates = plant.violation_rates.iter().find(|rates| rates.constraint == constraint.name);
        let [baseline, policy, recent] = (rates
            .map(|rates| {
                [
                    if has_trial { rates.block_percent } else { rates.baseline_percent },
                    rates.policy_percent,
                    rates.recent_percent,
                ]
            })
            .unwrap_or_default())
        .map(|percent| render_optional(percent.map(format_rate)));
        let bounds = match logged {
            Some(logged) => {
                render_constraint_bounds(task, constraint, format_bounds(logged.min.into(), logged.max.into()))
            }
            None => html! { span.warning { "not checked: the plant lacks a sensor" } },
        };
        let description = html! { @if let Some(text) = &constraint.description { .note { (text) } } };
        render_cells![constraint.name, html! { (bounds) (description) }, baseline, policy, recent]
    });
    let recent_heading = format!("Violated in the last {RECENT_DAY_COUNT} days");
    let baseline_heading = if has_trial { "Violated under own controller" } else { "Violated earlier" };
    let actions =
        task.actions.iter().zip(&log.action_limits).zip(&log.is_action_absent).filter(|(_, is_absent)| !**is_absent);
    let limits = actions.flat_map(|((action, limits), _)| {
        [(&action.name, limits.range)].into_iter().chain(action.setpoint.as_ref().zip(limits.absolute)).map(
            |(name, bounds)| {
                let unit = action.unit.as_deref();
                let ramp = (bounds.max_change_per_step)
                    .map(|change| append_unit(format_number(change * 3600.0 / task.step_seconds), unit));
                render_cells![
                    name,
                    append_unit(
                        format_bounds(bounds.min, bounds.max),
                        unit.filter(|_| bounds.min.is_finite() || bounds.max.is_finite())
                    ),
                    render_optional(ramp)
                ]
            },
        )
    });
    html! {
        @if task.constraints.is_empty() { p.note { "The task declares no constraint." } } @else {
            (render_table(
                ["Constraint", "Allowed", baseline_heading, "Violated in the policy's blocks", &recent_heading],
                constraints
            ))
            p.note {
                "Violations are shares of the time. "
                @if has_trial {
                    "The own controller's time is the baseline blocks once the plant has settled, so it has the seasons "
                    "of the policy's blocks."
                } @else { "Without a trial, the log does not show which controller acted." }
            }
        }
        h3 { "Setpoint limits" }
        (render_table(["Setpoint", "Allowed", "Largest change per hour"], limits))
    }
}
