//! Compares two designs of the fleet check with the simulator, on damaged copies of the released policy.

use std::time::Instant;

use anyhow::Result;
use pessimist_nn::Policy;
use pessimist_safety::{FleetCheck, SiteGains, SitePolicy};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::Site;

const CANDIDATE_COUNT: u64 = 13;

/// Candidate 0 is unchanged. The others shift the actions, weaken or reverse the response, or perturb the weights.
fn damage_policy(policy: &Policy, candidate_index: u64) -> Policy {
    let generator = &mut ChaCha8Rng::seed_from_u64(candidate_index);
    let strength = candidate_index as f32 / CANDIDATE_COUNT as f32;
    let mut network = policy.get_network().clone();
    let last_layer = network.get_architecture().iterate_layers().last().expect("a network has a layer");
    let mut draw_noise = || strength * generator.random_range(-1.0..1.0);
    match candidate_index % 3 {
        0 => {
            network.get_parameters_mut()[last_layer.get_bias_range()].iter_mut().for_each(|bias| *bias += draw_noise())
        }
        1 => network.scale_output_layer(1.0 - 2.5 * strength),
        _ => network.get_parameters_mut()[last_layer.get_weight_range()]
            .iter_mut()
            .for_each(|weight| *weight *= 1.0 + 3.0 * draw_noise()),
    }
    let [offset, scale, min, max] = [
        policy.get_observation_offset(),
        policy.get_observation_scale(),
        policy.get_action_min(),
        policy.get_action_max(),
    ]
    .map(Vec::from);
    Policy::new(network, offset, scale, min, max).expect("the shapes are unchanged")
}

fn get_adopted_gain(policy: &SitePolicy) -> f32 {
    let verdict = &policy.verdict;
    verdict.estimated_gain.filter(|_| verdict.is_adopted).map_or(0.0, |gain| (gain.mean / verdict.reward_scale) as f32)
}

/// Returns each candidate's true fleet cost, and for each design the scores `[candidate][predecessor]`.
pub fn audit_check(sites: &[Site], check: &FleetCheck, simulator: &pessimist_plant::Evaluator) -> Result<Value> {
    let (mut costs, mut gains, mut seconds) = (Vec::new(), [Vec::new(), Vec::new()], [0.0; 2]);
    for candidate_index in 0..CANDIDATE_COUNT {
        let start = Instant::now();
        gains[0].push(check.estimate_gains(|index| damage_policy(&sites[index].policy, candidate_index)));
        seconds[0] += start.elapsed().as_secs_f64();

        let start = Instant::now();
        let derive_policy = |site: &Site| {
            site.model.derive_site_policy(&damage_policy(&site.policy, candidate_index), check.get_prior())
        };
        let policies: Vec<SitePolicy> = sites.par_iter().map(derive_policy).collect::<Result<_, _>>()?;
        gains[1].push(SiteGains(policies.iter().map(get_adopted_gain).collect()));
        seconds[1] += start.elapsed().as_secs_f64();

        let evaluation = simulator.evaluate_controller(|index, states| policies[index].compute_actions(states))?;
        costs.push(1.0 + evaluation.cost_change_percent / 100.0);
    }
    let [uploaded, at_site] = [0, 1].map(|design| {
        let score_all = |candidate| gains[design].iter().map(|other| other.compute_paired_score(candidate)).collect();
        let scores: Vec<Vec<f64>> = gains[design].iter().map(score_all).collect();
        json!({ "scores": scores, "seconds_per_policy": seconds[design] / CANDIDATE_COUNT as f64 })
    });
    Ok(json!({ "costs": costs, "uploaded evaluator": uploaded, "evaluation at the site": at_site }))
}
