//! A small control task with a known optimum, and an in-process run.
//!
//! A valve moves a temperature, and the reward is highest when the temperature equals a drifting demand.

use pessimist_learn::{
    Candidate, Contribution, CriticEvaluation, EvaluationStates, GlobalModel, MergeInput, MergeState, RoundPosition,
    Settings, SiteLearner, evaluate_upload, merge_contributions,
};
use pessimist_nn::{Matrix, Policy, TensorMap};
use pessimist_task::{Log, LogBuilder, Task};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use rayon::prelude::*;

pub fn create_task() -> Task {
    let text = r#"
        name = "valve"
        step_seconds = 60
        discount = 0.9
        observations = [{ name = "demand", min = 0, max = 200 }, { name = "temperature", min = 0, max = 200 }]
        actions = [{ name = "setpoint", min = 0, max = 200 }]
    "#;
    Task::parse_toml(text).unwrap()
}

pub fn create_settings() -> Settings {
    Settings {
        policy_widths: vec![16, 16],
        critic_widths: vec![16, 16],
        dynamics_widths: vec![32, 32],
        dynamics_step_count: 200,
        rollout_count: 32,
        rollout_length: 48,
        critic_step_count: 200,
        policy_step_count: 300,
        probe_count: 512,
        ..Settings::default()
    }
}

/// Calls `record(observation, action, reward)` for each of `row_count` steps under `choose_action`.
fn simulate_plant(
    seed: u64,
    row_count: usize,
    mut choose_action: impl FnMut(&[f32; 2], &mut ChaCha8Rng) -> f32,
    mut record: impl FnMut(&[f32; 2], f32, f32),
) {
    let (mut rng, mut state) = (ChaCha8Rng::seed_from_u64(seed), [80.0, 80.0]);
    for _ in 0..row_count {
        let ([demand, temperature], action) = (state, choose_action(&state, &mut rng));
        record(&state, action, -(temperature - demand).powi(2));
        let noise: f32 = rng.sample(StandardNormal);
        state = [demand + 0.01 * (80.0 - demand) + 0.5 * noise, temperature + 0.3 * (action - temperature)];
    }
}

/// Logs an operator who keeps the setpoint `margin` above the demand.
pub fn generate_log(seed: u64, row_count: usize, margin: f32, reward_factor: f32) -> Log {
    let mut builder = LogBuilder::new(&create_task());
    builder.start_segment("loop", 0);
    let choose_action =
        |state: &[f32; 2], rng: &mut ChaCha8Rng| state[0] + margin + 4.0 * rng.sample::<f32, _>(StandardNormal);
    simulate_plant(seed, row_count, choose_action, |state, action, reward| {
        builder.push_row(state, &[action], reward * reward_factor, false)
    });
    builder.build_log()
}

/// The best operator has margin 4, and so costs about 16.
pub fn generate_logs(site_count: usize, reward_factor: f32) -> Vec<Log> {
    (0..site_count).map(|index| generate_log(index as u64, 3000, 4.0 + (index % 4) as f32, reward_factor)).collect()
}

pub fn compute_action(policy: &Policy, observation: &[f32]) -> f32 {
    policy.compute_actions(&Matrix::from_slice(1, observation.len(), observation))[(0, 0)]
}

/// Returns the mean cost on new demand. An operator with margin `m` costs about `m^2 + 0.5`.
pub fn measure_cost(policy: &Policy) -> f32 {
    let mut cost = 0.0;
    let choose_action =
        |state: &[f32; 2], _: &mut ChaCha8Rng| policy.compute_actions(&Matrix::from_slice(1, 2, state))[(0, 0)];
    simulate_plant(999, 2000, choose_action, |_, _, reward| cost -= reward / 2000.0);
    cost
}

/// A fleet without a reference log or a gate.
pub struct Fleet {
    pub settings: Settings,
    pub learners: Vec<SiteLearner>,
    pub model: GlobalModel,
    pub state: MergeState,
    /// Each merged version.
    pub models: Vec<GlobalModel>,
    /// Whether the merge may rank policies by their true cost.
    pub has_check: bool,
    pub step_scale: f32,
}

impl Fleet {
    pub fn new(task: &Task, logs: &[Log], settings: Settings) -> Self {
        let create_learner = |(index, log)| SiteLearner::new(task, log, &settings, &format!("site-{index}")).unwrap();
        let learners = logs.iter().enumerate().map(create_learner).collect();
        let model = GlobalModel::create_initial(task, None, &settings).unwrap();
        Self {
            settings,
            learners,
            model,
            state: MergeState::default(),
            models: Vec::new(),
            has_check: false,
            step_scale: 1.0,
        }
    }

    /// Gives the sites new logs, and keeps the model and the merge state.
    pub fn replace_logs(&mut self, task: &Task, logs: &[Log]) {
        self.learners = Self::new(task, logs, self.settings.clone()).learners;
    }

    pub fn create_states(&self, round: usize) -> EvaluationStates {
        EvaluationStates::new(&self.model, &self.state, None, &self.settings, round as u64)
            .unwrap()
            .with_active_site_count(self.learners.len())
    }

    pub fn merge_scores(
        &self,
        states: &EvaluationStates,
        scores: &[(String, CriticEvaluation)],
        position: RoundPosition,
    ) -> Candidate {
        let contributions: Vec<_> =
            scores.iter().map(|(site, scores)| Contribution { site, staleness: 0, scores }).collect();
        let input = MergeInput {
            check: self.has_check.then_some(&|policy: &Policy| Some(-f64::from(measure_cost(policy)))),
            step_scale: self.step_scale,
            ..MergeInput::new(states, &contributions, position)
        };
        merge_contributions(input).unwrap()
    }

    /// Runs a run in which every value crosses its byte format, and returns the last candidate.
    /// `change_upload` gets each site's index and upload. Uploads that scoring refuses are left out.
    pub fn run_rounds(
        &mut self,
        round_count: usize,
        change_upload: impl Fn(usize, &mut TensorMap) + Sync,
    ) -> Candidate {
        let mut last_candidate = None;
        for index_in_run in 0..round_count {
            let (position, states) = (RoundPosition { index_in_run, round_count }, self.create_states(index_in_run));
            let run_site = |(index, learner): (usize, &mut SiteLearner)| {
                let mut upload = learner.train_round(&self.model, position, &|| false).unwrap();
                change_upload(index, &mut upload);
                let site = format!("site-{index}");
                let scores =
                    evaluate_upload(&TensorMap::from_bytes(&upload.to_bytes()).unwrap(), &site, &states).ok()?;
                Some((site, CriticEvaluation::from_bytes(&scores.to_bytes()).unwrap()))
            };
            let scores: Vec<(String, CriticEvaluation)> =
                self.learners.par_iter_mut().enumerate().filter_map(run_site).collect();
            let candidate = self.merge_scores(&states, &scores, position);
            self.model = GlobalModel::from_bytes(&candidate.model.to_bytes()).unwrap();
            self.state = MergeState::from_bytes(&candidate.merge_state.to_bytes()).unwrap();
            self.models.push(self.model.clone());
            last_candidate = Some(candidate);
        }
        last_candidate.unwrap()
    }
}

pub fn change_tensor(upload: &mut TensorMap, name: &str, change_value: impl Fn(f32) -> f32) {
    let tensor = upload.get_tensor(name).unwrap().clone();
    upload.insert_tensor(
        name,
        tensor.get_shape(),
        tensor.get_values().iter().map(|&value| change_value(value)).collect::<Vec<_>>(),
    );
}
