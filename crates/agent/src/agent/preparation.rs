//! A slow site fits its models before the run, since the fleet would otherwise wait for them.
//!
//! The result is used only for the same log, task and settings, so it changes nothing but the time.

use std::time::Instant;

use pessimist_ledger::RunSpec;
use tokio::task::{JoinHandle, spawn_blocking};

use super::Agent;
use super::log_check::compute_next_import_time;
use crate::background::{Problem, run_log_job};
use crate::trainer::Trainer;

pub(super) struct Preparation {
    /// The spec of the last run.
    spec: RunSpec,
    /// The log's fingerprint at the last import, and at the last check.
    imported_fingerprint: u64,
    checked_fingerprint: u64,
    job: Option<JoinHandle<(Result<Trainer, Problem>, Instant)>>,
    trainer: Option<Trainer>,
    due_at: Instant,
}

impl Preparation {
    async fn finish_job(&mut self) -> anyhow::Result<()> {
        if let Some(job) = self.job.take() {
            let (result, due_at) = job.await?;
            // The run repeats a failed preparation, and reports its problem.
            (self.trainer, self.due_at) = (result.ok(), due_at);
        }
        Ok(())
    }
}

impl Agent<'_> {
    async fn compute_fingerprint(&self) -> anyhow::Result<u64> {
        let source = self.source.clone();
        Ok(spawn_blocking(move || source.compute_fingerprint()).await?)
    }

    /// Starts a preparation if the log has changed, and has stopped changing.
    pub(super) async fn prepare_next_run(&mut self) -> anyhow::Result<()> {
        let fingerprint = self.compute_fingerprint().await?;
        let Some((preparation, (_, model))) = self.preparation.as_mut().zip(self.latest_model.clone()) else {
            return Ok(());
        };
        if preparation.job.as_ref().is_some_and(|job| !job.is_finished()) {
            return Ok(());
        }
        preparation.finish_job().await?;
        let has_settled = std::mem::replace(&mut preparation.checked_fingerprint, fingerprint) == fingerprint;
        if has_settled && fingerprint != preparation.imported_fingerprint && Instant::now() >= preparation.due_at {
            (preparation.imported_fingerprint, preparation.trainer) = (fingerprint, None);
            let (source, storage, spec) = (self.source.clone(), self.storage.clone(), preparation.spec.clone());
            let job = run_log_job(move || Trainer::new(source, storage, 0, spec)?.prepare_run(&model));
            preparation.job = Some(tokio::spawn(async move {
                let (result, cpu_time) = job.await;
                (result, compute_next_import_time(cpu_time))
            }));
        }
        Ok(())
    }

    /// Returns the prepared trainer if it is valid for the log as it is now and for `spec`.
    pub(super) async fn take_prepared_trainer(&mut self, spec: &RunSpec) -> anyhow::Result<Option<Trainer>> {
        let fingerprint = self.compute_fingerprint().await?;
        let previous = self.preparation.replace(Preparation {
            spec: spec.clone(),
            imported_fingerprint: fingerprint,
            checked_fingerprint: fingerprint,
            job: None,
            trainer: None,
            due_at: Instant::now(),
        });
        let is_valid = |previous: &Preparation| {
            (previous.imported_fingerprint, &previous.spec.task_text, &previous.spec.learner_settings)
                == (fingerprint, &spec.task_text, &spec.learner_settings)
        };
        let Some(mut previous) = previous.filter(is_valid) else { return Ok(None) };
        previous.finish_job().await?;
        Ok(previous.trainer)
    }
}
