//! The main loop, which carries out the steps that [`AgentState`] decides.

mod fetch;
mod log_check;
mod model_download;
mod policy_updates;
mod preparation;
mod probe;
mod release;
mod restart;
mod savings;
mod training;
mod upload;

use std::cell::RefCell;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::FutureExt;
use pessimist_learn::LEARNER_VERSION;
use pessimist_ledger::Round;
use pessimist_protocol::pki::{Credentials, Role};
use pessimist_protocol::probe::ProbeListener;
use pessimist_protocol::wire::{PageQuery, SiteView};
use pessimist_protocol::{Client, ClientError, ClientOptions};
use pessimist_site_store::{
    HistoryHeader, HistoryWriter, PolicyStore, Record, SiteConfig, Slot, Storage, WarningLimiter, is_consent_narrowed,
    record_task, upgrade_shared_columns,
};
use pessimist_types::{Hash, RejectionReason, UploadStatus};
use tokio::sync::watch;

use self::fetch::Fetcher;
use self::log_check::run_log_checks;
use self::model_download::Prefetch;
use self::policy_updates::PolicyUpdater;
use self::preparation::Preparation;
use self::restart::OpenHistory;
pub use self::restart::{RestartRequired, lock_credentials};
use crate::SiteRevoked;
use crate::decisions::DecisionStore;
use crate::heartbeat::{compute_retry_delay, run_heartbeat, run_renewal, watch_health};
use crate::log_source::LogSource;
use crate::report::Report;
use crate::site_policy::ReleaseContents;
use crate::state::{AgentState, Step};
use crate::trainer::BusyTrainer;

/// After this long a failing call returns to the main loop, which logs the cause and decides again.
const RETRY_TIMEOUT: Duration = Duration::from_secs(5);

/// Runs until the process is killed, or returns [`SiteRevoked`] or [`RestartRequired`]. It needs only a single-threaded
/// runtime.
pub async fn run_agent_from_file(config_path: &Path) -> anyhow::Result<()> {
    crate::allocator::retain_freed_memory();
    let mut config = SiteConfig::load_file(config_path)?;
    // A full disk must not keep the agent from applying a withdrawal.
    upgrade_shared_columns(config_path, &mut config).unwrap_or_else(|error| tracing::warn!("{error:#}"));
    let store = open_policy_store(&config);
    let result = run_agent(config).await;
    // No agent can start on this disk, so no withdrawal would end the lease.
    if result.as_ref().is_err_and(|error| error.chain().any(|cause| cause.is::<std::io::Error>())) {
        store.end_lease();
    }
    result
}

async fn run_agent(config: SiteConfig) -> anyhow::Result<()> {
    let client = create_client(&config)?;
    let credentials = client.get_credentials();
    let storage = Storage::open_directory(&config.data_directory)?;
    let mut state = AgentState::default();
    let history = HistoryWriter::open_file(&config.data_directory, &create_history_header(credentials), |record| {
        Ok(state.apply_record(&record)?)
    })?;
    // Without consent the file still stays, because the cluster may already have this upload.
    if let Some((round, _)) = storage.read_slot(Slot::Outbox)?.filter(|_| !is_consent_narrowed(&config)) {
        state.fill_outbox(round);
    }
    let probe_listener = ProbeListener::bind_address(config.probe_listen_address)?;
    let decisions = DecisionStore::open_directory(&config.data_directory, state.get_history())?;
    let store = PolicyStore::with_identity(&config, Some(create_history_header(credentials)));
    store.states.end_other_leases();
    // An earlier release's files count as a lost state once the first poll has stored a decision.
    store.enforce_state(true).unwrap_or_else(|error| tracing::warn!("{error:#}"));
    let open_history = OpenHistory::new(&config.data_directory, history.share_length())?;
    // A directory of release 0.2.0 has only these copies.
    storage.list_task_texts()?.iter().for_each(|text| record_task(&config.data_directory, text, None));
    let policy = store.read_status().ok();
    // A power loss can drop the history's record of a withdrawal or rollback, whose predecessor must not return.
    let latest_release = policy.as_ref().and_then(|policy| policy.latest.as_ref()).map(|record| record.release.release);
    let release = state.get_release().filter(|release| Some(release.release) >= latest_release);
    let release = release.map(|release| ReleaseContents::read_stored(&storage, release)).transpose()?.flatten();
    if release.is_none() {
        state.forget_release();
    }
    let report = RefCell::new(Report {
        // Assumed until the first view.
        is_run_active: true,
        share_costs: config.share_costs,
        highest_seen: state.get_highest_seen(),
        policy,
        ..Report::default()
    });
    let (view_sender, views) = watch::channel(None);
    let (release_sender, releases) = watch::channel(release);
    let source = Arc::new(LogSource::new(credentials.get_identity().name.parse()?, config));
    let fetcher = Fetcher::new(source.clone(), &report);
    let updater = PolicyUpdater { source: source.clone(), store: store.clone(), report: &report, fetcher: &fetcher };
    let agent = Agent {
        fetcher: &fetcher,
        source: source.clone(),
        client: &client,
        report: &report,
        views: views.clone(),
        releases: release_sender.clone(),
        storage: storage.clone(),
        store: store.clone(),
        open_history: &open_history,
        history,
        state,
        trainer: None,
        preparation: None,
        is_slow: false,
        latest_model: None,
        prefetch: None,
        trained_round: None,
        returned_epoch: 0,
        round_retry: None,
        round_retry_delay: Duration::ZERO,
    };
    tracing::info!(site = %source.site, replicas = ?credentials.get_replica_addresses(), "starting");
    let result = tokio::select! {
        biased;
        cause = open_history.wait_for_replacement(credentials) => Err(cause.into()),
        cause = restart::watch_credentials(credentials) => Err(cause.into()),
        result = run_heartbeat(&client, &report, &source.config.data_directory, &storage, &store, decisions, view_sender) => result,
        result = release::enforce_site_state(views.clone(), release_sender, store.clone()) => result,
        result = probe::serve_probes(probe_listener, views.clone()) => result,
        result = agent.run_steps() => result,
        result = updater.run_updates(views.clone(), releases) => result,
        result = updater.report_status() => result,
        result = updater.report_live_problem() => result,
        result = savings::share_savings(&client, &source.site, &report, views.clone()) => result,
        result = fetcher.run_fetches() => result,
        result = fetcher.wait_for_first_rows().then(|()| run_log_checks(&client, &source, &report, views)) => result,
        result = run_renewal(&client, &report) => result,
        // It must stay the last.
        result = watch_health(&report) => result,
    };
    match result {
        Err(error) if error.is::<SiteRevoked>() => {
            ensure!(!restart::is_key_replaced(credentials).await, RestartRequired::KeyReplaced);
            // No later withdrawal could reach this site.
            let results = [store.states.record_revocation(), store.enforce_state(false)];
            results.into_iter().filter_map(Result::err).for_each(|error| tracing::warn!("{error:#}"));
            Err(error)
        }
        result => result,
    }
}

pub(crate) fn create_history_header(credentials: &Credentials) -> HistoryHeader {
    HistoryHeader::new(credentials.compute_cluster_id(), credentials.get_identity().name)
}

/// Returns a store that finds the site's lease and hold even while `data_directory` is unmounted.
pub fn open_policy_store(config: &SiteConfig) -> PolicyStore {
    let credentials = Credentials::load_directory(&config.credentials_directory).ok();
    PolicyStore::with_identity(config, credentials.as_ref().map(create_history_header))
}

/// Returns a client with the site's credentials, proxy and addresses.
pub fn create_client(config: &SiteConfig) -> anyhow::Result<Client> {
    let credentials = Credentials::load_with_overlay(&config.credentials_directory, &config.data_directory)
        .context("the site has no usable credentials; run `pessimist enrol` with a token from the operator")?;
    let identity = credentials.get_identity();
    ensure!(identity.role == Role::Site, "credentials_directory holds the certificate of {identity}, not of a site");
    if let Some(addresses) = &config.replica_addresses {
        credentials.override_replica_addresses(addresses);
    }
    Ok(Client::new(credentials, ClientOptions { proxy: config.proxy.clone(), retry_timeout: RETRY_TIMEOUT })?
        .with_shared_link())
}

struct Agent<'a> {
    fetcher: &'a Fetcher<'a>,
    source: Arc<LogSource>,
    client: &'a Client,
    report: &'a RefCell<Report>,
    views: watch::Receiver<Option<SiteView>>,
    releases: watch::Sender<Option<ReleaseContents>>,
    storage: Storage,
    store: PolicyStore,
    open_history: &'a OpenHistory,
    history: HistoryWriter,
    state: AgentState,
    trainer: Option<BusyTrainer>,
    preparation: Option<Preparation>,
    /// The first cycle of some run took far longer than the fleet's.
    is_slow: bool,
    /// The latest downloaded model, with the hash of its manifest.
    latest_model: Option<(Hash, Bytes)>,
    prefetch: Option<Prefetch>,
    /// The round of the last upload that this process trained.
    trained_round: Option<Round>,
    /// The last epoch to which this process has returned the records of its uploads.
    returned_epoch: u64,
    /// The round that was skipped after a storage error, and when to try it again.
    round_retry: Option<(u64, Instant)>,
    round_retry_delay: Duration,
}

impl Agent<'_> {
    async fn run_steps(mut self) -> anyhow::Result<()> {
        let mut warnings = WarningLimiter::default();
        let mut retry_delay = Duration::ZERO;
        self.views.changed().await?;
        loop {
            let view = self.views.borrow_and_update().clone().expect("the heartbeat sends only views");
            let result = self.run_step(&view).await;
            {
                let mut report = self.report.borrow_mut();
                report.is_run_active = view.active_run.is_some();
                report.highest_seen = self.state.get_highest_seen();
                // No step's error quotes the log: import and training return a `Problem` instead.
                let error = result.as_ref().err().filter(|error| !error.is::<ClientError>());
                report.step_problem = error
                    .map(|error| format!("{error:#}"))
                    .or_else(|| find_version_mismatch(&view))
                    .or_else(|| find_invalid_upload(&view));
            }
            retry_delay =
                compute_retry_delay(result.as_ref().err().and_then(|error| error.downcast_ref()), retry_delay);
            match result {
                Ok(Step::Wait) => self.views.changed().await?,
                Ok(_) => {}
                Err(error) => {
                    warnings.log_warning(error);
                    tokio::time::sleep(retry_delay).await;
                }
            }
        }
    }

    async fn run_step(&mut self, view: &SiteView) -> anyhow::Result<Step> {
        self.open_history.ensure_current()?;
        if let Some(upload) = view.last_upload.as_ref().filter(|upload| self.state.is_receipt_new(&upload.receipt)) {
            self.warn_of_foreign_upload(&upload.receipt);
        }
        if let Some(record) = self.state.observe_view(view).map_err(anyhow::Error::msg)? {
            self.append_records(&[record]).await?;
        }
        if view.epoch > self.returned_epoch && !view.is_restoring {
            self.return_lost_uploads(view).await?;
        }
        let first_round = view.round.as_ref().map(get_first_round);
        self.trainer.take_if(|trainer| {
            view.active_run.is_none() || first_round.is_some_and(|first_round| first_round != trainer.first_round)
        });
        if let Some((round, _)) = self.round_retry.take_if(|(_, time)| *time <= Instant::now()) {
            self.state.retry_round(round);
        }
        let step = self.state.decide_step(view);
        match self.state.find_round_to_train(view) {
            Some(round) => self.report.borrow_mut().progress.start_cycle(round, Instant::now()),
            None if step == Step::Wait => self.report.borrow_mut().progress.abandon_cycle(),
            None => {}
        }
        tokio::select! {
            biased;
            error = self.forward_rollbacks(), if matches!(step, Step::Train(_)) => Err(error),
            result = self.execute_step(&step, view) => result.map(|()| step),
        }
    }

    async fn execute_step(&mut self, step: &Step, view: &SiteView) -> anyhow::Result<()> {
        match step {
            Step::SendOutbox { round } => match self.storage.read_slot(Slot::Outbox)? {
                Some((_, upload)) => self.send_upload(*round, upload, true).await?,
                None => self.state.discard_outbox(),
            },
            Step::FetchManifests { from } => {
                let manifests = match view.latest_manifest.clone().filter(|_| view.latest_version == Some(*from)) {
                    Some(manifest) => vec![manifest],
                    None => self.client.list_manifests(PageQuery { from: Some(*from), limit: None }).await?,
                };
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
                if let Some(problem) = find_version_mismatch(view) {
                    tracing::error!(round = round.round, "{problem}");
                    self.state.skip_round(round.round);
                } else if let Err(problem) = self.train_round(round).await? {
                    tracing::error!(round = round.round, "{}: {:#}", problem.summary, problem.cause);
                    self.state.skip_round(round.round);
                    if problem.is_storage_error {
                        self.schedule_round_retry(round.round);
                    }
                    if self.report.borrow().log_problem.is_none() {
                        self.report.borrow_mut().training_problem = Some(problem.summary);
                        // The saved state may be what diverged or panicked, so the next round starts from the log.
                        self.storage.remove_slot(Slot::Learner)?;
                    }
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
                if self.is_slow {
                    self.prepare_next_run().await?;
                }
            }
            Step::Wait => self.prefetch_next_model(view),
        }
        Ok(())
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
}

fn find_version_mismatch(view: &SiteView) -> Option<String> {
    let expected = view.learner_version.filter(|version| *version != LEARNER_VERSION)?;
    let remedy = if expected > LEARNER_VERSION { "must upgrade" } else { "waits for the cluster's upgrade" };
    Some(format!("{remedy}: the agent has learner version {LEARNER_VERSION}, the cluster {expected}"))
}

/// A site whose upload for the current round was invalid cannot count toward that round's quorum.
fn find_invalid_upload(view: &SiteView) -> Option<String> {
    let (upload, round) = (view.last_upload.as_ref()?, view.round.as_ref()?.round);
    let is_invalid = matches!(upload.reason, Some(RejectionReason::Malformed | RejectionReason::NonFinite));
    let detail = upload.detail.as_deref().unwrap_or_default();
    (is_invalid && upload.receipt.round == round).then(|| format!("its upload of round {round} was rejected: {detail}"))
}

fn get_first_round(round: &Round) -> u64 {
    round.round.saturating_sub(round.index_in_run.into())
}
