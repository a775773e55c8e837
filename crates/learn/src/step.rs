//! One step of policy improvement. The coordinator takes it with the whole ensemble, and a site with its own twins.

use pessimist_nn::{Matrix, Mlp};
use serde::{Deserialize, Serialize};

use crate::combination::CombinedEstimate;
use crate::random::Generator;
use crate::statistics::{compute_cosine, compute_median, compute_weighted_mean};
use crate::training::{Fit, scale_learning_rate};
use crate::{Ablation, RoundPosition, Settings};

/// The policy returns to the data where fewer sites than this, times the root of the site count, support its action.
const REQUIRED_SUPPORT: f32 = 0.1;
/// Larger fleets require no more support than this one, since they can measure the bias of extrapolated slopes.
const MAX_SUPPORT_SITE_COUNT: usize = 12;
/// The return to the data ends this many standard deviations from it, which leaves the policy room for feedback.
const FALLBACK_TOLERANCE: f32 = 2.5;
/// The length of a step toward the data, per standard deviation beyond the tolerance.
const FALLBACK_RATE: f32 = 0.5;
/// The share of the last step that the next one repeats.
const MOMENTUM: f32 = 0.5;
/// The step size at the end of a run, relative to its start.
const FINAL_STEP_FACTOR: f32 = 0.1;
/// Steps grow while the cosine between consecutive ones is above this, and shrink while it is below.
const TARGET_AGREEMENT: f32 = 0.3;
/// `Settings::step_size` suits a run of this many rounds. A shorter run starts with longer steps.
const USUAL_ROUND_COUNT: f32 = 40.0;
/// Bounds the factor that agreeing steps put on the step size.
const MAX_GAIN: f32 = 2.0;
/// The step shrinks while less than this share of the fleet's support is present.
const FULL_STEP_PRESENCE: f32 = 0.5;
const LEARNING_RATE: f32 = 4e-3;

/// What one step remembers for the next.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StepState {
    /// The policy before the last step.
    previous_policy: Option<Mlp>,
    /// Each action's factor on the step size.
    gains: Vec<f32>,
}

impl StepState {
    pub fn is_initial(&self) -> bool {
        self.previous_policy.is_none()
    }

    /// Drops the momentum, after `policy` has replaced the result of the last step.
    pub fn restart_from(&mut self, policy: &Mlp) {
        self.previous_policy = Some(policy.clone());
    }
}

/// The inputs of one step, all in the policy's coordinates.
pub struct Step<'a> {
    pub observations: &'a Matrix,
    /// The policy's actions at `observations`, within `action_limits`.
    pub actions: &'a Matrix,
    /// One for each value of `actions`.
    pub consensus: &'a [CombinedEstimate],
    pub action_limits: &'a [[f32; 2]],
    pub site_count: usize,
    /// For each action, the share of the fleet's support that is in `consensus`.
    pub present_shares: &'a [f32],
    /// Each action's factor on this step. A factor other than 1 also drops the momentum.
    pub step_scales: &'a [f32],
    pub position: RoundPosition,
    pub settings: &'a Settings,
}

/// Evaluates `policy` and applies the limits.
pub fn compute_actions(policy: &Mlp, observations: &Matrix, action_limits: &[[f32; 2]]) -> Matrix {
    let mut actions = policy.predict_rows(observations);
    apply_limits(&mut actions, action_limits);
    actions
}

/// Returns the derivative of a policy's loss. An `output` beyond a limit already gives that limit, so it gets only a
/// small weight, which keeps it near enough to return.
pub fn compute_action_error(output: f32, target: f32, [min, max]: [f32; 2]) -> f32 {
    (output - target) * if output.clamp(min, max) == target { 0.02 } else { 1.0 }
}

/// A round is as complete as its least supported action.
pub fn find_least_share(present_shares: &[f32]) -> f32 {
    present_shares.iter().copied().fold(1.0, f32::min)
}

/// Clamps each column of `values` to its `[min, max]`.
pub fn apply_limits(values: &mut Matrix, limits: &[[f32; 2]]) {
    for row in values.iterate_rows_mut() {
        row.iter_mut().zip(limits).for_each(|(value, &[min, max])| *value = value.clamp(min, max));
    }
}

impl Step<'_> {
    /// Moves `policy` along the lower bound, by fitting it to shifted actions for `step_count` gradient steps.
    pub fn improve_policy(
        &self,
        policy: &mut Mlp,
        state: &mut StepState,
        step_count: usize,
        should_stop: &dyn Fn() -> bool,
        generator: &mut Generator,
    ) {
        let previous_policy = state.previous_policy.replace(policy.clone());
        let previous_actions =
            compute_actions(previous_policy.as_ref().unwrap_or(policy), self.observations, self.action_limits);

        state.gains.resize(self.action_limits.len(), self.get_first_gain());
        let mut targets = self.actions.clone();
        let shift_action = |(action, gain)| self.shift_targets(action, gain, &previous_actions, &mut targets);
        let units: Vec<f32> = state.gains.iter_mut().enumerate().map(shift_action).collect();

        // A fit also changes the policy between the probes, so a short step gets a low learning rate.
        let length =
            self.step_scales.iter().copied().fold(0.0, f32::max).min(1.0) * self.position.get_decay(FINAL_STEP_FACTOR);
        let learning_rate = scale_learning_rate(LEARNING_RATE * length.sqrt(), policy.get_architecture());
        let fit = Fit { step_count, learning_rate, should_stop };
        fit.train_network(policy, self.observations, &targets, generator, |row, output, gradient| {
            for (action, (gradient, &target)) in gradient.iter_mut().zip(targets.get_row(row)).enumerate() {
                *gradient =
                    compute_action_error(output[action], target, self.action_limits[action]) / units[action].powi(2);
            }
        });
    }

    fn get_first_gain(&self) -> f32 {
        (USUAL_ROUND_COUNT / self.position.round_count as f32).powf(0.8).clamp(1.0, 5.0)
    }

    /// Shifts one column of `targets` and adapts its `gain`. Returns the action's unit: its typical logged deviation.
    fn shift_targets(&self, action: usize, gain: &mut f32, previous_actions: &Matrix, targets: &mut Matrix) -> f32 {
        let column: Vec<&CombinedEstimate> =
            self.consensus.iter().skip(action).step_by(self.action_limits.len()).collect();
        let unit = compute_median(column.iter().map(|consensus| consensus.deviation)).max(1e-6);
        let directions = self.compute_directions(&column, unit, self.present_shares[action]);
        let presence = (find_least_share(self.present_shares) / FULL_STEP_PRESENCE).min(1.0);
        let pairs = self.actions.iterate_rows().zip(previous_actions.iterate_rows());
        let previous_moves: Vec<f32> = pairs.map(|(current, previous)| current[action] - previous[action]).collect();
        let agreement = compute_cosine(&directions, &previous_moves);
        if let Some(agreement) = agreement {
            *gain = (*gain * (0.7 * presence * (agreement - TARGET_AGREEMENT)).exp())
                .clamp(0.1, MAX_GAIN.max(self.get_first_gain()));
        }
        let scale = self.step_scales[action];
        let size =
            self.settings.step_size * unit * *gain * scale * presence * self.position.get_decay(FINAL_STEP_FACTOR);
        let has_overshot = presence > 0.5 && agreement.is_some_and(|agreement| agreement < 0.0);
        let momentum =
            if scale == 1.0 && !has_overshot && !self.settings.is_ablated(Ablation::Momentum) { MOMENTUM } else { 0.0 };
        let [min, max] = self.action_limits[action];
        for ((target, direction), previous_move) in targets.iterate_rows_mut().zip(directions).zip(previous_moves) {
            target[action] = (target[action] + size * direction + momentum * previous_move).clamp(min, max);
        }
        unit
    }

    /// Returns one action's direction at each probe: along the lower bound where the logs cover the state and the
    /// action, and toward the logged actions elsewhere.
    fn compute_directions(&self, column: &[&CombinedEstimate], unit: f32, present_share: f32) -> Vec<f32> {
        let required_support =
            present_share * REQUIRED_SUPPORT * (self.site_count.min(MAX_SUPPORT_SITE_COUNT) as f32).sqrt();
        let has_fallback = !self.settings.is_ablated(Ablation::Fallback);

        let get_coverage = |consensus: &CombinedEstimate| match has_fallback {
            true => consensus.familiarity * (consensus.support / required_support).min(1.0),
            false => 1.0,
        };
        let typical_slope = compute_weighted_mean(column.iter().map(|&at| (at.slope.abs(), get_coverage(at))));
        let get_direction = |&consensus: &&CombinedEstimate| {
            // Slopes vary tenfold between states. This local scale shortens the step where the critics disagree or
            // the return bends, and as the slopes vanish near the optimum.
            let scale = 0.2 * typical_slope + consensus.spread + unit * consensus.curvature + f32::MIN_POSITIVE;
            let (coverage, ascent) = (get_coverage(consensus), (consensus.lower_bound / scale).clamp(-3.0, 3.0));
            let excess =
                consensus.data_direction - consensus.data_direction.clamp(-FALLBACK_TOLERANCE, FALLBACK_TOLERANCE);
            coverage * ascent + (1.0 - coverage) * FALLBACK_RATE * excess
        };
        column.iter().map(get_direction).collect()
    }
}
