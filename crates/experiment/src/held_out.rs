//! Scoring on conditions that neither the learner nor the gate sees.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use pessimist_heating_sim::{Evaluation, PolicyScorer, Quality, SiteTruth};
use pessimist_nn::Policy;
use serde::{Deserialize, Serialize};

/// The optional file in a task directory that describes a [`HeldOutCommand`].
const DESCRIPTION_NAME: &str = "held-out.json";

pub(crate) enum HeldOut {
    Fleet(Box<PolicyScorer>),
    Command(HeldOutCommand, PathBuf),
    /// The task has no held-out conditions, so its reference check is the only score.
    Absent,
}

#[derive(Deserialize)]
pub(crate) struct HeldOutCommand {
    /// Runs like `reference.command`, but prints a JSON array with one score per episode.
    command: Vec<String>,
    /// The best operator's scores on the same episodes.
    best_logging_policy: Vec<f64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HeldOutScores {
    pub score: f64,
    /// This field and the next two exist on a generated fleet only.
    pub own_operators: Option<f64>,
    pub plants_no_worse_share: Option<f64>,
    pub unmet_demand: Option<UnmetDemand>,
    pub episode_scores: Vec<f64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct UnmetDemand {
    pub policy: f64,
    pub best_operator: f64,
}

impl HeldOutScores {
    fn from_evaluation(evaluation: Evaluation) -> Self {
        Self {
            score: evaluation.score,
            own_operators: Some(evaluation.own_operators),
            plants_no_worse_share: Some(evaluation.plants_no_worse_share),
            unmet_demand: Some(UnmetDemand {
                policy: evaluation.unmet_demand,
                best_operator: evaluation.best_logging_policy_unmet_demand,
            }),
            episode_scores: evaluation.episode_scores,
        }
    }

    fn from_episodes(episode_scores: Vec<f64>) -> Self {
        let score = episode_scores.iter().sum::<f64>() / episode_scores.len() as f64;
        Self { score, own_operators: None, plants_no_worse_share: None, unmet_demand: None, episode_scores }
    }
}

impl HeldOut {
    pub fn from_directory(directory: &Path) -> Result<Self> {
        let path = directory.join(DESCRIPTION_NAME);
        if PolicyScorer::has_ground_truth(directory) {
            Ok(Self::Fleet(Box::new(PolicyScorer::load_directory(directory)?)))
        } else if path.is_file() {
            let command: HeldOutCommand = serde_json::from_slice(&fs::read(&path)?)
                .with_context(|| format!("cannot parse {}", path.display()))?;
            let is_complete = !command.command.is_empty() && command.best_logging_policy.len() > 1;
            ensure!(is_complete, "{} needs a command and two or more episodes", path.display());
            Ok(Self::Command(command, directory.into()))
        } else {
            Ok(Self::Absent)
        }
    }

    pub fn score_policy(&self, policy: &Policy) -> Result<Option<HeldOutScores>> {
        Ok(match self {
            Self::Fleet(scorer) => Some(HeldOutScores::from_evaluation(scorer.evaluate_policy(policy)?)),
            Self::Command(command, directory) => {
                Some(HeldOutScores::from_episodes(command.score_episodes(policy, directory)?))
            }
            Self::Absent => None,
        })
    }

    /// Runs `find_policy(site ID)` at each plant. Returns `None` if one has no policy, or the fleet is not generated.
    pub fn score_site_policies<'a>(
        &self,
        find_policy: impl Fn(&str) -> Option<&'a Policy>,
    ) -> Result<Option<HeldOutScores>> {
        let Some(scorer) = self.get_scorer() else { return Ok(None) };
        let policies: Option<Vec<_>> = scorer.get_sites().iter().map(|site| find_policy(&site.id)).collect();
        policies.map(|policies| Ok(HeldOutScores::from_evaluation(scorer.evaluate_policies(&policies)?))).transpose()
    }

    pub fn get_best_operator(&self) -> Option<HeldOutScores> {
        match self {
            Self::Fleet(scorer) => Some(HeldOutScores::from_episodes(scorer.list_best_operator_scores())),
            Self::Command(command, _) => Some(HeldOutScores::from_episodes(command.best_logging_policy.clone())),
            Self::Absent => None,
        }
    }

    /// Removes the first `count` sites that are neither poor nor faulty. The best operator is then one of the others.
    pub fn remove_honest_sites(&mut self, site_indices: &mut Vec<usize>, count: usize) -> Result<()> {
        let Self::Fleet(scorer) = self else { bail!("--absent needs a generated fleet") };
        let is_honest = |site: &SiteTruth| site.quality != Quality::Poor && site.fault.is_none();
        let honest: Vec<usize> =
            site_indices.iter().copied().filter(|&index| is_honest(&scorer.get_sites()[index])).collect();
        ensure!(
            count < honest.len(),
            "--absent is {count}, but only {} sites are neither poor nor faulty",
            honest.len()
        );
        site_indices.retain(|index| !honest[..count].contains(index));
        scorer.restrict_best_operator(site_indices);
        Ok(())
    }

    pub fn get_oracle_score(&self) -> Option<f64> {
        self.get_scorer().map(PolicyScorer::get_oracle_score)
    }

    pub fn get_scorer(&self) -> Option<&PolicyScorer> {
        if let Self::Fleet(scorer) = self { Some(scorer) } else { None }
    }

    pub fn find_site_truth(&self, id: &str) -> Option<&SiteTruth> {
        self.get_scorer()?.get_sites().iter().find(|site| site.id == id)
    }
}

impl HeldOutCommand {
    fn score_episodes(&self, policy: &Policy, directory: &Path) -> Result<Vec<f64>> {
        let policy_file = tempfile::Builder::new().suffix(".onnx").tempfile()?;
        fs::write(&policy_file, policy.to_onnx())?;
        let description = format!("the held-out command {:?}", self.command);
        let output = Command::new(&self.command[0])
            .args(&self.command[1..])
            .arg(policy_file.path())
            .current_dir(directory)
            .stderr(Stdio::inherit())
            .output()
            .with_context(|| format!("cannot start {description}"))?;
        ensure!(output.status.success(), "{description} failed with {}", output.status);
        let scores: Vec<f64> =
            serde_json::from_slice(&output.stdout).with_context(|| format!("{description} printed no JSON array"))?;
        let expected = self.best_logging_policy.len();
        ensure!(scores.len() == expected, "{description} printed {} scores, expected {expected}", scores.len());
        Ok(scores)
    }
}
