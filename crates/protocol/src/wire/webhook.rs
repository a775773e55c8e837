//! The messages that set and describe the webhook.

use pessimist_ledger::{Notification, WebhookUrl};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of `PUT /v1/webhook`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WebhookRequest {
    pub url: WebhookUrl,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WebhookStatus {
    /// The oldest one that the webhook has not accepted.
    pub next_notification: Option<Notification>,
    /// Why its last delivery failed.
    pub failure: Option<String>,
}
