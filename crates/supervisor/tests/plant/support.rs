//! A plant whose script never varies, and keeps its supply 12 K above what the customers need.

use std::path::Path;
use std::sync::LazyLock;

use pessimist_import::{PlantConfig, Row, RowReader, import_columns};
use pessimist_nn::{Architecture, Mlp, Policy};
use pessimist_site_policy::{SiteModel, VerdictKind};
use pessimist_supervisor::{
    AdviceHistory, AdvicePolicy, Advisor, AdvisorOptions, Decision, JournaledAdvisor, Status, SupervisorState,
    TrialConfig,
};
use pessimist_task::{Log, Task};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub const STEPS_PER_DAY: usize = 288;
const COLUMNS: [&str; 5] = ["load", "flow", "surplus", "supply", "reward"];
const TASK_TEXT: &str = r#"
name = "test"
step_seconds = 300
discount = 0.99
observations = [
    { name = "load", min = 0, max = 2, role = "disturbance" },
    { name = "flow", min = 0, max = 200, role = "controlled" },
    { name = "surplus", min = -40, max = 40, role = "controlled" },
    { name = "design_temperature", min = 70, max = 130, role = "disturbance" },
]
actions = [{ name = "supply", min = 40, max = 120, unit = "degC" }]
constraints = [{ name = "comfort", expression = "surplus", min = 0 }]
"#;

pub static TASK: LazyLock<Task> = LazyLock::new(|| Task::parse_toml(TASK_TEXT).unwrap());

/// Its policies are not adopted, because the log has no variation.
static SITE_MODEL: LazyLock<SiteModel> = LazyLock::new(|| fit_model(&TASK, &Plant::new("").import_log()));

pub fn fit_model(task: &Task, log: &Log) -> SiteModel {
    let history = AdviceHistory { trial: None, trial_state: None, supervisor_state: &SupervisorState::default() };
    history.fit_site_model("", task, log).unwrap()
}

pub fn fit_constant_policy(task: &Task, log: &Log, action: f32) -> anyhow::Result<AdvicePolicy> {
    let policy = fit_model(task, log).derive_site_policy(&create_constant_policy(task, action))?;
    AdvicePolicy::from_onnx(&policy.to_onnx(), task)
}

pub fn create_constant_policy(task: &Task, action: f32) -> Policy {
    let (count, mut actions) = (task.observations.len(), vec![action]);
    actions.extend(task.actions[1..].iter().map(|other| other.get_placeholder()));
    let architecture = Architecture::new(count, &[], actions.len());
    let network = Mlp::from_parameters(architecture, vec![0.0; (count + 1) * actions.len()]).unwrap();
    let mut policy = Policy::new(network, vec![0.0; count], vec![1.0; count], actions.clone(), actions).unwrap();
    policy.metadata.insert("task_hash".into(), task.compute_hash());
    policy
}

/// Returns a site policy whose shared policy always asks for `supply`.
pub fn encode_site_policy(supply: f32, verdict: VerdictKind, version: u64) -> Vec<u8> {
    let mut policy = SITE_MODEL.derive_site_policy(&create_constant_policy(&TASK, supply)).unwrap();
    policy.verdict.kind = verdict;
    policy.metadata.insert("version".into(), version.to_string());
    policy.to_onnx()
}

/// Always asks for the lowest supply, far below what the customers need.
pub fn encode_minimum_policy() -> Vec<u8> {
    encode_site_policy(40.0, VerdictKind::InsufficientEvidence, 2)
}

/// Its offsets are near 0.
pub fn encode_adopted_policy() -> Vec<u8> {
    encode_site_policy(110.0, VerdictKind::Adopted, 1)
}

pub fn open_advisor(reader: &RowReader, trial: Option<&TrialConfig>, path: &Path) -> anyhow::Result<JournaledAdvisor> {
    JournaledAdvisor::open_files(
        &TASK,
        reader,
        &AdvisorOptions { trial: trial.cloned(), ..AdvisorOptions::default() },
        path,
    )
}

/// Returns `row` with a timestamp that is `step_count` steps later.
pub fn shift_row(row: &Row, step_count: i64) -> Row {
    let timestamp = row.timestamp + jiff::SignedDuration::from_mins(5 * step_count);
    let settled_rewards = row.settled_rewards.iter().map(|&(index, reward)| (index + step_count, reward)).collect();
    Row { timestamp, step_index: row.step_index + step_count, settled_rewards, ..row.clone() }
}

pub fn replace_constraint(row: &Row, value: f32) -> Row {
    Row { constraints: vec![value], violation: Some("comfort".into()), ..row.clone() }
}

pub fn read_accounts(state: &SupervisorState) -> serde_json::Value {
    serde_json::to_value(state).unwrap()["series"][""].take()
}

/// Returns the used hours of violations, unreadable constraints and unknown rewards, and the used stops.
pub fn read_allowances(advisor: &Advisor) -> [f64; 4] {
    serde_json::from_value(read_accounts(advisor.get_supervisor_state())["allowances"].take()).unwrap()
}

/// Counts the decisions in which the own controller acts other than for a baseline block.
pub fn count_interruptions(decisions: &[Decision]) -> usize {
    decisions.iter().flat_map(|decision| &decision.reason).filter(|reason| !reason.contains("own controller")).count()
}

pub fn create_trial_config() -> TrialConfig {
    toml::from_str("amplitude.supply = 1").unwrap()
}

pub fn count_status(decisions: &[Decision], status: Status) -> usize {
    decisions.iter().filter(|decision| decision.status == status).count()
}

pub struct Plant {
    pub reader: RowReader,
    /// The surplus under the plant's own controller.
    pub own_surplus: f64,
    /// The cost per step of following advice at all.
    pub advice_cost: f64,
    /// A factor on all costs.
    pub price: f64,
    /// What the plant operator adds to the own controller's supply.
    pub manual_offset: f64,
    pub is_following: bool,
    /// Replaces the reading of the column with this index.
    pub stuck_reading: Option<(usize, f64)>,
    pub true_saving: f64,
    /// For each step, the supply minus the own controller's.
    pub deviations: Vec<f64>,
    config: PlantConfig,
    rows: Vec<[f64; 5]>,
    stored_heat: f64,
    rng: StdRng,
}

impl Plant {
    /// Returns the plant after 20 days under its own controller.
    pub fn new(config_text: &str) -> Self {
        let config = toml::from_str(&format!("constants.design_temperature = 115\n{config_text}")).unwrap();
        let mut plant = Self {
            reader: RowReader::new(&TASK, &config).unwrap(),
            own_surplus: 12.0,
            advice_cost: 0.0,
            price: 1.0,
            manual_offset: 0.0,
            is_following: true,
            stuck_reading: None,
            true_saving: 0.0,
            deviations: vec![0.0],
            config,
            rows: Vec::new(),
            stored_heat: 0.0,
            rng: StdRng::seed_from_u64(0),
        };
        plant.run_steps(20 * STEPS_PER_DAY, |_| Decision::decline_row(1, None));
        plant
    }

    pub fn create_advisor(&self, policy_bytes: &[u8], trial: Option<&TrialConfig>) -> Advisor {
        let mut advisor = Advisor::new(&TASK, &self.reader, trial).unwrap();
        advisor.set_policy(AdvicePolicy::from_onnx(policy_bytes, &TASK));
        advisor
    }

    pub fn start_trial(&self) -> Advisor {
        self.create_advisor(&encode_minimum_policy(), Some(&create_trial_config()))
    }

    pub fn run_days(&mut self, day_count: usize, advisor: &mut Advisor) -> Vec<Decision> {
        self.run_steps(day_count * STEPS_PER_DAY, |row| advisor.decide_row(row))
    }

    pub fn run_until_advice(&mut self, advisor: &mut Advisor) {
        assert!((0..10 * STEPS_PER_DAY).any(|_| self.run_step(|row| advisor.decide_row(row)).status == Status::Ok));
    }

    /// Returns the mean deviation of the advised steps in the last five days, and their fraction.
    pub fn summarize_last_days(&self) -> (f64, f64) {
        let advised = self.deviations.iter().rev().take(5 * STEPS_PER_DAY).filter(|&&deviation| deviation != 0.0);
        let count = advised.clone().count() as f64;
        (advised.sum::<f64>() / count, count / (5 * STEPS_PER_DAY) as f64)
    }

    pub fn run_steps(&mut self, count: usize, mut decide_row: impl FnMut(&Row) -> Decision) -> Vec<Decision> {
        (0..count).map(|_| self.run_step(&mut decide_row)).collect()
    }

    fn run_step(&mut self, decide_row: impl FnOnce(&Row) -> Decision) -> Decision {
        let step = self.rows.len();
        let noise: [f64; 4] = std::array::from_fn(|_| self.rng.random_range(-1.0..1.0));
        let angle = step as f64 * std::f64::consts::TAU / STEPS_PER_DAY as f64;
        let load = 0.6 + 0.2 * angle.sin() + 0.3 * (angle / 4.3).sin() + 0.005 * noise[0];
        let surplus = self.own_surplus + self.deviations[step] + 0.1 * noise[2];
        let [.., supply, reward] = self.rows.last().copied().unwrap_or([f64::NAN; 5]);
        let mut values = [load, 100.0 * load + noise[1], surplus, supply, reward];
        if let Some((index, value)) = self.stuck_reading {
            values[index] = value;
        }
        let tags: Vec<_> = COLUMNS.into_iter().zip(values).collect();
        let timestamp = jiff::Timestamp::from_second(300 * step as i64).unwrap();
        let decision = decide_row(&self.reader.push_values(timestamp, "", &tags));

        let (own_supply, advice) = (70.0 + 20.0 * load, decision.setpoints[0].filter(|_| self.is_following));
        let deviation = advice.map_or(self.manual_offset, |supply| supply - own_supply);
        let shortfall_cost = 3.0 * (-self.own_surplus - deviation).max(0.0);
        let extra_cost = 0.05 * deviation + shortfall_cost + advice.map_or(0.0, |_| self.advice_cost);
        // A change of the supply stores as much heat as it costs in 60 steps.
        let charge = 0.1 * (3.0 * deviation - self.stored_heat);
        self.stored_heat += charge;
        self.true_saving -= self.price * (extra_cost + charge);
        [values[3], values[4]] =
            [own_supply + deviation, -self.price * (10.0 * load + extra_cost + charge) + 0.2 * noise[3]];
        self.rows.push(values);
        self.deviations.push(deviation);
        decision
    }

    pub fn use_task(&mut self, task: &Task) {
        self.reader = RowReader::new(task, &self.config).unwrap();
    }

    pub fn import_log(&self) -> Log {
        self.import_task_log(&TASK)
    }

    pub fn import_task_log(&self, task: &Task) -> Log {
        import_rows(task, &self.config, COLUMNS, &self.rows)
    }
}

pub fn import_rows<const N: usize>(task: &Task, config: &PlantConfig, names: [&str; N], rows: &[[f64; N]]) -> Log {
    let timestamps: Vec<_> = (0..rows.len()).map(|step| 300 * step as i64).collect();
    let values: [Vec<f64>; N] = std::array::from_fn(|index| rows.iter().map(|row| row[index]).collect());
    let columns: Vec<_> = names.into_iter().zip(values.iter().map(Vec::as_slice)).collect();
    import_columns(task, config, &timestamps, &[], &columns).unwrap().0
}
