//! Derives every site's policy from a released model, for `benchmarks/first_night`.
//!
//! The veto is lifted wherever there is an estimate, so that the simulators also measure what a vetoed policy would gain.

mod audit;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use clap::Parser;
use pessimist_import::{PlantConfig, import_log};
use pessimist_learn::{GlobalModel, SiteProfile};
use pessimist_nn::Policy;
use pessimist_safety::{FleetCheck, SiteModel, SitePolicy};
use pessimist_task::Task;
use rayon::prelude::*;
use serde_json::json;

#[derive(Parser)]
struct Arguments {
    task_directory: PathBuf,
    /// A global model, or a shared policy as ONNX
    model_path: PathBuf,
    /// Receives sites/ID/policy.onnx and summary.json
    output_directory: PathBuf,
    /// On a generated fleet, also measure the fleet check's decisions
    #[arg(long)]
    audit: bool,
}

struct Site {
    id: String,
    model: SiteModel,
    /// The released policy in the site's units.
    policy: Policy,
    fit_seconds: f64,
}

fn load_site(task: &Task, log_path: &Path, model_bytes: &[u8]) -> Result<Site> {
    let plant: PlantConfig = toml::from_str(&fs::read_to_string(log_path.with_extension("toml")).unwrap_or_default())?;
    let (log, _) = import_log(task, &[log_path], &plant)?;
    let policy = match Policy::from_onnx(model_bytes) {
        Ok(policy) => policy,
        Err(_) => GlobalModel::from_bytes(model_bytes)?.get_site_policy(&SiteProfile::from_log(&log)),
    };
    let id = log_path.file_stem().context("a log has no name")?.to_string_lossy().into();
    let start = Instant::now();
    let model = SiteModel::from_log(task, &log)?;
    Ok(Site { id, model, policy, fit_seconds: start.elapsed().as_secs_f64() })
}

fn main() -> Result<()> {
    let Arguments { task_directory, model_path, output_directory, audit } = Arguments::parse();
    let (task, model_bytes) = (Task::load_file(task_directory.join("task.toml"))?, fs::read(model_path)?);
    let entries = fs::read_dir(task_directory.join("sites"))?;
    let mut log_paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    log_paths.retain(|path| path.extension().is_some_and(|extension| extension != "toml"));
    log_paths.sort();
    let sites = log_paths.par_iter().map(|path| load_site(&task, path, &model_bytes)).collect::<Result<Vec<_>>>()?;

    let check = FleetCheck::new(sites.iter().map(|site| site.model.get_evaluator().clone()).collect())?;
    let derive_policy = |site: &Site| site.model.derive_site_policy(&site.policy, check.get_prior());
    let mut policies: Vec<SitePolicy> = sites.par_iter().map(derive_policy).collect::<Result<_, _>>()?;
    let mut entries = Vec::new();
    for (Site { id, fit_seconds, .. }, policy) in sites.iter().zip(&mut policies) {
        let verdict = &policy.verdict;
        entries.push(json!({
            "id": id,
            "adopted": verdict.is_adopted,
            "reason": verdict.reason,
            "estimated_gain": verdict.estimated_gain,
            "reward_scale": verdict.reward_scale,
            "fit_seconds": fit_seconds,
        }));
        policy.verdict.is_adopted = policy.verdict.estimated_gain.is_some();
        let directory = output_directory.join("sites").join(id);
        fs::create_dir_all(&directory)?;
        fs::write(directory.join("policy.onnx"), policy.to_onnx())?;
    }
    let mut summary = json!({ "sites": entries });
    if pessimist_plant::Evaluator::has_ground_truth(&task_directory) {
        let simulator = pessimist_plant::Evaluator::load_directory(&task_directory)?;
        let evaluation = simulator.evaluate_controller(|index, states| policies[index].compute_actions(states))?;
        summary["evaluation"] = json!(evaluation);
        if audit {
            summary["audit"] = audit::audit_check(&sites, &check, &simulator)?;
        }
    }
    Ok(fs::write(output_directory.join("summary.json"), summary.to_string())?)
}
