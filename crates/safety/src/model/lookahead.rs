//! Bounds each cluster's delayed offsets by the margins that the log shows in the following hours.
//!
//! An offset that is harmless at night can reach the customers at the morning peak. See journal/comfort-violations.md.

use pessimist_nn::Matrix;

use super::clusters::{CLUSTER_COUNT, compute_memberships};
use super::effects::Effects;
use super::features::LAG_COUNT;
use super::sample::Sample;
use super::summary::MIN_MEMBERSHIP;
use crate::region::{SIGNS, TrustRegion};
use crate::statistics::{compute_quantile, compute_standard_deviation, select_rows};

const MAX_ROW_COUNT: usize = 10_000;
/// The delays at which an offset is compared with the margin, as fractions of the horizon.
const DELAY_FRACTIONS: [f32; 4] = [0.1, 0.2, 0.3, 0.4];
/// The fraction of a later margin that the delayed offsets may use.
const MARGIN_FRACTION: f32 = 0.5;
/// The fraction of a cluster's rows in which they may use more.
const EXCESS_FRACTION: f32 = 0.02;
/// Offsets beyond the logged ones shrink where the margin is below this multiple of its `change_scale`.
const CLEAR_MARGIN_DEVIATIONS: f32 = 2.0;

pub struct Lookahead {
    /// For each cluster, the indices of its sampled rows.
    members: Vec<Vec<usize>>,
    /// For each delay and sampled row, the cluster of the later row.
    later_clusters: [Vec<usize>; DELAY_FRACTIONS.len()],
    margins: Vec<LaterMargins>,
}

/// The baseline's distances from one bound of a constraint.
struct LaterMargins {
    sensor: usize,
    /// The direction of the bound.
    sign: f32,
    delayed_actions: Vec<usize>,
    /// The standard deviation of the change between the shortest and the longest delay.
    change_scale: f32,
    /// For each delay and sampled row.
    values: [Vec<f32>; DELAY_FRACTIONS.len()],
}

impl Lookahead {
    /// `outcomes` are those of [`Effects::estimate_baseline_outcomes`].
    pub fn new(sample: &Sample, outcomes: &Matrix, effects: &Effects) -> Self {
        let Sample { task, log, .. } = sample;
        let rows = sample.spread_rows(MAX_ROW_COUNT);
        let assign_rows =
            |rows: &[usize]| compute_memberships(&effects.basis.clusters, &select_rows(&sample.states, rows));
        let mut members = vec![Vec::new(); CLUSTER_COUNT];
        for (index, memberships) in assign_rows(&rows).iterate_rows().enumerate() {
            let threshold = MIN_MEMBERSHIP * memberships[find_nearest_cluster(memberships)];
            for cluster in (0..CLUSTER_COUNT).filter(|&cluster| memberships[cluster] >= threshold) {
                members[cluster].push(index);
            }
        }
        let later_rows = DELAY_FRACTIONS.map(|fraction| -> Vec<usize> {
            let delay = (fraction * sample.horizon) as usize;
            rows.iter().map(|&row| (row + delay).min(log.find_segment(row).end_row - 1)).collect()
        });
        let mut margins = Vec::new();
        for (sensor, declared) in (log.observation_count..).zip(&task.constraints) {
            let Some(logged) = log.constraints.iter().find(|logged| logged.name == declared.name) else { continue };
            // An action without usable variation has no estimated effect, and counts as delayed.
            let is_delayed = |&action: &usize| {
                let [immediate, steady] =
                    [1, LAG_COUNT].map(|lag_count| effects.estimate_effect(&[1.0], action, 1 + sensor, lag_count).0);
                // The lags approximate a transport delay with an `immediate` effect of the opposite sign.
                2.0 * immediate * steady <= steady * steady
            };
            let bounds = SIGNS.into_iter().zip([logged.min, logged.max]);
            for (sign, bound) in bounds.filter(|(_, bound)| bound.is_finite()) {
                let compute_margin = |&row: &usize| (sign * (bound - outcomes[(row, 1 + sensor)])).max(0.0);
                let values: [Vec<f32>; _] = later_rows.each_ref().map(|rows| rows.iter().map(compute_margin).collect());
                let delayed_actions = (0..log.action_count).filter(is_delayed).collect();
                let [first, .., last] = &values;
                let changes: Vec<f32> = first.iter().zip(last).map(|(first, last)| last - first).collect();
                let change_scale = compute_standard_deviation(&changes);
                margins.push(LaterMargins { sensor, sign, delayed_actions, change_scale, values });
            }
        }
        let later_clusters =
            later_rows.map(|rows| assign_rows(&rows).iterate_rows().map(find_nearest_cluster).collect());
        Self { members, later_clusters, margins }
    }

    pub fn shrink_region(&self, region: &mut TrustRegion) {
        for margins in &self.margins {
            for (cluster, members) in self.members.iter().enumerate().filter(|(_, members)| !members.is_empty()) {
                margins.limit_extrapolation(region, cluster, members);
                // `[later clusters, delayed actions]`
                let pushes = Matrix::from_fn(CLUSTER_COUNT, margins.delayed_actions.len(), |later_cluster, column| {
                    let action = margins.delayed_actions[column];
                    let response = margins.sign * region.responses[later_cluster][(action, margins.sensor)];
                    region.bounds.iter().map(|bounds| response * bounds[(cluster, action)]).fold(0.0, f32::max)
                });
                for (column, &action) in margins.delayed_actions.iter().enumerate() {
                    let compute_factor = |&index: &usize| {
                        let factors = self.later_clusters.iter().zip(&margins.values).map(|(clusters, values)| {
                            let pushes = pushes.get_row(clusters[index]);
                            let factor = MARGIN_FRACTION * values[index] / pushes.iter().sum::<f32>();
                            if pushes[column] > 0.0 { factor } else { 1.0 }
                        });
                        factors.fold(1.0, f32::min)
                    };
                    let factor = compute_quantile(members.iter().map(compute_factor), EXCESS_FRACTION);
                    region.bounds.iter_mut().for_each(|bounds| bounds[(cluster, action)] *= factor);
                }
            }
        }
    }
}

impl LaterMargins {
    /// A response that is not significant counts as 0, so offsets beyond the logged ones also need a clear margin.
    fn limit_extrapolation(&self, region: &mut TrustRegion, cluster: usize, members: &[usize]) {
        let find_minimum = |&index: &usize| self.values.iter().map(|values| values[index]).fold(f32::MAX, f32::min);
        let margin = compute_quantile(members.iter().map(find_minimum), EXCESS_FRACTION);
        let factor = (margin / (CLEAR_MARGIN_DEVIATIONS * self.change_scale)).min(1.0).powi(2);
        for cell in self.delayed_actions.iter().map(|&action| (cluster, action)) {
            for bounds in &mut region.bounds {
                let supported = bounds[cell].max(-region.support[0][cell]).min(region.support[1][cell]);
                bounds[cell] = supported + factor * (bounds[cell] - supported);
            }
        }
    }
}

fn find_nearest_cluster(memberships: &[f32]) -> usize {
    (0..CLUSTER_COUNT)
        .max_by(|&left, &right| memberships[left].total_cmp(&memberships[right]))
        .expect("CLUSTER_COUNT > 0")
}
