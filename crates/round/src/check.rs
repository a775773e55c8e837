//! Scores a candidate together with the versions that it is compared with.

use anyhow::Context;
use pessimist_learn::{GlobalModel, PolicyBasis};
use pessimist_ledger::{FLEET_BASELINE_SCORE, ScoredVersion, SealedRound};
use pessimist_nn::Policy;

use crate::{FleetCheck, SiteGains};

/// The lead over the release that a version needs while the sites that its policy depends on are missing. The others
/// cannot rank the two, and may all score them 0, whereas an earlier run has preferred the release with those sites.
const MIN_LEAD_WITHOUT_BASIS: f64 = 0.01;

#[derive(Clone, Copy)]
pub enum Check<'a> {
    /// The gain models in the round's uploads score every version again.
    Fleet,
    /// Every policy scores 0. Only experiments use it, to measure what a check contributes.
    Absent,
    /// A simulator or a command, whose scores hold for a whole run.
    External(&'a (dyn Fn(&Policy) -> anyhow::Result<f64> + Sync)),
}

/// The fields of a [`pessimist_learn::Candidate`] that affect its comparison with earlier versions.
#[derive(Clone, Copy)]
pub struct MergeFindings {
    pub basis: PolicyBasis,
    pub correction_round: u64,
}

/// The scores in a `Submission`.
#[derive(Default)]
pub struct Scores {
    pub candidate: f64,
    pub compared: Vec<ScoredVersion>,
    pub run_best: Option<f64>,
    pub unpaired_previous: Option<f64>,
}

impl Check<'_> {
    /// Scores a version before a run's first round. The fleet has no gain models yet, and its first round replaces
    /// this.
    pub fn score_baseline(&self, model: &GlobalModel) -> anyhow::Result<f64> {
        match self {
            Self::Fleet => Ok(FLEET_BASELINE_SCORE),
            Self::Absent => Ok(0.0),
            Self::External(score_policy) => score_policy(&model.get_policy()),
        }
    }

    /// `compared` has the numbers and models of `sealed.compared_versions`.
    pub fn score_models(
        &self,
        fleet: Option<&FleetCheck>,
        candidate: &GlobalModel,
        compared: &[(u64, GlobalModel)],
        sealed: &SealedRound,
        findings: MergeFindings,
    ) -> anyhow::Result<Scores> {
        if let Self::Fleet = self {
            let fleet = fleet.context("no upload has a valid evaluator")?;
            return Ok(score_on_fleet(fleet, candidate, compared, sealed, findings));
        }
        let score = self.score_baseline(candidate)?;
        let score_version = |(version, model): &(u64, GlobalModel)| {
            let score = self.score_baseline(model).inspect_err(|error| {
                tracing::warn!(version, error = format!("{error:#}"), "cannot score the released version");
            });
            Some(ScoredVersion { version: *version, score: score.ok()? })
        };
        Ok(Scores {
            candidate: score,
            compared: compared.iter().filter_map(score_version).collect(),
            ..Scores::default()
        })
    }
}

fn score_on_fleet(
    fleet: &FleetCheck,
    candidate: &GlobalModel,
    compared: &[(u64, GlobalModel)],
    sealed: &SealedRound,
    MergeFindings { basis, correction_round }: MergeFindings,
) -> Scores {
    // A version without a round repeats the policy that was the latest at its publication.
    let is_outdated = |number: u64| {
        let version = sealed.compared_versions.iter().find(|version| version.manifest.version == number);
        let round = version.and_then(|version| version.manifest.round);
        round.map_or(correction_round == sealed.round.round, |round| round < correction_round)
    };
    // An untrained version is never released, and one from logs that were since corrected has no evidence. Both count
    // as the plants' own controllers.
    let models = compared.iter().map(|(version, model)| Some(model).filter(|_| !is_outdated(*version)));
    let models: Vec<_> =
        models.chain([Some(candidate)]).map(|model| model.filter(|model| model.is_trained())).collect();
    let release_index = compared.iter().position(|(version, _)| Some(*version) == sealed.released_version);
    let mut model_gains = fleet.estimate_compared_gains(&models, release_index.and_then(|index| models[index]));
    let gains = model_gains.pop().expect("the candidate is the last model");
    let compared: Vec<_> = compared.iter().map(|(version, _)| *version).zip(model_gains).collect();
    let find_gains = |version: u64| compared.iter().find(|(other, _)| *other == version).map(|(_, gains)| gains);
    let scale = fleet.create_scale(sealed.released_version.and_then(find_gains).cloned());
    let score_version = |version| find_gains(version).map(|gains| scale.compute_score(gains));
    let pair_version = |(version, version_gains): &(u64, SiteGains)| {
        let needs_lead = basis == PolicyBasis::Missing && Some(*version) == sealed.released_version;
        let lead = if needs_lead { MIN_LEAD_WITHOUT_BASIS } else { 0.0 };
        ScoredVersion { version: *version, score: scale.compute_paired_score(version_gains, &gains) + lead }
    };
    Scores {
        candidate: scale.compute_score(&gains),
        compared: compared.iter().map(pair_version).collect(),
        run_best: sealed.run.best.and_then(|best| score_version(best.version)),
        unpaired_previous: score_version(sealed.round.base_version),
    }
}
