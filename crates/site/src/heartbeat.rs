//! The long poll that brings the cluster's state and carries the site's heartbeat. It runs beside training.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use pessimist_protocol::runtime::run_blocking;
use pessimist_protocol::wire::{ApiError, ErrorCode, PollRequest, SiteView};
use pessimist_protocol::{Client, ClientError};
use tokio::sync::watch;

use crate::report::Report;
use crate::storage::{Slot, Storage};

const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The check is local. It also notices a rotation of the authority.
const RENEWAL_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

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

/// Logs a recurring failure once a minute.
#[derive(Default)]
pub(crate) struct WarningLimiter(Option<Instant>);

impl WarningLimiter {
    pub(crate) fn log_warning(&mut self, error: impl std::fmt::Display) {
        if self.0.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            tracing::warn!("{error:#}");
            self.0 = Some(Instant::now());
        }
    }
}

/// Returns only if the cluster refuses the site for good.
pub(crate) async fn run_heartbeat(
    client: &Client,
    report: &RefCell<Report>,
    storage: &Storage,
    views: watch::Sender<Option<SiteView>>,
    follows_addresses: bool,
) -> anyhow::Result<()> {
    let mut warnings = WarningLimiter::default();
    let (mut revision, mut stored_revocations) = (None, None);
    let mut retry_delay = Duration::ZERO;
    loop {
        let request = {
            let report = report.borrow();
            PollRequest {
                revision: revision.take(),
                wait_ms: (report.timing.liveness_timeout_ms / 4).clamp(50, 10_000),
                highest_seen: report.highest_seen,
                progress: report.progress.estimate_progress(Instant::now()),
                health: report.create_health(),
            }
        };
        let view = match client.poll_cluster(&request).await {
            Ok(view) => view,
            Err(ClientError::Refused(error)) if error.code == ErrorCode::SiteRevoked => {
                return Err(SiteRevoked(error).into());
            }
            Err(error) => {
                retry_delay = compute_retry_delay(Some(&error), retry_delay);
                warnings.log_warning(error);
                tokio::time::sleep(retry_delay).await;
                continue;
            }
        };
        retry_delay = Duration::ZERO;
        if request.revision.is_none() {
            tracing::info!(status = ?view.site_status, view.latest_version, "connected to the cluster");
        }
        if follows_addresses
            && !view.node_addresses.is_empty()
            && let Err(error) = client.get_credentials().set_replica_addresses(&view.node_addresses)
        {
            warnings.log_warning(error);
        }
        // Only the first view of a revision has the list, and the main loop may skip that view.
        if let Some(text) =
            view.revocations.clone().filter(|_| !view.is_restoring && view.revocations != stored_revocations)
        {
            let (storage, epoch) = (storage.clone(), view.epoch);
            match run_blocking(move || storage.write_slot(Slot::Revocations, epoch, text.as_bytes())).await {
                Ok(()) => stored_revocations.clone_from(&view.revocations),
                Err(error) => warnings.log_warning(error),
            }
        }
        if let Err(error) = client.get_credentials().add_revoked_identities(view.list_revoked_identities()) {
            warnings.log_warning(error);
        }
        revision = Some(view.revision.clone());
        views.send_replace(Some(view));
        // Lets the main loop start its cycle, so that the next heartbeat already reports it.
        tokio::task::yield_now().await;
    }
}

/// Runs apart from the heartbeat, which a failing renewal must not delay.
pub(crate) async fn run_renewal(client: &Client) -> anyhow::Result<()> {
    let mut warnings = WarningLimiter::default();
    loop {
        match client.renew_certificate_if_due().await {
            Ok(true) => tracing::info!("renewed the certificate"),
            Ok(false) => {}
            Err(error) => warnings.log_warning(format_args!("cannot renew the certificate: {error}")),
        }
        let lifetime = client.get_credentials().get_certificate_info().get_lifetime();
        tokio::time::sleep((lifetime / 20).min(RENEWAL_CHECK_INTERVAL)).await;
    }
}
