//! One round's training, from the base version to the outbox.

use std::time::{Duration, Instant};

use pessimist_ledger::Round;
use pessimist_protocol::wire::ErrorCode;
use pessimist_site_store::{
    Slot, read_cost_columns, record_cost_columns, record_outbox_consent, record_sent_upload, record_task,
};
use pessimist_task::Task;

use super::release::fetch_task_text;
use super::{Agent, get_first_round};
use crate::background::{Problem, run_cpu_job};
use crate::progress::{TrainingTimer, compute_training_budget};
use crate::state::is_work_obsolete;
use crate::trainer::Trainer;

/// The bounds of the exponential backoff before a failed round is tried again.
const MIN_ROUND_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_ROUND_RETRY_DELAY: Duration = Duration::from_secs(60);

impl Agent<'_> {
    /// A round that needs this site for its quorum would otherwise wait until its timeout. The delay doubles, since each
    /// attempt trains again and the other sites may wait for it.
    pub(super) fn schedule_round_retry(&mut self, round: u64) {
        self.round_retry_delay = (2 * self.round_retry_delay).clamp(MIN_ROUND_RETRY_DELAY, MAX_ROUND_RETRY_DELAY);
        self.round_retry = Some((round, Instant::now() + self.round_retry_delay));
    }

    /// The outer error is worth a retry in the same round. A `Problem` skips the round.
    pub(super) async fn train_round(&mut self, round: &Round) -> anyhow::Result<Result<(), Problem>> {
        let head = self.state.get_head().expect("training needs a head").clone();
        let model = self.fetch_latest_model(&head).await?;
        self.report.borrow_mut().progress.start_local_work(Instant::now());
        let first_cycle_start = self.trainer.is_none().then(Instant::now);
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
        let is_obsolete = move || is_work_obsolete(views.borrow().as_ref(), &checked_round);
        let (source, storage, job_round) = (self.source.clone(), self.storage.clone(), round.clone());
        let (views, timing) = (self.views.clone(), self.report.borrow().timing);
        let result = run_cpu_job(move || {
            let timer = TrainingTimer::new(job_round.clone(), timing, first_cycle_start.is_some());
            let should_stop = || timer.should_stop(views.borrow().as_ref(), Instant::now());
            let upload = trainer.train_round(&job_round, &model, should_stop)?;
            if timer.should_discard(views.borrow().as_ref()) {
                return Ok((trainer, None));
            }
            record_sent_upload(&source.config, job_round.round, &upload).map_err(Problem::from_storage_error)?;
            storage.write_slot(Slot::Outbox, job_round.round, &upload).map_err(Problem::from_storage_error)?;
            record_outbox_consent(&source.config).map_err(Problem::from_storage_error)?;
            Ok((trainer, Some(upload)))
        });
        let (trainer, upload) = match result.await {
            Ok(output) => output,
            Err(problem) => return Ok(Err(problem)),
        };
        let budget = compute_training_budget(self.views.borrow().as_ref(), round, &timing);
        self.is_slow |= first_cycle_start.zip(budget).is_some_and(|(start, budget)| start.elapsed() > budget);
        self.trainer = Some(trainer.finish_round(is_obsolete));
        self.report.borrow_mut().training_problem = None;
        self.round_retry_delay = Duration::ZERO;
        self.report.borrow_mut().progress.finish_phase(Instant::now());
        let Some(upload) = upload else {
            tracing::info!(
                round = round.round,
                "abandoned the round, since its run ended or a later round has replaced it"
            );
            self.state.skip_round(round.round);
            return Ok(Ok(()));
        };
        self.trained_round = Some(round.clone());
        self.state.fill_outbox(round.round);
        self.send_upload(round.round, upload, false).await.map(Ok)
    }

    /// After a loss of `data_directory`, takes the cost columns from the task of the site's last upload.
    async fn recover_cost_columns(&self) -> anyhow::Result<()> {
        let base_version =
            self.views.borrow().as_ref().and_then(|view| Some(view.last_upload.as_ref()?.receipt.base_version));
        let may_be_lost = read_cost_columns(&self.source.config)?.is_none_or(|record| record.is_provisional);
        let Some(base_version) = base_version.filter(|_| may_be_lost) else { return Ok(()) };
        let version = match self.client.get_version(base_version).await {
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => return Ok(()),
            result => result?,
        };
        let Some(text) = fetch_task_text(self.client, &self.storage, &version).await? else { return Ok(()) };
        record_cost_columns(&self.source.config, &Task::parse_toml(&text)?)
    }

    async fn create_trainer(&mut self, round: &Round) -> anyhow::Result<Result<Trainer, Problem>> {
        let (run, first_round) = (round.run, get_first_round(round));
        let spec = self.client.get_run_description(run).await?.spec;
        self.recover_cost_columns().await?;
        self.storage.write_task(&spec.task_text)?;
        record_task(&self.source.config.data_directory, &spec.task_text, Some(round.base_version));
        self.report.borrow_mut().timing = spec.timing;
        self.fetcher.fetch_before_run(run).await;
        let (source, storage) = (self.source.clone(), self.storage.clone());
        let result = match self.take_prepared_trainer(&spec).await? {
            Some(trainer) => {
                tracing::info!("using the models that were fitted before the run");
                Ok(trainer.assign_run(first_round, spec))
            }
            None => run_cpu_job(move || Trainer::new(source, storage, first_round, spec)).await,
        };
        let transition_count = result.as_ref().map(|trainer| trainer.analysis.transition_count);
        self.report.borrow_mut().record_import(transition_count, self.source.compute_age_days());
        if let Ok(transition_count) = transition_count {
            tracing::info!(run, transition_count, "imported the log");
        }
        Ok(result)
    }
}
