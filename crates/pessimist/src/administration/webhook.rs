//! `pessimist webhook`.

use std::io::IsTerminal;

use pessimist_ledger::WebhookUrl;
use pessimist_protocol::Client;
use pessimist_protocol::wire::WebhookStatus;
use serde_json::json;

use crate::output::{Output, format_time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Post failed runs, rollbacks, withdrawals and a stale archive to a URL, beginning with a test
    Set {
        /// Other users can see an argument in the process list [default: standard input]
        url: Option<String>,
    },
    /// Show whether the webhook has accepted every notification
    Show,
    /// Remove the webhook and its undelivered notifications
    Clear,
}

fn read_url() -> std::io::Result<String> {
    if std::io::stdin().is_terminal() {
        eprintln!("Paste the URL, then press Enter and Ctrl-D.");
    }
    std::io::read_to_string(std::io::stdin())
}

pub async fn run_command(command: Command, client: &Client, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Set { url } => {
            let url = url.map_or_else(read_url, Ok)?;
            client.set_webhook(Some(WebhookUrl(url.trim_start_matches('\u{feff}').trim().into()))).await?
        }
        Command::Show => {}
        Command::Clear => client.set_webhook(None).await?,
    }
    let webhook = client.get_status().await?.webhook;
    output.print_result(&json!({"webhook": webhook}), || {
        webhook.as_ref().map_or("No webhook is set.".into(), describe_webhook)
    })
}

pub fn describe_webhook(WebhookStatus { next_notification, failure }: &WebhookStatus) -> String {
    match (next_notification.as_ref().map(|notification| format_time(notification.occurred_at_ms)), failure) {
        (None, _) => "The webhook has accepted every notification.".into(),
        (Some(time), Some(cause)) => format!("The webhook lacks the notifications since {time}: {cause}."),
        (Some(_), None) => {
            "A notification is being sent to the webhook; `pessimist webhook show` has the result.".into()
        }
    }
}
