//! A plant whose policy file runs without a supervisor. The plant operators add their manual steps to either
//! controller.

use pessimist_import::PlantConfig;
use pessimist_nn::Matrix;
use pessimist_site_policy::SitePolicy;
use pessimist_supervisor::fit_site_model;
use pessimist_task::Task;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{create_constant_policy, import_rows};

const TASK_TEXT: &str = r#"
name = "standalone"
step_seconds = 300
discount = 0.96
observations = [
    { name = "outdoor", min = -40, max = 40, role = "disturbance" },
    { name = "delivered", min = 0, max = 150, role = "controlled" },
]
actions = [{ name = "supply", min = 40, max = 140 }]
"#;
const ROWS_PER_RUN: usize = 6000;

/// Returns the supply that the file of each run gives where the own controller's is 80.
fn simulate_runs(is_file_used: bool) -> Vec<f32> {
    let (task, directory) = (Task::parse_toml(TASK_TEXT).unwrap(), tempfile::tempdir().unwrap());
    let path = directory.path().join("policy.onnx");
    let (mut rng, mut rows, mut policy) = (StdRng::seed_from_u64(0), Vec::new(), None::<SitePolicy>);
    let (mut weather, mut offset, mut delivered, mut supplies) = (0.0, 0.0, 80.0, Vec::new());
    let compute_supply = |policy: &SitePolicy, observation: [f32; 2]| {
        let (actions, is_valid) = policy.compute_actions(&Matrix::from_slice(1, 2, &observation));
        is_valid[0].then_some(actions[(0, 0)])
    };
    for run in 0..4 {
        for _ in 0..ROWS_PER_RUN {
            weather = 0.98 * weather + rng.random_range(-0.5..0.5);
            let outdoor = 12.0 * (rows.len() as f32 / 150.0).sin() + weather;
            if rng.random_bool(0.015) {
                offset = rng.random_range(-2..=2) as f32;
            }
            let observation = [outdoor, delivered + rng.random_range(-0.1..0.1)];
            let advice =
                policy.as_ref().filter(|_| is_file_used).and_then(|policy| compute_supply(policy, observation));
            let supply = advice.unwrap_or(80.0 - outdoor) + offset;
            delivered += 0.3 * (supply - delivered);
            let cost = 10.0 - 0.2 * outdoor + 0.1 * (delivered - 80.0) + rng.random_range(-0.1..0.1);
            rows.push([observation[0], observation[1], supply, -cost].map(f64::from));
        }
        let log = import_rows(&task, &PlantConfig::default(), ["outdoor", "delivered", "supply", "reward"], &rows);
        let model = fit_site_model(None, &path, "", &task, &log).unwrap();
        let derived = model.derive_site_policy(&create_constant_policy(&task, 40.0)).unwrap();
        std::fs::write(&path, derived.to_onnx()).unwrap();
        supplies
            .push(compute_supply(&derived, [0.0, 78.5]).unwrap_or_else(|| panic!("run {run}: {:?}", derived.verdict)));
        policy = Some(derived);
    }
    supplies
}

#[test]
fn rows_under_a_policy_file_do_not_widen_the_next_files_trust_region() {
    let supplies = simulate_runs(true);
    assert!(supplies[0] < 79.0 && supplies.iter().all(|supply| *supply > supplies[0] - 0.5), "{supplies:?}");
}

#[test]
fn a_file_that_is_installed_but_not_used_keeps_its_offsets() {
    let supplies = simulate_runs(false);
    assert!(supplies.iter().all(|supply| (supply - supplies[0]).abs() < 0.6), "{supplies:?}");
}
