//! The long poll that brings the cluster's state and carries the site's heartbeat. It runs beside training.

use std::cell::RefCell;
use std::path::Path;
use std::task::Poll;
use std::time::{Duration, Instant};

use anyhow::Context;
use pessimist_files::PRIVATE_MODE;
use pessimist_protocol::runtime::{get_now_ms, run_blocking};
use pessimist_protocol::wire::{ApiError, ErrorCode, PollRequest, SiteView};
use pessimist_protocol::{Client, ClientError};
use pessimist_site_store::{
    BootTime, HealthRecord, PolicyStore, PollContext, SENT_HEALTH_FILE, Storage, WarningLimiter, write_record,
};
use pessimist_types::SiteHealth;
use tokio::sync::watch;

use crate::background::measure_background_cpu_time;
use crate::decisions::DecisionStore;
use crate::report::Report;
use crate::state::get_current_release;

/// One heartbeat reports all changes of the health within this time.
const HEALTH_CHANGE_DELAY: Duration = Duration::from_millis(100);
/// The delay after a failed poll. For a misconfigured client, it doubles up to `MAX_RETRY_DELAY`.
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The longest time between two checks of the certificate. The check is local, and also notices a rotation of the
/// authority.
const RENEWAL_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The first backoff if a renewed certificate is due for renewal again.
const MIN_RENEWAL_BACKOFF: Duration = Duration::from_secs(60);

/// The site is revoked, or was enrolled again with another key. A restart cannot help.
#[derive(Debug, thiserror::Error)]
#[error("the cluster refuses this site: {0}")]
pub struct SiteRevoked(ApiError);

/// Returns the delay before a retry. It doubles while only a person can end the failure.
pub(crate) fn compute_retry_delay(error: Option<&ClientError>, previous_delay: Duration) -> Duration {
    match error {
        Some(ClientError::Misconfigured(_)) => (2 * previous_delay).clamp(RETRY_DELAY, MAX_RETRY_DELAY),
        _ => RETRY_DELAY,
    }
}

/// Notifies [`Report::health_changes`]. The agent's futures change `report` only while their common task is polled, so
/// as the last of them it needs no timer. Ten checks a second were most of an idle site's CPU time.
pub(crate) async fn watch_health(report: &RefCell<Report>) -> anyhow::Result<()> {
    let mut last_health = None;
    let check_health = |_: &mut std::task::Context| {
        let health = Some(report.borrow().create_health());
        if health != last_health {
            report.borrow().health_changes.notify_one();
            last_health = health;
        }
        Poll::Pending
    };
    std::future::poll_fn(check_health).await
}

async fn wait_for_health_change(report: &RefCell<Report>, sent_health: &SiteHealth) {
    let changes = report.borrow().health_changes.clone();
    while report.borrow().create_health() == *sent_health {
        changes.notified().await;
        tokio::time::sleep(HEALTH_CHANGE_DELAY).await;
    }
}

fn record_lease(
    store: &PolicyStore,
    request: &PollRequest,
    requested_at: BootTime,
    view: &SiteView,
) -> anyhow::Result<()> {
    let lease = view.lease.clone().context("the cluster grants no lease, so no policy acts; upgrade the cluster")?;
    let context = PollContext {
        requested_at,
        stored_releases: &request.stored_releases,
        release: get_current_release(view),
        // Without `decisions`, the cluster has not shown that it has every withdrawal that the site knows.
        is_restricting_only: view.is_restoring || request.decisions.is_none(),
    };
    store.states.record_lease(lease, context)
}

/// Applies the cluster's withdrawals at a site that cannot report to a recovery, and so gets no ordinary reply.
async fn narrow_lease(client: &Client, store: &PolicyStore, request: PollRequest) -> anyhow::Result<()> {
    let request = PollRequest { revision: None, highest_seen: None, decisions: None, ..request };
    let requested_at = BootTime::read_now();
    match client.poll_cluster(&request).await {
        Ok(view) => record_lease(store, &request, requested_at, &view),
        Err(error) => {
            if matches!(error, ClientError::Refused(_)) {
                store.end_lease();
            }
            Err(error.into())
        }
    }
}

/// Returns only if the cluster refuses the site for good. Each new health is recorded in `data_directory`, then sent.
pub(crate) async fn run_heartbeat(
    client: &Client,
    report: &RefCell<Report>,
    data_directory: &Path,
    storage: &Storage,
    store: &PolicyStore,
    mut decisions: DecisionStore,
    views: watch::Sender<Option<SiteView>>,
) -> anyhow::Result<()> {
    let mut warnings = WarningLimiter::default();
    let mut revision = None;
    let mut retry_delay = Duration::ZERO;
    let instance_id = Some(rand::random());
    // The poll after an interrupted one neither waits nor is interrupted, so a health that keeps changing blocks no view.
    let (mut recorded_health, mut was_interrupted) = (None, false);
    let mut named_releases = Vec::new();
    loop {
        report.borrow_mut().progress.record_cpu_time(measure_background_cpu_time(), Instant::now());
        let request = {
            let (report, stored_releases) = (report.borrow(), store.list_stored_releases());
            // One prompt poll decides on a release, unless the cluster may only narrow the lease.
            let is_lease_due = stored_releases != named_releases && store.has_undecided_release(&stored_releases);
            PollRequest {
                revision: revision.take(),
                wait_ms: if was_interrupted || decisions.is_behind || is_lease_due {
                    0
                } else {
                    report.progress.compute_poll_wait_ms(&report.timing, Instant::now())
                },
                highest_seen: report.highest_seen,
                progress: report.progress.estimate_progress(Instant::now()),
                health: report.create_health(),
                instance_id,
                decisions: Some(decisions.get_cursor()),
                is_from_command: false,
                stored_releases,
                hold: store.states.select_reported_hold(),
            }
        };
        if recorded_health.replace(request.health.clone()).as_ref() != Some(&request.health) {
            let path = data_directory.join(SENT_HEALTH_FILE);
            let record = HealthRecord { recorded_at_ms: Some(get_now_ms()), health: request.health.clone() };
            let result = run_blocking(move || write_record(&path, &record, PRIVATE_MODE)).await;
            result.unwrap_or_else(|error| warnings.log_warning(error));
        }
        let requested_at = BootTime::read_now();
        let result = tokio::select! {
            biased;
            result = client.poll_cluster(&request) => result,
            () = wait_for_health_change(report, &request.health), if !std::mem::take(&mut was_interrupted) => {
                (revision, was_interrupted) = (request.revision.clone(), true);
                continue;
            }
        };
        let mut view = match result {
            Ok(view) => view,
            Err(ClientError::Refused(error)) if error.code == ErrorCode::SiteRevoked => {
                // A ledger that has lost this site's enrolment must notice that, and then refuses every call.
                match decisions.return_decisions(client, storage, request.highest_seen).await {
                    Err(cause) if matches!(cause.downcast_ref(), Some(ClientError::Unavailable(_))) => continue,
                    _ => return Err(SiteRevoked(error).into()),
                }
            }
            Err(ClientError::Refused(error)) if error.code == ErrorCode::DecisionsRequired => {
                if let Err(error) = decisions.return_decisions(client, storage, request.highest_seen).await {
                    if !error.is::<ClientError>() {
                        report.borrow_mut().lease_problem = Some("cannot report to the cluster's recovery".into());
                        narrow_lease(client, store, request).await.unwrap_or_else(|error| warnings.log_warning(error));
                    }
                    warnings.log_warning(error.context("cannot return the decisions to the cluster"));
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                continue;
            }
            Err(error) => {
                // No withdrawal can reach a site with a certificate of a replaced authority. The agent keeps polling, since
                // a node that lags, or a recovery, may yet learn the site's key.
                if error.get_code() == Some(ErrorCode::Forbidden) {
                    store.end_lease();
                }
                retry_delay = compute_retry_delay(Some(&error), retry_delay);
                warnings.log_warning(error);
                tokio::time::sleep(retry_delay).await;
                continue;
            }
        };
        retry_delay = Duration::ZERO;
        let result = record_lease(store, &request, requested_at, &view);
        named_releases.clone_from(&request.stored_releases);
        report.borrow_mut().lease_problem = result.as_ref().err().map(ToString::to_string);
        result.unwrap_or_else(|error| warnings.log_warning(error));
        if request.revision.is_none() {
            tracing::info!(status = ?view.site_status, view.latest_version, "connected to the cluster");
        }
        let credentials = client.get_credentials();
        if !view.node_addresses.is_empty() {
            credentials.set_replica_addresses(&view.node_addresses).unwrap_or_else(|error| warnings.log_warning(error));
        }
        credentials
            .add_revoked_identities(view.revoked_nodes.clone())
            .unwrap_or_else(|error| warnings.log_warning(error));
        revision = Some(view.revision.clone());
        decisions.observe_view(&view);
        let (mut update, mut restrictions) = (view.decisions.take(), view.restrictions.take());
        let is_update_required = decisions.is_update_required(update.as_ref());
        if is_update_required {
            let result = decisions.store_reply(update.take(), restrictions.take()).await;
            view.round.take_if(|_| result.is_err() || !decisions.has_current_epoch());
            result.unwrap_or_else(|error| warnings.log_warning(error));
        }
        views.send_replace(Some(view));
        // Lets the main loop start its cycle, so that the next heartbeat already reports it.
        tokio::task::yield_now().await;
        if !is_update_required {
            decisions.store_reply(update, restrictions).await.unwrap_or_else(|error| warnings.log_warning(error));
        }
    }
}

/// Runs apart from the heartbeat, which a failing renewal must not delay.
pub(crate) async fn run_renewal(client: &Client, report: &RefCell<Report>) -> anyhow::Result<()> {
    let (mut warnings, credentials) = (WarningLimiter::default(), client.get_credentials());
    let mut backoff = Duration::ZERO;
    loop {
        let result = client.renew_certificate_if_due().await;
        let certificate = credentials.get_certificate_info();
        let max_delay = certificate.get_lifetime() / 20;
        // A new certificate is due only if this clock or its signer's is wrong. The next signer may be another replica.
        backoff = match result {
            Ok(true) if certificate.is_renewal_due() => (2 * backoff).max(MIN_RENEWAL_BACKOFF).min(max_delay),
            _ => Duration::ZERO,
        };
        // Any other failure is the cluster's or the link's.
        report.borrow_mut().renewal_problem = match &result {
            Err(ClientError::Credentials(error)) => Some(format!("cannot renew the certificate: {error}")),
            _ => None,
        };
        match result {
            Ok(true) => tracing::info!("renewed the certificate"),
            Ok(false) => {}
            Err(error) => warnings.log_warning(format_args!("cannot renew the certificate: {error}")),
        }
        let next_attempt_at = Instant::now() + backoff;
        loop {
            tokio::time::sleep(max_delay.min(RENEWAL_CHECK_INTERVAL)).await;
            if Instant::now() >= next_attempt_at || credentials.is_authority_replaced() {
                break;
            }
        }
    }
}
