//! What the plants with usable variation have shown, in a form that another plant can apply to its own conditions.

use pessimist_nn::{Matrix, TensorMap};
use pessimist_task::{Role, Task};

use super::record::{Record, implement_record, validate_values};
use super::{Evaluator, Shape, SiteSummary};
use crate::Error;
use crate::model::invert_scale;
use crate::statistics::{
    add_scaled, compute_covariance, compute_dot_product, compute_quantile, copy_column, fit_least_squares,
    winsorize_values,
};

const FORMAT_VERSION: f32 = 1.0;
/// Bounds the memory for decoded evaluators.
const MAX_SITE_COUNT: usize = 256;
const MAX_PEER_COUNT: usize = 24;
const MIN_PEER_COUNT: usize = 4;
const NEAR_FRACTION: f32 = 0.6;
const MIN_NEAR_COUNT: f32 = 6.0;
/// An action's peers must be this fraction of the sites that have it, so that a few sites cannot define the prior.
const MIN_PEER_FRACTION: f32 = 1.0 / 3.0;
/// A sensor depends on the plant's size if the quartiles of its standard deviation and root mean square differ by this factor.
const SIZE_RATIO: f32 = 1.8;
/// A peer's curves are not extrapolated beyond this many of its standard deviations.
const MAX_DEVIATIONS: f32 = 3.0;
/// A constant must explain this multiple of the variance that a random one would.
const MIN_CONSTANT_EVIDENCE: f64 = 5.0;
/// Truncates a peer's constant to 6 mantissa bits, about 1%, since other sites receive it.
const CONSTANT_MASK: u32 = u32::MAX << 17;

/// Evidence from other plants. The default has none.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FleetPrior {
    /// Whether the peers' logs have frequent random changes. The shared policy is then well determined.
    pub(crate) is_dithered: bool,
    pub(crate) sensors: Vec<FleetSensor>,
    peers: Vec<Peer>,
}

/// Medians over the peers. For a size-dependent sensor, they are in units of a site's root mean square.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct FleetSensor {
    is_size_dependent: bool,
    /// Whether it is constant at most peers, as a design parameter is.
    is_constant: bool,
    /// Whether it is controlled at most peers.
    is_controlled: bool,
    pub has_range: bool,
    pub range: [f32; 2],
    pub responses: Vec<f32>,
}

/// An anonymous site.
#[derive(Clone, Debug, PartialEq)]
struct Peer {
    /// Of the sensors that the curves use. For a constant observation, its raw value.
    means: Vec<f32>,
    /// 0 for a sensor that the curves do not use.
    scales: Vec<f32>,
    actions: Vec<PeerAction>,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct PeerAction {
    is_usable: bool,
    support: [f32; 2],
    /// Coefficients of [`expand_state`].
    baseline: Vec<f32>,
    /// Coefficients of its constant and linear terms.
    gradient: Vec<f32>,
}

/// One peer's action in each of a site's clusters.
pub(crate) struct PeerPrediction {
    pub support: [f32; 2],
    /// Whether it is among the peers whose baseline is nearest to the site's. Only their gradients are used.
    pub is_near: bool,
    pub baselines: Vec<f32>,
    pub gradients: Vec<f32>,
}

implement_record!(FleetPrior: is_dithered, sensors, peers);
implement_record!(FleetSensor: is_size_dependent, is_constant, is_controlled, has_range, range, responses);
implement_record!(Peer: means, scales, actions);
implement_record!(PeerAction: is_usable, support, baseline, gradient);

impl FleetPrior {
    pub const TENSOR_NAME: &str = "fleet_prior";

    /// The evaluators must belong to one task.
    pub fn from_evaluators(evaluators: &[Evaluator]) -> Self {
        let stride = evaluators.len().div_ceil(MAX_SITE_COUNT).max(1);
        let summaries: Vec<SiteSummary> = evaluators.iter().step_by(stride).map(Evaluator::decode_summary).collect();
        let is_peer = |site: &&SiteSummary| site.is_usable && site.actions.iter().any(|action| action.is_usable);
        let sites: Vec<&SiteSummary> = summaries.iter().filter(is_peer).collect();
        if sites.len() < MIN_PEER_COUNT {
            return Self::default();
        }
        let sensors = (0..sites[0].sensors.len()).map(|sensor| pool_sensor(&sites, sensor)).collect();
        let is_dithered =
            |site: &&&SiteSummary| site.actions.iter().all(|action| action.is_dithered || !action.is_usable);
        let is_dithered = 2 * sites.iter().filter(is_dithered).count() > summaries.len();
        let mut prior = Self { is_dithered, sensors, peers: Vec::new() };
        let count = sites.len().min(MAX_PEER_COUNT);
        prior.peers = (0..count).map(|index| prior.fit_peer(sites[index * sites.len() / count])).collect();
        for action in 0..sites[0].actions.len() {
            let has_action = |site: &&SiteSummary| site.actions[action].limits[0] < site.actions[action].limits[1];
            let peer_count = sites.iter().filter(|site| site.actions[action].is_usable).count();
            if (peer_count as f32) < MIN_PEER_FRACTION * summaries.iter().filter(has_action).count() as f32 {
                prior.peers.iter_mut().for_each(|peer| peer.actions[action].is_usable = false);
            }
        }
        prior.limit_values();
        prior
    }

    pub fn insert_tensor(&self, tensors: &mut TensorMap) {
        tensors.insert_vector(Self::TENSOR_NAME, self.encode_values(FORMAT_VERSION));
    }

    /// Returns the default if `tensors` has no prior.
    pub fn from_tensors(tensors: &TensorMap, task: &Task) -> Result<Self, Error> {
        let Some(tensor) = tensors.get_tensors().get(Self::TENSOR_NAME) else { return Ok(Self::default()) };
        let Shape { sensor_count, action_count, .. } = Shape::from_task(task);
        let [baseline, gradient] = [2, 1].map(|degree| vec![0.0; 1 + degree * sensor_count]);
        let actions = vec![PeerAction { baseline, gradient, ..Default::default() }; action_count];
        let peer = Peer { means: vec![0.0; sensor_count], scales: vec![0.0; sensor_count], actions };
        let sensor = FleetSensor { responses: vec![0.0; action_count], ..Default::default() };
        let mut prior = Self { sensors: vec![sensor; sensor_count], ..Self::default() };
        match tensor.get_values().len().checked_sub(prior.encode_values(FORMAT_VERSION).len()) {
            Some(count) => prior.peers.resize(count / (peer.encode_values(FORMAT_VERSION).len() - 1), peer),
            None => prior = Self::default(),
        }
        validate_values(
            Self::TENSOR_NAME,
            tensor.get_values(),
            prior.encode_values(FORMAT_VERSION).len(),
            FORMAT_VERSION,
        )?;
        Ok(prior.decode_values(tensor.get_values()))
    }

    pub(crate) fn get_role(&self, sensor: usize) -> Option<Role> {
        let pooled = self.sensors.get(sensor).filter(|pooled| !pooled.is_constant)?;
        Some(if pooled.is_controlled { Role::Controlled } else { Role::Disturbance })
    }

    /// Returns whether `site` inferred another role for some observation than most peers did.
    pub(crate) fn disputes_roles(&self, site: &SiteSummary) -> bool {
        let mut pairs = site.sensors.iter().zip(&self.sensors);
        pairs.any(|(own, pooled)| own.scale > 0.0 && !pooled.is_constant && own.is_controlled != pooled.is_controlled)
    }

    /// Returns the factor from a sensor's pooled values to the raw units of `site`.
    pub(crate) fn get_unit(&self, site: &SiteSummary, sensor: usize) -> f32 {
        select_unit(site, sensor, self.sensors[sensor].is_size_dependent)
    }

    /// Evaluates the peers' curves for `action` in the clusters of `site`. Returns nothing for too few peers.
    pub(crate) fn predict_peers(&self, site: &SiteSummary, action: usize) -> Vec<PeerPrediction> {
        let peers: Vec<&Peer> = self.peers.iter().filter(|peer| peer.actions[action].is_usable).collect();
        if peers.len() < MIN_PEER_COUNT {
            return Vec::new();
        }
        let terms: Vec<Matrix> = peers.iter().map(|peer| self.expand_clusters(site, peer)).collect();
        let differences = self.compare_constants(site, &peers);
        let predict_curves = |get_curve: fn(&PeerAction) -> &[f32]| {
            let values = Matrix::from_fn(peers.len(), site.clusters.len(), |peer, cluster| {
                compute_dot_product(terms[peer].get_row(cluster), get_curve(&peers[peer].actions[action]))
            });
            let mut values = adjust_for_constants(values, &differences);
            // One peer's overflow must not reach the others' statistics.
            values.as_mut_slice().iter_mut().for_each(Record::limit_values);
            values
        };
        let (baselines, gradients) =
            (predict_curves(|curves| &curves.baseline), predict_curves(|curves| &curves.gradient));
        let measure_distance = |peer: usize| {
            site.average_clusters(|cluster| {
                (baselines[(peer, cluster)] - site.clusters[cluster].actions[action].baseline).abs()
            })
        };
        let level = (MIN_NEAR_COUNT / peers.len() as f32).clamp(NEAR_FRACTION, 1.0);
        let max_distance = compute_quantile((0..peers.len()).map(measure_distance), level);
        let collect_prediction = |(index, peer): (usize, &&Peer)| PeerPrediction {
            support: peer.actions[action].support,
            is_near: measure_distance(index) <= max_distance,
            baselines: baselines.get_row(index).to_vec(),
            gradients: gradients.get_row(index).to_vec(),
        };
        peers.iter().enumerate().map(collect_prediction).collect()
    }

    /// Returns, for each constant observation, each peer's value minus that of `site`.
    fn compare_constants(&self, site: &SiteSummary, peers: &[&Peer]) -> Vec<Vec<f32>> {
        let constants = (0..self.sensors.len())
            .filter(|&sensor| self.sensors[sensor].is_constant && site.sensors[sensor].scale == 0.0);
        constants
            .map(|sensor| peers.iter().map(|peer| peer.means[sensor] - site.sensors[sensor].mean).collect())
            .collect()
    }

    fn fit_peer(&self, site: &SiteSummary) -> Peer {
        let convert_moments = |(index, sensor): (usize, &super::SensorSummary)| {
            let factor = invert_scale(self.get_unit(site, index)) * f32::from(sensor.is_context);
            if sensor.scale == 0.0 {
                (f32::from_bits(sensor.mean.to_bits() & CONSTANT_MASK), 0.0)
            } else {
                (sensor.mean * factor, sensor.scale * factor)
            }
        };
        let (means, scales) = site.sensors.iter().enumerate().map(convert_moments).unzip();
        let mut peer = Peer { means, scales, actions: Vec::new() };
        let terms = self.expand_clusters(site, &peer);
        let fit_curve = |term_count: usize, get_value: &dyn Fn(usize) -> f32| {
            let (mean, cluster_count) = (site.average_clusters(get_value), site.clusters.len());
            let get_weight = |row: usize| f32::from(site.clusters[row].weight > 0.0);
            let features = Matrix::from_fn(cluster_count, term_count, |row, term| get_weight(row) * terms[(row, term)]);
            let targets = Matrix::from_fn(cluster_count, 1, |row, _| get_weight(row) * (get_value(row) - mean));
            let mut coefficients = copy_column(&fit_least_squares(&features, &targets, 0.02), 0);
            coefficients[0] += mean;
            coefficients
        };
        for (action, summary) in site.actions.iter().enumerate() {
            let get_local = |cluster: usize| &site.clusters[cluster].actions[action];
            peer.actions.push(PeerAction {
                is_usable: summary.is_usable,
                support: [0, 1].map(|side| site.average_clusters(|cluster| get_local(cluster).support[side])),
                baseline: fit_curve(terms.get_column_count(), &|cluster| get_local(cluster).baseline),
                gradient: fit_curve(1 + site.sensors.len(), &|cluster| get_local(cluster).gradient),
            });
        }
        peer
    }

    /// Returns [`expand_state`] of each cluster of `site`, in the standardization of `peer`.
    fn expand_clusters(&self, site: &SiteSummary, peer: &Peer) -> Matrix {
        let count = site.sensors.len();
        let inverse_units: Vec<f32> = (0..count).map(|sensor| invert_scale(self.get_unit(site, sensor))).collect();
        let terms = site.clusters.iter().flat_map(|cluster| {
            let standardize_sensor = |sensor: usize| {
                let deviation = cluster.sensors[sensor].mean * inverse_units[sensor] - peer.means[sensor];
                let factor = invert_scale(peer.scales[sensor]) * f32::from(site.sensors[sensor].is_context);
                (deviation * factor).clamp(-MAX_DEVIATIONS, MAX_DEVIATIONS)
            };
            expand_state(&(0..count).map(standardize_sensor).collect::<Vec<_>>())
        });
        Matrix::from_vec(site.clusters.len(), 1 + 2 * count, terms.collect())
    }
}

/// Moves `values`, `[peers, clusters]`, to what the peers would have with the site's constants. It repeatedly removes
/// the linear trend in the constant that explains most of the variance, while that is more than chance would give.
fn adjust_for_constants(mut values: Matrix, differences: &[Vec<f32>]) -> Matrix {
    let min_fraction = MIN_CONSTANT_EVIDENCE / values.get_row_count() as f64;
    for _ in differences {
        let columns: Vec<Vec<f32>> =
            (0..values.get_column_count()).map(|cluster| winsorize_values(&copy_column(&values, cluster))).collect();
        let variance: f64 = columns.iter().map(|column| compute_covariance(column, column)).sum();
        let trends = differences.iter().map(|difference| {
            let typical = &winsorize_values(difference);
            let scale = compute_covariance(typical, typical);
            let slopes: Vec<f32> =
                columns.iter().map(|column| (compute_covariance(column, typical) / scale) as f32).collect();
            (f64::from(compute_dot_product(&slopes, &slopes)) * scale / variance, slopes, difference)
        });
        let strongest = trends
            .filter(|trend| trend.0.is_finite() && trend.0 > min_fraction)
            .max_by(|left, right| left.0.total_cmp(&right.0));
        let Some((_, slopes, difference)) = strongest else { break };
        values.iterate_rows_mut().zip(difference).for_each(|(row, difference)| add_scaled(row, -difference, &slopes));
    }
    values
}

/// Returns 1, the values and their squares.
fn expand_state(state: &[f32]) -> Vec<f32> {
    [1.0].into_iter().chain(state.iter().copied()).chain(state.iter().map(|value| value * value)).collect()
}

fn select_unit(site: &SiteSummary, sensor: usize, is_size_dependent: bool) -> f32 {
    if is_size_dependent { site.sensors[sensor].mean.hypot(site.sensors[sensor].scale) } else { 1.0 }
}

fn pool_sensor(sites: &[&SiteSummary], sensor: usize) -> FleetSensor {
    let (peer_count, action_count) = (sites.len(), sites[0].actions.len());
    let sites: Vec<&SiteSummary> = sites.iter().copied().filter(|site| site.sensors[sensor].scale > 0.0).collect();
    let differs_widely = |get_magnitude: &dyn Fn(&SiteSummary) -> f32| {
        let [small, large] =
            [0.25, 0.75].map(|level| compute_quantile(sites.iter().map(|site| get_magnitude(site)), level));
        large > SIZE_RATIO * small
    };
    let is_size_dependent =
        differs_widely(&|site| site.sensors[sensor].scale) && differs_widely(&|site| select_unit(site, sensor, true));
    let convert_value = |site, value: f32| value * invert_scale(select_unit(site, sensor, is_size_dependent));
    let pool_bound = |side: usize| {
        compute_quantile(sites.iter().map(|site| convert_value(site, site.sensors[sensor].range[side])), 0.5)
    };
    let pool_response = |action: usize| {
        let responses = sites.iter().filter(|site| site.actions[action].is_usable).map(|site| {
            convert_value(site, site.average_clusters(|index| site.clusters[index].sensors[sensor].responses[action]))
        });
        compute_quantile(responses, 0.5)
    };
    FleetSensor {
        is_size_dependent,
        is_constant: 2 * sites.len() < peer_count,
        is_controlled: 2 * sites.iter().filter(|site| site.sensors[sensor].is_controlled).count() >= sites.len(),
        has_range: 2 * sites.iter().filter(|site| site.sensors[sensor].is_guarded).count() >= peer_count
            && !is_size_dependent,
        range: [0, 1].map(pool_bound),
        responses: (0..action_count).map(pool_response).collect(),
    }
}
