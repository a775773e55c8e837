//! One step of policy improvement from an ensemble of critics. The coordinator applies it to the whole fleet, and a
//! site to its own twins.

use pessimist_nn::{Architecture, Matrix, Mlp};
use serde::{Deserialize, Serialize};

use crate::estimate::Estimate;
use crate::random::Generator;
use crate::statistics::{compute_median, compute_root_mean_square, compute_weighted_mean, compute_weighted_median};
use crate::training::{Fit, predict_rows};
use crate::{RoundPosition, Settings};

/// One site's critics as part of an ensemble.
pub struct Member<'a> {
    /// Row-major, `[probes, actions]`.
    pub estimates: &'a [Estimate],
    /// How well the site's log covers each probe, from 0 to 1.
    pub state_weights: Vec<f32>,
    /// The precision of the slopes of each action, relative to the other sites'.
    pub precisions: Vec<f32>,
    pub trust: f32,
    /// Multiplies the slopes and curvatures.
    pub slope_factor: f32,
}

impl Member<'_> {
    /// Returns how well the site's log covers the policy's `action` at `probe`, from 0 to 1.
    pub fn compute_support(&self, probe: usize, action: usize, cross: f32, sharpness: f32) -> f32 {
        let action_count = self.precisions.len();
        let estimates = &self.estimates[probe * action_count..][..action_count];
        let distances = estimates.iter().map(|estimate| estimate.get_squared_distance().min(25.0));
        let distance =
            sharpness * estimates[action].get_squared_distance() + cross * distances.sum::<f32>() / action_count as f32;
        self.state_weights[probe].max(1e-10) * (-0.5 * distance.min(60.0)).exp()
    }
}

/// The ensemble's view of one action at one probe.
#[derive(Clone, Copy, Debug, Default)]
pub struct Consensus {
    pub slope: f32,
    /// The robust standard deviation of the critics' slopes.
    pub spread: f32,
    /// The slope of the lower confidence bound on the advantage, in the direction where that bound is positive.
    pub lower_bound: f32,
    pub curvature: f32,
    /// The effective number of sites with data here.
    pub support: f32,
    pub total_weight: f32,
    pub median: f32,
    /// The effective number of sites among which the weight is divided.
    pub site_count: f32,
    /// How well the fleet's logs cover the state, from 0 to 1.
    pub familiarity: f32,
    /// The direction to the nearest data, in its standard deviations.
    pub pull: f32,
    /// The standard deviation of the logged actions at the supporting sites.
    pub deviation: f32,
}

/// Combines the critics of `members`, each weighted by its site's support, precision and trust.
pub fn compute_consensus(
    members: &[Member],
    probe: usize,
    action: usize,
    state_distance: f32,
    settings: &Settings,
) -> Consensus {
    let index = probe * members[0].precisions.len() + action;
    let (cross, sharpness) = (settings.x("cross", 0.3), settings.x("sharpness", 1.0));
    let supports: Vec<f32> =
        members.iter().map(|member| member.trust * member.compute_support(probe, action, cross, sharpness)).collect();
    let weights: Vec<f32> = members.iter().zip(&supports).map(|(member, x)| x * member.precisions[action]).collect();
    let total_weight: f32 = weights.iter().sum();
    let average = |get_value: &dyn Fn(&Member, &Estimate) -> f32| {
        let values = members.iter().map(|member| get_value(member, &member.estimates[index]));
        compute_weighted_mean(values.zip(weights.iter().copied()))
    };
    let mut slopes = Vec::with_capacity(2 * members.len());
    for (member, &weight) in members.iter().zip(&weights).filter(|(_, weight)| **weight > 1e-3 * total_weight) {
        slopes.extend(member.estimates[index].slopes.map(|slope| (slope * member.slope_factor, weight)));
    }
    let median = compute_weighted_median(&mut slopes);
    let mut distances: Vec<_> = slopes.iter().map(|&(slope, weight)| ((slope - median).abs(), weight)).collect();
    let spread = 1.48 * compute_weighted_median(&mut distances);
    // The fleet's cost is a mean over plants, so the estimate is a mean too, with outliers pulled toward the median.
    let limit = settings.x("winsor", 3.0) * spread;
    let spread = if members.len() == 1 { (slopes.last().map_or(0.0, |x| x.0) - median).abs() } else { spread };
    let limit = if members.len() == 1 { f32::MAX } else { limit };
    let slope =
        median + compute_weighted_mean(slopes.iter().map(|&(x, weight)| ((x - median).clamp(-limit, limit), weight)));
    let squared_weight: f32 = weights.iter().map(|weight| (weight / total_weight.max(1e-30)).powi(2)).sum();
    let standard_error = spread * squared_weight.sqrt();
    Consensus {
        slope,
        spread,
        lower_bound: slope.signum() * (slope.abs() - settings.pessimism * standard_error).max(0.0),
        curvature: average(&|member, estimate| estimate.curvature * member.slope_factor).max(0.0),
        support: members
            .iter()
            .map(|member| {
                member.trust
                    * member.state_weights[probe].powf(settings.x("support_state", 0.0))
                    * (-0.5 * member.estimates[index].get_squared_distance()).exp()
            })
            .sum(),
        total_weight,
        median,
        site_count: squared_weight.max(1e-6).recip(),
        familiarity: 1.0 / (1.0 + (state_distance / settings.x("far", 4.0)).powi(4)),
        pull: average(&|_, estimate| (estimate.offset / estimate.deviation).clamp(-3.0, 3.0)),
        deviation: average(&|_, estimate| estimate.deviation.ln()).exp(),
    }
}

/// What one step remembers for the next.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StepState {
    /// The policy before the last step.
    previous_policy: Option<Mlp>,
    /// Each action's factor on the step size, which grows while consecutive steps agree.
    gains: Vec<f32>,
}

/// The inputs of one step, all in the policy's coordinates.
pub struct Step<'a> {
    pub observations: &'a Matrix,
    /// The policy's actions at `observations`, within `action_limits`.
    pub actions: &'a Matrix,
    /// One for each value of `actions`.
    pub consensus: &'a [Consensus],
    pub action_limits: &'a [[f32; 2]],
    /// The policy returns to the data where the support is less than this.
    pub required_support: f32,
    pub step_scale: f32,
    pub position: RoundPosition,
    pub settings: &'a Settings,
}

/// Evaluates `policy` and applies the limits.
pub fn compute_actions(policy: &Mlp, observations: &Matrix, action_limits: &[[f32; 2]]) -> Matrix {
    let mut actions = predict_rows(policy, observations);
    apply_limits(&mut actions, action_limits);
    actions
}

/// Clamps each column of `values` to its `[min, max]`.
pub fn apply_limits(values: &mut Matrix, limits: &[[f32; 2]]) {
    for row in values.rows_mut() {
        row.iter_mut().zip(limits).for_each(|(value, &[min, max])| *value = value.clamp(min, max));
    }
}

impl Step<'_> {
    /// Moves `policy` along the lower bound by fitting it to shifted actions.
    pub fn improve_policy(&self, policy: &mut Mlp, state: &mut StepState, fit: Fit, generator: &mut Generator) {
        let settings = self.settings;
        let action_count = self.actions.column_count();
        let previous_actions = match &state.previous_policy {
            Some(previous_policy) => compute_actions(previous_policy, self.observations, self.action_limits),
            None => self.actions.clone(),
        };
        state.gains.resize(
            action_count,
            (40.0 / self.position.round_count as f32).powf(settings.x("short", 0.5)).clamp(1.0, 3.0),
        );
        let mut targets = self.actions.clone();
        let mut units = Vec::new();
        for (action, gain) in state.gains.iter_mut().enumerate() {
            let column = || self.consensus.iter().skip(action).step_by(action_count);
            let unit = compute_median(column().map(|consensus| consensus.deviation)).max(1e-6);
            let directions = self.compute_directions(&column().copied().collect::<Vec<_>>(), unit);
            let previous_moves: Vec<f32> = self
                .actions
                .rows()
                .zip(previous_actions.rows())
                .map(|(now, before)| now[action] - before[action])
                .collect();
            let agreement = compute_cosine(&directions, &previous_moves);
            if let Some(agreement) = agreement {
                *gain = (*gain * (settings.x("adapt", 0.0) * (agreement - settings.x("agreement", 0.1))).exp())
                    .clamp(0.1, 3.0);
            }
            let decay = self.position.get_decay(settings.x("final_step", 0.1));
            let size = settings.step_size * unit * *gain * decay * self.step_scale;
            let momentum = settings.x("momentum", 0.5) * self.step_scale;
            if settings.x("debug", 0.0) > 1.0 && fit.step_count == settings.policy_step_count {
                eprint!(
                    "mean {:.2} dir {:.2}",
                    crate::statistics::compute_mean(self.actions.rows().map(|r| r[action])),
                    crate::statistics::compute_mean(directions.iter().copied())
                );
                eprintln!(
                    "  action {action} unit {unit:.3} gain {gain:.2} agreement {:.2} direction {:.2} slope {:.5} spread {:.5} curv {:.5} support {:.1} {:.1} move {:.3}",
                    agreement.unwrap_or(0.0),
                    compute_root_mean_square(directions.iter().copied()),
                    compute_root_mean_square(column().map(|c| c.slope)),
                    compute_root_mean_square(column().map(|c| c.spread)),
                    compute_root_mean_square(column().map(|c| c.curvature * unit)),
                    crate::statistics::compute_quantile(column().map(|c| c.support), 0.1),
                    compute_median(column().map(|c| c.support)),
                    compute_root_mean_square(previous_moves.iter().copied()) / unit
                );
            }
            let [min, max] = self.action_limits[action];
            for ((target, direction), previous_move) in targets.rows_mut().zip(directions).zip(previous_moves) {
                target[action] = (target[action] + size * direction + momentum * previous_move).clamp(min, max);
            }
            units.push(unit);
        }
        state.previous_policy = Some(policy.clone());
        let factor = self.step_scale * self.position.get_decay(settings.x("final_step", 0.1));
        let fit = Fit { learning_rate: fit.learning_rate * factor.powf(settings.x("rate_power", 0.5)), ..fit };
        fit.train_network(policy, self.observations, generator, |row, output, gradient| {
            for (action, (gradient, &target)) in gradient.iter_mut().zip(targets.row(row)).enumerate() {
                // An output beyond a limit already gives the limit. The small weight keeps it near enough to return.
                let [min, max] = self.action_limits[action];
                let weight = if output[action].clamp(min, max) == target { 0.02 } else { 1.0 };
                *gradient = weight * (output[action] - target) / units[action].powi(2);
            }
        });
    }

    /// Returns one action's direction at each probe, with a typical magnitude of at most 1.
    fn compute_directions(&self, column: &[Consensus], unit: f32) -> Vec<f32> {
        let get_coverage =
            |consensus: &Consensus| consensus.familiarity * (consensus.support / self.required_support).min(1.0);
        let settings = self.settings;
        let magnitudes = column.iter().map(|consensus| (consensus.slope.abs(), get_coverage(consensus)));
        let typical_slope = 1.25 * compute_weighted_mean(magnitudes) + 1e-30;
        let (damping, limit, pull) =
            (settings.x("damping", 1.0), settings.x("direction_limit", 3.0), settings.x("pull", 0.5));
        let (base, by_spread, by_slope) =
            (settings.x("base", 0.15), settings.x("by_spread", 1.0), settings.x("by_slope", 0.0));
        let get_direction = |consensus: &Consensus| {
            let ascent = consensus.lower_bound
                / (base * typical_slope
                    + damping * unit * consensus.curvature
                    + by_spread * consensus.spread
                    + by_slope * consensus.slope.abs());
            let coverage = if self.required_support > 0.0 { get_coverage(consensus) } else { 1.0 };
            coverage * ascent.clamp(-limit, limit) + (1.0 - coverage) * pull * consensus.pull
        };
        column.iter().map(get_direction).collect()
    }
}

/// Returns `None` if a vector is zero.
fn compute_cosine(left: &[f32], right: &[f32]) -> Option<f32> {
    let norms = compute_root_mean_square(left.iter().copied()) * compute_root_mean_square(right.iter().copied());
    let product = crate::statistics::compute_mean(left.iter().zip(right).map(|(left, right)| left * right));
    (norms > 0.0).then(|| product / norms)
}

/// Returns the learning rate for a policy or a critic. Wider layers need a lower one.
pub fn scale_learning_rate(learning_rate: f32, network: &Architecture) -> f32 {
    learning_rate * 64.0 / network.hidden_widths.iter().fold(64, |max, &width| width.max(max)) as f32
}
