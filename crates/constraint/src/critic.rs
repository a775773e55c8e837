//! A site's limits on all of its actions.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use pessimist_nn::Matrix;
use pessimist_stats::{compute_covariance, compute_quantile};
use pessimist_task::formula::{Formula, Instruction};
use pessimist_task::{Constraint, Log, Role, Task};
use serde::{Deserialize, Serialize};

use crate::effects::{Outcome, SiteEffects, is_logarithmic, read_sensor};
use crate::fleet::{FleetEffects, MergedEffect};
use crate::limit::{Limit, Side};
use crate::margin::{Bound, Margin, SoftSensor, list_measured_margins};
use crate::sample::Sample;

/// The effect of its usual variation that makes an action relevant to an outcome, as a fraction of the strongest
/// action's.
const MIN_EFFECT_FRACTION: f32 = 0.05;
/// The largest assumed gain of a constraint, as a multiple of that of its soft sensor's source, unless its typical gain
/// is larger.
const MAX_SOURCE_FACTOR: f32 = 1.5;
/// The loop gain from which feedback counts as strong. It corrects two thirds of an error.
const STRONG_LOOP_GAIN: f32 = 2.0;
/// The largest loop gain through a load sensor that a curve reads. A sensor that follows the action would predict the
/// demand well in the log, and be unstable in closed loop.
const MAX_LOAD_LOOP_GAIN: f32 = 0.4;
/// The candidates for the highest permitted load, as multiples of its logged peak.
const LOAD_FACTORS: [f32; 6] = [1.05, 1.1, 1.15, 1.2, 1.25, 1.3];
/// The fraction of an action's range that the highest permitted load may need.
const USABLE_RANGE_FRACTION: f64 = 0.85;
/// The quantile of a load sensor that counts as its logged peak.
const PEAK_LEVEL: f32 = 0.998;

/// The default has no limit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ConstraintCritic {
    pub(crate) action_count: usize,
    pub(crate) limits: Vec<Limit>,
    /// The actions and sides that may harm a constraint that has no limit.
    unguarded: Vec<(usize, Side)>,
    /// The entries of `unguarded` that may harm a constraint which the site does not measure.
    #[serde(default)]
    unmeasured: Vec<(usize, Side)>,
    /// For each action, the change of the reward per unit, in multiples of its magnitude. It is 0 unless it is clear.
    reward_gains: Vec<f32>,
}

/// The effects that one site assumes.
struct Effects<'a> {
    sample: &'a Sample<'a>,
    site: &'a SiteEffects,
    fleet: &'a FleetEffects,
}

impl Effects<'_> {
    fn find_effect(&self, action_index: usize, outcome: Outcome) -> Option<MergedEffect> {
        self.fleet.find_effect(self.site, action_index, outcome)
    }

    /// Returns the effect through which a margin with `sign` is best kept: the fastest, and if possible one that does
    /// not oppose an immediate constraint.
    fn select_effect(&self, outcome: Outcome, sign: f32) -> Option<MergedEffect> {
        let is_opposed = |effect: &MergedEffect| {
            self.sample.task.constraints.iter().enumerate().any(|(index, declared)| {
                let other = self.find_effect(effect.action_index, Outcome::Constraint(index));
                other.filter(|other| other.lag.is_immediate() && other.outcome != outcome).is_some_and(|other| {
                    list_signs(declared).any(|other_sign| other_sign * other.gain * sign * effect.gain < 0.0)
                })
            })
        };
        let rank_effect = |effect: &MergedEffect| {
            (!is_opposed(effect), effect.measure_size() / (effect.lag.count_steps() as f32).sqrt())
        };
        self.list_effects(outcome)
            .into_iter()
            .max_by(|left, right| rank_effect(left).partial_cmp(&rank_effect(right)).unwrap_or(Ordering::Equal))
    }

    /// Returns the relevant effects of the site's actions, the largest first.
    fn list_effects(&self, outcome: Outcome) -> Vec<MergedEffect> {
        let actions = (0..self.sample.log.action_count).filter(|&index| !self.sample.log.is_action_absent[index]);
        let mut effects: Vec<_> = actions.filter_map(|index| self.find_effect(index, outcome)).collect();
        let min_size = MIN_EFFECT_FRACTION * effects.iter().map(MergedEffect::measure_size).fold(0.0, f32::max);
        effects.retain(|effect| effect.measure_size() > min_size);
        effects.sort_by(|left, right| right.measure_size().total_cmp(&left.measure_size()));
        effects
    }

    fn fit_limit(&self, mut margin: Margin, outcome: Outcome) -> Option<Limit> {
        // A soft sensor declares that the constraint follows its source, whose effect sites without the sensor show too.
        let sign = margin.bound.get_sign();
        let select_source = || self.select_effect(Outcome::Source(margin.constraint_index?), sign);
        let mut effect = self.select_effect(outcome, sign).or_else(select_source)?;
        let source =
            margin.constraint_index.and_then(|index| self.find_effect(effect.action_index, Outcome::Source(index)));
        margin.has_soft_sensor = source.is_some_and(|source| source.gain != 0.0);
        let margin = &margin;
        if margin.is_estimated {
            effect = source.filter(|source| source.max_gain / effect.max_gain > 0.0)?;
        } else {
            // A constraint follows the source less a loss, so the source's gain is the larger and the clearer one.
            // It also bounds the few noisy measurements of a small fleet.
            let ratio = source.map(|source| source.gain / effect.max_gain).filter(|&ratio| ratio > 0.0);
            let max_factor = |ratio: f32| (MAX_SOURCE_FACTOR * ratio).max(effect.gain / effect.max_gain);
            let factor = ratio.map_or(1.0, |ratio| ratio.max(1.0).min(max_factor(ratio)));
            (effect.max_gain, effect.lag) = (factor * effect.max_gain, effect.lag.stretch_response(factor));
        }
        let is_disturbance = |&index: &usize| match self.sample.task.observations[index].role {
            Some(role) => role == Role::Disturbance,
            None => self.list_effects(Outcome::Observation(index)).is_empty(),
        };
        let (disturbances, mut loads): (Vec<_>, Vec<_>) =
            self.sample.list_varying_observations().into_iter().partition(is_disturbance);
        // Only a controlled sensor can show what another action does to an immediate constraint.
        let is_coupled = effect.lag.is_immediate() && self.sample.log.action_count > 1;
        loads.retain(|&index| is_coupled && self.measure_load_loop_gain(margin, &effect, index) < MAX_LOAD_LOOP_GAIN);
        Limit::fit_margin(self.sample, margin, &effect, &disturbances, &loads)
    }

    /// Returns how much of a change of the action would return through a curve that reads the observation `index`.
    fn measure_load_loop_gain(&self, margin: &Margin, effect: &MergedEffect, index: usize) -> f32 {
        let (log, sensor) = (&self.sample.log, read_sensor(self.sample, index));
        let compute_demand = |row: usize| {
            log.get_action(row - 1)[effect.action_index]
                - margin.values[row] / (margin.bound.get_sign() * effect.max_gain)
        };
        let pairs = self.sample.spread_rows(4000, 1).into_iter().map(|row| (sensor[row], compute_demand(row)));
        let (readings, demands): (Vec<f32>, Vec<f32>) = pairs.filter(|(_, demand)| demand.is_finite()).unzip();
        let slope = compute_covariance(&readings, &demands) / compute_covariance(&readings, &readings);
        (slope as f32
            * self.find_effect(effect.action_index, Outcome::Observation(index)).map_or(0.0, |effect| effect.gain))
        .abs()
    }

    /// Returns the sides of the actions that may reduce a margin with `sign`. An unknown effect may reduce any.
    fn list_harmful_sides(&self, outcome: Outcome, sign: f32) -> Vec<(usize, Side)> {
        let effects = self.list_effects(outcome);
        // Where the site lacks the action that keeps the margin, a local controller hides other effects until it saturates.
        let log = &self.sample.log;
        let has_effect = |index: usize| self.find_effect(index, outcome).is_some_and(|effect| effect.gain != 0.0);
        let is_hidden = (0..log.action_count).any(|index| log.is_action_absent[index] && has_effect(index));
        let is_unknown = |&index: &usize| self.find_effect(index, outcome).is_none() || is_hidden && !has_effect(index);
        let unknown =
            (0..log.action_count).filter(is_unknown).flat_map(|index| [(index, Side::Lower), (index, Side::Upper)]);
        effects.iter().map(|effect| (effect.action_index, Side::from_gain(sign * effect.gain))).chain(unknown).collect()
    }
}

/// Returns the signs of a constraint's margins.
fn list_signs(declared: &Constraint) -> impl Iterator<Item = f32> {
    declared.min.map(|_| 1.0).into_iter().chain(declared.max.map(|_| -1.0))
}

impl ConstraintCritic {
    pub fn from_log(task: &Task, log: &Log, site: &SiteEffects, fleet: &FleetEffects) -> Self {
        let mut critic = Self { action_count: log.action_count, ..Self::default() };
        if task.constraints.is_empty() {
            return critic;
        }
        let sample = &Sample::from_log(task, log);
        let effects = Effects { sample, site, fleet };
        let find_reward_gain = |index| effects.find_effect(index, Outcome::Reward).map_or(0.0, |effect| effect.gain);
        critic.reward_gains = (0..log.action_count).map(find_reward_gain).collect();
        for (index, declared) in task.constraints.iter().enumerate() {
            let outcome = Outcome::Constraint(index);
            let estimate_margin =
                || SoftSensor::from_sample(sample, index)?.estimate_margin(sample, *fleet.drop_bounds.get(&index)?);
            let Some(margins) = list_measured_margins(sample, index).or_else(|| Some(vec![estimate_margin()?])) else {
                for sign in list_signs(declared) {
                    critic.record_unguarded(effects.list_harmful_sides(outcome, sign), true);
                }
                continue;
            };
            for margin in margins {
                let (sign, is_estimated) = (margin.bound.get_sign(), margin.is_estimated);
                match effects.fit_limit(margin, outcome) {
                    Some(limit) => critic.limits.push(limit),
                    None => critic.record_unguarded(effects.list_harmful_sides(outcome, sign), is_estimated),
                }
            }
        }
        // A curve holds only for logged loads, and beyond them its action may saturate.
        for index in critic.list_load_observations().into_iter().filter(|&index| is_logarithmic(task, index)) {
            let values = sample.copy_observation(index);
            let peak = Bound::Capacity(critic.find_max_load(sample, index, &values));
            let margin = Margin::new(None, peak, &values, Some(Formula(vec![Instruction::Observation(index)])));
            critic.limits.extend(effects.fit_limit(margin, Outcome::Observation(index)));
        }
        critic
    }

    /// Returns the highest reading of a load sensor that the actions whose curves read it can serve.
    fn find_max_load(&self, sample: &Sample, index: usize, values: &[f32]) -> f32 {
        let peak = compute_quantile(values.iter().copied(), PEAK_LEVEL);
        let is_served = |load: f32| {
            let mut observation = sample.log.get_observation(0).to_vec();
            observation[index] = load;
            self.limits.iter().filter(|limit| limit.load_index == Some(index)).all(|limit| {
                // Only a maximum that the site states shows what its equipment can do.
                let (range, declared) =
                    (sample.log.action_limits[limit.action_index].range, &sample.task.actions[limit.action_index]);
                let usable_max = range.min + USABLE_RANGE_FRACTION * (range.max - range.min);
                limit.get_side() == Side::Lower
                    && range.max < declared.max.into()
                    && f64::from(limit.curve.compute_value(&observation)) < usable_max
            })
        };
        LOAD_FACTORS.into_iter().map(|factor| factor * peak).take_while(|&load| is_served(load)).last().unwrap_or(peak)
    }

    fn record_unguarded(&mut self, sides: Vec<(usize, Side)>, is_unmeasured: bool) {
        self.unmeasured.extend(sides.iter().filter(|_| is_unmeasured));
        self.unguarded.extend(sides);
    }

    /// Returns whether the action may harm, on `side`, a constraint that has neither a sensor nor a limit. A critic that
    /// was never fitted knows of no harmless action.
    pub fn may_harm_unmeasured(&self, action_index: usize, side: Side) -> bool {
        self.action_count == 0 || self.unmeasured.contains(&(action_index, side))
    }

    /// Returns the action whose limit keeps the constraint's bound on `side`.
    pub fn find_guarding_action(&self, constraint_index: usize, side: Side) -> Option<usize> {
        let is_match = |limit: &&Limit| {
            limit.constraint_index == Some(constraint_index) && Side::from_gain(limit.bound.get_sign()) == side
        };
        self.limits.iter().find(is_match).map(|limit| limit.action_index)
    }

    pub fn has_limit(&self, action_index: usize, side: Side) -> bool {
        self.list_limits(action_index, side).next().is_some()
    }

    /// Returns whether the action has a constraint's limit on `side`, and every constraint that it may harm there has one too.
    /// Only then may it leave its logged values.
    pub fn is_guarded(&self, action_index: usize, side: Side) -> bool {
        self.list_limits(action_index, side).any(|limit| limit.constraint_index.is_some())
            && !self.unguarded.contains(&(action_index, side))
    }

    /// Returns whether feedback would correct most of an error in each of the action's limits on `side`.
    pub fn has_strong_feedback(&self, action_index: usize, side: Side) -> bool {
        self.list_limits(action_index, side).all(|limit| limit.get_loop_gain() >= STRONG_LOOP_GAIN)
    }

    /// Returns whether the action's constraints on `side` respond at once or have strong feedback, so that their limits
    /// need no further margin.
    pub fn has_exact_limit(&self, action_index: usize, side: Side) -> bool {
        let mut limits = self.list_limits(action_index, side).filter(|limit| limit.constraint_index.is_some());
        limits.all(|limit| limit.lag.is_immediate() || limit.get_loop_gain() >= STRONG_LOOP_GAIN)
    }

    /// Returns the change of the reward per unit of the action, as a multiple of the reward's magnitude.
    pub fn get_reward_gain(&self, action_index: usize) -> f32 {
        self.reward_gains.get(action_index).copied().unwrap_or(0.0)
    }

    /// Returns where an action settles that follows its limits on `side`, from a steady state at `value`.
    pub fn find_steady_limit(&self, action_index: usize, side: Side, observation: &[f32], value: f32) -> f32 {
        let find_distance = |limit: &Limit| {
            side.get_sign() * (limit.compute_linear_value(observation) - value) / (1.0 + limit.get_loop_gain())
        };
        value + side.get_sign() * self.list_limits(action_index, side).map(find_distance).fold(f32::MAX, f32::min)
    }

    /// Multiplies each margin that has strong feedback by about `factor`, by changing the sensor of `observation` on which
    /// it depends the most. `sensors` has each candidate's index and standard deviation.
    pub fn scale_margins(&self, observation: &mut [f32], sensors: &[(usize, f32)], factor: f32) {
        let strong_limits = self.limits.iter().filter(|limit| limit.get_loop_gain() >= STRONG_LOOP_GAIN);
        for formula in strong_limits.flat_map(|limit| &limit.feedback).map(|feedback| &feedback.margin) {
            let margin = formula.compute_value(observation);
            let measure_change = |&(index, scale): &(usize, f32)| {
                let mut changed = observation.to_vec();
                changed[index] += scale;
                (index, scale, formula.compute_value(&changed) - margin)
            };
            let strongest =
                sensors.iter().map(measure_change).max_by(|left, right| left.2.abs().total_cmp(&right.2.abs()));
            if let Some((index, scale, change)) = strongest.filter(|(.., change)| change.is_normal()) {
                observation[index] += scale * (factor - 1.0) * margin / change;
            }
        }
    }

    /// Returns whether a `change` of one observation widens a limit, as a faulty sensor could.
    pub fn is_loosened_by(&self, observation: &[f32], index: usize, change: f32) -> bool {
        let mut changed = observation.to_vec();
        changed[index] += change;
        let is_loosened = |limit: &Limit| {
            limit.get_side().get_sign()
                * (limit.compute_linear_value(&changed) - limit.compute_linear_value(observation))
                > 0.0
        };
        self.limits.iter().any(is_loosened)
    }

    pub(crate) fn list_limits(&self, action_index: usize, side: Side) -> impl Iterator<Item = &Limit> {
        self.limits.iter().filter(move |limit| (limit.action_index, limit.get_side()) == (action_index, side))
    }

    /// Returns whether the curve of a limit reads the observation.
    pub fn reads_observation(&self, index: usize) -> bool {
        self.limits.iter().flat_map(|limit| &limit.curve.terms).any(|(term, _)| term.observation_index == index)
    }

    /// Returns the controlled observations that the curves read.
    pub fn list_load_observations(&self) -> BTreeSet<usize> {
        self.limits.iter().filter_map(|limit| limit.load_index).collect()
    }

    /// Returns the observations that the limits read and that an action may influence.
    pub fn list_feedback_observations(&self) -> Vec<usize> {
        let mut indices = self.list_load_observations();
        indices.extend(
            self.limits
                .iter()
                .flat_map(|limit| &limit.feedback)
                .flat_map(|feedback| feedback.margin.list_observations()),
        );
        indices.into_iter().collect()
    }

    /// Sets the lowest and the highest safe value of each action, or `f32::MIN` and `f32::MAX`. They may cross.
    pub fn compute_row_limits(&self, observation: &[f32], lower: &mut [f32], upper: &mut [f32]) {
        lower.fill(f32::MIN);
        upper.fill(f32::MAX);
        for limit in &self.limits {
            let (index, value) = (limit.action_index, limit.compute_value(observation));
            match limit.get_side() {
                Side::Lower => lower[index] = lower[index].max(value),
                Side::Upper => upper[index] = upper[index].min(value),
            }
        }
    }

    /// [`Self::compute_row_limits`] for each row. The results are `[rows, actions]`.
    pub fn compute_limits(&self, observations: &Matrix) -> [Matrix; 2] {
        let [mut lower, mut upper] =
            [(); 2].map(|()| Matrix::create_zeros(observations.get_row_count(), self.action_count));
        for row in 0..observations.get_row_count() {
            self.compute_row_limits(observations.get_row(row), lower.get_row_mut(row), upper.get_row_mut(row));
        }
        [lower, upper]
    }

    /// Returns whether a deserialized critic can be evaluated for a task of this shape.
    pub fn has_shape(&self, observation_count: usize, action_count: usize) -> bool {
        let is_valid = |limit: &Limit| {
            limit.action_index < action_count
                && limit.curve.terms.iter().all(|(term, _)| term.observation_index < observation_count)
                && limit.margin.iter().all(|margin| margin.is_valid(observation_count))
                && limit.feedback.iter().all(|feedback| feedback.margin.is_valid(observation_count))
        };
        self.action_count == action_count && self.limits.iter().all(is_valid)
    }
}
