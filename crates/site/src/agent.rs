//! The main loop, which carries out the steps that [`AgentState`] decides.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use pessimist_learn::GlobalModel;
use pessimist_ledger::{Hash, Release, Round, SiteId, UploadStatus, Version, is_stale};
use pessimist_protocol::pki::{Credentials, Role};
use pessimist_protocol::wire::{ErrorCode, PageQuery, RunDescription, SiteHealth, SiteView};
use pessimist_protocol::{Client, ClientError, ClientOptions};
use tokio::sync::watch;

use crate::SiteConfig;
use crate::heartbeat::{RETRY_DELAY, Report, WarningLimiter, run_heartbeat, run_renewal};
use crate::history::{HistoryWriter, read_history};
use crate::state::{AgentState, Record, Step};
use crate::storage::{Slot, Storage};
use crate::trainer::{BusyTrainer, Problem, Trainer, run_in_background};

/// After this long a failing call returns to the main loop, which logs the cause and decides again.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const HAND_BACK_BATCH_SIZE: usize = 200;

/// Runs until the process is killed or the cluster refuses the site. It needs only a single-threaded runtime.
pub async fn run_agent(config: SiteConfig) -> anyhow::Result<()> {
    let client = create_client(&config)?;
    let credentials = client.get_credentials();
    let storage = Storage::open(&config.data_directory)?;
    let mut state = AgentState::default();
    let history = HistoryWriter::open(&config.data_directory, credentials, |record| Ok(state.apply_record(&record)?))?;
    if let Some((round, _)) = storage.read_slot(Slot::Outbox)? {
        state.fill_outbox(round);
    }
    if !storage.has_policy() {
        state.forget_release();
    }
    let report = RefCell::new(Report {
        highest_seen: state.get_highest_seen(),
        progress: Default::default(),
        health: SiteHealth { agent_version: env!("CARGO_PKG_VERSION").into(), ..SiteHealth::default() },
        timing: Default::default(),
    });
    let (view_sender, views) = watch::channel(None);
    let follows_addresses = config.replica_addresses.is_none();
    let agent = Agent {
        site: credentials.get_identity().name.parse()?,
        config: Arc::new(config),
        client: &client,
        report: &report,
        views,
        storage,
        history,
        state,
        trainer: None,
        latest_model: None,
        training_problem: None,
        has_gone_stale: false,
    };
    tracing::info!(site = %agent.site, replicas = ?credentials.get_replica_addresses(), "starting");
    tokio::select! {
        biased;
        result = run_heartbeat(&client, &report, view_sender, follows_addresses) => result,
        result = agent.run_steps() => result,
        result = run_renewal(&client) => result,
    }
}

/// Returns a client with the site's credentials, proxy and addresses.
pub fn create_client(config: &SiteConfig) -> anyhow::Result<Client> {
    let credentials = Credentials::load(&config.credentials_directory)
        .context("the site has no usable credentials; run `pessimist enrol` with a token from the operator")?;
    let identity = credentials.get_identity();
    ensure!(identity.role == Role::Site, "credentials_directory holds the certificate of {identity}, not of a site");
    if let Some(addresses) = &config.replica_addresses {
        credentials.set_replica_addresses(addresses)?;
    }
    Ok(Client::new(credentials, ClientOptions { proxy: config.proxy.clone(), retry_timeout: RETRY_TIMEOUT })?)
}

struct Agent<'a> {
    site: SiteId,
    config: Arc<SiteConfig>,
    client: &'a Client,
    report: &'a RefCell<Report>,
    views: watch::Receiver<Option<SiteView>>,
    storage: Storage,
    history: HistoryWriter,
    state: AgentState,
    trainer: Option<BusyTrainer>,
    /// With the hash of its manifest.
    latest_model: Option<(Hash, Bytes)>,
    training_problem: Option<String>,
    /// The last round's work went stale before it was finished.
    has_gone_stale: bool,
}

impl Agent<'_> {
    async fn run_steps(mut self) -> anyhow::Result<()> {
        let mut warnings = WarningLimiter::default();
        self.views.changed().await?;
        loop {
            let view = self.views.borrow_and_update().clone().expect("the heartbeat sends only views");
            let result = self.run_step(&view).await;
            {
                let mut report = self.report.borrow_mut();
                report.highest_seen = self.state.get_highest_seen();
                report.health.release = self.state.get_release().map(|release| release.release);
                // Only import and training touch the log, and they report through `training_problem`.
                let error = result.as_ref().err().filter(|error| !error.is::<ClientError>());
                report.health.problem = error.map(|error| format!("{error:#}")).or(self.training_problem.clone());
            }
            match result {
                Ok(Step::Wait) => self.views.changed().await?,
                Ok(_) => {}
                Err(error) => {
                    warnings.log_warning(error);
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    async fn run_step(&mut self, view: &SiteView) -> anyhow::Result<Step> {
        if let Some(record) = self.state.observe_view(view).map_err(anyhow::Error::msg)? {
            self.append_records(&[record]).await?;
        }
        let first_round = view.round.as_ref().map(get_first_round);
        self.trainer.take_if(|trainer| {
            view.active_run.is_none() || first_round.is_some_and(|first_round| first_round != trainer.first_round)
        });
        let step = self.state.decide_step(view);
        match self.state.find_round_to_train(view) {
            Some(round) => self.report.borrow_mut().progress.start_cycle(round, Instant::now()),
            None if step == Step::Wait => self.report.borrow_mut().progress.abandon_cycle(),
            None => {}
        }
        match &step {
            Step::HandBack => self.hand_back_history(view).await?,
            Step::SendOutbox { round } => match self.storage.read_slot(Slot::Outbox)? {
                Some((_, upload)) => self.send_upload(*round, upload, true).await?,
                None => self.state.discard_outbox(),
            },
            Step::FetchManifests { from } => {
                let manifests = self.client.list_manifests(PageQuery { from: Some(*from), limit: None }).await?;
                let records = self.state.verify_manifests(manifests, view).map_err(anyhow::Error::msg)?;
                self.append_records(&records).await?;
            }
            Step::FollowUpload { round } => self.follow_upload(*round).await?,
            Step::InstallRelease(release) => {
                let result = self.install_release(*release, view.epoch).await;
                // A release that cannot be installed must not keep the site out of the current run.
                if result.is_err() && view.active_run.is_some() {
                    self.state.postpone_release();
                }
                result.with_context(|| format!("cannot install release {}", release.release))?;
            }
            Step::Train(round) => {
                if let Err(problem) = self.train_round(round).await? {
                    tracing::error!(round = round.round, "{}: {:#}", problem.summary, problem.cause);
                    self.training_problem = Some(problem.summary);
                    self.state.skip_round(round.round);
                }
            }
            // Nobody trains on a run's last version, but a restore needs its model from somewhere.
            Step::Wait if view.active_run.is_none() && !view.is_restoring => {
                if let Some(head) = self.state.get_head().filter(|head| Some(head.hash) == view.latest_hash).cloned() {
                    match self.fetch_latest_model(&head).await {
                        Err(error) if error.downcast_ref().and_then(ClientError::get_code).is_some() => {}
                        result => _ = result?,
                    }
                }
            }
            Step::Wait => {}
        }
        Ok(step)
    }

    async fn append_records(&mut self, records: &[Record]) -> anyhow::Result<()> {
        self.history.append_records(records).await?;
        for record in records {
            self.state.apply_record(record)?;
            if let Record::Upload(upload) = record {
                let round = upload.receipt.round;
                match upload.status {
                    UploadStatus::Pending => tracing::info!(round, "upload acknowledged"),
                    UploadStatus::Merged => tracing::info!(round, version = upload.version, "upload merged"),
                    UploadStatus::Rejected => {
                        let reason = upload.reason.map(tracing::field::debug);
                        tracing::warn!(round, reason, detail = upload.detail, "upload rejected");
                    }
                }
            }
        }
        Ok(())
    }

    async fn fetch_latest_model(&mut self, version: &Version) -> anyhow::Result<Bytes> {
        if let Some((_, model)) = self.latest_model.as_ref().filter(|(hash, _)| *hash == version.hash) {
            return Ok(model.clone());
        }
        let model = Bytes::from(self.client.download_model(&version.manifest).await?);
        self.storage.write_slot(Slot::LatestModel, version.manifest.version, &model)?;
        self.latest_model = Some((version.hash, model.clone()));
        Ok(model)
    }

    /// The outer error is worth a retry in the same round. A `Problem` is not.
    async fn train_round(&mut self, round: &Round) -> anyhow::Result<Result<(), Problem>> {
        let head = self.state.get_head().expect("training needs a head").clone();
        let model = self.fetch_latest_model(&head).await?;
        let trainer = match self.trainer.take() {
            Some(trainer) => trainer.wait_until_idle().await,
            None => self.create_trainer(round).await?,
        };
        let mut trainer = match trainer {
            Ok(trainer) => trainer,
            Err(problem) => return Ok(Err(problem)),
        };
        self.report.borrow_mut().progress.finish_phase(Instant::now());

        let (views, storage, job_round) = (self.views.clone(), self.storage.clone(), round.clone());
        // A site that was too slow last time stops in the last round that can still merge its work.
        let version_margin = u64::from(self.has_gone_stale);
        let result = run_in_background(move || {
            let upload =
                trainer.train_round(&job_round, &model, || is_work_obsolete(&views, &job_round, version_margin))?;
            if is_work_obsolete(&views, &job_round, 0) {
                return Ok((trainer, None));
            }
            storage
                .write_slot(Slot::Outbox, job_round.round, &upload)
                .map_err(|error| Problem::new(format!("{error:#}"), error))?;
            Ok((trainer, Some(upload)))
        });
        let (trainer, upload) = match result.await {
            Ok(output) => output,
            Err(problem) => return Ok(Err(problem)),
        };
        let (views, job_round) = (self.views.clone(), round.clone());
        self.trainer = Some(trainer.finish_round(move || is_work_obsolete(&views, &job_round, version_margin)));
        self.training_problem = None;
        self.has_gone_stale = is_work_obsolete(&self.views, round, version_margin);
        self.report.borrow_mut().progress.finish_phase(Instant::now());
        let Some(upload) = upload else {
            tracing::info!(
                round = round.round,
                "abandoned the round, since its run ended or its base version is stale"
            );
            self.state.skip_round(round.round);
            return Ok(Ok(()));
        };
        self.state.fill_outbox(round.round);
        self.send_upload(round.round, upload, false).await.map(Ok)
    }

    async fn create_trainer(&mut self, round: &Round) -> anyhow::Result<Result<Trainer, Problem>> {
        let (run, first_round) = (round.run, get_first_round(round));
        let spec = self.client.get_run_description(run).await?.spec;
        self.storage.write_task(&spec.task_text)?;
        self.report.borrow_mut().timing = spec.timing;
        let (config, site, storage) = (self.config.clone(), self.site.clone(), self.storage.clone());
        let result = run_in_background(move || Trainer::create(&config, site, storage, first_round, spec)).await;
        let transition_count = result.as_ref().ok().map(|trainer| trainer.transition_count);
        self.report.borrow_mut().health.transition_count = transition_count;
        Ok(result.inspect(|_| tracing::info!(run, transition_count, "imported the log")))
    }

    async fn send_upload(&mut self, round: u64, contents: Bytes, is_retry: bool) -> anyhow::Result<()> {
        match self.client.send_upload(&self.site, round, contents, is_retry).await {
            Ok(upload) => self.append_records(&[Record::Upload(upload)]).await?,
            Err(ClientError::Refused(error)) => {
                tracing::warn!(round, %error, "the cluster refused the upload");
                self.state.discard_outbox();
            }
            Err(error) => return Err(error.into()),
        }
        self.report.borrow_mut().progress.finish_phase(Instant::now());
        Ok(())
    }

    async fn follow_upload(&mut self, round: u64) -> anyhow::Result<()> {
        match self.client.get_upload(&self.site, round).await {
            Ok(upload) if self.state.is_upload_new(&upload) => self.append_records(&[Record::Upload(upload)]).await?,
            Ok(_) => {}
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {
                tracing::warn!(round, "the cluster no longer has this acknowledged upload");
                self.append_records(&[Record::UploadLost { round }]).await?;
            }
            Err(error) => return Err(error.into()),
        }
        self.state.finish_following(round);
        Ok(())
    }

    async fn install_release(&mut self, release: Release, epoch: u64) -> anyhow::Result<()> {
        let manifests = self.client.list_manifests(PageQuery { from: Some(release.version), limit: Some(1) }).await?;
        let version = Version::parse(manifests.first().context("the cluster returned no manifest")?.as_bytes())?;
        ensure!(version.hash == release.hash, "the manifest of version {} has another hash", release.version);
        let model = self.client.download_model(&version.manifest).await?;
        let onnx = GlobalModel::from_bytes(&model)?.get_policy().to_onnx();
        let task_text = self.fetch_task_text(&version).await?;
        let storage = self.storage.clone();
        tokio::task::spawn_blocking(move || {
            storage.write_slot(Slot::ReleasedModel, release.version, &model)?;
            anyhow::Ok(storage.install_policy(&release, task_text.as_deref(), &onnx)?)
        })
        .await??;
        tracing::info!(release = release.release, version = release.version, "installed the released policy");
        self.append_records(&[Record::Release { release, epoch }]).await
    }

    /// Returns `None` for a version whose run was lost in a restore.
    async fn fetch_task_text(&self, version: &Version) -> anyhow::Result<Option<String>> {
        match self.client.get_run_description(version.manifest.run).await {
            Ok(RunDescription { spec, .. }) => {
                Ok((spec.task_hash == version.manifest.task_hash).then_some(spec.task_text))
            }
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Reports last, so that a cluster which has heard from every site also has everything that they hold.
    async fn hand_back_history(&mut self, view: &SiteView) -> anyhow::Result<()> {
        let mut manifests = Vec::new();
        read_history(&self.config.data_directory, self.client.get_credentials(), |record| {
            if let Record::Manifest(text) = record
                && Some(Version::parse(text.as_bytes())?.manifest.version) > view.latest_version
            {
                manifests.push(text);
            }
            Ok(())
        })?;
        let mut results = Vec::new();
        for batch in manifests.chunks(HAND_BACK_BATCH_SIZE) {
            results.push(self.client.restore_manifests(batch.to_vec()).await);
        }
        for slot in [Slot::ReleasedModel, Slot::LatestModel] {
            if let Some((version, model)) = self.storage.read_slot(slot)? {
                results.push(self.client.restore_model(version, model).await);
            }
        }
        let mut is_complete = true;
        for error in results.into_iter().filter_map(Result::err) {
            if error.get_code().is_none() {
                return Err(anyhow!(error));
            }
            tracing::warn!(%error, "the restored cluster refused part of this site's history");
            is_complete = false;
        }
        self.client.report_history(&self.state.get_history()).await?;
        tracing::info!(manifest_count = manifests.len(), "handed the history back to the restored cluster");
        self.state.finish_hand_back(view.epoch, is_complete);
        Ok(())
    }
}

fn get_first_round(round: &Round) -> u64 {
    round.round.saturating_sub(round.index_in_run.into())
}

/// True if the run of `round` has ended, or if its base version is stale after `version_margin` more publications.
fn is_work_obsolete(views: &watch::Receiver<Option<SiteView>>, round: &Round, version_margin: u64) -> bool {
    views.borrow().as_ref().is_some_and(|view| {
        view.active_run != Some(round.run)
            || is_stale(round.base_version, view.latest_version.unwrap_or(0) + version_margin)
    })
}
