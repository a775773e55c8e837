//! The trust region: the offsets that a plant may apply in each cluster of operating conditions.
//!
//! It is a pure function of the site's evaluator and the fleet prior, so the site and the fleet check agree on it.

mod peers;

use pessimist_nn::Matrix;

use self::peers::{
    compute_own_weight, contradicts_peers, find_fleet_direction, has_common_optimum, lacks_sensor, leads_peers,
    measure_opposition, pool_gradients,
};
use crate::fleet::{FleetPrior, PeerPrediction, SiteSummary};
use crate::statistics::{compute_quantile, compute_ramp};

/// The directions of the two sides of a range.
pub const SIGNS: [f32; 2] = [-1.0, 1.0];
/// Between these t-statistics of the gradient, the logged part of a side goes from optional to mandatory.
const TUNING_STATISTICS: [f32; 2] = [1.0, 2.5];
/// The region extends this many standard deviations of the offsets beyond the logged ones.
const EXTENSION_DEVIATIONS: f32 = 2.0;
/// Quantiles of the distances to the peers' logged actions.
const CAUTIOUS_PEER_LEVEL: f32 = 0.2;
const LEADING_PEER_LEVEL: f32 = 0.85;
/// A site that lacks a guarding sensor gets this fraction of the width that its peers support, and none of its own.
const MISSING_SENSOR_FACTOR: f32 = 0.6;
/// Returns diminish, so this fraction of the linear gain beyond the logged offsets is not expected.
pub const EXTRAPOLATION_DISCOUNT: f32 = 0.2;
/// The familiar states allow for this multiple of the predicted shift of the sensors.
const SHIFT_FACTOR: f32 = 1.5;

/// How far the region reaches.
struct Reach {
    /// Between these t-statistics of the gradient, its side goes from closed to open.
    opening_statistics: [f32; 2],
    /// The limit on the extension beyond the logged offsets, as a fraction of the action's range.
    max_extension_fraction: f32,
    /// A quantile of the distances to the peers' logged actions, and the fraction of it that the site may go.
    peer_level: f32,
    peer_step: f32,
    /// The usable fraction of a guarded sensor's distance from the end of its range.
    guard_fraction: f32,
    /// A guarded sensor may always move by this many of its standard deviations.
    guard_tolerance: f32,
}

const DEFAULT_REACH: Reach = Reach {
    opening_statistics: [0.5, 1.5],
    max_extension_fraction: 0.05,
    peer_level: 0.5,
    peer_step: 0.6,
    guard_fraction: 0.7,
    guard_tolerance: 0.02,
};

/// For dithered plants with a common optimum. Elsewhere it raised a plant's cost by 30% (journal/site-policies.md).
const COMMON_OPTIMUM_REACH: Reach = Reach {
    opening_statistics: [-0.5, 0.5],
    max_extension_fraction: 0.1,
    peer_level: 0.8,
    peer_step: 1.0,
    guard_fraction: 1.0,
    guard_tolerance: 1.0,
};

/// Matrices are `[clusters, actions]` unless stated.
pub struct TrustRegion {
    /// The lowest and the highest offset.
    pub bounds: [Matrix; 2],
    /// The magnitudes of the logged offsets on each side.
    pub support: [Matrix; 2],
    /// The gain per unit of offset, as a fraction of today's cost.
    pub gradients: Matrix,
    pub gradient_errors: Matrix,
    /// For each action, the weight of the site's own gradient against the peers'.
    pub own_weights: Vec<f32>,
    pub peers: Vec<Vec<PeerPrediction>>,
    /// `[actions, sensors]`: the peers' steady-state responses to the actions whose effect the site's log does not show.
    pub fleet_responses: Matrix,
    /// For each cluster, `[actions, sensors]`: the site's responses, or else the peers'.
    pub responses: Vec<Matrix>,
    pub has_evidence: bool,
    /// Whether the reward's response to an action is the reverse of the peers', as with a wrong meter.
    pub contradicts_fleet: bool,
    /// Whether the site is ahead of most peers in some action, and no common optimum shows where the limit is.
    pub is_at_frontier: bool,
    reach: Reach,
}

impl TrustRegion {
    pub fn new(site: &SiteSummary, prior: &FleetPrior) -> Self {
        let (action_count, sensor_count) = (site.actions.len(), site.sensors.len());
        let peers: Vec<_> = (0..action_count).map(|action| prior.predict_peers(site, action)).collect();
        let fleet_responses = Matrix::from_fn(action_count, sensor_count, |action, sensor| {
            let is_borrowed = !site.actions[action].is_usable && !peers[action].is_empty();
            let can_respond = site.sensors[sensor].is_controlled;
            if is_borrowed && can_respond {
                prior.sensors[sensor].responses[action] * prior.get_unit(site, sensor)
            } else {
                0.0
            }
        });
        let responses = site.clusters.iter().map(|cluster| {
            Matrix::from_fn(action_count, sensor_count, |action, sensor| match site.actions[action].is_usable {
                true => cluster.sensors[sensor].responses[action],
                false => fleet_responses[(action, sensor)],
            })
        });
        let is_optimum_known = prior.is_dithered && has_common_optimum(site, &peers);
        let zeros = Matrix::create_zeros(site.clusters.len(), action_count);
        let mut region = Self {
            bounds: [zeros.clone(), zeros.clone()],
            support: [zeros.clone(), zeros.clone()],
            gradients: zeros.clone(),
            gradient_errors: zeros,
            own_weights: (0..action_count).map(|action| compute_own_weight(site, action, &peers[action])).collect(),
            has_evidence: (0..action_count).any(|action| site.actions[action].is_usable || !peers[action].is_empty()),
            contradicts_fleet: (0..action_count).any(|action| contradicts_peers(site, action, &peers[action])),
            is_at_frontier: !is_optimum_known
                && (0..action_count).any(|action| leads_peers(site, action, &peers[action], 0.35)),
            reach: if is_optimum_known { COMMON_OPTIMUM_REACH } else { DEFAULT_REACH },
            peers,
            responses: responses.collect(),
            fleet_responses,
        };
        if site.is_usable && !region.contradicts_fleet && !prior.disputes_roles(site) {
            let directions: Vec<f32> = region.peers.iter().map(|peers| find_fleet_direction(site, peers)).collect();
            for cluster in (0..site.clusters.len()).filter(|&cluster| site.clusters[cluster].weight > 0.0) {
                (0..action_count)
                    .for_each(|action| region.open_side(site, prior, (cluster, action), directions[action]));
                region.guard_sensors(site, prior, cluster);
            }
        }
        region
    }

    /// Shrinks the bounds of each action towards the baseline by its factor.
    pub fn scale_bounds(&self, factors: &[f32]) -> [Matrix; 2] {
        let scale_table = |bounds: &Matrix| {
            Matrix::from_fn(bounds.get_row_count(), factors.len(), |cluster, action| {
                factors[action] * bounds[(cluster, action)]
            })
        };
        self.bounds.each_ref().map(scale_table)
    }

    /// Returns rows that bound how far offsets within the region shift each sensor, in raw units.
    pub fn list_sensor_shifts(&self) -> Matrix {
        let sensor_count = self.fleet_responses.get_column_count();
        Matrix::from_fn(2 * self.responses.len(), sensor_count, |row, sensor| {
            SHIFT_FACTOR * SIGNS[row % 2] * self.list_pushes(row / 2, sensor, SIGNS[row % 2]).iter().sum::<f32>()
        })
    }

    /// Allows offsets on the side to which the gradient points.
    fn open_side(&mut self, site: &SiteSummary, prior: &FleetPrior, (cluster, action): (usize, usize), direction: f32) {
        let (summary, local) = (&site.actions[action], &site.clusters[cluster].actions[action]);
        let (cell, peers, own_weight) = ((cluster, action), &self.peers[action], self.own_weights[action]);
        let (fleet_gradient, fleet_error) = pool_gradients(peers, cluster);
        let gradient = own_weight * local.gradient + (1.0 - own_weight) * fleet_gradient;
        let error = (own_weight * local.gradient_error).hypot((1.0 - own_weight) * fleet_error);
        let statistic = gradient.abs() / error.max(f32::MIN_POSITIVE);
        let side = usize::from(gradient > 0.0);

        let support = if summary.is_usable { local.support } else { [0.0; 2] };
        let extension =
            (EXTENSION_DEVIATIONS * local.offset_scale).min(self.reach.max_extension_fraction * summary.task_range);
        let own_width = support[side] + if summary.is_usable { extension } else { 0.0 };
        let measure_distance =
            |peer: &PeerPrediction| SIGNS[side] * (peer.baselines[cluster] - local.baseline) + peer.support[side];
        let find_distance = |level: f32| compute_quantile(peers.iter().map(measure_distance), level).max(0.0);
        // Nearly all peers have gone this far.
        let common_width = find_distance(CAUTIOUS_PEER_LEVEL);
        let fleet_width = common_width.max(self.reach.peer_step * find_distance(self.reach.peer_level));
        // A site that leads the fleet is the nearest to a limit that no log shows.
        let frontier_width =
            if peers.is_empty() { own_width } else { find_distance(LEADING_PEER_LEVEL).max(0.5 * support[side]) };
        let full_width = match lacks_sensor(site, prior, cluster, action) {
            true => MISSING_SENSOR_FACTOR * fleet_width,
            false => own_width.min(frontier_width).max(fleet_width),
        };
        let max_width = (SIGNS[side] * (summary.limits[side] - local.baseline)).max(0.0);
        let width = (full_width * compute_ramp(statistic, self.reach.opening_statistics)).min(max_width);
        let is_confirmed = peers.is_empty() || fleet_gradient * gradient > 0.0;
        let tuning = if is_confirmed {
            support[side].min(0.5 * gradient.abs() / summary.curvature) * compute_ramp(statistic, TUNING_STATISTICS)
        } else {
            0.0
        };

        // A wrong meter must not move a plant against the fleet.
        let is_opposed =
            measure_opposition(site, action, direction) > 0.5 || (!is_confirmed && direction * gradient < 0.0);
        let width = if is_opposed { 0.0 } else { width };
        self.bounds[side][cell] = SIGNS[side] * width;
        self.bounds[1 - side][cell] = SIGNS[side] * tuning.min(width);
        [self.support[0][cell], self.support[1][cell]] = support;
        (self.gradients[cell], self.gradient_errors[cell]) = (gradient, error);
    }

    /// Shrinks the region until no guarded sensor is predicted to leave the range that the site or its peers have
    /// logged. An unmetered limit, such as a pump's capacity, usually lies beyond the end of some sensor's range.
    fn guard_sensors(&mut self, site: &SiteSummary, prior: &FleetPrior, cluster: usize) {
        for (sensor, summary) in site.sensors.iter().enumerate().filter(|(_, summary)| summary.is_guarded) {
            for (side, sign) in SIGNS.into_iter().enumerate() {
                let pooled = prior.sensors.get(sensor).filter(|pooled| pooled.has_range);
                let limit =
                    (sign * summary.range[side]).max(pooled.map_or(f32::MIN, |pooled| sign * pooled.range[side]));
                let margin = limit - sign * site.clusters[cluster].sensors[sensor].range[side];
                let pushes = self.list_pushes(cluster, sensor, sign);
                let max_push = find_water_level(
                    &pushes,
                    self.reach.guard_fraction * margin.max(0.0) + self.reach.guard_tolerance * summary.scale,
                );
                for (action, &push) in pushes.iter().enumerate().filter(|(_, push)| **push > max_push.max(0.0)) {
                    let [lower, upper] = self.bounds.each_ref().map(|bounds| bounds[(cluster, action)]);
                    let width = max_push / push * lower.abs().max(upper.abs());
                    for bounds in &mut self.bounds {
                        bounds[(cluster, action)] = bounds[(cluster, action)].max(-width).min(width);
                    }
                }
            }
        }
    }

    /// Returns how far each action can move `sensor` in the direction `sign`.
    pub fn list_pushes(&self, cluster: usize, sensor: usize, sign: f32) -> Vec<f32> {
        let compute_push = |action: usize| {
            let response = sign * self.responses[cluster][(action, sensor)];
            self.bounds.iter().map(|bounds| response * bounds[(cluster, action)]).fold(0.0, f32::max)
        };
        (0..self.own_weights.len()).map(compute_push).collect()
    }
}

/// Returns the largest level such that `values`, each limited to it, sum to at most `total`.
fn find_water_level(values: &[f32], mut total: f32) -> f32 {
    let mut values = values.to_vec();
    values.sort_by(f32::total_cmp);
    for (index, value) in values.iter().enumerate() {
        let level = total / (values.len() - index) as f32;
        if *value > level {
            return level;
        }
        total -= value;
    }
    f32::INFINITY
}
