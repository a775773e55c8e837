//! Trains the uploads that the generator sends.

use std::path::Path;

use anyhow::Result;
use bytes::Bytes;
use pessimist_agent::list_site_logs;
use pessimist_import::import_log;
use pessimist_learn::{GlobalModel, RoundPosition, Settings, SiteLearner};
use pessimist_ledger::{Round, RunSpec, UploadHeader};
use pessimist_round::UploadFile;
use pessimist_site_policy::SiteModel;
use pessimist_task::Task;
use rayon::prelude::*;

use crate::Site;

pub struct UploadTrainer {
    spec: RunSpec,
    learners: Vec<(SiteLearner, SiteModel)>,
}

impl UploadTrainer {
    pub fn new(task_directory: &Path, spec: RunSpec) -> Result<Self> {
        let task = Task::parse_toml(&spec.task_text)?;
        let settings = Settings::from_json(&spec.learner_settings)?;
        let mut learners = Vec::new();
        for (site, site_log) in list_site_logs(task_directory)? {
            let (log, _) = import_log(&task, &[site_log.path], &site_log.config.get_plant())?;
            let learner = SiteLearner::new(&task, &log, &settings, site.as_str())?;
            learners.push((learner, SiteModel::from_log(&task, &log)?));
        }
        Ok(Self { spec, learners })
    }

    /// Returns one upload for each of `sites`. Their metadata differs, so each has its own hash and is stored and scored.
    pub fn create_uploads(&mut self, model: &[u8], round: &Round, sites: &[Site]) -> Result<Vec<Bytes>> {
        let model = GlobalModel::from_bytes(model)?;
        let position =
            RoundPosition { index_in_run: round.index_in_run as usize, round_count: self.spec.round_count as usize };
        let train_learner = |(learner, site_model): &mut (SiteLearner, SiteModel)| {
            anyhow::Ok(UploadFile::new(learner.train_round(&model, position, &|| false)?, site_model.get_gain_model()))
        };
        let templates = self.learners.par_iter_mut().map(train_learner).collect::<Result<Vec<_>, _>>()?;
        let encode_upload = |(index, site): (usize, &Site)| {
            let upload = templates[index % templates.len()].clone().with_header(&UploadHeader {
                site: site.id.clone(),
                round: round.round,
                base_version: round.base_version,
                base_hash: round.base_hash,
                task_hash: self.spec.task_hash,
            });
            Bytes::from(upload.to_bytes())
        };
        Ok(sites.par_iter().enumerate().map(encode_upload).collect())
    }
}
