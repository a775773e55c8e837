//! Measures how well the log-only check agrees with a task's own reference check, which serves as the truth.
//!
//! Usage: `log_check_agreement TASK_DIRECTORY POLICY_DIRECTORY`
//!
//! Each ONNX file in the policy directory is a base policy. The first run damages each base in several ways, each just
//! enough to lose 5% or 20% by the task's own check, and stores the results in a subdirectory for later runs. A
//! damaged policy should be refused after its base, and the base should be accepted after the damaged policy.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Result, bail};
use pessimist_check::ReferenceCheck;
use pessimist_ledger::{Baselines, check_gate};
use pessimist_nn::{Mlp, Policy};
use pessimist_task::{Reference, Task};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

const LOSSES: [f64; 2] = [0.05, 0.2];
const NOISE_SEED_COUNT: u64 = 4;
const TRUE_SCORE_KEY: &str = "true_score";

#[derive(Clone, Copy, Debug)]
enum Damage {
    Offset {
        action_index: usize,
        sign: i8,
    },
    /// Moves every observation towards its mean, so that the policy reacts less.
    Insensitivity,
    SensorBias {
        seed: u64,
    },
    WeightNoise {
        seed: u64,
    },
}

/// `strength` is between 0 and 1.
fn damage_policy(policy: &Policy, damage: Damage, strength: f32) -> Result<Policy> {
    let (mut offset, mut scale) = (policy.get_observation_offset().to_vec(), policy.get_observation_scale().to_vec());
    let mut parameters = policy.get_network().get_parameters().to_vec();
    let (length, action_count) = (parameters.len(), policy.get_action_count());
    match damage {
        Damage::Offset { action_index, sign } => {
            parameters[length - action_count + action_index] += 2.0 * strength * f32::from(sign)
        }
        Damage::Insensitivity => scale.iter_mut().for_each(|scale| *scale *= 1.0 - strength),
        Damage::SensorBias { seed } => {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            for (offset, scale) in offset.iter_mut().zip(&scale).filter(|(_, scale)| **scale != 0.0) {
                *offset += strength * rng.random_range(-4.0..4.0) / scale;
            }
        }
        Damage::WeightNoise { seed } => {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            parameters.iter_mut().for_each(|parameter| *parameter += strength * rng.random_range(-0.5..0.5));
        }
    }
    let network = Mlp::from_parameters(policy.get_network().get_architecture().clone(), parameters)?;
    Ok(Policy::new(network, offset, scale, policy.get_action_min().to_vec(), policy.get_action_max().to_vec())?)
}

fn compute_loss(score: f64, base_score: f64) -> f64 {
    (base_score - score) / base_score.abs()
}

fn is_accepted(score: f64, previous_score: f64) -> bool {
    check_gate(score, &Baselines { check_id: String::new(), previous_score, best_score: previous_score }).is_ok()
}

/// Bisects the strength. Returns `None` if no strength loses within a twentieth of `loss`.
fn plant_policy(
    truth: &ReferenceCheck,
    base: &Policy,
    base_score: f64,
    damage: Damage,
    loss: f64,
) -> Result<Option<Policy>> {
    let (mut low, mut high) = (0.0, 1.0);
    for _ in 0..12 {
        let strength = (low + high) / 2.0;
        let mut policy = damage_policy(base, damage, strength)?;
        let score = truth.score_policy(&policy)?;
        let excess = compute_loss(score, base_score) - loss;
        if excess.abs() < loss / 20.0 {
            policy.metadata.insert(TRUE_SCORE_KEY.into(), score.to_string());
            return Ok(Some(policy));
        }
        *if excess > 0.0 { &mut high } else { &mut low } = strength;
    }
    Ok(None)
}

fn write_planted_policies(truth: &ReferenceCheck, base: &Policy, base_score: f64, directory: &Path) -> Result<()> {
    let mut damages = vec![Damage::Insensitivity];
    damages.extend(
        (0..base.get_action_count()).flat_map(|action_index| [-1, 1].map(|sign| Damage::Offset { action_index, sign })),
    );
    damages.extend((0..NOISE_SEED_COUNT).flat_map(|seed| [Damage::SensorBias { seed }, Damage::WeightNoise { seed }]));
    std::fs::create_dir(directory)?;
    let cases: Vec<_> = damages.into_iter().flat_map(|damage| LOSSES.map(|loss| (damage, loss))).collect();
    cases.into_par_iter().try_for_each(|(damage, loss)| {
        if let Some(policy) = plant_policy(truth, base, base_score, damage, loss)? {
            std::fs::write(directory.join(format!("{loss} {damage:?}.onnx")), policy.to_onnx())?;
        }
        Ok(())
    })
}

fn read_policies(directory: &Path) -> Result<Vec<(PathBuf, Policy)>> {
    let mut paths = std::fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "onnx"));
    paths.sort();
    paths.into_iter().map(|path| Ok((path.clone(), Policy::from_onnx(&std::fs::read(path)?)?))).collect()
}

fn main() -> Result<()> {
    let [_, task_directory, policy_directory] = &std::env::args().map(PathBuf::from).collect::<Vec<_>>()[..] else {
        bail!("usage: log_check_agreement TASK_DIRECTORY POLICY_DIRECTORY");
    };
    let task = Task::load_file(task_directory.join("task.toml"))?;
    let truth = ReferenceCheck::from_task(&task, task_directory)?;
    let reference = Reference { builtin: Some("log".into()), command: None, ..task.reference.clone() };
    let start = Instant::now();
    let check = ReferenceCheck::from_task(&Task { reference, ..task }, task_directory)?;
    println!("{}: trained in {:.1} s", check.get_id(), start.elapsed().as_secs_f64());

    // For each planted policy, its true loss, and the estimated scores of its base and itself.
    let mut results = Vec::new();
    for (path, base) in read_policies(policy_directory)? {
        let (true_score, start) = (truth.score_policy(&base)?, Instant::now());
        let base_score = check.score_policy(&base)?;
        let seconds = start.elapsed().as_secs_f64();
        println!("{}: true score {true_score:.4}, log-only score {base_score:.4} in {seconds:.2} s", path.display());
        let planted_directory = path.with_extension("planted");
        if !planted_directory.exists() {
            write_planted_policies(&truth, &base, true_score, &planted_directory)?;
        }
        for (path, policy) in read_policies(&planted_directory)? {
            let true_loss = compute_loss(policy.metadata[TRUE_SCORE_KEY].parse()?, true_score);
            let score = check.score_policy(&policy)?;
            if true_loss > 0.1 && is_accepted(score, base_score) {
                println!("  not refused: {} at {:.1}%", path.display(), 100.0 * compute_loss(score, base_score));
            }
            results.push((true_loss, base_score, score));
        }
    }
    for loss in LOSSES {
        let pairs = results.iter().filter(|(true_loss, ..)| (true_loss - loss).abs() < loss / 10.0);
        let mut estimates: Vec<_> =
            pairs.clone().map(|&(_, base_score, score)| compute_loss(score, base_score)).collect();
        estimates.sort_by(f64::total_cmp);
        let count = estimates.len();
        let refused_count = pairs.clone().filter(|&&(_, base_score, score)| !is_accepted(score, base_score)).count();
        let lower_count = estimates.iter().filter(|&&estimate| estimate > 0.0).count();
        let accepted_count = pairs.filter(|&&(_, base_score, score)| is_accepted(base_score, score)).count();
        let [min, median, max] = [0, count / 2, count - 1].map(|index| 100.0 * estimates[index]);
        println!(
            "{:.0}% worse, {count} policies: {refused_count} refused, {lower_count} ranked lower, {accepted_count} \
             improvements accepted; estimated loss {min:.1}% / {median:.1}% / {max:.1}% (min / median / max)",
            100.0 * loss
        );
    }
    Ok(())
}
