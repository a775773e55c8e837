//! The calls for staged releases and for the webhook.

use pessimist_ledger::{StagingPolicy, WebhookUrl};
use pessimist_types::Release;
use reqwest::Method;

use super::{Client, ClientError};
use crate::wire::{NextReleaseRequest, TagRequest, WebhookRequest};

impl Client {
    pub async fn tag_sites(&self, request: &TagRequest) -> Result<(), ClientError> {
        self.begin_change().await?.send_command(Method::POST, "/v1/site-tags", request).await
    }

    pub async fn set_staging_policy(&self, policy: Option<&StagingPolicy>) -> Result<(), ClientError> {
        let method = if policy.is_some() { Method::PUT } else { Method::DELETE };
        self.begin_change().await?.send_command(method, "/v1/staging-policy", &policy).await
    }

    pub async fn promote_candidate(&self) -> Result<Release, ClientError> {
        let (client, release) = self.begin_release().await?;
        client.send_json(Method::POST, "/v1/releases/promotion", &NextReleaseRequest { release }).await
    }

    pub async fn set_webhook(&self, url: Option<WebhookUrl>) -> Result<(), ClientError> {
        let method = if url.is_some() { Method::PUT } else { Method::DELETE };
        self.begin_change().await?.send_command(method, "/v1/webhook", &url.map(|url| WebhookRequest { url })).await
    }
}
