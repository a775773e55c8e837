//! Each setpoint against the observation that it follows. For a heating plant, that is the heating curve.

use anyhow::{Result, ensure};
use maud::{Markup, html};
use pessimist_constraint::Side;
use pessimist_nn::Matrix;
use pessimist_site_policy::{Assessment, SitePolicy};
use pessimist_stats::{compute_correlation, compute_mean};
use pessimist_supervisor::{RECENT_DAY_COUNT, TrialConfig};
use pessimist_task::Variable;

use super::Plant;
use crate::chart::{Chart, Scale, Shape, render_chart};
use crate::format::{format_number, format_unit};

/// The most rows, evenly spaced, on which the policy is evaluated.
const MAX_ROW_COUNT: usize = 4000;
/// The largest number of recent rows that a chart shows as points.
const MAX_LOGGED_POINT_COUNT: usize = 200;
/// The number of bins, with equal row counts, whose means form a curve.
const BIN_COUNT: usize = 20;

pub fn render_curves(plant: &Plant, policy: &SitePolicy) -> Result<Markup> {
    let log = plant.log;
    let (actual, expected) =
        ((policy.get_observation_count(), policy.get_action_count()), (log.observation_count, log.action_count));
    ensure!(actual == expected, "the policy has {actual:?} observations and actions, but its task has {expected:?}");

    let rows = log.segments.iter().flat_map(|segment| segment.get_transition_rows());
    let rows: Vec<usize> = rows.step_by(compute_stride(log.count_transitions(), MAX_ROW_COUNT)).collect();
    let observations =
        Matrix::from_fn(rows.len(), log.observation_count, |index, column| log.get_observation(rows[index])[column]);
    let assessment = policy.assess_states(&observations);
    Ok(html! {
        .columns {
            @for action in (0..log.action_count).filter(|&action| !policy.is_action_fixed(action)) {
                div { (render_curve(plant, policy, &rows, &assessment, action)) }
            }
        }
        p.note {
            "The lines are means over the logged conditions, and today's is a fit of the plant's own controller. "
            "The policy's is estimated for the settled plant. Without a trial, an adopted policy stays within the "
            "logged setpoints, or within the limits that the log shows for the constraints."
            @if is_exploring(plant, policy) {
                " The trial moves toward the learner's proposal as far as the supervisor allows, and varies the "
                "setpoints. The logged points show what it did."
            }
        }
    })
}

fn is_exploring(plant: &Plant, policy: &SitePolicy) -> bool {
    policy.verdict.allows_trial() && plant.config.trial.as_ref().is_some_and(TrialConfig::has_dither)
}

/// An odd stride does not select the same times of every day.
fn compute_stride(row_count: usize, max_count: usize) -> usize {
    row_count.div_ceil(max_count) | 1
}

fn render_curve(plant: &Plant, policy: &SitePolicy, rows: &[usize], assessment: &Assessment, action: usize) -> Markup {
    let Plant { task, log, recent_rows, .. } = plant;
    // Returns absolute setpoints within the plant's limits.
    let list_setpoints = |actions: &Matrix| -> Vec<f64> {
        let convert_action = |(index, &row): (usize, &usize)| {
            let (min, max) = log.get_action_range(row, action);
            f64::from(log.get_action_base(row, action) + actions[(index, action)].max(min).min(max))
        };
        rows.iter().enumerate().map(convert_action).collect()
    };
    // A logged state with a wide margin, such as an overheated room, permits a setpoint that the limit's feedback takes
    // back as the margin shrinks.
    let settle_actions = |actions: &Matrix| {
        Matrix::from_fn(rows.len(), log.action_count, |index, column| {
            let [min, max] = Side::ALL.map(|side| {
                let (observation, baseline) = (log.get_observation(rows[index]), assessment.baseline[(index, column)]);
                let limit = policy.get_critic().find_steady_limit(column, side, observation, baseline);
                if policy.has_open_side(column) { limit } else { side.get_sign() * f32::MAX }
            });
            actions[(index, column)].min(max).max(min)
        })
    };
    let [today, proposed] = [&assessment.baseline, &assessment.shared].map(list_setpoints);
    let [bounded, lower, upper] = [&assessment.action, &assessment.lower, &assessment.upper]
        .map(|actions| list_setpoints(&settle_actions(actions)));
    let list_observations =
        |column: usize| -> Vec<f64> { rows.iter().map(|&row| log.get_observation(row)[column].into()).collect() };
    let candidates = (0..log.observation_count).map(|column| {
        let values = list_observations(column);
        let is_varying = values.iter().any(|&value| value != values[0]);
        (policy.is_disturbance(column), is_varying.then(|| compute_correlation(&values, &today)))
    });
    let column = select_axis(&candidates.collect::<Vec<_>>(), action);

    let x = list_observations(column);
    let mut indices: Vec<usize> = (0..rows.len()).collect();
    indices.sort_by(|&left, &right| x[left].total_cmp(&x[right]));
    let average_bin = |bin: &[usize]| {
        [&x, &today, &bounded, &proposed, &lower, &upper]
            .map(|values| compute_mean(bin.iter().map(|&index| values[index])))
    };
    let bins: Vec<_> = indices.chunks(rows.len().div_ceil(BIN_COUNT)).map(average_bin).collect();
    let logged = recent_rows.iter().step_by(compute_stride(recent_rows.len(), MAX_LOGGED_POINT_COUNT)).map(|&row| {
        [log.get_observation(row)[column], log.get_action_base(row, action) + log.get_action(row)[action]]
            .map(f64::from)
    });
    let logged_label = format!("Last {RECENT_DAY_COUNT} days");
    let proposal = bins.iter().filter(|_| is_exploring(plant, policy)).map(|&[x, _, _, proposed, ..]| [x, proposed]);
    let layers = vec![
        (logged_label.as_str(), "logged", Shape::Points(logged.collect())),
        (
            "Permitted by the log",
            "policy",
            Shape::Band(bins.iter().map(|&[x, .., lower, upper]| [x, lower, upper]).collect()),
        ),
        ("Today", "neutral", Shape::Line(bins.iter().map(|&[x, today, ..]| [x, today]).collect())),
        ("Policy", "policy", Shape::Line(bins.iter().map(|&[x, _, bounded, ..]| [x, bounded]).collect())),
        ("Learner's proposal", "warning", Shape::Line(proposal.collect())),
    ];
    let variable = &task.actions[action];
    let [_, today_mean, bounded_mean, proposed_mean, ..] = average_bin(&indices).map(format_number);
    html! {
        h3 { (format_label(variable)) }
        p.caption {
            "On average " (today_mean) " today"
            @if lower == today && upper == today { ". The log alone supports no change." }
            @else if policy.verdict.is_adopted() { ", and " (bounded_mean) " under the policy." }
            @else { ", and " (bounded_mean) " if the policy were adopted." }
            @if is_exploring(plant, policy) { " The learner proposes " (proposed_mean) "." }
        }
        (render_chart(
            Chart {
                x_label: &format_label(&task.observations[column]), x_scale: Scale::Real, y_label: "Setpoint", layers
            }
        ))
    }
}

/// Takes whether each observation is a disturbance, and its correlation with the setpoint, which is `None` if it is
/// constant. Prefers disturbances, and among them the task's first with at least half of the highest correlation.
///
/// The first `action` takes the task's first disturbance at any correlation, since a flat heating curve is a finding.
fn select_axis(observations: &[(bool, Option<f64>)], action: usize) -> usize {
    let has_disturbance =
        observations.iter().any(|&(is_disturbance, correlation)| is_disturbance && correlation.is_some());
    let magnitudes = observations
        .iter()
        .map(|&(is_disturbance, correlation)| correlation.filter(|_| is_disturbance == has_disturbance).map(f64::abs));
    let max_magnitude = magnitudes.clone().flatten().fold(0.0, f64::max);
    let min_magnitude = if action == 0 && has_disturbance { 0.0 } else { 0.5 * max_magnitude };
    magnitudes.into_iter().position(|magnitude| magnitude >= Some(min_magnitude)).unwrap_or(0)
}

/// An offset is labelled as its absolute setpoint.
fn format_label(variable: &Variable) -> String {
    let name = variable.setpoint.as_ref().unwrap_or(&variable.name).replace('_', " ");
    variable.unit.as_ref().map_or(name.clone(), |unit| format!("{name} ({})", format_unit(unit)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn axis_is_the_first_varying_disturbance_that_explains_the_setpoint() {
        let observations =
            [(true, None), (false, Some(1.0)), (true, Some(0.2)), (true, Some(-0.9)), (true, Some(0.95))];
        assert_eq!(select_axis(&observations, 1), 3);
        assert_eq!(select_axis(&observations[..2], 1), 1);
    }

    #[test]
    fn flat_curve_of_the_first_setpoint_keeps_the_first_varying_disturbance() {
        assert_eq!(select_axis(&[(true, None), (false, Some(1.0)), (true, Some(0.2)), (true, Some(0.9))], 0), 2);
    }
}
