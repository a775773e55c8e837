//! The log-only check, on a tank whose inflow is a disturbance and whose right answers are known.

use std::path::Path;

use pessimist_check::ReferenceCheck;
use pessimist_ledger::{Baselines, check_gate};
use pessimist_nn::{Architecture, Mlp, Policy};
use pessimist_task::{LogBuilder, Task, write_parquet};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

const TASK: &str = r#"
name = "tank"
step_seconds = 1
discount = 0.98
columns = { series = "series", terminal = "terminal" }
observations = [
    { name = "inflow", min = -1, max = 1, role = "disturbance" },
    { name = "level", min = -9, max = 9, role = "controlled" },
]
actions = [{ name = "outflow", min = -5, max = 5 }]
reference = { log = "reference.parquet", builtin = "log" }
"#;

/// Returns the next level and the reward. The reward ignores the action, so only the dynamics tell policies apart.
fn simulate_step(level: f32, inflow: f32, outflow: f32) -> (f32, f32) {
    (0.9 * level + 0.5 * (inflow - outflow), -0.2 - level * level)
}

fn compute_inflow(step: usize) -> f32 {
    (step as f32 / 15.0).sin()
}

/// Logs a noisy operator. With `max_level`, the reward is 1 for each step until the level passes it.
fn create_check(
    directory: &Path,
    row_count: usize,
    noise: f32,
    max_level: Option<f32>,
) -> anyhow::Result<ReferenceCheck> {
    let task = Task::parse_toml(TASK)?;
    let (mut builder, mut rng, mut level) = (LogBuilder::new(&task), ChaCha8Rng::seed_from_u64(1), 0.0);
    builder.start_segment("tank", 0);
    for step in 0..row_count {
        let inflow = compute_inflow(step);
        let outflow = noise * (0.8 * inflow + rng.random_range(-1.0..1.0));
        let (next_level, reward) = simulate_step(level, inflow, outflow);
        let is_terminal = max_level.is_some_and(|max_level| next_level > max_level);
        builder.push_row(&[inflow, level], &[outflow], max_level.map_or(reward, |_| 1.0), is_terminal);
        level = if is_terminal { 0.0 } else { next_level };
    }
    write_parquet(&task, &builder.build_log(), &directory.join("reference.parquet"))?;
    ReferenceCheck::from_task(&task, directory)
}

/// Returns the policy `outflow = gain * inflow + offset`.
fn create_policy(gain: f32, offset: f32) -> Policy {
    let network = Mlp::from_parameters(Architecture::new(2, &[], 1), vec![gain / 5.0, 0.0, offset / 5.0]).unwrap();
    Policy::new(network, vec![0.0; 2], vec![1.0; 2], vec![-5.0], vec![5.0]).unwrap()
}

fn compute_true_score(gain: f32, offset: f32) -> f64 {
    let mut level = 0.0;
    let rewards = (0..5000).map(|step| {
        let reward;
        (level, reward) = simulate_step(level, compute_inflow(step), gain * compute_inflow(step) + offset);
        f64::from(reward)
    });
    rewards.sum::<f64>() / 5000.0
}

#[test]
fn scores_follow_the_true_system_and_are_reproducible() {
    let directory = tempfile::tempdir().unwrap();
    let check = create_check(directory.path(), 3000, 1.0, None).unwrap();
    let score_policy = |gain, offset| check.score_policy(&create_policy(gain, offset)).unwrap();
    for (gain, offset) in [(1.0, 0.0), (0.9, 0.0), (0.7, 0.0), (1.0, 0.1), (1.0, -0.2)] {
        let (score, expected) = (score_policy(gain, offset), compute_true_score(gain, offset));
        assert!((score - expected).abs() < 0.05 + 0.1 * expected.abs(), "{gain}, {offset}: {score}, not {expected}");
    }
    // This offset is 20% worse in the true system.
    assert!((compute_true_score(1.0, 0.04) / compute_true_score(1.0, 0.0) - 1.2).abs() < 0.01);
    assert!(score_policy(1.0, 0.04).max(score_policy(1.0, -0.04)) < 1.02 * score_policy(1.0, 0.0));

    let single_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let second_check = single_thread.install(|| create_check(directory.path(), 3000, 1.0, None)).unwrap();
    assert_eq!(second_check.get_id(), check.get_id());
    assert_eq!(second_check.score_policy(&create_policy(0.9, 0.0)).unwrap(), score_policy(0.9, 0.0));
    assert_ne!(create_check(directory.path(), 3000, 0.9, None).unwrap().get_id(), check.get_id());
}

#[test]
fn terminal_states_end_the_rewards() {
    let check = create_check(tempfile::tempdir().unwrap().path(), 3000, 1.0, Some(1.8)).unwrap();
    let [steady, overflowing] = [0.0, -0.6].map(|offset| check.score_policy(&create_policy(1.0, offset)).unwrap());
    assert!(steady > 0.9 && overflowing < 0.5, "{steady}, {overflowing}");
}

#[test]
fn actions_outside_the_log_are_penalized() {
    // This operator's outflow never comes near the inflow's peaks, which the best policy matches.
    let check = create_check(tempfile::tempdir().unwrap().path(), 3000, 0.2, None).unwrap();
    let [supported, unsupported] = [0.2, 1.0].map(|gain| check.score_policy(&create_policy(gain, 0.0)).unwrap());
    assert!((supported / compute_true_score(0.2, 0.0) - 1.0).abs() < 0.1, "{supported}");
    assert!(unsupported < compute_true_score(1.0, 0.0) - 1.0, "{unsupported}");

    // The scaled inputs overflow, and a zero weight turns them into NaN actions.
    let network = create_policy(0.0, 0.0).get_network().clone();
    let nan_policy = Policy::new(network, vec![100.0; 2], vec![f32::MAX; 2], vec![-5.0], vec![5.0]).unwrap();
    assert!(check.score_policy(&nan_policy).unwrap_err().to_string().contains("NaN"));
}

#[test]
fn unusable_logs_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let get_message =
        |row_count, noise| create_check(directory.path(), row_count, noise, None).err().unwrap().to_string();
    assert!(get_message(100, 1.0).contains("has 99"));
    assert!(get_message(3000, 0.0).contains("outflow never varies"));
}

/// Logs a pump whose pressure must exceed the demand. No operator's margin is below 0.1, so the log shows only that a
/// lower pressure is cheaper. The demand's unavoidable cost is far larger than the margin's.
fn create_pump_check(directory: &Path) -> ReferenceCheck {
    let task = Task::parse_toml(&TASK.replace(r#", role = "disturbance""#, "").replace(r#", role = "controlled""#, ""));
    let task = task.unwrap();
    let (mut builder, mut rng, mut pressure) = (LogBuilder::new(&task), ChaCha8Rng::seed_from_u64(1), 0.0);
    for step in 0..6000 {
        if step % 500 == 0 {
            builder.start_segment(&format!("operator-{}", step / 500), 0);
        }
        let demand = compute_inflow(step);
        let setpoint = demand + 0.1 + 0.2 * (step / 500 % 3) as f32 + rng.random_range(0.0..0.3);
        builder.push_row(&[demand, pressure], &[setpoint], -100.0 - 5.0 * demand - setpoint, false);
        pressure += 0.7 * (setpoint - pressure);
    }
    write_parquet(&task, &builder.build_log(), &directory.join("reference.parquet")).unwrap();
    ReferenceCheck::from_task(&task, directory).unwrap()
}

#[test]
fn the_gate_refuses_a_wasteful_margin_and_one_below_every_logged_margin() {
    let check = create_pump_check(tempfile::tempdir().unwrap().path());
    let score_margin = |margin| check.score_policy(&create_policy(1.0, margin)).unwrap();
    let best_score = score_margin(0.2);
    let baselines = Baselines { check_id: String::new(), previous_score: best_score, best_score };
    for (margin, is_accepted) in [(0.3, false), (0.15, true), (0.0, false)] {
        let score = score_margin(margin);
        assert_eq!(check_gate(score, &baselines).is_ok(), is_accepted, "margin {margin}: {score} after {best_score}");
    }
}

#[test]
fn a_task_without_controlled_observations_is_scored() {
    let directory = tempfile::tempdir().unwrap();
    create_pump_check(directory.path());
    let task = Task::parse_toml(&TASK.replace("controlled", "disturbance")).unwrap();
    let check = ReferenceCheck::from_task(&task, directory.path()).unwrap();
    let [low_margin, high_margin] = [0.3, 0.5].map(|margin| check.score_policy(&create_policy(1.0, margin)).unwrap());
    assert!(low_margin > high_margin, "{low_margin}, {high_margin}");
}
