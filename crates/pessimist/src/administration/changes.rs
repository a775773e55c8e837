//! `pessimist changes`.

use pessimist_ledger::Change;
use pessimist_protocol::Client;
use pessimist_protocol::wire::{MAX_PAGE_SIZE, PageQuery};

use super::Session;
use crate::output::{format_table, format_time};

#[derive(clap::Args)]
pub struct Arguments {
    /// How many to list
    #[arg(long, default_value_t = 50)]
    limit: usize,
    #[command(flatten)]
    session: Session,
}

pub fn list_changes(Arguments { limit, session }: Arguments) -> anyhow::Result<()> {
    session.run_with_client(async |client, output| {
        let mut changes = fetch_changes(client, |changes| changes.len() >= limit).await?;
        changes.truncate(limit);
        let rows = changes
            .iter()
            .map(|change| [format_time(change.changed_at_ms), change.operator.clone(), change.description.clone()]);
        output.print_result(&changes, || format_table(["time", "operator", "change"], rows))
    })
}

/// Returns at least the changes since `start_ms`, newest first.
pub async fn fetch_changes_since(client: &Client, start_ms: u64) -> anyhow::Result<Vec<Change>> {
    fetch_changes(client, |changes| changes.last().is_some_and(|change| change.changed_at_ms < start_ms)).await
}

async fn fetch_changes(client: &Client, is_complete: impl Fn(&[Change]) -> bool) -> anyhow::Result<Vec<Change>> {
    let mut changes: Vec<Change> = Vec::new();
    loop {
        let page =
            client.list_changes(PageQuery { from: changes.last().map(|last| last.change - 1), limit: None }).await?;
        let is_last_page = page.len() < MAX_PAGE_SIZE;
        changes.extend(page);
        if is_last_page || is_complete(&changes) {
            return Ok(changes);
        }
    }
}

pub fn format_change(change: &Change) -> String {
    format!("{}: {} {}.\n", format_time(change.changed_at_ms), change.operator, change.description)
}
