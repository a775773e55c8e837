//! Sends notifications to a server outside the cluster. No error contains the URL, which is a secret.

use std::error::Error;
use std::time::Duration;

use pessimist_ledger::{Notification, WebhookUrl};
use reqwest::redirect::Policy;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

pub fn parse_webhook_url(url: &WebhookUrl) -> Result<reqwest::Url, String> {
    let url = reqwest::Url::parse(&url.0).map_err(|error| format!("the webhook's URL is invalid: {error}"))?;
    let is_http = ["http", "https"].contains(&url.scheme());
    is_http.then_some(url).ok_or_else(|| "the webhook's URL must begin with https:// or http://".into())
}

fn describe_error(error: reqwest::Error) -> String {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}

/// Succeeds only with a status of 2xx. A redirect would turn the request into a `GET` without the notification.
pub async fn send_notification(url: &WebhookUrl, notification: &Notification) -> Result<(), String> {
    // It fails only if the process has its provider already. The archive's client shares it, so it keeps all curves.
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds far faster than aws-lc")]
    rustls::crypto::ring::default_provider().install_default().ok();
    let client = reqwest::Client::builder().redirect(Policy::none()).timeout(REQUEST_TIMEOUT).build();
    let request = client.map_err(describe_error)?.post(parse_webhook_url(url)?).json(notification);
    let status = request.send().await.map_err(describe_error)?.status();
    status.is_success().then_some(()).ok_or_else(|| format!("the server answered {status}"))
}
