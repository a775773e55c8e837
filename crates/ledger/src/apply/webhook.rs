//! The queue of the webhook's notifications.

use super::{Ledger, Outcome};
use crate::records::{NOTIFICATIONS, WEBHOOK};
use crate::{Notification, NotificationEvent, TaskQueries, Webhook, WebhookCommand, WebhookQueries};

impl Ledger<'_> {
    pub(super) fn apply_webhook_command(&mut self, command: WebhookCommand) -> Outcome<()> {
        let webhook = self.store.get_webhook()?;
        match command {
            WebhookCommand::SetUrl { url, now_ms } => {
                if url.is_none() {
                    NOTIFICATIONS.take_all(self.store)?;
                }
                let webhook = Webhook { url, last_number: webhook.last_number, ..Webhook::default() };
                WEBHOOK.put_record(self.store, &(), &webhook)?;
                self.enqueue_notification(NotificationEvent::WebhookSet, None, "the webhook works", now_ms)
            }
            WebhookCommand::RecordDelivery { number, failure } => {
                if NOTIFICATIONS.get_record(self.store, &number)?.is_none() {
                    return Ok(());
                }
                if failure.is_none() {
                    NOTIFICATIONS.delete_record(self.store, &number)?;
                }
                Ok(WEBHOOK.put_record(self.store, &(), &Webhook { failure, ..webhook })?)
            }
            WebhookCommand::RecordArchiveState { is_stale, .. } if is_stale == webhook.is_archive_stale => Ok(()),
            WebhookCommand::RecordArchiveState { is_stale, now_ms } => {
                WEBHOOK.put_record(self.store, &(), &Webhook { is_archive_stale: is_stale, ..webhook })?;
                let (event, text) = match is_stale {
                    true => (
                        NotificationEvent::ArchiveStale,
                        "the archive is stale, so only the replicas get the latest changes",
                    ),
                    false => (NotificationEvent::ArchiveCurrent, "the archive has caught up, or was detached"),
                };
                self.enqueue_notification(event, None, text, now_ms)
            }
        }
    }

    pub(super) fn notify_task_event(&mut self, event: NotificationEvent, text: &str, now_ms: u64) -> Outcome<()> {
        self.enqueue_notification(event, Some(self.store.get_task_name()?), &self.qualify_hints(text.into())?, now_ms)
    }

    fn enqueue_notification(
        &mut self,
        event: NotificationEvent,
        task: Option<String>,
        text: &str,
        now_ms: u64,
    ) -> Outcome<()> {
        let webhook = self.store.get_webhook()?;
        if webhook.url.is_none() {
            return Ok(());
        }
        let text =
            format!("Pessimist{}: {text}", task.as_ref().map(|name| format!(", task {name}")).unwrap_or_default());
        let (epoch, number) = (self.state.epoch, webhook.last_number + 1);
        NOTIFICATIONS.put_record(
            self.store,
            &number,
            &Notification { epoch, number, event, task, text, occurred_at_ms: now_ms },
        )?;
        Ok(WEBHOOK.put_record(self.store, &(), &Webhook { last_number: number, ..webhook })?)
    }
}
