//! Each setpoint against the observation that it follows. For a heating plant, that is the heating curve.

use anyhow::{Context, Result, ensure};
use maud::{Markup, html};
use pessimist_nn::Matrix;
use pessimist_safety::{Assessment, SitePolicy};
use pessimist_site::POLICY_FILE;
use pessimist_task::Variable;

use super::{Plant, RECENT_DAY_COUNT};
use crate::chart::{Chart, Scale, Shape, render_chart};
use crate::format::format_number;

const MAX_ROW_COUNT: usize = 4000;
const MAX_LOGGED_POINT_COUNT: usize = 200;
const BIN_COUNT: usize = 20;

pub fn render_curves(plant: &Plant) -> Result<Markup> {
    let (log, path) = (plant.log, plant.config.get_released_directory().join(POLICY_FILE));
    let read_policy = || anyhow::Ok(SitePolicy::from_onnx(&std::fs::read(&path)?)?);
    let policy = read_policy().with_context(|| format!("cannot read the site policy in {}", path.display()))?;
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
                div { (render_curve(plant, &policy, &rows, &assessment, action)) }
            }
        }
        p.note {
            "The lines are means over the logged conditions, and today's is a fit of the plant's own controller. The "
            "policy stays in the trust region: the range that the evidence of this and similar plants supports."
            @if plant.config.trial.is_some() { " The trial adds its own changes, which the logged points include." }
        }
    })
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
    let [today, proposed, lower, upper] =
        [&assessment.baseline, &assessment.action, &assessment.lower, &assessment.upper].map(list_setpoints);
    let list_observations =
        |column: usize| -> Vec<f64> { rows.iter().map(|&row| log.get_observation(row)[column].into()).collect() };
    let candidates = (0..log.observation_count)
        .map(|column| (policy.is_disturbance(column), compute_correlation(&list_observations(column), &today)));
    let column = select_axis(&candidates.collect::<Vec<_>>());

    let x = list_observations(column);
    let mut indices: Vec<usize> = (0..rows.len()).collect();
    indices.sort_by(|&left, &right| x[left].total_cmp(&x[right]));
    let average_bin = |bin: &[usize]| {
        [&x, &today, &proposed, &lower, &upper].map(|values| compute_mean(bin.iter().map(|&index| values[index])))
    };
    let bins: Vec<_> = indices.chunks(rows.len().div_ceil(BIN_COUNT)).map(average_bin).collect();
    let logged = recent_rows.iter().step_by(compute_stride(recent_rows.len(), MAX_LOGGED_POINT_COUNT)).map(|&row| {
        [log.get_observation(row)[column], log.get_action_base(row, action) + log.get_action(row)[action]]
            .map(f64::from)
    });
    let logged_label = format!("Last {RECENT_DAY_COUNT} days");
    let layers = vec![
        (logged_label.as_str(), "logged", Shape::Points(logged.collect())),
        ("Trust region", "policy", Shape::Band(bins.iter().map(|&[x, .., lower, upper]| [x, lower, upper]).collect())),
        ("Today", "neutral", Shape::Line(bins.iter().map(|&[x, today, ..]| [x, today]).collect())),
        ("Policy", "policy", Shape::Line(bins.iter().map(|&[x, _, proposed, ..]| [x, proposed]).collect())),
    ];
    let variable = &task.actions[action];
    let [_, today_mean, proposed_mean, ..] = average_bin(&indices).map(format_number);
    html! {
        h3 { (format_label(variable)) }
        p.caption {
            "On average " (today_mean) " today"
            @if lower == today && upper == today { ". No evidence supports a change yet." }
            @else { ", and " (proposed_mean) " under the policy." }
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
fn select_axis(observations: &[(bool, Option<f64>)]) -> usize {
    let has_disturbance =
        observations.iter().any(|&(is_disturbance, correlation)| is_disturbance && correlation.is_some());
    let magnitudes = observations
        .iter()
        .map(|&(is_disturbance, correlation)| correlation.filter(|_| is_disturbance == has_disturbance).map(f64::abs));
    let max_magnitude = magnitudes.clone().flatten().fold(0.0, f64::max);
    magnitudes.into_iter().position(|magnitude| magnitude >= Some(0.5 * max_magnitude)).unwrap_or(0)
}

fn compute_mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len();
    values.sum::<f64>() / count as f64
}

/// Returns `None` if `x` is constant, and 0 if `y` is.
fn compute_correlation(x: &[f64], y: &[f64]) -> Option<f64> {
    let compute_covariance = |left: &[f64], right: &[f64]| {
        let [left_mean, right_mean] = [left, right].map(|values| compute_mean(values.iter().copied()));
        compute_mean(left.iter().zip(right).map(|(left, right)| (left - left_mean) * (right - right_mean)))
    };
    let scale = (compute_covariance(x, x) * compute_covariance(y, y)).sqrt();
    x.iter().any(|&value| value != x[0]).then(|| if scale > 0.0 { compute_covariance(x, y) / scale } else { 0.0 })
}

/// An offset is labelled as its absolute setpoint.
fn format_label(variable: &Variable) -> String {
    let name = variable.setpoint.as_ref().unwrap_or(&variable.name).replace('_', " ");
    variable.unit.as_ref().map_or(name.clone(), |unit| format!("{name} ({})", unit.replace("degC", "°C")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn axis_is_the_first_varying_disturbance_that_explains_the_setpoint() {
        let observations =
            [(true, None), (false, Some(1.0)), (true, Some(0.2)), (true, Some(-0.9)), (true, Some(0.95))];
        assert_eq!(select_axis(&observations), 3);
        assert_eq!(select_axis(&observations[..2]), 1);
        assert_eq!(compute_correlation(&[1.0, 3.0], &[5.0, 1.0]), Some(-1.0));
        assert_eq!(compute_correlation(&[1.0, 1.0], &[5.0, 1.0]), None);
    }
}
