//! The first policy of a task.

use pessimist_nn::{Matrix, Mlp};
use rayon::prelude::*;

use super::ensemble::{Ensemble, Member};
use super::{MergeInput, ScoreFunction};
use crate::constants::*;
use crate::random::Generator;
use crate::statistics::{compute_weighted_mean, compute_weighted_median};
use crate::training::{TrainingOptions, compute_actions, scale_learning_rate};
use crate::{EvaluationStates, GlobalModel};

/// Returns a policy near the best operators' behavior cloning policies. With a check, those compete with it, since the
/// median of different strategies may be none at all.
pub fn initialize_policy(input: MergeInput, ensemble: &Ensemble, generator: &mut Generator) -> Mlp {
    let states = input.states;
    let action_ranges = states.parent.get_action_ranges();
    let mut fit_policy = |targets: &Matrix| {
        let mut policy = states.parent.network.clone();
        let learning_rate = scale_learning_rate(1.0, policy.get_architecture());
        TrainingOptions::new(2 * states.settings.policy_step_count, learning_rate).fit_targets(
            &mut policy,
            &states.inputs,
            targets,
            generator,
        );
        policy
    };
    let sites: Vec<(&Member, &Mlp)> = ensemble
        .members
        .iter()
        .filter_map(|member| Some((member, member.contribution.scores.policy.as_ref()?)))
        .collect();
    let actions: Vec<Matrix> =
        sites.par_iter().map(|(_, policy)| compute_actions(policy, &states.inputs, &action_ranges)).collect();
    let advantages = estimate_advantages(&sites, &actions);
    let ranks: Vec<usize> =
        advantages.iter().map(|own| advantages.iter().filter(|other| *other > own).count()).collect();
    // Lower setpoints at an unlike plant may come from its design and not from a better operator.
    let max_offset = if ensemble.has_unlike_plants { 0.0 } else { MAX_INITIAL_OFFSET };
    let median_policy = fit_policy(&compute_initial_actions(&sites, &actions, &ranks, max_offset, states));
    let Some(check) = input.check else { return median_policy };

    let mut sites: Vec<_> = ranks.into_iter().zip(sites).map(|(rank, (_, policy))| (rank, policy)).collect();
    sites.sort_by_key(|&(rank, _)| rank);
    let candidates: Vec<&Mlp> =
        [&median_policy].into_iter().chain(sites.iter().take(RANKED_POLICY_COUNT).map(|&(_, policy)| policy)).collect();
    let best = candidates[find_best_policy(&candidates, &states.parent, check)];
    match best.get_architecture() == median_policy.get_architecture() {
        true => best.clone(),
        false => fit_policy(&compute_actions(best, &states.inputs, &action_ranges)),
    }
}

/// Returns a weighted median of the sites' `actions` that prefers low `ranks`.
fn compute_initial_actions(
    sites: &[(&Member, &Mlp)],
    actions: &[Matrix],
    ranks: &[usize],
    max_offset: f32,
    states: &EvaluationStates,
) -> Matrix {
    let action_count = states.parent.count_actions();
    let preferences: Vec<f32> =
        ranks.iter().map(|&rank| (-OPERATOR_PREFERENCE * rank as f32 / sites.len() as f32).exp()).collect();
    let compute_action = |index: usize| {
        let (state, action) = (index / action_count, index % action_count);
        let find_median = |get_value: &dyn Fn(usize) -> f32, get_weight: &dyn Fn(usize, f32) -> f32| {
            let pairs = sites.iter().enumerate().map(|(site, (member, _))| {
                (get_value(site), member.identifiabilities[action] * get_weight(site, member.state_weights[state]))
            });
            compute_weighted_median(&mut pairs.collect::<Vec<_>>())
        };
        let get_action = |site: usize| actions[site].as_slice()[index];
        let median = find_median(&get_action, &|_, weight| weight);
        let radius =
            max_offset * find_median(&|site| sites[site].0.get_estimate(index).standard_deviation, &|_, weight| weight);
        find_median(&get_action, &|site, weight| preferences[site] * weight).clamp(median - radius, median + radius)
    };
    Matrix::from_vec(
        states.count_states(),
        action_count,
        (0..states.count_states() * action_count).into_par_iter().map(compute_action).collect(),
    )
}

/// Returns the index of the candidate with the highest score, or 0 if every check fails. The calls are sequential,
/// since a check's command may write to fixed paths.
pub fn find_best_policy(candidates: &[&Mlp], model: &GlobalModel, check: ScoreFunction) -> usize {
    let score_network =
        |network: &&Mlp| check(&model.create_shared_policy(network).ok()?).filter(|score| score.is_finite());
    let scores: Vec<Option<f64>> = candidates.iter().map(score_network).collect();
    (0..scores.len()).fold(0, |best, index| if scores[index] > scores[best] { index } else { best })
}

/// Returns the advantage of each site's `actions` over the other sites' at the site's own states. It integrates the
/// action gradient between the two by the trapezoidal rule, so it compares no costs of different plants.
fn estimate_advantages(sites: &[(&Member, &Mlp)], actions: &[Matrix]) -> Vec<f32> {
    let Some(first) = actions.first() else { return Vec::new() };
    let action_count = first.get_column_count();
    let get_gradient = |member: &Member, index: usize| member.get_estimate(index).gradient;
    let average_sites = |index: usize| {
        let weights = || {
            sites.iter().map(|(member, _)| {
                member.identifiabilities[index % action_count]
                    * member.state_weights[index / action_count].powf(COMPARISON_WEIGHT_EXPONENT)
            })
        };
        let action = compute_weighted_mean(actions.iter().map(|actions| actions.as_slice()[index]).zip(weights()));
        (action, compute_weighted_mean(sites.iter().map(|(member, _)| get_gradient(member, index)).zip(weights())))
    };
    let means: Vec<(f32, f32)> = (0..first.as_slice().len()).into_par_iter().map(average_sites).collect();
    let estimate_advantage = |((member, _), actions): (&(&Member, &Mlp), &Matrix)| {
        compute_weighted_mean(actions.as_slice().iter().zip(&means).enumerate().map(
            |(index, (action, (mean_action, mean_gradient)))| {
                let own_weight = 0.5 * member.identifiabilities[index % action_count];
                let gradient = mean_gradient + own_weight * (get_gradient(member, index) - mean_gradient);
                (
                    gradient * (action - mean_action),
                    member.state_weights[index / action_count].powf(COMPARISON_WEIGHT_EXPONENT),
                )
            },
        ))
    };
    sites.par_iter().zip(actions).map(estimate_advantage).collect()
}
