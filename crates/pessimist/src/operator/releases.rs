//! `pessimist releases`.

use anyhow::Context;
use pessimist_protocol::Client;
use pessimist_protocol::wire::{ClusterStatus, PageQuery};
use serde_json::json;

use crate::output::{Output, format_option, format_table, format_time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the releases, newest first
    List {
        /// How many to list, up to 1000
        #[arg(long, default_value_t = 20)]
        limit: usize,
    },
    /// Keep the current release: runs continue, but release nothing
    Hold,
    /// End a hold: the next run releases its best version
    Resume,
    /// Release a version, even during a hold
    Create { version: u64 },
    /// Release the previously released version again, and hold it
    Rollback,
}

pub async fn run_command(command: Command, client: &Client, output: Output) -> anyhow::Result<()> {
    match command {
        Command::List { limit } => {
            let releases = client.list_releases(PageQuery { from: None, limit: Some(limit) }).await?;
            let rows = releases.iter().map(|release| {
                let time = format_time(release.released_at_ms);
                [release.release.to_string(), release.version.to_string(), time, format_option(release.run)]
            });
            return output.print_result(&releases, || format_table(["release", "version", "time", "by run"], rows));
        }
        Command::Hold => client.set_release_hold(true).await?,
        Command::Resume => client.set_release_hold(false).await?,
        Command::Create { version } => _ = client.release_version(version).await?,
        Command::Rollback => {
            let releases = client.list_releases(PageQuery::default()).await?;
            // Comparing versions makes a second rollback go further back, instead of undoing the first.
            let previous = releases.iter().find(|release| release.version < releases[0].version);
            let previous = previous.context("no earlier version was released; use `releases create VERSION`")?;
            client.set_release_hold(true).await?;
            client.release_version(previous.version).await?;
        }
    }
    let status = client.get_status().await?;
    let result = json!({"release": status.release, "held": status.state.release_held});
    output.print_result(&result, || describe_release(&status))
}

pub fn describe_release(status: &ClusterStatus) -> String {
    let release = status.release.map_or("Nothing is released.".to_owned(), |release| {
        let time = format_time(release.released_at_ms);
        format!("Release {} is version {}, since {time}.", release.release, release.version)
    });
    release + if status.state.release_held { " Releases are held until `pessimist releases resume`." } else { "" }
}
