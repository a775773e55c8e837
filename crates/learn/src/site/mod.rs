//! The site learner.

mod behavior;
mod critic;
mod dynamics;
mod influence;
mod night;
mod preparation;
mod rollout;
mod sample;
mod saturation;
mod targets;
#[cfg(test)]
mod tests;
mod transitions;

pub(crate) use influence::complete_roles;
pub use influence::infer_roles;
use pessimist_nn::TensorMap;
use pessimist_task::{Coverage, Log, Task};

use self::night::{Night, NightState};
use crate::encoding::LEARNER_STATE;
use crate::model::check_log;
use crate::random::create_generator;
use crate::scaling::Coordinates;
use crate::{Error, GlobalModel, RoundPosition, Settings};

/// What stays fixed while a site trains in one run.
struct Site {
    id: String,
    task: Task,
    settings: Settings,
    /// A bounded sample of the site's log.
    log: Log,
    /// The coordinates of `log`.
    coordinates: Coordinates,
    coverage: Coverage,
}

/// Trains one site's critics and local policy during one run.
pub struct SiteLearner {
    site: Site,
    /// Starts with the first round, since it depends on the global model.
    night: Option<Night>,
}

impl SiteLearner {
    /// Copies at most about `settings.max_row_count` rows of `log`, so the caller can drop it.
    pub fn new(task: &Task, log: &Log, settings: &Settings, site_id: &str) -> Result<Self, Error> {
        settings.validate_fields()?;
        check_log(log, task.observations.len(), task.actions.len())?;
        let generator = &mut create_generator(settings.seed, &format!("sample/{site_id}"), 0);
        let log = sample::sample_log(log, task.step_seconds, settings.max_row_count, generator);
        let site = Site {
            id: site_id.into(),
            task: task.clone(),
            settings: settings.clone(),
            coordinates: Coordinates::from_limits(task).fit_log(&log),
            coverage: Coverage::from_log(&log),
            log,
        };
        Ok(Self { site, night: None })
    }

    /// Evaluates the policy of `model` on this site's log, and returns the tensors of an upload.
    ///
    /// Once `should_stop` returns true, the round ends early with a valid upload. The first round also prepares the
    /// run, which takes about as long as four rounds and does not stop early.
    pub fn train_round(
        &mut self,
        model: &GlobalModel,
        position: RoundPosition,
        should_stop: &dyn Fn() -> bool,
    ) -> Result<TensorMap<'static>, Error> {
        let (actual, expected) = (&model.header.task_hash, self.site.task.compute_hash());
        if *actual != expected {
            return Err(Error::Malformed(format!("the model has task hash {actual}, expected {expected}")));
        }
        let purpose = format!("site/{}", self.site.id);
        let generator = &mut create_generator(self.site.settings.seed, &purpose, position.index_in_run as u64);
        let mut night = match self.night.take() {
            Some(night) if night.state.preparation.matches_model(model) => night,
            _ => Night::new(&self.site, model, generator),
        };
        let tensors = night.train_round(&self.site, model, position, should_stop, generator);
        // A diverged night is dropped, so that the next round starts again from the log.
        if let Some(name) = tensors.find_non_finite() {
            return Err(Error::NonFinite(format!("the trained tensor {name:?}")));
        }
        self.night = Some(night);
        Ok(tensors)
    }

    /// Does the part of the last round that only the next round needs, which is more than half of it. Call this while
    /// the upload is sent and merged. Otherwise the next [`Self::train_round`] does it first, with the same result.
    pub fn finish_round(&mut self, should_stop: &dyn Fn() -> bool) {
        if let Some(night) = &mut self.night {
            night.finish_round(&self.site, should_stop);
        }
    }

    pub fn save_state(&self) -> Vec<u8> {
        LEARNER_STATE.encode_value(&(self.compute_fingerprint(), self.night.as_ref().map(|night| &night.state)))
    }

    /// Continues exactly where [`Self::save_state`] was called. Refuses the state of another log, task or settings.
    pub fn restore_state(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let (fingerprint, state): (String, Option<NightState>) = LEARNER_STATE.decode_value(bytes)?;
        if fingerprint != self.compute_fingerprint() {
            return Err(Error::Malformed("the learner state belongs to another log, task or settings".into()));
        }
        self.night = state.map(|state| Night::from_state(&self.site, state));
        Ok(())
    }

    fn compute_fingerprint(&self) -> String {
        let Site { task, settings, log, .. } = &self.site;
        blake3::hash(&LEARNER_STATE.encode_value(&(task.compute_hash(), settings, log.compute_hash().as_bytes())))
            .to_string()
    }
}
