//! The yardstick of learning alone: the best policy that any one site learns from its own log.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use pessimist_learn::{GlobalModel, Method, RoundPosition, Settings, SiteLearner, read_local_policy};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::benchmark::Benchmark;
use crate::held_out::HeldOutScores;

/// Each site's policy is scored this many times during its training, in case it gets worse toward the end.
const CHECKPOINT_COUNT: usize = 4;

#[derive(Serialize, Deserialize)]
struct CachedScores {
    /// Identifies the held-out episodes and the operators.
    best_operator_score: f64,
    best_single_site: HeldOutScores,
}

/// Reads the yardstick from `path`, or computes it and writes it there if the file is absent.
pub(crate) fn load_or_train(
    path: &Path,
    benchmark: &Benchmark,
    settings: &Settings,
    round_count: usize,
) -> Result<HeldOutScores> {
    let best_operator = benchmark.held_out.get_best_operator();
    let best_operator_score = best_operator.context("--single-site needs a task with held-out conditions")?.score;
    if path.exists() {
        let cached: CachedScores =
            serde_json::from_slice(&fs::read(path)?).with_context(|| format!("cannot parse {}", path.display()))?;
        let is_same_fleet = (cached.best_operator_score / best_operator_score - 1.0).abs() < 1e-5;
        ensure!(is_same_fleet, "{} was computed for another fleet", path.display());
        return Ok(cached.best_single_site);
    }
    let best_single_site = train_best_single_site(benchmark, settings, round_count)?;
    let cached = CachedScores { best_operator_score, best_single_site };
    fs::write(path, serde_json::to_vec(&cached)?).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(cached.best_single_site)
}

/// Selects the site and the checkpoint on the held-out conditions themselves, which favours the yardstick.
fn train_best_single_site(benchmark: &Benchmark, settings: &Settings, round_count: usize) -> Result<HeldOutScores> {
    let settings = Settings { method: Method::SingleSite, ..settings.clone() };
    let model = GlobalModel::create_initial(&benchmark.task, benchmark.reference_log.as_ref(), &settings)?;
    let train_site = |(site_index, id): (usize, &String)| -> Result<Vec<_>> {
        let mut learner = SiteLearner::new(&benchmark.task, &benchmark.load_site_log(site_index)?, &settings, id)?;
        let mut policies = Vec::new();
        for index_in_run in 0..round_count {
            let upload = learner.train_round(&model, RoundPosition { index_in_run, round_count }, &|| false)?;
            if (round_count - 1 - index_in_run).is_multiple_of(round_count.div_ceil(CHECKPOINT_COUNT)) {
                policies.push(read_local_policy(&upload, &model, &settings)?);
            }
        }
        Ok(policies)
    };
    let policies: Vec<_> =
        benchmark.site_ids.par_iter().enumerate().with_max_len(1).map(train_site).collect::<Result<_>>()?;
    let scores: Vec<_> =
        policies.par_iter().flatten().map(|policy| benchmark.held_out.score_policy(policy)).collect::<Result<_>>()?;
    scores.into_iter().flatten().max_by(|left, right| left.score.total_cmp(&right.score)).context("no site has a score")
}
