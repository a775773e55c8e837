//! A site's agent in one process, with the absences, delays and falsifications that a scenario stages.

use anyhow::{Context, Result};
use bytes::Bytes;
use pessimist_heating_sim::Fault;
use pessimist_learn::{GlobalModel, RoundPosition, Settings, SiteLearner, quantize_visited_states};
use pessimist_ledger::{Round, SiteStatistics, UploadHeader};
use pessimist_nn::Policy;
use pessimist_round::{UploadFile, UploadNoise};
use pessimist_site_policy::{SiteModel, SitePolicy};
use pessimist_task::{Log, Task};
use pessimist_types::SiteId;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rayon::prelude::*;

use crate::cluster::RunOptions;
use crate::tampering::falsify_upload;

pub(crate) struct SimulatedSite {
    pub id: SiteId,
    pub fault: Option<Fault>,
    /// If false, the site reports only as far as the quorum needs it.
    pub is_always_reporting: bool,
    pub learner: SiteLearner,
    model: SiteModel,
    noise: UploadNoise,
    /// Uploads in transit, each with the round in which it arrives.
    outbox: Vec<(u64, (UploadHeader, Bytes))>,
}

/// What a site has at the end of a run.
pub(crate) struct SiteOutcome {
    pub id: String,
    /// What the plant runs; `None` if no version is released.
    pub policy: Option<SitePolicy>,
    /// The site's adaptation of the shared policy, without any safeguard.
    pub scaled_policy: Policy,
    pub statistics: SiteStatistics,
}

pub(crate) struct TrainingRound<'a> {
    pub task: &'a Task,
    pub options: &'a RunOptions,
    pub seed: u64,
    pub round: &'a Round,
    pub position: RoundPosition,
    pub model: &'a GlobalModel,
}

impl SimulatedSite {
    pub fn new(task: &Task, log: &Log, settings: &Settings, id: &str) -> Result<Self> {
        Self::with_model(task, log, settings, id, SiteModel::from_log(task, log).with_context(|| format!("site {id}"))?)
    }

    pub fn with_model(task: &Task, log: &Log, settings: &Settings, id: &str, model: SiteModel) -> Result<Self> {
        let learner = SiteLearner::new(task, log, settings, id).with_context(|| format!("site {id}"))?;
        Ok(Self {
            id: id.parse()?,
            fault: None,
            is_always_reporting: true,
            noise: UploadNoise::new(task, log, learner.get_sample()),
            learner,
            model,
            outbox: Vec::new(),
        })
    }

    pub fn into_outcome(
        mut self,
        model: &GlobalModel,
        is_released: bool,
        statistics: SiteStatistics,
    ) -> Result<SiteOutcome> {
        let scaled_policy = self.learner.adapt_policy(model)?;
        let policy = is_released.then(|| self.model.derive_site_policy(&scaled_policy)).transpose();
        let mut policy = policy.with_context(|| format!("site {}", self.id))?;
        if let Some(policy) = &mut policy {
            policy.metadata.insert("site_id".into(), self.id.to_string());
            policy.verdict.apply_diagnosis(statistics.last_diagnosis.as_deref());
        }
        Ok(SiteOutcome { id: self.id.to_string(), policy, scaled_policy, statistics })
    }

    fn train_round(&mut self, site_index: u64, training: &TrainingRound) -> Result<()> {
        let &TrainingRound { task, options, round, position, model, .. } = training;
        let mut upload =
            UploadFile::new(self.learner.train_round(model, position, &|| false)?, self.model.get_gain_model());
        self.noise.perturb_statistics(&mut upload.tensors);
        quantize_visited_states(&mut upload.tensors);
        if matches!(self.fault, Some(Fault::Byzantine { .. })) {
            falsify_upload(&mut upload.tensors, task)?;
        }
        let header = UploadHeader {
            site: self.id.clone(),
            round: round.round,
            base_version: round.base_version,
            base_hash: round.base_hash,
            task_hash: task.compute_hash().parse()?,
        };
        let delay = if self.fault == Some(Fault::Slow) { 1 + site_index % 2 } else { options.staleness };
        self.outbox.push((round.round + delay, (header, upload.to_bytes().into())));
        Ok(())
    }
}

/// Trains the sites that report in this round and are not busy with an earlier one. Returns the uploads that arrive.
pub(crate) fn train_sites(sites: &mut [SimulatedSite], training: &TrainingRound) -> Result<Vec<(UploadHeader, Bytes)>> {
    let &Round { round, quorum_size, .. } = training.round;
    let reporting_count = sites.iter().filter(|site| site.is_always_reporting).count().max(quorum_size as usize);
    let mut reporting: Vec<_> = (0..).zip(sites.iter_mut()).collect();
    reporting.shuffle(&mut StdRng::seed_from_u64(training.seed << 32 | round));
    reporting.sort_by_key(|(_, site)| !site.is_always_reporting);
    reporting.truncate(reporting_count);
    reporting.retain(|(_, site)| site.fault != Some(Fault::Slow) || site.outbox.is_empty());
    reporting.into_par_iter().with_max_len(1).try_for_each(|(site_index, site)| {
        site.train_round(site_index, training).with_context(|| format!("site {} in round {round}", site.id))
    })?;
    let arrivals = sites.iter_mut().flat_map(|site| site.outbox.extract_if(.., |(arrival, _)| *arrival <= round));
    Ok(arrivals.map(|(_, upload)| upload).collect())
}
