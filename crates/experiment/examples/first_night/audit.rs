//! Compares the fleet check with the simulator, on damaged copies of the released policy.

use std::fs;
use std::path::Path;

use anyhow::Result;
use pessimist_heating_sim::{Evaluation, PolicyScorer};
use pessimist_nn::{Matrix, Policy};
use pessimist_round::FleetCheck;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::Site;

const CANDIDATE_COUNT: u64 = 16;
/// The radii of the trust regions, as fractions of each action's range.
const RADII: [f32; 4] = [0.02, 0.05, 0.1, 0.15];

/// Candidate 0 is unchanged. The others shift the actions, weaken or reverse the response, or perturb the weights.
fn damage_policy(policy: &Policy, candidate_index: u64) -> Policy {
    let generator = &mut ChaCha8Rng::seed_from_u64(candidate_index);
    let strength = candidate_index as f32 / CANDIDATE_COUNT as f32;
    let mut network = policy.get_network().clone();
    let last_layer = network.get_architecture().iterate_layers().last().expect("a network has a layer");
    let mut draw_noise = || strength * generator.random_range(-1.0..1.0);
    match candidate_index % 3 {
        0 => network.get_parameters_mut()[last_layer.get_bias_range()]
            .iter_mut()
            .for_each(|bias| *bias += 0.4 * draw_noise()),
        1 => network.scale_output_layer(1.0 - 2.0 * strength * strength),
        _ => network.get_parameters_mut()[last_layer.get_weight_range()]
            .iter_mut()
            .for_each(|weight| *weight *= 1.0 + draw_noise()),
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

/// Runs `policies` within `radius` of each site's baseline.
fn simulate_radius(sites: &[Site], policies: &[Policy], radius: f32, simulator: &PolicyScorer) -> Result<Evaluation> {
    simulator.evaluate_controller(|index, states| {
        let policy = &policies[index];
        let (baseline, proposal) = (sites[index].model.compute_baseline(states), policy.compute_actions(states));
        let actions = Matrix::from_fn(states.get_row_count(), policy.get_action_count(), |row, action| {
            let limit = radius * (policy.get_action_max()[action] - policy.get_action_min()[action]);
            baseline[(row, action)] + (proposal[(row, action)] - baseline[(row, action)]).clamp(-limit, limit)
        });
        let are_finite = actions.iterate_rows().map(pessimist_nn::are_all_finite).collect();
        (actions, are_finite)
    })
}

/// Returns the scores `[candidate][predecessor]`, and with a simulator the evaluations `[candidate][radius]`.
pub fn audit_check(
    sites: &[Site],
    check: &FleetCheck,
    simulator: Option<&PolicyScorer>,
    output_directory: &Path,
) -> Result<Value> {
    let (mut evaluations, mut gains) = (Vec::new(), Vec::new());
    for candidate_index in 0..CANDIDATE_COUNT {
        let policies: Vec<Policy> = sites.iter().map(|site| damage_policy(&site.policy, candidate_index)).collect();
        gains.push(check.estimate_gains(|index| policies[index].clone()));
        let directory = output_directory.join(format!("candidates/{candidate_index:02}"));
        fs::create_dir_all(&directory)?;
        for (site, policy) in sites.iter().zip(&policies) {
            fs::write(directory.join(format!("{}.onnx", site.id)), policy.to_onnx())?;
        }
        if let Some(simulator) = simulator {
            let results = RADII.map(|radius| simulate_radius(sites, &policies, radius, simulator));
            evaluations.push(results.into_iter().collect::<Result<Vec<_>>>()?);
        }
    }
    let scale = check.create_scale(None);
    let score_all = |candidate| gains.iter().map(|other| scale.compute_paired_score(other, candidate)).collect();
    let scores: Vec<Vec<f64>> = gains.iter().map(score_all).collect();
    Ok(json!({ "radii": RADII, "evaluations": evaluations, "scores": scores }))
}
