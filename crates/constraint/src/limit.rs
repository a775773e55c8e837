//! Fits the limit that one margin puts on one action.
//!
//! ```text
//! limit = curve(observations) - feedback_gain * min(margin, max_margin)
//! ```
//!
//! The curve is fitted in closed loop: the log's demand is replayed against an action that follows the limit. The
//! feedback is what keeps a slow margin safe if its gain or its curve is wrong.

use nalgebra::{DMatrix, DVector};
use pessimist_stats::{compute_mean, compute_quantile};
use pessimist_task::formula::Formula;
use serde::{Deserialize, Serialize};

use crate::curve::{Curve, Term, list_terms};
use crate::feedback::{Loop, select_loop};
use crate::fleet::MergedEffect;
use crate::lag::Lag;
use crate::margin::{Bound, Margin};
use crate::regression::{Design, create_column, select_rows};
use crate::sample::Sample;

/// The violation rate that a limit is fitted to, as a fraction of the own controller's.
const OWN_MISS_FRACTION: f32 = 0.5;
/// The least and the highest violation rate that a limit is fitted to.
const MISS_RATE_RANGE: [f32; 2] = [0.002, 0.005];
/// The factor on the buffer of a margin that responds at once. Its errors are independent between steps, so each is a
/// separate violation.
const IMMEDIATE_BUFFER_FACTOR: f64 = 1.7;
/// The weight of a row in which the curve exceeds the demand, against 1 for the others.
const SAFE_ROW_WEIGHT: f64 = 0.03;
/// The number of iterations of the expectile regression.
const REWEIGHTING_COUNT: usize = 5;
/// The ridge penalties of a slope and of a change of slope.
const RIDGES: [f64; 2] = [1e-4, 3e-3];
/// The largest error of a curve that reads a load sensor, as a multiple of the error with the disturbances. Below it,
/// the sensor is preferred.
const MAX_LOAD_ERROR_FACTOR: f64 = 3.0;
/// The fraction of the logged rows with less than the usual clearance.
const CLEARANCE_LEVEL: f32 = 0.05;
/// The quantile of the replay's margins above which delayed feedback ignores a margin. Such a margin is left by an
/// earlier action, as after a handover. Correcting it would cause a violation one delay later, and so the next
/// handover.
const MAX_MARGIN_LEVEL: f32 = 0.8;
/// The number of rows to which a curve is fitted.
const ROW_COUNT: usize = 16_000;
/// The number of rows on which a curve's inputs are selected.
const SELECTION_ROW_COUNT: usize = 3000;
/// The number of usable rows that a limit needs.
const MIN_ROW_COUNT: usize = 500;
/// The length of log that a limit needs, as a multiple of the margin's lag.
const MIN_LAG_COUNT: usize = 10;
/// The number of periods of the log, which alternate between the two folds.
const PERIOD_COUNT: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    Lower,
    Upper,
}

impl Side {
    pub const ALL: [Self; 2] = [Self::Lower, Self::Upper];

    /// Returns the direction in which an action approaches its limit.
    pub fn get_sign(self) -> f32 {
        if self == Self::Lower { -1.0 } else { 1.0 }
    }

    /// Returns the side on which an action's limit protects a margin with this `gain`.
    pub(crate) fn from_gain(gain: f32) -> Self {
        if gain > 0.0 { Self::Lower } else { Self::Upper }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Limit {
    pub action_index: usize,
    /// `None` if the limit keeps an observation that another limit reads within its logged range.
    pub constraint_index: Option<usize>,
    pub bound: Bound,
    /// The margin's lasting change per unit of the action.
    pub gain: f32,
    pub lag: Lag,
    pub curve: Curve,
    /// The controlled observation that the curve reads.
    pub load_index: Option<usize>,
    pub feedback: Option<Feedback>,
    /// The margin, unless a declared constraint's sensor gives it.
    #[serde(default)]
    pub margin: Option<Formula>,
    /// How far the lagged curve is usually on the safe side of the demand, in the action's unit.
    #[serde(default)]
    pub usual_clearance: f32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Feedback {
    pub margin: Formula,
    pub gain: f32,
    /// A larger margin widens the limit no further.
    pub max_margin: f32,
}

impl Limit {
    /// `disturbances` or one of `load_candidates` are the observations that the curve may read.
    pub fn fit_margin(
        sample: &Sample,
        margin: &Margin,
        effect: &MergedEffect,
        disturbances: &[usize],
        load_candidates: &[usize],
    ) -> Option<Self> {
        let Loop { loop_gain, gain, lag, is_delay_dominant } = select_loop(sample, margin, effect);
        let action_index = effect.action_index;
        let is_known = |row: &usize| margin.values[*row].is_finite();
        let list_rows = |count: usize| -> Vec<usize> {
            sample.spread_rows(count, 1 + usize::from(lag.delay)).into_iter().filter(is_known).collect()
        };
        let (rows, selection_rows) = (list_rows(ROW_COUNT), list_rows(SELECTION_ROW_COUNT));
        if rows.len() < MIN_ROW_COUNT || sample.count_rows() < MIN_LAG_COUNT * effect.lag.count_steps() {
            return None;
        }
        // The demand and the curve are multiplied by `sign`, so that a larger value is always safer.
        let sign = gain.signum();
        let mut demands = lag.simulate_response(sample, &sample.copy_action(action_index), 0.0);
        let is_capped = margin.is_estimated && !lag.is_immediate();
        let mut last_margin = margin.values[rows[0]];
        for (demand, &value) in demands.iter_mut().zip(&margin.values) {
            last_margin = if value.is_finite() { value } else { last_margin };
            // An estimate errs on the safe side, so it does not overrule the own controller.
            let distance = if is_capped { last_margin.max(0.0) } else { last_margin };
            *demand = sign * (*demand - distance / gain);
        }
        // In closed loop, margin / |gain| = response(curve) - (demand - loop_gain * response(demand)).
        let respond = |values: &[f32]| lag.simulate_response(sample, values, loop_gain);
        let targets: Vec<f32> =
            demands.iter().zip(respond(&demands)).map(|(demand, response)| demand - loop_gain * response).collect();
        let create_design = |terms: &[Term], rows: &[usize]| {
            Design::from_columns(
                rows.len(),
                terms.iter().map(|term| select_rows(&respond(&term.compute_series(sample)), rows)),
            )
        };

        // A load sensor also shows what the other actions do to the demand. It replaces the disturbances, since a log
        // in which it follows them cannot divide their effects.
        let selection_targets = create_column(&select_rows(&targets, &selection_rows));
        let candidates = [None].into_iter().chain(load_candidates.iter().copied().map(Some)).map(|load_index| {
            let terms = list_terms(sample, if load_index.is_some() { load_index.as_slice() } else { disturbances });
            let error =
                create_design(&terms, &selection_rows).compute_residuals(selection_targets.clone(), RIDGES[0]).norm();
            (if load_index.is_some() { error } else { MAX_LOAD_ERROR_FACTOR * error }, load_index, terms)
        });
        let (_, load_index, terms) = candidates.min_by(|left, right| left.0.total_cmp(&right.0))?;

        let violation_rate = compute_mean(rows.iter().map(|&row| f32::from(margin.values[row] < 0.0)));
        let miss_rate = (OWN_MISS_FRACTION * violation_rate)
            .clamp(MISS_RATE_RANGE[0], if is_capped { 1.0 } else { MISS_RATE_RANGE[1] });
        let (weights, intercept) = fit_upper_bound(
            &create_design(&terms, &rows),
            &terms,
            &select_rows(&targets, &rows),
            miss_rate,
            if lag.is_immediate() { IMMEDIATE_BUFFER_FACTOR } else { 1.0 },
        );
        // Rounding to the action's step must not cross the limit.
        let half_step = 0.5 * sample.log.action_limits[action_index].step.unwrap_or(0.0) as f32;
        let mut curve = Curve {
            intercept: sign * (intercept as f32 * (1.0 + loop_gain) + half_step),
            terms: terms.into_iter().zip(weights).map(|(term, weight)| (term, sign * weight as f32)).collect(),
        };
        curve.restrict_extrapolation(sample, sign);
        let curves: Vec<f32> =
            (0..sample.count_rows()).map(|row| sign * curve.compute_value(sample.log.get_observation(row))).collect();
        let max_margin = if is_delay_dominant {
            let responses = respond(&curves);
            gain.abs() * compute_quantile(rows.iter().map(|&row| responses[row] - targets[row]), MAX_MARGIN_LEVEL)
        } else {
            f32::MAX
        };
        let curves = lag.simulate_response(sample, &curves, 0.0);
        let usual_clearance = compute_quantile(rows.iter().map(|&row| curves[row] - demands[row]), CLEARANCE_LEVEL);
        let feedback = margin.formula.clone().filter(|_| loop_gain > 0.0).map(|margin| Feedback {
            margin,
            gain: loop_gain / gain,
            max_margin,
        });
        let limit = Self {
            action_index,
            constraint_index: margin.constraint_index,
            bound: margin.bound,
            gain,
            lag,
            curve,
            load_index,
            feedback,
            margin: margin.formula.clone().filter(|_| margin.is_estimated || margin.constraint_index.is_none()),
            usual_clearance,
        };
        (limit.compute_value(sample.log.get_observation(rows[0])) + usual_clearance).is_finite().then_some(limit)
    }

    pub fn get_side(&self) -> Side {
        Side::from_gain(self.gain)
    }

    pub fn get_loop_gain(&self) -> f32 {
        self.feedback.as_ref().map_or(0.0, |feedback| feedback.gain * self.gain)
    }

    pub fn compute_value(&self, observation: &[f32]) -> f32 {
        // Unlike `f32::min`, the comparison keeps an unknown margin NaN.
        self.apply_feedback(
            observation,
            |&Feedback { max_margin, .. }, margin| if margin > max_margin { max_margin } else { margin },
        )
    }

    /// [`Self::compute_value`] without the feedback's `max_margin`.
    pub fn compute_linear_value(&self, observation: &[f32]) -> f32 {
        self.apply_feedback(observation, |_, margin| margin)
    }

    fn apply_feedback(&self, observation: &[f32], clamp_margin: impl Fn(&Feedback, f32) -> f32) -> f32 {
        let compute_correction =
            |feedback: &Feedback| feedback.gain * clamp_margin(feedback, feedback.margin.compute_value(observation));
        self.curve.compute_value(observation) - self.feedback.as_ref().map_or(0.0, compute_correction)
    }
}

/// Returns the weights and the intercept of a function that `miss_rate` of `targets` exceed out of sample, with its
/// distance from the mean target multiplied by `buffer_factor`.
///
/// An expectile regression gives the shape, so that the buffer is wide only where the errors are large.
fn fit_upper_bound(
    design: &Design,
    terms: &[Term],
    targets: &[f32],
    miss_rate: f32,
    buffer_factor: f64,
) -> (Vec<f64>, f64) {
    let (row_count, targets) = (targets.len(), create_column(targets));
    // A curve of one observation needs no protection against overfitting.
    let is_single = terms.iter().all(|term| term.observation_index == terms[0].observation_index);
    let get_ridge = |index: usize| RIDGES[usize::from(terms[index].knot.is_some() && !is_single)];
    let find_fold = |row: usize| row * PERIOD_COUNT / row_count % 2;
    let fit_fold = |held_out_fold: usize| {
        let (mut coefficients, mut errors) = (DMatrix::zeros(0, 0), DMatrix::zeros(row_count, 1));
        for _ in 0..REWEIGHTING_COUNT {
            let get_weight = |row: usize, _| {
                f64::from(find_fold(row) != held_out_fold) * if errors[row] < 0.0 { SAFE_ROW_WEIGHT } else { 1.0 }
            };
            coefficients = design.fit_weighted(&targets, &DVector::from_fn(row_count, get_weight), get_ridge);
            errors = &targets - &design.matrix * &coefficients;
        }
        (coefficients, errors)
    };
    let folds = [0, 1].map(fit_fold);
    let errors = (0..row_count).map(|row| folds[find_fold(row)].1[row]);
    let mut bound = 0.5 * (&folds[0].0 + &folds[1].0);
    bound[terms.len()] += compute_quantile(errors, f64::from(1.0 - miss_rate));
    let mean = design.fit_weighted(&targets, &DVector::repeat(row_count, 1.0), get_ridge);
    design.convert_coefficients((&mean + buffer_factor * (bound - &mean)).as_slice())
}
