//! How the trust region and the policy's share follow the measurements.

use serde::{Deserialize, Serialize};

use super::offsets::{KnotWeights, Offsets, compute_knot_weights};
use super::response::{MarginResponse, Response};
use super::{Design, GROUP_BLOCK_COUNT, Sample};
use crate::regression::{Estimate, compute_mean, compute_quantile};

/// The steps of the offsets are computed on the controlled samples of about this many blocks.
const RECENT_BLOCK_COUNT: usize = 4;
/// The largest step after a block, in amplitudes. A plant's own evidence reaches only as far as its dither.
const LOCAL_STEP: f64 = 0.5;
/// The largest step toward the shared policy, in amplitudes and as a fraction of the distance to it.
const FLEET_STEP: f64 = 3.0;
const FLEET_STEP_FRACTION: f64 = 0.4;
/// The shared policy's direction counts as a gradient of this many standard errors.
const FLEET_SCORE: f64 = 2.0;
/// A fallback takes back this fraction of the deviation, and at least this many amplitudes.
const RETREAT_FRACTION: f64 = 0.15;
const RETREAT_STEP: f64 = 1.0;
/// A block gain of this many standard errors is a measured gain or loss.
const BLOCK_GAIN_SCORE: f64 = 1.5;

/// What a trial has learned about one series.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Search {
    offsets: Offsets,
    /// The fraction of the site policy's deviation from the baseline that is applied.
    policy_weight: f64,
    /// A factor on all growth, which each fallback halves.
    step_scale: f64,
    /// The policy's blocks in each group.
    pub policy_block_count: i64,
    /// Earlier blocks have already been judged to be a loss.
    evidence_start_microseconds: i64,
}

/// A recent controlled sample, with what the search would plan there now.
struct Point<'a> {
    sample: &'a Sample,
    knot_weights: KnotWeights,
    deviations: Vec<f64>,
    /// For each margin, its predicted minimum under `deviations` until the plant has settled.
    slacks: Vec<f64>,
}

impl Search {
    pub fn new(design: &Design) -> Self {
        Self {
            offsets: Offsets::new(design),
            policy_weight: 1.0,
            step_scale: 1.0,
            policy_block_count: GROUP_BLOCK_COUNT / 2,
            evidence_start_microseconds: i64::MIN,
        }
    }

    /// Returns each action's deviation from the baseline, without the dither.
    pub fn plan_deviations(&self, design: &Design, sample: &Sample) -> Vec<f64> {
        let weights = compute_knot_weights(design, &sample.observation);
        let plan_action = |(action, &deviation)| {
            self.policy_weight * f64::from(deviation) + self.offsets.compute_offset(action, &weights)
        };
        sample.policy_deviations.iter().enumerate().map(plan_action).collect()
    }

    /// Moves toward the baseline around the state of a fallback.
    pub fn shrink_locally(&mut self, design: &Design, sample: &Sample) {
        let weights = compute_knot_weights(design, &sample.observation);
        for (action, deviation) in self.plan_deviations(design, sample).into_iter().enumerate() {
            let size = (RETREAT_FRACTION * deviation.abs()).max(RETREAT_STEP * design.amplitudes[action]);
            self.offsets.shift_offset(action, &weights, -deviation.clamp(-size, size));
        }
        self.step_scale *= 0.5;
    }

    /// Keeps the measured operating point when the site policy's deviations in `samples` become `new_deviations`.
    pub fn rebase_offsets(&mut self, design: &Design, samples: &[Sample], new_deviations: &[Vec<f32>]) {
        let count = samples.len().min(RECENT_BLOCK_COUNT * design.count_block_steps());
        let recent = samples.iter().zip(new_deviations).rev().take(count);
        let mut weights: KnotWeights = (0..self.offsets.0[0].len()).map(|knot| (knot, 0.0)).collect();
        for (knot, weight) in recent.clone().flat_map(|(sample, _)| compute_knot_weights(design, &sample.observation)) {
            weights[knot].1 += weight / count as f64;
        }
        for action in (0..design.amplitudes.len()).filter(|_| count > 0) {
            let old = compute_mean(recent.clone().map(|(sample, _)| sample.policy_deviations[action].into()));
            let new = compute_mean(recent.clone().map(|(_, deviations)| deviations[action].into()));
            if old == new {
                continue;
            }
            let offset = self.offsets.compute_offset(action, &weights);
            let total = self.policy_weight * old + offset;
            let remainder = total - self.policy_weight * new;
            // A policy that goes further than the trial has gone needs no offset.
            if remainder * total <= 0.0 || design.amplitudes[action] == 0.0 {
                self.offsets.0[action].fill(0.0);
            } else if (0.0..1.0).contains(&(remainder / offset)) {
                self.offsets.0[action].iter_mut().for_each(|value| *value *= remainder / offset);
            } else {
                self.offsets.shift_offset(action, &weights, remainder - offset);
            }
        }
    }

    /// Call it after each of the policy's blocks.
    pub fn update_region(&mut self, design: &Design, samples: &[Sample], response: &Response, is_blind: bool) {
        let gain = response.estimate_block_gain(design, samples, self.evidence_start_microseconds);
        let score = gain.map_or(0.0, |gain| gain.score);
        if score < -BLOCK_GAIN_SCORE || design.is_reward_suspect {
            self.offsets.0.iter_mut().flatten().for_each(|offset| *offset *= 0.5);
            self.policy_weight *= 0.5;
            self.step_scale *= 0.5;
            self.policy_block_count = (self.policy_block_count / 2).max(1);
            self.evidence_start_microseconds = samples[samples.len() - 1].microseconds + 1;
            return;
        }
        if score > BLOCK_GAIN_SCORE || score > 0.0 && self.policy_block_count < GROUP_BLOCK_COUNT / 2 {
            self.policy_block_count = (self.policy_block_count + 1).min(GROUP_BLOCK_COUNT - 1);
            self.policy_weight = (self.policy_weight + 0.05 * self.step_scale).min(1.0);
        }
        let points = self.list_points(design, samples, &response.margins);
        for knot in 0..self.offsets.0[0].len() {
            let find_weight = |point: &Point| {
                let weight = point.knot_weights.iter().find(|entry| entry.0 == knot)?.1;
                (weight > 0.0).then_some(weight * point.knot_weights.len().div_ceil(2) as f64)
            };
            let neighbours: Vec<_> = points.iter().filter_map(|point| Some((point, find_weight(point)?))).collect();
            let total_weight: f64 = neighbours.iter().map(|neighbour| neighbour.1).sum();
            let support = (4.0 * total_weight / design.count_block_steps() as f64).min(1.0);
            for action in (0..design.amplitudes.len()).filter(|&action| support * design.amplitudes[action] > 0.0) {
                let step = self.compute_step(design, response, &neighbours, action, is_blind);
                self.offsets.0[action][knot] += support * step;
            }
        }
        self.step_scale += 0.1 * (1.0 - self.step_scale);
    }

    fn list_points<'a>(&self, design: &Design, samples: &'a [Sample], margins: &[MarginResponse]) -> Vec<Point<'a>> {
        let create_point = |(index, sample): (usize, &'a Sample)| {
            let deviations = self.plan_deviations(design, sample);
            let predict_slack = |(margin, response): (usize, &MarginResponse)| {
                let later_samples = samples[index..].iter().take(design.count_block_steps() / 3);
                let mut slack = later_samples.map(|later| later.margins[margin].into()).fold(f64::MAX, f64::min);
                for (action, deviation) in deviations.iter().enumerate() {
                    // An action that acts at once is withdrawn when the margin needs it.
                    let planned = if response.is_immediate(action) { 0.0 } else { *deviation };
                    let applied = f64::from(sample.deviations[action] - sample.dither[action]);
                    slack += response.steady_sensitivities[action] * (planned - applied);
                }
                slack - response.noise
            };
            let slacks = margins.iter().enumerate().map(predict_slack).collect();
            Point { sample, knot_weights: compute_knot_weights(design, &sample.observation), deviations, slacks }
        };
        let controlled = samples.iter().enumerate().rev().filter(|(_, sample)| sample.is_controlled);
        controlled.take(RECENT_BLOCK_COUNT * design.count_block_steps()).map(create_point).collect()
    }

    /// Returns the change of `action`'s offset at the knot that the weighted `neighbours` surround.
    fn compute_step(
        &self,
        design: &Design,
        response: &Response,
        neighbours: &[(&Point, f64)],
        action: usize,
        is_blind: bool,
    ) -> f64 {
        let total_weight: f64 = neighbours.iter().map(|neighbour| neighbour.1).sum();
        let average = |get_value: &dyn Fn(&Point) -> f64| {
            neighbours.iter().map(|(point, weight)| weight * get_value(point)).sum::<f64>() / total_weight
        };
        let amplitude = design.amplitudes[action];
        let average_observation = |index: usize| average(&|point| point.sample.observation[index].into()) as f32;
        let observation: Vec<_> = (0..design.observations.len()).map(average_observation).collect();
        let gap = average(&|point| f64::from(point.sample.shared_deviations[action]) - point.deviations[action]);
        let add_prior = |gradient: Estimate| gradient.score + FLEET_SCORE * (gap / amplitude).clamp(-1.0, 1.0);
        let score = response.estimate_gradient(action, &observation).map_or(0.0, add_prior);
        let direction = score.signum();

        let is_guarded = response.margins.iter().any(|margin| direction * margin.steady_sensitivities[action] < 0.0);
        let local_step = if is_blind && !is_guarded { 0.0 } else { LOCAL_STEP * amplitude };
        let fleet_step = (FLEET_STEP_FRACTION * direction * gap).min(FLEET_STEP * amplitude);
        // An offset that limits, constraints or the operator keep from the plant must not wind up.
        let is_applied = |Point { sample, .. }: &Point| {
            f64::from(sample.is_followed && direction * f64::from(sample.corrections[action]) > -0.5 * amplitude)
        };
        let confidence =
            (0.5 * (score.abs() - 1.0)).clamp(0.0, 1.0) * (2.0 * average(&is_applied) - 0.5).clamp(0.0, 1.0);
        let mut step = direction * self.step_scale * confidence * local_step.max(fleet_step);

        for (index, margin) in response.margins.iter().enumerate().filter(|(_, margin)| !margin.is_immediate(action)) {
            let sensitivity = margin.steady_sensitivities[action];
            let slack = compute_quantile(neighbours.iter().map(|(point, _)| point.slacks[index]), 0.05);
            if sensitivity != 0.0 && sensitivity * step < -0.5 * slack {
                let deviation = average(&|point| point.deviations[action]);
                let max_retreat = (-sensitivity.signum() * deviation).clamp(0.0, amplitude);
                step = sensitivity.signum() * (-0.5 * slack / sensitivity.abs()).min(max_retreat);
            }
        }
        step
    }
}
