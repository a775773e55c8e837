//! What a log shows in each cluster of operating conditions.

use pessimist_nn::Matrix;

use super::effects::{Effects, REWARD};
use super::features::LAG_COUNT;
use super::sample::Sample;
use crate::affine::{AffineMap, CLUSTER_COUNT};
use crate::jackknife::Jackknife;
use crate::statistics::{compute_mean, compute_quantile, compute_standard_deviation, copy_column, select_rows};

/// The directions of the two sides of a range.
pub const SIGNS: [f32; 2] = [-1.0, 1.0];
/// The number of rows that a cluster needs, so that no uploaded mean is close to a logged row.
const MIN_ROW_COUNT: usize = 16;
/// The membership from which a row belongs to a cluster, as a fraction of its largest one. Each such cluster shapes the
/// row's trust region.
const MIN_MEMBERSHIP: f32 = 0.3;
/// The most rows from which the conditions are summarized.
const MAX_ROW_COUNT: usize = 40_000;
/// The time, in horizons, for which a cluster must have logged an offset or a larger one to support it.
const SUPPORT_HORIZON_COUNT: f32 = 0.5;
/// The fraction of rows that may lie beyond a range.
const TAIL: f32 = 0.01;
/// The time for which an offset affects a constraint, in horizons.
/// See journal/decisions/supervisor/comfort-violations.md.
const LOOKAHEAD: f32 = 0.4;
/// The time, in horizons, over which offsets are averaged. A brief dither does not show that its level can be held.
const HOLD_DURATION: f32 = 0.25;
/// The t-statistic below which a sensor's response counts as 0.
const MIN_RESPONSE_STATISTIC: f32 = 2.0;
/// The change that every sensor may make, in its standard deviations, so that a negligible response blocks no offset.
const MIN_MARGIN: f32 = 0.03;
/// The least `Margin::constraint_distance`, in standard deviations.
const MIN_DISTANCE: f32 = 0.3;

pub struct Condition {
    pub cluster: usize,
    /// The cluster's fraction of the rows.
    pub weight: f32,
    /// The mean observations under the baseline.
    pub state: Vec<f32>,
    pub actions: Vec<ActionEvidence>,
    pub margins: Vec<Margin>,
}

pub struct ActionEvidence {
    pub baseline: f32,
    /// The magnitudes of the lowest and the highest offset that were logged for long enough.
    pub support: [f32; 2],
    /// The standard deviation of the own controller's offsets.
    pub own_scale: f32,
    /// The steady-state change of the reward per unit of offset.
    pub gradient: Jackknife,
    /// The steady-state change of each observation and constraint per unit of offset.
    pub responses: Vec<f32>,
    /// The reward lost per squared unit of offset.
    pub curvature: f32,
}

/// A sensor's distance under the baseline from a bound.
pub struct Margin {
    pub sensor: usize,
    /// The direction of the bound.
    pub sign: f32,
    /// From the end of the sensor's logged range, or from a constraint's bound if that is nearer.
    pub distance: f32,
    /// From a constraint's bound at the median row; infinite for an observation.
    pub constraint_distance: f32,
}

/// `outcomes` are those under the baseline.
pub fn summarize_conditions(
    sample: &Sample,
    clusters: &AffineMap,
    effects: &Effects,
    [functions, offsets, logged_outcomes, outcomes]: [&Matrix; 4],
) -> Vec<Condition> {
    let log = &sample.log;
    let mut rows = sample.spread_rows(MAX_ROW_COUNT);
    // A policy's rows count only if a supervisor saw all constraints, since they would widen the region every run.
    let is_evidence =
        |row: usize| sample.is_own_row[row] || !(sample.has_unmeasured_constraint() || sample.is_standalone_row[row]);
    rows.retain(|&row| is_evidence(row));
    rows.sort_unstable();
    let memberships = clusters.compute_memberships(&select_rows(&sample.states, &rows));
    let largest: Vec<f32> = memberships.iterate_rows().map(|row| row.iter().copied().fold(0.0, f32::max)).collect();
    let held_offsets = Matrix::from_fn(log.count_rows(), log.action_count, |row, action| {
        f32::from(is_evidence(row)) * offsets[(row, action)]
    });
    let held_offsets = sample.smooth_rows(&held_offsets, HOLD_DURATION * sample.horizon);
    let support_row_count =
        SUPPORT_HORIZON_COUNT * sample.horizon * (MAX_ROW_COUNT as f32 / log.count_rows() as f32).min(1.0);
    let bounds = list_sensor_bounds(sample, logged_outcomes, outcomes, &rows);

    let summarize_cluster = |cluster: usize| {
        let is_member = |&index: &usize| memberships[(index, cluster)] >= MIN_MEMBERSHIP * largest[index];
        let members = Some((0..rows.len()).filter(is_member).collect::<Vec<_>>());
        let members = members.filter(|members| members.len() >= MIN_ROW_COUNT)?;
        let iterate_rows = || members.iter().map(|&index| rows[index]);
        let functions: Vec<f32> = (0..functions.get_column_count())
            .map(|column| compute_mean(iterate_rows().map(|row| functions[(row, column)])))
            .collect();
        let summarize_action = |action: usize| {
            let filter = &effects.filters[action];
            let get_offset = |row: usize| f32::from(filter.is_usable()) * held_offsets[(row, action)];
            let level = 1.0 - (support_row_count / members.len() as f32).clamp(TAIL, 0.5);
            let own_offsets: Vec<f32> = iterate_rows().filter(|&row| sample.is_own_row[row]).map(get_offset).collect();
            // Only the timing of an integrator's action has a lasting effect on the reward.
            let reward_functions = [&[f32::from(!filter.has_integrator)], &functions[1..]].concat();
            ActionEvidence {
                baseline: compute_mean(iterate_rows().map(|row| log.get_action(row)[action] - offsets[(row, action)])),
                support: SIGNS
                    .map(|sign| compute_quantile(iterate_rows().map(|row| sign * get_offset(row)), level).max(0.0)),
                own_scale: compute_standard_deviation(&own_offsets),
                gradient: effects.estimate_effect(&reward_functions, action, REWARD, LAG_COUNT),
                curvature: effects.estimate_curvature(action),
                responses: (1..outcomes.get_column_count())
                    .map(|outcome| effects.estimate_effect(&functions, action, outcome, LAG_COUNT))
                    .map(|effect| f32::from(effect.compute_statistic().abs() > MIN_RESPONSE_STATISTIC) * effect.value)
                    .collect(),
            }
        };
        let average_observation = |index: usize| match sample.controlled.contains(&index) {
            true => compute_mean(iterate_rows().map(|row| outcomes[(row, 1 + index)])),
            false => compute_mean(iterate_rows().map(|row| log.get_observation(row)[index])),
        };
        let measure_margin = |bound: &SensorBound| {
            let find_peak = |level| compute_quantile(members.iter().map(|&index| bound.peaks[index]), level);
            let peak = find_peak(1.0 - TAIL);
            Margin {
                sensor: bound.sensor,
                sign: bound.sign,
                distance: (bound.logged.max(peak).min(bound.declared) - peak).max(MIN_MARGIN * bound.scale),
                constraint_distance: (bound.declared - find_peak(0.5)).max(MIN_DISTANCE * bound.scale),
            }
        };
        Some(Condition {
            cluster,
            weight: compute_mean(copy_column(&memberships, cluster)),
            state: (0..log.observation_count).map(average_observation).collect(),
            actions: (0..log.action_count).map(summarize_action).collect(),
            margins: bounds.iter().map(measure_margin).collect(),
        })
    };
    (0..CLUSTER_COUNT).filter_map(summarize_cluster).collect()
}

/// One side of a sensor's range. Values are multiplied by `sign`.
struct SensorBound {
    sensor: usize,
    sign: f32,
    logged: f32,
    declared: f32,
    /// The logged standard deviation.
    scale: f32,
    /// For each sampled row, the largest value under the baseline while an offset in that row affects the sensor.
    peaks: Vec<f32>,
}

/// An unmetered limit, such as a pump's capacity, usually lies beyond the end of some sensor's logged range.
fn list_sensor_bounds(
    sample: &Sample,
    logged_outcomes: &Matrix,
    baseline_outcomes: &Matrix,
    rows: &[usize],
) -> Vec<SensorBound> {
    let Sample { task, log, .. } = sample;
    // An integrator, such as a tank, is meant to be filled and emptied, so its range is no margin of safety.
    let is_guarded = |&&index: &&usize| !sample.is_integrator(index);
    let observations = sample.controlled.iter().filter(is_guarded).map(|&index| (index, [f32::INFINITY; 2]));
    let constraints = (log.observation_count..).zip(&task.constraints).filter_map(|(sensor, declared)| {
        let logged = log.constraints.iter().find(|logged| logged.name == declared.name)?;
        Some((sensor, [-logged.min, logged.max]))
    });
    let segment_ends: Vec<usize> = rows.iter().map(|&row| log.find_segment(row).end_row).collect();
    let (block_step_count, mut bounds) = (sample.count_block_steps(), Vec::new());
    for (sensor, declared_bounds) in observations.chain(constraints) {
        for (sign, declared) in SIGNS.into_iter().zip(declared_bounds) {
            let step_count = 1 + usize::from(declared.is_finite()) * (LOOKAHEAD * sample.horizon) as usize;
            let find_peak = |(&row, &segment_end): (&usize, &usize)| {
                let end_row = segment_end.min(row + step_count);
                let later_rows = (0..).map(|block| row + block * block_step_count).take_while(|&row| row < end_row);
                later_rows.map(|row| sign * baseline_outcomes[(row, 1 + sensor)]).fold(f32::MIN, f32::max)
            };
            let values: Vec<f32> = rows.iter().map(|&row| sign * logged_outcomes[(row, 1 + sensor)]).collect();
            let scale = compute_standard_deviation(&values);
            let logged = compute_quantile(values, 1.0 - 0.5 * TAIL);
            bounds.push(SensorBound {
                sensor,
                sign,
                logged,
                declared,
                scale,
                peaks: rows.iter().zip(&segment_ends).map(find_peak).collect(),
            });
        }
    }
    bounds
}
