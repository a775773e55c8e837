//! Reduces a site's fitted models to the per-cluster tables of its [`SiteSummary`].

use pessimist_nn::Matrix;

use super::baseline::Baseline;
use super::clusters::compute_memberships;
use super::effects::{Effects, REWARD, collect_outcomes};
use super::features::LAG_COUNT;
use super::limits::find_action_space;
use super::sample::{Sample, invert_scale};
use super::variation::Variation;
use crate::fleet::{ActionSummary, SensorSummary, Shape, SiteSummary};
use crate::region::SIGNS;
use crate::statistics::{compute_mean, compute_quantile, compute_standard_deviation, copy_column, select_rows};

/// A cluster with fewer rows is left empty, so that no uploaded mean is close to a logged row.
const MIN_CLUSTER_ROW_COUNT: usize = 16;
/// A row belongs to every cluster with at least this membership, since each of them shapes its trust region.
pub const MIN_MEMBERSHIP: f32 = 0.3;
const MAX_ROW_COUNT: usize = 60_000;
/// An offset is supported once a cluster has logged it, or a larger one, for this many horizons.
const SUPPORT_HORIZON_COUNT: f32 = 0.5;
const MIN_RESPONSE_STATISTIC: f32 = 2.0;
const LIMIT_LEVEL_COUNT: f32 = 128.0;
const RANGE_TAIL: f32 = 0.005;
const CLUSTER_TAIL: f32 = 0.01;

pub fn summarize_site(
    sample: &Sample,
    baseline: &Baseline,
    effects: &Effects,
    baseline_outcomes: &Matrix,
    variations: &[Variation],
) -> SiteSummary {
    let Sample { task, log, .. } = sample;
    let mut site = SiteSummary::create_empty(Shape::from_task(task));
    let rows = sample.spread_rows(MAX_ROW_COUNT);
    let outcomes = select_rows(&collect_outcomes(sample), &rows);
    site.sensors = (0..site.sensors.len()).map(|index| summarize_sensor(sample, &outcomes, index)).collect();
    let inverse_reward_scale = invert_scale(sample.compute_reward_scale());
    let space = find_action_space(sample);
    for (index, (summary, variable)) in site.actions.iter_mut().zip(&task.actions).enumerate() {
        // The upper limit may be a logged value, which must not be uploaded.
        let unit = (variable.max - variable.min) / LIMIT_LEVEL_COUNT;
        *summary = ActionSummary {
            limits: [space.min[index], space.min[index] + unit * ((space.max[index] - space.min[index]) / unit).ceil()],
            task_range: variable.max - variable.min,
            curvature: effects.estimate_curvature(index) * inverse_reward_scale,
            is_dithered: effects.filters[index].is_dithered(),
            is_usable: variations[index].is_usable,
        };
    }

    let states = select_rows(&sample.states, &rows);
    let memberships = compute_memberships(&effects.basis.clusters, &states);
    let functions = effects.basis.evaluate_functions(&states);
    let offsets = select_rows(&sample.smooth_rows(&baseline.offsets, sample.horizon / 64.0), &rows);
    let largest: Vec<f32> = memberships.iterate_rows().map(|row| row.iter().copied().fold(0.0, f32::max)).collect();
    let support_row_count = SUPPORT_HORIZON_COUNT * sample.horizon * rows.len() as f32 / log.count_rows() as f32;
    for (index, cluster) in site.clusters.iter_mut().enumerate() {
        let is_member = |&row: &usize| memberships[(row, index)] >= MIN_MEMBERSHIP * largest[row];
        let members: Vec<usize> = (0..rows.len()).filter(is_member).collect();
        if members.len() < MIN_CLUSTER_ROW_COUNT {
            continue;
        }
        let average_members =
            |get_value: &dyn Fn(usize) -> f32| compute_mean(members.iter().map(|&row| get_value(row)));
        cluster.weight = compute_mean(copy_column(&memberships, index));
        let mean_functions: Vec<f32> =
            (0..functions.get_column_count()).map(|column| average_members(&|row| functions[(row, column)])).collect();
        for (action, local) in cluster.actions.iter_mut().enumerate() {
            let values: Vec<f32> = members.iter().map(|&row| offsets[(row, action)]).collect();
            let level = 1.0 - (support_row_count / members.len() as f32).clamp(0.01, 0.5);
            local.support = SIGNS.map(|sign| compute_quantile(values.iter().map(|value| sign * value), level).max(0.0));
            local.offset_scale = compute_standard_deviation(&values);
            local.baseline =
                average_members(&|row| log.get_action(rows[row])[action] - baseline.offsets[(rows[row], action)]);
            let mut functions = mean_functions.clone();
            functions[0] = f32::from(!effects.filters[action].fills_store);
            let (gradient, error) = effects.estimate_effect(&functions, action, REWARD, LAG_COUNT);
            (local.gradient, local.gradient_error) = (gradient * inverse_reward_scale, error * inverse_reward_scale);
        }
        for (sensor, local) in cluster.sensors.iter_mut().enumerate() {
            for (action, response) in local.responses.iter_mut().enumerate() {
                let (effect, error) = effects.estimate_effect(&mean_functions, action, 1 + sensor, LAG_COUNT);
                *response = if effect.abs() > MIN_RESPONSE_STATISTIC * error { effect } else { 0.0 };
            }
            let values: Vec<f32> = members.iter().map(|&row| baseline_outcomes[(rows[row], 1 + sensor)]).collect();
            local.mean = match sensor < log.observation_count && !sample.controlled.contains(&sensor) {
                true => average_members(&|row| log.get_observation(rows[row])[sensor]),
                false => compute_mean(values.iter().copied()),
            };
            local.range = find_range(&values, CLUSTER_TAIL);
        }
    }
    site
}

fn summarize_sensor(sample: &Sample, outcomes: &Matrix, index: usize) -> SensorSummary {
    let values = copy_column(outcomes, 1 + index);
    let mut range = find_range(&values, RANGE_TAIL);
    if index < sample.means.len() {
        // A store, such as a tank, is meant to be filled and emptied, so its range is no margin of safety.
        let is_store = (0..sample.log.action_count).any(|action| sample.is_store(index, action));
        return SensorSummary {
            mean: sample.means[index],
            scale: sample.scales[index],
            range,
            is_controlled: sample.controlled.contains(&index),
            is_context: sample.get_context_indices().contains(&index),
            is_guarded: sample.controlled.contains(&index) && !is_store,
        };
    }
    let name = &sample.task.constraints[index - sample.means.len()].name;
    let logged = sample.log.constraints.iter().find(|logged| logged.name == *name);
    if let Some(logged) = logged {
        range = [range[0].max(logged.min), range[1].min(logged.max)];
    }
    let (mean, scale) = (compute_mean(values.iter().copied()), compute_standard_deviation(&values));
    SensorSummary {
        mean,
        scale,
        range,
        is_controlled: logged.is_some(),
        is_context: false,
        is_guarded: logged.is_some(),
    }
}

/// Returns the means of the lowest and highest `2 * tail` of `values`, which are near those quantiles but not logged.
fn find_range(values: &[f32], tail: f32) -> [f32; 2] {
    let mut values = values.to_vec();
    values.sort_unstable_by(f32::total_cmp);
    if values.len() < MIN_CLUSTER_ROW_COUNT {
        return [0.0; 2];
    }
    let count = ((2.0 * tail * values.len() as f32) as usize).max(MIN_CLUSTER_ROW_COUNT).min(values.len());
    [&values[..count], &values[values.len() - count..]].map(|part| compute_mean(part.iter().copied()))
}
