//! The trust region: the offsets that a plant may apply in each cluster of operating conditions.
//!
//! It is a pure function of the site's evaluator and the fleet prior, so the site and the fleet check agree on it.

use pessimist_nn::Matrix;

use crate::fleet::{FleetPrior, PeerPrediction, SiteSummary};
use crate::statistics::{compute_quantile, compute_robust_moments};

/// The directions of the two sides of a range.
pub const SIGNS: [f32; 2] = [-1.0, 1.0];
/// A side opens from this t-statistic of the gradient, and is fully open at 1 more.
const OPENING_STATISTIC: f32 = 0.5;
/// Between these t-statistics, the logged part of a side goes from optional to mandatory.
const TUNING_STATISTICS: [f32; 2] = [2.0, 4.0];
/// The region extends this many standard deviations of the offsets beyond the logged ones.
const EXTENSION_DEVIATIONS: f32 = 2.0;
/// The extension's upper limit, as a fraction of the action's range.
const MAX_EXTENSION_FRACTION: f32 = 0.05;
/// An action is within the fleet's experience if all but this fraction of the peers have gone as far.
const CAUTIOUS_PEER_FRACTION: f32 = 0.2;
/// A site may also go this fraction of the way to the median peer. The rest allows for differences in design.
const MEDIAN_PEER_STEP: f32 = 0.6;
/// The factor on an action's width at a site that lacks a sensor which responds to it at the peers.
const MISSING_SENSOR_FACTOR: f32 = 0.5;
/// The region uses this fraction of a guarded sensor's distance from the end of its range.
const GUARD_FRACTION: f32 = 0.7;
/// A guarded sensor may leave its range by this many of its standard deviations, which absorbs estimation noise.
const GUARD_TOLERANCE: f32 = 0.02;
/// Returns diminish, so this fraction of the linear gain beyond the logged offsets is not expected.
pub const EXTRAPOLATION_DISCOUNT: f32 = 0.2;
/// The familiar states allow for this multiple of the predicted shift of the sensors.
const SHIFT_FACTOR: f32 = 1.5;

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
        let zeros = Matrix::create_zeros(site.clusters.len(), action_count);
        let mut region = Self {
            bounds: [zeros.clone(), zeros.clone()],
            support: [zeros.clone(), zeros.clone()],
            gradients: zeros.clone(),
            gradient_errors: zeros,
            own_weights: (0..action_count).map(|action| compute_own_weight(site, action, &peers[action])).collect(),
            has_evidence: (0..action_count).any(|action| site.actions[action].is_usable || !peers[action].is_empty()),
            contradicts_fleet: (0..action_count).any(|action| contradicts_peers(site, action, &peers[action])),
            peers,
            responses: responses.collect(),
            fleet_responses,
        };
        if site.is_usable && !region.contradicts_fleet && !prior.disputes_roles(site) {
            for cluster in (0..site.clusters.len()).filter(|&cluster| site.clusters[cluster].weight > 0.0) {
                (0..action_count).for_each(|action| region.open_side(site, prior, cluster, action));
                region.guard_sensors(site, prior, cluster);
            }
        }
        region
    }

    /// Keeps `action` at the baseline.
    pub fn freeze_action(&mut self, action: usize) {
        self.bounds.iter_mut().flat_map(Matrix::iterate_rows_mut).for_each(|row| row[action] = 0.0);
    }

    /// Returns rows that bound how far offsets within the region shift each sensor, in raw units.
    pub fn list_sensor_shifts(&self) -> Matrix {
        let sensor_count = self.fleet_responses.get_column_count();
        Matrix::from_fn(2 * self.responses.len(), sensor_count, |row, sensor| {
            SHIFT_FACTOR * SIGNS[row % 2] * self.list_pushes(row / 2, sensor, SIGNS[row % 2]).iter().sum::<f32>()
        })
    }

    /// Allows offsets on the side to which the gradient points.
    fn open_side(&mut self, site: &SiteSummary, prior: &FleetPrior, cluster: usize, action: usize) {
        let (summary, local) = (&site.actions[action], &site.clusters[cluster].actions[action]);
        let (cell, peers, own_weight) = ((cluster, action), &self.peers[action], self.own_weights[action]);
        let (fleet_gradient, fleet_error) = pool_gradients(peers, cluster);
        let gradient = own_weight * local.gradient + (1.0 - own_weight) * fleet_gradient;
        let error = (own_weight * local.gradient_error).hypot((1.0 - own_weight) * fleet_error);
        let statistic = gradient.abs() / error.max(f32::MIN_POSITIVE);
        let side = usize::from(gradient > 0.0);

        let support = if summary.is_usable { local.support } else { [0.0; 2] };
        let extension = (EXTENSION_DEVIATIONS * local.offset_scale).min(MAX_EXTENSION_FRACTION * summary.task_range);
        let own_width = support[side] + if summary.is_usable { extension } else { 0.0 };
        let measure_distance =
            |peer: &PeerPrediction| SIGNS[side] * (peer.baselines[cluster] - local.baseline) + peer.support[side];
        let [cautious, median] =
            [CAUTIOUS_PEER_FRACTION, 0.5].map(|level| compute_quantile(peers.iter().map(measure_distance), level));
        let fleet_width = cautious.max(MEDIAN_PEER_STEP * median);
        let factor = if lacks_sensor(site, prior, cluster, action) { MISSING_SENSOR_FACTOR } else { 1.0 };
        let max_width = (SIGNS[side] * (summary.limits[side] - local.baseline)).max(0.0);
        let width = (own_width.max(fleet_width)
            * compute_ramp(statistic, [OPENING_STATISTIC, OPENING_STATISTIC + 1.0])
            * factor)
            .min(max_width);
        let is_confirmed = peers.is_empty() || fleet_gradient * gradient > 0.0;
        let tuning = if is_confirmed {
            support[side].min(0.5 * gradient.abs() / summary.curvature) * compute_ramp(statistic, TUNING_STATISTICS)
        } else {
            0.0
        };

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
                let max_push =
                    find_water_level(&pushes, GUARD_FRACTION * margin.max(0.0) + GUARD_TOLERANCE * summary.scale);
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

fn compute_ramp(value: f32, [start, end]: [f32; 2]) -> f32 {
    ((value - start) / (end - start)).clamp(0.0, 1.0)
}

/// Returns the median of the peers' gradients in a cluster, and their spread towards 0.
fn pool_gradients(peers: &[PeerPrediction], cluster: usize) -> (f32, f32) {
    let (median, spreads) =
        compute_robust_moments(&peers.iter().map(|peer| peer.gradients[cluster]).collect::<Vec<_>>());
    (median, spreads[usize::from(median < 0.0)])
}

fn compute_own_weight(site: &SiteSummary, action: usize, peers: &[PeerPrediction]) -> f32 {
    if peers.is_empty() || !site.actions[action].is_usable {
        return f32::from(site.actions[action].is_usable);
    }
    let own_variance = site.average_clusters(|cluster| site.clusters[cluster].actions[action].gradient_error.powi(2));
    let fleet_variance = site.average_clusters(|cluster| pool_gradients(peers, cluster).1.powi(2));
    // Returns diminish, so the peers' gradient holds only for a site that has not gone further than they have.
    let lagging_fraction = site.average_clusters(|cluster| {
        let level = compute_quantile(peers.iter().map(|peer| peer.baselines[cluster]), 0.5);
        f32::from((level - site.clusters[cluster].actions[action].baseline) * pool_gradients(peers, cluster).0 > 0.0)
    });
    1.0 - compute_ramp(lagging_fraction, [0.5, 0.9]) * own_variance
        / (own_variance + fleet_variance).max(f32::MIN_POSITIVE)
}

/// Returns whether a sensor that guards `action` at the peers is absent or constant at `site`.
fn lacks_sensor(site: &SiteSummary, prior: &FleetPrior, cluster: usize, action: usize) -> bool {
    site.clusters[cluster].sensors.iter().zip(&prior.sensors).any(|(own, pooled)| {
        let full_response = (pooled.responses[action] * site.actions[action].task_range).abs();
        own.range[0] == own.range[1] && pooled.has_range && full_response > 0.5 * (pooled.range[1] - pooled.range[0])
    })
}

fn contradicts_peers(site: &SiteSummary, action: usize, peers: &[PeerPrediction]) -> bool {
    let means: Vec<f32> = peers.iter().map(|peer| site.average_clusters(|cluster| peer.gradients[cluster])).collect();
    let median = compute_quantile(means.iter().copied(), 0.5);
    // The median absolute deviation, since a quarter of the peers may have the same fault.
    let spread = 1.48 * compute_quantile(means.iter().map(|mean| (mean - median).abs()), 0.5);
    let get_local = |cluster: usize| &site.clusters[cluster].actions[action];
    let gradient = site.average_clusters(|cluster| get_local(cluster).gradient);
    let error = site.average_clusters(|cluster| get_local(cluster).gradient_error);
    site.actions[action].is_usable && gradient * median < 0.0 && (gradient - median).abs() > 3.0 * spread.hypot(error)
}
