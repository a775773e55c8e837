//! Separates the effect of advice from everything else that moves the cost reference's residual.
//!
//! The residual of each [`Sample`] is a weighted sum of hidden states, each a random walk or a first-order
//! autoregression. Advice is switched on and off at random, and the other states do not follow those switches. A Kalman
//! smoother (Durbin and Koopman, 2012, section 4.5) gives the states' posterior means. The same pass re-estimates their
//! variances from the live samples (MacKay, 1992), so a meter or a tariff that differs from the log's needs no rule.

use std::array::from_fn;
use std::collections::VecDeque;

use pessimist_stats::compute_quantile;
use serde::{Deserialize, Serialize};

use super::lasting_cost::{LastingCost, LastingCostEvidence, SLOW};
use super::parameters::ReferenceParameters;
use crate::regression::{add_scaled, compute_dot};
use crate::settings::HOURS_PER_DAY;

/// The index of the lasting effect of advice. All states are fractions of the cost, and advice causes those before
/// [`LEVEL`].
pub(super) const EFFECT: usize = 0;
/// The index of the transient after each switch of control, as from stored heat.
pub(super) const SWITCH: usize = 1;
/// The index of the transient's error in one sample.
pub(super) const SWITCH_NOISE: usize = 2;
/// The index of the remaining effect of advice, which lasts a few hours.
pub(super) const ADVICE_ERROR: usize = 3;
/// The first of three states: how the effect varies with the cost, and with the cosine and the sine of the time of day.
pub(super) const EFFECT_PATTERN: usize = 4;
/// The index of the own controller's lasting residual in proportion to the predicted cost, as from a changed price.
pub(super) const LEVEL: usize = 7;
/// The index of a second level for predicted costs near 0, to which errors are not proportional.
pub(super) const OFFSET: usize = 8;
/// The index of the reference's error that lasts for hours.
pub(super) const ERROR: usize = 9;
/// The index of one sample's noise.
pub(super) const NOISE: usize = 10;
/// The first of two states, which in turn hold the error of the meter's latest reading. That error cancels in the next
/// sample.
pub(super) const READING: usize = 11;
/// The first of the sines and cosines of a day's first five harmonics, as for a night tariff.
pub(super) const DAILY: usize = 13;
const STATE_COUNT: usize = 23;
/// For each state, the index of the variance that it shares with the states of its kind.
const KINDS: [usize; STATE_COUNT] = [0, 1, 2, 3, 4, 4, 4, 5, 5, 6, 7, 8, 8, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9];
const KIND_COUNT: usize = 10;

/// The smoother's window: a fortnight with the default block length. An older sample's loss is final.
const MAX_SAMPLE_COUNT: usize = 168;
/// The time constant of the state [`ERROR`].
const ERROR_HOURS: f64 = 6.0;
/// The time constant of the daily pattern and of the transient's size.
const PATTERN_HOURS: f64 = 60.0 * HOURS_PER_DAY;
/// The cap on the time between two samples. A longer gap adds no further uncertainty.
pub(super) const MAX_GAP_HOURS: f64 = 25.0 * HOURS_PER_DAY;
/// The prior of each variance counts as this many observations.
const PRIOR_COUNT: f64 = 2.0;
/// The standard score from which a change counts as a jump.
const MIN_JUMP_SCORE: f64 = 3.5;
/// The most jumps in the window. More frequent changes are noise or a pattern, whose variances must grow instead.
const MAX_JUMP_COUNT: usize = 6;

pub(super) type Vector = [f64; STATE_COUNT];
type Matrix = [Vector; STATE_COUNT];

/// Sums over consecutive steps, in hours of the mean cost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Sample {
    pub residual: f64,
    /// The residual that a unit of each state causes.
    pub loadings: Vector,
    /// The hours since the end of the previous sample.
    pub elapsed_hours: f64,
    /// If the reference has changed before this sample, a level `b` becomes `offset + scale * b`.
    pub conversion: Option<[f64; 2]>,
    /// Whether the own controller has acted for long enough to measure the level.
    pub has_baseline: bool,
    /// The variance of a jump of the level and, under advice, of the effect. Only a baseline block tells the two apart.
    pub jump_variance: f64,
    /// The cost times each moving average of the advised time. See [`super::lasting_cost`].
    #[serde(default)]
    pub exposures: [f64; 2],
}

/// One sample's residual, less what the own controller would have had.
#[derive(Clone, Copy)]
pub(super) struct LossEstimate {
    /// The loss under the posterior means of the states.
    pub posterior: f64,
    /// The loss if advice has caused every change since the latest baseline block.
    pub provisional: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Smoother {
    pub samples: VecDeque<Sample>,
    /// The mean and the covariance of the states before the first of `samples`.
    mean: Vector,
    covariance: Matrix,
    /// For each kind of state, in the stationary case or per day of a random walk.
    variances: Option<[f64; KIND_COUNT]>,
    /// The states of the own controller's residual, as the latest baseline block predicts them.
    pub baseline: Vector,
    /// What `mean` would be if each of the [`Sample::exposures`] were the residual.
    #[serde(default)]
    exposure_means: [Vector; 2],
    /// From the samples before the first of `samples`.
    #[serde(default)]
    evidence: LastingCostEvidence,
    /// The states describe the residual without its charged fraction.
    #[serde(default)]
    pub lasting_cost: LastingCost,
}

/// How the states move before one sample: `offset + retention * state`, plus noise.
struct Transition {
    retentions: Vector,
    level_offset: f64,
    /// The fraction of each state's variance that its noise has.
    shares: Vector,
    noise_variances: Vector,
}

/// What the forward pass leaves for the backward one.
struct Update {
    transition: Transition,
    gain: Vector,
    innovation: f64,
    precision: f64,
}

/// The gradient of the log-likelihood by each state's noise before one sample, and that gradient's variance.
type Score = [Vector; 2];

fn multiply_vector(matrix: &Matrix, vector: &Vector) -> Vector {
    matrix.each_ref().map(|row| compute_dot(row, vector))
}

impl Transition {
    /// With `is_first`, the patterns start anew. An earlier estimate under too small a variance would otherwise persist.
    fn new(sample: &Sample, variances: &[f64; KIND_COUNT], is_first: bool) -> Self {
        let [level_offset, level_scale] = sample.conversion.unwrap_or([0.0, 1.0]);
        let [error_retention, pattern_retention] =
            [ERROR_HOURS, PATTERN_HOURS].map(|hours| (-sample.elapsed_hours / hours).exp());
        let retentions: Vector = from_fn(|index| match index {
            EFFECT => 1.0,
            LEVEL | OFFSET => level_scale,
            ERROR => error_retention,
            ADVICE_ERROR => error_retention.powi(3),
            SWITCH_NOISE | NOISE => 0.0,
            READING..DAILY => f64::from(sample.loadings[index] < 0.0),
            _ => f64::from(!is_first) * pattern_retention,
        });
        let shares: Vector = from_fn(|index| match index {
            // Another reference errs as differently as the same one does a day later.
            LEVEL | OFFSET if sample.conversion.is_some() => {
                1.0 + level_scale.min(1.0) * sample.elapsed_hours / HOURS_PER_DAY
            }
            EFFECT | LEVEL | OFFSET => sample.elapsed_hours / HOURS_PER_DAY,
            _ => 1.0 - retentions[index].powi(2),
        });
        let noise_variances = from_fn(|index| {
            shares[index] * variances[KINDS[index]] + f64::from(sample.can_jump(index)) * sample.jump_variance
        });
        Self { retentions, level_offset, shares, noise_variances }
    }

    fn advance_mean(&self, mean: &mut Vector) {
        mean.iter_mut().zip(self.retentions).for_each(|(value, retention)| *value *= retention);
        mean[LEVEL] += self.level_offset;
    }

    fn scale_matrix(&self, matrix: &mut Matrix) {
        for (row, factor) in matrix.iter_mut().zip(self.retentions) {
            row.iter_mut().zip(self.retentions).for_each(|(value, retention)| *value *= factor * retention);
        }
    }
}

impl Sample {
    fn can_jump(&self, index: usize) -> bool {
        index == LEVEL || [EFFECT, OFFSET].contains(&index) && self.loadings[index] > 0.0
    }

    /// Returns the part of the residual that `states` attribute to the own controller.
    pub fn predict_baseline(&self, states: &Vector) -> f64 {
        compute_dot(&self.loadings[LEVEL..], &states[LEVEL..])
    }

    /// Returns the residual that `states` and `lasting_cost` leave to advice, plus the whole lasting cost that this
    /// sample's advice will cause.
    fn compute_loss(&self, states: &Vector, lasting_cost: f64) -> f64 {
        self.residual - self.predict_baseline(states) + lasting_cost * (self.loadings[EFFECT] - self.exposures[SLOW])
    }

    /// Filters the exposures as `update` has filtered the residual less `lasting_cost`.
    fn update_evidence(
        &self,
        (update, lasting_cost): (&Update, f64),
        means: &mut [Vector; 2],
        evidence: &mut LastingCostEvidence,
    ) {
        let [fast, slow] = from_fn(|index| {
            let mean = &mut means[index];
            *mean = from_fn(|state| update.transition.retentions[state] * mean[state]);
            let innovation = self.exposures[index] - compute_dot(&self.loadings, mean);
            add_scaled(mean, &update.gain, innovation);
            innovation
        });
        evidence.add_sample(
            [fast, slow, update.innovation + lasting_cost * slow],
            update.precision,
            self.elapsed_hours,
        );
    }

    /// One step of the Kalman filter.
    fn update_states(
        &self,
        (transition, lasting_cost): (Transition, f64),
        mean: &mut Vector,
        covariance: &mut Matrix,
    ) -> Update {
        transition.advance_mean(mean);
        transition.scale_matrix(covariance);
        (0..STATE_COUNT).for_each(|index| covariance[index][index] += transition.noise_variances[index]);
        let cross = multiply_vector(covariance, &self.loadings);
        let precision = compute_dot(&cross, &self.loadings).recip();
        let gain = cross.map(|value| value * precision);
        let innovation = self.residual - lasting_cost * self.exposures[SLOW] - compute_dot(&self.loadings, mean);
        add_scaled(mean, &gain, innovation);
        for (row, factor) in covariance.iter_mut().zip(cross) {
            // This order of the factors keeps the matrix exactly symmetric.
            row.iter_mut().zip(cross).for_each(|(value, other)| *value -= factor * other * precision);
        }
        Update { transition, gain, innovation, precision }
    }
}

impl Smoother {
    /// Removes the oldest sample if there are too many, and returns whether it did.
    pub fn remove_expired_sample(&mut self) -> bool {
        let Some(variances) = self.variances.filter(|_| self.samples.len() > MAX_SAMPLE_COUNT) else { return false };
        let sample = self.samples.pop_front().expect("there are samples");
        let transition = Transition::new(&sample, &variances, false);
        let update = sample.update_states(
            (transition, self.lasting_cost.get_charged_fraction()),
            &mut self.mean,
            &mut self.covariance,
        );
        sample.update_evidence(
            (&update, self.lasting_cost.get_charged_fraction()),
            &mut self.exposure_means,
            &mut self.evidence,
        );
        true
    }

    /// Returns an estimate for each sample, and moves the variances toward their posterior mode.
    pub fn estimate_losses(&mut self, reference: &ReferenceParameters, price_factor: f64) -> Vec<LossEstimate> {
        /// The most jumps that one estimate adds. Each costs another pass.
        const MAX_NEW_JUMP_COUNT: usize = 2;
        /// The prior standard deviation of the state [`EFFECT`].
        const INITIAL_EFFECT_DEVIATION: f64 = 0.2;
        let priors = self.list_prior_variances(reference, price_factor);
        let variances = self.variances.unwrap_or_else(|| {
            self.covariance[EFFECT][EFFECT] = INITIAL_EFFECT_DEVIATION.powi(2);
            priors
        });
        let mut new_jump_count = 0;
        loop {
            let (updates, provisional_losses) = self.run_filter(&variances);
            let (scores, initial_gradient) = self.compute_scores(&updates);
            if new_jump_count < MAX_NEW_JUMP_COUNT && self.add_jump(&scores) {
                new_jump_count += 1;
                continue;
            }
            self.update_variances([variances, priors], &updates, &scores);
            let mut states = self.mean;
            add_scaled(&mut states, &multiply_vector(&self.covariance, &initial_gradient), 1.0);
            let estimate_loss = |(index, sample): (usize, &Sample)| {
                let transition = &updates[index].transition;
                transition.advance_mean(&mut states);
                states = from_fn(|state| states[state] + transition.noise_variances[state] * scores[index][0][state]);
                let posterior = sample.compute_loss(&states, self.lasting_cost.get_charged_fraction());
                LossEstimate { posterior, provisional: provisional_losses[index] }
            };
            let estimates = self.samples.iter().enumerate().map(estimate_loss).collect();
            self.update_lasting_cost(&updates);
            return estimates;
        }
    }

    fn update_lasting_cost(&mut self, updates: &[Update]) {
        let (mut means, mut evidence) = (self.exposure_means, self.evidence);
        for (sample, update) in self.samples.iter().zip(updates) {
            sample.update_evidence((update, self.lasting_cost.get_charged_fraction()), &mut means, &mut evidence);
        }
        let earlier_cost = self.lasting_cost;
        self.lasting_cost = evidence.estimate_cost(earlier_cost);
        let change = self.lasting_cost.get_charged_fraction() - earlier_cost.get_charged_fraction();
        add_scaled(&mut self.mean, &self.exposure_means[SLOW], -change);
    }

    /// Returns the prior variances at a plant whose costs are `price_factor` times the log's.
    fn list_prior_variances(&self, reference: &ReferenceParameters, price_factor: f64) -> [f64; KIND_COUNT] {
        /// The number of latest changes between samples whose median estimates the noise. Jumps would explain new noise
        /// for days, but they hardly move that median.
        const RECENT_COUNT: usize = 8;
        let values = self.samples.iter().rev().map(|sample| sample.residual / sample.loadings[ERROR]);
        let changes = values.clone().zip(values.skip(1)).map(|(later, earlier)| (later - earlier).abs());
        let change = compute_quantile(changes.chain(std::iter::repeat(0.0)).take(RECENT_COUNT), 0.5);
        let error = price_factor * reference.hourly_error.max(0.01);
        let [effect, switch, switch_noise, effect_pattern, level, daily] = [
            0.02,
            0.2,
            0.1,
            0.03,
            (0.5 * reference.daily_error).hypot(0.015),
            (0.3 * reference.hourly_error).max(0.01),
        ]
        .map(|deviation| price_factor * deviation);
        // A pattern that advised hours show is just as probably the plant's own.
        let daily = self.variances.map_or(daily, |variances| variances[KINDS[EFFECT_PATTERN]].sqrt().max(daily));
        let (noise, reading) = (0.5 * error.max(change), (0.3 * error).max(change - error));
        [effect, switch, switch_noise, 0.4 * error, effect_pattern, level, 0.7 * error, noise, reading, daily]
            .map(|deviation| deviation * deviation)
    }

    fn run_filter(&mut self, variances: &[f64; KIND_COUNT]) -> (Vec<Update>, Vec<f64>) {
        let (mut mean, mut covariance) = (self.mean, self.covariance);
        self.baseline = mean;
        let filter_sample = |(index, sample): (usize, &Sample)| {
            let transition = Transition::new(sample, variances, index == 0);
            let update = sample.update_states(
                (transition, self.lasting_cost.get_charged_fraction()),
                &mut mean,
                &mut covariance,
            );
            update.transition.advance_mean(&mut self.baseline);
            let loss = sample.compute_loss(&self.baseline, self.lasting_cost.get_charged_fraction());
            if sample.has_baseline {
                self.baseline = mean;
            }
            (update, loss)
        };
        self.samples.iter().enumerate().map(filter_sample).unzip()
    }

    /// The backward pass. Also returns the gradient by the states before the first sample.
    fn compute_scores(&self, updates: &[Update]) -> (Vec<Score>, Vector) {
        let (mut gradient, mut information) = (Vector::default(), Matrix::default());
        let mut scores = vec![Score::default(); updates.len()];
        for ((Sample { loadings, .. }, update), score) in self.samples.iter().zip(updates).zip(&mut scores).rev() {
            let Update { transition, gain, innovation, precision } = update;
            let weight = innovation * precision - compute_dot(gain, &gradient);
            add_scaled(&mut gradient, loadings, weight);
            let product = multiply_vector(&information, gain);
            let factor = precision + compute_dot(gain, &product);
            for (index, row) in information.iter_mut().enumerate() {
                add_scaled(row, loadings, factor * loadings[index] - product[index]);
                add_scaled(row, &product, -loadings[index]);
            }
            *score = [gradient, from_fn(|index| information[index][index])];
            gradient = from_fn(|index| transition.retentions[index] * gradient[index]);
            transition.scale_matrix(&mut information);
        }
        (scores, gradient)
    }

    /// Adds the jump that explains most, if one is significant. It may displace the smallest.
    fn add_jump(&mut self, scores: &[Score]) -> bool {
        let candidates =
            self.samples.iter().zip(scores).enumerate().flat_map(|(index, (sample, [gradient, variance]))| {
                let states = [EFFECT, LEVEL, OFFSET]
                    .into_iter()
                    .filter(|&state| sample.can_jump(state) && variance[state] > 1e-6);
                states.map(move |state| (index, gradient[state].powi(2) / variance[state], variance[state]))
            });
        let best = candidates.max_by(|left, right| left.1.total_cmp(&right.1));
        let Some((index, square, variance)) = best.filter(|best| best.1 > MIN_JUMP_SCORE.powi(2)) else { return false };
        let others =
            self.samples.iter_mut().map(|sample| &mut sample.jump_variance).filter(|variance| **variance > 0.0);
        let mut others: Vec<_> = others.collect();
        others.sort_by(|left, right| right.total_cmp(left));
        others.into_iter().skip(MAX_JUMP_COUNT - 1).for_each(|variance| *variance = 0.0);
        self.samples[index].jump_variance += square / variance;
        true
    }

    /// Each variance becomes the sum of its noise's squares over the number of values that the samples determine. The
    /// prior of a jump is 0, so one that loses its significance vanishes.
    fn update_variances(&mut self, [variances, priors]: [[f64; KIND_COUNT]; 2], updates: &[Update], scores: &[Score]) {
        let mut sums = priors.map(|prior| [PRIOR_COUNT * prior, PRIOR_COUNT]);
        for ((sample, update), [gradient, information]) in self.samples.iter_mut().zip(updates).zip(scores) {
            let mut jump_sums = [0.0, PRIOR_COUNT];
            for (index, kind) in KINDS.into_iter().enumerate() {
                let list_terms = |variance: f64| [(variance * gradient[index]).powi(2), variance * information[index]];
                add_scaled(&mut sums[kind], &list_terms(variances[kind]), update.transition.shares[index]);
                add_scaled(&mut jump_sums, &list_terms(sample.jump_variance), sample.can_jump(index).into());
            }
            sample.jump_variance =
                Some(jump_sums[0] / jump_sums[1]).filter(|&variance| variance > 1e-12).unwrap_or(0.0);
        }
        self.variances = Some(sums.map(|[square_sum, count]| square_sum / count));
    }

    /// Returns the standard deviation of the reference's errors that last for hours, which no baseline block averages out.
    pub fn get_error_deviation(&self) -> f64 {
        self.variances.map_or(0.0, |variances| variances[KINDS[ERROR]]).sqrt()
    }

    /// Returns the standard deviation of what the meter's readings add to an hour's residual.
    pub fn get_reading_deviation(&self) -> f64 {
        self.variances.map_or(0.0, |variances| 2.0 * variances[KINDS[READING]]).sqrt()
    }

    /// Returns the standard deviation of an hour's residual around the level.
    pub fn get_hourly_deviation(&self) -> f64 {
        self.variances.map_or(0.0, |variances| (ERROR..DAILY).map(|index| variances[KINDS[index]]).sum()).sqrt()
    }
}
