//! Weights the sites' critics and follows their lower bound.

use std::collections::BTreeMap;

use rayon::prelude::*;

use super::trust::{SiteRecord, update_trust};
use super::{Contribution, MergeInput, SiteEvidence};
use crate::random::Generator;
use crate::statistics::{compute_mean, compute_median, compute_quantile, compute_weighted_mean};
use crate::step::{Consensus, Member, Step, StepState, compute_consensus, scale_learning_rate};
use crate::training::Fit;
use crate::{GlobalModel, Method};

pub struct Ensemble<'a> {
    input: MergeInput<'a>,
    /// Row-major, `[probes, actions]`.
    consensus: Vec<Consensus>,
}

impl<'a> Ensemble<'a> {
    /// Combines the critics, updates the `records` of their sites, and fills in `evidence`.
    pub fn new(
        input: MergeInput<'a>,
        records: &mut BTreeMap<String, SiteRecord>,
        evidence: &mut [SiteEvidence],
    ) -> Self {
        let (settings, action_count) = (&input.probes.settings, input.probes.actions.column_count());
        let (members, near_distances) = create_members(input, records);

        if settings.x("debug", 0.0) > 1.0 {
            eprintln!(
                "near {:?}",
                [0.1, 0.5, 0.8, 0.9, 0.97].map(|q| compute_quantile(near_distances.iter().copied(), q))
            );
        }
        let combine = |index: usize| {
            let consensus = compute_consensus(
                &members,
                index / action_count,
                index % action_count,
                near_distances[index / action_count],
                settings,
            );
            let slopes = || input.contributions.iter().flat_map(|site| site.scores.estimates[index].slopes);
            match settings.method {
                // The least advantage of a step up is the least slope, and of a step down the greatest.
                Method::EnsembleMin => {
                    let (min, max) = (slopes().fold(f32::MAX, f32::min), slopes().fold(f32::MIN, f32::max));
                    Consensus { lower_bound: min.max(0.0) + max.min(0.0), ..consensus }
                }
                Method::EnsembleMean => {
                    let slope = compute_mean(slopes());
                    Consensus { slope, lower_bound: slope, ..consensus }
                }
                _ => consensus,
            }
        };
        let consensus: Vec<Consensus> =
            (0..input.probes.actions.as_slice().len()).into_par_iter().map(combine).collect();
        if settings.method == Method::Ensemble {
            update_trust(input, &members, &consensus, records, evidence);
        }
        Self { input, consensus }
    }

    pub fn improve_policy(&self, model: &mut GlobalModel, state: &mut StepState, generator: &mut Generator) {
        let MergeInput { probes, contributions, step_scale, position, .. } = self.input;
        let settings = &probes.settings;
        let step = Step {
            observations: &probes.observations,
            actions: &probes.actions,
            consensus: &self.consensus,
            action_limits: &model.get_action_limits(&model.header.coordinates.action),
            required_support: settings.x("required", 0.03) * (contributions.len() as f32).sqrt(),
            step_scale,
            position,
            settings,
        };
        let learning_rate = scale_learning_rate(settings.x("policy_rate", 2e-3), model.network.architecture());
        step.improve_policy(
            &mut model.network,
            state,
            Fit {
                is_preconditioned: settings.x("soap_policy", 0.0) > 0.0,
                ..Fit::new(settings.policy_step_count, learning_rate)
            },
            generator,
        );
    }
}

fn create_members<'a>(input: MergeInput<'a>, records: &BTreeMap<String, SiteRecord>) -> (Vec<Member<'a>>, Vec<f32>) {
    let (probes, contributions) = (input.probes, input.contributions);
    let (settings, action_count) = (&probes.settings, probes.actions.column_count());
    // Distances count from the sites that cover a probe well. A quantile, so that a few false claims do not set it.
    let trusted: Vec<_> =
        contributions.iter().filter(|site| !records.get(site.site).is_some_and(SiteRecord::is_flagged)).collect();
    let get_near_distance = |probe| {
        compute_quantile(trusted.iter().map(|site| site.scores.state_distances[probe]), settings.x("near", 0.03))
    };
    let near_distances: Vec<f32> = (0..probes.actions.row_count()).into_par_iter().map(get_near_distance).collect();
    let power = settings.x("state_power", 8.0);
    let create_member = |contribution: &Contribution<'a>| {
        let distances = contribution.scores.state_distances.iter().zip(&near_distances);
        let record = records.get(contribution.site);
        Member {
            estimates: &contribution.scores.estimates,
            state_weights: distances.map(|(own, near)| ((0.5 + near) / (0.5 + own)).min(1.0).powf(power)).collect(),
            precisions: vec![1.0; action_count],
            trust: record.map_or(1.0, SiteRecord::get_trust) / (1.0 + contribution.staleness as f32).sqrt(),
            slope_factor: 1.0,
        }
    };
    let mut members: Vec<Member> = contributions.par_iter().map(create_member).collect();
    // The twins' disagreement estimates a site's error. No site gets more than twice the median's precision.
    let (cross, sharpness) = (settings.x("cross", 0.3), settings.x("sharpness", 1.0));
    for action in 0..action_count {
        let measure_variance = |member: &Member| {
            let estimates = member.estimates.iter().skip(action).step_by(action_count).enumerate();
            compute_weighted_mean(estimates.map(|(probe, estimate)| {
                (
                    (estimate.slopes[0] - estimate.slopes[1]).powi(2),
                    member.compute_support(probe, action, cross, sharpness),
                )
            }))
        };
        let variances: Vec<f32> = members.par_iter().map(measure_variance).collect();
        let typical = settings.x("precision_floor", 1.0) * compute_median(variances.iter().copied()) + 1e-30;
        for (member, variance) in members.iter_mut().zip(variances) {
            member.precisions[action] = typical / (typical + variance);
        }
    }
    (members, near_distances)
}
