//! Weights the sites' critics and follows their lower bound.

use std::collections::BTreeMap;

use pessimist_nn::Mlp;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use super::start::find_best_policy;
use super::trust::{SiteRecord, update_trust};
use super::{Contribution, MergeInput, SiteDiagnostics};
use crate::combination::{CombinedEstimate, Member};
use crate::random::Generator;
use crate::statistics::{compute_mean, compute_median, compute_quantile, compute_weighted_mean};
use crate::step::{Step, StepState};
use crate::{Ablation, GlobalModel, Method};

/// State distances count from this quantile over the sites, so that a few false claims do not set the reference.
const NEAREST_QUANTILE: f32 = 0.03;
/// A site's weight falls with at most this power of its state distance.
const MAX_STATE_WEIGHT_POWER: f32 = 8.0;
/// A small fleet gets a lower power. Otherwise one site would decide each probe, with no peers to expose its faults.
const SITES_PER_POWER: f32 = 9.0;
/// A `step_scale` below this follows a recent refusal.
const SEARCH_STEP_SCALE: f32 = 0.6;
/// The lengths of the alternative steps, relative to a full one.
const SEARCH_LENGTHS: [f32; 3] = [0.3, 0.9, 2.7];

pub struct Ensemble<'a> {
    input: MergeInput<'a>,
    /// Row-major, `[probes, actions]`.
    consensus: Vec<CombinedEstimate>,
}

impl<'a> Ensemble<'a> {
    /// Combines the critics, updates the `records` of their sites, and fills in `evidence`.
    pub fn new(
        input: MergeInput<'a>,
        records: &mut BTreeMap<String, SiteRecord>,
        evidence: &mut [SiteDiagnostics],
    ) -> Self {
        let count_flags = |evidence: &[SiteDiagnostics]| evidence.iter().filter(|evidence| evidence.flagged).count();
        let flag_count = count_flags(evidence);
        let consensus = combine_critics(input, records, evidence);
        // A site that this round exposed must not shape this round's step.
        let consensus =
            if count_flags(evidence) > flag_count { combine_critics(input, records, evidence) } else { consensus };
        Self { input, consensus }
    }

    /// After a refusal, a shorter copy of the refused step would often be refused too. So the reference check then
    /// ranks it against a few steps of other lengths, each in a random subset of the actions.
    pub fn improve_policy(
        &self,
        model: &mut GlobalModel,
        state: &mut StepState,
        present_shares: &[f32],
        generator: &mut Generator,
    ) {
        let (MergeInput { probes, step_scale, check, .. }, action_count) = (self.input, model.count_actions());
        let check =
            check.filter(|_| step_scale < SEARCH_STEP_SCALE && !probes.settings.is_ablated(Ablation::StepSearch));
        let mut variants = vec![vec![step_scale; action_count]];
        if check.is_some() {
            variants.extend(SEARCH_LENGTHS.map(|length| {
                let mut scales: Vec<f32> =
                    (0..action_count).map(|_| length * f32::from(generator.random_bool(0.5))).collect();
                scales[generator.random_range(0..action_count)] = length;
                scales
            }));
        }
        let seed = generator.random();
        let take_step = |scales: &Vec<f32>| {
            self.take_step(model, state.clone(), scales, present_shares, &mut Generator::from_seed(seed))
        };
        let mut results: Vec<(Mlp, StepState)> = variants.par_iter().map(take_step).collect();
        let policies: Vec<&Mlp> = results.iter().map(|(policy, _)| policy).collect();
        let best = check.map_or(0, |check| find_best_policy(&policies, model, check));
        (model.network, *state) = results.swap_remove(best);
    }

    fn take_step(
        &self,
        model: &GlobalModel,
        mut state: StepState,
        step_scales: &[f32],
        present_shares: &[f32],
        generator: &mut Generator,
    ) -> (Mlp, StepState) {
        let MergeInput { probes, contributions, position, .. } = self.input;
        let step = Step {
            observations: &probes.observations,
            actions: &probes.actions,
            consensus: &self.consensus,
            action_limits: &model.get_action_limits(&model.header.coordinates.action),
            site_count: contributions.len(),
            present_shares,
            step_scales,
            position,
            settings: &probes.settings,
        };
        let mut policy = model.network.clone();
        step.improve_policy(&mut policy, &mut state, probes.settings.policy_step_count, &|| false, generator);
        (policy, state)
    }
}

fn combine_critics(
    input: MergeInput,
    records: &mut BTreeMap<String, SiteRecord>,
    evidence: &mut [SiteDiagnostics],
) -> Vec<CombinedEstimate> {
    let MergeInput { probes, contributions, .. } = input;
    let (settings, action_count) = (&probes.settings, probes.actions.get_column_count());
    let get_trust = |site: &Contribution| records.get(site.site).map_or(1.0, SiteRecord::get_trust);
    let trusted: Vec<&Contribution> = contributions.iter().filter(|site| get_trust(site) > 0.0).collect();
    let get_distance =
        |probe| compute_quantile(trusted.iter().map(|site| site.scores.state_distances[probe]), NEAREST_QUANTILE);
    let fleet_distances: Vec<f32> = (0..probes.actions.get_row_count()).into_par_iter().map(get_distance).collect();

    let power = (contributions.len() as f32 / SITES_PER_POWER).clamp(2.5, MAX_STATE_WEIGHT_POWER);
    let power = if settings.is_ablated(Ablation::StateWeights) { 0.0 } else { power };
    let members = contributions.par_iter().map(|site| {
        let distances = site.scores.state_distances.iter().zip(&fleet_distances);
        let state_weights: Vec<f32> =
            distances.map(|(own, fleet)| ((0.5 + fleet) / (0.5 + own)).min(1.0).powf(power)).collect();
        let trust = get_trust(site) / (1.0 + site.staleness as f32).sqrt();
        Member::new(&site.scores.estimates, &state_weights, trust, settings)
    });
    let mut members: Vec<Member> = members.collect();
    if !settings.is_ablated(Ablation::PrecisionWeights) {
        (0..action_count).for_each(|action| estimate_precisions(&mut members, action));
    }

    let combine_estimates = |index: usize| {
        let consensus = CombinedEstimate::new(&members, index, fleet_distances[index / action_count], settings);
        let iterate_slopes = || members.iter().flat_map(|member| member.estimates[index].slopes);
        let lower_bound = match settings.method {
            // The least advantage of a step up comes from the least slope, and of a step down from the greatest.
            Method::EnsembleMin => {
                iterate_slopes().fold(f32::MAX, f32::min).max(0.0) + iterate_slopes().fold(f32::MIN, f32::max).min(0.0)
            }
            Method::EnsembleMean => compute_mean(iterate_slopes()),
            _ => consensus.lower_bound,
        };
        CombinedEstimate { lower_bound, ..consensus }
    };
    let consensus: Vec<CombinedEstimate> =
        (0..probes.actions.as_slice().len()).into_par_iter().map(combine_estimates).collect();
    if settings.method == Method::Ensemble && !settings.is_ablated(Ablation::Trust) {
        update_trust(&members, &consensus, records, evidence);
    }
    consensus
}

/// The twins' disagreement estimates a site's error. No site gets more than twice the median's precision, so little
/// is gained by uploading one critic twice.
fn estimate_precisions(members: &mut [Member], action: usize) {
    let measure_variance = |member: &Member| {
        let pairs = member.estimates.iter().zip(&member.supports).skip(action).step_by(member.precisions.len());
        compute_weighted_mean(
            pairs.map(|(estimate, &support)| ((estimate.slopes[0] - estimate.slopes[1]).powi(2), support)),
        )
    };
    let variances: Vec<f32> = members.par_iter().map(measure_variance).collect();
    let typical = compute_median(variances.iter().copied()) + f32::MIN_POSITIVE;
    members
        .iter_mut()
        .zip(variances)
        .for_each(|(member, variance)| member.precisions[action] = typical / (typical + variance));
}
