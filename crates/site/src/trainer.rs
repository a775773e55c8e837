//! The learner of one run, and its saved state.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use bytes::Bytes;
use pessimist_learn::{GlobalModel, LEARNER_VERSION, RoundPosition, Settings, SiteLearner};
use pessimist_ledger::{Round, RunSpec, UploadHeader};
use pessimist_protocol::files::PUBLIC_MODE;
use pessimist_protocol::wire::{LEARNER_VERSION_KEY, encode_upload_header};
use pessimist_task::Task;
use tokio::task::JoinHandle;

use crate::background::{Problem, run_in_background};
use crate::log_source::{LogAnalysis, LogSource};
use crate::records::{SENT_UPLOAD_FILE, UploadRecord, write_record};
use crate::storage::{Slot, Storage};

/// The learner's state is saved after every round, unless that would cost more than this share of the training time.
const MAX_SAVE_SHARE: f64 = 0.05;

pub(crate) struct Trainer {
    /// Identifies the run. A restored cluster may use a run's number again, but never a round's.
    first_round: u64,
    spec: RunSpec,
    pub(crate) analysis: Arc<LogAnalysis>,
    source: Arc<LogSource>,
    has_recorded_upload: bool,
    storage: Storage,
    learner: SiteLearner,
    /// The time that the current round has trained for.
    round_training_time: Duration,
    unsaved_training_time: Duration,
    last_save_time: Duration,
}

/// A trainer that finishes its last round while the agent uploads and the coordinator merges.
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
    /// Imports the logs as they are now, and resumes from a state that was saved in the same run.
    pub(crate) fn new(
        source: Arc<LogSource>,
        storage: Storage,
        first_round: u64,
        spec: RunSpec,
    ) -> Result<Self, Problem> {
        let (task, settings) = parse_spec(&spec)
            .map_err(|cause| Problem::new("the agent cannot read this run's task or settings; upgrade it", cause))?;
        let (log, analysis) = source.import_for_upload(&task)?;
        let mut learner =
            SiteLearner::new(&task, &log, &settings, source.site.as_str()).map_err(Problem::from_training_error)?;
        drop(log);
        if let Ok(Some((saved_first_round, state))) = storage.read_slot(Slot::Learner)
            && saved_first_round == first_round
        {
            match learner.restore_state(&state) {
                Ok(()) => tracing::info!("resumed the learner's state"),
                Err(error) => tracing::warn!(%error, "cannot resume the learner's state; starting anew"),
            }
        }
        Ok(Self {
            first_round,
            spec,
            analysis,
            source,
            has_recorded_upload: false,
            storage,
            learner,
            round_training_time: Duration::ZERO,
            unsaved_training_time: Duration::ZERO,
            last_save_time: Duration::ZERO,
        })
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
        let mut tensors = self
            .learner
            .train_round(&model, position, &|| should_stop() || start.elapsed() >= timeout)
            .map_err(Problem::from_training_error)?;
        tensors.metadata.extend(encode_upload_header(&UploadHeader {
            site: self.source.site.clone(),
            round: round.round,
            base_version: round.base_version,
            base_hash: round.base_hash,
            task_hash: self.spec.task_hash,
        }));
        tensors.metadata.insert(LEARNER_VERSION_KEY.into(), LEARNER_VERSION.to_string());
        self.analysis.site_model.get_evaluator().insert_tensor(&mut tensors);
        self.round_training_time = start.elapsed();
        let upload = tensors.to_bytes();
        if !self.has_recorded_upload {
            let shapes = tensors.get_tensors().iter().map(|(name, tensor)| (name.clone(), tensor.get_shape().to_vec()));
            let record = UploadRecord {
                round: round.round,
                size_bytes: upload.len() as u64,
                tensor_shapes: shapes.collect(),
                metadata: tensors.metadata.clone(),
            };
            let path = self.source.config.data_directory.join(SENT_UPLOAD_FILE);
            write_record(&path, &record, PUBLIC_MODE).map_err(Problem::from_storage_error)?;
            self.has_recorded_upload = true;
        }
        Ok(upload.into())
    }

    /// Starts the training that the upload did not need, within what is left of the round's timeout.
    pub(crate) fn finish_round(mut self, should_stop: impl Fn() -> bool + Send + 'static) -> BusyTrainer {
        let first_round = self.first_round;
        let job = run_in_background(move || {
            let start = Instant::now();
            let timeout =
                Duration::from_millis(self.spec.timing.training_timeout_ms).saturating_sub(self.round_training_time);
            self.learner.finish_round(&|| should_stop() || start.elapsed() >= timeout);
            self.unsaved_training_time += self.round_training_time + start.elapsed();
            self.save_state_if_due();
            Ok(self)
        });
        BusyTrainer { first_round, job: tokio::spawn(job) }
    }

    /// A failure only costs training time after a restart, so it is logged and ignored.
    fn save_state_if_due(&mut self) {
        if self.last_save_time <= self.unsaved_training_time.mul_f64(MAX_SAVE_SHARE) {
            let start = Instant::now();
            if let Err(error) = self.storage.write_slot(Slot::Learner, self.first_round, &self.learner.save_state()) {
                tracing::warn!("{error:#}");
            }
            (self.unsaved_training_time, self.last_save_time) = (Duration::ZERO, start.elapsed());
        }
    }
}

fn parse_spec(spec: &RunSpec) -> anyhow::Result<(Task, Settings)> {
    let task = Task::parse_toml(&spec.task_text)?;
    if task.compute_hash() != spec.task_hash.to_string() {
        return Err(anyhow!("this agent computes task hash {}, the cluster {}", task.compute_hash(), spec.task_hash));
    }
    Ok((task, Settings::from_json(&spec.learner_settings)?))
}
