//! The first policy of a new task.

use pessimist_nn::{Matrix, Mlp};
use rayon::prelude::*;

use super::{Contribution, MergeInput, ScoreFunction};
use crate::GlobalModel;
use crate::random::Generator;
use crate::statistics::compute_median;
use crate::training::{Fit, scale_learning_rate};

/// The number of local policies that the reference check ranks in one merge.
pub const CANDIDATE_COUNT: usize = 6;

/// Starts from the median of the sites' behavior. With a reference check, the local policies of the sites with the
/// best logged returns compete with it, since the median of different strategies may be none at all.
pub fn start_policy(input: MergeInput, model: &mut GlobalModel, generator: &mut Generator) {
    let MergeInput { probes, contributions, .. } = input;
    let action_count = model.count_actions();
    let medians = Matrix::from_fn(probes.actions.get_row_count(), action_count, |probe, action| {
        let estimates = contributions.iter().map(|site| &site.scores.estimates[probe * action_count + action]);
        probes.actions[(probe, action)] + compute_median(estimates.map(|estimate| estimate.offset))
    });
    let mut policy = model.network.clone();
    let fit = Fit::new(2 * probes.settings.policy_step_count, scale_learning_rate(8e-3, policy.get_architecture()));
    fit.fit_targets(&mut policy, &probes.observations, &medians, generator);

    model.network = choose_policy(input, &[&policy, &model.network], contributions.iter(), model);
    model.header.is_started = true;
}

/// Lets the local policies of sites that missed the first merge compete with its result.
pub fn rank_late_policies(input: MergeInput, model: &mut GlobalModel) {
    let late_sites = input.contributions.iter().filter(|site| site.staleness > 0);
    model.network = choose_policy(input, &[&model.network], late_sites, model);
}

/// Returns the best of `policies` and of the local policies of the best `sites`, or without a check the first.
fn choose_policy<'a>(
    input: MergeInput,
    policies: &[&'a Mlp],
    sites: impl Iterator<Item = &'a Contribution<'a>>,
    model: &GlobalModel,
) -> Mlp {
    let mut ranking: Vec<_> = sites.map(|site| site.scores).collect();
    ranking.sort_by(|left, right| right.summary.logged_value.total_cmp(&left.summary.logged_value));
    let local_policies = ranking.iter().filter_map(|scores| scores.policy.as_ref()).take(CANDIDATE_COUNT);
    let candidates: Vec<&Mlp> = policies.iter().copied().chain(local_policies).collect();
    let check = input.check.filter(|_| candidates.len() > 1);
    candidates[check.map_or(0, |check| find_best_policy(&candidates, model, check))].clone()
}

/// Returns the index of the candidate with the highest score, or 0 if every check fails.
pub fn find_best_policy(candidates: &[&Mlp], model: &GlobalModel, check: ScoreFunction) -> usize {
    let score_network = |network: &&Mlp| check(&model.create_policy(network).ok()?).filter(|score| score.is_finite());
    let scores: Vec<Option<f64>> = candidates.par_iter().map(score_network).collect();
    (0..scores.len()).fold(0, |best, index| if scores[index] > scores[best] { index } else { best })
}
