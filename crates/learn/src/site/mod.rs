//! The site learner: evaluates the global policy in a model of one plant.

mod adaptation;
mod anchoring;
mod behavior;
mod critic;
mod cross_fitting;
mod drift;
pub(crate) mod dynamics;
mod gradients;
mod log_extent;
mod meter;
mod models;
mod origin;
mod pretraining;
mod rollout;
mod run;
mod sample;
mod saturation;
#[cfg(test)]
mod tests;
mod training_set;
mod transitions;

pub use sample::MIN_TRANSITION_COUNT;

use pessimist_nn::{Policy, TensorMap};
use pessimist_task::disclosure::clip_selective_columns;
use pessimist_task::{ActionLimits, Log, Segment, Task};

use self::log_extent::LogExtent;
use self::pretraining::PretrainedNetworks;
use self::run::{Run, RunState};
use crate::encoding::LEARNER_STATE;
use crate::model::validate_log;
use crate::quantization::quantize_network;
use crate::random::{Generator, create_generator};
use crate::{Error, GlobalModel, RoundPosition, Settings, SiteContext, SiteProfile};

/// What stays fixed while a site trains in one run.
struct Site {
    id: String,
    task: Task,
    settings: Settings,
    /// A bounded sample of the site's log.
    log: Log,
    /// The number of transitions in the whole log.
    transition_count: usize,
    /// A sample of the pretraining period, and the time step at which that ends. A short log has none.
    pretraining_sample: Option<(Log, i64)>,
    /// The profile of the whole log.
    profile: SiteProfile,
}

impl Site {
    fn create_generator(&self, purpose: &str, index: usize) -> Generator {
        create_generator(self.settings.seed, &format!("{purpose}/{}", self.id), index as u64)
    }
}

/// Returns [`SiteLearner::adapt_policy`] of [`SiteLearner::from_model`].
pub fn adapt_policy(
    task: &Task,
    log: &Log,
    site_id: &str,
    model: &GlobalModel,
    saved_state: &[u8],
) -> Result<Policy, Error> {
    SiteLearner::from_model(task, log, site_id, model, saved_state)?.adapt_policy(model)
}

/// Trains one site's dynamics model and critic during one run.
pub struct SiteLearner {
    site: Site,
    /// Starts with the first round, since it depends on the observations' roles in the global model.
    run: Option<Run>,
    pretrained: Option<PretrainedNetworks>,
    /// Hashes of everything that `run` and `pretrained` are computed from.
    run_fingerprint: String,
    pretraining_fingerprint: String,
    log_extent: LogExtent,
}

impl SiteLearner {
    /// Copies two samples of about `settings.max_row_count` rows of `log`, so the caller can drop it.
    pub fn new(task: &Task, log: &Log, settings: &Settings, site_id: &str) -> Result<Self, Error> {
        settings.validate_fields()?;
        validate_log(log, task.observations.len(), task.actions.len())?;
        let create_stream = |purpose| create_generator(settings.seed, &format!("{purpose}/{site_id}"), 0);
        let sample_segments = |segments: &[Segment]| {
            let generator = &mut create_stream("sample");
            let mut sample = sample::sample_log(log, segments, task.step_seconds, settings.max_row_count, generator);
            // The run's settings choose the sample, so a column that is common in the log can be rare in it.
            clip_selective_columns(task, &mut sample);
            sample
        };
        let sample = sample_segments(&log.segments);
        let pretraining_sample = pretraining::choose_period(log, task.step_seconds, &mut create_stream("period"))
            .map(|period| (sample_segments(&pretraining::clip_segments(log, task.step_seconds, &period)), period.end))
            .filter(|(older_sample, _)| 2 * older_sample.count_rows() > sample.count_rows());
        let compute_fingerprint = |log: &Log| {
            let inputs = (env!("CARGO_PKG_VERSION"), task.compute_hash(), settings, *log.compute_hash().as_bytes());
            blake3::hash(&LEARNER_STATE.encode_value(&(site_id, inputs))).to_string()
        };
        let pretraining_fingerprint: String =
            pretraining_sample.iter().map(|(log, _)| compute_fingerprint(log)).collect();
        Ok(Self {
            run: None,
            pretrained: None,
            run_fingerprint: compute_fingerprint(&sample) + &pretraining_fingerprint,
            pretraining_fingerprint,
            log_extent: LogExtent::from_log(log, task.step_seconds),
            site: Site {
                id: site_id.into(),
                task: task.clone(),
                settings: settings.clone(),
                log: sample,
                transition_count: log.count_transitions(),
                pretraining_sample,
                profile: SiteProfile::from_log(log),
            },
        })
    }

    /// Returns a learner under the settings that trained `model`. A `saved_state` of the same log and settings saves the
    /// preprocessing, and no other changes the learner's policies.
    pub fn from_model(
        task: &Task,
        log: &Log,
        site_id: &str,
        model: &GlobalModel,
        saved_state: &[u8],
    ) -> Result<Self, Error> {
        let mut learner = Self::new(task, log, &model.header.settings, site_id)?;
        learner.restore_pretraining(saved_state);
        _ = learner.restore_state(saved_state);
        Ok(learner)
    }

    /// Returns the rows that the uploads are computed from.
    pub fn get_sample(&self) -> &Log {
        &self.site.log
    }

    /// Does the first round's preprocessing in advance.
    pub fn prepare_run(&mut self, model: &GlobalModel) -> Result<(), Error> {
        self.take_run(model).map(|run| self.run = Some(run))
    }

    /// Evaluates the policy of `model` on this site's log, and returns the tensors of an upload.
    ///
    /// Once `should_stop` returns true, the round ends early with a valid upload. The first round also preprocesses the
    /// log and fits the dynamics model, which does not stop early.
    pub fn train_round(
        &mut self,
        model: &GlobalModel,
        position: RoundPosition,
        should_stop: &dyn Fn() -> bool,
    ) -> Result<TensorMap<'static>, Error> {
        // An error drops the run, so that the next round starts again from the log.
        let mut run = self.take_run(model)?;
        let mut upload = run.train_round(&self.site, model, position, should_stop)?;
        // The next round continues from the exact critic.
        quantize_network(&mut upload.critic);
        let tensors = upload.to_tensors(&self.site.task);
        if let Some(name) = tensors.find_non_finite() {
            return Err(Error::NonFinite(format!("the trained tensor {name:?}")));
        }
        self.run = Some(run);
        Ok(tensors)
    }

    /// Returns the policy of `model` with this site's context, in raw units and within the site's limits.
    pub fn get_shared_policy(&mut self, model: &GlobalModel) -> Result<Policy, Error> {
        let policy = self.apply_context(model)?;
        let narrow_range = |(action, limits): (usize, &ActionLimits)| {
            let (min, max) = limits.shrink_to_steps((limits.range.min, limits.range.max));
            let [low, high] = [policy.get_action_min()[action], policy.get_action_max()[action]];
            let (min, max) = (min.min(max) as f32, max as f32);
            (low.clamp(min, max), high.clamp(min, max))
        };
        let (min, max) = self.site.log.action_limits.iter().enumerate().map(narrow_range).unzip();
        Ok(policy.with_action_limits(min, max)?)
    }

    fn apply_context(&mut self, model: &GlobalModel) -> Result<Policy, Error> {
        if !model.is_relative() {
            self.validate_model(model)?;
            return Ok(model.get_site_policy(&SiteContext::from_profile(self.site.profile.clone())));
        }
        let run = self.take_run(model)?;
        let policy = model.get_site_policy(&run.get_context());
        self.run = Some(run);
        Ok(policy)
    }

    /// Returns the site's own policy in raw units: that of `model`, improved with the site's own model and critic. It
    /// ignores absent observations. The result does not depend on earlier rounds, which only save the preprocessing.
    pub fn adapt_policy(&mut self, model: &GlobalModel) -> Result<Policy, Error> {
        let Site { task, log, .. } = &self.site;
        // Among equal plants without constraints, one site's model adds only its errors to the fleet's.
        if task.constraints.is_empty() && log.constraints.is_empty() && !model.has_unlike_plants() {
            return self.apply_context(model);
        }
        let run = self.take_run(model)?;
        let network = match model.is_relative() {
            true => run.train_anchored_policy(&self.site, model),
            false => run.adapt_policy(&self.site, model),
        };
        let policy = model.create_policy(network, &run.state.statistics.moments.replace_zero_scales());
        self.run = Some(run);
        policy
    }

    /// Returns whether [`Self::adapt_policy`] gives the result of [`adapt_policy`] for `model`.
    pub fn has_settings_of(&self, model: &GlobalModel) -> bool {
        self.site.settings == model.header.settings
    }

    fn validate_model(&self, model: &GlobalModel) -> Result<(), Error> {
        let (actual, expected) = (model.get_task_hash(), self.site.task.compute_hash());
        if actual != expected {
            return Err(Error::Malformed(format!("the model has task hash {actual}, expected {expected}")));
        }
        Ok(())
    }

    /// Preprocesses the log, unless that was done for the roles of `model`.
    fn take_run(&mut self, model: &GlobalModel) -> Result<Run, Error> {
        self.validate_model(model)?;
        let run = self.run.take().filter(|run| run.matches_model(model));
        let mut run = run.unwrap_or_else(|| Run::new(&self.site, model, &mut self.pretrained));
        run.update_origin(&self.site, model);
        Ok(run)
    }

    /// Returns everything that the site has learned, for [`Self::restore_state`] and [`Self::restore_pretraining`].
    pub fn save_state(&self) -> Vec<u8> {
        let pretraining = (&self.pretraining_fingerprint, &self.pretrained);
        let state = self.run.as_ref().map(|run| &run.state);
        LEARNER_STATE.encode_value(&(pretraining, &self.run_fingerprint, state, &self.log_extent))
    }

    /// Continues exactly where [`Self::save_state`] was called. Refuses the state of another log, task or settings.
    pub fn restore_state(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let ((_, pretrained), fingerprint, state): (SavedPretraining, String, Option<RunState>) =
            LEARNER_STATE.decode_value(bytes)?;
        if fingerprint != self.run_fingerprint {
            return Err(Error::Malformed("the learner state belongs to another log, task or settings".into()));
        }
        self.pretrained = pretrained;
        self.run = state.map(|state| Run::from_state(&self.site, state));
        Ok(())
    }

    /// Like [`Self::restore_state`] for a `log` that has grown since. The result trains on the earlier rows only.
    pub fn restore_on_earlier_rows(&self, log: &Log, bytes: &[u8]) -> Result<Self, Error> {
        let Site { id, task, settings, .. } = &self.site;
        let (_, _, _, extent): (SavedPretraining, String, Option<RunState>, LogExtent) =
            LEARNER_STATE.decode_value(bytes)?;
        let mut learner = Self::new(task, &extent.truncate_log(log, task.step_seconds), settings, id)?;
        learner.restore_state(bytes).map(|()| learner)
    }

    /// Takes the pretrained networks from the state of an earlier run, and returns whether they are the ones that this
    /// run would compute. That saves time and changes no result.
    pub fn restore_pretraining(&mut self, bytes: &[u8]) -> bool {
        let saved = LEARNER_STATE.decode_value::<SavedPretraining>(bytes).ok();
        self.pretrained = saved.filter(|saved| saved.0 == self.pretraining_fingerprint).and_then(|saved| saved.1);
        self.pretrained.is_some()
    }
}

/// The start of a saved state: a fingerprint and its networks.
type SavedPretraining = (String, Option<PretrainedNetworks>);
