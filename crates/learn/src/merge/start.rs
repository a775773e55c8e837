//! The first policy of a new task.

use pessimist_nn::{Matrix, Mlp};
use rayon::prelude::*;

use super::{Contribution, MergeInput, ScoreFunction, SiteDiagnostics};
use crate::GlobalModel;
use crate::random::Generator;
use crate::statistics::compute_median;
use crate::training::{Fit, scale_learning_rate};

/// The number of sites that one selection of local policies holds.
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

    model.network = choose_policy(input, &[&policy, &model.network], &select_best_sites(contributions.iter()), model);
    model.header.is_started = true;
}

/// Lets the local policies that the first merge did not rank compete with its result. Their sites were late, or were
/// displaced by sites whose logged returns have since been flagged, as with a wrong meter.
pub fn rank_remaining_policies(input: MergeInput, evidence: &[SiteDiagnostics], model: &mut GlobalModel) {
    let iterate_sites = || input.contributions.iter();
    let ranked = select_best_sites(iterate_sites());
    let unflagged = iterate_sites().zip(evidence).filter(|(_, evidence)| !evidence.flagged).map(|(site, _)| site);
    let mut remaining = select_best_sites(unflagged);
    remaining.retain(|site| site.staleness == 0 && ranked.iter().all(|other| other.site != site.site));
    remaining.extend(select_best_sites(iterate_sites().filter(|site| site.staleness > 0)));
    model.network = choose_policy(input, &[&model.network], &remaining, model);
}

/// Returns the sites with the best logged returns, among those whose scores include a local policy.
fn select_best_sites<'a>(sites: impl Iterator<Item = &'a Contribution<'a>>) -> Vec<&'a Contribution<'a>> {
    let mut ranking: Vec<_> = sites.filter(|site| site.scores.policy.is_some()).collect();
    ranking.sort_by(|left, right| right.scores.summary.logged_value.total_cmp(&left.scores.summary.logged_value));
    ranking.truncate(CANDIDATE_COUNT);
    ranking
}

/// Returns the best of `policies` and of the local policies of `sites`, or without a check the first.
fn choose_policy(input: MergeInput, policies: &[&Mlp], sites: &[&Contribution], model: &GlobalModel) -> Mlp {
    let local_policies = sites.iter().filter_map(|site| site.scores.policy.as_ref());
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
