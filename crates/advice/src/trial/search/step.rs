//! The size and direction of an offset's step after a block.

use super::{RECENT_BLOCK_COUNT, Search};
use crate::policy::Guidance;
use crate::regression::{Estimate, compute_quantile};
use crate::trial::offsets::{KnotWeights, compute_knot_weights};
use crate::trial::response::{MarginResponse, Response};
use crate::trial::{Design, Sample};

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
/// much further; at 2, its own logged offsets would widen the region without bound.
const BLIND_REGION_FACTOR: f64 = 1.7;
/// The fraction of the states in which an offset may exceed the slack and leave the rest to the barrier: one that
/// corrects this action, and one that corrects another.
const SLACK_LEVELS: [f64; 2] = [0.4, 0.05];
/// Where a barrier has failed, delayed actions leave this many times its extra buffer unused.
const VIOLATION_RESERVE: f64 = 6.0;
/// The standard errors that a slope needs for a step toward a barrier, for another step, and for the latter without the
/// site model's evidence.
const MIN_GUARDED_SCORE: f64 = 0.2;
const MIN_UNGUARDED_SCORE: f64 = 1.5;
const MIN_MEASURED_SCORE: f64 = 0.7;
const UNKNOWN_SLOPE: Estimate = Estimate { mean: 0.0, variance: 0.0 };

/// A recent controlled sample, with what the search would plan there now.
pub(super) struct Point<'a> {
    pub sample: &'a Sample,
    pub knot_weights: KnotWeights,
    pub deviations: Vec<f64>,
    /// For each margin, its predicted minimum under `deviations` until the plant has settled.
    slacks: Vec<f64>,
}

impl Search {
    pub(super) fn list_points<'a>(
        &self,
        design: &Design,
        samples: &'a [Sample],
        buffer_scales: &[f64],
    ) -> Vec<Point<'a>> {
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
    pub(super) fn compute_step(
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
        let measured_slopes = response.estimate_slopes(design, action);
        let score = combine_slopes(model_slope, measured_slopes);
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
            false if direction * combine_slopes(UNKNOWN_SLOPE, measured_slopes) < MIN_MEASURED_SCORE => 0.0,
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
        let confidence = (score.abs() - if is_guarded { MIN_GUARDED_SCORE } else { MIN_UNGUARDED_SCORE })
            .clamp(0.0, 1.0)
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
    let [secant, tangent] = measured.unwrap_or([UNKNOWN_SLOPE; 2]);
    // Only the tangent is measured at the current offset. The others also carry the error of the curvature, which is
    // at least as large as the tangent proves.
    let widen_error = |slope: Estimate, relative_error: f64| {
        let proven_variance =
            f64::from(tangent.variance > 0.0) * (slope.mean - tangent.mean).powi(2) - 4.0 * tangent.variance;
        let variance = slope.variance + (relative_error * slope.mean).powi(2).max(proven_variance);
        if slope.variance > 0.0 { Estimate { variance, ..slope } } else { UNKNOWN_SLOPE }
    };
    let slopes = [widen_error(model, CURVATURE_ERROR), widen_error(secant, 2.0 * CURVATURE_ERROR), tangent];
    let slopes = slopes.iter().filter(|slope| slope.variance > 0.0);
    let precision: f64 = slopes.clone().map(|slope| slope.variance.recip()).sum();
    Estimate { mean: slopes.map(|slope| slope.mean / slope.variance).sum(), variance: precision }.get_score()
}
