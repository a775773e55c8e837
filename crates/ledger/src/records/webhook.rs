//! The webhook, and the notifications that it has not accepted yet.
//!
//! A notification is written by the command that causes it, so no change of the leader loses one. The URL is a secret,
//! and sites store the chain of decisions, so neither table is in that chain.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::tables::Table;
use crate::{ChangeKind, ReadStore, StoreResult};

pub(crate) const WEBHOOK: Table<(), Webhook> = Table::new(74);
pub(crate) const NOTIFICATIONS: Table<u64, Notification> = Table::new(75);

/// Its `Debug` omits the URL, any part of which can be a secret.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WebhookUrl(pub String);

impl fmt::Debug for WebhookUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("WebhookUrl(..)")
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Webhook {
    pub url: Option<WebhookUrl>,
    pub last_number: u64,
    /// As last notified.
    pub is_archive_stale: bool,
    /// Why the last delivery failed.
    pub failure: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NotificationEvent {
    WebhookSet,
    RunFailed,
    Rollback,
    Withdrawal,
    ArchiveStale,
    ArchiveCurrent,
}

/// The body of a webhook's request.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Notification {
    /// With `number`, it identifies a repeated delivery.
    pub epoch: u64,
    pub number: u64,
    pub event: NotificationEvent,
    /// Absent for an event of the whole cluster.
    pub task: Option<String>,
    pub text: String,
    pub occurred_at_ms: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum WebhookCommand {
    /// A new URL gets the waiting notifications, and then `WebhookSet`. Without one, they are discarded.
    SetUrl {
        url: Option<WebhookUrl>,
        now_ms: u64,
    },
    /// The result of an attempt to deliver the notification `number`.
    RecordDelivery {
        number: u64,
        failure: Option<String>,
    },
    RecordArchiveState {
        is_stale: bool,
        now_ms: u64,
    },
}

impl WebhookCommand {
    pub(crate) fn describe_change(&self) -> Option<(ChangeKind, String)> {
        let Self::SetUrl { url, .. } = self else { return None };
        Some((ChangeKind::SetWebhook, if url.is_some() { "set the webhook" } else { "cleared the webhook" }.into()))
    }
}

pub trait WebhookQueries: ReadStore {
    fn get_webhook(&self) -> StoreResult<Webhook> {
        Ok(WEBHOOK.get_record(self, &())?.unwrap_or_default())
    }

    /// Returns the oldest undelivered notification.
    fn get_next_notification(&self) -> StoreResult<Option<Notification>> {
        Ok(NOTIFICATIONS.list_after(self, None, 1)?.pop())
    }
}

impl<T: ReadStore + ?Sized> WebhookQueries for T {}
