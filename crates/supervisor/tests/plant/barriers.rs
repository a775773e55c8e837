//! A plant whose pump setpoint moves its constraint at once, and slowly fills a tank that no log has shown filled.

use pessimist_constraint::{FleetEffects, SiteEffects};
use pessimist_import::{PlantConfig, RowReader};
use pessimist_nn::Policy;
use pessimist_supervisor::{AdviceHistory, AdvicePolicy, Advisor, Status};
use pessimist_task::{Log, Task};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::{STEPS_PER_DAY, create_constant_policy, import_rows};

const TASK_TEXT: &str = r#"
name = "pump"
step_seconds = 300
discount = 0.99
inputs = [{ name = "remote", min = -99, max = 99, optional = true }]
observations = [
    { name = "flow", min = 0, max = 2, role = "disturbance" },
    { name = "level", min = -1, max = 20, role = "controlled" },
    { name = "head", min = 0, max = 20, role = "controlled" },
]
actions = [{ name = "pump", min = 0, max = 20 }]

[[constraints]]
name = "pressure"
expression = "remote"
min = 1
soft_sensor = { source = "SOURCE", loss = "flow^2", constant = "resistance", reserve = 0.2 }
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
    release: Option<(Task, Policy)>,
    columns: [&'static str; 6],
    rows: Vec<[f64; 6]>,
    rng: StdRng,
    own_pump: f64,
    resistance: f64,
    /// The pump's true pressure per unit of its setpoint.
    pump_gain: f64,
    level: f64,
}

impl PumpPlant {
    fn new(task: &Task, has_sensor: bool) -> Self {
        let config = PlantConfig::default();
        let reader = RowReader::new(task, &config).unwrap();
        Self {
            advisor: Advisor::new(task, &reader, Some(&toml::from_str("amplitude.pump = 0.2").unwrap())).unwrap(),
            reader,
            release: None,
            columns: ["flow", "level", if has_sensor { "remote" } else { "unused" }, "head", "pump", "reward"],
            rows: Vec::new(),
            rng: StdRng::seed_from_u64(0),
            own_pump: 8.0,
            resistance: TRUE_RESISTANCE,
            pump_gain: 1.0,
            level: 0.1,
        }
    }

    fn import_log(&self, task: &Task) -> Log {
        import_rows(task, &PlantConfig::default(), self.columns, &self.rows)
    }

    /// Returns the plant after 20 days under its own controller, with a policy that always asks for no pressure.
    ///
    /// The soft sensor reads `source`. The fleet has `peer_count` plants with the sensor, whose operators make changes.
    fn start_fleet_trial(source: &str, has_sensor: bool, peer_count: u64) -> Self {
        let task = &Task::parse_toml(&TASK_TEXT.replace("SOURCE", source)).unwrap();
        let measure_peer = |seed: u64| {
            let mut peer = Self { rng: StdRng::seed_from_u64(1 + seed), ..Self::new(task, true) };
            for _ in 0..60 {
                peer.own_pump = peer.rng.random_range(7.0..9.0);
                (0..100).for_each(|_| _ = peer.run_step());
            }
            SiteEffects::from_log(task, &peer.import_log(task))
        };
        let peers: Vec<_> = (0..peer_count).map(measure_peer).collect();
        let (mut plant, mut shared) = (Self::new(task, has_sensor), create_constant_policy(task, 0.0));
        FleetEffects::merge_sites(&peers.iter().collect::<Vec<_>>()).write_metadata(&mut shared.metadata);
        plant.run_days(20);
        plant.release = Some((task.clone(), shared));
        plant.derive_policy();
        plant
    }

    fn derive_policy(&mut self) {
        let (task, shared) = self.release.as_ref().unwrap();
        let (trial_state, supervisor_state) = (self.advisor.get_trial_state(), self.advisor.get_supervisor_state());
        let model = AdviceHistory { trial: None, trial_state, supervisor_state }.fit_site_model(
            "",
            task,
            &self.import_log(task),
        );
        let policy = model.unwrap().derive_site_policy(shared).unwrap();
        self.advisor.set_policy(AdvicePolicy::from_onnx(&policy.to_onnx(), task));
    }

    fn run_days(&mut self, day_count: usize) -> Vec<Step> {
        (0..day_count * STEPS_PER_DAY).map(|_| self.run_step()).collect()
    }

    fn run_step(&mut self) -> Step {
        let step = self.rows.len();
        let noise: [f64; 4] = std::array::from_fn(|_| self.rng.random_range(-0.005..0.005));
        let flow = 0.7 + 0.3 * (step as f64 * std::f64::consts::TAU / STEPS_PER_DAY as f64).sin();
        let [.., pump, reward] = self.rows.last().copied().unwrap_or([self.own_pump; 6]);
        let remote = self.pump_gain * pump - self.resistance * flow * flow;
        self.level += 0.002 * (8.1 - pump - self.level);
        let mut values =
            [flow + noise[0], self.level + noise[1], remote + noise[2], self.pump_gain * pump + noise[2], pump, reward];
        let tags: Vec<_> = self.columns.into_iter().zip(values).collect();
        let timestamp = jiff::Timestamp::from_second(300 * step as i64).unwrap();
        let decision = self.advisor.decide_row(&self.reader.push_values(timestamp, "", &tags));
        let pump = decision.setpoints[0].unwrap_or(self.own_pump);
        [values[4], values[5]] = [pump, noise[3] - flow * (10.0 + pump)];
        self.rows.push(values);
        Step { pump, remote, status: decision.status }
    }
}

fn find_minimum(steps: &[Step], get_value: fn(&Step) -> f64) -> f64 {
    steps.iter().map(get_value).fold(f64::MAX, f64::min)
}

#[test]
fn a_soft_sensor_lets_a_plant_leave_its_logged_setpoints_only_with_the_fleets_calibration() {
    for (peer_count, expected_range) in [(2, 7.7..8.0), (4, 2.0..3.5)] {
        let steps = PumpPlant::start_fleet_trial("head", false, peer_count).run_days(60);
        let [pump, remote] = [find_minimum(&steps, |step| step.pump), find_minimum(&steps, |step| step.remote)];
        assert!(expected_range.contains(&pump) && remote > 1.0, "{pump} {remote}");
        assert!(steps.iter().all(|step| step.status != Status::Declined));
    }
}

#[test]
fn a_plant_operators_intervention_suspends_the_use_of_soft_sensors() {
    let mut plant = PumpPlant::start_fleet_trial("head", false, 4);
    assert!(find_minimum(&plant.run_days(20), |step| step.pump) < 7.0);
    plant.own_pump = 9.0;
    plant.run_days(12);
    plant.own_pump = 8.0;
    let pump = find_minimum(&plant.run_days(20), |step| step.pump);
    assert!((7.7..8.0).contains(&pump), "{pump}");
    assert!(find_minimum(&plant.run_days(5), |step| step.pump) < 7.0);
}

#[test]
fn a_lasting_intervention_suspends_soft_sensors_also_after_a_run_has_logged_it() {
    let mut plant = PumpPlant::start_fleet_trial("head", false, 4);
    plant.run_days(20);
    // The soft sensor does not show this loss.
    (plant.own_pump, plant.resistance) = (9.0, TRUE_RESISTANCE + 1.0);
    plant.run_days(12);
    plant.derive_policy();
    let steps = plant.run_days(30);
    assert!(steps.iter().filter(|step| step.status == Status::Ok).count() > 10 * STEPS_PER_DAY);
    assert!(find_minimum(&steps, |step| step.pump) > 7.0);
}

#[test]
fn the_filter_follows_a_limit_and_tightens_it_after_a_pump_loss() {
    let mut plant = PumpPlant::start_fleet_trial("head", true, 4);
    let steps = plant.run_days(20);
    assert!(find_minimum(&steps, |step| step.pump) < 2.5 && find_minimum(&steps, |step| step.remote) > 1.0);
    plant.pump_gain = 0.7;
    let steps = plant.run_days(20);
    let violation_count = steps.iter().filter(|step| step.remote < 1.0).count();
    let advised_count = steps.iter().filter(|step| step.pump < 7.0).count();
    assert!(
        violation_count <= steps.len() / 500 && advised_count > steps.len() / 3,
        "{violation_count} {advised_count}"
    );
}

#[test]
fn a_barrier_goes_past_the_own_setpoint_to_keep_a_measured_constraint() {
    let mut plant = PumpPlant::start_fleet_trial("pump", true, 0);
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
    let mut plant = PumpPlant::start_fleet_trial("pump", true, 0);
    plant.reader.set_sensor_history(Default::default());
    plant.columns[2] = "unused";
    assert!(plant.run_days(3).iter().all(|step| step.status == Status::Declined));
    plant.columns[2] = "remote";
    assert!(plant.run_days(3).iter().any(|step| step.status == Status::Ok));
}

#[test]
fn a_soft_sensor_keeps_the_constraint_after_a_pump_loss_and_one_on_a_setpoint_allows_no_margin() {
    for (source, expected_range) in [("pump", 7.7..8.0), ("head", 2.0..3.5)] {
        let mut plant = PumpPlant::start_fleet_trial(source, false, 4);
        let pump = find_minimum(&plant.run_days(30), |step| step.pump);
        assert!(expected_range.contains(&pump), "{source}: {pump}");
        plant.pump_gain = 0.7;
        // The loss shows only in the first row after it.
        let remote = find_minimum(&plant.run_days(10)[1..], |step| step.remote);
        assert!(remote > 1.0, "the soft sensor on {source} hid a violation: remote fell to {remote}");
    }
}
