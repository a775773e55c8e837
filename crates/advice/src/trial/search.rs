//! How the trust region and the policy's share follow the measurements.

use serde::{Deserialize, Serialize};

use super::offsets::{KnotWeights, Offsets, compute_knot_weights};
use super::response::{MarginResponse, Response};
use super::{Design, GROUP_BLOCK_COUNT, ObservationScale, Sample};
use crate::policy::Guidance;
use crate::regression::{Estimate, compute_mean, compute_quantile};

/// The steps of the offsets are computed on the controlled samples of about this many blocks.
const RECENT_BLOCK_COUNT: usize = 6;
/// The largest step after a block, in amplitudes. A plant's own evidence reaches only as far as its dither.
const LOCAL_STEP: f64 = 1.0;
/// The same toward a barrier that acts at once.
const IMMEDIATE_STEP: f64 = 1.5;
/// The largest step toward the shared policy, in amplitudes and as a fraction of the distance to it.
const FLEET_STEP: f64 = 1.5;
const FLEET_STEP_FRACTION: f64 = 0.4;
/// The relative error of a slope that was measured at another offset.
const CURVATURE_ERROR: f64 = 0.35;
/// The site policy of a plant that lacks a constraint's sensor goes half as far as its peers have. Its trial may go this
/// much further.
const BLIND_REGION_FACTOR: f64 = 2.0;
const UNVISITED_FRACTION: f64 = 0.5;
const UNVISITED_FADE_RATE: f64 = 4.0;
/// Operation is manual if the plant misses the advised setpoints on more than this fraction of the steps.
const MAX_MISSED_FRACTION: f64 = 0.1;
/// The fraction of the states in which an offset may exceed the slack and leave the rest to the barrier: one that
/// corrects this action, and one that corrects another.
const SLACK_LEVELS: [f64; 2] = [0.4, 0.05];
/// Where a barrier has failed, delayed actions leave this many times its extra buffer unused.
const VIOLATION_RESERVE: f64 = 6.0;
const BOUND_FRACTION_AFTER_VIOLATION: f64 = 0.65;
const BOUND_FRACTION_AFTER_LOSS: f64 = 0.9;
/// Such a bound grows by this fraction after each block.
const BOUND_GROWTH: f64 = 0.01;
const MIN_DITHER_SCALE: f64 = 0.35;
/// A fallback takes back this fraction of the deviation, and at least this many amplitudes.
const RETREAT_FRACTION: f64 = 0.15;
const RETREAT_STEP: f64 = 1.0;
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
    /// A factor on all growth, which each fallback halves.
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
        let support = self.compute_support(&weights).max(0.2);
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

    /// Keeps each action within what `samples` applied. An offset may lie far beyond the barrier that has just expired.
    pub fn bound_to_applied(&mut self, design: &Design, samples: &[Sample]) {
        for (action, &amplitude) in design.amplitudes.iter().enumerate().filter(|(_, amplitude)| **amplitude > 0.0) {
            let size = compute_quantile(samples.iter().map(|sample| sample.deviations[action].abs().into()), 0.75);
            self.max_deviations[action] = self.max_deviations[action].min(size.max(amplitude));
        }
    }

    fn bound_deviation(&self, action: usize, deviation: f64) -> f64 {
        deviation.clamp(-self.max_deviations[action], self.max_deviations[action])
    }

    /// Bounds the delayed actions below their values in `applied`, after a fallback that no wider buffer would have prevented.
    /// `violated` has the responses of the violated margins, and is empty after a loss.
    pub fn shrink_globally(&mut self, design: &Design, applied: &Sample, violated: &[MarginResponse]) {
        let has_reserve = |margin: &MarginResponse| {
            let sensitivities = margin.list_guarding_sensitivities();
            sensitivities
                .iter()
                .zip(&applied.deviations)
                .any(|(sensitivity, &value)| sensitivity * f64::from(value) < 0.0)
        };
        if !violated.is_empty() && violated.iter().all(has_reserve) {
            return;
        }
        let fraction = if violated.is_empty() { BOUND_FRACTION_AFTER_LOSS } else { BOUND_FRACTION_AFTER_VIOLATION };
        for action in 0..design.amplitudes.len() {
            if design.amplitudes[action] > 0.0 && !self.is_store[action] && !self.is_immediate(action) {
                let bound = &mut self.max_deviations[action];
                *bound =
                    bound.min((fraction * f64::from(applied.deviations[action].abs())).max(design.amplitudes[action]));
            }
        }
    }

    /// Returns 1 in the states that the trial has visited, and falls to 0 away from them.
    fn compute_support(&self, weights: &KnotWeights) -> f64 {
        let unvisited_weight: f64 =
            weights.iter().map(|&(knot, weight)| weight * (1.0 - self.knot_support[knot])).sum();
        (1.0 - UNVISITED_FADE_RATE * unvisited_weight).max(0.0)
    }

    /// Approximates [`Self::plan_deviations`] without the site policy. An action that the search does not
    /// move gets NaN, and so does a delayed one in a state that the trial has not visited.
    pub fn extrapolate_deviations(&self, scales: &[ObservationScale], observation: &[f32]) -> Vec<f64> {
        let weights = compute_knot_weights(scales, observation);
        let is_visited = self.compute_support(&weights) > 0.8;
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

    /// Moves toward the baseline around the state of a fallback: the actions that `violated` responds to, or else all.
    pub fn shrink_locally(&mut self, design: &Design, sample: &Sample, violated: Option<&MarginResponse>) {
        let weights = compute_knot_weights(&design.observations, &sample.observation);
        for (action, deviation) in self.plan_deviations(design, sample).into_iter().enumerate() {
            // An immediate barrier fails only if something else used the margin, which may be an action with no known effect.
            let is_cleared = |margin: &MarginResponse| {
                !margin.has_immediate_action() && margin.steady_sensitivities[action] * deviation >= 0.0
            };
            if violated.is_some_and(is_cleared) {
                continue;
            }
            let size = (RETREAT_FRACTION * deviation.abs()).max(RETREAT_STEP * design.amplitudes[action]);
            self.offsets.shift_offset(action, &weights, -deviation.clamp(-size, size));
        }
        self.loss_scale *= if violated.is_none() { 0.3 } else { 1.0 };
        self.step_scale *= 0.7;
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

    fn list_points<'a>(&self, design: &Design, samples: &'a [Sample], buffer_scales: &[f64]) -> Vec<Point<'a>> {
        let create_point = |(index, sample): (usize, &'a Sample)| {
            let deviations = self.plan_deviations(design, sample);
            let predict_slack = |(margin, response): (usize, &MarginResponse)| {
                // An action that acts at once is withdrawn when the margin needs it.
                let withdraw_immediate = |later: &Sample| {
                    let sensitivities =
                        if self.is_manual { &response.steady_sensitivities } else { &response.immediate_sensitivities };
                    let applied = later
                        .deviations
                        .iter()
                        .zip(&later.execution_errors)
                        .map(|(advised, error)| f64::from(advised + error));
                    f64::from(later.margins[margin])
                        - sensitivities.iter().zip(applied).map(|(sensitivity, value)| sensitivity * value).sum::<f64>()
                };
                let later_samples =
                    samples[index..].iter().take(self.count_delay_steps(design.count_block_steps())).step_by(2);
                let mut slack = later_samples.map(withdraw_immediate).fold(f64::MAX, f64::min);
                for (action, deviation) in
                    deviations.iter().enumerate().filter(|(action, _)| !response.is_immediate(*action))
                {
                    let applied = if self.is_manual {
                        design.amplitudes[action].copysign(response.steady_sensitivities[action])
                    } else {
                        f64::from(sample.deviations[action] - sample.dither[action])
                    };
                    slack += response.steady_sensitivities[action] * (deviation - applied);
                }
                let excess = buffer_scales.get(margin).map_or(0.0, |scale| scale - 1.0);
                slack - response.noise * (1.0 + f64::from(response.has_immediate_action()) * VIOLATION_RESERVE * excess)
            };
            let slacks = self.margin_responses.iter().enumerate().map(predict_slack).collect();
            Point {
                sample,
                knot_weights: compute_knot_weights(&design.observations, &sample.observation),
                deviations,
                slacks,
            }
        };
        let controlled = samples.iter().enumerate().rev().filter(|(_, sample)| sample.is_controlled);
        controlled.take(RECENT_BLOCK_COUNT * design.count_block_steps()).map(create_point).collect()
    }

    /// Returns the change of `action`'s offset among the weighted `neighbours`, and whether a barrier guards it.
    fn compute_step(
        &self,
        design: &Design,
        response: &Response,
        neighbours: &[(&Point, f64)],
        action: usize,
        is_blind: bool,
    ) -> (f64, bool) {
        let total_weight: f64 = neighbours.iter().map(|neighbour| neighbour.1).sum();
        let average = |get_value: &dyn Fn(&Point) -> f64| {
            neighbours.iter().map(|(point, weight)| weight * get_value(point)).sum::<f64>() / total_weight
        };
        let average_guidance =
            |get_value: &dyn Fn(Guidance) -> f32| average(&|point| get_value(point.sample.guidance[action]).into());
        let model_slope = Estimate {
            mean: average_guidance(&|guidance| guidance.gradient),
            variance: average_guidance(&|guidance| guidance.gradient_error).powi(2),
        };
        let score = combine_slopes(model_slope, response.estimate_slopes(design, action));
        let (direction, amplitude) = (score.signum(), design.amplitudes[action]);
        let deviation = average(&|point| point.deviations[action]);

        // Where the plant lacks a constraint's sensor, an action counts as guarded only by a constraint that it moves at once.
        let is_guarded = self.margin_responses.iter().any(|margin| {
            direction * margin.list_guarding_sensitivities()[action] < 0.0
                && (!is_blind || margin.has_immediate_action())
        });
        let shared_distance = direction * (average_guidance(&|guidance| guidance.shared_deviation) - deviation);
        let fleet_step = (FLEET_STEP_FRACTION * shared_distance).min(FLEET_STEP * amplitude);

        let max_step = match is_guarded {
            true => (if self.is_immediate(action) { IMMEDIATE_STEP } else { LOCAL_STEP } * amplitude).max(fleet_step),
            false if response.monitor.is_none() => 0.0,
            false if is_blind => {
                let bound = average_guidance(&|guidance| guidance.region[usize::from(direction > 0.0)]);
                (FLEET_STEP_FRACTION * direction * (BLIND_REGION_FACTOR * bound - deviation)).min(amplitude)
            }
            false => (LOCAL_STEP * amplitude).max(fleet_step),
        };
        // An offset that limits, constraints or the operator keep from the plant must not wind up.
        let is_applied = |Point { sample, deviations, .. }: &Point| {
            let headroom = 0.5 * (amplitude + f64::from(sample.deviations[action].abs()));
            let is_corrected = direction * f64::from(sample.corrections[action]) < -0.1 * amplitude;
            let is_wound_up =
                is_corrected && direction * (deviations[action] - f64::from(sample.deviations[action])) > headroom;
            f64::from(sample.is_followed && !is_wound_up)
        };
        let confidence = (score.abs() - if is_guarded { 0.2 } else { 1.5 }).clamp(0.0, 1.0)
            * (2.0 * average(&is_applied) - 0.5).clamp(0.0, 1.0);
        let mut guards = self
            .margin_responses
            .iter()
            .enumerate()
            .filter(|(_, margin)| direction * margin.list_guarding_sensitivities()[action] < 0.0);
        let is_reliable =
            guards.any(|(index, margin)| index < self.declared_margin_count || margin.is_immediate(action));
        let scale = if direction * deviation < -amplitude {
            1.0
        } else {
            self.step_scale * if is_reliable { 1.0 } else { self.loss_scale }
        };
        let mut step = direction * scale * confidence * max_step;
        for (index, margin) in
            self.margin_responses.iter().enumerate().filter(|(_, margin)| !margin.is_immediate(action))
        {
            let sensitivity = margin.steady_sensitivities[action];
            let level = if self.is_manual { 0.0 } else { SLACK_LEVELS[usize::from(margin.has_immediate_action())] };
            let slack = compute_quantile(neighbours.iter().map(|(point, _)| point.slacks[index]), level);
            // Sensitivities grow near a constraint, so a step uses little of the slack.
            let allowance = (0.2 * slack).min(0.5 * slack);
            if sensitivity != 0.0 && sensitivity * step < -allowance {
                let max_retreat = (-sensitivity.signum() * deviation).clamp(0.0, amplitude);
                step = sensitivity.signum() * (-allowance / sensitivity.abs()).min(max_retreat);
            }
        }
        (step, is_guarded)
    }
}

/// Returns the score of the precision-weighted mean of the site model's slope and the measured secant and tangent.
fn combine_slopes(model: Estimate, measured: Option<[Estimate; 2]>) -> f64 {
    let unknown = Estimate { mean: 0.0, variance: 0.0 };
    let [secant, tangent] = measured.unwrap_or([unknown; 2]);
    // Only the tangent is measured at the current offset. The others also carry the error of the curvature, which is
    // at least as large as the tangent proves.
    let widen_error = |slope: Estimate, relative_error: f64| {
        let proven_variance =
            f64::from(tangent.variance > 0.0) * (slope.mean - tangent.mean).powi(2) - 4.0 * tangent.variance;
        let variance = slope.variance + (relative_error * slope.mean).powi(2).max(proven_variance);
        if slope.variance > 0.0 { Estimate { variance, ..slope } } else { unknown }
    };
    let slopes = [widen_error(model, CURVATURE_ERROR), widen_error(secant, 2.0 * CURVATURE_ERROR), tangent];
    let slopes = slopes.iter().filter(|slope| slope.variance > 0.0);
    let precision: f64 = slopes.clone().map(|slope| slope.variance.recip()).sum();
    Estimate { mean: slopes.map(|slope| slope.mean / slope.variance).sum(), variance: precision }.get_score()
}
