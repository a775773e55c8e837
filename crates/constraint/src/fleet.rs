//! The pessimistic merge of the sites' effects.

use std::collections::{BTreeMap, BTreeSet};

use pessimist_stats::compute_quantile;
use serde::{Deserialize, Serialize};

use crate::calibration::{Calibration, DropBound};
use crate::effects::{Effect, Outcome, SiteEffects};
use crate::lag::Lag;

const METADATA_KEY: &str = "pessimist.fleet_effects";
/// The most effects in a version, which bounds its size. Those that the most sites have measured are kept.
const MAX_EFFECT_COUNT: usize = 1024;
/// The number of sites that a merged effect needs. With fewer, one wrong site could decide it.
const MIN_SITE_COUNT: usize = 3;
/// The largest magnitude of a site's vote on an effect's sign. The vote is the effect's t-statistic.
const MAX_VOTE: f32 = 3.0;
/// The z-score of the summed votes from which an effect is clear.
const MIN_SCORE: f32 = 4.0;
/// The z-score from which an effect on the reward is clear. It is below [`MIN_SCORE`], since no search over lags
/// selects that effect.
const MIN_REWARD_SCORE: f32 = 2.5;
/// The t-statistic from which a site's effect on the reward contradicts the majority's.
const MIN_OPPOSED_VOTE: f32 = 2.0;
/// The t-statistic from which a site relies on its own measurement. It allows for the search over lags.
const MIN_OWN_STATISTIC: f32 = 5.0;
/// The quantile of the sites' gains that limits assume. A wrong quarter cannot lower it below the others' upper quartile.
const GAIN_LEVEL: f32 = 0.85;

/// An action's effect as limits assume it. A `gain` of 0 stands for an action that was varied without a clear effect.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MergedEffect {
    pub action_index: usize,
    pub outcome: Outcome,
    pub gain: f32,
    /// An upper bound on the gain's magnitude, with its sign.
    pub max_gain: f32,
    pub lag: Lag,
    /// The typical standard deviation of the logged action.
    pub action_scale: f32,
}

impl MergedEffect {
    /// Returns the effect of the action's usual variation, by which actions in different units are compared.
    pub fn measure_size(&self) -> f32 {
        self.gain.abs() * self.action_scale
    }
}

/// The effects that a version carries to every site. The default stands for no fleet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FleetEffects {
    effects: Vec<MergedEffect>,
    pub(crate) drop_bounds: BTreeMap<usize, DropBound>,
}

impl FleetEffects {
    /// Each site has one vote. `sites` need not be valid, but must be of one task.
    pub fn merge_sites(sites: &[&SiteEffects]) -> Self {
        let (mut groups, mut calibrations) = (BTreeMap::<_, Vec<Effect>>::new(), BTreeMap::<_, Vec<_>>::new());
        for site in sites {
            let effects =
                site.effects.iter().filter(|effect| (effect.gain + effect.max_gain + effect.action_scale).is_finite());
            let effects: BTreeMap<_, _> =
                effects.map(|effect| ((effect.action_index, effect.outcome), *effect)).collect();
            effects.into_iter().for_each(|(key, effect)| groups.entry(key).or_default().push(effect));
            for (&index, &calibration) in site.calibrations.iter().filter(|(_, calibration)| calibration.is_valid()) {
                calibrations.entry(index).or_default().push(calibration);
            }
        }
        let merge_calibrations =
            |(index, sites): (usize, Vec<Calibration>)| Some((index, DropBound::merge_sites(&sites, round_up)?));
        let mut groups: Vec<_> = groups.into_values().filter(|group| group.len() >= MIN_SITE_COUNT).collect();
        groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
        let mut effects: Vec<_> =
            groups.iter().take(MAX_EFFECT_COUNT).map(|group| merge_effects(group, sites.len() / 4)).collect();
        effects.sort_by_key(|effect| (effect.action_index, effect.outcome));
        Self {
            effects,
            drop_bounds: calibrations.into_iter().filter_map(merge_calibrations).take(MAX_EFFECT_COUNT).collect(),
        }
    }

    pub fn write_metadata(&self, metadata: &mut BTreeMap<String, String>) {
        if *self != Self::default() {
            metadata.insert(METADATA_KEY.into(), serde_json::to_string(self).expect("plain data serializes"));
        }
    }

    /// Returns the default if `metadata` has no readable effects.
    pub fn from_metadata(metadata: &BTreeMap<String, String>) -> Self {
        metadata.get(METADATA_KEY).and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default()
    }

    /// Returns the effect that `site` assumes, or `None` if it is unknown. Its own measurement may only increase the gain.
    pub(crate) fn find_effect(
        &self,
        site: &SiteEffects,
        action_index: usize,
        outcome: Outcome,
    ) -> Option<MergedEffect> {
        let fleet = self.effects.iter().find(|effect| (effect.action_index, effect.outcome) == (action_index, outcome));
        let own = site.effects.iter().find(|effect| (effect.action_index, effect.outcome) == (action_index, outcome));
        let Some(own) = own else { return fleet.copied() };
        // Beside the fleet's bound, only a clearly larger gain counts.
        let max_gain = own.max_gain + own.standard_error.copysign(own.gain) * if fleet.is_some() { -1.0 } else { 1.0 };
        let merged = MergedEffect {
            action_index,
            outcome,
            gain: own.gain,
            max_gain,
            lag: own.lag,
            action_scale: own.action_scale,
        };
        match fleet {
            _ if own.compute_statistic() < MIN_OWN_STATISTIC => fleet.copied(),
            Some(fleet) if fleet.max_gain / max_gain > 0.0 => {
                let factor = (max_gain / fleet.max_gain).max(1.0);
                Some(MergedEffect {
                    max_gain: factor * fleet.max_gain,
                    lag: fleet.lag.stretch_response(factor),
                    gain: factor * fleet.gain,
                    ..*fleet
                })
            }
            // The site contradicts the fleet.
            Some(_) => None,
            None => Some(merged),
        }
    }

    /// Returns, for each of `versions`, the fraction of the constraints for which `site` gets no limit from its effects,
    /// among those for which it gets one from any version's.
    pub fn measure_missing_limits(versions: &[&Self], site: &SiteEffects) -> Vec<f32> {
        let needs_drop_bound = |index: &usize| {
            !site.measures_constraint(*index) && versions.iter().any(|version| version.drop_bounds.contains_key(index))
        };
        let list_limits = |version: &&Self| {
            let mut indices = version.list_controllable_constraints(site);
            indices.retain(|index| version.drop_bounds.contains_key(index) || !needs_drop_bound(index));
            indices
        };
        let limits: Vec<_> = versions.iter().map(list_limits).collect();
        let total_count = limits.iter().flatten().collect::<BTreeSet<_>>().len();
        limits.iter().map(|indices| (total_count - indices.len()) as f32 / total_count.max(1) as f32).collect()
    }

    /// Returns the constraints on which `site` assumes a clear effect. There are none without a clear effect on the
    /// reward, since the site then runs no action at a limit.
    fn list_controllable_constraints(&self, site: &SiteEffects) -> BTreeSet<usize> {
        let keys = (self.effects.iter().map(|effect| (effect.action_index, effect.outcome)))
            .chain(site.effects.iter().map(|effect| (effect.action_index, effect.outcome)));
        let (mut indices, mut has_reward_effect) = (BTreeSet::new(), false);
        for (action_index, outcome) in keys.filter(|(_, outcome)| !matches!(outcome, Outcome::Observation(_))) {
            if self.find_effect(site, action_index, outcome).is_some_and(|effect| effect.gain != 0.0) {
                match outcome {
                    Outcome::Constraint(index) | Outcome::Source(index) => drop(indices.insert(index)),
                    _ => has_reward_effect = true,
                }
            }
        }
        if has_reward_effect { indices } else { BTreeSet::new() }
    }

    /// Returns the fleet's median change of the reward per unit of the action, in multiples of the mean absolute reward.
    /// It is 0 unless it is clear.
    pub fn get_reward_gain(&self, action_index: usize) -> f32 {
        self.find_effect(&SiteEffects::default(), action_index, Outcome::Reward).map_or(0.0, |effect| effect.gain)
    }
}

/// Rounds away from 0 to five significant bits, so that the result rarely changes with the set of sites.
fn round_up(value: f32) -> f32 {
    const DROPPED_BITS: u32 = (1 << (f32::MANTISSA_DIGITS - 5)) - 1;
    f32::from_bits((value.clamp(-1e30, 1e30).to_bits() + DROPPED_BITS) & !DROPPED_BITS)
}

/// Returns the sign of the sum of `votes` if its z-score reaches `min_score`, and otherwise 0.
fn find_clear_sign(votes: &[f32], min_score: f32) -> f32 {
    let sum: f32 = votes.iter().sum();
    if sum.abs() >= min_score * (votes.len() as f32).sqrt() { sum.signum() } else { 0.0 }
}

/// Returns the sign of an effect on the reward, of whose `votes` up to `max_wrong_count` may come from reversed meters.
///
/// Noise rarely gives a significant vote, so one against the majority does not show that the effect is unclear. Those are
/// ignored, if the wrong sites cannot be that majority.
fn find_reward_sign(votes: &[f32], max_wrong_count: usize) -> f32 {
    let majority_sign = compute_quantile(votes.iter().copied(), 0.5).signum();
    let mut agreements: Vec<f32> = votes.iter().map(|vote| majority_sign * vote).collect();
    agreements.sort_unstable_by(f32::total_cmp);
    let opposed_count = agreements.partition_point(|&vote| vote <= -MIN_OPPOSED_VOTE).min(max_wrong_count);
    let supporter_count = agreements.iter().filter(|&&vote| vote > 0.0).count();
    let has_majority = votes.len() > 2 * max_wrong_count && 2 * supporter_count > votes.len();
    match has_majority && find_clear_sign(&agreements[opposed_count..], MIN_REWARD_SCORE) > 0.0 {
        true => majority_sign,
        false => find_clear_sign(votes, MIN_REWARD_SCORE),
    }
}

fn merge_effects(group: &[Effect], max_wrong_count: usize) -> MergedEffect {
    let votes: Vec<f32> =
        group.iter().map(|effect| effect.compute_statistic().min(MAX_VOTE).copysign(effect.gain)).collect();
    let sign = match group[0].outcome {
        Outcome::Reward => find_reward_sign(&votes, max_wrong_count),
        _ => find_clear_sign(&votes, MIN_SCORE),
    };
    // The lag and the bound come from the more precise half of the sites that agree.
    let mut majority: Vec<_> = group.iter().filter(|effect| sign * effect.gain > 0.0).collect();
    let min_statistic = compute_quantile(majority.iter().map(|effect| effect.compute_statistic()), 0.5).min(MAX_VOTE);
    majority.retain(|effect| effect.compute_statistic() >= min_statistic);
    let find_median =
        |get_value: fn(&Effect) -> f32| compute_quantile(majority.iter().map(|effect| get_value(effect)), 0.5);
    let time_constant = find_median(|effect| effect.lag.time_constant.into()) as u16;
    let lag = Lag { delay: find_median(|effect| effect.lag.delay.into()) as u16, time_constant };
    // Only large estimates are significant at a noisy site, so the typical gain counts all sites.
    let gain = sign * round_up(compute_quantile(group.iter().map(|effect| sign * effect.gain), 0.5).max(0.0));
    // The sites' errors widen the spread of their estimates, so half of each is subtracted.
    let max_gains = majority.iter().map(|effect| effect.max_gain.abs() - 0.5 * effect.standard_error.abs());
    let max_gain = round_up(compute_quantile(max_gains, GAIN_LEVEL).max(find_median(|effect| effect.max_gain.abs())));
    let initial_slope = round_up(find_median(|effect| effect.gain.abs() * effect.lag.get_rate()));
    MergedEffect {
        action_index: group[0].action_index,
        outcome: group[0].outcome,
        gain,
        max_gain: sign * max_gain,
        action_scale: round_up(compute_quantile(group.iter().map(|effect| effect.action_scale.abs()), 0.5)),
        lag: lag.stretch_response(max_gain * lag.get_rate() / initial_slope),
    }
}
