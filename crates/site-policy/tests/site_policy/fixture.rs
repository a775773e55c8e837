//! A plant with one setpoint. Each kelvin of delivered temperature costs `COST_PER_KELVIN` per step.

use std::sync::LazyLock;

use pessimist_nn::{Architecture, Matrix, Mlp, Policy};
use pessimist_site_policy::{SiteModel, SitePolicy};
use pessimist_task::{Log, LogBuilder, LoggedConstraint, Task};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

pub const COST_PER_KELVIN: f32 = 0.1;
pub const ROW_COUNT: usize = 12_000;

pub static TASK: LazyLock<Task> = LazyLock::new(|| {
    let text = r#"
        name = "test"
        step_seconds = 300
        discount = 0.96
        observations = [
            { name = "outdoor", min = -40, max = 40, role = "disturbance" },
            { name = "delivered", min = 0, max = 150, role = "controlled" },
            { name = "flow", min = 0, max = 100, role = "controlled" },
            { name = "design", min = 0, max = 150, role = "disturbance" },
            { name = "tank", min = 0, max = 1, role = "controlled", optional = true },
        ]
        actions = [{ name = "supply", min = 40, max = 140 }]
    "#;
    Task::parse_toml(text).unwrap()
});

/// Five plants whose operators make manual steps.
pub static MODELS: LazyLock<Vec<SiteModel>> =
    LazyLock::new(|| (0..5).map(|seed| Plant { seed, ..Plant::default() }.fit_model()).collect());

pub struct Plant {
    pub seed: u64,
    /// Kelvin above the curve.
    pub margin: f32,
    /// The size of the manual steps.
    pub step: f32,
    /// The factor on the metered cost of the temperature.
    pub meter_gain: f32,
    /// A further offset in each row.
    pub get_trial_offset: fn(usize) -> f32,
}

impl Default for Plant {
    fn default() -> Self {
        Self { seed: 9, margin: 0.0, step: 1.0, meter_gain: 1.0, get_trial_offset: |_| 0.0 }
    }
}

impl Plant {
    pub fn simulate_log(&self) -> Log {
        let generator = &mut ChaCha8Rng::seed_from_u64(self.seed);
        let mut builder = LogBuilder::new(&TASK);
        builder.start_segment("", 0);
        let (mut weather, mut offset, mut delivered) = (0.0, 0.0, 80.0 + self.margin);
        for row in 0..ROW_COUNT {
            weather = 0.98 * weather + generator.random_range(-0.5..0.5);
            let outdoor = 12.0 * (row as f32 / 150.0).sin() + weather;
            if generator.random_bool(0.015) {
                offset = self.step * generator.random_range(-2..=2) as f32;
            }
            let supply = 80.0 - outdoor + self.margin + offset + (self.get_trial_offset)(row);
            let mut draw_noise = || generator.random_range(-0.1..0.1);
            let observation = [outdoor, delivered + draw_noise(), 15.0 - outdoor + draw_noise(), 115.0, 0.0];
            delivered += 0.3 * (supply - delivered);
            let cost = 10.0 - 0.2 * outdoor + self.meter_gain * COST_PER_KELVIN * (delivered - 80.0) + draw_noise();
            builder.push_row(&observation, &[supply], -cost, false);
        }
        let mut log = builder.build_log();
        log.is_observation_absent[4] = true;
        log
    }

    pub fn fit_model(&self) -> SiteModel {
        SiteModel::from_log(&TASK, &self.simulate_log()).unwrap()
    }
}

/// Adds a constraint on the observations of 10 steps earlier.
pub fn add_constraint(mut log: Log, compute_value: fn(&[f32]) -> f32, min: f32) -> (Task, Log) {
    let mut task = TASK.clone();
    task.constraints.push(serde_json::from_str(r#"{"name": "comfort", "expression": "delivered", "min": 0}"#).unwrap());
    let values = (0..ROW_COUNT).map(|row| compute_value(log.get_observation(row.saturating_sub(10)))).collect();
    log.constraints.push(LoggedConstraint { name: "comfort".into(), min, max: f32::INFINITY, values });
    (task, log)
}

/// Returns the policy `80 - outdoor + margin`.
pub fn create_policy(margin: f32) -> Policy {
    let parameters = vec![-0.02, 0.0, 0.0, 0.0, 0.0, (margin - 10.0) / 50.0];
    let network = Mlp::from_parameters(Architecture::new(5, &[], 1), parameters).unwrap();
    Policy::new(network, vec![0.0; 5], vec![1.0; 5], vec![40.0], vec![140.0]).unwrap()
}

pub fn derive_policy(model: &SiteModel, margin: f32) -> SitePolicy {
    model.derive_site_policy(&create_policy(margin)).unwrap()
}

/// Returns the steady state at `outdoor` with the supply `margin` above the curve.
pub fn create_state(outdoor: f32, margin: f32) -> [f32; 5] {
    [outdoor, 80.0 - outdoor + margin, 15.0 - outdoor, 115.0, 0.0]
}

/// Returns the action if it is valid.
pub fn compute_action(policy: &SitePolicy, state: [f32; 5]) -> Option<f32> {
    let (actions, is_valid) = policy.compute_actions(&Matrix::from_slice(1, 5, &state));
    is_valid[0].then_some(actions[(0, 0)])
}
