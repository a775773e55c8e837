//! The baseline of learning alone: the best policy that any one site learns from its own log.

use std::env;
use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result};
use pessimist_learn::{GlobalModel, Method, RoundPosition, Settings, SiteLearner, read_local_policy};
use rayon::prelude::*;

use crate::benchmark::Benchmark;
use crate::held_out::HeldOutScores;

/// The number of times that each site's policy is scored during its training, in case it gets worse toward the end.
const CHECKPOINT_COUNT: usize = 4;

/// Returns the best of all sites and checkpoints. It is selected on the held-out conditions, which favours it.
///
/// Each site's result is cached in `cache_directory`, so that scenarios share the sites that they do not change.
pub(crate) fn find_best_single_site(
    cache_directory: &Path,
    benchmark: &Benchmark,
    settings: &Settings,
    round_count: usize,
) -> Result<HeldOutScores> {
    let best_operator = benchmark.held_out.get_best_operator();
    let best_operator = best_operator.context("--single-site needs a task with held-out conditions")?;
    // This score identifies the held-out conditions.
    let reference_score = benchmark.held_out.get_oracle_score().unwrap_or(best_operator.score);
    let settings = Settings { method: Method::SingleSite, ..settings.clone() };
    let model = GlobalModel::create_initial(&benchmark.task, benchmark.reference_log.as_ref(), &settings)?;
    // The model holds the task's hash and the reference log's coordinates.
    let model_hash = blake3::hash(&model.to_bytes()).to_string();
    // A result of another build may come from another learner or simulator.
    let executable_hash = blake3::Hasher::new().update_reader(File::open(env::current_exe()?)?)?.finalize().to_string();
    fs::create_dir_all(cache_directory).with_context(|| format!("cannot create {}", cache_directory.display()))?;

    let score_site = |(site_index, id): (usize, &String)| -> Result<HeldOutScores> {
        let log = benchmark.load_site_log(site_index)?;
        let inputs = (
            id,
            &settings,
            round_count,
            reference_score,
            &model_hash,
            &executable_hash,
            log.compute_hash().to_string(),
        );
        let path = cache_directory.join(format!("{}.json", blake3::hash(&serde_json::to_vec(&inputs)?)));
        if path.exists() {
            return serde_json::from_slice(&fs::read(&path)?)
                .with_context(|| format!("cannot parse {}", path.display()));
        }
        let mut learner = SiteLearner::new(&benchmark.task, &log, &settings, id)?;
        drop(log);
        let mut checkpoints = Vec::new();
        for index_in_run in 0..round_count {
            let upload = learner.train_round(&model, RoundPosition { index_in_run, round_count }, &|| false)?;
            if (round_count - 1 - index_in_run).is_multiple_of(round_count.div_ceil(CHECKPOINT_COUNT)) {
                checkpoints.extend(benchmark.held_out.score_policy(&read_local_policy(&upload, &model, &settings)?)?);
            }
        }
        let scores = select_best(checkpoints)?;
        fs::write(&path, serde_json::to_vec(&scores)?).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(scores)
    };
    select_best(benchmark.site_ids.par_iter().enumerate().with_max_len(1).map(score_site).collect::<Result<_>>()?)
}

fn select_best(scores: Vec<HeldOutScores>) -> Result<HeldOutScores> {
    scores.into_iter().max_by(|left, right| left.score.total_cmp(&right.score)).context("no policy has a score")
}
