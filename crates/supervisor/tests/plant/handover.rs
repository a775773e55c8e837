//! Returning control must not leave a slow action's offset without the fast one that compensates it.

use std::collections::VecDeque;
use std::f64::consts::TAU;

use pessimist_import::{PlantConfig, RowReader};
use pessimist_nn::{Architecture, Mlp, Policy};
use pessimist_site_policy::VerdictKind;
use pessimist_supervisor::{AdvicePolicy, Advisor, Decision};
use pessimist_task::Task;
use rand::prelude::*;

use crate::support::{STEPS_PER_DAY, fit_model, import_rows};

const TASK_TEXT: &str = r#"
name = "network"
step_seconds = 300
discount = 0.95
observations = [
    { name = "outdoor", min = -40, max = 40, role = "disturbance" },
    { name = "supply", min = 40, max = 130, role = "controlled" },
]
actions = [{ name = "setpoint", min = 60, max = 120 }, { name = "pump", min = 0.3, max = 2 }]
"#;
const COLUMNS: [&str; 5] = ["outdoor", "supply", "setpoint", "pump", "reward"];
const MEAN_COST: f64 = 10.0;
const BLOCK_STEP_COUNT: usize = 120;

/// The pump acts at once. The supply temperature has a ramp, and reaches the customers after 90 minutes.
struct Network {
    reader: RowReader,
    rng: StdRng,
    step_index: usize,
    own_offsets: [f64; 2],
    pipe: VecDeque<f64>,
    values: [f64; 5],
    /// At a peak, the demand is 98% of what the own controller's curve delivers.
    has_peak: bool,
    extra_cost: f64,
    unmet_hours: f64,
}

impl Network {
    fn advance_step(&mut self, setpoints: &[Option<f64>]) {
        let noise: [f64; 5] = std::array::from_fn(|_| self.rng.random_range(-1.0..1.0));
        if self.has_peak {
            self.own_offsets = [0.0; 2];
        } else if noise[0] > 0.94 {
            self.own_offsets = [3.0 * noise[1], 0.2 * noise[2]];
        }
        let curve = 90.0 - 0.8 * self.values[0];
        let setpoint = setpoints[0].unwrap_or(curve + self.own_offsets[0]);
        let pump = setpoints[1].unwrap_or(1.0 + self.own_offsets[1]);
        let supply = setpoint.clamp(self.pipe[0] - 1.0 / 3.0, self.pipe[0] + 1.0 / 3.0);
        self.pipe.push_front(supply);
        let delivery = pump * (self.pipe.pop_back().unwrap() - 40.0);
        let demand = (curve - 40.0) * if self.has_peak { 0.98 } else { 0.5 };
        let unmet_cost = 800.0 * (1.0 - delivery / demand).max(0.0);
        self.unmet_hours += unmet_cost / MEAN_COST / 12.0;
        self.step_index += 1;
        let angle = TAU * self.step_index as f64 / STEPS_PER_DAY as f64;
        let cost = 0.2 * (supply - 55.0) + 3.0 / pump + unmet_cost + self.extra_cost + 0.03 * noise[3];
        self.values = [angle.sin() + 2.0 * (angle / 4.3).sin(), supply + 0.1 * noise[4], setpoint, pump, -cost];
    }

    fn run_step(&mut self, advisor: &mut Advisor) -> Decision {
        let timestamp = jiff::Timestamp::from_second(300 * self.step_index as i64).unwrap();
        let tags: Vec<_> = COLUMNS.into_iter().zip(self.values).collect();
        let decision = advisor.decide_row(&self.reader.push_values(timestamp, "", &tags));
        self.advance_step(&decision.setpoints);
        decision
    }
}

/// Returns the network after 30 days, and an advisor whose policy asks for a cooler supply and a faster pump.
fn start_network(has_trial: bool, pump: f32) -> (Network, Advisor) {
    let task = Task::parse_toml(TASK_TEXT).unwrap();
    let config: PlantConfig = toml::from_str("limits.setpoint.ramp_per_hour = 4").unwrap();
    let mut network = Network {
        reader: RowReader::new(&task, &config).unwrap(),
        rng: StdRng::seed_from_u64(0),
        step_index: 0,
        own_offsets: [0.0; 2],
        pipe: [90.0; 18].into(),
        values: [0.0, 90.0, 90.0, 1.0, -MEAN_COST],
        has_peak: false,
        extra_cost: 0.0,
        unmet_hours: 0.0,
    };
    let log_step = |_| {
        let [outdoor, supply, ..] = network.values;
        network.advance_step(&[None; 2]);
        let [.., setpoint, pump, reward] = network.values;
        [outdoor, supply, setpoint, pump, reward]
    };
    let rows: Vec<_> = (0..30 * STEPS_PER_DAY).map(log_step).collect();
    let (layers, actions) =
        (Mlp::from_parameters(Architecture::new(2, &[], 2), vec![0.0; 6]).unwrap(), vec![83.0, pump]);
    let mut shared = Policy::new(layers, vec![0.0; 2], vec![1.0; 2], actions.clone(), actions).unwrap();
    shared.metadata.insert("task_hash".into(), task.compute_hash());
    let mut policy =
        fit_model(&task, &import_rows(&task, &config, COLUMNS, &rows)).derive_site_policy(&shared).unwrap();
    policy.verdict.kind = VerdictKind::Adopted;
    let trial = toml::from_str("amplitude = { setpoint = 1.5, pump = 0.04 }").unwrap();
    let mut advisor = Advisor::new(&task, &network.reader, has_trial.then_some(&trial)).unwrap();
    advisor.set_policy(AdvicePolicy::from_onnx(&policy.to_onnx(), &task));
    (network, advisor)
}

/// Returns the network at the start of a block, after a block of advice with a cooler supply and a faster pump.
fn establish_offsets() -> (Network, Advisor) {
    let (mut network, mut advisor) = start_network(true, 1.25);
    for block_index in 0..100 {
        let decisions: Vec<_> = (0..BLOCK_STEP_COUNT).map(|_| network.run_step(&mut advisor)).collect();
        let is_established = network.values[2] < 85.0 && network.values[3] > 1.2;
        if block_index > 36 && is_established && decisions.iter().all(|decision| decision.reason.is_none()) {
            return (network, advisor);
        }
    }
    panic!("the offsets were not established: {:?}", network.values);
}

#[test]
fn a_fallback_during_a_demand_peak_leaves_no_demand_unmet() {
    let (mut network, mut advisor) = establish_offsets();
    (network.has_peak, network.unmet_hours) = (true, 0.0);
    for step_index in 0..48 {
        network.extra_cost = f64::from(step_index < 4) * 2.0 * MEAN_COST;
        network.run_step(&mut advisor);
    }
    let state = crate::support::read_accounts(advisor.get_supervisor_state());
    assert!(state["fallback_count"].as_u64() >= Some(1) && network.unmet_hours < 1.0, "{}", network.unmet_hours);
}

#[test]
fn a_baseline_block_during_a_demand_peak_leaves_no_demand_unmet_and_is_complete() {
    let (mut network, mut advisor) = establish_offsets();
    (network.has_peak, network.unmet_hours) = (true, 0.0);
    assert!((0..24 * BLOCK_STEP_COUNT).any(|_| network.run_step(&mut advisor).reason.is_some()));
    assert_eq!(network.step_index % BLOCK_STEP_COUNT, 1);
    assert!((1..BLOCK_STEP_COUNT).all(|_| network.run_step(&mut advisor).setpoints == [None; 2]));
    assert!(network.unmet_hours < 5.0, "{}", network.unmet_hours);
}

#[test]
fn a_handover_ends_within_the_capacity_if_the_kept_offset_causes_the_loss() {
    for factor in [1.0, 4.0, 20.0] {
        let (mut network, mut advisor) = establish_offsets();
        network.extra_cost = factor * MEAN_COST;
        let step_count = (0..BLOCK_STEP_COUNT).position(|_| network.run_step(&mut advisor).reason.is_some()).unwrap();
        let loss_hours = step_count as f64 / 12.0 * factor;
        assert!(loss_hours < 7.5, "factor {factor}: {loss_hours} hours");
    }
}

#[test]
fn a_handover_precedes_the_first_baseline_block_without_a_trial() {
    let ((mut network, unused_advisor), mut checked_count) = (start_network(false, 1.1), 0);
    for start_index in 0..24 {
        (0..STEPS_PER_DAY).for_each(|_| network.advance_step(&[None; 2]));
        let mut advisor = unused_advisor.clone();
        let decisions = (0..5 * STEPS_PER_DAY).map(|_| network.run_step(&mut advisor));
        let advice = decisions.skip_while(|decision| decision.reason.is_some());
        let explanations: Vec<_> = advice
            .take_while(|decision| decision.reason.is_none())
            .filter_map(|decision| decision.explanation)
            .collect();
        // Only advice whose main gain is the ramped setpoint's needs a handover.
        if explanations.iter().rfind(|text| !text.contains("kept until")).unwrap().starts_with("setpoint") {
            assert!(explanations.last().unwrap().contains("kept until"), "start {start_index}");
            checked_count += 1;
        }
    }
    assert!(checked_count >= 3, "{checked_count}");
}
