//! The site learner: evaluates the global policy in a model of one plant.

mod behavior;
mod critic;
mod dynamics;
mod gradients;
mod meter;
mod rollout;
mod run;
mod sample;
mod saturation;
#[cfg(test)]
mod tests;
mod transitions;

use pessimist_nn::TensorMap;
use pessimist_task::{Log, Task};

use self::run::{Run, RunState};
use crate::encoding::LEARNER_STATE;
use crate::model::validate_log;
use crate::random::{Generator, create_generator};
use crate::{Error, GlobalModel, RoundPosition, Settings, SiteProfile};

/// What stays fixed while a site trains in one run.
struct Site {
    id: String,
    task: Task,
    settings: Settings,
    /// A bounded sample of the site's log.
    log: Log,
    /// The profile of the whole log.
    profile: SiteProfile,
}

impl Site {
    fn create_generator(&self, purpose: &str, index: usize) -> Generator {
        create_generator(self.settings.seed, &format!("{purpose}/{}", self.id), index as u64)
    }
}

/// Trains one site's dynamics model and critic during one run.
pub struct SiteLearner {
    site: Site,
    /// Starts with the first round, since it depends on the observations' roles in the global model.
    run: Option<Run>,
}

impl SiteLearner {
    /// Copies at most about `settings.max_row_count` rows of `log`, so the caller can drop it.
    pub fn new(task: &Task, log: &Log, settings: &Settings, site_id: &str) -> Result<Self, Error> {
        settings.validate_fields()?;
        validate_log(log, task.observations.len(), task.actions.len())?;
        let generator = &mut create_generator(settings.seed, &format!("sample/{site_id}"), 0);
        let site = Site {
            id: site_id.into(),
            task: task.clone(),
            settings: settings.clone(),
            log: sample::sample_log(log, task.step_seconds, settings.max_row_count, generator),
            profile: SiteProfile::from_log(log),
        };
        Ok(Self { site, run: None })
    }

    /// Evaluates the policy of `model` on this site's log, and returns the tensors of an upload.
    ///
    /// Once `should_stop` returns true, the round ends early with a valid upload. The first round also preprocesses the
    /// log, which takes about as long as five rounds and does not stop early.
    pub fn train_round(
        &mut self,
        model: &GlobalModel,
        position: RoundPosition,
        should_stop: &dyn Fn() -> bool,
    ) -> Result<TensorMap<'static>, Error> {
        let (actual, expected) = (model.get_task_hash(), self.site.task.compute_hash());
        if actual != expected {
            return Err(Error::Malformed(format!("the model has task hash {actual}, expected {expected}")));
        }
        // An error drops the run, so that the next round starts again from the log.
        let run = self.run.take().filter(|run| run.matches_roles(model));
        let mut run = run.unwrap_or_else(|| Run::new(&self.site, model));
        let tensors = run.train_round(&self.site, model, position, should_stop)?.to_tensors();
        if let Some(name) = tensors.find_non_finite() {
            return Err(Error::NonFinite(format!("the trained tensor {name:?}")));
        }
        self.run = Some(run);
        Ok(tensors)
    }

    /// Does the part of the last round that only the next round needs, which is more than half of it. Call this while
    /// the upload is sent and merged. Otherwise the next [`Self::train_round`] does it first, with the same result.
    pub fn finish_round(&mut self, should_stop: &dyn Fn() -> bool) {
        if let Some(run) = &mut self.run {
            run.finish_round(&self.site, should_stop);
        }
    }

    /// Returns everything that the site has learned in this run, for [`Self::restore_state`].
    pub fn save_state(&self) -> Vec<u8> {
        LEARNER_STATE.encode_value(&(self.compute_fingerprint(), self.run.as_ref().map(|run| &run.state)))
    }

    /// Continues exactly where [`Self::save_state`] was called. Refuses the state of another log, task or settings.
    pub fn restore_state(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let (fingerprint, state): (String, Option<RunState>) = LEARNER_STATE.decode_value(bytes)?;
        if fingerprint != self.compute_fingerprint() {
            return Err(Error::Malformed("the learner state belongs to another log, task or settings".into()));
        }
        self.run = state.map(|state| Run::from_state(&self.site, state));
        Ok(())
    }

    fn compute_fingerprint(&self) -> String {
        let Site { task, settings, log, .. } = &self.site;
        blake3::hash(&LEARNER_STATE.encode_value(&(task.compute_hash(), settings, log.compute_hash().as_bytes())))
            .to_string()
    }
}
