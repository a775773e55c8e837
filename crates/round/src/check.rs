//! Scores a candidate together with the versions that it is compared with.

use anyhow::Context;
use pessimist_learn::GlobalModel;
use pessimist_ledger::{FLEET_BASELINE_SCORE, ScoredVersion, SealedRound};
use pessimist_nn::Policy;

use crate::{FleetCheck, SiteGains};

#[derive(Clone, Copy)]
pub enum Check<'a> {
    /// The gain models in the round's uploads score every version again.
    Fleet,
    /// Every policy scores 0. Only experiments use it, to measure what a check contributes.
    Absent,
    /// A simulator or a command, whose scores hold for a whole run.
    External(&'a (dyn Fn(&Policy) -> anyhow::Result<f64> + Sync)),
}

/// The scores in a `Submission`.
#[derive(Default)]
pub(crate) struct Scores {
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

    pub(crate) fn score_models(
        &self,
        fleet: Option<&FleetCheck>,
        candidate: &GlobalModel,
        compared: &[(u64, GlobalModel)],
        sealed: &SealedRound,
    ) -> anyhow::Result<Scores> {
        if let Self::Fleet = self {
            return Ok(score_on_fleet(fleet.context("no upload has a valid evaluator")?, candidate, compared, sealed));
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
) -> Scores {
    let models: Vec<_> = compared.iter().map(|(_, model)| model).chain([candidate]).collect();
    let mut model_gains = match sealed.released_version {
        Some(_) => fleet.estimate_compared_gains(&models),
        None => models.iter().map(|model| fleet.estimate_model_gains(model)).collect(),
    };
    // An untrained version is never released, so under it the plants keep their own controllers.
    for (gains, _) in model_gains.iter_mut().zip(models).filter(|(_, model)| !model.is_trained()) {
        gains.0.fill(0.0);
    }
    let gains = model_gains.pop().expect("the candidate is the last model");
    let compared: Vec<_> = compared.iter().map(|(version, _)| *version).zip(model_gains).collect();
    let find_gains = |version: u64| compared.iter().find(|(other, _)| *other == version).map(|(_, gains)| gains);
    let scale = fleet.create_scale(sealed.released_version.and_then(find_gains).cloned());
    let score_version = |version| find_gains(version).map(|gains| scale.compute_score(gains));
    let pair_version = |(version, version_gains): &(u64, SiteGains)| ScoredVersion {
        version: *version,
        score: scale.compute_paired_score(version_gains, &gains),
    };
    Scores {
        candidate: scale.compute_score(&gains),
        compared: compared.iter().map(pair_version).collect(),
        run_best: sealed.run.best.and_then(|best| score_version(best.version)),
        unpaired_previous: score_version(sealed.round.base_version),
    }
}
