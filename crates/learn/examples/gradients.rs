//! Runs a night in one process, and then reports the ensemble's action gradients at the caller's states.
//!
//! Usage: `gradients TASK_DIRECTORY ROUND_COUNT POLICY.onnx`. After writing the policy it prints a line, reads a JSON
//! array of observations from standard input, and prints `[gradient, standard error, support]` for each state and
//! action. `benchmarks/tasks/gradients.py` compares these with a simulator's true gradients.

use std::path::PathBuf;
use std::{env, fs, io};

use anyhow::{Result, bail};
use pessimist_import::{PlantConfig, Task, import_log};
use pessimist_learn::{
    Contribution, CriticEvaluation, EvaluationStates, GlobalModel, MergeInput, MergeState, RoundPosition, Settings,
    SiteLearner, estimate_action_gradients, evaluate_upload, merge_contributions,
};
use pessimist_nn::Matrix;
use rayon::prelude::*;

fn main() -> Result<()> {
    let [directory, round_count, policy_path] = &env::args().skip(1).collect::<Vec<_>>()[..] else {
        bail!("usage: gradients TASK_DIRECTORY ROUND_COUNT POLICY.onnx");
    };
    let (directory, round_count) = (PathBuf::from(directory), round_count.parse()?);
    let (task, settings) = (Task::load_file(directory.join("task.toml"))?, Settings::default());
    let mut sites = fs::read_dir(directory.join("sites"))?
        .map(|entry| Ok(entry?.path().display().to_string()))
        .collect::<Result<Vec<_>>>()?;
    sites.sort();
    let create_learner = |path: &String| {
        Ok(SiteLearner::new(&task, &import_log(&task, &[path], &PlantConfig::default())?.0, &settings, path)?)
    };
    let mut learners = sites.par_iter().map(create_learner).collect::<Result<Vec<_>>>()?;

    let (mut model, mut merge_state) = (GlobalModel::create_initial(&task, None, &settings)?, MergeState::default());
    for index_in_run in 0..=round_count {
        let position = RoundPosition { index_in_run, round_count };
        let mut states = EvaluationStates::new(&model, &merge_state, None, &settings, index_in_run as u64)?;
        if index_in_run == round_count {
            fs::write(policy_path, model.get_policy().to_onnx())?;
            println!("wrote {policy_path}");
            let rows: Vec<Vec<f32>> = serde_json::from_reader(io::stdin().lock())?;
            states = states.with_observations(&Matrix::from_vec(rows.len(), task.observations.len(), rows.concat()));
        }
        let train_site = |learner: &mut SiteLearner| {
            evaluate_upload(&learner.train_round(&model, position, &|| false)?.to_bytes(), &states)
        };
        let evaluations = learners.par_iter_mut().map(train_site).collect::<Result<Vec<CriticEvaluation>, _>>()?;
        let contributions: Vec<_> =
            sites.iter().zip(&evaluations).map(|(site, scores)| Contribution { site, staleness: 0, scores }).collect();
        let input = MergeInput::new(&states, &contributions, position);
        if index_in_run == round_count {
            let estimates = estimate_action_gradients(input)?.into_iter();
            let rows: Vec<_> =
                estimates.map(|estimate| [estimate.gradient, estimate.standard_error, estimate.support]).collect();
            println!("{}", serde_json::to_string(&rows)?);
        } else {
            let candidate = merge_contributions(input)?;
            (model, merge_state) = (candidate.model, candidate.merge_state);
        }
    }
    Ok(())
}
