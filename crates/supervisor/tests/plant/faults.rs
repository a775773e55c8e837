//! Equipment faults during a trial, at a plant that measures no constraint.

use pessimist_import::{PlantConfig, RowReader};
use pessimist_supervisor::{Advisor, Decision, Status};
use pessimist_task::Task;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{STEPS_PER_DAY, count_status, create_trial_config, fit_constant_policy, import_rows};

const COLUMNS: [&str; 4] = ["outdoor", "flow", "supply", "reward"];
const TASK_TEXT: &str = r#"
name = "faults"
step_seconds = 300
discount = 0.99
observations = [
    { name = "outdoor", min = -40, max = 40, role = "disturbance" },
    { name = "flow", min = 0, max = 200, role = "controlled" },
]
actions = [{ name = "supply", min = 40, max = 120 }]
"#;

struct UnconstrainedPlant {
    reader: RowReader,
    advisor: Advisor,
    rows: Vec<[f64; 4]>,
    rng: StdRng,
    /// Triples the cost at demand peaks, which no observation shows.
    has_pump_fault: bool,
    /// Sets the reading of `outdoor` to 0.
    has_sensor_fault: bool,
}

impl UnconstrainedPlant {
    /// Returns the plant after 20 days under its own controller and 8 days of a trial.
    fn start_trial() -> Self {
        let (task, config) = (Task::parse_toml(TASK_TEXT).unwrap(), PlantConfig::default());
        let reader = RowReader::new(&task, &config).unwrap();
        let advisor = Advisor::new(&task, &reader, Some(&create_trial_config())).unwrap();
        let rng = StdRng::seed_from_u64(0);
        let mut plant = Self { reader, advisor, rows: Vec::new(), rng, has_pump_fault: false, has_sensor_fault: false };
        plant.run_days(20);

        plant.advisor.set_policy(fit_constant_policy(&task, &import_rows(&task, &config, COLUMNS, &plant.rows), 80.0));
        assert!(count_status(&plant.run_days(8), Status::Ok) > 3 * STEPS_PER_DAY);
        plant
    }

    fn run_days(&mut self, day_count: usize) -> Vec<Decision> {
        (0..day_count * STEPS_PER_DAY).map(|_| self.run_step()).collect()
    }

    fn run_step(&mut self) -> Decision {
        let step = self.rows.len();
        let noise: [f64; 3] = std::array::from_fn(|_| self.rng.random_range(-1.0..1.0));
        let outdoor = 5.0 * (step as f64 * std::f64::consts::TAU / STEPS_PER_DAY as f64).sin() + 0.3 * noise[0];
        let (reading, flow) = (if self.has_sensor_fault { 0.0 } else { outdoor }, 50.0 + noise[1]);
        let [.., previous_supply, previous_reward] = self.rows.last().copied().unwrap_or([f64::NAN; 4]);
        let tags: Vec<_> = COLUMNS.into_iter().zip([reading, flow, previous_supply, previous_reward]).collect();
        let timestamp = jiff::Timestamp::from_second(300 * step as i64).unwrap();
        let decision = self.advisor.decide_row(&self.reader.push_values(timestamp, "", &tags));
        let supply = decision.setpoints[0].unwrap_or(80.0 - outdoor);
        let cost_factor = if self.has_pump_fault && step % 70 < 15 { 3.0 } else { 1.0 };
        self.rows.push([reading, flow, supply, -cost_factor * (6.0 + 0.05 * supply) + 0.1 * noise[2]]);
        decision
    }
}

#[test]
fn frequent_losses_return_control_until_the_fault_ends() {
    let mut plant = UnconstrainedPlant::start_trial();
    plant.has_pump_fault = true;
    plant.run_days(1);
    let decisions = plant.run_days(20);
    assert_eq!(count_status(&decisions, Status::Ok), 0);
    assert!(decisions[0].reason.as_ref().unwrap().contains("prediction error"), "{:?}", decisions[0]);
    plant.has_pump_fault = false;
    assert!(count_status(&plant.run_days(12), Status::Ok) > STEPS_PER_DAY / 2);
}

#[test]
fn a_signed_disturbance_that_is_frozen_at_zero_returns_control_until_it_changes() {
    let mut plant = UnconstrainedPlant::start_trial();
    plant.has_sensor_fault = true;
    for decision in &plant.run_days(3)[3..] {
        assert!(decision.reason.as_ref().unwrap().starts_with("outdoor is frozen at 0;"), "{decision:?}");
    }
    plant.has_sensor_fault = false;
    assert!(count_status(&plant.run_days(5), Status::Ok) > STEPS_PER_DAY);
}
