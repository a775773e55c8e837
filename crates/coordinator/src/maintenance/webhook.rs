//! The leader delivers the ledger's notifications in order, each at least once.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pessimist_ledger::{Command, WebhookCommand, WebhookQueries};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::webhook::send_notification;

use crate::error::Result;
use crate::state::Coordinator;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// How long the archive must stay stale, or current, before that is notified. It catches up from a brief fault by
/// itself.
const ARCHIVE_STALE_DELAY: Duration = Duration::from_secs(20);

pub async fn deliver_notifications(coordinator: Arc<Coordinator>) {
    let mut delay = CHECK_INTERVAL;
    loop {
        tokio::time::sleep(delay).await;
        let has_failed =
            coordinator.consensus.get_status().is_leader() && !deliver_next(&coordinator).await.unwrap_or(true);
        delay = if has_failed { (2 * delay).min(MAX_RETRY_DELAY) } else { CHECK_INTERVAL };
    }
}

/// Returns false if the webhook has not accepted a notification.
async fn deliver_next(coordinator: &Coordinator) -> Result<bool> {
    let (webhook, notification) =
        coordinator.read_ledger(|ledger| Ok((ledger.get_webhook()?, ledger.get_next_notification()?)))?;
    let Some((url, notification)) = webhook.url.zip(notification) else { return Ok(true) };
    let (number, failure) = (notification.number, send_notification(&url, &notification).await.err());
    let is_delivered = failure.is_none();
    if is_delivered || failure != webhook.failure {
        failure.iter().for_each(|cause| tracing::warn!(number, cause, "cannot deliver a notification to the webhook"));
        coordinator.propose_command(Command::Webhook(WebhookCommand::RecordDelivery { number, failure })).await?;
    }
    Ok(is_delivered)
}

/// Every node follows the archive, so that a new leader need not begin the delay again.
pub async fn report_stale_archive(coordinator: Arc<Coordinator>) {
    let mut state = (false, Instant::now());
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let archive = coordinator.consensus.get_archive_status();
        let is_stale = archive.is_some_and(|archive| !archive.is_current || archive.error.is_some());
        if is_stale != state.0 {
            state = (is_stale, Instant::now());
        }
        let Ok(webhook) = coordinator.read_ledger(|ledger| ledger.get_webhook()) else { continue };
        let is_due =
            webhook.url.is_some() && webhook.is_archive_stale != is_stale && state.1.elapsed() >= ARCHIVE_STALE_DELAY;
        if is_due && coordinator.consensus.get_status().is_leader() {
            let command = WebhookCommand::RecordArchiveState { is_stale, now_ms: get_now_ms() };
            coordinator.propose_command(Command::Webhook(command)).await.ok();
        }
    }
}
