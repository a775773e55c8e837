//! Derives every site's policy from a released model, for `benchmarks/first_night`.
//!
//! The veto is lifted wherever there is an estimate, so that the simulators also measure what a vetoed policy would gain.

mod audit;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use clap::Parser;
use pessimist_heating_sim::PolicyScorer;
use pessimist_import::{PlantConfig, import_log};
use pessimist_learn::{GlobalModel, SiteContext};
use pessimist_nn::Policy;
use pessimist_round::FleetCheck;
use pessimist_site_policy::{SiteModel, SitePolicy, VerdictKind, find_effect_signs};
use pessimist_task::Task;
use rayon::prelude::*;
use serde_json::json;

#[derive(Parser)]
struct Arguments {
    task_directory: PathBuf,
    /// The --model-output of `compare`
    model_path: PathBuf,
    /// Its --proposal-output
    proposal_directory: PathBuf,
    /// Receives sites/ID/policy.onnx and summary.json
    output_directory: PathBuf,
    /// Also score damaged copies of the released policy, and write them to candidates/INDEX/ID.onnx
    #[arg(long)]
    audit: bool,
}

struct Site {
    id: String,
    model: SiteModel,
    /// The released policy in the site's units.
    policy: Policy,
    /// The site's adaptation of it.
    proposal: Policy,
    measures_constraints: bool,
    fit_seconds: f64,
}

fn load_site(task: &Task, log_path: &Path, model: &GlobalModel, proposal_directory: &Path) -> Result<Site> {
    let plant: PlantConfig = toml::from_str(&fs::read_to_string(log_path.with_extension("toml")).unwrap_or_default())?;
    let (log, _) = import_log(task, &[log_path], &plant)?;
    let policy = model.get_site_policy(&SiteContext::from_log(&log));
    let id = log_path.file_stem().context("a log has no name")?.to_string_lossy().into();
    let proposal = Policy::from_onnx(&fs::read(proposal_directory.join(format!("{id}.onnx")))?)?;
    let start = Instant::now();
    let model = SiteModel::from_log(task, &log)?;
    let measures_constraints = log.constraints.len() == task.constraints.len();
    Ok(Site { id, model, policy, proposal, measures_constraints, fit_seconds: start.elapsed().as_secs_f64() })
}

fn main() -> Result<()> {
    let Arguments { task_directory, model_path, proposal_directory, output_directory, audit } = Arguments::parse();
    let (task, model) =
        (Task::load_file(task_directory.join("task.toml"))?, GlobalModel::from_bytes(&fs::read(model_path)?)?);
    let entries = fs::read_dir(task_directory.join("sites"))?;
    let mut log_paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    log_paths.retain(|path| path.extension().is_some_and(|extension| extension != "toml"));
    log_paths.sort();
    let sites = log_paths
        .par_iter()
        .map(|path| load_site(&task, path, &model, &proposal_directory))
        .collect::<Result<Vec<_>>>()?;

    let check = FleetCheck::new(sites.iter().map(|site| site.model.get_gain_model().clone()).collect())?;
    let effects: Vec<_> = sites.iter().map(|site| site.model.get_gain_model().list_effect_votes()).collect();
    let signs = find_effect_signs(&Vec::from_iter(effects.iter().map(|effects| (&effects[..], false))));
    let derive_policy = |site: &Site| {
        let mut policy = site.model.derive_site_policy(&site.proposal)?;
        policy.verdict.apply_clearance(signs.as_deref(), &site.model.get_gain_model().list_mean_effects());
        anyhow::Ok(policy)
    };
    let mut policies: Vec<SitePolicy> = sites.par_iter().map(derive_policy).collect::<Result<_, _>>()?;
    let mut entries = Vec::new();
    for (Site { id, fit_seconds, measures_constraints, .. }, policy) in sites.iter().zip(&mut policies) {
        let verdict = &policy.verdict;
        entries.push(json!({
            "id": id,
            "adopted": verdict.is_adopted(),
            "reason": verdict.reason,
            "estimated_gain": verdict.estimated_gain,
            "reward_scale": verdict.reward_scale,
            "measures_constraints": measures_constraints,
            "fit_seconds": fit_seconds,
        }));
        let directory = output_directory.join("sites").join(id);
        fs::create_dir_all(&directory)?;
        policy.verdict.kind = VerdictKind::Vetoed;
        fs::write(directory.join("baseline.onnx"), policy.to_onnx())?;
        if policy.verdict.estimated_gain.is_some() {
            policy.verdict.kind = VerdictKind::Adopted;
        }
        fs::write(directory.join("policy.onnx"), policy.to_onnx())?;
    }
    let mut summary = json!({ "sites": entries });
    let simulator =
        PolicyScorer::has_ground_truth(&task_directory).then(|| PolicyScorer::load_directory(&task_directory));
    let simulator = simulator.transpose()?;
    if let Some(simulator) = &simulator {
        let evaluation = simulator.evaluate_controller(|index, states| policies[index].compute_actions(states))?;
        summary["evaluation"] = json!(evaluation);
    }
    if audit {
        summary["audit"] = audit::audit_check(&sites, &check, simulator.as_ref(), &output_directory)?;
    }
    Ok(fs::write(output_directory.join("summary.json"), summary.to_string())?)
}
