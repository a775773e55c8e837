//! A site's limits on all of its actions.

use std::collections::BTreeSet;

use pessimist_nn::Matrix;
use pessimist_stats::compute_quantile;
use pessimist_task::formula::{Formula, Instruction};
use pessimist_task::{Log, Role, Task};
use serde::{Deserialize, Serialize};

use crate::effects::{Outcome, SiteEffects, is_logarithmic};
use crate::fleet::{FleetEffects, MergedEffect};
use crate::limit::{Limit, Side};
use crate::margin::{Bound, Margin, SoftSensor, list_measured_margins};
use crate::sample::Sample;

/// An action is relevant to an outcome if its range has this fraction of the strongest action's effect.
const MIN_EFFECT_FRACTION: f32 = 0.15;
/// The quantile of a load sensor that counts as its logged peak.
const PEAK_LEVEL: f32 = 0.998;

/// The default has no limit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ConstraintCritic {
    pub(crate) action_count: usize,
    pub(crate) limits: Vec<Limit>,
    /// The actions and sides that may harm a constraint that has no limit.
    unguarded: Vec<(usize, Side)>,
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

    /// Returns the relevant effects of the site's actions, the one that moves `outcome` fastest first.
    fn list_effects(&self, outcome: Outcome) -> Vec<MergedEffect> {
        let mut effects: Vec<_> =
            (0..self.sample.log.action_count).filter_map(|index| self.find_effect(index, outcome)).collect();
        let measure_size =
            |effect: &MergedEffect| effect.gain.abs() * self.sample.get_action_range(effect.action_index);
        let min_size = MIN_EFFECT_FRACTION * effects.iter().map(measure_size).fold(0.0, f32::max);
        effects
            .retain(|effect| measure_size(effect) > min_size && !self.sample.log.is_action_absent[effect.action_index]);
        let measure_speed = |effect: &MergedEffect| measure_size(effect) / (effect.lag.count_steps() as f32).sqrt();
        effects.sort_by(|left, right| measure_speed(right).total_cmp(&measure_speed(left)));
        effects
    }

    fn fit_limit(&self, margin: &Margin, outcome: Outcome, may_read_load: bool) -> Option<Limit> {
        let effect = *self.list_effects(outcome).first()?;
        let (disturbances, mut loads): (Vec<_>, Vec<_>) =
            self.sample.list_varying_observations().into_iter().partition(|&index| {
                let role = self.sample.task.observations[index].role;
                role.map_or_else(
                    || self.list_effects(Outcome::Observation(index)).is_empty(),
                    |role| role == Role::Disturbance,
                )
            });
        // A sensor that follows the action would predict the demand well in the log, and run away in closed loop.
        loads.retain(|&index| {
            let effects = self.list_effects(Outcome::Observation(index));
            may_read_load && effects.first().is_some_and(|main| main.action_index != effect.action_index)
        });
        Limit::fit_margin(self.sample, margin, &effect, &disturbances, &loads)
    }

    /// Returns the sides of the actions that may reduce a margin with `sign`. An unknown effect may reduce any.
    fn list_harmful_sides(&self, outcome: Outcome, sign: f32) -> Vec<(usize, Side)> {
        let effects = self.list_effects(outcome);
        let is_unknown = |&index: &usize| self.find_effect(index, outcome).is_none();
        let unknown = (0..self.sample.log.action_count)
            .filter(is_unknown)
            .flat_map(|index| [(index, Side::Lower), (index, Side::Upper)]);
        effects.iter().map(|effect| (effect.action_index, Side::from_gain(sign * effect.gain))).chain(unknown).collect()
    }
}

impl ConstraintCritic {
    pub fn from_log(task: &Task, log: &Log, site: &SiteEffects, fleet: &FleetEffects) -> Self {
        let mut critic = Self { action_count: log.action_count, ..Self::default() };
        if task.constraints.is_empty() {
            return critic;
        }
        let sample = &Sample::from_log(task, log);
        let effects = Effects { sample, site, fleet };
        for (index, declared) in task.constraints.iter().enumerate() {
            let outcome = Outcome::Constraint(index);
            let estimate_margin = || {
                SoftSensor::from_sample(sample, index)?.estimate_margin(sample, *fleet.envelope_factors.get(&index)?)
            };
            let Some(margins) = list_measured_margins(sample, index).or_else(|| Some(vec![estimate_margin()?])) else {
                for sign in declared.min.map(|_| 1.0).into_iter().chain(declared.max.map(|_| -1.0)) {
                    critic.unguarded.extend(effects.list_harmful_sides(outcome, sign));
                }
                continue;
            };
            for margin in margins {
                match effects.fit_limit(&margin, outcome, true) {
                    Some(limit) => critic.limits.push(limit),
                    None => critic.unguarded.extend(effects.list_harmful_sides(outcome, margin.bound.get_sign())),
                }
            }
        }
        // A curve holds only for logged loads, and beyond them its action may saturate.
        for index in critic.list_load_observations().into_iter().filter(|&index| is_logarithmic(task, index)) {
            let values = sample.copy_observation(index);
            let peak = Bound::Capacity(compute_quantile(values.iter().copied(), PEAK_LEVEL));
            let margin = Margin::new(None, peak, &values, Some(Formula(vec![Instruction::Observation(index)])));
            critic.limits.extend(effects.fit_limit(&margin, Outcome::Observation(index), false));
        }
        critic
    }

    pub fn has_limit(&self, action_index: usize, side: Side) -> bool {
        self.limits.iter().any(|limit| (limit.action_index, limit.get_side()) == (action_index, side))
    }

    /// Returns whether the action has a limit on `side`, and every constraint that it may harm there has one too.
    /// Only then may it leave its logged values.
    pub fn is_guarded(&self, action_index: usize, side: Side) -> bool {
        self.has_limit(action_index, side) && !self.unguarded.contains(&(action_index, side))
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
                && limit.feedback.iter().all(|feedback| feedback.margin.is_valid(observation_count))
        };
        self.action_count == action_count && self.limits.iter().all(is_valid)
    }
}
