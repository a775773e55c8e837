//! A plant whose pump setpoint moves its constraint at once, and slowly fills a tank that no log has shown filled.

use pessimist_advice::{Advisor, Status};
use pessimist_task::{PlantConfig, RowReader, Task};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{STEPS_PER_DAY, fit_constant_policy, import_rows};

const TASK_TEXT: &str = r#"
name = "pump"
step_seconds = 300
discount = 0.99
inputs = [{ name = "remote", min = -99, max = 99, optional = true }]
observations = [
    { name = "flow", min = 0, max = 2, role = "disturbance" },
    { name = "level", min = -1, max = 20, role = "controlled" },
]
actions = [{ name = "pump", min = 0, max = 20 }]

[[constraints]]
name = "pressure"
expression = "remote"
min = 1
soft_sensor = { source = "pump", loss = "flow^2", constant = "resistance", reserve = 0.2 }
"#;
const TRUE_RESISTANCE: f64 = 4.0;

struct Step {
    pump: f64,
    remote: f64,
    status: Status,
}

struct PumpPlant {
    reader: RowReader,
    advisor: Advisor,
    columns: [&'static str; 5],
    rows: Vec<[f64; 5]>,
    rng: StdRng,
    own_pump: f64,
    resistance: f64,
    /// The pump's true pressure per unit of its setpoint.
    pump_gain: f64,
    level: f64,
}

impl PumpPlant {
    /// Returns the plant after 20 days under its own controller, with a policy that always asks for no pressure.
    fn start_trial(has_sensor: bool, config_text: &str) -> Self {
        let (task, config): (_, PlantConfig) =
            (Task::parse_toml(TASK_TEXT).unwrap(), toml::from_str(config_text).unwrap());
        let reader = RowReader::new(&task, &config).unwrap();
        let mut plant = Self {
            advisor: Advisor::new(&task, &reader, Some(&toml::from_str("amplitude.pump = 0.2").unwrap())).unwrap(),
            reader,
            columns: ["flow", "level", if has_sensor { "remote" } else { "unused" }, "pump", "reward"],
            rows: Vec::new(),
            rng: StdRng::seed_from_u64(0),
            own_pump: 8.0,
            resistance: TRUE_RESISTANCE,
            pump_gain: 1.0,
            level: 0.1,
        };
        plant.run_days(20);
        let log = import_rows(&task, &config, plant.columns, &plant.rows);
        plant.advisor.set_policy(fit_constant_policy(&task, &log, 0.0));
        plant
    }

    fn run_days(&mut self, day_count: usize) -> Vec<Step> {
        (0..day_count * STEPS_PER_DAY).map(|_| self.run_step()).collect()
    }

    fn run_step(&mut self) -> Step {
        let step = self.rows.len();
        let noise: [f64; 4] = std::array::from_fn(|_| self.rng.random_range(-0.005..0.005));
        let flow = 0.7 + 0.3 * (step as f64 * std::f64::consts::TAU / STEPS_PER_DAY as f64).sin();
        let [.., pump, reward] = self.rows.last().copied().unwrap_or([self.own_pump; 5]);
        let remote = self.pump_gain * pump - self.resistance * flow * flow;
        self.level += 0.002 * (8.1 - pump - self.level);
        let mut values = [flow + noise[0], self.level + noise[1], remote + noise[2], pump, reward];
        let tags: Vec<_> = self.columns.into_iter().zip(values).collect();
        let timestamp = jiff::Timestamp::from_second(300 * step as i64).unwrap();
        let decision = self.advisor.decide_row(&self.reader.push_values(timestamp, "", &tags));
        let pump = decision.setpoints[0].unwrap_or(self.own_pump);
        [values[3], values[4]] = [pump, noise[3] - flow * (10.0 + pump)];
        self.rows.push(values);
        Step { pump, remote, status: decision.status }
    }
}

fn find_minimum(steps: &[Step], get_value: fn(&Step) -> f64) -> f64 {
    steps.iter().map(get_value).fold(f64::MAX, f64::min)
}

#[test]
fn a_soft_sensor_lets_a_plant_leave_its_logged_setpoints_without_a_violation() {
    // At the lowest flow, the estimate needs 1 + 0.2 + 5 * 0.4^2 = 2.
    for (config_text, expected_range) in [("", 7.7..8.0), ("constants.resistance = 5", 2.0..3.5)] {
        let steps = PumpPlant::start_trial(false, config_text).run_days(60);
        let [pump, remote] = [find_minimum(&steps, |step| step.pump), find_minimum(&steps, |step| step.remote)];
        assert!(expected_range.contains(&pump) && remote > 1.0, "{pump} {remote}");
        assert!(steps.iter().all(|step| step.status != Status::Declined));
    }
}

#[test]
fn an_operators_intervention_ends_the_use_of_soft_sensors() {
    let mut plant = PumpPlant::start_trial(false, "constants.resistance = 5");
    assert!(find_minimum(&plant.run_days(20), |step| step.pump) < 7.0);
    plant.own_pump = 9.0;
    plant.run_days(12);
    plant.own_pump = 8.0;
    let pump = find_minimum(&plant.run_days(20), |step| step.pump);
    assert!((7.7..8.0).contains(&pump), "{pump}");
}

#[test]
fn a_barrier_goes_past_the_own_setpoint_to_keep_a_measured_constraint() {
    let mut plant = PumpPlant::start_trial(true, "");
    plant.run_days(10);
    // The own controller's 8 would now be 0.05 too low at the highest flow.
    plant.resistance = 7.05;
    plant.run_days(1);
    let steps = plant.run_days(10);
    assert!(steps.iter().any(|step| step.pump > 8.25));
    assert!(steps.windows(2).all(|pair| pair[0].status != Status::Ok || pair[1].remote > 0.94));
}

#[test]
fn a_constraint_sensor_of_the_log_is_not_absent_if_it_failed_before_the_first_live_row() {
    let mut plant = PumpPlant::start_trial(true, "");
    plant.reader.set_sensor_history(Default::default());
    plant.columns[2] = "unused";
    assert!(plant.run_days(3).iter().all(|step| step.status == Status::Declined));
    plant.columns[2] = "remote";
    assert!(plant.run_days(3).iter().any(|step| step.status == Status::Ok));
}

/// See `journal/bugs/open/bug-soft-sensor-hides-violation.md`.
#[test]
#[should_panic(expected = "the soft sensor hid a violation")]
fn a_soft_sensor_on_a_setpoint_keeps_the_constraint_after_a_pump_loss() {
    let [without_soft_sensor, with_soft_sensor] = ["", "constants.resistance = 5"].map(|config_text| {
        let mut plant = PumpPlant::start_trial(false, config_text);
        plant.run_days(30);
        plant.pump_gain = 0.7;
        find_minimum(&plant.run_days(10), |step| step.remote)
    });
    assert!(without_soft_sensor > 1.0, "{without_soft_sensor}");
    assert!(with_soft_sensor > 1.0, "the soft sensor hid a violation: remote fell to {with_soft_sensor}");
}
