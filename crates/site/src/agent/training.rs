//! One round's training, from the base version to the outbox.

use std::time::Instant;

use pessimist_ledger::Round;

use super::{Agent, get_first_round};
use crate::background::{Problem, run_in_background};
use crate::state::is_work_obsolete;
use crate::storage::Slot;
use crate::trainer::Trainer;

impl Agent<'_> {
    /// The outer error is worth a retry in the same round. A `Problem` is not.
    pub(super) async fn train_round(&mut self, round: &Round) -> anyhow::Result<Result<(), Problem>> {
        let head = self.state.get_head().expect("training needs a head").clone();
        let model = self.fetch_latest_model(&head).await?;
        // A first cycle also prepares the run, so it says nothing about the later ones.
        let is_first_cycle = self.trainer.is_none();
        let trainer = match self.trainer.take() {
            Some(trainer) => trainer.wait_until_idle().await,
            None => self.create_trainer(round).await?,
        };
        let mut trainer = match trainer {
            Ok(trainer) => trainer,
            Err(problem) => return Ok(Err(problem)),
        };
        self.report.borrow_mut().progress.finish_phase(Instant::now());

        let (views, checked_round) = (self.views.clone(), round.clone());
        let is_obsolete = move |margin| is_work_obsolete(views.borrow().as_ref(), &checked_round, margin);
        let (storage, job_round, is_job_obsolete) = (self.storage.clone(), round.clone(), is_obsolete.clone());
        // A site that was too slow last time stops in the last round that can still merge its work.
        let version_margin = u64::from(self.has_gone_stale);
        let result = run_in_background(move || {
            let upload = trainer.train_round(&job_round, &model, || is_job_obsolete(version_margin))?;
            if is_job_obsolete(0) {
                return Ok((trainer, None));
            }
            storage.write_slot(Slot::Outbox, job_round.round, &upload).map_err(Problem::from_storage_error)?;
            Ok((trainer, Some(upload)))
        });
        let (trainer, upload) = match result.await {
            Ok(output) => output,
            Err(problem) => return Ok(Err(problem)),
        };
        let is_job_obsolete = is_obsolete.clone();
        self.trainer = Some(trainer.finish_round(move || is_job_obsolete(version_margin)));
        self.report.borrow_mut().training_problem = None;
        self.has_gone_stale = !is_first_cycle && is_obsolete(version_margin);
        self.report.borrow_mut().progress.finish_phase(Instant::now());
        let Some(upload) = upload else {
            tracing::info!(
                round = round.round,
                "abandoned the round, since its run ended or its base version is stale"
            );
            self.state.skip_round(round.round);
            return Ok(Ok(()));
        };
        self.trained_round = Some(round.clone());
        self.state.fill_outbox(round.round);
        self.send_upload(round.round, upload, false).await.map(Ok)
    }

    async fn create_trainer(&mut self, round: &Round) -> anyhow::Result<Result<Trainer, Problem>> {
        let (run, first_round) = (round.run, get_first_round(round));
        let spec = self.client.get_run_description(run).await?.spec;
        self.storage.write_task(&spec.task_text)?;
        self.report.borrow_mut().timing = spec.timing;
        let (source, storage) = (self.source.clone(), self.storage.clone());
        let result = run_in_background(move || Trainer::new(source, storage, first_round, spec)).await;
        let transition_count = result.as_ref().map(|trainer| trainer.analysis.transition_count);
        self.report.borrow_mut().record_import(transition_count);
        if let Ok(transition_count) = transition_count {
            tracing::info!(run, transition_count, "imported the log");
        }
        Ok(result)
    }
}
