//! Routes that set the webhook. No route returns its URL.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use pessimist_ledger::{Command, WebhookCommand};
use pessimist_protocol::runtime::get_now_ms;
use pessimist_protocol::webhook::parse_webhook_url;
use pessimist_protocol::wire::WebhookRequest;
use utoipa_axum::routes;

use super::access::AdministratorCaller;
use super::{CoordinatorState, Routes};
use crate::error::{Error, Result};

pub fn create_routes() -> Routes {
    Routes::new().routes(routes!(set_webhook, clear_webhook))
}

/// Set the cluster's webhook
///
/// The leader posts each `Notification` to it, until the answer is 2xx. The first one is `webhook_set`.
#[utoipa::path(put, path = "/v1/webhook", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn set_webhook(
    State(coordinator): CoordinatorState,
    administrator: AdministratorCaller,
    Json(WebhookRequest { url }): Json<WebhookRequest>,
) -> Result<StatusCode> {
    parse_webhook_url(&url).map_err(Error::from_invalid_input)?;
    let command = Command::Webhook(WebhookCommand::SetUrl { url: Some(url), now_ms: get_now_ms() });
    coordinator.with_administrator(&administrator).propose_command(command).await.map(|_| StatusCode::NO_CONTENT)
}

/// Remove the webhook and its undelivered notifications
#[utoipa::path(delete, path = "/v1/webhook", tag = "operator", responses((status = NO_CONTENT, description = "Done")))]
async fn clear_webhook(State(coordinator): CoordinatorState, administrator: AdministratorCaller) -> Result<StatusCode> {
    let command = Command::Webhook(WebhookCommand::SetUrl { url: None, now_ms: get_now_ms() });
    coordinator.with_administrator(&administrator).propose_command(command).await.map(|_| StatusCode::NO_CONTENT)
}
