//! The learner of one run, and its saved state.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use bytes::Bytes;
use pessimist_files::PUBLIC_MODE;
use pessimist_learn::{GlobalModel, Policy, RoundPosition, Settings, SiteLearner, quantize_visited_states};
use pessimist_ledger::{Round, RunSpec, UploadHeader};
use pessimist_round::{UploadFile, UploadNoise};
use pessimist_site_store::{SENT_UPLOAD_FILE, Slot, Storage, UploadRecord, record_upload_columns, write_record};
use pessimist_task::Task;
use tokio::task::JoinHandle;

use crate::allocator::release_freed_memory;
use crate::background::{Problem, run_in_background};
use crate::log_analysis::LogAnalysis;
use crate::log_source::LogSource;

/// The learner's state is saved after every round, unless that would cost more than this share of the training time.
const MAX_SAVE_SHARE: f64 = 0.05;

pub(crate) struct Trainer {
    /// Identifies the run. A restored cluster may use a run's number again, but never a round's.
    first_round: u64,
    spec: RunSpec,
    pub(crate) analysis: Arc<LogAnalysis>,
    source: Arc<LogSource>,
    has_uploaded: bool,
    storage: Storage,
    learner: Arc<Mutex<SiteLearner>>,
    noise: UploadNoise,
    unsaved_training_time: Duration,
    last_save_time: Duration,
}

/// A trainer that saves its state while the agent uploads and the coordinator merges.
pub(crate) struct BusyTrainer {
    pub(crate) first_round: u64,
    job: JoinHandle<Result<Trainer, Problem>>,
}

impl BusyTrainer {
    pub(crate) async fn wait_until_idle(self) -> Result<Trainer, Problem> {
        self.job.await.map_err(Problem::from_training_error)?
    }
}

impl Trainer {
    /// Imports the logs as they are now. Resumes a state of the same run, or reuses the pretraining of an earlier one.
    pub(crate) fn new(
        source: Arc<LogSource>,
        storage: Storage,
        first_round: u64,
        spec: RunSpec,
    ) -> Result<Self, Problem> {
        let (task, settings) = parse_spec(&spec)
            .map_err(|cause| Problem::new("the agent cannot read this run's task or settings; upgrade it", cause))?;
        let import = source.import_log(&task)?;
        let (log, analysis) = source.analyze_import(&task, import)?;
        analysis.check_upload_size()?;
        record_upload_columns(&source.config, &task).map_err(Problem::from_storage_error)?;
        let mut learner =
            SiteLearner::new(&task, &log, &settings, source.site.as_str()).map_err(Problem::from_training_error)?;
        let mut has_all_rows = true;
        if let Ok(Some((saved_first_round, state))) = storage.read_slot(Slot::Learner) {
            if learner.restore_pretraining(&state) {
                tracing::info!("reusing the pretrained networks");
            }
            if saved_first_round == first_round {
                let result = learner.restore_state(&state).or_else(|_| {
                    learner
                        .restore_on_earlier_rows(&log, &state)
                        .map(|earlier| (learner, has_all_rows) = (earlier, false))
                });
                match result {
                    Ok(()) => tracing::info!("resumed the learner's state"),
                    Err(error) => tracing::warn!(%error, "cannot resume the learner's state; starting anew"),
                }
            }
        }
        let noise = UploadNoise::new(&task, &log, learner.get_sample());
        drop(log);
        let learner = Arc::new(Mutex::new(learner));
        // The site's policy is derived from the whole log.
        *lock_mutex(&analysis.learner) = has_all_rows.then(|| learner.clone());
        Ok(Self {
            first_round,
            spec,
            analysis,
            source,
            has_uploaded: false,
            storage,
            learner,
            noise,
            unsaved_training_time: Duration::ZERO,
            last_save_time: Duration::ZERO,
        })
    }

    /// Fits the site's models before the run is known. [`Self::assign_run`] must follow.
    pub(crate) fn prepare_run(self, model: &[u8]) -> Result<Self, Problem> {
        let result = GlobalModel::from_bytes(model).and_then(|model| lock_mutex(&self.learner).prepare_run(&model));
        result.map(|()| self).map_err(Problem::from_training_error)
    }

    /// `spec` must have the task and the settings that the trainer was prepared for.
    pub(crate) fn assign_run(self, first_round: u64, spec: RunSpec) -> Self {
        Self { first_round, spec, ..self }
    }

    /// Returns the upload. The run's training timeout or `should_stop` ends the training early.
    pub(crate) fn train_round(
        &mut self,
        round: &Round,
        model: &[u8],
        should_stop: impl Fn() -> bool,
    ) -> Result<Bytes, Problem> {
        let start = Instant::now();
        let timeout = Duration::from_millis(self.spec.timing.training_timeout_ms);
        let model = GlobalModel::from_bytes(model)
            .map_err(|error| Problem::new("the agent cannot read the global model; upgrade it", error))?;
        let position =
            RoundPosition { index_in_run: round.index_in_run as usize, round_count: self.spec.round_count as usize };
        let tensors = lock_mutex(&self.learner)
            .train_round(&model, position, &|| should_stop() || start.elapsed() >= timeout)
            .map_err(Problem::from_training_error)?;
        let mut file = UploadFile::new(tensors, &self.analysis.gain_model).with_header(&UploadHeader {
            site: self.source.site.clone(),
            round: round.round,
            base_version: round.base_version,
            base_hash: round.base_hash,
            task_hash: self.spec.task_hash,
        });
        self.noise.perturb_statistics(&mut file.tensors);
        quantize_visited_states(&mut file.tensors);
        self.unsaved_training_time += start.elapsed();
        let (upload, tensors) = (file.to_bytes(), &file.tensors);
        let directory = &self.source.config.data_directory;
        if !self.has_uploaded {
            release_freed_memory();
            let shapes = tensors.get_tensors().iter().map(|(name, tensor)| (name.clone(), tensor.get_shape().to_vec()));
            let record = UploadRecord {
                round: round.round,
                size_bytes: upload.len() as u64,
                tensor_shapes: shapes.collect(),
                metadata: tensors.metadata.clone(),
            };
            write_record(&directory.join(SENT_UPLOAD_FILE), &record, PUBLIC_MODE)
                .map_err(Problem::from_storage_error)?;
            self.has_uploaded = true;
        }
        Ok(upload.into())
    }

    /// Starts saving the learner's state, unless `is_obsolete` says that the agent has fallen behind.
    pub(crate) fn finish_round(mut self, is_obsolete: impl Fn() -> bool + Send + 'static) -> BusyTrainer {
        let first_round = self.first_round;
        let job = run_in_background(move || {
            if !is_obsolete() {
                self.save_state_if_due();
            }
            Ok(self)
        });
        BusyTrainer { first_round, job: tokio::spawn(job) }
    }

    /// A failure only costs training time after a restart, so it is logged and ignored.
    fn save_state_if_due(&mut self) {
        if self.last_save_time <= self.unsaved_training_time.mul_f64(MAX_SAVE_SHARE) {
            let start = Instant::now();
            if let Err(error) =
                self.storage.write_slot(Slot::Learner, self.first_round, &lock_mutex(&self.learner).save_state())
            {
                tracing::warn!("{error:#}");
            }
            (self.unsaved_training_time, self.last_save_time) = (Duration::ZERO, start.elapsed());
        }
    }
}

/// The policy of a version at one plant, before any safeguard.
pub(crate) struct TrainedPolicies {
    /// The shared weights with the plant's context.
    pub(crate) shared: Policy,
    pub(crate) adapted: Policy,
}

impl TrainedPolicies {
    fn new(learner: &mut SiteLearner, model: &GlobalModel) -> Result<Self, Problem> {
        let shared = learner.get_shared_policy(model).map_err(Problem::from_training_error)?;
        Ok(Self { shared, adapted: learner.adapt_policy(model).map_err(Problem::from_training_error)? })
    }
}

/// Returns the plant's policies for `model`, from the log as it is now.
pub(crate) fn train_site_policy(
    source: &LogSource,
    task: &Task,
    model: &GlobalModel,
) -> Result<TrainedPolicies, Problem> {
    let learner = lock_mutex(&source.analyze_log(task)?.learner).take();
    if let Some(mut learner) = learner.as_deref().map(lock_mutex).filter(|learner| learner.has_settings_of(model)) {
        return TrainedPolicies::new(&mut learner, model);
    }
    train_policy_from_log(source, task, model)
}

/// Like [`train_site_policy`], but it does not wait for a round that is using the learner.
pub(crate) fn train_policy_from_log(
    source: &LogSource,
    task: &Task,
    model: &GlobalModel,
) -> Result<TrainedPolicies, Problem> {
    let log = source.import_files(task)?;
    let slot = Storage::new(&source.config.data_directory).read_slot(Slot::Learner);
    let (_, saved_state) = slot.ok().flatten().unwrap_or_default();
    let learner = SiteLearner::from_model(task, &log, source.site.as_str(), model, &saved_state);
    TrainedPolicies::new(&mut learner.map_err(Problem::from_training_error)?, model)
}

/// A learner that panicked has dropped its run, and stays usable.
fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn parse_spec(spec: &RunSpec) -> anyhow::Result<(Task, Settings)> {
    let task = Task::parse_toml(&spec.task_text)?;
    if task.compute_hash() != spec.task_hash.to_string() {
        return Err(anyhow!("this agent computes task hash {}, the cluster {}", task.compute_hash(), spec.task_hash));
    }
    Ok((task, Settings::from_json(&spec.learner_settings)?))
}
