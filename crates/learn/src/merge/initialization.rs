//! The first policy of a task.

use std::collections::BTreeSet;

use pessimist_nn::{Matrix, Mlp};
use rayon::prelude::*;

use super::aggregation::{MIN_VOTER_COUNT, Vote, compute_capped_median};
use super::ensemble::{Ensemble, Member, MemberRow, SUPPORT_RADIUS};
use super::update::MIN_ACTION_SCALE;
use super::{MergeInput, REPEATED_REFUSAL_STEP_SCALE, ScoreFunction};
use crate::model::{Header, Phase};
use crate::normalization::replace_inputs;
use crate::random::Generator;
use crate::statistics::{compute_mean, compute_median, compute_squared_distance, compute_weighted_mean};
use crate::training::{compute_actions, create_network, fit_network_copies, scale_learning_rate};
use crate::{EvaluationStates, GlobalModel};

/// The logarithm of the ratio between the best and the worst operator's weights in the first policy.
const OPERATOR_PREFERENCE: f32 = 8.0;
/// The largest distance between the first policy's action and the median operator's.
const MAX_INITIAL_OFFSET: f32 = 4.0;
/// The number of candidates from single sites or groups of them that a check ranks.
pub const RANKED_POLICY_COUNT: usize = 6;

/// Returns a policy near the best operators' behavior cloning policies. The median of different strategies may be none
/// at all, so with a check, the medians of groups of similar operators compete with it. No candidate imitates one site.
pub fn initialize_policy(input: MergeInput, ensemble: &Ensemble, generator: &mut Generator) -> Mlp {
    let (states, inputs) = (input.states, &ensemble.policy_inputs);
    let action_ranges = states.parent.get_action_ranges();
    let is_hidden = |input: usize| inputs.iterate_rows().all(|row| row[input] == 0.0);
    let parent =
        replace_inputs(&states.parent.network, inputs.get_column_count(), |input| is_hidden(input).then_some(0.0));
    let budget = (2 * states.settings.policy_step_count, scale_learning_rate(1.0, parent.get_architecture()));
    let mut fit_policies = |target_sets: &[Matrix]| fit_network_copies(&parent, inputs, target_sets, budget, generator);
    let advantages = estimate_advantages(ensemble, states);
    let mut sorted: Vec<f32> = advantages.iter().flatten().copied().collect();
    sorted.sort_unstable_by(|left, right| right.total_cmp(left));
    let ranks: Vec<usize> = advantages.iter().map(|&own| sorted.partition_point(|&other| Some(other) > own)).collect();
    // Lower setpoints at an unlike plant may come from its design and not from a better operator.
    let max_offset = if ensemble.has_unlike_plants { 0.0 } else { MAX_INITIAL_OFFSET };
    let preferences: Vec<f32> =
        ranks.iter().map(|&rank| (-OPERATOR_PREFERENCE * rank as f32 / sorted.len() as f32).exp()).collect();
    let mut target_sets = vec![compute_initial_actions(ensemble, &preferences, max_offset, states)];
    let Some(check) = input.check else { return fit_policies(&target_sets).remove(0) };

    let compute_site_actions = |(member, &rank): (&Member, &usize)| {
        Some((rank, compute_actions(member.contribution.scores.policy.as_ref()?, &states.inputs, &action_ranges)))
    };
    let (ranks, actions): (Vec<usize>, Vec<Matrix>) =
        ensemble.members.par_iter().zip(&ranks).filter_map(compute_site_actions).unzip();
    let mut best_sites: Vec<usize> = (0..ranks.len()).collect();
    best_sites.sort_by_key(|&site| ranks[site]);
    let groups: BTreeSet<Vec<usize>> =
        best_sites.iter().take(RANKED_POLICY_COUNT).map(|&site| find_similar_sites(site, &actions)).collect();
    for group in groups {
        let find_median = |state, action| compute_median(group.iter().map(|&site| actions[site][(state, action)]));
        target_sets.push(Matrix::from_fn(states.count_states(), action_ranges.len(), find_median));
    }
    let mut candidates = fit_policies(&target_sets);
    let fit_count = candidates.len();
    // Refusals cannot shorten a fit. If the gate passes none, the critics must improve the constant parent instead.
    if input.step_scale <= REPEATED_REFUSAL_STEP_SCALE {
        candidates.push(parent);
    }
    let rank_candidates = || find_best_policy(&candidates.iter().collect::<Vec<_>>(), input, check);
    let mut best_index = rank_candidates().unwrap_or(0);
    // The parent must score best twice, since an outage of the check can end or begin at its call.
    if best_index == fit_count {
        // After a timeout, the check is not called again.
        best_index = rank_candidates().unwrap_or(best_index);
    }
    candidates.swap_remove(best_index)
}

/// Makes `model` relative, with the policy that keeps every site at its origin.
pub fn start_at_origins(model: &mut GlobalModel, generator: &mut Generator) {
    let Header { action_variations, normalizations, .. } = &model.header;
    let pairs = action_variations.iter().flatten().zip(&normalizations.action.scale);
    // The network's outputs, like an absolute one's, then have about unit scale.
    model.header.action_units =
        pairs.map(|(variation, scale)| (SUPPORT_RADIUS * variation).max(MIN_ACTION_SCALE * scale)).collect();
    model.network = create_network(model.network.get_architecture().clone(), generator);
    model.header.phase = Phase::Improvement;
}

/// Returns `site` and the sites whose `actions` are nearest to its own, in ascending order.
fn find_similar_sites(site: usize, actions: &[Matrix]) -> Vec<usize> {
    let distances: Vec<f32> =
        actions.iter().map(|other| compute_squared_distance(other.as_slice(), actions[site].as_slice())).collect();
    let mut group: Vec<usize> = (0..actions.len()).collect();
    group.sort_by(|&left, &right| distances[left].total_cmp(&distances[right]));
    group.truncate(MIN_VOTER_COUNT);
    group.sort_unstable();
    group
}

/// Returns the members at `state` that uploaded a policy, each with that policy's `action`.
fn list_cloned_actions<'a>(ensemble: &'a Ensemble, state: usize, action: usize) -> Vec<(MemberRow<'a>, f32)> {
    let add_action = |site: MemberRow<'a>| {
        Some((site, site.member.contribution.scores.cloned_actions.as_ref()?[site.get_index(action)]))
    };
    ensemble.list_members(state).into_iter().filter_map(add_action).collect()
}

/// Returns a weighted median of the members' actions, with a factor of `preferences` on each member's weight.
fn compute_initial_actions(
    ensemble: &Ensemble,
    preferences: &[f32],
    max_offset: f32,
    states: &EvaluationStates,
) -> Matrix {
    let action_count = states.parent.count_actions();
    let compute_action = |index: usize| {
        let action = index % action_count;
        let sites = list_cloned_actions(ensemble, index / action_count, action);
        let find_median = |get_value: &dyn Fn(&MemberRow, f32) -> f32, get_factor: &dyn Fn(usize) -> f32| {
            let create_vote = |(site, value): &(MemberRow, f32)| Vote {
                value: get_value(site, *value),
                identifiability: site.member.identifiabilities[action],
                relevance: get_factor(site.member_index) * site.get_state_weight(),
            };
            compute_capped_median(&sites.iter().map(create_vote).collect::<Vec<_>>())
        };
        let median = find_median(&|_, value| value, &|_| 1.0);
        let scale = find_median(&|site, _| site.get_estimate(action).standard_deviation, &|_| 1.0);
        let radius = max_offset * scale;
        find_median(&|_, value| value, &|member| preferences[member]).clamp(median - radius, median + radius)
    };
    Matrix::from_vec(
        states.count_states(),
        action_count,
        (0..states.count_states() * action_count).into_par_iter().map(compute_action).collect(),
    )
}

/// Returns the index of the candidate with the highest score, or `None` if every check fails. The calls are sequential,
/// since a check's command may write to fixed paths.
pub fn find_best_policy(candidates: &[&Mlp], input: MergeInput, check: ScoreFunction) -> Option<usize> {
    let model = &input.states.parent;
    let score_network =
        |network: &&Mlp| check(&model.create_shared_policy(network).ok()?).filter(|score| score.is_finite());
    // A timeout ends the ranking, so a candidate on which the check hangs must not be the first in every round.
    let first_index = input.position.index_in_run % candidates.len();
    let mut scores: Vec<Option<f64>> =
        candidates.iter().cycle().skip(first_index).take(candidates.len()).map(score_network).collect();
    scores.rotate_right(first_index);
    let best_index = (0..scores.len()).fold(0, |best, index| if scores[index] > scores[best] { index } else { best });
    scores[best_index].map(|_| best_index)
}

/// Returns the advantage of each member's actions over the other sites'. It integrates the
/// action gradient between the two by the trapezoidal rule, so it compares no costs of different plants.
fn estimate_advantages(ensemble: &Ensemble, states: &EvaluationStates) -> Vec<Option<f32>> {
    let action_count = states.parent.count_actions();
    let average_sites = |index: usize| {
        let action = index % action_count;
        let sites = list_cloned_actions(ensemble, index / action_count, action);
        let weights: Vec<f32> = sites.iter().map(|(site, _)| site.member.identifiabilities[action]).collect();
        let gradients = sites.iter().map(|(site, _)| site.get_estimate(action).gradient);
        let mean_action = compute_weighted_mean(sites.iter().map(|(_, value)| *value).zip(weights.iter().copied()));
        (mean_action, compute_weighted_mean(gradients.zip(weights)))
    };
    let means: Vec<(f32, f32)> = (0..states.count_states() * action_count).into_par_iter().map(average_sites).collect();
    let estimate_advantage = |member: &Member| {
        let scores = member.contribution.scores;
        let actions = scores.cloned_actions.as_ref()?.iter().zip(scores.iterate_indices(action_count));
        Some(compute_mean(actions.enumerate().map(|(own_index, (action, index))| {
            let (mean_action, mean_gradient) = means[index];
            let own_weight = 0.5 * member.identifiabilities[index % action_count];
            let gradient =
                mean_gradient + own_weight * (scores.estimates.get_estimate(own_index).gradient - mean_gradient);
            gradient * (action - mean_action)
        })))
    };
    ensemble.members.par_iter().map(estimate_advantage).collect()
}
