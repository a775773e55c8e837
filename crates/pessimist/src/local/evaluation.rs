//! The true results of a run's policies, which only a generated fleet has.

use std::path::Path;

use anyhow::Result;
use pessimist_experiment::{evaluate_shared_policies, evaluate_site_policies};
use pessimist_heating_sim::{Evaluation, Fleet, PolicyScorer, ReferenceSimulator, SiteTruth};
use pessimist_nn::Policy;
use pessimist_report::Benchmarks;
use pessimist_site_policy::SitePolicy;
use pessimist_site_store::POLICY_FILE;

use super::task_directory::TaskDirectory;

pub struct RunEvaluation {
    pub shared_policy: Evaluation,
    pub site_policies: Evaluation,
    pub benchmarks: Benchmarks,
}

impl RunEvaluation {
    pub fn simulate_policies(
        task_directory: &TaskDirectory,
        output_directory: &Path,
        shared_onnx: &[u8],
    ) -> Result<Self> {
        let TaskDirectory { path, task, .. } = task_directory;
        let scorer = PolicyScorer::load_directory(path)?;
        // A site that has not derived the release has no context.
        let shared_policy = evaluate_shared_policies(&scorer, output_directory)
            .or_else(|_| scorer.evaluate_policy(&Policy::from_onnx(shared_onnx)?))?;
        let load_policy = |site: &SiteTruth| {
            let path = output_directory.join("sites").join(&site.id).join(POLICY_FILE);
            Ok(if path.exists() { Some(SitePolicy::from_onnx(&std::fs::read(path)?)?) } else { None })
        };
        let policies: Vec<_> = scorer.get_sites().iter().map(load_policy).collect::<Result<_>>()?;
        let site_policies = evaluate_site_policies(&scorer, &policies.iter().map(Option::as_ref).collect::<Vec<_>>())?;
        let mut best_plant_reference_score = None;
        if Fleet::is_generated(path) && task.reference.get_builtin().is_some_and(|name| name.starts_with("heating")) {
            let fleet = Fleet::load_directory(path)?;
            let best_operator = &fleet.sites[scorer.get_best_site_index()].operator;
            best_plant_reference_score =
                Some(ReferenceSimulator::new(fleet.settings.form).score_operator(best_operator));
        }
        let cost_changes = vec![
            ("The site policies, which the plants run", site_policies.cost_change_percent),
            ("The site policy at the worst plant", site_policies.worst_plant_cost_change_percent),
            ("The shared policy, without safeguards", shared_policy.cost_change_percent),
            ("The best plant's operator", shared_policy.best_operator_cost_change_percent),
            ("A controller tuned on the simulator", shared_policy.ceiling_cost_change_percent),
        ];
        Ok(Self { shared_policy, site_policies, benchmarks: Benchmarks { best_plant_reference_score, cost_changes } })
    }

    pub fn format_costs(&self) -> String {
        let Self { shared_policy, site_policies, .. } = self;
        let format_policy = |evaluation: &Evaluation| {
            format!(
                "{:+6.1}% (worst plant {:+.1}%)",
                evaluation.cost_change_percent, evaluation.worst_plant_cost_change_percent
            )
        };
        [
            "Simulated cost on held-out weather, against each plant's own operator:".to_owned(),
            format!("  site policies, which the plants run  {}", format_policy(site_policies)),
            format!("  shared policy, without safeguards    {}", format_policy(shared_policy)),
            format!("  the best plant's operator            {:+6.1}%", shared_policy.best_operator_cost_change_percent),
            format!("  a controller tuned on the simulator  {:+6.1}%", shared_policy.ceiling_cost_change_percent),
        ]
        .join("\n")
    }
}
