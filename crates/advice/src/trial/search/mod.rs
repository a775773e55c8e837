//! How the trust region and the policy's share follow the measurements.

mod shrink;
mod step;

use serde::{Deserialize, Serialize};
use step::Point;

use super::offsets::{KnotWeights, Offsets, compute_knot_weights};
use super::response::{MarginResponse, Response};
use super::{Design, GROUP_BLOCK_COUNT, ObservationScale, Sample};
use crate::regression::{Estimate, compute_mean};

/// The steps of the offsets are computed on the controlled samples of about this many blocks.
const RECENT_BLOCK_COUNT: usize = 6;
/// An unguarded offset is extrapolated to unvisited knots at this fraction.
const UNVISITED_FRACTION: f64 = 0.5;
/// A delayed offset falls to this fraction once unvisited knots have the inverse of this rate as their weight.
const MIN_SUPPORT: f64 = 0.2;
const UNVISITED_FADE_RATE: f64 = 4.0;
/// Operation is manual if the plant misses the advised setpoints on more than this fraction of the steps.
const MAX_MISSED_FRACTION: f64 = 0.1;
/// A bound that a fallback set grows by this fraction after each block.
const BOUND_GROWTH: f64 = 0.01;
const MIN_DITHER_SCALE: f64 = 0.35;
/// A block gain of this many standard errors is a measured gain or loss.
const BLOCK_GAIN_SCORE: f64 = 1.5;
const BLOCK_LOSS_SCORE: f64 = 2.2;

/// What a trial has learned about one series.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Search {
    offsets: Offsets,
    /// For each knot, the most samples that were recently near it at any update, as a fraction of enough.
    knot_support: Vec<f64>,
    /// The fraction of the site policy's deviation from the baseline that is applied.
    policy_weight: f64,
    /// A factor on all growth, which each fallback reduces.
    step_scale: f64,
    /// For each action, the fraction of its amplitude that the dither has.
    dither_scales: Vec<f64>,
    /// The policy's blocks in each group.
    pub policy_block_count: i64,
    /// Earlier blocks have already been judged to be a loss.
    pub evidence_start_microseconds: i64,
    /// As of the last update: the site policy's mean deviation for each action that the search moves, and
    /// the margins' responses.
    mean_policy_deviations: Vec<Option<f64>>,
    pub margin_responses: Vec<MarginResponse>,
    /// Whether advice is followed late or only sometimes, so that an offset may stay in force for a whole block.
    is_manual: bool,
    declared_margin_count: usize,
    /// For each action, the bound that fallbacks have set on the size of its deviation in every state.
    max_deviations: Vec<f64>,
    /// A further factor on steps that no declared constraint guards. It recovers slowly, so a cliff is not tried again soon.
    loss_scale: f64,
    /// For each action, whether it charges a store, which a lasting offset would only fill or empty.
    pub is_store: Vec<bool>,
}

impl Search {
    pub fn new(design: &Design) -> Self {
        let offsets = Offsets::new(design);
        Self {
            knot_support: vec![0.0; offsets.0[0].len()],
            offsets,
            policy_weight: 1.0,
            step_scale: 1.0,
            dither_scales: vec![1.0; design.amplitudes.len()],
            policy_block_count: GROUP_BLOCK_COUNT / 2,
            evidence_start_microseconds: i64::MIN,
            mean_policy_deviations: vec![None; design.amplitudes.len()],
            margin_responses: Vec::new(),
            is_manual: false,
            declared_margin_count: 2 * design.constraint_bounds.len(),
            max_deviations: vec![f64::MAX; design.amplitudes.len()],
            loss_scale: 1.0,
            is_store: vec![false; design.amplitudes.len()],
        }
    }

    /// Returns each action's deviation from the baseline, without the dither.
    pub fn plan_deviations(&self, design: &Design, sample: &Sample) -> Vec<f64> {
        let weights = compute_knot_weights(&design.observations, &sample.observation);
        // Only a barrier that acts at once makes an offset safe in states that the trial has not visited.
        let support = self.compute_support(&weights).max(MIN_SUPPORT);
        let plan_action = |(action, &deviation)| {
            let offset =
                if self.is_immediate(action) { 1.0 } else { support } * self.offsets.compute_offset(action, &weights);
            self.bound_deviation(action, self.policy_weight * f64::from(deviation) + offset)
        };
        sample.policy_deviations.iter().enumerate().map(plan_action).collect()
    }

    /// Returns whether `action` acts at once on a declared constraint. A learned one may hold for one season only.
    fn is_immediate(&self, action: usize) -> bool {
        self.margin_responses.iter().take(self.declared_margin_count).any(|margin| margin.is_immediate(action))
    }

    fn bound_deviation(&self, action: usize, deviation: f64) -> f64 {
        deviation.clamp(-self.max_deviations[action], self.max_deviations[action])
    }

    /// Returns 1 in the states that the trial has visited, and falls to 0 away from them.
    fn compute_support(&self, weights: &KnotWeights) -> f64 {
        let unvisited_weight: f64 =
            weights.iter().map(|&(knot, weight)| weight * (1.0 - self.knot_support[knot])).sum();
        (1.0 - UNVISITED_FADE_RATE * unvisited_weight).max(0.0)
    }

    /// Approximates [`Self::plan_deviations`] without the site policy. An action that the search does not
    /// move gets NaN, and so does a delayed one in a state that the trial has not visited.
    pub fn extrapolate_deviations(
        &self,
        scales: &[ObservationScale],
        observation: &[f32],
        is_visited: bool,
    ) -> Vec<f64> {
        let weights = compute_knot_weights(scales, observation);
        let add_offset = |(action, mean): (usize, &Option<f64>)| {
            let mean = mean.filter(|_| is_visited || self.is_immediate(action));
            mean.map_or(f64::NAN, |mean| {
                self.bound_deviation(action, mean + self.offsets.compute_offset(action, &weights))
            })
        };
        self.mean_policy_deviations.iter().enumerate().map(add_offset).collect()
    }

    /// Under manual operation no action counts as immediate.
    pub fn detect_manual_operation(&mut self, design: &Design, samples: &[Sample]) {
        let is_missed = |sample: &Sample| {
            sample
                .execution_errors
                .iter()
                .zip(&design.amplitudes)
                .any(|(&error, &amplitude)| amplitude > 0.0 && f64::from(error.abs()) > 0.4 * amplitude)
        };
        self.is_manual =
            compute_mean(samples.iter().filter(|sample| sample.is_controlled).map(|sample| is_missed(sample).into()))
                > MAX_MISSED_FRACTION;
        for margin in self.margin_responses.iter_mut().filter(|_| self.is_manual) {
            margin.immediate_sensitivities.fill(0.0);
        }
    }

    /// Returns for how many steps an offset may act on a margin after it was advised.
    pub fn count_delay_steps(&self, block_step_count: usize) -> usize {
        if self.is_manual { 2 * block_step_count } else { block_step_count / 4 }
    }

    pub fn list_dither_amplitudes(&self, design: &Design) -> Vec<f64> {
        let factor = f64::from(!design.is_frozen);
        design.amplitudes.iter().zip(&self.dither_scales).map(|(amplitude, scale)| factor * amplitude * scale).collect()
    }

    /// Keeps the measured operating point when the site policy's deviations in `samples` become `new_deviations`.
    pub fn rebase_offsets(&mut self, design: &Design, samples: &[Sample], new_deviations: &[Vec<f32>]) {
        let count = samples.len().min(RECENT_BLOCK_COUNT * design.count_block_steps());
        let recent = samples.iter().zip(new_deviations).rev().take(count);
        let mut weights: KnotWeights = (0..self.offsets.0[0].len()).map(|knot| (knot, 0.0)).collect();
        for (knot, weight) in
            recent.clone().flat_map(|(sample, _)| compute_knot_weights(&design.observations, &sample.observation))
        {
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
    pub fn update_region(
        &mut self,
        design: &Design,
        samples: &[Sample],
        response: &Response,
        buffer_scales: &[f64],
        is_blind: bool,
    ) {
        let score = response.block_gain.map_or(0.0, Estimate::get_score);

        if score < -BLOCK_LOSS_SCORE || design.is_reward_suspect {
            self.offsets.0.iter_mut().flatten().for_each(|offset| *offset *= 0.5);
            self.policy_weight *= 0.5;
            self.mean_policy_deviations.iter_mut().flatten().for_each(|deviation| *deviation *= 0.5);
            self.step_scale *= 0.5;
            self.policy_block_count = (self.policy_block_count / 2).max(1);
            self.evidence_start_microseconds = samples[samples.len() - 1].microseconds + 1;
            return;
        }
        if score > BLOCK_GAIN_SCORE
            || response.block_gain.is_some() && score > -0.5 && self.policy_block_count < GROUP_BLOCK_COUNT / 2
        {
            self.policy_block_count = (self.policy_block_count + 1).min(GROUP_BLOCK_COUNT - 1);
            self.policy_weight = (self.policy_weight + 0.05 * self.step_scale).min(1.0);
        }
        let points = self.list_points(design, samples, buffer_scales);
        let all_points: Vec<_> = points.iter().map(|point| (point, 1.0)).collect();
        let dithered_actions =
            (0..design.amplitudes.len()).filter(|&action| design.amplitudes[action] > 0.0 && !self.is_store[action]);
        for action in dithered_actions.collect::<Vec<_>>() {
            let (_, is_guarded) = self.compute_step(design, response, &all_points, action, is_blind);
            let mean_deviation = compute_mean(points.iter().map(|point| point.sample.policy_deviations[action].into()));
            let has_moved =
                compute_mean(points.iter().map(|point| point.deviations[action])).abs() > design.amplitudes[action];
            self.mean_policy_deviations[action] =
                (is_guarded || has_moved && !is_blind).then_some(self.policy_weight * mean_deviation);
            // Once an action moves toward a constraint, its dither costs margin and has little left to show.
            let scale = &mut self.dither_scales[action];
            *scale = (*scale * if is_guarded { 0.95 } else { 1.05 }).clamp(MIN_DITHER_SCALE, 1.0);
            for knot in 0..self.offsets.0[action].len() {
                let find_weight = |point: &Point| {
                    let weight = point.knot_weights.iter().find(|entry| entry.0 == knot)?.1;
                    (weight > 0.0).then_some(weight * point.knot_weights.len().div_ceil(2) as f64)
                };
                let neighbours: Vec<_> = points.iter().filter_map(|point| Some((point, find_weight(point)?))).collect();
                let total_weight: f64 = neighbours.iter().map(|neighbour| neighbour.1).sum();
                let support = (4.0 * total_weight / design.count_block_steps() as f64).min(1.0);
                let step = if support > 0.0 {
                    self.compute_step(design, response, &neighbours, action, is_blind).0
                } else {
                    0.0
                };
                self.offsets.0[action][knot] += support * step;
                self.knot_support[knot] = self.knot_support[knot].max(support);
            }

            self.offsets.extrapolate_knots(
                action,
                &self.knot_support,
                if is_guarded { 1.0 } else { UNVISITED_FRACTION },
            );
        }

        self.loss_scale += 0.01 * (1.0 - self.loss_scale);
        self.max_deviations.iter_mut().for_each(|bound| *bound = (*bound * (1.0 + BOUND_GROWTH)).min(f64::MAX));
        self.step_scale += 0.1 * (1.0 - self.step_scale);
    }
}
