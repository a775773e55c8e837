//! What the plants really run after a run: each site's verdict and estimate, beside the truth where it is known.

use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result};
use pessimist_heating_sim::{Evaluation, PlantResult, PolicyScorer, Rates, SiteTruth};
use pessimist_nn::{Matrix, Policy};
use pessimist_site_policy::{GainEstimate, SitePolicy};
use pessimist_site_store::SHARED_POLICY_FILE;
use serde::Serialize;

use crate::site::SiteOutcome;
use crate::trial::TrialReport;

#[derive(Serialize)]
pub(crate) struct Deployment {
    adopted_sites: usize,
    /// Present on a generated fleet.
    #[serde(flatten)]
    changes: Option<CostChanges>,
    #[serde(flatten)]
    trial: Option<TrialResult>,
    pub sites: Vec<SiteResult>,
}

#[derive(Serialize)]
struct TrialResult {
    /// This field and the next are for the site policy files alone, without the offsets that the advisor adds during a
    /// trial.
    site_policy_cost_change_percent: f64,
    site_policy_worst_plant_cost_change_percent: f64,
    trial: TrialReport,
}

/// The fields of [`Evaluation`] that compare with the plants' own operators.
#[derive(Serialize)]
struct CostChanges {
    cost_change_percent: f64,
    worst_plant_cost_change_percent: f64,
    best_operator_cost_change_percent: f64,
    ceiling_cost_change_percent: f64,
    worst_plant_violation_change_points: f64,
    #[serde(flatten)]
    rates: Option<Rates>,
}

#[derive(Serialize)]
pub(crate) struct SiteResult {
    id: String,
    adopted: bool,
    reason: String,
    pub flagged: bool,
    diagnosis: Option<String>,
    /// The site's fraction of the weight in the last merge that used it.
    weight: Option<f32>,
    estimated_gain: Option<GainEstimate>,
    #[serde(flatten)]
    truth: Option<PlantResult>,
}

impl SiteResult {
    pub fn is_faulty(&self) -> bool {
        self.truth.as_ref().and_then(|truth| truth.fault).is_some_and(|fault| fault.is_log_wrong())
    }
}

impl CostChanges {
    fn replace_with_trial(&mut self, trial: TrialReport) -> TrialResult {
        let site_policy_cost_change_percent = self.cost_change_percent;
        let site_policy_worst_plant_cost_change_percent = self.worst_plant_cost_change_percent;
        *self = Self {
            cost_change_percent: trial.cost_change_percent,
            worst_plant_cost_change_percent: trial.worst_plant_cost_change_percent,
            best_operator_cost_change_percent: trial.best_operator_cost_change_percent,
            ceiling_cost_change_percent: trial.ceiling_cost_change_percent,
            worst_plant_violation_change_points: trial.worst_plant_violation_change_points,
            rates: None,
        };
        TrialResult { site_policy_cost_change_percent, site_policy_worst_plant_cost_change_percent, trial }
    }
}

impl Deployment {
    /// After a trial the plants run its advisor, so the cost changes are those of `trial`.
    pub fn new(scorer: Option<&PolicyScorer>, outcomes: &[SiteOutcome], trial: Option<TrialReport>) -> Result<Self> {
        let find_policy = |id: &str| outcomes.iter().find(|outcome| outcome.id == id)?.policy.as_ref();
        let evaluate_policies = |scorer: &PolicyScorer| {
            let policies: Vec<_> = scorer.get_sites().iter().map(|site| find_policy(&site.id)).collect();
            evaluate_site_policies(scorer, &policies)
        };
        let evaluation = scorer.map(evaluate_policies).transpose()?;
        let summarize_site = |outcome: &SiteOutcome| {
            let verdict = outcome.policy.as_ref().map(|policy| &policy.verdict);
            let evidence = outcome.statistics.last_evidence;
            SiteResult {
                id: outcome.id.clone(),
                adopted: verdict.is_some_and(|verdict| verdict.is_adopted()),
                reason: verdict.map_or("no version is released", |verdict| &verdict.reason).into(),
                flagged: evidence.is_some_and(|evidence| evidence.flagged),
                diagnosis: outcome.statistics.last_diagnosis.clone(),
                weight: evidence.map(|evidence| evidence.weight),
                estimated_gain: verdict.and_then(|verdict| verdict.estimated_gain),
                truth: evaluation
                    .iter()
                    .flat_map(|evaluation| &evaluation.plants)
                    .find(|plant| plant.site == outcome.id)
                    .cloned(),
            }
        };
        let sites: Vec<_> = outcomes.iter().map(summarize_site).collect();
        let adopted_sites = sites.iter().filter(|site| site.adopted).count();
        let mut changes = evaluation.map(|evaluation| CostChanges {
            cost_change_percent: evaluation.cost_change_percent,
            worst_plant_cost_change_percent: evaluation.worst_plant_cost_change_percent,
            best_operator_cost_change_percent: evaluation.best_operator_cost_change_percent,
            ceiling_cost_change_percent: evaluation.ceiling_cost_change_percent,
            worst_plant_violation_change_points: evaluation.worst_plant_violation_change_points,
            rates: Some(evaluation.rates),
        });
        let trial = changes.as_mut().zip(trial).map(|(changes, trial)| changes.replace_with_trial(trial));
        Ok(Self { adopted_sites, changes, trial, sites })
    }
}

impl fmt::Display for Deployment {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "adopted {}/{}", self.adopted_sites, self.sites.len())?;
        let Some(changes) = &self.changes else { return Ok(()) };
        write!(
            formatter,
            ", cost {:+.1}% (worst plant {:+.1}%, best operator {:+.1}%, ceiling {:+.1}%)",
            changes.cost_change_percent,
            changes.worst_plant_cost_change_percent,
            changes.best_operator_cost_change_percent,
            changes.ceiling_cost_change_percent
        )?;
        self.trial.as_ref().map_or(Ok(()), |result| write!(formatter, ", {}", result.trial))
    }
}

/// Runs one site policy at each of the scorer's sites. A plant's own operator acts wherever its policy does not.
pub fn evaluate_site_policies(scorer: &PolicyScorer, policies: &[Option<&SitePolicy>]) -> Result<Evaluation> {
    for policy in policies.iter().flatten() {
        scorer.get_form().validate_shape(policy.get_observation_count(), policy.get_action_count())?;
    }
    scorer.evaluate_controller(|site_index, observations| match policies[site_index] {
        Some(policy) if policy.verdict.is_adopted() => policy.compute_actions(observations),
        _ => (Matrix::default(), vec![false; observations.get_row_count()]),
    })
}

/// Runs the shared policy with each site's context, from the files in the `output_directory` of `local` or `compare`.
pub fn evaluate_shared_policies(scorer: &PolicyScorer, output_directory: &Path) -> Result<Evaluation> {
    let read_policy = |site: &SiteTruth| {
        let path = output_directory.join("sites").join(&site.id).join(SHARED_POLICY_FILE);
        let policy = fs::read(&path).map_err(anyhow::Error::from).and_then(|bytes| Ok(Policy::from_onnx(&bytes)?));
        policy.with_context(|| format!("cannot read the policy {}", path.display()))
    };
    let policies: Vec<Policy> = scorer.get_sites().iter().map(read_policy).collect::<Result<_>>()?;
    scorer.evaluate_policies(&policies.iter().collect::<Vec<_>>())
}
