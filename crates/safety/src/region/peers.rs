//! Comparisons of a site with its peers.

use crate::fleet::{FleetPrior, PeerPrediction, SiteSummary};
use crate::statistics::{compute_correlation, compute_mean, compute_quantile, compute_ramp, compute_robust_moments};

/// The fleet has a direction if this many more of the peers are for it than against it, as a fraction.
const MIN_VOTE_MARGIN: f32 = 0.2;
const MIN_COMMON_OPTIMUM_STATISTIC: f32 = 2.2;

/// Returns the median of the peers' gradients in a cluster, and their spread towards 0.
pub fn pool_gradients(peers: &[PeerPrediction], cluster: usize) -> (f32, f32) {
    let (median, spreads) =
        compute_robust_moments(&peers.iter().map(|peer| peer.gradients[cluster]).collect::<Vec<_>>());
    (median, spreads[usize::from(median < 0.0)])
}

pub fn compute_own_weight(site: &SiteSummary, action: usize, peers: &[PeerPrediction]) -> f32 {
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
pub fn lacks_sensor(site: &SiteSummary, prior: &FleetPrior, cluster: usize, action: usize) -> bool {
    site.clusters[cluster].sensors.iter().zip(&prior.sensors).any(|(own, pooled)| {
        let full_response = (pooled.responses[action] * site.actions[action].task_range).abs();
        own.range[0] == own.range[1] && pooled.has_range && full_response > 0.5 * (pooled.range[1] - pooled.range[0])
    })
}

/// Returns the sign of most peers' mean gradient, or 0 if they are divided.
pub fn find_fleet_direction(site: &SiteSummary, peers: &[PeerPrediction]) -> f32 {
    let vote = compute_mean(peers.iter().map(|peer| {
        let mean = site.average_clusters(|cluster| peer.gradients[cluster]);
        let has_direction = mean.abs() > 0.4 * site.average_clusters(|cluster| peer.gradients[cluster].abs());
        f32::from(has_direction).copysign(mean)
    }));
    if vote.abs() > MIN_VOTE_MARGIN { vote.signum() } else { 0.0 }
}

/// Returns the t-statistic with which the site's mean gradient opposes the fleet's.
pub fn measure_opposition(site: &SiteSummary, action: usize, fleet_direction: f32) -> f32 {
    let get_local = |cluster: usize| &site.clusters[cluster].actions[action];
    let error = site.average_clusters(|cluster| get_local(cluster).gradient_error);
    -fleet_direction * site.average_clusters(|cluster| get_local(cluster).gradient) / error.max(f32::MIN_POSITIVE)
}

/// Returns whether the site's baseline is further in the fleet's direction than all but `fraction` of the peers'.
pub fn leads_peers(site: &SiteSummary, action: usize, peers: &[PeerPrediction], fraction: f32) -> bool {
    let direction = find_fleet_direction(site, peers);
    let measure_lead = |peer: &PeerPrediction| {
        direction
            * site.average_clusters(|cluster| site.clusters[cluster].actions[action].baseline - peer.baselines[cluster])
    };
    compute_quantile(peers.iter().map(measure_lead), fraction) > 0.0
}

pub fn contradicts_peers(site: &SiteSummary, action: usize, peers: &[PeerPrediction]) -> bool {
    // A site that has gone further than most peers may be beyond its optimum.
    measure_opposition(site, action, find_fleet_direction(site, peers)) > 2.0 && !leads_peers(site, action, peers, 0.25)
}

/// Returns whether peers with a higher setpoint have a lower gradient, as on one concave curve. That does not hold if
/// their designs differ, or if the cost of going too far is not metered.
pub fn has_common_optimum(site: &SiteSummary, peers_by_action: &[Vec<PeerPrediction>]) -> bool {
    let compute_statistic = |peers: &Vec<PeerPrediction>| {
        let rank_means = |get_curve: fn(&PeerPrediction) -> &[f32]| -> Vec<f32> {
            let means: Vec<f32> =
                peers.iter().map(|peer| site.average_clusters(|cluster| get_curve(peer)[cluster])).collect();
            means.iter().map(|mean| means.iter().filter(|other| *other < mean).count() as f32).collect()
        };
        let correlation = compute_correlation(&rank_means(|peer| &peer.baselines), &rank_means(|peer| &peer.gradients));
        -correlation * (peers.len() as f32 - 1.0).sqrt()
    };
    let directed = peers_by_action.iter().filter(|peers| find_fleet_direction(site, peers) != 0.0);
    let statistics: Vec<f32> = directed.map(compute_statistic).collect();
    statistics.iter().sum::<f32>() > 1.0 && statistics.iter().any(|&statistic| statistic > MIN_COMMON_OPTIMUM_STATISTIC)
}
